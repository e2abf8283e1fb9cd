//! Keeps the alerts that a relay has given, and the notices that it owes: in memory across a reload, and on disk across a restart.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use basin_archive::lock;
use basin_reading::ReachId;
use basin_reading::warning::Warning;
use serde::Serialize;
use tokio::sync::{Notify, watch};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::peers::Heard;
use super::{Given, Settings, saved};
use crate::Reach;
use crate::notices::Outbox;

const RETRY_EVERY: Duration = Duration::from_secs(1);
/// Several of a peer's answers are kept for each reach. An honest one has about 270 bytes for each message.
const MAX_ANSWER_BYTES: usize = 8192;

/// Clones share everything.
#[derive(Clone)]
pub struct AlertMemory {
    dir: PathBuf,
    given: Arc<Mutex<BTreeMap<ReachId, watch::Receiver<Given>>>>,
    outboxes: Arc<Mutex<BTreeMap<ReachId, watch::Sender<Outbox>>>>,
    /// What each peer last said, by its address.
    heard: Arc<Mutex<BTreeMap<ReachId, BTreeMap<String, Heard>>>>,
    /// One file is written at a time. So a stalled disk holds one thread, and no write overtakes another.
    turn: Arc<tokio::sync::Mutex<()>>,
}

impl AlertMemory {
    /// `dir` must outlast the archives: nobody else may know the name of a warning that this relay
    /// has given.
    pub fn new(dir: &Path) -> Self {
        let (given, outboxes, heard, turn) = Default::default();
        Self { dir: dir.into(), given, outboxes, heard, turn }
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

    fn path(&self, reach: &Reach, what: &str) -> PathBuf {
        self.dir.join(format!("{what}-{}.json", reach.place.reach))
    }

    /// What has been given so far. The file is read only once, since it may lack the newest alerts.
    pub(crate) fn recall(&self, reach: &Reach, settings: &Settings, site: &str) -> Given {
        let mut given = lock(&self.given);
        match given.insert(reach.place.reach, reach.given.subscribe()) {
            Some(before) => before.borrow().clone(),
            None => {
                saved::load(&self.path(reach, "alerts"), settings, site, reach.archive.present_ms())
            }
        }
    }

    /// An alert is served even if it cannot be saved: a full disk must not silence a flood warning.
    pub(crate) async fn keep_saving(&self, reach: &Reach, unsaved: &Notify) {
        loop {
            unsaved.notified().await;
            self.save(reach, "alerts", &reach.given).await;
        }
    }

    /// As with the alerts, the file is read only once.
    pub(crate) fn outbox(&self, reach: &Reach) -> watch::Sender<Outbox> {
        let load = || watch::Sender::new(saved::load_notices(&self.path(reach, "notices")));
        lock(&self.outboxes).entry(reach.place.reach).or_insert_with(load).clone()
    }

    /// It saves at once, since a reload may have cut the last save short.
    pub(crate) async fn keep_saving_notices(&self, reach: &Reach, outbox: &watch::Sender<Outbox>) {
        let mut changes = outbox.subscribe();
        loop {
            self.save(reach, "notices", outbox).await;
            changes.changed().await.ok();
        }
    }

    /// Tries until the newest value is saved.
    async fn save<T>(&self, reach: &Reach, what: &'static str, value: &watch::Sender<T>)
    where
        T: Clone + Serialize + Send + 'static,
    {
        let attempt = || async {
            let turn = self.turn.clone().lock_owned().await;
            let (path, value) = (self.path(reach, what), value.borrow().clone());
            spawn_blocking(move || (saved::save(&path, &value), turn).0).await?
        };
        if let Err(error) = attempt().await {
            tracing::error!(path = %self.path(reach, what).display(), %error, "cannot save the {what}");
            reach.archive.set_process_warnings(what, vec![Warning::AlertsUnsaved]);
            while attempt().await.is_err() {
                sleep(RETRY_EVERY).await;
            }
        }
        reach.archive.set_process_warnings(what, Vec::new());
    }
}
