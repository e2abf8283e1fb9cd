//! What a witness says when it is asked about the present (P1).

use basin_reading::{Epoch, Present};

use super::Witness;
use super::recall::{has_caught_up, has_heard_enough_of};
use crate::consensus::Span;
use crate::view::{Knowledge, View};

impl Witness {
    /// The answer denies votes and rosters, so a witness gives it only while it may vote (C5).
    ///
    /// An outcome takes a quorum of precommits, and a witness locks before it precommits. It keeps
    /// that lock until it holds the epoch's permit, outcome or page.
    pub fn present(&self, view: View) -> Option<Present> {
        let Knowledge { me, rosters, log, history, .. } = view.known;
        let locked = self.epochs.locks().iter().map(|lock| lock.span.last).max();
        let voted = locked.max(history.newest_known(0..=Epoch::MAX, view.ledger));
        let unvoted_from = (voted.map_or(0, |epoch| epoch.saturating_add(1)))
            .max(log.state().first_unpaged().unwrap_or(0))
            // Its disk may be old, so it speaks for no epoch that it may have voted on before its start.
            .max(view.first_own_epoch());
        let may_vote = has_caught_up(view, rosters.last_listing(me)?.0)
            && has_heard_enough_of(view, Span { first: unvoted_from, last: Epoch::MAX });
        let (clock_ms, generation) = (view.now.unix_ms, rosters.newest().generation);
        may_vote.then_some(Present { clock_ms, unvoted_from, generation })
    }
}
