//! A witness that has lost a lock waits for every other witness, and that wait ends (C5).
#![cfg(test)]

use basin_adversary::sim::{Disk, NodeId, Plan, Role, World};
use basin_protocol::consensus::Message::Precommit;
use basin_protocol::machine::Ledger;
use basin_protocol::wire::{Message, ToWitness};
use basin_reading::{Epoch, Page};

/// The last witness is down. The first takes a lock of this kind, and is emptied before anybody has its
/// precommit. Returns the one that is down, and the epoch of the loss.
fn lose_a_lock(label: &str) -> (World, NodeId, Epoch) {
    let mut world = World::signing(Plan::of(5, 4));
    let [emptied, _, _, down] = world.ids(Role::Witness)[..] else { unreachable!() };
    world.crash(down);
    world.run_epochs(2);
    let is_of_the_log = label == "lock-log";
    world.lose(move |letter, message| {
        let is_a_precommit = match message {
            Message::ToWitness(ToWitness::Records(it)) => matches!(*it, Precommit(..)),
            Message::ToWitness(ToWitness::Epochs(Precommit(..))) => !is_of_the_log,
            _ => false,
        };
        is_a_precommit && (letter.from == emptied || letter.to == emptied)
    });
    world.run_for_ms(10);
    let has_the_lock =
        |world: &World| world.node(emptied).disk.values.keys().any(|it| it.0.starts_with(label));
    assert!(world.run_until(600_000, has_the_lock));
    let epoch = world.epoch();
    world.run_for_ms(100);
    world.crash(emptied);
    world.heal_network();
    world.restart_on(emptied, Disk::default());
    let last = world.run_epochs(8).end - 1;
    assert!(world.level_mm(last).is_some(), "readings wait too");
    let warnings = world.node(emptied).status().unwrap().warnings;
    assert!(warnings.iter().any(|it| it.contains("until w4 answers")), "{warnings:?}");
    (world, down, epoch)
}

#[test]
fn c5_the_wait_for_a_lost_lock_ends_when_the_last_witness_is_back() {
    let (mut world, down, epoch) = lose_a_lock("lock-epochs");
    assert_eq!(world.node(0).outcome(epoch), None);
    world.start(down);
    world.run_for_ms(30_000);
    assert!(world.node(0).outcome(epoch).is_some());
}

// Known issue 124: the lock may have settled the epoch with the silent witness, if that one lies.
#[test]
#[should_panic(expected = "is still unknown")]
fn c5_a_lost_lock_beside_a_dead_witness_leaves_no_epoch_unknown() {
    let (mut world, _, epoch) = lose_a_lock("lock-epochs");
    world.run_for_ms(30_000);
    assert!(world.node(0).outcome(epoch).is_some(), "epoch {epoch} is still unknown");
}

// Known issue 124: the mark names only the last epoch with a lock, so all before it wait.
#[test]
#[should_panic(expected = "is still unknown")]
fn c5_a_lost_lock_beside_a_dead_witness_holds_up_no_epoch_that_was_never_locked() {
    let mut world = World::signing(Plan::of(5, 4));
    let [emptied, _, _, down] = world.ids(Role::Witness)[..] else { unreachable!() };
    world.crash(down);
    world.run_epochs(2);
    world.isolate(&world.ids(Role::Station));
    world.crash(emptied);
    let epoch = world.run_epochs(3).end - 2;
    world.start(emptied);
    world.run_epochs(7);
    world.crash(emptied);
    world.heal_network();
    world.restart_on(emptied, Disk::default());
    world.run_for_ms(30_000);
    assert!(world.node(0).outcome(epoch + 5).is_some(), "a later epoch waits too");
    assert!(world.node(0).outcome(epoch).is_some(), "epoch {epoch} is still unknown");
}

#[test]
fn c5_r4_the_wait_for_a_lost_lock_ends_when_the_last_witness_is_replaced() {
    for label in ["lock-epochs", "lock-log"] {
        let (mut world, down, epoch) = lose_a_lock(label);
        world.switch_off(down);
        let incoming = world.add_node(Role::Witness);
        world.run_epochs(1);
        world.order_swap(down, incoming);
        world.run_epochs(2 * Page::EPOCHS);
        assert!(world.is_at_rest() && world.node(0).disk.page(epoch).is_some(), "{label}");
    }
}
