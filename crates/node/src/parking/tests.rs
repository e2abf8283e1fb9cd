//! The order and the turns, without a clock.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use basin_reading::{Epoch, ReachId};

use super::order::{Claim, Flood, Service, assign, class};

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
    let seating = assign(places, &mut reaches);
    let is_served = |&(at, (claim, reach)): &_| seating.service(at, claim).covers(reach, epoch);
    reaches.into_iter().enumerate().filter(is_served).map(|(_, (_, reach))| reach).collect()
}

#[test]
fn l3_floods_come_first_and_then_the_reaches_that_feed_dams() {
    let mut reaches = basin(200, true, true);
    let always = assign(65.0, &mut reaches).always;
    let count = |claim| reaches[..always].iter().filter(|it| it.0 == claim).count();
    assert_eq!([Claim::Flood, Claim::Dam, Claim::None].map(count), [50, 10, 0]);
    assert_eq!(assign(200.0, &mut reaches).service(199, Claim::None), Service::Always);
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
            assign(f64::from(places), &mut basin(4 * places, true, false)).always,
            usize::from(places)
        );
    }
    assert_eq!(assign(1.0, &mut basin(8, false, false)).always, 1);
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
    let claim = |number: u16| if number.is_multiple_of(2) { Claim::Stuck } else { Claim::None };
    let mut reaches = Vec::from_iter((1..=200).map(|it| (claim(it), ReachId(it))));
    let always = assign(106.0, &mut reaches).always;
    assert!(always >= 100 && reaches[..100].iter().all(|it| it.0 == Claim::None));
    for places in [100, 99, 80, 20] {
        let mut seats = |of: usize| assign(places.into(), &mut reaches[..of]).always;
        assert!(seats(200) >= seats(100), "{places}");
        let epochs = (0..2816).map(|it| served(places.into(), reaches.clone(), it).len());
        assert!(epochs.sum::<usize>() as f64 <= 1.06 * 2816.0 * f64::from(places), "{places}");
    }
}

/// The longest run of epochs in which some reach is not served.
fn longest_gap(places: f64, reaches: &[(Claim, ReachId)]) -> usize {
    let epochs = Vec::from_iter((0..200).map(|it| served(places, reaches.to_vec(), it)));
    let gaps =
        |(_, reach): &(_, ReachId)| epochs.split(|it| it.contains(reach)).map(<[_]>::len).max();
    reaches.iter().filter_map(gaps).max().unwrap()
}

/// A stuck reach can show only in a turn that its stations are back.
#[test]
fn l3_stuck_reaches_and_floods_without_a_place_get_every_turn_that_fits() {
    for (claim, others) in [(Claim::Stuck, Claim::None), (Claim::Flood, Claim::Flood)] {
        let claim = |number| if number <= 8 { claim } else { others };
        for reaches in [15, 20] {
            let reaches = Vec::from_iter((1..=reaches).map(|it| (claim(it), ReachId(it))));
            assert_eq!(longest_gap(8.0, &reaches), 19, "{reaches:?}");
        }
    }
}

#[test]
fn l3_floods_that_fit_lose_no_place_to_the_turns_of_dams() {
    let mut reaches = basin(200, true, true);
    assert_eq!(assign(50.0, &mut reaches).always, 50);
}

#[test]
fn l1_a_reach_that_must_park_gets_a_thread_before_any_flood_and_a_stuck_one_last() {
    let classes = [
        class(Claim::Stuck, false, true),
        class(Claim::FloodAtDam, true, false),
        class(Claim::None, false, false),
        class(Claim::None, true, false),
        class(Claim::Stuck, true, false),
    ];
    assert!(classes.is_sorted_by(|a, b| a < b), "{classes:?}");
}

/// What witnesses spend at best, in served epochs: on a waking, beyond its epochs, and on a parked epoch.
const MEASURED_WAKING: f64 = 1.6;
const MEASURED_PARKED: f64 = 0.04;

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
