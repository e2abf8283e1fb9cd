//! The residents' page, and flood alerts in CAP 1.2 and Atom.
//!
//! Both only read the relay's archives, and every answer is the same for everybody, so that
//! ordinary caches can carry the crowd. The page's own files are in `web/`.

mod alerts;
mod config;
mod page;
mod words;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use askama::Template;
use axum::Router;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use basin_archive::{Archive, Refusal};
use basin_reading::ReachId;

use crate::alerts::Alerts;
pub use crate::config::{AlertStatus, Config, Issuer, Place, Severity, Stage};

#[derive(Debug, thiserror::Error)]
pub enum ResidentsError {
    #[error("{}: {error}", path.display())]
    File { path: PathBuf, error: io::Error },
    #[error("{}: {problem}", path.display())]
    Invalid { path: PathBuf, problem: String },
}

pub struct Residents {
    basin: Arc<Basin>,
    alerts: Option<Arc<Alerts>>,
}

impl Residents {
    /// `http` is the relay's own `host:port`. Alerts are remembered in `dir`, which must outlast the
    /// archives: nobody else may know the name of a warning that this relay has given.
    pub fn open(
        config_path: &Path,
        http: &str,
        dir: &Path,
        archives: impl IntoIterator<Item = Archive>,
    ) -> Result<Self, ResidentsError> {
        let path = || config_path.to_owned();
        let text = fs::read_to_string(config_path)
            .map_err(|error| ResidentsError::File { path: path(), error })?;
        let config = Config::parse(&text)
            .map_err(|problem| ResidentsError::Invalid { path: path(), problem })?;

        let reach = |archive: Archive| {
            (archive.reach(), Reach { place: config.place(archive.reach()), archive })
        };
        let reaches = archives.into_iter().map(reach).collect();
        let basin =
            Arc::new(Basin { title: config.title, has_alerts: config.alerts.is_some(), reaches });
        let open = |issuer| Arc::new(Alerts::open(basin.clone(), issuer, http, dir));
        Ok(Self { alerts: config.alerts.map(open), basin })
    }

    pub fn routes(&self) -> Router {
        let alerts = self.alerts.clone().map(alerts::routes).unwrap_or_default();
        page::routes(self.basin.clone()).merge(alerts)
    }

    /// Issues alerts as readings arrive, until dropped.
    pub async fn watch(self) {
        if let Some(alerts) = self.alerts {
            alerts.watch().await;
        }
    }
}

struct Basin {
    title: String,
    has_alerts: bool,
    reaches: BTreeMap<ReachId, Reach>,
}

impl Basin {
    fn reach(&self, name: &str) -> Result<&Reach, Refusal> {
        let reach = name.parse().ok().and_then(|reach| self.reaches.get(&reach));
        reach.ok_or_else(|| Refusal::not_found("no such reach is served here"))
    }
}

#[derive(Clone)]
struct Reach {
    place: Place,
    archive: Archive,
}

impl Reach {
    /// A reading may be two periods old before the next is late. A browser's polling adds another,
    /// and a cache and a slow link a little more.
    fn stale_after_ms(&self) -> u64 {
        const DELIVERY_MS: u64 = 5000;
        self.archive.schedule().period_ms.saturating_mul(3).saturating_add(DELIVERY_MS)
    }

    fn is_stale(&self, time_ms: u64, now_ms: u64) -> bool {
        now_ms.saturating_sub(time_ms) > self.stale_after_ms()
    }
}

fn render(content_type: &'static str, template: &impl Template) -> Result<Response, Refusal> {
    let text = template
        .render()
        .map_err(|error| Refusal::new(StatusCode::INTERNAL_SERVER_ERROR, error.to_string()))?;
    Ok(([(CONTENT_TYPE, content_type)], text).into_response())
}
