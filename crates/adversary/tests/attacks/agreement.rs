//! The stations' agreement against three lying witnesses, at every moment of its timetable.
//!
//! One witness is honest and the network is timely, so all honest stations must decide the same
//! level, and it must be in range. The liars are gagged, and the script speaks for them.

use std::collections::{BTreeMap, BTreeSet};

use basin_adversary::liar::Strategy;
use basin_adversary::sim::{Link, NodeId, Plan, Role, World};
use basin_protocol::agreement::statistic::sound_levels;
use basin_protocol::agreement::{
    self, Certificate, Complaint, Endorsed, Grounds, Header, Measured, NewTerm, Proposal, Report,
    ReportList, SecondProposal, Summary, Vote,
};
use basin_protocol::seats::Seat;
use basin_protocol::statement::{Signed, Statement};
use basin_protocol::wire::{Message, ToStation, ToWitness};
use basin_reading::Epoch;

use crate::script::*;

const DELTA_MS: u64 = 150;
const HOP_MS: u64 = 70;
const LIARS: [NodeId; 6] = [0, 1, 2, 8, 9, 10];
const HONEST: [NodeId; 5] = [3, 4, 5, 6, 7];
/// Each with the three liars is a quorum.
const SIDES: [&[NodeId]; 2] = [&[3, 4], &[5, 6, 7]];
const HIGH_MM: i32 = 3400;
const LOW_MM: i32 = 2700;

struct Stage {
    world: World,
    tap: Tap,
    epoch: Epoch,
}

impl Stage {
    /// The honest gauges read 3030 to 3070, and every honest hop takes nearly Δ/2.
    fn new() -> Self {
        let mut world = World::new(Plan::of(SMALL, 4).link(Link::between_ms(HOP_MS, HOP_MS)));
        (0..SMALL).for_each(|id| world.set_gauge(id, move |_| Some(3000 + 10 * id as i32)));
        assert!(world.run_until_signing());
        world.run_epochs(0);
        suborn(&mut world, &LIARS);
        // The liars say nothing of their own but the time, without which the honest fall silent (T1).
        drop_where(&mut world, |from, to, message| {
            LIARS.contains(&from) && !LIARS.contains(&to) && !matches!(message, Message::Time(_))
        });
        // The liars keep the lead by completing no complaints, and the honest witness hears none.
        drop_where(&mut world, |_, _, message| {
            matches!(step_of(message), Some(agreement::ToWitness::Complaint(_)))
        });
        Self { tap: Tap::on(&mut world), epoch: world.epoch() - 1, world }
    }

    /// Plays one epoch for each moment, and returns what the honest decided in each.
    fn at_each(
        moments_ms: impl Iterator<Item = u64>,
        play: impl Fn(&mut Self, u64),
    ) -> Vec<BTreeSet<i32>> {
        let mut stage = Self::new();
        let one = |moment_ms| {
            stage.epoch += 1;
            stage.until(1);
            play(&mut stage, moment_ms);
            stage.until(stage.world.plan.period_ms);
            let decides = stage.tap.decides(&stage.world, stage.epoch);
            let levels = BTreeSet::from_iter(decides.into_iter().map(|(_, level_mm)| level_mm));
            assert!(levels.len() <= 1, "at {moment_ms} ms they decide {levels:?}");
            assert!(levels.iter().all(|it| (3030..=3070).contains(it)), "{moment_ms}: {levels:?}");
            levels
        };
        moments_ms.map(one).collect()
    }

    fn until(&mut self, after_tick_ms: u64) {
        self.world.run_to_ms(tick_ms(&self.world, self.epoch) + after_tick_ms);
    }

    fn steps<T>(&self, pick: impl Fn(&agreement::ToWitness) -> Option<T>) -> BTreeMap<Seat, T> {
        self.tap.find(|sent| match &sent.message {
            Message::ToWitness(ToWitness::Agreement { epoch, step, .. })
                if *epoch == self.epoch && HONEST.contains(&sent.from) =>
            {
                Some((sent.from as Seat, pick(step)?))
            }
            _ => None,
        })
    }

    /// These stations' reports and the liars', with the sound level that is nearest to the lie.
    fn grounds(&self, honest: &[NodeId], lie_mm: i32) -> (i32, ReportList) {
        let (roster, epoch) = (self.world.roster(), self.epoch);
        let mut reports = self.steps(|step| match step {
            agreement::ToWitness::Report(report) => Some(*report),
            _ => None,
        });
        reports.retain(|seat, _| honest.contains(&usize::from(*seat)));
        assert_eq!(reports.len(), honest.len());
        for seat in 0..3 {
            let identity = &self.world.node(seat.into()).identity;
            let signature =
                Measured { epoch, level_mm: lie_mm }.sign(roster.charter_scope, identity);
            reports.insert(seat, Report { level_mm: lie_mm, signature });
        }
        let levels = Vec::from_iter(reports.values().map(|it| it.level_mm));
        let sound = sound_levels(&levels, Some(500), roster.quorum()).expect("the lie is near");
        (lie_mm.clamp(sound.low_mm, sound.high_mm), reports.into_iter().collect())
    }

    fn show(&mut self, to: &[NodeId], step: agreement::ToStation) {
        let message = ToStation::Agreement { epoch: self.epoch, generation: 0, step };
        show(&mut self.world, LIARS[3], to, &Message::ToStation(message));
    }

    fn propose(&mut self, to: &[NodeId], (level_mm, reports): (i32, ReportList)) -> i32 {
        let authors = reports.iter().map(|(author, _)| *author).collect();
        let header = Header { epoch: self.epoch, term: 0, level_mm, authors };
        let leader = &self.world.node(LIARS[3]).identity;
        let header = Signed::new(header, self.world.roster().scope, leader);
        self.show(to, agreement::ToStation::Proposal(Proposal { header, reports }));
        level_mm
    }

    /// Shows a certificate if the honest votes so far and the liars' make one.
    fn certify(&mut self, to: &[NodeId], level_mm: i32) -> bool {
        let vote = Vote { epoch: self.epoch, level_mm };
        let mut votes =
            signatures(&self.world, (self.world.roster(), Role::Station), &LIARS, &vote);
        votes.0.extend(self.steps(|step| match step {
            agreement::ToWitness::Vote(it) if it.statement == vote => Some(it.signature),
            _ => None,
        }));
        let is_quorum = votes.0.len() >= 5;
        if is_quorum {
            self.show(to, agreement::ToStation::Certificate(Certificate::Votes(vote, votes)));
        }
        is_quorum
    }

    fn forge_result(&mut self, to: &[NodeId], (level_mm, reports): (i32, ReportList)) {
        let authors = Some(reports.iter().map(|(author, _)| *author).collect());
        let summary = Summary { epoch: self.epoch, level_mm, authors };
        let witnesses = (self.world.roster(), Role::Witness);
        let signatures = signatures(&self.world, witnesses, &LIARS, &summary);
        let (endorsed, grounds) = (Endorsed { summary, signatures }, Grounds::Reports(reports));
        self.show(to, agreement::ToStation::Result(Box::new(SecondProposal { endorsed, grounds })));
    }
}

fn step_of(message: &Message) -> Option<&agreement::ToWitness> {
    match message {
        Message::ToWitness(ToWitness::Agreement { step, .. }) => Some(step),
        _ => None,
    }
}

fn moments_ms(from_deltas: u64, to_deltas: u64) -> impl Iterator<Item = u64> {
    (from_deltas * DELTA_MS + 1..=to_deltas * DELTA_MS + 1).step_by(25)
}

/// The attack is real only if it sometimes gets a decision, and is sometimes too early for one.
#[track_caller]
fn assert_went_both_ways(decided: &[BTreeSet<i32>]) {
    assert!(decided.iter().any(BTreeSet::is_empty), "{decided:?}");
    assert!(!decided.iter().all(BTreeSet::is_empty), "{decided:?}");
}

#[test]
fn a4_a5_a_second_proposal_at_any_moment_gets_no_second_certificate() {
    let decided = Stage::at_each(moments_ms(0, 3), |stage, at_ms| {
        let high_mm = stage.propose(SIDES[0], stage.grounds(&HONEST, HIGH_MM));
        stage.until(at_ms);
        let low_mm = stage.propose(SIDES[1], stage.grounds(&HONEST, LOW_MM));
        stage.until(5 * DELTA_MS - 10);
        assert_ne!(low_mm, high_mm);
        let certified = [stage.certify(SIDES[0], high_mm), stage.certify(SIDES[1], low_mm)];
        assert_ne!(certified, [true; 2], "at {at_ms} ms");
    });
    assert_went_both_ways(&decided);
}

#[test]
fn a3_a4_a_proposal_that_omits_honest_reports_gets_no_vote_however_early_it_comes() {
    Stage::at_each(moments_ms(0, 3), |stage, at_ms| {
        stage.until(at_ms);
        let level_mm = stage.propose(&HONEST, stage.grounds(SIDES[0], HIGH_MM));
        stage.until(5 * DELTA_MS - 10);
        let echoes =
            stage.steps(|step| matches!(step, agreement::ToWitness::Echo(..)).then_some(()));
        assert_eq!((level_mm, echoes.len()), (HIGH_MM, HONEST.len()));
        assert!(!stage.certify(&HONEST, level_mm), "at {at_ms} ms");
    });
}

#[test]
fn a6_a7_a_certificate_shown_to_one_at_any_moment_leaves_no_room_for_another_result() {
    let decided = Stage::at_each(moments_ms(3, 8), |stage, at_ms| {
        let level_mm = stage.propose(SIDES[0], stage.grounds(&HONEST, HIGH_MM));
        stage.forge_result(&HONEST[1..], stage.grounds(&HONEST, LOW_MM));
        stage.until(at_ms);
        assert!(stage.certify(&HONEST[..1], level_mm));
    });
    let levels = BTreeSet::from_iter(decided.into_iter().flatten());
    assert_eq!(levels.len(), 2, "an early certificate wins, and a late one loses");
}

#[test]
fn a7_a9_a_result_that_leaves_out_a_noted_author_is_never_accepted() {
    let decided = Stage::at_each(moments_ms(4, 9), |stage, at_ms| {
        stage.until(at_ms);
        let grounds = stage.grounds(SIDES[0], HIGH_MM);
        assert_eq!(grounds.0, HIGH_MM);
        stage.forge_result(&HONEST, grounds);
    });
    assert!(decided.iter().all(BTreeSet::is_empty));
}

#[test]
fn a9_a_second_result_at_any_moment_gets_no_second_decision() {
    let decided = Stage::at_each(moments_ms(5, 9), |stage, at_ms| {
        stage.forge_result(SIDES[0], stage.grounds(&HONEST, HIGH_MM));
        stage.until(at_ms);
        stage.forge_result(SIDES[1], stage.grounds(&HONEST, LOW_MM));
    });
    assert_went_both_ways(&decided);
}

/// Two honest stations complained once, and the liars complete that when they please.
#[test]
fn a11_a_new_term_shown_to_some_at_any_moment_costs_no_epoch_and_no_second_leader() {
    let mut world = signing(Plan::of(SMALL, 4).link(Link::between_ms(1, 70)));
    let (liars, first) = (front(&world, 0), world.epoch());
    let carrier = world.founding_witnesses()[3];
    let liars = [liars, vec![carrier]].concat();
    suborn(&mut world, &liars);
    for (term, offset_ms) in (1..).zip((4700..5800).step_by(50)) {
        let epoch = world.run_epochs(1).end;
        let complaint = Complaint { epoch: epoch - 1, term };
        let (stations, signers) = ((world.roster(), Role::Station), [&liars[..], &[6, 7]].concat());
        let signatures = signatures(&world, stations, &signers, &complaint);
        let proof = Message::Term(NewTerm { generation: 0, complaint, signatures });
        world.run_to_ms(tick_ms(&world, epoch) + offset_ms);
        show(&mut world, carrier, &[4, 5], &proof);
        world.run_epochs(1);
        assert_eq!(world.node(7).metric("basin_term"), term, "at {offset_ms} ms");
    }
    let epochs = first..world.epoch();
    assert_all_signed(&mut world, epochs);
}

/// Two stations' clocks are ahead, and the epoch needs both.
#[test]
fn a1_a_message_for_the_next_epoch_that_comes_a_little_early_is_kept() {
    let (mut world, _) = infested(Plan::of(SMALL, 4), Strategy::Silent, 0);
    SIDES[0].iter().for_each(|&id| world.set_clock(id, 60));
    world.run_epochs(4);
    let term = world.node(7).metric("basin_term");
    let epochs = world.run_epochs(4);
    assert!(epochs.clone().all(|epoch| world.latency_ms(epoch) < Some(5 * DELTA_MS)));
    assert_eq!(world.node(7).metric("basin_term"), term);
    assert_all_signed(&mut world, epochs);
}
