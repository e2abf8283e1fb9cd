//! What an all-seeing observer notes during a run, for the promises to be judged by.

use std::collections::{BTreeMap, BTreeSet};

use basin_protocol::log::Record;
use basin_reading::{Epoch, GroupKey, NodeKey, Outcome, Page};

use super::judge::Lack;
use super::{Breach, Loot, NodeId};

/// A sender and a receiver.
pub type Pair = (NodeId, NodeId);

#[derive(Default)]
pub struct History {
    pub epochs: BTreeMap<Epoch, EpochRecord>,
    /// Every key that an honest node pinned or published, once each.
    pub keys: Vec<GroupKey>,
    /// By slot, the records that honest nodes have published as the proof of their key.
    pub records: BTreeMap<u64, Record>,
    /// The first time that two of those differed: the earlier one's epoch, and the epoch then open.
    pub fork: Option<(Epoch, Epoch)>,
    /// By their first epoch, the pages that honest nodes have recorded.
    pub pages: BTreeMap<Epoch, Page>,
    /// By generation and node, when it first knew that roster, or was handed it.
    pub known_ms: BTreeMap<(u64, NodeId), u64>,
    /// The founders that the authority has let the founding go on without.
    pub waived: BTreeSet<NodeId>,
    /// The nodes whose disks were ever replaced, and in which epochs.
    pub lost_disks: BTreeMap<NodeId, BTreeSet<Epoch>>,
    /// Those of them that ever lost their mark too.
    pub lost_marks: BTreeSet<NodeId>,
    pub loot: Loot,
    /// Breaches that were plain the moment they happened.
    pub breaches: Vec<Breach>,
    /// Alarms that honest nodes raised.
    pub alarms: Vec<(NodeId, String)>,
}

#[derive(Clone, Debug, Default)]
pub struct EpochRecord {
    /// What the honest gauges told their stations.
    pub samples: BTreeMap<NodeId, i32>,
    /// The first report of each station that an honest node has served to relays and dams.
    pub served_reports: BTreeMap<NodeKey, i32>,
    /// Every outcome that became durable anywhere, and so could be served.
    pub served: Vec<Served>,
    /// Levels for which the liars have seen enough shares to make a signature, and since when.
    pub assemblable: BTreeMap<i32, u64>,
    /// Nodes that were dead, paused or had a wrong clock at some moment.
    pub down: BTreeSet<NodeId>,
    /// Those of them that were dead from the tick on.
    pub dead: BTreeSet<NodeId>,
    /// Nodes whose sensor was dead.
    pub sensorless: BTreeSet<NodeId>,
    /// Nodes that said at the tick that they had not caught up. That alone puts nobody out.
    pub behind: BTreeSet<NodeId>,
    /// Nodes whose clock was wrong by a period, or that had forgotten a roster, while they could
    /// vote on this epoch. As witnesses they count as lying.
    pub misled: BTreeSet<NodeId>,
    /// Nodes that lost a disk before every honest witness had seen this epoch settled.
    pub forgetful: BTreeSet<NodeId>,
    /// Liars that did not do just as an honest node would, or whose links did worse than stall.
    pub lied: BTreeSet<NodeId>,
    /// At the tick: who held each unerased sharing, oldest first.
    pub holdings: Vec<Holding>,
    /// At the tick: the recent readings that some honest nodes lacked.
    pub lacks: Vec<Lack>,
    /// At the tick: the honest stations without any share, and the honest witnesses with their parts.
    pub unfilled: BTreeMap<NodeId, Vec<NodeId>>,
    /// At the tick, faults had left the honest without any quorum of shares for good.
    pub is_key_lost: bool,
    /// Whether an honest coordinator has called for shares of its reading.
    pub has_permit: bool,
    /// An honest coordinator, an attempt that was followed by another, and a liar with a clean record
    /// that gave it no sound share within Δ.
    pub ambushes: BTreeSet<(NodeId, u32, NodeId)>,
    /// Honest pairs between which the link was cut, a message was lost for good, or a bulk one was
    /// held up.
    pub cut: BTreeSet<Pair>,
    /// Honest pairs between which the network and their clocks made a message take more than Δ.
    /// Time spent waiting for the sender's disk, a connection or other traffic does not count.
    pub late: BTreeSet<Pair>,
    /// The same for Δ/2.
    pub slow: BTreeSet<Pair>,
    /// The same, counting only the time after the epoch's first two seconds.
    pub stalled: BTreeSet<Pair>,
    /// The same, counting only the time from Δ before the last call for reports.
    pub past_last_call: BTreeSet<Pair>,
}

/// One unerased sharing, among the honest stations of its roster.
#[derive(Clone, Debug)]
pub struct Holding {
    pub made: Epoch,
    /// So many holders sign.
    pub threshold: usize,
    pub holders: BTreeSet<NodeId>,
    pub lacking: BTreeSet<NodeId>,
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

    /// K8: whether a page lists it so. The judge asks separately whether one may.
    pub fn is_undecided(&self, epoch: Epoch) -> bool {
        self.pages.range(..=epoch).next_back().is_some_and(|(_, it)| it.undecided.contains(&epoch))
    }

    pub(super) fn note_key(&mut self, key: GroupKey) {
        if !self.keys.contains(&key) {
            self.keys.push(key);
        }
    }
}

impl EpochRecord {
    /// The nodes that were down, and both ends of each link that was cut or slow.
    pub(super) fn struck(&self) -> impl Iterator<Item = NodeId> {
        let ends = self.cut.iter().chain(&self.slow).flat_map(|&(from, to)| [from, to]);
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
