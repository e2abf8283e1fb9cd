//! Reading a request's parts, and the forms of an answer. Every refusal is JSON.

use std::ops::RangeInclusive;
use std::sync::Arc;

use axum::Json;
use axum::extract::{FromRequestParts, Path, Query, RawPathParams};
use axum::http::header::CACHE_CONTROL;
use axum::http::request::Parts;
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use basin_api::wire::ErrorJson;
use basin_archive::dates::When;
use basin_archive::{Archive, Keyed, now_ms};
use basin_reading::warning::Code;
use basin_reading::{Epoch, ReachId};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::Api;

pub type Answer = Result<Response, Refusal>;

const FOR_EVER: &str = "public, max-age=31536000, immutable";

/// How long a cache may keep an answer.
#[derive(Clone, Copy)]
pub enum Cache {
    Never,
    Seconds(u64),
    /// For a second. A crowd asks for it again and again.
    Polled,
    /// Until there should be news. Both are Unix times, by the witnesses' clocks.
    Until {
        due_ms: u64,
        present_ms: u64,
    },
    ForEver,
}

impl Cache {
    pub fn on(self, answer: impl IntoResponse) -> Response {
        let mut response = answer.into_response();
        let mut last_second = None;
        let value = match self {
            Self::Never => HeaderValue::from_static("no-store"),
            Self::Seconds(age) => header(format!("public, max-age={age}, s-maxage={age}")),
            Self::Polled => polled(1),
            Self::Until { due_ms, present_ms } => {
                // nginx keeps an answer to the end of the second that this names, by its own clock. So
                // it names none if clocks disagree, nor one that is well after the news was due.
                if now_ms().abs_diff(present_ms) < 1000 && present_ms < due_ms.saturating_add(1000)
                {
                    last_second = Some((due_ms / 1000).saturating_sub(1).max(present_ms / 1000));
                }
                polled(due_ms.saturating_sub(present_ms) / 1000)
            }
            Self::ForEver => HeaderValue::from_static(FOR_EVER),
        };
        response.headers_mut().insert(CACHE_CONTROL, value);
        // nginx reads no `Cache-Control` that comes after this.
        if let Some(second) = last_second {
            response.headers_mut().insert("x-accel-expires", header(format!("@{second}")));
        }
        response
    }

    pub(super) fn is_for_ever(response: &Response) -> bool {
        response.headers().get(CACHE_CONTROL).is_some_and(|it| it == FOR_EVER)
    }
}

/// Shared caches always get a second. Otherwise every client would reach the server just when a
/// reading is due, and for as long as a reach stays silent.
///
/// For one more second a cache may give the old answer while it is fetching the next. Otherwise all
/// the clients that come during the fetch would reach the server.
fn polled(seconds: u64) -> HeaderValue {
    let shared = seconds.max(1);
    header(format!("public, max-age={seconds}, s-maxage={shared}, stale-while-revalidate=1"))
}

fn header(text: String) -> HeaderValue {
    text.try_into().expect("words and numbers are a valid header")
}

pub struct Refusal(StatusCode, ErrorJson);

impl Refusal {
    pub fn new(status: StatusCode, error: impl Into<String>) -> Self {
        Self(status, ErrorJson { error: error.into(), code: Code::Other })
    }

    pub fn bad_request(error: impl Into<String>) -> Self {
        Self::new(StatusCode::BAD_REQUEST, error)
    }

    pub fn not_found(error: impl Into<String>) -> Self {
        Self::new(StatusCode::NOT_FOUND, error)
    }

    pub fn no_reach() -> Self {
        Self::not_found("no such reach is served here").coded(Code::NoReach)
    }

    pub fn unavailable(error: impl Into<String>) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, error)
    }

    /// For a refusal that a program must tell from others of its status.
    #[must_use]
    pub fn coded(mut self, code: Code) -> Self {
        self.1.code = code;
        self
    }

    pub(crate) fn body(self) -> serde_json::Value {
        serde_json::json!(self.1)
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        Cache::Never.on((self.0, Json(self.body())))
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
        archive.map(Self).ok_or_else(Refusal::no_reach)
    }
}

/// The variable parts of the path.
pub struct Segments<T>(pub T);

impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for Segments<T> {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Refusal> {
        let path = Path::from_request_parts(parts, state).await;
        path.map(|path| Self(path.0)).map_err(|error| Refusal::bad_request(error.body_text()))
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

#[derive(Deserialize)]
pub struct Span {
    from: Option<String>,
    to: Option<String>,
}

impl Span {
    fn ends(&self) -> Result<(&str, &str), Refusal> {
        let ends = self.from.as_deref().zip(self.to.as_deref());
        ends.ok_or_else(|| Refusal::bad_request("both from and to are needed"))
    }

    pub fn times(&self) -> Result<When, Refusal> {
        let (from, to) = self.ends()?;
        let span = parse_time("from", from)?.until(parse_time("to", to)?);
        span.map_err(|error| Refusal::bad_request(error.to_string()))
    }

    pub fn begins_with_a_time(&self) -> bool {
        self.from.as_ref().is_some_and(|it| it.parse::<When>().is_ok())
    }

    pub fn epochs(&self) -> Result<RangeInclusive<Epoch>, Refusal> {
        let (from, to) = self.ends()?;
        let epochs = parse_number("from", from)?..=parse_number("to", to)?;
        if epochs.is_empty() {
            return Err(Refusal::bad_request("from is after to"));
        }
        Ok(epochs)
    }
}

pub fn parse_number(what: &str, text: &str) -> Result<u64, Refusal> {
    let number = text.parse().ok().filter(|_| !text.starts_with('+'));
    number.ok_or_else(|| Refusal::bad_request(format!("{what} must be a whole number below 2^64")))
}

pub fn parse_step(what: &str, text: Option<&str>) -> Result<Option<u64>, Refusal> {
    match text.map(|it| parse_number(what, it)).transpose()? {
        Some(0) => Err(Refusal::bad_request(format!("{what} must be at least 1"))),
        step => Ok(step),
    }
}

pub fn parse_time(what: &str, text: &str) -> Result<When, Refusal> {
    text.parse().map_err(|error| Refusal::bad_request(format!("{what} {error}")))
}

pub fn keyed(archive: &Archive) -> Result<Keyed, Refusal> {
    archive.keyed().ok_or_else(|| Refusal::unavailable("this server has no key for the reach yet"))
}
