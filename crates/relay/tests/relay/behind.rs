//! A server that may lack the news owns up to it, and looks for it elsewhere.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use basin_archive::now_ms;
use basin_archive::wire::{Encoded, EventJson, ProofJson};
use basin_protocol::roster::Change;
use basin_relay::leaver::keep_whole;
use futures_util::stream::{self, StreamExt};
use tokio::time::sleep;

use crate::catching_up::group_at;
use crate::rig::{Group, Node, Rig, eventually};

#[tokio::test]
async fn a_relay_without_the_key_is_behind_unless_it_reaches_witnesses_that_have_none() {
    let mut rig = Rig::new(Group::unhurried(), 0);
    let relay = rig.relay();
    eventually("it owns up", async || relay.archive.is_behind()).await;
    rig.witnesses[..2].iter_mut().for_each(Node::serve);
    eventually("it waits for the founding", async || !relay.archive.is_behind()).await;
}

/// An event comes in each period, but all were sent at once. A new request gets no answer.
fn backed_up(rig: &Rig, witness: usize) -> Router {
    let outcome = rig.group.json(rig.group.reading(rig.first_epoch));
    let proof = Encoded(rig.witnesses[witness].archive.keyed().unwrap().proof);
    let key = serde_json::to_string(&ProofJson { proof }).unwrap();
    let event = EventJson { outcome, proof: None, clock_ms: Some(now_ms()) };
    let event = serde_json::to_string(&event).unwrap();
    let period = Duration::from_millis(rig.group.schedule.period_ms);
    let is_open = Arc::new(AtomicBool::new(false));
    let answer = async move || {
        if is_open.swap(true, Relaxed) {
            std::future::pending::<()>().await;
        }
        let outcomes = stream::repeat(format!("data: {event}\n\n")).then(move |text| async move {
            sleep(period).await;
            text
        });
        let events = stream::iter([format!("event: key\ndata: {key}\n\n")]).chain(outcomes);
        Body::from_stream(events.map(Ok::<_, Infallible>))
    };
    Router::new().route("/v1/reaches/r07/stream", axum::routing::get(answer))
}

#[tokio::test]
async fn a_witness_whose_events_come_later_and_later_does_not_count_as_heard() {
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
