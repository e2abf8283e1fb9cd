//! One slot at one station, from its decide to its signature.
//!
//! The permit is saved before the first share is given for it. A liar may finish the signature
//! from those shares and show it to a client alone, so whoever holds a permit goes on trying in
//! every later epoch, restarted or not, until the slot has an outcome.

use std::collections::BTreeMap;

use basin_reading::{Epoch, NodeKey, Roster, Signature, SignedScorecard};
use basin_threshold::{Share, Sharing};

use super::hearings::Rolls;
use crate::application::Application;
use crate::context::Cx;
use crate::generation::SignedGeneration;
use crate::machine::Label;
use crate::motion::{Claim, Motion, Permit, Slot, Topic};
use crate::offence::Offence;
use crate::seats::{Seat, Seats, keys_of, seat_of};
use crate::signing::{Coordinator, Signer, Strikes, Wave, leaders};
use crate::statement::Statement;
use crate::wire::{Hearing, Message, Shares, Signing};
use crate::{Action, Lane};

pub const PERMIT_LABEL: &str = "permit-";

/// What a sitting needs of the rest of the station.
pub struct Court<'a> {
    pub rolls: Rolls<'a>,
    pub strikes: &'a Strikes,
    /// Whether a waiver, or the open epoch's reading, forbids shares for a slot.
    pub is_barred: &'a dyn Fn(Slot) -> bool,
    /// If any station pleads, the open epoch's reading is likely to need other shares.
    pub is_short: bool,
    /// A slot whose agreement has just turned out to be slow, and will leave little time to sign.
    pub slow: Option<Slot>,
    /// Whose turn it is to coordinate first.
    pub term: u64,
    /// The wave with which the open epoch's hearing starts.
    pub first_wave: usize,
}

/// This station's two parts in one hearing.
struct Parts {
    signer: Signer,
    coordinator: Coordinator,
    /// Signers that have asked for the permit, and those that have been sent it.
    want_permit: Seats,
    sent_permit: Seats,
    /// It is a spare one, and this station has found cause for it.
    is_called: bool,
    /// Signers from outside the roster in force are still to be told of the hearing.
    must_summon: bool,
}

pub struct Sitting {
    slot: Slot,
    decided: Option<(Motion, Signature)>,
    pub application: Application,
    permit: Option<Permit>,
    /// A permit for another level. It proves a bad network, and two liars among those who give permits.
    pub rival: Option<Permit>,
    /// The permit is on the disk, so a share may have been given for it.
    saved: bool,
    /// It gives no share before this time.
    wary_until_ms: Option<u64>,
    wave: Option<Wave>,
    /// The first coordinator has had its time, or the epoch is over.
    overdue: bool,
    hearings: BTreeMap<Hearing, Parts>,
    /// Stations that wait for this slot's signature.
    waiting: Seats,
    /// The last epoch in which anybody showed interest.
    pub touched: Epoch,
}

impl Sitting {
    pub fn new(slot: Slot, now: Epoch) -> Self {
        Self {
            slot,
            decided: None,
            application: Application::default(),
            permit: None,
            rival: None,
            saved: false,
            wary_until_ms: None,
            wave: None,
            overdue: false,
            hearings: BTreeMap::new(),
            waiting: Seats::default(),
            touched: now,
        }
    }

    /// A sitting whose permit was found on the disk.
    pub fn restored(permit: Permit) -> Self {
        let slot = permit.motion().slot();
        Self { permit: Some(permit), saved: true, ..Self::new(slot, slot.epoch) }
    }

    pub fn permit(&self) -> Option<&Permit> {
        self.permit.as_ref()
    }

    /// The motion that this station has a permit for, or else has decided.
    pub fn motion(&self) -> Option<&Motion> {
        self.permit().map(Permit::motion).or(self.decided.as_ref().map(|(motion, _)| motion))
    }

    /// The last wave that has gone out in the slot's own epoch.
    pub fn last_wave(&self) -> Option<usize> {
        self.wave.filter(|wave| wave.epoch == self.slot.epoch)?.number.checked_sub(1)
    }

    pub fn wake_at_ms(&self) -> u64 {
        (self.hearings.values())
            .map(|parts| if parts.signer.is_resting() { 0 } else { parts.coordinator.wake_at_ms() })
            .chain(self.wary_until_ms)
            .fold(self.wave.map_or(u64::MAX, |wave| wave.at_ms), u64::min)
    }

    pub fn wake(&mut self) {
        self.hearings.values_mut().for_each(|parts| parts.signer.resume());
    }

    /// Signs this station's one decide, unless it holds a permit for another motion. After a
    /// `slow` agreement there is no time to try coordinators in turn.
    pub fn decide(&mut self, cx: &mut Cx, electors: &Roster, motion: Motion, slow: bool) {
        if self.decided.is_some() || self.motion().is_some_and(|held| *held != motion) {
            return;
        }
        let signature = cx.sign(Statement::Decide(&motion));
        let decide = Message::Decide { motion: motion.clone(), signature };
        cx.send(Lane::Urgent, keys_of(&electors.witnesses), decide);
        cx.count("basin_decides_total");
        self.volunteer(cx);
        if slow {
            self.skip_narrow_waves(cx);
        }
        self.decided = Some((motion, signature));
    }

    fn skip_narrow_waves(&mut self, cx: &Cx) {
        if let Some(wave) = self.wave.as_mut().filter(|wave| wave.number <= Wave::WIDEST) {
            (wave.number, wave.at_ms) = (Wave::WIDEST, cx.now_ms);
        }
    }

    /// Takes the slot's permit. A station never swaps one for another.
    pub fn grant(&mut self, cx: &Cx, permit: Permit) {
        if self.permit.is_none() {
            if self.decided.is_none() || cx.epoch() > self.slot.epoch {
                self.volunteer(cx);
            }
            // A station that has just come back may be the one that all the others are waiting for.
            let is_late = cx.now_ms >= Wave::cut_ms(self.slot.epoch, cx.charter);
            if is_late && self.decided.is_none() && self.slot.topic == Topic::Reading {
                self.skip_narrow_waves(cx);
            }
            // Without witnesses, stations that have left can forge an old permit. Whoever holds the
            // true reading answers the wave with it within a round trip.
            let is_old = cx.epoch() > self.slot.epoch + 1 && permit.proof().stamps.0.is_empty();
            self.wary_until_ms = is_old.then(|| cx.now_ms + cx.deltas_ms(2));
            self.permit = Some(permit);
        }
    }

    /// Starts the waves of the present hearing, unless they have started.
    pub fn volunteer(&mut self, cx: &Cx) {
        let epoch = cx.epoch().max(self.slot.epoch);
        let number = if epoch == self.slot.epoch { 0 } else { Wave::WIDEST };
        if self.wave.is_none_or(|wave| wave.epoch != epoch) {
            // A permit may come before this station's tick, when the coordinators may yet change.
            let at_ms = cx.now_ms.max(cx.charter.schedule.tick_ms(epoch));
            self.wave = Some(Wave { epoch, number, at_ms, follows: false });
        }
    }

    /// A new epoch is open. Old nonces expire, and if `retry`, a permit gets a new hearing.
    pub fn tick(&mut self, cx: &Cx, retry: bool) {
        let now = cx.epoch();
        self.hearings.retain(|hearing, _| hearing.epoch.abs_diff(now) <= 1);
        if now > self.slot.epoch {
            (self.wave, self.overdue) = (None, true);
            if retry && self.permit.is_some() {
                self.volunteer(cx);
            }
        }
    }

    fn parts(&mut self, hearing: Hearing) -> &mut Parts {
        self.hearings.entry(hearing).or_insert_with(|| Parts {
            signer: Signer::new(hearing),
            coordinator: Coordinator::new(hearing),
            want_permit: Seats::default(),
            sent_permit: Seats::default(),
            is_called: false,
            must_summon: false,
        })
    }

    /// `from` is a coordinator's seat for a request, and otherwise a signer's.
    pub fn receive(
        &mut self,
        cx: &Cx,
        rolls: Rolls,
        hearing: Hearing,
        from: Seat,
        signing: Signing,
    ) -> Result<(), Offence> {
        self.waiting.insert(from);
        let is_expected = match signing {
            Signing::Request { .. } => hearing.is_usual() || self.hearings.contains_key(&hearing),
            _ => rolls.may_coordinate(hearing, &cx.me()),
        };
        if !is_expected {
            return Ok(());
        }
        let parts = self.parts(hearing);
        match signing {
            Signing::Ready { commitment, wants_permit } => {
                parts.coordinator.take_ready(from, commitment);
                if wants_permit {
                    parts.want_permit.insert(from);
                }
            }
            Signing::Enlist(commitments) => parts.coordinator.take_enlistment(from, &commitments),
            Signing::Request { attempt, signers } => {
                parts.signer.take_request(rolls.chairs(hearing), from, attempt, signers)?;
            }
            Signing::Share { attempt, share, next } => {
                parts.coordinator.take_share(from, attempt, share, next);
            }
            Signing::Nudge => {}
        }
        Ok(())
    }

    pub fn advance(&mut self, cx: &mut Cx, court: &Court) {
        // A permit that outlasts its epoch is saved, whether or not a share is asked for. A witness
        // may lose its stamp, and an appeal may uphold the permit on this station's word.
        if cx.epoch() > self.slot.epoch {
            self.save_permit(cx);
        }
        self.wary_until_ms.take_if(|until_ms| cx.now_ms >= *until_ms);
        if court.slow == Some(self.slot) && self.wave.is_none() {
            self.enlist(cx, court);
        }
        if let Some(wave) = self.wave.filter(|wave| cx.now_ms >= wave.at_ms) {
            self.turn_to_coordinators(cx, court, wave);
        }
        for hearing in self.hearings.keys().copied().collect::<Vec<_>>() {
            self.give_shares(cx, court, hearing);
            self.coordinate(cx, court, hearing);
        }
    }

    fn sharing<'a>(&'a self, rolls: Rolls<'a>, hearing: Hearing) -> Option<&'a Sharing> {
        Some(match hearing.shares {
            Shares::InForce => &rolls.lineage.generation_at(hearing.epoch)?.sharing,
            Shares::Successor => &self.motion()?.successor()?.sharing,
            _ => &rolls.keeper.reserve().holders(hearing)?.sharing,
        })
    }

    fn holding<'a>(&self, rolls: Rolls<'a>, hearing: Hearing) -> Option<(&'a Sharing, &'a Share)> {
        rolls.keeper.holding(self.sharing(rolls, hearing)?)
    }

    fn enlist(&mut self, cx: &mut Cx, court: &Court) {
        let (epoch, hearing) = (self.slot.epoch, Hearing::usual(self.slot, self.slot.epoch));
        let roster = court.rolls.chairs(hearing);
        let wave = Wave { epoch, number: Wave::WIDEST, at_ms: cx.now_ms, follows: false };
        let Some((_, share)) = self.holding(court.rolls, hearing) else { return };
        let (order, parts) = (self.order(court, wave), self.parts(hearing));
        for &seat in &order[..wave.width(roster)] {
            parts.signer.enlist(cx, roster, share, seat);
        }
        // Time for a lost enlistment to be sent again, and then between two relays of the flood.
        parts.coordinator.plan_opening(cx.now_ms + cx.deltas_ms(11) / 3);
    }

    /// Who coordinates first. Terms may differ after a fault, and liars can part them as a
    /// generation takes over. So a late hearing goes by its epoch, and so does the widest wave of a
    /// successor's first. Elsewhere the coordinators stay, with what they have learned of the liars.
    fn order(&self, court: &Court, wave: Wave) -> Vec<Seat> {
        let roster = court.rolls.chairs(Hearing::usual(self.slot, wave.epoch));
        let late = wave.epoch > self.slot.epoch;
        let takes_over = wave.epoch == roster.from_epoch && wave.epoch != roster.first_epoch;
        let by_epoch = late || (wave.is_widest() && takes_over);
        leaders(roster, if by_epoch { wave.epoch } else { court.term })
    }

    fn turn_to_coordinators(&mut self, cx: &mut Cx, court: &Court, wave: Wave) {
        let wave = Wave { number: wave.number.max(court.first_wave), ..wave };
        self.overdue |= wave.number > court.first_wave;
        self.wave = Some(wave.next(cx.now_ms, cx.charter));
        let wants_permit = self.permit.is_none()
            && (wave.follows || self.is_unstamped(court.rolls.lineage.roster_at(wave.epoch)));
        let repeats = !wave.is_reminder() || self.permit.is_none() || self.is_latecomer(wave);
        let mut calls = if repeats { self.open_usual(cx, court, wave) } else { Vec::new() };
        if wave.is_widest() {
            calls.extend(self.open_spares(cx, court, wave));
        }
        for (seat, hearing) in calls {
            if let Some((_, share)) = self.holding(court.rolls, hearing) {
                let chairs = court.rolls.chairs(hearing);
                self.parts(hearing).signer.offer(cx, chairs, share, seat, wants_permit);
            }
        }
    }

    /// It had no part in the open epoch's agreement, and may have learned the term only since.
    fn is_latecomer(&self, wave: Wave) -> bool {
        self.decided.is_none() && self.slot == Slot::reading(wave.epoch)
    }

    /// The usual hearing, with each coordinator of this wave.
    fn open_usual(&mut self, cx: &mut Cx, court: &Court, wave: Wave) -> Vec<(Seat, Hearing)> {
        let hearing = Hearing::usual(self.slot, wave.epoch);
        let (roster, leaders) = (court.rolls.chairs(hearing), self.order(court, wave));
        let (coordinators, rest) = leaders.split_at(wave.width(roster));
        let keys = |seats: &[Seat]| seats.iter().copied().collect::<Seats>().keys(&roster.stations);
        self.repeat_decide(cx, roster, keys(coordinators));
        if wave.is_widest() {
            self.parts(hearing).coordinator.hurry();
            cx.send(Lane::Urgent, keys(rest), Message::Signing(hearing, Signing::Nudge));
        }
        coordinators.iter().map(|seat| (*seat, hearing)).collect()
    }

    /// The widest wave has had its time, and more hearings would not hold up one that has none to
    /// spare. That is so late in the epoch, while the attempts are working through the liars.
    fn is_stuck(&self, cx: &Cx, wave: Wave) -> bool {
        let usual = self.hearings.get(&Hearing::usual(self.slot, wave.epoch));
        let midway_ms = cx.charter.schedule.tick_ms(wave.epoch) + cx.charter.schedule.period_ms / 2;
        wave.is_reminder()
            && (cx.now_ms < midway_ms || !usual.is_some_and(|it| it.signer.has_answered()))
    }

    /// The spare hearings that there is cause for. A successor's own needs no plea: the station that
    /// lacks a share of its predecessor may be dead, and the very one that it replaces.
    fn open_spares(&mut self, cx: &Cx, court: &Court, wave: Wave) -> Vec<(Seat, Hearing)> {
        let (&Court { rolls, is_short, .. }, epoch) = (court, wave.epoch);
        let is_needed = rolls.keeper.has_pleas()
            && (epoch > self.slot.epoch || is_short || self.is_stuck(cx, wave));
        let mut spares = rolls.spares(self.slot, epoch);
        spares.retain(|(_, hearing)| {
            let is_repeat =
                self.permit.is_some() && self.hearings.get(hearing).is_some_and(|it| it.is_called);
            !is_repeat
                && (is_needed || hearing.shares == Shares::Successor)
                && !rolls.is_recalled(*hearing, &cx.me())
        });
        for (_, hearing) in &spares {
            let parts = self.parts(*hearing);
            parts.coordinator.hurry();
            (parts.is_called, parts.must_summon) = (true, true);
        }
        spares
    }

    /// A station that has left takes this as [this one's word](super::recall) that it would sign.
    /// One that is yet to be seated needs only the permit, and then starts by itself. That is sent by
    /// so many that one is neither a liar nor the station that it replaces.
    fn summon(&mut self, cx: &mut Cx, rolls: Rolls, hearing: Hearing) {
        self.save_permit(cx);
        let Some((permit, bench)) = self.permit.as_ref().zip(rolls.bench(hearing)) else { return };
        let in_force = &rolls.lineage.roster_at(hearing.epoch).stations;
        let to = keys_of(bench.stations.iter().filter(|it| seat_of(in_force, &it.key).is_none()));
        let is_sender = |seat| usize::from(seat) <= bench.quorum().one_honest();
        if matches!(hearing.shares, Shares::Ancestor(_)) {
            cx.send(Lane::Urgent, to, Message::Signing(hearing, Signing::Nudge));
        } else if seat_of(in_force, &cx.me()).is_some_and(is_sender) {
            cx.send(self.slot.lane(), to, Message::Permit(permit.proof().clone()));
        }
        self.parts(hearing).must_summon = false;
    }

    /// Whether decides alone make the permit. A successor always has tellers.
    fn is_unstamped(&self, roster: &Roster) -> bool {
        roster.witnesses.is_empty() && !matches!(self.slot.topic, Topic::Succession(_))
    }

    /// Without witnesses the coordinators gather a reading's decides. With them, one may have heard
    /// of a new roster only after this station's decide.
    fn repeat_decide(&self, cx: &mut Cx, roster: &Roster, coordinators: Vec<NodeKey>) {
        let Some((motion, signature)) = &self.decided else { return };
        let to = match self.is_unstamped(roster) {
            true => coordinators,
            false if self.overdue && self.permit.is_none() => keys_of(&roster.witnesses),
            false => return,
        };
        cx.send(
            Lane::Urgent,
            to,
            Message::Decide { motion: motion.clone(), signature: *signature },
        );
    }

    fn save_permit(&mut self, cx: &mut Cx) {
        if let Some(permit) = self.permit.as_ref().filter(|_| !self.saved) {
            cx.put(self.label(), permit.proof());
            self.saved = true;
        }
    }

    fn give_shares(&mut self, cx: &mut Cx, court: &Court, hearing: Hearing) {
        if self.wary_until_ms.is_some() || (court.is_barred)(self.slot) {
            return;
        }
        if self.parts(hearing).must_summon && self.permit.is_some() {
            self.summon(cx, court.rolls, hearing);
        }
        let roster = court.rolls.chairs(hearing);
        for seat in self.parts(hearing).signer.requesters(roster) {
            let Some(holding) = self.holding(court.rolls, hearing) else { continue };
            self.save_permit(cx);
            let Some(permit) = &self.permit else { continue };
            if let Some(parts) = self.hearings.get_mut(&hearing) {
                parts.signer.answer(cx, roster, seat, holding, permit);
            }
        }
    }

    fn coordinate(&mut self, cx: &mut Cx, court: &Court, hearing: Hearing) {
        let Some(roster) = court.rolls.bench(hearing) else { return };
        // Every event comes this way, and a sharing is costly to copy.
        let Parts { coordinator, want_permit, sent_permit, .. } = self.parts(hearing);
        let has_work = coordinator.has_news() || want_permit != sent_permit;
        let is_able = has_work && court.rolls.chair_of(hearing, &cx.me()).is_some();
        let sharing = self
            .sharing(court.rolls, hearing)
            .filter(|_| is_able && self.permit.is_some())
            .cloned();
        let Some(parts) = self.hearings.get_mut(&hearing) else { return };
        if let (Some(permit), Some(sharing)) = (&self.permit, sharing) {
            let owed = parts.want_permit.without(parts.sent_permit);
            if !owed.is_empty() {
                parts.sent_permit = parts.want_permit;
                let to = owed.keys(&roster.stations);
                cx.send(self.slot.lane(), to, Message::Permit(permit.proof().clone()));
            }
            if parts.coordinator.has_news() {
                let message = permit.motion().message(cx.charter);
                if let Some(signature) = parts.coordinator.aggregate(&sharing, &message) {
                    let signed = signed_message(permit.motion(), signature);
                    // The witnesses first: relays follow them.
                    let Roster { witnesses, stations, .. } =
                        court.rolls.lineage.roster_at(hearing.epoch);
                    let mut everybody = keys_of(witnesses.iter().chain(stations));
                    everybody.extend(Some(cx.me()).filter(|me| seat_of(stations, me).is_none()));
                    cx.send(self.slot.lane(), everybody, signed);
                    cx.count("basin_signatures_made_total");
                    (self.waiting, self.overdue) = (Seats::default(), false);
                    return;
                }
                parts.coordinator.examine(cx.now_ms, &sharing, &message);
            }
        }
        // Attempts need not wait for the permit: signers get theirs from the witnesses meanwhile.
        parts.coordinator.convene(cx, roster, court.strikes);
    }

    fn label(&self) -> Label {
        Label(format!("{PERMIT_LABEL}{}", self.slot.name()))
    }

    pub fn judge_signers(&mut self, strikes: &mut Strikes) {
        self.hearings.values_mut().for_each(|parts| parts.coordinator.judge(strikes));
    }

    /// The slot has an outcome, or is waived. A lying coordinator may have shown its `signature`
    /// to this station alone, so it goes to all who may still be counting on this one.
    pub fn close(self, cx: &mut Cx, roster: &Roster, signature: Option<Message>) {
        if self.saved {
            cx.act(Action::Erase(self.label()));
        }
        let Some(signature) = signature else { return };
        let everybody = self.overdue || matches!(self.slot.topic, Topic::Succession(_));
        let mut to =
            if everybody { keys_of(roster.members()) } else { self.waiting.keys(&roster.stations) };
        to.retain(|key| *key != cx.me());
        cx.send(self.slot.lane(), to, signature);
    }

    /// The peer has the signature.
    pub fn stop_waiting(&mut self, seat: Seat) {
        self.waiting.remove(seat);
    }
}

fn signed_message(motion: &Motion, signature: Signature) -> Message {
    match &motion.claim {
        Claim::Level(level_mm) => {
            Message::Signed { epoch: motion.epoch, level_mm: *level_mm, signature }
        }
        Claim::Successor(generation) => {
            let generation = (**generation).clone();
            Message::Generation(Box::new(SignedGeneration { generation, signature }))
        }
        Claim::Scorecard(scorecard) => {
            let scorecard = (**scorecard).clone();
            Message::Scorecard(Box::new(SignedScorecard { scorecard, signature }))
        }
    }
}
