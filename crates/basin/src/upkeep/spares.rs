//! A witness asks each other witness for the spare reports that it lacks: once after each start, and once
//! before it says that one of them may leave (R4).
//!
//! Each is asked by a task of its own, so a slow or lying one holds up no other.

mod tally;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::pin::pin;
use std::time::Instant;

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

use self::tally::{Progress, Tally, Try};
use super::shortest_period;

/// A witness that is away is asked again after so many.
const PAUSE_PERIODS: u32 = 12;

/// One reach's copying, for the start or for a removal.
struct Round {
    archive: Archive,
    occasion: Option<u64>,
    copying: Copying,
    tally: Tally,
}

/// What one witness has yet to be asked for in one reach.
struct Errand {
    occasion: Option<u64>,
    copying: Copying,
    rosters: Rosters,
    address: String,
}

type Results = Vec<(ReachId, Option<u64>, Try)>;

/// After a start a reach waits until it has its history, which matters more.
pub async fn run(client: &Client, upkeep: &Upkeep) -> Infallible {
    let (mut rounds, mut periods) = (BTreeMap::<ReachId, Round>::new(), 0_u32);
    let (mut tasks, mut busy) = (FuturesUnordered::new(), BTreeSet::new());
    let mut progress = Progress::new(Instant::now());
    loop {
        let mut pause = pin!(sleep(shortest_period(upkeep)));
        loop {
            let (witness, results): (NodeKey, Results) = tokio::select! {
                () = &mut pause => break,
                Some(ended) = tasks.next() => ended,
            };
            busy.remove(&witness);
            for (reach, occasion, ended) in results {
                let round = rounds.get_mut(&reach).filter(|it| it.occasion == occasion);
                round.into_iter().for_each(|it| it.note(witness, ended, &progress));
            }
        }
        progress.note(Instant::now(), rounds.values().map(|it| it.copying.gains()).sum());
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
            round.tally.expect(listed.keys().copied(), &rosters.newest().witness_keys());
            for witness in listed.into_values().filter(|it| !busy.contains(&it.key)) {
                if round.tally.is_due(&witness.key, is_awaited, periods == 0) {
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
            round.note_if_over(&progress);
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
        Self { archive: archive.clone(), occasion, copying, tally: Tally::new(Instant::now()) }
    }

    fn note(&mut self, witness: NodeKey, ended: Try, progress: &Progress) {
        self.tally.note(&witness, ended);
        self.note_if_over(progress);
    }

    fn note_if_over(&self, progress: &Progress) {
        let over = self.occasion.filter(|_| self.tally.is_over(Instant::now(), progress));
        over.into_iter().for_each(|it| self.archive.note_copied_for(it));
    }
}

/// One reach at a time. A witness that does not answer for one is not waited for in the others.
async fn ask(client: &Client, errands: Vec<Errand>) -> Results {
    let (mut results, mut silent) = (Vec::new(), BTreeSet::new());
    for Errand { occasion, copying, rosters, address } in errands {
        let (reach, gains) = (rosters.charter().reach, copying.gains());
        let taken = match silent.contains(&address) {
            true => Err(ClientError::TimedOut.into()),
            false => copying.take_from(client, &rosters, &address).await,
        };
        let ended = match taken {
            Ok(()) => Try::Done,
            Err(_) if copying.gains() > gains => Try::BrokenOff,
            Err(_) => Try::Failed,
        };
        results.push((reach, occasion, ended));
        if let Err(why) = taken {
            debug!(%reach, address, %why, "got no spare reports");
            silent.extend(matches!(why, Untaken::Client(ClientError::TimedOut)).then_some(address));
        }
    }
    results
}
