//! Noticing that the process has been paused, and so may have news that it has yet to read.

use std::sync::Mutex;
use std::time::Duration;

use basin_archive::lock;
use tokio::time::{Instant, sleep};

/// A task that wakes so much later than it meant to may have been paused, with news unread.
pub const PAUSED_AFTER: Duration = Duration::from_millis(250);
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A relay reads what came during a pause well within this time.
const CATCHING_UP: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Pauses(Mutex<Looks>);

#[derive(Default)]
struct Looks {
    next_at: Option<Instant>,
    woke_at: Option<Instant>,
}

impl Looks {
    fn is_overdue(&self) -> bool {
        self.next_at.is_some_and(|it| it.elapsed() > PAUSED_AFTER)
    }
}

impl Pauses {
    pub async fn watch(&self) {
        loop {
            self.look();
            sleep(LOOK_EVERY).await;
        }
    }

    fn look(&self) {
        let (mut looks, now) = (lock(&self.0), Instant::now());
        if looks.is_overdue() {
            looks.woke_at = Some(now);
        }
        looks.next_at = Some(now + LOOK_EVERY);
    }

    /// How long ago a pause ended, if its news may still be unread.
    /// A request that has waited out the pause may be answered before the next look, or after it.
    pub fn just_woken(&self) -> Option<Duration> {
        let looks = lock(&self.0);
        if looks.is_overdue() {
            return Some(Duration::ZERO);
        }
        looks.woke_at.map(|it| it.elapsed()).filter(|it| *it < CATCHING_UP)
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_pause_shows_from_its_end_until_the_news_has_been_read() {
        let pauses = Pauses::default();
        let run_for = async |time| timeout(time, pauses.watch()).await.unwrap_err();
        run_for(CATCHING_UP).await;
        assert_eq!(pauses.just_woken(), None);
        sleep(2 * PAUSED_AFTER).await;
        assert_eq!(pauses.just_woken(), Some(Duration::ZERO));
        run_for(CATCHING_UP / 2).await;
        assert_eq!(pauses.just_woken(), Some(CATCHING_UP / 2));
        run_for(CATCHING_UP).await;
        assert_eq!(pauses.just_woken(), None);
    }
}
