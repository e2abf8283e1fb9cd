//! While enough stations agree but too few can sign, permits pile up (H1, S3, S4). Nobody lies.
#![cfg(test)]

use std::ops::Range;

use basin_adversary::sim::{Link, Plan, Role, World};
use basin_protocol::history;
use basin_protocol::machine::Ledger;
use basin_protocol::signing::Topic;
use basin_protocol::wire::{Message, ToStation};
use basin_reading::Epoch;

/// Three stations of five die, and the last is swapped. Its newcomer decides, but gets no share.
fn pile_up(epochs: u64) -> (World, Range<Epoch>) {
    let mut world = World::signing(Plan::of(5, 4));
    (2..5).for_each(|id| world.crash(id));
    let incoming = world.add_node(Role::Station);
    world.order_swap(4, incoming);
    world.run_epochs(12);
    let pile = world.run_epochs(epochs);
    assert!(pile.clone().all(|epoch| world.node(0).outcome(epoch).is_none()));
    (world, pile)
}

#[test]
fn h1_a_node_does_not_fetch_the_permits_that_it_holds() {
    let (mut world, pile) = pile_up(30);
    world.run_epochs(2);
    let fetched = world.tap(move |_, message| match message {
        Message::History(history::Message::Answer(outcomes)) => {
            outcomes.settled.into_iter().find(|it| pile.contains(&it.span.last))
        }
        _ => None,
    });
    world.run_epochs(4);
    assert_eq!(fetched.borrow().len(), 0, "answers with permits that the asker holds");
}

#[test]
fn h1_a_node_that_holds_a_permit_still_fetches_its_signature() {
    let (mut world, mut pile) = pile_up(30);
    world.isolate(&[0]);
    (2..4).for_each(|id| world.start(id));
    world.run_epochs(6);
    world.heal_network();
    world.run_for_ms(30_000);
    assert!(pile.all(|epoch| world.node(0).disk.signed_mm(epoch).is_some()));
}

#[test]
fn s3_half_an_hours_permits_are_signed_in_thirty_seconds() {
    let (mut world, pile) = pile_up(360);
    world.start(2);
    world.run_for_ms(30_000);
    let unknown = pile.filter(|epoch| world.node(0).disk.signed_mm(*epoch).is_none());
    assert_eq!(unknown.count(), 0, "epochs are still unknown");
}

#[test]
fn s4_a_pile_that_is_being_signed_makes_no_epoch_late() {
    let (mut world, pile) = pile_up(360);
    world.set_all_links(Link::CELLULAR);
    world.start(2);
    world.run_epochs(2);
    assert!(world.level_mm(pile.start).is_none());
    for epoch in world.run_epochs(6) {
        assert!(world.latency_ms(epoch).is_some_and(|ms| ms < world.plan.period_ms), "{epoch}");
    }
}

/// The leader's stations are near and the other witnesses far, so many old permits are signed between
/// a decide and its permit.
#[test]
fn s3_a_pile_that_drains_fast_does_not_push_out_the_open_epochs_nonce() {
    let (mut world, pile) = pile_up(360);
    let witnesses = world.ids(Role::Witness);
    for &from in &witnesses {
        witnesses.iter().for_each(|&to| world.set_link(from, to, Link::between_ms(60, 70)));
    }
    world.plan.sync_us = 200;
    world.run_for_ms(world.plan.period_ms - 200);
    world.start(2);
    let epoch = world.epoch() + 1;
    let invitations = world.tap(move |_, message| match message {
        Message::ToStation(ToStation::Signing { call, .. }) => {
            (call.topic == Topic::Reading(epoch) && call.attempt.is_none()).then_some(())
        }
        _ => None,
    });
    world.run_to_ms(world.charter.schedule.tick_ms(epoch) + 3 * world.plan.delta_ms);
    assert!(world.level_mm(pile.end - 1).is_some() && world.level_mm(pile.start).is_none());
    world.run_epochs(1);
    assert!(world.level_mm(epoch).is_some());
    assert_eq!(invitations.borrow().len(), 0, "the nonces that came with the decides are lost");
}

// Known issue 147: each reading takes its own signing, so a pile takes time in proportion.
#[test]
#[should_panic(expected = "epochs are still unknown")]
fn s4_a_pile_of_any_height_is_signed_in_thirty_seconds() {
    let (mut world, pile) = pile_up(900);
    world.set_all_links(Link::CELLULAR);
    world.start(2);
    world.run_for_ms(30_000);
    let unknown = pile.filter(|epoch| world.node(0).disk.signed_mm(*epoch).is_none());
    assert_eq!(unknown.count(), 0, "epochs are still unknown");
}
