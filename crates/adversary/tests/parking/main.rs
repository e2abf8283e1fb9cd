//! A parked reach is silent and loses nothing, and one witness parks nothing at the others (L2, L3).
#![cfg(test)]

mod last_records;
mod restarts;
mod waking;

use std::ops::Range;
use std::rc::Rc;

use basin_adversary::liar::Strategy;
use basin_adversary::sim::{Disk, NodeId, Plan, Role, World};
use basin_protocol::signing::Topic;
use basin_protocol::wire::{Message, ToWitness, Woken};
use basin_reading::{Epoch, Outcome};

/// Of seven stations, three may lie.
fn calm_world() -> (World, Vec<NodeId>) {
    let mut world = World::signing(Plan::of(7, 5));
    set_gauges(&mut world, 0..7, 1000);
    world.run_epochs(30);
    let witnesses = world.ids(Role::Witness);
    (world, witnesses)
}

fn set_gauges(world: &mut World, stations: Range<NodeId>, level_mm: i32) {
    stations.for_each(|id| world.set_gauge(id, move |_| Some(level_mm)));
}

/// As a driver does it, just before a tick.
fn park(world: &mut World, witnesses: &[NodeId]) {
    let schedule = world.charter.schedule;
    world.run_to_ms(schedule.deadline_ms(world.epoch()) - schedule.period_ms / 8);
    world.set_parked(witnesses, true);
    world.run_to_ms(schedule.deadline_ms(world.epoch()));
}

/// As a driver does it, ahead of a tick. Returns the first epoch, at its tick.
fn wake(world: &mut World, witnesses: &[NodeId]) -> Epoch {
    let first = wake_ahead(world, witnesses);
    world.run_to_ms(world.charter.schedule.tick_ms(first));
    first
}

fn wake_ahead(world: &mut World, witnesses: &[NodeId]) -> Epoch {
    let (schedule, lead_ms) = (world.charter.schedule, 3 * world.plan.period_ms / 5);
    let first = schedule.epoch_at(world.now_ms() + lead_ms) + 1;
    world.run_to_ms(schedule.tick_ms(first) - lead_ms);
    world.set_parked(witnesses, false);
    first
}

fn is_on_time(world: &World, epoch: Epoch) -> bool {
    world.latency_ms(epoch).is_some_and(|ms| ms < world.plan.period_ms)
}

#[test]
fn l2_a_parked_reach_sends_nothing_and_each_turn_is_on_time_and_closes_the_gap_as_missed() {
    for dead in [0, 1] {
        let (mut world, witnesses) = calm_world();
        let (dead, living) = witnesses.split_at(dead);
        dead.iter().for_each(|id| world.crash(*id));
        world.run_epochs(3);
        for _ in 0..8 {
            park(&mut world, living);
            let (first, alive) = (world.epoch(), living.to_vec());
            let sent = world.tap(move |it, message| alive.contains(&it.to).then_some(message));
            world.run_epochs(17);
            assert_eq!(sent.take(), []);
            let woken = wake(&mut world, living);
            world.run_for_ms(2 * world.plan.period_ms + 1);
            assert!(is_on_time(&world, woken) && is_on_time(&world, woken + 1));
            for (id, epoch) in living.iter().flat_map(|id| (first..woken).map(move |it| (*id, it)))
            {
                assert_eq!(world.node(id).outcome(epoch), Some(Outcome::Missed));
            }
        }
        let unpaged = world.log().and_then(|it| it.first_unpaged()).unwrap();
        assert!(world.epoch() - unpaged < 120, "turns leave no time for pages");
        world.assert_promises_kept();
    }
}

#[test]
fn l2_one_witness_silences_a_station_only_towards_itself() {
    let (mut world, witnesses) = calm_world();
    park(&mut world, &witnesses[..1]);
    let receivers = world.tap(|it, _| (it.from == 0).then_some(it.to));
    let epochs = world.run_epochs(6);
    assert!(epochs.into_iter().all(|it| is_on_time(&world, it)) && !world.outlook(0).is_parked);
    let receivers = receivers.take();
    assert_eq!(
        Vec::from_iter(witnesses.iter().filter(|it| !receivers.contains(it))),
        [&witnesses[0]]
    );
}

/// The notices are false, so the witnesses still make a permit, as three liars could beside two parked ones.
#[test]
fn l2_a_station_gives_no_share_while_too_few_witnesses_serve_to_warn_it() {
    let (mut world, witnesses) = calm_world();
    let epoch = world.epoch() + 1;
    let tell = |world: &mut World, is_parked, number| {
        for (witness, station) in
            witnesses[..2].iter().flat_map(|it| (0..7).map(move |id| (*it, id)))
        {
            let woken = Woken { number, first_epoch: 0, clock_ms: world.now_ms(), word: None };
            let notice = if is_parked { Message::Parked { number } } else { Message::Woken(woken) };
            world.inject(witness, station, notice.encode());
        }
    };
    let is_a_share = move |it: &Message| {
        matches!(it, Message::ToWitness(ToWitness::Signing(it))
            if it.topic == Topic::Reading(epoch) && it.share.is_some())
    };
    world.lose(move |_, it| is_a_share(&it));
    world.run_to_ms(world.charter.schedule.tick_ms(epoch) + 1000);
    tell(&mut world, true, 0);
    world.run_for_ms(100);
    world.heal_network();
    world.run_for_ms(2 * world.plan.period_ms);
    assert_eq!(world.level_mm(epoch), None);
    tell(&mut world, false, 1);
    world.run_epochs(3);
    assert_eq!(world.level_mm(epoch), Some(1000));
}

#[test]
fn l2_a_reach_resumes_when_its_witnesses_restart_or_their_notices_are_lost() {
    for restarts in [true, false] {
        let (mut world, witnesses) = calm_world();
        park(&mut world, &witnesses);
        world.run_epochs(8);
        world.lose(|_, it| matches!(it, Message::Parked { .. } | Message::Woken(_)));
        match restarts {
            true => witnesses.iter().for_each(|id| world.restart(*id)),
            false => _ = wake(&mut world, &witnesses),
        }
        world.run_epochs(1);
        world.heal_network();
        world.run_epochs(1);
        assert!(world.run_epochs(2).all(|it| is_on_time(&world, it)));
        world.assert_promises_kept();
    }
}

#[test]
fn l3_a_flood_shows_in_readings_in_brackets_and_in_a_parked_reach_but_liars_can_claim_none() {
    for scene in ["signing", "unsigned", "parked"] {
        let (mut world, witnesses) = calm_world();
        let is_in_flood = |world: &mut World| {
            for _ in 0..4 {
                world.run_epochs(0);
                world.run_for_ms(world.plan.period_ms / 2);
                world.give_vitals(witnesses[0]);
            }
            world.outlook(witnesses[0]).is_in_flood
        };
        assert!(!is_in_flood(&mut world));
        match scene {
            "unsigned" => witnesses[3..].iter().for_each(|id| world.crash(*id)),
            "parked" => park(&mut world, &witnesses),
            _ => {}
        }
        for lie_mm in [-9000, 9000] {
            set_gauges(&mut world, 0..3, lie_mm);
            assert!(!is_in_flood(&mut world), "{scene}");
        }
        set_gauges(&mut world, 0..7, 1300);
        assert!(is_in_flood(&mut world), "{scene}");
    }
}

#[test]
fn l3_a_flood_is_seen_though_the_parked_stations_have_restarted() {
    let (mut world, witnesses) = calm_world();
    park(&mut world, &witnesses);
    set_gauges(&mut world, 0..7, 4000);
    (0..7).for_each(|id| world.restart(id));
    world.run_epochs(6);
    assert!(world.outlook(0).is_parked);
    assert!(world.outlook(witnesses[0]).is_in_flood, "the flood is not seen");
}

#[test]
fn l2_no_witness_is_called_absent_for_having_parked_the_reach() {
    let (mut world, witnesses) = calm_world();
    park(&mut world, &witnesses[..2]);
    world.run_epochs(12);
    assert!(!witnesses.iter().any(|id| world.warns(*id, "Start those witnesses")));
    wake(&mut world, &witnesses[..2]);
    world.run_epochs(2);
    witnesses[..2].iter().for_each(|id| world.crash(*id));
    world.run_epochs(12);
    assert!(world.warns(witnesses[2], "Start those witnesses"));
}

/// Two liars may stop a reach. Nothing that they have done meanwhile may outlast the replacement of one.
#[test]
fn l2_a_reach_goes_on_after_two_lying_witnesses_a_partition_and_parking() {
    let mut world = World::signing(Plan::of(7, 5));
    let witnesses = world.ids(Role::Witness);
    let (liars, honest) = witnesses.split_at(2);
    world.form_gang(&[&[4, 5, 6][..], liars].concat(), Strategy::Equivocate);
    for turn in 0..3 {
        let far = [2, 3, honest[(turn + 1) % 3], honest[(turn + 2) % 3]];
        world.partition(&[0, 1, honest[turn]], &far);
        park(&mut world, honest);
        world.restart(honest[turn]);
        world.run_epochs(2);
        world.heal_network();
        wake(&mut world, honest);
        world.run_epochs(1);
    }
    world.corrupt(liars[0], Rc::new(|it| Box::new(basin_protocol::Node::new(it))));
    world.run_epochs(4);
    assert!(world.run_epochs(3).all(|it| is_on_time(&world, it)));
}

#[test]
fn l3_a_witness_that_restarts_after_a_crest_holds_the_flood_as_long_as_the_others() {
    for is_away_for_the_crest in [false, true] {
        let (mut world, witnesses) = calm_world();
        let floods_after = |world: &mut World, epochs, watching: &[NodeId]| {
            for _ in 0..epochs {
                world.run_to_ms(world.charter.schedule.deadline_ms(world.epoch()));
                world.run_for_ms(world.plan.period_ms / 2);
                watching.iter().for_each(|id| world.give_vitals(*id));
            }
            Vec::from_iter(watching.iter().map(|id| world.outlook(*id).is_in_flood))
        };
        let pair = &witnesses[..2];
        assert_eq!(floods_after(&mut world, 2, pair), [false; 2]);
        let present = &pair[usize::from(is_away_for_the_crest)..];
        if is_away_for_the_crest {
            world.crash(pair[0]);
        }
        for level_mm in [1300, 1000] {
            set_gauges(&mut world, 0..7, level_mm);
            assert!(!floods_after(&mut world, 4, present).contains(&false));
        }
        world.restart(pair[0]);
        assert_eq!(floods_after(&mut world, 2, pair), [true; 2], "{is_away_for_the_crest}");
        for _ in 0..24 {
            let floods = floods_after(&mut world, 1, pair);
            assert_eq!(floods[0], floods[1]);
        }
        assert_eq!(floods_after(&mut world, 1, pair), [false; 2]);
    }
}

#[test]
fn l3_a_witness_that_was_emptied_in_a_flood_goes_on_seeing_it_while_it_serves_the_reach() {
    let (mut world, witnesses) = calm_world();
    set_gauges(&mut world, 0..7, 4000);
    world.run_epochs(4);
    world.restart_on(witnesses[0], Disk::default());
    world.run_epochs(4);
    park(&mut world, &witnesses[..1]);
    world.run_epochs(2);
    wake(&mut world, &witnesses[..1]);
    for epoch in 0..60 {
        world.run_for_ms(world.plan.period_ms);
        world.give_vitals(witnesses[0]);
        assert!(world.outlook(witnesses[0]).is_in_flood, "the flood lapses after {epoch} epochs");
    }
}

#[test]
#[should_panic(expected = "its dams have no bracket")]
fn known_issue_a_parked_reach_gives_its_dams_a_bracket_between_its_turns() {
    let (mut world, witnesses) = calm_world();
    park(&mut world, &witnesses);
    let parked = world.run_epochs(6);
    let turn = wake(&mut world, &witnesses);
    world.run_epochs(1);
    let has_a_bracket =
        |epoch| world.history.epochs.get(&epoch).is_some_and(|it| it.served_reports.len() >= 4);
    assert!(has_a_bracket(turn));
    assert!(parked.into_iter().all(has_a_bracket), "its dams have no bracket");
}
