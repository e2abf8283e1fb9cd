//! Lists of orders, as the log carries them out (O1-O11).
#![cfg(test)]

mod among_liars;
mod calibrations;
mod changed_world;
mod closing;
mod crashes;
mod days;
mod drawn;
mod heavy_losses;
mod heirs_and_leavers;
mod hidden_locks;
mod hidden_rosters;
mod leavers;
mod lists;
mod old_keys;
mod rebuilding;
mod reseating;
mod resizing;
mod spoilers;
mod witnesses;

use std::collections::BTreeSet;

use basin_adversary::sim::{NodeId, Role, World};
use basin_protocol::consensus;
use basin_protocol::orders::{List, Order, Step, StepState};
use basin_protocol::roster::Change;
use basin_protocol::statement::Signed;
use basin_protocol::wire::{Message, ToWitness};

const MINUTE_MS: u64 = 60_000;

/// With a newcomer that starts at once.
fn swap(world: &mut World, leaver: NodeId) -> Change {
    let newcomer = world.add_node(Role::Station);
    let (outgoing, incoming) = (world.node(leaver).member.key, world.node(newcomer).member.clone());
    Change::SwapStation { outgoing, incoming }
}

fn add_witness(world: &mut World) -> Change {
    let newcomer = world.add_node(Role::Witness);
    Change::AddWitness(world.node(newcomer).member.clone())
}

fn guarded(change: Change) -> Step {
    let mut step = Step::from(change);
    step.conditions.is_guarded = true;
    step
}

/// Signs one list, hands it in once, and waits for its adoption. No operator looks after it.
fn send(world: &mut World, steps: Vec<Step>) -> Signed<List> {
    let list = world.sign_list(steps, BTreeSet::new(), 60 * MINUTE_MS);
    world.hand_in(&Order::List(list.clone()));
    assert!(
        world.run_until(MINUTE_MS, |it| it.log().unwrap().orders.number == list.statement.number)
    );
    list
}

/// Runs until every step is in force, and returns how long that took.
#[track_caller]
fn see_through(world: &mut World, limit_ms: u64) -> u64 {
    let began_ms = world.now_ms();
    loop {
        world.run_for_ms(250);
        let (steps, epoch) = (world.steps(), world.epoch());
        let holds =
            |it: &_| matches!(it, StepState::Enacted { from_epoch, .. } if *from_epoch <= epoch);
        if steps.iter().all(holds) {
            return world.now_ms() - began_ms;
        }
        assert!(world.now_ms() < began_ms + limit_ms, "{steps:?}");
    }
}

fn has_one_sharing_of_the_newest_roster(world: &World) -> bool {
    matches!(world.sharings(), [only] if only.generation == world.generation())
}

/// So the witnesses lock on the next step, and cannot settle it.
fn lose_the_precommits_of_enactments(world: &mut World) {
    world.lose(|_, message| match message {
        Message::ToWitness(ToWitness::Records(it)) => {
            matches!(*it, consensus::Message::Precommit(lock, _) if lock.value.entry.deed.makes_a_roster())
        }
        _ => false,
    });
}
