//! Giving a station no more of a ceremony than it needs (K3, B3).

use basin_reading::NodeKey;

use super::{Node, Turn};
use crate::keys::{Carrier, Excerpts, Receipts};
use crate::log::{self, Place};
use crate::offence::{Offence, require};
use crate::view::Knowledge;
use crate::wire::{Message, ToWitness};

impl Node {
    pub(super) fn on_excerpts(&mut self, from: NodeKey, it: Excerpts) -> Result<(), Offence> {
        self.station.as_mut().ok_or(Offence::Malformed)?.holder_mut().on_excerpts(from, it)?;
        self.stir();
        Ok(())
    }

    pub(super) fn on_receipts(
        &mut self,
        turn: &mut Turn,
        from: NodeKey,
        it: &Receipts,
    ) -> Result<(), Offence> {
        require(self.witness.is_some(), Offence::Malformed)?;
        if it.wants_commitments {
            let answer = Carrier::commitments(&self.known.log, it.plan);
            answer.into_iter().for_each(|it| self.serve(turn, from, &Message::Excerpts(it)));
            return Ok(());
        }
        self.carrier.on_receipts(&self.known.rosters, from, it)?;
        let places = it.doubted.iter().map(|dealer| Place::Dealing { plan: it.plan, dealer });
        let doubted = places.flat_map(|place| self.known.log.at(place)).map(|(name, _)| *name);
        self.on_log(turn, from, log::Message::Want(doubted.collect()))
    }

    pub(super) fn carry_excerpts(&mut self, turn: &mut Turn) {
        self.note_giving_way();
        let (Some(witness), known @ Knowledge { me, rosters, log, .. }) =
            (&mut self.witness, &self.known)
        else {
            return;
        };
        let deliveries = self.carrier.step(self.now_ms, me, rosters, log);
        for (station, it) in deliveries.acknowledgements {
            // It is refused only of a liar that has acknowledged too much by itself.
            _ = witness.receive(turn.view(known), station, ToWitness::Acknowledgement(it));
        }
        for (station, it) in deliveries.excerpts {
            turn.send(vec![station], &Message::Excerpts(it));
        }
    }

    /// A result repeats its plan, which is most of its bytes.
    pub(super) fn abridge_for(&mut self, station: &NodeKey, message: &mut log::Message) {
        if let log::Message::Post(post) = message
            && let Some(plan) = post.repeated_plan()
            && self.carrier.take_answer(station, plan.slot)
        {
            plan.abridge();
        }
    }
}
