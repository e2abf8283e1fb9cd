//! What one epoch proves of the river: its signed level, or else the bracket of its stations' reports.
//!
//! A flood may leave too few gauges to sign, and liars may then move a signed level. So only a bracket's low
//! end can raise a stage, and only its high end can lower one. A signed level takes the bracket's place
//! wherever both give the same stage, since every relay holds the same level and anybody can check it.

use std::ops::Deref;

use basin_api::wire::{OutcomeJson, Verdict};
use basin_archive::Archive;
use basin_reading::{Bracket, Epoch};
use serde::{Deserialize, Serialize};

use crate::Place;

/// A signed level whose bound is no wider than this is as good as a sound gauge. Dams have the same default.
pub const NARROW_MM: u32 = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Evidence {
    /// It lacks the relay's own additions, which may change, but for the datum. Beside a bracket its verdict is `Unknown`.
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
        let level_mm = outcome.signed_reading().map(|it| it.reading.level_mm);
        let mut evidence = match archive.bracket(outcome.epoch) {
            Some(bracket) if level_mm.is_none_or(|it| !agrees(place, it, bracket)) => Self {
                bracket_mm: Some([bracket.low_mm(), bracket.high_mm()]),
                ..OutcomeJson { verdict: Verdict::Unknown, ..outcome }.into()
            },
            _ => level_mm.map(|_| outcome.into())?,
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

    pub fn signed(self) -> Option<OutcomeJson> {
        self.bracket_mm.is_none().then_some(self.outcome)
    }
}

/// Whether the level leads to a stage that the bracket allows, whichever stage stood before.
fn agrees(place: &Place, level_mm: i32, bracket: Bracket) -> bool {
    let reached = |mm: i32| place.stages.partition_point(|it| it.level_mm <= mm);
    let held = |mm: i32| reached(mm.saturating_add_unsigned(place.hysteresis_mm));
    let (low_mm, high_mm) = (bracket.low_mm(), bracket.high_mm());
    if bracket.bound_mm(level_mm) <= NARROW_MM {
        reached(low_mm) <= reached(level_mm) && reached(high_mm) <= held(level_mm)
    } else {
        reached(low_mm) == reached(level_mm) && held(high_mm) == held(level_mm)
    }
}
