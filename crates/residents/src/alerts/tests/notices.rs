//! What the agency's system is told.

use super::*;
use crate::AlertStatus;
use crate::notices::outbox::{Kind, MOST_WAITING, Notice, Outbox, Subject, read};

const NOTIFY: &str = "[notify]\nurl = 'https://warnings.example.org/basin'\n[alerts]";

/// The top stage is the duty officer's.
fn config() -> String {
    EXAMPLE.replace("[alerts]", NOTIFY).replace("response = \"Evacuate\"", "notify_only = true")
}

struct Agency {
    relay: Relay,
    outbox: Outbox,
    settings: String,
}

impl Agency {
    fn new() -> Self {
        let mut relay = Relay::new();
        relay.restart(&config(), 0);
        Self { relay, outbox: Outbox::default(), settings: config() }
    }

    fn run(&mut self, minute: u64) {
        self.relay.run(minute);
        let [_, duty] = Config::parse(&self.settings).unwrap().reaches[0].public_and_duty();
        self.outbox.note_stages(&duty);
        let (archive, given) = (&self.relay.archive, &self.relay.watcher.given);
        let subject = Subject { place: &duty, status: AlertStatus::Actual };
        let unread = given.course.latest.and_then(|it| self.outbox.unread(&duty, archive, it));
        let readings = unread.map(|it| read(&duty, archive, it)).unwrap_or_default();
        let newest_ms = given.course.latest.map(|it| it.time_ms);
        self.outbox.note_silence(subject, newest_ms, time_ms(minute), 300_000);
        self.outbox.note_alerts(subject, given, time_ms(minute));
        self.outbox.note_readings(subject, &readings);
    }

    fn flow(&mut self, minutes: Range<u64>, level_mm: i32) {
        self.relay.learn(minutes.clone(), level_mm);
        self.run(minutes.end - 1);
    }

    fn restart(&mut self) {
        self.outbox = serde_json::from_value(serde_json::json!(self.outbox)).unwrap();
    }

    fn take(&mut self) -> Vec<Notice> {
        let next = || self.outbox.next().inspect(|it| self.outbox.remove(&it.id));
        std::iter::from_fn(next).collect()
    }

    fn told(&mut self) -> Vec<(Kind, Option<String>, bool)> {
        self.take().into_iter().map(|it| (it.kind, it.stage, it.superseded)).collect()
    }
}

#[test]
fn the_duty_officer_hears_of_a_crest_between_two_looks_and_the_public_does_not() {
    let mut agency = Agency::new();
    agency.flow(0..10, CALM_MM);
    agency.relay.learn(10..11, MAJOR_MM);
    agency.relay.learn(11..12, 5950);
    agency.restart();
    agency.flow(12..13, 4500);
    assert_eq!(
        agency.told(),
        [
            (Kind::Alert, Some("Flood".into()), false),
            (Kind::Stage, Some("Major flood".into()), true),
            (Kind::Stage, None, false)
        ]
    );
    assert!(agency.relay.watcher.given.documents().all(|it| !it.xml.contains("Major")));
    agency.restart();
    agency.flow(13..14, 4500);
    assert_eq!(agency.told(), []);
}

#[test]
fn two_relays_give_each_notice_the_same_id() {
    let ids = [0, 1].map(|lag| {
        let mut agency = Agency::new();
        agency.flow(0..5 + lag, CALM_MM);
        agency.relay.learn(5 + lag..10, CALM_MM);
        agency.flow(10..12, MAJOR_MM);
        agency.run(18 + lag);
        agency.relay.learn(12..20, MAJOR_MM);
        agency.flow(20..21 + lag, CALM_MM);
        Vec::from_iter(agency.take().into_iter().map(|it| (it.kind, it.id)))
    });
    assert_eq!(ids[0], ids[1]);
    use Kind::*;
    assert!(ids[0].iter().map(|it| it.0).eq([Alert, Stage, Silent, Resumed, Alert, Stage]));
}

#[test]
fn a_silence_is_told_once_and_not_while_a_relay_catches_up() {
    let mut agency = Agency::new();
    agency.flow(0..10, CALM_MM);
    agency.restart();
    agency.run(100);
    assert_eq!(agency.told(), []);
    agency.run(106);
    agency.restart();
    agency.relay.learn(10..50, CALM_MM);
    (107..120).for_each(|it| agency.run(it));
    assert_eq!(agency.told(), [(Kind::Silent, None, false)]);
    agency.flow(120..121, CALM_MM);
    assert_eq!(agency.told(), [(Kind::Resumed, None, false)]);
}

#[test]
fn a_silence_ends_after_it_began_though_the_next_reading_is_older() {
    let mut agency = Agency::new();
    agency.flow(0..10, CALM_MM);
    agency.run(15);
    agency.relay.learn(10..13, CALM_MM);
    agency.run(16);
    agency.run(18);
    let told = agency.take();
    assert!(told.iter().map(|it| it.kind).eq([Kind::Silent, Kind::Resumed, Kind::Silent]));
    assert!(told.is_sorted_by(|a, b| a.time < b.time), "{told:?}");
}

#[test]
fn a_stage_that_is_taken_out_of_the_settings_is_forgotten() {
    let public = config().replace(", notify_only = true", "");
    for other in [public.clone(), public.replace("\"Minor\"", "\"Minor\", notify_only = true")] {
        let mut agency = Agency::new();
        let stages_told = |agency: &mut Agency| {
            Vec::from_iter(agency.take().into_iter().filter(|it| it.text.contains("the Major")))
        };
        agency.flow(0..1, MAJOR_MM);
        assert_eq!(stages_told(&mut agency).len(), 1);
        agency.settings = other;
        agency.flow(1..5, CALM_MM);
        agency.restart();
        agency.settings = config();
        agency.flow(5..6, MAJOR_MM);
        assert!(matches!(&stages_told(&mut agency)[..], [it] if it.text.contains("has reached")));
    }
}

#[test]
fn a_full_queue_drops_only_superseded_notices() {
    let mut agency = Agency::new();
    agency.flow(0..1, CALM_MM);
    agency.flow(1..2, MAJOR_MM);
    agency.flow(2..3, CALM_MM);
    (3..100).for_each(|it| agency.flow(it..it + 1, [CALM_MM, 3500][it as usize % 2]));
    let told = agency.told();
    assert_eq!((told.len(), &told[0]), (MOST_WAITING, &(Kind::Stage, None, false)));
    assert_eq!(told.last(), Some(&(Kind::Alert, Some("Flood watch".into()), false)));
}

#[test]
fn settings_that_would_tell_nobody_are_refused() {
    for (good, wrong, clue) in [
        (NOTIFY, "[alerts]", "would tell nobody"),
        ("https://warnings", "warnings", "notify.url must be"),
        ("https://warnings", "httpx://warnings", "notify.url must be"),
        ("https://warnings", "https://me:secret@warnings", "give a `token_file`"),
        ("hysteresis_mm = 100", "all_clear_after_s = 1800000", "in seconds"),
    ] {
        let error = Config::parse(&config().replace(good, wrong)).unwrap_err();
        assert!(error.contains(clue), "{error}");
    }
    let dir = TempDir::new().unwrap();
    let (path, token) = (dir.path().join("residents.toml"), dir.path().join("token"));
    std::fs::write(&path, config().replacen("[notify]", "[notify]\ntoken_file = 'token'", 1))
        .unwrap();
    let load = || Config::load(&path, &[ReachId(7)]).map_err(|it| it.to_string());
    assert!(load().unwrap_err().contains("token_file"));
    std::fs::write(&token, "Bearer secret\n").unwrap();
    assert!(load().unwrap_err().contains("one token"));
    std::fs::write(&token, "\u{feff}secret\r\n").unwrap();
    assert!(!format!("{:?}", load().unwrap()).contains("secret"));
}
