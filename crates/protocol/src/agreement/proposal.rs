//! The level that the witnesses put to the stations, and a station's echo of it (A5, A6).

use std::sync::Arc;

use basin_reading::{Epoch, Voucher};
use serde::{Deserialize, Serialize};

use super::{Grounds, Instance, Report};
use crate::offence::Offence;
use crate::roster::{KnownRoster, Rosters};
use crate::seats::{Seat, Seats};
use crate::statement::{Digest, Signatures};
use crate::vote::{Ballot, FIRST_ROUND, Phase, Span, Vote};

/// What a vote on a level names. It differs from that of data formats 3 to 6, so no vote of today
/// can pass for one on a level without reports.
pub fn level_digest(level_mm: i32) -> Digest {
    Digest::of("proposed level", &level_mm)
}

/// A5: a quorum's prevotes for a level in an epoch's round 0, as they travel: not yet checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    pub epoch: Epoch,
    pub generation: u64,
    pub level_mm: i32,
    /// Or every witness's precommit in that round, which shows as much, since each rests on such prevotes.
    pub prevotes: Signatures,
}

impl Proposal {
    /// What each of those witnesses has signed.
    pub fn prevote(&self) -> Vote {
        let (span, value) = (Span::one(self.epoch), level_digest(self.level_mm));
        Vote(
            Phase::Prevote,
            Ballot { span, round: FIRST_ROUND, generation: self.generation, value },
        )
    }

    /// Its epoch under its own roster, if the node knows that and R3 allows it. A level must be
    /// on the scale of the epoch's roster, even if it was proposed under the roster before.
    pub fn instance(&self, rosters: &Rosters) -> Option<Instance> {
        let roster = rosters.vouching_for(&(self.epoch..=self.epoch), self.generation)?;
        let is_on_scale = roster.annex.scale == rosters.at(self.epoch).annex.scale;
        is_on_scale.then(|| Instance { epoch: self.epoch, roster: Arc::clone(roster) })
    }

    /// Checks the prevotes. `None` if it has no [`instance`](Self::instance).
    pub fn check(&self, rosters: &Rosters) -> Result<Option<Instance>, Offence> {
        let Some(instance) = self.instance(rosters) else { return Ok(None) };
        self.check_prevotes(&instance.roster).map(|()| Some(instance))
    }

    /// O15: the resize whose erasure ends the signing of this level, if there is one.
    pub fn outdated_by<'a>(&self, rosters: &'a Rosters) -> Option<&'a KnownRoster> {
        let roster = rosters.at(self.epoch);
        let since_ms = (self.epoch - roster.from_epoch).saturating_mul(roster.schedule.period_ms);
        (roster.is_a_resize()
            && self.generation < roster.generation
            && since_ms >= Voucher::LAPSE_MS)
            .then_some(roster)
    }

    /// A7: whether it must stop the signing of another level. The keys of retired witnesses must not be
    /// able to, so R3 must allow its roster. But liars could have a level signed and only then reveal the
    /// roster that disallows it. So only one that was known Δ before the tick, or at the start, does that.
    pub fn counts_as_a_rival(&self, rosters: &Rosters) -> Result<bool, Offence> {
        let own = rosters.get(self.generation).filter(|it| it.from_epoch <= self.epoch);
        let Some(own) = own else { return Ok(false) };
        let is_retired = rosters.get(own.generation + 2).is_some_and(|later| {
            let was_known = later.is_common_knowledge(later.known_since_ms, self.epoch)
                || later.known_since_ms <= rosters.charter().known_since_ms;
            later.from_epoch <= self.epoch && was_known
        });
        if is_retired { Ok(false) } else { self.check_prevotes(own).map(|()| true) }
    }

    pub(crate) fn check_prevotes(&self, roster: &KnownRoster) -> Result<(), Offence> {
        let prevote @ Vote(_, ballot) = self.prevote();
        let are_precommits = self.prevotes.0.len() == roster.witnesses.len()
            && roster.check_votes(&Vote(Phase::Precommit, ballot), &self.prevotes).is_ok();
        if are_precommits { Ok(()) } else { roster.check_votes(&prevote, &self.prevotes) }
    }
}

/// A proposal with reports for which its level is sound.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grounded {
    pub proposal: Proposal,
    pub reports: Grounds,
}

impl Grounded {
    /// From one report of each author, in the seat order of the proposal's roster.
    pub fn new(proposal: Proposal, roster: &KnownRoster, reports: &[(Seat, Report)]) -> Self {
        Self { reports: Grounds::new(roster, proposal.epoch, reports), proposal }
    }

    pub fn authors(&self) -> Seats {
        self.reports.authors()
    }

    /// Checks the prevotes, the reports and the level. `None` if the proposal has no
    /// [`instance`](Proposal::instance).
    pub fn check(&self, rosters: &Rosters) -> Result<Option<Instance>, Offence> {
        let Some(instance) = self.proposal.check(rosters)? else { return Ok(None) };
        self.reports
            .check(&instance, self.proposal.level_mm, &mut Default::default())
            .map(|()| Some(instance))
    }
}

/// A6: a station will sign this level in Δ, unless a witness shows it why not. It is not signed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Echo {
    /// Its prevotes are left out until 2Δ after the last call, or until a witness asks for them.
    pub proposal: Proposal,
    /// Those of the reports that the station was shown.
    pub authors: Seats,
}

impl Echo {
    /// A station that lacks the signature so long after its echo asks for it (A8).
    pub const DELTAS_BEFORE_ASKING: u64 = 4;

    pub fn of(grounded: &Grounded, with_prevotes: bool) -> Self {
        let mut proposal = grounded.proposal.clone();
        if !with_prevotes {
            proposal.prevotes = Signatures::default();
        }
        Self { proposal, authors: grounded.authors() }
    }

    pub fn has_prevotes(&self) -> bool {
        !self.proposal.prevotes.0.is_empty()
    }
}
