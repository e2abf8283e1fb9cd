//! A relay among liars.

use std::convert::Infallible;
use std::fs;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use basin_archive::wire::{OutcomeJson, StatusJson, Verdict};
use basin_archive::{Limits, Request};
use basin_reading::{Outcome, Roster, Schedule};
use basin_relay::{Config, Relay};
use bytes::Bytes;
use futures_util::stream::{self, StreamExt};

use crate::rig::{Group, Node, REACH, Rig, client, eventually, next};

/// Longer than the pause between a relay's sweeps, so that it has asked everybody.
async fn time_to_be_fooled() {
    tokio::time::sleep(Duration::from_secs(2)).await;
}

/// Sends the same bytes over and over.
fn babbler(text: &'static str, times: usize) -> Router {
    Router::new().fallback(async move || {
        let chunks = stream::repeat(Ok::<_, Infallible>(Bytes::from(text.repeat(100))));
        Body::from_stream(chunks.take(times).chain(stream::pending()))
    })
}

#[tokio::test]
async fn fourteen_founders_and_every_witness_cannot_pin_a_false_key() {
    let mut rig = Rig::new(Group::unhurried(), 0);
    let impostor = rig.group.impostor();
    // The fifteenth is a man in the middle, who answers at an honest founder's address.
    rig.stations[14].identity = rig.stations[0].identity.clone();
    for liar in rig.stations[..15].iter_mut().chain(&mut rig.witnesses) {
        let roster = Roster { generation: 9, ..rig.roster.clone() };
        liar.archive.publish_roster(impostor.key(), impostor.sign_roster(roster));
        liar.serve();
    }
    let relay = rig.relay();
    time_to_be_fooled().await;
    assert!(relay.archive.keyed().is_none() && !relay.is_healthy().await);

    rig.start(15..30, 0..0);
    relay.until_generation(1).await;
    assert_eq!(relay.archive.keyed().unwrap().key, rig.group.key());
}

#[tokio::test]
async fn one_honest_station_delivers_history_and_news_past_all_kinds_of_liar() {
    let mut rig = Rig::new(Group::unhurried(), 2500);
    let (first, now) = (rig.roster.first_epoch, rig.group.now());
    rig.start(10..30, 0..1);
    // Stations 6 to 9 never answer, and 14 to 28 know nothing.
    let unknown = "data: {\"reach\":\"r07\",\"epoch\":1,\"time_ms\":1,\"status\":\"unknown\"}\n\n";
    for (liar, text) in rig.stations.iter_mut().zip(["x", "[", "\n", "data: {\n\n", unknown, ""]) {
        liar.serve_instead(babbler(text, 10_000));
    }
    let forged = rig.group.impostor().readings(first..=now + 1);
    let missed: Vec<_> = (first..=now + 1).map(|epoch| (epoch, Outcome::Missed)).collect();
    rig.stations[10..12].iter().for_each(|liar| liar.record(&forged));
    rig.stations[12..14].iter().chain(&rig.witnesses[..1]).for_each(|liar| liar.record(&missed));
    let relay = rig.relay();
    relay.until_generation(1).await;
    assert!(!relay.is_healthy().await);

    let history = rig.group.readings(first..now);
    rig.stations[29].record(&history);
    eventually("the relay catches up", async || relay.is_healthy().await).await;
    assert!(history.iter().all(|&(epoch, outcome)| relay.archive.outcome(epoch) == Some(outcome)));

    let mut events = client().stream(&relay.http, "/v1/stream", None).await.unwrap();
    for epoch in now..=now + 1 {
        rig.stations[29].record(&[rig.group.reading(epoch)]);
        assert_eq!(next(&mut events).await, (epoch, rig.group.verdict(epoch)));
    }
    assert!(relay.archive.status().metrics["basin_relay_forgeries_total"] > 0);
}

#[tokio::test]
async fn missed_takes_fifteen_stations_or_three_witnesses() {
    let mut rig = Rig::new(Group::unhurried(), 2);
    let (by_stations, by_witnesses) = (rig.group.now() - 2, rig.group.now() - 1);
    // What a man in the middle says for an honest station and an honest witness counts for nothing.
    rig.stations[29].identity = rig.stations[0].identity.clone();
    rig.witnesses[3].identity = rig.witnesses[0].identity.clone();
    rig.start(0..30, 0..4);
    for station in rig.stations[..14].iter().chain(&rig.stations[29..]) {
        station.record(&[(by_stations, Outcome::Missed), (by_witnesses, Outcome::Missed)]);
    }
    rig.stations[14].close(by_stations..=by_witnesses);
    [0, 1, 3].iter().for_each(|&w| rig.witnesses[w].close(by_stations..=by_witnesses));
    let relay = rig.relay();
    relay.until_generation(1).await;
    time_to_be_fooled().await;
    assert_eq!(relay.archive.outcomes(by_stations..=by_witnesses), [None, None]);

    rig.stations[14].record(&[(by_stations, Outcome::Missed)]);
    relay.until_holding((by_stations, Outcome::Missed)).await;
    assert_eq!(relay.archive.outcome(by_witnesses), None);

    rig.stations.clear();
    rig.witnesses[2].close(by_witnesses..=by_witnesses);
    relay.until_holding((by_witnesses, Outcome::Missed)).await;
}

#[tokio::test]
async fn a_stream_carries_each_epoch_once_and_unknown_ones_are_mended() {
    let mut rig = Rig::new(Group::on(Schedule { period_ms: 300, phase_ms: 7 }), 0);
    rig.start(0..16, 0..3);
    let (relay, first) = (rig.relay(), rig.roster.first_epoch);
    let mut events = client().stream(&relay.http, "/v1/reaches/r07/stream", Some(0)).await.unwrap();
    for epoch in first..first + 4 {
        assert_eq!(next(&mut events).await, (epoch, Verdict::Unknown));
    }
    rig.stations[3].record(&[rig.group.reading(first)]);
    rig.witnesses.iter().for_each(|witness| witness.close(first + 1..=first + 1));
    relay.until_holding(rig.group.reading(first)).await;
    relay.until_holding((first + 1, Outcome::Missed)).await;
    assert_eq!(next(&mut events).await.0, first + 4);
}

#[tokio::test]
async fn it_outlives_every_founder_and_an_emptied_disk() {
    let mut rig = Rig::new(Group::unhurried(), 5);
    let (first, now) = (rig.roster.first_epoch, rig.group.now());
    rig.start(0..30, 0..0);
    let relay = rig.relay();
    relay.until_generation(1).await;

    let mut heirs: Vec<_> = (31..=60).map(|number| Node::new(number, rig.group.schedule)).collect();
    let stations = heirs.iter().map(|heir| heir.member.clone()).collect();
    let roster = Roster { generation: 40, from_epoch: now - 2, stations, ..rig.roster.clone() };
    let signed = rig.group.sign_roster(roster);
    rig.stations[0].archive.publish_roster(rig.group.key(), signed.clone());
    relay.until_generation(40).await;

    // Those who have left no longer count, however many they are.
    rig.stations.iter().for_each(|founder| founder.record(&[(now - 1, Outcome::Missed)]));
    time_to_be_fooled().await;
    assert_eq!(relay.archive.outcome(now - 1), None);

    drop(relay);
    rig.stations.iter_mut().for_each(Node::fall_silent);
    fs::remove_dir_all(&rig.config.data_dir).unwrap();
    heirs[7].archive.publish_roster(rig.group.key(), signed);
    heirs[7].record(&rig.group.readings(first..now));
    heirs[7].serve();
    let relay = rig.relay();
    eventually("the relay catches up", async || relay.is_healthy().await).await;
    relay.until_holding(rig.group.reading(first)).await;
}

#[tokio::test]
async fn a_second_genuine_reading_raises_the_alarm_and_replaces_nothing() {
    let mut rig = Rig::new(Group::unhurried(), 0);
    rig.start(0..16, 0..0);
    let (relay, now) = (rig.relay(), rig.group.now());
    rig.stations[0].record(&[rig.group.reading(now)]);
    relay.until_holding(rig.group.reading(now)).await;
    rig.stations[1].record(&[rig.group.reading_of(now, -1)]);
    eventually("the alarm", async || {
        let status = client().get_json::<StatusJson>(&relay.http, "/v1/reaches/r07/status").await;
        status.unwrap().warnings.iter().any(|warning| warning.contains("two different outcomes"))
    })
    .await;
    relay.until_holding(rig.group.reading(now)).await;
}

#[tokio::test]
async fn bad_configuration_and_a_damaged_pin_are_refused_with_their_place() {
    let rig = Rig::new(Group::unhurried(), 0);
    let (path, good) =
        (rig.config.pid_file.with_file_name("relay.toml"), toml::to_string(&rig.config));
    let good = good.unwrap();
    let load = |text: &str| {
        fs::write(&path, text).unwrap();
        Config::load(&path).map_err(|error| error.to_string())
    };
    assert_eq!(load(&good), Ok(rig.config.clone()));
    for (right, wrong, complaint) in [
        ("pid_file", "pidfile", "unknown field `pidfile`"),
        ("period_ms = 3600000", "period_ms = 0", "reach r07: phase_ms"),
        ("\"r07\"", "\"7\"", "named like r07"),
        ("/pins", "/data/pins", "outside data_dir"),
    ] {
        let error = load(&good.replace(right, wrong)).unwrap_err();
        assert!(error.contains("relay.toml") && error.contains(complaint), "{error}");
    }
    fs::create_dir(&rig.config.pin_dir).unwrap();
    fs::write(rig.config.pin_dir.join("r07.pem"), "torn").unwrap();
    assert!(Relay::open(&rig.config).err().unwrap().to_string().contains("r07.pem"));
}

#[tokio::test]
async fn a_relay_finds_the_newest_scorecard_among_forged_and_stale_ones() {
    let mut rig = Rig::new(Group::on(Schedule { period_ms: 100, phase_ms: 0 }), 0);
    let now = rig.group.now();
    for (number, station) in rig.stations.iter().enumerate() {
        station.archive.publish_scorecard(match number {
            17 => rig.group.scorecard(now - 100),
            _ if number % 2 == 0 => rig.group.impostor().scorecard(now),
            _ => rig.group.scorecard(now - 200),
        });
    }
    rig.start(0..30, 0..0);
    let (relay, newest) = (rig.relay(), rig.group.scorecard(now - 100));
    let holds_newest = || relay.archive.scorecard().is_some_and(|held| *held == newest);
    eventually("the newest scorecard", async || holds_newest()).await;
    time_to_be_fooled().await;
    assert!(holds_newest());
}

async fn assert_handed_on(epochs_ago: u64) {
    let mut rig = Rig::new(Group::unhurried(), 2);
    let epoch = rig.group.now() - epochs_ago;
    let (common, hoarded) = (rig.group.reading(epoch - 1), rig.group.reading(epoch));
    rig.start(0..30, 0..0);
    for station in &mut rig.stations {
        let archive = station.archive.clone();
        let owner = move |_, request| {
            if let Request::Reading(genuine) = request {
                let signed = genuine.signed();
                let (level_mm, signature) = (signed.reading.level_mm, signed.signature);
                let outcome = Outcome::Signed { level_mm, signature };
                archive.record(&[(signed.reading.epoch, outcome)]).unwrap();
            }
        };
        station.record(&[common]);
        station.serve_with(Limits::node(1), |server| server.on_request(owner));
    }
    let honest = &rig.stations[14..];
    let forged = Some(rig.group.impostor().reading(epoch).1);
    let forged = OutcomeJson::new(REACH, rig.group.schedule, epoch, forged);
    let (client, body) = (client(), serde_json::to_vec(&forged).unwrap().into());
    let answer = client.post(&honest[0].member.http, "/v1/reaches/r07/readings", body).await;
    assert_eq!(answer.unwrap().status, 400);

    rig.stations[..14].iter().for_each(|liar| liar.record(&[hoarded]));
    let _relay = rig.relay();
    let holds = |station: &Node| station.archive.outcome(epoch) == Some(hoarded.1);
    eventually("an honest station has it", async || honest.iter().any(holds)).await;
}

#[tokio::test]
async fn a_reading_that_only_liars_have_is_handed_to_the_other_stations() {
    assert_handed_on(1).await;
}

/// The epoch outlasts the test.
#[tokio::test]
async fn a_reading_that_only_liars_have_is_handed_on_before_its_deadline() {
    assert_handed_on(0).await;
}
