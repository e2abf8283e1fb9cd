//! A file that cannot be read is not an empty one, and a receipt covers only what was copied.

use std::fs;
use std::path::{Path, PathBuf};

use basin_api::wire::{LateCursor, LateReportsJson, ReceiptJson, ReportEventJson, ReportJson};
use basin_archive::{Archive, saved};
use basin_protocol::roster::{Calibration, Table};
use basin_reading::{Epoch, Nonce, Schedule};
use basin_relay::receipts::Question;

use crate::kept_reports::{Flooded, by_the_minute, is_signed_for, place, spare};
use crate::reports::{reports, until_holding};
use crate::rig::{Group, REACH, Rig, RunningRelay, client, eventually, identity};

/// Root may read a file of any mode, so until this is dropped, a link to a file that the kernel lets nobody read
/// takes the file's place.
struct Unreadable(PathBuf);

impl Unreadable {
    fn make(path: &Path) -> Self {
        fs::rename(path, path.with_added_extension("aside")).unwrap();
        std::os::unix::fs::symlink("/proc/sys/vm/drop_caches", path).unwrap();
        Self(path.into())
    }
}

impl Drop for Unreadable {
    fn drop(&mut self) {
        fs::remove_file(&self.0).unwrap();
        fs::rename(self.0.with_added_extension("aside"), &self.0).unwrap();
    }
}

fn files_in(dir: &Path, ending: &str) -> Vec<PathBuf> {
    let mut paths = saved::list(dir).unwrap();
    paths.retain(|it| it.to_string_lossy().ends_with(ending));
    paths
}

fn report_files(archive: &Archive) -> Vec<PathBuf> {
    files_in(&archive.dir().join("reports"), ".reports")
}

async fn status_of(server: &str, leaf: &str) -> u16 {
    client().get(server, &format!("/v1/reaches/r07/{leaf}")).await.unwrap().status
}

/// The first witness serves, and has reports of the first epoch that are old enough for a receipt.
fn with_old_reports() -> Rig {
    let mut rig = by_the_minute(14);
    rig.start(0..1);
    spare(&rig, rig.first_epoch, &reports(&rig, rig.first_epoch, 1..=30, 1000));
    let witness = &rig.witnesses[0];
    witness.archive.publish_voucher(rig.group.vouch_for(rig.rosters.charter()));
    witness.record(&[rig.group.reading(rig.group.now())]);
    rig
}

#[tokio::test]
async fn reports_that_a_server_cannot_read_are_refused_and_earn_no_receipt() {
    let rig = with_old_reports();
    let (witness, epoch) = (&rig.witnesses[0], rig.first_epoch);
    let fault = Unreadable::make(&report_files(&witness.archive)[0]);
    let raw = format!("reports?from={epoch}&to={epoch}&raw=yes");
    assert_eq!(status_of(&witness.member.http, &raw).await, 503);
    let relay = rig.relay();
    relay.until_holding(rig.group.reading(rig.group.now())).await;
    assert!(!is_signed_for(&rig, &relay, epoch).await);
    drop(fault);
    eventually("it signs", async || is_signed_for(&rig, &relay, epoch).await).await;
    assert_eq!(relay.archive.reports(epoch).len(), 30);

    let _fault = Unreadable::make(&report_files(&relay.archive)[0]);
    for leaf in [raw, format!("reports?from={epoch}&to={epoch}"), format!("epochs/{epoch}/reports")]
    {
        assert_eq!(status_of(&relay.http, &leaf).await, 503, "{leaf}");
    }
}

#[tokio::test]
async fn a_witness_says_that_it_cannot_open_its_reports_and_opens_them_once_it_can() {
    let mut rig = Rig::new(Group::unhurried(), 9);
    let dir = rig.witnesses[0].archive.dir().join("reports");
    fs::create_dir(&dir).unwrap();
    let fault = Unreadable::make(&dir);
    rig.witnesses[0].archive.keep_spare_reports(30);
    rig.start(0..1);
    let server = &rig.witnesses[0].member.http;
    for leaf in ["reports/held", "reports/late", "reports?from=1&to=2&raw=yes"] {
        assert_eq!(status_of(server, leaf).await, 503, "{leaf}");
    }
    drop(fault);
    eventually("it opens them", async || status_of(server, "reports/held").await == 200).await;
}

async fn signed_before(rig: &Rig, relay: &RunningRelay, edition: u64) -> Epoch {
    let (witness, nonce) = (rig.witnesses[0].member.name.clone(), Nonce([7; 32]));
    let question = Question { witness, nonce, edition: Some(edition) };
    let receipt: ReceiptJson = client().get_json(&relay.http, &question.path(REACH)).await.unwrap();
    assert!(question.is_answered_by(rig.rosters.charter().scope, &receipt));
    receipt.copied.before_epoch
}

#[tokio::test]
async fn no_receipt_covers_old_reports_that_a_witness_gained_after_the_copying() {
    let rig = with_old_reports();
    let (relay, witness, later) = (rig.relay(), &rig.witnesses[0].archive, rig.first_epoch + 720);
    let edition = || witness.report_files().unwrap().edition();
    let first = edition();
    eventually("it signs", async || signed_before(&rig, &relay, first).await > later).await;

    witness.record_reports(later, &reports(&rig, later, 1..=30, 1000)).unwrap();
    witness.note_added_reports(later);
    let copied = basin_api::wire::Copied { before_epoch: later + 1440, before_late_file: 0 };
    witness.delete_copied_reports(first, copied).unwrap();
    assert_eq!(witness.reports(later).len(), 30);
    eventually("it signs again", async || signed_before(&rig, &relay, edition()).await > later)
        .await;
    assert_eq!(relay.archive.reports(later).len(), 30);
}

#[tokio::test]
async fn a_lying_log_of_late_reports_makes_no_file_outside_the_life_of_the_reach() {
    let mut rig = Rig::new(Group::unhurried(), 9);
    rig.start(0..1);
    let (first, station) = (rig.first_epoch, &rig.rosters.charter().stations[0]);
    let outside = (1..=20).flat_map(|hours| [first - 720 * hours, first + 720 * hours]);
    let late = |epoch| {
        let report = reports(&rig, epoch, 1..=1, 9000)[0];
        ReportEventJson { epoch, report: ReportJson::new(station, &report, Default::default()) }
    };
    let (next, reports) =
        (LateCursor { file: 1, skip: 1 }, outside.chain([first]).map(late).collect());
    let log = LateReportsJson { generation: 0, next, reports };
    let answer = axum::routing::get(async move || axum::Json(log));
    rig.witnesses[1]
        .serve_instead(axum::Router::new().route("/v1/reaches/r07/reports/late", answer));
    let relay = rig.relay();
    until_holding(&relay, first, 1).await;
    assert_eq!(report_files(&relay.archive).len(), 1);
}

/// Has the first witness log these stations' late reports of the first epoch.
fn log_late(rig: &Rig, stations: std::ops::RangeInclusive<u8>) {
    let (witness, epoch) = (&rig.witnesses[0].archive, rig.first_epoch);
    let late = reports(rig, epoch, stations, 7000);
    witness.take_late_reports(late.into_iter().map(|it| (epoch, it)).collect());
    witness.save_spare_reports().unwrap();
}

#[test]
fn a_witness_that_has_yet_to_catch_up_gives_late_reports_up_to_one_of_an_unknown_roster() {
    let rig = Rig::new(Group::unhurried(), 9);
    let witness = &rig.witnesses[0];
    witness.learn(&rig.rosters);
    witness.archive.keep_spare_reports(30);
    for stations in [1..=2, 77..=77, 3..=3] {
        log_late(&rig, stations);
    }
    let answer = witness.archive.late_reports(LateCursor::default()).unwrap().unwrap();
    assert_eq!((answer.reports.len(), answer.next.skip), (2, 2));
    assert_eq!(witness.archive.late_reports(answer.next).unwrap(), None);
    let _fault = Unreadable::make(&files_in(&witness.archive.dir().join("reports"), ".late")[0]);
    assert!(witness.archive.late_reports(LateCursor::default()).is_err());
}

#[test]
fn a_stray_file_with_the_greatest_number_stops_no_late_report() {
    let rig = Rig::new(Group::unhurried(), 9);
    let witness = &rig.witnesses[0];
    witness.learn(&rig.rosters);
    witness.archive.keep_spare_reports(30);
    fs::write(witness.archive.dir().join(format!("reports/v2-{}.late", u64::MAX)), "").unwrap();
    log_late(&rig, 1..=2);
    let answer = witness.archive.late_reports(LateCursor::default()).unwrap().unwrap();
    let end = witness.archive.late_reports(answer.next).unwrap().unwrap();
    assert_eq!((answer.reports.len(), end.next), (2, answer.next));
}

#[test]
fn readings_that_cannot_be_read_do_not_prove_that_the_river_was_calm() {
    let mut relay = Flooded::new(true);
    let segments = files_in(relay.node.archive.dir(), ".outcomes");
    let faults = Vec::from_iter(segments.iter().map(|it| Unreadable::make(it)));
    assert_eq!(relay.prune(7, place(3000, None)), [true, true]);
    drop(faults);
    assert_eq!(relay.prune(7, place(3000, None)), [true, false]);
}

#[tokio::test]
async fn a_history_that_has_lost_every_roster_is_served_only_once_they_are_back() {
    let mut rig = Rig::of(Group::unhurried(), 3, 5);
    let epoch = rig.first_epoch + 1;
    let table = || Table::try_from(vec![(0, 300_000), (1, 300_001)]).ok();
    let tables = (1..=30).map(|it| (identity(it).key(), table())).collect();
    let datum = "NAVD88".to_owned().try_into().ok();
    rig.amend(epoch, Calibration { datum, tables, ..Calibration::default() }.into());
    let reading = rig.group.reading_of(epoch, 301_000);
    rig.start(0..5);
    rig.witnesses.iter().for_each(|it| it.record(&[reading]));
    let relay = rig.relay();
    relay.until_holding(reading).await;
    let beside_the_history = relay.archive.dir().join("rosters");
    drop(relay);
    rig.witnesses.iter_mut().for_each(|it| it.fall_silent());

    fs::remove_file(rig.config.pin_dir.join("r07.rosters")).unwrap();
    fs::remove_file(beside_the_history).unwrap();
    let leaves =
        [format!("epochs/{epoch}"), format!("epochs?from={epoch}&to={epoch}"), "stream".into()];
    // The first start must not save its lack of rosters as the truth.
    for _ in 0..2 {
        let relay = rig.relay();
        for leaf in &leaves {
            assert_eq!(status_of(&relay.http, leaf).await, 503, "{leaf}");
        }
        assert_eq!(relay.archive.latest(), None);
    }
    let relay = rig.relay();
    let _panel = rig.hear_the_others(0);
    rig.start(0..5);
    eventually("it serves again", async || status_of(&relay.http, &leaves[0]).await == 200).await;
    assert!(relay.archive.latest().unwrap().datum.is_some());
}

/// What a write does not read, no failed read can make it spoil.
#[test]
fn a_new_report_changes_no_byte_of_the_others() {
    let rig = Rig::new(Group::unhurried(), 9);
    let (epoch, node) = (rig.first_epoch, crate::reports::keeper(&rig));
    node.archive.record_reports(epoch, &reports(&rig, epoch, 1..=29, 1000)).unwrap();
    let written = || {
        let counts = fs::read_to_string("/proc/thread-self/io").unwrap();
        counts.lines().find_map(|it| it.strip_prefix("wchar: ")?.parse::<u64>().ok()).unwrap()
    };
    let before = written();
    node.archive.record_reports(epoch, &reports(&rig, epoch, 30..=30, 1000)).unwrap();
    assert_eq!((written() - before, node.archive.reports(epoch).len()), (72, 30));
}

#[tokio::test]
async fn a_relay_serves_no_proof_of_the_key_that_its_disk_has_damaged() {
    let mut rig = Rig::new(Group::unhurried(), 3);
    rig.start(0..1);
    let relay = rig.relay();
    relay.until_keyed().await;
    let genuine = relay.archive.keyed();
    drop(relay);
    let path = rig.config.pin_dir.join("r07.proof.json");
    let sound = fs::read(&path).unwrap();
    for place in (0..sound.len()).step_by(7) {
        let mut damaged = sound.clone();
        damaged[place] ^= 1;
        fs::write(&path, damaged).unwrap();
        let keyed = basin_relay::Relay::open(&rig.config).unwrap().archives()[0].keyed();
        assert!(keyed.is_none() || keyed == genuine, "byte {place}");
    }
}

#[tokio::test]
async fn a_receipt_covers_no_reports_that_went_with_a_mounted_disk() {
    let rig = with_old_reports();
    let (epoch, dir) = (rig.first_epoch, rig.config.data_dir.join("r07/reports"));
    let relay = rig.relay();
    eventually("it signs", async || is_signed_for(&rig, &relay, epoch).await).await;
    // To the relay, a disk that is unmounted leaves another directory at the same path.
    fs::rename(&dir, dir.with_extension("unmounted")).unwrap();
    fs::create_dir(&dir).unwrap();
    eventually("it signs again", async || is_signed_for(&rig, &relay, epoch).await).await;
    assert_eq!(relay.archive.reports(epoch).len(), 30);
}

#[tokio::test]
async fn a_server_that_has_yet_to_read_its_journal_lists_the_reach_and_calls_no_epoch_unknown() {
    let mut rig = Rig::of(Group::unhurried(), 9, 5);
    let (first, witness) = (rig.first_epoch, &mut rig.witnesses[0]);
    witness.record(&[rig.group.reading(first)]);
    witness.archive.expect_key(first);
    witness.archive.await_the_journal(Some(rig.group.key()));
    witness.serve();
    let get = async |leaf: String| {
        let answer =
            client().get(&witness.member.http, &format!("/v1/reaches{leaf}")).await.unwrap();
        (answer.status, String::from_utf8(answer.body.into()).unwrap())
    };
    assert!(get(String::new()).await.1.contains(r#""unavailable":true"#));
    assert_eq!(get(format!("/r07/epochs/{first}")).await.0, 200);
    for leaf in [format!("/{}", first + 1), format!("?from={first}&to={}", first + 1)] {
        let (status, body) = get(format!("/r07/epochs{leaf}")).await;
        assert!(status == 503 && !body.contains("unknown"), "{body}");
    }
    witness.archive.note_the_journal_read();
    assert!(get(format!("/r07/epochs/{}", first + 1)).await.1.contains("unknown"));
}

/// Five witnesses. The first has old reports of the first epoch, and of the returned one, which is in a later file.
fn with_two_files_of_reports() -> (Rig, Epoch) {
    let mut rig = Rig::of(Group::on(Schedule { period_ms: 60_000, phase_ms: 0 }), 14 * 1440, 5);
    rig.start(0..1);
    let later = rig.first_epoch + 1440;
    for epoch in [rig.first_epoch, later] {
        spare(&rig, epoch, &reports(&rig, epoch, 1..=30, 1000));
    }
    let witness = &rig.witnesses[0];
    witness.archive.publish_voucher(rig.group.vouch_for(rig.rosters.charter()));
    witness.record(&[rig.group.reading(rig.group.now())]);
    (rig, later)
}

/// A relay copies a witness's files in order, and a receipt names the one epoch before which all is copied.
#[tokio::test]
#[should_panic(expected = "no later file gets a receipt")]
async fn known_issue_a_witnesss_bad_file_holds_up_no_receipt_for_later_ones() {
    let (rig, later) = with_two_files_of_reports();
    let fault = Unreadable::make(&report_files(&rig.witnesses[0].archive)[0]);
    let relay = rig.relay();
    relay.until_keyed().await;
    crate::following::time_to_be_fooled().await;
    let had_a_receipt = is_signed_for(&rig, &relay, later).await;
    drop(fault);
    eventually("it signs", async || is_signed_for(&rig, &relay, later).await).await;
    assert_eq!(relay.archive.reports(later).len(), 30);
    assert!(had_a_receipt, "no later file gets a receipt");
}

#[tokio::test]
#[should_panic(expected = "only its log says so")]
async fn known_issue_a_relay_warns_of_a_file_of_reports_that_it_cannot_read() {
    let (rig, later) = with_two_files_of_reports();
    let relay = rig.relay();
    eventually("it signs", async || is_signed_for(&rig, &relay, later).await).await;
    let oldest = report_files(&relay.archive).remove(0);
    drop(relay);
    let _fault = Unreadable::make(&oldest);
    let relay = rig.relay();
    crate::following::time_to_be_fooled().await;
    assert!(!is_signed_for(&rig, &relay, rig.first_epoch).await);
    let status = client().get(&relay.http, "/v1/reaches/r07/status").await.unwrap();
    let warnings = status.json::<serde_json::Value>().unwrap()["warnings"].to_string();
    assert!(warnings.contains("reports"), "only its log says so: {warnings}");
}
