//! The Atom feed, and the CAP 1.2 message behind each of its entries.

use std::cmp::Reverse;
use std::sync::Arc;

use askama::Template;
use axum::Router;
use axum::extract::State;
use axum::response::Response;
use axum::routing::get;
use basin_archive::wire::text::Text;
use basin_archive::wire::{OutcomeJson, Verdict};
use basin_archive::{Cache, Refusal, Segments, now_ms};
use basin_reading::Epoch;

use super::book::Cancel;
use super::log::Alert;
use super::{Alerts, first_reading};
use crate::config::Author;
use crate::{Place, Severity, render, words};

pub fn routes(alerts: Arc<Alerts>) -> Router {
    Router::new()
        .route("/alerts.atom", get(feed))
        .route("/alerts/{reach}/{epoch}", get(message))
        .with_state(alerts)
}

#[derive(Template)]
#[template(path = "feed.xml")]
struct Feed<'a> {
    alerts: &'a Alerts,
    updated_ms: u64,
    entries: Vec<Entry>,
}

/// A message, as the feed lists it.
struct Entry {
    url: String,
    page_url: String,
    title: String,
    summary: String,
    time_ms: u64,
}

#[derive(Template)]
#[template(path = "cancel.xml")]
struct Cancellation<'a> {
    alerts: &'a Alerts,
    place: &'a Place,
    cancel: Cancel,
}

#[derive(Template)]
#[template(path = "cap.xml")]
struct Message<'a> {
    alerts: &'a Alerts,
    place: &'a Place,
    alert: Alert,
}

async fn feed(State(alerts): State<Arc<Alerts>>) -> Result<Response, Refusal> {
    let mut entries = Vec::new();
    for place in alerts.basin.reaches.values().map(|reach| &reach.place) {
        let (messages, cancellations) = alerts.documents(place);
        entries.extend(messages.iter().map(Message::entry));
        entries.extend(cancellations.iter().map(Cancellation::entry));
    }
    entries.sort_by_key(|entry| Reverse(entry.time_ms));
    let updated_ms = entries.first().map_or_else(now_ms, |newest| newest.time_ms);
    let feed = Feed { alerts: &alerts, updated_ms, entries };
    Ok(Cache::Seconds(1).on(render("application/atom+xml", &feed)?))
}

async fn message(
    State(alerts): State<Arc<Alerts>>,
    Segments((reach, name)): Segments<(String, String)>,
) -> Result<Response, Refusal> {
    const CAP: &str = "application/cap+xml";
    let (messages, cancellations) = alerts.documents(&alerts.basin.reach(&reach)?.place);
    if let Some(cancellation) = cancellations.iter().find(|it| it.name() == name) {
        return Ok(Cache::ForEver.on(render(CAP, cancellation)?));
    }
    let message = messages.iter().find(|message| name.parse() == Ok(message.alert.reading.epoch));
    let message = message.ok_or_else(|| Refusal::not_found("no such alert is kept here"))?;
    Ok(Cache::ForEver.on(render(CAP, message)?))
}

impl Alerts {
    fn documents<'a>(&'a self, place: &'a Place) -> (Vec<Message<'a>>, Vec<Cancellation<'a>>) {
        let (alerts, book) = (self, self.books().get(&place.reach).cloned().unwrap_or_default());
        let messages = book.alerts().cloned().map(|alert| Message { alerts, place, alert });
        let cancels = book.cancels().cloned().map(|cancel| Cancellation { alerts, place, cancel });
        (messages.collect(), cancels.collect())
    }

    fn url(&self, place: &Place, name: impl std::fmt::Display) -> String {
        format!("{}/alerts/{}/{name}", self.base_url, place.reach)
    }

    fn page_url(&self, place: &Place) -> String {
        format!("{}/reaches/{}", self.base_url, place.reach)
    }
}

impl Cancellation<'_> {
    const NOTE: &'static str = "These earlier messages have been replaced. This is no all clear: \
        any warning that is not named here still stands.";

    /// Another relay may cancel other warnings in the same epoch.
    fn name(&self) -> String {
        let sum = self.cancel.warnings.iter().fold(0, |sum, (it, _)| it.wrapping_add(sum));
        let tag =
            |it: &Author| crc32fast::hash(format!("{},{:?}", it.sender, it.status).as_bytes());
        let former = self.cancel.former.as_ref().map(|it| format!("-{:08x}", tag(it)));
        format!("{}-cancel-{sum}{}", self.cancel.epoch, former.unwrap_or_default())
    }

    fn author(&self) -> Author {
        self.cancel.former.clone().unwrap_or_else(|| self.alerts.issuer.author())
    }

    fn entry(&self) -> Entry {
        Entry {
            url: self.alerts.url(self.place, self.name()),
            page_url: self.alerts.page_url(self.place),
            title: format!("{}: earlier messages are replaced", self.place.name),
            summary: Self::NOTE.into(),
            time_ms: self.cancel.time_ms,
        }
    }
}

impl Message<'_> {
    fn identifier(&self, epoch: &Epoch) -> String {
        format!("basin-{}-{epoch}", self.place.reach)
    }

    /// The readings by which another relay may have named the warnings that this ends.
    fn renewals(&self) -> Vec<OutcomeJson> {
        let id = &self.place.reach;
        let book = self.alerts.books().get(id).cloned().unwrap_or_default();
        let Some(reach) = self.alerts.basin.reaches.get(id) else { return Vec::new() };
        book.renewals_ended_by(self.place, &self.alert, |it| first_reading(&reach.archive, it))
    }

    fn entry(&self) -> Entry {
        Entry {
            url: self.alerts.url(self.place, self.alert.reading.epoch),
            page_url: self.page_url(),
            title: self.headline(),
            summary: self.description(),
            time_ms: self.alert.reading.time_ms,
        }
    }

    fn page_url(&self) -> String {
        self.alerts.page_url(self.place)
    }

    fn severity(&self) -> Severity {
        self.alert.stage.as_ref().map_or(Severity::Minor, |stage| stage.severity)
    }

    fn headline(&self) -> String {
        let place = &self.place.name;
        match &self.alert.stage {
            Some(stage) if self.alert.is_rising() => format!("{place}: {}", stage.name),
            Some(stage) => format!("{place}: down to {}", stage.name),
            None => format!("{place}: all clear"),
        }
    }

    fn description(&self) -> String {
        let Alert { reading, level_mm, stage, replaces } = &self.alert;
        let (way, crossed) = if self.alert.is_rising() {
            ("reached", stage.as_ref())
        } else {
            ("fallen below", replaces.as_ref().map(|before| &before.stage))
        };
        let crossing = crossed.map(|stage| {
            format!(
                " It has {way} the {} stage of {} m.",
                stage.name,
                words::metres(&stage.level_mm)
            )
        });
        format!(
            "The river stood at {} m at {}.{}",
            words::metres(level_mm),
            words::date_and_clock(&reading.time_ms),
            crossing.unwrap_or_default()
        )
    }

    /// The fields of the signed text and the signature, from which anybody can check the alert.
    fn parameters(&self) -> Vec<(&'static str, String)> {
        let reading = &self.alert.reading;
        let Verdict::Signed { level_mm, signature } = reading.verdict else { return Vec::new() };
        vec![
            ("reach", reading.reach.to_string()),
            ("epoch", reading.epoch.to_string()),
            ("time_ms", reading.time_ms.to_string()),
            ("level_mm", level_mm.to_string()),
            ("signature", signature.to_text()),
        ]
    }
}
