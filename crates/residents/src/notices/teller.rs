//! Which notices the course of the river calls for.
//!
//! It has no place of its own among the epochs. The feed's watcher shows it each reading as it derives the course,
//! and shows them again from any epoch that has gained evidence. The [`Ledger`] keeps a notice from being made twice.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::editions::{Edition, Editions};
use super::former::{FormerWarnings, Present};
use super::notice::{Kind, Notice, Subject};
use super::stages::Turns;
use crate::alerts::{Alert, Change, Doubt, EXPIRE_MS, Given, Loading, RENEW_MS, Settings};
use crate::course::height;
use crate::evidence::Evidence;
use crate::{AlertStatus, Issuer, Place};

/// Evidence that comes so late still causes notices.
const REMEMBERED_MS: u64 = 14 * 86_400_000;

/// What the agency has been told.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Ledger {
    /// The names of the feed's messages that it has been through.
    seen: Vec<String>,
    /// The time of each alert's reading, and what it said.
    told: BTreeSet<(u64, Said)>,
    former: FormerWarnings,
    /// The ids of those among them that still stand.
    standing: Vec<String>,
    duty: Turns,
    /// The readings before this time are done with. After an absence, the course is derived from here.
    judged_ms: Option<u64>,
    /// It holds all that was told of the readings from this time on, so late evidence can take `judged_ms` back here.
    kept_from_ms: Option<u64>,
    editions: Editions,
    /// Of the date of the last edition.
    doubt: Doubt,
    /// The feed had other settings until this time, which are older than the ledger and so among no editions.
    unknown_until_ms: u64,
    /// Only data format 10 has this: the name of the duty officer's stage that stands.
    #[serde(skip_serializing)]
    stage: Option<String>,
}

/// The level of a warning's stage, and whether the warning was real. `None` is an all clear.
type Said = Option<(i32, bool)>;

fn said(alert: &Alert) -> Said {
    Some((height(alert.stage.as_ref())?, alert.heading().status == AlertStatus::Actual))
}

pub struct Teller {
    subject: Subject,
    ledger: Ledger,
    /// The subject's settings came into force at this time.
    since_ms: u64,
    /// The last reading before that, if it has just been shown one.
    opening: Option<Evidence>,
    news: Vec<Notice>,
    /// The time of the newest reading or bracket, on whatever datum.
    pub heard_ms: Option<u64>,
    /// An uptime, and the time of the newest reading by then.
    looked: Option<(u64, u64)>,
}

impl Teller {
    pub fn new(
        subject: Subject,
        edition: Edition,
        mut ledger: Ledger,
        given: &Given,
        at: Loading,
    ) -> Self {
        if ledger.editions.is_empty() {
            ledger.take_over_format_10(&subject, at.clock_ms);
            ledger.unknown_until_ms = given.since_ms();
        }
        let before_ms = ledger.editions.since_ms();
        ledger.editions.load(edition, at.edited_ms);
        let (since_ms, news) = (ledger.editions.since_ms(), Vec::new());
        ledger.doubt.renew(since_ms != before_ms, since_ms, at);
        Self { subject, ledger, since_ms, opening: None, news, heard_ms: None, looked: None }
    }

    pub fn editions(&self) -> &Editions {
        &self.ledger.editions
    }

    /// If the settings are dated after `bound_ms`, it takes them for loaded now. Returns whether they were.
    /// A clock that no witness has confirmed moves no date that they have.
    pub fn redate_to(&mut self, bound_ms: u64, now_ms: u64, is_confirmed: bool) -> bool {
        let is_ahead = self.since_ms > bound_ms && (is_confirmed || self.ledger.doubt.is_open());
        if is_ahead {
            self.ledger.editions.redate_to(now_ms);
            self.ledger.duty.redate_to(now_ms);
            self.since_ms = now_ms;
        }
        is_ahead
    }

    /// Takes the time of this start, as it is now known. Returns whether a slow clock had dated new settings too early.
    pub fn correct_the_date(&mut self, start_ms: u64, is_confirmed: bool) -> bool {
        let date_ms = self.ledger.doubt.correct(self.since_ms, start_ms, is_confirmed);
        let Some(date_ms) = date_ms else { return false };
        self.ledger.editions.postdate_the_last(date_ms);
        self.since_ms = date_ms;
        true
    }

    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// The place with the duty officer's stages, if it has any.
    pub fn duty(&self) -> Option<&Place> {
        Some(&self.subject.place).filter(|it| !it.stages.is_empty())
    }

    /// Oldest first, and an alert before a stage of the same reading.
    pub fn take_news(&mut self) -> Vec<Notice> {
        self.news.sort_by_cached_key(|it| (it.time.clone(), it.kind != Kind::Alert));
        std::mem::take(&mut self.news)
    }

    /// Takes the time of the newest reading, and returns the time from which it must be shown the readings.
    ///
    /// That time stays half an hour of uptime behind, so that a relay may be stopped while it fills a long gap.
    pub fn look_from_ms(&mut self, latest_ms: u64, uptime_ms: u64) -> u64 {
        let ledger = &mut self.ledger;
        let judged_ms = ledger.judged_ms.get_or_insert(latest_ms);
        let kept_from_ms = ledger.kept_from_ms.get_or_insert(*judged_ms);
        let (looked_ms, newest_ms) = *self.looked.get_or_insert((uptime_ms, 0));
        if uptime_ms >= looked_ms + RENEW_MS {
            self.looked = Some((uptime_ms, latest_ms));
            let window_ms = latest_ms.saturating_sub(EXPIRE_MS);
            *judged_ms = newest_ms.min(window_ms).max(*judged_ms);
            let oldest_ms = latest_ms.saturating_sub(REMEMBERED_MS);
            *kept_from_ms = oldest_ms.min(*judged_ms).max(*kept_from_ms);
            let from_ms = window_ms.min(*kept_from_ms);
            ledger.told.retain(|it| it.0 >= from_ms);
            ledger.editions.forget_before(from_ms);
            ledger.duty.forget_before(*kept_from_ms);
        }
        *judged_ms
    }

    /// The time of the earliest reading whose late evidence it can still tell of.
    pub fn kept_from_ms(&self) -> Option<u64> {
        self.ledger.kept_from_ms
    }

    /// The reading of this time has gained evidence, so it must be shown the readings from there again.
    pub fn look_back_to(&mut self, time_ms: u64) {
        let from_ms = self.ledger.kept_from_ms.map(|it| it.max(time_ms));
        if from_ms.is_some() && from_ms < self.ledger.judged_ms {
            (self.ledger.judged_ms, self.looked) = (from_ms, None);
        }
    }

    /// Lets `show` give it readings that it judges by other settings, which came into force at `since_ms`.
    pub fn by_former(&mut self, subject: Subject, since_ms: u64, show: impl FnOnce(&mut Self)) {
        let own = (std::mem::replace(&mut self.subject, subject), self.since_ms);
        (self.since_ms, self.opening) = (since_ms, None);
        show(self);
        self.judge_the_opening();
        (self.subject, self.since_ms) = own;
    }

    /// Takes a reading for the duty officer's stages.
    pub fn observe(&mut self, reading: Evidence) {
        if reading.time_ms < self.since_ms {
            self.opening = Some(reading);
        } else {
            self.judge_the_opening();
            self.judge(reading, reading.time_ms);
        }
    }

    /// An epoch is lacking, so the reading before it is not known to be the last before the settings.
    pub fn note_a_gap(&mut self) {
        self.opening = None;
    }

    /// New settings begin with the level at the moment of their loading, since the reach may be silent.
    pub fn judge_the_opening(&mut self) {
        if let Some(reading) = self.opening.take() {
            self.judge(reading, self.since_ms);
        }
    }

    fn judge(&mut self, reading: Evidence, time_ms: u64) {
        if Some(time_ms) >= self.ledger.judged_ms {
            self.news.extend(self.ledger.duty.take(&self.subject, reading, time_ms));
        }
    }

    /// Takes the feed's messages, and the common ones that change the stage. The feed has no room for a crest whose
    /// evidence comes after a later message, but the agency must hear of it.
    pub fn note_alerts(&mut self, changes: &[Change], present: Present) {
        let Present { given, now_ms, .. } = present;
        let (ledger, subject) = (&mut self.ledger, &self.subject);
        // What had expired before the agency was first told of anything is no news.
        let judged_ms = ledger.judged_ms.unwrap_or(u64::MAX);
        let is_news = |it: &Alert| it.is_unexpired(now_ms) || it.heading().sent_ms >= judged_ms;
        let key = |it: &Alert| (it.reading.time_ms, said(it));
        let names = || given.alerts.iter().map(|it| &it.heading().name);
        if !given.alerts.is_empty() && !names().eq(&ledger.seen) {
            let seen = std::mem::replace(&mut ledger.seen, names().cloned().collect());
            let unseen = given.alerts.iter().filter(|it| !seen.contains(&it.heading().name));
            self.news.extend(unseen.filter(|it| is_news(it)).map(|it| subject.notice_of(it)));
        }
        ledger.told.extend(given.alerts.iter().filter(|it| is_news(it)).map(key));
        let standing = given.alerts.back().and_then(said);
        ledger.unknown_until_ms = ledger.unknown_until_ms.min(given.since_ms());
        let known_ms = ledger.unknown_until_ms;
        let is_due = |it: &Alert| is_news(it) && it.reading.time_ms >= known_ms;
        for (at, change) in changes.iter().enumerate().filter(|it| is_due(&it.1.alert)) {
            let ((from_ms, stage), next) = (key(&change.alert), changes.get(at + 1));
            let until_ms = next.map_or(u64::MAX, |it| it.alert.reading.time_ms);
            let before = ledger.told.range(..(from_ms, None)).next_back().and_then(|it| it.1);
            let mut since = ledger.told.range((from_ms, None)..);
            // A warning by former settings is not renewed, and so has run out by then.
            let has_lapsed = change.until_ms.saturating_add(EXPIRE_MS) <= now_ms;
            let superseded = next.is_some() || since.clone().next().is_some() || has_lapsed;
            let is_told = since.any(|it| it.0 < until_ms && it.1 == stage)
                || (change.is_first && before == stage);
            // The feed decides when the present stage is told, and when an all clear may be given.
            let is_former_warning = change.until_ms < u64::MAX && stage.is_some();
            if !is_told && (next.is_some() || stage == standing || is_former_warning) {
                self.news.push(Notice { superseded, ..subject.notice_of(&change.alert) });
                ledger.told.insert((from_ms, stage));
                if is_former_warning && next.is_none_or(|it| it.until_ms != change.until_ms) {
                    ledger.former.add(change);
                }
            }
        }
        let told = changes.iter().map(|it| &*it.alert).filter(|it| ledger.told.contains(&key(it)));
        told.chain(&given.alerts).for_each(|it| ledger.former.note(it, present));
        if let Some(all_clear) = ledger.former.all_clear(present) {
            self.news.push(subject.notice_of(&all_clear));
            ledger.told.insert(key(&all_clear));
        }
        let ids = ledger.former.standing(present).map(|it| subject.id(&it.heading().name));
        ledger.standing = ids.collect();
        self.news.iter_mut().for_each(|it| it.superseded &= !ledger.still_stands(it));
    }
}

impl Ledger {
    pub fn has_editions(&self) -> bool {
        !self.editions.is_empty()
    }

    /// Whether it is a warning by former settings that no later message has replaced.
    pub fn still_stands(&self, notice: &Notice) -> bool {
        self.standing.contains(&notice.id)
    }

    /// Data format 10 saved no editions. If the settings have been edited since, the stages that were last in force
    /// make the first, provided that the feed's digest bears them out.
    pub fn with_former_stages(
        self,
        former: &Place,
        present: &Settings,
        given: &Given,
        at: Loading,
    ) -> Self {
        if self.has_editions() || given.is_by(present) {
            return self;
        }
        let [public, place] = former.public_and_duty();
        let by = |status| {
            Settings::new(&present.title, Issuer { status, ..present.issuer.clone() }, &public)
        };
        let candidates = [AlertStatus::Actual, AlertStatus::Exercise, AlertStatus::Test].map(by);
        let Some(settings) = candidates.iter().find(|it| given.is_by(it)) else { return self };
        let (edition, status) = (Edition::new(settings, &place), settings.issuer.status);
        Teller::new(Subject { place, status }, edition, self, given, at).ledger
    }

    /// That release looked back for 90 minutes at most, so its `judged_ms` may be far behind what it has told.
    fn take_over_format_10(&mut self, subject: &Subject, now_ms: u64) {
        let Some(time_ms) = self.judged_ms else { return };
        let name = self.stage.take();
        let stage = subject.place.stages.iter().find(|it| Some(&it.name) == name.as_ref());
        self.duty = Turns::having_told(subject, stage, time_ms);
        self.judged_ms = Some(now_ms.saturating_sub(EXPIRE_MS).max(time_ms + 1));
    }
}
