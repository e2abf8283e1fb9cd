//! A witness that asks each station for the prevotes as its wait ends, so that it waits again (A6).

use basin_protocol::wire::{Message, ToStation, ToWitness};
use basin_reading::NodeKey;

use super::{Letter, Plot, Trick};

pub struct LateAsks;

impl Trick for LateAsks {
    fn hear(&mut self, plot: &mut Plot, from: NodeKey, message: &Message) -> bool {
        if let Message::ToWitness(ToWitness::Echo(echo)) = message
            && !echo.has_prevotes()
            && !plot.gang.has(&from)
        {
            // The wait began a hop ago.
            let at_ms = plot.just_before(plot.just_before(plot.now_ms + plot.delta_ms()));
            let message = Message::ToStation(ToStation::AskPrevotes(echo.proposal.epoch));
            plot.post_at(at_ms, Letter { to: vec![from], message });
            plot.count("prevotes_asked_late");
        }
        true
    }
}
