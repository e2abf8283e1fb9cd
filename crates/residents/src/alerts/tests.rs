//! What a consumer of the feed is left with, whatever relays have lost or been set to.

mod brackets;
mod dates;
mod datum;
mod edits;
mod language;
mod late;
mod notices;
mod others;
mod random;
mod random_edits;
mod served;
mod settings;
mod waiting;

use std::collections::BTreeMap;
use std::ops::Range;

use basin_archive::Archive;
use basin_reading::{Epoch, Member, NodeKey, Outcome, ReachId, Roster, Schedule, Signature};
use tempfile::TempDir;

use super::{Given, Loading, Settings, Watcher};
use crate::Config;

const EXAMPLE: &str = include_str!("../../../../examples/residents.toml");
/// An epoch is a minute here, counted from `FIRST`.
const SCHEDULE: Schedule = Schedule { period_ms: 60_000, phase_ms: 0 };
const FIRST: Epoch = 29_000_000;
const CALM_MM: i32 = 1000;
const MAJOR_MM: i32 = 6500;
const MAJOR: &str = "Mill Bridge: Major flood";
const NONE: [&str; 0] = [];

fn time_ms(minute: u64) -> u64 {
    SCHEDULE.tick_ms(FIRST + minute)
}

fn settings(config: &str) -> Settings {
    let config = Config::parse(config).unwrap();
    let [place, _] = config.place(ReachId(7)).public_and_duty();
    Settings::new(&config.title, config.alerts.clone().unwrap(), &place)
}

fn signed(level_mm: i32) -> Outcome {
    Outcome::Signed { level_mm, signature: Signature::from_bytes(&[7; 64]) }
}

fn charter() -> Roster {
    let station = |seat: u8| {
        let (name, peer, http) = (format!("r07-s{seat:02}"), String::new(), String::new());
        Member { name, key: NodeKey([seat; 32]), peer, http }.into()
    };
    let authority = NodeKey([0; 32]);
    Roster {
        reach: ReachId(7),
        schedule: SCHEDULE,
        generation: 0,
        previous: [0; 32],
        from_epoch: 0,
        settings: basin_reading::Settings { delta_ms: 100, tolerance_mm: Some(0), authority },
        stations: (1..=30).map(station).collect(),
        witnesses: Vec::new(),
        annex: Default::default(),
    }
}

struct Relay {
    dir: TempDir,
    archive: Archive,
    watcher: Watcher,
    uptime_ms: u64,
}

impl Relay {
    fn new() -> Self {
        Self::on(SCHEDULE)
    }

    fn on(schedule: Schedule) -> Self {
        let dir = TempDir::new().unwrap();
        let archive = Archive::open(&dir.path().join("r07"), ReachId(7), schedule).unwrap();
        archive.expect_key(schedule.epoch_at(time_ms(0)));
        let at = Loading::new(&archive, 0);
        let watcher = Watcher::new(settings(EXAMPLE), archive.clone(), Given::default(), at);
        Self { dir, archive, watcher, uptime_ms: 0 }
    }

    /// It has every reading, and the river has been in flood from minute 10 until `end`.
    fn steady(end: u64) -> Self {
        let relay = Self::new();
        relay.learn(0..10, CALM_MM);
        relay.learn(10..end, MAJOR_MM);
        relay
    }

    fn restart(&mut self, config: &str, minute: u64) {
        self.start_with(self.watcher.given.clone(), config, minute);
    }

    fn start_with(&mut self, given: Given, config: &str, minute: u64) {
        let at = Loading::new(&self.archive, time_ms(minute));
        self.watcher = Watcher::new(settings(config), self.archive.clone(), given, at);
        self.uptime_ms = 0;
    }

    fn learn(&self, minutes: Range<u64>, level_mm: i32) {
        let outcomes = Vec::from_iter(minutes.map(|it| (FIRST + it, signed(level_mm))));
        self.archive.record(&outcomes).unwrap();
    }

    /// Runs through most of a minute.
    fn run(&mut self, minute: u64) {
        for second in [1, 6, 11] {
            self.watcher.step(time_ms(minute) + second * 1000, self.uptime_ms + second * 1000);
        }
        self.uptime_ms += 60_000;
    }
}

fn element<'a>(xml: &'a str, name: &str) -> &'a str {
    xml.split_once(&format!("<{name}>")).map_or("", |(_, rest)| rest.split_once('<').unwrap().0)
}

fn time_of(xml: &str, name: &str) -> u64 {
    element(xml, name).parse().map_or(u64::MAX, |it: jiff::Timestamp| it.as_millisecond() as u64)
}

fn full_name(xml: &str) -> String {
    ["sender", "identifier", "sent"].map(|name| element(xml, name)).join(",")
}

/// Reads only the CAP text. A warning stands until it expires or another message references it.
#[derive(Default)]
struct Consumer {
    messages: BTreeMap<String, String>,
    /// The first message to reference each name.
    ended_by: BTreeMap<String, String>,
    standing: Vec<String>,
}

impl Consumer {
    fn poll(&mut self, relay: &mut Relay, minute: u64) -> Vec<&str> {
        relay.run(minute);
        self.read(relay, minute);
        self.standing.iter().map(|it| element(it, "headline")).collect()
    }

    fn read(&mut self, relay: &Relay, minute: u64) {
        for xml in relay.watcher.given.documents().map(|it| &it.xml) {
            if let Some(seen) = self.messages.insert(element(xml, "identifier").into(), xml.clone())
            {
                assert_eq!(seen, *xml, "two messages share an identifier");
                continue;
            }
            for name in element(xml, "references").split_whitespace() {
                self.ended_by.entry(name.into()).or_insert_with(|| xml.clone());
            }
            if element(xml, "urgency") == "Immediate" {
                self.standing.push(xml.clone());
            }
        }
        self.standing.retain(|it| {
            !self.ended_by.contains_key(&full_name(it)) && time_of(it, "expires") > time_ms(minute)
        });
    }

    /// The all clears too, unlike `standing`.
    fn unended(&self, minute: u64) -> Vec<&str> {
        let unexpired =
            self.messages.values().filter(|it| time_of(it, "expires") > time_ms(minute));
        let unended = unexpired.filter(|it| !self.ended_by.contains_key(&full_name(it)));
        unended.map(|it| element(it, "headline")).collect()
    }

    fn sent_minutes(&self) -> Vec<u64> {
        let minute = |it: &String| (time_of(it, "sent") - time_ms(0)) / 60_000;
        let mut minutes = Vec::from_iter(self.messages.values().map(minute));
        minutes.sort_unstable();
        minutes
    }
}

/// The level behind each alert, and its headline.
fn alerts_of(levels_mm: &[i32]) -> Vec<String> {
    let mut relay = Relay::new();
    for (&level_mm, minute) in levels_mm.iter().zip(0..) {
        relay.learn(minute..minute + 1, level_mm);
        relay.run(minute);
    }
    let brief = |it: &super::message::Alert| {
        let level_mm = it.reading.high_mm().unwrap();
        it.document.title.replace("Mill Bridge", &level_mm.to_string())
    };
    relay.watcher.given.alerts.iter().map(brief).collect()
}

#[test]
fn ripples_about_a_stage_raise_one_alert() {
    let alerts = alerts_of(&[2950, 2999, 3000, 2950, 3050, 2900, 3000, 2899, 2999]);
    assert_eq!(alerts, ["3000: Flood watch", "2899: all clear"]);
}

#[test]
fn a_flood_may_skip_stages_both_ways() {
    let alerts = alerts_of(&[1000, 6500, 5900, 3950, 5950, 1000]);
    assert_eq!(alerts, ["6500: Major flood", "3950: down to Flood", "1000: all clear"]);
}

#[test]
fn only_the_newest_alerts_are_kept() {
    let alerts = alerts_of(&Vec::from_iter((0..20).flat_map(|it| [3000 + it, it])));
    assert_eq!((alerts.len(), &*alerts[0]), (16, "3012: Flood watch"));
}

#[test]
fn a_warning_is_renewed_each_half_hour_alike_at_every_relay_with_or_without_readings() {
    for last_reading in [10, 55, 200] {
        let (mut relays, mut consumer) =
            ([Relay::steady(10), Relay::steady(10)], Consumer::default());
        for minute in 10..200 {
            if minute % 47 == 0 {
                relays[1].restart(EXAMPLE, minute);
            }
            for relay in &mut relays {
                relay.learn(minute..minute.min(last_reading) + 1, MAJOR_MM);
                assert_eq!(consumer.poll(relay, minute), [MAJOR]);
            }
        }
        assert_eq!(consumer.sent_minutes(), [10, 40, 70, 100, 130, 160, 190]);
    }
}

#[test]
fn a_warning_that_two_relays_write_within_a_second_is_ended_once() {
    let mut relays = [Relay::new(), Relay::new()];
    for (relay, lag_ms) in relays.iter_mut().zip([0, 300]) {
        relay.learn(19..20, MAJOR_MM);
        for ms in [1000, 6000, 11_000] {
            relay.watcher.step(time_ms(19) + ms + lag_ms, ms);
        }
        relay.uptime_ms = 60_000;
    }
    let [relay, peer] = &mut relays;
    assert!(
        relay
            .watcher
            .given
            .documents()
            .map(|it| &it.xml)
            .eq([&peer.watcher.given.alerts[0].document.xml])
    );
    relay.watcher.peers = vec![Default::default()];
    relay.watcher.peers[0].note(peer.watcher.given.told());
    for (minute, level_mm) in [(20, 5000), (21, CALM_MM)] {
        relay.learn(minute..minute + 1, level_mm);
        relay.run(minute);
    }
    let titles = Vec::from_iter(relay.watcher.given.documents().map(|it| &*it.title));
    assert_eq!(titles, [MAJOR, "Mill Bridge: down to Flood", "Mill Bridge: all clear"]);
}

#[test]
fn a_new_relay_ends_the_warning_of_a_flood_that_is_days_old() {
    let (mut relays, mut consumer) =
        ([Relay::steady(5000), Relay::steady(5000)], Consumer::default());
    assert_eq!(consumer.poll(&mut relays[0], 4999), [MAJOR]);
    relays[1].learn(5000..5001, CALM_MM);
    assert_eq!(consumer.poll(&mut relays[1], 5000), NONE);
}

#[test]
fn a_warning_that_was_misnamed_ends_though_its_relay_is_lost_for_good() {
    let (mut hurried, mut consumer) = (Relay::new(), Consumer::default());
    hurried.learn(15..20, MAJOR_MM);
    assert_eq!(consumer.poll(&mut hurried, 19), [MAJOR]);
    assert_eq!(consumer.sent_minutes(), [19]);
    let mut other = Relay::steady(20);
    other.learn(20..111, CALM_MM);
    assert_eq!(consumer.poll(&mut other, 110), NONE);
}

#[test]
fn a_relay_that_fetches_the_start_of_a_flood_late_ends_the_other_relays_warning() {
    for (level_mm, left) in [(CALM_MM, &NONE[..]), (MAJOR_MM, &[MAJOR])] {
        let (mut new, mut consumer) = (Relay::new(), Consumer::default());
        assert_eq!(consumer.poll(&mut Relay::steady(99), 98), [MAJOR]);
        new.learn(90..99, MAJOR_MM);
        consumer.poll(&mut new, 98);
        new.learn(99..100, level_mm);
        consumer.poll(&mut new, 99);
        new.learn(10..90, MAJOR_MM);
        new.learn(0..10, CALM_MM);
        assert_eq!(consumer.poll(&mut new, 100), left);
    }
}

#[test]
fn a_relay_that_has_missed_a_lull_still_warns() {
    let (mut steady, mut late) = (Relay::steady(20), Relay::steady(20));
    let mut consumer = Consumer::default();
    assert_eq!(consumer.poll(&mut late, 19), [MAJOR]);
    steady.learn(20..25, CALM_MM);
    assert_eq!(consumer.poll(&mut steady, 24), NONE);
    late.learn(28..30, MAJOR_MM);
    assert_eq!(consumer.poll(&mut late, 29), [MAJOR]);
    late.learn(20..25, CALM_MM);
    late.learn(25..28, MAJOR_MM);
    assert_eq!(consumer.poll(&mut late, 30), [MAJOR]);
}

#[test]
fn a_warning_lasts_as_long_as_its_flood_though_the_relay_loses_its_readings() {
    let (mut old, mut emptied, mut consumer) =
        (Relay::steady(20), Relay::new(), Consumer::default());
    assert_eq!(consumer.poll(&mut old, 19), [MAJOR]);
    emptied.start_with(old.watcher.given, EXAMPLE, 20);
    assert_eq!(consumer.poll(&mut emptied, 150), [MAJOR]);
    emptied.learn(0..10, CALM_MM);
    assert_eq!(consumer.poll(&mut emptied, 151), [MAJOR], "old readings end no warning");
    emptied.learn(152..153, CALM_MM);
    assert_eq!(consumer.poll(&mut emptied, 152), NONE);
}

#[test]
fn a_clock_that_is_wrong_neither_repeats_a_warning_nor_lets_it_expire() {
    for (clock_minute, first) in [(0, 0), (100_000, 0), (0, 5), (100_000, 5)] {
        let (mut relay, mut consumer) = (Relay::new(), Consumer::default());
        for minute in 10..120 {
            relay.learn(first..minute + 1, MAJOR_MM);
            relay.run(clock_minute);
            consumer.read(&relay, minute);
            assert_eq!(consumer.standing.len(), 1);
        }
        assert!(consumer.messages.len() <= 4);
    }
}

#[test]
fn a_renewal_by_a_clock_that_was_ahead_does_not_pass_for_newer_than_later_messages() {
    for ahead in [21, 35, 60, 100_000] {
        let (mut relay, mut consumer) = (Relay::steady(20), Consumer::default());
        consumer.poll(&mut relay, 19);
        relay.uptime_ms += 600_000;
        relay.run(19 + ahead);
        consumer.read(&relay, 19);
        assert!(consumer.sent_minutes().last() > Some(&39));
        for (minute, level_mm, standing) in [(20, 4500, 1), (21, CALM_MM, 0)] {
            relay.learn(minute..minute + 1, level_mm);
            let mut newcomer = Consumer::default();
            assert_eq!(newcomer.poll(&mut relay, minute).len(), standing, "{ahead}");
            assert_eq!(newcomer.sent_minutes().last(), Some(&minute), "{ahead}");
            assert_eq!(consumer.poll(&mut relay, minute).len(), standing, "{ahead}");
        }
    }
}

#[test]
fn a_reach_that_is_commissioned_anew_with_a_longer_period_ends_its_earlier_warning() {
    let (mut old, mut consumer) = (Relay::steady(20), Consumer::default());
    assert_eq!(consumer.poll(&mut old, 19), [MAJOR]);
    let schedule = Schedule { period_ms: 120_000, phase_ms: 0 };
    let mut anew = Relay::on(schedule);
    anew.start_with(old.watcher.given, EXAMPLE, 22);
    for (minute, level_mm, left) in [(22, CALM_MM, &NONE[..]), (24, MAJOR_MM, &[MAJOR])] {
        anew.archive.record(&[(schedule.epoch_at(time_ms(minute)), signed(level_mm))]).unwrap();
        assert_eq!(consumer.poll(&mut anew, minute), left);
    }
}

/// Every river of four epochs at these stages, its first three learned in every order.
#[test]
fn in_whatever_order_the_readings_come_the_warning_that_stands_is_the_true_one() {
    const STAGES: [(i32, Option<&str>); 3] =
        [(CALM_MM, None), (4500, Some("Flood")), (MAJOR_MM, Some("Major flood"))];
    let digits = |number: usize| [0, 1, 2].map(|at| number / 3_usize.pow(at) % 3);
    let orders = (0..27).map(digits).filter(|[a, b, c]| a != b && b != c && a != c);
    for (order, river) in orders.flat_map(|order| (0..81).map(move |river| (order, river))) {
        let (mut relay, mut consumer) = (Relay::new(), Consumer::default());
        let (past, present) = (digits(river), river / 27);
        for (minute, stage) in
            order.map(|it| (it as u64, past[it])).into_iter().chain([(3, present)])
        {
            relay.learn(minute..minute + 1, STAGES[stage].0);
            consumer.poll(&mut relay, 3);
        }
        let stage_of = |it: &&str| it.replace("Mill Bridge: ", "").replace("down to ", "");
        let stages = Vec::from_iter(consumer.poll(&mut relay, 4).iter().map(stage_of));
        let truth = Vec::from_iter(STAGES[present].1);
        assert_eq!(stages, truth, "{past:?} in the order {order:?}, then {present}");
    }
}

/// In a slow epoch two coordinators may each finish a signature.
#[test]
fn a_relay_ends_the_warning_of_one_that_holds_another_signature_of_its_reading() {
    let (mut one, mut other) = (Relay::steady(10), Relay::steady(11));
    let signature = Signature::from_bytes(&[8; 64]);
    one.archive.record(&[(FIRST + 10, Outcome::Signed { level_mm: MAJOR_MM, signature })]).unwrap();
    let mut consumer = Consumer::default();
    assert_eq!(consumer.poll(&mut one, 10), [MAJOR]);
    // So does the same relay, once it has fetched that reading anew.
    let mut emptied = Relay::steady(11);
    emptied.start_with(one.watcher.given.clone(), EXAMPLE, 11);
    let ends = [&mut other, &mut emptied].map(|relay| {
        relay.learn(11..12, CALM_MM);
        relay.run(11);
        relay.watcher.given.documents().last().unwrap().xml.clone()
    });
    assert_eq!(element(&ends[0], "references"), full_name(&consumer.standing[0]));
    assert_eq!(ends[0], ends[1]);
}

#[test]
fn the_all_clear_ends_a_warning_whose_successor_has_left_the_feed() {
    // A relay that lacks the flood's start writes messages of its own.
    for first in [0, 5] {
        let (mut relay, mut consumer) = (Relay::new(), Consumer::default());
        relay.learn(first..10, MAJOR_MM);
        assert_eq!(consumer.poll(&mut relay, 9), [MAJOR]);
        for minute in 10..70 {
            relay.learn(minute..minute + 1, [4500, MAJOR_MM][minute as usize % 2]);
            relay.run(minute);
        }
        relay.learn(70..71, CALM_MM);
        assert_eq!(consumer.poll(&mut relay, 70), NONE);
    }
}

#[test]
fn no_all_clear_stands_beside_a_new_flood_and_a_new_relay_gives_the_same_messages() {
    // A relay that lacks the first flood's start gives an all clear of its own.
    for first in [0, 12] {
        let (mut relay, mut consumer) = (Relay::new(), Consumer::default());
        let level_mm =
            |minute| if (10..20).contains(&minute) || minute >= 100 { MAJOR_MM } else { CALM_MM };
        for minute in first..400 {
            relay.learn(minute..minute + 1, level_mm(minute));
            if !consumer.poll(&mut relay, minute).is_empty() {
                assert_eq!(consumer.unended(minute), [MAJOR], "{first}, {minute}");
            }
        }
        let mut new = Relay::new();
        (0..400).for_each(|minute| new.learn(minute..minute + 1, level_mm(minute)));
        new.run(399);
        assert!(first > 0 || new.watcher.given.alerts.back() == relay.watcher.given.alerts.back());
    }
}

#[test]
fn a_consumer_that_misses_any_message_holds_only_the_newest() {
    for missed in 0..4 {
        let (mut relay, mut consumer) = (Relay::steady(10), Consumer::default());
        for (at, level_mm) in (0..).zip([3300, MAJOR_MM, 4300, 3300, CALM_MM]) {
            relay.learn(10 + at..11 + at, level_mm);
            relay.run(10 + at);
            let mut newest = Relay::new();
            newest.watcher.given.alerts.extend(relay.watcher.given.alerts.back().cloned());
            if at != missed {
                consumer.read(&newest, 10 + at);
                assert_eq!(consumer.unended(10 + at).len(), 1, "{missed}, {at}");
            }
        }
    }
}

#[test]
fn an_unconfirmed_clock_dates_no_renewal_ahead_and_lets_no_warning_expire() {
    for ahead in [60, 100_000] {
        let (mut relay, mut consumer) = (Relay::steady(20), Consumer::default());
        consumer.poll(&mut relay, 19);
        for minute in 20..140 {
            relay.watcher.counted_ms = Some(time_ms(minute));
            // The clock may be right. The reach counts as silent after three periods.
            let is_warned = Consumer::default().poll(&mut relay, minute + ahead) == [MAJOR];
            consumer.read(&relay, minute);
            assert!((is_warned || minute < 23) && consumer.standing.len() == 1, "{minute}");
            assert!(consumer.sent_minutes().last() <= Some(&minute));
        }
        assert!(consumer.messages.len() <= 6);
    }
}
