//! A node's data directory, which keeps only what the driver's contract promises.
//!
//! Writes wait in a queue until a sync. A crash keeps some prefix of that queue, and may bring back
//! erased values that were not secrets.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use basin_protocol::Ledger;
use basin_protocol::consensus::Settled;
use basin_protocol::history::UNDECIDED_PREFIX;
use basin_protocol::keys::Vault;
use basin_protocol::machine::{Damage, Label};
use basin_protocol::statement::load;
use basin_protocol::verdict::Verdict;
use basin_reading::{Epoch, Outcome, SignedPage};
use bytes::Bytes;
use rand::Rng;
use zeroize::Zeroizing;

use super::Dice;

/// Only the latest erasures can be undone by a crash; a real log is compacted too.
const MAX_GHOSTS: usize = 8;

/// What is durable. Clone it to keep an old copy; the default is an empty disk.
#[derive(Clone, Default)]
pub struct Disk {
    pub values: BTreeMap<Label, Zeroizing<Vec<u8>>>,
    pub outcomes: BTreeMap<Epoch, Outcome>,
    /// By their first epoch.
    pub pages: BTreeMap<Epoch, SignedPage>,
    /// Proofs of the missed runs that no pages cover, by their last and first epochs.
    pub missed: BTreeMap<(Epoch, Epoch), Bytes>,
    /// What the running process has found.
    pub(super) damage: Damage,
    /// It never finishes reading its history back.
    pub is_unread: bool,
    ghosts: Vec<(Label, Zeroizing<Vec<u8>>)>,
}

pub(super) enum Write {
    Put(Label, Zeroizing<Vec<u8>>),
    Erase(Label),
    Record(Epoch, Outcome),
    Missed(RangeInclusive<Epoch>, Bytes),
    Page(Box<SignedPage>),
}

impl Disk {
    pub fn mark(&self) -> Option<Vec<u8>> {
        self.values.get(&Label(Label::MARK.into())).map(|mark| mark.to_vec())
    }

    /// Whether the epoch has no outcome, and its page or else a saved proof says that it is closed (C3, K8).
    pub fn is_undecided(&self, epoch: Epoch) -> bool {
        let mut proofs = load::<Settled<Verdict>>(&self.values, UNDECIDED_PREFIX);
        self.outcome(epoch).is_none()
            && match self.page_over(epoch) {
                Some(signed) => signed.page.undecided.contains(&epoch),
                None => proofs.any(|it| it.span.slots().contains(&epoch)),
            }
    }

    pub fn vault(&self) -> Vault {
        Vault::open(&self.values)
    }

    /// Whether it holds a share of the sharing in this slot. It is quicker than opening the vault.
    pub fn has_share(&self, slot: u64) -> bool {
        let label = format!("{}share-{slot}", Label::SECRET_PREFIX);
        // After a fork, the second share in a slot has a longer name.
        let mut twins = self.values.range(Label(label.clone())..Label(format!("{label}.")));
        twins.next().is_some()
    }

    pub(super) fn apply(&mut self, write: Write) {
        match write {
            Write::Put(label, value) => {
                self.ghosts.retain(|(ghost, _)| *ghost != label);
                self.values.insert(label, value);
            }
            Write::Erase(label) => {
                if let Some(value) = self.values.remove(&label).filter(|_| !label.is_secret()) {
                    self.ghosts.truncate(MAX_GHOSTS - 1);
                    self.ghosts.insert(0, (label, value));
                }
            }
            Write::Record(epoch, Outcome::Missed)
                if self.page_over(epoch).is_some_and(|it| it.page.has_reading(epoch)) => {}
            Write::Record(epoch, outcome) => {
                // A signature is proof, so it alone may replace an earlier outcome.
                let held = self.outcomes.entry(epoch).or_insert(outcome);
                if *held == Outcome::Missed {
                    *held = outcome;
                }
            }
            Write::Missed(run, proof) => _ = self.missed.insert((*run.end(), *run.start()), proof),
            Write::Page(signed) => {
                let page = &self.pages.entry(signed.page.first_epoch).or_insert(*signed).page;
                for epoch in page.epochs().filter(|epoch| page.has_reading(*epoch)) {
                    if self.outcomes.get(&epoch) == Some(&Outcome::Missed) {
                        self.outcomes.remove(&epoch);
                    }
                }
                let mut missed = std::mem::take(&mut self.missed);
                missed.retain(|&(last, first), _| self.newest_unpaged(first..=last).is_some());
                self.missed = missed;
            }
        }
    }

    fn page_over(&self, epoch: Epoch) -> Option<&SignedPage> {
        let (_, signed) = self.pages.range(..=epoch).next_back()?;
        (epoch <= signed.page.last_epoch).then_some(signed)
    }

    pub(super) fn raise_ghosts(&mut self, dice: &mut Dice) {
        self.values.extend(self.ghosts.drain(..).filter(|_| dice.gen_ratio(1, 2)));
    }
}

impl Ledger for Disk {
    fn outcome(&self, epoch: Epoch) -> Option<Outcome> {
        self.outcomes.get(&epoch).copied()
    }

    fn newest_gap(&self, epochs: RangeInclusive<Epoch>) -> Option<Epoch> {
        let mut held = self.outcomes.range(..=*epochs.end()).rev().map(|(epoch, _)| *epoch);
        epochs.rev().find(|epoch| held.next() != Some(*epoch))
    }

    fn newest(&self, epochs: RangeInclusive<Epoch>) -> Option<Epoch> {
        let (newest, _) = self.outcomes.range(..=*epochs.end()).next_back()?;
        epochs.contains(newest).then_some(*newest)
    }

    fn damage(&self) -> Damage {
        self.damage
    }

    fn is_read_back(&self, _generation: u64) -> bool {
        !self.is_unread
    }

    fn missed_proofs(&self, epochs: RangeInclusive<Epoch>) -> Vec<Bytes> {
        let runs = self.missed.range((*epochs.start(), 0)..);
        runs.filter(|((_, first), _)| first <= epochs.end()).map(|(_, it)| it.clone()).collect()
    }

    fn page(&self, epoch: Epoch) -> Option<SignedPage> {
        self.page_over(epoch).cloned()
    }

    fn newest_unpaged(&self, epochs: RangeInclusive<Epoch>) -> Option<Epoch> {
        let mut epoch = *epochs.end();
        while let Some(signed) = self.page_over(epoch) {
            epoch = signed.page.first_epoch.checked_sub(1)?;
        }
        epochs.contains(&epoch).then_some(epoch)
    }
}
