//! After each start a witness asks each other witness once for the spare reports that it lacks.

use std::collections::BTreeMap;
use std::convert::Infallible;

use basin_api::client::Client;
use basin_node::Upkeep;
use tokio::time::sleep;
use tracing::debug;

use super::shortest_period;
use crate::shared::system::now_ms;

/// A witness that is away is asked again after so many.
const PAUSE_PERIODS: u32 = 12;

/// One reach at a time, and only once it has its history, which matters more.
pub async fn run(client: &Client, upkeep: &Upkeep) -> Infallible {
    // For each reach: the epoch by which it had caught up, and the witnesses that it has copied from.
    let mut progress = BTreeMap::new();
    loop {
        sleep(PAUSE_PERIODS * shortest_period(upkeep)).await;
        for reach in upkeep.reaches().iter().filter(|it| it.archive.is_healthy()) {
            let (archive, rosters) = (&reach.archive, reach.rosters());
            let (end, done) = progress
                .entry(archive.reach())
                .or_insert_with(|| (archive.open_epoch(), Vec::new()));
            for witness in &rosters.in_force(now_ms()).witnesses {
                if done.contains(&witness.key) {
                    continue;
                }
                match basin_relay::spares::copy(client, (archive, &rosters), &witness.http, *end)
                    .await
                {
                    Ok(()) => done.push(witness.key),
                    Err(why) => {
                        debug!(reach = %archive.reach(), witness.name, %why, "got no spare reports")
                    }
                }
            }
        }
    }
}
