//! The slots that a station is working on, and how each leaves: signed, missed or waived.

mod arrears;

use std::collections::BTreeMap;

use basin_reading::{Epoch, NodeKey, Signature};

use super::appeals::Appeals;
use super::hearings::Rolls;
use super::recall::Recall;
use super::sitting::{Court, PERMIT_LABEL, Sitting};
use super::trials::Trials;
use super::waivers::Waivers;
use crate::agreement::Hints;
use crate::context::Cx;
use crate::follower::{Follower, load};
use crate::keeper::Keeper;
use crate::motion::{Motion, Permit, PermitProof, Slot, Topic};
use crate::offence::Offence;
use crate::seats::{Seat, keys_of, seat_of};
use crate::signing::{FirstWave, Strikes};
use crate::tally::Endorsements;
use crate::wire::{Hearing, Message, Signing};
use crate::{Lane, Setup};

/// How the open epoch's agreement stands.
pub struct OpenEpoch {
    pub term: u64,
    /// Named once, when it becomes likely that the slow agreement will run to its end.
    pub failed_leader: Option<Seat>,
    /// A successor's signature would cut the agreement short, and so must wait.
    pub spares_reading: bool,
}

pub struct Docket {
    sittings: BTreeMap<Slot, Sitting>,
    waivers: Waivers,
    trials: Trials,
    pub appeals: Appeals,
    strikes: Strikes,
    first_wave: FirstWave,
    /// The latest generation that has left a reading's permit unsigned at its deadline.
    faltered: Option<u64>,
    recall: Recall,
    /// The last epoch in which one of these slots got its signature.
    fruitful: Epoch,
}

impl Docket {
    /// Past slots without a permit beyond this many are not taken up.
    const MAX_SITTINGS: usize = 64;
    /// How many old permits are retried at a time, or shown in answer to one question.
    const MAX_RETRIED: usize = 4;

    pub fn load(setup: &Setup) -> Self {
        // They were checked before they were saved, perhaps against a roster since forgotten.
        let permits =
            load::<PermitProof>(setup, PERMIT_LABEL).into_iter().map(Permit::from_checked);
        Self {
            sittings: permits.map(|it| (it.motion().slot(), Sitting::restored(it))).collect(),
            waivers: Waivers::load(setup),
            trials: Trials::default(),
            appeals: Appeals::load(setup),
            strikes: Strikes::default(),
            first_wave: FirstWave::default(),
            faltered: None,
            recall: Recall::default(),
            fruitful: 0,
        }
    }

    pub fn wake_at_ms(&self) -> u64 {
        let arrears_ms = self.trials.wake_at_ms().min(self.appeals.wake_at_ms());
        self.sittings.values().map(Sitting::wake_at_ms).fold(arrears_ms, u64::min)
    }

    /// The timer has rung, so the mail has been read.
    pub fn wake(&mut self) {
        self.sittings.values_mut().for_each(Sitting::wake);
    }

    pub fn permits(&self) -> impl DoubleEndedIterator<Item = &Permit> {
        self.sittings.values().filter_map(Sitting::permit)
    }

    /// The latest permit for a successor that this station holds.
    pub fn permitted_succession(&self) -> Option<&Permit> {
        self.permits().rfind(|permit| permit.motion().successor().is_some())
    }

    /// The sitting of a slot that may yet be signed.
    fn open(&mut self, cx: &Cx, follower: &Follower, slot: Slot) -> Option<&mut Sitting> {
        if !self.sittings.contains_key(&slot) {
            let now = cx.epoch();
            let room =
                self.sittings.len() < Self::MAX_SITTINGS || slot.epoch >= now.saturating_sub(1);
            let known = match slot.topic {
                // An epoch before the first never gets an outcome, so its sitting would stay.
                Topic::Reading | Topic::Scorecard => (follower.lineage.newest())
                    .is_some_and(|it| slot.epoch >= it.generation.roster.first_epoch),
                Topic::Succession(of) => of == follower.newest_generation(),
            };
            let given_up = self.waivers.bars(slot) && !Appeals::are_held(cx);
            let over = given_up || follower.is_settled(cx, slot);
            if slot.epoch > now + 1 || !room || !known || over {
                return None;
            }
        }
        let sitting = self.sittings.entry(slot).or_insert_with(|| Sitting::new(slot, cx.epoch()));
        sitting.touched = cx.epoch();
        Some(sitting)
    }

    /// Decides a motion of the open epoch.
    pub fn decide(&mut self, cx: &mut Cx, follower: &Follower, motion: Motion, hints: Hints) {
        let slot = motion.slot();
        let timely = slot.epoch == cx.epoch() && follower.may_speak_in(slot.epoch);
        let electors = follower.lineage.electors(&motion).filter(|_| timely);
        if let Some((electors, sitting)) = electors.zip(self.open(cx, follower, slot)) {
            sitting.decide(cx, electors, motion, hints.slow);
            self.strikes.suspect(hints.suspects);
        }
    }

    /// Blames the open epoch's `leader` for the lack of a certificate, and opens its reading's sitting.
    fn expect_slowness(&mut self, cx: &Cx, follower: &Follower, leader: Seat) -> Slot {
        let slot = Slot::reading(cx.epoch());
        self.strikes.suspect([leader].into_iter().collect());
        self.open(cx, follower, slot);
        slot
    }

    pub fn take_decide(
        &mut self,
        cx: &mut Cx,
        follower: &mut Follower,
        from: NodeKey,
        (motion, signature): (Motion, Signature),
    ) -> Result<(), Offence> {
        motion.check_form(cx.charter)?;
        let slot = motion.slot();
        let Some(electors) = follower.lineage.electors(&motion) else { return Ok(()) };
        let seat =
            seat_of(&electors.stations, &from).filter(|_| slot.epoch.abs_diff(cx.epoch()) <= 1);
        let Some(seat) = seat else { return Ok(()) };
        let sitting = self.open(cx, follower, slot).filter(|sitting| sitting.permit().is_none());
        let permit =
            sitting.and_then(|it| it.application.add_decide(electors, seat, motion, signature));
        self.grant(cx, follower, permit);
        Ok(())
    }

    /// A liar could stamp every past slot, so each stamper has only its part of half the docket.
    fn has_room_for(&self, cx: &Cx, slot: Slot, stamper: Seat, stampers: usize) -> bool {
        let is_old = |slot: &Slot| slot.epoch < cx.epoch().saturating_sub(1);
        let its_own = self.sittings.iter().filter(|(at, it)| {
            is_old(at) && it.permit().is_none() && it.application.has_stamp_of(stamper)
        });
        !is_old(&slot)
            || self.sittings.contains_key(&slot)
            || its_own.count() * stampers < Self::MAX_SITTINGS / 2
    }

    pub fn take_stamp(
        &mut self,
        cx: &mut Cx,
        follower: &mut Follower,
        from: NodeKey,
        stamp: (Motion, Signature),
        decides: Option<Endorsements>,
    ) -> Result<(), Offence> {
        stamp.0.check_form(cx.charter)?;
        let slot = stamp.0.slot();
        let Some(electors) = follower.lineage.permitters(&stamp.0) else { return Ok(()) };
        let (stampers, _) = stamp.0.stampers(electors);
        let seat =
            seat_of(stampers, &from).filter(|it| self.has_room_for(cx, slot, *it, stampers.len()));
        let Some(seat) = seat else { return Ok(()) };
        let sitting = self.open(cx, follower, slot).filter(|sitting| sitting.permit().is_none());
        let permit =
            sitting.and_then(|it| it.application.add_stamp(electors, seat, stamp, decides));
        self.grant(cx, follower, permit);
        Ok(())
    }

    pub fn take_permit(
        &mut self,
        cx: &mut Cx,
        follower: &mut Follower,
        keeper: &Keeper,
        from: NodeKey,
        proof: PermitProof,
    ) -> Result<(), Offence> {
        let slot = proof.resolution.motion.slot();
        if self.recall.serves(slot) {
            let rolls = Rolls { lineage: &follower.lineage, keeper };
            self.recall.take_permit(cx, rolls, proof)?;
        } else if let Some(signature) = follower.signature_of(cx, slot) {
            follower.serve(cx, Lane::Urgent, from, signature);
        } else if self.sittings.get(&slot).is_none_or(|sitting| sitting.permit().is_none()) {
            proof.resolution.motion.check_form(cx.charter)?;
            let permit = proof.check(&follower.lineage)?;
            self.grant(cx, follower, permit);
        } else if let Some(sitting) = self.sittings.get_mut(&slot)
            && slot.topic == Topic::Reading
            && sitting.rival.is_none()
            && sitting.motion().is_some_and(|held| held.claim != proof.resolution.motion.claim)
        {
            sitting.rival = proof.check(&follower.lineage)?;
        }
        Ok(())
    }

    fn grant(&mut self, cx: &mut Cx, follower: &Follower, permit: Option<Permit>) {
        let admitted = |permit: &Permit| {
            let Slot { epoch, topic } = permit.motion().slot();
            topic != Topic::Reading || self.trials.admits(cx, epoch, 0)
        };
        if let Some(permit) = permit.filter(admitted) {
            self.admit(cx, follower, permit);
        }
    }

    fn admit(&mut self, cx: &mut Cx, follower: &Follower, permit: Permit) {
        let slot = permit.motion().slot();
        // A reading is waived on the word of witnesses, so a permit for it proves that one of them
        // lied or forgot. Liars may then hold its signature, and it can be finished only if those
        // who waived it help.
        if slot.topic == Topic::Reading && !Appeals::are_held(cx) {
            self.waivers.withdraw(cx, slot.epoch);
        }
        if self.sittings.len() >= Self::MAX_SITTINGS {
            self.sittings
                .retain(|at, sitting| sitting.motion().is_some() || at.epoch + 1 >= cx.epoch());
        }
        if let Some(sitting) = self.open(cx, follower, slot) {
            sitting.grant(cx, permit);
        }
    }

    pub fn take_signing(
        &mut self,
        cx: &mut Cx,
        follower: &mut Follower,
        keeper: &Keeper,
        from: NodeKey,
        (hearing, signing): (Hearing, Signing),
    ) -> Result<(), Offence> {
        let Hearing { slot, epoch, .. } = hearing;
        if epoch.abs_diff(cx.epoch()) > 1 || epoch < slot.epoch {
            return Ok(());
        }
        let rolls = Rolls { lineage: &follower.lineage, keeper };
        if rolls.is_recalled(hearing, &cx.me()) {
            return self.recall.receive(cx, rolls, from, (hearing, signing));
        }
        let seat = match signing {
            Signing::Request { .. } => rolls.chair_of(hearing, &from),
            _ => rolls.bench(hearing).and_then(|bench| seat_of(&bench.stations, &from)),
        };
        let Some(seat) = seat else { return Ok(()) };
        // Any station can name any past slot, and must leave room for those that witnesses stamped.
        let room = self.sittings.len() < Self::MAX_SITTINGS / 2 || slot.epoch + 1 >= cx.epoch();
        if (room || self.sittings.contains_key(&slot))
            && let Some(sitting) = self.open(cx, follower, slot)
        {
            return sitting.receive(cx, rolls, hearing, seat, signing);
        }
        // Those who finish an attempt, or join the first, have been sent the signature already.
        let asking = match signing {
            Signing::Share { .. } => false,
            _ => from != cx.me(),
        };
        if let Some(signature) = follower.signature_of(cx, slot).filter(|_| asking) {
            follower.serve(cx, Lane::Urgent, from, signature);
        }
        Ok(())
    }

    /// A peer has sent a reading's signature, which is good. `term` is the open epoch's.
    pub fn note_signer(&mut self, follower: &Follower, peer: NodeKey, epoch: Epoch, term: u64) {
        let roster = follower.lineage.roster_at(epoch);
        let sitting = self.sittings.get_mut(&Slot::reading(epoch));
        let Some((sitting, seat)) = sitting.zip(seat_of(&roster.stations, &peer)) else { return };
        sitting.stop_waiting(seat);
        self.note_signature(epoch, term);
    }

    /// One that a relay hands in counts too, or a hoarding leader would be waited for in every epoch.
    pub fn note_signature(&mut self, epoch: Epoch, term: u64) {
        if let Some(wave) = self.sittings.get(&Slot::reading(epoch)).and_then(Sitting::last_wave) {
            self.first_wave.widen(term, epoch, wave);
        }
    }

    pub fn advance(&mut self, cx: &mut Cx, follower: &Follower, keeper: &Keeper, open: OpenEpoch) {
        let OpenEpoch { term, failed_leader, spares_reading } = open;
        let slow = failed_leader.map(|leader| self.expect_slowness(cx, follower, leader));
        if self.sittings.keys().any(|slot| slot.has_expired(cx)) {
            self.close_settled(cx, follower);
        }
        self.retry_readings(cx, follower, keeper);
        let first_wave = self.first_wave.at(term, cx.epoch());
        let is_barred = &|slot: Slot| match slot.topic {
            Topic::Succession(_) => spares_reading,
            _ => self.waivers.bars(slot) && !self.appeals.upholds(slot.epoch),
        };
        let (rolls, strikes) = (Rolls { lineage: &follower.lineage, keeper }, &self.strikes);
        let is_short = self.is_short_of_shares(cx, rolls);
        let court = Court { rolls, strikes, is_barred, is_short, slow, term, first_wave };
        for sitting in self.sittings.values_mut() {
            sitting.advance(cx, &court);
        }
        self.hear_appeals(cx, follower);
    }

    /// Liars can plead whenever they like, so a plea alone does not double the work of every epoch.
    /// The generation must have failed to sign in time, or be so new that it has had no chance to.
    /// Otherwise the usual hearing is given some time alone.
    fn is_short_of_shares(&self, cx: &Cx, Rolls { lineage, keeper }: Rolls) -> bool {
        let tick_ms = cx.charter.schedule.tick_ms(cx.epoch());
        let is_untried = keeper.learned_ms() + cx.charter.delta_ms >= tick_ms;
        is_untried || self.faltered == Some(lineage.roster_at(cx.epoch()).generation)
    }

    /// Keeps a few old permits in hearing, from when this station has a share to sign them with.
    /// Each that is signed makes room for the next, so a backlog does not wait for further ticks.
    ///
    /// Where too few honest stations hold shares, every hearing runs through all the liars in vain,
    /// and fills the links that the repair needs. So one goes ahead, until anything is signed.
    fn retry_readings(&mut self, cx: &Cx, follower: &Follower, keeper: &Keeper) {
        let now = cx.epoch();
        // A slot has one hearing in an epoch, which must not be spent on shares that are about to go.
        if self.permitted_succession().is_some_and(|it| it.motion().epoch + 1 == now) {
            return;
        }
        let share =
            || follower.lineage.generation_at(now).and_then(|it| keeper.holding(&it.sharing));
        let overdue = self.sittings.iter_mut().rev().filter(|(slot, sitting)| {
            slot.topic == Topic::Reading && slot.epoch < now && sitting.permit().is_some()
        });
        for (_, sitting) in overdue.take(if self.fruitful == now { Self::MAX_RETRIED } else { 1 }) {
            if follower.is_welcomed() && (share().is_some() || keeper.has_pleas()) {
                sitting.volunteer(cx);
            }
        }
    }

    /// A new epoch is open: permits that are still unsigned are shown to all, and tried again.
    pub fn tick(&mut self, cx: &mut Cx, follower: &Follower) {
        let now: Epoch = cx.epoch();
        self.close_settled(cx, follower);
        self.waivers.tidy(cx);
        self.trials.tidy(cx);
        self.recall.tick(now);
        let overdue = self.permits().map(Permit::motion).filter(|it| it.epoch < now);
        let readings = overdue.filter(|motion| motion.slot().topic == Topic::Reading);
        self.faltered = readings.map(|motion| motion.generation).max().max(self.faltered);
        self.appeals.tick(cx, follower.lineage.roster_at(now));
        self.sittings.retain(|_, it| it.permit().is_some() || it.touched.abs_diff(now) <= 2);
        let mut retries = if follower.is_welcomed() { Self::MAX_RETRIED } else { 0 };
        for (slot, sitting) in self.sittings.iter_mut().rev() {
            let overdue = slot.topic != Topic::Reading && slot.epoch < now;
            let retry = retries > 0 && overdue && sitting.permit().is_some();
            sitting.judge_signers(&mut self.strikes);
            sitting.tick(cx, retry);
            retries -= usize::from(retry);
            // Whoever lacks a reading asks, and is shown the permit. Nobody asks about a
            // succession. At the first tick its signature is most likely on its way.
            if let Some(permit) = sitting.permit().filter(|_| retry && slot.epoch + 1 < now) {
                let stations = keys_of(&follower.lineage.newest_roster().stations);
                let to = stations.into_iter().chain(follower.lineage.incoming().map(|it| it.key));
                cx.send(Lane::Bulk, to, Message::Permit(permit.proof().clone()));
            }
        }
    }

    pub fn close_settled(&mut self, cx: &mut Cx, follower: &Follower) {
        let settled = self.sittings.extract_if(.., |slot, _| follower.is_settled(cx, *slot));
        for (slot, mut sitting) in settled.collect::<Vec<_>>() {
            let signature = follower.signature_of(cx, slot);
            if signature.is_some() {
                self.fruitful = cx.epoch();
            }
            sitting.judge_signers(&mut self.strikes);
            sitting.close(cx, follower.lineage.roster_at(cx.epoch()), signature);
        }
    }
}
