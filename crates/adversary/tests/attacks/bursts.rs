//! Among stations, the most that liars can make one honest station pass on at once.
//!
//! In the last moment of A8's last round but one they show it all that it must send to everybody,
//! and behind that a certificate. If its uplink holds that back for too long, it alone decides on it.
//! The script signs in honest names whatever liars could have been given earlier and kept.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use basin_adversary::sim::{Link, NodeId, Plan, Role, World};
use basin_protocol::agreement::{
    self, Certificate, Chain, Complaint, Instance, Item, Measured, NewTerm, Report,
};
use basin_protocol::consensus::{
    self, Backed, MAX_MOTIONS, Motion, Phase, Span, Value, Vote, round_at, round_ms,
};
use basin_protocol::log::{Deed, Entry, PlanResult, Plea, Record, State};
use basin_protocol::roster::KnownRoster;
use basin_protocol::seats::Seat;
use basin_protocol::statement::{Signatures, Signed, Statement};
use basin_protocol::verdict::Verdict;
use basin_protocol::wire::{Message, Position, ToWitness};
use basin_reading::{Epoch, Quorum};

use crate::script::*;

const DELTA_MS: u64 = 150;
const CERTIFIED_MM: i32 = -1;
/// They lead in so many epochs, and keep the complaints of each.
const TERM_PROOFS: u64 = 100;

struct Volley<'a> {
    world: &'a World,
    roster: &'a KnownRoster,
    liars: &'a [NodeId],
    /// All but one, so that the honest have never had a quorum of their own.
    signers: Vec<NodeId>,
}

impl Volley<'_> {
    fn sign(&self, signers: &[NodeId], statement: &impl Statement) -> Signatures {
        signatures(self.world, (self.roster, Role::Station), signers, statement)
    }

    /// A11.
    fn terms(&self) -> impl Iterator<Item = Message> {
        (self.world.epoch() - TERM_PROOFS..self.world.epoch()).map(|epoch| {
            let complaint = Complaint { epoch, term: 1 };
            let signatures = self.sign(&self.signers, &complaint);
            Message::Term(NewTerm { generation: 0, complaint, signatures })
        })
    }

    /// B3: each asks for the proof of the term.
    fn questions(&self) -> Vec<Message> {
        let roster = std::array::from_fn(|at| self.roster.scope.0[at]);
        let (term, erasure) = Default::default();
        let position = Position { generation: 0, roster, term, erasure, up_ms: 0 };
        vec![Message::Position(position); 100]
    }

    fn backed<V: Value>(&self, phase: Phase, slot: u64, value: V) -> Backed<V> {
        let (round, votes) = (round_at(self.roster, self.world.now_ms()), Signatures::default());
        let bare = Backed { span: Span::one(slot), round, generation: 0, value, votes };
        Backed { votes: self.sign(&self.signers, &Vote(phase, bare.ballot())), ..bare }
    }

    /// C2.
    fn precommit<V: Value>(&self, slot: u64, value: V) -> consensus::Message<V> {
        let lock = self.backed(Phase::Prevote, slot, value);
        let liar = &self.world.node(self.liars[0]).identity;
        let signature = Vote(Phase::Precommit, lock.ballot()).sign(self.roster.scope, liar);
        consensus::Message::Precommit(lock, signature)
    }

    /// C2, C3: a lying leader has cut an outage into as many motions as a proposal holds.
    fn misses(&self, outage: Range<Epoch>) -> impl Iterator<Item = Message> {
        outage.take(MAX_MOTIONS).flat_map(|epoch| {
            let precommit = ToWitness::Epochs(self.precommit(epoch, Verdict::Missed));
            let proof = self.backed(Phase::Precommit, epoch, Verdict::Missed);
            [Message::ToWitness(precommit), news_of(proof)]
        })
    }

    /// C2: the longest record is the result of a plan for which every member has pleaded.
    fn record(&self, mut result: PlanResult) -> Message {
        let (mut state, sharing) =
            (self.world.log().expect("a log").clone(), self.world.sharings()[0]);
        result.plan.source = Some((sharing, result.sharing.clone()));
        for node in self.world.nodes() {
            let (author, key_epoch) = (node.member.key, self.world.epoch());
            let plea = Plea { author, sharing: sharing.id.slot, key_epoch };
            result.plan.pleas.push(Signed::new(plea, self.roster.scope, &node.identity));
        }
        state.barred.extend(self.liars.iter().map(|&id| self.world.node(id).member.key));
        let (slot, time_ms) = (sharing.id.slot + 1, self.world.now_ms());
        let entry = |deed| Entry { slot, generation: 0, time_ms, deed };
        let plan = entry(Deed::Plan(result.plan.clone()));
        let state = State { plan: None, ..state.after(&plan, self.roster, &self.world.rosters) };
        let record = Record { entry: entry(Deed::Result(Box::new(result))), state };
        Message::ToWitness(ToWitness::Records(Box::new(self.precommit(slot, record))))
    }

    /// A6, A8: two reports of each liar, and last the certificate. Each has a message to itself.
    fn chains(&self) -> Vec<Message> {
        let epoch = self.world.epoch();
        let vote = agreement::Vote { epoch, level_mm: CERTIFIED_MM };
        let certificate = Certificate::Votes(vote, self.sign(&self.signers, &vote));
        let report = |id: NodeId, level_mm| {
            let liar = &self.world.node(id).identity;
            let signature = Measured { epoch, level_mm }.sign(self.roster.charter_scope, liar);
            Item::Report(id as Seat, Report { level_mm, signature })
        };
        let reports =
            self.liars.iter().flat_map(|&id| [i32::MIN, i32::MAX].map(|it| report(id, it)));
        let chains = reports.chain([Item::Certificate(certificate.clone())]).map(|item| {
            let signatures = self.sign(self.liars, &item.relayed(epoch, 0));
            agreement::ToWitness::Chains { attempt: 0, chains: vec![Chain { item, signatures }] }
        });
        let steps = [agreement::ToWitness::Certificate(certificate)].into_iter().chain(chains);
        steps
            .map(|step| Message::ToWitness(ToWitness::Agreement { epoch, generation: 0, step }))
            .collect()
    }
}

/// A reach that signs, and the result that founded it.
fn founded(stations: usize) -> (World, PlanResult) {
    let mut world = World::new(Plan::of(stations, 0));
    let results = world.tap(|_, message| {
        let Message::ToWitness(ToWitness::Records(message)) = message else { return None };
        let consensus::Message::Proposal(proposal) = *message else { return None };
        match proposal.statement.motions.into_iter().next()? {
            Motion::Fresh(_, Record { entry: Entry { deed: Deed::Result(it), .. }, .. }) => {
                Some(*it)
            }
            _ => None,
        }
    });
    assert!(world.run_until_signing());
    let result = results.borrow_mut().pop().expect("a result was proposed");
    (world, result)
}

/// What the honest stations decide, and the most that the victim queues within one Δ.
fn attack(stations: usize, uplink_kbit_s: u64) -> (Vec<i32>, u64) {
    let (mut world, result) = founded(stations);
    let (liars, roster) = (front(&world, 0), Arc::clone(world.rosters.charter()));
    let victim = liars.len();
    let moment_ms = |epoch| {
        Instance { epoch, roster: Arc::clone(&roster) }.fallback_ms()
            + liars.len() as u64 * DELTA_MS
    };
    let may_precommit = |at_ms: u64| at_ms % round_ms(&roster) + 2 * DELTA_MS <= round_ms(&roster);
    let first = world.run_epochs(0).end;
    let epoch = (first + MAX_MOTIONS as u64 + 1..).find(|it| may_precommit(moment_ms(*it)));
    let epoch = epoch.expect("rounds and epochs drift apart");

    suborn(&mut world, &liars);
    gag(&mut world, &liars);
    // The disk has the last quarter of Δ: the victim saves each lock before it sends.
    world.set_all_links(Link { uplink_kbit_s, ..Link::between_ms(DELTA_MS / 4, DELTA_MS / 4) });
    // An outage, and then an epoch that liars lead, as they do every round of the consensus.
    drop_where(&mut world, move |_, _, message| match message {
        Message::ToWitness(ToWitness::Agreement { epoch: its, step, .. }) => {
            *its < epoch || matches!(step, agreement::ToWitness::Complaint(_))
        }
        message => matches!(
            message,
            Message::ToWitness(ToWitness::Epochs(consensus::Message::Proposal(_)))
        ),
    });
    world.run_to_ms(moment_ms(epoch));
    world.forget_traffic();

    let volley = Volley {
        world: &world,
        roster: &roster,
        liars: &liars,
        signers: (0..stations - 1).collect(),
    };
    let (terms, questions) = (Vec::from_iter(volley.terms()), volley.questions());
    let mut rest = Vec::from_iter(volley.misses(first..epoch));
    rest.push(volley.record(result));
    rest.extend(volley.chains());
    let tap = Tap::on(&mut world);
    terms.iter().for_each(|it| show(&mut world, liars[0], &[victim], it));
    for &liar in &liars {
        questions.iter().for_each(|it| show(&mut world, liar, &[victim], it));
    }
    rest.iter().for_each(|it| show(&mut world, liars[0], &[victim], it));
    world.run_for_ms(DELTA_MS + 2);

    let decides: BTreeSet<_> = tap.decides(&world, epoch);
    assert_eq!(decides.len(), stations - liars.len(), "every honest station decides");
    let levels = decides.into_iter().map(|(_, level_mm)| level_mm).collect();
    (levels, world.node(victim).traffic().largest_burst_bytes)
}

#[test]
fn a8_all_that_liars_can_make_a_station_pass_on_at_once_is_in_time_on_the_stated_uplink() {
    for stations in [4, 9, 30] {
        let quorum = Quorum::of(stations);
        let (levels, burst_bytes) = attack(stations, quorum.uplink_kbit_s(DELTA_MS));
        println!("{stations} stations: {burst_bytes} bytes of {}", quorum.burst_bytes());
        assert!(levels.iter().all(|it| *it == CERTIFIED_MM), "{stations} stations: {levels:?}");
        let stated = quorum.burst_bytes() * 3 / 4..=quorum.burst_bytes();
        assert!(stated.contains(&burst_bytes), "{stations} stations: {burst_bytes} bytes");
    }
}

#[test]
fn a8_on_half_of_the_stated_uplink_liars_split_the_stations() {
    let (levels, _) = attack(9, Quorum::of(9).uplink_kbit_s(DELTA_MS) / 2);
    assert_eq!(levels[0], CERTIFIED_MM);
    assert!(levels[1..].iter().all(|it| *it != CERTIFIED_MM), "{levels:?}");
}
