//! Liars choose who hears their confirmations and decides, and when. So unlike a reading, a
//! succession may be decided by only some honest stations, and reach the witnesses at any moment.
#![cfg(test)]

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use basin_adversary::sim::{Disk, Fate, NodeId, Plan, Role, World};
use basin_protocol::agreement::terms::Mandate;
use basin_protocol::election;
use basin_protocol::generation::{Generation, SignedGeneration};
use basin_protocol::keeper::{self, Vault};
use basin_protocol::motion::Topic;
use basin_protocol::statement::{Ballot, Statement};
use basin_protocol::tally::Endorsements;
use basin_protocol::wire::{Answer, Claims, Message, Window};
use basin_reading::Signature;
use basin_threshold::{Nonce, aggregate, sign};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

const STATIONS: usize = 6;
const LIARS: [NodeId; 2] = [4, 5];
const WITNESSES: [NodeId; 4] = [6, 7, 8, 9];
const OBSTRUCTED_MS: u64 = 60_000;

fn signing(witnesses: usize) -> World {
    let mut world = World::new(Plan::of(STATIONS, witnesses));
    assert!(world.run_until_signing());
    world.run_epochs(2);
    world
}

/// In the open epoch, the liars confirm to two honest stations only. Their own nominations, which
/// complete the quorum, reach the `favoured` tellers so long before the deadline, and no others.
fn split(world: &mut World, favoured: &'static [NodeId], early_ms: u64) {
    let deadline_ms = world.charter.schedule.deadline_ms(world.epoch());
    world.intercept_until(deadline_ms, move |letter| match Message::decode(&letter.bytes) {
        _ if !LIARS.contains(&letter.from) => Fate::Pass,
        Ok(Message::Keeper(keeper::Message::Confirm(_))) if [2, 3].contains(&letter.to) => {
            Fate::Drop
        }
        Ok(Message::Election(step)) if matches!(*step, election::Message::Nominate { .. }) => {
            match favoured.contains(&letter.to) {
                true => Fate::DelayMs((deadline_ms - early_ms).saturating_sub(letter.sent_ms)),
                false => Fate::Drop,
            }
        }
        _ => Fate::Pass,
    });
}

/// Orders a swap, and counts the epochs that go unsigned until well after it.
fn epochs_lost_to_a_swap(world: &mut World) -> u64 {
    let (incoming, first) = (world.add_node(Role::Station), world.epoch());
    let swapped = world.swap(3, incoming, OBSTRUCTED_MS).is_some();
    let lost = world.latencies(first..world.epoch() + 1).missed;
    world.run_epochs(1);
    assert!(swapped, "the swap is never done, and {lost} epochs are lost");
    world.latencies(first..world.epoch()).missed
}

#[test]
fn a_succession_shown_to_two_witnesses_does_not_stop_a_reach_whose_fourth_is_dead() {
    for early_ms in (10..2000).step_by(70) {
        let mut world = signing(WITNESSES.len());
        world.crash(WITNESSES[3]);
        split(&mut world, &WITNESSES[..2], early_ms);
        assert_eq!(epochs_lost_to_a_swap(&mut world), 0, "{early_ms} ms before the deadline");
    }
}

/// Two honest stations nominate, and the liars' nominations reach the three live witnesses at the
/// worst times. Then the liars' decides reach only two of them, on either side of the deadline.
#[test]
fn a_succession_that_the_liars_decide_at_two_witnesses_does_not_stop_it_either() {
    let mut elected_at_once = [0, 0];
    for early_ms in (1200..2000).step_by(35) {
        let mut world = signing(WITNESSES.len());
        world.crash(WITNESSES[3]);
        split(&mut world, &WITNESSES, early_ms);
        let (epoch, schedule) = (world.epoch(), world.charter.schedule);
        let decide_ms = schedule.deadline_ms(epoch) + 1600 - early_ms;
        world.intercept(move |letter| match Message::decode(&letter.bytes) {
            Ok(Message::Decide { motion, .. })
                if motion.successor().is_some() && LIARS.contains(&letter.from) =>
            {
                let delay = Fate::DelayMs(decide_ms.saturating_sub(letter.sent_ms));
                if WITNESSES[..2].contains(&letter.to) { delay } else { Fate::Drop }
            }
            _ => Fate::Pass,
        });
        assert_eq!(epochs_lost_to_a_swap(&mut world), 0, "{early_ms} ms before the deadline");
        elected_at_once[usize::from(world.roster().unwrap().from_epoch == epoch + 1)] += 1;
    }
    assert!(!elected_at_once.contains(&0), "the sweep must cross the last moment to second");
}

#[test]
fn witnesses_that_a_partition_has_split_go_on_without_the_dead_one() {
    let mut splits = 0;
    for cut_ms in (0..5000).step_by(100) {
        let mut world = signing(WITNESSES.len());
        world.crash(WITNESSES[3]);
        let incoming = world.add_node(Role::Station);
        world.hand_in(&world.swap_order(3, incoming));
        world.run_for_ms(cut_ms);
        world.isolate(&WITNESSES[2..3]);
        world.run_epochs(0);
        let is_locked = |id| world.node(id).disk.values.keys().any(|label| label.0 == "election");
        splits += usize::from(WITNESSES.map(is_locked)[..3] == [true, true, false]);
        world.heal_network();
        let healed = world.run_epochs(4);
        assert_eq!(world.latencies(healed.start + 2..healed.end).missed, 0, "cut at {cut_ms} ms");
        assert!(world.is_in_force(incoming), "cut at {cut_ms} ms");
        world.restart_on(WITNESSES[3], Disk::default());
        world.assert_promises_kept();
    }
    assert!(splits > 0, "no cut left two witnesses locked and one not");
}

/// No successor is signed until so long after the middle of the open epoch.
fn stall_successions(world: &mut World, stalled_ms: u64) {
    let until_ms = world.now_ms() + world.plan.period_ms / 2 + stalled_ms;
    world.intercept_until(until_ms, move |letter| match Message::decode(&letter.bytes) {
        Ok(Message::Signing(hearing, _)) if hearing.slot.topic != Topic::Reading => {
            Fate::DelayMs(until_ms - letter.sent_ms)
        }
        _ => Fate::Pass,
    });
}

#[test]
fn a_witness_that_is_seated_after_the_tick_stamps_that_epoch_in_a_dead_ones_place() {
    for stalled_ms in (2000..4000).step_by(260) {
        let mut world = signing(WITNESSES.len());
        world.crash(WITNESSES[3]);
        let (incoming, first) = (world.add_node(Role::Witness), world.run_epochs(2).end);
        stall_successions(&mut world, stalled_ms);
        assert!(world.swap(WITNESSES[0], incoming, OBSTRUCTED_MS).is_some());
        let last = world.run_epochs(2).end;
        assert_eq!(world.roster().unwrap().from_epoch, first + 1);
        assert_eq!(world.latencies(first..last).missed, 0, "signing stalled for {stalled_ms} ms");
    }
}

#[test]
fn a_succession_that_is_signed_after_the_tick_costs_no_epoch() {
    for stalled_ms in (2000..4000).step_by(130) {
        let mut world = signing(WITNESSES.len());
        stall_successions(&mut world, stalled_ms);
        // The incoming station is needed, because the liars decide nothing.
        world.intercept(|letter| match Message::decode(&letter.bytes) {
            Ok(Message::Epoch { .. }) if LIARS.contains(&letter.from) => Fate::Drop,
            Ok(Message::Decide { .. }) if LIARS.contains(&letter.from) => Fate::Drop,
            _ => Fate::Pass,
        });
        assert_eq!(epochs_lost_to_a_swap(&mut world), 0, "signing stalled for {stalled_ms} ms");
    }
}

/// What liars can assemble from their own shares and those of two honest stations with a permit.
fn hoard(world: &World, generation: Generation) -> SignedGeneration {
    let rng = &mut ChaCha20Rng::seed_from_u64(0);
    let message = generation.roster.message().into_bytes();
    let in_force = |id: NodeId| {
        let mut held = world.node(id).disk.values.values().filter_map(|it| Vault::decode(it));
        let (tag, share) = held.find(|(tag, _)| tag.generation == world.generation()).unwrap();
        (tag.sharing, Nonce::draw(&share, rng), share)
    };
    let signers = [0, 1, LIARS[0], LIARS[1]].map(in_force);
    let sharing = signers[0].0.clone();
    let commitments: BTreeMap<_, _> =
        signers.iter().map(|(_, nonce, share)| (share.holder(), nonce.commitment())).collect();
    let shares = signers.map(|(_, nonce, share)| {
        (share.holder(), sign(&sharing, &share, nonce, &message, &commitments).unwrap())
    });
    let signature = aggregate(&sharing, &message, &commitments, &shares.into()).unwrap();
    SignedGeneration { generation, signature: Signature::from_bytes(&signature) }
}

#[test]
fn a_successor_that_turns_up_after_its_shares_were_dropped_does_not_lose_the_key() {
    let mut world = signing(WITNESSES.len());
    let decided = Rc::new(RefCell::new(None));
    let seen = decided.clone();
    world.intercept(move |letter| match Message::decode(&letter.bytes) {
        Ok(Message::Decide { motion, .. }) if motion.successor().is_some() => {
            seen.borrow_mut().get_or_insert_with(|| motion.successor().unwrap().clone());
            Fate::Drop
        }
        Ok(Message::Election(step)) if matches!(*step, election::Message::Decide { .. }) => {
            Fate::Drop
        }
        _ => Fate::Pass,
    });
    let incoming = world.add_node(Role::Station);
    let order = world.swap_order(LIARS[0], incoming);
    world.hand_in(&order);
    world.run_epochs(2);
    let first: Generation = decided.borrow().clone().unwrap();
    let holds = |world: &World, id| {
        Vault::open(&world.node(id).disk.values).share(&first.sharing).is_some()
    };
    assert!(holds(&world, 0));
    world.run_epochs(40);
    assert!(!holds(&world, 0));
    world.heal_network();

    let signed = Message::Generation(Box::new(hoard(&world, first.clone())));
    (0..world.nodes().len()).for_each(|to| world.inject(LIARS[1], to, signed.encode()));
    world.run_epochs(1);
    assert_eq!(world.generation(), 2);
    assert!(world.run_until_signing(), "the old shares were erased, and the new ones too");
}

/// Liars can complete the new generation's mandate at some stations only, just before its first tick.
#[test]
fn stations_that_start_a_generation_in_distant_terms_still_find_a_common_coordinator() {
    let mut world = signing(WITNESSES.len());
    world.restart_on(world.leaders(0)[1], Disk::default());
    assert!(world.run_until(OBSTRUCTED_MS, |world| world.generation() == 2));
    world.run_for_ms(world.plan.delta_ms / 2);
    let (ballot, term) = (Ballot { generation: 2, epoch: world.epoch() }, STATIONS as u64 / 2);
    let call = Statement::Call(ballot, term).bytes(world.charter.reach);
    let calls =
        Endorsements((0..4).map(|id| (id as u8, world.node(id).identity.sign(&call))).collect());
    let mandate = Message::Mandate(Mandate { ballot, term, calls }).encode();
    world.intercept(|letter| match Message::decode(&letter.bytes) {
        Ok(Message::Mandate(_)) => Fate::Drop,
        _ => Fate::Pass,
    });
    (0..STATIONS / 2).for_each(|id| world.inject(LIARS[0], id, mandate.clone()));
    let first = world.run_epochs(1);
    assert_eq!([0, 3].map(|id| world.node(id).metric("basin_term")), [term, 0]);
    assert_eq!(world.latencies(first).missed, 0);
}

/// The outgoing witness has stamped nothing, and one that stays lies.
#[test]
fn a_witness_that_has_missed_a_swap_of_witnesses_takes_no_closings_from_the_old_ones() {
    let mut world = signing(WITNESSES.len());
    let [outgoing, liar, _, straggler] = WITNESSES;
    let incoming = world.add_node(Role::Witness);
    world.hand_in(&world.swap_order(outgoing, incoming));
    let is_locked =
        |world: &World| world.node(straggler).disk.values.keys().any(|it| it.0 == "election");
    assert!(world.run_until(OBSTRUCTED_MS, is_locked));
    world.isolate(&[straggler]);
    let epoch = world.run_epochs(1).start;
    assert!(world.is_in_force(incoming) && world.level_mm(epoch).is_some());
    world.run_for_ms(1);
    let (window, bit) = (Window::of(epoch), Window::bit(epoch));
    let claims = Claims { refused: bit, clear: bit, ..Claims::default() };
    let closing = Message::Answer(Answer { window, claims, readings: Vec::new() }).encode();
    [outgoing, liar].into_iter().for_each(|from| world.inject(from, straggler, closing.clone()));
    assert_eq!(world.node(straggler).outcome(epoch), None);
    world.assert_promises_kept();
}
