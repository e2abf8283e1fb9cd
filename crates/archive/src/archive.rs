//! One reach as its server knows it: the store, the key, the rosters and the owner's status.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use basin_reading::{Epoch, GroupKey, Outcome, ReachId, Schedule, SignedRoster, SignedScorecard};
use tokio::sync::watch;

use crate::wire::OutcomeJson;
use crate::{Conflict, Store, StoreError, lock, now_ms};

/// Enough for the roster in force and those that are signed but not yet in force.
const ROSTERS_KEPT: usize = 3;

/// What the owner of an archive tells its operator.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Status {
    pub caught_up: bool,
    pub stations_heard: usize,
    /// For a witness: recent epochs that it has durably closed. It vouches for these to relays.
    pub closed: Vec<RangeInclusive<Epoch>>,
    /// Prometheus samples: a name with any labels, and its value. The `reach` label is added.
    pub metrics: BTreeMap<String, u64>,
    pub warnings: Vec<String>,
    /// Further facts by name, each a JSON value.
    pub documents: BTreeMap<&'static str, String>,
}

/// A reach's key and its newest rosters.
#[derive(Clone, Debug)]
pub struct Keyed {
    pub key: GroupKey,
    /// Oldest first, and never empty.
    rosters: Vec<Arc<SignedRoster>>,
}

impl Keyed {
    pub fn rosters(&self) -> &[Arc<SignedRoster>] {
        &self.rosters
    }

    pub fn newest(&self) -> &SignedRoster {
        &self.rosters[self.rosters.len() - 1]
    }

    /// The roster that signs this epoch, or the oldest one kept.
    pub fn in_force(&self, epoch: Epoch) -> &SignedRoster {
        let begun = self.rosters.iter().rfind(|signed| signed.roster.from_epoch <= epoch);
        begun.unwrap_or(&self.rosters[0])
    }

    pub fn first_epoch(&self) -> Epoch {
        self.newest().roster.first_epoch
    }
}

/// A handle that any thread may use. Clones share everything.
#[derive(Clone)]
pub struct Archive(Arc<Shared>);

struct Shared {
    reach: ReachId,
    schedule: Schedule,
    store: Store,
    keyed: Mutex<Option<Arc<Keyed>>>,
    expects_roster: AtomicBool,
    scorecard: Mutex<Option<Arc<SignedScorecard>>>,
    status: Mutex<Arc<Status>>,
    conflicts: AtomicU64,
    changes: watch::Sender<()>,
}

impl Archive {
    /// Makes `dir` if need be. It belongs to this reach's archive alone.
    pub fn open(dir: &Path, reach: ReachId, schedule: Schedule) -> Result<Self, StoreError> {
        Ok(Self(Arc::new(Shared {
            reach,
            schedule,
            store: Store::open(dir, reach)?,
            keyed: Mutex::default(),
            expects_roster: AtomicBool::new(false),
            scorecard: Mutex::default(),
            status: Mutex::default(),
            conflicts: AtomicU64::new(0),
            changes: watch::Sender::new(()),
        })))
    }

    pub fn reach(&self) -> ReachId {
        self.0.reach
    }

    pub fn schedule(&self) -> Schedule {
        self.0.schedule
    }

    /// Blocks until the outcomes are durable, then serves them. Conflicts are also logged and
    /// counted.
    pub fn record(&self, outcomes: &[(Epoch, Outcome)]) -> Result<Vec<Conflict>, StoreError> {
        let conflicts = self.0.store.record(outcomes)?;
        self.0.changes.send_replace(());
        for &Conflict { epoch, kept, dropped } in &conflicts {
            let evidence = [kept, dropped].map(|outcome| self.json(epoch, Some(outcome)));
            let evidence = serde_json::to_string(&evidence).unwrap_or_default();
            tracing::error!(reach = %self.reach(), epoch, evidence, "two outcomes for one epoch");
        }
        self.0.conflicts.fetch_add(conflicts.len() as u64, Relaxed);
        Ok(conflicts)
    }

    /// Says that the owner has pinned a key, so that the reach has a past even if no roster is known.
    pub fn expect_roster(&self) {
        self.0.expects_roster.store(true, Relaxed);
    }

    /// Serves the key at once, and the roster from its `from_epoch` on. Rosters live in memory, so
    /// the owner publishes them again at every start.
    pub fn publish_roster(&self, key: GroupKey, roster: SignedRoster) {
        let mut keyed = lock(&self.0.keyed);
        let mut rosters = keyed.as_ref().map_or_else(Vec::new, |keyed| keyed.rosters.clone());
        let generation = roster.roster.generation;
        let Err(at) = rosters.binary_search_by_key(&generation, |kept| kept.roster.generation)
        else {
            return;
        };
        rosters.insert(at, Arc::new(roster));
        rosters.drain(..rosters.len().saturating_sub(ROSTERS_KEPT));
        *keyed = Some(Arc::new(Keyed { key, rosters }));
        drop(keyed);
        self.0.changes.send_replace(());
    }

    /// Serves a scorecard, unless it already serves one as new. It too lives in memory.
    pub fn publish_scorecard(&self, signed: SignedScorecard) {
        let mut held = lock(&self.0.scorecard);
        if held.as_ref().is_none_or(|held| held.scorecard.epoch < signed.scorecard.epoch) {
            *held = Some(Arc::new(signed));
        }
    }

    /// Cheap, and wakes nobody.
    pub fn publish_status(&self, status: Status) {
        *lock(&self.0.status) = Arc::new(status);
    }

    pub fn outcome(&self, epoch: Epoch) -> Option<Outcome> {
        self.0.store.outcome(epoch)
    }

    /// One entry for each epoch of the range, which the caller keeps short.
    pub fn outcomes(&self, epochs: RangeInclusive<Epoch>) -> Vec<Option<Outcome>> {
        self.0.store.outcomes(epochs)
    }

    /// The newest epoch of the range that has no outcome.
    pub fn newest_gap(&self, epochs: RangeInclusive<Epoch>) -> Option<Epoch> {
        self.0.store.newest_gap(epochs)
    }

    /// The newest epoch that has an outcome.
    pub fn newest(&self) -> Option<Epoch> {
        self.0.store.newest()
    }

    /// The newest signed outcome.
    pub fn latest(&self) -> Option<OutcomeJson> {
        self.0.store.newest_signed().map(|(epoch, outcome)| self.json(epoch, Some(outcome)))
    }

    /// `None` until a roster is published.
    pub fn keyed(&self) -> Option<Arc<Keyed>> {
        lock(&self.0.keyed).clone()
    }

    /// No epoch before this one has an outcome. `None` until the reach is known to have a key.
    pub fn earliest_epoch(&self) -> Option<Epoch> {
        let without_roster = || self.0.expects_roster.load(Relaxed).then_some(0);
        self.keyed().map(|keyed| keyed.first_epoch()).or_else(without_roster)
    }

    pub fn scorecard(&self) -> Option<Arc<SignedScorecard>> {
        lock(&self.0.scorecard).clone()
    }

    pub fn status(&self) -> Arc<Status> {
        lock(&self.0.status).clone()
    }

    /// Signals every new outcome and roster.
    pub fn changes(&self) -> watch::Receiver<()> {
        self.0.changes.subscribe()
    }

    /// The first epoch that is still open. A slow clock does not reopen what has an outcome.
    pub fn open_epoch(&self) -> Epoch {
        let after_newest = self.newest().map_or(0, |newest| newest.saturating_add(1));
        self.schedule().epoch_at(now_ms()).max(after_newest)
    }

    pub fn json(&self, epoch: Epoch, outcome: Option<Outcome>) -> OutcomeJson {
        OutcomeJson::new(self.reach(), self.schedule(), epoch, outcome)
    }

    pub(crate) fn conflicts(&self) -> u64 {
        self.0.conflicts.load(Relaxed)
    }

    pub(crate) fn store(&self) -> &Store {
        &self.0.store
    }
}
