//! Asking the witnesses about the present for the node's server, and a witness's answer (P1).
//!
//! The server decides when to ask and what the answers confirm. A peer that asks too often only uses
//! up its own allowance in the transport (B2).

use std::collections::BTreeSet;

use basin_reading::{NodeKey, Nonce, Present, Signature, SignedPresent};

use super::{Node, Turn};
use crate::machine::Action;
use crate::offence::Offence;
use crate::wire::Message;

/// The server's latest nonce, and the witnesses that have yet to answer it.
pub(super) struct Question {
    nonce: Nonce,
    awaited: BTreeSet<NodeKey>,
}

impl Node {
    /// A nonce that is repeated goes only to those that have not answered it.
    pub(super) fn ask_the_present(&mut self, turn: &mut Turn, nonce: Nonce) {
        self.question.take_if(|it| it.nonce != nonce);
        let question = self.question.get_or_insert_with(|| {
            let others = self.known.peers.values().filter(|it| it.is_witness);
            let itself = self.witness.as_ref().map(|_| self.known.me);
            Question { nonce, awaited: others.map(|it| it.member.key).chain(itself).collect() }
        });
        turn.send(question.awaited.iter().copied().collect(), &Message::AskPresent(nonce));
    }

    /// A member that has left is answered too, since it goes on serving clients.
    pub(super) fn tell_the_present(
        &self,
        turn: &mut Turn,
        to: NodeKey,
        nonce: Nonce,
    ) -> Result<(), Offence> {
        let (witness, rosters) =
            (self.witness.as_ref().ok_or(Offence::Malformed)?, &self.known.rosters);
        // One bad time server can make every witness's clock jump, and servers would follow them (T2).
        if rosters.last_listing(&to).is_some()
            && !self.known.clocks.own.has_jumped(turn.now)
            && let Some(present) = witness.present(turn.view(&self.known))
        {
            let text = present.message(rosters.charter().reach, nonce);
            let signature = witness.identity().sign(text.as_bytes());
            turn.send(vec![to], &Message::Present(nonce, present, signature));
        }
        Ok(())
    }

    pub(super) fn on_present(
        &mut self,
        turn: &mut Turn,
        witness: NodeKey,
        (nonce, present, signature): (Nonce, Present, Signature),
    ) -> Result<(), Offence> {
        let question = self.question.as_mut().filter(|it| it.nonce == nonce);
        if !question.is_some_and(|it| it.awaited.remove(&witness)) {
            return Ok(());
        }
        let answer = SignedPresent { witness, present, path: Vec::new(), signature };
        answer.verify(self.known.rosters.charter().reach, nonce).map_err(|_| Offence::Forged)?;
        turn.actions.push(Action::Answered(nonce, answer));
        // The answer counts only once this node holds that roster, which its position asks for.
        if present.generation > self.known.rosters.newest().position().number() {
            self.serve(turn, witness, &Message::Position(self.position(turn)));
        }
        Ok(())
    }
}
