//! Which level a gate is given: only what the stations' reports prove.
//!
//! A signed level is **good** if its bound is narrow. Otherwise the dam moves its last level just into the
//! newest bracket. That level rises only to what an honest gauge has reached, and falls likewise, so liars
//! can hold it still and cannot push it. They could hold it anywhere inside a wide bracket, so a bracket that is
//! wider than the reach's tolerance gives no level.
//!
//! Reports come one by one, ahead of their reading, and the first 15 may be mostly lies. So neither a bracket
//! nor a wide bound counts until it has had a moment to narrow. Epochs only go up, whichever kind a level is.

use std::collections::{BTreeMap, VecDeque};

use basin_reading::{Bracket, Epoch, Schedule};

use crate::clock::Clocks;
use crate::status::{Arrival, Bound, Dated, DatedBracket, Good, Level, Quality, Status};

/// A bracket or a bound gets this part of a period to narrow: 0.5 s at the usual period.
const SETTLING_PARTS: u64 = 10;
/// For a reach whose roster names no tolerance. It is the default of `basin init`.
pub const USUAL_TOLERANCE_MM: u32 = 500;
/// The rate of rise is taken over at least 30 s and at most 5 minutes, at the usual period.
const RISE_EPOCHS: std::ops::RangeInclusive<Epoch> = 6..=60;
const HOUR_MS: i128 = 3_600_000;

pub struct Levels {
    max_bound_mm: u32,
    pub tolerance_mm: u32,
    /// How long the machine had been up when each recent epoch first had a bracket.
    formed_ms: BTreeMap<Epoch, u64>,
    /// The newest bracket that is within the tolerance.
    narrow: Option<DatedBracket>,
    /// The level that was shown for each recent epoch, the oldest first.
    course: VecDeque<Level>,
    /// Earlier levels are on another scale. One may still be shown, but takes no part in the rate of rise.
    course_from: Epoch,
}

impl Levels {
    pub fn new(max_bound_mm: u32) -> Self {
        Self {
            max_bound_mm,
            tolerance_mm: USUAL_TOLERANCE_MM,
            formed_ms: BTreeMap::new(),
            narrow: None,
            course: VecDeque::new(),
            course_from: 0,
        }
    }

    /// A calibration may move the level while the river stays where it is.
    pub fn begin_a_course(&mut self, from_epoch: Epoch) {
        self.course.clear();
        self.course_from = from_epoch;
    }

    /// Takes the brackets that the dam may believe, the oldest first, and decides what `status` shows.
    pub fn renew(
        &mut self,
        status: &mut Status,
        (schedule, brackets): (Schedule, &[(Epoch, Bracket)]),
        clocks: Clocks,
    ) {
        // A level may have expired since the last call, and a controller may have read its successor.
        self.note_what_is_shown(status, clocks);
        self.formed_ms.retain(|epoch, _| brackets.iter().any(|it| it.0 == *epoch));
        for &(epoch, bracket) in brackets {
            let came_ms = *self.formed_ms.entry(epoch).or_insert(clocks.up_ms);
            let at = Dated { epoch, time_ms: schedule.tick_ms(epoch), came_ms };
            self.prove_a_reading(status, DatedBracket { at, bracket });
            self.take_a_bracket(status, DatedBracket { at, bracket }, clocks);
        }
        end_a_good_level(status, clocks);
        self.note_what_is_shown(status, clocks);
        status.moved = self.narrow.and_then(|it| moved_into(status, it, clocks));
        self.note_what_is_shown(status, clocks);
    }

    /// A late report may narrow a good level's bound. A leaver that the dam hears of later does not widen it.
    fn prove_a_reading(&self, status: &mut Status, DatedBracket { at, bracket }: DatedBracket) {
        let known = status.good.filter(|it| it.level().at.epoch == at.epoch);
        let is_news = |it: &Arrival| {
            it.dated().epoch == at.epoch && status.last.is_none_or(|last| last.at.epoch <= at.epoch)
        };
        let Some(arrival) = known.map(|it| it.arrival).or(status.held.filter(is_news)) else {
            return;
        };
        let bound = Bound::of(bracket, arrival.signed.reading.level_mm);
        if bound.mm <= known.map_or(self.max_bound_mm, |it| it.bound.mm) {
            let is_ended = known.is_some_and(|it| it.is_ended);
            status.good = Some(Good { arrival, bound, is_ended });
        }
    }

    fn take_a_bracket(&mut self, status: &mut Status, new: DatedBracket, clocks: Clocks) {
        let is_settled = has_waited(status, new.at, clocks)
            || is_nearly_over(status, new.at, clocks)
            || status.good.is_some_and(|it| it.level().at.epoch >= new.at.epoch);
        let is_newest =
            |old: Option<DatedBracket>| old.is_none_or(|it| it.at.epoch <= new.at.epoch);
        if is_settled && status.is_fresh(new.at, clocks) {
            if is_newest(status.bracket) {
                status.bracket = Some(new);
            }
            if is_newest(self.narrow) && new.bracket.width_mm() <= self.tolerance_mm {
                self.narrow = Some(new);
            }
        }
    }

    fn note_what_is_shown(&mut self, status: &mut Status, clocks: Clocks) {
        let (Quality::Good | Quality::Bracketed, Some(level)) = status.shown(clocks) else {
            return;
        };
        status.last = Some(level);
        let age = |old: &Level| level.at.epoch.saturating_sub(old.at.epoch);
        self.course.retain(|old| (1..=*RISE_EPOCHS.end()).contains(&age(old)));
        let oldest = self.course.front().filter(|it| RISE_EPOCHS.contains(&age(it)));
        status.rise_mm_per_h = oldest.map(|old| {
            let risen_mm = i128::from(level.mm) - i128::from(old.mm);
            let rate = risen_mm * HOUR_MS / i128::from(level.at.time_ms - old.at.time_ms);
            rate.clamp((-i32::MAX).into(), i32::MAX.into()) as i32
        });
        self.course.extend((self.course_from <= level.at.epoch).then_some(level));
    }
}

fn has_waited(status: &Status, at: Dated, clocks: Clocks) -> bool {
    status.period_ms.is_some_and(|it| at.waited_ms(clocks) >= it / SETTLING_PARTS)
}

/// The level of the epoch before expires at this epoch's deadline, so nothing may wait beyond that.
fn is_nearly_over(status: &Status, at: Dated, clocks: Clocks) -> bool {
    let times_ms = status.age_ms(at, clocks).zip(status.period_ms);
    times_ms.is_some_and(|(age_ms, period_ms)| age_ms >= period_ms - period_ms / SETTLING_PARTS)
}

/// A later reading ends a good level, once its epoch's bracket shows that it is not good itself.
fn end_a_good_level(status: &mut Status, clocks: Clocks) {
    let judged = status.held.map(|it| it.dated()).filter(|held| {
        has_waited(status, *held, clocks)
            && status.bracket.is_some_and(|it| it.at.epoch >= held.epoch)
    });
    if let Some((good, held)) = status.good.as_mut().zip(judged) {
        good.is_ended |= good.level().at.epoch < held.epoch;
    }
}

/// A dam that has just started has no good level to show meanwhile, so it waits for the epoch's reading
/// for as long as it can. Otherwise it would begin with a bracket in a healthy reach too.
fn moved_into(
    status: &Status,
    narrow @ DatedBracket { at, bracket }: DatedBracket,
    clocks: Clocks,
) -> Option<(Level, DatedBracket)> {
    let is_signed = status.held.is_some_and(|it| it.dated().epoch >= at.epoch);
    let may_begin =
        has_waited(status, at, clocks) && (is_signed || is_nearly_over(status, at, clocks));
    let mm = match status.last {
        _ if status.good.is_some_and(|it| it.level().at.epoch >= at.epoch) => return None,
        Some(last) => bracket.nearest_mm(last.mm),
        None => may_begin.then(|| bracket.low_mm())?,
    };
    Some((Level { at, mm, bound: Bound::of(bracket, mm) }, narrow))
}

#[cfg(test)]
mod tests;
