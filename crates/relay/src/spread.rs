//! Handing the stations a reading that liars have kept from them.
//!
//! Liars can complete a signature, serve it, and tell no station. The honest ones then make their
//! own, but while they lack shares that takes a ceremony, and meanwhile this relay would serve what
//! they cannot. So a reading that too few stations have streamed is posted to the rest: once soon
//! enough for them to have it on time, and from its deadline on until they have it.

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

/// An hour at the usual period, where repairs under faults have taken minutes. This bounds the
/// memory too, since an epoch that is kept names fewer stations than a quorum.
const KEPT_EPOCHS: u64 = 720;
/// An honest stream opens with no older epoch.
const STREAMED_EPOCHS: u64 = 2;
/// For each station.
const POSTS_PER_ROUND: usize = 4;
const ROUND_MS: u64 = 1000;
/// How often to look for the open epoch's reading, until it has come.
const GLANCE: Duration = Duration::from_millis(250);
/// An honest coordinator sends its signature to all at once, so the other streams follow within this.
const PATIENCE: Duration = Duration::from_millis(500);

type Sources = BTreeSet<String>;

/// For each epoch that is recent or scarce, the sources that have shown that they hold its reading.
#[derive(Default)]
pub struct Holders(BTreeMap<Epoch, Sources>);

impl Holders {
    /// An epoch that nobody streams as signed is noted too, for a liar may show it when asked.
    /// Returns whether this is the first word of an epoch that is already past.
    fn note(&mut self, source: &str, claim: &OutcomeJson, now: Epoch) -> bool {
        if claim.epoch.abs_diff(now) > STREAMED_EPOCHS {
            return false;
        }
        let is_overdue = claim.epoch < now && !self.0.contains_key(&claim.epoch);
        let held = self.0.entry(claim.epoch).or_default();
        held.extend(matches!(claim.verdict, Verdict::Signed { .. }).then(|| source.to_owned()));
        is_overdue
    }

    /// The past epochs that are scarce and not missed, the newest first, each with whether the relay
    /// has its reading. Forgets what will not be asked again.
    fn scarce(
        &mut self,
        now: Epoch,
        is_scarce: impl Fn(&Sources) -> bool,
        outcome: impl Fn(Epoch) -> Option<Outcome>,
    ) -> Vec<(Epoch, bool)> {
        let mut scarce = Vec::new();
        self.0.retain(|&epoch, held| {
            let age = epoch.abs_diff(now);
            if epoch < now && age <= KEPT_EPOCHS && is_scarce(held) {
                let outcome = outcome(epoch);
                if outcome != Some(Outcome::Missed) {
                    scarce.push((epoch, outcome.is_some()));
                    return true;
                }
            }
            // One more, since `now` may be the next epoch.
            age <= STREAMED_EPOCHS + 1
        });
        scarce.reverse();
        scarce
    }
}

/// Notes what a source has streamed.
pub fn note(reach: &Reach, source: &str, claim: &OutcomeJson) {
    if lock(&reach.holders).note(source, claim, reach.current_epoch()) {
        reach.overdue.notify_one();
    }
}

pub async fn run(reach: Arc<Reach>) {
    tokio::join!(spread_open(&reach), spread_past(&reach));
}

async fn spread_open(reach: &Reach) {
    loop {
        let epoch = reach.current_epoch();
        let left_ms = reach.archive.schedule().deadline_ms(epoch).saturating_sub(now_ms()) + 1;
        let hand_on = async {
            while reach.archive.outcome(epoch).is_none() {
                sleep(GLANCE).await;
            }
            sleep(PATIENCE).await;
            // What will be owed at the deadline, unless it is posted now.
            let owed = lacking(reach, epoch + 1).into_iter().flatten();
            join_all(owed.filter(|(_, it)| *it == epoch).map(|(to, it)| post(reach, to, it))).await;
        };
        let left = Duration::from_millis(left_ms);
        let _ = tokio::join!(timeout(left, hand_on), sleep(left));
    }
}

/// A round starts at each deadline, and then regularly while anything is scarce.
async fn spread_past(reach: &Reach) {
    loop {
        let epoch = reach.current_epoch();
        let left_ms = reach.archive.schedule().deadline_ms(epoch).saturating_sub(now_ms()) + 1;
        let Some(lacking) = lacking(reach, epoch) else {
            timeout(Duration::from_millis(left_ms), reach.overdue.notified()).await.ok();
            continue;
        };
        let length = Duration::from_millis(ROUND_MS.min(left_ms));
        let posts = lacking.into_iter().map(|(to, it)| post(reach, to, it));
        let _ = tokio::join!(timeout(length, join_all(posts)), sleep(length));
    }
}

/// The past readings that perhaps only liars hold, each with a living station that may lack it.
/// `None` if no past epoch needs watching.
fn lacking(reach: &Reach, now: Epoch) -> Option<Vec<(String, Epoch)>> {
    let Some(keyed) = reach.archive.keyed() else { return Some(Vec::new()) };
    let roster = &keyed.in_force(now).roster;
    let stations = || roster.stations.iter().map(|station| &station.http);
    let (heard, mut holders) = (lock(&reach.heard), lock(&reach.holders));
    let is_scarce = |held: &Sources| {
        stations().filter(|it| held.contains(*it)).nth(roster.quorum().max_faulty()).is_none()
    };
    let scarce = holders.scarce(now, is_scarce, |epoch| reach.archive.outcome(epoch));
    // Each has its own share of the round, so one that takes nothing holds up no other.
    let owed = |station: &String| {
        let lacks = |epoch| holders.0.get(epoch).is_some_and(|held| !held.contains(station));
        let lacked = scarce.iter().filter(|(epoch, is_signed)| *is_signed && lacks(epoch));
        Vec::from_iter(lacked.take(POSTS_PER_ROUND).map(|(epoch, _)| (station.clone(), *epoch)))
    };
    (!scarce.is_empty())
        .then(|| stations().filter(|it| heard.contains(*it)).flat_map(owed).collect())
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

#[cfg(test)]
mod tests {
    use basin_reading::{ReachId, Schedule, Signature};

    use super::*;

    fn signed() -> Option<Outcome> {
        Some(Outcome::Signed { level_mm: 3400, signature: Signature::from_bytes(&[0; 64]) })
    }

    fn streamed(epochs: &[(Epoch, Option<Outcome>)]) -> Holders {
        let (mut holders, schedule) =
            (Holders::default(), Schedule { period_ms: 5000, phase_ms: 0 });
        for &(epoch, outcome) in epochs {
            holders.note("liar", &OutcomeJson::new(ReachId(1), schedule, epoch, outcome), epoch);
        }
        holders
    }

    fn owed(
        holders: &mut Holders,
        now: Epoch,
        outcome: fn(Epoch) -> Option<Outcome>,
    ) -> Vec<Epoch> {
        let scarce = holders.scarce(now, |held| held.len() < 2, outcome);
        scarce.into_iter().filter_map(|(epoch, is_signed)| is_signed.then_some(epoch)).collect()
    }

    #[test]
    fn a_scarce_reading_is_owed_for_an_hour_however_the_relay_came_by_it() {
        let mut holders = streamed(&[(0, signed()), (1, None)]);
        assert_eq!(owed(&mut holders, 720, |_| signed()), [1, 0]);
        assert!(owed(&mut holders, 722, |_| signed()).is_empty());
        assert!(holders.0.is_empty());
    }

    #[test]
    fn a_false_claim_is_not_owed_and_is_forgotten_once_its_epoch_is_missed() {
        let mut holders = streamed(&[(0, signed()), (1, signed()), (2, signed())]);
        let truth = |epoch| [signed(), None, Some(Outcome::Missed)][epoch as usize];
        assert_eq!(owed(&mut holders, 10, truth), [0]);
        assert!(holders.0.keys().eq(&[0, 1]));
    }
}
