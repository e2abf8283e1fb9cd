//! Server-sent events: exactly one for each epoch of a reach, in epoch order.
//!
//! A subscriber is only a cursor into the archive. It has no queue, so one that stalls holds no
//! memory and delays nobody. An epoch is sent as soon as it has an outcome. It is sent as
//! `unknown` shortly before its time runs out, or as soon as a later epoch is signed: a dam must
//! not wait for a fresh reading because an older epoch is in doubt.
//!
//! Streams go by the witnesses' time (P3). One that ran ahead by a wrong clock, before they had
//! answered, ends when they do. An id from the future is ignored.
//!
//! A *follower*, such as a relay, also gets what it needs to check the outcomes, and gets it first:
//! each new amendment, the proof of the key, and with a missed outcome its proof. It is also
//! sent an outcome that comes soon after its epoch went as `unknown`, and any reading that is the newest.
//!
//! A subscriber that asks for the stations' reports gets each as it comes, and so ahead of its reading.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use axum::http::header::{
    ACCEPT, ACCESS_CONTROL_ALLOW_HEADERS, ACCESS_CONTROL_MAX_AGE, USER_AGENT, VIA,
};
use axum::http::{HeaderMap, HeaderValue, Request};
use axum::response::{IntoResponse, Response};
use basin_api::wire::{Encoded, EventJson, ProofJson, ScaledEventJson, WITH_REPORTS};
use basin_archive::{Archive, Keyed, ReportCursor, now_ms};
use basin_reading::warning::Warning;
use basin_reading::{ChainPosition, Epoch, Outcome, Page};
use bytes::Bytes;
use futures_util::stream::{self, Stream, StreamExt};
use serde::{Deserialize, Serialize};
use tokio::sync::{broadcast, watch};
use tokio::time::Instant;

use super::Api;
use super::answer::{Answer, Cache, Params, Reach, Refusal, parse_number};
use super::deferring::{FIRST_TRY, ONLY_IF_CURRENT, may_trail, with_gaps_if};
use super::outcomes::fetch;
use super::pauses::PAUSED_AFTER;
use super::queues::{Kind, Queue};

pub const EVENT_STREAM: &str = "text/event-stream";
/// How long after its deadline an epoch is sent as `unknown`. The promise is 1 s.
const UNKNOWN_AFTER_MS: u64 = 750;
/// The most events in one write, when a subscriber is behind.
const BATCH_EPOCHS: u64 = 16;
/// A follower asks for the outcomes of older ones.
const AWAITED_EPOCHS: usize = 2;
/// A subscriber to all reaches is dropped when it is so many epochs behind.
const ALL_REACHES_LAG_EPOCHS: usize = 64;
/// With many subscribers to all reaches, events are gathered so that they take only so many writes.
const ALL_REACHES_WRITES_PER_MS: usize = 50;
const MAX_PAUSE_MS: usize = 100;
/// Reports that come within so long share one write, unless an outcome comes first.
const GATHER_REPORTS: Duration = Duration::from_millis(10);
/// Ends the stream of every subscriber to all reaches.
const END: Events = Events { text: Bytes::new(), doubt: None };

/// What goes out in one write.
#[derive(Clone, PartialEq)]
pub struct Events {
    text: Bytes,
    doubt: Option<Doubt>,
}

/// Why another relay may well have an epoch that this one calls `unknown`.
#[derive(Clone, Copy, PartialEq)]
enum Doubt {
    Paused,
    CutOff,
}

impl Events {
    /// `None` if the subscriber is a cache with this demand, and had better ask its other relay.
    fn unless_in_doubt(self, demand: Option<&HeaderValue>) -> Option<Bytes> {
        match (self.doubt, demand) {
            (Some(Doubt::Paused), Some(_)) => None,
            (Some(Doubt::CutOff), Some(demand)) if demand == FIRST_TRY => None,
            _ => Some(self.text),
        }
    }
}

#[derive(Deserialize)]
pub struct Options {
    /// Stands for `Last-Event-ID`, which a page cannot set on a new `EventSource`. The header wins,
    /// since a browser that reconnects sends it with the same URL.
    after: Option<u64>,
    /// Makes the subscriber a follower, which knows the rosters up to this generation.
    rosters_after: Option<u64>,
    /// The number of the last recovery that the follower knows.
    recovery: Option<u64>,
}

pub async fn of_reach(
    State(api): State<Arc<Api>>,
    Reach(archive): Reach,
    Params(options): Params<Options>,
    headers: HeaderMap,
) -> Answer {
    let newest_signed = archive.latest().map(|it| it.epoch);
    let mut cursor = Cursor::new(&api, archive);
    cursor.fetching = Some((api.clone(), 0));
    cursor.reports = headers.contains_key(WITH_REPORTS).then(|| ReportCursor::new(&cursor.archive));
    let known = options.rosters_after.map(|it| cursor.archive.chain_position(it, options.recovery));
    cursor.follower = known.map(|position| {
        let proofs = api.replays.of(("proofs".into(), true), Some(cursor.archive.reach()));
        Follower { position, has_key: false, newest_signed, unknown: VecDeque::new(), proofs }
    });
    let id = headers.get("last-event-id").filter(|id| !id.is_empty());
    let id = id.map(|id| parse_number("Last-Event-ID", id.to_str().unwrap_or_default()));
    if let Some(last) = id.transpose()?.or(options.after) {
        // A clock that was ahead gave it out, and that time may be years away.
        let is_from_the_future = || last > cursor.archive.open_epoch().saturating_add(1);
        // Or this server's time is behind. A follower does not mind an epoch twice.
        if is_from_the_future()
            && cursor.follower.is_none()
            && cursor.archive.confirm().await.is_none()
        {
            return Err(Refusal::unavailable(
                "this server cannot tell whether that epoch has come",
            ));
        }
        if !is_from_the_future() {
            cursor.next = last + 1;
        }
    }
    let demand = headers.get(ONLY_IF_CURRENT).cloned();
    cursor.feeds_a_cache = demand.is_some();
    let has_gaps = may_trail(&headers, &cursor.archive, cursor.first_awaited())
        || demand.as_ref().is_some_and(|it| it == FIRST_TRY) && cursor.would_say_unknown();
    // Those that it holds already go in one piece, which counts against the uplink.
    let held = cursor.report_events().concat();
    cursor.ready.extend((!held.is_empty()).then(|| held.into()));
    Ok(with_gaps_if(has_gaps, respond(until_in_doubt(cursor.into_stream(), demand))))
}

fn until_in_doubt(
    events: impl Stream<Item = Events>,
    demand: Option<HeaderValue>,
) -> impl Stream<Item = Bytes> {
    events.scan((), move |(), it| std::future::ready(it.unless_in_doubt(demand.as_ref())))
}

/// A browser asks this before it lets a page of another origin send `Last-Event-ID`.
pub async fn preflight() -> impl IntoResponse {
    [(ACCESS_CONTROL_ALLOW_HEADERS, "*"), (ACCESS_CONTROL_MAX_AGE, "86400")]
}

pub async fn of_all_reaches(State(api): State<Arc<Api>>, headers: HeaderMap) -> Answer {
    let events = api.all_events.as_ref();
    let events = events.ok_or_else(|| Refusal::not_found("only relays stream all reaches"))?;
    // One that has lagged is cut off, because carrying on would skip epochs.
    let next = async |mut events: broadcast::Receiver<Events>| {
        Some((events.recv().await.ok().filter(|it| *it != END)?, events))
    };
    let demand = headers.get(ONLY_IF_CURRENT).cloned();
    Ok(respond(until_in_doubt(stream::unfold(events.subscribe(), next), demand)))
}

pub fn channel_for(reaches: usize) -> broadcast::Sender<Events> {
    /// The channel cannot grow, and reaches may be added while it is in use.
    const LEAST_REACHES: usize = 32;
    broadcast::Sender::new(reaches.max(LEAST_REACHES) * ALL_REACHES_LAG_EPOCHS)
}

/// Feeds `/v1/stream`, where it is offered.
pub async fn merge_reaches(api: &Api, archives: &[Archive]) {
    let Some(all_events) = &api.all_events else { return };
    let cursor = |archive| Cursor { feeds_a_cache: true, ..Cursor::new(api, archive) };
    let until_its_end = |archive| cursor(archive).into_stream().chain(stream::iter([END]));
    let for_ever = |archive: &Archive| stream::repeat(archive.clone()).flat_map(until_its_end);
    let merged = stream::select_all(archives.iter().map(|it| for_ever(it).boxed()));
    let mut batches = merged.ready_chunks(archives.len().max(1));
    while let Some(batch) = batches.next().await {
        batch.into_iter().for_each(|events| drop(all_events.send(events)));
        let pause_ms = (all_events.receiver_count() / ALL_REACHES_WRITES_PER_MS).min(MAX_PAUSE_MS);
        if pause_ms > 0 {
            tokio::time::sleep(Duration::from_millis(pause_ms as u64)).await;
        }
    }
}

fn respond(events: impl Stream<Item = Bytes> + Send + 'static) -> Response {
    let body = Body::from_stream(events.map(Ok::<_, Infallible>));
    // The second header stops nginx from holding events back.
    let headers = [("content-type", EVENT_STREAM), ("x-accel-buffering", "no")];
    Cache::Never.on((headers, body))
}

/// Whether a browser asks for a stream. Other clients send the same `Accept`, but can read a status.
/// So must a cache, which has another relay to try.
pub fn is_event_source<B>(request: &Request<B>) -> bool {
    let header = |name| request.headers().get(name).and_then(|it| it.to_str().ok());
    request.uri().path().ends_with("/stream")
        && header(ACCEPT) == Some(EVENT_STREAM)
        && header(USER_AGENT).is_some_and(|it| it.starts_with("Mozilla/"))
        && header(VIA).is_none()
}

/// An `EventSource` gives up for good after any status but 200. After a stream's end it tries again.
pub fn retry_later() -> Response {
    respond(stream::iter([Bytes::from_static(b"retry: 3000\n\n")]))
}

struct Cursor {
    archive: Archive,
    changes: watch::Receiver<()>,
    next: Epoch,
    /// The newest epoch that it has been carried to by the clock.
    overdue: Epoch,
    follower: Option<Follower>,
    /// Whom to ask for old epochs, and the first that it has not asked for.
    fetching: Option<(Arc<Api>, Epoch)>,
    reports: Option<ReportCursor>,
    /// What goes out next. Each live report is a piece of its own, so small that it waits for no turn.
    ready: VecDeque<Bytes>,
    replays: Arc<Queue>,
    /// Only a cache has another relay to ask, and so a use for doubts.
    feeds_a_cache: bool,
    /// It holds for all that goes out until the next wait.
    doubt: Option<Doubt>,
}

/// What a follower has been sent.
struct Follower {
    position: ChainPosition,
    has_key: bool,
    /// Or what was the newest when it came.
    newest_signed: Option<Epoch>,
    /// The last few epochs that went as `unknown`, and whose outcomes it still awaits.
    unknown: VecDeque<Epoch>,
    /// Not the queue of the replays, behind which no live event may wait.
    proofs: Arc<Queue>,
}

impl Cursor {
    /// Starts at the first epoch that streams have not yet carried.
    fn new(api: &Api, archive: Archive) -> Self {
        let replays = api.replays.of(Kind::default(), Some(archive.reach()));
        let (changes, follower, fetching) = (archive.changes(), None, None);
        let (reports, ready) = (None, VecDeque::new());
        let mut cursor = Self {
            changes,
            archive,
            next: 0,
            overdue: 0,
            follower,
            fetching,
            reports,
            ready,
            replays,
            feeds_a_cache: false,
            doubt: None,
        };
        cursor.next = cursor.first_awaited();
        cursor.overdue = cursor.next;
        while cursor.archive.outcome(cursor.next).is_some() {
            cursor.next += 1;
        }
        cursor
    }

    fn into_stream(self) -> impl Stream<Item = Events> + Send {
        stream::unfold(self, async |mut cursor| {
            if cursor.ready.is_empty()
                && cursor.next.saturating_add(BATCH_EPOCHS) < cursor.first_awaited()
            {
                cursor = Box::pin(cursor.replay()).await?;
            }
            loop {
                if let Some(text) = cursor.ready.pop_front() {
                    return Some((Events { text, doubt: cursor.doubt }, cursor));
                }
                match cursor.queue_for_proofs() {
                    Some(queue) => cursor = Box::pin(cursor.gather_aside(queue)).await?,
                    None => cursor.gather()?,
                }
                if cursor.ready.is_empty() {
                    let wait = cursor.wait(cursor.archive.keyed().is_some());
                    let wake_at = Instant::now() + wait;
                    tokio::time::timeout_at(wake_at, cursor.news()).await.ok();
                    cursor.doubt = cursor.find_doubt(wake_at.elapsed() > PAUSED_AFTER);
                } else {
                    // A busy stream must leave room for other clients.
                    tokio::task::coop::consume_budget().await;
                }
            }
        })
    }

    /// Whether a cache's stream would now say `unknown` only because this relay was paused, or is cut off.
    fn find_doubt(&self, was_paused: bool) -> Option<Doubt> {
        if !(self.feeds_a_cache && self.would_say_unknown()) {
            None
        } else if was_paused {
            Some(Doubt::Paused)
        } else {
            self.archive.status().is_cut_off.then_some(Doubt::CutOff)
        }
    }

    fn would_say_unknown(&self) -> bool {
        let Some(earliest) = self.archive.earliest_epoch() else { return false };
        let overdue = self.next.max(earliest)..=self.first_awaited().saturating_sub(1);
        !overdue.is_empty() && self.archive.newest_gap(overdue).is_some()
    }

    /// Makes a batch of old events ready.
    async fn replay(mut self) -> Option<Self> {
        if self.archive.fetches_on_request() {
            self.fetch_ahead().await;
        }
        let queue = self.replays.clone();
        self.gather_aside(queue).await
    }

    /// For events that need the disk, which must not hold up the thread of the live streams.
    async fn gather_aside(mut self, queue: Arc<Queue>) -> Option<Self> {
        queue.run_aside(move || self.gather().map(|()| self)).await?
    }

    /// `None` unless the next batch needs the proof of a missed epoch, which only the disk has.
    fn queue_for_proofs(&self) -> Option<Arc<Queue>> {
        let follower = self.follower.as_ref()?;
        (self.next..self.next.saturating_add(BATCH_EPOCHS))
            .chain(follower.unknown.iter().copied())
            .any(|it| self.archive.outcome(it) == Some(Outcome::Missed))
            .then(|| follower.proofs.clone())
    }

    /// Epochs before this one are sent whether or not they have an outcome.
    fn first_awaited(&self) -> Epoch {
        let by_clock =
            self.archive.epoch_at(self.archive.present_ms().saturating_sub(UNKNOWN_AFTER_MS));
        by_clock.max(self.archive.store().newest_signed().map_or(0, |(epoch, _)| epoch))
    }

    /// H1: a node that copies no history has old epochs only if a client asks. After one fetch has
    /// failed the stream waits for no other, so that it soon gets to the news.
    async fn fetch_ahead(&mut self) {
        let Some(earliest) = self.archive.earliest_epoch() else { return };
        let (next, end) = (self.next.max(earliest), self.first_awaited());
        let batch_end = next.saturating_add(BATCH_EPOCHS);
        let is_due = |(_, unasked): &mut (_, Epoch)| *unasked < batch_end && batch_end < end;
        let Some((api, _)) = self.fetching.take_if(is_due) else { return };
        let unasked = next.saturating_add(Page::EPOCHS).min(end);
        let epochs = next..=unasked.saturating_sub(1);
        fetch(&api, &self.archive, epochs.clone()).await;
        self.fetching = self.archive.newest_owed(epochs).is_none().then_some((api, unasked));
    }

    /// Makes the next events ready, if there are any. `None` if the clock was ahead and has come back.
    /// The client must then begin anew, for this stream is past the epochs that come next.
    fn gather(&mut self) -> Option<()> {
        self.changes.mark_unchanged();
        if self.overdue > self.archive.open_epoch().saturating_add(1) {
            return None;
        }
        let mut text = Vec::new();
        let keyed = self.archive.keyed();
        self.write_rosters(&mut text);
        // More rosters may wait, and the proofs need them all.
        if let (Some(keyed), true) = (&keyed, text.is_empty()) {
            self.write_key(keyed, &mut text);
            self.write_late_reading(&mut text);
            self.write_late_outcomes(&mut text);
            self.write_outcomes(keyed, &mut text);
        }
        // Read after the outcomes and sent before them, so that no reading overtakes its reports.
        self.ready = self.report_events().into();
        self.ready.extend((!text.is_empty()).then(|| text.into()));
        Some(())
    }

    async fn news(&mut self) {
        let reports = async {
            self.reports.as_mut()?.arrivals.changed().await.ok()?;
            tokio::time::sleep(GATHER_REPORTS).await;
            Some(())
        };
        tokio::select! {
            _ = self.changes.changed() => {}
            Some(()) = reports => {}
        }
    }

    fn report_events(&mut self) -> Vec<Bytes> {
        let event = |report| {
            let mut text = Vec::new();
            write_event(&mut text, "event: report", &report);
            text.into()
        };
        self.reports.iter_mut().flat_map(|it| it.news(&self.archive)).map(event).collect()
    }

    /// Until the next epoch is overdue, but no longer than a period: timers stand still while a machine sleeps.
    fn wait(&self, has_key: bool) -> Duration {
        let schedule = self.archive.schedule();
        let overdue_ms = schedule.deadline_ms(self.next).saturating_add(UNKNOWN_AFTER_MS);
        let left_ms = overdue_ms.saturating_sub(self.archive.present_ms());
        Duration::from_millis(
            if has_key && !self.archive.has_closed() { left_ms } else { u64::MAX }
                .min(schedule.period_ms)
                .max(1),
        )
    }

    fn write_rosters(&mut self, text: &mut Vec<u8>) {
        let Some(follower) = &mut self.follower else { return };
        for (position, amendment) in self.archive.amendments_after(follower.position) {
            follower.position = position;
            write_event(text, "event: roster", &Encoded(amendment));
        }
    }

    fn write_key(&mut self, keyed: &Keyed, text: &mut Vec<u8>) {
        if let Some(Follower { has_key: has_key @ false, .. }) = &mut self.follower {
            *has_key = true;
            write_event(text, "event: key", &ProofJson { proof: Encoded(keyed.proof.clone()) });
        }
    }

    fn write_late_reading(&mut self, text: &mut Vec<u8>) {
        if let Some(follower) = &mut self.follower
            && let Some(latest) = self.archive.latest()
            && latest.epoch < self.next
            && follower.newest_signed < Some(latest.epoch)
        {
            follower.newest_signed = Some(latest.epoch);
            follower.unknown.retain(|it| *it != latest.epoch);
            write_event(text, "event: late", &latest);
        }
    }

    /// A miss is settled only after its deadline. Without this, followers would keep asking for each one.
    fn write_late_outcomes(&mut self, text: &mut Vec<u8>) {
        let Some(follower) = self.follower.as_mut().filter(|_| !self.archive.lacks_rosters())
        else {
            return;
        };
        follower.unknown.retain(|&epoch| {
            let Some(outcome) = self.archive.outcome(epoch) else { return true };
            let proof = proof_of(&self.archive, epoch, Some(outcome));
            let outcome = self.archive.json(epoch, Some(outcome));
            let event = EventJson { outcome, proof, clock_ms: None, parked: false };
            write_event(text, "event: late", &event);
            false
        });
    }

    fn write_outcomes(&mut self, keyed: &Keyed, text: &mut Vec<u8>) {
        self.next = self.next.max(keyed.first_epoch);
        let first_awaited = self.first_awaited();
        self.overdue = self.overdue.max(first_awaited);
        for epoch in self.next..self.next.saturating_add(BATCH_EPOCHS) {
            let outcome = self.archive.outcome(epoch);
            // A reading whose datum is in doubt waits for the witnesses' answer as long as a lacking one would.
            if epoch >= first_awaited && (outcome.is_none() || self.archive.lacks_rosters()) {
                break;
            }
            if let (Some(follower), Some(Outcome::Signed { .. })) = (&mut self.follower, outcome) {
                follower.newest_signed = follower.newest_signed.max(Some(epoch));
            }
            if let (Some(Follower { unknown, .. }), None) = (&mut self.follower, outcome) {
                unknown.truncate(AWAITED_EPOCHS - 1);
                unknown.push_front(epoch);
            }
            let proof =
                self.follower.as_ref().and_then(|_| proof_of(&self.archive, epoch, outcome));
            let outcome = self.archive.json(epoch, outcome);
            let clock_ms = self.follower.is_some().then(now_ms);
            let is_parked = |it: &Warning| matches!(it, Warning::Parked(_));
            let parked =
                self.follower.is_some() && self.archive.status().warnings.iter().any(is_parked);
            let (event, scale) =
                (EventJson { outcome, proof, clock_ms, parked }, self.archive.scale_at(epoch));
            write_event(text, &format!("id: {epoch}"), &ScaledEventJson { event, scale });
            self.next = epoch + 1;
        }
    }
}

/// A reading needs none.
fn proof_of(archive: &Archive, epoch: Epoch, outcome: Option<Outcome>) -> Option<Encoded> {
    outcome.filter(|it| *it == Outcome::Missed)?;
    archive.missed_proofs(epoch..=epoch).pop().map(Encoded)
}

fn write_event(text: &mut Vec<u8>, first_line: &str, data: &impl Serialize) {
    text.extend(first_line.as_bytes());
    text.extend(b"\ndata: ");
    serde_json::to_writer(&mut *text, data).expect("the API's own types always make JSON");
    text.extend(b"\n\n");
}
