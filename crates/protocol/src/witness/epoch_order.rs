//! No new permit while an old one is unsigned (C6).
//!
//! Stations that cannot sign the old permit cannot sign a new one either, so the wait costs no reading
//! that could have been on time. It keeps readings in epoch order whoever coordinates, and it keeps
//! permits from piling up.
//!
//! **Why a permit that nobody has shown is covered too.** It needs a quorum's prevotes, as does the next
//! level, and the two quorums share an honest witness. So a witness also waits for an open epoch in which it
//! has prevoted a level, or holds a proposal. Such an epoch may never be settled, so that wait has an end.
//!
//! **Why no permit stops a reach for good.** Any unerased sharing signs a permit of any age (S1, S5).
//! An honest station refuses only if the epoch is under a page, or if too many witnesses are faulty: the
//! epoch has two proposals, or was also settled otherwise, or hidden rosters disallow its proposal. Each has
//! a proof: a station shows a caller the proposals (A6), and a witness asks every peer about an epoch that
//! has no outcome (H1). One such proof ends the wait.

use std::collections::BTreeSet;

use basin_reading::Epoch;

use crate::consensus::{Phase, Settled};
use crate::history::WINDOW_EPOCHS;
use crate::offence::{Offence, require};
use crate::verdict::Verdict;
use crate::view::View;

/// So many epochs wait for one that has no permit yet. With its own that is 30 s at the usual period.
const WAITING_EPOCHS: u64 = 5;

#[derive(Default)]
pub struct EpochOrder {
    /// The epochs whose permits it holds, and that were also settled on another verdict. A witness that
    /// restarts is shown the proofs again.
    disputed: BTreeSet<Epoch>,
    /// The last epochs in which it has prevoted a level.
    prevoted: BTreeSet<Epoch>,
}

impl EpochOrder {
    pub fn on_prevote(&mut self, epoch: Epoch) {
        self.prevoted.retain(|it| it.saturating_add(WAITING_EPOCHS) >= epoch);
        self.prevoted.insert(epoch);
    }

    /// Whether the witness may prevote a level in this epoch's round 0.
    pub fn allows_a_level(&self, View { known, ledger, .. }: View, epoch: Epoch) -> bool {
        let earlier = known.history.permits(0..=epoch.saturating_sub(1));
        let can_be_signed = |it: &Epoch| {
            let is_paged = known.log.state().is_paged(*it) || ledger.page(*it).is_some();
            let is_refused =
                known.history.is_refused(*it, &known.rosters) || self.disputed.contains(it);
            !is_paged && ledger.outcome(*it).is_none() && !is_refused
        };
        let may_get_a_permit = |it: &Epoch| {
            let has_a_level =
                self.prevoted.contains(it) || known.history.proposals.of(*it).next().is_some();
            has_a_level && known.log.state().first_votable() <= Some(*it)
        };
        let recent = (epoch.saturating_sub(WAITING_EPOCHS)..epoch).filter(may_get_a_permit);
        let permitted = earlier.map(|it| it.reading().epoch).rfind(can_be_signed);
        let newest = permitted.max(recent.rev().find(can_be_signed));
        // Once a later reading is out, waiting can no longer keep the order.
        newest.is_none_or(|unsigned| {
            let mut since = unsigned.max(epoch.saturating_sub(WINDOW_EPOCHS))..epoch;
            since.any(|it| ledger.signed_mm(it).is_some())
        })
    }

    /// Looks in a peer's answer for proof that a permit's epoch was also settled otherwise.
    pub fn note_disputes(
        &mut self,
        View { known, .. }: View,
        shown: &[Settled<Verdict>],
    ) -> Result<(), Offence> {
        self.disputed.retain(|epoch| known.history.permit(*epoch).is_some());
        for other in shown.iter().take(WINDOW_EPOCHS as usize) {
            require(other.span.is_well_formed(), Offence::Malformed)?;
            for held in known.history.permits(other.span.slots()).map(|it| it.reading()) {
                if other.value.level_mm() != Some(held.level_mm)
                    && !self.disputed.contains(&held.epoch)
                    && let Some(roster) = known.rosters.get(other.generation)
                {
                    // Any roster will do, since a station that had missed the later ones has believed it.
                    other.check(Phase::Precommit, roster)?;
                    self.disputed.insert(held.epoch);
                }
            }
        }
        Ok(())
    }
}
