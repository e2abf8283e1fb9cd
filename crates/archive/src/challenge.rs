//! Pooling the clients' challenges, and handing each its answer (P5).
//!
//! A server's nonce stands for all the clients that wait, and not only for new ones. So whichever of its recent
//! nonces the reach signs, a client that has waited for a moment is in it, whatever other clients do.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use basin_reading::{Batch, Challenge, ChallengeAnswer, Nonce, Signers};
use rand_core::{OsRng, RngCore};
use tokio::sync::{Notify, oneshot, watch};
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use crate::{Archive, lock};

/// The server makes a new nonce at most so often in a period.
const NONCES_PER_PERIOD: u32 = 4;
/// They cover the time for which a client waits.
const KEPT_BATCHES: usize = 16;

type Client = (Nonce, oneshot::Sender<ChallengeAnswer>);

#[derive(Default)]
struct Waiting {
    /// By their number of arrival.
    clients: BTreeMap<u64, Client>,
    arrivals: u64,
    /// Each with the numbers of its clients, the newest last.
    batches: VecDeque<Arc<(Batch, Vec<u64>)>>,
}

/// The challenges that ask for one kind of answer.
#[derive(Default)]
pub(crate) struct Challenges {
    waiting: Mutex<Waiting>,
    changed: Notify,
    emptied: Notify,
    nonce: watch::Sender<Option<Nonce>>,
}

/// A client's place, which it gives up when it is answered, runs out of time or hangs up.
struct Place<'a>(&'a Challenges, u64);

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let mut waiting = lock(&self.0.waiting);
        waiting.clients.remove(&self.1);
        if waiting.clients.is_empty() {
            self.0.changed.notify_one();
            self.0.emptied.notify_waiters();
        }
    }
}

impl Challenges {
    /// `None` if no client waits.
    fn new_nonce(&self) -> Option<Nonce> {
        let (mut waiting, mut own) = (lock(&self.waiting), Nonce([0; 32]));
        if waiting.clients.is_empty() {
            waiting.batches.clear();
            return None;
        }
        OsRng.fill_bytes(&mut own.0);
        let batch = Batch::of(waiting.clients.values().map(|it| it.0), own);
        let (root, numbers) = (batch.root(), waiting.clients.keys().copied().collect());
        waiting.batches.push_back(Arc::new((batch, numbers)));
        if waiting.batches.len() > KEPT_BATCHES {
            waiting.batches.pop_front();
        }
        Some(root)
    }
}

impl Archive {
    /// For the owner: the nonce to put to the witnesses, and `None` while no client waits.
    pub fn challenge(&self, by: Signers) -> watch::Receiver<Option<Nonce>> {
        self.challenges(by).nonce.subscribe()
    }

    /// The owner must have verified the answer for this nonce.
    pub fn record_challenge_answer(&self, nonce: Nonce, answer: &ChallengeAnswer) {
        let mut waiting = lock(&self.challenges(answer.signers()).waiting);
        let Some(found) = waiting.batches.iter().find(|it| it.0.root() == nonce).cloned() else {
            return;
        };
        for (number, mut path) in found.1.iter().zip(found.0.paths()) {
            if let Some((_, client)) = waiting.clients.remove(number) {
                path.extend(&answer.path);
                client.send(ChallengeAnswer { path, ..answer.clone() }).ok();
            }
        }
    }

    /// `None` if no answer comes in time.
    pub async fn answer_challenge(&self, by: Signers, nonce: Nonce) -> Option<ChallengeAnswer> {
        let (challenges, (client, answered)) = (self.challenges(by), oneshot::channel());
        let _place = {
            let waiting = &mut *lock(&challenges.waiting);
            waiting.arrivals += 1;
            waiting.clients.insert(waiting.arrivals, (nonce, client));
            Place(challenges, waiting.arrivals)
        };
        challenges.changed.notify_one();
        let patience = Duration::from_millis(Challenge::patience_ms(self.schedule().period_ms));
        timeout(patience, answered).await.ok()?.ok()
    }

    /// Never returns. It sleeps while no client comes or goes.
    pub async fn pool_challenges(&self, by: Signers, tell_owner: impl Fn(Option<Nonce>)) {
        let challenges = self.challenges(by);
        let tell = |nonce| {
            if challenges.nonce.send_replace(nonce) != nonce {
                tell_owner(nonce);
            }
        };
        loop {
            challenges.changed.notified().await;
            let (emptied, nonce) = (challenges.emptied.notified(), challenges.new_nonce());
            tell(nonce);
            if nonce.is_some() {
                let pause = Duration::from_millis(self.schedule().period_ms) / NONCES_PER_PERIOD;
                let next_at = Instant::now() + pause;
                // A nonce that is left standing would make the next witness spend an answer on it.
                if timeout_at(next_at, emptied).await.is_ok() {
                    tell(None);
                }
                sleep_until(next_at).await;
            }
        }
    }
}
