use std::fs;

use basin_protocol::Identity;
use basin_protocol::statement::Digest;
use basin_reading::{Page, Schedule, SignedPage};

use super::*;

const SCHEDULE: Schedule = Schedule { period_ms: 5000, phase_ms: 7 };
const ID: ReachId = ReachId(7);

fn signer() -> Identity {
    Identity::from_seed(&[3; 32].into())
}

fn reading(epoch: Epoch, level_mm: i32) -> (Epoch, Outcome) {
    let signed = Reading { reach: ID, epoch, time_ms: SCHEDULE.tick_ms(epoch), level_mm: 1234 };
    (epoch, Outcome::Signed { level_mm, signature: signer().sign(signed.message().as_bytes()) })
}

/// Backs up a page with one missed epoch, and these outcomes after it.
fn back_up(dir: &Path, later: &[(Epoch, Outcome)]) -> Archive {
    back_up_with(dir, later, Vec::new())
}

fn back_up_with(dir: &Path, later: &[(Epoch, Outcome)], amendments: Vec<Vec<u8>>) -> Archive {
    let archive = Archive::open(&dir.join("old"), ID, SCHEDULE).unwrap();
    let page = Page {
        reach: ID,
        first_epoch: 3550,
        last_epoch: 3621,
        previous: [0; 32],
        missed: vec![3555],
        undecided: Vec::new(),
        readings: [0; 32],
        scorecard: Default::default(),
    };
    let outcome = |it| if it == 3555 { (it, Outcome::Missed) } else { reading(it, 1234) };
    archive
        .record(&Vec::from_iter(page.epochs().map(outcome).chain(later.iter().copied())))
        .unwrap();
    let signature = signer().sign(page.message().as_bytes());
    archive.record_page(&SignedPage { page, signature }).unwrap();
    let reach =
        Reach { id: ID, schedule: SCHEDULE, charter: Digest([1; 32]), key: signer().key().0 };
    let mut writer = Writer::create(&dir.join("backup")).unwrap();
    copy(reach, None, amendments, &dir.join("old"), &mut writer).unwrap();
    writer.finish().unwrap();
    archive
}

fn read_into(dir: &Path, archive: Option<&Archive>) -> Result<()> {
    let mut reader = Reader::open(&dir.join("backup"))?;
    let Some(Record::Reach(first)) = reader.next()? else { bail!("no reach") };
    read(reader, first, |_, _| Ok(archive.cloned()), |_, _| Ok(())).map(drop)
}

#[test]
fn a_restore_adds_all_that_is_proved_and_keeps_what_is_newer() {
    let dir = tempfile::tempdir().unwrap();
    let old = back_up(dir.path(), &[reading(3622, 1234), (3623, Outcome::Missed)]);
    let new = Archive::open(&dir.path().join("new"), ID, SCHEDULE).unwrap();
    new.record(&[reading(3624, 1234)]).unwrap();
    read_into(dir.path(), Some(&new)).unwrap();
    assert_eq!(new.outcomes(3550..=3622), old.outcomes(3550..=3622));
    assert_eq!(new.page(3550), Some(old.page(3550).unwrap()));
    assert_eq!(new.outcomes(3623..=3624), [None, Some(reading(3624, 1234).1)]);
}

#[test]
fn a_backup_brings_the_rosters_of_its_history() {
    let dir = tempfile::tempdir().unwrap();
    back_up_with(dir.path(), &[], vec![b"amendment".into()]);
    let new = Archive::open(&dir.path().join("new"), ID, SCHEDULE).unwrap();
    read_into(dir.path(), Some(&new)).unwrap();
    let kept = new.kept_rosters().unwrap();
    assert!(matches!(kept, basin_archive::KeptRosters::Found(it) if it == ["amendment"]));
}

#[test]
fn a_restore_that_ends_early_is_in_doubt_until_one_as_new_is_whole() {
    let [dir, older] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    back_up(dir.path(), &[reading(3622, 1234)]);
    back_up(older.path(), &[]);
    let (path, new_dir) = (dir.path().join("backup"), dir.path().join("new"));
    let (sound, new) = (fs::read(&path).unwrap(), Archive::open(&new_dir, ID, SCHEDULE).unwrap());
    for length in (200..sound.len()).rev().step_by(499) {
        fs::write(&path, &sound[..length]).unwrap();
        assert!(read_into(dir.path(), Some(&new)).is_err());
        read_into(older.path(), Some(&new)).unwrap();
        assert!(may_lack_rosters_on_disk(&new_dir).unwrap(), "{length} bytes");
        fs::write(&path, &sound).unwrap();
        read_into(dir.path(), Some(&new)).unwrap();
        assert!(!may_lack_rosters_on_disk(&new_dir).unwrap(), "{length} bytes");
    }
}

#[test]
fn a_forged_reading_is_not_restored() {
    let dir = tempfile::tempdir().unwrap();
    back_up(dir.path(), &[reading(3622, 9999)]);
    let new = Archive::open(&dir.path().join("new"), ID, SCHEDULE).unwrap();
    let error = format!("{:#}", read_into(dir.path(), Some(&new)).unwrap_err());
    assert!(error.contains("false, at epoch 3622"), "{error}");
    assert_eq!(new.outcome(3622), None);
}

#[test]
fn a_file_that_is_cut_short_or_changed_anywhere_is_refused() {
    let dir = tempfile::tempdir().unwrap();
    back_up(dir.path(), &[]);
    let sound = fs::read(dir.path().join("backup")).unwrap();
    for at in (0..sound.len()).rev().step_by(37) {
        let mut changed = sound.clone();
        changed[at] ^= 0x80;
        for bytes in [&changed[..], &sound[..at]] {
            fs::write(dir.path().join("backup"), bytes).unwrap();
            assert!(read_into(dir.path(), None).is_err(), "byte {at}");
        }
    }
}

/// Backups are kept for years. A change of these bytes needs a new header, and a reader of the old.
#[test]
fn the_format_is_frozen() {
    let dir = tempfile::tempdir().unwrap();
    back_up(dir.path(), &[]);
    let digest = Digest::of_bytes(&fs::read(dir.path().join("backup")).unwrap());
    assert_eq!(
        hex::encode(digest.0),
        "644f281ca10922d771ec79beeac06de44327982cbccda86721dede6b2026632f"
    );
}

const FIRST: Epoch = 3500;

/// Checks the backup of a witness that holds only these of a reach's pages, and of its first epochs.
fn check_with(pages: &[u64], epochs: impl Iterator<Item = u64>) -> Result<()> {
    let dir = tempfile::tempdir().unwrap();
    let (archive, mut previous) = (Archive::open(dir.path(), ID, SCHEDULE)?, [0; 32]);
    archive.record(&Vec::from_iter(epochs.map(|it| reading(FIRST + it, 1234))))?;
    for number in 0..4 {
        let first_epoch = FIRST + number * Page::EPOCHS;
        let last_epoch = first_epoch + Page::EPOCHS - 1;
        let readings = (first_epoch..=last_epoch).map(|it| Reading::new(ID, SCHEDULE, it, 1234));
        let ((missed, undecided, scorecard), readings) =
            (Default::default(), Page::hash_readings(readings));
        let page = Page {
            reach: ID,
            first_epoch,
            last_epoch,
            previous,
            missed,
            undecided,
            readings,
            scorecard,
        };
        previous = page.digest();
        if pages.contains(&number) {
            let signature = signer().sign(page.message().as_bytes());
            archive.record_page(&SignedPage { page, signature })?;
        }
    }
    let reach =
        Reach { id: ID, schedule: SCHEDULE, charter: Digest([1; 32]), key: signer().key().0 };
    let path = dir.path().join("backup");
    let mut writer = Writer::create(&path)?;
    let made = require_whole(vec![copy(reach, Some(FIRST), Vec::new(), dir.path(), &mut writer)?]);
    writer.finish()?;
    let checked = crate::operate::backup::read(&path, None, None);
    assert_eq!(made.is_ok(), checked.is_ok());
    checked
}

#[test]
fn a_backup_is_sound_only_if_it_is_whole() {
    let (all, lack) = ([0, 1, 2, 3], |it: Result<()>| it.unwrap_err().to_string());
    check_with(&all, 0..300).unwrap();
    check_with(&all[..3], 0..300).unwrap();
    check_with(&[], 0..30).unwrap();
    assert!(lack(check_with(&all, (0..300).filter(|it| *it != 100))).contains("3572 to 3643"));
    assert!(lack(check_with(&all, 0..287)).contains("3716 to 3787"));
    assert!(lack(check_with(&all[2..], 144..300)).contains("before epoch 3644"));
    assert!(lack(check_with(&[0, 2, 3], 0..300)).contains("begins at epoch 3572"));
    assert!(lack(check_with(&all[..2], 0..300)).contains("begins at epoch 3644"));
    assert!(lack(check_with(&[], 290..300)).contains("no signed page"));
    assert!(lack(check_with(&[], 0..0)).contains("no signed page"));
}

#[test]
fn a_backup_that_lacks_rosters_is_not_sound() {
    let check = |records: &[Record]| {
        let dir = tempfile::tempdir().unwrap();
        let (path, key) = (dir.path().join("backup"), signer().key().0);
        let mut writer = Writer::create(&path)?;
        writer.add(&Record::Reach(Reach {
            id: ID,
            schedule: SCHEDULE,
            charter: Digest([1; 32]),
            key,
        }))?;
        records.iter().try_for_each(|it| writer.add(it))?;
        writer.finish()?;
        crate::operate::backup::read(&path, None, None)
    };
    check(&[Record::FromTheStart]).unwrap();
    let refusal = check(&[Record::FromTheStart, Record::LacksRosters]).unwrap_err();
    assert!(refusal.to_string().contains("lacks rosters"), "{refusal}");
}

#[test]
fn a_backup_that_ends_before_the_logs_newest_pages_is_not_whole() {
    use basin_protocol::log::{Deed, Entry, Founding, State};

    use crate::authority::fixture::{amended, settled, sharing};
    let dir = tempfile::tempdir().unwrap();
    let mut signed = back_up(dir.path(), &[]).page(3550).unwrap();
    (signed.page.missed, signed.page.readings) =
        (signed.page.epochs().collect(), Page::hash_readings([]));
    let rosters = amended(basin_protocol::roster::Change::DeltaMs(100));
    let is_whole = |later_pages: u64| {
        let (id, key) = (sharing(1, 0).id, signer().key().0);
        let page = Some((id, signed.page.last_epoch + later_pages * Page::EPOCHS));
        let state =
            State { founding: Some(Founding { key, first_epoch: 3550 }), page, ..State::default() };
        let entry = Entry { slot: 8, generation: 1, time_ms: 0, deed: Deed::Failure };
        let mut tally =
            Tally::new(Reach { id: ID, schedule: SCHEDULE, charter: Digest([1; 32]), key });
        tally.count(&Record::Pages(vec![signed.clone()]));
        tally.count(&Record::ProofOfKey(settled(
            rosters.newest(),
            8,
            log::Record { entry, state },
            3,
        )));
        require_whole(vec![tally]).is_ok()
    };
    assert_eq!([0, 1, 2].map(is_whole), [true, true, false]);
}
