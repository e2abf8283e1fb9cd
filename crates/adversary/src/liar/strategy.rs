//! The strategies by name, and the tricks that each is made of.

use std::fmt;
use std::str::FromStr;

use basin_protocol::statement::Digest;
use basin_reading::{Epoch, Roster};

use super::bad_coordinator::BadCoordinator;
use super::bad_dealer::BadDealer;
use super::bad_keeper::BadKeeper;
use super::bad_leader::BadLeader;
use super::bad_records::BadRecords;
use super::confirmations::FalseConfirmations;
use super::double_bids::DoubleBids;
use super::double_votes::DoubleVotes;
use super::drag::Drag;
use super::false_echoes::FalseEchoes;
use super::false_history::FalseHistory;
use super::false_missed::FalseMissed;
use super::flood::Flood;
use super::forged_proposals::ForgedProposals;
use super::hoard::Hoard;
use super::hush::Hush;
use super::late_asks::LateAsks;
use super::late_bids::LateBids;
use super::late_precommit::LatePrecommit;
use super::late_proposal::LateProposal;
use super::late_reports::LateReports;
use super::no_oath::NoOath;
use super::patient::Patient;
use super::plead::Plead;
use super::second_reading::SecondReading;
use super::selective::Selective;
use super::silent::Silent;
use super::skip_reports::SkipReports;
use super::slander::Slander;
use super::stall_signing::StallSigning;
use super::two_faces::TwoFaces;
use super::two_views::TwoViews;
use super::{Habits, Tricks};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Strategy {
    Silent,
    Equivocate,
    Selective,
    LateReveal,
    BadLeader,
    StallSigning,
    Hoard,
    FalseHistory,
    Flood,
    BadDealer,
    Plead,
    /// One of the above for each epoch, the same for all the liars of a reach.
    Mixed,
    /// Everything that makes one epoch slow, together.
    Worst,
    /// Lies only about other stations' gauges.
    Slander,
    /// Forces the wait for late reports, and spoils each attempt in the way that is blamed least.
    Patient,
    /// Uses the stations' promises. It is not among [`Self::ALL`], from which seeds draw, so that each
    /// seed that a test names keeps its scene.
    Hush,
}

macro_rules! tricks {
    ($($trick:expr),*) => { vec![$(Box::new($trick)),*] };
}

impl Strategy {
    pub const ALL: [Self; 15] = [
        Self::Silent,
        Self::Equivocate,
        Self::Selective,
        Self::LateReveal,
        Self::BadLeader,
        Self::StallSigning,
        Self::Hoard,
        Self::FalseHistory,
        Self::Flood,
        Self::BadDealer,
        Self::Plead,
        Self::Mixed,
        Self::Worst,
        Self::Slander,
        Self::Patient,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Self::Silent => "silent",
            Self::Equivocate => "equivocate",
            Self::Selective => "selective",
            Self::LateReveal => "late-reveal",
            Self::BadLeader => "bad-leader",
            Self::StallSigning => "stall-signing",
            Self::Hoard => "hoard",
            Self::FalseHistory => "false-history",
            Self::Flood => "flood",
            Self::BadDealer => "bad-dealer",
            Self::Plead => "plead",
            Self::Mixed => "mixed",
            Self::Worst => "worst",
            Self::Slander => "slander",
            Self::Patient => "patient",
            Self::Hush => "hush",
        }
    }

    /// Earlier tricks see a letter first.
    pub(super) fn tricks(self, habits: &Habits) -> Tricks {
        match self {
            Self::Silent => tricks![Silent],
            Self::Equivocate => tricks![
                FalseEchoes,
                Drag::Wholly,
                TwoFaces,
                TwoViews::default(),
                DoubleBids::default(),
                ForgedProposals::default(),
                DoubleVotes,
                SecondReading::default(),
                BadRecords::default()
            ],
            Self::Selective => tricks![Selective::default()],
            Self::LateReveal => tricks![
                LateProposal,
                Drag::Wholly,
                LateReports,
                TwoViews::default(),
                LateBids::default(),
                LateAsks,
                ForgedProposals::default(),
                DoubleVotes,
                SecondReading::default()
            ],
            Self::BadLeader => tricks![
                FalseEchoes,
                BadLeader::default(),
                Drag::ButForItsView,
                LateAsks,
                ForgedProposals::default(),
                BadCoordinator::stalling(),
                BadRecords::default()
            ],
            Self::StallSigning => tricks![StallSigning::default(), BadCoordinator::stalling()],
            Self::Hoard => {
                tricks![Hoard::default(), FalseMissed::default(), StallSigning::default()]
            }
            Self::FalseHistory => tricks![FalseHistory, BadKeeper, NoOath],
            Self::Flood => tricks![Flood::default(), BadCoordinator::greedy()],
            Self::BadDealer => tricks![
                BadDealer::default(),
                FalseConfirmations::by_half_the_gang(),
                BadKeeper,
                BadRecords::default(),
                DoubleVotes
            ],
            Self::Plead => tricks![
                Plead::default(),
                BadDealer::thrifty(),
                FalseConfirmations::of_some_sharings(),
                BadKeeper,
                BadRecords::default(),
                DoubleVotes
            ],
            Self::Worst => tricks![
                LateProposal,
                Drag::Wholly,
                SkipReports,
                TwoFaces,
                TwoViews::default(),
                LateBids::default(),
                LateAsks,
                BadCoordinator::greedy(),
                StallSigning::default()
            ],
            Self::Slander => tricks![Slander::default(), BadRecords::default()],
            Self::Patient => match habits.precommit_after_ms {
                Some(by_ms) => {
                    tricks![Patient::default(), LatePrecommit { by_ms }, BadCoordinator::stalling()]
                }
                None => tricks![
                    Patient::default(),
                    NoOath,
                    Drag::Wholly,
                    TwoViews::at_the_last_moment(),
                    BadCoordinator::stalling()
                ],
            },
            Self::Hush => tricks![Hush::default()],
            Self::Mixed => tricks![],
        }
    }

    /// The strategies that this one draws from.
    pub fn parts(self) -> Vec<Self> {
        match self {
            Self::Mixed => Self::ALL.into_iter().filter(|part| *part < Self::Mixed).collect(),
            _ => vec![self],
        }
    }

    /// What is played in this epoch.
    pub fn in_epoch(self, charter: &Roster, epoch: Epoch) -> Self {
        if self != Self::Mixed {
            return self;
        }
        let [high, low, ..] =
            Digest::of("mixed", &(charter.settings.authority, charter.reach, epoch)).0;
        let parts = self.parts();
        parts[usize::from(u16::from_be_bytes([high, low])) % parts.len()]
    }

    pub(super) fn attacks_the_founding(self) -> bool {
        self == Self::BadDealer
    }
}

impl fmt::Display for Strategy {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl FromStr for Strategy {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let known = || Self::ALL.map(Self::name).join(", ");
        let found = Self::ALL.into_iter().find(|strategy| strategy.name() == name);
        found.ok_or_else(|| format!("there is no strategy {name:?}, only {}", known()))
    }
}
