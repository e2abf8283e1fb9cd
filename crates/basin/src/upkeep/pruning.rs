//! A station's `keep_history`: it deletes what is older, but only as far as the witnesses hold it.
//!
//! Witnesses that have lost their disks get history back from the stations. So a station needs the
//! fresh, signed word of a quorum, which leaves two honest copies among four witnesses. Each of them must
//! also have just read those epochs from its disk.

use std::convert::Infallible;
use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::{Context, Result};
use basin_api::client::Client;
use basin_api::wire::PageJson;
use basin_node::{OpenReach, Upkeep};
use basin_reading::{Epoch, Member, SignedPage};
use futures_util::future::join_all;
use tokio::time::sleep;
use tracing::{info, warn};

use crate::authority::unverified_status::Answer;
use crate::shared::system::now_ms;

/// The pause between two rounds doubles from the first to the longest, so a new limit is applied soon
/// after the start.
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(600);
/// Whoever is on the path could show an older answer again.
const MAX_ANSWER_AGE_MS: u64 = 60_000;

pub async fn run(client: &Client, upkeep: &Upkeep) -> Infallible {
    let mut pause = FIRST_PAUSE;
    loop {
        sleep(pause).await;
        pause = LONGEST_PAUSE.min(2 * pause);
        for reach in upkeep.reaches() {
            if let Err(why) = prune(client, &reach).await {
                warn!(reach = %reach.archive.reach(), "old history is kept for now: {why:#}");
            }
        }
    }
}

async fn prune(client: &Client, reach: &OpenReach) -> Result<()> {
    let archive = &reach.archive;
    let spans = archive.old_spans()?;
    for span in &spans {
        // A disk that is too full for a page must still be pruned.
        if let Err(why) = fetch_pages(client, reach, span).await {
            warn!(reach = %archive.reach(), "cannot save an old page: {why:#}");
        }
    }
    if !archive.can_prune()? {
        return Ok(());
    }
    let held_before = held_by_a_quorum(client, reach, &spans).await;
    let files = archive.prune(held_before.context("too few witnesses say that they hold it")?)?;
    info!(reach = %archive.reach(), files, "deleted old history");
    Ok(())
}

/// An outcome stays until its page shows that it is not the only copy. A station that was away for
/// longer than its limit copies no page so old, so they are fetched here.
async fn fetch_pages(
    client: &Client,
    reach: &OpenReach,
    span: &RangeInclusive<Epoch>,
) -> Result<()> {
    let archive = &reach.archive;
    let unpaged = || archive.first_held_without_a_page(span.clone());
    let Some(keyed) = unpaged().and(archive.keyed()) else { return Ok(()) };
    for witness in &reach.rosters().in_force(now_ms()).witnesses {
        while let Some(epoch) = unpaged() {
            let path = format!("/v1/reaches/{}/pages?from={epoch}&to={epoch}", archive.reach());
            let answer: Vec<PageJson> =
                client.get_json(&witness.http, &path).await.unwrap_or_default();
            let is_genuine =
                |it: &SignedPage| it.page.reach == archive.reach() && it.verify(&keyed.key).is_ok();
            if let Some(signed) = answer.into_iter().next().map(SignedPage::from).filter(is_genuine)
            {
                archive.record_page(&signed)?;
            }
            if unpaged() == Some(epoch) {
                break;
            }
        }
    }
    Ok(())
}

/// The epoch before which a quorum of witnesses hold every outcome and page, and have read these spans.
async fn held_by_a_quorum(
    client: &Client,
    reach: &OpenReach,
    spans: &[RangeInclusive<Epoch>],
) -> Option<Epoch> {
    let rosters = reach.rosters();
    let roster = rosters.in_force(now_ms());
    let path = format!("/v1/reaches/{}/status", roster.reach);
    let ask = async |witness: &Member| {
        let mut read_before = spans.iter().map(|it| it.end().saturating_add(1)).max()?;
        for span in spans {
            let (first, last) = (*span.start(), span.end());
            let path = format!("/v1/reaches/{}/holds?from={first}&to={last}", roster.reach);
            if !client.get_json(&witness.http, &path).await.unwrap_or(false) {
                read_before = first;
                break;
            }
        }
        let status = client.get_json(&witness.http, &path).await.ok()?;
        let answer = Answer::check(&status, roster, &witness.key)?;
        let is_fresh = answer.time_ms.abs_diff(now_ms()) <= MAX_ANSWER_AGE_MS;
        Some(answer.keys.whole_before.min(read_before)).filter(|it| is_fresh && *it > 0)
    };
    let answers = join_all(roster.witnesses.iter().map(|it| ask(it))).await;
    let mut epochs = Vec::from_iter(answers.into_iter().flatten());
    epochs.sort_unstable();
    epochs.into_iter().nth_back(roster.witness_quorum().settling() - 1)
}
