//! When a reading calls for an alert.
//!
//! An alert is raised by the first reading at a stage, since a signed reading needs no second
//! opinion. It ends only when the river is more than `hysteresis_mm` below that stage, so ripples
//! raise one alert and not hundreds.
//!
//! The log owns no clock or disk.

use std::collections::VecDeque;

use basin_archive::wire::OutcomeJson;
use basin_reading::Epoch;
use serde::{Deserialize, Serialize};

use crate::{Place, Stage};

const ALERTS_KEPT: usize = 16;

/// A change of stage.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Alert {
    /// The signed reading that caused it.
    pub reading: OutcomeJson,
    pub level_mm: i32,
    /// `None` is the all clear.
    pub stage: Option<Stage>,
    /// The alert that was in force, which this one replaces.
    pub replaces: Option<Replaced>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replaced {
    pub epoch: Epoch,
    pub time_ms: u64,
    pub stage: Stage,
}

impl Alert {
    pub fn stages(&self) -> impl Iterator<Item = &Stage> {
        self.stage.iter().chain(self.replaces.as_ref().map(|before| &before.stage))
    }

    /// `None` for the all clear.
    pub fn warning(&self) -> Option<Replaced> {
        let Self { reading, stage, .. } = self;
        Some(Replaced { epoch: reading.epoch, time_ms: reading.time_ms, stage: stage.clone()? })
    }

    pub fn is_a_repeat(&self) -> bool {
        self.stage.as_ref().map(|stage| stage.level_mm)
            == self.replaces.as_ref().map(|before| before.stage.level_mm)
    }

    /// After a change of the stages, a lower one may replace one that the river has not fallen below.
    pub fn is_rising(&self) -> bool {
        self.stage.as_ref().map(|stage| stage.level_mm.max(self.level_mm))
            >= self.replaces.as_ref().map(|before| before.stage.level_mm)
    }
}

/// The newest alerts of one reach, oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Log(VecDeque<Alert>);

impl Log {
    pub fn alerts(&self) -> impl Iterator<Item = &Alert> {
        self.0.iter()
    }

    /// Gives the new alert, if the outcome calls for one.
    pub fn observe(&mut self, place: &Place, reading: OutcomeJson) -> Option<&Alert> {
        let level_mm = reading.signed_reading()?.reading.level_mm;
        if self.0.back().is_some_and(|last| reading.epoch <= last.reading.epoch) {
            return None;
        }
        let replaces = self.in_force();
        let held_mm = replaces.as_ref().map(|before| before.stage.level_mm);
        let stage = next_stage(place, held_mm, level_mm).cloned();
        if stage.as_ref().map(|stage| stage.level_mm) == held_mm {
            return None;
        }
        self.push(Alert { reading, level_mm, stage, replaces })
    }

    /// Gives the warning in force again, under the name of this later reading.
    pub fn repeat(&mut self, reading: OutcomeJson, stage: Stage) -> Option<&Alert> {
        let (level_mm, before) = (reading.signed_reading()?.reading.level_mm, self.in_force()?);
        self.push(Alert { reading, level_mm, stage: Some(stage), replaces: Some(before) })
    }

    /// Takes only the newest alert of a copy that has gone on. Those between were never due, and
    /// could crowd out the one that ends the warning in force.
    pub fn skip_to(&mut self, later: &Self) {
        let replaces = self.in_force();
        if let Some(newest) = later.0.back().filter(|it| Some(*it) != self.0.back())
            && (newest.stage.is_some() || replaces.is_some())
        {
            self.push(Alert { replaces, ..newest.clone() });
        }
    }

    fn push(&mut self, alert: Alert) -> Option<&Alert> {
        if self.0.len() >= ALERTS_KEPT {
            self.0.pop_front();
        }
        self.0.push_back(alert);
        self.0.back()
    }

    /// Whether the alert is older than those that it has room for.
    pub fn has_dropped(&self, alert: &Alert) -> bool {
        self.0.len() >= ALERTS_KEPT && alert.reading.epoch < self.0[0].reading.epoch
    }

    /// The first epoch after its newest all clear, and after any alert that it has had no room for.
    pub fn flood_known_from(&self) -> Epoch {
        let all_clear = self.0.iter().rfind(|it| it.stage.is_none());
        let oldest = self.0.front().filter(|_| self.0.len() >= ALERTS_KEPT);
        all_clear.or(oldest).map_or(0, |it| it.reading.epoch.saturating_add(1))
    }

    pub fn keep_only_the_warning_in_force(&mut self) {
        self.0 = self.0.pop_back().filter(|it| it.stage.is_some()).into_iter().collect();
    }

    /// The newest alert stays, since it says what is in force.
    pub fn forget(&mut self, is_unwanted: impl Fn(&Alert) -> bool) {
        let newest = self.0.pop_back();
        self.0.retain(|it| !is_unwanted(it));
        self.0.extend(newest);
    }

    pub fn in_force(&self) -> Option<Replaced> {
        self.0.back()?.warning()
    }
}

/// Whether, after some past, this reading raises a warning that the later level leaves in force.
pub fn may_warn_beyond(place: &Place, reading: OutcomeJson, later_mm: i32) -> bool {
    let Some(signed) = reading.signed_reading() else { return false };
    let after = |held_mm, level_mm| next_stage(place, held_mm, level_mm).map(|it| it.level_mm);
    place.stages.iter().map(|it| Some(it.level_mm)).chain([None]).any(|held_mm| {
        let raised_mm = after(held_mm, signed.reading.level_mm);
        raised_mm.is_some() && raised_mm != held_mm && after(raised_mm, later_mm) == raised_mm
    })
}

/// Whether no warning is in force after this reading, whatever the past.
pub fn ends_any_warning(place: &Place, reading: OutcomeJson) -> bool {
    let is_calm = |level_mm| next_stage(place, Some(i32::MAX), level_mm).is_none();
    reading.signed_reading().is_some_and(|it| is_calm(it.reading.level_mm))
}

/// Only a stage that the river has already reached gets the benefit of the hysteresis.
fn next_stage(place: &Place, held_mm: Option<i32>, level_mm: i32) -> Option<&Stage> {
    place.stages.iter().rfind(|stage| {
        let reached = Some(stage.level_mm) <= held_mm;
        let leeway_mm = if reached { place.hysteresis_mm } else { 0 };
        level_mm.saturating_add_unsigned(leeway_mm) >= stage.level_mm
    })
}

#[cfg(test)]
mod tests {
    use basin_reading::{Outcome, ReachId, Schedule, Signature};

    use super::*;
    use crate::config::tests::example_place;

    fn outcome(epoch: Epoch, level_mm: i32) -> OutcomeJson {
        let signed = Outcome::Signed { level_mm, signature: Signature::from_bytes(&[0; 64]) };
        OutcomeJson::new(ReachId(7), Schedule { period_ms: 5000, phase_ms: 0 }, epoch, Some(signed))
    }

    fn log_of(levels_mm: &[i32]) -> Log {
        let mut log = Log::default();
        for (&level_mm, epoch) in levels_mm.iter().zip(0..) {
            log.observe(&example_place(), outcome(epoch, level_mm));
        }
        log
    }

    /// The level that caused each alert, and its stage's.
    fn alerts_of(levels_mm: &[i32]) -> Vec<(i32, Option<i32>)> {
        let brief = |alert: &Alert| (alert.level_mm, alert.stage.as_ref().map(|s| s.level_mm));
        log_of(levels_mm).alerts().map(brief).collect()
    }

    #[test]
    fn ripples_about_a_stage_raise_one_alert() {
        let alerts = alerts_of(&[2950, 2999, 3000, 2950, 3050, 2900, 3000, 2899, 2999]);
        assert_eq!(alerts, [(3000, Some(3000)), (2899, None)]);
    }

    #[test]
    fn a_flood_may_skip_stages_both_ways() {
        let alerts = alerts_of(&[1000, 6500, 5900, 3950, 5950, 1000]);
        assert_eq!(alerts, [(6500, Some(6000)), (3950, Some(4000)), (1000, None)]);
    }

    #[test]
    fn an_alert_replaces_only_one_that_is_in_force() {
        let log = log_of(&[3000, 4000, 3000, 0, 3000]);
        let links = log.alerts().map(|a| (a.replaces.as_ref().map(|r| r.epoch), a.is_rising()));
        let expected =
            [(None, true), (Some(0), true), (Some(1), false), (Some(2), false), (None, true)];
        assert_eq!(links.collect::<Vec<_>>(), expected);
    }

    #[test]
    fn an_old_reading_cannot_end_an_alert() {
        let mut log = log_of(&[0, 0, 4000]);
        assert_eq!(log.observe(&example_place(), outcome(1, 0)), None);
    }

    #[test]
    fn only_the_newest_alerts_are_kept() {
        let log = log_of(&[3000, 0].repeat(ALERTS_KEPT));
        assert_eq!(log.alerts().count(), ALERTS_KEPT);
        assert_eq!(log.alerts().next().unwrap().reading.epoch, ALERTS_KEPT as u64);
    }
}
