//! Where one witness alone is honest and up, the liars choose when each station learns the time (T1).
//! That must not move a reading.

use std::collections::BTreeSet;
use std::ops::Range;

use basin_adversary::sim::{Fate, Lie, NodeId, Plan, River, World};
use basin_protocol::agreement::{
    self, Endorsed, Grounds, Measured, Report, SecondProposal, Summary,
};
use basin_protocol::seats::Seat;
use basin_protocol::statement::{Signatures, Statement};
use basin_protocol::wire::{Message, ToStation, ToWitness};
use basin_reading::{Epoch, Quorum};

const STILL: River = River { noise_mm: 0, ..River::CALM };
const LIE_MM: i32 = STILL.base_mm + 400;
/// Stations, and witnesses that are down. All other witnesses but one lie.
const REACHES: [(usize, usize); 3] = [(8, 0), (30, 0), (30, 1)];

/// The liars have been silent. `epoch` is about to open, and no honest station knows that it has come.
struct Siege {
    world: World,
    epoch: Epoch,
    lying_witnesses: Vec<NodeId>,
    honest: Range<NodeId>,
    /// The two honest stations that the liars need for a quorum.
    pair: Range<NodeId>,
}

impl Siege {
    fn of((stations, down): (usize, usize)) -> Self {
        let mut world = World::signing(Plan { river: STILL, ..Plan::of(stations, 4) });
        world.run_epochs(2);
        // The honest witness is the last in line to lead.
        let (witnesses, faulty) = (world.leaders(0), Quorum::of(stations).max_faulty());
        let lying_witnesses = witnesses[down..3].to_vec();
        witnesses[..down].iter().for_each(|&id| world.crash(id));
        let liars = Vec::from_iter((0..faulty).chain(lying_witnesses.clone()));
        world.enlist(&liars, Lie::Twins);
        world.intercept(move |it| match liars.contains(&it.from) || liars.contains(&it.to) {
            true => Fate::Drop,
            false => Fate::Pass,
        });
        let epoch = world.run_epochs(4).end + 1;
        world.run_to_ms(world.charter.schedule.tick_ms(epoch) - world.plan.delta_ms - 1);
        Self { world, epoch, lying_witnesses, honest: faulty..stations, pair: faulty..faulty + 2 }
    }

    /// Runs to so many quarters of Δ after the tick.
    fn run_to(&mut self, quarters: u64) {
        let tick_ms = self.world.charter.schedule.tick_ms(self.epoch);
        self.world.run_to_ms(tick_ms + quarters * self.world.roster().delta_ms() / 4);
    }

    fn send(&mut self, to: Range<NodeId>, message: &Message) {
        to.for_each(|to| self.world.inject(self.lying_witnesses[0], to, message.encode()));
    }

    /// With the honest witness's word, that is a proof.
    fn tell_the_time(&mut self, to: Range<NodeId>) {
        self.send(to, &Message::Time(self.world.now_ms()));
    }

    /// A result of all the lies and the pair's reports. Two honest decides would make it a permit.
    fn assert_the_lie_is_refused(mut self) {
        self.run_to(28);
        let (world, epoch) = (&self.world, self.epoch);
        let report = |id: NodeId| {
            let level_mm = if self.pair.contains(&id) { STILL.base_mm } else { LIE_MM };
            let (scope, identity) = (world.roster().charter_scope, &world.node(id).identity);
            let signature = Measured { epoch, level_mm }.sign(scope, identity);
            (id as Seat, Report { level_mm, signature })
        };
        let reports = Vec::from_iter((0..self.pair.end).map(report));
        let authors = Some(reports.iter().map(|(seat, _)| *seat).collect());
        let summary = Summary { epoch, level_mm: LIE_MM, authors };
        let endorse = |&id: &NodeId| {
            let (roster, node) = (world.roster(), world.node(id));
            let seat = roster.witness_seat(&node.member.key).unwrap();
            (seat, summary.sign(roster.scope, &node.identity))
        };
        let signatures = Signatures(self.lying_witnesses.iter().map(endorse).collect());
        let endorsed = Endorsed { summary, signatures };
        let result = SecondProposal { endorsed, grounds: Grounds::Reports(reports) };
        let step = agreement::ToStation::Result(Box::new(result));
        let decides = self.world.tap(|letter, message| match message {
            Message::ToWitness(ToWitness::Decide { decide, .. }) => {
                (decide.statement.level_mm == LIE_MM).then_some(letter.from)
            }
            _ => None,
        });
        let message = Message::ToStation(ToStation::Agreement { epoch, generation: 0, step });
        self.send(self.honest.clone(), &message);
        self.world.run_epochs(1);
        assert!(self.world.cell(epoch).unwrap().within_bounds);
        let misled = BTreeSet::from_iter(decides.take());
        assert!(misled.is_empty(), "stations {misled:?} decide a level that is out of range");
    }
}

/// The honest reports then miss the honest witness's view.
#[test]
fn t1_stations_that_all_learn_the_time_late_decide_no_lie() {
    for mut siege in REACHES.map(Siege::of) {
        siege.run_to(8);
        siege.tell_the_time(siege.honest.clone());
        siege.assert_the_lie_is_refused();
    }
}

/// The others report on time, but these two would not have heard the honest witness show its view.
#[test]
fn t1_two_stations_that_learn_the_time_just_before_they_lock_decide_no_lie() {
    for mut siege in REACHES.map(Siege::of) {
        siege.tell_the_time(siege.pair.end..siege.honest.end);
        siege.run_to(23);
        siege.tell_the_time(siege.pair.clone());
        siege.assert_the_lie_is_refused();
    }
}

#[test]
fn t1_a_witness_that_takes_its_word_back_makes_no_station_deaf() {
    for mut siege in REACHES.map(Siege::of) {
        siege.tell_the_time(siege.honest.clone());
        siege.run_to(18);
        siege.send(siege.pair.clone(), &Message::Time(0));
        siege.run_to(23);
        siege.tell_the_time(siege.pair.clone());
        siege.assert_the_lie_is_refused();
    }
}

// Known issue 94: the two cannot pass their proof of the time on, and the rest look like silent liars.
#[test]
#[should_panic(expected = "decide a level that is out of range")]
fn t1_two_stations_that_alone_are_told_the_time_decide_no_lie() {
    let mut siege = Siege::of((30, 0));
    siege.tell_the_time(siege.pair.clone());
    siege.assert_the_lie_is_refused();
}

/// They are cut off over so many ticks, and are back 500 ms after the last.
fn assert_the_epoch_of_the_return_is_signed(ticks: u64) {
    let mut world = World::signing(Plan::of(7, 4));
    let (schedule, epoch) = (world.roster().schedule, world.epoch() + 1 + ticks);
    let during_ms = schedule.tick_ms(epoch - ticks) + 2500..schedule.tick_ms(epoch) + 500;
    world.stall(&Vec::from_iter(0..7), during_ms.clone());
    world.run_to_ms(during_ms.end);
    world.run_epochs(2);
    let level_mm = world.node(7).outcome(epoch).and_then(|it| it.level_mm());
    assert!(level_mm.is_some(), "the epoch of their return is not signed");
}

#[test]
fn t1_stations_that_are_back_after_two_ticks_sign_that_epoch() {
    assert_the_epoch_of_the_return_is_signed(2);
}

// Known issue 94: a station that learns the time after the tick only reports.
#[test]
#[should_panic(expected = "the epoch of their return is not signed")]
fn t1_stations_that_are_back_after_three_ticks_sign_that_epoch() {
    assert_the_epoch_of_the_return_is_signed(3);
}
