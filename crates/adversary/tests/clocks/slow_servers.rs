//! A node whose clock is behind is told so, that its server may deny no reading (T4).

use basin_adversary::sim::{NodeId, Plan, Role, World};

const BEHIND_MS: u64 = 2000;

fn behind_ms(world: &World, id: NodeId) -> u64 {
    world.node(id).status().expect("it is up").behind_ms
}

#[track_caller]
fn assert_is_told(world: &mut World, id: NodeId) {
    world.set_clock(id, -(BEHIND_MS as i64));
    world.run_epochs(3);
    let (told_ms, delta_ms) = (behind_ms(world, id), world.roster().delta_ms());
    assert!(told_ms.abs_diff(BEHIND_MS) <= delta_ms, "it is told {told_ms} ms");
    world.set_clock(id, 0);
    world.run_epochs(1);
    assert!(behind_ms(world, id) <= delta_ms);
}

#[test]
fn t4_a_station_or_a_witness_whose_clock_is_behind_is_told_beside_a_dead_witness() {
    let mut world = World::signing(Plan::of(5, 4));
    let witnesses = world.ids(Role::Witness);
    world.crash(witnesses[0]);
    assert_is_told(&mut world, 0);
    assert_is_told(&mut world, witnesses[1]);
}

#[test]
fn t4_so_is_an_only_witness() {
    let mut world = World::signing(Plan::of(5, 1));
    let witness = world.ids(Role::Witness)[0];
    assert_is_told(&mut world, witness);
}

#[test]
fn t4_so_is_a_station_that_has_left() {
    let mut world = World::signing(Plan::of(5, 4));
    // So the old shares are not erased, and the leaver keeps its identity.
    world.crash(1);
    let incoming = world.add_node(Role::Station);
    world.swap(0, incoming, 60_000).expect("it is swapped");
    world.run_epochs(4);
    assert_is_told(&mut world, 0);
}

#[test]
fn t4_two_fast_witnesses_and_too_few_stations_tell_nobody_that_it_is_later() {
    let mut world = World::signing(Plan::of(5, 4));
    let witnesses = world.ids(Role::Witness);
    [0, 1, witnesses[0], witnesses[2]].into_iter().for_each(|id| world.set_clock(id, 3000));
    world.run_epochs(3);
    for id in [2, witnesses[1]] {
        assert!(behind_ms(&world, id) <= world.roster().delta_ms());
    }
}

#[test]
fn t4_witnesses_that_were_fast_in_turn_tell_nobody_that_it_is_later() {
    let mut world = World::signing(Plan::of(5, 4));
    for witness in world.ids(Role::Witness).split_off(1) {
        world.set_clock(witness, 4000);
        world.run_epochs(2);
        world.set_clock(witness, 0);
    }
    for _ in 0..3 {
        let told_ms = behind_ms(&world, 0);
        assert!(told_ms <= world.roster().delta_ms(), "it is told {told_ms} ms");
        world.run_epochs(1);
    }
}
