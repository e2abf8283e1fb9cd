//! Whether an instrument that only hands over its last result is still measuring.
//!
//! A frozen instrument answers like one on still water, so it must show a **sign of life**:
//! something in its answer has to change. It is never judged by the other gauges, or liars could
//! silence honest ones.

use std::fmt::Debug;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use crate::files;

pub const WAITING: &str = "waiting to see the gauge's counter move";

pub struct Life {
    max_age: Duration,
    /// The last answer, and when it was asked for.
    last: Option<(String, Instant)>,
    /// The instrument has measured since this time.
    measured_after: Option<Instant>,
    first_answer_counts: bool,
    /// Holds the answer on which the instrument froze, so that a restart does not revive it.
    memory: Option<PathBuf>,
    frozen_on: Option<String>,
}

impl Life {
    /// For an instrument with a counter, which is believed only once that has moved.
    pub fn proved(max_age_s: u32) -> Self {
        Self {
            max_age: Duration::from_secs(max_age_s.into()),
            last: None,
            measured_after: None,
            first_answer_counts: false,
            memory: None,
            frozen_on: None,
        }
    }

    /// For one without. It is believed from its first answer, unless it has frozen on that before.
    pub fn presumed(max_age_s: u32, data_dir: Option<&Path>) -> Self {
        let memory = data_dir.map(|it| it.join("frozen-gauge"));
        let frozen_on = memory.as_ref().and_then(|it| fs::read_to_string(it).ok());
        Self { first_answer_counts: true, memory, frozen_on, ..Self::proved(max_age_s) }
    }

    /// Fails unless the instrument has shown a sign of life within the maximum age.
    pub fn judge(&mut self, answer: &impl Debug, asked: Instant) -> Result<()> {
        let answer = format!("{answer:?}");
        let was_frozen = self.frozen_on.as_ref() == Some(&answer);
        match self.last.replace((answer.clone(), asked)) {
            Some((before, then)) if before != answer => self.measured_after = Some(then),
            None if self.first_answer_counts && !was_frozen => self.measured_after = Some(asked),
            _ => {}
        }
        let age = self.measured_after.map(|it| it.elapsed());
        if !self.first_answer_counts {
            ensure!(age.context(WAITING)? <= self.max_age, super::TOO_OLD);
            return Ok(());
        }
        let is_alive = age.is_some_and(|it| it <= self.max_age);
        self.remember((!is_alive).then_some(answer));
        ensure!(is_alive, "the gauge shows no sign of life: its value has stood for `max_age_s`");
        Ok(())
    }

    fn remember(&mut self, frozen_on: Option<String>) {
        if let Some(path) = self.memory.as_ref().filter(|_| frozen_on != self.frozen_on) {
            let text = frozen_on.as_deref().unwrap_or_default();
            files::replace(path, text.as_bytes(), files::PUBLIC_MODE).ok();
        }
        self.frozen_on = frozen_on;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ago(seconds: u64) -> Instant {
        Instant::now() - Duration::from_secs(seconds)
    }

    #[test]
    fn a_value_that_stands_still_expires_until_it_moves() {
        let mut life = Life::presumed(2, None);
        assert!(life.judge(&7, ago(3)).is_err() && life.judge(&7, ago(0)).is_err());
        assert!(life.judge(&8, ago(0)).is_ok() && life.judge(&8, ago(0)).is_ok());
    }

    #[test]
    fn a_restart_does_not_revive_a_frozen_gauge() {
        let dir = tempfile::tempdir().unwrap();
        let restarted = || Life::presumed(2, Some(dir.path()));
        assert!(restarted().judge(&7, ago(0)).is_ok());
        assert!(restarted().judge(&7, ago(3)).is_err());
        let mut life = restarted();
        assert!(life.judge(&7, ago(0)).is_err() && life.judge(&8, ago(0)).is_ok());
        assert!(restarted().judge(&7, ago(0)).is_ok());
    }
}
