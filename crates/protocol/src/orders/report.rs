//! What a witness tells the operator about the adopted list.

use std::fmt;

use basin_reading::Epoch;
use serde::{Deserialize, Serialize};

use crate::statement::Digest;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OrdersReport {
    /// The number of the last list that the log has adopted, or zero.
    pub number: u64,
    /// That list's [`List::digest`](super::List::digest).
    pub digest: Option<Digest>,
    /// Whether that list has neither expired nor lost its key.
    pub is_live: bool,
    /// One for each of its steps.
    pub steps: Vec<StepState>,
    /// The number of a higher list that this witness holds, and the log has yet to adopt.
    pub held: Option<u64>,
    /// The stations that may hold shares of one sharing with an earlier leaver. A swap of one of them
    /// waits, unless it is guarded (O6).
    pub with_old_shares: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StepState {
    Enacted {
        generation: u64,
        from_epoch: Epoch,
    },
    /// It is not applicable, for this reason.
    Skipped(String),
    /// It has expired, or its list has ended.
    Lapsed,
    Waiting(Wait),
    /// This witness would propose it.
    Ready,
}

impl StepState {
    pub fn is_pending(&self) -> bool {
        matches!(self, Self::Waiting(_) | Self::Ready)
    }
}

/// What a step waits for. Members are given by name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Wait {
    /// The step with this index, which it must follow.
    Step(u8),
    Vacate,
    /// The last roster's date.
    Date(Epoch),
    Founding,
    Newcomer(String),
    /// The last newcomer has yet to be dealt a share.
    Sharing,
    /// The leaver, which has not signed that its old shares are erased.
    OldShares(String),
    /// Too few are ready without these.
    Witnesses(Vec<String>),
    History,
    /// The stations of which too few parts would stay.
    Parts(Vec<String>),
    /// The members that have not signed that they speak the version.
    Version(Vec<String>),
    /// A leaver whose disk the reach does not bear, and which must be running to erase its own share.
    Leaver(String),
    /// The stations that a rebuild calls lost, and that have been heard lately.
    Silence(Vec<String>),
    /// How many shares could be dealt to a new size, and how many that takes.
    Shares {
        at_hand: usize,
        needed: usize,
    },
    /// The next roster needs levels from some of these stations, which have not signed that they have any.
    Gauges(Vec<String>),
    /// The record that announces a calibration.
    Notice,
}

impl fmt::Display for Wait {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Step(index) => write!(f, "step {}", usize::from(*index) + 1),
            Self::Vacate => write!(f, "a seat to be vacated first"),
            Self::Date(epoch) => write!(f, "epoch {epoch}, from which the last roster holds"),
            Self::Founding => write!(f, "the reach to make its key"),
            Self::Newcomer(name) => write!(f, "{name} to be running and connected"),
            Self::Sharing => write!(f, "the last newcomer to be dealt its share"),
            Self::OldShares(name) => write!(
                f,
                "{name} to erase the shares that it has in common with an earlier leaver: order \
                 `retire`, or say that its disk is `guarded` (--despite-old-shares)"
            ),
            Self::Leaver(name) => write!(
                f,
                "{name} to be running and connected, so that it can erase its own share: with an odd \
                 number of stations, or several leavers, their disks and the liars would give the key. If it is dead, say \
                 that its disk is `guarded` (--despite-old-shares), or `vacate` its seat first"
            ),
            Self::Witnesses(names) => {
                write!(f, "more witnesses to be ready: no word from {}", names.join(", "))
            }
            Self::Silence(names) => {
                write!(f, "{} to be silent for 12 epochs, as a lost station is", names.join(", "))
            }
            Self::Shares { at_hand, needed } => write!(
                f,
                "{needed} holders of shares to be running, and only {at_hand} are. Bring stations back, \
                 or `rebuild` their seats first"
            ),
            Self::Gauges(names) => {
                write!(f, "more gauges to give levels: none from {}", names.join(", "))
            }
            Self::Notice => write!(f, "the witnesses to announce it"),
            Self::History => write!(f, "the witnesses that stay to hold the whole history"),
            Self::Parts(names) => {
                write!(f, "{} to confirm a share with the present witnesses", names.join(", "))
            }
            Self::Version(names) => write!(f, "{} to speak that version", names.join(", ")),
        }
    }
}

impl fmt::Display for StepState {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Enacted { generation, from_epoch } => {
                write!(f, "enacted as roster {generation}, from epoch {from_epoch}")
            }
            Self::Skipped(why) => write!(f, "skipped: {why}"),
            Self::Lapsed => write!(f, "not enacted before it expired"),
            Self::Waiting(wait) => write!(f, "waits for {wait}"),
            Self::Ready => write!(f, "ready"),
        }
    }
}
