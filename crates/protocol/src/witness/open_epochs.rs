//! A witness's epochs until their deadlines: from the first report to the proposal (A1-A5).

use std::collections::btree_map::Entry;
use std::convert::Infallible;
use std::sync::Arc;

use basin_reading::{Epoch, NodeKey, Page};

use super::epoch_order::awaited_by;
use super::handover::Handover;
use super::lines::Epochs;
use super::{Witness, conflicts};
use crate::agreement::{Choosing, Context, Gathering, Grounded, Instance, Leftovers, Step};
use crate::consensus::{Line, Span};
use crate::enactment::scale_in_doubt_from;
use crate::offence::Offence;
use crate::restart::Slots;
use crate::seats::{Seat, Seats};
use crate::verdict::Verdict;
use crate::view::{Effect, View};
use crate::wire::{ToStation, ToWitness};

pub(super) struct Open {
    pub choosing: Choosing,
    pub leftovers: Leftovers,
    handover: Handover,
    has_prevoted: bool,
    /// Its choice waits for round 0, because its clock is behind the stations'.
    prevote_at_ms: Option<u64>,
    has_proposal: bool,
}

impl Open {
    fn new(choosing: Choosing, exposed: Seats) -> Self {
        let leftovers = Leftovers::new(exposed);
        Self {
            choosing,
            leftovers,
            handover: Handover::default(),
            has_prevoted: false,
            prevote_at_ms: None,
            has_proposal: false,
        }
    }

    pub fn wake_at_ms(&self) -> Option<u64> {
        let timers = [
            self.choosing.wake_at_ms(),
            self.choosing.gathering.frees_at_ms(),
            self.leftovers.wake_at_ms(),
            self.prevote_at_ms,
        ];
        timers.into_iter().flatten().min()
    }

    pub fn has_a_choice_to_prevote(&self) -> bool {
        !self.has_prevoted && self.choosing.has_chosen()
    }

    /// K7: the reports that a late echo turns out to lack.
    pub fn on_echo(&mut self, from: NodeKey, authors: Seats) -> Option<Effect> {
        let Instance { epoch, roster } = self.choosing.instance();
        let lacking = self.leftovers.on_echo(roster.station_seat(&from)?, authors);
        let reports = self.choosing.gathering.reports().first_of(lacking);
        let (epoch, generation) = (*epoch, roster.generation);
        (!reports.is_empty()).then(|| {
            Effect::to_stations(vec![from], ToStation::Leftovers { epoch, generation, reports })
        })
    }

    /// What is due to the stations: the proof of the tick (T3), the question whether they have waited (A2),
    /// and reports to score (K7).
    fn show(&mut self, now_ms: u64) -> Vec<Effect> {
        let freed = self.choosing.gathering.free(now_ms);
        let to_ask = std::mem::take(&mut self.choosing.to_ask);
        let instance @ Instance { roster, .. } = self.choosing.instance();
        let (epoch, generation) = (instance.epoch, roster.generation);
        let asked = (!to_ask.is_empty()).then_some((to_ask, ToStation::AskWaited(epoch)));
        let freed = freed.map(|(to, begun)| (to, ToStation::Begun { epoch, generation, begun }));
        let leftovers = (self.leftovers.wake(instance, now_ms, self.choosing.gathering.reports()))
            .into_iter()
            .map(|(to, reports)| (to, ToStation::Leftovers { epoch, generation, reports }));
        let send = |(to, it): (Seats, _)| Effect::to_stations(to.keys(&roster.stations), it);
        freed.into_iter().chain(asked).chain(leftovers).map(send).collect()
    }
}

/// C5: a witness signs one view and one prevote in an epoch's round 0, whatever its disk holds and
/// whatever its clock said at the start. The clock is not a period behind now, so an epoch that began a
/// period after the start is one that it has signed nothing in before.
fn sits_out(view: View, epoch: Epoch) -> bool {
    let schedule = view.known.rosters.schedule();
    schedule.tick_ms(epoch) < view.started_ms() + schedule.period_ms
}

impl Witness {
    /// The epoch, which is opened when it is first needed if this witness serves in it.
    fn open(&mut self, view: View, epoch: Epoch) -> Option<&mut Open> {
        match self.open.entry(epoch) {
            // One that is open stays so until its deadline, or its timers would never be cleared.
            Entry::Occupied(open) => (view.epoch() <= epoch).then(|| open.into_mut()),
            Entry::Vacant(_) if !view.is_present(epoch) => None,
            Entry::Vacant(place) => {
                let gathering = Gathering::new(Instance::new(epoch, &view.known.rosters));
                let choosing = Choosing::new(gathering, Arc::clone(&self.identity))?;
                Some(place.insert(Open::new(choosing, self.exposed)))
            }
        }
    }

    /// R3: it chooses afresh where a new roster covers an epoch, with the reports that it has gathered.
    pub(super) fn reopen(&mut self, view: View) {
        let rosters = &view.known.rosters;
        let is_stale = |_: &Epoch, it: &mut Open| !it.choosing.instance().is_current(rosters);
        for (epoch, stale) in Vec::from_iter(self.open.extract_if(.., is_stale)) {
            let gathering = stale.choosing.gathering.under(Instance::new(epoch, rosters));
            let choosing = Choosing::new(gathering, Arc::clone(&self.identity));
            self.open.extend(choosing.map(|it| (epoch, Open::new(it, self.exposed))));
            self.next_beat_ms = view.now.unix_ms;
        }
    }

    /// Gives an open epoch what a station has sent.
    pub(super) fn gather(
        &mut self,
        view: View,
        epoch: Epoch,
        take: impl FnOnce(&mut Gathering) -> Result<(), Offence>,
    ) -> Result<Vec<Effect>, Offence> {
        let Some(open) = self.open(view, epoch) else { return Ok(Vec::new()) };
        let gathering = &mut open.choosing.gathering;
        let batched = gathering.batched();
        take(gathering)?;
        // Most reports only join a batch, whose first report has set its timer. Nothing can follow from them yet.
        if batched > 0 && gathering.batched() > batched {
            return Ok(Vec::new());
        }
        self.work_on(view, epoch, |choosing, at| Ok(choosing.advance(at)))
    }

    /// Gives an open epoch what another of its witnesses has sent under the same roster.
    pub(super) fn on_step(
        &mut self,
        view: View,
        from: NodeKey,
        (epoch, generation): (Epoch, u64),
        step: Step,
    ) -> Result<Vec<Effect>, Offence> {
        let roster = view.known.rosters.at(epoch);
        let (Some(witness), true) = (roster.witness_seat(&from), roster.generation == generation)
        else {
            return Ok(Vec::new());
        };
        if let Step::LeaveOut(moves) = step {
            self.left_out.on_wish(from, moves);
        }
        self.work_on(view, epoch, |choosing, at| {
            choosing.receive(at, witness, step).map(|()| choosing.advance(at))
        })
    }

    pub(super) fn wake_epochs(&mut self, view: View) -> Vec<Effect> {
        let mut effects = self.close_epochs(view);
        self.open(view, view.epoch());
        for epoch in Vec::from_iter(self.open.keys().copied()) {
            let Ok(woken) =
                self.work_on::<Infallible>(view, epoch, |choosing, at| Ok(choosing.wake(at)));
            effects.extend(woken);
        }
        effects
    }

    /// Lets an open epoch take a step, and does all that follows from it.
    fn work_on<E>(
        &mut self,
        view: View,
        epoch: Epoch,
        work: impl FnOnce(&mut Choosing, Context) -> Result<Vec<(Seat, Step)>, E>,
    ) -> Result<Vec<Effect>, E> {
        let roster = view.known.rosters.at(epoch);
        let (mut awaited, generation) = (self.attendance.awaited(roster), roster.generation);
        awaited.witnesses = self.left_out.wanted(roster, awaited.witnesses);
        let is_barred = awaited_by(view, epoch).is_some();
        let is_open = self.open(view, epoch).is_some();
        let Some(open) = self.open.get_mut(&epoch).filter(|_| is_open) else {
            return Ok(Vec::new());
        };
        open.choosing.is_barred = is_barred;
        let may_sign = !sits_out(view, epoch)
            && Epochs(view).voting_roster(Span::one(epoch)).is_some()
            && view.may_vote(Slots::Epochs(Span::one(epoch)));
        let (now, attendance) = (view.now, &self.attendance);
        let at =
            Context { now, may_sign, awaited, attendance, hindsight: &|it| view.hindsight(it) };
        let send = |(witness, step): (Seat, Step)| {
            let to = vec![roster.witnesses[usize::from(witness)].key];
            Effect::to_witnesses(to, ToWitness::Choosing { epoch, generation, step })
        };
        let mut effects = Vec::from_iter(work(&mut open.choosing, at)?.into_iter().map(send));
        effects.extend(open.show(view.now.unix_ms));
        effects.extend(Effect::blame(open.choosing.gathering.take_forgers(), Offence::Forged));
        let news = open.handover.news(open.choosing.instance(), open.choosing.gathering.reports());
        effects.extend(news.map(Effect::Act));
        open.prevote_at_ms = None;
        if may_sign
            && !is_barred
            && let Some(choice) = self.take_choice(view, epoch)
        {
            effects.extend(self.prevote_first(view, epoch, Verdict::Level(Box::new(choice))));
        }
        Ok(effects)
    }

    /// A5: its choice, once. A quorum of stations must have reached this witness, or a permit might
    /// hold up the reach while too few can sign it.
    fn take_choice(&mut self, view: View, epoch: Epoch) -> Option<Grounded> {
        let open = self.open.get_mut(&epoch).filter(|it| !it.has_prevoted)?;
        let choice = open.choosing.gathering.hears_a_quorum().then(|| open.choosing.choice())??;
        // O11: the next record may put this epoch on another scale than its reports are on.
        if scale_in_doubt_from(&view.known.rosters, &view.known.log).is_some_and(|it| it <= epoch) {
            return None;
        }
        if view.known.log.awaits_more_heirs(&view.known.rosters, view.ledger, epoch) {
            return None;
        }
        let round_begins_ms = Epochs(view).first_round(epoch)?.start;
        open.prevote_at_ms = Some(round_begins_ms).filter(|it| *it > view.now.unix_ms);
        open.has_prevoted = open.prevote_at_ms.is_none();
        open.has_prevoted.then_some(choice)
    }

    /// C5: every prevote in an epoch's round 0 passes through here.
    fn prevote_first(&mut self, view: View, epoch: Epoch, verdict: Verdict) -> Vec<Effect> {
        if sits_out(view, epoch) {
            return Vec::new();
        }
        let outputs = self.epochs.prevote_first(&Epochs(view), view.now.unix_ms, epoch, verdict);
        self.of_epochs(view, outputs)
    }

    pub(super) fn awaits_a_proposal(&self, epoch: Epoch) -> bool {
        self.open.get(&epoch).is_some_and(|it| !it.has_proposal)
    }

    /// A7, A8: the witness holds a lock or a permit with this proposal.
    pub(super) fn on_proposal(&mut self, view: View, grounded: &Grounded) -> Vec<Effect> {
        let open = self.open.get_mut(&grounded.proposal.epoch).filter(|it| !it.has_proposal);
        let Some(Open { choosing, leftovers, has_proposal, .. }) = open else { return Vec::new() };
        *has_proposal = true;
        choosing.on_proposal(view.now.unix_ms);
        if view.is_on_duty(grounded.proposal.epoch) {
            let held = choosing.gathering.reports().authors();
            leftovers.on_proposal(choosing.instance(), view.now.unix_ms, grounded.authors(), held);
        }
        let mut effects = self.coordination.on_proposal(view, grounded, choosing.viewers());
        effects.extend(conflicts::save(view, vec![grounded.proposal.clone()]));
        effects
    }

    /// A3: after a slow choice it wishes to leave out the next witness's view.
    fn review_the_left_out(&mut self, view: View, choosing: &Choosing) -> Option<Effect> {
        let (Instance { epoch, roster }, me) = (choosing.instance(), view.known.me);
        let wish = self.left_out.review(me, (*epoch, roster), choosing.was_slow())?;
        let others = roster.witness_keys().into_iter().filter(|it| *it != me).collect();
        let (epoch, generation, step) = (*epoch, roster.generation, Step::LeaveOut(wish));
        Some(Effect::to_witnesses(others, ToWitness::Choosing { epoch, generation, step }))
    }

    /// A5: at the deadline, a witness that has prevoted no level prevotes `missed`.
    fn close_epochs(&mut self, view: View) -> Vec<Effect> {
        let mut effects = Vec::new();
        let still_open = self.open.split_off(&view.epoch());
        for (epoch, open) in std::mem::replace(&mut self.open, still_open) {
            let Open { choosing, leftovers, .. } = open;
            let authors = choosing.gathering.reports().authors();
            let (heard, is_signed) =
                ((authors, choosing.viewers()), view.ledger.signed_mm(epoch).is_some());
            self.attendance.settle(choosing.instance(), heard, &choosing.overtime, is_signed);
            effects.extend(self.review_the_left_out(view, &choosing));
            self.stations_heard = authors.len();
            let is_new_page = epoch.is_multiple_of(Page::EPOCHS);
            self.exposed = if is_new_page { Seats::default() } else { leftovers.exposed };
            effects.extend(self.prevote_first(view, epoch, Verdict::Missed));
        }
        effects
    }
}
