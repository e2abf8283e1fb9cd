//! `selective`: sends to some nodes only, or just before and after their timers.
//!
//! In each epoch the gang sorts the honest nodes into four classes, and all its members treat a
//! class alike. So honest stations differ as much as they can on what the gang has said.

use basin_protocol::Lane;
use basin_protocol::agreement::Step;
use basin_protocol::wire::{Message, ToStation, ToWitness};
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

impl Selective {
    /// When the receivers stop waiting for this message.
    fn timer_ms(&self, plot: &Plot, message: &Message) -> u64 {
        let (now_ms, delta_ms) = (plot.now_ms, plot.delta_ms());
        let timer_ms = match message {
            Message::ToWitness(ToWitness::Report { .. }) if plot.epoch().is_multiple_of(2) => {
                plot.instance.last_call_ms()
            }
            Message::ToWitness(ToWitness::Choosing { step: Step::View(..), .. }) => {
                now_ms + delta_ms / 2
            }
            Message::ToStation(ToStation::Proposal(..)) => now_ms + 3 * delta_ms,
            _ => now_ms + delta_ms,
        };
        timer_ms.max(now_ms + self.hop_ms)
    }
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
        let timer_ms = self.timer_ms(plot, &letter.message);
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
