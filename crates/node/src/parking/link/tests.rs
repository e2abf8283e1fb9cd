//! A witness of 1,000 reaches, each of which needs 16 packets a second.

use super::*;

const REACHES: usize = 1000;
const NEED: f64 = 16.0;

/// What a review finds.
#[derive(Clone, Copy)]
struct Sight {
    /// So many reaches' need has arrived.
    arrived: f64,
    /// The part that is lost, or `None` where nobody is heard.
    stations: Option<f64>,
    witnesses: [Option<f64>; 4],
    is_late: bool,
}

fn lossy(arrived: f64, part: f64, is_late: bool) -> Sight {
    Sight { arrived, stations: Some(part), witnesses: [Some(part); 4], is_late }
}

/// Retries double whatever is offered beyond the capacity.
fn narrow(capacity: f64) -> impl Fn(f64) -> Sight {
    move |served| {
        let offered = served + (served - capacity).max(0.0);
        let part = (1.0 - capacity / offered).max(0.0);
        lossy(served.min(capacity), part, part > 0.2)
    }
}

/// Returns the reaches that are served at each review, and whether the link counts as full.
fn run(link: &mut Link, periods: u32, see: impl Fn(f64) -> Sight) -> Vec<(usize, bool)> {
    let loss = |part: Option<f64>| {
        part.map_or(Loss::default(), |it| Loss { packets: 1000, lost: (1000.0 * it) as u32 })
    };
    let review = |_| {
        let served = link.places().map_or(REACHES, |it| it as usize);
        let sight = see(served as f64);
        let losses = Losses {
            received_packets: (sight.arrived * NEED) as u64,
            stations: loss(sight.stations),
            witnesses: (0..4)
                .map(|at| (NodeKey([at as u8; 32]), loss(sight.witnesses[at])))
                .collect(),
        };
        let late = if sight.is_late { served } else { 0 };
        let counts = Counts { all: REACHES, first: 0, served, on_time: served - late, late };
        link.review(&[losses], Duration::from_secs(1), counts);
        (served, link.is_full())
    };
    (0..periods * PERIOD).map(review).collect()
}

fn after_a_calm() -> Link {
    let mut link = Link::default();
    run(&mut link, 12, narrow(2000.0));
    link
}

#[test]
fn l3_a_full_link_is_relieved_within_a_period_and_half_used_and_all_return_after_it() {
    for capacity in [600, 500, 100] {
        let mut link = after_a_calm();
        let reviews = run(&mut link, 60, narrow(capacity as f64));
        assert!(reviews[0].1 && reviews[PERIOD as usize].0 < capacity, "{reviews:?}");
        let timely = reviews.iter().map(|it| it.0).filter(|it| *it <= capacity).sum::<usize>();
        assert!(timely > reviews.len() * capacity / 2, "{capacity}: {reviews:?}");
        let reviews = run(&mut link, 30, narrow(1333.0));
        assert_eq!(reviews.last(), Some(&(REACHES, false)), "{capacity}: {reviews:?}");
        assert_eq!(link.places(), None);
    }
}

#[test]
fn l3_four_fifths_of_a_link_that_stays_full_go_to_timely_epochs() {
    for capacity in [600, 500, 100] {
        let reviews = run(&mut after_a_calm(), 100, narrow(capacity as f64));
        let settled = reviews[15 * PERIOD as usize..].iter().map(|it| it.0);
        let timely = settled.clone().filter(|it| *it <= capacity).sum::<usize>();
        assert!(5 * timely > 4 * settled.len() * capacity, "{capacity}: {reviews:?}");
    }
}

/// The most periods in which a reach is still parked, however long the link has been narrow.
fn slowest_return(capacity: f64) -> usize {
    let periods_after = |narrow_periods| {
        let mut link = after_a_calm();
        run(&mut link, narrow_periods, narrow(capacity));
        let reviews = run(&mut link, 60, narrow(1333.0));
        reviews.iter().filter(|it| it.0 < REACHES).count().div_ceil(PERIOD as usize)
    };
    (1..45).map(periods_after).max().unwrap()
}

#[test]
fn l3_every_reach_is_back_soon_after_the_link_however_long_it_was_full() {
    for (capacity, periods) in [(600.0, 13), (500.0, 13), (100.0, 18)] {
        assert!(slowest_return(capacity) <= periods, "{capacity}: {}", slowest_return(capacity));
    }
}

/// A founding sends far more than the reaches need afterwards, and parking does not end its loss.
#[test]
fn l3_every_reach_is_back_soon_after_a_spell_of_loss_that_has_cut_the_places_deep() {
    let mut link = Link::default();
    run(&mut link, 18, |_| lossy(2000.0, 0.3, true));
    assert!(link.places().is_some_and(|it| it < 20.0), "{:?}", link.places());
    let reviews = run(&mut link, 9, narrow(2000.0));
    assert_eq!(reviews.last(), Some(&(REACHES, false)), "{reviews:?}");
}

#[test]
fn l3_a_full_link_is_found_beside_a_dead_witness() {
    let mut link = after_a_calm();
    run(&mut link, 1, |served| {
        let mut sight = narrow(500.0)(served);
        sight.witnesses[0] = None;
        sight
    });
    assert!(link.places().is_some());
}

#[test]
fn l3_no_cut_radio_or_liar_can_feign_a_full_link() {
    let (bad, good) = (Some(0.9), Some(0.0));
    for (what, stations, witnesses) in [
        ("this witness is cut off", None, [None; 4]),
        ("two are cut off, and the other lies", None, [bad, None, None, None]),
        ("the stations are cut off", None, [bad; 4]),
        ("every radio fades", bad, [good; 4]),
        ("only liars are heard", bad, [bad, bad, None, None]),
        ("the other witnesses' links are full", good, [bad; 4]),
    ] {
        let sight = Sight { arrived: 100.0, stations, witnesses, is_late: true };
        let reviews = run(&mut after_a_calm(), 20, |_| sight);
        assert!(reviews.iter().all(|it| *it == (REACHES, false)), "{what}");
    }
}

#[test]
fn l3_a_link_that_loses_as_much_at_any_load_is_let_be() {
    let parked_periods = |is_late| {
        let reviews = run(&mut after_a_calm(), 140, |served| lossy(served * 1.2, 0.3, is_late));
        reviews.iter().filter(|it| it.0 < REACHES).count() / PERIOD as usize
    };
    assert_eq!(parked_periods(false), 0);
    assert!((1..=25).contains(&parked_periods(true)), "{}", parked_periods(true));
}

#[test]
fn l3_loss_that_did_no_harm_is_not_blamed_for_a_blackout() {
    let mut link = after_a_calm();
    run(&mut link, 8, |served| lossy(served, 0.1, false));
    for (periods, arrived, is_late) in [(10, 400.0, true), (3, 1500.0, true), (10, 1000.0, false)] {
        let reviews = run(&mut link, periods, |_| lossy(arrived, 0.1, is_late));
        assert!(reviews.iter().all(|it| *it == (REACHES, false)), "{reviews:?}");
    }
}

#[test]
fn l3_the_places_come_back_if_parking_does_not_end_the_loss() {
    let mut link = after_a_calm();
    run(&mut link, 4, |served| lossy(0.4 * served, 0.1, true));
    assert!(link.places().is_some());
    // A review of a few reaches has few packets, so its loss swings, and one late reach is most of them.
    let parts = [0.02, 0.16, 0.08, 0.2, 0.04, 0.1, 0.1];
    let parts = std::cell::RefCell::new(parts.into_iter().cycle());
    let see = |served: f64| {
        let part = parts.borrow_mut().next().unwrap();
        lossy(served + 100.0, part, part > 0.1 && served < 10.0)
    };
    let reviews = run(&mut link, 60, see);
    assert!(reviews[6 * PERIOD as usize..].iter().all(|it| it.0 == REACHES), "{reviews:?}");
}

#[test]
fn l3_the_loss_of_a_link_that_is_slow_to_empty_is_not_taken_for_usual() {
    let mut link = after_a_calm();
    let reviews = run(&mut link, 30, |_| lossy(500.0, 0.3, true));
    assert!(reviews[PERIOD as usize..].iter().all(|it| it.0 < 500), "{reviews:?}");
}

/// A link does not show its room, so the witness finds it only by serving more reaches.
#[test]
#[should_panic(expected = "reaches are still parked")]
fn known_issue_every_reach_is_served_within_six_epochs_of_a_links_return() {
    assert!(slowest_return(500.0) <= 6, "reaches are still parked");
}
