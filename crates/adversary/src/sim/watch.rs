//! What the observer notes of lying witnesses, so that the judge blames them only for their deeds.

use basin_protocol::motion::PermitProof;
use basin_protocol::seats::seat_of;
use basin_protocol::statement::digest;
use basin_protocol::wire::Message;

use super::{Envelope, World};

impl World {
    /// Notes when an honest station has been handed all that it needs to sign a successor.
    pub(super) fn note_stamps(&mut self, Envelope { from, to, bytes, .. }: &Envelope) {
        let watched = |it: &&_| self.nodes[*to].honest && self.lacks_honest_witnesses(it);
        let Some(electors) = self.roster().filter(watched) else { return };
        let (motion, seats) = match Message::decode(bytes) {
            Ok(Message::Stamp { motion, .. }) => (
                motion,
                Vec::from_iter(seat_of(&electors.witnesses, &self.nodes[*from].member.key)),
            ),
            Ok(Message::Permit(PermitProof { resolution, stamps })) => {
                (resolution.motion, stamps.0.into_iter().map(|(seat, _)| seat).collect())
            }
            _ => return,
        };
        let (needed, now_ms) = (electors.witness_quorum().majority(), self.now_ms());
        let process = self.nodes[*to].process.as_mut().filter(|_| motion.successor().is_some());
        let Some(process) = process else { return };
        let stamps = process.stamps.entry(digest("motion", &motion)).or_default();
        stamps.extend(seats);
        if stamps.len() >= needed && self.history.permitted.contains(&motion) {
            self.history.stamped_ms.entry((motion.generation + 1, *to)).or_insert(now_ms);
        }
    }
}
