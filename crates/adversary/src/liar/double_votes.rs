//! A witness that votes for anything (C2, C4).
//!
//! Each honest witness is sent a vote for whatever it has itself voted for, and a prevote for
//! something else, in every round of both lines. Only a level's precommit the gang keeps to itself,
//! so that it may hold a permit that no honest witness has.

use basin_protocol::consensus::{self, Ballot, Phase, Value, Vote};
use basin_protocol::statement::{Digest, Statement};
use basin_protocol::verdict::Verdict;
use basin_protocol::wire::{Message, ToWitness};
use basin_reading::{NodeKey, Signature};

use super::{Letter, Plot, Trick};

pub struct DoubleVotes;

impl Trick for DoubleVotes {
    fn hear(&mut self, plot: &mut Plot, from: NodeKey, message: &Message) -> bool {
        let answers: Vec<_> = match message {
            _ if plot.gang.has(&from) => return true,
            Message::ToWitness(ToWitness::Epochs(it)) if !is_for_a_permit(it) => {
                flatter(plot, it).into_iter().map(ToWitness::Epochs).collect()
            }
            Message::ToWitness(ToWitness::Records(it)) => {
                flatter(plot, it).into_iter().map(Box::new).map(ToWitness::Records).collect()
            }
            _ => return true,
        };
        for answer in answers {
            plot.post(Letter { to: vec![from], message: Message::ToWitness(answer) });
        }
        true
    }

    fn say(&mut self, plot: &mut Plot, letter: Letter) -> Option<Letter> {
        Some(hide_precommit(plot, letter))
    }
}

pub fn hide_precommit(plot: &mut Plot, letter: Letter) -> Letter {
    match &letter.message {
        Message::ToWitness(ToWitness::Epochs(it)) if is_for_a_permit(it) => {
            plot.keep_in_gang("precommits_hidden", letter)
        }
        _ => letter,
    }
}

fn is_for_a_permit(message: &consensus::Message<Verdict>) -> bool {
    matches!(message, consensus::Message::Precommit(lock, _) if lock.value.level_mm().is_some())
}

fn flatter<V: Value>(plot: &mut Plot, heard: &consensus::Message<V>) -> Vec<consensus::Message<V>> {
    match heard {
        consensus::Message::Prevote(ballot, _) => {
            let missed = Verdict::Missed.digest();
            let value = if ballot.value == missed { Digest::default() } else { missed };
            plot.count("double_prevotes");
            let prevote = |ballot| {
                Some(consensus::Message::Prevote(ballot, vote(plot, Phase::Prevote, ballot)?))
            };
            [*ballot, Ballot { value, ..*ballot }].into_iter().filter_map(prevote).collect()
        }
        consensus::Message::Precommit(lock, _) => {
            let signature = vote(plot, Phase::Precommit, lock.ballot());
            Vec::from_iter(signature.map(|it| consensus::Message::Precommit(lock.clone(), it)))
        }
        _ => Vec::new(),
    }
}

/// Under whichever roster the ballot names (R3).
fn vote(plot: &Plot, phase: Phase, ballot: Ballot) -> Option<Signature> {
    let roster = plot.known().rosters.get(ballot.generation)?;
    Some(Vote(phase, ballot).sign(roster.vote_scope(), &plot.identity))
}
