//! Complains of every honest leader, and never of a lying one.
//!
//! Then two honest stations that were late once are enough to move the lead on towards a liar.

use basin_protocol::statement::Statement;
use basin_protocol::wire::{Message, Step};

use super::{Letter, Plot, Trick};

pub struct FalseComplaints;

impl Trick for FalseComplaints {
    fn say(&mut self, plot: &mut Plot, letter: Letter) -> Option<Letter> {
        match letter.message {
            Message::Epoch { step: Step::Report { term, .. }, .. } if !plot.gang_leads() => {
                let (ballot, term) = (plot.ballot(), term + 1);
                let signature = plot.sign(Statement::Call(ballot, term));
                let call = Message::Call { ballot, term, signature };
                plot.post(Letter::urgent(plot.keys(plot.honest()), call));
                plot.count("false_complaints");
            }
            Message::Call { ballot, .. } if ballot == plot.ballot() => return None,
            _ => {}
        }
        Some(letter)
    }
}
