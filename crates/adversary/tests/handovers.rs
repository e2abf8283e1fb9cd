//! Swaps among hoarders, who take part in every ceremony but give the honest no signature.
//!
//! The judge excuses an epoch while an honest station lacks its share. A client cannot see that, so
//! these tests excuse only the two epochs after a station's return.
#![cfg(test)]

use std::ops::Range;

use basin_adversary::liar::Strategy;
use basin_adversary::sim::{Disk, Fate, Link, NodeId, Plan, Role, World};
use basin_protocol::keeper;
use basin_protocol::signing::leaders;
use basin_protocol::wire::{Message, Signing};
use basin_reading::Epoch;

const SWAP_MS: u64 = 60_000;
const OUT_EPOCHS: u64 = 2;

/// The stations that will hoard, as many as can and first in line to lead; and the honest ones.
fn founded(plan: Plan) -> (World, Vec<NodeId>, Vec<NodeId>) {
    let mut world = World::new(plan);
    assert!(world.run_until_signing());
    let roster = world.roster().unwrap();
    let mut liars: Vec<NodeId> = leaders(roster, 0).into_iter().map(usize::from).collect();
    let honest = liars.split_off(roster.quorum().max_faulty());
    (world, liars, honest)
}

fn start_hoarding(world: &mut World, liars: &[NodeId]) {
    world.form_gang(liars, Strategy::Hoard);
    world.run_epochs(OUT_EPOCHS + 1);
}

fn swap(world: &mut World, outgoing: NodeId) -> NodeId {
    let incoming = world.add_node(Role::Station);
    assert!(world.swap(outgoing, incoming, SWAP_MS).is_some());
    incoming
}

fn obstruct_repairs(world: &mut World) {
    world.intercept(|letter| match Message::decode(&letter.bytes) {
        Ok(Message::Keeper(keeper::Message::Ceremony(_))) => Fate::Drop,
        _ => Fate::Pass,
    });
}

/// An honest station is swapped out while two others are down. Those return without shares, so
/// the honest stations of the roster lack a quorum of the old generation and of the new.
fn short_of_shares(plan: Plan) -> (World, Vec<NodeId>) {
    let (mut world, liars, mut honest) = founded(plan);
    honest[..2].iter().for_each(|&id| world.crash(id));
    honest[2] = swap(&mut world, honest[2]);
    start_hoarding(&mut world, &liars);
    obstruct_repairs(&mut world);
    honest[..2].iter().for_each(|&id| world.start(id));
    (world, honest)
}

fn departed(world: &World) -> NodeId {
    world.ids(Role::Station).into_iter().find(|id| !world.is_in_force(*id)).unwrap()
}

#[track_caller]
fn assert_on_time(world: &mut World, epochs: Range<Epoch>) {
    world.run_to_ms(world.charter.schedule.tick_ms(epochs.end));
    let latencies_ms: Vec<_> = epochs.clone().map(|epoch| world.latency_ms(epoch)).collect();
    println!("{latencies_ms:?}");
    assert_eq!(world.latencies(epochs).missed, 0, "{latencies_ms:?}");
}

fn assert_new_roster_is_on_time(world: &mut World) {
    let first = world.roster().unwrap().from_epoch;
    assert_on_time(world, first..first + 3);
    world.assert_promises_kept();
}

fn plans() -> [Plan; 3] {
    [Plan::of(8, 4), Plan::of(8, 0), Plan::of(30, 4).link(Link::CELLULAR)]
}

#[test]
fn a_successor_whose_predecessor_lacks_shares_costs_no_epoch() {
    for plan in plans() {
        let (mut world, honest) = short_of_shares(plan);
        world.run_epochs(OUT_EPOCHS);
        world.crash(departed(&world));
        world.heal_network();
        swap(&mut world, honest[3]);
        assert_new_roster_is_on_time(&mut world);
    }
}

/// Nobody pleads, and without the newcomer no sharing has a quorum of honest holders. In one epoch of
/// the rota it is the only honest coordinator too.
#[test]
fn the_successor_of_a_dead_station_signs_from_its_first_epoch() {
    let rota = (1..8).map(|later_epochs| Plan { later_epochs, ..Plan::of(8, 4) });
    for plan in rota.chain(plans()) {
        let (mut world, liars, honest) = founded(plan);
        start_hoarding(&mut world, &liars);
        world.crash(honest[0]);
        swap(&mut world, honest[0]);
        assert_new_roster_is_on_time(&mut world);
    }
}

#[test]
fn a_station_that_has_left_helps_to_finish_what_was_hoarded_and_to_sign_until_the_repair() {
    for plan in plans() {
        let (mut world, honest) = short_of_shares(plan);
        let past = world.roster().unwrap().from_epoch..world.epoch();
        let is_hoarded =
            |it: &Epoch| !world.readings(*it).is_empty() && world.level_mm(*it).is_none();
        let hoarded: Vec<_> = past.filter(is_hoarded).collect();
        assert!(!hoarded.is_empty());
        let owed = world.run_epochs(OUT_EPOCHS).end;
        for (id, epoch) in honest.iter().flat_map(|id| hoarded.iter().map(move |it| (*id, *it))) {
            assert!(world.node(id).outcome(epoch).is_some(), "node {id} lacks epoch {epoch}");
        }
        assert_on_time(&mut world, owed..owed + 3);
        assert_eq!(world.generation(), 2);
        world.assert_promises_kept();
    }
}

/// It would not know if the epoch had been given up meanwhile.
#[test]
fn a_station_that_has_left_signs_only_what_a_quorum_of_the_present_ones_would() {
    for summoners in [4, 5] {
        let (mut world, honest) = short_of_shares(Plan::of(8, 4));
        let departed = departed(&world);
        world.intercept(move |letter| match Message::decode(&letter.bytes) {
            Ok(Message::Signing(_, Signing::Nudge))
                if letter.to == departed && !honest[..summoners].contains(&letter.from) =>
            {
                Fate::Drop
            }
            _ => Fate::Pass,
        });
        let shares = |world: &World| world.node(departed).metric("basin_signature_shares_total");
        let before = shares(&world);
        world.run_epochs(4);
        let quorum = world.roster().unwrap().quorum().honest_alone();
        assert_eq!(shares(&world) > before, summoners >= quorum);
    }
}

/// Those first in line were down for a ceremony, and hold only old shares. Then another station loses
/// its disk, so that nothing can be signed without them. Returns who they are.
fn only_old_shares_can_sign(plan: Plan) -> (World, Vec<NodeId>) {
    let (mut world, behind, others) = founded(plan);
    behind.iter().for_each(|&id| world.crash(id));
    let (outgoing, incoming) = (world.ids(Role::Witness)[0], world.add_node(Role::Witness));
    assert!(world.swap(outgoing, incoming, SWAP_MS).is_some());
    obstruct_repairs(&mut world);
    behind.iter().for_each(|&id| world.start(id));
    world.run_epochs(OUT_EPOCHS + 1);
    world.run_for_ms(world.plan.period_ms / 2);
    world.restart_on(others[others.len() / 2], Disk::default());
    (world, behind)
}

/// No station has seen the shares in force fail before.
#[test]
fn the_first_epoch_that_needs_the_old_shares_is_on_time() {
    for plan in [Plan::of(8, 4), Plan::of(30, 4).link(Link::CELLULAR)] {
        let (mut world, _) = only_old_shares_can_sign(plan);
        let first = world.epoch() + 1;
        assert_on_time(&mut world, first..first + 2);
        world.assert_promises_kept();
    }
}

/// They have forgotten the term, which waves have gone out, and that the shares in force are too few.
#[test]
fn stations_that_return_late_in_an_epoch_sign_it_at_once_and_the_next_on_time() {
    const DOWN_MS: u64 = 3500;
    let (mut world, behind) = only_old_shares_can_sign(Plan::of(8, 4));
    let first = world.run_epochs(OUT_EPOCHS).end;
    behind.iter().for_each(|&id| world.crash(id));
    world.run_for_ms(DOWN_MS);
    behind.iter().for_each(|&id| world.start(id));
    assert_on_time(&mut world, first..first + 3);
    assert!(world.latency_ms(first) < Some(DOWN_MS + 4 * world.plan.delta_ms));
    world.assert_promises_kept();
}
