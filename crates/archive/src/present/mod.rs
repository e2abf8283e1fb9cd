//! Asking the witnesses about the present (P1 to P3).
//!
//! "This roster is in force" and "this epoch is open" both deny that there is news, and no clock or
//! archive can show that. So a server says either only on answers that the witnesses gave *after*
//! the client's question came. A lease would save the round trip, but fails on a machine whose
//! clocks all stop.
//!
//! The server runs one *round* at a time for each reach. Questions that come meanwhile share the
//! next. The archive's owner carries the round's nonce to the witnesses, and checks their signatures.

mod answers;
mod clock;

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use basin_reading::{Batch, Epoch, NodeKey, Nonce, Roster, SignedPresent};
use rand_core::{OsRng, RngCore};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep, timeout};

pub(crate) use self::answers::Confirmed;
use self::answers::{Answers, CLOCKS_AGREE_MS};
use self::clock::Clock;
pub use self::clock::since_boot;
use crate::{Archive, lock};

/// A round that anybody waits for asks so many times, since a question or an answer may be lost.
const TRIES: u32 = 3;
const LEAST_PATIENCE: Duration = Duration::from_millis(1500);
/// Two round trips, since a question may have to wait for the round before its own, and as much again.
const PATIENCE_DELTAS: u64 = 4;
/// A cellular link stalls for up to 2 s, and a cache gives a relay 3 s.
const STALL_PATIENCE: Duration = Duration::from_secs(1);
/// A greater step forwards is borne out by an outcome within a period, if it is right.
const DOUBTED_STEP_PERIODS: u64 = 2;
/// A server that has been idle may run so many rounds back to back.
const SAVED_ROUNDS: u32 = 20;
/// The last few of them are for clients with a nonce, so that a dam does not wait behind a crowd.
const ROUNDS_KEPT_FOR_NONCES: u32 = 4;
/// Without any question, the time is renewed so often.
const RENEW_EVERY: Duration = Duration::from_secs(60);
/// Or each period while it is in doubt, and at least so often.
const SLOWEST_RECHECK: Duration = Duration::from_secs(5);
/// Streams are woken only for a greater correction of the time, since they may be very many.
const SMALL_CORRECTION_MS: u64 = 100;

#[derive(Default)]
pub(crate) struct Rounds {
    /// The way to the server's rounds. Each round empties the queue.
    questions: Mutex<Option<mpsc::UnboundedSender<Question>>>,
    /// The nonce of the running round.
    nonce: watch::Sender<Option<Nonce>>,
    /// The answers to it so far.
    answers: watch::Sender<Answers>,
    clock: Clock,
    knows_the_time: AtomicBool,
    /// A quorum has answered the running round, or else the last.
    is_in_touch: AtomicBool,
}

struct Question {
    /// A client that sends one gets the answers, with the path from this nonce.
    nonce: Option<Nonce>,
    /// The round goes on for as long as further answers could confirm that this epoch is open.
    coming: Epoch,
    /// Each reply improves on the one before.
    replies: mpsc::UnboundedSender<Reply>,
}

struct Reply {
    confirmed: Option<Confirmed>,
    answers: Arc<Answers>,
    path: Vec<Nonce>,
}

async fn until_a_nonce(queue: &mut mpsc::UnboundedReceiver<Question>, taken: &mut Vec<Question>) {
    while taken.last().is_none_or(|it| it.nonce.is_none())
        && let Some(question) = queue.recv().await
    {
        taken.push(question);
    }
}

impl Archive {
    /// For the owner: the nonce to put to the witnesses, and `None` between rounds. The same nonce
    /// is signalled again for each further try.
    pub fn question(&self) -> watch::Receiver<Option<Nonce>> {
        self.rounds().nonce.subscribe()
    }

    /// Whether an answer of this witness to this nonce is worth checking.
    pub fn awaits_answer(&self, nonce: Nonce, witness: &NodeKey) -> bool {
        self.rounds().answers.borrow().awaits(nonce, witness) && self.has_listed_witness(witness)
    }

    /// The owner must have verified the answer for this nonce.
    pub fn record_answer(&self, nonce: Nonce, answer: SignedPresent) {
        self.rounds().answers.send_if_modified(|answers| answers.add(nonce, answer));
    }

    /// Unix time by the witnesses' last answers. An outcome proves that its epoch has begun.
    pub fn present_ms(&self) -> u64 {
        let proven_ms = self.newest(0..=Epoch::MAX).map_or(0, |it| self.schedule().tick_ms(it));
        self.rounds().clock.now_ms().max(proven_ms)
    }

    /// Whether a quorum has told it the time since its start. Until then it goes by its wall clock.
    pub fn knows_the_time(&self) -> bool {
        self.rounds().knows_the_time.load(Acquire)
    }

    /// What a quorum of witnesses confirms after this call, unless they take too long.
    pub async fn confirm(&self) -> Option<Confirmed> {
        self.confirm_open(Epoch::MAX).await
    }

    /// The same, but a server that has been in touch until now asks for longer. Its link may have stalled,
    /// or the round before may have waited for a further witness.
    pub async fn confirm_patiently(&self) -> Option<Confirmed> {
        if !self.rounds().is_in_touch.load(Acquire) || self.is_final() {
            return self.confirm().await;
        }
        let keep_asking = async {
            loop {
                if let confirmed @ Some(_) = self.ask(None, Epoch::MAX).recv().await?.confirmed {
                    return confirmed;
                }
            }
        };
        timeout(self.patience() + STALL_PATIENCE, keep_asking).await.ok()?
    }

    /// Whether a quorum of witnesses confirms that no reading newer than its latest is lacking.
    pub async fn confirm_latest(&self) -> bool {
        self.confirm().await.is_some_and(|it| self.holds_all_between_latest_and(it.first_open))
    }

    /// Until a quorum has told it the time, sets its time back to the most that this can be, if an
    /// honest clock has shown at most `most_ms` since `asked_at`, by [`since_boot`].
    pub fn limit_the_time(&self, most_ms: u64, asked_at: Duration) {
        if !self.knows_the_time() && self.rounds().clock.now_ms() > most_ms {
            self.rounds().clock.correct(most_ms, asked_at);
            self.signal_change();
        }
    }

    /// Like [`Archive::confirm`], but while this epoch is in doubt it waits for the other witnesses too. One liar in
    /// a quorum can cast that doubt, and must gain no more by it than by silence.
    pub async fn confirm_open(&self, coming: Epoch) -> Option<Confirmed> {
        if let confirmed @ Some(_) = self.confirmed_for_good() {
            return confirmed;
        }
        let (mut replies, mut best) = (self.ask(None, coming), None);
        let listen = async {
            while let Some(reply) = replies.recv().await {
                best = reply.confirmed.or(best.take());
            }
        };
        timeout(self.patience(), listen).await.ok();
        best
    }

    /// Whatever the witnesses answer to a client's nonce, be it too little to confirm anything.
    pub async fn answers_to(&self, nonce: Nonce) -> Vec<SignedPresent> {
        let reply = self.ask(Some(nonce), Epoch::MAX).recv().await;
        reply.map_or_else(Vec::new, |it| it.answers.by_way_of(&it.path))
    }

    /// Has a round begin, without waiting for it.
    pub(crate) fn ask_the_witnesses(&self) {
        self.ask(None, Epoch::MAX);
    }

    fn ask(&self, nonce: Option<Nonce>, coming: Epoch) -> mpsc::UnboundedReceiver<Reply> {
        let (replies, replied) = mpsc::unbounded_channel();
        if let Some(questions) = &*lock(&self.rounds().questions) {
            questions.send(Question { nonce, coming, replies }).ok();
        }
        replied
    }

    fn patience(&self) -> Duration {
        let delta_ms = self.roster_at(Epoch::MAX).map_or(0, |it| it.settings.delta_ms);
        LEAST_PATIENCE.max(Duration::from_millis(delta_ms.saturating_mul(PATIENCE_DELTAS)))
    }

    /// However many clients ask, rounds begin `interval` apart in the long run.
    pub async fn run_rounds(&self, interval: Duration) {
        let (sender, mut queue) = mpsc::unbounded_channel();
        *lock(&self.rounds().questions) = Some(sender);
        let recheck = SLOWEST_RECHECK.min(Duration::from_millis(self.schedule().period_ms));
        let (mut questions, mut paid_until) = (Vec::<Question>::new(), Instant::now());
        while !self.is_past_questions() {
            let is_confirmed = self.run_round(std::mem::take(&mut questions)).await;
            let (renew_at, newest) = (Instant::now() + RENEW_EVERY, self.newest(0..=Epoch::MAX));
            while timeout(recheck, queue.recv_many(&mut questions, 1)).await.is_err() {
                // Witnesses that neither answer nor settle an epoch may be overloaded.
                let is_futile = !is_confirmed && self.newest(0..=Epoch::MAX) == newest;
                let is_in_doubt = (!self.outcomes_fit_the_time() && !is_futile)
                    || self.unexplained_leap().is_some();
                if !self.knows_the_time() || is_in_doubt || renew_at <= Instant::now() {
                    break;
                }
            }
            paid_until = paid_until.max(Instant::now()) + interval;
            let wait =
                |saved_rounds| (paid_until - Instant::now()).checked_sub(interval * saved_rounds);
            if let Some(wait) = wait(SAVED_ROUNDS - ROUNDS_KEPT_FOR_NONCES) {
                timeout(wait, until_a_nonce(&mut queue, &mut questions)).await.ok();
            }
            if let Some(wait) = wait(SAVED_ROUNDS) {
                sleep(wait).await;
            }
            questions.extend(std::iter::from_fn(|| queue.try_recv().ok()));
        }
    }

    /// Nothing else shows a pause in which every clock of the machine stood still.
    fn outcomes_fit_the_time(&self) -> bool {
        let running = self.schedule().epoch_at(self.rounds().clock.now_ms());
        self.newest(0..=Epoch::MAX)
            .is_some_and(|it| (running.saturating_sub(2)..=running).contains(&it))
    }

    /// Returns whether a quorum confirmed the present.
    async fn run_round(&self, questions: Vec<Question>) -> bool {
        let (rounds, mut own) = (self.rounds(), Nonce([0; 32]));
        OsRng.fill_bytes(&mut own.0);
        let batch = Batch::of(questions.iter().filter_map(|it| it.nonce), own);
        let mut paths = batch.paths();
        let with_path =
            |it: Question| (it.nonce.and_then(|_| paths.next()).unwrap_or_default(), it);
        let mut waiting = Vec::from_iter(questions.into_iter().map(with_path));
        let (began, leap, mut is_confirmed) = (since_boot(), self.unexplained_leap(), false);
        rounds.answers.send_replace(Answers::to(batch.root()));
        let tries = if waiting.is_empty() && self.knows_the_time() { 1 } else { TRIES };
        for tries_left in (0..tries).rev() {
            let answers = Arc::new(self.gather(batch.root()).await);
            let confirmed = answers.confirm(self);
            match &confirmed {
                Some(confirmed) => self.take_the_time(confirmed, began),
                None if tries_left > 0 => {
                    if self.has_all_that_will_come(&answers) {
                        waiting.retain(|(path, question)| {
                            let (answers, path) = (answers.clone(), path.clone());
                            let reply =
                                |_| question.replies.send(Reply { confirmed: None, answers, path });
                            question.nonce.map(reply).is_none()
                        });
                        if waiting.is_empty() && self.knows_the_time() {
                            break;
                        }
                    }
                    continue;
                }
                None => {}
            }
            is_confirmed |= confirmed.is_some();
            if confirmed.is_some() {
                self.trust_its_rosters();
                leap.into_iter().for_each(|it| self.accept_the_leap(it));
            }
            rounds.is_in_touch.store(is_confirmed, Release);
            let doubts =
                |epoch| confirmed.iter().any(|it| !it.is_complete && epoch < it.first_open);
            waiting.retain(|(path, question)| {
                let (confirmed, answers, path) = (confirmed.clone(), answers.clone(), path.clone());
                question.replies.send(Reply { confirmed, answers, path }).is_ok()
                    && doubts(question.coming)
            });
            if waiting.is_empty() {
                break;
            }
        }
        rounds.nonce.send_replace(None);
        rounds.answers.send_replace(Answers::default());
        is_confirmed
    }

    /// Whether to give clients with a nonce these answers, which confirm nothing, without a further try. While the
    /// witnesses have no quorum, a relay's round would otherwise end just before a witness's server answers it.
    fn has_all_that_will_come(&self, answers: &Answers) -> bool {
        let is_believed = |it: Arc<Roster>| answers.len() >= it.witness_quorum().one_honest();
        !self.rounds().is_in_touch.load(Acquire)
            && self.roster_at(Epoch::MAX).is_some_and(is_believed)
    }

    /// Whether that is far ahead of its own time, which no outcome has shown to be slow.
    fn doubts_the_time(&self, told_ms: u64) -> bool {
        let (own_ms, schedule) = (self.rounds().clock.now_ms(), self.schedule());
        told_ms.saturating_sub(own_ms) > schedule.period_ms.saturating_mul(DOUBTED_STEP_PERIODS)
            && self.newest(0..=Epoch::MAX) <= Some(schedule.epoch_at(own_ms))
    }

    /// Streams cannot go back. So while any witness shares its time, it takes no step that it doubts.
    fn take_the_time(&self, confirmed: &Confirmed, asked_at: Duration) {
        let own_ms = self.rounds().clock.now_ms();
        let leeway_ms = CLOCKS_AGREE_MS + since_boot().saturating_sub(asked_at).as_millis() as u64;
        let stays = self.doubts_the_time(confirmed.time_ms)
            && confirmed.clocks_ms.iter().any(|it| it.abs_diff(own_ms) <= leeway_ms);
        let told_ms = if stays { own_ms } else { confirmed.time_ms };
        let moved_ms = self.rounds().clock.correct(told_ms, asked_at);
        let knew_it = self.rounds().knows_the_time.swap(true, Release);
        if moved_ms > SMALL_CORRECTION_MS || !knew_it {
            self.signal_change();
        }
    }

    /// One try. It ends early only if the answers leave nothing in doubt.
    async fn gather(&self, nonce: Nonce) -> Answers {
        let rounds = self.rounds();
        // A new roster may make answers count that have come already.
        let (mut answers, mut changes) = (rounds.answers.subscribe(), self.changes());
        let confirmed = || rounds.answers.borrow().confirm(self);
        rounds.nonce.send_replace(Some(nonce));
        let complete = async {
            while !confirmed().is_some_and(|it| it.is_complete) {
                tokio::select! {
                    _ = answers.changed() => {}
                    _ = changes.changed() => {}
                }
            }
        };
        timeout(self.patience() / TRIES, complete).await.ok();
        rounds.answers.borrow().clone()
    }
}
