//! Which hearings a slot gets in an epoch, and who coordinates and signs in each.
//!
//! Every sharing fits the one key, and none signs without a permit, so the choice has no bearing on
//! what is signed. The *usual* hearing takes the shares in force. But too few honest stations may
//! hold those, and then the stations that are last in line coordinate *spare* hearings with others.
//! Both groups are large enough to hold an honest station. Nobody takes offers for more than one
//! spare hearing of a slot at a time.

use basin_reading::{Epoch, NodeKey, Roster};

use crate::generation::Lineage;
use crate::keeper::Keeper;
use crate::motion::{Slot, Topic};
use crate::seats::{Seat, seat_of};
use crate::signing::leaders;
use crate::wire::{Hearing, Shares};

/// All that says who sits in a hearing.
#[derive(Clone, Copy)]
pub struct Rolls<'a> {
    pub lineage: &'a Lineage,
    pub keeper: &'a Keeper,
}

impl<'a> Rolls<'a> {
    /// The roster whose seats the coordinators have.
    pub fn chairs(self, hearing: Hearing) -> &'a Roster {
        let heir = self.lineage.heir().filter(|_| hearing.shares == Shares::Successor);
        heir.unwrap_or_else(|| self.lineage.roster_at(hearing.epoch))
    }

    pub fn chair_of(self, hearing: Hearing, station: &NodeKey) -> Option<Seat> {
        seat_of(&self.chairs(hearing).stations, station)
    }

    /// Whether a station has no part in a hearing unless it is [summoned](super::recall).
    pub fn is_recalled(self, hearing: Hearing, station: &NodeKey) -> bool {
        matches!(hearing.shares, Shares::Ancestor(_)) && self.chair_of(hearing, station).is_none()
    }

    /// Whether a station takes offers in a hearing.
    pub fn may_coordinate(self, hearing: Hearing, station: &NodeKey) -> bool {
        let is_called = |seat| self.spares(hearing.slot, hearing.epoch).contains(&(seat, hearing));
        hearing.is_usual() || self.chair_of(hearing, station).is_some_and(is_called)
    }

    /// The roster whose seats the signers have: those who were dealt the hearing's shares. Across a
    /// swap of an honest station, a quorum of honest holders may need the one that comes or has gone.
    pub fn bench(self, hearing: Hearing) -> Option<&'a Roster> {
        match hearing.shares {
            Shares::InForce | Shares::Successor => Some(self.chairs(hearing)),
            _ => self.keeper.reserve().holders(hearing).map(|holders| &holders.roster),
        }
    }

    /// The spare hearings of an epoch, each with its coordinator.
    pub fn spares(self, slot: Slot, epoch: Epoch) -> Vec<(Seat, Hearing)> {
        let spare = |(rank, seat)| {
            Some((seat, Hearing { slot, epoch, shares: self.spare_shares(slot, epoch, rank)? }))
        };
        last_in_line(self.lineage.roster_at(epoch), epoch).filter_map(spare).collect()
    }

    /// What is likeliest to serve comes first, and has every coordinator. Then they take turns.
    fn spare_shares(self, slot: Slot, epoch: Epoch, rank: u64) -> Option<Shares> {
        let (reserve, late) = (self.keeper.reserve(), epoch.checked_sub(slot.epoch)?);
        match slot.topic {
            Topic::Scorecard | Topic::Succession(0) => None,
            Topic::Reading if late == 0 => {
                let in_force = self.lineage.generation_at(epoch)?;
                in_force.charge.ancestors.first().map(|it| Shares::Ancestor(it.generation))
            }
            Topic::Reading => in_turn_by_epoch(epoch, rank, reserve.ancestors().collect()),
            Topic::Succession(_) if late == 0 => None,
            Topic::Succession(_) if late % 2 == 1 || !self.keeper.has_pleas() => {
                Some(Shares::Successor)
            }
            Topic::Succession(_) => {
                let results = [Shares::Clocked, Shares::Quick];
                in_turn(late / 2, rank, reserve.ancestors().chain(results).collect())
            }
        }
    }
}

/// The coordinators of an epoch's spare hearings, each after its rank among them.
fn last_in_line(roster: &Roster, epoch: Epoch) -> impl Iterator<Item = (u64, Seat)> {
    let others = roster.stations.len().saturating_sub(roster.quorum().one_honest());
    (0..).zip(leaders(roster, epoch).split_off(others))
}

fn in_turn(turn: u64, rank: u64, all: Vec<Shares>) -> Option<Shares> {
    Some(all[turn.wrapping_add(rank).checked_rem(all.len() as u64)? as usize])
}

/// A station's rank falls by one in each epoch, so its turn must rise by two.
fn in_turn_by_epoch(epoch: Epoch, rank: u64, all: Vec<Shares>) -> Option<Shares> {
    in_turn(epoch.wrapping_mul(2), rank, all)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use basin_reading::{Member, ReachId};

    use super::*;

    fn roster_of(size: u8) -> Roster {
        let member = |number| {
            let (name, peer, http) = Default::default();
            Member { name, key: NodeKey([number; 32]), peer, http }
        };
        Roster {
            reach: ReachId(1),
            generation: 1,
            first_epoch: 0,
            from_epoch: 0,
            stations: (0..size).map(member).collect(),
            witnesses: Vec::new(),
            sharing_digest: [0; 32],
        }
    }

    #[test]
    fn spare_coordinators_outnumber_the_liars_in_a_reach_of_any_size() {
        for roster in (3..=31).map(roster_of) {
            let seats: BTreeSet<Seat> = last_in_line(&roster, 9).map(|(_, seat)| seat).collect();
            let size = roster.stations.len();
            assert!(seats.len() > roster.quorum().max_faulty(), "{seats:?} of {size}");
        }
    }

    /// It may be the only honest one, and any ancestor the only one with enough honest holders.
    #[test]
    fn a_spare_coordinator_tries_every_ancestor_in_as_many_epochs() {
        for (size, ancestors) in [(7, 2), (8, 3), (29, 4), (30, 2), (30, 5)] {
            let roster = roster_of(size);
            let all: Vec<_> = (1..=ancestors).map(Shares::Ancestor).collect();
            for first in 0..u64::from(size) {
                let (_, newest) = last_in_line(&roster, first).last().unwrap();
                let tried = (first..first + ancestors).filter_map(|epoch| {
                    let (rank, _) = last_in_line(&roster, epoch).find(|(_, it)| *it == newest)?;
                    in_turn_by_epoch(epoch, rank, all.clone())
                });
                let tried = Vec::from_iter(BTreeSet::from_iter(tried));
                assert_eq!(tried, all, "{size} stations, from epoch {first}");
            }
        }
    }
}
