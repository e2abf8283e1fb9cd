//! What witnesses vote on, and the quorums of votes that prove something.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::offence::{Offence, require};
use crate::roster::KnownRoster;
use crate::statement::{Digest, Signatures, Statement};
pub use crate::vote::{Ballot, FIRST_ROUND, Phase, Round, Span, Vote};

/// C3: how long a round with a leader lasts.
pub fn round_ms(roster: &KnownRoster) -> u64 {
    8 * roster.consensus_delta_ms
}

/// The round with a leader that is under way.
pub fn round_at(roster: &KnownRoster, now_ms: u64) -> Round {
    now_ms - now_ms % round_ms(roster)
}

/// What a slot may be settled on.
pub trait Value: Clone + Serialize + DeserializeOwned {
    /// Names the sequence of slots, in labels.
    const LINE: &'static str;

    /// Two values are the same if their digests are. No value of another line has the same one.
    fn digest(&self) -> Digest;

    /// Whether it says that the slots have nothing.
    fn is_empty(&self) -> bool {
        false
    }

    /// The empty value that only closes the slots, if the line has one. A firm one may be settled after it.
    fn tentative() -> Option<Self> {
        None
    }

    fn is_tentative(&self) -> bool {
        self.is_empty() && Self::tentative().is_some_and(|it| it.digest() == self.digest())
    }

    /// Whether both may be settled for one slot.
    fn agrees_with(&self, other: &Self) -> bool {
        (self.is_empty() && other.is_empty()) || self.digest() == other.digest()
    }

    /// A quorum has prevoted it in round 0. It may keep their votes, but its digest must not change.
    fn on_first_prevotes(&mut self, _: &Signatures) {}
}

/// A value with the votes of a quorum, as it travels: not yet checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backed<V> {
    pub span: Span,
    pub round: Round,
    pub generation: u64,
    pub value: V,
    pub votes: Signatures,
}

/// Backed by prevotes (C2).
pub type Lock<V> = Backed<V>;

/// Backed by precommits (C2).
pub type Settled<V> = Backed<V>;

impl<V: Value> Backed<V> {
    pub fn ballot(&self) -> Ballot {
        let Self { span, round, generation, .. } = *self;
        Ballot { span, round, generation, value: self.value.digest() }
    }

    pub fn check(&self, phase: Phase, roster: &KnownRoster) -> Result<(), Offence> {
        assert_eq!(self.generation, roster.generation, "votes count only under their own roster");
        require(self.span.is_well_formed(), Offence::Malformed)?;
        roster.check_votes(&Vote(phase, self.ballot()), &self.votes)
    }
}

/// One item of a proposal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Motion<V> {
    Fresh(Span, V),
    /// The value of an earlier lock, for some of that lock's slots.
    Cited(Span, Lock<V>),
    /// A tentative value, in place of the empty value of an earlier lock.
    Weakened(Span, V, Lock<V>),
}

impl<V> Motion<V> {
    pub fn span(&self) -> Span {
        match self {
            Self::Fresh(span, _) | Self::Cited(span, _) | Self::Weakened(span, ..) => *span,
        }
    }

    pub fn value(&self) -> &V {
        match self {
            Self::Fresh(_, value) | Self::Weakened(_, value, _) => value,
            Self::Cited(_, lock) => &lock.value,
        }
    }
}

/// C3: what a round's leader signs. The motions' spans are in order, and apart.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal<V> {
    pub round: Round,
    pub generation: u64,
    pub motions: Vec<Motion<V>>,
}

/// C4: a proposal without its motions, which is all that one witness passes on to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heading {
    pub round: Round,
    pub generation: u64,
    pub motions: Digest,
}

impl Heading {
    /// A leader signs one for each line.
    pub fn signed_bytes<V: Value>(&self, scope: Digest) -> Vec<u8> {
        self.bytes(Digest::of(V::LINE, &scope))
    }
}

impl Statement for Heading {
    const KIND: &'static str = "round's proposal";
}

impl<V: Value> Proposal<V> {
    pub fn heading(&self) -> Heading {
        Heading {
            round: self.round,
            generation: self.generation,
            motions: Digest::of(V::LINE, &self.motions),
        }
    }
}

/// A signature on a proposal is one on its heading.
impl<V: Value> Statement for Proposal<V> {
    const KIND: &'static str = Heading::KIND;

    fn bytes(&self, scope: Digest) -> Vec<u8> {
        self.heading().signed_bytes::<V>(scope)
    }
}
