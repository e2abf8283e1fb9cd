//! The sharings with which a permit can be signed when too few honest stations hold the usual one.
//!
//! Every sharing fits the one key, and a permit is needed to sign with any, so the choice has no
//! bearing on what is signed. The ancestors usually serve. If their holders have left, only a
//! ceremony can gather a quorum again, and its result cannot be elected while an earlier successor
//! waits for its signature. So the latest results are in the reserve too, elected or not.

use std::collections::VecDeque;

use basin_reading::Epoch;
use basin_threshold::Sharing;

use super::Charge;

/// Liars can have a quick result confirmed at some stations only, so that they differ on which is
/// the latest. It therefore has its own turn, beside that of the attempts that end by the clock.
#[derive(Default)]
pub struct Reserve {
    pub clocked: Results,
    pub quick: Results,
}

/// Each with the first epoch that begins after its attempt has ended everywhere. The newest is first.
#[derive(Default)]
pub struct Results(VecDeque<(Epoch, Sharing)>);

impl Results {
    /// The hearings of two epochs are open at once, while the next result comes.
    const KEPT: usize = 3;

    pub fn add(&mut self, from: Epoch, sharing: Sharing) {
        self.0.push_front((from, sharing));
        self.0.truncate(Self::KEPT);
    }

    fn latest(&self, epoch: Epoch) -> Option<&Sharing> {
        self.0.iter().find(|(from, _)| *from <= epoch).map(|(_, sharing)| sharing)
    }
}

impl Reserve {
    /// In one epoch the ranks go through the whole reserve, and so does one rank as epochs pass.
    pub fn in_turn<'a>(
        &'a self,
        charge: &'a Charge,
        epoch: Epoch,
        rank: u64,
    ) -> Option<&'a Sharing> {
        let (clocked, quick) = (self.clocked.latest(epoch), self.quick.latest(epoch));
        let results = [clocked.or(quick), quick.or(clocked)];
        let turn = epoch.wrapping_add(rank) % (charge.ancestors.len() + results.len()) as u64;
        let ancestors = charge.ancestors.iter().map(|ancestor| Some(&ancestor.sharing));
        ancestors.chain(results).nth(turn as usize).flatten()
    }
}
