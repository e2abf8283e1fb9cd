//! The store against torn, damaged, old and full disks.
#![allow(clippy::unwrap_used)]

mod rot;

use std::fs;
use std::path::{Path, PathBuf};

use basin_archive::{Conflict, Store, StoreError};
use basin_reading::{Epoch, Outcome, ReachId, Signature};
use tempfile::TempDir;

const REACH: ReachId = ReachId(7);
const SEGMENT_EPOCHS: u64 = 3584;
/// The first epoch of segment 100,000.
const START: Epoch = 100_000 * SEGMENT_EPOCHS;

fn signed(level_mm: i32) -> Outcome {
    Outcome::Signed { level_mm, signature: Signature::from_bytes(&[level_mm as u8 | 1; 64]) }
}

fn history(epochs: impl Iterator<Item = Epoch>) -> Vec<(Epoch, Outcome)> {
    epochs.map(|epoch| (epoch, signed((epoch - START) as i32))).collect()
}

fn fresh() -> (TempDir, Store) {
    let dir = TempDir::new().unwrap();
    let store = Store::open(dir.path(), REACH).unwrap();
    (dir, store)
}

fn first_segment(dir: &Path) -> PathBuf {
    dir.join("v2-0000100000.outcomes")
}

#[test]
fn outcomes_in_any_order_survive_a_restart() {
    let (dir, store) = fresh();
    let mut outcomes = history(START..START + 2 * SEGMENT_EPOCHS + 100);
    outcomes.last_mut().unwrap().1 = Outcome::Missed;
    outcomes.remove(5000);
    for batch in outcomes.rchunks(1000) {
        assert_eq!(store.record(batch).unwrap(), []);
    }
    for store in [store, Store::open(dir.path(), REACH).unwrap()] {
        let newest = outcomes.last().unwrap().0;
        assert!(outcomes.iter().all(|&(epoch, outcome)| store.outcome(epoch) == Some(outcome)));
        assert_eq!(store.outcomes(START..=newest).iter().flatten().count(), outcomes.len());
        assert_eq!(store.newest(0..=Epoch::MAX), Some(newest));
        assert_eq!(store.newest_signed(), Some(outcomes[outcomes.len() - 2]));
        assert_eq!(store.newest_gap(START..=newest), Some(START + 5000));
        assert_eq!(store.newest_gap(START..=START + 4999), None);
    }
}

#[test]
fn the_format_is_frozen() {
    let (dir, store) = fresh();
    store.record(&[(START + 8, signed(-2))]).unwrap();
    let file = fs::read(first_segment(dir.path())).unwrap();
    // The checksum is zlib's CRC-32, worked out in Python.
    let slot = format!("01feffffff{}a9448030", "ff".repeat(64));
    assert_eq!((file.len(), hex::encode(&file[512 + 73..][..73])), (256 * 1024, slot));
}

#[test]
fn an_outcome_is_final_unless_a_reading_disproves_a_miss() {
    let (dir, store) = fresh();
    store.record(&[(1, signed(10)), (2, Outcome::Missed)]).unwrap();
    let resigned = Outcome::Signed { level_mm: 10, signature: Signature::from_bytes(&[9; 64]) };
    let offers = [(1, resigned), (1, signed(11)), (1, Outcome::Missed), (2, signed(20))];
    let conflicts = [
        Conflict { epoch: 1, kept: signed(10), dropped: signed(11) },
        Conflict { epoch: 1, kept: signed(10), dropped: Outcome::Missed },
        Conflict { epoch: 2, kept: signed(20), dropped: Outcome::Missed },
    ];
    assert_eq!(store.record(&offers).unwrap(), conflicts);
    for store in [store, Store::open(dir.path(), REACH).unwrap()] {
        assert_eq!([1, 2].map(|epoch| store.outcome(epoch)), [Some(signed(10)), Some(signed(20))]);
    }
}

#[test]
fn a_write_torn_at_any_byte_loses_only_itself() {
    let (dir, store) = fresh();
    let (path, neighbours) = (first_segment(dir.path()), history([START, START + 2].into_iter()));
    store.record(&neighbours).unwrap();
    let before = fs::read(&path).unwrap();
    store.record(&[(START + 1, signed(99))]).unwrap();
    let after = fs::read(&path).unwrap();
    for tear in 0..3 * 73 {
        let torn = [&after[..tear], &before[tear..]].concat();
        fs::write(&path, &torn).unwrap();
        let store = Store::open(dir.path(), REACH).unwrap();
        let middle = (torn == after).then(|| signed(99));
        assert_eq!(store.outcomes(START..=START + 2), [Some(signed(0)), middle, Some(signed(2))]);
    }
}

#[test]
fn any_flipped_bit_reads_as_absent() {
    let (dir, store) = fresh();
    store.record(&history(START..START + 1)).unwrap();
    let path = first_segment(dir.path());
    let sound = fs::read(&path).unwrap()[..73].to_vec();
    for bit in 0..73 * 8 {
        let mut slot = sound.clone();
        slot[bit / 8] ^= 1 << (bit % 8);
        fs::write(&path, slot).unwrap();
        assert_eq!(Store::open(dir.path(), REACH).unwrap().outcome(START), None);
    }
    fs::write(&path, sound).unwrap();
    assert_eq!(Store::open(dir.path(), REACH).unwrap().outcome(START), Some(signed(0)));
    assert_eq!(Store::open(dir.path(), ReachId(8)).unwrap().outcome(START), None);
}

#[test]
fn damage_to_old_history_becomes_a_gap_that_can_be_filled() {
    let (dir, store) = fresh();
    let all = START..=START + 10 * SEGMENT_EPOCHS;
    store.record(&history(all.clone())).unwrap();
    let path = first_segment(dir.path());
    rot::after(&path, 512);

    let store = Store::open(dir.path(), REACH).unwrap();
    assert_eq!(store.outcome(START + 6), Some(signed(6)));
    assert_eq!(store.outcome(START + 7), None);
    assert_eq!(store.newest_gap(all.clone()), Some(START + 7));
    store.scrub(START);
    assert_eq!(store.newest_gap(all.clone()), Some(START + SEGMENT_EPOCHS - 1));
    assert_eq!(store.damaged_slots(), SEGMENT_EPOCHS - 7);

    store.record(&history(START..START + SEGMENT_EPOCHS)).unwrap();
    assert_eq!((store.newest_gap(all), store.outcome(START + 7)), (None, Some(signed(7))));
}

#[test]
fn a_lost_segment_is_a_gap_and_a_damaged_summary_costs_nothing() {
    let (dir, store) = fresh();
    let all = START..=START + 10 * SEGMENT_EPOCHS;
    store.record(&history(all.clone())).unwrap();
    fs::remove_file(first_segment(dir.path())).unwrap();
    for _ in ["with the summary", "without it"] {
        let store = Store::open(dir.path(), REACH).unwrap();
        assert_eq!(store.newest_gap(all.clone()), Some(START + SEGMENT_EPOCHS - 1));
        fs::write(dir.path().join("v2-full-segments"), [0xff; 20]).unwrap();
    }
}

#[test]
fn a_newer_format_is_refused_by_name() {
    let (dir, _store) = fresh();
    fs::write(dir.path().join("v3-0000000001.outcomes"), "").unwrap();
    let error = Store::open(dir.path(), REACH).err().unwrap();
    assert!(matches!(error, StoreError::UnknownFormat(_)) && error.to_string().contains("v3-"));
}

#[cfg(target_os = "linux")]
#[test]
fn a_full_disk_is_an_error_and_nothing_unsaved_is_served() {
    let (dir, store) = fresh();
    store.record(&[(START - 1, signed(1))]).unwrap();
    std::os::unix::fs::symlink("/dev/full", first_segment(dir.path())).unwrap();
    let error = store.record(&[(START, signed(2))]).unwrap_err().to_string();
    assert!(error.contains("v2-0000100000.outcomes: No space left"), "{error}");
    assert_eq!(store.outcomes(START - 1..=START), [Some(signed(1)), None]);
}

/// A link to itself stands in for a bad sector, which a test cannot make.
#[test]
fn what_cannot_be_read_becomes_a_gap_that_will_be_fetched_again() {
    let (dir, store) = fresh();
    store.record(&history(START..START + 3)).unwrap();
    let path = first_segment(dir.path());
    fs::remove_file(&path).unwrap();
    std::os::unix::fs::symlink(&path, &path).unwrap();
    assert_eq!(store.outcomes(START..=START + 2), [None; 3]);
    assert_eq!((store.newest_gap(START..=START + 2), store.damaged_slots()), (Some(START + 2), 3));
    assert_eq!(store.damage(), (3, START + 3));
}
