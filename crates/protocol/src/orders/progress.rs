//! What the log's state holds of orders. The newest record proves it.

use basin_reading::{Epoch, NodeKey, Roster};
use serde::{Deserialize, Serialize};

use crate::roster::EntryId;
use crate::seats::Seats;
use crate::statement::Digest;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The number of the last list that was adopted, or zero.
    pub number: u64,
    pub list: Option<Adopted>,
    /// Stations that have left, and were neither barred nor guarded, may have kept secrets of the
    /// rosters before this one (O6).
    pub exposed_before: u64,
    /// No earlier epoch is voted on, since a recovery (O14). It is the greatest epoch until the log
    /// has settled its resumption.
    pub resumed_from: Epoch,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Adopted {
    /// The entry that holds the list.
    pub entry: EntryId,
    /// Its [`List::digest`](super::List::digest).
    pub digest: Digest,
    pub signer: NodeKey,
    pub ends_ms: u64,
    /// The indices of the steps that have made a roster.
    pub enacted: Seats,
    /// The indices of the steps that were not applicable when another was enacted.
    pub skipped: Seats,
}

impl Adopted {
    /// A list ends at its expiry, a week after its adoption, or when its key is replaced (O2).
    pub fn is_live(&self, roster: &Roster, at_ms: u64) -> bool {
        at_ms < self.ends_ms && roster.settings.authority == self.signer
    }
}
