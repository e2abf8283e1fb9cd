//! A [`Trace`] as a station's gauge. Each sample looks at the file, and reads it if it has changed.
//!
//! The configuration says whose file it is. A logger's rows expire, and a recording's hold until
//! the next. A recording's last row holds for ever, unless rows have been added to it again and again:
//! its owner may then have named the wrong kind, and no report is better than an old level. A restart
//! does not undo that, if the rows were added as their time came.
//!
//! A site that has joined a basin stands at a real river, so it needs no such proof. There, a file that is
//! dated in Unix seconds is a logger's, and the last row of any other dated series expires.

use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::SystemTime;
use std::{fs, mem, thread};

use anyhow::{Result, bail, ensure};
use tokio::sync::watch;

use super::{MAX_AHEAD_MS, Reply, Sensor, Trace, logger};
use crate::config::sensor::{DEFAULT_MAX_AGE_S, Scale};
use crate::{SensorConfig, StationConfig, files, table};

/// A station that catches up asks for several at once.
const QUEUED_SAMPLES: usize = 16;
/// The year 2001. No recording is that long, so a later row is dated in Unix seconds.
const UNIX_DATES_FROM_MS: i64 = 1_000_000_000_000;
/// The extension of the empty file that `basin join` leaves beside a station's identity.
const JOINED: &str = "joined";

/// Looks at the file on a thread of its own, since it may be long, or lie on a share that hangs.
pub struct Replay(mpsc::SyncSender<(u64, Reply)>, watch::Receiver<Option<String>>);

impl Replay {
    pub fn spawn(mut file: TraceFile) -> Result<Self> {
        let ((requests, queue), (faults, fault)) =
            (mpsc::sync_channel(QUEUED_SAMPLES), watch::channel(None));
        let replay = Self(requests, fault);
        let work = move || {
            for (tick_ms, reply) in queue {
                let (epoch, level_mm) = (reply.epoch, file.sample_mm(tick_ms));
                let fault = level_mm.map(|it| reply.send(it)).err().map(|it| format!("{it:#}"));
                file.take_warning().inspect(|it| tracing::warn!(epoch, "{it}"));
                // A lasting cause is logged once.
                if let (true, Some(cause)) = (faults.send_replace(fault.clone()) != fault, &fault) {
                    tracing::warn!(epoch, "no report: {cause}");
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

/// Data formats up to 9 stored that a trace is a logger's, and for how long its rows hold.
fn remembered_age_s(data_dir: &Path) -> Option<u32> {
    let text = fs::read_to_string(data_dir.join("logger")).ok()?;
    Some(text.split_once(' ')?.1.parse::<u32>().ok()? / 1000)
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
#[derive(Default)]
pub struct TraceFile {
    path: PathBuf,
    start_ms: u64,
    /// Only a logger's file has this.
    max_age_s: Option<u32>,
    valid: Option<Scale>,
    /// This recording stands in for a real gauge.
    is_at_a_site: bool,
    /// The last row of a logger's that could not be read, and whether anybody has been told.
    bad_row: Option<String>,
    has_warned: bool,
    /// At the last sample.
    version: Version,
    /// The last rows that could be read.
    trace: Trace,
    /// Why the file, as it is now, cannot be read.
    fault: Option<String>,
    /// How often rows have been added to this recording.
    growths: u32,
    /// That is too often for somebody who extends it by hand, or a row is being written.
    is_growing: bool,
    /// It must be read again though it stands still, as when its last line has no end.
    is_unsettled: bool,
    /// Holds the fingerprint of a recording that has grown as a logger's file does.
    memory: Option<PathBuf>,
    is_remembered: bool,
}

impl TraceFile {
    /// The file that a station's `[sensor]` names. A logger's may be missing or bad for now, which
    /// is no reason for the station not to sign.
    pub(super) fn of(config: &StationConfig) -> Result<Self> {
        let SensorConfig::Trace { path, trace_start_ms, max_age_s, valid } = &config.sensor else {
            bail!("{} has no trace", config.name);
        };
        let is_at_a_site = config.identity.with_extension(JOINED).try_exists()?;
        let is_in_unix_time = || {
            let bytes = fs::read(path).ok()?;
            let (trace, _) = logger::read(ended(&table::text(&bytes))).ok()?;
            Some(!trace.is_empty() && trace.end_ms() >= UNIX_DATES_FROM_MS)
        };
        let max_age_s = max_age_s.or_else(|| remembered_age_s(&config.data_dir)).or_else(|| {
            (is_at_a_site && is_in_unix_time() == Some(true)).then_some(DEFAULT_MAX_AGE_S)
        });
        let file = Self::open(path, *trace_start_ms, max_age_s)?;
        Ok(Self { valid: valid.map(Scale::in_mm), is_at_a_site, ..file })
    }

    /// The same, for a keeper who tries the configuration: a file that cannot be used is an error.
    pub fn checked(config: &StationConfig) -> Result<Self> {
        Self::of(config)?.usable()
    }

    /// Notes that the station with this identity has joined a basin.
    pub fn mark_a_site(identity: &Path) -> Result<()> {
        Ok(files::replace(&identity.with_extension(JOINED), b"", files::PUBLIC_MODE)?)
    }

    fn open(path: &Path, start_ms: u64, max_age_s: Option<u32>) -> Result<Self> {
        let mut file = Self {
            path: path.into(),
            start_ms,
            max_age_s,
            version: version(path),
            ..Self::default()
        };
        let mut read = || {
            let text = table::text(&fs::read(path)?);
            match max_age_s {
                Some(_) => file.read_a_loggers(&text),
                None => Trace::from_text(&text).map(|it| file.trace = it),
            }
        };
        file.fault = read().err().map(|it| format!("{it:#}"));
        file.is_unsettled = file.fault.is_some();
        if max_age_s.is_some() { Ok(file) } else { file.usable() }
    }

    fn usable(self) -> Result<Self> {
        let Some(fault) = &self.fault else { return Ok(self) };
        bail!("cannot use the trace {}: {fault}", self.path.display())
    }

    pub fn remembering(self, memory: PathBuf) -> Self {
        let kept = fs::read_to_string(&memory).unwrap_or_default();
        let rows = kept.split(' ').next().and_then(|it| it.parse().ok());
        let is_growing = rows.is_some_and(|it| self.trace.fingerprint(it) == kept);
        Self { memory: Some(memory), is_growing, is_remembered: is_growing, ..self }
    }

    /// What a station would report at this time. It blocks while it looks at the file.
    pub fn sample_mm(&mut self, time_ms: u64) -> Result<i32> {
        // A file that has gone has no news, and the trace that was read still holds.
        let (now, growths) = (version(&self.path), self.growths);
        if now.is_some() && (now != self.version || self.is_unsettled) {
            self.fault = self.read_again(now).err().map(|it| format!("{it:#}"));
        }
        let level_mm = self.level_mm(time_ms, self.growths > growths);
        match (level_mm, &self.fault, &self.bad_row) {
            // A logger's last row holds until it expires, whatever becomes of its file.
            (Ok(level_mm), ..) if self.max_age_s.is_some() => Ok(level_mm),
            (_, Some(fault), _) => bail!("the trace cannot be used: {fault}"),
            (Err(cause), None, Some(bad_row)) => bail!("{cause:#} (its last bad row is {bad_row})"),
            (level_mm, None, _) => level_mm,
        }
    }

    /// Names a logger's last bad row, once.
    pub fn take_warning(&mut self) -> Option<String> {
        let news = self.bad_row.as_ref().filter(|_| !mem::replace(&mut self.has_warned, true));
        news.map(|it| format!("a row of {} does not count: {it}", self.path.display()))
    }

    fn level_mm(&mut self, time_ms: u64, has_grown: bool) -> Result<i32> {
        ensure!(!self.trace.is_empty(), "the logger has written no row yet");
        let offset_ms = time_ms.wrapping_sub(self.start_ms).cast_signed();
        let (row, end_ms) = (self.trace.row_at(offset_ms), self.trace.end_ms());
        let ahead_ms = end_ms.saturating_sub(offset_ms);
        if let Some(most_ms) = self.max_age_s.map(|it| 1000 * i64::from(it)) {
            // By the logger's own clock, the time of its last row has come.
            let age_ms = offset_ms.max(end_ms).saturating_sub(row.offset_ms);
            let is_fresh = age_ms.max(ahead_ms) <= most_ms;
            let is_ahead = ahead_ms > MAX_AHEAD_MS;
            ensure!(is_fresh || !is_ahead, "the trace's last measurement is dated in the future");
            ensure!(is_fresh, "the trace's last measurement is older than `max_age_s`");
        } else {
            let is_recent = ahead_ms >= -1000 * i64::from(DEFAULT_MAX_AGE_S);
            let is_ahead = ahead_ms > MAX_AHEAD_MS;
            self.is_growing |= has_grown && self.growths > 1 + u32::from(is_ahead);
            self.is_remembered &= self.is_growing;
            if has_grown && self.is_growing && !self.is_remembered && is_recent && !is_ahead {
                let write = |it| fs::write(it, self.trace.fingerprint(usize::MAX)).is_ok();
                self.is_remembered = self.memory.as_ref().is_none_or(write);
            }
            ensure!(
                !self.is_growing || is_recent,
                "the trace has grown and then stopped. If a logger writes it, set `kind = \"logger\"`"
            );
            // With one row, or with no date, it is a fixed level for a trial.
            let is_a_series = self.start_ms > 0 && self.trace.has_several_rows();
            ensure!(
                !(self.is_at_a_site && is_a_series) || is_recent,
                "the recording has ended. If a logger writes it, set `kind = \"logger\"`"
            );
        }
        let level_mm = row.level_mm()?;
        self.valid.map_or(Ok(level_mm), |it| it.level_mm(level_mm.into()))
    }

    fn read_a_loggers(&mut self, text: &str) -> Result<()> {
        let (last, most_ms) =
            (self.trace.row_at(i64::MAX), 1000 * i64::from(self.max_age_s.unwrap_or(0)));
        // The same file may be read again, and then its first row is older than the last level.
        let times_ms = || last.offset_ms - most_ms..=last.offset_ms + most_ms;
        let earlier = last.level_mm().ok().map(|it| (it, times_ms()));
        let (trace, bad_row) = logger::read_after(ended(text), earlier)?;
        self.has_warned &= bad_row == self.bad_row;
        self.bad_row = bad_row;
        // The day's new file has no row at first.
        if !trace.is_empty() {
            self.trace = trace;
        }
        Ok(())
    }

    /// A line without its end may be half written, so it is left out. But many editors save a file so,
    /// and a recording that replaces another counts whole once it has stood still for a sample.
    fn read_again(&mut self, now: Version) -> Result<()> {
        let text = table::text(&fs::read(&self.path)?);
        let is_settled = mem::replace(&mut self.version, now) == now;
        self.is_unsettled = false;
        if self.max_age_s.is_some() {
            return self.read_a_loggers(&text);
        }
        if !text.ends_with('\n') && Trace::from_text(&text).is_ok_and(|it| it == self.trace) {
            return Ok(());
        }
        let trace = Trace::from_text(ended(&text));
        let goes_on = trace.as_ref().is_ok_and(|it| *it == self.trace || it.extends(&self.trace));
        if !text.ends_with('\n') && !goes_on && !self.is_growing {
            self.is_unsettled = !is_settled;
            ensure!(is_settled, "its last line may be half written");
            (self.trace, self.growths) = (Trace::from_text(&text)?, 0);
            return Ok(());
        }
        let trace = trace?;
        self.is_growing = self.is_growing && goes_on || !text.ends_with('\n');
        let growths = self.growths.saturating_add(trace.extends(&self.trace).into());
        self.growths = if goes_on { growths } else { 0 };
        self.trace = trace;
        Ok(())
    }
}

#[cfg(test)]
mod logger_tests;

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
    fn a_line_counts_once_it_has_ended() {
        let steps = [("5,40", 5), ("", 10), ("00\n15,5000", 15), ("\n", 20)];
        for max_age_s in [None, Some(60)] {
            assert_eq!(reports(max_age_s, steps), [1000, 1000, 4000, 5000].map(Some));
        }
    }

    #[test]
    fn a_logger_that_has_stopped_gives_no_report() {
        let steps = [("", 60), ("", 61), ("62,7\n", 65)];
        assert_eq!(reports(Some(60), steps), [Some(1000), None, Some(7)]);
    }

    #[test]
    fn a_recording_that_somebody_has_extended_holds_its_last_row() {
        for second in [5, 100] {
            let steps = [("", 0), ("100,7\n", second), ("", 100), ("", 9000)];
            assert_eq!(reports(None, steps)[3], Some(7));
        }
        let steps = [("100,7\n", 5), ("200,8\n", 10), ("", 200), ("", 9000)];
        assert_eq!(reports(None, steps)[3], Some(8), "rows for the future may be added twice");
    }

    #[test]
    fn a_restart_replays_a_recording_whose_rows_were_added_before_their_time() {
        let dir = tempfile::tempdir().unwrap();
        let (path, memory) = (dir.path().join("trace"), dir.path().join("memory"));
        let (mut file, trace) = open(dir.path(), "0,1\n", None);
        let mut trace = trace.remembering(memory.clone());
        for second in [1, 2, 3] {
            writeln!(file, "{second}00,7").unwrap();
            trace.sample_mm(1000 * second).unwrap();
        }
        assert!(trace.sample_mm(300_000).is_ok() && trace.sample_mm(400_000).is_err());
        let mut trace = TraceFile::open(&path, 0, None).unwrap().remembering(memory);
        assert_eq!(trace.sample_mm(400_000).unwrap(), 7);
    }

    #[test]
    fn a_recording_never_expires_unless_rows_are_added() {
        let steps = [("", 9000), ("9000,7\n", 9000), ("9005,8\n", 9005), ("", 9065), ("", 9066)];
        assert_eq!(reports(None, steps), [Some(1000), Some(7), Some(8), Some(8), None]);
        assert_eq!(reports(None, [("5,7", 5), ("", 9000)]), [Some(1000), None]);
    }

    #[test]
    fn a_restart_does_not_revive_a_dead_logger_that_is_configured_as_a_trace() {
        let dir = tempfile::tempdir().unwrap();
        let started = |rows| {
            let (file, trace) = open(dir.path(), rows, None);
            (file, trace.remembering(dir.path().join("memory")))
        };
        let (mut file, mut trace) = started("0,1\n");
        for second in [5, 10] {
            writeln!(file, "{second},2").unwrap();
            assert_eq!(trace.sample_mm(1000 * second).unwrap(), 2);
        }
        assert!(started("0,1\n5,2\n10,2\n15,3\n").1.sample_mm(9_000_000).is_err());
        assert_eq!(started("0,1\n5,7\n").1.sample_mm(9_000_000).unwrap(), 7, "another recording");
    }

    #[test]
    fn a_logger_may_have_written_no_row_at_the_start() {
        let file = tempfile::NamedTempFile::new().unwrap();
        for text in ["", "seconds,lev", "seconds,level_mm\r\n", "seconds,level_mm\n5,7"] {
            fs::write(&file, text).unwrap();
            let mut trace = TraceFile::open(file.path(), 0, Some(60)).unwrap();
            assert!(trace.sample_mm(5000).unwrap_err().to_string().contains("no row yet"));
            fs::write(&file, "seconds,level_mm\n5,70\n").unwrap();
            assert_eq!(trace.sample_mm(5000).unwrap(), 70);
        }
    }

    #[test]
    fn a_recording_that_is_replaced_by_another_stays_a_recording() {
        let dir = tempfile::tempdir().unwrap();
        let mut trace = open(dir.path(), "0,1\n", None).1;
        open(dir.path(), "0,2\n30,3\n", None);
        assert_eq!(trace.sample_mm(9_000_000).unwrap(), 3);
        open(dir.path(), "0,2\n30,3\n60,4\n", None);
        assert_eq!(trace.sample_mm(9_000_000).unwrap(), 4, "it was replaced, and has grown once");
        open(dir.path(), "0,2\n30,3\n60,4\n90,5\n", None);
        assert!(trace.sample_mm(9_000_000).is_err());
        open(dir.path(), "0,5\n", None);
        assert_eq!(trace.sample_mm(9_000_000).unwrap(), 5, "even if the last had grown");
    }

    #[test]
    fn a_recording_that_replaces_another_needs_no_line_end() {
        let dir = tempfile::tempdir().unwrap();
        let mut trace = open(dir.path(), "0,1\n", None).1;
        for (rows, level_mm) in [("0,200", 200), ("0,2\n30,300", 300)] {
            open(dir.path(), rows, None);
            assert!(trace.sample_mm(9_000_000).is_err(), "the line may be half written");
            assert_eq!(trace.sample_mm(9_005_000).unwrap(), level_mm);
        }
    }

    #[test]
    fn a_trace_that_an_earlier_release_took_for_a_loggers_still_expires() {
        let dir = tempfile::tempdir().unwrap();
        for (stored, age_s) in [("", None), ("5000 2280000", Some(2280))] {
            fs::write(dir.path().join("logger"), stored).unwrap();
            assert_eq!(remembered_age_s(dir.path()), age_s);
        }
    }

    #[test]
    fn a_loggers_half_written_row_is_left_out_at_the_start_too() {
        let dir = tempfile::tempdir().unwrap();
        for rows in ["0,9000\n5,90", "0,9000\n5"] {
            assert_eq!(open(dir.path(), rows, Some(60)).1.sample_mm(5000).unwrap(), 9000);
        }
        assert_eq!(open(dir.path(), "0,9000\n5,90", None).1.sample_mm(5000).unwrap(), 90);
    }

    #[test]
    fn a_logger_whose_clock_is_ahead_gives_no_report() {
        assert_eq!(reports(Some(120), [("8,7\n", 5), ("3600,9\n", 10)]), [Some(1000), None]);
    }

    #[test]
    fn a_recording_may_be_written_ahead_of_its_time() {
        let steps = [("125,7\n", 5), ("130,8\n", 10), ("135,9\n", 15), ("245,10\n", 125)];
        assert_eq!(reports(None, steps), [1000, 1000, 1000, 7].map(Some));
    }

    /// The same rows could be a recording that is still being copied.
    #[test]
    #[should_panic(expected = "an old level")]
    fn known_issue_a_logger_that_is_configured_as_a_trace_gives_no_old_level() {
        let steps = [("3605,7\n", 5), ("3610,8\n", 10), ("3615,9\n", 15)];
        assert_eq!(reports(None, steps)[2], None, "an old level");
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
        let mut replay = Replay::spawn(trace).unwrap();
        fs::remove_file(&path).unwrap();
        rustix::fs::mkfifoat(rustix::fs::CWD, &path, 0o600.into()).unwrap();
        let answer = ask(&mut replay, 5);
        fs::write(&path, "seconds,level_mm\n0,2\n").unwrap();
        assert_eq!(answer(), Some(2));
    }

    #[test]
    fn a_recording_that_is_copied_slowly_is_replayed_to_its_end() {
        let steps = [("3600,7\n7200,", 5), ("", 10), ("8\n", 15), ("", 3600), ("", 7200)];
        assert_eq!(reports(None, steps), [1000, 1000, 1000, 7, 8].map(Some));
    }

    #[test]
    fn a_logger_that_writes_milliseconds_gives_no_report() {
        let steps = [("5000,7\n", 5), ("10000,8\n", 10), ("15000,9\n", 15)];
        assert_eq!(reports(Some(DEFAULT_MAX_AGE_S), steps), [None; 3]);
    }
}
