//! Tells that a witness's link is full, and how many reaches it carries (L3).
//!
//! Only a witness's own link lies on the way both to its stations and to most of the other witnesses. So it takes loss
//! on all of those to blame the link. Radios cannot feign that, nor can liars, since one of those witnesses is honest.
//!
//! A [`Budget`] of the packets that arrive says when to park, and how deep. A link does not show its room, and a
//! waking's packets come late, so from then on the places follow the loss: they grow by a step that doubles in each
//! period without any, and pause at the supply that was last found.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use basin_reading::NodeKey;
use basin_transport::{Loss, Losses};
use tracing::debug;

use super::REVIEWS_IN_A_PERIOD as PERIOD;
use super::budget::{Budget, FILL, LEAST_PLACES, Load, WAKING};
use super::usual::{Usual, is_timely};

/// A path that loses less does no harm.
const LOSSY: f64 = 0.03;
/// So many reviews are remembered.
const REMEMBERED: usize = 3 * PERIOD as usize;
/// Fewer packets say too little of the usual loss.
const LEAST_PACKETS: u32 = 200;
/// The retries that are under way keep the link full for so many reviews after the first cut, and after a later one.
const DRAINING: u32 = 5 * PERIOD;
const SETTLING: u32 = 2 * PERIOD;
/// Restraint alone ends most bursts, so it takes so many reviews to blame the places.
const PATIENCE: u32 = PERIOD + 2;
/// A link that delivers under this part of its peak is not full.
const SLACK: f64 = 0.6;
/// What a cut keeps of the places that have filled the link.
const KEPT: f64 = 0.7;
/// A late epoch takes six times the packets of a timely one, so a few late reaches keep a link full. It empties once
/// only this part of the places is used, and the rest return over so many periods.
const DRAINED: f64 = 0.25;
const REFILLING: f64 = 4.0;
/// After so many reviews without a full link, the places grow beyond the supply.
const QUIET: u32 = 8 * PERIOD;
/// The supply has grown once so many times as much has come for three periods. A queue hides a shorter excess.
const BEYOND: f64 = 1.15;
/// The first step, as a part of the places and as the least number of them in a period.
const CREEP: (f64, f64) = (0.05, 0.4);
/// The step grows by this factor in each period without loss.
const HASTE: f64 = 2.0;
/// A waking takes two to three epochs' packets, so it wakes no more than this part of all reaches in a period.
const MOST_WAKINGS: f64 = 1.0 / 6.0;
/// A place's packets show only after so many reviews. So many lossy ones take back the places that are younger.
const UNPROVED: usize = 2 * PERIOD as usize;
const RETREAT_AFTER: u32 = 2;

#[derive(Default)]
pub struct Link {
    budget: Budget,
    narrow: Option<Narrow>,
    usual_loss: Usual<LEAST_PACKETS>,
    /// The reviews since the link was last found full.
    calm_for: Option<u32>,
    /// Of each review in the last period, the newest first.
    witnesses: VecDeque<BTreeMap<NodeKey, Loss>>,
    /// The packets that came in a second.
    rates: VecDeque<f64>,
}

/// What a witness knows while it parks for its link.
struct Narrow {
    places: f64,
    /// The places that the link should carry once it has emptied.
    aim: f64,
    /// The packets a second that came at the last cut.
    supply: f64,
    /// The reviews until it may cut, if each finds the link full.
    patience: u32,
    /// The most that came in a lossy period. A full link delivers about as much in each.
    peak: f64,
    /// In all the reviews that have found the link full.
    blamed: Loss,
    /// Since the link has been full.
    has_cut: bool,
    /// The places that it adds in a period.
    step: f64,
    /// The places before each of the steps that are unproved, the newest first.
    earlier: VecDeque<f64>,
}

/// Of a witness's reaches.
#[derive(Clone, Copy, Debug)]
pub struct Counts {
    pub all: usize,
    /// The floods and dams.
    pub first: usize,
    pub served: usize,
    /// Those of the served ones whose last epoch was on time, and late. The others lack a quorum, or have just woken.
    pub on_time: usize,
    pub late: usize,
}

impl Link {
    pub fn places(&self) -> Option<f64> {
        self.narrow.as_ref().map(|it| it.places)
    }

    pub fn is_full(&self) -> bool {
        self.calm_for.is_some_and(|it| it < PERIOD)
    }

    /// Takes what each reach has received and lost in the time that has `passed`.
    pub fn review(&mut self, losses: &[Losses], passed: Duration, counts: Counts) {
        let Counts { all, first, served, on_time, late } = counts;
        let (stations, used) = self.remember(losses, passed);
        // Loss comes before lateness, so a witness that knows its link to be narrow does not wait for that.
        // Retries make up for any other loss, so only a full link delivers less than in calm.
        let does_harm = self.narrow.is_some()
            || late > on_time
            || self.budget.is_far_too_little(used, served as f64);
        let is_behind = does_harm && self.is_unusual(stations) && self.loses_to_witnesses();
        let lately = self.arrivals(PERIOD);
        let is_telling = match &mut self.narrow {
            Some(narrow) => {
                narrow.peak = if is_behind { narrow.peak.max(lately) } else { narrow.peak };
                lately < SLACK * narrow.peak
            }
            None => !is_behind && is_timely(on_time, late),
        };
        self.usual_loss.review(is_telling.then_some((stations.lost.into(), stations.packets)));
        let loss = stations.part();
        self.calm_for =
            if is_behind { Some(0) } else { self.calm_for.map(|it| it.saturating_add(1)) };
        debug!(is_behind, used, loss, ?counts, places = self.places(), "measured the link");
        if self.narrow.is_none() {
            let (served, kept_up) = (served as f64, served as f64 * (1.0 - loss));
            let load = Load { is_behind, used, busy: 1.0, allowed: f64::INFINITY, served, kept_up };
            self.budget.review(load, all, first);
            self.narrow = self.budget.take_places().map(|aim| {
                let places = (aim * DRAINED).max(LEAST_PLACES);
                let supply = self.arrivals(2);
                let (patience, step, earlier) = (DRAINING, 0.0, VecDeque::new());
                Narrow {
                    places,
                    aim,
                    blamed: stations,
                    peak: supply,
                    has_cut: true,
                    supply,
                    patience,
                    step,
                    earlier,
                }
            });
        } else if self.narrow.as_ref().is_some_and(|it| !self.is_unusual(it.blamed)) {
            // It loses as much with few reaches, so parking does not help.
            self.narrow = None;
        } else if is_behind {
            self.cut(stations);
        } else {
            self.grow(all);
        }
    }

    fn cut(&mut self, loss: Loss) {
        let lately = self.arrivals(PATIENCE);
        let Some(narrow) = &mut self.narrow else { return };
        narrow.blamed += loss;
        (narrow.patience, narrow.step) = (narrow.patience - 1, 0.0);
        if narrow.patience == PATIENCE - RETREAT_AFTER
            && let Some(proved) = std::mem::take(&mut narrow.earlier).pop_back()
        {
            narrow.aim = narrow.aim.min(proved.midpoint(narrow.places));
            (narrow.places, narrow.supply) = (proved, narrow.supply.max(lately));
        }
        if narrow.patience > 0 {
            return;
        }
        let kept = KEPT * (lately / narrow.supply).min(1.0);
        if std::mem::replace(&mut narrow.has_cut, true) {
            narrow.places = (narrow.places * DRAINED).max(LEAST_PLACES);
        } else {
            // The parked stations' first knocks and dials fill the link once more, before all places are in use.
            narrow.aim = narrow.aim.max(narrow.places) * kept;
            narrow.places = (narrow.places * kept).max(LEAST_PLACES);
        }
        (narrow.supply, narrow.patience) = (lately, SETTLING);
    }

    fn grow(&mut self, reaches: usize) {
        let (lately, for_long) = (self.arrivals(PERIOD), self.arrivals(3 * PERIOD));
        let calm_for = self.calm_for.unwrap_or(0);
        let Some(narrow) = &mut self.narrow else { return };
        if calm_for < PERIOD {
            return;
        }
        (narrow.patience, narrow.has_cut) = (PATIENCE, false);
        let least = (CREEP.0 * narrow.places).max(CREEP.1);
        let hastened = narrow.step * HASTE.powf(1.0 / f64::from(PERIOD));
        narrow.step = if calm_for > QUIET || for_long > BEYOND * narrow.supply {
            hastened.max(least)
        } else {
            // The reaches that the unused supply could wake, if the served ones alone had sent all that came.
            let room = narrow.places * (FILL * narrow.supply / lately - 1.0) / (1.0 + WAKING);
            match room > 0.0 {
                true if narrow.places < narrow.aim => narrow.aim / REFILLING,
                true => hastened.min(room).max(least),
                false => 0.0,
            }
        };
        let reaches = reaches as f64;
        narrow.step = narrow.step.min((MOST_WAKINGS * reaches).max(least));
        narrow.earlier.push_front(narrow.places);
        narrow.earlier.truncate(UNPROVED);
        narrow.places = reaches.min(narrow.places + narrow.step / f64::from(PERIOD));
        self.narrow.take_if(|it| it.earlier.back().is_some_and(|proved| *proved >= reaches));
    }

    /// Returns the stations' loss, and the packets that came in a second.
    fn remember(&mut self, losses: &[Losses], passed: Duration) -> (Loss, f64) {
        let mut witnesses = BTreeMap::<_, Loss>::new();
        for (key, loss) in losses.iter().flat_map(|it| &it.witnesses) {
            *witnesses.entry(*key).or_default() += *loss;
        }
        self.witnesses.push_front(witnesses);
        self.witnesses.truncate(PERIOD as usize);
        let stations = losses.iter().map(|it| it.stations).sum::<Loss>();
        let received = losses.iter().map(|it| it.received_packets).sum::<u64>();
        let used = received as f64 / passed.as_secs_f64();
        self.rates.push_front(used);
        self.rates.truncate(REMEMBERED);
        (stations, used)
    }

    /// Packets a second, in so many of the last reviews.
    fn arrivals(&self, reviews: u32) -> f64 {
        let rates = self.rates.iter().take(reviews as usize);
        rates.clone().sum::<f64>() / rates.len() as f64
    }

    /// To most of them, the silent ones counted.
    fn loses_to_witnesses(&self) -> bool {
        let loss_of = |key| self.witnesses.iter().filter_map(|it| it.get(key)).copied().sum();
        let lossy = self.witnesses[0].keys().filter(|key| Loss::part(loss_of(key)) > LOSSY);
        2 * lossy.count() > self.witnesses[0].len()
    }

    /// Whether that is well over twice the usual loss, by more than chance among so few packets.
    fn is_unusual(&self, loss: Loss) -> bool {
        let most = f64::from(loss.packets) * (2.0 * self.usual_loss.get() + LOSSY);
        f64::from(loss.lost) > most + most.sqrt()
    }
}
