//! The reports that stations send a witness after an outage (A9).
//!
//! They may be of any epoch of the last weeks, and a relay asks for each epoch's reports only once. So the
//! witness also appends them to a log, which each relay reads from where it has stopped. A station forgets
//! its reports once they are in that log, so the log is synced.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use basin_api::wire::{LateCursor, LateReportsJson, ReportEventJson, ReportJson};
use basin_reading::{Epoch, NodeKey, Signature, SignedReport};

use super::ReportFiles;
use crate::store::files::{at, list, path};
use crate::store::lines;
use crate::{Archive, StoreError, durable, lock, now_ms, saved};

const EXTENSION: &str = ".late";
/// So that a file fits one answer.
const FILE_REPORTS: usize = 1000;

type Line = (NodeKey, i32, Signature);

#[derive(Default)]
pub(super) struct LateLog {
    /// At most one message of each station, since the witness takes no other meanwhile.
    unsaved: Mutex<Vec<(Epoch, SignedReport)>>,
    /// The file that it appends to, and how many reports that has. No file is appended to after a restart
    /// or a failed sync, since its end may not be on the disk.
    open: Mutex<Option<(u64, usize)>>,
    /// How many reports this run has appended.
    logged: AtomicU64,
    /// The files of the last listing, and the highest number of any listing.
    listed: Mutex<(BTreeSet<u64>, u64)>,
}

impl LateLog {
    /// The numbers of its files, in order. One that appears among the old ones voids the receipts so far,
    /// since a relay's cursor may have passed it while it was away.
    pub(super) fn list_again(&self, files: &ReportFiles) -> Result<Vec<u64>, StoreError> {
        let (known, highest) = &mut *lock(&self.listed);
        let numbers = numbers(files.dir())?;
        if numbers.iter().any(|it| *it < *highest && !known.contains(it)) {
            files.begin_an_edition();
        }
        *highest = numbers.last().map_or(*highest, |it| (*it).max(*highest));
        *known = numbers.iter().copied().collect();
        Ok(numbers)
    }

    pub(super) fn is_saved(&self) -> bool {
        lock(&self.unsaved).is_empty()
    }

    fn append(&self, dir: &Path, reports: &[(Epoch, SignedReport)]) -> Result<(), StoreError> {
        let mut open = lock(&self.open);
        let has_room = |(number, count): &(u64, usize)| {
            count + reports.len() <= FILE_REPORTS
                && saved::exists(&path(dir, *number, EXTENSION)).is_ok_and(|it| it)
        };
        let (number, count) = match open.take().filter(has_room) {
            Some(open) => open,
            None => (next_number(dir)?, 0),
        };
        let line =
            |(epoch, it): &(Epoch, SignedReport)| (*epoch, (it.station, it.level_mm, it.signature));
        let path = path(dir, number, EXTENSION);
        lines::append(&path, &Vec::from_iter(reports.iter().map(line))).map_err(at(&path))?;
        *open = Some((number, count + reports.len()));
        self.logged.fetch_add(reports.len() as u64, SeqCst);
        Ok(())
    }
}

impl Archive {
    /// The server saves these verified reports within a second or so.
    pub fn take_late_reports(&self, reports: Vec<(Epoch, SignedReport)>) {
        lock(&self.held_reports().late.unsaved).extend(reports);
    }

    /// How many reports the log has gained since the start.
    pub fn late_reports_logged(&self) -> u64 {
        self.held_reports().late.logged.load(SeqCst)
    }

    pub fn has_saved_late_reports(&self, station: &NodeKey) -> bool {
        lock(&self.held_reports().late.unsaved).iter().all(|(_, it)| it.station != *station)
    }

    pub(super) fn save_late_reports(&self, files: &ReportFiles) -> Result<(), StoreError> {
        let log = &self.held_reports().late;
        let reports = Vec::from_iter(lock(&log.unsaved).iter().copied().take(FILE_REPORTS));
        if reports.is_empty() {
            return Ok(());
        }
        files.require_room().map_err(at(files.dir()))?;
        log.append(files.dir(), &reports)?;
        lock(&log.unsaved).drain(..reports.len());
        self.file_late_reports(files, &reports)
    }

    /// Returns once these verified reports from another witness's log are in its own.
    pub fn adopt_late_reports(&self, reports: &[(Epoch, SignedReport)]) -> Result<(), StoreError> {
        let Some(files) = self.report_files() else { return Ok(()) };
        reports.chunks(FILE_REPORTS).try_for_each(|reports| {
            files.require_room().map_err(at(files.dir()))?;
            self.held_reports().late.append(files.dir(), reports)?;
            self.file_late_reports(files, reports)
        })
    }

    fn file_late_reports(
        &self,
        files: &ReportFiles,
        reports: &[(Epoch, SignedReport)],
    ) -> Result<(), StoreError> {
        // The first report of a station stays, and a liar must not make a file for every past hour.
        let is_news = |(epoch, report): &&(Epoch, SignedReport)| {
            (files.has_file_of(*epoch) || self.is_spare(*epoch))
                && self.reports(*epoch).iter().all(|it| it.station != report.station)
        };
        reports
            .iter()
            .filter(is_news)
            .try_for_each(|(epoch, it)| self.record_reports(*epoch, &[*it]))
    }

    /// The reports after the cursor, up to the end of one file. A cursor whose file is gone, as after a lost
    /// disk, counts from the start of the log.
    ///
    /// A relay never asks again for what the cursor has passed. So until the witness has caught up, the cursor
    /// stops at a report whose author is not in the roster that the witness has for its epoch. `None` if no
    /// other comes before that, since an empty answer would be the end of the log.
    pub fn late_reports(&self, cursor: LateCursor) -> Result<Option<LateReportsJson>, StoreError> {
        let generation = self.roster_at(Epoch::MAX).map_or(0, |it| it.generation);
        let mut answer = LateReportsJson { generation, next: cursor, reports: Vec::new() };
        let Some(files) = self.report_files() else { return Ok(Some(answer)) };
        let (dir, numbers) = (files.dir(), self.held_reports().late.list_again(files)?);
        let has_all_rosters = self.is_current();
        let first = numbers.iter().position(|it| *it == cursor.file).unwrap_or(0);
        for &file in &numbers[first..] {
            let path = path(dir, file, EXTENSION);
            let bytes =
                saved::bytes(&path)?.ok_or_else(|| at(&path)(io::ErrorKind::NotFound.into()))?;
            let lines = lines::records_in::<Line>(&bytes, |_| true);
            let skipped = if file == cursor.file { cursor.skip } else { 0 };
            answer.next = LateCursor { file, skip: lines.len() };
            let named = |(epoch, (station, level_mm, signature)): (Epoch, Line)| {
                let roster = self.roster_at(epoch)?;
                let member = roster.stations.iter().find(|it| it.key == station)?;
                let report = SignedReport { station, level_mm, signature };
                Some(ReportEventJson {
                    epoch,
                    report: ReportJson::new(member, &report, roster.annex.scale),
                })
            };
            for (place, line) in lines.into_iter().enumerate().skip(skipped) {
                match named(line) {
                    Some(report) => answer.reports.push(report),
                    None if has_all_rosters => {}
                    None => {
                        answer.next = LateCursor { file, skip: place };
                        return Ok(Some(answer).filter(|it| !it.reports.is_empty()));
                    }
                }
            }
            if !answer.reports.is_empty() {
                break;
            }
        }
        Ok(Some(answer))
    }
}

/// The numbers of the log's files, in order. The greatest number of all is never given to one.
fn numbers(dir: &Path) -> Result<Vec<u64>, StoreError> {
    Ok(list(dir, EXTENSION)?.into_iter().filter(|it| *it < u64::MAX).collect())
}

/// A file's number is the time of its making, unless the clock has gone back.
fn next_number(dir: &Path) -> Result<u64, StoreError> {
    let last = numbers(dir)?.pop().unwrap_or(0);
    let no_room = || at(&path(dir, last, EXTENSION))(io::Error::other("no number follows this"));
    Some((last + 1).max(now_ms())).filter(|it| *it < u64::MAX).ok_or_else(no_room)
}

/// Deletes those of the listed files whose numbers are lower.
pub(super) fn delete_before(dir: &Path, listed: &[u64], number: u64) -> Result<(), StoreError> {
    let old = listed.iter().filter(|it| **it < number);
    let mut paths = old.map(|it| path(dir, *it, EXTENSION));
    paths.try_for_each(|path| durable::remove_if_present(&path).map_err(at(&path)))
}
