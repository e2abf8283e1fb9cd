//! Elections that a bad network has kept from the honest stations until a later epoch.
#![cfg(test)]

use basin_adversary::sim::{Disk, Envelope, Fate, Link, NodeId, Plan, Role, World};
use basin_protocol::election;
use basin_protocol::wire::Message;

const STATIONS: usize = 6;
const REPAIR_MS: u64 = 60_000;

fn signing(plan: Plan) -> World {
    let mut world = World::new(plan);
    assert!(world.run_until_signing());
    world.run_epochs(2);
    world
}

fn is_decide_of_successor(letter: &Envelope) -> bool {
    match Message::decode(&letter.bytes) {
        Ok(Message::Decide { motion, .. }) => motion.successor().is_some(),
        Ok(Message::Election(step)) => matches!(*step, election::Message::Decide { .. }),
        _ => false,
    }
}

fn is_locked(world: &World, id: NodeId) -> bool {
    world.node(id).disk.values.keys().any(|label| label.0 == "election")
}

/// Every station has then begun that epoch under the old roster, and cannot begin it again.
#[test]
fn an_election_that_is_completed_after_the_tick_does_not_cut_that_epoch_short() {
    for witnesses in [4, 0] {
        for late_ms in (10..500).step_by(70) {
            let mut world = signing(Plan::of(STATIONS, witnesses).link(Link::CELLULAR));
            let schedule = world.charter.schedule;
            world.intercept(move |letter| match is_decide_of_successor(letter) {
                true => {
                    let tick_ms = schedule.deadline_ms(schedule.epoch_at(letter.sent_ms));
                    Fate::DelayMs(tick_ms + late_ms - letter.sent_ms)
                }
                false => Fate::Pass,
            });
            world.restart_on(0, Disk::default());
            assert!(world.run_until(REPAIR_MS, |world| is_locked(world, 1)));
            world.heal_network();
            let first = world.epoch();
            let last = world.run_epochs(2).end;
            assert_eq!(world.roster().unwrap().from_epoch, first);
            assert_eq!(world.latencies(first..last).missed, 0, "{late_ms} ms late");
            world.assert_promises_kept();
        }
    }
}

/// The witnesses have restarted, and cannot stamp the old election. If its next poll were wasted on
/// a newer successor, all would be locked, and the reading after that would wait for another poll.
#[test]
fn a_lock_that_one_station_holds_is_heard_of_before_a_rival_is_nominated() {
    let mut world = signing(Plan::of(STATIONS, 4));
    let tick_ms = world.charter.schedule.deadline_ms(world.epoch());
    let late_ms = tick_ms + world.plan.delta_ms;
    world.intercept(move |letter| match (is_decide_of_successor(letter), letter.to) {
        (true, 0) => Fate::DelayMs(late_ms - letter.sent_ms),
        (true, _) => Fate::Drop,
        (false, _) => Fate::Pass,
    });
    world.restart_on(5, Disk::default());
    world.run_to_ms(tick_ms - world.plan.delta_ms);
    world.ids(Role::Witness).into_iter().for_each(|id| world.restart(id));
    assert!(world.run_until(world.plan.period_ms, |world| is_locked(world, 0)));
    world.heal_network();
    let slow_ms = world.plan.delta_ms / 2;
    world.intercept(move |letter| match Message::decode(&letter.bytes) {
        Ok(Message::Election(step)) if matches!(*step, election::Message::Nominate { .. }) => {
            Fate::DelayMs(slow_ms)
        }
        _ => Fate::Pass,
    });
    for epoch in world.run_epochs(4) {
        let latency_ms = world.latency_ms(epoch);
        assert!(latency_ms.is_some_and(|ms| ms < world.plan.period_ms / 2), "{latency_ms:?}");
    }
    assert_eq!(world.generation(), 2);
    world.assert_promises_kept();
}

/// There is no reading to spare before the first key, so its signature waits for none.
#[test]
fn a_first_election_that_is_completed_after_the_tick_is_signed_in_that_epoch() {
    let mut world = World::new(Plan::of(STATIONS, 4));
    let (schedule, late_ms) = (world.charter.schedule, world.plan.delta_ms);
    world.intercept(move |letter| match is_decide_of_successor(letter) {
        true => {
            let tick_ms = schedule.deadline_ms(schedule.epoch_at(letter.sent_ms));
            Fate::DelayMs(tick_ms + late_ms - letter.sent_ms)
        }
        false => Fate::Pass,
    });
    assert!(world.run_until(REPAIR_MS, |world| is_locked(world, 1)));
    world.heal_network();
    world.run_to_ms(schedule.deadline_ms(world.epoch()) - 1);
    assert!(world.key().is_some());
}
