//! Whom a coordinator calls for its next attempt, and when (S2, S7).

use crate::seats::{Seat, Seats};

/// A signer is a suspect if enough others have records that are better by so much: one heavy strike.
const SUSPECT_MARGIN: u8 = 16;

/// It knows nothing of nonces or shares, so a search over liars' schedules can run it at speed.
pub struct Picker {
    needed: usize,
    delta_ms: u64,
    /// From then on it holds no attempt back to save bytes.
    pub hurry_from_ms: u64,
    /// Until then it tries suspects ever more slowly.
    pub doubts_until_ms: u64,
    attempts: u32,
    last_attempt_ms: u64,
    /// Set while enough are free, but it waits a little longer.
    start_by_ms: Option<u64>,
    /// Set while only suspects make them enough.
    put_off_until_ms: Option<u64>,
}

impl Picker {
    pub fn new(needed: usize, delta_ms: u64) -> Self {
        Self {
            needed,
            delta_ms,
            hurry_from_ms: u64::MAX,
            doubts_until_ms: 0,
            attempts: 0,
            last_attempt_ms: 0,
            start_by_ms: None,
            put_off_until_ms: None,
        }
    }

    /// The `free` signers with the best records, if it is time for an attempt. The `awaited` ones may
    /// still become free.
    pub fn pick(
        &mut self,
        now_ms: u64,
        (free, awaited): (Seats, Seats),
        record_of: impl Fn(Seat) -> u8,
    ) -> Option<Seats> {
        self.put_off_until_ms = None;
        if free.len() < self.needed {
            self.start_by_ms = None;
            return None;
        }
        let mut picked = Vec::from_iter(free.iter().map(|seat| (record_of(seat), seat)));
        picked.sort_unstable();
        picked.truncate(self.needed);
        let (worst, _) = *picked.last()?;
        let is_far_better = |seat: &Seat| worst.saturating_sub(record_of(*seat)) >= SUSPECT_MARGIN;
        if free.with(awaited).iter().filter(is_far_better).count() >= self.needed {
            self.put_off_until_ms = self.next_try_of_a_suspect_ms().filter(|it| now_ms < *it);
        }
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
        let is_due = !waits && self.put_off_until_ms.is_none();
        is_due.then(|| picked.into_iter().map(|(_, seat)| seat).collect())
    }

    /// While an honest radio stalls, each known spoiler would cost all other signers an attempt. But a
    /// suspect may have mended its ways, so one is tried 2Δ after the first attempt, and that wait doubles.
    fn next_try_of_a_suspect_ms(&self) -> Option<u64> {
        let wait_ms = self.delta_ms << self.attempts.min(8);
        (self.attempts > 0).then(|| self.doubts_until_ms.min(self.last_attempt_ms + wait_ms))
    }

    /// Notes that an attempt has begun, and returns how many came before it.
    pub fn on_attempt(&mut self, now_ms: u64) -> u32 {
        let earlier = self.attempts;
        self.attempts = earlier.wrapping_add(1);
        (self.last_attempt_ms, self.start_by_ms) = (now_ms, None);
        earlier
    }

    pub fn wake_at_ms(&self) -> Option<u64> {
        self.start_by_ms.max(self.put_off_until_ms)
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
