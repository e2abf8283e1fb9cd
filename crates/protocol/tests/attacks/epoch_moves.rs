//! What liars can do in one epoch.

use basin_protocol::agreement::{
    Bid, ClosedView, Measured, Report, SignedBid, Step, Viewed, authors_of, level_digest,
};
use basin_protocol::consensus::{self, Backed, Ballot, Phase, Span, Vote};
use basin_protocol::seats::Seat;
use basin_protocol::statement::Statement;
use basin_protocol::verdict::{Proof, Verdict};
use basin_protocol::wire::{Message, ToWitness};
use basin_reading::{Epoch, Outcome};

use crate::world::{DELTA_MS, LINK_MS, PERIOD_MS, World, gauge_mm};

/// An epoch by which a new reach is signing.
pub const EPOCH: Epoch = 1016;

pub fn tick_ms(epoch: Epoch) -> u64 {
    epoch * PERIOD_MS
}

fn on_choosing(epoch: Epoch, step: Step) -> Message {
    Message::ToWitness(ToWitness::Choosing { epoch, generation: 0, step })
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
        let scale = Default::default();
        let signature = self.signed(station, Measured { epoch, level_mm, scale }).signature;
        Report { level_mm, scale, signature }
    }

    /// The first witness lies. With the lying stations it leads these witnesses to choose the median of
    /// all five reports, in which the liars' say `lie_mm`. Returns that level.
    pub fn persuade(&mut self, witnesses: &[usize], epoch: Epoch, lie_mm: i32) -> i32 {
        let (liar, to) = (self.stations(), || witnesses.iter().copied());
        // Signatures are deterministic, so the honest ones are the very reports that were sent.
        let reports = Vec::from_iter((0..self.stations()).map(|author| {
            let lies = self.lying_stations().contains(&author);
            (
                author as Seat,
                self.report(author, epoch, if lies { lie_mm } else { gauge_mm(author) }),
            )
        }));
        for station in self.lying_stations() {
            let report = ToWitness::Report {
                epoch,
                report: reports[station].1,
                offers: Vec::new(),
                promised_ms: None,
            };
            self.say(station, to(), &Message::ToWitness(report));
        }
        let authors = authors_of(&reports);
        let signature = self.signed(liar, Viewed { epoch, authors }).signature;
        self.say(liar, to(), &on_choosing(epoch, Step::View(reports.clone().into(), signature)));

        let mut levels_mm = Vec::from_iter(reports.iter().map(|(_, it)| it.level_mm));
        levels_mm.sort_unstable();
        let bid = Bid { epoch, turn: 1, author: 0, level_mm: levels_mm[levels_mm.len() / 2] };
        let honest_views = to().filter_map(|witness| self.view_of(witness, epoch));
        let views = [ClosedView { witness: 0, authors, signature }].into_iter().chain(honest_views);
        let signatures = self.liars_vote(&bid, self.scope());
        let signed = SignedBid { bid, signatures, views: views.collect(), reports: reports.into() };
        self.say(liar, to(), &on_choosing(epoch, Step::Bid(Box::new(signed))));
        bid.level_mm
    }

    /// The last view that this honest witness has sent.
    fn view_of(&self, witness: usize, of: Epoch) -> Option<ClosedView> {
        self.sent.iter().rev().filter(|it| it.from == witness).find_map(|it| match &it.message {
            Message::ToWitness(ToWitness::Choosing {
                epoch,
                step: Step::View(listed, signature),
                ..
            }) if *epoch == of => {
                let known = listed.known.iter().map(|(author, _)| *author).collect();
                let authors = authors_of(&listed.others).with(known);
                Some(ClosedView {
                    witness: self.witness_seat(witness),
                    authors,
                    signature: *signature,
                })
            }
            _ => None,
        })
    }

    /// Of three witnesses: the liars lead this one to a level, and give it their prevote. Returns the permit
    /// that its precommit completes, before the other has heard of any of that.
    pub fn snatch_permit(&mut self, witness: usize, epoch: Epoch) -> Backed<Verdict> {
        self.network = Box::new(|_, _, message| {
            (!matches!(message, Message::ToWitness(ToWitness::Choosing { .. }))).then_some(LINK_MS)
        });
        self.run_to(tick_ms(epoch) + LINK_MS + 10);
        let (value, liar) = (level_digest(self.persuade(&[witness], epoch, 1030)), self.stations());
        let ballot = Ballot { span: Span::one(epoch), round: 0, generation: 0, value };
        let prevote = Vote(Phase::Prevote, ballot).sign(self.scope(), &self.identities[liar]);
        self.say(liar, [witness], &on_epochs(consensus::Message::Prevote(ballot, prevote)));
        // It waits so long for the third view.
        self.run_for(DELTA_MS / 2);
        self.network = Box::new(|_, _, _| Some(LINK_MS));
        let mut its_own = self.sent.iter().filter(|sent| sent.from == witness);
        let (lock, precommit) = its_own
            .find_map(|sent| match &sent.message {
                Message::ToWitness(ToWitness::Epochs(consensus::Message::Precommit(
                    lock,
                    vote,
                ))) if lock.ballot() == ballot => Some((lock.clone(), *vote)),
                _ => None,
            })
            .unwrap();
        let mut votes = self.liars_vote(&Vote(Phase::Precommit, ballot), self.scope());
        votes.0.insert(self.witness_seat(witness), precommit);
        let permit = Backed { votes, ..lock };
        assert!(matches!(Proof::check(permit.clone(), &self.rosters), Ok(Some(Proof::Permit(_)))));
        permit
    }
}
