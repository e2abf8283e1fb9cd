//! Where a witness that cannot swear to `missed` may still help to close an epoch (C5).
//!
//! `undecided` denies no reading, so it needs no memory. A level that a leader cites is another matter:
//! to permit it would be wrong if the witness had helped to settle `missed`, and has forgotten that.

use super::lock_rounds::ANY_ROUND;
use super::{Recovery, Situation, Standing, Told};
use crate::consensus::Span;
use crate::roster::KnownRoster;

impl Recovery {
    /// Whether it takes part in this roster's rounds on these epochs. Only where it has lost a lock does it
    /// give absent nodes time to answer, so that a blackout holds up the first level for a moment only.
    pub fn may_close(&self, at: Situation, epochs: Span, roster: &KnownRoster) -> bool {
        self.has_caught_up(at, roster)
            && (!self.lacks_a_lock_on(epochs)
                || at.up_ms() >= at.two_periods_ms()
                || self.has_been_told_of(at, epochs, roster))
    }

    /// Whether it may have had a lock on `missed` for any of these epochs, and have forgotten it.
    pub fn may_have_sworn(&self, at: Situation, epochs: Span, roster: &KnownRoster) -> bool {
        let mut lost = self.lacking.runs().iter().filter(|run| run.span.overlaps(epochs));
        lost.any(|run| run.is_missed || run.round == ANY_ROUND)
            || !self.has_been_told_of(at, epochs, roster)
    }

    /// Whether it needs a lock that a peer shows it on epochs that are closed as undecided. One on a level
    /// would keep it from ever swearing, so it takes such a lock only in the place of one that it may have lost.
    pub fn needs_a_lock_on_undecided(&self, epochs: Span) -> bool {
        self.mark.standing != Standing::Marked || self.lacks_a_lock_on(epochs)
    }

    fn has_been_told_of(&self, at: Situation, epochs: Span, roster: &KnownRoster) -> bool {
        epochs.first >= self.first_own_epoch(at) || self.has_asked_around(at, roster, Told::ThePast)
    }
}
