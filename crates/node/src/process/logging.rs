//! A daemon's log, on standard error.
//!
//! Whatever reads the log may stall, as a journal on a bad disk does. So lines wait in a bounded
//! queue for a thread that does nothing else. Those that do not fit are dropped, and counted.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::fmt::Display;
use std::io::{self, Write};
use std::sync::{Arc, Condvar, Mutex, OnceLock, PoisonError};
use std::time::Duration;
use std::{env, mem, panic, thread};

use tracing::level_filters::LevelFilter;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use crate::lock;

const MOST_UNWRITTEN_BYTES: usize = 1 << 20;
/// A process that is ending waits so long for its last lines.
const FLUSH_WAIT: Duration = Duration::from_secs(2);

static LOG: OnceLock<Arc<Log>> = OnceLock::new();

/// `BASIN_LOG` sets the level, and `BASIN_LOG_FORMAT=json` gives one JSON object a line. A program
/// that has set up its own logging keeps it.
pub fn start_logging() {
    let level = env::var("BASIN_LOG").ok().and_then(|level| level.parse().ok());
    // quinn warns of bad packets, which would let a liar fill the log.
    let filter = Targets::new()
        .with_default(level.unwrap_or(LevelFilter::INFO))
        .with_target("quinn_proto", LevelFilter::OFF);
    let log = Arc::<Log>::default();
    let lines = tracing_subscriber::fmt::layer()
        .with_writer(log.clone())
        .with_target(false)
        .log_internal_errors(false);
    // JSON gains fields that a collector can search. Off, since people read text better. Turn it on
    // under a collector, as the shipped units do. No gain was measured, and there is no journal
    // entry.
    let is_json = env::var("BASIN_LOG_FORMAT").is_ok_and(|format| format == "json");
    let lines = if is_json { lines.json().flatten_event(true).boxed() } else { lines.boxed() };
    if tracing_subscriber::registry().with(lines).with(filter).try_init().is_err() {
        return;
    }
    let log = LOG.get_or_init(|| log);
    let writer = thread::Builder::new().name("log".into()).stack_size(basin_server::STACK_BYTES);
    writer.spawn(|| log.keep_writing(io::stderr())).expect("a new process can start a thread");
    // The usual hook would wait for the log, and so keep a process alive that has to end.
    panic::set_hook(Box::new(|panic| {
        let trace =
            Some(Backtrace::capture()).filter(|it| it.status() == BacktraceStatus::Captured);
        let trace = trace.map(|it| format!("\n{it}")).unwrap_or_default();
        note(format_args!("thread '{}' {panic}{trace}", thread::current().name().unwrap_or("")));
    }));
}

/// Gives the log a moment to take what is queued. Call it before the process ends.
pub fn flush_log() {
    LOG.get().inspect(|log| log.wait_until_written(FLUSH_WAIT));
}

/// A line for the operator. That nobody is listening is no reason to stop.
pub fn note(line: impl Display) {
    match LOG.get() {
        Some(log) => log.push(format!("{line}\n").as_bytes()),
        None => drop(writeln!(io::stderr(), "{line}")),
    }
    flush_log();
}

#[derive(Default)]
struct Log {
    queue: Mutex<Queue>,
    changed: Condvar,
}

#[derive(Default)]
struct Queue {
    lines: Vec<Vec<u8>>,
    /// Those lines, and the ones that are being written.
    unwritten_bytes: usize,
    dropped_lines: u64,
}

impl Log {
    fn push(&self, line: &[u8]) {
        let mut queue = lock(&self.queue);
        if queue.unwritten_bytes >= MOST_UNWRITTEN_BYTES {
            queue.dropped_lines += 1;
            return;
        }
        queue.unwritten_bytes += line.len();
        queue.lines.push(line.into());
        self.changed.notify_all();
    }

    /// One write for each line, so that processes which share a pipe do not split each other's.
    fn keep_writing(&self, mut sink: impl Write) {
        loop {
            let queue = self.changed.wait_while(lock(&self.queue), |it| it.lines.is_empty());
            let lines = mem::take(&mut queue.unwrap_or_else(PoisonError::into_inner).lines);
            for line in lines {
                sink.write_all(&line).ok();
                lock(&self.queue).unwritten_bytes -= line.len();
            }
            let lines = mem::take(&mut lock(&self.queue).dropped_lines);
            if lines > 0 {
                tracing::warn!(lines, "the log was not read in time, and lines were dropped");
            }
            self.changed.notify_all();
        }
    }

    fn wait_until_written(&self, wait: Duration) {
        drop(self.changed.wait_timeout_while(lock(&self.queue), wait, |it| it.unwritten_bytes > 0));
    }
}

impl Write for &Log {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.push(line);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use super::*;

    #[test]
    fn a_log_that_nobody_reads_holds_up_nobody_and_keeps_its_first_lines_in_order() {
        let ((reader, sink), log) = (io::pipe().unwrap(), Arc::<Log>::default());
        let writer = log.clone();
        thread::spawn(move || writer.keep_writing(sink));
        (0..4096).for_each(|number| log.push(format!("{number:1023}\n").as_bytes()));
        log.wait_until_written(Duration::from_millis(10));
        assert!(lock(&log.queue).unwritten_bytes <= MOST_UNWRITTEN_BYTES);
        let lines = BufReader::new(reader).lines().take(1024);
        assert!(lines.map(|it| it.unwrap().trim().parse::<u32>().unwrap()).eq(0..1024));
    }
}
