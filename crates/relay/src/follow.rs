//! Listening to every source of a reach.
//!
//! Each source has a task and a connection of its own, so a slow one delays no other. A source
//! that forges or floods is dropped, and tried again later than one that merely went away.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use basin_archive::wire::RosterJson;
use basin_archive::{Status, now_ms};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep, timeout};

use crate::client::ClientError;
use crate::reach::{Fault, Reach, lock};
use crate::spread;

const REVIEW_EVERY: Duration = Duration::from_millis(500);
const FIRST_RETRY: Duration = Duration::from_millis(125);
const SLOWEST_RETRY: Duration = Duration::from_secs(1);
const RETRY_STAGGER: Duration = Duration::from_millis(7);
const STAGGERS: u32 = 32;
const RETRY_AFTER_LIE: Duration = Duration::from_secs(5);
/// An honest stream carries one event a period, a few more when it opens, and a roster now and then.
const SPARE_EVENTS: u64 = 16;
const EVENTS_PER_PERIOD: u64 = 2;
/// Servers send every epoch within so long of its deadline.
const EVENT_SLACK_MS: u64 = 1000;

/// Keeps one follower on each source, and the reach's status up to date.
pub async fn supervise(reach: Arc<Reach>) {
    let mut tasks = JoinSet::new();
    let mut followers: BTreeMap<String, AbortHandle> = BTreeMap::new();
    loop {
        let sources = reach.sources();
        let departed = followers.iter().filter(|(source, _)| !sources.contains(source));
        departed.for_each(|(_, follower)| follower.abort());
        followers.retain(|source, _| sources.contains(source));
        lock(&reach.heard).retain(|source| sources.contains(source));
        for (place, source) in (0..).zip(sources) {
            // Each at its own pace, so that one of them soon notices a reach that has got its key.
            let slowest = SLOWEST_RETRY - RETRY_STAGGER * (place % STAGGERS);
            let start =
                |source: &String| tasks.spawn(follow(reach.clone(), source.clone(), slowest));
            followers.entry(source).or_insert_with_key(start);
        }
        while tasks.try_join_next().is_some() {}
        reach.archive.publish_status(status(&reach));
        sleep(REVIEW_EVERY).await;
    }
}

pub fn status(reach: &Reach) -> Status {
    let forgeries = ("basin_relay_forgeries_total".to_owned(), reach.forgeries.load(Relaxed));
    let mut status = Status { metrics: [forgeries].into(), ..Status::default() };
    let Some(keyed) = reach.archive.keyed() else {
        status.warnings.push("waiting for the reach's key and roster".into());
        return status;
    };
    let (roster, heard) = (&keyed.in_force(reach.current_epoch()).roster, lock(&reach.heard));
    status.stations_heard = roster.stations.iter().filter(|s| heard.contains(&s.http)).count();
    if status.stations_heard < roster.quorum().one_honest() {
        status
            .warnings
            .push("the relay hears so few stations that all of them may be liars".into());
    }
    // Once caught up it stays so: one troubled reach must not take a relay out of service.
    let not_yet_due = reach.archive.schedule().epoch_at(now_ms().saturating_sub(EVENT_SLACK_MS));
    let due = keyed.first_epoch()..=not_yet_due.saturating_sub(1);
    status.caught_up = reach.archive.status().caught_up || reach.archive.newest_gap(due).is_none();
    status
}

async fn follow(reach: Arc<Reach>, source: String, slowest_retry: Duration) {
    let mut retry = FIRST_RETRY;
    loop {
        let Err(fault) = listen(&reach, &source).await;
        lock(&reach.heard).remove(&source);
        if let Fault::Client(error) = &fault
            && !matches!(error, ClientError::Malformed(_))
        {
            tracing::debug!(reach = %reach.config.reach, source, %fault, "lost a source");
            timeout(retry, reach.founded.notified()).await.ok();
            retry = slowest_retry.min(retry * 2);
        } else {
            tracing::warn!(reach = %reach.config.reach, source, %fault, "dropped a source");
            sleep(RETRY_AFTER_LIE).await;
        }
    }
}

async fn listen(reach: &Arc<Reach>, source: &str) -> Result<Infallible, Fault> {
    let period = Duration::from_millis(reach.config.period_ms);
    let patience = period.saturating_mul(2).saturating_add(Duration::from_millis(EVENT_SLACK_MS));
    let path = reach.path(format!("stream?rosters_after={}", generation_in_force(reach)));
    let resume_after = reach.current_epoch().saturating_sub(2);
    let mut events = reach.client.stream(source, &path, Some(resume_after)).await?;
    let (opened, mut count) = (Instant::now(), 0);
    loop {
        let event = events.next(patience).await?;
        count += 1;
        let periods = opened.elapsed().div_duration_f64(period) as u64;
        if count > SPARE_EVENTS + EVENTS_PER_PERIOD * periods {
            return Err(Fault::Flood);
        }
        if event.kind == "roster" {
            let key = timeout(patience, reach.key_by_way_of(source)).await;
            let key = key.map_err(|_| ClientError::TimedOut)??;
            reach.admit_roster(key, event.json::<RosterJson>()?.into()).await?;
        } else {
            let claim = event.json()?;
            spread::note(reach, source, &claim);
            reach.admit_live(claim).await?;
        }
        lock(&reach.heard).insert(source.to_owned());
    }
}

/// Zero, and so all rosters are asked for, if the relay knows of none that has begun.
fn generation_in_force(reach: &Reach) -> u64 {
    let (Some(keyed), epoch) = (reach.archive.keyed(), reach.current_epoch()) else { return 0 };
    let roster = &keyed.in_force(epoch).roster;
    if roster.from_epoch <= epoch { roster.generation } else { 0 }
}
