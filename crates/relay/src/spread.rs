//! Handing the stations a reading that liars have kept from them.
//!
//! Liars can complete a signature, serve it, and tell no station. The honest ones then make their
//! own, but while they lack shares that takes a ceremony, and meanwhile this relay would serve what
//! they cannot. So a reading that too few stations have streamed by its deadline is posted to the rest.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use basin_archive::now_ms;
use basin_archive::wire::{OutcomeJson, Verdict};
use basin_reading::{Epoch, Outcome};
use futures_util::future::join_all;
use hyper::StatusCode;
use tokio::time::{sleep, timeout};

use crate::reach::{Reach, lock};

/// Longer than a repair may take. After that the stations can sign it themselves.
const KEPT_EPOCHS: u64 = 24;
/// An honest stream opens with no older epoch.
const STREAMED_EPOCHS: u64 = 2;
const EPOCHS_PER_ROUND: usize = 4;
const ROUND_MS: u64 = 1000;

/// For each recent reading, the sources that have shown that they hold it.
#[derive(Default)]
pub struct Holders(BTreeMap<Epoch, BTreeSet<String>>);

impl Holders {
    pub fn note(&mut self, source: &str, claim: &OutcomeJson, now: Epoch) {
        let is_recent = claim.epoch.abs_diff(now) <= STREAMED_EPOCHS;
        if is_recent && matches!(claim.verdict, Verdict::Signed { .. }) {
            self.0.entry(claim.epoch).or_default().insert(source.to_owned());
        }
    }
}

/// A round starts at each deadline, and then regularly.
pub async fn run(reach: Arc<Reach>) {
    loop {
        let epoch = reach.current_epoch();
        let left_ms = reach.archive.schedule().deadline_ms(epoch).saturating_sub(now_ms());
        let length = Duration::from_millis(ROUND_MS.min(left_ms + 1));
        let posts = lacking(&reach, epoch).into_iter().map(|(to, it)| post(&reach, to, it));
        let _ = tokio::join!(timeout(length, join_all(posts)), sleep(length));
    }
}

/// The past readings that perhaps only liars hold, each with every living station that may lack it.
fn lacking(reach: &Reach, now: Epoch) -> Vec<(String, Epoch)> {
    let Some(keyed) = reach.archive.keyed() else { return Vec::new() };
    let roster = &keyed.in_force(now).roster;
    let stations = || roster.stations.iter().map(|station| &station.http);
    let (heard, mut holders) = (lock(&reach.heard), lock(&reach.holders));
    let is_scarce = |held: &BTreeSet<String>| {
        stations().filter(|it| held.contains(*it)).count() < roster.quorum().one_honest()
    };
    let kept_epochs = |held: &_| if is_scarce(held) { KEPT_EPOCHS } else { STREAMED_EPOCHS };
    holders.0.retain(|epoch, held| epoch.abs_diff(now) <= kept_epochs(held));
    let scarce = holders.0.range(..now).rev().filter(|(_, held)| is_scarce(held));
    let owed = scarce.take(EPOCHS_PER_ROUND).flat_map(|(epoch, held)| {
        let without = stations().filter(|it| heard.contains(*it) && !held.contains(*it));
        without.map(|station| (station.clone(), *epoch))
    });
    owed.collect()
}

async fn post(reach: &Reach, station: String, epoch: Epoch) {
    let outcome @ Some(Outcome::Signed { .. }) = reach.archive.outcome(epoch) else { return };
    let reading = OutcomeJson::new(reach.config.reach, reach.archive.schedule(), epoch, outcome);
    let Ok(body) = serde_json::to_vec(&reading) else { return };
    let answer = reach.client.post(&station, &reach.path("readings"), body.into()).await;
    if answer.is_ok_and(|answer| answer.status == StatusCode::OK) {
        lock(&reach.holders).0.entry(epoch).or_default().insert(station);
    }
}
