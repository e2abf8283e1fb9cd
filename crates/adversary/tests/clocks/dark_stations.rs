//! While too few stations are up, epochs are owed the mark `missed`, though nobody tells the time (T2).

use basin_adversary::sim::{NodeId, Plan, Role, World};
use basin_reading::{Epoch, Outcome};

use crate::fast_witnesses::say_the_time;

/// The contract: a node is out for two more epochs after it comes back.
const GRACE_EPOCHS: u64 = 2;

#[track_caller]
fn assert_epochs_are_marked(world: &mut World) {
    let epoch = world.run_epochs(GRACE_EPOCHS + 2).start + GRACE_EPOCHS;
    let witness = world.ids(Role::Witness)[3];
    assert_eq!(world.node(witness).outcome(epoch), Some(Outcome::Missed), "it is not marked");
}

/// The last that they read of the stations' clocks has waited for them, and so is behind.
#[test]
fn t2_witnesses_that_were_paused_as_the_stations_went_dark_mark_the_epochs() {
    for paused in [2, 4] {
        let mut world = World::signing(Plan::of(5, 4));
        let witnesses = world.ids(Role::Witness);
        witnesses[..paused].iter().for_each(|id| world.pause(*id));
        world.run_epochs(2);
        (0..3).for_each(|id| world.crash(id));
        world.run_epochs(2);
        witnesses.iter().for_each(|id| world.resume(*id));
        assert_epochs_are_marked(&mut world);
    }
}

/// The liars say that no time has passed. One more station has lost its clock, and then its power.
#[test]
fn t2_a_station_that_dies_with_its_clock_behind_does_not_help_liars_to_hold_the_time_back() {
    let mut world = World::signing(Plan::of(5, 4));
    world.run_epochs(1);
    say_the_time(&mut world, 0);
    world.run_epochs(1);
    say_the_time(&mut world, 0);
    world.set_clock(2, -60_000);
    world.run_for_ms(1000);
    world.crash(2);
    assert_epochs_are_marked(&mut world);
}

/// Returns the stations that are dark.
fn restart_the_witnesses_in_the_dark(world: &mut World) -> Vec<NodeId> {
    let dark = world.ids(Role::Station).split_off(2);
    dark.iter().for_each(|id| world.crash(*id));
    world.run_epochs(2);
    world.ids(Role::Witness).into_iter().for_each(|id| world.restart(id));
    dark
}

/// A limit (docs/guarantees.md#limits): witnesses that start a year ahead, and hear only liars, see just
/// the same.
#[test]
fn t2_witnesses_that_all_restart_in_the_dark_mark_the_epochs_only_once_the_stations_are_back() {
    let mut world = World::signing(Plan::of(5, 4));
    restart_the_witnesses_in_the_dark(&mut world);
    let dark = world.run_epochs(6);
    let all_say = |world: &World, outcome| {
        world.nodes().iter().all(|node| dark.clone().all(|epoch| node.outcome(epoch) == outcome))
    };
    assert!(all_say(&world, None), "the limit is gone");
    world.heal();
    world.run_for_ms(30_000);
    assert!(all_say(&world, Some(Outcome::Missed)));
}

/// Liars spoil the first answers about the time, and one witness is of no help.
#[test]
fn t2_what_restarted_witnesses_left_unknown_is_marked_once_the_stations_are_back() {
    let mut world = World::signing(Plan::of(5, 4));
    let first = world.epoch();
    let dark = restart_the_witnesses_in_the_dark(&mut world);
    world.run_epochs(200);
    world.crash(world.ids(Role::Witness)[0]);
    say_the_time(&mut world, 1);
    world.run_for_ms(world.plan.period_ms - 100);
    dark.iter().for_each(|id| world.start(*id));
    let (back, back_ms) = (world.epoch(), world.now_ms());
    world.run_to_ms(back_ms + 30_000);
    let owed = back + GRACE_EPOCHS + 1..world.epoch();
    assert_eq!(world.latencies(owed).missed, 0);
    let is_unknown = |epoch: &Epoch| world.node(dark[0]).outcome(*epoch).is_none();
    assert_eq!(Vec::from_iter((first..world.epoch()).filter(is_unknown)), [0; 0]);
}
