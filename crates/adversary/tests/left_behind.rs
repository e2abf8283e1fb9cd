//! Once a fault has ended, whatever it left behind catches up without a command.
#![cfg(test)]

use basin_adversary::sim::{Plan, Role, World};
use basin_protocol::orders::Order;
use basin_protocol::roster::Change;
use basin_protocol::wire::{Message, ToWitness};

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
