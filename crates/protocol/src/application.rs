//! Gathering the decides and stamps of one slot into a checked proof.

use std::collections::BTreeMap;

use basin_reading::{Roster, Signature, WitnessQuorum};

use crate::generation::Lineage;
use crate::motion::{Motion, Permit, PermitProof, Resolution, Stage};
use crate::seats::Seat;
use crate::statement::Statement;
use crate::tally::{Endorsements, Tally};

#[derive(Default)]
pub struct Application {
    /// Sent here by stations, when the reach has no witnesses.
    decides: Tally<Motion>,
    stamps: Tally<Motion>,
    /// The decides that each witness attached to its stamp, unchecked.
    attached: BTreeMap<Seat, Resolution>,
}

impl Application {
    pub fn add_decide(
        &mut self,
        electors: &Roster,
        from: Seat,
        motion: Motion,
        signature: Signature,
    ) -> Option<Permit> {
        motion.stampers(electors).0.is_empty().then_some(())?;
        let resolution =
            Stage::Final.resolve(&mut self.decides, electors, from, motion, signature)?;
        Some(Permit::from_checked(PermitProof { resolution, stamps: Endorsements::default() }))
    }

    /// Whether no motion could have a majority, even with every witness that has not been heard.
    /// `closed` says of each witness whether it has closed the slot.
    pub fn is_deadlocked(&self, closed: impl ExactSizeIterator<Item = bool>) -> bool {
        let majority = WitnessQuorum::of(closed.len()).majority();
        let unheard = (0..).zip(closed).filter(|(seat, closed)| !closed && !self.stamps.has(*seat));
        let most = self.stamps.values().map(|motion| self.stamps.count(motion)).max();
        most.is_some_and(|most| most + unheard.count() < majority)
    }

    /// Whether two motions have true quorums of decides, which cannot be on a timely network.
    pub fn has_rivals(&self, lineage: &Lineage) -> bool {
        let is_true = |it: &&Resolution| {
            lineage.permitters(&it.motion).is_some_and(|by| it.check(Stage::Final, by).is_ok())
        };
        let copies = || self.attached.values();
        let Some(first) = copies().next() else { return false };
        let differ = |a: &Resolution, b: &Resolution| a.motion != b.motion;
        if copies().all(|it| !differ(it, first)) {
            return false;
        }
        let true_ones: Vec<_> = copies().filter(is_true).collect();
        true_ones.windows(2).any(|pair| differ(pair[0], pair[1]))
    }

    pub fn has_stamp_of(&self, stamper: Seat) -> bool {
        self.stamps.has(stamper)
    }

    pub fn add_stamp(
        &mut self,
        electors: &Roster,
        from: Seat,
        (motion, signature): (Motion, Signature),
        decides: Option<Endorsements>,
    ) -> Option<Permit> {
        self.stamps.add(from, motion.clone(), signature);
        if let Some(decides) = decides.filter(|it| it.0.len() == electors.quorum().honest_alone()) {
            self.attached.insert(from, Resolution { motion: motion.clone(), decides });
        }
        self.attached.values().find(|attached| attached.motion == motion)?;
        let signed = || Statement::Stamp(&motion).bytes(electors.reach);
        let (stampers, needed) = motion.stampers(electors);
        let stamps = self.stamps.certify(&motion, stampers, needed, signed)?;
        // Checking uses a copy up, so a witness's bad copy is checked once.
        let mut copies = self.attached.extract_if(.., |_, attached| attached.motion == motion);
        let (_, resolution) =
            copies.find(|(_, copy)| copy.check(Stage::Final, electors).is_ok())?;
        Some(Permit::from_checked(PermitProof { resolution, stamps }))
    }
}
