//! Which levels a set of reports vouches for, and which of those is best.
//!
//! A timely view holds every honest report, so of its `k` reports at most `k - 16` are lies.
//! Trimming that many from each end leaves only levels inside the honest range. The weighted median
//! chooses among what is left and does nothing more, so no reputation can push a reading out of
//! range, and stations need not agree on the weights.

use basin_reading::Quorum;
use serde::{Deserialize, Serialize};

/// The levels from `low_mm` to `high_mm` inclusive. There may be none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bounds {
    pub low_mm: i32,
    pub high_mm: i32,
}

impl Bounds {
    pub(crate) const ALL: Self = Self { low_mm: i32::MIN, high_mm: i32::MAX };
    const NONE: Self = Self { low_mm: i32::MAX, high_mm: i32::MIN };

    pub fn of(level_mm: i32) -> Self {
        Self { low_mm: level_mm, high_mm: level_mm }
    }

    /// The levels with more than `trim` of `lows` at or below, and of `highs` at or above.
    pub fn trimmed(lows: &[i32], highs: &[i32], trim: usize) -> Self {
        let (mut lows, mut highs) = (lows.to_vec(), highs.to_vec());
        lows.sort_unstable();
        highs.sort_unstable_by(|a, b| b.cmp(a));
        let ends = lows.get(trim).zip(highs.get(trim));
        ends.map_or(Self::NONE, |(&low_mm, &high_mm)| Self { low_mm, high_mm })
    }

    /// The clamp: what is left of a proposal's levels. It trims one more than the possible liars,
    /// so that one late honest report does no harm, and never fewer than can be outvoted on any
    /// network. Of `k` levels that is `clamp(k - 15, 7, 14)`.
    pub fn clamp(levels: &[i32], quorum: Quorum) -> Self {
        let Some(possible_liars) = levels.len().checked_sub(quorum.honest_alone()) else {
            return Self::NONE;
        };
        let trim =
            (possible_liars + 1).clamp(quorum.outvoted_on_any_network(), quorum.max_faulty());
        Self::trimmed(levels, levels, trim.min((levels.len() - 1) / 2))
    }

    /// The tolerance rule: whatever the network did, some honest station has reported no more than
    /// the tolerance above each of these levels, and some no more than the tolerance below.
    pub fn tolerated(
        lows: &[i32],
        highs: &[i32],
        tolerance_mm: Option<u32>,
        quorum: Quorum,
    ) -> Self {
        let Some(tolerance_mm) = tolerance_mm else { return Self::ALL };
        if lows.len() < quorum.one_honest() {
            return Self::NONE;
        }
        let Self { low_mm, high_mm } = Self::trimmed(lows, highs, quorum.max_faulty());
        Self {
            low_mm: low_mm.saturating_sub_unsigned(tolerance_mm),
            high_mm: high_mm.saturating_add_unsigned(tolerance_mm),
        }
    }

    #[must_use]
    pub fn and(self, other: Self) -> Self {
        Self { low_mm: self.low_mm.max(other.low_mm), high_mm: self.high_mm.min(other.high_mm) }
    }

    /// Both, and all that lies between.
    #[must_use]
    pub fn or(self, other: Self) -> Self {
        Self { low_mm: self.low_mm.min(other.low_mm), high_mm: self.high_mm.max(other.high_mm) }
    }

    pub fn width_mm(self) -> u32 {
        self.high_mm.abs_diff(self.low_mm)
    }

    pub fn contains(self, level_mm: i32) -> bool {
        (self.low_mm..=self.high_mm).contains(&level_mm)
    }

    /// Shrinks to the lowest and highest of `levels` inside. Without this, the middle between two
    /// camps of gauges could pass the tolerance rule, and be signed though nobody measured it.
    pub fn around(self, levels: impl IntoIterator<Item = i32>) -> Option<Self> {
        let inside = levels.into_iter().filter(|level_mm| self.contains(*level_mm));
        inside.map(Self::of).reduce(Self::or)
    }

    /// The levels that a proposal of these reports may name.
    pub fn of_proposal(levels: &[i32], tolerance_mm: Option<u32>, quorum: Quorum) -> Option<Self> {
        let tolerated = Self::tolerated(levels, levels, tolerance_mm, quorum);
        Self::clamp(levels, quorum).and(tolerated).around(levels.iter().copied())
    }
}

/// A level and how far its station is trusted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Weighted {
    pub level_mm: i32,
    pub weight: u16,
}

/// The lowest level with at least half of all weight at or below it.
pub fn weighted_median(mut reports: Vec<Weighted>) -> Option<i32> {
    reports.sort_unstable();
    let total: u64 = reports.iter().map(|report| u64::from(report.weight)).sum();
    let mut below = 0;
    let median = reports.iter().find(|report| {
        below += u64::from(report.weight);
        2 * below >= total
    });
    median.map(|report| report.level_mm)
}

/// The clamped weighted median of one report from each of several stations. `None` if they are too
/// few, or too far apart for the tolerance rule.
pub fn statistic(reports: Vec<Weighted>, tolerance_mm: Option<u32>, quorum: Quorum) -> Option<i32> {
    let levels: Vec<i32> = reports.iter().map(|report| report.level_mm).collect();
    let bounds = Bounds::of_proposal(&levels, tolerance_mm, quorum)?;
    Some(weighted_median(reports)?.clamp(bounds.low_mm, bounds.high_mm))
}

#[cfg(test)]
mod tests {
    use super::*;

    const QUORUM: Quorum = Quorum::of(30);

    fn reports(levels: impl IntoIterator<Item = i32>, weight: u16) -> Vec<Weighted> {
        levels.into_iter().map(|level_mm| Weighted { level_mm, weight }).collect()
    }

    #[test]
    fn equal_weights_give_the_lower_median() {
        assert_eq!(statistic(reports(1..=30, 1), None, QUORUM), Some(15));
        assert_eq!(statistic(reports(1..=17, 1), None, QUORUM), Some(9));
        assert_eq!(statistic(reports(1..=15, 1), None, QUORUM), None);
    }

    #[test]
    fn no_weight_lets_liars_leave_the_honest_range() {
        for stations in 3..=64 {
            let quorum = Quorum::of(stations);
            let honest = 1..=quorum.honest_alone() as i32;
            for liars in 0..=quorum.max_faulty() {
                for lie in [i32::MIN, i32::MAX] {
                    let view = [reports(honest.clone(), 0), reports(vec![lie; liars], u16::MAX)];
                    let level = statistic(view.concat(), Some(500), quorum).unwrap();
                    assert!(honest.contains(&level), "{stations} stations, {liars} liars: {level}");
                }
            }
        }
    }

    #[test]
    fn seven_liars_are_outvoted_even_in_the_smallest_view() {
        let view = [reports(1..=9, 1), reports([9999; 7], 100)].concat();
        assert_eq!(statistic(view, None, QUORUM), Some(9));
    }

    #[test]
    fn weights_choose_within_the_clamp() {
        let view = [reports(1..=10, 1), reports(11..=20, 100)].concat();
        assert_eq!(statistic(view, None, QUORUM), Some(13));
    }

    #[test]
    fn two_camps_a_metre_apart_give_no_level_not_even_the_one_between() {
        let view = [reports(1..=13, 1), reports(1001..=1014, 1)].concat();
        assert_eq!(statistic(view.clone(), Some(500), QUORUM), None);
        assert_eq!(statistic(view, None, QUORUM), Some(1001));
    }
}
