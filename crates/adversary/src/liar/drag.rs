//! Makes an honest leader's epoch as long, and as costly in bytes, as it can be.
//!
//! Just too few liars report for the reports to speak for themselves, and none sends its view, so
//! the leader waits out its timer. None echoes or votes, so it takes every honest vote. Each lists
//! an empty view, so that every honest station sends it reports just when the votes are due.

use basin_protocol::wire::{Message, Step};

use super::{Letter, Plot, Trick};

pub struct Drag;

impl Trick for Drag {
    fn say(&mut self, plot: &mut Plot, letter: Letter) -> Option<Letter> {
        let Message::Epoch { step, .. } = &letter.message else { return Some(letter) };
        let Step::Report { .. } = step else {
            // Nor must the honest machines in the gang hear of a proposal that they might pass on.
            plot.count("steps_withheld");
            return None;
        };
        plot.post_at(plot.after_deltas_ms(2), plot.step(plot.honest(), Step::List(Vec::new())));
        let enough = plot.roster().quorum().honest_majority();
        let reporters = enough.saturating_sub(plot.honest().len() + 1);
        let reports = plot.gang_leads() || plot.rank().is_some_and(|rank| rank < reporters);
        reports.then_some(letter)
    }
}
