//! Bad gauges are flagged, sound ones are not, and liars can change neither.
#![cfg(test)]

use std::collections::BTreeMap;

use basin_adversary::liar::Strategy;
use basin_adversary::sim::{Link, NodeId, Plan, River, Role, World};
use basin_protocol::log::{Place, Post};
use basin_protocol::signing::Topic;
use basin_protocol::wire::{Message, ToStation, ToWitness};
use basin_protocol::{board, history};
use basin_reading::{Page, Quorum, Scorecard};
use basin_reputation::Logbook;

/// What QUIC, UDP and IP add to a message.
const HEADER_BYTES: u64 = 60;
const MINUTE_MS: u64 = 60_000;
/// A wave of 6 m that rises 300 mm a minute, and takes five minutes to cross the reach.
const FLASH_FLOOD: River = River {
    wave_mm: 6000,
    wave_epochs: 480,
    crossing_epochs: Logbook::CROSSING_EPOCHS,
    ..River::CALM
};

fn signing(mut world: World) -> World {
    assert!(world.run_until_signing());
    world
}

/// The most liars that the reach bears, stations and witnesses, first in line to lead. Returns the
/// stations.
fn infested(plan: Plan, strategy: Strategy) -> (World, Vec<NodeId>) {
    let liars = Vec::from_iter(0..Quorum::of(plan.stations).max_faulty());
    let witnesses = (plan.stations..).take(plan.witnesses.saturating_sub(1) / 3);
    let mut world = World::new(plan);
    world.form_gang(&Vec::from_iter(liars.iter().copied().chain(witnesses)), strategy);
    (signing(world), liars)
}

fn scorecards(world: &World, id: NodeId) -> impl DoubleEndedIterator<Item = &Scorecard> {
    world.node(id).disk.pages.values().map(|signed| &signed.page.scorecard)
}

/// Runs until every running honest node serves the next page whose gauges were watched from now on
/// for a whole page. It must come within six epochs of its last, and without an epoch missed.
#[track_caller]
fn next_scorecard(world: &mut World) -> Scorecard {
    let (first, origin) = (world.epoch() + 1, world.first_epoch().unwrap());
    let due = origin + (first - origin + Logbook::CROSSING_EPOCHS).next_multiple_of(Page::EPOCHS);
    let held = |world: &World, id: NodeId| world.node(id).disk.pages.get(&due).cloned();
    let nodes = [world.honest(Role::Station), world.honest(Role::Witness)].concat();
    let nodes: Vec<_> = nodes.into_iter().filter(|&id| world.node(id).is_up()).collect();
    while !nodes.iter().all(|&id| held(world, id).is_some()) {
        assert!(world.epoch() < due + Page::EPOCHS + 6, "no page");
        world.run_epochs(1);
    }
    let signed = held(world, nodes[0]).unwrap();
    assert!(nodes.iter().all(|&id| held(world, id).unwrap().page == signed.page));
    signed.verify(&world.key().unwrap()).unwrap();
    assert_eq!(world.latencies(first..world.epoch()).missed, 0);
    signed.page.scorecard
}

fn flagged(world: &World, scorecard: &Scorecard) -> BTreeMap<NodeId, &'static str> {
    scorecard.flagged().map(|it| (world.id_of(&it.key).unwrap(), it.score.verdict())).collect()
}

#[track_caller]
fn assert_no_honest_gauge_was_ever_flagged(world: &World) {
    for page in world.history.pages.values() {
        let flagged = flagged(world, &page.scorecard);
        assert!(flagged.keys().all(|&id| !world.node(id).honest), "{flagged:?}");
    }
}

#[test]
fn k7_a_drift_of_ten_millimetres_a_minute_is_flagged_within_half_an_hour_without_the_liars_help() {
    let mut world = World::new(Plan::of(4, 1));
    world.form_gang(&[0], Strategy::Silent);
    let mut world = signing(world);
    let (from, period_ms) = (world.epoch(), world.plan.period_ms);
    let drift_mm =
        move |epoch: u64| (10 * epoch.saturating_sub(from) * period_ms / MINUTE_MS) as i32;
    let gauge = River::CALM.gauge(0, 3, 4);
    world.set_gauge(3, move |epoch| Some(gauge(epoch)? + drift_mm(epoch)));
    let named = |world: &World| {
        let newest = scorecards(world, 1).next_back();
        newest.is_some_and(|it| flagged(world, it).get(&3) == Some(&"drifting"))
    };
    assert!(world.run_until(30 * MINUTE_MS, named));
}

#[test]
fn k7_a_drift_is_flagged_within_half_an_hour_of_a_flood_though_liars_drag_the_same_way_and_slander()
{
    let river = River { wave_mm: 2000, ..FLASH_FLOOD };
    for sign in [1, -1] {
        let (mut world, liars) = infested(Plan { river, ..Plan::of(6, 4) }, Strategy::Slander);
        liars.iter().for_each(|&id| world.shift_gauge(id, sign * 5000));
        let (drifter, from) = (world.honest(Role::Station)[1], world.epoch());
        let (gauge, period_ms) = (river.gauge(0, drifter, 6), world.plan.period_ms);
        let drift_mm = move |epoch: u64| 10 * epoch.saturating_sub(from) * period_ms / MINUTE_MS;
        world.set_gauge(drifter, move |epoch| Some(gauge(epoch)? + sign * drift_mm(epoch) as i32));
        world.run_for_ms(30 * MINUTE_MS);
        let newest = scorecards(&world, drifter).next_back().unwrap();
        assert_eq!(flagged(&world, newest).get(&drifter), Some(&"drifting"));
        for scorecard in scorecards(&world, drifter) {
            let flagged = flagged(&world, scorecard);
            assert!(flagged.keys().all(|id| *id == drifter || liars.contains(id)), "{flagged:?}");
        }
    }
}

#[test]
fn k7_weights_follow_a_station_through_restarts_and_end_with_its_swap() {
    let mut world = signing(World::new(Plan::of(9, 1)));
    let levels_mm = [3000, 3010, 3020, 3030, 3040, 3400, 3400];
    for (id, level_mm) in levels_mm.into_iter().enumerate() {
        world.set_gauge(id, move |epoch| Some(level_mm + i32::from(id == 6) * (epoch % 20) as i32));
    }
    [7, 8].into_iter().for_each(|id| world.crash(id));
    let next_level_mm = |world: &mut World| {
        let last = world.run_epochs(3).end - 1;
        world.level_mm(last).unwrap()
    };
    assert_eq!(next_level_mm(&mut world), 3030, "the plain median");

    let scorecard = next_scorecard(&mut world);
    let expected = [(5, "stuck"), (6, "drifting"), (7, "silent"), (8, "silent")];
    assert_eq!(flagged(&world, &scorecard), expected.into());

    // A page gives the weights once it has been over for 12 epochs (A3).
    world.run_epochs(12);
    // Seven reports of nine leave no choice inside the clamp; six leave the middle two. The flagged
    // gauges read nearer to those than two sound ones do, so only their weight can tell against them.
    world.set_gauge(0, |_| Some(3400));
    world.set_gauge(3, |_| Some(3300));
    world.set_gauge(4, |_| None);
    world.set_gauge(5, |_| Some(2990));
    world.set_gauge(6, |_| Some(2990));
    assert_eq!(next_level_mm(&mut world), 3020, "the plain median would be 3010");

    for id in (0..7).chain([9]) {
        world.restart(id);
    }
    world.run_epochs(2);
    assert_eq!(next_level_mm(&mut world), 3020, "the scorecard is on the disk");

    for outgoing in [5, 6] {
        let incoming = world.add_node(Role::Station);
        world.set_gauge(incoming, |_| Some(2990));
        assert!(world.swap(outgoing, incoming, MINUTE_MS).is_some());
        world.kill_sensor(outgoing, u64::MAX);
    }
    assert_eq!(next_level_mm(&mut world), 3010, "newcomers start with full weight");
}

#[test]
fn k7_a_flash_flood_flags_nobody_though_liars_drag_the_reading_and_slander() {
    for lie_mm in [-5000, 5000] {
        let plan = Plan { river: FLASH_FLOOD, ..Plan::of(6, 4).link(Link::CELLULAR) };
        let (mut world, liars) = infested(plan, Strategy::Slander);
        liars.iter().for_each(|&id| world.shift_gauge(id, lie_mm));
        next_scorecard(&mut world);
        let scorecard = next_scorecard(&mut world);
        assert!(liars.iter().all(|id| flagged(&world, &scorecard).contains_key(id)));
        assert_no_honest_gauge_was_ever_flagged(&world);
        for attack in ["libels_posted", "frames_sent"] {
            assert!(world.attacks(attack) > 0, "{attack}");
        }
        world.assert_promises_kept();
    }
}

#[test]
fn k7_no_strategy_blocks_the_scorecard_or_gets_an_honest_gauge_flagged() {
    for (strategy, seed) in Strategy::ALL.into_iter().zip(0..) {
        println!("{strategy}");
        let (mut world, _) = infested(Plan::of(6, 4).seed(seed).link(Link::CELLULAR), strategy);
        next_scorecard(&mut world);
        assert_no_honest_gauge_was_ever_flagged(&world);
    }
}

#[test]
fn k7_equivocators_are_named() {
    let (mut world, liars) = infested(Plan::of(6, 4), Strategy::Equivocate);
    let scorecard = next_scorecard(&mut world);
    assert_eq!(flagged(&world, &scorecard), liars.iter().map(|&id| (id, "equivocating")).collect());
    world.assert_promises_kept();
}

fn is_for_a_page(message: &Message) -> bool {
    let are_scores = |(place, _): &(Place, _)| matches!(place, Place::Scores { .. });
    match message {
        Message::ToStation(ToStation::Signing { call, .. }) => matches!(call.topic, Topic::Page(_)),
        Message::ToWitness(ToWitness::Signing(reply)) => matches!(reply.topic, Topic::Page(_)),
        Message::History(history::Message::News(news)) => !news.pages.is_empty(),
        Message::Log(board::Message::Offer(names)) => names.iter().any(are_scores),
        Message::Log(board::Message::Post(post)) => matches!(**post, Post::Scores(_)),
        _ => false,
    }
}

#[test]
fn k7_a_page_that_cannot_be_signed_costs_no_epoch_and_is_signed_afterwards() {
    let mut world = signing(World::new(Plan::of(4, 4)));
    let is_a_call = |it: &Message| matches!(it, Message::ToStation(_)) && is_for_a_page(it);
    let lost = world.tap(move |_, message| is_a_call(&message).then_some(()));
    world.lose(move |_, message| is_a_call(&message));
    let epochs = world.run_epochs(5 * Page::EPOCHS / 2);
    assert!(!lost.take().is_empty());
    assert_eq!(world.latencies(epochs).missed, 0);
    for node in world.nodes() {
        assert!(node.disk.pages.is_empty());
        assert!(node.disk.values.keys().all(|label| !label.0.starts_with("permit")));
    }
    world.heal_network();
    assert_eq!(next_scorecard(&mut world).flagged().count(), 0);
    world.assert_promises_kept();
}

/// The mean bytes that an honest station sends for the sake of each page, and the earliest time
/// after a tick at which any posts its scores.
fn cost(world: &mut World) -> (u64, u64) {
    let (honest, schedule) = (world.honest(Role::Station), world.charter.schedule);
    let count = honest.len() as u64;
    let sent = world.tap(move |letter, message| {
        let after_ms = letter.sent_ms - schedule.tick_ms(schedule.epoch_at(letter.sent_ms));
        let scored_ms = matches!(message, Message::Log(_)).then_some(after_ms);
        let counts = is_for_a_page(&message) && honest.contains(&letter.from);
        counts.then_some((letter.bytes.len() as u64 + HEADER_BYTES, scored_ms))
    });
    next_scorecard(world);
    let (sent, pages) = (sent.take(), world.history.pages.len() as u64);
    let mean = sent.iter().map(|(bytes, _)| bytes).sum::<u64>() / count / pages;
    let earliest_ms = sent.iter().filter_map(|(_, scored_ms)| *scored_ms).min().unwrap();
    println!("{mean} B a page, from {earliest_ms} ms after a tick");
    (mean, earliest_ms)
}

#[test]
fn k7_thirty_stations_spend_little_on_a_page() {
    let mut world = signing(World::new(Plan::of(30, 4)));
    let (bytes, _) = cost(&mut world);
    assert!(bytes / Page::EPOCHS < 500, "{bytes}");
}

/// Scores wait until the epoch is signed, which on these links takes 300 ms at the very least.
#[test]
fn k7_fourteen_slanderers_on_cellular_links_get_no_scores_sent_near_a_tick() {
    let (mut world, _) = infested(Plan::of(30, 4).link(Link::CELLULAR), Strategy::Slander);
    let (_, earliest_ms) = cost(&mut world);
    assert!(earliest_ms >= 300, "{earliest_ms} ms");
    assert_no_honest_gauge_was_ever_flagged(&world);
}

#[test]
#[ignore = "takes minutes"]
fn k7_fourteen_liars_on_cellular_links_cannot_block_the_scorecard() {
    for strategy in [Strategy::Silent, Strategy::StallSigning, Strategy::Mixed, Strategy::Worst] {
        let (mut world, _) = infested(Plan::of(30, 4).link(Link::CELLULAR), strategy);
        print!("{strategy}: ");
        cost(&mut world);
        assert_no_honest_gauge_was_ever_flagged(&world);
    }
}
