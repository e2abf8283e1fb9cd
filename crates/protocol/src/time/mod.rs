//! Whether a time has come, and so when a node may speak (T1 to T3).
//!
//! What a fast clock signs stays good until its time comes, so nobody goes by its own clock alone.
//!
//! | Question | Answered by |
//! |---|---|
//! | May this station report? (T1, T3, A1) | [`Reporter::may_report`] |
//! | Is there proof that an epoch has come? (T1) | [`Time::proof_for`] |
//! | May this witness vote by its clock? (T2) | [`Time::is_on_time`] |
//! | Has this node's own clock jumped? (T2) | [`OwnClock::jump_ms`] |
//!
//! [`Clocks`] holds what the others say of the time.

mod clocks;
mod own_clock;
mod remembered;
mod reporter;
mod reservation;

use basin_reading::{Epoch, NodeKey, Roster};

pub use self::clocks::{Clocks, Vouched};
pub use self::own_clock::{Jump, OwnClock};
pub use self::reporter::{AHEAD_LABEL, Due, Reporter, SAVE_AHEAD_PARTS, Standing};
pub use self::reservation::{RESERVATION_LABEL, Reservation};
use crate::history::History;
use crate::machine::{Ledger, Now};
use crate::roster::Rosters;
use crate::statement::Signed;

/// T1: a station signs for an epoch only if it knows that the one so many before has begun.
pub const MAX_LEAD_EPOCHS: u64 = 2;

/// What shows any node that an epoch has come (T1).
pub enum TimeProof {
    /// This epoch, which is near it, has an outcome or a permit.
    Settled(Epoch),
    Words(Vec<(NodeKey, Signed<Vouched>)>),
}

/// All that a node knows of the time at one event.
#[derive(Clone, Copy)]
pub struct Time<'a> {
    pub now: Now,
    /// How long the node has run.
    pub up_ms: u64,
    pub clocks: &'a Clocks,
    pub rosters: &'a Rosters,
    pub history: &'a History,
    pub ledger: &'a dyn Ledger,
}

impl Time<'_> {
    /// The epoch that is open, by the node's own clock.
    fn epoch(&self) -> Epoch {
        self.rosters.schedule().epoch_at(self.now.unix_ms)
    }

    /// T1: whether a station may sign for this epoch, whatever its clock says. The outcome of the one
    /// before may be on its way.
    pub fn has_come(&self, epoch: Epoch) -> bool {
        self.proof_for(epoch).is_some()
    }

    pub fn proof_for(&self, epoch: Epoch) -> Option<TimeProof> {
        self.settled_for(epoch).map(TimeProof::Settled).or_else(|| self.words_for(epoch))
    }

    /// A permit will do, since a node that holds one takes no other proof of its epoch.
    fn settled_for(&self, epoch: Epoch) -> Option<Epoch> {
        let epochs = epoch.saturating_sub(MAX_LEAD_EPOCHS)..=epoch.saturating_add(MAX_LEAD_EPOCHS);
        let permit = || self.history.permits(epochs.clone()).next_back();
        self.ledger.newest(epochs.clone()).or_else(|| Some(permit()?.reading().epoch))
    }

    /// The witnesses are those of the epoch that is proved, so no new roster takes a proof back.
    fn words_for(&self, epoch: Epoch) -> Option<TimeProof> {
        let proved = epoch.saturating_sub(MAX_LEAD_EPOCHS);
        let tick_ms = self.rosters.schedule().tick_ms(proved);
        self.clocks.words_for(self.rosters.at(proved), tick_ms).map(TimeProof::Words)
    }

    /// T1: a node asks an epoch before its proof runs out. T2: a witness also asks while it hears too
    /// few stations to bear its clock out.
    pub fn must_ask(&self, is_witness: bool) -> bool {
        !self.has_come(self.epoch() + 1) || (is_witness && !self.is_near(self.borne_out_ms()))
    }

    /// T2: the time that a witness vouches for.
    pub fn borne_out_ms(&self) -> u64 {
        let roster = self.rosters.in_force(self.now.unix_ms);
        self.clocks.borne_out_ms(self.now, roster).min(self.now.unix_ms)
    }

    /// T2: whether a witness's clock is at most a period ahead of the stations' and of this roster's
    /// witnesses'. If it then goes back, the period that it sits out (C5) covers all its votes.
    pub fn is_on_time(&self, roster: &Roster) -> bool {
        let (now, period_ms) = (self.now, self.rosters.schedule().period_ms);
        let (in_force, near_ms) =
            (self.rosters.in_force(now.unix_ms), now.unix_ms.saturating_sub(period_ms));
        let has_the_stations = self.clocks.bears_out(now, in_force, near_ms);
        let has_the_witnesses = self.is_with_the_witnesses(roster);
        has_the_stations && has_the_witnesses
    }

    /// T2: whether it is at most a period ahead of a quorum of this roster's witnesses.
    pub fn is_with_the_witnesses(&self, roster: &Roster) -> bool {
        self.is_near(self.clocks.shared_ms(self.now, roster))
    }

    /// Whether the node's clock is at most a period past this time.
    fn is_near(&self, unix_ms: u64) -> bool {
        self.now.unix_ms <= unix_ms.saturating_add(self.rosters.schedule().period_ms)
    }

    /// T3: whether a witness must warn a station whose clock shows this.
    pub fn is_ahead(&self, clock_ms: u64) -> bool {
        let roster = self.rosters.in_force(self.now.unix_ms);
        let is_ahead_of = |ms: u64| ms.saturating_add(roster.delta_ms() / 2) < clock_ms;
        is_ahead_of(self.now.unix_ms) && is_ahead_of(self.clocks.latest_ms(self.now, roster))
    }
}

/// The time that was `then`, carried forward by the monotonic clock.
fn carried(then: Now, now: Now) -> u64 {
    then.unix_ms.saturating_add(now.monotonic_ms.saturating_sub(then.monotonic_ms))
}
