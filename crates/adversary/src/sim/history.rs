//! What an all-seeing observer notes during a run, for the promises to be judged by.

use std::collections::{BTreeMap, BTreeSet};

use basin_protocol::motion::Motion;
use basin_reading::{Epoch, GroupKey, Outcome, SignedRoster};

use super::{Breach, Loot, NodeId};

#[derive(Default)]
pub struct History {
    pub epochs: BTreeMap<Epoch, EpochRecord>,
    /// Every key that an honest node pinned or served a roster under, once each.
    pub keys: Vec<GroupKey>,
    /// Every roster that an honest node served, once each.
    pub rosters: Vec<SignedRoster>,
    /// By generation, when an honest node first served it.
    pub first_served_ms: BTreeMap<u64, u64>,
    /// By generation and honest station, when it had been handed a majority of stamps for it.
    /// Noted only while the witnesses have no honest majority.
    pub stamped_ms: BTreeMap<(u64, NodeId), u64>,
    /// Every successor that the honest have backed so far that the liars could complete its permit.
    pub permitted: Vec<Motion>,
    pub loot: Loot,
    /// By generation, the honest stations that have held a share of it and not lost a disk since.
    pub share_holders: BTreeMap<u64, BTreeSet<NodeId>>,
    /// The latest epoch in which a lost disk left the honest without any quorum of shares.
    pub quorum_lost: Option<Epoch>,
    /// Breaches that were plain the moment they happened.
    pub breaches: Vec<Breach>,
    /// Alarms that honest nodes raised.
    pub alarms: Vec<(NodeId, String)>,
}

#[derive(Clone, Debug, Default)]
pub struct EpochRecord {
    /// What the honest gauges told their stations.
    pub samples: BTreeMap<NodeId, i32>,
    /// Every outcome that became durable anywhere, and so could be served.
    pub served: Vec<Served>,
    /// Levels for which the liars have seen enough shares to make a signature, and since when.
    pub assemblable: BTreeMap<i32, u64>,
    /// Each level that an honest station has decided, and the generation that it then knew to be in force.
    pub decided: BTreeSet<(i32, u64)>,
    /// Levels for which an honest station has shown a permit.
    pub permitted: BTreeSet<i32>,
    /// The level that each honest witness has stamped.
    pub stamps: BTreeMap<NodeId, i32>,
    /// Nodes that started, or whose clock stepped back so far that they began afresh.
    pub started: BTreeSet<NodeId>,
    /// Nodes that were dead, paused or had their clock stepped at some moment.
    pub down: BTreeSet<NodeId>,
    /// Nodes whose sensor was dead.
    pub sensorless: BTreeSet<NodeId>,
    /// Nodes that said at the tick that they had not caught up, or had no key share. That alone
    /// puts nobody out.
    pub behind: BTreeSet<NodeId>,
    /// The other honest nodes that were up, each with the first epoch of the roster that it knew.
    pub taking_part: BTreeMap<NodeId, Epoch>,
    /// Honest senders and receivers between which the link was cut, or a message was lost for good.
    pub cut: BTreeSet<(NodeId, NodeId)>,
    /// Honest senders and receivers between which the network and their clocks made a message take
    /// Δ or more. Time spent waiting for the sender's uplink or for a connection does not count.
    pub late: BTreeSet<(NodeId, NodeId)>,
    /// The same for a bulk message that lost packets and so missed a ceremony's round of 2Δ.
    pub late_bulk: BTreeSet<(NodeId, NodeId)>,
    /// The same for Δ/2, which is the hop that being on time needs.
    pub slow: BTreeSet<(NodeId, NodeId)>,
}

#[derive(Clone, Copy, Debug)]
pub struct Served {
    pub node: NodeId,
    /// True time.
    pub at_ms: u64,
    pub outcome: Outcome,
}

impl History {
    pub(super) fn epoch_mut(&mut self, epoch: Epoch) -> &mut EpochRecord {
        self.epochs.entry(epoch).or_default()
    }

    pub(super) fn note_key(&mut self, key: GroupKey) {
        if !self.keys.contains(&key) {
            self.keys.push(key);
        }
    }

    pub(super) fn note_roster(&mut self, signed: &SignedRoster, now_ms: u64) {
        if !self.rosters.iter().any(|known| known.roster == signed.roster) {
            self.rosters.push(signed.clone());
            self.first_served_ms.entry(signed.roster.generation).or_insert(now_ms);
        }
    }
}

impl EpochRecord {
    /// The nodes that were down, and both ends of each link that was cut or late.
    pub(super) fn struck(&self) -> impl Iterator<Item = NodeId> {
        let ends = self.cut.iter().chain(&self.late).flat_map(|&(from, to)| [from, to]);
        self.down.iter().copied().chain(ends)
    }

    /// The lowest and highest honest report.
    pub fn honest_range_mm(&self) -> Option<(i32, i32)> {
        Some((*self.samples.values().min()?, *self.samples.values().max()?))
    }
}

impl Served {
    pub fn level_mm(&self) -> Option<i32> {
        match self.outcome {
            Outcome::Signed { level_mm, .. } => Some(level_mm),
            Outcome::Missed => None,
        }
    }
}
