//! How much a node sends a peer because the peer asked for it (B2).

use std::collections::BTreeMap;

use basin_reading::NodeKey;

use crate::machine::MAX_MESSAGE_BYTES;

/// A token bucket for each peer, and one for all other callers. A request that finds it empty is
/// dropped, and an honest asker repeats it.
pub struct Rations {
    bytes_per_s: u64,
    /// When each bucket will be full again.
    full_at_ms: BTreeMap<Option<NodeKey>, u64>,
}

impl Rations {
    pub fn new(bytes_per_s: u64) -> Self {
        assert!(bytes_per_s > 0, "every node answers");
        Self { bytes_per_s, full_at_ms: BTreeMap::new() }
    }

    pub fn allows(&self, now_ms: u64, peer: Option<NodeKey>) -> bool {
        let full_at_ms = self.full_at_ms.get(&peer).copied().unwrap_or(0);
        full_at_ms <= now_ms + self.cost_ms(MAX_MESSAGE_BYTES)
    }

    pub fn charge(&mut self, now_ms: u64, peer: Option<NodeKey>, bytes: usize) {
        self.full_at_ms.retain(|_, full_at_ms| *full_at_ms > now_ms);
        let cost_ms = self.cost_ms(bytes);
        *self.full_at_ms.entry(peer).or_insert(now_ms) += cost_ms;
    }

    fn cost_ms(&self, bytes: usize) -> u64 {
        (bytes as u64 * 1000).div_ceil(self.bytes_per_s)
    }
}
