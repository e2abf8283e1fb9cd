//! The warnings that the agency has had by former settings, or on a former datum, and that the feed never gave.
//!
//! The feed ends only its own warnings. So these are followed here, by the feed's rule for new settings: one stands
//! until a message as severe replaces it, the river falls below its stage, or it runs out (N42).

use basin_reading::Epoch;
use serde::{Deserialize, Serialize};

use crate::AlertStatus::Actual;
use crate::alerts::{Alert, Change, EXPIRE_MS, Given, Settings};
use crate::course::is_calm;
use crate::evidence::Evidence;

/// What the feed goes by now.
#[derive(Clone, Copy)]
pub struct Present<'a> {
    pub settings: &'a Settings,
    pub given: &'a Given,
    /// The newest reading, if it is on the datum of the settings.
    pub latest: Option<Evidence>,
    /// The readings before this epoch are on another datum.
    pub datum_from: Epoch,
    pub now_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Warning {
    alert: Alert,
    /// When its settings or its datum gave way to others.
    until_ms: u64,
}

impl Warning {
    fn stands(&self, Present { settings, latest, datum_from, now_ms, .. }: Present) -> bool {
        now_ms < self.until_ms.saturating_add(EXPIRE_MS)
            && !latest.is_some_and(|it| self.alert.is_over_at(it, &settings.place, datum_from))
    }

    fn is_replaced_by(&self, other: &Alert, present: Present) -> bool {
        let severity = |it: &Alert| it.stage.as_ref().map(|stage| stage.severity);
        let (own, theirs) = (self.alert.heading(), other.heading());
        theirs.sent_ms > own.sent_ms
            && [Actual, own.status].contains(&theirs.status)
            && (severity(other) >= severity(&self.alert) || !self.stands(present))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FormerWarnings {
    warnings: Vec<Warning>,
    /// The time of the first reading since which none of them stands, nor any present stage.
    calm_from_ms: Option<u64>,
}

impl FormerWarnings {
    pub fn add(&mut self, change: &Change) {
        let (alert, until_ms) = (change.alert.clone().into_owned(), change.until_ms);
        self.warnings.push(Warning { alert, until_ms });
    }

    /// The agency has been told of this message.
    pub fn note(&mut self, told: &Alert, present: Present) {
        self.warnings.retain(|it| !it.is_replaced_by(told, present));
    }

    /// Those that no lesser message supersedes.
    pub fn standing<'a>(&'a self, present: Present<'a>) -> impl Iterator<Item = &'a Alert> {
        self.warnings.iter().filter(move |it| it.stands(present)).map(|it| &it.alert)
    }

    /// Ends them once the river is calm, unless the feed has a warning and so will give an all clear itself.
    pub fn all_clear(&mut self, present: Present) -> Option<Alert> {
        let Present { settings, given, latest, .. } = present;
        // A test ends no real warning, and is no ground for a real all clear.
        let status = settings.issuer.status;
        self.warnings.retain(|it| [Actual, status].contains(&it.alert.heading().status));
        let own = || self.warnings.iter().filter(|it| it.alert.heading().status == status);
        let is_over = |reading: &Evidence| {
            // The all clear is dated by its reading, which may be old.
            let present = Present { now_ms: present.now_ms.min(reading.time_ms), ..present };
            own().next().is_some()
                && own().all(|it| it.until_ms <= reading.time_ms && !it.stands(present))
                && is_calm(&settings.place, *reading)
                && !given.alerts.back().is_some_and(Alert::is_warning)
        };
        let calm = latest.filter(is_over);
        self.calm_from_ms = calm.map(|it| self.calm_from_ms.unwrap_or(it.time_ms));
        let due_ms = self.calm_from_ms? + settings.place.all_clear_after_ms();
        let reading = calm.filter(|it| it.time_ms >= due_ms)?;
        let ended = self.warnings.extract_if(.., |it| it.alert.heading().status == status);
        let references = ended.map(|it| it.alert.document.heading).collect();
        Some(settings.write(reading.time_ms.into(), reading, [None, None], references))
    }
}
