//! A witness's transport, called by a member that does whatever QUIC and the envelope allow.
//!
//! The script opens, writes, ends, resets and stops streams, sends packets and repairs true and
//! false, moves, and loses its own packets. Whatever is delivered must be in that member's name,
//! and no longer than a message may be.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arbitrary::{Arbitrary, Unstructured};
use basin_protocol::machine::{MAX_MESSAGE_BYTES, Peer};
use basin_protocol::{Event, Identity, Lane};
use basin_reading::{Member, NodeKey, ReachId};
use basin_transport::envelope::{Content, Envelope, Id, Piece, Ticket};
use basin_transport::{Cost, QuicParameters, Settings, Transport, Versions};
use quinn_proto::coding::Codec;
use quinn_proto::{Connection, DatagramEvent, Dir, Endpoint, StreamId, VarInt};

use super::{lines, noise};

const MAX_MOVES: usize = 48;
const REACH: ReachId = ReachId(1);

fn address(port: u8) -> SocketAddr {
    ([127, 0, 0, 1], u16::from(port) + 1).into()
}

fn identity(seed: u8) -> Arc<Identity> {
    Arc::new(Identity::from_seed(&[seed; 32].into()))
}

/// Node 1 is a witness, and node 2 a station that dials it.
fn transport(me: u8, now: Instant) -> Transport {
    let (period, versions) = (Duration::from_secs(5), Versions::SPOKEN);
    let settings = Settings { reach: REACH, period, listens: me == 1, link_kbit_s: 5000, versions };
    let mut transport = Transport::new(identity(me), settings, now);
    let key = identity(3 - me).key();
    let member = Member { name: "n".into(), key, peer: "n:1".into(), http: "n:1".into() }.into();
    transport.set_peers(&[Peer { member, is_witness: me == 2, is_expected: true }], now);
    transport.locate("n:1", &Ok(vec![address(0)]), now);
    transport
}

/// While a station dials a witness, a stranger on the path sends each of them every line, in the
/// connection's own envelope. It may spoil the connection, but gets no message through.
pub fn packets(input: &[u8]) {
    let (mut now, mut forged, mut header) = (Instant::now(), lines(input), Vec::new());
    let mut ends = [2, 1].map(|me| transport(me, now));
    for turn in 0..24 {
        now += Duration::from_millis(100);
        ends[turn % 2].flush(now);
        let (packets, to) = (ends[turn % 2].packets(), &mut ends[1 - turn % 2]);
        header = packets.first().map_or(header, |(_, packet)| packet[..7].to_vec());
        if let Some((place, line)) = forged.next().and_then(<[u8]>::split_first) {
            to.receive(address(place % 2), &[&header, line].concat(), now);
            basin_transport::refusal(line);
        }
        packets.iter().for_each(|(_, packet)| _ = to.receive(address(0), packet, now));
        to.flush(now);
        let taken = to.take(Lane::Urgent, now).or(to.take(Lane::Bulk, now));
        assert!(!matches!(taken, Some((_, Event::Message { .. }))));
    }
}

/// A stream is named by how many have been opened since. The rest of a line is the move's bytes.
#[derive(Arbitrary)]
enum Move {
    Open,
    Write(u8),
    /// A well-framed message of a length that this stands for.
    WriteFrame(u8, u8),
    Finish(u8),
    Reset(u8),
    Stop(u8),
    /// Bytes in the connection's envelope.
    Packet,
    Repair(u8, u8, u8),
    Roam(u8),
    /// A bit for each of its next packets.
    Lose(u8),
    Wait {
        ms: u8,
    },
    /// The node has something to say, which the member may then stop.
    Hear {
        is_bulk: bool,
        length: u8,
    },
}

pub fn streams(input: &[u8]) {
    deliveries(input);
}

fn deliveries(input: &[u8]) -> usize {
    let mut duel = Duel::connect(input.first().map_or(0, |it| u32::from(*it).pow(4)));
    for line in lines(input).take(MAX_MOVES) {
        duel.make(line);
        duel.exchange();
    }
    duel.delivered
}

pub fn draw(seed: u64) -> Vec<u8> {
    noise(seed, 12)
}

struct Duel {
    node: Transport,
    member: NodeKey,
    id: Id,
    ticket: Option<Ticket>,
    address: SocketAddr,
    endpoint: Endpoint,
    quic: Connection,
    streams: Vec<StreamId>,
    losses: u8,
    now: Instant,
    delivered: usize,
}

impl Duel {
    fn connect(bulk_kbit_s: u32) -> Self {
        let (now, parameters) = (Instant::now(), QuicParameters::new(REACH, Versions::SPOKEN));
        let config = parameters.client(&identity(2), identity(1).key()).expect("a member's key");
        let mut endpoint = parameters.endpoint(None);
        let (_, quic) = endpoint.connect(now, config, address(0), "basin").expect("it dials");
        let mut duel = Self {
            node: transport(1, now),
            member: identity(2).key(),
            id: Id::random(),
            ticket: Some(Ticket { cookie: 0, bulk_kbit_s }),
            address: address(0),
            endpoint,
            quic,
            streams: Vec::new(),
            losses: 0,
            now,
            delivered: 0,
        };
        let is_connected = (0..200).any(|_| {
            duel.exchange();
            duel.node.round_trips().all(|it| it.is_some())
        });
        assert!(is_connected, "the handshake failed");
        duel.ticket = None;
        duel.make(&[0; 4]);
        duel
    }

    fn send(&mut self, content: Content) {
        let envelope = Envelope { reach: REACH, id: self.id, content };
        self.node.receive(self.address, &envelope.encode(), self.now);
    }

    fn stream(&self, since: u8) -> Option<StreamId> {
        self.streams.iter().rev().cycle().nth(usize::from(since.saturating_sub(128))).copied()
    }

    /// `None` where QUIC itself does not allow the move.
    fn make(&mut self, line: &[u8]) -> Option<()> {
        let mut line = Unstructured::new(line);
        let (next, bytes) = (line.arbitrary().ok()?, line.take_rest());
        let side = self.quic.side();
        let (writable, readable) =
            (|id: &StreamId| id.initiator() == side, |id: &StreamId| id.initiator() != side);
        match next {
            Move::Open => self.streams.push(self.quic.streams().open(Dir::Uni)?),
            Move::Write(stream) => {
                self.quic.send_stream(self.stream(stream).filter(writable)?).write(bytes).ok()?;
            }
            Move::WriteFrame(stream, length) => {
                let (id, frame) = (self.stream(stream).filter(writable)?, frame(length));
                let mut prefix = Vec::new();
                VarInt::from_u32(frame.len() as u32).encode(&mut prefix);
                self.quic.send_stream(id).write(&[prefix, frame].concat()).ok()?;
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
            Move::Packet => self.send(Content::Quic(bytes)),
            Move::Repair(group, index, count) => {
                let piece = Piece { group: group % 4, index: index % 8, count: count % 8 };
                self.send(Content::Piece(piece, bytes));
            }
            Move::Roam(port) => self.address = address(port % 2),
            Move::Lose(losses) => self.losses = losses,
            Move::Wait { ms } => self.now += Duration::from_millis(u64::from(ms).pow(2) / 16),
            Move::Hear { is_bulk, length } => {
                let lane = if is_bulk { Lane::Bulk } else { Lane::Urgent };
                self.node.send(&[self.member], &frame(length).into(), lane, self.now);
            }
        }
        Some(())
    }

    /// One round trip.
    fn exchange(&mut self) {
        self.now += Duration::from_millis(10);
        let (now, mut packet) = (self.now, Vec::new());
        self.quic.handle_timeout(now);
        while let Some(transmit) = self.quic.poll_transmit(now, 1, &mut packet) {
            if self.losses & 1 == 0 {
                let packet = &packet[..transmit.size];
                self.send(
                    self.ticket.map_or(Content::Quic(packet), |it| Content::Dial(it, packet)),
                );
            }
            self.losses >>= 1;
            packet.clear();
        }
        self.node.flush(now);
        for lane in [Lane::Urgent, Lane::Bulk] {
            while let Some((from, event)) = self.node.take(lane, now) {
                let bytes = super::tape::message_in(&event).map(|bytes| bytes.len());
                assert!(from == self.member && bytes <= Some(MAX_MESSAGE_BYTES));
                let cost = Cost { bytes: bytes.unwrap_or(0), time: Duration::ZERO };
                self.node.charge(from, lane, cost, now);
                self.delivered += usize::from(bytes.is_some());
            }
        }
        self.node.packets().iter().for_each(|(_, packet)| self.receive(packet));
        self.streams.extend(std::iter::from_fn(|| self.quic.streams().accept(Dir::Uni)));
    }

    fn receive(&mut self, packet: &[u8]) {
        match Envelope::decode(packet).expect("its packets decode").content {
            Content::Answer { cookie, .. } => {
                self.ticket.iter_mut().for_each(|it| it.cookie = cookie)
            }
            Content::Quic(packet) => {
                let (from, packet) = (address(0), packet.into());
                let event = self.endpoint.handle(self.now, from, None, None, packet, &mut vec![]);
                if let Some(DatagramEvent::ConnectionEvent(_, event)) = event {
                    self.quic.handle_event(event);
                }
            }
            _ => {}
        }
    }
}

/// Mostly of a few packets, and at most a little more than a message may be.
fn frame(length: u8) -> Vec<u8> {
    vec![length; usize::from(length).pow(5) / 4_000_000]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn some_seeds_get_a_message_through() {
        assert!((0..32).any(|seed| deliveries(&draw(seed)) > 0));
    }
}
