//! Slow work on the stores, which the server does so that no epoch waits for it.

use std::time::Duration;

use axum::Json;
use basin_archive::{Archive, DiskSpace, now_ms};
use futures_util::future::join_all;
use tokio::time::{Instant, MissedTickBehavior, interval_at, sleep};

use super::answer::{Answer, Cache, Params, Reach, Span};
use super::queues::{Kind, Queues};

/// At one segment a round, a year is scrubbed in about 30 hours.
const ROUND: Duration = Duration::from_secs(60);
const PREPARE_AHEAD_MS: u64 = 3 * ROUND.as_millis() as u64;

pub async fn run(archives: &[Archive]) {
    let queues = &Queues::new(1);
    let keep_up = |at: usize| async move {
        let queue = queues.of(Kind::default(), Some(archives[at].reach()));
        let in_turn = |work: fn(&Archive)| {
            let archive = archives[at].clone();
            queue.run_aside(move || work(&archive))
        };
        let share = ROUND / archives.len() as u32;
        sleep(share * at as u32).await;
        while in_turn(prepare).await.is_some() {
            sleep(share).await;
            in_turn(|it| _ = it.scrub_further()).await;
            sleep(ROUND - share).await;
        }
    };
    tokio::join!(watch_the_room(archives), join_all((0..archives.len()).map(keep_up)));
}

async fn watch_the_room(archives: &[Archive]) {
    let mut warning = None;
    while let Some(first) = archives.first() {
        let disk = aside(first, Archive::disk).await.flatten();
        let before = std::mem::replace(&mut warning, disk.and_then(DiskSpace::warning));
        if let (None, Some(warning)) = (before, &warning) {
            tracing::warn!(free_bytes = disk.map(|it| it.free_bytes), "{warning}");
        }
        sleep(ROUND).await;
    }
}

/// At a witness. No reach waits for another's disk. Their turns are spread out, so that they share a few threads.
pub async fn save_spare_reports(archives: &[Archive]) {
    const EVERY: Duration = Duration::from_secs(1);
    const AT_ONCE: usize = 4;
    /// Waking the thread costs many times what a look at one reach does, so the reaches share these moments.
    const MOMENTS: u32 = 8;
    let (queues, start) = (&Queues::new(AT_ONCE), Instant::now() + EVERY);
    let keep_saving = |at: usize| async move {
        let (archive, mut was_failing) = (&archives[at], false);
        let queue = queues.of(Kind::default(), Some(archive.reach()));
        let mut turns = interval_at(start + EVERY / MOMENTS * (at as u32 % MOMENTS), EVERY);
        turns.set_missed_tick_behavior(MissedTickBehavior::Skip);
        while archive.has_spare_reports() {
            turns.tick().await;
            if !was_failing && !archive.has_reports_to_save() {
                continue;
            }
            let own = archive.clone();
            let failure = queue.run_aside(move || own.save_spare_reports().err()).await.flatten();
            if let (false, Some(error)) =
                (std::mem::replace(&mut was_failing, failure.is_some()), failure)
            {
                tracing::warn!(%error, "no reports are kept for relays that are away");
            }
        }
    };
    join_all((0..archives.len()).map(keep_saving)).await;
}

/// A disk that stalls must not keep the server from answering.
async fn aside<T: Send + 'static>(
    archive: &Archive,
    work: impl FnOnce(&Archive) -> T + Send + 'static,
) -> Option<T> {
    let archive = archive.clone();
    tokio::task::spawn_blocking(move || work(&archive)).await.ok()
}

fn prepare(archive: &Archive) {
    for time_ms in [now_ms(), now_ms() + PREPARE_AHEAD_MS] {
        if let Err(error) = archive.store().prepare(archive.epoch_at(time_ms)) {
            tracing::warn!(%error, "cannot make room for coming epochs");
        }
    }
}

/// Reads these epochs from the disk, and says whether it has them all. A station asks before it deletes its own.
pub async fn holds(Reach(archive): Reach, Params(span): Params<Span>) -> Answer {
    /// More than any one file has.
    const MOST_EPOCHS: u64 = 5000;
    let epochs = span.epochs()?;
    let is_short = epochs.end().saturating_sub(*epochs.start()) < MOST_EPOCHS;
    Ok(Cache::Never.on(Json(is_short && archive.can_read_all(epochs))))
}
