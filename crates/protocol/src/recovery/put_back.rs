//! A witness whose files were all put back from a copy, its mark too (C5).
//!
//! Its mark cannot say what it has forgotten, and it may have forgotten nothing, as after a move to another
//! machine. If a lost lock helped to settle a slot, then of a quorum's other two one has kept it, unless all three
//! were put back. So it votes on a slot from before its start only once it has heard every other witness, or two
//! that have run since before that slot. Unlike a lost lock, this does not keep it from speaking for another.

use basin_reading::{Epoch, NodeKey};

use super::{Recovery, Situation, Told};
use crate::machine::Role;
use crate::roster::KnownRoster;

impl Recovery {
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
        let awaited =
            self.unheard_witness(at).filter(|_| self.doubts_its_mark_on_the_log(at, roster));
        let name = &at.rosters.last_listing(&awaited?)?.1.name;
        Some(format!(
            "this witness's files are copies, which may be old, so it votes only on new epochs until {name} \
             answers. If that lasts, it takes `basin recover`. Or, if they were copied after it last ran, \
             `basin vouch CONFIG --reach {} --roster {}` there",
            roster.reach, roster.generation
        ))
    }
}
