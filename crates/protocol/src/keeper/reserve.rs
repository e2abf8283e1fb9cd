//! The sharings with which a permit can be signed when too few honest stations hold the usual one.
//!
//! Every sharing fits the one key, and a permit is needed to sign with any, so the choice has no
//! bearing on what is signed. The ancestors usually serve. If their holders have left, only a
//! ceremony can gather a quorum again, and its result cannot be elected while an earlier successor
//! waits for its signature. So the latest result is in the reserve too, elected or not.

use std::collections::VecDeque;

use basin_reading::Epoch;
use basin_threshold::Sharing;

use super::Charge;

/// The last results of attempts that end by the clock, each with the first epoch that begins
/// after it has ended everywhere. The newest is first.
#[derive(Default)]
pub struct Reserve(VecDeque<(Epoch, Sharing)>);

impl Reserve {
    /// The hearings of two epochs are open at once, while the next result comes.
    const KEPT: usize = 3;

    pub fn add(&mut self, from: Epoch, sharing: Sharing) {
        self.0.push_front((from, sharing));
        self.0.truncate(Self::KEPT);
    }

    /// In one epoch the ranks go through the whole reserve, and so does one rank as epochs pass.
    pub fn in_turn<'a>(
        &'a self,
        charge: &'a Charge,
        epoch: Epoch,
        rank: u64,
    ) -> Option<&'a Sharing> {
        let turn = epoch.wrapping_add(rank) % (charge.ancestors.len() as u64 + 1);
        let latest = || self.0.iter().find(|(from, _)| *from <= epoch).map(|(_, sharing)| sharing);
        let ancestor = charge.ancestors.get(turn as usize).map(|ancestor| &ancestor.sharing);
        ancestor.or_else(latest)
    }
}
