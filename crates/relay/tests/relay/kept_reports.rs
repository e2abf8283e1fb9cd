//! Reports have no other copy than the relays', so a relay deletes them only on proof, and gets back
//! whatever a peer still has.

use std::fs;
use std::path::PathBuf;

use basin_api::wire::ReceiptJson;
use basin_archive::{Finding, Keyed, ReportFiles};
use basin_protocol::roster::{Calibration, Change, Table};
use basin_reading::{Epoch, Member, Nonce, Schedule};
use basin_relay::receipts::Question;
use basin_relay::{Relay, ReportRetention};
use basin_residents::Place;
use futures_util::future::join_all;

use crate::catching_up::status_at;
use crate::reports::{doubtful, keeper, reports, served, until_holding};
use crate::rig::{Group, Node, REACH, Rig, client, eventually, identity};

const DAY: u64 = 1440;

/// The example's settings, with one stage.
pub fn place(stage_mm: i32, datum: Option<&str>) -> Place {
    let example = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/residents.toml");
    let config =
        basin_residents::Config::load(example.as_ref(), &[REACH].into_iter().collect::<Vec<_>>());
    let mut place = config.unwrap().reaches.into_iter().find(|it| it.reach == REACH).unwrap();
    place.stages.truncate(1);
    place.stages[0].level_mm = stage_mm;
    Place { datum: datum.map(|it| it.to_owned().try_into().unwrap()), ..place }
}

pub fn by_the_minute(days: u64) -> Rig {
    Rig::new(Group::on(Schedule { period_ms: 60_000, phase_ms: 0 }), days * DAY)
}

/// A relay's archive of twelve days. It has the reports of a flood ten days ago, and of a calm day since.
pub struct Flooded {
    rig: Rig,
    pub node: Node,
    pub epochs: [Epoch; 2],
}

impl Flooded {
    pub fn new(knows_the_crest: bool) -> Self {
        let rig = by_the_minute(12);
        let (node, now) = (keeper(&rig), rig.group.now());
        let epochs @ [crest, _] = [now - 10 * DAY, now - 8 * DAY];
        let (key, first_epoch) = (rig.group.key(), rig.first_epoch);
        node.archive.publish_key(Keyed { key, first_epoch, proof: "proof".into() });
        let [(_, high), (_, low)] = [5000, 1000].map(|it| rig.group.reading_of(crest, it));
        let known = (first_epoch..now).filter(|it| knows_the_crest || *it != crest);
        node.record(&Vec::from_iter(known.map(|it| (it, if it == crest { high } else { low }))));
        for epoch in epochs {
            node.archive.record_reports(epoch, &doubtful(&rig, epoch)).unwrap();
        }
        Self { rig, node, epochs }
    }

    /// Whether the flood's reports are left, and the calm day's.
    pub fn prune(&mut self, days: u32, place: Place) -> [bool; 2] {
        self.rig.config.report_days = Some(days);
        let archive = &self.node.archive;
        ReportRetention::new(archive.clone(), &self.rig.config, Some(place)).prune().unwrap();
        self.epochs.map(|it| !archive.reports(it).is_empty())
    }
}

#[test]
fn a_floods_reports_outlast_a_new_datum_and_a_mistyped_stage() {
    for later in [place(303_000, Some("NAVD88")), place(30_000, None)] {
        let mut relay = Flooded::new(true);
        assert_eq!(relay.prune(20, place(3000, None)), [true, true]);
        assert_eq!(relay.prune(7, later), [true, false]);
    }
}

#[test]
fn a_stage_that_is_corrected_in_time_saves_a_floods_reports() {
    for young_for_days in [7, 20] {
        let mut relay = Flooded::new(true);
        assert_eq!(relay.prune(20, place(30_000, None)), [true, true]);
        assert!(relay.prune(young_for_days, place(3000, None))[0]);
        assert_eq!(relay.prune(7, place(303_000, Some("NAVD88"))), [true, false]);
    }
}

#[test]
fn reports_stay_while_the_relay_cannot_tell_whether_they_are_of_a_flood() {
    assert_eq!(Flooded::new(true).prune(7, place(303_000, Some("NAVD88"))), [true, true]);
    assert_eq!(Flooded::new(false).prune(7, place(3000, None)), [true, false]);
}

#[test]
fn a_file_that_is_deleted_by_hand_keeps_no_other_from_being_synced_and_judged() {
    let mut relay = Flooded::new(true);
    let [_, calm] = relay.epochs;
    let number = calm / ReportFiles::span_of(calm).count() as u64;
    fs::remove_file(relay.rig.config.data_dir.join(format!("v2-{number:010}.reports"))).unwrap();
    relay.node.archive.sync_reports().unwrap();
    assert_eq!(relay.prune(20, place(3000, None)), [true, false]);
    assert_eq!(relay.prune(7, place(30_000, None)), [true, false]);
}

#[test]
fn neither_a_stray_file_nor_a_failed_listing_loses_the_vouchers() {
    let rig = by_the_minute(1);
    let (key, first_epoch) = (rig.group.key(), rig.first_epoch);
    let [before, after] = [(); 2].map(|()| keeper(&rig));
    for node in [&before, &after] {
        node.archive.publish_key(Keyed { key, first_epoch, proof: "proof".into() });
    }
    let genuine = rig.group.vouch_for(rig.rosters.charter());
    before.archive.keep_voucher(genuine.clone()).unwrap();
    let (dir, away) = (&rig.config.data_dir, rig.config.data_dir.with_extension("away"));
    fs::write(dir.join("copy.voucher"), "").unwrap();
    fs::rename(dir, &away).unwrap();
    assert_eq!(after.archive.voucher_at(first_epoch), None);
    fs::rename(away, dir).unwrap();
    assert_eq!(after.archive.voucher_at(first_epoch), Some(genuine));
}

/// A peer that holds the reports of these epochs, and every voucher.
pub fn peer_with(rig: &mut Rig, epochs: &[Epoch]) -> Node {
    let mut peer = Node::new(1, rig.group.schedule);
    let (key, first_epoch) = (rig.group.key(), rig.first_epoch);
    peer.learn(&rig.rosters);
    peer.archive.publish_key(Keyed { key, first_epoch, proof: "proof".into() });
    peer.archive.keep_reports_in(&rig.config.data_dir.with_file_name("peer"), 30).unwrap();
    for roster in rig.rosters.since(0) {
        peer.archive.keep_voucher(rig.group.vouch_for(roster)).unwrap();
    }
    for &epoch in epochs {
        let all = [1..=30, 77..=77].map(|stations| reports(rig, epoch, stations, 1000)).concat();
        peer.archive.record_reports(epoch, &all).unwrap();
    }
    peer.serve_with(basin_server::Limits::node(1), basin_server::Server::for_relay);
    rig.config.peers = vec![peer.member.http.clone()];
    peer
}

fn swap_at(rig: &mut Rig, epoch: Epoch) {
    let leaver = rig.rosters.charter().stations[0].clone();
    let incoming = Member { name: "new".into(), key: identity(77).key(), ..Member::clone(&leaver) };
    rig.amend(epoch, Change::SwapStation { outgoing: leaver.key, incoming });
}

fn file(rig: &Rig, number: u64, extension: &str) -> PathBuf {
    let dir = rig.config.data_dir.join("r07/reports");
    fs::create_dir_all(&dir).unwrap();
    dir.join(format!("v2-{number:010}.{extension}"))
}

#[tokio::test]
async fn an_emptied_relay_copies_the_reports_of_an_old_flood() {
    let mut rig = Rig::new(Group::unhurried(), 200 * 24);
    let crest = rig.first_epoch + 24;
    let peer = peer_with(&mut rig, &[crest]);
    peer.archive.report_files().unwrap().note(Finding::Flood, crest).unwrap();
    rig.start(0..1);
    let relay = rig.relay();
    until_holding(&relay, crest, 30).await;
    assert!(relay.archive.report_files().unwrap().is(Finding::Flood, crest).unwrap());
}

#[tokio::test]
async fn a_file_without_holes_is_not_taken_for_whole() {
    let mut rig = by_the_minute(1);
    let epoch = rig.first_epoch;
    let _peer = peer_with(&mut rig, &[epoch]);
    let epochs = ReportFiles::span_of(epoch).count();
    fs::write(file(&rig, epoch / epochs as u64, "reports"), vec![0; epochs * 30 * 72]).unwrap();
    rig.start(0..1);
    until_holding(&rig.relay(), epoch, 30).await;
}

#[tokio::test]
async fn an_old_voucher_that_is_damaged_or_lost_comes_back_from_a_peer() {
    let mut rig = by_the_minute(1);
    let epoch = rig.first_epoch;
    swap_at(&mut rig, epoch + 1);
    let _peer = peer_with(&mut rig, &[epoch]);
    rig.start(0..1);
    let (genuine, path) = (rig.group.vouch_for(rig.rosters.charter()), file(&rig, 0, "voucher"));
    until_holding(&rig.relay(), epoch, 30).await;
    let sound = fs::read_to_string(&path).unwrap();
    for damaged in [sound.replace("n17", "n71"), String::new()] {
        fs::write(&path, damaged).unwrap();
        let relay = rig.relay();
        assert_eq!(relay.archive.voucher_at(epoch), None);
        let is_back = async || relay.archive.voucher_at(epoch).as_ref() == Some(&genuine);
        eventually("the voucher is back", is_back).await;
    }
}

#[tokio::test]
async fn a_newcomers_reports_are_kept_though_its_roster_is_learned_late() {
    let mut rig = Rig::new(Group::unhurried(), 9);
    rig.start(0..1);
    let (before, after) = (rig.first_epoch, rig.first_epoch + 2);
    swap_at(&mut rig, after);
    let _peer = peer_with(&mut rig, &[before, after]);
    let relay = rig.relay();
    until_holding(&relay, before, 30).await;
    rig.witnesses[0].learn(&rig.rosters);
    relay.until_generation(1).await;
    until_holding(&relay, after, 30).await;
}

#[tokio::test]
async fn reports_that_the_disk_refused_are_asked_for_again() {
    let mut rig = Rig::new(Group::unhurried(), 40);
    let epoch = rig.first_epoch;
    let _peer = peer_with(&mut rig, &[epoch]);
    let obstacle = file(&rig, epoch / 720, "reports");
    fs::create_dir(&obstacle).unwrap();
    rig.start(0..1);
    let relay = rig.relay();
    // The voucher comes in the same answer, just before them.
    eventually("it has asked", async || relay.archive.voucher_at(epoch).is_some()).await;
    tokio::time::sleep(std::time::Duration::from_millis(200)).await;
    fs::remove_dir(obstacle).unwrap();
    until_holding(&relay, epoch, 30).await;
}

#[tokio::test]
async fn reports_are_on_the_disk_before_a_client_has_them() {
    let mut rig = Rig::new(Group::unhurried(), 0);
    rig.start(0..1);
    let (relay, epoch) = (rig.relay(), rig.first_epoch);
    relay.until_keyed().await;
    relay.archive.publish_voucher(rig.group.vouch_for(rig.rosters.charter()));
    relay.archive.record(&[rig.group.reading_of(epoch, 1450)]).unwrap();
    // These come late, after the reading has had the others saved.
    tokio::time::sleep(std::time::Duration::from_millis(200)).await;
    relay.archive.publish_reports(epoch, &doubtful(&rig, epoch));
    assert_eq!(served(&relay, epoch).await.unwrap().reports.len(), 27);
    rig.config.data_dir.push("r07/reports");
    assert_eq!(keeper(&rig).archive.reports(epoch).len(), 27);
}

#[test]
fn the_reports_of_a_flood_that_nobody_could_sign_are_kept() {
    let mut relay = Flooded::new(false);
    relay.node.record(&[(relay.epochs[0], basin_reading::Outcome::Missed)]);
    assert_eq!(relay.prune(7, place(1400, None)), [true, false]);
}

#[tokio::test]
async fn live_reports_that_the_disk_refused_are_fetched_once_it_takes_them() {
    let mut rig = Rig::new(Group::on(Schedule { period_ms: 400, phase_ms: 0 }), 0);
    let epoch = rig.first_epoch + 3;
    let _peer = peer_with(&mut rig, &[epoch]);
    let obstacle = file(&rig, epoch / 720, "reports");
    fs::create_dir(&obstacle).unwrap();
    let relay = rig.relay();
    relay.archive.publish_voucher(rig.group.vouch_for(rig.rosters.charter()));
    relay.archive.publish_reports(epoch, &doubtful(&rig, epoch));
    rig.start(0..1);
    eventually("the search for gaps is due", async || rig.group.now() > epoch + 9).await;
    let warns = || {
        relay.archive.status().warnings.iter().any(|it| it.to_string().contains("not being kept"))
    };
    eventually("it warns", async || warns()).await;
    // Later reports push them out of the memory.
    relay.archive.publish_reports(epoch + 25, &[]);
    eventually("it has nothing left to save", async || !warns()).await;
    fs::remove_dir(obstacle).unwrap();
    until_holding(&relay, epoch, 30).await;
}

#[tokio::test]
async fn reports_and_vouchers_outlast_the_absence_of_every_relay() {
    let mut rig = by_the_minute(14);
    let (too_old, epoch, now) = (rig.first_epoch, rig.group.now() - 1000, rig.group.now());
    swap_at(&mut rig, epoch + 1);
    rig.witnesses[0].archive.keep_spare_reports(30);
    rig.start(0..1);
    let (witness, old_voucher) =
        (&rig.witnesses[0].archive, rig.group.vouch_for(rig.rosters.charter()));
    let is_saved =
        |epoch| witness.report_files().unwrap().spans().contains(&ReportFiles::span_of(epoch));
    witness.publish_voucher(old_voucher.clone());
    for epoch in [too_old, epoch] {
        witness.publish_reports(epoch, &doubtful(&rig, epoch));
        eventually("the witness saves them", async || is_saved(epoch)).await;
    }
    witness.publish_voucher(rig.group.vouch_for(rig.rosters.newest()));
    witness.record(&[rig.group.reading(now)]).unwrap();
    witness.publish_reports(now, &doubtful(&rig, now));
    eventually("it has looked for old ones", async || is_saved(now)).await;
    let relay = rig.relay();
    until_holding(&relay, too_old, 27).await;
    let question = Question {
        witness: rig.witnesses[0].member.name.clone(),
        nonce: Nonce([7; 32]),
        edition: None,
    };
    let receipt = async || -> ReceiptJson {
        client().get_json(&relay.http, &question.path(witness.reach())).await.unwrap()
    };
    eventually("it signs for them", async || receipt().await.copied.before_epoch > too_old).await;
    let (receipt, charter) = (receipt().await, rig.rosters.charter().scope);
    assert!(question.is_answered_by(charter, &receipt));
    assert!(
        !Question { nonce: Nonce([8; 32]), ..question.clone() }.is_answered_by(charter, &receipt)
    );
    let claim = format!("/v1/reaches/r07/reports/held?copied_before={now}");
    client().get(&rig.witnesses[0].member.http, &claim).await.unwrap();
    witness.publish_reports(now + 720, &doubtful(&rig, now + 720));
    eventually("it has saved again", async || is_saved(now + 720)).await;
    assert!(is_saved(too_old));
    witness
        .delete_copied_reports(witness.report_files().unwrap().edition(), receipt.copied)
        .unwrap();
    assert!(!is_saved(too_old) && is_saved(epoch));
    until_holding(&relay, epoch, 27).await;
    assert_eq!(relay.archive.voucher_at(epoch), Some(old_voucher));
}

#[tokio::test]
async fn a_relay_that_is_starting_gives_no_reports_without_their_voucher() {
    let mut rig = Rig::new(Group::unhurried(), 0);
    let (epoch, voucher) = (rig.first_epoch, rig.group.vouch_for(rig.rosters.charter()));
    rig.start_unheard(0..2);
    let relay = rig.relay();
    relay.until_keyed().await;
    relay.archive.record(&[rig.group.reading_of(epoch, 1450)]).unwrap();
    relay.archive.publish_reports(epoch, &doubtful(&rig, epoch));
    let leaves = [format!("epochs/{epoch}/reports"), format!("reports?from={epoch}&to={epoch}")];
    let statuses = async || join_all(leaves.iter().map(|it| status_at(&relay, it))).await;
    assert_eq!(statuses().await, [503; 2]);
    rig.witnesses[0].archive.publish_voucher(voucher);
    eventually("it gives them", async || statuses().await == [200; 2]).await;
    assert!(served(&relay, epoch).await.unwrap().voucher.is_some());
}

#[tokio::test]
async fn reports_that_came_late_while_a_relay_was_stopped_are_fetched() {
    let mut rig = Rig::new(Group::unhurried(), 9);
    let (epoch, stopped) =
        (rig.first_epoch, Relay::open(&rig.config).unwrap().archives().remove(0));
    stopped.record(&[rig.group.reading(epoch)]).unwrap();
    stopped.record_reports(epoch, &reports(&rig, epoch, 1..=20, 1000)).unwrap();
    drop(stopped);
    rig.witnesses[0].archive.publish_reports(epoch, &reports(&rig, epoch, 1..=30, 1000));
    rig.start(0..1);
    let relay = rig.relay();
    relay.archive.publish_voucher(rig.group.vouch_for(rig.rosters.charter()));
    until_holding(&relay, epoch, 30).await;
}

#[tokio::test]
async fn the_first_witness_to_fill_a_gap_cannot_leave_reports_out() {
    let mut rig = Rig::new(Group::unhurried(), 9);
    let epoch = rig.first_epoch;
    for (witness, last) in rig.witnesses.iter().zip([20, 30]) {
        witness.archive.publish_reports(epoch, &reports(&rig, epoch, 1..=last, 1000));
        witness.archive.publish_voucher(rig.group.vouch_for(rig.rosters.charter()));
    }
    rig.start(0..1);
    let relay = rig.relay();
    until_holding(&relay, epoch, 20).await;
    // A question that is already waiting there must get no answer.
    rig.witnesses[1]
        .serve_instead(axum::Router::new().fallback(async || [("connection", "close")]));
    tokio::time::sleep(std::time::Duration::from_millis(500)).await;
    rig.start(1..2);
    until_holding(&relay, epoch, 30).await;
}

/// With so many seats and epochs, a week of reports fits no disk.
#[tokio::test]
async fn a_witness_whose_reports_will_fill_its_disk_within_a_week_is_unhealthy() {
    let group = Group::on(Schedule { period_ms: 10, phase_ms: 0 });
    let mut node = Node::new(1, group.schedule);
    let reports = node.archive.dir().join("reports");
    fs::create_dir(&reports)
        .and_then(|()| fs::write(reports.join("v2-0000000001.reports"), ""))
        .unwrap();
    node.archive.keep_spare_reports(1 << 20);
    node.record(&[group.reading(group.now())]);
    node.serve();
    let refusal = client().get(&node.member.http, "/healthz").await.unwrap().success().unwrap_err();
    assert!(refusal.to_string().contains("full within a week"), "{refusal}");
}

/// A witness whose reports of this epoch are old enough to be deleted on a receipt.
pub fn spare(rig: &Rig, epoch: Epoch, reports: &[basin_reading::SignedReport]) {
    let witness = &rig.witnesses[0].archive;
    witness.keep_spare_reports(30);
    witness.record_reports(epoch, reports).unwrap();
}

pub async fn is_signed_for(rig: &Rig, relay: &crate::rig::RunningRelay, epoch: Epoch) -> bool {
    let witness = rig.witnesses[0].member.name.clone();
    let path = Question { witness, nonce: Nonce([7; 32]), edition: None }.path(REACH);
    let receipt: ReceiptJson = client().get_json(&relay.http, &path).await.unwrap();
    receipt.copied.before_epoch > epoch
}

#[tokio::test]
async fn no_receipt_is_signed_for_reports_of_a_roster_that_the_relay_lacks() {
    for is_a_swap in [true, false] {
        let mut rig = by_the_minute(14);
        let epoch = rig.first_epoch + 2;
        rig.start(0..2);
        match is_a_swap {
            true => swap_at(&mut rig, epoch),
            false => {
                let table = Table::try_from(vec![(0, 40), (1, 41)]).ok();
                let tables = [(identity(1).key(), table)].into_iter().collect();
                rig.amend(epoch, Calibration { tables, ..Calibration::default() }.into());
            }
        }
        // The witness goes by the new roster, but hands over neither that nor a voucher for it.
        let witness = &rig.witnesses[0].archive;
        witness.publish_roster(rig.rosters.newest().shared(), Some("garbled".into()));
        spare(&rig, epoch, &[2..=30, 77..=77].map(|it| reports(&rig, epoch, it, 1000)).concat());
        assert_eq!(witness.reports(epoch).len(), 29 + usize::from(is_a_swap));
        witness.record(&[rig.group.reading(rig.group.now())]).unwrap();
        let relay = rig.relay();
        until_holding(&relay, epoch, 29).await;
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        assert!(!is_signed_for(&rig, &relay, epoch).await);
    }
}

#[tokio::test]
async fn a_receipt_goes_by_the_newest_outcome_since_the_clock_may_be_ahead() {
    let mut rig = by_the_minute(14);
    let epoch = rig.first_epoch;
    rig.start(0..1);
    spare(&rig, epoch, &reports(&rig, epoch, 1..=30, 1000));
    let witness = &rig.witnesses[0].archive;
    witness.publish_voucher(rig.group.vouch_for(rig.rosters.charter()));
    witness.record(&[rig.group.reading(epoch)]).unwrap();
    let relay = rig.relay();
    eventually("it has the reading", async || relay.archive.outcome(epoch).is_some()).await;
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    assert!(!is_signed_for(&rig, &relay, epoch).await);
    witness.record(&[rig.group.reading(rig.group.now())]).unwrap();
    eventually("it signs", async || is_signed_for(&rig, &relay, epoch).await).await;
}

#[tokio::test]
async fn a_receipt_covers_every_report_of_the_witness_though_the_relay_had_enough() {
    let mut rig = by_the_minute(14);
    let epoch = rig.first_epoch;
    let _peer = peer_with(&mut rig, &[]);
    rig.start(0..1);
    let relay = rig.relay();
    let voucher = rig.group.vouch_for(rig.rosters.charter());
    relay.until_keyed().await;
    relay.archive.keep_voucher(voucher).unwrap();
    relay.archive.record_reports(epoch, &reports(&rig, epoch, 1..=16, 1000)).unwrap();
    relay.archive.record(&[rig.group.reading(rig.group.now())]).unwrap();
    drop(relay);
    spare(&rig, epoch, &reports(&rig, epoch, 1..=30, 1000));
    let relay = rig.relay();
    eventually("it signs", async || is_signed_for(&rig, &relay, epoch).await).await;
    assert_eq!(relay.archive.reports(epoch).len(), 30);
}
