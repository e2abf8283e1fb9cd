//! `stall-signing`: behaves until picked to sign; then one liar in each attempt spoils it.
//!
//! Only one, so that the others stay free for the next attempt, and always the first in a fixed
//! order, so that the others keep a clean record with the coordinator.

use std::collections::BTreeMap;

use basin_protocol::seats::Seat;
use basin_protocol::statement::decode;
use basin_protocol::wire::{Hearing, Message, Signing};
use basin_reading::NodeKey;
use basin_threshold::SignatureShare;
use rand::Rng;

use super::{Letter, Plot, Trick};

#[derive(Clone, Copy)]
enum Sabotage {
    /// The coordinator waits, and never learns why.
    Withhold,
    /// The coordinator checks every share to find the culprit.
    Corrupt,
}

#[derive(Default)]
pub struct StallSigning {
    /// The attempts that fall to this liar, by coordinator, hearing and number.
    doomed: BTreeMap<(NodeKey, Hearing, u8), Sabotage>,
}

impl Trick for StallSigning {
    fn open(&mut self, _plot: &mut Plot) {
        self.doomed.clear();
    }

    fn hear(&mut self, plot: &mut Plot, from: NodeKey, message: &Message) -> bool {
        let Message::Signing(hearing, Signing::Request { attempt, signers }) = message else {
            return true;
        };
        // A lying coordinator's own share never leaves its machine, so another must do it.
        let liars = plot.liars().without(plot.seat_of(&from).into_iter().collect());
        let saboteur = signers.iter().map(|(seat, _)| *seat).find(|seat| liars.contains(*seat));
        if let Some(seat) = saboteur.filter(|seat| Some(*seat) == plot.me()) {
            self.doomed.insert((from, *hearing, *attempt), sabotage(plot, seat));
        }
        true
    }

    fn say(&mut self, plot: &mut Plot, mut letter: Letter) -> Option<Letter> {
        let Message::Signing(hearing, Signing::Share { attempt, share, .. }) = &mut letter.message
        else {
            return Some(letter);
        };
        let Some(sabotage) = self.doomed.remove(&(*letter.to.first()?, *hearing, *attempt)) else {
            return Some(letter);
        };
        plot.count("attempts_spoiled");
        match sabotage {
            Sabotage::Withhold => None,
            Sabotage::Corrupt => {
                *share = plausible_share(plot)?;
                Some(letter)
            }
        }
    }
}

fn sabotage(plot: &Plot, seat: Seat) -> Sabotage {
    match (plot.epoch() + u64::from(seat)) % 2 {
        0 => Sabotage::Withhold,
        _ => Sabotage::Corrupt,
    }
}

/// A proper scalar, so that only the full check can tell it from a share.
fn plausible_share(plot: &mut Plot) -> Option<SignatureShare> {
    let mut bytes: [u8; 32] = plot.rng.r#gen();
    bytes[31] = 0;
    decode(&bytes)
}
