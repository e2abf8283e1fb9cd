//! Puts true signatures on a message, whatever it says, so that it gets past the checks.

use basin_protocol::agreement::terms::Mandate;
use basin_protocol::agreement::warrant::{Proof, Warrant};
use basin_protocol::generation::Lineage;
use basin_protocol::motion::Resolution;
use basin_protocol::seats::Seat;
use basin_protocol::signing::leaders;
use basin_protocol::statement::{Ballot, Statement};
use basin_protocol::tally::Endorsements;
use basin_protocol::wire::{Message, Report, Step};
use basin_protocol::{Identity, keeper};
use basin_reading::Signature;

use super::tape::Stage;

impl Stage {
    pub fn sign_throughout(&self, sender: &Identity, message: &mut Message) {
        match message {
            Message::Epoch { generation, epoch, step } => {
                self.sign_step(sender, Ballot { generation: *generation, epoch: *epoch }, step);
            }
            Message::Call { ballot, term, signature } => {
                *signature = self.sign(sender, Statement::Call(*ballot, *term));
            }
            Message::Mandate(Mandate { ballot, term, calls }) => {
                self.endorse(0, calls, Statement::Call(*ballot, *term));
            }
            Message::Decide { motion, signature } => {
                *signature = self.sign(sender, Statement::Decide(motion));
            }
            Message::Stamp { motion, signature, decides } => {
                *signature = self.sign(sender, Statement::Stamp(motion));
                decides.iter_mut().for_each(|it| self.endorse(0, it, Statement::Decide(motion)));
            }
            Message::Permit(proof) => {
                self.resolve(&mut proof.resolution);
                let stamp = Statement::Stamp(&proof.resolution.motion);
                self.endorse(self.charter.founders.len(), &mut proof.stamps, stamp);
            }
            Message::Welcome(welcome) => welcome.pending.iter_mut().for_each(|it| self.resolve(it)),
            Message::Keeper(keeper::Message::Order(signed)) => {
                **signed = signed.order.clone().sign(&self.authority);
            }
            _ => {}
        }
    }

    fn sign_step(&self, sender: &Identity, ballot: Ballot, step: &mut Step) {
        let epoch = ballot.epoch;
        let sign_report = |signer, Report { level_mm, signature }: &mut Report| {
            *signature = self.sign(signer, Statement::Report { epoch, level_mm: *level_mm });
        };
        let sign_reports = |reports: &mut Vec<(Seat, Report)>| {
            reports.iter_mut().for_each(|(seat, it)| sign_report(self.seated(0, *seat), it));
        };
        let proposed = |term, level_mm| {
            let leader = leaders(Lineage::new(&self.charter, None).founders(), term)[0];
            self.sign(self.seated(0, leader), Statement::Propose(ballot, term, level_mm))
        };
        match step {
            Step::Report { report, .. } => sign_report(sender, report),
            Step::View { reports, .. } | Step::Reports(reports) => sign_reports(reports),
            Step::Proposal(proposal) => {
                proposal.signature = proposed(proposal.term, proposal.level_mm);
                sign_reports(&mut proposal.reports);
            }
            Step::Echo(echo) => {
                echo.proposed = proposed(echo.term, echo.level_mm);
                echo.signature = self.sign(sender, Statement::Echo(ballot, echo.level_mm));
            }
            Step::Vote { level_mm, signature } => {
                *signature = self.sign(sender, Statement::Vote(ballot, *level_mm));
            }
            Step::Bounds { bounds, signature } => {
                *signature = self.sign(sender, Statement::Bounds(ballot, *bounds));
            }
            Step::Relay { warrant, chain } => {
                self.warrant(ballot, warrant);
                self.endorse(0, chain, Statement::Relay(ballot, warrant.precedence()));
            }
            _ => {}
        }
    }

    fn warrant(&self, ballot: Ballot, Warrant { level_mm, proof }: &mut Warrant) {
        match proof {
            Proof::Echoes(echoes) => self.endorse(0, echoes, Statement::Echo(ballot, *level_mm)),
            Proof::Votes(votes) => self.endorse(0, votes, Statement::Vote(ballot, *level_mm)),
            Proof::Bounds(all) => {
                for (seat, bounds, signature) in all {
                    *signature =
                        self.sign(self.seated(0, *seat), Statement::Bounds(ballot, *bounds));
                }
            }
        }
    }

    fn sign(&self, signer: &Identity, statement: Statement) -> Signature {
        signer.sign(&statement.bytes(self.charter.reach))
    }

    /// Seats count from the node numbered `first`.
    fn seated(&self, first: usize, seat: Seat) -> &Identity {
        &self.identities[(first + usize::from(seat)) % self.identities.len()]
    }

    fn endorse(&self, first: usize, endorsements: &mut Endorsements, statement: Statement) {
        for (seat, signature) in &mut endorsements.0 {
            *signature = self.sign(self.seated(first, *seat), statement);
        }
    }

    fn resolve(&self, Resolution { motion, decides }: &mut Resolution) {
        self.endorse(0, decides, Statement::Decide(motion));
    }
}
