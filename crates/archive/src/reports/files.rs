//! A relay's reports on disk.
//!
//! Each seat has a fixed place in each epoch: a level, a signature and a checksum, 72 bytes in all. The
//! checksum also covers the epoch, its scale and the author's key, so an empty, torn or misplaced entry reads as no
//! report. A file is synced before a client is given its newest reports or their reading, and at a stop. What else a power
//! cut loses is fetched again from whoever still has it.
//!
//! A file has places for the charter's seats. Where the reach has grown beyond those, the file is written
//! anew with more, and at its full length, which then tells how many it has.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::ops::RangeInclusive;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use basin_reading::{Epoch, MAX_STATIONS, NodeKey, Roster, Scale, Signature, SignedReport};
use rand_core::{OsRng, RngCore};

use super::SPARE_REPORT_EPOCHS;
use super::vouchers::Vouchers;
use crate::blocks::write_at;
use crate::durable::{self, PUBLIC_MODE};
use crate::store::files::{at, list, path, write_again};
use crate::{StoreError, lock, saved};

/// An hour at the usual period. Old reports are deleted a file at a time.
const FILE_EPOCHS: u64 = 720;
const BODY_BYTES: usize = 4 + 64;
const ENTRY_BYTES: usize = BODY_BYTES + 4;
/// What one seat takes of a full file.
const SEAT_BYTES: u64 = FILE_EPOCHS * ENTRY_BYTES as u64;
const REPORTS: &str = ".reports";
/// Reports leave so much of the disk to the readings, or a twentieth of a small disk.
const RESERVE_BYTES: u64 = 1 << 30;
/// Likewise so many of its inodes, or a twentieth.
const RESERVE_INODES: u64 = 1 << 16;

/// What has been found out about a file. An empty file beside it keeps that across restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finding {
    /// The reach was in flood at or near that time.
    Flood,
    Calm,
    /// It has been read, and each of its epochs had enough reports.
    Whole,
}

impl Finding {
    const ALL: [Self; 3] = [Self::Flood, Self::Calm, Self::Whole];

    fn extension(self) -> &'static str {
        match self {
            Self::Flood => ".flood",
            Self::Calm => ".calm",
            Self::Whole => ".whole",
        }
    }
}

pub struct ReportFiles {
    dir: PathBuf,
    /// The charter's.
    seats: usize,
    /// The numbers of the files that exist.
    numbers: Mutex<BTreeSet<u64>>,
    /// Which directory they were listed in, since a disk may be mounted on its path, or taken away.
    listed_in: Mutex<Option<(u64, u64)>>,
    /// No file has a report of this epoch or a later one.
    end: AtomicU64,
    /// Those that were written since their last sync.
    unsynced: Mutex<BTreeSet<u64>>,
    /// Those whose sync has failed. The system may go on showing bytes of theirs that the disk lacks.
    doubted: Mutex<BTreeSet<u64>>,
    /// Those that an earlier run left, and that this one has not synced. The same may hold of them.
    inherited: Mutex<BTreeSet<u64>>,
    /// The file whose name was last made durable.
    named: Mutex<Option<u64>>,
    pub(super) vouchers: Vouchers,
    /// Held for each change. It guards the file that [`ReportFiles::write_for_good`] has left open.
    writing: Mutex<Option<(u64, File)>>,
    edition: AtomicU64,
    /// How often a relay has filled epochs that had no report.
    refills: AtomicU64,
}

impl ReportFiles {
    pub(super) fn open(dir: &Path, seats: usize) -> Result<Self, StoreError> {
        fs::create_dir_all(dir).map_err(at(dir))?;
        let files = Self {
            end: AtomicU64::default(),
            inherited: Mutex::default(),
            numbers: Mutex::default(),
            listed_in: Mutex::default(),
            named: Mutex::default(),
            doubted: Mutex::default(),
            unsynced: Mutex::default(),
            vouchers: Vouchers::new(dir),
            writing: Mutex::default(),
            edition: OsRng.next_u64().into(),
            refills: AtomicU64::default(),
            dir: dir.into(),
            seats,
        };
        files.list_again().map(|()| files)
    }

    /// After a write has failed. The directory may have been emptied, or replaced with an older copy.
    pub(crate) fn reopen(&self) -> Result<(), StoreError> {
        let _writing = lock(&self.writing);
        self.begin_an_edition();
        *lock(&self.named) = None;
        fs::create_dir_all(&self.dir).map_err(at(&self.dir))?;
        self.list_while_writing()?;
        self.vouchers.save_the_lost()
    }

    /// Goes by the files that the directory holds now. If they are other ones, that voids the receipts so far.
    pub fn list_again(&self) -> Result<(), StoreError> {
        let _writing = lock(&self.writing);
        self.list_while_writing()
    }

    fn list_while_writing(&self) -> Result<(), StoreError> {
        let (inode, listed) = (self.inode()?, BTreeSet::from_iter(list(&self.dir, REPORTS)?));
        let has_moved = lock(&self.listed_in).replace(inode) != Some(inode);
        let known = lock(&self.numbers).clone();
        if has_moved || listed != known {
            self.begin_an_edition();
            let end =
                listed.last().map_or(0, |it| it.saturating_add(1).saturating_mul(FILE_EPOCHS));
            self.end.fetch_max(end, SeqCst);
            lock(&self.unsynced).retain(|it| listed.contains(it));
            lock(&self.inherited)
                .extend(listed.iter().filter(|it| has_moved || !known.contains(it)));
            (*lock(&self.numbers), *lock(&self.named)) = (listed, None);
        }
        Ok(())
    }

    fn has_moved(&self) -> Result<bool, StoreError> {
        let listed_in = *lock(&self.listed_in);
        Ok(listed_in != Some(self.inode()?))
    }

    /// As [`ReportFiles::edition`], after a look whether a disk has been mounted on the directory, or taken away.
    pub fn edition_on_the_disk(&self) -> Result<u64, StoreError> {
        if self.has_moved()? {
            self.list_again()?;
        }
        Ok(self.edition())
    }

    fn inode(&self) -> Result<(u64, u64), StoreError> {
        fs::metadata(&self.dir).map(|it| (it.dev(), it.ino())).map_err(at(&self.dir))
    }

    /// Names the old reports that a witness holds. A receipt counts only for the edition that was copied,
    /// since a start or another witness may bring reports that the relay has never seen.
    pub fn edition(&self) -> u64 {
        self.edition.load(SeqCst)
    }

    /// Changes whenever whoever has asked for these reports should ask again.
    pub fn edition_for_askers(&self) -> u64 {
        self.edition().wrapping_add(self.refills.load(SeqCst))
    }

    /// Unlike a new edition, it leaves standing what the relay has copied from the witnesses.
    pub fn note_a_refill(&self) {
        self.refills.fetch_add(1, SeqCst);
    }

    pub(super) fn begin_an_edition(&self) {
        self.edition.store(OsRng.next_u64(), SeqCst);
    }

    /// For how many seats this file has places.
    fn seats_in(&self, file: &File) -> io::Result<usize> {
        Ok(self.seats.max(file.metadata()?.len().div_ceil(SEAT_BYTES) as usize).min(MAX_STATIONS))
    }

    /// Opens a file to write, once it has places for so many seats. Also returns how many it has.
    fn widened(&self, path: &Path, seats: usize) -> io::Result<(File, usize)> {
        let open =
            || File::options().read(true).write(true).create(true).truncate(false).open(path);
        let file = open()?;
        let had = self.seats_in(&file)?;
        if seats <= had {
            return Ok((file, had));
        }
        let (narrow, mut wide) =
            (saved::bytes(path)?.unwrap_or_default(), vec![0; seats * SEAT_BYTES as usize]);
        for (old, new) in narrow.chunks(had * ENTRY_BYTES).zip(wide.chunks_mut(seats * ENTRY_BYTES))
        {
            new[..old.len()].copy_from_slice(old);
        }
        durable::replace(path, &wide, PUBLIC_MODE)?;
        Ok((open()?, seats))
    }

    /// What an epoch takes in the newest file.
    pub(super) fn epoch_bytes(&self) -> u64 {
        let newest = lock(&self.numbers).last().map(|it| path(&self.dir, *it, REPORTS));
        let seats = newest.and_then(|it| self.seats_in(&saved::open(&it).ok()??).ok());
        (seats.unwrap_or(self.seats) * ENTRY_BYTES) as u64
    }

    pub(super) fn dir(&self) -> &Path {
        &self.dir
    }

    pub(super) fn has_file_of(&self, epoch: Epoch) -> bool {
        lock(&self.numbers).contains(&(epoch / FILE_EPOCHS))
    }

    /// Whether this epoch's file is lacking, though it has one of a day later.
    pub fn has_deleted(&self, epoch: Epoch) -> bool {
        let later = epoch.saturating_add(SPARE_REPORT_EPOCHS) / FILE_EPOCHS;
        !self.has_file_of(epoch) && lock(&self.numbers).last() >= Some(&later)
    }

    /// If an earlier run left this epoch's file, the next sync writes all of it again.
    pub fn distrust_if_inherited(&self, epoch: Epoch) {
        let (_writing, number) = (lock(&self.writing), epoch / FILE_EPOCHS);
        if lock(&self.inherited).remove(&number) {
            lock(&self.doubted).insert(number);
            lock(&self.unsynced).insert(number);
        }
    }

    /// If not, reading its reports needs no disk.
    pub fn may_hold(&self, epoch: Epoch) -> bool {
        epoch < self.end.load(SeqCst)
    }

    /// After an error, even a bad sector's, nobody may say that the epoch has no more reports.
    pub(super) fn read(
        &self,
        epoch: Epoch,
        roster: &Roster,
    ) -> Result<Vec<SignedReport>, StoreError> {
        if !self.may_hold(epoch) || !self.has_file_of(epoch) {
            return Ok(Vec::new());
        }
        let path = path(&self.dir, epoch / FILE_EPOCHS, REPORTS);
        let entries = saved::read_part(&path, |file| entries(file, self.seats_in(file)?, epoch))?;
        let Some(entries) = entries else {
            self.list_again()?;
            return Err(at(&path)(io::ErrorKind::NotFound.into()));
        };
        let seats = entries.chunks(ENTRY_BYTES).zip(&roster.stations);
        let of = (epoch, roster.annex.scale);
        Ok(seats.filter_map(|(entry, station)| decode(of, station.key, entry)).collect())
    }

    /// Adds to what the epoch has already.
    pub(super) fn write(
        &self,
        epoch: Epoch,
        roster: &Roster,
        reports: &[SignedReport],
    ) -> Result<(), StoreError> {
        let _writing = lock(&self.writing);
        self.write_seats(epoch, roster, reports).map(drop)
    }

    /// Likewise for reports that a receipt will cover. Their file stays open until it is synced, since Linux
    /// may forget that it failed to write a file which nobody has open.
    pub(super) fn write_for_good(
        &self,
        epoch: Epoch,
        roster: &Roster,
        reports: &[SignedReport],
    ) -> Result<(), StoreError> {
        let (mut open, number) = (lock(&self.writing), epoch / FILE_EPOCHS);
        if let Some((other, _file)) = open.take_if(|(other, _)| *other != number) {
            self.sync_file(other)?;
        }
        *open = Some((number, self.write_seats(epoch, roster, reports)?));
        Ok(())
    }

    /// It writes only these reports' own entries, so it needs no read, and can spoil no other.
    fn write_seats(
        &self,
        epoch: Epoch,
        roster: &Roster,
        reports: &[SignedReport],
    ) -> Result<File, StoreError> {
        let number = epoch / FILE_EPOCHS;
        let path = path(&self.dir, number, REPORTS);
        self.require_room().map_err(at(&self.dir))?;
        if self.has_moved()? {
            self.list_while_writing()?;
        }
        let (file, seats) = self.widened(&path, roster.stations.len()).map_err(at(&path))?;
        if lock(&self.numbers).insert(number) {
            // The file that was whole may have been lost.
            self.forget(number, Finding::Whole);
            *lock(&self.named) = None;
        }
        lock(&self.unsynced).insert(number);
        self.end.fetch_max(epoch.saturating_add(1), SeqCst);
        let seated = Vec::from_iter(roster.stations.iter().enumerate().filter_map(|(seat, it)| {
            Some((seat, reports.iter().find(|report| report.station == it.key)?))
        }));
        let write = || {
            let start = offset(seats, epoch);
            for run in seated.chunk_by(|(seat, _), (next, _)| seat + 1 == *next) {
                let reports = run.iter().map(|(_, report)| *report);
                let entries = encode_entries((epoch, roster.annex.scale), reports);
                write_at(&file, &entries, start + (run[0].0 * ENTRY_BYTES) as u64)?;
            }
            // The length shows that the file has not been cut off.
            let end = start + (seats * ENTRY_BYTES) as u64;
            if file.metadata()?.len() < end { file.set_len(end) } else { Ok(()) }
        };
        write().map_err(at(&path))?;
        Ok(file)
    }

    pub(super) fn is_synced(&self) -> bool {
        lock(&self.unsynced).is_empty()
    }

    /// Makes all that was written outlast a power cut. A file that fails holds up no other.
    pub(super) fn sync(&self) -> Result<(), StoreError> {
        let (mut open, unsynced) = (lock(&self.writing), lock(&self.unsynced).clone());
        let results = Vec::from_iter(unsynced.into_iter().map(|number| self.sync_file(number)));
        *open = None;
        results.into_iter().collect()
    }

    /// A file counts as doubted until its sync has succeeded.
    fn sync_file(&self, number: u64) -> Result<(), StoreError> {
        let path = path(&self.dir, number, REPORTS);
        let is_sound = !lock(&self.inherited).remove(&number) & lock(&self.doubted).insert(number);
        // Somebody may have deleted it.
        if let Some(file) = saved::open(&path)? {
            let synced = if is_sound { file.sync_data() } else { write_again(&path) };
            synced.map_err(at(&path))?;
            if *lock(&self.named) != Some(number) {
                durable::sync_parent(&path).map_err(at(&path))?;
                *lock(&self.named) = Some(number);
            }
        }
        lock(&self.doubted).remove(&number);
        lock(&self.unsynced).remove(&number);
        Ok(())
    }

    /// A relay serves no reading that it cannot write, so reports must not be what fills its disk.
    pub(super) fn room_bytes(&self) -> io::Result<u64> {
        let disk = rustix::fs::statvfs(&self.dir)?;
        // A file system that makes its inodes as it needs them says that it has none at all.
        if disk.f_favail < RESERVE_INODES.min(disk.f_files / 20) {
            return Ok(0);
        }
        let reserve_bytes = RESERVE_BYTES.min(disk.f_blocks / 20 * disk.f_frsize);
        Ok(disk.f_bavail.saturating_mul(disk.f_frsize).saturating_sub(reserve_bytes))
    }

    pub(super) fn require_room(&self) -> io::Result<()> {
        match self.room_bytes()? {
            0 => Err(io::Error::other("the disk is nearly full, and the rest is for readings")),
            _ => Ok(()),
        }
    }

    /// Whether that is known of the file that holds this epoch.
    pub fn is(&self, finding: Finding, epoch: Epoch) -> Result<bool, StoreError> {
        let path = |extension| path(&self.dir, epoch / FILE_EPOCHS, extension);
        let full_bytes = self.seats as u64 * SEAT_BYTES;
        let is_full = || {
            fs::metadata(path(REPORTS))
                .is_ok_and(|it| it.len() >= full_bytes && it.len().is_multiple_of(SEAT_BYTES))
        };
        Ok(saved::exists(&path(finding.extension()))? && (finding != Finding::Whole || is_full()))
    }

    /// Notes it durably, of the file that holds this epoch.
    pub fn note(&self, finding: Finding, epoch: Epoch) -> Result<(), StoreError> {
        if self.is(finding, epoch)? {
            return Ok(());
        }
        self.sync()?;
        let _writing = lock(&self.writing);
        let path = path(&self.dir, epoch / FILE_EPOCHS, finding.extension());
        durable::replace(&path, b"", PUBLIC_MODE).map_err(at(&path))
    }

    fn forget(&self, number: u64, finding: Finding) {
        fs::remove_file(path(&self.dir, number, finding.extension())).ok();
    }

    /// The epochs of the file that holds this one.
    pub fn span_of(epoch: Epoch) -> RangeInclusive<Epoch> {
        let first = epoch - epoch % FILE_EPOCHS;
        first..=first.saturating_add(FILE_EPOCHS - 1)
    }

    /// The epochs of each file, oldest first.
    pub fn spans(&self) -> Vec<RangeInclusive<Epoch>> {
        lock(&self.numbers).iter().map(|it| Self::span_of(it.saturating_mul(FILE_EPOCHS))).collect()
    }

    /// Deletes the file that holds this epoch.
    pub fn delete(&self, epoch: Epoch) -> Result<(), StoreError> {
        let (_writing, number) = (lock(&self.writing), epoch / FILE_EPOCHS);
        let path = path(&self.dir, number, REPORTS);
        lock(&self.numbers).remove(&number);
        lock(&self.unsynced).remove(&number);
        durable::remove_if_present(&path).map_err(at(&path))?;
        Finding::ALL.into_iter().for_each(|finding| self.forget(number, finding));
        Ok(())
    }
}

fn offset(seats: usize, epoch: Epoch) -> u64 {
    epoch % FILE_EPOCHS * (seats * ENTRY_BYTES) as u64
}

/// An epoch's entries. Those beyond the end of the file are zeros.
fn entries(file: &File, seats: usize, epoch: Epoch) -> io::Result<Vec<u8>> {
    let (mut entries, start) = (vec![0; seats * ENTRY_BYTES], offset(seats, epoch));
    let present = file.metadata()?.len().saturating_sub(start).min(entries.len() as u64);
    file.read_exact_at(&mut entries[..present as usize], start)?;
    Ok(entries)
}

fn checksum((epoch, scale): (Epoch, Scale), station: NodeKey, body: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    [&epoch.to_le_bytes()[..], &station.0, body].into_iter().for_each(|it| hasher.update(it));
    hasher.update(scale.to_string().as_bytes());
    // Never zero, so that an empty entry cannot pass by chance.
    hasher.finalize().max(1).to_le_bytes()
}

pub(super) fn encode_entries<'a>(
    of: (Epoch, Scale),
    reports: impl IntoIterator<Item = &'a SignedReport>,
) -> Vec<u8> {
    Vec::from_iter(reports.into_iter().map(|it| encode(of, it))).into_flattened()
}

/// For entries in any order.
pub(super) fn decode_entries(epoch: Epoch, roster: &Roster, entries: &[u8]) -> Vec<SignedReport> {
    let of = (epoch, roster.annex.scale);
    let find = |key| entries.chunks_exact(ENTRY_BYTES).find_map(|entry| decode(of, key, entry));
    roster.stations.iter().filter_map(|it| find(it.key)).collect()
}

fn encode(of: (Epoch, Scale), report: &SignedReport) -> [u8; ENTRY_BYTES] {
    let mut entry = [0; ENTRY_BYTES];
    let (body, sum) = entry.split_at_mut(BODY_BYTES);
    body[..4].copy_from_slice(&report.level_mm.to_le_bytes());
    body[4..].copy_from_slice(&report.signature.to_bytes());
    sum.copy_from_slice(&checksum(of, report.station, body));
    entry
}

fn decode(of: (Epoch, Scale), station: NodeKey, entry: &[u8]) -> Option<SignedReport> {
    let (body, sum) = entry.split_at(BODY_BYTES);
    let level_mm = i32::from_le_bytes(*body.first_chunk()?);
    let signature = Signature::from_bytes(body.last_chunk()?);
    (sum == checksum(of, station, body)).then_some(SignedReport { station, level_mm, signature })
}
