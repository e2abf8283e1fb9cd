//! What a server warns its operator of, and the codes by which programs tell its answers apart.
//!
//! A node sends a [`Warning`], and whoever shows it supplies the sentence. A program goes by the variant,
//! or over HTTP by its [`Code`], so a sentence can be reworded without breaking any.

use alloc::string::String;
use core::fmt;

use serde::{Deserialize, Serialize};

use crate::{Epoch, ReachId};

/// The part of a warning that only its sender knows, such as a name or the system's error. It is whole
/// where it was made. Sent or received, it is cut to `N` characters and made [`harmless`].
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Detail<const N: usize = 120>(String);

impl<const N: usize, T: Into<String>> From<T> for Detail<N> {
    fn from(text: T) -> Self {
        Self(text.into())
    }
}

impl<const N: usize> fmt::Display for Detail<N> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl<const N: usize> Serialize for Detail<N> {
    fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_str(&harmless(&self.0, N))
    }
}

impl<'de, const N: usize> Deserialize<'de> for Detail<N> {
    fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Ok(Self(harmless(&String::deserialize(from)?, N)))
    }
}

/// At most so many characters of printable ASCII. So it cannot redraw a terminal, begin a line or turn the
/// direction of writing. It has no double quote, and so cannot end the quotation in which it is shown.
pub fn harmless(text: &str, most: usize) -> String {
    let plain = |letter| match letter {
        '"' => '\'',
        ' '..='~' => letter,
        _ => '?',
    };
    text.chars().take(most).map(plain).collect()
}

/// What an overloaded witness lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Means {
    Cpu,
    Link,
    Disk,
    /// Its operator has limited the reaches that it serves at once.
    Places,
}

impl Means {
    /// As a metric's label.
    pub fn name(self) -> &'static str {
        match self {
            Self::Cpu => "cpu",
            Self::Link => "link",
            Self::Disk => "disk",
            Self::Places => "places",
        }
    }
}

impl fmt::Display for Means {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Cpu => "CPU",
            Self::Link => "room on its link",
            Self::Disk => "time on its disk",
            Self::Places => "places under `max_served_reaches`",
        })
    }
}

/// A condition that needs an operator. The order of the variants is part of the wire format.
#[derive(
    Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error,
)]
pub enum Warning {
    #[error("the gauge gives no level: {0}")]
    NoLevel(Detail),

    #[error("cannot reach {name} at {trouble}")]
    Unreachable {
        name: Detail<64>,
        /// Its address, and what went wrong there.
        trouble: Detail,
    },
    #[error("it is on its second link, {0}")]
    OnSecondLink(Detail),
    #[error("its second link, {link}, does not work: {why}")]
    SecondLinkBroken { link: Detail<64>, why: Detail },
    #[error(
        "reports often take over {close_ms} of the {allowed_ms} ms allowed: raise delta_ms, or \
         check the link, gauge and clock of {stations}"
    )]
    SlowReports { close_ms: u64, allowed_ms: u64, stations: Detail },
    #[error("the roster has moved this witness: restart it at its new address")]
    NotMoved,

    #[error(
        "the clock has jumped ahead by {seconds} s. If it is wrong, set it back. If it is right \
         and the reach has stopped, run `basin confirm-clock` on each witness's machine"
    )]
    ClockJumped { seconds: u64 },
    #[error("this witness's clock is too far behind the others': set it")]
    ClockBehind,
    #[error("this witness's clock is too far ahead of the others': set it")]
    ClockAhead,

    #[error("{0} has another charter or roster than this node, so nothing that it signs counts")]
    OtherCharter(Detail),
    #[error("this server cannot use the charter {0}: its log says why")]
    BadCharter(Detail),
    #[error("this server cannot open {0} yet, and keeps trying: see its log and its disk")]
    Unopened(ReachId),
    #[error("{reach} has stopped here, and keeps trying to start: {why}")]
    Stopped { reach: ReachId, why: Detail },
    #[error("this node has left and destroyed its identity: it only serves its archive")]
    Departed,
    #[error("this witness has parked the reach, for lack of {0}: see docs/runbooks/overload.md")]
    Parked(Means),

    #[error(
        "a key is pinned here, but no witness has shown its founding. If the reach is being \
         commissioned anew, that is the old key: see docs/keys.md"
    )]
    PinnedKeyUnfounded,
    #[error(
        "no witness has shown the founders' proof of the key. If release 0.2.0 founded this reach, \
         copy the reach's key beside this node's identity, and restart it: see docs/keys.md"
    )]
    FoundingUnproved,
    #[error("this station holds no share of the newest sharing")]
    NoShare,
    #[error("{0} older sharings are not erased, since not all confirm: order `retire`")]
    Unerased(u64),
    #[error("{0} plans for a new sharing have failed in a row")]
    SharingsFail(u64),
    #[error(
        "this reach cannot be rebuilt after a flood until its stations have made a new sharing"
    )]
    NotRebuildable,
    #[error(
        "only {heard} shares are heard, and it takes {needed}. If the rest are lost, see \
         docs/runbooks/rebuild-a-reach.md"
    )]
    FewShares { heard: u64, needed: u64 },

    #[error(
        "this witness may need `basin recover`: it has forgotten its votes on epoch {epoch}{why}"
    )]
    ForgotEpoch { epoch: Epoch, why: Detail },
    #[error(
        "this witness may need `basin recover`: it has forgotten its votes on the log's next record{why}"
    )]
    ForgotRecord { why: Detail },
    #[error(
        "this witness may need `basin vouch`: since its start it votes on no page or swap{why}. If it \
         was not put back from a copy, run `basin vouch CONFIG --reach {reach} --roster {generation}` \
         there, or without the options for all its reaches"
    )]
    Unsure { reach: ReachId, generation: u64, why: Detail },
    #[error(
        "this witness may need `basin vouch` or `basin recover`: it has no mark and votes on nothing{why}. \
         If the authority confirms that roster {generation} is the newest and no recovery is under way, run \
         `basin vouch CONFIG --reach {reach} --roster {generation}` there"
    )]
    NoMark { reach: ReachId, generation: u64, why: Detail },
    #[error(
        "this witness may need `basin recover`: it has restarted, and hears too few stations that \
         remember epoch {epoch}{}",
        if *.has_old_shares { ". The holders of old shares count too, until `basin retire` erases those" } else { "" }
    )]
    FewRemember { epoch: Epoch, has_old_shares: bool },
    #[error(
        "this witness has countersigned recovery {0}, and takes no part in the log until \
         `basin recover` is finished"
    )]
    Countersigned(u64),
    #[error(
        "the log has settled nothing for two pages. If witnesses are lost for good, or all are \
         up and this lasts, run `basin recover`"
    )]
    LogStuck,
    #[error(
        "no level is signed until epoch {epoch} is closed, and this witness lacks votes on it from \
         {absent}. Start those witnesses, or check their links and clocks"
    )]
    EpochUnclosed { epoch: Epoch, absent: Detail },
    #[error(
        "no level is signed until epoch {epoch} is, and too few stations give their shares for it. \
         Bring back the stations that are out"
    )]
    EpochUnsigned { epoch: Epoch },

    #[error("the disk is over 80% full, and a full disk stops the readings here")]
    DiskLow,
    #[error("this witness's disk syncs too slowly for its votes to come in time")]
    DiskSlow,
    #[error(
        "cannot write {0}. Until it can, this node may not know what it has lost if its data \
         directory is emptied or put back"
    )]
    MarkUnwritten(Detail),
    #[error("it cannot write the files of {0}, and keeps trying")]
    FilesUnwritten(ReachId),
    #[error("reports are not being kept: {0}")]
    ReportsUnwritten(Detail),
    #[error("old reports pile up here, for want of every relay's receipt: the log says why")]
    NoReceipts,
    #[error("it lacks old history: empty no other witness until it has copied that")]
    LacksHistory,
    #[error("an epoch had two different outcomes or pages: the log holds both")]
    Conflict,

    #[error(
        "the caller at {caller} speaks versions {theirs} of the wire format, and this node {ours}"
    )]
    OtherVersions { caller: Detail<64>, theirs: Detail<16>, ours: Detail<16> },
    #[error("wire format {version} waits for the order in {reach}")]
    VersionAwaitsOrder { version: u8, reach: ReachId },
    #[error("not ready for wire format {version}: {why}")]
    NotReadyForVersion { version: u8, why: Detail },

    #[error("waiting for a witness to prove the reach's key")]
    KeyUnproved,
    #[error("it has not taken its witnesses' key. Check its charter, and {0}.pem in `pin_dir`")]
    KeyRefused(ReachId),
    #[error("the relay hears so few witnesses that all of them may lie")]
    FewWitnesses,

    #[error("no flood alert can be raised: {reach} {lack}")]
    NoStages { reach: ReachId, lack: Detail },
    #[error("{0} cannot be opened, and so gets no flood alerts: the log says why")]
    Unwarned(ReachId),
    #[error("its flood alerts have stopped")]
    AlertsStopped,
    #[error(
        "{reach} has no flood stages for its datum in the settings: the earlier stages stay, and raise \
         its flood alerts{advice}"
    )]
    StagesUnstated { reach: ReachId, advice: Detail },
    #[error("the flood alerts cannot be saved: the log says why")]
    AlertsUnsaved,

    #[error(
        "its connections keep being replaced, as when two machines have one identity: switch off any \
         copy of this one"
    )]
    Displaced,
    #[error("the agency's system does not take this relay's notices: {0}")]
    NoticesFail(Detail),
    #[error("its update: {0}")]
    UpdateFailed(Detail),
    #[error("vitals.toml gives no battery or signal: {0}")]
    BadFigures(Detail),
}

/// What kind of warning or refusal an HTTP answer holds. `docs/serving.md` lists the names, which never change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Code {
    Gauge,
    Link,
    Clock,
    Charter,
    NotServing,
    Overloaded,
    Key,
    Shares,
    NotVoting,
    Disk,
    History,
    Conflict,
    Version,
    CannotWarn,
    AlertsAtRisk,
    NotCaughtUp,
    NoReading,
    NoPage,
    /// The server does not serve the reach, and so says nothing of what the path names in it.
    NoReach,
    /// A refusal whose status says all that a program needs, or a code of a later release.
    #[default]
    #[serde(other)]
    Other,
}

impl Warning {
    pub fn code(&self) -> Code {
        use Warning::*;
        match self {
            NoLevel(_) => Code::Gauge,
            BadFigures(_) => Code::Other,
            Unreachable { .. }
            | OnSecondLink(_)
            | SecondLinkBroken { .. }
            | SlowReports { .. }
            | NotMoved
            | Displaced
            | FewWitnesses => Code::Link,
            ClockJumped { .. } | ClockBehind | ClockAhead => Code::Clock,
            OtherCharter(_) | BadCharter(_) => Code::Charter,
            Unopened(_) | Stopped { .. } | Departed => Code::NotServing,
            Parked(_) => Code::Overloaded,
            PinnedKeyUnfounded | FoundingUnproved | KeyUnproved | KeyRefused(_) => Code::Key,
            NoShare | Unerased(_) | SharingsFail(_) | NotRebuildable | FewShares { .. } => {
                Code::Shares
            }
            ForgotEpoch { .. }
            | ForgotRecord { .. }
            | Unsure { .. }
            | NoMark { .. }
            | FewRemember { .. }
            | Countersigned(_)
            | EpochUnclosed { .. }
            | EpochUnsigned { .. }
            | LogStuck => Code::NotVoting,
            DiskLow | DiskSlow | MarkUnwritten(_) | FilesUnwritten(_) | ReportsUnwritten(_)
            | NoReceipts => Code::Disk,
            LacksHistory => Code::History,
            Conflict => Code::Conflict,
            OtherVersions { .. }
            | VersionAwaitsOrder { .. }
            | NotReadyForVersion { .. }
            | UpdateFailed(_) => Code::Version,
            NoStages { .. } | Unwarned(_) | AlertsStopped => Code::CannotWarn,
            StagesUnstated { .. } | AlertsUnsaved | NoticesFail(_) => Code::AlertsAtRisk,
        }
    }
}
