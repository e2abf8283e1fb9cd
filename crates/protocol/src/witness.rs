//! A witness: it stamps at most one motion a slot, and otherwise closes the slot.
//!
//! It holds no key share and chooses nothing. It stamps the first motion that a quorum of stations
//! has decided, and only while the slot's epoch is open. It saves the stamp before it sends it, and
//! keeps it until the slot has an outcome. A slot that it was on duty for and did not stamp is
//! closed at the deadline. For any other it may have lost a stamp, so it asks around first.
//!
//! While a succession may yet be signed, it stamps no other, and no reading that the successor
//! would be in charge of. So a generation has one successor, and an epoch has one roster.
//!
//! Liars can have a succession decided by only some honest stations, and complete its quorum at only
//! some witnesses. Split two to one, with the fourth dead, those would hold back every reading for
//! good. So witnesses pass successions on to each other as in Dolev-Strong: each fellow's stamp buys
//! one more Δ. On a timely network with one liar among them, all the honest stamp it or none does.

use std::collections::{BTreeMap, BTreeSet};

use basin_reading::{Epoch, NodeKey, Roster, Signature};

use crate::context::{Cx, Host, Role};
use crate::epoch_set::EpochSet;
use crate::follower::{Finding, Follower, Rank, load};
use crate::machine::Label;
use crate::motion::{Motion, PermitProof, Resolution, Slot, Topic};
use crate::offence::Offence;
use crate::seats::{keys_of, seat_of};
use crate::statement::Statement;
use crate::tally::{Endorsements, Tally};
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
    /// Checked, and waiting for their tick or for a succession to settle.
    resolved: BTreeMap<Slot, Resolution>,
    /// The fellows' stamps that came with a resolved succession.
    seconds: BTreeMap<Slot, Endorsements>,
    stamped: BTreeMap<Slot, Resolution>,
    /// Successions that others have stamped, and this witness may have before it lost its disk.
    rumoured: BTreeMap<Slot, Motion>,
    /// Epochs whose reading it has closed. It never stamps these, even if its clock steps back.
    closed: EpochSet,
    closed_successions: BTreeSet<Slot>,
}

const STAMP_LABEL: &str = "stamp-";
/// How many stamps are shown in answer to one question. The rest follow when those are settled.
const MAX_STAMPS_SHOWN: usize = 4;
const MAX_CLOSED_SUCCESSIONS: usize = 1024;
/// A succession's last stamp leaves time for its permit to reach the stations, and from them an
/// incoming one, before the next tick.
const HANDOVER_HOPS: usize = 2;

impl Witness {
    pub fn new(setup: Setup) -> Self {
        let stamped: Vec<Resolution> = load(&setup, STAMP_LABEL);
        let state = State {
            follower: Follower::new(Rank::Witness, &setup),
            decides: BTreeMap::new(),
            resolved: BTreeMap::new(),
            seconds: BTreeMap::new(),
            stamped: stamped.into_iter().map(|stamped| (stamped.motion.slot(), stamped)).collect(),
            rumoured: BTreeMap::new(),
            closed: EpochSet::default(),
            closed_successions: BTreeSet::new(),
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
        self.state.follower.wake_at_ms(&self.host.charter)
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
        match message {
            Message::Decide { motion, signature } => {
                self.take_decide(cx, from, motion, signature)?
            }
            Message::Permit(proof) => self.take_seconded(cx, from, proof)?,
            Message::Signed { epoch, level_mm, signature } => {
                self.follower.take_reading(cx, (epoch, level_mm, signature))?;
            }
            Message::Generation(signed) => {
                let stamped = |it: &Resolution| it.motion.successor() == Some(&signed.generation);
                let expected = self.stamped.values().any(stamped);
                self.follower.take_generation(cx, from, *signed, expected)?;
            }
            Message::Scorecard(signed) => self.follower.take_scorecard(cx, *signed)?,
            Message::Hello { generation } => {
                let pending = self.stamped.values().rfind(|it| it.motion.successor().is_some());
                self.follower.welcome(cx, from, generation, pending.cloned());
            }
            Message::Welcome(welcome) => {
                let pending = self.follower.take_welcome(cx, from, *welcome)?;
                // On duty it has lost no stamp, and a replayed resolution must not hold it up.
                if let Some(Resolution { motion, .. }) = pending
                    && !self.is_on_duty(cx, motion.slot())
                {
                    self.follower.pursue(cx, motion.slot());
                    self.rumoured.insert(motion.slot(), motion);
                }
            }
            Message::Ask(ask) => self.answer(cx, from, ask),
            Message::Answer(answer) => self.follower.take_answer(cx, from, answer)?,
            _ => {}
        }
        Ok(())
    }

    fn react(&mut self, cx: &mut Cx, event: Event) {
        match event {
            Event::Wanted(epoch) => self.follower.want(cx, epoch),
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
        if done || !(cx.epoch()..=cx.epoch() + 1).contains(&slot.epoch) {
            return Ok(());
        }
        let Some(electors) = self.follower.lineage.electors(&motion) else {
            self.follower.compare_generations(cx, from, motion.generation);
            return Ok(());
        };
        let Some(seat) = seat_of(&electors.stations, &from) else { return Ok(()) };
        motion.check_form(cx.charter)?;
        let tally = self.decides.entry(slot).or_default();
        if tally.add(seat, motion.clone(), signature) {
            let signed = || Statement::Decide(&motion).bytes(electors.reach);
            let needed = electors.quorum().honest_alone();
            if let Some(decides) = tally.certify(&motion, &electors.stations, needed, signed) {
                self.resolved.insert(slot, Resolution { motion, decides });
            }
        }
        Ok(())
    }

    /// Takes a succession that a fellow has passed on, with the stamps that it has so far.
    fn take_seconded(&mut self, cx: &Cx, from: NodeKey, proof: PermitProof) -> Result<(), Offence> {
        let PermitProof { resolution, stamps } = proof;
        let (motion, slot) = (&resolution.motion, resolution.motion.slot());
        let open = slot.epoch == cx.epoch() && !self.stamped.contains_key(&slot);
        let news = stamps.0.len() > self.seconders(slot) && motion.successor().is_some();
        let from_a_fellow = |it: &&Roster| seat_of(&it.witnesses, &from).is_some();
        let electors = self.follower.lineage.electors(motion).filter(from_a_fellow);
        let Some(electors) = electors.filter(|_| open && news) else { return Ok(()) };
        motion.check_form(cx.charter)?;
        let stamp = Statement::Stamp(motion).bytes(electors.reach);
        stamps.check(&electors.witnesses, stamps.0.len(), &stamp)?;
        resolution.check(electors)?;
        self.seconds.insert(slot, stamps);
        self.resolved.insert(slot, resolution);
        Ok(())
    }

    fn seconders(&self, slot: Slot) -> usize {
        self.seconds.get(&slot).map_or(0, |stamps| stamps.0.len())
    }

    /// Of any `blocking` seconders one is honest, and has told every fellow already.
    fn is_too_late(&self, cx: &Cx, slot: Slot) -> bool {
        let blocking = self.roster_of(slot).witness_quorum().blocking();
        let hops = HANDOVER_HOPS + blocking.saturating_sub(self.seconders(slot));
        matches!(slot.topic, Topic::Succession(_))
            && cx.now_ms + cx.deltas_ms(hops as u64) > cx.charter.schedule.deadline_ms(slot.epoch)
    }

    fn pass_on(&self, cx: &mut Cx, resolution: &Resolution) {
        let slot = resolution.motion.slot();
        let roster = self.roster_of(slot);
        let unheard = self.seconders(slot) < roster.witness_quorum().blocking();
        let Some(seat) = seat_of(&roster.witnesses, &cx.me()).filter(|_| unheard) else { return };
        let mut stamps = self.seconds.get(&slot).cloned().unwrap_or_default();
        stamps.0.push((seat, cx.sign(Statement::Stamp(&resolution.motion))));
        let proof = PermitProof { resolution: resolution.clone(), stamps };
        cx.send(Lane::Urgent, keys_of(&roster.witnesses), Message::Permit(proof));
    }

    fn may_stamp(&self, cx: &Cx, motion: &Motion) -> bool {
        let slot = motion.slot();
        let stamped = self.stamped.values().map(|stamped| &stamped.motion);
        let in_the_way = |other: &Motion| match slot.topic {
            Topic::Reading => other.hands_over(slot.epoch),
            Topic::Succession(_) => other.successor().is_some() && other != motion,
            Topic::Scorecard => false,
        };
        slot.epoch == cx.epoch()
            && self.is_on_duty(cx, slot)
            && self.follower.lineage.electors(motion).is_some()
            && !self.is_too_late(cx, slot)
            && !self.has_closed(slot)
            && !self.stamped.contains_key(&slot)
            && !self.follower.is_settled(cx, slot)
            && !stamped.chain(self.rumoured.values()).any(in_the_way)
    }

    fn stamp(&mut self, cx: &mut Cx, slot: Slot) {
        let Some(resolution) = self.resolved.remove(&slot) else { return };
        cx.put(Self::label(slot), &resolution);
        cx.count("basin_stamps_total");
        let roster = self.roster_of(slot);
        // Of any `blocking` witnesses, one is in the majority that the permit needs anyway.
        let turn =
            seat_of(&roster.witnesses, &cx.me()).map_or(0, |seat| u64::from(seat) + slot.epoch);
        let with_decides =
            turn % (roster.witnesses.len() as u64) < roster.witness_quorum().blocking() as u64;
        let stamp = stamp_message(cx, &resolution, with_decides);
        cx.send(Lane::Urgent, keys_of(&roster.stations), stamp);
        if resolution.motion.successor().is_some() {
            self.pass_on(cx, &resolution);
        }
        self.stamped.insert(slot, resolution);
        self.follower.pursue(cx, slot);
    }

    fn label(slot: Slot) -> Label {
        Label(format!("{STAMP_LABEL}{}", slot.name()))
    }

    fn roster_of(&self, slot: Slot) -> &Roster {
        match slot.topic {
            Topic::Reading | Topic::Scorecard => self.follower.lineage.roster_at(slot.epoch),
            Topic::Succession(_) => self.follower.lineage.newest_roster(),
        }
    }

    /// Whether it has been this slot's witness, with its memory whole, since the epoch began.
    fn is_on_duty(&self, cx: &Cx, slot: Slot) -> bool {
        let roster = self.roster_of(slot);
        self.follower.may_speak_in(slot.epoch)
            && roster.from_epoch <= slot.epoch
            && seat_of(&roster.witnesses, &cx.me()).is_some()
    }

    fn has_closed(&self, slot: Slot) -> bool {
        match slot.topic {
            Topic::Reading => self.closed.contains(slot.epoch),
            Topic::Succession(_) => self.closed_successions.contains(&slot),
            Topic::Scorecard => false,
        }
    }

    /// Closes a past slot, unless it is stamped or settled. Returns whether that is news.
    fn close(&mut self, cx: &Cx, slot: Slot) -> bool {
        if self.stamped.contains_key(&slot) || self.follower.is_settled(cx, slot) {
            return false;
        }
        match slot.topic {
            Topic::Reading => self.closed.insert(slot.epoch),
            Topic::Scorecard => false,
            Topic::Succession(_) => {
                if self.closed_successions.len() >= MAX_CLOSED_SUCCESSIONS {
                    self.closed_successions.pop_first();
                }
                self.closed_successions.insert(slot)
            }
        }
    }

    fn claims(&self, cx: &Cx, window: Window) -> Claims {
        let unsettled = |slot| (!self.stamped.contains_key(&slot), self.has_closed(slot));
        self.follower.claims(cx, window, unsettled)
    }

    fn answer(&mut self, cx: &mut Cx, to: NodeKey, ask: Ask) {
        let now: Epoch = cx.epoch();
        let past = || ask.window.slots(ask.wanted).filter(move |slot| slot.epoch < now);
        let current = match ask.window.topic {
            Topic::Reading => self.follower.lineage.newest().is_some(),
            Topic::Succession(of) => of == self.follower.newest_generation(),
            Topic::Scorecard => false,
        };
        for slot in past().filter(|_| current) {
            if self.is_on_duty(cx, slot) {
                self.close(cx, slot);
            }
        }
        if let Some(slot) = past().rfind(|slot| !self.has_closed(*slot)) {
            self.follower.pursue_for(cx, to, slot);
        }
        let claims = self.claims(cx, ask.window);
        self.follower.answer(cx, to, ask, claims);
        let stamped = past().rev().filter_map(|slot| self.stamped.get(&slot));
        let for_a_station = seat_of(&self.follower.lineage.roster_at(now).stations, &to).is_some();
        for resolution in stamped.take(MAX_STAMPS_SHOWN).filter(|_| for_a_station) {
            let stamp = stamp_message(cx, resolution, true);
            self.follower.serve(cx, Lane::Urgent, to, stamp);
        }
    }

    fn act_on(&mut self, cx: &mut Cx, finding: &Finding) {
        let window = finding.window;
        for slot in window.slots(finding.missed | finding.closed) {
            self.follower.mark_missed(cx, slot);
        }
        let closed = window.slots(finding.unbacked).filter(|slot| self.close(cx, *slot)).count();
        if closed > 0 {
            self.follower.declare(cx, window, self.claims(cx, window));
        }
    }

    /// Forgets what is settled or past.
    fn tidy(&mut self, cx: &mut Cx) {
        let (follower, now) = (&mut self.follower, cx.epoch());
        self.decides.retain(|slot, _| (now..=now + 1).contains(&slot.epoch));
        self.resolved.retain(|slot, _| (now..=now + 1).contains(&slot.epoch));
        self.seconds.retain(|slot, _| slot.epoch == now);
        self.rumoured.retain(|slot, _| !follower.is_settled(cx, *slot));
        self.stamped.retain(|slot, _| {
            let settled = follower.is_settled(cx, *slot);
            if settled {
                cx.act(Action::Erase(Self::label(*slot)));
            }
            follower.pursue(cx, *slot);
            !settled
        });
        follower.announce_peers(cx, &[]);
    }
}

fn stamp_message(cx: &Cx, resolution: &Resolution, with_decides: bool) -> Message {
    let Resolution { motion, decides } = resolution;
    let signature = cx.sign(Statement::Stamp(motion));
    Message::Stamp {
        motion: motion.clone(),
        signature,
        decides: with_decides.then(|| decides.clone()),
    }
}
