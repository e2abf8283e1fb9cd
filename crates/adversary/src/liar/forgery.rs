//! What the gang can put together from its own signatures and the few honest ones in its dossier.

use std::sync::Arc;

use basin_protocol::agreement::statistic::sound_levels;
use basin_protocol::agreement::{Certificate, Header, Measured, Proposal, Report, Vote};
use basin_protocol::consensus::{self, FIRST_ROUND, Phase, Settled, Span};
use basin_protocol::history::{self, Learned};
use basin_protocol::seats::{Seat, Seats};
use basin_protocol::statement::{Signatures, Signed, Statement};
use basin_protocol::verdict::{Decide, Decides, Verdict};
use basin_protocol::wire::Message;
use basin_reading::{Epoch, Member, Signature};

use super::Plot;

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

    /// So many signatures of these members: the gang's, and those that have been `seen`.
    fn complete(
        &self,
        seen: Option<&Signatures>,
        (members, needed): (&[Arc<Member>], usize),
        statement: &impl Statement,
    ) -> Option<Signatures> {
        let signers =
            self.gang.seats(members).with(seen.map(Signatures::seats).unwrap_or_default());
        if signers.len() < needed {
            return None;
        }
        let own = self.all_sign(members, statement).0.into_iter();
        let honest = seen.into_iter().flat_map(|it| it.0.clone());
        Some(Signatures(own.chain(honest).take(needed).collect()))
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

    /// Every lying station's report of this level.
    pub fn lies(&self, level_mm: i32) -> Vec<(Seat, Report)> {
        let (roster, measured) =
            (&self.instance.roster, Measured { epoch: self.epoch(), level_mm });
        let sign = |liar| Report { level_mm, signature: measured.sign(roster.charter_scope, liar) };
        self.gang.among(&roster.stations).map(|(seat, liar)| (seat, sign(liar))).collect()
    }

    /// The furthest level that the reports of `honest` and any of the gang's can be made to bear.
    pub fn proposal(&self, honest: Seats, pull: Pull) -> Option<Proposal> {
        let mut reports = self.dossier().reports.clone();
        reports.retain(|seat, _| honest.contains(*seat));
        let honest_mm: Vec<i32> = reports.values().map(|report| report.level_mm).collect();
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
        reports.extend(self.lies(lie_mm));
        let authors = reports.keys().copied().collect();
        let header = self.sign(Header { epoch: self.epoch(), term: self.term, level_mm, authors });
        Some(Proposal { header, reports: reports.into_iter().collect() })
    }

    /// A6, if the honest votes are enough.
    pub fn certificate(&self, level_mm: i32) -> Option<Certificate> {
        let (roster, vote) = (&self.instance.roster, Vote { epoch: self.epoch(), level_mm });
        let voters = (&roster.stations[..], roster.quorum().honest_alone());
        let votes = self.complete(self.dossier().votes.get(&level_mm), voters, &vote)?;
        Some(Certificate::Votes(vote, votes))
    }

    pub fn any_certificate(&self) -> Option<Certificate> {
        self.dossier().votes.keys().find_map(|level_mm| self.certificate(*level_mm))
    }

    /// Whether the gang's decides and the honest ones make a quorum.
    pub fn is_decidable(&self, level_mm: i32) -> bool {
        let deciders = self.dossier().deciders(level_mm).with(self.liars());
        deciders.len() >= self.instance.roster.quorum().honest_alone()
    }

    /// C2, if the honest decides and precommits are enough. No honest witness need have it.
    pub fn permit(&self, level_mm: i32) -> Option<Settled<Verdict>> {
        let (roster, dossier) = (&self.instance.roster, self.dossier());
        self.is_decidable(level_mm).then_some(())?;
        let mut permit = self.unsettled(self.epoch(), Verdict::Level { level_mm, decides: None });
        let witnesses = (&roster.witnesses[..], roster.witness_quorum().settling());
        let precommit = consensus::Vote(Phase::Precommit, permit.ballot());
        permit.votes = self.complete(dossier.precommits.get(&level_mm), witnesses, &precommit)?;

        let stations = (&roster.stations[..], roster.quorum().honest_alone());
        let decide = Decide { epoch: self.epoch(), level_mm };
        let signatures = self.complete(dossier.decides.get(&level_mm), stations, &decide)?;
        let decides = Some(Decides { generation: roster.generation, signatures });
        Some(Settled { value: Verdict::Level { level_mm, decides }, ..permit })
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
