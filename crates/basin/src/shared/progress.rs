//! How far a long download has come, on standard error.

use std::io::{IsTerminal, stderr};
use std::ops::Range;
use std::time::{Duration, Instant};

use basin_reading::{Epoch, Schedule};

use crate::shared::show;
use crate::shared::system::note;

const EVERY: Duration = Duration::from_secs(1);
/// In a log, each line stays.
const EVERY_IN_A_LOG: Duration = Duration::from_secs(10);
const REPLACE_THE_LINE: &str = "\x1b[A\x1b[K";

/// Says nothing of a download that takes under a second.
pub struct Progress {
    schedule: Schedule,
    started: Instant,
    shown: Option<Instant>,
}

impl Progress {
    pub fn new(schedule: Schedule) -> Self {
        Self { schedule, started: Instant::now(), shown: None }
    }

    /// Of `all`, the epochs before `next` are done.
    pub fn show(&mut self, next: Epoch, all: &Range<Epoch>) {
        let (every, replace) = match self.shown {
            None => (EVERY, ""),
            Some(_) if stderr().is_terminal() => (EVERY, REPLACE_THE_LINE),
            Some(_) => (EVERY_IN_A_LOG, ""),
        };
        let (done, left) = (next.saturating_sub(all.start).max(1), all.end.saturating_sub(next));
        let is_the_end = left == 0 && self.shown.is_some();
        if is_the_end || self.shown.unwrap_or(self.started).elapsed() >= every {
            self.shown = Some(Instant::now());
            let left_ms = self.started.elapsed().as_millis() * u128::from(left) / u128::from(done);
            note(format_args!(
                "{replace}{} %: {done} epochs, until {}; about {} left",
                100 * done / (done + left),
                show::time(self.schedule.tick_ms(next)),
                show::duration(left_ms as u64),
            ));
        }
    }
}
