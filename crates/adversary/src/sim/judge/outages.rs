//! For how long a fault keeps a node out.
//!
//! Only what the scenario did to an honest node can put that node out. A node's word that it is
//! behind, or has no share, never begins an outage: otherwise liars who brought that about would
//! have released the reach from its promises. The word only shows that an outage has not yet ended.

use std::ops::RangeInclusive;

use basin_reading::Epoch;

use super::REPAIRED_BY_MS;
use crate::sim::{NodeId, World};

/// A node counts as out for so many more epochs after it restarts, wakes or is reconnected.
pub(super) const GRACE_EPOCHS: u64 = 2;

impl World {
    /// Whether a node that is behind in this epoch was left so by a fault of its own, and the reach
    /// has not yet had the time to mend that.
    pub(super) fn is_recovering(&self, id: NodeId, epoch: Epoch) -> bool {
        let since = self.last_sound(id, epoch).unwrap_or(0);
        self.was_troubled(epoch) && self.struck(since.min(epoch)..=epoch).any(|struck| struck == id)
    }

    /// Whether any honest node has had a fault so lately that repairs may still be under way.
    pub(super) fn was_troubled(&self, epoch: Epoch) -> bool {
        !self.was_calm(epoch.saturating_sub(self.repair_epochs())..=epoch)
    }

    pub(super) fn was_calm(&self, epochs: RangeInclusive<Epoch>) -> bool {
        self.struck(epochs).next().is_none()
    }

    /// No fault before this epoch can be why the node is behind. Either it has had a share of a
    /// later sharing, or it has taken part for longer than any ceremony that it missed could last.
    fn last_sound(&self, id: NodeId, epoch: Epoch) -> Option<Epoch> {
        let mut past = self.history.epochs.range(..epoch).rev();
        let (&took_part, &shared) =
            past.find_map(|(at, it)| Some((at, it.taking_part.get(&id)?)))?;
        Some(shared.max(took_part.saturating_sub(self.repair_epochs())))
    }

    fn repair_epochs(&self) -> u64 {
        GRACE_EPOCHS + REPAIRED_BY_MS.div_ceil(self.plan.period_ms)
    }

    fn struck(&self, epochs: RangeInclusive<Epoch>) -> impl Iterator<Item = NodeId> {
        let records = self.history.epochs.range(epochs).map(|(_, record)| record);
        records.flat_map(|record| record.struck()).filter(|&id| self.node(id).honest)
    }
}
