//! A witness restarts while the reach is parked, or misses the stations' word of a flood (L2, L3).

use super::*;

fn flood_a_parked_reach() -> (World, Vec<NodeId>) {
    let (mut world, witnesses) = calm_world();
    park(&mut world, &witnesses);
    world.run_epochs(4);
    set_gauges(&mut world, 0..7, 4000);
    (world, witnesses)
}

#[test]
fn l3_stations_soon_repeat_a_word_of_a_flood_that_is_lost_and_then_rarely() {
    let (mut world, witnesses) = flood_a_parked_reach();
    world.lose(|_, it| it == Message::Rising);
    world.run_epochs(1);
    world.heal_network();
    world.run_epochs(2);
    assert!(witnesses.iter().all(|id| world.outlook(*id).is_in_flood));
    world.run_epochs(12);
    let words = world.tap(|it, message| (it.from == 0 && message == Message::Rising).then_some(()));
    world.run_epochs(36);
    assert_eq!(words.take().len(), 3 * witnesses.len());
}

#[test]
fn l3_a_witness_that_restarts_in_a_parked_flood_is_told_of_it_at_once() {
    let (mut world, witnesses) = flood_a_parked_reach();
    world.run_epochs(16);
    world.restart_on(witnesses[0], Disk::default());
    world.run_epochs(2);
    assert!(world.outlook(witnesses[0]).is_in_flood);
}

#[test]
fn l3_a_witness_that_restarts_holds_a_flood_that_only_brackets_have_shown() {
    let (mut world, witnesses) = calm_world();
    let watch = |world: &mut World, level_mm| {
        set_gauges(world, 0..7, level_mm);
        for _ in 0..3 {
            world.run_to_ms(world.charter.schedule.deadline_ms(world.epoch()));
            world.run_for_ms(world.plan.period_ms / 2);
            world.give_vitals(witnesses[0]);
        }
        world.outlook(witnesses[0]).is_in_flood
    };
    assert!(!watch(&mut world, 1000));
    witnesses[3..].iter().for_each(|id| world.crash(*id));
    assert!(watch(&mut world, 1300) && watch(&mut world, 1000));
    world.restart(witnesses[0]);
    assert!(watch(&mut world, 1000));
    assert!(!(0..7).fold(true, |_, _| watch(&mut world, 1000)));
}

#[test]
fn l2_a_witness_that_restarts_in_a_parked_reach_advises_nothing_and_votes_in_the_next_turn() {
    for restarted in [1, 5] {
        let (mut world, witnesses) = calm_world();
        let (restarted, others) = witnesses.split_at(restarted);
        park(&mut world, &witnesses);
        world.run_epochs(8);
        // The stations notice at their next knock.
        world.partition(restarted, &Vec::from_iter(0..7));
        restarted.iter().for_each(|id| world.restart(*id));
        for half_period in 0..40 {
            world.run_for_ms(world.plan.period_ms / 2);
            if half_period == 7 {
                world.heal_network();
            }
            let warnings = world.node(restarted[0]).status().unwrap().warnings;
            assert!(!world.warns(restarted[0], "`basin "), "{warnings:?}");
        }
        if let Some((dead, living)) = others.split_first() {
            world.crash(*dead);
            let first = wake(&mut world, living);
            world.run_epochs(1);
            assert!(is_on_time(&world, first));
        }
        world.assert_promises_kept();
    }
}

/// `/healthz` waits for this.
#[test]
fn l2_a_witness_that_restarts_in_a_parked_reach_catches_up_before_the_turn() {
    let (mut world, witnesses) = calm_world();
    park(&mut world, &witnesses);
    world.run_epochs(2);
    world.restart(witnesses[0]);
    let has_caught_up = |world: &World| world.node(witnesses[0]).status().unwrap().caught_up;
    world.run_epochs(2);
    assert!(has_caught_up(&world), "it waits for the turn");
    world.run_epochs(10);
    assert_eq!(world.outlook(witnesses[0]).is_on_time, None, "it takes the others for awake");
    wake(&mut world, &witnesses[1..]);
    world.run_epochs(3);
    assert!(has_caught_up(&world));
    world.assert_promises_kept();
}
