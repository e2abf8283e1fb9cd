//! What liars can do in one epoch.

use basin_protocol::agreement::{self, Header, Measured, Proposal, Report};
use basin_protocol::consensus::{self, Backed, Ballot, Phase, Span, Value, Vote};
use basin_protocol::seats::Seat;
use basin_protocol::signing::{Call, Topic};
use basin_protocol::statement::Statement;
use basin_protocol::verdict::{Decide, Proof, Verdict};
use basin_protocol::wire::{Message, ToStation, ToWitness};
use basin_reading::{Epoch, Outcome};

use crate::world::{LINK_MS, PERIOD_MS, World, gauge_mm};

/// An epoch by which a new reach is signing.
pub const EPOCH: Epoch = 1016;

pub fn tick_ms(epoch: Epoch) -> u64 {
    epoch * PERIOD_MS
}

pub fn to_witness(epoch: Epoch, step: agreement::ToWitness) -> Message {
    Message::ToWitness(ToWitness::Agreement { epoch, generation: 0, step })
}

pub fn to_station(epoch: Epoch, step: agreement::ToStation) -> Message {
    Message::ToStation(ToStation::Agreement { epoch, generation: 0, step })
}

pub fn on_epochs(message: consensus::Message<Verdict>) -> Message {
    Message::ToWitness(ToWitness::Epochs(message))
}

impl World {
    /// The reach is founded and signs. Two seconds before this epoch's tick, the liars stop behaving.
    pub fn turn_before(mut self, epoch: Epoch, lying_witness: Option<usize>) -> Self {
        self.run_to(tick_ms(epoch) - 2000);
        for number in 0..self.hosts.len() {
            assert!(matches!(self.outcome(number, epoch - 1), Some(Outcome::Signed { .. })));
        }
        assert_eq!(self.node(0).known().terms.term(), 0, "the first witness leads");
        self.corrupt(self.lying_stations().chain(lying_witness));
        self.sent.clear();
        self
    }

    /// What each honest station has recorded: `Some(None)` is a miss.
    pub fn levels(&self, epoch: Epoch) -> Vec<Option<Option<i32>>> {
        let level = |station| self.outcome(station, epoch).map(Outcome::level_mm);
        self.honest_stations().map(level).collect()
    }

    pub fn report(&self, station: usize, epoch: Epoch, level_mm: i32) -> Report {
        let signature = self.signed(station, Measured { epoch, level_mm }).signature;
        Report { level_mm, signature }
    }

    /// A proposal of the first leader's, of these stations' reports. Those of the liars say `lie_mm`.
    /// Signatures are deterministic, so the others are the very reports that the honest have posted.
    pub fn proposal(
        &self,
        epoch: Epoch,
        level_mm: i32,
        authors: impl IntoIterator<Item = usize>,
        lie_mm: i32,
    ) -> Proposal {
        let report = |author| {
            let lies = self.lying_stations().contains(&author);
            (
                author as Seat,
                self.report(author, epoch, if lies { lie_mm } else { gauge_mm(author) }),
            )
        };
        let reports: Vec<_> = authors.into_iter().map(report).collect();
        let authors = reports.iter().map(|(seat, _)| *seat).collect();
        let header = Header { epoch, term: 0, level_mm, authors };
        Proposal { header: self.signed(self.first_leader(), header), reports }
    }

    pub fn first_leader(&self) -> usize {
        self.stations()
    }

    /// All that the honest have posted in this epoch's agreement, and who did.
    pub fn steps(&self, epoch: Epoch) -> impl Iterator<Item = (usize, &agreement::ToWitness)> {
        self.sent.iter().filter_map(move |sent| match &sent.message {
            Message::ToWitness(ToWitness::Agreement { epoch: of, step, .. }) if *of == epoch => {
                Some((sent.from, step))
            }
            _ => None,
        })
    }

    pub fn decided_mm(&self, station: usize, epoch: Epoch) -> Option<i32> {
        self.sent.iter().filter(|sent| sent.from == station).find_map(|sent| match &sent.message {
            Message::ToWitness(ToWitness::Decide { decide, .. })
                if decide.statement.epoch == epoch =>
            {
                Some(decide.statement.level_mm)
            }
            _ => None,
        })
    }

    /// Of three witnesses: the liars give this one their decides and their prevote. Returns the permit
    /// that its precommit completes, if it gives one.
    pub fn rush(&mut self, witness: usize, epoch: Epoch, level_mm: i32) -> Option<Backed<Verdict>> {
        let value = Verdict::Level { level_mm, decides: None }.digest();
        let ballot = Ballot { span: Span::one(epoch), round: 0, generation: 0, value };
        for liar in self.lying_stations() {
            let decide = self.signed(liar, Decide { epoch, level_mm });
            let decide = ToWitness::Decide { generation: 0, decide, offer: None };
            self.say(liar, [witness], &Message::ToWitness(decide));
        }
        let liar = self.first_leader();
        let prevote = Vote(Phase::Prevote, ballot).sign(self.scope(), &self.identities[liar]);
        self.say(liar, [witness], &on_epochs(consensus::Message::Prevote(ballot, prevote)));
        let mut its_own = self.sent.iter().filter(|sent| sent.from == witness);
        let (lock, precommit) = its_own.find_map(|sent| match &sent.message {
            Message::ToWitness(ToWitness::Epochs(consensus::Message::Precommit(lock, vote)))
                if lock.ballot() == ballot =>
            {
                Some((lock.clone(), *vote))
            }
            _ => None,
        })?;
        let mut votes = self.liars_vote(&Vote(Phase::Precommit, ballot), self.scope());
        votes.0.insert(self.witness_seat(witness), precommit);
        let permit = Backed { votes, ..lock };
        assert!(matches!(Proof::check(permit.clone(), &self.rosters), Ok(Some(Proof::Permit(_)))));
        Some(permit)
    }

    /// Of three witnesses: the lying leader has a level decided, and only this witness hears of that
    /// from the honest. The liars rush it at once.
    pub fn snatch_permit(&mut self, witness: usize, epoch: Epoch) -> Backed<Verdict> {
        self.network = Box::new(move |_, to, message| {
            let is_decide = matches!(message, Message::ToWitness(ToWitness::Decide { .. }));
            (to == witness || !is_decide).then_some(LINK_MS)
        });
        self.run_to(tick_ms(epoch) + 30);
        let proposal = agreement::ToStation::Proposal(self.proposal(epoch, 1030, 0..5, 1030));
        self.say(self.first_leader(), self.honest_stations(), &to_station(epoch, proposal));
        assert!(self.run_until(PERIOD_MS, |world| world.decided_mm(2, epoch).is_some()));
        self.run_for(LINK_MS);
        self.network = Box::new(|_, _, _| Some(LINK_MS));
        self.rush(witness, epoch, 1030).unwrap()
    }

    /// A liar shows the station this permit. Returns whether it offers a nonce to sign with.
    pub fn call_to_sign(&mut self, station: usize, permit: Backed<Verdict>) -> bool {
        let sharing = self.log(station).state().sharings.last().unwrap().id.slot;
        let call = Call { topic: Topic::Reading(permit.span.first), sharing, attempt: None };
        let call = ToStation::Signing { permit: Some(Box::new(permit)), call };
        let before = self.sent.len();
        let liar = self.first_leader();
        self.say(liar, [station], &Message::ToStation(call));
        self.sent[before..].iter().any(|sent| {
            let is_reply = matches!(sent.message, Message::ToWitness(ToWitness::Signing(_)));
            is_reply && sent.from == station && sent.to == [liar]
        })
    }
}
