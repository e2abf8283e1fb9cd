//! The consensus on a line of its own, whose values are numbers. Slot `s` has its round 0 in epoch
//! `s`, and a leader may bring in only 0. Witness 3 is the one that lies.

use rand_chacha::ChaCha20Rng;
use rand_core::{RngCore, SeedableRng};

use super::*;
use crate::fixture::{
    DELTA_MS, EPOCH, PERIOD_MS, TICK_MS, amend, member, rosters, signatures, witness,
};
use crate::roster::{Change, Rosters};
use crate::statement::Digest;

const ROUND_MS: u64 = 8 * DELTA_MS;
const SLOT: Span = Span { first: EPOCH, last: EPOCH };

impl Value for u8 {
    const LINE: &'static str = "numbers";

    fn digest(&self) -> Digest {
        Digest::of(Self::LINE, self)
    }
}

struct Numbers(Rosters, Kind);

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Epochs,
    EpochsWithOneAway,
    /// It has one open slot, and takes any fresh value.
    Log,
}

impl Line for Numbers {
    type Value = u8;

    fn voting_roster(&self, span: Span) -> Option<&Arc<KnownRoster>> {
        Some(self.0.at(span.last))
    }

    fn roster_in_use(&self, generation: u64) -> Option<&Arc<KnownRoster>> {
        self.0.get(generation)
    }

    fn vouching_roster(&self, span: Span, generation: u64) -> Option<&Arc<KnownRoster>> {
        self.0.vouching_for(&span.slots(), generation)
    }

    fn is_closed(&self, _: Span) -> bool {
        false
    }

    fn open(&self) -> Vec<Span> {
        vec![if self.1 == Kind::Log { SLOT } else { Span { first: EPOCH - 2, last: EPOCH } }]
    }

    fn first_round(&self, slot: u64) -> Option<Range<u64>> {
        Some(slot * PERIOD_MS..(slot + 1) * PERIOD_MS)
    }

    fn check(&self, _: Span, _: &u8) -> Result<bool, Offence> {
        Ok(true)
    }

    fn is_away(&self, key: &NodeKey) -> bool {
        self.1 == Kind::EpochsWithOneAway && *key == witness(2).key()
    }

    fn fresh(&self, _: Round) -> Option<u8> {
        Some(0)
    }

    fn approves(&self, _: Round, value: &u8) -> bool {
        *value == 0 || self.1 == Kind::Log
    }
}

/// The `nth` round after the slot's round 0 that this witness leads.
fn round_led_by(line: &Numbers, index: u8, nth: usize) -> Round {
    let rounds = (0..).map(|count| TICK_MS + PERIOD_MS + count * ROUND_MS);
    rounds.filter(|round| leader(line.0.newest(), *round) == witness(index).key()).nth(nth).unwrap()
}

fn lock(line: &Numbers, round: Round, value: u8) -> Lock<u8> {
    let ballot = Ballot { span: SLOT, round, generation: 0, value: value.digest() };
    let votes = signatures(&Vote(Phase::Prevote, ballot), line.0.charter().scope, witness, 1..4);
    Backed { span: SLOT, round, generation: 0, value, votes }
}

fn precommit(line: &Numbers, index: u8, lock: Lock<u8>) -> Message<u8> {
    let signature =
        Vote(Phase::Precommit, lock.ballot()).sign(line.0.charter().scope, &witness(index));
    Message::Precommit(lock, signature)
}

fn proposal(line: &Numbers, round: Round, motion: Motion<u8>) -> Message<u8> {
    let proposal = Proposal { round, generation: 0, motions: vec![motion] };
    Message::Proposal(Signed::new(proposal, line.0.charter().scope, &witness(3)))
}

fn kinds(outputs: Vec<Output<u8>>) -> Vec<&'static str> {
    let kind = |output| match output {
        Output::Save(Action::Put(..)) => "save",
        Output::Save(_) => "erase",
        Output::Send(_, Message::Locks(_) | Message::CannotSwear { .. }) => "locks",
        Output::Send(_, Message::Proposal(_) | Message::Seen(_)) => "proposal",
        Output::Send(_, Message::Prevote(..)) => "prevote",
        Output::Send(_, Message::Precommit(..)) => "precommit",
        Output::Settled(_) => "settled",
    };
    outputs.into_iter().map(kind).collect()
}

fn fresh_witness(started_ms: u64) -> (Consensus<u8>, Numbers) {
    (Consensus::new(witness(0), &Saved::new(), started_ms), Numbers(rosters(4, 4), Kind::Epochs))
}

#[test]
fn c1_r3_a_witness_prevotes_once_in_round_0_whatever_the_roster() {
    let (mut consensus, mut line) = fresh_witness(0);
    assert_eq!(kinds(consensus.prevote_first(&line, TICK_MS, EPOCH, 1)), ["prevote"]);
    assert!(consensus.prevote_first(&line, TICK_MS, EPOCH, 2).is_empty());
    amend(&mut line.0, EPOCH, Change::AddWitness(member(witness(4).key())));
    assert!(consensus.prevote_first(&line, TICK_MS, EPOCH, 2).is_empty());
}

#[test]
fn c5_a_witness_votes_in_no_round_that_began_before_it_started_or_is_over() {
    let (mut restarted, line) = fresh_witness(TICK_MS + 1);
    assert!(restarted.prevote_first(&line, TICK_MS + 2, EPOCH, 1).is_empty());
    let (mut late, line) = fresh_witness(0);
    assert!(late.prevote_first(&line, TICK_MS + PERIOD_MS, EPOCH, 1).is_empty());
}

#[test]
fn c1_a_busy_witness_prevotes_what_leaders_bring_in_after_the_round_unless_it_has_voted() {
    let late_ms = TICK_MS + PERIOD_MS + ROUND_MS;
    let (mut busy, line) = fresh_witness(0);
    assert_eq!(kinds(busy.prevote_first(&line, late_ms, EPOCH, 0)), ["prevote"]);
    let ((mut voted, _), (mut restarted, _)) = (fresh_witness(0), fresh_witness(TICK_MS + 1));
    voted.prevote_first(&line, TICK_MS, EPOCH, 1);
    for now_ms in (0..12).map(|periods| late_ms + periods * PERIOD_MS) {
        voted.wake(&line, now_ms);
        assert!(voted.prevote_first(&line, now_ms, EPOCH, 0).is_empty());
        assert!(restarted.prevote_first(&line, now_ms, EPOCH, 0).is_empty());
    }
}

#[test]
fn c4_a_witness_whose_clock_has_gone_back_prevotes_nothing_against_its_saved_lock() {
    let prevotes_of = |value| {
        let (mut before, line) = fresh_witness(0);
        let message = precommit(&line, 1, lock(&line, FIRST_ROUND, 1));
        let outputs = before.receive(&line, TICK_MS, witness(1).key(), message).unwrap();
        let saved = Saved::from_iter(outputs.into_iter().filter_map(|output| match output {
            Output::Save(Action::Put(label, bytes)) => Some((label, bytes)),
            _ => None,
        }));
        kinds(Consensus::new(witness(0), &saved, 0).prevote_first(&line, TICK_MS, EPOCH, value))
    };
    assert_eq!([prevotes_of(1), prevotes_of(2)], [vec!["prevote"], vec![]]);
}

#[test]
fn c2_a_late_precommit_is_saved_too() {
    let (mut consensus, line) = fresh_witness(0);
    consensus.prevote_first(&line, TICK_MS, EPOCH, 0);
    let ballot = lock(&line, FIRST_ROUND, 0).ballot();
    let outputs = (0..4).flat_map(|index| {
        let vote = Vote(Phase::Prevote, ballot).sign(line.0.charter().scope, &witness(index));
        let (from, message) = (witness(index).key(), Message::Prevote(ballot, vote));
        consensus
            .receive(&line, TICK_MS + u64::from(index.min(1)) * PERIOD_MS, from, message)
            .unwrap()
    });
    assert_eq!(kinds(outputs.collect()), ["save", "precommit"]);
}

#[test]
fn c2_a_forged_prevote_brings_no_late_precommit() {
    let (mut consensus, line) = fresh_witness(0);
    consensus.prevote_first(&line, TICK_MS, EPOCH, 0);
    let ballot = lock(&line, FIRST_ROUND, 0).ballot();
    let answers = [(0, 0), (1, 1), (2, 2), (3, 2)].map(|(sender, signer)| {
        let vote = Vote(Phase::Prevote, ballot).sign(line.0.charter().scope, &witness(signer));
        let message = Message::Prevote(ballot, vote);
        consensus.receive(&line, TICK_MS + PERIOD_MS, witness(sender).key(), message).is_ok()
    });
    assert_eq!(answers, [true, true, true, false]);
}

#[test]
fn c2_a_witness_saves_its_lock_and_precommits_only_while_two_deltas_remain() {
    let on_prevotes = |left_ms| {
        let (mut consensus, line) = fresh_witness(0);
        let message = precommit(&line, 1, lock(&line, FIRST_ROUND, 1));
        kinds(
            consensus
                .receive(&line, TICK_MS + PERIOD_MS - left_ms, witness(1).key(), message)
                .unwrap(),
        )
    };
    assert_eq!(on_prevotes(2 * DELTA_MS), ["save", "precommit"]);
    assert_eq!(on_prevotes(2 * DELTA_MS - 1), ["save"]);
    assert!(on_prevotes(0).is_empty());
}

#[test]
fn c2_only_a_quorum_of_genuine_precommits_settles() {
    let (mut consensus, line) = fresh_witness(0);
    let mut hear = |from, signer| {
        let message = precommit(&line, signer, lock(&line, FIRST_ROUND, 1));
        consensus
            .receive(&line, TICK_MS, witness(from).key(), message)
            .map(|it| kinds(it).contains(&"settled"))
    };
    assert_eq!([hear(1, 1), hear(1, 1), hear(2, 2), hear(9, 9)], [Ok(false); 4]);
    assert_eq!([hear(3, 2), hear(3, 3)], [Err(Offence::Forged), Ok(true)]);
}

/// Whether a witness with these locks prevotes after the liar, leading, has proposed these motions.
fn prevotes(locks: &[(Round, u8)], motions: Vec<Motion<u8>>) -> bool {
    let (mut consensus, line) = fresh_witness(0);
    let round = round_led_by(&line, 3, 5);
    let locks = locks.iter().map(|(round, value)| lock(&line, *round, *value)).collect();
    consensus.adopt(locks);
    for motion in motions {
        consensus
            .receive(&line, round + DELTA_MS, witness(3).key(), proposal(&line, round, motion))
            .unwrap();
    }
    assert!(
        !kinds(consensus.wake(&line, round + 2 * DELTA_MS - 1)).contains(&"prevote"),
        "it waits Δ"
    );
    kinds(consensus.wake(&line, round + 2 * DELTA_MS)).contains(&"prevote")
}

#[test]
fn r2_a_witness_votes_in_no_round_that_begins_within_delta_of_its_learning_the_roster() {
    let prevoted = [DELTA_MS, DELTA_MS - 1].map(|before_ms| {
        let (mut consensus, line) = fresh_witness(0);
        let (round, charter) = (round_led_by(&line, 3, 0), (*line.0.charter().shared()).clone());
        let line = Numbers(Rosters::new(charter, round - before_ms), Kind::Epochs);
        let proposal = proposal(&line, round, Motion::Fresh(SLOT, 0));
        consensus.receive(&line, round + DELTA_MS, witness(3).key(), proposal).unwrap();
        kinds(consensus.wake(&line, round + 2 * DELTA_MS)).contains(&"prevote")
    });
    assert_eq!(prevoted, [true, false]);
}

#[test]
fn c4_a_lock_gives_way_only_to_one_as_new() {
    let line = Numbers(rosters(4, 4), Kind::Epochs);
    let [early, late, future] = [0, 1, 9].map(|nth| round_led_by(&line, 3, nth));
    let cited = |round, value| vec![Motion::Cited(SLOT, lock(&line, round, value))];
    let run = Span { first: EPOCH - 2, last: EPOCH };
    assert!(prevotes(&[], vec![Motion::Fresh(run, 0)]));
    assert!(!prevotes(&[(FIRST_ROUND, 1)], vec![Motion::Fresh(run, 0)]));
    assert!(prevotes(&[(early, 1)], cited(late, 0)));
    assert!(!prevotes(&[(late, 0)], cited(early, 1)));
    assert!(prevotes(&[(late, 1)], cited(early, 1)));
    assert!(!prevotes(&[], cited(future, 1)));
}

#[test]
fn c4_a_leader_can_neither_bring_in_a_level_nor_stretch_a_lock_nor_propose_twice() {
    let line = Numbers(rosters(4, 4), Kind::Epochs);
    let genuine = lock(&line, FIRST_ROUND, 1);
    assert!(!prevotes(&[], vec![Motion::Fresh(SLOT, 1)]));
    assert!(!prevotes(&[], vec![Motion::Cited(SLOT, Backed { value: 2, ..genuine.clone() })]));
    assert!(!prevotes(&[], vec![Motion::Cited(Span::one(EPOCH - 1), genuine.clone())]));
    assert!(!prevotes(&[], vec![Motion::Cited(SLOT, genuine), Motion::Fresh(SLOT, 0)]));
}

#[test]
fn c3_one_proposal_serves_a_run_and_cites_the_lock_that_it_was_shown() {
    let (mut consensus, line) = fresh_witness(0);
    let (round, shown) = (round_led_by(&line, 0, 0), lock(&line, FIRST_ROUND, 1));
    consensus.wake(&line, round);
    consensus.receive(&line, round, witness(1).key(), Message::Locks(vec![shown.clone()])).unwrap();
    let [Output::Send(_, Message::Proposal(signed))] = &consensus.wake(&line, round + DELTA_MS)[..]
    else {
        panic!("no proposal")
    };
    let before = Span { first: EPOCH - 2, last: EPOCH - 1 };
    assert_eq!(signed.statement.motions, [Motion::Fresh(before, 0), Motion::Cited(SLOT, shown)]);
}

/// Runs witnesses 0 to 2 and two copies of witness 3, each told its own value in round 0. Messages
/// are lost and delayed, and witnesses restart, until the network heals. Returns what was settled.
fn settled_among_twins(seed: u64) -> Vec<u8> {
    let (rng, line) = (&mut ChaCha20Rng::seed_from_u64(seed), Numbers(rosters(4, 4), Kind::Epochs));
    let mut below = |bound: u64| rng.next_u64() % bound;
    let identities = [0, 1, 2, 3, 3].map(witness);
    let mut disks: [Saved; 5] = Default::default();
    let mut nodes = identities.clone().map(|it| Consensus::<u8>::new(it, &Saved::new(), 0));
    let (heal_ms, loss) = (TICK_MS + PERIOD_MS + 8 * ROUND_MS, 2 + below(4));
    let (mut in_flight, mut settled) =
        (Vec::<(u64, usize, NodeKey, Message<u8>)>::new(), Vec::new());
    for now_ms in (TICK_MS + PERIOD_MS - 4 * DELTA_MS..heal_ms + 6 * ROUND_MS).step_by(50) {
        let is_healed = now_ms >= heal_ms;
        for me in 0..if is_healed { 3 } else { 5 } {
            if !is_healed && below(200) == 0 {
                nodes[me] = Consensus::new(Arc::clone(&identities[me]), &disks[me], now_ms);
            }
            let mut outputs =
                nodes[me].prevote_first(&line, now_ms, EPOCH, 1 + u8::from(below(3) == 0));
            for (.., from, message) in in_flight.extract_if(.., |it| it.0 <= now_ms && it.1 == me) {
                outputs.extend(nodes[me].receive(&line, now_ms, from, message).unwrap());
            }
            for output in outputs.into_iter().chain(nodes[me].wake(&line, now_ms)) {
                match output {
                    Output::Save(Action::Put(label, value)) => _ = disks[me].insert(label, value),
                    Output::Save(_) => {}
                    Output::Settled(it) if it.span.covers(SLOT) => settled.push(it.value),
                    Output::Settled(_) => {}
                    Output::Send(to, message) => {
                        for node in (0..5).filter(|node| to.contains(&identities[*node].key())) {
                            let delay_ms = if is_healed { 0 } else { below(3) * below(DELTA_MS) };
                            if is_healed || below(loss) > 0 {
                                in_flight.push((
                                    now_ms + delay_ms,
                                    node,
                                    identities[me].key(),
                                    message.clone(),
                                ));
                            }
                        }
                    }
                }
            }
        }
    }
    settled.dedup();
    settled
}

#[test]
fn a_slot_is_settled_on_one_value_whatever_a_twin_and_the_network_do() {
    let settled: Vec<_> = (0..60).map(settled_among_twins).collect();
    assert!(settled.iter().all(|values| values.len() == 1), "{settled:?}");
    assert!(
        settled.contains(&vec![0]) && settled.contains(&vec![1]),
        "the runs are too much alike"
    );
}

/// The liar leads every round. It signs anything, keeps every lock, shows those to whom it likes, and
/// tells nobody what is settled. All clocks go far ahead, less far, and then right. Returns what was settled.
fn settled_as_clocks_go_back(seed: u64) -> Vec<u8> {
    let (rng, line) = (&mut ChaCha20Rng::seed_from_u64(seed), Numbers(rosters(4, 4), Kind::Log));
    let mut below = |bound: usize| rng.next_u32() as usize % bound;
    let mut nodes = [0, 1, 2].map(|index| Consensus::new(witness(index), &Saved::new(), 0));
    let (liar, mut locks, mut settled) = (witness(3).key(), Vec::<Lock<u8>>::new(), Vec::new());
    for nth in [0, 40, 41, 20, 1, 2, 3, 4, 5, 6] {
        if below(3) == 0 {
            continue;
        }
        let round = round_led_by(&line, 3, nth);
        let motion = match locks.get(below(locks.len() + 1)) {
            Some(lock) => Motion::Cited(SLOT, lock.clone()),
            None => Motion::Fresh(SLOT, nth as u8),
        };
        let (made, now_ms) = (lock(&line, round, *motion.value()), round + DELTA_MS);
        let prevoters = nodes.iter_mut().filter_map(|node| {
            // A clock that goes back is a restart, and the liar answers the greeting.
            (node.cast, node.polls) = Default::default();
            node.adopt(Vec::from_iter(locks.get(below(3 * locks.len() + 1)).cloned()));
            node.receive(&line, round, liar, proposal(&line, round, motion.clone())).unwrap();
            kinds(node.wake(&line, now_ms)).contains(&"prevote").then_some(())
        });
        if prevoters.count() < 2 {
            continue;
        }
        let shown_to = [0..0, 0..0, 0..0, 0..1, 0..2, 1..3][below(6)].clone();
        let precommitters = nodes[shown_to].iter_mut().filter_map(|node| {
            let outputs = node.receive(&line, now_ms, liar, precommit(&line, 3, made.clone()));
            kinds(outputs.unwrap()).contains(&"precommit").then_some(())
        });
        settled.extend((precommitters.count() >= 2).then_some(made.value));
        locks.push(made);
    }
    settled.dedup();
    settled
}

#[test]
fn c4_a_slot_is_settled_on_one_value_whatever_locks_of_the_future_a_liar_keeps() {
    let settled: Vec<_> = (0..300).map(settled_as_clocks_go_back).collect();
    assert!(settled.iter().all(|values| values.len() <= 1), "{settled:?}");
    assert!([0, 40, 20, 1].iter().all(|it| settled.contains(&vec![*it])), "too much alike");
}

#[test]
fn c5_a_witness_remembers_no_more_votes_as_an_outage_goes_on() {
    let (mut consensus, line) = fresh_witness(0);
    let remembered = [EPOCH..EPOCH + 100, EPOCH + 100..EPOCH + 1000].map(|slots| {
        for slot in slots {
            assert_eq!(
                kinds(consensus.prevote_first(&line, slot * PERIOD_MS, slot, 1)),
                ["prevote"]
            );
            consensus.wake(&line, slot * PERIOD_MS);
        }
        (consensus.cast.len(), consensus.polls.len())
    });
    assert_eq!(remembered[0], remembered[1]);
}

/// Its clock may have gone back over the restart, to before a round that it has voted in.
#[test]
fn c5_a_witness_that_has_run_before_votes_in_no_round_within_a_period_of_its_start() {
    let saved = Saved::from([(crate::machine::Label("term".into()), Vec::new().into())]);
    let prevotes = [PERIOD_MS - 1, PERIOD_MS].map(|up_ms| {
        let line = Numbers(rosters(4, 4), Kind::Epochs);
        let round = round_led_by(&line, 3, 0);
        let from_ms = voting_from_ms(&saved, round - up_ms, PERIOD_MS);
        let mut consensus = Consensus::new(witness(0), &saved, from_ms);
        let fresh = proposal(&line, round, Motion::Fresh(SLOT, 0));
        consensus.receive(&line, round, witness(3).key(), fresh).unwrap();
        kinds(consensus.wake(&line, round + DELTA_MS)).contains(&"prevote")
    });
    assert_eq!(prevotes, [false, true]);
}

#[test]
fn c2_a_refused_prevote_drops_no_save() {
    let (mut consensus, line) =
        (fresh_witness(0).0, Numbers(rosters(4, 4), Kind::EpochsWithOneAway));
    let scope = line.0.charter().scope;
    consensus.prevote_first(&line, TICK_MS, EPOCH, 0);
    let mut lock = lock(&line, FIRST_ROUND, 0);
    let vote = Vote(Phase::Prevote, lock.ballot());
    lock.votes = signatures(&vote, scope, witness, 0..4);
    lock.votes.0.remove(&line.0.charter().witness_seat(&witness(2).key()).unwrap());
    let prevote = |signer| Message::Prevote(vote.1, vote.sign(scope, &witness(signer)));
    let steps = [
        (0, 0, prevote(0)),
        (0, 1, prevote(1)),
        (0, 3, precommit(&line, 1, lock)),
        (0, 3, prevote(1)),
        (PERIOD_MS - 1, 2, prevote(2)),
    ];
    let outputs = steps.into_iter().flat_map(|(ms, from, message)| {
        consensus.receive(&line, TICK_MS + ms, witness(from).key(), message).unwrap_or_default()
    });
    assert_eq!(kinds(outputs.collect()).first(), Some(&"save"));
}
