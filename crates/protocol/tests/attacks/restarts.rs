//! Attacks on a witness that restarts. Stations 0 and 1 lie, and so does witness 5.

use std::collections::{BTreeMap, BTreeSet};

use basin_protocol::agreement::level_digest;
use basin_protocol::consensus::{self, Ballot, Motion, Phase, Span, Value, Vote};
use basin_protocol::log::{Deed, Entry, Plan, Post, Record};
use basin_protocol::statement::Statement;
use basin_protocol::verdict::Verdict;
use basin_protocol::wire::{Message, ToWitness, Welcome};

use crate::epoch_moves::{EPOCH, on_epochs, tick_ms};
use crate::log_moves::on_records;
use crate::world::{DELTA_MS, LINK_MS, PERIOD_MS, World};

const LYING_WITNESS: usize = 5;
const RESTARTED: usize = 7;

/// The liars give these witnesses their prevote for round 0: for the level that this lie leads to, or
/// else for `missed`.
fn back(world: &mut World, witnesses: [usize; 2], lie_mm: Option<i32>) {
    let level_mm = lie_mm.map(|lie_mm| world.persuade(&witnesses, EPOCH, lie_mm));
    let value = level_mm.map_or(Verdict::Missed.digest(), level_digest);
    let ballot = Ballot { span: Span::one(EPOCH), round: 0, generation: 0, value };
    let prevote =
        Vote(Phase::Prevote, ballot).sign(world.scope(), &world.identities[LYING_WITNESS]);
    world.say(LYING_WITNESS, witnesses, &on_epochs(consensus::Message::Prevote(ballot, prevote)));
    world.run_for(DELTA_MS + 2 * LINK_MS);
}

/// How many verdicts the liar's own precommit would settle in round 0.
fn settled_verdicts(world: &World) -> usize {
    let mut voters: BTreeMap<Ballot, BTreeSet<usize>> = BTreeMap::new();
    for sent in &world.sent {
        if let Message::ToWitness(ToWitness::Epochs(consensus::Message::Precommit(lock, _))) =
            &sent.message
            && (lock.span, lock.round) == (Span::one(EPOCH), 0)
        {
            voters.entry(lock.ballot()).or_default().insert(sent.from);
        }
    }
    voters.values().filter(|honest| honest.len() >= 2).count()
}

/// A witness votes for one level, and restarts with
/// its clock set back to before the tick, with its disk or without. The liars wait until it has been up
/// for a period. Then they lead it to another level, or let it prevote `missed`. The other holder of the
/// lock does not answer its greeting, for that lock would stop the attack by itself.
#[test]
fn c5_a_clock_that_goes_back_over_a_restart_gives_no_second_verdict() {
    let seconds = [(Some(1100), PERIOD_MS + 500), (None, PERIOD_MS + 1000)];
    for ((second, voted_ms), is_emptied) in seconds.iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut world = World::new(5, 4, Some(500)).turn_before(EPOCH, Some(LYING_WITNESS));
        world.hosts[8].clock_ahead_ms = -1000;
        let network_without = |left_out| {
            move |from, to, message: &Message| match message {
                Message::ToWitness(ToWitness::Choosing { .. }) | Message::Welcome(_)
                    if from == left_out || to == left_out =>
                {
                    None
                }
                Message::ToWitness(ToWitness::Report { .. }) => match (from, to) {
                    (2, 6 | RESTARTED) => Some(LINK_MS),
                    (3, RESTARTED | 8) => Some(1000),
                    _ => None,
                },
                Message::ToWitness(ToWitness::Epochs(consensus::Message::Precommit(..))) => None,
                _ => Some(LINK_MS),
            }
        };
        world.network = Box::new(network_without(8));
        world.run_to(tick_ms(EPOCH) + 30);
        back(&mut world, [6, RESTARTED], Some(900));
        assert_eq!(settled_verdicts(&world), 1);

        world.hosts[RESTARTED].clock_ahead_ms = -1000;
        if is_emptied {
            world.hosts[RESTARTED].disk.clear();
        }
        world.start(RESTARTED);
        world.network = Box::new(network_without(6));
        welcome(&mut world, RESTARTED);
        world.run_to(tick_ms(EPOCH) + voted_ms);
        back(&mut world, [RESTARTED, 8], *second);
        assert_eq!(settled_verdicts(&world), 1, "{second:?} is settled as well");
    }
}

/// Nobody lies, so all answer its greeting at once and no other wait holds it. Its disk is empty, the
/// reports come when it has been up for a period, and nobody else settles the epoch meanwhile.
#[test]
fn c5_a_witness_prevotes_in_round_0_only_if_it_had_been_up_for_a_period_at_the_tick() {
    let prevotes = |up_at_the_tick_ms: u64| {
        let mut world = World::new(5, 4, Some(500));
        world.run_to(tick_ms(EPOCH) - up_at_the_tick_ms);
        world.hosts[RESTARTED].disk.clear();
        world.start(RESTARTED);
        world.run_to(tick_ms(EPOCH) - 1);
        world.network = Box::new(|_, to, message| match message {
            Message::ToWitness(ToWitness::Report { .. }) => (to == RESTARTED).then_some(3000),
            _ => Some(LINK_MS),
        });
        world.run_to(tick_ms(EPOCH) + 4000);
        world.sent.iter().filter(|sent| sent.from == RESTARTED).any(|sent| {
            matches!(
                &sent.message,
                Message::ToWitness(ToWitness::Epochs(consensus::Message::Prevote(ballot, _)))
                    if (ballot.span, ballot.round) == (Span::one(EPOCH), 0)
            )
        })
    };
    assert_eq!([PERIOD_MS - 100, PERIOD_MS + 100].map(prevotes), [false, true]);
}

/// The lying witness proposes this plan for the log's first slot. Returns who prevotes it.
fn prevoters(world: &mut World, round: u64, to: [usize; 2], plan: Plan) -> Vec<usize> {
    let entry = Entry { slot: 0, generation: 0, time_ms: round, deed: Deed::Plan(plan) };
    let state = world.log(to[0]).state().clone();
    let state = state.after(&entry, world.rosters.charter(), &world.rosters);
    let motions = vec![Motion::Fresh(Span::one(0), Record { entry, state })];
    let proposal =
        world.signed(LYING_WITNESS, consensus::Proposal { round, generation: 0, motions });
    world.sent.clear();
    world.say(LYING_WITNESS, to, &on_records(consensus::Message::Proposal(proposal)));
    world.run_for(DELTA_MS + LINK_MS);
    let prevotes = world.sent.iter().filter(|sent| match &sent.message {
        Message::ToWitness(ToWitness::Records(it)) => {
            matches!(**it, consensus::Message::Prevote(..))
        }
        _ => false,
    });
    prevotes.map(|sent| sent.from).collect()
}

/// The liars answer this witness's greeting, so that it has nobody left to wait for.
fn welcome(world: &mut World, witness: usize) {
    world.run_for(1);
    let nonce = world.sent.iter().rev().find_map(|sent| match sent.message {
        Message::Hello(hello) if sent.from == witness => Some(hello.nonce),
        _ => None,
    });
    let blank = Message::Welcome(Box::new(Welcome { nonce: nonce.unwrap(), ..Welcome::default() }));
    for liar in world.lying_stations().chain([LYING_WITNESS]) {
        world.say(liar, [witness], &blank);
    }
}

/// A witness prevotes a record, and restarts with its clock set back to before that round. The leader
/// then proposes another. With its own votes each would have a quorum, and so lock some witness.
#[test]
fn c5_a_clock_that_goes_back_over_a_restart_gives_no_second_lock_in_a_round() {
    let mut world = World::unfounded(5, 4);
    world.corrupt([LYING_WITNESS]);
    world.hosts[8].clock_ahead_ms = -1000;
    world.network = Box::new(|_, _, message| {
        (!matches!(message, Message::ToWitness(ToWitness::Records(_)))).then_some(LINK_MS)
    });
    world.run_to_turn_of(LYING_WITNESS);
    world.post_keys();
    let (round, first) = (world.round(), world.first_plan(RESTARTED));
    let Post::Key(other_key) = world.draw_key(0, round / PERIOD_MS).1 else { unreachable!() };
    let mut second = first.clone();
    second.keys.insert(0, other_key);
    assert_eq!(prevoters(&mut world, round, [6, RESTARTED], first), [6, RESTARTED]);

    world.hosts[RESTARTED].clock_ahead_ms = -1000;
    world.start(RESTARTED);
    welcome(&mut world, RESTARTED);
    world.run_to(round + 1000);
    assert_eq!(prevoters(&mut world, round, [RESTARTED, 8], second), [8]);
}
