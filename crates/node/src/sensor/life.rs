//! Whether an instrument that only hands over its last result is still measuring.
//!
//! A frozen instrument answers like one on still water, so it must show a **sign of life**: something in
//! its answer has changed within the maximum age. A restart of the station earns it no more time. It is never
//! judged by the other gauges, or liars could silence honest ones.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, io};

use anyhow::{Context, Result, ensure};

use super::{MAX_AHEAD_MS, TOO_OLD};
use crate::clock::now_ms;

pub struct Life<Answer> {
    /// Without this, each answer must differ from that of the sample before.
    max_age: Option<Duration>,
    /// The last answer, and when it was asked for.
    last: Option<(Answer, Instant)>,
    /// The instrument has measured since this time.
    measured_after: Option<Instant>,
    /// Only for an instrument without a counter, whose next change may be long in coming.
    past: Option<Past>,
}

impl<Answer: PartialEq> Life<Answer> {
    pub fn with_counter(max_age_s: Option<u32>) -> Self {
        let max_age = max_age_s.map(|it| Duration::from_secs(it.into()));
        Self { max_age, last: None, measured_after: None, past: None }
    }

    /// `memory` is a file that carries the last sign of life over a restart.
    pub fn without_counter(max_age_s: u32, memory: Option<&Path>) -> Self {
        Self { past: Some(Past::read(memory, max_age_s)), ..Self::with_counter(Some(max_age_s)) }
    }

    /// A sample has passed without an answer, so a change since the last one may be old.
    pub fn miss_a_sample(&mut self) {
        self.last.take_if(|_| self.max_age.is_none());
    }

    /// Fails unless the instrument has shown a sign of life within the maximum age.
    pub fn judge(&mut self, answer: Answer, asked: Instant) -> Result<()> {
        let before = self.last.take();
        let changed_after = before.as_ref().filter(|it| it.0 != answer).map(|it| it.1);
        self.last = Some((answer, asked));
        // Whoever sets a station up compares its gauge with the staff gauge, which is the first sign.
        let set_up = self.past.as_ref().filter(|it| it.sign_ms.is_none()).map(|_| asked);
        if let Some(sign) = changed_after.or(set_up) {
            self.measured_after = Some(sign);
            self.past.iter_mut().for_each(|it| it.note(sign));
        }
        let waiting = "waiting to see the gauge's counter move";
        let Some(max_age) = self.max_age else {
            before.context(waiting)?;
            return changed_after.map(drop).context("the gauge has not measured since last time");
        };
        let age = self.measured_after.map(|it| it.elapsed());
        let (age, lapse) = match &self.past {
            Some(past) => (age.unwrap_or_else(|| past.age()), STILL),
            None => (age.context(waiting)?, TOO_OLD),
        };
        ensure!(age <= max_age, lapse);
        Ok(())
    }
}

const STILL: &str = "the gauge shows no sign of life: its value has not moved within `max_age_s`";

/// The Unix time of a sign of life. An earlier one than the last is safe, so the file is written seldom,
/// and never synced.
struct Past {
    file: Option<PathBuf>,
    /// `None` until the station's first sample ever.
    sign_ms: Option<u64>,
    /// So much of the maximum age may be lost at a restart.
    write_every_ms: u64,
}

impl Past {
    fn read(file: Option<&Path>, max_age_s: u32) -> Self {
        let sign_ms = file.and_then(|it| match fs::read_to_string(it) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            text => Some(text.ok().and_then(|it| it.trim().parse().ok()).unwrap_or(0)),
        });
        Self {
            file: file.map(Into::into),
            sign_ms,
            write_every_ms: 250 * u64::from(max_age_s.min(60)),
        }
    }

    fn note(&mut self, sign: Instant) {
        let sign_ms = now_ms().saturating_sub(sign.elapsed().as_millis() as u64);
        if self.sign_ms.is_none_or(|it| it.abs_diff(sign_ms) >= self.write_every_ms) {
            self.sign_ms = Some(sign_ms);
            self.file.iter().for_each(|it| drop(fs::write(it, format!("{sign_ms}\n"))));
        }
    }

    /// It asks the clock each time, since a station may start before that is set.
    fn age(&self) -> Duration {
        let sign_ms = self.sign_ms.filter(|it| *it <= now_ms() + MAX_AHEAD_MS.unsigned_abs());
        sign_ms.map_or(Duration::MAX, |it| Duration::from_millis(now_ms().saturating_sub(it)))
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
        let mut life = Life::without_counter(2, None);
        assert!(life.judge(7, ago(3)).is_err() && life.judge(7, ago(0)).is_err());
        assert!(life.judge(8, ago(0)).is_ok() && life.judge(8, ago(0)).is_ok());
    }

    #[test]
    fn a_restart_does_not_revive_a_gauge_that_froze_before_it_or_meanwhile() {
        for first_answer in [7, 8] {
            let dir = tempfile::tempdir().unwrap();
            let restarted = || Life::without_counter(60, Some(&dir.path().join("life")));
            restarted().judge(7, ago(61)).ok();
            let mut life = restarted();
            assert!((0..2).all(|_| life.judge(first_answer, ago(0)).is_err()));
            assert!(life.judge(9, ago(0)).is_ok());
            assert!(restarted().judge(9, ago(0)).is_ok(), "a quick restart costs no report");
        }
    }

    #[test]
    fn a_quick_restart_costs_no_report_though_the_maximum_age_is_short() {
        let dir = tempfile::tempdir().unwrap();
        let restarted = || Life::without_counter(9, Some(&dir.path().join("life")));
        let mut life = restarted();
        for (answer, seconds) in [(7, 12), (7, 2), (8, 1)] {
            life.judge(answer, ago(seconds)).ok();
        }
        assert!(restarted().judge(8, ago(0)).is_ok());
    }

    #[test]
    fn a_memory_that_is_damaged_or_ahead_is_no_sign_of_life() {
        let file = tempfile::NamedTempFile::new().unwrap();
        for text in [String::new(), (now_ms() + 3_600_000).to_string()] {
            fs::write(&file, text).unwrap();
            assert!(Life::without_counter(60, Some(file.path())).judge(7, ago(0)).is_err());
        }
    }
}
