//! A receipt that was signed while a witness's reports were away deletes none of them.
#![allow(clippy::unwrap_used)]

use std::fs;

use basin_api::wire::Copied;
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
