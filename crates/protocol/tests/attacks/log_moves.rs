//! What liars can do to the log, from the founding on.

use std::ops::Range;

use basin_protocol::consensus::{self, Backed, Ballot, Motion, Phase, Round, Span, Value, Vote};
use basin_protocol::keys::Acknowledgement;
use basin_protocol::log::{
    self, Dealt, Deed, Entry, KeyPost, Place, Plan, PlanResult, Post, Record,
};
use basin_protocol::seats::Seat;
use basin_protocol::statement::{Digest, Signed};
use basin_protocol::wire::{Message, ToWitness};
use basin_reading::Epoch;
use basin_threshold::{Dealing, DecryptionKey, Recipient};

use crate::world::{DELTA_MS, LINK_MS, PERIOD_MS, ROUND_MS, World};

/// How late in its round a proposal must come for its receiver alone to have time to precommit (C2).
pub const LAST_MOMENT_MS: u64 = ROUND_MS - 3 * DELTA_MS - LINK_MS / 2;

pub fn on_records(message: consensus::Message<Record>) -> Message {
    Message::ToWitness(ToWitness::Records(Box::new(message)))
}

impl World {
    /// A reach without a key, whose honest nodes have met. Its lying stations have been silent so far.
    pub fn unfounded(stations: usize, witnesses: usize) -> Self {
        let mut world = Self::new(stations, witnesses, None);
        world.corrupt(world.lying_stations());
        world.run_for(3 * PERIOD_MS);
        world
    }

    /// The same with three witnesses, of which the first lies. It and either other one are a quorum.
    pub fn outwitnessed(stations: usize) -> Self {
        let mut world = Self::unfounded(stations, 3);
        world.corrupt([stations]);
        world
    }

    pub fn witnesses(&self) -> Range<usize> {
        self.stations()..self.hosts.len()
    }

    pub fn round(&self) -> Round {
        consensus::round_at(self.rosters.charter(), self.now_ms)
    }

    pub fn leader_of(&self, round: Round) -> usize {
        let leader = consensus::leader(self.rosters.charter(), round);
        self.identities.iter().position(|it| it.key() == leader).unwrap()
    }

    /// Runs to the start of the next round that this node leads.
    pub fn run_to_turn_of(&mut self, leader: usize) {
        let mut rounds = (self.round() + ROUND_MS..).step_by(ROUND_MS as usize);
        self.run_to(rounds.find(|round| self.leader_of(*round) == leader).unwrap());
    }

    pub fn post(&mut self, liar: usize, to: impl IntoIterator<Item = usize>, post: Post) {
        self.say(liar, to, &Message::Log(log::Message::Post(Box::new(post))));
    }

    pub fn draw_key(&mut self, liar: usize, epoch: Epoch) -> (DecryptionKey, Post) {
        let author = self.identities[liar].key();
        let owner = KeyPost::owner(self.scope(), &author);
        let (secret, key) = DecryptionKey::draw(&owner, &mut self.entropy);
        (secret, Post::Key(self.signed(liar, KeyPost { author, epoch, key })))
    }

    /// Each liar posts a sound key, which is the last thing that the founding's plan waits for. The
    /// authority does not wait for them to acknowledge anything.
    pub fn post_keys(&mut self) -> Vec<DecryptionKey> {
        let mut secrets = Vec::new();
        for liar in self.lying_stations() {
            let (secret, post) = self.draw_key(liar, self.now_ms / PERIOD_MS);
            self.post(liar, self.witnesses(), post);
            secrets.push(secret);
        }
        self.waive_liars();
        secrets
    }

    /// The liars post keys, and the honest do all the rest.
    pub fn found(&mut self) {
        self.post_keys();
        let witness = self.witnesses().end - 1;
        assert!(self.run_until(90_000, |world| world.log(witness).key().is_some()));
    }

    /// The plan that this node could be proposed next, but for its source and its cause.
    pub fn first_plan(&self, at: usize) -> Plan {
        let key_of = |seat: usize| *self.log(at).key_of(self.identities[seat].key()).unwrap().0;
        let keys = (0..self.stations()).map(|seat| (seat as Seat, key_of(seat))).collect();
        let (slot, generation) = (self.log(at).next_slot(), self.rosters.newest().generation);
        Plan { slot, generation, source: None, keys, pleas: Vec::new() }
    }

    pub fn recipients(&self, plan: &Plan) -> Vec<Recipient> {
        plan.recipients(self.rosters.charter()).unwrap()
    }

    /// A liar's dealing in the founding's plan.
    pub fn deal(&mut self, liar: usize, plan: &Plan, to: &[Recipient]) -> Signed<Dealt> {
        let (terms, dealer) = (plan.terms(&self.rosters), liar as Seat);
        let dealing = Dealing::new(&terms, dealer, None, to, &mut self.entropy);
        self.signed(liar, Dealt { plan: plan.slot, ceremony: terms.ceremony, dealer, dealing })
    }

    /// Every liar tells this witness that it has found these dealings of that plan good.
    pub fn acknowledge(&mut self, witness: usize, plan: u64, dealings: Vec<Digest>) {
        let message = ToWitness::Acknowledgement(Acknowledgement { plan, dealings });
        let message = Message::ToWitness(message);
        self.lying_stations().for_each(|liar| self.say(liar, [witness], &message));
    }

    /// The result of the plan under way, from all the dealings that this node holds.
    pub fn result(&self, at: usize) -> PlanResult {
        let plan = self.log(at).plan().unwrap().0.clone();
        let (terms, held) = (plan.terms(&self.rosters), || self.log(at).dealings(plan.slot));
        let checked: Vec<_> = held().map(|(_, dealt, _)| dealt.reopen(&terms).unwrap()).collect();
        let sharing = terms.combine(&checked.iter().collect::<Vec<_>>()).unwrap();
        let dealings = held().map(|(name, dealt, _)| (dealt.statement.dealer, name.1)).collect();
        PlanResult { plan, dealings, sharing }
    }

    /// Of three witnesses: the round's leader, which lies, proposes this deed for the next slot of these
    /// nodes, and the liars prevote it.
    pub fn propose(&mut self, to: Range<usize>, deed: Deed) -> Proposed {
        let (round, log) = (self.round(), self.log(to.start));
        let (leader, generation) = (self.leader_of(round), self.rosters.newest().generation);
        assert!(self.lying_witnesses().contains(&leader));
        let entry = Entry { slot: log.next_slot(), generation, time_ms: round, deed };
        let state = log.state().clone().after(&entry, self.rosters.charter(), &self.rosters);
        let (span, record) = (Span::one(entry.slot), Record { entry, state });

        let motions = vec![Motion::Fresh(span, record.clone())];
        let proposal = self.signed(leader, consensus::Proposal { round, generation: 0, motions });
        self.say(leader, to.clone(), &on_records(consensus::Message::Proposal(proposal)));
        let ballot = Ballot { span, round, generation: 0, value: record.digest() };
        let prevote = self.signed(leader, Vote(Phase::Prevote, ballot)).signature;
        self.say(leader, to, &on_records(consensus::Message::Prevote(ballot, prevote)));
        Proposed { ballot, record }
    }

    /// The settled record, if the liars' precommits and those that the honest have sent are a quorum.
    pub fn head(&self, Proposed { ballot, record }: &Proposed) -> Option<Post> {
        let mut votes = self.liars_vote(&Vote(Phase::Precommit, *ballot), self.scope());
        for sent in &self.sent {
            if let Message::ToWitness(ToWitness::Records(message)) = &sent.message
                && let consensus::Message::Precommit(lock, precommit) = &**message
                && lock.ballot() == *ballot
            {
                votes.0.insert(self.witness_seat(sent.from), *precommit);
            }
        }
        let is_quorum = votes.0.len() >= self.rosters.charter().witness_quorum().settling();
        let Ballot { span, round, generation, .. } = *ballot;
        let head = Backed { span, round, generation, value: record.clone(), votes };
        is_quorum.then(|| Post::Head(Box::new(head)))
    }

    /// Of three witnesses: only this node is in time to precommit, so the liars alone know that the deed is
    /// settled. Runs to the end of the round, and returns the settled record.
    pub fn settle_in_secret(&mut self, witness: usize, deed: Deed) -> Post {
        let (round, slot) = (self.round(), self.log(witness).next_slot());
        self.run_to(round + LAST_MOMENT_MS);
        let proposed = self.propose(witness..witness + 1, deed);
        self.run_to(round + ROUND_MS);
        assert!(self.witnesses().skip(1).all(|it| self.log(it).next_slot() <= slot));
        self.head(&proposed).expect("the witness precommits")
    }

    /// Of three witnesses: honest leaders plan the founding, and its result is settled in secret in the
    /// first of the liars' rounds. They make the dealings ripe for it by acknowledging them (K4). They show
    /// that, and settle the start in secret.
    pub fn found_in_secret(&mut self) -> Post {
        let first_honest = self.stations() + 1;
        // A plan that was made long before its result would put the first epoch off.
        self.run_to_turn_of(first_honest);
        self.post_keys();
        self.claim_parts();
        self.run_to_turn_of(self.stations());
        let result = self.result(first_honest);
        let dealings = result.dealings.values().copied().collect();
        self.acknowledge(first_honest, result.plan.slot, dealings);
        let start = Deed::Start(result.sharing.group_key());
        let made = self.settle_in_secret(first_honest, Deed::Result(Box::new(result)));
        self.silence_honest_leaders();
        self.post(self.stations(), self.honest_stations().chain(self.witnesses().skip(1)), made);
        self.run_for(DELTA_MS);
        self.run_to_turn_of(self.stations());
        self.settle_in_secret(first_honest, start)
    }

    /// The lying witnesses say that they have the parts of each honest founder's key, so that those
    /// give their word at once (K4).
    pub fn claim_parts(&mut self) {
        let (stations, liars) = (self.honest_stations(), self.lying_witnesses());
        for (station, &liar) in stations.flat_map(|it| liars.iter().map(move |liar| (it, liar))) {
            let offered = |world: &Self| {
                let mut sent = world.sent.iter().filter(|it| it.from == station && it.to == [liar]);
                sent.find_map(|it| match &it.message {
                    Message::Log(log::Message::Offer(names)) => {
                        names.iter().copied().find(|name| matches!(name.0, Place::Part(_)))
                    }
                    _ => None,
                })
            };
            assert!(self.run_until(4 * ROUND_MS, |world| offered(world).is_some()));
            let have = log::Message::Have(Vec::from_iter(offered(self)));
            self.say(liar, [station], &Message::Log(have));
        }
    }

    /// A liar offers what it calls this slot's record, so that these nodes ask nobody else for 2Δ (B3).
    pub fn offer_junk(&mut self, to: Range<usize>, slot: u64) {
        let offer = log::Message::Offer(vec![(Place::Head { slot }, Digest([7; 32]))]);
        self.say(self.stations(), to, &Message::Log(offer));
    }

    /// Nothing that an honest leader proposes arrives, as if liars led every round.
    pub fn silence_honest_leaders(&mut self) {
        let network = std::mem::replace(&mut self.network, Box::new(|_, _, _| None));
        self.network = Box::new(move |from, to, message| match message {
            Message::ToWitness(ToWitness::Records(it))
                if matches!(**it, consensus::Message::Proposal(_)) =>
            {
                None
            }
            _ => network(from, to, message),
        });
    }

    /// No post passes between this node and the others any more, which is more than liars can do.
    pub fn cut_off_posts(&mut self, witness: usize) {
        let network = std::mem::replace(&mut self.network, Box::new(|_, _, _| None));
        self.network = Box::new(move |from, to, message| {
            let is_cut = matches!(message, Message::Log(_)) && [from, to].contains(&witness);
            if is_cut { None } else { network(from, to, message) }
        });
    }
}

/// A lying leader's motion.
pub struct Proposed {
    pub ballot: Ballot,
    pub record: Record,
}
