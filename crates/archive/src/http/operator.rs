//! What operators use: health, metrics, status, the scorecard, and handing things in.

use std::collections::BTreeMap;
use std::fmt::{Display, Write};
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::{Body, to_bytes};
use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::Response;
use basin_reading::{Outcome, Reading, SignedReading, SignedScorecard};
use bytes::Bytes;
use rustix::time::{ClockId, clock_gettime};
use serde_json::json;
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::answer::{Answer, Cache, Reach, Refusal};
use super::{Api, Request};
use crate::wire::{OutcomeJson, ScorecardJson, StatusJson, Verdict};
use crate::{Archive, now_ms};

/// An hour, at the usual period.
const RECENT_EPOCHS: u64 = 720;
const MAX_ORDER_BYTES: usize = 64 * 1024;
/// An outcome may have further fields.
const MAX_READING_BYTES: usize = 16 * 1024;
const ORDER_WAIT: Duration = Duration::from_secs(5);

pub async fn health(State(api): State<Arc<Api>>) -> Answer {
    match api.archives.values().find(|archive| !archive.status().caught_up) {
        Some(behind) => Err(Refusal::unavailable(format!("not caught up on {}", behind.reach()))),
        None => Ok(Cache::Never.on(Json(json!({"status": "ok"})))),
    }
}

pub async fn status(Reach(archive): Reach) -> Response {
    let (status, recent) = (archive.status(), Recent::of(&archive));
    let mut warnings = status.warnings.clone();
    if archive.conflicts() > 0 {
        warnings.push("an epoch had two different outcomes: the log holds both".into());
    }
    let documents = status.documents.iter();
    let documents = documents.map(|(name, text)| Some((name.to_string(), text.parse().ok()?)));
    let epoch = archive.schedule().epoch_at(now_ms());
    Cache::Seconds(1).on(Json(StatusJson {
        reach: archive.reach(),
        caught_up: status.caught_up,
        stations_heard: status.stations_heard,
        stations: archive.keyed().map_or(0, |keyed| keyed.in_force(epoch).roster.stations.len()),
        recent_epochs: recent.epochs,
        recent_missed: recent.missed,
        recent_unknown: recent.unknown,
        latest: archive.latest(),
        warnings,
        documents: documents.flatten().collect(),
    }))
}

pub async fn scorecard(Reach(archive): Reach) -> Answer {
    let signed =
        archive.scorecard().ok_or_else(|| Refusal::unavailable("no scorecard is known yet"))?;
    Ok(Cache::Seconds(1).on(Json(ScorecardJson::from(SignedScorecard::clone(&signed)))))
}

pub async fn order(State(api): State<Arc<Api>>, Reach(archive): Reach, body: Body) -> Answer {
    // Those who can judge an order are those who have an identity.
    if api.signer.is_none() {
        return Err(Refusal::not_found("a relay takes no orders: hand it to a station"));
    }
    let bytes = read(body, MAX_ORDER_BYTES).await?;
    let (ruling, ruled) = oneshot::channel();
    api.ask_owner(archive.reach(), Request::Order { bytes, ruling });
    match timeout(ORDER_WAIT, ruled).await {
        Ok(Ok(Ok(()))) => Ok(Cache::Never.on(Json(json!({"status": "accepted"})))),
        Ok(Ok(Err(reason))) => Err(Refusal::bad_request(reason)),
        _ => Err(Refusal::unavailable("too busy to judge the order: try again")),
    }
}

/// Anybody who holds a reading can make a station hold it too. Only news gets as far as the owner.
pub async fn reading(State(api): State<Arc<Api>>, Reach(archive): Reach, body: Body) -> Answer {
    if api.signer.is_none() {
        return Err(Refusal::not_found("a relay takes no readings: hand it to a station"));
    }
    let claim = serde_json::from_slice(&read(body, MAX_READING_BYTES).await?);
    let Ok(OutcomeJson { epoch, verdict: Verdict::Signed { level_mm, signature }, .. }) = claim
    else {
        return Err(Refusal::bad_request("this is not a signed outcome"));
    };
    let held = || Ok(Cache::Never.on(Json(json!({"status": "held"}))));
    let held_mm = archive.outcome(epoch).and_then(Outcome::level_mm);
    if held_mm == Some(level_mm) {
        return held();
    }
    let keyed = archive.keyed().ok_or_else(|| Refusal::unavailable("no key is known yet"))?;
    let reading = Reading::new(archive.reach(), archive.schedule(), epoch, level_mm);
    let genuine = SignedReading { reading, signature }.into_genuine(&keyed.key);
    let genuine = genuine.map_err(|_| Refusal::bad_request("the signature is forged"))?;
    // A second level for one epoch would raise the owner's alarm again with every request.
    if held_mm.is_some() {
        return held();
    }
    api.ask_owner(archive.reach(), Request::Reading(genuine));
    Ok(Cache::Never.on((StatusCode::ACCEPTED, Json(json!({"status": "accepted"})))))
}

async fn read(body: Body, max_bytes: usize) -> Result<Bytes, Refusal> {
    timeout(ORDER_WAIT, to_bytes(body, max_bytes))
        .await
        .map_err(|_| Refusal::new(StatusCode::REQUEST_TIMEOUT, "the body came too slowly"))?
        .map_err(|_| Refusal::new(StatusCode::PAYLOAD_TOO_LARGE, "the body is too long"))
}

pub async fn metrics(State(api): State<Arc<Api>>) -> Response {
    let mut families = Families::default();
    let owners = api.metrics.iter().flat_map(|source| source());
    let owners = owners.map(|(sample, value)| (sample, value.to_string()));
    for (sample, value) in owners.chain(process_samples()).collect::<BTreeMap<_, _>>() {
        families.add(&sample, "", value);
    }
    for archive in api.archives.values() {
        let label = format!("reach=\"{}\"", archive.reach());
        for (sample, value) in samples(archive) {
            families.add(&sample, &label, value);
        }
    }
    Cache::Never.on(([(CONTENT_TYPE, "text/plain; version=0.0.4")], families.to_text()))
}

fn process_samples() -> Vec<(String, String)> {
    let cpu = clock_gettime(ClockId::ProcessCPUTime);
    let cpu_seconds = format!("{}.{:09}", cpu.tv_sec, cpu.tv_nsec);
    let mut samples = vec![("process_cpu_seconds_total".into(), cpu_seconds)];
    let memory = std::fs::read_to_string("/proc/self/statm").unwrap_or_default();
    if let Some(Ok(pages)) = memory.split(' ').nth(1).map(str::parse::<usize>) {
        let bytes = pages * rustix::param::page_size();
        samples.push(("process_resident_memory_bytes".into(), bytes.to_string()));
    }
    samples
}

fn samples(archive: &Archive) -> BTreeMap<String, i128> {
    let (status, recent) = (archive.status(), Recent::of(archive));
    let mut own = vec![
        ("basin_caught_up", status.caught_up.into()),
        ("basin_stations_heard", status.stations_heard as i128),
        ("basin_warnings", status.warnings.len() as i128),
        ("basin_recent_missed_epochs", recent.missed as i128),
        ("basin_recent_unknown_epochs", recent.unknown as i128),
        ("basin_archive_conflicts_total", archive.conflicts().into()),
        ("basin_archive_damaged_records_total", archive.store().damaged_slots().into()),
    ];
    if let Some(keyed) = archive.keyed() {
        own.push(("basin_roster_generation", keyed.newest().roster.generation.into()));
    }
    let flagged = archive.scorecard().map_or(0, |signed| signed.scorecard.flagged().count());
    own.push(("basin_flagged_stations", flagged as i128));
    if let Some(latest) = archive.latest()
        && let Verdict::Signed { level_mm, .. } = latest.verdict
    {
        own.push(("basin_latest_level_mm", level_mm.into()));
        own.push(("basin_latest_timestamp_seconds", (latest.time_ms / 1000).into()));
    }
    let owners = status.metrics.iter().map(|(name, &value)| (name.clone(), value.into()));
    own.into_iter().map(|(name, value)| (name.to_owned(), value)).chain(owners).collect()
}

/// Sample lines by metric name, because Prometheus wants those of one name together.
#[derive(Default)]
struct Families(BTreeMap<String, String>);

impl Families {
    fn add(&mut self, sample: &str, further_label: &str, value: impl Display) {
        let (name, labels) = sample.trim_end_matches('}').split_once('{').unwrap_or((sample, ""));
        let labels = [further_label, labels].join(",");
        let lines = self.0.entry(name.to_owned()).or_default();
        match labels.trim_matches(',') {
            "" => writeln!(lines, "{name} {value}").ok(),
            labels => writeln!(lines, "{name}{{{labels}}} {value}").ok(),
        };
    }

    fn to_text(&self) -> String {
        let family = |(name, lines): (&String, &String)| {
            let kind = if name.ends_with("_total") { "counter" } else { "gauge" };
            let help = name.trim_start_matches("basin_").replace('_', " ");
            format!("# HELP {name} {help}\n# TYPE {name} {kind}\n{lines}")
        };
        self.0.iter().map(family).collect()
    }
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
            let first = open.saturating_sub(RECENT_EPOCHS).max(keyed.first_epoch());
            archive.outcomes(first..=open.saturating_sub(1))
        });
        let count = |kind| outcomes.iter().filter(|&&outcome| outcome == kind).count();
        Self { epochs: outcomes.len(), missed: count(Some(Outcome::Missed)), unknown: count(None) }
    }
}
