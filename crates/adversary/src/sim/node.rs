//! One simulated machine: its process, clock, disk, sensor and uplink.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt;
use std::rc::Rc;
use std::sync::Arc;

use basin_links::Radio;
use basin_protocol::seats::Seat;
use basin_protocol::statement::Digest;
use basin_protocol::{Action, Event, Identity, Machine, Setup, Status};
use basin_reading::{Epoch, GroupKey, Member, NodeKey, Outcome, SignedRoster, SignedScorecard};

use super::disk::Write;
use super::network::{Flight, Uplink};
use super::{Disk, Gauge, Traffic, US_PER_MS};

/// Founding stations come first, in the order of their seats; then witnesses; then later arrivals.
pub type NodeId = usize;

/// What a node runs each time it starts.
pub type Program = Rc<dyn Fn(Setup) -> Box<dyn Machine>>;

/// Sees each action before it is carried out, and says whether the process dies there instead.
pub(super) type Fuse = Box<dyn FnMut(&Action) -> bool>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Station,
    Witness,
}

pub struct Node {
    pub member: Member,
    pub role: Role,
    pub identity: Arc<Identity>,
    /// False for a liar and for both of a pair of twins.
    pub honest: bool,
    pub disk: Disk,
    /// Kept apart from the disk, and so never lost.
    pub pinned_key: Option<GroupKey>,
    pub contacts: Vec<Member>,
    /// The newest roster that it has served.
    pub roster: Option<SignedRoster>,
    /// Every scorecard that it has served, oldest first.
    pub scorecards: Vec<SignedScorecard>,
    /// Its answers to the orders handed in, oldest first.
    pub rulings: Vec<Result<(), String>>,
    pub(super) program: Program,
    pub(super) gauge: Gauge,
    pub(super) clock_offset_ms: i64,
    pub(super) process: Option<Process>,
    /// When each earlier run of its process ended.
    pub(super) deaths_us: Vec<u64>,
    pub(super) uplink: Uplink,
    pub(super) radio: Option<Radio>,
    /// Messages that wait for it to start, or to accept their sender.
    pub(super) parked: VecDeque<Box<Flight>>,
    pub(super) fuse: Option<Fuse>,
}

/// All that a crash destroys.
pub(super) struct Process {
    pub machine: Box<dyn Machine>,
    pub peers: BTreeSet<NodeKey>,
    pub unsynced: Vec<Write>,
    /// Nothing leaves before the last sync has finished.
    pub synced_us: u64,
    /// The true time of the one wake that counts; others in the agenda are stale.
    pub wake_us: Option<u64>,
    /// While paused: what has arrived.
    pub backlog: Option<Vec<Event>>,
    /// The observer's note of whose stamps it has been handed, for each successor's motion.
    pub stamps: BTreeMap<Digest, BTreeSet<Seat>>,
}

impl Node {
    pub(super) fn new(
        name: String,
        role: Role,
        identity: Arc<Identity>,
        program: Program,
        gauge: Gauge,
    ) -> Self {
        let (peer, http) = (format!("{name}:7000"), format!("{name}:8000"));
        Self {
            member: Member { name, key: identity.key(), peer, http },
            role,
            identity,
            honest: true,
            disk: Disk::default(),
            pinned_key: None,
            contacts: Vec::new(),
            roster: None,
            scorecards: Vec::new(),
            rulings: Vec::new(),
            program,
            gauge,
            clock_offset_ms: 0,
            process: None,
            deaths_us: Vec::new(),
            uplink: Uplink::default(),
            radio: None,
            parked: VecDeque::new(),
            fuse: None,
        }
    }

    /// Whether its process exists, paused or not.
    pub fn is_up(&self) -> bool {
        self.process.is_some()
    }

    pub fn is_paused(&self) -> bool {
        self.process.as_ref().is_some_and(|process| process.backlog.is_some())
    }

    /// `None` while it is down.
    pub fn status(&self) -> Option<Status> {
        self.process.as_ref().map(|process| process.machine.status())
    }

    /// Whether it is up and has caught up, and if it is a station, holds its key share.
    pub fn takes_part(&self) -> bool {
        let shareless = |status: &Status| status.metrics.get("basin_holds_share") == Some(&0);
        self.status().is_some_and(|status| status.caught_up && !shareless(&status))
    }

    /// One of its metrics, or zero.
    pub fn metric(&self, name: &str) -> u64 {
        self.status().and_then(|status| status.metrics.get(name).copied()).unwrap_or(0)
    }

    pub fn outcome(&self, epoch: Epoch) -> Option<Outcome> {
        self.disk.outcomes.get(&epoch).copied()
    }

    pub fn traffic(&self) -> &Traffic {
        &self.uplink.traffic
    }

    pub(super) fn clock_ms(&self, now_us: u64) -> u64 {
        (now_us / US_PER_MS).saturating_add_signed(self.clock_offset_ms)
    }

    pub(super) fn talks_to(&self, key: &NodeKey) -> bool {
        self.process.as_ref().is_some_and(|process| process.peers.contains(key))
    }

    /// Whether the run of its process numbered `life` was still going at that time.
    pub(super) fn lived_until(&self, life: usize, at_us: u64) -> bool {
        self.deaths_us.get(life).is_none_or(|&died_us| at_us <= died_us)
    }
}

impl fmt::Debug for Node {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.member.name)
    }
}
