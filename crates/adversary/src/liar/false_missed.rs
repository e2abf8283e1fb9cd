//! A witness that tries to have an epoch settled as missed though it may hold the permit (C4).
//!
//! In a round that it leads, it answers the locks that it is shown by proposing `missed` for them to
//! every honest witness, and votes for that. Only the honest witnesses' own locks stand in its way.

use basin_protocol::consensus::{
    self, Ballot, Lock, Motion, Phase, Proposal, Value, Vote, round_at,
};
use basin_protocol::statement::Statement;
use basin_protocol::verdict::Verdict;
use basin_protocol::wire::{Message, ToWitness};
use basin_reading::NodeKey;

use super::{Letter, Plot, Trick};

#[derive(Default)]
pub struct FalseMissed {
    /// The last that it has proposed.
    ballot: Option<Ballot>,
}

impl Trick for FalseMissed {
    fn hear(&mut self, plot: &mut Plot, _: NodeKey, message: &Message) -> bool {
        match message {
            Message::ToWitness(ToWitness::Epochs(consensus::Message::Locks(locks))) => {
                self.propose(plot, locks);
            }
            Message::ToWitness(ToWitness::Epochs(consensus::Message::Precommit(lock, _)))
                if self.ballot == Some(lock.ballot()) =>
            {
                let vote = Vote(Phase::Precommit, lock.ballot())
                    .sign(plot.roster().vote_scope(), &plot.identity);
                tell(plot, consensus::Message::Precommit(lock.clone(), vote));
            }
            _ => {}
        }
        true
    }
}

impl FalseMissed {
    fn propose(&mut self, plot: &mut Plot, locks: &[Lock<Verdict>]) -> Option<()> {
        let roster = plot.roster();
        let (round, generation) = (round_at(&roster, plot.now_ms), roster.generation);
        let span = locks.iter().find(|lock| lock.value.level_mm().is_some())?.span;
        let has_proposed = self.ballot.is_some_and(|it| it.round == round);
        if has_proposed || consensus::leader(&roster, round) != plot.me() {
            return None;
        }
        let motions = vec![Motion::Fresh(span, Verdict::Missed)];
        let proposal = plot.sign(Proposal { round, generation, motions });
        tell(plot, consensus::Message::Proposal(proposal));
        let ballot = Ballot { span, round, generation, value: Verdict::Missed.digest() };
        let prevote = Vote(Phase::Prevote, ballot).sign(roster.vote_scope(), &plot.identity);
        tell(plot, consensus::Message::Prevote(ballot, prevote));
        self.ballot = Some(ballot);
        plot.count("locks_passed_over");
        Some(())
    }
}

fn tell(plot: &mut Plot, message: consensus::Message<Verdict>) {
    let message = Message::ToWitness(ToWitness::Epochs(message));
    plot.post(Letter { to: plot.honest_witnesses(), message });
}
