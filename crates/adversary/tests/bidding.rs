//! Witnesses whose first bids differ still prevote one level, and the epoch is signed (A3, A4).
#![cfg(test)]

use std::collections::BTreeSet;

use basin_adversary::liar::Strategy;
use basin_adversary::sim::{Fate, Link, NodeId, Plan, River, Role, World};
use basin_protocol::agreement::Step;
use basin_protocol::consensus::Message::Prevote;
use basin_protocol::wire::{Message, ToWitness};

/// Each of the stations reports a level of its own, 10 mm above the last one's.
fn reach_of(stations: usize, plan: fn(Plan) -> Plan) -> (World, Vec<NodeId>) {
    let river = River { noise_mm: 0, ..River::CALM };
    let mut world = World::signing(plan(Plan { river, ..Plan::of(stations, 4) }));
    (0..stations).for_each(|id| world.shift_gauge(id, 10 * id as i32));
    world.run_epochs(2);
    let witnesses = world.ids(Role::Witness);
    (world, witnesses)
}

/// In the epoch that has just begun, the first bids differ, the prevotes do not, and the reading is on time.
#[track_caller]
fn assert_the_bids_converge(world: &mut World) {
    let epoch = world.epoch();
    let first_bids = world.tap(move |_, message| match message {
        Message::ToWitness(ToWitness::Choosing { step: Step::Bid(it), .. }) => {
            ((it.bid.epoch, it.bid.turn) == (epoch, 1)).then_some(it.bid.level_mm)
        }
        _ => None,
    });
    let prevotes = world.tap(move |_, message| match message {
        Message::ToWitness(ToWitness::Epochs(Prevote(ballot, _))) => {
            (ballot.span.first == epoch).then_some(ballot.value)
        }
        _ => None,
    });
    world.run_epochs(1);
    assert!(BTreeSet::from_iter(first_bids.take()).len() > 1, "all have bid alike");
    assert_eq!(BTreeSet::from_iter(prevotes.take()).len(), 1, "the prevotes are split");
    assert!(world.latency_ms(epoch).is_some_and(|ms| ms < world.plan.period_ms));
}

/// These witnesses get no share, no signature, and no vote but prevotes.
fn hide_the_outcomes(world: &mut World, unaware: [NodeId; 2]) {
    world.lose(move |letter, message| {
        let is_a_signature =
            matches!(message, Message::History(_) | Message::ToWitness(ToWitness::Signing(_)));
        let is_a_vote = matches!(message, Message::ToWitness(ToWitness::Epochs(it)) if !matches!(it, Prevote(..)));
        unaware.contains(&letter.to) && (is_a_signature || is_a_vote)
    });
}

/// Of 7 stations one is dead, so the last readings break a tie. The water is 200 mm below its usual level.
fn reach_with_a_tie() -> (World, Vec<NodeId>) {
    let (mut world, witnesses) = reach_of(7, |plan| plan);
    world.crash(0);
    (1..7).for_each(|id| world.shift_gauge(id, 10 * id as i32 - 200));
    world.run_epochs(4);
    (world, witnesses)
}

/// Two witnesses lack the earlier of the last two readings, and so expect a rise where the others
/// expect a fall.
#[test]
fn a3_witnesses_that_hold_different_readings_still_agree() {
    let (mut world, witnesses) = reach_with_a_tie();
    let peak = world.epoch() + 1;
    for id in 1..7 {
        let level_mm = world.plan.river.base_mm + 10 * id as i32;
        let rise_mm = move |epoch: u64| [-200, 600, 100].get((epoch + 1 - peak) as usize).copied();
        world.set_gauge(id, move |epoch| Some(level_mm + rise_mm(epoch).unwrap_or(0)));
    }
    world.run_to_ms(world.roster().schedule.tick_ms(peak + 2) - 1);
    let unaware = [witnesses[2], witnesses[3]];
    hide_the_outcomes(&mut world, unaware);
    for id in unaware {
        world.node_mut(id).disk.outcomes.remove(&peak).unwrap();
    }
    world.run_for_ms(1);
    assert_the_bids_converge(&mut world);
}

/// Two witnesses never learn that a peak was signed. For all they know it may yet be, so they hold
/// every later epoch back until they do (C6).
#[test]
fn a3_witnesses_that_hear_of_no_outcome_prevote_no_level_until_they_do() {
    let (mut world, witnesses) = reach_with_a_tie();
    let peak = world.epoch() + 1;
    for id in 1..7 {
        let level_mm = world.plan.river.base_mm + 10 * id as i32;
        let rise_mm = move |epoch: u64| [-200, 200].get((epoch + 1 - peak) as usize).copied();
        world.set_gauge(id, move |epoch| Some(level_mm + rise_mm(epoch).unwrap_or(0)));
    }
    world.run_epochs(1);
    hide_the_outcomes(&mut world, [witnesses[2], witnesses[3]]);
    let signed = world.run_epochs(12).filter(|it| world.level_mm(*it).is_some());
    assert_eq!(Vec::from_iter(signed), [peak]);
    world.heal_network();
    let last = world.run_epochs(2).end - 1;
    assert!(world.level_mm(last).is_some());
}

/// The lowest report reaches only the last witness, whose view is too late for the first two.
#[test]
fn a4_witnesses_that_are_two_deltas_apart_and_bid_two_levels_still_agree() {
    let slow_disks = |plan| Plan { sync_us: 50_000, ..plan };
    for plan in [|plan| plan, slow_disks] {
        let (mut world, witnesses) = reach_of(6, plan);
        for (&from, &to) in witnesses.iter().flat_map(|a| witnesses.iter().map(move |b| (a, b))) {
            world.set_link(from, to, Link::between_ms(300, 300));
        }
        let last = witnesses[3];
        world.cut(&[0], &witnesses[..3]);
        world.intercept(move |letter| match letter.from {
            1..6 => Fate::DelayMs(5),
            from if from == last && witnesses[..2].contains(&letter.to) => Fate::DelayMs(100),
            _ => Fate::Pass,
        });
        world.run_epochs(1);
        (0..4).for_each(|_| assert_the_bids_converge(&mut world));
    }
}

/// The liar shows each honest witness another view, in every epoch, and gives no vote.
#[test]
fn a3_a_lying_witness_in_any_seat_soon_forces_no_second_turn() {
    for liar in 7..12 {
        let mut world = World::signing(Plan::of(7, 5));
        world.form_gang(&[0, 1, 2, liar], Strategy::Equivocate);
        let second_bids = world.tap(move |letter, message| match message {
            Message::ToWitness(ToWitness::Choosing { step: Step::Bid(it), .. }) => {
                (it.bid.turn > 1 && usize::from(it.bid.author) + 7 != liar && letter.from != liar)
                    .then_some(())
            }
            _ => None,
        });
        world.run_epochs(24);
        assert!(!second_bids.take().is_empty(), "the liar has never split the bids");
        let (split, epochs) = (world.attacks("views_equivocated"), world.run_epochs(12));
        assert!(world.attacks("views_equivocated") > split, "the liar has given up");
        assert!(second_bids.take().is_empty(), "witness {liar} still forces a second turn");
        assert_eq!(world.latencies(epochs).missed, 0);
        world.assert_promises_kept();
    }
}

#[test]
#[should_panic(expected = "the liar slows epoch after epoch")]
fn known_issue_a_lying_witness_is_left_out_after_one_slow_epoch() {
    const LIAR: NodeId = 8;
    let mut world = World::signing(Plan::of(7, 5));
    world.form_gang(&[0, 1, 2, LIAR], Strategy::Equivocate);
    let second_turns = world.tap(|letter, message| match message {
        Message::ToWitness(ToWitness::Choosing { step: Step::Bid(it), .. }) => {
            (it.bid.turn > 1 && it.bid.author != 1 && letter.from != LIAR).then_some(it.bid.epoch)
        }
        _ => None,
    });
    let epochs = world.run_epochs(24);
    let slow = BTreeSet::from_iter(second_turns.take()).len();
    assert!(world.latencies(epochs).missed == 0 && slow <= 20, "{slow} epochs are slow");
    assert!(slow <= 1, "the liar slows epoch after epoch");
}
