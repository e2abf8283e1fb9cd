//! A spare copy of a witness's locks, which lies beside its mark (C5).
//!
//! ```text
//! file = length:u32 locks crc:u32 leftovers
//! ```
//!
//! The mark says only that a lock is lost. Witnesses that lose the only locks on a level together would
//! all abstain there, until the authority recovers the reach. With this copy they have forgotten nothing.
//!
//! No safety rests on it, for a lock proves itself, and one that is missing leaves the witness abstaining.
//! So it is never synced, and a copy that is damaged or cannot be written counts as none.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use basin_protocol::consensus::LOCK_PREFIX;
use basin_protocol::machine::Label;
use basin_protocol::statement::{decode, encode};

use crate::files::PUBLIC_MODE;

type Locks = BTreeMap<String, Vec<u8>>;

pub struct SpareLocks {
    path: PathBuf,
    locks: Locks,
    /// These stay until the next lock of their line, since the outcomes that replaced them can be lost too.
    erased: BTreeSet<String>,
    is_written: bool,
}

impl SpareLocks {
    /// Also returns what the file holds.
    pub fn open(path: &Path) -> (Self, Locks) {
        let read = |bytes: Vec<u8>| {
            let (length, rest) = bytes.split_first_chunk()?;
            let (locks, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
            (crc32fast::hash(locks).to_le_bytes() == *rest.first_chunk()?)
                .then(|| decode(locks).ok())?
        };
        let (locks, erased) = Default::default();
        let held = fs::read(path).ok().and_then(read).unwrap_or_default();
        (Self { path: path.into(), locks, erased, is_written: true }, held)
    }

    pub fn put(&mut self, Label(label): &Label, value: &[u8]) {
        let Some(line) = line_of(label) else { return };
        for replaced in self.erased.extract_if(.., |it| line_of(it) == Some(line)) {
            self.locks.remove(&replaced);
        }
        self.locks.insert(label.clone(), value.into());
        self.is_written = false;
    }

    pub fn erase(&mut self, Label(label): &Label) {
        if self.locks.contains_key(label) {
            self.erased.insert(label.clone());
        }
    }

    pub fn write(&mut self) -> io::Result<()> {
        if std::mem::replace(&mut self.is_written, true) {
            return Ok(());
        }
        let locks = encode(&self.locks);
        let [length, crc] = [locks.len() as u32, crc32fast::hash(&locks)].map(u32::to_le_bytes);
        let mut options = OpenOptions::new();
        options.write(true).create(true).truncate(false).mode(PUBLIC_MODE);
        options.open(&self.path)?.write_all(&[&length, &locks[..], &crc].concat())
    }
}

/// Whether a lock is on the epochs or on the log. `None` for any other value.
fn line_of(label: &str) -> Option<&str> {
    label.strip_prefix(LOCK_PREFIX)?.split('-').next()
}
