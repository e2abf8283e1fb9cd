//! A [`Trace`] as a station's gauge. A logger may append to the file, so each sample looks at it.
//!
//! A recording's last row holds for ever, and a logger's must not. A file is a logger's if
//! `max_age_s` says so, or once new rows have been seen to arrive in it again and again.

use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::SystemTime;
use std::{fs, thread};

use anyhow::{Context, Result, anyhow, ensure};
use tokio::sync::watch;

use super::{MAX_AHEAD_MS, Reply, Sensor, Trace};
use crate::config::sensor::DEFAULT_MAX_AGE_S;
use crate::{files, table};

/// A station that catches up asks for several at once.
const QUEUED_SAMPLES: usize = 16;
const LEAST_AGE_MS: i64 = 1000 * DEFAULT_MAX_AGE_S as i64;
/// A longer time between two rows was an outage, and is not the logger's interval.
const LONGEST_INTERVAL_MS: i64 = 2 * 3_600_000;

/// Looks at the file on a thread of its own, since it may be long, or lie on a share that hangs.
pub struct Replay(mpsc::SyncSender<(u64, Reply)>, watch::Receiver<Option<String>>);

impl Replay {
    /// The file at `memory` carries a [`Logger`] across restarts.
    pub fn spawn(mut file: TraceFile, memory: PathBuf) -> Result<Self> {
        let ((requests, queue), (faults, fault)) =
            (mpsc::sync_channel(QUEUED_SAMPLES), watch::channel(None));
        let replay = Self(requests, fault);
        let mut saved = Logger::load(&memory);
        file.logger = saved;
        let work = move || {
            for (tick_ms, reply) in queue {
                let (epoch, level_mm) = (reply.epoch, file.sample_mm(tick_ms));
                let fault = level_mm.map(|it| reply.send(it)).err().map(|it| format!("{it:#}"));
                // A lasting cause is logged once.
                if let (true, Some(cause)) = (faults.send_replace(fault.clone()) != fault, &fault) {
                    tracing::warn!(epoch, "no report: {cause}");
                }
                if file.logger != saved && Logger::save(file.logger, &memory).is_ok() {
                    saved = file.logger;
                }
            }
        };
        thread::Builder::new().name("gauge".into()).spawn(work)?;
        Ok(replay)
    }
}

impl Sensor for Replay {
    fn fault(&self) -> Option<String> {
        self.1.borrow().clone()
    }

    fn sample(&mut self, tick_ms: u64, reply: Reply) {
        let epoch = reply.epoch;
        if self.0.try_send((tick_ms, reply)).is_err() {
            tracing::warn!(epoch, "no report: the trace is still being read");
        }
    }
}

/// What has been seen of a program that adds rows to the file.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Logger {
    /// The time of the first row that it added. A file that ends before that is another file.
    since_ms: i64,
    /// For how long its last row holds.
    max_age_ms: i64,
}

impl Logger {
    fn load(path: &Path) -> Option<Self> {
        let text = fs::read_to_string(path).ok()?;
        let (since_ms, max_age_ms) = text.split_once(' ')?;
        Some(Self { since_ms: since_ms.parse().ok()?, max_age_ms: max_age_ms.parse().ok()? })
    }

    fn save(logger: Option<Self>, path: &Path) -> std::io::Result<()> {
        let text = logger.map(|it| format!("{} {}", it.since_ms, it.max_age_ms));
        files::replace(path, text.unwrap_or_default().as_bytes(), files::PUBLIC_MODE)
    }
}

/// A file's length, and when it was last written.
type Version = Option<(u64, SystemTime)>;

fn version(path: &Path) -> Version {
    fs::metadata(path).and_then(|it| Ok((it.len(), it.modified()?))).ok()
}

/// Up to the end of the last line that has one.
fn ended(text: &str) -> &str {
    &text[..text.rfind('\n').map_or(0, |at| at + 1)]
}

/// A trace whose file may change.
pub struct TraceFile {
    path: PathBuf,
    start_ms: u64,
    max_age_s: Option<u32>,
    logger: Option<Logger>,
    /// The time of the last row that could be read, and how often in a row that has grown no
    /// faster than the clock.
    end_ms: i64,
    growths: u64,
    /// When it last grew or was first sampled, counted like the rows' times.
    grew_at_ms: Option<i64>,
    /// The write that made it grow. Its unended line is read a sample later, and is no new growth.
    grew_by: Version,
    opened: Version,
    /// Its writer has been seen to end the last line.
    was_ended: bool,
    /// At the last sample.
    version: Version,
    /// The last line had no end, and was left out in case the logger was still writing it.
    is_cut_short: bool,
    trace: Result<Trace>,
}

impl TraceFile {
    pub fn open(path: &Path, start_ms: u64, max_age_s: Option<u32>) -> Result<Self> {
        let opened = version(path);
        let read = || {
            let text = table::text(&fs::read(path)?);
            let finished = max_age_s.and_then(|_| Trace::from_text(ended(&text)).ok());
            let trace = finished.map_or_else(|| Trace::from_text(&text), Ok)?;
            anyhow::Ok((trace, text.ends_with('\n')))
        };
        let (trace, is_ended) =
            read().with_context(|| format!("cannot use the trace {}", path.display()))?;
        Ok(Self {
            path: path.to_owned(),
            start_ms,
            max_age_s,
            logger: None,
            end_ms: trace.end_ms(),
            growths: 0,
            grew_at_ms: None,
            grew_by: None,
            opened,
            was_ended: is_ended,
            version: opened.filter(|_| is_ended),
            is_cut_short: false,
            trace: Ok(trace),
        })
    }

    /// What a station would report at this time. It blocks while it looks at the file.
    pub fn sample_mm(&mut self, time_ms: u64) -> Result<i32> {
        let offset_ms = time_ms.wrapping_sub(self.start_ms).cast_signed();
        // A file that has gone has no news, and the trace that was read still holds.
        let now = version(&self.path);
        if now.is_some() && (now != self.version || self.is_cut_short) {
            self.trace = self.read_again(now).context("the trace has changed, and cannot be used");
        }
        let trace = self.trace.as_ref().map_err(|error| anyhow!("{error:#}"))?;
        let (row, end_ms) = (trace.row_at(offset_ms), trace.end_ms());
        let is_ahead = end_ms.saturating_sub(offset_ms) > MAX_AHEAD_MS;
        self.note_the_end(offset_ms, end_ms, trace.interval_ms(), is_ahead);
        // By the logger's own clock, the time of its last row has come.
        let age_ms = offset_ms.max(end_ms).saturating_sub(row.offset_ms);
        let set_ms = self.max_age_s.map(|it| 1000 * i64::from(it));
        if let Some(most_ms) = set_ms.or(self.logger.map(|it| it.max_age_ms)) {
            let is_fresh = age_ms.max(end_ms.saturating_sub(offset_ms)) <= most_ms;
            ensure!(is_fresh || !is_ahead, "the trace's last measurement is dated in the future");
            ensure!(
                is_fresh || set_ms.is_some(),
                "the logger has stopped adding rows to the trace"
            );
            ensure!(is_fresh, "the trace's last measurement is older than `max_age_s`");
        }
        row.level_mm()
    }

    fn read_again(&mut self, now: Version) -> Result<Trace> {
        let text = table::text(&fs::read(&self.path)?);
        let has_changed = std::mem::replace(&mut self.version, now) != now;
        let is_logged = self.max_age_s.is_some() || self.logger.is_some();
        let has_its_length = now.map(|it| it.0) == self.opened.map(|it| it.0);
        let may_be_cut = !text.ends_with('\n') && (is_logged || !has_its_length);
        self.was_ended |= text.ends_with('\n');
        self.is_cut_short = may_be_cut && has_changed;
        let mut trace = Trace::from_text(if self.is_cut_short { ended(&text) } else { &text })?;
        if may_be_cut && !has_changed && (is_logged || self.was_ended) {
            trace.doubt_the_last_level();
        }
        Ok(trace)
    }

    /// A file that grew once, or twice into the future, is a recording that somebody has extended.
    /// One that outruns the clock is a recording that is being copied.
    fn note_the_end(&mut self, now_ms: i64, end_ms: i64, interval_ms: i64, is_ahead: bool) {
        let end_ms = if self.is_cut_short { end_ms.max(self.end_ms) } else { end_ms };
        let grown_ms = end_ms.saturating_sub(std::mem::replace(&mut self.end_ms, end_ms));
        self.logger = self.logger.filter(|it| it.since_ms <= end_ms);
        let grew_at_ms = self.grew_at_ms.get_or_insert(now_ms);
        if grown_ms <= 0 || std::mem::replace(&mut self.grew_by, self.version) == self.version {
            return;
        }
        let passed_ms = now_ms.saturating_sub(std::mem::replace(grew_at_ms, now_ms));
        let keeps_pace = grown_ms / 2 <= passed_ms.saturating_add(LEAST_AGE_MS);
        let has_caught_up = now_ms.saturating_sub(end_ms) <= LEAST_AGE_MS;
        self.growths = if keeps_pace { self.growths + 1 } else { has_caught_up.into() };
        if self.growths > 1 + u64::from(is_ahead) {
            let gaps_ms = [grown_ms, interval_ms].into_iter();
            let interval_ms = gaps_ms.filter(|it| *it <= LONGEST_INTERVAL_MS).max().unwrap_or(0);
            // Two intervals and a half, in whole minutes so that it seldom has to be saved.
            let max_age_ms = (interval_ms * 5 / 2 / LEAST_AGE_MS + 1) * LEAST_AGE_MS;
            let since_ms = self.logger.map_or(end_ms, |it| it.since_ms);
            self.logger = Some(Logger { since_ms, max_age_ms });
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;
    use crate::mail::Ringer;

    /// What is reported at each second, after the logger has appended that text.
    fn reports<const N: usize>(
        max_age_s: Option<u32>,
        steps: [(&str, u64); N],
    ) -> [Option<i32>; N] {
        let dir = tempfile::tempdir().unwrap();
        let (mut file, mut trace) = open(dir.path(), "0,1000\n", max_age_s);
        steps.map(|(text, second)| {
            write!(file, "{text}").unwrap();
            trace.sample_mm(1000 * second).ok()
        })
    }

    fn open(dir: &Path, rows: &str, max_age_s: Option<u32>) -> (fs::File, TraceFile) {
        let mut file = fs::File::create(dir.join("trace")).unwrap();
        write!(file, "seconds,level_mm\n{rows}").unwrap();
        (file, TraceFile::open(&dir.join("trace"), 0, max_age_s).unwrap())
    }

    /// Asks for a sample, and gives a way to wait for it.
    fn ask(replay: &mut Replay, second: u64) -> impl FnOnce() -> Option<i32> + use<> {
        let (post, samples) = Ringer::new(|| ()).mailbox(1);
        replay.sample(1000 * second, Reply { epoch: 0, held_ms: 0, post });
        move || samples.recv().ok().map(|it| it.level_mm)
    }

    #[test]
    fn a_trace_that_grows_is_read_again() {
        let steps = [("", 5), ("10,4000\n", 10), ("", 15), ("20,high\n", 20)];
        assert_eq!(reports(None, steps), [Some(1000), Some(4000), Some(4000), None]);
    }

    #[test]
    fn a_line_counts_once_it_has_ended_or_the_file_has_stopped_changing() {
        let steps = [("5,40", 5), ("00\n", 10), ("15,5000", 15), ("", 20)];
        assert_eq!(reports(None, steps), [1000, 4000, 4000, 5000].map(Some));
    }

    #[test]
    fn a_logger_that_has_stopped_gives_no_report() {
        let steps = [("", 60), ("", 61), ("62,7\n", 65)];
        assert_eq!(reports(Some(60), steps), [Some(1000), None, Some(7)]);
    }

    #[test]
    fn a_file_that_is_seen_to_grow_expires_by_default_and_a_recording_never() {
        let steps = [("", 9000), ("9000,7\n", 9000), ("9005,8\n", 9005), ("", 9065), ("", 9066)];
        assert_eq!(reports(None, steps), [Some(1000), Some(7), Some(8), Some(8), None]);
        let event =
            [("900,6\n", 900), ("1800,7\n", 1800), ("1803,8\n", 1803), ("", 3700), ("", 4200)];
        assert_eq!(reports(None, event), [Some(6), Some(7), Some(8), Some(8), None]);
        assert_eq!(reports(None, [("5,7\n", 5), ("", 9000)]), [Some(7); 2]);
        let extended = [("60,7\n", 5), ("90,8\n", 10), ("", 9000)];
        assert_eq!(reports(None, extended), [1000, 1000, 8].map(Some));
    }

    #[test]
    fn a_restart_does_not_make_a_recording_of_a_dead_loggers_file() {
        let dir = tempfile::tempdir().unwrap();
        let (memory, (mut file, trace)) = (dir.path().join("m"), open(dir.path(), "0,1\n", None));
        let mut replay = Replay::spawn(trace, memory.clone()).unwrap();
        writeln!(file, "5,2").unwrap();
        assert_eq!(ask(&mut replay, 5)(), Some(2));
        writeln!(file, "9,2").unwrap();
        assert_eq!([ask(&mut replay, 10)(), ask(&mut replay, 15)()], [Some(2); 2]);
        for (rows, level_mm) in [("0,1\n5,2\n9,2\n", None), ("0,3\n", Some(3))] {
            let mut replay = Replay::spawn(open(dir.path(), rows, None).1, memory.clone()).unwrap();
            assert_eq!(ask(&mut replay, 900)(), level_mm);
        }
    }

    #[test]
    fn half_a_level_is_never_reported() {
        let steps = [("5,10", 5), ("", 10), ("", 15), ("12\n", 20)];
        assert_eq!(reports(None, steps), [Some(1000), None, None, Some(1012)]);
        let dir = tempfile::tempdir().unwrap();
        for rows in ["0,9000\n5,90", "0,9000\n5"] {
            assert_eq!(open(dir.path(), rows, Some(60)).1.sample_mm(5000).unwrap(), 9000);
        }
        assert_eq!(open(dir.path(), "0,9000\n5,90", None).1.sample_mm(5000).unwrap(), 90);
    }

    #[test]
    fn a_logger_whose_clock_is_ahead_gives_no_report() {
        assert_eq!(reports(Some(120), [("8,7\n", 5), ("3600,9\n", 10)]), [Some(1000), None]);
        assert_eq!(reports(None, [("3605,7\n", 5), ("3610,8\n", 10), ("3615,9\n", 15)])[2], None);
    }

    #[test]
    fn a_file_in_utf_16_may_grow() {
        let wide = |text: &str| Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
        let mut file = tempfile::NamedTempFile::new().unwrap();
        file.write_all(&wide("\u{feff}seconds,level_mm\r\n0,1\r\n")).unwrap();
        let mut trace = TraceFile::open(file.path(), 0, None).unwrap();
        file.write_all(&wide("5,2\r\n")).unwrap();
        assert_eq!(trace.sample_mm(5000).unwrap(), 2);
    }

    #[test]
    fn a_recording_that_is_touched_stays_a_recording() {
        let dir = tempfile::tempdir().unwrap();
        let (file, mut trace) = open(dir.path(), "0,3410\n5,500", None);
        for second in 900..906 {
            let date = SystemTime::UNIX_EPOCH + std::time::Duration::from_secs(second / 2);
            file.set_modified(date).unwrap();
            assert_eq!(trace.sample_mm(1000 * second).unwrap(), 500);
        }
    }

    #[test]
    fn a_file_that_hangs_holds_up_only_its_own_thread() {
        let dir = tempfile::tempdir().unwrap();
        let (path, trace) = (dir.path().join("trace"), open(dir.path(), "0,1\n", None).1);
        let mut replay = Replay::spawn(trace, dir.path().join("m")).unwrap();
        fs::remove_file(&path).unwrap();
        rustix::fs::mkfifoat(rustix::fs::CWD, &path, 0o600.into()).unwrap();
        let answer = ask(&mut replay, 5);
        fs::write(&path, "seconds,level_mm\n0,2\n").unwrap();
        assert_eq!(answer(), Some(2));
    }

    #[test]
    fn a_recording_that_is_copied_slowly_stays_a_recording() {
        for now in [0, 90_000] {
            let parts = ["3600,7\n", "7200,7\n", "10800,7\n", "14400,8\n", ""];
            let steps = [0, 1, 2, 3, 4].map(|it| (parts[it], now + [5, 10, 15, 20, 99_000][it]));
            let levels_mm = reports(None, steps);
            assert!(levels_mm.iter().all(Option::is_some) && levels_mm[4] == Some(8));
        }
    }

    #[test]
    fn a_copy_stays_a_recording_wherever_it_stalls_and_however_short_its_last_piece() {
        let rows = String::from_iter((1..=300).map(|it| format!("{},2000\n", 5 * it)));
        for (now, bytes) in
            [0, 700, 9000].into_iter().flat_map(|it| (680..730).map(move |n| (it, n)))
        {
            let dir = tempfile::tempdir().unwrap();
            let ((mut file, mut trace), mut second) = (open(dir.path(), "0,2000\n", None), now);
            for piece in rows.as_bytes().chunks(bytes) {
                file.write_all(piece).unwrap();
                for _ in 0..3 {
                    second += 5;
                    assert_eq!(trace.sample_mm(1000 * second).unwrap_or(2000), 2000);
                }
            }
            assert_eq!(trace.sample_mm(99_000_000).ok(), Some(2000), "{bytes} bytes at {now} s");
        }
    }

    #[test]
    fn a_logger_that_ends_each_line_with_its_next_write_expires() {
        let steps = [("5,1007", 5), ("", 10), ("\n15,1008", 15), ("", 20), ("", 900)];
        assert_eq!(reports(None, steps), [Some(1000), Some(1007), Some(1007), Some(1008), None]);
    }

    #[test]
    #[should_panic(expected = "an old level")]
    fn known_issue_a_logger_that_writes_milliseconds_gives_no_report() {
        let steps = [("5000,7\n", 5), ("10000,8\n", 10), ("15000,9\n", 15), ("20000,9\n", 20)];
        assert_eq!(reports(None, steps)[3], None, "an old level");
    }
}
