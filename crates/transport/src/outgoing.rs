//! Packets on their way out, and the count of all traffic.

use std::net::SocketAddr;

use basin_reading::ReachId;

use crate::envelope::{Content, Envelope, Id};

/// Totals since the node started.
#[derive(Clone, Debug, Default)]
pub struct Counters {
    /// Sizes include the IP and UDP headers, as a carrier's bill does.
    pub sent_bytes: u64,
    pub sent_packets: u64,
    pub received_bytes: u64,
    pub received_packets: u64,
    /// Malformed, for no connection, or beyond a budget.
    pub refused_packets: u64,
    /// Rebuilt from the others of their group.
    pub repaired_packets: u64,
    /// Too old, too long, for nobody, or crowded out of an outbox.
    pub unsent_messages: u64,
    /// Stale before their turn came, or too long for a caller.
    pub refused_messages: u64,
    /// Times that a peer's messages were held back for what the earlier ones had cost.
    pub budgets_spent: u64,
    pub connections: u64,
}

impl Counters {
    pub(crate) fn count_received(&mut self, source: SocketAddr, payload_bytes: usize) {
        self.received_packets += 1;
        self.received_bytes += wire_bytes(source, payload_bytes);
    }
}

fn wire_bytes(address: SocketAddr, payload_bytes: usize) -> u64 {
    const UDP_HEADER_BYTES: u64 = 8;
    let ip_header_bytes = if address.is_ipv4() { 20 } else { 40 };
    payload_bytes as u64 + UDP_HEADER_BYTES + ip_header_bytes
}

pub struct Outgoing {
    reach: ReachId,
    packets: Vec<(SocketAddr, Vec<u8>)>,
    pub counters: Counters,
}

impl Outgoing {
    pub fn new(reach: ReachId) -> Self {
        Self { reach, packets: Vec::new(), counters: Counters::default() }
    }

    pub fn push(&mut self, to: SocketAddr, id: Id, content: Content<'_>) {
        let packet = Envelope { reach: self.reach, id, content }.encode();
        self.counters.sent_packets += 1;
        self.counters.sent_bytes += wire_bytes(to, packet.len());
        self.packets.push((to, packet));
    }

    pub fn take(&mut self) -> Vec<(SocketAddr, Vec<u8>)> {
        std::mem::take(&mut self.packets)
    }
}
