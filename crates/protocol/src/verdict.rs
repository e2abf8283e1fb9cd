//! What the witnesses settle an epoch on, and the permit that comes of it (C1, C2).

use basin_reading::{Epoch, Reading};
use serde::{Deserialize, Serialize};

use crate::consensus::{Phase, Settled, Span, Value};
use crate::offence::{Offence, require};
use crate::roster::Rosters;
use crate::statement::{Digest, Signatures, Statement};

/// A10: a station's one level for the epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decide {
    pub epoch: Epoch,
    pub level_mm: i32,
}

impl Statement for Decide {
    const KIND: &'static str = "decide";
}

/// The decides of a quorum of one roster's stations.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decides {
    pub generation: u64,
    pub signatures: Signatures,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    Missed,
    /// The decides are left out only for a station that decided this level itself (S1).
    Level {
        level_mm: i32,
        decides: Option<Decides>,
    },
}

impl Value for Verdict {
    const LINE: &'static str = "epochs";

    fn digest(&self) -> Digest {
        Digest::of(Self::LINE, &self.level_mm())
    }
}

impl Verdict {
    pub fn level_mm(&self) -> Option<i32> {
        match self {
            Self::Missed => None,
            Self::Level { level_mm, .. } => Some(*level_mm),
        }
    }

    /// Whether a level has the decides of a quorum behind it: the first guard. `false` if they are
    /// left out, or of a roster that this node cannot accept them from.
    pub fn is_decided(&self, span: Span, rosters: &Rosters) -> Result<bool, Offence> {
        let Self::Level { level_mm, decides } = self else { return Ok(true) };
        require(span.first == span.last, Offence::Malformed)?;
        let Some(Decides { generation, signatures }) = decides else { return Ok(false) };
        let Some(roster) = rosters.vouching_for(&span.slots(), *generation) else {
            return Ok(false);
        };
        let (decide, needed) =
            (Decide { epoch: span.first, level_mm: *level_mm }, roster.quorum().honest_alone());
        signatures.check(&decide, roster.scope, &roster.stations, needed).map(|()| true)
    }
}

/// A verdict that is known to have passed both guards.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Proof {
    Permit(Permit),
    Missed(Settled<Verdict>),
}

/// Leave to sign one reading. It cannot be had without its votes having been checked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Permit {
    reading: Reading,
    settled: Settled<Verdict>,
}

impl Proof {
    /// `None` if this node cannot tell. `own` is what it has itself decided for the epoch (S1).
    pub fn check(
        settled: Settled<Verdict>,
        rosters: &Rosters,
        own: Option<Decide>,
    ) -> Result<Option<Self>, Offence> {
        let span = settled.span;
        let Some(roster) = rosters.vouching_for(&span.slots(), settled.generation) else {
            return Ok(None);
        };
        settled.check(Phase::Precommit, roster)?;
        let decide =
            settled.value.level_mm().map(|level_mm| Decide { epoch: span.first, level_mm });
        let is_own = decide.is_some() && decide == own && span.first == span.last;
        let is_decided = is_own || settled.value.is_decided(span, rosters)?;
        Ok(is_decided.then(|| Self::of_checked(settled, rosters)))
    }

    /// For what this node's own consensus has settled, or it has checked and saved before.
    pub(crate) fn of_checked(settled: Settled<Verdict>, rosters: &Rosters) -> Self {
        let Some(level_mm) = settled.value.level_mm() else { return Self::Missed(settled) };
        let reading =
            Reading::new(rosters.charter().reach, rosters.schedule(), settled.span.first, level_mm);
        Self::Permit(Permit { reading, settled })
    }
}

impl Permit {
    pub fn reading(&self) -> Reading {
        self.reading
    }

    pub fn settled(&self) -> &Settled<Verdict> {
        &self.settled
    }

    /// Whether it has the decides, and so convinces anybody.
    pub fn is_whole(&self) -> bool {
        matches!(self.settled.value, Verdict::Level { decides: Some(_), .. })
    }

    /// S1: enough for a station that decided this level itself.
    pub fn precommits(&self) -> Settled<Verdict> {
        let value = Verdict::Level { level_mm: self.reading.level_mm, decides: None };
        Settled { value, ..self.settled.clone() }
    }
}
