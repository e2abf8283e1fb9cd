//! The agreements that a station takes part in, epoch after epoch.

use std::collections::BTreeMap;

use basin_reading::{Epoch, Member, NodeKey, Signature};

use super::margin::Margin;
use crate::agreement::terms::{Mandate, Term, Terms};
use crate::agreement::{Agreement, Hints, Round, Weights};
use crate::context::Cx;
use crate::epoch_set::EpochSet;
use crate::follower::Follower;
use crate::generation::Lineage;
use crate::motion::{Claim, Motion, Slot};
use crate::offence::Offence;
use crate::reputation::Reputation;
use crate::seats::{Seat, seat_of};
use crate::statement::Ballot;
use crate::wire::{Report, Step};
use crate::{Charter, Lane, Status};

#[derive(Default)]
pub struct Deliberation {
    /// Of the open epoch, and of the next if a peer's clock is a little ahead.
    agreements: BTreeMap<Epoch, (Seat, Agreement)>,
    /// Epochs that have had their agreement. None gets a second, whatever the clock does.
    joined: EpochSet,
    reported: EpochSet,
    /// Reports that came before their tick, by which time their epoch may be another generation's.
    early: BTreeMap<(Epoch, NodeKey), Report>,
    /// By generation: the one in force, and any that is about to be.
    terms: BTreeMap<u64, Terms>,
    /// The term of the last epoch that was joined, and whether this station led it.
    last_term: u64,
    leads: bool,
    stations_heard: usize,
    margin: Margin,
}

impl Deliberation {
    pub fn wake_at_ms(&self) -> u64 {
        let agreements = self.agreements.values().map(|(_, it)| it.wake_at_ms());
        agreements.chain(self.terms.values().map(Terms::wake_at_ms)).min().unwrap_or(u64::MAX)
    }

    pub fn report(&self, charter: &Charter, status: &mut Status) {
        self.margin.report(charter, status);
        status.stations_heard = self.stations_heard;
        status.metrics.insert("basin_term".into(), self.last_term);
        status.metrics.insert("basin_is_leader".into(), self.leads.into());
    }

    /// The term whose leader coordinates first in the open epoch. A station that has started since
    /// the tick has joined none, and goes by the newest.
    pub fn term(&self, cx: &Cx, lineage: &Lineage) -> u64 {
        let terms = lineage.speakers_at(cx.epoch()).and_then(|it| self.terms.get(&it.generation));
        let has_joined = self.joined.contains(cx.epoch());
        terms.map_or(0, |it| if has_joined { it.at(cx.epoch()).joined } else { it.newest() })
    }

    pub fn tick(&mut self, cx: &Cx, lineage: &Lineage) {
        for (generation, terms) in &mut self.terms {
            if let Some(roster) = lineage.speakers_of(*generation) {
                terms.tick(roster, cx.epoch());
            }
        }
    }

    /// Ends the agreements that have an outcome, and drops those that are past or superseded.
    pub fn tidy(&mut self, cx: &mut Cx, follower: &Follower, reputation: &mut Reputation) {
        let (lineage, now) = (&follower.lineage, cx.epoch());
        self.early.retain(|(epoch, _), _| (now..=now + 1).contains(epoch));
        for (epoch, (me, agreement)) in &mut self.agreements {
            if cx.outcome(*epoch).is_some() {
                let roster = lineage.roster_at(*epoch);
                let mut stranded = agreement.finish(roster);
                stranded.remove(*me);
                if let Some(signed) = follower.signature_of(cx, Slot::reading(*epoch)) {
                    cx.send(Lane::Urgent, stranded.keys(&roster.stations), signed);
                }
            }
        }
        for (epoch, (_, agreement)) in self.agreements.extract_if(..now, |_, _| true) {
            if let Some(signed) = lineage.get(agreement.generation()) {
                reputation.observe(cx, &signed.generation.roster, epoch, agreement.reports());
            }
            self.stations_heard = agreement.reports().heard().len();
            agreement.quorum_delay_ms().into_iter().for_each(|delay_ms| self.margin.note(delay_ms));
        }
        self.agreements.retain(|epoch, (_, agreement)| {
            let speakers = lineage.speakers_at(*epoch).filter(|_| *epoch <= now + 1);
            speakers.is_some_and(|roster| roster.generation == agreement.generation())
        });
        self.follow_generations(cx, lineage);
    }

    /// Keeps terms for the generation in force and any that is coming, and carries the term over.
    fn follow_generations(&mut self, cx: &mut Cx, lineage: &Lineage) {
        let now = cx.epoch();
        let Some(newest) = lineage.speakers_at(Epoch::MAX) else { return };
        let predecessor = self.terms.get(&(newest.generation - 1)).map(Terms::newest);
        let terms = self.terms.entry(newest.generation).or_insert_with(|| Terms::new(newest));
        let seated = seat_of(&newest.stations, &cx.me()).is_some();
        if let Some(term) =
            predecessor.filter(|term| *term > 0 && seated && now <= newest.from_epoch)
        {
            terms.carry_over(cx, newest, term);
        }
        let in_force = lineage.roster_at(now);
        self.terms.retain(|of, _| (in_force.generation..=newest.generation).contains(of));
        self.terms.entry(in_force.generation).or_insert_with(|| Terms::new(in_force));
    }

    /// An epoch's agreement, which is started if this station has a part in it and has not had one.
    fn join<'a>(
        &mut self,
        cx: &Cx,
        follower: &'a Follower,
        epoch: Epoch,
    ) -> Option<(&mut Agreement, Round<'a>)> {
        let roster = follower.lineage.speakers_at(epoch)?;
        let term: Term = self.terms.get(&roster.generation)?.at(epoch);
        if !self.agreements.contains_key(&epoch) {
            let free = !self.joined.contains(epoch) && follower.may_speak_in(epoch);
            let me = seat_of(&roster.stations, &cx.me())
                .filter(|_| free && cx.outcome(epoch).is_none())?;
            let round = Round::new(cx.charter, roster, epoch, me, term);
            let weights = Weights::of(&roster.stations, follower.scorecard());
            let early = self.early.iter().filter(|((of, _), _)| *of == epoch);
            let early =
                early.filter_map(|((_, key), it)| Some((seat_of(&roster.stations, key)?, *it)));
            self.agreements.insert(epoch, (me, Agreement::new(&round, weights, early)));
        }
        let (me, agreement) = self.agreements.get_mut(&epoch)?;
        // Until its tick it has said nothing, and may yet be replaced by a new generation's.
        if epoch <= cx.epoch() && self.joined.insert(epoch) {
            (self.last_term, self.leads) = (term.joined, term.leader == *me);
        }
        let current = agreement.generation() == roster.generation;
        current.then(|| (agreement, Round::new(cx.charter, roster, epoch, *me, term)))
    }

    /// Reports, even if a new generation has ended the agreement that asked for the sample.
    pub fn take_sample(
        &mut self,
        cx: &mut Cx,
        lineage: &Lineage,
        guests: &[Member],
        (epoch, level_mm): (Epoch, i32),
    ) {
        let asked = epoch == cx.epoch() && self.joined.contains(epoch);
        let Some(roster) = lineage.speakers_at(epoch).filter(|_| asked) else { return };
        let seated = seat_of(&roster.stations, &cx.me()).zip(self.terms.get(&roster.generation));
        if let Some((me, terms)) = seated.filter(|_| self.reported.insert(epoch)) {
            Round::new(cx.charter, roster, epoch, me, terms.at(epoch)).report(cx, guests, level_mm);
        }
    }

    pub fn take_step(
        &mut self,
        cx: &mut Cx,
        follower: &mut Follower,
        from: NodeKey,
        Ballot { generation, epoch }: Ballot,
        step: Step,
    ) -> Result<(), Offence> {
        if !(cx.epoch()..=cx.epoch() + 1).contains(&epoch) {
            return Ok(());
        }
        let speakers = follower.lineage.speakers_at(epoch);
        let same_generation = speakers.is_some_and(|roster| roster.generation == generation);
        let seat = speakers.and_then(|roster| seat_of(&roster.stations, &from));
        if !same_generation {
            follower.compare_generations(cx, from, generation);
        }
        let counts = same_generation || matches!(step, Step::Report { .. });
        let Some(seat) = seat.filter(|_| counts) else { return Ok(()) };
        if let Step::Report { report, .. } = step
            && epoch > cx.epoch()
        {
            self.early.entry((epoch, from)).or_insert(report);
        }
        let help = match step {
            _ if !same_generation => None,
            Step::Report { term, .. } => {
                self.terms.get_mut(&generation).and_then(|terms| terms.mandate_for(seat, term))
            }
            // A liar may have shown the signature to this station alone, so that it falls silent.
            Step::Bounds { .. } | Step::Certified | Step::Relay { .. } if from != cx.me() => {
                follower.signature_of(cx, Slot::reading(epoch))
            }
            _ => None,
        };
        if let Some(help) = help {
            follower.serve(cx, Lane::Urgent, from, help);
        }
        match self.join(cx, follower, epoch) {
            Some((agreement, round)) => agreement.receive(cx, &round, seat, step),
            None => Ok(()),
        }
    }

    /// A peer has just started, and must know the term before its first epoch.
    pub fn greet(&mut self, cx: &mut Cx, follower: &mut Follower, peer: NodeKey) {
        let roster = follower.lineage.newest_roster();
        let terms = self.terms.get_mut(&roster.generation).zip(seat_of(&roster.stations, &peer));
        if let Some(mandate) = terms.and_then(|(terms, seat)| terms.mandate_for(seat, 0)) {
            follower.serve(cx, Lane::Urgent, peer, mandate);
        }
    }

    pub fn take_call(
        &mut self,
        cx: &mut Cx,
        lineage: &Lineage,
        from: NodeKey,
        call: (Ballot, u64, Signature),
    ) {
        let generation = call.0.generation;
        if let Some((terms, roster)) =
            self.terms.get_mut(&generation).zip(lineage.speakers_of(generation))
        {
            terms.take_call(cx, roster, from, call);
        }
    }

    pub fn take_mandate(
        &mut self,
        cx: &mut Cx,
        lineage: &Lineage,
        mandate: Mandate,
    ) -> Result<(), Offence> {
        let generation = mandate.ballot.generation;
        match self.terms.get_mut(&generation).zip(lineage.speakers_of(generation)) {
            Some((terms, roster)) => terms.take_mandate(cx, roster, mandate),
            None => Ok(()),
        }
    }

    /// The open epoch's leader, if its agreement has just turned out to be slow.
    pub fn take_warning(&mut self, cx: &Cx) -> Option<Seat> {
        self.agreements.get_mut(&cx.epoch())?.1.take_warning()
    }

    /// Returns the open epoch's motion once it is agreed.
    pub fn advance(&mut self, cx: &mut Cx, follower: &Follower) -> Option<(Motion, Hints)> {
        self.terms.values_mut().for_each(|terms| terms.advance(cx));
        let (agreement, round) = self.join(cx, follower, cx.epoch())?;
        let (level_mm, hints) = agreement.advance(cx, &round)?;
        let Ballot { generation, epoch } = round.ballot();
        Some((Motion { generation, epoch, claim: Claim::Level(level_mm) }, hints))
    }
}
