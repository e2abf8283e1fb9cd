//! Whether this process has just been paused, and so has had no chance to hear the news.

use std::sync::Mutex;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::{lock, now_ms};

const BEAT: Duration = Duration::from_millis(250);
/// Anything shorter is taken for a busy machine.
const SHORTEST_PAUSE: Duration = Duration::from_secs(1);

pub struct Pauses {
    shortest: Duration,
    seen: Mutex<Seen>,
}

#[derive(Default)]
struct Seen {
    /// When it last ran, by both clocks: a machine that sleeps stops the monotonic one.
    running: Option<(Instant, u64)>,
    woke: Option<Instant>,
}

impl Pauses {
    /// It notes those that are longer than the period.
    pub fn new(period: Duration) -> Self {
        Self { shortest: period.max(SHORTEST_PAUSE), seen: Mutex::default() }
    }

    pub async fn watch(&self) {
        loop {
            self.last_end();
            sleep(BEAT).await;
        }
    }

    /// A question that waited through the pause may come before the next beat, so this is one too.
    pub fn last_end(&self) -> Option<Instant> {
        self.last_end_at(now_ms())
    }

    fn last_end_at(&self, wall_ms: u64) -> Option<Instant> {
        let (mut seen, now) = (lock(&self.seen), Instant::now());
        if let Some((before, before_ms)) = seen.running.replace((now, wall_ms)) {
            let by_the_wall = Duration::from_millis(wall_ms.saturating_sub(before_ms));
            if now.duration_since(before).max(by_the_wall) > self.shortest {
                seen.woke = Some(now);
            }
        }
        seen.woke
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pause_that_only_the_wall_clock_shows_is_one_too() {
        let pauses = Pauses::new(Duration::from_secs(3600));
        let is_waking = |wall_ms| pauses.last_end_at(wall_ms).is_some();
        assert_eq!([5000, 0, 250, 7_200_000].map(is_waking), [false, false, false, true]);
    }
}
