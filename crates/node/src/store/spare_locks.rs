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
//! So a copy that is damaged counts as none, and a witness that cannot write it warns and votes on.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use basin_archive::blocks::write_at;
use basin_protocol::consensus::LOCK_PREFIX;
use basin_protocol::machine::Label;
use basin_protocol::statement::{decode, encode};
use basin_reading::warning::Warning;

use crate::files::{self, PUBLIC_MODE};

type Locks = BTreeMap<String, Vec<u8>>;

pub struct SpareLocks {
    path: PathBuf,
    locks: Locks,
    /// These stay until the next lock of their line, since the outcomes that replaced them can be lost too.
    erased: BTreeSet<String>,
    is_written: bool,
    /// Why the copy is not being kept.
    pub warning: Option<Warning>,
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
        (Self { path: path.into(), locks, erased, is_written: true, warning: None }, held)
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

    /// Returns the file for [`SpareLocks::sync`], if it has written anything.
    pub fn write(&mut self) -> Option<File> {
        if std::mem::replace(&mut self.is_written, true) {
            return None;
        }
        self.overwrite().map_err(|error| self.fail(&error)).ok()
    }

    pub fn sync(&mut self, file: File) {
        match file.sync_data() {
            Ok(()) => self.warning = None,
            Err(error) => self.fail(&error),
        }
    }

    fn fail(&mut self, error: &io::Error) {
        let warning = Warning::LocksUnwritten(format!("{}: {error}", self.path.display()).into());
        if self.warning.replace(warning.clone()).is_none() {
            tracing::warn!("{warning}");
        }
    }

    fn overwrite(&self) -> io::Result<File> {
        let locks = encode(&self.locks);
        let [length, crc] = [locks.len() as u32, crc32fast::hash(&locks)].map(u32::to_le_bytes);
        let mut options = OpenOptions::new();
        options.read(true).write(true).create(true).truncate(false).mode(PUBLIC_MODE);
        let file = options.open(&self.path)?;
        if file.metadata()?.len() == 0 {
            files::sync_parent(&self.path)?;
        }
        write_at(&file, &[&length, &locks[..], &crc].concat(), 0).map(|_| file)
    }
}

/// Whether a lock is on the epochs or on the log. `None` for any other value.
fn line_of(label: &str) -> Option<&str> {
    label.strip_prefix(LOCK_PREFIX)?.split('-').next()
}
