//! What peers may send, so that together they do not fill this node's downlink.
//!
//! A downlink has one queue for all peers, and no sender knows of the others. So on a far path the
//! receiver decides. Each peer holds a little credit, and these rules renew it:
//!
//! - **Bulk** credit is renewed to the peers in turn, at two thirds of the [`Downlink`]'s rate in
//!   all, and more slowly while the link is crowded. It covers half of QUIC's window at most, so bulk never blocks the same peer's urgent messages.
//! - **Urgent** credit is renewed at once. An honest peer that is held back is one more fault, and
//!   liars can make it send as much as they themselves need to fill the link.
//! - A peer that has sent garbage holds less credit until it connects anew. Its bulk is held to a
//!   [`Ration`] for as long, and its urgent messages until it has sent no garbage for a period.
//!
//! Credit binds only a peer whose transport obeys it. Nothing that a receiver does can stop a liar,
//! or a stranger, from sending packets regardless.

use std::time::{Duration, Instant};

use super::quic::{MAX_URGENT_STREAMS, STREAM_WINDOW_BYTES};
use super::uplink::airtime;

/// The bulk credit with which a connection starts: enough for one answer of history.
pub const STANDING_BULK_BYTES: usize = 10 * 1024;

/// The most credit that a peer holds at one time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Allowance {
    /// QUIC's window for both lanes together.
    pub window_bytes: u32,
    pub urgent_streams: u32,
    pub bulk_bytes: usize,
    /// On top of that, for the rest of a message that has begun.
    pub more_bulk_bytes: usize,
}

impl Allowance {
    pub const NEAR: Self = Self {
        window_bytes: 4 * STREAM_WINDOW_BYTES,
        urgent_streams: MAX_URGENT_STREAMS,
        bulk_bytes: STREAM_WINDOW_BYTES as usize,
        more_bulk_bytes: 0,
    };
    pub const FAR: Self = Self {
        window_bytes: 32 * 1024,
        urgent_streams: MAX_URGENT_STREAMS,
        bulk_bytes: STANDING_BULK_BYTES,
        more_bulk_bytes: 6 * 1024,
    };
    /// For a peer that has ever sent garbage: still enough to take part in a healthy epoch.
    const LEAN: Self =
        Self { window_bytes: 2048, urgent_streams: 16, bulk_bytes: 1024, more_bulk_bytes: 0 };
}

/// A model of the downlink, which sets the pace of bulk credit.
pub struct Downlink {
    kbit_s: u64,
    /// When all that has been granted will have had time to cross.
    granted_until: Instant,
    /// When all that has arrived would have crossed, at three quarters of the link's rate.
    crowded_until: Instant,
}

impl Downlink {
    /// The most that a peer is granted in one turn, so that its next turn comes soon.
    pub const TURN_BYTES: usize = 2048;
    /// Grants may run this far ahead, so that several share a wake-up, and so may arrivals.
    const LEAD: Duration = Duration::from_millis(20);
    /// How long a crowded link is remembered.
    const MEMORY: Duration = Duration::from_millis(200);

    pub fn new(kbit_s: u32, now: Instant) -> Self {
        Self { kbit_s: kbit_s.into(), granted_until: now, crowded_until: now }
    }

    /// When the next grant may be made.
    pub fn spare_at(&self) -> Instant {
        self.granted_until.checked_sub(Self::LEAD).unwrap_or(self.granted_until)
    }

    pub fn book_packet(&mut self, packet_bytes: u64, now: Instant) {
        let airtime = airtime(packet_bytes, self.kbit_s * 3 / 4);
        self.crowded_until = (self.crowded_until.max(now) + airtime).min(now + Self::MEMORY);
    }

    /// Bulk gives way on a crowded link, but never stops: a flood would stop a ceremony too.
    pub fn book_grant(&mut self, granted_bytes: usize, now: Instant) {
        let sixths = if self.crowded_until > now + Self::LEAD { 1 } else { 4 };
        let airtime = airtime(granted_bytes as u64, self.kbit_s * sixths / 6);
        self.granted_until = self.granted_until.max(now) + airtime;
    }
}

/// The small share of the downlink that is left to a peer that has sent garbage.
///
/// It counts whole packets, because QUIC's windows cover neither headers nor repairs. It holds back
/// urgent messages only for a while: a liar that behaves can make up for an honest station that is late.
pub struct Ration {
    kbit_s: u64,
    /// When the peer will have paid for all that it has sent.
    paid_at: Instant,
    pub strict_until: Instant,
}

impl Ration {
    /// The liars of a reach then share about a fifth of the link.
    const LINK_PARTS: u64 = 64;
    /// What a peer that has been quiet may send before it must wait.
    const SAVED_BYTES: u64 = 2048;
    const STRICT_STREAMS: u32 = 4;

    pub fn new(link_kbit_s: u32, now: Instant) -> Self {
        Self { kbit_s: u64::from(link_kbit_s) / Self::LINK_PARTS, paid_at: now, strict_until: now }
    }

    pub fn spend(&mut self, packet_bytes: u64, now: Instant) {
        self.paid_at = self.paid_at.max(now) + airtime(packet_bytes, self.kbit_s);
    }

    fn spent_until(&self, now: Instant) -> Option<Instant> {
        let renewed_at = self.paid_at.checked_sub(airtime(Self::SAVED_BYTES, self.kbit_s))?;
        (now < renewed_at).then_some(renewed_at)
    }

    /// When the allowance will next grow.
    pub fn renewed_at(&self, now: Instant) -> Option<Instant> {
        let strict_until = (now < self.strict_until).then_some(self.strict_until);
        self.spent_until(now).into_iter().chain(strict_until).min()
    }

    pub fn allowance(&self, now: Instant) -> Allowance {
        let (lean, is_spent) = (Allowance::LEAN, self.spent_until(now).is_some());
        let urgent_streams = match (now < self.strict_until, is_spent) {
            (false, _) => lean.urgent_streams,
            (true, false) => Self::STRICT_STREAMS,
            (true, true) => 0,
        };
        Allowance { urgent_streams, bulk_bytes: if is_spent { 0 } else { lean.bulk_bytes }, ..lean }
    }
}
