//! The notices of the duty officer's stages, and the record of them.
//!
//! What was told is remembered whole: the stage with its level, its datum and the status. A stage that differs from
//! it in any of these is news, so no edit of the settings can pass a stage off as told.

use basin_reading::Datum;
use serde::{Deserialize, Serialize};

use super::notice::{Kind, Notice, Subject};
use crate::course::{height, is_still_at, next_stage};
use crate::evidence::Evidence;
use crate::{AlertStatus, Place, Stage, words};

/// A reading at which the stage changed, or went over to another datum.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Turn {
    /// That of the reading, or of the loading of the settings that began with it.
    time_ms: u64,
    /// It is the latter, and so comes before a reading of the same time.
    is_opening: bool,
    /// It caused no notice, and so may be judged anew.
    is_silent: bool,
    status: AlertStatus,
    datum: Option<Datum>,
    /// The stage that the duty officer knows of from then on.
    said: Option<Stage>,
    /// The reading itself reached that stage, which so stands though the relay may lose the reading.
    is_proved: bool,
    /// Likewise, the reading itself was below every higher stage.
    is_capped: bool,
    /// The stage at that reading, which later evidence may have shown to be another.
    held: Option<Stage>,
}

impl Turn {
    /// One of its stages, on the place's datum. Stages go over to another datum by their names. One that
    /// has been raised since stays as far below its namesake, and one that differs otherwise counts as never told.
    fn on(&self, place: &Place, stage: &Option<Stage>) -> Option<Stage> {
        let (stage, datum) = (stage.as_ref()?, self.datum.as_ref());
        let stated = place.other_datums.iter().find(|it| Datum::are_same(it.datum.as_ref(), datum));
        let is_kept =
            |it: &Stage| it == stage || (it.name == stage.name && it.level_mm > stage.level_mm);
        place.carry(stage, datum).filter(|_| stated.is_none_or(|it| it.stages.iter().any(is_kept)))
    }
}

/// Oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Turns(Vec<Turn>);

impl Turns {
    pub fn having_told(subject: &Subject, stage: Option<&Stage>, time_ms: u64) -> Self {
        Self(vec![Turn { is_proved: true, ..subject.turn(stage, time_ms) }])
    }

    pub fn redate_to(&mut self, latest_ms: u64) {
        self.0.iter_mut().for_each(|it| it.time_ms = it.time_ms.min(latest_ms));
    }

    pub fn forget_before(&mut self, time_ms: u64) {
        let done = self.0.partition_point(|it| it.time_ms < time_ms);
        self.0.drain(..done.saturating_sub(1));
    }

    /// Judges a reading as of this time. It may have been judged before, by other evidence.
    pub fn take(&mut self, subject: &Subject, reading: Evidence, time_ms: u64) -> Option<Notice> {
        let (Subject { place, status }, turns) = (subject, &mut self.0);
        let is_opening = time_ms != reading.time_ms;
        let order = |it: &Turn| (it.time_ms, !it.is_opening).cmp(&(time_ms, !is_opening));
        let at = turns.partition_point(|it| order(it).is_lt());
        if turns.get(at).is_some_and(|it| order(it).is_eq() && it.is_silent) {
            turns.remove(at);
        }
        let before = at.checked_sub(1).map(|it| turns[it].clone());
        let same = turns.get(at).filter(|it| order(it).is_eq()).cloned();
        let is_at = |it: &Stage| is_still_at(it, place.hysteresis_mm, reading);
        let higher = |one, other| std::cmp::max_by_key(one, other, |it| height(*it));

        let held = before.as_ref().and_then(|it| it.on(place, &it.held));
        // What a test has said is news again when the notices become real, and is no ground for a real one.
        let told = before.as_ref().filter(|it| it.status == *status);
        let said = told.and_then(|it| it.on(place, &it.said));
        let said_then = same.as_ref().and_then(|it| it.on(place, &it.said));
        let (held, said) = (held.as_ref(), said.as_ref());
        let (proved, mut stage) =
            (next_stage(place, None, reading), next_stage(place, held, reading));
        // The river has not fallen below a stage that has been set higher, perhaps by a typing error.
        let is_raised = |it: &&Stage| height(named(place, it)) > Some(it.level_mm);
        stage = higher(said.filter(|it| said == held && is_raised(it) && is_at(it)), stage);
        // It is news if it differs from what was said, or from what later evidence has shown to be so.
        let mut known = if said == stage { told.and(held) } else { said };
        if let Some(turn) = &same {
            let said = said_then.as_ref();
            if turn.is_capped && height(stage) > height(said) {
                stage = higher(proved, said);
            }
            stage = higher(stage, said.filter(|_| turn.is_proved));
            turns[at].held = stage.cloned();
            // A receiver goes by the time, so the next reading puts a notice right, unless this one is a crest.
            if height(stage) <= height(known).max(height(said)) {
                return None;
            }
            turns.remove(at);
            known = said;
        }
        // Nothing is told of a stage that the settings have lost.
        let remains = |it: &Stage| {
            named(place, it).is_some() || place.stages.iter().any(|own| own.level_mm == it.level_mm)
        };
        let left =
            known.filter(|it| height(stage) < Some(it.level_mm) && remains(it) && !is_at(it));
        let crossing = match left {
            Some(left) => Some(("fallen below", left)),
            None => stage.filter(|_| stage != known).map(|it| ("reached", it)),
        };
        let is_carried_over = before.as_ref().is_some_and(|it| it.held.as_ref() != stage);
        if crossing.is_none() && !is_carried_over {
            return None;
        }
        let superseded = turns[at..].iter().any(|it| !it.is_silent || it.said.is_none());
        let (is_proved, is_silent) = (stage == proved, crossing.is_none());
        let is_capped = stage == next_stage(place, place.stages.last(), reading);
        let turn = subject.turn(stage, time_ms);
        turns.insert(at, Turn { is_opening, is_silent, is_proved, is_capped, ..turn });
        Some(Notice { superseded, ..subject.stage_notice(reading, crossing?, stage, is_opening) })
    }
}

fn named<'a>(place: &'a Place, stage: &Stage) -> Option<&'a Stage> {
    place.stages.iter().find(|it| it.name == stage.name)
}

impl Subject {
    fn turn(&self, stage: Option<&Stage>, time_ms: u64) -> Turn {
        let (status, datum) = (self.status, self.place.datum.clone());
        let (said, held) = (stage.cloned(), stage.cloned());
        let (is_opening, is_silent, is_proved, is_capped) = Default::default();
        Turn { time_ms, is_opening, is_silent, status, datum, said, is_proved, is_capped, held }
    }

    /// New settings judge the reading that they open with a second time.
    fn stage_notice(
        &self,
        reading: Evidence,
        (way, crossed): (&str, &Stage),
        stage: Option<&Stage>,
        is_opening: bool,
    ) -> Notice {
        let advice = stage.and_then(|it| it.instruction.as_deref()).unwrap_or_default();
        let news = format!(
            "the river has {way} the {} stage of {} m, which is not published. It stood {} at {}. {advice}",
            crossed.name,
            words::metres(&crossed.level_mm),
            words::span(reading.if_borne_out().range_mm().unwrap_or_default()),
            words::date_and_clock(&reading.time_ms),
        );
        // Relays that hold other reports may find another stage in this reading, and must then give another id.
        let matter = serde_json::json!([self.status, stage.map(|it| (&it.name, it.severity))]);
        let matter = format!("{matter}{}", if is_opening { &news } else { "" });
        let (time_ms, sum) = (reading.time_ms, crc32fast::hash(matter.as_bytes()));
        let name = format!("stage-{time_ms}-{sum:08x}");
        self.notice(Kind::Stage, &name, time_ms, stage, news.trim_end())
    }
}
