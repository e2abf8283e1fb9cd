//! The known issues (docs/known-issues.md) in which the signed level is wrong, or is not signed.
//! The reaches have ten stations, so four may lie and six sign. `in_range.rs` shows why most are forced.
#![cfg(test)]

use std::collections::BTreeSet;
use std::ops::Range;

use basin_adversary::sim::{NodeId, Plan, River, World};
use basin_protocol::wire::Message;
use basin_reading::{Epoch, Outcome, Reported};

const STATIONS: usize = 10;
const LIARS: Range<NodeId> = 6..STATIONS;
const STILL: River = River { noise_mm: 0, ..River::CALM };
const TRUE_MM: i32 = STILL.base_mm;
const TOLERANCE_MM: i32 = 500;
const LIES_MM: [i32; 2] = [TRUE_MM - 100, TRUE_MM + 100];

fn signing(witnesses: usize) -> World {
    let mut world = World::signing(Plan { river: STILL, ..Plan::of(STATIONS, witnesses) });
    LIARS.for_each(|id| world.node_mut(id).honest = false);
    world.run_epochs(2);
    world
}

fn show(world: &mut World, ids: Range<NodeId>, level_mm: i32) {
    ids.for_each(|id| world.set_gauge(id, move |_| Some(level_mm)));
}

/// A dam moves its last level into the bracket, so a true level must stay as it is.
#[track_caller]
fn assert_that_no_gate_moves(world: &World, epoch: Epoch, last_mm: i32) {
    let served = world.history.epochs[&epoch].served_reports.clone();
    let bracket = Reported::of(served, world.roster().quorum(), 0).and_then(Reported::bracket);
    assert_eq!(bracket.expect("a dam has no bracket").nearest_mm(last_mm), last_mm);
}

/// The liars read so much too high while three honest radios stall.
fn level_beside_a_stall(lie_mm: i32, stall_ms: u64) -> i32 {
    let mut world = signing(5);
    show(&mut world, LIARS, TRUE_MM + lie_mm);
    let last = world.run_epochs(1).start;
    assert_eq!(world.level_mm(last), Some(TRUE_MM));
    world.stall(&[0, 1, 2], world.now_ms()..world.now_ms() + stall_ms);
    let epoch = world.run_epochs(1).start;
    assert_that_no_gate_moves(&world, epoch, TRUE_MM);
    world.level_mm(epoch).expect("the epoch is not signed")
}

#[test]
#[should_panic(expected = "the liars have set the level")]
fn known_issue_lies_beside_radios_that_are_4_s_late_move_no_level() {
    assert_eq!(level_beside_a_stall(400, 3800), TRUE_MM);
    assert_eq!(level_beside_a_stall(400, 4200), TRUE_MM, "the liars have set the level");
}

#[test]
#[should_panic(expected = "the liars have set the level")]
fn known_issue_lies_of_under_100_mm_beside_slow_radios_move_no_level() {
    assert_eq!(level_beside_a_stall(90, 1500), TRUE_MM);
    assert_eq!(level_beside_a_stall(90, 2500), TRUE_MM, "the liars have set the level");
}

#[test]
#[should_panic(expected = "the liars have set the level")]
fn known_issue_lies_beside_dead_stations_move_no_level() {
    let mut world = signing(5);
    show(&mut world, LIARS, TRUE_MM + 400);
    (0..3).for_each(|id| world.crash(id));
    let epoch = world.run_epochs(1).start;
    assert_that_no_gate_moves(&world, epoch, TRUE_MM);
    assert!(world.level_mm(epoch).is_none_or(|mm| mm == TRUE_MM), "the liars have set the level");
}

/// Two honest stations are left. The four liars tell the truth, and sign with them.
#[test]
#[should_panic(expected = "the epoch is signed")]
fn known_issue_an_epoch_with_too_few_honest_stations_is_missed() {
    let mut world = signing(5);
    (0..4).for_each(|id| world.crash(id));
    let epoch = world.run_epochs(3).start;
    assert_that_no_gate_moves(&world, epoch, TRUE_MM);
    assert_eq!(world.node(4).outcome(epoch), Some(Outcome::Missed), "the epoch is signed");
}

/// The six honest gauges are 300 mm apart from one to the next.
#[test]
#[should_panic(expected = "the epoch is missed")]
fn known_issue_silent_liars_block_no_epoch_while_gauges_are_far_apart() {
    let mut world = signing(5);
    (0..LIARS.start).for_each(|id| world.shift_gauge(id, 300 * id as i32));
    show(&mut world, LIARS, TRUE_MM + 750);
    let last = world.run_epochs(1).start;
    assert!(world.level_mm(last).is_some());
    LIARS.for_each(|id| world.crash(id));
    let epoch = world.run_epochs(3).start;
    assert_that_no_gate_moves(&world, epoch, TRUE_MM + 750);
    assert!(world.level_mm(epoch).is_some(), "the epoch is missed");
}

/// The liars say nothing but the time. Returns the epoch that has just begun.
fn gag(world: &mut World, witnesses: &[NodeId]) -> Epoch {
    witnesses.iter().for_each(|id| world.node_mut(*id).honest = false);
    let liars = Vec::from_iter(LIARS.chain(witnesses.iter().copied()));
    world.lose(move |letter, it| liars.contains(&letter.from) && !matches!(it, Message::Time(_)));
    world.run_for_ms(1);
    world.epoch()
}

/// These witnesses permit each level for two honest stations, by their reports and the liars' alone.
fn levels_signed(world: &mut World, witnesses: &[NodeId], levels_mm: &[i32]) -> BTreeSet<i32> {
    let epoch = gag(world, witnesses);
    let permits = Vec::from_iter((0..).step_by(2).zip(levels_mm).map(|(first, &level_mm)| {
        let truths = [first, first + 1].map(|id| world.forge_report(id, epoch, TRUE_MM));
        let lies = LIARS.map(|id| world.forge_report(id, epoch, level_mm));
        let reports = truths.into_iter().chain(lies).collect();
        (first, world.forge_permit((witnesses, 0), (epoch, level_mm), reports))
    }));
    let asked = permits.iter().flat_map(|(first, it)| [(*first, it), (first + 1, it)]);
    let signed = world.call_to_sign(witnesses[0], &Vec::from_iter(asked));
    world.run_for_ms(4000);
    signed()
}

#[test]
#[should_panic(expected = "the witnesses have set the level")]
fn known_issue_witnesses_that_leave_reports_out_move_no_level() {
    let is_signed =
        |lie_mm| !levels_signed(&mut signing(5), &[10, 11, 12, 13], &[TRUE_MM + lie_mm]).is_empty();
    assert!(!is_signed(TOLERANCE_MM + 1));
    assert!(!is_signed(TOLERANCE_MM), "the witnesses have set the level");
}

/// `basin init` only warns of such a reach. Two honest shares and the liars' four make a signature.
#[test]
#[should_panic(expected = "two levels are signed")]
fn known_issue_a_reach_with_a_single_witness_signs_no_second_level() {
    let signed = |witnesses| levels_signed(&mut signing(witnesses), &[10], &LIES_MM).len();
    assert_eq!(signed(5), 0);
    assert!(signed(1) <= 1, "two levels are signed");
}
