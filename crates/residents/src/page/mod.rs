//! The two pages: the basin at a glance, and one reach.
//!
//! Each is served as a plain table that needs no script. Where scripts run they hide the table,
//! fetch signed readings, and show only those that they have checked themselves.

pub mod assets;
mod history;
mod notice;

use std::ops::Range;
use std::sync::Arc;

use askama::Template;
use axum::extract::State;
use axum::http::header::CONTENT_SECURITY_POLICY;
use axum::http::{HeaderMap, HeaderValue};
use axum::response::Response;
use axum::routing::get;
use axum::{Json, Router};
use basin_archive::wire::text::Text;
use basin_archive::wire::{OutcomeJson, text};
use basin_archive::{Cache, Refusal, Segments, now_ms};
use basin_reading::{Epoch, ReachId, Reading};
use serde::Serialize;

use self::history::{SPANS, recent_epochs};
use self::notice::Notice;
use crate::alerts::EXPIRE_MS;
use crate::course::Course;
use crate::{AlertStatus, Basin, Place, Reach, Stage, render, stale_after_ms, words};

/// The trend is the change over this long, and a smaller change than this is none.
const TREND_MS: u64 = 5 * 60_000;
const STEADY_MM: u32 = 20;
const STEADY_AFTER_MS: u64 = 4 * 60_000;
const TABLE_ROWS: u64 = 12;

pub fn routes(basin: Arc<Basin>) -> Router {
    Router::new()
        .route("/", get(overview))
        .route("/overview.json", get(overview_readings))
        .route("/reaches/{reach}", get(reach))
        .route("/reaches/{reach}/", get(reach))
        .route("/reaches/{reach}/readings.json", get(reach_readings))
        .route("/reaches/{reach}/history/{span}", get(history::thinned))
        .route("/reaches/{reach}/csv/{span}", get(history::csv))
        .route("/assets/{version}/{name}", get(assets::serve))
        .with_state(basin)
}

/// What the scripts are told of a reach.
#[derive(Serialize)]
struct Settings<'a> {
    #[serde(with = "text")]
    reach: ReachId,
    public_key: String,
    period_ms: u64,
    phase_ms: u64,
    stale_after_ms: u64,
    trend_ms: u64,
    steady_after_ms: u64,
    steady_mm: u32,
    stages: &'a [Stage],
    stage_epochs: Range<Epoch>,
    datum: Option<String>,
    usual_mm: Option<[i32; 2]>,
    hysteresis_mm: u32,
    all_clear_ms: u64,
    rehearsal: Option<AlertStatus>,
}

/// The readings that give a level, its trend and its stage.
#[derive(Serialize)]
struct Readings {
    #[serde(with = "text")]
    reach: ReachId,
    latest: Option<OutcomeJson>,
    earlier: Option<OutcomeJson>,
    turns: Vec<OutcomeJson>,
    /// Tells an open page that its own are out of date.
    stage_epochs: Range<Epoch>,
}

/// A reach's line in the plain table.
struct Row<'a> {
    place: &'a Place,
    latest: Option<Reading>,
    stale: bool,
    trend: &'static str,
    /// Of the latest reading, however old.
    stage: Option<&'a Stage>,
    /// The latest reading is on another datum than the stages.
    is_off_datum: bool,
}

impl Row<'_> {
    fn advice(&self) -> Option<&str> {
        self.stage?.instruction.as_deref()
    }
}

impl Reach {
    fn settings(&self, basin: &Basin) -> Option<Settings<'_>> {
        let schedule = self.archive.schedule();
        let roster = self.archive.roster_at(self.archive.open_epoch());
        Some(Settings {
            reach: self.place.reach,
            public_key: self.archive.keyed()?.key.to_text(),
            period_ms: schedule.period_ms,
            phase_ms: schedule.phase_ms,
            stale_after_ms: stale_after_ms(&self.archive),
            trend_ms: TREND_MS,
            steady_after_ms: STEADY_AFTER_MS,
            steady_mm: STEADY_MM,
            stages: &self.place.stages,
            stage_epochs: self.place.stage_epochs(&self.archive),
            datum: roster.and_then(|it| Some(it.annex.datum.as_ref()?.to_string())),
            usual_mm: self.place.usual_mm,
            hysteresis_mm: self.place.hysteresis_mm,
            all_clear_ms: EXPIRE_MS,
            rehearsal: basin.rehearsal(),
        })
    }

    fn readings(&self) -> Readings {
        let earlier = self.outcomes(TREND_MS).find(|json| json.signed_reading().is_some());
        let (latest, turns) = (self.archive.latest(), self.course().turns().collect());
        let stage_epochs = self.place.stage_epochs(&self.archive);
        Readings { reach: self.place.reach, latest, earlier, turns, stage_epochs }
    }

    /// The feed may still be waiting for earlier epochs, but the page shows the latest at once.
    fn course(&self) -> Course {
        let epochs = self.place.stage_epochs(&self.archive);
        let latest = self.archive.latest().filter(|it| epochs.contains(&it.epoch));
        self.given.borrow().course.within(&epochs).with(&self.place, latest)
    }

    fn outcomes(&self, span_ms: u64) -> impl Iterator<Item = OutcomeJson> {
        let epochs = recent_epochs(&self.archive, span_ms);
        let outcomes = epochs.clone().zip(self.archive.outcomes(epochs));
        outcomes.map(|(epoch, outcome)| self.archive.json(epoch, outcome))
    }

    fn row(&self, now_ms: u64) -> Row<'_> {
        let Readings { latest, earlier, stage_epochs, .. } = self.readings();
        let [latest, earlier] = [latest, earlier].map(|json| Some(json?.signed_reading()?.reading));
        Row {
            place: &self.place,
            latest,
            stale: latest.is_some_and(|latest| {
                now_ms.saturating_sub(latest.time_ms) > stale_after_ms(&self.archive)
            }),
            trend: earlier.zip(latest).map_or("", |(earlier, latest)| trend(earlier, latest)),
            is_off_datum: latest.is_some_and(|it| !stage_epochs.contains(&it.epoch)),
            stage: self.course().stage(&self.place),
        }
    }
}

fn trend(earlier: Reading, latest: Reading) -> &'static str {
    if earlier.epoch >= latest.epoch {
        ""
    } else if earlier.level_mm.abs_diff(latest.level_mm) < STEADY_MM {
        // Even a flood rises little in a few seconds.
        if latest.time_ms - earlier.time_ms < STEADY_AFTER_MS { "" } else { "steady" }
    } else if earlier.level_mm < latest.level_mm {
        "rising"
    } else {
        "falling"
    }
}

#[derive(Template)]
#[template(path = "overview.html")]
struct OverviewPage<'a> {
    basin: &'a Basin,
    now_ms: u64,
    rows: Vec<Row<'a>>,
    settings: Vec<Settings<'a>>,
}

impl OverviewPage<'_> {
    /// Each river's reaches, from source to mouth.
    fn rivers(&self) -> Vec<Vec<&Place>> {
        let mut rivers: Vec<Vec<&Place>> = Vec::new();
        for &Row { place, .. } in &self.rows {
            match rivers.iter_mut().find(|it| it[0].river == place.river) {
                Some(river) => river.push(place),
                None => rivers.push(vec![place]),
            }
        }
        rivers
    }
}

#[derive(Template)]
#[template(path = "reach.html")]
struct ReachPage<'a> {
    basin: &'a Basin,
    now_ms: u64,
    row: Row<'a>,
    settings: Settings<'a>,
    /// Newest first.
    recent: Vec<OutcomeJson>,
}

async fn overview(State(basin): State<Arc<Basin>>) -> Result<Response, Refusal> {
    let now_ms = now_ms();
    let rows = basin.downstream.iter().map(|id| basin.reaches[id].row(now_ms)).collect();
    let settings = basin.reaches.values().filter_map(|reach| reach.settings(&basin)).collect();
    html(&OverviewPage { basin: &basin, now_ms, rows, settings })
}

async fn overview_readings(State(basin): State<Arc<Basin>>) -> Response {
    let keyed = basin.reaches.values().filter(|reach| reach.archive.keyed().is_some());
    Cache::Seconds(1).on(Json(keyed.map(Reach::readings).collect::<Vec<_>>()))
}

async fn reach_readings(
    State(basin): State<Arc<Basin>>,
    Segments(name): Segments<String>,
) -> Result<Response, Refusal> {
    Ok(Cache::Seconds(1).on(Json(basin.reach(&name)?.readings())))
}

async fn reach(
    State(basin): State<Arc<Basin>>,
    Segments(name): Segments<String>,
    request: HeaderMap,
) -> Result<Response, Refusal> {
    let Ok(reach) = basin.reach(&name.to_lowercase()) else {
        return Notice::no_such_reach(&basin.title).answer(&request);
    };
    let Some(settings) = reach.settings(&basin) else {
        return Notice::not_started(&basin.title).answer(&request);
    };
    let now_ms = now_ms();
    let mut recent: Vec<_> =
        reach.outcomes(settings.period_ms.saturating_mul(TABLE_ROWS)).collect();
    recent.reverse();
    html(&ReachPage { basin: &basin, now_ms, row: reach.row(now_ms), settings, recent })
}

pub fn html(page: &impl Template) -> Result<Response, Refusal> {
    let policy = [(CONTENT_SECURITY_POLICY, HeaderValue::from_static("default-src 'self'"))];
    Ok(Cache::Seconds(1).on((policy, render("text/html; charset=utf-8", page)?)))
}
