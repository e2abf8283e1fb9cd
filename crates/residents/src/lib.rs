//! The residents' page, and flood alerts in CAP 1.2 and Atom.
//!
//! Both only read the relay's archives, and every answer is the same for everybody, so that
//! ordinary caches can carry the crowd. The page's own files are in `web/`.
#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod alerts;
mod config;
mod course;
mod datum;
mod evidence;
mod notices;
mod page;
mod words;

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Acquire;

use askama::Template;
use axum::Router;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use basin_api::client::Client;
use basin_archive::Archive;
use basin_reading::ReachId;
use basin_server::Refusal;
use futures_util::future::join_all;
use tokio::sync::watch;

pub use crate::alerts::{AlertMemory, Borrower, Wording};
use crate::alerts::{Borrowed, Feed, Given, Task, Telling};
pub use crate::config::{AlertStatus, Config, Issuer, Place, ResponseType, Severity, Stage};
pub use crate::datum::{DatumStages, Levels, StagesByDatum};
pub use crate::notices::Notify;
use crate::notices::notice::Subject;
use crate::notices::{Notifier, POST_TIMEOUT};

#[derive(Debug, thiserror::Error)]
pub enum ResidentsError {
    #[error("{}: {error}", path.display())]
    File { path: PathBuf, error: io::Error },
    #[error("{}: {problem}", path.display())]
    Invalid { path: PathBuf, problem: String },
}

pub struct Residents {
    basin: Arc<Basin>,
    tasks: Vec<Task>,
    notifiers: Vec<Notifier>,
}

impl Residents {
    /// `http` is the relay's own `host:port`. Alerts are remembered in `dir`.
    pub fn open(
        config_path: &Path,
        http: &str,
        dir: &Path,
        archives: impl IntoIterator<Item = Archive>,
    ) -> Result<Self, ResidentsError> {
        let archives = Vec::from_iter(archives);
        let config =
            Config::load(config_path, &Vec::from_iter(archives.iter().map(Archive::reach)))?;
        Ok(Self::new(config, http, &AlertMemory::new(dir), archives))
    }

    /// Likewise, with a configuration that has been checked.
    pub fn new(config: Config, http: &str, memory: &AlertMemory, archives: Vec<Archive>) -> Self {
        let alerts_revision = Arc::<AtomicU64>::default();
        let reach = |archive: Archive| {
            let [place, _] = config.place(archive.reach()).public_and_duty();
            let given = watch::Sender::default();
            let (status, alerts_revision) =
                (config.alerts.as_ref().map(|it| it.status), alerts_revision.clone());
            (place.reach, Reach { place, archive, given, status, alerts_revision })
        };
        let reaches: BTreeMap<_, _> = archives.into_iter().map(reach).collect();
        let mut downstream = Vec::from_iter(reaches.values().map(|it| &it.place));
        let listed_at = |id: &ReachId| config.reaches.iter().position(|it| it.reach == *id);
        downstream.sort_by_cached_key(|it| listed_at(&it.reach).unwrap_or(usize::MAX));
        let areas = page::divide(downstream);
        let unopened =
            config.reaches.iter().filter(|it| !reaches.contains_key(&it.reach)).cloned().collect();
        let client = Client::for_other_systems(POST_TIMEOUT);
        let feed = config.alerts.clone().map(|issuer| Feed::new(issuer, http));
        let (mut tasks, mut notifiers) = (Vec::new(), Vec::new());
        for reach in reaches.values() {
            reach.archive.set_process_warnings("posting", Vec::new());
            let telling = config.alerts.as_ref().map(|issuer| {
                let [_, place] = config.place(reach.place.reach).public_and_duty();
                let (outbox, subject) =
                    (memory.outbox(reach), Subject { place, status: issuer.status });
                Telling { outbox, subject, makes_notices: config.notify.is_some() }
            });
            let telling =
                telling.filter(|it| it.makes_notices || it.outbox.borrow().ledger.has_editions());
            if let Some((telling, notify)) = telling.as_ref().zip(config.notify.clone()) {
                let (outbox, subject) = (telling.outbox.clone(), telling.subject.clone());
                let (reach, client) = (reach.clone(), client.clone());
                notifiers.push(Notifier { reach, subject, notify, client, outbox });
            }
            tasks.push(Task::open(reach.clone(), &config.title, feed.as_ref(), memory, telling));
        }
        let (title, borrowed) = (config.title, Borrowed::default());
        let basin = Basin { title, feed, reaches, unopened, borrowed, areas, alerts_revision };
        Self { tasks, notifiers, basin: basin.into() }
    }

    pub fn borrower(&self) -> Borrower {
        Borrower(self.basin.clone())
    }

    pub fn routes(&self) -> Router {
        let alerts = self.basin.feed.clone().map(|feed| alerts::routes(self.basin.clone(), feed));
        page::routes(self.basin.clone()).merge(alerts.unwrap_or_default())
    }

    /// Answers for a path that no route has. A browser gets a page with a way back.
    pub fn fallback(&self) -> Router {
        Router::new().fallback(page::no_such_path).with_state(self.basin.clone())
    }

    /// Follows each reach's stage and issues its alerts and notices, until dropped.
    pub async fn watch(self) {
        tokio::join!(
            join_all(self.tasks.into_iter().map(Task::run)),
            join_all(self.notifiers.into_iter().map(Notifier::run))
        );
    }
}

struct Basin {
    title: String,
    feed: Option<Feed>,
    reaches: BTreeMap<ReachId, Reach>,
    /// Those that the settings name, and that the relay could not open.
    unopened: Vec<Place>,
    borrowed: Borrowed,
    /// The reaches of each overview, from source to mouth.
    areas: Vec<Vec<ReachId>>,
    alerts_revision: Arc<AtomicU64>,
}

impl Basin {
    fn is_large(&self) -> bool {
        self.areas.len() > 1
    }

    fn alerts_revision(&self) -> u64 {
        self.alerts_revision.load(Acquire)
    }

    fn place(&self, reach: &ReachId) -> &Place {
        &self.reaches[reach].place
    }

    /// The reaches with stages, of which another relay may have alerts that this one lacks.
    fn lacking(&self) -> impl Iterator<Item = &Place> {
        let behind = self.reaches.values().filter(|it| it.archive.is_behind()).map(|it| &it.place);
        self.unopened.iter().chain(behind).filter(|it| self.feed.is_some() && !it.stages.is_empty())
    }

    /// The status of its warnings, if they are not real.
    fn rehearsal(&self) -> Option<AlertStatus> {
        self.feed.as_ref().map(|it| it.issuer.status).filter(|it| *it != AlertStatus::Actual)
    }

    fn reach(&self, name: &str) -> Result<&Reach, Refusal> {
        let reach = name.parse().ok().and_then(|reach| self.reaches.get(&reach));
        reach.ok_or_else(Refusal::no_reach)
    }
}

#[derive(Clone)]
struct Reach {
    place: Place,
    archive: Archive,
    given: watch::Sender<Given>,
    /// Of the feed's new messages. `None` if the relay has no feed.
    status: Option<AlertStatus>,
    /// Counts the changes to the alerts of all reaches.
    alerts_revision: Arc<AtomicU64>,
}

/// A reading may be two periods old before the next is late. A browser's polling adds another,
/// and a cache and a slow link a little more.
fn stale_after_ms(archive: &Archive) -> u64 {
    const DELIVERY_MS: u64 = 5000;
    archive.schedule().period_ms.saturating_mul(3).saturating_add(DELIVERY_MS)
}

fn render(content_type: &'static str, template: &impl Template) -> Result<Response, Refusal> {
    let text = template
        .render()
        .map_err(|error| Refusal::new(StatusCode::INTERNAL_SERVER_ERROR, error.to_string()))?;
    Ok(([(CONTENT_TYPE, content_type)], text).into_response())
}
