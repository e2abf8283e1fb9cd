//! A node's data directory, which keeps only what the driver's contract promises.
//!
//! Writes wait in a queue until a sync. A crash keeps some prefix of that queue, and may bring back
//! erased values that were not secrets.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use basin_protocol::Ledger;
use basin_protocol::machine::Label;
use basin_reading::{Epoch, Outcome};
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
    ghosts: Vec<(Label, Zeroizing<Vec<u8>>)>,
}

pub(super) enum Write {
    Put(Label, Zeroizing<Vec<u8>>),
    Erase(Label),
    Record(Epoch, Outcome),
}

impl Disk {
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
            Write::Record(epoch, outcome) => {
                // A signature is proof, so it alone may replace an earlier outcome.
                let held = self.outcomes.entry(epoch).or_insert(outcome);
                if *held == Outcome::Missed {
                    *held = outcome;
                }
            }
        }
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

    fn newest(&self) -> Option<Epoch> {
        self.outcomes.keys().next_back().copied()
    }
}
