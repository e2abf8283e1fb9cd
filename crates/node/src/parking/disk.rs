//! Puts a witness's disk into the terms of a [`Budget`] (L3).
//!
//! A disk does not say how full it is. So its unit is a served reach, and it always seems to have some room.

use super::REVIEWS_IN_A_PERIOD;
use super::budget::{Budget, FILL, Load};

/// A disk that makes most epochs late is presumed to carry this part of the served reaches.
const CARRIED: f64 = 0.95;
/// A full disk is presumed to have room for so many times the served reaches, and less if its commits are slow.
const GROWTH: f64 = 1.25;
const CREEP: f64 = 1.003;
/// A disk that parking has not relieved is let be for so many reviews.
const RESPITE: u32 = 120 * REVIEWS_IN_A_PERIOD;

#[derive(Default)]
pub struct Disk {
    budget: Budget,
    respite: u32,
    /// Since the parking began. A stall looks like a full disk, so only a relapse makes the witness careful.
    has_recovered: bool,
    has_relapsed: bool,
}

impl Disk {
    pub fn places(&self) -> Option<f64> {
        self.budget.places()
    }

    /// So many of the served reaches have had a `slow` commit, and so many of those were `late`. One reach's liars or files can do that to it,
    /// so it takes most of them to begin a parking.
    pub fn review(&mut self, [served, slow, late]: [usize; 3], reaches: usize, first: usize) {
        self.respite = self.respite.saturating_sub(1);
        let parts = if self.places().is_some() { 10 } else { 2 };
        let is_behind = parts * late > served && self.respite == 0;
        self.has_recovered |= !is_behind && self.places().is_some();
        self.has_recovered &= self.budget.has_a_wall();
        self.has_relapsed = self.has_recovered && (self.has_relapsed || is_behind);
        let growth = if 2 * slow > served { CREEP } else { GROWTH };
        let load = Load {
            is_behind,
            used: served as f64 * if is_behind { CARRIED } else { 1.0 },
            busy: if self.has_relapsed { FILL / growth } else { 0.0 },
            allowed: 2.0 * reaches as f64,
            served: served as f64,
            kept_up: (served - late) as f64,
        };
        self.budget.review(load, reaches, first);
        // A disk that is slow at any load still signs every epoch late, which is better than none.
        if self.budget.has_cut_in_vain() {
            *self = Self { respite: RESPITE, ..Self::default() };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For each period, the reaches of 1,000 that are served and those that are late, where the disk makes this part late.
    fn run_a_disk(disk: &mut Disk, periods: usize, late: impl Fn(f64) -> f64) -> Vec<(f64, f64)> {
        let mut last = disk.places().unwrap_or(1000.0);
        let period = |_| {
            let served = disk.places().unwrap_or(1000.0);
            // Reaches report on the epoch before.
            let before = std::mem::replace(&mut last, served);
            let (slow, late) =
                (served * f64::from(late(before / 0.9) > 0.0), served * late(before));
            (0..4).for_each(|_| disk.review([served, slow, late].map(|it| it as usize), 1000, 0));
            (served, late)
        };
        (0..periods).map(period).collect()
    }

    /// A disk that is a tenth too full makes all late.
    fn full_at(capacity: f64) -> impl Fn(f64) -> f64 {
        move |served| ((served / capacity - 1.0) * 10.0).clamp(0.0, 1.0)
    }

    #[test]
    fn l3_most_of_a_full_disk_goes_to_timely_epochs() {
        for capacity in [800.0, 500.0, 100.0] {
            let mut disk = Disk::default();
            let periods = run_a_disk(&mut disk, 100, full_at(capacity));
            let on_time = Vec::from_iter(periods.iter().map(|(served, late)| served - late));
            let mean = on_time[15..].iter().sum::<f64>() / 85.0;
            assert!(mean > 0.8 * capacity, "{capacity}: {mean} {on_time:.0?}");
            run_a_disk(&mut disk, 9, full_at(1333.0));
            assert_eq!(disk.places(), None);
        }
    }

    #[test]
    fn l3_a_slow_disk_that_does_little_harm_or_that_parking_does_not_cure_is_let_be() {
        let parked_periods = |late| {
            let periods = run_a_disk(&mut Disk::default(), 140, |_| late);
            periods.iter().filter(|(served, _)| *served < 1000.0).count()
        };
        assert_eq!(parked_periods(0.4), 0);
        assert!((1..=20).contains(&parked_periods(1.0)), "{}", parked_periods(1.0));
    }

    #[test]
    fn l3_a_slow_disk_parks_nothing_for_the_late_epochs_after_a_blackout() {
        let mut disk = Disk::default();
        for (periods, late) in [(10, 0.0), (3, 1.0), (10, 0.0)] {
            assert!(
                run_a_disk(&mut disk, periods, |_| late)
                    .iter()
                    .all(|(served, _)| *served == 1000.0)
            );
        }
    }

    #[test]
    fn l3_every_reach_is_served_soon_after_a_stall_of_the_disk() {
        let mut disk = Disk::default();
        for _ in 0..2 {
            run_a_disk(&mut disk, 7, |_| 1.0);
            assert!(disk.places().is_some());
            run_a_disk(&mut disk, 7, |_| 0.0);
            assert!(run_a_disk(&mut disk, 30, |_| 0.0).iter().all(|(served, _)| *served == 1000.0));
        }
    }
}
