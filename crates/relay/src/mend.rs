//! Filling the gaps that the streams leave.
//!
//! Four loops run side by side, so that none waits for another: the epoch that has just ended, the
//! recent past, older history, and what clients ask for. A round on one window of epochs ends as
//! soon as the window is whole, and otherwise once every source has answered or timed out. The
//! sweep then moves on regardless, so a gap that nobody can fill hides no other.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use basin_archive::wire::{MAX_EPOCHS_PER_ANSWER, OutcomeJson, Verdict};
use basin_archive::{SignedAttestation, now_ms};
use basin_reading::{Epoch, Member};
use futures_util::stream::{FuturesUnordered, StreamExt};
use tokio::sync::{Notify, mpsc};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::client::ClientError;
use crate::missed::Tally;
use crate::reach::{Fault, Reach};

const RECENT_EPOCHS: u64 = MAX_EPOCHS_PER_ANSWER;
const BETWEEN_SWEEPS: Duration = Duration::from_secs(1);
/// How long sources have to answer before twice as many are asked.
const HEDGE: Duration = Duration::from_millis(50);
const HEDGE_PER_EPOCH: Duration = Duration::from_millis(1);
/// When in a round attestations are asked for. Right after a deadline the witnesses may
/// still be closing the epoch, so they are asked again while streams can still carry the answer.
const ASK_ONCE_MS: &[u64] = &[0];
const ASK_AT_DEADLINE_MS: &[u64] = &[0, 200, 450];

type Window = RangeInclusive<Epoch>;

pub async fn run(reach: Arc<Reach>, wanted: mpsc::Receiver<Epoch>) {
    tokio::join!(
        at_deadlines(&reach),
        sweep(&reach, 1..=RECENT_EPOCHS),
        sweep(&reach, RECENT_EPOCHS + 1..=u64::MAX),
        on_demand(&reach, wanted),
    );
}

async fn at_deadlines(reach: &Arc<Reach>) {
    // Bounded, because a round ends within the client's timeouts.
    let mut rounds = JoinSet::new();
    loop {
        let epoch = reach.current_epoch();
        let left_ms = reach.archive.schedule().deadline_ms(epoch).saturating_sub(now_ms());
        sleep(Duration::from_millis(left_ms + 1)).await;
        while rounds.try_join_next().is_some() {}
        if reach.current_epoch() > epoch && next_window(reach, epoch..=epoch).is_some() {
            let reach = reach.clone();
            rounds.spawn(async move { mend(&reach, epoch..=epoch, ASK_AT_DEADLINE_MS).await });
        }
    }
}

/// Goes from newest to oldest through the epochs of these ages, again and again.
async fn sweep(reach: &Arc<Reach>, ages: RangeInclusive<u64>) {
    loop {
        let [mut newest, oldest] =
            [ages.start(), ages.end()].map(|&age| reach.current_epoch().saturating_sub(age));
        while let Some(window) = next_window(reach, oldest..=newest) {
            mend(reach, window.clone(), ASK_ONCE_MS).await;
            let Some(older) = window.start().checked_sub(1) else { break };
            newest = older;
        }
        sleep(BETWEEN_SWEEPS).await;
    }
}

/// Recent epochs are left to their sweep, so clients cannot multiply the requests to stations.
async fn on_demand(reach: &Arc<Reach>, mut wanted: mpsc::Receiver<Epoch>) {
    while let Some(epoch) = wanted.recv().await {
        if epoch < reach.current_epoch().saturating_sub(RECENT_EPOCHS)
            && let Some(window) = next_window(reach, epoch..=epoch)
        {
            mend(reach, window, ASK_ONCE_MS).await;
        }
    }
}

/// From the newest gap among the epochs back to the oldest one that fits the same answer.
fn next_window(reach: &Reach, epochs: Window) -> Option<Window> {
    let oldest = reach.archive.keyed()?.first_epoch().max(*epochs.start());
    let last = reach.archive.newest_gap(oldest..=*epochs.end())?;
    let widest = oldest.max(last.saturating_sub(MAX_EPOCHS_PER_ANSWER - 1))..=last;
    Some(gaps(reach, widest).next()?..=last)
}

fn gaps(reach: &Reach, window: Window) -> impl Iterator<Item = Epoch> {
    window.filter(|&epoch| reach.archive.newest_gap(epoch..=epoch).is_some())
}

async fn mend(reach: &Arc<Reach>, window: Window, delays_ms: &[u64]) {
    let hedge = HEDGE + HEDGE_PER_EPOCH * (window.end() - window.start()) as u32;
    let said_missed = Notify::new();
    let prove = async {
        timeout(hedge, said_missed.notified()).await.ok();
        prove_missed(reach, &window, delays_ms).await;
    };
    let whole = async {
        let mut changes = reach.archive.changes();
        while reach.archive.newest_gap(window.clone()).is_some() {
            changes.changed().await.ok();
        }
    };
    let fetch = fetch_readings(reach, &window, hedge, &said_missed);
    tokio::select! {
        () = whole => {}
        _ = async { tokio::join!(fetch, prove) } => {}
    }
}

/// Asks the source that last helped, then two more, then four, until all have been asked.
async fn fetch_readings(
    reach: &Arc<Reach>,
    window: &Window,
    hedge: Duration,
    said_missed: &Notify,
) {
    let sources = reach.sources();
    let helpful = reach.helpful_source.load(Relaxed) % sources.len().max(1);
    let mut places = (helpful..sources.len()).chain(0..helpful).peekable();
    let ask = async |place: usize| {
        let source = &sources[place];
        if let Err(fault) = fetch_from(reach, place, source, window, said_missed).await {
            tracing::debug!(reach = %reach.config.reach, source, %fault, "got no history");
        }
    };
    let (mut asked, mut wave) = (FuturesUnordered::new(), 1);
    while places.peek().is_some() {
        asked.extend(places.by_ref().take(wave).map(ask));
        wave *= 2;
        timeout(hedge, asked.by_ref().count()).await.ok();
    }
    asked.count().await;
}

async fn fetch_from(
    reach: &Arc<Reach>,
    place: usize,
    source: &str,
    window: &Window,
    said_missed: &Notify,
) -> Result<(), Fault> {
    let path = reach.path(format!("epochs?from={}&to={}", window.start(), window.end()));
    let mut claims: Vec<OutcomeJson> = reach.client.get_json(source, &path).await?;
    claims.truncate(MAX_EPOCHS_PER_ANSWER as usize);
    claims.retain(|claim| window.contains(&claim.epoch));
    let any_missed = claims.iter().any(|claim| claim.verdict == Verdict::Missed);
    reach.admit(claims, Some(place)).await?;
    if any_missed {
        said_missed.notify_one();
    }
    Ok(())
}

async fn prove_missed(reach: &Arc<Reach>, window: &Window, delays_ms: &[u64]) {
    let Some(keyed) = reach.archive.keyed() else { return };
    let roster = &keyed.in_force(reach.current_epoch()).roster;
    let generation = keyed.newest().roster.generation;
    let mut tally = Tally::new(keyed.key, roster, generation, gaps(reach, window.clone()));
    let path = reach.path(format!("attestation?from={}&to={}", window.start(), window.end()));
    let mut requests = FuturesUnordered::new();
    for &delay_ms in delays_ms {
        requests.extend(roster.members().map(|member| attest(reach, member, &path, delay_ms)));
    }
    while let Some(answer) = requests.next().await {
        let proven =
            answer.map_or_else(|_| Vec::new(), |(signer, said)| tally.count(signer, &said));
        if !proven.is_empty() {
            reach.record_missed(proven).await;
        }
    }
}

async fn attest<'a>(
    reach: &Reach,
    member: &'a Member,
    path: &str,
    delay_ms: u64,
) -> Result<(&'a Member, SignedAttestation), ClientError> {
    sleep(Duration::from_millis(delay_ms)).await;
    Ok((member, reach.client.get_json(&member.http, path).await?))
}
