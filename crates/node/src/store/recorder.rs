//! A relay's new outcomes, which share their syncs as a witness's do once its disk is crowded (D5).
//!
//! The newest reports go into the same commit, and stay in the log until the reach's turn has synced their file.
//! Stations keep none of a signed epoch, and witnesses sync none, so that may be the only durable copy.
//!
//! A relay of fewer reaches syncs each outcome in its archive, so no reach there waits for another's file.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Mutex;

use anyhow::Result;
use basin_archive::{Archive, MissedRun};
use basin_protocol::machine::Label;
use basin_protocol::roster::digest;
use basin_protocol::statement::{Digest, encode, load};
use basin_reading::{Epoch, Outcome, Signature, SignedReport};

use super::disk::MOST_JOURNALED_AT_ONCE;
use super::{Disk, SharedLog, Store, Write};
use crate::lock;

const REPORTS_PREFIX: &str = "reports-";
/// Room for the reports of a turn among 64 stations, so that they cause no sync of the reach's own journal.
const MOST_SECTION_BYTES: usize = 128 * 1024;

/// An epoch, its roster, and its reports by seat.
type SavedReports = (Epoch, Digest, Vec<(usize, i32, Signature)>);

pub struct Recorder {
    log: SharedLog,
    archive: Archive,
    /// `None` until it is needed, and after a write has failed.
    disk: Mutex<Option<Open>>,
}

struct Open {
    disk: Disk,
    /// How many reports of each epoch the log has.
    logged: BTreeMap<Epoch, usize>,
    /// What it had when it was opened.
    found: Vec<SavedReports>,
}

impl Recorder {
    /// Puts back into the archive what an earlier run has left in the log.
    pub fn open(log: SharedLog, archive: Archive) -> Result<Self> {
        let recorder = Self { log, archive, disk: Mutex::default() };
        *lock(&recorder.disk) =
            basin_archive::saved::exists(&recorder.dir())?.then(|| recorder.disk()).transpose()?;
        Ok(recorder)
    }

    /// Likewise for the reports, once the archive has its rosters.
    pub fn restore_reports(&self) {
        let found = lock(&self.disk).as_mut().map(|it| std::mem::take(&mut it.found));
        for (epoch, saved_under, reports) in found.into_iter().flatten() {
            let roster = self.archive.roster_at(epoch).filter(|it| digest(it) == saved_under);
            let report = |(seat, level_mm, signature)| {
                let station = roster.as_ref()?.stations.get::<usize>(seat)?.key;
                Some(SignedReport { station, level_mm, signature })
            };
            self.archive
                .publish_reports(epoch, &Vec::from_iter(reports.into_iter().filter_map(report)));
            // Later epochs may push them out of memory. The next save warns if this one fails.
            self.archive.save_reports().ok();
        }
    }

    /// Blocks until the outcomes and proofs are durable, and then serves them.
    pub fn record(&self, runs: Vec<MissedRun>, outcomes: &[(Epoch, Outcome)]) -> Result<()> {
        if !self.archive.is_crowded() || outcomes.len() > MOST_JOURNALED_AT_ONCE {
            return Ok(self.archive.record_proven(runs, outcomes)?);
        }
        let mut held = lock(&self.disk);
        let mut open = held.take().map_or_else(|| self.disk(), Ok)?;
        let mut writes = self.writes_of_reports(&mut open.logged);
        writes.extend([Write::Missed(runs), Write::Outcomes(outcomes.into())]);
        open.disk.commit(&writes)?;
        *held = Some(open);
        Ok(())
    }

    /// What makes the log hold those reports that no synced file has.
    fn writes_of_reports(&self, logged: &mut BTreeMap<Epoch, usize>) -> Vec<Write> {
        let before = std::mem::replace(logged, self.archive.unsynced_report_counts());
        let label = |epoch| Label(format!("{REPORTS_PREFIX}{epoch}"));
        let put = |epoch| {
            let (roster, reports) = (self.archive.roster_at(epoch)?, self.archive.reports(epoch));
            let seated = reports.iter().filter_map(|it| {
                let seat = roster.stations.iter().position(|member| member.key == it.station)?;
                Some((seat, it.level_mm, it.signature))
            });
            let saved: SavedReports = (epoch, digest(&roster), seated.collect());
            Some(Write::Put(label(epoch), encode(&saved).into()))
        };
        let erasures = before.keys().filter(|it| !logged.contains_key(it));
        let news = logged.iter().filter(|(epoch, count)| before.get(epoch) != Some(count));
        erasures
            .map(|it| Write::Erase(label(*it)))
            .chain(news.filter_map(|(epoch, _)| put(*epoch)))
            .collect()
    }

    /// For a directory that may have been replaced. The log's entries count only under a tag that is there.
    pub fn reopen(&self) {
        *lock(&self.disk) = None;
    }

    fn dir(&self) -> PathBuf {
        self.archive.dir().join("state")
    }

    fn disk(&self) -> Result<Open> {
        let (mut store, mut saved) =
            Store::open_sharing(&self.dir(), &self.log, self.archive.reach())?;
        store.state.most_section_bytes = MOST_SECTION_BYTES;
        let found: Vec<SavedReports> = load(&saved, REPORTS_PREFIX).collect();
        let logged = found.iter().map(|(epoch, _, reports)| (*epoch, reports.len())).collect();
        let disk = Disk::open((store, &mut saved), self.archive.clone(), PathBuf::new())?;
        Ok(Open { disk, logged, found })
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
