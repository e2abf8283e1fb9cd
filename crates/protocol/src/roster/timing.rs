//! How long an epoch's work can take, which bounds Δ for a given period.

use basin_reading::{Quorum, WitnessQuorum};

/// How long the slowest epoch takes.
#[derive(Clone, Copy)]
pub struct Timing {
    pub witnesses: WitnessQuorum,
    pub delta_ms: u64,
}

impl Timing {
    /// Until the stations may sign, after two turns of bids and a silent coordinator.
    /// In a shorter period, one fault misses an epoch.
    pub fn agreement_ms(self) -> u64 {
        /// The first turn begins by 3½Δ. After it come Δ for the bids and prevotes, 3Δ for the next
        /// coordinator to join, and 1½Δ for the proposal and the stations' wait.
        const DELTAS_AROUND_THE_ROUNDS: u64 = 9;
        (DELTAS_AROUND_THE_ROUNDS + self.witnesses.one_working() as u64)
            .saturating_mul(self.delta_ms)
    }

    /// The period below which liars can make an epoch late, though a healthy one may be on time.
    pub fn safe_period_ms(self, stations: Quorum) -> u64 {
        /// Each liar can spoil an attempt to sign, which takes Δ. Two of those overlap the agreement's waits.
        const OVERLAPPING_ATTEMPTS: usize = 2;
        const DELTAS_TO_PERMIT_AND_SIGN: usize = 4;
        let attempts = stations.max_faulty().saturating_sub(OVERLAPPING_ATTEMPTS);
        let deltas = attempts.max(DELTAS_TO_PERMIT_AND_SIGN) as u64;
        self.agreement_ms().saturating_add(self.delta_ms.saturating_mul(deltas))
    }
}
