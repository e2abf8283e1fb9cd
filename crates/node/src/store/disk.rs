//! All that one reach writes, and how a batch of it is made durable in few syncs.
//!
//! Writes reach the disk in their order, so a power cut leaves a state that the machine has been in.
//! Neighbours that go to the same file share a sync.
//!
//! A new reading takes no sync of the archive. It shares the journal's, under a label that the machine
//! never sees, and stays there until the archive is next synced. A start puts such readings back (D3).

use std::path::PathBuf;

use anyhow::{Context, Result};
use basin_archive::{Archive, MissedRun};
use basin_protocol::durability::Needs;
use basin_protocol::machine::Label;
use basin_protocol::saved::{READING_PREFIX, SavedReading};
use basin_protocol::statement::{encode, load};
use basin_reading::{Epoch, GroupKey, Outcome, SignedPage};
use bytes::Bytes;
use zeroize::Zeroizing;

use super::{Saved, Store};
use crate::keys;

/// The archive is synced once the journal holds so many readings for it.
const MAX_JOURNALED_READINGS: usize = 64;
const CANNOT_RECORD: &str = "cannot write to the archive";

pub enum Write {
    Put(Label, Zeroizing<Vec<u8>>),
    Erase(Label),
    SyncMark,
    Outcomes(Vec<(Epoch, Outcome)>),
    Missed(Vec<MissedRun>),
    Page(Box<SignedPage>),
    /// This and the rest lie beside the identity.
    Key(Box<GroupKey>),
    FirstEpoch(Epoch),
    Rosters(Vec<Bytes>),
}

impl Write {
    /// Nothing waits for the erasure of a value that is no secret, since that may reappear anyway.
    pub fn is_among(&self, needs: Needs) -> bool {
        match self {
            Self::Put(label, _) => needs.includes(label),
            Self::Erase(label) if !label.is_secret() => false,
            _ => needs == Needs::All,
        }
    }

    fn is_for_the_archive(&self) -> bool {
        matches!(self, Self::Outcomes(_) | Self::Missed(_) | Self::Page(_))
    }
}

/// After an error it must not be used again.
pub struct Disk {
    pub store: Store,
    pub archive: Archive,
    pin_path: PathBuf,
    /// The epochs whose readings are in the journal, and may not be durable in the archive.
    journaled: Vec<Epoch>,
}

impl Disk {
    /// Moves the journal's readings from `saved`, which is what the store held, into the archive.
    pub fn open(
        (mut store, saved): (Store, &mut Saved),
        archive: Archive,
        pin_path: PathBuf,
    ) -> Result<Self> {
        let readings = Vec::from_iter(load(saved, READING_PREFIX).map(
            |(epoch, level_mm, signature): SavedReading| {
                (epoch, Outcome::Signed { level_mm, signature })
            },
        ));
        archive.record(&readings).context(CANNOT_RECORD)?;
        for (label, _) in saved.extract_if(.., |label, _| label.0.starts_with(READING_PREFIX)) {
            store.erase(&label)?;
        }
        Ok(Self { store, archive, pin_path, journaled: Vec::new() })
    }

    /// Returns once the writes are durable, but for plain erasures, which share the next commit's sync.
    pub fn commit(&mut self, writes: &[Write]) -> Result<()> {
        let mut readings = Vec::new();
        for run in writes.chunk_by(|a, b| a.is_for_the_archive() && b.is_for_the_archive()) {
            match run {
                [Write::Put(label, value)] => self.store.put(label, value)?,
                [Write::Erase(label)] => self.store.erase(label)?,
                [Write::SyncMark] => self.store.sync_mark_next(),
                [Write::Outcomes(outcomes)] if self.journal(outcomes) => readings.extend(outcomes),
                _ => {
                    // A page that is held is not fetched again, so it must not outlast its readings.
                    self.sync_and_serve(&std::mem::take(&mut readings))?;
                    self.write_outside_the_store(run)?;
                }
            }
        }
        self.sync_and_serve(&readings)?;
        if self.journaled.len() >= MAX_JOURNALED_READINGS {
            self.sync_archive()?;
        }
        Ok(())
    }

    /// Puts the outcomes in the journal if they are one new reading, and returns whether they are.
    fn journal(&mut self, outcomes: &[(Epoch, Outcome)]) -> bool {
        let &[(epoch, Outcome::Signed { level_mm, signature })] = outcomes else { return false };
        if self.journaled.contains(&epoch) || self.archive.newest_gap(epoch..=epoch).is_none() {
            return false;
        }
        let reading: SavedReading = (epoch, level_mm, signature);
        self.store.journal.put(&label_of(epoch), &encode(&reading));
        self.journaled.push(epoch);
        true
    }

    fn sync_and_serve(&mut self, readings: &[(Epoch, Outcome)]) -> Result<()> {
        self.store.sync()?;
        if !readings.is_empty() {
            self.archive.record_unsynced(readings).context(CANNOT_RECORD)?;
        }
        Ok(())
    }

    /// Proofs go before their outcomes, and those before their pages.
    fn write_outside_the_store(&self, run: &[Write]) -> Result<()> {
        let (mut missed, mut outcomes, mut pages) = (Vec::new(), Vec::new(), Vec::new());
        for write in run {
            match write {
                Write::Missed(runs) => missed.extend_from_slice(runs),
                Write::Outcomes(more) => outcomes.extend_from_slice(more),
                Write::Page(page) => pages.push(SignedPage::clone(page)),
                Write::Key(key) => keys::save_pin(&self.pin_path, key)?,
                Write::FirstEpoch(epoch) => keys::save_first_epoch(&self.pin_path, *epoch),
                Write::Rosters(amendments) => keys::save_rosters(&self.pin_path, amendments)?,
                Write::Put(..) | Write::Erase(_) | Write::SyncMark => {}
            }
        }
        self.archive.record_missed(missed).context(CANNOT_RECORD)?;
        if !outcomes.is_empty() {
            self.archive.record(&outcomes).context(CANNOT_RECORD)?;
        }
        self.archive.record_pages(&pages).context(CANNOT_RECORD)
    }

    fn sync_archive(&mut self) -> Result<()> {
        self.archive.sync_outcomes(&self.journaled).context(CANNOT_RECORD)?;
        self.journaled.drain(..).try_for_each(|epoch| self.store.erase(&label_of(epoch)))
    }

    pub fn close(mut self) -> Result<()> {
        self.sync_archive()?;
        self.store.close()
    }
}

fn label_of(epoch: Epoch) -> Label {
    Label(format!("{READING_PREFIX}{epoch}"))
}
