//! What the witnesses tell the desk of a station that reports, and spoils signatures.

use std::cell::Cell;
use std::rc::Rc;

use basin_adversary::liar::Strategy;
use basin_adversary::sim::Plan;
use basin_protocol::health::{Cause, HealthReport};
use basin_protocol::signing::Reply;
use basin_protocol::statement::decode;
use basin_protocol::wire::ToStation;

use super::*;

/// For each of the five stations, how many of the four witnesses find fault with it.
fn findings(mut world: World) -> Vec<usize> {
    let witnesses = 5..9;
    for _ in 0..24 {
        world.run_epochs(1);
        witnesses.clone().for_each(|id| world.give_vitals(id));
    }
    let signed = witnesses.map(|id| world.node(id).status().unwrap().health.unwrap());
    let reports =
        Vec::from_iter(signed.map(|it| decode::<Signed<HealthReport>>(&it).unwrap().statement));
    let count = |seat: usize| {
        reports.iter().filter(|it| it.stations[seat].cause != Cause::Reporting).count()
    };
    (0..5).map(count).collect()
}

#[test]
fn a_station_that_gives_false_shares_is_flagged() {
    let mut world = World::new(Plan::of(5, 4));
    world.form_gang(&[0], Strategy::StallSigning);
    assert!(world.run_until(90_000, |it| it.first_epoch().is_some_and(|e| e <= it.epoch())));
    assert!(matches!(findings(world)[..], [2..=4, 0, 0, 0, 0]));
}

fn withhold_the_shares_of(world: &mut World, station: usize) {
    world.lose(move |envelope, message| {
        envelope.from == station
            && matches!(
                message,
                Message::ToWitness(ToWitness::Signing(Reply { share: Some(_), .. }))
            )
    });
}

#[test]
fn a_station_that_withholds_its_shares_is_not_ok() {
    let mut world = World::signing(Plan::of(5, 4));
    withhold_the_shares_of(&mut world, 0);
    assert!(findings(world)[0] >= 2, "it counts in the margin");
}

/// Runs with the witnesses' health reports, and gives how many find that each station gives no shares.
fn without_shares(world: &mut World, stations: usize, epochs: u64) -> Vec<usize> {
    let witnesses = stations..stations + 5;
    for _ in 0..epochs {
        world.run_epochs(1);
        (0..witnesses.end).for_each(|id| world.give_vitals(id));
    }
    let signed = witnesses.map(|id| world.node(id).status().unwrap().health.unwrap());
    let reports =
        Vec::from_iter(signed.map(|it| decode::<Signed<HealthReport>>(&it).unwrap().statement));
    let count = |seat: usize| {
        reports
            .iter()
            .filter(|it| it.stations.get(seat).is_some_and(|it| it.cause == Cause::GivesNoShares))
            .count()
    };
    (0..stations).map(count).collect()
}

#[test]
fn a_station_that_no_signature_needs_is_checked_in_its_turn_and_soon_after_a_restart() {
    let mut world = World::signing(Plan::of(7, 5));
    assert_eq!(without_shares(&mut world, 7, 12), [0; 7]);
    withhold_the_shares_of(&mut world, 5);
    withhold_the_shares_of(&mut world, 6);
    world.restart(6);
    assert!(matches!(without_shares(&mut world, 7, 30)[..], [0, 0, 0, 0, 0, 0, 3..=5]));
    assert!(matches!(without_shares(&mut world, 7, 8 * 24)[..], [0, 0, 0, 0, 0, 3..=5, 3..=5]));
}

#[test]
fn no_honest_station_on_a_stalling_radio_is_found_to_give_no_shares() {
    let plan = Plan::of(9, 5).radios(basin_links::Profile::Field);
    let mut world = World::signing(Plan { stalls: 4, ..plan });
    for station in 0..9 {
        world.restart(station);
        for _ in 0..8 {
            let findings = without_shares(&mut world, 9, 1);
            assert!(findings.iter().all(|it| *it < 3), "{findings:?}");
        }
    }
}

/// A spot check has the number before that of the attempt which it copies.
#[test]
#[should_panic(expected = "the liar passes for sound")]
fn known_issue_a_station_that_signs_only_in_spot_checks_is_found_out() {
    const LIAR: NodeId = 6;
    let mut world = World::signing(Plan::of(7, 5));
    without_shares(&mut world, 7, 12);
    let (mut attempts, mut checks) = (BTreeSet::new(), BTreeSet::new());
    let passed = Rc::new(Cell::new(0));
    let count = passed.clone();
    world.lose(move |letter, message| match message {
        Message::ToStation(ToStation::Signing { call, .. }) => {
            if let Some(attempt) = call.attempt {
                let name = (letter.from, call.topic, attempt.number);
                let copied = (letter.from, call.topic, attempt.number.wrapping_add(1));
                if attempts.insert(name) && attempts.contains(&copied) {
                    checks.insert(name);
                }
            }
            false
        }
        Message::ToWitness(ToWitness::Signing(Reply {
            topic, share: Some((number, _)), ..
        })) if letter.from == LIAR => {
            let is_a_check = checks.contains(&(letter.to, topic, number));
            count.set(count.get() + u32::from(is_a_check));
            !is_a_check
        }
        _ => false,
    });
    world.restart(LIAR);
    let first = world.epoch() + 1;
    let findings = without_shares(&mut world, 7, 30);
    assert!(passed.get() > 0 && findings[..LIAR] == [0; LIAR], "{findings:?}");
    assert_eq!(world.latencies(first..world.epoch()).missed, 0);
    assert!(findings[LIAR] >= 3, "the liar passes for sound");
}
