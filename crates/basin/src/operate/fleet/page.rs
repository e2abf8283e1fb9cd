//! The operator's web page. It runs at the desk, apart from the relays that serve the public.
//!
//! One loop asks the witnesses, and every browser is shown its last result. So the number of
//! browsers makes no difference to the witnesses.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use askama::Template;
use axum::Router;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use axum::http::header::{CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::response::{Html, IntoResponse, Response};
use axum::routing::get;
use basin_protocol::roster::Rosters;
use basin_reading::ReachId;
use basin_server::{Cache, Limits, Refusal, Segments, Server};
use serde::Deserialize;
use tokio::sync::watch;

use super::charters::Found;
use super::closed::Ended;
use super::relays::Relays;
use super::view::ReachView;
use super::{survey, words};
use crate::shared::system::{note, now_ms};

const SURVEY_EVERY: Duration = Duration::from_secs(3);
const REACHES_A_PAGE: usize = 50;
const CONDITIONS: [&str; 5] = ["not signing", "unknown", "at risk", "needs work", "good"];
const POLICY: &str = "default-src 'self'; img-src data:; frame-ancestors 'none'";

pub(super) struct Fleet {
    pub views: Vec<ReachView>,
    pub ended: Vec<Ended>,
    pub taken_ms: u64,
    /// What could not be read in the directory.
    pub faults: Vec<String>,
    pub relay_faults: Vec<String>,
}

type Latest = State<watch::Receiver<Arc<Fleet>>>;

pub async fn serve(address: &str, dir: &Path, only: Option<ReachId>) -> Result<()> {
    let listener =
        basin_server::listen(address).with_context(|| format!("cannot listen at {address}"))?;
    let (url, mut reaches) = (format!("http://{}/", listener.local_addr()?), Vec::new());
    let latest = watch::Sender::new(look(&mut reaches, dir, only).await);
    let asset =
        |kind, text| get(move || async move { Cache::Never.on(([(CONTENT_TYPE, kind)], text)) });
    let routes = Router::new()
        .route("/", get(overview))
        .route("/reaches/{reach}", get(one_reach))
        .route(
            "/fleet.css",
            asset("text/css", include_str!("../../../../../web/operator/fleet.css")),
        )
        .route(
            "/fleet.js",
            asset("text/javascript", include_str!("../../../../../web/operator/fleet.js")),
        )
        .with_state(latest.subscribe());
    let _server = Server::only(routes, Limits::LOCAL).spawn(listener)?;
    note(format_args!("The operator's page is at {url}"));
    loop {
        tokio::time::sleep(SURVEY_EVERY).await;
        latest.send_replace(look(&mut reaches, dir, only).await);
    }
}

/// Reads the directory again, so that a new reach appears, and keeps the rosters that it has learned.
async fn look(reaches: &mut Vec<Rosters>, dir: &Path, only: Option<ReachId>) -> Arc<Fleet> {
    let read = Found::in_dir(dir, only).map(|found| {
        let mut known = BTreeMap::from_iter(reaches.drain(..).map(|it| (it.charter().scope, it)));
        reaches.extend(found.reaches.into_iter().map(|found| {
            let known = known.remove(&found.charter().scope);
            known.filter(|it| it.newest().position() > found.newest().position()).unwrap_or(found)
        }));
        found.faults
    });
    let mut faults = read.unwrap_or_else(|error| vec![format!("{error:#}")]);
    let relays = Relays::ask(dir, only);
    let mut views = survey(reaches).await;
    let relays = relays.await.map_err(|it| faults.push(format!("{it:#}"))).unwrap_or_default();
    relays.count_for(&mut views);
    let ended = Ended::among(reaches, dir).await;
    Arc::new(Fleet { views, ended, taken_ms: now_ms(), faults, relay_faults: relays.faults() })
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub(super) struct Filter {
    /// Part of a reach's name, or of a station's name, state or version.
    q: String,
    condition: String,
    page: usize,
}

impl Filter {
    fn admits(&self, view: &ReachView) -> bool {
        let sought = self.q.trim().to_lowercase();
        let stations = view.stations.iter();
        let texts = stations
            .flat_map(|it| [&it.name, it.state.name(), it.version.as_deref().unwrap_or("")]);
        let mut texts = [view.reach.as_str()].into_iter().chain(texts);
        (self.condition.is_empty() || self.condition == view.condition())
            && texts.any(|text| text.to_lowercase().contains(&sought))
    }
}

#[derive(Template)]
#[template(path = "overview.html")]
pub(super) struct Overview<'a> {
    fleet: &'a Fleet,
    filter: Filter,
    /// How many reaches are in each condition.
    counts: [(&'static str, usize); 5],
    shown: Vec<&'a ReachView>,
    matching: usize,
    pages: usize,
}

impl<'a> Overview<'a> {
    pub fn new(fleet: &'a Fleet, mut filter: Filter) -> Self {
        let count = |condition| fleet.views.iter().filter(|it| it.condition() == condition).count();
        let all = Vec::from_iter(fleet.views.iter().filter(|it| filter.admits(it)));
        let pages = all.len().div_ceil(REACHES_A_PAGE).max(1);
        filter.page = filter.page.clamp(1, pages);
        let shown = all.chunks(REACHES_A_PAGE).nth(filter.page - 1).unwrap_or_default().to_vec();
        let counts = CONDITIONS.map(|it| (it, count(it)));
        Self { fleet, filter, counts, shown, matching: all.len(), pages }
    }
}

#[derive(Template)]
#[template(path = "reach.html")]
pub(super) struct OneReach<'a> {
    pub fleet: &'a Fleet,
    pub view: &'a ReachView,
}

#[derive(Template)]
#[template(path = "closed.html")]
struct ClosedReach<'a> {
    fleet: &'a Fleet,
    ended: &'a Ended,
}

async fn overview(State(latest): Latest, Query(filter): Query<Filter>) -> Response {
    let fleet = Arc::clone(&latest.borrow());
    html(&Overview::new(&fleet, filter))
}

async fn one_reach(State(latest): Latest, Segments(reach): Segments<String>) -> Response {
    let fleet = Arc::clone(&latest.borrow());
    match fleet.views.iter().find(|it| it.reach == reach) {
        Some(view) => html(&OneReach { fleet: &fleet, view }),
        None if let Some(ended) = fleet.ended.iter().find(|it| it.reach.to_string() == reach) => {
            html(&ClosedReach { fleet: &fleet, ended })
        }
        None => Refusal::not_found("this fleet has no such reach").into_response(),
    }
}

fn html(page: &impl Template) -> Response {
    match page.render() {
        Ok(text) => Cache::Never.on(([(CONTENT_SECURITY_POLICY, POLICY)], Html(text))),
        Err(error) => {
            Refusal::new(StatusCode::INTERNAL_SERVER_ERROR, error.to_string()).into_response()
        }
    }
}
