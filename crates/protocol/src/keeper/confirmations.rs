//! Who has said that it has saved a share of which generation.

use std::collections::{BTreeMap, VecDeque};

use basin_reading::{NodeKey, Roster};

use crate::seats::Seats;
use crate::statement::Digest;

/// A confirmation is a peer's word over an authenticated link, and is never passed on. It may
/// arrive before this station has the generation that it names.
#[derive(Default)]
pub struct Confirmations {
    by_peer: BTreeMap<NodeKey, VecDeque<Digest>>,
}

impl Confirmations {
    /// More than an honest station confirms while one attempt is open.
    const PER_PEER: usize = 8;

    /// `from` must be a station of the roster or an incoming one.
    pub fn take(&mut self, from: NodeKey, generation: Digest) {
        let confirmed = self.by_peer.entry(from).or_default();
        confirmed.retain(|earlier| *earlier != generation);
        confirmed.push_front(generation);
        confirmed.truncate(Self::PER_PEER);
    }

    pub fn seats(&self, roster: &Roster, generation: &Digest) -> Seats {
        let confirms = |key| self.by_peer.get(key).is_some_and(|it| it.contains(generation));
        (0..)
            .zip(&roster.stations)
            .filter(|(_, it)| confirms(&it.key))
            .map(|(seat, _)| seat)
            .collect()
    }

    pub fn forget_all_but(&mut self, roster: &Roster) {
        self.by_peer.retain(|key, _| roster.stations.iter().any(|station| station.key == *key));
    }
}
