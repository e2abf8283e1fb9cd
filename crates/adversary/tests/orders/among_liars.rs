//! One list among liars of each strategy, with no operator to sign another (O3).

use basin_adversary::liar::Strategy;
use basin_adversary::sim::{Link, Plan};

use super::*;

/// An honest station, a lying one and an honest witness are replaced. Returns what went wrong.
fn a_days_orders_among(strategy: Strategy, stations: usize, seed: u64) -> Option<String> {
    let mut world = World::signing(Plan::of(stations, 4).link(Link::CELLULAR).seed(seed));
    let liars = Vec::from_iter((0..world.roster().quorum().max_faulty()).chain([stations]));
    world.form_gang(&liars, strategy);
    world.run_epochs(3);
    let leaver = Change::RemoveWitness(world.node(stations + 1).member.key);
    let changes =
        [swap(&mut world, stations - 1), swap(&mut world, 0), add_witness(&mut world), leaver];
    let mut steps = Step::sequence(world.roster(), changes);
    steps[1].conditions.is_guarded = true;
    let (first, began_ms) = (world.epoch(), world.now_ms());
    send(&mut world, steps);
    let is_done = |it: &World| {
        let is_dealt = |id| it.node(id).disk.vault().shares().next().is_some();
        it.roster_at(it.epoch()).generation == 4 && is_dealt(stations + 4) && is_dealt(stations + 5)
    };
    while !is_done(&world) && world.now_ms() < began_ms + 3 * MINUTE_MS {
        world.run_for_ms(1000);
    }
    let (is_in_time, steps) = (is_done(&world), world.steps());
    println!("{strategy}, seed {seed}: {} ms", world.now_ms() - began_ms);
    let end = world.run_epochs(3).end;
    let (missed, breaches) = (world.latencies(first..end).missed, world.end_without_liars());
    (!is_in_time || missed > 0 || !breaches.is_empty())
        .then(|| format!("{strategy}, seed {seed}: {missed} missed, {steps:?}, {breaches:?}"))
}

fn among_every_strategy(stations: usize) {
    let runs = Strategy::ALL.into_iter().zip(0..);
    let failures = runs.filter_map(|(it, seed)| a_days_orders_among(it, stations, seed));
    assert_eq!(Vec::from_iter(failures), [""; 0]);
}

#[test]
fn o3_three_swaps_of_one_list_miss_no_epoch_among_liars_of_every_strategy() {
    among_every_strategy(8);
}

#[test]
#[ignore = "slow: 14 reaches of 30 stations"]
fn o3_three_swaps_of_one_list_miss_no_epoch_among_fourteen_liars_of_every_strategy() {
    among_every_strategy(30);
}
