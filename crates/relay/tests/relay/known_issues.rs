//! Known issues (docs/known-issues.md) of a relay that is misled or in doubt, and of a witness's reports.

use std::fs;

use basin_archive::Keyed;
use basin_protocol::roster::Change;
use basin_reading::Outcome;

use crate::kept_reports::spare;
use crate::proofs;
use crate::reports::reports;
use crate::rig::{Group, Node, Rig, client, eventually};

const FORGERIES: &str = "basin_relay_forgeries_total";

/// Returns whether a relay that has no key pinned takes the false one that so many of five witnesses prove.
async fn takes_a_false_key_from(liars: usize) -> bool {
    let mut rig = Rig::of(Group::unhurried(), 0, 5);
    let (charter, key, first_epoch) =
        (rig.rosters.charter(), rig.group.impostor().key(), rig.first_epoch);
    let proof = proofs::key(charter, key, first_epoch, &rig.signers(charter, liars));
    rig.witnesses[0].archive.publish_key(Keyed { key, first_epoch, proof });
    rig.witnesses[0].serve();
    let relay = rig.relay();
    let is_judged = async || relay.archive.keyed().is_some() || relay.metric(FORGERIES) > 0;
    eventually("the proof is judged", is_judged).await;
    relay.archive.keyed().is_some()
}

#[tokio::test]
#[should_panic(expected = "it takes a false key")]
async fn known_issue_four_lying_witnesses_give_a_new_relay_no_false_key() {
    assert!(!takes_a_false_key_from(3).await);
    assert!(!takes_a_false_key_from(4).await, "it takes a false key");
}

/// Every founder has been replaced. A thief serves at the first one's address, with their proof of `missed`.
async fn takes_a_thiefs_missed(knows_the_rosters: bool) -> bool {
    let mut rig = Rig::of(Group::unhurried(), 20, 5);
    let (charter, epoch) = (rig.rosters.charter().clone(), rig.group.now() - 1);
    rig.start(0..1);
    let relay = rig.relay();
    relay.until_keyed().await;
    for (founder, date) in (0..5).zip((rig.first_epoch..).step_by(2)) {
        let heir = Node::new(111 + founder, rig.group.schedule);
        rig.amend(date, Change::AddWitness(heir.member.clone()));
        rig.amend(date + 1, Change::RemoveWitness(rig.witnesses[usize::from(founder)].member.key));
        rig.witnesses.push(heir);
    }
    // A relay that knows the heirs asks only them, so the thief's proof must come by way of one.
    let thief = if knows_the_rosters { 5 } else { 0 };
    if knows_the_rosters {
        rig.witnesses[0].learn(&rig.rosters);
        rig.start(5..6);
        relay.until_generation(10).await;
    }
    let proof = proofs::missed(&charter, epoch..=epoch, &rig.signers(&charter, 5));
    rig.witnesses[thief].miss(epoch..=epoch, proof);
    let is_taken = || relay.archive.outcome(epoch) == Some(Outcome::Missed);
    eventually("the proof is judged", async || is_taken() || relay.metric(FORGERIES) > 0).await;
    is_taken()
}

#[tokio::test]
#[should_panic(expected = "it takes a false missed")]
async fn known_issue_a_relay_that_has_missed_a_replacement_takes_no_thiefs_missed() {
    assert!(!takes_a_thiefs_missed(true).await);
    assert!(!takes_a_thiefs_missed(false).await, "it takes a false missed");
}

/// As when its disk of reports is unmounted.
#[tokio::test]
#[should_panic(expected = "it says that it has none")]
async fn known_issue_a_witness_whose_reports_are_covered_denies_none() {
    let mut rig = Rig::of(Group::unhurried(), 9, 5);
    rig.start(0..1);
    let (witness, epoch) = (&rig.witnesses[0], rig.first_epoch);
    spare(&rig, epoch, &reports(&rig, epoch, 1..=30, 1000));
    witness.record(&[rig.group.reading(epoch)]);
    let path = format!("/v1/reaches/r07/reports?from={epoch}&to={epoch}&raw=yes");
    let denies = async || {
        witness.archive.report_files().unwrap().list_again().unwrap();
        let answer = client().get(&witness.member.http, &path).await.unwrap();
        answer.status == 200 && !String::from_utf8_lossy(&answer.body).contains("n30")
    };
    assert!(!denies().await);
    let dir = witness.archive.dir().join("reports");
    fs::rename(&dir, dir.with_extension("unmounted")).unwrap();
    fs::create_dir(&dir).unwrap();
    let has_denied = denies().await;
    fs::remove_dir_all(&dir).unwrap();
    fs::rename(dir.with_extension("unmounted"), &dir).unwrap();
    assert!(!denies().await, "the reports are gone for good");
    assert!(!has_denied, "it says that it has none");
}

/// The relay hears one witness of five, and has no reports. A hidden change of datum would look the same.
#[tokio::test]
#[should_panic(expected = "it holds the level back")]
async fn known_issue_a_true_leap_is_served_without_reports_or_a_quorum() {
    let mut rig = Rig::of(Group::unhurried(), 3, 5);
    rig.start(0..1);
    let (relay, epoch) = (rig.relay(), rig.first_epoch + 1);
    relay.until_keyed().await;
    for (epoch, level_mm) in [(epoch - 1, 1000), (epoch, 12_000)] {
        relay.archive.record(&[rig.group.reading_of(epoch, level_mm)]).unwrap();
    }
    let path = format!("/v1/reaches/r07/epochs/{epoch}");
    let is_served = async || client().get(&relay.http, &path).await.unwrap().status == 200;
    let was_served = is_served().await;
    rig.hear_the_others(0);
    eventually("a quorum's word frees it", is_served).await;
    assert!(was_served, "it holds the level back");
}
