//! A station whose clock is ahead reports at the true tick, and liars cannot make a right one wait (T3).

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use basin_adversary::sim::{NodeId, Plan, Role, World};
use basin_protocol::Node;
use basin_protocol::agreement;
use basin_protocol::wire::{Message, ToWitness};

use crate::early_reports::{Gaining, bear_out};

const STATION: NodeId = 0;

/// How long after its true tick each report of the station is sent.
fn tap_reports(world: &mut World) -> Rc<RefCell<Vec<i64>>> {
    let (witness, schedule) = (world.leaders(0)[0], world.charter.schedule);
    world.tap(move |letter, message| match message {
        Message::ToWitness(ToWitness::Agreement {
            epoch,
            step: agreement::ToWitness::Report(_),
            ..
        }) if (letter.from, letter.to) == (STATION, witness) => {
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

fn step_ahead(then: fn(&mut World)) {
    for (ahead_ms, at_least) in [(400, 4), (2000, 4), (4500, 4), (7500, 0)] {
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
    step_ahead(|_| ());
}

// Known issue 5: one witness's word must be enough, since the other three may be the liars.
#[test]
#[should_panic(expected = "it reports early")]
fn t3_a_clock_that_a_lying_witness_bears_out_reports_no_sooner() {
    step_ahead(|world| {
        let liar = world.leaders(0)[1];
        bear_out(world, liar, STATION);
    });
}

#[test]
fn t3_a_clock_that_is_ahead_at_the_start_reports_at_the_true_tick() {
    let mut world = World::signing(Plan::of(5, 4));
    world.run_epochs(1);
    world.run_for_ms(1000);
    let reports = tap_reports(&mut world);
    world.crash(STATION);
    world.set_clock(STATION, 3000);
    world.start(STATION);
    world.run_epochs(5);
    assert_punctual(&world, &reports.take(), 3);
}

#[test]
fn t3_a_clock_that_drifts_ahead_reports_at_the_true_tick() {
    let (mut world, gained_ms) = (World::new(Plan::of(5, 4)), Rc::new(Cell::new(0)));
    let gain = Rc::clone(&gained_ms);
    world.corrupt(STATION, Rc::new(move |it| Box::new(Gaining(Node::new(it), Rc::clone(&gain)))));
    world.node_mut(STATION).honest = true;
    assert!(world.run_until_signing());
    world.run_epochs(1);
    let reports = tap_reports(&mut world);
    while gained_ms.get() < 600 {
        gained_ms.set(gained_ms.get() + 5);
        world.set_clock(STATION, gained_ms.get() as i64);
        world.run_for_ms(1000);
    }
    assert_punctual(&world, &reports.take(), 23);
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
    for liar in world.leaders(0).into_iter().take(3) {
        let lie = Message::Only { yours_ms, mine_ms: 0 }.encode();
        (0..14).for_each(|id| world.inject(liar, id, lie.clone()));
    }
    world.run_to_ms(world.charter.schedule.deadline_ms(epoch) - 1);
    assert_eq!(world.level_mm(epoch), Some(6000));
    assert_punctual(&world, &reports.take(), 1);
}
