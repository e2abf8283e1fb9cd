//! When a station tells the witnesses its word. A station pays for its bytes, so every word is paid
//! from an allowance, and no flapping gauge or link can raise the average.

use std::collections::BTreeSet;

use basin_reading::{Epoch, NodeKey};

use crate::statement::encode;
use crate::vitals::{Vitals, Word};

/// For all witnesses together, in both directions.
const BYTES_PER_EPOCH: u64 = 16;
/// So much may be spent ahead, so that several changes in a row are each told at once.
const MAX_DEBT_BYTES: u64 = 6000;
/// What a word costs beside its encoding: a packet of its own, and the acknowledgement.
pub(super) const PACKETS_BYTES: u64 = 170;
/// The figures are told again after so many epochs: a quarter of an hour at the usual period.
const REFRESH_EPOCHS: u64 = 180;
/// A gauge's fault is withdrawn after so many good epochs, so a flapping gauge is told of once.
const MENDED_EPOCHS: u64 = 12;

#[derive(Default)]
pub struct Teller {
    word: Word,
    word_epoch: Epoch,
    /// The witnesses that were sent this word over their present link.
    told: BTreeSet<NodeKey>,
    debt_bytes: u64,
    epoch: Epoch,
    last_faulty: Epoch,
    held_share: bool,
}

impl Teller {
    /// The witness may have restarted, and it keeps no word on its disk.
    pub fn on_connected(&mut self, witness: &NodeKey) {
        self.told.remove(witness);
    }

    /// Called once an epoch. Returns the word, and those of `witnesses` that are to be sent it.
    pub fn tell(
        &mut self,
        epoch: Epoch,
        mut vitals: Vitals,
        lacks_share: bool,
        mut witnesses: Vec<NodeKey>,
    ) -> (Word, Vec<NodeKey>) {
        let passed = epoch.saturating_sub(std::mem::replace(&mut self.epoch, epoch));
        self.debt_bytes = self.debt_bytes.saturating_sub(passed.saturating_mul(BYTES_PER_EPOCH));
        if vitals.gauge_fault.is_some() {
            self.last_faulty = epoch;
        } else if epoch < self.last_faulty + MENDED_EPOCHS {
            vitals.gauge_fault.clone_from(&self.word.vitals.gauge_fault);
        }
        // Every station lacks the newest share for a moment in each resharing. One that starts
        // without it says so at once.
        let lacks_share = !std::mem::replace(&mut self.held_share, !lacks_share) && lacks_share;
        let word = Word { vitals, lacks_share };
        let is_new = self.is_due(&word);
        if is_new {
            (self.word, self.word_epoch) = (word, epoch);
            self.told.clear();
        }
        self.told.retain(|it| witnesses.contains(it));
        let may_send = is_new || self.debt_bytes < MAX_DEBT_BYTES;
        witnesses.retain(|it| may_send && self.told.insert(*it));
        let each_bytes = encode(&self.word).len() as u64 + PACKETS_BYTES;
        self.debt_bytes += witnesses.len() as u64 * each_bytes;
        (self.word.clone(), witnesses)
    }

    /// A gauge's new fault is told at once, whatever the debt. That is bounded too, because the fault cannot
    /// begin again until its end has been told, which waits for the allowance.
    ///
    /// With a share it is the lack that waits, and its end that is told at once. The witnesses see for themselves
    /// who has not confirmed a sharing, but they believe a station that says it has no share.
    fn is_due(&self, Word { vitals: new, lacks_share }: &Word) -> bool {
        let old = &self.word.vitals;
        let has_new_fault = new.gauge_fault.is_some() && old.gauge_fault.is_none();
        let has_new_share = self.word.lacks_share && !lacks_share;
        let has_new_lack = *lacks_share && !self.word.lacks_share;
        let has_new_text = (&new.version, &new.gauge_fault, &new.warnings)
            != (&old.version, &old.gauge_fault, &old.warnings);
        // Figures age quickly just after a start, and while a disk is filling fast.
        let has_new_figures =
            new.up_s / 4 > old.up_s.max(4) || new.disk_free_mb < old.disk_free_mb / 2;
        // Half of the debt is kept for taking a complaint back, or a mended reach would need work
        // for minutes more.
        let is_mended = new.warnings().count() < old.warnings().count();
        has_new_fault
            || has_new_share
            || ((is_mended || has_new_lack) && self.debt_bytes < MAX_DEBT_BYTES)
            || ((has_new_text || has_new_figures) && self.debt_bytes < MAX_DEBT_BYTES / 2)
            || (self.epoch >= self.word_epoch + REFRESH_EPOCHS && self.debt_bytes < MAX_DEBT_BYTES)
    }
}
