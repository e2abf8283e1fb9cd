//! The values that a machine saves: small, few, and often replaced.
//!
//! Whatever is read back has passed a checksum. What fails it is reported and treated as missing,
//! which the protocol must survive anyway, since an operator may empty the directory.

mod copies;
mod disk;
mod journal;
mod mark;
mod parts;
mod recorder;
mod reports;
mod secrets;
mod shared;
mod spares;
mod state;
#[cfg(test)]
mod tests;
mod trial;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use basin_protocol::log::PART_PREFIX;
use basin_protocol::machine::Label;
use basin_protocol::restart::mark::blank;
use basin_reading::ReachId;
use basin_reading::warning::Warning;
use copies::Copies;
pub(crate) use copies::MarkReader;
pub use disk::{Disk, Write};
pub(crate) use mark::MarkFile;
use parts::Parts;
pub use recorder::Recorder;
use secrets::Secrets;
pub use shared::SharedLog;
pub(crate) use spares::spare_head;
use spares::{Spares, brings_back_shares};
use state::State;
use trial::TrialRecord;
use zeroize::Zeroizing;

pub type Saved = BTreeMap<Label, Zeroizing<Vec<u8>>>;

/// After an error the store must not be used again: nobody knows what reached the disk.
pub struct Store {
    dir: PathBuf,
    state: State,
    secrets: Secrets,
    parts: Parts,
    /// A station's.
    mark: Option<MarkFile>,
    /// A witness's mark and locks.
    copies: Option<Copies>,
    must_sync_mark: bool,
    /// Only a witness has them.
    spares: Option<Spares>,
    /// Only a station that runs on a copy of its data has one.
    trial: Option<TrialRecord>,
}

impl Store {
    /// Makes `dir` if need be, and returns all that it holds.
    pub fn open(dir: &Path) -> Result<(Self, Saved)> {
        Self::open_with(dir, None)
    }

    /// Likewise for a reach that shares its syncs with all others that use this log.
    pub fn open_sharing(dir: &Path, log: &SharedLog, reach: ReachId) -> Result<(Self, Saved)> {
        Self::open_with(dir, Some((log, reach)))
    }

    fn open_with(dir: &Path, shared: Option<(&SharedLog, ReachId)>) -> Result<(Self, Saved)> {
        let open = || {
            DirBuilder::new().recursive(true).mode(0o700).create(dir)?;
            let (state, values) = State::open(dir, shared)?;
            let (secrets, mut saved) = Secrets::open(dir)?;
            let (parts, more) = Parts::open(dir.join(parts::FILE_NAME))?;
            saved.extend(more);
            saved.extend(values.into_iter().map(|(label, value)| (label, value.into())));
            anyhow::Ok((
                Self {
                    dir: dir.into(),
                    state,
                    secrets,
                    parts,
                    mark: None,
                    copies: None,
                    must_sync_mark: false,
                    spares: None,
                    trial: None,
                },
                saved,
            ))
        };
        open().with_context(|| format!("cannot open the saved state in {}", dir.display()))
    }

    /// From now on it keeps a copy of a station's mark in this file. Returns the copy that is there.
    pub fn pin_mark(&mut self, path: &Path) -> Result<Option<Vec<u8>>> {
        let held = MarkFile::read(path)?;
        self.mark = Some(MarkFile::at(path));
        Ok(held)
    }

    /// From now on it keeps a witness's mark and locks in this log, and its [`Spares`] beside this pin.
    /// What they hold is saved again. Returns the copy of the mark.
    pub fn pin_copies(
        &mut self,
        (log, reach): (&SharedLog, ReachId),
        pin_path: &Path,
        saved: &mut Saved,
    ) -> Result<Option<Vec<u8>>> {
        let (copies, mark, locks) = Copies::open(log, reach, pin_path)?;
        self.copies = Some(copies);
        self.take_spares(pin_path, saved, mark.is_some().then_some(locks)).map(|()| mark)
    }

    /// For a witness that will only erase.
    pub fn pin_spares(&mut self, pin_path: &Path, saved: &mut Saved) -> Result<()> {
        self.take_spares(pin_path, saved, None)
    }

    /// If the mark is lost too, the disk must go on looking empty, and there are no `locks`. The parts
    /// may be the last, so they stay, and the machine is given them. With them it gets a blank mark that
    /// has no copy, or it would take the disk for one of a format that kept no marks.
    fn take_spares(&mut self, pin: &Path, saved: &mut Saved, locks: Option<Saved>) -> Result<()> {
        let (mut spares, mut held) = Spares::open(pin)?;
        let has_its_mark = locks.is_some();
        held.extend(locks.unwrap_or_default());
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
        for (label, value) in saved.iter() {
            spares.put(label, value);
            self.copies.iter_mut().for_each(|it| it.put_if_a_lock(label, value));
        }
        self.spares = Some(spares);
        self.sync()
    }

    fn write_copies(&mut self) -> Result<()> {
        let must_sync = std::mem::take(&mut self.must_sync_mark);
        self.spares.as_mut().map(Spares::sync).transpose()?;
        self.trial.as_mut().map(TrialRecord::sync).transpose()?;
        self.copies.as_mut().map(|it| it.sync(must_sync)).transpose()?;
        let Some(mark) = &mut self.mark else { return Ok(()) };
        mark.write();
        must_sync.then(|| mark.sync()).and(mark.warning.clone()).map_or(Ok(()), |why| bail!(why))
    }

    /// For the operator, while a copy that the node can do without cannot be written.
    pub fn warning(&self) -> Option<Warning> {
        self.mark.as_ref()?.warning.clone()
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
                self.state.put(label, value);
                self.copies.iter_mut().for_each(|it| it.put(label, value));
                self.trial.iter_mut().for_each(|it| it.put(label, value));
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
                self.state.erase(label);
                self.copies.iter_mut().for_each(|it| it.erase(label));
                self.trial.iter_mut().for_each(|it| it.erase(label));
            }
            self.spares.iter_mut().for_each(|it| it.erase(label));
            anyhow::Ok(())
        };
        erase().with_context(|| format!("cannot erase {} in {}", label.0, self.dir.display()))
    }

    /// A part needs no other value, but its wipe needs the erasure that is in the journal.
    pub fn sync(&mut self) -> Result<()> {
        let written = self.parts.write().map_err(Into::into).and_then(|()| self.state.sync());
        written.with_context(|| self.cannot_write())?;
        self.write_copies()?;
        self.parts.wipe().with_context(|| self.cannot_write())
    }

    fn cannot_write(&self) -> String {
        format!("cannot write to {}", self.dir.display())
    }

    /// Writes the erasures that were waiting for a sync to share, and leaves nothing in a shared log alone.
    pub fn close(mut self) -> Result<()> {
        self.sync()?;
        self.state.fold().with_context(|| self.cannot_write())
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
