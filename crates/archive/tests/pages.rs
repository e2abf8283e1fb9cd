//! The pages against torn, damaged and full disks.
#![allow(clippy::unwrap_used)]

mod rot;

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use basin_archive::{Archive, Pages, StoreError, upgrade_format};
use basin_reading::{Epoch, Outcome, Page, ReachId, Schedule, Scorecard, Signature, SignedPage};
use tempfile::TempDir;

const REACH: ReachId = ReachId(7);
const VOLUME_PAGES: u64 = 64;
/// A little into volume 100,000, as a reach's first epoch is anywhere.
const START: Epoch = 100_000 * VOLUME_PAGES * 72 + 50;

fn epoch_of(number: u64) -> Epoch {
    START + 72 * number
}

fn page(number: u64) -> SignedPage {
    let first_epoch = epoch_of(number);
    let page = Page {
        reach: REACH,
        first_epoch,
        last_epoch: first_epoch + 71,
        previous: [1; 32],
        missed: vec![first_epoch + number % 72],
        undecided: Vec::new(),
        readings: [2; 32],
        scorecard: Scorecard::default(),
    };
    SignedPage { page, signature: Signature::from_bytes(&[3; 64]) }
}

fn holding(numbers: impl IntoIterator<Item = u64>) -> (TempDir, Pages) {
    let dir = TempDir::new().unwrap();
    let pages = reopen(&dir);
    numbers.into_iter().for_each(|number| assert_eq!(pages.record(&page(number)).unwrap(), None));
    (dir, pages)
}

fn reopen(dir: &TempDir) -> Pages {
    Pages::open(dir.path(), REACH).unwrap()
}

fn first_volume(dir: &Path) -> PathBuf {
    dir.join("v2-0000100000.pages")
}

#[test]
fn pages_in_any_order_survive_a_restart() {
    let scattered = (0..300).map(|it| it * 7 % 300).filter(|&number| number != 130);
    let (dir, pages) = holding(scattered);
    for pages in [pages, reopen(&dir)] {
        for number in 0..300 {
            let expected = (number != 130).then(|| page(number));
            assert_eq!(pages.page(epoch_of(number)), expected);
            assert_eq!(pages.page(epoch_of(number) + 71), expected);
        }
        assert_eq!((pages.page(START - 1), pages.page(epoch_of(300))), (None, None));
        let around_the_gap = pages.pages(epoch_of(127) + 71..=epoch_of(131));
        assert_eq!(around_the_gap, [127, 128, 129, 131].map(page));
        assert_eq!(*pages.newest().unwrap(), page(299));
        assert_eq!(pages.newest_unpaged(0..=epoch_of(300) - 1), Some(epoch_of(131) - 1));
        assert_eq!(pages.newest_unpaged(0..=epoch_of(130) - 1), Some(START - 1));
        assert_eq!(pages.damaged_pages(), 0);
    }
}

#[test]
fn the_format_is_frozen() {
    let (dir, _pages) = holding([0]);
    // Worked out in Python, from postcard's specification and zlib's CRC-32.
    let line = "\n460800050 B7KA3dsB+YDd2wEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQGygN3bAQICAgICAgICAgICAgICAgICAgICAgICAgICAgICAgICAAADAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDwOHMDg==\n";
    assert_eq!(fs::read_to_string(first_volume(dir.path())).unwrap(), line);
}

#[test]
fn the_format_of_a_page_with_undecided_epochs_is_frozen() {
    let ((dir, pages), mut signed) = (holding([]), page(0));
    signed.page.undecided.push(START + 1);
    pages.record(&signed).unwrap();
    // Worked out likewise.
    let line = "\n460800050 B7KA3dsB+YDd2wEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQOygN3bAf///////////wGzgN3bAQICAgICAgICAgICAgICAgICAgICAgICAgICAgICAgICAAADAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMD3IPgng==\n";
    assert_eq!(fs::read_to_string(first_volume(dir.path())).unwrap(), line);
    assert_eq!(reopen(&dir).page(START), Some(signed));
}

#[test]
fn files_of_the_version_before_are_renamed_but_never_over_another() {
    let (dir, _pages) = holding([0]);
    let earlier = dir.path().join("v1-0000100000.pages");
    fs::write(&earlier, "").unwrap();
    assert!(matches!(upgrade_format(dir.path()), Err(StoreError::UnknownFormat(_))));

    fs::rename(first_volume(dir.path()), &earlier).unwrap();
    upgrade_format(dir.path()).unwrap();
    assert_eq!(reopen(&dir).page(START), Some(page(0)));
}

#[test]
fn a_page_is_final() {
    let (dir, pages) = holding([0]);
    let before = fs::read(first_volume(dir.path())).unwrap();
    let resigned = SignedPage { signature: Signature::from_bytes(&[4; 64]), ..page(0) };
    assert_eq!(pages.record(&resigned).unwrap(), None);
    let (mut rival, mut out_of_step) = (page(0), page(5));
    rival.page.missed.clear();
    out_of_step.page.first_epoch += 1;
    out_of_step.page.last_epoch += 1;
    for contradiction in [rival, out_of_step] {
        assert_eq!(pages.record(&contradiction).unwrap(), Some(page(0)));
    }
    assert_eq!(fs::read(first_volume(dir.path())).unwrap(), before);
}

#[test]
fn a_write_torn_at_any_byte_loses_only_itself() {
    let (dir, pages) = holding([0]);
    let path = first_volume(dir.path());
    let before = fs::read(&path).unwrap().len();
    pages.record(&page(1)).unwrap();
    let after = fs::read(&path).unwrap();
    for tear in before..after.len() - 1 {
        // A file system may also have lengthened the file, and not written its end.
        for zeros in [0, after.len() - tear] {
            fs::write(&path, [&after[..tear], &vec![0; zeros]].concat()).unwrap();
            reopen(&dir).record(&page(2)).unwrap();
            assert_eq!(reopen(&dir).pages(START..=epoch_of(2)), [0, 2].map(page));
        }
    }
}

#[test]
fn any_flipped_bit_loses_one_page_at_most_and_alters_none() {
    let (dir, _pages) = holding([0, 1]);
    let path = first_volume(dir.path());
    let sound = fs::read(&path).unwrap();
    for bit in 0..sound.len() / 2 * 8 {
        let mut bytes = sound.clone();
        bytes[bit / 8] ^= 1 << (bit % 8);
        fs::write(&path, bytes).unwrap();
        assert_eq!(reopen(&dir).pages(START..=epoch_of(1)), [page(1)]);
    }
    fs::write(&path, sound).unwrap();
    assert_eq!(Pages::open(dir.path(), ReachId(8)).unwrap().newest(), None);
}

#[test]
fn damaged_and_lost_volumes_become_gaps_that_can_be_filled() {
    let (dir, _pages) = holding(0..5 * VOLUME_PAGES);
    let (path, all) = (first_volume(dir.path()), START..=epoch_of(5 * VOLUME_PAGES) - 1);
    rot::after(&path, 300);
    let pages = reopen(&dir);
    assert_eq!(pages.newest_unpaged(all.clone()), None, "a start reads no old volume");
    assert_eq!(pages.pages(START..=epoch_of(VOLUME_PAGES) - 1), [page(0)]);
    assert_eq!(pages.newest_unpaged(all.clone()), Some(epoch_of(VOLUME_PAGES) - 1));
    assert_eq!(pages.damaged_pages(), VOLUME_PAGES - 1);
    (1..VOLUME_PAGES).for_each(|number| drop(pages.record(&page(number)).unwrap()));
    assert_eq!((pages.newest_unpaged(all.clone()), pages.page(epoch_of(1))), (None, Some(page(1))));

    fs::remove_file(path).unwrap();
    for _ in ["with the summary", "without it"] {
        assert_eq!(reopen(&dir).newest_unpaged(all.clone()), Some(epoch_of(VOLUME_PAGES) - 1));
        fs::write(dir.path().join("v2-full-volumes"), [0xff; 20]).unwrap();
    }
}

#[test]
fn a_full_volume_that_is_cut_short_becomes_a_gap_that_can_be_filled() {
    let (dir, _pages) = holding(0..5 * VOLUME_PAGES);
    let (path, all) = (first_volume(dir.path()), START..=epoch_of(5 * VOLUME_PAGES) - 1);
    fs::write(&path, &fs::read(&path).unwrap()[..300]).unwrap();
    let pages = reopen(&dir);
    assert_eq!(pages.pages(START..=epoch_of(VOLUME_PAGES) - 1), [page(0)]);
    assert_eq!(pages.newest_unpaged(all.clone()), Some(epoch_of(VOLUME_PAGES) - 1));
    (1..VOLUME_PAGES).for_each(|number| drop(pages.record(&page(number)).unwrap()));
    for pages in [pages, reopen(&dir)] {
        let volume = pages.pages(START..=epoch_of(VOLUME_PAGES) - 1);
        assert_eq!(volume, Vec::from_iter((0..VOLUME_PAGES).map(page)));
        assert_eq!(pages.newest_unpaged(all.clone()), None);
    }
}

#[test]
fn a_newer_format_is_refused_by_name() {
    let (dir, _pages) = holding([]);
    fs::write(dir.path().join("v3-0000000001.pages"), "").unwrap();
    assert!(matches!(Pages::open(dir.path(), REACH), Err(StoreError::UnknownFormat(_))));
}

#[cfg(target_os = "linux")]
#[test]
fn a_full_disk_is_an_error_and_nothing_unsaved_is_served() {
    let (dir, pages) = holding([VOLUME_PAGES]);
    std::os::unix::fs::symlink("/dev/full", first_volume(dir.path())).unwrap();
    let error = pages.record(&page(0)).unwrap_err().to_string();
    assert!(error.contains("v2-0000100000.pages: No space left"), "{error}");
    assert_eq!(pages.page(START), None);
}

/// A directory opens, and then fails every read, as a file with bad sectors does.
#[test]
fn pages_that_cannot_be_read_become_gaps_that_can_be_filled() {
    let (dir, pages) = holding([0, VOLUME_PAGES]);
    let (path, epochs) = (first_volume(dir.path()), page(0).page.epochs());
    fs::remove_file(&path).unwrap();
    fs::create_dir_all(path.join("so that it has a length")).unwrap();
    assert_eq!(pages.page(START), None);
    assert_eq!((pages.newest_unpaged(epochs), pages.damaged_pages()), (Some(START + 71), 1));
    assert_eq!(reopen(&dir).page(epoch_of(VOLUME_PAGES)), Some(page(VOLUME_PAGES)));
}

#[test]
fn k7_an_archive_holds_no_missed_that_its_page_calls_signed() {
    let (dir, mut signed) = (TempDir::new().unwrap(), page(0));
    signed.page.undecided.push(START + 1);
    let open = || Archive::open(dir.path(), REACH, Schedule { period_ms: 5000, phase_ms: 0 });
    let (archive, missed) = (open().unwrap(), Some(Outcome::Missed));
    let misses = Vec::from_iter((START..START + 3).map(|epoch| (epoch, Outcome::Missed)));
    archive.record(&misses).unwrap();
    archive.record_page(&signed).unwrap();
    assert_eq!(archive.outcome(START + 2), None);
    archive.record(&misses).unwrap();
    for archive in [archive, open().unwrap()] {
        assert_eq!(archive.outcomes(START..=START + 2), [missed, missed, None]);
        assert_eq!(archive.newest_gap(START..=START + 2), Some(START + 2));
    }
}

#[test]
fn the_newest_page_is_written_again_if_the_disk_has_lost_it() {
    let (dir, pages) = holding([0]);
    fs::write(first_volume(dir.path()), "").unwrap();
    assert_eq!(pages.pages(START..=START), []);
    pages.record(&page(0)).unwrap();
    assert_eq!(pages.pages(START..=START), [page(0)]);
}

#[test]
fn an_archive_opens_though_a_file_of_outcomes_cannot_be_read() {
    let dir = TempDir::new().unwrap();
    fs::create_dir_all(dir.path().join("v2-0000000000.outcomes/so that it has a length")).unwrap();
    let archive = Archive::open(dir.path(), REACH, Schedule { period_ms: 5000, phase_ms: 0 });
    assert_eq!(archive.unwrap().newest(0..=Epoch::MAX), None);
}

const SECOND: Schedule = Schedule { period_ms: 1000, phase_ms: 0 };
const LAST: Epoch = START + 300 * 72 - 1;

/// Six hours of epochs long ago, signed before `dark`, of which it is to keep two.
fn limited(dark: Epoch, undecided: Option<Epoch>) -> (TempDir, Archive) {
    let dir = TempDir::new().unwrap();
    let archive = Archive::open(dir.path(), REACH, SECOND).unwrap();
    let reading = Outcome::Signed { level_mm: 1, signature: Signature::from_bytes(&[3; 64]) };
    for mut signed in (0..300).map(page) {
        let epochs = signed.page.epochs();
        signed.page.missed = epochs.clone().filter(|it| *it >= dark).collect();
        signed.page.undecided.extend(undecided.filter(|it| epochs.contains(it)));
        archive.record_page(&signed).unwrap();
    }
    let outcome = |epoch| (epoch, if epoch < dark { reading } else { Outcome::Missed });
    archive.record(&Vec::from_iter((START..=LAST).map(outcome))).unwrap();
    for entry in fs::read_dir(dir.path()).unwrap() {
        fs::File::open(entry.unwrap().path()).unwrap().set_modified(UNIX_EPOCH).unwrap();
    }
    assert_eq!(archive.prune(Epoch::MAX).unwrap(), 0, "it has no limit yet");
    archive.limit_history(Duration::from_secs(7200));
    (dir, archive)
}

#[test]
fn pruning_leaves_gaps_before_the_limit_that_can_be_filled() {
    let (dir, archive) = limited(Epoch::MAX, None);
    let reading = archive.outcome(START);
    assert_eq!(archive.prune(START + 100).unwrap(), 0, "nobody else holds them");
    assert!(archive.prune(Epoch::MAX).unwrap() > 0);
    assert_eq!((archive.outcome(START), archive.page(START)), (None, None));
    archive.record(&[(START, reading.unwrap())]).unwrap();
    archive.record_page(&page(0)).unwrap();
    assert!(!archive.can_prune().unwrap(), "a client may still be reading it");
    for archive in [archive, Archive::open(dir.path(), REACH, SECOND).unwrap()] {
        assert_eq!(archive.outcomes(START..=START + 1), [reading, None]);
        let kept = LAST - 7200..=LAST;
        assert_eq!((archive.newest_gap(kept.clone()), archive.newest_unpaged(kept)), (None, None));
        assert_eq!(archive.newest(START..=LAST - 7200 - 3584), Some(START));
        assert_eq!(archive.damage(), (0, 0));
    }
}

#[test]
fn pruning_keeps_a_reading_that_its_page_left_undecided() {
    let (_dir, archive) = limited(Epoch::MAX, Some(START));
    assert!(archive.prune(Epoch::MAX).unwrap() > 0);
    assert!(archive.outcome(START).is_some() && archive.page(START).is_some());
}

#[test]
fn pruning_keeps_the_last_readings_before_a_long_outage() {
    let (_dir, archive) = limited(START + 10, None);
    assert_eq!(archive.prune(Epoch::MAX).unwrap(), 0);
}

#[test]
fn a_limit_on_copying_deletes_nothing() {
    let (dir, _) = limited(Epoch::MAX, None);
    let archive = Archive::open(dir.path(), REACH, SECOND).unwrap();
    archive.limit_copying(Duration::from_secs(7200));
    assert_eq!(archive.first_kept(), LAST - 7200);
    assert_eq!(archive.prune(Epoch::MAX).unwrap(), 0);
}

#[test]
fn pages_that_share_a_sync_are_judged_as_if_they_came_one_by_one() {
    let (dir, pages) = holding([]);
    let mut rival = page(63);
    rival.page.missed.clear();
    let offered = [page(62), page(63), page(63), rival.clone(), page(64)];
    assert_eq!(pages.record_all(&offered).unwrap(), [[page(63), rival]]);
    for pages in [pages, reopen(&dir)] {
        assert_eq!(pages.pages(epoch_of(60)..=epoch_of(70)), [62, 63, 64].map(page));
    }
}
