//! Who has a connection with whom (B1).
//!
//! A node dials those of its peers that do a witness's work, and only those listen. So two stations
//! never meet, unless they are their own witnesses. A listener takes any caller. A connection comes
//! up at once, and outlasts a cut.

use std::mem;

use super::driver::Step;
use super::network::Flight;
use super::{NodeId, Role, US_PER_MS, World};

impl World {
    /// Whether the transport would take a message: it has a queue for each peer, connected or not.
    pub(super) fn has_outbox(&self, from: NodeId, to: NodeId) -> bool {
        let key = &self.nodes[to].member.key;
        *key != self.nodes[from].member.key
            && (self.nodes[from].peer(key).is_some() || self.are_connected(from, to))
    }

    /// Liars always reach each other.
    pub(super) fn are_connected(&self, from: NodeId, to: NodeId) -> bool {
        let (sender, receiver) = (&self.nodes[from], &self.nodes[to]);
        let Some(process) = &receiver.process else { return false };
        // What a dead sender had put on the wire still arrives.
        let is_last_word = !sender.is_up() && receiver.peer(&sender.member.key).is_some();
        process.links.contains(&from) || is_last_word || (!sender.honest && !receiver.honest)
    }

    fn dials(&self, caller: NodeId, listener: NodeId) -> bool {
        let listener = &self.nodes[listener];
        let listens = listener.role == Role::Witness || self.charter.is_among_stations();
        listener.is_up() && listens && self.nodes[caller].peer(&listener.member.key) == Some(true)
    }

    /// The node has started, stopped or changed its peers.
    pub(super) fn relink(&mut self, id: NodeId) {
        for other in (0..self.nodes.len()).filter(|&other| other != id) {
            let is_linked = self.dials(id, other) || self.dials(other, id);
            for (near, far) in [(id, other), (other, id)] {
                let key = self.nodes[far].member.key;
                let Some(process) = &mut self.nodes[near].process else { continue };
                if !is_linked {
                    process.links.remove(&far);
                } else if process.links.insert(far) {
                    self.schedule(self.now_us, Step::Connected(near, key));
                    self.unpark(far, near);
                }
            }
        }
    }

    /// Keeps a message in its sender's outbox, for when it will have a connection.
    pub(super) fn park(&mut self, flight: Box<Flight>) {
        let to = flight.envelope.to;
        self.nodes[to].parked.push_back(flight);
        while self.nodes[to].parked.front().is_some_and(|old| self.has_expired(&old.envelope)) {
            self.nodes[to].parked.pop_front();
        }
    }

    fn unpark(&mut self, from: NodeId, to: NodeId) {
        for parked in mem::take(&mut self.nodes[to].parked) {
            if parked.envelope.from != from {
                self.nodes[to].parked.push_back(parked);
            } else if !self.has_expired(&parked.envelope) {
                // The sender's radio may have a copy of the flight, and must send no more of it.
                parked.awaited_packets.set(0);
                let Flight { envelope, sender_life, sender_clock_ms, .. } = *parked;
                let waited_us = self.now_us - envelope.sent_ms * US_PER_MS;
                let flight = Flight::new(envelope, sender_life, sender_clock_ms, waited_us);
                self.schedule(self.now_us, Step::Transmit(Box::new(flight)));
            }
        }
    }
}
