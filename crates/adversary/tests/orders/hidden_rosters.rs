//! A lying witness alone learns that a step is settled, and shows the roster when it likes (O4, O10).

use basin_adversary::sim::Plan;
use basin_protocol::consensus::{Phase, Settled, Vote};
use basin_protocol::roster::Amendment;
use basin_protocol::statement::{Signatures, Statement};

use super::*;

const LEAVER: NodeId = 5;
const LIAR: NodeId = 8;

/// Collects the honest witnesses' precommits for the next step, which reach nobody else, and adds its own.
fn seal_alone(world: &mut World) -> Amendment {
    let generation = world.generation();
    let precommits = world.tap(move |letter, message| match message {
        Message::ToWitness(ToWitness::Records(it)) if letter.to == LIAR => match *it {
            consensus::Message::Precommit(lock, signature) => {
                (lock.value.entry.generation > generation).then_some((letter.from, lock, signature))
            }
            _ => None,
        },
        _ => None,
    });
    lose_the_precommits_of_enactments(world);
    assert!(world.run_until(MINUTE_MS, |_| !precommits.borrow().is_empty()));
    world.run_for_ms(100);
    let (precommits, roster) = (precommits.take(), world.roster());
    let lock = precommits[0].1.clone();
    let own = Vote(Phase::Precommit, lock.ballot()).sign(roster.scope, &world.node(LIAR).identity);
    let votes = precommits.iter().map(|it| (it.0, it.2)).chain([(LIAR, own)]);
    let seat = |id| roster.witness_seat(&world.node(id).member.key).unwrap();
    let votes = Signatures(votes.map(|(id, signature)| (seat(id), signature)).collect());
    assert_eq!(roster.generation, generation, "somebody else knows the roster");
    Settled { votes, ..lock }.amendment().unwrap()
}

/// The liar never shows the record, and falls silent. The others must settle the same one without it.
#[test]
fn o10_a_roster_that_is_shown_without_its_record_stops_neither_the_log_nor_the_readings() {
    let cases = (0..3).flat_map(|step| [(step, 0), (step, 6)]);
    for ((hidden, confidant), late) in cases.flat_map(|it| [(it, 0), (it, 1), (it, 4)]) {
        let mut world = World::signing(Plan::of(5, 4));
        let leaver = Change::RemoveWitness(world.node(LEAVER).member.key);
        let changes = [add_witness(&mut world), leaver, swap(&mut world, 4)];
        let mut steps = Step::sequence(world.roster(), changes);
        steps[2].conditions.after.insert(1);
        let (first, case) = (world.epoch(), format!("step {hidden}, to {confidant} after {late}"));
        send(&mut world, steps);
        assert!(world.run_until(MINUTE_MS, |it| it.generation() == hidden));
        world.run_for_ms(200);
        let amendment = seal_alone(&mut world);
        world.run_for_ms(late * world.plan.period_ms);
        world.inject(LIAR, confidant, Message::Rosters(vec![amendment]).encode());
        world.crash(LIAR);
        world.run_epochs(1);
        assert_eq!(world.generation(), hidden + 1, "{case}");
        assert!(world.history.records.values().all(|it| it.entry.generation <= hidden));

        world.heal_network();
        see_through(&mut world, MINUTE_MS);
        assert!(world.run_until(MINUTE_MS, has_one_sharing_of_the_newest_roster), "{case}");
        assert_eq!(world.latencies(first..world.epoch()).missed, 0, "{case}");
        assert_eq!((world.heal_and_judge(), world.history.fork), (vec![], None), "{case}");
    }
}
