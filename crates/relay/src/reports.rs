//! Getting the stations' reports, checking them and saving them.
//!
//! Reports come ahead of their reading on every source's stream, and the relay keeps all that are genuine.
//! So a source that leaves some out changes nothing while another is honest. What no stream has brought,
//! as while the relay was down, it asks each source for ([`crate::report_gaps`]).

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::{Arc, LazyLock, Mutex};
use std::time::Duration;

use basin_api::ReportedEvents;
use basin_api::client::{ClientError, Event};
use basin_api::wire::{ReportEventJson, ReportJson, ReportsJson};
use basin_archive::{Archive, StoreError};
use basin_protocol::roster::KnownRoster;
use basin_reading::warning::Warning;
use basin_reading::{
    Epoch, MAX_STATIONS, NodeKey, PreparedStation, ReportChecker, SignedReport, SignedVoucher,
};
use tokio::sync::watch;

use crate::notices::change_or_beat;
use crate::reach::{Reach, lock};

/// A stream's reports count only so near the present, which bounds the memory that they take.
const LIVE_EPOCHS: u64 = 4;
/// Less than the time after a deadline at which streams give up on an epoch.
const BRACKET_WAIT: Duration = Duration::from_millis(500);
const SAVE_EVERY: Duration = Duration::from_secs(1);

/// Why a source's reports must be asked for again.
#[derive(Debug, thiserror::Error)]
pub enum Untaken {
    #[error(transparent)]
    Client(#[from] ClientError),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Stopped(#[from] tokio::task::JoinError),
    #[error("they are of a roster that this relay has yet to learn")]
    UnknownRoster,
}

/// The stream's next event that is no report. The reports before it are taken.
pub async fn next_event(
    reach: &Arc<Reach>,
    events: &mut ReportedEvents,
    patience: Duration,
) -> Result<Event, ClientError> {
    let take = async |reports: Vec<ReportEventJson>| {
        for alike in reports.chunk_by(|a, b| (a.epoch, a.report.scale) == (b.epoch, b.report.scale))
        {
            take_live(reach, alike[0].epoch, alike).await;
        }
    };
    events.next(Duration::from_millis(reach.archive.schedule().period_ms), patience, &take).await
}

/// Holds a new reading back for a moment, until the reports that give it a bound have come. A witness that is
/// joining or has left hears of readings and gets no reports, so its stream can overtake those of the others.
/// A relay that had too few for the last epoch expects none, and does not wait.
pub async fn await_bracket(archive: &Archive, epoch: Epoch) {
    let has_bracket = |it| archive.has_reports_in_memory(it) && archive.bracket(it).is_some();
    let is_new = archive.store().newest_signed().is_some_and(|(newest, _)| newest < epoch);
    if !is_new || has_bracket(epoch) || !has_bracket(epoch - 1) {
        return;
    }
    let mut arrivals = archive.report_arrivals();
    let comes = async {
        while !has_bracket(epoch) {
            arrivals.changed().await.ok();
        }
    };
    let quarter = Duration::from_millis(archive.schedule().period_ms / 4);
    tokio::time::timeout(quarter.min(BRACKET_WAIT), comes).await.ok();
}

async fn take_live(reach: &Arc<Reach>, epoch: Epoch, events: &[ReportEventJson]) {
    let _turn = reach.report_checks.lock().await;
    if epoch.abs_diff(reach.archive.open_epoch()) > LIVE_EPOCHS {
        // The clock may be ahead, and the newest readings still need their reports. Those go to the
        // files alone, or old ones could push the present's out of memory.
        if reach.archive.newest(0..=Epoch::MAX).is_some_and(|it| epoch.abs_diff(it) <= LIVE_EPOCHS)
        {
            let (own, events) = (reach.clone(), events.to_vec());
            let keep = move || match &news_among(&own, epoch, &events)[..] {
                [] => Ok(()),
                news => own.archive.record_reports(epoch, news),
            };
            reach.disk.aside(keep).await.ok();
        }
        return;
    }
    // Until the epoch is in memory, what follows would read its file on a thread that all reaches need.
    if !reach.archive.has_reports_in_memory(epoch)
        && reach.archive.report_files().is_some_and(|it| it.may_hold(epoch))
    {
        let archive = reach.archive.clone();
        reach.disk.aside(move || archive.publish_reports(epoch, &[])).await.ok();
    }
    let news = news_among(reach, epoch, events);
    if !news.is_empty() {
        reach.archive.publish_reports(epoch, &news);
    }
}

fn news_among(reach: &Reach, epoch: Epoch, events: &[ReportEventJson]) -> Vec<SignedReport> {
    genuine_news(
        (&reach.archive, &reach.stations, &reach.roster_at(epoch)),
        epoch,
        events.iter().map(|it| &it.report),
    )
}

/// The keys of a reach's stations, prepared for checking their reports.
#[derive(Default)]
pub struct Stations(Mutex<BTreeMap<NodeKey, Option<Arc<PreparedStation>>>>);

impl Stations {
    fn prepared(&self, key: NodeKey) -> Option<Arc<PreparedStation>> {
        let mut all = lock(&self.0);
        // Leavers' keys pile up. Those that are still needed are soon prepared again.
        if all.len() > 2 * MAX_STATIONS {
            all.clear();
        }
        all.entry(key).or_insert_with(|| PreparedStation::new(key).map(Arc::new)).clone()
    }
}

/// The claims that the archive lacks, and that a station of the epoch's roster has signed.
///
/// A bad signature is not held against the source. Witnesses check by ZIP 215, so an honest one may pass
/// on a liar's signature that the strict check here, and so an outside library, refuses.
pub fn genuine_news<'a>(
    (archive, stations, roster): (&Archive, &Stations, &KnownRoster),
    epoch: Epoch,
    claims: impl IntoIterator<Item = &'a ReportJson, IntoIter: Clone>,
) -> Vec<SignedReport> {
    static CHECKER: LazyLock<ReportChecker> = LazyLock::new(ReportChecker::default);
    let (held, claims) = (archive.reports(epoch), claims.into_iter());
    let lacking =
        roster.stations.iter().filter(|it| held.iter().all(|held| held.station != it.key));
    let news = Vec::from_iter(lacking.filter_map(|station| {
        let claim = claims.clone().find(|it| it.station == station.name)?;
        Some((stations.prepared(station.key)?, claim.signed_by(station.key)))
    }));
    if news.is_empty() {
        return Vec::new();
    }
    let claims = news.iter().map(|(station, report)| (&**station, *report));
    CHECKER.genuine((roster.charter_scope.0, epoch, roster.annex.scale), claims)
}

/// Whether this roster can tell a genuine report from a forged one. If not, the source goes by another
/// roster, and dropping the report must not count as having copied it: a receipt would have it deleted.
pub fn can_judge(roster: &KnownRoster, claim: &ReportJson) -> bool {
    claim.scale == roster.annex.scale && roster.stations.iter().any(|it| it.name == claim.station)
}

/// Whether the archive's key has signed this voucher, for its reach.
pub fn is_own(archive: &Archive, signed: &SignedVoucher) -> bool {
    signed.voucher.reach == archive.reach()
        && archive.keyed().is_some_and(|it| signed.verify(&it.key).is_ok())
}

/// Takes what a source has of these epochs, which fit one answer.
pub async fn fetch(
    reach: &Arc<Reach>,
    source: &str,
    epochs: RangeInclusive<Epoch>,
) -> Result<(), Untaken> {
    let path = reach.path(format!("reports?from={}&to={}&raw=yes", epochs.start(), epochs.end()));
    let answer: Vec<ReportsJson> = reach.services.client.get_json(source, &path).await?;
    let is_history = epochs.end() - epochs.start() > LIVE_EPOCHS;
    let (turns, own) = (is_history.then_some(&*reach.services.history_checks), reach.clone());
    reach.disk.in_turn(turns, reach.disk.aside(move || record(&own, epochs, &answer))).await?
}

fn record(
    reach: &Reach,
    epochs: RangeInclusive<Epoch>,
    answer: &[ReportsJson],
) -> Result<(), Untaken> {
    let (archive, mut is_judged) = (&reach.archive, true);
    for json in epochs.filter_map(|epoch| answer.iter().find(|it| it.outcome.epoch == epoch)) {
        if let Some(signed) = json.voucher.clone().map(SignedVoucher::from)
            && is_own(archive, &signed)
        {
            // Its newcomers' reports would be dropped, and the epoch would no longer look like a gap.
            if signed.voucher.from_epoch > reach.newest_roster().from_epoch {
                return Err(Untaken::UnknownRoster);
            }
            archive.keep_voucher(signed.into())?;
        }
        let roster = reach.roster_at(json.outcome.epoch);
        is_judged &= json.reports.iter().all(|it| can_judge(&roster, it));
        let news =
            genuine_news((archive, &reach.stations, &roster), json.outcome.epoch, &json.reports);
        if !news.is_empty() {
            reach.fetched_reports.note(json.outcome.epoch);
            archive.record_reports(json.outcome.epoch, &news)?;
        }
    }
    is_judged.then_some(()).ok_or(Untaken::UnknownRoster)
}

/// Saves the live reports with each reading, and syncs them for a client that waits. A disk that fails
/// is worth a warning, and never stops the readings.
pub async fn keep_saving(reach: Arc<Reach>) {
    let (mut changes, mut syncs) = (reach.archive.changes(), reach.archive.report_syncs_wanted());
    syncs.mark_changed();
    loop {
        let save = tokio::select! {
            biased;
            _ = syncs.changed() => Archive::sync_reports,
            () = until_unsaved(&reach, &mut changes) => Archive::save_reports_in_turn,
        };
        let archive = reach.archive.clone();
        let Ok(saved) = reach.disk.aside(move || save(&archive)).await else { return };
        let warning = saved.err().map(|error| Warning::ReportsUnwritten(error.to_string().into()));
        let earlier = std::mem::replace(&mut *lock(&reach.unsaved), warning.clone());
        if let (Some(warning), None) = (warning, earlier) {
            tracing::warn!(reach = %reach.archive.reach(), "{warning}");
        }
    }
}

/// Returns at the next change or beat at which there is something to save, or a failure to try again.
async fn until_unsaved(reach: &Reach, changes: &mut watch::Receiver<()>) {
    loop {
        change_or_beat(changes, SAVE_EVERY).await;
        if reach.archive.has_reports_to_save() || lock(&reach.unsaved).is_some() {
            return;
        }
    }
}

/// A disk that has stalled must not keep the relay from stopping, so this gives up after a few seconds.
pub fn save_at_a_stop(archives: Vec<Archive>) {
    const PATIENCE: Duration = Duration::from_secs(3);
    let (done, ended) = std::sync::mpsc::channel();
    let save = move || {
        // All are written before any is synced, which takes longer.
        let written = archives.iter().map(Archive::save_reports);
        let errors =
            written.chain(archives.iter().map(Archive::sync_reports)).filter_map(Result::err);
        if let Some(error) = errors.reduce(|first, _| first) {
            tracing::warn!(%error, "the newest reports were not saved");
        }
        done.send(()).ok();
    };
    if std::thread::Builder::new().spawn(save.clone()).is_err() {
        save();
    }
    ended.recv_timeout(PATIENCE).ok();
}
