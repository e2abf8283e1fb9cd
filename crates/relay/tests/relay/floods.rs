//! What a lying witness can make a relay keep, and what a stranger can make it do.

use std::time::{Duration, Instant};

use basin_reading::Outcome;
use futures_util::future::join_all;

use crate::rig::{Group, Rig, client, eventually, next};

/// A proof ends with its three votes, each a seat and a signature, after their count.
fn pad(proof: &[u8]) -> Vec<u8> {
    const VOTE_BYTES: usize = 1 + 64;
    const COPIES: usize = 1400;
    let (head, votes) = proof.split_at(proof.len() - 3 * VOTE_BYTES);
    let count = [(3 * COPIES) as u8 | 0x80, ((3 * COPIES) >> 7) as u8];
    [&head[..head.len() - 1], &count, &votes.repeat(COPIES)].concat()
}

/// "Every question reads a whole file, of up to 100 KB", and a file holds 256 epochs.
#[tokio::test]
async fn a_proof_of_missed_is_kept_no_longer_than_an_honest_one() {
    let mut rig = Rig::new(Group::unhurried(), 2);
    rig.start(0..2);
    let (relay, epoch) = (rig.relay(), rig.group.now() - 1);
    relay.until_keyed().await;
    let proof = rig.proof_of_missed(epoch..=epoch);
    rig.witnesses[0].miss(epoch..=epoch, pad(&proof).into());
    eventually("the relay has judged it", async || {
        relay.archive.outcome(epoch).is_some() || relay.metric("basin_relay_forgeries_total") > 0
    })
    .await;
    rig.witnesses[1].miss(epoch..=epoch, proof.clone());
    relay.until_holding((epoch, Outcome::Missed)).await;
    let kept = relay.archive.missed_proofs(epoch..=epoch);
    assert_eq!(Vec::from_iter(kept.iter().map(|it| it.len())), [proof.len()]);
}

#[tokio::test]
async fn replays_of_the_whole_history_delay_no_reading() {
    let mut rig = Rig::new(Group::unhurried(), 120_000);
    rig.start(0..1);
    let (relay, now) = (rig.relay(), rig.group.now());
    let (_, signed) = rig.group.reading(now - 1);
    relay.archive.record(&Vec::from_iter((rig.first_epoch..now).map(|it| (it, signed)))).unwrap();
    relay.until_keyed().await;
    let (client, path) = (client(), "/v1/reaches/r07/stream");
    let mut dam = client.stream(&relay.http, path, None).await.unwrap();
    let _unread = join_all((0..300).map(|_| client.stream(&relay.http, path, Some(0)))).await;
    rig.witnesses[0].record(&[rig.group.reading(now)]);
    let signed_at = Instant::now();
    assert_eq!(next(&mut dam).await, (now, rig.group.verdict(now)));
    assert!(signed_at.elapsed() < Duration::from_secs(2), "{:?}", signed_at.elapsed());
}
