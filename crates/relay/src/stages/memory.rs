//! What a relay keeps in `pin_dir`, so that it has the same flood stages after a restart or an emptied disk.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use basin_archive::durable::{PUBLIC_MODE, replace};
use basin_archive::saved::{Fault, read_json};
use basin_reading::ReachId;
use basin_residents::{DatumStages, Place};
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};
use tokio::task::spawn_blocking;

use super::format9::Crossings;

const RETRY: Duration = Duration::from_secs(30);
const READ_EVERY: Duration = Duration::from_secs(1);

type Reaches = BTreeMap<ReachId, Remembered>;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Remembered {
    /// The stages that were last in force.
    pub usable: Option<Place>,
    /// Those that were in force on the datum before. The file may have dropped them while a warning by them stands.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub earlier: Option<DatumStages>,
    /// Only data format 9 and before have this. `usable` is then as it was written, and not yet converted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub crossings: Option<Crossings>,
}

/// Clones share everything.
#[derive(Clone)]
pub struct Memory {
    path: PathBuf,
    reaches: watch::Sender<Reaches>,
    /// Nothing is written over the file until it has been read.
    is_read: Arc<AtomicBool>,
    /// Rings if the file is read only after the start.
    outdated: Arc<Notify>,
}

fn load(path: &Path) -> Result<Reaches, Fault> {
    Ok(read_json(path).or_set_aside()?.unwrap_or_default())
}

impl Memory {
    /// It only stands in for the settings, so the relay starts though the file cannot be read.
    pub fn open(pin_dir: &Path, outdated: Arc<Notify>) -> Self {
        let path = pin_dir.join("stages.json");
        let saved = load(&path);
        let is_read = Arc::new(saved.is_ok().into());
        Self { path, reaches: watch::Sender::new(saved.unwrap_or_default()), is_read, outdated }
    }

    /// Stages that the settings have given meanwhile are the newer ones.
    async fn read_late(&self) {
        while !self.is_read.load(Relaxed) {
            tokio::time::sleep(READ_EVERY).await;
            let path = self.path.clone();
            let Ok(Ok(mut saved)) = spawn_blocking(move || load(&path)).await else { continue };
            self.reaches.send_modify(|all| {
                saved.retain(|reach, _| all.get(reach).is_none_or(|it| it.usable.is_none()));
                all.append(&mut saved);
            });
            self.is_read.store(true, Relaxed);
            self.outdated.notify_one();
        }
    }

    pub fn of(&self, reach: ReachId) -> Remembered {
        self.reaches.borrow().get(&reach).cloned().unwrap_or_default()
    }

    pub fn set(&self, reach: ReachId, news: Remembered) {
        self.reaches.send_if_modified(|all| all.insert(reach, news.clone()) != Some(news));
    }

    /// Saves each change from this call on. Never ends.
    pub fn keep_saving(&self) -> impl Future<Output = ()> + use<> {
        let (memory, path, mut reaches) =
            (self.clone(), self.path.clone(), self.reaches.subscribe());
        async move {
            memory.read_late().await;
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

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_file_that_cannot_be_read_is_not_written_over_and_counts_once_it_can() {
        let (dir, reach) = (tempfile::tempdir().unwrap(), ReachId(7));
        let (path, outdated) = (dir.path().join("stages.json"), Arc::<Notify>::default());
        // Root may read a file of any mode, but nobody gets to the end of this link.
        std::os::unix::fs::symlink(&path, &path).unwrap();
        let memory = Memory::open(dir.path(), outdated.clone());
        tokio::spawn(memory.keep_saving());
        memory.set(reach, Remembered::default());
        tokio::time::sleep(READ_EVERY).await;
        assert!(path.is_symlink(), "the file has been written over");
        let stages = Remembered { usable: Some(Place::unnamed(reach)), ..Remembered::default() };
        let json = serde_json::to_vec(&Reaches::from([(reach, stages.clone())])).unwrap();
        replace(&path, &json, PUBLIC_MODE).unwrap();
        outdated.notified().await;
        assert!(memory.of(reach) == stages);
    }
}
