//! Keeping a coordinator's calls until the station can answer them (A6, S2, S3).
//!
//! A call for a reading comes during the station's wait as a rule, and may overtake its proposal.

use std::collections::BTreeSet;

use basin_reading::{Epoch, NodeKey};

use super::consent::{Consent, permit};
use super::{Station, is_signable};
use crate::history::Learned;
use crate::machine::Action;
use crate::offence::Offence;
use crate::signing::{Call, Offer, Reply, Subject, Topic};
use crate::verdict::{Permit, Precommits, Proof};
use crate::view::{Effect, View};
use crate::wire::ToWitness;

/// The most calls that it keeps of one coordinator. A liar can push out only its own.
const MAX_PENDING_CALLS: usize = 16;

pub struct PendingCall {
    from: NodeKey,
    call: Call,
    level_mm: Option<i32>,
    /// They are checked once the station holds their proposal.
    unchecked: Option<Precommits>,
    /// The epoch that was open when it came.
    came_in: Epoch,
}

impl Station {
    /// The nonce for this witness's first attempt, on the newest sharing that the station holds (A1).
    pub(super) fn offers_with_a_report(&mut self, witness: NodeKey, epoch: Epoch) -> Vec<Offer> {
        Vec::from_iter(self.holder.vault().shares().next_back().map(|held| {
            let subject = (Topic::Reading(epoch), held.name.id.slot);
            let Reply { sharing, commitment, .. } =
                self.signer.offer(witness, subject, &held.share, &mut self.entropy);
            Offer { sharing, commitment }
        }))
    }

    /// Only keeps the call. [`Self::prepare_answers`] and [`Self::answer_calls`] follow.
    pub fn on_call(
        &mut self,
        view: View,
        from: NodeKey,
        call: Call,
        shown: Option<(i32, Option<Precommits>)>,
    ) {
        let mut own = (0..self.calls.len()).filter(|at| self.calls[*at].from == from);
        if let Some(oldest) = own.nth_back(MAX_PENDING_CALLS - 1) {
            self.calls.remove(oldest);
        }
        let ((level_mm, unchecked), came_in) = (shown.unzip(), view.epoch());
        self.calls.push(PendingCall {
            from,
            call,
            level_mm,
            unchecked: unchecked.flatten(),
            came_in,
        });
    }

    /// Makes the permits that the calls complete, and echoes those that it held without an echo. The
    /// node must save these permits before it asks for the answers (S4).
    pub fn prepare_answers(&mut self, view: View) -> Vec<Effect> {
        let (mut effects, mut permitted) = (Vec::new(), BTreeSet::new());
        for PendingCall { from, call, unchecked, .. } in &mut self.calls {
            let Topic::Reading(epoch) = call.topic else { continue };
            if !is_signable(view, epoch) || permitted.contains(&epoch) {
                continue;
            }
            if let Some(held) = permit(view, epoch) {
                effects.extend(
                    held.grounded().into_iter().flat_map(|it| self.echoes.begin(view, it, None)),
                );
            } else if let Some(checked) = self.echoes.of(epoch)
                && let Some(precommits) = unchecked.take()
            {
                match Permit::of_proposal(checked, precommits, &view.known.rosters) {
                    Ok(Some(permit)) => {
                        permitted.insert(epoch);
                        effects
                            .push(Effect::Made(Box::new(Learned::Settled(Proof::Permit(permit)))));
                    }
                    Ok(None) => {}
                    Err(offence) => effects.push(Effect::Act(Action::Blame(*from, offence))),
                }
            }
        }
        effects
    }

    /// Answers each call that need wait no longer.
    pub fn answer_calls(&mut self, view: View) -> Vec<Effect> {
        self.note_awake(view);
        let mut effects = Vec::new();
        for pending in std::mem::take(&mut self.calls) {
            let (from, call) = (pending.from, &pending.call);
            let reply = match self.consent(view, call.topic, pending.level_mm) {
                Consent::Given(subject) => self.reply(view, from, call, Some(&subject)),
                Consent::Expected if call.attempt.is_none() => self.reply(view, from, call, None),
                Consent::Expected | Consent::Undecided => {
                    self.calls.push(pending);
                    continue;
                }
                Consent::Refused(why) => {
                    effects.extend(why.map(|why| Effect::Send(vec![from], *why)));
                    continue;
                }
            };
            effects.extend(match reply {
                Ok(reply) => {
                    reply.map(|it| Effect::to_witnesses(vec![from], ToWitness::Signing(it)))
                }
                Err(offence) => Some(Effect::Act(Action::Blame(from, offence))),
            });
        }
        effects
    }

    /// A share for an attempt on this subject, or else an offer. `None` without a share of the key.
    fn reply(
        &mut self,
        view: View,
        from: NodeKey,
        call: &Call,
        subject: Option<&Subject>,
    ) -> Result<Option<Reply>, Offence> {
        // A share signs whatever becomes of the log. But after a fork a slot may have two (K5).
        let (vault, listed) = (self.holder.vault(), view.known.log.state().sharing(call.sharing));
        let held = listed.and_then(|it| vault.share_of(it)).or_else(|| vault.share(call.sharing));
        let Some(held) = held else { return Ok(None) };
        let Some((attempt, subject)) = call.attempt.as_ref().zip(subject) else {
            let subject = (call.topic, call.sharing);
            return Ok(Some(self.signer.offer(from, subject, &held.share, &mut self.entropy)));
        };
        let share = (call.sharing, &held.sharing, &held.share);
        let reply = self.signer.sign(from, subject, share, attempt, &mut self.entropy)?;
        self.shares_given += u64::from(reply.is_some());
        Ok(reply)
    }

    pub(super) fn note_awake(&mut self, view: View) {
        self.signer.note_awake(view.now, view.known.rosters.schedule().period_ms);
    }

    /// At each tick, it drops the calls and nonces that are of no more use.
    pub(super) fn renew_signer(&mut self, view: View) {
        let is_recent = |epoch: Epoch| epoch.saturating_add(1) >= view.epoch();
        self.calls.retain(|it| is_recent(it.came_in));
        self.signer.renew(|coordinator, topic| {
            let is_open = match topic {
                // In an outage the nonces of its reports must not push out the others.
                Topic::Reading(epoch) => {
                    let has_a_level =
                        self.echoes.of(epoch).is_some() || permit(view, epoch).is_some();
                    view.ledger.outcome(epoch).is_none() && (is_recent(epoch) || has_a_level)
                }
                Topic::Page(epoch) => view.ledger.page(epoch).is_none(),
                Topic::Challenge(_, epoch) => is_recent(epoch),
                Topic::Voucher(roster) => {
                    crate::voucher::subject(&view.known.rosters, view.now.unix_ms, roster).is_some()
                }
            };
            is_open && view.known.peers.contains_key(coordinator)
        });
    }
}
