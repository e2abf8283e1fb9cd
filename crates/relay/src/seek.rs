//! Finding the witnesses again, when those that a relay or a station knew may all have left.
//!
//! A roster proves itself, so anybody may give it: the file beside the charter, a station or a relay.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use basin_api::client::{Client, rosters_path};
use basin_api::wire::{Encoded, MAX_PROOFS_PER_ANSWER};
use basin_archive::now_ms;
use basin_node::{CharterFile, Seeker, add_published_rosters};
use basin_protocol::orders::Order;
use basin_protocol::statement::{decode, encode};
use basin_reading::Roster;
use futures_util::future::join_all;
use futures_util::stream::{self, StreamExt};
use tokio::time::{Instant, sleep, timeout};

use crate::reach::{Reach, lock};

const REVIEW_EVERY: Duration = Duration::from_millis(500);
/// So 14 stations that never answer cost one timeout.
const STATIONS_AT_ONCE: usize = 8;
/// Each holds a file for every station that it has asked, and all reaches lose their witnesses together.
pub(crate) const REACHES_AT_ONCE: usize = 32;
/// Witnesses that await a founding are rightly silent, unless they have all left and lost their disks too.
const ASK_FOUNDERS_EVERY: Duration = Duration::from_secs(600);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

/// Never returns.
pub async fn run(reach: Arc<Reach>, charter_path: PathBuf) {
    let (period, mut read_bytes) = (Duration::from_millis(reach.archive.schedule().period_ms), 0);
    let mut asked_at = Instant::now();
    loop {
        sleep(REVIEW_EVERY).await;
        reach.lacks.subscribe().wait_for(|it| it.witnesses).await.ok();
        let known = reach.newest_roster();
        if hears_an_honest_witness(&reach, &known) {
            continue;
        }
        let file = fs::metadata(CharterFile::rosters_path(&charter_path));
        let bytes = file.map_or(0, |it| it.len());
        if std::mem::replace(&mut read_bytes, bytes) != bytes {
            read_the_file(&reach, charter_path.clone()).await;
        }
        let awaits_founders = reach.archive.keyed().is_none()
            && lock(&reach.told).awaiting_founders() >= known.witness_quorum().one_honest();
        if reach.newest_generation() == known.generation
            && (!awaits_founders || asked_at.elapsed() > ASK_FOUNDERS_EVERY)
        {
            asked_at = Instant::now();
            ask_the_stations(&reach, &known).await;
        }
        // Stations pay for their bytes.
        if reach.newest_generation() == known.generation {
            sleep(period.saturating_sub(REVIEW_EVERY)).await;
        }
    }
}

pub(crate) fn hears_an_honest_witness(reach: &Reach, known: &Roster) -> bool {
    // A closed reach has no later roster to seek.
    reach.archive.is_final() || lock(&reach.heard).len() >= known.witness_quorum().one_honest()
}

async fn ask_the_stations(reach: &Arc<Reach>, known: &Roster) {
    let _turn = reach.services.seeking_turns.acquire().await;
    if hears_an_honest_witness(reach, known) {
        return;
    }
    // Its connections close with it. The shared client would keep one open to every station.
    let client = &Client::new(ANSWER_TIMEOUT);
    let addresses = Vec::from_iter(known.stations.iter().map(|it| it.http.clone()));
    let ask_one = |address: String| async move {
        admit(reach, ask(client, &address, &reach.newest_roster()).await).await;
    };
    stream::iter(addresses).for_each_concurrent(STATIONS_AT_ONCE, ask_one).await;
}

async fn read_the_file(reach: &Arc<Reach>, path: PathBuf) {
    let read = tokio::task::spawn_blocking(move || CharterFile::load_rosters(&path)).await;
    let Ok(Ok(rosters)) = read else { return };
    let _turn = reach.turn.lock().await;
    reach.adopt(rosters).await.ok();
}

pub(crate) async fn ask_a_server(reach: &Arc<Reach>, address: String) {
    admit(reach, ask(&reach.services.client, &address, &reach.newest_roster()).await).await;
}

/// Whether some of the witnesses and these peers answer, and none has a roster that the relay lacked.
pub(crate) async fn has_all_rosters(reach: Arc<Reach>, peers: Vec<String>) -> bool {
    let (known, servers) =
        (reach.newest_roster(), Vec::from_iter(reach.sources().into_iter().chain(peers)));
    let answers = join_all(servers.iter().map(|it| ask(&reach.services.client, it, &known))).await;
    let is_answered = answers.iter().any(Option::is_some);
    for answer in answers {
        admit(&reach, answer).await;
    }
    // A roster that could not be saved has not been taken.
    is_answered && reach.review_its_disk().is_none() && reach.newest_roster().scope == known.scope
}

/// What the server says are the next rosters, if it answers.
async fn ask(client: &Client, address: &str, known: &Roster) -> Option<Vec<Encoded>> {
    let path = rosters_path(known);
    let answer = timeout(ANSWER_TIMEOUT, client.get_json::<Vec<Encoded>>(address, &path)).await;
    Some(answer.ok()?.ok()?.into_iter().take(MAX_PROOFS_PER_ANSWER).collect())
}

/// Up to the first that is false.
async fn admit(reach: &Arc<Reach>, amendments: Option<Vec<Encoded>>) {
    for Encoded(amendment) in amendments.into_iter().flatten() {
        let _turn = reach.turn.lock().await;
        if reach.admit_roster(&amendment).await.is_err() {
            return;
        }
    }
}

/// B1: a station asks its relays, since it may reach no other station. Blocks until each has
/// no more to give, and the station has its links again, stops or leaves.
pub fn seek_for_station(seeker: Seeker) -> io::Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let client = Client::new(ANSWER_TIMEOUT);
        join_all(seeker.relays.iter().map(|relay| attend(&seeker, &client, relay))).await;
    });
    Ok(())
}

/// Each relay has its own pace, so none holds up another.
async fn attend(seeker: &Seeker, client: &Client, relay: &str) {
    let (archive, mut known) = (&seeker.archive, (*seeker.rosters).clone());
    let period = Duration::from_millis(archive.schedule().period_ms);
    loop {
        add_published_rosters(&mut known, archive);
        let (mut shown, after) = (known.clone(), known.newest());
        for Encoded(bytes) in ask(client, relay, after).await.into_iter().flatten() {
            let Ok(amendment) = decode(&bytes) else { break };
            if !shown.add(&amendment, now_ms()).unwrap_or(false) {
                break;
            }
            seeker.hand_in(encode(&Order::Amend(amendment)).into());
        }
        if shown.newest().scope != after.scope {
            // The machine may have stopped, and then takes none.
            sleep(REVIEW_EVERY).await;
            if !archive.amendments_after(after.position()).is_empty() {
                continue;
            }
        }
        if !seeker.lacks_links() {
            return;
        }
        // Stations pay for their bytes.
        sleep(period).await;
    }
}
