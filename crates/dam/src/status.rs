//! What a dam shows of one reach, and for how long its level is good.
//!
//! A level is good until the *next* epoch's deadline. A `missed` mark is unsigned, so it is never
//! looked at: a liar could spoil good readings with it, and an honest one comes no sooner than that
//! deadline does.

use basin_reading::{ReachId, Reading, SignedReading};

use crate::clock::Clocks;
use crate::time::Time;

/// Whether a controller may act on the level. Only `Good` says yes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Quality {
    NoReading = 0,
    Good = 1,
    /// An epoch has ended without its reading getting here.
    Missed = 2,
    /// Two different readings of one epoch were signed.
    Conflict = 3,
    /// Too few witnesses have told the time, so the age of a level is not known.
    TimeUnverified = 4,
    /// The reach's levels are measured from another datum than the dam keeps to.
    OtherDatum = 5,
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
    fn waited_ms(&self, clocks: Clocks) -> u64 {
        clocks.up_ms.saturating_sub(self.came_ms)
    }
}

/// What the stations' reports prove of the reading that is held.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Bound {
    /// How far the level can lie outside the honest range. `None` with too few reports to tell.
    pub mm: Option<u32>,
    pub reports: usize,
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
    pub held: Option<Arrival>,
    pub bound: Bound,
    /// Set by a conflict, and cleared only by a person.
    pub alarm: bool,
    pub is_on_another_datum: bool,
    /// Epochs between one accepted reading and the next, since the start.
    pub skipped_epochs: u64,
    pub forgeries: u64,
}

impl Status {
    pub fn quality(&self, clocks: Clocks) -> Quality {
        match &self.held {
            _ if self.alarm => Quality::Conflict,
            _ if self.is_on_another_datum => Quality::OtherDatum,
            _ if self.time.now_ms(clocks).is_none() => Quality::TimeUnverified,
            None => Quality::NoReading,
            Some(held) if self.timing(held, clocks) == Some(Timing::Fresh) => Quality::Good,
            Some(_) => Quality::Missed,
        }
    }

    /// How long ago the level was measured. That was before it came, even if the witnesses' clocks
    /// have been set back since.
    pub fn age_ms(&self, arrival: &Arrival, clocks: Clocks) -> Option<u64> {
        let now_ms = self.time.now_ms(clocks)?.max(self.time.floor_ms(clocks));
        let since_tick_ms = now_ms.saturating_sub(arrival.signed.reading.time_ms);
        Some(since_tick_ms.max(arrival.waited_ms(clocks)))
    }

    /// `None` while the time is unverified.
    pub fn timing(&self, arrival: &Arrival, clocks: Clocks) -> Option<Timing> {
        let (reading, period_ms) = (&arrival.signed.reading, self.period_ms?);
        let came_at_ms = self.time.now_ms(clocks)?.saturating_sub(arrival.waited_ms(clocks));
        Some(if reading.time_ms > came_at_ms.saturating_add(period_ms) {
            Timing::Early
        } else if self.age_ms(arrival, clocks)? < self.expiry_ms(reading)? - reading.time_ms {
            Timing::Fresh
        } else {
            Timing::Expired
        })
    }

    pub fn expiry_ms(&self, reading: &Reading) -> Option<u64> {
        Some(self.deadline_ms(reading)?.saturating_add(self.period_ms?))
    }

    pub fn deadline_ms(&self, reading: &Reading) -> Option<u64> {
        Some(reading.time_ms.saturating_add(self.period_ms?))
    }
}
