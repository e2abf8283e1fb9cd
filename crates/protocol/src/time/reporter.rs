//! When a station may read its gauge and report (T1, T3), and that it does so once an epoch (A1).

use std::collections::BTreeMap;

use basin_reading::{Epoch, NodeKey, Schedule};

use super::{RESERVATION_LABEL, Reservation, Time};
use crate::machine::{Action, Label, Now, Saved};
use crate::statement::{load, put};

pub const AHEAD_LABEL: &str = "reported-ahead";
/// A1: an epoch is saved this part of a period before its tick, so that no report waits for the disk.
pub const SAVE_AHEAD_PARTS: u64 = 20;

/// Where a station stands in one epoch.
#[derive(Clone, Copy)]
pub struct Standing<'a> {
    pub time: Time<'a>,
    pub epoch: Epoch,
    /// H2: it is a member, and the epoch began after it started and is not over.
    pub takes_part: bool,
    /// H2: a quorum of witnesses have answered its greeting, and so have given its last report back.
    pub is_reminded: bool,
    /// The last epoch that it may have reported on a disk that it has lost.
    pub forgotten_report: Option<Epoch>,
}

/// What a station must do as an epoch begins.
pub enum Due {
    /// Read the gauge. It has been held for so long.
    Sample { held_ms: u64 },
    /// T3: it is held. It tells the witnesses that its clock shows the tick, and asks them the time.
    Ask,
}

/// T3: a station's wait for others to bear its tick out.
#[derive(Default)]
struct Hold {
    /// The last epoch in which it has said that it is held, and when it said so.
    epoch: Epoch,
    since_ms: u64,
    /// Until when it last meant to wait. Any longer wait was a pause.
    until_ms: u64,
    /// When to look again, while it is held.
    wake_at_ms: Option<u64>,
    /// The last epoch that a quorum of stations have shown to have begun.
    begun: Epoch,
}

#[derive(Default)]
pub struct Reporter {
    /// The last epoch that the gauge was asked about, and whether its answer has been posted.
    sampled: (Epoch, bool),
    /// The first since it started.
    first_sampled: Option<Epoch>,
    hold: Hold,
    /// A1: the last epoch that it may have reported before it started, on a clock that may have been ahead.
    reported_ahead: Option<Epoch>,
    /// A1: the same, by the reservation on its disk: the epoch in which it was made, and the reserved one.
    reserved_before: [Option<Epoch>; 2],
    /// A1: the last that it has made since it started.
    reservation: Option<Reservation>,
    /// A1: the same, by the report of its own that each witness has given back.
    reports_shown: BTreeMap<NodeKey, Epoch>,
    /// A1: the last epoch that it has saved since.
    saved_epoch: Epoch,
    /// The last epoch for which the time to save it ahead has come.
    prepared: Epoch,
}

impl Reporter {
    pub fn new(saved: &Saved, started: Now) -> Self {
        let reported_ahead = load(saved, AHEAD_LABEL).next();
        let reserved: Option<Reservation> = load(saved, RESERVATION_LABEL).next();
        let reserved_before = [
            reserved.map(|it| it.epoch.saturating_sub(1)),
            reserved.filter(|it| it.may_have_been_used(started)).map(|it| it.epoch),
        ];
        Self { sampled: (0, true), reported_ahead, reserved_before, ..Self::default() }
    }

    /// Whether the station may report in this epoch, once the tick is borne out (T3).
    pub fn may_report(&self, at: Standing) -> bool {
        Self::may_speak(at) && !self.may_have_reported(at)
    }

    /// T1: a member knows that the epoch has come. That is enough, since a report names no roster. But
    /// witnesses must first give back what it may have reported ahead (A1), unless those epochs are over.
    fn may_speak(at @ Standing { time, epoch, .. }: Standing) -> bool {
        let has_outlived_its_reports = time.up_ms >= 3 * time.rosters.schedule().period_ms;
        (at.is_reminded || has_outlived_its_reports) && at.takes_part && time.has_come(epoch)
    }

    /// A1: a second report would convict it. No clock has taken it over two epochs ahead (T1).
    fn may_have_reported(&self, at: Standing) -> bool {
        let own = [self.reported_ahead, at.forgotten_report];
        let mut lasts =
            own.iter().chain(&self.reserved_before).flatten().chain(self.reports_shown.values());
        lasts.any(|&last| (last.saturating_sub(2)..=last).contains(&at.epoch))
            || may_have_started_in(at.time, at.epoch)
    }

    /// A9: whether it is a member that has surely made no report of this epoch, and has begun none.
    pub fn is_unreported(&self, at: Standing) -> bool {
        let is_after_its_past = self.first_sampled.is_some() || self.last_on_its_disk() < at.epoch;
        at.takes_part
            && self.sampled.0 < at.epoch
            && is_after_its_past
            && !self.may_have_reported(at)
    }

    fn last_on_its_disk(&self) -> Epoch {
        let lasts = self.reserved_before.into_iter().chain([self.reported_ahead]);
        lasts.flatten().max().unwrap_or(0)
    }

    /// A9: the last epoch that it may have reported, on any disk.
    pub fn last_reported(&self, at: Standing) -> Epoch {
        self.last_on_its_disk().max(self.sampled.0).max(self.last_forgotten(at))
    }

    /// A9: the last epoch that it may have reported on a disk that it has lost, by its mark or the witnesses.
    pub fn last_forgotten(&self, at: Standing) -> Epoch {
        let forgotten =
            self.last_on_its_disk().saturating_add(1)..self.first_sampled.unwrap_or(Epoch::MAX);
        let shown = self.reports_shown.values().copied().filter(|it| forgotten.contains(it));
        shown.chain(at.forgotten_report).max().unwrap_or(0)
    }

    /// A1: this witness has given back a genuine report of the station's own.
    pub fn on_own_report(&mut self, from: NodeKey, epoch: Epoch) {
        self.reports_shown.insert(from, epoch);
    }

    /// T3: a report that waits may be due now.
    pub fn on_bound(&mut self, now_ms: u64) {
        self.hold.wake_at_ms = self.hold.wake_at_ms.map(|_| now_ms);
    }

    /// T3: whether it has asked for the stations' proof that this epoch has begun, and lacks it.
    pub fn awaits_the_stations(&self, epoch: Epoch) -> bool {
        self.hold.begun < epoch && self.hold.epoch == epoch
    }

    /// T3: a quorum of stations have shown that this epoch has begun.
    pub fn on_begun(&mut self, now_ms: u64, epoch: Epoch) {
        self.hold.begun = epoch;
        self.on_bound(now_ms);
    }

    /// T3: the gauge is read once the epoch has truly begun. Until then, the station asks the witnesses.
    pub fn begin_epoch(&mut self, at @ Standing { time, epoch, .. }: Standing) -> Option<Due> {
        let is_new = self.sampled.0 < epoch && !self.may_have_reported(at);
        let is_due = self.sampled.0 < epoch && self.may_report(at);
        let (roster, now_ms) = (time.rosters.at(epoch), time.now.unix_ms);
        let early_ms = time.clocks.early_by_ms(time.now, roster, roster.schedule.tick_ms(epoch));
        let is_early = early_ms > 0 && self.hold.begun != epoch;
        // A1: one honest answer and a liar's bear the tick out, but do not tell it when it started.
        let unsure_ms = if time.clocks.knows_its_start(roster) { 0 } else { new_for_ms(time) };
        let (is_held, wait_ms) = (is_early || unsure_ms > 0, early_ms.max(unsure_ms));
        let hold = &mut self.hold;
        hold.wake_at_ms = (is_new && is_held).then(|| now_ms.saturating_add(wait_ms));
        hold.until_ms = hold.wake_at_ms.unwrap_or(hold.until_ms);
        let has_asked = hold.epoch == epoch;
        if !is_due || (is_held && has_asked) {
            return None;
        }
        if is_held {
            (hold.epoch, hold.since_ms) = (epoch, now_ms);
            return Some(Due::Ask);
        }
        self.sampled = (epoch, false);
        self.first_sampled.get_or_insert(epoch);
        let held_ms = now_ms.min(hold.until_ms).saturating_sub(hold.since_ms);
        Some(Due::Sample { held_ms: if has_asked { held_ms } else { 0 } })
    }

    /// Whether it has asked the gauge for this epoch's report.
    pub fn has_sampled(&self, epoch: Epoch) -> bool {
        self.sampled.0 == epoch
    }

    /// A1: whether to post the gauge's answer. The first is posted however late, until the deadline.
    pub fn take_sample(&mut self, at: Standing) -> bool {
        let is_due = self.sampled == (at.epoch, false) && Self::may_speak(at);
        self.sampled.1 |= is_due;
        is_due
    }

    /// A1: no station can tell that its clock is a little ahead. If that is set right, the epoch comes
    /// again after a restart.
    pub fn save_epoch(&mut self, epoch: Epoch, now: Now) -> Option<Action> {
        let is_reserved = self.reservation.is_some_and(|it| it.covers(epoch, now));
        (self.saved_epoch < epoch && !is_reserved).then(|| {
            self.saved_epoch = epoch;
            put(Label(AHEAD_LABEL.into()), &epoch)
        })
    }

    /// A1: reserves the next epoch. The caller has another value to save, whose sync this shares.
    pub fn reserve(&mut self, next @ Standing { time, epoch, .. }: Standing) -> Option<Action> {
        let schedule = time.rosters.schedule();
        // The boot clock must have got there by the time to save the epoch ahead, though the clocks drift.
        let lead_ms = schedule.period_ms / SAVE_AHEAD_PARTS + Reservation::DRIFT_MS;
        let new =
            Reservation::new(epoch, time.now, schedule.tick_ms(epoch).saturating_sub(lead_ms));
        (self.reported_before() <= epoch && self.may_report(next))
            .then(|| put(Label(RESERVATION_LABEL.into()), self.reservation.insert(new)))
    }

    /// A1: saves the next epoch shortly before its tick, unless it is reserved.
    pub fn prepare(&mut self, next @ Standing { time, epoch, .. }: Standing) -> Option<Action> {
        if time.now.unix_ms < self.prepare_at_ms(time.rosters.schedule(), epoch)? {
            return None;
        }
        self.prepared = epoch;
        self.may_report(next).then(|| self.save_epoch(epoch, time.now))?
    }

    /// A1, for its mark: since it started, it has reported no epoch from this one on.
    pub fn reported_before(&self) -> Epoch {
        let last = self.saved_epoch.max(self.reservation.map_or(0, |it| it.epoch));
        if last == 0 { 0 } else { last + 1 }
    }

    pub fn wake_at_ms(&self, schedule: Schedule, next: Epoch) -> Option<u64> {
        self.prepare_at_ms(schedule, next).into_iter().chain(self.hold.wake_at_ms).min()
    }

    /// When to save the next epoch, unless that time has come.
    fn prepare_at_ms(&self, schedule: Schedule, next: Epoch) -> Option<u64> {
        let at_ms = schedule.tick_ms(next).saturating_sub(schedule.period_ms / SAVE_AHEAD_PARTS);
        (self.prepared != next).then_some(at_ms)
    }
}

/// A1: a clock that has gone back hides that, and all else may be forgotten. No report was over Δ early
/// (T3). Two periods on that epoch is over, so liars cannot keep the station out for longer.
fn may_have_started_in(time: Time, epoch: Epoch) -> bool {
    let roster = time.rosters.at(epoch);
    let started_ms = time.clocks.started_ms(roster).saturating_add(roster.delta_ms());
    new_for_ms(time) > 0 && roster.schedule.tick_ms(epoch) < started_ms
}

/// What is left of the two periods after the station's start.
fn new_for_ms(time: Time) -> u64 {
    (2 * time.rosters.schedule().period_ms).saturating_sub(time.up_ms)
}
