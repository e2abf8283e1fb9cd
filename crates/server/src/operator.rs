//! What operators use: health, metrics, status, and handing in orders.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::Json;
use axum::body::{Body, to_bytes};
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::Response;
use basin_api::Sample;
use basin_api::wire::{
    Encoded, HealthJson, MAX_HEALTH_PER_ANSWER, ReportedJson, StatusJson, Verdict,
};
use basin_archive::{Archive, DiskSpace, lock};
use basin_reading::warning::{Code, Warning};
use basin_reading::{Epoch, Outcome, ReachId};
use bytes::Bytes;
use serde::Deserialize;
use serde_json::json;
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::answer::{Answer, Cache, Params, Reach, Refusal};
use super::{Api, Request, Ruling, Sharing};
use crate::metrics;

/// An hour, at the usual period.
const RECENT_EPOCHS: u64 = 720;
/// The longest list of steps, with room for its signature.
const MAX_ORDER_BYTES: usize = 65 * 1024;
const ORDER_WAIT: Duration = Duration::from_secs(5);

/// By each peer's address, the reaches for which that relay last said that it has no flood stages.
pub type UnstagedAtPeers = Arc<Mutex<BTreeMap<String, BTreeSet<String>>>>;

/// A warning is no cause to take a server out of service, so it changes only the body.
pub async fn health(State(api): State<Arc<Api>>) -> Response {
    let (status, mut body) = verdict(&api);
    let unwarned = api.archives.values().filter(|it| api.is_relay() && !it.has_stages());
    let unwarned = Vec::from_iter(unwarned.map(|it| it.reach().to_string()));
    if !unwarned.is_empty() {
        body["without_stages"] = unwarned.into();
    }
    if let Some(at_peers) = api.unstaged_at_peers.as_deref().map(lock).filter(|it| !it.is_empty()) {
        body["peers_without_stages"] = json!(*at_peers);
    }
    Cache::Never.on((status, Json(body)))
}

fn verdict(api: &Api) -> (StatusCode, serde_json::Value) {
    if let Err(refusal) = check_health(api) {
        let failing = api.archives.values().filter(|it| it.is_failing());
        let mut body = refusal.body();
        body["failing"] = failing.map(|it| it.reach().to_string()).collect();
        return (StatusCode::SERVICE_UNAVAILABLE, body);
    }
    let warnings = BTreeSet::from_iter(
        api.archives.values().filter(|it| !is_foreign(api, it)).flat_map(warnings),
    );
    let (texts, codes) = worded(&warnings);
    let mut body = json!({"status": "ok", "warnings": texts});
    if !codes.is_empty() {
        body["warning_codes"] = json!(codes);
    }
    (StatusCode::OK, body)
}

fn worded<'a>(warnings: impl IntoIterator<Item = &'a Warning>) -> (Vec<String>, Vec<Code>) {
    warnings.into_iter().map(|it| (it.to_string(), it.code())).unzip()
}

fn check_health(api: &Api) -> Result<(), Refusal> {
    if let Some((reach, fault)) =
        api.archives.values().find_map(|it| Some((it.reach(), it.fault()?)))
    {
        return Err(
            Refusal::unavailable(format!("not caught up on {reach}: {fault}")).coded(fault.code())
        );
    }
    if let Some(fault) = api.archives.values().find_map(Archive::process_fault) {
        return Err(Refusal::unavailable(fault.to_string()).coded(fault.code()));
    }
    if Archive::will_fill_the_disk(api.archives.values()) {
        return Err(Refusal::unavailable(
            "the disk will be full within a week: make room, and see that every relay copies the reports",
        ).coded(Code::Disk));
    }
    let awaits_founders =
        |it: &Archive| api.new_reaches.contains(&it.reach()) && it.keyed().is_none();
    // Relays keep a closed reach's history. A witness at rest fetches no more, and has other reaches to serve.
    let is_excused = |it: &Archive| {
        awaits_founders(it)
            || is_foreign(api, it)
            || lacks_only_parked_epochs(it)
            || (it.has_closed() && !api.is_relay() && !api.is_station)
    };
    if let Some(behind) = api.archives.values().find(|it| !it.is_healthy() && !is_excused(it)) {
        return Err(Refusal::unavailable(format!("not caught up on {}", behind.reach()))
            .coded(Code::NotCaughtUp));
    }
    Ok(())
}

/// No server has those epochs before the reach's next turn, which may be minutes away.
fn lacks_only_parked_epochs(archive: &Archive) -> bool {
    let status = archive.status();
    let is_whole = |first: Epoch, latest| {
        archive.newest_owed(first.max(archive.first_kept())..=latest).is_none()
    };
    status.parked_from.is_some()
        && archive.is_current()
        && status.caught_up
        && archive
            .keyed()
            .zip(archive.latest())
            .is_some_and(|(keyed, latest)| is_whole(keyed.first_epoch, latest.epoch))
}

/// A new witness gets every reach of its desk, and may be seated in only some.
fn is_foreign(api: &Api, archive: &Archive) -> bool {
    archive.status().was_never_seated && api.archives.values().any(|it| !it.status().is_outside)
}

fn warnings(archive: &Archive) -> Vec<Warning> {
    let mut warnings = archive.status().warnings.clone();
    // Its stations are silent and its shares are gone, as ordered.
    warnings.retain(|_| !archive.has_closed());
    if archive.conflicts() > 0 {
        warnings.push(Warning::Conflict);
    }
    warnings.extend(archive.disk().and_then(DiskSpace::warning));
    warnings
}

#[derive(Deserialize)]
pub struct Named {
    reaches: String,
}

pub async fn reports(State(api): State<Arc<Api>>, Params(named): Params<Named>) -> Answer {
    let reaches: Result<Vec<ReachId>, _> = named.reaches.split(',').map(str::parse).collect();
    let reaches = reaches.map_err(|error| Refusal::bad_request(error.to_string()))?;
    if reaches.len() > MAX_HEALTH_PER_ANSWER {
        return Err(Refusal::bad_request(format!("name {MAX_HEALTH_PER_ANSWER} reaches at most")));
    }
    let of_reach = |reach| {
        let archive = api.archives.get(&reach)?;
        let newest = archive.roster_at(Epoch::MAX).map(|it| it.position()).unwrap_or_default();
        let report = archive.status().health.clone().map(Encoded);
        Some(HealthJson { reach, recovery: newest.recovery, generation: newest.generation, report })
    };
    Ok(Cache::Never.on(Json(Vec::from_iter(reaches.into_iter().filter_map(of_reach)))))
}

pub async fn status(State(api): State<Arc<Api>>, Reach(archive): Reach) -> Response {
    api.refresh([&archive]).await;
    let (status, recent, mut warnings) =
        (archive.status(), Recent::of(&archive), warnings(&archive));
    // Unlike other faults, this one does not show in `caught_up`.
    let cannot_warn = archive.fault().filter(|it| it.code() == Code::CannotWarn);
    warnings.extend(cannot_warn.filter(|it| !warnings.contains(it)));
    let (warnings, warning_codes) = worded(&warnings);
    let documents = status.documents.iter();
    let documents = documents.map(|(name, text)| Some((name.to_string(), text.parse().ok()?)));
    Cache::Seconds(1).on(Json(StatusJson {
        reach: archive.reach(),
        caught_up: archive.has_reliable_readings(),
        stations_heard: status.stations_heard,
        stations: archive.roster_in_force().map_or(0, |roster| roster.stations.len()),
        recent_epochs: recent.epochs,
        recent_missed: recent.missed,
        recent_unknown: recent.unknown,
        latest: archive.latest(),
        reported: reported(&archive).unwrap_or_default(),
        warnings,
        warning_codes,
        documents: documents.flatten().collect(),
    }))
}

fn reported(archive: &Archive) -> Option<ReportedJson> {
    let (epoch, reported) = archive.newest_reported()?;
    Some(ReportedJson::new(&*archive.roster_at(epoch)?, epoch, reported))
}

pub async fn order(State(api): State<Arc<Api>>, Reach(archive): Reach, body: Body) -> Answer {
    if api.is_relay() {
        return Err(Refusal::not_found("a relay takes no orders: hand it to a witness"));
    }
    let bytes = read_order(body).await?;
    let ruling = async {
        let turn = api.order_turns.get(&archive.reach())?.clone().acquire_owned().await.ok()?;
        let (client, ruled) = oneshot::channel();
        let ruling = Ruling { client, _turn: turn };
        api.ask_owner(archive.reach(), Request::Order { bytes, ruling });
        ruled.await.ok()
    };
    match timeout(ORDER_WAIT, ruling).await {
        Ok(Some(Ok(()))) => Ok(Cache::Never.on(Json(json!({"status": "accepted"})))),
        Ok(Some(Err(reason))) => Err(Refusal::bad_request(reason)),
        _ => Err(Refusal::unavailable("too busy to judge the order: try again")),
    }
}

async fn read_order(body: Body) -> Result<Bytes, Refusal> {
    timeout(ORDER_WAIT, to_bytes(body, MAX_ORDER_BYTES))
        .await
        .map_err(|_| Refusal::new(StatusCode::REQUEST_TIMEOUT, "the body came too slowly"))?
        .map_err(|_| Refusal::new(StatusCode::PAYLOAD_TOO_LARGE, "the body is too long"))
}

/// A witness has 13 KB of them for each reach, so they are compressed, and scrapes that meet share one text.
pub async fn metrics(State(api): State<Arc<Api>>, sharing: Sharing) -> Answer {
    api.refresh(api.archives.values()).await;
    let build = || {
        let owners = api.metrics.iter().flat_map(|source| source());
        let disk =
            api.archives.values().find_map(Archive::disk).into_iter().flat_map(DiskSpace::samples);
        let own = api.archives.values().filter(|it| !is_foreign(&api, it));
        let reaches = own.flat_map(|archive| {
            samples(archive, api.is_relay()).into_iter().map(|it| it.of("reach", archive.reach()))
        });
        Ok(metrics::answer(owners.chain(disk).chain(reaches)))
    };
    sharing.answer("/metrics", std::time::Instant::now(), build).await
}

fn samples(archive: &Archive, is_relay: bool) -> Vec<Sample> {
    let (status, recent) = (archive.status(), Recent::of(archive));
    let mut own = vec![
        ("basin_caught_up", archive.is_healthy().into()),
        ("basin_warnings", warnings(archive).len() as i128),
        ("basin_recent_missed_epochs", recent.missed as i128),
        ("basin_recent_unknown_epochs", recent.unknown as i128),
        ("basin_archive_conflicts_total", archive.conflicts().into()),
        ("basin_archive_damaged_records_total", archive.damaged_records().into()),
    ];
    if archive.has_closed() {
        own.retain(|(name, _)| {
            name.ends_with("_total") || (is_relay && *name == "basin_caught_up")
        });
        own.push(("basin_closed", 1));
        return own.into_iter().map(|(name, value)| Sample::new(name, value as f64)).collect();
    }
    if archive.has_stages() {
        own.push(("basin_relay_can_warn", (!archive.is_failing()).into()));
    }
    if !is_relay {
        own.push(("basin_stations_heard", status.stations_heard as i128));
    }
    if let Some(newest) = archive.roster_at(Epoch::MAX) {
        own.push(("basin_roster_generation", newest.generation.into()));
    }
    let page = archive.newest_page();
    // Before the first page too, so that one which never comes is noticed.
    let after_page = page.as_ref().map(|signed| signed.page.last_epoch.saturating_add(1));
    if let Some(unpaged) = after_page.or(archive.keyed().map(|keyed| keyed.first_epoch)) {
        let end_ms = archive.schedule().tick_ms(unpaged);
        own.push(("basin_latest_page_timestamp_seconds", (end_ms / 1000).into()));
    }
    let flagged = page.map_or(0, |signed| signed.page.scorecard.flagged().count());
    own.push(("basin_flagged_stations", flagged as i128));
    if let Some(latest) = archive.latest()
        && let Verdict::Signed { level_mm, .. } = latest.verdict
    {
        own.push(("basin_latest_level_mm", level_mm.into()));
        own.push(("basin_latest_timestamp_seconds", (latest.time_ms / 1000).into()));
    }
    let mut named = BTreeMap::from_iter(own);
    named.extend(status.metrics.iter().map(|(name, &value)| (name.as_str(), value.into())));
    let named = named.into_iter().map(|(name, value)| Sample::new(name, value as f64));
    // An owner that is stuck, as on a disk that hangs, cannot withdraw its last word.
    let is_stuck = status.good_until.is_some_and(|it| it < std::time::Instant::now());
    let votes = |value: bool| Sample::new("basin_witness_votes", value);
    let told = status.samples.iter().flat_map(|group| group.iter().cloned());
    named
        .chain(told.map(|it| if is_stuck && it == votes(true) { votes(false) } else { it }))
        .collect()
}

/// A tally of the newest epochs that have ended.
struct Recent {
    epochs: usize,
    missed: usize,
    unknown: usize,
}

impl Recent {
    fn of(archive: &Archive) -> Self {
        let outcomes = archive.keyed().map_or_else(Vec::new, |keyed| {
            let open = archive.open_epoch();
            let first = open.saturating_sub(RECENT_EPOCHS).max(keyed.first_epoch);
            archive.outcomes(first..=open.saturating_sub(1))
        });
        let count = |kind| outcomes.iter().filter(|&&outcome| outcome == kind).count();
        Self { epochs: outcomes.len(), missed: count(Some(Outcome::Missed)), unknown: count(None) }
    }
}
