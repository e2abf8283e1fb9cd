//! What a reach thinks of its gauges. It is signed as part of a [`Page`](crate::Page).

use alloc::string::String;
use alloc::vec::Vec;
use core::fmt;

use serde::{Deserialize, Serialize};

use crate::NodeKey;

/// How one gauge has done. In every field more is worse, and the default is spotless.
#[derive(Clone, Copy, Debug, Default, Eq, Serialize, Deserialize)]
#[serde(from = "Encoded", into = "Encoded")]
pub struct Score {
    /// How far it is from the other gauges, beyond what a passing wave explains.
    pub off_mm: u16,
    /// The share of the signed epochs in which it did not report.
    pub unheard_percent: u8,
    /// It hardly moved, which is no fault unless it is also off.
    pub flat: bool,
    /// Its station has signed two levels for one epoch.
    pub equivocated: bool,
    /// The reports do not show that it is sound. Beside a fault this means nothing, and is not encoded.
    pub unjudged: bool,
}

/// A score's bytes, which stored pages and the digests of the witnesses' records depend on.
#[derive(PartialEq, Serialize, Deserialize)]
struct Encoded {
    off_mm: u16,
    unheard_percent: u8,
    flat: bool,
    standing: Standing,
}

#[derive(PartialEq, Serialize, Deserialize)]
enum Standing {
    Judged,
    Equivocated,
    NotJudged,
}

impl From<Score> for Encoded {
    fn from(score @ Score { off_mm, unheard_percent, flat, unjudged, .. }: Score) -> Self {
        let standing = match score.fault() {
            Some(Fault::Equivocating) => Standing::Equivocated,
            None if unjudged => Standing::NotJudged,
            _ => Standing::Judged,
        };
        Self { off_mm, unheard_percent, flat, standing }
    }
}

impl From<Encoded> for Score {
    fn from(Encoded { off_mm, unheard_percent, flat, standing }: Encoded) -> Self {
        let equivocated = standing == Standing::Equivocated;
        Self {
            off_mm,
            unheard_percent,
            flat,
            equivocated,
            unjudged: standing == Standing::NotJudged,
        }
    }
}

impl PartialEq for Score {
    fn eq(&self, other: &Self) -> bool {
        Encoded::from(*self) == Encoded::from(*other)
    }
}

/// Why a station should be swapped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Equivocating,
    Silent,
    Stuck,
    Drifting,
}

impl Score {
    /// Sound gauges of one reach differ by no more than this in still water.
    pub const MAX_OFF_MM: u16 = 100;
    pub const MAX_UNHEARD_PERCENT: u8 = 50;
    /// That of a gauge of which nothing is known yet.
    pub const UNJUDGED: Self =
        Self { off_mm: 0, unheard_percent: 0, flat: false, equivocated: false, unjudged: true };

    /// The gravest fault, if there is any.
    pub fn fault(self) -> Option<Fault> {
        if self.equivocated {
            Some(Fault::Equivocating)
        } else if self.unheard_percent > Self::MAX_UNHEARD_PERCENT {
            Some(Fault::Silent)
        } else if self.off_mm > Self::MAX_OFF_MM {
            Some(if self.flat { Fault::Stuck } else { Fault::Drifting })
        } else {
            None
        }
    }

    /// The fault in one word, or else `sound` or `not judged`.
    pub fn verdict(self) -> &'static str {
        match self.fault() {
            None if self.unjudged => "not judged",
            None => "sound",
            Some(Fault::Equivocating) => "equivocating",
            Some(Fault::Silent) => "silent",
            Some(Fault::Stuck) => "stuck",
            Some(Fault::Drifting) => "drifting",
        }
    }
}

/// One station's line. It goes by the key, so a newcomer does not inherit its seat's record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grade {
    pub name: String,
    pub key: NodeKey,
    pub score: Score,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scorecard {
    /// How many stations gave scores. With fewer than a quorum, the earlier scores stand.
    pub opinions: u8,
    /// The stations of the newest roster, in its order.
    pub stations: Vec<Grade>,
}

impl Scorecard {
    /// A station that is not listed has joined since.
    pub fn score_of(&self, key: &NodeKey) -> Score {
        let grade = self.stations.iter().find(|grade| grade.key == *key);
        grade.map_or(Score::UNJUDGED, |grade| grade.score)
    }

    /// The stations to swap.
    pub fn flagged(&self) -> impl Iterator<Item = &Grade> {
        self.stations.iter().filter(|grade| grade.score.fault().is_some())
    }
}

/// Its lines of a page's text.
impl fmt::Display for Scorecard {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "opinions {}", self.opinions)?;
        for Grade { name, key, score } in &self.stations {
            let Score { off_mm, unheard_percent, flat, equivocated, .. } = score;
            write!(f, "station {name} {key} {} off_mm {off_mm}", score.verdict())?;
            writeln!(
                f,
                " unheard_percent {unheard_percent} flat {flat} equivocated {equivocated}"
            )?;
        }
        Ok(())
    }
}
