//! No new permit while an old one is unsigned (C6).
//!
//! Stations that cannot sign the old permit cannot sign a new one either, so the wait costs no reading
//! that could have been on time. It keeps readings in epoch order whoever coordinates, and it keeps
//! permits from piling up.
//!
//! **Why a permit that nobody has shown is covered too.** It needs a quorum's prevotes, as does the next
//! level, and the two quorums share an honest witness. So a witness also waits for an open epoch in which it
//! has prevoted a level, or holds a proposal or lock. Such an epoch may never be settled, so that wait has an end.
//! It counts the readings that it has cost, and not time, which any long outage would use up.
//!
//! **Why no permit stops a reach for good.** Any unerased sharing signs a permit of any age (S1, S5).
//! An honest station refuses only if the epoch is under a page, or if too many witnesses are faulty: the
//! epoch has two proposals, or was also settled otherwise, or hidden rosters disallow its proposal. Each has
//! a proof: a station shows a caller the proposals (A6), and a witness asks every peer about an epoch that
//! has no outcome (H1). One such proof ends the wait. If a thief of former witnesses' keys could have made
//! it, it only shortens the wait.

use std::collections::{BTreeMap, BTreeSet};

use basin_reading::Epoch;

use crate::consensus::{Lock, Phase, Settled};
use crate::history::WINDOW_EPOCHS;
use crate::machine::{Action, Label, Saved};
use crate::offence::{Offence, require};
use crate::statement::{load, put};
use crate::verdict::Verdict;
use crate::view::{Knowledge, View};

const PREVOTED_LABEL: &str = "prevoted";
/// So many epochs wait for one that has no permit yet. With its own that is 30 s at the usual period.
const EPOCHS_BEHIND_AN_OPEN_ONE: usize = 5;
/// So many wait for one that a station says it refuses. One that has missed rosters is out for as long.
const EPOCHS_BEHIND_A_REFUSED_ONE: usize = 2;

#[derive(Default)]
pub struct EpochOrder {
    /// The epochs whose permits it holds, and that were also settled on another verdict. A witness that
    /// restarts is shown the proofs again. With each, whether R3 allows that verdict's roster.
    disputed: BTreeMap<Epoch, bool>,
    /// The last epoch in which it has prevoted a level. By then it waited for no earlier one.
    prevoted: Option<Epoch>,
    /// The last epochs in which nothing but this rule kept it from prevoting a level.
    held_back: BTreeSet<Epoch>,
}

impl EpochOrder {
    pub fn new(saved: &Saved) -> Self {
        Self { prevoted: load(saved, PREVOTED_LABEL).next(), ..Self::default() }
    }

    /// The witness is ready to prevote a level. `None` if it must not. Otherwise it returns a write, for
    /// which the prevote does not wait: that shares the lock's sync (D2).
    pub fn prevote(&mut self, view: View, locks: &[Lock<Verdict>], epoch: Epoch) -> Option<Action> {
        if self.allows_a_level(view, locks, epoch) {
            return Some(put(Label(PREVOTED_LABEL.into()), self.prevoted.insert(epoch)));
        }
        let earlier = self.held_back.range(..epoch).rev().take(EPOCHS_BEHIND_AN_OPEN_ONE);
        self.held_back = earlier.copied().chain([epoch]).collect();
        None
    }

    /// Whether the witness may prevote a level in this epoch's round 0.
    pub fn allows_a_level(&self, view: View, locks: &[Lock<Verdict>], epoch: Epoch) -> bool {
        let Knowledge { history, log, .. } = view.known;
        let permitted = history.permits(0..=epoch).map(|it| it.reading().epoch);
        // After a lost disk it has only the locks, from its spare copy or from its peers (C5).
        let locked = locks.iter().filter(|it| it.value != Verdict::Missed).map(|it| it.span.last);
        let has_a_level = history.proposals.epochs().copied().chain(self.prevoted).chain(locked);
        let open = has_a_level.filter(|it| log.state().first_votable() <= Some(*it));
        let awaited = permitted.chain(open).filter(|it| *it < epoch).filter(|it| {
            self.held_back.range(it + 1..epoch).count() < self.epochs_behind(view, *it)
        });
        // Once a later reading is out, waiting can no longer keep the order.
        awaited.max().is_none_or(|unsigned| {
            let (since, window) = (unsigned..epoch, WINDOW_EPOCHS as usize);
            let mut near = since.clone().rev().take(window).chain(since.take(window));
            near.any(|it| view.ledger.signed_mm(it).is_some())
        })
    }

    /// How many later epochs it would hold back for this one.
    fn epochs_behind(&self, View { known, ledger, .. }: View, epoch: Epoch) -> usize {
        let Knowledge { history, log, rosters, .. } = known;
        let is_paged = log.state().is_paged(epoch) || ledger.page(epoch).is_some();
        let is_refused = history.is_refused(epoch, rosters) && !history.is_misled(epoch);
        let dispute = self.disputed.get(&epoch);
        if is_paged || ledger.outcome(epoch).is_some() || is_refused || dispute == Some(&true) {
            0
        } else if history.is_misled(epoch) || dispute.is_some() {
            EPOCHS_BEHIND_A_REFUSED_ONE
        } else if history.permit(epoch).is_none() {
            EPOCHS_BEHIND_AN_OPEN_ONE
        } else {
            usize::MAX
        }
    }

    /// Looks in a peer's answer for proof that a permit's epoch was also settled otherwise.
    pub fn note_disputes(
        &mut self,
        View { known, .. }: View,
        shown: &[Settled<Verdict>],
    ) -> Result<(), Offence> {
        self.disputed.retain(|epoch, _| known.history.permit(*epoch).is_some());
        for other in shown.iter().take(WINDOW_EPOCHS as usize) {
            require(other.span.is_well_formed(), Offence::Malformed)?;
            for held in known.history.permits(other.span.slots()).map(|it| it.reading()) {
                if other.value.level_mm() != Some(held.level_mm)
                    && !self.disputed.contains_key(&held.epoch)
                    && let Some(roster) = known.rosters.get(other.generation)
                {
                    // Any roster will do, since a station that had missed the later ones has believed it.
                    other.check(Phase::Precommit, roster)?;
                    let allowed = known.rosters.vouching_for(&other.span.slots(), other.generation);
                    self.disputed.insert(held.epoch, allowed.is_some());
                }
            }
        }
        Ok(())
    }
}
