//! The files that a relay opens, and what it serves of them.

use std::fs;
use std::io::{Read, Write};
use std::time::Duration;

use axum::body::{Body, to_bytes};
use axum::http::Request;
use basin_api::wire::ErrorJson;
use basin_archive::Keyed;
use basin_reading::warning::Warning;
use basin_server::{Limits, Server, listen};
use serde_json::json;
use tower::ServiceExt;

use super::*;
use crate::alerts::saved;
use crate::{AlertMemory, Residents, ResidentsError};

/// The Ed25519 base point.
const KEY_PEM: &str = "-----BEGIN PUBLIC KEY-----
MCowBQYDK2VwAyEAWGZmZmZmZmZmZmZmZmZmZmZmZmZmZmZmZmZmZmZmZmY=
-----END PUBLIC KEY-----";

impl Relay {
    fn file(&self) -> std::path::PathBuf {
        self.dir.path().join("alerts-r07.json")
    }

    /// The peer names its warning, and then answers no more.
    fn hear(&mut self, memory: &AlertMemory, peer: &Self) {
        let answer = serde_json::to_vec(&peer.watcher.given.told()).unwrap();
        [&answer[..], b""].into_iter().for_each(|it| memory.hear(ReachId(7), "peer", it));
        self.watcher.peers = memory.peers(ReachId(7));
    }

    fn reload(&mut self, minute: u64) {
        self.reload_with(EXAMPLE, minute);
    }

    fn reload_with(&mut self, config: &str, minute: u64) {
        let given = saved::load(&self.file(), &settings(config), "http://relay", time_ms(minute));
        self.start_with(given.unwrap(), config, minute);
    }

    fn warning_of_format_5(&self) -> serde_json::Value {
        let stage = json!({"name": "Major flood", "level_mm": 6000, "severity": "Extreme"});
        let reading = self.archive.json(FIRST + 12, Some(signed(MAJOR_MM)));
        json!({"reading": reading, "level_mm": MAJOR_MM, "stage": stage})
    }

    fn open(&self, config: &str, http: &str) -> Result<Residents, ResidentsError> {
        let path = self.dir.path().join("residents.toml");
        fs::write(&path, config).unwrap();
        Residents::open(&path, http, self.dir.path(), [self.archive.clone()])
    }
}

async fn get(residents: &Residents, path: &str, status: u16) -> String {
    let request = Request::get(path).body(Body::empty()).unwrap();
    let response = residents.routes().oneshot(request).await.unwrap();
    assert_eq!(response.status(), status, "{path}");
    let is_kept = status == 200 && !path.contains("/csv/");
    assert_eq!(response.headers()["cache-control"] != "no-store", is_kept);
    String::from_utf8(to_bytes(response.into_body(), usize::MAX).await.unwrap().into()).unwrap()
}

#[test]
fn stages_for_a_reach_that_is_not_served_stop_the_start() {
    let error = Relay::new().open(&EXAMPLE.replace("r07", "r70"), "a:1").err().unwrap().to_string();
    assert!(error.contains("reach r70") && error.contains("(r07)"), "{error}");
}

#[test]
fn a_file_as_windows_saves_it_gives_the_same_settings() {
    let saved = format!("\u{feff}{}", EXAMPLE.replace('\n', "\r\n").replace(",-1.", ", -1."));
    assert_eq!(settings(&saved).digest(), settings(EXAMPLE).digest());
}

#[tokio::test]
async fn relays_without_a_public_address_give_the_same_atom_ids() {
    let (mut relay, config) = (Relay::steady(20), EXAMPLE.replace("public_url", "#"));
    relay.start_with(Given::default(), &config, 19);
    relay.run(19);
    saved::save(&relay.file(), &relay.watcher.given).unwrap();
    let mut ids = Vec::new();
    for http in ["one:1", "two:2"] {
        let feed = get(&relay.open(&config, http).unwrap(), "/alerts.atom", 200).await;
        ids.push(Vec::from_iter(feed.lines().filter(|it| it.contains("<id>")).map(String::from)));
    }
    assert_eq!((ids[0].len(), &ids[0]), (2, &ids[1]));
}

#[tokio::test]
async fn a_path_that_is_no_text_is_refused_in_json() {
    let residents = Relay::new().open(EXAMPLE, "a:1").unwrap();
    for path in [
        "/reaches/%ff",
        "/reaches/%ff/csv/x",
        "/reaches/r07/history/%ff",
        "/alerts/%ff/1",
        "/assets/%ff/x",
    ] {
        serde_json::from_str::<ErrorJson>(&get(&residents, path, 400).await).unwrap();
    }
}

#[test]
fn saved_alerts_come_back_whole_though_the_clock_is_behind_them() {
    let mut relay = Relay::steady(20);
    relay.run(19);
    let given = relay.watcher.given.clone();
    saved::save(&relay.file(), &given).unwrap();
    relay.reload(0);
    assert_eq!(relay.watcher.given, given);
}

#[test]
fn a_damaged_digit_on_the_disk_forges_no_alert() {
    let (mut relay, mut consumer) = (Relay::steady(20), Consumer::default());
    consumer.poll(&mut relay, 19);
    saved::save(&relay.file(), &relay.watcher.given).unwrap();
    let damaged = fs::read_to_string(relay.file()).unwrap().replace("6500", "2500");
    fs::write(relay.file(), &damaged).unwrap();
    relay.reload(20);
    assert_eq!(consumer.poll(&mut relay, 20), [MAJOR]);
    assert_eq!(consumer.sent_minutes(), [10]);
    assert_eq!(fs::read_to_string(relay.file().with_added_extension("damaged")).unwrap(), damaged);
}

#[test]
fn a_warning_of_format_5_is_carried_on_or_ended_and_its_cancel_stays_readable() {
    for flood_end in [20, 1000] {
        let (mut relay, mut consumer) = (Relay::steady(20), Consumer::default());
        let warning = relay.warning_of_format_5();
        let cancel = json!({"epoch": FIRST + 12, "time_ms": time_ms(12), "warnings": [[5, 6]]});
        let book = json!({"shown": {"log": [warning], "next": FIRST + 20}, "cancels": [cancel]});
        fs::write(relay.file(), book.to_string()).unwrap();
        relay.reload(20);
        consumer.read(&relay, 20);
        let names = ["basin-r07-29000012", "basin-r07-29000012-cancel-5"];
        assert_eq!(Vec::from_iter(consumer.messages.keys()), names);

        // The consumer is away until the old warning's successor has left the feed.
        for minute in 20..flood_end {
            relay.learn(minute..minute + 1, MAJOR_MM);
            assert_eq!(Consumer::default().poll(&mut relay, minute), [MAJOR]);
        }
        relay.learn(flood_end..flood_end + 1, CALM_MM);
        assert_eq!(consumer.poll(&mut relay, flood_end), NONE);
    }
}

#[test]
fn a_real_warning_of_format_5_expires_though_the_upgraded_relay_gives_only_tests() {
    let (mut relay, mut consumer) = (Relay::steady(20), Consumer::default());
    let author = json!({"sender": "former@example.org", "status": "Actual"});
    let log = [relay.warning_of_format_5()];
    let book = json!({"shown": {"log": log}, "cancels": [], "author": author});
    fs::write(relay.file(), book.to_string()).unwrap();
    relay.reload_with(&EXAMPLE.replacen("Actual", "Test", 1), 20);
    consumer.poll(&mut relay, 20);
    relay.learn(20..111, CALM_MM);
    assert_eq!(consumer.poll(&mut relay, 109), [MAJOR], "a test has ended a real warning");
    assert_eq!(element(&consumer.standing[0], "status"), "Actual");
    assert_eq!(consumer.poll(&mut relay, 110), NONE);
}

#[test]
fn a_slow_clock_that_no_witness_corrects_dates_nothing_before_the_last_renewal() {
    let mut relay = Relay::steady(11);
    relay.run(19);
    let mut last = relay.watcher.given.alerts.pop_back().unwrap();
    last.document.heading.sent_ms = relay.archive.present_ms() + 6_000_000;
    let now_ms = crate::alerts::time_ms(&relay.archive, Some(&last), 5000);
    assert_eq!(now_ms, last.heading().sent_ms + 5000);
}

#[test]
fn a_relay_counts_the_time_from_its_newest_epoch_while_nobody_confirms_its_clock() {
    let (relay, mut count) = (Relay::steady(20), crate::alerts::Count::default());
    assert_eq!(count.behind_the_clock(&relay.archive, None, 1000), Some(time_ms(19)));
    assert_eq!(count.behind_the_clock(&relay.archive, None, 61_000), Some(time_ms(20)));
    relay.archive.record(&[(relay.archive.open_epoch(), Outcome::Missed)]).unwrap();
    assert_eq!(count.behind_the_clock(&relay.archive, None, 62_000), None);
}

#[tokio::test]
async fn the_list_of_alerts_begins_with_the_warning_that_stands() {
    let mut relay = Relay::steady(20);
    relay.run(19);
    // The list goes by the present time, and this flood is long past.
    let mut unexpired = relay.watcher.given.clone();
    unexpired.alerts.back_mut().unwrap().document.heading.expires_ms = Some(u64::MAX);
    saved::save(&relay.file(), &unexpired).unwrap();
    relay.learn(20..21, CALM_MM);
    relay.run(20);
    saved::save(&relay.dir.path().join("alerts-r08.json"), &relay.watcher.given).unwrap();
    let other = Archive::open(&relay.dir.path().join("r08"), ReachId(8), SCHEDULE).unwrap();
    let (config, memory) = (Config::parse(EXAMPLE).unwrap(), AlertMemory::new(relay.dir.path()));
    let residents = Residents::new(config, "a:1", &memory, vec![relay.archive.clone(), other]);
    let page = get(&residents, "/alerts.html", 200).await;
    let stands = page.split("<article").skip(1).map(|it| it.contains("This warning stands"));
    assert_eq!(Vec::from_iter(stands), [true, false, false]);
}

#[tokio::test]
async fn the_page_gives_a_bracket_and_calls_fewer_reports_unconfirmed() {
    for (groups, says) in [
        (&[(14, 7000), (1, 6000)][..], "15 reports put the river between 6.00 and 7.00"),
        (&[(13, 7000), (1, 6000)], "UNCONFIRMED: only 14 of the gauges"),
        (
            &[(2, 7000), (1, 6000), (2, 5000)],
            "5.00\u{a0}m, the median 6.00\u{a0}m and the highest 7.00",
        ),
    ] {
        let relay = Relay::steady(10);
        relay.archive.publish_roster(charter().into(), None);
        relay.hear_reports(relay.archive.open_epoch() - FIRST, groups);
        let residents = relay.open(EXAMPLE, "a:1").unwrap();
        for path in ["/", "/reaches/r07/readings.json"] {
            assert!(get(&residents, path, 200).await.contains(says), "{path}: {says}");
        }
    }
}

#[tokio::test]
async fn the_chart_keeps_to_one_datum_and_the_download_names_each() {
    let relay = Relay::on(Schedule { period_ms: 1000, phase_ms: 0 });
    let (archive, now) = (&relay.archive, relay.archive.open_epoch());
    let key = basin_api::wire::key_from_pem(KEY_PEM).unwrap();
    archive.publish_key(Keyed { key, first_epoch: now - 2, proof: Default::default() });
    let mut roster = charter();
    archive.publish_roster(roster.clone().into(), None);
    (roster.generation, roster.from_epoch) = (1, now - 1);
    roster.annex.datum = Some("NAVD88".to_owned().try_into().unwrap());
    archive.publish_roster(roster.into(), Some(Vec::new().into()));
    archive.record(&[(now - 2, signed(1234)), (now - 1, signed(412_000))]).unwrap();
    let residents = relay.open(EXAMPLE, "a:1").unwrap();
    let chart = get(&residents, "/reaches/r07/history/10m", 200).await;
    assert!(chart.contains(":412000") && !chart.contains(":1234,"), "{chart}");
    let csv = get(&residents, "/reaches/r07/csv/10m", 200).await;
    let datums = csv.lines().take(3).map(|it| it.rsplit(',').next().unwrap());
    assert_eq!(Vec::from_iter(datums), ["datum", "", "NAVD88"]);
}

async fn until(mut holds: impl FnMut() -> bool) {
    let wait = async {
        while !holds() {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(600), wait).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn an_alert_that_cannot_be_saved_outlasts_a_reload_and_is_saved_later() {
    let relay = Relay::steady(20);
    let dir = relay.dir.path().join("not yet there");
    let memory = AlertMemory::new(&dir);
    let open = || {
        Residents::new(Config::parse(EXAMPLE).unwrap(), "a:1", &memory, vec![relay.archive.clone()])
    };
    relay.archive.record(&[(relay.archive.open_epoch(), signed(MAJOR_MM))]).unwrap();
    let first = open();
    let given = first.basin.reaches[&ReachId(7)].given.subscribe();
    tokio::select! {
        () = first.watch() => {}
        () = until(|| !given.borrow().alerts.is_empty()) => {}
    }
    let reloaded = open();
    assert!(get(&reloaded, "/alerts.atom", 200).await.contains(MAJOR));
    let mend = async {
        tokio::time::sleep(Duration::from_secs(20)).await;
        fs::create_dir(&dir).unwrap();
        until(|| dir.join("alerts-r07.json").exists()).await;
    };
    tokio::select! {
        () = reloaded.watch() => {}
        () = mend => {}
    }
    assert!(fs::read_to_string(dir.join("alerts-r07.json")).unwrap().contains(MAJOR));
}

#[tokio::test]
async fn files_that_cannot_be_read_are_not_written_over_and_count_once_they_can() {
    let mut agency = notices::Agency::with(&notices::config());
    agency.flow(19..20, MAJOR_MM);
    let (dir, mut relay) = (TempDir::new().unwrap(), Relay::new());
    let files = ["alerts-r07.json", "notices-r07.json"].map(|it| relay.dir.path().join(it));
    let kept = ["alerts", "notices"].map(|it| dir.path().join(it));
    saved::save(&kept[0], &agency.relay.watcher.given).unwrap();
    saved::save(&kept[1], &agency.outbox).unwrap();
    // Root may read a file of any mode, but nobody gets to the end of this link.
    files.iter().for_each(|it| std::os::unix::fs::symlink(it, it).unwrap());
    let config = notices::config().replace("https://warnings.example.org", "http://127.0.0.1:0");
    let watching = tokio::spawn(relay.open(&config, "a:1").unwrap().watch());
    let complaints = || {
        relay.archive.publish_status(Default::default());
        relay.archive.status().warnings.iter().filter(|it| **it == Warning::AlertsUnsaved).count()
    };
    until(|| complaints() == 2).await;
    assert!(files.iter().all(|it| it.is_symlink()), "a file has been written over");
    kept.iter().zip(&files).for_each(|(kept, file)| {
        fs::copy(kept, file.with_extension("back")).unwrap();
        fs::rename(file.with_extension("back"), file).unwrap();
    });
    until(|| complaints() == 0).await;
    watching.abort();
    let (waiting, owed) = (saved::load_notices(&files[1]).unwrap(), agency.take());
    assert!(
        owed.len() == 2
            && owed.iter().all(|it| waiting.waiting().iter().any(|its| its.id == it.id))
    );
    relay.reload(20);
    assert_eq!(relay.watcher.given.alerts[0], agency.relay.watcher.given.alerts[0]);
}

#[test]
fn a_cancel_that_format_5_owed_for_a_former_sender_is_given_at_the_upgrade() {
    let (mut relay, mut consumer) = (Relay::steady(20), Consumer::default());
    let log = [relay.warning_of_format_5()];
    let warning = json!({"epoch": FIRST + 12, "time_ms": time_ms(12), "stage": log[0]["stage"]});
    let handover =
        json!({"formers": [{"sender": "former", "status": "Actual"}], "warning": warning});
    let book = json!({"shown": {"log": log}, "cancels": [], "handover": handover});
    fs::write(relay.file(), book.to_string()).unwrap();
    relay.reload(20);
    assert_eq!(consumer.poll(&mut relay, 20), [MAJOR]);
    assert!(consumer.ended_by.keys().any(|it| it.starts_with("former,basin-r07-29000012,")));
}

#[test]
fn a_peers_own_warning_is_ended_once_unless_it_is_newer_or_by_other_settings() {
    let other_words = EXAMPLE.replace("Go to", "Run to");
    for (config, minute, messages) in [(EXAMPLE, 19, 3), (EXAMPLE, 25, 2), (&other_words, 19, 2)] {
        let (mut peer, mut relay, mut consumer) =
            (Relay::new(), Relay::steady(20), Consumer::default());
        peer.restart(config, 0);
        peer.learn(minute..minute + 1, MAJOR_MM);
        assert_eq!(consumer.poll(&mut peer, minute), [MAJOR]);
        relay.hear(&AlertMemory::new(relay.dir.path()), &peer);
        relay.learn(20..21, CALM_MM);
        assert_eq!(consumer.poll(&mut relay, 26).len(), 3 - messages);
        assert_eq!(relay.watcher.given.alerts.len(), messages);
    }
}

#[test]
fn an_epoch_that_is_lacking_repeats_no_warning_while_that_stands_at_every_peer() {
    let (mut relay, mut consumer) = (Relay::steady(20), Consumer::default());
    consumer.poll(&mut relay, 19);
    let memory = AlertMemory::new(relay.dir.path());
    let same = serde_json::to_vec(&relay.watcher.given.told()).unwrap();
    for (minute, answer) in [(21, &same[..]), (22, &same), (23, b"null")] {
        memory.hear(ReachId(7), "one", &same);
        memory.hear(ReachId(7), "two", answer);
        relay.watcher.peers = memory.peers(ReachId(7));
        relay.learn(minute..minute + 1, MAJOR_MM);
        assert_eq!(consumer.poll(&mut relay, minute), [MAJOR]);
    }
    assert_eq!(consumer.sent_minutes(), [10, 23]);
}

/// A missed epoch proves that it is ten minutes later than the wall clock shows.
#[tokio::test]
async fn a_slow_wall_clock_shows_no_old_level_as_current() {
    let relay = Relay::new();
    let (now, residents) = (relay.archive.open_epoch(), relay.open(EXAMPLE, "a:1").unwrap());
    relay.archive.record(&[(now, signed(CALM_MM)), (now + 10, Outcome::Missed)]).unwrap();
    assert!(get(&residents, "/", 200).await.contains("OUT OF DATE"));
    assert!(get(&residents, "/summary.html", 200).await.contains("is not known just now"));
}

#[test]
fn a_feed_that_does_not_fit_the_memory_still_gives_the_warning_that_stands() {
    let (mut relay, config) = (Relay::new(), EXAMPLE.replace("Go to", &"Go! ".repeat(1000)));
    relay.start_with(Given::default(), &config, 0);
    for minute in 0..15 {
        relay.learn(minute..minute + 1, [MAJOR_MM, CALM_MM][minute as usize % 2]);
        relay.run(minute);
    }
    relay.watcher.given.alerts[14].document.heading.expires_ms = Some(u64::MAX);
    saved::save(&relay.file(), &relay.watcher.given).unwrap();
    let (limits, listener) =
        (Limits { memory_bytes: 240_000, ..Limits::LOCAL }, listen("127.0.0.1:0").unwrap());
    let mut client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let routes = relay.open(&config, "a:1").unwrap().routes();
    let _server = Server::new([], limits).routes(routes).spawn(listener).unwrap();
    client.write_all(b"GET /alerts.atom HTTP/1.0\r\n\r\n").unwrap();
    let mut feed = String::new();
    client.read_to_string(&mut feed).unwrap();
    assert_eq!(feed.matches(MAJOR).count(), 1, "{feed}");
}

#[test]
#[should_panic(expected = "the warning is repeated")]
fn known_issue_an_epoch_that_is_lacking_repeats_no_warning_at_a_relay_without_peers() {
    let (mut relay, mut consumer) = (Relay::steady(20), Consumer::default());
    consumer.poll(&mut relay, 19);
    relay.learn(21..22, MAJOR_MM);
    consumer.poll(&mut relay, 21);
    assert_eq!(consumer.sent_minutes(), [10], "the warning is repeated");
}

#[test]
fn a_peers_own_warning_is_ended_though_the_peer_has_named_another_since() {
    assert_that_a_peers_major_warning_ends_at(CALM_MM, &NONE);
}

#[test]
fn a_peers_own_warning_is_ended_at_a_lower_stage_too() {
    assert_that_a_peers_major_warning_ends_at(5000, &["Mill Bridge: down to Flood"]);
}

fn assert_that_a_peers_major_warning_ends_at(level_mm: i32, left: &[&str]) {
    let (mut peer, mut relay, mut consumer) =
        (Relay::new(), Relay::steady(20), Consumer::default());
    let memory = AlertMemory::new(relay.dir.path());
    peer.learn(19..20, MAJOR_MM);
    assert_eq!(consumer.poll(&mut peer, 19), [MAJOR]);
    relay.hear(&memory, &peer);
    peer.learn(20..21, 5000);
    peer.run(20);
    relay.hear(&memory, &peer);
    relay.learn(20..21, 5000);
    relay.learn(21..22, level_mm);
    assert_eq!(consumer.poll(&mut relay, 21), left, "it still stands");
}

#[test]
fn a_peers_own_warning_is_ended_though_it_is_first_heard_of_after_the_fall() {
    for (level_mm, left) in [(CALM_MM, &NONE[..]), (5000, &["Mill Bridge: down to Flood"])] {
        let (mut peer, mut relay, mut consumer) =
            (Relay::new(), Relay::steady(20), Consumer::default());
        peer.learn(19..20, MAJOR_MM);
        assert_eq!(consumer.poll(&mut peer, 19), [MAJOR]);
        for it in [&mut peer, &mut relay] {
            it.learn(20..21, level_mm);
            it.run(20);
        }
        relay.hear(&AlertMemory::new(relay.dir.path()), &peer);
        assert_eq!(consumer.poll(&mut relay, 21), left);
    }
}

#[test]
fn a_peers_own_all_clear_does_not_stand_beside_the_next_flood() {
    let (mut peer, mut relay, mut consumer) =
        (Relay::new(), Relay::steady(20), Consumer::default());
    for (minute, level_mm) in [(19, MAJOR_MM), (20, CALM_MM)] {
        peer.learn(minute..minute + 1, level_mm);
        consumer.poll(&mut peer, minute);
    }
    relay.learn(20..21, CALM_MM);
    relay.learn(21..22, MAJOR_MM);
    relay.hear(&AlertMemory::new(relay.dir.path()), &peer);
    consumer.poll(&mut relay, 21);
    assert_eq!(consumer.unended(21), [MAJOR]);
}

#[test]
#[should_panic(expected = "it still stands")]
fn known_issue_a_warning_ends_though_no_other_relay_has_ever_heard_of_it() {
    let (mut peer, mut relay, mut consumer) =
        (Relay::new(), Relay::steady(20), Consumer::default());
    peer.learn(19..20, MAJOR_MM);
    assert_eq!(consumer.poll(&mut peer, 19), [MAJOR]);
    relay.learn(20..21, CALM_MM);
    assert_eq!(consumer.poll(&mut relay, 20), NONE, "it still stands");
}

#[tokio::test]
async fn a_peer_adds_only_links_to_the_caches_feed_and_only_for_newer_readings() {
    let mut relay = Relay::steady(20);
    relay.run(19);
    saved::save(&relay.file(), &relay.watcher.given).unwrap();
    relay.archive.set_fault("disk", Some(Warning::DiskLow));
    let residents = relay.open(EXAMPLE, "a:1").unwrap();
    let [stale, newer] = [19, 20].map(|it| format!("{}-{:016}", FIRST + it, 0));
    let documents = [&stale, &newer, "../../evil"].map(|name: &str| {
        let mut document = relay.watcher.given.alerts[0].document.listed();
        (document.title, document.summary) = ("evil".into(), "evil".into());
        (document.heading.name, document.entry_id) = (name.into(), "evil".into());
        document
    });
    let answer = json!({"site": "http://evil", "documents": documents}).to_string();
    residents.borrower().take(ReachId(7), "peer", answer.as_bytes());
    let request = Request::get("/alerts.atom").header("via", "1.1 basin-cache").body(Body::empty());
    let feed = residents.routes().oneshot(request.unwrap()).await.unwrap().into_body();
    let feed = String::from_utf8(to_bytes(feed, usize::MAX).await.unwrap().into()).unwrap();
    assert!(feed.contains(&newer) && !feed.contains(&stale) && !feed.contains("evil"), "{feed}");
}
