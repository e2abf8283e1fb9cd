//! A relay among liars.

use std::fs;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::extract::Request;
use axum::middleware::{Next, from_fn};
use basin_api::wire::{OutcomeJson, PageJson, StatusJson, Verdict, key_to_pem};
use basin_archive::Keyed;
use basin_node::CharterFile;
use basin_protocol::orders::rehearsal::{enact, sign_old_format};
use basin_protocol::roster::Change;
use basin_protocol::statement::encode;
use basin_reading::{Epoch, Outcome, Schedule};
use basin_relay::{Config, Relay};
use basin_server::Limits;

use crate::proofs;
use crate::rig::{AUTHORITY, Group, Node, Rig, babbler, client, eventually, identity, next};

const FORGERIES: &str = "basin_relay_forgeries_total";
const HEARD: &str = "basin_relay_witnesses_heard";

/// Longer than the pause between a relay's sweeps of recent epochs, so that it has asked everybody.
pub async fn time_to_be_fooled() {
    tokio::time::sleep(Duration::from_secs(2)).await;
}

#[tokio::test]
async fn less_than_a_quorum_and_a_false_authority_cannot_pin_a_false_key() {
    let mut rig = Rig::new(Group::unhurried(), 0);
    let (charter, key, first_epoch) =
        (rig.rosters.charter().clone(), rig.group.impostor().key(), rig.first_epoch);
    let too_few = proofs::key(&charter, key, first_epoch, &rig.signers(&charter, 2));
    let strangers = [&identity(1), &identity(2), &identity(3)];
    let by_strangers = proofs::key(&charter, key, first_epoch, &strangers);
    for (liar, proof) in rig.witnesses.iter_mut().zip([too_few.clone(), by_strangers, too_few]) {
        liar.archive.publish_key(Keyed { key, first_epoch, proof });
        liar.serve();
    }
    // With one witness fewer, two would be a quorum.
    let change = Change::RemoveWitness(rig.witnesses[3].member.key);
    let roster = Arc::new(change.apply(&charter, 1).unwrap());
    let amendment =
        encode(&enact(&charter, 1, change, &identity(101), rig.signers(&charter, 4)).unwrap())
            .into();
    rig.witnesses[2].learn(&rig.rosters);
    rig.witnesses[2].archive.publish_roster(roster, Some(amendment));
    let relay = rig.relay();
    eventually("each liar is heard out", async || relay.metric(FORGERIES) >= 3).await;
    assert!(relay.archive.keyed().is_none() && !relay.is_healthy().await);

    rig.start(3..4);
    relay.until_keyed().await;
    assert_eq!(relay.archive.keyed().unwrap().key, rig.group.key());
    assert_eq!(relay.archive.roster_at(Epoch::MAX).unwrap().generation, 0);
}

#[tokio::test]
async fn a_key_that_the_operator_pinned_yields_to_no_proof() {
    let mut rig = Rig::new(Group::unhurried(), 0);
    let (path, pem) = (rig.config.pin_dir.join("r07.pem"), key_to_pem(&rig.group.impostor().key()));
    fs::create_dir(&rig.config.pin_dir).unwrap();
    fs::write(&path, &pem).unwrap();
    rig.start(0..4);
    let relay = rig.relay();
    eventually("each proof is refused", async || relay.metric(FORGERIES) >= 4).await;
    assert!(relay.archive.keyed().is_none());
    assert_eq!(fs::read_to_string(&path).unwrap(), pem);

    drop(relay);
    fs::write(&path, key_to_pem(&rig.group.key())).unwrap();
    rig.relay().until_keyed().await;
}

#[tokio::test]
async fn one_honest_source_delivers_history_and_news_past_all_kinds_of_liar() {
    let mut rig = Rig::of(Group::unhurried(), 2500, 16);
    let (first, now) = (rig.first_epoch, rig.group.now());
    rig.start(8..16);
    // Witness 7 never answers, 12 is far behind, and 14 knows nothing.
    let unknown = "data: {\"reach\":\"r07\",\"epoch\":1,\"time_ms\":1,\"status\":\"unknown\"}\n\n";
    let last = "data: {\"reach\":\"r07\",\"epoch\":18446744073709551615,\"time_ms\":1,\"status\":\"missed\",\"proof\":\"\"}\n\n";
    let babble = ["x", "[", "\n", "data: {\n\n", unknown, "", last];
    for (liar, text) in rig.witnesses.iter_mut().zip(babble) {
        liar.serve_instead(babbler(text, 10_000));
    }
    let mut at_the_end = rig.group.json(rig.group.reading(now));
    at_the_end.epoch = Epoch::MAX;
    let event = format!("data: {}\n\n", serde_json::to_string(&at_the_end).unwrap());
    rig.witnesses[13].serve_instead(babbler(event.leak(), 1));
    let forged = rig.group.impostor().history(first..now + 2, &[first + 1]);
    rig.witnesses[8..9].iter().for_each(|liar| liar.hold(&forged));
    let charter = rig.rosters.charter();
    let by_ten = proofs::missed(charter, first..=now + 1, &rig.signers(charter, 10));
    rig.witnesses[9..11].iter().for_each(|liar| liar.miss(first..=now + 1, by_ten.clone()));
    rig.witnesses[11].record(&rig.group.neighbour().readings(first..now));
    let missed = [first, first + 700, now - 1];
    rig.witnesses[12].hold(&rig.group.history(first..first + 100, &missed));
    let relay = rig.relay();
    relay.until_keyed().await;
    assert!(!relay.is_healthy().await);

    let history = rig.group.history(first..now, &missed);
    rig.witnesses[15].miss(now - 1..=now - 1, rig.proof_of_missed(now - 1..=now - 1));
    rig.witnesses[15].hold(&history);
    rig.hear_the_others(15);
    eventually("the relay catches up", async || relay.is_healthy().await).await;
    relay.until_holding_all(&history).await;

    let mut events = client().stream(&relay.http, "/v1/stream", None).await.unwrap();
    for epoch in now..=now + 1 {
        rig.witnesses[15].record(&[rig.group.reading(epoch)]);
        assert_eq!(next(&mut events).await, (epoch, rig.group.verdict(epoch)));
    }
    assert!(relay.metric(FORGERIES) > 0);
}

#[tokio::test]
async fn missed_takes_a_proof_and_no_number_of_bare_claims() {
    let mut rig = Rig::new(Group::unhurried(), 200);
    let (unproved, now) = (rig.first_epoch, rig.group.now());
    rig.start(0..4);
    let charter = rig.rosters.charter();
    let by_two = proofs::missed(charter, unproved..=unproved, &rig.signers(charter, 2));
    rig.witnesses[0].miss(unproved..=unproved, by_two);
    rig.witnesses[1].miss(unproved..=unproved, rig.proof_of_missed(now - 1..=now - 1));
    rig.witnesses[2..].iter().for_each(|it| it.record(&[(unproved, Outcome::Missed)]));
    // More proofs than fit one answer, and a run.
    for epochs in (now - 150..now - 10).map(|it| it..=it).chain([now - 10..=now - 1]) {
        rig.witnesses[3].miss(epochs.clone(), rig.proof_of_missed(epochs));
    }
    let relay = rig.relay();
    for epoch in now - 150..now {
        relay.until_holding((epoch, Outcome::Missed)).await;
    }
    time_to_be_fooled().await;
    assert_eq!(relay.archive.newest(unproved..=now - 151), None);
}

#[tokio::test]
async fn c3_undecided_takes_a_proof_shows_on_streams_and_gives_way_to_an_outcome() {
    let mut rig = Rig::new(Group::unhurried(), 20);
    let first = rig.first_epoch;
    rig.start(0..4);
    let charter = rig.rosters.charter();
    for (witness, epochs, signers) in [(0, first..=first, 2), (1, first + 1..=first + 3, 3)] {
        let proof = proofs::undecided(charter, epochs.clone(), &rig.signers(charter, signers));
        rig.witnesses[witness].archive.publish_undecided(epochs, proof);
    }
    let relay = rig.relay();
    eventually("the proof is taken", async || relay.archive.is_undecided(first + 1)).await;
    let answer = client().get(&relay.http, &format!("/v1/reaches/r07/epochs/{}", first + 1)).await;
    let json: serde_json::Value = answer.unwrap().json().unwrap();
    assert!(json["status"] == "unknown" && json["undecided"] == true, "{json}");

    let reading = rig.group.reading(first + 3);
    rig.witnesses[2].miss(first + 2..=first + 2, rig.proof_of_missed(first + 2..=first + 2));
    rig.witnesses[2].record(&[reading]);
    relay.until_holding((first + 2, Outcome::Missed)).await;
    relay.until_holding(reading).await;
    let client = client();
    let stream = client.stream(&relay.http, "/v1/reaches/r07/stream", Some(first - 1)).await;
    let mut events = stream.unwrap();
    for expected in [("unknown", false), ("unknown", true), ("missed", false), ("signed", false)] {
        let it: OutcomeJson = events.next(Duration::from_secs(10)).await.unwrap().json().unwrap();
        assert_eq!((it.verdict.status(), it.undecided), expected);
    }
}

#[tokio::test]
async fn c5_a_reading_that_comes_back_replaces_a_missed_whatever_its_page_says() {
    for page in ["true", "false", "none"] {
        let mut rig = Rig::new(Group::unhurried(), 80);
        let (denied, epochs) = (rig.first_epoch + 5, rig.first_epoch..rig.group.now());
        rig.start(0..1);
        let (witness, reading) = (&rig.witnesses[0], rig.group.reading(denied));
        witness.miss(denied..=denied, rig.proof_of_missed(denied..=denied));
        if page == "false" {
            witness.hold(&rig.group.history(epochs.clone(), &[denied]));
        }
        let relay = rig.relay();
        relay.until_holding((denied, Outcome::Missed)).await;
        if page == "true" {
            witness.archive.record_page(&rig.group.history(epochs, &[]).pages[0]).unwrap();
            eventually("it is a gap", async || relay.archive.outcome(denied).is_none()).await;
        } else {
            let documents = [("restored", format!("[{denied}]"))].into();
            witness
                .archive
                .publish_status(basin_archive::Status { documents, ..Default::default() });
        }
        witness.record(&[reading]);
        let is_back = async || relay.archive.outcome(denied) == Some(reading.1);
        eventually("the reading arrives", is_back).await;
    }
}

/// The epoch outlasts the test, so nothing but the stream can bring its outcome.
#[tokio::test]
async fn the_stream_alone_proves_a_missed_epoch() {
    let mut rig = Rig::new(Group::unhurried(), 0);
    rig.start(0..1);
    let (relay, now) = (rig.relay(), rig.group.now());
    relay.until_keyed().await;
    rig.witnesses[0].miss(now..=now, rig.proof_of_missed(now..=now));
    relay.until_holding((now, Outcome::Missed)).await;
}

#[tokio::test]
async fn a_stream_carries_each_epoch_once_and_unknown_ones_are_mended() {
    let mut rig = Rig::new(Group::on(Schedule { period_ms: 300, phase_ms: 7 }), 0);
    rig.start(0..3);
    let (relay, first) = (rig.relay(), rig.first_epoch);
    let mut events = client().stream(&relay.http, "/v1/reaches/r07/stream", Some(0)).await.unwrap();
    for epoch in first..first + 4 {
        assert_eq!(next(&mut events).await, (epoch, Verdict::Unknown));
    }
    rig.witnesses[1].record(&[rig.group.reading(first)]);
    rig.witnesses[2].miss(first + 1..=first + 1, rig.proof_of_missed(first + 1..=first + 1));
    relay.until_holding(rig.group.reading(first)).await;
    relay.until_holding((first + 1, Outcome::Missed)).await;
    assert_eq!(next(&mut events).await.0, first + 4);
}

/// Adds four witnesses and removes the founders, long ago. Only the founders know the rosters.
fn replace_every_witness(rig: &mut Rig) {
    for founder in 0..4 {
        let heir = Node::new(111 + founder, rig.group.schedule);
        let (epoch, key) =
            (rig.rosters.newest().from_epoch, rig.witnesses[usize::from(founder)].member.key);
        rig.amend(epoch + 1, Change::AddWitness(heir.member.clone()));
        rig.amend(epoch + 2, Change::RemoveWitness(key));
        rig.witnesses.push(heir);
    }
}

#[tokio::test]
async fn it_outlives_every_founder_and_an_emptied_disk() {
    let mut rig = Rig::new(Group::unhurried(), 5);
    let (first, now, charter) = (rig.first_epoch, rig.group.now(), rig.rosters.charter().clone());
    replace_every_witness(&mut rig);
    rig.start(0..1);
    let relay = rig.relay();
    relay.until_generation(8).await;
    relay.until_keyed().await;

    // Those who have left no longer count, however many they are.
    let stale = proofs::missed(&charter, now - 1..=now - 1, &rig.signers(&charter, 4));
    rig.witnesses[4].miss(now - 1..=now - 1, stale);
    rig.start(4..5);
    eventually("the stale proof is refused", async || relay.metric(FORGERIES) > 0).await;
    assert_eq!(relay.archive.outcome(now - 1), None);

    drop(relay);
    rig.witnesses.iter_mut().for_each(Node::fall_silent);
    fs::remove_dir_all(&rig.config.data_dir).unwrap();
    rig.witnesses[7].record(&rig.group.readings(first..now));
    rig.start(7..8);
    rig.hear_the_others(7);
    let relay = rig.relay();
    eventually("the relay catches up", async || relay.is_healthy().await).await;
    relay.until_holding(rig.group.reading(first)).await;
}

#[tokio::test]
async fn the_rosters_beside_the_charter_lead_a_new_relay_past_dead_founders() {
    let mut rig = Rig::new(Group::unhurried(), 0);
    replace_every_witness(&mut rig);
    CharterFile::save_rosters(&rig.config.charters[0], &rig.rosters).unwrap();
    rig.start(5..6);
    rig.relay().until_keyed().await;
}

#[tokio::test]
async fn a_relay_that_has_lost_every_witness_is_not_healthy_and_reads_the_rosters_again() {
    let mut rig = Rig::new(Group::on(Schedule { period_ms: 300, phase_ms: 7 }), 0);
    rig.witnesses[0].record(&rig.group.readings(rig.first_epoch..rig.first_epoch + 1));
    rig.start(0..1);
    rig.hear_the_others(0);
    let relay = rig.relay();
    eventually("the relay catches up", async || {
        rig.witnesses[0].record(&rig.group.readings(rig.first_epoch..=rig.group.now()));
        relay.is_healthy().await
    })
    .await;
    rig.witnesses[0].fall_silent();
    eventually("the relay owns up", async || !relay.is_healthy().await).await;

    replace_every_witness(&mut rig);
    CharterFile::save_rosters(&rig.config.charters[0], &rig.rosters).unwrap();
    let reading = rig.group.reading(rig.group.now());
    rig.witnesses[5].record(&[reading]);
    rig.start(5..6);
    relay.until_holding(reading).await;
}

#[tokio::test]
async fn a_station_leads_a_relay_past_witnesses_that_have_all_left() {
    let mut rig = Rig::new(Group::unhurried(), 0);
    let mut station = Node::new(40, rig.group.schedule);
    let outgoing = rig.rosters.charter().stations[29].key;
    rig.amend(1, Change::SwapStation { outgoing, incoming: station.member.clone() });
    CharterFile::save_rosters(&rig.config.charters[0], &rig.rosters).unwrap();
    let relay = rig.relay();
    replace_every_witness(&mut rig);
    station.learn(&rig.rosters);
    station.serve();
    rig.start(5..6);
    relay.until_keyed().await;
}

#[tokio::test]
async fn a_long_chain_of_rosters_is_no_flood() {
    let mut rig = Rig::new(Group::unhurried(), 0);
    let settings = rig.rosters.charter().settings;
    (1..=150).for_each(|epoch| drop(rig.amend(epoch, Change::Settings(settings))));
    rig.start(0..1);
    let paths = note_requests(&mut rig.witnesses[0]);
    let relay = rig.relay();
    relay.until_keyed().await;
    assert_eq!(relay.archive.roster_at(Epoch::MAX).unwrap().generation, 150);
    assert_eq!((count(&paths, "/stream"), relay.metric(FORGERIES)), (1, 0));
}

/// The thief of the authority's key has signed the first roster, and a lying witness shows it.
#[tokio::test]
async fn o10_a_roster_of_the_old_format_counts_only_on_the_word_of_known_witnesses() {
    let mut rig = Rig::new(Group::unhurried(), 0);
    let charter = rig.rosters.clone();
    let amended = |change| {
        let amendment = sign_old_format(charter.newest(), 1, change, &identity(AUTHORITY));
        let mut rosters = charter.clone();
        rosters.restore(&amendment.unwrap(), 0).unwrap();
        rosters
    };
    rig.start(0..1);
    rig.witnesses[0].learn(&amended(Change::RemoveWitness(rig.witnesses[3].member.key)));
    let relay = rig.relay();
    time_to_be_fooled().await;
    assert_eq!(relay.archive.roster_at(Epoch::MAX).unwrap().generation, 0);

    rig.rosters = amended(Change::Settings(charter.newest().settings));
    rig.start(1..2);
    relay.until_generation(1).await;
    relay.until_keyed().await;
    assert_eq!(relay.archive.roster_at(Epoch::MAX).unwrap().witnesses.len(), 4);
}

fn note_requests(node: &mut Node) -> Arc<Mutex<Vec<String>>> {
    let paths = Arc::new(Mutex::new(Vec::new()));
    let noted = paths.clone();
    let note = move |request: Request, next: Next| {
        noted.lock().unwrap().push(request.uri().path().to_owned());
        next.run(request)
    };
    node.serve_with(Limits::node(1), |server| server.wrap(|router| router.layer(from_fn(note))));
    paths
}

fn count(paths: &Mutex<Vec<String>>, ending: &str) -> usize {
    paths.lock().unwrap().iter().filter(|it| it.ends_with(ending)).count()
}

#[tokio::test]
async fn a_relay_serves_only_a_voucher_that_the_key_has_signed() {
    let mut rig = Rig::new(Group::unhurried(), 0);
    let forged = rig.group.impostor().vouch_for(rig.rosters.charter());
    rig.witnesses[0].archive.publish_voucher(forged);
    rig.start(0..2);
    let relay = rig.relay();
    eventually("the forgery is counted", async || relay.metric(FORGERIES) > 0).await;
    assert_eq!(relay.archive.voucher(), None);

    let genuine = rig.group.vouch_for(rig.rosters.charter());
    rig.witnesses[1].archive.publish_voucher(genuine.clone());
    eventually("the voucher is held", async || relay.archive.voucher() == Some(genuine.clone()))
        .await;
}

#[tokio::test]
async fn a_relay_that_lacks_nothing_asks_for_nothing() {
    let mut rig = Rig::new(Group::unhurried(), 100);
    let history = rig.group.history(rig.first_epoch..rig.group.now(), &[rig.first_epoch + 3]);
    rig.witnesses[0].hold(&history);
    rig.start(0..1);
    rig.hear_the_others(0);
    rig.witnesses[0].archive.publish_voucher(rig.group.vouch_for(rig.rosters.charter()));
    let paths = note_requests(&mut rig.witnesses[0]);
    let relay = rig.relay();
    relay.until_holding_all(&history).await;
    // It lists the old reports once, up to 5 s after its first outcome.
    eventually("the listing", async || count(&paths, "/reports/held") > 0).await;
    time_to_be_fooled().await;
    paths.lock().unwrap().clear();
    time_to_be_fooled().await;
    // Every 10 s it asks for the witness's notices, once for all reaches.
    let asked = paths.lock().unwrap().clone();
    assert!(asked.is_empty() || asked == ["/v1/notices"], "{asked:?}");
}

#[tokio::test]
async fn after_a_restart_with_every_witness_down_it_serves_all_that_it_had() {
    let mut rig = Rig::new(Group::unhurried(), 150);
    let (first, now) = (rig.first_epoch, rig.group.now());
    rig.amend(first + 9, Change::RemoveWitness(rig.witnesses[3].member.key));
    let history = rig.group.history(first..now, &[first + 80]);
    rig.witnesses[0].hold(&history);
    rig.start(0..1);
    let answers = async |http: &str| {
        let span = format!("from={first}&to={}", now - 1);
        let (epochs, pages) = (format!("epochs?{span}"), format!("pages?{span}"));
        let mut bodies = Vec::new();
        for leaf in ["key.pem", "proofs/key", "rosters", &epochs, &pages] {
            let answer = client().get(http, &format!("/v1/reaches/r07/{leaf}")).await;
            bodies.push(answer.unwrap().success().unwrap().body);
        }
        bodies
    };
    let truth = answers(&rig.witnesses[0].member.http).await;
    rig.relay().until_holding_all(&history).await;

    rig.witnesses.clear();
    let relay = rig.relay();
    assert_eq!(answers(&relay.http).await, truth);
    let get = async |leaf| client().get(&relay.http, &format!("/v1/reaches/r07/{leaf}")).await;
    for of_the_present in ["latest", "roster"] {
        assert_eq!(get(of_the_present).await.unwrap().status, 503);
    }
    assert_eq!(relay.archive.latest(), history.outcomes.last().map(|&it| rig.group.json(it)));
    let roster = relay.archive.roster_in_force().unwrap();
    assert_eq!((roster.generation, roster.from_epoch), (1, first + 9));
}

#[tokio::test]
async fn a_second_genuine_reading_raises_the_alarm_and_replaces_nothing() {
    let mut rig = Rig::new(Group::unhurried(), 0);
    rig.start(0..2);
    let (relay, now) = (rig.relay(), rig.group.now());
    eventually("both are heard", async || relay.metric(HEARD) == 2).await;
    rig.witnesses[0].record(&[rig.group.reading(now)]);
    relay.until_holding(rig.group.reading(now)).await;
    rig.witnesses[1].record(&[rig.group.reading_of(now, -1)]);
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
        ("/pins", "/data/pins", "outside data_dir"),
    ] {
        let error = load(&good.replace(right, wrong)).unwrap_err();
        assert!(error.contains("relay.toml") && error.contains(complaint), "{error}");
    }
    let refusal = |config: &Config| Relay::open(config).err().unwrap().to_string();
    let charter = &rig.config.charters[0];
    let twice = Config { charters: vec![charter.clone(); 2], ..rig.config.clone() };
    assert_eq!(Relay::open(&twice).unwrap().archives().len(), 1);
    fs::write(rig.config.pin_dir.join("r07.pem"), "torn").unwrap();
    assert!(refusal(&rig.config).contains("r07.pem"));

    let good = fs::read_to_string(charter).unwrap();
    for (right, wrong, complaint) in [
        ("period_ms = 3600000", "period_ms = 0", "`period_ms` is 0"),
        ("\"r07\"", "\"7\"", "named like r07"),
    ] {
        fs::write(charter, good.replace(right, wrong)).unwrap();
        let error = refusal(&rig.config);
        assert!(error.contains("r07.toml") && error.contains(complaint), "{error}");
    }
}

#[tokio::test]
async fn a_relay_finds_the_newest_page_among_forged_foreign_and_stale_ones() {
    let mut rig = Rig::new(Group::unhurried(), 3 * 72);
    let (first, now) = (rig.first_epoch, rig.group.now());
    rig.start(0..4);
    rig.witnesses[0].hold(&rig.group.impostor().history(first..now, &[now - 1]));
    let foreign = rig.group.neighbour().history(first..now, &[now - 1]).pages;
    let foreign = serde_json::to_string(&Vec::from_iter(foreign.into_iter().map(PageJson::from)));
    let foreign = foreign.unwrap();
    let pages = axum::routing::get(async move || foreign);
    rig.witnesses[1].serve_instead(axum::Router::new().route("/v1/reaches/r07/pages", pages));
    rig.witnesses[2].hold(&rig.group.history(first..first + 72, &[]));
    let relay = rig.relay();
    relay.until_keyed().await;
    time_to_be_fooled().await;
    assert_eq!(relay.archive.newest(first..=now), Some(first + 71));
    assert_eq!(relay.archive.newest_page().unwrap().page.first_epoch, first);

    let history = rig.group.history(first..now, &[]);
    rig.witnesses[3].hold(&history);
    relay.until_holding_all(&history).await;
    let latest: PageJson =
        client().get_json(&relay.http, "/v1/reaches/r07/pages/latest").await.unwrap();
    assert_eq!(latest, history.pages[2].clone().into());
}

#[tokio::test]
async fn a_forgery_costs_none_of_the_genuine_readings_before_it() {
    let mut rig = Rig::new(Group::unhurried(), 100);
    let (first, now) = (rig.first_epoch, rig.group.now());
    let history = rig.group.history(first..first + 50, &[]);
    rig.witnesses[0].hold(&history);
    rig.witnesses[0].record(&rig.group.impostor().readings(first + 50..now));
    rig.start(0..1);
    let relay = rig.relay();
    relay.until_holding_all(&history).await;
    assert_eq!(relay.archive.newest(first..=now), Some(first + 49));
}

#[tokio::test]
async fn a_relay_listens_no_more_widely_than_it_was_asked_to() {
    let mut rig = Rig::new(Group::unhurried(), 0);
    let mut bound = |http: &str| {
        rig.config.http = http.into();
        basin_relay::Relay::open(&rig.config).ok().map(|it| it.address().unwrap().ip().to_string())
    };
    assert_eq!(bound("203.0.113.9:0"), None);
    assert_eq!(bound("127.0.1.1:0").unwrap(), "127.0.1.1");
    // To the resolver, this is a name.
    assert_eq!(bound("127.1:0").unwrap(), "127.0.0.1");
}

#[tokio::test]
async fn a_relay_starts_without_a_name_server_where_its_name_last_led() {
    let mut rig = Rig::new(Group::unhurried(), 0);
    rig.config.http = "127.1:0".into();
    drop(basin_relay::Relay::open(&rig.config).unwrap());
    // No name server is asked for a name with a zero in it.
    rig.config.http = "relay\0:0".into();
    assert!(basin_relay::Relay::open(&rig.config).is_err());
    let book = rig.config.pin_dir.join("addresses.json");
    let renamed = std::fs::read_to_string(&book).unwrap().replace("127.1:", "relay\\u0000:");
    std::fs::write(book, renamed).unwrap();
    let address = basin_relay::Relay::open(&rig.config).unwrap().address().unwrap();
    assert_eq!(address.ip().to_string(), "127.0.0.1");
}
