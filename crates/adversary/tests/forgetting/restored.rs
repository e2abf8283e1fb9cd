//! Nodes whose files all come back from a backup, their marks too.

use super::*;

#[test]
fn c5_witnesses_and_signers_that_are_restored_deny_no_reading() {
    let (mut world, epoch) = signers_on_old_disks(Loss::Restored);
    world.run_epochs(4);
    (0..2).chain(10..14).for_each(|id| world.restart(id));
    let last = world.run_epochs(Page::EPOCHS + 6).end - 1;
    assert_eq!(deniers(&world, epoch), [0; 0], "they call a signed epoch missed");
    assert!(world.level_mm(last).is_some());
    world.heal();
    world.run_epochs(12);
    assert!(world.node(6).disk.page(epoch).is_some_and(|it| it.page.has_reading(epoch)));
}

#[test]
fn c5_two_witnesses_that_are_restored_do_not_fork_the_log() {
    let (mut world, hidden) = result_hidden(Loss::Restored);
    (4..12).for_each(|id| world.restart(id));
    let last = world.run_epochs(12).end - 1;
    assert_eq!(world.history.fork, None, "the log has forked");
    assert!(world.level_mm(last).is_some() && world.warns(10, "until w3 answers"));
    world.heal();
    world.run_epochs(12);
    assert_eq!((world.history.fork, world.sharings()), (None, &[hidden][..]));
}

/// So many witnesses move to other machines with their files, and lose nothing.
fn moved(world: &mut World, witnesses: usize) {
    for id in 5..5 + witnesses {
        world.crash(id);
        world.restart_after(id, Loss::Restored, world.node(id).disk.clone());
    }
}

fn makes_a_page(world: &mut World) -> bool {
    let first = world.run_epochs(Page::EPOCHS + 6).start;
    world.node(0).disk.page(first).is_some()
}

#[test]
fn c5_a_witness_that_has_moved_waits_for_no_dead_one_if_two_have_kept_running() {
    let mut world = World::signing(Plan::of(5, 4));
    assert!(makes_a_page(&mut world));
    world.crash(8);
    moved(&mut world, 1);
    assert!(makes_a_page(&mut world));
}

#[test]
fn c5_witnesses_that_have_moved_wait_until_all_have_answered_once_or_they_are_vouched_for() {
    let mut world = World::signing(Plan::of(5, 4));
    moved(&mut world, 4);
    world.run_epochs(3);
    world.crash(8);
    (5..8).for_each(|id| world.restart(id));
    assert!(makes_a_page(&mut world));
    moved(&mut world, 2);
    assert!(!makes_a_page(&mut world));
    (5..7).for_each(|id| world.vouch_for(id));
    assert!(makes_a_page(&mut world));
}
