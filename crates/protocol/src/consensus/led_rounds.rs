//! A round with a leader, from the locks that it is shown to the prevotes on its proposal (C3, C4).

use super::locks::newest_locks;
use super::poll::{Poll, PollId};
use super::{
    Ballot, Consensus, FIRST_ROUND, Heading, Line, Lock, MAX_MOTIONS, Message, Motion, Output,
    Phase, Proposal, Round, Span, Value, Vote, leader, led_times, round_at,
};
use crate::identity::verify;
use crate::offence::{Offence, require};
use crate::statement::Signed;

impl<V: Value + PartialEq> Consensus<V> {
    /// C3: as a round begins, the witness shows the leader its locks, and says if it cannot swear.
    pub(super) fn show_locks(
        &mut self,
        line: &impl Line<Value = V>,
        now_ms: u64,
        span: Span,
        open: &[Span],
    ) -> Vec<Output<V>> {
        let Some(roster) = line.voting_roster(span) else { return Vec::new() };
        let (round, generation) = (round_at(roster, now_ms), roster.generation);
        let id = self.enter(line, now_ms, (span, round, generation));
        if id.is_none_or(|id| std::mem::replace(&mut self.poll(id).has_shown_locks, true)) {
            return Vec::new();
        }
        // The locks that can bar a fresh value go first, and then those on the most urgent slots.
        let ranked =
            self.locks.all().rev().filter(|it| !line.gives_way(&it.value)).filter_map(|it| {
                Some((
                    it.value.is_empty(),
                    open.iter().position(|span| span.overlaps(it.span))?,
                    it,
                ))
            });
        let mut ranked = Vec::from_iter(ranked);
        ranked.sort_by_key(|&(is_empty, place, _)| (is_empty, place));
        let locks = Vec::from_iter(ranked.into_iter().take(MAX_MOTIONS).map(|it| it.2.clone()));
        let unsworn = open.iter().find(|it| cannot_swear(line, round, **it));
        let unsworn = unsworn.map(|&span| Message::CannotSwear { span, round, generation });
        let messages =
            (!locks.is_empty()).then_some(Message::Locks(locks)).into_iter().chain(unsworn);
        messages.map(|it| Output::Send(vec![leader(roster, round)], it)).collect()
    }

    /// C3: for each slot, the value of the newest earlier lock, or else a fresh one. Locks on empty values
    /// bar no fresh one, so a run of slots that has only those takes one motion.
    pub(super) fn lead(
        &self,
        line: &impl Line<Value = V>,
        id: PollId,
        open: &[Span],
    ) -> Option<Output<V>> {
        let roster = &self.polls[&id].roster;
        let is_ours = |span: &&Span| {
            line.voting_roster(**span).is_some_and(|it| it.generation == id.generation)
        };
        let is_citable = |lock: &&Lock<V>| {
            lock.round < id.round && line.vouching_roster(lock.span, lock.generation).is_some()
        };
        let locks: Vec<_> =
            self.locks.all().chain(self.shown.values().flatten()).filter(is_citable).collect();
        let barring = Vec::from_iter(locks.iter().copied().filter(|it| !it.value.is_empty()));
        let pieces =
            open.iter().filter(is_ours).flat_map(|span| newest_locks(*span, barring.clone()));
        let motion = |(span, barring): (Span, Option<&Lock<V>>)| {
            self.motion(line, id, span, barring.map_or(&[], |_| &locks))
        };
        let mut motions: Vec<_> = pieces.take(MAX_MOTIONS).filter_map(motion).collect();
        motions.retain(|it| !line.gives_way(it.value()));
        motions.sort_by_key(Motion::span);
        let proposal = Proposal { round: id.round, generation: id.generation, motions };
        (!proposal.motions.is_empty()).then(|| {
            let signed = Signed::new(proposal, roster.scope, &self.identity);
            Output::Send(roster.witness_keys(), Message::Proposal(signed))
        })
    }

    fn motion(
        &self,
        line: &impl Line<Value = V>,
        id @ PollId { round, .. }: PollId,
        span: Span,
        locks: &[&Lock<V>],
    ) -> Option<Motion<V>> {
        let is_closed = line.is_tentatively_closed(span);
        let may_follow = |value: &V| !is_closed || (value.is_empty() && !value.is_tentative());
        let citable = locks.iter().filter(|it| it.span.covers(span) && may_follow(&it.value));
        let is_unsworn = self.polls[&id].is_unsworn || cannot_swear(line, round, span);
        let tentative = V::tentative().filter(|_| is_unsworn && !is_closed);
        match (citable.max_by_key(|it| it.round), tentative) {
            (Some(&lock), Some(value)) if lock.value.is_empty() => {
                Some(Motion::Weakened(span, value, lock.clone()))
            }
            (Some(&lock), _) => Some(Motion::Cited(span, lock.clone())),
            (None, tentative) => {
                let closing = || line.closing(round).filter(|_| self.last_prevoted == Some(span));
                let value = tentative.or_else(|| line.fresh(round)).or_else(closing);
                value.map(|value| Motion::Fresh(span, value))
            }
        }
    }

    /// C4. Seeing is not voting: a proposal counts against another even if the witness cannot vote on it.
    pub(super) fn see(
        &mut self,
        line: &impl Line<Value = V>,
        now_ms: u64,
        signed: Signed<Heading>,
    ) -> Result<Option<PollId>, Offence> {
        let Signed { statement: heading @ Heading { round, generation, .. }, signature } = signed;
        let Some(roster) = line.roster_in_use(generation) else { return Ok(None) };
        let times = led_times(roster, round).ok_or(Offence::Malformed)?;
        let Some(id) = self.open_poll(now_ms, roster, (round, None), times) else {
            return Ok(None);
        };
        let poll = self.poll(id);
        if poll.heading.is_none_or(|first| first.statement != heading) {
            let is_signed = verify(
                &leader(roster, round),
                &heading.signed_bytes::<V>(roster.scope),
                &signature,
            );
            require(is_signed, Offence::Forged)?;
            poll.is_contested |= poll.heading.get_or_insert(signed).statement != heading;
        }
        Ok(Some(id))
    }

    /// C4: keeps the round's first proposal, to be prevoted Δ later.
    pub(super) fn on_proposal(
        &mut self,
        line: &impl Line<Value = V>,
        now_ms: u64,
        Signed { statement: proposal, signature }: Signed<Proposal<V>>,
    ) -> Result<Vec<Output<V>>, Offence> {
        let are_apart = proposal.motions.is_sorted_by(|a, b| a.span().last < b.span().first);
        require(proposal.motions.len() <= MAX_MOTIONS && are_apart, Offence::Malformed)?;
        let heading = Signed { statement: proposal.heading(), signature };
        let Some(id) = self.see(line, now_ms, heading)? else { return Ok(Vec::new()) };
        let poll = self.poll(id);
        if poll.proposal.is_none() && !poll.is_contested {
            // Before its round, it might reach a witness with a slower clock too early to be kept.
            let begun_ms = now_ms.max(id.round);
            poll.pass_on_at_ms = Some(begun_ms);
            poll.prevote_at_ms = Some(begun_ms + poll.roster.consensus_delta_ms);
            poll.proposal = Some(proposal);
        }
        Ok(self.pass_on(now_ms, id).into_iter().collect())
    }

    /// C4: shows the others what the leader has signed, so that they notice a second proposal.
    pub(super) fn pass_on(&mut self, now_ms: u64, id: PollId) -> Option<Output<V>> {
        let (me, poll) = (self.identity.key(), self.poll(id));
        poll.pass_on_at_ms.take_if(|at_ms| *at_ms <= now_ms)?;
        let (leader, mut others) = (leader(&poll.roster, id.round), poll.roster.witness_keys());
        others.retain(|witness| *witness != leader && *witness != me && me != leader);
        Some(Output::Send(others, Message::Seen(poll.heading?)))
    }

    /// C4, Δ after the only proposal that it has seen.
    pub(super) fn prevote_proposal(
        &mut self,
        line: &impl Line<Value = V>,
        now_ms: u64,
        id: PollId,
    ) -> Vec<Output<V>> {
        let Poll { proposal: Some(proposal), is_contested: false, .. } = &self.polls[&id] else {
            return Vec::new();
        };
        let mut out = Vec::new();
        for motion in proposal.motions.clone() {
            let (span, value) = (motion.span(), motion.value());
            if self.enter(line, now_ms, (span, id.round, id.generation)) != Some(id) {
                continue;
            }
            let (is_grounded, cited_round) = match &motion {
                Motion::Fresh(..) => {
                    (line.check(span, value) == Ok(true) && line.approves(id.round, value), None)
                }
                Motion::Weakened(_, _, lock)
                    if !(value.is_tentative() && lock.value.is_empty()) =>
                {
                    continue;
                }
                Motion::Cited(_, lock) | Motion::Weakened(_, _, lock) => {
                    let is_earlier = lock.round < id.round && lock.span.covers(span);
                    (is_earlier && Self::is_genuine(line, lock) == Ok(true), Some(lock.round))
                }
            };
            if is_grounded
                && !line.contradicts(span, value)
                && !self.locks.bar(span, value, cited_round)
            {
                self.last_prevoted = Some(span);
                out.extend(self.prevote(line, now_ms, id, span, value.clone()));
            }
        }
        out
    }

    /// C4: a witness whose lock was passed over, by a proof of the tentative value, swears once three others
    /// have. Otherwise one dead witness beside it would leave the slot undecided for good.
    ///
    /// Had its lock been settled, that proof would take three faults of five. The oaths add that at least
    /// two of those are lies or unseen losses, which is as much as a witness needs after losing a lock (C5).
    pub(super) fn join_the_oaths(
        &mut self,
        line: &impl Line<Value = V>,
        now_ms: u64,
        id: PollId,
        ballot @ Ballot { span, .. }: Ballot,
    ) -> Vec<Output<V>> {
        let Poll { votes, roster, .. } = &self.polls[&id];
        let oaths = votes.get(&Vote(Phase::Prevote, ballot)).map_or(0, |it| it.0.len());
        let may_join = id.round != FIRST_ROUND
            && oaths >= roster.witness_quorum().reassuring()
            && line.is_tentatively_closed(span);
        let is_freed = |value: &V| {
            value.digest() == ballot.value
                && self.locks.bar(span, value, None)
                && !line.contradicts(span, value)
        };
        let value = may_join.then(|| line.fresh(id.round)).flatten().filter(is_freed);
        value.map(|it| self.prevote(line, now_ms, id, span, it)).unwrap_or_default()
    }

    /// Whether it has lately prevoted the tentative value on any of these slots, or is locked on it.
    pub fn is_closing(&self, span: Span) -> bool {
        let voted =
            self.polls.values().flat_map(|it| &it.values).map(|(it, value)| (it.span, value));
        let mut backed = voted.chain(self.locks.all().map(|it| (it.span, &it.value)));
        backed.any(|(its, value)| its.overlaps(span) && value.is_tentative())
    }
}

/// Whether only the tentative value would get this witness's prevote, of those that can close these slots afresh.
fn cannot_swear<L: Line>(line: &L, round: Round, span: Span) -> bool {
    L::Value::tentative().is_some()
        && !line.is_tentatively_closed(span)
        && line.fresh(round).is_some_and(|it| line.contradicts(span, &it))
}
