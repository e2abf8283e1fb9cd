//! A server that may lack the news owns up to it, and looks for it elsewhere.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use basin_api::wire::{Encoded, EventJson, ProofJson};
use basin_archive::{Archive, Keyed, Status, now_ms};
use basin_protocol::roster::Change;
use basin_reading::ReachId;
use basin_reading::warning::{Means, Warning};
use basin_relay::leaver::keep_whole;
use basin_server::{Limits, Server, listen};
use futures_util::future::join_all;
use futures_util::stream::{self, StreamExt};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::sleep;

use crate::catching_up::group_at;
use crate::rig::{Group, Node, Rig, RunningRelay, client, eventually};

#[tokio::test]
async fn a_relay_without_the_key_is_behind_unless_it_reaches_witnesses_that_have_none() {
    let mut rig = Rig::new(Group::unhurried(), 0);
    let relay = rig.relay();
    eventually("it owns up", async || relay.archive.is_behind()).await;
    rig.witnesses[..2].iter_mut().for_each(Node::serve);
    eventually("it waits for the founding", async || !relay.archive.is_behind()).await;
}

#[tokio::test]
async fn a_parked_witness_names_no_newest_reading_while_it_lacks_one_that_was_voted_for() {
    let mut rig = Rig::of(group_at(1000, 0), 0, 5);
    rig.start_unheard(0..1);
    let (witness, first) = (&rig.witnesses[0], rig.first_epoch);
    eventually("a parked epoch", async || witness.archive.first_not_due() > first + 2).await;
    let status =
        |caught_up| Status { caught_up, parked_from: Some(first + 2), ..Status::default() };
    witness.archive.publish_status(status(true));
    witness.record(&[rig.group.reading(first)]);
    assert!(!witness.archive.is_current(), "a level of the next epoch may have been signed");
    witness.archive.publish_status(status(false));
    witness.record(&[rig.group.reading(first + 1)]);
    assert!(!witness.archive.is_current(), "it has heard no quorum");
    witness.archive.publish_status(status(true));
    assert!(witness.archive.is_current());
}

#[tokio::test]
#[should_panic(expected = "it waits for the turn")]
async fn known_issue_a_relay_that_starts_while_a_reach_is_parked_is_healthy_before_the_next_turn() {
    let mut rig = Rig::of(group_at(1000, 0), 0, 5);
    rig.start(0..5);
    let reading = rig.group.reading(rig.first_epoch);
    for witness in &rig.witnesses {
        witness.record(&[reading]);
        assert!(witness.archive.is_current());
    }
    let park = |witness: &Node| {
        let warnings = vec![Warning::Parked(Means::Cpu)];
        witness.archive.publish_status(Status { caught_up: true, warnings, ..Status::default() });
    };
    park(&rig.witnesses[0]);
    let is_due = || rig.witnesses[0].archive.first_not_due() > rig.first_epoch + 1;
    eventually("a parked epoch", async || is_due()).await;
    let relay = rig.relay();
    relay.until_holding(reading).await;
    eventually("it catches up", async || relay.archive.status().caught_up).await;
    assert!(!relay.is_healthy().await, "the other four may be signing");
    park(&rig.witnesses[1]);
    for _ in 0..30 {
        if relay.is_healthy().await {
            return assert!(relay.archive.is_current(), "it is healthy, and refuses `latest`");
        }
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
    panic!("it waits for the turn");
}

/// A relay that has caught up on r07.
async fn current_relay(rig: &mut Rig) -> RunningRelay {
    rig.start(0..4);
    let relay = rig.relay();
    eventually("it catches up", async || relay.archive.is_healthy()).await;
    relay
}

async fn health_of(relay: &RunningRelay) -> String {
    String::from_utf8(client().get(&relay.http, "/healthz").await.unwrap().body.into()).unwrap()
}

#[tokio::test]
async fn a_relay_that_cannot_open_a_reach_sends_the_cache_on_for_all_that_covers_it() {
    let mut rig = Rig::new(Group::unhurried(), 0);
    let damaged = rig.config.charters[0].with_file_name("r08.toml");
    std::fs::write(&damaged, "").unwrap();
    rig.config.charters.push(damaged);
    let residents = rig.config.pid_file.with_file_name("residents.toml");
    let stages = "stages = [{ name = 'Flood', level_mm = 1, severity = 'Severe' }]";
    std::fs::write(
        &residents,
        format!("title = 'a'\n[[reaches]]\nreach = 'r08'\nname = 'b'\n{stages}"),
    )
    .unwrap();
    rig.config.residents = Some(residents);
    let relay = current_relay(&mut rig).await;
    assert_eq!(&answer_to_a_try(&relay.http, "/areas/r07", "yes").await[9..12], "403");
    for (leaf, status) in [("", "403"), ("/r08/latest", "403"), ("/r07/key.pem", "200")] {
        let answer = answer_to_a_try(&relay.http, &format!("/v1/reaches{leaf}"), "yes").await;
        assert_eq!(&answer[9..12], status, "{leaf}");
        assert_eq!(answer.contains("cache-control"), status == "200", "{answer}");
    }
    assert!(health_of(&relay).await.contains("r08 cannot be opened"));
    for (path, status) in [("/v1/reaches/r08/epochs/1", 503), ("/v1/reaches/r09/epochs/1", 404)] {
        assert_eq!(client().get(&relay.http, path).await.unwrap().status, status);
    }
}

#[tokio::test]
async fn a_relay_that_cannot_write_steps_back_and_fills_the_disk_that_it_gets_next() {
    let mut rig = Rig::new(Group::unhurried(), 3);
    let (now, dir) = (rig.group.now(), rig.config.data_dir.join("r07"));
    let old = rig.group.readings(rig.first_epoch..now);
    rig.witnesses.iter().for_each(|it| it.record(&old));
    let relay = current_relay(&mut rig).await;
    // Nothing makes the directory again before a write has failed.
    std::fs::rename(&dir, dir.with_extension("gone")).unwrap();
    std::fs::write(&dir, "").unwrap();
    rig.witnesses.iter().for_each(|it| it.record(&[rig.group.reading(now)]));
    eventually("it owns up", async || health_of(&relay).await.contains("cannot write")).await;
    assert_eq!(relay.archive.outcome(now), None);

    std::fs::remove_file(&dir).unwrap();
    eventually("it is healthy again", async || relay.is_healthy().await).await;
    for outcome in rig.group.readings(rig.first_epoch..=now) {
        relay.until_holding(outcome).await;
    }
    assert!(relay.archive.outcomes(rig.first_epoch..=now).iter().all(Option::is_some));
}

#[tokio::test]
async fn a_relay_whose_pins_vanish_pins_its_key_again_and_takes_the_next_roster() {
    let mut rig = Rig::new(Group::unhurried(), 0);
    let relay = current_relay(&mut rig).await;
    let (dir, settings) = (rig.config.pin_dir.clone(), rig.rosters.charter().settings);
    std::fs::rename(&dir, dir.with_extension("gone")).unwrap();
    rig.amend(rig.first_epoch, Change::Settings(settings));
    rig.witnesses.iter().for_each(|it| it.learn(&rig.rosters));
    let generation = || relay.archive.roster_in_force().map(|it| it.generation);
    eventually("it has the roster", async || generation() == Some(1)).await;
    let [pinned, before] = [dir.clone(), dir.with_extension("gone")]
        .map(|it| std::fs::read(it.join("r07.pem")).unwrap());
    assert_eq!(pinned, before);
}

#[tokio::test]
async fn a_relay_whose_alerts_have_stopped_sends_the_cache_on() {
    let mut rig = Rig::new(Group::unhurried(), 0);
    let relay = current_relay(&mut rig).await;
    relay.archive.set_alerts_good_until(Some(std::time::Instant::now() - Duration::from_secs(11)));
    assert_eq!(status_of_a_try(&relay.http, "yes").await, "403");
    assert!(health_of(&relay).await.contains("alerts have stopped"));
}

async fn status_of_a_try(address: &str, demand: &str) -> String {
    answer_to_a_try(address, "/v1/reaches", demand).await[9..12].to_owned()
}

pub async fn answer_to_a_try(address: &str, path: &str, demand: &str) -> String {
    let (mut socket, mut answer) = (TcpStream::connect(address).await.unwrap(), String::new());
    let headers = format!("Basin-Only-If-Current: {demand}\r\nConnection: close");
    let request = format!("GET {path} HTTP/1.1\r\n{headers}\r\n\r\n");
    socket.write_all(request.as_bytes()).await.unwrap();
    socket.read_to_string(&mut answer).await.unwrap();
    answer
}

#[tokio::test]
async fn a_reach_that_is_not_built_yet_hides_no_relays_cut_from_the_cache() {
    for (reaches, built, mostly) in [(4, 3, "200"), (3, 1, "403")] {
        let (group, dir) = (Group::unhurried(), TempDir::new().unwrap());
        let archives = Vec::from_iter((1..=reaches).map(|reach| {
            let dir = dir.path().join(reach.to_string());
            Archive::open(&dir, ReachId(reach), group.schedule).unwrap()
        }));
        let status = |is_cut_off| Status { caught_up: true, is_cut_off, ..Status::default() };
        let begin = |archive: &Archive, first_epoch| {
            archive.publish_key(Keyed { key: group.key(), first_epoch, proof: "proof".into() })
        };
        archives[..built].iter().for_each(|archive| begin(archive, group.now() + 10));
        archives.iter().enumerate().for_each(|(at, it)| it.publish_status(status(at >= built)));
        let listener = listen("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        tokio::spawn(Server::new(archives.clone(), Limits::node(1)).for_relay().serve(listener));
        let tries = async || {
            join_all(["yes", "mostly"].map(|demand| status_of_a_try(&address, demand))).await
        };
        assert_eq!(tries().await, ["403", "200"]);
        begin(&archives[0], group.now() - 10);
        archives[0].publish_status(status(true));
        assert_eq!(tries().await, ["403", mostly]);
    }
}

/// An event comes in each period, but all were sent at once. The eighth is the first of the second epoch.
/// A new request gets no answer.
fn backed_up(rig: &Rig, witness: usize) -> Router {
    let proof = Encoded(rig.witnesses[witness].archive.keyed().unwrap().proof);
    let key = serde_json::to_string(&ProofJson { proof }).unwrap();
    let [first, second] = [rig.first_epoch, rig.first_epoch + 1].map(|epoch| {
        let outcome = rig.group.json(rig.group.reading(epoch));
        let event = EventJson { outcome, proof: None, clock_ms: Some(now_ms()), parked: false };
        format!("data: {}\n\n", serde_json::to_string(&event).unwrap())
    });
    let period = Duration::from_millis(rig.group.schedule.period_ms);
    let is_open = Arc::new(AtomicBool::new(false));
    let answer = async move || {
        if is_open.swap(true, Relaxed) {
            std::future::pending::<()>().await;
        }
        let outcomes = stream::repeat(first).take(7).chain(stream::repeat(second));
        let outcomes = outcomes.then(move |text| async move {
            sleep(period).await;
            text
        });
        let events = stream::iter([format!("event: key\ndata: {key}\n\n")]).chain(outcomes);
        Body::from_stream(events.map(Ok::<_, Infallible>))
    };
    Router::new().route("/v1/reaches/r07/stream", axum::routing::get(answer))
}

#[tokio::test]
async fn a_witness_whose_events_come_later_and_later_does_not_count_as_heard_but_is_listened_to() {
    let mut rig = Rig::new(group_at(1000, 0), 0);
    rig.start(0..4);
    for witness in 0..4 {
        let router = backed_up(&rig, witness);
        rig.witnesses[witness].serve_instead(router);
    }
    let relay = rig.relay();
    let heard = || relay.metric("basin_relay_witnesses_heard");
    eventually("it hears them", async || heard() > 0).await;
    eventually("it gives them up", async || heard() == 0).await;
    relay.until_holding(rig.group.reading(rig.first_epoch + 1)).await;
}

#[tokio::test]
async fn a_leaver_whose_witnesses_are_all_gone_gets_the_rosters_from_its_relays() {
    let mut rig = Rig::new(group_at(300, 0), 5);
    let (charter, key) = (rig.rosters.clone(), Some(rig.group.key()));
    let [leaver, relay] = [1, 2].map(|number| Node::keyed(number, &rig.group, rig.first_epoch));
    rig.amend(rig.first_epoch, Change::Settings(charter.charter().settings));
    relay.learn(&rig.rosters);
    let (archive, relays) = (leaver.archive.clone(), vec![relay.member.http.clone()]);
    keep_whole(archive, charter, key, relays, &rig.config.pin_dir, drop).unwrap();
    let generation = || leaver.archive.roster_in_force().map(|it| it.generation);
    eventually("it has the roster", async || generation() == Some(1)).await;
}

#[tokio::test]
async fn a_relay_with_a_wrong_key_pinned_is_behind_and_names_the_file() {
    let mut rig = Rig::new(Group::unhurried(), 0);
    let wrong = basin_api::wire::key_to_pem(&rig.group.impostor().key());
    std::fs::create_dir(&rig.config.pin_dir).unwrap();
    std::fs::write(rig.config.pin_dir.join("r07.pem"), wrong).unwrap();
    rig.start(0..4);
    let relay = rig.relay();
    eventually("it names the file", async || health_of(&relay).await.contains("r07.pem")).await;
    assert!(relay.archive.is_behind());
}

/// It has heard a quorum of witnesses, but all of them were put back to before that epoch's reading.
#[tokio::test]
async fn a_node_gives_no_latest_until_it_knows_the_outcome_of_the_epoch_in_which_it_started() {
    let group = Group::unhurried();
    let (node, running) = (Node::keyed(1, &group, group.now() - 1), group.now());
    node.archive.await_the_running_epoch();
    node.catch_up();
    for (epoch, status) in [(running - 1, 503), (running, 200)] {
        node.record(&[group.reading(epoch)]);
        assert_eq!(crate::api::get(&node, "latest").await.status, status);
    }
}
