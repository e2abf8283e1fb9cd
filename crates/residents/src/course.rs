//! Which flood stage a river is at. The feed, the notices and both pages go by this one rule, and
//! `web/static/course.js` repeats it for the browser.
//!
//! A reading here is an epoch's [`Evidence`]. The first that proves the river at a stage raises it. The stage
//! ends only when the river is proved more than `hysteresis_mm` below it, so ripples change nothing.
//! With `all_clear_after_s`, a reading that would end the last stage changes nothing until the river has been
//! that low for so long. The browser takes the relay's word for that wait.

use std::ops::Range;

use basin_reading::Epoch;
use serde::{Deserialize, Serialize};

use crate::evidence::Evidence;
use crate::{Place, Stage};

/// The few readings that decide the stage, whatever came between them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Course {
    /// The last reading that raised the stage.
    rose: Option<Evidence>,
    /// The last reading that lowered it, or else the first that left it alone. That one shows a
    /// browser which remembers an earlier flood that the flood is over.
    fell: Option<Evidence>,
    /// Only where the all clear waits: the last reading that held a stage, and the first calm one after it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    held_by: Option<Evidence>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub calm_from: Option<Evidence>,
    pub latest: Option<Evidence>,
}

impl Course {
    pub fn stage<'a>(&self, place: &'a Place) -> Option<&'a Stage> {
        let mut readings = [self.rose, self.fell, self.held_by, self.latest];
        readings.sort_by_key(|it| it.map(|it| it.time_ms));
        readings.into_iter().flatten().fold(None, |held, it| self.stage_after(place, held, it))
    }

    fn stage_after<'a>(
        &self,
        place: &'a Place,
        held: Option<&'a Stage>,
        reading: Evidence,
    ) -> Option<&'a Stage> {
        let calm_ms = self.calm_from.map_or(0, |it| reading.time_ms.saturating_sub(it.time_ms));
        next_stage(place, held, reading).or(held.filter(|_| calm_ms < place.all_clear_after_ms()))
    }

    /// The reading that gave the all clear.
    pub fn cleared_by(&self, place: &Place) -> Option<Evidence> {
        let has_risen = |fell: &Evidence| self.rose.is_some_and(|it| it.time_ms < fell.time_ms);
        self.fell
            .filter(|it| (self.calm_from.is_some() || has_risen(it)) && self.stage(place).is_none())
    }

    /// Takes a reading that is newer than all before it. Returns whether the stage changed.
    pub fn observe(&mut self, place: &Place, reading: Evidence) -> bool {
        let held = self.stage(place);
        let (before, after) = (height(held), height(self.stage_after(place, held, reading)));
        let is_waiting = after.is_some() && next_stage(place, held, reading).is_none();
        if is_waiting {
            self.calm_from.get_or_insert(reading);
        } else if after.is_some() && place.all_clear_after_s > 0 {
            (self.held_by, self.calm_from) = (Some(reading), None);
        }
        if after > before {
            self.rose = Some(reading);
        } else if after < before || (self.fell.is_none() && !is_waiting) {
            self.fell = Some(reading);
        }
        self.latest = Some(reading);
        after != before
    }

    /// Adds readings of any age. They are ordered by time, since a reach that is commissioned anew
    /// may number its epochs otherwise.
    pub fn with(self, place: &Place, more: impl IntoIterator<Item = Evidence>) -> Self {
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
        let keep = |it: Option<Evidence>| it.filter(|it| epochs.contains(&it.epoch));
        let [rose, fell, held_by, calm_from, latest] =
            [self.rose, self.fell, self.held_by, self.calm_from, self.latest].map(keep);
        Self { rose, fell, held_by, calm_from, latest }
    }

    pub fn turns(&self) -> impl Iterator<Item = Evidence> + use<> {
        self.rose.into_iter().chain(self.fell)
    }

    pub fn readings(&self) -> impl Iterator<Item = Evidence> + use<> {
        self.turns().chain(self.held_by).chain(self.calm_from).chain(self.latest)
    }
}

/// Orders stages. No stage is lower than any.
pub fn height(stage: Option<&Stage>) -> Option<i32> {
    stage.map(|it| it.level_mm)
}

/// Whether the river is at some stage after this reading, whatever came before.
pub fn is_flood(place: &Place, reading: Evidence) -> bool {
    next_stage(place, None, reading).is_some()
}

/// Whether this reading holds no stage, whatever came before.
pub fn is_calm(place: &Place, reading: Evidence) -> bool {
    next_stage(place, place.stages.last(), reading).is_none()
}

/// Whether this reading keeps that stage standing.
pub fn is_still_at(stage: &Stage, hysteresis_mm: u32, reading: Evidence) -> bool {
    reading.high_mm() >= Some(stage.level_mm.saturating_sub_unsigned(hysteresis_mm))
}

/// Only a stage that the river has already reached gets the benefit of the hysteresis.
pub fn next_stage<'a>(
    place: &'a Place,
    held: Option<&'a Stage>,
    reading: Evidence,
) -> Option<&'a Stage> {
    let Some([low_mm, high_mm]) = reading.range_mm() else { return held };
    let holding_mm = high_mm.saturating_add_unsigned(place.hysteresis_mm);
    place.stages.iter().rfind(|stage| {
        stage.level_mm <= if Some(stage.level_mm) <= height(held) { holding_mm } else { low_mm }
    })
}
