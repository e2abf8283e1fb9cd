mod reports;
mod sharing;

use std::fs::{self, File};
use std::io::Read;
use std::ops::Range;
use std::os::unix::fs::{MetadataExt, PermissionsExt};

use super::journal::FILE_BYTES;
use super::state::FILE_NAMES;
use super::*;

fn label(name: &str) -> Label {
    Label(name.into())
}

fn permit(epoch: u8) -> (Label, Vec<u8>) {
    (label(&format!("permit-{epoch}")), vec![epoch; 2500])
}

fn reopen(dir: &Path) -> BTreeMap<String, Vec<u8>> {
    let saved = Store::open(dir).unwrap().1;
    saved.into_iter().map(|(label, value)| (label.0, value.to_vec())).collect()
}

fn logs(dir: &Path) -> [Vec<u8>; 2] {
    FILE_NAMES.map(|name| fs::read(dir.join(name)).unwrap())
}

fn restore(dir: &Path, logs: &[Vec<u8>; 2]) {
    for (name, contents) in FILE_NAMES.iter().zip(logs) {
        fs::write(dir.join(name), contents).unwrap();
    }
}

#[test]
fn a_permit_an_epoch_never_grows_the_files_and_leaves_only_the_live_values() {
    let dir = tempfile::tempdir().unwrap();
    let (mut store, _) = Store::open(dir.path()).unwrap();
    store.put(&label("roster"), b"thirty").unwrap();
    for epoch in 0..200 {
        let (name, value) = permit(epoch);
        store.put(&name, &value).unwrap();
        store.sync().unwrap();
        let before = logs(dir.path());
        store.erase(&name).unwrap();
        store.sync().unwrap();
        assert!(logs(dir.path()) == before, "an erasure has had a commit of its own");
    }
    store.close().unwrap();
    assert_eq!(logs(dir.path()).map(|log| log.len()), [FILE_BYTES; 2]);
    for _ in 0..3 {
        assert_eq!(reopen(dir.path()), [("roster".into(), b"thirty".into())].into());
    }
}

#[test]
fn a_write_torn_anywhere_loses_nothing_that_was_synced() {
    let (dir, crashed) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let (mut store, _) = Store::open(dir.path()).unwrap();
    store.put(&label("roster"), &[1; 5000]).unwrap();
    store.put(&label("term"), &[0; 40_000]).unwrap();
    store.sync().unwrap();
    // Values this large change files at every second write.
    for term in 1..6 {
        let before = logs(dir.path());
        store.put(&label("term"), &[term; 40_000]).unwrap();
        store.sync().unwrap();
        let after = logs(dir.path());
        for cut in [10, 30, 3000].into_iter().chain((0..FILE_BYTES).step_by(30_011)) {
            for (head, tail) in [(&after, &before), (&before, &after)] {
                let torn = [0, 1].map(|side| [&head[side][..cut], &tail[side][cut..]].concat());
                restore(crashed.path(), &torn);
                let saved = reopen(crashed.path());
                assert_eq!(saved["roster"], [1; 5000]);
                assert!(saved["term"] == [term; 40_000] || saved["term"] == [term - 1; 40_000]);
            }
        }
    }
}

#[test]
fn a_flipped_bit_loses_only_its_own_record() {
    let dir = tempfile::tempdir().unwrap();
    let (mut store, _) = Store::open(dir.path()).unwrap();
    for (name, value) in [1, 2, 3].map(permit) {
        store.put(&name, &value).unwrap();
        store.sync().unwrap();
    }
    let mut damaged = logs(dir.path());
    let second = damaged[0].windows(100).position(|it| it == [2; 100]).unwrap();
    damaged[0][second + 400] ^= 1;
    restore(dir.path(), &damaged);
    let survivors = [1, 3].map(permit).map(|(name, value)| (name.0, value));
    assert_eq!(reopen(dir.path()), survivors.into());
}

#[test]
fn a_later_format_is_refused_and_left_alone() {
    let dir = tempfile::tempdir().unwrap();
    Store::open(dir.path()).unwrap();
    let mut later = logs(dir.path());
    later[0][8] = 3;
    let crc = crc32fast::hash(&later[0][..24]);
    later[0][24..28].copy_from_slice(&crc.to_le_bytes());
    restore(dir.path(), &later);
    let error = format!("{:#}", Store::open(dir.path()).err().unwrap());
    assert!(error.contains("version 3"), "{error}");
    assert_eq!(logs(dir.path()), later);
}

#[test]
fn a_secret_is_private_and_its_blocks_are_wiped() {
    let dir = tempfile::tempdir().unwrap();
    let (mut store, _) = Store::open(dir.path()).unwrap();
    let (share, path) = (label("secret-share"), dir.path().join("secret-share"));
    store.put(&share, b"first share").unwrap();
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);

    let first = File::open(&path).unwrap();
    store.put(&share, b"second share").unwrap();
    assert_eq!(reopen(dir.path())["secret-share"], b"second share");
    let second = File::open(&path).unwrap();
    store.erase(&share).unwrap();
    assert!(reopen(dir.path()).is_empty());
    for mut file in [first, second] {
        let mut contents = Vec::new();
        file.read_to_end(&mut contents).unwrap();
        assert!(!contents.is_empty() && contents.iter().all(|byte| *byte == 0));
    }
}

#[test]
fn a_damaged_or_half_written_secret_is_not_handed_over() {
    let dir = tempfile::tempdir().unwrap();
    let (mut store, _) = Store::open(dir.path()).unwrap();
    store.put(&label("secret-share"), b"share").unwrap();
    let (path, draft) = (dir.path().join("secret-share"), dir.path().join("secret-share.draft"));
    let mut contents = fs::read(&path).unwrap();
    fs::write(&draft, &contents).unwrap();
    contents[13] ^= 1;
    fs::write(&path, contents).unwrap();
    assert!(reopen(dir.path()).is_empty());
    assert!(!path.exists() && !draft.exists());
    assert!(store.put(&label("secret-../x"), b"share").is_err());
}

#[test]
fn c5_a_mark_that_cannot_be_copied_stops_only_a_vote_and_is_copied_once_it_can_be() {
    let dir = tempfile::tempdir().unwrap();
    let (data, path) = (dir.path().join("data"), dir.path().join("identity.r01.mark"));
    // Every write there finds the disk full.
    std::os::unix::fs::symlink("/dev/full", dir.path().join("full")).unwrap();
    let (mut store, _) = Store::open(&data).unwrap();
    store.pin_mark(&path).unwrap();
    fs::rename(dir.path().join("full"), &path).unwrap();
    store.put(&label(Label::MARK), b"first").unwrap();
    store.put(&label("secret-share"), b"share").unwrap();
    store.put(&label(Label::MARK), b"second").unwrap();
    store.sync().unwrap();
    assert!(store.warning().unwrap().to_string().contains("identity.r01.mark"));
    store.put(&label(Label::MARK), b"with a lock").unwrap();
    store.sync_mark_next();
    assert!(store.sync().unwrap_err().to_string().contains("identity.r01.mark"));

    fs::remove_file(&path).unwrap();
    store.put(&label(Label::MARK), b"third").unwrap();
    store.sync().unwrap();
    assert_eq!((store.warning(), MarkFile::read(&path).unwrap()), (None, Some(b"third".to_vec())));
    drop(store);
    assert_eq!(reopen(&data)["secret-share"], b"share");
}

#[test]
fn c5_the_copy_of_the_mark_is_never_ahead_of_the_store_and_damage_makes_it_none() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("identity.r01.mark");
    let (mut store, _) = Store::open(&dir.path().join("data")).unwrap();
    assert_eq!(store.pin_mark(&path).unwrap(), None);
    let mut durable = None;
    for mark in [&b"the first"[..], b"shorter"] {
        store.put(&label(Label::MARK), mark).unwrap();
        assert_eq!(MarkFile::read(&path).unwrap(), durable);
        store.sync().unwrap();
        durable = Some(mark.to_vec());
        assert_eq!(MarkFile::read(&path).unwrap(), durable);
    }
    let mut bytes = fs::read(&path).unwrap();
    bytes[1] ^= 1;
    fs::write(&path, bytes).unwrap();
    assert_eq!(MarkFile::read(&path).unwrap(), None);
}

#[test]
fn c5_the_first_copy_of_the_mark_is_synced_unasked() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("identity.r01.mark");
    // Every write there succeeds and every sync fails, which shows that it was tried.
    std::os::unix::fs::symlink("/dev/null", &path).unwrap();
    let (mut store, _) = Store::open(&dir.path().join("data")).unwrap();
    store.pin_mark(&path).unwrap();
    store.put(&label(Label::MARK), b"mark").unwrap();
    store.sync().unwrap();
    assert!(store.warning().is_some());
}

#[test]
fn c5_a_sync_takes_in_the_copy_of_the_mark_when_the_machine_has_asked_for_that() {
    let dir = tempfile::tempdir().unwrap();
    let (mut store, _) = Store::open(&dir.path().join("data")).unwrap();
    store.pin_mark(&dir.path().join("identity.r01.mark")).unwrap();
    // Every write there succeeds and every sync fails, which shows that it was tried.
    store.mark.as_mut().unwrap().file = File::create("/dev/null").ok();
    let is_tried = [false, true].map(|is_asked| {
        store.put(&label(Label::MARK), b"mark").unwrap();
        if is_asked {
            store.sync_mark_next();
        }
        assert_eq!(store.sync().is_err(), is_asked);
        assert!(!store.must_sync_mark);
        store.warning().is_some()
    });
    assert_eq!(is_tried, [false, true]);
}

/// The first that it opens gives it a mark, which is lost from then on unless it `has_its_mark`.
fn open_witness(home: &Path, data: &str, has_its_mark: bool) -> (Store, Saved) {
    let (mut store, mut saved) = Store::open(&home.join(data)).unwrap();
    let (keys, mark) = (home.join("keys"), home.join("keys/identity.r01.mark"));
    if fs::create_dir(&keys).is_ok() {
        let mut file = MarkFile::at(&mark);
        file.unwritten = Some(blank());
        file.write();
    }
    if !has_its_mark {
        fs::remove_file(mark).ok();
    }
    let log = SharedLog::beside(&keys.join("identity.key"));
    store.pin_copies((&log, ReachId(1)), &keys.join("identity.r01.pem"), &mut saved).unwrap();
    (store, saved)
}

#[test]
fn k5_an_emptied_store_gets_back_its_parts_and_an_erasure_wipes_both_copies() {
    let dir = tempfile::tempdir().unwrap();
    let (keys, (mut store, _)) = (dir.path().join("keys"), open_witness(dir.path(), "first", true));
    change_parts(&mut store, 10..14, 0..0);
    change_parts(&mut store, 0..0, 10..12);
    assert!((10..14).all(|number| holds_bytes_of(&keys, number) == (number >= 12)));
    assert_eq!(fs::metadata(keys.join("identity.r01.parts")).unwrap().mode() & 0o777, 0o600);
    let expected = Saved::from_iter((12..14).map(part).map(|(name, it)| (name, it.into())));
    assert_eq!(open_witness(dir.path(), "emptied", true).1, expected);
    let (mut departed, saved) = open_witness(dir.path(), "departed", false);
    saved.keys().filter(|it| it.is_secret()).for_each(|it| departed.erase(it).unwrap());
    departed.sync().unwrap();
    assert!((10..14).all(|number| !holds_bytes_of(&keys, number)));
    assert!(open_witness(dir.path(), "later", false).1.is_empty());
}

#[test]
fn k5_a_witness_that_has_lost_its_mark_too_keeps_its_parts_and_gets_no_mark() {
    let dir = tempfile::tempdir().unwrap();
    change_parts(&mut open_witness(dir.path(), "first", true).0, 10..11, 0..0);
    let (keys, (name, value)) = (dir.path().join("keys"), part(10));
    let expected = Saved::from([(name, value.into()), (label(Label::MARK), blank().into())]);
    for _start in 0..2 {
        assert_eq!(open_witness(dir.path(), "emptied", false).1, expected);
        assert!(Store::open(&dir.path().join("emptied")).unwrap().1.is_empty());
    }
    change_parts(&mut open_witness(dir.path(), "emptied", false).0, 0..0, 10..11);
    assert!(!holds_bytes_of(&keys, 10));
}

#[test]
fn an_emptied_store_gets_back_its_live_locks_and_the_last_of_each_line() {
    let dir = tempfile::tempdir().unwrap();
    let open = |data: &str, has_its_mark| {
        let (store, saved) = open_witness(dir.path(), data, has_its_mark);
        (store, Vec::from_iter(saved.into_keys().map(|it| it.0)))
    };
    let (mut store, _) = open("first", true);
    for name in
        ["lock-log-a", "lock-epochs-b", "lock-epochs-live", "lock-epochs-z", "term", "secret-key-1"]
    {
        store.put(&Label(name.into()), b"value").unwrap();
        if name.starts_with("lock") && !name.ends_with("live") {
            store.erase(&Label(name.into())).unwrap();
        }
        store.sync().unwrap();
    }
    assert_eq!(open("emptied", true).1, ["lock-epochs-live", "lock-epochs-z", "lock-log-a"]);
    assert_eq!(open("reinstalled", false).1, [""; 0]);
}

fn part(number: u8) -> (Label, Vec<u8>) {
    (label(&format!("{PART_PREFIX}{number}")), vec![number; 200 + 300 * usize::from(number % 4)])
}

fn holds_bytes_of(dir: &Path, number: u8) -> bool {
    let mut files = fs::read_dir(dir).unwrap().map(|it| fs::read(it.unwrap().path()).unwrap());
    files.any(|bytes| bytes.windows(16).any(|it| it == [number; 16]))
}

fn change_parts(store: &mut Store, put: Range<u8>, erased: Range<u8>) {
    put.map(part).for_each(|(name, value)| store.put(&name, &value).unwrap());
    erased.map(part).for_each(|(name, _)| store.erase(&name).unwrap());
    store.sync().unwrap();
}

#[test]
fn k6_an_erased_part_leaves_no_byte_behind_and_its_room_is_used_again() {
    let dir = tempfile::tempdir().unwrap();
    let (mut store, _) = Store::open(dir.path()).unwrap();
    let table = || fs::metadata(dir.path().join(parts::FILE_NAME)).unwrap();
    let lengths = [40, 60, 80, 100].map(|first| {
        change_parts(&mut store, first..first + 20, first - 20..first);
        (table().ino(), table().len())
    });
    assert_eq!(lengths[1..], [lengths[1]; 3]);
    assert_eq!(table().permissions().mode() & 0o777, 0o600);
    assert!((40..120).all(|number| holds_bytes_of(dir.path(), number) == (number >= 100)));
    assert_eq!(reopen(dir.path()), (100..120).map(part).map(|(name, it)| (name.0, it)).collect());
}

#[test]
fn k6_a_torn_change_of_parts_loses_no_other_and_a_start_wipes_what_is_left() {
    let (dir, crashed) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let (mut store, _) = Store::open(dir.path()).unwrap();
    let [mut before, after] = [(10..18, 0..0), (18..22, 12..16)].map(|(put, erased)| {
        change_parts(&mut store, put, erased);
        fs::read(dir.path().join(parts::FILE_NAME)).unwrap()
    });
    before.resize(after.len(), 0);
    for at in (0..after.len()).step_by(parts::SECTOR_BYTES) {
        for (most, one) in [(&before, &after), (&after, &before)] {
            let (mut torn, sector) = (most.clone(), at..at + parts::SECTOR_BYTES);
            torn[sector.clone()].copy_from_slice(&one[sector]);
            fs::write(crashed.path().join(parts::FILE_NAME), torn).unwrap();
            let saved = reopen(crashed.path());
            for (number, (name, value)) in (10..22).map(|it| (it, part(it))) {
                let is_held = saved.get(&name.0).inspect(|it| assert_eq!(**it, value)).is_some();
                assert!(is_held || ![10, 11, 16, 17].contains(&number), "{number} is lost");
                assert_eq!(holds_bytes_of(crashed.path(), number), is_held);
            }
        }
    }
}

#[test]
fn k6_a_part_of_formats_3_to_7_is_read_and_wiped_in_its_own_file() {
    let dir = tempfile::tempdir().unwrap();
    let (name, value) = part(7);
    Secrets::open(dir.path()).unwrap().0.put(&name, &value).unwrap();
    let (mut store, saved) = Store::open(dir.path()).unwrap();
    assert_eq!(*saved[&name], value);
    change_parts(&mut store, 7..9, 0..0);
    assert_eq!(reopen(dir.path()).len(), 2);
    change_parts(&mut store, 0..0, 7..8);
    assert!(!holds_bytes_of(dir.path(), 7) && holds_bytes_of(dir.path(), 8));
}
