//! A relay asks nothing that it has no reason to, since each question is asked for a thousand reaches.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::extract::Request;
use axum::middleware::map_request;
use basin_archive::lock;
use basin_node::CharterFile;
use basin_protocol::roster::Rosters;
use basin_reading::{Member, Roster, Schedule};
use basin_server::Limits;
use tokio::time::sleep;

use crate::reports::{reports, until_holding};
use crate::rig::{Group, Node, Rig, eventually};

const PERIOD_MS: u64 = 200;

/// The paths that some servers have been asked for.
#[derive(Clone, Default)]
struct Asked(Arc<Mutex<Vec<String>>>);

impl Asked {
    fn watch(&self, node: &mut Node) {
        let asked = self.clone();
        let note = move |request: Request| {
            lock(&asked.0).push(request.uri().path().into());
            std::future::ready(request)
        };
        node.serve_with(Limits::node(1), |server| server.wrap(|it| it.layer(map_request(note))));
    }

    fn times(&self, end: &str) -> usize {
        lock(&self.0).iter().filter(|it| it.ends_with(end)).count()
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
