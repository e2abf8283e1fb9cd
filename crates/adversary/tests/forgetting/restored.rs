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
fn c7_a_restored_witness_waits_for_no_dead_one_if_three_have_kept_running() {
    let mut world = World::signing(Plan::of(5, 5));
    let backup = copies(&world, &[5]);
    world.crash(9);
    assert!(makes_a_page(&mut world));
    restore(&mut world, &backup);
    assert!(makes_a_page(&mut world));
}

#[test]
fn c7_restored_witnesses_wait_until_all_have_answered_or_they_are_vouched_for() {
    let mut world = World::signing(Plan::of(5, 5));
    let backup = copies(&world, &[5, 6, 7, 8, 9]);
    assert!(makes_a_page(&mut world));
    restore(&mut world, &backup);
    world.run_epochs(3);
    world.crash(9);
    for id in 5..9 {
        world.restart(id);
        world.run_epochs(3);
    }
    assert!(makes_a_page(&mut world));
    restore(&mut world, &backup[..2]);
    assert!(!makes_a_page(&mut world) && world.level_mm(world.epoch() - 1).is_some());
    let asks = |world: &World, id| world.warns(id, "`basin vouch CONFIG --reach r01 --roster 0`");
    assert_eq!([5, 6, 7].map(|id| asks(&world, id)), [true, true, false]);
    assert!(world.warns(5, "until w5 answers"));
    // The one that is vouched for is the third sure witness for the other.
    world.vouch_for(5);
    assert!(makes_a_page(&mut world) && !asks(&world, 6));
}

/// They save their marks meanwhile, as they mark epochs missed.
#[test]
fn c7_witnesses_stay_unsure_though_they_restart_before_they_hear_of_the_log() {
    let mut world = World::signing(Plan::of(5, 4));
    world.run_epochs(2);
    let backup = copies(&world, &[5, 6, 7]);
    world.crash(8);
    assert!(makes_a_page(&mut world));
    world.isolate(&[5, 6, 7]);
    restore(&mut world, &backup);
    world.run_epochs(6);
    (5..8).for_each(|id| world.restart(id));
    world.heal_network();
    assert!(!makes_a_page(&mut world) && world.warns(5, "until w4 answers"));
    world.start(8);
    assert!(makes_a_page(&mut world));
}

#[test]
fn c7_two_reinstalled_witnesses_of_five_come_back_with_no_keepers_word() {
    let mut world = World::signing(Plan::of(5, 5));
    (5..7).for_each(|id| world.restart_after(id, Loss::Reinstalled, Disk::default()));
    world.run_epochs(4);
    world.crash(9);
    let last = world.run_epochs(3).end - 1;
    assert!(world.level_mm(last).is_some());
    let next = world.generation() + 1;
    world.order_rosters(1);
    assert!(world.run_until(MINUTE_MS, |world| world.generation() == next));
}

/// No record is later than the backup, so this cannot be told from a move beside four dead stations.
#[test]
#[should_panic(expected = "they call a signed epoch missed")]
fn known_issue_witnesses_and_signers_that_are_restored_deny_no_reading() {
    let (mut world, epoch) = signers_on_old_disks(Loss::Snapshot);
    world.run_epochs(4);
    (0..2).chain(10..14).for_each(|id| world.restart(id));
    let last = world.run_epochs(8).end - 1;
    let at_first = deniers(&world, epoch);
    assert!(world.level_mm(last).is_some());
    world.heal();
    world.run_epochs(Page::EPOCHS + 12);
    assert!(world.node(6).disk.page(epoch).is_some_and(|it| it.page.has_reading(epoch)));
    assert_eq!(at_first, [0; 0], "they call a signed epoch missed");
}

/// Every node loses a signed epoch, which none may then deny. Returns whether pages go on.
fn all_lose_a_reading(loss: Loss) -> (World, bool) {
    let mut world = World::signing(Plan::of(5, 4));
    let backup = copies(&world, &Vec::from_iter(0..9));
    let epoch = world.run_epochs(4).start + 1;
    (0..9).for_each(|id| world.crash(id));
    backup.into_iter().for_each(|(id, copy)| world.restart_after(id, loss, copy));
    let has_a_page = makes_a_page(&mut world);
    assert_eq!(deniers(&world, epoch), [0; 0], "they call a signed epoch missed");
    (world, has_a_page)
}

#[test]
fn c5_nodes_that_are_all_emptied_deny_no_reading() {
    all_lose_a_reading(Loss::Emptied);
}

#[test]
fn k8_readings_that_every_node_has_lost_stop_no_page() {
    let (world, has_a_page) = all_lose_a_reading(Loss::PutBack);
    assert!(world.level_mm(world.epoch() - 1).is_some());
    assert!(has_a_page, "pages have stopped");
}
