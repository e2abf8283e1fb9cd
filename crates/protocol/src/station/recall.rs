//! A station that has left the roster, and is called back to sign with a share that it still has.
//!
//! It hears of no outcome, trial or waiver, so a permit alone is not enough for it. It signs only in
//! a hearing to which a quorum of the present stations have summoned it, each of which has saved
//! a permit and would give a share itself. So it signs for no slot that they could not have signed had
//! they all had shares, and it need save nothing. That the level is the only one rests on the permit.

use std::collections::BTreeMap;

use basin_reading::{Epoch, NodeKey};

use super::hearings::Rolls;
use crate::context::Cx;
use crate::motion::{Permit, PermitProof, Slot};
use crate::offence::Offence;
use crate::seats::{Seats, seat_of};
use crate::signing::Signer;
use crate::wire::{Hearing, Signing};

#[derive(Default)]
pub struct Recall {
    summoners: BTreeMap<Hearing, Seats>,
    signers: BTreeMap<Hearing, Signer>,
    permits: BTreeMap<Slot, Permit>,
}

impl Recall {
    /// How many hearings of one epoch a station may summon to.
    const MAX_SUMMONSES: usize = 32;

    /// Whether it has agreed to sign for this slot.
    pub fn serves(&self, slot: Slot) -> bool {
        self.signers.keys().any(|hearing| hearing.slot == slot)
    }

    pub fn tick(&mut self, now: Epoch) {
        self.summoners.retain(|hearing, _| hearing.epoch.abs_diff(now) <= 1);
        self.signers.retain(|hearing, _| hearing.epoch.abs_diff(now) <= 1);
        self.permits.retain(|slot, _| self.signers.keys().any(|hearing| hearing.slot == *slot));
    }

    pub fn receive(
        &mut self,
        cx: &mut Cx,
        rolls: Rolls,
        from: NodeKey,
        (hearing, signing): (Hearing, Signing),
    ) -> Result<(), Offence> {
        let chairs = rolls.chairs(hearing);
        let Some(seat) = seat_of(&chairs.stations, &from) else { return Ok(()) };
        match (signing, self.signers.get_mut(&hearing)) {
            (Signing::Request { attempt, signers }, Some(signer)) => {
                signer.take_request(chairs, seat, attempt, signers)?;
                self.give_shares(cx, rolls, hearing.slot);
            }
            (Signing::Nudge, None) if rolls.bench(hearing).is_some() => {
                let its_own = (self.summoners.iter())
                    .filter(|(at, seats)| at.epoch == hearing.epoch && seats.contains(seat));
                if its_own.count() < Self::MAX_SUMMONSES {
                    let summoners = self.summoners.entry(hearing).or_default();
                    summoners.insert(seat);
                    if summoners.len() >= chairs.quorum().honest_alone() {
                        self.offer(cx, rolls, hearing);
                    }
                }
            }
            _ => {}
        }
        Ok(())
    }

    pub fn take_permit(
        &mut self,
        cx: &mut Cx,
        rolls: Rolls,
        proof: PermitProof,
    ) -> Result<(), Offence> {
        let slot = proof.resolution.motion.slot();
        if !self.permits.contains_key(&slot) {
            proof.resolution.motion.check_form(cx.charter)?;
            self.permits.extend(proof.check(rolls.lineage)?.map(|permit| (slot, permit)));
            self.give_shares(cx, rolls, slot);
        }
        Ok(())
    }

    fn offer(&mut self, cx: &mut Cx, rolls: Rolls, hearing: Hearing) {
        let Some((_, share)) = rolls.keeper.reserve_holding(hearing) else { return };
        let wants_permit = !self.permits.contains_key(&hearing.slot);
        let signer = self.signers.entry(hearing).or_insert_with(|| Signer::new(hearing));
        for (seat, spare) in rolls.spares(hearing.slot, hearing.epoch) {
            if spare == hearing {
                signer.offer(cx, rolls.chairs(hearing), share, seat, wants_permit);
            }
        }
    }

    fn give_shares(&mut self, cx: &mut Cx, rolls: Rolls, slot: Slot) {
        let Some(permit) = self.permits.get(&slot) else { return };
        for (hearing, signer) in self.signers.iter_mut().filter(|(it, _)| it.slot == slot) {
            let Some(holding) = rolls.keeper.reserve_holding(*hearing) else { continue };
            let chairs = rolls.chairs(*hearing);
            for seat in signer.requesters(chairs) {
                signer.answer(cx, chairs, seat, holding, permit);
            }
        }
    }
}
