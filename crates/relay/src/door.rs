//! The one door by which stations' reports enter a relay, or a witness that copies another's.
//!
//! A stream, an answer for a gap, a log of late reports and a peer all pass the same checks:
//!
//! 1. The reach has the epoch: it is not before the founding, from the closing on, or far ahead. Liars can
//!    sign for any epoch, and each hour takes a file.
//! 2. The epoch's roster here can judge the report. If not, the source goes by another roster, and
//!    dropping the report must not count as having copied it: a receipt would have it deleted.
//! 3. The station has no report of that epoch yet, and has signed this one.
//!
//! A bad signature is not held against the source. Witnesses check by ZIP 215, so an honest one may pass
//! on a liar's signature that the strict check here, and so an outside library, refuses.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::{Arc, LazyLock, Mutex};
use std::time::Duration;

use basin_api::client::ClientError;
use basin_api::wire::{MAX_REPORT_EPOCHS_PER_ANSWER, ReportJson, ReportsJson};
use basin_archive::{Archive, RECENT_REPORT_EPOCHS, StoreError, lock};
use basin_protocol::roster::{KnownRoster, Rosters};
use basin_reading::{
    Epoch, MAX_STATIONS, NodeKey, PreparedStation, ReportChecker, SignedReport, SignedVoucher,
};

use crate::reach::Reach;

/// A stream's reports count only so near the present, which bounds the memory that they take.
pub const LIVE_EPOCHS: u64 = 4;

/// Why a source's reports must be asked for again.
#[derive(Debug, thiserror::Error)]
pub enum Untaken {
    #[error(transparent)]
    Client(#[from] ClientError),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Stopped(#[from] tokio::task::JoinError),
    #[error("they are of a roster that this server has yet to learn")]
    UnknownRoster,
    #[error("this server has yet to learn the reach's first epoch")]
    UnknownFounding,
}

impl Untaken {
    /// Waits so long, and then for a source that has fallen silent.
    pub async fn rest(&self, reach: &Reach, source: &str, rest: Duration) {
        match self {
            Self::Client(error) => reach.rest_from(source, error, rest).await,
            _ => tokio::time::sleep(rest).await,
        }
    }
}

pub struct Door {
    archive: Archive,
    /// The keys of the reach's stations, prepared for checking their reports.
    stations: Mutex<BTreeMap<NodeKey, Option<Arc<PreparedStation>>>>,
    /// The stretches of epochs in which some source has filled a gap.
    filled: Mutex<BTreeSet<u64>>,
}

impl Door {
    pub fn new(archive: Archive) -> Self {
        Self { archive, stations: Mutex::default(), filled: Mutex::default() }
    }

    /// Serves the reports of an epoch near the present. They are saved later, and earn no receipt, so those
    /// that cannot be judged are only dropped.
    pub(crate) fn take_live<'a>(
        &self,
        (roster, epoch): (&KnownRoster, Epoch),
        claims: impl Iterator<Item = &'a ReportJson> + Clone,
    ) {
        if self.is_of_the_reach(epoch) {
            let news = self.genuine_news((roster, epoch), &self.archive.reports(epoch), claims);
            if !news.is_empty() {
                self.archive.publish_reports(epoch, &news);
            }
        }
    }

    /// Writes the reports of a past epoch to the files, and returns whether any was news. After `Ok`, each
    /// genuine report that the reach can have is there, though not yet synced.
    pub(crate) fn take<'a>(
        &self,
        (roster, epoch): (&KnownRoster, Epoch),
        mut claims: impl Iterator<Item = &'a ReportJson> + Clone,
    ) -> Result<bool, Untaken> {
        // An earlier outcome shows as well that the reach had been founded.
        let first = self.archive.earliest_epoch().or_else(|| self.archive.newest(0..=epoch));
        first.ok_or(Untaken::UnknownFounding)?;
        if !self.is_of_the_reach(epoch) {
            return Ok(false);
        }
        // Entries that cannot be read are written again, which mends a bad sector.
        let saved = self.archive.saved_reports(epoch).unwrap_or_default();
        let mut news = self.genuine_news((roster, epoch), &saved, claims.clone());
        if !news.is_empty() {
            // A station's first report stays, though it may be only in memory yet.
            let first = self.archive.reports(epoch);
            for report in &mut news {
                *report = *first.iter().find(|it| it.station == report.station).unwrap_or(report);
            }
            lock(&self.filled).insert(epoch / MAX_REPORT_EPOCHS_PER_ANSWER);
            self.archive.record_reports(epoch, &news)?;
            self.archive.note_added_reports(epoch);
        }
        claims.try_for_each(|it| seat_of(roster, it).map(drop))?;
        Ok(!news.is_empty())
    }

    /// The report, if the reach can have it and it is genuine. The caller saves it.
    pub(crate) fn check(
        &self,
        (roster, epoch): (&KnownRoster, Epoch),
        claim: &ReportJson,
    ) -> Option<SignedReport> {
        let genuine = || self.genuine_news((roster, epoch), &[], [claim].into_iter()).pop();
        self.is_of_the_reach(epoch).then(genuine)?
    }

    /// Likewise for a source's answer about these epochs, and its vouchers. It takes all that it can.
    pub(crate) fn take_answer(
        &self,
        rosters: &Rosters,
        epochs: RangeInclusive<Epoch>,
        answer: &[ReportsJson],
    ) -> Result<(), Untaken> {
        let (archive, mut judged, mut must_sync) = (&self.archive, Ok(()), false);
        for json in epochs.filter_map(|epoch| answer.iter().find(|it| it.outcome.epoch == epoch)) {
            if let Some(signed) = json.voucher.clone().map(SignedVoucher::from)
                && signed.voucher.reach == archive.reach()
                && archive.keyed().is_some_and(|it| signed.verify(&it.key).is_ok())
            {
                // Its newcomers' reports would be dropped, and the epoch would no longer look like a gap.
                if signed.voucher.from_epoch > rosters.newest().from_epoch {
                    return Err(Untaken::UnknownRoster);
                }
                archive.keep_voucher(signed.into())?;
            }
            let epoch = json.outcome.epoch;
            match self.take((rosters.at(epoch), epoch), json.reports.iter()) {
                Err(Untaken::UnknownRoster) => judged = Err(Untaken::UnknownRoster),
                taken => must_sync |= taken? && self.may_have_no_durable_copy(epoch),
            }
        }
        if must_sync {
            archive.sync_reports()?;
        }
        judged
    }

    /// Witnesses sync no reports of their own, and one that another copies from may be about to leave.
    fn may_have_no_durable_copy(&self, epoch: Epoch) -> bool {
        self.archive.has_spare_reports()
            || self.archive.open_epoch() <= epoch.saturating_add(RECENT_REPORT_EPOCHS)
    }

    /// Whether a source has filled a gap near this epoch. It may have left reports out, so the others are
    /// asked too.
    pub(crate) fn was_filled(&self, epoch: Epoch) -> bool {
        lock(&self.filled).contains(&(epoch / MAX_REPORT_EPOCHS_PER_ANSWER))
    }

    fn is_of_the_reach(&self, epoch: Epoch) -> bool {
        let archive = &self.archive;
        archive.earliest_epoch().is_none_or(|first| first <= epoch)
            && archive.closed_from().is_none_or(|end| epoch < end)
            && epoch <= archive.open_epoch().saturating_add(LIVE_EPOCHS)
    }

    /// The claims that a station of the roster has signed, unless it has a report among those `held`.
    fn genuine_news<'a>(
        &self,
        (roster, epoch): (&KnownRoster, Epoch),
        held: &[SignedReport],
        claims: impl Iterator<Item = &'a ReportJson> + Clone,
    ) -> Vec<SignedReport> {
        static CHECKER: LazyLock<ReportChecker> = LazyLock::new(ReportChecker::default);
        let lacking =
            roster.stations.iter().filter(|it| held.iter().all(|held| held.station != it.key));
        let news = Vec::from_iter(lacking.filter_map(|station| {
            let claim = claims.clone().find(|it| it.station == station.name)?;
            Some((self.prepared(station.key)?, claim.signed_by(station.key)))
        }));
        if news.is_empty() {
            return Vec::new();
        }
        let claims = news.iter().map(|(station, report)| (&**station, *report));
        CHECKER.genuine((roster.charter_scope.0, epoch, roster.annex.scale), claims)
    }

    fn prepared(&self, key: NodeKey) -> Option<Arc<PreparedStation>> {
        let mut all = lock(&self.stations);
        // Leavers' keys pile up. Those that are still needed are soon prepared again.
        if all.len() > 2 * MAX_STATIONS {
            all.clear();
        }
        all.entry(key).or_insert_with(|| PreparedStation::new(key).map(Arc::new)).clone()
    }
}

/// The seat of the claim's author, if this roster can judge the claim.
pub(crate) fn seat_of(roster: &KnownRoster, claim: &ReportJson) -> Result<usize, Untaken> {
    let seat = roster.stations.iter().position(|it| it.name == claim.station);
    seat.filter(|_| claim.scale == roster.annex.scale).ok_or(Untaken::UnknownRoster)
}
