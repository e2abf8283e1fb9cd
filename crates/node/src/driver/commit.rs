//! "Save, then send", without making a machine wait for its disk (D1).
//!
//! A reach's writes gather in a batch, which a disk thread makes durable while the machine goes on.
//! One batch of a reach is under way at a time, and the next gathers meanwhile, so a slower disk takes
//! larger batches. An output that depends on a batch is held with it. If the batch fails, the machine
//! is dropped before anybody has heard of it.

#[cfg(test)]
mod tests;

use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::sync::{Arc, LazyLock, Mutex};
use std::time::{Duration, Instant};
use std::{mem, thread};

use anyhow::{Context, Result, anyhow, bail};
use basin_archive::Archive;
use basin_protocol::Ledger;
use basin_protocol::durability::Needs;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Semaphore;

use super::ledger::Unrecorded;
use crate::lock;
use crate::mail::Ringer;
use crate::store::{Disk, Write};

/// A disk serves many syncs with one flush, but only those that are waiting at once. So many are enough
/// for 1,000 reaches on a disk that takes 20 ms to flush.
const LASTING_THREADS: usize = 16;
const STACK_BYTES: usize = 256 * 1024;

/// These threads are started as they are needed, so a station has one. None ends, so a burst must not add to them.
static DISK_THREADS: LazyLock<std::io::Result<Runtime>> = LazyLock::new(|| {
    basin_server::start_runtime(
        Builder::new_current_thread()
            .thread_name("disk")
            .max_blocking_threads(LASTING_THREADS)
            .thread_stack_size(STACK_BYTES),
    )
});
static FREE_THREADS: Semaphore = Semaphore::const_new(LASTING_THREADS);

/// Does work that may block for ever, and rings once its result has been sent. If all the lasting threads
/// are taken, the work gets a thread that ends with it, so no reach waits for another's disk. If the system
/// refuses that thread, the work waits for a lasting one.
pub fn on_a_disk_thread<T: Send + 'static>(
    ringer: &Ringer,
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<Receiver<T>> {
    let threads = DISK_THREADS.as_ref().map_err(|error| anyhow!("no disk threads: {error}"))?;
    let ((done, result), ringer) = (mpsc::sync_channel(1), ringer.clone());
    let work = move || {
        done.send(work()).ok();
        ringer.ring();
    };
    match FREE_THREADS.try_acquire() {
        Ok(place) => drop(threads.spawn_blocking(move || (work(), drop(place)))),
        Err(_) => {
            let builder = thread::Builder::new().name("disk-extra".into()).stack_size(STACK_BYTES);
            let work = Arc::new(Mutex::new(Some(work)));
            let take_it_up = move || lock(&work).take().map(|work| work());
            if builder.spawn(take_it_up.clone()).is_err() {
                drop(threads.spawn_blocking(take_it_up));
            }
        }
    }
    Ok(result)
}

/// With so many writes and outputs behind a stalled disk, the reach stops until the disk answers.
const MAX_BATCH_ENTRIES: usize = 4096;
const PANICKED: &str = "a disk thread has panicked";

/// `T` is an output: anything that others could see.
pub struct Commits<T> {
    archive: Archive,
    ringer: Ringer,
    /// `None` while a disk thread has it.
    disk: Option<Box<Disk>>,
    under_way: Option<UnderWay<T>>,
    writes: Vec<Write>,
    /// The outputs that wait for `writes`.
    held: Vec<T>,
    due_at: Option<Instant>,
    unrecorded: Unrecorded,
    /// How long the last commits took.
    durations: [Option<Duration>; 6],
}

struct UnderWay<T> {
    began: Instant,
    writes: Arc<[Write]>,
    held: Vec<T>,
    result: Receiver<Result<Box<Disk>>>,
}

impl<T> Commits<T> {
    pub fn new(disk: Disk, ringer: Ringer) -> Self {
        Self {
            archive: disk.archive.clone(),
            ringer,
            disk: Some(Box::new(disk)),
            under_way: None,
            writes: Vec::new(),
            held: Vec::new(),
            due_at: None,
            unrecorded: Unrecorded::default(),
            durations: Default::default(),
        }
    }

    /// The archive as it will be once every write so far is done.
    pub fn ledger(&self) -> impl Ledger {
        self.unrecorded.over(&self.archive)
    }

    /// Without a `patience`, the write waits until another begins a commit.
    pub fn write(&mut self, write: Write, patience: Option<Duration>) {
        self.unrecorded.add(&write, &self.archive);
        self.writes.push(write);
        self.due_at = self.due_at.into_iter().chain(patience.map(|it| Instant::now() + it)).min();
    }

    /// Keeps an output until the writes that it needs are durable, and hurries those. If they are durable
    /// already, it gives the output back.
    pub fn hold(&mut self, output: T, needs: impl FnOnce() -> Needs) -> Option<T> {
        if self.due_at.is_none() && self.under_way.is_none() {
            return Some(output);
        }
        let needs = needs();
        let is_needed = |writes: &[Write]| writes.iter().any(|it| it.is_among(needs));
        if is_needed(&self.writes) {
            self.due_at = Some(Instant::now());
            self.held.push(output);
        } else if let Some(batch) = self.under_way.as_mut().filter(|it| is_needed(&it.writes)) {
            batch.held.push(output);
        } else {
            return Some(output);
        }
        None
    }

    /// Keeps an output behind all that are held and the commit under way, and hurries no write.
    pub fn hold_in_turn(&mut self, output: T) -> Option<T> {
        match &mut self.under_way {
            _ if !self.held.is_empty() => self.held.push(output),
            Some(batch) => batch.held.push(output),
            None => return Some(output),
        }
        None
    }

    /// When [`Commits::begin_if_due`] has something to do.
    pub fn due_at(&self) -> Option<Instant> {
        self.due_at.filter(|_| self.under_way.is_none())
    }

    /// It must be called between events, so that one event's writes stay in one batch.
    pub fn begin_if_due(&mut self) -> Result<()> {
        let is_due = self.due_at.is_some_and(|at| at <= Instant::now());
        let Some(mut disk) = self.disk.take_if(|_| is_due) else { return Ok(()) };
        let writes = Arc::<[Write]>::from(mem::take(&mut self.writes));
        let (batch, held) = (Arc::clone(&writes), mem::take(&mut self.held));
        let result = on_a_disk_thread(&self.ringer, move || disk.commit(&batch).map(|()| disk))?;
        self.under_way = Some(UnderWay { began: Instant::now(), writes, held, result });
        self.due_at = None;
        Ok(())
    }

    /// If the commit under way has ended, the outputs that were held for it.
    pub fn take_committed(&mut self) -> Result<Vec<T>> {
        let Some(batch) = &self.under_way else { return Ok(Vec::new()) };
        match batch.result.try_recv() {
            Ok(disk) => Ok(self.end(disk?)),
            Err(TryRecvError::Empty) => Ok(Vec::new()),
            Err(TryRecvError::Disconnected) => bail!(PANICKED),
        }
    }

    /// Whether so much has gathered behind the commit under way that the machine must get no more events.
    pub fn is_backed_up(&self) -> bool {
        let gathered = self.writes.len() + self.held.len();
        self.under_way.as_ref().is_some_and(|it| it.held.len() + gathered >= MAX_BATCH_ENTRIES)
    }

    /// Blocks until the commit under way has ended, and returns the outputs that were held for it.
    pub fn wait(&mut self) -> Result<Vec<T>> {
        let Some(batch) = &self.under_way else { return Ok(Vec::new()) };
        let disk = batch.result.recv().context(PANICKED)??;
        Ok(self.end(disk))
    }

    /// Whether half of the last commits did, so that one stall is no fault. Until three have been
    /// quick, one that is slow is enough, though it is still under way.
    pub fn often_take_over(&self, limit: Duration) -> bool {
        let (slow, quick): (Vec<Duration>, Vec<_>) =
            self.durations.iter().flatten().partition(|it| **it > limit);
        let is_overdue = self.under_way.as_ref().is_some_and(|it| it.began.elapsed() > limit);
        let half = self.durations.len() / 2;
        slow.len() >= half || (quick.len() < half && (is_overdue || !slow.is_empty()))
    }

    /// What the last commit took, or the one under way if that is more.
    pub fn last_took(&self) -> Option<Duration> {
        self.durations[0].max(self.under_way.as_ref().map(|it| it.began.elapsed()))
    }

    fn end(&mut self, disk: Box<Disk>) -> Vec<T> {
        self.durations.rotate_right(1);
        self.durations[0] = self.under_way.as_ref().map(|it| it.began.elapsed());
        (self.disk, self.unrecorded) = (Some(disk), Unrecorded::default());
        self.writes.iter().for_each(|write| self.unrecorded.add(write, &self.archive));
        self.under_way.take().map(|batch| batch.held).unwrap_or_default()
    }

    /// The disk, unless a commit is under way.
    pub fn idle_disk(&self) -> Option<&Disk> {
        self.disk.as_deref()
    }

    /// Blocks until every write is durable, and returns all that was held. Nothing may be written afterwards.
    pub fn close(&mut self) -> Result<Vec<T>> {
        let mut outputs = self.wait()?;
        let mut disk = self.disk.take().context("the disk is closed already")?;
        disk.commit(&mem::take(&mut self.writes))?;
        disk.close()?;
        outputs.append(&mut self.held);
        Ok(outputs)
    }
}
