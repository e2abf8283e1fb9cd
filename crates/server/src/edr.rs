//! The levels through OGC API - Environmental Data Retrieval 1.1, which hydrological tools read.
//!
//! There is one collection, whose locations are the reaches. CoverageJSON has no place for signatures,
//! so these answers are the relay's word. Nor has it one for `unknown`, so a span with a gap is refused.

use std::cmp::Reverse;
use std::io;
use std::iter::{self, once};
use std::ops::Range;
use std::sync::Arc;

use axum::extract::{FromRequestParts, State};
use axum::http::StatusCode;
use axum::http::header::{CONTENT_TYPE, HOST};
use axum::http::request::Parts;
use axum::routing::get;
use axum::{Json, Router};
use basin_archive::Archive;
use basin_archive::dates::{When, timestamp};
use basin_reading::{Degrees, Epoch, Outcome};
use serde::Deserialize;
use serde_json::{Value, json};

use super::answer::{Answer, Cache, Params, Reach, Refusal, parse_time};
use super::history::{newest_lacking, next_step, past, refusal_for_lack, step_ms};
use super::turns::in_fallible_parts;
use super::{Api, Sharing};

const PARAMETER: &str = "level_mm";
const CRS84: &str = "http://www.opengis.net/def/crs/OGC/1.3/CRS84";
const GREGORIAN: &str = "http://www.opengis.net/def/uom/ISO-8601/0/Gregorian";
const JSON: &str = "application/json";
const COVERAGE_JSON: &str = "application/prs.coverage+json";
const GEO_JSON: &str = "application/geo+json";
const OPENAPI: &str = "application/vnd.oai.openapi;version=3.0";
/// What a query without `datetime` gets.
const USUAL_SPAN_MS: u64 = 86_400_000;
/// A point that is further from every reach has no levels. Its latitude and longitude may be swapped.
const NEAR_KM: f64 = 50.0;
const KM_PER_DEGREE: f64 = 111.2;
const PART_VALUES: usize = 1024;

pub fn routes() -> Router<Arc<Api>> {
    let definition = ([(CONTENT_TYPE, OPENAPI)], include_str!("edr.yaml"));
    Router::new()
        .route("/v1/edr", get(landing))
        .route("/v1/edr/", get(landing))
        .route("/v1/edr/api", get(async move || Cache::Seconds(60).on(definition)))
        .route("/v1/edr/conformance", get(conformance))
        .route("/v1/edr/collections", get(collections))
        .route("/v1/edr/collections/levels", get(collection))
        .route("/v1/edr/collections/levels/locations", get(locations))
        .route("/v1/edr/collections/levels/locations/{reach}", get(location))
        .route("/v1/edr/collections/levels/position", get(position))
}

/// The landing page's address as the client knows it. The client's own headers give it, so no cache
/// may keep an answer that has links.
struct Base(String);

impl<S: Sync> FromRequestParts<S> for Base {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Refusal> {
        let header = |name: &str| parts.headers.get(name)?.to_str().ok();
        let scheme = header("x-forwarded-proto").unwrap_or("http");
        let host = header("x-forwarded-host").or(header(HOST.as_str()));
        Ok(Self(host.map(|it| format!("{scheme}://{it}")).unwrap_or_default() + "/v1/edr"))
    }
}

impl Base {
    fn link(&self, rel: &str, path: &str, kind: &str) -> Value {
        json!({ "href": format!("{}{path}", self.0), "rel": rel, "type": kind })
    }
}

async fn landing(base: Base) -> Answer {
    Ok(Cache::Never.on(Json(json!({
        "title": "Basin",
        "description": "River levels, each agreed on and signed by the gauges of its reach",
        "links": [
            base.link("self", "", JSON),
            base.link("service-desc", "/api", OPENAPI),
            base.link("conformance", "/conformance", JSON),
            base.link("data", "/collections", JSON),
        ],
    }))))
}

async fn conformance() -> Answer {
    let classes = [
        "common-1/1.0/conf/core",
        "common-2/1.0/conf/collections",
        "edr-1/1.1/conf/core",
        "edr-1/1.1/conf/collections",
        "edr-1/1.1/conf/queries",
        "edr-1/1.1/conf/json",
        "edr-1/1.1/conf/covjson",
    ];
    let classes = classes.map(|it| format!("http://www.opengis.net/spec/ogcapi-{it}"));
    Ok(Cache::Seconds(60).on(Json(json!({ "conformsTo": classes }))))
}

async fn collections(State(api): State<Arc<Api>>, base: Base) -> Answer {
    let links = [base.link("self", "/collections", JSON)];
    Ok(Cache::Never.on(Json(json!({ "links": links, "collections": [describe(&api, &base)] }))))
}

async fn collection(State(api): State<Arc<Api>>, base: Base) -> Answer {
    Ok(Cache::Never.on(Json(describe(&api, &base))))
}

fn describe(api: &Api, base: &Base) -> Value {
    let query = |kind: &str, answer| {
        let mut link = base.link("data", &format!("/collections/levels/{kind}"), answer);
        link["variables"] = json!({
            "query_type": kind,
            "output_formats": ["CoverageJSON"],
            "default_output_format": "CoverageJSON",
        });
        json!({ "link": link })
    };
    let boxes = api.archives.values().filter_map(place).map(|[x, y]| [x, y, x, y]);
    let bbox =
        boxes.reduce(|a, b| [a[0].min(b[0]), a[1].min(b[1]), a[2].max(b[2]), a[3].max(b[3])]);
    let since = api.archives.values().filter_map(since).min();
    let until = api.archives.values().map(until).collect::<Option<Vec<_>>>();
    let until = until.and_then(|all| all.into_iter().max());
    json!({
        "id": "levels",
        "title": "River levels",
        "description": "One level for each reach and epoch. An epoch without a reading is null.",
        "links": [
            base.link("self", "/collections/levels", JSON),
            base.link("data", "/collections/levels/locations", GEO_JSON),
        ],
        "extent": {
            "spatial": { "bbox": [bbox.unwrap_or([-180.0, -90.0, 180.0, 90.0])], "crs": CRS84 },
            "temporal": { "interval": [[since, until]], "trs": GREGORIAN },
        },
        "data_queries": {
            "locations": query("locations", GEO_JSON),
            "position": query("position", COVERAGE_JSON),
        },
        "crs": [CRS84],
        "output_formats": ["CoverageJSON"],
        "parameter_names": parameters("the reach's datum"),
    })
}

/// The time of a reach's earliest outcome here.
fn since(archive: &Archive) -> Option<String> {
    Some(format!("{:.3}", timestamp(archive.schedule().tick_ms(archive.earliest_epoch()?))))
}

/// The time of a reach's last epoch, once its closing is enacted.
fn until(archive: &Archive) -> Option<String> {
    let last = archive.closed_from()?.saturating_sub(1);
    Some(format!("{:.3}", timestamp(archive.schedule().tick_ms(last))))
}

fn parameters(zero: &str) -> Value {
    json!({ PARAMETER: {
        "type": "Parameter",
        "observedProperty": { "id": PARAMETER, "label": { "en": format!("River level above {zero}") } },
        "unit": { "label": { "en": "millimetre" }, "symbol": "mm" },
    }})
}

/// The longitude and latitude of the reference section, if the authority has signed them.
fn place(archive: &Archive) -> Option<[f64; 2]> {
    let degrees = Degrees::from(archive.roster_in_force()?.annex.reference?);
    Some([degrees.longitude, degrees.latitude])
}

/// The list of locations has no filter, and one format.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Unfiltered {
    #[serde(rename = "f")]
    _format: Option<String>,
}

async fn locations(State(api): State<Arc<Api>>, _: Params<Unfiltered>, sharing: Sharing) -> Answer {
    let in_force = |it: &Archive| it.roster_in_force().map(|it| (it.recovery(), it.generation));
    let rosters = Vec::from_iter(
        api.archives.values().map(|it| (in_force(it), it.earliest_epoch(), it.closed_from())),
    );
    sharing.answer("locations", rosters, || list_locations(&api)).await
}

fn list_locations(api: &Api) -> Answer {
    let feature = |archive: &Archive| {
        let name = archive.reach().to_string();
        json!({
            "type": "Feature",
            "id": name,
            "geometry": place(archive).map(|it| json!({ "type": "Point", "coordinates": it })),
            "properties": {
                "name": name,
                "label": name,
                "datetime": ([since(archive), until(archive)].map(|it| it.unwrap_or("..".into())).join("/")),
                // A cache may keep this list, so its links name no host.
                "edrqueryendpoint": format!("/v1/edr/collections/levels/locations/{name}"),
                "parameter-name": [PARAMETER],
                "datum": archive.roster_in_force().and_then(|it| it.annex.datum.clone()),
            },
        })
    };
    let features = Vec::from_iter(api.archives.values().map(feature));
    let all = json!({ "type": "FeatureCollection", "features": features });
    Ok(Cache::Polled.on(([(CONTENT_TYPE, GEO_JSON)], all.to_string())))
}

/// A parameter that was ignored would give the answer to another question.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Query {
    coords: Option<String>,
    datetime: Option<String>,
    #[serde(rename = "parameter-name", alias = "parameter_names")]
    parameter: Option<String>,
    f: Option<String>,
    crs: Option<String>,
    step: Option<String>,
}

impl Query {
    fn check(&self) -> Result<(), Refusal> {
        if self.parameter.as_ref().is_some_and(|names| names.split(',').all(|it| it != PARAMETER)) {
            return Err(Refusal::bad_request(format!("the only parameter-name is {PARAMETER}")));
        }
        let is_offered =
            |it: &String| ["coveragejson", "covjson", "json"].contains(&&*it.to_lowercase());
        if !self.f.as_ref().is_none_or(is_offered) {
            return Err(Refusal::bad_request(
                "f must be CoverageJSON: for CSV, ask for history.csv",
            ));
        }
        // It has many spellings, as a URL, a URN or a code.
        let is_crs84 =
            |it: &String| it.to_uppercase().replace("CRS:84", "CRS84").ends_with("CRS84");
        if !self.crs.as_ref().is_none_or(is_crs84) {
            return Err(Refusal::bad_request(format!(
                "the only crs is {CRS84}: longitude, then latitude"
            )));
        }
        Ok(())
    }
}

async fn location(Reach(archive): Reach, Params(query): Params<Query>) -> Answer {
    query.check()?;
    if query.coords.is_some() {
        return Err(Refusal::bad_request("a location takes no coords: ask by position"));
    }
    series(archive, &query).await
}

/// The series of the reach that is nearest to a point, of those that are near and ran in the span.
/// A reach may have been closed and commissioned anew at the same place, and then the later one answers.
async fn position(State(api): State<Arc<Api>>, Params(query): Params<Query>) -> Answer {
    query.check()?;
    let point = query.coords.as_deref().and_then(parse_point);
    let [x, y] =
        point.ok_or_else(|| Refusal::bad_request("coords must be POINT(longitude latitude)"))?;
    let distance = |[east, north]: [f64; 2]| {
        let across = (east - x + 180.0).rem_euclid(360.0) - 180.0;
        (across * y.to_radians().cos()).hypot(north - y)
    };
    let placed = api.archives.values().filter_map(|it| Some((distance(place(it)?), it)));
    let placed = Vec::from_iter(placed);
    if placed.is_empty() {
        return Err(Refusal::not_found("no reach has a position yet: ask by location"));
    }
    let mut near = Vec::new();
    for (degrees, archive) in placed.into_iter().filter(|it| it.0 * KM_PER_DEGREE <= NEAR_KM) {
        if ran_in(archive, query.datetime.as_deref())? {
            near.push((
                degrees,
                Reverse(
                    archive.closed_from().map_or(u64::MAX, |it| archive.schedule().tick_ms(it)),
                ),
                archive,
            ));
        }
    }
    match near.into_iter().min_by(|a, b| a.0.total_cmp(&b.0).then(a.1.cmp(&b.1))) {
        Some((.., nearest)) => series(nearest.clone(), &query).await,
        None => Ok(Cache::Never.on(StatusCode::NO_CONTENT)),
    }
}

/// Whether a reach can have levels in the span. Without a span, the question is of the present.
fn ran_in(archive: &Archive, datetime: Option<&str>) -> Result<bool, Refusal> {
    let asked = asked_epochs(archive, datetime)?;
    let first = archive.keyed().map_or(0, |it| it.first_epoch);
    Ok(match datetime {
        None => !archive.has_closed(),
        Some(_) => first < asked.end && archive.closed_from().is_none_or(|end| asked.start < end),
    })
}

fn parse_point(text: &str) -> Option<[f64; 2]> {
    let text = text.trim().to_uppercase();
    let inner = text.strip_prefix("POINT")?.trim().strip_prefix('(')?.strip_suffix(')')?;
    let (x, y) = inner.trim().split_once(' ')?;
    let (x, y): (f64, f64) = (x.parse().ok()?, y.trim().parse().ok()?);
    (x.abs() <= 180.0 && y.abs() <= 90.0).then_some([x, y])
}

fn asked_epochs(archive: &Archive, datetime: Option<&str>) -> Result<Range<Epoch>, Refusal> {
    let (schedule, open) = (archive.schedule(), archive.open_epoch());
    let Some(datetime) = datetime else {
        return Ok(open.saturating_sub(USUAL_SPAN_MS / schedule.period_ms)..open);
    };
    let end = |text| match text {
        "" | ".." => Ok(When::ANY),
        _ => parse_time("datetime", text),
    };
    let Some((from, to)) = datetime.split_once('/') else {
        // An instant between two ticks belongs to the epoch that was open then.
        let Range { start, end } = parse_time("datetime", datetime)?.epochs(schedule);
        return Ok(start.min(end.saturating_sub(1))..end);
    };
    let span = end(from)?.until(end(to)?);
    Ok(span.map_err(|_| Refusal::bad_request("datetime ends before it begins"))?.epochs(schedule))
}

async fn series(archive: Archive, query: &Query) -> Answer {
    super::outcomes::require_datums(&archive)?;
    let mut epochs = past(&archive, asked_epochs(&archive, query.datetime.as_deref())?).await?;
    while let Some(epoch) = newest_lacking(&archive, &epochs) {
        if epoch < archive.first_not_due() {
            return Ok(refusal_for_lack(&archive, epoch, "ask for history.csv"));
        }
        epochs.end = epoch;
    }
    // CoverageJSON allows no empty axis.
    if epochs.is_empty() {
        return Ok(Cache::Never.on(StatusCode::NO_CONTENT));
    }
    let first = archive.first_on_the_datum_of(epochs.end - 1);
    if epochs.start < first && query.datetime.is_some() {
        let time = timestamp(archive.schedule().tick_ms(first));
        return Err(Refusal::bad_request(format!(
            "the reach's datum changed at {time:.3}, and a series has one datum: ask for the spans before \
             and from then"
        )));
    }
    epochs.start = epochs.start.max(first);
    let parts = coverage(archive, epochs, step_ms(query.step.as_deref())?);
    Ok(Cache::Never.on(([(CONTENT_TYPE, COVERAGE_JSON)], in_fallible_parts(parts))))
}

fn zero_at(archive: &Archive, epoch: Epoch) -> String {
    let datum = archive.roster_at(epoch).and_then(|it| it.annex.datum.clone());
    datum.map_or("the gauges' own zero".into(), |it| it.to_string())
}

/// CoverageJSON lists all the times and then all the levels, so it goes through the epochs twice.
fn coverage(
    archive: Archive,
    epochs: Range<Epoch>,
    step_ms: Option<u64>,
) -> impl Iterator<Item = io::Result<String>> + Send {
    let schedule = archive.schedule();
    let step_ms = step_ms.unwrap_or(0).max(schedule.period_ms);
    let step_of = |epoch| schedule.tick_ms(epoch) / step_ms;
    let count = epochs.clone().next_back().map_or(0, |it| step_of(it) - step_of(epochs.start) + 1);
    let [head, middle, tail] = frame(&archive, count, &zero_at(&archive, epochs.start));
    let times = list(archive.clone(), epochs.clone(), step_ms, move |_, part| {
        Ok(part.iter().map(|it| format!("\"{:.3}\"", timestamp(schedule.tick_ms(*it)))).collect())
    });
    let levels = list(archive, epochs, step_ms, move |archive, part| {
        let outcomes = match step_ms == schedule.period_ms {
            true => archive.outcomes(part[0]..=part[part.len() - 1]),
            false => part.iter().map(|it| archive.outcome(*it)).collect(),
        };
        let value = |(&epoch, outcome): (&Epoch, _)| match outcome {
            Some(Outcome::Signed { level_mm, .. }) => Ok(level_mm.to_string()),
            None if archive.page(epoch).is_none_or(|it| !it.page.undecided.contains(&epoch)) => {
                Err(io::Error::other("an outcome cannot be read"))
            }
            Some(Outcome::Missed) | None => Ok("null".into()),
        };
        part.iter().zip(outcomes).map(value).collect()
    });
    once(Ok(head)).chain(times).chain(once(Ok(middle))).chain(levels).chain(once(Ok(tail)))
}

/// The values for the first epoch of each step, in parts, with commas between them.
fn list(
    archive: Archive,
    mut epochs: Range<Epoch>,
    step_ms: u64,
    values: impl Fn(&Archive, &[Epoch]) -> io::Result<Vec<String>> + Send,
) -> impl Iterator<Item = io::Result<String>> + Send {
    iter::from_fn(move || {
        let mut part = Vec::new();
        while part.len() < PART_VALUES && !epochs.is_empty() {
            part.push(epochs.start);
            epochs.start = next_step(&archive, epochs.start, step_ms);
        }
        let separator = if epochs.is_empty() { "" } else { "," };
        (!part.is_empty()).then(|| Ok(values(&archive, &part)?.join(",") + separator))
    })
}

/// The text before the times, between them and the levels, and after the levels.
fn frame(archive: &Archive, count: u64, zero: &str) -> [String; 3] {
    let time = json!({ "type": "TemporalRS", "calendar": "Gregorian" });
    let (mut systems, mut kind, mut axes) =
        (vec![json!({ "coordinates": ["t"], "system": time })], "", String::new());
    if let Some([x, y]) = place(archive) {
        let space = json!({ "type": "GeographicCRS", "id": CRS84 });
        systems.push(json!({ "coordinates": ["x", "y"], "system": space }));
        kind = r#""domainType":"PointSeries","#;
        axes = format!(r#""x":{{"values":[{x}]}},"y":{{"values":[{y}]}},"#);
    }
    let (reach, systems, parameters) = (archive.reach(), json!(systems), parameters(zero));
    let coverage = format!(r#""type":"Coverage","id":"{reach}","parameters":{parameters}"#);
    let domain = format!(r#""type":"Domain",{kind}"referencing":{systems}"#);
    let array =
        format!(r#""type":"NdArray","dataType":"integer","axisNames":["t"],"shape":[{count}]"#);
    [
        format!(r#"{{{coverage},"domain":{{{domain},"axes":{{{axes}"t":{{"values":["#),
        format!(r#"]}}}}}},"ranges":{{"{PARAMETER}":{{{array},"values":["#),
        "]}}}".into(),
    ]
}
