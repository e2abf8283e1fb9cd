//! The order and the places, without a clock.

use std::collections::BTreeSet;

use basin_reading::warning::Means;
use basin_reading::{Epoch, ReachId};

use super::order::{Claim, Service, assign, places_for};
use super::places::{Load, Places};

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
    let always = assign(places_for(60), &mut reaches).0;
    let count = |claim| reaches[..always].iter().filter(|it| it.0 == claim).count();
    assert_eq!([Claim::Flood, Claim::Dam, Claim::None].map(count), [50, 10, 0]);
    assert_eq!(assign(200.0, &mut reaches), (200, Service::Always));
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

/// A witness of 1,000 reaches. Once it is behind, each epoch costs a third more.
struct Machine {
    places: Places,
    short_of: Means,
    is_behind: bool,
}

impl Machine {
    fn new(short_of: Means) -> Self {
        Self { places: Places::default(), short_of, is_behind: false }
    }

    /// The epochs on time at each review.
    fn run(&mut self, capacity: f64, reviews: usize) -> Vec<f64> {
        let review = |_| {
            let served = self.places.limit().map_or(1000.0, |it| it.0);
            let busy = served / capacity * if self.is_behind { 1.33 } else { 1.0 };
            self.is_behind = busy >= 1.0;
            let pressure = if self.is_behind { 2.0 * busy } else { (0.03 / (1.0 - busy)).min(1.5) };
            let busy = if self.short_of == Means::Cpu { busy.min(1.0) } else { 0.1 };
            let load = Load {
                pressure,
                short_of: self.short_of,
                busy,
                cores: busy * capacity / 100.0,
                late: u8::from(self.is_behind).into(),
            };
            self.places.review(load, 1000, 0.0);
            if self.is_behind { 0.0 } else { served }
        };
        (0..reviews).map(review).collect()
    }
}

#[test]
fn l3_the_places_settle_above_four_fifths_of_the_capacity_whatever_is_short() {
    for short_of in [Means::Cpu, Means::Link, Means::Disk] {
        for capacity in [800.0, 500.0, 100.0] {
            let on_time = Machine::new(short_of).run(capacity, 260);
            let share = on_time[20..].iter().sum::<f64>() / 240.0 / capacity;
            assert!(share >= 0.8, "{share} of {capacity}, short of {short_of}");
        }
    }
}

#[test]
fn l3_every_reach_is_served_at_the_first_review_after_the_cores_are_back() {
    for capacity in [500.0, 100.0] {
        let mut machine = Machine::new(Means::Cpu);
        machine.run(capacity, 60);
        assert_eq!(machine.run(1333.0, 2)[1], 1000.0);
    }
}

#[test]
fn l3_nothing_is_parked_for_late_epochs_alone_or_for_a_delay_that_does_no_harm_or_is_not_its_own() {
    let strained = Load { pressure: 9.0, short_of: Means::Cpu, busy: 1.0, cores: 1.0, late: 1.0 };
    let parks = |load: Load| {
        let mut places = Places::default();
        (0..10).for_each(|_| places.review(load, 100, 0.0));
        places.limit().is_some()
    };
    assert!(parks(strained));
    assert!(!parks(Load { pressure: 0.9, ..strained }));
    assert!(!parks(Load { pressure: 3.0, late: 0.0, ..strained }));
    assert!(!parks(Load { busy: 0.3, ..strained }));
    assert!(!parks(Load { short_of: Means::Disk, late: 0.4, ..strained }));
}

#[test]
fn l3_a_delay_that_parking_does_not_cure_is_let_be() {
    let (mut places, short_of) = (Places::default(), Means::Disk);
    let parked = (0..280).filter(|_| {
        places.review(Load { pressure: 9.0, short_of, busy: 0.1, cores: 1.0, late: 1.0 }, 100, 0.0);
        places.limit().is_some()
    });
    assert!(parked.count() < 40);
}

#[test]
fn l3_every_reach_is_served_once_a_stall_has_ended_though_a_harmless_delay_stays() {
    for (short_of, pressure) in [(Means::Disk, 0.0), (Means::Disk, 0.7), (Means::Link, 1.5)] {
        let mut places = Places::default();
        let stalled = Load { pressure: 30.0, short_of, busy: 0.1, cores: 1.0, late: 1.0 };
        for _ in 0..2 {
            (0..8).for_each(|_| places.review(stalled, 100, 0.0));
            assert!(places.limit().is_some());
            for _ in 0..20 {
                places.review(Load { pressure, late: 0.0, ..stalled }, 100, 0.0);
                assert_eq!(places.limit(), None);
            }
        }
    }
}

const AT_EASE: Load =
    Load { pressure: 0.1, short_of: Means::Cpu, busy: 0.5, cores: 0.5, late: 0.0 };

#[test]
fn l3_a_witness_with_room_parks_nothing_for_a_backlog_unless_that_lasts() {
    let mut places = Places::default();
    places.review(AT_EASE, 100, 0.0);
    let behind = Load { pressure: 9.0, busy: 1.0, cores: 1.0, late: 1.0, ..AT_EASE };
    let first = (0..20).position(|_| {
        places.review(behind, 100, 0.0);
        places.limit().is_some()
    });
    assert!(matches!(first, Some(4..10)), "{first:?}");
}

/// It gets 0.2 of a core, of which the parked reaches take 0.04, so it has room for 32.
#[test]
fn l3_places_that_were_cut_to_empty_a_queue_soon_fill_the_cpu_again() {
    let mut places = Places::default();
    places.review(AT_EASE, 100, 0.0);
    let behind = Load { pressure: 20.0, busy: 1.0, cores: 0.2, late: 1.0, ..AT_EASE };
    (0..9).for_each(|_| places.review(behind, 100, 0.0));
    let served = |places: &Places| places.limit().unwrap().0;
    assert!(served(&places) < 10.0);
    for _ in 0..10 {
        let cores = 0.04 + 0.005 * served(&places);
        places.review(Load { cores, ..AT_EASE }, 100, 0.0);
    }
    assert!((25.0..32.0).contains(&served(&places)), "{}", served(&places));
}

/// The queue is mostly of reaches that are parked by then, so further cuts hardly shorten it.
#[test]
#[should_panic(expected = "most of the capacity is unused")]
fn known_issue_a_backlog_leaves_four_fifths_of_the_places_that_fit() {
    let mut places = Places::default();
    places.review(AT_EASE, 100, 0.0);
    let behind = Load { pressure: 20.0, busy: 1.0, cores: 0.25, late: 1.0, ..AT_EASE };
    (0..9).for_each(|_| places.review(behind, 100, 0.0));
    let served = places.limit().unwrap().0;
    assert!(served <= 50.0);
    assert!(served >= 40.0, "most of the capacity is unused");
}

#[test]
fn l3_peers_that_are_still_behind_do_not_end_the_parking_of_a_witness_that_lacks_cpu() {
    let mut places = Places::default();
    places.review(AT_EASE, 100, 0.0);
    let behind = Load { pressure: 20.0, busy: 1.0, cores: 0.1, late: 1.0, ..AT_EASE };
    (0..14).for_each(|_| places.review(behind, 100, 0.0));
    let waiting = Load { pressure: 5.0, short_of: Means::Link, busy: 0.05, cores: 0.03, late: 1.0 };
    for load in [waiting, waiting, Load { busy: 0.05, cores: 0.03, ..AT_EASE }] {
        places.review(load, 100, 0.0);
        assert!(matches!(places.limit(), Some((_, Means::Cpu))));
    }
}
