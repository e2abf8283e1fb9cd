//! The network, as the QUIC transport makes it look to a machine.
//!
//! A message is cut into packets that queue on the sender's uplink, urgent ones first. Each packet
//! may be lost, and is then sent again after a probe timeout that doubles, until the message is too
//! old to matter. Small urgent messages on slow links go out more than once. Congestion control is
//! not modelled: the uplink always runs at its full rate.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use basin_protocol::Lane;
use bytes::Bytes;
use rand::Rng;

use super::{Dice, NodeId, US_PER_MS};

const MILLION: u32 = 1_000_000;
/// IP, UDP, QUIC's short header, a frame header and the authentication tag.
const HEADER_BYTES: usize = 64;
const ACK_BYTES: usize = 60;
const MAX_ACK_DELAY_US: u64 = 25 * US_PER_MS;

/// One direction between two nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Link {
    /// The least one-way delay.
    pub delay_us: u64,
    /// Each message takes up to this much longer, which also reorders them.
    pub jitter_us: u64,
    /// Packets lost, and later sent again.
    pub loss_ppm: u32,
    /// Whole messages lost for good, as when a connection is reset.
    pub drop_ppm: u32,
    pub duplicate_ppm: u32,
    /// The rate of the sender's uplink, which all its links share.
    pub uplink_kbit_s: u64,
    pub mtu_bytes: usize,
    /// How many times each packet of an urgent message is sent at first.
    pub urgent_copies: u32,
}

impl Link {
    pub const LOCAL: Self = Self {
        delay_us: 500,
        jitter_us: 1500,
        loss_ppm: 0,
        drop_ppm: 0,
        duplicate_ppm: 0,
        uplink_kbit_s: 1_000_000,
        mtu_bytes: 1500,
        urgent_copies: 1,
    };

    /// Round trips of 80 to 120 ms, 1% loss and 5 Mbit/s.
    pub const CELLULAR: Self = Self {
        delay_us: 40 * US_PER_MS,
        jitter_us: 20 * US_PER_MS,
        loss_ppm: 10_000,
        uplink_kbit_s: 5000,
        urgent_copies: 2,
        ..Self::LOCAL
    };

    /// A lossless link that takes between these times.
    pub const fn between_ms(least_ms: u64, most_ms: u64) -> Self {
        Self {
            delay_us: least_ms * US_PER_MS,
            jitter_us: (most_ms - least_ms) * US_PER_MS,
            ..Self::LOCAL
        }
    }

    /// RFC 9002: the smoothed round trip, four times its variation, and the peer's delay in acking.
    fn probe_timeout_us(&self) -> u64 {
        let round_trip_us = 2 * self.delay_us + self.jitter_us;
        round_trip_us + (4 * self.jitter_us / 3).max(US_PER_MS) + MAX_ACK_DELAY_US
    }
}

/// A message as a script's filter sees it.
#[derive(Clone, Debug)]
pub struct Envelope {
    pub from: NodeId,
    pub to: NodeId,
    pub bytes: Bytes,
    pub lane: Lane,
    /// True time.
    pub sent_ms: u64,
}

/// What a filter does to a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Pass,
    Drop,
    DelayMs(u64),
}

/// What one node has sent, headers, copies and acknowledgements included.
#[derive(Clone, Debug, Default)]
pub struct Traffic {
    pub messages: u64,
    pub bytes: u64,
    /// The most urgent bytes that it queued within one Δ.
    pub largest_burst_bytes: u64,
}

/// A node's queue onto the network.
#[derive(Default)]
pub(super) struct Uplink {
    pub traffic: Traffic,
    urgent_free_us: u64,
    bulk_free_us: u64,
    /// When urgent bytes were queued during the last Δ, and their sum.
    recent: VecDeque<(u64, u64)>,
    recent_bytes: u64,
}

impl Uplink {
    /// Queues bytes, and says when the last of them leaves.
    fn queue(&mut self, now_us: u64, bytes: u64, lane: Lane, link: &Link) -> u64 {
        self.traffic.bytes += bytes;
        let busy_us = bytes * 8 * US_PER_MS / link.uplink_kbit_s;
        self.bulk_free_us = self.bulk_free_us.max(now_us) + busy_us;
        match lane {
            Lane::Urgent => {
                self.urgent_free_us = self.urgent_free_us.max(now_us) + busy_us;
                self.urgent_free_us
            }
            Lane::Bulk => self.bulk_free_us,
        }
    }

    fn note_burst(&mut self, now_us: u64, bytes: u64, window_us: u64) {
        self.recent.push_back((now_us, bytes));
        self.recent_bytes += bytes;
        while let Some(&(at_us, old_bytes)) = self.recent.front()
            && at_us + window_us <= now_us
        {
            self.recent.pop_front();
            self.recent_bytes -= old_bytes;
        }
        self.traffic.largest_burst_bytes = self.traffic.largest_burst_bytes.max(self.recent_bytes);
    }

    pub fn acknowledge(&mut self) {
        self.traffic.bytes += ACK_BYTES as u64;
    }

    /// A dead process's queue dies with it.
    pub fn clear(&mut self) {
        *self = Self { traffic: self.traffic.clone(), ..Self::default() };
    }
}

/// A message on its way.
#[derive(Clone)]
pub(super) struct Flight {
    pub envelope: Envelope,
    /// Which run of the sender's process sent it.
    pub sender_life: usize,
    /// The sender's own clock at the time.
    pub sender_clock_ms: u64,
    /// Bytes that the receiver still lacks.
    pub missing_bytes: usize,
    pub tries: u32,
    /// When the last packet left the uplink.
    pub left_us: u64,
}

pub(super) enum Progress {
    ArrivesAtUs(u64),
    RetryAtUs(u64),
}

pub(super) struct Network {
    pub usual: Link,
    pub links: BTreeMap<(NodeId, NodeId), Link>,
    pub cuts: BTreeSet<(NodeId, NodeId)>,
    pub delta_us: u64,
}

impl Network {
    pub fn link(&self, from: NodeId, to: NodeId) -> Link {
        self.links.get(&(from, to)).copied().unwrap_or(self.usual)
    }

    /// Sends what the receiver lacks of a message, once.
    pub fn transmit(
        &self,
        now_us: u64,
        flight: &mut Flight,
        uplink: &mut Uplink,
        dice: &mut Dice,
    ) -> Progress {
        let Envelope { from, to, lane, .. } = flight.envelope;
        let link = self.link(from, to);
        let copies = if lane == Lane::Urgent && flight.tries == 0 { link.urgent_copies } else { 1 };
        let payload_bytes = link.mtu_bytes - HEADER_BYTES;
        let packets = flight.missing_bytes.div_ceil(payload_bytes).max(1);
        let bytes = (flight.missing_bytes + packets * HEADER_BYTES) as u64 * u64::from(copies);
        flight.left_us = uplink.queue(now_us, bytes, lane, &link);
        if lane == Lane::Urgent {
            uplink.note_burst(now_us, bytes, self.delta_us);
        }

        let lost_packets = if self.cuts.contains(&(from, to)) {
            packets
        } else {
            (0..packets).filter(|_| (0..copies).all(|_| chance(dice, link.loss_ppm))).count()
        };
        if lost_packets == 0 {
            let delay_us = link.delay_us + dice.gen_range(0..=link.jitter_us);
            return Progress::ArrivesAtUs(flight.left_us + delay_us);
        }
        flight.missing_bytes = flight.missing_bytes.min(lost_packets * payload_bytes);
        flight.tries += 1;
        Progress::RetryAtUs(flight.left_us + (link.probe_timeout_us() << (flight.tries - 1)))
    }
}

pub(super) fn chance(dice: &mut Dice, ppm: u32) -> bool {
    ppm > 0 && dice.gen_ratio(ppm, MILLION)
}
