//! Finding the witnesses again, when those that the relay knew may all have left.
//!
//! A roster proves itself, so anybody may give it: the file beside the charter, or a station.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use basin_archive::wire::{Encoded, MAX_PROOFS_PER_ANSWER};
use basin_node::CharterFile;
use basin_protocol::statement::encode;
use futures_util::stream::{self, StreamExt};
use tokio::time::{sleep, timeout};

use crate::reach::{Reach, lock};

const REVIEW_EVERY: Duration = Duration::from_millis(500);
/// So 14 stations that never answer cost one timeout, and every reach may seek at once.
const STATIONS_AT_ONCE: usize = 8;
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

/// Never returns.
pub async fn run(reach: Arc<Reach>, charter_path: PathBuf) {
    let (period, mut read_bytes) = (Duration::from_millis(reach.archive.schedule().period_ms), 0);
    loop {
        sleep(REVIEW_EVERY).await;
        let known = reach.newest_roster();
        if lock(&reach.heard).len() >= known.witness_quorum().one_honest() {
            continue;
        }
        let file = fs::metadata(CharterFile::rosters_path(&charter_path));
        let bytes = file.map_or(0, |it| it.len());
        if std::mem::replace(&mut read_bytes, bytes) != bytes {
            read_the_file(&reach, charter_path.clone()).await;
        }
        if reach.newest_generation() == known.generation {
            let addresses = Vec::from_iter(known.stations.iter().map(|it| it.http.clone()));
            let ask = |address| ask_a_station(&reach, address);
            stream::iter(addresses).for_each_concurrent(STATIONS_AT_ONCE, ask).await;
        }
        // Stations pay for their bytes.
        if reach.newest_generation() == known.generation {
            sleep(period.saturating_sub(REVIEW_EVERY)).await;
        }
    }
}

async fn read_the_file(reach: &Arc<Reach>, path: PathBuf) {
    let read = tokio::task::spawn_blocking(move || CharterFile::load_rosters(&path)).await;
    let Ok(Ok(rosters)) = read else { return };
    let later = rosters.since(reach.newest_generation() + 1).iter();
    let amendments =
        later.filter_map(|roster| Some(Encoded(encode(roster.amendment.as_ref()?).into())));
    admit(reach, amendments.collect()).await;
}

async fn ask_a_station(reach: &Arc<Reach>, address: String) {
    let path = reach.path(format!("rosters?after={}", reach.newest_generation()));
    let answer = reach.services.client.get_json::<Vec<Encoded>>(&address, &path);
    if let Ok(Ok(mut amendments)) = timeout(ANSWER_TIMEOUT, answer).await {
        amendments.truncate(MAX_PROOFS_PER_ANSWER);
        admit(reach, amendments).await;
    }
}

/// Up to the first that is false.
async fn admit(reach: &Arc<Reach>, amendments: Vec<Encoded>) {
    for Encoded(amendment) in amendments {
        let _turn = reach.turn.lock().await;
        if reach.admit_roster(&amendment).await.is_err() {
            return;
        }
    }
}
