//! A receipt that was signed while a witness's reports were away deletes none of them.
#![allow(clippy::unwrap_used)]

use std::fs;

use basin_api::wire::{Copied, LateCursor};
use basin_archive::Archive;
use basin_reading::{Outcome, ReachId, Schedule};

#[test]
fn a_receipt_counts_only_for_the_files_that_were_there() {
    const NAME: &str = "v2-0000000001.reports";
    let all = Copied { before_epoch: 100_000, before_late_file: 0 };
    for absence in ["the file", "an empty directory", "a namesake", "reopened"] {
        let dir = tempfile::tempdir().unwrap();
        let (reports, away) = (dir.path().join("archive/reports"), dir.path().join("away"));
        let schedule = Schedule { period_ms: 5000, phase_ms: 0 };
        let archive = Archive::open(&dir.path().join("archive"), ReachId(1), schedule).unwrap();
        archive.record(&[(100_000, Outcome::Missed)]).unwrap();
        let file = reports.join(NAME);
        fs::create_dir(&reports).unwrap();
        fs::write(&file, "the only copy").unwrap();
        archive.keep_spare_reports(3);
        let files = archive.report_files().unwrap();

        let moved = if absence == "the file" { &file } else { &reports };
        fs::rename(moved, &away).unwrap();
        fs::create_dir_all(&reports).unwrap();
        match absence {
            "a namesake" => fs::write(&file, "").unwrap(),
            "reopened" => archive.reopen().unwrap(),
            _ => {}
        }
        // As when a relay asks what it holds.
        files.list_again().unwrap();
        let copied_edition = files.edition();
        if *moved == reports {
            fs::remove_dir_all(&reports).unwrap();
        }
        fs::rename(&away, moved).unwrap();

        archive.delete_copied_reports(copied_edition, all).unwrap();
        assert!(file.exists(), "{absence}");
        archive.delete_copied_reports(files.edition(), all).unwrap();
        assert!(!file.exists(), "{absence}");
    }
}

#[test]
fn a_receipt_deletes_no_late_reports_that_were_away_while_the_relay_read_the_log() {
    let dir = tempfile::tempdir().unwrap();
    let (reports, away) = (dir.path().join("archive/reports"), dir.path().join("away"));
    let schedule = Schedule { period_ms: 5000, phase_ms: 0 };
    let archive = Archive::open(&dir.path().join("archive"), ReachId(1), schedule).unwrap();
    let late = |number: u64| reports.join(format!("v2-{number:010}.late"));
    fs::create_dir(&reports).unwrap();
    (1..=2).for_each(|number| fs::write(late(number), "").unwrap());
    archive.keep_spare_reports(3);
    let files = archive.report_files().unwrap();

    fs::rename(late(1), &away).unwrap();
    let read = archive.late_reports(LateCursor::default()).unwrap().unwrap();
    let (edition, copied) =
        (files.edition(), Copied { before_epoch: 0, before_late_file: read.next.file });
    fs::rename(&away, late(1)).unwrap();
    archive.delete_copied_reports(edition, copied).unwrap();
    assert!(late(1).exists());

    // The log's own growth voids no receipt.
    let edition = files.edition();
    fs::write(late(3), "").unwrap();
    archive.delete_copied_reports(edition, copied).unwrap();
    assert!(!late(1).exists() && late(2).exists());
}
