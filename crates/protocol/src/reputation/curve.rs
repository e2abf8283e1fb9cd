//! How far apart two gauges are, beyond what a passing wave explains.
//!
//! At any one moment a gauge that reads high on a rising river looks just like one further
//! upstream. Over half an hour it does not: a sound gauge shows what another showed a little
//! earlier, by the same lag throughout, while a drift needs a new lag every minute. So each gauge
//! is laid over the other at every lag, and the pair is judged by the lag that suits it best.
//!
//! **Why sound gauges stay close.** Their true lag is among those tried, and at that lag only their
//! own errors are left. Whatever is not known (a lost report, a fraction of an epoch, how much the
//! wave has sped up) widens a range, and only a gap between ranges counts.

use crate::statistic::Bounds;

pub const CROSSING_EPOCHS: usize = 60;
/// Three quarters of an hour at the default period. The time before a drift gives away the lag.
pub const MEMORY_EPOCHS: usize = 540;
/// Gauges are compared by their means over so many epochs, which quiets their noise,
const MEAN_EPOCHS: usize = 24;
/// and once in so many.
const STRIDE_EPOCHS: usize = 12;
/// A hole up to this long is taken to lie between the levels at its ends.
const HOLE_EPOCHS: usize = 12;
/// A lone report this far beyond both of its neighbours is a glitch, and counts as a hole.
const GLITCH_MM: i64 = 300;
/// Deep water runs faster. So far below the highest level remembered, a lag may be twice as long.
const LAG_DOUBLES_MM: i64 = 1500;
/// So much of a lag is too little for its change to matter.
const STEADY_LAG_EPOCHS: usize = 6;
/// Of a steady difference so much is forgiven, because means leave no noise for it to hide in.
const FORGIVEN_MM: i64 = 20;

/// One gauge's recent past. All lists have the newest first, and `Bounds::ALL` for what is unknown.
pub struct Curve {
    /// A mean for each stride.
    means: Vec<Bounds>,
    /// For each lag, the means that a gauge so far downstream may show.
    downstream: Vec<Vec<Bounds>>,
    /// The range of its means in the last crossing.
    lately: Bounds,
}

impl Curve {
    /// `levels_mm` has one entry for each epoch.
    pub fn new(levels_mm: &[Option<i32>]) -> Self {
        let means = means(&bridged(levels_mm));
        let strides = || (0..means.len()).step_by(STRIDE_EPOCHS);
        let range = |from: usize, to: usize| {
            let means = means.get(from..=to).and_then(|it| it.iter().copied().reduce(Bounds::or));
            means.unwrap_or(Bounds::ALL)
        };
        let top_mm = means.iter().map(|mean| mean.low_mm).max().unwrap_or(0);
        let seen = |age: usize, lag: usize| {
            let below_mm = above_mm(Bounds::of(top_mm), range(age + lag, age + lag));
            range(age + lag, age + longest_lag(lag, below_mm))
        };
        let at_lag = |lag| strides().map(|age| seen(age, lag)).collect();
        Self {
            means: strides().map(|age| means[age]).collect(),
            downstream: (0..=CROSSING_EPOCHS).map(at_lag).collect(),
            lately: range(0, CROSSING_EPOCHS),
        }
    }

    /// The misfit at the best lag, whichever gauge is upstream. But never more than the two differ
    /// by now at the worst lag: in still water the past is not needed, and not held against them.
    pub fn apart_mm(&self, other: &Self) -> u64 {
        let now_mm = self.furthest_mm(other).max(other.furthest_mm(self)) - FORGIVEN_MM;
        let lags = self.downstream.iter().zip(&other.downstream);
        let fits = lags.flat_map(|(ours, theirs)| [(ours, &other.means), (theirs, &self.means)]);
        let best_mm = fits.fold(now_mm, |best_mm, (a, b)| misfit_mm(a, b, best_mm));
        best_mm.try_into().unwrap_or(0)
    }

    /// How far its newest mean can be from what `other` has shown lately.
    fn furthest_mm(&self, other: &Self) -> i64 {
        let now = self.means.first().copied().unwrap_or(Bounds::ALL);
        -above_mm(now, other.lately).min(above_mm(other.lately, now))
    }
}

/// What a lag that holds at the highest level may be `below_mm` under it. A true lag is no whole
/// number of epochs, so it is always one more.
fn longest_lag(lag: usize, below_mm: i64) -> usize {
    let slowed = lag.saturating_sub(STEADY_LAG_EPOCHS) as i64 * below_mm / LAG_DOUBLES_MM;
    (lag + slowed.clamp(0, (CROSSING_EPOCHS - lag) as i64) as usize) + 1
}

/// How far all of `a` is above all of `b`. Negative if it is not.
pub fn above_mm(a: Bounds, b: Bounds) -> i64 {
    i64::from(a.low_mm) - i64::from(b.high_mm)
}

/// The most that two curves differ by, or that their difference changes by. It is the change that
/// shows a drift on a steady rise. The search ends at `limit_mm`.
fn misfit_mm(a: &[Bounds], b: &[Bounds], limit_mm: i64) -> i64 {
    let (mut over_mm, mut under_mm, mut misfit_mm) = (i32::MIN.into(), i32::MIN.into(), 0);
    for (&a, &b) in a.iter().zip(b) {
        if misfit_mm >= limit_mm {
            break;
        }
        over_mm = above_mm(a, b).max(over_mm);
        under_mm = above_mm(b, a).max(under_mm);
        misfit_mm = (over_mm.max(under_mm) - FORGIVEN_MM).max(over_mm + under_mm).max(0);
    }
    misfit_mm.min(limit_mm)
}

/// Each epoch's level, with glitches taken out and short holes filled.
fn bridged(levels_mm: &[Option<i32>]) -> Vec<Option<Bounds>> {
    let level = |age: usize| levels_mm.get(age).copied().flatten().map(Bounds::of);
    let is_glitch = |age: usize, it: Bounds| {
        let around = [age.checked_sub(1).and_then(level), level(age + 1)];
        let around = around.into_iter().flatten().reduce(Bounds::or);
        around.is_some_and(|around| above_mm(it, around).max(above_mm(around, it)) > GLITCH_MM)
    };
    let mut levels = vec![None; levels_mm.len()];
    let mut newer: Option<(usize, Bounds)> = None;
    for (age, it) in (0..levels_mm.len()).filter_map(|age| Some((age, level(age)?))) {
        if is_glitch(age, it) {
            continue;
        }
        levels[age] = Some(it);
        if let Some((from, after)) = newer.replace((age + 1, it))
            && age - from <= HOLE_EPOCHS
        {
            levels[from..age].fill(Some(it.or(after)));
        }
    }
    levels
}

/// A mean for each epoch, of the levels from there back.
fn means(levels: &[Option<Bounds>]) -> Vec<Bounds> {
    let mean = |window: &[Option<Bounds>]| {
        let total_mm = |end: fn(Bounds) -> i32| -> Option<i64> {
            window.iter().map(|level| Some(i64::from(end((*level)?)))).sum()
        };
        let mean_mm = |end| Some((total_mm(end)? / MEAN_EPOCHS as i64) as i32);
        Some(Bounds { low_mm: mean_mm(|it| it.low_mm)?, high_mm: mean_mm(|it| it.high_mm)? })
    };
    levels.windows(MEAN_EPOCHS).map(|window| mean(window).unwrap_or(Bounds::ALL)).collect()
}
