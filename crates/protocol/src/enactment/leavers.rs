//! What a member takes with it when it leaves: a station its old shares (O6), and a witness its
//! history and its parts (R4).

use basin_reading::{Member, NodeKey, Page, Roster};

use super::review::{Review, names, wait_unless};
use crate::orders::{Step, Wait, bears_a_leavers_disk};
use crate::roster::Change;

impl Review<'_> {
    /// The stations that this step takes out, unless their disks are guarded or count among the liars' anyway.
    pub(super) fn unguarded_leavers(&self, Step { change, conditions }: &Step) -> Vec<&Member> {
        let counts =
            |it: &&NodeKey| !conditions.guards(change, it) && !self.state.barred.contains(it);
        let seated =
            |key: &NodeKey| self.rosters.newest().stations.iter().find(|it| it.key == *key);
        change.leaving_stations().filter(counts).filter_map(seated).map(|it| &**it).collect()
    }

    /// The disks of two leavers and 14 liars would make the key.
    pub(super) fn judge_old_shares(&self, step: &Step) -> Result<(), Wait> {
        match self.unguarded_leavers(step).iter().find(|it| self.shares_with_a_leaver(&it.key)) {
            Some(leaver) => Err(Wait::OldShares(leaver.name.clone())),
            None => Ok(()),
        }
    }

    /// The liars would make the key with the disks of two leavers, or of one among an odd number of stations.
    /// A leaver holds a share until the erasure, so all but those that are borne must be there to take part in that.
    pub(super) fn judge_leavers(&self, step: &Step) -> Result<(), Wait> {
        let borne = usize::from(bears_a_leavers_disk(self.rosters.newest()));
        let leavers = self.unguarded_leavers(step);
        match leavers.iter().filter(|it| self.word_of(&it.key).is_none()).nth(borne) {
            Some(leaver) => Err(Wait::Leaver(leaver.name.clone())),
            None => Ok(()),
        }
    }

    /// Whether this station may keep a secret of a roster that an earlier leaver was in. A settled
    /// erasure wipes no unplugged disk, so only its own word shows that it does not.
    pub(super) fn shares_with_a_leaver(&self, station: &NodeKey) -> bool {
        let exposed_before = self.state.orders.exposed_before.max(self.last_old_format_swap());
        let last_exposed = exposed_before.checked_sub(1).and_then(|it| self.rosters.get(it));
        last_exposed.is_some_and(|it| it.station_seat(station).is_some())
            && !station.is_vacant()
            && !self.state.barred.contains(station)
            && self.log.wiped_before(*station) < exposed_before
    }

    /// Nobody has vouched for the disks of the stations that left before there were lists.
    fn last_old_format_swap(&self) -> u64 {
        let old = (1..=self.rosters.bridge().generation).rev();
        let mut amendments = old.filter_map(|it| self.rosters.get(it)?.amendment.as_ref());
        let swap = amendments.find(|it| matches!(it.change, Change::SwapStation { .. }));
        swap.map_or(0, |it| it.generation)
    }

    /// An honest witness that stays must hold the history. The stations may copy none, and nobody
    /// fetches from a witness that has left.
    pub(super) fn judge_history(&self, step: &Step, next: &Roster) -> Result<(), Wait> {
        // A word may be older than the newest page.
        let end = self.state.first_unpaged().unwrap_or(0).saturating_sub(2 * Page::EPOCHS);
        // Even a reach without a page has reports, and a word is given only once those are copied.
        let has_history = self.state.founding.is_some();
        let words = next.witnesses.iter().filter_map(|it| self.word_of(&it.key));
        let is_held =
            words.filter(|it| it.whole_before >= end).count() >= next.witness_quorum().one_honest();
        wait_unless(!has_history || is_held || step.conditions.despite_lacking_history, || {
            Wait::History
        })
    }

    pub(super) fn judge_parts(&self, step: &Step, leaver: &NodeKey) -> Result<(), Wait> {
        let is_excused = |key: &NodeKey| {
            key.is_vacant()
                || self.state.barred.contains(key)
                || step.conditions.excused.contains(key)
        };
        let stations = self.rosters.newest().stations.iter().filter(|it| !is_excused(&it.key));
        let short = names(stations.filter(|it| self.is_short_of_parts(&it.key, leaver)));
        wait_unless(short.is_empty(), || Wait::Parts(short))
    }

    /// Only a station itself can split its share for new witnesses (K5). So one that has not confirmed
    /// a sharing of the present ones may have lost its disk, and have only its parts with earlier ones.
    /// Successors are given those if they can be, but nothing signed shows it. They may be of format 4,
    /// and take a whole quorum. Parts with the present witnesses outlast one removal.
    fn is_short_of_parts(&self, station: &NodeKey, leaver: &NodeKey) -> bool {
        let roster = self.rosters.newest();
        let held = Vec::from_iter(self.state.sharings.iter().filter_map(|sharing| {
            let holders = self.rosters.get(sharing.generation)?;
            let seat = holders.station_seat(station)?;
            Some((holders, self.log.confirmations(sharing.id.slot).seats().contains(seat)))
        }));
        let confirmed = held.iter().rfind(|(_, is_confirmed)| *is_confirmed);
        confirmed.or(held.first()).is_some_and(|(keepers, is_confirmed)| {
            let is_at_hand = *is_confirmed && keepers.witnesses_since == roster.witnesses_since;
            let stays = |key: &&NodeKey| *key != leaver && roster.witness_seat(key).is_some();
            let left = keepers.witness_keys().iter().filter(stays).count();
            !is_at_hand && left < keepers.witness_quorum().settling()
        })
    }
}
