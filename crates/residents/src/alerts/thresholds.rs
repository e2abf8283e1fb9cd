//! From which level the public settings of each time would have warned.
//!
//! New settings raise no alert for the past. But a relay may be down during a flood, and have its settings edited
//! before it starts. That flood is still due if the former settings would have warned of it too.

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
}

impl Thresholds {
    /// These settings hold from `since_ms`. If they are new, the former ones have told nothing from `untold_ms` on.
    pub fn configure(&mut self, settings: &Settings, since_ms: u64, untold_ms: Option<u64>) {
        let basis = Some((settings.issuer.status, settings.place.datum.clone()));
        if self.basis != basis {
            *self = Self { basis, ..Self::default() };
        }
        self.untold_ms = untold_ms.unwrap_or(self.untold_ms);
        // A clock that was ahead may have dated some.
        self.lowest_mm.retain(|it| it.0 <= since_ms);
        let lowest_mm = settings.place.stages.iter().map(|it| it.level_mm).min();
        if self.lowest_mm.last().is_none_or(|it| it.1 != lowest_mm) {
            self.lowest_mm.push((since_ms, lowest_mm));
        }
        self.lowest_mm.drain(..self.lowest_mm.len().saturating_sub(MOST_KEPT));
    }

    /// Whether this is an untold warning, at a level at which the settings of its time would have warned.
    pub fn were_passed_by(&self, alert: &Alert) -> bool {
        let time_ms = alert.reading.time_ms;
        let then_mm = self.lowest_mm.iter().rfind(|it| it.0 <= time_ms).and_then(|it| it.1);
        let proved_mm = alert.reading.range_mm().map(|[low_mm, _]| low_mm);
        alert.is_warning()
            && time_ms >= self.untold_ms
            && then_mm.is_some()
            && then_mm <= height(alert.stage.as_ref()).max(proved_mm)
    }
}
