//! Getting the voucher of the roster in force to every node (S6).

mod endorsements;

use basin_reading::NodeKey;

use super::{Node, Turn};
use crate::offence::Offence;
use crate::voucher::{self, VoucherSignature};
use crate::wire::Message;

impl Node {
    pub(super) fn on_voucher_message(
        &mut self,
        turn: &mut Turn,
        from: NodeKey,
        message: voucher::Message,
    ) -> Result<(), Offence> {
        match message {
            voucher::Message::Signed(offered) => return self.on_voucher(turn, Some(from), offered),
            voucher::Message::Endorse(roster, words) => {
                return self.on_endorsing_words(turn, from, (roster, words));
            }
            voucher::Message::Want(roster) => {
                if let Some(held) = self.known.voucher.of(roster) {
                    self.serve(turn, from, &Message::Voucher(voucher::Message::Signed(held)));
                }
            }
        }
        Ok(())
    }

    /// A witness passes a new voucher on to all its peers.
    pub(super) fn on_voucher(
        &mut self,
        turn: &mut Turn,
        from: Option<NodeKey>,
        offered: VoucherSignature,
    ) -> Result<(), Offence> {
        let Some(key) = self.known.log.key() else { return Ok(()) };
        let is_witness = self.witness.is_some();
        let kept = self.known.voucher.take(offered, &self.known.rosters, &key, is_witness)?;
        if !kept.is_empty() && is_witness {
            turn.send(self.peers_but(from), &Message::Voucher(voucher::Message::Signed(offered)));
        }
        turn.actions.extend(kept);
        Ok(())
    }

    /// Once an epoch, a node that has missed or lost the voucher asks the witnesses for it.
    pub(super) fn ask_for_the_voucher(&self, turn: &mut Turn) {
        let wanted = self.known.voucher.wanted(&self.known.rosters, self.now_ms);
        if let (Some(roster), Some(_)) = (wanted, self.known.log.key()) {
            let witnesses = self.known.peers.iter().filter(|(_, peer)| peer.is_witness);
            let question = Message::Voucher(voucher::Message::Want(roster));
            turn.send(witnesses.map(|(key, _)| *key).collect(), &question);
            self.endorse(turn, roster);
        }
    }
}
