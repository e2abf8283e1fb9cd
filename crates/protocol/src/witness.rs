//! A witness: it stamps at most one motion a slot, and otherwise closes the slot.
//!
//! It holds no key share and chooses nothing. It stamps the first motion that a quorum of stations
//! has decided, and only while the slot's epoch is open. It saves the stamp before it sends it, and
//! keeps it until the slot has an outcome. An epoch that it was on duty for and did not stamp is
//! closed at the deadline. For any other it may have lost a stamp, so it asks around first.
//!
//! It is also a teller in the [`election`] of successors. Two rosters with the same witnesses
//! cannot get two readings for one epoch, and two with different ones are fenced off there.

use std::collections::BTreeMap;

use basin_reading::{Epoch, NodeKey, Roster, Signature};

use crate::context::{Cx, Host, Role};
use crate::election::{self, Lock, Teller};
use crate::epoch_set::EpochSet;
use crate::follower::{Finding, Follower, Rank, load};
use crate::machine::Label;
use crate::motion::{Motion, Resolution, Slot, Stage, Topic};
use crate::offence::Offence;
use crate::seats::{Seat, Seats, seat_of};
use crate::statement::Statement;
use crate::tally::Tally;
use crate::wire::{Ask, Claims, Message, Window};
use crate::{Action, Event, Lane, Ledger, Machine, Setup, Status};

/// One witness's part in one reach.
pub struct Witness {
    host: Host,
    state: State,
}

struct State {
    follower: Follower,
    decides: BTreeMap<Slot, Tally<Motion>>,
    /// Checked, and waiting for their tick.
    resolved: BTreeMap<Slot, Resolution>,
    stamped: BTreeMap<Slot, Resolution>,
    /// The latest epoch in which it had no seat yet. A successor that took several polls is dated
    /// earlier, and the outgoing witness may have stamped in between.
    last_unseated: Epoch,
    /// Epochs whose reading it has closed. It never stamps these, even if its clock steps back.
    closed: EpochSet,
    teller: Teller,
    lock: Lock,
}

const STAMP_LABEL: &str = "stamp-";
/// How many stamps are shown in answer to one question. The rest follow when those are settled.
const MAX_STAMPS_SHOWN: usize = 4;

impl Witness {
    pub fn new(setup: Setup) -> Self {
        let stamped: Vec<Resolution> = load(&setup, STAMP_LABEL);
        let state = State {
            follower: Follower::new(Rank::Witness, &setup),
            decides: BTreeMap::new(),
            resolved: BTreeMap::new(),
            stamped: stamped.into_iter().map(|stamped| (stamped.motion.slot(), stamped)).collect(),
            last_unseated: 0,
            closed: EpochSet::default(),
            teller: Teller::default(),
            lock: Lock::load(&setup),
        };
        Self { host: Host::new(&setup), state }
    }
}

impl Machine for Witness {
    fn handle(&mut self, now_ms: u64, event: Event, ledger: &dyn Ledger) -> Vec<Action> {
        let mut cx = self.host.cx(now_ms, ledger);
        if self.state.follower.keep_time(&mut cx) {
            self.state.tidy(&mut cx);
        }
        cx.run(&mut self.state, event)
    }

    fn wake_at_ms(&self) -> u64 {
        self.state.follower.wake_at_ms(&self.host.charter).min(self.state.lock.wake_at_ms())
    }

    fn status(&self) -> Status {
        let mut metrics = self.host.metrics();
        metrics.insert("basin_generation".into(), self.state.follower.newest_generation());
        metrics.insert("basin_unsettled_stamps".into(), self.state.stamped.len() as u64);
        Status {
            caught_up: self.state.follower.is_caught_up(),
            closed: self.state.closed.runs().collect(),
            metrics,
            ..Status::default()
        }
    }
}

impl Role for State {
    fn receive(&mut self, cx: &mut Cx, from: NodeKey, message: Message) -> Result<(), Offence> {
        let Self { follower, teller, lock, .. } = self;
        match message {
            Message::Decide { motion, signature } => {
                self.take_decide(cx, from, motion, signature)?
            }
            Message::Election(message) => match *message {
                election::Message::Nominate { motion, signature } => {
                    teller.take_nomination(cx, follower, from, (motion, signature))?;
                }
                election::Message::Elected(election) => lock.take(cx, follower, from, &election)?,
                election::Message::Cleared(it) => {
                    teller.clearances.take(&follower.lineage, from, it)
                }
                _ => {}
            },
            Message::Signed { epoch, level_mm, signature } => {
                follower.take_reading(cx, (epoch, level_mm, signature))?;
            }
            Message::Generation(signed) => {
                let expected = lock.successor() == Some(&signed.generation);
                follower.take_generation(cx, from, *signed, expected)?;
            }
            Message::Scorecard(signed) => follower.take_scorecard(cx, *signed)?,
            Message::Hello { generation } => {
                follower.welcome(cx, from, generation, lock.election().cloned());
            }
            Message::Welcome(welcome) => {
                if let Some(election) = follower.take_welcome(cx, from, *welcome)? {
                    lock.take(cx, follower, from, &election)?;
                }
            }
            Message::Ask(ask) => self.answer(cx, from, ask),
            Message::Answer(answer) => follower.take_answer(cx, from, answer)?,
            _ => {}
        }
        Ok(())
    }

    fn react(&mut self, cx: &mut Cx, event: Event) {
        match event {
            Event::Wanted(epoch) => self.follower.want(cx, epoch),
            Event::Reading(genuine) => self.follower.take_genuine(cx, genuine),
            Event::Order(_) => cx.act(Action::Ruling(Err("a witness takes no orders".into()))),
            _ => {}
        }
    }

    fn advance(&mut self, cx: &mut Cx) {
        for finding in self.follower.advance(cx) {
            self.act_on(cx, &finding);
        }
        if !self.follower.take_settled().is_empty() {
            self.tidy(cx);
        }
        self.lock.advance(cx, &self.follower);
        self.teller.clearances.advance(&self.follower.lineage, cx.epoch());
        self.teller.stamp(cx, &self.follower, &mut self.lock);
        self.teller.second(cx, &self.follower, &self.lock);
        let due = self.resolved.values().filter(|it| self.may_stamp(cx, &it.motion));
        for slot in due.map(|it| it.motion.slot()).collect::<Vec<_>>() {
            self.stamp(cx, slot);
        }
    }
}

impl State {
    fn take_decide(
        &mut self,
        cx: &mut Cx,
        from: NodeKey,
        motion: Motion,
        signature: Signature,
    ) -> Result<(), Offence> {
        let slot = motion.slot();
        let done = self.resolved.contains_key(&slot) || self.stamped.contains_key(&slot);
        if done || !is_open(cx, slot) {
            return Ok(());
        }
        let Some(electors) = self.follower.lineage.electors(&motion) else {
            self.follower.compare_generations(cx, from, motion.generation);
            return Ok(());
        };
        let Some(seat) = seat_of(&electors.stations, &from) else { return Ok(()) };
        motion.check_form(cx.charter)?;
        let tally = self.decides.entry(slot).or_default();
        if let Some(resolution) = Stage::Final.resolve(tally, electors, seat, motion, signature) {
            self.lock.raise(cx, &resolution);
            self.resolved.insert(slot, resolution);
        }
        Ok(())
    }

    fn may_stamp(&self, cx: &Cx, motion: &Motion) -> bool {
        let slot = motion.slot();
        slot.epoch == cx.epoch()
            && motion.successor().is_none()
            && self.is_on_duty(cx, slot.epoch)
            && self.follower.lineage.electors(motion).is_some()
            && self.teller.clearances.allow(motion.generation, slot.epoch)
            && !self.closed.contains(slot.epoch)
            && !self.stamped.contains_key(&slot)
            && !self.follower.is_settled(cx, slot)
            && !self.lock.fences(&self.follower.lineage, slot.epoch)
    }

    fn stamp(&mut self, cx: &mut Cx, slot: Slot) {
        let Some(resolution) = self.resolved.remove(&slot) else { return };
        cx.put(Self::label(slot), &resolution);
        cx.count("basin_stamps_total");
        let roster = self.roster_at(slot.epoch);
        // Each station gets the decides from `blocking` witnesses, of which one is in the majority
        // that the permit needs anyway. They take turns by station, so as to share the uplink's work.
        let (witnesses, blocking) = (roster.witnesses.len(), roster.witness_quorum().blocking());
        let me = seat_of(&roster.witnesses, &cx.me()).map_or(0, usize::from);
        let is_my_turn = |seat: &Seat| (usize::from(*seat) + me) % witnesses < blocking;
        let everybody = Seats::all(roster.stations.len());
        let with_decides: Seats = everybody.iter().filter(is_my_turn).collect();
        let Resolution { motion, decides } = &resolution;
        let signature = cx.sign(Statement::Stamp(motion));
        for (to, decides) in
            [(everybody.without(with_decides), None), (with_decides, Some(decides.clone()))]
        {
            let stamp = Message::Stamp { motion: motion.clone(), signature, decides };
            cx.send(Lane::Urgent, to.keys(&roster.stations), stamp);
        }
        self.stamped.insert(slot, resolution);
        self.teller.back(slot.epoch);
    }

    fn label(slot: Slot) -> Label {
        Label(format!("{STAMP_LABEL}{}", slot.name()))
    }

    fn roster_at(&self, epoch: Epoch) -> &Roster {
        self.follower.lineage.roster_at(epoch)
    }

    /// Whether it has been this epoch's witness, with its memory whole, since the epoch began.
    fn is_on_duty(&self, cx: &Cx, epoch: Epoch) -> bool {
        let roster = self.roster_at(epoch);
        self.follower.may_speak_in(epoch)
            && roster.from_epoch.max(self.last_unseated) <= epoch
            && (self.last_unseated < epoch
                || self.teller.clearances.allow(roster.generation, epoch))
            && seat_of(&roster.witnesses, &cx.me()).is_some()
    }

    fn stamp_of(&self, epoch: Epoch) -> Option<&Resolution> {
        self.stamped.get(&Slot::reading(epoch))
    }

    /// Closes a past epoch, unless it is stamped, settled, or perhaps handed over to other witnesses.
    /// Returns whether that is news.
    fn close(&mut self, cx: &Cx, epoch: Epoch) -> bool {
        self.stamp_of(epoch).is_none()
            && cx.outcome(epoch).is_none()
            && !self.lock.fences(&self.follower.lineage, epoch)
            && self.closed.insert(epoch)
    }

    fn claims(&self, cx: &Cx, window: Window) -> Claims {
        let unsettled = |epoch| (self.stamp_of(epoch).is_none(), self.closed.contains(epoch));
        let claims = self.follower.claims(cx, window, unsettled);
        let closed =
            Statement::closed(window, claims.refused, self.follower.lineage.newest_roster());
        Claims { closing: (claims.refused != 0).then(|| cx.sign(closed)), ..claims }
    }

    fn answer(&mut self, cx: &mut Cx, to: NodeKey, ask: Ask) {
        let now: Epoch = cx.epoch();
        let past = || ask.window.epochs(ask.wanted).filter(move |epoch| *epoch < now);
        for epoch in past() {
            if self.follower.lineage.newest().is_some() && self.is_on_duty(cx, epoch) {
                self.close(cx, epoch);
            }
        }
        let claims = self.claims(cx, ask.window);
        self.follower.answer(cx, to, ask, claims);
        let stamped = past().rev().filter_map(|epoch| self.stamped.get(&Slot::reading(epoch)));
        let for_a_station = seat_of(&self.roster_at(now).stations, &to).is_some();
        for resolution in stamped.take(MAX_STAMPS_SHOWN).filter(|_| for_a_station) {
            let Resolution { motion, decides } = resolution.clone();
            let signature = cx.sign(Statement::Stamp(&motion));
            let stamp = Message::Stamp { motion, signature, decides: Some(decides) };
            self.follower.serve(cx, Lane::Urgent, to, stamp);
        }
    }

    fn act_on(&mut self, cx: &mut Cx, finding: &Finding) {
        let window = finding.window;
        // If its lock has been signed meanwhile, then other witnesses had the say in these.
        let lineage = &self.follower.lineage;
        let fenced = window.mask(|epoch| self.lock.changes_tellers_of(lineage, epoch));
        for epoch in window.epochs(finding.missed | (finding.closed & !fenced)) {
            self.follower.mark_missed(cx, epoch);
        }
        let closed = window.epochs(finding.unbacked).filter(|epoch| self.close(cx, *epoch)).count();
        if closed > 0 {
            self.follower.declare(cx, window, self.claims(cx, window));
        }
    }

    /// Forgets what is settled or past.
    fn tidy(&mut self, cx: &mut Cx) {
        let follower = &mut self.follower;
        if seat_of(&follower.lineage.newest_roster().witnesses, &cx.me()).is_none() {
            self.last_unseated = cx.epoch();
        }
        self.decides.retain(|slot, _| is_open(cx, *slot));
        self.resolved.retain(|slot, _| is_open(cx, *slot));
        for (slot, _) in self
            .stamped
            .extract_if(.., |slot, _| follower.is_settled(cx, *slot))
            .collect::<Vec<_>>()
        {
            cx.act(Action::Erase(Self::label(slot)));
        }
        follower.announce_peers(cx, &[]);
    }
}

/// Whether a slot's decides are counted now. A successor's come just before the tick, or after it.
fn is_open(cx: &Cx, slot: Slot) -> bool {
    let grace = u64::from(matches!(slot.topic, Topic::Succession(_)));
    (cx.epoch().saturating_sub(grace)..=cx.epoch() + 1).contains(&slot.epoch)
}
