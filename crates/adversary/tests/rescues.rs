//! Generations that the honest stations cannot use without the liars.
#![cfg(test)]

use basin_adversary::liar::Strategy;
use basin_adversary::sim::{Disk, Fate, NodeId, Plan, Role, World};
use basin_protocol::ceremony::{Phase, Speech};
use basin_protocol::keeper;
use basin_protocol::motion::Topic;
use basin_protocol::wire::Message;

const LIARS: [NodeId; 3] = [0, 1, 2];
const CUT_OFF: [NodeId; 2] = [6, 7];
const REPAIR_MS: u64 = 60_000;

/// Those who will turn liars help to make so many generations while two honest stations are away.
fn held_hostage(generations: u64) -> World {
    let mut world = World::new(Plan::of(8, 4));
    assert!(world.run_until_signing());
    world.run_epochs(1);
    world.isolate(&CUT_OFF);
    make_generations(&mut world, generations);
    world
}

fn make_generations(world: &mut World, count: u64) {
    for _ in 0..count {
        let next = world.generation() + 1;
        world.restart_on(LIARS[0], Disk::default());
        assert!(world.run_until(REPAIR_MS, |world| world.generation() == next));
        world.run_epochs(1);
    }
}

fn swapped_while_one_is_away() -> World {
    let mut world = World::new(Plan::of(8, 4));
    assert!(world.run_until_signing());
    let incoming = world.add_node(Role::Station);
    world.isolate(&CUT_OFF[..1]);
    world.partition(&[incoming], &CUT_OFF[..1]);
    assert!(world.swap(3, incoming, REPAIR_MS).is_some());
    world
}

fn drop_signing(world: &mut World, doomed: fn(Topic) -> bool) {
    world.intercept(move |letter| match Message::decode(&letter.bytes) {
        Ok(Message::Signing(hearing, _)) if doomed(hearing.slot.topic) => Fate::Drop,
        _ => Fate::Pass,
    });
}

/// Until it is signed no other successor can be decided, so no ceremony could help.
#[test]
fn a_permitted_successor_is_signed_though_the_honest_lack_its_shares_and_the_present_ones() {
    let mut world = held_hostage(1);
    drop_signing(&mut world, |topic| topic != Topic::Reading);
    world.restart_on(LIARS[0], Disk::default());
    world.run_epochs(3);
    assert_eq!((world.generation(), world.node(3).metric("basin_unsigned_permits")), (2, 1));
    world.form_gang(&LIARS, Strategy::Silent);
    world.assert_promises_kept();
    assert!(world.generation() > 3);
}

#[test]
fn a_permitted_reading_does_not_wait_for_the_rescue() {
    let mut world = held_hostage(1);
    drop_signing(&mut world, |topic| topic == Topic::Reading);
    let epoch = world.run_epochs(1).start;
    world.form_gang(&LIARS, Strategy::Silent);
    world.heal_network();
    world.intercept(|letter| match Message::decode(&letter.bytes) {
        Ok(Message::Keeper(keeper::Message::Ceremony(_))) => Fate::Drop,
        _ => Fate::Pass,
    });
    world.run_epochs(4);
    assert!(world.generation() == 2 && world.level_mm(epoch).is_some());
}

#[test]
fn a_permitted_successor_is_signed_though_the_last_sound_sharing_needs_a_station_that_has_left() {
    let mut world = World::new(Plan::of(8, 4));
    assert!(world.run_until_signing());
    let incoming = world.add_node(Role::Station);
    world.isolate(&CUT_OFF[..1]);
    assert!(world.swap(3, incoming, REPAIR_MS).is_some());
    drop_signing(&mut world, |topic| topic != Topic::Reading);
    world.restart_on(LIARS[0], Disk::default());
    world.run_epochs(4);
    assert_eq!((world.generation(), world.node(4).metric("basin_unsigned_permits")), (2, 1));
    world.form_gang(&LIARS, Strategy::Silent);
    world.assert_promises_kept();
}

/// However long ago a station asked for its share, and whether or not readings are being signed.
#[test]
fn a_rescue_goes_straight_to_the_last_sound_generation() {
    let mut world = held_hostage(4);
    world.form_gang(&LIARS, Strategy::Silent);
    world.heal_network();
    world.run_epochs(3);
    assert!(world.generation() == 6 && CUT_OFF.iter().all(|id| world.node(*id).takes_part()));
}

#[test]
fn stations_that_restart_still_know_which_generation_they_have_erased() {
    let mut world = World::new(Plan::of(8, 4));
    assert!(world.run_until_signing());
    make_generations(&mut world, 1);
    world.run_epochs(1);
    world.isolate(&CUT_OFF);
    (0..8).for_each(|id| world.restart(id));
    make_generations(&mut world, 4);
    world.form_gang(&LIARS, Strategy::Silent);
    world.heal_network();
    assert!(world.run_until(REPAIR_MS, |it| CUT_OFF.iter().all(|id| it.node(*id).takes_part())));
    world.assert_promises_kept();
}

#[test]
fn liars_who_offer_the_newest_shares_and_never_deal_them_do_not_stop_a_rescue() {
    let mut world = held_hostage(4);
    world.heal_network();
    world.intercept(|letter| match Message::decode(&letter.bytes) {
        Ok(Message::Keeper(keeper::Message::Ceremony(said)))
            if LIARS.contains(&letter.from) && said.phase == Phase::Dealings =>
        {
            Fate::Drop
        }
        _ => Fate::Pass,
    });
    assert!(world.run_until(REPAIR_MS, |world| {
        world.generation() > 5 && CUT_OFF.iter().all(|id| world.node(*id).takes_part())
    }));
}

#[test]
fn a_rescue_recalls_as_many_stations_as_have_left_since_the_last_sound_generation() {
    let mut world = World::new(Plan::of(8, 4));
    assert!(world.run_until_signing());
    world.isolate(&CUT_OFF[..1]);
    for outgoing in [3, 4] {
        let incoming = world.add_node(Role::Station);
        world.partition(&[incoming], &CUT_OFF[..1]);
        assert!(world.swap(outgoing, incoming, REPAIR_MS).is_some());
    }
    world.form_gang(&LIARS, Strategy::Silent);
    world.assert_promises_kept();
}

/// Every sharing then has a quorum of honest holders only if the newcomer is counted.
#[test]
fn a_swap_ordered_while_a_share_is_lacking_is_signed_with_the_help_of_its_newcomer() {
    let mut world = swapped_while_one_is_away();
    // The liars take part in every ceremony and poll, and sign nothing.
    world.heal_network();
    world.intercept(|letter| match Message::decode(&letter.bytes) {
        Ok(Message::Signing(..)) if LIARS.contains(&letter.from) => Fate::Drop,
        _ => Fate::Pass,
    });
    let incoming = world.add_node(Role::Station);
    let took_ms = world.swap(4, incoming, REPAIR_MS).expect("the successor stays unsigned");
    assert!(took_ms <= 4 * world.plan.period_ms, "{took_ms} ms");
    assert!(world.run_epochs(2).all(|epoch| world.level_mm(epoch).is_some()));
    world.assert_promises_kept();
}

/// The successor lacks a share too, and the machines are too slow for attempts that go by the clock.
#[test]
fn a_successor_that_no_earlier_sharing_can_sign_is_signed_with_the_shares_of_a_quick_attempt() {
    let mut world = swapped_while_one_is_away();
    drop_signing(&mut world, |topic| topic != Topic::Reading);
    world.restart_on(LIARS[0], Disk::default());
    world.run_epochs(4);
    assert_eq!((world.generation(), world.node(4).metric("basin_unsigned_permits")), (2, 1));
    world.heal_network();
    world.intercept(|letter| match Message::decode(&letter.bytes) {
        Ok(Message::Signing(..)) if LIARS.contains(&letter.from) => Fate::Drop,
        Ok(Message::Keeper(keeper::Message::Ceremony(said)))
            if matches!(said.speech, Speech::Chain(..)) =>
        {
            Fate::Drop
        }
        _ => Fate::Pass,
    });
    assert!(world.run_until(REPAIR_MS, |world| world.generation() == 3));
    assert!(world.run_until_signing());
}
