//! Bad gauges are flagged, sound ones are not, and liars can change neither.
#![cfg(test)]

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use basin_adversary::liar::Strategy;
use basin_adversary::sim::{Fate, Link, NodeId, Plan, River, Role, World};
use basin_protocol::motion::Topic;
use basin_protocol::reputation::Logbook;
use basin_protocol::reputation::calendar::span_start;
use basin_protocol::wire::Message;
use basin_reading::{Quorum, Scorecard};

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

/// The most liars that the reach bears, first in line to lead.
fn infested(plan: Plan, strategy: Strategy) -> (World, Vec<NodeId>) {
    let mut world = World::new(plan);
    let mut liars = world.leaders(0);
    liars.truncate(Quorum::of(world.plan.stations).max_faulty());
    world.form_gang(&liars, strategy);
    (signing(world), liars)
}

/// Runs until every running honest node serves the scorecard of the next whole span, which must
/// come before the span after it is over, and without an epoch missed.
#[track_caller]
fn next_scorecard(world: &mut World) -> Scorecard {
    let (first, period_ms) = (world.epoch() + 1, world.plan.period_ms);
    let due = span_start(&world.charter, first + Scorecard::EPOCHS + Logbook::CROSSING_EPOCHS + 2);
    let held = |world: &World, id: NodeId| world.node(id).scorecards.last().cloned();
    let nodes = [world.honest(Role::Station), world.honest(Role::Witness)].concat();
    let nodes: Vec<_> = nodes.into_iter().filter(|&id| world.node(id).is_up()).collect();
    while !nodes.iter().all(|&id| held(world, id).is_some_and(|it| it.scorecard.epoch == due)) {
        assert!(world.epoch() < due + Scorecard::EPOCHS, "no scorecard");
        world.run_for_ms(period_ms);
    }
    let signed = held(world, nodes[0]).unwrap();
    assert!(nodes.iter().all(|&id| held(world, id).unwrap().scorecard == signed.scorecard));
    signed.verify(&world.key().unwrap()).unwrap();
    assert_eq!(world.latencies(first..world.epoch()).missed, 0);
    signed.scorecard
}

fn flagged(world: &World, scorecard: &Scorecard) -> BTreeMap<NodeId, &'static str> {
    scorecard.flagged().map(|it| (world.id_of(&it.key).unwrap(), it.score.verdict())).collect()
}

#[track_caller]
fn assert_no_honest_gauge_was_ever_flagged(world: &World) {
    for signed in world.nodes().iter().flat_map(|node| &node.scorecards) {
        let flagged = flagged(world, &signed.scorecard);
        assert!(flagged.keys().all(|&id| !world.node(id).honest), "{flagged:?}");
    }
}

#[test]
fn a_drift_of_ten_millimetres_a_minute_is_flagged_within_half_an_hour_without_the_liars_help() {
    let mut world = World::new(Plan::of(4, 1));
    world.form_gang(&[0], Strategy::Silent);
    let mut world = signing(world);
    let (from, period_ms) = (world.epoch(), world.plan.period_ms);
    let drift_mm =
        move |epoch: u64| (10 * epoch.saturating_sub(from) * period_ms / MINUTE_MS) as i32;
    let gauge = River::CALM.gauge(0, 3, 4);
    world.set_gauge(3, move |epoch| Some(gauge(epoch)? + drift_mm(epoch)));
    let named = |world: &World| {
        let newest = world.node(1).scorecards.last();
        newest.is_some_and(|it| flagged(world, &it.scorecard).get(&3) == Some(&"drifting"))
    };
    assert!(world.run_until(30 * MINUTE_MS, named));
}

#[test]
fn a_drift_is_flagged_within_half_an_hour_of_a_flood_though_liars_drag_the_same_way_and_slander() {
    let river = River { wave_mm: 2000, ..FLASH_FLOOD };
    for sign in [1, -1] {
        let (mut world, liars) = infested(Plan { river, ..Plan::of(6, 4) }, Strategy::Slander);
        liars.iter().for_each(|&id| world.shift_gauge(id, sign * 5000));
        let (drifter, from) = (world.honest(Role::Station)[1], world.epoch());
        let (gauge, period_ms) = (river.gauge(0, drifter, 6), world.plan.period_ms);
        let drift_mm = move |epoch: u64| 10 * epoch.saturating_sub(from) * period_ms / MINUTE_MS;
        world.set_gauge(drifter, move |epoch| Some(gauge(epoch)? + sign * drift_mm(epoch) as i32));
        world.run_for_ms(30 * MINUTE_MS);
        let newest = &world.node(drifter).scorecards.last().unwrap().scorecard;
        assert_eq!(flagged(&world, newest).get(&drifter), Some(&"drifting"));
        for signed in &world.node(drifter).scorecards {
            let flagged = flagged(&world, &signed.scorecard);
            assert!(flagged.keys().all(|id| *id == drifter || liars.contains(id)), "{flagged:?}");
        }
    }
}

#[test]
fn weights_follow_a_station_through_restarts_and_end_with_its_swap() {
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

    // Seven reports of nine leave no choice inside the clamp; six leave the middle two.
    world.set_gauge(0, |_| Some(3040));
    world.set_gauge(4, |_| None);
    world.set_gauge(5, |_| Some(2600));
    world.set_gauge(6, |_| Some(2600));
    assert_eq!(next_level_mm(&mut world), 3020, "the plain median would be 3010");

    for id in 0..7 {
        world.restart(id);
    }
    world.run_epochs(2);
    assert_eq!(next_level_mm(&mut world), 3020, "the scorecard is on the disk");

    for outgoing in [5, 6] {
        let incoming = world.add_node(Role::Station);
        world.set_gauge(incoming, |_| Some(2600));
        assert!(world.swap(outgoing, incoming, MINUTE_MS).is_some());
        world.crash(outgoing);
    }
    assert_eq!(next_level_mm(&mut world), 3010, "newcomers start with full weight");
}

#[test]
fn a_flash_flood_flags_nobody_though_liars_drag_the_reading_and_slander() {
    for (witnesses, lie_mm) in [(4, -5000), (0, 5000)] {
        let plan = Plan { river: FLASH_FLOOD, ..Plan::of(6, witnesses).link(Link::CELLULAR) };
        let (mut world, liars) = infested(plan, Strategy::Slander);
        liars.iter().for_each(|&id| world.shift_gauge(id, lie_mm));
        next_scorecard(&mut world);
        let scorecard = next_scorecard(&mut world);
        assert!(liars.iter().all(|id| flagged(&world, &scorecard).contains_key(id)));
        assert_no_honest_gauge_was_ever_flagged(&world);
        for attack in [
            "libels_revealed",
            "frames_sent",
            "scorecard_signings_spoiled",
            "false_scorecards_decided",
        ] {
            assert!(world.attacks(attack) > 0, "{attack}");
        }
        world.assert_promises_kept();
    }
}

#[test]
fn no_strategy_blocks_the_scorecard_or_gets_an_honest_gauge_flagged() {
    for (strategy, seed) in Strategy::ALL.into_iter().zip(0..) {
        println!("{strategy}");
        let (mut world, _) = infested(Plan::of(6, 4).seed(seed).link(Link::CELLULAR), strategy);
        next_scorecard(&mut world);
        assert_no_honest_gauge_was_ever_flagged(&world);
    }
}

#[test]
fn equivocators_are_named() {
    let (mut world, liars) = infested(Plan::of(6, 4), Strategy::Equivocate);
    let scorecard = next_scorecard(&mut world);
    assert_eq!(flagged(&world, &scorecard), liars.iter().map(|&id| (id, "equivocating")).collect());
    world.assert_promises_kept();
}

#[test]
fn a_scorecard_that_cannot_be_signed_costs_no_epoch_and_leaves_nothing_behind() {
    let mut world = signing(World::new(Plan::of(4, 4)));
    let lost = Rc::new(RefCell::new(0));
    let counted = lost.clone();
    world.intercept(move |envelope| match Message::decode(&envelope.bytes) {
        Ok(Message::Signing(hearing, _)) if hearing.slot.topic == Topic::Scorecard => {
            *counted.borrow_mut() += 1;
            Fate::Drop
        }
        _ => Fate::Pass,
    });
    let end =
        span_start(&world.charter, world.epoch() + 2 * Scorecard::EPOCHS) + Scorecard::EPOCHS / 2;
    let epochs = world.run_epochs(end - world.epoch());
    assert!(*lost.borrow() > 0);
    assert_eq!(world.latencies(epochs).missed, 0);
    for node in world.nodes() {
        assert_eq!(node.scorecards, []);
        assert_eq!(
            node.metric("basin_unsigned_permits") + node.metric("basin_unsettled_stamps"),
            0
        );
    }
    world.heal_network();
    assert_eq!(next_scorecard(&mut world).flagged().count(), 0);
}

/// The mean bytes that an honest station sends for the sake of the first scorecard, and the earliest
/// and latest time after a tick at which any does.
fn cost(world: &mut World) -> (u64, u64, u64) {
    let seen = Rc::new(RefCell::new((BTreeMap::<NodeId, u64>::new(), u64::MAX, 0)));
    let (tally, honest, schedule) =
        (seen.clone(), world.honest(Role::Station), world.charter.schedule);
    world.intercept(move |envelope| {
        let counts = match Message::decode(&envelope.bytes) {
            Ok(Message::Reputation(_) | Message::Scorecard(_)) => true,
            Ok(Message::Signing(hearing, _)) => hearing.slot.topic == Topic::Scorecard,
            Ok(Message::Decide { motion, .. }) => motion.slot().topic == Topic::Scorecard,
            Ok(Message::Permit(it)) => it.resolution.motion.slot().topic == Topic::Scorecard,
            _ => false,
        };
        if counts && honest.contains(&envelope.from) {
            let after_ms = envelope.sent_ms - schedule.tick_ms(schedule.epoch_at(envelope.sent_ms));
            let (bytes, earliest_ms, latest_ms) = &mut *tally.borrow_mut();
            *bytes.entry(envelope.from).or_default() += envelope.bytes.len() as u64 + HEADER_BYTES;
            (*earliest_ms, *latest_ms) = (after_ms.min(*earliest_ms), after_ms.max(*latest_ms));
        }
        Fate::Pass
    });
    next_scorecard(world);
    world.run_epochs(2);
    let (bytes, earliest_ms, latest_ms) = seen.take();
    let mean = bytes.values().sum::<u64>() / bytes.len() as u64;
    println!("mean {mean} B, most {:?} B, {earliest_ms} to {latest_ms} ms", bytes.values().max());
    (mean, earliest_ms, latest_ms)
}

#[test]
fn thirty_stations_spend_little_on_a_scorecard() {
    let mut world = signing(World::new(Plan::of(30, 4)));
    let (bytes, ..) = cost(&mut world);
    assert!(bytes / Scorecard::EPOCHS < 500, "{bytes}");
}

#[test]
fn fourteen_slanderers_on_cellular_links_get_nothing_sent_near_a_tick() {
    let (mut world, _) = infested(Plan::of(30, 4).link(Link::CELLULAR), Strategy::Slander);
    let (_, earliest_ms, latest_ms) = cost(&mut world);
    assert!(earliest_ms >= 1500 && latest_ms <= 4000, "{earliest_ms} to {latest_ms} ms");
    assert_no_honest_gauge_was_ever_flagged(&world);
}

#[test]
#[ignore = "takes minutes"]
fn fourteen_liars_on_cellular_links_cannot_block_the_scorecard() {
    for strategy in [Strategy::Silent, Strategy::StallSigning, Strategy::Mixed, Strategy::Worst] {
        let (mut world, _) = infested(Plan::of(30, 4).link(Link::CELLULAR), strategy);
        print!("{strategy}: ");
        cost(&mut world);
        assert_no_honest_gauge_was_ever_flagged(&world);
    }
}
