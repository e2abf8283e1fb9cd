//! Puts a witness's disk into the terms of a [`Budget`] (L3).
//!
//! A disk does not say how full it is. So its unit is a served reach, and it always seems to have some room.

use std::time::Duration;

use super::REVIEWS_IN_A_PERIOD;
use super::budget::{Budget, FILL, LEAST_PLACES, Load};
use super::usual::{LEARNING, Usual, is_timely};

/// A disk that makes most epochs late is presumed to carry this part of the served reaches.
const CARRIED: f64 = 0.95;
/// A full disk is presumed to have room for so many times the served reaches, and less if its commits are slow.
const GROWTH: f64 = 1.08;
const CREEP: f64 = 1.003;
/// A means that parking has not relieved is let be for so many reviews.
pub const RESPITE: u32 = 120 * REVIEWS_IN_A_PERIOD;
/// Commits that are too slow for any epoch are borne for so many reviews.
const HASTE: u32 = 2 * REVIEWS_IN_A_PERIOD;
/// A woken reach first closes its parked epochs, which makes it late on a slow disk. So many reviews pass over that.
const WAKING: u32 = 3 * REVIEWS_IN_A_PERIOD;
/// A trial has succeeded after so many reviews, in which every reach has woken and reported.
const TRIAL: u32 = 5 * REVIEWS_IN_A_PERIOD;
/// The next trial takes so many reviews of keeping up, for each one that has failed.
const BETWEEN_TRIALS: u32 = 24 * REVIEWS_IN_A_PERIOD;

/// An epoch takes several commits in a row, so commits of one part in so many of a period make it late by themselves.
const COMMIT_PARTS: u32 = 3;
/// A commit that takes under so many times the usual is not the load's doing.
const UNUSUAL: f64 = 1.5;

/// So few reaches are no load for any disk.
const FEW_PLACES: f64 = 2.0 * LEAST_PLACES;

/// What a served reach has last told.
#[derive(Clone, Copy)]
pub struct Commit {
    pub took: Duration,
    /// It took a good part of a period, and the reach hears its stations.
    pub is_slow: bool,
    pub is_on_time: Option<bool>,
}

/// Sorts the reaches' commits for [`Disk::review`].
#[derive(Default)]
pub struct Commits {
    usual_s: Usual<REVIEWS_IN_A_PERIOD>,
}

impl Commits {
    pub fn count(
        &mut self,
        served: &[Commit],
        period: Duration,
        places: Option<f64>,
    ) -> [usize; 4] {
        let count = |is| served.iter().filter(|it| it.is_on_time == Some(is)).count();
        let is_telling = match places {
            Some(places) => places < FEW_PLACES,
            None => is_timely(count(true), count(false)),
        };
        // The upper quartile, since some commits have little to sync, and a few have much.
        let mut took = Vec::from_iter(served.iter().map(|it| it.took));
        took.sort_unstable();
        let long = took.get(3 * took.len() / 4).filter(|it| is_telling && **it < period);
        self.usual_s.review(long.map(|it| (it.as_secs_f64(), 1)));
        let usual = Duration::from_secs_f64(UNUSUAL * self.usual_s.get());
        let slow = served.iter().filter(|it| it.is_slow && it.is_on_time.is_some());
        let late = slow.clone().filter(|it| it.is_on_time == Some(false) && it.took > usual);
        let hopeless = late.clone().filter(|it| it.took > period / COMMIT_PARTS);
        [served.len(), slow.count(), late.count(), hopeless.count()]
    }
}

#[derive(Default)]
pub struct Disk {
    budget: Budget,
    respite: u32,
    /// In a row: the reviews in which it has kept up, and those in which the commits alone made most epochs late.
    timely_reviews: u32,
    hopeless_reviews: u32,
    /// A stall looks like a full disk while it lasts. So a witness that keeps up again tries all reaches, for so
    /// many more reviews. The budget stands still meanwhile.
    trial: u32,
    failed_trials: u32,
    /// For so many more reviews, the reaches report on the epochs of a failed trial.
    stale: u32,
    /// The served reaches when its commits were last slow and harmless. Quick ones at clearly more call for a trial.
    slow_at: Option<usize>,
}

impl Disk {
    pub fn places(&self) -> Option<f64> {
        self.budget.places().filter(|_| self.trial == 0)
    }

    /// So many of the served reaches have had a `slow` commit, and so many of those were `late`. Of those, the
    /// `hopeless` ones' commits were slow enough to be the only cause. One reach's liars or files can do that to it,
    /// so it takes most of them to begin a parking.
    pub fn review(&mut self, counts: [usize; 4], reaches: usize, first: usize) {
        let [served, slow, late, hopeless] = counts;
        self.respite = self.respite.saturating_sub(1);
        let parts = if self.places().is_some() { 10 } else { 2 };
        let is_behind = parts * late > served && self.respite == 0;
        self.stale = self.stale.saturating_sub(1);
        if self.trial > 0 || self.stale > 0 {
            let has_woken = self.trial + WAKING <= TRIAL || 2 * hopeless > served;
            return self.go_on_with_the_trial(is_behind && has_woken);
        }
        self.timely_reviews = if is_behind { 0 } else { self.timely_reviews.saturating_add(1) };
        let is_hopeless = is_behind && 2 * hopeless > served && self.places().is_none();
        self.hopeless_reviews = if is_hopeless { self.hopeless_reviews + 1 } else { 0 };
        if self.hopeless_reviews >= HASTE {
            self.budget.lose_patience();
        }
        let is_slow = 2 * slow > served;
        if is_slow && self.timely_reviews > 2 * REVIEWS_IN_A_PERIOD {
            self.slow_at = Some(served);
        }
        let has_quickened = self.slow_at.take_if(|it| !is_slow && 10 * served > 11 * *it).is_some();
        let growth = if is_slow { CREEP } else { GROWTH };
        // Growth by less than a whole reach would never add up.
        let served = served as f64 + self.places().filter(|_| !is_behind).map_or(0.0, f64::fract);
        let load = Load {
            is_behind,
            used: served * if is_behind { CARRIED } else { 1.0 },
            busy: FILL / growth,
            allowed: 2.0 * reaches as f64,
            served,
            kept_up: served - late as f64,
        };
        self.budget.review(load, reaches, first);
        // A witness that serves almost nothing has little to lose by a trial.
        let between =
            if self.places().is_some_and(|it| it < FEW_PLACES) { LEARNING } else { BETWEEN_TRIALS };
        let is_due = self.timely_reviews > RESPITE.min(self.failed_trials * between);
        match self.places() {
            Some(_) if is_due || has_quickened => self.trial = TRIAL,
            None if is_due => (self.failed_trials, self.slow_at) = (0, None),
            _ => {}
        }
        // A disk that is slow at any load still signs every epoch late, which is better than none.
        if self.budget.has_cut_in_vain() {
            *self = Self { respite: RESPITE, ..Self::default() };
        }
    }

    fn go_on_with_the_trial(&mut self, is_behind: bool) {
        match self.trial {
            0 => {}
            _ if is_behind => {
                (self.trial, self.timely_reviews, self.stale) = (0, 0, 2 * REVIEWS_IN_A_PERIOD);
                self.failed_trials += 1;
            }
            1 => *self = Self::default(),
            _ => self.trial -= 1,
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
            (0..4).for_each(|_| {
                disk.review([served, slow, late, 0.0].map(|it| it as usize), 1000, 0)
            });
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

    /// For so many periods, these parts of the served reaches of 100 are slow, late and hopeless.
    fn find(disk: &mut Disk, periods: usize, [slow, late, hopeless]: [usize; 3]) {
        for _ in 0..4 * periods {
            let served = disk.places().map_or(100, |it| it as usize);
            disk.review([1, slow, late, hopeless].map(|it| it * served), 100, 0);
        }
    }

    #[test]
    fn l3_every_reach_is_served_once_a_stall_has_ended_though_a_harmless_delay_stays() {
        for (slow, hopeless) in [(0, 0), (1, 0), (0, 1), (1, 1)] {
            let mut disk = Disk::default();
            for _ in 0..2 {
                find(&mut disk, 5, [1, 1, hopeless]);
                assert!(disk.places().is_some());
                for _ in 0..10 {
                    find(&mut disk, 1, [slow, 0, 0]);
                    assert_eq!(disk.places(), None);
                }
            }
        }
    }

    #[test]
    fn l3_every_reach_is_served_within_a_period_of_one_stalls_end_however_long_it_was() {
        for (periods, slow, hopeless) in
            (5..70).flat_map(|it| [(it, 0, 0), (it, 0, 1), (it, 1, 0), (it, 1, 1)])
        {
            let mut disk = Disk::default();
            find(&mut disk, 10, [0, 0, 0]);
            find(&mut disk, periods, [1, 1, hopeless]);
            for _ in 0..30 {
                find(&mut disk, 1, [slow, 0, 0]);
                assert_eq!(disk.places(), None, "{periods}, {slow}, {hopeless}");
            }
        }
    }

    /// The periods in which a witness of 16 reaches parks, while its commits take so long and its reaches are late or not.
    fn parked_periods(spells: &[(usize, u64, bool)]) -> usize {
        let (mut disk, mut commits, period) =
            (Disk::default(), Commits::default(), Duration::from_secs(2));
        let mut parked = 0;
        for &(periods, took_ms, is_on_time) in spells {
            let took = Duration::from_millis(took_ms);
            let commit = Commit { took, is_slow: took > period / 10, is_on_time: Some(is_on_time) };
            for _ in 0..4 * periods {
                let served = vec![commit; disk.places().map_or(16, |it| it as usize)];
                disk.review(commits.count(&served, period, disk.places()), 16, 0);
                parked += usize::from(disk.places().is_some());
            }
        }
        parked.div_ceil(4)
    }

    #[test]
    fn l3_a_disk_is_blamed_only_if_it_is_slower_than_while_all_were_on_time() {
        assert_eq!(parked_periods(&[(10, 240, true), (15, 240, false), (10, 240, true)]), 0);
        assert!(parked_periods(&[(10, 240, true), (15, 600, false)]) > 0);
    }

    #[test]
    fn l3_a_trial_passes_over_the_late_epochs_of_the_waking() {
        let mut disk = Disk::default();
        find(&mut disk, 7, [1, 1, 0]);
        assert!(disk.places().is_some());
        for (periods, late) in [(1, 0), (2, 1), (20, 0)] {
            find(&mut disk, periods, [1, late, 0]);
            assert_eq!(disk.places(), None);
        }
    }

    #[test]
    fn l3_no_two_stalls_leave_a_witness_parked_for_long() {
        for (slow, between) in (0..2).flat_map(|slow| (1..12).map(move |it| (slow, it))) {
            let mut disk = Disk::default();
            for calm in [between, 27] {
                find(&mut disk, 7, [1, 1, 1]);
                find(&mut disk, calm, [slow, 0, 0]);
            }
            assert_eq!(disk.places(), None, "{slow}, {between}");
        }
    }

    #[test]
    fn l3_commits_that_no_epoch_could_bear_are_parked_for_after_two_periods() {
        let mut disk = Disk::default();
        find(&mut disk, 10, [0, 0, 0]);
        for is_parked in [false, true] {
            find(&mut disk, 1, [1, 1, 1]);
            assert_eq!(disk.places().is_some(), is_parked);
        }
    }
}
