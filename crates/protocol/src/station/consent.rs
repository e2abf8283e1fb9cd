//! What a station may sign (S1). Every share that it gives passes through here.

use std::collections::BTreeSet;

use basin_reading::{Epoch, NodeKey, Outcome, Reading};

use super::{Station, is_signable};
use crate::challenge;
use crate::consensus::FIRST_ROUND;
use crate::history::Learned;
use crate::pages;
use crate::signing::{Subject, Topic};
use crate::verdict::Permit;
use crate::view::View;
use crate::voucher;
use crate::wire::{Message, ToWitness};

pub enum Consent {
    Given(Subject),
    /// It has echoed the level, and may offer a nonce. A share needs the permit, and unless that is
    /// unanimous, the end of the wait.
    Expected,
    /// The call may have overtaken its proposal.
    Undecided,
    /// The message shows the caller why.
    Refused(Option<Box<Message>>),
}

/// The one permit that the station has saved for the epoch.
pub fn permit<'a>(View { known, .. }: View<'a>, epoch: Epoch) -> Option<&'a Permit> {
    known.history.precommitted(epoch..=epoch).next().or(known.history.permit(epoch))
}

/// A6: whether every witness that could warn the station has said already that it knew no rival.
/// `tests/unanimous_model.rs` shows what each condition is for.
pub fn is_unanimous(view: View, permit: &Permit, told: &BTreeSet<NodeKey>) -> bool {
    let (epoch, settled) = (permit.reading().epoch, permit.settled());
    let roster = view.known.rosters.at(epoch);
    // Liars may hide the rosters that seat a newcomer, so those that it only dials count too.
    let voters = settled.votes.seats().keys(&roster.witnesses);
    let is_everybodys = permit.has_every_vote_of(roster)
        && view.known.peers.keys().chain(told).all(|witness| voters.contains(witness));
    // A witness may have lost its disk since an earlier epoch, and a warning under a newer roster
    // may have come before that roster did.
    let is_fresh =
        epoch == view.epoch() && roster.is_common_knowledge(roster.known_since_ms, epoch);
    settled.round == FIRST_ROUND && is_fresh && is_everybodys
}

/// O15: whether the level rests on the reports of the roster before a resize, whose limit on liars has ended.
/// R3 allows that roster until the next, and lying witnesses could use it for years.
fn is_of_a_former_size(View { known, .. }: View, permit: &Permit) -> bool {
    let size = permit.grounded().and_then(|it| it.proposal.outdated_by(&known.rosters));
    size.zip(known.log.erasure()).is_some_and(|(size, it)| it.keep().generation >= size.generation)
}

impl Station {
    /// For a reading, `level_mm` is the level that the caller has named.
    pub(super) fn consent(&mut self, view: View, topic: Topic, level_mm: Option<i32>) -> Consent {
        let subject = match topic {
            Topic::Reading(epoch) => return self.consent_to_a_reading(view, epoch, level_mm),
            Topic::Page(first_epoch) => self.true_page(view, first_epoch),
            Topic::Challenge(nonce, epoch) => {
                challenge::own(&view.known.rosters, view.epoch(), (nonce, epoch))
                    .map(|own| Subject::challenge(view.known.rosters.charter().reach, &own))
            }
            Topic::Voucher(roster) => {
                voucher::subject(&view.known.rosters, view.now.unix_ms, roster)
            }
        };
        subject.map_or(Consent::Refused(None), Consent::Given)
    }

    /// The rule is the same for a leaver, and for an epoch of any age (A6, S5).
    fn consent_to_a_reading(&self, view: View, epoch: Epoch, level_mm: Option<i32>) -> Consent {
        let refusal = |why| Consent::Refused(Some(Box::new(why)));
        if let Some(Outcome::Signed { level_mm, signature }) = view.ledger.outcome(epoch) {
            return refusal(Message::news(Learned::Signed { epoch, level_mm, signature }));
        }
        if !is_signable(view, epoch) || epoch < self.paged_before {
            return Consent::Refused(None);
        }
        // Beyond the bound there may be two permits. A share for the other would look spoiled.
        let is_named = |it: &&Permit| level_mm.is_none_or(|mm| mm == it.reading().level_mm);
        let proposals = &view.known.history.proposals;
        match permit(view, epoch).filter(is_named) {
            // Up to data format 6, the stations had agreed on a level before it was permitted.
            Some(old) if old.grounded().is_none() => Consent::Given(Subject::reading(old)),
            _ if proposals.is_contested(epoch) => refusal(Message::ToWitness(ToWitness::Rivals(
                proposals.of(epoch).cloned().collect(),
            ))),
            Some(permit) if is_of_a_former_size(view, permit) => Consent::Refused(None),
            Some(permit) if self.may_sign_by(view, permit) => {
                Consent::Given(Subject::reading(permit))
            }
            _ if self.echoes.of(epoch).is_some() => Consent::Expected,
            _ => Consent::Undecided,
        }
    }

    fn may_sign_by(&self, view: View, permit: &Permit) -> bool {
        let Reading { epoch, level_mm, .. } = permit.reading();
        self.echoes.has_waited(epoch, level_mm)
            || self.echoes.told(epoch, level_mm).is_some_and(|it| is_unanimous(view, permit, it))
    }

    /// The settled page that begins here, if it is unsigned and agrees with the archive (K7, K8).
    fn true_page(&mut self, view: View, first_epoch: Epoch) -> Option<Subject> {
        let (known, ledger) = (view.known, view.ledger);
        if ledger.page(first_epoch).is_some() {
            return None;
        }
        if self.page.as_ref().is_none_or(|it| it.topic() != Topic::Page(first_epoch)) {
            let page = &pages::settled(first_epoch, &known.log, ledger)?;
            let is_true = pages::is_true(page, known.rosters.charter(), &known.log, ledger)
                && self.signed_in_time.allows(page, &known.rosters, ledger, view.epoch());
            self.page = is_true.then(|| Subject::page(page));
        }
        self.page.clone()
    }
}
