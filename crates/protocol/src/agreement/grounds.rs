//! The reports behind a level, in the short form that a proposal carries (A5).

use basin_reading::{Epoch, Signature};
use basin_threshold::{Claim, HalfAggregate, KeyPoints};
use serde::{Deserialize, Serialize};

use super::{Instance, Measured, Report, authors_of};
use crate::offence::{Offence, require};
use crate::roster::KnownRoster;
use crate::seats::{Seat, Seats};
use crate::statement::Statement;

/// One report of each of several authors, as they travel: not yet checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grounds {
    authors: Seats,
    /// In seat order, each level less the one before. That is one byte as a rule.
    steps_mm: Vec<i32>,
    signatures: GroundsSignatures,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum GroundsSignatures {
    Aggregate(HalfAggregate),
    /// As data format 7 saved them. A decoder cannot aggregate, since it lacks the roster.
    Each(Vec<Signature>),
}

impl Grounds {
    /// From one report of each author, in seat order. No other list passes [`Self::check`].
    pub fn new(roster: &KnownRoster, epoch: Epoch, list: &[(Seat, Report)]) -> Self {
        let plain = Self::unaggregated(list);
        let Ok(claims) = plain.claims(roster, epoch) else { return plain };
        Self { signatures: GroundsSignatures::Aggregate(plain.aggregate(&claims)), ..plain }
    }

    /// The same for a list of data format 7.
    pub fn unaggregated(list: &[(Seat, Report)]) -> Self {
        let steps_mm = list.iter().scan(0, |last_mm, (_, it)| {
            Some(it.level_mm.wrapping_sub(std::mem::replace(last_mm, it.level_mm)))
        });
        let signatures = GroundsSignatures::Each(list.iter().map(|(_, it)| it.signature).collect());
        Self { authors: authors_of(list), steps_mm: steps_mm.collect(), signatures }
    }

    pub fn authors(&self) -> Seats {
        self.authors
    }

    /// What each author is said to have reported.
    pub fn levels_mm(&self) -> impl Iterator<Item = (Seat, i32)> {
        self.authors.iter().zip(self.steps_mm.iter().scan(0i32, |level_mm, step_mm| {
            *level_mm = level_mm.wrapping_add(*step_mm);
            Some(*level_mm)
        }))
    }

    /// Checks that the level is sound for these reports, and that their authors have signed them.
    pub fn check(
        &self,
        instance: &Instance,
        level_mm: i32,
        keys: &mut KeyPoints,
    ) -> Result<(), Offence> {
        let sound = instance.sound_among(self.levels_mm().map(|(_, it)| it));
        require(sound.is_some_and(|it| it.contains(level_mm)), Offence::Unsound)?;
        self.check_signatures(instance, keys)
    }

    pub fn check_signatures(
        &self,
        instance: &Instance,
        keys: &mut KeyPoints,
    ) -> Result<(), Offence> {
        let claims = self.claims(&instance.roster, instance.epoch)?;
        require(self.aggregate(&claims).proves(&claims, keys), Offence::Forged)
    }

    fn claims(&self, roster: &KnownRoster, epoch: Epoch) -> Result<Vec<Claim>, Offence> {
        require(self.steps_mm.len() == self.authors.len(), Offence::Malformed)?;
        let claim = |(seat, level_mm)| {
            let key = roster.station_key(seat).ok_or(Offence::Signers)?.0;
            let measured = Measured { epoch, level_mm, scale: roster.annex.scale };
            Ok(Claim { key, message: measured.bytes(roster.charter_scope) })
        };
        self.levels_mm().map(claim).collect()
    }

    fn aggregate(&self, claims: &[Claim]) -> HalfAggregate {
        match &self.signatures {
            GroundsSignatures::Aggregate(it) => it.clone(),
            GroundsSignatures::Each(all) => {
                HalfAggregate::new(claims, all.iter().map(Signature::to_bytes))
            }
        }
    }
}
