//! What one peer may cost.
//!
//! A budget is a token bucket kept as one instant: when it will be whole again. Spending moves
//! that instant later, and the budget is spent while it lies beyond a fixed horizon. The limits
//! are far above honest use, because an honest peer that is held back is one more fault.

use std::time::{Duration, Instant};

use basin_protocol::Lane;

use super::Settings;

/// 5,000 packets a second, and 5,000 at once.
pub const PACKET: Tariff =
    Tariff { price: Duration::from_micros(200), horizon: Duration::from_secs(1) };

/// A peer's packets may take one part in this many of the processor's time.
const PACKET_TIME_PARTS: u32 = 25;
/// Beyond this a packet was not costly but unlucky: the virtual machine itself was stopped.
const MOST_PACKET_TIME: Duration = Duration::from_millis(2);

/// Four handshakes a second, and four at once.
pub const HANDSHAKE: Tariff =
    Tariff { price: Duration::from_millis(250), horizon: Duration::from_millis(750) };

/// The processor time that a peer's messages may take in each period, for each reach.
const URGENT_TIME: Duration = Duration::from_millis(100);
const BULK_TIME: Duration = Duration::from_millis(500);
/// Even a message that is rejected at a glance had to be carried.
const LEAST_MESSAGE_TIME: Duration = Duration::from_micros(20);
/// Unused time is kept for so many periods.
const SAVED_PERIODS: u32 = 2;

#[derive(Clone, Copy)]
pub struct Tariff {
    price: Duration,
    horizon: Duration,
}

#[derive(Clone, Copy, Debug)]
pub struct Budget {
    whole_at: Instant,
}

impl Budget {
    pub fn new(now: Instant) -> Self {
        Self { whole_at: now }
    }

    pub fn whole_at(self) -> Instant {
        self.whole_at
    }

    pub fn spend(&mut self, price: Duration, now: Instant) {
        self.whole_at = self.whole_at.max(now) + price;
    }

    /// Pays for one item, if the budget allows it.
    pub fn admit(&mut self, tariff: Tariff, now: Instant) -> bool {
        let allowed = self.whole_at <= now + tariff.horizon;
        if allowed {
            self.spend(tariff.price, now);
        }
        allowed
    }
}

/// What a packet costs beyond its flat price. One packet can hold hundreds of frames.
pub fn packet_surcharge(spent: Duration) -> Duration {
    (spent.min(MOST_PACKET_TIME) * PACKET_TIME_PARTS).saturating_sub(PACKET.price)
}

pub fn time_horizon(settings: &Settings) -> Duration {
    settings.period * SAVED_PERIODS
}

/// How long a peer takes to earn back the processor time that one message took.
pub fn time_price(settings: &Settings, lane: Lane, spent: Duration, reaches: usize) -> Duration {
    let allowance = match lane {
        Lane::Urgent => URGENT_TIME,
        Lane::Bulk => BULK_TIME,
    };
    let share = spent.max(LEAST_MESSAGE_TIME).div_duration_f64(allowance) / reaches.max(1) as f64;
    // One costly message, however costly, never bars the next for more than a period.
    settings.period.mul_f64(share.min(1.0))
}
