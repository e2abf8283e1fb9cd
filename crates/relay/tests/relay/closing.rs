//! What a server says as its reach closes (O16).

use std::sync::Arc;

use basin_archive::dates::timestamp;
use basin_archive::{Archive, Keyed, Status, now_ms};
use basin_protocol::roster::Change;
use basin_reading::{Nonce, Page, ReachId, Roster, Schedule};
use basin_server::{Limits, Server, listen};
use serde_json::Value;

use crate::present::{answers_at, generation_at};
use crate::rig::{Group, Node, Rig, client, eventually};

#[tokio::test]
async fn o16_the_last_page_does_not_bring_the_closing_roster_before_its_date() {
    let schedule = Schedule { period_ms: 3000, phase_ms: now_ms() % 3000 };
    let mut rig = Rig::new(Group::on(schedule), Page::EPOCHS - 1);
    let end = rig.first_epoch + Page::EPOCHS;
    rig.amend(end, Change::Close);
    rig.start(0..1);
    rig.witnesses[0].hold(&rig.group.history(rig.first_epoch..end, &[]));
    assert_eq!(generation_at(&rig.witnesses[0].member.http).await, Some(1));
    assert!(rig.group.now() >= end);
}

#[tokio::test]
async fn o16_a_witness_that_has_the_last_page_still_answers_a_relay_that_lacks_it() {
    let mut rig = Rig::of(Group::unhurried(), Page::EPOCHS - 1, 5);
    let end = rig.first_epoch + Page::EPOCHS;
    rig.amend(end, Change::Close);
    rig.witnesses[0].hold(&rig.group.history(rig.first_epoch..end, &[]));
    rig.start(0..1);
    let _others = rig.hear_the_others(0);
    assert!(answers_at(&rig.witnesses[0].member.http, Nonce([7; 32])).await.len() >= 4);
}

#[tokio::test]
async fn o16_a_station_is_unhealthy_until_it_has_the_last_readings() {
    let mut rig = Rig::new(Group::unhurried(), Page::EPOCHS + 5);
    let end = rig.first_epoch + Page::EPOCHS;
    rig.amend(end, Change::Close);
    rig.start(0..1);
    let station = &mut rig.witnesses[0];
    station.serve_with(Limits::node(1), Server::for_station);
    let health = async || client().get(&station.member.http, "/healthz").await.unwrap().status;
    assert_eq!(health().await, 503);
    station.hold(&rig.group.history(rig.first_epoch..end, &[]));
    assert_eq!(health().await, 200);
}

/// A reach of five witnesses, whose two pages of history ended days ago.
fn closed_long_ago() -> (Rig, std::ops::Range<u64>) {
    let rig = Rig::of(Group::unhurried(), 3 * Page::EPOCHS, 5);
    let epochs = rig.first_epoch..rig.first_epoch + 2 * Page::EPOCHS;
    (rig, epochs)
}

#[tokio::test]
async fn o16_a_server_that_holds_every_outcome_needs_neither_the_last_page_nor_a_witness() {
    let (mut rig, epochs) = closed_long_ago();
    rig.amend(epochs.end, Change::Close);
    rig.start_unheard(0..1);
    let (server, mut history) = (&rig.witnesses[0], rig.group.history(epochs, &[]));
    let (last, _) = (history.outcomes.pop().unwrap(), history.pages.pop());
    server.hold(&history);
    assert!(!server.archive.is_current() && !server.archive.is_healthy());
    server.record(&[last]);
    assert!(server.archive.is_current() && server.archive.is_healthy());
    assert_eq!(generation_at(&server.member.http).await, Some(1));

    server.archive.publish_status(Status { is_off_duty: true, ..Status::default() });
    assert!(!server.archive.is_healthy(), "a station that left before the closing");
}

/// Two rosters after which the charter's witnesses are trusted no more.
fn change_the_witnesses_twice(rig: &mut Rig) {
    let last = rig.witnesses[4].member.clone();
    rig.amend(rig.first_epoch + 1, Change::RemoveWitness(last.key));
    rig.amend(rig.first_epoch + 2, Change::AddWitness(last));
}

#[tokio::test]
async fn a_relay_renews_its_proof_of_the_key_when_the_witnesses_change() {
    let (mut rig, _) = closed_long_ago();
    rig.start(0..1);
    let relay = rig.relay();
    relay.until_keyed().await;
    change_the_witnesses_twice(&mut rig);
    let is_good =
        |proof: &[u8], rig: &Rig| basin_protocol::observer::key(&rig.rosters, proof).is_some();
    assert!(!is_good(&relay.archive.keyed().unwrap().proof, &rig));
    rig.witnesses[0].learn(&rig.rosters);
    relay.until_generation(2).await;
    // The new proof comes on no new stream.
    rig.start(1..2);
    rig.witnesses[1].fall_silent();
    rig.witnesses[0].archive.publish_key(rig.witnesses[1].archive.keyed().unwrap());
    eventually("a new proof", async || is_good(&relay.archive.keyed().unwrap().proof, &rig)).await;
}

#[tokio::test]
async fn o16_a_peers_old_proof_is_no_forgery_and_counts_only_for_the_pinned_key() {
    let (mut rig, epochs) = closed_long_ago();
    rig.start(0..1);
    let (mut peer, history) =
        (Node::new(1, rig.group.schedule), rig.group.history(epochs.clone(), &[]));
    peer.archive.publish_key(rig.witnesses[0].archive.keyed().unwrap());
    change_the_witnesses_twice(&mut rig);
    rig.amend(epochs.end, Change::Close);
    peer.learn(&rig.rosters);
    peer.hold(&history);
    peer.serve();
    rig.witnesses.clear();
    rig.config.peers = vec![peer.member.http.clone()];
    let relay = rig.relay();
    relay.until_generation(3).await;
    crate::following::time_to_be_fooled().await;
    assert!(relay.archive.keyed().is_none());

    let pin = rig.config.pin_dir.join("r07.pem");
    basin_node::keys::save_pin(&pin, &rig.group.key()).unwrap();
    relay.until_holding_all(&history).await;
    eventually("its health", async || relay.is_healthy().await).await;
    assert_eq!(relay.metric("basin_relay_forgeries_total"), 0);
}

#[tokio::test]
async fn o16_a_position_is_answered_by_the_reach_that_ran_there_at_the_time() {
    let (rig, pilot) = closed_long_ago();
    let (group, dir) = (&rig.group, tempfile::tempdir().unwrap());
    let reach = |number: u16, epochs: std::ops::Range<u64>, closed_from| {
        let mut roster = Roster { reach: ReachId(number), ..Roster::clone(rig.rosters.charter()) };
        roster.annex.reference = Some([51_510_000, -1_280_000].try_into().unwrap());
        roster.annex.closed_from = closed_from;
        let path = dir.path().join(number.to_string());
        let archive = Archive::open(&path, roster.reach, group.schedule).unwrap();
        archive.publish_roster(Arc::new(roster), None);
        let (key, first_epoch) = (group.key(), epochs.start);
        archive.publish_key(Keyed { key, first_epoch, proof: "proof".into() });
        archive.record(&group.readings(epochs)).unwrap();
        archive.publish_status(Status { caught_up: true, ..Status::default() });
        archive
    };
    let both = [reach(1, pilot.clone(), Some(pilot.end)), reach(2, pilot.end..group.now(), None)];
    let listener = listen("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let _server = Server::new(both, Limits::node(2)).for_relay().spawn(listener).unwrap();
    let get = async |leaf: &str| -> Value {
        client().get_json(&address, &format!("/v1/edr/collections/levels/{leaf}")).await.unwrap()
    };
    let time = |epoch| format!("{:.3}", timestamp(group.schedule.tick_ms(epoch)));
    let (first, last) = (time(pilot.start), time(pilot.end - 1));
    for (span, id) in [
        (String::new(), "r02"),
        (format!("&datetime={}/..", time(pilot.end)), "r02"),
        (format!("&datetime={first}/{last}"), "r01"),
    ] {
        assert_eq!(get(&format!("position?coords=POINT(-1.28%2051.51){span}")).await["id"], id);
    }
    let listed = get("locations").await;
    assert_eq!(listed["features"][0]["properties"]["datetime"], format!("{first}/{last}"));
}
