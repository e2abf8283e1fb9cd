//! What a server may claim to know.
//!
//! A server cannot tell whether its disk is old. So after a start it names no reading as the newest,
//! and no roster as the one in force, until its owner has heard from the others and no epoch since
//! its newest reading is unaccounted for. It is healthy once it then holds all the history that it
//! is to keep, unless it was told to copy none. A witness need not wait for the epochs of a parked reach in
//! which no quorum can have voted for a level.
//!
//! A recovery leaves epochs that nobody knows, and only their page says which. Until that comes, a server
//! waits for them only while it sees a few readings signed, and asks its peers for them all that time.
//!
//! A station or witness also waits for the outcome of the epoch in which it started. That epoch may have
//! been signed already, and all whom the node has heard may have lost the reading together with it.
//!
//! Both are reached once for each start: a reach that is in trouble later must not take its servers
//! out of service. A reading's `time_ms` then tells its age.
//!
//! A relay also steps back while it cannot vouch for a reach: its owner has found a fault, or the
//! flood alerts have not kept up with the readings.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, OnceLock};
use std::time::{Duration, Instant};

use basin_api::wire::ReachJson;
use basin_reading::warning::{Code, Warning};
use basin_reading::{Epoch, GroupKey, Outcome, Page, ReachId};

use crate::{Archive, lock, since_boot};

/// An outcome may take so long after its deadline.
const SLACK_MS: u64 = 1000;
/// Alerts that lag send a cache elsewhere at once. After so long they make the relay unhealthy too.
const ALERTS_GRACE: Duration = Duration::from_secs(10);
/// Every server asks all its peers for the gaps among so many of the newest epochs, again and again.
const SOUGHT_EPOCHS: u64 = 2 * Page::EPOCHS;
/// An outcome that anybody holds is everywhere within 30 s, which are so many readings.
const READINGS_TO_GIVE_UP: usize = 6;

#[derive(Default)]
pub(crate) struct Standing {
    was_current: AtomicBool,
    was_whole: AtomicBool,
    /// The newest epoch that it held when it was first seen to be in touch and to lack history.
    seeking_since: Mutex<Option<Epoch>>,
    /// Of a station or witness, by the boot clock.
    started_at: OnceLock<Duration>,
    faults: Mutex<BTreeMap<&'static str, Warning>>,
    alerts_good_until: Mutex<Option<Instant>>,
    has_stages: AtomicBool,
    process_fault: Mutex<Option<Warning>>,
    unopened: Mutex<Vec<Option<ReachId>>>,
    unavailable: Mutex<Vec<ReachJson>>,
    /// The pinned key, while the owner has yet to put its journal's outcomes back.
    unread_under: Mutex<Option<GroupKey>>,
}

impl Standing {
    /// The server is healthy again once it is seen to hold all its history, as after a start.
    pub fn doubt_the_history(&self) {
        self.was_whole.store(false, Relaxed);
        *lock(&self.seeking_since) = None;
    }
}

impl Archive {
    /// Why this server cannot vouch for the reach, in words for the public. It replaces the last
    /// fault on its subject.
    pub fn set_fault(&self, subject: &'static str, fault: Option<Warning>) {
        let mut faults = lock(&self.standing().faults);
        faults.remove(subject);
        faults.extend(fault.map(|it| (subject, it)));
    }

    /// Until when the flood alerts count as up to date. `None` if the server gives none.
    pub fn set_alerts_good_until(&self, until: Option<Instant>) {
        *lock(&self.standing().alerts_good_until) = until;
    }

    /// The other reaches that this process should serve, and cannot. Some may have no known name.
    pub fn set_unopened_reaches(&self, reaches: Vec<Option<ReachId>>) {
        *lock(&self.standing().unopened) = reaches;
    }

    /// Those of them whose pinned keys are known, for `/v1/reaches` to list as unavailable.
    pub fn set_unavailable_reaches(&self, reaches: Vec<ReachJson>) {
        *lock(&self.standing().unavailable) = reaches;
    }

    pub fn unavailable_reaches(&self) -> Vec<ReachJson> {
        lock(&self.standing().unavailable).clone()
    }

    /// The owner's journal may hold outcomes that were served before, and that the archive lacks so far (D3).
    pub fn await_the_journal(&self, pinned: Option<GroupKey>) {
        *lock(&self.standing().unread_under) = pinned;
    }

    pub fn note_the_journal_read(&self) {
        self.await_the_journal(None);
    }

    /// The pinned key, while it awaits the journal.
    pub fn awaits_the_journal(&self) -> Option<GroupKey> {
        *lock(&self.standing().unread_under)
    }

    /// Why the whole process is unhealthy, though this reach may be sound.
    pub fn set_process_fault(&self, fault: Option<Warning>) {
        *lock(&self.standing().process_fault) = fault;
    }

    pub fn process_fault(&self) -> Option<Warning> {
        lock(&self.standing().process_fault).clone()
    }

    pub fn unopened_reaches(&self) -> Vec<Option<ReachId>> {
        lock(&self.standing().unopened).clone()
    }

    pub fn fault(&self) -> Option<Warning> {
        let stopped = || self.alerts_lag_by(ALERTS_GRACE).then_some(Warning::AlertsStopped);
        lock(&self.standing().faults).values().next().cloned().or_else(stopped)
    }

    fn alerts_lag_by(&self, lag: Duration) -> bool {
        lock(&self.standing().alerts_good_until).is_some_and(|it| it + lag <= Instant::now())
    }

    /// Whether it may say which reading is the newest.
    pub fn is_current(&self) -> bool {
        self.lacks_no_news() && !self.awaits_its_first_epoch()
    }

    fn lacks_no_news(&self) -> bool {
        let (status, was_current) = (self.status(), &self.standing().was_current);
        // Nobody owes news to one that is outside the roster, so it can fall behind for good.
        if was_current.load(Relaxed) && !status.is_outside {
            return true;
        }
        let lacks_only_parked =
            |from| self.latest().is_some() && self.holds_all_between_latest_and(from);
        let lacks_none =
            || self.holds_all_since_latest() || status.parked_from.is_some_and(lacks_only_parked);
        let is_current = (status.caught_up && lacks_none()) || self.holds_the_end();
        was_current.fetch_or(is_current, Relaxed);
        is_current
    }

    /// It will not be current before it has the outcome of the epoch that is running now, or that is due.
    pub fn await_the_running_epoch(&self) {
        self.standing().started_at.get_or_init(since_boot);
    }

    /// Only until that is due, since it may stay unknown for as long as the stations are away.
    fn awaits_its_first_epoch(&self) -> bool {
        self.standing().started_at.get().is_some_and(|started_at| {
            let up_ms = since_boot().saturating_sub(*started_at).as_millis() as u64;
            let first = self.schedule().epoch_at(self.present_ms().saturating_sub(up_ms));
            first >= self.first_not_due()
                && !self.has_closed()
                && !self.holds_all_between_latest_and(first.saturating_add(1))
        })
    }

    /// Whether it has been current since its start, though it may have left the roster since.
    pub fn has_caught_up(&self) -> bool {
        self.standing().was_current.load(Relaxed)
    }

    /// Whether clients can rely on it, for readings and for alerts.
    pub fn is_healthy(&self) -> bool {
        self.has_reliable_readings() && self.fault().is_none()
    }

    /// Whether clients can rely on its readings, for the present and for history.
    pub fn has_reliable_readings(&self) -> bool {
        let (status, was_whole) = (self.status(), &self.standing().was_whole);
        if !self.lacks_no_news() {
            return false;
        }
        // Nor does anybody owe it history.
        let is_whole = (was_whole.load(Relaxed) && !(status.is_outside && self.has_closed()))
            || status.copies_no_history
            || self.holds_all(self.first_kept()..self.first_not_due())
            || self.lacks_only_what_a_recovery_left();
        was_whole.fetch_or(is_whole, Relaxed);
        is_whole
            && !self.awaits_its_first_epoch()
            && !self.is_stranded()
            && !status.is_off_duty
            && (status.caught_up || self.holds_the_end())
            && lock(&self.standing().faults).values().all(|it| it.code() == Code::CannotWarn)
    }

    fn lacks_only_what_a_recovery_left(&self) -> bool {
        let Some(newest) = self.newest(0..=Epoch::MAX) else { return false };
        let (since, end) =
            (*lock(&self.standing().seeking_since).get_or_insert(newest), self.first_not_due());
        let first_sought = end.saturating_sub(SOUGHT_EPOCHS);
        let recovery_at = |epoch| self.roster_at(epoch).map_or(0, |it| it.recovery());
        if recovery_at(first_sought) == recovery_at(end) {
            return false;
        }
        let first_unpaged = self.newest_page().map_or(0, |it| it.page.last_epoch.saturating_add(1));
        // These few are in memory.
        let seen = (since.saturating_add(1)..=newest).rev().take(4 * READINGS_TO_GIVE_UP);
        let mut readings =
            seen.filter(|it| self.outcome(*it).and_then(Outcome::level_mm).is_some());
        readings.nth(READINGS_TO_GIVE_UP - 1).is_some_and(|first| self.holds_all(first..end))
            && self.holds_all(self.first_kept()..first_sought.max(first_unpaged))
    }

    /// Whether another server may well know of newer readings or alerts.
    pub fn is_behind(&self) -> bool {
        self.is_failing() || self.alerts_lag_by(Duration::ZERO)
    }

    pub fn set_has_stages(&self, has_stages: bool) {
        self.standing().has_stages.store(has_stages, Relaxed);
    }

    /// Whether this server is set up to warn of the reach's floods.
    pub fn has_stages(&self) -> bool {
        self.standing().has_stages.load(Relaxed)
    }

    /// Whether residents cannot rely on it for the present. It may still lack history.
    pub fn is_failing(&self) -> bool {
        self.is_stranded()
            || self.fault().is_some()
            || (self.keyed().is_some() && !self.is_current() && !self.has_closed())
    }

    fn is_stranded(&self) -> bool {
        let status = self.status();
        let is_stuck = status.good_until.is_some_and(|it| it < Instant::now());
        (status.is_cut_off || is_stuck) && !self.holds_all_since_latest()
    }

    /// Whether every epoch that is due after its newest reading is accounted for.
    pub fn holds_all_since_latest(&self) -> bool {
        self.holds_all_between_latest_and(self.first_not_due())
    }

    pub fn holds_all_between_latest_and(&self, end: Epoch) -> bool {
        self.holds_all(self.store().newest_signed().map_or(0, |(epoch, _)| epoch)..end)
    }

    /// Whether it is in touch, and still copying the history that it is to keep.
    pub fn is_copying(&self) -> bool {
        self.is_current() && !self.is_healthy() && !self.standing().was_whole.load(Relaxed)
    }

    pub fn first_not_due(&self) -> Epoch {
        self.epoch_at(self.present_ms().saturating_sub(SLACK_MS))
    }

    /// The closing, if it holds every outcome before it that it is to keep.
    pub fn whole_up_to_the_closing(&self) -> Option<Epoch> {
        self.closed_from().filter(|end| self.holds_all(self.first_kept()..*end))
    }

    fn holds_all(&self, epochs: Range<Epoch>) -> bool {
        let Some(keyed) = self.keyed() else { return false };
        let due = epochs.start.max(keyed.first_epoch)..=epochs.end.saturating_sub(1);
        due.is_empty() || self.newest_owed(due).is_none()
    }
}
