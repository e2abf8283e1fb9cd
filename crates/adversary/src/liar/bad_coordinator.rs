//! A coordinator that looks busy and never finishes.
//!
//! It asks each honest signer for a share, and throws the share away. A greedy one asks again for
//! as long as the signer answers, to use up the processor that honest coordinators need.

use std::collections::{BTreeMap, BTreeSet};

use basin_protocol::seats::{Seat, Seats};
use basin_protocol::wire::{Hearing, Message, Signing};
use basin_reading::NodeKey;
use basin_threshold::Commitment;

use super::{Letter, Plot, Trick};

pub struct BadCoordinator {
    greedy: bool,
    asked: BTreeMap<Hearing, Seats>,
    /// Several shares may name the same next nonce, which signs only once.
    spent: BTreeSet<Commitment>,
}

impl BadCoordinator {
    /// Between the attempt numbers under which each of a signer's nonces is asked for.
    const SPACING: u8 = 32;

    pub fn stalling() -> Self {
        Self { greedy: false, asked: BTreeMap::new(), spent: BTreeSet::new() }
    }

    pub fn greedy() -> Self {
        Self { greedy: true, ..Self::stalling() }
    }

    fn ask(plot: &mut Plot, hearing: Hearing, attempt: u8, signer: Seat, commitment: Commitment) {
        let roster = plot.roster();
        // The signer cannot know the others' commitments, so its own will do for all.
        let others = Seats::all(roster.stations.len()).iter().filter(|seat| *seat != signer);
        let seats: Seats =
            others.take(roster.quorum().honest_alone() - 1).chain([signer]).collect();
        let signers = seats.iter().map(|seat| (seat, commitment)).collect();
        let request = Message::Signing(hearing, Signing::Request { attempt, signers });
        plot.post(Letter::urgent(plot.keys([signer].into_iter().collect()), request));
    }
}

impl Trick for BadCoordinator {
    fn open(&mut self, _plot: &mut Plot) {
        self.asked.clear();
        self.spent.clear();
    }

    fn hear(&mut self, plot: &mut Plot, from: NodeKey, message: &Message) -> bool {
        let Message::Signing(hearing, signing) = message else { return true };
        let Some(seat) = plot.seat_of(&from) else { return true };
        match *signing {
            Signing::Ready { commitment, .. } => {
                let asked = self.asked.entry(*hearing).or_default();
                if asked.is_empty() {
                    plot.count("hearings_stalled");
                }
                if asked.insert(seat) && !plot.gang.has(&from) {
                    Self::ask(plot, *hearing, 0, seat, commitment);
                }
            }
            Signing::Enlist(ref commitments) => {
                // The first is asked for when the signer is ready.
                for (number, commitment) in (0..u8::MAX / Self::SPACING).zip(commitments).skip(1) {
                    if self.greedy && !plot.gang.has(&from) {
                        Self::ask(plot, *hearing, number * Self::SPACING, seat, *commitment);
                    }
                }
            }
            Signing::Share { attempt, next, .. } => {
                plot.count("shares_wasted");
                if self.greedy && self.spent.insert(next) {
                    Self::ask(plot, *hearing, attempt.wrapping_add(1), seat, next);
                }
            }
            _ => return true,
        }
        false
    }
}
