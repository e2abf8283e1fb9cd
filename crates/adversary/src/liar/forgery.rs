//! What the gang can put together from its own signatures and the few honest ones in its dossier.

use std::sync::Arc;

use basin_protocol::Identity;
use basin_protocol::agreement::statistic::sound_levels;
use basin_protocol::agreement::{
    Bid, ClosedView, Grounded, Proposal, Report, ReportList, SignedBid, Step, Viewed, level_digest,
};
use basin_protocol::consensus::{self, FIRST_ROUND, Phase, Settled, Span};
use basin_protocol::history::{self, Learned};
use basin_protocol::seats::{Seat, Seats};
use basin_protocol::statement::{Signatures, Signed, Statement};
use basin_protocol::verdict::Verdict;
use basin_protocol::wire::Message;
use basin_reading::{Epoch, Member, Signature};

use super::Plot;
use super::dossier::{Levels, Votes};

const FAR_MM: u32 = 100_000;

/// The way in which the gang pulls a level.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Pull {
    Down,
    Up,
}

pub fn news(epoch: Epoch, level_mm: i32, signature: Signature) -> Message {
    Message::History(history::Message::News(Learned::Signed { epoch, level_mm, signature }.into()))
}

impl Plot {
    /// Under the roster of the open epoch.
    pub fn sign<T: Statement>(&self, statement: T) -> Signed<T> {
        Signed::new(statement, self.instance.roster.scope, &self.identity)
    }

    /// The signatures of all the liars among these members.
    pub fn all_sign(&self, members: &[Arc<Member>], statement: &impl Statement) -> Signatures {
        let bytes = statement.bytes(self.instance.roster.scope);
        Signatures(self.gang.among(members).map(|(seat, liar)| (seat, liar.sign(&bytes))).collect())
    }

    /// A quorum of the witnesses' votes: the gang's, and those that have been `seen`.
    fn complete(&self, seen: &Votes, vote: consensus::Vote) -> Option<Signatures> {
        let (roster, honest) = (&self.instance.roster, seen.get(&vote.1.value).cloned());
        let (honest, needed) = (honest.unwrap_or_default().0, roster.witness_quorum().settling());
        (self.lying_witnesses().len() + honest.len() >= needed).then(|| {
            let liars = self.gang.among(&roster.witnesses);
            let own = liars.map(|(seat, liar)| (seat, vote.sign(roster.vote_scope(), liar)));
            Signatures(own.chain(honest).take(needed).collect())
        })
    }

    /// So many signatures: the gang's, and for the rest one that passes every check but the last.
    pub fn pad(
        &self,
        (members, needed): (&[Arc<Member>], usize),
        statement: &impl Statement,
    ) -> Signatures {
        let mut signatures = self.all_sign(members, statement);
        let lacking = Seats::all(members.len()).without(signatures.seats()).iter();
        let lacking = lacking.take(needed.saturating_sub(signatures.0.len()));
        let forged = self.identity.sign(b"");
        signatures.0.extend(lacking.map(|seat| (seat, forged)));
        signatures
    }

    pub fn report_of(&self, liar: &Identity, level_mm: i32) -> Report {
        Report::new(&self.instance.roster, self.epoch(), level_mm, liar)
    }

    /// These reports, signed. `None` if it lacks an honest one.
    pub fn reports(&self, levels: &Levels) -> Option<ReportList> {
        let signed = |(&author, &level_mm): (&Seat, &i32)| match self
            .gang
            .among(&self.instance.roster.stations)
            .find(|it| it.0 == author)
        {
            Some((_, liar)) => Some((author, self.report_of(liar, level_mm))),
            None => Some((author, *self.dossier().reports.get(&author)?)),
        };
        levels.iter().map(signed).collect()
    }

    /// The furthest level that the reports of `honest` and any of the gang's can be made to bear.
    pub fn grounds(&self, honest: Seats, pull: Pull) -> Option<(i32, ReportList)> {
        let reports = self.dossier().reports.iter().filter(|(seat, _)| honest.contains(**seat));
        let mut reports: Levels = reports.map(|(seat, it)| (*seat, it.level_mm)).collect();
        let honest_mm = Vec::from_iter(reports.values().copied());
        let (tolerance_mm, quorum) = (self.roster().settings.tolerance_mm, self.roster().quorum());
        let (lie_mm, level_mm) =
            [FAR_MM, tolerance_mm.unwrap_or(0), 0].into_iter().find_map(|by_mm| {
                let lie_mm = match pull {
                    Pull::Down => honest_mm.iter().min()?.saturating_sub_unsigned(by_mm),
                    Pull::Up => honest_mm.iter().max()?.saturating_add_unsigned(by_mm),
                };
                let levels = [honest_mm.clone(), vec![lie_mm; self.liars().len()]].concat();
                let sound = sound_levels(&levels, tolerance_mm, quorum)?;
                Some((lie_mm, if pull == Pull::Down { sound.low_mm } else { sound.high_mm }))
            })?;
        reports.extend(self.liars().iter().map(|liar| (liar, lie_mm)));
        Some((level_mm, self.reports(&reports)?))
    }

    /// A lying witness's view of these authors (A2).
    pub fn view(&self, witness: Seat, authors: Seats) -> Option<ClosedView> {
        let roster = &self.instance.roster;
        let (_, liar) = self.gang.among(&roster.witnesses).find(|it| it.0 == witness)?;
        let signature = Viewed { epoch: self.epoch(), authors }.sign(roster.scope, liar);
        Some(ClosedView { witness, authors, signature })
    }

    pub fn has_enough_views(&self) -> bool {
        let views = self.lying_witnesses().len() + self.dossier().views.len();
        views >= self.instance.roster.witness_quorum().settling()
    }

    /// A quorum of views that binds a bid as little as can be: the gang's name only liars (A3).
    pub fn fewest_views(&self) -> Option<Vec<ClosedView>> {
        let mut honest = Vec::from_iter(self.dossier().views.values().copied());
        honest.sort_by_key(|it| it.authors.len());
        let own = self.lying_witnesses().iter().filter_map(|it| self.view(it, self.liars()));
        let needed = self.instance.roster.witness_quorum().settling();
        let mut views = Vec::from_iter(own.chain(honest).take(needed));
        views.sort_by_key(|it| it.witness);
        self.has_enough_views().then_some(views)
    }

    /// The bid of the first of these lying witnesses, as the others have relayed it (A4).
    pub fn bid(
        &self,
        turn: u8,
        signers: &[Seat],
        views: Vec<ClosedView>,
        (level_mm, reports): (i32, ReportList),
    ) -> Step {
        let bid = Bid { epoch: self.epoch(), turn, author: signers[0], level_mm };
        let mut signatures = self.all_sign(&self.instance.roster.witnesses, &bid);
        signatures.0.retain(|seat, _| signers.contains(seat));
        Step::Bid(Box::new(SignedBid { bid, signatures, views, reports: reports.into() }))
    }

    /// A proposal that is genuine only if the gang is a quorum of witnesses.
    pub fn false_proposal(&self, epoch: Epoch, level_mm: i32) -> Proposal {
        let (roster, proposal) = (&self.instance.roster, self.unproposed(epoch, level_mm));
        let witnesses = (&roster.witnesses[..], roster.witness_quorum().settling());
        Proposal { prevotes: self.pad(witnesses, &proposal.prevote()), ..proposal }
    }

    /// Without any prevotes.
    pub fn unproposed(&self, epoch: Epoch, level_mm: i32) -> Proposal {
        let (generation, prevotes) = (self.instance.roster.generation, Signatures::default());
        Proposal { epoch, generation, level_mm, prevotes }
    }

    /// C2, if the honest prevotes and precommits are enough. No honest witness need have it.
    pub fn permit(&self, level_mm: i32) -> Option<Settled<Verdict>> {
        let (dossier, mut proposal) = (self.dossier(), self.unproposed(self.epoch(), level_mm));
        let prevote @ consensus::Vote(_, ballot) = proposal.prevote();
        let votes =
            self.complete(&dossier.precommits, consensus::Vote(Phase::Precommit, ballot))?;
        proposal.prevotes = self.complete(&dossier.prevotes, prevote)?;
        let reports = self.reports(dossier.grounds.get(&level_mm)?)?;
        let value =
            Verdict::Level(Box::new(Grounded::new(proposal, &self.instance.roster, &reports)));
        Some(Settled { votes, ..self.unsettled(self.epoch(), value) })
    }

    /// The honest stations that might sign this level: those that have echoed it, and those that have
    /// echoed nothing and are heard by a witness that has prevoted it.
    pub fn side(&self, level_mm: i32) -> Seats {
        let dossier = self.dossier();
        let voters = dossier.prevotes.get(&level_digest(level_mm)).map(Signatures::seats);
        let views = voters.unwrap_or_default().iter().filter_map(|it| dossier.views.get(&it));
        let heard: Seats = views.flat_map(|view| view.authors.iter()).collect();
        let taken = dossier.echoes.values().flat_map(|it| it.iter()).collect();
        heard.within(self.honest()).without(taken).with(dossier.echoers(level_mm))
    }

    /// A verdict of round 0 that is genuine only if the gang is a quorum of witnesses.
    pub fn false_verdict(&self, epoch: Epoch, value: Verdict) -> Settled<Verdict> {
        let (roster, settled) = (&self.instance.roster, self.unsettled(epoch, value));
        let witnesses = (&roster.witnesses[..], roster.witness_quorum().settling());
        let votes = self.pad(witnesses, &consensus::Vote(Phase::Precommit, settled.ballot()));
        Settled { votes, ..settled }
    }

    fn unsettled(&self, epoch: Epoch, value: Verdict) -> Settled<Verdict> {
        let (generation, votes) = (self.instance.roster.generation, Signatures::default());
        Settled { span: Span::one(epoch), round: FIRST_ROUND, generation, value, votes }
    }
}
