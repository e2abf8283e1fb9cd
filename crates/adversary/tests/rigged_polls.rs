//! Liars attack the polls in which a successor is elected, with and without the tellers' help.
#![cfg(test)]

use std::collections::BTreeMap;

use basin_adversary::liar::Strategy;
use basin_adversary::sim::{Link, NodeId, Plan, Role, World};
use basin_protocol::motion::Motion;
use basin_reading::Quorum;

const OBSTRUCTED_MS: u64 = 60_000;
const STATIONS: usize = 8;

/// What the gang does in every reach in which it has a teller. The first needs honest ones too.
const ATTACKS: [&str; 8] = [
    "nominations_narrowed",
    "confirmations_narrowed",
    "seconds_hidden",
    "nominations_buried",
    "nominations_revealed",
    "nominations_revealed_last",
    "false_holds",
    "poll_decides_hidden",
];

fn infested(plan: Plan, strategy: Strategy, lying_witnesses: usize) -> World {
    let mut world = World::new(plan);
    assert!(world.run_until_signing());
    let liars = Vec::from_iter(0..Quorum::of(world.plan.stations).max_faulty());
    let witnesses = &world.ids(Role::Witness)[..lying_witnesses];
    world.form_gang(&[&liars, witnesses].concat(), strategy);
    world.run_epochs(2);
    world
}

/// Starts a node so early that it does not count as out in its first epoch.
fn recruit(world: &mut World, role: Role) -> NodeId {
    let id = world.add_node(role);
    world.run_epochs(2);
    id
}

/// Swaps an honest member for a new one, in time and without losing an epoch.
#[track_caller]
fn swap(world: &mut World, role: Role) {
    let outgoing = world.honest(role).into_iter().find(|id| world.is_in_force(*id)).unwrap();
    let (incoming, first) = (recruit(world, role), world.epoch());
    let took_ms = world.swap(outgoing, incoming, OBSTRUCTED_MS);
    let last = world.run_epochs(1).end;
    let latencies = world.latencies(first..last);
    println!("seed {}: {role:?} swapped in {took_ms:?} ms; {latencies}", world.plan.seed);
    assert!(took_ms.is_some() && latencies.missed == 0);
}

/// Runs each strategy that rigs polls, and demands these attacks of them together.
fn demand(attacks: &[&'static str], run: impl Fn(Strategy, u64) -> World) {
    let mut counts = BTreeMap::new();
    let strategies = [Strategy::Selective, Strategy::LateReveal, Strategy::BadDealer];
    for (strategy, seed) in strategies.into_iter().chain([Strategy::Mixed]).cycle().zip(0..8) {
        let mut world = run(strategy, seed);
        for attack in attacks {
            *counts.entry(attack).or_insert(0) += world.attacks(attack);
        }
        world.assert_promises_kept();
    }
    assert!(counts.values().all(|count| *count > 0), "{counts:?}");
}

#[test]
fn rigged_polls_cost_no_epoch_without_witnesses() {
    demand(&ATTACKS, |strategy, seed| {
        let plan = Plan::of(STATIONS, 0).seed(seed).link(Link::between_ms(1, 65));
        let mut world = infested(plan, strategy, 0);
        (0..3).for_each(|_| swap(&mut world, Role::Station));
        world
    });
}

#[test]
fn rigged_polls_cost_no_epoch_with_a_lying_witness() {
    demand(&ATTACKS, |strategy, seed| {
        let plan = Plan::of(STATIONS, 4).seed(seed).link(Link::between_ms(1, 65));
        let mut world = infested(plan, strategy, 1);
        for role in [Role::Station, Role::Witness, Role::Station] {
            swap(&mut world, role);
        }
        world
    });
}

/// Nominations go to the tellers alone, so with no honest one there is nobody to keep them from.
#[test]
fn four_lying_witnesses_get_no_second_successor_on_a_timely_network() {
    demand_one_successor(4, &ATTACKS[1..]);
}

#[test]
fn three_lying_witnesses_get_no_second_successor_on_a_timely_network() {
    demand_one_successor(3, &ATTACKS);
}

fn demand_one_successor(lying_witnesses: usize, attacks: &[&'static str]) {
    let hoards = ["successors_hidden", "elections_hidden", "old_permits_revealed"];
    demand(&[attacks, &hoards].concat(), |strategy, seed| {
        let mut world = infested(Plan::of(STATIONS, 4).seed(seed), strategy, lying_witnesses);
        let first = world.epoch();
        for outgoing in STATIONS - 3..STATIONS {
            let incoming = recruit(&mut world, Role::Station);
            world.swap(outgoing, incoming, 2 * OBSTRUCTED_MS);
        }
        // The judge would excuse an epoch whose incoming station waits for a hidden signature.
        assert!((first..world.epoch()).all(|epoch| world.readings(epoch).len() <= 1));
        let permitted = &world.history.permitted;
        let is_unrivalled = |a: &Motion| {
            permitted.iter().all(|b| a.generation != b.generation || a.claim == b.claim)
        };
        assert!(world.generation() > 1 && permitted.iter().all(is_unrivalled));
        world
    });
}

#[test]
#[ignore = "takes minutes"]
fn fourteen_liars_rig_polls_on_cellular_links() {
    std::thread::scope(|scope| {
        let reaches = [(4, 1), (4, 1), (0, 0), (0, 0)];
        let gangs =
            [Strategy::Selective, Strategy::LateReveal].map(|it| reaches.map(|reach| (it, reach)));
        for ((strategy, (witnesses, lying)), seed) in gangs.into_iter().flatten().zip(0..) {
            scope.spawn(move || {
                let plan = Plan::of(30, witnesses).seed(seed).link(Link::CELLULAR);
                let mut world = infested(plan, strategy, lying);
                (0..4).for_each(|_| swap(&mut world, Role::Station));
                println!("{:?}", ATTACKS.map(|attack| world.attacks(attack)));
                world.assert_promises_kept();
            });
        }
    });
}
