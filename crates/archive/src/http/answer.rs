//! Reading a request's parts, and the forms of an answer. Every refusal is JSON.

use std::sync::Arc;

use axum::Json;
use axum::extract::{FromRequestParts, Query, RawPathParams};
use axum::http::header::CACHE_CONTROL;
use axum::http::request::Parts;
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use basin_reading::{Epoch, ReachId};
use serde::de::DeserializeOwned;

use super::Api;
use crate::wire::ErrorJson;
use crate::{Archive, Keyed};

pub type Answer = Result<Response, Refusal>;

/// How long a cache may keep an answer.
#[derive(Clone, Copy)]
pub enum Cache {
    Never,
    Seconds(u64),
    ForEver,
}

impl Cache {
    pub fn on(self, answer: impl IntoResponse) -> Response {
        let never = HeaderValue::from_static("no-store");
        let value = match self {
            Self::Never => never,
            Self::Seconds(age) => format!("public, max-age={age}").try_into().unwrap_or(never),
            Self::ForEver => HeaderValue::from_static("public, max-age=31536000, immutable"),
        };
        let mut response = answer.into_response();
        response.headers_mut().insert(CACHE_CONTROL, value);
        response
    }
}

pub struct Refusal(StatusCode, String);

impl Refusal {
    pub fn new(status: StatusCode, error: impl Into<String>) -> Self {
        Self(status, error.into())
    }

    pub fn bad_request(error: impl Into<String>) -> Self {
        Self::new(StatusCode::BAD_REQUEST, error)
    }

    pub fn not_found(error: impl Into<String>) -> Self {
        Self::new(StatusCode::NOT_FOUND, error)
    }

    pub fn unavailable(error: impl Into<String>) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, error)
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        Cache::Never.on((self.0, Json(ErrorJson { error: self.1 })))
    }
}

/// The archive of the reach that the path names.
pub struct Reach(pub Archive);

impl FromRequestParts<Arc<Api>> for Reach {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, api: &Arc<Api>) -> Result<Self, Refusal> {
        let params = RawPathParams::from_request_parts(parts, api).await;
        let params = params.map_err(|error| Refusal::bad_request(error.body_text()))?;
        let reach = params.iter().next().and_then(|(_, name)| name.parse::<ReachId>().ok());
        let archive = reach.and_then(|reach| api.archives.get(&reach)).cloned();
        archive.map(Self).ok_or_else(|| Refusal::not_found("no such reach is served here"))
    }
}

/// The query string.
pub struct Params<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for Params<T> {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Refusal> {
        let query = Query::try_from_uri(&parts.uri);
        query.map(|query| Self(query.0)).map_err(|error| Refusal::bad_request(error.body_text()))
    }
}

pub fn parse_epoch(what: &str, text: &str) -> Result<Epoch, Refusal> {
    let epoch = text.parse().ok().filter(|_| !text.starts_with('+'));
    epoch.ok_or_else(|| Refusal::bad_request(format!("{what} must be a whole number below 2^64")))
}

pub fn keyed(archive: &Archive) -> Result<Arc<Keyed>, Refusal> {
    archive.keyed().ok_or_else(|| Refusal::unavailable("this server has no key for the reach yet"))
}
