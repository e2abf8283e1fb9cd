//! From which epoch a teller may back the readings of a generation that has changed the tellers.
//!
//! A successor that took several polls is dated back, and the old tellers may have backed readings
//! up to the poll that gave it its permit. Its signature does not say which poll that was. So a
//! teller goes by the earlier of two bounds:
//!
//! - The epoch after that poll, if it is shown the permit's stamps. This needs no clock.
//! - The epoch after the one in which it learned of the signature. Nobody stamps the successor
//!   before the last epoch that it backed is over, so this holds on a clock up to an epoch behind.

use std::collections::BTreeMap;

use basin_reading::{Epoch, NodeKey};
use serde::{Deserialize, Serialize};

use super::tellers_of;
use crate::generation::Lineage;
use crate::motion::{Claim, Motion, Permit};
use crate::offence::Offence;
use crate::statement::Statement;
use crate::tally::Endorsements;

/// A successor's permit, without what the signed generation holds too. Not yet checked.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Clearance {
    pub generation: u64,
    pub poll: Epoch,
    pub stamps: Endorsements,
}

impl Clearance {
    pub fn of(permit: &Permit) -> Option<Self> {
        let (generation, poll) = (permit.motion().successor()?.number(), permit.motion().epoch);
        Some(Self { generation, poll, stamps: permit.proof().stamps.clone() })
    }

    /// `None` unless both the generation and its predecessor are known.
    fn check(&self, lineage: &Lineage) -> Option<Result<(), Offence>> {
        let electors = &lineage.get(self.generation.checked_sub(1)?)?.generation.roster;
        let claim = Claim::Successor(Box::new(lineage.get(self.generation)?.generation.clone()));
        let motion = Motion { generation: electors.generation, epoch: self.poll, claim };
        let (tellers, needed) = motion.stampers(electors);
        Some(self.stamps.check(tellers, needed, &Statement::Stamp(&motion).bytes(electors.reach)))
    }
}

#[derive(Default)]
pub struct Clearances {
    /// For each known generation, the first epoch that may be backed.
    first: BTreeMap<u64, Epoch>,
    /// Each station's last. It may come before its generation.
    unchecked: BTreeMap<NodeKey, Clearance>,
}

impl Clearances {
    /// A teller that has skipped a generation backs nothing of the one before. It may have stamped the
    /// skipped one, and the later signature has spent the lock that fenced its epochs off.
    pub fn allow(&self, generation: u64, epoch: Epoch) -> bool {
        let next = self.first.keys().find(|known| **known > generation);
        self.first.get(&generation).is_some_and(|first| *first <= epoch)
            && next.is_none_or(|next| *next == generation + 1)
    }

    pub fn take(&mut self, lineage: &Lineage, from: NodeKey, clearance: Clearance) {
        let stations = || lineage.newest_roster().stations.iter().chain(lineage.incoming());
        self.unchecked.retain(|key, _| stations().any(|station| station.key == *key));
        if stations().any(|station| station.key == from) {
            self.unchecked.insert(from, clearance);
        }
    }

    /// Call before [`Clearances::allow`], at every event.
    pub fn advance(&mut self, lineage: &Lineage, now: Epoch) {
        self.first.retain(|generation, _| lineage.get(*generation).is_some());
        for generation in lineage.numbers() {
            let first = self
                .first
                .entry(generation)
                .or_insert_with(|| if keeps_tellers(lineage, generation) { 0 } else { Epoch::MAX });
            *first = (*first).min(now + 1);
        }
        self.unchecked.retain(|_, clearance| {
            let Some(first) = self.first.get_mut(&clearance.generation) else { return true };
            let is_of_use = now < *first && clearance.poll < *first - 1;
            if is_of_use && clearance.check(lineage) == Some(Ok(())) {
                *first = clearance.poll + 1;
            }
            false
        });
    }
}

/// The first generation has no readings to share with another.
fn keeps_tellers(lineage: &Lineage, generation: u64) -> bool {
    let tellers = |number| lineage.get(number).map(|signed| tellers_of(&signed.generation.roster));
    generation == 1 || tellers(generation) == tellers(generation - 1)
}
