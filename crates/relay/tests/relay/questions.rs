//! A relay asks nothing that it has no reason to, since each question is asked for a thousand reaches.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::extract::Request;
use axum::http::StatusCode;
use axum::middleware::{Next, from_fn};
use axum::response::{IntoResponse, Response};
use basin_api::client::Client;
use basin_archive::lock;
use basin_node::CharterFile;
use basin_protocol::roster::Rosters;
use basin_reading::{Member, Outcome, Page, Roster, Schedule};
use basin_server::Limits;
use tokio::time::sleep;

use crate::reports::{reports, until_holding};
use crate::rig::{Group, Node, Rig, RunningRelay, eventually};

const PERIOD_MS: u64 = 200;

/// The paths that some servers have been asked for.
#[derive(Clone, Default)]
struct Asked(Arc<Mutex<Vec<String>>>);

impl Asked {
    fn watch(&self, node: &mut Node) {
        self.intercept(node, |_| None);
    }

    /// Where `instead` gives an answer for a path, the node's own is not asked for.
    fn intercept(
        &self,
        node: &mut Node,
        instead: impl Fn(&str) -> Option<Response> + Clone + Send + Sync + 'static,
    ) {
        let asked = self.clone();
        let note = move |request: Request, next: Next| {
            lock(&asked.0).push(request.uri().to_string());
            let answer = instead(request.uri().path());
            async { if let Some(answer) = answer { answer } else { next.run(request).await } }
        };
        node.serve_with(Limits::node(1), |server| server.wrap(|it| it.layer(from_fn(note))));
    }

    fn times(&self, end: &str) -> usize {
        let paths = lock(&self.0);
        paths.iter().filter(|it| it.split('?').next().unwrap().ends_with(end)).count()
    }

    fn times_with(&self, part: &str) -> usize {
        lock(&self.0).iter().filter(|it| it.contains(part)).count()
    }
}

fn brisk(past_epochs: u64) -> Rig {
    Rig::new(Group::on(Schedule { period_ms: PERIOD_MS, phase_ms: 0 }), past_epochs)
}

#[tokio::test]
async fn before_the_founding_it_keeps_its_streams_and_leaves_the_stations_alone() {
    let (mut rig, asked) = (brisk(0), Asked::default());
    let (mut station, mut charter) =
        (Node::new(1, rig.group.schedule), Roster::clone(&rig.rosters.charter().shared()));
    let http = station.member.http.clone();
    charter.stations[0] = Member { http, ..Member::clone(&charter.stations[0]) }.into();
    CharterFile::save(&charter, &rig.config.charters[0]).unwrap();
    rig.rosters = Rosters::new(charter, 0);
    rig.witnesses.iter_mut().chain([&mut station]).for_each(|it| asked.watch(it));
    let relay = rig.relay();
    eventually("all are followed", async || asked.times("/stream") >= 4).await;
    let before = asked.times("/rosters");
    // Twice as long as it waits for an event.
    sleep(Duration::from_millis(2 * (2 * PERIOD_MS + 1000))).await;
    assert_eq!((asked.times("/stream"), asked.times("/rosters")), (4, before));

    rig.start(0..1);
    relay.until_keyed().await;
}

#[tokio::test]
async fn it_asks_for_late_reports_only_when_a_witness_has_logged_some() {
    let (mut rig, asked) = (brisk(100), Asked::default());
    rig.start(0..1);
    let (witness, epoch) = (rig.witnesses[0].archive.clone(), rig.first_epoch);
    witness.keep_spare_reports(30);
    witness.record(&[rig.group.reading(rig.group.now() + 1000)]).unwrap();
    witness.publish_voucher(rig.group.vouch_for(rig.rosters.charter()));
    asked.watch(&mut rig.witnesses[0]);
    let relay = rig.relay();
    eventually("it has asked for a while", async || asked.times("/notices") >= 3).await;
    let (before, notices) = (asked.times("/late"), asked.times("/notices"));
    eventually("it has asked on", async || asked.times("/notices") >= notices + 3).await;
    assert_eq!(asked.times("/late"), before);

    let late = reports(&rig, epoch, 1..=2, 1000);
    witness.take_late_reports(late.into_iter().map(|it| (epoch, it)).collect());
    eventually("it asks again", async || asked.times("/late") > before).await;
    until_holding(&relay, epoch, 2).await;
}

/// A relay, and what it asks of its only witness, which has outcomes for so many of 12 windows of epochs and no page.
async fn after_an_outage(missed_windows: u64) -> (Rig, RunningRelay, Asked) {
    let (mut rig, asked) = (brisk(12_000), Asked::default());
    let end = (rig.first_epoch + 1000 * missed_windows).min(rig.group.now());
    for first in (rig.first_epoch..end).step_by(1000) {
        let epochs = first..=end.min(first + 1000) - 1;
        rig.witnesses[0].miss(epochs.clone(), rig.proof_of_missed(epochs));
    }
    rig.start(0..1);
    asked.watch(&mut rig.witnesses[0]);
    let relay = rig.relay();
    let is_whole = async || relay.archive.newest_gap(rig.first_epoch..=end - 1).is_none();
    eventually("it has the outcomes", is_whole).await;
    (rig, relay, asked)
}

#[tokio::test]
async fn it_asks_for_no_old_page_beyond_a_witnesss_newest_and_gets_them_once_they_are_signed() {
    let (rig, relay, asked) = after_an_outage(12).await;
    let oldest = format!("/pages?from={}&", rig.first_epoch);
    assert_eq!(asked.times_with(&oldest), 0, "questions for the oldest page");
    let oldest = format!("/epochs?from={}&", rig.first_epoch);
    assert_eq!(asked.times_with(&oldest), 0, "questions for its readings");

    let epochs = rig.first_epoch..rig.first_epoch + 2 * Page::EPOCHS;
    let history = rig.group.history(epochs.clone(), &Vec::from_iter(epochs));
    rig.witnesses[0].hold(&history);
    relay.until_holding_all(&history).await;
}

#[tokio::test]
async fn while_nothing_is_settled_it_asks_no_more_often_for_a_long_gap_than_for_a_short_one() {
    let (rig, relay, asked) = after_an_outage(1).await;
    let (first, pause) = (rig.first_epoch + 1000, Duration::from_secs(5));
    let sweeps = || asked.times_with(&format!("/missed?from={first}&"));
    // The first sweep has brought news, and the second finds none.
    eventually("it sweeps again", async || sweeps() >= 2).await;
    let before = sweeps();
    sleep(pause + pause / 4).await;
    assert_eq!(sweeps(), before);

    let epochs = first..=rig.group.now() - 1;
    let readings = rig.group.readings([first, *epochs.end()].into_iter());
    rig.witnesses[0].record(&readings);
    relay.until_holding(readings[0]).await;
}

#[tokio::test]
async fn a_client_keeps_to_its_limit_at_a_silent_server_and_still_asks_the_others() {
    let (mut rig, arrived) = (brisk(0), Arc::new(AtomicUsize::new(0)));
    let counted = arrived.clone();
    rig.witnesses[0].serve_instead(Router::new().fallback(move || {
        counted.fetch_add(1, Relaxed);
        std::future::pending::<()>()
    }));
    rig.start(1..2);
    let client = Client::new(Duration::from_secs(600));
    client.limit_requests(3);
    for _ in 0..10 {
        let (client, silent) = (client.clone(), rig.witnesses[0].member.http.clone());
        tokio::spawn(async move { client.get(&silent, "/v1/reaches").await });
    }
    eventually("the first have arrived", async || arrived.load(Relaxed) >= 3).await;
    let answer = client.get(&rig.witnesses[1].member.http, "/v1/reaches").await.unwrap();
    assert_eq!((answer.status, arrived.load(Relaxed)), (200, 3));
}

#[tokio::test]
async fn no_reach_asks_a_dead_witness_again_until_it_answers() {
    let (mut rig, asked) = (Rig::of(Group::unhurried(), 4, 5), Asked::default());
    let is_dead = Arc::new(AtomicBool::new(true));
    let breaks_off = Arc::clone(&is_dead);
    rig.start(0..2);
    asked.intercept(&mut rig.witnesses[0], move |_| {
        let broken = futures_util::stream::iter([Err::<String, _>("dead")]);
        breaks_off.load(Relaxed).then(|| Body::from_stream(broken).into_response())
    });
    let relay = rig.relay();
    eventually("it has asked", async || asked.times("/epochs") > 0).await;
    sleep(Duration::from_millis(1500)).await;
    assert_eq!(["/stream", "/epochs"].map(|it| asked.times(it)), [1, 1]);

    let reading = rig.group.reading(rig.first_epoch);
    rig.witnesses[0].record(&[reading, rig.group.reading(rig.first_epoch + 1)]);
    is_dead.store(false, Relaxed);
    relay.until_holding(reading).await;
    eventually("it listens again", async || asked.times("/stream") > 1).await;
}

#[tokio::test]
async fn a_miss_that_is_settled_after_its_deadline_comes_unasked() {
    let (mut rig, asked) = (Rig::of(Group::unhurried(), 1, 5), Asked::default());
    rig.start(0..1);
    asked.intercept(&mut rig.witnesses[0], |path| {
        path.ends_with("/missed").then(|| StatusCode::SERVICE_UNAVAILABLE.into_response())
    });
    let (relay, epoch) = (rig.relay(), rig.first_epoch);
    eventually("it listens", async || relay.metric("basin_relay_witnesses_heard") == 1).await;
    let before = asked.times("/missed");
    sleep(Duration::from_millis(1500)).await;
    // One may have been under way.
    assert!(asked.times("/missed") <= before + 1, "it keeps asking");

    rig.witnesses[0].miss(epoch..=epoch, rig.proof_of_missed(epoch..=epoch));
    relay.until_holding((epoch, Outcome::Missed)).await;
}

#[tokio::test]
async fn it_asks_for_no_reports_of_the_hours_that_a_witness_has_no_file_for() {
    let (mut rig, asked) = (Rig::of(Group::unhurried(), 12_000, 5), Asked::default());
    rig.start(0..1);
    let (witness, epoch) = (rig.witnesses[0].archive.clone(), rig.first_epoch + 9000);
    witness.keep_spare_reports(30_000);
    witness.publish_voucher(rig.group.vouch_for(rig.rosters.charter()));
    witness.publish_reports(epoch, &reports(&rig, epoch, 1..=2, 1000));
    witness.sync_reports().unwrap();
    asked.watch(&mut rig.witnesses[0]);
    let relay = rig.relay();
    until_holding(&relay, epoch, 2).await;
    assert!(asked.times("/reports") < 100, "{} questions", asked.times("/reports"));
}
