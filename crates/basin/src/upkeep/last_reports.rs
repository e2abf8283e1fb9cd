//! A witness that has fetched the last reading of a dark reach also fetches that epoch's reports.
//!
//! They prove the scale of that reading and all earlier ones, which a relay that hears no other witness
//! cannot prove otherwise (O11). The copying of [spare reports](super::spares) comes a minute later at best.

use std::collections::BTreeMap;
use std::convert::Infallible;

use basin_api::client::Client;
use basin_node::Upkeep;
use basin_reading::{Epoch, ReachId};
use basin_relay::spares::Copying;
use futures_util::{StreamExt, stream};
use tokio::time::sleep;

use super::shortest_period;

const REACHES_AT_ONCE: usize = 8;
/// For each reading. The reports may have expired everywhere.
const TRIES: u32 = 3;

pub async fn run(client: &Client, upkeep: &Upkeep) -> Infallible {
    let mut tries_left = BTreeMap::<ReachId, (Epoch, u32)>::new();
    loop {
        sleep(shortest_period(upkeep)).await;
        let mut errands = Vec::new();
        for reach in upkeep.reaches() {
            let archive = &reach.archive;
            let Some((epoch, _)) = archive.store().newest_signed() else { continue };
            // A reach that signs brings the next epoch's reports by itself.
            if archive.open_epoch() <= epoch + 2 || archive.lacks_its_report_files() {
                continue;
            }
            let known = tries_left.get(&archive.reach()).filter(|it| it.0 == epoch);
            if let Some(left) = known.map_or(TRIES, |it| it.1).checked_sub(1) {
                let (id, copying) = (archive.reach(), Copying::new(archive.clone()));
                let rosters = reach.rosters();
                errands.push(async move {
                    let is_held = copying.take_a_bracket(client, &rosters, epoch).await;
                    (id, (epoch, if is_held { 0 } else { left }))
                });
            }
        }
        let ended = stream::iter(errands).buffer_unordered(REACHES_AT_ONCE);
        tries_left.extend(ended.collect::<Vec<_>>().await);
    }
}
