//! Which requests are answered at once, and how the others take turns.
//!
//! What a dam or a relay waits for costs microseconds and reads no disk, so it is answered where it
//! is read. Every other request moves to the bulk threads. There each route has a queue of its own,
//! so a crowd waits only for itself.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use axum::RequestExt;
use axum::body::{Body, HttpBody};
use axum::extract::{MatchedPath, Query, RawPathParams, Request, State};
use axum::middleware::Next;
use bytes::Bytes;
use futures_util::{StreamExt, stream};

use super::answer::{Answer, Span};
use super::outcomes::require_datums_on;
use super::progress::Progress;
use super::shared::is_shared;
use super::{Api, Origin};

const PROMPT_ROUTES: [&str; 7] = [
    "/v1/reaches/{reach}/latest",
    "/v1/reaches/{reach}/stream",
    "/v1/reaches/{reach}/present",
    "/v1/reaches/{reach}/challenge",
    "/v1/reaches/{reach}/voucher",
    "/v1/reaches/{reach}/key.pem",
    "/v1/stream",
];
/// A client that fills a gap of so few epochs must not queue behind those that copy the history.
const SHORT_SPAN_EPOCHS: u64 = 32;
/// A connection's own memory covers an answer of this length.
const SMALL_ANSWER_BYTES: usize = 8 * 1024;
/// What is set aside for an answer that comes in parts.
const PART_BYTES: usize = 80 * 1024;

pub async fn take_turns(State(api): State<Arc<Api>>, mut request: Request, next: Next) -> Answer {
    let route =
        request.extensions().get::<MatchedPath>().map_or("", MatchedPath::as_str).to_owned();
    let (route, origin) = (route.as_str(), request.extensions().get::<Origin>().copied());
    // As the handlers read it, whatever its spelling.
    let params = request.extract_parts::<RawPathParams>().await.ok();
    let named = params.iter().flatten().find(|(name, _)| *name == "reach");
    let reach =
        named.and_then(|(_, it)| it.parse().ok()).filter(|it| api.archives.contains_key(it));
    reach.iter().try_for_each(|it| require_datums_on(route, &api.archives[it]))?;
    let progress = request.extensions().get::<Progress>();
    let Some((progress, origin)) =
        progress.filter(|_| !PROMPT_ROUTES.contains(&route)).cloned().zip(origin)
    else {
        return Ok(next.run(request).await);
    };
    let span = Query::<Span>::try_from_uri(request.uri()).ok().and_then(|it| it.epochs().ok());
    let is_short = span.is_some_and(|it| it.end() - it.start() < SHORT_SPAN_EPOCHS);
    let is_few_outcomes = is_short && route == "/v1/reaches/{reach}/epochs";
    let queue = api.queues.of((route.into(), is_short), reach);
    progress.move_to_bulk(queue.clone(), !queue.gives_shared_answers.load(Relaxed)).await;
    request.extensions_mut().insert(api.shared.clone());
    let response = next.run(request).await;
    queue.gives_shared_answers.store(is_shared(&response), Relaxed);
    let bytes = response.body().size_hint().exact().map_or(PART_BYTES, |it| it as usize);
    if !is_few_outcomes && bytes > SMALL_ANSWER_BYTES && !is_shared(&response) {
        progress.hold_until_sent(api.memory.share(bytes, origin, route)?);
    }
    Ok(response)
}

/// An answer whose parts, of 64 KB at most, are made only as fast as the client takes them.
pub fn in_parts(parts: impl Iterator<Item: Into<Bytes> + Send> + Send + 'static) -> Body {
    in_fallible_parts(parts.map(Ok::<_, Infallible>))
}

/// The same, but an error breaks the answer off.
pub fn in_fallible_parts<
    T: Into<Bytes> + Send + 'static,
    E: Into<axum::BoxError> + Send + 'static,
>(
    parts: impl Iterator<Item = Result<T, E>> + Send + 'static,
) -> Body {
    // Each part ends the connection's turn.
    let end_turn = || stream::once(tokio::task::yield_now()).filter_map(async |()| None);
    Body::from_stream(stream::iter(parts).flat_map(move |it| stream::iter([it]).chain(end_turn())))
}
