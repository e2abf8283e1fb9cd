//! A witness's reaches on their two shared logs (D5).

use std::os::unix::fs::FileExt;
use std::thread;

use basin_protocol::statement::encode;
use tempfile::{TempDir, tempdir};

use super::super::journal::PADDING;
use super::super::state::MAX_SECTION_BYTES;
use super::*;

/// What a start finds of a reach: its values, and the copy of its mark.
type Found = (BTreeMap<String, Vec<u8>>, Option<Vec<u8>>);
type Files = BTreeMap<PathBuf, Vec<u8>>;

/// One process. To drop it is to kill it.
struct Witness {
    home: PathBuf,
    logs: [SharedLog; 2],
}

impl Witness {
    fn start(home: &Path) -> Self {
        fs::create_dir_all(home.join("data")).unwrap();
        let marks = SharedLog::beside(&home.join("identity.key"));
        Self { home: home.into(), logs: [SharedLog::in_dir(&home.join("data")), marks] }
    }

    fn open(&self, reach: u16) -> (Store, Found) {
        let (reach, [values, marks]) = (ReachId(reach), &self.logs);
        let dir = self.home.join(format!("data/{reach}/state"));
        let (mut store, mut saved) = Store::open_sharing(&dir, values, reach).unwrap();
        let pin = self.home.join(format!("identity.{reach}.pem"));
        let mark = store.pin_copies((marks, reach), &pin, &mut saved).unwrap();
        (store, (saved.into_iter().map(|(label, it)| (label.0, it.to_vec())).collect(), mark))
    }
}

fn find(home: &Path, reach: u16) -> Found {
    Witness::start(home).open(reach).1
}

/// A lock takes the last one's place, and the mark names it.
fn lock(store: &mut Store, round: u8, bytes: usize) {
    store.put(&label(&format!("lock-epochs-{round}")), &vec![round; bytes]).unwrap();
    store.erase(&label(&format!("lock-epochs-{}", round.wrapping_sub(1)))).unwrap();
    store.put(&label(Label::MARK), &[round]).unwrap();
    store.sync_mark_next();
    store.sync().unwrap();
}

fn files(dir: &Path) -> Files {
    let below = |path: PathBuf| match path.is_dir() {
        true => files(&path),
        false => [(path.clone(), fs::read(path).unwrap())].into(),
    };
    fs::read_dir(dir).unwrap().flat_map(|it| below(it.unwrap().path())).collect()
}

fn copy(files: &Files, from: &Path) -> TempDir {
    let to = tempdir().unwrap();
    for (path, contents) in files {
        let path = to.path().join(path.strip_prefix(from).unwrap());
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, contents).unwrap();
    }
    to
}

/// The disk whose files are as `after`, in order, up to one that is torn at a byte, in either direction.
fn torn(before: &Files, after: &Files, step: usize) -> Vec<Files> {
    let mut changed = Vec::from_iter(after.keys().filter(|it| before.get(*it) != after.get(*it)));
    changed.sort_by_key(|it| !it.to_string_lossy().contains("/data/"));
    let (mut disk, mut disks) = (before.clone(), Vec::new());
    for path in changed {
        let (new, mut old) = (&after[path], before[path].clone());
        old.resize(new.len(), 0);
        // A log of marks grows by a sync of its own, and the power may fail before or after that.
        if path.to_string_lossy().contains(".marks-") && old.len() > before[path].len() {
            disk.insert(path.clone(), old.clone());
            disks.push(disk.clone());
            old[28..].fill(PADDING);
        }
        let differing = Vec::from_iter((0..new.len()).filter(|at| old[*at] != new[*at]));
        // A sector is written whole, so a file's header is never torn.
        let cuts = differing.iter().filter(|at| **at >= 512 || differing[0] >= 28);
        for &cut in cuts.step_by(step) {
            for (head, tail) in [(new, &old), (&old, new)] {
                disk.insert(path.clone(), [&head[..cut], &tail[cut..]].concat());
                disks.push(disk.clone());
            }
        }
        disk.insert(path.clone(), new.clone());
        disks.push(disk.clone());
    }
    disks
}

/// Cuts the power throughout each of these locks of reach 1, beside a reach that has saved one.
fn cut_throughout(sizes: &[usize], step: usize) {
    let home = tempdir().unwrap();
    let witness = Witness::start(home.path());
    let [mut first, mut second] = [1, 2].map(|it| witness.open(it).0);
    lock(&mut second, 77, 10);
    lock(&mut first, 0, 10);
    for (round, bytes) in (1..).zip(sizes) {
        let before = files(home.path());
        lock(&mut first, round, *bytes);
        let disks = torn(&before, &files(home.path()), step);
        for (at, disk) in disks.iter().enumerate() {
            let crashed = copy(disk, home.path());
            let restarted = Witness::start(crashed.path());
            let ((values, copy), other) = (restarted.open(1).1, restarted.open(2).1);
            let (own, copy) = (values["mark"][0], copy.expect("the mark is lost")[0]);
            assert!(round - 1 <= copy && copy <= own, "round {round}: marks {own} and {copy}");
            assert!(values.contains_key(&format!("lock-epochs-{own}")));
            assert!(at + 1 < disks.len() || copy == round);
            assert_eq!((&other.0["lock-epochs-77"], other.1), (&vec![77; 10], Some(vec![77])));
        }
    }
}

#[test]
fn d5_a_power_cut_at_any_byte_of_a_commit_loses_nothing_that_was_synced() {
    cut_throughout(&[3], 1);
}

#[test]
fn d5_nor_does_a_power_cut_in_a_fold_or_a_change_of_files() {
    // The logs change files at every few of these, and the larger ones are folded.
    let (small, large) = (MAX_SECTION_BYTES * 3 / 4, MAX_SECTION_BYTES + 1);
    cut_throughout(&[small, small, large, small, small, small, small, large, small], 4999);
}

#[test]
fn d5_reaches_that_commit_at_once_get_back_their_own_values_after_a_kill() {
    let home = tempdir().unwrap();
    let witness = Witness::start(home.path());
    thread::scope(|scope| {
        for reach in 1..=12 {
            let (mut store, _) = witness.open(reach);
            scope.spawn(move || {
                store.put(&label("roster"), &vec![1; 4000 * usize::from(reach)]).unwrap();
                (0..40).for_each(|round| lock(&mut store, round, 100 * usize::from(reach)));
                store.erase(&label("roster")).unwrap();
                lock(&mut store, 40, reach.into());
            });
        }
    });
    drop(witness);
    for reach in 1..=12 {
        let (mut values, mark) = find(home.path(), reach);
        // The copy of a lock outlasts it.
        values.remove("lock-epochs-39");
        let own = [("lock-epochs-40".into(), vec![40; reach.into()]), ("mark".into(), vec![40])];
        assert_eq!((values, mark), (own.into(), Some(vec![40])));
    }
}

#[test]
fn d5_an_epoch_changes_only_the_shared_logs_and_a_start_changes_no_other_file() {
    let home = tempdir().unwrap();
    let own_files = || {
        let is_own = |path: &PathBuf| path.to_string_lossy().contains("r01");
        Files::from_iter(files(home.path()).into_iter().filter(|it| is_own(&it.0)))
    };
    let (mut store, _) = Witness::start(home.path()).open(1);
    (0..2).for_each(|round| lock(&mut store, round, 1500));
    let before = own_files();
    (2..200).for_each(|round| lock(&mut store, round, 1500));
    drop(store);
    assert_eq!(find(home.path(), 1).1, Some(vec![199]));
    assert!(own_files() == before);
}

#[test]
fn c5_an_emptied_or_older_data_directory_meets_the_newest_mark_and_lock() {
    for part in ["data", "data/r01", "data/shared-0.log"] {
        for is_put_back in [false, true] {
            let home = tempdir().unwrap();
            let (mut store, _) = Witness::start(home.path()).open(1);
            lock(&mut store, 1, 10);
            let old = files(home.path());
            lock(&mut store, 2, MAX_SECTION_BYTES + 1);
            lock(&mut store, 3, 10);
            let is_hit = |path: &PathBuf| path.starts_with(home.path().join(part));
            let mut disk = files(home.path());
            disk.retain(|path, _| !is_hit(path));
            disk.extend(old.into_iter().filter(|it| is_put_back && is_hit(&it.0)));
            let (values, copy) = find(copy(&disk, home.path()).path(), 1);
            assert_eq!((copy, &values["lock-epochs-3"]), (Some(vec![3]), &vec![3; 10]));
            assert_ne!(values.get("mark"), Some(&vec![3]), "{part} looks as if it were whole");
        }
    }
}

#[test]
fn c5_no_lost_or_damaged_file_brings_back_an_older_mark() {
    let home = tempdir().unwrap();
    let witness = Witness::start(home.path());
    let [mut first, mut second] = [1, 2].map(|it| witness.open(it).0);
    lock(&mut first, 1, 20);
    (0..6).for_each(|round| lock(&mut second, round, 24_000));
    lock(&mut first, 0xAB, 20);
    lock(&mut second, 6, 20);
    let (sound, [a, b]) = (files(home.path()), [0, 1].map(|it| format!("identity.marks-1.{it}")));
    let find_in = |name| sound[&home.path().join(name)].windows(20).position(|it| it == [0xAB; 20]);
    let (older, newer) = if find_in(&a).is_some() { (&b, &a) } else { (&a, &b) };
    let record = find_in(newer);
    let after = |name: &str, damaged_at: Option<usize>| {
        let disk = copy(&sound, home.path());
        let path = disk.path().join(name);
        match damaged_at {
            Some(at) => File::options().write(true).open(path)?.write_all_at(b"rot", at as u64)?,
            None => fs::remove_file(path)?,
        }
        let [first, second] = [(); 2].map(|()| find(disk.path(), 1).1);
        assert_eq!(first, second, "the second start differs");
        std::io::Result::Ok(first)
    };
    assert_eq!(after(older, Some(100)).unwrap(), Some(vec![0xAB]));
    for (name, at) in [(newer, Some(record.unwrap())), (newer, Some(9)), (newer, None)] {
        assert_eq!(after(name, at).unwrap(), None, "{name} at {at:?}");
    }
    assert_eq!(after("identity.r01.mark", None).unwrap(), None);
}

#[test]
fn c5_a_mark_follows_its_reach_to_another_process_of_the_same_identity_and_back() {
    let home = tempdir().unwrap();
    let [first, second] = [(); 2].map(|()| Witness {
        logs: [
            SharedLog::in_dir(home.path()),
            SharedLog::beside(&home.path().join("identity.key")),
        ],
        home: home.path().into(),
    });
    let second = Witness { logs: [first.logs[0].clone(), second.logs[1].clone()], ..second };
    for (round, witness) in (1..).zip([&first, &second, &first]) {
        let (mut store, (_, mark)) = witness.open(1);
        assert_eq!(mark, (round > 1).then(|| vec![round - 1]));
        lock(&mut store, round, 10);
        let read = MarkReader::default().read(ReachId(1), &home.path().join("identity.r01.pem"));
        assert_eq!(read.unwrap(), Some(vec![round]));
    }
    assert!(home.path().join("identity.marks-2.0").exists());
}

#[test]
fn c5_the_mark_and_locks_of_format_9_go_into_the_log() {
    let home = tempdir().unwrap();
    let mut file = MarkFile::at(&home.path().join("identity.r01.mark"));
    file.unwritten = Some(vec![9]);
    file.write();
    let locks = encode(&BTreeMap::from([("lock-epochs-9", vec![9_u8])]));
    let [length, crc] = [locks.len() as u32, crc32fast::hash(&locks)].map(u32::to_le_bytes);
    let path = home.path().join("identity.r01.locks");
    fs::write(&path, [&length, &locks[..], &crc].concat()).unwrap();
    for _start in 0..2 {
        assert_eq!(
            find(home.path(), 1),
            ([("lock-epochs-9".into(), vec![9])].into(), Some(vec![9]))
        );
        fs::remove_dir_all(home.path().join("data")).unwrap();
    }
    assert!(!path.exists());
}

#[test]
fn d5_a_stopped_witness_leaves_each_reachs_directory_whole_by_itself() {
    let home = tempdir().unwrap();
    let (mut store, _) = Witness::start(home.path()).open(1);
    lock(&mut store, 1, 1);
    store.close().unwrap();
    let expected = [("lock-epochs-1".into(), vec![1]), ("mark".into(), vec![1])];
    assert_eq!(reopen(&home.path().join("data/r01/state")), expected.into());
}

#[test]
fn d5_a_failed_write_to_the_log_stops_every_reach_until_it_is_opened_anew() {
    let home = tempdir().unwrap();
    let witness = Witness::start(home.path());
    let [mut first, mut second] = [1, 2].map(|it| witness.open(it).0);
    lock(&mut second, 1, 10);
    witness.logs[0].fail_from_now_on();
    let save = |store: &mut Store| store.put(&label("permit"), b"p").and_then(|()| store.sync());
    assert!(format!("{:#}", save(&mut first).unwrap_err()).contains("shared-*.log"));
    save(&mut witness.open(1).0).unwrap();
    assert!(
        save(&mut second).is_err(),
        "its earlier commits may not be in the log that is open now"
    );
    let (values, _) = witness.open(2).1;
    assert_eq!(Vec::from_iter(values.keys()), ["lock-epochs-1", "mark"]);
}

#[test]
fn d5_a_log_that_is_deleted_under_a_running_witness_confirms_nothing_more() {
    let home = tempdir().unwrap();
    let witness = Witness::start(home.path());
    let (mut store, _) = witness.open(1);
    lock(&mut store, 1, 10);
    fs::remove_dir_all(home.path().join("data")).unwrap();
    store.put(&label("permit"), b"p").unwrap();
    assert!(store.sync().is_err());
    lock(&mut witness.open(1).0, 2, 10);
    drop((store, witness));
    assert_eq!(find(home.path(), 1).0["mark"], [2]);
}

#[test]
fn c5_nor_does_a_log_of_marks_whose_end_is_unreadable_or_cut_off() {
    // The larger locks take the log into its other file.
    for first_bytes in [20, 24_000] {
        let home = tempdir().unwrap();
        let (mut store, _) = Witness::start(home.path()).open(1);
        (0..6).for_each(|round| lock(&mut store, round, first_bytes));
        (6..18).for_each(|round| lock(&mut store, round, 1000));
        let sound = files(home.path());
        let end_of = |path: &PathBuf| sound[path].windows(1000).position(|it| it == [17; 1000]);
        let paths = [0, 1].map(|it| home.path().join(format!("identity.marks-1.{it}")));
        let (path, end) = paths.iter().find_map(|it| Some((it, end_of(it)?))).unwrap();
        let block = end - end % 4096;
        let mut unreadable = sound[path].clone();
        unreadable.resize(unreadable.len().max(block + 8192), 0);
        unreadable[block..block + 8192].fill(b'\n');
        let mut zeroed = unreadable.clone();
        zeroed[block..block + 8192].fill(0);
        for damaged in [unreadable, zeroed, sound[path][..block - 4096].into()] {
            let mut disk = sound.clone();
            disk.insert(path.clone(), damaged);
            let disk = copy(&disk, home.path());
            assert_eq!([(); 2].map(|()| find(disk.path(), 1).1), [None, None]);
        }
        assert_eq!(find(copy(&sound, home.path()).path(), 1).1, Some(vec![17]));
    }
}

#[test]
fn c5_a_lock_whose_copy_cannot_be_written_stops_the_reach() {
    let home = tempdir().unwrap();
    let witness = Witness::start(home.path());
    let (mut store, _) = witness.open(1);
    lock(&mut store, 1, 10);
    witness.logs[1].fail_from_now_on();
    store.put(&label("lock-epochs-2"), b"lock").unwrap();
    assert!(format!("{:#}", store.sync().unwrap_err()).contains("identity.marks-*"));
    assert_eq!(witness.open(1).1.1, Some(vec![1]));
}

/// The drive has confirmed the second lock, and then gives the old bytes back. A power cut before that sync
/// would leave the same log. No mark at all would be safe, since the witness would then ask the others.
#[test]
#[should_panic(expected = "an older mark is back")]
fn known_issue_a_drive_that_drops_a_synced_mark_brings_back_no_older_one() {
    let home = tempdir().unwrap();
    let (mut store, _) = Witness::start(home.path()).open(1);
    lock(&mut store, 1, 10);
    let mut dropped = files(home.path());
    lock(&mut store, 2, 10);
    let is_data = |path: &PathBuf| path.starts_with(home.path().join("data"));
    dropped.retain(|path, _| !is_data(path));
    let mut beside_its_data = files(home.path());
    beside_its_data.extend(dropped.clone());
    assert_eq!(find(copy(&beside_its_data, home.path()).path(), 1).0["mark"], [2]);
    let (_, mark) = find(copy(&dropped, home.path()).path(), 1);
    assert_ne!(mark, Some(vec![1]), "an older mark is back");
}
