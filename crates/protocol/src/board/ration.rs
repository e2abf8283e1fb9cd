//! How much a node sends a peer because the peer asked for it (B2).

use std::collections::BTreeMap;

use basin_reading::NodeKey;

use crate::machine::MAX_MESSAGE_BYTES;

/// Who asks, and what it may have each second. `None` stands for all callers that are no peer.
#[derive(Clone, Copy)]
pub struct Asker {
    pub peer: Option<NodeKey>,
    pub bytes_per_s: u64,
}

impl Asker {
    fn cost_ms(self, bytes: usize) -> u64 {
        (bytes as u64 * 1000).div_ceil(self.bytes_per_s)
    }
}

/// A token bucket for each asker, which holds the longest message. A request that finds it empty
/// is dropped, and an honest asker repeats it.
#[derive(Default)]
pub struct Rations {
    /// When each bucket will be full again.
    full_at_ms: BTreeMap<Option<NodeKey>, u64>,
}

impl Rations {
    pub fn allows(&self, now_ms: u64, asker: Asker) -> bool {
        self.lacks_at_most(now_ms, asker, MAX_MESSAGE_BYTES)
    }

    /// Old history leaves half, or a node that copies a year of it would get no dealings meanwhile.
    pub fn allows_backfill(&self, now_ms: u64, asker: Asker) -> bool {
        self.lacks_at_most(now_ms, asker, MAX_MESSAGE_BYTES / 2)
    }

    fn lacks_at_most(&self, now_ms: u64, asker: Asker, bytes: usize) -> bool {
        self.full_at_ms.get(&asker.peer).is_none_or(|at_ms| *at_ms <= now_ms + asker.cost_ms(bytes))
    }

    pub fn charge(&mut self, now_ms: u64, asker: Asker, bytes: usize) {
        self.full_at_ms.retain(|_, full_at_ms| *full_at_ms > now_ms);
        *self.full_at_ms.entry(asker.peer).or_insert(now_ms) += asker.cost_ms(bytes);
    }
}
