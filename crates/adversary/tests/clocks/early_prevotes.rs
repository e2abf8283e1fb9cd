//! What a witness voted while its clock was ahead must not count against it when that time comes (T2).

use std::cell::Cell;
use std::rc::Rc;

use basin_adversary::sim::{Lie, NodeId, Plan, Role, World};
use basin_protocol::Node;
use basin_protocol::consensus::{
    self, Ballot, FIRST_ROUND, Lock, Motion, Phase, Proposal, Span, Value, Vote, round_ms,
};
use basin_protocol::statement::{Signatures, Signed, Statement};
use basin_protocol::verdict::Verdict;
use basin_protocol::wire::{Message, ToWitness};
use basin_reading::Outcome;

use crate::early_reports::Gaining;

/// One witness's clock is ten minutes ahead for three epochs, and the lying witness keeps its prevotes.
/// Ten minutes later another witness reaches only the liar for one epoch. The liar signs that epoch,
/// shows the reading to a client alone, and then cites a lock on `missed`. No disk is lost.
#[test]
fn t2_a_prevote_that_a_fast_clock_cast_long_ago_denies_no_reading() {
    const AHEAD_EPOCHS: u64 = 120;
    let mut world = World::signing(Plan::of(5, 4));
    let [liar, hasty, sound, cut_off] = world.founding_witnesses()[..] else { unreachable!() };
    world.enlist(&[liar], Lie::Twins);
    // The liar picks an epoch whose first round with a leader is its own, and comes at once.
    let (epoch, round) = loop {
        let epoch = world.run_epochs(1).end + AHEAD_EPOCHS + 1;
        let end_ms = world.charter.schedule.deadline_ms(epoch) + 3 * world.plan.delta_ms;
        let round = end_ms.next_multiple_of(round_ms(world.roster()));
        let is_its_own = consensus::leader(world.roster(), round) == world.node(liar).member.key;
        if is_its_own && round < end_ms + 200 {
            break (epoch, round);
        }
    };
    let (span, value) = (Span::one(epoch), Verdict::Missed);
    let ballot = Ballot { span, round: FIRST_ROUND, generation: 0, value: value.digest() };
    let kept = world.tap(move |letter, message| match message {
        Message::ToWitness(ToWitness::Epochs(consensus::Message::Prevote(it, signature))) => {
            (it == ballot && letter.to == liar).then_some((letter.from, signature))
        }
        _ => None,
    });
    world.set_clock(hasty, (AHEAD_EPOCHS * world.plan.period_ms) as i64);
    world.run_epochs(3);
    world.set_clock(hasty, 0);
    world.run_to_ms(world.charter.schedule.tick_ms(epoch));

    let deadline_ms = world.charter.schedule.deadline_ms(epoch);
    world.lose(move |letter, message| {
        let gives_it_away = match message {
            Message::ToWitness(ToWitness::Epochs(consensus::Message::Precommit(..))) => true,
            message => matches!(message, Message::History(_)),
        };
        let is_cut = letter.to == cut_off || (letter.from == cut_off && letter.to != liar);
        (letter.from == liar && gives_it_away) || (is_cut && letter.sent_ms < deadline_ms)
    });
    world.run_to_ms(deadline_ms + 20);
    assert!(world.node(liar).outcome(epoch).is_some_and(|it| it != Outcome::Missed));

    let own = Vote(Phase::Prevote, ballot).sign(world.roster().scope, &world.node(liar).identity);
    let seat = |id: NodeId| world.roster().witness_seat(&world.node(id).member.key).unwrap();
    let votes = kept.take().into_iter().chain([(liar, own)]);
    let votes = Signatures(votes.map(|(id, signature)| (seat(id), signature)).collect());
    let lock = Lock { span, round: FIRST_ROUND, generation: 0, value, votes };
    let proposal = Proposal { round, generation: 0, motions: vec![Motion::Cited(span, lock)] };
    let proposal = Signed::new(proposal, world.roster().scope, &world.node(liar).identity);
    let shown = Message::ToWitness(ToWitness::Epochs(consensus::Message::Proposal(proposal)));
    world.run_to_ms(round + 10);
    [hasty, sound, cut_off].into_iter().for_each(|to| world.inject(liar, to, shown.encode()));
    world.run_epochs(3);
    let denies = |id: &NodeId| world.node(*id).outcome(epoch) == Some(Outcome::Missed);
    let deniers = Vec::from_iter((0..world.nodes().len()).filter(denies).map(|id| world.node(id)));
    assert!(deniers.is_empty(), "{deniers:?} call the signed epoch missed");
}

/// What it remembers of the stations' clocks drifts with it.
#[test]
fn t2_a_witness_that_drifts_while_the_stations_are_dark_casts_no_early_vote() {
    let mut world = World::new(Plan::of(5, 4));
    let (hasty, gained_ms) = (world.ids(Role::Witness)[0], Rc::new(Cell::new(0)));
    let gain = Rc::clone(&gained_ms);
    world.corrupt(hasty, Rc::new(move |it| Box::new(Gaining(Node::new(it), Rc::clone(&gain)))));
    world.node_mut(hasty).honest = true;
    assert!(world.run_until_signing());
    world.ids(Role::Station).into_iter().for_each(|id| world.crash(id));
    let schedule = world.charter.schedule;
    let leads_ms = world.tap(move |letter, message| match message {
        Message::ToWitness(ToWitness::Epochs(consensus::Message::Prevote(ballot, _))) => {
            let begins_ms = schedule.tick_ms(ballot.span.last);
            (letter.from == hasty).then(|| begins_ms.saturating_sub(letter.sent_ms))
        }
        _ => None,
    });
    while gained_ms.get() < 60_000 {
        gained_ms.set(gained_ms.get() + 40);
        world.set_clock(hasty, gained_ms.get() as i64);
        world.run_for_ms(500);
    }
    let lead_ms = leads_ms.take().into_iter().max().expect("it votes while its clock is right");
    assert!(lead_ms < schedule.period_ms, "it votes on an epoch {lead_ms} ms before its tick");
}
