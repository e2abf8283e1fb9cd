//! Fetching a reach's scorecard.
//!
//! A scorecard is never urgent. From when the next one may exist, the relay asks one source an
//! epoch, each in turn, so a source that keeps it back or shows an old one delays it by one turn.

use std::sync::Arc;
use std::time::Duration;

use basin_archive::now_ms;
use basin_archive::wire::ScorecardJson;
use basin_reading::Scorecard;
use tokio::time::sleep;

use crate::reach::{Fault, Reach};

pub async fn run(reach: Arc<Reach>) {
    let schedule = reach.archive.schedule();
    for turn in 0.. {
        // The next middle of an epoch, when a station's uplink is idle.
        let half_ms = schedule.period_ms / 2;
        let at_ms =
            schedule.tick_ms(schedule.epoch_at(now_ms() + half_ms)) + schedule.period_ms - half_ms;
        sleep(Duration::from_millis(at_ms.saturating_sub(now_ms()))).await;
        let age = |held: &Scorecard| reach.current_epoch().saturating_sub(held.epoch);
        if reach.archive.scorecard().is_some_and(|held| age(&held.scorecard) < Scorecard::EPOCHS) {
            continue;
        }
        let sources = reach.sources();
        if let Some(source) = sources.get(turn % sources.len().max(1))
            && let Err(fault) = fetch(&reach, source).await
        {
            tracing::debug!(reach = %reach.config.reach, source, %fault, "got no scorecard");
        }
    }
}

async fn fetch(reach: &Reach, source: &str) -> Result<(), Fault> {
    let json: ScorecardJson = reach.client.get_json(source, &reach.path("scorecard")).await?;
    reach.admit_scorecard(json.into())
}
