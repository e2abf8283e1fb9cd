//! What the gang can put together from its own signatures and the few honest ones in its dossier.

use std::collections::BTreeMap;

use basin_protocol::agreement::warrant::{Proof, Warrant};
use basin_protocol::motion::{PermitProof, Resolution};
use basin_protocol::seats::{Seat, Seats};
use basin_protocol::statement::{Ballot, Statement};
use basin_protocol::statistic::Bounds;
use basin_protocol::tally::Endorsements;
use basin_protocol::wire::{Message, Proposal, Report, Step};
use basin_reading::{Member, Signature};
use rand::seq::IteratorRandom;

use super::{Letter, Plot};

pub const ANY_LEVEL: Bounds = Bounds { low_mm: i32::MIN, high_mm: i32::MAX };
const FAR_MM: u32 = 100_000;

/// The way in which the gang pulls a level.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Pull {
    Down,
    Up,
}

impl Plot {
    pub fn ballot(&self) -> Ballot {
        Ballot { generation: self.roster().generation, epoch: self.epoch() }
    }

    pub fn sign(&self, statement: Statement) -> Signature {
        self.identity.sign(&statement.bytes(self.charter.reach))
    }

    /// The signatures of all the lying stations.
    pub fn all_sign(&self, statement: Statement) -> Endorsements {
        let (bytes, roster) = (statement.bytes(self.charter.reach), self.roster());
        let liars = self.gang.among(&roster.stations);
        Endorsements(liars.map(|(seat, identity)| (seat, identity.sign(&bytes))).collect())
    }

    pub fn step(&self, to: Seats, step: Step) -> Letter {
        let Ballot { generation, epoch } = self.ballot();
        Letter::urgent(self.keys(to), Message::Epoch { generation, epoch, step })
    }

    /// Some of the honest stations that are heard, the same ones for the whole gang.
    pub fn pick_honest(&self, purpose: &str, count: usize) -> Seats {
        let heard = self.dossier().reports.keys().copied();
        heard.choose_multiple(&mut self.dice(purpose), count).into_iter().collect()
    }

    /// As few honest stations as make a quorum with the gang.
    pub fn dupes(&self) -> Seats {
        let needed = self.roster().quorum().honest_alone();
        self.pick_honest("dupes", needed.saturating_sub(self.liars().len()))
    }

    /// Whether a lying leader has all the reports that it is going to get.
    pub fn has_all_reports(&self) -> bool {
        self.dossier().reports.len() == self.honest().len()
            || self.now_ms >= self.after_deltas_ms(1)
    }

    /// The furthest level that the reports of `honest` and any of the gang's can be made to bear.
    pub fn proposal(&self, honest: Seats, pull: Pull) -> Option<Proposal> {
        let mut reports = self.dossier().reports.clone();
        reports.retain(|seat, _| honest.contains(*seat));
        let honest_mm: Vec<i32> = reports.values().map(|report| report.level_mm).collect();
        let (tolerance_mm, quorum) = (self.charter.tolerance_mm, self.roster().quorum());
        let (lie_mm, level_mm) =
            [FAR_MM, tolerance_mm.unwrap_or(0), 0].into_iter().find_map(|by_mm| {
                let lie_mm = match pull {
                    Pull::Down => honest_mm.iter().min()?.saturating_sub_unsigned(by_mm),
                    Pull::Up => honest_mm.iter().max()?.saturating_add_unsigned(by_mm),
                };
                let levels = [honest_mm.clone(), vec![lie_mm; self.liars().len()]].concat();
                let bounds = Bounds::of_proposal(&levels, tolerance_mm, quorum)?;
                Some((lie_mm, if pull == Pull::Down { bounds.low_mm } else { bounds.high_mm }))
            })?;
        let lies = self.all_sign(Statement::Report { epoch: self.epoch(), level_mm: lie_mm }).0;
        reports.extend(
            lies.iter().map(|&(seat, signature)| (seat, Report { level_mm: lie_mm, signature })),
        );
        let (term, _) = self.dossier().term?;
        Some(Proposal {
            term,
            level_mm,
            signature: self.sign(Statement::Propose(self.ballot(), term, level_mm)),
            levels: reports.iter().map(|(seat, report)| (*seat, report.level_mm)).collect(),
            reports: reports.into_iter().collect(),
        })
    }

    /// The levels for which honest votes and the gang's make a certificate.
    pub fn certifiable_mm(&self) -> Vec<i32> {
        let votes = self.dossier().votes.iter();
        votes
            .filter(|(_, honest)| self.makes_quorum(honest))
            .map(|(level_mm, _)| *level_mm)
            .collect()
    }

    pub fn certificate(&self, level_mm: i32) -> Option<Warrant> {
        let honest = self.dossier().votes.get(&level_mm)?;
        let votes = self.quorum_with(honest, Statement::Vote(self.ballot(), level_mm))?;
        Some(Warrant { level_mm, proof: Proof::Votes(votes) })
    }

    /// The gang vouches for any level, so it needs few honest bounds around this one.
    pub fn bounded_warrant(&self, level_mm: i32) -> Option<Warrant> {
        let needed = self.roster().quorum().one_honest();
        let own = self.all_sign(Statement::Bounds(self.ballot(), ANY_LEVEL)).0;
        let honest = self.dossier().bounds.iter().filter(|(_, (it, _))| it.contains(level_mm));
        let proof: Vec<_> = (own.into_iter().map(|(seat, signature)| (seat, ANY_LEVEL, signature)))
            .chain(honest.map(|(seat, (bounds, signature))| (*seat, *bounds, *signature)))
            .take(needed)
            .collect();
        (proof.len() == needed).then_some(Warrant { level_mm, proof: Proof::Bounds(proof) })
    }

    /// A warrant as it would look after passing through these liars.
    pub fn relay(&self, warrant: Warrant, signers: Seats) -> Step {
        let mut chain = self.all_sign(Statement::Relay(self.ballot(), warrant.precedence()));
        chain.0.retain(|(seat, _)| signers.contains(*seat));
        Step::Relay { warrant, chain }
    }

    /// The same from this liar alone, which is good until the end of the first round.
    pub fn own_relay(&self, warrant: Warrant) -> Step {
        self.relay(warrant, self.me().into_iter().collect())
    }

    /// Only in a reach without witnesses. Where there are some, a lying one does this work.
    pub fn permit(&self, level_mm: i32) -> Option<PermitProof> {
        let motion = self.motion(level_mm);
        let honest = self.dossier().decides.get(&level_mm)?;
        let honest = self.roster().witnesses.is_empty().then_some(honest)?;
        let decides = self.quorum_with(honest, Statement::Decide(&motion))?;
        Some(PermitProof {
            resolution: Resolution { motion, decides },
            stamps: Endorsements::default(),
        })
    }

    /// So many signatures of these voters: those that have been `seen`, and the gang's.
    pub fn complete(
        &self,
        seen: &BTreeMap<Seat, Signature>,
        (voters, needed): (&[Member], usize),
        statement: Statement,
    ) -> Option<Endorsements> {
        let signers = self.gang.seats(voters).with(seen.keys().copied().collect());
        let bytes = (signers.len() >= needed).then(|| statement.bytes(self.charter.reach))?;
        let mut all = seen.clone();
        all.extend(self.gang.among(voters).map(|(seat, identity)| (seat, identity.sign(&bytes))));
        Some(Endorsements(all.into_iter().take(needed).collect()))
    }

    fn makes_quorum(&self, honest: &BTreeMap<Seat, Signature>) -> bool {
        honest.len() + self.liars().len() >= self.roster().quorum().honest_alone()
    }

    fn quorum_with(
        &self,
        honest: &BTreeMap<Seat, Signature>,
        statement: Statement,
    ) -> Option<Endorsements> {
        let roster = self.roster();
        self.complete(honest, (&roster.stations, roster.quorum().honest_alone()), statement)
    }
}
