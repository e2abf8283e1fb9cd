//! Witnesses that start on the marks of formats 3 to 5 (C5).

use basin_adversary::sim::{Disk, NodeId, Plan, World};
use basin_protocol::consensus::Message::Precommit;
use basin_protocol::consensus::Span;
use basin_protocol::machine::Label;
use basin_protocol::statement::encode;
use basin_protocol::wire::{Message, ToWitness};
use basin_reading::Epoch;

const FIRST: NodeId = 5;

/// How many saves, the epoch and slot that its locks have reached, and the same at its last loss.
fn extents(world: &World) -> [u64; 5] {
    [world.now_ms() + 1, world.epoch() + 1, world.history.records.len() as u64, 0, 0]
}

fn write(world: &mut World, id: NodeId, mark: Vec<u8>) {
    let node = world.node_mut(id);
    node.disk.values.insert(Label(Label::MARK.into()), mark.clone().into());
    node.pinned_mark = Some(mark);
}

pub fn write_a_mark_without_rounds(world: &mut World, id: NodeId) {
    write(world, id, encode(&extents(world)));
}

/// The last witness is down. The others lock a level and hear no precommit. The first then restarts on
/// what `upgrade` leaves it. Returns that level's epoch, and the last that has ended.
fn restart_after(upgrade: impl FnOnce(&mut World, Epoch)) -> (World, Epoch, Epoch) {
    let mut world = World::signing(Plan::of(5, 4));
    world.crash(8);
    let epoch = world.run_epochs(2).end;
    world.lose(|_, it| matches!(it, Message::ToWitness(ToWitness::Epochs(Precommit(..)))));
    world.run_for_ms(3000);
    world.crash(FIRST);
    world.heal_network();
    upgrade(&mut world, epoch);
    world.start(FIRST);
    let last = world.run_epochs(8).end - 1;
    (world, epoch, last)
}

/// Whether it votes for that level again.
fn votes_after(upgrade: impl FnOnce(&mut World, Epoch)) -> bool {
    let (mut world, epoch, last) = restart_after(upgrade);
    let votes = world.level_mm(epoch).is_some();
    assert_eq!(world.warns(FIRST, "has forgotten its votes on epoch"), !votes);
    assert_eq!(world.level_mm(last).is_some(), votes, "later levels wait for it");
    world.start(8);
    let last = world.run_epochs(4).end - 1;
    assert!([epoch, last].iter().all(|it| world.level_mm(*it).is_some()));
    votes
}

/// Leaves an empty disk, and a mark of format 5 that names a lock of this round.
fn lose_a_lock_of(round: u64) -> impl FnOnce(&mut World, Epoch) {
    move |world, epoch| {
        write(world, FIRST, encode(&(extents(world), 0_u64, vec![(Span::one(epoch), round)])));
        world.node_mut(FIRST).disk = Disk::default();
    }
}

#[test]
fn c5_a_mark_without_rounds_still_says_how_far_the_locks_had_reached() {
    assert!(votes_after(|world, _| write_a_mark_without_rounds(world, FIRST)));
    assert!(!votes_after(|world, _| {
        write_a_mark_without_rounds(world, FIRST);
        world.node_mut(FIRST).disk = Disk::default();
    }));
}

#[test]
fn c5_a_mark_of_format_5_still_says_which_lock_makes_up_for_a_lost_one() {
    let votes = [0, 1, u64::MAX].map(|round| votes_after(lose_a_lock_of(round)));
    assert_eq!(votes, [true, false, false]);
}

/// It may have helped the dead witness and a liar to settle `missed`, so the epoch stays open.
#[test]
#[should_panic(expected = "readings wait too")]
fn known_issue_a_lost_lock_of_an_unknown_round_holds_up_no_later_level() {
    let (world, _, last) = restart_after(lose_a_lock_of(u64::MAX));
    assert!(world.warns(FIRST, "has forgotten its votes on epoch"), "the operator is not told");
    assert!(world.level_mm(last).is_some(), "readings wait too");
}

#[test]
fn c5_a_disk_from_before_there_were_marks_is_not_taken_for_a_reinstalled_one() {
    assert!(votes_after(|world, _| {
        world.node_mut(FIRST).disk.values.remove(&Label(Label::MARK.into()));
        world.node_mut(FIRST).pinned_mark = None;
    }));
}

#[test]
fn c5_a_mark_that_was_lost_under_format_5_stays_lost() {
    assert!(!votes_after(|world, epoch| {
        write_a_mark_without_rounds(world, FIRST);
        let values = &mut world.node_mut(FIRST).disk.values;
        values.insert(Label("lost-disk".into()), encode(&(epoch + 1)).into());
    }));
}
