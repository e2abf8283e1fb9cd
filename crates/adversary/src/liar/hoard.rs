//! `hoard`: completes signatures, serves them to clients, and hides them from the honest (S4).
//!
//! A witness hides its precommit, takes shares from as few as it can, and keeps the signature in
//! the gang. Asked about the epoch later, no liar has heard of it. The lying stations meanwhile
//! stall the honest coordinators.

use basin_protocol::history::{self, Outcomes};
use basin_protocol::wire::{Conflict, Message, ToStation};
use basin_reading::NodeKey;

use super::double_votes::hide_precommit;
use super::forgery::news;
use super::mint::Mint;
use super::{Letter, Plot, Trick};

#[derive(Default)]
pub struct Hoard {
    mint: Mint,
}

impl Trick for Hoard {
    fn open(&mut self, plot: &mut Plot) {
        self.mint = Mint::new(plot);
    }

    fn hear(&mut self, plot: &mut Plot, from: NodeKey, message: &Message) -> bool {
        self.mint.hear(plot, from, message);
        true
    }

    fn say(&mut self, plot: &mut Plot, mut letter: Letter) -> Option<Letter> {
        let is_to_victim = letter.to.iter().any(|key| !plot.gang.has(key));
        match &mut letter.message {
            Message::History(history::Message::News(_) | history::Message::Answer(_))
            | Message::ToStation(ToStation::Conflict(Conflict::Signed { .. })) => {
                return Some(plot.keep_in_gang("signatures_hidden", letter));
            }
            Message::Welcome(welcome) if is_to_victim => {
                (welcome.outcomes, welcome.more_from) = (Outcomes::default(), None);
                welcome.epoch_locks.clear();
                plot.count("signatures_denied");
            }
            _ => {}
        }
        (!Mint::is_rival(&letter)).then(|| hide_precommit(plot, letter))
    }

    fn act(&mut self, plot: &mut Plot) {
        if let Some((level_mm, signature)) = self.mint.advance(plot) {
            let message = news(plot.epoch(), level_mm, signature);
            plot.post(Letter { to: plot.fellows(), message });
            plot.count("signatures_hoarded");
        }
    }
}
