//! A reach that is short of processor time, or flooded, must not add to its own load.
#![cfg(test)]

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use basin_adversary::liar::Strategy;
use basin_adversary::sim::{Fate, Plan, Role, World};
use basin_protocol::keeper;
use basin_protocol::motion::Slot;
use basin_protocol::wire::{Hearing, Message, Signing};

/// How many messages of a kind node 0 sends to node 1, from the next tick on.
fn sent_in(world: &mut World, epochs: u64, is_counted: fn(&Message) -> bool) -> u64 {
    world.run_epochs(0);
    let count = Rc::new(Cell::new(0));
    let counter = Rc::clone(&count);
    world.intercept(move |envelope| {
        let is_it = (envelope.from, envelope.to) == (0, 1)
            && is_counted(&Message::decode(&envelope.bytes).unwrap());
        counter.set(counter.get() + u64::from(is_it));
        Fate::Pass
    });
    world.run_for_ms(epochs * world.plan.period_ms);
    count.get()
}

#[test]
fn while_the_witnesses_are_swamped_a_peer_is_asked_once_an_epoch() {
    let mut world = World::new(Plan::of(7, 4));
    assert!(world.run_until_signing());
    world.ids(Role::Witness).into_iter().for_each(|id| world.pause(id));
    world.run_epochs(1);
    let asks = sent_in(&mut world, 2, |it| matches!(it, Message::Ask(_)));
    assert!((1..=3).contains(&asks), "{asks}");

    world.ids(Role::Witness).into_iter().for_each(|id| world.resume(id));
    world.run_epochs(2);
    assert!(world.run_epochs(2).all(|epoch| world.level_mm(epoch).is_some()));
    world.assert_promises_kept();
}

#[test]
fn founders_who_must_wait_for_their_key_seldom_greet_each_other() {
    let mut world = World::new(Plan::of(7, 4));
    world.ids(Role::Witness).into_iter().for_each(|id| world.crash(id));
    world.run_epochs(1);
    let hellos = sent_in(&mut world, 4, |it| matches!(it, Message::Hello { .. }));
    assert!((1..=2).contains(&hellos), "{hellos}");
}

#[test]
fn a_station_that_nobody_welcomes_greets_ever_more_slowly() {
    let mut world = World::new(Plan::of(7, 4));
    (3..7).for_each(|id| world.crash(id));
    world.intercept(|envelope| if envelope.to == 0 { Fate::Drop } else { Fate::Pass });
    world.run_epochs(1);
    let hellos = sent_in(&mut world, 4, |it| matches!(it, Message::Hello { .. }));
    assert!((4..=9).contains(&hellos), "{hellos}");
}

/// Every sitting is visited at every event, and one that cannot get an outcome would stay.
#[test]
fn no_hearing_is_held_for_an_epoch_before_the_first() {
    let mut world = World::new(Plan::of(5, 4));
    assert!(world.run_until_signing());
    let offers = Rc::new(RefCell::new(Vec::new()));
    let overheard = Rc::clone(&offers);
    world.intercept(move |envelope| {
        if let Ok(Message::Signing(_, offer @ Signing::Ready { .. })) =
            Message::decode(&envelope.bytes)
        {
            overheard.borrow_mut().push((envelope.from, envelope.to, offer));
        }
        Fate::Pass
    });
    world.run_epochs(1);
    world.run_for_ms(1000);
    let (offers, epoch) = (offers.take(), world.epoch());
    let coordinator = offers[0].1;
    let attempts = |world: &World| world.node(coordinator).metric("basin_signing_attempts_total");
    let (before, first_epoch) = (attempts(&world), world.roster().unwrap().first_epoch);
    for (slot, started) in [(first_epoch - 1, 0), (epoch + 1, 1)] {
        let hearing = Hearing::usual(Slot::reading(slot), epoch + 1);
        for (from, _, offer) in &offers {
            world.inject(*from, coordinator, Message::Signing(hearing, offer.clone()).encode());
        }
        world.run_for_ms(200);
        assert_eq!(attempts(&world) - before, started);
    }
}

#[test]
fn a_founder_that_missed_the_key_learns_it_from_the_first_reports() {
    let mut world = World::new(Plan::of(7, 4));
    world.run_for_ms(200);
    world.isolate(&[0]);
    assert!(world.run_until_signing());
    world.heal_network();
    world.run_epochs(1);
    assert_ne!(world.node(0).metric("basin_generation"), 0);
}

/// Every station works through the ceremonies' messages one at a time, at this price each.
fn starve_ceremonies(world: &mut World, message_ms: u64) {
    let mut busy_until_ms = BTreeMap::new();
    world.intercept(move |letter| {
        let Ok(Message::Keeper(keeper::Message::Ceremony(_))) = Message::decode(&letter.bytes)
        else {
            return Fate::Pass;
        };
        let done_ms: &mut u64 = busy_until_ms.entry(letter.to).or_default();
        *done_ms = letter.sent_ms.max(*done_ms) + message_ms;
        Fate::DelayMs(*done_ms - letter.sent_ms)
    });
}

/// Swaps an honest station on such machines, and counts the honest that then hold a share.
fn holders_after_a_starved_swap(strategy: Strategy, message_ms: u64) -> usize {
    holders_if_ordered_later(strategy, message_ms, 0)
}

fn holders_if_ordered_later(strategy: Strategy, message_ms: u64, epochs: u64) -> usize {
    let mut world = World::new(Plan::of(30, 4));
    assert!(world.run_until_signing());
    world.form_gang(&Vec::from_iter(16..30), strategy);
    world.run_epochs(3 + epochs);
    starve_ceremonies(&mut world, message_ms);
    let incoming = world.add_node(Role::Station);
    assert!(world.swap(0, incoming, 90_000).is_some(), "every attempt has failed");
    world.run_epochs(1);
    (1..16).chain([incoming]).filter(|id| world.node(*id).takes_part()).count()
}

#[test]
fn attempts_that_are_too_much_together_give_way_to_one() {
    assert_eq!(holders_after_a_starved_swap(Strategy::Hoard, 15), 16);
}

#[test]
fn bad_dealers_cannot_hold_a_swap_up_where_attempts_are_too_much_together() {
    assert_eq!(holders_after_a_starved_swap(Strategy::BadDealer, 15), 16);
}

/// Some stations then keep up, and with the liars they are a quorum.
#[test]
fn an_attempt_that_is_too_much_for_a_few_does_not_leave_them_without_shares() {
    assert_eq!(holders_after_a_starved_swap(Strategy::Hoard, 12), 16);
}

/// The liars and the first few honest stations to be heard are a quorum too.
#[test]
fn a_quick_attempt_does_not_leave_out_stations_whose_hellos_were_still_in_the_queue() {
    for epochs in [1, 4, 5] {
        assert_eq!(holders_if_ordered_later(Strategy::Hoard, 15, epochs), 16, "{epochs}");
    }
}
