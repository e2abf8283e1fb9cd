//! Liars that force the overtime, which gauges that differ widely make possible (A3).

use std::collections::BTreeSet;

use basin_adversary::liar::Strategy;
use basin_adversary::sim::{Link, Plan, World};
use basin_protocol::signing::{Reply, Topic};
use basin_protocol::wire::{Message, ToWitness};

use crate::{DUPES, LYING_STATIONS, STALLED, STILL};

/// Honest gauges differ by 300 mm, and liars skip their reports in pairs. The witnesses wait into overtime,
/// as they must if those are honest radios that stall. Another liar then spoils each attempt to sign.
#[test]
#[should_panic(expected = "the liars have cost an epoch")]
fn known_issue_liars_that_force_the_overtime_make_no_epoch_late() {
    let plan = Plan { river: STILL, ..Plan::of(30, 4).link(Link::between_ms(70, 70)) };
    let mut world = World::signing(plan);
    DUPES.into_iter().for_each(|id| world.shift_gauge(id, -300));
    let first = world.run_epochs(2).end + 1;
    for id in 0..LYING_STATIONS {
        let skipped = first + id as u64 / 2;
        world.set_gauge(id, move |epoch| (epoch != skipped).then_some(STILL.base_mm - 400));
    }
    let mut spoiled = BTreeSet::new();
    world.lose(move |letter, message| match message {
        Message::ToWitness(ToWitness::Signing(Reply {
            topic: Topic::Reading(epoch),
            share: Some((attempt, _)),
            ..
        })) => {
            letter.from < LYING_STATIONS && epoch >= first && spoiled.insert((letter.to, attempt))
        }
        _ => false,
    });
    world.run_epochs(9);
    let latency_ms = |epoch| world.latency_ms(epoch).expect("it is missed");
    let latencies_ms = Vec::from_iter((first..first + 7).map(latency_ms));
    assert!(latencies_ms.iter().all(|ms| *ms < 7000), "{latencies_ms:?}");
    assert!(
        latencies_ms.iter().all(|ms| *ms < 5000),
        "the liars have cost an epoch: {latencies_ms:?}"
    );
}

/// Honest gauges lie evenly over 450 mm, and the liars report as the overtime ends, in every epoch. An honest
/// radio then stalls over each deadline, and the liars give no shares. Returns the next epochs' latencies.
fn latencies_in_a_steep_flood_ms() -> [u64; 6] {
    let mut world = World::signing(Plan { river: STILL, ..Plan::of(30, 4) });
    (LYING_STATIONS..30).for_each(|id| world.shift_gauge(id, 30 * (id as i32 - 22)));
    world.lose(|letter, message| {
        letter.from < LYING_STATIONS
            && matches!(
                message,
                Message::ToWitness(ToWitness::Signing(Reply { share: Some(_), .. }))
            )
    });
    let first = world.epoch() + 1;
    let epochs = [0, 1, 2, 3, 4, 5].map(|later| first + later);
    for tick_ms in epochs.map(|it| world.charter.schedule.tick_ms(it)) {
        world.stall(&Vec::from_iter(0..LYING_STATIONS), tick_ms..tick_ms + 3900);
        world.stall(&STALLED[..1], tick_ms + 3800..tick_ms + 5100);
    }
    world.run_epochs(7);
    epochs.map(|it| world.latency_ms(it).expect("it is missed"))
}

#[test]
fn a3_liars_in_a_steep_flood_make_three_epochs_late_and_no_more() {
    let latencies_ms = latencies_in_a_steep_flood_ms();
    assert!(latencies_ms[..3].iter().all(|ms| *ms > 3900), "{latencies_ms:?}");
    assert!(latencies_ms[3..].iter().all(|ms| *ms < 3000), "{latencies_ms:?}");
}

/// Honest gauges lie evenly over 450 mm, and the liars' reports come after 3.85 s. The liars have clean records,
/// and spoil every attempt. Returns the next epochs' latencies.
fn latencies_after_the_overtime_ms(link: Link) -> [u64; 5] {
    let mut world = World::signing(Plan { river: STILL, ..Plan::of(30, 5).link(link) });
    (LYING_STATIONS..30).for_each(|id| world.shift_gauge(id, 30 * (id as i32 - 22)));
    let (first, liars) = (world.run_epochs(2).end + 1, Vec::from_iter(0..LYING_STATIONS));
    let epochs = [0, 1, 2, 3, 4].map(|later| first + later);
    let ticks_ms = epochs.map(|it| world.charter.schedule.tick_ms(it));
    ticks_ms.into_iter().for_each(|it| world.stall(&liars, it..it + 3850));
    world.run_to_ms(ticks_ms[0] - 1000);
    world.form_gang(&liars, Strategy::StallSigning);
    world.run_epochs(6);
    epochs.map(|it| world.latency_ms(it).expect("it is missed"))
}

#[test]
fn a6_after_the_overtime_no_station_waits_for_a_rival() {
    let latencies_ms = latencies_after_the_overtime_ms(Link::between_ms(2, 12));
    assert!(latencies_ms[1..].iter().all(|ms| (3850..4000).contains(ms)), "{latencies_ms:?}");
}

#[test]
fn s7_liars_that_force_the_overtime_are_called_last() {
    let latencies_ms = latencies_after_the_overtime_ms(Link::CELLULAR);
    assert!(latencies_ms.iter().all(|ms| (3850..4400).contains(ms)), "{latencies_ms:?}");
}

/// The target is 99.5% from the flood's first minute.
#[test]
#[should_panic(expected = "the liars have cost an epoch")]
fn known_issue_a_steep_flood_is_on_time_from_its_first_minute() {
    let latencies_ms = latencies_in_a_steep_flood_ms();
    assert!(latencies_ms.iter().all(|ms| *ms < 7000), "{latencies_ms:?}");
    assert!(latencies_ms.iter().all(|ms| *ms < 5000), "the liars have cost an epoch");
}
