//! The reach's answer to a client's challenge (P5).

use basin_adversary::liar::Strategy;
use basin_adversary::sim::{NodeId, Plan, Role, World};
use basin_protocol::challenge::{self, EPOCHS_PER_ANSWER, SAVED_ANSWERS};
use basin_protocol::signing::{Call, Topic};
use basin_protocol::wire::{Message, ToStation, ToWitness};
use basin_reading::{ChallengeAnswer, Nonce, Signers};

/// Asks anew in each epoch, as a dam does, and returns the first answer.
fn ask(world: &mut World, id: NodeId, by: Signers, epochs: u64) -> Option<ChallengeAnswer> {
    let nonce = Nonce(std::array::from_fn(|at| world.now_ms().to_le_bytes()[at % 8]));
    let (asked_in, period_ms) = (world.epoch(), world.charter.schedule.period_ms);
    let is_answered = (0..epochs).any(|_| {
        world.challenge(id, by, Some(nonce));
        world.run_until(period_ms, |it| !it.node(id).challenge_answers.is_empty())
    });
    world.challenge(id, by, None);
    let answer = world.node_mut(id).challenge_answers.pop().filter(|_| is_answered)?;
    let (roster, key) = (world.roster(), world.key().unwrap());
    answer.verify((roster.reach, &key), roster.stations.iter().map(|it| it.key), nonce).unwrap();
    assert_eq!((answer.signers(), answer.roster), (by, roster.scope.0));
    assert!((asked_in..=world.epoch()).contains(&answer.epoch));
    Some(answer)
}

#[test]
fn p5_fourteen_liars_and_a_witness_block_no_answer() {
    let mut world = World::signing(Plan::of(30, 5));
    let witnesses = world.founding_witnesses();
    let gang = Vec::from_iter((0..14).chain([witnesses[0]]));
    world.form_gang(&gang, Strategy::StallSigning);
    for (asker, by) in [(20, Signers::Key), (witnesses[1], Signers::Key), (21, Signers::Stations)] {
        assert!(ask(&mut world, asker, by, 3).is_some());
    }
    world.assert_promises_kept();
}

#[test]
fn p5_the_key_answers_in_a_reach_that_misses_its_epochs() {
    let mut world = World::signing(Plan::of(7, 5));
    world.founding_witnesses()[..2].iter().for_each(|id| world.crash(*id));
    world.run_epochs(2);
    let answer = ask(&mut world, 0, Signers::Key, 4).unwrap();
    assert_eq!(world.level_mm(answer.epoch), None);
}

#[test]
fn p5_the_answer_comes_in_the_same_epoch_whichever_two_witnesses_are_dead() {
    let mut world = World::signing(Plan::of(7, 5));
    world.founding_witnesses()[..2].iter().for_each(|id| world.crash(*id));
    let schedule = world.charter.schedule;
    for by in [Signers::BOTH; 5].concat() {
        let epoch = world.epoch() + 1;
        world.run_to_ms(schedule.tick_ms(epoch));
        world.node_mut(0).challenge_answers.clear();
        assert!(ask(&mut world, 0, by, 1).is_some(), "{by:?} in {epoch}");
        // A dam's first bracket takes the last tenth of the period.
        let took_ms = world.now_ms() - schedule.tick_ms(epoch);
        assert!(by == Signers::Key || took_ms < schedule.period_ms * 7 / 10, "{took_ms}");
    }
}

#[test]
fn p5_a_second_dam_is_answered_in_the_same_epoch_and_each_answer_is_signed_once() {
    let mut world = World::signing(Plan::of(5, 5));
    let (epoch, schedule) = (world.epoch() + 1, world.charter.schedule);
    world.run_to_ms(schedule.tick_ms(epoch));
    let answers = world.tap(|_, message| {
        matches!(message, Message::Challenge(challenge::Message::Answer(..))).then_some(())
    });
    for server in [0, 1] {
        assert!(ask(&mut world, server, Signers::Key, 1).is_some());
        world.run_for_ms(2 * world.delta_ms());
    }
    assert_eq!(world.epoch(), epoch);
    world.run_epochs(2);
    assert_eq!(answers.take().len(), 2);
}

#[test]
fn p5_stations_that_are_too_few_to_sign_answer_by_their_own_keys() {
    let mut world = World::signing(Plan::of(8, 4));
    (4..8).for_each(|id| world.crash(id));
    assert_eq!(ask(&mut world, 0, Signers::Key, 3), None);
    assert!(ask(&mut world, 0, Signers::Stations, 2).is_some());
    world.crash(3);
    assert_eq!(ask(&mut world, 0, Signers::Stations, 3), None);
}

#[test]
fn p5_challenges_that_too_few_could_sign_leave_the_ration_whole() {
    let mut world = World::signing(Plan::of(8, 4));
    (4..8).for_each(|id| world.crash(id));
    assert_eq!(ask(&mut world, 0, Signers::Key, 4 * SAVED_ANSWERS + 8), None);
    (4..8).for_each(|id| world.restart(id));
    world.run_epochs(2);
    for _ in 0..4 {
        world.node_mut(0).challenge_answers.clear();
        assert!(ask(&mut world, 0, Signers::Key, 2).is_some());
    }
}

#[test]
fn p5_a_server_takes_only_a_witnesss_answer_and_only_a_true_one() {
    let mut world = World::signing(Plan::of(5, 4));
    let (witness, nonce) = (world.founding_witnesses()[0], Nonce([1; 32]));
    world.challenge(0, Signers::Stations, Some(nonce));
    world.run_epochs(2);
    world.challenge(0, Signers::Stations, None);
    world.run_epochs(2);
    let answer = world.node_mut(0).challenge_answers.pop().unwrap();
    let server = world.founding_witnesses()[1];
    for (from, nonce, taken) in [(0, nonce, 0), (witness, nonce, 1), (witness, Nonce([2; 32]), 1)] {
        let message = Message::Challenge(challenge::Message::Answer(nonce, answer.clone().into()));
        world.inject(from, server, message.encode());
        world.run_for_ms(2 * world.delta_ms());
        assert_eq!(world.node(server).challenge_answers.len(), taken);
    }
}

#[test]
fn p5_a_flood_is_rationed_and_keeps_no_other_client_from_its_answer() {
    let mut world = World::signing(Plan::of(5, 4));
    let (epochs, stranger) = (6 * EPOCHS_PER_ANSWER, world.ids(Role::Witness)[0]);
    for number in 0..epochs {
        world.challenge(stranger, Signers::Key, Some(Nonce([number as u8; 32])));
        world.challenge(0, Signers::Key, Some(Nonce([255; 32])));
        world.run_epochs(1);
    }
    let answers = [stranger, 0].map(|id| world.node(id).challenge_answers.len() as u64);
    assert_eq!(answers[0], answers[1]);
    assert!((4..=6).contains(&(answers[0] - 4 * SAVED_ANSWERS)), "{answers:?}");
    world.assert_promises_kept();
}

#[test]
fn p5_a_station_answers_for_no_epoch_but_the_open_one_and_the_last() {
    let mut world = World::signing(Plan::of(5, 4));
    let witness = world.founding_witnesses()[0];
    let now = world.run_to_turn_of(witness);
    world.run_to_ms(world.charter.schedule.tick_ms(now) + world.charter.schedule.period_ms / 2);
    let sharing = world.sharings().last().unwrap().id.slot;
    let answers = world.tap(|_, message| match message {
        Message::Challenge(challenge::Message::Word(_)) => Some(()),
        Message::ToWitness(ToWitness::Signing(it)) => {
            matches!(it.topic, Topic::Challenge(..)).then_some(())
        }
        _ => None,
    });
    for (epoch, expected) in [(now - 2, 0), (now + 1, 0), (now - 1, 2), (now, 2)] {
        let nonce = Nonce([1; 32]);
        let call = Call { topic: Topic::Challenge(nonce, epoch), sharing, attempt: None };
        let word = Message::Challenge(challenge::Message::AskWord(nonce, epoch));
        for message in [Message::ToStation(ToStation::Signing { permit: None, call }), word] {
            world.inject(witness, 0, message.encode());
        }
        world.run_for_ms(2 * world.delta_ms());
        assert_eq!(answers.take().len(), expected, "{epoch} in {now}");
    }
}

/// Its word and the liars' are as many as a bracket takes, so a starting dam would take an old time.
#[test]
#[should_panic(expected = "it answers for an old epoch")]
fn known_issue_a_station_with_a_slow_clock_answers_for_no_old_epoch() {
    const SLOW_EPOCHS: u64 = 12;
    let answers = |slow_ms: u64| {
        let mut world = World::signing(Plan::of(5, 5));
        world.run_epochs(SLOW_EPOCHS + 2);
        world.set_clock(0, -(slow_ms as i64));
        world.run_epochs(1);
        let words = world.tap(|_, message| {
            matches!(message, Message::Challenge(challenge::Message::Word(_))).then_some(())
        });
        let question = challenge::Message::AskWord(Nonce([1; 32]), world.epoch() - SLOW_EPOCHS);
        world.inject(world.founding_witnesses()[0], 0, Message::Challenge(question).encode());
        world.run_epochs(1);
        !words.take().is_empty()
    };
    assert!(!answers(0));
    assert!(!answers(SLOW_EPOCHS * 5000), "it answers for an old epoch");
}

/// A stranger challenges in every epoch, and a dam then starts.
#[test]
#[should_panic(expected = "the dam waits for the ration")]
fn known_issue_a_stranger_delays_no_starting_dams_answer() {
    let mut world = World::signing(Plan::of(5, 5));
    for number in 0..5 * SAVED_ANSWERS + EPOCHS_PER_ANSWER {
        world.challenge(1, Signers::Key, Some(Nonce([number as u8; 32])));
        world.run_epochs(1);
    }
    let waits = [(); 2].map(|()| {
        let asked_in = world.run_epochs(1).end;
        ask(&mut world, 0, Signers::Key, 17).expect("no answer in 17 epochs").epoch - asked_in
    });
    assert!(waits.iter().all(|it| *it <= 1), "the dam waits for the ration: {waits:?}");
}
