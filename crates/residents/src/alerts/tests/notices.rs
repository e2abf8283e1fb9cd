//! What the agency's system is told.

use super::*;
use crate::notices::Outbox;
use crate::notices::notice::{Kind, Notice, Subject};
use crate::notices::queue::{Reply, Rounds};

const NOTIFY: &str = "[notify]\nurl = 'https://warnings.example.org/basin'\n[alerts]";

/// The top stage is the duty officer's.
pub fn config() -> String {
    EXAMPLE.replace("[alerts]", NOTIFY).replace("response = \"Evacuate\"", "notify_only = true")
}

pub struct Agency {
    pub relay: Relay,
    pub outbox: Outbox,
    pub settings: String,
    /// That of the newest reading, if the settings state further ones.
    pub datum: Option<basin_reading::Datum>,
}

impl Agency {
    fn new() -> Self {
        Self::with(&config())
    }

    pub fn with(config: &str) -> Self {
        let mut relay = Relay::new();
        relay.start_with(Given::default(), config, 0);
        let mut agency =
            Self { relay, outbox: Outbox::default(), settings: config.into(), datum: None };
        agency.reload(0);
        agency
    }

    /// As a relay chooses the stages.
    pub fn place(&self) -> crate::Place {
        let place = Config::parse(&self.settings).unwrap().place(ReachId(7));
        let stated = place.stages_by_datum();
        let chosen = self.datum.as_ref().and_then(|it| stated.on(Some(it)));
        place.on_one_of(chosen.cloned().unwrap_or_else(|| place.own_stages()), &stated)
    }

    fn subject(&self) -> Subject {
        let [_, place] = self.place().public_and_duty();
        Subject { place, status: Config::parse(&self.settings).unwrap().alerts.unwrap().status }
    }

    pub fn run(&mut self, minute: u64) {
        self.relay.run(minute);
        self.outbox.note_news(self.relay.watcher.teller.as_mut().unwrap());
        self.outbox.note_silence(&self.subject(), None, time_ms(minute), 300_000);
    }

    pub fn flow(&mut self, minutes: Range<u64>, level_mm: i32) {
        self.relay.learn(minutes.clone(), level_mm);
        self.run(minutes.end - 1);
    }

    pub fn reload(&mut self, minute: u64) {
        self.start(minute, None);
    }

    pub fn start(&mut self, minute: u64, former: Option<crate::Place>) {
        let (usual, [place, _]) = (settings(&self.settings), self.place().public_and_duty());
        let (settings, relay) =
            (Settings::new(&usual.title, usual.issuer, &place), &mut self.relay);
        let given = relay.watcher.given.clone();
        let (at, mut ledger) =
            (Loading::new(&relay.archive, time_ms(minute)), self.outbox.ledger.clone());
        if let Some(former) = former {
            ledger = ledger.with_former_stages(&former, &settings, &given, at);
        }
        relay.watcher = Watcher::new(settings, relay.archive.clone(), given, at);
        relay.uptime_ms = 0;
        let subject = self.subject();
        self.relay.watcher.tell(subject, ledger, at);
    }

    pub fn restart(&mut self, minute: u64) {
        self.outbox = serde_json::from_value(serde_json::json!(self.outbox)).unwrap();
        let given = &mut self.relay.watcher.given;
        *given = serde_json::from_value(serde_json::json!(given)).unwrap();
        self.reload(minute);
    }

    pub fn take(&mut self) -> Vec<Notice> {
        let all = self.outbox.waiting().to_vec();
        all.iter().for_each(|it| self.outbox.remove(&it.id));
        all
    }

    pub fn told(&mut self) -> Vec<(Kind, Option<String>, bool)> {
        self.take().into_iter().map(|it| (it.kind, it.stage, it.superseded)).collect()
    }

    pub fn stages_told(&mut self) -> Vec<Option<String>> {
        self.told().into_iter().filter(|it| it.0 == Kind::Stage).map(|it| it.1).collect()
    }

    /// One round of posts. Returns the notices that were tried.
    fn post(&mut self, rounds: &mut Rounds, answer: impl Fn(&Notice) -> u16) -> Vec<Notice> {
        let mut tried = Vec::new();
        while let Some(notice) = rounds.next(self.outbox.waiting()).cloned() {
            let reply = Reply::of(Some(answer(&notice)));
            rounds.note(&notice.id, reply);
            if reply == Reply::Taken {
                self.outbox.remove(&notice.id);
            }
            tried.push(notice);
        }
        rounds.begin();
        tried
    }
}

fn major() -> Option<String> {
    Some("Major flood".into())
}

#[test]
fn the_duty_officer_hears_of_a_crest_between_two_looks_and_the_public_does_not() {
    let mut agency = Agency::new();
    agency.flow(0..10, CALM_MM);
    agency.relay.learn(10..11, MAJOR_MM);
    agency.relay.learn(11..12, 5950);
    agency.restart(12);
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
    agency.restart(13);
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
    assert!(ids[0].iter().map(|it| it.0).eq([Alert, Stage, Silent, Alert, Stage, Resumed]));
}

#[test]
fn a_silence_is_told_once_and_not_while_a_relay_catches_up() {
    let mut agency = Agency::new();
    agency.flow(0..10, CALM_MM);
    agency.restart(100);
    agency.run(100);
    assert_eq!(agency.told(), []);
    agency.run(106);
    agency.restart(107);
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
        agency.reload(1);
        agency.flow(1..5, CALM_MM);
        agency.settings = config();
        agency.restart(5);
        agency.flow(5..6, MAJOR_MM);
        assert!(matches!(&stages_told(&mut agency)[..], [it] if it.text.contains("has reached")));
    }
}

/// 96 alerts wait.
fn restless() -> Agency {
    let mut agency = Agency::new();
    (0..97).for_each(|it| agency.flow(it..it + 1, [CALM_MM, 3500][it as usize % 2]));
    agency
}

#[test]
fn no_notice_is_dropped_or_reordered_however_long_the_receiver_fails() {
    for status in [400, 401, 500, 503] {
        let (mut agency, mut rounds) = (restless(), Rounds::default());
        let all = agency.outbox.waiting().to_vec();
        let posts: usize = (0..30).map(|_| agency.post(&mut rounds, |_| status).len()).sum();
        assert!(all.len() == 96 && posts <= 96 + 2 * 30, "{posts} posts after {status}");
        assert_eq!(agency.post(&mut rounds, |_| 204), all);
    }
}

#[test]
fn a_refused_notice_blocks_no_other_and_is_posted_again_as_superseded() {
    for status in [400, 403, 413, 422, 500] {
        let (mut agency, mut rounds) = (Agency::new(), Rounds::default());
        let answer = |it: &Notice| if it.text.contains("Flood watch") { status } else { 200 };
        for (minute, level_mm) in (0..).zip([CALM_MM, 3500, MAJOR_MM]) {
            agency.flow(minute..minute + 1, level_mm);
            agency.post(&mut rounds, answer);
        }
        agency.restart(3);
        assert_eq!(agency.told(), [(Kind::Alert, Some("Flood watch".into()), true)]);
    }
}

#[test]
fn a_notice_that_brings_the_receiver_down_blocks_the_others_for_only_a_few_rounds() {
    let (mut agency, mut rounds) = (restless(), Rounds::default());
    let first = agency.outbox.waiting()[0].clone();
    for _ in 0..6 {
        agency.post(&mut rounds, |it| if *it == first { 502 } else { 200 });
    }
    assert_eq!(agency.take(), [first]);
}

#[test]
fn a_flood_during_a_long_absence_is_told_however_slowly_it_is_copied() {
    let mut agency = Agency::new();
    agency.flow(0..10, CALM_MM);
    agency.restart(600);
    agency.flow(600..601, CALM_MM);
    agency.flow(601..602, 3500);
    agency.take();
    agency.restart(602);
    agency.run(602);
    for (minutes, level_mm) in [(22..600, CALM_MM), (20..22, MAJOR_MM), (10..20, CALM_MM)] {
        agency.relay.learn(minutes, level_mm);
        agency.run(603);
    }
    let mut told = agency.told();
    told.retain(|it| it.2);
    told.sort_by_key(|it| it.0 == Kind::Stage);
    let stages = Vec::from_iter(told.into_iter().map(|it| it.1));
    assert_eq!(stages, [Some("Flood".into()), None, major()]);
}

#[test]
fn a_crest_is_told_once_though_its_evidence_comes_many_hours_late() {
    for restarts in [false, true] {
        let mut agency = Agency::new();
        agency.flow(0..10, CALM_MM);
        agency.flow(10..12, MAJOR_MM);
        agency.flow(12..20, CALM_MM);
        (22..400).for_each(|it| agency.flow(it..it + 1, CALM_MM));
        if restarts {
            agency.restart(400);
            agency.run(400);
        }
        agency.take();
        agency.relay.learn(20..22, MAJOR_MM);
        (400..402).for_each(|it| agency.flow(it..it + 1, CALM_MM));
        let (flood, told) = (Some("Flood".into()), agency.told());
        let crests = Vec::from_iter(told.iter().filter(|it| it.1.is_some()).cloned());
        assert_eq!(crests, [(Kind::Alert, flood, true), (Kind::Stage, major(), true)]);
        assert_eq!(told.last(), Some(&(Kind::Stage, None, false)));
        agency.restart(402);
        (402..600).for_each(|it| agency.flow(it..it + 1, CALM_MM));
        assert_eq!(agency.told(), []);
    }
}

#[test]
fn a_new_relay_tells_of_no_crest_from_before_its_time() {
    let mut agency = Agency::new();
    (400..402).for_each(|it| agency.flow(it..it + 1, CALM_MM));
    for (minutes, level_mm) in [(12..400, CALM_MM), (10..12, MAJOR_MM), (0..10, CALM_MM)] {
        agency.relay.learn(minutes, level_mm);
    }
    (402..404).for_each(|it| agency.flow(it..it + 1, CALM_MM));
    assert_eq!(agency.told(), []);
}

#[test]
fn a_crest_is_told_though_the_relay_was_down_until_after_a_change_of_datum() {
    use super::datum::{ZERO_MM, calibrate};
    for is_copied_late in [false, true] {
        let line = "datums.NAVD88 = { stages_mm = [415000, 416000, 418000] }";
        let mut agency = Agency::with(&format!("{}{line}", config()));
        agency.flow(0..10, CALM_MM);
        agency.datum = calibrate(&agency.relay).annex.datum;
        let copy = |relay: &Relay| {
            for (minutes, level_mm) in [(14..20, CALM_MM), (12..14, MAJOR_MM), (10..12, CALM_MM)] {
                relay.learn(minutes, level_mm);
            }
        };
        agency.restart(30);
        if is_copied_late {
            agency.flow(20..31, ZERO_MM + CALM_MM);
        }
        copy(&agency.relay);
        agency.flow(20..32, ZERO_MM + CALM_MM);
        let told = Vec::from_iter(agency.told().into_iter().map(|it| (it.0, it.1)));
        let (alert, stage) = (Kind::Alert, Kind::Stage);
        let flood = Some("Flood".into());
        assert_eq!(told, [(alert, flood), (stage, major()), (alert, None), (stage, None)]);
        agency.restart(32);
        agency.flow(32..34, ZERO_MM + CALM_MM);
        assert_eq!(agency.told(), []);
    }
}

#[test]
fn a_public_crest_on_a_datum_that_came_during_an_absence_is_told() {
    use super::datum::{ZERO_MM, calibrate};
    let line = "datums.NAVD88 = { stages_mm = [415000, 416000, 418000] }";
    let mut agency = Agency::with(&format!("{}{line}", config()));
    agency.flow(0..20, CALM_MM);
    agency.datum = calibrate(&agency.relay).annex.datum;
    agency.restart(200);
    agency.relay.learn(20..22, ZERO_MM + CALM_MM);
    agency.relay.learn(22..24, ZERO_MM + 5000);
    agency.flow(24..201, ZERO_MM + CALM_MM);
    assert_eq!(agency.told()[0], (Kind::Alert, Some("Flood".into()), true));
}

#[test]
fn a_stage_that_was_told_as_a_test_is_told_again_when_the_notices_become_real() {
    let mut agency = Agency::with(&config().replacen("Actual", "Test", 1));
    agency.flow(0..1, MAJOR_MM);
    let test = agency.take().pop().unwrap();
    agency.settings = config();
    agency.reload(0);
    agency.run(0);
    agency.flow(1..3, MAJOR_MM);
    let real = Vec::from_iter(agency.take().into_iter().filter(|it| it.kind == Kind::Stage));
    let [real] = &real[..] else { panic!("{real:?}") };
    assert_eq!((real.status, &real.stage), (crate::AlertStatus::Actual, &major()));
    assert_ne!(real.id, test.id);
}

#[test]
fn a_stage_that_is_moved_is_neither_held_against_the_past_nor_called_fallen_below() {
    let mut agency = Agency::new();
    for (minutes, level_mm) in [(0..1, CALM_MM), (1..2, 5000), (2..4, CALM_MM)] {
        agency.flow(minutes, level_mm);
    }
    agency.settings = config().replace("= 6000", "= 4800");
    agency.restart(4);
    agency.flow(4..5, CALM_MM);
    assert_eq!(agency.stages_told(), []);
    agency.flow(5..6, 5000);
    agency.settings = config().replace("= 6000", "= 48000");
    agency.reload(6);
    agency.flow(6..8, 5000);
    assert_eq!(agency.stages_told(), [major()]);
    agency.flow(8..9, 4500);
    assert_eq!(agency.stages_told(), [None]);
}

#[test]
fn each_silence_of_a_relay_without_readings_has_an_id_of_its_own() {
    let ids = [0, 100].map(|start| {
        let mut agency = Agency::new();
        (start..start + 7).for_each(|it| agency.run(it));
        agency.flow(start + 7..start + 8, CALM_MM);
        Vec::from_iter(agency.take().into_iter().map(|it| it.id))
    });
    assert!(ids[0].len() == 2 && ids[1].iter().all(|it| !ids[0].contains(it)), "{ids:?}");
}

#[test]
fn the_outbox_of_format_10_is_carried_on() {
    let mut agency = Agency::new();
    agency.flow(0..1, MAJOR_MM);
    agency.flow(1..2, 4500);
    agency.flow(2..3, MAJOR_MM);
    let mut waiting = agency.take();
    waiting.iter_mut().for_each(|it| it.superseded = false);
    let seen = [&agency.relay.watcher.given.alerts[0].heading().name];
    let old = serde_json::json!({"waiting": waiting, "seen": seen, "stage": "Major flood",
        "judged_ms": time_ms(2), "silent_since_ms": null});
    agency.outbox = serde_json::from_value(old).unwrap();
    agency.outbox.mark_the_superseded();
    agency.reload(5);
    agency.relay.learn(3..5, 5950);
    agency.flow(5..6, 5950);
    let told = agency.told();
    assert_eq!(Vec::from_iter(told.iter().map(|it| it.2)), [false, true, true, false]);
    agency.flow(6..7, 4500);
    assert_eq!(agency.stages_told(), [None]);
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
