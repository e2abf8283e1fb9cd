//! A relay's new outcomes, which share their syncs as a witness's do once its disk is crowded (D5).
//!
//! A relay of fewer reaches syncs each outcome in its archive, so no reach there waits for another's file.

use std::path::PathBuf;
use std::sync::Mutex;

use anyhow::Result;
use basin_archive::{Archive, MissedRun};
use basin_reading::{Epoch, Outcome};

use super::disk::MOST_JOURNALED_AT_ONCE;
use super::{Disk, SharedLog, Store, Write};
use crate::lock;

pub struct Recorder {
    log: SharedLog,
    archive: Archive,
    /// `None` until it is needed, and after a write has failed.
    disk: Mutex<Option<Disk>>,
}

impl Recorder {
    /// Puts back into the archive what an earlier run has left in the log.
    pub fn open(log: SharedLog, archive: Archive) -> Result<Self> {
        let recorder = Self { log, archive, disk: Mutex::default() };
        *lock(&recorder.disk) =
            basin_archive::saved::exists(&recorder.dir())?.then(|| recorder.disk()).transpose()?;
        Ok(recorder)
    }

    /// Blocks until the outcomes and proofs are durable, and then serves them.
    pub fn record(&self, runs: Vec<MissedRun>, outcomes: &[(Epoch, Outcome)]) -> Result<()> {
        if !self.archive.is_crowded() || outcomes.len() > MOST_JOURNALED_AT_ONCE {
            return Ok(self.archive.record_proven(runs, outcomes)?);
        }
        let mut held = lock(&self.disk);
        let mut disk = held.take().map_or_else(|| self.disk(), Ok)?;
        disk.commit(&[Write::Missed(runs), Write::Outcomes(outcomes.into())])?;
        *held = Some(disk);
        Ok(())
    }

    /// For a directory that may have been replaced. The log's entries count only under a tag that is there.
    pub fn reopen(&self) {
        *lock(&self.disk) = None;
    }

    fn dir(&self) -> PathBuf {
        self.archive.dir().join("state")
    }

    fn disk(&self) -> Result<Disk> {
        let (store, mut saved) = Store::open_sharing(&self.dir(), &self.log, self.archive.reach())?;
        Disk::open((store, &mut saved), self.archive.clone(), PathBuf::new())
    }
}

#[cfg(test)]
mod tests {
    use basin_archive::snapshot::outcomes_on_disk;
    use basin_reading::{ReachId, Schedule};

    use super::*;

    fn start(dir: &std::path::Path) -> (Recorder, Archive) {
        let schedule = Schedule { period_ms: 5000, phase_ms: 0 };
        let archive = Archive::open(&dir.join("r01"), ReachId(1), schedule).unwrap();
        (Recorder::open(SharedLog::in_dir(dir), archive.clone()).unwrap(), archive)
    }

    #[test]
    fn d5_a_crowded_relay_that_is_killed_gets_back_what_it_had_served() {
        let dir = tempfile::tempdir().unwrap();
        let (recorder, archive) = start(dir.path());
        archive.share_the_disk_among(1000);
        for _source in 0..2 {
            recorder.record(vec![(7..=7, "proof".into())], &[(7, Outcome::Missed)]).unwrap();
        }
        assert_eq!(outcomes_on_disk(archive.dir(), archive.reach()).unwrap().count(), 0);
        for archive in [archive, start(dir.path()).1] {
            assert_eq!(archive.outcome(7), Some(Outcome::Missed));
            assert_eq!(archive.missed_proofs(7..=7), ["proof"]);
        }
    }

    #[test]
    fn d5_a_crowded_relay_whose_reach_has_come_back_empty_keeps_what_it_serves_next() {
        let dir = tempfile::tempdir().unwrap();
        let (recorder, archive) = start(dir.path());
        archive.share_the_disk_among(1000);
        recorder.record(Vec::new(), &[(7, Outcome::Missed)]).unwrap();
        std::fs::remove_dir_all(archive.dir()).unwrap();
        recorder.reopen();
        recorder.record(Vec::new(), &[(8, Outcome::Missed)]).unwrap();
        assert_eq!(start(dir.path()).1.outcome(8), Some(Outcome::Missed));
    }
}
