//! Keeping the proof of the key good for other relays, and taking the key from a peer whose proof is old.
//!
//! A proof is a record of the witnesses, and only the last two sets of those are trusted (K4). So a
//! relay renews its proof after each change of witnesses. That cannot be done once a reach has closed
//! and its witnesses have gone, and then the pinned key and the first page that it signed must do.

use std::sync::Arc;
use std::time::Duration;

use basin_api::wire::{PageJson, ProofJson};
use basin_protocol::observer;
use basin_reading::SignedPage;
use bytes::Bytes;

use crate::follow::rest_after;
use crate::notices::next_beat;
use crate::reach::{Fault, Reach};

const LOOK_EVERY: Duration = Duration::from_secs(5);

/// Never returns.
pub async fn renew(reach: &Arc<Reach>, witness: &str) {
    let mut good_under = None;
    loop {
        next_beat(LOOK_EVERY).await;
        let newest = Some(reach.newest_roster().scope);
        if good_under == newest || reach.archive.keyed().is_none() {
            continue;
        } else if reach.has_a_good_proof() {
            good_under = newest;
        } else if let Err(fault) = fetch(reach, witness).await {
            rest_after(fault, reach, witness, Duration::ZERO).await;
        }
    }
}

async fn fetch(reach: &Arc<Reach>, witness: &str) -> Result<(), Fault> {
    let ProofJson { proof } =
        reach.services.client.get_json(witness, &reach.path("proofs/key")).await?;
    let _turn = reach.turn.lock().await;
    reach.admit_key(proof.0).await
}

/// Takes an old proof if it names the pinned key, and the peer's first page bears its first epoch out.
pub async fn take_old(reach: &Arc<Reach>, peer: &str, proof: Bytes) -> Result<(), Fault> {
    let (key, first) = observer::claimed_key(&proof).ok_or(Fault::OldProof)?;
    let path = reach.path(format!("pages?from={first}&to={first}"));
    let pages: Vec<PageJson> = reach.services.client.get_json(peer, &path).await?;
    let is_the_first = |it: SignedPage| {
        (it.page.reach, it.page.first_epoch, it.page.previous)
            == (reach.archive.reach(), first, [0; 32])
            && it.verify(&key).is_ok()
    };
    if !pages.into_iter().next().map(SignedPage::from).is_some_and(is_the_first) {
        return Err(Fault::OldProof);
    }
    let _turn = reach.turn.lock().await;
    reach.admit_pinned_key(basin_archive::Keyed { key, first_epoch: first, proof }).await
}
