//! Listening to every witness of a reach.
//!
//! Each source has a task and a connection of its own, so a slow one delays no other. A source
//! that forges or floods is dropped, and tried again later than one that merely went away.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use basin_api::ReportedEvents;
use basin_api::client::{ClientError, Event};
use basin_api::wire::{Encoded, EventJson, OutcomeJson, ProofJson, Verdict};
use basin_archive::Status;
use basin_reading::warning::{Code, Warning};
use basin_reading::{ChainPosition, Outcome, Roster};
use futures_util::future::join;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep, timeout};

use crate::notices::{change_or_beat, next_beat};
use crate::reach::{Fault, Lacks, Reach, lock};
use crate::{bridge, key_proof, mend, report_gaps, reports, seek, voucher};

const REVIEW_EVERY: Duration = Duration::from_millis(500);
const OPEN_TIMEOUT: Duration = Duration::from_secs(4);
const FIRST_RETRY: Duration = Duration::from_millis(125);
const SLOWEST_RETRY: Duration = Duration::from_secs(1);
const RETRY_AFTER_LIE: Duration = Duration::from_secs(5);
/// Besides rosters, an honest stream carries each epoch twice at most, and a few more events when it opens.
const SPARE_EVENTS: u64 = 16;
const EVENTS_PER_PERIOD: u64 = 3;
/// An archive gives at least so many of its newest outcomes without reading the disk.
const EPOCHS_IN_MEMORY: u64 = 16;
/// Servers send every epoch within so long of its deadline.
pub const EVENT_SLACK_MS: u64 = 1000;
/// How long a greeting waits for the reports and the voucher that go with the newest reading.
const EVIDENCE_WAIT: Duration = Duration::from_secs(1);

/// What the sources have told since the start. Rosters name them, which bounds it.
#[derive(Default)]
pub struct Told {
    /// Those that have caught up and given their newest reading.
    greeted: BTreeSet<String>,
    /// A quorum has signed that the relay lacks no newer reading, so one source is enough.
    is_confirmed: bool,
    /// Those that opened a stream when they were last asked. Before the founding it carries nothing.
    answering: BTreeSet<String>,
    /// Those that have shown more than a reach before its founding has, whether or not it could be used.
    founded: BTreeSet<String>,
}

impl Told {
    /// How many sources answer, and have shown nothing that a reach has only after its founding.
    pub fn awaiting_founders(&self) -> usize {
        self.answering.difference(&self.founded).count()
    }
}

/// Keeps one task on each source, and the reach's status up to date.
pub async fn supervise(reach: Arc<Reach>) {
    let mut tasks = JoinSet::new();
    let mut followers: BTreeMap<String, AbortHandle> = BTreeMap::new();
    let mut changes = reach.archive.changes();
    tasks.spawn(crate::unproved::release(reach.clone()));
    loop {
        while tasks.try_join_next().is_some() {}
        followers.retain(|_, follower| !follower.is_finished());
        for source in reach.sources() {
            let start = |source: &String| tasks.spawn(attend(reach.clone(), source.clone()));
            followers.entry(source).or_insert_with_key(start);
        }
        publish_status(&reach);
        let witnesses = !seek::hears_an_honest_witness(&reach, &reach.newest_roster());
        let lacks = Lacks { voucher: reach.lacks_voucher(), witnesses };
        reach.lacks.send_if_modified(|it| std::mem::replace(it, lacks) != lacks);
        change_or_beat(&mut changes, REVIEW_EVERY).await;
    }
}

async fn attend(reach: Arc<Reach>, source: String) {
    let (reach, source) = (&reach, source.as_str());
    let work = [
        follow(reach, source).boxed(),
        voucher::run(reach, source).boxed(),
        key_proof::renew(reach, source).boxed(),
        report_gaps::fill_from_a_witness(reach, source).boxed(),
        join(greet(reach, source), mend::run(reach, source)).map(drop).boxed(),
    ];
    // Unlike `select!`, this polls only the one that was woken.
    FuturesUnordered::from_iter(work).next().await;
}

/// The lock keeps an older status from replacing a newer.
fn publish_status(reach: &Reach) {
    let told = lock(&reach.told);
    reach.archive.set_fault("key", key_fault(reach, &told));
    reach.archive.publish_status(status(reach, &told));
}

fn key_fault(reach: &Reach, told: &Told) -> Option<Warning> {
    let one_honest = reach.archive.roster_in_force()?.witness_quorum().one_honest();
    (reach.archive.keyed().is_none() && told.founded.len() >= one_honest)
        .then(|| Warning::KeyRefused(reach.archive.reach()))
}

fn status(reach: &Reach, told: &Told) -> Status {
    let heard = lock(&reach.heard).len();
    let metrics = [
        ("basin_relay_forgeries_total".to_owned(), reach.forgeries.load(Relaxed)),
        ("basin_relay_witnesses_heard".to_owned(), heard as u64),
        ("basin_relay_unproved_readings".to_owned(), reach.unproved.count() as u64),
    ];
    let mut status = Status { metrics: metrics.into(), ..Status::default() };
    status.warnings.extend(lock(&reach.unsaved).clone());
    status.warnings.extend(reach.review_its_disk());
    let roster = reach.archive.roster_in_force();
    let (Some(_), Some(roster)) = (reach.archive.keyed(), &roster) else {
        let awaiting_founders = told.awaiting_founders();
        status.is_cut_off = roster.is_some_and(|it| could_sign_without(&it, awaiting_founders));
        status.warnings.push(Warning::KeyUnproved);
        return status;
    };
    let one_honest = roster.witness_quorum().one_honest();
    if heard < one_honest {
        status.warnings.push(Warning::FewWitnesses);
    }
    status.caught_up = told.greeted.len() >= one_honest || told.is_confirmed;
    status.is_cut_off = could_sign_without(roster, heard);
    status
}

fn could_sign_without(roster: &Roster, witnesses: usize) -> bool {
    witnesses + roster.witness_quorum().settling() <= roster.witnesses.len()
}

/// Returns when the source is a witness no more.
async fn follow(reach: &Arc<Reach>, source: &str) {
    let mut retry = FIRST_RETRY;
    while reach.sources().contains(source) {
        // O16: nothing more will come, though the source may still have history and reports to copy.
        if reach.archive.is_final() {
            sleep(SLOWEST_RETRY).await;
            continue;
        }
        let ended = listen(reach, source, &mut retry).await;
        lock(&reach.heard).remove(source);
        lock(&reach.streamed).remove(source);
        reach.parked.set(source, false);
        if let Err(fault) = ended {
            tokio::select! {
                () = rest_after(fault, reach, source, retry) => {}
                () = until_it_has_left(reach, source) => {}
            }
            retry = SLOWEST_RETRY.min(retry * 2);
        }
    }
    lock(&reach.told).answering.remove(source);
}

/// A dead witness may never answer again.
async fn until_it_has_left(reach: &Reach, source: &str) {
    while reach.sources().contains(source) {
        next_beat(SLOWEST_RETRY).await;
    }
}

/// While a stalled disk holds up this work, the source is as good as lost.
async fn unheard_after<T>(
    patience: Duration,
    reach: &Reach,
    source: &str,
    work: impl Future<Output = T>,
) -> T {
    let mut work = std::pin::pin!(work);
    if let Ok(done) = timeout(patience, &mut work).await {
        return done;
    }
    lock(&reach.heard).remove(source);
    work.await
}

/// Waits as long as given after a fault that an honest source can have, and longer after a lie.
pub async fn rest_after(fault: Fault, reach: &Arc<Reach>, source: &str, rest: Duration) {
    if matches!(fault, Fault::OldFormat) && bridge::cross(reach, source).await {
        return;
    }
    let (own, reach) = (reach, reach.archive.reach());
    match &fault {
        Fault::Client(ClientError::Malformed(_)) | Fault::Forged(_) | Fault::Flood => {
            tracing::warn!(%reach, source, %fault, "dropped a source");
            sleep(RETRY_AFTER_LIE).await;
        }
        Fault::OldFormat => {
            tracing::warn!(%reach, source, %fault, "put the newest rosters beside the charter");
            sleep(SLOWEST_RETRY).await;
        }
        Fault::Unsaved | Fault::OldProof => sleep(SLOWEST_RETRY).await,
        Fault::Client(error) => {
            tracing::debug!(%reach, source, %fault, "lost a source");
            own.rest_from(source, error, rest).await;
        }
        Fault::UnknownDatum => sleep(rest).await,
    }
}

async fn listen(reach: &Arc<Reach>, source: &str, retry: &mut Duration) -> Result<(), Fault> {
    let period = Duration::from_millis(reach.archive.schedule().period_ms);
    let patience = period.saturating_mul(2).saturating_add(Duration::from_millis(EVENT_SLACK_MS));
    let ChainPosition { generation: known_generation, recovery } = reach.newest_roster().position();
    let path = reach.path(format!("stream?rosters_after={known_generation}&recovery={recovery}"));
    let resume_after =
        (!reach.is_clock_far_behind()).then(|| reach.current_epoch().saturating_sub(2));
    let open = reach.services.client.stream_with_reports(source, &path, resume_after);
    let events = timeout(OPEN_TIMEOUT, open).await.unwrap_or(Err(ClientError::TimedOut));
    match events {
        Ok(_) => lock(&reach.told).answering.insert(source.to_owned()),
        Err(_) => lock(&reach.told).answering.remove(source),
    };
    let (mut events, opened) = (ReportedEvents::new(events?), Instant::now());
    // When the stream was opened, by the source's clock, as its promptest event shows it.
    let mut opened_ms = 0;
    for count in 1.. {
        let event = loop {
            let event = reports::next_event(reach, &mut events, patience).await;
            if !(matches!(event, Err(ClientError::TimedOut))
                && awaits_founders(reach, source).await)
            {
                break event?;
            }
        };
        let mut has_backed_up = false;
        if let Ok(EventJson { outcome, clock_ms: Some(clock_ms), parked, .. }) = event.json() {
            reach.parked.set(source, parked);
            if parked {
                reach.services.overloaded.note(source);
            }
            let shown_ms = clock_ms.saturating_sub(opened.elapsed().as_millis() as u64);
            opened_ms = shown_ms.max(opened_ms);
            // The source's clock can make the first seem so, and the relay's the second.
            has_backed_up = opened_ms - shown_ms > patience.as_millis() as u64
                && outcome.epoch < reach.current_epoch().saturating_sub(1);
            if outcome.signed_reading().is_some() {
                reports::await_bracket(&reach.archive, outcome.epoch).await;
            }
        }
        let has_shown_more = || lock(&reach.told).founded.insert(source.to_owned());
        (event.kind == "key").then(has_shown_more);
        let admitted = unheard_after(period, reach, source, admit(reach, &event)).await;
        admitted.is_err().then(has_shown_more);
        admitted?;
        reach.note_streamed(source, &event);
        // It has asked for a long past, and opens the stream again for the news alone.
        if resume_after.is_some() && reach.is_clock_far_behind() {
            break;
        }
        let periods = opened.elapsed().div_duration_f64(period) as u64;
        let rosters = reach.newest_generation().saturating_sub(known_generation);
        if count > SPARE_EVENTS + EVENTS_PER_PERIOD * periods + rosters {
            return Err(Fault::Flood);
        }
        // Not after a roster: one that has left may be the only one to lead to its successors.
        if event.kind != "roster" && !reach.sources().contains(source) {
            break;
        }
        if periods > 0 {
            *retry = FIRST_RETRY;
        }
        // It keeps such a stream: late readings are better than none, and no new one may open.
        if has_backed_up {
            lock(&reach.heard).remove(source);
        } else {
            lock(&reach.heard).insert(source.to_owned());
        }
    }
    Ok(())
}

/// Before the founding a stream is silent. To open it again and again, for every reach, would use up the ports.
async fn awaits_founders(reach: &Reach, source: &str) -> bool {
    reach.archive.keyed().is_none()
        && reach.notice_from(source).await.is_some_and(|it| it.is_keyless)
}

/// Takes the source's newest reading, since this relay's clock may not know how many are due. A source
/// that is starting too cannot tell, and is asked again.
async fn greet(reach: &Arc<Reach>, source: &str) {
    let (mut changes, mut retry) = (reach.archive.changes(), FIRST_RETRY);
    while reach.archive.keyed().is_none() {
        changes.changed().await.ok();
    }
    while let Err(fault) = take_latest(reach, source).await {
        rest_after(fault, reach, source, retry).await;
        retry = SLOWEST_RETRY.min(retry * 2);
    }
    lock(&reach.told).greeted.insert(source.to_owned());
    publish_status(reach);
    loop {
        sleep(REVIEW_EVERY).await;
        if reach.archive.status().caught_up {
            return;
        }
        let is_confirmed = reach.archive.confirm_latest().await;
        lock(&reach.told).is_confirmed |= is_confirmed;
        publish_status(reach);
    }
}

async fn take_latest(reach: &Arc<Reach>, source: &str) -> Result<(), Fault> {
    let path = reach.path("latest");
    let latest = reach.services.client.get_json::<OutcomeJson>(source, &path);
    match timeout(OPEN_TIMEOUT, latest).await.map_err(|_| ClientError::TimedOut)? {
        Ok(outcome) => {
            // The stream brings the reading as well, so no level waits for this.
            let epochs = outcome.epoch.saturating_sub(1)..=outcome.epoch;
            if outcome.epoch <= reach.archive.open_epoch() {
                let evidence =
                    join(reports::fetch(reach, source, epochs), voucher::fetch(reach, source));
                timeout(EVIDENCE_WAIT, evidence).await.ok();
            }
            let _turn = reach.turn.lock().await;
            // The reading would be left out, and an older one would pass for the newest.
            if !reach.knows_the_datum_of(&outcome) {
                return Err(Fault::UnknownDatum);
            }
            admit_outcome(reach, EventJson { outcome, proof: None, clock_ms: None, parked: false })
                .await?;
            let is_waiting = reach.unproved.has(outcome.epoch);
            if is_waiting { Err(Fault::UnknownDatum) } else { Ok(()) }
        }
        Err(ClientError::Refused { code: Code::NoReading, .. }) => Ok(()),
        Err(error) => Err(error.into()),
    }
}

pub async fn admit(reach: &Arc<Reach>, event: &Event) -> Result<(), Fault> {
    let _turn = reach.turn.lock().await;
    match event.kind.as_str() {
        "roster" => reach.admit_roster(&event.json::<Encoded>()?.0).await,
        "key" => reach.admit_key(event.json::<ProofJson>()?.proof.0).await,
        _ => admit_outcome(reach, event.json()?).await,
    }
}

async fn admit_outcome(reach: &Arc<Reach>, event: EventJson) -> Result<(), Fault> {
    let EventJson { outcome: claim, proof, .. } = event;
    let (window, epoch, archive) = (claim.epoch..=claim.epoch, claim.epoch, reach.archive.clone());
    let held = match epoch.saturating_add(EPOCHS_IN_MEMORY) > reach.current_epoch() {
        true => archive.outcome(epoch),
        false => reach.disk.aside(move || archive.outcome(epoch)).await.unwrap_or_default(),
    };
    match (claim.verdict, proof) {
        (Verdict::Signed { level_mm, .. }, _)
            if held.and_then(Outcome::level_mm) != Some(level_mm) =>
        {
            reports::await_sync(&reach.archive, epoch).await;
            reach.admit_readings(window, vec![claim]).await
        }
        (Verdict::Missed, Some(Encoded(proof))) if held != Some(Outcome::Missed) => {
            reach.admit_missed(window, vec![proof]).await
        }
        _ => Ok(()),
    }
}
