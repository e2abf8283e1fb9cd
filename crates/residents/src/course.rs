//! Which flood stage a river is at. The feed and both pages go by this one rule, and
//! `web/static/course.js` repeats it for the browser.
//!
//! The first reading at a stage raises it, since a signed reading needs no second opinion. The stage
//! ends only when the river is more than `hysteresis_mm` below it, so ripples change nothing.

use std::ops::Range;

use basin_archive::wire::OutcomeJson;
use basin_reading::Epoch;
use serde::{Deserialize, Serialize};

use crate::{Place, Stage};

/// The three signed readings that decide the stage, whatever came between them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Course {
    /// The last reading that raised the stage.
    rose: Option<OutcomeJson>,
    /// The last reading that lowered it, or else the first that left it alone. That one shows a
    /// browser which remembers an earlier flood that the flood is over.
    fell: Option<OutcomeJson>,
    pub latest: Option<OutcomeJson>,
}

impl Course {
    pub fn stage<'a>(&self, place: &'a Place) -> Option<&'a Stage> {
        let mut readings = [self.rose, self.fell, self.latest];
        readings.sort_by_key(|it| it.map(|it| it.time_ms));
        readings.into_iter().flatten().fold(None, |held, it| next_stage(place, held, it))
    }

    /// Takes a reading that is newer than all before it. Returns whether the stage changed.
    pub fn observe(&mut self, place: &Place, reading: OutcomeJson) -> bool {
        let held = self.stage(place);
        let (before, after) = (height(held), height(next_stage(place, held, reading)));
        if after > before {
            self.rose = Some(reading);
        } else if after < before || self.fell.is_none() {
            self.fell = Some(reading);
        }
        self.latest = Some(reading);
        after != before
    }

    /// Adds readings of any age. They are ordered by time, since a reach that is commissioned anew
    /// may number its epochs otherwise.
    pub fn with(self, place: &Place, more: impl IntoIterator<Item = OutcomeJson>) -> Self {
        let mut readings = Vec::from_iter(self.readings().chain(more));
        readings.sort_by_key(|it| it.time_ms);
        let mut course = Self::default();
        for reading in readings {
            course.observe(place, reading);
        }
        course
    }

    /// Without the readings of other epochs.
    pub fn within(self, epochs: &Range<Epoch>) -> Self {
        let keep = |it: Option<OutcomeJson>| it.filter(|it| epochs.contains(&it.epoch));
        Self { rose: keep(self.rose), fell: keep(self.fell), latest: keep(self.latest) }
    }

    pub fn turns(&self) -> impl Iterator<Item = OutcomeJson> + use<> {
        self.rose.into_iter().chain(self.fell)
    }

    pub fn readings(&self) -> impl Iterator<Item = OutcomeJson> + use<> {
        self.turns().chain(self.latest)
    }
}

/// Orders stages. No stage is lower than any.
pub fn height(stage: Option<&Stage>) -> Option<i32> {
    stage.map(|it| it.level_mm)
}

pub fn level_mm(reading: OutcomeJson) -> Option<i32> {
    Some(reading.signed_reading()?.reading.level_mm)
}

/// Whether the river is at no stage after this reading, whatever came before.
pub fn is_calm(place: &Place, reading: OutcomeJson) -> bool {
    next_stage(place, place.stages.last(), reading).is_none()
}

/// Only a stage that the river has already reached gets the benefit of the hysteresis.
fn next_stage<'a>(
    place: &'a Place,
    held: Option<&'a Stage>,
    reading: OutcomeJson,
) -> Option<&'a Stage> {
    let Some(level_mm) = level_mm(reading) else { return held };
    place.stages.iter().rfind(|stage| {
        let leeway_mm = if Some(stage.level_mm) <= height(held) { place.hysteresis_mm } else { 0 };
        level_mm.saturating_add_unsigned(leeway_mm) >= stage.level_mm
    })
}
