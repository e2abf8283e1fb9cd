//! Whether a node's own wall clock has jumped ahead (T2).
//!
//! One bad time server moves every clock alike, which looks like agreement. But each running node can
//! see its own jump against the monotonic clock, and clocks that have jumped do not vouch for each other.
//!
//! A node saves only a jump that it has seen. So a start on a later clock is an outage, and no jump.

use basin_reading::warning::Warning;
use serde::{Deserialize, Serialize};

use super::carried;
use crate::machine::{Action, Label, Now, Saved, Severity};
use crate::statement::{load, put};

const JUMP_LABEL: &str = "clock-jump";
/// The most that a clock may gain between two outcomes.
const MAX_GAIN_PERIODS: u64 = 2;

/// What a node saves of a jump.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Jump {
    /// Both clocks, when they were last borne out.
    unix_ms: u64,
    monotonic_ms: u64,
    /// What the wall clock showed after the jump.
    to_ms: u64,
}

pub struct OwnClock {
    period_ms: u64,
    /// Both clocks, when a present epoch last got its outcome or the operator confirmed them, or
    /// else at the start.
    borne_out: Option<Now>,
    is_saved: bool,
}

impl OwnClock {
    pub fn new(period_ms: u64, saved: &Saved, now: Now) -> Self {
        let jump: Option<Jump> = load(saved, JUMP_LABEL).next();
        // A reboot restarts the monotonic clock, which can only make a jump seem longer. So after one, a
        // wall clock that has plainly been set back counts like any other at a start.
        let is_undone = |it: &Jump| now.monotonic_ms < it.monotonic_ms && now.unix_ms < it.to_ms;
        let borne_out = jump.filter(|it| !is_undone(it));
        let borne_out =
            borne_out.map(|Jump { unix_ms, monotonic_ms, .. }| Now { unix_ms, monotonic_ms });
        Self { period_ms, borne_out, is_saved: jump.is_some() }
    }

    /// Until a clock is borne out, it is measured from the start. `reached_ms` is a time that the archive
    /// shows to have come, so a clock that starts before it may be set that far.
    pub fn note_start(&mut self, now: Now, reached_ms: impl FnOnce() -> u64) {
        self.borne_out.get_or_insert_with(|| Now { unix_ms: now.unix_ms.max(reached_ms()), ..now });
    }

    /// What the wall clock has gained since it was last borne out, if that is too much.
    pub fn jump_ms(&self, now: Now) -> Option<u64> {
        let gain_ms = now.unix_ms.saturating_sub(carried(self.borne_out?, now));
        (gain_ms > MAX_GAIN_PERIODS * self.period_ms).then_some(gain_ms)
    }

    pub fn has_jumped(&self, now: Now) -> bool {
        self.jump_ms(now).is_some()
    }

    /// Called before each event, so that a restart does not hide a jump.
    pub fn save_a_jump(&mut self, now: Now) -> Vec<Action> {
        let unsaved = self.borne_out.filter(|_| !self.is_saved && self.has_jumped(now));
        let Some(Now { unix_ms, monotonic_ms }) = unsaved else { return Vec::new() };
        self.is_saved = true;
        let save =
            put(Label(JUMP_LABEL.into()), &Jump { unix_ms, monotonic_ms, to_ms: now.unix_ms });
        let notice = self.warning(now).map(|it| Action::Notice(Severity::Warning, it.to_string()));
        [save].into_iter().chain(notice).collect()
    }

    /// The clock is right: an epoch of its present has just been settled, or the operator says so.
    pub fn confirm(&mut self, now: Now) -> Option<Action> {
        self.borne_out = Some(now);
        std::mem::take(&mut self.is_saved).then(|| Action::Erase(Label(JUMP_LABEL.into())))
    }

    pub fn warning(&self, now: Now) -> Option<Warning> {
        let seconds = self.jump_ms(now)?.saturating_add(500) / 1000;
        Some(Warning::ClockJumped { seconds })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const YEAR_MS: u64 = 31_536_000_000;

    fn at(unix_ms: u64, monotonic_ms: u64) -> Now {
        Now { unix_ms, monotonic_ms }
    }

    #[test]
    fn t2_a_clock_has_jumped_once_it_has_gained_over_two_periods_on_the_monotonic_one() {
        let mut clock = OwnClock::new(5000, &Saved::new(), at(0, 0));
        clock.note_start(at(0, 0), || 90_000);
        assert!(!clock.has_jumped(at(100_000, 1)), "a slow clock may be set after a start");
        assert!(clock.has_jumped(at(YEAR_MS, 1)));
        clock.confirm(at(100_000, 1000));
        assert!(!clock.has_jumped(at(110_000, 1000)));
        assert_eq!(clock.jump_ms(at(110_001, 1000)), Some(10_001));
        assert!(!clock.has_jumped(at(100_000 + YEAR_MS, 1000 + YEAR_MS)), "a sleep moves both");
    }

    #[test]
    fn t2_a_jump_outlasts_a_reboot_unless_the_clock_is_set_back() {
        let mut clock = OwnClock::new(5000, &Saved::new(), at(0, 0));
        clock.confirm(at(100_000, 50_000));
        let Action::Put(label, value) = clock.save_a_jump(at(YEAR_MS, 51_000)).remove(0) else {
            panic!("the jump is not saved")
        };
        let saved = Saved::from([(label, value)]);
        let starts_jumped = |now| OwnClock::new(5000, &saved, now).has_jumped(now);
        assert!(starts_jumped(at(YEAR_MS + 60_000, 9000)));
        assert!(!starts_jumped(at(900_000, 9000)));
    }
}
