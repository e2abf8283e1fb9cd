//! The alerts that this relay has given, and when it gives another.
//!
//! It gives the common alerts while they lead on from its last message. When they do not, because
//! it lacks readings or its settings have changed, it writes its own until the flood is over. Other
//! relays cannot derive those, and must ask for their names (`peers`).
//!
//! A message ends only warnings that this relay has given or has derived from its own readings. A
//! relay that is behind can name no newer warning, and so cannot end or lower one.
//!
//! Nor can new settings, which may be mistyped. A warning by other settings stands until one as severe
//! replaces it, the river falls below its own stage, or it expires. No all clear is given before.
//! The one that replaces it stands for as long, since the other relays cannot tell that theirs has been ended.

use std::collections::VecDeque;

use basin_reading::Epoch;
use serde::{Deserialize, Serialize};

use super::common::Common;
use super::dating::{Doubt, Loading};
use super::message::{Alert, Dates, Document, EXPIRE_MS, Heading, RENEW_MS, Settings};
use crate::AlertStatus::Actual;
use crate::course::{Course, height, is_still_at};
use crate::evidence::Evidence;
use crate::{Severity, Stage};

pub const ALERTS_KEPT: usize = 16;
/// A warning names so many of the common messages before it, however often the river changes its stage.
pub const MOST_REFERENCES: usize = 2 * ALERTS_KEPT;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Given {
    /// Oldest first.
    pub alerts: VecDeque<Alert>,
    /// The `Cancel`s of data format 5 and before. They leave the feed with the alerts of their time.
    pub cancels: Vec<Document>,
    /// It outlasts the archive, so an emptied or older one lowers no warning.
    pub course: Course,
    /// The digest of the settings, and when they last changed. New stages raise no alert for the past.
    settings: Option<(String, u64)>,
    #[serde(default)]
    doubt: Doubt,
}

#[derive(Clone, Copy)]
pub struct Moment {
    pub now_ms: u64,
    /// Later than `now_ms` if the reach is silent, and the relay's clock is ahead of all that it can prove.
    pub clock_ms: u64,
    /// It is no later than this, by the clock and by the readings.
    pub at_most_ms: u64,
    /// A reading from before this is out of date.
    pub fresh_from_ms: u64,
    /// The readings before this epoch are on another datum.
    pub datum_from: Epoch,
    /// It has peers, and each says that the same warning stands there.
    pub is_upheld: bool,
    /// The reach has closed, and the times above have stopped there.
    pub has_closed: bool,
}

impl Moment {
    pub fn dates(self) -> Dates {
        Dates { sent_ms: self.now_ms, clock_ms: self.clock_ms }
    }
}

impl Given {
    pub fn documents(&self) -> impl DoubleEndedIterator<Item = &Document> {
        self.cancels.iter().chain(self.alerts.iter().map(|it| &it.document))
    }

    /// Puts what an earlier run saved before what this one has given without it.
    pub fn follow(&mut self, saved: Self) {
        let since = std::mem::replace(self, saved).alerts;
        self.alerts.retain(|old| since.iter().all(|it| !it.is(old)));
        self.alerts.extend(since);
        self.alerts.make_contiguous().sort_by_key(|it| it.heading().sent_ms);
        self.alerts.drain(..self.alerts.len().saturating_sub(ALERTS_KEPT));
    }

    pub fn configure(&mut self, settings: &Settings, at: Loading) {
        let digest = settings.digest();
        let is_edited = self.settings.as_ref().is_some_and(|(old, _)| *old != digest);
        let since_ms = if is_edited { at.edited_ms.min(at.clock_ms) } else { self.since_ms() };
        self.settings = Some((digest, since_ms));
        self.doubt.renew(is_edited, since_ms, at);
    }

    /// Takes the time of this start, as it is now known. Returns whether there is something to save.
    pub fn correct_the_date(&mut self, start_ms: u64, is_confirmed: bool) -> bool {
        let Some((_, since_ms)) = &mut self.settings else { return false };
        let before = (*since_ms, self.doubt);
        *since_ms = self.doubt.correct(*since_ms, start_ms, is_confirmed).unwrap_or(*since_ms);
        before != (*since_ms, self.doubt)
    }

    /// If the settings are dated after `bound_ms`, it takes them for loaded now. A clock that no witness has
    /// confirmed moves no date that they have.
    pub fn redate_to(&mut self, bound_ms: u64, now_ms: u64, is_confirmed: bool) {
        if let Some((_, since_ms)) = &mut self.settings
            && *since_ms > bound_ms
            && (is_confirmed || self.doubt.is_open())
        {
            *since_ms = now_ms;
        }
    }

    pub fn update(&mut self, settings: &Settings, common: &Common, at: Moment) {
        // A level that lacked its reports gives way to what they have since proved.
        let own = || self.course.readings().filter(|it| !common.has_cleared_the_doubt_of(*it));
        let readings = || own().chain(common.course.readings());
        let first_ms = readings().map(|it| it.time_ms).max().unwrap_or(0).min(self.since_ms());
        let from = |first_ms: u64| {
            Course::default().with(&settings.place, readings().filter(|it| it.time_ms >= first_ms))
        };
        // A crest from before the settings changed raises no stage, not even by the hysteresis. It may uphold one.
        let (whole, recent) = (from(0), from(first_ms));
        let [by_all, by_recent] = [whole, recent].map(|it| it.stage(&settings.place));
        let upholds =
            |it: &Alert| height(by_all) <= height(by_recent) || covers(it, by_all, settings, at);
        self.course = if self.warning().is_some_and(upholds) { whole } else { recent };
        for alert in common.alerts.range(self.first_to_follow(common)..) {
            self.give(alert.clone(), at);
        }
        if let Some(alert) = self.own_alert(settings, common, at) {
            self.give(alert, at);
        }
    }

    /// Messages that a fast clock has dated go, or they would pass for newer than this one.
    pub(super) fn give(&mut self, alert: Alert, at: Moment) {
        let now_ms = at.now_ms.max(alert.reading.time_ms);
        self.alerts.retain(|it| it.heading().sent_ms <= now_ms);
        self.alerts.push_back(alert);
        if self.alerts.len() > ALERTS_KEPT
            && let Some(oldest) = self.alerts.pop_front()
        {
            self.cancels.retain(|it| it.heading.sent_ms > oldest.heading().sent_ms);
        }
    }

    fn warning(&self) -> Option<&Alert> {
        self.alerts.back().filter(|it| it.is_warning())
    }

    pub fn is_by(&self, settings: &Settings) -> bool {
        self.settings.as_ref().is_some_and(|(digest, _)| *digest == settings.digest())
    }

    /// When the settings last changed, or 0.
    pub fn since_ms(&self) -> u64 {
        self.settings.as_ref().map_or(0, |it| it.1)
    }

    fn was_ever_due(&self, common: &Alert) -> bool {
        common.heading().sent_ms >= self.since_ms()
    }

    /// Where the common alerts that lead on from the last message begin.
    fn first_to_follow(&self, common: &Common) -> usize {
        let mut alerts = common.alerts.iter();
        let last_ms = self.alerts.back().map(|it| it.reading.time_ms);
        // Only this relay can name an all clear of its own, which must not stand beside the new flood.
        let ends_each_all_clear = |first: &Alert| {
            let mut standing = self.unended(first.heading().sent_ms).filter(|it| !it.is_warning());
            standing.all(|it| first.references.contains(it.heading()))
        };
        let begins_a_later_flood = |it: &Alert| {
            it.begins_a_flood
                && Some(it.reading.time_ms) > last_ms
                && self.was_ever_due(it)
                && ends_each_all_clear(it)
        };
        let first = match self.warning() {
            Some(warning) => alerts.rposition(|it| it.is(warning)).map(|at| at + 1),
            None => alerts.position(begins_a_later_flood),
        };
        first.unwrap_or(common.alerts.len())
    }

    fn own_alert(&self, settings: &Settings, common: &Common, at: Moment) -> Option<Alert> {
        if at.has_closed && self.since_ms() > at.now_ms {
            return None;
        }
        let warning = self.warning();
        // With no reading on the stages' datum, a warning stands on its own.
        let latest =
            self.course.latest.or(warning.filter(|it| binds(it, settings)).map(|it| it.reading))?;
        let (stages, hysteresis_mm) = (&settings.place.stages, settings.place.hysteresis_mm);
        let held = warning.and_then(|it| it.stage.as_ref());
        // What a test or an exercise has said is no ground for a real message.
        let before = held.filter(|_| warning.is_some_and(|it| binds(it, settings)));
        let mut stage = self.course.stage(&settings.place);
        // The reading that reached a stage may be on an earlier datum. The stage keeps its hysteresis.
        let is_converted = warning.is_some_and(|it| it.reading.epoch < at.datum_from);
        let carried =
            before.and(warning).and_then(|it| it.stage_on(&settings.place, at.datum_from));
        let is_reached = |it: &&Stage| {
            carried.as_ref().is_some_and(|own| {
                own == *it || (is_converted && (&own.name, own.level_mm) == (&it.name, it.level_mm))
            })
        };
        let since = self
            .course
            .readings()
            .filter(|it| warning.is_some_and(|last| last.reading.time_ms <= it.time_ms));
        let since = Vec::from_iter(since);
        if let Some(reached) = stages.iter().find(is_reached)
            && at.datum_from > 0
            && height(stage) < Some(reached.level_mm)
            && !since.is_empty()
            && since.iter().all(|it| is_still_at(reached, hysteresis_mm, *it))
        {
            stage = Some(reached);
        }
        // The readings that held the stage may be on an earlier datum. The all clear then waits from this one's first.
        let first_ms = self.course.readings().map(|it| it.time_ms).min().unwrap_or(latest.time_ms);
        if stage.is_none()
            && latest.time_ms.saturating_sub(first_ms) < settings.place.all_clear_after_ms()
        {
            stage = stages.iter().find(is_reached);
        }
        // New settings alone lower no warning: that takes a newer reading.
        let is_lower = |before: &Stage| {
            severity(stage) < Some(before.severity)
                || (stages.contains(before) && height(stage) < Some(before.level_mm))
        };
        if before.is_some_and(is_lower)
            && warning.is_some_and(|it| it.reading.time_ms == latest.time_ms)
        {
            stage = before;
        }
        // Without stages it can tell only whether the river is still at that of its warning.
        if stages.is_empty() {
            let is_comparable = !is_converted || self.course.latest.is_none();
            stage =
                Some(before.filter(|it| is_comparable && is_still_at(it, hysteresis_mm, latest))?);
        }
        let must_be_repeated = |it: &Alert| {
            let is_due = at.now_ms.abs_diff(it.heading().sent_ms) >= RENEW_MS;
            let is_due_by_the_clock = at.now_ms < at.clock_ms
                && !it.is_unexpired(at.clock_ms.saturating_add(EXPIRE_MS - RENEW_MS));
            // A fast clock has set its expiry, and has since been put right.
            let lasts_too_long = it.is_unexpired(
                at.at_most_ms.max(it.heading().sent_ms).saturating_add(EXPIRE_MS + RENEW_MS),
            );
            // Another relay may have ended it, by a lull among the readings that are lacking.
            let may_be_ended = common.gap_ms > Some(it.reading.time_ms) && !at.is_upheld;
            (is_due && !common.warning(settings).is_some_and(|common| common.is(it)))
                || is_due_by_the_clock
                || lasts_too_long
                || may_be_ended
                || it.settings != settings.digest()
        };
        let stands_in = |it: &Alert| {
            self.has_replaced(it, |former| outranks(former, settings, latest, stage, at))
        };
        let may_end = |it: &Alert| may_end(it, settings, latest, stage, at) && !stands_in(it);
        let stays = |it: &Alert| outranks(it, settings, latest, None, at) || stands_in(it);
        if stage.is_none() && self.standing(at).any(stays) {
            return None;
        }
        let is_left_over = |it: &Alert| warning.is_none_or(|last| !last.is(it));
        let is_needed = stage != held
            || (!at.has_closed && warning.is_some_and(must_be_repeated))
            || self.standing(at).any(|it| is_left_over(it) && may_end(it))
            || self.has_overlooked_a_warning(common, at);
        // The river has not fallen below a stage that has been moved, or is on another datum.
        let before = before.filter(|it| stages.contains(it) || Some(*it) == stage);
        is_needed.then(|| {
            let ends = |it: &Alert| if it.is_warning() { may_end(it) } else { stage.is_some() };
            let references = self.references(settings, common, at, ends);
            settings.write(at.dates(), latest, [before, stage], references)
        })
    }

    /// Whether it has given this warning in the place of an earlier one that is no graver, and passes the test.
    fn has_replaced(&self, warning: &Alert, passes: impl Fn(&Alert) -> bool) -> bool {
        self.alerts.iter().any(|former| {
            warning.references.contains(former.heading())
                && severity(former.stage.as_ref()) <= severity(warning.stage.as_ref())
                && passes(former)
        })
    }

    /// The warnings that it has given, and that have neither expired nor been ended.
    fn standing(&self, at: Moment) -> impl Iterator<Item = &Alert> {
        self.unended(at.now_ms).filter(|it| it.is_warning())
    }

    fn unended(&self, now_ms: u64) -> impl Iterator<Item = &Alert> {
        self.alerts.iter().filter(move |it| it.is_unexpired(now_ms) && !self.has_ended(it))
    }

    pub(super) fn has_ended(&self, alert: &Alert) -> bool {
        self.alerts.iter().any(|by| by.references.contains(alert.heading()))
    }

    /// Whether readings that came late show a warning of the other relays that this one has not ended.
    fn has_overlooked_a_warning(&self, common: &Common, at: Moment) -> bool {
        let Some(last) = self.alerts.back() else { return false };
        let is_earlier = |it: &&Alert| it.heading().sent_ms <= last.reading.time_ms;
        let theirs = newest(common).filter(is_earlier).find(|it| it.is_warning());
        theirs.is_some_and(|theirs| {
            let names_it = |it: &Alert| it.is(theirs) || it.references.contains(theirs.heading());
            theirs.is_unexpired(at.now_ms)
                && self.was_ever_due(theirs)
                && common.course.latest.map(|it| it.time_ms)
                    == self.course.latest.map(|it| it.time_ms)
                && !self.alerts.iter().any(names_it)
        })
    }

    /// Every message that a consumer may still hold, and that this relay may end.
    fn references(
        &self,
        settings: &Settings,
        common: &Common,
        at: Moment,
        may_end: impl Fn(&Alert) -> bool,
    ) -> Vec<Heading> {
        let known = self.alerts.iter().chain(newest(common));
        let unexpired = known.filter(|it| it.is_unexpired(at.now_ms));
        let ended = unexpired.chain(self.warning()).filter(|it| may_end(it)).map(Alert::heading);
        // A warning that never expires is named until the all clear, for consumers that were away.
        let named = self.warning().into_iter();
        let named = named.flat_map(|it| it.references.iter().chain([it.heading()]));
        let mut all = Vec::from_iter(ended.chain(named.filter(|it| it.expires_ms.is_none())));
        // So is what earlier messages have ended, since those may leave the feed before it expires.
        let ended_before = self.alerts.iter().flat_map(|it| &it.references);
        all.extend(ended_before.filter(|it| it.expires_ms > Some(at.now_ms)));
        all.retain(|it| may_name(it, settings));
        all.sort_by_key(|it| (it.sent_ms, &it.name));
        all.dedup();
        all.into_iter().cloned().collect()
    }
}

fn severity(stage: Option<&Stage>) -> Option<Severity> {
    stage.map(|it| it.severity)
}

/// Whether this stage says no more than the warning. Among equally severe stages, the warning's may have been moved
/// or renamed.
fn covers(warning: &Alert, stage: Option<&Stage>, settings: &Settings, at: Moment) -> bool {
    let (place, own) = (&settings.place, warning.stage.as_ref());
    let namesake = own.and_then(|own| {
        let namesakes = place.stages.iter().filter(|it| own.name == it.name);
        namesakes.min_by_key(|it| it.level_mm.abs_diff(own.level_mm))
    });
    let highest = height(namesake.or(warning.stage_on(place, at.datum_from).as_ref()));
    binds(warning, settings) && (severity(stage), height(stage)) <= (severity(own), highest)
}

/// A test or an exercise ends no real warning.
fn may_name(heading: &Heading, settings: &Settings) -> bool {
    heading.status != Actual || settings.issuer.status == Actual
}

fn binds(warning: &Alert, settings: &Settings) -> bool {
    [Actual, settings.issuer.status].contains(&warning.heading().status)
}

/// One that carries a former stage through a silence is not.
fn is_by(warning: &Alert, settings: &Settings) -> bool {
    warning.settings == settings.digest()
        && warning.stage.iter().all(|it| settings.place.stages.contains(it))
}

/// Whether a message of this reading and stage may end that warning.
fn may_end(
    warning: &Alert,
    settings: &Settings,
    latest: Evidence,
    stage: Option<&Stage>,
    at: Moment,
) -> bool {
    // A relay that still has the former settings may be keeping that warning by newer readings.
    let is_fresh = latest.time_ms >= at.fresh_from_ms;
    may_name(warning.heading(), settings)
        && (is_fresh || warning.settings == settings.digest())
        && !outranks(warning, settings, latest, stage, at)
}

/// Whether that is a graver warning by other settings, whose stage the river is still at.
fn outranks(
    warning: &Alert,
    settings: &Settings,
    latest: Evidence,
    stage: Option<&Stage>,
    at: Moment,
) -> bool {
    !is_by(warning, settings)
        && binds(warning, settings)
        && warning.is_unexpired(at.now_ms)
        && severity(stage) < severity(warning.stage.as_ref())
        && !warning.is_over_at(latest, &settings.place, at.datum_from)
}

/// Newest first.
fn newest(common: &Common) -> impl Iterator<Item = &Alert> {
    common.alerts.iter().rev().take(MOST_REFERENCES)
}
