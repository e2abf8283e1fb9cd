//! A server that cannot know says so.

use std::fs;
use std::time::Duration;

use basin_archive::wire::{ErrorJson, OutcomeJson, RosterJson};
use basin_archive::{Status, now_ms};
use basin_protocol::roster::Change;
use basin_reading::{Outcome, Schedule};

use crate::api::get;
use crate::rig::{Group, Node, Rig, RunningRelay, client, eventually};

async fn status_at(relay: &RunningRelay, leaf: &str) -> u16 {
    client().get(&relay.http, &format!("/v1/reaches/r07/{leaf}")).await.unwrap().status
}

/// Its epoch began so long ago.
fn group_at(period_ms: u64, since_tick_ms: u64) -> Group {
    Group::on(Schedule { period_ms, phase_ms: (now_ms() - since_tick_ms) % period_ms })
}

#[tokio::test]
async fn without_the_first_epoch_a_server_gives_what_it_holds_and_denies_or_promises_nothing() {
    let group = Group::unhurried();
    let (mut node, now) = (Node::new(1, group.schedule), group.now());
    node.serve();
    node.record(&[group.reading(now - 3)]);
    let span = |from, to| format!("?from={from}&to={to}");
    for path in [
        format!("epochs/{}", now - 2),
        format!("epochs/{now}"),
        format!("epochs{}", span(now - 3, now - 2)),
        format!("epochs{}", span(now, now)),
        format!("pages{}", span(0, now)),
    ] {
        let answer = get(&node, &path).await;
        assert_eq!(answer.status, 503, "{path}");
        assert_eq!(answer.headers["cache-control"], "no-store");
        assert!(answer.json::<ErrorJson>().is_ok(), "{path}");
    }
    let held = group.json(group.reading(now - 3));
    assert_eq!(get(&node, &format!("epochs/{}", now - 3)).await.json().ok(), Some(held));
    let range = get(&node, &format!("epochs{}", span(now - 3, now - 3))).await;
    assert_eq!(range.json().ok(), Some([held]));
    assert_eq!(get(&node, &format!("epochs/{}", now + 1)).await.status, 404);

    node.archive.expect_key(now - 3);
    assert_eq!(get(&node, &format!("epochs/{}", now - 4)).await.status, 404);
    let unknown = get(&node, &format!("epochs/{}", now - 2)).await;
    assert_eq!(
        (unknown.status, unknown.json().ok()),
        (503, Some(node.archive.json(now - 2, None)))
    );
    assert_eq!(get(&node, &format!("epochs/{now}")).await.status, 503);
}

#[tokio::test]
async fn an_old_disk_gives_no_latest_and_no_roster_until_it_has_caught_up() {
    let mut rig = Rig::new(Group::unhurried(), 9);
    rig.start(0..1);
    let (node, now) = (&rig.witnesses[0], rig.group.now());
    let statuses = async || {
        let mut statuses = Vec::new();
        for path in ["latest", "roster", "/healthz"] {
            statuses.push(get(node, path).await.status);
        }
        statuses
    };
    node.record(&[rig.group.reading(now - 3)]);
    assert_eq!(statuses().await, [503, 503, 503]);
    node.catch_up();
    node.record(&[(now - 1, Outcome::Missed)]);
    assert_eq!(statuses().await, [503, 503, 503], "the epoch between may have a reading");
    node.record(&[rig.group.reading(now - 2)]);
    assert_eq!(statuses().await, [200, 200, 503], "older history is still lacking");
    node.record(&rig.group.readings(now - 9..now - 3));
    assert_eq!(statuses().await, [200, 200, 200]);
}

#[tokio::test]
async fn a_server_that_falls_behind_keeps_its_latest_unless_it_has_left_the_roster() {
    let group = group_at(300, 0);
    let node = Node::keyed(1, &group, group.now());
    let first_lacking = group.now() + 20;
    node.record(&group.readings(group.now()..first_lacking));
    node.catch_up();
    eventually("it falls behind", async || group.now() > first_lacking + 5).await;
    assert_eq!(get(&node, "latest").await.status, 200);
    node.archive.publish_status(Status { caught_up: true, is_outside: true, ..Status::default() });
    assert_eq!(get(&node, "latest").await.status, 503);
}

#[tokio::test]
async fn one_witness_cannot_make_a_relay_give_an_old_roster_as_the_one_in_force() {
    let mut rig = Rig::new(Group::unhurried(), 2);
    rig.witnesses[0].record(&rig.group.readings(rig.first_epoch..rig.group.now()));
    rig.start(0..1);
    rig.amend(rig.first_epoch, Change::Settings(rig.rosters.charter().settings));
    let relay = rig.relay();
    eventually("the relay catches up", async || status_at(&relay, "latest").await == 200).await;
    assert_eq!(status_at(&relay, "roster").await, 503);
    rig.start(1..2);
    eventually("it is sure", async || status_at(&relay, "roster").await == 200).await;
    let roster = client().get_json::<RosterJson>(&relay.http, "/v1/reaches/r07/roster").await;
    assert_eq!(roster.unwrap().generation, 1);
}

#[tokio::test]
async fn a_reading_that_is_kept_back_for_seconds_is_never_denied() {
    let mut rig = Rig::new(group_at(5000, 0), 0);
    rig.start(0..1);
    let (relay, epoch) = (rig.relay(), rig.first_epoch);
    relay.until_keyed().await;
    rig.witnesses[0].catch_up();
    let ask = async |http: &str| {
        let (client, path) = (client(), format!("/v1/reaches/r07/epochs/{epoch}"));
        let span = format!("/v1/reaches/r07/epochs?from={epoch}&to={epoch}");
        let (one, range) = tokio::join!(client.get(http, &path), client.get(http, &span));
        (one.unwrap().status == 404, range.unwrap().json::<Vec<OutcomeJson>>().unwrap().is_empty())
    };
    let release = async {
        tokio::time::sleep(Duration::from_millis(2500)).await;
        rig.witnesses[0].record(&[rig.group.reading(epoch)]);
    };
    let (witness, relay, ()) =
        tokio::join!(ask(&rig.witnesses[0].member.http), ask(&relay.http), release);
    assert_eq!([witness, relay], [(false, false); 2]);
}

// Known issue 16: the wait is bounded, so at a period of over 5 s a reading can still be denied.
#[tokio::test]
#[should_panic(expected = "it denies a reading that a client may hold")]
async fn nor_is_one_that_is_kept_back_for_much_of_a_long_period() {
    let group = Group::unhurried();
    let (node, epoch) = (Node::keyed(1, &group, group.now()), group.now());
    node.catch_up();
    let status = get(&node, &format!("epochs/{epoch}")).await.status;
    assert_ne!(status, 404, "it denies a reading that a client may hold");
}

#[tokio::test]
async fn a_reading_is_not_denied_by_a_server_whose_clock_is_a_little_behind() {
    let group = group_at(5000, 4800);
    let (node, epoch) =
        (Node::keyed(1, &group, group.now()), group.schedule.epoch_at(now_ms() + 300));
    node.catch_up();
    let release = async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        node.record(&[group.reading(epoch)]);
    };
    let path = format!("epochs/{epoch}");
    assert_eq!(tokio::join!(get(&node, &path), release).0.status, 200);
}

#[tokio::test]
async fn no_flipped_bit_in_a_relays_proof_makes_it_deny_a_reading() {
    let mut rig = Rig::new(Group::unhurried(), 2);
    rig.start(0..1);
    rig.relay().until_keyed().await;
    let path = rig.config.pin_dir.join("r07.proof.json");
    let good = fs::read(&path).unwrap();
    let truth = rig.witnesses[0].archive.keyed().unwrap();
    for at in 0..good.len() {
        let mut damaged = good.clone();
        damaged[at] ^= 1;
        fs::write(&path, damaged).unwrap();
        let keyed = basin_relay::Relay::open(&rig.config).unwrap().archives()[0].keyed();
        assert!(keyed.is_none_or(|it| (it.key, it.first_epoch) == (truth.key, truth.first_epoch)));
    }
    rig.witnesses[0].record(&[rig.group.reading(rig.first_epoch)]);
    rig.relay().until_holding(rig.group.reading(rig.first_epoch)).await;
}
