//! What the consensus asks of its owner, which alone knows what the slots mean.

use std::ops::Range;
use std::sync::Arc;

use basin_reading::NodeKey;

use super::{Round, Span, Value};
use crate::offence::Offence;
use crate::roster::KnownRoster;

/// A sequence of slots, as one witness sees it at one moment.
pub trait Line {
    type Value: Value;

    /// R3: the one roster under which the witness may vote on these slots. `None` unless it is one
    /// of that roster's witnesses, has caught up (C5), and holds an outcome for none of them.
    fn voting_roster(&self, span: Span) -> Option<&Arc<KnownRoster>>;

    /// The roster of this generation, if any open slot is or may soon be voted on under it.
    fn roster_in_use(&self, generation: u64) -> Option<&Arc<KnownRoster>>;

    /// R3: the roster of this generation, if a lock on these slots may be of it.
    fn vouching_roster(&self, span: Span, generation: u64) -> Option<&Arc<KnownRoster>>;

    /// Whether the witness has saved an outcome for every one of them.
    fn is_closed(&self, span: Span) -> bool;

    /// C5: whether its lock on these slots may go. The driver keeps a second copy of locks alone, so a lock must
    /// stay for as long as only the witnesses may know its value.
    fn needs_no_lock(&self, span: Span) -> bool {
        self.is_closed(span)
    }

    /// The slots that wait for a round with a leader. Each span has one roster.
    fn open(&self) -> Vec<Span>;

    /// C1: when the slot's round 0 runs, if it has one.
    fn first_round(&self, slot: u64) -> Option<Range<u64>>;

    /// Checks what any value of these slots must prove by itself. `false` if the witness cannot tell.
    fn check(&self, span: Span, value: &Self::Value) -> Result<bool, Offence>;

    /// C5: whether any of these slots is or may be settled on a contrary value, by what the witness
    /// knows or has forgotten.
    fn contradicts(&self, _: Span, _: &Self::Value) -> bool {
        false
    }

    /// C2: whether this witness has gone unheard for two periods.
    fn is_away(&self, _: &NodeKey) -> bool {
        false
    }

    /// B4: whether the witness keeps this value off the wire for now, since an epoch needs the time.
    fn gives_way(&self, _: &Self::Value) -> bool {
        false
    }

    /// C3: what to propose where there is no lock.
    fn fresh(&self, round: Round) -> Option<Self::Value>;

    /// C3: whether these slots are settled on a tentative value, so that only an empty one can follow.
    fn is_tentatively_closed(&self, _: Span) -> bool {
        false
    }

    /// What to propose where there is no lock and nothing fresh, once the witness has prevoted a leader's
    /// value there. A liar may hold a lock on that, and could cite it for as long as the slot is open (C3).
    fn closing(&self, _: Round) -> Option<Self::Value> {
        None
    }

    /// C4: whether to prevote a value that cites no lock.
    fn approves(&self, round: Round, value: &Self::Value) -> bool;
}
