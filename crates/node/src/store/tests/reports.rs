//! A witness's spare reports in its journal (D3).

use basin_archive::{Archive, Keyed};
use basin_protocol::Identity;
use basin_reading::{
    Epoch, GroupKey, Member, NodeKey, Roster, Schedule, Settings, Signature, SignedReport,
};
use tempfile::tempdir;

use super::*;

const REACH: ReachId = ReachId(1);
const SCHEDULE: Schedule = Schedule { period_ms: 5000, phase_ms: 0 };
const SEATS: u8 = 30;

fn reports(seats: Range<u8>) -> Vec<SignedReport> {
    let signature = Signature::from_bytes(&[1; 64]);
    seats
        .map(|it| SignedReport { station: NodeKey([it; 32]), level_mm: it.into(), signature })
        .collect()
}

/// To drop it is to kill the witness.
fn open(dir: &Path, reaches: usize) -> Disk {
    let archive = Archive::open(&dir.join("archive"), REACH, SCHEDULE).unwrap();
    archive.share_the_disk_among(reaches);
    archive.keep_spare_reports(SEATS.into());
    let log = SharedLog::in_dir(dir);
    let (store, mut saved) = Store::open_sharing(&dir.join("state"), &log, REACH).unwrap();
    let disk = Disk::open((store, &mut saved), archive, dir.join("pin.pem")).unwrap();
    assert!(saved.keys().all(|it| it.0.starts_with("lock-")));
    disk
}

/// As the machine does at its start.
fn publish(archive: &Archive) {
    let member = |it| {
        let (name, peer, http) = Default::default();
        Member { name, key: NodeKey([it; 32]), peer, http }.into()
    };
    let roster = Roster {
        reach: REACH,
        schedule: SCHEDULE,
        generation: 0,
        previous: [0; 32],
        from_epoch: 0,
        settings: Settings { delta_ms: 150, tolerance_mm: None, authority: NodeKey([99; 32]) },
        stations: (0..SEATS).map(member).collect(),
        witnesses: Vec::new(),
        annex: Default::default(),
    };
    archive.publish_roster(roster.into(), None);
    let key = GroupKey::from_bytes(&Identity::from_seed(&[9; 32].into()).key().0).unwrap();
    archive.publish_key(Keyed { key, first_epoch: 0, proof: "proof".into() });
}

fn start(dir: &Path, reaches: usize) -> Disk {
    let disk = open(dir, reaches);
    // This may come before the rosters.
    disk.archive.save_spare_reports().unwrap();
    publish(&disk.archive);
    disk
}

/// The reports come in two parts, each before a commit.
fn play(disk: &mut Disk, epoch: Epoch) {
    for seats in [1..SEATS, 0..1] {
        disk.archive.publish_reports(epoch, &reports(seats));
        disk.commit(&[Write::Put(label("lock-epochs"), vec![1].into())]).unwrap();
    }
}

/// As the server does each second.
fn save(disk: &Disk) {
    if disk.archive.has_reports_to_save() {
        disk.archive.save_spare_reports().unwrap();
    }
}

fn held(disk: &Disk, epoch: Epoch) -> Vec<SignedReport> {
    let mut held = disk.archive.all_reports(epoch).unwrap();
    held.sort_by_key(|it| it.level_mm);
    held
}

#[test]
fn d3_a_crash_costs_no_report_that_came_before_a_commit() {
    for reaches in [1, 1000] {
        let dir = tempdir().unwrap();
        let mut disk = start(dir.path(), reaches);
        // The last comes after a pause, and drops the others from memory.
        let epochs = [1, 2, 3, 500];
        epochs.into_iter().for_each(|epoch| play(&mut disk, epoch));
        // The second crash comes before the files have taken anything, and the third after that.
        for crash in 1..=3 {
            drop(disk);
            disk = start(dir.path(), reaches);
            play(&mut disk, 1000 * crash);
            for epoch in epochs {
                assert_eq!(held(&disk, epoch), reports(0..SEATS), "{reaches} {crash} {epoch}");
            }
            if crash == 2 {
                save(&disk);
                play(&mut disk, 2001);
                assert_eq!(disk.archive.saved_reports(1).unwrap(), reports(0..SEATS));
            }
        }
    }
}

#[test]
fn d3_reports_leave_the_journal_in_their_turn_and_cause_no_fold() {
    for reaches in [1, 1000] {
        let dir = tempdir().unwrap();
        let mut disk = start(dir.path(), reaches);
        let own_logs = logs(&dir.path().join("state"));
        for epoch in 0..100 {
            play(&mut disk, epoch);
            assert!(disk.store.state.passing_bytes <= 17 * 72 * usize::from(SEATS));
            save(&disk);
        }
        assert!(logs(&dir.path().join("state")) == own_logs);
        drop(disk);
        let disk = start(dir.path(), reaches);
        (0..100).for_each(|epoch| assert_eq!(held(&disk, epoch), reports(0..SEATS)));
    }
}

#[test]
fn d3_files_that_take_nothing_let_no_reports_fill_the_journal() {
    let dir = tempdir().unwrap();
    for first in (0..500).step_by(100) {
        let mut disk = start(dir.path(), 1);
        (first..first + 100).for_each(|epoch| play(&mut disk, epoch));
        assert!(disk.store.state.passing_bytes <= 73 * 72 * usize::from(SEATS));
    }
}
