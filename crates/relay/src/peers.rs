//! Taking what the other relays hold.
//!
//! A cache serves the feed and the overview whole from one relay, so each must hold the newest readings
//! that any of them has. A peer is trusted no more than a witness: all that it sends proves itself. It
//! never counts as a witness that is heard, so it cannot make a relay believe that it has caught up.

use std::sync::Arc;
use std::time::Duration;

use basin_api::ReportedEvents;
use basin_api::client::{Client, ClientError};
use basin_api::wire::ProofJson;
use basin_residents::{AlertMemory, Borrower};
use bytes::Bytes;
use tokio::time::{sleep, timeout};

use crate::follow::{admit, rest_after};
use crate::notices::next_beat;
use crate::reach::{Fault, Reach};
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
        sleep(EVENT_PAUSE).await;
    }
}
