//! A coordinator that shows the proposal to one honest station, just before the others join in (A8).

use basin_protocol::wire::{Message, ToStation};

use super::{Letter, Plot, Trick};

pub struct LateProposal;

impl Trick for LateProposal {
    fn say(&mut self, plot: &mut Plot, letter: Letter) -> Option<Letter> {
        if !matches!(letter.message, Message::ToStation(ToStation::Proposal(..))) {
            return Some(letter);
        }
        let at_ms = plot.just_before(plot.now_ms + 3 * plot.delta_ms());
        plot.post_at(at_ms, Letter { to: plot.keys(plot.pick_honest("last", 1)), ..letter });
        plot.count("last_moment_proposals");
        None
    }
}
