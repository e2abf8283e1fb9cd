//! A dam's `/metrics` and `/healthz`. They only read the panel, on a thread of their own.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Context, Result};
use axum::extract::State;
use axum::response::Response;
use axum::routing::get;
use axum::{Json, Router};
use basin_archive::metrics::{self, Sample};
use basin_archive::{Cache, DiskSpace, Limits, Refusal, Server, ServerThread};
use serde_json::json;
use tokio::sync::watch;

use crate::clock::Clocks;
use crate::registers::Panel;
use crate::status::{Quality, Status};

pub struct Monitored {
    pub panel: watch::Receiver<Panel>,
    /// For each reach of the panel: whether each of its sources is up.
    pub sources: Vec<Vec<Arc<AtomicBool>>>,
    pub evidence_dir: PathBuf,
}

pub fn serve(address: &str, monitored: Monitored) -> Result<ServerThread> {
    let routes = Router::new().route("/metrics", get(scrape)).route("/healthz", get(health));
    let server = Server::only(routes.with_state(Arc::new(monitored)), Limits::LOCAL);
    (basin_archive::listen(address).and_then(|listener| server.spawn(listener)))
        .with_context(|| format!("cannot serve HTTP at {address}"))
}

/// 200 only while a controller may act on every level.
async fn health(State(dam): State<Arc<Monitored>>) -> Result<Response, Refusal> {
    let (panel, clocks) = (dam.panel.borrow().clone(), Clocks::read());
    let qualities = panel.reaches.iter().map(|it| (it.reach, it.quality(clocks)));
    let faults = qualities.filter(|(_, quality)| *quality != Quality::Good);
    let faults = Vec::from_iter(faults.map(|(reach, it)| format!("{reach}: {}", it.name())));
    match faults.is_empty() {
        true => Ok(Cache::Never.on(Json(json!({"status": "ok"})))),
        false => Err(Refusal::unavailable(faults.join(", "))),
    }
}

async fn scrape(State(dam): State<Arc<Monitored>>) -> Response {
    let (panel, clocks) = (dam.panel.borrow().clone(), Clocks::read());
    let reaches = panel.reaches.iter().zip(&dam.sources);
    let disk = DiskSpace::at(&dam.evidence_dir).into_iter().flat_map(DiskSpace::samples);
    metrics::answer(reaches.flat_map(|(it, sources)| samples(it, sources, clocks)).chain(disk))
}

fn samples(status: &Status, sources: &[Arc<AtomicBool>], clocks: Clocks) -> Vec<Sample> {
    let up = sources.iter().filter(|it| it.load(Relaxed)).count();
    let mut samples = vec![
        Sample::new("basin_dam_quality", status.quality(clocks) as u8),
        Sample::new("basin_dam_sources", sources.len() as f64),
        Sample::new("basin_dam_sources_up", up as f64),
        Sample::new("basin_dam_skipped_epochs_total", status.skipped_epochs as f64),
        Sample::new("basin_dam_forgeries_total", status.forgeries as f64),
    ];
    if let Some(held) = &status.held {
        samples.push(Sample::new("basin_dam_level_mm", held.signed.reading.level_mm));
        let age_ms = status.age_ms(held, clocks);
        samples.extend(age_ms.map(|ms| Sample::new("basin_dam_age_seconds", ms as f64 / 1000.0)));
    }
    samples.into_iter().map(|it| it.of("reach", status.reach)).collect()
}
