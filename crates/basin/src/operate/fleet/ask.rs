//! Fetching the witnesses' reports, and the rosters by which to check them.
//!
//! Each witness is asked for all its reaches by one task, so one that hangs or dawdles delays no
//! other's answers, and delays the whole by the same time for any number of reaches.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use basin_api::client::{Client, ClientError};
use basin_api::wire::{HealthJson, MAX_HEALTH_PER_ANSWER};
use basin_protocol::health::HealthReport;
use basin_protocol::roster::Rosters;
use basin_protocol::statement::{Signed, decode};
use basin_reading::{ChainPosition, NodeKey};
use futures_util::stream::{self, FuturesUnordered, StreamExt};
use tokio::time::{Instant, timeout};

use crate::shared::source::{REQUEST_TIMEOUT, later_rosters};
use crate::shared::system::now_ms;

const REQUESTS_AT_ONCE: usize = 8;
/// Once most witnesses have answered, the rest get twice the time that they took, and this much more.
const GRACE: Duration = Duration::from_secs(1);

/// Why a witness has given no report that counts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Absence {
    /// With the error.
    Silent(String),
    NotServed,
    Starting,
    Unreadable,
    Unsigned,
    /// It hears nobody in this reach, for lack of these.
    Parked(basin_reading::warning::Means),
    /// Its report is dated so far from this machine's time.
    Stale {
        off_ms: u64,
    },
}

pub type Answer = Result<HealthReport, Absence>;

/// By the reach's index and the witness's seat.
type Fetched = BTreeMap<(usize, usize), Result<HealthJson, Absence>>;

/// For each reach, the answer of each witness of the roster in force.
pub async fn all(reaches: &mut [Rosters]) -> Vec<BTreeMap<NodeKey, Answer>> {
    let client = Client::new(REQUEST_TIMEOUT);
    let newest = |all: &[Rosters]| Vec::from_iter(all.iter().map(|it| it.newest().position()));
    loop {
        let known = newest(reaches);
        let asked = Vec::from_iter(reaches.iter().map(|it| it.in_force(now_ms()).shared()));
        let mut places: BTreeMap<&str, Vec<_>> = BTreeMap::new();
        for (index, roster) in asked.iter().enumerate() {
            for (seat, witness) in roster.witnesses.iter().enumerate() {
                places.entry(&witness.http).or_default().push((index, seat));
            }
        }
        let round =
            Round { client: &client, reaches: RefCell::new(reaches), fetched: RefCell::default() };
        await_most(places.iter().map(|(server, places)| round.ask(server, places)).collect()).await;
        let mut fetched = round.fetched.into_inner();
        // A later roster may name other witnesses.
        if newest(reaches) != known {
            continue;
        }
        let mut answers = vec![BTreeMap::new(); reaches.len()];
        for (index, seat) in places.into_values().flatten() {
            let too_slow = || Err(Absence::Silent(ClientError::TimedOut.to_string()));
            let json = fetched.remove(&(index, seat)).unwrap_or_else(too_slow);
            let witness = asked[index].witnesses[seat].key;
            answers[index]
                .insert(witness, json.and_then(|it| check(it, &reaches[index], &witness)));
        }
        return answers;
    }
}

/// A third of the witnesses may lie, and so may never finish.
async fn await_most(mut tasks: FuturesUnordered<impl Future<Output = ()>>) {
    let (began, most) = (Instant::now(), tasks.len() - tasks.len().saturating_sub(1) / 3);
    tasks.by_ref().take(most).count().await;
    timeout(2 * began.elapsed() + GRACE, tasks.count()).await.ok();
}

struct Round<'a> {
    client: &'a Client,
    reaches: RefCell<&'a mut [Rosters]>,
    fetched: RefCell<Fetched>,
}

impl Round<'_> {
    async fn ask(&self, server: &str, places: &[(usize, usize)]) {
        let requests = places.chunks(MAX_HEALTH_PER_ANSWER).map(|it| self.ask_once(server, it));
        let mut requests = stream::iter(requests).buffer_unordered(REQUESTS_AT_ONCE);
        while let Some(result) = requests.next().await {
            if let Err(error) = result {
                let mut fetched = self.fetched.borrow_mut();
                for place in places {
                    fetched.entry(*place).or_insert(Err(Absence::Silent(error.to_string())));
                }
                return;
            }
        }
    }

    async fn ask_once(&self, server: &str, places: &[(usize, usize)]) -> Result<(), ClientError> {
        let reach = |index: usize| self.reaches.borrow()[index].charter().reach;
        let names = Vec::from_iter(places.iter().map(|place| reach(place.0).to_string()));
        let path = format!("/v1/health?reaches={}", names.join(","));
        let answers: Vec<HealthJson> = self.client.get_json(server, &path).await?;
        for &(index, seat) in places {
            let answer = answers.iter().find(|it| it.reach == reach(index)).cloned();
            if let Some(HealthJson { recovery, generation, .. }) = answer {
                self.catch_up(server, index, ChainPosition { recovery, generation }).await;
            }
            self.fetched.borrow_mut().insert((index, seat), answer.ok_or(Absence::NotServed));
        }
        Ok(())
    }

    /// Each roster proves itself, so one server's answer is enough.
    async fn catch_up(&self, server: &str, index: usize, claimed: ChainPosition) {
        let position = || self.reaches.borrow()[index].newest().position();
        while position() < claimed {
            let (before, known) = (position(), self.reaches.borrow()[index].clone());
            let later = later_rosters(self.client, server, known).await;
            if later.newest().position() <= before {
                return;
            } else if later.newest().position() > position() {
                self.reaches.borrow_mut()[index] = later;
            }
        }
    }
}

pub(super) fn check(json: HealthJson, rosters: &Rosters, witness: &NodeKey) -> Answer {
    let signed: Signed<HealthReport> =
        decode(&json.report.ok_or(Absence::Starting)?.0).or(Err(Absence::Unreadable))?;
    let roster = rosters.get(signed.statement.generation).ok_or(Absence::Unsigned)?;
    signed.check(roster.scope, witness).or(Err(Absence::Unsigned))?;
    Ok(signed.statement)
}
