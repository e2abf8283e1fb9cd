//! All that one reach writes, and how a batch of it is made durable in few syncs.
//!
//! Writes reach the disk in their order, so a power cut leaves a state that the machine has been in.
//! Neighbours that go to the same file share a sync.
//!
//! A new outcome takes no sync of the archive, and nor does its proof of `missed`. They share the journal's,
//! under labels that the machine never sees, and stay there until the archive is next synced. A start puts
//! them back (D3). The same holds for a witness's spare reports.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use basin_archive::{Archive, MissedRun};
use basin_protocol::durability::Needs;
use basin_protocol::machine::Label;
use basin_protocol::saved::{READING_PREFIX, SavedReading};
use basin_protocol::statement::{encode, load};
use basin_reading::{Epoch, GroupKey, Outcome, Roster, SignedPage};
use bytes::Bytes;
use zeroize::Zeroizing;

use super::reports::JournaledReports;
use super::{Saved, Store};
use crate::keys;

/// The archive is synced once in so many epochs. Reaches take turns at that.
const EPOCHS_IN_THE_JOURNAL: u64 = 64;
/// More are history that is being copied, and go straight to the archive.
pub const MOST_JOURNALED_AT_ONCE: usize = 16;
const MISS_PREFIX: &str = "miss-";
const PROOF_PREFIX: &str = "missed-run-";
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
    /// Every amendment, and the new rosters. The disk publishes those itself, since it serves the
    /// readings that follow them before the commit ends, and a reading takes its datum from its roster.
    Rosters(Vec<Bytes>, Vec<(Arc<Roster>, Option<Bytes>)>),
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
    /// The epochs whose outcomes are in the journal, and may not be durable in the archive.
    epochs: BTreeSet<Epoch>,
    /// The labels of those outcomes and of their proofs.
    labels: Vec<Label>,
    reports: JournaledReports,
}

/// What the archive may serve once the journal is synced.
#[derive(Default)]
struct Journaled {
    runs: Vec<MissedRun>,
    outcomes: Vec<(Epoch, Outcome)>,
}

impl Disk {
    /// Moves the journal's outcomes from `saved`, which is what the store held, into the archive.
    pub fn open(
        (store, saved): (Store, &mut Saved),
        archive: Archive,
        pin_path: PathBuf,
    ) -> Result<Self> {
        let readings =
            load(saved, READING_PREFIX).map(|(epoch, level_mm, signature): SavedReading| {
                (epoch, Outcome::Signed { level_mm, signature })
            });
        let misses = load(saved, MISS_PREFIX).map(|epoch: Epoch| (epoch, Outcome::Missed));
        let mut outcomes = Vec::from_iter(readings.chain(misses));
        let epochs = outcomes.iter().map(|it| it.0).collect();
        // A reading may have replaced a `missed` since.
        outcomes.retain(|it| it.1 != Outcome::Missed || archive.outcome(it.0).is_none());
        let runs = load(saved, PROOF_PREFIX)
            .map(|(run, proof): (RangeInclusive<Epoch>, Vec<u8>)| (run, proof.into()));
        archive.record_unsynced(runs.collect(), &outcomes).context(CANNOT_RECORD)?;
        let reports = JournaledReports::restore(saved, &archive);
        archive.note_the_journal_read();
        let is_own = |Label(label): &Label| {
            [READING_PREFIX, MISS_PREFIX, PROOF_PREFIX].iter().any(|it| label.starts_with(it))
        };
        let labels = saved.extract_if(.., |label, _| is_own(label)).map(|it| it.0).collect();
        Ok(Self { store, archive, pin_path, epochs, labels, reports })
    }

    /// Returns once the writes are durable, but for plain erasures, which share the next commit's sync.
    pub fn commit(&mut self, writes: &[Write]) -> Result<()> {
        self.reports.update(&mut self.store.state, &self.archive);
        let (mut news, mut is_its_turn) = (Journaled::default(), false);
        for run in writes.chunk_by(|a, b| a.is_for_the_archive() && b.is_for_the_archive()) {
            match run {
                [Write::Put(label, value)] => self.store.put(label, value)?,
                [Write::Erase(label)] => self.store.erase(label)?,
                [Write::SyncMark] => self.store.sync_mark_next(),
                _ if let Some(more) = self.as_news(run) => {
                    is_its_turn |= more.outcomes.iter().any(|it| self.has_its_turn_in(it.0));
                    self.journal(&more);
                    news.runs.extend(more.runs);
                    news.outcomes.extend(more.outcomes);
                }
                _ => {
                    // A page that is held is not fetched again, so it must not outlast its readings.
                    self.sync_and_serve(std::mem::take(&mut news))?;
                    self.write_outside_the_store(run)?;
                }
            }
        }
        self.sync_and_serve(news)?;
        if is_its_turn || self.labels.len() as u64 > 2 * EPOCHS_IN_THE_JOURNAL {
            self.sync_archive()?;
        }
        Ok(())
    }

    fn has_its_turn_in(&self, epoch: Epoch) -> bool {
        epoch % EPOCHS_IN_THE_JOURNAL == u64::from(self.archive.reach().0) % EPOCHS_IN_THE_JOURNAL
    }

    /// These writes, if they are a few proofs and outcomes of epochs that have had none.
    fn as_news(&self, run: &[Write]) -> Option<Journaled> {
        let mut news = Journaled::default();
        for write in run {
            match write {
                Write::Missed(runs) => news.runs.extend_from_slice(runs),
                Write::Outcomes(outcomes) => news.outcomes.extend_from_slice(outcomes),
                _ => return None,
            }
        }
        let mut seen = BTreeSet::new();
        let is_new = |&(epoch, _): &(Epoch, Outcome)| {
            seen.insert(epoch)
                && !self.epochs.contains(&epoch)
                && self.archive.newest_gap(epoch..=epoch).is_some()
        };
        if news.runs.len().max(news.outcomes.len()) > MOST_JOURNALED_AT_ONCE {
            return None;
        }
        // Several sources may give the same proof, and what is served is durable already.
        let missed = Some(Outcome::Missed);
        news.outcomes.retain(|it| Some(it.1) != missed || self.archive.outcome(it.0) != missed);
        news.outcomes.iter().all(is_new).then_some(news)
    }

    fn journal(&mut self, Journaled { runs, outcomes }: &Journaled) {
        let proofs = runs.iter().map(|(run, proof)| {
            (format!("{PROOF_PREFIX}{}-{}", run.start(), run.end()), encode(&(run, &proof[..])))
        });
        let values = outcomes.iter().map(|&(epoch, outcome)| match outcome {
            Outcome::Missed => (format!("{MISS_PREFIX}{epoch}"), encode(&epoch)),
            Outcome::Signed { level_mm, signature } => {
                let reading: SavedReading = (epoch, level_mm, signature);
                (format!("{READING_PREFIX}{epoch}"), encode(&reading))
            }
        });
        for (label, value) in proofs.chain(values).map(|(label, value)| (Label(label), value)) {
            self.store.state.put(&label, &value);
            self.labels.push(label);
        }
        self.epochs.extend(outcomes.iter().map(|it| it.0));
    }

    fn sync_and_serve(&mut self, Journaled { runs, outcomes }: Journaled) -> Result<()> {
        self.store.sync()?;
        if !runs.is_empty() || !outcomes.is_empty() {
            self.archive.record_unsynced(runs, &outcomes).context(CANNOT_RECORD)?;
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
                Write::Rosters(amendments, new) => {
                    keys::save_rosters(&self.pin_path, amendments)?;
                    for (roster, amendment) in new.iter().cloned() {
                        self.archive.publish_roster(roster, amendment);
                    }
                    self.archive.keep_rosters();
                }
                Write::Put(..) | Write::Erase(_) | Write::SyncMark => {}
            }
        }
        self.archive.record_proven(missed, &outcomes).context(CANNOT_RECORD)?;
        self.archive.record_pages(&pages).context(CANNOT_RECORD)
    }

    fn sync_archive(&mut self) -> Result<()> {
        let epochs = Vec::from_iter(std::mem::take(&mut self.epochs));
        self.archive.sync_outcomes(&epochs).context(CANNOT_RECORD)?;
        self.labels.drain(..).try_for_each(|label| self.store.erase(&label))
    }

    /// A crowded server would take minutes to sync every reach's own files, so it leaves that to the shared log.
    pub fn close(mut self) -> Result<()> {
        if self.archive.is_crowded() {
            // Its reports are spare copies, which stop nothing.
            self.archive.save_reports().ok();
            return self.archive.write_outcomes().context(CANNOT_RECORD);
        }
        self.sync_archive()?;
        self.store.close()
    }
}
