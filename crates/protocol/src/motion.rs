//! What a reach decides, and the permit without which nothing is signed.
//!
//! Two signing sets may share only liars and two honest stations, so "each station signs once" does
//! not make a reading unique. Two things do, independently. While messages arrive within Δ, all
//! honest stations decide the same motion, and every quorum of decides includes some of theirs. On
//! any network, two majorities of witnesses share an honest one, which stamps one motion a slot.

use basin_reading::{Epoch, Member, Reading, Roster, Scorecard, Signature};
use serde::{Deserialize, Serialize};

use crate::context::Cx;
use crate::generation::{Generation, Lineage};
use crate::offence::Offence;
use crate::reputation::calendar::lull_ms;
use crate::seats::Seat;
use crate::statement::Statement;
use crate::tally::{Endorsements, Tally};
use crate::{Charter, Lane};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Topic {
    Reading,
    /// Who follows the generation of this number. Every epoch has such a slot, but an
    /// [`election`](crate::election) gives them all the same answer.
    Succession(u64),
    /// How the gauges have done. It is never finished late, and so never proved missed.
    Scorecard,
}

/// A question with at most one signed answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Slot {
    pub epoch: Epoch,
    pub topic: Topic,
}

impl Slot {
    pub fn reading(epoch: Epoch) -> Self {
        Self { epoch, topic: Topic::Reading }
    }

    /// How its permit and signature travel. A successor's are large and come around the tick, where
    /// a copy for everybody would make a station's report late.
    pub(crate) fn lane(self) -> Lane {
        if matches!(self.topic, Topic::Succession(_)) { Lane::Bulk } else { Lane::Urgent }
    }

    /// Whether its time is up. Only a scorecard's ever is: it must be out of the next epoch's way.
    pub(crate) fn has_expired(self, cx: &Cx) -> bool {
        self.topic == Topic::Scorecard && cx.now_ms >= lull_ms(cx.charter, self.epoch).end
    }

    /// The slot's part of a [`Label`](crate::machine::Label).
    pub(crate) fn name(self) -> String {
        match self.topic {
            Topic::Reading => self.epoch.to_string(),
            Topic::Succession(generation) => format!("{}-g{generation}", self.epoch),
            Topic::Scorecard => format!("{}-scorecard", self.epoch),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Claim {
    Level(i32),
    Successor(Box<Generation>),
    Scorecard(Box<Scorecard>),
}

/// An answer to a slot, put forward by the stations of one generation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Motion {
    pub generation: u64,
    pub epoch: Epoch,
    pub claim: Claim,
}

impl Motion {
    pub fn slot(&self) -> Slot {
        let topic = match self.claim {
            Claim::Level(_) => Topic::Reading,
            Claim::Successor(_) => Topic::Succession(self.generation),
            Claim::Scorecard(_) => Topic::Scorecard,
        };
        Slot { epoch: self.epoch, topic }
    }

    pub fn successor(&self) -> Option<&Generation> {
        match &self.claim {
            Claim::Level(_) | Claim::Scorecard(_) => None,
            Claim::Successor(successor) => Some(successor),
        }
    }

    /// Who stamps this motion, and how many stamps it takes. A reading can do without any.
    pub fn stampers<'a>(&self, electors: &'a Roster) -> (&'a [Member], usize) {
        if electors.witnesses.is_empty() && self.successor().is_some() {
            (&electors.stations, electors.quorum().honest_alone())
        } else {
            (&electors.witnesses, electors.witness_quorum().majority())
        }
    }

    /// The text that the group key signs if the motion carries.
    pub fn message(&self, charter: &Charter) -> Vec<u8> {
        match &self.claim {
            Claim::Level(level_mm) => {
                let reading = Reading::new(charter.reach, charter.schedule, self.epoch, *level_mm);
                reading.message().as_bytes().to_vec()
            }
            Claim::Successor(successor) => successor.roster.message().into_bytes(),
            Claim::Scorecard(scorecard) => scorecard.message().into_bytes(),
        }
    }

    pub fn check_form(&self, charter: &Charter) -> Result<(), Offence> {
        let follows = |next: &Generation| {
            next.number().checked_sub(1) == Some(self.generation)
                && next.roster.from_epoch <= self.epoch.saturating_add(1)
                && next.is_well_formed(charter)
        };
        let fits = match &self.claim {
            Claim::Level(_) => true,
            Claim::Successor(successor) => follows(successor),
            Claim::Scorecard(scorecard) => {
                scorecard.stations.len() == charter.founders.len() && scorecard.is_well_formed()
            }
        };
        fits.then_some(()).ok_or(Offence::Malformed)
    }
}

/// A successor goes before the stations and their stampers twice, and anything else once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    Nomination,
    Final,
}

impl Stage {
    /// What the stations sign.
    pub fn decide(self, motion: &Motion) -> Statement<'_> {
        match self {
            Self::Nomination => Statement::Nominate(motion),
            Self::Final => Statement::Decide(motion),
        }
    }

    /// Counts a station's signature, and returns the checked resolution if that makes a quorum.
    pub(crate) fn resolve(
        self,
        tally: &mut Tally<Motion>,
        electors: &Roster,
        from: Seat,
        motion: Motion,
        signature: Signature,
    ) -> Option<Resolution> {
        tally.add(from, motion.clone(), signature).then_some(())?;
        let signed = || self.decide(&motion).bytes(electors.reach);
        let needed = electors.quorum().honest_alone();
        let decides = tally.certify(&motion, &electors.stations, needed, signed)?;
        Some(Resolution { motion, decides })
    }
}

/// A motion with a quorum of decides, not yet checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resolution {
    pub motion: Motion,
    pub decides: Endorsements,
}

impl Resolution {
    pub fn check(&self, stage: Stage, electors: &Roster) -> Result<(), Offence> {
        let decide = stage.decide(&self.motion).bytes(electors.reach);
        self.decides.check(&electors.stations, electors.quorum().honest_alone(), &decide)
    }
}

/// A permit as it travels and is saved: not yet checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PermitProof {
    pub resolution: Resolution,
    pub stamps: Endorsements,
}

impl PermitProof {
    /// `None` if this node knows of no generation that has a say in the motion.
    pub fn check(self, lineage: &Lineage) -> Result<Option<Permit>, Offence> {
        let Some(electors) = lineage.permitters(&self.resolution.motion) else { return Ok(None) };
        let motion = &self.resolution.motion;
        let (stampers, needed) = motion.stampers(electors);
        self.stamps.check(stampers, needed, &Statement::Stamp(motion).bytes(electors.reach))?;
        self.resolution.check(Stage::Final, electors)?;
        Ok(Some(Permit(self)))
    }
}

/// A checked quorum of decides and majority of stamps. Only this opens signing.
#[derive(Clone, Debug)]
pub struct Permit(PermitProof);

impl Permit {
    /// For a proof whose every signature this node has already checked.
    pub(crate) fn from_checked(proof: PermitProof) -> Self {
        Self(proof)
    }

    pub fn motion(&self) -> &Motion {
        &self.0.resolution.motion
    }

    pub fn proof(&self) -> &PermitProof {
        &self.0
    }
}
