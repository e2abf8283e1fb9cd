//! Who can speak for what the witnesses have forgotten, and how a reach heals if nobody could (C5).
//! Nobody lies, unless a test says so.
#![cfg(test)]

mod healing;
mod many_disks;
mod restored;
mod wrong_clocks;

use basin_adversary::sim::{Disk, Loss, NodeId, Plan, Role, World};
use basin_protocol::log::{self, Deed, Post, SharingRef};
use basin_protocol::machine::Ledger;
use basin_protocol::orders::Order;
use basin_protocol::restart::mark;
use basin_protocol::roster::Change;
use basin_protocol::wire::Message;
use basin_reading::{Epoch, Outcome, Page};

const MINUTE_MS: u64 = 60_000;

fn copies(world: &World, ids: &[NodeId]) -> Vec<(NodeId, Disk)> {
    ids.iter().map(|&id| (id, world.node(id).disk.clone())).collect()
}

/// Four stations of ten are down while the other six sign. After a blackout those four start, and the
/// witnesses on empty or old disks. Returns a signed epoch.
fn signers_away(loss: Loss) -> (World, Epoch) {
    let mut world = World::signing(Plan::of(10, 4));
    let backup = copies(&world, &world.ids(Role::Witness));
    (6..10).for_each(|id| world.crash(id));
    let epoch = world.run_epochs(3).start + 1;
    assert!(world.level_mm(epoch).is_some());
    (0..6).for_each(|id| world.crash(id));
    backup.iter().for_each(|(id, _)| world.crash(*id));
    for (id, copy) in backup {
        world.restart_after(id, loss, copy);
        world.vouch_for(id);
    }
    (6..10).for_each(|id| world.start(id));
    world.run_epochs(4);
    (world, epoch)
}

fn deniers(world: &World, epoch: Epoch) -> Vec<NodeId> {
    let denies = |id: &NodeId| world.node(*id).outcome(epoch) == Some(Outcome::Missed);
    (0..world.nodes().len()).filter(denies).collect()
}

fn swap_stations(world: &mut World, outgoing: impl IntoIterator<Item = NodeId>) {
    for id in outgoing {
        let incoming = world.add_node(Role::Station);
        world.order_swap(id, incoming);
        assert!(world.run_until(MINUTE_MS, |world| world.is_in_force(incoming)));
    }
}

/// Witnesses that too few stations have answered settle no record. So the script makes these rosters.
fn seat_newcomers(world: &mut World, outgoing: impl IntoIterator<Item = NodeId>) {
    for id in outgoing {
        let newcomer = world.add_node(Role::Station);
        let (outgoing, incoming) = (world.node(id).member.key, world.node(newcomer).member.clone());
        let swap = world.sign_roster(Change::SwapStation { outgoing, incoming }, world.epoch() + 2);
        world.hand_in(&Order::Amend(swap));
        assert!(world.run_until(MINUTE_MS, |world| world.is_in_force(newcomer)));
    }
}

#[test]
fn c5_stations_that_have_joined_since_do_not_speak_for_an_epoch() {
    for loss in [Loss::Emptied, Loss::PutBack, Loss::Reinstalled, Loss::Snapshot] {
        let (mut world, epoch) = signers_away(loss);
        seat_newcomers(&mut world, 0..2);
        world.run_epochs(6);
        assert_eq!(deniers(&world, epoch), [0; 0]);
        world.heal();
        world.run_epochs(6);
        assert!((6..10).all(|id| world.node(id).disk.signed_mm(epoch).is_some()));
    }
}

fn empty_two_signers(world: &mut World) {
    (0..2).for_each(|id| world.restart_on(id, Disk::default()));
    world.run_epochs(6);
}

#[test]
fn c5_emptied_stations_do_not_speak_for_an_epoch_to_emptied_witnesses() {
    for loss in [Loss::Emptied, Loss::Reinstalled] {
        let (mut world, epoch) = signers_away(loss);
        empty_two_signers(&mut world);
        assert_eq!(deniers(&world, epoch), [0; 0]);
    }
}

#[test]
fn c5_emptied_stations_do_not_speak_for_an_epoch_to_witnesses_on_old_disks() {
    let (mut world, epoch) = signers_away(Loss::PutBack);
    empty_two_signers(&mut world);
    assert_eq!(deniers(&world, epoch), [0; 0], "they call a signed epoch missed");
    world.heal();
    world.run_epochs(6);
    assert!(world.nodes().iter().all(|node| node.disk.signed_mm(epoch).is_some()));
}

#[test]
fn c5_a_newcomer_does_not_make_up_for_a_signer_that_is_away() {
    let (mut world, epoch) = signers_away(Loss::PutBack);
    (0..4).for_each(|id| world.restart_on(id, Disk::default()));
    world.run_epochs(6);
    swap_stations(&mut world, [5]);
    world.run_epochs(6);
    assert_eq!(deniers(&world, epoch), [0; 0], "they call a signed epoch missed");
}

#[test]
fn c5_a_copy_from_before_a_reinstall_is_known_to_be_old() {
    let mut world = World::signing(Plan::of(5, 4));
    world.run_epochs(12);
    let (id, copy) = copies(&world, &[5]).remove(0);
    world.restart_after(id, Loss::Reinstalled, Disk::default());
    world.run_epochs(4);
    world.restart_on(id, copy);
    world.isolate(&[id]);
    world.run_epochs(5);
    assert!(world.warns(id, "has forgotten its votes"));
}

/// The witnesses and two signers come back on old disks, and the other four signers are away.
fn signers_on_old_disks(loss: Loss) -> (World, Epoch) {
    let mut world = World::signing(Plan::of(10, 4));
    let backup = copies(&world, &[0, 1, 10, 11, 12, 13]);
    (6..10).for_each(|id| world.crash(id));
    let epoch = world.run_epochs(3).start + 1;
    assert!(world.level_mm(epoch).is_some());
    (0..14).for_each(|id| world.crash(id));
    backup.into_iter().for_each(|(id, copy)| world.restart_after(id, loss, copy));
    (6..10).for_each(|id| world.start(id));
    (world, epoch)
}

#[test]
fn c5_stations_on_old_disks_do_not_speak_for_an_epoch() {
    let (mut world, epoch) = signers_on_old_disks(Loss::PutBack);
    world.run_epochs(8);
    assert_eq!(deniers(&world, epoch), [0; 0], "they call a signed epoch missed");
}

#[test]
fn c5_witnesses_that_are_put_back_with_their_marks_deny_no_reading() {
    let (mut world, epoch) = signers_away(Loss::Snapshot);
    empty_two_signers(&mut world);
    assert_eq!(deniers(&world, epoch), [0; 0], "they call a signed epoch missed");
}

/// Two signers come back from snapshots too, and so do not know that they have forgotten the reading.
fn put_back_two_signers(world: &mut World) {
    for id in 0..2 {
        world.node_mut(id).pinned_mark = Some(mark::blank());
    }
    empty_two_signers(world);
}

/// Snapshots look sound, so this cannot be told from a restart beside four dead stations.
#[test]
#[should_panic(expected = "denied until a signer is back")]
fn known_issue_snapshots_of_witnesses_and_signers_deny_no_reading() {
    let (mut world, epoch) = signers_away(Loss::Snapshot);
    put_back_two_signers(&mut world);
    let at_first = deniers(&world, epoch);
    world.heal();
    world.run_epochs(6);
    assert_eq!(deniers(&world, epoch), [0; 0]);
    assert_eq!(at_first, [0; 0], "denied until a signer is back");
}

/// It does not wait to be repeated, whichever epoch it comes back in.
#[test]
fn c5_a_reading_that_comes_back_is_passed_on_at_once() {
    for later in 0..2 {
        let (mut world, epoch) = signers_away(Loss::Snapshot);
        put_back_two_signers(&mut world);
        world.run_epochs(later);
        assert!(deniers(&world, epoch).contains(&9));
        world.heal();
        let has_it =
            |world: &World| (10..14).any(|id| world.node(id).disk.signed_mm(epoch).is_some());
        assert!(world.run_until(MINUTE_MS, has_it));
        world.run_for_ms(world.plan.delta_ms);
        assert_eq!(deniers(&world, epoch), [0; 0]);
    }
}

/// Two stations of five stay silent to a greeting, as liars may. A third dies in a blackout.
/// Returns an epoch of the blackout.
fn stations_silent() -> (World, Epoch) {
    let mut world = World::signing(Plan::of(5, 4));
    (0..world.nodes().len()).for_each(|id| world.crash(id));
    let epoch = world.run_epochs(3).start + 1;
    world.switch_off(0);
    world.heal();
    world.lose(|letter, message| {
        [1, 2].contains(&letter.from) && matches!(message, Message::Welcome(_))
    });
    world.run_epochs(4);
    (world, epoch)
}

/// The dead one has been replaced too.
fn stations_gone() -> (World, Epoch) {
    let (mut world, epoch) = stations_silent();
    seat_newcomers(&mut world, [0]);
    (world, epoch)
}

/// That is one fault more than a reach bears, and any of the three may know of a later record.
#[test]
#[should_panic(expected = "no swap is enacted")]
fn known_issue_restarted_witnesses_enact_a_swap_before_a_quorum_of_stations_has_answered() {
    let (mut world, _) = stations_silent();
    let incoming = world.add_node(Role::Station);
    let swapped = world.swap(0, incoming, MINUTE_MS);
    assert!(world.level_mm(world.epoch() - 1).is_some());
    world.heal_network();
    assert!(world.run_until(MINUTE_MS, World::is_at_rest));
    assert!(swapped.is_some(), "no swap is enacted");
}

#[test]
fn k8_pages_go_on_though_too_few_of_an_epochs_stations_are_left_to_answer() {
    let (mut world, epoch) = stations_gone();
    world.run_epochs(2 * Page::EPOCHS);
    let page = world.node(3).disk.page(epoch).expect("pages have stopped").page;
    assert!(page.undecided.contains(&epoch));
}

#[test]
fn k8_to_swap_a_station_makes_no_epoch_undecided_while_a_witness_is_away() {
    let (mut world, epoch) = stations_gone();
    world.crash(world.ids(Role::Witness)[3]);
    world.run_epochs(2 * Page::EPOCHS);
    world.heal();
    world.run_epochs(12);
    assert!(world.node(3).disk.page(epoch).is_some_and(|it| it.page.missed.contains(&epoch)));
}

/// The last witness is down. A sharing's result reaches just four stations of ten. Then those and the witnesses
/// lose their power. The last witness starts beside two on empty or old disks. Returns that sharing.
fn result_hidden(loss: Loss) -> (World, SharingRef) {
    result_hidden_from(loss, Backup::BeforeThePlan)
}

enum Backup {
    BeforeThePlan,
    /// No record that the other stations know is later than this backup, so nothing shows that it is old.
    AfterThePlan,
}

fn result_hidden_from(loss: Loss, taken: Backup) -> (World, SharingRef) {
    let mut world = World::signing(Plan::of(10, 4));
    let witnesses = world.ids(Role::Witness);
    let mut backup = copies(&world, &witnesses[..2]);
    world.crash(witnesses[3]);
    world.run_epochs(1);
    world.lose(|letter, message| match message {
        Message::Log(log::Message::Post(post)) if (4..10).contains(&letter.to) => {
            matches!(*post, Post::Head(head) if matches!(head.value.entry.deed, Deed::Result(_)))
        }
        _ => false,
    });
    world.order_a_roster_and_a_sharing();
    if matches!(taken, Backup::AfterThePlan) {
        let is_resharing =
            |world: &World| world.node(4).key_report().is_some_and(|it| it.is_resharing);
        assert!(world.run_until(MINUTE_MS, is_resharing));
        backup = copies(&world, &witnesses[..2]);
    }
    assert!(world.run_until(MINUTE_MS, |world| world.sharings().len() == 2));
    world.run_epochs(4);
    let hidden = world.sharings()[1];
    assert!((0..4).all(|id| world.node(id).disk.vault().share_of(&hidden).is_some()));
    (0..4).chain(witnesses[..3].iter().copied()).for_each(|id| world.crash(id));
    world.heal_network();
    for (id, copy) in backup {
        world.restart_after(id, loss, copy);
    }
    world.start(witnesses[3]);
    // Stations give their dealings again only after a start.
    (4..10).for_each(|id| world.restart(id));
    world.run_epochs(12);
    (world, hidden)
}

#[test]
fn c5_two_emptied_witnesses_settle_no_record_in_a_slot_that_few_stations_know() {
    [Loss::Emptied, Loss::Reinstalled].into_iter().for_each(assert_the_hidden_result_stands);
}

#[test]
fn c5_two_old_disks_settle_no_record_in_a_slot_that_few_stations_know() {
    assert_the_hidden_result_stands(Loss::PutBack);
}

/// Only their marks show that the disks are old, and their keepers wrongly vouch for them.
#[test]
fn c5_the_marks_of_two_old_disks_outweigh_their_keepers_word() {
    let (mut world, _) = result_hidden_from(Loss::PutBack, Backup::AfterThePlan);
    [10, 11, 13].into_iter().for_each(|id| world.vouch_for(id));
    world.run_epochs(12);
    assert_eq!(world.history.fork, None, "two records are settled in one slot");
}

/// Nothing shows that the snapshots are old.
#[test]
fn c7_two_witnesses_that_are_put_back_with_their_marks_do_not_fork_the_log() {
    let (mut world, _) = result_hidden_from(Loss::Snapshot, Backup::AfterThePlan);
    world.heal();
    let last = world.run_epochs(12).end - 1;
    assert!(world.level_mm(last).is_some());
    assert_eq!(world.history.fork, None, "the log has forked");
}

fn assert_the_hidden_result_stands(loss: Loss) {
    let (mut world, _) = result_hidden(loss);
    if matches!(loss, Loss::Reinstalled) {
        [10, 11].into_iter().for_each(|id| world.vouch_for(id));
        world.run_epochs(12);
    }
    world.heal();
    world.run_epochs(12);
    assert_eq!(world.history.fork, None, "two records are settled in one slot");
    // Two that have lost their marks may both have voted on the next slot too.
    let is_stuck = matches!(loss, Loss::Reinstalled);
    assert_eq!(world.warns(10, "basin recover"), is_stuck);
    assert_eq!(world.sharings().len(), if is_stuck { 2 } else { 1 });
}

#[test]
fn k5_stations_on_the_dead_branch_of_a_fork_get_shares_of_the_live_one() {
    let (mut world, hidden) = result_hidden_from(Loss::Snapshot, Backup::AfterThePlan);
    // It takes their keepers' false word to fork the log.
    [10, 11, 13].into_iter().for_each(|id| world.vouch_for(id));
    world.run_epochs(12);
    assert_eq!(world.history.fork.map(|_| ()), Some(()));
    world.heal();
    world.run_recovery(&[]);
    world.run_epochs(Page::EPOCHS + 12);
    let shares = |id| Vec::from_iter(world.node(id).disk.vault().shares().map(|held| held.name));
    let live = shares(9);
    assert!(live.len() == 1 && live != [hidden], "old shares are not erased");
    assert!((0..10).all(|id| shares(id) == live));
    (6..10).for_each(|id| world.crash(id));
    let last = world.run_epochs(3).end - 1;
    assert!(world.level_mm(last).is_some());
}

fn shares(world: &World, id: NodeId) -> Vec<SharingRef> {
    world.node(id).disk.vault().shares().map(|held| held.name).collect()
}

/// While every station and the last witness are down, the others settle records under new rosters. Then
/// all start but the third witness, two on empty or old disks, and make a sharing. The last station's
/// confirmation is lost. Returns that sharing, and those two disks.
fn longer_branch_away(loss: Loss) -> (World, SharingRef, Vec<(NodeId, Disk)>) {
    let mut world = World::signing(Plan::of(10, 4));
    let witnesses = world.ids(Role::Witness);
    let backup = copies(&world, &witnesses[..2]);
    (0..10).chain([witnesses[3]]).for_each(|id| world.crash(id));
    for _ in 0..6 {
        world.order_a_roster_and_a_sharing();
        world.run_epochs(4);
    }
    world.run_epochs(Page::EPOCHS);
    witnesses[..3].iter().for_each(|&id| world.crash(id));
    world.lose(|letter, message| match message {
        Message::Log(log::Message::Post(post)) if letter.from == 9 => {
            matches!(*post, Post::Confirmation { .. })
        }
        _ => false,
    });
    backup.iter().for_each(|(id, copy)| world.restart_after(*id, loss, copy.clone()));
    (0..10).chain([witnesses[3]]).for_each(|id| world.start(id));
    // If the witnesses refuse to fork the log, there is none.
    _ = world.run_until(MINUTE_MS, |world| (0..10).all(|id| shares(world, id).len() == 2));
    world.run_epochs(3);
    let newest = *shares(&world, 0).last().unwrap();
    (world, newest, backup)
}

#[test]
fn c5_two_emptied_witnesses_do_not_fork_the_log_after_a_new_roster() {
    let (world, ..) = longer_branch_away(Loss::Emptied);
    assert_eq!(world.history.fork, None, "two records are settled in one slot");
}

#[test]
fn k8_a_witness_that_gives_no_position_does_not_stop_the_pages() {
    let (mut world, epoch) = stations_gone();
    let witnesses = world.ids(Role::Witness);
    world.lose(move |letter, message| match message {
        Message::Position(_) => letter.from == witnesses[3] && witnesses.contains(&letter.to),
        Message::Welcome(_) => [1, 2].contains(&letter.from),
        _ => false,
    });
    world.run_epochs(4 * Page::EPOCHS);
    let page = world.node(3).disk.page(epoch).expect("pages have stopped").page;
    assert!(page.undecided.contains(&epoch));
}

/// A witness that has been told `missed` is down while the signers come back. Returns it, and that epoch.
fn down_for_the_news() -> (World, NodeId, Epoch) {
    let (mut world, epoch) = signers_away(Loss::Snapshot);
    put_back_two_signers(&mut world);
    let away = world.ids(Role::Witness)[1];
    world.crash(away);
    (2..6).for_each(|id| world.start(id));
    world.restart(world.ids(Role::Witness)[0]);
    world.run_epochs(10);
    assert_eq!(deniers(&world, epoch), [away]);
    (world, away, epoch)
}

#[test]
fn c5_a_reading_that_comes_back_reaches_a_witness_that_was_down_for_it() {
    let (mut world, away, epoch) = down_for_the_news();
    world.heal();
    world.run_for_ms(30_000);
    assert!(world.node(away).disk.signed_mm(epoch).is_some(), "it still denies the reading");
}

#[test]
fn c5_witnesses_repeat_a_reading_that_has_come_back_after_their_restart_too() {
    let (mut world, away, epoch) = down_for_the_news();
    let others = world.ids(Role::Witness).into_iter().filter(|id| *id != away);
    for id in others {
        world.restart(id);
        let restored = world.node(id).status().unwrap().documents["restored"].clone();
        assert!(restored.contains(&epoch.to_string()), "relays are not told");
    }
    // Nothing but that tells it.
    world.lose(move |letter, message| letter.to == away && matches!(message, Message::Welcome(_)));
    world.start(away);
    world.run_for_ms(30_000);
    assert!(world.node(away).disk.signed_mm(epoch).is_some(), "it still denies the reading");
}

#[test]
fn k7_a_page_ends_a_missed_that_it_does_not_list() {
    let (mut world, away, epoch) = down_for_the_news();
    world.vouch_for(world.ids(Role::Witness)[0]);
    assert!(world.run_until(10 * MINUTE_MS, |world| world.node(0).disk.page(epoch).is_some()));
    world.run_epochs(1);
    world.heal();
    world.run_for_ms(30_000);
    assert!(world.node(away).disk.signed_mm(epoch).is_some(), "it still denies the reading");
}

#[test]
fn c5_witnesses_on_old_disks_deny_no_reading_that_two_leavers_have_signed() {
    assert_the_leavers_reading_stands(Loss::PutBack);
}

fn assert_the_leavers_reading_stands(loss: Loss) {
    let mut world = World::signing(Plan::of(10, 4));
    // No sharing is erased.
    let is_confirmation = |message: &Message| match message {
        Message::Log(log::Message::Post(post)) => matches!(**post, Post::Confirmation { .. }),
        _ => false,
    };
    world.lose(move |_, message| is_confirmation(&message));
    swap_stations(&mut world, 0..2);
    world.run_epochs(6);
    let backup = copies(&world, &world.ids(Role::Witness));
    // Only the leavers and four that have stayed hear of the signing.
    world.lose(move |letter, message| match message {
        Message::ToStation(_) | Message::History(_) => {
            (6..10).contains(&letter.to) || letter.to >= 14
        }
        _ => is_confirmation(&message),
    });
    let epoch = world.run_epochs(8).start + 4;
    assert!(world.level_mm(epoch).is_some());
    (0..6).chain(10..14).for_each(|id| world.crash(id));
    world.run_epochs(1);
    assert!((6..10).chain(14..16).all(|id| world.node(id).disk.signed_mm(epoch).is_none()));
    world.heal_network();
    backup.into_iter().for_each(|(id, copy)| world.restart_after(id, loss, copy));
    world.run_epochs(8);
    assert_eq!(deniers(&world, epoch), [0; 0], "they call a signed epoch missed");
    world.heal();
    world.run_epochs(6);
    assert!((2..16).all(|id| world.node(id).disk.signed_mm(epoch).is_some()));
}
