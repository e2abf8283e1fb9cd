//! A station: sensor → agreement → permit → signature → archive.
//!
//! This module only routes. The rules are in [`agreement`](crate::agreement) (which level),
//! [`docket`] and [`sitting`] (decide, permit, signature), [`follower`](crate::follower) (outcomes
//! and catching up), [`keeper`](crate::keeper) (the key shares), [`election`] (their successors) and
//! [`reputation`](crate::reputation) (which gauges to trust).

mod appeals;
mod deliberation;
mod docket;
mod hearings;
mod margin;
mod recall;
mod sitting;
mod trials;
mod waivers;

use basin_reading::{Member, NodeKey};

use self::deliberation::Deliberation;
use self::docket::{Docket, OpenEpoch};
use crate::agreement::Hints;
use crate::context::{Cx, Host, Role};
use crate::election::{self, Elector};
use crate::follower::{Follower, Rank};
use crate::keeper::{Keeper, Standing};
use crate::motion::{Motion, Slot};
use crate::offence::Offence;
use crate::reputation::Reputation;
use crate::seats::{keys_of, seat_of};
use crate::statement::Ballot;
use crate::wire::Message;
use crate::{Action, Event, Lane, Ledger, Machine, Setup, Status};

pub struct Station {
    host: Host,
    state: State,
}

struct State {
    follower: Follower,
    keeper: Keeper,
    /// The keeper's, as last announced.
    guests: Vec<Member>,
    elector: Elector,
    /// That of the last election that an incoming station has been shown.
    shown_poll: Option<Slot>,
    docket: Docket,
    deliberation: Deliberation,
    reputation: Reputation,
    /// An agreed motion that waits for its generation's signature, or its clearance.
    undecided: Option<(Motion, Hints)>,
}

impl Station {
    pub fn new(setup: Setup) -> Self {
        let state = State {
            follower: Follower::new(Rank::Station, &setup),
            keeper: Keeper::new(&setup),
            guests: Vec::new(),
            elector: Elector::load(&setup),
            shown_poll: None,
            docket: Docket::load(&setup),
            deliberation: Deliberation::default(),
            reputation: Reputation::default(),
            undecided: None,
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
        let State { follower, keeper, docket, deliberation, .. } = &self.state;
        let work_ms = deliberation.wake_at_ms().min(docket.wake_at_ms()).min(keeper.wake_at_ms());
        let chores_ms = self.state.elector.wake_at_ms().min(self.state.reputation.wake_at_ms());
        follower.wake_at_ms(&self.host.charter).min(work_ms).min(chores_ms)
    }

    fn status(&self) -> Status {
        let State { follower, keeper, docket, deliberation, .. } = &self.state;
        let is_outsider = follower.is_outsider(&self.host.key());
        let mut status = Status {
            caught_up: follower.is_caught_up() && !is_outsider,
            metrics: self.host.metrics(),
            ..Status::default()
        };
        status.metrics.insert("basin_generation".into(), follower.newest_generation());
        status.metrics.insert("basin_unsigned_permits".into(), docket.permits().count() as u64);
        status.warnings.extend(is_outsider.then(|| "this station is not in the roster".into()));
        deliberation.report(&self.host.charter, &mut status);
        keeper.report(&mut status);
        status
    }

    fn stir(&mut self, entropy: &[u8; 32]) {
        self.host.stir(entropy);
    }
}

impl Role for State {
    fn receive(&mut self, cx: &mut Cx, from: NodeKey, message: Message) -> Result<(), Offence> {
        let Self { follower, docket, deliberation, elector, .. } = self;
        let has_left = follower.is_seeing_off(&from) && seat_of(&self.guests, &from).is_none();
        if has_left && !matches!(message, Message::Hello { .. } | Message::Keeper(_)) {
            return Ok(());
        }
        match message {
            Message::Epoch { generation, epoch, step } => {
                docket.appeals.note_presence(cx, follower, from, epoch);
                deliberation.take_step(cx, follower, from, Ballot { generation, epoch }, step)
            }
            Message::Call { ballot, term, signature } => {
                deliberation.take_call(cx, &follower.lineage, from, (ballot, term, signature));
                Ok(())
            }
            Message::Mandate(mandate) => deliberation.take_mandate(cx, &follower.lineage, mandate),
            Message::Decide { motion, signature } => {
                docket.take_decide(cx, follower, from, (motion, signature))
            }
            Message::Stamp { motion, signature, decides } => {
                docket.take_stamp(cx, follower, from, (motion, signature), decides)
            }
            Message::Permit(proof) => docket.take_permit(cx, follower, &self.keeper, from, proof),
            Message::Doubt(doubt) => docket.take_doubt(cx, follower, from, &doubt),
            Message::Exhibit { permit, chain } => docket.take_exhibit(cx, follower, permit, chain),
            Message::Pledge(pledge) => docket.appeals.take_pledge(cx, follower, from, pledge),
            Message::Citation(citation) => docket.appeals.take_citation(cx, follower, citation),
            Message::Signing(hearing, signing) => {
                docket.take_signing(cx, follower, &self.keeper, from, (hearing, signing))
            }
            Message::Signed { epoch, level_mm, signature } => {
                follower.take_reading(cx, (epoch, level_mm, signature))?;
                docket.note_signer(follower, from, epoch, deliberation.term(cx, &follower.lineage));
                Ok(())
            }
            Message::Generation(signed) => {
                let expected = elector.favourites().contains(&Some(&signed.generation));
                follower.take_generation(cx, from, *signed, expected)
            }
            Message::Hello { generation } => {
                follower.welcome(cx, from, generation, elector.lock.election().cloned());
                deliberation.greet(cx, follower, from);
                self.keeper.greeted(cx, from);
                Ok(())
            }
            Message::Welcome(welcome) => match follower.take_welcome(cx, from, *welcome)? {
                Some(election) => elector.lock.take(cx, follower, from, &election),
                None => Ok(()),
            },
            Message::Ask(ask) => {
                docket.answer(cx, follower, from, ask);
                Ok(())
            }
            Message::Answer(answer) => follower.take_answer(cx, from, answer),
            Message::Reputation(note) => self.reputation.receive(cx, follower, from, note),
            Message::Scorecard(signed) => follower.take_scorecard(cx, *signed),
            Message::Election(message) => elector.receive(cx, follower, from, *message),
            Message::Keeper(message) => {
                self.keeper.receive(cx, from, message);
                Ok(())
            }
        }
    }

    fn react(&mut self, cx: &mut Cx, event: Event) {
        match event {
            Event::Sample { epoch, level_mm } => {
                let (lineage, guests) = (&self.follower.lineage, self.keeper.guests());
                self.deliberation.take_sample(cx, lineage, &guests, (epoch, level_mm));
            }
            Event::Wanted(epoch) => self.follower.want(cx, epoch),
            Event::Reading(genuine) => {
                let term = self.deliberation.term(cx, &self.follower.lineage);
                self.docket.note_signature(genuine.signed().reading.epoch, term);
                self.follower.take_genuine(cx, genuine);
            }
            Event::Order(order) => {
                let ruling = self.keeper.take_order(cx, &order).map_err(|why| why.to_string());
                cx.act(Action::Ruling(ruling));
            }
            Event::Wake => self.docket.wake(),
            Event::Message { .. } => {}
        }
    }

    fn advance(&mut self, cx: &mut Cx) {
        self.docket.hold_trials(cx, &mut self.follower);
        for finding in self.follower.advance(cx) {
            self.docket.act_on(cx, &mut self.follower, &finding);
        }
        if !self.follower.take_settled().is_empty() {
            self.forget_settled(cx);
        }
        self.elect(cx);
        self.expect_heir(cx);
        self.keep_key(cx);
        self.agree(cx);
        if let Some((motion, hints)) = self.reputation.advance(cx, &self.follower) {
            self.docket.decide(cx, &self.follower, motion, hints);
        }
        let open = OpenEpoch {
            term: self.deliberation.term(cx, &self.follower.lineage),
            failed_leader: self.deliberation.take_warning(cx),
            spares_reading: self.spares_reading(cx),
        };
        self.docket.advance(cx, &self.follower, &self.keeper, open);
    }
}

impl State {
    /// An epoch that began under the old roster cannot be begun again, and the successor's signature
    /// would end its agreement. So that waits for the reading, or for the next tick. A newcomer waits
    /// too: in a reach of odd size the liars need no share but its own.
    fn spares_reading(&self, cx: &Cx) -> bool {
        let (lineage, now) = (&self.follower.lineage, cx.epoch());
        let is_under_way = lineage.speakers_at(now).is_some_and(|roster| {
            let is_newcomer = seat_of(&roster.stations, &cx.me()).is_none();
            cx.outcome(now).is_none() && (is_newcomer || self.follower.may_speak_in(now))
        });
        lineage.is_heir_late_for(now + 1)
            || lineage.is_heir_late_for(now)
                && is_under_way
                && !self.elector.lock.fences(lineage, now)
    }

    fn tick(&mut self, cx: &mut Cx) {
        self.deliberation.tick(cx, &self.follower.lineage);
        self.docket.tick(cx, &self.follower);
        self.forget_settled(cx);
        self.reputation.tick(cx, &self.follower);
    }

    fn forget_settled(&mut self, cx: &mut Cx) {
        let follower = &mut self.follower;
        self.docket.close_settled(cx, follower);
        self.deliberation.tidy(cx, follower, &mut self.reputation);
        follower.announce_peers(cx, &self.keeper.guests());
    }

    fn elect(&mut self, cx: &mut Cx) {
        let Self { follower, docket, elector, .. } = self;
        if let Some(motion) = elector.advance(cx, follower) {
            docket.decide(cx, follower, motion, Hints::default());
        }
        let permit = docket.permitted_succession();
        permit.into_iter().for_each(|permit| elector.follow_permit(cx, follower, permit));
        // A permit needs no further poll, unless that is to bind everybody at one tick.
        if permit.is_none() || elector.lock.binds_from() > cx.epoch() {
            elector.renominate(cx, follower);
        }
    }

    /// An incoming station has no part in the polls, so it is shown each election that seats it. A
    /// later one may bind it sooner, even if it changes nothing here.
    fn expect_heir(&mut self, cx: &mut Cx) {
        let (lineage, lock) = (&mut self.follower.lineage, &self.elector.lock);
        // An epoch that has begun stays with the old stations, who may count on this one.
        let earliest = lock.binds_from().max(cx.epoch() + 1);
        let is_news = lineage.expect(lock.successor().map(|heir| &heir.roster), earliest);
        if let Some(election) = lock.election()
            && self.shown_poll.replace(election.motion.slot()) != Some(election.motion.slot())
        {
            let incoming = keys_of(lineage.incoming());
            cx.send(Lane::Urgent, incoming, election::Message::Elected(election.clone()).into());
        }
        if is_news {
            self.forget_settled(cx);
        }
    }

    fn keep_key(&mut self, cx: &mut Cx) {
        let Self { follower, keeper, elector, .. } = self;
        // A founder that cannot yet speak in the poll would not relay what the others nominate.
        let is_ready = follower.lineage.key().is_some() || follower.may_speak_in(cx.epoch());
        let standing = Standing {
            lineage: &follower.lineage,
            favourites: elector.favourites(),
            welcomed: follower.is_welcomed() && is_ready,
            may_nominate: elector.lock.election().is_none() && elector.may_nominate(cx, follower),
        };
        let motion = keeper.advance(cx, &standing);
        let guests = keeper.guests();
        if guests != self.guests {
            follower.announce_peers(cx, &guests);
            self.guests = guests;
        }
        if let Some(motion) = motion {
            elector.nominate(cx, follower, motion);
        }
    }

    /// Without witnesses a decide is what backs a reading.
    fn is_premature(&self, motion: &Motion) -> bool {
        let Some(signed) = self.follower.lineage.get(motion.generation) else { return true };
        signed.generation.roster.witnesses.is_empty()
            && !self.elector.teller.clearances.allow(motion.generation, motion.epoch)
    }

    fn agree(&mut self, cx: &mut Cx) {
        let agreed = self.deliberation.advance(cx, &self.follower);
        match agreed.or_else(|| self.undecided.take()) {
            Some(early) if self.is_premature(&early.0) => {
                self.undecided = Some(early);
            }
            Some((motion, hints))
                if !self.elector.lock.fences(&self.follower.lineage, motion.epoch) =>
            {
                self.elector.teller.back(motion.epoch);
                self.docket.decide(cx, &self.follower, motion, hints);
            }
            _ => {}
        }
    }
}
