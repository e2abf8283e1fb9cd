//! After each start a witness asks each other witness once for the spare reports that it lacks.
//!
//! Each is asked by a task of its own, so a slow or lying one holds up no other.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::pin::pin;

use basin_api::client::Client;
use basin_archive::SPARE_REPORT_EPOCHS;
use basin_node::Upkeep;
use basin_protocol::roster::Rosters;
use basin_reading::{NodeKey, ReachId};
use basin_relay::spares::Copying;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::sleep;
use tracing::debug;

use super::shortest_period;

/// A witness that is away is asked again after so many.
const PAUSE_PERIODS: u32 = 12;

/// What one witness has yet to be asked for in one reach.
struct Errand {
    copying: Copying,
    rosters: Rosters,
    address: String,
}

/// A reach waits until it has its history, which matters more.
pub async fn run(client: &Client, upkeep: &Upkeep) -> Infallible {
    let (mut copyings, mut done) = (BTreeMap::new(), BTreeSet::new());
    let (mut tasks, mut busy) = (FuturesUnordered::new(), BTreeSet::new());
    loop {
        let mut pause = pin!(sleep(PAUSE_PERIODS * shortest_period(upkeep)));
        loop {
            let (witness, reaches): (NodeKey, Vec<ReachId>) = tokio::select! {
                () = &mut pause => break,
                Some(ended) = tasks.next() => ended,
            };
            busy.remove(&witness);
            done.extend(reaches.into_iter().map(|reach| (witness, reach)));
        }
        let mut errands = BTreeMap::<NodeKey, Vec<Errand>>::new();
        for reach in upkeep.reaches().iter().filter(|it| it.archive.is_healthy()) {
            let (archive, rosters) = (&reach.archive, reach.rosters());
            if archive.lacks_its_report_files() {
                continue;
            }
            let copying =
                copyings.entry(archive.reach()).or_insert_with(|| Copying::new(archive.clone()));
            // One that has just left may have the only copies. The newest roster has the right address.
            let oldest = rosters.at(archive.open_epoch().saturating_sub(SPARE_REPORT_EPOCHS));
            let listed = rosters.since(oldest.generation).iter().flat_map(|it| &it.witnesses);
            for witness in BTreeMap::from_iter(listed.map(|it| (it.key, it))).into_values() {
                if !busy.contains(&witness.key) && !done.contains(&(witness.key, archive.reach())) {
                    let (copying, address) = (copying.clone(), witness.http.clone());
                    let errand = Errand { copying, rosters: rosters.clone(), address };
                    errands.entry(witness.key).or_default().push(errand);
                }
            }
        }
        for (witness, errands) in errands {
            busy.insert(witness);
            tasks.push(async move { (witness, ask(client, errands).await) });
        }
    }
}

/// One reach at a time. Returns those that are done.
async fn ask(client: &Client, errands: Vec<Errand>) -> Vec<ReachId> {
    let mut done = Vec::new();
    for Errand { copying, rosters, address } in errands {
        let reach = rosters.charter().reach;
        match copying.take_from(client, &rosters, &address).await {
            Ok(()) => done.push(reach),
            Err(why) => debug!(%reach, address, %why, "got no spare reports"),
        }
    }
    done
}
