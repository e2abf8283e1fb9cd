//! Epochs that have ended without a reading here: what this station says of them, and when it
//! tries them, waives them and marks them missed.

use basin_reading::{Epoch, NodeKey, Roster};

use super::{Docket, Sitting};
use crate::Lane;
use crate::context::Cx;
use crate::follower::{Finding, Follower};
use crate::motion::{PermitProof, Slot, Topic};
use crate::offence::Offence;
use crate::seats::{Seat, Seats, keys_of, seat_of};
use crate::statement::Statement;
use crate::station::trials::Turn;
use crate::tally::Endorsements;
use crate::wire::{Ask, Claims, Doubt, Mask, Message, Window};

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
        let claims = self.claims(cx, follower, ask.window);
        follower.answer(cx, to, ask, claims);
        if to == cx.me() || seat_of(&follower.lineage.roster_at(cx.epoch()).stations, &to).is_none()
        {
            return;
        }
        let permits =
            ask.window.epochs(ask.wanted).rev().filter_map(|it| self.reading(it)?.permit());
        for permit in permits.take(Self::MAX_RETRIED) {
            // A newcomer needs the roster of the permit's day to check it.
            let of_the_day = follower.lineage.get(permit.motion().generation);
            if let Some(old) =
                of_the_day.filter(|it| it.generation.number() < ask.generation).cloned()
            {
                follower.serve(cx, Lane::Urgent, to, Message::Generation(Box::new(old)));
            }
            follower.serve(cx, Lane::Urgent, to, Message::Permit(permit.proof().clone()));
        }
    }

    /// Epochs in which the witnesses have stamped rival motions, none of which can get a permit.
    fn deadlocked(&self, follower: &Follower, finding: &Finding) -> Mask {
        let is_deadlocked = |epoch: &Epoch| {
            let closed = finding.witnesses.iter().map(|it| it.refused & Window::bit(*epoch) != 0);
            let application = self.reading(*epoch).map(|sitting| &sitting.application);
            application
                .is_some_and(|it| it.is_deadlocked(closed) && it.has_rivals(&follower.lineage))
        };
        let epochs = finding.window.epochs(finding.unpermitted).filter(is_deadlocked);
        epochs.fold(0, |mask, epoch| mask | Window::bit(epoch))
    }

    pub fn act_on(&mut self, cx: &mut Cx, follower: &mut Follower, finding: &Finding) {
        let Finding { window, missed, closed, unbacked, hopeless, unpermitted, .. } = *finding;
        if missed | closed | hopeless | unpermitted == 0 {
            return;
        }
        let permitted = window.mask(|epoch| self.holds_permit(epoch));
        let missed = missed | (closed & !permitted);
        for epoch in window.epochs(missed) {
            follower.mark_missed(cx, epoch);
        }
        let tried = window.mask(|epoch| self.trials.has_ended(epoch));
        Self::doubt(cx, finding, unbacked & !(permitted | missed | tried));
        let shared = window.mask(|it| self.reading(it).is_some_and(Sitting::may_have_shared));
        let hopeless = if Self::permit_outranks_waiver(cx) { 0 } else { hopeless };
        let unbacked = (unpermitted & tried) | self.deadlocked(follower, finding);
        let waived = ((unbacked & !permitted) | (hopeless & !shared)) & !missed;
        if follower.is_welcomed() && self.waivers.add(cx, window, waived) {
            cx.count("basin_waivers_total");
            self.sittings
                .retain(|at, _| at.topic != Topic::Reading || !self.waivers.covers(at.epoch));
            follower.declare(cx, window, self.claims(cx, follower, window));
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
        let Some(in_force) = follower.lineage.generation_at(cx.epoch()) else { return Ok(()) };
        self.trials.call(cx, &in_force.roster, from, doubt)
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
    let signers: Seats = chain.0.iter().map(|(seat, _)| *seat).collect();
    let Some(me) = seat_of(&roster.stations, &cx.me()).filter(|me| !signers.contains(*me)) else {
        return;
    };
    chain.0.push((me, cx.sign(Statement::Exhibit(permit.resolution.motion.epoch))));
    let others = Seats::all(roster.stations.len()).without(signers).keys(&roster.stations);
    cx.send(Lane::Urgent, others, Message::Exhibit { permit, chain });
}
