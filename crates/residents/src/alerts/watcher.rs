//! Takes one reach's alerts and notices forward as its archive grows. The caller gives it the time.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use basin_api::wire::OutcomeJson;
use basin_archive::{Archive, Gains, RECENT_REPORT_EPOCHS};
use basin_reading::Epoch;

use super::common::{Change, Common, LOOK_BACK_EPOCHS, outcomes};
use super::dating::Loading;
use super::given::{Given, Moment};
use super::message::{EXPIRE_MS, Settings};
use super::past::{first_epoch_from, walk_the_past};
use super::peers::Heard;
use crate::evidence::Evidence;
use crate::notices::Teller;
use crate::notices::editions::Edition;
use crate::notices::former::Present;
use crate::notices::notice::Subject;
use crate::notices::teller::Ledger;
use crate::stale_after_ms;

/// How long a reading waits for earlier epochs, or for reports, that the relay is still fetching.
const PATIENCE_MS: u64 = 4000;
/// While a long gap is filled, it goes through no more epochs again than this, so that new readings seldom wait.
const EPOCHS_A_MS: u64 = 4;
/// So often it looks on the disk for a bracket that is newer than every reading.
const LOOK_BACK_EVERY_MS: u64 = 60_000;

pub struct Watcher {
    pub given: Given,
    /// Whether the alerts have taken account of any reading since the start.
    pub has_judged: bool,
    pub peers: Vec<Heard>,
    /// Only with `[notify]`.
    pub teller: Option<Teller>,
    /// The time that it has counted since the newest epoch, if nobody confirms a clock that is far ahead of that.
    pub counted_ms: Option<u64>,
    settings: Settings,
    archive: Archive,
    common: Option<Common>,
    /// The changes of stage by earlier settings or on earlier datums, of which the agency may not have heard.
    past: Vec<Change<'static>>,
    gains: Gains,
    /// The earliest epoch that has come to prove something else since `common` passed it.
    changed: Option<Epoch>,
    bracket: Option<Evidence>,
    /// Its sources pass reports on, so those that it lacks are worth waiting for.
    hears_reports: bool,
    /// The witnesses have told it the time.
    knows_the_time: bool,
    // These four are by the uptime, which no step of the clock disturbs.
    waiting_since_ms: Option<u64>,
    derived_ms: u64,
    news_ms: u64,
    look_back_ms: u64,
}

impl Watcher {
    pub fn new(settings: Settings, archive: Archive, mut given: Given, at: Loading) -> Self {
        given.configure(&settings, at);
        let (common, waiting_since_ms) = (None, None);
        Self {
            given,
            has_judged: false,
            peers: Vec::new(),
            teller: None,
            settings,
            gains: archive.gains(),
            changed: None,
            archive,
            common,
            past: Vec::new(),
            waiting_since_ms,
            derived_ms: 0,
            news_ms: 0,
            look_back_ms: 0,
            counted_ms: None,
            bracket: None,
            hears_reports: false,
            knows_the_time: false,
        }
    }

    /// Has it tell the agency too.
    pub fn tell(&mut self, subject: Subject, ledger: Ledger, at: Loading) {
        let edition = Edition::new(&self.settings, &subject.place);
        self.teller = Some(Teller::new(subject, edition, ledger, &self.given, at));
    }

    /// Takes the time of its start as it is now known, since a slow clock dates an edit before the absence.
    /// Returns whether `given` has changed.
    pub fn date_the_start(&mut self, start_ms: u64, is_confirmed: bool) -> bool {
        self.knows_the_time = is_confirmed;
        if self.teller.as_mut().is_some_and(|it| it.correct_the_date(start_ms, is_confirmed)) {
            self.common = None;
        }
        self.given.correct_the_date(start_ms, is_confirmed)
    }

    /// The first epoch that the present settings judge for the agency, on the present datum.
    fn end_of_the_past(&self) -> Epoch {
        let Some(teller) = &self.teller else { return 0 };
        let first = first_epoch_from(&self.archive, teller.editions().since_ms());
        first.max(self.settings.place.stage_epochs(&self.archive).start)
    }

    /// An epoch's bracket waits for the deadline, since a signed level may still come, and more reports.
    fn newest_evidence(
        &mut self,
        gains: &BTreeSet<Epoch>,
        clock_ms: u64,
        uptime_ms: u64,
    ) -> Option<Evidence> {
        let (archive, place, schedule) =
            (&self.archive, &self.settings.place, self.archive.schedule());
        let signed =
            archive.latest_of_known_scale().and_then(|it| Evidence::of(it, archive, place));
        let running = schedule.epoch_at(clock_ms);
        let mut first = running.saturating_sub(RECENT_REPORT_EPOCHS);
        let reads_the_disk = uptime_ms >= self.look_back_ms;
        if reads_the_disk {
            first = first.min(schedule.epoch_at(clock_ms.saturating_sub(EXPIRE_MS)));
            self.look_back_ms = uptime_ms + LOOK_BACK_EVERY_MS;
        }
        let gained = self.bracket.filter(|it| gains.contains(&it.epoch));
        self.bracket =
            gained.and_then(|it| Evidence::at(it.epoch, archive, place)).or(self.bracket);
        let known = self.bracket.into_iter().chain(signed).max_by_key(|it| it.epoch);
        let after = known.map_or(0, |it| it.epoch + 1);
        let newer = (first.max(after)..running).rev();
        let newer = newer.filter(|it| reads_the_disk || archive.has_reports_in_memory(*it));
        let fetched = gains.range(after..running.max(after)).rev().copied();
        let has_bracket = |it: &Epoch| archive.bracket(*it).is_some();
        let newest = { newer }.find(has_bracket).max({ fetched }.find(has_bracket));
        let newest = newest.and_then(|it| Evidence::at(it, archive, place));
        self.bracket = newest.or(self.bracket);
        newest.or(known)
    }

    /// For how long only news can change anything: until the next tick, if the running epoch has been judged and no
    /// message stands.
    pub fn rest_ms(&self, clock_ms: u64) -> u64 {
        let schedule = self.archive.schedule();
        let (running, last) = (schedule.epoch_at(clock_ms), self.given.alerts.back());
        let is_at_rest = self.common.as_ref().is_some_and(|it| it.next == running + 1)
            && self.waiting_since_ms.is_none()
            && self.changed.is_none()
            && last
                .is_none_or(|it| !it.is_warning() && it.heading().sent_ms + EXPIRE_MS < clock_ms);
        if is_at_rest { schedule.deadline_ms(running).saturating_sub(clock_ms) } else { 0 }
    }

    /// Blocks while it reads the disk.
    pub fn step(&mut self, clock_ms: u64, uptime_ms: u64) {
        let (gains, duty) = (self.gains.take(), self.teller.as_ref().and_then(Teller::duty));
        let changed = |it: &Common| it.first_changed(&self.settings, duty, &self.archive, &gains);
        self.changed = self.changed.into_iter().chain(self.common.as_ref().and_then(changed)).min();
        self.note_late_evidence(&gains);
        let latest = self.newest_evidence(&gains, clock_ms, uptime_ms);
        // A fresh reading bears the clock out. So settings that are dated later were loaded under a wrong one.
        let (stale_ms, is_confirmed) = (stale_after_ms(&self.archive), self.knows_the_time);
        if let Some(latest) = latest.filter(|it| it.time_ms.abs_diff(clock_ms) < stale_ms) {
            let bound_ms = clock_ms.max(latest.time_ms) + stale_ms;
            self.given.redate_to(bound_ms, clock_ms, is_confirmed);
            if self.teller.as_mut().is_some_and(|it| it.redate_to(bound_ms, clock_ms, is_confirmed))
            {
                self.common = None;
            }
        }
        self.judge(latest, clock_ms, uptime_ms);
        if let Some(teller) = &mut self.teller {
            teller.heard_ms = latest.map(|it| it.time_ms);
            let past = self.past.iter().map(Change::borrowed);
            let changes = Vec::from_iter(past.chain(self.common.iter().flat_map(Common::changes)));
            let (settings, given) = (&self.settings, &self.given);
            let epochs = settings.place.stage_epochs(&self.archive);
            let latest = given.course.latest.filter(|it| epochs.contains(&it.epoch));
            let present =
                Present { settings, given, latest, datum_from: epochs.start, now_ms: clock_ms };
            teller.note_alerts(&changes, present);
        }
    }

    /// The feed has no use for evidence from before its walk or its settings, but the agency must hear of a crest in it.
    fn note_late_evidence(&mut self, gains: &BTreeSet<Epoch>) {
        let end_of_the_past = self.end_of_the_past();
        let (Some(teller), schedule) = (&mut self.teller, self.archive.schedule()) else { return };
        let Some(first) = teller.kept_from_ms().map(|it| schedule.epoch_at(it)) else { return };
        let is_left_out = |it: &Epoch| {
            *it < end_of_the_past || self.common.as_ref().is_none_or(|walk| walk.has_left_out(*it))
        };
        let left_out = gains.range(first..).next().copied().filter(is_left_out);
        self.changed = self.changed.into_iter().chain(left_out).min();
        self.changed.inspect(|it| teller.look_back_to(schedule.tick_ms(*it)));
    }

    fn judge(&mut self, latest: Option<Evidence>, clock_ms: u64, uptime_ms: u64) {
        let end_of_the_past = self.end_of_the_past();
        let Self { given, settings, archive, teller, .. } = self;
        // Nothing will ever end the last warning of a closed reach. So no message is dated after the closing.
        let end_ms = archive.closed_from().map_or(u64::MAX, |it| archive.schedule().tick_ms(it));
        let (has_closed, clock_ms) = (end_ms <= clock_ms, clock_ms.min(end_ms));
        let counted_ms = self.counted_ms.map_or(clock_ms, |it| it.min(end_ms));
        let stale_ms = stale_after_ms(archive);
        // A reading proves that its time has come, whatever a slow clock says.
        let now_ms = latest.map_or(0, |it| it.time_ms).max(counted_ms);
        let epochs = settings.place.stage_epochs(archive);
        let mut at = Moment {
            now_ms,
            clock_ms,
            at_most_ms: now_ms.max(clock_ms),
            fresh_from_ms: now_ms.max(clock_ms).saturating_sub(stale_ms),
            datum_from: epochs.start,
            is_upheld: given.is_upheld_by(&self.peers),
            has_closed,
        };
        if uptime_ms < PATIENCE_MS && latest.is_none_or(|it| it.time_ms < at.fresh_from_ms) {
            return;
        }
        given.course = given.course.within(&epochs);
        self.common.take_if(|it| it.course != it.course.within(&epochs));
        let Some(latest) = latest.filter(|it| epochs.contains(&it.epoch)) else {
            self.has_judged |= latest.is_some();
            return given.update(settings, &Common::default(), at);
        };

        // Far enough back to meet its own last warning, and any of another relay that has not expired.
        let warning = given.alerts.back().filter(|it| it.is_warning());
        let from_ms = warning.map_or(u64::MAX, |it| it.reading.time_ms);
        let from_ms = from_ms.min(latest.time_ms.saturating_sub(EXPIRE_MS));
        let mut from = archive.schedule().epoch_at(from_ms);
        // The agency is also told of what happened during a longer absence.
        if let Some(teller) = teller {
            let untold =
                archive.schedule().epoch_at(teller.look_from_ms(latest.time_ms, uptime_ms));
            from = from.min(untold.max(latest.epoch.saturating_sub(LOOK_BACK_EPOCHS)));
        }

        let next = self.common.as_ref().map_or(from, |it| it.next);
        let unread = archive.earliest_epoch().map(|earliest| next.max(earliest)..=latest.epoch);
        self.hears_reports = self.hears_reports || archive.reported(latest.epoch).is_some();
        // Liars may have moved a level, and a relay that catches up gets it before the reports that show that.
        let awaits_reports = |epochs: RangeInclusive<Epoch>| {
            let turns = |it: OutcomeJson| { given.course }.observe(&settings.place, it.into());
            (self.hears_reports || uptime_ms < PATIENCE_MS)
                && outcomes(archive, *epochs.start(), *epochs.end())
                    .any(|it| turns(it) && archive.bracket(it.epoch).is_none())
        };
        let is_lacking = |it: RangeInclusive<Epoch>| {
            !it.is_empty() && (archive.newest_gap(it.clone()).is_some() || awaits_reports(it))
        };
        if unread.is_some_and(is_lacking)
            && uptime_ms < *self.waiting_since_ms.get_or_insert(uptime_ms) + PATIENCE_MS
        {
            return;
        }
        self.waiting_since_ms = None;
        if next <= latest.epoch {
            self.news_ms = uptime_ms;
            let of_the_past = Some(next).filter(|it| *it < end_of_the_past);
            self.changed = self.changed.into_iter().chain(of_the_past).min();
        }

        self.common.take_if(|it| it.has_renewed_too_soon(archive, latest.epoch, now_ms));
        let pause_ms = |epoch: Epoch| {
            PATIENCE_MS.max(latest.epoch.saturating_sub(epoch.max(from)) / EPOCHS_A_MS)
        };
        if let Some(epoch) = self.changed.take_if(|it| uptime_ms >= self.derived_ms + pause_ms(*it))
        {
            // Further back than `from`, a new walk finds out how much of the past still matters.
            self.common = self
                .common
                .take()
                .filter(|_| epoch >= from.max(end_of_the_past))
                .and_then(|it| it.back_to(epoch, archive));
            self.derived_ms = uptime_ms;
        }
        let common = self.common.get_or_insert_with(|| {
            (self.derived_ms, self.changed) = (uptime_ms, None);
            let since_ms = teller.as_ref().map_or(0, |it| it.editions().since_ms());
            if let Some(teller) = teller {
                self.past =
                    walk_the_past(archive, from..end_of_the_past.min(latest.epoch + 1), teller);
            }
            Common::from_before(settings, archive, epochs.start..=from, since_ms)
        });
        common.read_up_to(settings, archive, latest, teller.as_mut());
        // The river may have fallen in epochs that the relay has yet to fetch.
        if let Some(teller) = teller {
            let overdue =
                first_epoch_from(archive, teller.editions().since_ms().saturating_sub(stale_ms));
            if overdue <= latest.epoch + 1
                || archive.newest_gap(latest.epoch + 1..=overdue - 1).is_none()
            {
                teller.judge_the_opening();
            }
        }
        // While readings come they date the renewals, so that the relays' clocks need not agree.
        let is_silent = uptime_ms > self.news_ms + stale_ms && !has_closed;
        if !is_silent {
            at.clock_ms = now_ms;
        }
        let renewed_ms = warning.map_or(0, |it| it.heading().sent_ms).min(now_ms);
        common.renew_until(settings, if is_silent { now_ms } else { renewed_ms });
        given.update(settings, common, at);
        given.end_peers_messages(settings, &self.peers, at);
        self.has_judged = true;
    }
}
