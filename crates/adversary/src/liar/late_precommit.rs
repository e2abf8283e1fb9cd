//! A witness that does its work, but is the last to precommit, so that no permit is unanimous in time (A6).

use basin_protocol::consensus::Message::Precommit;
use basin_protocol::wire::{Message, ToWitness};

use super::{Letter, Plot, Trick};

pub struct LatePrecommit {
    pub by_ms: u64,
}

impl Trick for LatePrecommit {
    fn say(&mut self, plot: &mut Plot, letter: Letter) -> Option<Letter> {
        if !matches!(letter.message, Message::ToWitness(ToWitness::Epochs(Precommit(..)))) {
            return Some(letter);
        }
        plot.count("precommits_delayed");
        plot.post_at(plot.now_ms + self.by_ms, letter);
        None
    }
}
