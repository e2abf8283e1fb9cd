//! The few things that are not owed, each known by what really happened in the run.
//!
//! Each says what is demanded instead. `tests/excuses.rs` brings each about, and plants a fault
//! right beside it, which the judge must still find.

use basin_protocol::keeper::Vault;
use basin_protocol::motion::{PermitProof, Slot};
use basin_protocol::statement::decode;
use basin_reading::{Epoch, Outcome, Roster};

use super::SETTLED_BY_MS;
use super::cell::honest;
use crate::sim::{NodeId, Role, World};

impl World {
    pub(in crate::sim) fn lacks_honest_witnesses(&self, roster: &Roster) -> bool {
        honest(self, &roster.witnesses).len() < roster.witness_quorum().majority()
    }

    /// The roster is dated back to an epoch at whose tick the last one's witnesses, having no honest
    /// majority, still kept its stamps from all these `stations`. Until then theirs is the only say.
    /// Instead the first epoch after they give the stamps is owed on time, signed roster or not.
    pub(super) fn awaits_lying_witnesses(
        &self,
        roster: &Roster,
        epoch: Epoch,
        stations: &[NodeId],
    ) -> bool {
        let (history, tick_ms) = (&self.history, self.charter.schedule.tick_ms(epoch));
        let stamped = stations.iter().map(|&id| history.stamped_ms.get(&(roster.generation, id)));
        let mut known = stamped.chain([history.first_served_ms.get(&roster.generation)]).flatten();
        let electors = roster.generation.checked_sub(1).and_then(|it| self.roster_of(it));
        known.all(|known_ms| *known_ms >= tick_ms)
            && electors.is_some_and(|it| self.lacks_honest_witnesses(&it))
    }

    /// Witnesses without an honest majority gave this station a permit, and got so many others to
    /// say `missed` that the rest cannot sign. Liars may hold the signature, so every answer but
    /// `unknown` could be wrong. Instead the station must keep the permit on its disk.
    pub(super) fn is_stranded(&self, id: NodeId, epoch: Epoch) -> bool {
        let Some((of_its_day, newest)) = self.roster_at(epoch).zip(self.roster()) else {
            return false;
        };
        let mut willing = honest(self, &newest.stations);
        willing.retain(|&id| self.node(id).outcome(epoch) != Some(Outcome::Missed));
        self.lacks_honest_witnesses(of_its_day)
            && willing.len() < newest.quorum().honest_alone()
            && self.awaits_signers(epoch)
            && self.keeps_permit(id, epoch)
    }

    fn keeps_permit(&self, id: NodeId, epoch: Epoch) -> bool {
        let mut saved = self.node(id).disk.values.values().filter_map(|bytes| decode(bytes));
        saved.any(|permit: PermitProof| permit.resolution.motion.slot() == Slot::reading(epoch))
    }

    /// An honest station has shown a permit, and none has had the reading.
    pub(super) fn awaits_signers(&self, epoch: Epoch) -> bool {
        self.history.epochs.get(&epoch).is_some_and(|record| !record.permitted.is_empty())
            && self.level_mm(epoch).is_none()
    }

    /// The honest witnesses are so split that a lying one decides whether there is a permit, and it
    /// will not say. It looks like an honest one that is cut off with a permit, where `missed` would
    /// be false. Instead the epoch must be settled once [it answers](Self::reform_witnesses).
    pub(super) fn hangs_on_a_silent_witness(&self, epoch: Epoch) -> bool {
        let Some((roster, record)) = self.roster().zip(self.history.epochs.get(&epoch)) else {
            return false;
        };
        let seated = || roster.witnesses.iter().filter_map(|it| self.id_of(&it.key));
        let silent = seated().filter(|&id| self.watch.has_ignored(id, epoch)).count();
        // One that has started since cannot tell that it, or the last in its seat, did not stamp.
        let has_forgotten = |id: &NodeId| {
            let mut since = self.history.epochs.range(epoch - 1..self.overdue_from(epoch));
            !record.stamps.contains_key(id) && since.any(|(_, it)| it.started.contains(id))
        };
        let forgetful = honest(self, &roster.witnesses).into_iter().filter(has_forgotten).count();
        let stamp = |id| record.stamps.get(&id).or(self.watch.shown_mm(id, epoch));
        let stamped = || seated().filter_map(stamp);
        let stamps = |level_mm| stamped().filter(|it| *it == level_mm).count();
        let majority = roster.witness_quorum().majority();
        let is_in_doubt = |most| most < majority && most + forgetful + silent >= majority;
        silent > 0
            && stamped().map(stamps).max().is_some_and(is_in_doubt)
            && record.permitted.is_empty()
            && !record.served.iter().any(|served| self.node(served.node).honest)
    }

    /// The first epoch before which this one has had the time to be settled, with no fault at all.
    fn overdue_from(&self, epoch: Epoch) -> Epoch {
        let calm_epochs = SETTLED_BY_MS.div_ceil(self.plan.period_ms);
        let is_overdue = |later: &Epoch| self.was_calm(later - calm_epochs..=later - 1);
        (epoch + 1 + calm_epochs..=self.epoch()).find(is_overdue).unwrap_or(Epoch::MAX)
    }

    /// A lost disk took one share of the only quorum that the honest ever had, while others lacked
    /// theirs from a recent fault. Then only liars can sign or deal. Instead every epoch must be
    /// settled that has no permit, and every reading must reach all.
    pub(super) fn has_lost_its_quorum(&self) -> bool {
        let is_excusable = |&epoch: &Epoch| {
            self.was_troubled(epoch - 1)
                && !self.was_a_repair_overdue(epoch - 1)
                && self.cell(epoch).is_some_and(|it| !it.within_bounds)
        };
        let enough = self.founding_roster().quorum().honest_alone();
        self.history.quorum_lost.as_ref().is_some_and(is_excusable)
            && self.history.share_holders.values().all(|ids| ids.len() < enough)
            && !self.honest_disks_hold_a_quorum()
    }

    /// Whether an honest station has been behind ever since some epoch that no fault of its own explains.
    fn was_a_repair_overdue(&self, epoch: Epoch) -> bool {
        let seated = |at| self.roster_at(at).map_or(Vec::new(), |it| honest(self, &it.stations));
        seated(epoch).iter().any(|id| {
            let past = self.history.epochs.range(..=epoch).rev();
            past.take_while(|(at, record)| record.behind.contains(id) && seated(**at).contains(id))
                .any(|(at, _)| !self.is_recovering(*id, *at))
        })
    }

    /// Of any one sharing of the key, counting stations that have left.
    pub(in crate::sim) fn honest_disks_hold_a_quorum(&self) -> bool {
        let disks = self.honest(Role::Station).into_iter().map(|id| &self.node(id).disk);
        let vaults: Vec<_> = disks.map(|disk| Vault::open(&disk.values)).collect();
        let mut sharings = vaults.iter().flat_map(Vault::tags).map(|tag| &tag.sharing);
        sharings.any(|sharing| {
            let holders = vaults.iter().filter(|vault| vault.share(sharing).is_some());
            self.key().is_some_and(|key| key.to_bytes() == sharing.group_key())
                && holders.count() >= sharing.threshold()
        })
    }
}
