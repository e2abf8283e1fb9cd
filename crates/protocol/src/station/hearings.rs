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
        let roster = self.lineage.roster_at(epoch);
        let others = roster.stations.len().saturating_sub(roster.quorum().one_honest());
        let last = leaders(roster, epoch).split_off(others);
        let spare = |(rank, seat)| {
            Some((seat, Hearing { slot, epoch, shares: self.spare_shares(slot, epoch, rank)? }))
        };
        (0..).zip(last).filter_map(spare).collect()
    }

    /// What is likeliest to serve comes first, and has every coordinator. Then they take turns.
    fn spare_shares(self, slot: Slot, epoch: Epoch, rank: u64) -> Option<Shares> {
        let (reserve, late) = (self.keeper.reserve(), epoch.checked_sub(slot.epoch)?);
        let in_turn = |turn: u64, all: Vec<Shares>| {
            Some(all[turn.wrapping_add(rank).checked_rem(all.len() as u64)? as usize])
        };
        match slot.topic {
            Topic::Scorecard | Topic::Succession(0) => None,
            Topic::Reading if late == 0 => {
                let in_force = self.lineage.generation_at(epoch)?;
                in_force.charge.ancestors.first().map(|it| Shares::Ancestor(it.generation))
            }
            // A station's rank falls by one in each epoch, so its turn must rise by two.
            Topic::Reading => in_turn(epoch.wrapping_mul(2), reserve.ancestors().collect()),
            Topic::Succession(_) if late == 0 => None,
            Topic::Succession(_) if late % 2 == 1 || !self.keeper.has_pleas() => {
                Some(Shares::Successor)
            }
            Topic::Succession(_) => {
                let results = [Shares::Clocked, Shares::Quick];
                in_turn(late / 2, reserve.ancestors().chain(results).collect())
            }
        }
    }
}
