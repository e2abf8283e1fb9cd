//! Sending a cache on to another relay, while this one is behind.
//!
//! A cache that has another to ask sends `Basin-Only-If-Current`. nginx goes on to that one after a
//! 403, and holds nothing against this one, as it would after a 503. Only the reach that the path
//! names counts, if it names one. A stream ends when its demand is no longer met, so that the cache
//! chooses again. These values ask for less:
//!
//! - `mostly`: it takes more than half of the reaches that have a key to be behind, or more than at
//!   the relay that refused last.
//! - `or-final`: an answer that can never change is given all the same, if it is at hand.
//! - `later`: a stream is given all the same, for a while.
//!
//! A relay that was paused or cut off is behind before it knows that. So at the cache's first try it also refuses
//! `latest` and a stream while it lacks an epoch that the cache may have given already.
//!
//! If every relay is behind, they may have lost each other too, and the cache must not go back to older
//! readings. So a refusal says in `Basin-Holds` how new this relay's are. The cache's last try repeats
//! the last such header as `Basin-As-New-As`, and a relay that holds less refuses that too.
//!
//! A reach that the relay should serve, and could not open, counts as one that is behind. No server
//! says 404 of such a reach, since it cannot tell what there is.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::header::{CACHE_CONTROL, CONTENT_TYPE, VIA};
use axum::http::{HeaderMap, HeaderValue, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use basin_archive::Archive;
use basin_reading::{Epoch, ReachId};
use futures_util::StreamExt;
use tokio::time::sleep;

use super::answer::{Cache, Refusal};
use super::{Api, stream};

pub const ONLY_IF_CURRENT: &str = "basin-only-if-current";
/// The demand of a cache that has further tries.
pub const FIRST_TRY: &str = "yes";
const HOLDS: &str = "basin-holds";
const AS_NEW_AS: &str = "basin-as-new-as";
const SHIPPED_CACHE: &str = "1.1 basin-cache";

/// A relay that is behind waits no longer for a final answer, or the cache's tries would add up.
const FINAL_WAIT: Duration = Duration::from_millis(200);
const RECHECK: Duration = Duration::from_secs(2);
/// While no relay is current, each stream is opened again so often.
const RECHECK_LATER: Duration = Duration::from_secs(15);

/// Whether a request with these headers says that it comes from the shipped cache.
pub fn is_from_the_cache(request: &HeaderMap) -> bool {
    request.get(VIA).is_some_and(|it| it == SHIPPED_CACHE)
}

pub async fn defer_if_behind(
    State(api): State<Arc<Api>>,
    request: Request,
    next: Next,
) -> Response {
    let is_a_caches_alert =
        request.uri().path().starts_with("/alerts/") && is_from_the_cache(request.headers());
    let unopened = unopened_in(&api, request.uri().path()).filter(|_| !is_a_caches_alert);
    let mut response = answer_or_defer(api, request, next).await;
    if let (Some(reach), StatusCode::NOT_FOUND) = (unopened, response.status()) {
        let why = format!("this server cannot open {reach} yet: ask another");
        return Refusal::unavailable(why).into_response();
    }
    // nginx would apply this header to the next relay's answer too, and so store nothing.
    if response.status() == StatusCode::FORBIDDEN
        || (response.status() == StatusCode::NOT_FOUND && is_a_caches_alert)
    {
        response.headers_mut().remove(CACHE_CONTROL);
    }
    response
}

async fn answer_or_defer(api: Arc<Api>, request: Request, next: Next) -> Response {
    let may_be_its_own = |it: &ReachId| api.archives.contains_key(it) || !unopened(&api).is_empty();
    let named =
        request.uri().path().split('/').find_map(|it| it.parse().ok().filter(may_be_its_own));
    // A reach stands for its whole area there.
    let named = named.filter(|_| !request.uri().path().starts_with("/areas/"));
    let refusal = || {
        let refusal = Refusal::new(StatusCode::FORBIDDEN, "this server is behind: ask another");
        ([(HOLDS, holds(&api, named).to_string())], refusal)
    };
    let rival = request.headers().get(AS_NEW_AS).and_then(|it| Holds::parse(it.to_str().ok()?));
    let demand = request.headers().get(ONLY_IF_CURRENT).cloned();
    let loses_to = |rival: Holds| match &demand {
        Some(demand) if demand == "mostly" => holds(&api, named).current < rival.current,
        _ => holds(&api, named).is_older_than(rival),
    };
    if rival.is_some_and(loses_to) {
        return refusal().into_response();
    }
    let Some(demand) = demand else {
        return next.run(request).await;
    };
    if demand != "or-final" && demand != "later" && is_behind(&api, named, &demand) {
        return refusal().into_response();
    }
    let gives_up = async {
        sleep(FINAL_WAIT).await;
        demand == "or-final" && is_behind(&api, named, &demand)
    };
    let response = tokio::select! {
        biased;
        response = next.run(request) => response,
        true = gives_up => return refusal().into_response(),
    };
    if demand == "or-final" && !Cache::is_for_ever(&response) && is_behind(&api, named, &demand) {
        return refusal().into_response();
    }
    if response.extensions().get::<HasGaps>().is_some() {
        return refusal().into_response();
    }
    if response.headers().get(CONTENT_TYPE).is_none_or(|it| it != stream::EVENT_STREAM) {
        return response;
    }
    let falls_behind = async move {
        loop {
            sleep(if demand == "later" { RECHECK_LATER } else { RECHECK }).await;
            if is_behind(&api, named, &demand) {
                return;
            }
        }
    };
    response.map(|body| Body::from_stream(body.into_data_stream().take_until(falls_behind)))
}

/// Marks an answer with `unknown` in it, of epochs that another relay may well hold.
#[derive(Clone, Copy)]
struct HasGaps;

pub fn with_gaps_if(has_gaps: bool, mut response: Response) -> Response {
    if has_gaps {
        response.extensions_mut().insert(HasGaps);
    }
    response
}

/// Whether this is a cache's first try, and the relay lacks an outcome after its newest reading and before `end`.
pub fn may_trail(request: &HeaderMap, archive: &Archive, end: Epoch) -> bool {
    request.get(ONLY_IF_CURRENT).is_some_and(|it| it == FIRST_TRY)
        && archive.keyed().is_some()
        && !archive.holds_all_between_latest_and(end)
}

/// The reaches that a relay should serve, and cannot.
pub fn unopened(api: &Api) -> Vec<Option<ReachId>> {
    let any = api.archives.values().next().filter(|_| api.is_relay());
    let mut unopened = any.map_or_else(Vec::new, Archive::unopened_reaches);
    unopened.retain(|it| it.is_none_or(|it| !api.archives.contains_key(&it)));
    unopened
}

/// The reach that the path names, if it may be one that this server should serve, and cannot.
fn unopened_in(api: &Api, path: &str) -> Option<ReachId> {
    let reach = path.split('/').find_map(|it| it.parse().ok())?;
    let any = api.archives.values().next().filter(|_| !api.archives.contains_key(&reach))?;
    any.unopened_reaches().iter().any(|it| it.is_none_or(|it| it == reach)).then_some(reach)
}

/// How many of the reaches that are asked about have no archive.
fn lacking(api: &Api, named: Option<ReachId>) -> usize {
    named.map_or_else(|| unopened(api).len(), |it| usize::from(!api.archives.contains_key(&it)))
}

fn asked(api: &Api, named: Option<ReachId>) -> impl Iterator<Item = &Archive> {
    let reaches = named.map_or_else(|| api.archives.range(..), |it| api.archives.range(it..=it));
    reaches.map(|(_, archive)| archive)
}

/// How new a relay's readings are. It needs no clock, and the sum grows with news of any reach.
#[derive(Clone, Copy)]
struct Holds {
    reaches: u128,
    sum_ms: u128,
    newest_ms: u128,
    /// The reaches of which it gives `latest`.
    caught_up: u128,
    /// Those of them on which it is not behind.
    current: u128,
}

impl Holds {
    fn parse(text: &str) -> Option<Self> {
        let mut numbers = text.split(' ').map(|it| it.parse().ok());
        let mut next = || numbers.next()?;
        Some(Self {
            reaches: next()?,
            sum_ms: next()?,
            newest_ms: next()?,
            caught_up: next()?,
            current: next()?,
        })
    }

    /// While a reach is being added to one relay after the other, their sums do not compare.
    fn is_older_than(self, rival: Self) -> bool {
        if self.reaches == rival.reaches {
            let rank = |it: Self| (it.sum_ms, it.caught_up, it.current);
            rank(self) < rank(rival)
        } else {
            (self.newest_ms, self.caught_up) < (rival.newest_ms, rival.caught_up)
        }
    }
}

impl fmt::Display for Holds {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { reaches, sum_ms, newest_ms, caught_up, current } = self;
        write!(f, "{reaches} {sum_ms} {newest_ms} {caught_up} {current}")
    }
}

fn holds(api: &Api, named: Option<ReachId>) -> Holds {
    let time_ms = |it: &Archive| it.latest().map_or(0, |latest| u128::from(latest.time_ms));
    let times_ms = Vec::from_iter(asked(api, named).map(time_ms));
    let caught_up = || asked(api, named).filter(|it| it.is_current());
    Holds {
        reaches: (times_ms.len() + lacking(api, named)) as u128,
        sum_ms: times_ms.iter().sum(),
        newest_ms: times_ms.into_iter().max().unwrap_or(0),
        caught_up: caught_up().count() as u128,
        current: caught_up().filter(|it| !it.is_behind()).count() as u128,
    }
}

fn is_behind(api: &Api, named: Option<ReachId>, demand: &HeaderValue) -> bool {
    let is_new = api.archives.values().all(|it| it.keyed().is_none());
    // A reach that is not built yet has no key at any relay.
    let counts = |it: &&Archive| named.is_some() || demand != "mostly" || it.keyed().is_some();
    let asked = || asked(api, named).filter(counts);
    let lacking = lacking(api, named);
    let spared = if demand == "mostly" { (asked().count() + lacking) / 2 } else { 0 };
    is_new || asked().filter(|it| it.is_behind()).count() + lacking > spared
}
