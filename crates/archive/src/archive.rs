//! One reach as its server knows it: outcomes, pages, rosters, proofs and the owner's status.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::{Arc, Mutex};

use basin_api::wire::{DatumName, MAX_PROOFS_PER_ANSWER, OutcomeJson, PageJson};
use basin_reading::warning::Warning;
use basin_reading::{
    ChainPosition, Endorsement, Epoch, GroupKey, NodeKey, Outcome, Page, ReachId, Roster, Schedule,
    SignedPage, SignedVoucher, Signers,
};
use bytes::Bytes;
use tokio::sync::watch;

use crate::challenge::Challenges;
use crate::crowding::Crowding;
use crate::gains::GainSubscribers;
use crate::kept_rosters::Keeping;
use crate::latest_bound::LatestBound;
use crate::present::Rounds;
use crate::reports::{ReportFiles, Reports};
use crate::retention::Retention;
use crate::rosters::Chain;
use crate::scrub::ReadingBack;
use crate::standing::Standing;
use crate::store::{Durability, MissedProofs};
use crate::undecided::Undecided;
use crate::{Conflict, DiskSpace, MissedRun, Pages, Status, Store, StoreError, lock};

/// A reach's key, and the first epoch that it signs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Keyed {
    pub key: GroupKey,
    pub first_epoch: Epoch,
    pub proof: Bytes,
}

/// A handle that any thread may use. Clones share everything.
#[derive(Clone)]
pub struct Archive(Arc<Shared>);

struct Shared {
    dir: PathBuf,
    reach: ReachId,
    schedule: Schedule,
    store: Store,
    pages: Pages,
    undecided: Mutex<Undecided>,
    /// Held while outcomes or a page are recorded, so that no `missed` slips in under a page.
    recording: Mutex<()>,
    keyed: Mutex<Option<Keyed>>,
    /// What [`Archive::expect_key`] was told.
    pinned_epoch: Mutex<Option<Epoch>>,

    rosters: Mutex<Chain>,
    keeping: Keeping,
    voucher: Mutex<Option<Arc<SignedVoucher>>>,
    endorsement: Mutex<Option<Arc<Endorsement>>>,
    missed: MissedProofs,
    reports: Reports,
    status: watch::Sender<Arc<Status>>,
    process_warnings: Mutex<BTreeMap<&'static str, Vec<Warning>>>,
    retention: Retention,
    reading_back: Mutex<ReadingBack>,
    unlisted: Mutex<BTreeSet<Epoch>>,
    standing: Standing,
    rounds: Rounds,
    challenges: [Challenges; 2],
    conflicts: AtomicU64,
    crowding: Crowding,
    scrub_place: Mutex<Option<Epoch>>,
    changes: watch::Sender<()>,
    gain_subscribers: GainSubscribers,
    latest_bound: LatestBound,
    revision: AtomicU64,
    key_revision: AtomicU64,
}

impl Archive {
    /// Makes `dir` if need be. It belongs to this reach's archive alone.
    pub fn open(dir: &Path, reach: ReachId, schedule: Schedule) -> Result<Self, StoreError> {
        Ok(Self(Arc::new(Shared {
            dir: dir.into(),
            reach,
            schedule,
            store: Store::open(dir, reach)?,
            pages: Pages::open(dir, reach)?,
            undecided: Mutex::default(),
            recording: Mutex::default(),
            keyed: Mutex::default(),
            pinned_epoch: Mutex::default(),

            rosters: Mutex::default(),
            keeping: Keeping::default(),
            missed: MissedProofs::open(dir)?,
            reports: Reports::default(),
            voucher: Mutex::default(),
            endorsement: Mutex::default(),
            status: watch::Sender::default(),
            process_warnings: Mutex::default(),
            retention: Retention::default(),
            reading_back: Mutex::default(),
            unlisted: Mutex::default(),
            standing: Standing::default(),
            rounds: Rounds::default(),
            challenges: Default::default(),
            conflicts: AtomicU64::new(0),
            crowding: Crowding::default(),
            scrub_place: Mutex::default(),
            changes: watch::Sender::new(()),
            gain_subscribers: GainSubscribers::default(),
            latest_bound: LatestBound::default(),
            revision: AtomicU64::new(0),
            key_revision: AtomicU64::new(0),
        })))
    }

    pub fn reach(&self) -> ReachId {
        self.0.reach
    }

    pub fn disk(&self) -> Option<DiskSpace> {
        DiskSpace::at(&self.0.dir)
    }

    pub fn schedule(&self) -> Schedule {
        self.0.schedule
    }

    /// Blocks until the outcomes are durable, then serves them. Conflicts are also logged and
    /// counted. It takes no `missed` for a gap that a page calls signed.
    pub fn record(&self, outcomes: &[(Epoch, Outcome)]) -> Result<Vec<Conflict>, StoreError> {
        self.write(outcomes, Durability::Synced)
    }

    /// Likewise, with the proofs of those that are missed. Without an outcome it wakes no subscriber.
    pub fn record_proven(
        &self,
        runs: Vec<MissedRun>,
        outcomes: &[(Epoch, Outcome)],
    ) -> Result<(), StoreError> {
        if !runs.is_empty() {
            self.record_missed(runs)?;
        }
        if outcomes.is_empty() { Ok(()) } else { self.record(outcomes).map(drop) }
    }

    /// Likewise, but serves them at once. They outlast a crash only
    /// after [`Archive::sync_outcomes`]. Until then the owner must be able to restore them.
    pub fn record_unsynced(
        &self,
        runs: Vec<MissedRun>,
        outcomes: &[(Epoch, Outcome)],
    ) -> Result<(), StoreError> {
        self.0.missed.defer(runs);
        let durability =
            if self.is_crowded() { Durability::Deferred } else { Durability::Unsynced };
        self.write(outcomes, durability).map(drop)
    }

    /// Puts every outcome where other programs can read it, without a sync.
    pub fn write_outcomes(&self) -> Result<(), StoreError> {
        self.0.store.write(&[], Durability::Unsynced).map(drop)
    }

    pub fn sync_outcomes(&self, epochs: &[Epoch]) -> Result<(), StoreError> {
        self.0.missed.record_deferred(|run| self.is_paged(run))?;
        self.write_outcomes()?;
        self.0.store.sync(epochs)
    }

    pub(crate) fn crowding(&self) -> &Crowding {
        &self.0.crowding
    }

    pub(crate) fn latest_bound(&self) -> &LatestBound {
        &self.0.latest_bound
    }

    pub(crate) fn gain_subscribers(&self) -> &GainSubscribers {
        &self.0.gain_subscribers
    }

    pub(crate) fn scrub_place(&self) -> &Mutex<Option<Epoch>> {
        &self.0.scrub_place
    }

    fn write(
        &self,
        outcomes: &[(Epoch, Outcome)],
        durability: Durability,
    ) -> Result<Vec<Conflict>, StoreError> {
        let (_recording, mut page) = (lock(&self.0.recording), None);
        let mut is_disproved = |&(epoch, outcome): &(Epoch, Outcome)| {
            if outcome != Outcome::Missed || self.newest_gap(epoch..=epoch).is_none() {
                return false;
            }
            let last = page.take().filter(|it: &SignedPage| it.page.epochs().contains(&epoch));
            page = last.or_else(|| self.page(epoch));
            page.as_ref().is_some_and(|it| it.page.has_reading(epoch))
        };
        let outcomes = Vec::from_iter(outcomes.iter().copied().filter(|it| !is_disproved(it)));
        self.watch_for_a_leap(&outcomes);
        let conflicts = self.0.store.write(&outcomes, durability)?;
        self.note_gains(outcomes.iter().map(|it| it.0));
        self.signal_change();
        for &Conflict { epoch, kept, dropped } in &conflicts {
            let evidence = [kept, dropped].map(|outcome| self.json(epoch, Some(outcome)));
            let evidence = serde_json::to_string(&evidence).unwrap_or_default();
            tracing::error!(reach = %self.reach(), epoch, evidence, "two outcomes for one epoch");
        }
        self.0.conflicts.fetch_add(conflicts.len() as u64, Relaxed);
        Ok(conflicts)
    }

    /// Blocks until the page is durable, then serves it. It must be well formed and of this reach.
    /// One that contradicts a page already held is logged, counted and dropped.
    pub fn record_page(&self, signed: &SignedPage) -> Result<(), StoreError> {
        self.record_pages(std::slice::from_ref(signed))
    }

    /// The same for a few pages in order, which share their sync.
    pub fn record_pages(&self, pages: &[SignedPage]) -> Result<(), StoreError> {
        if pages.is_empty() {
            return Ok(());
        }
        self.keep_rosters();
        let _recording = lock(&self.0.recording);
        // A backup that finds a page must find its outcomes.
        self.write_outcomes()?;
        // First, since a page that is held is not fetched again.
        for signed in pages.iter().filter(|it| !self.is_paged(&it.page.epochs())) {
            self.withdraw_misses(&signed.page)?;
        }
        for rivals in self.0.pages.record_all(pages)? {
            let evidence = rivals.map(PageJson::from);
            let evidence = serde_json::to_string(&evidence).unwrap_or_default();
            tracing::error!(reach = %self.reach(), evidence, "two pages contradict each other");
            self.0.conflicts.fetch_add(1, Relaxed);
        }
        for signed in pages {
            self.0.missed.forget(&signed.page.epochs(), |run| self.is_paged(run));
        }
        self.signal_change();
        Ok(())
    }

    /// K7: a page outranks the witnesses' proof. So a `missed` that it calls signed becomes a gap, which the
    /// owner fills like any other.
    pub(crate) fn withdraw_misses(&self, page: &Page) -> Result<(), StoreError> {
        let signed = Vec::from_iter(page.epochs().filter(|epoch| page.has_reading(*epoch)));
        for epoch in self.0.store.withdraw_misses(&signed)? {
            tracing::error!(reach = %self.reach(), epoch, "a page calls a missed epoch signed");
            self.0.conflicts.fetch_add(1, Relaxed);
        }
        Ok(())
    }

    fn is_paged(&self, epochs: &RangeInclusive<Epoch>) -> bool {
        self.newest_unpaged(epochs.clone()).is_none()
    }

    /// Gives the first epoch that the owner has pinned, before the key's proof is published.
    pub fn expect_key(&self, first_epoch: Epoch) {
        *lock(&self.0.pinned_epoch) = Some(first_epoch);
    }

    /// Blocks until the proofs are durable. They should come before the outcomes, so that those
    /// outcomes' events carry them.
    pub fn record_missed(&self, mut runs: Vec<MissedRun>) -> Result<(), StoreError> {
        runs.retain(|(epochs, _)| !self.is_paged(epochs));
        self.0.missed.record(&runs)
    }

    /// Rosters come in order, from the charter on, which alone has no amendment. [`Archive::keep_rosters`] saves them.
    pub fn publish_roster(&self, roster: Arc<Roster>, amendment: Option<Bytes>) {
        lock(&self.0.rosters).add(roster, amendment);
        self.signal_change();
    }

    /// Each proof replaces the last. It is not saved.
    pub fn publish_key(&self, keyed: Keyed) {
        *lock(&self.0.keyed) = Some(keyed);
        self.0.key_revision.fetch_add(1, Release);
        self.signal_change();
    }

    /// Each voucher replaces the last. The owner saves it.
    pub fn publish_voucher(&self, signed: Arc<SignedVoucher>) {
        *lock(&self.0.voucher) = Some(signed);
    }

    pub fn voucher(&self) -> Option<Arc<SignedVoucher>> {
        lock(&self.0.voucher).clone()
    }

    /// Each endorsement replaces the last, and none is saved.
    pub fn publish_endorsement(&self, endorsement: Arc<Endorsement>) {
        *lock(&self.0.endorsement) = Some(endorsement);
    }

    pub fn endorsement(&self) -> Option<Arc<Endorsement>> {
        lock(&self.0.endorsement).clone()
    }

    /// Warnings about the whole process, which every later status shows too. They replace the last on
    /// their subject.
    pub fn set_process_warnings(&self, subject: &'static str, warnings: Vec<Warning>) {
        lock(&self.0.process_warnings).insert(subject, warnings);
    }

    /// Cheap, and wakes only clients that wait for it.
    pub fn publish_status(&self, mut status: Status) {
        status.warnings.extend(lock(&self.0.process_warnings).values().flatten().cloned());
        if status.caught_up {
            self.trust_its_rosters();
        }
        self.0.status.send_replace(Arc::new(status));
        // A moment at which it has caught up counts, though no client asks in it.
        self.is_healthy();
    }

    pub fn outcome(&self, epoch: Epoch) -> Option<Outcome> {
        self.0.store.outcome(epoch)
    }

    /// One entry for each epoch of the range, which the caller keeps short.
    pub fn outcomes(&self, epochs: RangeInclusive<Epoch>) -> Vec<Option<Outcome>> {
        self.0.store.outcomes(epochs)
    }

    /// How many outcomes it has found damaged since it was opened, and the epoch after the newest.
    pub fn damage(&self) -> (u64, Epoch) {
        self.0.store.damage()
    }

    /// The newest epoch of the range that has no outcome.
    pub fn newest_gap(&self, epochs: RangeInclusive<Epoch>) -> Option<Epoch> {
        self.0.store.newest_gap(epochs)
    }

    /// The newest epoch of the range that has an outcome.
    pub fn newest(&self, epochs: RangeInclusive<Epoch>) -> Option<Epoch> {
        self.0.store.newest(epochs)
    }

    /// The page that covers this epoch.
    pub fn page(&self, epoch: Epoch) -> Option<SignedPage> {
        self.0.pages.page(epoch)
    }

    /// The pages that cover any epoch of the range, which the caller keeps short, in order.
    pub fn pages(&self, epochs: RangeInclusive<Epoch>) -> Vec<SignedPage> {
        self.0.pages.pages(epochs)
    }

    /// The newest epoch of the range that no page covers.
    pub fn newest_unpaged(&self, epochs: RangeInclusive<Epoch>) -> Option<Epoch> {
        self.0.pages.newest_unpaged(epochs)
    }

    /// Whether no outcome that it holds before `end` is of an epoch that its page left undecided (K8).
    /// `None` until it holds the pages of all those outcomes. It reads each of them.
    pub fn is_all_decided_by_pages(&self, end: Epoch) -> Option<bool> {
        let firsts = (self.earliest_epoch()?..end).step_by(Page::EPOCHS as usize);
        // The last page always counts, for the others may need this node to sign that.
        let matters = |&first: &Epoch| {
            first + Page::EPOCHS >= end || self.newest(first..=first + Page::EPOCHS - 1).is_some()
        };
        let mut unpaged = firsts.clone().filter(|it| !self.is_paged(&(*it..=*it)));
        if unpaged.any(|it| matters(&it)) {
            return None;
        }
        for first in firsts.filter(matters) {
            let undecided = self.page(first)?.page.undecided;
            if undecided.iter().any(|&epoch| self.outcome(epoch).is_some()) {
                return Some(false);
            }
        }
        Some(true)
    }

    /// It holds the scorecard in force.
    pub fn newest_page(&self) -> Option<Arc<SignedPage>> {
        self.0.pages.newest()
    }

    /// The newest signed outcome.
    pub fn latest(&self) -> Option<OutcomeJson> {
        let (epoch, outcome) = self.0.store.newest_signed().filter(|_| !self.lacks_rosters())?;
        let bound_mm = outcome.level_mm().and_then(|it| self.bound_of_the_latest(epoch, it));
        Some(OutcomeJson { bound_mm, ..self.json_without_bound(epoch, Some(outcome)) })
    }

    /// `None` until the key is published.
    pub fn keyed(&self) -> Option<Keyed> {
        lock(&self.0.keyed).clone()
    }

    /// No epoch before this one has an outcome. `None` until the server knows which that is.
    pub fn earliest_epoch(&self) -> Option<Epoch> {
        self.keyed().map(|keyed| keyed.first_epoch).or_else(|| *lock(&self.0.pinned_epoch))
    }

    /// The newest roster dated at or before the epoch. `None` until the charter is published.
    pub fn roster_at(&self, epoch: Epoch) -> Option<Arc<Roster>> {
        lock(&self.0.rosters).at(epoch).cloned()
    }

    /// As far as this server knows. Only the witnesses can confirm that there is no newer one.
    pub fn roster_in_force(&self) -> Option<Arc<Roster>> {
        self.roster_at(self.schedule().epoch_at(self.present_ms()))
    }

    /// The epochs of the last unbroken run of rosters that pass the test.
    pub fn last_run_of_rosters(&self, passes: impl Fn(&Roster) -> bool) -> std::ops::Range<Epoch> {
        lock(&self.0.rosters).last_run(passes)
    }

    pub fn has_listed_witness(&self, key: &NodeKey) -> bool {
        lock(&self.0.rosters).has_listed_witness(key)
    }

    /// As many as fit one answer, oldest first.
    pub fn amendments_after(&self, known: ChainPosition) -> Vec<(ChainPosition, Bytes)> {
        let rosters = lock(&self.0.rosters);
        // Calibration tables make some long, and a client reads 512 KiB of base64 at most.
        let mut room_bytes = 256 * 1024_usize;
        let fitting = rosters.amendments_after(known).take_while(|(_, amendment)| {
            room_bytes = room_bytes.saturating_sub(amendment.len());
            room_bytes > 0
        });
        fitting.take(MAX_PROOFS_PER_ANSWER).collect()
    }

    pub fn chain_position(&self, generation: u64, recovery: Option<u64>) -> ChainPosition {
        let rosters = lock(&self.0.rosters);
        rosters.position(generation, recovery)
    }

    /// The proofs of the missed runs among these epochs that no page has replaced, newest first.
    /// The caller keeps the range short.
    pub fn missed_proofs(&self, epochs: RangeInclusive<Epoch>) -> Vec<Bytes> {
        let runs = self.0.missed.overlapping(&epochs).into_iter();
        runs.filter(|(run, _)| !self.is_paged(run)).map(|(_, proof)| proof).collect()
    }

    pub fn status(&self) -> Arc<Status> {
        self.0.status.borrow().clone()
    }

    pub fn statuses(&self) -> watch::Receiver<Arc<Status>> {
        self.0.status.subscribe()
    }

    /// Signals every new outcome, page, roster and proof of the key, and a correction of the time.
    pub fn changes(&self) -> watch::Receiver<()> {
        self.0.changes.subscribe()
    }

    pub(crate) fn signal_change(&self) {
        self.0.revision.fetch_add(1, Release);
        self.0.changes.send_replace(());
    }

    /// Counts what [`Archive::changes`] signals.
    pub fn revision(&self) -> u64 {
        self.0.revision.load(Acquire)
    }

    /// Counts the proofs of the key alone.
    pub fn key_revision(&self) -> u64 {
        self.0.key_revision.load(Acquire)
    }

    /// The first epoch that seems to be open. Only the witnesses can confirm that.
    pub fn open_epoch(&self) -> Epoch {
        let after_newest = self.newest(0..=Epoch::MAX).map_or(0, |newest| newest.saturating_add(1));
        self.epoch_at(self.present_ms()).max(after_newest)
    }

    pub fn json(&self, epoch: Epoch, outcome: Option<Outcome>) -> OutcomeJson {
        let bound_mm = outcome.and_then(|it| self.bound_mm(epoch, it.level_mm()?));
        OutcomeJson { bound_mm, ..self.json_without_bound(epoch, outcome) }
    }

    /// It reads no reports.
    pub fn json_without_bound(&self, epoch: Epoch, outcome: Option<Outcome>) -> OutcomeJson {
        let outcome = outcome.filter(|it| *it == Outcome::Missed || !self.lacks_rosters());
        let datum = outcome.and_then(Outcome::level_mm).and_then(|_| self.datum_at(epoch));
        let undecided = outcome.is_none() && self.is_undecided(epoch);
        let plain = OutcomeJson::new(self.reach(), self.schedule(), epoch, outcome);
        OutcomeJson { datum, undecided, ..plain }
    }

    pub fn datum_at(&self, epoch: Epoch) -> Option<DatumName> {
        DatumName::of(&*self.roster_at(epoch)?)
    }

    /// After a write has failed: reads the directory anew, and makes durable what it holds, as a start does.
    /// It may have been emptied meanwhile, or replaced with an older copy.
    pub fn reopen(&self) -> Result<(), StoreError> {
        let _recording = lock(&self.0.recording);
        let reopened = self.0.store.reopen().and_then(|()| self.0.pages.reopen());
        *lock(&self.0.reading_back) = ReadingBack::Never;
        self.0.standing.doubt_the_history();
        self.signal_change();
        reopened.and_then(|()| self.0.missed.write_again())?;
        self.0.keeping.forget_the_file();
        self.keep_rosters();
        // Reports never stop the readings. Whoever saves them warns if that fails.
        self.report_files().map(ReportFiles::reopen);
        Ok(())
    }

    pub fn dir(&self) -> &Path {
        &self.0.dir
    }

    pub(crate) fn keeping(&self) -> &Keeping {
        &self.0.keeping
    }

    pub(crate) fn all_amendments(&self) -> Option<Vec<Bytes>> {
        lock(&self.0.rosters).amendments()
    }

    pub(crate) fn held_reports(&self) -> &Reports {
        &self.0.reports
    }

    pub fn conflicts(&self) -> u64 {
        self.0.conflicts.load(Relaxed)
    }

    pub fn damaged_records(&self) -> u64 {
        self.0.store.damaged_slots() + self.0.pages.damaged_pages()
    }

    pub(crate) fn retention(&self) -> &Retention {
        &self.0.retention
    }

    pub(crate) fn page_store(&self) -> &Pages {
        &self.0.pages
    }

    pub(crate) fn reading_back(&self) -> &Mutex<ReadingBack> {
        &self.0.reading_back
    }

    pub(crate) fn unlisted(&self) -> &Mutex<BTreeSet<Epoch>> {
        &self.0.unlisted
    }

    pub(crate) fn undecided(&self) -> &Mutex<Undecided> {
        &self.0.undecided
    }

    pub(crate) fn standing(&self) -> &Standing {
        &self.0.standing
    }

    pub(crate) fn challenges(&self, by: Signers) -> &Challenges {
        &self.0.challenges[by as usize]
    }

    pub(crate) fn rounds(&self) -> &Rounds {
        &self.0.rounds
    }

    pub fn store(&self) -> &Store {
        &self.0.store
    }
}
