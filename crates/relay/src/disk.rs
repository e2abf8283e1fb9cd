//! What a failed or hung disk costs a relay or a leaver: that reach alone, until its files work again.

use std::pin::pin;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use basin_archive::Archive;
use basin_reading::warning::Warning;
use tokio::sync::{Notify, Semaphore, watch};
use tokio::task::{JoinError, spawn_blocking};
use tokio::time::timeout;

use crate::RelayError;
use crate::reach::lock;

/// After a failure nothing is written for so long. The files are then opened again, as at a start.
const REST: Duration = Duration::from_secs(2);
/// A disk that is still faulty fails again within so long, since the sources offer the same again.
const DOUBT: Duration = Duration::from_secs(5);
/// Work on the files that takes longer may hang.
const OVERDUE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Disk {
    /// Set from a failure until the files have been opened again. Its lock is held for that.
    closed_at: Mutex<Option<Instant>>,
    failed_at: Mutex<Option<Instant>>,
    /// How many pieces of work are overdue.
    overdue: watch::Sender<usize>,
    /// One of them has ended, so the disk may only be slow.
    has_moved: Notify,
}

struct Overdue<'a>(&'a Disk);

impl Drop for Overdue<'_> {
    fn drop(&mut self) {
        self.0.overdue.send_modify(|count| *count -= 1);
        self.0.has_moved.notify_waiters();
    }
}

impl Disk {
    /// Does work on the reach's files off the runtime's threads.
    pub async fn aside<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, JoinError> {
        let mut running = spawn_blocking(work);
        if let Ok(done) = timeout(OVERDUE, &mut running).await {
            return done;
        }
        self.overdue.send_modify(|count| *count += 1);
        let _counted = Overdue(self);
        running.await
    }

    /// Does the work in one of the turns that all reaches share, if it needs one. A reach holds no such turn
    /// while its disk may hang.
    pub async fn in_turn<T>(&self, turns: Option<&Semaphore>, work: impl Future<Output = T>) -> T {
        let (mut work, mut overdue) = (pin!(work), self.overdue.subscribe());
        let Some(turns) = turns else { return work.await };
        let mut turn = turns.acquire().await;
        let has_moved = self.has_moved.notified();
        // On a slow disk some work is always overdue, so it waits only for one piece to end.
        if *overdue.borrow() > 0 {
            drop(turn);
            has_moved.await;
            turn = turns.acquire().await;
        }
        tokio::select! {
            done = &mut work => return done,
            _ = overdue.wait_for(|count| *count > 0) => drop(turn),
        }
        work.await
    }

    /// Does the work, after `reopen` if a write has failed before. `None` while the disk rests.
    pub fn write<T>(
        &self,
        archive: &Archive,
        reopen: impl FnOnce() -> Result<(), RelayError>,
        work: impl FnOnce() -> Result<T, RelayError>,
    ) -> Option<Result<T, RelayError>> {
        let mut closed_at = lock(&self.closed_at);
        if closed_at.is_some_and(|it| it.elapsed() < REST) {
            return None;
        }
        let opened = closed_at.map_or(Ok(()), |_| reopen());
        *closed_at = opened.is_err().then(Instant::now);
        drop(closed_at);
        Some(opened.and_then(|()| work()).inspect_err(|error| {
            if !self.is_in_doubt() {
                tracing::error!("{} cannot be saved here: {error}", archive.reach());
            }
            *lock(&self.failed_at) = Some(Instant::now());
            self.review(archive);
            *lock(&self.closed_at) = Some(Instant::now());
        }))
    }

    /// Has the server step back from the reach while its writes fail. Returns the warning of that.
    pub fn review(&self, archive: &Archive) -> Option<Warning> {
        let fault = self.is_in_doubt().then(|| Warning::FilesUnwritten(archive.reach()));
        archive.set_fault("disk", fault.clone());
        fault
    }

    fn is_in_doubt(&self) -> bool {
        lock(&self.failed_at).is_some_and(|it| it.elapsed() < DOUBT)
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use futures_util::future::join_all;

    use super::*;

    #[tokio::test]
    async fn a_reach_whose_disk_hangs_gives_its_turn_away_and_takes_no_more() {
        let (hung, sound, turns) = (Disk::default(), Disk::default(), Semaphore::new(1));
        let (_ends, waits): (Vec<_>, Vec<_>) =
            (0..50).map(|_| std::sync::mpsc::channel::<()>()).unzip();
        let hanging =
            waits.into_iter().map(|it| hung.in_turn(Some(&turns), hung.aside(move || it.recv())));
        let mut hanging = pin!(join_all(hanging));
        assert!((&mut hanging).now_or_never().is_none());
        tokio::select! {
            _ = hanging => unreachable!(),
            done = timeout(20 * OVERDUE, sound.in_turn(Some(&turns), async {})) => done.unwrap(),
        }
    }

    #[tokio::test]
    async fn a_slow_disk_gets_turns_though_some_work_is_always_overdue() {
        let (slow, turns) = (Disk::default(), Semaphore::new(1));
        slow.overdue.send_replace(2);
        let mut work = pin!(slow.in_turn(Some(&turns), async {}));
        assert!((&mut work).now_or_never().is_none());
        drop(Overdue(&slow));
        assert!(work.now_or_never().is_some());
    }
}
