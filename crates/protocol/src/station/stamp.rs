//! When an unsigned entry was taken by the boot clock, which can correct its date (A9).
//!
//! A stamp is saved with its entry, since a step back of the wall clock makes the node start afresh.
//! It counts only in its own boot, and only until others have borne the station's clock out.

use basin_reading::{Epoch, Schedule};
use serde::{Deserialize, Serialize};

use crate::machine::Now;

/// The boot clock is off by at most one part in so many.
const DRIFT_PARTS: u64 = 5000;
/// A clock that is borne out may still be so many periods slow (T3).
const LAG_PERIODS: u64 = 2;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Stamp {
    /// The entry's, by the wall clock.
    pub epoch: Epoch,
    pub taken_ms: u64,
    /// No report of a later epoch than this had been made.
    pub after: Epoch,
    /// Nobody had borne the clock out since the start. Otherwise the wall clock can only seem slow
    /// because the machine was paused, which stops the boot clock.
    pub may_be_slow: bool,
}

impl Stamp {
    /// Whether the wall clock may have been set between the two, so that one minute by it is two in truth.
    /// An entry without a stamp may be of an earlier boot, whose time a slow clock shows again.
    pub fn may_be_by_another_clock(&self, other: Option<&Self>, schedule: Schedule) -> bool {
        let Some(other) = other else { return self.may_be_slow };
        let [ours, theirs] = [(self, other), (other, self)]
            .map(|(a, b)| schedule.tick_ms(a.epoch).saturating_add(b.taken_ms));
        ours.abs_diff(theirs) > LAG_PERIODS * schedule.period_ms
    }

    /// The entry's true epoch, if it has another. The time must be borne out.
    pub fn corrected(&self, schedule: Schedule, now: Now) -> Option<Epoch> {
        // A pause can only make this too late, so no entry is truly later.
        let true_ms = now.unix_ms_at(self.taken_ms);
        let drift_ms = now.monotonic_ms.saturating_sub(self.taken_ms) / DRIFT_PARTS;
        let (period_ms, open) = (schedule.period_ms, schedule.epoch_at(now.unix_ms));
        let was_slow = schedule.deadline_ms(self.epoch) + period_ms + drift_ms < true_ms;
        let was_fast = true_ms + LAG_PERIODS * period_ms + drift_ms < schedule.tick_ms(self.epoch);
        // The open epoch may be about to get a live report.
        ((was_slow && self.may_be_slow) || was_fast || open < self.epoch)
            .then(|| schedule.epoch_at(true_ms).max(self.after + 1).min(open.saturating_sub(1)))
    }
}
