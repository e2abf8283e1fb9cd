//! What is signed in the two views, and the quorums of it that prove something.

use basin_reading::Epoch;
use serde::{Deserialize, Serialize};

use super::{Instance, ReportList, Reports};
use crate::offence::{Offence, require};
use crate::seats::Seats;
use crate::statement::{Signatures, Signed, Statement};

/// A2: what the leader signs of its proposal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    pub epoch: Epoch,
    pub term: u64,
    pub level_mm: i32,
    pub authors: Seats,
}

impl Statement for Header {
    const KIND: &'static str = "proposal";
}

impl Header {
    /// Whether its reports speak for themselves: the honest are a majority among them.
    pub fn is_full(&self, instance: &Instance) -> bool {
        self.authors.len() >= instance.roster.quorum().honest_majority()
    }
}

impl Signed<Header> {
    pub(super) fn check_leader(&self, instance: &Instance) -> Result<(), Offence> {
        require(self.statement.epoch == instance.epoch, Offence::Malformed)?;
        self.check(instance.roster.scope, &instance.roster.leader(self.statement.term))
    }
}

/// A2: one report of each of the header's authors.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    pub header: Signed<Header>,
    pub reports: ReportList,
}

impl Proposal {
    /// Checks that it is the leader's and is sound, and adds its reports to those that are held.
    pub(super) fn check(&self, instance: &Instance, held: &mut Reports) -> Result<(), Offence> {
        let Header { level_mm, authors, .. } = self.header.statement;
        self.header.check_leader(instance)?;
        require(self.reports.len() == authors.len(), Offence::Unsound)?;
        held.add_grounds(instance, &self.reports, (level_mm, authors))
    }
}

/// A3: this was the first sound proposal that the station saw.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Echo(pub Header);

impl Statement for Echo {
    const KIND: &'static str = "echo";
}

/// A5: for Δ after its echo, the station was shown nothing against this level.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vote {
    pub epoch: Epoch,
    pub level_mm: i32,
}

impl Statement for Vote {
    const KIND: &'static str = "vote";
}

/// A6.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Certificate {
    Votes(Vote, Signatures),
    Echoes(Echo, Signatures),
}

impl Certificate {
    pub fn level_mm(&self) -> i32 {
        match self {
            Self::Votes(vote, _) => vote.level_mm,
            Self::Echoes(Echo(header), _) => header.level_mm,
        }
    }

    pub fn check(&self, instance: &Instance) -> Result<(), Offence> {
        let (roster, quorum) = (&instance.roster, instance.roster.quorum());
        match self {
            Self::Votes(vote, votes) => {
                require(vote.epoch == instance.epoch, Offence::Malformed)?;
                votes.check(vote, roster.scope, &roster.stations, quorum.honest_alone())
            }
            Self::Echoes(echo, echoes) => {
                require(echo.0.epoch == instance.epoch, Offence::Malformed)?;
                require(echo.0.is_full(instance), Offence::Unsound)?;
                echoes.check(echo, roster.scope, &roster.stations, quorum.honest_majority())
            }
        }
    }
}

/// A8: what a witness signs of the second view's result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub epoch: Epoch,
    pub level_mm: i32,
    /// Every author in the agreed set. `None` for a certified level.
    pub authors: Option<Seats>,
}

impl Statement for Summary {
    const KIND: &'static str = "result";
}

/// A9: a result that as many witnesses have signed as there were rounds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endorsed {
    pub summary: Summary,
    pub signatures: Signatures,
}

impl Endorsed {
    pub fn check(&self, instance: &Instance) -> Result<(), Offence> {
        let roster = &instance.roster;
        require(self.summary.epoch == instance.epoch, Offence::Malformed)?;
        let needed = roster.witness_quorum().one_honest();
        self.signatures.check(&self.summary, roster.scope, &roster.witnesses, needed)
    }
}

/// What a result rests on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Grounds {
    Certificate(Certificate),
    /// Both reports of a convicted author are there, and neither counts.
    Reports(ReportList),
}

/// A9: the second view's proposal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SecondProposal {
    pub endorsed: Endorsed,
    pub grounds: Grounds,
}
