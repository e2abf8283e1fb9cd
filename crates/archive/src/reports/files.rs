//! A relay's reports on disk, and the vouchers that name their authors.
//!
//! Each seat has a fixed place in each epoch: a level, a signature and a checksum, 72 bytes in all. The
//! checksum also covers the epoch and the author's key, so an empty, torn or misplaced entry reads as no
//! report. Nothing is synced: what a power cut loses is fetched again from whoever still has it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::ops::RangeInclusive;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use basin_reading::{Epoch, NodeKey, Roster, Signature, SignedReport, SignedVoucher};

use crate::store::files::{at, list, path};
use crate::wire::VoucherJson;
use crate::{StoreError, lock};

/// An hour at the usual period. Old reports are deleted a file at a time.
const FILE_EPOCHS: u64 = 720;
const BODY_BYTES: usize = 4 + 64;
const ENTRY_BYTES: usize = BODY_BYTES + 4;
const REPORTS: &str = ".reports";
const VOUCHER: &str = ".voucher";
/// Reports leave so much of the disk to the readings, or a twentieth of a small disk.
const RESERVE_BYTES: u64 = 1 << 30;

pub struct ReportFiles {
    dir: PathBuf,
    seats: usize,
    /// The numbers of the files that exist.
    numbers: Mutex<BTreeSet<u64>>,
    /// By date.
    vouchers: Mutex<BTreeMap<Epoch, Arc<SignedVoucher>>>,
    writing: Mutex<()>,
}

impl ReportFiles {
    pub(super) fn open(dir: &Path, seats: usize) -> Result<Self, StoreError> {
        fs::create_dir_all(dir).map_err(at(dir))?;
        let voucher = |from_epoch| {
            let text = fs::read(path(dir, from_epoch, VOUCHER)).ok()?;
            let json: VoucherJson = serde_json::from_slice(&text).ok()?;
            Some((from_epoch, Arc::new(json.into())))
        };
        Ok(Self {
            numbers: BTreeSet::from_iter(list(dir, REPORTS)?).into(),
            vouchers: BTreeMap::from_iter(list(dir, VOUCHER)?.into_iter().filter_map(voucher))
                .into(),
            writing: Mutex::default(),
            dir: dir.into(),
            seats,
        })
    }

    fn offset(&self, epoch: Epoch) -> u64 {
        epoch % FILE_EPOCHS * (self.seats * ENTRY_BYTES) as u64
    }

    /// An epoch's entries. Those that cannot be read stay zeros.
    fn entries(&self, file: &File, epoch: Epoch) -> Vec<u8> {
        let mut entries = vec![0; self.seats * ENTRY_BYTES];
        file.read_exact_at(&mut entries, self.offset(epoch)).ok();
        entries
    }

    pub(super) fn read(&self, epoch: Epoch, roster: &Roster) -> Option<Vec<SignedReport>> {
        let number = *lock(&self.numbers).get(&(epoch / FILE_EPOCHS))?;
        let entries = self.entries(&File::open(path(&self.dir, number, REPORTS)).ok()?, epoch);
        let seats = entries.chunks(ENTRY_BYTES).zip(&roster.stations);
        Some(seats.filter_map(|(entry, station)| decode(epoch, station.key, entry)).collect())
    }

    /// Adds to what the epoch has already.
    pub(super) fn write(
        &self,
        epoch: Epoch,
        roster: &Roster,
        reports: &[SignedReport],
    ) -> Result<(), StoreError> {
        let (_writing, number) = (lock(&self.writing), epoch / FILE_EPOCHS);
        let path = path(&self.dir, number, REPORTS);
        self.require_room().map_err(at(&self.dir))?;
        let file = File::options().read(true).write(true).create(true).truncate(false).open(&path);
        let file = file.map_err(at(&path))?;
        lock(&self.numbers).insert(number);
        let mut entries = self.entries(&file, epoch);
        for (entry, station) in entries.chunks_mut(ENTRY_BYTES).zip(&roster.stations) {
            if let Some(report) = reports.iter().find(|it| it.station == station.key) {
                encode(epoch, report, entry);
            }
        }
        file.write_all_at(&entries, self.offset(epoch)).map_err(at(&path))
    }

    /// A relay stops when it cannot write a reading, so reports must not be what fills its disk.
    fn require_room(&self) -> io::Result<()> {
        let disk = rustix::fs::statvfs(&self.dir)?;
        let reserve_bytes = RESERVE_BYTES.min(disk.f_blocks / 20 * disk.f_frsize);
        if disk.f_bavail.saturating_mul(disk.f_frsize) < reserve_bytes {
            return Err(io::Error::other("the disk is nearly full, and the rest is for readings"));
        }
        Ok(())
    }

    /// The first epoch, from this one on, whose file has a hole or is short. Epochs that were never written
    /// take no blocks, so this finds the gaps in a week of reports without reading any.
    pub fn skip_full_files(&self, mut epoch: Epoch) -> Epoch {
        const BLOCK_BYTES: u64 = 512;
        let full_bytes = FILE_EPOCHS * (self.seats * ENTRY_BYTES) as u64;
        let file = |epoch| fs::metadata(path(&self.dir, epoch / FILE_EPOCHS, REPORTS));
        while file(epoch).is_ok_and(|it| it.len().min(it.blocks() * BLOCK_BYTES) >= full_bytes) {
            epoch = (epoch + 1).next_multiple_of(FILE_EPOCHS);
        }
        epoch
    }

    /// The epochs of each file, oldest first.
    pub fn spans(&self) -> Vec<RangeInclusive<Epoch>> {
        let firsts = Vec::from_iter(lock(&self.numbers).iter().map(|it| it * FILE_EPOCHS));
        firsts.into_iter().map(|first| first..=first + FILE_EPOCHS - 1).collect()
    }

    /// Deletes the file that holds this epoch.
    pub fn delete(&self, epoch: Epoch) -> Result<(), StoreError> {
        let (_writing, number) = (lock(&self.writing), epoch / FILE_EPOCHS);
        let path = path(&self.dir, number, REPORTS);
        lock(&self.numbers).remove(&number);
        fs::remove_file(&path).map_err(at(&path))
    }

    /// Keeps a verified voucher for good, unless it has one of that date which is as new.
    pub fn keep_voucher(&self, signed: Arc<SignedVoucher>) -> Result<(), StoreError> {
        let (_writing, from_epoch) = (lock(&self.writing), signed.voucher.from_epoch);
        if self.voucher_at(from_epoch).is_none_or(|it| signed.voucher.replaces(&it.voucher)) {
            let path = path(&self.dir, from_epoch, VOUCHER);
            let json = serde_json::json!(VoucherJson::from(&*signed));
            fs::write(&path, json.to_string()).map_err(at(&path))?;
            lock(&self.vouchers).insert(from_epoch, signed);
        }
        Ok(())
    }

    pub(super) fn voucher_at(&self, epoch: Epoch) -> Option<Arc<SignedVoucher>> {
        lock(&self.vouchers).range(..=epoch).next_back().map(|(_, it)| it.clone())
    }
}

fn checksum(epoch: Epoch, station: NodeKey, body: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    [&epoch.to_le_bytes()[..], &station.0, body].into_iter().for_each(|it| hasher.update(it));
    // Never zero, so that an empty entry cannot pass by chance.
    hasher.finalize().max(1).to_le_bytes()
}

fn encode(epoch: Epoch, report: &SignedReport, entry: &mut [u8]) {
    let (body, sum) = entry.split_at_mut(BODY_BYTES);
    body[..4].copy_from_slice(&report.level_mm.to_le_bytes());
    body[4..].copy_from_slice(&report.signature.to_bytes());
    sum.copy_from_slice(&checksum(epoch, report.station, body));
}

fn decode(epoch: Epoch, station: NodeKey, entry: &[u8]) -> Option<SignedReport> {
    let (body, sum) = entry.split_at(BODY_BYTES);
    let level_mm = i32::from_le_bytes(*body.first_chunk()?);
    let signature = Signature::from_bytes(body.last_chunk()?);
    (sum == checksum(epoch, station, body)).then_some(SignedReport { station, level_mm, signature })
}
