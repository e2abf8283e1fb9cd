//! Writing files on a thread that nothing else needs. A disk that hangs must not stop the levels or the alarm.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, mpsc};
use std::time::Duration;

use anyhow::Result;
use basin_archive::lock;
use tokio::sync::oneshot;

const RETRY_EVERY: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(1);

struct Job {
    write: Box<dyn Fn() -> Result<()> + Send>,
    /// Dropped once it has been tried.
    untried: Option<oneshot::Sender<()>>,
}

type Jobs = Mutex<BTreeMap<String, Job>>;

/// Tries each write until it succeeds, or a newer one of the same thing replaces it.
pub struct Writer {
    jobs: Arc<Jobs>,
    bell: mpsc::SyncSender<()>,
    awaited: Vec<oneshot::Receiver<()>>,
    /// A write for which patience ran out.
    overdue: Option<oneshot::Receiver<()>>,
}

impl Writer {
    pub fn spawn() -> io::Result<Self> {
        let (jobs, (bell, rung)) = (Arc::<Jobs>::default(), mpsc::sync_channel(1));
        let shared = Arc::clone(&jobs);
        std::thread::Builder::new().name("disk".into()).spawn(move || {
            while rung.recv_timeout(RETRY_EVERY) != Err(mpsc::RecvTimeoutError::Disconnected) {
                try_each(&shared);
            }
        })?;
        Ok(Self { jobs, bell, awaited: Vec::new(), overdue: None })
    }

    pub fn save(&mut self, what: String, write: impl Fn() -> Result<()> + Send + 'static) {
        let (untried, tried) = oneshot::channel();
        let job = Job { write: Box::new(write), untried: Some(untried) };
        lock(&self.jobs).insert(what, job);
        self.awaited.push(tried);
        self.bell.try_send(()).ok();
    }

    /// Gives a sound disk time to hold what is about to be shown. One that hangs is waited for once.
    pub async fn settle(&mut self) {
        for mut tried in std::mem::take(&mut self.awaited) {
            self.overdue.take_if(|it| it.try_recv() != Err(oneshot::error::TryRecvError::Empty));
            if self.overdue.is_none() && tokio::time::timeout(PATIENCE, &mut tried).await.is_err() {
                tracing::warn!("the disk does not answer: going on without it");
                self.overdue = Some(tried);
            }
        }
    }
}

fn try_each(jobs: &Jobs) {
    let taken = std::mem::take(&mut *lock(jobs));
    for (what, mut job) in taken {
        let Err(error) = (job.write)() else { continue };
        if let Some(_first_try) = job.untried.take() {
            tracing::warn!(error = format!("{error:#}"), "cannot save {what}");
        }
        lock(jobs).entry(what).or_insert(job);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_write_that_hangs_holds_up_nothing_and_one_that_fails_is_tried_again() {
        let (mut writer, (results, result)) = (Writer::spawn().unwrap(), mpsc::sync_channel(0));
        writer.save("a".into(), move || result.recv()?);
        writer.settle().await;
        let (done, written) = mpsc::channel();
        for version in 0..1000 {
            let done = done.clone();
            writer.save("b".into(), move || Ok(done.send(version)?));
            writer.settle().await;
        }
        results.send(Err(anyhow::anyhow!("full"))).unwrap();
        results.send(Ok(())).unwrap();
        assert_eq!(written.recv(), Ok(999));
    }
}
