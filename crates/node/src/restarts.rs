//! Who has lately been told by `basin may-restart` that it may, so that two who ask at once hear of each other.
//!
//! Anybody can make such a claim, and all that it can bring about is a wait for one's turn. Only members'
//! names are kept, so no flood pushes a true claim out.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::Instant;

use axum::extract::RawQuery;
use axum::routing::post;
use axum::{Json, Router};
use basin_archive::Archive;
use basin_reading::Epoch;
use basin_server::Cache;

use crate::lock;

/// `POST` with `?names=w1,r01-s07` claims those, and gives the age in milliseconds of each earlier claim.
pub const RESTARTS_PATH: &str = "/v1/restarts";

pub(crate) fn routes(archives: Vec<Archive>) -> Router {
    /// A question takes three at most.
    const KEPT_PERIODS: u128 = 12;
    let longest_ms = archives.iter().map(|it| it.schedule().period_ms).max().unwrap_or(0);
    let shared = Arc::new((archives, Mutex::new(BTreeMap::<String, Instant>::new())));
    let claim = async move |RawQuery(query): RawQuery| {
        let ((archives, claims), query) = (&*shared, query.unwrap_or_default());
        let names =
            BTreeSet::from_iter(query.strip_prefix("names=").unwrap_or_default().split(','));
        let mut claims = lock(claims);
        claims.retain(|_, at| at.elapsed().as_millis() < KEPT_PERIODS * u128::from(longest_ms));
        let ages_ms = BTreeMap::from_iter(
            claims.iter().map(|(it, at)| (it.clone(), at.elapsed().as_millis())),
        );
        for roster in archives.iter().filter_map(|it| it.roster_at(Epoch::MAX)) {
            let named = roster.members().filter(|it| names.contains(&it.name.as_str()));
            claims.extend(named.map(|it| (it.name.clone(), Instant::now())));
        }
        Cache::Never.on(Json(ages_ms))
    };
    Router::new().route(RESTARTS_PATH, post(claim))
}
