//! What one epoch proves of the river: its signed level, or else the bracket of its stations' reports.
//!
//! A flood may leave too few gauges to sign, and liars may then move a signed level. So only a bracket's low
//! end can raise a stage, and only its high end can lower one. A signed level takes the bracket's place
//! wherever both give the same stage, since every relay holds the same level and anybody can check it.
//!
//! A relay may hold a signed level and too few of its reports. Beyond the fault limits, liars can have moved
//! that level by the reach's tolerance, so it lowers a stage only from so far below. But it raises one as it
//! stands, since a relay can lack every report while nobody lies, and must not hide a flood then.

use std::ops::Deref;

use basin_api::wire::{OutcomeJson, Verdict};
use basin_archive::Archive;
use basin_reading::{Bracket, Epoch, Roster};
use serde::{Deserialize, Serialize};

use crate::Place;

/// A signed level whose bound is no wider than this is as good as a sound gauge. Dams have the same default.
pub const NARROW_MM: u32 = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Evidence {
    /// It lacks the relay's own additions, which may change, but for the datum. Beside a bracket of reports
    /// its verdict is `Unknown`.
    #[serde(flatten)]
    outcome: OutcomeJson,
    /// The low end and the high end.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bracket_mm: Option<[i32; 2]>,
}

impl Deref for Evidence {
    type Target = OutcomeJson;

    fn deref(&self) -> &OutcomeJson {
        &self.outcome
    }
}

impl From<OutcomeJson> for Evidence {
    fn from(outcome: OutcomeJson) -> Self {
        let outcome = OutcomeJson { bound_mm: None, datum: None, undecided: false, ..outcome };
        Self { outcome, bracket_mm: None }
    }
}

impl Evidence {
    /// `None` if the epoch has neither a level nor a bracket. It may read the disk.
    pub fn of(outcome: OutcomeJson, archive: &Archive, place: &Place) -> Option<Self> {
        Self::with(outcome, archive.bracket(outcome.epoch), archive, place)
    }

    /// Likewise, for a caller that has read the epoch's bracket.
    pub fn with(
        outcome: OutcomeJson,
        bracket: Option<Bracket>,
        archive: &Archive,
        place: &Place,
    ) -> Option<Self> {
        let level_mm = outcome.signed_reading().map(|it| it.reading.level_mm);
        let mut evidence = match bracket {
            Some(bracket) if level_mm.is_none_or(|it| !agrees(place, it, bracket)) => Self {
                bracket_mm: Some([bracket.low_mm(), bracket.high_mm()]),
                ..OutcomeJson { verdict: Verdict::Unknown, ..outcome }.into()
            },
            Some(_) => outcome.into(),
            None => {
                let level_mm = level_mm?;
                let range_mm = archive.roster_at(outcome.epoch).map(|it| doubt_mm(&it, level_mm));
                let bracket_mm = range_mm.filter(|it| !decides_alike(place, level_mm, *it));
                Self { bracket_mm, ..outcome.into() }
            }
        };
        evidence.outcome.datum = archive.datum_at(outcome.epoch);
        Some(evidence)
    }

    pub fn at(epoch: Epoch, archive: &Archive, place: &Place) -> Option<Self> {
        let (reach, schedule) = (archive.reach(), archive.schedule());
        Self::of(OutcomeJson::new(reach, schedule, epoch, archive.outcome(epoch)), archive, place)
    }

    /// The river has reached the first level, and is no higher than the second.
    pub fn range_mm(&self) -> Option<[i32; 2]> {
        self.bracket_mm.or_else(|| Some([self.signed_reading()?.reading.level_mm; 2]))
    }

    pub fn high_mm(&self) -> Option<i32> {
        self.range_mm().map(|[_, high_mm]| high_mm)
    }

    /// How many stages it raises, and how many it keeps standing.
    pub fn bearing(&self, place: &Place) -> Option<[usize; 2]> {
        self.range_mm().map(|[low_mm, high_mm]| [reached(place, low_mm), held(place, high_mm)])
    }

    /// Whether it is a signed level whose reports are lacking, and would matter.
    pub fn is_in_doubt(&self) -> bool {
        self.if_borne_out() != *self
    }

    /// What a relay goes by if its reports bear the signed level out.
    pub fn if_borne_out(self) -> Self {
        Self { bracket_mm: self.bracket_mm.filter(|_| self.signed_reading().is_none()), ..self }
    }

    pub fn signed(self) -> Option<OutcomeJson> {
        self.bracket_mm.is_none().then_some(self.outcome)
    }
}

/// What stands in for the bracket. Without a tolerance, nothing says how much higher the river may be.
fn doubt_mm(roster: &Roster, level_mm: i32) -> [i32; 2] {
    [level_mm, level_mm.saturating_add_unsigned(roster.settings.tolerance_mm.unwrap_or(u32::MAX))]
}

/// Whether the level leads to a stage that the bracket allows, whichever stage stood before.
fn agrees(place: &Place, level_mm: i32, bracket: Bracket) -> bool {
    let (low_mm, high_mm) = (bracket.low_mm(), bracket.high_mm());
    if bracket.bound_mm(level_mm) <= NARROW_MM {
        reached(place, low_mm) <= reached(place, level_mm)
            && reached(place, high_mm) <= held(place, level_mm)
    } else {
        decides_alike(place, level_mm, [low_mm, high_mm])
    }
}

fn decides_alike(place: &Place, level_mm: i32, [low_mm, high_mm]: [i32; 2]) -> bool {
    reached(place, low_mm) == reached(place, level_mm)
        && held(place, high_mm) == held(place, level_mm)
}

/// How many stages this level raises.
fn reached(place: &Place, level_mm: i32) -> usize {
    place.stages.partition_point(|it| it.level_mm <= level_mm)
}

/// How many stages it keeps standing.
fn held(place: &Place, level_mm: i32) -> usize {
    reached(place, level_mm.saturating_add_unsigned(place.hysteresis_mm))
}
