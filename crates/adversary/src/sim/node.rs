//! One simulated machine: its process, clock, disk, sensor and uplink.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt;
use std::rc::Rc;
use std::sync::Arc;

use basin_links::Radio;
use basin_protocol::durability::Needs;
use basin_protocol::machine::Label;
use basin_protocol::report::KeyReport;
use basin_protocol::{Action, Event, Identity, Lane, Machine, Now, Role, Setup, Status};
use basin_reading::{ChallengeAnswer, Epoch, GroupKey, Member, NodeKey, Outcome, SignedPresent};
use bytes::Bytes;

use super::disk::Write;
use super::network::{Flight, Uplink};
use super::{Disk, Gauge, Traffic, US_PER_MS};

/// Founding stations come first, in the order of their seats; then witnesses; then later arrivals.
pub type NodeId = usize;

/// What a node runs each time it starts.
pub type Program = Rc<dyn Fn(Setup) -> Box<dyn Machine>>;

/// Sees each action before it is carried out, and says whether the process dies there instead.
pub(super) type Fuse = Box<dyn FnMut(&Action) -> bool>;

pub struct Node {
    pub member: Member,
    pub role: Role,
    pub identity: Arc<Identity>,
    /// False for a liar and for both of a pair of twins.
    pub honest: bool,
    pub disk: Disk,
    /// Kept apart from the disk, and so never lost.
    pub pinned_key: Option<GroupKey>,
    /// Kept beside the key. Only some kinds of [`Loss`](super::Loss) take it.
    pub pinned_mark: Option<Vec<u8>>,
    /// The rosters in its configuration, after the charter.
    pub amendments: Vec<Bytes>,
    /// Whether it has destroyed its identity, or was switched off for good. It never starts again.
    pub has_left: bool,
    /// Whom it has blamed, and how often.
    pub blamed: BTreeMap<NodeKey, u64>,
    /// Its answers to the orders handed in, oldest first.
    pub rulings: Vec<Result<(), String>>,
    /// What the witnesses have answered it about the present.
    pub answers: Vec<SignedPresent>,
    /// The answers to its server's challenges, oldest first.
    pub challenge_answers: Vec<ChallengeAnswer>,
    /// The newest roster that it has ever known.
    pub(super) generation: u64,
    pub(super) program: Program,
    pub(super) gauge: Gauge,
    pub(super) clock_offset_ms: i64,
    pub(super) process: Option<Process>,
    /// When each earlier run of its process ended.
    pub(super) deaths_us: Vec<u64>,
    /// How many of those ended without a reboot, as for a step of the clock.
    pub(super) fresh_starts: usize,
    pub(super) uplink: Uplink,
    pub(super) radio: Option<Radio>,
    /// When the next bulk packet may be sent to it.
    pub(super) bulk_down_free_us: u64,
    /// Messages that wait for a connection to it.
    pub(super) parked: VecDeque<Box<Flight>>,
    pub(super) fuse: Option<Fuse>,
}

/// All that a crash destroys.
pub(super) struct Process {
    pub machine: Box<dyn Machine>,
    /// Whether each is a witness, and so is dialled.
    pub peers: BTreeMap<NodeKey, bool>,
    /// The nodes that it has a connection with.
    pub links: BTreeSet<NodeId>,
    /// The latest time that the machine has been told.
    pub latest_ms: u64,
    /// The newest roster that it knows.
    pub generation: u64,
    /// How often it had left the honest path by the last tick, by its own count.
    pub deviations: u64,
    pub unsynced: Vec<Write>,
    pub must_sync_mark: bool,
    /// When the last sync finishes.
    pub synced_us: u64,
    /// The values whose syncs may be under way, and when each finishes.
    pub syncing: Vec<(Label, u64)>,
    /// When its processor will have done all that it has been given.
    pub busy_until_us: u64,
    /// The bulk messages that wait for the processor, or for the open epoch.
    pub bulk: VecDeque<Event>,
    /// When it will next look at those.
    pub bulk_at_us: Option<u64>,
    /// When it will have done the last one that it took.
    pub bulk_done_us: u64,
    /// The true time of the one wake that counts; others in the agenda are stale.
    pub wake_us: Option<u64>,
    /// While paused: what has arrived.
    pub backlog: Option<Vec<Event>>,
    /// By the script's order. The machine's own word excuses nothing.
    pub is_parked: bool,
}

impl Process {
    /// Duty 1: when the writes that this message needs are durable.
    pub fn saved_for_us(&self, now_us: u64, bytes: &[u8], lane: Lane) -> u64 {
        let needs = if self.synced_us <= now_us { Needs::All } else { Needs::of(bytes, lane) };
        let needed = self.syncing.iter().rfind(|(label, _)| needs.includes(label));
        if needs == Needs::All { self.synced_us } else { needed.map_or(0, |it| it.1) }
    }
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
            pinned_mark: (role == Role::Witness).then(basin_protocol::restart::mark::blank),
            amendments: Vec::new(),
            has_left: false,
            blamed: BTreeMap::new(),
            generation: 0,
            rulings: Vec::new(),
            answers: Vec::new(),
            challenge_answers: Vec::new(),
            program,
            gauge,
            clock_offset_ms: 0,
            process: None,
            deaths_us: Vec::new(),
            fresh_starts: 0,
            uplink: Uplink::default(),
            radio: None,
            bulk_down_free_us: 0,
            parked: VecDeque::new(),
            fuse: None,
        }
    }

    /// Whether its process exists, paused or not.
    pub fn is_up(&self) -> bool {
        self.process.is_some()
    }

    /// A witness that has parked the reach counts as paused (L2).
    pub fn is_paused(&self) -> bool {
        self.process.as_ref().is_some_and(|it| it.backlog.is_some() || it.is_parked)
    }

    /// `None` while it is down.
    pub fn status(&self) -> Option<Status> {
        self.process.as_ref().map(|process| process.machine.status())
    }

    /// Whether it is up and has caught up, and if it is a station, holds a share of the newest sharing.
    pub fn takes_part(&self) -> bool {
        let shareless = |status: &Status| status.metrics.get("basin_holds_share") == Some(&0);
        self.status().is_some_and(|status| status.caught_up && !shareless(&status))
    }

    /// What it says of rosters and shares; `None` while it is down.
    pub fn key_report(&self) -> Option<KeyReport> {
        serde_json::from_str(self.status()?.documents.get("keys")?).ok()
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

    pub(super) fn now(&self, now_us: u64) -> Now {
        Now { unix_ms: self.clock_ms(now_us), monotonic_ms: now_us / US_PER_MS }
    }

    /// The time that its machine goes by, which stands still over a small step back.
    pub(super) fn machine_ms(&self, now_us: u64) -> u64 {
        self.clock_ms(now_us).max(self.process.as_ref().map_or(0, |process| process.latest_ms))
    }

    /// For a peer, whether that is a witness.
    pub(super) fn peer(&self, key: &NodeKey) -> Option<bool> {
        self.process.as_ref()?.peers.get(key).copied()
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
