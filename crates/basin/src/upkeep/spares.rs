//! A witness asks each other witness for the spare reports that it lacks: once after each start, and once
//! before it says that one of them may leave (R4).
//!
//! Each is asked by a task of its own, so a slow or lying one holds up no other.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::pin::pin;

use basin_api::client::{Client, ClientError};
use basin_archive::{Archive, SPARE_REPORT_EPOCHS};
use basin_node::Upkeep;
use basin_protocol::roster::Rosters;
use basin_reading::{NodeKey, ReachId};
use basin_relay::spares::{Copying, Untaken};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::sleep;
use tracing::debug;

use super::shortest_period;

/// A witness that is away is asked again after so many.
const PAUSE_PERIODS: u32 = 12;
/// A removal waits for so many tries, a period apart. It cannot wait for ever, or a dead witness could not be removed.
const TRIES: u32 = 4;

/// How the copying from one witness stands.
#[derive(Clone, Copy, Default)]
struct Asked {
    failures: u32,
    /// It gave all that it has.
    is_done: bool,
}

impl Asked {
    fn note(&mut self, is_done: bool) {
        (self.is_done, self.failures) = (is_done, self.failures.saturating_add((!is_done).into()));
    }

    fn holds_up_a_removal(&self) -> bool {
        !self.is_done && self.failures < TRIES
    }
}

/// One reach's copying, for the start or for a removal.
struct Round {
    archive: Archive,
    occasion: Option<u64>,
    copying: Copying,
    /// The witnesses that have been asked.
    asked: BTreeMap<NodeKey, Asked>,
    /// So many are to be asked.
    witnesses: usize,
}

/// What one witness has yet to be asked for in one reach.
struct Errand {
    occasion: Option<u64>,
    copying: Copying,
    rosters: Rosters,
    address: String,
}

type Results = Vec<(ReachId, Option<u64>, bool)>;

/// After a start a reach waits until it has its history, which matters more.
pub async fn run(client: &Client, upkeep: &Upkeep) -> Infallible {
    let (mut rounds, mut periods) = (BTreeMap::<ReachId, Round>::new(), 0_u32);
    let (mut tasks, mut busy) = (FuturesUnordered::new(), BTreeSet::new());
    loop {
        let mut pause = pin!(sleep(shortest_period(upkeep)));
        loop {
            let (witness, results): (NodeKey, Results) = tokio::select! {
                () = &mut pause => break,
                Some(ended) = tasks.next() => ended,
            };
            busy.remove(&witness);
            for (reach, occasion, is_done) in results {
                let round = rounds.get_mut(&reach).filter(|it| it.occasion == occasion);
                round.into_iter().for_each(|it| it.note(witness, is_done));
            }
        }
        periods = (periods + 1) % PAUSE_PERIODS;
        let mut errands = BTreeMap::<NodeKey, Vec<Errand>>::new();
        for reach in upkeep.reaches() {
            let (archive, occasion) = (&reach.archive, reach.archive.occasion_to_copy());
            let is_awaited = occasion.is_some_and(|it| !archive.has_copied_spare_reports(it));
            if !(is_awaited || periods == 0 && archive.is_healthy())
                || archive.lacks_its_report_files()
            {
                continue;
            }
            let round = rounds.entry(archive.reach()).or_insert_with(|| Round::new(archive));
            if round.occasion != occasion {
                *round = Round::new(archive);
            }
            // One that has just left may have the only copies. The newest roster has the right address.
            let rosters = reach.rosters();
            let oldest = rosters.at(archive.open_epoch().saturating_sub(SPARE_REPORT_EPOCHS));
            let listed = rosters.since(oldest.generation).iter().flat_map(|it| &it.witnesses);
            let listed = BTreeMap::from_iter(listed.map(|it| (it.key, it)));
            round.asked.retain(|key, _| listed.contains_key(key));
            round.witnesses = listed.len();
            for witness in listed.into_values().filter(|it| !busy.contains(&it.key)) {
                let is_due = |it: &Asked| {
                    (is_awaited && it.holds_up_a_removal()) || (!it.is_done && periods == 0)
                };
                if round.asked.get(&witness.key).is_none_or(is_due) {
                    let (copying, address) = (round.copying.clone(), witness.http.clone());
                    let (occasion, rosters) = (round.occasion, rosters.clone());
                    errands.entry(witness.key).or_default().push(Errand {
                        occasion,
                        copying,
                        rosters,
                        address,
                    });
                }
            }
            round.note_if_over();
        }
        for (witness, errands) in errands {
            busy.insert(witness);
            tasks.push(async move { (witness, ask(client, errands).await) });
        }
    }
}

impl Round {
    fn new(archive: &Archive) -> Self {
        let (occasion, copying) = (archive.occasion_to_copy(), Copying::new(archive.clone()));
        Self { archive: archive.clone(), occasion, copying, asked: BTreeMap::new(), witnesses: 0 }
    }

    fn note(&mut self, witness: NodeKey, is_done: bool) {
        self.asked.entry(witness).or_default().note(is_done);
        self.note_if_over();
    }

    fn note_if_over(&self) {
        let finished = self.asked.values().filter(|it| !it.holds_up_a_removal()).count();
        let over = self.occasion.filter(|_| finished >= self.witnesses);
        over.into_iter().for_each(|it| self.archive.note_copied_for(it));
    }
}

/// One reach at a time. A witness that does not answer for one is not waited for in the others.
async fn ask(client: &Client, errands: Vec<Errand>) -> Results {
    let (mut results, mut silent) = (Vec::new(), BTreeSet::new());
    for Errand { occasion, copying, rosters, address } in errands {
        let reach = rosters.charter().reach;
        let taken = match silent.contains(&address) {
            true => Err(ClientError::TimedOut.into()),
            false => copying.take_from(client, &rosters, &address).await,
        };
        results.push((reach, occasion, taken.is_ok()));
        if let Err(why) = taken {
            debug!(%reach, address, %why, "got no spare reports");
            silent.extend(matches!(why, Untaken::Client(ClientError::TimedOut)).then_some(address));
        }
    }
    results
}

#[cfg(test)]
mod tests {
    use super::Asked;

    #[test]
    fn a_failed_copy_holds_up_a_removal_until_it_succeeds_or_has_failed_four_times() {
        let holds_up = |results: &[bool]| {
            let mut asked = Asked::default();
            results.iter().for_each(|it| asked.note(*it));
            asked.holds_up_a_removal()
        };
        assert!(holds_up(&[false]) && holds_up(&[false; 3]));
        assert!(!holds_up(&[true]) && !holds_up(&[false, true]) && !holds_up(&[false; 4]));
    }
}
