//! The slowest epoch that liars can make on a timely network (A2-A4, S2).

use std::collections::{BTreeMap, BTreeSet};

use basin_adversary::sim::{Link, NodeId, Plan, World};
use basin_protocol::agreement::{Instance, Step, Viewed, authors_of};
use basin_protocol::signing::{Offer, Reply, Topic};
use basin_protocol::statement::Statement;
use basin_protocol::wire::{Message, ToStation, ToWitness};
use basin_reading::Epoch;

use crate::script::*;
use crate::stage::DELTA_MS;

const LYING_STATIONS: NodeId = 14;
const LYING_WITNESS: NodeId = 30;
const HONEST_WITNESSES: [NodeId; 3] = [31, 32, 33];

/// One witness alone gets a view with more reports, so the first bids differ.
fn split_the_bids(world: &mut World, epoch: Epoch) {
    let reports = Vec::from_iter((0..8).map(|id| world.forge_report(id, epoch, 9000)));
    let viewed = Viewed { epoch, authors: authors_of(&reports) };
    let signature = viewed.sign(world.roster().scope, &world.node(LYING_WITNESS).identity);
    let step = Step::View(reports.into(), signature);
    let view = Message::ToWitness(ToWitness::Choosing { epoch, generation: 0, step });
    show(world, LYING_WITNESS, &HONEST_WITNESSES[..1], &view);
}

fn attempts_of(tap: &Tap, coordinator: NodeId) -> usize {
    let numbers: BTreeSet<_> = tap.find(|sent| match &sent.message {
        Message::ToStation(ToStation::Signing { call, .. }) if sent.from == coordinator => {
            Some(call.attempt.as_ref()?.number)
        }
        _ => None,
    });
    numbers.len()
}

/// Every hop takes the whole of Δ/2. The liars force the wait for reports, the wait for a view and a second
/// turn. They then offer one nonce for each attempt, and give no shares.
fn assert_on_time_with_a_view_sent_after(last_call_by_ms: u64) {
    let mut world = signing(Plan::of(30, 4).link(Link::between_ms(DELTA_MS / 2, DELTA_MS / 2)));
    let epoch = world.run_epochs(1).end + 1;
    world.run_to_ms(tick_ms(&world, epoch) - 500);
    let liars = front(&world, 1);
    suborn(&mut world, &liars);
    gag(&mut world, &liars);
    let tap = Tap::on(&mut world);
    world.run_to_ms(Instance::new(epoch, &world.rosters).last_call_ms() + last_call_by_ms);
    split_the_bids(&mut world, epoch);

    let offers: BTreeMap<_, _> = tap.find(|sent| match &sent.message {
        Message::ToWitness(ToWitness::Report { offers, .. }) if sent.from < LYING_STATIONS => {
            Some((sent.from, *offers.first()?))
        }
        _ => None,
    });
    let (_, report) = world.forge_report(0, epoch, 9000);
    let first = Message::ToWitness(ToWitness::Report {
        epoch,
        report,
        offers: vec![offers[&0]],
        promised_ms: None,
    });
    show(&mut world, 0, &HONEST_WITNESSES, &first);
    let mut offered = BTreeSet::new();
    while world.now_ms() < tick_ms(&world, epoch + 1) + DELTA_MS {
        for coordinator in HONEST_WITNESSES {
            let liar = attempts_of(&tap, coordinator);
            if let Some(&Offer { sharing, commitment }) = offers.get(&liar)
                && offered.insert((coordinator, liar))
            {
                let it = Reply { topic: Topic::Reading(epoch), sharing, share: None, commitment };
                show(&mut world, liar, &[coordinator], &Message::ToWitness(ToWitness::Signing(it)));
            }
        }
        world.run_for_ms(25);
    }
    let (latency_ms, period_ms) = (world.latency_ms(epoch), world.plan.period_ms);
    assert!(latency_ms.is_some_and(|it| it < period_ms), "it is late: {latency_ms:?}");
    assert_eq!(world.readings(epoch).len(), 1);
}

#[test]
fn a3_s2_the_slowest_timely_epoch_meets_its_deadline() {
    [DELTA_MS / 2 - 1, DELTA_MS - 1].into_iter().for_each(assert_on_time_with_a_view_sent_after);
}
