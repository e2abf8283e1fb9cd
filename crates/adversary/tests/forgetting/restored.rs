//! Witnesses whose files all come back from a backup, their marks too.

use super::*;

#[test]
fn c5_two_witnesses_that_are_restored_do_not_fork_the_log() {
    let (mut world, hidden) = result_hidden(Loss::Snapshot);
    (4..12).for_each(|id| world.restart(id));
    let last = world.run_epochs(12).end - 1;
    assert_eq!(world.history.fork, None, "the log has forked");
    assert!(world.level_mm(last).is_some() && world.warns(10, "until w3 answers"));
    world.heal();
    world.run_epochs(12);
    assert_eq!((world.history.fork, world.sharings()), (None, &[hidden][..]));
}

fn restore(world: &mut World, backup: &[(NodeId, Disk)]) {
    backup.iter().for_each(|(id, _)| world.crash(*id));
    backup.iter().for_each(|(id, copy)| world.restart_after(*id, Loss::Snapshot, copy.clone()));
}

fn makes_a_page(world: &mut World) -> bool {
    let first = world.run_epochs(Page::EPOCHS + 6).start;
    world.node(0).disk.page(first).is_some()
}

#[test]
fn c5_a_restored_witness_waits_for_no_dead_one_if_two_have_kept_running() {
    let mut world = World::signing(Plan::of(5, 4));
    let backup = copies(&world, &[5]);
    world.crash(8);
    assert!(makes_a_page(&mut world));
    restore(&mut world, &backup);
    assert!(makes_a_page(&mut world));
}

#[test]
fn c5_restored_witnesses_wait_until_all_have_answered_once_or_they_are_vouched_for() {
    let mut world = World::signing(Plan::of(5, 4));
    let backup = copies(&world, &[5, 6, 7, 8]);
    assert!(makes_a_page(&mut world));
    restore(&mut world, &backup);
    world.run_epochs(3);
    world.crash(8);
    (5..8).for_each(|id| world.restart(id));
    assert!(makes_a_page(&mut world));
    // Nor does it hide the restore that they have run a while without hearing of the log.
    world.partition(&[5, 6], &[0, 1, 2, 3, 4, 7]);
    restore(&mut world, &backup[..2]);
    world.run_epochs(3);
    (5..7).for_each(|id| world.restart(id));
    world.heal_network();
    assert!(!makes_a_page(&mut world));
    (5..7).for_each(|id| world.vouch_for(id));
    assert!(makes_a_page(&mut world));
}
