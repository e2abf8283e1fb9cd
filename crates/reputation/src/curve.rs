//! Whether two gauges differ by more than a passing wave explains.
//!
//! At any one moment a gauge that reads high on a rising river looks just like one further
//! upstream. Over half an hour it does not: a sound gauge shows what another showed a little
//! earlier, by a [lag](super::lag) that the level alone decides, while a drift needs a new lag
//! every minute. So each gauge is laid over the other, in search of any lag that fits.
//!
//! **Why sound gauges are never apart.** The search drops a set of lags only if none in it can fit,
//! so it never drops their true one, at which only their own errors are left. Whatever is not known
//! (a lost report, a fraction of an epoch) widens a range, and only a gap between ranges counts.

use std::ops::Range;

use super::lag::{CROSSING_EPOCHS, Lags, Quickening, TICKS};
use crate::Bounds;

/// Three quarters of an hour at the default period. The time before a drift gives away the lag.
pub const MEMORY_EPOCHS: usize = 540;
/// Gauges are compared by their means over so many epochs, which quiets their noise,
const MEAN_EPOCHS: usize = 24;
/// and once in so many.
const STRIDE_EPOCHS: usize = 12;
/// A hole up to this long is taken to lie between the levels at its ends. A longer one can hide
/// so much of a sharp crest that a sound gauge is close to no other.
pub const HOLE_EPOCHS: usize = 10;
/// A lone report this far beyond both of its neighbours is a glitch, and counts as a hole.
const GLITCH_MM: i64 = 300;
/// A gauge measures at least once in so many epochs, and its station repeats the last measurement.
const HELD_EPOCHS: usize = 12;
/// A stretch is doubted from so far beyond its sides. Less cannot move a mean by over half as much.
const DOUBT_MM: i64 = 150;
/// It is lone with none like it for so long on each side. So doubts leave means that show a fault.
const LONE_EPOCHS: usize = 2 * MEAN_EPOCHS;
/// A search that has tried so many sets of lags acquits, so liars cannot make it long.
const MAX_TRIES: usize = 200;

/// What two gauges may differ by once the lag is taken out.
#[derive(Clone, Copy)]
pub struct Allowance {
    /// The most that they differ by, and that their difference changes by.
    pub error_mm: u32,
    /// The one downstream may be lower by so much more, because a wave flattens as it goes.
    pub fade_mm: u32,
    /// Whether the wave may run faster in deeper water.
    pub quickens: bool,
}

impl Allowance {
    pub fn most_mm(self) -> u32 {
        self.error_mm + self.fade_mm
    }
}

/// One gauge's recent past.
pub struct Curve {
    /// A mean for each epoch, the newest first, and `Bounds::ALL` for what is unknown.
    means: Vec<Bounds>,
    /// The range of those that are known.
    span: Bounds,
    quickening: Quickening,
}

impl Curve {
    /// `levels_mm` has one entry for each epoch.
    pub fn new(levels_mm: &[Option<i32>], low_water_mm: i32) -> Self {
        let means = means(&bridged(levels_mm));
        let known = means.iter().copied().filter(|mean| *mean != Bounds::ALL);
        let span = known.reduce(Bounds::or).unwrap_or(Bounds::ALL);
        Self { means, span, quickening: Quickening::of(span, low_water_mm) }
    }

    /// Zero if some lag fits, whichever gauge is upstream, and otherwise what all miss by at least.
    /// In still water the past is not needed, and not held against two gauges that agree now.
    /// Nor is it held against one of which nothing is known lately, which may have been repaired.
    pub fn apart_mm(&self, other: &Self, allowance: Allowance) -> u64 {
        let furthest_mm = self.furthest_mm(other).max(other.furthest_mm(self));
        if furthest_mm.is_none_or(|mm| mm <= allowance.error_mm.into()) {
            return 0;
        }
        // Steady lags are few and mostly fit, so they are tried first.
        let steady_mm = self.search_mm(other, Allowance { quickens: false, ..allowance });
        if steady_mm > 0 && allowance.quickens {
            self.search_mm(other, allowance)
        } else {
            steady_mm
        }
    }

    /// Halves each set of lags until it misfits as a whole, or one is found that fits.
    fn search_mm(&self, other: &Self, allowance: Allowance) -> u64 {
        let mut open = vec![(self, other, Lags::ALL), (other, self, Lags::ALL)];
        let mut least_mm = u64::MAX;
        for _ in 0..MAX_TRIES {
            let Some((gauge, upstream, lags)) = open.pop() else { return least_mm };
            let quickening = if allowance.quickens { gauge.quickening } else { Quickening::NONE };
            let Some(lags) = lags.possible(quickening) else { continue };
            match (gauge.misfit_mm(upstream, lags, allowance), lags.halves()) {
                (Some(misfit_mm), _) => least_mm = least_mm.min(misfit_mm),
                (None, Some(halves)) => open.extend(halves.map(|half| (gauge, upstream, half))),
                (None, None) => break,
            }
        }
        0
    }

    /// How far its newest mean can be from what `other` has shown in the last crossing.
    fn furthest_mm(&self, other: &Self) -> Option<i64> {
        let (now, lately) = (self.lately().next()?, other.lately().reduce(Bounds::or)?);
        Some(-above_mm(now, lately).min(above_mm(lately, now)))
    }

    /// The known means of the last crossing, the newest first. A lost report leaves the last unknown.
    fn lately(&self) -> impl Iterator<Item = Bounds> {
        self.means.iter().copied().take(CROSSING_EPOCHS + 1).filter(|mean| *mean != Bounds::ALL)
    }

    /// A difference, or a change in the difference, that is too great at every one of `lags`.
    /// It is the change that shows a drift on a steady rise.
    fn misfit_mm(&self, upstream: &Self, lags: Lags, allowance: Allowance) -> Option<u64> {
        let (mut over_mm, mut under_mm) = (i64::from(i32::MIN), i64::from(i32::MIN));
        let means = (0..).step_by(TICKS).zip(&self.means).step_by(STRIDE_EPOCHS);
        means.filter(|(_, mean)| **mean != Bounds::ALL).find_map(|(age_ticks, &mean)| {
            let (shortest_ticks, longest_ticks) = lags.ticks_at(mean, self.span);
            let seen = upstream.between(age_ticks + shortest_ticks, age_ticks + longest_ticks);
            over_mm = above_mm(mean, seen).max(over_mm);
            under_mm = above_mm(seen, mean).max(under_mm);
            let error_mm = over_mm.max(over_mm + under_mm);
            let too_great =
                error_mm > allowance.error_mm.into() || under_mm > allowance.most_mm().into();
            too_great.then(|| error_mm.max(under_mm).unsigned_abs())
        })
    }

    /// The range of its means from one age to another.
    fn between(&self, from_ticks: usize, to_ticks: usize) -> Bounds {
        let inner = self.means.get(from_ticks.div_ceil(TICKS)..to_ticks.div_ceil(TICKS));
        let ends = self.at(from_ticks).or(self.at(to_ticks));
        inner.unwrap_or_default().iter().copied().fold(ends, Bounds::or)
    }

    /// Between two epochs a mean moves in a straight line.
    fn at(&self, age_ticks: usize) -> Bounds {
        let known = |age: usize| self.means.get(age).filter(|mean| **mean != Bounds::ALL);
        let mix_mm = |newer_mm: i32, older_mm: i32| {
            let moved_mm = (i64::from(older_mm) - i64::from(newer_mm)) * (age_ticks % TICKS) as i64;
            (i64::from(newer_mm) + moved_mm / TICKS as i64) as i32
        };
        let ends = known(age_ticks / TICKS).zip(known(age_ticks.div_ceil(TICKS)));
        ends.map_or(Bounds::ALL, |(newer, older)| Bounds {
            low_mm: mix_mm(newer.low_mm, older.low_mm),
            high_mm: mix_mm(newer.high_mm, older.high_mm),
        })
    }
}

/// How far all of `a` is above all of `b`. Negative if it is not.
fn above_mm(a: Bounds, b: Bounds) -> i64 {
    i64::from(a.low_mm) - i64::from(b.high_mm)
}

/// How far all of `a` is above or below all of `b`. Negative if it is neither.
pub fn beyond_mm(a: Bounds, b: Bounds) -> i64 {
    above_mm(a, b).max(above_mm(b, a))
}

/// Each epoch's level, with glitches taken out and short holes filled.
fn bridged(levels_mm: &[Option<i32>]) -> Vec<Option<Bounds>> {
    let level = |age: usize| levels_mm.get(age).copied().flatten().map(Bounds::of);
    let is_glitch = |age: usize, it: Bounds| {
        around(age, level).is_some_and(|around| beyond_mm(it, around) > GLITCH_MM)
    };
    let is_lone = |age: usize| level(age).is_some() && around(age, level).is_none();
    let reports = (0..levels_mm.len()).filter_map(|age| Some((age, level(age)?)));
    let reports: Vec<_> = reports.filter(|&(age, it)| !is_glitch(age, it)).collect();
    let mut levels = vec![None; levels_mm.len()];
    let mut stretches = held(&reports);
    for (index, &(age, it)) in reports.iter().enumerate() {
        levels[age] = Some(it);
        if let Some(&(older_age, older)) = reports.get(index + 1)
            && older_age - age - 1 <= HOLE_EPOCHS
        {
            // Two lone reports far beyond those on both sides may both be glitches.
            let ends = it.or(older);
            let sides = (is_lone(age) && is_lone(older_age)).then(|| around_pair(&reports, index));
            let sides = sides.flatten();
            stretches.extend(sides.map(|sides| Stretch::new(age..older_age + 1, ends, sides)));
            let sides = sides.filter(|&sides| beyond_mm(ends, sides) > GLITCH_MM);
            let fill = sides.map_or(ends, |sides| ends.or(sides));
            levels[age + 1..older_age].fill(Some(fill));
        }
    }
    // It may as well be a crest, so it is not taken out.
    for Stretch { ages, sides, .. } in doubted(stretches) {
        levels[ages].iter_mut().flatten().for_each(|it| *it = it.or(sides));
    }
    // A report between two holes may be a glitch or a crest, so it is known no better than they are.
    for age in (0..levels.len()).filter(|&age| is_lone(age)) {
        levels[age] = around(age, |age| *levels.get(age)?);
    }
    levels
}

/// Several epochs whose levels rest on one or two measurements.
#[derive(Clone)]
struct Stretch {
    ages: Range<usize>,
    /// The range of the reports on both sides,
    sides: Bounds,
    /// and how far it sticks out of that.
    out_mm: i64,
    /// The newest run and the oldest have one side, and stick out of a glitch there as far as it does.
    is_at_an_end: bool,
}

impl Stretch {
    fn new(ages: Range<usize>, levels: Bounds, sides: Bounds) -> Self {
        let out_mm = |end_mm| beyond_mm(Bounds::of(end_mm), sides);
        let out_mm = out_mm(levels.low_mm).max(out_mm(levels.high_mm));
        Self { ages, sides, out_mm, is_at_an_end: false }
    }
}

/// The runs of equal reports that may be one measurement.
fn held(reports: &[(usize, Bounds)]) -> Vec<Stretch> {
    let runs: Vec<_> = reports.chunk_by(|a, b| a.1 == b.1).collect();
    let stretch = |index: usize| {
        let (&(age, it), &(oldest_age, _)) = (runs[index].first()?, runs[index].last()?);
        let sides = around(index, |side| Some(runs.get(side)?.first()?.1))?;
        let is_at_an_end = index == 0 || index + 1 == runs.len();
        let run = Stretch { is_at_an_end, ..Stretch::new(age..oldest_age + 1, it, sides) };
        (2..=HELD_EPOCHS).contains(&run.ages.len()).then_some(run)
    };
    (0..runs.len()).filter_map(stretch).collect()
}

/// Those that may be lone glitches. A gauge that has them more often is at fault.
fn doubted(mut stretches: Vec<Stretch>) -> Vec<Stretch> {
    stretches.retain(|it| it.out_mm > DOUBT_MM);
    let is_lone = |it: &&Stretch| {
        let near = it.ages.start.saturating_sub(LONE_EPOCHS)..it.ages.end + LONE_EPOCHS;
        let is_near = |other: &Stretch| other.ages.start < near.end && near.start < other.ages.end;
        // On a slope the measurement next to a glitch sticks out too, but by little.
        let is_like = |other: &Stretch| other.ages != it.ages && 2 * other.out_mm > it.out_mm;
        !stretches.iter().any(|other| is_near(other) && is_like(other) && !other.is_at_an_end)
    };
    stretches.iter().filter(is_lone).cloned().collect()
}

/// The range of the levels just before and just after `age`.
fn around(age: usize, level: impl Fn(usize) -> Option<Bounds>) -> Option<Bounds> {
    [age.checked_sub(1).and_then(&level), level(age + 1)].into_iter().flatten().reduce(Bounds::or)
}

/// The range of two reports on each side of the two that start at `index`. With one on each side,
/// a gauge that is wrong in most of its reports would pass.
fn around_pair(reports: &[(usize, Bounds)], index: usize) -> Option<Bounds> {
    let sides = (index.saturating_sub(2)..index).chain(index + 2..index + 4);
    sides.filter_map(|side| Some(reports.get(side)?.1)).reduce(Bounds::or)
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
