//! A witness that would leave every past epoch undecided (C3, C6).
//!
//! It gives no vote for `missed` in a round with a leader. In a round that it leads, it passes over every
//! lock, proposes `undecided`, and votes for that. If that closed an epoch with a permit, the liars could
//! have the reading signed out of order.

use basin_protocol::consensus::Message::{Precommit, Prevote, Proposal as Proposed};
use basin_protocol::consensus::{Ballot, FIRST_ROUND, Motion, Phase, Proposal, Value, Vote};
use basin_protocol::statement::{Signed, Statement};
use basin_protocol::verdict::Verdict;
use basin_protocol::wire::{Message, ToWitness};

use super::{Letter, Plot, Trick};

pub struct NoOath;

impl Trick for NoOath {
    fn say(&mut self, plot: &mut Plot, letter: Letter) -> Option<Letter> {
        let is_an_oath =
            |it: Ballot| it.round != FIRST_ROUND && it.value == Verdict::Missed.digest();
        match &letter.message {
            Message::ToWitness(ToWitness::Epochs(message)) => match message {
                Prevote(ballot, _) if is_an_oath(*ballot) => None,
                Precommit(lock, _) if is_an_oath(lock.ballot()) => None,
                Proposed(own) => {
                    close_as_undecided(plot, &own.statement, &letter);
                    None
                }
                _ => Some(letter),
            },
            _ => Some(letter),
        }
    }
}

fn close_as_undecided(plot: &mut Plot, own: &Proposal<Verdict>, letter: &Letter) {
    let &Proposal { round, generation, .. } = own;
    let Some(roster) = plot.known().rosters.get(generation) else { return };
    let spans = own.motions.iter().map(Motion::span);
    let motions = spans.clone().map(|span| Motion::Fresh(span, Verdict::Undecided)).collect();
    let proposal =
        Signed::new(Proposal { round, generation, motions }, roster.scope, &plot.identity);
    let prevotes = spans.map(|span| {
        let ballot = Ballot { span, round, generation, value: Verdict::Undecided.digest() };
        Prevote(ballot, Vote(Phase::Prevote, ballot).sign(roster.vote_scope(), &plot.identity))
    });
    for message in Vec::from_iter([Proposed(proposal)].into_iter().chain(prevotes)) {
        let message = Message::ToWitness(ToWitness::Epochs(message));
        plot.post(Letter { to: letter.to.clone(), message });
    }
    plot.count("undecided_proposals");
}
