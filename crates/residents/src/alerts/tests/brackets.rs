//! A flood that leaves too few gauges to sign, and liars that move the signed level.

use basin_reading::{NodeKey, SignedReport};

use super::*;

const WATCH: &str = "Mill Bridge: Flood watch";

impl Relay {
    fn with_stations() -> Self {
        Self::with_tolerance(Some(500))
    }

    fn with_tolerance(tolerance_mm: Option<u32>) -> Self {
        let relay = Self::steady(10);
        let mut charter = charter();
        charter.settings.tolerance_mm = tolerance_mm;
        relay.archive.publish_roster(charter.into(), None);
        relay
    }

    /// Each group is a number of stations, and the level that they report.
    pub fn hear_reports(&self, minute: u64, groups: &[(usize, i32)]) {
        let levels = groups.iter().flat_map(|&(stations, level_mm)| vec![level_mm; stations]);
        let signature = Signature::from_bytes(&[7; 64]);
        let report =
            |(level_mm, seat)| SignedReport { station: NodeKey([seat; 32]), level_mm, signature };
        self.archive.publish_reports(FIRST + minute, &Vec::from_iter(levels.zip(1..).map(report)));
    }

    fn miss(&self, minute: u64, groups: &[(usize, i32)]) {
        self.hear_reports(minute, groups);
        self.archive.record(&[(FIRST + minute, Outcome::Missed)]).unwrap();
    }
}

#[test]
fn a_brackets_low_end_raises_a_warning_and_only_its_high_end_ends_one() {
    let (mut relay, mut consumer) = (Relay::with_stations(), Consumer::default());
    let epochs: [(&[_], &[_]); 7] = [
        (&[(14, MAJOR_MM)], &NONE),
        (&[(14, MAJOR_MM), (2, CALM_MM)], &NONE),
        (&[(14, MAJOR_MM), (1, 3000)], &[WATCH]),
        (&[(15, MAJOR_MM)], &[MAJOR]),
        (&[(14, CALM_MM)], &[MAJOR]),
        (&[(14, CALM_MM), (1, 5900)], &[MAJOR]),
        (&[(14, CALM_MM), (1, 2899)], &NONE),
    ];
    for (minute, (groups, standing)) in (10..).zip(epochs) {
        relay.miss(minute, groups);
        assert_eq!(consumer.poll(&mut relay, minute + 1), standing, "{groups:?}");
    }
    let first = &relay.watcher.given.alerts[0].document.xml;
    assert!(first.contains("between 3.00 and 6.50 m") && first.contains("basin:low_mm"), "{first}");
    assert!(!first.contains("basin:signature") && consumer.messages.len() == 3);
}

#[test]
fn a_signed_level_raises_and_ends_only_what_the_reports_prove() {
    let (mut relay, mut consumer) = (Relay::with_stations(), Consumer::default());
    let epochs: [(i32, &[_], &[_]); 6] = [
        (3100, &[(14, 3100), (14, 2700)], &NONE),
        (2950, &[(14, 2950), (16, 3000)], &[WATCH]),
        (2700, &[(14, 2700), (14, 3100)], &[WATCH]),
        (2700, &[(30, 2700)], &NONE),
        (3400, &[(14, 3400), (14, 3000)], &[WATCH]),
        (2400, &[(14, 2400), (14, 2800)], &NONE),
    ];
    for (minute, (level_mm, groups, standing)) in (10..).zip(epochs) {
        relay.hear_reports(minute, groups);
        relay.learn(minute..minute + 1, level_mm);
        assert_eq!(consumer.poll(&mut relay, minute), standing, "{level_mm}, {groups:?}");
    }
    let is_signed = relay.watcher.given.alerts.iter().map(|it| it.reading.signed().is_some());
    assert_eq!(Vec::from_iter(is_signed), [false, true, true, true]);
}

#[test]
fn a_bracket_leaves_the_warning_to_a_level_that_is_signed_in_time() {
    let (mut relay, mut consumer) = (Relay::with_stations(), Consumer::default());
    relay.hear_reports(10, &[(30, MAJOR_MM)]);
    assert_eq!(consumer.poll(&mut relay, 10), NONE);
    relay.learn(10..11, MAJOR_MM);
    assert_eq!(consumer.poll(&mut relay, 10), [MAJOR]);
    assert_eq!(consumer.poll(&mut Relay::steady(11), 10), [MAJOR], "relays agree");
}

#[test]
fn a_warning_by_brackets_is_only_renewed_though_no_epoch_closes_and_the_last_gauges_fail() {
    let (mut relay, mut consumer) = (Relay::with_stations(), Consumer::default());
    for minute in 10..200 {
        if minute < 50 {
            relay.hear_reports(minute, &[(15, MAJOR_MM + minute as i32)]);
        }
        assert_eq!(consumer.poll(&mut relay, minute + 1), [MAJOR], "{minute}");
    }
    assert_eq!(consumer.sent_minutes(), [10, 40, 70, 100, 130, 160, 190]);
    // The last signed level is a calm one.
    let saved = serde_json::to_string(&relay.watcher.given).unwrap();
    relay.start_with(serde_json::from_str(&saved).unwrap(), EXAMPLE, 201);
    assert_eq!(consumer.poll(&mut relay, 201), [MAJOR]);
}

#[test]
fn a_level_that_is_fetched_before_its_reports_neither_raises_nor_ends_a_warning() {
    for (river_mm, lie_mm, standing) in [(2950, 3400, &NONE[..]), (3050, 2600, &[WATCH])] {
        let (mut relay, mut consumer) = (Relay::with_stations(), Consumer::default());
        relay.hear_reports(10, &[(30, river_mm)]);
        relay.learn(10..11, river_mm);
        assert_eq!(consumer.poll(&mut relay, 10), standing);
        relay.restart(EXAMPLE, 12);
        relay.learn(11..13, lie_mm);
        for (minute, uptime_ms) in [(12, 100), (11, 200)] {
            relay.watcher.step(time_ms(12) + uptime_ms, uptime_ms);
            relay.hear_reports(minute, &[(14, lie_mm), (14, river_mm)]);
        }
        assert_eq!(consumer.poll(&mut relay, 12), standing);
        assert_eq!(consumer.messages.len(), standing.len());
    }
}

#[test]
fn a_level_whose_reports_never_come_proves_only_what_the_tolerance_leaves() {
    let (mut relay, mut consumer) = (Relay::with_stations(), Consumer::default());
    let levels: [(_, &[_]); 6] = [
        (2999, &NONE),
        (3000, &[WATCH]),
        (2700, &[WATCH]),
        (2400, &[WATCH]),
        (2399, &NONE),
        (6000, &[MAJOR]),
    ];
    for (minute, (level_mm, standing)) in (10..).zip(levels) {
        relay.learn(minute..minute + 1, level_mm);
        assert_eq!(consumer.poll(&mut relay, minute), standing, "{level_mm}");
    }
    assert_eq!(consumer.messages.len(), 3);
    assert!(consumer.messages.values().all(|it| it.contains("basin:signature")));
}

#[test]
fn without_a_tolerance_a_level_whose_reports_never_come_ends_no_warning() {
    let (mut relay, mut consumer) = (Relay::with_tolerance(None), Consumer::default());
    for (minute, level_mm) in [(10, 3000), (11, CALM_MM)] {
        relay.learn(minute..minute + 1, level_mm);
        assert_eq!(consumer.poll(&mut relay, minute), [WATCH]);
    }
    relay.hear_reports(12, &[(15, CALM_MM)]);
    relay.learn(12..13, CALM_MM);
    assert_eq!(consumer.poll(&mut relay, 12), NONE);
}

#[test]
fn a_relay_that_gets_the_reports_of_a_rise_late_ends_the_other_relays_warning() {
    let (mut relays, mut consumer) =
        ([(); 2].map(|()| Relay::with_stations()), Consumer::default());
    relays.iter().for_each(|it| it.learn(10..11, 3000));
    let [steady, late] = &mut relays;
    steady.hear_reports(10, &[(30, 3000)]);
    assert_eq!(consumer.poll(steady, 10), [WATCH]);
    late.run(10);
    for (minute, level_mm) in [(10, 3000), (11, CALM_MM)] {
        late.hear_reports(minute, &[(30, level_mm)]);
    }
    late.learn(11..12, CALM_MM);
    assert_eq!(consumer.poll(late, 11), NONE);
}

#[test]
fn the_alerts_rest_only_in_calm_and_from_a_judged_reading_to_the_next_tick() {
    let mut relay = Relay::with_stations();
    let rest_ms = |relay: &mut Relay, minute| {
        relay.run(minute);
        relay.watcher.rest_ms(time_ms(minute) + 11_000)
    };
    assert_eq!(rest_ms(&mut relay, 9), 49_000);
    assert_eq!(rest_ms(&mut relay, 10), 0, "its bracket may be due at the deadline");
    relay.hear_reports(10, &[(30, MAJOR_MM)]);
    relay.learn(10..11, MAJOR_MM);
    assert_eq!(rest_ms(&mut relay, 10), 0, "a warning stands");
}
