//! Witnesses wake a reach ahead of the tick, and their notices tell the time (L2, T3, A9).

use std::collections::BTreeSet;

use basin_adversary::sim::Fate;
use basin_protocol::agreement::Step;

use super::*;

/// Returns the first of the turn's three epochs.
fn park_and_give_a_turn(world: &mut World, witnesses: &[NodeId], parked_epochs: u64) -> Epoch {
    park(world, witnesses);
    world.run_for_ms((parked_epochs - 1) * world.plan.period_ms);
    let first = wake(world, witnesses);
    world.run_for_ms(2 * world.plan.period_ms);
    first
}

#[test]
fn l2_a_turns_first_epoch_is_as_quick_as_any_and_nobody_asks_for_anything() {
    for dead in [0, 1] {
        let (mut world, witnesses) = calm_world();
        let (dead, living) = witnesses.split_at(dead);
        dead.iter().for_each(|id| world.crash(*id));
        world.run_epochs(3);
        let usual = world.run_epochs(3);
        let limit_ms = world.latencies(usual).slowest_ms().unwrap() + world.delta_ms() / 3;
        let needless = world.tap(|it, message| match message {
            Message::IsIt(_) | Message::ToWitness(ToWitness::Ticked { .. }) => Some(message),
            Message::ToWitness(ToWitness::Choosing { step: Step::Bid(ref bid), .. }) => {
                (bid.bid.turn > 1).then_some(message)
            }
            Message::Position(_) if it.to < 7 => Some(message),
            _ => None,
        });
        // Rounds with a leader lie differently in each. The record is not due yet.
        for parked_epochs in 7..13 {
            needless.take();
            let first = park_and_give_a_turn(&mut world, living, parked_epochs);
            let latency_ms = world.latency_ms(first);
            assert!(latency_ms.is_some_and(|it| it < limit_ms), "{latency_ms:?}");
            assert_eq!(needless.take(), []);
            world.run_epochs(8);
        }
        world.assert_promises_kept();
    }
}

#[test]
fn l2_a_turns_first_epoch_has_no_more_echoes_or_nonces_than_the_last_turn_had() {
    let (mut world, witnesses) = calm_world();
    let sent = world.tap(|_, message| match message {
        Message::ToWitness(ToWitness::Echo(echo)) => Some((echo.proposal.epoch, 1)),
        Message::ToWitness(ToWitness::Report { epoch, offers, .. }) => Some((epoch, offers.len())),
        _ => None,
    });
    let usual = world.run_epochs(1).start;
    let firsts = [9, 19].map(|parked| park_and_give_a_turn(&mut world, &witnesses, parked));
    let sent = sent.take();
    let count = |epoch| sent.iter().filter(|it| it.0 == epoch).map(|it| it.1).sum::<usize>();
    assert_eq!(firsts.map(count), [count(usual); 2]);
}

#[test]
fn l2_a_waking_just_after_a_tick_serves_the_open_epoch() {
    let (mut world, witnesses) = calm_world();
    park(&mut world, &witnesses);
    world.run_for_ms(9 * world.plan.period_ms + 100);
    let open = world.epoch();
    world.set_parked(&witnesses, false);
    world.run_for_ms(world.plan.period_ms);
    assert!(is_on_time(&world, open));
}

#[test]
fn l2_a_witness_that_wakes_beside_serving_ones_makes_their_quorum_at_once() {
    let (mut world, witnesses) = calm_world();
    park(&mut world, &witnesses[..1]);
    world.run_epochs(9);
    let first = wake_ahead(&mut world, &witnesses[..1]);
    park(&mut world, &witnesses[1..2]);
    world.run_epochs(2);
    assert!(is_on_time(&world, first - 1) && is_on_time(&world, first));
    world.assert_promises_kept();
}

#[test]
fn l2_a_permit_from_before_the_parking_is_signed_ahead_of_the_tick() {
    let (mut world, witnesses) = calm_world();
    world.lose(|_, it| matches!(it, Message::ToWitness(ToWitness::Signing(_))));
    let unsigned = world.epoch();
    park(&mut world, &witnesses);
    world.heal_network();
    world.run_epochs(9);
    assert_eq!(world.level_mm(unsigned), None);
    let first = wake(&mut world, &witnesses);
    assert_eq!(world.level_mm(unsigned), Some(1000));
    world.run_epochs(1);
    assert!(is_on_time(&world, first));
}

/// The station's clock has crept ahead or fallen behind while no witness could warn it.
#[test]
fn t3_no_notice_has_a_station_report_early_or_for_a_past_epoch_however_late_or_false() {
    for (offset_ms, delay_ms) in [(3000, 0), (3000, 2500), (700, 400), (-20_000, 0), (0, 500)] {
        let (mut world, witnesses) = calm_world();
        let schedule = world.charter.schedule;
        park(&mut world, &witnesses);
        world.run_epochs(8);
        for step in 1..=100 {
            world.set_clock(0, offset_ms * step / 100);
            world.run_for_ms(250);
        }
        let reports = world.tap(|it, message| match message {
            Message::ToWitness(ToWitness::Report { epoch, .. }) if it.from == 0 => {
                Some((epoch, it.sent_ms))
            }
            _ => None,
        });
        let liars = witnesses[..2].to_vec();
        world.intercept(move |it| match Message::decode(&it.bytes) {
            Ok(Message::Woken(Woken { word: Some(_), .. }) | Message::Only { .. })
                if it.to == 0 && liars.contains(&it.from) =>
            {
                Fate::Drop
            }
            Ok(Message::Woken(_)) if it.to == 0 => Fate::DelayMs(delay_ms),
            _ => Fate::Pass,
        });
        let first = wake_ahead(&mut world, &witnesses);
        let clock_ms = (world.now_ms() + 1000).saturating_add_signed(offset_ms);
        let lie = Message::Woken(Woken { number: 1, first_epoch: 0, clock_ms, word: None });
        witnesses[..2].iter().for_each(|id| world.inject(*id, 0, lie.encode()));
        world.run_epochs(2);
        let reports = reports.take();
        for (epoch, sent_ms) in &reports {
            let times = schedule.tick_ms(*epoch) - world.delta_ms()..schedule.deadline_ms(*epoch);
            assert!(times.contains(sent_ms), "{offset_ms} ms off, it reports at {sent_ms}");
        }
        let has_reported = reports.iter().any(|(epoch, _)| *epoch == first + 1);
        assert_eq!(has_reported, offset_ms >= 0, "{offset_ms} ms off, {delay_ms} ms late");
    }
}

#[test]
fn l2_a_witnesss_early_late_or_false_notices_cost_no_epoch() {
    for (clock_error_ms, later_epochs) in [(0, 0), (-60_000, 0), (60_000, 1), (0, 1000)] {
        let (mut world, witnesses) = calm_world();
        let (liar, honest) = (witnesses[0], &witnesses[1..]);
        world.form_gang(&[4, 5, 6, liar], Strategy::Equivocate);
        park(&mut world, honest);
        let first = world.epoch() + 8;
        for number in 0..110 {
            if number == 74 {
                world.set_parked(honest, false);
            }
            let clock_ms = world.now_ms().saturating_add_signed(clock_error_ms);
            let first_epoch = world.epoch() + later_epochs;
            let lie = match number % 3 {
                0 => Message::Parked { number },
                _ => Message::Woken(Woken { number, first_epoch, clock_ms, word: None }),
            };
            (0..4).chain(honest.to_vec()).for_each(|id| world.inject(liar, id, lie.encode()));
            world.run_for_ms(world.plan.period_ms / 10);
        }
        assert!((first..first + 3).all(|it| is_on_time(&world, it)), "{clock_error_ms}");
        world.assert_promises_kept();
    }
}

/// The second crest has lasted since the parking began, so that all entries are alike.
#[test]
fn l2_a_parked_station_keeps_its_crest_and_sends_it_in_its_turn() {
    for (level_mm, lasts) in [(1200, false), (1300, true)] {
        let (mut world, witnesses) = calm_world();
        park(&mut world, &witnesses);
        let crest = world.epoch() + if lasts { 0 } else { 9 };
        world.set_gauge(0, move |it| Some(if it == crest || lasts { level_mm } else { 1000 }));
        let late = world.tap(|_, message| match message {
            Message::LateReports(late) => Some(late.reports),
            _ => None,
        });
        world.run_epochs(18);
        wake(&mut world, &witnesses);
        world.run_epochs(2);
        let sent = Vec::from_iter(late.take().concat().iter().map(|(at, it)| (*at, it.level_mm)));
        assert!(sent.contains(&(crest, level_mm)), "{level_mm} at {crest}: {sent:?}");
    }
}

#[test]
fn a9_a_reach_that_has_only_turns_delivers_every_crest_in_few_of_them() {
    let (mut world, witnesses) = calm_world();
    let schedule = world.charter.schedule;
    let is_a_crest = |epoch: Epoch| epoch % 12 == 5;
    world.set_gauge(0, move |epoch| Some(if is_a_crest(epoch) { 1100 } else { 1000 }));
    let sent = world.tap(|it, message| match message {
        Message::LateReports(late) if it.from == 0 => Some((it.to, late.reports)),
        _ => None,
    });
    let (start, mut sending_turns, mut delivered) = (world.epoch() + 1, 0, BTreeSet::new());
    let mut assert_delivered = |world: &World, before: Epoch| {
        let sent = sent.take();
        for (to, reports) in &sent {
            delivered.extend(reports.iter().map(|(epoch, it)| (*to, *epoch, it.level_mm)));
        }
        // A minute's crest needs no second entry if it is a reading.
        let crests = (start..before).filter(|it| is_a_crest(*it) && world.level_mm(*it).is_none());
        for (epoch, to) in crests.flat_map(|it| witnesses.iter().map(move |to| (it, *to))) {
            assert!(delivered.contains(&(to, epoch, 1100)), "epoch {} is kept back", epoch - start);
        }
        !sent.is_empty()
    };
    for _ in 0..9 {
        park_and_give_a_turn(&mut world, &witnesses, 19);
        world.run_for_ms(3 * world.plan.period_ms / 4);
        let overdue_before = schedule.epoch_at(world.now_ms() - 5 * 60_000);
        sending_turns += u32::from(assert_delivered(&world, overdue_before));
    }
    assert!(sending_turns <= 3, "the record goes in {sending_turns} turns of 9");
    world.run_epochs(8);
    assert_delivered(&world, world.epoch());
}

#[test]
fn b2_false_notices_cost_a_station_no_more_than_its_ration() {
    let (mut world, witnesses) = calm_world();
    let liar = witnesses[0];
    world.lose(move |it, message| it.from == liar && matches!(message, Message::Welcome(_)));
    world.restart(0);
    let sent = world.tap(move |it, message| match message {
        Message::IsIt(_) | Message::Hello(_) if (it.from, it.to) == (0, liar) => Some(()),
        _ => None,
    });
    for number in 0..3000 {
        let lie = Message::Woken(Woken { number, first_epoch: 0, clock_ms: 0, word: None });
        world.inject(liar, 0, lie.encode());
        world.run_for_ms(2);
    }
    let sent = sent.take().len();
    assert!(sent < 1000, "it sends {sent} messages");
}
