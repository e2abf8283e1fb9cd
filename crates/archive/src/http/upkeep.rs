//! Slow work on the stores, which the server does so that no epoch waits for it.

use std::time::Duration;

use basin_reading::Epoch;

use crate::{Archive, DiskSpace, now_ms};

/// At one segment a round, a year is scrubbed in about 30 hours.
const ROUND: Duration = Duration::from_secs(60);
const PREPARE_AHEAD_MS: u64 = 3 * ROUND.as_millis() as u64;

pub async fn run(archives: &[Archive]) {
    let mut scrub_at = vec![None; archives.len()];
    let mut warning = None;
    while let Some(first) = archives.first() {
        let disk = aside(first, Archive::disk).await.flatten();
        let before = std::mem::replace(&mut warning, disk.and_then(DiskSpace::warning));
        if let (None, Some(warning)) = (before, &warning) {
            tracing::warn!(free_bytes = disk.map(|it| it.free_bytes), "{warning}");
        }
        for (archive, scrub_at) in archives.iter().zip(&mut scrub_at) {
            aside(archive, prepare).await;
            tokio::time::sleep(ROUND.div_f64(archives.len() as f64)).await;
            let at = *scrub_at;
            *scrub_at = aside(archive, move |it| scrub(it, at)).await.flatten();
        }
    }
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
        if let Err(error) = archive.store().prepare(archive.schedule().epoch_at(time_ms)) {
            tracing::warn!(%error, "cannot make room for coming epochs");
        }
    }
}

/// Walks from the newest outcome back to the first, and then starts again.
fn scrub(archive: &Archive, at: Option<Epoch>) -> Option<Epoch> {
    let first_epoch = archive.keyed()?.first_epoch;
    let epoch = at.or(archive.newest(first_epoch..=Epoch::MAX))?;
    let next = archive.store().scrub(epoch);
    // Reading the same epochs' pages finds their damage too, and any `missed` that they disprove.
    for signed in archive.pages(next.unwrap_or(0)..=epoch) {
        if let Err(error) = archive.withdraw_misses(&signed.page) {
            tracing::warn!(%error, "cannot withdraw a false `missed`");
        }
    }
    next.filter(|&next| next >= first_epoch)
}
