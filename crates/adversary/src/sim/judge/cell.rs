//! Which promises are owed in an epoch: the table in `docs/guarantees.md`, for any size of reach.
//!
//! A late or lost message puts one of its two ends out, and it does not matter which. So the reach
//! is within its bounds if *some* set of stations, small enough, accounts for every such message.

use std::collections::BTreeSet;

use basin_reading::{Epoch, Member, Quorum, Roster, WitnessQuorum};

use super::outages::GRACE_EPOCHS;
use crate::sim::{EpochRecord, NodeId, World};

type Pair = (NodeId, NodeId);

/// The conditions of one epoch.
#[derive(Clone, Debug)]
pub struct Cell {
    pub quorum: Quorum,
    pub liars: usize,
    witnesses: usize,
    lying_witnesses: usize,
    /// Liars and stations that were out together numbered no more than `max_faulty`.
    pub within_bounds: bool,
    /// If the conditions for being on time held: the honest stations that were not out.
    pub prompt_stations: Option<Vec<NodeId>>,
}

impl Cell {
    pub fn of(world: &World, roster: &Roster, epoch: Epoch) -> Self {
        let (stations, witnesses) =
            (honest(world, &roster.stations), honest(world, &roster.witnesses));
        let trouble = match roster.generation {
            0 => Trouble::before_the_key(world, epoch),
            _ => Trouble::in_epoch(world, epoch),
        };
        let enough = roster.quorum().honest_alone();
        let prompt_stations =
            trouble.well_connected(&stations, &trouble.slow, enough).filter(|s| {
                let prompt =
                    witnesses.iter().filter(|&&witness| trouble.serves_promptly(witness, s));
                prompt.count() >= roster.witness_quorum().majority()
                    && gauges_agree(world, epoch)
                    && !world.awaits_lying_witnesses(roster, epoch, s)
            });
        Self {
            quorum: roster.quorum(),
            liars: roster.stations.len() - stations.len(),
            witnesses: roster.witnesses.len(),
            lying_witnesses: roster.witnesses.len() - witnesses.len(),
            within_bounds: trouble.well_connected(&stations, &trouble.late, enough).is_some(),
            prompt_stations,
        }
    }

    pub fn owes_unique(&self) -> bool {
        self.within_bounds || self.any_two_permits_share_an_honest_signer()
    }

    /// How far outside the honest range a reading may lie; `None` if nothing is promised.
    pub fn allowed_error_mm(&self, tolerance_mm: Option<u32>) -> Option<u32> {
        let exact = self.within_bounds || self.liars <= self.quorum.outvoted_on_any_network();
        if exact { Some(0) } else { tolerance_mm }
    }

    /// Whether a reading that somebody holds must never be marked missed.
    pub fn owes_saved(&self) -> bool {
        match (self.witnesses, self.within_bounds) {
            (0, true) => true,
            (0, false) | (_, true) => self.any_two_permits_share_an_honest_signer(),
            (_, false) => self.lying_witnesses == 0,
        }
    }

    /// Whether the honest can sign, and settle every epoch, once they can all reach each other.
    pub fn owes_progress(&self) -> bool {
        self.liars <= self.quorum.max_faulty()
            && self.witnesses - self.lying_witnesses >= WitnessQuorum::of(self.witnesses).majority()
    }

    fn any_two_permits_share_an_honest_signer(&self) -> bool {
        match self.witnesses {
            0 => self.liars + self.quorum.stations() < 2 * self.quorum.honest_alone(),
            all => self.lying_witnesses + all < 2 * WitnessQuorum::of(all).majority(),
        }
    }
}

pub(super) fn honest(world: &World, members: &[Member]) -> Vec<NodeId> {
    let ids = members.iter().filter_map(|member| world.id_of(&member.key));
    ids.filter(|&id| world.node(id).honest).collect()
}

/// Whether the tolerance rule accepts every level in the honest range.
fn gauges_agree(world: &World, epoch: Epoch) -> bool {
    let range = world.history.epochs.get(&epoch).and_then(EpochRecord::honest_range_mm);
    range.is_none_or(|(low, high)| {
        world.charter.tolerance_mm.is_none_or(|tolerance_mm| low.abs_diff(high) <= tolerance_mm)
    })
}

/// All that counts against the nodes in one epoch.
#[derive(Default)]
struct Trouble {
    out: BTreeSet<NodeId>,
    late: BTreeSet<Pair>,
    slow: BTreeSet<Pair>,
}

impl Trouble {
    fn in_epoch(world: &World, epoch: Epoch) -> Self {
        let mut trouble = Self::default();
        for (&when, record) in world.history.epochs.range(epoch - GRACE_EPOCHS..=epoch) {
            trouble.out.extend(&record.down);
            trouble.late.extend(&record.cut);
            if when == epoch {
                trouble.out.extend(&record.sensorless);
                trouble
                    .out
                    .extend(record.behind.iter().filter(|&&id| world.is_recovering(id, epoch)));
                trouble.late.extend(&record.late);
                trouble.slow = &trouble.late | &record.slow;
            }
        }
        trouble
    }

    /// Nobody samples or has caught up yet.
    fn before_the_key(world: &World, epoch: Epoch) -> Self {
        let mut trouble = Self::default();
        if let Some(record) = world.history.epochs.get(&epoch) {
            trouble.out.extend(&record.down);
            trouble.late = &(&record.late | &record.late_bulk) | &record.cut;
        }
        trouble
    }

    /// At least `enough` of these stations, none out and no two of them a `bad` pair.
    fn well_connected(
        &self,
        stations: &[NodeId],
        bad: &BTreeSet<Pair>,
        enough: usize,
    ) -> Option<Vec<NodeId>> {
        let fit = |id: &NodeId| !self.out.contains(id);
        without_pairs(stations.iter().copied().filter(fit).collect(), bad, enough)
    }

    fn serves_promptly(&self, witness: NodeId, stations: &[NodeId]) -> bool {
        let slow =
            |&id: &NodeId| self.slow.contains(&(id, witness)) || self.slow.contains(&(witness, id));
        !self.out.contains(&witness) && !stations.iter().any(slow)
    }
}

/// An exact search: the station with the most bad pairs goes, or else all its partners do.
fn without_pairs(ids: Vec<NodeId>, bad: &BTreeSet<Pair>, enough: usize) -> Option<Vec<NodeId>> {
    if ids.len() < enough {
        return None;
    }
    let paired = |a: NodeId, b: NodeId| bad.contains(&(a, b)) || bad.contains(&(b, a));
    let partners = |id| ids.iter().filter(|&&other| paired(id, other)).count();
    let Some((1.., worst)) = ids.iter().map(|&id| (partners(id), id)).max() else {
        return Some(ids);
    };
    let keeping = |keep: &dyn Fn(NodeId) -> bool| {
        without_pairs(ids.iter().copied().filter(|&id| keep(id)).collect(), bad, enough)
    };
    keeping(&|id| id != worst).or_else(|| keeping(&|id| !paired(id, worst)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_station_can_account_for_many_late_messages() {
        let star = [(0, 1), (2, 0), (0, 3)].into();
        assert_eq!(without_pairs(vec![0, 1, 2, 3, 4], &star, 4), Some(vec![1, 2, 3, 4]));
    }

    #[test]
    fn separate_late_messages_need_a_station_each() {
        let apart = [(0, 1), (2, 3)].into();
        assert_eq!(without_pairs(vec![0, 1, 2, 3, 4], &apart, 4), None);
        assert!(without_pairs(vec![0, 1, 2, 3, 4], &apart, 3).is_some());
    }
}
