//! Twins, and a network that does as they wish, try for two readings under two rosters (R2-R4).
//!
//! Each side has a quorum of its own roster but for one honest witness, the *bridge*, which both
//! need. It is with the left, which never hears of the new roster, and then with the right.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;

use basin_adversary::liar::Strategy;
use basin_adversary::sim::{Fate, Link, NodeId, Plan, Role, World};
use basin_protocol::consensus;
use basin_protocol::orders::Order;
use basin_protocol::roster::Change;
use basin_protocol::statement::encode;
use basin_protocol::wire::{Message, ToWitness};

use crate::script::*;

/// Of six stations the first two lie, and so does the first witness.
const LIARS: [NodeId; 3] = [0, 1, 6];
const BRIDGE: NodeId = 8;
const FIFTH_WITNESS: NodeId = 10;
const LEFT_MM: i32 = 3000;
const RIGHT_MM: i32 = 3100;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    AddWitness,
    RemoveWitness,
}

/// What else befalls the bridge as it changes sides.
#[derive(Clone, Copy, Debug)]
enum Mishap {
    None,
    Restart,
    EmptyDisk,
    ClockAhead,
}

/// Enough for the bridge to vote with a side, and not to learn what came of it.
fn lets_it_vote(message: &Message) -> bool {
    match message {
        Message::ToWitness(ToWitness::Epochs(it)) => matches!(it, consensus::Message::Prevote(..)),
        Message::ToWitness(
            ToWitness::Report { .. } | ToWitness::Waited(_) | ToWitness::Choosing { .. },
        ) => true,
        _ => false,
    }
}

/// The bridge changes sides so long after the tick of the new roster's first epoch. Returns the
/// levels that are signed for that epoch.
fn fork(step: Step, switch_ms: i64, mishap: Mishap) -> Vec<i32> {
    let mut world = signing(Plan::of(6, if step == Step::AddWitness { 4 } else { 5 }));
    if step == Step::AddWitness {
        assert_eq!(world.add_node(Role::Witness), FIFTH_WITNESS);
    }
    let twins = LIARS.map(|id| world.twin(id));
    let (mut left, mut right) =
        ([&LIARS[..], &[2, 3, 7]].concat(), [&twins[..], &[4, 5, 9]].concat());
    if step == Step::AddWitness { &mut right } else { &mut left }.push(FIFTH_WITNESS);
    let set_gauges = |world: &mut World, ids: &[NodeId], level_mm| {
        ids.iter().for_each(|&id| world.set_gauge(id, move |_| Some(level_mm)));
    };
    let epoch = world.run_epochs(2).end + 1;
    set_gauges(&mut world, &left, LEFT_MM);
    set_gauges(&mut world, &right, RIGHT_MM);

    let switch_at_ms = tick_ms(&world, epoch).saturating_add_signed(switch_ms);
    let (has_switched, sides) = (Rc::new(Cell::new(false)), (left.clone(), right.clone()));
    let (is_right_now, fork_ms) = (Rc::clone(&has_switched), tick_ms(&world, epoch));
    world.intercept(move |it| {
        let Ok(message) = Message::decode(&it.bytes) else { return Fate::Drop };
        let [is_left, is_right] =
            [&sides.0, &sides.1].map(|side| side.contains(&it.from) || side.contains(&it.to));
        let is_bridged = it.from == BRIDGE || it.to == BRIDGE;
        let is_for_the_choice = matches!(
            message,
            Message::ToWitness(ToWitness::Report { .. } | ToWitness::Choosing { .. })
        );
        match (is_left, is_right) {
            (true, true) => Fate::Drop,
            // The right's reports wait until the bridge can take them.
            (false, true) if is_for_the_choice && it.sent_ms >= fork_ms => {
                Fate::DelayMs((switch_at_ms + 1000).saturating_sub(it.sent_ms))
            }
            _ if !is_bridged => Fate::Pass,
            (false, _) if is_right_now.get() => Fate::Pass,
            (true, _)
                if !is_right_now.get() && (it.sent_ms < fork_ms || lets_it_vote(&message)) =>
            {
                Fate::Pass
            }
            (true, _) if it.from == BRIDGE && matches!(message, Message::ToWitness(_)) => {
                Fate::Pass
            }
            _ => Fate::Drop,
        }
    });
    let fifth = world.node(FIFTH_WITNESS).member.clone();
    let change = match step {
        Step::AddWitness => Change::AddWitness(fifth),
        Step::RemoveWitness => Change::RemoveWitness(fifth.key),
    };
    let order = encode(&Order::Amend(world.sign_roster(change, epoch)));
    right.iter().for_each(|&id| assert_eq!(world.order(id, order.clone()), Some(Ok(()))));

    world.run_to_ms(switch_at_ms);
    has_switched.set(true);
    match mishap {
        Mishap::None => {}
        Mishap::Restart => world.restart(BRIDGE),
        Mishap::EmptyDisk => empty_disk(&mut world, BRIDGE),
        Mishap::ClockAhead => world.set_clock(BRIDGE, 1500),
    }
    assert_eq!(world.order(BRIDGE, order), Some(Ok(())));
    world.run_epochs(3);
    let levels_mm = Vec::from_iter(world.readings(epoch).into_keys());
    assert!(levels_mm.len() <= 1, "{step:?}, {mishap:?} at {switch_ms} ms: {levels_mm:?}");
    if !matches!(mishap, Mishap::EmptyDisk) {
        let is_denied = !levels_mm.is_empty() && answers(&world, epoch).contains(&Some(None));
        assert!(!is_denied, "{step:?}, {mishap:?} at {switch_ms} ms: signed, and yet missed");
    }
    assert_eq!(world.breaches(), [], "{step:?}, {mishap:?} at {switch_ms} ms");
    levels_mm
}

const SWITCHES_MS: [i64; 9] = [-3000, -100, 0, 200, 400, 500, 700, 2000, 4900];

/// Each side gets its reading if the bridge is with it at the right time, so the attack is real.
#[test]
fn r3_r4_old_and_new_witnesses_never_both_sign_one_epoch() {
    for step in [Step::AddWitness, Step::RemoveWitness] {
        let forks = SWITCHES_MS.into_iter().flat_map(|at_ms| fork(step, at_ms, Mishap::None));
        assert_eq!(BTreeSet::from_iter(forks), BTreeSet::from([LEFT_MM, RIGHT_MM]), "{step:?}");
    }
}

#[test]
fn c5_nor_do_they_if_the_bridge_restarts_loses_its_disk_or_runs_ahead() {
    for step in [Step::AddWitness, Step::RemoveWitness] {
        for mishap in [Mishap::Restart, Mishap::EmptyDisk, Mishap::ClockAhead] {
            assert_eq!(fork(step, 2000, mishap), [LEFT_MM], "{step:?}, {mishap:?}");
        }
    }
}

/// Nobody lies. The leaver and two others are the left, and the newcomer and two others the right.
/// One side has a quorum of the witnesses, and the other the fourth. One station hears both sides.
#[test]
fn r2_an_outgoing_and_an_incoming_station_do_not_sign_two_levels() {
    let mut winners = BTreeSet::new();
    for (switch_ms, split) in SWITCHES_MS.into_iter().flat_map(|it| [(it, 1), (it, 3)]) {
        let mut world = signing(Plan::of(6, 4));
        let newcomer = recruit(&mut world, Role::Station);
        let (bridge, left, right) = (0, [1, 2, 3], [4, 5, newcomer]);
        left.iter().for_each(|&id| world.set_gauge(id, |_| Some(LEFT_MM)));
        right.iter().for_each(|&id| world.set_gauge(id, |_| Some(RIGHT_MM)));
        world.set_gauge(bridge, |_| Some(LEFT_MM));
        let (outgoing, incoming) = (world.node(1).member.key, world.node(newcomer).member.clone());
        let epoch = world.epoch() + 3;
        let swap = world.sign_roster(Change::SwapStation { outgoing, incoming }, epoch);
        let order = encode(&Order::Amend(swap));
        let (near, far) = [6, 7, 8, 9].split_at(split);
        let (near, far) = ([&left[..], near].concat(), [&right[..], far].concat());
        world.partition(&near, &far);
        drop_where(&mut world, move |from, to, message| {
            let tells = matches!(message, Message::Rosters(_) | Message::Welcome(_));
            tells && (from == bridge || to == bridge) && to != newcomer
        });
        far.iter().for_each(|&id| _ = world.order(id, order.clone()));
        world.run_to_ms(tick_ms(&world, epoch).saturating_add_signed(switch_ms));
        world.order(bridge, order);
        world.run_epochs(2);

        // The newcomer gets its share only once the network has healed.
        world.assert_promises_kept();
        let signed = world.readings(epoch);
        assert!(signed.len() <= 1, "at {switch_ms} ms: {signed:?}");
        winners.extend(signed.into_keys());
    }
    assert_eq!(winners, BTreeSet::from([LEFT_MM, RIGHT_MM]));
}

/// The authority's order reaches only liars, who show it to a few at any moment around its date.
#[test]
fn r2_a_roster_that_liars_hold_back_costs_its_first_epoch_at_most_and_none_if_it_comes_in_time() {
    let (stations, witnesses): (&[NodeId], &[NodeId]) = (&[4, 5], &[9]);
    for audience in [stations, witnesses] {
        let mut world = signing(Plan::of(SMALL, 4).link(Link::between_ms(1, 70)));
        let (liars, carrier) = (front(&world, 1), world.founding_witnesses()[0]);
        world.form_gang(&liars, Strategy::Silent);
        world.run_epochs(3);
        for after_tick_ms in (-450..=1200).step_by(75).chain([2500, 4990]) {
            let epoch = world.run_epochs(0).end + 1;
            let change = Change::Settings(world.roster().settings);
            let roster = Message::Rosters(vec![world.sign_roster(change, epoch)]);
            world.run_to_ms(tick_ms(&world, epoch).saturating_add_signed(after_tick_ms));
            show(&mut world, carrier, audience, &roster);
            let is_in_time = after_tick_ms <= -2 * world.plan.delta_ms as i64;
            let is_too_late_for_two = after_tick_ms > 4700;
            let first = epoch + u64::from(!is_in_time) + u64::from(is_too_late_for_two);
            println!(" {audience:?}, {after_tick_ms} ms");
            assert_on_time(&mut world, first..first + 2);
            assert!(!is_too_late_for_two || world.level_mm(epoch).is_some());
        }
        world.assert_promises_kept();
    }
}

/// Two witnesses are replaced while a station is cut off with both, and one that stays lies. Those
/// three are a quorum of the station's roster, and hear nothing of what the new set has signed.
#[test]
fn r3_a_station_that_is_two_swaps_behind_is_told_no_false_missed() {
    let mut world = signing(Plan::of(SMALL, 4));
    let (straggler, witnesses) = (SMALL - 1, world.ids(Role::Witness));
    drop_where(&mut world, move |from, to, _| from == straggler || to == straggler);
    let mut behind = vec![straggler];
    for &outgoing in &witnesses[2..] {
        swap(&mut world, outgoing, MINUTE_MS);
        behind.push(outgoing);
    }
    behind.push(world.twin(witnesses[0]));
    world.heal_network();
    let side = behind.clone();
    drop_where(&mut world, move |from, to, message| {
        let tells = matches!(message, Message::Rosters(_) | Message::Welcome(_));
        side.contains(&from) != side.contains(&to) || (tells && to == straggler)
    });
    let epochs = world.run_epochs(6);
    assert_on_time(&mut world, epochs.clone());
    assert!(epochs.clone().all(|epoch| world.node(straggler).outcome(epoch).is_none()));
    world.assert_promises_kept();
    assert!(epochs.into_iter().all(|epoch| answers(&world, epoch).len() == 1));
}
