//! A reach's rosters, which a server holds in memory and hands on with the amendments that prove them.

use std::sync::Arc;

use basin_reading::{Epoch, NodeKey, Roster};
use bytes::Bytes;

/// Every roster, by generation.
#[derive(Default)]
pub struct Chain {
    rosters: Vec<Arc<Roster>>,
    /// One fewer than the rosters: the first makes generation 1.
    amendments: Vec<Bytes>,
}

impl Chain {
    /// Takes only the next generation, so that a repeat changes nothing.
    pub fn add(&mut self, roster: Arc<Roster>, amendment: Option<Bytes>) {
        let is_next = roster.generation == self.rosters.len() as u64;
        if is_next && amendment.is_some() == (roster.generation > 0) {
            self.rosters.push(roster);
            self.amendments.extend(amendment);
        }
    }

    pub fn at(&self, epoch: Epoch) -> Option<&Arc<Roster>> {
        self.rosters.iter().rfind(|roster| roster.from_epoch <= epoch)
    }

    pub fn has_listed_witness(&self, key: &NodeKey) -> bool {
        self.rosters.iter().rev().flat_map(|roster| &roster.witnesses).any(|it| it.key == *key)
    }

    pub fn amendments_after(&self, generation: u64) -> &[Bytes] {
        let first = usize::try_from(generation).unwrap_or(usize::MAX);
        self.amendments.get(first..).unwrap_or_default()
    }
}
