//! Spoiled attempts, greedy coordinators, and the slowest epoch that liars can force.

use std::collections::BTreeSet;

use basin_adversary::liar::{Strategy, made_up_attempt};
use basin_adversary::sim::{Fate, Link, NodeId, Plan, Role, World};
use basin_protocol::machine::Label;
use basin_protocol::seats::Seat;
use basin_protocol::signing::{Attempt, Call, Memory, Reply, Topic};
use basin_protocol::statement::{encode, load};
use basin_protocol::wire::{Message, ToStation, ToWitness};

use crate::script::*;

fn attempt_of(message: &Message) -> Option<&Attempt> {
    match message {
        Message::ToStation(ToStation::Signing { call, .. }) => call.attempt.as_ref(),
        _ => None,
    }
}

fn is_share(message: &Message) -> bool {
    matches!(message, Message::ToWitness(ToWitness::Signing(Reply { share: Some(_), .. })))
}

/// Half of them corrupt their share, and are free again at once unless it is examined.
#[test]
fn s2_fourteen_stallers_spoil_fourteen_attempts_and_no_more_and_none_in_the_next_epoch() {
    let mut world = World::new(Plan::of(30, 1).link(Link::between_ms(20, 20)));
    let (liars, coordinator) = (front(&world, 0), world.founding_witnesses()[0]);
    liars.iter().for_each(|&id| world.set_link(id, coordinator, Link::LOCAL));
    world.form_gang(&liars, Strategy::StallSigning);
    assert!(world.run_until_signing());
    assert_eq!(world.attacks("attempts_spoiled"), 14);
    let epochs = world.epoch()..world.run_epochs(1).end;
    assert_eq!(world.attacks("attempts_spoiled"), 14);
    assert_all_signed(&mut world, epochs);
}

/// A signer gives a coordinator only so many shares. The liars are spent from any seat on, and
/// only one witness coordinates, which has a strike against each honest station. It may
/// hit on the honest early by luck, and then another seed runs.
#[test]
fn s3_liars_cannot_make_the_one_honest_coordinator_use_up_its_allowance() {
    for first in [0, 5, 16] {
        let spends_every_liar = |seed: u64| {
            let mut world = World::new(Plan::of(30, 1).seed(seed).link(Link::between_ms(1, 70)));
            let liars = Vec::from_iter(first..first + 14);
            liars.iter().for_each(|&id| world.set_link(id, 30, Link::LOCAL));
            let honest = (0..30).filter(|id| !liars.contains(id));
            let strikes = honest.map(|id| (world.node(id).member.key, 4)).collect();
            let memory = encode(&Memory { strikes, ..Memory::default() });
            world.node_mut(30).disk.values.insert(Label("coordinator".into()), memory.into());
            world.form_gang(&liars, Strategy::Worst);
            assert!(world.run_until_signing());
            let spoiled = world.attacks("attempts_spoiled");
            let first = world.first_epoch().expect("there is a key");
            assert_on_time(&mut world, first..first + 1);
            spoiled >= 14
        };
        assert!((first as u64..).take(8).any(spends_every_liar), "from seat {first}");
    }
}

/// The reach's first epoch, in which no liar has a record yet. The liars force the whole wait, their
/// witness forces a second turn of bids and wastes shares, and one spoils each honest attempt.
fn worst_epoch_ms(plan: Plan) -> Option<u64> {
    let (witnesses, delta_ms) = (plan.witnesses, plan.delta_ms);
    let mut world = World::new(plan);
    let liars = front(&world, 1);
    world.form_gang(&liars, Strategy::Worst);
    // They are first to offer, and so are picked until every one of them is spent.
    for (liar, honest) in
        liars.iter().flat_map(|&liar| (0..30 + witnesses).map(move |id| (liar, id)))
    {
        world.set_link(liar, honest, Link::LOCAL);
        world.set_link(honest, liar, Link::LOCAL);
    }
    let epoch = found(&mut world);
    world.run_epochs(1);
    for attack in ["reports_skipped", "views_equivocated", "last_round_reveals", "shares_wasted"] {
        assert!(world.attacks(attack) > 0, "{attack}");
    }
    assert!(world.attacks("attempts_spoiled") >= 14, "{}", world.attacks("attempts_spoiled"));
    let latency_ms = world.latency_ms(epoch)?;
    assert!(latency_ms > 10 * delta_ms, "{latency_ms}");
    Some(latency_ms)
}

/// Cellular links whose slowest hop takes half of Δ.
const SLOW_CELLULAR: Link = Link { delay_us: 75_000 - Link::CELLULAR.jitter_us, ..Link::CELLULAR };

#[track_caller]
fn assert_worst_epochs_are_on_time(link: Link) {
    let plans = (0..3).map(|seed| Plan::of(30, 4).seed(seed).link(link));
    let latencies_ms = Vec::from_iter(plans.map(worst_epoch_ms));
    println!("{latencies_ms:?}");
    assert!(latencies_ms.iter().all(Option::is_some), "{latencies_ms:?}");
}

#[test]
fn s2_the_worst_epoch_meets_its_deadline_on_cellular_links() {
    assert_worst_epochs_are_on_time(Link::CELLULAR);
}

#[test]
fn s2_the_worst_epoch_meets_its_deadline_when_hops_take_up_to_half_of_delta() {
    assert_worst_epochs_are_on_time(SLOW_CELLULAR);
}

#[test]
fn s2_the_worst_epoch_meets_its_deadline_on_lossless_links_of_mixed_speed() {
    assert_worst_epochs_are_on_time(Link::between_ms(1, 74));
}

#[test]
fn s2_the_worst_epoch_meets_its_deadline_when_every_hop_takes_half_of_delta() {
    // In one of these the lying witness is the first coordinator.
    for later_epochs in 0..4 {
        let plan = Plan { later_epochs, ..Plan::of(30, 4).link(Link::between_ms(75, 75)) };
        let latency_ms = worst_epoch_ms(plan);
        println!("{latency_ms:?}");
        // The wait, and 14 round trips: it is sooner only if the liars were not picked to sign.
        assert!(latency_ms > Some(1875 + 14 * 150), "{latency_ms:?}");
    }
}

/// Honest signers take a second over each share, so getting past 14 liars outlasts the epoch.
#[test]
fn s4_a_starved_reach_gets_past_its_liars_in_the_end() {
    let mut world = World::new(Plan::of(30, 4));
    let liars = front(&world, 0);
    world.form_gang(&liars, Strategy::StallSigning);
    filter(&mut world, move |from, _, message| {
        if is_share(message) && !liars.contains(&from) { Fate::DelayMs(1000) } else { Fate::Pass }
    });
    let epoch = found(&mut world);
    assert!(world.run_until(30_000, |world| world.level_mm(epoch).is_some()));
    assert!(world.latency_ms(epoch) > Some(world.plan.period_ms));
    world.assert_promises_kept();
}

/// The first coordinator's shares arrive a whole period late, amid its next signing.
#[test]
fn s3_a_late_share_is_not_taken_for_another_attempt() {
    let mut world = signing(Plan::of(SMALL, 4));
    let (leader, period_ms) = (world.founding_witnesses()[0], world.plan.period_ms);
    world.run_epochs(0);
    filter(&mut world, move |_, to, message| {
        if is_share(message) && to == leader { Fate::DelayMs(period_ms - 2) } else { Fate::Pass }
    });
    let epochs = world.run_epochs(4);
    assert!((0..SMALL).all(|id| blamed(&world, id) == 0));
    assert_all_signed(&mut world, epochs);
}

#[test]
fn s3_a_request_with_too_many_signers_is_refused_and_a_nonce_signs_once() {
    let mut world = signing(Plan::of(SMALL, 4));
    let (liar, signer): (NodeId, NodeId) = (world.ids(Role::Witness)[3], 0);
    suborn(&mut world, &[liar]);
    let epoch = world.run_epochs(0).end;
    drop_where(&mut world, |_, _, message| attempt_of(message).is_some());
    let tap = Tap::on(&mut world);
    world.run_for_ms(2000);
    let replies = |tap: &Tap| -> Vec<Reply> {
        tap.find(|sent| match sent.message {
            Message::ToWitness(ToWitness::Signing(it))
                if (sent.from, sent.to) == (signer, liar) =>
            {
                Some(it)
            }
            _ => None,
        })
    };
    let Reply { sharing, commitment, .. } = replies(&tap)[0];
    let ask = |world: &mut World, seats: &mut dyn Iterator<Item = Seat>| {
        let attempt = Some(made_up_attempt(0, seats, commitment));
        let call = Call { topic: Topic::Reading(epoch), sharing, attempt };
        show(
            world,
            liar,
            &[signer],
            &Message::ToStation(ToStation::Signing { permit: None, call }),
        );
        replies(&tap).iter().filter(|reply| reply.share.is_some()).count()
    };
    assert_eq!(ask(&mut world, &mut (0..=Seat::MAX)), 0);
    assert_eq!(blamed(&world, liar), 1);
    assert_eq!(ask(&mut world, &mut (0..5)), 1);
    assert_eq!(ask(&mut world, &mut (0..4).chain([7])), 1);
    world.assert_promises_kept();
}

fn struck_by(world: &World, witness: NodeId) -> Vec<NodeId> {
    let saved = load::<Memory>(&world.node(witness).disk.values, "coordinator");
    saved.flat_map(|it| it.strikes.into_keys()).filter_map(|key| world.id_of(&key)).collect()
}

/// No witness tells another of a signature, so three join in and call stations that already hold it.
#[test]
fn s7_a_station_that_answers_with_the_signature_gets_no_strike() {
    let mut world = World::signing(Plan::of(SMALL, 4));
    let tap = Tap::on(&mut world);
    drop_where(&mut world, |from, to, it| {
        from.min(to) >= SMALL && matches!(it, Message::History(_))
    });
    let epochs = world.run_epochs(1);
    let is_a_call = |it: &Message| matches!(it, Message::ToStation(ToStation::Signing { .. }));
    let callers: BTreeSet<_> = tap.find(|sent| is_a_call(&sent.message).then_some(sent.from));
    let with_nonces: BTreeSet<_> = tap.find(|sent| attempt_of(&sent.message).map(|_| sent.from));
    assert_eq!((callers.len(), with_nonces.len()), (4, 2));
    assert!(callers.into_iter().all(|witness| struck_by(&world, witness).is_empty()));
    assert_all_signed(&mut world, epochs);
}

/// The victim dies with its call unanswered, so every coordinator has a strike against it alone.
#[test]
fn s7_liars_who_hold_shares_for_two_seconds_are_soon_picked_after_a_station_that_once_crashed() {
    let mut world = World::signing(Plan::of(30, 4).link(Link::between_ms(20, 20)));
    let (victim, liars) = (14, front(&world, 0));
    suborn(&mut world, &liars);
    for _ in 0..4 {
        world.run_for_ms(30);
        world.crash(victim);
        world.run_for_ms(1000);
        world.start(victim);
        // The next coordinator goes first five epochs on, when the victim reports again.
        world.run_epochs(4);
    }
    for witness in world.ids(Role::Witness) {
        assert_eq!(struck_by(&world, witness), [victim]);
    }

    // The liar with the lowest seat spoils each attempt.
    let mut doomed = BTreeSet::new();
    filter(&mut world, move |from, to, message| {
        let first = attempt_of(message).and_then(|it| it.signers().iter().next());
        if first.map(NodeId::from) == Some(to) && liars.contains(&to) {
            doomed.insert((to, from));
        }
        if is_share(message) && doomed.remove(&(from, to)) {
            Fate::DelayMs(2000)
        } else {
            Fate::Pass
        }
    });
    // A liar may miss the first turn of a coordinator, and one strike only ties it with the victim.
    let first_turns = world.run_epochs(3 * 4);
    let tap = Tap::on(&mut world);
    let later = world.run_epochs(8);
    let [slowed_ms, usual_ms] = [first_turns.start, later.end - 1].map(|it| world.latency_ms(it));
    assert!(slowed_ms > usual_ms, "the liars have spoiled nothing");
    let called: BTreeSet<_> = tap.find(|sent| match &sent.message {
        Message::ToStation(ToStation::Signing { call, .. }) => {
            matches!(call.topic, Topic::Reading(epoch) if epoch >= later.start).then_some(sent.to)
        }
        _ => None,
    });
    assert_eq!(called, BTreeSet::from_iter(14..30));
    assert_all_signed(&mut world, first_turns.start..later.end);
}

/// Cellular links that lose nothing, so that each epoch's time is certain.
const EVEN: Link = Link::between_ms(40, 60);

/// A reading takes seven hops and some work. The wait adds Δ less the precommits' hop.
#[test]
fn a6_a8_a_healthy_epoch_has_no_wait_and_a_dead_witness_brings_only_that_back() {
    const HOP_MS: u64 = 20;
    for witnesses in 4..=7 {
        let mut world = World::signing(Plan::of(SMALL, witnesses).link(Link::between_ms(20, 20)));
        let slowest_ms = |world: &mut World| {
            world.run_epochs(3);
            let epochs = world.run_epochs(witnesses as u64);
            assert_all_signed(world, epochs.clone());
            epochs.filter_map(|it| world.latency_ms(it)).max().expect("they are signed")
        };
        let healthy_ms = slowest_ms(&mut world);
        assert!(healthy_ms < 9 * HOP_MS, "{witnesses} witnesses: {healthy_ms} ms");
        world.crash(SMALL);
        let added_ms = slowest_ms(&mut world) - healthy_ms;
        assert!(added_ms.abs_diff(world.plan.delta_ms - HOP_MS) < HOP_MS / 2, "{added_ms} ms more");
    }
}

#[test]
fn a8_a_coordinator_that_dies_at_any_moment_slows_that_epoch_alone_and_then_loses_its_turn() {
    for dies_ms in (0..600).step_by(75) {
        let mut world = World::signing(Plan::of(SMALL, 4).link(EVEN));
        world.run_epochs(2);
        let (epoch, delta_ms) = (world.epoch(), world.plan.delta_ms);
        world.run_for_ms(dies_ms);
        world.crash(world.coordinator(epoch));
        let later = world.run_epochs(8);
        assert_all_signed(&mut world, epoch..later.end);
        assert!(world.latency_ms(epoch) < Some(8 * delta_ms), "it dies at {dies_ms} ms");
        // Those in which the others had to join would take 3Δ more.
        let slowest_ms = later.map(|it| world.latency_ms(it)).max().flatten();
        assert!(slowest_ms < Some(5 * delta_ms), "it dies at {dies_ms} ms: {slowest_ms:?}");
    }
}

/// One witness runs the honest code, but what it sends has this fate. Every station must hold each
/// reading within so many Δ in the liar's epochs, and within 5Δ in all others.
#[track_caller]
fn assert_slows_only_its_own_epochs(deltas: u64, fate: fn(NodeId, &Message) -> Fate) {
    let mut world = World::signing(Plan::of(SMALL, 4).link(EVEN));
    world.run_epochs(2);
    let liar = world.founding_witnesses()[0];
    suborn(&mut world, &[liar]);
    let tap = Tap::on(&mut world);
    filter(&mut world, move |from, to, it| if from == liar { fate(to, it) } else { Fate::Pass });
    let epochs = world.run_epochs(8);
    for epoch in epochs.clone() {
        let served = &world.history.epochs[&epoch].served;
        let held_ms = |id| served.iter().find(|it| it.node == id).map_or(u64::MAX, |it| it.at_ms);
        let last_ms = (0..SMALL).map(held_ms).fold(0, u64::max) - tick_ms(&world, epoch);
        let allowed = if world.coordinator(epoch) == liar { 5..deltas } else { 0..5 };
        assert!(allowed.contains(&(last_ms / world.plan.delta_ms)), "{last_ms} ms, {allowed:?}");
        let echoed: BTreeSet<_> = tap.find(|sent| match &sent.message {
            Message::ToWitness(ToWitness::Echo(it)) if it.proposal.epoch == epoch => {
                Some(sent.from)
            }
            _ => None,
        });
        assert_eq!(echoed.len(), SMALL, "a station has not been shown the reports");
    }
    assert_all_signed(&mut world, epochs);
}

#[test]
fn a8_a_coordinator_that_dawdles_slows_only_its_own_epochs() {
    assert_slows_only_its_own_epochs(8, |_, message| match message {
        Message::ToStation(_) => Fate::DelayMs(2000),
        _ => Fate::Pass,
    });
}

/// It also keeps the proposal from the last station, whose share it does not need.
#[test]
fn a8_a_coordinator_that_hides_the_signature_keeps_it_from_no_station() {
    assert_slows_only_its_own_epochs(8, |to, message| match message {
        Message::History(_) | Message::ToStation(ToStation::Conflict(_)) => Fate::Drop,
        _ if to == SMALL - 1 => Fate::Drop,
        _ => Fate::Pass,
    });
}
