//! The sharings with which a permit can be signed when too few honest stations hold the usual one.
//!
//! The ancestors usually serve, with the help of stations that have left. If those are gone, only a
//! ceremony can gather a quorum again, and its result cannot be elected while an earlier successor
//! waits for its signature. So the latest results are in the reserve too, elected or not.

use std::collections::VecDeque;

use basin_reading::{Epoch, Roster};
use basin_threshold::Sharing;

use super::Charge;
use crate::generation::Generation;
use crate::wire::{Hearing, Shares};

/// A sharing, and those to whom it was dealt.
pub struct Holders {
    pub roster: Roster,
    pub sharing: Sharing,
}

/// Liars can have a quick result confirmed at some stations only, so that they differ on which is
/// the latest. It therefore has its own turn, beside that of the attempts that end by the clock.
#[derive(Default)]
pub struct Reserve {
    /// The newest is first.
    ancestors: Vec<Holders>,
    pub(super) clocked: Results,
    pub(super) quick: Results,
}

/// Each with the first epoch that begins after its attempt has ended everywhere. The newest is first.
#[derive(Default)]
pub(super) struct Results(VecDeque<(Epoch, Holders)>);

impl Results {
    /// The hearings of two epochs are open at once, while the next result comes.
    const KEPT: usize = 3;

    pub fn add(&mut self, from: Epoch, result: &Generation) {
        let Generation { roster, sharing, .. } = result.clone();
        self.0.push_front((from, Holders { roster, sharing }));
        self.0.truncate(Self::KEPT);
    }

    fn latest(&self, epoch: Epoch) -> Option<&Holders> {
        self.0.iter().find(|(from, _)| *from <= epoch).map(|(_, holders)| holders)
    }
}

impl Reserve {
    /// An ancestor's stations are found by putting those that have left back in their seats.
    pub(super) fn of(roster: &Roster, charge: &Charge) -> Self {
        let (mut roster, mut ancestors) = (roster.clone(), Vec::new());
        for ancestor in &charge.ancestors {
            roster.generation = ancestor.generation;
            if let Some((seat, departed)) = &ancestor.departed
                && let Some(station) = roster.stations.get_mut(usize::from(*seat))
            {
                station.clone_from(departed);
            }
            ancestors.push(Holders { roster: roster.clone(), sharing: ancestor.sharing.clone() });
        }
        Self { ancestors, ..Self::default() }
    }

    pub fn ancestors(&self) -> impl Iterator<Item = Shares> {
        self.ancestors.iter().map(|it| Shares::Ancestor(it.roster.generation))
    }

    /// Of the sharing that a hearing names, if it is in the reserve.
    pub fn holders(&self, hearing: Hearing) -> Option<&Holders> {
        let results = || (self.clocked.latest(hearing.epoch), self.quick.latest(hearing.epoch));
        match hearing.shares {
            Shares::InForce | Shares::Successor => None,
            Shares::Ancestor(of) => self.ancestors.iter().find(|it| it.roster.generation == of),
            Shares::Clocked => results().0.or(results().1),
            Shares::Quick => results().1.or(results().0),
        }
    }
}
