//! The proofs of missed runs, on disk until signed pages take their place.
//!
//! No page is signed while a reach is down, and no proof can be dropped before then, since a station
//! that comes back needs them all. So they grow with the outage, as the outcomes do, and none is
//! kept in memory. Each is a [line](super::lines) in the file of every stretch that it touches.
//! A long run has files of longer stretches, or an outage would take 67 files for each day.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use basin_reading::Epoch;
use bytes::Bytes;

use super::files::{self, at};
use super::{StoreError, lines};
use crate::lock;

/// The files for runs of one kind.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Shelf {
    extension: &'static str,
    file_epochs: u64,
}

/// Every question reads a whole file of each kind, of up to 100 KB.
const SHORT: Shelf = Shelf { extension: ".missed", file_epochs: 256 };
const LONG: Shelf = Shelf { extension: ".outages", file_epochs: 256 * 256 };

type FileId = (Shelf, u64);

impl Shelf {
    fn files_of(self, epochs: &RangeInclusive<Epoch>) -> impl Iterator<Item = FileId> + use<> {
        (epochs.start() / self.file_epochs..=epochs.end() / self.file_epochs)
            .map(move |it| (self, it))
    }
}

/// A run of epochs, and the proof that they are missed.
pub type MissedRun = (RangeInclusive<Epoch>, Bytes);

pub struct MissedProofs {
    dir: PathBuf,
    /// Held while a file is written or removed.
    writer: Mutex<()>,
    /// A few that are served, and are in no file yet. Their owner can restore them.
    deferred: Mutex<Vec<MissedRun>>,
}

impl MissedProofs {
    /// The directory must exist. The last process may have failed to sync any file, so each is written again.
    pub fn open(dir: &Path) -> Result<Self, StoreError> {
        let (writer, deferred) = Default::default();
        let proofs = Self { dir: dir.to_owned(), writer, deferred };
        proofs.write_again().map(|()| proofs)
    }

    pub fn write_again(&self) -> Result<(), StoreError> {
        let _writer = lock(&self.writer);
        [SHORT, LONG].into_iter().try_for_each(|shelf| {
            let numbers = files::list(&self.dir, shelf.extension)?;
            files::write_all_again(numbers.into_iter().map(|number| self.path((shelf, number))))
        })
    }

    /// Serves them from memory until [`MissedProofs::record_deferred`].
    pub fn defer(&self, runs: Vec<MissedRun>) {
        let mut deferred = lock(&self.deferred);
        for run in runs {
            if !deferred.iter().any(|it| covers(&it.0, &run.0)) {
                deferred.push(run);
            }
        }
    }

    pub fn record_deferred(
        &self,
        is_needless: impl Fn(&RangeInclusive<Epoch>) -> bool,
    ) -> Result<(), StoreError> {
        let runs = lock(&self.deferred).clone();
        self.record(&Vec::from_iter(runs.iter().filter(|it| !is_needless(&it.0)).cloned()))?;
        lock(&self.deferred).retain(|it| !runs.contains(it));
        Ok(())
    }

    /// Returns once they are durable. A run within one that is held writes nothing.
    pub fn record(&self, runs: &[MissedRun]) -> Result<(), StoreError> {
        let _writer = lock(&self.writer);
        let mut by_file: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for run in runs {
            files_of(&run.0).for_each(|file| by_file.entry(file).or_default().push(run));
        }
        files::each_at_once(&Vec::from_iter(by_file), |&(file, ref runs)| {
            let held = self.read(file, 0);
            let is_new = |run: &&MissedRun| !held.iter().any(|it| covers(&it.0, &run.0));
            let new = runs.iter().copied().filter(is_new);
            let new: Vec<_> = new.map(|(run, proof)| (*run.end(), (run, &proof[..]))).collect();
            if !new.is_empty() {
                lines::append(&self.path(file), &new).map_err(at(&self.path(file)))?;
            }
            Ok(())
        })
    }

    /// The runs that overlap these epochs, which the caller keeps short. The newest comes first,
    /// and none lies within another.
    pub fn overlapping(&self, epochs: &RangeInclusive<Epoch>) -> Vec<MissedRun> {
        let files = SHORT.files_of(epochs).chain(LONG.files_of(epochs));
        // These first, so that one which is being written is found in one place or the other.
        let deferred = lock(&self.deferred).clone().into_iter();
        let held = files.flat_map(|file| self.read(file, *epochs.start()));
        let held = held.chain(deferred.filter(|(run, _)| run.end() >= epochs.start()));
        let mut runs: Vec<_> = held.filter(|(run, _)| run.start() <= epochs.end()).collect();
        runs.sort_by_key(|(run, _)| (Epoch::MAX - run.end(), *run.start()));
        runs.dedup_by(|inner, outer| covers(&outer.0, &inner.0));
        runs
    }

    /// Removes each file of the runs among these epochs, if no run in it is needed any more.
    pub fn forget(
        &self,
        epochs: &RangeInclusive<Epoch>,
        is_needless: impl Fn(&RangeInclusive<Epoch>) -> bool,
    ) {
        let _writer = lock(&self.writer);
        let runs = self.overlapping(epochs);
        // Up to data format 8, long runs were among the short ones.
        let files = runs.iter().flat_map(|(run, _)| SHORT.files_of(run).chain(LONG.files_of(run)));
        for file in BTreeSet::from_iter(files) {
            if self.read(file, 0).iter().all(|(run, _)| is_needless(run)) {
                // One that stays costs only its room.
                fs::remove_file(self.path(file)).ok();
            }
        }
    }

    /// The runs in one file that do not end before this epoch.
    fn read(&self, file: FileId, from: Epoch) -> Vec<MissedRun> {
        let path = self.path(file);
        let records = lines::read(&path, |last| last >= from).unwrap_or_else(|error| {
            tracing::error!(path = %path.display(), %error, "cannot read the archive");
            Vec::new()
        });
        let run = |(last, (run, proof)): (Epoch, (RangeInclusive<Epoch>, Vec<u8>))| {
            (*run.end() == last).then(|| (run, proof.into()))
        };
        records.into_iter().filter_map(run).collect()
    }

    fn path(&self, (shelf, number): FileId) -> PathBuf {
        files::path(&self.dir, number, shelf.extension)
    }
}

/// Where this run is written.
fn files_of(run: &RangeInclusive<Epoch>) -> impl Iterator<Item = FileId> + use<> {
    let is_long = run.end().saturating_sub(*run.start()) >= SHORT.file_epochs;
    if is_long { LONG } else { SHORT }.files_of(run)
}

fn covers(outer: &RangeInclusive<Epoch>, inner: &RangeInclusive<Epoch>) -> bool {
    outer.start() <= inner.start() && inner.end() <= outer.end()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn holding(dir: &Path, runs: &[RangeInclusive<Epoch>]) -> MissedProofs {
        let proofs = MissedProofs::open(dir).unwrap();
        let run = |run: &RangeInclusive<Epoch>| (run.clone(), format!("{run:?}").into());
        runs.iter().for_each(|it| proofs.record(&[run(it)]).unwrap());
        proofs
    }

    fn runs(proofs: &MissedProofs, epochs: RangeInclusive<Epoch>) -> Vec<RangeInclusive<Epoch>> {
        let runs = proofs.overlapping(&epochs);
        assert!(runs.iter().all(|(run, proof)| *proof == format!("{run:?}")));
        runs.into_iter().map(|(run, _)| run).collect()
    }

    #[test]
    fn runs_that_nest_overlap_and_span_files_are_found_after_a_restart() {
        let dir = tempfile::tempdir().unwrap();
        holding(dir.path(), &[5..=5, 7..=8, 4..=9, 6..=6, 8..=12, 20..=900]);
        let proofs = MissedProofs::open(dir.path()).unwrap();
        assert_eq!(runs(&proofs, 0..=999), [20..=900, 8..=12, 4..=9]);
        assert_eq!(runs(&proofs, 300..=300), [20..=900]);
        assert_eq!(runs(&proofs, 13..=19), []);
    }

    #[test]
    fn a_file_goes_once_none_of_its_runs_is_needed() {
        let dir = tempfile::tempdir().unwrap();
        let proofs = holding(dir.path(), &[5..=5, 300..=600, 700..=700]);
        let files_after = |paged| {
            proofs.forget(&(paged..=paged), |run| *run.end() <= paged);
            [SHORT, LONG].map(|it| files::list(dir.path(), it.extension).unwrap())
        };
        let (both, short) = ([vec![2], vec![0]], [vec![2], vec![]]);
        assert_eq!(
            [5, 599, 600, 700].map(files_after),
            [both.clone(), both, short, [vec![], vec![]]]
        );
    }

    #[test]
    fn an_outage_of_ten_days_takes_three_files() {
        let dir = tempfile::tempdir().unwrap();
        let proofs =
            holding(dir.path(), &Vec::from_iter((0..42).map(|it| it * 4096..=it * 4096 + 4095)));
        assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 3);
        assert_eq!(runs(&proofs, 65_535..=65_536), [65_536..=69_631, 61_440..=65_535]);
    }

    #[test]
    fn a_long_run_of_data_format_8_is_found_and_forgotten() {
        let dir = tempfile::tempdir().unwrap();
        for name in ["v2-0000000001.missed", "v2-0000000002.missed"] {
            lines::append(&dir.path().join(name), &[(600, (300_u64..=600, &b"300..=600"[..]))])
                .unwrap();
        }
        let proofs = holding(dir.path(), &[]);
        assert_eq!(runs(&proofs, 550..=550), [300..=600]);
        let files_after = |paged| {
            proofs.forget(&(paged..=paged), |run| *run.end() <= paged);
            fs::read_dir(dir.path()).unwrap().count()
        };
        assert_eq!([599, 600].map(files_after), [2, 0]);
    }
}
