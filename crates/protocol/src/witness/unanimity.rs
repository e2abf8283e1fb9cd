//! A witness's part in the unanimous permit, which spares the stations their wait (A6, C2).
//!
//! A station waits so that an honest witness can hold its level before any rival. A precommit in round 0
//! says that beforehand: its witness knew no rival, has saved the proposal, and shows it to every station.
//! `tests/unanimous_model.rs` finds a second reading without any one of those three.

use basin_reading::{NodeKey, Signature};

use super::conflicts;
use crate::agreement::Proposal;
use crate::consensus::{FIRST_ROUND, Lock, Message, Output, Phase, Vote};
use crate::history::Learned;
use crate::offence::Offence;
use crate::statement::Statement;
use crate::verdict::{Proof, Verdict};
use crate::view::{Effect, View};

fn precommitted(output: &Output<Verdict>) -> Option<&Proposal> {
    match output {
        Output::Send(_, Message::Precommit(lock, _)) if lock.round == FIRST_ROUND => {
            Some(&lock.value.grounded()?.proposal)
        }
        _ => None,
    }
}

/// Takes any precommit of round 0 out of `outputs` if its level has a rival. Returns what must be done
/// before the others leave. As a rule the epoch is open, and its proposal is `in_hand` already (A8).
pub fn guard_precommits(
    view: View,
    outputs: &mut Vec<Output<Verdict>>,
    in_hand: impl Fn(&Proposal) -> bool,
) -> Vec<Effect> {
    let proposals = outputs.iter().filter_map(precommitted).filter(|it| !in_hand(it));
    let shown = proposals.flat_map(|it| conflicts::on_proposals(view, vec![it.clone()]));
    let effects = shown.flatten().collect();
    let has_a_rival = |it: &Proposal| view.known.history.proposals.rival(it).is_some();
    outputs.retain(|it| !precommitted(it).is_some_and(has_a_rival));
    effects
}

/// The epoch's permit with this further precommit, which the consensus needs no more.
pub fn add_precommit(
    view: View,
    from: NodeKey,
    (lock, signature): (&Lock<Verdict>, Signature),
) -> Option<Result<Effect, Offence>> {
    let (held, ballot) = (view.known.history.permit(lock.span.first)?.settled(), lock.ballot());
    let roster = view.known.rosters.get(held.generation).filter(|_| held.ballot() == ballot)?;
    let seat = roster.witness_seat(&from).filter(|it| !held.votes.0.contains_key(it))?;
    let checked = Vote(Phase::Precommit, ballot).check(roster.vote_scope(), &from, &signature);
    Some(checked.map(|()| {
        let mut settled = held.clone();
        settled.votes.0.insert(seat, signature);
        Effect::Made(Box::new(Learned::Settled(Proof::of_checked(settled, &view.known.rosters))))
    }))
}
