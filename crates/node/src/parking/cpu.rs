//! A witness's [`Budget`] for its CPU, and the reaches that cannot wait for its verdict (L3).
//!
//! The budget bears a spike for five periods. Meanwhile the last reaches may get no thread at all, and their stations
//! would hang up and dial again, which costs more than parking does. So just those are parked at once. To the budget
//! they still wait for a thread, until there is room for them or it cuts.

use std::time::Duration;

use super::REVIEWS_IN_A_PERIOD as PERIOD;
use super::budget::{Budget, FILL, Load};

/// A reach that has had no thread for so long is starved. Stations hang up after 4 s, and a review comes before that.
pub const STARVED_AFTER: Duration = Duration::from_millis(2500);
/// So much of the reaches that get a thread keep their places, which leaves time for the others' notices.
const KEPT: f64 = 0.95;
/// The backlog from before a cut takes so many reviews to end.
const SETTLING: u32 = 2 * PERIOD;
/// If reaches starve again within so many reviews of their return, idle time has overstated the room.
const RELAPSE: u32 = 5 * PERIOD;

#[derive(Default)]
pub struct Cpu {
    pub budget: Budget,
    shed: Option<Shed>,
    /// The reaches that waited for a thread at the last review.
    waiting: f64,
    /// The reviews that are left of [`SETTLING`] and of [`RELAPSE`].
    settling: u32,
    relapse: u32,
}

/// The starved reaches are parked.
#[derive(Clone, Copy)]
struct Shed {
    places: f64,
    served_before: f64,
    may_end: bool,
}

impl Cpu {
    pub fn places(&self) -> Option<f64> {
        self.shed.map(|it| it.places).or(self.budget.places())
    }

    pub fn is_behind(&self) -> bool {
        self.budget.is_behind()
    }

    pub fn has_cut_in_vain(&self) -> bool {
        self.budget.has_cut_in_vain()
    }

    /// So many of the served reaches are `starved`.
    pub fn review(&mut self, mut load: Load, starved: usize, reaches: usize, first: usize) {
        (self.settling, self.relapse) =
            (self.settling.saturating_sub(1), self.relapse.saturating_sub(1));
        // A backlog that has come all at once, as after a pause, or that shrinks fast, soon gives each reach a thread.
        let waiting = load.served - load.kept_up;
        let waited = std::mem::replace(&mut self.waiting, waiting);
        if starved > 0 && waited > 0.0 && waiting > 0.75 * waited && self.settling == 0 {
            let places =
                (KEPT * load.kept_up).max(load.kept_up.min(first as f64)).max(load.served / 2.0);
            let shed = Shed { places, served_before: load.served, may_end: self.relapse == 0 };
            let places = self.places().map_or(places, |it| it.min(places));
            self.shed = Some(Shed { places, ..self.shed.unwrap_or(shed) });
        }
        let busy = load.busy.max(load.used / load.allowed);
        let has_room = |it: &mut Shed| {
            it.may_end && !load.is_behind && busy * it.served_before < FILL * load.served
        };
        if self.shed.take_if(has_room).is_some() {
            self.relapse = RELAPSE;
        }
        if let Some(shed) = self.shed {
            (load.is_behind, load.served) = (true, shed.served_before.max(load.served));
        }
        let before = self.budget.places().unwrap_or(f64::MAX);
        self.budget.review(load, reaches, first);
        if self.budget.places().is_some_and(|it| it < before) || self.has_cut_in_vain() {
            (self.shed, self.settling) = (None, SETTLING);
        }
    }
}
