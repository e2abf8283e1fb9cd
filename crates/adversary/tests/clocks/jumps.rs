//! One time server steps every clock. Clocks that have jumped do not vouch for each other (T2).

use basin_adversary::sim::{NodeId, Plan, World};
use basin_protocol::machine::Ledger;

use crate::fast_witnesses::{
    GRACE_EPOCHS, HOUR_EPOCHS, YEAR_EPOCHS, assert_no_harm_is_left, set_ahead,
};

const ALL: [NodeId; 9] = [0, 1, 2, 3, 4, 5, 6, 7, 8];

fn jumped(epochs: u64) -> World {
    let mut world = World::signing(Plan::of(5, 4));
    set_ahead(&mut world, &ALL, epochs);
    world.run_epochs(6);
    world
}

fn signs_an_hour_ahead(world: &mut World) -> bool {
    world.run_epochs(GRACE_EPOCHS + 1);
    world.run_epochs(2).all(|it| world.node(0).disk.signed_mm(it + HOUR_EPOCHS).is_some())
}

#[test]
fn t2_every_clock_steps_a_year_ahead_in_any_order() {
    for (order, gap_ms) in [(ALL, 0), (ALL, 7000), (ALL.map(|id| 8 - id), 7000)] {
        let mut world = World::signing(Plan::of(5, 4));
        for id in order {
            set_ahead(&mut world, &[id], YEAR_EPOCHS);
            world.run_for_ms(gap_ms);
        }
        world.run_epochs(6);
        assert_no_harm_is_left(world);
    }
}

/// By then the true time is past the one that the clocks jumped to.
#[test]
fn t2_a_short_jump_ends_when_the_clocks_are_set_back() {
    assert_no_harm_is_left(jumped(3));
}

#[test]
fn t2_a_restart_confirms_no_jump() {
    let mut world = jumped(HOUR_EPOCHS);
    ALL.into_iter().for_each(|id| world.restart(id));
    world.run_epochs(6);
    assert_no_harm_is_left(world);
}

#[test]
fn t2_what_a_station_showed_during_its_jump_does_not_count_once_it_is_set_back() {
    let mut world = jumped(HOUR_EPOCHS);
    set_ahead(&mut world, &ALL[..5], 0);
    world.run_epochs(6);
    assert_no_harm_is_left(world);
}

#[test]
fn t2_the_reach_goes_on_once_a_quorum_of_witnesses_are_told_that_the_jump_was_right() {
    let mut world = jumped(HOUR_EPOCHS);
    (5..7).for_each(|id| world.confirm_clock(id));
    world.run_epochs(4);
    assert_eq!(world.node(5).disk.newest(world.epoch()..=u64::MAX), None);
    world.confirm_clock(7);
    assert!(signs_an_hour_ahead(&mut world));
    ALL.into_iter().for_each(|id| world.restart(id));
    assert!(signs_an_hour_ahead(&mut world), "a restart brings the jump back");
}

#[test]
fn t2_a_start_on_a_later_clock_is_an_outage_and_no_jump() {
    let mut world = World::signing(Plan::of(5, 4));
    ALL.into_iter().for_each(|id| world.crash(id));
    set_ahead(&mut world, &ALL, HOUR_EPOCHS);
    ALL.into_iter().for_each(|id| world.start(id));
    assert!(signs_an_hour_ahead(&mut world));
}

#[test]
fn t2_a_jump_is_seen_before_the_first_outcome_after_a_start() {
    for after_ms in [1000, 16_000] {
        let mut world = World::signing(Plan::of(5, 4));
        world.isolate(&[5, 6]);
        ALL.into_iter().for_each(|id| world.restart(id));
        world.run_for_ms(after_ms);
        set_ahead(&mut world, &ALL, HOUR_EPOCHS);
        world.heal_network();
        world.run_epochs(6);
        assert_no_harm_is_left(world);
    }
}

/// One bad time server looks the same.
#[test]
#[should_panic(expected = "the reach has stopped")]
fn known_issue_the_reach_goes_on_by_itself_after_every_clock_is_rightly_set_ahead() {
    assert!(signs_an_hour_ahead(&mut jumped(HOUR_EPOCHS)), "the reach has stopped");
}
