//! Copying the reports that stations have sent a witness after an outage (A9).
//!
//! The relay reads each witness's log of them, so one honest witness is enough. They are the only record of
//! epochs without a reading, so those are kept for as long as a flood's.

use std::sync::Arc;
use std::time::Duration;

use basin_api::client::ClientError;
use basin_api::wire::{LateCursor, LateReportsJson, ReportEventJson};
use basin_archive::Finding;
use basin_reading::Outcome;
use tokio::time::sleep;

use crate::door::Untaken;
use crate::notices::next_beat;
use crate::reach::Reach;

/// A lying witness can make its log seem endless.
const PAUSE: Duration = Duration::from_millis(250);

/// It never returns.
pub async fn follow(reach: &Arc<Reach>, witness: &str) {
    let (period, mut cursor) =
        (Duration::from_millis(reach.archive.schedule().period_ms), LateCursor::default());
    // The state of the log when it was last read to its end.
    let (mut read, mut round) = (None, 0);
    loop {
        reach.parked.wait_for(witness).await;
        let newest_round = reach.copies.of(witness).round;
        if round != newest_round {
            (round, cursor, read) = (newest_round, LateCursor::default(), None);
        }
        let log = reach.notice_from(witness).await.map(|it| it.late_log);
        if log.is_some() && log == read {
            next_beat(period).await;
            continue;
        }
        match copy(reach, witness, cursor).await {
            Ok(next) if next != cursor => {
                cursor = next;
                reach.copies.advance(witness, round, |it| it.before_late_file = next.file);
                sleep(PAUSE).await;
            }
            // A server that keeps no such log refuses until it is restarted.
            Ok(_) | Err(Untaken::Client(ClientError::Refused { status: 404, .. })) => {
                read = log;
                next_beat(period).await;
            }
            Err(why) => {
                tracing::debug!(reach = %reach.archive.reach(), witness, %why, "got no late reports");
                why.rest(reach, witness, period).await;
            }
        }
    }
}

/// Returns once the next reports of the log are durable here.
async fn copy(
    reach: &Arc<Reach>,
    witness: &str,
    cursor: LateCursor,
) -> Result<LateCursor, Untaken> {
    let path = reach.path(format!("reports/late?file={}&skip={}", cursor.file, cursor.skip));
    let LateReportsJson { generation, next, reports } =
        reach.services.client.get_json(witness, &path).await?;
    if generation > reach.newest_roster().generation {
        return Err(Untaken::UnknownRoster);
    }
    if !reports.is_empty() {
        let own = reach.clone();
        let recording = reach.disk.aside(move || record(&own, reports));
        reach.disk.in_turn(Some(&reach.services.history_checks), recording).await??;
    }
    Ok(next)
}

fn record(reach: &Reach, reports: Vec<ReportEventJson>) -> Result<(), Untaken> {
    let archive = &reach.archive;
    let Some(files) = archive.report_files() else { return Ok(()) };
    let mut without_a_reading = Vec::new();
    for ReportEventJson { epoch, report } in reports {
        let is_signed = archive.outcome(epoch).and_then(Outcome::level_mm).is_some();
        // An hour with readings that has been deleted stays so, or liars could fill the disk with old ones.
        if is_signed && files.has_deleted(epoch) {
            continue;
        }
        if reach.door.take((&reach.roster_at(epoch), epoch), [&report].into_iter())? && !is_signed {
            without_a_reading.push(epoch);
        }
        files.distrust_if_inherited(epoch);
    }
    archive.sync_reports()?;
    Ok(without_a_reading.into_iter().try_for_each(|epoch| files.note(Finding::Flood, epoch))?)
}
