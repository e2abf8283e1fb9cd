//! A witness gathers one epoch's reports, and decides when it has waited long enough (A1, A2).
//!
//! **Why a view has every timely report.** Of 15 authors one is honest, and reported no sooner than the
//! tick. So Δ/2 after the fifteenth report all timely ones are in, however fast the witness's clock is.
//!
//! **Why batches delay nothing.** Checking reports together costs half as much. Until Δ, and until
//! another witness or a held station is heard, only the fifteenth report and the twenty-ninth have any
//! effect, so the batch is checked then. A forgery ends the batching, so liars waste one batch an epoch,
//! and one after the last call.

use std::collections::{BTreeMap, BTreeSet};

use basin_reading::{NodeKey, Signature};

use super::last_call::LastCall;
use super::tick::HeldStations;
use super::{Begun, Instance, Report, ReportList, Reports};
use crate::machine::Now;
use crate::offence::Offence;
use crate::seats::{Seat, Seats};

pub struct Gathering {
    instance: Instance,
    reports: Reports,
    /// Stations' own reports that are not checked yet, and when each came. `None` once the batching is over.
    batch: Option<BTreeMap<Seat, (Now, Report)>>,
    /// Stations' own reports on another scale, unchecked. They may know of a calibration before this witness.
    off_scale: BTreeMap<NodeKey, (Now, Report)>,
    /// The stations whose reports in a batch were forged, until they are blamed.
    forgers: Vec<NodeKey>,
    /// A5: the stations that have themselves sent their reports.
    direct: BTreeSet<NodeKey>,
    /// A1: those of their reports that the other witnesses have yet to be sent.
    unpassed: ReportList,
    /// Once there is a proposal: when to pass those on, and how long the next ones wait.
    pause_ms: Option<(u64, u64)>,
    /// The monotonic time at which it first held an honest station's report for certain.
    tick_proved_ms: Option<u64>,
    held: HeldStations,
    last_call: LastCall,
}

impl Gathering {
    pub fn new(instance: Instance) -> Self {
        Self {
            instance,
            reports: Reports::default(),
            batch: Some(BTreeMap::new()),
            off_scale: BTreeMap::new(),
            forgers: Vec::new(),
            direct: BTreeSet::new(),
            unpassed: Vec::new(),
            pause_ms: None,
            tick_proved_ms: None,
            held: HeldStations::default(),
            last_call: LastCall::default(),
        }
    }

    /// R3: the same epoch under a roster that has just come. A station reports only once, so a witness
    /// that began afresh could close on the reports of liars, who send theirs again.
    #[must_use]
    pub fn under(mut self, instance: Instance) -> Self {
        self.end_batching();
        if instance.roster.annex.scale != self.instance.roster.annex.scale {
            (self.reports, self.direct) = Default::default();
        }
        let off_scale = std::mem::take(&mut self.off_scale);
        let seat = |old| instance.roster.station_seat(&self.instance.roster.station_key(old)?);
        let all = self.reports.all_of(self.reports.authors()).into_iter();
        let unpassed = Vec::from_iter(all.filter_map(|(old, it)| Some((seat(old)?, it))));
        let (mut reports, held) = (Reports::default(), self.held.reseated(seat));
        reports.extend(&unpassed);
        let mut gathering = Self { instance, reports, unpassed, held, pause_ms: None, ..self };
        for (from, (came, report)) in off_scale {
            if gathering.on_report(came, from, report).is_err() {
                gathering.forgers.push(from);
            }
        }
        gathering
    }

    pub fn instance(&self) -> &Instance {
        &self.instance
    }

    pub fn reports(&self) -> &Reports {
        &self.reports
    }

    /// A report from its author. Here and below, a sender that is not in the roster is ignored.
    pub fn on_report(&mut self, now: Now, from: NodeKey, report: Report) -> Result<(), Offence> {
        let Some(seat) = self.instance.roster.station_seat(&from) else { return Ok(()) };
        if report.scale != self.instance.roster.annex.scale {
            self.off_scale.insert(from, (now, report));
            return Ok(());
        }
        let (is_first, ends_ms) = (!self.direct.contains(&from), self.paused_until_ms());
        if let Some(batch) = self.batch.as_mut().filter(|_| is_first) {
            let is_early = now.unix_ms < ends_ms;
            if is_early && batch.entry(seat).or_insert((now, report)).1 == report {
                let (count, quorum) =
                    (self.direct.len() + batch.len(), self.instance.roster.quorum());
                if count == quorum.one_honest() || count >= quorum.honest_majority() {
                    self.check_batch();
                }
                return Ok(());
            }
            self.end_batching();
        }
        self.add_direct(now, seat, report)
    }

    /// How many reports wait to be checked together.
    pub fn batched(&self) -> usize {
        self.batch.as_ref().map_or(0, BTreeMap::len)
    }

    fn check_batch(&mut self) {
        let mut batch = Vec::from_iter(self.batch.iter_mut().flat_map(std::mem::take));
        let list = Vec::from_iter(batch.iter().map(|(seat, (_, report))| (*seat, *report)));
        batch.sort_by_key(|(_, (came, _))| came.monotonic_ms);
        match self.reports.add(&self.instance, &list) {
            Ok(()) => batch.last().into_iter().for_each(|(_, (came, _))| self.note_the_tick(*came)),
            Err(_) => self.batch = None,
        }
        for (seat, (came, report)) in batch {
            if self.add_direct(came, seat, report).is_err() {
                self.forgers.extend(self.instance.roster.station_key(seat));
            }
        }
    }

    /// From now on it checks each report as it comes.
    pub(super) fn end_batching(&mut self) {
        self.check_batch();
        self.batch = None;
    }

    pub fn take_forgers(&mut self) -> Vec<NodeKey> {
        std::mem::take(&mut self.forgers)
    }

    /// Checks a report that its author has sent, unless it holds that already.
    fn add_direct(&mut self, now: Now, seat: Seat, report: Report) -> Result<(), Offence> {
        let from = self.instance.roster.station_key(seat).ok_or(Offence::Signers)?;
        let is_new = self.reports.get(seat, report.level_mm).is_none();
        self.reports.add(&self.instance, &[(seat, report)])?;
        self.note_the_tick(now);
        self.last_call.on_report(&self.instance, now, from);
        if self.direct.insert(from) || is_new {
            if let Some((at_ms, next_ms)) = self.pause_ms.as_mut().filter(|it| it.0 <= now.unix_ms)
            {
                (*at_ms, *next_ms) = (now.unix_ms + *next_ms, 2 * *next_ms);
            }
            // It passes on only what it keeps, since the others may then cite that without its signature.
            self.unpassed.extend(self.reports.get(seat, report.level_mm).map(|it| (seat, it)));
        }
        Ok(())
    }

    /// T3: the station's report waits for a proof that the epoch has begun.
    pub fn on_ticked(&mut self, from: NodeKey, word: Signature) -> Result<(), Offence> {
        self.end_batching();
        let seat = self.instance.roster.station_seat(&from);
        seat.map_or(Ok(()), |seat| self.held.add(&self.instance, seat, word))
    }

    pub fn on_waited(&mut self, now: Now, from: NodeKey) {
        self.last_call.on_waited(now.monotonic_ms, from);
    }

    /// Checks and keeps reports from another witness.
    pub(super) fn add(&mut self, now: Now, list: &[(Seat, Report)]) -> Result<(), Offence> {
        self.end_batching();
        self.reports.add(&self.instance, list)?;
        self.note_the_tick(now);
        Ok(())
    }

    fn note_the_tick(&mut self, now: Now) {
        if self.reports.authors().len() >= self.instance.roster.quorum().one_honest() {
            self.tick_proved_ms.get_or_insert(now.monotonic_ms);
        }
    }

    /// A5: whether enough stations to sign have reached this witness themselves.
    pub fn hears_a_quorum(&self) -> bool {
        let roster = &self.instance.roster;
        let heard = roster.stations.iter().filter(|it| self.direct.contains(&it.key));
        heard.count() >= roster.quorum().honest_alone()
    }

    /// A2: whether most of the authors are honest, whoever is missing.
    pub(super) fn is_full(&self) -> bool {
        self.reports.authors().len() >= self.instance.roster.quorum().honest_majority()
    }

    /// A2: when every timely report is in, whatever its clock says.
    fn late_from_ms(&self, now: Now) -> Option<u64> {
        let instance = &self.instance;
        // The report of a station that is held takes two hops more (T3).
        let hops = if self.held.waiting(&self.reports).is_empty() { 1 } else { 3 };
        let by_the_reports_ms = now.unix_ms_at(self.tick_proved_ms?) + instance.hops_ms(hops);
        let by_the_clock_ms = instance.tick_ms() + instance.hops_ms(hops.max(2));
        Some(by_the_reports_ms.max(by_the_clock_ms))
    }

    /// A2: when the whole wait is over, if that is known yet.
    pub(super) fn last_call_ms(&self, now: Now) -> Option<u64> {
        self.last_call.ends_ms(&self.instance, now)
    }

    /// A2: when to ask the stations whether they have waited. A reach whose tick is not proved gains nothing by that.
    pub(super) fn asks_at_ms(&self, now: Now) -> Option<u64> {
        self.tick_proved_ms.and_then(|_| self.last_call.asks_at_ms(&self.instance, now))
    }

    pub(super) fn ask(&mut self, now: Now) -> Seats {
        self.last_call.ask(&self.instance, now)
    }

    /// A2: when it may close on fewer reports than that. `None` until more has come.
    pub(super) fn closes_at_ms(&self, now: Now, awaited: Seats) -> Option<u64> {
        if self.reports.authors().len() < self.instance.roster.quorum().honest_alone() {
            return None;
        }
        let late_from_ms = self.late_from_ms(now)?;
        if awaited.without(self.reports.authors()).is_empty() {
            return Some(late_from_ms);
        }
        let waited_ms = self.last_call_ms(now)?;
        Some(late_from_ms.max(waited_ms))
    }

    /// A2: one report of each author, for its view.
    pub(super) fn close(&mut self) -> ReportList {
        let view = self.reports.first_of(self.reports.authors());
        self.unpassed.retain(|it| !view.contains(it));
        view
    }

    /// A1: when to pass reports on. Before Δ a healthy epoch's views do that.
    pub(super) fn passes_on_at_ms(&self) -> Option<u64> {
        let has_a_batch = self.batch.as_ref().is_some_and(|it| !it.is_empty());
        (has_a_batch || !self.unpassed.is_empty()).then(|| self.paused_until_ms())
    }

    fn paused_until_ms(&self) -> u64 {
        self.instance.timely_ms().max(self.pause_ms.map_or(0, |(at_ms, _)| at_ms))
    }

    /// A1: further reports change no level. So they go in batches, with a pause that doubles, or each late
    /// liar would cost every pair of witnesses two messages.
    ///
    /// After the last call they are not even scored, so the first of them are also checked together.
    pub(super) fn on_proposal(&mut self, now_ms: u64) {
        let delta_ms = self.instance.hops_ms(2);
        self.pause_ms = Some((0, delta_ms));
        if now_ms >= self.instance.last_call_ms() {
            self.batch.get_or_insert_default();
            self.pause_ms = Some((now_ms + delta_ms, 2 * delta_ms));
        }
    }

    pub(super) fn take_unpassed(&mut self) -> ReportList {
        std::mem::take(&mut self.unpassed)
    }

    /// T3: when to show the held stations that the epoch has begun. It adds its own clock to theirs.
    pub fn frees_at_ms(&self) -> Option<u64> {
        let is_owed = !self.held.owed(&self.instance, &self.reports).is_empty();
        is_owed.then(|| self.instance.tick_ms().saturating_sub(self.instance.hops_ms(1)))
    }

    /// T3: that proof, if it is due, and who has yet to be shown it.
    pub fn free(&mut self, now_ms: u64) -> Option<(Seats, Begun)> {
        (self.frees_at_ms()? <= now_ms).then(|| self.held.free(&self.instance, &self.reports))
    }
}
