//! What the observer notes of lying witnesses, so that the judge blames them only for their deeds.

use std::collections::{BTreeMap, BTreeSet};

use basin_protocol::motion::{Claim, Motion, PermitProof, Resolution, Stage};
use basin_protocol::seats::seat_of;
use basin_protocol::statement::{Statement, digest};
use basin_protocol::wire::{Answer, Message, Window};
use basin_reading::{Epoch, NodeKey, Signature};

use super::{Envelope, NodeId, Role, World};

/// Honest nodes' questions to lying witnesses, since the world was last healed.
#[derive(Default)]
pub(super) struct Watch {
    /// By witness, asker and epoch: those that it has not answered with a closing.
    open: BTreeSet<(NodeId, NodeKey, Epoch)>,
    /// By witness and epoch: those that had to be asked again.
    ignored: BTreeSet<(NodeId, Epoch)>,
    /// By witness and epoch: the level of a sound stamp that it has shown a station that asked.
    shown_mm: BTreeMap<(NodeId, Epoch), i32>,
}

impl Watch {
    pub fn has_ignored(&self, witness: NodeId, epoch: Epoch) -> bool {
        self.ignored.contains(&(witness, epoch))
    }

    pub fn shown_mm(&self, witness: NodeId, epoch: Epoch) -> Option<&i32> {
        self.shown_mm.get(&(witness, epoch))
    }
}

impl World {
    pub(super) fn note_question(&mut self, Envelope { from, to, bytes, .. }: &Envelope) {
        let (asker, witness) = (&self.nodes[*from], &self.nodes[*to]);
        if asker.honest
            && (witness.role, witness.honest) == (Role::Witness, false)
            && let Ok(Message::Ask(ask)) = Message::decode(bytes)
        {
            for epoch in ask.window.epochs(ask.wanted) {
                if !self.watch.open.insert((*to, asker.member.key, epoch)) {
                    self.watch.ignored.insert((*to, epoch));
                }
            }
        }
    }

    /// Notes the stamps of honest witnesses, and the answers of lying ones.
    pub(super) fn note_testimony(&mut self, from: NodeId, to: &[NodeKey], message: &Message) {
        let sender = &self.nodes[from];
        match message {
            Message::Stamp {
                motion: Motion { epoch, claim: Claim::Level(level_mm), .. }, ..
            } if sender.honest => {
                self.history.epoch_mut(*epoch).stamps.insert(from, *level_mm);
            }
            Message::Stamp { motion, signature, decides: Some(decides) } if !sender.honest => {
                let resolution = Resolution { motion: motion.clone(), decides: decides.clone() };
                self.note_shown_stamp(from, to, &resolution, signature);
            }
            Message::Answer(Answer { window, claims, .. }) if !sender.honest => {
                let (reach, key) = (self.charter.reach, &sender.member.key);
                let is_closed = |roster| {
                    let closed = Statement::closed(*window, claims.refused, roster);
                    claims.closing.is_some_and(|it| closed.is_signed_by(reach, key, &it))
                };
                if self.roster_at(self.epoch()).into_iter().chain(self.roster()).any(is_closed) {
                    let denied = claims.refused & claims.clear & !claims.signed;
                    self.watch.open.retain(|(witness, asker, epoch)| {
                        let is_denied =
                            Window::of(*epoch) == *window && denied & Window::bit(*epoch) != 0;
                        !(*witness == from && to.contains(asker) && is_denied)
                    });
                }
            }
            _ => {}
        }
    }

    fn note_shown_stamp(
        &mut self,
        from: NodeId,
        to: &[NodeKey],
        resolution: &Resolution,
        signature: &Signature,
    ) {
        let (motion, key) = (&resolution.motion, &self.nodes[from].member.key);
        let has_asked = |it: &NodeKey| self.watch.open.contains(&(from, *it, motion.epoch));
        if let Claim::Level(level_mm) = motion.claim
            && let Some(electors) = self.roster_at(motion.epoch)
            && electors.generation == motion.generation
            && to.iter().any(|it| has_asked(it) && seat_of(&electors.stations, it).is_some())
            && Statement::Stamp(motion).is_signed_by(self.charter.reach, key, signature)
            && resolution.check(Stage::Final, electors).is_ok()
        {
            self.watch.shown_mm.insert((from, motion.epoch), level_mm);
        }
    }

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
