//! After a failed sync the system may show bytes that the disk lacks. Only a new write mends that.
#![allow(clippy::unwrap_used)]

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::Path;
use std::time::UNIX_EPOCH;

use basin_archive::Archive;
use basin_reading::{Outcome, ReachId, Schedule, Signature};

const SEGMENT_EPOCHS: u64 = 3584;

fn open(dir: &Path) -> Archive {
    Archive::open(dir, ReachId(7), Schedule { period_ms: 5000, phase_ms: 0 }).unwrap()
}

/// The names of the files of records that a start writes to. It must change none of their bytes.
fn written_by_a_start(dir: &Path) -> Vec<String> {
    let mut before = BTreeMap::new();
    for path in fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path()) {
        if path.extension().is_some() {
            File::open(&path).unwrap().set_modified(UNIX_EPOCH).unwrap();
            before.insert(path.clone(), fs::read(path).unwrap());
        }
    }
    open(dir);
    assert!(before.iter().all(|(path, bytes)| fs::read(path).unwrap() == *bytes));
    let written =
        before.keys().filter(|it| it.metadata().unwrap().modified().unwrap() > UNIX_EPOCH);
    written.map(|path| path.file_name().unwrap().to_str().unwrap().to_owned()).collect()
}

#[test]
fn a_start_writes_again_every_file_that_is_not_known_to_be_durable() {
    let dir = tempfile::tempdir().unwrap();
    let archive = open(dir.path());
    archive.record_missed(vec![(5..=5, "proof".into())]).unwrap();
    archive.record(&Vec::from_iter((0..=SEGMENT_EPOCHS).map(|it| (it, Outcome::Missed)))).unwrap();
    fs::write(dir.path().join("v2-0000000000.pages"), "\n0 half a page").unwrap();
    let unfinished = ["v2-0000000000.missed", "v2-0000000000.pages", "v2-0000000001.outcomes"];
    assert_eq!(written_by_a_start(dir.path()), unfinished);
}

#[test]
fn so_it_does_a_full_segment_whose_last_write_failed() {
    let dir = tempfile::tempdir().unwrap();
    let archive = open(dir.path());
    archive.record(&Vec::from_iter((0..SEGMENT_EPOCHS).map(|it| (it, Outcome::Missed)))).unwrap();
    assert!(written_by_a_start(dir.path()).is_empty());

    let name = "v2-0000000000.outcomes";
    let (segment, aside) = (dir.path().join(name), dir.path().join("aside"));
    fs::rename(&segment, &aside).and_then(|()| fs::create_dir(&segment)).unwrap();
    let reading = Outcome::Signed { level_mm: 1, signature: Signature::from_bytes(&[1; 64]) };
    assert!(archive.record(&[(SEGMENT_EPOCHS - 1, reading)]).is_err());
    fs::remove_dir(&segment).and_then(|()| fs::rename(&aside, &segment)).unwrap();
    assert_eq!(written_by_a_start(dir.path()), [name]);
}

/// The directory of the reports is moved away for a moment, which fails the sync.
#[test]
fn a_file_of_reports_is_written_again_after_its_sync_has_failed() {
    let dir = tempfile::tempdir().unwrap();
    let (archive, reports) = (open(dir.path()), dir.path().join("reports"));
    let (file, aside) = (reports.join("v2-0000000000.reports"), dir.path().join("aside"));
    fs::create_dir(&reports).and_then(|()| fs::write(&file, [1; 72])).unwrap();
    archive.keep_reports_in(&reports, 1).unwrap();
    archive.report_files().unwrap().distrust_if_inherited(0);
    fs::rename(&reports, &aside).and_then(|()| fs::write(&reports, "")).unwrap();
    assert!(archive.sync_reports().is_err());
    fs::remove_file(&reports).and_then(|()| fs::rename(&aside, &reports)).unwrap();
    let is_written_by_a_sync = || {
        File::open(&file).unwrap().set_modified(UNIX_EPOCH).unwrap();
        archive.sync_reports().unwrap();
        file.metadata().unwrap().modified().unwrap() > UNIX_EPOCH
    };
    assert_eq!([is_written_by_a_sync(), is_written_by_a_sync()], [true, false]);
}
