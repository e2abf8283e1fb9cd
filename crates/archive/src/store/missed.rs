//! The proofs of missed runs, on disk until signed pages take their place.
//!
//! No page is signed while a reach is down, and no proof can be dropped before then, since a station
//! that comes back needs them all. So they grow with the outage, as the outcomes do, and none is
//! kept in memory. Each is a [line](super::lines) in the file of every stretch that it touches.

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

const EXTENSION: &str = ".missed";
/// Every question reads a whole file, of up to 100 KB.
const FILE_EPOCHS: u64 = 256;

/// A run of epochs, and the proof that they are missed.
pub type MissedRun = (RangeInclusive<Epoch>, Bytes);

pub struct MissedProofs {
    dir: PathBuf,
    /// Held while a file is written or removed.
    writer: Mutex<()>,
}

impl MissedProofs {
    /// The directory must exist. The last process may have failed to sync any file, so each is written again.
    pub fn open(dir: &Path) -> Result<Self, StoreError> {
        let proofs = Self { dir: dir.to_owned(), writer: Mutex::default() };
        proofs.write_again().map(|()| proofs)
    }

    pub fn write_again(&self) -> Result<(), StoreError> {
        let _writer = lock(&self.writer);
        let mut paths = files::list(&self.dir, EXTENSION)?.into_iter().map(|it| self.path(it));
        paths.try_for_each(|path| files::write_again(&path).map_err(at(&path)))
    }

    /// Returns once they are durable. A run within one that is held writes nothing.
    pub fn record(&self, runs: &[MissedRun]) -> Result<(), StoreError> {
        let _writer = lock(&self.writer);
        let mut by_file: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for run in runs {
            files_of(&run.0).for_each(|number| by_file.entry(number).or_default().push(run));
        }
        for (number, runs) in by_file {
            let held = self.read(number, 0);
            let is_new = |run: &&MissedRun| !held.iter().any(|it| covers(&it.0, &run.0));
            let new = runs.into_iter().filter(is_new);
            let new: Vec<_> = new.map(|(run, proof)| (*run.end(), (run, &proof[..]))).collect();
            if !new.is_empty() {
                lines::append(&self.path(number), &new).map_err(at(&self.path(number)))?;
            }
        }
        Ok(())
    }

    /// The runs that overlap these epochs, which the caller keeps short. The newest comes first,
    /// and none lies within another.
    pub fn overlapping(&self, epochs: &RangeInclusive<Epoch>) -> Vec<MissedRun> {
        let held = files_of(epochs).flat_map(|number| self.read(number, *epochs.start()));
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
        for number in BTreeSet::from_iter(runs.iter().flat_map(|(run, _)| files_of(run))) {
            if self.read(number, 0).iter().all(|(run, _)| is_needless(run)) {
                // One that stays costs only its room.
                fs::remove_file(self.path(number)).ok();
            }
        }
    }

    /// The runs in one file that do not end before this epoch.
    fn read(&self, number: u64, from: Epoch) -> Vec<MissedRun> {
        let path = self.path(number);
        let records = lines::read(&path, |last| last >= from).unwrap_or_else(|error| {
            tracing::error!(path = %path.display(), %error, "cannot read the archive");
            Vec::new()
        });
        let run = |(last, (run, proof)): (Epoch, (RangeInclusive<Epoch>, Vec<u8>))| {
            (*run.end() == last).then(|| (run, proof.into()))
        };
        records.into_iter().filter_map(run).collect()
    }

    fn path(&self, number: u64) -> PathBuf {
        files::path(&self.dir, number, EXTENSION)
    }
}

fn files_of(epochs: &RangeInclusive<Epoch>) -> RangeInclusive<u64> {
    epochs.start() / FILE_EPOCHS..=epochs.end() / FILE_EPOCHS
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
            files::list(dir.path(), EXTENSION).unwrap()
        };
        assert_eq!([5, 599, 600, 700].map(files_after), [vec![1, 2], vec![1, 2], vec![2], vec![]]);
    }
}
