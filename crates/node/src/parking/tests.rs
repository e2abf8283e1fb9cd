//! The order and the places, without a clock.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use basin_reading::warning::Means;
use basin_reading::{Epoch, ReachId};

use super::cpu::{Cpu, Load};
use super::delays::{Delayed, Results};
use super::order::{Claim, Flood, Service, assign};

/// Every fourth reach is in flood if `floods`, and every tenth of the others feeds a dam if `dams`.
fn basin(reaches: u16, floods: bool, dams: bool) -> Vec<(Claim, ReachId)> {
    let claim = |number: u16| match number {
        _ if floods && number.is_multiple_of(4) => Claim::Flood,
        _ if dams && number % 10 == 1 => Claim::Dam,
        _ => Claim::None,
    };
    (1..=reaches).map(|it| (claim(it), ReachId(it))).collect()
}

fn served(places: f64, mut reaches: Vec<(Claim, ReachId)>, epoch: Epoch) -> BTreeSet<ReachId> {
    let (always, rest) = assign(places, &mut reaches);
    let each = reaches.into_iter().enumerate();
    each.filter(|(at, it)| *at < always || rest.covers(it.1, epoch)).map(|it| it.1.1).collect()
}

#[test]
fn l3_floods_come_first_and_then_the_reaches_that_feed_dams() {
    let mut reaches = basin(200, true, true);
    let always = assign(60.0 / 0.95, &mut reaches).0;
    let count = |claim| reaches[..always].iter().filter(|it| it.0 == claim).count();
    assert_eq!([Claim::Flood, Claim::Dam, Claim::None].map(count), [50, 10, 0]);
    assert_eq!(assign(200.0, &mut reaches), (200, Service::Always));
}

const PERIOD: Duration = Duration::from_secs(5);

/// Twenty rivers rise at once, and only a reach that all witnesses serve is signed. The eighth feeds a dam.
#[test]
fn l3_in_a_wide_flood_the_dam_is_always_served_and_each_new_flood_soon_has_a_turn() {
    let started = Instant::now();
    let risen = started + 100 * PERIOD;
    let (mut floods, mut readings) = ([Flood::first_seen(risen, started, PERIOD); 20], [0; 20]);
    for epoch in 0..100 {
        let claim = |(it, number): (&Flood, _)| {
            (it.claim(number == 8, risen + epoch * PERIOD), ReachId(number))
        };
        let claims = Vec::from_iter(floods.iter().zip(0..).map(claim));
        let [narrow, wide] = [8.0, 11.0].map(|it| served(it, claims.clone(), epoch.into()));
        for ReachId(number) in narrow.intersection(&wide) {
            floods[usize::from(*number)].on_reading();
            readings[usize::from(*number)] += 1;
        }
        assert_eq!(readings[8], epoch + 1);
        assert!(epoch < 12 || readings.iter().all(|it| *it >= 3), "{readings:?}");
    }
}

#[test]
fn l3_a_flood_is_not_new_for_ever_nor_to_a_witness_that_has_just_started() {
    let started = Instant::now();
    let claims = [(1, 1), (30, 73), (30, 74)].map(|(seen, asked)| {
        Flood::first_seen(started + seen * PERIOD, started, PERIOD)
            .claim(false, started + asked * PERIOD)
    });
    assert_eq!(claims, [Claim::Flood, Claim::NewFlood, Claim::Flood]);
}

#[test]
fn l3_as_many_floods_as_places_are_all_served_and_a_single_place_is_used() {
    for places in [1, 2, 50] {
        assert_eq!(
            assign(f64::from(places), &mut basin(4 * places, true, false)).0,
            usize::from(places)
        );
    }
    assert_eq!(assign(1.0, &mut basin(8, false, false)).0, 1);
}

#[test]
fn l3_witnesses_whose_places_differ_lose_few_of_the_slowest_ones_epochs_and_keep_to_their_places() {
    for (reaches, floods) in [(200, true), (200, false), (1000, false)] {
        let (mut common, mut own) = (0, 0);
        for epoch in 0..352 {
            let [least, others @ ..] = [80.0, 81.0, 88.0, 160.0]
                .map(|it| served(it, basin(reaches, floods, false), epoch));
            common += least.iter().filter(|it| others.iter().all(|set| set.contains(it))).count();
            own += least.len();
            assert!(least.len() <= 84, "{} of {reaches} in epoch {epoch}", least.len());
        }
        assert!(own >= 77 * 352 && 100 * common >= 98 * own, "{common} and {own} of {reaches}");
    }
}

#[test]
fn l3_at_twice_the_capacity_with_a_quarter_in_flood_every_reach_has_a_turn_in_two_minutes() {
    let epochs = Vec::from_iter((0..100).map(|it| served(72.0, basin(200, true, false), it)));
    for (claim, reach) in basin(200, true, false) {
        let most = if claim == Claim::Flood { 1 } else { 22 };
        assert!(
            epochs.windows(most).all(|it| it.iter().any(|set| set.contains(&reach))),
            "{reach}"
        );
    }
}

#[test]
fn l3_no_reach_starves_however_deep_the_overload() {
    let turns = (0..3000).flat_map(|epoch| served(20.0, basin(400, true, false), 3 * epoch));
    assert_eq!(BTreeSet::from_iter(turns).len(), 400);
}

#[test]
fn l3_a_reach_that_cannot_sign_keeps_no_place_from_one_that_can() {
    let claim = |number: u16| if number.is_multiple_of(2) { Claim::Stuck(3) } else { Claim::None };
    let mut reaches = Vec::from_iter((1..=200).map(|it| (claim(it), ReachId(it))));
    let always = assign(106.0, &mut reaches).0;
    assert!(always >= 100 && reaches[..100].iter().all(|it| it.0 == Claim::None));
}

#[test]
fn l3_a_reach_that_an_overload_made_late_is_served_before_those_that_were_stuck_first() {
    let claim = |number: u16| Claim::Stuck(if number.is_multiple_of(2) { 4 } else { 3 });
    let mut reaches = Vec::from_iter((1..=200).map(|it| (claim(it), ReachId(it))));
    assign(100.0, &mut reaches);
    assert!(reaches[..100].iter().all(|it| it.0 == Claim::Stuck(3)));
}

const REACHES: f64 = 1000.0;

/// A witness of eight threads, a quarter of a period at a time. Work is counted in cores for that long.
struct Witness {
    cpu: Cpu,
    /// The cores that a served reach takes.
    cost: f64,
    /// Under a quota, threads run at full speed until it is used up. Otherwise each is slow.
    has_a_quota: bool,
    shows_its_quota: bool,
    /// In epochs, beyond the epoch itself.
    waking: f64,
    served: f64,
    backlog: f64,
}

impl Witness {
    fn in_calm(has_a_quota: bool) -> Self {
        let (cpu, cost) = (Cpu::default(), 0.004);
        let mut witness = Self {
            cpu,
            cost,
            has_a_quota,
            shows_its_quota: has_a_quota,
            waking: 2.0,
            served: REACHES,
            backlog: 0.0,
        };
        witness.run(8.0, 10);
        witness
    }

    fn step(&mut self, supply: f64) -> f64 {
        // Reaches park at once, and wake at their ticks.
        let wanted = self.cpu.places().unwrap_or(REACHES);
        let served = wanted.min(self.served + REACHES / 4.0);
        let changed = (served - self.served).max((self.served - served) / 8.0);
        let parked = (REACHES - served) / 200.0;
        self.backlog += self.cost * (served + parked + self.waking * changed);
        let cores = self.backlog.min(supply);
        // What has waited for a period is void.
        (self.served, self.backlog) = (served, (self.backlog - cores).min(4.0 * supply));
        let is_behind = self.backlog > 0.0;
        let kept_up =
            served.min(0.95 * supply / self.cost).max(if is_behind { 0.0 } else { served });
        let allowed_cores = if self.shows_its_quota { supply } else { 8.0 };
        let busy = cores / if self.has_a_quota && !is_behind { 8.0 } else { supply };
        let kept_waiting = (served - kept_up) as usize;
        let load = Load { is_behind, cores, allowed_cores, busy, kept_up, kept_waiting };
        self.cpu.review(load, REACHES as usize);
        kept_up
    }

    /// The reaches that have kept up in each period.
    fn run(&mut self, supply: f64, periods: usize) -> Vec<f64> {
        let period = |_| (0..4).map(|_| self.step(supply)).fold(f64::MAX, f64::min);
        (0..periods).map(period).collect()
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
        assert!(
            mean(&kept_up[12..]) > 0.8 * REACHES / times,
            "{times}, {has_a_quota}: {kept_up:?}"
        );
        assert!(witness.served < 1.1 * REACHES / times);
        witness.run(8.0, 2);
        assert_eq!(witness.cpu.places(), None, "{times}, {has_a_quota}");
    }
}

#[test]
fn l3_a_quota_that_the_system_does_not_show_misleads_a_witness_only_once() {
    for times in [1.2, 2.0, 10.0] {
        let mut witness = Witness { shows_its_quota: false, ..Witness::in_calm(true) };
        let kept_up = witness.run(4.0 / times, 60);
        assert!(mean(&kept_up[12..]) > 0.8 * REACHES / times, "{times}: {kept_up:?}");
        witness.run(8.0, 16);
        assert_eq!(witness.cpu.places(), None, "{times}");
    }
}

/// What real witnesses spend, in served epochs: on a waking, beyond its epochs, and on a parked epoch.
const MEASURED_WAKING: f64 = 4.4;
const MEASURED_PARKED: f64 = 0.04;

/// The periods from the end of an overload until all keep up, on a witness that is then 75% busy.
fn periods_to_return() -> usize {
    let mut witness = Witness { waking: MEASURED_WAKING, ..Witness::in_calm(true) };
    witness.run(2.0, 20);
    let kept_up = witness.run(4.0 / 0.75, 30);
    assert!(kept_up.is_sorted(), "it fell back: {kept_up:?}");
    kept_up.iter().take_while(|it| **it < REACHES).count()
}

#[test]
fn l3_a_busy_witness_wakes_its_reaches_no_faster_than_it_can_serve_them() {
    assert!(periods_to_return() <= 8, "{}", periods_to_return());
}

#[test]
#[should_panic(expected = "the return is slow")]
fn known_issue_a_busy_witness_serves_every_reach_within_two_epochs_of_an_overloads_end() {
    assert!(periods_to_return() <= 2, "the return is slow");
}

/// With the best places that fit, and every served epoch on time, so that no rule for the places could do better.
fn best_part_of_the_capacity_on_time(times: f64) -> f64 {
    let on_time = |places: u32| {
        let epochs = (0..=176).map(|it| served(places.into(), basin(200, false, false), it));
        let epochs = Vec::from_iter(epochs);
        let mean = |count: fn(&[BTreeSet<ReachId>]) -> usize| {
            epochs.windows(2).map(count).sum::<usize>() as f64 / 176.0
        };
        let (served, woken) = (mean(|it| it[1].len()), mean(|it| it[1].difference(&it[0]).count()));
        let spent = served + MEASURED_WAKING * woken + MEASURED_PARKED * (200.0 - served);
        (spent <= 200.0 / times).then_some(served * times / 200.0)
    };
    (2..200).map_while(on_time).fold(0.0, f64::max)
}

#[test]
#[should_panic(expected = "turns and parked reaches take too much")]
fn known_issue_four_fifths_of_the_capacity_are_on_time_beside_the_turns_and_their_wakings() {
    let parts = [2.0, 10.0].map(best_part_of_the_capacity_on_time);
    assert!(parts.iter().all(|it| *it >= 0.8), "turns and parked reaches take too much: {parts:?}");
}

#[test]
fn l3_the_end_of_an_overload_is_seen_though_it_has_followed_straight_on_another() {
    let mut witness = Witness::in_calm(false);
    for _ in 0..3 {
        witness.run(0.4, 20);
        witness.run(8.0, 1);
        assert_eq!(witness.cpu.places(), None);
        witness.run(8.0, 1);
    }
}

#[test]
fn l3_the_places_follow_what_an_epoch_costs() {
    let mut witness = Witness::in_calm(false);
    witness.cost *= 5.0;
    assert!(mean(&witness.run(8.0, 40)[4..]) > 0.8 * 400.0 && witness.served < 420.0);
    witness.cost /= 5.0;
    witness.run(8.0, 2);
    assert_eq!(witness.cpu.places(), None);
}

#[test]
fn l3_a_witness_with_room_parks_nothing_for_a_burst_or_a_pause() {
    let mut witness = Witness::in_calm(false);
    let paused = Load {
        is_behind: true,
        cores: 0.1,
        allowed_cores: 8.0,
        busy: 1.0,
        kept_up: 0.0,
        kept_waiting: 1000,
    };
    witness.cpu.review(paused, REACHES as usize);
    witness.backlog = 32.0;
    for _ in 0..40 {
        witness.step(8.0);
        assert_eq!(witness.cpu.places(), None);
    }
}

#[test]
fn l3_a_backlog_that_lasts_is_parked_before_the_stations_hang_up_and_one_that_shrinks_is_not() {
    for (waiting, parks) in
        [([40, 60, 150], true), ([150, 160, 150], true), ([150, 200, 120], false)]
    {
        let mut cpu = Witness::in_calm(false).cpu;
        for kept_waiting in waiting {
            assert_eq!(cpu.places(), None);
            let (kept_up, allowed_cores) = (REACHES - kept_waiting as f64, 8.0);
            let load = Load {
                is_behind: true,
                cores: 8.0,
                allowed_cores,
                busy: 1.0,
                kept_up,
                kept_waiting,
            };
            cpu.review(load, REACHES as usize);
        }
        assert_eq!(cpu.places().is_some_and(|it| (700.0..850.0).contains(&it)), parks);
        assert_eq!(cpu.places().is_some(), parks);
    }
}

#[test]
fn l3_the_places_that_fit_come_back_after_a_backlog() {
    let mut witness = Witness::in_calm(false);
    let kept_up = witness.run(2.0, 30);
    assert!(kept_up.iter().all(|it| *it > 280.0), "{kept_up:?}");
    assert!(kept_up[10..].iter().all(|it| *it > 400.0), "{kept_up:?}");
}

/// The reaches on time in each period. A link that is a tenth too full loses enough to make all late.
fn run_a_link(delayed: &mut Delayed, capacity: f64, periods: usize) -> Vec<f64> {
    let mut last = delayed.places().map_or(REACHES, |it| it.0);
    let period = |_| {
        let served = delayed.places().map_or(REACHES, |it| it.0);
        let full = std::mem::replace(&mut last, served) / capacity;
        let (slow, late) =
            ((full > 0.9).then_some(Means::Link), ((full - 1.0) * 10.0).clamp(0.0, 1.0));
        delayed.review(Results { slow, served, late }, REACHES as usize);
        (1.0 - late) * full * capacity
    };
    (0..periods).map(period).collect()
}

#[test]
fn l3_four_fifths_of_a_full_link_go_to_timely_epochs() {
    for capacity in [800.0, 500.0, 100.0] {
        let mut delayed = Delayed::default();
        let on_time = run_a_link(&mut delayed, capacity, 100);
        assert!(mean(&on_time[15..]) > 0.8 * capacity, "{capacity}: {on_time:?}");
        run_a_link(&mut delayed, 1333.0, 9);
        assert_eq!(delayed.places(), None);
    }
}

#[test]
fn l3_a_delay_that_does_no_harm_or_that_parking_does_not_cure_is_let_be() {
    let parked_periods = |slow, late| {
        let mut delayed = Delayed::default();
        let parked = (0..140).filter(|_| {
            let served = delayed.places().map_or(100.0, |it| it.0);
            delayed.review(Results { slow, served, late }, 100);
            delayed.places().is_some()
        });
        parked.count()
    };
    assert_eq!(parked_periods(None, 1.0), 0);
    assert_eq!(parked_periods(Some(Means::Disk), 0.4), 0);
    assert!((1..=20).contains(&parked_periods(Some(Means::Disk), 1.0)));
}

#[test]
fn l3_every_reach_is_served_once_a_stall_has_ended_though_a_harmless_delay_stays() {
    for slow in [None, Some(Means::Disk)] {
        let mut delayed = Delayed::default();
        for _ in 0..2 {
            let stalled = Results { slow: Some(Means::Disk), served: 100.0, late: 1.0 };
            (0..5).for_each(|_| delayed.review(stalled, 100));
            assert!(delayed.places().is_some());
            for _ in 0..10 {
                delayed.review(Results { slow, late: 0.0, ..stalled }, 100);
                assert_eq!(delayed.places(), None);
            }
        }
    }
}
