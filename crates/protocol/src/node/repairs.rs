//! A witness gets its lost parts back from the others, and helps them to theirs (K5).

use basin_reading::NodeKey;

use super::{Node, Turn};
use crate::keys::{self, Repair};
use crate::offence::{Offence, require};
use crate::view::{Effect, Knowledge};
use crate::wire::Message;

impl Node {
    pub(super) fn on_repair(
        &mut self,
        turn: &mut Turn,
        from: NodeKey,
        message: Repair,
    ) -> Result<(), Offence> {
        let Knowledge { me, rosters, log, peers, .. } = &self.known;
        let is_from_a_witness = peers.get(&from).is_some_and(|it| it.is_witness);
        require(self.witness.is_some() && is_from_a_witness, Offence::Malformed)?;
        match message {
            Repair::Ask(asked) => {
                for answer in keys::help((me, &from), rosters, log, &asked)? {
                    self.serve(turn, from, &Message::Repair(answer));
                }
            }
            Repair::Help(batch, given) => {
                self.repairer.on_help((me, from), rosters, log, (batch, given))?;
                self.stir();
            }
        }
        Ok(())
    }

    pub(super) fn repair_parts(&mut self, turn: &mut Turn) {
        if self.witness.is_none() {
            return;
        }
        let Knowledge { me, rosters, log, .. } = &self.known;
        let parts = self.repairer.repair(self.now_ms, me, rosters, log);
        self.apply(turn, parts.into_iter().map(|it| Effect::Post(Box::new(it))).collect());
        let Knowledge { me, rosters, log, peers, .. } = &self.known;
        if let Some(question) = self.repairer.ask(self.now_ms, me, rosters, log) {
            let witnesses = peers.iter().filter(|(_, it)| it.is_witness).map(|(key, _)| *key);
            turn.send(witnesses.collect(), &Message::Repair(question));
        }
    }
}
