//! Making the key, through real stations and witnesses.

use basin_adversary::liar::Strategy;
use basin_adversary::sim::{Fate, Link, Plan, Role, World};
use basin_protocol::motion::Topic;
use basin_protocol::wire::{Hearing, Message, Signing};

fn seconds_until_signing(world: &mut World) -> u64 {
    let started_ms = world.now_ms();
    assert!(world.run_until_signing());
    (world.now_ms() - started_ms) / 1000
}

fn holders(world: &World) -> usize {
    let holds = |id: &usize| world.node(*id).metric("basin_holds_share") == 1;
    world.ids(Role::Station).into_iter().filter(holds).count()
}

#[test]
fn founders_who_are_all_there_make_the_key_at_once() {
    for (stations, witnesses) in [(3, 0), (4, 1), (7, 4), (30, 4)] {
        let mut world = World::new(Plan::of(stations, witnesses));
        assert!(seconds_until_signing(&mut world) < 15);
        assert_eq!(holders(&world), stations);
        world.assert_promises_kept();
    }
}

#[test]
fn fourteen_absent_founders_get_their_shares_when_they_come() {
    let mut world = World::new(Plan::of(30, 4));
    (0..14).for_each(|id| world.crash(id));
    assert!(seconds_until_signing(&mut world) < 30);
    assert_eq!(holders(&world), 16);

    (0..14).for_each(|id| world.start(id));
    world.run_epochs(2);
    (16..30).for_each(|id| world.crash(id));
    assert!(world.run_epochs(2).all(|epoch| world.level_mm(epoch).is_some()));
    world.assert_promises_kept();
}

#[test]
fn less_than_a_quorum_of_founders_waits() {
    let mut world = World::new(Plan::of(7, 4));
    (0..4).for_each(|id| world.crash(id));
    assert!(!world.run_until_signing());
    assert_eq!(world.key(), None);
    world.start(0);
    assert!(world.run_until_signing());
    world.assert_promises_kept();
}

#[test]
fn founders_on_a_swamped_machine_need_only_one_ceremony() {
    let mut world = World::new(Plan::of(7, 4).link(Link::between_ms(200, 1200)));
    assert!(world.run_until(60_000, |world| world.key().is_some()));
    let ceremonies = |id| world.node(id).metric("basin_ceremonies_total{pace=\"quick\"}");
    assert_eq!(world.ids(Role::Station).into_iter().map(ceremonies).max(), Some(1));
}

#[test]
fn longer_rounds_get_past_bad_dealers_where_messages_are_slow() {
    let mut world = World::new(Plan::of(8, 4).link(Link::between_ms(700, 1400)));
    world.form_gang(&[0, 1, 2], Strategy::BadDealer);
    assert!(world.run_until(300_000, |world| world.key().is_some()));
    assert_eq!(world.node(7).metric("basin_ceremonies_total{pace=\"dogged\"}"), 1);
    assert_eq!(world.breaches(), []);
}

#[test]
fn a_confirmed_key_waits_for_slow_witnesses() {
    let mut world = World::new(Plan::of(7, 4));
    let witnesses = world.ids(Role::Witness);
    witnesses.iter().for_each(|id| world.crash(*id));
    world.run_epochs(12);
    witnesses.iter().for_each(|id| world.start(*id));
    assert!(seconds_until_signing(&mut world) < 20);
    assert_eq!(world.node(0).metric("basin_ceremonies_total{pace=\"quick\"}"), 1);
}

/// Each liar can cost the key's signature a round trip, which takes it past the first tick.
#[test]
fn the_first_epoch_is_signed_though_the_key_is_stalled_into_it() {
    let mut world = World::new(Plan::of(7, 4).link(Link::CELLULAR));
    let schedule = world.charter.schedule;
    world.intercept(move |envelope| match Message::decode(&envelope.bytes) {
        Ok(Message::Signing(Hearing { slot, .. }, Signing::Share { .. }))
            if slot.topic == Topic::Succession(0) =>
        {
            Fate::DelayMs((schedule.deadline_ms(slot.epoch) + 800).saturating_sub(envelope.sent_ms))
        }
        _ => Fate::Pass,
    });
    assert!(world.run_until(60_000, |world| world.key().is_some()));
    let first_epoch = world.roster().unwrap().first_epoch;
    assert!(world.now_ms() >= schedule.tick_ms(first_epoch) + 800, "the key was not late");
    world.run_epochs(1);
    assert!(world.latency_ms(first_epoch).is_some_and(|ms| ms < 5000));
    assert_eq!(world.breaches(), []);
}
