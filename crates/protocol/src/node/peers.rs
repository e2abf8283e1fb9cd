//! Which members a node keeps links to (B1).

use std::collections::BTreeMap;
use std::sync::Arc;

use basin_reading::{Member, NodeKey, Page};

use super::{Node, Turn};
use crate::machine::{Action, Peer};
use crate::view::Knowledge;
use crate::wire::Message;

impl Node {
    /// B1, R4: a station's peers are the present and coming witnesses. A witness's are those, the
    /// previous witnesses, the present and coming stations, and the holders of unerased sharings.
    pub(super) fn due_peers(&self) -> BTreeMap<NodeKey, Peer> {
        let Knowledge { me, rosters, log, .. } = &self.known;
        let lately = rosters.lately_in_force(self.now_ms).generation;
        let holders = log.state().sharings.first().map_or(lately, |oldest| oldest.generation);
        // R3: only an epoch's own witnesses can settle it, however many sets have followed them.
        let unpaged = log.state().first_unpaged();
        let since = |first| rosters.at(first).generation.min(lately);
        let settlers = unpaged.map_or(lately, since);
        // R4: a page is signed after its record, and a leaver keeps its identity until it has that.
        let leavers = unpaged.map_or(lately, |first| since(first.saturating_sub(Page::EPOCHS)));
        let (stations_from, witnesses_from) = match self.witness {
            Some(_) => (holders.min(lately), rosters.previous_witnesses_since().min(leavers)),
            // C5: one of those that has restarted votes only once the stations have answered it.
            None if self.known.wait.needs_former_witnesses() => (u64::MAX, settlers),
            None => (u64::MAX, lately),
        };
        let (mut peers, in_force) = (BTreeMap::new(), rosters.in_force(self.now_ms).generation);
        for roster in rosters.since(stations_from.min(witnesses_from)) {
            let is_expected = roster.generation >= in_force;
            let mut admit = |members: &[Arc<Member>], is_witness| {
                for member in members {
                    // A coming roster adds members. One that it moves is still at its old address.
                    if roster.generation <= in_force || !peers.contains_key(&member.key) {
                        let peer = Peer { member: Arc::clone(member), is_witness, is_expected };
                        peers.insert(member.key, peer);
                    }
                }
            };
            if roster.generation >= stations_from {
                admit(&roster.stations, false);
            }
            if roster.generation >= witnesses_from {
                admit(&roster.witnesses, true);
            }
        }
        // A newcomer must be heard before it is given a seat (O5).
        let is_live = log.live_list(rosters, self.now_ms).is_some();
        for (member, is_witness) in log.newcomers(rosters) {
            if is_live && (is_witness || self.witness.is_some()) {
                let peer =
                    Peer { member: Arc::new(member.clone()), is_witness, is_expected: false };
                peers.insert(member.key, peer);
            }
        }
        peers.remove(me);
        peers
    }

    pub(super) fn admit_peers(&mut self, turn: &mut Turn) {
        let (due, Knowledge { rosters, log, recovery, clocks, peers, .. }) =
            (self.due_peers(), &mut self.known);
        if due != *peers {
            log.set_peers(rosters, due.iter().map(|(key, peer)| (*key, peer.is_witness)).collect());
            recovery.greeting.set_peers(&due.keys().copied().collect());
            clocks.set_peers(due.keys().copied());
            turn.actions.push(Action::Peers(due.values().cloned().collect()));
            // K6: a station that it drops gets no more readings, and fetches none until it is released.
            let leavers = peers.iter().filter(|(key, it)| !it.is_witness && !due.contains_key(key));
            let leavers = leavers.map(|it| *it.0).collect();
            // A new witness cannot say that it is ready before it has seen the others' clocks (O5).
            let listed = log.newcomers(rosters).filter(|it| it.1).map(|(member, _)| member.key);
            let admitted =
                listed.filter(|it| due.contains_key(it) && !peers.contains_key(it)).collect();
            *peers = due;
            turn.send(admitted, &Message::Position(self.position(turn)));
            if let Some(proof) = self.proof_of_erasure() {
                turn.send(leavers, &proof);
            }
        }
    }

    pub(super) fn peers_but(&self, from: Option<NodeKey>) -> Vec<NodeKey> {
        self.known.peers.keys().copied().filter(|peer| Some(*peer) != from).collect()
    }
}
