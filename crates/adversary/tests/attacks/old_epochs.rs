//! Three lying witnesses try to disarm the honest one by the rules for epochs that are over (A7).

use basin_adversary::sim::{NodeId, Role};
use basin_protocol::consensus::{self, Phase, Settled, Span, Vote};
use basin_protocol::log::{self, Post, Record};
use basin_protocol::statement::{Signatures, Statement};
use basin_protocol::verdict::Verdict;
use basin_protocol::wire::{Message, ToWitness};

use crate::script::*;
use crate::stage::*;

const LIAR: NodeId = WITNESSES[0];
const HONEST_WITNESS: NodeId = WITNESSES[3];

fn signers(stage: &mut Stage, to: &[NodeId], grounds: Grounds) -> usize {
    let permit = stage.permit(grounds);
    let asked = Vec::from_iter(to.iter().map(|&id| (id, &permit)));
    let signed = stage.world.call_to_sign(LIAR, &asked);
    stage.world.run_for_ms(4 * DELTA_MS);
    signed().len()
}

fn settle(stage: &mut Stage, value: Record) {
    let world = &mut stage.world;
    let (span, round) =
        (Span::one(value.entry.slot), consensus::round_at(world.roster(), world.now_ms()));
    let mut head = Settled { span, round, generation: 0, value, votes: Signatures::default() };
    let precommit = Vote(Phase::Precommit, head.ballot());
    head.votes =
        signatures(world, (world.roster(), Role::Witness), stage.lying_witnesses, &precommit);
    let post = Message::Log(log::Message::Post(Box::new(Post::Head(head.into()))));
    show(world, LIAR, &everybody_honest(world), &post);
    world.run_for_ms(2 * DELTA_MS);
}

/// The page makes every node drop the first proposal, and the next record lacks that page.
#[test]
fn a7_a_page_that_the_liars_take_back_gets_no_second_level_signed() {
    let mut stage = Stage::new(far_flung(), 3);
    stage.next_epoch();
    let [high, low] = [HIGH_MM, LOW_MM].map(|lie_mm| stage.grounds(&HONEST[..4], lie_mm));
    assert_eq!(signers(&mut stage, SIDES[0], high), 1);
    let mut unpaged = stage.world.history.records.values().next_back().unwrap().clone();
    let mut paged = unpaged.clone();
    paged.entry.slot += 1;
    paged.state.page = Some((paged.entry.id(), stage.epoch));
    unpaged.entry.slot += 2;
    settle(&mut stage, paged);
    settle(&mut stage, unpaged);
    assert_eq!(signers(&mut stage, SIDES[1], low), 0);
}

/// Precommits of data format 6 and a lock of today's must not be put together as a permit.
#[test]
fn s4_old_precommits_make_no_permit_of_a_proposal() {
    let mut stage = Stage::new(far_flung(), 3);
    stage.next_epoch();
    let permit = stage.permit(stage.grounds(&HONEST, HIGH_MM));
    let (world, proposal) = (&mut stage.world, &permit.value.grounded().unwrap().proposal);
    let lock = Settled { votes: proposal.prevotes.clone(), ..permit.clone() };
    let own = Vote(Phase::Precommit, lock.ballot());
    let own = own.sign(world.roster().scope, &world.node(LIAR).identity);
    let precommit = ToWitness::Epochs(consensus::Message::Precommit(lock, own));
    show(world, LIAR, &[HONEST_WITNESS], &Message::ToWitness(precommit));
    let value = Verdict::Decided { level_mm: proposal.level_mm, decides: None };
    let mut bare = Settled { value, ..permit.clone() };
    let vote = Vote(Phase::Precommit, bare.ballot());
    bare.votes = signatures(world, (world.roster(), Role::Witness), stage.lying_witnesses, &vote);
    show(world, LIAR, &[HONEST_WITNESS], &news_of(bare));
    world.run_epochs(3);
    assert_eq!(blamed(world, HONEST_WITNESS), 0);
}
