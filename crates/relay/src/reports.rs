//! Getting the stations' reports, and saving them. [`crate::door`] checks them.
//!
//! Reports come ahead of their reading on every source's stream, and the relay keeps all that are genuine.
//! So a source that leaves some out changes nothing while another is honest. What no stream has brought,
//! as while the relay was down, it asks each source for ([`crate::report_gaps`]).

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use basin_api::ReportedEvents;
use basin_api::client::{ClientError, Event};
use basin_api::wire::{OutcomeJson, ReportEventJson, ReportsJson};
use basin_archive::{Archive, RECENT_REPORT_EPOCHS};
use basin_reading::Epoch;
use basin_reading::warning::Warning;
use tokio::sync::watch;

use crate::door::{LIVE_EPOCHS, Untaken};
use crate::notices::change_or_beat;
use crate::reach::{Reach, lock};

/// Less than the time after a deadline at which streams give up on an epoch.
const BRACKET_WAIT: Duration = Duration::from_millis(500);
const SYNC_WAIT: Duration = Duration::from_millis(250);
const SAVE_EVERY: Duration = Duration::from_secs(1);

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
    let is_new = archive.store().newest_signed().is_some_and(|(newest, _)| newest < epoch);
    if is_new && !has_bracket(archive, epoch) && has_bracket(archive, epoch - 1) {
        let quarter = Duration::from_millis(archive.schedule().period_ms / 4);
        tokio::time::timeout(quarter.min(BRACKET_WAIT), until_a_bracket(archive, epoch)).await.ok();
    }
}

pub async fn until_a_bracket(archive: &Archive, epoch: Epoch) {
    let mut arrivals = archive.report_arrivals();
    while !has_bracket(archive, epoch) {
        arrivals.changed().await.ok();
    }
}

fn has_bracket(archive: &Archive, epoch: Epoch) -> bool {
    archive.has_reports_in_memory(epoch) && archive.bracket(epoch).is_some()
}

/// Holds a new reading back until its reports would outlast a power cut. The stations keep none of a signed
/// epoch, and the witnesses sync none. A slow disk delays the reading only so long. On a crowded
/// one the reports share the reading's own sync.
pub async fn await_sync(archive: &Archive, epoch: Epoch) {
    if archive.has_reports_in_memory(epoch) && !archive.is_crowded() {
        let eighth = Duration::from_millis(archive.schedule().period_ms / 8);
        tokio::time::timeout(eighth.min(SYNC_WAIT), archive.reports_synced()).await.ok();
    }
}

/// Likewise for readings that were asked for, and so came without their reports. The witnesses' systems have
/// written older reports out by themselves.
pub async fn fetch_ahead_of(reach: &Arc<Reach>, source: &str, claims: &[OutcomeJson]) {
    let (archive, open) = (&reach.archive, reach.archive.open_epoch());
    let is_new = |epoch: &Epoch| {
        (open.saturating_sub(RECENT_REPORT_EPOCHS)..=open).contains(epoch)
            && archive.newest_gap(*epoch..=*epoch).is_some()
    };
    let signed = claims.iter().filter(|it| it.signed_reading().is_some());
    let epochs = signed.map(|it| it.epoch).filter(is_new);
    let lacking = epochs
        .clone()
        .filter(|it| !archive.has_reports_in_memory(*it) || archive.bracket(*it).is_none());
    if let Some((first, last)) = lacking.clone().min().zip(lacking.max())
        && archive.report_files().is_some()
    {
        let quarter = Duration::from_millis(archive.schedule().period_ms / 4);
        tokio::time::timeout(quarter.min(BRACKET_WAIT), fetch(reach, source, first..=last))
            .await
            .ok();
    }
    if let Some(newest) = epochs.max() {
        await_sync(archive, newest).await;
    }
}

async fn take_live(reach: &Arc<Reach>, epoch: Epoch, events: &[ReportEventJson]) {
    let _turn = reach.report_checks.lock().await;
    if epoch.abs_diff(reach.archive.open_epoch()) > LIVE_EPOCHS {
        // The clock may be ahead, and the newest readings still need their reports. Those go to the
        // files alone, or old ones could push the present's out of memory.
        if reach.archive.newest(0..=Epoch::MAX).is_some_and(|it| epoch.abs_diff(it) <= LIVE_EPOCHS)
        {
            let (own, events) = (reach.clone(), events.to_vec());
            let keep = move || {
                own.door.take((&own.roster_at(epoch), epoch), events.iter().map(|it| &it.report))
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
    reach.door.take_live((&reach.roster_at(epoch), epoch), events.iter().map(|it| &it.report));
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
    let take = move || {
        let is_empty = |epoch: &Epoch| own.archive.reports(*epoch).is_empty();
        let lacked = Vec::from_iter(epochs.clone().filter(is_empty));
        let taken = own.door.take_answer(&own.known_rosters(), epochs, &answer);
        // A peer may have asked for these epochs in vain.
        if !lacked.iter().all(is_empty) {
            own.archive.report_files().inspect(|it| it.note_a_refill());
        }
        taken
    };
    reach.disk.in_turn(turns, reach.disk.aside(take)).await?
}

/// Saves the live reports with each reading, and syncs them for whoever waits. A disk that fails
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
