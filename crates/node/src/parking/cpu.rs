//! How many reaches a witness's CPU can carry (L3).
//!
//! **The rule.** Its places are nine tenths of the **supply** over the **cost**. The supply is the cores that the
//! process gets while its threads are behind, since it then takes all that there is. The cost is the cores that
//! it has lately used for each reach that kept up. Both are measured, so a backlog cannot drive the places down,
//! and nothing here depends on what an epoch costs.
//!
//! More CPU gives no sign to a witness that does not use it. So the supply is presumed to grow, ever faster, until
//! the threads are behind again. That harms only the last reaches (L1).

use std::collections::VecDeque;

use super::{LEAST_PLACES, REVIEWS_IN_A_PERIOD as PERIOD};

const USED: f64 = 0.9;
/// Means go over about so many reviews.
const MEMORY: f64 = 3.0 * PERIOD as f64;
/// A witness that gets its usual CPU has so many reviews to work off a backlog.
const PATIENCE: u32 = 3 * PERIOD;
/// After so many reviews without a backlog, the supply is presumed to be a tenth more.
const PROBE: f64 = 8.0 * PERIOD as f64;
/// A late epoch costs more than a timely one, so a backlog can feed itself. Each review of one that lasts sets this
/// part of the places aside, up to the second part. They come back as slowly as a mean changes.
const SPARED: (f64, f64) = (0.07, 0.35);
/// Threads that take under so many times their CPU time for their work are not being held back.
const UNHINDERED: f64 = 2.0;

/// What a witness has measured since the last review.
#[derive(Clone, Copy, Debug)]
pub struct Load {
    /// The threads have had no rest, and served reaches have waited for them.
    pub is_behind: bool,
    /// What the whole process has used.
    pub cores: f64,
    /// How many threads were at work on average, or waiting for a core.
    pub busy_threads: f64,
    /// The served reaches that have not been kept waiting.
    pub kept_up: f64,
}

#[derive(Default)]
pub struct Cpu {
    /// `None` while there is room for every reach.
    supply: Option<Supply>,
    cost: f64,
    /// The part of the places that is set aside.
    spared: f64,
    /// A witness that is behind with fewer cores than this has lost some, and does not wait.
    needed_cores: f64,
    /// Of the last period, the newest first.
    loads: VecDeque<Load>,
    /// In a row.
    reviews_behind: u32,
    reviews_ahead: u32,
    /// The slowness that it last took for a return of its cores, until they prove to be back.
    tried: Option<f64>,
}

#[derive(Clone, Copy)]
struct Supply {
    cores: f64,
    /// The threads' time for a second of CPU, as of then.
    slowness: f64,
}

impl Cpu {
    pub fn places(&self) -> Option<f64> {
        let presumed = 1.0 + 0.1 * (f64::from(self.reviews_ahead) / PROBE).powi(4);
        self.supply.map(|it| {
            (USED * presumed * (1.0 - self.spared) * it.cores / self.cost).max(LEAST_PLACES)
        })
    }

    pub fn has_just_fallen_behind(&self) -> bool {
        self.supply.is_none() && self.reviews_behind == 1
    }

    /// Whether its threads' backlog is more than a burst.
    pub fn stays_behind(&self) -> bool {
        self.reviews_behind >= if self.supply.is_some() { 2 } else { PERIOD }
    }

    pub fn was_lately_behind(&self) -> bool {
        self.loads.iter().any(|it| it.is_behind)
    }

    pub fn review(&mut self, load: Load, reaches: usize) {
        self.loads.push_front(load);
        self.loads.truncate(PERIOD as usize);
        (self.reviews_behind, self.reviews_ahead) = match load.is_behind {
            true => (self.reviews_behind + 1, 0),
            false => (0, self.reviews_ahead + 1),
        };
        self.measure_the_cost(load);
        self.tried.take_if(|_| self.supply.is_none() && load.cores > self.needed_cores);
        self.spared = match self.supply {
            None => 0.0,
            Some(_) if self.reviews_behind > 2 => (self.spared + SPARED.0).min(SPARED.1),
            Some(_) => self.spared * (1.0 - 1.0 / MEMORY),
        };
        // Half a period is quick, and yet leaves out a moment in which the process was stopped.
        let (cores, busy) = (self.mean(2, |it| it.cores), self.mean(2, |it| it.busy_threads));
        let now = Supply { cores, slowness: busy / cores };
        if self.supply.is_some_and(|it| self.are_the_cores_back(it, now)) {
            self.needed_cores = self.supply.take().map_or(0.0, |it| 1.25 * it.cores);
            (self.tried, self.reviews_ahead, self.reviews_behind) = (Some(now.slowness), 0, 0);
        } else if self.reviews_behind >= 2 && (self.supply.is_some() || self.must_park(load)) {
            self.supply = Some(now);
        } else if self.supply.is_none() && !load.is_behind {
            self.needed_cores += (0.75 * load.cores - self.needed_cores) / MEMORY;
        } else if let Some(supply) = self.supply.as_mut().filter(|_| load.is_behind) {
            supply.cores = supply.cores.max(load.cores);
        }
        if self.places().is_some_and(|it| it >= reaches as f64) {
            self.supply = None;
        }
    }

    fn must_park(&self, load: Load) -> bool {
        self.reviews_behind >= PATIENCE
            || load.cores.max(self.mean(2, |it| it.cores)) < self.needed_cores
    }

    /// A backlog says nothing of the cost unless it lasts, and then overstates it. A clear fall is taken at once.
    fn measure_the_cost(&mut self, load: Load) {
        let (cost, recent) = (load.cores / load.kept_up.max(1.0), self.recent_cost());
        let has_lasted = load.is_behind && self.reviews_behind.is_multiple_of(PATIENCE);
        if self.cost == 0.0 || has_lasted && self.supply.is_none() {
            self.cost = recent;
        } else if has_lasted {
            self.cost = recent.clamp(self.cost, 1.25 * self.cost);
        } else if !self.was_lately_behind() && recent < 0.65 * self.cost {
            self.cost = 1.2 * recent;
        } else if !load.is_behind {
            self.cost += (cost.min(2.0 * self.cost) - self.cost) / MEMORY;
        }
    }

    /// It gets far more CPU than it could, or uses nearly as much with no hindrance. A quota can hinder nothing
    /// until it is used up, so a sign that has misled it must be twice as clear the next time.
    fn are_the_cores_back(&self, supply: Supply, now: Supply) -> bool {
        let clear = UNHINDERED.min(self.tried.unwrap_or(supply.slowness) / 2.0);
        now.cores > 1.5 * supply.cores || now.cores > 0.7 * supply.cores && now.slowness < clear
    }

    fn recent_cost(&self) -> f64 {
        self.mean(PERIOD, |it| it.cores) / self.mean(PERIOD, |it| it.kept_up).max(1.0)
    }

    fn mean(&self, reviews: u32, figure: fn(&Load) -> f64) -> f64 {
        let figures = self.loads.iter().take(reviews as usize).map(figure);
        figures.clone().sum::<f64>() / figures.len() as f64
    }
}
