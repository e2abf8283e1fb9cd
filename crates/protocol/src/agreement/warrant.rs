//! The proofs on which a station may decide a level.
//!
//! Each shows that some honest station found the level in range and within the tolerance.

use basin_reading::{Epoch, Roster, Signature};
use serde::{Deserialize, Serialize};

use crate::identity::verify_all;
use crate::offence::Offence;
use crate::seats::{Seat, Seats};
use crate::statement::{Ballot, Statement};
use crate::statistic::Bounds;
use crate::tally::Endorsements;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Proof {
    /// From `honest_majority` stations: too few honest ones are left to vote for another level.
    Echoes(Endorsements),
    /// From `honest_alone` stations.
    Votes(Endorsements),
    /// From `one_honest` stations, each containing the level.
    Bounds(Vec<(Seat, Bounds, Signature)>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Warrant {
    pub level_mm: i32,
    pub proof: Proof,
}

/// Which of two warrants wins the slow agreement: the lower.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Precedence {
    /// Echoes or votes. Some station may have decided on it already, so it beats any bounds.
    Certified(i32),
    Bounded(i32),
}

impl Warrant {
    pub fn precedence(&self) -> Precedence {
        match self.proof {
            Proof::Echoes(_) | Proof::Votes(_) => Precedence::Certified(self.level_mm),
            Proof::Bounds(_) => Precedence::Bounded(self.level_mm),
        }
    }

    pub fn is_certificate(&self) -> bool {
        matches!(self.precedence(), Precedence::Certified(_))
    }

    pub fn check(&self, roster: &Roster, epoch: Epoch) -> Result<(), Offence> {
        let (ballot, quorum) = (Ballot { generation: roster.generation, epoch }, roster.quorum());
        let (signers, needed, statement) = match &self.proof {
            Proof::Echoes(all) => {
                (all, quorum.honest_majority(), Statement::Echo(ballot, self.level_mm))
            }
            Proof::Votes(all) => {
                (all, quorum.honest_alone(), Statement::Vote(ballot, self.level_mm))
            }
            Proof::Bounds(all) => return self.check_bounds(roster, ballot, all),
        };
        signers.check(&roster.stations, needed, &statement.bytes(roster.reach))
    }

    fn check_bounds(
        &self,
        roster: &Roster,
        ballot: Ballot,
        all: &[(Seat, Bounds, Signature)],
    ) -> Result<(), Offence> {
        let seated = |seat: &Seat| usize::from(*seat) < roster.stations.len();
        let containing = all.iter().filter(|(_, bounds, _)| bounds.contains(self.level_mm));
        let signers: Seats = containing.map(|(seat, ..)| *seat).filter(seated).collect();
        if all.len() != roster.quorum().one_honest() || signers.len() != all.len() {
            return Err(Offence::Signers);
        }
        let signed = |(_, bounds, _): &(_, Bounds, _)| {
            Statement::Bounds(ballot, *bounds).bytes(roster.reach)
        };
        let signed: Vec<_> = all.iter().map(signed).collect();
        let items = all.iter().zip(&signed).map(|((seat, _, signature), signed)| {
            (roster.stations[usize::from(*seat)].key, &signed[..], *signature)
        });
        verify_all(items).then_some(()).ok_or(Offence::Forged)
    }
}
