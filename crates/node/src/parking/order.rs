//! Which reaches a witness serves when it has places for only some (L3).
//!
//! All witnesses put the reaches in one order, and each serves as many from the top as it has places for.
//! So they need no message to agree: a reach is signed if a quorum has room for it, and a slow or lying
//! witness takes nothing from the others. The turns go by the clock, and nest in the same way.

use std::time::{Duration, Instant};

use basin_reading::{Epoch, ReachId};

/// A parked reach's turn comes once in so many epochs, if the witness has room for every turn.
const CYCLE_EPOCHS: u64 = 22;
/// The first epoch of a turn must also close the parked ones, and pages need the others.
const TURN_EPOCHS: u64 = 3;
/// Turns keep this part of the places, however many reaches come first.
const LEAST_FOR_TURNS: f64 = 0.05;

/// The better claim is the lesser.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Claim {
    /// It is in flood, and feeds a dam.
    FloodAtDam,
    /// Its flood has not had its first turn, so nobody may have been warned of it.
    NewFlood,
    Flood,
    Dam,
    None,
    /// It has been served and has not signed, so its place would do another more good. It has been late for
    /// so many epochs, and one that only an overload made late has fewer than those that brought the overload about.
    Stuck(u32),
}

/// A flood is new until it has had a turn's readings. Those are the same at all witnesses that serve it, so they
/// take the floods that come together in the same order.
#[derive(Clone, Copy)]
pub struct Flood {
    new_until: Instant,
    readings: u64,
}

impl Flood {
    /// A witness that has just started cannot tell how old a flood is, and would serve other reaches than its
    /// peers do. A flood that gets no readings is new for two cycles.
    pub fn first_seen(now: Instant, started: Instant, period: Duration) -> Self {
        let cycle = period * CYCLE_EPOCHS as u32;
        Self { new_until: if now < started + cycle { now } else { now + 2 * cycle }, readings: 0 }
    }

    pub fn on_reading(&mut self) {
        self.readings += 1;
    }

    pub fn claim(self, feeds_a_dam: bool, now: Instant) -> Claim {
        match feeds_a_dam {
            true => Claim::FloodAtDam,
            false if self.readings < TURN_EPOCHS && now < self.new_until => Claim::NewFlood,
            false => Claim::Flood,
        }
    }
}

/// How much of the time a witness serves a reach.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Service {
    Always,
    /// It gets so many of each 65,536 turns, and one more.
    InTurns(u16),
}

impl Service {
    /// A witness with room for half of the turns takes every other one, and so on. Those are among the turns
    /// of any witness with more room.
    pub fn covers(self, reach: ReachId, epoch: Epoch) -> bool {
        let Self::InTurns(share) = self else { return true };
        let count = epoch + u64::from(reach.0);
        count % CYCLE_EPOCHS < TURN_EPOCHS
            && ((count / CYCLE_EPOCHS) as u16).reverse_bits() <= share
    }
}

/// Sorts the reaches into the order of service. Returns how many are always served, and what the rest get.
pub fn assign(places: f64, reaches: &mut [(Claim, ReachId)]) -> (usize, Service) {
    // Neighbouring reaches tick together. This spreads any number from the top over the period.
    const GOLDEN_FRACTION: u16 = 40_503;
    reaches.sort_unstable_by_key(|(claim, reach)| (*claim, reach.0.wrapping_mul(GOLDEN_FRACTION)));
    let (all, first) = (reaches.len() as f64, reaches.partition_point(|it| it.0 < Claim::None));
    if places >= all {
        return (reaches.len(), Service::Always);
    }
    let turns_of = |parked: f64| parked * TURN_EPOCHS as f64 / (CYCLE_EPOCHS - TURN_EPOCHS) as f64;
    let for_every_turn = turns_of(all - places);
    // Waking a reach costs more than an epoch does, so the deeper the overload, the less goes to turns.
    let spare = (places - first as f64).min(places * places / all);
    // The turns of stuck reaches take no place from one that can sign, unless as many of those need turns too.
    let signing = reaches.partition_point(|it| it.0 <= Claim::None) as f64;
    let spare = spare.min(turns_of(2.0 * (signing - places)).max(places - signing));
    let for_turns = spare.max(places * LEAST_FOR_TURNS).min(for_every_turn);
    let share = for_turns / for_every_turn * f64::from(u16::MAX);
    // The least for turns comes on top, rather than take the only place, or one from floods and dams that all fit.
    let least = if first as f64 <= places { first.max(1) } else { 1 };
    let always = least.max((places - for_turns + 1e-6) as usize);
    (always, Service::InTurns(share as u16))
}
