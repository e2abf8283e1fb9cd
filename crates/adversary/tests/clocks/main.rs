//! Nobody signs for a time that has not come, and a clock that was wrong does no harm once it is right (T).
#![cfg(test)]

mod challenges;
mod closing_clocks;
mod dark_stations;
mod early_prevotes;
mod early_reports;
mod fast_stations;
mod fast_witnesses;
mod held_stations;
mod jumps;
mod late_positions;
mod present;
