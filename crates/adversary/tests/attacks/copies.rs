//! A station is spared needless copies, and loses nothing by that when witnesses fail it (A1, A8, B3).

use std::collections::BTreeMap;

use basin_adversary::liar::Strategy;
use basin_adversary::sim::{Content, Fate, Link, NodeId, Plan, World};
use basin_protocol::agreement::Step;
use basin_protocol::signing::Topic;
use basin_protocol::wire::{Conflict, Message, ToStation, ToWitness};
use basin_reading::Epoch;

use crate::script::*;

/// At the tick after a calm epoch.
fn calm() -> World {
    let mut world = World::signing(Plan::of(SMALL, 4).link(Link::between_ms(20, 20)));
    world.run_epochs(3);
    world
}

/// What station 0 has sent, and been sent.
fn content(tap: &Tap) -> Content {
    let mut content = Content::default();
    tap.find::<_, ()>(|it| (it.from.min(it.to) == 0).then(|| content.add(&it.message.encode())));
    content
}

fn held_after_ms(world: &World, station: NodeId, epoch: Epoch) -> u64 {
    let served = world.history.epochs[&epoch].served.iter().find(|it| it.node == station);
    served.map_or(u64::MAX, |it| it.at_ms - tick_ms(world, epoch))
}

#[test]
fn a8_b3_a_healthy_station_is_sent_each_proposal_signature_and_page_once() {
    let mut world = calm();
    let tap = Tap::on(&mut world);
    let epochs = world.run_epochs(72);
    let counts = ["proposals", "outcomes", "pages", "time"].map(|it| content(&tap).messages(it));
    assert_eq!(counts, [72, 72, 1, 0]);
    assert_all_signed(&mut world, epochs);
}

#[test]
fn a4_a6_a_healthy_station_echoes_only_to_those_on_duty_and_no_bid_is_relayed() {
    let mut world = calm();
    let tap = Tap::on(&mut world);
    let epochs = world.run_epochs(8);
    let counts = ["echoes", "proposals", "other"].map(|it| content(&tap).messages(it));
    // The witnesses close without the last report, so both must be told which that is.
    assert_eq!(counts, [16, 8, 0]);
    let relays = tap.count(|it| match &it.message {
        Message::ToWitness(ToWitness::Choosing { step: Step::Bid(bid), .. }) => {
            bid.signatures.0.len() > 1
        }
        _ => false,
    });
    assert_eq!(relays, 0);
    assert_all_signed(&mut world, epochs);
}

/// The coordinator tells station 0 nothing. After the second delay it makes no promise for this epoch.
#[test]
fn a8_a_station_that_the_coordinator_leaves_out_is_told_within_three_deltas_of_the_signing() {
    for earlier_delay_ms in [0, 600] {
        let mut world = calm();
        let (epoch, delta_ms) = (world.epoch() + 3, world.plan.delta_ms);
        let liar = world.coordinator(epoch);
        filter(&mut world, move |_, to, message| match message {
            Message::ToStation(ToStation::Proposal(..)) if to == 0 => {
                Fate::DelayMs(earlier_delay_ms)
            }
            _ => Fate::Pass,
        });
        world.run_to_ms(tick_ms(&world, epoch) - 1);
        drop_where(&mut world, move |from, to, _| (from, to) == (liar, 0));
        let tap = Tap::on(&mut world);
        world.run_to_ms(tick_ms(&world, epoch) + 200 + 3 * delta_ms);
        let is_told = |it: &Sent| match &it.message {
            Message::ToStation(ToStation::Proposal(..)) => earlier_delay_ms == 0,
            Message::History(_) => earlier_delay_ms > 0,
            _ => false,
        };
        assert_eq!(tap.count(|it| it.to == 0 && it.from != liar && is_told(it)), 3);
        world.run_for_ms(10 * delta_ms);
        assert!(
            tap.count(
                |it| it.from == 0 && matches!(it.message, Message::ToWitness(ToWitness::Echo(_)))
            ) > 0
        );
        assert!(held_after_ms(&world, 0, epoch) < 8 * delta_ms);
    }
}

/// The last two epochs were slow and this one is quick, so station 0 would ask only after the 3Δ.
#[test]
fn a8_a_station_whose_promise_is_too_late_is_told_without_asking() {
    for is_signed in [true, false] {
        let mut world = calm();
        let (epoch, delta_ms) = (world.epoch() + 3, world.plan.delta_ms);
        let liar = world.coordinator(epoch);
        filter(&mut world, move |_, _, message| match message {
            Message::ToWitness(ToWitness::Report { epoch: of, .. }) if *of < epoch => {
                Fate::DelayMs(4 * delta_ms)
            }
            _ => Fate::Pass,
        });
        world.run_to_ms(tick_ms(&world, epoch) - 1);
        drop_where(&mut world, move |from, to, message| {
            let is_share = matches!(message, Message::ToWitness(ToWitness::Signing(_)));
            (from, to) == (liar, 0) || (is_share && !is_signed)
        });
        let (tap, told_by_ms) = (Tap::on(&mut world), 200 + 3 * delta_ms);
        world.run_to_ms(tick_ms(&world, epoch) + told_by_ms);
        let late_promises = tap.count(|it| match it.message {
            Message::ToWitness(ToWitness::Report { promised_ms: Some(ms), .. }) => {
                it.from == 0 && u64::from(ms) > told_by_ms
            }
            _ => false,
        });
        assert_eq!(late_promises, 4);
        let is_told = |it: &Sent| match &it.message {
            Message::ToStation(ToStation::Proposal(..)) => !is_signed,
            Message::History(_) => is_signed,
            _ => false,
        };
        let told = tap.count(|it| it.to == 0 && it.from != liar && is_told(it));
        assert_eq!(told, 3, "signed: {is_signed}");
    }
}

#[test]
fn a1_all_witnesses_get_nonces_again_after_an_epoch_that_was_not_calm() {
    let mut world = calm();
    let (slow, tap) = (world.epoch(), Tap::on(&mut world));
    filter(&mut world, move |from, _, message| match message {
        Message::ToWitness(ToWitness::Report { epoch, .. }) if *epoch == slow && from >= 5 => {
            Fate::DelayMs(1800)
        }
        _ => Fate::Pass,
    });
    world.run_to_ms(tick_ms(&world, slow + 3) - 1);
    let nonces = [slow, slow + 1, slow + 2].map(|of| {
        tap.count(|it| match &it.message {
            Message::ToWitness(ToWitness::Report { epoch, offers, .. }) => {
                it.from == 0 && *epoch == of && !offers.is_empty()
            }
            _ => false,
        })
    });
    assert_eq!(nonces, [2, 4, 2]);
}

#[test]
fn a8_witnesses_without_nonces_sign_in_time_if_neither_on_duty_reaches_a_station() {
    let mut world = calm();
    let epoch = world.epoch();
    let on_duty = [epoch, epoch + 1].map(|it| world.coordinator(it));
    drop_where(&mut world, move |from, to, _| on_duty.contains(&from) && to < SMALL);
    world.run_epochs(1);
    assert!((0..SMALL).all(|id| held_after_ms(&world, id, epoch) < 8 * world.plan.delta_ms));
}

/// The liar alone gets shares, and shows the signature only to the witnesses, after so long.
/// The last times are after the stations have repeated their echoes, and will ask no more.
#[test]
fn a8_a_signature_that_is_revealed_to_the_witnesses_at_any_time_soon_reaches_every_station() {
    for after_ms in (0..2000).step_by(50) {
        let mut world = calm();
        let (epoch, delta_ms) = (world.epoch(), world.plan.delta_ms);
        let (liar, honest) = (world.coordinator(epoch), world.coordinator(epoch + 1));
        suborn(&mut world, &[liar]);
        filter(&mut world, move |from, to, message| match message {
            Message::ToWitness(ToWitness::Signing(_)) if to != liar => Fate::Drop,
            Message::History(_) if from == liar && to >= SMALL => Fate::DelayMs(after_ms),
            Message::History(_)
            | Message::ToStation(ToStation::Conflict(Conflict::Signed { .. }))
                if from == liar =>
            {
                Fate::Drop
            }
            _ => Fate::Pass,
        });
        world.run_epochs(1);
        let due_ms = held_after_ms(&world, honest, epoch) + 4 * delta_ms;
        assert!((0..SMALL).all(|id| held_after_ms(&world, id, epoch) < due_ms), "{after_ms} ms");
    }
}

#[test]
fn s1_k7_patient_liars_make_a_station_pay_neither_for_more_permits_nor_for_their_late_reports() {
    let mut world = calm();
    world.form_gang(&[1, 2, 3], Strategy::Patient);
    let tap = Tap::on(&mut world);
    let epochs = world.run_epochs(6);
    let mut calls = BTreeMap::<_, Vec<bool>>::new();
    tap.find::<_, ()>(|it| match &it.message {
        Message::ToStation(ToStation::Signing { permit, call }) if it.to == 0 => {
            (call.attempt.as_ref())
                .map(|_| calls.entry((it.from, call.topic)).or_default().push(permit.is_some()))
        }
        _ => None,
    });
    let with_the_proposal: Vec<_> = tap.find(|it| match &it.message {
        Message::ToStation(ToStation::Proposal(shown, Some(_))) if it.to == 0 => {
            Some((it.from, Topic::Reading(shown.proposal.epoch)))
        }
        _ => None,
    });
    assert!(calls.values().any(|it| it.len() > 1), "no attempt was spoiled");
    for (name, permits) in &calls {
        let is_once = permits[0] != with_the_proposal.contains(name);
        assert!(is_once && !permits[1..].contains(&true), "{calls:?}");
    }
    assert!(world.attacks("reports_delayed") > 0);
    assert_eq!(content(&tap).messages("leftovers"), 0);
    assert_all_signed(&mut world, epochs);
}

#[test]
fn a2_stations_that_send_garbage_are_not_waited_for() {
    let latencies_ms = [false, true].map(|sends_garbage| {
        let (mut world, liars) = (calm(), [5, 6, 7]);
        suborn(&mut world, &liars);
        filter(&mut world, move |from, _, _| {
            Fate::DelayMs(1000 * u64::from(liars.contains(&from)))
        });
        for _ in 0..3 {
            for (liar, witness) in liars.into_iter().flat_map(|it| (0..4).map(move |at| (it, at))) {
                if sends_garbage {
                    world.inject(liar, SMALL + witness, vec![0xff]);
                }
            }
            world.run_epochs(1);
        }
        world.latency_ms(world.epoch() - 1).expect("it is signed")
    });
    assert!(latencies_ms[1] < 1000 && 1000 < latencies_ms[0], "{latencies_ms:?}");
}
