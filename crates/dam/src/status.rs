//! What a dam shows of one reach, and for how long its level is good.
//!
//! A level, or a bracket, is fresh until the *next* epoch's deadline. A `missed` mark is unsigned, so it is never
//! looked at: a liar could spoil good readings with it, and an honest one comes no sooner than that
//! deadline does.

use basin_reading::{Bracket, Epoch, ReachId, Reading, SignedReading, Signers};

use crate::challenge::Standing;
use crate::clock::Clocks;
use crate::time::Time;

/// Whether a controller may act on the level. Only `Good` and `Bracketed` say yes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Quality {
    NoReading = 0,
    /// The level is signed, and the reports prove a narrow bound for it.
    Good = 1,
    /// The last level has expired or been overtaken, and the reports that got here prove no other.
    Missed = 2,
    /// Two different readings of one epoch were signed.
    Conflict = 3,
    /// The dam's challenge is unanswered, or too few witnesses have told the time, so the age of a level is not known.
    TimeUnverified = 4,
    /// The reach's levels are measured from another datum than the dam keeps to.
    OtherDatum = 5,
    /// The level is the last one, moved just into a fresh bracket.
    Bracketed = 6,
}

impl Quality {
    pub fn name(self) -> &'static str {
        match self {
            Self::NoReading => "no reading",
            Self::Good => "good",
            Self::Missed => "missed",
            Self::Conflict => "conflict",
            Self::TimeUnverified => "time unverified",
            Self::OtherDatum => "other datum",
            Self::Bracketed => "bracketed",
        }
    }
}

/// A genuine reading, and how long this machine had been up when it first came.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Arrival {
    pub signed: SignedReading,
    pub came_ms: u64,
}

impl Arrival {
    pub fn dated(&self) -> Dated {
        let Reading { epoch, time_ms, .. } = self.signed.reading;
        Dated { epoch, time_ms, came_ms: self.came_ms }
    }
}

/// When something was measured, and how long this machine had been up when it first came.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Dated {
    pub epoch: Epoch,
    pub time_ms: u64,
    pub came_ms: u64,
}

impl Dated {
    pub fn waited_ms(self, clocks: Clocks) -> u64 {
        clocks.up_ms.saturating_sub(self.came_ms)
    }
}

/// What the stations' reports prove of a level.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bound {
    /// How far the level can lie outside the honest range.
    pub mm: u32,
    pub reports: usize,
}

impl Bound {
    pub fn of(bracket: Bracket, level_mm: i32) -> Self {
        Self { mm: bracket.bound_mm(level_mm), reports: bracket.reports() }
    }
}

/// A level for a gate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Level {
    pub at: Dated,
    pub mm: i32,
    pub bound: Bound,
}

/// A reading whose bound is narrow enough.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Good {
    pub arrival: Arrival,
    pub bound: Bound,
    /// A later reading has come, whose bound is too wide.
    pub is_ended: bool,
}

impl Good {
    pub fn level(&self) -> Level {
        let Self { arrival, bound, .. } = *self;
        Level { at: arrival.dated(), mm: arrival.signed.reading.level_mm, bound }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DatedBracket {
    pub at: Dated,
    pub bracket: Bracket,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Timing {
    /// It came more than a period before its tick.
    Early,
    Fresh,
    Expired,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Status {
    pub reach: ReachId,
    /// Known whenever the time is.
    pub period_ms: Option<u64>,
    pub time: Time,
    pub standing: Standing,
    /// The newest reading that the dam has accepted, whatever its bound.
    pub held: Option<Arrival>,
    pub good: Option<Good>,
    /// The level that is shown while no good one is, and the bracket that it has been moved into.
    pub moved: Option<(Level, DatedBracket)>,
    /// The last level that was shown.
    pub last: Option<Level>,
    /// The newest bracket, however wide.
    pub bracket: Option<DatedBracket>,
    /// Of the last level.
    pub rise_mm_per_h: Option<i32>,
    /// Set by a conflict, and cleared only by a person.
    pub alarm: bool,
    pub is_on_another_datum: bool,
    /// Epochs between one accepted reading and the next, since the start.
    pub skipped_epochs: u64,
    pub forgeries: u64,
}

impl Status {
    /// Whether the dam should challenge the reach. It needs the period to know how long to wait.
    pub fn wants(&self, by: Signers) -> bool {
        self.period_ms.is_some() && self.standing.wants(by)
    }

    pub fn quality(&self, clocks: Clocks) -> Quality {
        self.shown(clocks).0
    }

    /// The level that a controller reads at this moment, and its quality.
    pub fn shown(&self, clocks: Clocks) -> (Quality, Option<Level>) {
        // An expired level can become fresh again, when the dam learns the time better.
        let is_overtaken = |it: &Level| self.last.is_some_and(|last| last.at.epoch > it.at.epoch);
        let is_fresh = |it: &Level| self.is_fresh(it.at, clocks) && !is_overtaken(it);
        let good = self.good.filter(|it| !it.is_ended).map(|it| it.level()).filter(is_fresh);
        let moved = self.moved.map(|(level, _)| level).filter(is_fresh);
        let quality = match self.last {
            _ if self.alarm => Quality::Conflict,
            _ if self.is_on_another_datum => Quality::OtherDatum,
            _ if self.time.now_ms(clocks).is_none() => Quality::TimeUnverified,
            _ if good.is_some() => return (Quality::Good, good),
            _ if moved.is_some() => return (Quality::Bracketed, moved),
            None => Quality::NoReading,
            Some(_) => Quality::Missed,
        };
        (quality, self.last)
    }

    /// The bracket that goes with the level. It may have expired.
    pub fn last_bracket(&self, clocks: Clocks) -> Option<DatedBracket> {
        match self.quality(clocks) {
            Quality::Bracketed => self.moved.map(|(_, bracket)| bracket),
            Quality::Conflict | Quality::OtherDatum => None,
            _ => self.bracket,
        }
    }

    pub fn fresh_bracket(&self, clocks: Clocks) -> Option<DatedBracket> {
        self.last_bracket(clocks).filter(|it| self.is_fresh(it.at, clocks))
    }

    pub fn fresh_rise_mm_per_h(&self, clocks: Clocks) -> Option<i32> {
        let has_a_level = matches!(self.quality(clocks), Quality::Good | Quality::Bracketed);
        self.rise_mm_per_h.filter(|_| has_a_level)
    }

    /// How long ago it was measured. That was before it came, even if the witnesses' clocks
    /// have been set back since.
    pub fn age_ms(&self, at: Dated, clocks: Clocks) -> Option<u64> {
        let now_ms = self.time.now_ms(clocks)?.max(self.time.floor_ms(clocks));
        Some(now_ms.saturating_sub(at.time_ms).max(at.waited_ms(clocks)))
    }

    /// `None` while the time is unverified.
    pub fn timing(&self, at: Dated, clocks: Clocks) -> Option<Timing> {
        let came_at_ms = self.time.now_ms(clocks)?.saturating_sub(at.waited_ms(clocks));
        Some(if at.time_ms > came_at_ms.saturating_add(self.period_ms?) {
            Timing::Early
        } else if self.age_ms(at, clocks)? < self.expiry_ms(at.time_ms)? - at.time_ms {
            Timing::Fresh
        } else {
            Timing::Expired
        })
    }

    pub fn is_fresh(&self, at: Dated, clocks: Clocks) -> bool {
        self.timing(at, clocks) == Some(Timing::Fresh)
    }

    pub fn expiry_ms(&self, tick_ms: u64) -> Option<u64> {
        Some(self.deadline_ms(tick_ms)?.saturating_add(self.period_ms?))
    }

    pub fn deadline_ms(&self, tick_ms: u64) -> Option<u64> {
        Some(tick_ms.saturating_add(self.period_ms?))
    }
}
