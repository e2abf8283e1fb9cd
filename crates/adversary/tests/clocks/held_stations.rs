//! Where one witness alone is honest and up, the liars choose when each station learns the time (T1).
//! That must keep no timely report out of an honest witness's view, which every valid bid must then cover.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;

use basin_adversary::sim::{Fate, Lie, NodeId, Plan, River, Role, World};
use basin_protocol::agreement::Step;
use basin_protocol::consensus::{FIRST_ROUND, Phase, Settled, Span, Vote};
use basin_protocol::history::{self, Outcomes};
use basin_protocol::seats::Seats;
use basin_protocol::statement::{Signatures, Signed, Statement};
use basin_protocol::time::Vouched;
use basin_protocol::verdict::Verdict;
use basin_protocol::wire::{Message, ToWitness};
use basin_reading::{Bracket, Epoch, Quorum, Reported};

const STILL: River = River { noise_mm: 0, ..River::CALM };
const LIE_MM: i32 = STILL.base_mm + 400;
/// Stations, witnesses that are down, and witnesses that are honest and up. All other witnesses lie.
type Reach = (usize, usize, usize);
const REACHES: [Reach; 4] = [(8, 0, 1), (30, 0, 1), (30, 1, 1), (30, 0, 2)];

/// The liars have been silent. `epoch` is about to open, and their reports for it are in. Beside one
/// honest witness, no honest station knows that it has come.
struct Siege {
    world: World,
    epoch: Epoch,
    lying_witnesses: Vec<NodeId>,
    honest: Range<NodeId>,
    /// The two honest stations that the liars need for a quorum.
    pair: Range<NodeId>,
    /// The epoch and authors of each view that an honest witness has signed.
    views: Rc<RefCell<Vec<(Epoch, Seats)>>>,
}

impl Siege {
    fn of((stations, down, up): Reach) -> Self {
        let mut world = World::signing(Plan { river: STILL, ..Plan::of(stations, 4) });
        world.run_epochs(2);
        let (witnesses, faulty) = (world.founding_witnesses(), Quorum::of(stations).max_faulty());
        let lying_witnesses = witnesses[down..4 - up].to_vec();
        witnesses[..down].iter().for_each(|&id| world.crash(id));
        let liars = Vec::from_iter((0..faulty).chain(lying_witnesses.clone()));
        world.enlist(&liars, Lie::Twins);
        let views = world.tap(move |letter, message| match message {
            Message::ToWitness(ToWitness::Choosing {
                epoch, step: Step::View(list, _), ..
            }) if witnesses[4 - up..].contains(&letter.from) => {
                let known = list.known.iter().map(|it| it.0);
                Some((epoch, known.chain(list.others.iter().map(|it| it.0)).collect()))
            }
            _ => None,
        });
        world.intercept(move |it| match liars.contains(&it.from) || liars.contains(&it.to) {
            true => Fate::Drop,
            false => Fate::Pass,
        });
        let epoch = world.run_epochs(4).end + 1;
        world.run_to_ms(world.charter.schedule.tick_ms(epoch) - world.plan.delta_ms - 1);
        for liar in 0..faulty {
            let (_, report) = world.forge_report(liar, epoch, LIE_MM);
            for word in [
                ToWitness::Report { epoch, report, offers: Vec::new(), promised_ms: None },
                ToWitness::Waited(epoch),
            ] {
                let bytes = Message::ToWitness(word).encode();
                world
                    .honest(Role::Witness)
                    .into_iter()
                    .for_each(|to| world.inject(liar, to, bytes.clone()));
            }
        }
        let (honest, pair) = (faulty..stations, faulty..faulty + 2);
        Self { world, epoch, lying_witnesses, honest, pair, views }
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
        let lie = Message::Only { yours_ms: self.world.now_ms(), mine_ms: 0, settled: 0 }.encode();
        for id in self.pair.end..self.honest.end {
            self.lying_witnesses.iter().for_each(|&liar| self.world.inject(liar, id, lie.clone()));
        }
        let delay_ms = self.world.roster().delta_ms() / 2 - 5;
        self.world.intercept(move |_| Fate::DelayMs(delay_ms));
    }

    /// Each honest view has every honest report, or so many that the honest are a majority.
    fn assert_the_views_are_whole(mut self) {
        self.world.run_to_ms(self.world.charter.schedule.deadline_ms(self.epoch));
        let views = Vec::from_iter(self.views.take().into_iter().filter(|it| it.0 == self.epoch));
        assert!(!views.is_empty(), "no honest witness closes");
        for (_, authors) in views {
            let is_whole = self.honest.clone().all(|id| authors.contains(id as u8))
                || authors.len() >= self.world.roster().quorum().honest_majority();
            assert!(is_whole, "a view has only {authors:?}");
        }
    }

    /// The bracket of the liars' lies and the pair's reports, if honest stations sign this level on those.
    fn signs(&mut self, lie_mm: i32) -> Option<Bracket> {
        let Self { world, epoch, lying_witnesses, pair, .. } = self;
        let level_mm = |id| if pair.contains(&id) { STILL.base_mm } else { lie_mm };
        let reports =
            (0..pair.end).map(|id| world.forge_report(id, *epoch, level_mm(id))).collect();
        let levels = (0..pair.end).map(|id| (id, level_mm(id)));
        let bracket = Reported::of(levels, world.roster().quorum(), 0).and_then(Reported::bracket);
        let permit = world.forge_permit((lying_witnesses, 0), (*epoch, lie_mm), reports);
        let asked = Vec::from_iter(self.honest.clone().map(|id| (id, &permit)));
        let is_signed = !world.levels_given_a_share(lying_witnesses[0], &asked).is_empty();
        is_signed.then(|| bracket.expect("what is signed has a bracket"))
    }
}

/// A station cannot tell that reports were left out (docs/guarantees.md#limits).
#[test]
fn three_lying_witnesses_move_no_gate() {
    let signed = [(2, 400), (1, 400), (1, 501)].map(|(up, by_mm)| {
        let mut siege = Siege::of((30, 0, up));
        siege.tell_the_time(siege.honest.clone());
        siege.run_to(2);
        siege.signs(STILL.base_mm + by_mm)
    });
    assert_eq!([signed[0], signed[2]], [None; 2]);
    let shown = signed[1].map(|it| (it.bound_mm(LIE_MM), it.nearest_mm(STILL.base_mm)));
    assert_eq!(shown, Some((400, STILL.base_mm)));
}

#[test]
fn t1_stations_that_all_learn_the_time_late_are_in_every_view() {
    for mut siege in REACHES.map(Siege::of) {
        siege.run_to(8);
        siege.tell_the_time(siege.honest.clone());
        siege.assert_the_views_are_whole();
    }
}

#[test]
fn t1_two_stations_that_learn_the_time_last_are_in_every_view() {
    for mut siege in REACHES.map(Siege::of) {
        siege.tell_the_time(siege.pair.end..siege.honest.end);
        siege.run_to(23);
        siege.tell_the_time(siege.pair.clone());
        siege.assert_the_views_are_whole();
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
        siege.assert_the_views_are_whole();
    }
}

#[test]
fn t1_two_stations_that_alone_are_told_the_time_keep_no_other_out() {
    for mut siege in REACHES.map(Siege::of) {
        siege.tell_the_time(siege.pair.clone());
        siege.assert_the_views_are_whole();
    }
}

#[test]
fn t3_two_stations_whose_clocks_alone_are_borne_out_keep_no_other_out() {
    for mut siege in REACHES.map(Siege::of) {
        siege.hold_all_but_the_pair();
        siege.assert_the_views_are_whole();
    }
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
        let mut siege = Siege::of((30, 0, 1));
        let reporters = siege.world.tap(|letter, message| {
            let is_a_report = matches!(message, Message::ToWitness(ToWitness::Report { .. }));
            is_a_report.then_some(letter.from)
        });
        siege.send(siege.pair.clone(), &proof(&siege));
        siege.run_to(1);
        let reporters = BTreeSet::from_iter(reporters.take());
        assert!(
            siege.honest.clone().all(|id| reporters.contains(&id)),
            "only {reporters:?} report"
        );
        siege.assert_the_views_are_whole();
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
