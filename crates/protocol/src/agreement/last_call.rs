//! When the wait for late reports is over (A2).
//!
//! **The rule.** A witness gives up waiting only once a quorum of stations have each had the whole
//! wait *in this epoch*. A station has had it if it says so, or if its report came that long ago by
//! the witness's monotonic clock.
//!
//! **Why no clock can cut it short.** Either is evidence of time that has passed since that station's
//! tick, and neither rests on a wall clock here or on an earlier epoch. A quorum has two honest
//! stations. A slow link only makes the evidence late.
//!
//! **Why liars cannot draw it out.** The honest are a quorum, and a timely report needs no more words.
//! So the stations say nothing unless a witness asks, which it does if too few reports were timely.

use std::collections::BTreeMap;

use basin_reading::NodeKey;

use super::Instance;
use crate::machine::Now;
use crate::seats::Seats;

/// A question leaves so long before the last call, which is time to send it twice more.
const DELTAS_TO_ASK: u64 = 5;

#[derive(Default)]
pub(super) struct LastCall {
    /// By station, the monotonic time from which it has had its wait.
    waited_ms: BTreeMap<NodeKey, u64>,
    has_asked: bool,
    /// The monotonic time of the latest report.
    heard_ms: u64,
}

impl LastCall {
    /// The station itself has sent its report.
    pub fn on_report(&mut self, instance: &Instance, now: Now, station: NodeKey) {
        self.heard_ms = self.heard_ms.max(now.monotonic_ms);
        self.on_waited(now.monotonic_ms.saturating_add(wait_ms(instance)), station);
    }

    pub fn on_waited(&mut self, monotonic_ms: u64, station: NodeKey) {
        let from_ms = self.waited_ms.entry(station).or_insert(u64::MAX);
        *from_ms = monotonic_ms.min(*from_ms);
    }

    /// When the wait ends, if that is known yet. The stations' words have Δ to come before the last
    /// call. A witness whose last call passes without them may be well ahead, so it waits that Δ out.
    pub fn ends_ms(&self, instance: &Instance, now: Now) -> Option<u64> {
        let (roster, last_call_ms) = (&instance.roster, instance.last_call_ms());
        let waited_ms = self.waited_ms(instance, now)?;
        Some(if waited_ms <= last_call_ms { last_call_ms } else { waited_ms + roster.delta_ms() })
    }

    /// When to ask the stations to say that they have waited, if the wait would outlast the last call.
    pub fn asks_at_ms(&self, instance: &Instance, now: Now) -> Option<u64> {
        let last_call_ms = instance.last_call_ms();
        let is_needed = !self.has_asked && self.ends_ms(instance, now) != Some(last_call_ms);
        let at_ms = last_call_ms.saturating_sub(DELTAS_TO_ASK * instance.roster.delta_ms());
        // If most reports are late, the witness is likely behind with reading them, and may well get them all.
        // Liars cannot bring that about, so they cannot put the question off where a few radios stall.
        let timely = self.waited_ms.values().filter(|it| now.unix_ms_at(**it) <= last_call_ms);
        let is_behind = 2 * timely.count() < instance.roster.quorum().honest_alone();
        let lull_ms = now.unix_ms_at(self.heard_ms) + instance.roster.delta_ms();
        let at_ms = if is_behind { at_ms.max(lull_ms) } else { at_ms };
        is_needed.then(|| at_ms.max(instance.timely_ms()))
    }

    /// Whom to ask.
    pub fn ask(&mut self, instance: &Instance, now: Now) -> Seats {
        self.has_asked = true;
        let is_late = |key| {
            self.waited_ms.get(key).is_none_or(|it| now.unix_ms_at(*it) > instance.last_call_ms())
        };
        let stations = (0..).zip(&instance.roster.stations);
        stations.filter(|(_, it)| is_late(&it.key)).map(|(seat, _)| seat).collect()
    }

    fn waited_ms(&self, Instance { roster, .. }: &Instance, now: Now) -> Option<u64> {
        let mut times =
            Vec::from_iter(roster.stations.iter().filter_map(|it| self.waited_ms.get(&it.key)));
        times.sort_unstable();
        Some(now.unix_ms_at(**times.get(roster.quorum().honest_alone() - 1)?))
    }
}

/// How long a station waits before it says so.
fn wait_ms(instance: &Instance) -> u64 {
    instance.waited_ms().saturating_sub(instance.tick_ms())
}
