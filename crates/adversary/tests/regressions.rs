//! Faults that random scenarios have found, each scripted so that it outlives its seed.

use std::cell::RefCell;
use std::rc::Rc;

use basin_adversary::liar::Strategy;
use basin_adversary::sim::{Fate, Link, Plan, World};
use basin_protocol::agreement::terms::Mandate;
use basin_protocol::statement::{Ballot, Statement};
use basin_protocol::tally::Endorsements;
use basin_protocol::wire::{Message, Step};

#[test]
fn liars_who_say_that_time_has_ended_cannot_silence_a_restarted_station() {
    let mut world = World::new(Plan::of(5, 0));
    world.form_gang(&[0, 1], Strategy::FalseHistory);
    assert!(world.run_until_signing());
    // The liars' welcomes come first.
    [2, 3].into_iter().for_each(|id| world.set_link(id, 4, Link::between_ms(20, 20)));
    for _ in 0..4 {
        world.restart(4);
        let last = world.run_epochs(3).end - 1;
        assert!(world.history.epochs[&last].samples.contains_key(&4));
    }
    world.assert_promises_kept();
}

#[test]
fn a_station_whose_clock_is_behind_gets_its_share_though_the_others_finish_first() {
    let mut world = World::new(Plan::of(10, 4));
    let [.., behind, liar] = world.leaders(0)[..] else { unreachable!() };
    // A bad dealer forces the pace at which a ceremony ends by the clock.
    world.form_gang(&[liar], Strategy::BadDealer);
    world.set_clock(behind, -70);
    assert!(world.run_until(90_000, |world| world.key().is_some()));
    world.run_for_ms(200);
    assert_eq!(world.node(behind).metric("basin_ceremonies_total{pace=\"certain\"}"), 1);
    assert_eq!(world.node(behind).metric("basin_holds_share"), 1);
    world.assert_promises_kept();
}

/// Otherwise liars that show a successor to some stations only leave views without honest reports.
#[test]
fn a_report_counts_though_its_station_is_in_another_generation() {
    let mut world = World::new(Plan::of(5, 4));
    assert!(world.run_until_signing());
    world.run_epochs(1);
    let held = Rc::new(RefCell::new(None));
    let hold = Rc::clone(&held);
    world.intercept(move |envelope| match Message::decode(&envelope.bytes).unwrap() {
        Message::Epoch { generation: 1, epoch, step: step @ Step::Report { .. } }
            if (envelope.from, envelope.to) == (1, 0) =>
        {
            hold.replace(Some(Message::Epoch { generation: 2, epoch, step }));
            Fate::Drop
        }
        _ => Fate::Pass,
    });
    world.run_epochs(1);
    world.run_for_ms(50);
    assert_eq!(world.node(0).status().unwrap().stations_heard, 4);

    world.inject(1, 0, held.take().unwrap().encode());
    world.run_for_ms(5000);
    assert_eq!(world.node(0).status().unwrap().stations_heard, 5);
}

/// It takes more liars than the reach bears, but must not crash a station even so.
#[test]
fn a_station_outlives_a_failed_leader_in_the_last_term_of_all() {
    let mut world = World::new(Plan::of(3, 0));
    assert!(world.run_until_signing());
    let (ballot, term) = (Ballot { generation: 1, epoch: world.epoch() }, u64::MAX);
    let call = Statement::Call(ballot, term).bytes(world.charter.reach);
    let calls = [0, 1].map(|id| (id as u8, world.node(id).identity.sign(&call)));
    let mandate = Message::Mandate(Mandate { ballot, term, calls: Endorsements(calls.into()) });
    world.inject(0, 2, mandate.encode());
    world.run_epochs(1);
    world.crash(world.leaders(term)[0]);
    let epochs = world.run_epochs(2);
    assert!(world.nodes().iter().any(|node| node.metric("basin_term") == term));
    assert_eq!(world.latencies(epochs).missed, 0);
}
