//! A station: sensor → agreement → permit → signature → archive.
//!
//! This module only routes. The rules are in [`agreement`](crate::agreement) (which level),
//! [`docket`] and [`sitting`] (decide, permit, signature), [`follower`](crate::follower) (outcomes
//! and catching up) and [`keeper`](crate::keeper) (the key shares).

mod application;
mod docket;
mod sitting;
mod waivers;

use std::collections::{BTreeMap, BTreeSet};

use basin_reading::{Epoch, NodeKey};

use self::docket::Docket;
use crate::agreement::Agreement;
use crate::context::{Cx, Host, Role};
use crate::epoch_set::EpochSet;
use crate::follower::{Follower, Rank};
use crate::keeper::{Keeper, Standing};
use crate::motion::{Claim, Motion, Slot};
use crate::offence::Offence;
use crate::seats::seat_of;
use crate::wire::{Message, Step};
use crate::{Action, Event, Ledger, Machine, Setup, Status};

pub struct Station {
    host: Host,
    state: State,
}

struct State {
    follower: Follower,
    keeper: Keeper,
    docket: Docket,
    /// Of the open epoch, and of the next if a peer's clock is a little ahead.
    agreements: BTreeMap<Epoch, Agreement>,
    /// Epochs that have had their agreement. None gets a second, whatever the clock does.
    joined: EpochSet,
    /// An agreed motion that waits for a succession to settle.
    undecided: Option<Motion>,
    /// Successions that may yet be signed, which this station has decided or has heard of.
    successions: BTreeSet<Slot>,
    stations_heard: usize,
}

impl Station {
    pub fn new(setup: Setup) -> Self {
        let state = State {
            follower: Follower::new(Rank::Station, &setup),
            keeper: Keeper::new(&setup),
            docket: Docket::load(&setup),
            agreements: BTreeMap::new(),
            joined: EpochSet::default(),
            undecided: None,
            successions: BTreeSet::new(),
            stations_heard: 0,
        };
        Self { host: Host::new(&setup), state }
    }
}

impl Machine for Station {
    fn handle(&mut self, now_ms: u64, event: Event, ledger: &dyn Ledger) -> Vec<Action> {
        let mut cx = self.host.cx(now_ms, ledger);
        if self.state.follower.keep_time(&mut cx) {
            self.state.tick(&mut cx);
        }
        cx.run(&mut self.state, event)
    }

    fn wake_at_ms(&self) -> u64 {
        let State { follower, keeper, docket, agreements, .. } = &self.state;
        let parts =
            [follower.wake_at_ms(&self.host.charter), keeper.wake_at_ms(), docket.wake_at_ms()];
        agreements.values().map(Agreement::wake_at_ms).chain(parts).min().unwrap_or(u64::MAX)
    }

    fn status(&self) -> Status {
        let State { follower, keeper, docket, stations_heard, .. } = &self.state;
        let mut status = Status {
            caught_up: follower.is_caught_up(),
            stations_heard: *stations_heard,
            metrics: self.host.metrics(),
            ..Status::default()
        };
        status.metrics.insert("basin_generation".into(), follower.newest_generation());
        status.metrics.insert("basin_unsigned_permits".into(), docket.permits().count() as u64);
        keeper.report(&mut status);
        status
    }
}

impl Role for State {
    fn receive(&mut self, cx: &mut Cx, from: NodeKey, message: Message) -> Result<(), Offence> {
        let Self { follower, docket, .. } = self;
        match message {
            Message::Epoch { generation, epoch, step } => {
                self.take_step(cx, from, (generation, epoch), step)
            }
            Message::Decide { motion, signature } => {
                docket.take_decide(cx, follower, from, (motion, signature))
            }
            Message::Stamp { motion, signature, decides } => {
                docket.take_stamp(cx, follower, from, (motion, signature), decides)
            }
            Message::Permit(proof) => docket.take_permit(cx, follower, from, proof),
            Message::Signing(hearing, signing) => {
                docket.take_signing(cx, follower, from, hearing, signing)
            }
            Message::Signed { epoch, level_mm, signature } => {
                docket.note_informed(follower, from, Slot::reading(epoch));
                follower.take_reading(cx, (epoch, level_mm, signature))
            }
            Message::Generation(signed) => {
                let expected = docket.successors().any(|decided| *decided == signed.generation);
                follower.take_generation(cx, from, *signed, expected)
            }
            Message::Hello { generation } => {
                follower.welcome(cx, from, generation, docket.pending_succession());
                self.keeper.greeted(cx, from);
                Ok(())
            }
            Message::Welcome(welcome) => follower.take_welcome(cx, from, *welcome).map(|pending| {
                if let Some(slot) = pending.map(|pending| pending.motion.slot()) {
                    follower.pursue(cx, slot);
                    self.successions.insert(slot);
                }
            }),
            Message::Ask(ask) => {
                docket.answer(cx, follower, from, ask);
                Ok(())
            }
            Message::Answer(answer) => follower.take_answer(cx, from, answer),
            Message::Keeper(message) => {
                self.keeper.receive(cx, from, message);
                Ok(())
            }
        }
    }

    fn react(&mut self, cx: &mut Cx, event: Event) {
        match event {
            Event::Sample { epoch, level_mm } => {
                if let Some(agreement) = self.agreements.get_mut(&epoch) {
                    agreement.report(cx, self.follower.lineage.roster_at(epoch), level_mm);
                }
            }
            Event::Wanted(epoch) => self.follower.want(cx, epoch),
            Event::Order(order) => {
                let ruling = self.keeper.take_order(cx, &order).map_err(|why| why.to_string());
                cx.act(Action::Ruling(ruling));
            }
            Event::Wake | Event::Message { .. } => {}
        }
    }

    fn advance(&mut self, cx: &mut Cx) {
        for finding in self.follower.advance(cx) {
            self.docket.act_on(cx, &mut self.follower, &finding);
        }
        if !self.follower.take_settled().is_empty() {
            self.forget_settled(cx);
        }
        self.keep_key(cx);
        self.agree(cx);
        self.docket.advance(cx, &self.follower, &self.keeper, cx.epoch());
    }
}

impl State {
    fn tick(&mut self, cx: &mut Cx) {
        self.keeper.slots_to_settle().for_each(|slot| self.follower.pursue(cx, slot));
        self.docket.tick(cx, &mut self.follower);
        self.forget_settled(cx);
    }

    fn forget_settled(&mut self, cx: &mut Cx) {
        let follower = &mut self.follower;
        self.docket.close_settled(cx, follower);
        self.successions.retain(|slot| !follower.is_settled(cx, *slot));
        self.agreements.retain(|epoch, agreement| {
            let live = (cx.epoch()..=cx.epoch() + 1).contains(epoch)
                && cx.outcome(*epoch).is_none()
                && follower.lineage.roster_at(*epoch).generation == agreement.generation();
            if !live {
                self.stations_heard = agreement.stations_heard();
            }
            live
        });
        follower.announce_peers(cx, &self.keeper.guests());
    }

    fn keep_key(&mut self, cx: &mut Cx) {
        let standing = standing(cx, &self.follower, &self.docket, &self.successions);
        let had_guests = !self.keeper.guests().is_empty();
        let motion = self.keeper.advance(cx, &standing);
        let guests = self.keeper.guests();
        if had_guests || !guests.is_empty() {
            self.follower.announce_peers(cx, &guests);
        }
        if let Some(motion) = motion {
            self.successions.insert(motion.slot());
            self.follower.pursue(cx, motion.slot());
            self.docket.decide(cx, &mut self.follower, motion);
        }
    }

    /// Starts an epoch's agreement, if this station has a part in it and has not had one.
    fn join(&mut self, cx: &Cx, epoch: Epoch) {
        if self.joined.contains(epoch) || !self.follower.may_speak_in(epoch) {
            return;
        }
        let Some(generation) = self.follower.lineage.generation_at(epoch) else { return };
        let Some(me) = seat_of(&generation.roster.stations, &cx.me()) else { return };
        let agreement = Agreement::new(cx.charter, &generation.roster, me, epoch);
        // Until its tick it has said nothing, and may yet be replaced by a new generation's.
        if epoch <= cx.epoch() {
            self.joined.insert(epoch);
        }
        if cx.outcome(epoch).is_none() {
            self.agreements.entry(epoch).or_insert(agreement);
        }
    }

    fn agree(&mut self, cx: &mut Cx) {
        let epoch = cx.epoch();
        self.join(cx, epoch);
        let roster = self.follower.lineage.roster_at(epoch);
        let agreed = self.agreements.get_mut(&epoch).and_then(|it| it.advance(cx, roster));
        let motion = agreed.map(|level_mm| Motion {
            generation: roster.generation,
            epoch,
            claim: Claim::Level(level_mm),
        });
        if let Some(motion) = motion.or_else(|| self.undecided.take()) {
            let done = self.docket.decide(cx, &mut self.follower, motion.clone());
            self.undecided = (!done).then_some(motion);
        }
    }

    fn take_step(
        &mut self,
        cx: &mut Cx,
        from: NodeKey,
        (generation, epoch): (u64, Epoch),
        step: Step,
    ) -> Result<(), Offence> {
        if !(cx.epoch()..=cx.epoch() + 1).contains(&epoch) {
            return Ok(());
        }
        if self.follower.lineage.roster_at(epoch).generation != generation {
            self.follower.compare_generations(cx, from, generation);
            return Ok(());
        }
        if !self.agreements.contains_key(&epoch) {
            self.join(cx, epoch);
        }
        let roster = self.follower.lineage.roster_at(epoch);
        match self.agreements.get_mut(&epoch).zip(seat_of(&roster.stations, &from)) {
            Some((agreement, seat)) => agreement.receive(cx, roster, seat, step),
            None => Ok(()),
        }
    }
}

fn standing<'a>(
    cx: &Cx,
    follower: &'a Follower,
    docket: &Docket,
    successions: &BTreeSet<Slot>,
) -> Standing<'a> {
    let unsettled = !successions.is_empty() || docket.successors().next().is_some();
    Standing {
        lineage: &follower.lineage,
        welcomed: follower.is_welcomed(),
        lapsed: follower.lapsed(),
        may_decide: !unsettled && follower.may_speak_in(cx.epoch()),
    }
}
