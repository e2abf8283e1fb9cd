//! Elections that a bad network has kept from the honest stations until a later epoch.
#![cfg(test)]

use std::cell::RefCell;
use std::rc::Rc;

use basin_adversary::sim::{Disk, Envelope, Fate, Link, NodeId, Plan, Role, World};
use basin_protocol::motion::{PermitProof, Resolution, Topic};
use basin_protocol::statement::Statement;
use basin_protocol::tally::Endorsements;
use basin_protocol::wire::{Message, Signing};
use basin_protocol::{election, keeper};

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

/// Orders a swap whose poll is decided, but no decide arrives and no other ceremony follows. Returns
/// the election that liars could have made of the decides, once the network has long been sound.
fn hidden_election(world: &mut World, role: Role) -> (Resolution, NodeId) {
    let decided = Rc::new(RefCell::new(None));
    let noted = Rc::clone(&decided);
    let until_ms = world.now_ms() + 3 * world.plan.period_ms;
    world.intercept_until(until_ms, |letter| match is_decide_of_successor(letter) {
        true => Fate::Drop,
        false => Fate::Pass,
    });
    world.intercept(move |letter| match Message::decode(&letter.bytes) {
        Ok(Message::Election(step)) => {
            if let election::Message::Second { nominated, .. } = *step {
                noted.borrow_mut().get_or_insert(nominated.motion);
            }
            Fate::Pass
        }
        Ok(Message::Keeper(keeper::Message::Ceremony(_))) if noted.borrow().is_some() => Fate::Drop,
        _ => Fate::Pass,
    });
    let (outgoing, incoming) = (world.ids(role)[0], world.add_node(role));
    world.hand_in(&world.swap_order(outgoing, incoming));
    world.run_epochs(6);
    let motion = decided.borrow().clone().unwrap();
    let signed = Statement::Decide(&motion).bytes(world.charter.reach);
    let quorum = world.roster().unwrap().quorum().honest_alone();
    let decides = (0..quorum).map(|id| (id as u8, world.node(id).identity.sign(&signed)));
    (Resolution { decides: Endorsements(decides.collect()), motion }, incoming)
}

fn stamped(world: &World, election: Resolution) -> PermitProof {
    let signed = Statement::Stamp(&election.motion).bytes(world.charter.reach);
    let stamp = |(seat, id)| (seat, world.node(id).identity.sign(&signed));
    let stamps = Endorsements((0..3).zip(world.ids(Role::Witness)).map(stamp).collect());
    PermitProof { resolution: election, stamps }
}

/// Shows a hidden election to some nodes, at every time of an epoch.
fn assert_no_revelation_costs_an_epoch(witnesses: usize, role: Role, audience: &[NodeId]) {
    let plan = Plan::of(STATIONS, witnesses).link(Link::between_ms(30, 60));
    let mut costly_ms = Vec::new();
    for shown_ms in (10..plan.period_ms).step_by(415) {
        let mut world = signing(plan.clone());
        let (election, incoming) = hidden_election(&mut world, role);
        let first = world.epoch();
        world.run_for_ms(shown_ms);
        let shown = Message::from(election::Message::Elected(election)).encode();
        audience.iter().for_each(|&id| world.inject(STATIONS - 1, id, shown.clone()));
        let last = world.run_epochs(3).end;
        assert!(world.is_in_force(incoming), "shown at {shown_ms} ms");
        costly_ms.extend((world.latencies(first..last).missed > 0).then_some(shown_ms));
        world.assert_promises_kept();
    }
    assert!(costly_ms.is_empty(), "an epoch was lost when shown at {costly_ms:?} ms");
}

/// Just before a tick, half of the stations would start under each roster.
#[test]
fn a_hidden_election_that_is_shown_to_some_stations_costs_no_epoch() {
    assert_no_revelation_costs_an_epoch(4, Role::Station, &[1, 2, 3]);
}

/// They would stamp it, and have it signed around the tick.
#[test]
fn a_hidden_election_that_is_shown_to_the_witnesses_costs_no_epoch() {
    assert_no_revelation_costs_an_epoch(4, Role::Station, &[6, 7, 8, 9]);
}

/// It binds half of the stations an epoch before the rest, unless they put it to the poll again.
#[test]
fn a_hidden_permit_that_is_shown_as_the_showing_of_locks_ends_costs_no_epoch() {
    let mut world = signing(Plan::of(STATIONS, 4).link(Link::between_ms(30, 60)));
    let (election, incoming) = hidden_election(&mut world, Role::Station);
    let (first, shown) = (world.epoch(), Message::Permit(stamped(&world, election)).encode());
    let end_ms = election::Calendar::of(&world.charter).shown_by_ms(first);
    for (at_ms, from, audience) in [(end_ms - 10, 0, [1, 2, 3]), (end_ms + 10, 1, [0, 4, 5])] {
        world.run_to_ms(at_ms);
        audience.into_iter().for_each(|id| world.inject(from, id, shown.clone()));
    }
    let last = world.run_epochs(2).end;
    assert!(world.is_in_force(incoming));
    assert_eq!(world.latencies(first..last).missed, 0);
    world.assert_promises_kept();
}

/// The stations get it just in time to be bound at the next tick, and pass it on to the newcomer just
/// too late. The liars then fall silent, and stall the signature until after that tick.
#[test]
fn a_newcomer_that_hears_of_a_hidden_election_last_is_bound_with_the_rest() {
    for witnesses in [4, 0] {
        let mut world = signing(Plan::of(STATIONS, witnesses).link(Link::between_ms(30, 60)));
        let (election, incoming) = hidden_election(&mut world, Role::Station);
        let first = world.epoch();
        let stalled_ms = world.charter.schedule.deadline_ms(first) + world.plan.delta_ms;
        world.intercept_until(stalled_ms, move |letter| match Message::decode(&letter.bytes) {
            Ok(Message::Signing(hearing, _)) if hearing.slot.topic != Topic::Reading => {
                Fate::DelayMs(stalled_ms - letter.sent_ms)
            }
            _ => Fate::Pass,
        });
        world.run_to_ms(election::Calendar::of(&world.charter).shown_by_ms(first) - 10);
        let shown = Message::from(election::Message::Elected(election)).encode();
        (0..4).for_each(|id| world.inject(STATIONS - 1, id, shown.clone()));
        (4..STATIONS).for_each(|id| world.crash(id));
        let last = world.run_epochs(2).end;
        assert!(world.is_in_force(incoming));
        assert_eq!(world.latencies(first..last).missed, 0, "with {witnesses} witnesses");
        world.assert_promises_kept();
    }
}

/// The outgoing tellers have by then backed readings that the successor's date gives to the new.
#[test]
fn a_hidden_election_that_changes_the_tellers_costs_no_epoch() {
    assert_no_revelation_costs_an_epoch(4, Role::Witness, &[1, 2, 3]);
    assert_no_revelation_costs_an_epoch(4, Role::Witness, &[7, 8]);
    assert_no_revelation_costs_an_epoch(0, Role::Station, &[1, 2, 3]);
}

/// The stations are under the new roster by then, and its reading waits for the old witnesses' stamps.
#[test]
fn witnesses_that_hear_late_of_a_swap_of_witnesses_stamp_it_within_that_epoch() {
    let mut world = signing(Plan::of(STATIONS, 4).link(Link::between_ms(30, 60)));
    let (witnesses, incoming) = (world.ids(Role::Witness), world.add_node(Role::Witness));
    world.hand_in(&world.swap_order(witnesses[0], incoming));
    world.intercept(move |letter| {
        let is_lost = witnesses.contains(&letter.to) && is_decide_of_successor(letter);
        if is_lost { Fate::Drop } else { Fate::Pass }
    });
    assert!(world.run_until(REPAIR_MS, |world| is_locked(world, 1)));
    let epochs = world.run_epochs(2);
    assert!(world.is_in_force(incoming));
    assert_eq!(world.latencies(epochs).missed, 0);
    world.assert_promises_kept();
}

/// In a reach of odd size the liars and the newcomer are a quorum of the successor. With its share
/// they could sign that at once, and so end the agreement that the old roster has begun.
#[test]
fn a_newcomer_gives_no_share_for_a_late_successor_while_the_old_roster_has_the_epoch() {
    let mut world = signing(Plan::of(5, 4));
    let (election, newcomer) = hidden_election(&mut world, Role::Station);
    let permit = stamped(&world, election);
    let shares = Rc::new(RefCell::new(0));
    let counted = Rc::clone(&shares);
    // The epoch is slow, as liars can make it.
    let slow_ms = world.now_ms() + 2000;
    world.intercept_until(slow_ms, move |letter| match Message::decode(&letter.bytes) {
        Ok(Message::Decide { .. }) => Fate::DelayMs(slow_ms - letter.sent_ms),
        Ok(Message::Signing(_, Signing::Share { .. })) if letter.from == newcomer => {
            *counted.borrow_mut() += 1;
            Fate::Pass
        }
        _ => Fate::Pass,
    });
    world.run_for_ms(10);
    let epoch = world.epoch();
    for id in world.ids(Role::Station) {
        world.inject(usize::from(id == 0), id, Message::Permit(permit.clone()).encode());
    }
    world.run_to_ms(slow_ms);
    assert_eq!(*shares.borrow(), 0);
    let last = world.run_epochs(2).end;
    assert!(world.is_in_force(newcomer));
    assert_eq!(world.latencies(epoch..last).missed, 0);
}

/// Whoever has only the signature cannot tell up to when the old tellers backed readings. Stamps
/// that are said to be of an earlier poll prove nothing either.
#[test]
fn witnesses_stamp_the_epoch_in_which_they_learn_of_their_roster_only_if_shown_its_stamps() {
    for forged in [false, true] {
        let mut world = signing(Plan::of(STATIONS, 4));
        let (election, incoming) = hidden_election(&mut world, Role::Witness);
        let held = Rc::new(RefCell::new(None));
        let hold = Rc::clone(&held);
        world.intercept(move |letter| match Message::decode(&letter.bytes) {
            Ok(Message::Election(step)) => match *step {
                election::Message::Cleared(clearance) => {
                    hold.replace(Some(clearance));
                    Fate::Drop
                }
                _ => Fate::Pass,
            },
            _ => Fate::Pass,
        });
        world.inject(0, 1, Message::from(election::Message::Elected(election)).encode());
        assert!(world.run_until(REPAIR_MS, |world| world.is_in_force(incoming)));
        world.run_for_ms(world.plan.period_ms / 4);
        let epoch = world.epoch();
        assert_eq!(world.level_mm(epoch), None);

        let mut clearance = held.take().unwrap();
        clearance.poll -= u64::from(forged);
        let shown = Message::from(election::Message::Cleared(clearance)).encode();
        for id in 0..world.nodes().len() {
            world.inject(if id == 1 { 2 } else { 1 }, id, shown.clone());
        }
        let last = world.run_epochs(1).start;
        assert_eq!(world.latencies(epoch..last).missed, u64::from(forged));
        assert!(world.level_mm(last).is_some());
    }
}
