//! Serves the alerts as an Atom feed and as a page, and the CAP 1.2 message behind each.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use askama::Template;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::http::header::CONTENT_TYPE;
use axum::response::Response;
use axum::routing::get;
use axum::{Json, Router};
use basin_archive::now_ms;
use basin_reading::ReachId;
use basin_server::{Cache, Refusal, Segments, Sharing, is_from_the_cache};

use super::Given;
use super::borrowed::Entries;
use super::message::{Alert, Document, urn};
use crate::page::{assets, html, this_second};
use crate::{Basin, Issuer, Place, Severity, render, words};

/// All that a basin of one area keeps. A phone could not show a nation's.
const MAX_READABLE: usize = 640;

#[derive(Clone)]
pub struct Feed {
    pub issuer: Issuer,
    /// What every link begins with. It has no slash at its end.
    pub site: String,
}

impl Feed {
    pub fn new(issuer: Issuer, http: &str) -> Self {
        let site = issuer.public_url.clone().unwrap_or_else(|| format!("http://{http}"));
        Self { issuer, site: site.trim_end_matches('/').to_owned() }
    }

    /// Only the cache can give a borrowed message, and without `public_url` its address is not known.
    fn site_of(&self, is_borrowed: &bool) -> &str {
        if *is_borrowed && self.issuer.public_url.is_none() { "" } else { &self.site }
    }
}

pub fn routes(basin: Arc<Basin>, feed: Feed) -> Router {
    Router::new()
        .route("/alerts/{reach}/entries", get(entries))
        .route("/reaches/{reach}/alerts.atom", get(list_of_reach))
        .route(
            "/alerts.atom",
            get(move |basin, sharing, request| list(basin, sharing, request, feed)),
        )
        .route("/alerts.html", get(readable_list))
        .route("/alerts/{reach}/standing", get(standing))
        .route("/alerts/{reach}/{name}", get(message))
        .with_state(basin)
}

#[derive(Template)]
#[template(path = "feed.xml")]
struct Listing<'a> {
    title: &'a str,
    feed: &'a Feed,
    /// What its own address has before `/alerts.atom`.
    path: String,
    lacking: &'a [&'a Place],
    entries: Vec<Entry>,
}

impl Listing<'_> {
    fn id(&self) -> String {
        urn(&[&*self.feed.issuer.sender, &self.path].concat())
    }

    fn updated_ms(&self) -> u64 {
        self.entries.first().map_or_else(now_ms, |(_, newest, _)| newest.heading.sent_ms)
    }

    fn answer(&self) -> Result<Response, Refusal> {
        Ok(Cache::Polled.on(render("application/atom+xml", self)?))
    }
}

#[derive(Template)]
#[template(path = "alerts.html")]
struct ReadableListing<'a> {
    title: &'a str,
    heading: &'a str,
    lacking: &'a [&'a Place],
    /// The warnings that stand come first, and are marked.
    entries: Vec<(Entry, Option<Severity>)>,
}

/// With whether it is borrowed.
type Entry = (ReachId, Document, bool);

impl Given {
    /// The warnings that stand in the feed: no message has ended them, and they have not expired.
    pub(crate) fn in_force(&self, now_ms: u64) -> impl Iterator<Item = &Alert> {
        // Those of data format 5 have no expiry, and are ended by whatever follows them.
        let lasts = move |it: &Alert| match it.heading().expires_ms {
            Some(_) => it.is_unexpired(now_ms),
            None => self.alerts.back().is_some_and(|last| last.is(it)),
        };
        self.alerts.iter().filter(move |it| it.is_warning() && lasts(it) && !self.has_ended(it))
    }
}

fn newest_first(basin: &Basin, borrows: bool) -> Vec<Entry> {
    let mut entries = Vec::new();
    for (&id, reach) in &basin.reaches {
        entries.extend(reach.given.borrow().documents().rev().map(|it| (id, it.listed(), false)));
    }
    for ((id, _), theirs) in basin.borrowed.borrow().iter().filter(|_| borrows) {
        // A peer that is further behind may be renewing a warning that is over.
        let judged =
            basin.reaches.get(id).and_then(|it| Some(it.given.borrow().course.latest?.epoch));
        let news = theirs.iter().rev().filter(|it| judged < it.heading.epoch());
        entries.extend(news.map(|it| (*id, it.clone(), true)));
    }
    let mut names = BTreeSet::new();
    entries.retain(|(id, it, _)| names.insert((*id, it.heading.name.clone())));
    entries.sort_by_key(|(_, it, _)| Reverse(it.heading.sent_ms));
    entries
}

async fn readable_list(
    State(basin): State<Arc<Basin>>,
    sharing: Sharing,
    request: HeaderMap,
) -> Result<Response, Refusal> {
    let (title, heading, borrows) = (&basin.title, "Flood alerts", is_from_the_cache(&request));
    let lacking = &Vec::from_iter(basin.lacking());
    // A warning expires with no new message, so the list is written anew each second.
    let version = (version(&basin, lacking), this_second());
    let page = || {
        let mut severities = BTreeMap::new();
        for (id, reach) in &basin.reaches {
            let (now_ms, given) = (reach.archive.present_ms(), reach.given.borrow());
            for it in given.in_force(now_ms) {
                severities.insert(
                    (*id, it.heading().name.clone()),
                    it.stage.as_ref().map(|it| it.severity),
                );
            }
        }
        let standing = |(id, it, _): &Entry| *severities.get(&(*id, it.heading.name.clone()))?;
        let entries = newest_first(&basin, borrows).into_iter().map(|it| (standing(&it), it));
        let mut entries = Vec::from_iter(entries.map(|(severity, entry)| (entry, severity)));
        entries.sort_by_key(|(_, severity)| Reverse(*severity));
        html(&ReadableListing { title, heading, lacking, entries })
    };
    sharing.answer(&format!("alerts.html {borrows}"), version, page).await
}

fn version(basin: &Basin, lacking: &[&Place]) -> (u64, Vec<ReachId>) {
    (basin.alerts_revision(), lacking.iter().map(|it| it.reach).collect())
}

/// Its path names the reach, so the cache takes it from whichever relay can vouch for that one.
async fn list_of_reach(
    State(basin): State<Arc<Basin>>,
    Segments(reach): Segments<String>,
    sharing: Sharing,
) -> Result<Response, Refusal> {
    let (reach, feed) = (basin.reach(&reach)?, basin.feed.as_ref().expect("the route needs one"));
    let Place { reach: id, name, .. } = &reach.place;
    let lacking = &Vec::from_iter(basin.lacking().filter(|it| it.reach == *id));
    let atom = || {
        let entries =
            reach.given.borrow().documents().rev().map(|it| (*id, it.listed(), false)).collect();
        Listing { title: name, feed, path: format!("/reaches/{id}"), lacking, entries }.answer()
    };
    sharing.answer(&format!("{id} alerts.atom"), version(&basin, lacking), atom).await
}

async fn list(
    State(basin): State<Arc<Basin>>,
    sharing: Sharing,
    request: HeaderMap,
    feed: Feed,
) -> Result<Response, Refusal> {
    let borrows = is_from_the_cache(&request) && !basin.borrowed.borrow().is_empty();
    let lacking = &Vec::from_iter(basin.lacking());
    let atom = |from_ms| {
        let mut entries = newest_first(&basin, borrows);
        entries.retain(|(_, it, _)| it.heading.expires_ms.is_none_or(|ms| from_ms < ms));
        Listing { title: &basin.title, feed: &feed, path: String::new(), lacking, entries }.answer()
    };
    let (name, version) = (format!("alerts.atom {borrows}"), version(&basin, lacking));
    if let Ok(whole) = sharing.clone().answer(&name, version.clone(), || atom(0)).await {
        return Ok(whole);
    }
    // Memory is short, and messages that have expired must not keep the others from the public.
    sharing.answer(&format!("{name} unexpired"), version, || atom(basin.present_ms())).await
}

/// For a peer that cannot vouch for the reach. After a 404, a cache between them asks the other relay.
async fn entries(
    State(basin): State<Arc<Basin>>,
    Segments(reach): Segments<String>,
    request: HeaderMap,
) -> Result<Response, Refusal> {
    let reach = basin.reach(&reach)?;
    if reach.archive.is_behind() && is_from_the_cache(&request) {
        return Err(Refusal::not_found("this relay may lack alerts of that reach"));
    }
    let documents = reach.given.borrow().documents().map(Document::listed).collect();
    Ok(Cache::Polled.on(Json(Entries { documents })))
}

/// For the relay's peers.
async fn standing(
    State(basin): State<Arc<Basin>>,
    Segments(reach): Segments<String>,
) -> Result<Response, Refusal> {
    Ok(Cache::Polled.on(Json(basin.reach(&reach)?.given.borrow().told())))
}

/// A bare epoch stands for the newest message that carries that reading, so its answer may change.
async fn message(
    State(basin): State<Arc<Basin>>,
    Segments((reach, name)): Segments<(String, String)>,
) -> Result<Response, Refusal> {
    let given = basin.reach(&reach)?.given.borrow();
    let named = given.documents().find(|it| it.heading.name == name).map(|it| (Cache::ForEver, it));
    let by_epoch = given.alerts.iter().rfind(|it| name.parse() == Ok(it.reading.epoch));
    let found = named.or(by_epoch.map(|it| (Cache::Polled, &it.document)));
    let (cache, document) =
        found.ok_or_else(|| Refusal::not_found("no such alert is kept here"))?;
    Ok(cache.on(([(CONTENT_TYPE, "application/cap+xml")], document.xml.clone())))
}
