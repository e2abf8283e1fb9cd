//! How many reaches a witness's link and disk can carry (L3).
//!
//! **The rule.** While the link or the disk is slow and epochs are late, the places are nine tenths of the reaches
//! that were on time. They grow while neither is slow. Neither means says how full it is, so this goes by results.
//!
//! A stall looks like an overload while it lasts. So when the first cuts have helped, it tries all reaches once.

use basin_reading::warning::Means;

use super::LEAST_PLACES;

const USED: f64 = 0.9;
/// With this part of the epochs late, a delay does harm.
const LATE: f64 = 0.1;
/// A full link or disk makes most of them late for so many periods. One that is only slow, or has stalled, does not.
const PATIENCE: u32 = 2;
/// A cut keeps this part at least, since a collapse does not show how many would fit.
const DEEPEST_CUT: f64 = 0.35;
/// A period without a delay adds this part. Beyond what was last too many, each adds three times as much as the last.
const GROWTH: f64 = 0.06;
/// A delay that does no harm shows that the link is nearly full, unless it has another cause.
const CREEP: f64 = 0.005;
/// A trial that does no harm for so many periods has succeeded.
const TRIAL: u32 = 3;
/// If so many cuts in a row end in the least places, the load is not the cause. It then lets the delay be for long.
const VAIN: u32 = 8;

/// What the served reaches have measured in a period.
#[derive(Clone, Copy, Debug)]
pub struct Results {
    /// The means whose delay is over its limit.
    pub slow: Option<Means>,
    pub served: f64,
    /// The part of them whose last epoch had no reading in time.
    pub late: f64,
}

#[derive(Default)]
pub struct Delayed {
    /// `None` while there is room for every reach.
    limit: Option<Limit>,
    /// The limit that it has lifted on trial, and for how many more periods it goes back to that.
    on_trial: Option<(Limit, u32)>,
    /// In a row.
    harmful_periods: u32,
    ignored_periods: u32,
}

struct Limit {
    places: f64,
    short_of: Means,
    /// The places at which it last saw a delay.
    too_many: f64,
    growth: f64,
    has_been_tried: bool,
}

impl Delayed {
    pub fn places(&self) -> Option<(f64, Means)> {
        self.limit.as_ref().map(|it| (it.places, it.short_of))
    }

    pub fn review(&mut self, Results { slow, served, late }: Results, reaches: usize) {
        if self.ignored_periods > 0 {
            self.ignored_periods -= 1;
            return;
        }
        let harmful = slow.filter(|_| late > if self.limit.is_some() { LATE } else { 0.5 });
        self.harmful_periods = if harmful.is_some() { self.harmful_periods + 1 } else { 0 };
        self.on_trial =
            self.on_trial.take().and_then(|(it, left)| Some((it, left.checked_sub(1)?)));
        match (harmful, &mut self.limit) {
            (Some(_), None) if self.on_trial.is_some() => {
                (self.limit, self.ignored_periods) = (self.on_trial.take().map(|it| it.0), 1);
            }
            // The cuts have not helped yet, as connections take time to come back.
            (None, Some(limit)) if late > 0.5 => limit.places *= 1.0 + GROWTH,
            (None, Some(limit)) if !limit.has_been_tried => {
                limit.has_been_tried = true;
                self.on_trial = self.limit.take().zip(Some(TRIAL));
            }
            (Some(_), Some(limit))
                if limit.too_many <= LEAST_PLACES && self.harmful_periods >= VAIN =>
            {
                *self = Self { ignored_periods: 15 * VAIN, ..Self::default() };
            }
            (Some(short_of), limit) if limit.is_some() || self.harmful_periods >= PATIENCE => {
                let too_many = limit.as_ref().map_or(served, |it| it.places.min(served));
                let places = (too_many * (USED * (1.0 - late)).max(DEEPEST_CUT)).max(LEAST_PLACES);
                let has_been_tried = limit.as_ref().is_some_and(|it| it.has_been_tried);
                *limit = Some(Limit { places, short_of, too_many, growth: GROWTH, has_been_tried });
                // The next results are still of the epochs before the cut.
                self.ignored_periods = 1;
            }
            (None, Some(limit)) if slow.is_some() => {
                limit.places *= 1.0 + CREEP;
                limit.too_many = limit.places;
                limit.growth = GROWTH;
            }
            (None, Some(limit)) => {
                limit.places *= 1.0 + limit.growth;
                limit.growth *= if limit.places > limit.too_many { 3.0 } else { 1.0 };
            }
            _ => {}
        }
        self.limit.take_if(|it| it.places >= reaches as f64);
    }
}
