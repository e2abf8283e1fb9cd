//! Whether one gauge's reports differ from another's by more than a passing wave explains.
//!
//! At any one moment a gauge that reads high on a rising river looks just like one further
//! upstream. Over 45 minutes it does not: a sound gauge shows what another showed a little
//! earlier, by a [lag](super::lag) that the level alone decides, while a drift needs a new lag
//! every minute. So each report is compared with what the other gauge showed a lag away, in search
//! of any lag that fits.
//!
//! Only the ranks of those differences count. A few wrong reports cannot move a median, so nothing
//! has to be recognised as a glitch, a hole or a repeated measurement.

use super::lag::{LONGEST_EPOCHS, Lags, Quickening, TICKS};
use crate::Bounds;

/// Three quarters of an hour at the default period. The time before a drift gives away the lag.
pub const MEMORY_EPOCHS: usize = 540;
/// A median is of so many successive reports,
const BLOCK: usize = 60;
/// and is taken once in so many.
const STRIDE: usize = 12;
/// A minute. In a longer hole a crest may have come and gone.
const LONGEST_HOLE_EPOCHS: usize = 12;
/// So many reports of the memory may be wrong by over [`WILD_MM`].
const WILD_REPORTS: usize = 72;
const WILD_MM: i64 = 300;
/// A search that has tried so many sets of lags acquits, so liars cannot make it long.
const MAX_TRIES: usize = 200;
/// Less than any difference between two levels, and safe to add to one.
const NO_DIFFERENCE_MM: i64 = i64::MIN / 4;

/// What two gauges may differ by once the lag is taken out.
#[derive(Clone, Copy)]
pub struct Allowance {
    /// The most that they differ by, and that their difference changes by.
    pub error_mm: u32,
    /// The one downstream may be lower by so much more, because a wave flattens as it goes.
    pub fade_mm: u32,
    /// Whether the wave may run faster in deeper water.
    pub quickens: bool,
    /// Whether reports that are far too high and those that are far too low count together. That convicts
    /// nobody, since two sound gauges may each have glitches, but a gauge must pass it to be called sound.
    pub adds_up_the_wild: bool,
}

impl Allowance {
    /// The gauge downstream has been higher by `gain_mm` at one time, and lower by `fade_mm` at
    /// another. Their sum is the change, which shows a drift on a steady rise.
    fn broken_by(self, gain_mm: i64, fade_mm: i64) -> Option<u64> {
        let error_mm = gain_mm.max(gain_mm + fade_mm);
        (error_mm > self.error_mm.into() || fade_mm > (self.error_mm + self.fade_mm).into())
            .then(|| error_mm.max(fade_mm).unsigned_abs())
    }
}

/// One gauge's recent past.
pub struct Curve {
    /// Ages and levels, the newest first.
    reports: Vec<(usize, i32)>,
    /// `ranges[k][age]` spans 2^k epochs. A short hole lies between the reports at its ends.
    ranges: Vec<Vec<Bounds>>,
    /// Where most of the newest block lies.
    lately: Bounds,
    /// Where nearly all of the reports lie.
    span: Bounds,
    quickening: Quickening,
}

impl Curve {
    /// `levels_mm` has the whole memory, the newest first. `None` if it has no report.
    pub fn new(levels_mm: &[Option<i32>], low_water_mm: i32) -> Option<Self> {
        let reports: Vec<_> =
            (0..).zip(levels_mm).filter_map(|(age, it)| Some((age, (*it)?))).collect();
        let lately = trimmed(&reports[..BLOCK.min(reports.len())], 8)?;
        let span = trimmed(&reports, 20)?;
        let mut levels = vec![Bounds::ALL; levels_mm.len()];
        for pair in reports.windows(2).filter(|it| it[1].0 - it[0].0 <= LONGEST_HOLE_EPOCHS + 1) {
            levels[pair[0].0..pair[1].0].fill(Bounds::of(pair[0].1).or(Bounds::of(pair[1].1)));
        }
        reports.iter().for_each(|&(age, it)| levels[age] = Bounds::of(it));
        let mut ranges = vec![levels];
        for k in 0..(LONGEST_EPOCHS + 1).ilog2() as usize {
            let wider = ranges[k].iter().zip(&ranges[k][1 << k..]).map(|(a, b)| a.or(*b)).collect();
            ranges.push(wider);
        }
        Some(Self { reports, ranges, lately, span, quickening: Quickening::of(span, low_water_mm) })
    }

    /// How far this gauge's reports are from the other's at the lag that suits them best, or zero.
    /// While the records are short, a long lag leaves nothing to compare, and so it fits.
    pub fn apart_mm(&self, other: &Self, allowance: Allowance) -> u64 {
        self.apart_within_mm(other, allowance, Lags::up_to(LONGEST_EPOCHS))
    }

    /// For two gauges that are not apart: whether a lag fits that leaves a median's worth to compare.
    pub fn is_seen_to_follow(&self, other: &Self, allowance: Allowance) -> bool {
        let longest = self.reports.len().min(other.reports.len()).checked_sub(BLOCK / 2 + 1);
        // Reports that are wild on both sides cancel out in the medians, but widen the range.
        let is_wider =
            self.lately.width_mm() > other.lately.width_mm().saturating_add(WILD_MM as u32);
        let allowance = Allowance { adds_up_the_wild: true, ..allowance };
        longest.map(|epochs| LONGEST_EPOCHS.min(epochs as u64)).is_some_and(|epochs| {
            (epochs == LONGEST_EPOCHS && !is_wider)
                || self.apart_within_mm(other, allowance, Lags::up_to(epochs)) == 0
        })
    }

    fn apart_within_mm(&self, other: &Self, allowance: Allowance, lags: Lags) -> u64 {
        // In still water the past does not count, so that a repaired gauge clears.
        if self.lately.or(other.lately).width_mm() <= allowance.error_mm {
            return 0;
        }
        // Steady lags are few and mostly fit, so they are tried first.
        match self.search_mm(other, allowance, lags, Quickening::NONE) {
            1.. if allowance.quickens => self.search_mm(other, allowance, lags, self.quickening),
            steady_mm => steady_mm,
        }
    }

    /// Halves each set of lags until it misfits as a whole, or one is found that fits.
    fn search_mm(&self, other: &Self, allowance: Allowance, all: Lags, most: Quickening) -> u64 {
        let (mut open, mut least_mm) = (vec![(true, all), (false, all)], u64::MAX);
        for _ in 0..MAX_TRIES {
            let Some((is_below, lags)) = open.pop() else { return least_mm };
            let Some(lags) = lags.possible(most) else { continue };
            match (self.misfit_mm(other, is_below, lags, allowance), lags.halves()) {
                (Some(misfit_mm), _) => least_mm = least_mm.min(misfit_mm),
                (None, Some(halves)) => open.extend(halves.map(|half| (is_below, half))),
                (None, None) => break,
            }
        }
        0
    }

    /// A difference, or a change in the difference, that is too great at every one of `lags`.
    fn misfit_mm(
        &self,
        other: &Self,
        is_below: bool,
        lags: Lags,
        allowance: Allowance,
    ) -> Option<u64> {
        let [mut overs, mut unders] = [(); 2].map(|()| Vec::with_capacity(self.reports.len()));
        let (mut over_mm, mut under_mm) = (NO_DIFFERENCE_MM, NO_DIFFERENCE_MM);
        for (count, &(age, level_mm)) in (1..).zip(&self.reports) {
            let (shortest, longest) = self.lag_epochs(lags, level_mm);
            let newest = if is_below { Some(age + shortest) } else { age.checked_sub(longest) };
            let seen = newest.and_then(|it| other.range(it, longest - shortest + 1));
            let Bounds { low_mm, high_mm } = seen.unwrap_or(Bounds::ALL);
            overs.push(i64::from(level_mm) - i64::from(high_mm));
            unders.push(i64::from(low_mm) - i64::from(level_mm));
            if count % STRIDE == 0 && count >= BLOCK || count == self.reports.len() {
                let block = count.saturating_sub(BLOCK)..;
                over_mm = over_mm.max(reached_by_over(BLOCK / 2, overs[block.clone()].to_vec()));
                under_mm = under_mm.max(reached_by_over(BLOCK / 2, unders[block].to_vec()));
                let (gain_mm, fade_mm) =
                    if is_below { (over_mm, under_mm) } else { (under_mm, over_mm) };
                if let Some(misfit_mm) = allowance.broken_by(gain_mm, fade_mm) {
                    return Some(misfit_mm);
                }
            }
        }
        let beyond =
            Vec::from_iter(overs.iter().zip(&unders).map(|(over, under)| *over.max(under)));
        let lately_mm = allowance.adds_up_the_wild.then(|| {
            let compared = beyond.iter().copied().filter(|it| *it > -i64::from(i32::MAX) / 2);
            reached_by_over(BLOCK / 2, compared.take(BLOCK).collect())
        });
        let wild_mm = reached_by_over(WILD_REPORTS, beyond).max(lately_mm.unwrap_or(0));
        (wild_mm > WILD_MM).then_some(wild_mm.unsigned_abs())
    }

    /// The shortest and the longest of `lags` at this level. A set that cannot be halved is one lag.
    fn lag_epochs(&self, lags: Lags, level_mm: i32) -> (usize, usize) {
        let level_mm = level_mm.clamp(self.span.low_mm, self.span.high_mm);
        let (shortest, longest) = lags.ticks_at(level_mm, self.span);
        let middle = (shortest + longest + TICKS - 1) / (2 * TICKS);
        match lags.halves() {
            None => (middle, middle),
            Some(_) => (shortest / TICKS, longest.div_ceil(TICKS)),
        }
    }

    /// What it showed in so many epochs, from the age `newest` back.
    fn range(&self, newest: usize, epochs: usize) -> Option<Bounds> {
        let k = epochs.ilog2() as usize;
        Some(self.ranges[k].get(newest)?.or(*self.ranges[k].get(newest + epochs - (1 << k))?))
    }
}

/// The range that is left when one in so many is taken from each end.
fn trimmed(reports: &[(usize, i32)], one_in: usize) -> Option<Bounds> {
    let mut levels: Vec<_> = reports.iter().map(|(_, level_mm)| *level_mm).collect();
    levels.sort_unstable();
    let trim = levels.len() / one_in;
    Some(Bounds { low_mm: *levels.get(trim)?, high_mm: *levels.iter().nth_back(trim)? })
}

/// The most that over `count` of the differences reach.
fn reached_by_over(count: usize, mut differences_mm: Vec<i64>) -> i64 {
    let rank = differences_mm.len().checked_sub(count + 1);
    rank.map_or(NO_DIFFERENCE_MM, |rank| *differences_mm.select_nth_unstable(rank).1)
}
