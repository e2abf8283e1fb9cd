//! Nodes that have lost their disks start with clocks that are wrong, and are set right a little later.

use basin_adversary::sim::{Disk, Loss, NodeId, Plan, Role, World};
use basin_protocol::consensus::Lock;
use basin_protocol::consensus::Message::{Precommit, Prevote};
use basin_protocol::consensus::Span;
use basin_protocol::log::Record;
use basin_protocol::machine::Ledger;
use basin_protocol::statement::load;
use basin_protocol::verdict::Verdict;
use basin_protocol::wire::{Message, ToWitness};
use basin_reading::{Epoch, Outcome, Page};

use super::{copies, deniers, signers_away};

const DAY_MS: i64 = 86_400_000;

fn crash_all(world: &mut World) {
    (0..world.nodes().len()).for_each(|id| world.crash(id));
}

fn start_behind(world: &mut World, ids: &[NodeId], loss: Loss) {
    for &id in ids {
        world.set_clock(id, -DAY_MS);
        world.restart_after(id, loss, Disk::default());
    }
}

/// A reading is signed between two blackouts, well after the last page. Every station keeps its disk.
#[test]
fn c5_a_witness_whose_clock_was_behind_hears_the_rest_of_each_answer() {
    for (emptied, loss) in [(3, Loss::Emptied), (4, Loss::Emptied), (4, Loss::Reinstalled)] {
        let mut world = World::signing(Plan::of(5, 4));
        world.run_epochs(3);
        crash_all(&mut world);
        let back = world.run_epochs(3 * Page::EPOCHS).end;
        let witnesses = world.ids(Role::Witness);
        (0..4).chain(witnesses[..3].iter().copied()).for_each(|id| world.start(id));
        let signed = |world: &World| {
            (back..=world.epoch()).find(|&epoch| world.node(0).disk.signed_mm(epoch).is_some())
        };
        assert!(world.run_until(60_000, |world| signed(world).is_some()));
        let epoch = signed(&world).unwrap();
        crash_all(&mut world);
        world.run_epochs(4 * Page::EPOCHS);

        start_behind(&mut world, &witnesses[..emptied], loss);
        (0..5).chain(witnesses[emptied..].iter().copied()).for_each(|id| world.start(id));
        world.run_epochs(4);
        witnesses.iter().for_each(|&id| world.set_clock(id, 0));
        witnesses.iter().for_each(|&id| world.vouch_for(id));
        world.run_epochs(24);
        assert_eq!(deniers(&world, epoch), [0; 0], "they call a signed epoch missed");
        let has_marks = matches!(loss, Loss::Emptied);
        assert_eq!(world.node(0).disk.page(epoch).is_some(), has_marks, "whether pages go on");
    }
}

/// Three stations of five sign, and the power fails. Two of them stay off.
fn a_reading_and_a_blackout() -> (World, Epoch) {
    let mut world = World::signing(Plan::of(5, 4));
    (3..5).for_each(|id| world.crash(id));
    let epoch = world.run_epochs(3).start + 1;
    assert!(world.level_mm(epoch).is_some());
    crash_all(&mut world);
    (world, epoch)
}

fn assert_it_stands(mut world: World, epoch: Epoch) {
    world.run_epochs(8);
    assert_eq!(deniers(&world, epoch), [0; 0], "they call a signed epoch missed");
    world.heal();
    world.run_epochs(8);
    assert!(world.nodes().iter().all(|node| node.disk.signed_mm(epoch).is_some()));
}

#[test]
fn c5_witnesses_whose_clocks_were_behind_do_not_vouch_for_each_other() {
    for (loss, epochs_apart) in [(Loss::Emptied, 0), (Loss::Reinstalled, 0), (Loss::Reinstalled, 2)]
    {
        let (mut world, epoch) = a_reading_and_a_blackout();
        let witnesses = world.ids(Role::Witness);
        start_behind(&mut world, &witnesses, loss);
        world.restart_on(2, Disk::default());
        (3..5).for_each(|id| world.start(id));
        world.run_epochs(4);
        for id in witnesses {
            world.set_clock(id, 0);
            world.run_epochs(epochs_apart);
        }
        assert_it_stands(world, epoch);
    }
}

/// A third emptied signer has a right clock, so that enough bear out the witnesses'.
#[test]
fn c5_stations_that_are_reinstalled_and_still_slow_do_not_speak_for_an_epoch() {
    let (mut world, epoch) = signers_away(Loss::Reinstalled);
    start_behind(&mut world, &[0, 1], Loss::Reinstalled);
    world.restart_on(2, Disk::default());
    world.run_epochs(8);
    assert_eq!(deniers(&world, epoch), [0; 0], "they call a signed epoch missed");
}

/// The third signer is set right while it is off, so it never sees the step.
fn assert_it_stands_after_a_signers_slow_start(loss: Loss) {
    let (mut world, epoch) = a_reading_and_a_blackout();
    start_behind(&mut world, &[2], loss);
    world.run_epochs(1);
    world.crash(2);
    world.set_clock(2, 0);
    (2..5).for_each(|id| world.start(id));
    for id in world.ids(Role::Witness) {
        world.restart_after(id, Loss::Reinstalled, Disk::default());
    }
    assert_it_stands(world, epoch);
}

#[test]
fn c5_a_station_that_dated_its_loss_by_a_slow_clock_does_not_speak_for_an_epoch() {
    assert_it_stands_after_a_signers_slow_start(Loss::Emptied);
}

#[test]
fn c5_a_station_that_is_reinstalled_by_a_slow_clock_does_not_speak_for_an_epoch() {
    assert_it_stands_after_a_signers_slow_start(Loss::Reinstalled);
}

/// The third signer restarts while it is still slow, and is set right while it runs.
#[test]
fn c5_a_restart_before_the_clock_is_set_does_not_keep_the_early_date() {
    let (mut world, epoch) = a_reading_and_a_blackout();
    start_behind(&mut world, &[2], Loss::Reinstalled);
    world.run_epochs(1);
    world.restart(2);
    (3..5).for_each(|id| world.start(id));
    for id in world.ids(Role::Witness) {
        world.restart_after(id, Loss::Reinstalled, Disk::default());
    }
    world.run_epochs(4);
    world.set_clock(2, 0);
    assert_it_stands(world, epoch);
}

/// What it tells a witness that greets it now.
fn has_forgotten(world: &mut World, id: NodeId, epoch: Epoch) -> bool {
    let answers = world.tap(move |letter, message| match message {
        Message::Welcome(it) if letter.from == id => {
            Some(it.forgotten.has_any_of(Span::one(epoch)))
        }
        _ => None,
    });
    world.restart(8);
    assert!(world.run_until(15_000, |_| !answers.borrow().is_empty()));
    answers.take()[0]
}

/// The reach signs meanwhile, and the station hears of it.
#[test]
fn c5_a_lost_mark_is_dated_once_and_by_no_slow_clock() {
    for behind_ms in [DAY_MS, 15_000] {
        let mut world = World::signing(Plan::of(5, 4));
        let lost = world.run_epochs(6).end - 1;
        world.crash(0);
        world.set_clock(0, -behind_ms);
        world.restart_after(0, Loss::Reinstalled, Disk::default());
        world.run_epochs(8);
        world.crash(0);
        world.set_clock(0, 0);
        world.start(0);
        let kept = world.run_epochs(5).end - 1;
        world.restart(0);
        assert!(has_forgotten(&mut world, 0, lost), "a slow clock's date stands");
        assert!(!has_forgotten(&mut world, 0, kept), "an old loss is made new");
    }
}

/// Epochs are signed while two stations and the last witness are down. After a blackout those three start,
/// and two witnesses and a signer on old or empty disks. Their clocks show a time before those epochs.
#[test]
fn c5_a_clock_that_is_behind_lets_no_witness_vote_where_it_has_lost_a_lock() {
    for loss in [Loss::PutBack, Loss::Emptied] {
        let mut world = World::signing(Plan::of(5, 4));
        [3, 4, 8].into_iter().for_each(|id| world.crash(id));
        let backup = copies(&world, &[2, 5, 6]);
        let epochs = world.run_epochs(12);
        assert!(epochs.clone().all(|epoch| world.level_mm(epoch).is_some()));
        crash_all(&mut world);
        let behind_ms = 13 * world.charter.schedule.period_ms as i64;
        [2, 3, 4, 5, 6, 8].into_iter().for_each(|id| world.set_clock(id, -behind_ms));
        backup.into_iter().for_each(|(id, copy)| world.restart_after(id, loss, copy));
        [3, 4, 8].into_iter().for_each(|id| world.start(id));
        world.run_epochs(14);
        for epoch in epochs {
            assert_eq!(world.node(8).outcome(epoch), None, "a signed epoch is settled again");
        }
    }
}

#[test]
fn c5_a_loss_that_a_fast_clock_has_dated_holds_up_no_later_restart() {
    let mut world = World::signing(Plan::of(5, 4));
    for id in [5, 6] {
        world.set_clock(id, DAY_MS);
        world.restart_on(id, Disk::default());
        world.run_epochs(1);
        world.set_clock(id, 0);
        world.run_epochs(6);
    }
    [4, 5, 8].into_iter().for_each(|id| world.crash(id));
    let epoch = world.run_epochs(3).start + 1;
    world.start(5);
    world.run_epochs(8);
    assert_eq!(world.node(7).outcome(epoch), Some(Outcome::Missed));
}

/// Every clock jumps a year ahead, and the operator says that this is right (T2).
fn confirm_a_wrong_year(world: &mut World) {
    (0..9).for_each(|id| world.set_clock(id, 365 * DAY_MS));
    (5..9).for_each(|id| world.confirm_clock(id));
}

/// Every clock is a year ahead for a moment. Later two witnesses are emptied, one after the other.
fn lose_locks_on_the_future() -> World {
    let mut world = World::signing(Plan::of(5, 4));
    confirm_a_wrong_year(&mut world);
    let is_locked_ahead = |world: &World| {
        (5..9).all(|id| world.node(id).disk.newest(world.epoch() + 100..=Epoch::MAX).is_some())
    };
    assert!(world.run_until(60_000, is_locked_ahead));
    (0..9).for_each(|id| world.set_clock(id, 0));
    for id in [5, 6] {
        world.run_epochs(6);
        world.restart_on(id, Disk::default());
    }
    world.run_epochs(6);
    world
}

#[test]
fn c5_a_lock_on_the_future_that_is_lost_makes_no_later_restart_a_loss() {
    let mut world = lose_locks_on_the_future();
    [4, 5, 6, 8].into_iter().for_each(|id| world.crash(id));
    let epoch = world.run_epochs(3).start + 1;
    [5, 6].into_iter().for_each(|id| world.start(id));
    world.run_epochs(8);
    assert_eq!(world.node(7).outcome(epoch), Some(Outcome::Missed), "it is still unknown");
}

#[test]
fn c5_a_lock_on_the_future_that_is_lost_holds_up_no_epoch_of_the_present() {
    let mut world = lose_locks_on_the_future();
    [4, 5, 8].into_iter().for_each(|id| world.crash(id));
    world.start(5);
    let last = world.run_epochs(8).end - 1;
    assert!(world.level_mm(last).is_some(), "readings have stopped");
}

#[test]
fn c5_a_slow_clock_does_not_make_an_old_loss_new() {
    assert_an_outage_is_missed_beside_a_slow_clock(DAY_MS);
}

/// It resumes from the power cut, as on a machine without a battery.
#[test]
fn c5_a_peer_is_asked_again_about_its_loss_once_its_clock_is_set() {
    assert_an_outage_is_missed_beside_a_slow_clock(24 * 5000);
}

fn assert_an_outage_is_missed_beside_a_slow_clock(behind_ms: i64) {
    let mut world = World::signing(Plan::of(5, 4));
    world.restart_on(6, Disk::default());
    world.run_epochs(6);
    [4, 8].into_iter().for_each(|id| world.crash(id));
    world.run_epochs(2);
    crash_all(&mut world);
    let epoch = world.run_epochs(24).start + 1;
    world.set_clock(6, -behind_ms);
    world.restart_on(5, Disk::default());
    [0, 1, 2, 3, 6, 7].into_iter().for_each(|id| world.start(id));
    world.run_epochs(2);
    world.set_clock(6, 0);
    world.run_epochs(8);
    assert_eq!(world.node(7).outcome(epoch), Some(Outcome::Missed));
}

/// The daily sharing falls due while every clock is a year ahead. The clocks are set right once so many
/// records have been settled, and the next is locked.
fn lock_a_record_a_year_ahead(settled: u64) -> World {
    let mut world = World::signing(Plan::of(5, 4));
    world.run_epochs(4);
    let slot = world.history.records.last_key_value().unwrap().0 + 1 + settled;
    let is_a_precommit = move |message: Message| match message {
        Message::ToWitness(ToWitness::Records(it)) => {
            matches!(*it, Precommit(lock, _) if lock.span.first == slot)
        }
        _ => false,
    };
    let precommits = world.tap(move |_, message| is_a_precommit(message).then_some(()));
    world.lose(move |_, message| is_a_precommit(message));
    confirm_a_wrong_year(&mut world);
    assert!(world.run_until(60_000, |_| precommits.borrow().len() >= 12));
    (0..9).for_each(|id| world.set_clock(id, 0));
    world.heal_network();
    world
}

/// A known issue (docs/known-issues.md): no round can cite that lock until its time has come, so the log
/// waits for `basin recover`.
#[test]
#[should_panic(expected = "pages wait for a recovery")]
fn known_issue_a_record_that_was_locked_ahead_stops_no_page() {
    // The plan, its result and the erasure.
    let is_paged = [0, 1, 2].map(|settled| {
        let mut world = lock_a_record_a_year_ahead(settled);
        world.run_epochs(3);
        let epochs = world.run_epochs(Page::EPOCHS + 12);
        assert_eq!(world.latencies(epochs.clone()).missed, 0);
        assert!(world.history.fork.is_none());
        let is_paged = world.node(0).disk.page(epochs.start).is_some();
        world.run_recovery(&[]);
        assert_a_page_comes(world);
        is_paged
    });
    assert_eq!(is_paged, [true; 3], "pages wait for a recovery");
}

fn assert_a_page_comes(mut world: World) {
    let epochs = world.run_epochs(Page::EPOCHS + 12);
    assert!(world.level_mm(epochs.end - 1).is_some());
    assert!(world.node(0).disk.page(epochs.start).is_some(), "pages have stopped");
}

/// Every clock is so far ahead for a while, in which nothing is settled.
fn settle_nothing_ahead(world: &mut World, ahead_ms: i64) {
    world.lose(|_, message| match message {
        Message::ToWitness(ToWitness::Records(it)) => matches!(*it, Precommit(..)),
        message => matches!(message, Message::ToWitness(ToWitness::Epochs(Precommit(..)))),
    });
    world.run_epochs(1);
    (0..9).for_each(|id| world.set_clock(id, ahead_ms));
    world.run_for_ms(15_000);
    (0..9).for_each(|id| world.set_clock(id, 0));
    world.heal();
}

#[test]
fn t2_pages_go_on_after_all_clocks_jumped_while_a_record_was_locked() {
    let mut world = World::signing(Plan::of(5, 4));
    world.lose(|letter, message| match message {
        Message::ToWitness(ToWitness::Records(it)) => {
            matches!(*it, Precommit(..)) || (matches!(*it, Prevote(..)) && letter.to != 5)
        }
        _ => false,
    });
    let is_locked =
        |world: &World| world.node(5).disk.values.keys().any(|it| it.0.starts_with("lock-log"));
    assert!(world.run_until(600_000, is_locked));
    world.crash(5);
    world.heal_network();
    settle_nothing_ahead(&mut world, 365 * DAY_MS);
    assert_a_page_comes(world);
}

#[test]
fn t2_clocks_that_have_all_jumped_leave_no_lock_on_the_future() {
    let mut world = World::signing(Plan::of(5, 4));
    let first = world.epoch();
    settle_nothing_ahead(&mut world, 3 * DAY_MS);
    for values in (5..9).map(|id| &world.node(id).disk.values) {
        let epochs = load::<Lock<Verdict>>(values, "lock-epochs").map(|it| it.round);
        let records = load::<Lock<Record>>(values, "lock-log").map(|it| it.round);
        assert!(epochs.chain(records).all(|round| round <= world.now_ms()));
    }
    let end = world.run_epochs(12).end;
    assert!((first..end).all(|it| world.node(0).outcome(it).is_some()), "it is still unknown");
}

#[test]
fn k2_pages_and_swaps_go_on_after_all_clocks_were_two_days_behind() {
    for behind_for_ms in [6_000, 10_000] {
        let mut world = World::signing(Plan::of(5, 4));
        (0..9).for_each(|id| world.set_clock(id, -2 * DAY_MS));
        world.run_for_ms(behind_for_ms);
        (0..9).for_each(|id| world.set_clock(id, 0));
        let epochs = world.run_epochs(Page::EPOCHS + 12);
        assert!(world.level_mm(epochs.end - 1).is_some());
        assert!(world.node(0).disk.page(epochs.start).is_some(), "pages have stopped");
        let incoming = world.add_node(Role::Station);
        assert!(world.swap(0, incoming, 60_000).is_some(), "swaps have stopped");
    }
}
