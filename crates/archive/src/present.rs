//! What time it is, as far as a server can tell.
//!
//! Its clock may be wrong either way. An outcome proves that its epoch has begun, and the monotonic
//! clock carries that proof forward. So the server has two bounds. It says that an epoch has not begun
//! only if that holds at both, and waits a moment for both to agree on the roster in force.
//!
//! Late outcomes hide a slow clock, so it also takes the others' word that it is later (T4). That is
//! no proof. It may make an answer wait, but never makes an epoch overdue, which would be a 503.

use std::sync::Mutex;
use std::time::Instant;

use basin_reading::Epoch;

use crate::{Archive, lock, now_ms};

/// The promptest outcome of so many epochs is the proof. Older ones go: the monotonic clock may drift.
const PROVING_EPOCHS: u64 = 16;
const MAX_SKEW_MS: u64 = 400;
/// Even the smallest reach needs so many. Δ bounds the skew of clocks.
const FEWEST_DELTAS_A_PERIOD: u64 = 12;

/// When each of the newest outcomes came.
#[derive(Default)]
pub(crate) struct Arrivals(Mutex<Vec<(Epoch, Instant)>>);

impl Arrivals {
    pub(crate) fn note(&self, newest: Epoch) {
        let mut arrivals = lock(&self.0);
        if arrivals.last().is_none_or(|&(before, _)| before < newest) {
            arrivals.retain(|&(before, _)| newest - before < PROVING_EPOCHS);
            arrivals.push((newest, Instant::now()));
        }
    }
}

impl Archive {
    /// It is no earlier than this, whatever the clock says.
    pub(crate) fn proven_ms(&self) -> u64 {
        let carried = |&(epoch, came): &(Epoch, Instant)| {
            self.schedule().tick_ms(epoch).saturating_add(came.elapsed().as_millis() as u64)
        };
        lock(&self.arrivals().0).iter().map(carried).max().unwrap_or(0)
    }

    /// The clock's time, unless that is proved to be behind.
    pub(crate) fn present_ms(&self) -> u64 {
        now_ms().max(self.proven_ms())
    }

    /// The present by the others' word. However they lie, it is in this epoch or the next.
    pub(crate) fn told_ms(&self) -> u64 {
        let (present_ms, told_ms) =
            (self.present_ms(), now_ms().saturating_add(self.status().behind_ms));
        told_ms.clamp(present_ms, present_ms.saturating_add(self.schedule().period_ms))
    }

    /// It is no later than this by anybody's clock. With its own shown to be wrong, a server knows only
    /// that outcomes take up to a period to come.
    pub(crate) fn at_most_ms(&self) -> u64 {
        let (period_ms, proven_ms, now_ms) =
            (self.schedule().period_ms, self.proven_ms(), now_ms());
        let skew_ms = MAX_SKEW_MS.min(period_ms / FEWEST_DELTAS_A_PERIOD);
        if proven_ms > now_ms + skew_ms {
            proven_ms.saturating_add(period_ms)
        } else {
            (self.told_ms() + skew_ms).min(now_ms.max(proven_ms) + period_ms)
        }
    }
}
