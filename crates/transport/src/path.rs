//! Where a connection's packets go, and how that follows a dialler whose address changes (B1).
//!
//! A genuine packet is taken from any address. But its source may be forged, so a listener sends
//! there only a challenge, which is shorter than a sealed packet and needs no memory. The dialler
//! returns the token under its seal, and the listener then follows it.

use std::collections::VecDeque;
use std::hash::{BuildHasher, RandomState};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use crate::datagram::Burst;
use crate::envelope::{Content, Id};
use crate::outgoing::Outgoing;
use crate::repair::{self, Piece};

/// How long a repair follows its group, so that one fade does not take both.
const REPAIR_GAP: Duration = Duration::from_millis(3);

/// A dialler that has sent nothing for so long knocks. Any packet keeps a NAT's mapping, and finds
/// out that the address has changed or the listener has restarted. So reports stand in for knocks.
pub fn knock_interval(period: Duration) -> Duration {
    /// Four may be lost before a mapping of 30 s is.
    const LONGEST: Duration = Duration::from_millis(5800);
    (period * 6 / 5).min(LONGEST)
}

/// L2: nothing else is sent in a parked reach. A NAT keeps its mapping for 30 s, and so does a listener.
pub const PARKED_KNOCK_INTERVAL: Duration = Duration::from_secs(20);

pub struct Path {
    id: Id,
    address: SocketAddr,
    secret: RandomState,
    sent_at: Instant,
    next_group: u8,
    /// Repairs that are still to be sent. One without a piece is the copy of a lone packet.
    repairs: VecDeque<(Instant, Option<Piece>, Vec<u8>)>,
}

impl Path {
    pub fn new(id: Id, address: SocketAddr, now: Instant) -> Self {
        let (secret, repairs) = Default::default();
        Self { id, address, secret, sent_at: now, next_group: 0, repairs }
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub fn sent_at(&self) -> Instant {
        self.sent_at
    }

    /// When a dialler knocks, unless it sends something else first.
    pub fn knock_at(&self, period: Duration, in_reach_since: Option<Instant>) -> Instant {
        /// An epoch that is signed soon after its last call has no such pause.
        const IN_REACH: Duration = Duration::from_millis(600);
        let usual = self.sent_at + knock_interval(period);
        in_reach_since.map_or(usual, |since| usual.min(since.max(self.sent_at) + IN_REACH))
    }

    pub fn challenge(&self, source: SocketAddr, out: &mut Outgoing) {
        out.push(source, self.id, Content::Challenge(self.token(source)));
    }

    fn token(&self, source: SocketAddr) -> u64 {
        self.secret.hash_one(source)
    }

    /// Returns whether the token has moved the path to this source.
    pub fn follow(&mut self, source: SocketAddr, token: u64) -> bool {
        token == self.token(source) && std::mem::replace(&mut self.address, source) != source
    }

    pub fn send(&mut self, content: Content<'_>, out: &mut Outgoing, now: Instant) {
        self.sent_at = now;
        out.push(self.address, self.id, content);
    }

    pub fn send_burst(&mut self, burst: Burst, out: &mut Outgoing, now: Instant) {
        let Burst { packets, is_repaired } = burst;
        if is_repaired && packets.len() > 1 {
            return self.send_group(&packets, out, now);
        }
        for packet in packets {
            self.send(Content::Sealed(&packet), out, now);
            self.repairs.extend(is_repaired.then_some((now + REPAIR_GAP, None, packet)));
        }
    }

    fn send_group(&mut self, packets: &[Vec<u8>], out: &mut Outgoing, now: Instant) {
        self.next_group = self.next_group.wrapping_add(1);
        let count = packets.len() as u8;
        let repair = Piece { group: self.next_group, index: count, count };
        for (packet, index) in packets.iter().zip(0..) {
            self.send(Content::Piece(Piece { index, ..repair }, packet), out, now);
        }
        self.repairs.push_back((now + REPAIR_GAP, Some(repair), repair::parity(packets)));
    }

    pub fn send_repairs(&mut self, out: &mut Outgoing, now: Instant) {
        while self.repair_at().is_some_and(|at| at <= now)
            && let Some((_, piece, bytes)) = self.repairs.pop_front()
        {
            let content = piece.map_or(Content::Sealed(&bytes), |it| Content::Piece(it, &bytes));
            self.send(content, out, now);
        }
    }

    pub fn repair_at(&self) -> Option<Instant> {
        self.repairs.front().map(|repair| repair.0)
    }
}
