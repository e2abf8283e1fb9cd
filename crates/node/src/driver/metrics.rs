//! The transport's figures, copied to where the HTTP thread can read them.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use crate::transport::{Counters, Transport};

#[derive(Clone, Default)]
pub struct Metrics(Arc<Mutex<Figures>>);

#[derive(Clone, Default)]
struct Figures {
    counters: Counters,
    peers: u64,
    connected_peers: u64,
    longest_round_trip_ms: u64,
}

impl Metrics {
    pub fn update_counters(&self, transport: &Transport) {
        self.lock().counters = transport.counters().clone();
    }

    pub fn update_peers(&self, transport: &Transport) {
        let connected = || transport.round_trips().flatten();
        let mut figures = self.lock();
        figures.peers = transport.round_trips().count() as u64;
        figures.connected_peers = connected().count() as u64;
        figures.longest_round_trip_ms = connected().max().unwrap_or_default().as_millis() as u64;
    }

    pub fn samples(&self) -> BTreeMap<String, u64> {
        let Figures { counters, peers, connected_peers, longest_round_trip_ms } =
            self.lock().clone();
        let samples = [
            ("basin_sent_bytes_total", counters.sent_bytes),
            ("basin_sent_packets_total", counters.sent_packets),
            ("basin_received_bytes_total", counters.received_bytes),
            ("basin_received_packets_total", counters.received_packets),
            ("basin_refused_packets_total", counters.refused_packets),
            ("basin_unsent_messages_total", counters.unsent_messages),
            ("basin_refused_messages_total", counters.refused_messages),
            ("basin_repaired_messages_total", counters.repaired_messages),
            ("basin_peer_budgets_spent_total", counters.budgets_spent),
            ("basin_peer_connections_total", counters.connections),
            ("basin_peers", peers),
            ("basin_peers_connected", connected_peers),
            ("basin_longest_round_trip_ms", longest_round_trip_ms),
        ];
        samples.into_iter().map(|(name, value)| (name.into(), value)).collect()
    }

    /// Every update leaves the figures whole, so a poisoned lock still guards sound data.
    fn lock(&self) -> MutexGuard<'_, Figures> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
