//! A node's transport, connected to a member that does whatever QUIC allows.
//!
//! The script opens, writes, ends, resets and stops streams, sends repairs true and false, and
//! loses its own packets so that pieces arrive out of order. Whatever is delivered must be in that
//! member's name, for its own reach, and no longer than a message may be.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::time::{Duration, Instant};

use arbitrary::{Arbitrary, Unstructured};
use basin_node::transport::{Parity, QuicParameters, Transport};
use basin_protocol::Lane;
use basin_protocol::machine::MAX_MESSAGE_BYTES;
use basin_reading::{NodeKey, ReachId};
use quinn_proto::{Connection, DatagramEvent, Dir, Endpoint, StreamId};

use super::tape::STAGES;
use super::{decoders, lines, noise};

const MAX_MOVES: usize = 48;
const HANDSHAKE_ROUND_TRIPS: usize = 3;
const ADDRESS: SocketAddr = SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::LOCALHOST, 1));

/// A stream is named by how many have been opened since. The rest of a line is the move's bytes.
#[derive(Arbitrary)]
enum Move {
    Open {
        is_bulk: bool,
        more: u8,
    },
    Write(u8),
    /// A well-framed message of a length that this stands for.
    WriteFrame(u8, u8),
    Finish(u8),
    Reset(u8),
    Stop(u8),
    Datagram,
    Repair {
        stream: u8,
        length: u8,
        round: bool,
    },
    /// A bit for each of its next packets.
    Lose(u8),
    Wait {
        ms: u8,
    },
    /// The node has something to say, which the member may then stop or falsely receipt.
    Hear {
        is_bulk: bool,
        length: u8,
    },
}

pub fn streams(input: &[u8]) {
    deliveries(input);
}

fn deliveries(input: &[u8]) -> usize {
    let mut duel = Duel::connect();
    for line in lines(input).take(MAX_MOVES) {
        duel.make(line);
        duel.exchange();
    }
    duel.delivered
}

pub fn seeds() -> Vec<Vec<u8>> {
    (0..32).map(|seed| noise(seed, 12)).collect()
}

struct Duel {
    node: Transport,
    member: NodeKey,
    endpoint: Endpoint,
    quic: Connection,
    streams: Vec<StreamId>,
    losses: u8,
    now: Instant,
    delivered: usize,
}

impl Duel {
    fn connect() -> Self {
        let identities = &STAGES[0].identities;
        // The lower key dials.
        let me = usize::from(identities[0].key() > identities[1].key());
        let (node, now) = decoders::transport(1 - me, me);
        let parameters = QuicParameters::default();
        let config = parameters.client(&identities[me], identities[1 - me].key());
        let mut endpoint = parameters.endpoint();
        let dialled = endpoint.connect(now, config.expect("a member's key"), ADDRESS, "basin");
        let (member, (_, quic)) = (identities[me].key(), dialled.expect("a new endpoint dials"));
        let streams = Vec::new();
        let mut duel = Self { node, member, endpoint, quic, streams, losses: 0, now, delivered: 0 };
        (0..HANDSHAKE_ROUND_TRIPS).for_each(|_| duel.exchange());
        assert!(duel.node.round_trips().all(|it| it.is_some()), "the handshake failed");
        duel
    }

    fn stream(&self, since: u8) -> Option<StreamId> {
        self.streams.iter().rev().cycle().nth(usize::from(since.saturating_sub(128))).copied()
    }

    /// `None` where QUIC itself does not allow the move.
    fn make(&mut self, line: &[u8]) -> Option<()> {
        let mut line = Unstructured::new(line);
        let (next, bytes) = (line.arbitrary().ok()?, line.take_rest());
        let (quic_side, dir) =
            (self.quic.side(), |is_bulk| if is_bulk { Dir::Bi } else { Dir::Uni });
        let writable = |id: &StreamId| id.dir() == Dir::Bi || id.initiator() == quic_side;
        let readable = |id: &StreamId| id.dir() == Dir::Bi || id.initiator() != quic_side;
        match next {
            Move::Open { is_bulk, more } => {
                for _ in 0..=more.saturating_sub(192) {
                    self.streams.push(self.quic.streams().open(dir(is_bulk))?);
                }
            }
            Move::Write(stream) => {
                self.quic.send_stream(self.stream(stream).filter(writable)?).write(bytes).ok()?;
            }
            Move::WriteFrame(stream, length) => {
                let (id, frame) = (self.stream(stream).filter(writable)?, frame(length));
                let prefix = (frame.len() as u32).to_le_bytes();
                let prefix = if id.dir() == Dir::Bi { &prefix[..] } else { &[] };
                self.quic.send_stream(id).write(&[prefix, &frame].concat()).ok()?;
            }
            Move::Finish(stream) => {
                self.quic.send_stream(self.stream(stream).filter(writable)?).finish().ok()?;
            }
            Move::Reset(stream) => {
                let id = self.stream(stream).filter(writable)?;
                self.quic.send_stream(id).reset(0u32.into()).ok()?;
            }
            Move::Stop(stream) => {
                let id = self.stream(stream).filter(readable)?;
                self.quic.recv_stream(id).stop(0u32.into()).ok()?;
            }
            Move::Datagram => self.quic.datagrams().send(bytes.to_vec().into(), true).ok()?,
            Move::Repair { stream, length, round } => {
                let parity =
                    Parity::new(self.stream(stream)?.index(), &frame(length), round.into());
                self.quic.datagrams().send(parity?.encode()?, true).ok()?;
            }
            Move::Lose(losses) => self.losses = losses,
            Move::Wait { ms } => self.now += Duration::from_millis(u64::from(ms).pow(2) / 16),
            Move::Hear { is_bulk, length } => {
                let lane = if is_bulk { Lane::Bulk } else { Lane::Urgent };
                self.node.send(reach(), &[self.member], &frame(length), lane, self.now);
            }
        }
        Some(())
    }

    /// One round trip.
    fn exchange(&mut self) {
        self.now += Duration::from_millis(2);
        let (now, mut packet) = (self.now, Vec::new());
        self.quic.handle_timeout(now);
        while let Some(transmit) = self.quic.poll_transmit(now, 1, &mut packet) {
            if self.losses & 1 == 0 {
                self.node.receive(ADDRESS, &packet[..transmit.size], now);
            }
            self.losses >>= 1;
            packet.clear();
        }
        for lane in [Lane::Urgent, Lane::Bulk] {
            while let Some(delivery) = self.node.take(lane, now) {
                assert_eq!((delivery.from, delivery.reach), (self.member, reach()));
                assert!(delivery.bytes.len() <= MAX_MESSAGE_BYTES);
                self.node.charge(self.member, lane, Duration::ZERO, now);
                self.delivered += 1;
            }
        }
        self.node.flush(now);
        self.node.emit(|_, packet| {
            let event = self.endpoint.handle(now, ADDRESS, None, None, packet.into(), &mut vec![]);
            if let Some(DatagramEvent::ConnectionEvent(_, event)) = event {
                self.quic.handle_event(event);
            }
        });
        for dir in [Dir::Uni, Dir::Bi] {
            self.streams.extend(std::iter::from_fn(|| self.quic.streams().accept(dir)));
        }
    }
}

fn reach() -> ReachId {
    STAGES[0].charter.reach
}

/// Mostly of a few packets, and at most a little more than an urgent message may be.
fn frame(length: u8) -> Vec<u8> {
    let body_bytes = usize::from(length).pow(4) / 60_000;
    [&reach().0.to_le_bytes()[..], &vec![length; body_bytes]].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn some_seeds_get_a_message_through() {
        assert!(seeds().iter().any(|seed| deliveries(seed) > 0));
    }
}
