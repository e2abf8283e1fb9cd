//! What makes the load on a witness's link fall when that link is full (L5 to L7).
//!
//! No connection sends enough for a congestion window to mean anything. It is thousands of them,
//! each trying again a few times a second, that fill a link and keep it full.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use rand_core::{OsRng, RngCore};

use crate::budget::Budget;

/// Waits are parts of a period, because a node must be back within two. A longer one counts as this.
const LONGEST_PERIOD: Duration = Duration::from_secs(5);

/// L5: how often a connection may ask again for an acknowledgement. A radio's stall is paid for
/// from what has been saved, so only lasting loss slows it.
#[derive(Clone, Copy)]
pub struct Retries {
    budget: Budget,
    price: Duration,
}

impl Retries {
    const PER_PERIOD: u32 = 3;
    const SAVED: u32 = 16;

    pub fn new(period: Duration, now: Instant) -> Self {
        let price = period.min(LONGEST_PERIOD) / Self::PER_PERIOD;
        Self { budget: Budget::new(price * Self::SAVED, now), price }
    }

    pub fn renew(&mut self, now: Instant) {
        self.budget = Budget::new(self.price * Self::SAVED, now);
    }

    pub fn ready_at(self) -> Instant {
        self.budget.ready_at()
    }

    pub fn spend(&mut self, now: Instant) {
        self.budget.spend(self.price, now);
    }

    pub fn spend_all(&mut self, now: Instant) {
        self.budget.spend(self.price * (Self::SAVED + 1), now);
    }
}

/// L5: what a witness asks of both ends of a connection. A sender cannot tell a full link from a radio's stall,
/// against which it retries quickly, so the witness says it in each datagram.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Restraint {
    #[default]
    None,
    /// The witness's link is full.
    Full,
    /// And it has parked the reach, so nothing is in a hurry.
    FullAndParked,
}

impl Restraint {
    pub fn applies(self) -> bool {
        self != Self::None
    }

    /// The least wait for an acknowledgement, after so many probes have had none.
    pub fn least_wait(self, period: Duration, probes: u32) -> Duration {
        match self {
            Self::FullAndParked => period.min(LONGEST_PERIOD),
            Self::Full if probes > 0 => period.min(LONGEST_PERIOD) / Retries::PER_PERIOD,
            Self::Full | Self::None => Duration::ZERO,
        }
    }
}

/// L5: a witness parks many reaches at once, and a full link would drop their notices if those left together.
pub fn notice_wait(period: Duration) -> Duration {
    random_part_of(period.min(LONGEST_PERIOD) * 3 / 5)
}

/// L5: the least time between two packets of bulk. It stands in for a congestion window, which cannot
/// fall below a packet a round trip.
#[derive(Clone, Copy, Default)]
pub struct BulkGap(Duration);

impl BulkGap {
    const LEAST: Duration = Duration::from_millis(4);
    const MOST: Duration = Duration::from_secs(1);
    /// A radio's own losses seldom take it this far.
    const CONGESTED: Duration = Duration::from_millis(50);

    pub fn on_loss(&mut self) {
        self.0 = (2 * self.0).clamp(Self::LEAST, Self::MOST);
    }

    /// Five of these undo a loss.
    pub fn on_arrival(&mut self) {
        self.0 = self.0 * 7 / 8;
    }

    pub fn time(self) -> Duration {
        self.0
    }

    pub fn is_congested(self) -> bool {
        self.0 >= Self::CONGESTED
    }
}

/// L6: counts the members' handshakes that are under way in all the reaches of one witness. Their
/// number grows with the rate of dials, and with the queue and the loss that they meet.
#[derive(Clone, Default)]
pub struct Crowd(Arc<()>);

impl Crowd {
    /// More than the largest reach has members.
    const MOST_HANDSHAKES: usize = 128;

    /// A handshake counts until this is dropped.
    pub(crate) fn join(&self) -> Weak<()> {
        Arc::downgrade(&self.0)
    }

    pub(crate) fn is_large(&self) -> bool {
        Arc::weak_count(&self.0) >= Self::MOST_HANDSHAKES
    }
}

/// L6: how long a station waits before it dials a crowded witness. Liars can make a crowd, but cannot
/// make another's handshakes fail. One failure may be an outage of the station's own.
pub fn dial_wait(period: Duration, failed_handshakes: u32) -> Duration {
    const MOST_DOUBLINGS: u32 = 3;
    let doublings = failed_handshakes.saturating_sub(1).min(MOST_DOUBLINGS);
    random_part_of(period.min(LONGEST_PERIOD) * 4 / 5) * (1 << doublings)
}

/// L7: the time between knocks that are in no hurry.
pub fn slow_knock_wait(period: Duration) -> Duration {
    let period = period.min(LONGEST_PERIOD);
    period * 3 / 5 + random_part_of(period / 7)
}

/// L2: the time between knocks at a witness that has parked the reach, which is 20 s at most.
pub fn parked_knock_wait(period: Duration) -> Duration {
    let least = 2 * period.min(LONGEST_PERIOD);
    least + random_part_of(least)
}

fn random_part_of(whole: Duration) -> Duration {
    whole.mul_f64(f64::from(OsRng.next_u32()) / f64::from(u32::MAX))
}
