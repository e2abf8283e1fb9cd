//! Mints every reading that honest stations will sign, and shows each to its own side first.
//!
//! Each side gets its signature 5Δ after it is made. The rest are left that time to sign another, and
//! the honest coordinators to join in and meet the lying stations (A8).

use basin_protocol::history;
use basin_protocol::wire::Message;
use basin_reading::NodeKey;

use super::forgery::news;
use super::mint::Mint;
use super::{Letter, Plot, Trick};

#[derive(Default)]
pub struct SecondReading {
    mint: Mint,
    readings: usize,
}

impl Trick for SecondReading {
    fn open(&mut self, plot: &mut Plot) {
        *self = Self { mint: Mint::new(plot), readings: 0 };
    }

    fn hear(&mut self, plot: &mut Plot, from: NodeKey, message: &Message) -> bool {
        self.mint.hear(plot, from, message);
        true
    }

    fn say(&mut self, plot: &mut Plot, letter: Letter) -> Option<Letter> {
        match letter.message {
            Message::History(history::Message::News(_)) => {
                Some(plot.keep_in_gang("signatures_hidden", letter))
            }
            _ => (!Mint::is_rival(&letter)).then_some(letter),
        }
    }

    fn act(&mut self, plot: &mut Plot) {
        while let Some((level_mm, signature)) = self.mint.advance(plot) {
            self.readings += 1;
            plot.count(if self.readings == 1 { "signatures_minted" } else { "second_readings" });
            let letter = |to| Letter { to, message: news(plot.epoch(), level_mm, signature) };
            let side = letter(plot.keys(plot.side(level_mm)));
            let gang = letter(if self.readings == 1 { plot.fellows() } else { Vec::new() });
            let side_ms = plot.now_ms + 5 * plot.delta_ms();
            plot.post_at(side_ms, side);
            plot.post_at(side_ms, gang);
        }
    }
}
