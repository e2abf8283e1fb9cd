//! Flood alerts: watches each reach's readings, and keeps the alerts across restarts.
//!
//! An alert's name and time are its reading's, so relays that saw the same readings issue the very
//! same alerts, and a consumer of several can drop the copies.

mod documents;
mod log;

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use basin_archive::now_ms;
use basin_reading::ReachId;
use futures_util::future::join_all;

pub use self::documents::routes;
use self::log::{Alert, Log};
use crate::{Basin, Issuer, Reach, Stage};

pub struct Alerts {
    basin: Arc<Basin>,
    issuer: Issuer,
    /// What every link begins with. It has no slash at its end.
    base_url: String,
    data_dir: PathBuf,
    logs: Mutex<BTreeMap<ReachId, Log>>,
}

impl Alerts {
    pub fn open(basin: Arc<Basin>, issuer: Issuer, http: &str, data_dir: &Path) -> Self {
        let base_url = issuer.public_url.clone().unwrap_or_else(|| format!("http://{http}"));
        let base_url = base_url.trim_end_matches('/').to_owned();
        let logs = basin.reaches.iter().map(|(&id, reach)| (id, load(data_dir, reach)));
        let logs = Mutex::new(logs.collect());
        Self { basin, issuer, base_url, data_dir: data_dir.to_owned(), logs }
    }

    pub async fn watch(&self) {
        join_all(self.basin.reaches.values().map(|reach| self.watch_reach(reach))).await;
    }

    async fn watch_reach(&self, reach: &Reach) {
        let mut changes = reach.archive.changes();
        loop {
            if let Some(log) = self.observe_latest(reach) {
                let path = log_path(&self.data_dir, reach.place.reach);
                tokio::task::spawn_blocking(move || save(&path, &log)).await.ok();
            }
            if changes.changed().await.is_err() {
                return;
            }
        }
    }

    /// Gives the reach's log if it changed. History that is being caught up alerts nobody.
    fn observe_latest(&self, reach: &Reach) -> Option<Log> {
        let latest = reach.archive.latest()?;
        if reach.is_stale(latest.time_ms, now_ms()) {
            return None;
        }
        let mut logs = self.logs();
        let log = logs.get_mut(&latest.reach)?;
        let alert = log.observe(&reach.place, latest)?;
        let stage = alert.stage.as_ref().map_or("all clear", |stage| &stage.name);
        tracing::warn!(reach = %latest.reach, level_mm = alert.level_mm, stage, "flood alert");
        Some(log.clone())
    }

    fn logs(&self) -> MutexGuard<'_, BTreeMap<ReachId, Log>> {
        self.logs.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn log_path(data_dir: &Path, reach: ReachId) -> PathBuf {
    data_dir.join(format!("alerts-{reach}.json"))
}

/// A lost log costs a repeated alert, which is no reason to stop a relay.
fn load(data_dir: &Path, reach: &Reach) -> Log {
    let path = log_path(data_dir, reach.place.reach);
    let read = || {
        let log: Log = serde_json::from_slice(&fs::read(&path)?)?;
        // A damaged digit must not silence every alert until that epoch comes.
        if log.alerts().any(|alert| alert.reading.epoch > reach.archive.open_epoch()) {
            return Err(io::Error::other("it names an epoch that has not begun"));
        }
        // Nor must a damaged letter make readers refuse the whole feed.
        log.alerts()
            .flat_map(Alert::stages)
            .try_for_each(Stage::check)
            .map_err(io::Error::other)?;
        Ok(log)
    };
    read().unwrap_or_else(|error| {
        if error.kind() != io::ErrorKind::NotFound {
            tracing::warn!(path = %path.display(), %error, "forgetting earlier alerts");
        }
        Log::default()
    })
}

/// An alert is served even if it cannot be saved: a full disk must not silence a flood warning.
fn save(path: &Path, log: &Log) {
    let write = || {
        let mut file = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(path))?;
        file.write_all(&serde_json::to_vec(log)?)?;
        file.as_file().sync_all()?;
        io::Result::Ok(file.persist(path)?)
    };
    if let Err(error) = write() {
        tracing::error!(path = %path.display(), %error, "cannot save the alerts");
    }
}
