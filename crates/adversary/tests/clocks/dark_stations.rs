//! While too few stations are up, epochs are owed the mark `missed`, though nobody tells the time (T2).

use basin_adversary::sim::{Fate, NodeId, Plan, Role, World};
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

/// All that four of seven stations send is so late, for so many epochs. Returns those stations.
fn queue_the_uplinks(world: &mut World, delay_ms: u64, epochs: u64) -> [NodeId; 4] {
    let slow = [0, 1, 2, 3];
    world.run_epochs(2);
    world.intercept(move |it| match slow.contains(&it.from) {
        true => Fate::DelayMs(delay_ms),
        false => Fate::Pass,
    });
    world.run_epochs(epochs);
    slow
}

#[test]
fn t2_stations_whose_last_positions_have_waited_in_a_queue_leave_no_epoch_unknown() {
    for (delay_ms, epochs) in [(5500, 4), (7000, 4), (20_000, 8), (7000, 150)] {
        let mut world = World::signing(Plan::of(7, 5));
        let slow = queue_the_uplinks(&mut world, delay_ms, epochs);
        assert_epochs_are_marked(&mut world);
        slow.into_iter().for_each(|id| world.crash(id));
        world.run_epochs(6);
        assert_epochs_are_marked(&mut world);
    }
}

#[test]
fn t2_nor_do_they_if_the_witnesses_have_had_only_such_positions_since_a_restart() {
    let mut world = World::signing(Plan::of(7, 5));
    let slow = queue_the_uplinks(&mut world, 7000, 4);
    world.ids(Role::Witness).into_iter().for_each(|id| world.restart(id));
    world.run_epochs(6);
    slow.into_iter().for_each(|id| world.crash(id));
    world.run_epochs(3);
    assert_epochs_are_marked(&mut world);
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

/// Whether every witness has marked these epochs missed before the stations are back, as all must after.
fn marks_in_the_dark(mut world: World) -> bool {
    world.run_epochs(GRACE_EPOCHS);
    let dark = world.run_epochs(6);
    world.run_for_ms(1000);
    let says_missed = |world: &World, id| {
        dark.clone().all(|epoch| world.node(id).outcome(epoch) == Some(Outcome::Missed))
    };
    let is_marked = world.ids(Role::Witness).into_iter().all(|id| says_missed(&world, id));
    world.heal();
    world.run_for_ms(30_000);
    assert!((0..world.nodes().len()).all(|id| says_missed(&world, id)));
    is_marked
}

#[test]
fn t2_witnesses_that_all_restart_in_the_dark_go_on_marking_the_epochs() {
    let mut world = World::signing(Plan::of(5, 4));
    restart_the_witnesses_in_the_dark(&mut world);
    world.run_epochs(50);
    world.ids(Role::Witness).into_iter().for_each(|id| world.restart(id));
    assert!(marks_in_the_dark(world));
}

#[test]
fn t2_witnesses_that_all_restart_in_the_dark_on_fast_clocks_mark_nothing() {
    let mut world = World::signing(Plan::of(5, 4));
    restart_the_witnesses_in_the_dark(&mut world);
    let witnesses = world.ids(Role::Witness);
    witnesses.iter().for_each(|&id| world.crash(id));
    crate::fast_witnesses::set_ahead(&mut world, &witnesses, 2);
    witnesses.iter().for_each(|&id| world.start(id));
    let dark = world.run_epochs(8);
    assert!(dark.into_iter().all(|epoch| world.node(witnesses[0]).outcome(epoch).is_none()));
}

/// A reboot voids the saved time. Witnesses that start a year ahead, and hear only liars, see just the same.
#[test]
#[should_panic(expected = "the epochs are unknown")]
fn known_issue_witnesses_that_all_reboot_in_the_dark_go_on_marking_the_epochs() {
    let mut world = World::signing(Plan::of(5, 4));
    restart_the_witnesses_in_the_dark(&mut world);
    for id in world.ids(Role::Witness) {
        let mut disk = world.node(id).disk.clone();
        disk.values.retain(|label, _| label.0 != "stations-time");
        world.restart_on(id, disk);
    }
    assert!(marks_in_the_dark(world), "the epochs are unknown");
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
