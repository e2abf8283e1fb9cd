//! What a relay keeps in `pin_dir`, so that it has the same flood stages after a restart or an emptied disk.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use basin_archive::durable::{PUBLIC_MODE, replace};
use basin_reading::ReachId;
use basin_residents::Place;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::task::spawn_blocking;

use super::format9::Crossings;

const RETRY: Duration = Duration::from_secs(30);

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Remembered {
    /// The stages that were last in force.
    pub usable: Option<Place>,
    /// Only data format 9 and before have this. `usable` is then as it was written, and not yet converted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub crossings: Option<Crossings>,
}

/// Clones share everything.
#[derive(Clone)]
pub struct Memory {
    path: PathBuf,
    reaches: watch::Sender<BTreeMap<ReachId, Remembered>>,
}

impl Memory {
    /// It only stands in for the settings, so a file that cannot be read counts as none.
    pub fn open(pin_dir: &Path) -> Self {
        let path = pin_dir.join("stages.json");
        let saved = fs::read(&path).ok().and_then(|it| serde_json::from_slice(&it).ok());
        Self { path, reaches: watch::Sender::new(saved.unwrap_or_default()) }
    }

    pub fn of(&self, reach: ReachId) -> Remembered {
        self.reaches.borrow().get(&reach).cloned().unwrap_or_default()
    }

    pub fn set(&self, reach: ReachId, news: Remembered) {
        self.reaches.send_if_modified(|all| all.insert(reach, news.clone()) != Some(news));
    }

    /// Saves each change from this call on. Never ends.
    pub fn keep_saving(&self) -> impl Future<Output = ()> + use<> {
        let (path, mut reaches) = (self.path.clone(), self.reaches.subscribe());
        async move {
            while reaches.changed().await.is_ok() {
                let (file, json) = (path.clone(), serde_json::to_vec(&*reaches.borrow()));
                let saved = spawn_blocking(move || replace(&file, &json?, PUBLIC_MODE));
                if let Ok(Err(error)) = saved.await {
                    tracing::warn!(path = %path.display(), %error, "cannot save the flood stages");
                    tokio::time::sleep(RETRY).await;
                    reaches.mark_changed();
                }
            }
        }
    }
}
