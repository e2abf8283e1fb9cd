//! What a witness has seen of one round.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use basin_reading::{NodeKey, Signature};

use super::{
    Backed, Ballot, FIRST_ROUND, Heading, MAX_MOTIONS, Phase, Proposal, Round, Span, Value, Vote,
};
use crate::offence::Offence;
use crate::roster::KnownRoster;
use crate::statement::{Signatures, Signed, Statement};

/// Names a [`Poll`]. Each slot has a round 0 of its own; a later round is for all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct PollId {
    pub round: Round,
    pub generation: u64,
    pub slot: Option<u64>,
}

/// One round under one roster.
pub(super) struct Poll<V> {
    pub roster: Arc<KnownRoster>,
    pub times: Range<u64>,
    /// When to propose, if this witness leads.
    pub lead_at_ms: Option<u64>,
    pub has_shown_locks: bool,
    /// C3: a witness has told this leader that it cannot swear.
    pub is_unsworn: bool,
    /// The first that it has seen, and whether it has seen another.
    pub heading: Option<Signed<Heading>>,
    pub is_contested: bool,
    pub proposal: Option<Proposal<V>>,
    pub pass_on_at_ms: Option<u64>,

    pub prevote_at_ms: Option<u64>,
    pub values: BTreeMap<Ballot, V>,
    pub votes: BTreeMap<Vote, Signatures>,
    /// C2: the ballot that each witness has first prevoted in round 0, though no quorum needed it.
    first_prevotes: BTreeMap<NodeKey, Ballot>,
    pub has_precommitted_late: bool,
}

impl PollId {
    pub fn ballot(self, span: Span, value: &impl Value) -> Ballot {
        Ballot { span, round: self.round, generation: self.generation, value: value.digest() }
    }
}

impl<V: Value> Poll<V> {
    pub fn new(roster: Arc<KnownRoster>, times: Range<u64>, lead_at_ms: Option<u64>) -> Self {
        Self {
            roster,
            times,
            lead_at_ms,
            has_shown_locks: false,
            is_unsworn: false,
            heading: None,
            is_contested: false,
            proposal: None,
            pass_on_at_ms: None,
            prevote_at_ms: None,
            values: BTreeMap::new(),
            votes: BTreeMap::new(),
            first_prevotes: BTreeMap::new(),
            has_precommitted_late: false,
        }
    }

    /// The value with its votes, if they are a quorum.
    pub fn backed(&self, vote: Vote) -> Option<Backed<V>> {
        let Ballot { span, round, generation, .. } = vote.1;
        let needed = self.roster.witness_quorum().settling();
        let quorum = |vote| self.votes.get(&vote).filter(|it| it.0.len() >= needed);
        let (votes, mut value) = (quorum(vote)?.clone(), self.values.get(&vote.1)?.clone());
        if round == FIRST_ROUND {
            value.on_first_prevotes(quorum(Vote(Phase::Prevote, vote.1))?);
        }
        Some(Backed { span, round, generation, value, votes })
    }

    /// Returns whether this is its author's first prevote in a round 0.
    pub fn note_prevote(&mut self, from: NodeKey, ballot: Ballot) -> bool {
        let is_new = ballot.round == FIRST_ROUND
            && self.roster.witness_seat(&from).is_some()
            && !self.first_prevotes.contains_key(&from);
        if is_new {
            self.first_prevotes.insert(from, ballot);
        }
        is_new
    }

    /// C2: the ballot that all the witnesses that are not away have prevoted in round 0.
    pub fn unanimous(&self, is_away: impl Fn(&NodeKey) -> bool) -> Option<Ballot> {
        let ballot = *self.first_prevotes.values().next()?;
        let agrees = |key| self.first_prevotes.get(key).map_or(is_away(key), |it| *it == ballot);
        self.roster.witnesses.iter().all(|it| agrees(&it.key)).then_some(ballot)
    }

    /// Returns whether the vote is new, and was still needed.
    pub fn count(
        &mut self,
        (from, me): (&NodeKey, &NodeKey),
        vote: Vote,
        signature: Signature,
    ) -> Result<bool, Offence> {
        let Some(seat) = self.roster.witness_seat(from) else { return Ok(false) };
        let needed = self.roster.witness_quorum().settling();
        if self.votes.get(&vote).is_some_and(|it| it.0.len() >= needed || it.0.contains_key(&seat))
        {
            return Ok(false);
        }
        let cast = self.votes.values().filter(|votes| votes.0.contains_key(&seat)).count();
        if cast >= 2 * MAX_MOTIONS {
            return Ok(false);
        }
        if from != me {
            vote.check(self.roster.vote_scope(), from, &signature)?;
        }
        self.votes.entry(vote).or_default().0.insert(seat, signature);
        Ok(true)
    }
}
