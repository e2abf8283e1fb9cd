//! How often a seat may have its share replaced. The limits are written out, not the product's own.
#![cfg(test)]

use basin_adversary::liar::Strategy;
use basin_adversary::sim::{Disk, NodeId, Plan, World};

/// The contract's limit on replacing a share while others obstruct it.
const REPAIRED_BY_MS: u64 = 60_000;
const FREE_REPAIRS: u64 = 8;
const PAUSE_MS: u64 = 30_000;

fn repair(world: &mut World, id: NodeId) -> u64 {
    let asked_ms = world.now_ms();
    world.restart_on(id, Disk::default());
    world.run_epochs(1);
    while !world.node(id).takes_part() {
        assert!(world.now_ms() < asked_ms + REPAIRED_BY_MS, "no share within a minute");
        world.run_epochs(1);
    }
    world.now_ms() - asked_ms
}

fn in_debt(plan: Plan, debtors: &[NodeId], repairs: u64) -> World {
    let mut world = World::new(plan);
    assert!(world.run_until_signing());
    world.run_epochs(1);
    for _ in 0..repairs {
        debtors.iter().for_each(|&id| _ = repair(&mut world, id));
    }
    world
}

#[test]
fn a_seat_that_has_lost_fifty_disks_gets_its_share_within_a_minute_though_liars_obstruct() {
    let mut world = in_debt(Plan::of(5, 1), &[0], 50);
    world.form_gang(&[4], Strategy::BadDealer);
    world.run_epochs(1);
    for _ in 0..3 {
        assert!(repair(&mut world, 0) >= PAUSE_MS);
    }
    world.assert_promises_kept();
}

#[test]
fn liars_that_take_turns_to_ask_get_one_generation_in_half_a_minute_and_cost_no_epoch() {
    let (liars, epochs) = ([3, 4], 120);
    let mut world = in_debt(Plan::of(5, 1), &liars, FREE_REPAIRS);
    liars.iter().for_each(|&id| world.node_mut(id).honest = false);
    let (generation, first) = (world.generation(), world.epoch());
    for turn in 0..epochs {
        let liar = liars[turn as usize % liars.len()];
        if world.node(liar).takes_part() {
            world.restart_on(liar, Disk::default());
        }
        world.run_epochs(1);
    }
    let generations = world.generation() - generation;
    assert!((1..=epochs * world.plan.period_ms / PAUSE_MS).contains(&generations), "{generations}");
    assert_eq!(world.latencies(first..world.epoch()).missed, 0);
    world.assert_promises_kept();
}
