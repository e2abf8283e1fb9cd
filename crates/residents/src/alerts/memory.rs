//! Keeps the alerts that a relay has given: in memory across a reload, and on disk across a restart.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use basin_archive::lock;
use basin_reading::ReachId;
use basin_reading::warning::Warning;
use tokio::sync::{Notify, watch};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::peers::Heard;
use super::{Given, Settings, saved};
use crate::Reach;

const RETRY_EVERY: Duration = Duration::from_secs(1);
/// Several of a peer's answers are kept for each reach. An honest one has about 270 bytes for each message.
const MAX_ANSWER_BYTES: usize = 8192;

/// Clones share everything.
#[derive(Clone)]
pub struct AlertMemory {
    dir: PathBuf,
    given: Arc<Mutex<BTreeMap<ReachId, watch::Receiver<Given>>>>,
    /// What each peer last said, by its address.
    heard: Arc<Mutex<BTreeMap<ReachId, BTreeMap<String, Heard>>>>,
    /// One file is written at a time. So a stalled disk holds one thread, and no write overtakes another.
    turn: Arc<tokio::sync::Mutex<()>>,
}

impl AlertMemory {
    /// `dir` must outlast the archives: nobody else may know the name of a warning that this relay
    /// has given.
    pub fn new(dir: &Path) -> Self {
        Self { dir: dir.into(), given: Arc::default(), heard: Arc::default(), turn: Arc::default() }
    }

    pub fn has_a_message(&self, reach: ReachId, now_ms: u64) -> bool {
        let is_unexpired = |it: &Given| it.alerts.back().is_some_and(|it| it.is_unexpired(now_ms));
        lock(&self.given).get(&reach).is_some_and(|it| is_unexpired(&it.borrow()))
    }

    /// Takes a peer's answer for `/alerts/{reach}/standing`, which is empty if it has given none.
    pub fn hear(&self, reach: ReachId, peer: &str, answer: &[u8]) {
        let told = (answer.len() <= MAX_ANSWER_BYTES).then(|| serde_json::from_slice(answer).ok());
        let told = told.flatten().unwrap_or_default();
        lock(&self.heard).entry(reach).or_default().entry(peer.into()).or_default().note(told);
    }

    pub(super) fn peers(&self, reach: ReachId) -> Vec<Heard> {
        lock(&self.heard).get(&reach).into_iter().flat_map(BTreeMap::values).cloned().collect()
    }

    fn path(&self, reach: &Reach) -> PathBuf {
        self.dir.join(format!("alerts-{}.json", reach.place.reach))
    }

    /// What has been given so far. The file is read only once, since it may lack the newest alerts.
    pub(crate) fn recall(&self, reach: &Reach, settings: &Settings, site: &str) -> Given {
        let mut given = lock(&self.given);
        match given.insert(reach.place.reach, reach.given.subscribe()) {
            Some(before) => before.borrow().clone(),
            None => saved::load(&self.path(reach), settings, site, reach.archive.present_ms()),
        }
    }

    /// An alert is served even if it cannot be saved: a full disk must not silence a flood warning.
    pub(crate) async fn keep_saving(&self, reach: &Reach, unsaved: &Notify) {
        loop {
            unsaved.notified().await;
            if let Err(error) = self.save(reach).await {
                tracing::error!(path = %self.path(reach).display(), %error, "cannot save the alerts");
                reach.archive.set_process_warnings("alerts", vec![Warning::AlertsUnsaved]);
                while self.save(reach).await.is_err() {
                    sleep(RETRY_EVERY).await;
                }
            }
            reach.archive.set_process_warnings("alerts", Vec::new());
        }
    }

    async fn save(&self, reach: &Reach) -> std::io::Result<()> {
        let turn = self.turn.clone().lock_owned().await;
        let (path, given) = (self.path(reach), reach.given.borrow().clone());
        spawn_blocking(move || (saved::save(&path, &given), turn).0).await?
    }
}
