//! The places of a modelled witness, without a clock.

use std::collections::VecDeque;

use super::{Load, WAKING};
use crate::parking::cpu::Cpu;

const REACHES: f64 = 834.0;
const CORES: f64 = 8.0;

/// A witness of eight threads, a quarter of a period at a time. Work is counted in cores for that long.
struct Witness {
    cpu: Cpu,
    /// The cores that a served reach takes.
    cost: f64,
    /// Under a quota, threads run at full speed until it is used up. Otherwise each is slow.
    has_a_quota: bool,
    shows_its_quota: bool,
    /// So many reaches are in flood.
    first: usize,
    /// What an epoch costs, in calm ones, while there is a backlog.
    dearer: f64,
    served: f64,
    /// The places of the last period. Each reach wakes at its own moment of a period.
    places: VecDeque<f64>,
    backlog: f64,
    unreached: usize,
}

impl Witness {
    /// It takes half of its cores.
    fn new(has_a_quota: bool) -> Self {
        Self {
            cpu: Cpu::default(),
            cost: CORES / 2.0 / REACHES,
            has_a_quota,
            shows_its_quota: has_a_quota,
            first: 0,
            dearer: 1.0,
            served: REACHES,
            places: [REACHES; 4].into(),
            backlog: 0.0,
            unreached: 0,
        }
    }

    fn in_calm(has_a_quota: bool) -> Self {
        let mut witness = Self::new(has_a_quota);
        witness.run(CORES, 10);
        witness
    }

    fn step(&mut self, supply: f64) -> f64 {
        let wanted = self.cpu.places().unwrap_or(REACHES);
        self.places.pop_front();
        self.places.push_back(wanted);
        self.places.iter_mut().for_each(|it| *it = it.min(wanted));
        let served = self.places.iter().sum::<f64>() / 4.0;
        let changed = (served - self.served).max((self.served - served) / 8.0);
        let parked = (REACHES - served) / 200.0;
        let cost = self.cost * if self.backlog > supply { self.dearer } else { 1.0 };
        self.backlog += cost * (served + parked + 4.0 * WAKING * changed);
        let used = self.backlog.min(supply);
        // What has waited for a period is void.
        (self.served, self.backlog) = (served, (self.backlog - used).min(4.0 * supply));
        let is_behind = self.backlog > supply / 4.0;
        let waiting = match served - 0.95 * supply / cost {
            beyond if beyond > 0.0 => beyond,
            _ => (self.backlog / (16.0 * cost)).min(served / 5.0),
        };
        let kept_up = served - if is_behind { waiting } else { 0.0 };
        let allowed = if self.shows_its_quota { supply } else { CORES };
        let busy = used / if self.has_a_quota && self.backlog == 0.0 { CORES } else { supply };
        let load = Load { is_behind, used, allowed, busy, served, kept_up };
        // The last reaches get no thread while those before them take the whole supply.
        let unreached = if is_behind { (served - supply / cost).max(0.0) as usize } else { 0 };
        let starved = unreached.min(std::mem::replace(&mut self.unreached, unreached));
        self.cpu.review(load, starved, REACHES as usize, self.first);
        kept_up
    }

    /// The reaches that have kept up in each period.
    fn run(&mut self, supply: f64, periods: usize) -> Vec<f64> {
        let period = |_| (0..4).map(|_| self.step(supply)).fold(f64::MAX, f64::min);
        (0..periods).map(period).collect()
    }

    /// Whether it parks nothing for so many periods.
    fn bears(&mut self, supply: f64, periods: usize) -> bool {
        (0..4 * periods).all(|_| {
            self.step(supply);
            self.cpu.places().is_none()
        })
    }

    /// The same, unless the supply leaves some reaches without any thread. It may then park those, and a few more,
    /// and must serve them again within a period of getting the supply `after`. The spike costs so many `times` more.
    fn bears_a_spike(&mut self, (supply, periods): (f64, usize), times: f64, after: f64) -> bool {
        let fitting = supply / (self.cost * times);
        let least = if fitting > 0.97 * REACHES { REACHES } else { 0.88 * fitting };
        let keeps = |witness: &mut Self, supply| {
            witness.step(supply);
            witness.cpu.budget.places().is_none()
                && witness.cpu.places().unwrap_or(REACHES) >= least
        };
        self.cost *= times;
        let has_borne_it = (0..4 * periods).all(|_| keeps(self, supply));
        self.cost /= times;
        has_borne_it && (0..4).all(|_| keeps(self, after)) && self.cpu.places().is_none()
    }
}

fn mean(all: &[f64]) -> f64 {
    all.iter().sum::<f64>() / all.len() as f64
}

#[test]
fn l3_four_fifths_of_the_cpu_go_to_timely_epochs_and_all_are_served_once_the_cores_are_back() {
    for (times, has_a_quota) in
        [1.2, 2.0, 10.0].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut witness = Witness::in_calm(has_a_quota);
        let kept_up = witness.run(4.0 / times, 60);
        let part = mean(&kept_up[12..]) * times / REACHES;
        assert!(part > 0.8, "{times}, {has_a_quota}: {kept_up:.0?}");
        assert!(witness.served < 1.1 * REACHES / times);
        // Idle threads prove nothing on a shared core, so there it must probe first.
        witness.run(CORES, if has_a_quota { 2 } else { 5 });
        assert_eq!(witness.cpu.places(), None, "{times}, {has_a_quota}");
    }
}

#[test]
fn l3_a_quota_that_the_system_does_not_show_misleads_a_witness_only_once() {
    for times in [1.2, 2.0, 10.0] {
        let mut witness = Witness { shows_its_quota: false, ..Witness::in_calm(true) };
        let kept_up = witness.run(4.0 / times, 60);
        assert!(mean(&kept_up[12..]) > 0.8 * REACHES / times, "{times}: {kept_up:.0?}");
        witness.run(CORES, 16);
        assert_eq!(witness.cpu.places(), None, "{times}");
    }
}

/// The reaches that keep up in each period after an overload, on a witness that is then 75% busy.
fn the_return(has_a_quota: bool) -> Vec<f64> {
    let mut witness = Witness { dearer: 2.3, ..Witness::in_calm(has_a_quota) };
    witness.run(2.0, 20);
    let kept_up = witness.run(4.0 / 0.75, 30);
    assert!(kept_up.is_sorted(), "it fell back: {kept_up:.0?}");
    kept_up
}

#[test]
fn l3_a_busy_witness_has_nine_reaches_in_ten_back_after_six_epochs() {
    for kept_up in [false, true].map(the_return) {
        assert!(kept_up[5] >= 0.9 * REACHES && kept_up[8] == REACHES, "{kept_up:.0?}");
    }
}

#[test]
#[should_panic(expected = "the return is slow")]
fn known_issue_a_busy_witness_serves_every_reach_within_two_epochs_of_an_overloads_end() {
    assert!(the_return(true)[2] == REACHES, "the return is slow");
}

#[test]
fn l3_the_end_of_an_overload_is_seen_though_it_has_followed_straight_on_another() {
    let mut witness = Witness::in_calm(false);
    for _ in 0..3 {
        witness.run(0.4, 20);
        witness.run(CORES, 7);
        assert_eq!(witness.cpu.places(), None);
    }
    let mut witness = Witness::in_calm(true);
    for _ in 0..3 {
        witness.run(0.4, 20);
        witness.run(CORES, 2);
        assert_eq!(witness.cpu.places(), None);
    }
}

#[test]
fn l3_the_places_follow_what_an_epoch_costs() {
    let mut witness = Witness::in_calm(false);
    witness.cost *= 5.0;
    let kept_up = witness.run(CORES, 40);
    assert!(mean(&kept_up[4..]) > 0.8 * 0.4 * REACHES, "{kept_up:.0?}");
    assert!(witness.served < 0.42 * REACHES);
    witness.cost /= 5.0;
    witness.run(CORES, 3);
    assert_eq!(witness.cpu.places(), None);
}

/// A blackout makes reaches cheap, and a partition makes them dear.
#[test]
fn l3_a_witness_that_keeps_up_parks_nothing_whatever_its_reaches_cost() {
    let mut witness = Witness::in_calm(false);
    for times in [0.01, 190.0, 0.5] {
        witness.cost *= times;
        assert!(witness.bears(CORES, 20), "{times}");
    }
}

#[test]
fn l3_a_witness_with_room_parks_nothing_for_a_burst_or_a_pause() {
    let mut witness = Witness::in_calm(false);
    witness.step(0.1);
    witness.backlog = 32.0;
    assert!(witness.bears(CORES, 10));
}

/// Beside a dead witness, every reach that one more parks is lost.
#[test]
fn l3_a_spike_of_three_epochs_is_worked_off_though_the_host_takes_up_to_half_of_the_cores() {
    for (busy, taken) in
        [0.3, 0.45, 0.6].into_iter().flat_map(|it| [(it, 0.1), (it, 0.3), (it, 0.5)])
    {
        let mut witness = Witness { cost: busy * CORES / REACHES, ..Witness::new(false) };
        witness.run(CORES, 10);
        for _ in 0..3 {
            let spike = ((1.0 - taken) * CORES, 3);
            assert!(witness.bears_a_spike(spike, 1.7, 0.9 * CORES), "{busy} and {taken}");
            assert!(witness.bears(0.9 * CORES, 5), "{busy} and {taken}, afterwards");
        }
    }
}

/// Reaches that get no thread are parked before their stations hang up, though the spike would pass.
#[test]
#[should_panic(expected = "the spike parks reaches")]
fn known_issue_a_spike_parks_nothing_while_the_host_takes_half_of_the_cores() {
    let mut witness = Witness { cost: 0.6 * CORES / REACHES, ..Witness::new(false) };
    assert!(witness.bears(CORES, 10));
    witness.cost *= 1.7;
    assert!(witness.bears(0.5 * CORES, 3), "the spike parks reaches");
}

#[test]
fn l3_a_backlog_that_feeds_itself_is_ended_though_the_calm_load_would_fit() {
    let mut witness = Witness { dearer: 2.3, ..Witness::in_calm(false) };
    witness.backlog = 32.0;
    let kept_up = witness.run(CORES, 20);
    assert!(kept_up[14..].iter().all(|it| *it == REACHES), "{kept_up:.0?}");
}

#[test]
fn l3_a_deep_overload_is_parked_before_the_stations_hang_up_though_the_start_was_dear() {
    let mut witness = Witness::new(false);
    for (times, periods) in [(1.9, 20), (1.0 / 1.9, 6)] {
        witness.cost *= times;
        witness.run(CORES, periods);
    }
    assert!(witness.bears_a_spike((3.6, 2), 1.0, CORES) && witness.bears(CORES, 1));
    (0..3).for_each(|_| _ = witness.step(2.0));
    let places = witness.cpu.places().unwrap();
    assert!((0.25..0.35).contains(&(places / REACHES)), "{places}");
}

#[test]
fn l3_a_witness_that_starts_in_an_overload_finds_its_places() {
    let kept_up = Witness { dearer: 2.3, ..Witness::new(false) }.run(2.0, 40);
    assert!(mean(&kept_up[20..]) > 0.8 * REACHES / 2.0, "{kept_up:.0?}");
}

#[test]
fn l3_no_cut_takes_the_place_of_a_flood_that_fits() {
    let mut witness = Witness { first: 330, ..Witness::in_calm(false) };
    for _ in 0..160 {
        witness.step(2.0);
        assert!(witness.served >= 330.0, "{}", witness.served);
    }
}

#[test]
fn l3_a_backlog_that_lasts_is_parked_before_the_stations_hang_up_and_one_that_shrinks_is_not() {
    for (waiting, parks) in
        [([40, 60, 150], true), ([150, 160, 150], true), ([150, 200, 120], false)]
    {
        let mut cpu = Witness::in_calm(false).cpu;
        let starved = [0, 0, waiting.into_iter().min().unwrap()];
        for (waiting, starved) in waiting.into_iter().zip(starved) {
            assert_eq!(cpu.places(), None);
            let (served, kept_up) = (1000.0, 1000.0 - waiting as f64);
            let load =
                Load { is_behind: true, used: CORES, allowed: CORES, busy: 1.0, served, kept_up };
            cpu.review(load, starved, 1000, 0);
        }
        assert_eq!(cpu.places().is_some_and(|it| (700.0..850.0).contains(&it)), parks);
        assert_eq!(cpu.places().is_some(), parks);
    }
}

#[test]
fn l3_the_places_that_fit_come_back_after_a_backlog() {
    let kept_up = Witness::in_calm(false).run(2.0, 30);
    assert!(kept_up[10..].iter().all(|it| *it > 0.4 * REACHES), "{kept_up:.0?}");
}
