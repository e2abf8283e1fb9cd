//! Puts true signatures on a message, whatever it says, so that it gets past the checks.

use basin_protocol::motion::Resolution;
use basin_protocol::seats::Seat;
use basin_protocol::statement::Statement;
use basin_protocol::tally::Endorsements;
use basin_protocol::wire::Message;
use basin_protocol::{Identity, keeper};
use basin_reading::Signature;

use super::tape::Stage;

impl Stage {
    pub fn sign_throughout(&self, sender: &Identity, message: &mut Message) {
        match message {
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
