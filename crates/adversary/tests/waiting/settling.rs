//! An epoch without reports is settled, though the witnesses disagree about the time (C2, C3).

use basin_adversary::sim::{Plan, Role, World};
use basin_protocol::consensus::Message::Prevote;
use basin_protocol::consensus::Value;
use basin_protocol::verdict::Verdict;
use basin_protocol::wire::{Message, ToWitness};

/// All stations stall for an epoch, and so many witnesses have been down for so many epochs before it.
fn is_settled_while_two_clocks_are_ahead(down: usize, down_epochs: u64) -> bool {
    is_settled_in(World::signing(Plan::of(7, 4)), down, down_epochs)
}

fn is_settled_in(mut world: World, down: usize, down_epochs: u64) -> bool {
    let witnesses = world.founding_witnesses();
    witnesses[2..].iter().for_each(|&id| world.set_clock(id, 2000));
    world.run_epochs(2 - down_epochs);
    witnesses[1..1 + down].iter().for_each(|&id| world.crash(id));
    let epoch = world.run_epochs(down_epochs).end;
    let tick_ms = world.charter.schedule.tick_ms(epoch);
    world.stall(&world.ids(Role::Station), tick_ms..tick_ms + world.plan.period_ms);
    let last = world.run_epochs(8).end - 1;
    let is_settled = world.node(witnesses[0]).outcome(epoch).is_some();
    assert!(world.level_mm(epoch).is_none() && world.level_mm(last).is_some() == is_settled);
    is_settled
}

#[test]
fn c3_an_epoch_is_settled_as_missed_though_two_witnesses_clocks_are_ahead() {
    assert!(is_settled_while_two_clocks_are_ahead(0, 2), "the epoch has no outcome");
}

#[test]
fn c3_an_epoch_is_settled_though_two_witnesses_are_ahead_and_a_third_is_down() {
    assert!(is_settled_while_two_clocks_are_ahead(1, 2), "the epoch has no outcome");
}

#[test]
fn c2_an_epoch_is_settled_though_two_witnesses_are_ahead_and_a_third_has_just_died() {
    assert!(is_settled_while_two_clocks_are_ahead(1, 0), "the epoch has no outcome");
}

/// A witness that is heard may yet prevote a level, and later rounds never meet. Later levels wait too (C6).
#[test]
#[should_panic(expected = "the epoch has no outcome")]
fn known_issue_an_epoch_is_settled_though_two_witnesses_are_ahead_and_a_third_has_not_prevoted() {
    let mut world = World::signing(Plan::of(7, 4));
    let third = world.founding_witnesses()[1];
    world.lose(move |letter, message| {
        matches!(message, Message::ToWitness(ToWitness::Epochs(Prevote(ballot, _)))
            if letter.from == third && ballot.value == Verdict::Missed.digest())
    });
    assert!(is_settled_in(world, 0, 0), "the epoch has no outcome");
}
