//! Any quorum of witnesses can close any epoch, as `undecided` if it cannot swear to `missed` (C3, C6, R3).
#![cfg(test)]

use std::ops::Range;

use basin_adversary::liar::Strategy;
use basin_adversary::sim::{Disk, Loss, NodeId, Plan, Role, World};
use basin_protocol::consensus::Message::{Precommit, Prevote};
use basin_protocol::consensus::Value;
use basin_protocol::machine::Ledger;
use basin_protocol::roster::Change;
use basin_protocol::statement::Digest;
use basin_protocol::verdict::Verdict;
use basin_protocol::wire::{Message, ToWitness};
use basin_reading::warning::Warning;
use basin_reading::{Epoch, Outcome, Page};

/// The contract: a node is out for so many epochs after it restarts, and no outcome is `unknown` so long
/// after the last fault.
const GRACE_EPOCHS: u64 = 2;
const SETTLED_MS: u64 = 30_000;
const DAY_EPOCHS: u64 = 17_280;

/// Everything is off for so many epochs, and then all but these start.
fn black_out(world: &mut World, epochs: u64, absent: &[NodeId]) -> Range<Epoch> {
    world.run_epochs(2);
    let ids = 0..world.nodes().len();
    ids.clone().for_each(|id| world.crash(id));
    let outage = world.run_epochs(epochs);
    ids.filter(|id| !absent.contains(id)).for_each(|id| world.start(id));
    outage
}

#[track_caller]
fn assert_signs_again_in_time(world: &mut World) {
    let last = world.run_epochs(GRACE_EPOCHS + 1).end - 1;
    assert!(world.level_mm(last).is_some(), "it does not sign again in time");
}

#[track_caller]
fn assert_missed(world: &World, epochs: Range<Epoch>) {
    let others = epochs.filter(|it| world.node(1).outcome(*it) != Some(Outcome::Missed));
    assert_eq!(others.count(), 0, "epochs are not missed");
}

/// The votes on an epoch: whether they are precommits, their round, and their value.
fn vote_on(message: &Message, epoch: Epoch) -> Option<(bool, u64, Digest)> {
    let (is_a_precommit, ballot) = match message {
        Message::ToWitness(ToWitness::Epochs(Prevote(ballot, _))) => (false, *ballot),
        Message::ToWitness(ToWitness::Epochs(Precommit(lock, _))) => (true, lock.ballot()),
        _ => return None,
    };
    ballot.span.slots().contains(&epoch).then_some((is_a_precommit, ballot.round, ballot.value))
}

#[test]
fn c3_a_blackout_of_days_beside_a_dead_witness_and_station_is_undecided_and_then_missed() {
    for witnesses in [4, 5] {
        let mut world = World::signing(Plan::of(5, witnesses));
        let outage = black_out(&mut world, 3 * DAY_EPOCHS, &[0, 5]);
        let was_undecided = world.tap(move |_, it| {
            vote_on(&it, outage.start + 1).filter(|it| it.2 == Verdict::Undecided.digest())
        });
        assert_signs_again_in_time(&mut world);
        world.run_for_ms(SETTLED_MS - (GRACE_EPOCHS + 1) * world.plan.period_ms);
        assert!(!was_undecided.take().is_empty(), "the first level has waited for an oath");
        assert_missed(&world, outage.start + 1..outage.end);
    }
}

#[test]
fn c3_a_lying_leader_leaves_no_blackout_undecided() {
    for (witnesses, liar) in [4, 5].into_iter().flat_map(|it| (5..5 + it).map(move |id| (it, id))) {
        let mut world = World::signing(Plan::of(5, witnesses));
        world.form_gang(&[liar], Strategy::FalseHistory);
        let outage = black_out(&mut world, 100, &[]);
        // The honest settle nothing until the liar has had its turn.
        world.lose(move |_, it| {
            vote_on(&it, outage.start + 1).is_some_and(|it| it.2 == Verdict::Missed.digest())
        });
        assert!(world.run_until(SETTLED_MS, |it| it.attacks("undecided_proposals") > 0));
        assert!(world.run_until(SETTLED_MS, |it| it.node(1).disk.is_undecided(outage.start + 1)));
        world.heal_network();
        world.run_for_ms(SETTLED_MS);
        assert_missed(&world, outage.start + 1..outage.end);
        world.assert_promises_kept();
    }
}

/// Only the liars see the precommits, so they could have the level signed whenever they like.
#[test]
fn c4_two_lying_witnesses_of_five_close_no_epoch_that_has_a_permit() {
    let mut world = World::signing(Plan::of(5, 5));
    let liars = [8, 9];
    world.form_gang(&liars, Strategy::FalseHistory);
    let epoch = world.run_epochs(3).end + 1;
    world.lose(move |letter, it| match vote_on(&it, epoch) {
        Some((is_a_precommit, ..)) => is_a_precommit,
        None => liars.contains(&letter.from) && matches!(it, Message::History(_)),
    });
    let closing = world.tap(move |letter, it| {
        let vote = vote_on(&it, epoch).filter(|_| !liars.contains(&letter.from));
        vote.filter(|it| it.2 == Verdict::Undecided.digest())
    });
    let last = world.run_epochs(12).end;
    assert!(world.attacks("undecided_proposals") > 0 && closing.take().is_empty());
    assert!((epoch..last).all(|it| world.level_mm(it).is_none()));
    world.heal_network();
    world.run_for_ms(SETTLED_MS);
    assert!(world.level_mm(epoch).is_some());
}

/// The first of five witnesses is removed. Its last epoch stays open, and then it and one more are off.
/// Returns that epoch.
fn open_at_a_removal(has_a_lock: bool) -> (World, Epoch) {
    let mut world = World::signing(Plan::of(5, 5));
    world.order_changes(vec![Change::RemoveWitness(world.node(5).member.key)]);
    let epoch = world.await_enactment() - 1;
    world.lose(move |_, it| vote_on(&it, epoch).is_some_and(|it| it.0 || !has_a_lock));
    world.run_to_ms(world.charter.schedule.tick_ms(epoch + 3));
    [5, 6].into_iter().for_each(|id| world.switch_off(id));
    world.heal_network();
    assert_signs_again_in_time(&mut world);
    (world, epoch)
}

#[test]
fn r3_the_next_witnesses_close_an_epoch_that_the_last_have_left_open_and_swear_nothing() {
    let (mut world, epoch) = open_at_a_removal(false);
    assert!((0..5).all(|id| world.node(id).disk.is_undecided(epoch)));
    world.run_epochs(5 * Page::EPOCHS);
    assert!(world.history.is_undecided(epoch) && world.node(0).outcome(epoch).is_none());
}

#[test]
fn r3_the_next_witnesses_permit_a_level_that_the_last_have_locked() {
    let (world, epoch) = open_at_a_removal(true);
    assert!((0..5).all(|id| world.node(id).disk.signed_mm(epoch).is_some()));
}

#[test]
fn r3_the_witnesses_do_not_change_while_a_past_epoch_is_open() {
    let mut world = World::signing(Plan::of(5, 4));
    let epoch = world.epoch() + 1;
    world.lose(move |_, it| vote_on(&it, epoch).is_some());
    world.run_epochs(3);
    let newcomer = world.add_node(Role::Witness);
    world.order_changes(vec![Change::AddWitness(world.node(newcomer).member.clone())]);
    world.run_epochs(24);
    assert!(!world.is_in_force(newcomer));
    world.heal_network();
    assert!(world.run_until(SETTLED_MS, |it| it.is_in_force(newcomer)));
}

/// Only the first four witnesses can swear to the epoch, and three of them have left since.
#[test]
fn r3_an_undecided_epoch_is_missed_by_its_own_witnesses_after_several_changes() {
    let mut world = World::signing(Plan::of(5, 4));
    let (epoch, founders) = (world.epoch() + 1, world.ids(Role::Witness));
    world.form_gang(&founders[3..], Strategy::FalseHistory);
    world.lose(move |_, it| {
        vote_on(&it, epoch).is_some_and(|it| it.2 != Verdict::Undecided.digest())
    });
    world.run_epochs(4);
    for &outgoing in &founders[..3] {
        let incoming = world.add_node(Role::Witness);
        assert!(world.swap(outgoing, incoming, 60_000).is_some() && !world.is_leaver_released());
    }
    assert!(world.node(0).disk.is_undecided(epoch));
    assert!(founders.iter().all(|&id| world.node(id).key_report().unwrap().is_serving));
    world.heal_network();
    world.run_epochs(4);
    assert_missed(&world, epoch..epoch + 1);
    assert!(!world.node(founders[0]).key_report().unwrap().is_serving);
}

/// The last witness is dead. The first has locked a level with the others, and is then reinstalled. It
/// cannot tell that it has not also helped the dead one and a liar to settle `missed`.
#[test]
#[should_panic(expected = "it took a recovery")]
fn known_issue_a_reinstalled_witness_permits_a_locked_level_beside_a_dead_one() {
    let mut world = World::signing(Plan::of(5, 4));
    world.switch_off(8);
    let epoch = world.run_epochs(2).end;
    world.lose(move |_, it| vote_on(&it, epoch).is_some_and(|it| it.0));
    world.run_for_ms(3000);
    world.restart_after(5, Loss::Reinstalled, Disk::default());
    world.heal_network();
    world.vouch_for(5);
    let last = world.run_epochs(8).end - 1;
    let has_gone_on = world.level_mm(last).is_some();
    assert!(has_gone_on || world.warns(5, "basin recover"));
    world.run_recovery(&[8]);
    world.run_epochs(4);
    assert_signs_again_in_time(&mut world);
    assert!(has_gone_on, "it took a recovery");
}

/// Nobody can swear, and no gauge works, so no later reading shows the latecomer that the days are closed.
#[test]
fn c6_a_witness_that_comes_late_learns_at_once_that_days_are_undecided() {
    let mut world = World::signing(Plan::of(5, 4));
    (0..5).for_each(|id| world.set_gauge(id, |_| None));
    let outage = black_out(&mut world, 3 * DAY_EPOCHS, &[8]);
    world.lose(move |_, it| match it {
        Message::ToWitness(ToWitness::Epochs(Prevote(ballot, _))) => {
            ballot.span.first < outage.end && ballot.value == Verdict::Missed.digest()
        }
        _ => false,
    });
    world.run_epochs(8);
    assert!(world.node(5).disk.is_undecided(outage.start + 1));
    world.crash(5);
    world.start(8);
    (0..5).for_each(|id| world.set_gauge(id, |_| Some(3000)));
    // The others' next round on those days would tell it too, but that is seconds away.
    let knows = |world: &World| world.node(8).disk.is_undecided(outage.start + 1);
    let last = world.epoch() + GRACE_EPOCHS;
    assert!(world.run_until(1000, knows), "it has not asked");
    world.run_to_ms(world.charter.schedule.tick_ms(last + 1));
    assert!(world.level_mm(last).is_some(), "it does not sign again in time");
}

/// The power fails when only the last witness has locked a level. Then the other witnesses start.
fn blackout_with_one_lock(witnesses: usize) -> (World, Epoch) {
    let mut world = World::signing(Plan::of(5, witnesses));
    let (epoch, last) = (world.run_epochs(2).end + 1, 4 + witnesses);
    world.lose(move |letter, it| letter.to != last && vote_on(&it, epoch).is_some());
    world.run_to_ms(world.charter.schedule.tick_ms(epoch) + 1000);
    (0..=last).for_each(|id| world.crash(id));
    world.heal_network();
    world.run_epochs(2);
    (5..last).for_each(|id| world.start(id));
    (world, epoch)
}

/// The last witness comes back once the others have closed the epoch, and shows them its lock. Then the
/// stations come back.
fn lock_turns_up_late(witnesses: usize) -> (World, Epoch) {
    let (mut world, epoch) = blackout_with_one_lock(witnesses);
    world.run_epochs(4);
    assert!(world.node(5).disk.is_undecided(epoch));
    world.start(4 + witnesses);
    world.run_epochs(1);
    (0..5).for_each(|id| world.start(id));
    (world, epoch)
}

#[test]
fn c5_a_lock_that_turns_up_late_leaves_no_blackout_undecided() {
    for witnesses in [4, 5] {
        let (mut world, epoch) = lock_turns_up_late(witnesses);
        world.run_for_ms(SETTLED_MS);
        assert_missed(&world, epoch..epoch + 2);
        world.assert_promises_kept();
    }
}

#[test]
fn c4_an_epoch_that_one_witness_has_locked_is_missed_beside_a_dead_one() {
    let (mut world, epoch) = lock_turns_up_late(5);
    world.crash(5);
    assert_signs_again_in_time(&mut world);
    world.run_for_ms(SETTLED_MS);
    assert_missed(&world, epoch..epoch + 2);
    world.assert_promises_kept();
}

/// Two oaths are all that the locked witness would hear if it had helped to permit the level, beside one liar
/// and one lost lock. So it cannot swear until a third does (`closing_model.rs`).
#[test]
fn c4_among_four_an_epoch_that_one_has_locked_holds_nothing_up_and_is_missed_once_all_are_up() {
    let (mut world, epoch) = lock_turns_up_late(4);
    world.crash(5);
    assert_signs_again_in_time(&mut world);
    world.run_for_ms(SETTLED_MS);
    assert_missed(&world, epoch + 1..epoch + 2);
    assert!(world.node(1).disk.is_undecided(epoch));
    world.start(5);
    world.run_for_ms(SETTLED_MS);
    assert_missed(&world, epoch..epoch + 1);
}

#[test]
#[should_panic(expected = "it stays undecided")]
fn known_issue_an_epoch_that_one_of_four_has_locked_is_missed_beside_a_dead_witness() {
    let (mut world, epoch) = lock_turns_up_late(4);
    world.crash(5);
    assert_signs_again_in_time(&mut world);
    world.run_for_ms(SETTLED_MS);
    assert_missed(&world, epoch + 1..epoch + 2);
    assert_eq!(world.node(1).outcome(epoch), Some(Outcome::Missed), "it stays undecided");
}

/// The others have precommitted `undecided` when the lock reaches them. Had they taken it, none could swear.
#[test]
fn c5_a_lock_that_turns_up_amid_the_closing_leaves_no_blackout_undecided() {
    let (mut world, epoch) = blackout_with_one_lock(5);
    world.lose(move |_, it| vote_on(&it, epoch).is_some_and(|it| it.0));
    world.run_epochs(4);
    world.start(9);
    world.run_epochs(1);
    world.heal_network();
    assert!(world.run_until(SETTLED_MS, |it| it.node(5).disk.is_undecided(epoch)));
    (0..5).for_each(|id| world.start(id));
    world.run_for_ms(SETTLED_MS);
    assert_missed(&world, epoch..epoch + 2);
}

/// The last witness is dead, and the one before votes on every epoch but one.
#[test]
fn c6_the_witnesses_say_which_epoch_holds_up_the_levels_and_whose_votes_it_lacks() {
    let mut world = World::signing(Plan::of(5, 5));
    world.crash(9);
    let epoch = world.run_epochs(2).end + 1;
    world.lose(move |letter, it| letter.from == 8 && vote_on(&it, epoch).is_some());
    let waits = |world: &World, id: NodeId| {
        let warnings = world.node(id).status().unwrap().warnings.into_iter();
        Vec::from_iter(warnings.filter(|it| {
            matches!(it, Warning::EpochUnclosed { .. } | Warning::EpochUnsigned { .. })
        }))
    };
    world.run_epochs(3);
    assert_eq!(waits(&world, 5), []);
    world.run_epochs(5);
    let absent = [8, 9].map(|id| world.node(id).member.name.clone()).join(", ").into();
    assert_eq!(waits(&world, 5), [Warning::EpochUnclosed { epoch, absent }]);
    assert_eq!(waits(&world, 0), []);

    world.heal_network();
    world.lose(|_, it| matches!(it, Message::ToWitness(ToWitness::Signing(_))));
    let last = world.run_epochs(8).end;
    let [Warning::EpochUnsigned { epoch: unsigned }] = waits(&world, 5)[..] else { panic!() };
    assert!((epoch..last).contains(&unsigned) && world.level_mm(unsigned).is_none());
    world.heal_network();
    world.run_epochs(4);
    assert_eq!(waits(&world, 5), []);
}
