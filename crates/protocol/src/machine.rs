//! The boundary between the protocol and whatever drives it: a daemon or the simulator.
//!
//! Time and events go in, actions come out. A driver owes seven things:
//!
//! 1. **Save, then send.** It writes in order, and an [`Action::Send`] leaves only once the earlier writes
//!    that it [needs](crate::durability) are durable. Events and other messages never wait for the disk.
//!    A driver that cannot write must stop.
//! 2. A message that a node addresses to itself comes back as an [`Event::Message`], before the
//!    next [`Event::Wake`]. It counts as sent.
//! 3. Before an [`Event::Wake`], it hands over the urgent messages that have arrived, and those that need no
//!    write have left. A station counts its wait for a rival from one wake to another (A6).
//! 4. If the wall clock steps back by more than a period, it builds the machine anew from its disk,
//!    as after a crash. Over a smaller step the machine's time stands still.
//! 5. It keeps the rosters that are published where it keeps the pinned key, and gives them back in
//!    [`Setup::amendments`]. A node on an empty disk could not find its witnesses otherwise.
//! 6. It keeps a copy of the value under [`Label::MARK`] there too, and gives that back in
//!    [`Setup::pinned_mark`]. It writes the copy once the value is durable, and before it sends.
//!    After an [`Action::SyncMark`] it syncs the copy too, and stops if it cannot. Any other failure of the copy is a warning.
//! 7. Urgent messages go ahead of bulk ones, and bulk ones wait while the machine [gives way](Machine::gives_way).
//!    [`Event::Backlog`] waits as a bulk message does, behind the epochs of every reach that shares the processor.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use basin_reading::warning::Warning;
use basin_reading::{
    ChallengeAnswer, Endorsement, Epoch, GroupKey, Member, NodeKey, Nonce, Outcome, Roster, Score,
    SignedPage, SignedPresent, SignedReport, SignedVoucher, Signers,
};
pub use basin_reputation::Review;
use bytes::Bytes;
use rand_core::CryptoRngCore;
use zeroize::Zeroizing;

use crate::identity::Identity;
use crate::offence::Offence;
use crate::vitals::Vitals;

/// No honest message is longer, so a driver may drop any that is.
pub const MAX_MESSAGE_BYTES: usize = 256 * 1024;

/// One station, or one witness's part in one reach.
pub trait Machine {
    fn handle(&mut self, now: Now, event: Event, ledger: &dyn Ledger) -> Vec<Action>;

    /// The Unix time of the next [`Event::Wake`]. A driver asks again after every event.
    fn wake_at_ms(&self) -> u64;

    /// The Unix time from which it has work for an [`Event::Backlog`]. A driver asks again after every event.
    fn backlog_at_ms(&self) -> Option<u64> {
        None
    }

    /// B1: whether the open epoch is still unsigned after the wait for reports, so that a station must stay
    /// in reach. A driver asks again after every event.
    fn awaits_signature(&self) -> bool {
        false
    }

    /// B4: whether the processor is needed for the open epoch. A driver asks again after every event.
    fn gives_way(&self) -> bool {
        false
    }

    /// A driver asks again after every event.
    fn outlook(&self) -> Outlook {
        Outlook::default()
    }

    fn status(&self) -> Status;

    /// A status that may lack the metrics, documents, confirmations and evidence, which are costly.
    fn summary(&self) -> Status {
        self.status()
    }
}

/// What a driver needs to know for parking (L2, L3).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Outlook {
    /// This witness has parked the reach, or so many of this station's have that it cannot sign.
    pub is_parked: bool,
    pub is_in_flood: bool,
    /// The last epoch, or the open one, had its reading in time. `None` while too few witnesses serve.
    pub is_on_time: Option<bool>,
    /// An old permit is unsigned, and holds up every later level (C6).
    pub is_stuck: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Now {
    /// May step in either direction.
    pub unix_ms: u64,
    /// Counts from the machine's boot, goes on while it sleeps, and never steps.
    pub monotonic_ms: u64,
}

impl Now {
    /// What the wall clock, as it is set now, shows at this monotonic time.
    pub fn unix_ms_at(self, monotonic_ms: u64) -> u64 {
        self.unix_ms.saturating_add(monotonic_ms).saturating_sub(self.monotonic_ms)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Station,
    Witness,
}

/// The system's random source, or the simulator's. Every secret is drawn from it afresh (S3).
pub type Entropy = Box<dyn CryptoRngCore + Send>;

pub type Saved = BTreeMap<Label, Zeroizing<Vec<u8>>>;

/// All that a machine knows when it starts.
pub struct Setup {
    pub role: Role,
    /// Generation 0. It must pass [`check`](crate::roster::check).
    pub charter: Roster,
    /// Later rosters that came with the configuration or were published before, each an encoded
    /// [`Amendment`](crate::roster::Amendment). They lead a node to witnesses that are not founders.
    pub amendments: Vec<Bytes>,
    pub identity: Arc<Identity>,
    /// The key from an earlier [`Action::Pin`], or from whoever provisioned the node.
    pub pinned_key: Option<GroupKey>,
    /// The newest value that was ever saved under [`Label::MARK`], unless that is lost too.
    pub pinned_mark: Option<Vec<u8>>,
    /// What [`Action::Put`] left on the disk. Any of it may be old or missing.
    pub saved: Saved,
    pub entropy: Entropy,
    /// How fast it copies old history that no client has asked for. Zero copies none.
    pub backfill_bytes_per_s: u64,
    pub now: Now,
    pub boot: BootId,
}

/// Two runs that have the same one have the same monotonic clock.
pub type BootId = u64;

#[derive(Clone, Debug)]
pub enum Event {
    /// The time from [`Machine::wake_at_ms`] has come. An early or extra wake is harmless.
    Wake,
    /// The time from [`Machine::backlog_at_ms`] has come, and the processor has room for work that can wait (L1).
    Backlog,
    /// The answer to [`Action::Sample`]. A dead sensor gives no event.
    Sample { epoch: Epoch, level_mm: i32 },
    /// The answer to [`Action::Score`].
    Scored { last_epoch: Epoch, scores: Vec<Score> },
    /// Bytes from whoever holds this key. They may be lost, repeated, reordered or hostile.
    ///
    /// A witness's driver also hands over a little from callers that are no [`Peer`], since one may
    /// present a roster that admits it (B1), or have left and not know it. Answers may go to them.
    Message { from: NodeKey, bytes: Bytes },
    /// A link to this node has just come up. It is a hint that saves a retry's wait.
    Connected(NodeKey),
    /// A client asked for this epoch, and the archive lacks it.
    Wanted(Epoch),
    /// The server has a question about the present. Each witness's answer is an [`Action::Answered`].
    Asked(Nonce),
    /// The nonce that stands for all the server's clients who wait for this kind of answer, if any do (P5).
    Challenged(Signers, Option<Nonce>),
    /// A client of a station waits for the open epoch's reports. They come as [`Action::Reports`].
    ReportsWanted,
    /// This machine's operator says that its wall clock is right, though it has jumped (T2).
    ClockConfirmed,
    /// Somebody handed in what claims to be an encoded [`Order`](crate::orders::Order). The machine
    /// answers with one [`Action::Ruling`].
    Order(Bytes),
    /// The keeper of a witness without a mark says that the roster of this number is the newest (C5).
    Vouch(u64),
    /// This machine now has a working program for this later version of the wire format, or none (O11).
    Installed(Option<u8>),
    /// Due in the middle of each epoch. A machine that gets none does no work for [`health`](crate::health).
    Vitals(Box<Vitals>),
    /// L2: a witness has no room for this reach from now on, or has again.
    Park(bool),
}

#[derive(Clone)]
pub enum Action {
    /// Read the gauge for this epoch's tick. The station has waited `held_ms` for that to be borne out
    /// (T3), which makes no level late.
    Sample {
        epoch: Epoch,
        held_ms: u64,
    },
    /// Read the gauge likewise, though no report is due: the level is for the station's own record (A9).
    SampleForTheRecord {
        epoch: Epoch,
        held_ms: u64,
    },
    /// Work out [`Review::scores`] for the page that ends here, without holding up any event.
    Score {
        last_epoch: Epoch,
        review: Box<Review>,
    },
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
    /// The copy of the mark that was just saved must outlast a power cut before any later message leaves.
    SyncMark,
    /// Add outcomes to the archive, and serve them once they are durable (D3).
    Record(Vec<(Epoch, Outcome)>),
    /// Add proofs that runs of epochs are missed. The archive serves each until signed pages cover it.
    RecordMissed(Vec<(RangeInclusive<Epoch>, Bytes)>),
    /// Add a checked page to the archive. Pages come in any order. From then on the archive holds no
    /// `missed` for an epoch that the page calls signed: that is a gap.
    RecordPage(Box<SignedPage>),
    /// The node has newly checked these reports of an open epoch. Serve them to relays and dams, without
    /// waiting for any write.
    Reports(Epoch, Vec<SignedReport>),
    /// A witness has checked these reports of past epochs, all of one station. Save them for the relays,
    /// holding up no other write (A9).
    LateReports(Vec<(Epoch, SignedReport)>),
    /// Keep the group key beside the identity, where emptying the data directory cannot lose it.
    Pin(GroupKey),
    /// Serve this to relays and clients. Whatever still matters is repeated at every start.
    Publish(Publication),
    /// A witness's verified answer to the nonce of the last [`Event::Asked`].
    Answered(Nonce, SignedPresent),
    /// A verified answer to this nonce, which may be that of an [`Event::Challenged`].
    ChallengeAnswered(Nonce, ChallengeAnswer),
    /// Talk to these from now on.
    Peers(Vec<Peer>),
    /// This node has done what no honest one does.
    Blame(NodeKey, Offence),
    /// Whether the order just handed in was taken, or why not.
    Ruling(Result<(), String>),
    /// This station has left the reach, and every share that it held is erased (K6).
    DestroyIdentity,
    /// Something for the operator's log.
    Notice(Severity, String),
}

/// What proves itself to a relay, by the functions of [`observer`](crate::observer).
#[derive(Clone, Debug)]
pub enum Publication {
    /// They come in order, from the charter on, which alone has no amendment. After a recovery, one
    /// may take the place of an earlier one of its generation, and of all that followed that (O14).
    Roster { roster: Arc<Roster>, amendment: Option<Bytes> },
    /// Each proof replaces the last.
    Key { key: GroupKey, first_epoch: Epoch, proof: Bytes },
    /// Each replaces the last. It proves itself by the group key.
    Voucher(Arc<SignedVoucher>),
    /// Of a roster before that one. It is only kept beside the reports (S6).
    EarlierVoucher(Arc<SignedVoucher>),
    /// Each replaces the last. It proves itself by the newest voucher (S8).
    Endorsement(Arc<Endorsement>),
    /// These epochs are closed as undecided, but for those that have an outcome (C3).
    Undecided { epochs: RangeInclusive<Epoch>, proof: Bytes },
}

/// Somebody whom a node admits.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Peer {
    pub member: Arc<Member>,
    /// Whoever does a witness's work is dialled, and nobody else (B1).
    pub is_witness: bool,
    /// It is in the roster in force or a coming one, so its absence is worth a warning.
    pub is_expected: bool,
}

/// How a message should travel.
///
/// Every lane but [`Lane::Bulk`] is urgent: its messages should arrive within Δ/2, in any order, and
/// are worthless a period later. The urgent lanes differ in what they spend against loss. Messages
/// that leave for one peer together share their packets, and so each other's protection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// Both [repaired](Self::is_repaired) and [resent](Self::is_resent): for what the epoch waits for.
    Urgent,
    /// For what must arrive, but may now and then take two round trips longer.
    Resent,
    /// For what must be timely, and is of no use later.
    Repaired,
    /// For what the rules repeat by themselves, or can do without.
    Once,
    /// Keys and history, which must never delay an urgent message.
    Bulk,
}

impl Lane {
    pub fn is_urgent(self) -> bool {
        self != Self::Bulk
    }

    /// One more packet follows at once, which makes up for any one that is lost.
    pub fn is_repaired(self) -> bool {
        matches!(self, Self::Urgent | Self::Repaired)
    }

    /// The receiver acknowledges the message, and until then it is sent again.
    pub fn is_resent(self) -> bool {
        matches!(self, Self::Urgent | Self::Resent | Self::Bulk)
    }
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
    /// C5: the value by which a node knows an old disk.
    pub const MARK: &str = "mark";
    /// Each hour of a station's record of an outage has such a label (A9).
    pub const RECORD_PREFIX: &str = "reported-hour-";

    /// A secret belongs in a file of its own, which can be wiped.
    pub fn is_secret(&self) -> bool {
        self.0.starts_with(Self::SECRET_PREFIX)
    }
}

/// The machine's view of its archive, with the actions of every earlier event applied. Each
/// question must be quick over years of epochs.
pub trait Ledger {
    fn outcome(&self, epoch: Epoch) -> Option<Outcome>;

    fn signed_mm(&self, epoch: Epoch) -> Option<i32> {
        self.outcome(epoch)?.level_mm()
    }

    /// The newest epoch of the range that has an outcome.
    fn newest(&self, epochs: RangeInclusive<Epoch>) -> Option<Epoch>;

    /// The newest epoch of the range that has none.
    fn newest_gap(&self, epochs: RangeInclusive<Epoch>) -> Option<Epoch>;

    /// The newest gap that ought to be filled: one that no page lists as undecided (K8).
    fn newest_owed(&self, epochs: RangeInclusive<Epoch>) -> Option<Epoch> {
        let (first, mut gap) = (*epochs.start(), self.newest_gap(epochs)?);
        while let Some(signed) = self.page(gap).filter(|it| it.page.undecided.contains(&gap)) {
            while signed.page.undecided.contains(&gap) {
                gap = (first < gap).then(|| self.newest_gap(first..=gap - 1))??;
            }
        }
        Some(gap)
    }

    /// The proofs of the missed runs that overlap this short range, but for those that pages cover.
    fn missed_proofs(&self, epochs: RangeInclusive<Epoch>) -> Vec<Bytes>;

    /// The page that covers this epoch.
    fn page(&self, epoch: Epoch) -> Option<SignedPage>;

    /// The newest epoch of the range that no page covers.
    fn newest_unpaged(&self, epochs: RangeInclusive<Epoch>) -> Option<Epoch>;

    /// Older epochs are fetched only when a client asks for them.
    fn first_kept(&self) -> Epoch {
        0
    }

    /// What it has held and then failed to read, since the start. Each of those became a gap.
    fn damage(&self) -> Damage {
        Damage::default()
    }

    /// Readings that it has come upon, and that their pages call undecided or missed.
    fn unlisted_readings(&self) -> Vec<Epoch> {
        Vec::new()
    }

    /// Whether it has lately read all of its history from the disk, so that any damage is a gap by now.
    /// It has also copied the other witnesses' spare reports. The first question under each roster starts both.
    fn is_read_back(&self, _generation: u64) -> bool {
        true
    }

    /// Whether every [`Action::LateReports`] of this station is durable.
    fn has_saved_late_reports(&self, _station: &NodeKey) -> bool {
        true
    }

    /// The caller keeps the range short.
    fn is_all_missed(&self, mut epochs: RangeInclusive<Epoch>) -> bool {
        epochs.all(|epoch| self.outcome(epoch) == Some(Outcome::Missed))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Damage {
    pub outcomes: u64,
    /// They were all of epochs before this one.
    pub before: Epoch,
}

/// What a machine tells its operator.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Status {
    /// It knows the roster, the key and the recent epochs, and takes part.
    pub caught_up: bool,
    /// No page, permit or lock of this node allows a reading from this epoch on. A witness that has
    /// caught up holds those of a quorum, so it then knows where a parked reach's readings end (C5).
    pub no_level_from: Epoch,
    /// R4: it is a witness that was removed from this epoch on, and its vote will never be needed again.
    pub spent_from: Option<Epoch>,
    /// Stations whose report it held in the last epoch.
    pub stations_heard: usize,
    /// Metrics by name, without labels. Counters end in `_total`.
    pub metrics: BTreeMap<String, u64>,
    /// Conditions that need an operator, in plain words.
    pub warnings: Vec<Warning>,
    /// Further facts by name, each a JSON value. `keys` is a [`KeyReport`](crate::report::KeyReport).
    pub documents: BTreeMap<&'static str, String>,
    /// For a witness: the confirmations of each unerased sharing (K5), by its slot. Each value is
    /// an encoded [`Signatures`](crate::statement::Signatures).
    pub confirmations: BTreeMap<u64, Bytes>,
    /// For a witness, after a survey: the encoded [`Evidence`](crate::disaster_recovery::Evidence) (O12).
    pub evidence: Option<Bytes>,
    /// For a witness: its newest signed [`HealthReport`](crate::health::HealthReport), encoded.
    pub health: Option<Bytes>,
}
