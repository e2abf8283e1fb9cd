//! Whether this process has just been paused, and so has had no chance to hear the news.

use std::sync::Mutex;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::lock;

const BEAT: Duration = Duration::from_millis(250);
/// Anything shorter is taken for a busy machine.
const SHORTEST_PAUSE: Duration = Duration::from_secs(1);

pub struct Pauses {
    shortest: Duration,
    /// When it was last seen to run, and when the last pause ended.
    seen: Mutex<(Option<Instant>, Option<Instant>)>,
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
        let (now, (running, woke)) = (Instant::now(), &mut *lock(&self.seen));
        if running.replace(now).is_some_and(|before| now.duration_since(before) > self.shortest) {
            *woke = Some(now);
        }
        *woke
    }
}
