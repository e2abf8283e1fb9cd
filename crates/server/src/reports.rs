//! The reports behind readings.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use basin_api::wire::{
    EDITION_HEADER, LateCursor, MAX_REPORT_EPOCHS_PER_ANSWER, NoticeJson, NoticesJson, OutcomeJson,
    RELAYS_HEADER, Verdict, VoucherJson,
};
use basin_archive::{Archive, Finding, StoreError};
use basin_reading::{Epoch, Outcome, SignedReport, SignedVoucher};
use serde::Deserialize;
use tokio::time::{sleep, timeout};

use super::Api;
use super::answer::{Answer, Cache, Params, Reach, Refusal, Span, parse_number, parse_step};
use super::deferring::with_gaps_if;
use super::outcomes::require_current;
use super::turns::in_fallible_parts;

/// A disk that stalls for longer is like one that fails: reports are then served from memory.
const SYNC_PATIENCE: Duration = Duration::from_secs(2);
/// A relay that has just started asks for the voucher twice a second.
const VOUCHER_PATIENCE: Duration = Duration::from_millis(1500);

fn unreadable(_: StoreError) -> Refusal {
    Refusal::unavailable("this server cannot read its reports: ask another")
}

/// A relay would take an empty answer for all that there is, and sign a receipt.
fn require_its_files(archive: &Archive) -> Result<(), Refusal> {
    if archive.roster_at(Epoch::MAX).is_none() {
        return Err(Refusal::unavailable("this server has yet to read its rosters"));
    }
    if archive.awaits_the_journal().is_some() {
        return Err(Refusal::unavailable("this server has yet to read its newest reports"));
    }
    if archive.lacks_its_report_files() {
        return Err(Refusal::unavailable("this server cannot open its reports: ask another"));
    }
    Ok(())
}

/// Whether the epoch is over, and so few of its reports are here that another relay may well have more.
fn is_a_gap(archive: &Archive, epoch: Epoch, held: usize) -> bool {
    (archive.earliest_epoch().unwrap_or(0)..archive.first_not_due()).contains(&epoch)
        && archive.roster_at(epoch).is_some_and(|it| held < it.quorum().honest_alone())
}

/// A roster's voucher may come after its first reading. A newcomer's report waits for it, since
/// nobody could check an answer that held one without the other.
fn keep_provable(reports: &mut Vec<SignedReport>, voucher: Option<&SignedVoucher>) {
    if let Some(SignedVoucher { voucher, .. }) = voucher {
        reports.retain(|report| voucher.stations.iter().any(|(_, key)| *key == report.station));
    }
}

/// Whether the epoch has no voucher, or its own is still to come and the last leaves out some of its reports.
/// After a rebuild that can be most of them. Only stations that have signed a reading can sign a voucher.
fn awaits_a_voucher(archive: &Archive, epoch: Epoch) -> bool {
    let Some(voucher) = archive.voucher_at(epoch) else { return true };
    let mut reports = archive.reports(epoch);
    let held = reports.len();
    keep_provable(&mut reports, Some(&voucher));
    reports.len() < held
        && archive.outcome(epoch).and_then(Outcome::level_mm).is_some()
        && archive.voucher().is_some_and(|newest| newest == voucher)
        && archive.roster_at(epoch).is_some_and(|it| it.from_epoch > voucher.voucher.from_epoch)
}

/// A relay that has caught up has asked its witnesses, so a voucher that it lacks may not exist.
async fn await_voucher(
    archive: &Archive,
    epoch: Epoch,
) -> Result<Option<Arc<SignedVoucher>>, Refusal> {
    let comes = async {
        while awaits_a_voucher(archive, epoch) {
            sleep(VOUCHER_PATIENCE / 20).await;
        }
    };
    timeout(VOUCHER_PATIENCE, comes).await.ok();
    let voucher = archive.voucher_at(epoch);
    if voucher.is_none() {
        require_current(archive)?;
    }
    Ok(voucher)
}

pub async fn one(
    State(api): State<Arc<Api>>,
    Reach(archive): Reach,
    Path((_, epoch)): Path<(String, String)>,
) -> Answer {
    let epoch = parse_number("the epoch", &epoch)?;
    api.require_relay()?;
    let json_of = |reports: &[SignedReport]| {
        // A reading comes with its bound or not at all.
        let is_whole = |it: &OutcomeJson| it.bound_mm.is_some() || it.signed_reading().is_none();
        let json = archive.reports_json(epoch, reports).filter(|it| is_whole(&it.outcome));
        json.ok_or_else(|| Refusal::not_found("this relay keeps too few reports of that epoch"))
    };
    let mut reports = archive.all_reports(epoch).map_err(unreadable)?;
    let has_gaps = is_a_gap(&archive, epoch, reports.len());
    if let Err(refusal) = json_of(&reports) {
        return Ok(with_gaps_if(has_gaps, refusal.into_response()));
    }
    let voucher = await_voucher(&archive, epoch).await?;
    keep_provable(&mut reports, voucher.as_deref());
    timeout(SYNC_PATIENCE, archive.reports_synced()).await.ok();
    let mut json = json_of(&reports)?;
    json.voucher = voucher.as_deref().map(VoucherJson::from);
    // A late report may still be added, and an outcome may come at any moment.
    let is_unknown = json.outcome.verdict == Verdict::Unknown;
    let cache = if is_unknown { Cache::Never } else { Cache::Seconds(1) };
    Ok(with_gaps_if(has_gaps, cache.on(Json(json))))
}

#[derive(Deserialize)]
pub struct Choice {
    every: Option<String>,
    /// For a relay, which checks reports by its rosters, and saves them itself: all that are held, at once.
    raw: Option<String>,
}

pub async fn range(
    State(api): State<Arc<Api>>,
    Reach(archive): Reach,
    Params(span): Params<Span>,
    Params(Choice { every, raw }): Params<Choice>,
) -> Answer {
    let every = parse_step("every", every.as_deref())?.unwrap_or(1);
    let epochs = span.epochs()?.step_by(every as usize).take(MAX_REPORT_EPOCHS_PER_ANSWER as usize);
    if raw.is_some() {
        require_its_files(&archive)?;
    }
    // Each is read once here, since an answer that has begun can only be broken off.
    let (mut first, mut has_gaps) = (None, false);
    for epoch in epochs.clone() {
        let held = archive.all_reports(epoch).map_err(unreadable)?.len();
        first = first.or((held > 0).then_some(epoch));
        has_gaps |= is_a_gap(&archive, epoch, held);
    }
    if let Some(first) = first.filter(|_| raw.is_none() && api.is_relay()) {
        await_voucher(&archive, first).await?;
    }
    let synced = archive.recent_report_counts();
    if raw.is_none() {
        timeout(SYNC_PATIENCE, archive.reports_synced()).await.ok();
    }
    let (mut last_voucher, mut separator) = (None, "");
    let entries = epochs.filter_map(move |epoch| {
        let mut reports = match archive.all_reports(epoch) {
            Ok(reports) => reports,
            Err(error) => return Some(Err(error)),
        };
        let voucher = archive.voucher_at(epoch);
        if raw.is_none() {
            reports.truncate(synced.get(&epoch).copied().unwrap_or(usize::MAX));
            keep_provable(&mut reports, voucher.as_deref());
        }
        let mut json = archive.reports_json(epoch, &reports)?;
        if voucher != last_voucher {
            json.voucher = voucher.as_deref().map(VoucherJson::from);
            last_voucher = voucher;
        }
        let separator = std::mem::replace(&mut separator, ",");
        Some(Ok(separator.to_owned() + &serde_json::to_string(&json).ok()?))
    });
    let array = [Ok("[".into())].into_iter().chain(entries).chain([Ok("]".into())]);
    let json = ([(CONTENT_TYPE, "application/json")], in_fallible_parts(array));
    Ok(with_gaps_if(has_gaps, Cache::Never.on(json)))
}

#[derive(Deserialize)]
pub struct Only {
    floods: Option<String>,
}

/// The first epoch of each file of reports, so that a peer finds a year's floods with one question.
pub async fn held(
    State(api): State<Arc<Api>>,
    Reach(archive): Reach,
    Params(only): Params<Only>,
) -> Answer {
    if !archive.has_spare_reports() {
        api.require_relay()?;
    }
    require_its_files(&archive)?;
    if let Some(files) = archive.report_files().filter(|_| archive.has_spare_reports()) {
        files.list_again().map_err(unreadable)?;
    }
    let (mut firsts, mut edition) = (Vec::new(), 0);
    if let Some(files) = archive.report_files() {
        // The edition first: a list that is newer than its edition can only earn a void receipt.
        edition = files.edition();
        for first in files.spans().into_iter().map(|it| *it.start()) {
            if only.floods.is_none() || files.is(Finding::Flood, first).map_err(unreadable)? {
                firsts.push(first);
            }
        }
    }
    let relays = Vec::from_iter(archive.keepers()).join(",");
    let headers = [(EDITION_HEADER, edition.to_string()), (RELAYS_HEADER, relays)];
    Ok(Cache::Never.on((headers, Json(firsts))))
}

/// The reaches that have late reports, restored readings or no key, so that a relay need not ask about each.
pub async fn notices(State(api): State<Arc<Api>>) -> Answer {
    let of_reach = |archive: &Archive| {
        let has_restored = archive.status().documents.contains_key("restored");
        let (late_reports, is_keyless) = (archive.late_reports_logged(), archive.keyed().is_none());
        let notice = NoticeJson { late_reports, has_restored, is_keyless };
        (notice != NoticeJson::default()).then(|| (archive.reach().to_string(), notice))
    };
    let reaches = api.archives.values().filter_map(of_reach).collect();
    let files = api.archives.values().filter_map(Archive::report_files);
    let reports_edition =
        files.fold(0, |all: u32, it| all.wrapping_add(it.edition_for_askers() as u32));
    Ok(Cache::Never.on(Json(NoticesJson { since_ms: api.since_ms, reports_edition, reaches })))
}

/// A witness's log of the reports that stations have sent after an outage.
pub async fn late(Reach(archive): Reach, Params(cursor): Params<LateCursor>) -> Answer {
    if !archive.has_spare_reports() {
        return Err(Refusal::not_found("only witnesses serve this"));
    }
    require_its_files(&archive)?;
    let early =
        || Refusal::unavailable("this server has yet to learn the roster of its next report");
    Ok(Cache::Never.on(Json(archive.late_reports(cursor).map_err(unreadable)?.ok_or_else(early)?)))
}
