//! Turns at work that may wait for a reach's disk.
//!
//! Such work runs on a pool of threads, a few at a time. One that has not returned after [`HUNG_AFTER`]
//! gives its turn to the next, and from then on holds up only its own kind of work for its own reach.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex};

use basin_archive::{HUNG_AFTER, lock};
use basin_reading::ReachId;
use tokio::sync::Semaphore;
use tokio::task::{spawn_blocking, yield_now};
use tokio::time::timeout;

/// A route, and whether the request is for a short span.
pub type Kind = (String, bool);

pub struct Queues {
    turns_of_a_kind: usize,
    of_all: Arc<Semaphore>,
    kinds: Mutex<BTreeMap<Kind, OfKind>>,
}

struct OfKind {
    turns: Arc<Semaphore>,
    reaches: BTreeMap<Option<ReachId>, Arc<Queue>>,
}

impl Queues {
    /// All kinds together get one turn more, so that a crowd of one kind leaves a thread free.
    pub fn new(turns_of_a_kind: usize) -> Self {
        let of_all = Semaphore::new(turns_of_a_kind + 1).into();
        Self { turns_of_a_kind, of_all, kinds: Mutex::default() }
    }

    pub fn of(&self, kind: Kind, reach: Option<ReachId>) -> Arc<Queue> {
        let (mut kinds, turns) =
            (lock(&self.kinds), || Semaphore::new(self.turns_of_a_kind).into());
        let kind = kinds
            .entry(kind)
            .or_insert_with(|| OfKind { turns: turns(), reaches: BTreeMap::new() });
        let first = || {
            Queue {
                of_reach: turns(),
                of_kind: kind.turns.clone(),
                of_all: self.of_all.clone(),
                gives_shared_answers: false.into(),
            }
            .into()
        };
        kind.reaches.entry(reach).or_insert_with(first).clone()
    }
}

/// For one kind of work on one reach.
pub struct Queue {
    of_reach: Arc<Semaphore>,
    of_kind: Arc<Semaphore>,
    of_all: Arc<Semaphore>,
    /// Its last answer was a shared one. Those read the disk only while they are built.
    pub gives_shared_answers: AtomicBool,
}

impl Queue {
    /// `None` if the server is stopping.
    pub async fn run_aside<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let own_turn = self.of_reach.clone().acquire_owned().await;
        let shared_turns = (self.of_kind.acquire().await, self.of_all.acquire().await);
        let mut running = spawn_blocking(move || (work(), own_turn));
        let in_time = timeout(HUNG_AFTER, &mut running).await;
        drop(shared_turns);
        let done = match in_time {
            Ok(done) => done,
            Err(_) => running.await,
        };
        done.ok().map(|(result, _)| result)
    }

    /// For work that reads no disk, since a change of threads halves its rate.
    pub async fn run_here<T>(&self, work: impl FnOnce() -> T) -> T {
        let is_free = self.of_kind.available_permits() > 0;
        let _turn = self.of_kind.acquire().await;
        if is_free {
            // The rest of a crowd now joins this queue, and so leaves the runtime's.
            yield_now().await;
        }
        work()
    }
}
