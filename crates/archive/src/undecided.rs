//! Epochs that are closed without an outcome (C3, K8).
//!
//! Such an epoch is a gap like any other, which the owner goes on trying to fill. But a client is told that it
//! need not wait. Until a page lists the epoch, the witnesses' proof shows that. The proofs are kept in memory
//! only: a node saves its own, and a relay asks for them again.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use basin_reading::Epoch;
use bytes::Bytes;

use crate::store::Runs;
use crate::{Archive, lock};

#[derive(Default)]
pub struct Undecided {
    /// What the pages that have been read list so. A long outage leaves hundreds of them.
    listed: Runs,
    /// By the last and the first epoch of their runs.
    proofs: BTreeMap<(Epoch, Epoch), Bytes>,
}

impl Archive {
    /// The owner has checked the proof.
    pub fn publish_undecided(&self, epochs: RangeInclusive<Epoch>, proof: Bytes) {
        let is_needed = |&(last, first): &(Epoch, Epoch)| {
            self.newest_gap(first..=last).is_some() && self.newest_unpaged(first..=last).is_some()
        };
        let proofs = &mut lock(self.undecided()).proofs;
        proofs.insert((*epochs.end(), *epochs.start()), proof);
        proofs.retain(|run, _| is_needed(run));
    }

    /// The proofs of the runs in which any of these epochs lacks an outcome, newest first.
    pub fn undecided_proofs(&self, epochs: RangeInclusive<Epoch>) -> Vec<Bytes> {
        let (first, last) = epochs.into_inner();
        let has_a_gap = |&(end, start): &(Epoch, Epoch)| {
            start <= last && self.newest_gap(start.max(first)..=end.min(last)).is_some()
        };
        let proofs = &lock(self.undecided()).proofs;
        proofs
            .range((first, 0)..)
            .rev()
            .filter(|it| has_a_gap(it.0))
            .map(|it| it.1.clone())
            .collect()
    }

    /// Whether the epoch has no outcome, and its page or else a proof says that it is closed.
    pub fn is_undecided(&self, epoch: Epoch) -> bool {
        match self.newest_unpaged(epoch..=epoch) {
            Some(_) => !self.undecided_proofs(epoch..=epoch).is_empty(),
            None => {
                self.newest_gap(epoch..=epoch).is_some()
                    && self.newest_owed(epoch..=epoch).is_none()
            }
        }
    }

    /// The newest gap that ought to be filled: one that no page lists as undecided (K8).
    pub fn newest_owed(&self, epochs: RangeInclusive<Epoch>) -> Option<Epoch> {
        let (first, mut last) = epochs.into_inner();
        loop {
            let gap = self.newest_gap(first..=last)?;
            last = lock(self.undecided()).listed.greatest_absent(first..=gap)?;
            if last == gap {
                let listed = self.page(gap).map(|it| it.page.undecided).unwrap_or_default();
                if !listed.contains(&gap) {
                    return Some(gap);
                }
                let mut undecided = lock(self.undecided());
                listed.into_iter().for_each(|epoch| undecided.listed.insert(epoch..=epoch));
            }
        }
    }
}
