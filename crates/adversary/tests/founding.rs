//! Making the key, through real stations and witnesses.
#![cfg(test)]

use basin_adversary::liar::Strategy;
use basin_adversary::sim::{Fate, Link, Plan, Role, World};
use basin_protocol::board;
use basin_protocol::log::Post;
use basin_protocol::wire::Message;

/// K4: the first epoch is two ticks after the result's round.
const CEREMONY_S: u64 = 20;

fn seconds_until_signing(world: &mut World) -> u64 {
    let started_ms = world.now_ms();
    assert!(world.run_until_signing());
    (world.now_ms() - started_ms) / 1000
}

fn holders(world: &World) -> usize {
    world.seated().into_iter().filter(|&id| world.holds_share(id)).count()
}

/// One plan and its result.
fn took_one_ceremony(world: &World) -> bool {
    world.sharings()[0].id.slot == 1
}

#[test]
fn k2_founders_who_are_all_there_make_the_key_at_once() {
    for (stations, witnesses) in [(3, 4), (4, 1), (7, 3), (7, 4), (30, 4)] {
        let mut world = World::new(Plan::of(stations, witnesses));
        assert!(seconds_until_signing(&mut world) <= 15);
        assert_eq!(holders(&world), stations);
        world.assert_promises_kept();
    }
}

#[test]
fn k2_fourteen_absent_founders_get_their_shares_when_they_come() {
    let mut world = World::new(Plan::of(30, 4));
    (0..14).for_each(|id| world.crash(id));
    world.run_for_ms(120_000);
    assert_eq!((world.key(), world.awaited()), (None, Vec::from_iter(0..14)));
    world.found_without(&world.awaited());
    assert!(seconds_until_signing(&mut world) < CEREMONY_S);
    assert_eq!(holders(&world), 16);

    (0..14).for_each(|id| world.start(id));
    world.run_epochs(2);
    (16..30).for_each(|id| world.crash(id));
    assert!(world.run_epochs(2).all(|epoch| world.level_mm(epoch).is_some()));
    world.assert_promises_kept();
}

#[test]
fn k2_less_than_a_quorum_of_founders_waits() {
    let mut world = World::new(Plan::of(7, 4));
    (0..4).for_each(|id| world.crash(id));
    world.found_without(&[0, 1, 2, 3]);
    assert!(!world.run_until_signing());
    assert_eq!(world.key(), None);
    world.start(0);
    assert!(world.run_until_signing());
    world.assert_promises_kept();
}

/// Only the witnesses are wired.
fn swamped(stations: usize, link: Link) -> World {
    let mut world = World::new(Plan::of(stations, 4));
    for station in 0..stations {
        for witness in world.ids(Role::Witness) {
            world.set_link(station, witness, link);
            world.set_link(witness, station, link);
        }
    }
    world
}

#[test]
fn k4_founders_on_swamped_machines_need_only_one_ceremony() {
    let mut world = swamped(7, Link::between_ms(200, 1200));
    assert!(world.run_until(60_000, |world| world.key().is_some()));
    assert!(took_one_ceremony(&world));
}

#[test]
fn k3_bad_dealers_do_not_stop_a_founding_where_messages_are_slow() {
    let mut world = swamped(8, Link::between_ms(700, 1400));
    world.form_gang(&[0, 1, 2], Strategy::BadDealer);
    assert!(world.run_until(300_000, |world| world.key().is_some()));
    assert_eq!(world.end_without_liars(), []);
}

#[test]
fn k2_founders_wait_for_slow_witnesses() {
    let mut world = World::new(Plan::of(7, 4));
    let witnesses = world.ids(Role::Witness);
    witnesses.iter().for_each(|id| world.crash(*id));
    world.run_epochs(12);
    witnesses.iter().for_each(|id| world.start(*id));
    assert!(seconds_until_signing(&mut world) < 20);
    assert!(took_one_ceremony(&world));
}

/// Whether the first two epochs are on time, if the stations hear of the key so long after the first tick.
fn on_time_after_a_late_key(late_ms: i64) -> [bool; 2] {
    let mut world = World::new(Plan::of(7, 4).link(Link::CELLULAR));
    let schedule = world.charter.schedule;
    world.intercept(move |letter| match Message::decode(&letter.bytes) {
        Ok(Message::Log(board::Message::Post(post))) if letter.to < 7 => match *post {
            Post::Head(head) => head.value.state.founding.map_or(Fate::Pass, |founding| {
                let until_ms =
                    schedule.tick_ms(founding.first_epoch).saturating_add_signed(late_ms);
                Fate::DelayMs(until_ms.saturating_sub(letter.sent_ms))
            }),
            _ => Fate::Pass,
        },
        _ => Fate::Pass,
    });
    assert!(world.run_until(60_000, |world| world.node(0).pinned_key.is_some()));
    let first_epoch = world.first_epoch().unwrap();
    let due_ms = schedule.tick_ms(first_epoch).saturating_add_signed(late_ms);
    assert!(world.now_ms() >= due_ms, "the key was not late");
    world.assert_promises_kept();
    [0, 1].map(|later| world.latency_ms(first_epoch + later).is_some_and(|ms| ms < 5000))
}

#[test]
fn k4_a_key_that_comes_late_costs_no_epoch_that_has_time_left() {
    assert_eq!(on_time_after_a_late_key(-2600), [true, true]);
    assert_eq!(on_time_after_a_late_key(800), [true, true]);
}

/// A station reports nothing before it has learned the key.
#[test]
#[should_panic(expected = "the first epoch is lost")]
fn known_issue_a_key_that_is_stalled_past_the_first_epoch_costs_none() {
    let [first, second] = on_time_after_a_late_key(5800);
    assert!(second);
    assert!(first, "the first epoch is lost");
}

#[test]
fn k4_witnesses_that_all_lose_their_disks_and_pins_found_no_second_key() {
    let mut world = World::signing(Plan::of(5, 4));
    for id in world.ids(Role::Witness) {
        world.node_mut(id).pinned_key = None;
        world.restart_on(id, Default::default());
    }
    world.assert_promises_kept();
    assert_eq!(world.history.keys.len(), 1);
}

/// So it is for every founder of a reach that was founded up to data format 9.
#[test]
fn k4_a_founder_that_has_no_key_and_is_shown_no_proof_asks_for_its_pinned_key() {
    const ADVICE: &str = "copy the reach's key";
    let mut world = World::signing(Plan::of(5, 4));
    world.intercept(|letter| match Message::decode(&letter.bytes) {
        Ok(Message::Log(board::Message::Post(post))) if matches!(*post, Post::Founded(_)) => {
            Fate::Drop
        }
        _ => Fate::Pass,
    });
    let key = world.node_mut(0).pinned_key.take();
    world.restart_on(0, Default::default());
    assert!(world.run_until(60_000, |it| it.warns(0, ADVICE)) && !world.holds_share(0));

    world.node_mut(0).pinned_key = key;
    world.restart(0);
    assert!(world.run_until(60_000, |it| it.holds_share(0)));
    assert!(!world.warns(0, ADVICE));
}
