//! What the operator collects, and which record a recovery resumes from (O12).
//!
//! All of it proves itself or is signed by a station, so the signer need not trust who collected it.

use std::collections::{BTreeMap, BTreeSet};

use basin_reading::{Epoch, NodeKey, Quorum, SignedPage};
use serde::{Deserialize, Serialize};

use super::Refutation;
use crate::consensus::Settled;
use crate::log::{Entry, Erasure, Record, SharingRef, check_head};
use crate::roster::{Amendment, EntryId, Keep, Recovery, Rosters};
use crate::statement::{Digest, Signed, Statement};

/// A station's word that it holds shares of these sharings. It is signed in the charter's scope.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holding {
    pub station: NodeKey,
    pub epoch: Epoch,
    pub sharings: Vec<EntryId>,
}

impl Holding {
    pub const MAX_SHARINGS: usize = 8;
    /// The collector takes none that is further than this from its own clock.
    pub const FRESH_EPOCHS: u64 = 12;
}

impl Statement for Holding {
    const KIND: &'static str = "holding";
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Evidence {
    /// Each server's amendments, from the charter on.
    pub chains: Vec<Vec<Amendment>>,
    pub heads: Vec<Settled<Record>>,
    /// Those that the heads name.
    pub entries: Vec<Entry>,
    pub erasures: Vec<Erasure>,
    pub holdings: Vec<Signed<Holding>>,
    pub refutations: Vec<Refutation>,
    /// Each witness's last signed page.
    pub pages: Vec<SignedPage>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Lacking {
    #[error("no witness has shown a record of the log that has the reach's key")]
    Record,
    #[error(
        "only {holders} stations have said that they hold a share that record {slot} lists, and it \
         takes {needed}. Bring more stations back. If they are lost for good, give \
         --despite-lost-stations, and rebuild their seats afterwards"
    )]
    Holders { slot: u64, holders: usize, needed: usize },
    #[error(
        "too few stations hold shares, and no witness has shown a sharing that could be rebuilt"
    )]
    Parts,
}

/// What the evidence shows.
pub struct Finding {
    /// The chain that a recovery continues.
    pub rosters: Rosters,
    /// The other branches of that chain.
    pub dropped: Vec<Rosters>,
    /// If several branches could be the true one, and the operator has named none: all of those. Whoever
    /// has a quorum of witnesses' keys can forge a branch, and no rule tells which that is.
    pub rivals: Vec<Rosters>,
    pub record: Record,
    /// The stations that hold shares of the best held of its sharings.
    pub holders: Vec<NodeKey>,
    /// How many holders it takes to sign.
    pub needed: usize,
    /// When the middle one of the holders answered, or else the record's epoch.
    pub epoch: Epoch,
    /// The highest number of a list or a recovery, on any branch.
    pub last_number: u64,
    /// The newest sharing of each proved record. A forged one would make old evidence pass for new (O13).
    pub seen: Vec<EntryId>,
}

/// Short of every holder's confirmation an erasure proves nothing without its record, which then
/// speaks for itself.
pub(super) fn latest_erasure<'a>(all: impl Iterator<Item = &'a Erasure>) -> Option<&'a Erasure> {
    all.filter(|it| matches!(it, Erasure::Confirmed(..))).max_by_key(|it| it.keep().sharing.slot)
}

/// The best record is the newest with the latest erasure. A longer branch may list only erased shares.
pub(super) fn rank(record: &Record, latest: Option<&Erasure>) -> impl Ord + use<> {
    let Record { entry, state } = record;
    let kept = latest.and_then(|it| state.sharings.iter().find(|own| own.id == it.keep().sharing));
    let kept_slot = kept.or(state.sharings.first()).map(|it| it.id.slot);
    (Recovery::number_at(entry.slot), kept_slot, entry.slot)
}

/// A sharing from before a resize has thresholds of its own.
pub(super) fn quorum_of(sharing: &SharingRef, rosters: &Rosters) -> Quorum {
    rosters.get(sharing.generation).unwrap_or(rosters.newest()).quorum()
}

fn include<T: PartialEq>(all: &mut Vec<T>, more: impl IntoIterator<Item = T>) {
    for item in more {
        if !all.contains(&item) {
            all.push(item);
        }
    }
}

impl Evidence {
    /// Adds what a server has given in this epoch.
    pub fn include(&mut self, other: Self, epoch: Epoch) {
        let is_fresh =
            |it: &Signed<Holding>| it.statement.epoch.abs_diff(epoch) <= Holding::FRESH_EPOCHS;
        include(&mut self.chains, other.chains);
        include(&mut self.heads, other.heads);
        include(&mut self.entries, other.entries);
        include(&mut self.erasures, other.erasures);
        include(&mut self.refutations, other.refutations);
        include(&mut self.pages, other.pages);
        include(&mut self.holdings, other.holdings.into_iter().filter(is_fresh));
    }

    /// `known` are the rosters that the signer has by itself.
    pub fn weigh(&self, known: &Rosters) -> Result<Finding, Lacking> {
        self.weigh_named(known, &[])
    }

    /// `named` are the hashes of the newest rosters of branches, of any reach, that the operator knows to be true.
    pub fn weigh_named(&self, known: &Rosters, named: &[Digest]) -> Result<Finding, Lacking> {
        let finding = self.find(known, named)?;
        let (slot, holders, needed) =
            (finding.record.entry.slot, finding.holders.len(), finding.needed);
        if holders < needed { Err(Lacking::Holders { slot, holders, needed }) } else { Ok(finding) }
    }

    /// The same, for an operator who will rebuild the seats of lost stations afterwards (K9). A rebuild needs
    /// a quorum of witnesses, so the recovery must come first, however few holders are left.
    pub fn weigh_before_a_rebuild(
        &self,
        known: &Rosters,
        named: &[Digest],
    ) -> Result<Finding, Lacking> {
        let finding = self.find(known, named)?;
        let state = &finding.record.state;
        // The recovery would drop a sharing whose entry is withheld, and the oldest is the confirmed one.
        let oldest = state.sharings.iter().find(|it| state.is_rebuildable(it));
        let is_shown = oldest.is_some_and(|it| self.entries.iter().any(|own| own.id() == it.id));
        (is_shown || finding.holders.len() >= finding.needed)
            .then_some(finding)
            .ok_or(Lacking::Parts)
    }

    fn find(&self, known: &Rosters, named: &[Digest]) -> Result<Finding, Lacking> {
        let mut branches = self.branches(known);
        let is_proved = |it: &&Erasure| branches.iter().any(|chain| it.check(chain) == Ok(true));
        let mut records = Vec::new();
        // Whoever has the keys of former witnesses can replay a step, and so fork the rosters. The
        // stations have confirmed the sharing that they hold under the true branch alone.
        let is_held = |it: &&Erasure| branches.iter().any(|chain| self.is_held_on(chain, it));
        let confirmed = latest_erasure(self.erasures.iter().filter(is_held));
        let is_live = |chain| confirmed.is_none_or(|it| it.check(chain) == Ok(true));
        for (at, chain) in branches.iter().enumerate().filter(|(_, chain)| is_live(*chain)) {
            let heads = self.heads.iter().filter(|it| check_head(it, chain, None) == Ok(true));
            records.extend(heads.map(|it| (&it.value, at)));
        }
        // Stations of long ago may have been robbed, so an erasure must keep a sharing that is listed.
        let listed = || records.iter().flat_map(|(it, _)| &it.state.sharings);
        let is_listed = |it: &&Erasure| listed().any(|sharing| sharing.keep() == it.keep());
        let erasure = latest_erasure(self.erasures.iter().filter(is_listed).filter(is_proved));
        let founded = records.iter().filter(|(it, _)| it.state.founding.is_some());
        let is_named = |at: usize| named.contains(&branches[at].newest().scope);
        let has_named_one = (0..branches.len()).any(is_named);
        let founded = Vec::from_iter(founded.filter(|(_, at)| !has_named_one || is_named(*at)));
        let candidates = BTreeSet::from_iter(founded.iter().map(|(_, at)| *at));
        let rivals = candidates.iter().filter(|_| candidates.len() > 1);
        let rivals = rivals.map(|at| branches[*at].clone()).collect();
        let best = founded.into_iter().max_by_key(|(it, _)| rank(it, erasure));
        let &(record, at) = best.ok_or(Lacking::Record)?;
        let numbers = records.iter().map(|(it, _)| it.state.orders.number);
        let last_number = numbers.chain(branches.iter().map(Rosters::last_list)).max().unwrap_or(0);
        let mut seen = Vec::new();
        include(&mut seen, records.iter().filter_map(|(it, _)| Some(it.state.sharings.last()?.id)));

        let rosters = branches.swap_remove(at);
        let held = record
            .state
            .sharings
            .iter()
            .map(|it| (self.holders_of(it, &rosters), quorum_of(it, &rosters).honest_alone()));
        let best = held.max_by_key(|(holders, needed)| (holders.len() >= *needed, holders.len()));
        let (holders, needed) =
            best.unwrap_or((BTreeMap::new(), rosters.newest().quorum().honest_alone()));
        let (holders, mut epochs): (Vec<_>, Vec<_>) = holders.into_iter().unzip();
        epochs.sort_unstable();
        let recorded = rosters.schedule().epoch_at(record.entry.time_ms);
        let (epoch, record) = (*epochs.get(epochs.len() / 2).unwrap_or(&recorded), record.clone());
        Ok(Finding {
            rosters,
            dropped: branches,
            rivals,
            record,
            holders,
            needed,
            epoch,
            last_number,
            seen,
        })
    }

    /// The longest form of each branch of the rosters. So a recovery drops a roster only if the chain
    /// has forked, and witnesses that have long left vouch for no record.
    fn branches(&self, known: &Rosters) -> Vec<Rosters> {
        let mut branches = vec![known.clone()];
        for amendments in &self.chains {
            let mut chain = known.up_to(known.bridge().generation);
            // What comes before a bad amendment stands.
            _ = amendments.iter().try_for_each(|it| chain.add(it, 0).map(drop));
            if branches.iter().all(|it| !chain.beyond(it).is_empty()) {
                branches.retain(|it| !it.beyond(&chain).is_empty());
                branches.push(chain);
            }
        }
        // The others have been dropped by an earlier recovery.
        let last = branches.iter().map(|it| it.newest().recovery()).max();
        branches.retain(|it| Some(it.newest().recovery()) == last);
        branches
    }

    /// Whether this chain proves the erasure, and a quorum of its stations now hold the kept sharing.
    fn is_held_on(&self, chain: &Rosters, erasure: &Erasure) -> bool {
        let Keep { generation, sharing: id } = erasure.keep();
        let kept = SharingRef { id, generation, made_ms: 0 };
        erasure.check(chain) == Ok(true)
            && self.holders_of(&kept, chain).len() >= quorum_of(&kept, chain).honest_alone()
    }

    pub(super) fn holders_of(
        &self,
        sharing: &SharingRef,
        rosters: &Rosters,
    ) -> BTreeMap<NodeKey, Epoch> {
        let counts = |it: &&Signed<Holding>| {
            let Holding { station, sharings, .. } = &it.statement;
            sharings.contains(&sharing.id)
                && rosters
                    .get(sharing.generation)
                    .is_some_and(|it| it.station_seat(station).is_some())
                && it.check(rosters.charter().scope, station).is_ok()
        };
        let holdings = self.holdings.iter().filter(counts);
        holdings.map(|it| (it.statement.station, it.statement.epoch)).collect()
    }
}

#[cfg(test)]
mod tests;
