//! One [`Journal`] for all of a server's reaches, so that they share their syncs (D5).
//!
//! Whoever finds the log idle writes all the commits that are waiting, as one record with one sync. So a
//! slower disk takes larger groups, and the number of syncs does not grow with the number of reaches.
//!
//! ```text
//! label = reach "-" tag "-" label in the section
//! ```
//!
//! Each reach has a **section,** which counts only while a file of that reach's own holds the same random
//! **tag.** So an operator who deletes or replaces that file gets what they would expect, whatever the log holds.

use std::collections::BTreeSet;
use std::fs::File;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};
use std::{fs, io, mem, thread};

use anyhow::{Context, Result, ensure};
use basin_protocol::machine::Label;
use basin_reading::ReachId;

use super::journal::{Changes, Damage, Journal, Values};
use crate::{files, lock};

/// In a section, once the file that holds its tag is known to be durable.
const CONFIRMED: &str = "";

/// Between the beginnings of two syncs. Without a gap the logs would fill any disk, and all else would queue.
const GAP_FOR_EACH_REACH: Duration = Duration::from_micros(50);
const LONGEST_GAP: Duration = Duration::from_millis(50);
/// A quick disk needs no more than so many times what a sync takes. An epoch waits for three gaps.
const GAP_IN_SYNCS: u32 = 2;

pub type Tag = u64;

/// A handle that any thread may use. It touches no file until a reach opens its section.
#[derive(Clone)]
pub struct SharedLog(Arc<Shared>);

struct Shared {
    place: Place,
    /// Held throughout a write. `None` after one has failed, since nobody knows what reached the disk.
    open: Mutex<Option<Open>>,
    /// Sections that were opened before the last failure are void.
    failures: AtomicU64,
    waiting: Mutex<Group>,
}

enum Place {
    DataDir(PathBuf),
    /// Several processes may share an identity. Each takes the first log beside it that no other has locked.
    BesideIdentity(PathBuf),
}

struct Open {
    journal: Journal,
    number: u32,
    _lock: Option<File>,
    reaches: BTreeSet<ReachId>,
    /// When the last group was taken.
    began: Instant,
    mean_sync: Duration,
}

/// The commits that will share the next sync.
#[derive(Default)]
struct Group {
    /// Each with the count of failures that its section knows.
    commits: Vec<(u64, Changes)>,
    result: Arc<OnceLock<Result<(), Arc<io::Error>>>>,
}

impl SharedLog {
    /// For saved values. The caller has locked the directory.
    pub fn in_dir(data_dir: &Path) -> Self {
        Self::new(Place::DataDir(data_dir.into()))
    }

    /// For the copies of a witness's marks.
    pub fn beside(identity: &Path) -> Self {
        Self::new(Place::BesideIdentity(identity.into()))
    }

    fn new(place: Place) -> Self {
        let (open, failures, waiting) = Default::default();
        Self(Arc::new(Shared { place, open, failures, waiting }))
    }

    /// Also returns the values under this tag. Whatever else the log holds of the reach goes at the next commit.
    pub(super) fn section(&self, reach: ReachId, tag: Tag) -> Result<(Section, Values)> {
        let mut open = lock(&self.0.open);
        let Open { journal, number, reaches, .. } = match &mut *open {
            Some(open) => open,
            closed => closed.insert(self.0.place.open()?),
        };
        reaches.insert(reach);
        let mut values = within(journal.values(), &prefix(reach, tag));
        let is_confirmed = values.remove(&Label(CONFIRMED.into())).is_some();
        let (own, all) = (prefix(reach, tag), format!("{reach}-"));
        let labels = journal.values().range(Label(all.clone())..).map(|it| it.0);
        let (live, stale): (Vec<_>, Vec<_>) =
            labels.take_while(|it| it.0.starts_with(&all)).partition(|it| it.0.starts_with(&own));
        let section = Section {
            log: self.clone(),
            number: *number,
            failures: self.0.failures.load(SeqCst),
            reach,
            tag,
            is_confirmed,
            labels: live.into_iter().cloned().collect(),
            changes: stale.into_iter().map(|label| (label.clone(), None)).collect(),
        };
        Ok((section, values))
    }

    fn commit(&self, failures: u64, changes: Changes) -> Result<()> {
        let mut waiting = lock(&self.0.waiting);
        waiting.commits.push((failures, changes));
        let result = Arc::clone(&waiting.result);
        drop(waiting);
        // The first to ask writes for the whole group, which grows until the log is free.
        if let Err(error) = result.get_or_init(|| self.write_the_group().map_err(Arc::new)) {
            return Err(io::Error::new(error.kind(), error.to_string()))
                .with_context(|| format!("cannot write {}", self.0.place));
        }
        ensure!(failures == self.0.failures.load(SeqCst), "a write to {} has failed", self.0.place);
        Ok(())
    }

    #[cfg(test)]
    pub(super) fn fail_from_now_on(&self) {
        let full = || File::create("/dev/full").expect("Linux has it");
        lock(&self.0.open).iter_mut().for_each(|it| it.journal.files = Some([full(), full()]));
    }

    fn write_the_group(&self) -> io::Result<()> {
        let mut open = lock(&self.0.open);
        if let Some(Open { began, reaches, mean_sync, .. }) = &mut *open {
            let gap = (GAP_FOR_EACH_REACH * reaches.len() as u32).min(LONGEST_GAP);
            thread::sleep(gap.min(*mean_sync * GAP_IN_SYNCS).saturating_sub(began.elapsed()));
            *began = Instant::now();
        }
        let Group { commits, .. } = mem::take(&mut *lock(&self.0.waiting));
        let Some(Open { journal, began, mean_sync, .. }) = &mut *open else { return Ok(()) };
        let failures = self.0.failures.load(SeqCst);
        for (label, value) in commits.into_iter().filter(|it| it.0 == failures).flat_map(|it| it.1)
        {
            match value {
                Some(value) => journal.put(&label, value),
                None => journal.erase(&label),
            }
        }
        let written = journal.commit().and_then(|()| journal.require_its_place());
        *mean_sync = (*mean_sync * 15 + began.elapsed()) / 16;
        written.inspect_err(|_| {
            *open = None;
            self.0.failures.fetch_add(1, SeqCst);
        })
    }
}

impl Place {
    fn open(&self) -> Result<Open> {
        let open = || {
            let (mut journal, number, _lock) = match self {
                Self::DataDir(dir) => {
                    let paths = [0, 1].map(|side| dir.join(format!("shared-{side}.log")));
                    (Journal::read(paths, Damage::Keeps)?, 0, None)
                }
                Self::BesideIdentity(identity) => {
                    let (number, lock) = lock_a_free_number(identity)?;
                    (read_beside(identity, number)?, number, Some(lock))
                }
            };
            journal.begin()?;
            anyhow::Ok(Open {
                journal,
                number,
                _lock,
                reaches: BTreeSet::new(),
                began: Instant::now(),
                mean_sync: Duration::ZERO,
            })
        };
        open().with_context(|| format!("cannot open {self}"))
    }
}

impl std::fmt::Display for Place {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self {
            Self::DataDir(dir) => dir.join("shared-*.log").display().fmt(out),
            Self::BesideIdentity(identity) => identity.with_extension("marks-*").display().fmt(out),
        }
    }
}

fn lock_a_free_number(identity: &Path) -> io::Result<(u32, File)> {
    let mut number = 1;
    loop {
        let mut options = File::options();
        options.write(true).create(true).truncate(false).mode(files::PUBLIC_MODE);
        let file = options.open(identity.with_extension(format!("marks-{number}.lock")))?;
        match file.try_lock() {
            Ok(()) => return Ok((number, file)),
            Err(fs::TryLockError::WouldBlock) => number += 1,
            Err(fs::TryLockError::Error(error)) => return Err(error),
        }
    }
}

/// A log beside an identity, which its owner may be writing.
pub(super) fn read_beside(identity: &Path, number: u32) -> Result<Journal> {
    let path = |side| identity.with_extension(format!("marks-{number}.{side}"));
    Journal::read([0, 1].map(path), Damage::Forgets)
}

pub(super) fn prefix(reach: ReachId, tag: Tag) -> String {
    format!("{reach}-{tag:x}-")
}

/// The values whose labels begin so, under the rest of their labels.
pub(super) fn within(values: &Values, prefix: &str) -> Values {
    let rest = |(Label(label), value): (&Label, &Vec<u8>)| {
        Some((Label(label.strip_prefix(prefix)?.into()), value.clone()))
    };
    values.range(Label(prefix.into())..).map_while(rest).collect()
}

/// One reach's part of a log. After an error it must not be used again.
pub(super) struct Section {
    log: SharedLog,
    /// Which of the logs beside an identity it is in.
    pub number: u32,
    failures: u64,
    reach: ReachId,
    pub tag: Tag,
    /// Whether the file that holds the tag is known to be durable. One that can be read may not be.
    pub is_confirmed: bool,
    /// All that it has under its tag.
    labels: BTreeSet<Label>,
    changes: Changes,
}

impl Section {
    pub fn put(&mut self, label: &Label, value: Vec<u8>) {
        let label = Label(prefix(self.reach, self.tag) + &label.0);
        self.labels.insert(label.clone());
        self.changes.insert(label, Some(value));
    }

    pub fn erase(&mut self, label: &Label) {
        let label = Label(prefix(self.reach, self.tag) + &label.0);
        self.changes.extend(self.labels.take(&label).map(|it| (it, None)));
    }

    /// The caller has synced the file that holds the tag.
    pub fn confirm(&mut self) {
        self.put(&Label(CONFIRMED.into()), Vec::new());
        self.is_confirmed = true;
    }

    /// Empties the section, and gives it another tag.
    pub fn renew(&mut self, tag: Tag) {
        self.changes.extend(mem::take(&mut self.labels).into_iter().map(|it| (it, None)));
        (self.tag, self.is_confirmed) = (tag, false);
    }

    /// Returns once all changes so far are durable. A power cut leaves all of them or none.
    pub fn commit(&mut self) -> Result<()> {
        self.log.commit(self.failures, mem::take(&mut self.changes))
    }
}
