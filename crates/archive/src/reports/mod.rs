//! The stations' signed reports, which show how far a reading can be from the honest range.
//!
//! Those of the last few epochs are in memory. A relay also keeps them in files, and so does a witness
//! until the relays have signed for them.

mod files;
mod handover;
mod journaled;
mod late;
mod reported;
mod scale;
mod spare;
mod vouchers;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::{Arc, Mutex, OnceLock};

use basin_api::wire::{OutcomeJson, ReportEventJson, ReportJson, ReportsJson};
use basin_reading::{Epoch, Member, Outcome, Roster, Scale, SignedReport, SignedVoucher, bound_mm};
use tokio::sync::{Notify, watch};

pub use self::files::{Finding, ReportFiles};
pub use self::spare::SPARE_REPORT_EPOCHS;
use crate::{Archive, StoreError, lock};

/// So many epochs stay in memory.
pub const RECENT_REPORT_EPOCHS: u64 = 24;

#[derive(Default)]
pub(crate) struct Reports {
    recent: Mutex<BTreeMap<Epoch, Recent>>,
    /// At a witness. It is locked after `recent`.
    waiting: Mutex<journaled::Waiting>,
    files: OnceLock<(ReportFiles, Keeper)>,
    /// At a witness: the charter's seats, for which its files are opened.
    spare_seats: OnceLock<usize>,
    known_scale: scale::KnownScale,
    late: late::LateLog,
    /// Until they are kept in their files.
    earlier_vouchers: Mutex<Vec<Arc<SignedVoucher>>>,
    handover: Mutex<Option<handover::Handover>>,
    /// At a witness: the relays that have signed for this reach.
    keepers: Mutex<BTreeSet<String>>,
    /// Apart from the archive's other changes, which wake every subscriber.
    arrivals: watch::Sender<()>,
    /// Signals each new subscriber to the arrivals.
    subscribed: Notify,
    /// Counts the clients that have waited for a sync.
    syncs_wanted: watch::Sender<u64>,
    /// How many of them a sync has been tried for.
    syncs_tried: watch::Sender<u64>,
}

#[derive(PartialEq)]
enum Keeper {
    Relay,
    /// Its files are spare copies, for which no epoch and no client waits.
    Witness,
}

#[derive(Default)]
struct Recent {
    /// The scale that they were checked on. They count no more once a calibration of their epoch comes to light.
    scale: Scale,
    /// One of each station, in the order of their arrival.
    reports: Vec<SignedReport>,
    /// So many of them are in the files.
    saved: usize,
    /// And so many of those have been synced.
    synced: usize,
    /// So many have been given to a witness's journal.
    journaled: usize,
}

impl Recent {
    fn is_unsynced(&self) -> bool {
        self.synced < self.reports.len()
    }
}

impl Archive {
    /// From now on [`Archive::save_reports`] writes into this directory, and old reports are read there.
    pub fn keep_reports_in(&self, dir: &Path, seats: usize) -> Result<(), StoreError> {
        self.open_report_files(dir, seats, Keeper::Relay)
    }

    fn open_report_files(
        &self,
        dir: &Path,
        seats: usize,
        keeper: Keeper,
    ) -> Result<(), StoreError> {
        let files = (ReportFiles::open(dir, seats)?, keeper);
        assert!(self.held_reports().files.set(files).is_ok(), "reports have one directory");
        Ok(())
    }

    pub fn report_files(&self) -> Option<&ReportFiles> {
        self.held_reports().files.get().map(|(files, _)| files)
    }

    pub(crate) fn is_a_relays(&self) -> bool {
        self.held_reports().files.get().is_some_and(|(_, keeper)| *keeper == Keeper::Relay)
    }

    /// Serves verified reports of an epoch near the present at once. A station's first report stays.
    pub fn publish_reports(&self, epoch: Epoch, news: &[SignedReport]) {
        let (held, scale) = (self.held_reports(), self.scale_at(epoch));
        let is_known = lock(&held.recent).contains_key(&epoch);
        let saved = if is_known || !self.is_a_relays() { Vec::new() } else { self.reports(epoch) };
        let mut recent = lock(&held.recent);
        // By distance, since a clock that was far ahead may have come back.
        let dropped =
            recent.extract_if(.., |other, _| other.abs_diff(epoch) > RECENT_REPORT_EPOCHS);
        self.keep_if_unsynced(dropped.collect());
        let entry = recent.entry(epoch).or_default();
        if entry.scale != scale {
            *entry = Recent { scale, ..Recent::default() };
        }
        add_the_first_of_each(&mut entry.reports, saved.iter().chain(news));
        drop(recent);
        self.note_gains([epoch]);
        held.arrivals.send_replace(());
    }

    /// If not, [`Archive::reports`] and [`Archive::publish_reports`] may read the disk.
    pub fn has_reports_in_memory(&self, epoch: Epoch) -> bool {
        let scale = self.scale_at(epoch);
        lock(&self.held_reports().recent).get(&epoch).is_some_and(|it| it.scale == scale)
    }

    /// Writes verified reports of a past epoch to the files.
    pub fn record_reports(&self, epoch: Epoch, reports: &[SignedReport]) -> Result<(), StoreError> {
        if lock(&self.held_reports().recent).contains_key(&epoch) {
            self.publish_reports(epoch, reports);
        }
        let written =
            match self.report_files().filter(|_| self.is_a_relays()).zip(self.roster_at(epoch)) {
                Some((files, roster)) => files.write_for_good(epoch, &roster, reports),
                None => self.write_reports(epoch, reports),
            };
        written.inspect(|()| self.note_gains([epoch]))
    }

    /// Whether [`Archive::save_reports_in_turn`] may have work, or late reports wait. It never waits for the disk.
    pub fn has_reports_to_save(&self) -> bool {
        let (held, place) = (self.held_reports(), self.report_files().zip(self.voucher()));
        place.is_some_and(|(files, voucher)| !files.vouchers.has(&voucher))
            || self.lacks_its_report_files()
            || !held.late.is_saved()
            || self.can_save_waiting_reports()
            || self.must_sync_in_turn() && lock(&held.recent).values().any(Recent::is_unsynced)
            || self.open_turn().is_some()
                && lock(&held.recent).values().any(|it| it.saved < it.reports.len())
    }

    /// Writes what has been published since the last call to the files.
    pub fn save_reports(&self) -> Result<(), StoreError> {
        let recent = &self.held_reports().recent;
        let unsaved = |(epoch, it): (&Epoch, &Recent)| {
            (it.saved < it.reports.len()).then(|| (*epoch, it.scale, it.reports.clone()))
        };
        let unsaved = Vec::from_iter(lock(recent).iter().filter_map(unsaved));
        for (epoch, scale, reports) in unsaved {
            if scale == self.scale_at(epoch) {
                self.write_reports(epoch, &reports)?;
            }
            if let Some(entry) = lock(recent).get_mut(&epoch).filter(|it| it.scale == scale) {
                entry.saved = reports.len();
            }
        }
        self.keep_published_vouchers()
    }

    /// Saves the reports so that they outlast a power cut too.
    pub fn sync_reports(&self) -> Result<(), StoreError> {
        let wanted = *self.held_reports().syncs_wanted.borrow();
        let saved = self.save_reports();
        let recent = &self.held_reports().recent;
        let written =
            Vec::from_iter(lock(recent).iter().map(|(epoch, it)| (*epoch, it.scale, it.saved)));
        let synced = self.report_files().map_or(Ok(()), ReportFiles::sync);
        for (epoch, scale, count) in written.into_iter().filter(|_| synced.is_ok()) {
            let mut recent = lock(recent);
            recent
                .get_mut(&epoch)
                .into_iter()
                .filter(|it| it.scale == scale)
                .for_each(|it| it.synced = count);
        }
        self.held_reports().syncs_tried.send_modify(|tried| *tried = wanted.max(*tried));
        saved.and(synced)
    }

    /// How many reports it holds of each of the newest epochs, unless they would all outlast a power cut.
    pub fn unsynced_report_counts(&self) -> BTreeMap<Epoch, usize> {
        let recent = lock(&self.held_reports().recent);
        let unsynced = recent.iter().filter(|(_, it)| it.is_unsynced());
        unsynced.map(|(epoch, it)| (*epoch, it.reports.len())).collect()
    }

    /// Signals that a client waits for [`Archive::sync_reports`].
    pub fn report_syncs_wanted(&self) -> watch::Receiver<u64> {
        self.held_reports().syncs_wanted.subscribe()
    }

    /// Returns once the reports that it holds now are durable, or the disk has refused them.
    pub async fn reports_synced(&self) {
        let (held, mut turn) = (self.held_reports(), 0);
        let is_saved = lock(&held.recent).values().all(|it| it.saved == it.reports.len());
        if !self.is_a_relays()
            || self.report_files().is_none_or(|files| is_saved && files.is_synced())
        {
            return;
        }
        held.syncs_wanted.send_modify(|wanted| {
            *wanted += 1;
            turn = *wanted;
        });
        held.syncs_tried.subscribe().wait_for(|tried| *tried >= turn).await.ok();
    }

    /// How many reports it holds of each of the newest epochs.
    pub fn recent_report_counts(&self) -> BTreeMap<Epoch, usize> {
        let recent = lock(&self.held_reports().recent);
        recent.iter().map(|(epoch, it)| (*epoch, it.reports.len())).collect()
    }

    /// A verified voucher of a former roster. A witness writes it with its next reports.
    pub fn publish_earlier_voucher(&self, signed: Arc<SignedVoucher>) {
        lock(&self.held_reports().earlier_vouchers).push(signed);
    }

    pub(crate) fn keep_published_vouchers(&self) -> Result<(), StoreError> {
        let earlier = lock(&self.held_reports().earlier_vouchers).clone();
        self.voucher().iter().chain(&earlier).try_for_each(|it| self.keep_voucher(it.clone()))?;
        lock(&self.held_reports().earlier_vouchers).retain(|it| !earlier.contains(it));
        Ok(())
    }

    /// Keeps a verified voucher beside the reports, for good.
    pub fn keep_voucher(&self, signed: Arc<SignedVoucher>) -> Result<(), StoreError> {
        let place = self.report_files().zip(self.keyed());
        place.map_or(Ok(()), |(files, keyed)| files.vouchers.keep(&keyed.key, signed))
    }

    fn write_reports(&self, epoch: Epoch, reports: &[SignedReport]) -> Result<(), StoreError> {
        let place = self.report_files().zip(self.roster_at(epoch));
        place.map_or(Ok(()), |(files, roster)| files.write(epoch, &roster, reports))
    }

    pub fn scale_at(&self, epoch: Epoch) -> Scale {
        self.roster_at(epoch).map(|it| it.annex.scale).unwrap_or_default()
    }

    /// At most one of each station, and none if their file cannot be read. So it may show that a report
    /// exists, and never that there is no other. [`Archive::all_reports`] shows both.
    pub fn reports(&self, epoch: Epoch) -> Vec<SignedReport> {
        self.all_reports(epoch).unwrap_or_default()
    }

    /// All that it holds of the epoch.
    pub fn all_reports(&self, epoch: Epoch) -> Result<Vec<SignedReport>, StoreError> {
        let scale = self.scale_at(epoch);
        let on_scale = |it: &Recent| (it.scale == scale).then(|| it.reports.clone());
        let recent = lock(&self.held_reports().recent).get(&epoch).and_then(on_scale);
        // Before the files, to which they may be moving.
        let waiting = self.waiting_reports(epoch);
        let mut reports = recent.map_or_else(|| self.saved_reports(epoch), Ok)?;
        add_the_first_of_each(&mut reports, &waiting);
        Ok(reports)
    }

    /// Only those that are in the files.
    pub fn saved_reports(&self, epoch: Epoch) -> Result<Vec<SignedReport>, StoreError> {
        let place = self.report_files().zip(self.roster_at(epoch));
        place.map_or(Ok(Vec::new()), |(files, roster)| files.read(epoch, &roster))
    }

    /// `None` without enough reports, and on any server but a relay.
    pub(crate) fn bound_mm(&self, epoch: Epoch, level_mm: i32) -> Option<u32> {
        Some(self.is_a_relays().then(|| self.bracket(epoch))??.bound_mm(level_mm))
    }

    /// `None` if none of the reports is of the epoch's roster. The caller adds the voucher.
    pub fn reports_json(&self, epoch: Epoch, reports: &[SignedReport]) -> Option<ReportsJson> {
        let roster = self.roster_at(epoch)?;
        let json = |(station, report)| ReportJson::new(station, report, roster.annex.scale);
        let reports = Vec::from_iter(by_seat(&roster, reports).map(json));
        reports.first()?;
        let (outcome, levels) = (self.outcome(epoch), reports.iter().map(|it| it.level_mm));
        let level_mm = outcome.and_then(Outcome::level_mm);
        let bound_mm = level_mm.and_then(|it| bound_mm(it, levels, roster.quorum()));
        let outcome = self.json_without_bound(epoch, outcome);
        // The reports have a datum though their epoch has no reading.
        let outcome = OutcomeJson { bound_mm, datum: self.datum_at(epoch), ..outcome };
        Some(ReportsJson { outcome, reports, voucher: None })
    }

    /// The newest voucher that it holds among those dated at or before the epoch.
    pub fn voucher_at(&self, epoch: Epoch) -> Option<Arc<SignedVoucher>> {
        let newest = self.voucher().filter(|it| it.voucher.from_epoch <= epoch);
        newest.or_else(|| self.report_files()?.vouchers.at(&self.keyed()?.key, epoch))
    }
}

fn add_the_first_of_each<'a>(
    reports: &mut Vec<SignedReport>,
    more: impl IntoIterator<Item = &'a SignedReport>,
) {
    for report in more {
        if reports.iter().all(|it| it.station != report.station) {
            reports.push(*report);
        }
    }
}

/// The reports of this roster's stations. One that was taken before its author's swap was known drops out.
fn by_seat<'a>(
    roster: &'a Roster,
    reports: &'a [SignedReport],
) -> impl Iterator<Item = (&'a Member, &'a SignedReport)> {
    let stations = roster.stations.iter();
    stations.filter_map(|it| Some((&**it, reports.iter().find(|report| report.station == it.key)?)))
}

/// One subscriber's place among the reports of the newest epochs.
pub struct ReportCursor {
    pub arrivals: watch::Receiver<()>,
    /// How many reports of each epoch it has been given.
    given: BTreeMap<(Epoch, Scale), usize>,
}

impl ReportCursor {
    /// A reading is good for so many epochs, and a new subscriber needs its reports for as long.
    const PAST_EPOCHS: u64 = 2;

    pub fn new(archive: &Archive) -> Self {
        Self { arrivals: archive.report_arrivals(), given: BTreeMap::new() }
    }

    /// The reports that have come since the last call.
    pub fn news(&mut self, archive: &Archive) -> Vec<ReportEventJson> {
        self.arrivals.mark_unchanged();
        let first = archive.open_epoch().saturating_sub(Self::PAST_EPOCHS);
        self.given = self.given.split_off(&(first, Scale::default()));
        let mut news = Vec::new();
        for (&epoch, recent) in lock(&archive.held_reports().recent).range(first..) {
            let given = self.given.insert((epoch, recent.scale), recent.reports.len()).unwrap_or(0);
            news.extend(recent.reports.iter().skip(given).map(|it| (epoch, *it)));
        }
        let named = |(epoch, report): (Epoch, SignedReport)| {
            let roster = archive.roster_at(epoch)?;
            let station = roster.stations.iter().find(|it| it.key == report.station)?;
            Some(ReportEventJson {
                epoch,
                report: ReportJson::new(station, &report, roster.annex.scale),
            })
        };
        news.into_iter().filter_map(named).collect()
    }
}
