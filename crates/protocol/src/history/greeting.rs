//! Hearing from the others after a start (C5, H2).
//!
//! A node cannot tell whether its disk is old. So it greets every peer, and takes part only once
//! enough of them have answered this very greeting with all that they know.

use std::collections::{BTreeMap, BTreeSet};

use basin_reading::{Epoch, NodeKey, Roster};

use crate::retry::Backoff;

/// A peer that has not given its whole answer yet.
#[derive(Default)]
struct Awaited {
    retry: Backoff,
    /// It has answered for the epochs before this one.
    from_epoch: Epoch,
}

pub struct Greeting {
    me: NodeKey,
    /// Drawn at each start, so that no earlier answer passes for a new one.
    nonce: u64,
    awaited: BTreeMap<NodeKey, Awaited>,
    heard: BTreeSet<NodeKey>,
    /// The nonce of each peer's own last greeting.
    greeted_by: BTreeMap<NodeKey, u64>,
}

impl Greeting {
    pub fn new(me: NodeKey, nonce: u64) -> Self {
        Self {
            me,
            nonce,
            awaited: BTreeMap::new(),
            heard: BTreeSet::new(),
            greeted_by: BTreeMap::new(),
        }
    }

    pub fn nonce(&self) -> u64 {
        self.nonce
    }

    pub fn set_peers(&mut self, peers: &BTreeSet<NodeKey>) {
        self.heard.retain(|peer| peers.contains(peer));
        self.awaited.retain(|peer, _| peers.contains(peer));
        self.greeted_by.retain(|peer, _| peers.contains(peer));
        for peer in peers.difference(&self.heard) {
            self.awaited.entry(*peer).or_default();
        }
    }

    /// Whether it has heard from enough of this roster's witnesses to make a quorum, with itself.
    pub fn has_heard_witnesses(&self, roster: &Roster) -> bool {
        let heard = roster.acting_witnesses().iter().filter(|it| self.has_heard(&it.key));
        heard.count() >= roster.witness_quorum().settling()
    }

    pub fn has_heard_stations(&self, roster: &Roster) -> bool {
        roster.stations.iter().filter(|it| self.has_heard(&it.key)).count()
            >= roster.quorum().honest_alone()
    }

    fn has_heard(&self, node: &NodeKey) -> bool {
        *node == self.me || self.heard.contains(node)
    }

    /// Returns whether the peer has started since it last greeted this node.
    pub fn on_hello(&mut self, from: NodeKey, nonce: u64) -> bool {
        self.greeted_by.insert(from, nonce) != Some(nonce)
    }

    /// Greets this peer again without waiting, if it has not answered.
    pub fn hurry(&mut self, peer: &NodeKey) {
        if let Some(awaited) = self.awaited.get_mut(peer) {
            awaited.retry = Backoff::default();
        }
    }

    pub fn awaits(&self, from: &NodeKey, nonce: u64) -> bool {
        nonce == self.nonce && self.awaited.contains_key(from)
    }

    /// The peer has more to tell, of the epochs from this one on.
    pub fn on_part(&mut self, from: &NodeKey, from_epoch: Epoch) {
        if let Some(awaited) = self.awaited.get_mut(from)
            && awaited.from_epoch < from_epoch
        {
            *awaited = Awaited { retry: Backoff::default(), from_epoch };
        }
    }

    pub fn on_whole(&mut self, from: NodeKey) {
        self.awaited.remove(&from);
        self.heard.insert(from);
    }

    pub fn wake_at_ms(&self) -> Option<u64> {
        self.awaited.values().map(|awaited| awaited.retry.due_ms()).min()
    }

    /// Whom to greet now, and from which epoch on each should answer.
    pub fn wake(&mut self, now_ms: u64, roster: &Roster) -> Vec<(NodeKey, Epoch)> {
        let due = self.awaited.iter_mut().filter_map(|(peer, awaited)| {
            awaited.retry.fire(now_ms, roster).then_some((*peer, awaited.from_epoch))
        });
        due.collect()
    }
}
