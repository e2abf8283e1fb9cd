//! What a peer may have of a node by asking (B2).

use basin_reading::NodeKey;

use super::{Node, Turn};
use crate::board::{Asker, MAX_NAMES};
use crate::challenge;
use crate::history::Message::{Fetch, FetchOutcomes};
use crate::keys::Repair;
use crate::log;
use crate::machine::Lane;
use crate::offence::{Offence, require};
use crate::wire::Message;

/// B2: what one witness may have of another by asking, each second, beside its share for copying (H4).
const WIRED_RATION_BYTES: u64 = 64_000;
/// What a station may have of a quorum of witnesses together: a ceremony every five seconds.
const WITNESSES_RATION_BYTES: u64 = 16_000;
/// And of each, however many there are.
const LEAST_WITNESS_RATION_BYTES: u64 = 4_000;
/// What a witness may have of a station, which pays for its bytes.
const STATION_RATION_BYTES: u64 = 2_000;
/// And in the long run. A liar takes it all, which is 1 KB an epoch.
const LASTING_STATION_RATION_BYTES: u64 = 200;
/// An asker that spaces its questions has each answer sent in a packet of its own.
const PACKET_HEADER_BYTES: usize = 66;

impl Node {
    pub(super) fn asker(&self, key: NodeKey) -> Asker {
        let peer = self.known.peers.get(&key);
        let quorum = self.known.rosters.newest().witness_quorum().settling();
        let bytes_per_s = match self.witness {
            None => STATION_RATION_BYTES,
            _ if peer.is_some_and(|it| it.is_witness) => {
                WIRED_RATION_BYTES
                    + self.searches.copying.share_bytes_per_s(self.known.rosters.newest())
            }
            _ => LEAST_WITNESS_RATION_BYTES.max(WITNESSES_RATION_BYTES / quorum as u64),
        };
        let lasting_bytes_per_s =
            if self.witness.is_some() { bytes_per_s } else { LASTING_STATION_RATION_BYTES };
        Asker { peer: peer.map(|_| key), bytes_per_s, lasting_bytes_per_s }
    }

    /// B2: answers a request, unless the asker has had its ration. Whoever asks picks the moment, so
    /// no answer goes ahead of an epoch's messages.
    pub(super) fn serve(&mut self, turn: &mut Turn, to: NodeKey, answer: &Message) {
        self.serve_on(Lane::Bulk, turn, to, answer);
    }

    pub(super) fn serve_on(&mut self, lane: Lane, turn: &mut Turn, to: NodeKey, answer: &Message) {
        if self.rations.allows(self.now_ms, self.asker(to)) {
            let bytes = turn.datums.encode(answer);
            self.rations.charge(self.now_ms, self.asker(to), bytes.len() + PACKET_HEADER_BYTES);
            turn.put_out(vec![to], bytes, lane);
        }
    }

    /// B2: one request may name hundreds of long posts, so it copies only those that it will send.
    pub(super) fn serve_posts(
        &mut self,
        turn: &mut Turn,
        to: NodeKey,
        names: Vec<log::Name>,
    ) -> Result<(), Offence> {
        require(names.len() <= MAX_NAMES, Offence::Malformed)?;
        for name in names {
            if !self.rations.allows(self.now_ms, self.asker(to)) {
                break;
            }
            let request = log::Message::Want(vec![name]);
            for output in self.known.log.receive(self.now_ms, &self.known.rosters, to, request)? {
                if let log::Output::Send(_, mut post) = output {
                    self.abridge_for(&to, &mut post);
                    self.serve(turn, to, &Message::Log(post));
                }
            }
        }
        Ok(())
    }

    /// B2: it does no work for an answer that it would not send.
    pub(super) fn is_beyond_its_ration(&self, from: NodeKey, message: &Message) -> bool {
        let first_unpaged = self.known.log.state().first_unpaged().unwrap_or(0);
        match message {
            Message::History(Fetch(span) | FetchOutcomes(span)) if span.last < first_unpaged => {
                !self.rations.allows_backfill(self.now_ms, self.asker(from))
            }
            Message::Hello(_)
            | Message::Survey(_)
            | Message::Challenge(challenge::Message::AskWord(..))
            | Message::AskReports { .. }
            | Message::Repair(Repair::Ask(_))
            | Message::History(Fetch(_) | FetchOutcomes(_))
            | Message::Log(log::Message::Want(_)) => {
                !self.rations.allows(self.now_ms, self.asker(from))
            }
            _ => false,
        }
    }
}
