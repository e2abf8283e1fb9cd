//! Opening the reaches that a server's charters name.
//!
//! Each is opened on a thread of its own, so that a disk which hangs holds up no other reach. One that
//! cannot be opened is tried again until it can.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Condvar, Mutex, PoisonError};
use std::time::{Duration, Instant};
use std::{mem, thread};

use anyhow::{Result, ensure};
use basin_api::wire::ReachJson;
use basin_archive::Archive;
use basin_protocol::roster::Rosters;
use basin_reading::warning::Warning;
use basin_reading::{Epoch, GroupKey, ReachId, Schedule};
use tracing::error;

use super::{CharterFile, Charters};
use crate::lock;

/// A reach whose files have failed is tried again so often.
pub const RETRY: Duration = Duration::from_secs(5);
/// How often a server that lacks a reach calls [`Opener::try_again`].
pub const LOOK_FOR_REACHES_EVERY: Duration = Duration::from_millis(250);
/// The reaches that are open wait so long for the others, and then start without them.
const PATIENCE: Duration = Duration::from_secs(2);

type Open<T> = dyn Fn(&Path, Rosters) -> Result<T> + Send + Sync;
/// A reach's key and first epoch, from where they are pinned outside the data directory.
type Pinned = dyn Fn(ReachId) -> Option<(GroupKey, Epoch)> + Send + Sync;
type Attempt<T> = (ReachId, Result<T>);

/// A reach that has a sound charter, and is not open yet.
#[derive(Default)]
struct Unopened {
    charter: PathBuf,
    is_under_way: bool,
    /// Why the last attempt failed.
    why: Option<String>,
    entry: Option<ReachJson>,
}

pub struct Opener<T> {
    charters: Charters,
    data_dir: PathBuf,
    open: Arc<Open<T>>,
    pinned: Box<Pinned>,
    unopened: BTreeMap<ReachId, Unopened>,
    ended: Arc<(Mutex<Vec<Attempt<T>>>, Condvar)>,
    has_opened_any: bool,
    /// Those that were opened after the first. A server that is being replaced may still lack them.
    late: Vec<ReachId>,
    tried_at: Instant,
}

impl<T: Send + 'static> Opener<T> {
    pub fn new(
        data_dir: &Path,
        pinned: impl Fn(ReachId) -> Option<(GroupKey, Epoch)> + Send + Sync + 'static,
        open: impl Fn(&Path, Rosters) -> Result<T> + Send + Sync + 'static,
    ) -> Self {
        Self {
            charters: Charters::default(),
            data_dir: data_dir.into(),
            open: Arc::new(open),
            pinned: Box::new(pinned),
            unopened: BTreeMap::new(),
            ended: Arc::default(),
            has_opened_any: false,
            late: Vec::new(),
            tried_at: Instant::now(),
        }
    }

    /// Opens the listed reaches that are not open yet. It fails if the server is left without any.
    pub fn open_new(&mut self, listed: &[PathBuf]) -> Result<Vec<T>> {
        self.begin(listed);
        self.log_bad_charters();
        self.wait();
        let opened = self.collect();
        let faults = self.charters.faults.iter().map(|(_, why)| why.as_str());
        let faults =
            Vec::from_iter(faults.chain(self.unopened.values().filter_map(|it| it.why.as_deref())));
        ensure!(self.has_opened_any || faults.is_empty(), faults.join("\n"));
        Ok(opened)
    }

    pub fn lacks_a_reach(&self) -> bool {
        !self.unopened.is_empty() || !self.charters.faults.is_empty()
    }

    /// The reaches that have opened since the last call, or `None` if nothing has changed. It waits for none.
    pub fn try_again(&mut self) -> Option<Vec<T>> {
        let (opened, before) = (self.collect(), self.warnings());
        if self.lacks_a_reach() && self.tried_at.elapsed() >= RETRY {
            let bad = self.charters.faults.iter().map(|(file, _)| file);
            let files = bad.chain(self.unopened.values().map(|it| &it.charter));
            self.begin(&Vec::from_iter(files.cloned()));
        }
        (!opened.is_empty() || self.warnings() != before).then(|| {
            self.log_bad_charters();
            opened
        })
    }

    fn begin(&mut self, listed: &[PathBuf]) {
        self.tried_at = Instant::now();
        // Their charters are read anew, since the operator may have given them others.
        let mut failed =
            BTreeMap::from_iter(self.unopened.extract_if(.., |_, it| !it.is_under_way));
        failed.keys().for_each(|reach| self.charters.forget(*reach));
        let new = self.charters.open_new(listed, |file, rosters| Ok((file.to_owned(), rosters)));
        let is_alone = new.len() == 1 && !self.has_opened_any;
        for (file, rosters) in new {
            let reach = rosters.charter().reach;
            let Schedule { period_ms, phase_ms } = rosters.schedule();
            let entry = (self.pinned)(reach).map(|(public_key, first_epoch)| ReachJson {
                reach,
                public_key,
                period_ms,
                phase_ms,
                first_epoch,
            });
            let why = failed.remove(&reach).and_then(|it| it.why);
            let (open, ended, charter) = (self.open.clone(), self.ended.clone(), file.clone());
            let attempt = move || {
                let result = open(&file, rosters);
                lock(&ended.0).push((reach, result));
                ended.1.notify_one();
            };
            // The C library keeps the stacks for later threads, so large ones would count against the memory for good.
            let builder =
                thread::Builder::new().name("opening".into()).stack_size(basin_server::STACK_BYTES);
            if is_alone {
                attempt();
            } else if let Err(error) = builder.spawn(attempt) {
                lock(&self.ended.0).push((reach, Err(error.into())));
            }
            self.unopened.insert(reach, Unopened { charter, is_under_way: true, why, entry });
        }
    }

    fn wait(&self) {
        let ((ended, news), under_way) = (&*self.ended, self.unopened.len());
        let has_none = |it: &mut Vec<Attempt<T>>| {
            it.len() < under_way && !self.has_opened_any && it.iter().all(|it| it.1.is_err())
        };
        let ended = news.wait_while(lock(ended), has_none).unwrap_or_else(PoisonError::into_inner);
        drop(news.wait_timeout_while(ended, PATIENCE, |it| it.len() < under_way));
    }

    /// In the order of their numbers, which keeps a witness's steering of packets short.
    fn collect(&mut self) -> Vec<T> {
        let mut opened = Vec::new();
        for (reach, result) in BTreeMap::from_iter(mem::take(&mut *lock(&self.ended.0))) {
            match result {
                Ok(it) => {
                    self.unopened.remove(&reach);
                    self.late.extend(self.has_opened_any.then_some(reach));
                    opened.push(it);
                }
                Err(why) => {
                    let (it, why) = (self.unopened.entry(reach).or_default(), format!("{why:#}"));
                    if it.why.as_ref() != Some(&why) {
                        error!("{reach} cannot be opened: {why}");
                    }
                    (it.is_under_way, it.why) = (false, Some(why));
                }
            }
        }
        self.has_opened_any |= !opened.is_empty();
        opened
    }

    fn log_bad_charters(&self) {
        for (file, why) in &self.charters.faults {
            error!("{} is passed over: {why}", file.display());
        }
    }

    /// The reaches that the server is to serve, as far as their names are known.
    pub fn intended(&self) -> Vec<ReachId> {
        self.charters.intended()
    }

    /// Tells the archives of all open reaches what the server lacks. Returns why that makes it unhealthy,
    /// which a bad charter does only if its reach has been served here.
    pub fn report(&self, archives: &[Archive]) -> Option<Warning> {
        let is_lacking = |reach: &ReachId| archives.iter().all(|it| it.reach() != *reach);
        let named = self.charters.faults.iter().map(|(file, _)| CharterFile::named_for(file));
        let named = named.filter(|it| it.as_ref().is_none_or(is_lacking));
        let lacking = Vec::from_iter(self.unopened.keys().copied().map(Some).chain(named));
        let unopened = [lacking.clone(), self.late.iter().copied().map(Some).collect()].concat();
        for archive in archives {
            archive.share_the_disk_among(archives.len() + self.unopened.len());
            archive.set_process_warnings("charters", self.warnings());
            archive.set_unopened_reaches(unopened.clone());
            archive.set_unavailable_reaches(
                self.unopened.values().filter_map(|it| it.entry).collect(),
            );
        }
        let is_owed = |it: &ReachId| {
            self.unopened.contains_key(it) || self.data_dir.join(it.to_string()).exists()
        };
        lacking.into_iter().flatten().find(is_owed).map(Warning::Unopened)
    }

    /// A status is public, so these quote neither a path nor a file's contents.
    fn warnings(&self) -> Vec<Warning> {
        let bad = self.charters.faults.iter().map(|(file, _)| {
            let name = file.file_name().unwrap_or_default().display();
            Warning::BadCharter(name.to_string().into())
        });
        bad.chain(self.unopened.keys().copied().map(Warning::Unopened)).collect()
    }
}
