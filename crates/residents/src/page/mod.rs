//! The two pages: an area at a glance, and one reach. A small basin is one area.
//!
//! Each is served as a plain table that needs no script. Where scripts run they hide the table,
//! fetch signed readings, and show only those that they have checked themselves.

mod areas;
pub mod assets;
mod history;
mod notice;

use std::hash::Hash;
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
use basin_archive::wire::{OutcomeJson, Verdict, text};
use basin_archive::{Cache, Refusal, Segments, Sharing, now_ms};
use basin_reading::{Epoch, ReachId, Reading, Scale};
use serde::Serialize;

pub use self::areas::divide;
use self::history::{SPANS, recent_epochs};
use self::notice::Notice;
use crate::alerts::EXPIRE_MS;
use crate::course::Course;
use crate::{AlertStatus, Basin, Place, Reach, Stage, render, stale_after_ms, words};

/// The trend is the change over this long, and a smaller change than this is none.
const TREND_MS: u64 = 5 * 60_000;
const STEADY_MM: u32 = 20;
const STEADY_AFTER_MS: u64 = 4 * 60_000;
/// If the river has turned within so long, the trend is the change over that.
const TURN_MS: u64 = 60_000;
const TABLE_ROWS: u64 = 12;

pub fn routes(basin: Arc<Basin>) -> Router {
    Router::new()
        .route("/", get(first_page))
        .route("/overview.json", get(first_readings))
        .route("/summary.html", get(areas::summary))
        .route("/areas/{reach}", get(area))
        .route("/areas/{reach}/", get(area))
        .route("/areas/{reach}/overview.json", get(area_readings))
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
    scale: Scale,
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
    recent: Option<OutcomeJson>,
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
    /// The latest reading is on a datum that has no stages.
    cannot_warn: bool,
}

impl Row<'_> {
    fn advice(&self) -> Option<&str> {
        self.stage?.instruction.as_deref()
    }
}

impl Reach {
    /// Changes whenever its `readings` do.
    fn version(&self) -> impl Hash + use<> {
        let mut turns = self.given.borrow().course.turns().map(|it| it.epoch);
        (history::version(&self.archive), turns.next(), turns.next())
    }

    fn is_stale(&self, time_ms: u64) -> bool {
        self.archive.present_ms().saturating_sub(time_ms) > stale_after_ms(&self.archive)
    }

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
            scale: roster.as_ref().map(|it| it.annex.scale).unwrap_or_default(),
            datum: roster.and_then(|it| Some(it.annex.datum.as_ref()?.to_string())),
            usual_mm: self.place.usual_mm,
            hysteresis_mm: self.place.hysteresis_mm,
            all_clear_ms: EXPIRE_MS,
            rehearsal: basin.rehearsal(),
        })
    }

    fn readings(&self) -> Readings {
        let (latest, turns) = (self.archive.latest(), self.course().turns().collect());
        let first = latest.map_or(0, |it| self.archive.first_on_the_datum_of(it.epoch));
        let first_within = |span_ms| {
            self.outcomes(span_ms).find(|it| first <= it.epoch && it.signed_reading().is_some())
        };
        let [earlier, recent] = [TREND_MS, TURN_MS].map(first_within);
        let known = self.archive.latest_of_known_scale().map(|it| it.epoch);
        let mut stage_epochs = self.place.stage_epochs(&self.archive);
        if let Some(in_doubt) = latest.filter(|it| Some(it.epoch) > known) {
            stage_epochs.end = stage_epochs.end.min(in_doubt.epoch);
        }
        Readings { reach: self.place.reach, latest, earlier, recent, turns, stage_epochs }
    }

    /// The feed may still be waiting for earlier epochs, but the page shows the latest at once.
    fn course(&self) -> Course {
        let latest = self.archive.latest_of_known_scale();
        let epochs = self.place.stage_epochs(&self.archive);
        let latest = latest.filter(|it| epochs.contains(&it.epoch));
        self.given.borrow().course.within(&epochs).with(&self.place, latest)
    }

    fn outcomes(&self, span_ms: u64) -> impl Iterator<Item = OutcomeJson> {
        let epochs = recent_epochs(&self.archive, span_ms);
        let outcomes = epochs.clone().zip(self.archive.outcomes(epochs));
        outcomes.map(|(epoch, outcome)| self.archive.json(epoch, outcome))
    }

    fn row(&self) -> Row<'_> {
        let Readings { latest, earlier, recent, .. } = self.readings();
        let stage_epochs = self.place.stage_epochs(&self.archive);
        let [latest, earlier, recent] =
            [latest, earlier, recent].map(|json| Some(json?.signed_reading()?.reading));
        let mut trends = [recent, earlier].into_iter().filter_map(|it| Some(trend(it?, latest?)));
        Row {
            place: &self.place,
            latest,
            stale: latest.is_some_and(|latest| self.is_stale(latest.time_ms)),
            trend: trends.find(|it| !it.is_empty()).unwrap_or(""),
            cannot_warn: !self.place.stages.is_empty()
                && latest.is_some_and(|it| !stage_epochs.contains(&it.epoch)),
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
    fn rivers(&self) -> Vec<Vec<&Place>> {
        areas::rivers(self.rows.iter().map(|it| it.place))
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

/// A page says when it was written, and which readings are out of date by then.
fn this_second() -> u64 {
    now_ms() / 1000
}

impl Basin {
    pub(crate) fn present_ms(&self) -> u64 {
        let mut archives = self.reaches.values().map(|it| &it.archive);
        archives.find(|it| it.knows_the_time()).map_or_else(now_ms, |it| it.present_ms())
    }

    /// Any of an area's reaches names it, so a bookmark outlasts new reaches and new borders.
    fn area_of(&self, name: &str) -> Result<usize, Refusal> {
        let reach = self.reach(&name.to_lowercase())?.place.reach;
        Ok(self.areas.iter().position(|it| it.contains(&reach)).expect("each reach has an area"))
    }

    fn reaches_of(&self, area: usize) -> impl Iterator<Item = &Reach> {
        self.areas[area].iter().map(|id| &self.reaches[id])
    }

    fn version_of(&self, area: usize) -> impl Hash + use<> {
        Vec::from_iter(self.reaches_of(area).map(Reach::version))
    }
}

async fn first_page(
    State(basin): State<Arc<Basin>>,
    sharing: Sharing,
) -> Result<Response, Refusal> {
    match basin.is_large() {
        true => areas::list(&basin, sharing).await,
        false => overview(&basin, 0, sharing).await,
    }
}

async fn first_readings(
    State(basin): State<Arc<Basin>>,
    sharing: Sharing,
) -> Result<Response, Refusal> {
    match basin.is_large() {
        true => areas::worst_readings(&basin, sharing).await,
        false => overview_readings(&basin, 0, sharing).await,
    }
}

async fn area(
    State(basin): State<Arc<Basin>>,
    Segments(name): Segments<String>,
    sharing: Sharing,
    request: HeaderMap,
) -> Result<Response, Refusal> {
    match basin.area_of(&name) {
        Ok(area) => overview(&basin, area, sharing).await,
        Err(_) => Notice::no_such_reach(&basin.title).answer(&request),
    }
}

async fn area_readings(
    State(basin): State<Arc<Basin>>,
    Segments(name): Segments<String>,
    sharing: Sharing,
) -> Result<Response, Refusal> {
    overview_readings(&basin, basin.area_of(&name)?, sharing).await
}

async fn overview(basin: &Basin, area: usize, sharing: Sharing) -> Result<Response, Refusal> {
    let page = || {
        let now_ms = basin.present_ms();
        let rows = basin.reaches_of(area).map(Reach::row).collect();
        let settings = basin.reaches_of(area).filter_map(|reach| reach.settings(basin)).collect();
        html(&OverviewPage { basin, now_ms, rows, settings })
    };
    sharing.answer(&format!("area {area}"), (basin.version_of(area), this_second()), page).await
}

async fn overview_readings(
    basin: &Basin,
    area: usize,
    sharing: Sharing,
) -> Result<Response, Refusal> {
    let readings = || readings_of(basin.reaches_of(area));
    sharing.answer(&format!("area {area} readings"), basin.version_of(area), readings).await
}

fn readings_of<'a>(reaches: impl Iterator<Item = &'a Reach>) -> Result<Response, Refusal> {
    let keyed = reaches.filter(|reach| reach.archive.keyed().is_some());
    Ok(Cache::Polled.on(Json(Vec::from_iter(keyed.map(Reach::readings)))))
}

async fn reach_readings(
    State(basin): State<Arc<Basin>>,
    Segments(name): Segments<String>,
    sharing: Sharing,
) -> Result<Response, Refusal> {
    let reach = basin.reach(&name)?;
    let readings = || Ok(Cache::Polled.on(Json(reach.readings())));
    sharing.answer(&format!("{} readings", reach.place.reach), reach.version(), readings).await
}

async fn reach(
    State(basin): State<Arc<Basin>>,
    Segments(name): Segments<String>,
    sharing: Sharing,
    request: HeaderMap,
) -> Result<Response, Refusal> {
    let Ok(reach) = basin.reach(&name.to_lowercase()) else {
        return Notice::no_such_reach(&basin.title).answer(&request);
    };
    if reach.archive.keyed().is_none() {
        return Notice::not_started(&basin.title).answer(&request);
    }
    let page = || {
        let (now_ms, settings) =
            (reach.archive.present_ms(), reach.settings(&basin).expect("a key stays"));
        let mut recent: Vec<_> =
            reach.outcomes(settings.period_ms.saturating_mul(TABLE_ROWS)).collect();
        recent.reverse();
        html(&ReachPage { basin: &basin, now_ms, row: reach.row(), settings, recent })
    };
    let name = format!("{} page", reach.place.reach);
    sharing.answer(&name, (reach.version(), this_second()), page).await
}

pub fn html(page: &impl Template) -> Result<Response, Refusal> {
    let policy = [(CONTENT_SECURITY_POLICY, HeaderValue::from_static("default-src 'self'"))];
    Ok(Cache::Polled.on((policy, render("text/html; charset=utf-8", page)?)))
}
