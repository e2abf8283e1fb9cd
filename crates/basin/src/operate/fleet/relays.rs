//! Whether each reach's residents have a source. No witness knows that, so the relays are asked.
//!
//! Each relay gets two requests, however many reaches it serves, and all are asked at once. So relays
//! that hang add [`PATIENCE`] at most. Only one that says that it cannot warn is asked again.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use basin_api::client::Client;
use basin_reading::ReachId;
use basin_reading::warning::Code;
use futures_util::future::join_all;
use serde::Deserialize;

use super::view::ReachView;
use crate::shared::relays::{PATIENCE, Relay};
use crate::shared::show;

const WAKING: Duration = Duration::from_millis(500);

impl Relay {
    /// A relay that wakes from a long pause answers the questions that have waited before it judges the
    /// readings, and so says for a moment that its alerts have stopped. Its second answer counts.
    async fn ask(&self, client: &Client) -> Option<Answer> {
        let answer = self.ask_once(client).await?;
        if answer.health.code != Code::CannotWarn {
            return Some(answer);
        }
        tokio::time::sleep(WAKING).await;
        self.ask_once(client).await.or(Some(answer))
    }

    async fn ask_once(&self, client: &Client) -> Option<Answer> {
        let (health, listed) = tokio::join!(
            client.get(&self.address, "/healthz"),
            client.get_json::<Vec<Listed>>(&self.address, "/v1/reaches")
        );
        Some(Answer::new(health.ok()?.json().ok()?, listed.ok()?))
    }
}

/// The body of `/healthz`, whatever its status.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Health {
    error: Option<String>,
    code: Code,
    warnings: Vec<String>,
    warning_codes: Vec<Code>,
    failing: Option<BTreeSet<String>>,
    without_stages: BTreeSet<String>,
    peers_without_stages: BTreeMap<String, BTreeSet<String>>,
}

#[derive(Deserialize)]
struct Listed {
    reach: String,
    #[serde(default)]
    unavailable: bool,
}

struct Answer {
    health: Health,
    /// The reaches on which it is up to date.
    sound: BTreeSet<String>,
    /// The reaches whose floods it is set up to warn of.
    staged: BTreeSet<String>,
}

impl Answer {
    fn new(health: Health, listed: Vec<Listed>) -> Self {
        // A relay that is unhealthy and names no reaches is relied on for none.
        let fails = |reach: &String| {
            health.failing.as_ref().map_or(health.error.is_some(), |it| it.contains(reach))
        };
        let open = listed.into_iter().filter(|it| !it.unavailable).map(|it| it.reach);
        let open = BTreeSet::from_iter(open);
        let staged = &open - &health.without_stages;
        Self { sound: open.into_iter().filter(|it| !fails(it)).collect(), staged, health }
    }
}

/// Each relay, with its answer if it gave one.
#[derive(Default)]
pub struct Relays(Vec<(Relay, Option<Answer>)>);

impl Relays {
    /// It begins at once, on a task of its own, so that checking the witnesses' signatures uses up
    /// none of the relays' time.
    pub fn ask(dir: &Path, only: Option<ReachId>) -> impl Future<Output = Result<Self>> + use<> {
        let relays = Relay::all(dir);
        let task = tokio::spawn(async move {
            let (mut relays, client) = (relays?, Client::new(PATIENCE));
            relays.retain(|it| only.is_none_or(|reach| it.may_serve(reach)));
            let answers = join_all(relays.iter().map(|it| it.ask(&client))).await;
            Ok(Self(relays.into_iter().zip(answers).collect()))
        });
        async { task.await? }
    }

    /// Adds to each reach that has relays how many of them serve it.
    pub fn count_for(&self, views: &mut [ReachView]) {
        for view in views.iter_mut() {
            let Ok(reach) = view.reach.parse() else { continue };
            let own = Vec::from_iter(self.0.iter().filter(|(it, _)| it.may_serve(reach)));
            let answers = Vec::from_iter(own.iter().filter_map(|(_, it)| it.as_ref()));
            let has_stages = |it: &&Answer| it.staged.contains(&view.reach);
            // A reach may have no stages by design. Of a silent relay, only its peers can show that.
            let had_none = |relay: &Relay| {
                let mut said = answers
                    .iter()
                    .filter_map(|it| it.health.peers_without_stages.get(&relay.address));
                said.any(|it| it.contains(&view.reach))
            };
            let is_unknown = own.iter().any(|(relay, answer)| answer.is_none() && !had_none(relay));
            let needs_stages = is_unknown || answers.iter().any(has_stages);
            let sound = answers.iter().filter(|it| it.sound.contains(&view.reach));
            let up = sound.filter(|it| !needs_stages || has_stages(it)).count();
            view.relays_up = (!own.is_empty()).then_some(up);
            // A relay that runs is not to blame while the reach gives it nothing to serve.
            if view.relays_up == Some(0) && (view.signing || answers.is_empty()) {
                let why = match answers.is_empty() {
                    true => "no relay answers",
                    false => "no relay that answers can serve the reach and warn of a flood",
                };
                let place = usize::from(!view.signing).min(view.notes.len());
                view.notes.insert(place, format!("residents have no source: {why}"));
            }
        }
        views.sort_by_key(ReachView::rank);
    }

    /// A sentence for each relay that is silent, unhealthy, or has trouble with its flood alerts.
    pub fn faults(&self) -> Vec<String> {
        let of_relay = |(Relay { address, .. }, answer): &(Relay, Option<Answer>)| {
            let Some(Answer { health, .. }) = answer else {
                return vec![format!(
                    "the relay at {address} does not answer, and so may give no alerts"
                )];
            };
            let warnings = health.warnings.iter().zip(&health.warning_codes);
            let of_alerts =
                warnings.filter(|(_, it)| matches!(it, Code::CannotWarn | Code::AlertsAtRisk));
            let said = of_alerts.map(|(words, _)| words).chain(&health.error);
            said.map(|it| format!("the relay at {address} says \"{}\"", show::hearsay(it)))
                .collect()
        };
        self.0.iter().flat_map(of_relay).collect()
    }

    /// Those that are unhealthy for want of flood alerts. A cache may still send residents to them.
    pub fn unable_to_warn(&self) -> impl Iterator<Item = String> {
        let cannot_warn = |it: &Answer| it.health.code == Code::CannotWarn;
        let unable = self.0.iter().filter(move |(_, it)| it.as_ref().is_some_and(cannot_warn));
        unable.map(|(it, _)| format!("the relay at {}", it.address))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering};

    use axum::routing::get;
    use axum::{Json, Router};
    use serde_json::json;

    use super::*;

    /// Whether the check fails for a relay whose first few answers say that it cannot warn.
    async fn fails_after(refusals: usize) -> bool {
        let asked = Arc::new(AtomicUsize::new(0));
        let health = async move || match asked.fetch_add(1, Ordering::Relaxed) < refusals {
            true => Json(json!({"error": "its flood alerts have stopped", "code": "cannot_warn"})),
            false => Json(json!({"status": "ok"})),
        };
        let router = Router::new().route("/healthz", get(health));
        let router = router.route("/v1/reaches", get(async || Json(json!([]))));
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        tokio::spawn(async { axum::serve(listener, router).await });
        let relay = Relay { name: "relay1".into(), address, reaches: None };
        let answer = relay.ask(&Client::new(10 * PATIENCE)).await;
        Relays(vec![(relay, answer)]).unable_to_warn().next().is_some()
    }

    #[tokio::test]
    async fn a_relay_that_wakes_from_a_pause_fails_no_check_but_one_that_cannot_warn_does() {
        assert!(!fails_after(1).await);
        assert!(fails_after(usize::MAX).await);
    }
}
