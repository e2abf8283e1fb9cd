//! A bound on the inquiries that peers can start by asking about successions.
//!
//! A node that is asked about a succession slot asks about it too, since it may have to waive or
//! close it. But every past epoch has such a slot, and each inquiry is a question from all to all.
//! Recent slots share a window or two, so they cost little. Older ones are taken up one an epoch,
//! from peers in turn, so that liars can neither flood the reach nor shut an honest asker out.

use std::collections::BTreeMap;

use basin_reading::{Epoch, NodeKey};

#[derive(Default)]
pub struct Hearsay {
    /// When each peer that has had its turn had it.
    turns: BTreeMap<NodeKey, Epoch>,
}

impl Hearsay {
    const RECENT_EPOCHS: u64 = 16;

    /// Whether to take up the slot of `epoch` on the word of `peer`, which is one of `peers`.
    pub fn heed(&mut self, now: Epoch, peer: NodeKey, epoch: Epoch, peers: usize) -> bool {
        if now.abs_diff(epoch) <= Self::RECENT_EPOCHS {
            return true;
        }
        self.turns.retain(|_, turn| now.abs_diff(*turn) < peers as u64);
        let free = !self.turns.contains_key(&peer) && self.turns.values().all(|turn| *turn != now);
        if free {
            self.turns.insert(peer, now);
        }
        free
    }
}
