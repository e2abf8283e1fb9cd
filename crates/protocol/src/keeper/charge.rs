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
    /// The likeliest first.
    pub ancestors: Vec<Ancestor>,
}

/// An earlier sharing, from which the reach can be rescued for as long as its shares are not erased.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ancestor {
    pub sharing: Sharing,
    /// The station that was swapped out as it ended, without which its honest holders may be too few.
    pub departed: Option<(Seat, Member)>,
}

impl Charge {
    const MAX_ANCESTORS: usize = 2;
    /// Each repair puts a seat in debt for this long.
    const REPAIR_PRICE_MS: u64 = DAY_MS;
    /// So many repairs in a row are done at once.
    const PROMPT_REPAIRS: u64 = 6;
    /// A seat that has had more must wait until the generation is this old. Waiting is counted
    /// for the whole reach, so liars gain nothing by taking turns.
    pub const REPAIR_PAUSE_MS: u64 = 5 * 60 * 1000;

    /// Whether this seat's plea for a share is heeded without a pause.
    pub fn has_credit(&self, seat: Seat, now_ms: u64) -> bool {
        let limit_ms = now_ms + (Self::PROMPT_REPAIRS - 1) * Self::REPAIR_PRICE_MS;
        self.repair_debts_ms.get(&seat).is_none_or(|&paid_ms| paid_ms <= limit_ms)
    }

    pub(super) fn bill_repair(&mut self, seat: Seat, now_ms: u64) {
        if self.has_credit(seat, now_ms) {
            let paid_ms = self.repair_debts_ms.entry(seat).or_default();
            *paid_ms = now_ms.max(*paid_ms) + Self::REPAIR_PRICE_MS;
        }
    }

    /// A new station starts with a clean record.
    pub(super) fn clear_seat(&mut self, seat: Seat) {
        self.barred.remove(seat);
        self.repair_debts_ms.remove(&seat);
    }

    pub(super) fn remember(&mut self, ancestor: Ancestor) {
        self.ancestors.retain(|held| *held != ancestor);
        self.ancestors.insert(0, ancestor);
        self.ancestors.truncate(Self::MAX_ANCESTORS);
    }
}
