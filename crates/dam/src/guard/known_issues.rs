//! The known issues (docs/known-issues.md) of a dam beyond the fault limits.

use basin_reading::NodeKey;

use super::tests::{SCHEDULE, answered, at, during, guard_started_at, new_guard, signed};
use super::*;
use crate::reports::tests::{report, voucher};
use crate::status::Quality;

const WITNESSES: [u8; 5] = [100, 101, 102, 103, 104];

/// It has the voucher of a reach with so many stations and five witnesses.
fn starting_guard(stations: u8, started_ms: u64) -> Guard {
    let mut guard = new_guard(None, started_ms);
    let witnesses = WITNESSES.map(|it| (format!("w{it}"), NodeKey([it; 32]))).into();
    let voucher = Voucher { witnesses, ..voucher(0, 0, 0..stations) };
    guard.vouch_on(&voucher, Some(&VouchedAnnex::default())).unwrap();
    guard
}

/// So many witnesses answer at once with this time, and name the roster of this generation.
fn hear_of(guard: &mut Guard, count: usize, clock_ms: u64, generation: u64) {
    let (asked_ms, keys) = (guard.clocks.up_ms, WITNESSES[..count].iter());
    let keys = keys.map(|it| NodeKey([*it; 32]));
    let by_witness = keys.clone().map(|it| (it, generation)).collect();
    guard.hear_generations(&Generations { asked_ms, by_witness });
    guard.hear(Answers { asked_ms, clocks_ms: keys.map(|it| (it, clock_ms)).collect() });
}

fn quality(guard: &Guard) -> Quality {
    guard.status.quality(guard.clocks)
}

#[test]
#[should_panic(expected = "no alarm")]
fn known_issue_a_second_reading_raises_the_alarm_after_an_hour() {
    let is_alarmed_after = |epochs: u64| {
        let mut guard = guard_started_at(0);
        (10..10 + epochs).for_each(|epoch| _ = guard.when(during(epoch)).give(epoch, 3412));
        guard.offer(signed(10, 9000)).unwrap();
        guard.status().alarm
    };
    assert!(is_alarmed_after(720));
    assert!(is_alarmed_after(721), "no alarm");
}

/// Two witnesses are dead, and a third has lost its disk. The stations answer the challenge.
#[test]
#[should_panic(expected = "the dam has no time")]
fn known_issue_a_dam_starts_beside_two_witnesses_and_the_stations() {
    let has_the_time = |witnesses| {
        let mut guard = starting_guard(1, during(10));
        hear_of(&mut guard, witnesses, during(10), 0);
        assert!(guard.answer(10));
        quality(&guard) != Quality::TimeUnverified
    };
    assert!(has_the_time(3));
    assert!(has_the_time(2), "the dam has no time");
}

/// The stations answer for epoch 10. The source holds that back, and three witnesses then tell the time of asking.
#[test]
#[should_panic(expected = "an old level is good")]
fn known_issue_an_answer_that_is_held_back_makes_no_level_younger() {
    let asked_ms = SCHEDULE.deadline_ms(10) - 100;
    let is_good = |held_back_ms| {
        let mut guard = starting_guard(1, asked_ms - 10_000);
        guard.tick(at(asked_ms + held_back_ms));
        hear_of(&mut guard, 3, during(10), 0);
        guard.offer_answer(&answered(asked_ms, 10, None));
        guard.give(10, 3412);
        hear_of(&mut guard, 3, during(10), 0);
        quality(&guard) == Quality::Good
    };
    assert!(is_good(0) && !is_good(12_001));
    assert!(!is_good(12_000), "an old level is good");
}

/// A station left in epoch 11, and the 14 liars have its key. The sources pass on no later word of the witnesses.
#[test]
#[should_panic(expected = "the liars have set the level")]
fn known_issue_sources_that_hide_a_swap_set_no_level_with_a_leavers_key() {
    let is_misled_in = |epoch: Epoch, is_told: bool| {
        let mut guard = starting_guard(30, during(10));
        hear_of(&mut guard, 5, during(10), 0);
        assert!(guard.answer(10));
        guard.tick(at(during(epoch)));
        if is_told {
            hear_of(&mut guard, 5, during(epoch), 1);
        }
        (0..15).for_each(|it| _ = guard.offer_report(report(it, epoch, 9000), "relay"));
        guard.tick(at(SCHEDULE.deadline_ms(epoch) - 10));
        quality(&guard) == Quality::Bracketed
    };
    assert!(!is_misled_in(12, true) && !is_misled_in(40, false));
    assert!(!is_misled_in(12, false), "the liars have set the level");
}
