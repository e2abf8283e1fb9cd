//! Gives the agreement no help, so that it takes every honest node and runs out its timers.
//!
//! A witness passes on no report, bids and prevotes no level, and shows the stations neither a proposal
//! nor a rival. A station does not say that it has waited, or why it refuses. That also keeps the honest
//! nodes inside the liars from giving the other tricks away.

use basin_protocol::agreement::Step;
use basin_protocol::consensus::{self, FIRST_ROUND, Value};
use basin_protocol::verdict::Verdict;
use basin_protocol::wire::{Message, ToStation, ToWitness};

use super::{Letter, Plot, Trick};

#[derive(PartialEq, Eq)]
pub enum Drag {
    Wholly,
    /// A witness whose view is missing loses its turn to coordinate (A8).
    ButForItsView,
}

impl Trick for Drag {
    fn say(&mut self, plot: &mut Plot, letter: Letter) -> Option<Letter> {
        let would_help = match &letter.message {
            Message::ToStation(it) => !matches!(it, ToStation::Signing { .. }),
            Message::ToWitness(it) => match it {
                ToWitness::Choosing { step: Step::View(..), .. } => *self == Self::Wholly,
                ToWitness::Epochs(consensus::Message::Prevote(ballot, _)) => {
                    ballot.round == FIRST_ROUND && ballot.value != Verdict::Missed.digest()
                }
                ToWitness::Choosing { .. }
                | ToWitness::Ticked { .. }
                | ToWitness::Waited(_)
                | ToWitness::Rivals(_) => true,
                _ => false,
            },
            _ => false,
        };
        if would_help {
            plot.count("steps_withheld");
        }
        (!would_help).then_some(letter)
    }
}
