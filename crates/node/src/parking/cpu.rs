//! How many reaches a witness's CPU can carry (L3).
//!
//! **The rule.** A witness whose threads stay behind takes all the CPU that there is. It cuts its places to what
//! that carries, at the cost that it has lately measured for a reach. A witness that keeps up adds places for the
//! CPU that it leaves unused. Waking a reach costs more than serving it, so it fills only a part of that at a time.
//!
//! Nothing here depends on what an epoch costs, and a cut that goes too deep is undone within a few periods.

use std::collections::VecDeque;

use super::{LEAST_PLACES, REVIEWS_IN_A_PERIOD as PERIOD};

const USED: f64 = 0.92;
/// The cost is a mean over about so many reviews.
const MEMORY: f64 = 3.0 * PERIOD as f64;
/// A witness that gets its usual CPU has so many reviews to work off a backlog.
const PATIENCE: u32 = 3 * PERIOD;
/// One that gets less than this part of it does not wait.
const USUAL: f64 = 0.75;
/// A late epoch costs more than a timely one, so a backlog can feed itself. Each review of one keeps this part.
const KEPT: f64 = 0.97;
/// The reaches that are yet to wake may take one part in so many of the room.
const WAKING: f64 = 2.0;

/// What a witness has measured since the last review.
#[derive(Clone, Copy, Debug)]
pub struct Load {
    /// The threads have had no rest, and served reaches have waited for them.
    pub is_behind: bool,
    /// What the whole process has used.
    pub cores: f64,
    /// What the system lets it use at most. A quota hinders no thread until it is used up.
    pub allowed_cores: f64,
    /// The part of their time in which the threads were at work, or waiting for a core.
    pub busy: f64,
    /// The served reaches that have not been kept waiting.
    pub kept_up: f64,
    pub kept_waiting: usize,
}

#[derive(Default)]
pub struct Cpu {
    /// `None` while there is room for every reach.
    places: Option<f64>,
    /// The means of the cores and of the reaches that kept up. Their ratio is the cost.
    usual: (f64, f64),
    /// Of the last period, the newest first.
    loads: VecDeque<Load>,
    /// In a row.
    reviews_behind: u32,
    wall: Wall,
}

/// The cores at which the witness last fell behind. A limit that the system does not show, such as a hypervisor's,
/// may leave the threads unhindered right up to it. After one such surprise the witness only feels its way on.
#[derive(Default)]
struct Wall {
    cores: f64,
    /// The most that it has expected to get since.
    expected: f64,
    is_hidden: bool,
    reviews_since: u32,
}

impl Wall {
    /// After so many reviews, a hidden limit is presumed to be a tenth higher, and then to rise ever faster.
    const PROBE: f64 = 8.0 * PERIOD as f64;
    /// Cores differ clearly by this factor.
    const CLEARLY: f64 = 1.5;

    fn note_hit(&mut self, cores: f64) {
        let is_the_same = (self.cores / Self::CLEARLY..self.cores * Self::CLEARLY).contains(&cores);
        let is_hidden = is_the_same && (self.is_hidden || self.expected > Self::CLEARLY * cores);
        *self = Self { cores, is_hidden, ..Self::default() };
    }

    fn note_use(&mut self, cores: f64) {
        self.reviews_since = self.reviews_since.saturating_add(1);
        if cores > Self::CLEARLY * self.cores {
            *self = Self::default();
        }
    }

    fn bound(&mut self, expected: f64) -> f64 {
        self.expected = self.expected.max(expected);
        let presumed = 1.0 + 0.1 * (f64::from(self.reviews_since) / Self::PROBE).powi(4);
        if self.is_hidden { expected.min(presumed * self.cores) } else { expected }
    }
}

impl Cpu {
    pub fn places(&self) -> Option<f64> {
        self.places
    }

    pub fn has_just_fallen_behind(&self) -> bool {
        self.places.is_none() && self.reviews_behind == 1
    }

    /// Whether its threads' backlog is more than a burst.
    pub fn stays_behind(&self) -> bool {
        self.reviews_behind >= if self.places.is_some() { 2 } else { PERIOD }
    }

    pub fn was_lately_behind(&self) -> bool {
        self.loads.iter().any(|it| it.is_behind)
    }

    pub fn review(&mut self, load: Load, reaches: usize) {
        self.loads.push_front(load);
        self.loads.truncate(PERIOD as usize);
        self.reviews_behind = if load.is_behind { self.reviews_behind + 1 } else { 0 };
        let (cores, kept_up) =
            (self.mean(PERIOD, |it| it.cores), self.mean(PERIOD, |it| it.kept_up));
        // A backlog says nothing of the cost unless it lasts.
        let has_lasted = self.reviews_behind >= PATIENCE || self.are_reaches_starved();
        if has_lasted && self.places.is_none() {
            self.usual = (self.mean(2, |it| it.cores), load.kept_up);
        } else if !self.was_lately_behind() {
            self.usual.0 += (cores - self.usual.0) / MEMORY;
            self.usual.1 += (kept_up - self.usual.1) / MEMORY;
        }
        let cost = self.usual.0 / self.usual.1.max(1.0);
        // Half a period is quick, and yet leaves out a moment in which the process was stopped.
        let supply = load.cores.max(self.mean(2, |it| it.cores));
        let carried = USED * supply / cost;
        let places = match (self.places, self.reviews_behind) {
            (Some(places), 0) => {
                // Only a whole period has every reach's work in it, but a clear fall counts sooner.
                let busy = self.mean(PERIOD, |it| it.busy).min(2.0 * self.mean(2, |it| it.busy));
                let expected = self.wall.bound((cores / busy).min(load.allowed_cores));
                let room = (USED * expected - cores) / cost.min(cores / kept_up);
                Some(places.max(places.min(load.kept_up) + room / WAKING))
            }
            (places, 0 | 1) => places,
            (Some(places), _) => Some(carried.min(KEPT * places)),
            (None, _) => (has_lasted || supply < USUAL * cost * reaches as f64).then_some(carried),
        };
        match places {
            Some(_) if self.reviews_behind >= 2 => self.wall.note_hit(supply),
            _ => self.wall.note_use(load.cores),
        }
        self.places = places.map(|it| it.max(LEAST_PLACES)).filter(|it| *it < reaches as f64);
    }

    /// In a backlog that does not shrink, the last reaches get no thread at all. Their peers would hang up on them
    /// within four seconds, and all dial again, which costs more than parking does.
    fn are_reaches_starved(&self) -> bool {
        let waiting = |age: usize| self.loads.get(age).map_or(0, |it| it.kept_waiting);
        [1, 2].map(waiting).iter().all(|before| *before > 0 && 4 * waiting(0) > 3 * before)
    }

    fn mean(&self, reviews: u32, figure: fn(&Load) -> f64) -> f64 {
        let figures = self.loads.iter().take(reviews as usize).map(figure);
        figures.clone().sum::<f64>() / figures.len() as f64
    }
}
