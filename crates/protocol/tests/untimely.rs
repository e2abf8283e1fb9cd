//! Attacks by messages that come before their time, or to a node that cannot act on them. Each broke a
//! promise once. Whole nodes run on a lossless network of 20 ms; the liars behave until the attacked
//! epoch, and are scripted from then on.
#![cfg(test)]

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use basin_protocol::agreement::{self as ag, Header, Measured, Report};
use basin_protocol::consensus::{self as co, Backed, Ballot, Phase, Span, Value};
use basin_protocol::roster::{self, Amendment, Change};
use basin_protocol::seats::Seats;
use basin_protocol::signing::{Call, Topic};
use basin_protocol::statement::{Digest, Signatures, Signed, Statement};
use basin_protocol::verdict::{Decide, Decides, Proof, Verdict};
use basin_protocol::wire::{Message, ToStation, ToWitness};
use basin_protocol::*;
use basin_reading::*;
use rand_core::SeedableRng;

const DELTA_MS: u64 = 150;
const PERIOD_MS: u64 = 5000;

#[derive(Default)]
struct Book(BTreeMap<Epoch, Outcome>);
impl Ledger for Book {
    fn outcome(&self, e: Epoch) -> Option<Outcome> {
        self.0.get(&e).copied()
    }

    fn newest(&self, r: RangeInclusive<Epoch>) -> Option<Epoch> {
        r.clone().next()?;
        self.0.range(r).next_back().map(|x| *x.0)
    }

    fn newest_gap(&self, r: RangeInclusive<Epoch>) -> Option<Epoch> {
        r.rev().find(|e| !self.0.contains_key(e))
    }

    fn page(&self, _: Epoch) -> Option<SignedPage> {
        None
    }

    fn newest_unpaged(&self, mut r: RangeInclusive<Epoch>) -> Option<Epoch> {
        r.next_back()
    }
}

struct World {
    now: u64,
    n: usize,
    ids: Vec<Arc<Identity>>,
    nodes: Vec<Node>,
    books: Vec<Book>,
    mute: Vec<usize>,
    ahead: Vec<u64>,
    net: BTreeMap<(u64, u64), (usize, Event)>,
    seq: u64,
    said: Vec<(usize, Vec<usize>, Message)>,
    charter: Roster,
    scope: Digest,
    authority: Identity,
    epoch: Epoch,
}

fn id(i: u8) -> Identity {
    Identity::from_seed(&[i + 1; 32].into())
}

impl World {
    /// Stations 0..n, then m witnesses. Founds the reach, and stops 2 s before the tick of `e`.
    fn new(n: usize, m: usize, liars: &[usize]) -> Self {
        Self::with(n, m, liars, 1016, 500)
    }

    fn with(n: usize, m: usize, liars: &[usize], e: Epoch, tolerance: u32) -> Self {
        let ids: Vec<_> = (0..n + m).map(|i| Arc::new(id(i as u8))).collect();
        let member = |i: usize| {
            Arc::new(Member {
                name: format!("n{i}"),
                key: ids[i].key(),
                peer: "a:1".into(),
                http: "a:2".into(),
            })
        };
        let authority = id(200);
        let charter = Roster {
            reach: ReachId(1),
            schedule: Schedule { period_ms: PERIOD_MS, phase_ms: 0 },
            generation: 0,
            previous: [0; 32],
            from_epoch: 0,
            settings: Settings {
                delta_ms: DELTA_MS,
                tolerance_mm: Some(tolerance),
                authority: authority.key(),
            },
            stations: (0..n).map(member).collect(),
            witnesses: (n..n + m).map(member).collect(),
        };
        let now = 1000 * PERIOD_MS;
        let nodes = (0..n + m)
            .map(|i| {
                Node::new(Setup {
                    role: if i < n { Role::Station } else { Role::Witness },
                    charter: charter.clone(),
                    amendments: vec![],
                    identity: ids[i].clone(),
                    pinned_key: None,
                    saved: Default::default(),
                    entropy: Box::new(rand_chacha::ChaCha20Rng::seed_from_u64(i as u64)),
                    backfill_bytes_per_s: 0,
                    now: Now { unix_ms: now, monotonic_ms: now },
                })
            })
            .collect();
        let mut world = World {
            now,
            n,
            nodes,
            books: (0..n + m).map(|_| Book::default()).collect(),
            mute: vec![],
            ahead: vec![0; n + m],
            net: BTreeMap::new(),
            seq: 0,
            said: vec![],
            scope: roster::digest(&charter),
            charter,
            authority,
            ids,
            epoch: e,
        };
        world.run(world.tick() - 2000);
        assert!(
            world.books.iter().all(|b| b
                .0
                .get(&(world.epoch - 1))
                .and_then(|o| o.level_mm())
                .is_some()),
            "the reach signs"
        );
        assert_eq!(world.nodes[0].known().terms.term(), 0);
        world.mute = liars.to_vec();
        world.said.clear();
        world
    }

    fn tick(&self) -> u64 {
        self.epoch * PERIOD_MS
    }

    fn push(&mut self, at: u64, to: usize, ev: Event) {
        self.seq += 1;
        self.net.insert((at, self.seq), (to, ev));
    }

    fn give(&mut self, i: usize, ev: Event) {
        if self.mute.contains(&i) {
            return;
        }
        let t = self.now + self.ahead[i];
        for a in
            self.nodes[i].handle(Now { unix_ms: t, monotonic_ms: self.now }, ev, &self.books[i])
        {
            match a {
                Action::Sample(epoch) => {
                    self.push(self.now, i, Event::Sample { epoch, level_mm: 1000 + 10 * i as i32 })
                }
                Action::Send { to, bytes, .. } => {
                    let to: Vec<_> = to
                        .iter()
                        .filter_map(|k| self.ids.iter().position(|x| x.key() == *k))
                        .collect();
                    for &j in &to {
                        self.push(
                            self.now + if j == i { 0 } else { 20 },
                            j,
                            Event::Message { from: self.ids[i].key(), bytes: bytes.clone() },
                        );
                    }
                    self.said.push((i, to, Message::decode(&bytes).unwrap()));
                }
                Action::Record(os) => {
                    for (e, o) in os {
                        self.books[i].0.entry(e).or_insert(o);
                    }
                }
                Action::Blame(k, o) => println!("{i} blames {k:?}: {o}"),
                _ => {}
            }
        }
    }

    fn drain(&mut self) {
        while let Some(x) = self.net.first_entry()
            && x.key().0 <= self.now
        {
            let (to, ev) = x.remove();
            self.give(to, ev);
        }
    }

    fn run(&mut self, until: u64) {
        while self.now < until {
            self.now += 1;
            self.drain();
            for i in 0..self.nodes.len() {
                if self.nodes[i].wake_at_ms() <= self.now + self.ahead[i] {
                    self.give(i, Event::Wake);
                    self.drain();
                }
            }
        }
    }

    fn say(&mut self, from: usize, to: usize, m: Message) {
        self.give(to, Event::Message { from: self.ids[from].key(), bytes: m.encode() });
        self.drain();
    }

    fn post(&mut self, from: usize, to: usize, step: ag::ToWitness) {
        self.say(
            from,
            to,
            Message::ToWitness(ToWitness::Agreement { epoch: self.epoch, generation: 0, step }),
        );
    }

    fn vote(&mut self, from: usize, to: usize, m: co::Message<Verdict>) {
        self.say(from, to, Message::ToWitness(ToWitness::Epochs(m)));
    }

    fn report(&self, i: usize, level_mm: i32) -> (u8, Report) {
        (
            i as u8,
            Report {
                level_mm,
                signature: Measured { epoch: self.epoch, level_mm }.sign(self.scope, &self.ids[i]),
            },
        )
    }

    /// Honest signatures are deterministic: these are the very reports that the honest have posted.
    fn honest(&self, i: usize) -> (u8, Report) {
        self.report(i, 1000 + 10 * i as i32)
    }

    fn header(&self, leader: usize, level_mm: i32, authors: Seats) -> Signed<Header> {
        Signed::new(
            Header { epoch: self.epoch, term: 0, level_mm, authors },
            self.scope,
            &self.ids[leader],
        )
    }

    fn disarm(&mut self, leader: usize, liar: usize, witnesses: RangeInclusive<usize>) {
        for to in witnesses {
            for level in [1, 2] {
                let h = self.header(leader, level, Seats::all(self.n));
                self.post(
                    liar,
                    to,
                    ag::ToWitness::Echo(h, ag::Echo(h.statement).sign(self.scope, &self.ids[liar])),
                );
            }
        }
    }

    fn decide_of(&self, i: usize) -> Option<Signed<Decide>> {
        self.said.iter().find_map(|(f, _, m)| match m {
            Message::ToWitness(ToWitness::Decide { decide, .. })
                if *f == i && decide.statement.epoch == self.epoch =>
            {
                Some(*decide)
            }
            _ => None,
        })
    }

    fn precommit_of(&self, i: usize) -> Option<(co::Lock<Verdict>, Signature)> {
        self.said.iter().rev().find_map(|(f, _, m)| match m {
            Message::ToWitness(ToWitness::Epochs(co::Message::Precommit(l, s)))
                if *f == i && l.span == Span::one(self.epoch) =>
            {
                Some((l.clone(), *s))
            }
            _ => None,
        })
    }

    /// Liars 0 and 1 give this node their decides and prevotes. Returns the permit that its precommit completes.
    fn rush(&mut self, to: usize, level_mm: i32) -> Option<Backed<Verdict>> {
        let ballot = Ballot {
            span: Span::one(self.epoch),
            round: 0,
            generation: 0,
            value: Verdict::Level { level_mm, decides: None::<Decides> }.digest(),
        };
        for l in [0, 1] {
            let decide =
                Signed::new(Decide { epoch: self.epoch, level_mm }, self.scope, &self.ids[l]);
            self.say(
                l,
                to,
                Message::ToWitness(ToWitness::Decide { generation: 0, decide, offer: None }),
            );
            self.vote(
                l,
                to,
                co::Message::Prevote(
                    ballot,
                    co::Vote(Phase::Prevote, ballot).sign(self.scope, &self.ids[l]),
                ),
            );
        }
        let (lock, s) = self.precommit_of(to)?;
        let mut votes: BTreeMap<_, _> = [0, 1]
            .map(|l| (l as u8, co::Vote(Phase::Precommit, ballot).sign(self.scope, &self.ids[l])))
            .into();
        votes.insert(to as u8, s);
        Some(Backed { votes: Signatures(votes), ..lock })
    }

    /// Whether the node offers a nonce when it is shown this permit.
    fn invite(&mut self, to: usize, permit: Backed<Verdict>) -> bool {
        let sharing = self.nodes[to].known().log.state().sharings.last().unwrap().id.slot;
        let before = self.said.len();
        self.say(
            0,
            to,
            Message::ToStation(ToStation::Signing {
                permit: Some(Box::new(permit)),
                call: Call { topic: Topic::Reading(self.epoch), sharing, attempt: None },
            }),
        );
        self.said[before..].iter().any(|(f, t, m)| {
            *f == to && *t == [0] && matches!(m, Message::ToWitness(ToWitness::Signing(_)))
        })
    }

    fn is_permit(&self, p: &Backed<Verdict>) -> bool {
        matches!(
            Proof::check(p.clone(), &self.nodes[4].known().rosters),
            Ok(Some(Proof::Permit(_)))
        )
    }

    fn levels(&self) -> Vec<Option<Option<i32>>> {
        (2..5).map(|i| self.books[i].0.get(&self.epoch).map(|o| o.level_mm())).collect()
    }

    fn first_decide(&mut self, i: usize) -> i32 {
        while self.decide_of(i).is_none() {
            assert!(self.now < self.tick() + PERIOD_MS);
            self.run(self.now + 1);
        }
        self.decide_of(i).unwrap().statement.level_mm
    }
}

fn one_lying_witness(early: bool) {
    let mut world = World::new(5, 4, &[0, 1, 5]);
    if early {
        world.disarm(5, 0, 6..=8);
    }
    world.run(world.tick() + 30);
    let proposal = ag::Proposal {
        header: world.header(5, 1500, Seats::from_iter([0, 1, 4])),
        reports: vec![world.report(0, 1500), world.report(1, 1500), world.honest(4)],
    };
    for s in 2..5 {
        world.say(
            5,
            s,
            Message::ToStation(ToStation::Agreement {
                epoch: world.epoch,
                generation: 0,
                step: ag::ToStation::Proposal(proposal.clone()),
            }),
        );
    }
    world.run(world.tick() + PERIOD_MS);
    assert!(
        world.levels().iter().all(|l| (1020..=1040).contains(&l.unwrap().unwrap())),
        "honest reports are 1020..=1040, signed: {:?}",
        world.levels()
    );
}

#[test]
fn a4_early_headers_do_not_disarm_the_objection() {
    one_lying_witness(false);
    one_lying_witness(true);
}

fn two_proposals(early: bool) {
    let mut world = World::new(5, 0, &[0, 1]);
    if early {
        world.disarm(0, 1, 2..=4);
    }
    world.run(world.tick() + 30);
    let camps = [(2, 1020, 900), (3, 1040, 1100)];
    for (to, level, lie) in camps {
        let reports = vec![
            world.report(0, lie),
            world.report(1, lie),
            world.honest(2),
            world.honest(3),
            world.honest(4),
        ];
        world.post(
            0,
            to,
            ag::ToWitness::Proposal(ag::Proposal {
                header: world.header(0, level, Seats::all(5)),
                reports,
            }),
        );
    }
    world.run(world.now + DELTA_MS + 1);
    let mut permits = vec![];
    for (to, level_mm, _) in camps {
        for l in [0, 1] {
            world.post(
                l,
                to,
                ag::ToWitness::Vote(Signed::new(
                    ag::Vote { epoch: world.epoch, level_mm },
                    world.scope,
                    &world.ids[l],
                )),
            );
        }
        if let Some(p) = world.rush(to, level_mm)
            && world.is_permit(&p)
            && world.invite(to, p)
        {
            permits.push(level_mm);
        }
    }
    assert!(permits.len() < 2, "whole permits, each with an honest signer ready: {permits:?}");
}

#[test]
fn a4_early_headers_give_no_second_permit_among_stations() {
    two_proposals(false);
    two_proposals(true);
}

fn bare_permit(attack: bool) {
    let mut world = World::new(5, 0, &[0, 1]);
    let level = world.first_decide(2);
    let permit = world.rush(2, level).unwrap();
    if attack {
        world.invite(
            3,
            Backed { value: Verdict::Level { level_mm: level, decides: None }, ..permit },
        );
    }
    world.run(world.tick() + 12 * PERIOD_MS);
    assert!(
        world.books[2].0.get(&(world.epoch + 10)).and_then(|o| o.level_mm()).is_some(),
        "later epochs are signed"
    );
    assert!(world.levels().iter().all(Option::is_some), "a minute later: {:?}", world.levels());
}

#[test]
fn s1_bare_precommits_stop_no_witness_from_voting() {
    bare_permit(false);
    bare_permit(true);
}

fn early_chain(skew: u64) {
    let mut world = World::with(5, 0, &[0, 1], 1016, 5); // the honest alone fail the tolerance rule
    world.ahead[2] = skew; // delay + skew <= 50 ms, and Δ = 150
    for (to, attempt, at, lie) in
        [(2, 1, 13 * DELTA_MS / 2 - skew + 1, 900), (3, 2, 25 * DELTA_MS / 2 + 1, 1100)]
    {
        world.run(world.tick() + at);
        for l in [0, 1] {
            let (seat, report) = world.report(l, lie);
            let item = ag::Item::Report(seat, report);
            let signatures = Signatures(
                [(l as u8, item.relayed(world.epoch, attempt).sign(world.scope, &world.ids[l]))]
                    .into(),
            );
            world.post(
                l,
                to,
                ag::ToWitness::Chains { attempt, chains: vec![ag::Chain { item, signatures }] },
            );
        }
    }
    world.run(world.tick() + 17 * DELTA_MS);
    let decided: Vec<_> = (2..5).map(|i| world.decide_of(i).unwrap().statement.level_mm).collect();
    assert!(decided.iter().all(|l| *l == decided[0]), "honest stations decided {decided:?}");
}

#[test]
fn a8_an_early_chain_reaches_a_witness_with_a_slower_clock() {
    early_chain(0);
    early_chain(30);
}

#[test]
fn c2_a_late_roster_unlocks_nobody_among_stations() {
    // An epoch whose first later round a liar leads.
    let e = (1016..)
        .find(|e| (((e + 1) * PERIOD_MS + 3 * DELTA_MS) / (8 * DELTA_MS) + 1) % 5 < 2)
        .unwrap();
    let mut world = World::with(5, 0, &[0, 1], e, 500);
    let level = world.first_decide(2);
    let permit = world.rush(2, level).unwrap();
    let change =
        Change::Readdress { member: world.ids[4].key(), peer: "b:1".into(), http: "b:2".into() };
    let late = Amendment::sign(&world.charter, world.epoch, change, &world.authority).unwrap();
    for to in [3, 4] {
        world.say(0, to, Message::Rosters(vec![late.clone()]));
    }
    let roster = world.nodes[3].known().rosters.newest().clone();
    let round = co::round_at(&roster, world.tick() + PERIOD_MS + 3 * DELTA_MS) + 8 * DELTA_MS;
    println!(
        "first later round is led by {:?}",
        world.ids.iter().position(|i| i.key() == co::leader(&roster, round))
    );
    let Some(leader) = (0..2).find(|l| world.ids[*l].key() == co::leader(&roster, round)) else {
        panic!("pick another epoch")
    };
    world.run(round + 1);
    let motions = vec![co::Motion::Fresh(Span::one(world.epoch), Verdict::Missed)];
    world.vote(
        leader,
        3,
        co::Message::Proposal(Signed::new(
            co::Proposal { round, generation: 1, motions },
            roster.scope,
            &world.ids[leader],
        )),
    );
    world.run(round + 2 * DELTA_MS);
    let ballot = Ballot {
        span: Span::one(world.epoch),
        round,
        generation: 1,
        value: Verdict::Missed.digest(),
    };
    for l in [0, 1] {
        world.vote(
            l,
            3,
            co::Message::Prevote(
                ballot,
                co::Vote(Phase::Prevote, ballot).sign(roster.scope, &world.ids[l]),
            ),
        );
    }
    world.run(round + 5 * DELTA_MS);
    assert!(
        !(world.is_permit(&permit) && world.levels().contains(&Some(None))),
        "the liars hold a valid permit for {level}, and the honest record {:?}",
        world.levels()
    );
}

/// The leader (5) is honest. Witness 8 lies.
fn hidden_certificate(attack: bool) {
    let mut world = World::new(5, 4, &[0, 1, 8]);
    world.run(world.tick());
    for l in [0, 1] {
        for to in 5..8 {
            world.post(l, to, ag::ToWitness::Report(world.report(l, 1030).1));
        }
    }
    world.run(world.tick() + 60);
    let mut echoes = BTreeMap::new();
    let mut header = None;
    for (f, _, m) in &world.said {
        if let Message::ToWitness(ToWitness::Agreement {
            step: ag::ToWitness::Echo(h, s), ..
        }) = m
        {
            echoes.insert(*f as u8, *s);
            header = Some(h.statement);
        }
    }
    let echo = ag::Echo(header.unwrap());
    for l in [0, 1] {
        echoes.insert(l as u8, echo.sign(world.scope, &world.ids[l]));
    }
    let step = ag::ToStation::Certificate(ag::Certificate::Echoes(echo, Signatures(echoes)));
    if attack {
        world.say(
            8,
            2,
            Message::ToStation(ToStation::Agreement { epoch: world.epoch, generation: 0, step }),
        );
    }
    for l in [0, 1] {
        for to in 5..8 {
            world.post(
                l,
                to,
                ag::ToWitness::Complaint(Signed::new(
                    ag::Complaint { epoch: world.epoch, term: 1 },
                    world.scope,
                    &world.ids[l],
                )),
            );
        }
    }
    while world.levels().contains(&None) {
        world.run(world.now + 1);
    }
    println!("signed after {} ms", world.now - world.tick());
    world.run(world.tick() + PERIOD_MS);
    assert_eq!(world.nodes[2].known().terms.term(), 0, "the honest leader is deposed");
}

#[test]
fn a5_a_certificate_shown_to_one_deposes_no_honest_leader() {
    hidden_certificate(false);
    hidden_certificate(true);
}

#[test]
fn b2_no_witness_can_address_the_stations_through_another() {
    let mut world = World::new(5, 4, &[0, 1, 5]);
    world.run(world.tick() + 30);
    let proposal = ag::Proposal {
        header: world.header(5, 1030, Seats::from_iter([2, 3, 4])),
        reports: vec![world.honest(2), world.honest(3), world.honest(4)],
    };
    world.said.clear();
    for _ in 0..1000 {
        world.post(5, 6, ag::ToWitness::Proposal(proposal.clone()));
    }
    let sent: usize = world.said.iter().filter(|it| it.0 == 6).map(|it| it.1.len()).sum();
    assert!(sent < 100, "an honest witness sent {sent} proposals to stations");
}
