//! Who has a connection with whom (B1).
//!
//! A node dials those of its peers that are witnesses, and only those listen. So two stations
//! never meet. A listener takes any caller.
//!
//! A connection ends with either process, or in a long cut, and what it had not delivered is lost.
//! So is what is sent until the sender notices. Only later messages wait for the next connection,
//! and the one by which a station finds that a witness has restarted. The real transport saves a few more.

use std::mem;
use std::time::Duration;

use basin_transport::knock_interval;
use rand::Rng;

use super::driver::Step;
use super::history::Pair;
use super::network::Flight;
use super::{Envelope, NodeId, Role, US_PER_MS, World};

/// The transport gives up a connection on which a message has gone unanswered for so long.
const SILENCE_US: u64 = 4_000_000;
/// A station that misses a witness is connected within this time, once that is back.
const KNOCK_US: u64 = 850_000;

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

    fn listens(&self, id: NodeId) -> bool {
        self.nodes[id].role == Role::Witness
    }

    fn dials(&self, caller: NodeId, listener: NodeId) -> bool {
        let (key, knocks) = (&self.nodes[listener].member.key, &self.network.next_knock_us);
        let has_knocked = knocks.get(&(caller, listener)).is_none_or(|at_us| *at_us <= self.now_us);
        let is_open = self.nodes[listener].is_up() && self.listens(listener);
        is_open && has_knocked && self.nodes[caller].peer(key) == Some(true)
    }

    /// Those who had dialled a node that restarts dial again soon if they have missed it. The others
    /// find out by their next message, or else their next knock, which is taken to be the latest possible.
    pub(super) fn await_knocks(&mut self, id: NodeId) {
        self.network.next_knock_us.retain(|(caller, _), _| *caller != id);
        if self.nodes[id].deaths_us.is_empty() || !self.listens(id) {
            return;
        }
        for caller in 0..self.nodes.len() {
            if self.nodes[caller].is_up() && !self.listens(caller) {
                let noticed_us = self.network.lost_before_us.get(&(caller, id));
                let has_noticed = noticed_us.is_none_or(|at_us| *at_us <= self.now_us);
                let wait_us = if self.network.probing.remove(&(caller, id)) || has_noticed {
                    self.dice.gen_range(0..KNOCK_US)
                } else {
                    knock_interval(Duration::from_millis(self.plan.period_ms)).as_micros() as u64
                };
                self.knock_at((caller, id), self.now_us + wait_us);
            }
        }
    }

    fn knock_at(&mut self, (caller, listener): Pair, at_us: u64) {
        self.network.next_knock_us.insert((caller, listener), at_us);
        self.schedule(at_us, Step::Knock(caller));
    }

    /// A witness that has restarted answers any packet, and the handshake takes a second round trip.
    pub(super) fn stand_in_for_a_knock(&mut self, flight: &mut Flight) {
        let Envelope { from, to, lane, .. } = flight.envelope;
        if !self.nodes[to].is_up() {
            return self.network.probing.extend(lane.is_resent().then_some((from, to)));
        }
        let knock_us = self.network.next_knock_us.get(&(from, to)).copied();
        let Some(knock_us) = knock_us.filter(|at_us| self.now_us < *at_us) else { return };
        flight.is_carried_over = lane.is_urgent() && lane.is_resent();
        let at_us = self.now_us + 2 * self.path(from, to).round_trip_us();
        if at_us < knock_us {
            self.knock_at((from, to), at_us);
        }
    }

    /// When a sender has noticed a silence at the latest: it sends something in every period.
    fn noticed_us(&self, silent_from_us: u64) -> u64 {
        silent_from_us + self.plan.period_ms * US_PER_MS + SILENCE_US
    }

    /// Ends the cuts that `is_mended` picks. Across a long one, the two ends connect anew.
    pub(super) fn end_cuts(&mut self, is_mended: impl Fn(&Pair) -> bool) {
        let ended = Vec::from_iter(self.network.cuts.extract_if(.., |pair, _| is_mended(pair)));
        for ((from, to), since_us) in ended {
            if self.now_us < since_us + SILENCE_US {
                continue;
            }
            let until_us = self.noticed_us(since_us).min(self.now_us);
            self.network.lost_before_us.insert((from, to), until_us);
            if self.nodes[to].process.as_ref().is_some_and(|it| it.links.contains(&from)) {
                let at_us = self.now_us + self.dice.gen_range(0..KNOCK_US);
                self.schedule(at_us, Step::Connected(from, self.nodes[to].member.key));
            }
        }
    }

    /// Whether the message was given to a connection that has ended.
    pub(super) fn is_in_dead_connection(&self, flight: &Flight) -> bool {
        let (from, to) = (flight.envelope.from, flight.envelope.to);
        let before_us = self.network.lost_before_us.get(&(from, to));
        before_us.is_some_and(|at_us| flight.posted_us < *at_us)
            && (self.nodes[from].honest || self.nodes[to].honest)
    }

    /// The node has started, stopped or changed its peers.
    pub(super) fn relink(&mut self, id: NodeId) {
        for other in (0..self.nodes.len()).filter(|&other| other != id) {
            let is_linked = self.dials(id, other) || self.dials(other, id);
            for (near, far) in [(id, other), (other, id)] {
                let (key, is_dead) = (self.nodes[far].member.key, !self.nodes[far].is_up());
                let Some(process) = &mut self.nodes[near].process else { continue };
                if !is_linked {
                    if process.links.remove(&far) && is_dead {
                        let until_us = self.noticed_us(self.now_us);
                        self.network.lost_before_us.insert((near, far), until_us);
                    }
                } else if process.links.insert(far) {
                    let lost_before_us = self.network.lost_before_us.entry((near, far));
                    lost_before_us.and_modify(|at_us| *at_us = self.now_us.min(*at_us));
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
                let Flight { envelope, sender_life, sender_clock_ms, posted_us, .. } = *parked;
                let waited_us = self.now_us - envelope.sent_ms * US_PER_MS;
                let link = self.network.link(from, to);
                let flight = Flight::new(
                    envelope,
                    &link,
                    sender_life,
                    sender_clock_ms,
                    posted_us,
                    waited_us,
                );
                self.schedule(self.now_us, Step::Transmit(Box::new(flight)));
            }
        }
    }
}
