//! Which notices a reach has caused, and which of them still wait. The caller gives it the time.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use basin_archive::Archive;
use basin_reading::Epoch;
use serde::{Deserialize, Serialize};

use crate::alerts::{EXPIRE_MS, Given, outcomes};
use crate::course::{height, next_stage};
use crate::evidence::Evidence;
use crate::{AlertStatus, Place, Severity, Stage, words};

/// More than a day of a flood's renewals. Beyond it the oldest go, which later ones have superseded.
pub const MOST_WAITING: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// A message of the public feed.
    Alert,
    /// The river has reached or left a stage of the duty officer.
    Stage,
    Silent,
    Resumed,
}

impl Kind {
    fn supersedes(self, earlier: Self) -> bool {
        self == earlier
            || [self, earlier].iter().all(|it| matches!(it, Self::Silent | Self::Resumed))
    }
}

/// The body of a post. `docs/runbooks/notify-the-agency.md` describes it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notice {
    pub id: String,
    pub kind: Kind,
    pub status: AlertStatus,
    pub reach: String,
    pub place: String,
    pub time: String,
    pub text: String,
    /// The stage that stands after an alert or a change of stage.
    pub stage: Option<String>,
    pub severity: Option<Severity>,
    pub cap: Option<String>,
    /// A later notice on the same matter waits behind this one.
    pub superseded: bool,
}

/// What a reach's notices are about.
#[derive(Clone, Copy)]
pub struct Subject<'a> {
    /// With only the duty officer's stages.
    pub place: &'a Place,
    pub status: AlertStatus,
}

impl Subject<'_> {
    fn notice(
        self,
        kind: Kind,
        name: &str,
        time_ms: u64,
        stage: Option<&Stage>,
        news: &str,
    ) -> Notice {
        let (Self { place, status }, reach) = (self, self.place.reach);
        Notice {
            id: format!("basin-{reach}-{name}"),
            kind,
            status,
            reach: reach.to_string(),
            place: place.name.clone(),
            time: words::rfc3339(&time_ms),
            text: status.label(&format!("{}: {news}", place.name)),
            stage: stage.map(|it| it.name.clone()),
            severity: stage.map(|it| it.severity),
            cap: None,
            superseded: false,
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Outbox {
    /// Oldest first.
    waiting: VecDeque<Notice>,
    /// The names of the feed's messages that it has been through.
    seen: Vec<String>,
    /// The duty officer's stage that stands, by its name, which a new datum keeps.
    stage: Option<String>,
    /// The time of the last reading that was held against those stages. It is saved only with a notice.
    judged_ms: Option<u64>,
    /// While the reach is silent, the time of its last reading, or 0.
    silent_since_ms: Option<u64>,
    /// When this process first looked. A relay that starts needs time to catch up.
    #[serde(skip)]
    watched_from_ms: Option<u64>,
}

/// What each of these epochs proves. It reads the disk.
pub fn read(duty: &Place, archive: &Archive, epochs: RangeInclusive<Epoch>) -> Vec<Evidence> {
    let outcomes = outcomes(archive, *epochs.start(), *epochs.end());
    outcomes.filter_map(|it| Evidence::of(it, archive, duty)).collect()
}

/// Each `note_` returns whether there is something to save.
impl Outbox {
    pub fn next(&self) -> Option<Notice> {
        let first = self.waiting.front()?;
        let superseded = self.waiting.iter().skip(1).any(|it| it.kind.supersedes(first.kind));
        Some(Notice { superseded, ..first.clone() })
    }

    pub fn remove(&mut self, id: &str) {
        if self.waiting.front().is_some_and(|it| it.id == id) {
            self.waiting.pop_front();
        }
    }

    fn push(&mut self, notice: Notice) {
        self.waiting.push_back(notice);
        let is_superseded = |at: &usize| {
            self.waiting.range(at + 1..).any(|it| it.kind.supersedes(self.waiting[*at].kind))
        };
        if self.waiting.len() > MOST_WAITING
            && let Some(at) = (0..MOST_WAITING).find(is_superseded)
            && let Some(lost) = self.waiting.remove(at)
        {
            tracing::error!(id = lost.id, "too many notices wait, so a superseded one is dropped");
        }
    }

    /// Forgets a stage that the settings have lost, so that it is news if it comes back. Readings that pass while
    /// there are no stages are never held against later ones.
    pub fn note_stages(&mut self, duty: &Place) -> bool {
        let is_lost = |name: &mut String| duty.stages.iter().all(|it| it.name != *name);
        self.stage.take_if(is_lost).is_some()
            | self.judged_ms.take_if(|_| duty.stages.is_empty()).is_some()
    }

    /// A message that had expired before this relay first saw it is no news.
    pub fn note_alerts(&mut self, subject: Subject, given: &Given, now_ms: u64) -> bool {
        let names = || given.alerts.iter().map(|it| &it.heading().name);
        if given.alerts.is_empty() || names().eq(&self.seen) {
            return false;
        }
        let seen = std::mem::replace(&mut self.seen, names().cloned().collect());
        let news = given.alerts.iter().filter(|it| !seen.contains(&it.heading().name));
        for alert in news.filter(|it| it.is_unexpired(now_ms)) {
            let (heading, document) = (alert.heading(), &alert.document);
            self.push(Notice {
                status: heading.status,
                text: format!("{}. {}", document.labelled_title(), document.summary),
                cap: Some(document.xml.clone()),
                ..subject.notice(
                    Kind::Alert,
                    &heading.name,
                    heading.sent_ms,
                    alert.stage.as_ref(),
                    "",
                )
            });
        }
        true
    }

    /// `newest_ms` is the time of the newest reading or bracket.
    pub fn note_silence(
        &mut self,
        subject: Subject,
        newest_ms: Option<u64>,
        now_ms: u64,
        silence_ms: u64,
    ) -> bool {
        let watched_from_ms =
            self.watched_from_ms.insert(now_ms.min(self.watched_from_ms.unwrap_or(now_ms)));
        let is_long = |since_ms: u64| now_ms.saturating_sub(since_ms) > silence_ms;
        let last_ms = newest_ms.unwrap_or(0);
        let when = words::date_and_clock(&last_ms);
        let notice = match self.silent_since_ms {
            None if is_long(last_ms.max(*watched_from_ms)) => {
                self.silent_since_ms = Some(last_ms);
                let since = newest_ms.map(|_| format!(" since {when}")).unwrap_or_default();
                let news = format!("no level{since}. No warning can be raised or ended.");
                // This date is the same at every relay, and comes before any relay's end of the silence.
                let began_ms = newest_ms.map_or(now_ms, |it| it + silence_ms);
                subject.notice(Kind::Silent, &format!("silent-{last_ms}"), began_ms, None, &news)
            }
            Some(since_ms) if since_ms < last_ms && !is_long(last_ms) => {
                self.silent_since_ms = None;
                let news = format!("there is a level again, of {when}.");
                subject.notice(Kind::Resumed, &format!("resumed-{since_ms}"), now_ms, None, &news)
            }
            _ => return false,
        };
        self.push(notice);
        true
    }

    /// The epochs up to `latest` that have yet to be held against the duty officer's stages. After an absence
    /// they go back as far as the feed does.
    pub fn unread(
        &self,
        duty: &Place,
        archive: &Archive,
        latest: Evidence,
    ) -> Option<RangeInclusive<Epoch>> {
        if duty.stages.is_empty() || self.judged_ms >= Some(latest.time_ms) {
            return None;
        }
        let epoch_at = |time_ms| archive.schedule().epoch_at(time_ms);
        let first = self.judged_ms.map_or(latest.epoch, |it| epoch_at(it) + 1);
        let first = first.max(epoch_at(latest.time_ms.saturating_sub(EXPIRE_MS)));
        let on_datum = duty.stage_epochs(archive);
        on_datum.contains(&latest.epoch).then(|| first.max(on_datum.start)..=latest.epoch)
    }

    pub fn note_readings(&mut self, subject: Subject, readings: &[Evidence]) -> bool {
        let (stages, mut has_changed) = (&subject.place.stages, false);
        let mut held = stages.iter().find(|it| Some(&it.name) == self.stage.as_ref());
        for &reading in readings {
            has_changed |= self.judged_ms.replace(reading.time_ms).is_none();
            let stage = next_stage(subject.place, held, reading);
            let (way, crossed) = match (stage, held) {
                (Some(stage), _) if height(Some(stage)) > height(held) => ("reached", stage),
                (_, Some(held)) if height(stage) < height(Some(held)) => ("fallen below", held),
                _ => continue,
            };
            let advice = stage.and_then(|it| it.instruction.as_deref()).unwrap_or_default();
            let news = format!(
                "the river has {way} the {} stage of {} m, which is not published. It stood {} at {}. {advice}",
                crossed.name,
                words::metres(&crossed.level_mm),
                words::span(reading.if_borne_out().range_mm().unwrap_or_default()),
                words::date_and_clock(&reading.time_ms),
            );
            let name = format!("stage-{}", reading.time_ms);
            self.push(subject.notice(Kind::Stage, &name, reading.time_ms, stage, news.trim_end()));
            (held, self.stage, has_changed) = (stage, stage.map(|it| it.name.clone()), true);
        }
        has_changed
    }
}
