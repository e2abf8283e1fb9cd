//! Which shares are within reach, and which lost ones an order may hand to heirs (K9).
//!
//! A witness counts a station's silence in the epochs that it has itself been awake for. So neither a
//! restart, nor a pause, nor a step of its clock makes a station look lost.

use std::collections::BTreeMap;

use basin_reading::{Epoch, NodeKey, Roster};

use super::{Log, PartPlace, SharingRef, State};
use crate::machine::Ledger;
use crate::orders::Step;
use crate::roster::{Bequest, Rosters};
use crate::seats::{Seat, Seats};

/// A station is lost once it has been silent for so many epochs: a minute at the usual period.
const LOST_EPOCHS: u64 = 12;
/// Every station speaks once an epoch. The operator is warned after so many without a word.
const AWAY_EPOCHS: u64 = 3;
/// The next heir of a list has so many epochs from the last one's date to be seated.
const NEXT_HEIR_EPOCHS: u64 = 3;

#[derive(Default)]
pub(super) struct Silences {
    counted: Epoch,
    /// For each peer.
    epochs: BTreeMap<NodeKey, u64>,
}

impl State {
    /// Whether its parts open to the authority too. Up to data format 9 they open only to their holder.
    pub fn is_rebuildable(&self, sharing: &SharingRef) -> bool {
        self.rebuildable_from.is_some_and(|slot| slot <= sharing.id.slot)
    }

    /// What to bequeath of a seat. The oldest sharing is the one that all have confirmed. The newest
    /// may be the only ones that the survivors hold.
    pub fn blank_bequest(&self) -> Bequest {
        let mut open = self.sharings.iter().filter(|it| self.is_rebuildable(it));
        let oldest = open.next();
        let chosen = oldest.into_iter().chain(open.rev()).take(Bequest::MAX_SHARINGS);
        Bequest::blank(chosen.map(SharingRef::keep))
    }

    /// How many shares of the best held sharing could be dealt, and how many that takes. `is_there` is asked
    /// of each seat's dealer.
    pub fn shares_at_hand(
        &self,
        rosters: &Rosters,
        is_there: impl Fn(&SharingRef, Seat, &NodeKey) -> bool,
    ) -> (usize, usize) {
        let roster = rosters.newest();
        let count = |sharing: &SharingRef| {
            let is_at_hand = |seat: &Seat| {
                let dealer = rosters.dealer(sharing.keep(), *seat, roster.generation);
                dealer.is_some_and(|it| is_there(sharing, *seat, &it))
            };
            let quorum = rosters.get(sharing.generation)?.quorum();
            let at_hand = Seats::all(quorum.stations()).iter().filter(is_at_hand).count();
            Some((at_hand, quorum.honest_alone()))
        };
        let best = self.sharings.iter().filter_map(count).max_by_key(|it| (it.0 >= it.1, it.0));
        best.unwrap_or((0, roster.quorum().honest_alone()))
    }

    /// Whether a seat of an unerased sharing has been given to an heir.
    pub fn has_heirs(&self, rosters: &Rosters) -> bool {
        let later = |it: &SharingRef| rosters.since(it.generation + 1);
        self.sharings.first().is_some_and(|it| later(it).iter().any(|it| it.bequest().is_some()))
    }
}

impl Log {
    pub fn note_heard(&mut self, peer: &NodeKey) {
        self.silences.epochs.entry(*peer).and_modify(|it| *it = 0);
    }

    pub fn count_silences(&mut self, epoch: Epoch) {
        let Silences { counted, epochs } = &mut self.silences;
        if std::mem::replace(counted, epoch) != epoch {
            let count = |peer: &NodeKey| (*peer, epochs.get(peer).map_or(0, |it| it + 1));
            *epochs = self.peers.keys().map(count).collect();
        }
    }

    /// The count may include the epoch in which it was last heard. Every holder of an unerased sharing
    /// is a witness's peer.
    fn is_silent_for(&self, station: &NodeKey, epochs: u64) -> bool {
        self.silences.epochs.get(station).is_some_and(|it| *it > epochs)
    }

    /// For a witness: [`State::shares_at_hand`], by the stations that it hears. A sharing from before a resize
    /// counts by how far it is above or below its own threshold.
    pub fn shares_heard(&self, rosters: &Rosters) -> usize {
        let (heard, needed) =
            self.state.shares_at_hand(rosters, |_, _, it| !self.is_silent_for(it, AWAY_EPOCHS));
        (heard + rosters.newest().quorum().honest_alone()).saturating_sub(needed)
    }

    /// The unerased sharings of which this step hands a share over. If there is none, the reach has
    /// mended itself since the order, and the step has the waits of an ordinary swap.
    pub fn bequeathed<'a>(&'a self, step: &'a Step) -> impl Iterator<Item = &'a SharingRef> {
        let named = || step.change.bequest().into_iter().flat_map(Bequest::sharings);
        self.state.sharings.iter().filter(move |it| named().any(|named| named == it.keep()))
    }

    /// The stations that this step calls lost, and that this witness has heard lately.
    pub fn heard_of_the_lost(&self, rosters: &Rosters, step: &Step) -> Vec<NodeKey> {
        let Some(named) = step.change.lost_station(rosters) else { return Vec::new() };
        let holders = self.bequeathed(step).filter_map(|it| rosters.holder_of(it.keep(), named));
        let seated = rosters.newest().station_seat(named).map(|_| *named);
        let mut lost = Vec::from_iter(holders.map(|(_, it)| it).chain(seated));
        lost.retain(|it| !it.is_vacant() && !self.is_silent_for(it, LOST_EPOCHS));
        lost.dedup();
        lost
    }

    /// Whether this witness has lost so many stations that the rest cannot sign.
    pub fn is_dark(&self, roster: &Roster) -> bool {
        let seated = roster.stations.iter().filter(|it| !it.is_vacant());
        let heard = seated.filter(|it| !self.is_silent_for(&it.key, LOST_EPOCHS));
        heard.count() < roster.quorum().honest_alone()
    }

    /// Whether it holds an order to rebuild a seat that it has not heard lately. The log then goes on
    /// without the stations' answers (C5) and clocks (T2), since there may be no station left.
    pub fn is_rebuilding(&self, rosters: &Rosters, now_ms: u64) -> bool {
        let lists = [self.higher_list().map(|(it, _)| it), self.live_list(rosters, now_ms)];
        lists.into_iter().flatten().map(|it| &it.statement).any(|list| {
            let mut steps = list.steps.iter().filter(|it| now_ms < list.expiry_ms(it));
            steps.any(|it| {
                self.bequeathed(it).next().is_some()
                    && it.change.lost_station(rosters).is_some()
                    && self.heard_of_the_lost(rosters, it).is_empty()
            })
        })
    }

    /// Whether a dark reach is in the middle of its rebuild, and so gets no level and no sharing in this epoch.
    /// Heirs are seated one at a time, and the liars would set a level with the first while honest seats are empty.
    pub fn awaits_more_heirs(&self, rosters: &Rosters, ledger: &dyn Ledger, epoch: Epoch) -> bool {
        let roster = rosters.newest();
        if roster.bequest().is_none() {
            return false;
        }
        let list = self.live_list(rosters, roster.schedule.tick_ms(epoch));
        let mut steps = list.into_iter().flat_map(|it| &it.statement.steps);
        let has_more = steps.any(|it| it.change.lost_station(rosters).is_some());
        let end = roster.from_epoch + if has_more { NEXT_HEIR_EPOCHS } else { 0 };
        let mut recent = epoch.saturating_sub(LOST_EPOCHS)..epoch;
        epoch < end && recent.all(|it| ledger.signed_mm(it).is_none())
    }

    /// Whether the adopted list leaves this node a share. It need not have posted a key to be seated
    /// then (O5), for without stations the witnesses may be unable to prove it the time (T1).
    pub fn makes_me_an_heir(&self) -> bool {
        let changes =
            self.list().into_iter().flat_map(|it| &it.statement.steps).map(|it| &it.change);
        changes
            .filter(|it| it.bequest().is_some())
            .any(|it| it.swap().is_some_and(|it| it.1.key == self.me))
    }

    /// For a witness: whether 16 holders have confirmed a sharing that could be rebuilt.
    pub fn can_be_rebuilt(&self, rosters: &Rosters) -> bool {
        let is_kept = |it: &SharingRef| {
            let confirmed = self.confirmations(it.id.slot).0.len();
            rosters.get(it.generation).is_some_and(|it| confirmed >= it.quorum().honest_alone())
        };
        self.state.sharings.iter().all(|it| self.state.is_rebuildable(it))
            || self.state.sharings.iter().any(|it| self.state.is_rebuildable(it) && is_kept(it))
    }

    /// The station that has been left this part's share, if it still has its seat.
    pub(super) fn heir_of(&self, rosters: &Rosters, part: PartPlace) -> Option<NodeKey> {
        let sharing = self.state.sharing(part.sharing)?.keep();
        Some(rosters.inheritance(sharing, part.holder, rosters.newest().generation)?.heir)
    }
}
