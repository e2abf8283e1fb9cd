//! Learning rosters that the authority signed alone, as earlier releases did (O10).
//!
//! The thief of a replaced key could sign such a roster too. So they count only together with a record
//! that was settled under them, by witnesses that are known here already.

use std::sync::Arc;
use std::time::Duration;

use basin_api::client::Client;
use basin_api::wire::{Encoded, ProofJson};
use basin_archive::now_ms;
use basin_protocol::observer::cross_bridge;
use basin_protocol::roster::Rosters;
use basin_protocol::statement::decode;
use tokio::time::timeout;

use crate::reach::Reach;

/// Such a thief could also go on signing rosters for ever.
const PATIENCE: Duration = Duration::from_secs(10);

/// These rosters and all that the server has after them, if its newest record vouches for those.
pub async fn fetch(client: &Client, server: &str, known: &Rosters) -> Option<Rosters> {
    let reach = known.charter().reach;
    let fetch = async {
        let ProofJson { proof } =
            client.get_json(server, &format!("/v1/reaches/{reach}/proofs/key")).await.ok()?;
        let (mut shown, mut amendments) = (known.clone(), Vec::new());
        loop {
            let path = format!("/v1/reaches/{reach}/rosters?after={}", shown.newest().generation);
            let answer: Vec<Encoded> = client.get_json(server, &path).await.ok()?;
            if answer.is_empty() {
                return cross_bridge(known, &amendments, &proof.0, now_ms())
                    .filter(|_| !amendments.is_empty());
            }
            for Encoded(bytes) in answer {
                let amendment = decode(&bytes).ok()?;
                shown.restore(&amendment, 0).ok().filter(|is_new| *is_new)?;
                amendments.push(amendment);
            }
        }
    };
    timeout(PATIENCE, fetch).await.ok()?
}

/// Whether the relay has learned such rosters from this server.
pub(crate) async fn cross(reach: &Arc<Reach>, server: &str) -> bool {
    let Some(rosters) = fetch(&reach.services.client, server, &reach.known_rosters()).await else {
        return false;
    };
    let _turn = reach.turn.lock().await;
    reach.adopt(rosters).await.is_ok()
}
