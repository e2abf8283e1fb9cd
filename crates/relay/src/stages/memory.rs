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

use super::Crossings;

const RETRY: Duration = Duration::from_secs(30);

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Remembered {
    /// The last settings with stages whose datum the reach had had.
    pub usable: Option<Place>,
    pub crossings: Crossings,
}

/// Clones share everything.
#[derive(Clone)]
pub struct Memory {
    path: PathBuf,
    reaches: watch::Sender<BTreeMap<ReachId, Remembered>>,
}

impl Memory {
    /// The settings and the readings give all of it again, so a file that cannot be read counts as none.
    pub fn open(pin_dir: &Path) -> Self {
        let path = pin_dir.join("stages.json");
        let saved = fs::read(&path).ok().and_then(|it| serde_json::from_slice(&it).ok());
        Self { path, reaches: watch::Sender::new(saved.unwrap_or_default()) }
    }

    pub fn of(&self, reach: ReachId) -> Remembered {
        self.reaches.borrow().get(&reach).cloned().unwrap_or_default()
    }

    /// Returns whether that has changed anything.
    pub fn edit(&self, reach: ReachId, change: impl FnOnce(&mut Remembered)) -> bool {
        self.reaches.send_if_modified(|all| {
            let remembered = all.entry(reach).or_default();
            let before = remembered.clone();
            change(remembered);
            *remembered != before
        })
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
