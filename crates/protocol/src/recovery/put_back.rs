//! A witness whose files were all put back from a copy, its mark too (C5).
//!
//! It learns that when a peer shows it a record with its own vote, which is later than all that its mark names.
//! Nobody can forge that, and a restart or a move to another machine never shows it.
//!
//! Its mark cannot say what else it has forgotten. If a lost lock helped to settle a slot, then of a quorum's other
//! two one has kept it, unless all three were put back. So it votes on a slot from before its start only once it has
//! heard every other witness, or two that have run since before that slot. Unlike a lost lock, this does not keep it
//! from speaking for another.

use basin_reading::{Epoch, NodeKey};

use super::lock_rounds::ANY_ROUND;
use super::mark::{self, Mark};
use super::{Recovery, Situation, Told};
use crate::consensus::Span;
use crate::machine::{Role, Setup};
use crate::roster::KnownRoster;

#[derive(Clone, Copy)]
pub(super) struct MarkAtTheStart {
    /// It may have had locks until then that it does not name.
    vague_until_ms: u64,
    slots_before: u64,
}

impl MarkAtTheStart {
    pub(super) fn of(setup: &Setup, mark: &Mark) -> Option<Self> {
        // Until it has pinned a key, a witness does not go by the copy of its mark.
        setup.pinned_key?;
        // Once it names a lock's round, it has named each slot before a precommit left.
        let is_exact = mark.slots_before > 0 && mark.slot_round != ANY_ROUND;
        let vague_until_ms = if is_exact { 0 } else { mark.saves };
        (setup.role == Role::Witness && mark::is_dated(setup.pinned_mark.as_deref()?))
            .then_some(Self { vague_until_ms, slots_before: mark.slots_before })
    }
}

impl Recovery {
    /// For each answer to a greeting, before that counts.
    pub fn compare_the_mark_with_the_log(&mut self, at: Situation) {
        let Some(head) = at.head_with_an_earlier_vote() else { return };
        // A round can have begun before this witness's clock showed that.
        let is_old = |mark: &mut MarkAtTheStart| {
            mark.slots_before <= head.value.entry.slot
                && mark.vague_until_ms.saturating_add(at.rosters.schedule().period_ms) < head.round
        };
        if self.at_the_start.take_if(is_old).is_some() {
            (self.mark.forgotten_before, self.is_unsaved) = (Epoch::MAX, true);
            // The mark names that slot from now on, or the next start would begin the wait again.
            self.hold((&[], std::slice::from_ref(head)));
        }
    }

    /// Whether witnesses that were put back could make a quorum on a slot that has been open since this epoch.
    pub(super) fn doubts_its_mark(&self, roster: &KnownRoster, epoch: Epoch) -> bool {
        self.role == Role::Witness
            && epoch < self.mark.forgotten_before
            && !self.is_witnessed(roster, epoch)
    }

    pub(super) fn doubts_its_mark_on_the_log(&self, at: Situation, roster: &KnownRoster) -> bool {
        self.doubts_its_mark(roster, roster.schedule.epoch_at(at.last_record_ms()))
    }

    /// It has saved the locks that came with the answers.
    pub(super) fn trust_the_mark_again(&mut self, at: Situation) {
        let is_put_back = self.role == Role::Witness && self.mark.forgotten_before > 0;
        if is_put_back && (self.is_vouched_for || self.unheard_witness(at).is_none()) {
            (self.mark.forgotten_before, self.is_unsaved) = (0, true);
        }
    }

    fn unheard_witness(&self, at: Situation) -> Option<NodeKey> {
        let mut each = at.rosters.newest().witnesses.chunks(1);
        Some(each.find(|it| self.greeting.count(it, Told::ThePast) == 0)?[0].key)
    }

    pub(super) fn of_a_mark_that_was_put_back(&self, at: Situation) -> Option<String> {
        let roster = at.rosters.newest();
        let past = Span { first: 0, last: self.mark.forgotten_before.checked_sub(1)? };
        let waits = self.doubts_its_mark_on_the_log(at, roster)
            || at.open_spans(past).next().is_some_and(|it| self.doubts_its_mark(roster, it.first));
        let awaited = self.unheard_witness(at).filter(|_| waits);
        let name = &at.rosters.last_listing(&awaited?)?.1.name;
        Some(format!(
            "this witness may need `basin vouch` or `basin recover`: it was put back from an old copy, and votes \
             only on new epochs until {name} answers. If no other witness was put back or lies, run \
             `basin vouch CONFIG --reach {} --roster {}` there",
            roster.reach, roster.generation
        ))
    }
}
