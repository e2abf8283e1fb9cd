//! What a witness says when it is asked about the present (P1).

use basin_reading::{ChainPosition, Epoch, Present};

use super::Witness;
use crate::view::{Knowledge, View};

impl Witness {
    /// The answer denies votes and rosters, so it confirms something only while the witness may vote (C5).
    ///
    /// An outcome takes a quorum of precommits, and a witness locks before it precommits. It keeps
    /// that lock until it holds the epoch's permit, outcome or page, or until a recovery (O14).
    pub fn present(&self, view: View) -> Option<Present> {
        let Knowledge { rosters, log, history, recovery, .. } = view.known;
        if log.state().awaits_resumption() {
            return None;
        }
        let locked = self.epochs.locks().iter().map(|lock| lock.span.last).max();
        let voted = locked.max(history.newest_known(0..=Epoch::MAX, view.ledger));
        let unvoted_from = (voted.map_or(0, |epoch| epoch.saturating_add(1)))
            .max(log.state().first_votable().unwrap_or(0));
        // Its disk may be old, so it speaks for no epoch that it may have voted on before its start.
        let told = recovery.remembers_from(view.situation(), unvoted_from)?;
        let unvoted_from = if told == Present::NOT_CAUGHT_UP { unvoted_from } else { told };
        // A roster whose date is still to come has no voucher, so a dam could make nothing of it.
        let clock_ms = view.now.unix_ms;
        let begun =
            rosters.schedule().epoch_at(clock_ms.saturating_add(rosters.newest().delta_ms()));
        let generation = rosters.at(begun.max(unvoted_from.saturating_sub(1))).generation;
        let position = ChainPosition { generation, ..rosters.newest().position() };
        Some(Present { clock_ms, unvoted_from: told, generation: position.number() })
    }
}
