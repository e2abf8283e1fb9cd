//! What no search for gaps can put right, since the node that is wrong has no gap (C5, H1).

use std::collections::BTreeSet;

use basin_reading::{Epoch, NodeKey, Outcome, Page};

use super::{Learned, Outcomes, WINDOW_EPOCHS};
use crate::consensus::{Settled, Span};
use crate::log::Log;
use crate::machine::{Action, Label, Ledger, Saved};
use crate::pages;
use crate::statement::{decode, load, put};
use crate::verdict::Verdict;

/// Within the 30 s in which an outcome must be known, at the default period.
const REPEAT_EVERY_EPOCHS: u64 = 4;
const RESTORED_LABEL: &str = "restored";
/// An hour's, at the default period.
const MAX_RESTORED: usize = 720;
/// So many peers are asked for a lost proof in one epoch.
const ASKED_AT_ONCE: usize = 8;

/// A witness's, but for [`Self::refute_settled_pages`].
pub struct Mending {
    /// The epochs that it held as missed until their readings came. Their page may call them missed too, and
    /// so put nobody right. That is why they are saved. Those that a page left undecided are among them (K8).
    restored: BTreeSet<Epoch>,
    /// The misses whose proofs it has last asked for.
    unproved: BTreeSet<Epoch>,
    /// The last epoch in which it had its turn.
    done: Epoch,
    /// In how many turns in a row a settled page has been unsigned.
    unsigned_turns: u64,
}

impl Mending {
    pub(super) fn load(saved: &Saved) -> Self {
        let restored = load(saved, RESTORED_LABEL).next().unwrap_or_default();
        Self { restored, unproved: BTreeSet::new(), done: 0, unsigned_turns: 0 }
    }

    pub fn on_restored(&mut self, epoch: Epoch) -> Action {
        self.keep_in_mind(epoch);
        put(Label(RESTORED_LABEL.into()), &self.restored)
    }

    fn keep_in_mind(&mut self, epoch: Epoch) {
        self.restored.insert(epoch);
        if self.restored.len() > MAX_RESTORED {
            self.restored.pop_first();
        }
    }

    /// K8: the readings that it has, or has just been given, of epochs that these pages leave undecided.
    pub fn on_pages(&mut self, learned: &[Learned], ledger: &dyn Ledger) -> Option<Action> {
        let undecided = learned.iter().flat_map(|it| match it {
            Learned::Page(it) => &it.page.undecided[..],
            _ => &[],
        });
        let is_signed = |of: &&Epoch| {
            let is_it = |it: &Learned| matches!(it, Learned::Signed { epoch, .. } if epoch == *of);
            ledger.signed_mm(**of).is_some() || learned.iter().any(is_it)
        };
        undecided.filter(is_signed).fold(None, |_, epoch| Some(self.on_restored(*epoch)))
    }

    /// Relays read these in its status.
    pub fn restored(&self) -> &BTreeSet<Epoch> {
        &self.restored
    }

    /// Whether it has not had its turn in this epoch yet.
    pub fn take_turn(&mut self, now: Epoch) -> bool {
        std::mem::replace(&mut self.done, now) != now
    }

    /// C5: a peer may have been away when those readings were news. So they are repeated to all,
    /// until a page says that they exist.
    pub fn repeat(&mut self, now: Epoch, ledger: &dyn Ledger) -> Option<Outcomes> {
        if !now.is_multiple_of(REPEAT_EVERY_EPOCHS) {
            return None;
        }
        ledger.unlisted_readings().into_iter().for_each(|it| self.keep_in_mind(it));
        self.restored.retain(|&it| ledger.page(it).is_none_or(|held| !held.page.has_reading(it)));
        let restored = Vec::from_iter(self.restored.iter().copied());
        let mut windows = restored.chunks(WINDOW_EPOCHS as usize);
        let turn = (now / REPEAT_EVERY_EPOCHS).checked_rem(windows.len() as u64)?;
        Outcomes::readings_of(windows.nth(turn as usize)?.iter().copied(), ledger)
    }

    /// C5, once a turn: the readings that a settled page calls missed, if that stays unsigned. Whoever
    /// gets one refuses the page, and pages may stop. But a false `missed` must not wait for its signers.
    pub fn refute_settled_pages(&mut self, log: &Log, ledger: &dyn Ledger) -> Option<Outcomes> {
        let unsigned = pages::unsigned(log, ledger);
        self.unsigned_turns = if unsigned.is_some() { self.unsigned_turns + 1 } else { 0 };
        let due = unsigned.filter(|_| self.unsigned_turns.is_multiple_of(REPEAT_EVERY_EPOCHS));
        // Blank pages are days of epochs, and each question is a read of the disk.
        let (first, last) = due?.into_inner();
        let starts = (first..=last).step_by(Page::EPOCHS as usize);
        let of_pages = starts.map(|it| it..=last.min(it.saturating_add(Page::EPOCHS - 1)));
        let denied = of_pages
            .filter(|it| ledger.newest(it.clone()).is_some() && !ledger.is_all_missed(it.clone()))
            .flat_map(|it| pages::misses_among(Some(it), log))
            .filter(|it| ledger.signed_mm(*it).is_some());
        Outcomes::readings_of(denied.take(WINDOW_EPOCHS as usize), ledger)
    }

    /// H1: relays and stations have only the witnesses to ask for a proof of `missed`. So it looks at
    /// one of the pages that are not signed yet, and says whom to ask for the proofs that it has lost.
    pub fn look_for_proofs(
        &mut self,
        (first_unsigned, now): (Epoch, Epoch),
        peers: &[NodeKey],
        ledger: &dyn Ledger,
    ) -> Option<(Vec<NodeKey>, Span)> {
        let pages = now.checked_sub(first_unsigned)? / Page::EPOCHS + 1;
        let first = first_unsigned + now % pages * Page::EPOCHS;
        let epochs = first..=now.min(first + (Page::EPOCHS - 1));
        let is_missed = |epoch: &Epoch| ledger.outcome(*epoch) == Some(Outcome::Missed);
        self.unproved = epochs.clone().filter(is_missed).collect();
        if self.unproved.is_empty() || ledger.page(first).is_some() {
            self.unproved.clear();
            return None;
        }
        let proofs = ledger.missed_proofs(epochs);
        for proof in proofs.iter().filter_map(|it| decode::<Settled<Verdict>>(it).ok()) {
            self.on_proof(proof.span);
        }
        let span = Span { first: *self.unproved.first()?, last: *self.unproved.last()? };
        let asked = peers.chunks(ASKED_AT_ONCE);
        let turn = (now / pages).checked_rem(asked.len() as u64)?;
        Some((asked.clone().nth(turn as usize)?.to_vec(), span))
    }

    pub(super) fn wants_proof(&self, span: Span) -> bool {
        self.unproved.iter().any(|epoch| span.slots().contains(epoch))
    }

    pub(super) fn on_proof(&mut self, span: Span) {
        self.unproved.retain(|epoch| !span.slots().contains(epoch));
    }
}

#[cfg(test)]
mod tests {
    use basin_reading::Signature;

    use super::*;
    use crate::fixture::Archive;

    #[test]
    fn k8_a_reading_that_came_with_a_backup_under_an_undecided_page_is_repeated() {
        let signature = Signature::from_bytes(&[1; 64]);
        let outcomes = [(5, Outcome::Signed { level_mm: 9, signature })].into();
        let archive = Archive { outcomes, unlisted: vec![5], ..Archive::default() };
        let repeated = Mending::load(&Saved::default()).repeat(REPEAT_EVERY_EPOCHS, &archive);
        assert_eq!(repeated.unwrap().signed, [(5, 9, signature)]);
    }
}
