//! A wait for reports costs the witnesses one word from each station at most (A2, A8).

use std::collections::{BTreeMap, BTreeSet};

use basin_adversary::liar::Strategy;
use basin_adversary::sim::{Fate, Plan, Role, World};
use basin_protocol::agreement::Step;
use basin_protocol::consensus;
use basin_protocol::wire::{Message, ToStation, ToWitness};

/// Messages between the stations and the witnesses, by kind.
type Counts = BTreeMap<&'static str, usize>;

fn kind(message: &Message) -> &'static str {
    match message {
        Message::ToWitness(ToWitness::Report { .. }) | Message::Position(_) => "reports",
        Message::ToWitness(ToWitness::Echo(_)) => "echoes",
        Message::ToWitness(
            ToWitness::Waited(_) | ToWitness::AskProposal(_) | ToWitness::PutOff { .. },
        )
        | Message::ToStation(ToStation::AskWaited(_)) => "words",
        _ => "others",
    }
}

fn healthy() -> World {
    let mut world = World::signing(Plan::of(30, 5));
    world.run_epochs(4);
    world
}

/// For each of the next epochs, its latency and its messages.
fn watch(world: &mut World, epochs: usize) -> Vec<(u64, Counts)> {
    let stations = world.ids(Role::Station);
    let sent = world.tap(move |letter, message| {
        let is_by_radio = stations.contains(&letter.from) || stations.contains(&letter.to);
        is_by_radio.then(|| kind(&message))
    });
    let watch_one = |_| {
        let epoch = world.run_epochs(1).start;
        let mut counts = Counts::from(["reports", "echoes", "words", "others"].map(|it| (it, 0)));
        sent.take().into_iter().for_each(|it| *counts.entry(it).or_default() += 1);
        println!("{:?} {counts:?}", world.latency_ms(epoch));
        (world.latency_ms(epoch).expect("it is signed"), counts)
    };
    (0..epochs).map(watch_one).collect()
}

/// What these senders send in an epoch's first second arrives so much later.
fn delay(world: &mut World, senders: Vec<usize>, by_ms: u64) {
    let schedule = world.charter.schedule;
    world.intercept(move |letter| {
        let is_early = letter.sent_ms < schedule.tick_ms(schedule.epoch_at(letter.sent_ms)) + 100;
        if is_early && senders.contains(&letter.from) { Fate::DelayMs(by_ms) } else { Fate::Pass }
    });
}

#[test]
fn a2_a_wait_that_liars_force_in_every_epoch_costs_no_word_after_the_first() {
    let mut world = healthy();
    let calm = watch(&mut world, 1).remove(0).1;
    delay(&mut world, Vec::from_iter(0..14), 2000);
    let epochs = watch(&mut world, 5);
    assert!(epochs.iter().all(|(latency_ms, _)| (1875..1950).contains(latency_ms)));
    assert_eq!(Vec::from_iter(epochs.iter().map(|it| it.1["words"])), [30 * 5, 0, 0, 0, 0]);
    // A proposal that lacks reports is echoed to the two witnesses on duty, for the scores.
    assert!(epochs.iter().all(|(_, it)| it["echoes"] <= 2 * calm["echoes"]));
    // The others pass the signature on to the liars, whose promises have not come yet.
    assert!(epochs.iter().all(|(_, it)| it["others"] <= calm["others"] + 14 * 4));
}

#[test]
fn a2_the_wait_for_dead_stations_beside_a_dead_witness_costs_one_word_and_the_echoes() {
    let mut world = healthy();
    let calm = watch(&mut world, 1).remove(0).1;
    let dead = [0, 1, 2, world.founding_witnesses()[0]];
    dead.into_iter().for_each(|id| world.crash(id));
    let epochs = watch(&mut world, 4);
    assert_eq!(Vec::from_iter(epochs.iter().map(|it| it.0 > 1875)), [true, true, false, false]);
    assert_eq!(Vec::from_iter(epochs.iter().map(|it| it.1["words"])), [27 * 5, 0, 0, 0]);
    assert!(epochs.iter().all(|(_, it)| it["echoes"] == 27 * 5));
    assert!(epochs.iter().all(|(_, it)| it["others"] <= calm["others"] + 30));
}

#[test]
fn a8_witnesses_that_stay_slow_are_asked_once() {
    let mut world = healthy();
    let witnesses = world.founding_witnesses();
    delay(&mut world, witnesses, 400);
    let words = watch(&mut world, 5).into_iter().map(|(_, it)| it["words"]);
    assert_eq!(Vec::from_iter(words), [30 * 5, 0, 0, 0, 0]);
}

#[test]
fn a4_slow_votes_after_equal_bids_bring_no_second_turn() {
    let mut world = World::signing(Plan::of(7, 5));
    world.intercept(|letter| match Message::decode(&letter.bytes) {
        Ok(Message::ToWitness(ToWitness::Epochs(
            consensus::Message::Prevote(..) | consensus::Message::Precommit(..),
        ))) => Fate::DelayMs(700),
        _ => Fate::Pass,
    });
    let turns = world.tap(|_, message| match message {
        Message::ToWitness(ToWitness::Choosing { step: Step::Bid(it), .. }) => Some(it.bid.turn),
        _ => None,
    });
    let epochs = world.run_epochs(3);
    assert!(world.latency_ms(epochs.end - 1).is_some_and(|it| it > 1400));
    assert_eq!(turns.take().into_iter().max(), Some(1));
}

/// The attempts of each witness, in turn, in the epoch after this fault among 14 `patient` liars.
fn attempts_after(fault: impl FnOnce(&mut World)) -> [usize; 5] {
    let mut world = World::new(Plan::of(30, 5));
    world.form_gang(&Vec::from_iter(0..14), Strategy::Patient);
    assert!(world.run_until_signing());
    let epoch = world.run_epochs(2).end;
    fault(&mut world);
    let calls = world.tap(|letter, message| match message {
        Message::ToStation(ToStation::Signing { call, .. }) => {
            Some((letter.from, call.attempt?.number))
        }
        _ => None,
    });
    world.run_to_ms(world.charter.schedule.deadline_ms(epoch) - 1);
    assert_eq!(world.level_mm(epoch), None);
    let attempts = BTreeSet::from_iter(calls.take());
    let count = |by| attempts.iter().filter(|it| it.0 == by).count();
    [0, 1, 2, 3, 4].map(|later| count(world.coordinator(epoch + later)))
}

#[test]
fn s2_witnesses_off_duty_make_few_attempts_while_stations_are_missing() {
    let counts = attempts_after(|world| [0, 1, 29].into_iter().for_each(|id| world.crash(id)));
    assert!(counts[..2].iter().all(|it| *it >= 10), "{counts:?}");
    assert!(counts[2..].iter().all(|it| (1..=3).contains(it)), "{counts:?}");
}

/// The shares take 300 ms, and one honest station's take longer than the epoch.
#[test]
fn s2_witnesses_off_duty_make_few_attempts_while_stations_are_slow() {
    let counts = attempts_after(|world| {
        world.intercept(|letter| match Message::decode(&letter.bytes) {
            Ok(Message::ToWitness(ToWitness::Signing(it))) if it.share.is_some() => {
                Fate::DelayMs(if letter.from == 29 { 4000 } else { 300 })
            }
            _ => Fate::Pass,
        })
    });
    assert!(counts[..2].iter().all(|it| *it >= 7), "{counts:?}");
    assert!(counts[2..].iter().all(|it| (1..=4).contains(it)), "{counts:?}");
}
