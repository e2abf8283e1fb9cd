//! Each strategy carries out its attack, and the promises hold all the same.

use std::ops::Range;

use basin_adversary::liar::Strategy;
use basin_adversary::sim::{Link, NodeId, Plan, Role, World};
use basin_reading::{Epoch, Outcome, Quorum};

/// The smallest even reach in which liars alone have the median when two honest stations are out.
const SMALL: usize = 8;

/// The most liars that the reach bears, first in line to lead, with gauges a metre high.
fn infested(plan: Plan, strategy: Strategy, lying_witnesses: usize) -> (World, Vec<NodeId>) {
    let mut world = World::new(plan);
    let mut liars = world.leaders(0);
    liars.truncate(Quorum::of(world.plan.stations).max_faulty());
    liars.iter().for_each(|&id| world.shift_gauge(id, 1000));
    let witnesses = &world.ids(Role::Witness)[..lying_witnesses];
    world.form_gang(&[&liars, witnesses].concat(), strategy);
    assert!(world.run_until_signing(), "{strategy}: no first reading");
    (world, liars)
}

fn small(strategy: Strategy) -> (World, Vec<NodeId>) {
    infested(Plan::of(SMALL, 4), strategy, 0)
}

#[track_caller]
fn assert_all_signed(world: &mut World, epochs: Range<Epoch>) {
    assert_eq!(world.latencies(epochs.clone()).missed, 0, "{}", world.latencies(epochs));
    world.assert_promises_kept();
}

fn honest_sum(world: &World, metric: &str) -> u64 {
    world.honest(Role::Station).iter().map(|&id| world.node(id).metric(metric)).sum()
}

#[test]
fn the_command_line_knows_every_strategy() {
    assert_eq!(Strategy::ALL.map(Strategy::name), basin_cluster::liars::STATION_STRATEGIES);
}

#[test]
fn silent_liars_help_with_the_key_and_then_send_nothing() {
    let (mut world, liars) = small(Strategy::Silent);
    let sent = |world: &World| liars.iter().map(|&id| world.node(id).traffic().messages).sum();
    let before: u64 = sent(&world);
    let epochs = world.run_epochs(4);
    assert!(before > 0 && sent(&world) == before);
    assert_all_signed(&mut world, epochs);
}

#[test]
fn stallers_spoil_attempts() {
    let (mut world, _) = small(Strategy::StallSigning);
    let epochs = world.run_epochs(8);
    assert!(world.attacks("attempts_spoiled") >= 3);
    assert_all_signed(&mut world, epochs);
}

#[test]
fn a_hoarded_reading_is_returned_even_if_every_honest_node_crashes_and_the_liars_leave() {
    let (mut world, liars) = small(Strategy::Hoard);
    let hoarded = |world: &World| {
        let holds = |id: &NodeId| world.node(*id).outcome(world.epoch()).is_some();
        liars.iter().any(holds) && world.level_mm(world.epoch()).is_none()
    };
    assert!(world.run_until(60_000, hoarded), "nothing was hoarded");
    assert!(world.attacks("signatures_hoarded") > 0);
    let epoch = world.epoch();
    let shown_mm = world.readings(epoch).into_keys().next();
    let honest = [world.honest(Role::Station), world.honest(Role::Witness)].concat();
    (0..world.nodes().len()).for_each(|id| world.crash(id));
    world.run_epochs(2);
    honest.iter().for_each(|&id| world.start(id));
    world.run_epochs(4);
    for id in world.honest(Role::Station) {
        let Some(Outcome::Signed { level_mm, .. }) = world.node(id).outcome(epoch) else {
            panic!("node {id} has {:?}", world.node(id).outcome(epoch));
        };
        assert_eq!(Some(level_mm), shown_mm);
    }
    world.assert_promises_kept();
}

#[test]
fn a_station_with_an_empty_disk_believes_no_false_history() {
    let (mut world, _) = infested(Plan::of(SMALL, 4), Strategy::FalseHistory, 1);
    let epochs = world.run_epochs(6);
    let victim = world.honest(Role::Station)[0];
    for _ in 0..4 {
        let mut disk = world.node(victim).disk.clone();
        disk.outcomes.clear();
        world.restart_on(victim, disk);
        world.run_epochs(2);
    }
    for attack in ["forged_readings", "false_missed_marks", "stale_rosters", "false_closings"] {
        assert!(world.attacks(attack) > 0, "{attack}");
    }
    let signed = |epoch| matches!(world.node(victim).outcome(epoch), Some(Outcome::Signed { .. }));
    assert!(epochs.clone().all(signed));
    assert_all_signed(&mut world, epochs);
}

#[test]
fn a_flood_is_felt_and_costs_no_epoch() {
    let (mut world, _) = small(Strategy::Flood);
    let epochs = world.run_epochs(8);
    for attack in ["garbage", "replays", "oversized", "share_requests", "forgeries"] {
        assert!(world.attacks(&format!("{attack}_sent")) > 0, "{attack}");
    }
    assert!(world.attacks("shares_wasted") > 0);
    assert!(honest_sum(&world, "basin_offences_total") > 500);
    assert_all_signed(&mut world, epochs);
}

#[test]
fn every_strategy_fails_on_cellular_links_with_a_lying_witness_or_none_at_all() {
    for (strategy, seed) in Strategy::ALL.into_iter().zip(0..) {
        for (witnesses, lying) in [(4, 1), (0, 0)] {
            let plan = Plan::of(SMALL, witnesses).seed(seed).link(Link::CELLULAR);
            let (mut world, _) = infested(plan, strategy, lying);
            let epochs = world.run_epochs(6);
            println!("{strategy}, {witnesses} witnesses: {}", world.latencies(epochs.clone()));
            assert_all_signed(&mut world, epochs);
        }
    }
}
