//! A station whose clock is ahead reports at the true tick, and liars cannot make a right one wait (T3).

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use basin_adversary::sim::{Fate, NodeId, Plan, Role, World};
use basin_protocol::Node;
use basin_protocol::agreement::{Begun, Ticked};
use basin_protocol::seats::Seat;
use basin_protocol::statement::{Signatures, Statement};
use basin_protocol::wire::{Message, ToStation, ToWitness};

use crate::early_reports::Gaining;

const STATION: NodeId = 0;

/// How long after its true tick each report of the station is sent.
fn tap_reports(world: &mut World) -> Rc<RefCell<Vec<i64>>> {
    let (witness, schedule) = (world.founding_witnesses()[0], world.charter.schedule);
    world.tap(move |letter, message| match message {
        Message::ToWitness(ToWitness::Report { epoch, .. })
            if (letter.from, letter.to) == (STATION, witness) =>
        {
            Some(letter.sent_ms as i64 - schedule.tick_ms(epoch) as i64)
        }
        _ => None,
    })
}

/// Clocks may differ by Δ/2, and a message takes as long again.
fn assert_punctual(world: &World, after_ms: &[i64], at_least: usize) {
    let delta_ms = world.roster().delta_ms() as i64;
    assert!(after_ms.iter().all(|it| -delta_ms <= *it), "it reports early: {after_ms:?}");
    assert!(after_ms.iter().all(|it| *it <= delta_ms / 2), "it reports late: {after_ms:?}");
    assert!(after_ms.len() >= at_least, "reports are lacking: {after_ms:?}");
}

/// A clock that is over a period ahead need not report.
fn step_ahead(reports: usize, then: fn(&mut World)) {
    for (ahead_ms, at_least) in [(400, reports), (2000, reports), (4500, reports), (7500, 0)] {
        let mut world = World::signing(Plan::of(5, 4));
        world.run_epochs(1);
        world.run_for_ms(4000);
        let reports = tap_reports(&mut world);
        world.set_clock(STATION, ahead_ms);
        then(&mut world);
        world.run_epochs(5);
        assert_punctual(&world, &reports.take(), at_least);
    }
}

#[test]
fn t3_a_clock_that_has_stepped_ahead_reports_at_the_true_tick() {
    step_ahead(4, |_| ());
}

#[test]
fn t3_a_clock_that_a_lying_witness_bears_out_reports_no_sooner() {
    step_ahead(4, |world| world.bear_out(&world.founding_witnesses()[1..2], STATION));
}

/// Whether a report is early. None may be so by more than the clock is ahead.
fn is_early(world: &World, after_ms: &[i64], ahead_ms: i64) -> bool {
    let earliest_ms = *after_ms.iter().min().unwrap();
    assert!(-ahead_ms <= earliest_ms, "{after_ms:?}");
    earliest_ms < -(world.delta_ms() as i64)
}

/// A known issue (docs/known-issues.md): only the stations' proof, in every epoch, would outlast a second
/// faulty witness.
#[test]
#[should_panic(expected = "it reports early")]
fn known_issue_a_clock_that_two_witnesses_bear_out_reports_no_sooner() {
    let early = [400, 2000, 4500, 7500].map(|ahead_ms| {
        let mut world = World::signing(Plan::of(5, 4));
        let first = world.run_epochs(1).end;
        world.run_for_ms(4000);
        let reports = tap_reports(&mut world);
        world.set_clock(STATION, ahead_ms);
        world.bear_out(&world.founding_witnesses()[1..3], STATION);
        let end = world.run_epochs(5).end;
        assert!((first..end).all(|epoch| world.readings(epoch).len() == 1));
        is_early(&world, &reports.take(), ahead_ms)
    });
    assert_eq!(early, [false; 4], "it reports early");
}

/// Of four stations one may lie. Its word and its report, with the station's own word, are too few.
#[test]
fn t3_lying_stations_cannot_show_a_fast_clock_that_its_epoch_has_begun() {
    let (world, after_ms) = show_a_liars_word(4);
    assert_punctual(&world, &after_ms, 1);
}

/// A known issue (docs/known-issues.md): of an odd number, the liars and the station itself are as many as
/// the honest.
#[test]
#[should_panic(expected = "it reports early")]
fn known_issue_lying_stations_of_an_odd_number_free_no_fast_clock() {
    let (mut world, after_ms) = show_a_liars_word(3);
    assert!((world.epoch()..world.run_epochs(2).end).all(|it| world.readings(it).len() == 1));
    assert!(!is_early(&world, &after_ms, 2000), "it reports early");
}

fn show_a_liars_word(stations: usize) -> (World, Vec<i64>) {
    let mut world = World::signing(Plan::of(stations, 4));
    let epoch = world.run_epochs(1).end + 1;
    world.run_for_ms(2000);
    let (reports, liar) = (tap_reports(&mut world), world.founding_witnesses()[1]);
    world.set_clock(STATION, 2000);
    world.bear_out(&[liar], STATION);
    world.run_for_ms(1500);
    let sign = |id: NodeId| {
        (id as Seat, Ticked(epoch).sign(world.roster().charter_scope, &world.node(id).identity))
    };
    let words = Signatures([STATION, 1].map(sign).into());
    let begun = Begun { reports: vec![world.forge_report(1, epoch, 0)], words };
    let message = Message::ToStation(ToStation::Begun { epoch, generation: 0, begun });
    world.inject(liar, STATION, message.encode());
    world.run_for_ms(2000);
    (world, reports.take())
}

/// The station and these witnesses hear nothing of each other.
fn part(world: &mut World, witnesses: &[NodeId], until_ms: u64) {
    let far = witnesses.to_vec();
    world.intercept(move |it| {
        let is_cut = |a, b| a == STATION && far.contains(&b);
        match it.sent_ms < until_ms && (is_cut(it.from, it.to) || is_cut(it.to, it.from)) {
            true => Fate::DelayMs(until_ms - it.sent_ms),
            false => Fate::Pass,
        }
    });
}

/// The liar passes on the outcomes, and the stations' proof once there is one.
#[test]
fn t3_a_clock_that_has_stepped_and_hears_only_a_liar_reports_no_sooner() {
    step_ahead(2, |world| {
        let (witnesses, until_ms) = (world.founding_witnesses(), world.now_ms() + 60_000);
        part(world, &witnesses[1..], until_ms);
        world.bear_out(&witnesses[..1], STATION);
    });
}

#[test]
fn t3_a_clock_that_is_ahead_at_the_start_reports_at_the_true_tick() {
    for liars in [0, 1] {
        let mut world = World::signing(Plan::of(5, 4));
        world.run_epochs(1);
        world.run_for_ms(1000);
        let reports = tap_reports(&mut world);
        world.crash(STATION);
        world.set_clock(STATION, 3000);
        world.start(STATION);
        world.bear_out(&world.founding_witnesses()[..liars], STATION);
        world.run_epochs(5);
        assert_punctual(&world, &reports.take(), 3);
    }
}

/// After `first`, the clock gains 600 ms in two minutes.
fn drift_ahead(first: impl FnOnce(&mut World), at_least: usize) {
    let (mut world, gained_ms) = (World::new(Plan::of(5, 4)), Rc::new(Cell::new(0)));
    let gain = Rc::clone(&gained_ms);
    world.corrupt(STATION, Rc::new(move |it| Box::new(Gaining(Node::new(it), Rc::clone(&gain)))));
    world.node_mut(STATION).honest = true;
    assert!(world.run_until_signing());
    world.run_epochs(1);
    let reports = tap_reports(&mut world);
    first(&mut world);
    while gained_ms.get() < 600 {
        gained_ms.set(gained_ms.get() + 5);
        world.set_clock(STATION, gained_ms.get() as i64);
        world.run_for_ms(1000);
    }
    assert_punctual(&world, &reports.take(), at_least);
}

#[test]
fn t3_a_clock_that_drifts_ahead_reports_at_the_true_tick() {
    drift_ahead(|_| (), 23);
    drift_ahead(|world| world.bear_out(&world.founding_witnesses()[..1], STATION), 23);
}

/// The honest witnesses can give it no warning, and are back between its tick and the true one.
#[test]
fn t3_a_clock_that_drifts_while_it_hears_only_a_liar_reports_no_sooner() {
    let first = |world: &mut World| {
        let back_ms = world.charter.schedule.tick_ms(world.epoch() + 20) - 300;
        part(world, &world.founding_witnesses()[1..], back_ms);
        world.bear_out(&world.founding_witnesses()[..1], STATION);
    };
    drift_ahead(first, 4);
}

#[test]
fn t3_a_slow_clock_that_is_set_right_does_not_wait() {
    let mut world = World::signing(Plan::of(5, 4));
    world.set_clock(STATION, -2000);
    world.run_epochs(2);
    world.run_for_ms(4000);
    let reports = tap_reports(&mut world);
    world.set_clock(STATION, 0);
    world.run_epochs(3);
    assert_punctual(&world, &reports.take(), 3);
}

#[test]
fn t3_witnesses_whose_clocks_are_all_behind_make_no_report_wait() {
    let mut world = World::signing(Plan::of(5, 4));
    world.run_epochs(2);
    world.run_for_ms(2000);
    let reports = tap_reports(&mut world);
    world.ids(Role::Witness).into_iter().for_each(|id| world.set_clock(id, -1000));
    world.run_epochs(4);
    assert_punctual(&world, &reports.take(), 3);
}

/// They tell 14 honest stations that the tick is far off, to leave two honest reports beside 14 lies.
#[test]
fn t3_three_lying_witnesses_leave_no_honest_report_out() {
    let mut world = World::signing(Plan::of(30, 4));
    let epoch = world.run_epochs(1).end + 1;
    world.run_to_ms(world.charter.schedule.tick_ms(epoch) - 1000);
    for id in world.ids(Role::Station) {
        world.set_gauge(id, move |_| Some(if id < 16 { 6000 } else { 1000 }));
    }
    let (reports, yours_ms) = (tap_reports(&mut world), world.now_ms());
    for liar in world.founding_witnesses().into_iter().take(3) {
        let lie = Message::Only { yours_ms, mine_ms: 0, settled: 0 }.encode();
        (0..14).for_each(|id| world.inject(liar, id, lie.clone()));
    }
    world.run_to_ms(world.charter.schedule.deadline_ms(epoch) - 1);
    assert_eq!(world.level_mm(epoch), Some(6000));
    assert_punctual(&world, &reports.take(), 1);
}
