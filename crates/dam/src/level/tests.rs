//! A reach of 30 stations, as a controller reads it in the registers.

use std::ops::Range;

use basin_reading::{NodeKey, Scale, VouchedAnnex};

use super::*;
use crate::datum::Generations;
use crate::guard::Guard;
use crate::guard::tests::{SCHEDULE, answered, at, new_guard, signed};
use crate::registers::Panel;
use crate::reports::tests::{report, report_on, voucher};
use crate::time::Answers;

const NONE: i32 = i32::MIN;
const FIRST: Epoch = 100;

struct Dam {
    guard: Guard,
    now_ms: u64,
    /// Each quality and level that a controller could have read, without repeats.
    read: Vec<(u16, i32)>,
}

impl Dam {
    fn started(after_ms: u64) -> Self {
        let mut dam = Self::unanswered(after_ms);
        assert!(dam.guard.answer(FIRST));
        dam
    }

    fn unanswered(after_ms: u64) -> Self {
        let now_ms = SCHEDULE.tick_ms(FIRST) + after_ms;
        let mut dam = Self { guard: new_guard(None, now_ms), now_ms, read: Vec::new() };
        dam.guard.vouch_on(&voucher(0, 0, 0..30), Some(&VouchedAnnex::default())).unwrap();
        dam.ask();
        dam
    }

    /// It holds a good level of 1,000 mm, of the first epoch.
    fn healthy() -> Self {
        let mut dam = Self::started(0);
        dam.epoch(FIRST, &[(0..30, 1000)], Some(1000));
        dam
    }

    fn ask(&mut self) {
        let (asked_ms, keys) = (self.now_ms, (100..104).map(|it| NodeKey([it; 32])));
        let by_witness = keys.clone().map(|it| (it, 0)).collect();
        self.guard.hear_generations(&Generations { asked_ms, by_witness });
        self.guard.hear(Answers { asked_ms, clocks_ms: keys.map(|it| (it, asked_ms)).collect() });
    }

    /// Lets the time pass. A controller also reads just before each of the dam's own looks at the clock.
    fn until(&mut self, epoch: Epoch, after_ms: u64) -> &mut Self {
        while self.now_ms < SCHEDULE.tick_ms(epoch) + after_ms {
            self.now_ms += 50;
            self.look();
            self.guard.tick(at(self.now_ms));
            self.look();
        }
        self
    }

    fn give(&mut self, epoch: Epoch, groups: &[(Range<u8>, i32)]) {
        for (stations, level_mm) in groups {
            for station in stations.clone() {
                self.guard.offer_report(report(station, epoch, *level_mm), "relay");
                self.look();
            }
        }
    }

    fn sign(&mut self, epoch: Epoch, level_mm: i32) {
        self.guard.offer(signed(epoch, level_mm)).unwrap();
        self.look();
        self.ask();
    }

    /// An epoch of the usual speed, until just before its deadline.
    fn epoch(&mut self, epoch: Epoch, groups: &[(Range<u8>, i32)], signed_mm: Option<i32>) {
        self.until(epoch, 100).give(epoch, groups);
        self.until(epoch, 500);
        signed_mm.into_iter().for_each(|it| self.sign(epoch, it));
        self.until(epoch, 4900);
    }

    fn registers(&self, address: u16) -> (u16, [i32; 3]) {
        let panel = Panel { heartbeat: 0, reaches: vec![self.guard.status()] };
        let words = panel.read(address, 6, at(self.now_ms)).unwrap();
        (words[0], [0, 2, 4].map(|at| (i32::from(words[at]) << 16) | i32::from(words[at + 1])))
    }

    fn shown(&self) -> (u16, i32) {
        let (quality, [_, level_mm, _]) = self.registers(0);
        (quality, level_mm)
    }

    fn ends(&self) -> [i32; 2] {
        let (_, [low_mm, high_mm, _]) = self.registers(32768);
        [low_mm, high_mm]
    }

    fn look(&mut self) {
        self.read.push(self.shown());
        self.read.dedup();
    }
}

#[test]
fn a_healthy_reach_never_shows_a_bracketed_level_whenever_the_dam_starts() {
    for started_ms in [0, 300, 2000, 4800] {
        let mut dam = Dam::started(started_ms);
        dam.give(FIRST - 1, &[(0..30, 990)]);
        dam.give(FIRST, &[(0..30, 1000)]);
        dam.until(FIRST, 1500.max(started_ms + 100)).sign(FIRST, 1000);
        dam.epoch(FIRST + 1, &[(0..14, 9000), (14..30, 1010)], Some(1010));
        // This reading overtakes most of its reports.
        dam.until(FIRST + 2, 100).give(FIRST + 2, &[(0..14, 9000), (14..16, 1020)]);
        dam.until(FIRST + 2, 2000).sign(FIRST + 2, 1020);
        dam.until(FIRST + 2, 2300).give(FIRST + 2, &[(16..30, 1020)]);
        assert_eq!(dam.read, [(0, NONE), (1, 1000), (1, 1010), (1, 1020)]);
    }
}

#[test]
fn fifteen_stations_carry_the_level_through_a_flood_without_a_gap() {
    let mut dam = Dam::healthy();
    for (epoch, level_mm) in (FIRST + 1..).zip([2000, 7000, 3000]) {
        dam.epoch(epoch, &[(15..16, level_mm), (16..30, level_mm + 30)], None);
        assert_eq!(dam.ends(), [level_mm, level_mm + 30]);
    }
    dam.epoch(FIRST + 4, &[(0..30, 2500)], Some(2500));
    let flood = [(6, 2000), (6, 7000), (6, 3030), (1, 2500)];
    assert_eq!(dam.read[1..], [&[(1, 1000)], &flood[..]].concat());
}

#[test]
fn a_dam_that_starts_beside_fifteen_stations_has_the_low_end_by_the_deadline() {
    let mut dam = Dam::started(2000);
    dam.give(FIRST, &[(0..1, 7000), (1..15, 7030)]);
    assert_eq!(dam.until(FIRST, 2500).ends(), [7000, 7030]);
    assert_eq!(dam.until(FIRST, 4900).shown(), (6, 7000));
}

#[test]
fn fourteen_reports_give_a_gate_nothing() {
    let mut dam = Dam::healthy();
    dam.epoch(FIRST + 1, &[(0..14, 7000)], None);
    dam.epoch(FIRST + 2, &[(0..14, 7000)], Some(7000));
    assert_eq!((&dam.read[1..], dam.ends()), (&[(1, 1000), (2, 1000)][..], [NONE; 2]));
}

/// Fourteen liars beside three dead stations have got their level signed.
#[test]
fn a_signed_lie_is_good_only_within_the_limit_and_otherwise_moves_no_level() {
    for (lie_mm, shown) in [(1100, (1, 1100)), (1101, (6, 1000)), (500, (6, 1000))] {
        let mut dam = Dam::healthy();
        dam.epoch(FIRST + 1, &[(0..14, lie_mm), (14..27, 1000)], Some(lie_mm));
        assert_eq!(dam.read.last(), Some(&shown));
        assert!(dam.read[1..].iter().all(|it| [shown, (1, 1000)].contains(it)));
    }
    let mut dam = Dam::started(0);
    dam.guard = dam.guard.with_max_bound(450);
    dam.epoch(FIRST, &[(0..14, 1450), (14..27, 1000)], Some(1450));
    assert_eq!(dam.shown(), (1, 1450));
}

#[test]
fn a_bracket_that_is_wider_than_the_rosters_tolerance_shows_its_ends_and_no_level() {
    for (tolerance_mm, widest_mm) in [(Some(200), 200), (None, 500)] {
        for (width_mm, quality) in [(widest_mm, 6), (widest_mm + 1, 2)] {
            let (mut dam, high_mm) = (Dam::healthy(), 1000 + width_mm);
            let annex = VouchedAnnex { tolerance_mm, ..VouchedAnnex::default() };
            dam.guard.vouch_on(&voucher(1, FIRST + 1, 0..30), Some(&annex)).unwrap();
            dam.epoch(FIRST + 1, &[(0..14, 1000), (14..27, high_mm)], Some(1000));
            assert_eq!((dam.shown(), dam.ends()), ((quality, 1000), [1000, high_mm]));
        }
    }
}

#[test]
fn a_late_reading_is_good_unless_a_later_epochs_level_has_been_shown() {
    for (signed_ms, last) in [(200, (1, 1210)), (1000, (6, 1300))] {
        let mut dam = Dam::healthy();
        dam.epoch(FIRST + 1, &[(0..15, 1200), (15..30, 1210)], None);
        dam.until(FIRST + 2, 100).give(FIRST + 2, &[(0..30, 1300)]);
        dam.until(FIRST + 2, signed_ms).sign(FIRST + 1, 1210);
        dam.until(FIRST + 2, 2000);
        assert_eq!(dam.read[1..], [(1, 1000), (6, 1200), last]);
    }
}

#[test]
fn a_bracket_on_another_datum_reaches_no_register() {
    let (mut dam, scale) = (Dam::healthy(), Scale { from_epoch: FIRST + 1 });
    dam.until(FIRST + 1, 100);
    (0..30).for_each(|it| {
        _ = dam.guard.offer_report(report_on(scale, it, FIRST + 1, 251_000), "relay")
    });
    assert_eq!((dam.until(FIRST + 2, 100).shown(), dam.ends()), ((2, 1000), [NONE; 2]));
    let annex =
        VouchedAnnex { scale, datum: "NAVD88".to_owned().try_into().ok(), ..<_>::default() };
    dam.guard.vouch_on(&voucher(1, FIRST + 1, 0..30), Some(&annex)).unwrap();
    assert_eq!((dam.until(FIRST + 2, 2000).shown(), dam.ends()), ((5, 1000), [NONE; 2]));
}

#[test]
fn the_rate_of_rise_follows_both_kinds_of_level_and_ends_with_them() {
    let (mut dam, rise) = (Dam::healthy(), |dam: &Dam| dam.registers(32768).1[2]);
    for step in 1..=6 {
        assert_eq!(rise(&dam), NONE);
        let level_mm = 1000 - 5 * step as i32;
        dam.epoch(FIRST + step, &[(0..15, level_mm)], (step < 3).then_some(level_mm));
    }
    assert_eq!(rise(&dam), -3600);
    assert_eq!(rise(dam.until(FIRST + 8, 0)), NONE);
}

/// The river stands still, and the new tables add 300 mm.
#[test]
fn the_rate_of_rise_leaves_out_the_step_of_a_calibration_however_early_the_dam_hears_of_it() {
    for notice_epochs in [0, 1, 8] {
        let (mut dam, date) = (Dam::healthy(), FIRST + 10);
        let scale = Scale { from_epoch: date };
        for epoch in FIRST + 1..date + 10 {
            if epoch + notice_epochs == date {
                let annex = VouchedAnnex { scale, ..VouchedAnnex::default() };
                dam.guard.vouch_on(&voucher(1, date, 0..30), Some(&annex)).unwrap();
            }
            if epoch < date {
                dam.epoch(epoch, &[(0..30, 1000)], Some(1000));
                continue;
            }
            dam.until(epoch, 100);
            (0..30).for_each(|it| {
                _ = dam.guard.offer_report(report_on(scale, it, epoch, 1300), "relay")
            });
            dam.sign(epoch, 1300);
            let rise = dam.until(epoch, 4900).registers(32768).1[2];
            assert_eq!(dam.read.last(), Some(&(1, 1300)));
            assert_eq!(rise, if epoch < date + 6 { NONE } else { 0 }, "{} epochs on", epoch - date);
        }
    }
}

#[test]
fn fifteen_stations_own_signatures_give_a_starting_dam_a_bracket_but_no_good_level() {
    let mut dam = Dam::unanswered(0);
    let (asked_ms, fourteen) = (dam.now_ms, Vec::from_iter(0..14));
    for (last, counts) in [(None, false), (Some(0), false), (Some(30), false), (Some(14), true)] {
        let stations = Vec::from_iter(fourteen.iter().copied().chain(last));
        assert_eq!(dam.guard.offer_answer(&answered(asked_ms, FIRST, Some(&stations))), counts);
    }
    dam.epoch(FIRST, &[(0..30, 1000)], Some(1000));
    dam.until(FIRST + 1, 0);
    assert_eq!(dam.read.last(), Some(&(6, 1000)));
    assert!(dam.guard.answer(FIRST + 1));
    assert_eq!(dam.until(FIRST + 1, 100).read.last(), Some(&(1, 1000)));
}
