//! The common alerts: those that follow from the settings and from every reading of a flood.
//!
//! Relays that are set alike derive the same ones, but for the signatures, whenever they were up. So a consumer
//! can drop the copies, and one relay can end another's warning. Nothing here is saved.
//!
//! This is the one walk through a reach's epochs: the feed, the notices and the pages all go by it. An epoch's
//! evidence may come long after later epochs', so the walk notes what each epoch has proved, and goes back to the
//! earliest one that now proves something else.

use std::borrow::Cow;
use std::collections::{BTreeSet, VecDeque};
use std::ops::RangeInclusive;

use basin_api::wire::{OutcomeJson, Verdict};
use basin_archive::Archive;
use basin_reading::Epoch;

use super::given::MOST_REFERENCES;
use super::message::{Alert, EXPIRE_MS, RENEW_MS, Settings};
use crate::Place;
use crate::course::{Course, is_calm, is_flood, next_stage};
use crate::evidence::Evidence;
use crate::notices::Teller;

/// A flood's start is sought so far back: two weeks at the usual period.
pub const LOOK_BACK_EPOCHS: u64 = 14 * 17_280;
const WAYPOINT_EVERY: u64 = 8;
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
    /// The first epoch of each run that proves the same.
    bearings: VecDeque<(Epoch, Bearing)>,
    /// Oldest first, and ever sparser with age.
    waypoints: Vec<Waypoint>,
    /// The settings came into force at this time. What they make of earlier readings is no news to the agency.
    since_ms: u64,
    /// If a stage stood at that time, a warning by the first reading since then that proves the stage by itself.
    confirmation: Option<Alert>,
}

/// A change of the public stage, of which the agency must hear.
pub struct Change<'a> {
    pub alert: Cow<'a, Alert>,
    /// It leads on from a stage that stood before its settings were in force, and may be no change to the agency.
    pub is_first: bool,
    /// When its settings or its datum gave way to others.
    pub until_ms: u64,
}

impl Change<'_> {
    pub fn into_owned(self) -> Change<'static> {
        Change { alert: Cow::Owned(self.alert.into_owned()), ..self }
    }

    pub fn borrowed(&self) -> Change<'_> {
        Change { alert: Cow::Borrowed(&self.alert), ..*self }
    }
}

/// All that the walk takes from an epoch, but for the numbers that a message quotes. Reports that merely narrow a
/// bracket leave it as it is, and so rename no message.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Bearing {
    /// It has neither an outcome nor a bracket.
    is_lacking: bool,
    is_signed: bool,
    /// On the public stages, on those if its reports bear its level out, and on the duty officer's.
    stages: [Option<[usize; 2]>; 3],
}

/// One epoch's evidence for the public stages, and for the duty officer's.
struct Finding {
    public: Option<Evidence>,
    duty: Option<Evidence>,
    bearing: Bearing,
}

impl Finding {
    /// `known` stands in for what the disk says.
    fn of(
        outcome: OutcomeJson,
        known: Option<Evidence>,
        archive: &Archive,
        place: &Place,
        duty: Option<&Place>,
    ) -> Self {
        let bracket =
            (known.is_none() || duty.is_some()).then(|| archive.bracket(outcome.epoch)).flatten();
        let evidence = |place| Evidence::with(outcome, bracket, archive, place);
        let (public, of_duty) =
            (known.or_else(|| evidence(place)), duty.and_then(|it| evidence(it).or(known)));
        let bearing = Bearing {
            is_lacking: public.is_none() && outcome.verdict == Verdict::Unknown,
            is_signed: public.is_some_and(|it| it.signed_reading().is_some()),
            stages: [
                public.and_then(|it| it.bearing(place)),
                public.and_then(|it| it.if_borne_out().bearing(place)),
                of_duty.zip(duty).and_then(|(it, duty)| it.bearing(duty)),
            ],
        };
        Self { public, duty: of_duty, bearing }
    }
}

/// The state of the walk before an epoch, from which it can be taken up again.
struct Waypoint {
    next: Epoch,
    course: Course,
    is_whole: bool,
    calm_since_ms: Option<u64>,
    gap_ms: Option<u64>,
}

impl Common {
    /// Begins at the last calm reading among these epochs at which every earlier message has expired, since no
    /// later message names those. The epochs begin with the datum.
    pub fn from_before(
        settings: &Settings,
        archive: &Archive,
        epochs: RangeInclusive<Epoch>,
        since_ms: u64,
    ) -> Self {
        let (start, epoch) = epochs.into_inner();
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
        Self { next, is_whole: Some(next) == earliest, since_ms, ..Self::default() }
    }

    fn bearing_of(&self, epoch: Epoch) -> Option<Bearing> {
        let run = self.bearings.partition_point(|it| it.0 <= epoch).checked_sub(1)?;
        (epoch < self.next).then(|| self.bearings[run].1)
    }

    /// Whether the walk began after this epoch.
    pub fn has_left_out(&self, epoch: Epoch) -> bool {
        epoch < self.next && self.bearing_of(epoch).is_none()
    }

    /// The earliest of these epochs that proves something else than when the walk passed it.
    pub fn first_changed(
        &self,
        settings: &Settings,
        duty: Option<&Place>,
        archive: &Archive,
        gains: &BTreeSet<Epoch>,
    ) -> Option<Epoch> {
        gains.iter().copied().find(|&epoch| {
            self.bearing_of(epoch).is_some_and(|before| {
                let outcome = archive.json_without_bound(epoch, archive.outcome(epoch));
                Finding::of(outcome, None, archive, &settings.place, duty).bearing != before
            })
        })
    }

    /// Whether that level lacked its reports, and the walk has since had them.
    pub fn has_cleared_the_doubt_of(&self, reading: Evidence) -> bool {
        let has_reports = |Bearing { is_signed, stages: [as_held, borne_out, _], .. }| {
            is_signed && as_held == borne_out
        };
        reading.is_in_doubt() && self.bearing_of(reading.epoch).is_some_and(has_reports)
    }

    /// Undoes the walk back to this epoch or an earlier one. `None` if it must begin anew.
    pub fn back_to(mut self, epoch: Epoch, archive: &Archive) -> Option<Self> {
        self.waypoints.retain(|it| it.next <= epoch);
        let Waypoint { next, course, is_whole, calm_since_ms, gap_ms } = self.waypoints.pop()?;
        self.bearings.retain(|it| it.0 < next);
        self.alerts.retain(|it| it.heading().sent_ms < archive.schedule().tick_ms(next));
        self.confirmation.take_if(|it| it.reading.epoch >= next);
        Some(Self { next, course, is_whole, calm_since_ms, gap_ms, ..self })
    }

    /// An epoch keeps its waypoint for twice the greatest power of two that divides it. So there are a dozen or so,
    /// and one is seldom much further back than the epoch that is sought.
    fn leave_a_waypoint(&mut self) {
        let Self { next, course, is_whole, calm_since_ms, gap_ms, .. } = *self;
        let life = |epoch: Epoch| (epoch & epoch.wrapping_neg()).min(LOOK_BACK_EPOCHS) * 2;
        self.waypoints.retain(|it| next - it.next < life(it.next));
        self.waypoints.push(Waypoint { next, course, is_whole, calm_since_ms, gap_ms });
        let old = self.bearings.partition_point(|it| it.0.saturating_add(LOOK_BACK_EPOCHS) < next);
        self.bearings.drain(..old.saturating_sub(1));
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
    pub fn read_up_to(
        &mut self,
        settings: &Settings,
        archive: &Archive,
        latest: Evidence,
        mut teller: Option<&mut Teller>,
    ) {
        for outcome in outcomes(archive, self.next, latest.epoch) {
            let (epoch, duty) = (outcome.epoch, teller.as_ref().and_then(|it| it.duty()));
            if epoch.is_multiple_of(WAYPOINT_EVERY) {
                self.leave_a_waypoint();
            }
            let known = Some(latest).filter(|it| it.epoch == epoch);
            let Finding { public, duty, bearing } =
                Finding::of(outcome, known, archive, &settings.place, duty);
            if self.bearings.back().is_none_or(|it| it.1 != bearing) {
                self.bearings.push_back((epoch, bearing));
            }
            if let Some(evidence) = public {
                self.observe(settings, evidence);
            } else if bearing.is_lacking {
                (self.is_whole, self.gap_ms) = (false, Some(outcome.time_ms));
                self.calm_since_ms = None;
                teller.iter_mut().for_each(|it| it.note_a_gap());
            }
            if let Some((teller, reading)) = teller.as_mut().zip(duty.or(public)) {
                teller.observe(reading);
            }
            self.next = epoch.saturating_add(1);
        }
    }

    fn observe(&mut self, settings: &Settings, reading: Evidence) {
        self.renew_until(settings, reading.time_ms.saturating_sub(1));
        let warning = self.warning(settings).map(|it| it.heading().sent_ms);
        let is_due = warning.is_some_and(|sent_ms| sent_ms + RENEW_MS <= reading.time_ms);
        let is_inherited = self.course.turns().all(|it| it.time_ms < self.since_ms);
        let mut theirs = self.course;
        theirs.observe(&settings.place, reading.if_borne_out());
        let has_turned = self.course.observe(&settings.place, reading);
        let state = |it: Course| (it.stage(&settings.place), it.calm_from.map(|it| it.epoch));
        // The level may have changed the stage at relays that hold its reports.
        self.is_whole &= state(theirs) == state(self.course);
        if (has_turned || is_due) && self.is_whole {
            self.write(settings, reading.time_ms, warning.is_some());
        }
        if is_inherited && !has_turned && reading.time_ms >= self.since_ms {
            self.confirm(settings, reading);
        }
        let is_calm = is_calm(&settings.place, reading);
        self.calm_since_ms = is_calm.then(|| self.calm_since_ms.unwrap_or(reading.time_ms));
        let wait_ms = settings.place.all_clear_after_ms();
        self.is_whole |= self.calm_since_ms.is_some_and(|it| it + wait_ms <= reading.time_ms);
    }

    fn confirm(&mut self, settings: &Settings, reading: Evidence) {
        let stage = next_stage(&settings.place, None, reading);
        if self.confirmation.is_none()
            && self.warning(settings).is_some_and(|it| it.stage.as_ref() == stage)
        {
            let alert = settings.write(reading.time_ms.into(), reading, [None, stage], Vec::new());
            self.confirmation = Some(alert);
        }
    }

    /// Silence is no all clear, so a warning is renewed on the last reading, however old.
    pub fn renew_until(&mut self, settings: &Settings, time_ms: u64) {
        while let Some(due_ms) = self.warning(settings).map(|it| it.heading().sent_ms + RENEW_MS)
            && due_ms <= time_ms
        {
            self.write(settings, due_ms, true);
        }
    }

    /// The alerts since the settings came into force that are no mere renewals, oldest first.
    pub fn changes(&self) -> impl Iterator<Item = Change<'_>> {
        let before = [None].into_iter().chain(self.alerts.iter().map(|it| it.stage.as_ref()));
        let is_change =
            |(it, before): &(&Alert, _)| it.begins_a_flood || it.stage.as_ref() != *before;
        let changes = self.alerts.iter().zip(before).filter(is_change).map(|(it, _)| it);
        let changes = changes.filter(|it| it.reading.time_ms >= self.since_ms);
        self.confirmation.iter().chain(changes).enumerate().map(|(at, it)| Change {
            alert: Cow::Borrowed(it),
            is_first: at == 0 && (self.confirmation.is_some() || !it.begins_a_flood),
            until_ms: u64::MAX,
        })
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
