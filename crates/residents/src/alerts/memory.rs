//! Keeps the alerts that a relay has given, and the notices that it owes: in memory across a reload, and on disk across a restart.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Release;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use basin_archive::lock;
use basin_archive::saved::Fault;
use basin_reading::ReachId;
use basin_reading::warning::Warning;
use serde::Serialize;
use tokio::sync::{Notify, watch};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::peers::Heard;
use super::{Given, Settings, saved};
use crate::Place;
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
    /// The stages that were in force before the start, until each reach's first watcher has taken them.
    former: Arc<Mutex<BTreeMap<ReachId, Place>>>,
    /// The files that could not be read. Nothing is written over them until they have been.
    unread: Arc<Mutex<BTreeSet<PathBuf>>>,
    /// One file is written at a time. So a stalled disk holds one thread, and no write overtakes another.
    turn: Arc<tokio::sync::Mutex<()>>,
}

impl AlertMemory {
    /// `dir` must outlast the archives: nobody else may know the name of a warning that this relay
    /// has given.
    pub fn new(dir: &Path) -> Self {
        let (given, outboxes, heard, former, unread, turn) = Default::default();
        Self { dir: dir.into(), given, outboxes, heard, former, unread, turn }
    }

    pub fn note_former_stages(&self, reach: ReachId, stages: Place) {
        lock(&self.former).insert(reach, stages);
    }

    pub(super) fn take_former_stages(&self, reach: ReachId) -> Option<Place> {
        lock(&self.former).remove(&reach)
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
                let (path, now_ms) = (self.path(reach, "alerts"), reach.archive.present_ms());
                self.or_later(saved::load(&path, settings, site, now_ms))
            }
        }
    }

    /// A file that cannot be read holds back no warning: the relay starts without it.
    fn or_later<T: Default>(&self, loaded: Result<T, Fault>) -> T {
        loaded.unwrap_or_else(|fault| {
            lock(&self.unread).insert(fault.path);
            T::default()
        })
    }

    /// Returns once it has read a file of the reach that could not be read before, and has added what that holds.
    pub(super) async fn read_late(&self, reach: &Reach, settings: &Settings, site: &str) {
        let (settings, site, archive) = (settings.clone(), site.to_owned(), reach.archive.clone());
        let alerts = move |it: &Path| saved::load(it, &settings, &site, archive.present_ms());
        tokio::select! {
            saved = self.keep_reading(self.path(reach, "alerts"), alerts) => {
                reach.given.send_modify(|it| it.follow(saved));
                reach.alerts_revision.fetch_add(1, Release);
            }
            saved = self.keep_reading(self.path(reach, "notices"), saved::load_notices) => {
                lock(&self.outboxes)[&reach.place.reach].send_modify(|it| it.follow(saved));
            }
        }
    }

    /// It never returns if the file has been read already.
    async fn keep_reading<T: Send + 'static>(
        &self,
        path: PathBuf,
        load: impl Fn(&Path) -> Result<T, Fault> + Clone + Send + 'static,
    ) -> T {
        while lock(&self.unread).contains(&path) {
            sleep(RETRY_EVERY).await;
            let (file, load) = (path.clone(), load.clone());
            if let Ok(Ok(saved)) = spawn_blocking(move || load(&file)).await {
                lock(&self.unread).remove(&path);
                return saved;
            }
        }
        std::future::pending().await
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
        let load =
            || watch::Sender::new(self.or_later(saved::load_notices(&self.path(reach, "notices"))));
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
            let (turn, path) = (self.turn.clone().lock_owned().await, self.path(reach, what));
            if lock(&self.unread).contains(&path) {
                return Err(io::Error::other("what it holds has yet to be read"));
            }
            let value = value.borrow().clone();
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
