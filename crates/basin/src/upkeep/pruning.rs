//! A station's `keep_history`: it deletes what is older, but only as far as the witnesses hold it.
//!
//! Witnesses that have lost their disks get history back from the stations. So a station needs the
//! fresh, signed word of a quorum, which leaves two honest copies among four witnesses.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result};
use basin_node::{OpenReach, Upkeep};
use basin_reading::{Epoch, Member};
use basin_relay::client::Client;
use futures_util::future::join_all;
use tokio::time::sleep;
use tracing::{info, warn};

use crate::authority::hearsay::Answer;
use crate::system::now_ms;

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
    if !archive.can_prune()? {
        return Ok(());
    }
    let held_before = held_by_a_quorum(client, reach).await;
    let files = archive.prune(held_before.context("too few witnesses say that they hold it")?)?;
    info!(reach = %archive.reach(), files, "deleted old history");
    Ok(())
}

/// The epoch before which a quorum of witnesses hold every outcome and page.
async fn held_by_a_quorum(client: &Client, reach: &OpenReach) -> Option<Epoch> {
    let rosters = reach.rosters();
    let roster = rosters.in_force(now_ms());
    let path = format!("/v1/reaches/{}/status", roster.reach);
    let ask = async |witness: &Member| {
        let status = client.get_json(&witness.http, &path).await.ok()?;
        let answer = Answer::check(&status, roster, &witness.key)?;
        let is_fresh = answer.time_ms.abs_diff(now_ms()) <= MAX_ANSWER_AGE_MS;
        Some(answer.keys.whole_before).filter(|it| is_fresh && *it > 0)
    };
    let answers = join_all(roster.witnesses.iter().map(|it| ask(it))).await;
    let mut epochs = Vec::from_iter(answers.into_iter().flatten());
    epochs.sort_unstable();
    epochs.into_iter().nth_back(roster.witness_quorum().settling() - 1)
}
