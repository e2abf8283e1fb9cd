//! Taking what the other relays hold.
//!
//! A cache serves the feed and the overview whole from one relay, so each must hold the newest readings
//! that any of them has. A peer is trusted no more than a witness: all that it sends proves itself. It
//! never counts as a witness that is heard, so it cannot make a relay believe that it has caught up.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use basin_api::ReportedEvents;
use basin_api::client::{Client, ClientError};
use basin_api::wire::ProofJson;
use basin_reading::ReachId;
use basin_residents::{AlertMemory, Borrower};
use basin_server::UnstagedAtPeers;
use bytes::Bytes;
use futures_util::future::join_all;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{sleep, timeout};

use crate::follow::{admit, rest_after};
use crate::notices::next_beat;
use crate::reach::{Fault, Reach, lock};
use crate::{key_proof, mend, reports};

const OPEN_TIMEOUT: Duration = Duration::from_secs(8);
const ALERTS_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY: Duration = Duration::from_secs(1);
/// A peer that floods is read no faster than this. An honest one sends one outcome a period.
const EVENT_PAUSE: Duration = Duration::from_millis(10);

/// Never returns. It copies the reports that it lacks of the last `report_epochs`.
pub async fn run(reach: Arc<Reach>, peer: String, report_epochs: u64) {
    let follow = async {
        while let Err(fault) = listen(&reach, &peer).await {
            lock(&reach.streamed).remove(&peer);
            rest_after(fault, &reach, &peer, RETRY).await;
        }
    };
    tokio::join!(
        follow,
        mend::fill_gaps(&reach, &peer),
        crate::report_gaps::fill(&reach, &peer, 1..report_epochs, None)
    );
}

/// While a message here is unexpired, it keeps asking for the peer's. Never returns.
pub async fn hear_warnings(reach: Arc<Reach>, peer: String, alerts: AlertMemory) {
    let id = reach.archive.reach();
    alerts.hear(id, &peer, &[]);
    loop {
        if alerts.has_a_message(id, reach.archive.present_ms()) {
            let answer = ask(&reach.services.client, &peer, format!("/alerts/{id}/standing")).await;
            alerts.hear(id, &peer, &answer);
        }
        next_beat(RETRY).await;
    }
}

/// Keeps asking a peer for the alerts of the reaches that this relay cannot vouch for. Never returns.
pub async fn borrow_alerts(client: Client, peer: String, borrower: Borrower) {
    loop {
        for id in borrower.lacking() {
            borrower.take(id, &peer, &ask(&client, &peer, format!("/alerts/{id}/entries")).await);
            sleep(EVENT_PAUSE).await;
        }
        sleep(RETRY).await;
    }
}

/// Keeps a peer's last word on the reaches for which it has no flood stages. Once the peer is silent, nothing
/// else can tell `basin fleet` whether residents have lost their warnings. Never returns.
pub async fn hear_of_stages(client: Client, peer: String, unstaged: UnstagedAtPeers) {
    #[derive(serde::Deserialize)]
    struct Health {
        #[serde(default)]
        without_stages: BTreeSet<String>,
    }
    loop {
        let answer = ask(&client, &peer, "/healthz".into()).await;
        if let Ok(Health { mut without_stages }) = serde_json::from_slice(&answer) {
            without_stages.retain(|it| it.parse().is_ok_and(|id: ReachId| id.to_string() == *it));
            lock(&unstaged).insert(peer.clone(), without_stages);
        }
        sleep(RETRY).await;
    }
}

/// While no peer answers, takes the reaches whose witnesses it does not hear from the cache, which may still reach
/// a peer. Otherwise each relay could be the newer on some reach, and the cache's feed would lack a flood.
/// Never returns.
pub async fn turn_to_the_cache(
    client: Client,
    (cache, peers): (String, Vec<String>),
    reaches: Vec<(Arc<Reach>, u64)>,
) {
    let (mut tasks, mut followed) = (JoinSet::new(), BTreeMap::<usize, AbortHandle>::new());
    loop {
        let is_cut_off = |at: &usize| reaches[*at].0.lacks.borrow().witnesses;
        let mut wanted = BTreeSet::from_iter((0..reaches.len()).filter(is_cut_off));
        if !wanted.is_empty() {
            let answers =
                join_all(peers.iter().map(|it| ask(&client, it, "/healthz".into()))).await;
            wanted.retain(|_| answers.iter().all(Bytes::is_empty));
        }
        followed.extract_if(.., |at, _| !wanted.contains(at)).for_each(|(_, task)| task.abort());
        while tasks.try_join_next().is_some() {}
        for at in wanted {
            let (reach, report_epochs) = reaches[at].clone();
            followed
                .entry(at)
                .or_insert_with(|| tasks.spawn(run(reach, cache.clone(), report_epochs)));
        }
        sleep(RETRY).await;
    }
}

/// Empty, if the peer gives no answer in time.
async fn ask(client: &Client, peer: &str, path: String) -> Bytes {
    let answer = timeout(ALERTS_TIMEOUT, client.get(peer, &path)).await;
    answer.ok().and_then(Result::ok).map(|it| it.body).unwrap_or_default()
}

async fn listen(reach: &Arc<Reach>, peer: &str) -> Result<(), Fault> {
    let period = Duration::from_millis(reach.archive.schedule().period_ms);
    let path = reach.path(format!("stream?rosters_after={}", reach.newest_generation()));
    let open = reach.services.client.stream_with_reports(peer, &path, None);
    let events = timeout(OPEN_TIMEOUT, open).await.map_err(|_| ClientError::TimedOut)??;
    let (mut events, patience) =
        (ReportedEvents::new(events), period.saturating_mul(3).saturating_add(RETRY));
    loop {
        let event = reports::next_event(reach, &mut events, patience).await?;
        match admit(reach, &event).await {
            Err(Fault::OldProof) => {
                key_proof::take_old(reach, peer, event.json::<ProofJson>()?.proof.0).await?
            }
            admitted => admitted?,
        }
        reach.note_streamed(peer, &event);
        sleep(EVENT_PAUSE).await;
    }
}
