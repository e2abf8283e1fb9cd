//! Whom a coordinator calls for its next attempt, and when (S2, S7).
//!
//! While one honest radio stalls, each known spoiler could cost all other signers an attempt. So an
//! attempt that needs suspects begins as a *probe*: only they are called, and the rest once they have
//! answered well. A probe that gets no answer uses no other signer's nonce, so all suspects are tried at once.

use super::blame::DELTAS_TO_ANSWER;
use crate::seats::{Seat, Seats};

/// A signer is a suspect if enough others have records that are better by so much: one heavy strike.
const SUSPECT_MARGIN: u8 = 16;

/// It knows nothing of nonces or shares, so a search over liars' schedules can run it at speed.
pub struct Picker {
    needed: usize,
    delta_ms: u64,
    /// From then on it holds no attempt back to save bytes.
    pub hurry_from_ms: u64,
    /// Until then it calls suspects before the other signers.
    pub doubts_until_ms: u64,
    /// Among equal records these go first.
    pub proven: Seats,
    attempts: u32,
    last_attempt_ms: u64,
    /// Set while enough are free, but it waits a little longer.
    start_by_ms: Option<u64>,
    /// It only backs others up, and so pauses after each attempt (S2).
    pub is_paced: bool,
    /// Signers have been slower than timely ones are, so further calls may only make them slower.
    pub has_been_slow: bool,
    /// When the last attempt or probe began.
    began_ms: u64,
    /// Set while enough are free, but the pause lasts.
    paused_until_ms: Option<u64>,
}

impl Picker {
    pub fn new(needed: usize, delta_ms: u64) -> Self {
        Self {
            needed,
            delta_ms,
            hurry_from_ms: u64::MAX,
            doubts_until_ms: 0,
            proven: Seats::default(),
            attempts: 0,
            last_attempt_ms: 0,
            start_by_ms: None,
            is_paced: false,
            has_been_slow: false,
            began_ms: 0,
            paused_until_ms: None,
        }
    }

    /// For a reading with this deadline, by a coordinator that begins now. One that is on duty must get
    /// past all `liars` in time (A8).
    pub fn with_deadline(
        mut self,
        (now_ms, deadline_ms): (u64, u64),
        liars: usize,
        is_on_duty: bool,
    ) -> Self {
        // Each liar may yet spoil an attempt, and the signature must then reach the stations.
        self.hurry_from_ms = deadline_ms.saturating_sub((liars as u64 + 1) * self.delta_ms);
        // A suspect's answer costs a round trip. If the signing begins later than in any timely
        // epoch, as after the overtime, there is no time for every liar anyway.
        let can_outlast_the_liars = is_on_duty && now_ms <= self.hurry_from_ms + self.delta_ms;
        self.doubts_until_ms = match can_outlast_the_liars {
            true => self.hurry_from_ms.saturating_sub(self.delta_ms),
            false => deadline_ms,
        };
        self
    }

    /// The `free` signers with the best records, if it is time for an attempt. The `awaited` ones may
    /// still become free.
    pub fn pick(
        &mut self,
        now_ms: u64,
        (free, awaited): (Seats, Seats),
        record_of: impl Fn(Seat) -> u8,
    ) -> Option<Seats> {
        let is_paced = self.is_paced && free.len() >= self.needed;
        let earlier = self.attempts.checked_sub(1).filter(|_| is_paced);
        let pause_ms = earlier.map(|it| (DELTAS_TO_ANSWER << it.min(2)) * self.delta_ms);
        self.paused_until_ms = pause_ms.map(|ms| self.began_ms + ms).filter(|it| now_ms < *it);
        if free.len() < self.needed || self.paused_until_ms.is_some() {
            self.start_by_ms = None;
            return None;
        }
        let mut picked = Vec::from_iter(free.iter().map(|seat| (record_of(seat), seat)));
        picked.sort_unstable_by_key(|&(record, seat)| (record, !self.proven.contains(seat), seat));
        picked.truncate(self.needed);
        let (worst, _) = *picked.last()?;
        let soon_ms = now_ms + self.delta_ms / 3;
        // Liars may answer first, so it waits a moment for a better record.
        let may_do_better = awaited.iter().any(|seat| record_of(seat) < worst);
        let until_ms = match self.attempts {
            // The stations are waiting for a rival meanwhile, so this delays no reading (A6).
            0 => may_do_better.then_some(soon_ms),
            // The first attempt nearly always finishes, and then a second is only bytes.
            1 => Some(soon_ms.min(self.hurry_from_ms)),
            // The deadline allows each liar's attempt only Δ.
            _ => may_do_better.then(|| soon_ms.min(self.last_attempt_ms + self.delta_ms)),
        };
        let waits = until_ms.is_some_and(|it| now_ms < *self.start_by_ms.get_or_insert(it));
        (!waits).then(|| picked.into_iter().map(|(_, seat)| seat).collect())
    }

    /// Those of the `picked` signers who must answer before the rest are called. `candidates` are the
    /// free and the awaited ones. The first attempt is never a probe, since it nearly always finishes.
    pub fn suspects(
        &self,
        now_ms: u64,
        (picked, candidates): (Seats, Seats),
        record_of: impl Fn(Seat) -> u8,
    ) -> Seats {
        if self.attempts == 0 || now_ms >= self.doubts_until_ms {
            return Seats::default();
        }
        let mut records = Vec::from_iter(candidates.iter().map(&record_of));
        let (_, &mut enough, _) = records.select_nth_unstable(self.needed - 1);
        picked.iter().filter(|it| record_of(*it).saturating_sub(enough) >= SUSPECT_MARGIN).collect()
    }

    /// Notes that a probe has begun, and returns how many attempts came before it. The next need not wait.
    pub fn on_probe(&mut self, now_ms: u64) -> u32 {
        let earlier = self.attempts;
        self.has_been_slow |= earlier > 0 && now_ms > self.began_ms + 3 * self.delta_ms / 2;
        self.began_ms = now_ms;
        self.attempts = earlier.wrapping_add(1);
        earlier
    }

    /// The rest of a probe's signers are called. There is no further probe, or each liar with a clean
    /// record could cost two round trips.
    pub fn on_probe_answered(&mut self, now_ms: u64) {
        (self.last_attempt_ms, self.start_by_ms, self.doubts_until_ms) = (now_ms, None, 0);
    }

    /// Notes that an attempt has begun, and returns how many came before it.
    pub fn on_attempt(&mut self, now_ms: u64) -> u32 {
        (self.last_attempt_ms, self.start_by_ms) = (now_ms, None);
        self.on_probe(now_ms)
    }

    pub fn wake_at_ms(&self) -> Option<u64> {
        self.start_by_ms.or(self.paused_until_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn s2_the_second_attempt_waits_for_the_first_unless_the_deadline_is_near() {
        let begins_at_once = [2000, 1000].map(|hurry_from_ms| {
            let mut picker = Picker { hurry_from_ms, ..Picker::new(3, 150) };
            picker.on_attempt(900);
            picker.pick(1000, (Seats::all(3), Seats::default()), |_| 0).is_some()
        });
        assert_eq!(begins_at_once, [false, true]);
    }
}
