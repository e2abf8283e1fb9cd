//! The disk format, version 1: files in which an epoch's number gives its place.
//!
//! A segment is 512 sectors of 512 bytes, and a sector is seven slots and a spare byte. A slot is
//! a kind (1 signed, 2 missed), the level (4 bytes, little-endian), the signature (64), and a
//! CRC-32 (4) over those, the reach and the epoch. Anything else, zeros included, is no outcome.
//!
//! A write changes the bytes of its own slots only, and no slot straddles a sector. Whichever
//! sectors of a torn write reach the disk, the neighbours' bytes are the same.

use std::fs::{File, OpenOptions};
use std::io::{self, ErrorKind};
use std::ops::RangeInclusive;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use basin_reading::{Epoch, Outcome, ReachId, Signature};

use super::files;
use crate::blocks::write_at;
use crate::saved;

const BODY_BYTES: usize = 1 + 4 + 64;
const SLOT_BYTES: usize = BODY_BYTES + 4;
const SECTOR_BYTES: u64 = 512;
const PAGE_BYTES: usize = 4096;
const SLOTS_PER_SECTOR: u64 = SECTOR_BYTES / SLOT_BYTES as u64;
const SECTORS: u64 = 512;
pub const FILE_BYTES: u64 = SECTORS * SECTOR_BYTES;
const EPOCHS: u64 = SECTORS * SLOTS_PER_SECTOR;

const SIGNED: u8 = 1;
const MISSED: u8 = 2;

pub const EXTENSION: &str = ".outcomes";

/// The number of the segment that holds an epoch.
pub fn number_of(epoch: Epoch) -> u64 {
    epoch / EPOCHS
}

pub fn epochs_of(number: u64) -> RangeInclusive<Epoch> {
    let first = number.saturating_mul(EPOCHS);
    first..=first.saturating_add(EPOCHS - 1)
}

fn offset_of(epoch: Epoch) -> u64 {
    let slot = epoch % EPOCHS;
    slot / SLOTS_PER_SECTOR * SECTOR_BYTES + slot % SLOTS_PER_SECTOR * SLOT_BYTES as u64
}

/// When a new segment takes its blocks.
#[derive(Clone, Copy)]
pub enum Room {
    /// Real zeros are written, so that syncing a slot later changes no metadata and need not wait for the
    /// file system's journal.
    AtOnce,
    /// For the past, of which a client may want a single page.
    AsNeeded,
}

pub struct Segment {
    pub path: PathBuf,
    reach: ReachId,
}

impl Segment {
    pub fn new(dir: &Path, reach: ReachId, number: u64) -> Self {
        Self { path: files::path(dir, number, EXTENSION), reach }
    }

    /// Opens the file for writing, at its full length.
    pub fn allocate(&self, room: Room) -> io::Result<File> {
        let mut options = OpenOptions::new();
        let file = options.read(true).write(true).create(true).truncate(false).open(&self.path)?;
        let missing = file.metadata()?.len()..FILE_BYTES;
        if !missing.is_empty() {
            // The name first: a file of full length is taken to have a durable one.
            files::sync_parent(&self.path)?;
            match room {
                Room::AsNeeded => file.set_len(FILE_BYTES)?,
                Room::AtOnce => {
                    for offset in missing.step_by(PAGE_BYTES) {
                        write_at(&file, &[0; PAGE_BYTES], offset)?;
                    }
                }
            }
            file.sync_all()?;
        }
        Ok(file)
    }

    /// The outcomes are all of this segment. Returns the file, for the caller to sync.
    pub fn write(&self, outcomes: &[(Epoch, Outcome)], room: Room) -> io::Result<File> {
        let file = self.allocate(room)?;
        for run in outcomes.chunk_by(|a, b| a.0 + 1 == b.0) {
            let (start, mut bytes) = (offset_of(run[0].0), Vec::new());
            for (epoch, outcome) in run {
                bytes.resize((offset_of(*epoch) - start) as usize, 0);
                bytes.extend(self.encode(*epoch, outcome));
            }
            write_at(&file, &bytes, start)?;
        }
        Ok(file)
    }

    /// A file that has been deleted needs no sync.
    pub fn sync(&self) -> io::Result<()> {
        saved::open(&self.path)?.map_or(Ok(()), |file| file.sync_data())
    }

    /// Returns once these epochs, all of this segment, have no outcome on the disk.
    pub fn clear(&self, epochs: &[Epoch]) -> io::Result<()> {
        let file = self.allocate(Room::AsNeeded)?;
        for epoch in epochs {
            write_at(&file, &[0; SLOT_BYTES], offset_of(*epoch))?;
        }
        file.sync_data()
    }

    /// One entry for each of the epochs, which are all of this segment. What is damaged, cut off
    /// or gone is `None`.
    #[expect(clippy::disallowed_methods, reason = "the caller tells a bad sector by its number")]
    pub fn read(&self, epochs: RangeInclusive<Epoch>) -> io::Result<Vec<Option<Outcome>>> {
        let start = offset_of(*epochs.start());
        let mut bytes = vec![0; (offset_of(*epochs.end()) - start) as usize + SLOT_BYTES];
        match File::open(&self.path) {
            Ok(file) => {
                let present = file.metadata()?.len().saturating_sub(start).min(bytes.len() as u64);
                let wanted = &mut bytes[..present as usize];
                if file.read_exact_at(wanted, start).is_err() {
                    let all = files::read_all_that_can_be(&self.path)?;
                    let range = start as usize..(start + present) as usize;
                    wanted.copy_from_slice(all.get(range).ok_or(ErrorKind::UnexpectedEof)?);
                }
            }
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            Err(error) => return Err(error),
        }
        let slot_of = |epoch| bytes[(offset_of(epoch) - start) as usize..].first_chunk();
        Ok(epochs.map(|epoch| self.decode(epoch, slot_of(epoch)?)).collect())
    }

    fn encode(&self, epoch: Epoch, outcome: &Outcome) -> [u8; SLOT_BYTES] {
        let mut slot = [0; SLOT_BYTES];
        match outcome {
            Outcome::Signed { level_mm, signature } => {
                slot[0] = SIGNED;
                slot[1..5].copy_from_slice(&level_mm.to_le_bytes());
                slot[5..BODY_BYTES].copy_from_slice(&signature.to_bytes());
            }
            Outcome::Missed => slot[0] = MISSED,
        }
        let checksum = self.checksum(epoch, &slot[..BODY_BYTES]);
        slot[BODY_BYTES..].copy_from_slice(&checksum);
        slot
    }

    fn decode(&self, epoch: Epoch, slot: &[u8; SLOT_BYTES]) -> Option<Outcome> {
        let (body, checksum) = slot.split_at(BODY_BYTES);
        let outcome = match body[0] {
            SIGNED => Outcome::Signed {
                level_mm: i32::from_le_bytes(*body[1..].first_chunk()?),
                signature: Signature::from_bytes(body.last_chunk()?),
            },
            MISSED => Outcome::Missed,
            _ => return None,
        };
        (self.checksum(epoch, body) == checksum).then_some(outcome)
    }

    fn checksum(&self, epoch: Epoch, body: &[u8]) -> [u8; 4] {
        let mut hasher = crc32fast::Hasher::new();
        hasher.update(&self.reach.0.to_le_bytes());
        hasher.update(&epoch.to_le_bytes());
        hasher.update(body);
        hasher.finalize().to_le_bytes()
    }
}
