//! Once a fault has ended, whatever it left behind catches up without a command.
#![cfg(test)]

use basin_adversary::sim::{Disk, Loss, Plan, Role, World};
use basin_protocol::machine::Ledger;
use basin_protocol::orders::Order;
use basin_protocol::roster::Change;
use basin_protocol::wire::{Message, ToWitness};
use basin_reading::{Epoch, Outcome, Page};

const MINUTE_MS: u64 = 60_000;

/// In a list of its own, which cancels the last.
fn order(world: &mut World, change: Change) {
    let list = world.sign_list(vec![change.into()], Default::default(), 60 * MINUTE_MS);
    world.hand_in(&Order::List(list));
}

#[test]
fn o5_a_newcomer_that_has_missed_a_roster_is_seated() {
    let mut world = World::signing(Plan::of(5, 4));
    let newcomer = world.add_node(Role::Station);
    world.lose(|_, it| matches!(it, Message::ToWitness(ToWitness::Ready(_))));
    let (outgoing, incoming) = (world.node(0).member.key, world.node(newcomer).member.clone());
    let swap = Change::SwapStation { outgoing, incoming };
    order(&mut world, swap.clone());
    world.run_epochs(4);
    world.heal_network();
    world.isolate(&[newcomer]);
    order(&mut world, Change::ToleranceMm(Some(600)));
    world.run_epochs(9);
    assert!(world.generation() == 1 && !world.is_in_force(newcomer));
    world.heal_network();
    order(&mut world, swap);
    assert!(world.run_until(MINUTE_MS, |it| it.is_in_force(newcomer)));
}

/// A dead station keeps the first sharing unerased, and most of its holders are swapped out and off. So
/// many witnesses are then down for a while. Returns an epoch of that outage.
fn outage_beside_old_shares(down: usize, epochs: u64) -> (World, Epoch) {
    let mut world = World::signing(Plan::of(5, 4));
    world.switch_off(4);
    for leaver in 0..2 {
        let newcomer = world.add_node(Role::Station);
        assert!(world.swap(leaver, newcomer, MINUTE_MS).is_some());
        world.run_epochs(3);
        world.switch_off(leaver);
    }
    let witnesses = world.ids(Role::Witness);
    witnesses[..down].iter().for_each(|&id| world.crash(id));
    let epoch = world.run_epochs(epochs).start + 1;
    witnesses[..down].iter().for_each(|&id| world.start(id));
    world.run_for_ms(MINUTE_MS / 2);
    (world, epoch)
}

#[test]
fn c5_an_outage_of_two_witnesses_is_missed_though_old_holders_are_gone() {
    let (world, epoch) = outage_beside_old_shares(2, 5);
    assert_eq!(world.node(2).outcome(epoch), Some(Outcome::Missed));
}

#[test]
fn k8_pages_go_on_after_an_outage_of_all_witnesses_though_old_holders_are_gone() {
    let (mut world, epoch) = outage_beside_old_shares(4, 5);
    assert!(world.warns(world.ids(Role::Witness)[0], "until `basin retire` erases"));
    world.run_epochs(Page::EPOCHS);
    let page = world.node(2).disk.page(epoch).expect("pages have stopped").page;
    assert!(page.undecided.contains(&epoch));
}

#[test]
fn k8_the_undecided_pages_of_a_long_outage_share_one_wait() {
    let (mut world, epoch) = outage_beside_old_shares(4, 10 * Page::EPOCHS);
    world.run_epochs(Page::EPOCHS / 2);
    assert!(world.node(2).disk.page(epoch + 9 * Page::EPOCHS).is_some(), "pages are still owed");
}

/// They cannot tell that from snapshots which hide a reading of the leavers.
#[test]
#[should_panic(expected = "the epoch is unknown")]
fn known_issue_an_outage_of_three_witnesses_is_missed_though_old_holders_are_gone() {
    let (world, epoch) = outage_beside_old_shares(3, 5);
    assert!(world.node(2).outcome(epoch).is_some(), "the epoch is unknown");
}

#[test]
fn o14_pages_resume_on_time_after_a_recovery_from_a_long_outage() {
    let mut world = World::signing(Plan::of(5, 4));
    let last_signed = world.run_epochs(Page::EPOCHS + 20).end - 1;
    let lost = [5, 6];
    (0..9).for_each(|id| world.crash(id));
    lost.into_iter().for_each(|id| world.switch_off(id));
    world.run_epochs(600 * Page::EPOCHS);
    world.heal();
    world.run_epochs(3);
    world.run_recovery(&lost);
    world.run_epochs(36);
    assert!(world.node(0).disk.page(last_signed).is_some(), "pages have not resumed");
}

#[test]
fn c7_two_witnesses_of_seven_that_have_no_marks_come_to_vote() {
    let mut world = World::signing(Plan::of(5, 7));
    (10..12).for_each(|id| world.restart_after(id, Loss::Reinstalled, Disk::default()));
    world.run_epochs(8);
    world.crash(5);
    let last = world.run_epochs(4).end - 1;
    assert!(world.level_mm(last).is_some(), "the reach has stopped");
}

/// Three stations of five are down, and then every witness restarts.
fn restarted_in_the_dark() -> World {
    let mut world = World::signing(Plan::of(5, 4));
    (0..3).for_each(|id| world.switch_off(id));
    world.ids(Role::Witness).into_iter().for_each(|id| world.restart(id));
    world
}

#[test]
#[should_panic(expected = "no swap is enacted")]
fn known_issue_witnesses_that_restart_in_the_dark_enact_a_swap() {
    let mut world = restarted_in_the_dark();
    let newcomer = world.add_node(Role::Station);
    world.order_swap(0, newcomer);
    assert!(world.run_until(MINUTE_MS, |it| it.is_in_force(newcomer)), "no swap is enacted");
}

#[test]
fn t2_witnesses_that_restart_in_the_dark_mark_the_epochs_missed() {
    let mut world = restarted_in_the_dark();
    world.switch_off(3);
    let epoch = world.run_epochs(12).start + 4;
    assert!(world.node(4).outcome(epoch).is_some(), "the epoch is unknown");
}
