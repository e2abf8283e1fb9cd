//! What a witness signs when it votes. A roster is proved by such votes, so they come before both
//! the rosters and the consensus.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::statement::{Digest, Statement};

/// A round is named by its starting time (C3). The round without a leader is [`FIRST_ROUND`].
pub type Round = u64;

pub const FIRST_ROUND: Round = 0;

/// A run of slots. A vote on it counts for each of them, so one message serves a whole outage (C3).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Span {
    pub first: u64,
    pub last: u64,
}

impl Span {
    /// The most slots that one vote is on.
    pub const MAX_SLOTS: u64 = 4096;

    pub fn one(slot: u64) -> Self {
        Self { first: slot, last: slot }
    }

    pub fn slots(self) -> RangeInclusive<u64> {
        self.first..=self.last
    }

    pub fn is_well_formed(self) -> bool {
        self.first <= self.last && self.last - self.first < Self::MAX_SLOTS
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.first <= other.last && other.first <= self.last
    }

    pub fn covers(self, other: Self) -> bool {
        self.first <= other.first && other.last <= self.last
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ballot {
    pub span: Span,
    pub round: Round,
    /// R3: the roster whose witnesses it counts among.
    pub generation: u64,
    pub value: Digest,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Phase {
    Prevote,
    Precommit,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Vote(pub Phase, pub Ballot);

impl Statement for Vote {
    const KIND: &'static str = "witness's vote";
}
