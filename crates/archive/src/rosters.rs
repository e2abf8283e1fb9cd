//! A reach's rosters, which a server holds in memory and hands on with the amendments that prove them.

use std::ops::Range;
use std::sync::Arc;

use basin_reading::{ChainPosition, Epoch, NodeKey, Roster};
use bytes::Bytes;

/// Every roster, by generation.
#[derive(Default)]
pub struct Chain {
    rosters: Vec<Arc<Roster>>,
    /// One fewer than the rosters: the first makes generation 1.
    amendments: Vec<Bytes>,
}

impl Chain {
    /// Takes the next generation, or one that a recovery puts in the place of others (O14). A repeat
    /// changes nothing.
    pub fn add(&mut self, roster: Arc<Roster>, amendment: Option<Bytes>) {
        let Ok(at) = usize::try_from(roster.generation) else { return };
        let is_new = at <= self.rosters.len() && self.rosters.get(at) != Some(&roster);
        if is_new && amendment.is_some() == (at > 0) {
            self.rosters.truncate(at);
            self.amendments.truncate(at.saturating_sub(1));
            self.rosters.push(roster);
            self.amendments.extend(amendment);
        }
    }

    /// `None` until it has the charter.
    pub fn amendments(&self) -> Option<Vec<Bytes>> {
        self.rosters.first().map(|_| self.amendments.clone())
    }

    pub fn at(&self, epoch: Epoch) -> Option<&Arc<Roster>> {
        self.rosters.iter().rfind(|roster| roster.from_epoch <= epoch)
    }

    /// The epochs of the last unbroken run of rosters that pass the test. Without rosters, all.
    pub fn last_run(&self, passes: impl Fn(&Roster) -> bool) -> Range<Epoch> {
        let Some(last) = self.rosters.iter().rposition(|it| passes(it)) else {
            return 0..if self.rosters.is_empty() { Epoch::MAX } else { 0 };
        };
        let first = self.rosters[..last].iter().rposition(|it| !passes(it)).map_or(0, |it| it + 1);
        let from_epoch = |at: usize| self.rosters.get(at).map_or(Epoch::MAX, |it| it.from_epoch);
        from_epoch(first)..from_epoch(last + 1)
    }

    pub fn has_listed_witness(&self, key: &NodeKey) -> bool {
        self.rosters.iter().rev().flat_map(|roster| &roster.witnesses).any(|it| it.key == *key)
    }

    /// A client that names no recovery is taken to be on this chain.
    pub fn position(&self, generation: u64, recovery: Option<u64>) -> ChainPosition {
        let own =
            || self.rosters.iter().rfind(|it| it.generation <= generation).map(|it| it.recovery());
        ChainPosition { generation, recovery: recovery.or_else(own).unwrap_or(0) }
    }

    /// Each with the position that it leads to.
    pub fn amendments_after(
        &self,
        known: ChainPosition,
    ) -> impl Iterator<Item = (ChainPosition, Bytes)> {
        known.lacking(&self.rosters, |it| it).iter().filter_map(|roster| {
            let at = usize::try_from(roster.generation.checked_sub(1)?).ok()?;
            Some((roster.position(), self.amendments.get(at)?.clone()))
        })
    }
}
