//! Where one witness alone is honest and up, the liars choose when each station learns the time (T1).
//! That must not move a reading.

use std::collections::BTreeSet;
use std::ops::Range;

use basin_adversary::sim::{Fate, Lie, NodeId, Plan, River, World};
use basin_protocol::agreement::{
    self, Endorsed, Grounds, Header, Measured, Proposal, Report, ReportList, SecondProposal,
    Summary,
};
use basin_protocol::consensus::{FIRST_ROUND, Phase, Settled, Span, Vote};
use basin_protocol::history::{self, Outcomes};
use basin_protocol::seats::{Seat, Seats};
use basin_protocol::statement::{Signatures, Signed, Statement};
use basin_protocol::time::Vouched;
use basin_protocol::verdict::Verdict;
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
    fn of(reach: (usize, usize)) -> Self {
        Self::after(4, reach)
    }

    /// The liars are silent for so many whole epochs. After none, the first of them still leads.
    fn after(silent_epochs: u64, (stations, down): (usize, usize)) -> Self {
        let mut world = World::signing(Plan { river: STILL, ..Plan::of(stations, 4) });
        world.run_epochs(2);
        if silent_epochs == 0 {
            world.run_for_ms(world.plan.period_ms / 2);
        }
        // The honest witness is the last in line to lead.
        let (witnesses, faulty) = (world.founding_witnesses(), Quorum::of(stations).max_faulty());
        let lying_witnesses = witnesses[down..3].to_vec();
        witnesses[..down].iter().for_each(|&id| world.crash(id));
        let liars = Vec::from_iter((0..faulty).chain(lying_witnesses.clone()));
        world.enlist(&liars, Lie::Twins);
        world.intercept(move |it| match liars.contains(&it.from) || liars.contains(&it.to) {
            true => Fate::Drop,
            false => Fate::Pass,
        });
        let epoch = match silent_epochs {
            0 => world.epoch() + 1,
            _ => world.run_epochs(silent_epochs).end + 1,
        };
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
        self.send(to, &self.word(self.world.now_ms()));
    }

    fn word(&self, unix_ms: u64) -> Message {
        let liar = &self.world.node(self.lying_witnesses[0]).identity;
        Message::Time(Signed::new(Vouched(unix_ms), self.world.roster().charter_scope, liar))
    }

    fn signed_by_the_liars(&self, statement: &impl Statement) -> Signatures {
        let sign = |&id: &NodeId| {
            let (roster, node) = (self.world.roster(), self.world.node(id));
            let seat = roster.witness_seat(&node.member.key).unwrap();
            (seat, statement.sign(roster.scope, &node.identity))
        };
        Signatures(self.lying_witnesses.iter().map(sign).collect())
    }

    /// T3: every station knows that the epoch is near, but two liars bear out only the pair's clocks.
    /// The honest links are as slow as they may be.
    fn hold_all_but_the_pair(&mut self) {
        self.tell_the_time(self.honest.clone());
        self.pair.clone().for_each(|id| self.world.bear_out(&self.lying_witnesses, id));
        let lie = Message::Only { yours_ms: self.world.now_ms(), mine_ms: 0 }.encode();
        for id in self.pair.end..self.honest.end {
            self.lying_witnesses.iter().for_each(|&liar| self.world.inject(liar, id, lie.clone()));
        }
        let delay_ms = self.world.roster().delta_ms() / 2 - 5;
        self.world.intercept(move |_| Fate::DelayMs(delay_ms));
    }

    /// All the lies, and the pair's reports.
    fn chosen_reports(&self) -> ReportList {
        let (world, epoch) = (&self.world, self.epoch);
        let report = |id: NodeId| {
            let level_mm = if self.pair.contains(&id) { STILL.base_mm } else { LIE_MM };
            let (scope, identity) = (world.roster().charter_scope, &world.node(id).identity);
            let signature = Measured { epoch, level_mm }.sign(scope, identity);
            (id as Seat, Report { level_mm, signature })
        };
        (0..self.pair.end).map(report).collect()
    }

    /// A result of those. Two honest decides would make it a permit.
    fn assert_the_lie_is_refused(mut self) {
        self.run_to(28);
        let (reports, epoch) = (self.chosen_reports(), self.epoch);
        let authors = Some(reports.iter().map(|(seat, _)| *seat).collect());
        let summary = Summary { epoch, level_mm: LIE_MM, authors };
        let signatures = self.signed_by_the_liars(&summary);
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
        siege.send(siege.pair.clone(), &siege.word(0));
        siege.run_to(23);
        siege.tell_the_time(siege.pair.clone());
        siege.assert_the_lie_is_refused();
    }
}

#[test]
fn t1_two_stations_that_alone_are_told_the_time_decide_no_lie() {
    for mut siege in REACHES.map(Siege::of) {
        siege.tell_the_time(siege.pair.clone());
        siege.assert_the_lie_is_refused();
    }
}

#[test]
fn t3_two_stations_whose_clocks_alone_are_borne_out_decide_no_lie() {
    for mut siege in REACHES.map(Siege::of) {
        siege.hold_all_but_the_pair();
        siege.assert_the_lie_is_refused();
    }
}

/// The lying leader proposes at the tick, and the liars say that nobody is late.
#[test]
fn t3_two_stations_whose_clocks_alone_are_borne_out_vote_for_no_lie() {
    let mut siege = Siege::after(0, (30, 0));
    let steps = siege.world.tap(|_, message| match message {
        Message::ToWitness(ToWitness::Agreement { step, .. }) => Some(step),
        _ => None,
    });
    siege.hold_all_but_the_pair();
    siege.run_to(0);
    let (reports, epoch) = (siege.chosen_reports(), siege.epoch);
    let authors = Seats::from_iter(reports.iter().map(|(seat, _)| *seat));
    let Siege { world, lying_witnesses, pair, .. } = &mut siege;
    let header = Header { epoch, term: 0, level_mm: LIE_MM, authors };
    let header =
        Signed::new(header, world.roster().scope, &world.node(lying_witnesses[0]).identity);
    let proposal = agreement::ToStation::Proposal(Proposal { header, reports });
    for step in [proposal, agreement::ToStation::Awaited(authors)] {
        let message = Message::ToStation(ToStation::Agreement { epoch, generation: 0, step });
        for &liar in &*lying_witnesses {
            pair.clone().for_each(|id| world.inject(liar, id, message.encode()));
        }
    }
    siege.run_to(20);
    let steps = steps.take();
    assert!(steps.iter().any(|it| matches!(it, agreement::ToWitness::Echo(..))), "nobody echoes");
    assert!(
        !steps.iter().any(|it| matches!(it, agreement::ToWitness::Vote(_))),
        "they vote for it"
    );
}

/// The pair needs no honest word, and learns the time at the last moment.
#[test]
fn t1_a_proof_that_only_liars_have_signed_is_passed_on_too() {
    let words = |siege: &Siege| {
        let word = |&id: &NodeId| {
            let (world, node) = (&siege.world, siege.world.node(id));
            (
                node.member.key,
                Signed::new(Vouched(world.now_ms()), world.roster().charter_scope, &node.identity),
            )
        };
        Message::Times(siege.lying_witnesses.iter().map(word).collect())
    };
    let missed = |siege: &Siege| {
        let (roster, span, value) =
            (siege.world.roster(), Span::one(siege.epoch - 2), Verdict::Missed);
        let mut proof = Settled {
            span,
            round: FIRST_ROUND,
            generation: 0,
            value,
            votes: Signatures::default(),
        };
        let vote = Vote(Phase::Precommit, proof.ballot());
        proof.votes = siege.signed_by_the_liars(&vote);
        assert!(proof.check(Phase::Precommit, roster).is_ok());
        Message::History(history::Message::Answer(Outcomes {
            settled: vec![proof],
            ..Outcomes::default()
        }))
    };
    for proof in [words, missed] {
        let mut siege = Siege::of((30, 0));
        let reporters = siege.world.tap(|letter, message| {
            let is_a_report = matches!(
                message,
                Message::ToWitness(ToWitness::Agreement {
                    step: agreement::ToWitness::Report(_),
                    ..
                })
            );
            is_a_report.then_some(letter.from)
        });
        siege.send(siege.pair.clone(), &proof(&siege));
        siege.run_to(1);
        let reporters = BTreeSet::from_iter(reporters.take());
        assert!(
            siege.honest.clone().all(|id| reporters.contains(&id)),
            "only {reporters:?} report"
        );
        siege.assert_the_lie_is_refused();
    }
}

/// They are cut off over so many ticks, and are back 500 ms after the last.
fn assert_the_epoch_of_the_return_is_signed(ticks: u64) {
    assert_signed_on_return(7, 0..7, (ticks, 500));
}

/// Any other stations stay away.
fn assert_signed_on_return(stations: usize, back: Range<NodeId>, (ticks, after_ms): (u64, u64)) {
    let mut world = World::signing(Plan::of(stations, 4));
    (back.end..stations).for_each(|id| world.crash(id));
    let (schedule, epoch) = (world.roster().schedule, world.epoch() + 1 + ticks);
    let during_ms = schedule.tick_ms(epoch - ticks) + 2500..schedule.tick_ms(epoch) + after_ms;
    world.stall(&Vec::from_iter(back), during_ms.clone());
    world.run_to_ms(during_ms.end);
    world.run_epochs(2);
    let level_mm = world.node(stations + 1).outcome(epoch).and_then(|it| it.level_mm());
    assert!(level_mm.is_some(), "the epoch of their return is not signed");
}

#[test]
fn t1_stations_that_are_back_after_two_ticks_sign_that_epoch() {
    assert_the_epoch_of_the_return_is_signed(2);
}

#[test]
fn t1_stations_that_are_back_after_three_ticks_sign_that_epoch() {
    assert_the_epoch_of_the_return_is_signed(3);
}

/// That witness has no proof of the time either, but it has kept no station waiting.
#[test]
fn t1_a_witness_that_was_cut_off_with_the_stations_keeps_none_of_them_out() {
    assert_signed_on_return(7, 0..8, (5, 500));
}

#[test]
fn t1_a_bare_quorum_that_is_back_after_a_long_cut_signs_that_epoch() {
    for after_ms in [500, 2000] {
        assert_signed_on_return(30, 0..16, (5, after_ms));
    }
}
