//! A small reach whose liars are gagged, so that a script can speak for them at any moment of an epoch.

use std::collections::{BTreeMap, BTreeSet};

use basin_adversary::sim::{Link, NodeId, Plan, Role, World};
use basin_protocol::agreement::{
    Bid, ClosedView, Instance, ReportList, SignedBid, Step, Viewed, authors_of,
};
use basin_protocol::consensus::{self, FIRST_ROUND, Settled, Span, Value};
use basin_protocol::seats::{Seat, Seats};
use basin_protocol::statement::{Digest, Statement};
use basin_protocol::verdict::Verdict;
use basin_protocol::wire::{Message, ToWitness};
use basin_reading::Epoch;

use crate::script::*;

pub const DELTA_MS: u64 = 150;
pub const HONEST: [NodeId; 5] = [3, 4, 5, 6, 7];
/// Each with the three lying stations is a quorum.
pub const SIDES: [&[NodeId]; 2] = [&[3, 4], &[5, 6, 7]];
/// The liars among them come first.
pub const WITNESSES: [NodeId; 4] = [8, 9, 10, 11];
pub const HIGH_MM: i32 = 3400;
pub const LOW_MM: i32 = 2700;

/// A level, and reports for which it is sound.
pub type Grounds = (i32, ReportList);

pub struct Stage {
    pub world: World,
    pub tap: Tap,
    pub epoch: Epoch,
    pub lying_witnesses: &'static [NodeId],
}

/// Every honest hop takes nearly Δ/2.
pub fn far_flung() -> Plan {
    Plan::of(SMALL, 4).link(Link::between_ms(70, 70))
}

pub fn moments_ms(from_deltas: u64, to_deltas: u64) -> impl Iterator<Item = u64> {
    (from_deltas * DELTA_MS + 1..=to_deltas * DELTA_MS + 1).step_by(25)
}

pub fn is_in_range(level_mm: &i32) -> bool {
    (3030..=3070).contains(level_mm)
}

/// The honest gauges read 3030 to 3070.
fn healthy(plan: Plan) -> World {
    let mut world = World::new(plan);
    (0..SMALL).for_each(|id| world.set_gauge(id, move |_| Some(3000 + 10 * id as i32)));
    assert!(world.run_until_signing());
    world
}

impl Stage {
    pub fn new(plan: Plan, lying_witnesses: usize) -> Self {
        Self::of(healthy(plan), lying_witnesses)
    }

    /// A liar is the next epoch's first coordinator, and the stations will make promises for it (A1).
    pub fn after_healthy_epochs(plan: Plan, lying_witnesses: usize) -> Self {
        let mut world = healthy(plan);
        world.run_epochs(1);
        world.run_to_turn_of(WITNESSES[0]);
        Self::of(world, lying_witnesses)
    }

    pub fn of(mut world: World, lying_witnesses: usize) -> Self {
        world.run_epochs(0);
        let liars = front(&world, lying_witnesses);
        suborn(&mut world, &liars);
        // The liars say nothing of their own but the time, without which the honest fall silent (T1).
        drop_where(&mut world, move |from, to, message| {
            liars.contains(&from) && !liars.contains(&to) && !matches!(message, Message::Time(_))
        });
        // The honest would soon leave a liar's view out (A3), and the later attacks of a scene would be idle.
        drop_where(&mut world, |_, _, message| {
            matches!(
                message,
                Message::ToWitness(ToWitness::Choosing { step: Step::LeaveOut(_), .. })
            )
        });
        let (tap, epoch) = (Tap::on(&mut world), world.epoch() - 1);
        Self { tap, epoch, world, lying_witnesses: &WITNESSES[..lying_witnesses] }
    }

    /// Runs until the next epoch's reports have left.
    pub fn next_epoch(&mut self) {
        self.epoch = self.world.run_epochs(0).start;
        self.until(1);
    }

    pub fn until(&mut self, after_tick_ms: u64) {
        self.world.run_to_ms(tick_ms(&self.world, self.epoch) + after_tick_ms);
    }

    /// What each honest node has last told the witnesses, of what `pick` picks.
    pub fn told<T>(&self, pick: impl Fn(&ToWitness) -> Option<T>) -> BTreeMap<NodeId, T> {
        self.tap.find(|sent| match &sent.message {
            Message::ToWitness(it) if self.world.node(sent.from).honest => {
                Some((sent.from, pick(it)?))
            }
            _ => None,
        })
    }

    /// How long after the tick this station has promised to speak up.
    pub fn promised_ms(&self, station: NodeId) -> u64 {
        let promises = self.told(|it| match it {
            ToWitness::Report { epoch, promised_ms, .. } if *epoch == self.epoch => *promised_ms,
            _ => None,
        });
        promises[&station].into()
    }

    /// These stations' reports and the liars', with the sound level that is nearest to the lie.
    pub fn grounds(&self, honest: &[NodeId], lie_mm: i32) -> Grounds {
        let told = self.told(|it| match it {
            ToWitness::Report { epoch, report, .. } if *epoch == self.epoch => Some(*report),
            _ => None,
        });
        let lies = (0..3).map(|liar| self.world.forge_report(liar, self.epoch, lie_mm));
        let reports = Vec::from_iter(lies.chain(honest.iter().map(|id| (*id as Seat, told[id]))));
        let instance = Instance::new(self.epoch, &self.world.rosters);
        let sound = instance.sound_levels(&reports).expect("the lie is near");
        (lie_mm.clamp(sound.low_mm, sound.high_mm), reports)
    }

    /// It has only the liars' votes.
    pub fn permit(&self, (level_mm, reports): Grounds) -> Settled<Verdict> {
        let voters = (self.lying_witnesses, self.world.roster_at(self.epoch).generation);
        self.world.forge_permit(voters, (self.epoch, level_mm), reports)
    }

    fn steps<T>(&self, pick: impl Fn(&Step) -> Option<T>) -> BTreeMap<NodeId, T> {
        self.told(|it| match it {
            ToWitness::Choosing { epoch, step, .. } if *epoch == self.epoch => pick(step),
            _ => None,
        })
    }

    pub fn honest_views(&self) -> Vec<ClosedView> {
        let views = self.steps(|step| match step {
            Step::View(listed, signature) => {
                let known = listed.known.iter().map(|(author, _)| *author).collect();
                Some((authors_of(&listed.others).with(known), *signature))
            }
            _ => None,
        });
        let close =
            |(id, (authors, signature))| ClosedView { witness: seat(id), authors, signature };
        views.into_iter().map(close).collect()
    }

    /// The honest witnesses' own bids in turn 1.
    pub fn first_bids(&self) -> BTreeMap<NodeId, i32> {
        self.tap.first_bids(&self.world, self.epoch)
    }

    /// The levels that honest witnesses have prevoted in round 0.
    pub fn prevoted(&self) -> BTreeSet<Digest> {
        let prevotes = self.told(|it| match it {
            ToWitness::Epochs(consensus::Message::Prevote(ballot, _)) => {
                let is_first = (ballot.span, ballot.round) == (Span::one(self.epoch), FIRST_ROUND);
                is_first.then_some(ballot.value)
            }
            _ => None,
        });
        prevotes.into_values().filter(|it| *it != Verdict::Missed.digest()).collect()
    }

    pub fn view(&self, liar: NodeId, authors: Seats) -> ClosedView {
        let (viewed, scope) = (Viewed { epoch: self.epoch, authors }, self.world.roster().scope);
        let signature = viewed.sign(scope, &self.world.node(liar).identity);
        ClosedView { witness: seat(liar), authors, signature }
    }

    /// A liar's bid, on the liars' views of its reports and as few honest views as make a quorum.
    pub fn bid(&self, liar: NodeId, turn: u8, (level_mm, reports): Grounds) -> SignedBid {
        let bid = Bid { epoch: self.epoch, turn, author: seat(liar), level_mm };
        let signatures =
            signatures(&self.world, (self.world.roster(), Role::Witness), &[liar], &bid);
        let own = self.lying_witnesses.iter().map(|&it| self.view(it, authors_of(&reports)));
        let views = own.chain(self.honest_views()).take(3).collect();
        SignedBid { bid, signatures, views, reports: reports.into() }
    }

    pub fn tell(&mut self, liar: NodeId, to: &[NodeId], step: Step) {
        let message = ToWitness::Choosing { epoch: self.epoch, generation: 0, step };
        show(&mut self.world, liar, to, &Message::ToWitness(message));
    }

    pub fn send_bid(&mut self, to: &[NodeId], bid: SignedBid) {
        self.tell(WITNESSES[usize::from(bid.bid.author)], to, Step::Bid(Box::new(bid)));
    }

    /// Each lying witness shows these a view of every station, in which the liars report so. It has the
    /// first seat, so those are the reports that a bid is made of.
    pub fn send_views(&mut self, to: &[NodeId], lie_mm: i32) {
        let (_, reports) = self.grounds(&HONEST, lie_mm);
        for &liar in self.lying_witnesses {
            let signature = self.view(liar, authors_of(&reports)).signature;
            self.tell(liar, to, Step::View(reports.clone().into(), signature));
        }
    }

    /// Each lying witness sends these its prevote for the level.
    pub fn send_prevotes(&mut self, to: &[NodeId], level_mm: i32) {
        let permit = self.permit((level_mm, Vec::new()));
        let prevotes = &permit.value.grounded().expect("it is a level").proposal.prevotes;
        for &liar in self.lying_witnesses {
            let prevote = consensus::Message::Prevote(permit.ballot(), prevotes.0[&seat(liar)]);
            show(&mut self.world, liar, to, &Message::ToWitness(ToWitness::Epochs(prevote)));
        }
    }
}

fn seat(witness: NodeId) -> Seat {
    (witness - SMALL) as Seat
}
