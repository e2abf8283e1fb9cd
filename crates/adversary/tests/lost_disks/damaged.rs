//! Nobody lies. Two witnesses cannot read a reading that they have signed, and its other holders are off (C5).

use std::collections::BTreeSet;

use basin_adversary::sim::{Disk, NodeId, Plan, Role, World};
use basin_protocol::consensus::Span;
use basin_protocol::restart::mark;
use basin_protocol::wire::Message;
use basin_reading::Epoch;

use super::assert_none_is_denied;
use super::old_marks::write_a_mark_without_rounds;

/// One witness and two stations are down while an epoch is signed. Then they are back, the third station
/// is put back whole, and the other holders are off, but for two witnesses. `harm` strikes those two first.
fn assert_the_reading_stands(
    meanwhile: impl Fn(&mut World, NodeId),
    harm: impl Fn(&mut World, NodeId, Epoch),
) {
    let mut world = World::signing(Plan::of(5, 4));
    let [first, second, holder, absent] = world.ids(Role::Witness)[..] else { unreachable!() };
    [absent, 3, 4].into_iter().for_each(|id| world.crash(id));
    let epoch = world.run_epochs(6).start + 3;
    assert!(world.level_mm(epoch).is_some());
    meanwhile(&mut world, holder);
    [holder, 0, 1, 2].into_iter().for_each(|id| world.crash(id));
    world.partition(&[first], &[second]);
    [first, second].into_iter().for_each(|id| harm(&mut world, id, epoch));
    world.heal_network();
    world.node_mut(2).pinned_mark = Some(mark::blank());
    world.restart_on(2, Disk::default());
    [absent, 3, 4].into_iter().for_each(|id| world.start(id));
    let later = world.run_epochs(12).end - 2;
    assert_none_is_denied(&world, epoch..epoch + 1);
    assert!(world.node(absent).outcome(later).is_some(), "later epochs wait too");
    world.heal();
    world.run_epochs(6);
    let signed = world.nodes().iter().map(|it| it.outcome(epoch)?.level_mm());
    assert!(signed.into_iter().all(|it| it.is_some()), "the reading is not returned");
}

fn restart_without(world: &mut World, id: NodeId, epoch: Epoch) {
    world.crash(id);
    // A lock that a crash has brought back would save it.
    let mut disk = world.node(id).disk.clone();
    disk.values.retain(|label, _| !label.0.starts_with("lock-") && !label.0.starts_with("permit-"));
    disk.outcomes.remove(&epoch);
    world.restart_on(id, disk);
}

#[test]
fn c5_damage_that_is_found_while_it_runs_denies_no_reading() {
    assert_the_reading_stands(|_, _| {}, World::damage_outcome);
}

#[test]
fn c5_damage_under_runs_that_the_mark_has_joined_denies_no_reading() {
    let stall = |world: &mut World, id| {
        for _ in 0..8 {
            world.pause(id);
            world.run_epochs(2);
            world.resume(id);
            world.run_epochs(3);
        }
    };
    assert_the_reading_stands(stall, restart_without);
}

#[test]
fn c5_damage_under_a_mark_without_rounds_denies_no_reading() {
    assert_the_reading_stands(
        |_, _| {},
        |world, id, epoch| {
            world.crash(id);
            write_a_mark_without_rounds(world, id);
            restart_without(world, id, epoch);
        },
    );
}

#[test]
fn c5_damage_at_one_witness_beside_a_dead_one_is_mended_and_costs_no_reading() {
    let mut world = World::signing(Plan::of(5, 4));
    let [damaged, _, _, down] = world.ids(Role::Witness)[..] else { unreachable!() };
    world.crash(down);
    let epoch = world.run_epochs(6).start + 3;
    world.damage_outcome(damaged, epoch);
    assert!(world.run_epochs(6).all(|it| world.level_mm(it).is_some()));
    assert_eq!(world.node(damaged).outcome(epoch).unwrap().level_mm(), world.level_mm(epoch));
}

#[test]
fn c5_a_station_that_finds_a_reading_damaged_no_longer_says_that_it_remembers_that_epoch() {
    let mut world = World::signing(Plan::of(5, 5));
    let (asker, epoch) = (world.ids(Role::Witness)[0], world.run_epochs(6).start + 3);
    world.damage_outcome(0, epoch);
    world.run_epochs(1);
    world.restart(0);
    let answers = world.tap(move |letter, message| match message {
        Message::Welcome(it) if letter.from < 2 && letter.to == asker => {
            Some((letter.from, it.forgotten.has_any_of(Span::one(epoch))))
        }
        _ => None,
    });
    world.restart(asker);
    assert!(world.run_epochs(6).skip(3).all(|it| world.level_mm(it).is_some()));
    assert_eq!(BTreeSet::from_iter(answers.take()), [(0, true), (1, false)].into());
}

/// A restarted witness then counts the station among those that know of no reading of that epoch.
#[test]
#[should_panic(expected = "it says that it remembers")]
fn known_issue_a_station_knows_of_a_reading_that_was_damaged_while_it_was_off() {
    let mut world = World::signing(Plan::of(5, 5));
    let (asker, epoch) = (world.ids(Role::Witness)[0], world.run_epochs(6).start + 3);
    // It is asked before it can fetch the reading again.
    world.lose(|letter, message| letter.to == 0 && !matches!(message, Message::Hello(_)));
    restart_without(&mut world, 0, epoch);
    let answers = world.tap(move |letter, message| match message {
        Message::Welcome(it) if (letter.from, letter.to) == (0, asker) => {
            Some(it.forgotten.has_any_of(Span::one(epoch)))
        }
        _ => None,
    });
    world.restart(asker);
    assert!(world.run_epochs(6).skip(3).all(|it| world.level_mm(it).is_some()));
    let answers = answers.take();
    assert!(!answers.is_empty());
    assert_eq!(world.node(0).outcome(epoch), None);
    assert!(answers.into_iter().all(|has_forgotten| has_forgotten), "it says that it remembers");
}
