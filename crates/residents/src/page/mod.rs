//! The two pages: an area at a glance, and one reach. A small basin is one area.
//!
//! Each is served as a plain table that needs no script. Where scripts run they hide the table,
//! fetch signed readings, and show only those that they have checked themselves.

mod areas;
pub mod assets;
mod held;
mod history;
mod notice;
mod reported;
mod trend;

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
use basin_api::wire::text::Text;
use basin_api::wire::{OutcomeJson, Verdict, text};
use basin_archive::now_ms;
use basin_reading::{Epoch, ReachId, Reading, Scale};
use basin_server::{Cache, Refusal, Segments, Sharing};
use serde::Serialize;

pub use self::areas::divide;
use self::held::{Held, rank};
use self::history::{SPANS, recent_epochs};
use self::notice::Notice;
use self::reported::Reports;
use self::trend::Way;
use crate::alerts::EXPIRE_MS;
use crate::course::{Course, height};
use crate::evidence::{Evidence, NARROW_MM};
use crate::{AlertStatus, Basin, Place, Reach, Stage, render, stale_after_ms, words};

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
    closed: bool,
    narrow_mm: u32,
    tolerance_mm: Option<u32>,
    stages: &'a [Stage],
    stage_epochs: Range<Epoch>,
    scale: Scale,
    datum: Option<String>,
    usual_mm: Option<[i32; 2]>,
    hysteresis_mm: u32,
    all_clear_ms: u64,
    all_clear_after_ms: u64,
    rehearsal: Option<AlertStatus>,
}

/// The readings that give a level, its trend and its stage.
#[derive(Serialize)]
struct Readings {
    #[serde(with = "text")]
    reach: ReachId,
    latest: Option<OutcomeJson>,
    /// The reading that the trend is measured from.
    earlier: Option<OutcomeJson>,
    is_steady: bool,
    turns: Vec<OutcomeJson>,
    bracketed: Option<Bracketed>,
    reports: Option<Reports>,
    /// Tells an open page that its own are out of date.
    stage_epochs: Range<Epoch>,
}

/// What brackets and the feed add to the signed readings, up to this time. A browser cannot check it.
#[derive(Serialize)]
struct Bracketed {
    time_ms: u64,
    /// The stage, if a bracket has had a part in it, or its all clear will wait.
    stage_mm: Option<i32>,
    /// When the all clear was given.
    #[serde(skip_serializing_if = "Option::is_none")]
    cleared_ms: Option<u64>,
    /// The bracket of that time, if no signed level takes its place.
    #[serde(skip_serializing_if = "Option::is_none")]
    range_mm: Option<[i32; 2]>,
    #[serde(skip_serializing_if = "Option::is_none")]
    way: Option<Way>,
    #[serde(skip_serializing_if = "Option::is_none")]
    held: Option<Held>,
}

/// A reach's line in the plain table.
struct Row<'a> {
    place: &'a Place,
    latest: Option<Reading>,
    stale: bool,
    closed: bool,
    trend: &'static str,
    /// Of the latest reading, however old.
    stage: Option<Stage>,
    /// A fresh bracket bears the stage out, and this is the river's way by it, or nothing.
    bracket_trend: Option<&'static str>,
    /// The newest reading or report is on a datum that has no stages.
    cannot_warn: bool,
    reports: Option<Reports>,
}

impl Row<'_> {
    fn advice(&self) -> Option<&str> {
        self.stage.as_ref()?.instruction.as_deref()
    }
}

impl Reach {
    /// Changes whenever its `readings` do.
    fn version(&self) -> impl Hash + use<> {
        let (course, version) = (self.given.borrow().course, history::version(&self.archive));
        let epochs = Vec::from_iter(course.readings().map(|it| it.epoch));
        // Nothing counts the reports as they arrive, and the page shows them only while no level is signed.
        let signed = course.latest.and_then(Evidence::signed);
        let second = signed.is_none_or(|it| it.epoch + 1 < version.1).then(this_second);
        (version, epochs, second, self.held().map(|it| (it.stage.name, it.expires_ms)))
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
            closed: self.archive.has_closed(),
            narrow_mm: NARROW_MM,
            tolerance_mm: roster.as_ref().map_or(Some(0), |it| it.settings.tolerance_mm),
            stages: &self.place.stages,
            stage_epochs: self.place.stage_epochs(&self.archive),
            scale: roster.as_ref().map(|it| it.annex.scale).unwrap_or_default(),
            datum: roster.and_then(|it| Some(it.annex.datum.as_ref()?.to_string())),
            usual_mm: self.place.usual_mm,
            hysteresis_mm: self.place.hysteresis_mm,
            all_clear_ms: EXPIRE_MS,
            all_clear_after_ms: self.place.all_clear_after_ms(),
            rehearsal: basin.rehearsal(),
        })
    }

    fn readings(&self) -> Readings {
        let (latest, course) = (self.archive.latest(), self.course());
        let (way, earlier) = latest.and_then(|it| trend::of(&self.archive, it)).unzip();
        let has_bracket = course.readings().any(|it| it.bracket_mm.is_some());
        let stage_mm = height(course.stage(&self.place))
            .filter(|_| has_bracket || self.place.all_clear_after_s > 0);
        let cleared_ms = course.cleared_by(&self.place).map(|it| it.time_ms);
        let known = self.archive.latest_of_known_scale().map(|it| it.epoch);
        let mut stage_epochs = self.place.stage_epochs(&self.archive);
        if let Some(in_doubt) = latest.filter(|it| Some(it.epoch) > known) {
            stage_epochs.end = stage_epochs.end.min(in_doubt.epoch);
        }
        let held = self.held();
        let time_ms = course.latest.map(|it| it.time_ms).or(held.as_ref().map(|it| it.time_ms));
        Readings {
            reach: self.place.reach,
            latest,
            earlier,
            is_steady: way == Some(Way::Steady),
            turns: course.turns().filter_map(Evidence::signed).collect(),
            bracketed: time_ms.map(|time_ms| Bracketed {
                time_ms,
                stage_mm,
                cleared_ms,
                range_mm: course.latest.and_then(|it| it.if_borne_out().bracket_mm),
                way: course.latest.and_then(|it| self.way_by_brackets(it)),
                held,
            }),
            reports: Reports::of(&self.archive),
            stage_epochs,
        }
    }

    fn way_by_brackets(&self, latest: Evidence) -> Option<Way> {
        latest
            .signed_reading()
            .is_none()
            .then(|| trend::of_bracket(&self.archive, &self.place, latest))?
    }

    /// The feed may still be waiting for earlier epochs, but the page shows the latest at once.
    fn course(&self) -> Course {
        let latest = self.archive.latest_of_known_scale();
        let epochs = self.place.stage_epochs(&self.archive);
        let latest = latest.filter(|it| epochs.contains(&it.epoch));
        let latest = latest.and_then(|it| Evidence::of(it, &self.archive, &self.place));
        self.given.borrow().course.within(&epochs).with(&self.place, latest)
    }

    /// Nothing will ever lift the last warning of a closed reach, so it expires as the feed's does.
    fn stage(&self) -> Option<Stage> {
        let course = self.course();
        let age_ms =
            self.archive.present_ms().saturating_sub(course.latest.map_or(0, |it| it.time_ms));
        let stage =
            course.stage(&self.place).filter(|_| !self.archive.has_closed() || age_ms <= EXPIRE_MS);
        stage.cloned().into_iter().chain(self.held().map(|it| it.stage)).max_by_key(rank)
    }

    fn outcomes(&self, span_ms: u64) -> impl Iterator<Item = OutcomeJson> {
        let epochs = recent_epochs(&self.archive, span_ms);
        let outcomes = epochs.clone().zip(self.archive.outcomes(epochs));
        outcomes.map(|(epoch, outcome)| self.archive.json(epoch, outcome))
    }

    fn row(&self) -> Row<'_> {
        let (latest, reports) = (self.archive.latest(), Reports::of(&self.archive));
        let trend = latest.and_then(|it| trend::of(&self.archive, it));
        let (latest, running) =
            (latest.and_then(|it| it.signed_reading()), self.archive.open_epoch());
        let latest = latest.map(|it| it.reading);
        let newest = reports.as_ref().map(|_| running).or(latest.map(|it| it.epoch));
        let stage_epochs = self.place.stage_epochs(&self.archive);
        let bracket = self
            .course()
            .latest
            .filter(|it| it.signed_reading().is_none() && !self.is_stale(it.time_ms));
        Row {
            bracket_trend: bracket.map(|it| self.way_by_brackets(it).map_or("", Way::word)),
            place: &self.place,
            latest,
            stale: latest.is_some_and(|latest| self.is_stale(latest.time_ms)),
            closed: self.archive.has_closed(),
            trend: trend.map_or("", |(way, _)| way.word()),
            cannot_warn: !self.place.stages.is_empty()
                && newest.is_some_and(|it| stage_epochs.is_empty() || stage_epochs.end <= it),
            reports,
            stage: self.stage(),
        }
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
pub(crate) fn this_second() -> u64 {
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

pub async fn no_such_path(
    State(basin): State<Arc<Basin>>,
    request: HeaderMap,
) -> Result<Response, Refusal> {
    Notice::no_such_path(&basin.title).answer(&request)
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
        // The page names one datum.
        let first = reach.archive.first_on_the_datum_of(reach.archive.open_epoch());
        let recent = reach.outcomes(settings.period_ms.saturating_mul(TABLE_ROWS));
        let mut recent = Vec::from_iter(recent.filter(|it| it.epoch >= first));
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
