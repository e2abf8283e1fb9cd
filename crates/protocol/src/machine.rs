//! The boundary between the protocol and whatever drives it: a daemon or the simulator.
//!
//! Time and events go in, actions come out. **A driver carries out actions in order, and every
//! write is durable before any later [`Action::Send`] leaves.** That is the whole of "save, then
//! send". A driver that cannot write must stop.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use basin_reading::{
    Epoch, GenuineReading, GroupKey, Member, NodeKey, Outcome, SignedRoster, SignedScorecard,
};
use bytes::Bytes;
use zeroize::Zeroizing;

use crate::{Charter, Identity};

/// No honest message is longer, so a driver may drop any that is.
pub const MAX_MESSAGE_BYTES: usize = 256 * 1024;

/// One station, or one witness's part in one reach.
pub trait Machine {
    /// `now_ms` is Unix time, and may step in either direction.
    fn handle(&mut self, now_ms: u64, event: Event, ledger: &dyn Ledger) -> Vec<Action>;

    /// When to send the next [`Event::Wake`]. A driver asks again after every event.
    fn wake_at_ms(&self) -> u64;

    fn status(&self) -> Status;

    /// Mixes fresh secret randomness into all that is drawn from now on. A daemon does so before
    /// every event, so that two runs from one image of its memory draw different nonces.
    /// A machine that draws no secrets has no use for it.
    fn stir(&mut self, _entropy: &[u8; 32]) {}
}

/// All that a machine knows when it starts.
pub struct Setup {
    pub charter: Charter,
    pub identity: Arc<Identity>,
    /// The key from an earlier [`Action::Pin`], or from whoever provisioned the node.
    pub pinned_key: Option<GroupKey>,
    /// Whom to ask for the roster besides the founders, who may all have left.
    pub contacts: Vec<Member>,
    /// What [`Action::Put`] left on the disk. Any of it may be old or missing.
    pub saved: BTreeMap<Label, Zeroizing<Vec<u8>>>,
    /// Fresh secret randomness. It must differ at every start, or nonces would repeat.
    pub seed: Zeroizing<[u8; 32]>,
    pub now_ms: u64,
}

#[derive(Clone, Debug)]
pub enum Event {
    /// The time from [`Machine::wake_at_ms`] has come. A driver first hands over the messages that
    /// have already arrived. An early or extra wake is harmless.
    Wake,
    /// The answer to [`Action::Sample`]. A dead sensor gives no event.
    Sample { epoch: Epoch, level_mm: i32 },
    /// Bytes from an authenticated peer. They may be lost, repeated, reordered or hostile.
    Message { from: NodeKey, bytes: Bytes },
    /// A client asked for this epoch, and the archive lacks it.
    Wanted(Epoch),
    /// Somebody handed in a reading that the archive lacks. The driver has checked it against the key
    /// of [`Action::Roster`].
    Reading(GenuineReading),
    /// Somebody handed in what claims to be an order of the authority. The machine answers with
    /// one [`Action::Ruling`].
    Order(Bytes),
}

#[derive(Clone)]
pub enum Action {
    /// Read the gauge for this epoch's tick.
    Sample(Epoch),
    Send {
        to: Vec<NodeKey>,
        bytes: Bytes,
        lane: Lane,
    },
    /// Save a value, replacing any under the same label.
    Put(Label, Zeroizing<Vec<u8>>),
    /// Forget a value. A secret must be gone from the disk for good; anything else may reappear
    /// after a crash.
    Erase(Label),
    /// Add outcomes to the archive, and serve them once they are durable.
    Record(Vec<(Epoch, Outcome)>),
    /// Keep the group key beside the identity, where emptying the data directory cannot lose it.
    Pin(GroupKey),
    /// Serve this roster from its `from_epoch` on. Repeated at every start.
    Roster(GroupKey, Box<SignedRoster>),
    /// Serve this scorecard, which is checked and the newest. Repeated at every start.
    Scorecard(Box<SignedScorecard>),
    /// Talk to these peers from now on, and refuse all others.
    Peers(Vec<Member>),
    /// This peer has sent bytes that are no message, as no honest one does.
    Ration(NodeKey),
    /// Whether the order just handed in was taken, or why not.
    Ruling(Result<(), String>),
    /// Something for the operator's log.
    Notice(Severity, String),
}

/// How a message should travel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// Part of an epoch: it must arrive within Δ, and is worthless a period later.
    Urgent,
    /// Ceremonies and history, which must never delay an urgent message.
    Bulk,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Severity {
    Info,
    Warning,
    /// A promise may have been broken.
    Alarm,
}

/// The name of a saved value: at most 64 of `a-z`, `0-9` and `-`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Label(pub String);

impl Label {
    pub const SECRET_PREFIX: &str = "secret-";

    /// Secrets are few, and belong in files of their own that can be wiped.
    pub fn is_secret(&self) -> bool {
        self.0.starts_with(Self::SECRET_PREFIX)
    }
}

/// The machine's view of its archive, with every earlier [`Action::Record`] applied.
pub trait Ledger {
    fn outcome(&self, epoch: Epoch) -> Option<Outcome>;

    /// The newest epoch of the range that has no outcome. Must be quick over years of epochs.
    fn newest_gap(&self, epochs: RangeInclusive<Epoch>) -> Option<Epoch>;

    /// The newest epoch that has an outcome.
    fn newest(&self) -> Option<Epoch>;
}

/// What a machine tells its operator.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Status {
    /// It knows the roster and the recent epochs, and takes part.
    pub caught_up: bool,
    /// Stations whose report it held in the last epoch, itself included.
    pub stations_heard: usize,
    /// For a witness: recent epochs that it has closed, and so will never stamp.
    pub closed: Vec<RangeInclusive<Epoch>>,
    /// Prometheus samples: a name with any labels, and its value. Counters end in `_total`.
    pub metrics: BTreeMap<String, u64>,
    /// Conditions that need an operator, in plain words.
    pub warnings: Vec<String>,
    /// Further facts by name, each a JSON value.
    pub documents: BTreeMap<&'static str, String>,
}
