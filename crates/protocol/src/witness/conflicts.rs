//! A witness warns each station that is about to sign a second level (A7).
//!
//! It does so for any epoch and any station, whether or not it may vote, since it only shows what
//! proves itself. A station waits just Δ, so each answer goes before the write that its echo causes.

use std::collections::BTreeMap;

use basin_reading::{Epoch, NodeKey, Outcome};

use crate::agreement::{Echo, Proposal};
use crate::machine::Lane;
use crate::offence::{Offence, require};
use crate::view::{Effect, Knowledge, View};
use crate::wire::{Conflict, Message, ToStation, ToWitness};

#[derive(Default)]
pub struct Conflicts {
    /// The open epoch and the log's next slot when each station was last shown the newest record. That
    /// is long, and one showing covers every epoch under a page.
    shown_the_log: BTreeMap<NodeKey, (Epoch, u64)>,
}

impl Conflicts {
    pub fn on_echo(
        &mut self,
        view: View,
        from: NodeKey,
        echo: &Echo,
    ) -> Result<Vec<Effect>, Offence> {
        let answer = |message| Effect::to_stations(vec![from], message);
        let conflict = self.conflict(view, from, &echo.proposal);
        let mut effects = Vec::from_iter(conflict.map(|it| {
            // The echoed level's own signature warns of nothing, so it need not be timely.
            let agrees = matches!(it, Conflict::Signed { level_mm, .. } if level_mm == echo.proposal.level_mm);
            let lane = if agrees { Lane::Resent } else { Lane::Urgent };
            Effect::SendOn(lane, vec![from], Message::ToStation(ToStation::Conflict(it)))
        }));
        if echo.has_prevotes() {
            effects.extend(on_proposals(view, vec![echo.proposal.clone()])?);
        } else if view.lacks_proposal(&echo.proposal) {
            effects.push(answer(ToStation::AskPrevotes(echo.proposal.epoch)));
        }
        Ok(effects)
    }

    fn conflict(&mut self, view: View, station: NodeKey, echoed: &Proposal) -> Option<Conflict> {
        let (Knowledge { log, history, .. }, epoch) = (view.known, echoed.epoch);
        if log.state().is_paged(epoch) {
            let now = (view.epoch(), log.next_slot());
            self.shown_the_log.retain(|_, then| *then == now);
            let is_new = self.shown_the_log.insert(station, now).is_none();
            return log.head().filter(|_| is_new).map(|it| Conflict::Paged(Box::new(it.clone())));
        }
        if let Some(Outcome::Signed { level_mm, signature }) = view.ledger.outcome(epoch) {
            return Some(Conflict::Signed { epoch, level_mm, signature });
        }
        history.proposals.rival(echoed).cloned().map(Conflict::Rival)
    }
}

/// Checks and saves those that it lacks of one epoch's proposals. Lying witnesses may have shown them
/// to a few stations only, so it shows all, which then need no witness to refuse another level (A8).
pub fn on_proposals(view: View, shown: Vec<Proposal>) -> Result<Vec<Effect>, Offence> {
    let are_rivals = shown.is_sorted_by(|a, b| a.epoch == b.epoch && a.level_mm != b.level_mm);
    require(shown.len() <= 2 && are_rivals, Offence::Malformed)?;
    let mut genuine = Vec::new();
    for proposal in shown {
        if view.lacks_proposal(&proposal) && proposal.counts_as_a_rival(&view.known.rosters)? {
            genuine.push(proposal);
        }
    }
    let show = |it: &Proposal| {
        Effect::to_stations(peers(view, false), ToStation::Conflict(Conflict::Rival(it.clone())))
    };
    let mut effects = Vec::from_iter(genuine.iter().map(show));
    effects.extend(save(view, genuine));
    Ok(effects)
}

fn peers(view: View, are_witnesses: bool) -> Vec<NodeKey> {
    let peers = view.known.peers.iter().filter(|(_, it)| it.is_witness == are_witnesses);
    peers.map(|(key, _)| *key).collect()
}

/// Saves checked proposals of one epoch. If that makes two it tells the other witnesses, which would
/// otherwise wait for a signature that the stations refuse (C6).
pub fn save(view: View, mut checked: Vec<Proposal>) -> Vec<Effect> {
    let Knowledge { history, .. } = view.known;
    checked.retain(|it| view.lacks_proposal(it));
    let rivals = checked.first().and_then(|first| {
        let second = checked.get(1).or(history.proposals.rival(first))?;
        let rivals = ToWitness::Rivals(vec![first.clone(), second.clone()]);
        Some(Effect::to_witnesses(peers(view, true), rivals))
    });
    rivals.into_iter().chain(checked.into_iter().map(Effect::Proposed)).collect()
}
