//! A dam's `/metrics` and `/healthz`. They only read the panel, on a thread of their own.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result};
use axum::extract::State;
use axum::response::Response;
use axum::routing::get;
use axum::{Json, Router};
use basin_api::Sample;
use basin_archive::DiskSpace;
use basin_server::{Cache, Limits, Refusal, Server, ServerThread, metrics};
use serde_json::json;
use tokio::sync::watch;

use crate::clock::Clocks;
use crate::registers::Panel;
use crate::status::{Quality, Status};

pub struct Monitored {
    pub panel: watch::Receiver<Panel>,
    /// For each reach of the panel: whether each of its sources is up.
    pub sources: Vec<Vec<Arc<AtomicBool>>>,
    /// Whether the MQTT broker is connected, if the configuration names one.
    pub has_broker: Option<Arc<AtomicBool>>,
    pub evidence_dir: PathBuf,
}

pub fn serve(address: &str, monitored: Monitored) -> Result<ServerThread> {
    let routes = Router::new().route("/metrics", get(scrape)).route("/healthz", get(health));
    let server = Server::only(routes.with_state(Arc::new(monitored)), Limits::LOCAL);
    (basin_server::listen(address).and_then(|listener| server.spawn(listener)))
        .with_context(|| format!("cannot serve HTTP at {address}"))
}

/// 200 only while every level is good, and can get to the controller.
async fn health(State(dam): State<Arc<Monitored>>) -> Result<Response, Refusal> {
    let (panel, clocks) = (dam.panel.borrow().clone(), Clocks::read());
    let qualities = panel.reaches.iter().map(|it| (it.reach, it.quality(clocks)));
    let faults = qualities.filter(|(_, quality)| *quality != Quality::Good);
    let mut faults = Vec::from_iter(faults.map(|(reach, it)| format!("{reach}: {}", it.name())));
    if dam.has_broker.as_ref().is_some_and(|it| !it.load(Relaxed)) {
        faults.push("no connection to the MQTT broker".into());
    }
    match faults.is_empty() {
        true => Ok(Cache::Never.on(Json(json!({"status": "ok"})))),
        false => Err(Refusal::unavailable(faults.join(", "))),
    }
}

async fn scrape(State(dam): State<Arc<Monitored>>) -> Response {
    let (panel, clocks) = (dam.panel.borrow().clone(), Clocks::read());
    let reaches = panel.reaches.iter().zip(&dam.sources);
    let disk = DiskSpace::at(&dam.evidence_dir).into_iter().flat_map(DiskSpace::samples);
    let broker = dam.has_broker.iter().map(|it| Sample::new("basin_dam_mqtt_up", it.load(Relaxed)));
    let reaches = reaches.flat_map(|(it, sources)| samples(it, sources, clocks));
    metrics::answer(reaches.chain(broker).chain(disk))
}

fn samples(status: &Status, sources: &[Arc<AtomicBool>], clocks: Clocks) -> Vec<Sample> {
    let up = sources.iter().filter(|it| it.load(Relaxed)).count();
    let (quality, level) = status.shown(clocks);
    let mut samples = vec![
        Sample::new("basin_dam_quality", quality as u8),
        Sample::new("basin_dam_sources", sources.len() as f64),
        Sample::new("basin_dam_sources_up", up as f64),
        Sample::new("basin_dam_skipped_epochs_total", status.skipped_epochs as f64),
        Sample::new("basin_dam_forgeries_total", status.forgeries as f64),
    ];
    if let Some(level) = level {
        samples.push(Sample::new("basin_dam_level_mm", level.mm));
        samples.push(Sample::new("basin_dam_bound_mm", level.bound.mm));
        let age_ms = status.age_ms(level.at, clocks);
        samples.extend(age_ms.map(|ms| Sample::new("basin_dam_age_seconds", ms as f64 / 1000.0)));
    }
    if let Some(bracket) = status.fresh_bracket(clocks).map(|it| it.bracket) {
        samples.push(Sample::new("basin_dam_bracket_low_mm", bracket.low_mm()));
        samples.push(Sample::new("basin_dam_bracket_high_mm", bracket.high_mm()));
    }
    let rise = status.fresh_rise_mm_per_h(clocks);
    samples.extend(rise.map(|it| Sample::new("basin_dam_rise_mm_per_hour", it)));
    samples.into_iter().map(|it| it.of("reach", status.reach)).collect()
}
