//! A whole station, and a witness that shows it whatever a test wishes.

use basin_reading::Epoch;
use basin_threshold::Commitment;

use crate::agreement::Grounded;
use crate::consensus::{Phase, Settled, Span, Vote};
use crate::fixture::{
    DELTA_MS, PERIOD_MS, Reach, amend, entropy, grounded, proposed, settled, signatures, station,
    witness,
};
use crate::log::{self, Post};
use crate::machine::Saved;
use crate::offence::Offence;
use crate::roster::{Change, KnownRoster};
use crate::signing::{Attempt, Call, Topic};
use crate::verdict::{Precommits, Verdict};
use crate::wire::{Conflict, Message, ShownPermit, ToStation, ToWitness};
use crate::{Action, Event, Machine, Node, Now, Role, Setup};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Did {
    Echo(i32),
    EchoWithPrevotes(i32),
    SaveProposals,
    SavePermit,
    Offer,
    Share,
    ShowRivals(Vec<i32>),
    ShowReading,
    Blame(Offence),
}
use Did::*;

/// Station 0 of five. Witness 0 sends it all that it gets.
pub struct Bench {
    pub reach: Reach,
    pub node: Node,
    pub disk: Saved,
    pub epoch: Epoch,
    /// How far its wall clock has stepped ahead.
    pub step_ms: u64,
    offered: Option<Commitment>,
    /// How many it dials.
    pub witnesses: usize,
}

fn node(reach: &Reach, saved: &Saved) -> Node {
    Node::new(Setup {
        role: Role::Station,
        charter: (*reach.known.rosters.charter().shared()).clone(),
        amendments: Vec::new(),
        identity: station(0),
        pinned_key: reach.known.log.key(),
        pinned_mark: None,
        saved: saved.clone(),
        entropy: entropy(reach.now_ms),
        backfill_bytes_per_s: 0,
        boot: 0,
        now: reach.view().now,
    })
}

impl Bench {
    /// It holds its share but no record, and the first epoch has just begun.
    pub fn before_the_key() -> Self {
        let mut reach = Reach::founded(4);
        let (disk, epoch) = (reach.disks[0].clone(), reach.first_epoch());
        reach.now_ms -= PERIOD_MS;
        let node = node(&reach, &disk);
        let mut bench = Self { reach, node, disk, epoch, step_ms: 0, offered: None, witnesses: 4 };
        bench.run(PERIOD_MS);
        bench
    }

    pub fn new() -> Self {
        let mut bench = Self::before_the_key();
        bench.show_the_log();
        bench
    }

    pub fn show_the_log(&mut self) {
        let head = Post::Head(Box::new(self.reach.known.log.head().unwrap().clone()));
        self.hear(Message::Log(log::Message::Post(Box::new(head))));
    }

    pub fn restart(&mut self) {
        self.node = node(&self.reach, &self.disk);
        self.run(DELTA_MS);
    }

    pub fn handle(&mut self, event: Event) -> Vec<Did> {
        let monotonic_ms = self.reach.now_ms;
        let now = Now { unix_ms: monotonic_ms + self.step_ms, monotonic_ms };
        let actions = self.node.handle(now, event, &self.reach.archive);
        actions.into_iter().filter_map(|action| self.carry_out(action)).collect()
    }

    fn carry_out(&mut self, action: Action) -> Option<Did> {
        match action {
            Action::Put(label, bytes) => {
                self.disk.insert(label.clone(), bytes);
                match label.0.split('-').next()? {
                    "proposals" => Some(SaveProposals),
                    "permit" | "precommits" => Some(SavePermit),
                    _ => None,
                }
            }
            Action::Erase(label) => self.disk.remove(&label).and(None),
            Action::Record(outcomes) => {
                self.reach.archive.outcomes.extend(outcomes);
                None
            }
            Action::Blame(_, offence) => Some(Blame(offence)),
            Action::Send { to, bytes, .. } => match Message::decode(&bytes).unwrap() {
                Message::ToWitness(ToWitness::Echo(echo)) => {
                    assert_eq!(to.len(), self.witnesses, "an echo goes to every witness");
                    let did = if echo.has_prevotes() { EchoWithPrevotes } else { Echo };
                    Some(did(echo.proposal.level_mm))
                }
                Message::ToWitness(ToWitness::Signing(reply)) => {
                    self.offered = Some(reply.commitment);
                    Some(if reply.share.is_some() { Share } else { Offer })
                }
                Message::ToWitness(ToWitness::Rivals(shown)) => {
                    Some(ShowRivals(shown.iter().map(|it| it.level_mm).collect()))
                }
                Message::History(crate::history::Message::News(_)) => Some(ShowReading),
                _ => None,
            },
            _ => None,
        }
    }

    /// Wakes it whenever it has asked for that.
    pub fn run(&mut self, for_ms: u64) -> Vec<Did> {
        let (until_ms, mut did) = (self.reach.now_ms + for_ms, Vec::new());
        while self.node.wake_at_ms() <= until_ms + self.step_ms {
            let at_ms = self.node.wake_at_ms().saturating_sub(self.step_ms);
            self.reach.now_ms = self.reach.now_ms.max(at_ms);
            did.extend(self.handle(Event::Wake));
        }
        self.reach.now_ms = until_ms;
        did
    }

    pub fn wait(&mut self) -> Vec<Did> {
        self.run(DELTA_MS + 1)
    }

    pub fn hear(&mut self, message: Message) -> Vec<Did> {
        self.handle(Event::Message { from: witness(0).key(), bytes: message.encode() })
    }

    pub fn show(&mut self, message: ToStation) -> Vec<Did> {
        self.hear(Message::ToStation(message))
    }

    pub fn roster(&self) -> &KnownRoster {
        self.reach.known.rosters.newest()
    }

    pub fn grounded(&self, level_mm: i32) -> Box<Grounded> {
        Box::new(grounded(self.roster(), self.epoch, level_mm))
    }

    pub fn propose(&mut self, level_mm: i32) -> Vec<Did> {
        self.show(ToStation::Proposal(self.grounded(level_mm), None))
    }

    pub fn rival(&self, level_mm: i32) -> ToStation {
        ToStation::Conflict(Conflict::Rival(self.grounded(level_mm).proposal))
    }

    pub fn whole(&self, value: Verdict) -> ShownPermit {
        ShownPermit::Whole(Box::new(settled(self.roster(), Span::one(self.epoch), value)))
    }

    pub fn precommits(&self, level_mm: i32) -> ShownPermit {
        let value = proposed(self.roster(), self.epoch, level_mm);
        let it = settled(self.roster(), Span::one(self.epoch), value);
        let (round, generation, votes) = (it.round, it.generation, it.votes);
        ShownPermit::Precommits(Precommits { level_mm, round, generation, votes })
    }

    /// Whether it signs level 7 without a wait, by a permit with all four precommits that is changed so.
    pub fn signs_at_once(mut self, change: impl Fn(&mut Settled<Verdict>)) -> bool {
        let roster = self.reach.known.rosters.at(self.epoch);
        let mut it = settled(roster, Span::one(self.epoch), proposed(roster, self.epoch, 7));
        change(&mut it);
        let scope = self.reach.known.rosters.get(it.generation).unwrap().scope;
        it.votes = signatures(&Vote(Phase::Precommit, it.ballot()), scope, witness, 0..4);
        let permit = ShownPermit::Whole(Box::new(it));
        assert_eq!(self.invite(Some(permit.clone()))[1..], [SaveProposals, SavePermit, Offer]);
        let at_once = self.call(permit) == [Share];
        assert!(at_once || self.wait() == [Share], "it does not sign after the wait either");
        at_once
    }

    fn send_call(&mut self, permit: Option<ShownPermit>, attempt: Option<Attempt>) -> Vec<Did> {
        let call = Call { topic: Topic::Reading(self.epoch), sharing: 1, attempt };
        self.show(ToStation::Signing { permit, call })
    }

    pub fn invite(&mut self, permit: Option<ShownPermit>) -> Vec<Did> {
        self.send_call(permit, None)
    }

    /// An attempt that names the station's last offer.
    pub fn call(&mut self, permit: impl Into<Option<ShownPermit>>) -> Vec<Did> {
        self.send_call(permit.into(), Some(crate::fixture::attempt(0..3, self.offered.unwrap())))
    }

    /// It has just echoed level 7, and a call with the permit waits.
    pub fn called(mut self) -> Self {
        assert_eq!(self.propose(7), [Echo(7), SaveProposals], "the echo waits for no write");
        assert_eq!(self.invite(None), [Offer]);
        assert_eq!(self.call(self.precommits(7)), [SavePermit]);
        self
    }

    /// Makes a roster with this date, and returns the message that shows it.
    pub fn amend(&mut self, from_epoch: Epoch) -> Message {
        let (member, peer) = (station(4).key(), format!("host:{from_epoch}"));
        let change = Change::Readdress { member, http: peer.clone(), peer };
        let roster = amend(&mut self.reach.known.rosters, from_epoch, change);
        Message::Rosters(Vec::from_iter(roster.amendment.clone()))
    }
}
