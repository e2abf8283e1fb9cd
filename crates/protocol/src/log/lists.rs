//! What a node's log holds of the authority's lists, and of the stations' words on their disks.

use basin_reading::{Member, NodeKey};

use super::{Deed, Log, Place, Post};
use crate::orders::List;
use crate::roster::Rosters;
use crate::statement::Signed;

impl Log {
    /// The last list that was adopted, which may have ended.
    pub fn list(&self) -> Option<&Signed<List>> {
        match &self.entry(self.state.orders.list?.entry)?.deed {
            Deed::Adoption(list) => Some(list),
            _ => None,
        }
    }

    pub fn live_list(&self, rosters: &Rosters, at_ms: u64) -> Option<&Signed<List>> {
        self.state.orders.list.filter(|it| it.is_live(rosters.newest(), at_ms)).and(self.list())
    }

    /// The highest list that waits to be adopted, and since when this node has held it.
    pub fn higher_list(&self) -> Option<(&Signed<List>, u64)> {
        let next = self.state.orders.number.saturating_add(1);
        let [first, last] = [next, u64::MAX].map(|number| Place::List { number });
        self.board.at(first..=last).rev().find_map(|(_, held)| match &held.post {
            Post::List(list) => Some((list, held.since_ms)),
            _ => None,
        })
    }

    /// Those that the adopted list has yet to bring in, and whether each is a witness (O5).
    pub fn newcomers<'a>(
        &'a self,
        rosters: &'a Rosters,
    ) -> impl Iterator<Item = (&'a Member, bool)> {
        let steps = self.list().into_iter().flat_map(|list| &list.statement.steps);
        let listed = steps.flat_map(|step| step.change.newcomers());
        listed.filter(|(member, _)| rosters.last_listing(&member.key).is_none())
    }

    /// Witnesses drop the key of a newcomer that their list no longer names, and the newcomer as a peer.
    /// It may so see no record between two lists that name it, and must not count on their answers (O5).
    pub(super) fn offer_a_newcomers_key_again(&mut self, now_ms: u64, rosters: &Rosters) {
        let holders = self.state.sharings.last().and_then(|it| rosters.get(it.generation));
        let is_a_newcomer = holders.is_some_and(|it| it.station_seat(&self.me).is_none());
        if let Some((key, _)) = self.key_of(self.me).filter(|_| is_a_newcomer) {
            let (name, peers) =
                (Post::Key(*key).name(), Vec::from_iter(self.peers.keys().copied()));
            self.board.offer(now_ms, rosters.newest(), name, &peers);
        }
    }

    /// The station has signed that it keeps no secret of a roster before this one (O6).
    pub fn wiped_before(&self, author: NodeKey) -> u64 {
        let [first, last] = [0, u64::MAX].map(|generation| Place::Wiped { author, generation });
        match self.board.at(first..=last).next_back() {
            Some(((Place::Wiped { generation, .. }, _), _)) => *generation,
            _ => 0,
        }
    }
}
