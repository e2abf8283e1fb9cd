//! Getting reports back from relays that `peers` lacks.
//!
//! Witnesses delete reports on the receipts of the relays that they know, so those relays have the only copies.
//! A relay therefore copies from each one that so many witnesses name that one of them is honest.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::ReportRetention;
use crate::config::is_host_and_port;
use crate::reach::Reach;
use crate::report_gaps::{copy_floods, fill};

/// No more are taken from one witness.
const MOST_RELAYS: usize = 16;

/// The relays that each witness has last named, by its address.
#[derive(Default)]
pub struct Keepers(watch::Sender<BTreeMap<String, BTreeSet<String>>>);

impl Keepers {
    pub fn note(&self, witness: &str, header: &str) {
        let named = header.split(',').filter(|it| is_host_and_port(it)).take(MOST_RELAYS);
        let named = BTreeSet::from_iter(named.map(String::from));
        self.0.send_if_modified(|all| all.insert(witness.into(), named.clone()) != Some(named));
    }
}

/// It leaves out the `known` addresses: the relay's own, and its peers'. It never returns.
pub async fn copy_from_the_unlisted(reach: Arc<Reach>, known: Vec<String>, rule: ReportRetention) {
    let (mut named, mut tasks, mut followed) =
        (reach.keepers.0.subscribe(), JoinSet::new(), BTreeSet::new());
    loop {
        let roster = reach.newest_roster();
        let mut counts = BTreeMap::<String, usize>::new();
        for witness in &roster.witnesses {
            for relay in named.borrow().get(&witness.http).into_iter().flatten() {
                *counts.entry(relay.clone()).or_default() += 1;
            }
        }
        counts.retain(|relay, count| {
            *count >= roster.witness_quorum().one_honest() && !known.contains(relay)
        });
        if !counts.keys().eq(&followed) {
            tasks.shutdown().await;
            followed = counts.into_keys().collect();
            for relay in followed.clone() {
                tracing::info!(reach = %reach.archive.reach(), relay, "copies reports from a relay that `peers` lacks");
                tasks.spawn(copy_floods(reach.clone(), relay.clone(), rule.clone()));
                let (reach, ages) = (reach.clone(), 1..rule.kept_epochs());
                tasks.spawn(async move { fill(&reach, &relay, ages, None).await });
            }
        }
        named.changed().await.ok();
    }
}
