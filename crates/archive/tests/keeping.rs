//! An archive claims only the history that its disk still holds.
#![allow(clippy::unwrap_used)]

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use basin_archive::{Archive, Keyed};
use basin_reading::{Epoch, GroupKey, Outcome, Page, ReachId, Schedule, Signature, SignedPage};

const SEGMENT_EPOCHS: u64 = 3584;
const LAST: Epoch = 12 * SEGMENT_EPOCHS - 1;
/// In the second file, which is too old to be read at every start.
const OLD: Epoch = SEGMENT_EPOCHS;

fn open(dir: &Path) -> Archive {
    let archive =
        Archive::open(dir, ReachId(1), Schedule { period_ms: 5000, phase_ms: 0 }).unwrap();
    let mut base_point = [0x66; 32];
    base_point[0] = 0x58;
    let key = GroupKey::from_bytes(&base_point).unwrap();
    archive.publish_key(Keyed { key, first_epoch: 0, proof: "proof".into() });
    archive
}

fn reading(epoch: Epoch) -> (Epoch, Outcome) {
    (epoch, Outcome::Signed { level_mm: 1, signature: Signature::from_bytes(&[1; 64]) })
}

fn page_of(epoch: Epoch) -> SignedPage {
    let (first_epoch, reach) = (epoch - epoch % Page::EPOCHS, ReachId(1));
    let (previous, missed, undecided, readings, scorecard) = Default::default();
    let last_epoch = first_epoch + Page::EPOCHS - 1;
    let page =
        Page { reach, first_epoch, last_epoch, previous, missed, undecided, readings, scorecard };
    SignedPage { page, signature: Signature::from_bytes(&[1; 64]) }
}

fn old_file(dir: &Path) -> PathBuf {
    dir.join("v2-0000000001.outcomes")
}

/// Twelve full files, of which the second is then harmed and given this date.
fn harmed(harm: impl FnOnce(&File), date: SystemTime) -> tempfile::TempDir {
    let dir = tempfile::tempdir().unwrap();
    open(dir.path()).record(&Vec::from_iter((0..=LAST).map(reading))).unwrap();
    let file = File::options().write(true).open(old_file(dir.path())).unwrap();
    harm(&file);
    file.set_modified(date).unwrap();
    dir
}

fn rot(file: &File) {
    file.write_all_at(b"rot", 9).unwrap();
}

#[test]
fn a_start_reads_an_old_file_that_is_short_or_has_been_changed() {
    let later = SystemTime::now() + Duration::from_secs(3600);
    let cut = harmed(|it| it.set_len(0).unwrap(), SystemTime::UNIX_EPOCH);
    for dir in [cut, harmed(rot, later)] {
        assert_eq!(open(dir.path()).newest_gap(0..=OLD), Some(OLD));
    }
}

#[test]
fn the_scrub_goes_on_across_restarts_and_its_finds_outlast_them() {
    let dir = harmed(rot, SystemTime::UNIX_EPOCH);
    for _ in 0..12 {
        open(dir.path()).scrub_further().unwrap();
    }
    assert_eq!(open(dir.path()).newest_gap(0..=LAST), Some(OLD));
}

#[test]
fn history_is_vouched_for_only_once_it_has_been_read() {
    let dir = harmed(rot, SystemTime::UNIX_EPOCH);
    let archive = open(dir.path());
    archive.record_pages(&[0, 72, 216, OLD].map(page_of)).unwrap();
    let spans = [0..=143, 0..=144, 0..=220, OLD..=OLD + 5];
    assert_eq!(spans.map(|it| archive.can_read_all(it)), [true, false, false, false]);
}

#[test]
fn one_old_epoch_takes_no_whole_file() {
    let dir = tempfile::tempdir().unwrap();
    let archive = open(dir.path());
    for epoch in [LAST, OLD] {
        archive.record(&[reading(epoch)]).unwrap();
    }
    assert_eq!(open(dir.path()).outcome(OLD), Some(reading(OLD).1));
    let file = fs::metadata(old_file(dir.path())).unwrap();
    assert!(file.blocks() * 512 <= file.len() / 2);
}

#[test]
fn a_gap_before_the_newest_page_is_a_lack_of_history() {
    let dir = tempfile::tempdir().unwrap();
    let archive = open(dir.path());
    assert!(!archive.lacks_old_history());
    archive.record(&Vec::from_iter((1..300).map(reading))).unwrap();
    assert!(archive.lacks_old_history());
    archive.record_page(&page_of(216)).unwrap();
    assert!(archive.lacks_old_history());
    archive.record(&[reading(0), reading(400)]).unwrap();
    assert!(!archive.lacks_old_history());
}

#[test]
fn a_file_past_the_limit_names_the_page_that_it_waits_for() {
    let dir = tempfile::tempdir().unwrap();
    let archive = open(dir.path());
    archive.limit_history(Duration::from_secs(7200));
    archive.record(&[reading(OLD + 100), reading(LAST)]).unwrap();
    archive.record_page(&page_of(LAST)).unwrap();
    let file = File::options().write(true).open(old_file(dir.path())).unwrap();
    file.set_modified(SystemTime::UNIX_EPOCH).unwrap();
    assert_eq!(archive.prune(LAST).unwrap(), 0);
    let awaited = archive.first_held_without_a_page(archive.old_spans().unwrap().remove(0));
    archive.record_page(&page_of(awaited.unwrap())).unwrap();
    assert_eq!(archive.prune(LAST).unwrap(), 1);
}

#[test]
fn damage_that_keeps_a_files_length_and_date_is_a_gap_before_a_witness_is_removed() {
    let dir = harmed(|_| {}, SystemTime::UNIX_EPOCH);
    let archive = open(dir.path());
    let newest_gap_for = |removal| {
        while !archive.is_read_back(removal) {
            std::thread::sleep(Duration::from_millis(5));
        }
        archive.newest_gap(0..=LAST)
    };
    assert_eq!(newest_gap_for(1), None);
    rot(&File::options().write(true).open(old_file(dir.path())).unwrap());
    assert_eq!(newest_gap_for(2), Some(OLD));
}

/// A node asks several times in each epoch, for ever.
#[test]
fn the_undecided_pages_of_an_outage_are_read_only_once() {
    let dir = tempfile::tempdir().unwrap();
    let archive = open(dir.path());
    let mut pages = Vec::from_iter((1..200).map(|it| page_of(it * Page::EPOCHS)));
    pages.iter_mut().for_each(|it| it.page.undecided = it.page.epochs().collect());
    archive.record_pages(&pages).unwrap();
    let last = 200 * Page::EPOCHS - 1;
    assert_eq!(archive.newest_owed(0..=last), Some(Page::EPOCHS - 1));
    fs::remove_dir_all(dir.path()).unwrap();
    assert_eq!(archive.newest_owed(Page::EPOCHS..=last), None);
    assert_eq!(archive.newest_owed(0..=last + 1), Some(last + 1));
}

#[test]
fn a_reopened_archive_claims_nothing_that_went_with_its_directory() {
    let dir = tempfile::tempdir().unwrap();
    let archive = open(dir.path());
    archive.record(&Vec::from_iter((0..100).map(reading))).unwrap();
    archive.record_page(&page_of(0)).unwrap();
    while !archive.is_read_back(1) {
        std::thread::yield_now();
    }
    let gaps = || (archive.newest_gap(0..=99), archive.newest_unpaged(0..=71));
    archive.reopen().unwrap();
    assert_eq!(gaps(), (None, None));

    fs::remove_dir_all(dir.path()).unwrap();
    archive.reopen().unwrap();
    assert_eq!(gaps(), (Some(99), Some(71)));
    assert_eq!(archive.latest().unwrap().epoch, 99);
    assert!(!archive.is_read_back(1));

    archive.record(&Vec::from_iter((0..100).map(reading))).unwrap();
    archive.record_page(&page_of(0)).unwrap();
    assert!(open(dir.path()).can_read_all(0..=71));
}

#[test]
fn k8_scrubbing_finds_a_restored_reading_that_its_page_left_undecided() {
    let (dir, mut signed) = (tempfile::tempdir().unwrap(), page_of(0));
    signed.page.undecided = vec![5, 6];
    let restoring = open(dir.path());
    restoring.record_page(&signed).unwrap();
    restoring.record(&[4, 5].map(reading)).unwrap();
    let archive = open(dir.path());
    archive.scrub_further().unwrap();
    assert_eq!(archive.unlisted_readings(), [5]);
}

#[test]
fn a_removal_waits_for_the_copying_of_spare_reports_that_began_for_it() {
    let dir = tempfile::tempdir().unwrap();
    let archive = open(dir.path());
    archive.keep_spare_reports(3);
    for occasion in [1, 2] {
        assert!(!archive.has_copied_spare_reports(occasion));
        assert_eq!(archive.occasion_to_copy(), Some(occasion));
        archive.note_copied_for(occasion - 1);
        assert!(!archive.has_copied_spare_reports(occasion));
        archive.note_copied_for(occasion);
        assert!(archive.has_copied_spare_reports(occasion));
    }
}
