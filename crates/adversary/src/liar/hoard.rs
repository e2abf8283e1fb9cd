//! `hoard`: completes signatures, serves them to clients, and hides them from stations.
//!
//! Whenever honest signers turn to a liar, it takes shares from as few as it can, and keeps the
//! signature in the gang. Asked about the epoch later, it says that it was missed. Hoarders also
//! stall the honest coordinators, so that signers do turn to them.

use basin_protocol::wire::{Claims, Message};
use basin_reading::NodeKey;

use super::mint::Mint;
use super::{Letter, Plot, Trick};

#[derive(Default)]
pub struct Hoard {
    mint: Mint,
}

impl Trick for Hoard {
    fn open(&mut self, _plot: &mut Plot) {
        self.mint = Mint::default();
    }

    fn hear(&mut self, plot: &mut Plot, from: NodeKey, message: &Message) -> bool {
        !self.mint.take(plot, from, message)
    }

    fn say(&mut self, plot: &mut Plot, mut letter: Letter) -> Option<Letter> {
        let to_victim = letter.to.iter().any(|key| !plot.gang.has(key));
        match &mut letter.message {
            Message::Signed { .. } | Message::Permit(_) => {
                return Some(plot.keep_in_gang("signatures_hidden", letter));
            }
            Message::Answer(answer) if to_victim => {
                let denied = answer.claims.signed | answer.claims.clear;
                answer.claims =
                    Claims { missed: denied, refused: denied, clear: denied, ..Claims::default() };
                answer.readings.clear();
                plot.count("signatures_denied");
            }
            _ => {}
        }
        Some(letter)
    }

    fn act(&mut self, plot: &mut Plot) {
        if let Some(signed) = self.mint.advance(plot) {
            plot.count("signatures_hoarded");
            plot.post_and_confide(Letter::urgent(plot.keys(plot.liars()), signed));
        }
    }
}
