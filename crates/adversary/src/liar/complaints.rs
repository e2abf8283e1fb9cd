//! Complains of every honest leader, and never of a lying one (A11).
//!
//! Then two honest stations that were late once are enough to move the lead on towards a liar.

use basin_protocol::agreement::{Complaint, ToWitness};

use super::{Letter, Plot, Trick};

pub struct FalseComplaints;

impl Trick for FalseComplaints {
    fn open(&mut self, plot: &mut Plot) {
        if plot.seat().is_some() && !plot.gang_leads() {
            let complaint = plot.sign(Complaint { epoch: plot.epoch(), term: plot.term + 1 });
            plot.post(plot.tell(plot.roster().witness_keys(), ToWitness::Complaint(complaint)));
            plot.count("false_complaints");
        }
    }

    fn say(&mut self, _plot: &mut Plot, letter: Letter) -> Option<Letter> {
        (!matches!(letter.step(), Some(ToWitness::Complaint(_)))).then_some(letter)
    }
}
