//! The values that a machine saves: small, few, and often replaced.
//!
//! Whatever is read back has passed a checksum. What fails it is reported and treated as missing,
//! which the protocol must survive anyway, since an operator may empty the directory.

mod disk;
mod journal;
mod mark;
mod parts;
mod secrets;
mod spare_locks;
mod spares;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use basin_protocol::log::PART_PREFIX;
use basin_protocol::machine::Label;
use basin_protocol::restart::mark::blank;
use basin_reading::warning::Warning;
pub use disk::{Disk, Write};
use journal::Journal;
pub(crate) use mark::MarkFile;
use parts::Parts;
use secrets::Secrets;
pub(crate) use spares::spare_head;
use spares::{Spares, brings_back_shares};
use zeroize::Zeroizing;

use crate::files;

pub type Saved = BTreeMap<Label, Zeroizing<Vec<u8>>>;

/// After an error the store must not be used again: nobody knows what reached the disk.
pub struct Store {
    dir: PathBuf,
    journal: Journal,
    secrets: Secrets,
    parts: Parts,
    mark: Option<MarkFile>,
    must_sync_mark: bool,
    /// Only a witness has them.
    spares: Option<Spares>,
}

impl Store {
    /// Makes `dir` if need be, and returns all that it holds.
    pub fn open(dir: &Path) -> Result<(Self, Saved)> {
        let open = || {
            DirBuilder::new().recursive(true).mode(0o700).create(dir)?;
            files::sync_parent(dir)?;
            let journal = Journal::open(dir)?;
            let (secrets, mut saved) = Secrets::open(dir)?;
            let (parts, more) = Parts::open(dir.join(parts::FILE_NAME))?;
            saved.extend(more);
            let values = journal.values().iter();
            saved.extend(values.map(|(label, value)| (label.clone(), value.clone().into())));
            anyhow::Ok((
                Self {
                    dir: dir.into(),
                    journal,
                    secrets,
                    parts,
                    mark: None,
                    must_sync_mark: false,
                    spares: None,
                },
                saved,
            ))
        };
        open().with_context(|| format!("cannot open the saved state in {}", dir.display()))
    }

    /// From now on it keeps a copy of the mark in this file. Returns the copy that is there.
    pub fn pin_mark(&mut self, path: &Path) -> Option<Vec<u8>> {
        let (file, held) = MarkFile::open(path);
        self.mark = Some(file);
        held
    }

    /// From now on it keeps a witness's [`Spares`] beside this pin. What they hold is saved again.
    ///
    /// If the mark is lost too, the disk must go on looking empty, and the locks prove nothing. The parts
    /// may be the last, so they stay, and the machine is given them. With them it gets a blank mark that
    /// has no copy, or it would take the disk for one of a format that kept no marks.
    pub fn pin_spares(
        &mut self,
        pin_path: &Path,
        saved: &mut Saved,
        has_its_mark: bool,
    ) -> Result<()> {
        let (mut spares, held) = Spares::open(pin_path)?;
        for (label, value) in held {
            match saved.entry(label) {
                Entry::Vacant(entry) if has_its_mark => {
                    self.put(entry.key(), &value)?;
                    entry.insert(value);
                }
                Entry::Vacant(entry) if brings_back_shares(entry.key(), &value) => {
                    entry.insert(value);
                    saved.entry(Label(Label::MARK.into())).or_insert_with(|| blank().into());
                }
                Entry::Vacant(entry) => spares.erase(entry.key()),
                Entry::Occupied(_) => {}
            }
        }
        saved.iter().for_each(|(label, value)| spares.put(label, value));
        self.spares = Some(spares);
        self.sync()
    }

    fn write_copies(&mut self) -> Result<()> {
        let (must_sync, mark) = (std::mem::take(&mut self.must_sync_mark), &mut self.mark);
        let mut copy_mark = || {
            let mark = mark.as_mut()?;
            mark.write();
            must_sync.then(|| mark.sync()).and(mark.warning.clone())
        };
        let failure = match &mut self.spares {
            Some(spares) => spares.sync(copy_mark)?,
            None => copy_mark(),
        };
        failure.map_or(Ok(()), |why| bail!(why))
    }

    /// For the operator, while a copy that the node can do without cannot be written.
    pub fn warning(&self) -> Option<Warning> {
        let of_locks = || self.spares.as_ref()?.locks.warning.clone();
        self.mark.as_ref().and_then(|it| it.warning.clone()).or_else(of_locks)
    }

    /// The next [`Store::sync`] makes the copy of the mark outlast a power cut too, or fails.
    pub fn sync_mark_next(&mut self) {
        self.must_sync_mark = true;
    }

    fn is_in_the_table(&self, label: &Label) -> Result<bool> {
        Ok(label.0.starts_with(PART_PREFIX) && !self.secrets.has(label)?)
    }

    /// The value is durable after the next [`Store::sync`].
    pub fn put(&mut self, label: &Label, value: &[u8]) -> Result<()> {
        let mut put = || {
            check(label)?;
            if self.is_in_the_table(label)? {
                self.parts.put(label, value);
            } else if label.is_secret() {
                self.sync()?;
                self.secrets.put(label, value)?;
            } else {
                if let Some(mark) = self.mark.as_mut().filter(|_| label.0 == Label::MARK) {
                    mark.unwritten = Some(value.into());
                }
                self.journal.put(label, value);
            }
            self.spares.iter_mut().for_each(|it| it.put(label, value));
            anyhow::Ok(())
        };
        put().with_context(|| format!("cannot save {} in {}", label.0, self.dir.display()))
    }

    /// A secret is wiped by the next [`Store::sync`], once all earlier writes are durable. Anything else
    /// costs no sync of its own, and so may reappear after a crash.
    pub fn erase(&mut self, label: &Label) -> Result<()> {
        let mut erase = || {
            check(label)?;
            if self.is_in_the_table(label)? {
                self.parts.erase(label);
            } else if label.is_secret() {
                self.sync()?;
                self.secrets.erase(label)?;
            } else {
                self.journal.erase(label);
            }
            self.spares.iter_mut().for_each(|it| it.erase(label));
            anyhow::Ok(())
        };
        erase().with_context(|| format!("cannot erase {} in {}", label.0, self.dir.display()))
    }

    /// A part needs no other value, but its wipe needs the erasure that is in the journal.
    pub fn sync(&mut self) -> Result<()> {
        let written = self.parts.write().and_then(|()| self.journal.sync());
        written.with_context(|| self.cannot_write())?;
        self.write_copies()?;
        self.parts.wipe().with_context(|| self.cannot_write())
    }

    fn cannot_write(&self) -> String {
        format!("cannot write to {}", self.dir.display())
    }

    /// Writes the erasures that were waiting for a sync to share.
    pub fn close(mut self) -> Result<()> {
        self.sync()?;
        self.journal.commit().with_context(|| self.cannot_write())
    }
}

/// A secret's label is its file's name.
fn check(label: &Label) -> Result<()> {
    const MAX_LABEL_BYTES: usize = 64;
    let is_plain = |byte: u8| byte.is_ascii_lowercase() || byte.is_ascii_digit() || byte == b'-';
    let is_good = (1..=MAX_LABEL_BYTES).contains(&label.0.len()) && label.0.bytes().all(is_plain);
    ensure!(is_good, "that is not a valid label");
    Ok(())
}
