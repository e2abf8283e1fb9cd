//! Which notices the course of the river calls for.
//!
//! It has no place of its own among the epochs. The feed's watcher shows it each reading as it derives the course,
//! and shows them again from any epoch that has gained evidence. The [`Ledger`] keeps a notice from being made twice.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use basin_reading::Datum;
use serde::{Deserialize, Serialize};

use super::notice::{Kind, Notice, Subject};
use crate::alerts::{Alert, EXPIRE_MS, Given, RENEW_MS};
use crate::course::{height, is_still_at, next_stage};
use crate::evidence::Evidence;
use crate::{AlertStatus, Place, Stage, words};

/// Evidence that comes so late still causes notices.
const REMEMBERED_MS: u64 = 14 * 86_400_000;

/// What the agency has been told.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Ledger {
    /// The names of the feed's messages that it has been through.
    seen: Vec<String>,
    /// The time of each alert's reading, and the level of its stage.
    alerts: BTreeSet<(u64, Option<i32>)>,
    /// The notices of the duty officer's stages, by the time of their readings.
    turns: Vec<Turn>,
    /// The readings before this time are done with. After an absence, the course is derived from here.
    judged_ms: Option<u64>,
    /// It holds all that was told of the readings from this time on, so late evidence can take `judged_ms` back here.
    kept_from_ms: Option<u64>,
    ladder: Option<Ladder>,
    /// When the relay went over to the stages of the present datum.
    pub new_datum_ms: Option<u64>,
    /// The time of the first reading since the ladder changed. New stages cause no notice for the past.
    ladder_from_ms: Option<u64>,
    /// The ladder before that, and the time from which it judges the readings that the relay has missed.
    former: Option<(Ladder, u64)>,
    /// Only data format 10 has this: the name of the duty officer's stage that stands.
    #[serde(skip_serializing)]
    stage: Option<String>,
}

/// The settings that decide the notices of the duty officer's stages.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Ladder {
    status: AlertStatus,
    datum: Option<Datum>,
    hysteresis_mm: u32,
    levels_mm: BTreeMap<String, i32>,
}

impl Ladder {
    /// The place's stage that stands for each of its own, by its own names.
    ///
    /// A stage keeps its name or its level. If names have moved along the ladder, the match that keeps the most
    /// and the lowest levels counts, since a crest goes untold at a level that is lost. The names win a tie.
    fn successors<'a>(&self, place: &'a Place) -> BTreeMap<&str, &'a Stage> {
        let matched = |passes: [bool; 2]| {
            let mut found = BTreeMap::<&str, &Stage>::new();
            for by_name in passes {
                for (name, level_mm) in &self.levels_mm {
                    let fits = |it: &&Stage| {
                        let is_alike =
                            if by_name { it.name == *name } else { it.level_mm == *level_mm };
                        is_alike && found.values().all(|taken| taken.name != it.name)
                    };
                    if let Some(stage) = place.stages.iter().find(fits) {
                        found.entry(name).or_insert(stage);
                    }
                }
            }
            found
        };
        std::cmp::max_by_key(matched([false, true]), matched([true, false]), |found| {
            (found.len(), Reverse(found.keys().map(|it| self.levels_mm[*it]).min()))
        })
    }

    fn applied_to(&self, place: &Place) -> Place {
        let at_its_level =
            |(name, it): (&str, &Stage)| Stage { level_mm: self.levels_mm[name], ..it.clone() };
        let mut stages = Vec::from_iter(self.successors(place).into_iter().map(at_its_level));
        stages.sort_by_key(|it| it.level_mm);
        Place { stages, hysteresis_mm: self.hysteresis_mm, ..place.clone() }
    }
}

/// It goes by the stages' names, which a new datum keeps.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Turn {
    time_ms: u64,
    status: AlertStatus,
    /// The stage that the notice gave, as it was set then.
    said: Option<Stage>,
    /// The reading itself reached that stage, which so stands though the relay may lose the reading.
    is_proved: bool,
    /// The stage at that reading, which later evidence may have shown to be another.
    held: Option<String>,
}

pub struct Teller {
    subject: Subject,
    ledger: Ledger,
    /// The place by the former ladder, with those of its stages that remain.
    former_place: Option<Place>,
    news: Vec<Notice>,
    /// The time of the newest reading or bracket, on whatever datum.
    pub heard_ms: Option<u64>,
    /// An uptime, and the time of the newest reading by then.
    looked: Option<(u64, u64)>,
}

impl Teller {
    pub fn new(subject: Subject, mut ledger: Ledger, now_ms: u64) -> Self {
        let (Subject { place, status }, levels) = (&subject, subject.place.stages.iter());
        let ladder = Ladder {
            status: *status,
            datum: place.datum.clone(),
            hysteresis_mm: place.hysteresis_mm,
            levels_mm: levels.map(|it| (it.name.clone(), it.level_mm)).collect(),
        };
        match &ledger.ladder {
            None => ledger.take_over_format_10(&subject, now_ms),
            Some(old) if *old == ladder => {}
            // No reading on a new datum has been held against other stages.
            Some(old) if old.datum != ladder.datum => {
                (ledger.former, ledger.new_datum_ms) = (None, Some(now_ms))
            }
            Some(old) => {
                // What was told of a stage does not hold for another that has taken its name, and is forgotten below.
                let successors = old.successors(place);
                for Turn { said, held, .. } in &mut ledger.turns {
                    let names = said.iter_mut().map(|it| &mut it.name).chain(held);
                    for name in names.filter(|it| ladder.levels_mm.contains_key(*it)) {
                        if successors.get(name.as_str()).is_some_and(|it| it.name != *name) {
                            name.clear();
                        }
                    }
                }
                if let Some(from_ms) = ledger.ladder_from_ms.take() {
                    let untold_ms = ledger.turns.last().map_or(0, |it| it.time_ms + 1);
                    ledger.former = Some((old.clone(), from_ms.max(untold_ms)));
                }
            }
        }
        // A stage that the settings have lost is news if it comes back.
        for turn in &mut ledger.turns {
            turn.said.take_if(|it| !ladder.levels_mm.contains_key(&it.name));
            turn.held.take_if(|it| !ladder.levels_mm.contains_key(it));
        }
        ledger.ladder = Some(ladder);
        let former_place = ledger.former.as_ref().map(|(old, _)| old.applied_to(place));
        Self { subject, ledger, former_place, news: Vec::new(), heard_ms: None, looked: None }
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
        ledger.ladder_from_ms.get_or_insert(latest_ms);
        let judged_ms = ledger.judged_ms.get_or_insert(latest_ms);
        let kept_from_ms = ledger.kept_from_ms.get_or_insert(*judged_ms);
        let (looked_ms, newest_ms) = *self.looked.get_or_insert((uptime_ms, 0));
        if uptime_ms >= looked_ms + RENEW_MS {
            self.looked = Some((uptime_ms, latest_ms));
            let window_ms = latest_ms.saturating_sub(EXPIRE_MS);
            *judged_ms = newest_ms.min(window_ms).max(*judged_ms);
            let oldest_ms = latest_ms.saturating_sub(REMEMBERED_MS);
            *kept_from_ms = oldest_ms.min(*judged_ms).max(*kept_from_ms);
            ledger.alerts.retain(|it| it.0 >= window_ms.min(*kept_from_ms));
            let done = ledger.turns.partition_point(|it| it.time_ms < *kept_from_ms);
            ledger.turns.drain(..done.saturating_sub(1));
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

    /// The places with the public stages and the duty officer's, on each other datum that has stages.
    pub fn other_datums(&self) -> Vec<[Place; 2]> {
        let place = &self.subject.place;
        place.other_datums.iter().map(|it| place.with_only(it.clone()).public_and_duty()).collect()
    }

    /// Lets `show` give it readings on an earlier datum, which it holds against that datum's stages.
    pub fn on_another_datum(&mut self, duty: Place, show: impl FnOnce(&mut Self)) {
        let own = (std::mem::replace(&mut self.subject.place, duty), self.former_place.take());
        show(self);
        (self.subject.place, self.former_place) = own;
    }

    /// Takes a reading for the duty officer's stages. Those before `datum_from_ms` are on another datum.
    pub fn observe(&mut self, reading: Evidence, datum_from_ms: u64) {
        let (Subject { place, status }, ledger) = (&self.subject, &mut self.ledger);
        if Some(reading.time_ms) < ledger.judged_ms {
            return;
        }
        let (place, status) = match ledger.former.as_ref().zip(self.former_place.as_ref()) {
            _ if Some(reading.time_ms) >= ledger.ladder_from_ms => (place, *status),
            Some(((old, from_ms), place)) if reading.time_ms >= *from_ms => (place, old.status),
            _ => return,
        };
        let named = |name: &String| place.stages.iter().find(|it| it.name == *name);
        let stage_of = |turn: &Turn| named(&turn.said.as_ref()?.name);
        // What a test has said is news again when the notices become real.
        let said_by = |turn: &Turn| stage_of(turn).filter(|_| turn.status == status);
        let higher = |one, other| std::cmp::max_by_key(one, other, |it| height(*it));

        let at = ledger.turns.partition_point(|it| it.time_ms < reading.time_ms);
        let before = ledger.turns[..at].last();
        let held = before.and_then(|it| named(it.held.as_ref()?));
        let mut stage = next_stage(place, held, reading);
        // The river has not fallen below a stage that has been set higher, perhaps by a typing error.
        if let Some(turn) = before.filter(|it| it.time_ms >= datum_from_ms)
            && let Some(old) = turn.said.as_ref().filter(|it| turn.held.as_ref() == Some(&it.name))
            && is_still_at(old, place.hysteresis_mm, reading)
        {
            stage = higher(stage, stage_of(turn));
        }
        // It is news if it differs from what was said, or from what later evidence has shown to be so.
        let said = before.and_then(said_by);
        let mut said = if said == stage { held } else { said };
        if let Some(turn) = ledger.turns.get_mut(at).filter(|it| it.time_ms == reading.time_ms) {
            stage = higher(stage, stage_of(turn).filter(|_| turn.is_proved));
            turn.held = stage.map(|it| it.name.clone());
            // A receiver goes by the time, so the next reading puts a notice right, unless this one is a crest.
            if height(stage) <= height(said).max(height(said_by(turn))) {
                return;
            }
            said = said_by(&ledger.turns.remove(at));
        }
        let (way, crossed) = match (stage, said) {
            (Some(stage), _) if height(Some(stage)) > height(said) => ("reached", stage),
            (_, Some(said)) if height(stage) < height(Some(said)) => ("fallen below", said),
            _ => return,
        };
        let advice = stage.and_then(|it| it.instruction.as_deref()).unwrap_or_default();
        let news = format!(
            "the river has {way} the {} stage of {} m, which is not published. It stood {} at {}. {advice}",
            crossed.name,
            words::metres(&crossed.level_mm),
            words::span(reading.if_borne_out().range_mm().unwrap_or_default()),
            words::date_and_clock(&reading.time_ms),
        );
        // Relays that hold other reports may find another stage in this reading, and must then give another id.
        let matter =
            serde_json::json!([self.subject.status, stage.map(|it| (&it.name, it.severity))]);
        let (time_ms, sum) = (reading.time_ms, crc32fast::hash(matter.to_string().as_bytes()));
        let name = format!("stage-{time_ms}-{sum:08x}");
        let notice = self.subject.notice(Kind::Stage, &name, time_ms, stage, news.trim_end());
        self.news.push(Notice { superseded: at < ledger.turns.len(), ..notice });
        let (held, is_proved) =
            (stage.map(|it| it.name.clone()), stage == next_stage(place, None, reading));
        let turn = Turn { time_ms, status, said: stage.cloned(), is_proved, held };
        ledger.turns.insert(at, turn);
    }

    /// Takes the feed's messages, and the common ones that change the stage. The feed has no room for a crest whose
    /// evidence comes after a later message, but the agency must hear of it.
    pub fn note_alerts(&mut self, given: &Given, changes: &[&Alert], now_ms: u64) {
        let (ledger, subject) = (&mut self.ledger, &self.subject);
        // What had expired before the agency was first told of anything is no news.
        let judged_ms = ledger.judged_ms.unwrap_or(u64::MAX);
        let is_news = |it: &Alert| it.is_unexpired(now_ms) || it.heading().sent_ms >= judged_ms;
        let key = |it: &Alert| (it.reading.time_ms, height(it.stage.as_ref()));
        let names = || given.alerts.iter().map(|it| &it.heading().name);
        if !given.alerts.is_empty() && !names().eq(&ledger.seen) {
            let seen = std::mem::replace(&mut ledger.seen, names().cloned().collect());
            let unseen = given.alerts.iter().filter(|it| !seen.contains(&it.heading().name));
            self.news.extend(unseen.filter(|it| is_news(it)).map(|it| subject.notice_of(it)));
        }
        ledger.alerts.extend(given.alerts.iter().filter(|it| is_news(it)).map(key));
        let standing = given.alerts.back().and_then(|it| height(it.stage.as_ref()));
        for (at, alert) in changes.iter().enumerate().filter(|it| is_news(it.1)) {
            let ((from_ms, stage_mm), next) = (key(alert), changes.get(at + 1));
            let until_ms = next.map_or(u64::MAX, |it| it.reading.time_ms);
            let mut since = ledger.alerts.range((from_ms, None)..);
            let superseded = next.is_some() || since.clone().next().is_some();
            if !since.any(|it| it.0 < until_ms && it.1 == stage_mm)
                && (next.is_some() || stage_mm == standing)
            {
                self.news.push(Notice { superseded, ..subject.notice_of(alert) });
                ledger.alerts.insert(key(alert));
            }
        }
    }
}

impl Ledger {
    /// That release looked back for 90 minutes at most, so its `judged_ms` may be far behind what it has told.
    fn take_over_format_10(&mut self, subject: &Subject, now_ms: u64) {
        let Some(time_ms) = self.judged_ms else { return };
        let held = self.stage.take();
        let said = subject.place.stages.iter().find(|it| Some(&it.name) == held.as_ref()).cloned();
        self.turns = vec![Turn { time_ms, status: subject.status, said, is_proved: true, held }];
        self.judged_ms = Some(now_ms.saturating_sub(EXPIRE_MS).max(time_ms + 1));
        self.ladder_from_ms = self.judged_ms;
    }
}
