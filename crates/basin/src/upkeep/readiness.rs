//! Trying the next program, so that a node announces it only while it works (O11).
//! It also passes on what has kept `deploy/update/update` from installing a release.

use std::convert::Infallible;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

use basin_node::Upkeep;
use basin_reading::warning::Warning;
use tracing::{info, warn};

use super::programs::{NEXT, Programs};
use super::shortest_period;

/// A node's word that it is ready is good for as many (O5).
const PERIODS_BETWEEN_LOOKS: u32 = 3;
/// The verdict also depends on files that are not watched, such as libraries and charters.
const RETRY_EVERY: Duration = Duration::from_secs(300);

pub async fn watch(programs: &Programs, upkeep: &Upkeep) -> Infallible {
    let (mut tried, mut tried_at, mut verdict) = (None, Instant::now(), None);
    loop {
        let files = stamp(&programs.path(NEXT)).map(|it| (it, stamp(&programs.config)));
        if files != tried || tried_at.elapsed() > RETRY_EVERY {
            (tried, tried_at) = (files, Instant::now());
            let before = verdict.take();
            if files.is_some() {
                let warning = |why| Warning::NotReadyForVersion {
                    version: NEXT,
                    why: format!("{why:#}").into(),
                };
                verdict = Some(programs.check_next().await.map_err(warning));
            }
            match verdict.as_ref().filter(|_| verdict != before) {
                Some(Ok(())) => info!("ready for wire format {NEXT}"),
                Some(Err(warning)) => warn!("{warning}"),
                None => {}
            }
            upkeep.set_next_version((verdict == Some(Ok(()))).then_some(NEXT));
        }
        let update = fs::read_to_string(programs.config.with_added_extension("update")).ok();
        let update = update.filter(|it| !it.is_empty()).map(|it| Warning::UpdateFailed(it.into()));
        let warnings =
            Vec::from_iter(verdict.clone().and_then(Result::err).into_iter().chain(update));
        for reach in upkeep.reaches() {
            reach.archive.set_process_warnings("next program", warnings.clone());
        }
        tokio::time::sleep(shortest_period(upkeep) * PERIODS_BETWEEN_LOOKS).await;
    }
}

/// It changes whenever the file's contents or permissions do.
fn stamp(path: &Path) -> Option<(u64, i64, i64)> {
    fs::metadata(path).ok().map(|it| (it.ino(), it.ctime(), it.ctime_nsec()))
}
