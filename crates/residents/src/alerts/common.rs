//! The common alerts: those that follow from the settings and from every reading of a flood.
//!
//! Relays that are set alike derive the same ones, but for the signatures, whenever they were up. So a consumer
//! can drop the copies, and one relay can end another's warning. Nothing here is saved.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use basin_api::wire::{OutcomeJson, Verdict};
use basin_archive::Archive;
use basin_reading::Epoch;

use super::given::MOST_REFERENCES;
use super::message::{Alert, EXPIRE_MS, RENEW_MS, Settings};
use crate::course::{Course, is_calm, is_flood};
use crate::evidence::Evidence;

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
    /// Since when every epoch is here, and every reading calm.
    calm_since_ms: Option<u64>,
    /// The time of the newest epoch that is lacking.
    pub gap_ms: Option<u64>,
    /// The first epoch that it has not been through.
    pub next: Epoch,
    gaps: Vec<RangeInclusive<Epoch>>,
    /// The epochs whose level may have changed the stage at relays that hold their reports.
    unproved: Vec<Epoch>,
}

impl Common {
    /// Begins at the last calm reading up to this epoch at which every earlier message has expired, since no
    /// later message names those.
    pub fn from_before(settings: &Settings, archive: &Archive, epoch: Epoch) -> Self {
        let start = settings.place.stage_epochs(archive).start;
        let earliest = archive.earliest_epoch().map(|it| it.max(start));
        let first = epoch.saturating_sub(LOOK_BACK_EPOCHS).max(earliest.unwrap_or(start));
        let (place, mut calm, mut newest_calm) = (&settings.place, None, None);
        // The newest reading of a run of calm ones. Only a run as long as the wait has surely given the all clear.
        let (wait_ms, mut run_end_ms) = (place.all_clear_after_ms(), None);
        for it in
            outcomes(archive, first, epoch).rev().filter_map(|it| Evidence::of(it, archive, place))
        {
            if is_flood(place, it) {
                (calm, newest_calm, run_end_ms) = (None, None, None);
            } else if !is_calm(place, it) {
                run_end_ms = None;
            } else if *run_end_ms.get_or_insert(it.time_ms) - it.time_ms >= wait_ms {
                let newest: Evidence = *newest_calm.get_or_insert(it);
                if newest.time_ms - it.time_ms >= EXPIRE_MS {
                    calm = Some(newest);
                    break;
                }
                calm = Some(it);
            }
        }
        let next = calm.map_or(first, |it| it.epoch);
        Self { next, is_whole: Some(next) == earliest, ..Self::default() }
    }

    pub fn has_a_gap_been_filled(&self, archive: &Archive) -> bool {
        self.gaps.iter().any(|gap| archive.newest(gap.clone()).is_some())
            || self.unproved.iter().any(|it| archive.bracket(*it).is_some())
    }

    /// Whether it renewed a warning by the clock, and the clock was wrong or readings were only late.
    pub fn has_renewed_too_soon(&self, archive: &Archive, latest: Epoch, now_ms: u64) -> bool {
        let is_news =
            |it: &OutcomeJson| it.signed_reading().is_some() || archive.bracket(it.epoch).is_some();
        let news = outcomes(archive, self.next, latest).find(is_news);
        let bound_ms = news.map_or(now_ms, |it| it.time_ms.saturating_sub(1));
        self.alerts.back().is_some_and(|last| last.heading().sent_ms > bound_ms)
    }

    /// The `latest` reading comes from memory, so a disk that cannot be read silences no warning.
    pub fn read_up_to(&mut self, settings: &Settings, archive: &Archive, latest: Evidence) {
        for outcome in outcomes(archive, self.next, latest.epoch) {
            let is_latest = outcome.epoch == latest.epoch;
            let evidence = if is_latest {
                Some(latest)
            } else {
                Evidence::of(outcome, archive, &settings.place)
            };
            if outcome.verdict == Verdict::Unknown
                && evidence.is_none_or(|it| it.signed_reading().is_none())
            {
                let joined = self.gaps.pop_if(|gap| gap.end() + 1 == outcome.epoch);
                self.gaps.push(joined.map_or(outcome.epoch, |gap| *gap.start())..=outcome.epoch);
            }
            if let Some(evidence) = evidence {
                self.observe(settings, evidence);
            } else if outcome.verdict == Verdict::Unknown {
                (self.is_whole, self.gap_ms) = (false, Some(outcome.time_ms));
                self.calm_since_ms = None;
            }
            self.next = outcome.epoch.saturating_add(1);
        }
        self.gaps.retain(|gap| latest.epoch.saturating_sub(*gap.end()) < LOOK_BACK_EPOCHS);
        self.unproved.retain(|it| latest.epoch.saturating_sub(*it) < LOOK_BACK_EPOCHS);
    }

    fn observe(&mut self, settings: &Settings, reading: Evidence) {
        self.renew_until(settings, reading.time_ms.saturating_sub(1));
        let warning = self.warning(settings).map(|it| it.heading().sent_ms);
        let is_due = warning.is_some_and(|sent_ms| sent_ms + RENEW_MS <= reading.time_ms);
        let mut theirs = self.course;
        theirs.observe(&settings.place, reading.if_borne_out());
        let has_turned = self.course.observe(&settings.place, reading);
        let state = |it: Course| (it.stage(&settings.place), it.calm_from.map(|it| it.epoch));
        if self.is_whole && state(theirs) != state(self.course) {
            self.is_whole = false;
            self.unproved.push(reading.epoch);
        }
        if (has_turned || is_due) && self.is_whole {
            self.write(settings, reading.time_ms, warning.is_some());
        }
        let is_calm = is_calm(&settings.place, reading);
        self.calm_since_ms = is_calm.then(|| self.calm_since_ms.unwrap_or(reading.time_ms));
        let wait_ms = settings.place.all_clear_after_ms();
        self.is_whole |= self.calm_since_ms.is_some_and(|it| it + wait_ms <= reading.time_ms);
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

    /// It names the unexpired messages that it makes untrue, since a consumer may have missed any of their successors.
    fn write(&mut self, settings: &Settings, sent_ms: u64, is_update: bool) {
        let Some(reading) = self.course.latest else { return };
        let last = self.alerts.back().filter(|_| is_update);
        let stages = [last.and_then(|it| it.stage.as_ref()), self.course.stage(&settings.place)];
        let is_warning = stages[1].is_some();
        let unexpired = self.alerts.iter().rev().take_while(|it| it.is_unexpired(sent_ms));
        let ended = unexpired.filter(|it| is_warning || it.is_warning());
        let ended = ended.take(if is_warning { MOST_REFERENCES } else { MOST_ALERTS });
        let mut references = Vec::from_iter(ended.map(Alert::heading).cloned());
        references.reverse();
        self.alerts.push_back(settings.write(sent_ms.into(), reading, stages, references));
        if self.alerts.len() > MOST_ALERTS {
            self.alerts.pop_front();
        }
    }
}

pub fn outcomes(
    archive: &Archive,
    first: Epoch,
    last: Epoch,
) -> impl DoubleEndedIterator<Item = OutcomeJson> {
    let reads = last.saturating_add(1).saturating_sub(first).div_ceil(EPOCHS_A_READ);
    (0..reads).flat_map(move |read| {
        let start = first + read * EPOCHS_A_READ;
        let held = archive.outcomes(start..=last.min(start.saturating_add(EPOCHS_A_READ - 1)));
        let json = |epoch, it| OutcomeJson::new(archive.reach(), archive.schedule(), epoch, it);
        held.into_iter().enumerate().map(move |(at, it)| json(start + at as u64, it))
    })
}
