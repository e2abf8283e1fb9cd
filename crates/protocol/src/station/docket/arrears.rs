//! Epochs that have ended without a reading here: what this station says of them, and when it
//! tries them, waives them, votes on them and marks them missed.

use std::collections::BTreeSet;

use basin_reading::{Epoch, NodeKey, Roster};
use rand_core::RngCore;

use super::{Docket, Sitting};
use crate::Lane;
use crate::context::Cx;
use crate::follower::{Finding, Follower};
use crate::motion::{Permit, PermitProof, Slot, Topic};
use crate::offence::Offence;
use crate::seats::{Seat, keys_of, seat_of};
use crate::statement::Statement;
use crate::station::appeals::Appeals;
use crate::station::trials::{Turn, countersign};
use crate::tally::Endorsements;
use crate::wire::{Ask, Citation, Claims, Doubt, Mask, Message, Stance, Verdict, Window};

impl Docket {
    fn reading(&self, epoch: Epoch) -> Option<&Sitting> {
        self.sittings.get(&Slot::reading(epoch))
    }

    fn holds_permit(&self, epoch: Epoch) -> bool {
        self.reading(epoch).is_some_and(|sitting| sitting.permit().is_some())
    }

    fn claims(&self, cx: &Cx, follower: &Follower, window: Window) -> Claims {
        follower.claims(cx, window, |it| (!self.holds_permit(it), self.waivers.covers(it)))
    }

    pub fn answer(&mut self, cx: &mut Cx, follower: &mut Follower, to: NodeKey, ask: Ask) {
        let is_station = seat_of(&follower.lineage.roster_at(cx.epoch()).stations, &to).is_some();
        // These go first, so that whoever says `missed` can show why.
        for precedent in self.appeals.precedents(ask.window, ask.wanted).filter(|_| is_station) {
            show_generation(cx, follower, to, precedent.stance.generation, ask.generation);
            let (round, chain) = (cx.epoch(), Endorsements::default());
            let citation =
                Message::Citation(Citation { precedent: precedent.clone(), round, chain });
            if precedent.stance.locks && !follower.serve(cx, Lane::Urgent, to, citation) {
                break;
            }
        }
        let claims = self.claims(cx, follower, ask.window);
        follower.answer(cx, to, ask, claims);
        if to == cx.me() || !is_station {
            return;
        }
        for permit in self.permits_to_show(cx, ask) {
            show_generation(cx, follower, to, permit.motion().generation, ask.generation);
            follower.serve(cx, Lane::Urgent, to, Message::Permit(permit.proof().clone()));
        }
    }

    /// The newest few. An appeal needs each permit to be everywhere a round before it is signed, so
    /// there a long backlog takes turns.
    fn permits_to_show(&self, cx: &mut Cx, ask: Ask) -> Vec<&Permit> {
        let sittings = ask.window.epochs(ask.wanted).rev().filter_map(|epoch| self.reading(epoch));
        let mut permits: Vec<_> =
            sittings.flat_map(|it| it.permit().into_iter().chain(&it.rival)).collect();
        if Appeals::are_held(cx) && permits.len() > Self::MAX_RETRIED {
            let skipped = cx.rng.next_u32() as usize % permits.len();
            permits.rotate_left(skipped);
        }
        permits.truncate(Self::MAX_RETRIED);
        permits
    }

    /// Epochs in which the witnesses have stamped rival motions, none of which can get a permit.
    fn deadlocked(&self, follower: &Follower, finding: &Finding) -> Mask {
        finding.window.sift(finding.unpermitted, |epoch| {
            let closed = finding.witnesses.iter().map(|it| it.refused & Window::bit(epoch) != 0);
            let application = self.reading(epoch).map(|sitting| &sitting.application);
            application
                .is_some_and(|it| it.is_deadlocked(closed) && it.has_rivals(&follower.lineage))
        })
    }

    /// Permits for two levels prove that the witnesses lack an honest majority, and then no `missed`
    /// is sure. Nobody signs against its own permit, so if two later hearings have brought no
    /// signature, the only other end is `unknown` for ever. Without witnesses, appeals see to this.
    fn give_up_torn(&self, cx: &mut Cx, follower: &mut Follower) {
        for (slot, sitting) in &self.sittings {
            let Some(permits) = sitting.permit().zip(sitting.rival.as_ref()) else { continue };
            let is_overdue = slot.epoch + 2 < cx.epoch() && cx.outcome(slot.epoch).is_none();
            if is_overdue && !Appeals::are_held(cx) {
                let stations = keys_of(&follower.lineage.roster_at(cx.epoch()).stations);
                for permit in <[_; 2]>::from(permits) {
                    cx.send(Lane::Bulk, stations.clone(), Message::Permit(permit.proof().clone()));
                }
                follower.mark_missed(cx, slot.epoch);
            }
        }
    }

    pub fn act_on(&mut self, cx: &mut Cx, follower: &mut Follower, finding: &Finding) {
        let Finding { window, missed, closed, unbacked, unpermitted, .. } = *finding;
        self.give_up_torn(cx, follower);
        if missed | closed | unpermitted == 0 {
            return;
        }
        let permitted = window.mask(|epoch| self.holds_permit(epoch));
        let missed = missed | (closed & !permitted);
        for epoch in window.epochs(missed) {
            follower.mark_missed(cx, epoch);
        }
        let tried = window.mask(|epoch| self.trials.has_ended(epoch));
        Self::doubt(cx, finding, unbacked & !(permitted | missed | tried));
        let unbacked = (unpermitted & tried) | self.deadlocked(follower, finding);
        if !follower.is_welcomed()
            || !self.waivers.add(cx, window, unbacked & !(permitted | missed))
        {
            return;
        }
        cx.count("basin_waivers_total");
        if Appeals::are_held(cx) {
            self.pledge(cx, follower, window, Stance::FIRST_ROUND, [self.waivers.of(window), 0]);
        } else {
            self.sittings.retain(|at, _| !self.waivers.bars(*at));
            follower.declare(cx, window, self.claims(cx, follower, window));
        }
    }

    fn pledge(
        &self,
        cx: &mut Cx,
        follower: &Follower,
        window: Window,
        round: Epoch,
        votes: [Mask; 2],
    ) {
        let generation = follower.lineage.roster_at(cx.epoch()).generation;
        for (verdict, epochs) in [Verdict::Miss, Verdict::Sign].into_iter().zip(votes) {
            let stance = Stance { generation, window, round, verdict, locks: false };
            self.appeals.pledge(cx, follower, stance, epochs);
        }
    }

    /// Once a round, votes on all that this station has a waiver, a permit or a precedent for.
    pub fn hear_appeals(&mut self, cx: &mut Cx, follower: &Follower) {
        let roster = follower.lineage.roster_at(cx.epoch());
        if !self.appeals.advance(cx, roster) || !follower.is_welcomed() {
            return;
        }
        let permitted = self.permits().map(|permit| Window::of(permit.motion().epoch));
        let windows = permitted.chain(self.waivers.windows()).chain(self.appeals.windows());
        for window in windows.collect::<BTreeSet<_>>() {
            let permitted = window.mask(|epoch| self.holds_permit(epoch));
            let torn =
                window.mask(|epoch| self.reading(epoch).is_some_and(|it| it.rival.is_some()));
            let held = [self.waivers.of(window), permitted, torn];
            let votes @ [to_miss, _] = self.appeals.vote(cx, roster, window, held);
            self.waivers.add(cx, window, to_miss);
            self.pledge(cx, follower, window, cx.epoch(), votes);
        }
    }

    fn doubt(cx: &mut Cx, finding: &Finding, epochs: Mask) {
        if epochs != 0 {
            let signed = |(seat, it): (Seat, &Claims)| Some((seat, it.refused, it.closing?));
            let closings = (0..).zip(&finding.witnesses).filter_map(signed).collect();
            let doubt = Doubt { window: finding.window, epochs, closings };
            cx.send(Lane::Urgent, [cx.me()], Message::Doubt(doubt));
        }
    }

    pub fn take_doubt(
        &mut self,
        cx: &mut Cx,
        follower: &mut Follower,
        from: NodeKey,
        doubt: &Doubt,
    ) -> Result<(), Offence> {
        // This station may be the only one that was shown the signature.
        for epoch in doubt.window.epochs(doubt.epochs).rev().take(Self::MAX_RETRIED) {
            if let Some(signature) = follower.signature_of(cx, Slot::reading(epoch)) {
                follower.serve(cx, Lane::Urgent, from, signature);
            }
            self.exhibit_again(cx, follower, from, epoch);
        }
        let (lineage, now) = (&follower.lineage, cx.epoch());
        if lineage.generation_at(now).is_none() {
            return Ok(());
        }
        // All must open the trial together, on whichever side of a swap of witnesses each is.
        let around = [now.saturating_sub(1), now, Epoch::MAX];
        let mut rosters = around.map(|at| lineage.roster_at(at)).to_vec();
        rosters.extend(lineage.heir());
        rosters.dedup_by(|one, other| one.witnesses == other.witnesses);
        rosters.into_iter().try_for_each(|roster| self.trials.call(cx, roster, from, doubt))
    }

    /// A peer that missed this station's trial holds one of its own, and takes no bare permit.
    fn exhibit_again(&self, cx: &mut Cx, follower: &mut Follower, to: NodeKey, epoch: Epoch) {
        let permit = self.reading(epoch).and_then(Sitting::permit);
        let me = seat_of(&follower.lineage.roster_at(cx.epoch()).stations, &cx.me());
        if let Some((permit, me)) = permit.zip(me).filter(|_| self.trials.has_ended(epoch)) {
            let chain = Endorsements(vec![(me, cx.sign(Statement::Exhibit(epoch)))]);
            let exhibit = Message::Exhibit { permit: permit.proof().clone(), chain };
            follower.serve(cx, Lane::Urgent, to, exhibit);
        }
    }

    pub fn take_exhibit(
        &mut self,
        cx: &mut Cx,
        follower: &Follower,
        proof: PermitProof,
        chain: Endorsements,
    ) -> Result<(), Offence> {
        let (Slot { epoch, topic }, length) = (proof.resolution.motion.slot(), chain.0.len());
        let news =
            topic == Topic::Reading && !self.holds_permit(epoch) && cx.outcome(epoch).is_none();
        if !news || !self.trials.admits(cx, epoch, length) {
            return Ok(());
        }
        let signed = Statement::Exhibit(epoch).bytes(cx.charter.reach);
        let check = |at| {
            let roster = follower.lineage.roster_at(at);
            chain.check(&roster.stations, length, &signed).map(|()| roster)
        };
        // A swap may have fallen within the trial.
        let roster = check(cx.epoch()).or_else(|_| check(cx.epoch().saturating_sub(2)))?;
        let Some(permit) = proof.clone().check(&follower.lineage)? else { return Ok(()) };
        self.admit(cx, follower, permit);
        if self.trials.is_open(epoch) {
            exhibit(cx, roster, proof, chain);
        }
        Ok(())
    }

    pub fn hold_trials(&mut self, cx: &mut Cx, follower: &mut Follower) {
        for turn in self.trials.advance(cx) {
            match turn {
                Turn::Opened(doubt) => {
                    self.open_trial(cx, follower.lineage.roster_at(cx.epoch()), doubt)
                }
                // The answers let this station waive the epochs, and then mark them missed.
                Turn::Ended(window, epochs) => {
                    window.epochs(epochs).take(1).for_each(|epoch| follower.want(cx, epoch));
                }
            }
        }
    }

    /// Has every other station open the trial too, and shows them any permit.
    fn open_trial(&self, cx: &mut Cx, roster: &Roster, doubt: Doubt) {
        let epochs = doubt.window.epochs(doubt.epochs);
        cx.count("basin_trials_total");
        cx.send(Lane::Urgent, keys_of(&roster.stations), Message::Doubt(doubt));
        for permit in epochs.filter_map(|epoch| self.reading(epoch)?.permit()) {
            exhibit(cx, roster, permit.proof().clone(), Endorsements::default());
        }
    }
}

fn exhibit(cx: &mut Cx, roster: &Roster, permit: PermitProof, mut chain: Endorsements) {
    let exhibit = Statement::Exhibit(permit.resolution.motion.epoch);
    let others = countersign(cx, roster, &mut chain, exhibit);
    cx.send(Lane::Urgent, others, Message::Exhibit { permit, chain });
}

/// A newcomer needs the roster of a permit's or a precedent's day to check it.
fn show_generation(cx: &mut Cx, follower: &mut Follower, to: NodeKey, number: u64, theirs: u64) {
    if let Some(old) = follower.lineage.get(number).filter(|_| number < theirs).cloned() {
        follower.serve(cx, Lane::Urgent, to, Message::Generation(Box::new(old)));
    }
}
