//! The common alerts: those that follow from the settings and from every reading of a flood.
//!
//! Relays that are set alike derive the same ones, but for the signatures, whenever they were up. So a consumer
//! can drop the copies, and one relay can end another's warning. Nothing here is saved.

use std::collections::{BTreeSet, VecDeque};
use std::ops::RangeInclusive;

use basin_archive::Archive;
use basin_archive::wire::{OutcomeJson, Verdict};
use basin_reading::Epoch;

use super::given::ALERTS_KEPT;
use super::message::{Alert, Heading, RENEW_MS, Settings};
use crate::course::{Course, is_calm};

/// A flood's start is sought so far back: two weeks at the usual period.
const LOOK_BACK_EPOCHS: u64 = 14 * 17_280;
const EPOCHS_A_READ: u64 = 1000;
/// It bounds the memory, and holds the renewals of those two weeks.
const MOST_ALERTS: usize = 1024;

#[derive(Default)]
pub struct Common {
    pub course: Course,
    /// Oldest first.
    pub alerts: VecDeque<Alert>,
    /// No epoch is lacking since the river was last calm. Otherwise no alert can be derived.
    pub is_whole: bool,
    /// The time of the newest epoch that is lacking.
    pub gap_ms: Option<u64>,
    /// The first epoch that it has not been through.
    pub next: Epoch,
    gaps: Vec<RangeInclusive<Epoch>>,
}

impl Common {
    /// Begins at the last calm reading up to this epoch, since nothing before that matters.
    pub fn from_before(settings: &Settings, archive: &Archive, epoch: Epoch) -> Self {
        let start = settings.place.stage_epochs(archive).start;
        let earliest = archive.earliest_epoch().map(|it| it.max(start));
        let first = epoch.saturating_sub(LOOK_BACK_EPOCHS).max(earliest.unwrap_or(start));
        let calm = outcomes(archive, first, epoch).rfind(|it| is_calm(&settings.place, *it));
        let next = calm.map_or(first, |it| it.epoch);
        Self { next, is_whole: Some(next) == earliest, ..Self::default() }
    }

    pub fn has_a_gap_been_filled(&self, archive: &Archive) -> bool {
        self.gaps.iter().any(|gap| archive.newest(gap.clone()).is_some())
    }

    /// Whether it renewed a warning by the clock, and the clock was wrong or readings were only late.
    pub fn has_renewed_too_soon(&self, archive: &Archive, latest: Epoch, now_ms: u64) -> bool {
        let news = outcomes(archive, self.next, latest).find(|it| it.signed_reading().is_some());
        let bound_ms = news.map_or(now_ms, |it| it.time_ms.saturating_sub(1));
        self.alerts.back().is_some_and(|last| last.heading().sent_ms > bound_ms)
    }

    /// The `latest` reading comes from memory, so a disk that cannot be read silences no warning.
    pub fn read_up_to(&mut self, settings: &Settings, archive: &Archive, latest: OutcomeJson) {
        for held in outcomes(archive, self.next, latest.epoch) {
            let outcome = if held.epoch == latest.epoch { latest } else { held };
            match outcome.verdict {
                // A bound changes as reports come and go, and must not make an alert a new one.
                Verdict::Signed { .. } => {
                    self.observe(settings, OutcomeJson { bound_mm: None, ..outcome })
                }
                Verdict::Missed => {}
                Verdict::Unknown => {
                    let joined = self.gaps.pop_if(|gap| gap.end() + 1 == outcome.epoch);
                    self.gaps
                        .push(joined.map_or(outcome.epoch, |gap| *gap.start())..=outcome.epoch);
                    (self.is_whole, self.gap_ms) = (false, Some(outcome.time_ms));
                }
            }
            self.next = outcome.epoch.saturating_add(1);
        }
        self.gaps.retain(|gap| latest.epoch.saturating_sub(*gap.end()) < LOOK_BACK_EPOCHS);
    }

    fn observe(&mut self, settings: &Settings, reading: OutcomeJson) {
        self.renew_until(settings, reading.time_ms.saturating_sub(1));
        let warning = self.warning(settings).map(|it| it.heading().sent_ms);
        let is_due = warning.is_some_and(|sent_ms| sent_ms + RENEW_MS <= reading.time_ms);
        if (self.course.observe(&settings.place, reading) || is_due) && self.is_whole {
            self.write(settings, reading.time_ms, warning.is_some());
        }
        self.is_whole |= is_calm(&settings.place, reading);
    }

    /// Silence is no all clear, so a warning is renewed on the last reading, however old.
    pub fn renew_until(&mut self, settings: &Settings, time_ms: u64) {
        while let Some(due_ms) = self.warning(settings).map(|it| it.heading().sent_ms + RENEW_MS)
            && due_ms <= time_ms
        {
            self.write(settings, due_ms, true);
        }
    }

    /// The common warning that stands.
    pub fn warning(&self, settings: &Settings) -> Option<&Alert> {
        self.alerts.back().filter(|_| self.is_whole && self.course.stage(&settings.place).is_some())
    }

    /// The unexpired warnings that no message will name, of those in the feed with the next one. A
    /// consumer that has been away may still hold them.
    fn ended_out_of_sight(&self, now_ms: u64) -> Vec<Heading> {
        let newest = || self.alerts.iter().rev();
        let named = BTreeSet::from_iter(
            newest().take(ALERTS_KEPT - 1).flat_map(|it| &it.references).map(|it| &it.name),
        );
        let warnings = newest().skip(1).filter(|it| it.is_warning() && it.is_unexpired(now_ms));
        warnings.map(Alert::heading).filter(|it| !named.contains(&it.name)).cloned().collect()
    }

    fn write(&mut self, settings: &Settings, sent_ms: u64, is_update: bool) {
        let Some(reading) = self.course.latest else { return };
        let last = self.alerts.back().filter(|_| is_update);
        let stages = [last.and_then(|it| it.stage.as_ref()), self.course.stage(&settings.place)];
        let mut references =
            if stages[1].is_none() { self.ended_out_of_sight(sent_ms) } else { Vec::new() };
        references.extend(last.map(Alert::heading).cloned());
        self.alerts.push_back(settings.write(sent_ms, reading, stages, references));
        if self.alerts.len() > MOST_ALERTS {
            self.alerts.pop_front();
        }
    }
}

fn outcomes(
    archive: &Archive,
    first: Epoch,
    last: Epoch,
) -> impl DoubleEndedIterator<Item = OutcomeJson> {
    let reads = last.saturating_add(1).saturating_sub(first).div_ceil(EPOCHS_A_READ);
    (0..reads).flat_map(move |read| {
        let start = first + read * EPOCHS_A_READ;
        let held = archive.outcomes(start..=last.min(start.saturating_add(EPOCHS_A_READ - 1)));
        held.into_iter().enumerate().map(move |(at, it)| archive.json(start + at as u64, it))
    })
}
