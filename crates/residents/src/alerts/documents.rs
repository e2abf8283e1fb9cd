//! The Atom feed, and the CAP 1.2 message behind each of its entries.

use std::cmp::Reverse;
use std::sync::Arc;

use askama::Template;
use axum::Router;
use axum::extract::{Path, State};
use axum::response::Response;
use axum::routing::get;
use basin_archive::wire::Verdict;
use basin_archive::wire::text::Text;
use basin_archive::{Cache, Refusal, now_ms};
use basin_reading::Epoch;

use super::Alerts;
use super::log::Alert;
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
    messages: Vec<Message<'a>>,
}

#[derive(Template)]
#[template(path = "cap.xml")]
struct Message<'a> {
    alerts: &'a Alerts,
    place: &'a Place,
    alert: Alert,
}

async fn feed(State(alerts): State<Arc<Alerts>>) -> Result<Response, Refusal> {
    let places = alerts.basin.reaches.values().map(|reach| &reach.place);
    let mut messages: Vec<_> = places.flat_map(|place| messages(&alerts, place)).collect();
    messages.sort_by_key(|message| Reverse(message.alert.reading.time_ms));
    let updated_ms = messages.first().map_or_else(now_ms, |newest| newest.alert.reading.time_ms);
    let feed = Feed { alerts: &alerts, updated_ms, messages };
    Ok(Cache::Seconds(1).on(render("application/atom+xml", &feed)?))
}

async fn message(
    State(alerts): State<Arc<Alerts>>,
    Path((reach, epoch)): Path<(String, String)>,
) -> Result<Response, Refusal> {
    let message = messages(&alerts, &alerts.basin.reach(&reach)?.place)
        .into_iter()
        .find(|message| epoch.parse() == Ok(message.alert.reading.epoch))
        .ok_or_else(|| Refusal::not_found("no such alert is kept here"))?;
    Ok(Cache::ForEver.on(render("application/cap+xml", &message)?))
}

fn messages<'a>(alerts: &'a Alerts, place: &'a Place) -> Vec<Message<'a>> {
    let log = alerts.logs().get(&place.reach).cloned().unwrap_or_default();
    log.alerts().map(|alert| Message { alerts, place, alert: alert.clone() }).collect()
}

impl Message<'_> {
    fn identifier(&self, epoch: &Epoch) -> String {
        format!("basin-{}-{epoch}", self.place.reach)
    }

    fn url(&self) -> String {
        format!("{}/alerts/{}/{}", self.alerts.base_url, self.place.reach, self.alert.reading.epoch)
    }

    fn page_url(&self) -> String {
        format!("{}/reaches/{}", self.alerts.base_url, self.place.reach)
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
