//! From which level the public settings of each time would have warned.
//!
//! New settings raise no alert for the past. But a relay may be down during a flood, and have its settings edited
//! before it starts. That flood is still due if the former settings would have warned of it too.

use std::ops::Range;

use basin_reading::Datum;
use serde::{Deserialize, Serialize};

use super::message::{Alert, Settings};
use crate::AlertStatus;
use crate::course::height;

/// It bounds the saved state. Settings with the same lowest stage count as one.
const MOST_KEPT: usize = 16;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Thresholds {
    /// An exercise's levels, or another datum's, say nothing of today's alerts.
    basis: Option<(AlertStatus, Option<Datum>)>,
    /// Oldest first: a time, and the lowest stage from then on.
    lowest_mm: Vec<(u64, Option<i32>)>,
    /// What came before has been told by former settings.
    untold_ms: u64,
    /// The levels of the present stages.
    #[serde(default)]
    levels_mm: Vec<i32>,
    #[serde(default)]
    standing: Option<Standing>,
    /// The first of them came with the datum, and so holds from the datum's first reading.
    #[serde(default)]
    came_with_the_datum: bool,
    /// Those of the datums before, oldest first.
    #[serde(default)]
    earlier: Vec<Thresholds>,
}

/// The warning that stood at the last edit. The former settings had nothing to add while the river kept to its stage.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Standing {
    held_mm: Range<i32>,
    until_ms: u64,
}

impl Thresholds {
    /// These settings hold from `since_ms`. If they are new, `last` is the last message of the former ones.
    pub fn configure(
        &mut self,
        settings: &Settings,
        since_ms: u64,
        are_new: bool,
        last: Option<&Alert>,
    ) {
        let basis = Some((settings.issuer.status, settings.place.datum.clone()));
        if self.basis != basis {
            let mut old = std::mem::replace(self, Self { basis, ..Self::default() });
            self.earlier = std::mem::take(&mut old.earlier);
            if old.basis.as_ref().is_some_and(|(_, datum)| *datum != settings.place.datum) {
                if let Some((from_ms, _)) = old.lowest_mm.first_mut()
                    && old.came_with_the_datum
                {
                    *from_ms = 0;
                }
                self.came_with_the_datum = true;
                self.earlier.push(old);
                self.earlier.drain(..self.earlier.len().saturating_sub(MOST_KEPT));
            }
        }
        let untold_ms = last.map_or(0, |it| it.reading.time_ms.saturating_add(1));
        if are_new && untold_ms != self.untold_ms {
            self.untold_ms = untold_ms;
            self.standing = last.filter(|_| !self.levels_mm.is_empty()).and_then(|warning| {
                let told_mm = warning.stage.as_ref()?.level_mm;
                let next_mm = self.levels_mm.iter().copied().filter(|it| *it > told_mm).min();
                let low_mm = told_mm.saturating_sub_unsigned(warning.hysteresis_mm);
                Some(Standing { held_mm: low_mm..next_mm.unwrap_or(i32::MAX), until_ms: since_ms })
            });
        }
        self.levels_mm = settings.place.stages.iter().map(|it| it.level_mm).collect();
        // A clock that was ahead may have dated some.
        self.lowest_mm.retain(|it| it.0 <= since_ms);
        let lowest_mm = self.levels_mm.iter().copied().min();
        if self.lowest_mm.last().is_none_or(|it| it.1 != lowest_mm) {
            self.lowest_mm.push((since_ms, lowest_mm));
        }
        self.lowest_mm.drain(..self.lowest_mm.len().saturating_sub(MOST_KEPT));
    }

    /// The same for a warning on an earlier datum. If the relay never ran on that one, its present stages decide.
    pub fn were_passed_on(&self, datum: &Option<Datum>, alert: &Alert) -> bool {
        let is_on_it = |it: &&Self| it.basis.as_ref().is_some_and(|(_, own)| own == datum);
        let mut known = self.earlier.iter().filter(is_on_it).peekable();
        known.peek().is_none() || known.any(|it| it.were_passed_by(alert))
    }

    /// Whether this is an untold warning, at a level at which the settings of its time would have warned.
    pub fn were_passed_by(&self, alert: &Alert) -> bool {
        let time_ms = alert.reading.time_ms;
        let then_mm = self.lowest_mm.iter().rfind(|it| it.0 <= time_ms).and_then(|it| it.1);
        let proved_mm = alert.reading.range_mm().map(|[low_mm, _]| low_mm);
        let level_mm = height(alert.stage.as_ref()).max(proved_mm);
        let covers = |it: &Standing| {
            time_ms < it.until_ms && level_mm.is_some_and(|mm| it.held_mm.contains(&mm))
        };
        alert.is_warning()
            && (alert.begins_a_flood || !self.standing.as_ref().is_some_and(covers))
            && time_ms >= self.untold_ms
            && then_mm.is_some()
            && then_mm <= level_mm
    }
}
