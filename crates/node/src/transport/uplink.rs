//! Packets on their way out, and a model of the one slow link that they all cross.
//!
//! Each QUIC connection knows only its own traffic, but a station's modem has a single queue for
//! all peers. So every packet is booked here at the uplink's rate. Urgent messages never wait for
//! the model; repairs and bulk messages leave only when it says that the modem's queue is empty.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

/// Totals since the node started.
#[derive(Clone, Debug, Default)]
pub struct Counters {
    /// Sizes include the IP and UDP headers.
    pub sent_bytes: u64,
    pub sent_packets: u64,
    pub received_bytes: u64,
    pub received_packets: u64,
    /// From strangers, or beyond a peer's budget.
    pub refused_packets: u64,
    /// Too old, too long, or crowded out of an outbox.
    pub unsent_messages: u64,
    /// Crowded out of an inbox.
    pub refused_messages: u64,
    /// Delivered with the help of a repair packet.
    pub repaired_messages: u64,
    /// Times that a peer's messages were held back for the processor time that they had taken.
    pub budgets_spent: u64,
    pub connections: u64,
}

impl Counters {
    pub(super) fn count_received(&mut self, source: SocketAddr, payload_bytes: usize) {
        self.received_packets += 1;
        self.received_bytes += wire_bytes(source, payload_bytes);
    }
}

pub fn wire_bytes(address: SocketAddr, payload_bytes: usize) -> u64 {
    const UDP_HEADER_BYTES: u64 = 8;
    let ip_header_bytes = if address.is_ipv4() { 20 } else { 40 };
    payload_bytes as u64 + UDP_HEADER_BYTES + ip_header_bytes
}

pub fn airtime(size_bytes: u64, kbit_s: u64) -> Duration {
    Duration::from_micros(size_bytes * 8 * 1000 / kbit_s.max(1))
}

/// Whether a packet crosses the slow link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Path {
    Near,
    Far,
}

impl Path {
    /// On a shorter path a retransmission is quick, and the link is no cellular modem.
    const FAR_ROUND_TRIP: Duration = Duration::from_millis(15);

    fn of(round_trip: Duration) -> Self {
        if round_trip < Self::FAR_ROUND_TRIP { Self::Near } else { Self::Far }
    }
}

pub struct Uplink {
    kbit_s: u64,
    idle_at: Instant,
    /// Whether most peers are far.
    is_remote: bool,
    survey_at: Instant,
    /// The packets since the last [`Uplink::emit`], end to end.
    payloads: Vec<u8>,
    packets: Vec<(SocketAddr, usize)>,
    pub counters: Counters,
}

impl Uplink {
    /// Spare traffic may build a queue this long, so that the link stays busy between wake-ups.
    const SPARE_QUEUE: Duration = Duration::from_millis(2);
    /// A model that has run this far ahead is wrong: no modem queues so much.
    const LONGEST_QUEUE: Duration = Duration::from_secs(1);
    const SURVEY_INTERVAL: Duration = Duration::from_secs(1);
    const KEPT_BUFFER_BYTES: usize = 32 * 1024;

    pub fn new(kbit_s: u32, now: Instant) -> Self {
        Self {
            kbit_s: kbit_s.into(),
            idle_at: now,
            is_remote: false,
            survey_at: now,
            payloads: Vec::new(),
            packets: Vec::new(),
            counters: Counters::default(),
        }
    }

    /// Looks at the round trips to all connected peers, now and then.
    pub fn survey(&mut self, round_trips: impl Iterator<Item = Duration>, now: Instant) {
        if self.survey_at <= now {
            self.survey_at = now + Self::SURVEY_INTERVAL;
            let votes = round_trips.map(|trip| if Path::of(trip) == Path::Far { 1 } else { -1 });
            self.is_remote = votes.sum::<i32>() > 0;
        }
    }

    /// A liar can make its path look short by acknowledging packets that it has not got yet, and
    /// would then be sent history at any rate. So where most peers are far, all are.
    pub fn path(&self, round_trip: Duration) -> Path {
        if self.is_remote { Path::Far } else { Path::of(round_trip) }
    }

    /// When there will be room for traffic that can wait.
    pub fn spare_at(&self) -> Instant {
        self.idle_at.checked_sub(Self::SPARE_QUEUE).unwrap_or(self.idle_at)
    }

    pub fn push(&mut self, to: SocketAddr, packet: &[u8], path: Path, now: Instant) {
        let size_bytes = wire_bytes(to, packet.len());
        self.counters.sent_packets += 1;
        self.counters.sent_bytes += size_bytes;
        if path == Path::Far {
            let airtime = airtime(size_bytes, self.kbit_s);
            self.idle_at = (self.idle_at.max(now) + airtime).min(now + Self::LONGEST_QUEUE);
        }
        self.payloads.extend_from_slice(packet);
        self.packets.push((to, packet.len()));
    }

    pub fn emit(&mut self, mut send: impl FnMut(SocketAddr, &[u8])) {
        let mut rest = &self.payloads[..];
        for (to, size_bytes) in self.packets.drain(..) {
            let (packet, after) = rest.split_at(size_bytes);
            send(to, packet);
            rest = after;
        }
        self.payloads.clear();
        self.payloads.shrink_to(Self::KEPT_BUFFER_BYTES);
    }
}
