//! Checking what the witnesses show a station about a level (A6, A7).

use std::collections::BTreeSet;
use std::sync::Arc;

use basin_reading::{Epoch, NodeKey};

use super::consent::{is_unanimous, permit};
use super::{Station, is_signable, takes_part};
use crate::agreement::{Grounded, Instance, Proposal, ReportList, Reports};
use crate::consensus::Settled;
use crate::history::Learned;
use crate::log::{Record, check_head};
use crate::offence::Offence;
use crate::verdict::{Permit, Precommits, Proof};
use crate::view::{Effect, View};

impl Station {
    /// Echoes the epoch's first sound proposal, and saves it. Any other is only a rival (A6).
    pub fn on_proposal(
        &mut self,
        view: View,
        from: NodeKey,
        mut shown: Grounded,
        precommits: Option<Precommits>,
    ) -> Result<Vec<Effect>, Offence> {
        if let Some(it) = precommits.as_ref().filter(|_| shown.proposal.prevotes.0.is_empty()) {
            shown.proposal.prevotes = it.votes.clone();
        }
        let (proposal, rosters) = (&shown.proposal, &view.known.rosters);
        // The signature may overtake the proposal. The echo then spares the station further copies.
        let is_wanted = takes_part(view, proposal.epoch) || is_signable(view, proposal.epoch);
        let Some(instance) = proposal.instance(rosters).filter(|_| is_wanted) else {
            return Self::on_rival(view, shown.proposal);
        };
        let seen = self.seen.of(view, &instance);
        let is_needed = is_signable(view, proposal.epoch) && permit(view, proposal.epoch).is_none();
        let permit_of = |checked| {
            let precommits = precommits.filter(|_| is_needed);
            precommits.map_or(Ok(None), |it| Permit::of_proposal(checked, it, rosters))
        };
        let keep = |permit| Effect::Made(Box::new(Learned::Settled(Proof::Permit(permit))));
        if let Some(checked) = self.echoes.of(proposal.epoch) {
            if let Some(seen) =
                seen.filter(|seen| shown.reports.levels_mm().any(|it| seen.lacks(it)))
            {
                shown.reports.check_signatures(&instance, &mut self.key_points)?;
                seen.extend(shown.reports.levels_mm());
            }
            let permit = permit_of(checked)?.map(keep);
            return Ok(Self::on_rival(view, shown.proposal)?.into_iter().chain(permit).collect());
        }
        let permit = permit_of(&shown)?;
        let unanimous = permit.as_ref().filter(|it| is_unanimous(view, it, &BTreeSet::new()));
        let is_checked =
            view.known.history.proposals.of(proposal.epoch).any(|held| held == proposal)
                || unanimous.map(Permit::settled).is_some_and(|it| {
                    (it.generation, &it.votes) == (proposal.generation, &proposal.prevotes)
                });
        if !is_checked {
            proposal.check(rosters)?;
        }
        shown.reports.check(&instance, proposal.level_mm, &mut self.key_points)?;
        seen.into_iter().for_each(|it| it.extend(shown.reports.levels_mm()));
        let is_unanimous = unanimous.is_some();
        if is_unanimous {
            self.promise.on_unanimous_permit(&instance, view.now.unix_ms);
        }
        let is_signed = view.ledger.signed_mm(proposal.epoch).is_some();
        // A promise that is too late for the witnesses would cost each of them a signature to send.
        let is_soon = |due_ms| due_ms < view.now.unix_ms + 5 * instance.roster.delta_ms() / 2;
        let due_ms = self.promise.due_ms(proposal.epoch);
        let is_spared = due_ms.is_some_and(|it| is_signed || (is_unanimous && is_soon(it)));
        let mut effects = self.echoes.begin(view, &shown, is_spared.then_some(from));
        if self.echoes.told(proposal.epoch, proposal.level_mm).is_some() {
            self.promise.settle(proposal.epoch);
        }
        effects.extend(permit.map(keep));
        Ok(effects)
    }

    /// Saves a proposal even if it has echoed none, since that level may have been signed (A7).
    pub fn on_rival(view: View, rival: Proposal) -> Result<Vec<Effect>, Offence> {
        let is_news =
            view.lacks_proposal(&rival) && rival.counts_as_a_rival(&view.known.rosters)?;
        Ok(Vec::from_iter(is_news.then_some(Effect::Proposed(rival))))
    }

    pub fn on_ask_for_prevotes(&mut self, view: View, epoch: Epoch) -> Vec<Effect> {
        Vec::from_iter(self.echoes.on_ask(view, epoch))
    }

    /// A witness keeps no proposals under a page, so its record must stop the station even if liars
    /// have forked the log, and the station's own log refuses that record (A7).
    pub fn on_paged(&mut self, view: View, head: &Settled<Record>) -> Result<(), Offence> {
        let known = view.known.log.state().first_unpaged().unwrap_or(0).max(self.paged_before);
        if let Some(first) = head.value.state.first_unpaged().filter(|first| *first > known)
            && check_head(head, &view.known.rosters, None)?
        {
            self.paged_before = first;
        }
        Ok(())
    }

    /// These reports are for scoring alone (K7).
    pub fn on_leftovers(
        &mut self,
        view: View,
        (epoch, generation): (Epoch, u64),
        list: &ReportList,
    ) -> Result<(), Offence> {
        let roster = view.known.rosters.vouching_for(&(epoch..=epoch), generation);
        let Some(roster) = roster.map(Arc::clone) else { return Ok(()) };
        let instance = Instance { epoch, roster };
        let Some(seen) = self.seen.of(view, &instance) else { return Ok(()) };
        let news = Vec::from_iter(
            list.iter().copied().filter(|(seat, it)| seen.lacks((*seat, it.level_mm))),
        );
        Reports::default().add(&instance, &news)?;
        seen.extend(news.iter().map(|(seat, it)| (*seat, it.level_mm)));
        Ok(())
    }
}
