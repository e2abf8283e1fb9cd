//! A station's part of the fast agreement: from the leader's proposal to a certificate.
//!
//! **Why at most one level is certified.** Take the first level that an honest station echoes. That
//! echo, with the leader's signature, reaches all within Δ, so whoever echoes another level sees
//! the conflict before its own Δ is up, and does not vote. Honest votes are therefore all for one
//! level. A certificate of votes needs more honest stations than one of echoes leaves out, and each
//! echoes once.
//!
//! **The deputy** must not be able to spoil an honest leader's epoch, so a station that has echoed
//! the leader before 3Δ pays it no heed. That is safe because nobody echoes the deputy before 3Δ, and
//! so whoever does has seen that earlier echo before its own Δ is up.

use basin_reading::Signature;

use super::Round;
use super::reports::{Reports, levels_of};
use super::warrant::{Proof, Warrant};
use crate::context::Cx;
use crate::offence::Offence;
use crate::seats::{Seat, Seats};
use crate::statement::Statement;
use crate::statistic::Bounds;
use crate::tally::Tally;
use crate::wire::{Echo, Proposal, Report, Step};

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Phase {
    #[default]
    Listening,
    Echoed {
        level_mm: i32,
        vote_at_ms: u64,
        /// The deputy's turn had come, so what it signs counts too.
        late: bool,
    },
    /// It has voted, or never will.
    Done,
}

/// What the leader, or the deputy, has put forward.
#[derive(Default)]
struct Offer {
    /// The first level seen with its signature.
    signed_level: Option<i32>,
    equivocated: bool,
    proposal: Option<Proposal>,
    supplemented: bool,
}

impl Offer {
    /// Notes a level that `proposer` has signed for `term`.
    fn note(
        &mut self,
        cx: &mut Cx,
        round: &Round,
        (proposer, term): (Seat, u64),
        (level_mm, signature): (i32, Signature),
    ) -> Result<(), Offence> {
        if self.equivocated {
            return Ok(());
        }
        let key = &round.roster.stations[usize::from(proposer)].key;
        let statement = Statement::Propose(round.ballot(), term, level_mm);
        if !statement.is_signed_by(round.roster.reach, key, &signature) {
            return Err(Offence::Forged);
        }
        if *self.signed_level.get_or_insert(level_mm) != level_mm {
            cx.count("basin_leader_conflicts_total");
            self.equivocated = true;
        }
        Ok(())
    }

    fn contradicts(&self, level_mm: i32) -> bool {
        self.equivocated || self.signed_level.is_some_and(|signed| signed != level_mm)
    }
}

#[derive(Default)]
pub struct Fast {
    phase: Phase,
    /// Whose reports the leader says that it has.
    leader_has: Option<Seats>,
    /// The stations in this one's view, from Δ on.
    view: Option<Seats>,
    leader: Offer,
    deputy: Offer,
    /// It has echoed the deputy's proposal.
    deputised: bool,
    echoed: Seats,
    echoes: Tally<i32>,
    votes: Tally<i32>,
    certificate: Option<Warrant>,
}

impl Fast {
    pub fn certificate(&self) -> Option<&Warrant> {
        self.certificate.as_ref()
    }

    pub fn has_heard_the_leader(&self) -> bool {
        self.leader.signed_level.is_some()
    }

    pub fn has_turned_to_the_deputy(&self) -> bool {
        self.deputised
    }

    /// The deputy's turn needs no timer of its own: the survey has one at 3Δ.
    pub fn wake_at_ms(&self, round: &Round) -> u64 {
        match self.phase {
            Phase::Listening if self.view.is_none() => round.at_ms(1),
            Phase::Echoed { vote_at_ms, .. } => vote_at_ms,
            _ => u64::MAX,
        }
    }

    pub fn take_have(&mut self, seats: Seats) {
        self.leader_has = Some(seats);
    }

    /// The offer that goes by this term, and who makes it.
    fn offer(&mut self, round: &Round, term: u64) -> Option<(&mut Offer, Seat)> {
        match term.checked_sub(round.term.joined)? {
            0 => Some((&mut self.leader, round.term.leader)),
            1 => Some((&mut self.deputy, round.term.deputy)),
            _ => None,
        }
    }

    /// The proposal comes once to all, and once more with reports to those that lack some.
    pub fn take_proposal(
        &mut self,
        cx: &mut Cx,
        round: &Round,
        reports: &mut Reports,
        from: Seat,
        proposal: Proposal,
    ) -> Result<(), Offence> {
        let seats: Seats = proposal.levels.iter().map(|(seat, _)| *seat).collect();
        let stations = round.roster.stations.len();
        if seats.len() != proposal.levels.len() || proposal.reports.len() > stations {
            return Err(Offence::Malformed);
        }
        let offer = self.offer(round, proposal.term).filter(|(_, proposer)| *proposer == from);
        let Some((offer, _)) = offer else { return Ok(()) };
        let supplements = !proposal.reports.is_empty() && !offer.supplemented;
        offer.note(cx, round, (from, proposal.term), (proposal.level_mm, proposal.signature))?;
        if offer.proposal.is_none() || supplements {
            offer.supplemented |= supplements;
            reports.check(round.roster, &proposal.reports)?;
            reports.add_shown(&proposal.reports);
            offer.proposal = Some(proposal);
        }
        Ok(())
    }

    pub fn take_echo(
        &mut self,
        cx: &mut Cx,
        round: &Round,
        from: Seat,
        echo: Echo,
    ) -> Result<(), Offence> {
        let Echo { term, level_mm, proposed, signature } = echo;
        if !self.echoed.insert(from) {
            return Ok(());
        }
        self.echoes.add(from, level_mm, signature);
        if self.certificate.is_none() {
            let signed = || Statement::Echo(round.ballot(), level_mm).bytes(round.roster.reach);
            let needed = round.roster.quorum().honest_majority();
            let echoes = self.echoes.certify(&level_mm, &round.roster.stations, needed, signed);
            self.certificate =
                echoes.map(|echoes| Warrant { level_mm, proof: Proof::Echoes(echoes) });
        }
        match self.offer(round, term) {
            Some((offer, proposer)) if offer.signed_level != Some(level_mm) => {
                offer.note(cx, round, (proposer, term), (level_mm, proposed))
            }
            _ => Ok(()),
        }
    }

    pub fn take_vote(&mut self, round: &Round, from: Seat, level_mm: i32, signature: Signature) {
        if self.certificate.is_none() && self.votes.add(from, level_mm, signature) {
            let signed = || Statement::Vote(round.ballot(), level_mm).bytes(round.roster.reach);
            let needed = round.roster.quorum().honest_alone();
            let votes = self.votes.certify(&level_mm, &round.roster.stations, needed, signed);
            self.certificate = votes.map(|votes| Warrant { level_mm, proof: Proof::Votes(votes) });
        }
    }

    pub fn advance(&mut self, cx: &mut Cx, round: &Round, reports: &mut Reports) {
        if self.phase == Phase::Listening {
            self.echo(cx, round, reports);
        }
        if self.phase == Phase::Listening && self.view.is_none() && cx.now_ms >= round.at_ms(1) {
            self.tell_view(cx, round, reports);
            self.echo(cx, round, reports);
        }
        // Rule 4.
        if let Phase::Echoed { level_mm, vote_at_ms, late } = self.phase
            && cx.now_ms >= vote_at_ms
        {
            self.phase = Phase::Done;
            if self.leader.contradicts(level_mm) || (late && self.deputy.contradicts(level_mm)) {
                return;
            }
            if round.term.is_newest {
                let signature = cx.sign(Statement::Vote(round.ballot(), level_mm));
                round.broadcast(cx, Step::Vote { level_mm, signature });
            }
        }
    }

    /// Rule 2.
    fn tell_view(&mut self, cx: &mut Cx, round: &Round, reports: &mut Reports) {
        let view = reports.view(round.roster);
        self.view = Some(view.keys().copied().collect());
        let unlisted =
            view.iter().filter(|(seat, _)| !self.leader_has.unwrap_or_default().contains(**seat));
        let reports: Vec<(Seat, Report)> =
            unlisted.map(|(seat, report)| (*seat, *report)).collect();
        let is_silent = self.leader_has.is_none() && !self.has_heard_the_leader();
        let to = [round.term.leader].into_iter().chain(is_silent.then_some(round.term.deputy));
        round.send_to(cx, to.collect(), Step::View { levels: levels_of(&view), reports });
    }

    /// Rule 3.
    fn echo(&mut self, cx: &mut Cx, round: &Round, reports: &Reports) {
        let late = cx.now_ms >= round.at_ms(3);
        let deputised = late && !self.has_heard_the_leader();
        let offer = if deputised { &self.deputy } else { &self.leader };
        let is_good = |it: &&Proposal| !offer.equivocated && self.accepts(cx, round, reports, it);
        let Some(proposal) = offer.proposal.as_ref().filter(is_good) else { return };
        let Proposal { term, level_mm, signature: proposed, .. } = *proposal;
        let signature = cx.sign(Statement::Echo(round.ballot(), level_mm));
        round.broadcast(cx, Step::Echo(Echo { term, level_mm, proposed, signature }));
        self.phase = Phase::Echoed { level_mm, vote_at_ms: cx.now_ms + round.delta_ms, late };
        self.deputised = deputised;
    }

    fn accepts(&self, cx: &Cx, round: &Round, reports: &Reports, proposal: &Proposal) -> bool {
        let quorum = round.roster.quorum();
        let seats: Seats = proposal.levels.iter().map(|(seat, _)| *seat).collect();
        let covers_view = self.view.is_some_and(|view| view.without(seats).is_empty());
        let is_reported = |&(seat, level_mm): &(Seat, i32)| {
            let attached =
                |(at, report): &(Seat, Report)| (*at, report.level_mm) == (seat, level_mm);
            reports.holds(seat, level_mm) || proposal.reports.iter().any(attached)
        };
        if !(seats.len() >= quorum.honest_majority() || covers_view)
            || !proposal.levels.iter().all(is_reported)
        {
            return false;
        }
        let levels: Vec<i32> = proposal.levels.iter().map(|(_, level_mm)| *level_mm).collect();
        let bounds = Bounds::of_proposal(&levels, cx.charter.tolerance_mm, quorum);
        bounds.is_some_and(|bounds| bounds.contains(proposal.level_mm))
    }
}
