//! How often a pool with many reaches looks at their sockets.
//!
//! Waking a thread and giving a reach a turn cost several times what a packet does. So while packets keep
//! coming, the pool looks for them once a *step*, and its timers wait for the same moments. A look that finds
//! nothing ends that, and the next packet wakes a thread at once. A pool with few reaches has processor time to
//! spare, and never makes a packet wait.

use std::time::{Duration, Instant};

/// With fewer reaches there is no step. Otherwise it is as long as they all allow.
const FEWEST_REACHES: u32 = 8;
/// One thread reads so many sockets in well under a step.
const SOCKETS_PER_THREAD: usize = 12;

#[derive(Default)]
pub struct Pace {
    reaches: u32,
    /// The least of any reach.
    patience: Option<Duration>,
    look_at: Option<Instant>,
    threads_wanted: u32,
}

impl Pace {
    /// Counts a reach whose packets and timers may wait so long.
    pub fn add(&mut self, patience: Duration) {
        self.reaches += 1;
        self.patience = self.patience.into_iter().chain([patience]).min();
    }

    /// Set while packets gather. No sleeping thread hears of them then.
    pub fn look_at(&self) -> Option<Instant> {
        self.look_at
    }

    /// Notes that a look has found packets in so many sockets.
    pub fn note_look(&mut self, sockets: usize, now: Instant) {
        let step = self.patience.filter(|_| sockets > 0 && self.reaches >= FEWEST_REACHES);
        self.look_at = step.filter(|it| !it.is_zero()).map(|step| now + step);
        self.threads_wanted = 1 + (sockets / SOCKETS_PER_THREAD) as u32;
    }

    /// When to wake one more thread, if so many are awake and the next turn is due at `next_at`. Each step
    /// wakes one, so a long turn holds up no other for longer than that.
    pub fn wake_at(&self, next_at: Option<Instant>, awake: u32, now: Instant) -> Option<Instant> {
        let lacks_a_thread = next_at.is_some_and(|at| at <= now) && awake < self.threads_wanted;
        self.look_at.filter(|_| !lacks_a_thread).or(next_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PATIENCE: Duration = Duration::from_millis(4);

    fn after_a_look(reaches: u32, sockets: usize, now: Instant) -> Pace {
        let mut pace = Pace::default();
        (0..reaches).for_each(|number| pace.add(PATIENCE * (1 + number % 2)));
        pace.note_look(sockets, now);
        pace
    }

    #[test]
    fn packets_gather_only_among_many_reaches_and_no_longer_than_any_allows() {
        let now = Instant::now();
        let step = |reaches, sockets| Some(after_a_look(reaches, sockets, now).look_at()? - now);
        assert_eq!([step(7, 7), step(1000, 0)], [None; 2]);
        assert_eq!([step(8, 1), step(1000, 1)], [Some(PATIENCE); 2]);
    }

    #[test]
    fn work_that_is_due_wakes_as_many_threads_as_the_last_look_needs() {
        let now = Instant::now();
        let pace = after_a_look(1000, 3 * SOCKETS_PER_THREAD, now);
        let wakes_at = [0, 3, 4].map(|awake| pace.wake_at(Some(now), awake, now));
        assert_eq!(wakes_at, [Some(now), Some(now), Some(now + PATIENCE)]);
        for timer in [None, Some(now + PATIENCE / 2), Some(now + 2 * PATIENCE)] {
            assert_eq!(pace.wake_at(timer, 0, now), Some(now + PATIENCE));
            assert_eq!(after_a_look(1000, 0, now).wake_at(timer, 0, now), timer);
        }
    }
}
