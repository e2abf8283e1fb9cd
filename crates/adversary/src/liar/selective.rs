//! `selective`: sends to some nodes only, or just before and after their timers.
//!
//! In each epoch the gang sorts the honest nodes into four classes, and all its members treat a
//! class alike. So honest stations differ as much as they can on what the gang has said.

use basin_protocol::Lane;
use basin_reading::NodeKey;
use rand::seq::SliceRandom;

use super::{Letter, Plot, Trick};

#[derive(Clone, Copy)]
enum Treatment {
    AtOnce,
    Never,
    JustBefore,
    JustAfter,
}

const TREATMENTS: [Treatment; 4] =
    [Treatment::AtOnce, Treatment::JustBefore, Treatment::Never, Treatment::JustAfter];

#[derive(Default)]
pub struct Selective {
    /// The honest nodes, in an order that deals them their treatments.
    victims: Vec<NodeKey>,
    /// From the last epoch, since a report leaves before this epoch's can be measured.
    hop_ms: u64,
}

impl Trick for Selective {
    fn open(&mut self, plot: &mut Plot) {
        self.victims = plot.victims();
        self.victims.shuffle(&mut plot.dice("classes"));
    }

    fn say(&mut self, plot: &mut Plot, letter: Letter) -> Option<Letter> {
        if letter.message.lane() == Lane::Bulk {
            return Some(letter);
        }
        // Nearly every timer of the agreement is a whole number of Δ after the tick.
        let (tick_ms, delta_ms) = (plot.tick_ms(), plot.delta_ms());
        let timer_ms =
            tick_ms + (plot.now_ms + self.hop_ms + 1 - tick_ms).next_multiple_of(delta_ms);
        for (class, treatment) in TREATMENTS.into_iter().enumerate() {
            let class = self.victims.iter().skip(class).step_by(TREATMENTS.len());
            let to: Vec<_> = class.filter(|key| letter.to.contains(key)).copied().collect();
            let at_ms = match treatment {
                _ if to.is_empty() => continue,
                Treatment::Never => continue,
                Treatment::AtOnce => plot.now_ms,
                Treatment::JustBefore => timer_ms - self.hop_ms,
                Treatment::JustAfter => timer_ms + 1,
            };
            plot.post_at(at_ms, Letter { to, ..letter.clone() });
        }
        Some(plot.keep_in_gang("messages_sent_selectively", letter))
    }

    fn act(&mut self, plot: &mut Plot) {
        if plot.has_all_reports() {
            self.hop_ms = plot.hop_ms();
        }
    }
}
