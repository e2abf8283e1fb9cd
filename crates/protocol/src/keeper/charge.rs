//! What one generation hands to the next, besides its roster and sharing.

use std::collections::BTreeMap;

use basin_reading::Member;
use basin_threshold::Sharing;
use serde::{Deserialize, Serialize};

use crate::seats::{Seat, Seats};

const DAY_MS: u64 = 24 * 60 * 60 * 1000;

/// Part of the signed generation, so that every station, even one with an empty disk, knows it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Charge {
    /// The generation that the last swap made. An order that names an earlier one is stale.
    pub seated_since: u64,
    /// Stations proved to have dealt a bad piece. They deal no more, for as long as they stay.
    pub barred: Seats,
    /// For each seat that has asked for a new share: when it will have paid for all its repairs.
    pub repair_debts_ms: BTreeMap<Seat, u64>,
    /// The newest first.
    pub ancestors: Vec<Ancestor>,
}

/// An earlier sharing, from which the reach can be rescued for as long as its shares are not erased.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ancestor {
    pub generation: u64,
    pub sharing: Sharing,
    /// The station that was swapped out as it ended, without which its honest holders may be too few.
    pub departed: Option<(Seat, Member)>,
}

impl Charge {
    /// No ancestor is dropped to make room, so with this many no further successor is made until some
    /// are ended. A hello has room to offer them all, and a ceremony for all who left as they ended.
    const MAX_ANCESTORS: usize = 32;
    /// Pleas cannot use up the room that it takes to swap out those who keep making them.
    const KEPT_FOR_SWAPS: usize = 8;
    /// With so many every plea waits like a debtor's, or liars' free repairs would use up the room.
    pub const CROWD_OF_ANCESTORS: usize = 8;
    /// Each repair puts a seat in debt for this long.
    const REPAIR_PRICE_MS: u64 = DAY_MS;
    /// A seat that owes for so many repairs gets none until the generation is so old. The wait
    /// is counted for the whole reach, so liars gain nothing by taking turns. A steady attempt runs
    /// during it, which leaves time for an obstructed repair within the minute.
    pub const FREE_REPAIRS: u64 = 8;
    pub const REPAIR_PAUSE_MS: u64 = 30 * 1000;

    /// How many ancestors a successor may have.
    pub const fn most_ancestors(is_swap: bool) -> usize {
        Self::MAX_ANCESTORS - if is_swap { 0 } else { Self::KEPT_FOR_SWAPS }
    }

    pub(super) fn is_crowded(&self) -> bool {
        self.ancestors.len() >= Self::CROWD_OF_ANCESTORS
    }

    /// The seats that have had too many repairs lately.
    pub(super) fn debtors(&self, now_ms: u64) -> Seats {
        let owed = |paid_ms: &u64| paid_ms.saturating_sub(now_ms).div_ceil(Self::REPAIR_PRICE_MS);
        let debtors = self.repair_debts_ms.iter().filter(|(_, ms)| owed(ms) >= Self::FREE_REPAIRS);
        debtors.map(|(seat, _)| *seat).collect()
    }

    pub(super) fn bill_repair(&mut self, seat: Seat, now_ms: u64) {
        let paid_ms = self.repair_debts_ms.entry(seat).or_default();
        *paid_ms = (now_ms.max(*paid_ms) + Self::REPAIR_PRICE_MS)
            .min(now_ms + Self::FREE_REPAIRS * Self::REPAIR_PRICE_MS);
    }

    /// The stations that left as the ancestors ended, each with its last generation and its seat.
    pub(super) fn departed(&self) -> impl Iterator<Item = (u64, Seat, &Member)> {
        self.ancestors.iter().filter_map(|ancestor| {
            ancestor.departed.as_ref().map(|(seat, member)| (ancestor.generation, *seat, member))
        })
    }

    /// An honest station has seen every generation before this one ended.
    pub(super) fn ended_before(&self) -> u64 {
        self.ancestors.last().map_or(0, |oldest| oldest.generation)
    }

    /// A new station starts with a clean record.
    pub(super) fn clear_seat(&mut self, seat: Seat) {
        self.barred.remove(seat);
        self.repair_debts_ms.remove(&seat);
    }

    /// Forgets the ancestors that an honest station has seen ended, and no other: any of the rest may
    /// be the last of which every honest station has a share.
    pub(super) fn prune_ancestors(&mut self, ended_before: u64) {
        self.ancestors.retain(|ancestor| ancestor.generation >= ended_before);
    }
}
