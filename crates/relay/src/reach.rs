//! One reach at a relay: what it trusts, and the only doors into its archive.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use basin_archive::wire::{OutcomeJson, Verdict};
use basin_archive::{Archive, SignedAttestation, now_ms};
use basin_reading::{
    Epoch, GroupKey, NodeKey, Outcome, Quorum, Reading, SignedReading, SignedRoster,
    SignedScorecard,
};
use tokio::sync::{Notify, Semaphore, mpsc, watch};

use crate::client::{Client, ClientError};
use crate::pins::Pins;
use crate::spread::Holders;
use crate::{Config, ReachConfig, RelayError};

/// A batch of more readings than this is history, and waits its turn to be checked.
const PROMPT_BATCH_READINGS: usize = 8;

/// Why a source was dropped.
#[derive(Debug, thiserror::Error)]
pub enum Fault {
    #[error(transparent)]
    Client(#[from] ClientError),
    #[error("it sent a forged {0}")]
    Forged(&'static str),
    #[error("it sends more than an honest server would")]
    Flood,
}

/// What all the reaches of a relay share.
#[derive(Clone)]
pub struct Services {
    pub client: Client,
    /// Bounds the cores that checking history may take.
    pub history_checks: Arc<Semaphore>,
    /// A failed write stops the relay.
    pub failures: mpsc::Sender<RelayError>,
}

pub struct Reach {
    pub config: ReachConfig,
    pub archive: Archive,
    pub client: Client,
    /// The sources whose streams are alive.
    pub heard: Mutex<BTreeSet<String>>,
    pub holders: Mutex<Holders>,
    /// Rung when `holders` first hears of an epoch only after its deadline.
    pub overdue: Notify,
    /// The place among the sources of the last one that supplied history.
    pub helpful_source: AtomicUsize,
    pub forgeries: AtomicU64,
    services: Services,
    pins: Pins,
    key: watch::Sender<Option<GroupKey>>,
    key_votes: Mutex<BTreeMap<NodeKey, GroupKey>>,
    /// Rung when a founder first names a key, for the others then have one to name too.
    pub founded: Notify,
    /// Every source sends the same news. Taking turns means that it is checked and saved once.
    reading_turn: tokio::sync::Mutex<()>,
    roster_turn: tokio::sync::Mutex<()>,
}

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Reach {
    pub fn open(
        relay: &Config,
        config: ReachConfig,
        services: Services,
    ) -> Result<Self, RelayError> {
        let dir = relay.data_dir.join(config.reach.to_string());
        let archive = Archive::open(&dir, config.reach, config.schedule())?;
        let pins = Pins::open(&relay.pin_dir, config.reach)?;
        let key = pins.key()?;
        if key.is_some() {
            archive.expect_roster();
        }
        if let (Some(key), Some(signed)) = (key, pins.roster())
            && signed.roster.reach == config.reach
            && signed.verify(&key).is_ok()
        {
            archive.publish_roster(key, signed);
        }
        Ok(Self {
            config,
            archive,
            client: services.client.clone(),
            heard: Mutex::default(),
            holders: Mutex::default(),
            overdue: Notify::new(),
            helpful_source: AtomicUsize::new(0),
            forgeries: AtomicU64::new(0),
            services,
            pins,
            key: watch::Sender::new(key),
            key_votes: Mutex::default(),
            founded: Notify::new(),
            reading_turn: tokio::sync::Mutex::default(),
            roster_turn: tokio::sync::Mutex::default(),
        })
    }

    pub fn path(&self, rest: impl std::fmt::Display) -> String {
        format!("/v1/reaches/{}/{rest}", self.config.reach)
    }

    pub fn current_epoch(&self) -> Epoch {
        self.archive.schedule().epoch_at(now_ms())
    }

    /// The addresses to follow: the roster in force, the rosters on either side of a swap, and
    /// whoever else might know of a newer one.
    pub fn sources(&self) -> Vec<String> {
        let mut sources: BTreeSet<&String> = self.config.contacts.iter().collect();
        sources.extend(self.config.witnesses.iter().map(|witness| &witness.http));
        let keyed = self.archive.keyed();
        if let Some(keyed) = &keyed {
            let oldest = keyed.in_force(self.current_epoch().saturating_sub(2)).roster.generation;
            let rosters = keyed.rosters().iter().filter(|kept| kept.roster.generation >= oldest);
            sources.extend(rosters.flat_map(|kept| kept.roster.members()).map(|m| &m.http));
        } else {
            sources.extend(self.config.founders.iter().map(|founder| &founder.http));
        }
        sources.into_iter().cloned().collect()
    }

    /// The pinned key. Until there is one, this asks `source` for its word if it is a founder, and
    /// then waits for the other founders.
    pub async fn key_by_way_of(self: &Arc<Self>, source: &str) -> Result<GroupKey, Fault> {
        let founder = self.config.founders.iter().find(|founder| founder.http == source);
        if let Some(founder) = founder.filter(|_| self.key.borrow().is_none()) {
            let signed = self.client.get_json(source, &self.path("attestation")).await?;
            self.count_key_vote(founder.key, signed).await?;
        }
        let mut pinned = self.key.subscribe();
        loop {
            if let Some(key) = *pinned.borrow_and_update() {
                return Ok(key);
            }
            pinned.changed().await.ok();
        }
    }

    async fn count_key_vote(
        self: &Arc<Self>,
        founder: NodeKey,
        signed: SignedAttestation,
    ) -> Result<(), Fault> {
        if signed.attestation.reach != self.config.reach || !signed.is_signed_by(&founder) {
            return Err(self.forged("attestation"));
        }
        let key = signed.attestation.public_key;
        let _turn = self.roster_turn.lock().await;
        let votes = {
            let mut votes = lock(&self.key_votes);
            if votes.insert(founder, key).is_none() {
                self.founded.notify_waiters();
            }
            votes.values().filter(|&&voted| voted == key).count()
        };
        let enough = Quorum::of(self.config.founders.len()).one_honest();
        if votes >= enough && self.key.borrow().is_none() {
            self.write(move |reach| {
                reach.pins.save_key(&key)?;
                reach.key.send_replace(Some(key));
                tracing::info!(reach = %reach.config.reach, ?key, "pinned the key");
                Ok(())
            })
            .await;
        }
        Ok(())
    }

    pub async fn admit_roster(
        self: &Arc<Self>,
        key: GroupKey,
        signed: SignedRoster,
    ) -> Result<(), Fault> {
        let (generation, _turn) = (signed.roster.generation, self.roster_turn.lock().await);
        let keyed = self.archive.keyed();
        let kept = keyed.as_ref().map_or(&[][..], |keyed| keyed.rosters());
        if kept.iter().any(|kept| kept.roster.generation == generation) {
            return Ok(());
        }
        if signed.roster.reach != self.config.reach || signed.verify(&key).is_err() {
            return Err(self.forged("roster"));
        }
        self.archive.publish_roster(key, signed.clone());
        // A new reach is caught up from its key on, and may sign before the next review.
        self.archive.publish_status(crate::follow::status(self));
        if kept.iter().all(|kept| kept.roster.generation < generation) {
            tracing::info!(reach = %self.config.reach, generation, "learned a roster");
            self.write(|reach| reach.pins.save_roster(signed)).await;
        }
        Ok(())
    }

    pub fn admit_scorecard(&self, signed: SignedScorecard) -> Result<(), Fault> {
        let Some(key) = *self.key.borrow() else { return Ok(()) };
        if signed.scorecard.reach != self.config.reach || signed.verify(&key).is_err() {
            return Err(self.forged("scorecard"));
        }
        self.archive.publish_scorecard(signed);
        Ok(())
    }

    /// Records a reading from a stream, if it is one, is news and is genuine.
    pub async fn admit_live(self: &Arc<Self>, claim: OutcomeJson) -> Result<(), Fault> {
        let _turn = self.reading_turn.lock().await;
        self.admit(vec![claim], None).await
    }

    /// Records the new readings among the claims, or none if any is forged. If there are any, the
    /// source at `place` becomes the helpful one.
    pub async fn admit(
        self: &Arc<Self>,
        mut claims: Vec<OutcomeJson>,
        place: Option<usize>,
    ) -> Result<(), Fault> {
        let Some(key) = *self.key.borrow() else { return Ok(()) };
        let checks = self.services.history_checks.clone();
        let is_history = claims.len() > PROMPT_BATCH_READINGS;
        let permit = if is_history { checks.acquire_owned().await.ok() } else { None };
        if !is_history {
            claims.retain(|claim| self.is_news(claim));
        }
        if claims.is_empty() {
            return Ok(());
        }
        let admitted = self.write(move |reach| {
            let _permit = permit;
            let news = claims.iter().filter(|claim| reach.is_news(claim));
            let readings: Option<Vec<_>> = news.map(|claim| reach.verified(&key, claim)).collect();
            let Some(readings) = readings else { return Ok(Err(reach.forged("reading"))) };
            if let Some(place) = place.filter(|_| !readings.is_empty()) {
                reach.helpful_source.store(place, Relaxed);
            }
            reach.archive.record(&readings)?;
            Ok(Ok(()))
        });
        admitted.await
    }

    /// The caller has the proof.
    pub async fn record_missed(self: &Arc<Self>, epochs: Vec<Epoch>) {
        let outcomes: Vec<_> = epochs.into_iter().map(|epoch| (epoch, Outcome::Missed)).collect();
        self.write(move |reach| Ok(reach.archive.record(&outcomes)?)).await;
    }

    /// A reading that differs from the one held is news too: if genuine, it raises the alarm.
    fn is_news(&self, claim: &OutcomeJson) -> bool {
        let Verdict::Signed { level_mm: claimed, .. } = claim.verdict else { return false };
        let held = self.archive.outcome(claim.epoch);
        !matches!(held, Some(Outcome::Signed { level_mm, .. }) if level_mm == claimed)
    }

    /// The reach and the time that are checked are the relay's own, not the claim's.
    fn verified(&self, key: &GroupKey, claim: &OutcomeJson) -> Option<(Epoch, Outcome)> {
        let Verdict::Signed { level_mm, signature } = claim.verdict else { return None };
        let reading =
            Reading::new(self.config.reach, self.config.schedule(), claim.epoch, level_mm);
        SignedReading { reading, signature }.verify(key).ok()?;
        Some((claim.epoch, Outcome::Signed { level_mm, signature }))
    }

    fn forged(&self, what: &'static str) -> Fault {
        self.forgeries.fetch_add(1, Relaxed);
        Fault::Forged(what)
    }

    /// Does blocking work off the runtime's threads. If it fails, the relay stops.
    async fn write<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> Result<T, RelayError> + Send + 'static,
    ) -> T {
        let reach = self.clone();
        let report = move || {
            let failed = |error| drop(reach.services.failures.try_send(error));
            work(&reach).map_err(failed)
        };
        match tokio::task::spawn_blocking(report).await {
            Ok(Ok(value)) => value,
            _ => std::future::pending().await,
        }
    }
}
