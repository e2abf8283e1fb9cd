//! When the wait for late reports is over (A8).
//!
//! **The rule.** A witness gives up waiting only once a quorum of stations have each had the whole
//! wait *in this epoch*. A station has had it if it says so, or if its report came that long ago by
//! the witness's monotonic clock.
//!
//! **Why no clock can cut it short.** Either is evidence of time that has passed since that station's
//! tick, and neither rests on a wall clock here or on an earlier epoch. A quorum has two honest
//! stations, as does any that decides. A slow link only makes the evidence late.
//!
//! **Why liars cannot draw it out.** The honest are a quorum, and a timely report needs no more words.

use std::collections::BTreeMap;

use super::{Instance, ToWitness};
use crate::machine::Now;
use crate::seats::{Seat, Seats};

/// By station, the monotonic time from which it has had its wait.
#[derive(Default)]
pub struct LastCall(BTreeMap<Seat, u64>);

impl LastCall {
    /// The station itself has sent this.
    pub fn hear(&mut self, instance: &Instance, monotonic_ms: u64, station: Seat, it: &ToWitness) {
        let left_ms = match it {
            ToWitness::Report(_) => instance.waited_ms().saturating_sub(instance.tick_ms()),
            ToWitness::Waited => 0,
            _ => return,
        };
        let from_ms = self.0.entry(station).or_insert(u64::MAX);
        *from_ms = monotonic_ms.saturating_add(left_ms).min(*from_ms);
    }

    /// Δ is allowed for their words to come only in the attempt that begins at the last call. A witness
    /// that has let that pass may be well ahead, so it waits that Δ out too.
    pub fn has_come(&self, instance: &Instance, now: Now) -> bool {
        let is_punctual = now.unix_ms < instance.wait_ends_ms() + instance.attempt_ms();
        let more_ms = if is_punctual { 0 } else { instance.roster.delta_ms() };
        let waited = self.0.values().filter(|from_ms| **from_ms + more_ms <= now.monotonic_ms);
        waited.count() >= instance.roster.quorum().honest_alone()
    }
}

/// A5, A8, A9: by witness, the only authors that it still goes by.
#[derive(Default)]
pub(super) struct Awaited(BTreeMap<Seat, Seats>);

impl Awaited {
    pub fn insert(&mut self, witness: Seat, authors: Seats) {
        self.0.insert(witness, authors);
    }

    /// How many witnesses have named no author but these.
    fn content_with(&self, authors: Seats) -> usize {
        self.0.values().filter(|it| it.without(authors).is_empty()).count()
    }

    pub fn is_nobody_late(&self, instance: &Instance, authors: Seats) -> bool {
        self.content_with(authors) >= instance.roster.witness_quorum().settling()
    }

    /// Whether an honest witness has named no other.
    pub fn is_somebody_content(&self, instance: &Instance, authors: Seats) -> bool {
        self.content_with(authors) >= instance.roster.witness_quorum().one_honest()
    }

    /// Whether an honest witness has named another.
    pub fn is_somebody_left_out(&self, instance: &Instance, authors: Seats) -> bool {
        self.0.len() - self.content_with(authors) >= instance.roster.witness_quorum().one_honest()
    }
}
