//! The wait for late reports (A2): no witness can skip it, and it leaves time for all that liars
//! can do after it.
#![cfg(test)]

mod last_call;
mod overtime;
mod quiet;
mod settling;
mod slow_stations;
mod spoilers;

use basin_adversary::sim::{NodeId, River};

const LYING_STATIONS: usize = 14;
const DUPES: [NodeId; 2] = [14, 15];
const STALLED: [NodeId; 2] = [28, 29];
const STILL: River = River { noise_mm: 0, ..River::CALM };
/// Too little to put a level in doubt, or the overtime would hide a wait that was cut short (A3).
const RISE_MM: i32 = 90;
