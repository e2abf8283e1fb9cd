//! The clamped weighted median.
//!
//! A timely view holds every honest report, so of its `k` reports at most `k - 16` are lies.
//! Trimming more than that from each end leaves only levels inside the honest range. Weights choose
//! among what is left and nothing more, so no reputation can push a reading out of range.

use basin_reading::Quorum;

/// A level and how far its station is trusted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Weighted {
    pub level_mm: i32,
    pub weight: u16,
}

/// The statistic of one report from each of several stations; `None` if they are too few.
pub fn statistic(mut reports: Vec<Weighted>, quorum: Quorum) -> Option<i32> {
    let count = reports.len();
    let possible_liars = count.checked_sub(quorum.honest_alone())?;
    reports.sort_unstable();
    // One more than the possible liars, so that a single late honest report does no harm.
    let trim = (possible_liars + 1).clamp(quorum.outvoted_on_any_network(), quorum.max_faulty());
    let trim = trim.min((count - 1) / 2);
    let (lowest, highest) = (reports[trim].level_mm, reports[count - 1 - trim].level_mm);
    Some(weighted_median(&reports)?.clamp(lowest, highest))
}

/// The lowest level with at least half of all weight at or below it.
fn weighted_median(sorted: &[Weighted]) -> Option<i32> {
    let total: u64 = sorted.iter().map(|report| u64::from(report.weight)).sum();
    let mut below = 0;
    let median = sorted.iter().find(|report| {
        below += u64::from(report.weight);
        2 * below >= total
    });
    median.map(|report| report.level_mm)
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
        assert_eq!(statistic(reports(1..=30, 1), QUORUM), Some(15));
        assert_eq!(statistic(reports(1..=17, 1), QUORUM), Some(9));
        assert_eq!(statistic(reports(1..=15, 1), QUORUM), None);
    }

    #[test]
    fn no_weight_lets_liars_leave_the_honest_range() {
        for stations in 3..=64 {
            let quorum = Quorum::of(stations);
            let honest = 1..=quorum.honest_alone() as i32;
            for liars in 0..=quorum.max_faulty() {
                for lie in [i32::MIN, i32::MAX] {
                    let view = [reports(honest.clone(), 0), reports(vec![lie; liars], u16::MAX)];
                    let level = statistic(view.concat(), quorum).unwrap();
                    assert!(honest.contains(&level), "{stations} stations, {liars} liars: {level}");
                }
            }
        }
    }

    #[test]
    fn seven_liars_are_outvoted_even_in_the_smallest_view() {
        let view = [reports(1..=9, 1), reports([9999; 7], 100)].concat();
        assert_eq!(statistic(view, QUORUM), Some(9));
    }

    #[test]
    fn weights_choose_within_the_clamp() {
        let view = [reports(1..=10, 1), reports(11..=20, 100)].concat();
        assert_eq!(statistic(view, QUORUM), Some(13));
    }
}
