//! The link from one roster to the next, as nodes, relays and clients check it (O10).
//!
//! It shows that the authority ordered the change, and that a quorum of the previous roster's
//! witnesses settled the roster. The rest of the list and of the record is there only as hashes.

use std::fmt;

use basin_reading::{Epoch, Roster, Signature};
use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Approvals, BadRecovery, BadRoster, Change, KnownRoster, digest};
use crate::identity::verify;
use crate::offence::Offence;
use crate::statement::{Digest, Signatures, Signed, Statement};
use crate::vote::{Ballot, Phase, Round, Span, Vote};

/// The quorum of six witnesses was four up to version 11 of the wire format, and what those settled must
/// still verify. So where the quorum has risen, votes have another scope now. No honest witness signs in
/// the former one any more, so liars cannot use the lower quorum.
impl KnownRoster {
    /// The scope of a prevote or precommit under this roster.
    pub fn vote_scope(&self) -> Digest {
        let quorum = self.witness_quorum();
        if quorum == quorum.former() { self.scope } else { Digest::of("votes", &self.scope) }
    }

    /// Whether a quorum of this roster's witnesses, and nobody else, cast this vote.
    pub fn check_votes(&self, vote: &Vote, votes: &Signatures) -> Result<(), Offence> {
        let (quorum, former) = (self.witness_quorum(), self.witness_quorum().former());
        match votes.check(vote, self.vote_scope(), &self.witnesses, quorum.settling()) {
            Err(_) if quorum != former => {
                votes.check(vote, self.scope, &self.witnesses, former.settling())
            }
            checked => checked,
        }
    }
}

/// A roster, written as its difference from the one before.
///
/// One roster can have several proofs, since any quorum's precommits will do. Compare the rosters
/// that amendments make, and not their bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Amendment {
    pub generation: u64,
    pub from_epoch: Epoch,
    pub change: Change,
    pub basis: Basis,
}

/// Why a roster holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Basis {
    /// The authority's signature on the roster's text, as releases up to data format 5 made it.
    OldFormat(Signature),
    Enacted(Box<Warrant>, Seal),
    Recovered(Approvals),
}

/// What the authority signs of a list, in the charter's scope.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outline {
    pub number: u64,
    /// The [`step_digest`] of each step.
    pub steps: Vec<Digest>,
    /// The hash of all else in the list.
    pub rest: Digest,
}

impl Statement for Outline {
    const KIND: &'static str = "list of orders";
}

pub fn step_digest(change: &Change, conditions: Digest) -> Digest {
    Digest::of("step", &(change, conditions))
}

/// Shows that a change is a step of a signed list.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Warrant {
    pub list: Signed<Outline>,
    /// The step's index in the list.
    pub step: u8,
    /// The hash of the step's conditions, which only the witnesses judge.
    pub conditions: Digest,
}

/// The precommits that settled the record which enacts a roster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    pub slot: u64,
    pub round: Round,
    /// The hash of the record.
    pub record: Digest,
    pub votes: Signatures,
}

impl Seal {
    /// What witnesses vote for, if a record with this hash enacts the roster with that one.
    pub fn value(roster: Digest, record: Digest) -> Digest {
        Digest::of("enactment", &(roster, record))
    }

    /// What each of the votes is a signature on, in the scope of the roster before.
    pub fn vote(&self, roster: &Roster) -> Vote {
        let (span, generation) = (Span::one(self.slot), roster.generation - 1);
        let value = Self::value(digest(roster), self.record);
        Vote(Phase::Precommit, Ballot { span, round: self.round, generation, value })
    }
}

impl Amendment {
    pub fn is_old_format(&self) -> bool {
        matches!(self.basis, Basis::OldFormat(_))
    }

    /// The number of the list that ordered it, and the step's index there.
    pub fn origin(&self) -> Option<(u64, u8)> {
        let Basis::Enacted(warrant, _) = &self.basis else { return None };
        Some((warrant.list.statement.number, warrant.step))
    }

    /// The slot of the record that enacted it.
    pub fn slot(&self) -> Option<u64> {
        let Basis::Enacted(_, seal) = &self.basis else { return None };
        Some(seal.slot)
    }

    /// The roster that it makes of `previous`, if its signatures are good.
    pub(super) fn verify(&self, previous: &KnownRoster) -> Result<Roster, BadRoster> {
        let roster = self.change.apply(previous, self.from_epoch)?;
        let authority = &previous.settings.authority;
        match &self.basis {
            Basis::Recovered(approvals) => {
                let (recovery, _) = self.recovery().ok_or(BadRecovery::Form)?;
                approvals.check(recovery, previous, &roster)?;
            }
            _ if matches!(self.change, Change::Recover(_)) => return Err(BadRecovery::Form.into()),
            Basis::OldFormat(signature) => {
                if !verify(authority, roster.message().as_bytes(), signature) {
                    return Err(BadRoster::Signature);
                }
            }
            Basis::Enacted(warrant, seal) => {
                let listed = warrant.list.statement.steps.get(usize::from(warrant.step));
                if listed != Some(&step_digest(&self.change, warrant.conditions))
                    || warrant.list.check(previous.charter_scope, authority).is_err()
                {
                    return Err(BadRoster::Signature);
                }
                (previous.check_votes(&seal.vote(&roster), &seal.votes))
                    .map_err(|_| BadRoster::NotSettled)?;
            }
        }
        Ok(roster)
    }
}

/// Stored amendments of the old format begin with their generation, which is never zero.
const NEW_FORMAT: u64 = 0;

impl Serialize for Amendment {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { generation, from_epoch, change, basis } = self;
        match basis {
            Basis::OldFormat(signature) => {
                (generation, (from_epoch, change, signature)).serialize(serializer)
            }
            _ => (NEW_FORMAT, (generation, from_epoch, change, basis)).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Amendment {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(2, EitherFormat)
    }
}

struct EitherFormat;

impl<'de> Visitor<'de> for EitherFormat {
    type Value = Amendment;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an amendment")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Amendment, A::Error> {
        let too_short = || de::Error::custom("an amendment is cut short");
        let (generation, from_epoch, change, basis) =
            match fields.next_element()?.ok_or_else(too_short)? {
                NEW_FORMAT => match fields.next_element::<(_, _, _, _)>()?.ok_or_else(too_short)? {
                    (.., Basis::OldFormat(_)) => {
                        return Err(de::Error::custom("an old amendment is in the new format"));
                    }
                    whole => whole,
                },
                generation => {
                    let (from_epoch, change, signature) =
                        fields.next_element()?.ok_or_else(too_short)?;
                    (generation, from_epoch, change, Basis::OldFormat(signature))
                }
            };
        Ok(Amendment { generation, from_epoch, change, basis })
    }
}
