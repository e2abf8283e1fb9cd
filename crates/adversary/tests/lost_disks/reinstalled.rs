//! Witnesses without a mark: those that are reinstalled, and newcomers (C5).

use basin_adversary::sim::{Disk, Lie, Loss, NodeId, Plan, Role, World};
use basin_protocol::consensus::Message::Precommit;
use basin_protocol::machine::Ledger;
use basin_protocol::wire::{Message, ToWitness};
use basin_reading::{Epoch, Page};

use super::MINUTE_MS;

fn reinstall(world: &mut World, id: NodeId) {
    world.restart_after(id, Loss::Reinstalled, Disk::default());
}

fn signs(world: &mut World) -> bool {
    let last = world.run_epochs(6).end - 1;
    world.level_mm(last).is_some()
}

/// The last witness is down, and the first is reinstalled after an outage. Returns an epoch of that.
fn beside_a_dead_witness() -> (World, Epoch) {
    let mut world = World::signing(Plan::of(5, 4));
    [5, 8].into_iter().for_each(|id| world.crash(id));
    let epoch = world.run_epochs(3).start + 1;
    reinstall(&mut world, 5);
    assert!(!signs(&mut world));
    (world, epoch)
}

/// Its vote is in the newest record, or else the reach is too old for it to be a late founder.
#[test]
fn c5_a_witness_that_is_reinstalled_without_its_pinned_key_does_not_pass_for_a_founder() {
    for (away, epochs) in [(8, 0), (5, 2 * Page::EPOCHS)] {
        let mut world = World::signing(Plan::of(5, 4));
        world.crash(away);
        world.order_rosters(1);
        world.run_epochs(6 + epochs);
        [5, 8].into_iter().for_each(|id| world.crash(id));
        world.node_mut(5).pinned_key = None;
        reinstall(&mut world, 5);
        assert!(!signs(&mut world) && world.warns(5, "until w4 answers"));
        world.start(8);
        assert!(signs(&mut world) && !world.warns(5, "until w4 answers"));
    }
}

/// The first witness has been replaced, and its successor has no vote in the newest record. Now the
/// successor and the last founder are down. Returns the successor.
fn successor_beside_a_dead_witness() -> (World, NodeId) {
    let mut world = World::signing(Plan::of(5, 4));
    let successor = world.add_node(Role::Witness);
    world.swap(5, successor, 5 * MINUTE_MS).unwrap();
    world.run_epochs(6);
    world.crash(successor);
    world.order_rosters(1);
    world.run_epochs(6);
    world.crash(8);
    (world, successor)
}

#[test]
fn c5_a_later_witness_that_is_reinstalled_without_its_pinned_key_does_not_pass_for_new() {
    let (mut world, id) = successor_beside_a_dead_witness();
    world.node_mut(id).pinned_key = None;
    reinstall(&mut world, id);
    assert!(!signs(&mut world) && world.warns(id, "until w4 answers"));
    world.start(8);
    assert!(signs(&mut world));
}

#[test]
fn c5_a_witness_that_is_reinstalled_on_a_clock_from_before_its_roster_does_not_pass_for_new() {
    let (mut world, id) = successor_beside_a_dead_witness();
    world.set_clock(id, -3_600_000);
    reinstall(&mut world, id);
    world.run_epochs(3);
    world.crash(id);
    world.set_clock(id, 0);
    world.start(id);
    assert!(!signs(&mut world) && world.warns(id, "until w4 answers"));
    world.start(8);
    assert!(signs(&mut world));
}

#[test]
fn c5_a_founder_that_starts_late_votes_on_everything_beside_a_dead_witness() {
    let mut world = World::new(Plan::of(5, 4));
    world.crash(5);
    assert!(world.run_until_signing());
    world.run_epochs(6);
    world.crash(8);
    let open = world.run_epochs(2).end - 1;
    world.start(5);
    assert!(signs(&mut world), "the reach has stopped");
    assert!(world.node(0).outcome(open).is_some(), "the epoch is unknown");
}

/// Nobody holds a vote of its earlier run.
#[test]
fn c5_a_founder_that_is_reinstalled_in_the_first_minutes_does_not_pass_for_a_late_one() {
    let mut world = World::signing(Plan::of(5, 4));
    world.crash(5);
    world.order_rosters(1);
    world.run_epochs(6);
    world.crash(8);
    world.node_mut(5).pinned_key = None;
    reinstall(&mut world, 5);
    assert!(!signs(&mut world), "it votes as a founder");
}

#[test]
fn c5_a_reinstalled_witness_votes_after_two_epochs_if_all_others_answer() {
    let mut world = World::signing(Plan::of(5, 4));
    world.run_for_ms(4000);
    reinstall(&mut world, 5);
    world.run_for_ms(10_900);
    world.crash(8);
    let mut epochs = world.run_epochs(Page::EPOCHS + 6);
    assert!(world.node(0).disk.page(epochs.start).is_some(), "pages have stopped");
    assert!(epochs.all(|it| world.level_mm(it).is_some()));
}

#[test]
fn c5_a_reinstalled_witness_votes_on_nothing_until_a_dead_one_is_back() {
    let (mut world, epoch) = beside_a_dead_witness();
    for disk in [world.node(5).disk.clone(), Disk::default()] {
        world.restart_on(5, disk);
        assert!(!signs(&mut world) && world.node(0).outcome(epoch).is_none());
        assert!(world.warns(5, "until w4 answers"));
        assert!(world.warns(5, "`basin vouch CONFIG --reach r01 --roster 0`"));
    }
    world.start(8);
    assert!(signs(&mut world) && world.node(0).outcome(epoch).is_some());
}

#[test]
fn c5_its_keepers_word_lets_it_vote_on_new_epochs_and_on_no_old_slot() {
    let (mut world, epoch) = beside_a_dead_witness();
    world.vouch_for(5);
    assert!(signs(&mut world));
    world.restart(5);
    assert!(signs(&mut world) && world.node(0).outcome(epoch).is_none());
    assert!(world.warns(5, "the log's next record"));
    world.start(8);
    world.run_epochs(Page::EPOCHS);
    assert!(world.node(0).disk.page(epoch).is_some_and(|it| it.page.missed.contains(&epoch)));
}

#[test]
fn c5_two_reinstalled_witnesses_do_not_speak_for_each_other() {
    let mut world = World::signing(Plan::of(5, 4));
    let epoch = world.epoch();
    [5, 6].into_iter().for_each(|id| reinstall(&mut world, id));
    assert!(!signs(&mut world) && world.warns(5, "w2 has forgotten too"));
    [5, 6].into_iter().for_each(|id| world.vouch_for(id));
    assert!(signs(&mut world) && world.node(0).outcome(epoch).is_none());
}

#[test]
fn c5_an_old_disk_without_the_copy_of_its_mark_counts_as_reinstalled() {
    let mut world = World::signing(Plan::of(5, 4));
    let copy = world.node(5).disk.clone();
    world.run_epochs(2);
    [5, 8].into_iter().for_each(|id| world.crash(id));
    world.node_mut(5).pinned_mark = None;
    world.restart_on(5, copy);
    assert!(!signs(&mut world) && world.warns(5, "has no mark"));
}

/// One witness sleeps through the swap of another. Then a third is reinstalled with only the charter,
/// and hears only the sleeper, stations that know no better, and a liar that denies the swap.
#[test]
fn c5_a_liar_and_a_sleeper_do_not_hold_a_reinstalled_witness_to_an_old_roster() {
    let mut world = World::signing(Plan::of(5, 4));
    let [reinstalled, liar, other, sleeper] = world.ids(Role::Witness)[..] else { unreachable!() };
    world.enlist(&[liar], Lie::Twins);
    let old = Vec::from_iter((0..5).chain([liar]).map(|id| (id, world.node(id).disk.clone())));
    let its_disk = world.node(sleeper).disk.clone();
    world.crash(sleeper);
    let incoming = world.add_node(Role::Witness);
    world.swap(sleeper, incoming, 5 * MINUTE_MS).unwrap();
    for id in 0..world.nodes().len() {
        world.crash(id);
        world.node_mut(id).amendments.clear();
    }
    world.node_mut(sleeper).has_left = false;
    old.into_iter().chain([(sleeper, its_disk)]).for_each(|(id, disk)| world.restart_on(id, disk));
    reinstall(&mut world, reinstalled);
    let mut epochs = world.run_epochs(8);
    assert!(!world.node(other).is_up() && world.node(reinstalled).status().unwrap().caught_up);
    assert!(epochs.all(|it| world.node(sleeper).outcome(it).is_none()), "the old roster votes");
}

/// It has run before it was listed, and is down from then until after its roster's date.
#[test]
fn c5_r4_a_newcomer_that_restarts_still_replaces_a_dead_witness() {
    let mut world = World::signing(Plan::of(5, 4));
    world.switch_off(8);
    let incoming = world.add_node(Role::Witness);
    world.run_epochs(1);
    world.order_swap(8, incoming);
    assert!(world.run_until(MINUTE_MS, |world| world.generation() == 1));
    world.crash(incoming);
    world.run_epochs(6);
    world.start(incoming);
    assert!(world.run_until(2 * MINUTE_MS, World::is_at_rest), "the swap hangs");
    assert!(signs(&mut world));
}

/// The other three are locked on a level, so the epoch cannot be closed without one of the two.
#[test]
fn c5_two_of_five_witnesses_that_are_reinstalled_amid_an_epoch_do_not_stop_the_reach() {
    let mut world = World::signing(Plan::of(5, 5));
    let epoch = world.run_epochs(2).end;
    world.lose(|_, it| matches!(it, Message::ToWitness(ToWitness::Epochs(Precommit(..)))));
    world.run_for_ms(3000);
    [5, 6].into_iter().for_each(|id| reinstall(&mut world, id));
    world.heal_network();
    assert!(signs(&mut world), "the reach has stopped");
    assert!(world.level_mm(epoch).is_some());
}
