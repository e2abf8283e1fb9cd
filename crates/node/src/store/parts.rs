//! A witness's parts of the stations' shares (K5), all in one file, so that any number share a sync.
//!
//! ```text
//! file   = sector*
//! sector = kind:u8 payload[511]        kind 0 is free, 1 begins a record, 2 continues one
//! record = length:u32 crc:u32 label_bytes:u8 label value
//! ```
//!
//! A part has its sectors to itself and is never moved or copied. So overwriting them wipes it (K6), and
//! a torn write or a bad sector loses no other part. The kinds keep a value from passing for a record.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{File, OpenOptions};
use std::io;
use std::ops::Range;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use basin_archive::blocks::write_at;
use basin_protocol::machine::Label;
use tracing::warn;
use zeroize::Zeroizing;

use super::Saved;
use crate::files::{self, PRIVATE_MODE};

pub const FILE_NAME: &str = "secret-part-table.v1";
pub const SECTOR_BYTES: usize = 512;
const BEGINS: u8 = 1;
const CONTINUES: u8 = 2;

type Sectors = Range<usize>;
type Secret = Zeroizing<Vec<u8>>;

pub struct Parts {
    pub path: PathBuf,
    held: BTreeMap<Label, Sectors>,
    unwritten: Saved,
    unwiped: Vec<Sectors>,
}

impl Parts {
    /// Wipes what is damaged, half written or half wiped, which the machine would never know to erase.
    pub fn open(path: PathBuf) -> io::Result<(Self, Saved)> {
        let (held, unwritten, unwiped, mut saved) = Default::default();
        let mut parts = Self { path, held, unwritten, unwiped };
        if !parts.path.try_exists()? {
            return Ok((parts, saved));
        }
        let found = Zeroizing::new(basin_archive::read_all_that_can_be(&parts.path)?);
        let mut sound = Zeroizing::new(vec![0; found.len()]);
        for first in 0..found.len() / SECTOR_BYTES {
            if let Some((label, value)) = decode(&found[first * SECTOR_BYTES..])
                && !parts.held.contains_key(&label)
            {
                let bytes = encode(&label, &value);
                sound[first * SECTOR_BYTES..][..bytes.len()].copy_from_slice(&bytes);
                parts.held.insert(label.clone(), first..first + bytes.len() / SECTOR_BYTES);
                saved.insert(label, value);
            }
        }
        if sound != found {
            warn!(file = %parts.path.display(), "wiping a part that is damaged or half written");
        }
        // The last process may have failed to sync the file, so all of it is written again.
        let file = parts.file()?;
        write_at(&file, &sound, 0)?;
        file.sync_data()?;
        Ok((parts, saved))
    }

    pub fn has(&self, label: &Label) -> bool {
        self.held.contains_key(label)
    }

    pub fn put(&mut self, label: &Label, value: &[u8]) {
        self.erase(label);
        self.unwritten.insert(label.clone(), Zeroizing::new(value.into()));
    }

    pub fn erase(&mut self, label: &Label) {
        self.unwritten.remove(label);
        self.unwiped.extend(self.held.remove(label));
    }

    /// Makes durable the parts that were put. It overwrites none that was erased since the last wipe.
    pub fn write(&mut self) -> io::Result<()> {
        if self.unwritten.is_empty() {
            return Ok(());
        }
        let file = self.file()?;
        for (label, value) in std::mem::take(&mut self.unwritten) {
            let bytes = encode(&label, &value);
            let sectors = self.first_free(bytes.len() / SECTOR_BYTES);
            write_at(&file, &bytes, (sectors.start * SECTOR_BYTES) as u64)?;
            self.held.insert(label, sectors);
        }
        file.sync_data()
    }

    /// Overwrites the parts that were erased or replaced.
    pub fn wipe(&mut self) -> io::Result<()> {
        if self.unwiped.is_empty() {
            return Ok(());
        }
        let file = self.file()?;
        for sectors in self.unwiped.drain(..) {
            let zeros = vec![0; sectors.len() * SECTOR_BYTES];
            write_at(&file, &zeros, (sectors.start * SECTOR_BYTES) as u64)?;
        }
        file.sync_data()
    }

    fn first_free(&self, count: usize) -> Sectors {
        let used = self.held.values().chain(&self.unwiped).map(|it| (it.start, it.end));
        let mut first = 0;
        for (start, end) in BTreeSet::from_iter(used) {
            if first + count <= start {
                break;
            }
            first = end;
        }
        first..first + count
    }

    /// A witness has thousands of these files, and so keeps none open.
    fn file(&self) -> io::Result<File> {
        let mut options = OpenOptions::new();
        let file =
            options.read(true).write(true).create(true).mode(PRIVATE_MODE).open(&self.path)?;
        if file.metadata()?.len() == 0 {
            // The name first: a file that holds anything is taken to have a durable one.
            files::sync_parent(&self.path)?;
        }
        Ok(file)
    }
}

/// The sound values in a table that its owner may be writing.
pub fn peek(path: &Path) -> io::Result<Saved> {
    let found = Zeroizing::new(basin_archive::read_all_that_can_be(path)?);
    Ok((0..found.len()).step_by(SECTOR_BYTES).filter_map(|at| decode(&found[at..])).collect())
}

fn encode(Label(label): &Label, value: &[u8]) -> Secret {
    let body = Zeroizing::new([&[label.len() as u8], label.as_bytes(), value].concat());
    let [length, crc] = [body.len() as u32, crc32fast::hash(&body)].map(u32::to_le_bytes);
    let record = Zeroizing::new([&length, &crc, &body[..]].concat());
    let payloads = record.chunks(SECTOR_BYTES - 1);
    let mut bytes = Zeroizing::new(vec![0; payloads.len() * SECTOR_BYTES]);
    for (sector, payload) in bytes.chunks_mut(SECTOR_BYTES).zip(payloads) {
        sector[0] = CONTINUES;
        sector[1..=payload.len()].copy_from_slice(payload);
    }
    bytes[0] = BEGINS;
    bytes
}

/// The record that begins in the first of these sectors, if it is sound.
fn decode(bytes: &[u8]) -> Option<(Label, Secret)> {
    let sectors: &[[u8; SECTOR_BYTES]] = bytes.as_chunks().0;
    let own = sectors.chunk_by(|_, next| next[0] == CONTINUES).next()?;
    let payloads = Vec::from_iter(own.iter().map(|sector| &sector[1..]));
    let record = Zeroizing::new((own[0][0] == BEGINS).then(|| payloads.concat())?);
    let (length, rest) = record.split_first_chunk()?;
    let (crc, rest) = rest.split_first_chunk()?;
    let body = rest.get(..u32::from_le_bytes(*length) as usize)?;
    let (label_bytes, rest) =
        body.split_first().filter(|_| crc32fast::hash(body) == u32::from_le_bytes(*crc))?;
    let (label, value) = rest.split_at_checked((*label_bytes).into())?;
    Some((Label(String::from_utf8(label.into()).ok()?), Zeroizing::new(value.into())))
}
