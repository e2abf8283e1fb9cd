//! A member that speaks QUIC itself, and does with its streams what no honest one does.
#![cfg(test)]

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::sync::Arc;
use std::time::{Duration, Instant};

use basin_protocol::machine::{MAX_MESSAGE_BYTES, Peer};
use basin_protocol::{Event, Identity, Lane};
use basin_reading::{Member, ReachId};
use basin_transport::envelope::{Content, Envelope, Id, Ticket};
use basin_transport::{QuicParameters, Settings, Transport, Versions};
use quinn_proto::coding::Codec;
use quinn_proto::{Connection, DatagramEvent, Dir, Endpoint, Side, StreamId, VarInt};

const ADDRESS: SocketAddr = SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::LOCALHOST, 1));
const SETTINGS: Settings = Settings {
    reach: ReachId(1),
    period: Duration::from_secs(5),
    listens: true,
    link_kbit_s: 100_000,
    versions: Versions::SPOKEN,
};

struct Duel {
    witness: Transport,
    id: Id,
    ticket: Ticket,
    endpoint: Endpoint,
    quic: Connection,
    now: Instant,
}

impl Duel {
    /// The member offers these versions to TLS, whatever it would say in a knock.
    fn dial(versions: Versions) -> Self {
        let [own, liar] = [1, 2].map(|seed| Arc::new(Identity::from_seed(&[seed; 32].into())));
        let now = Instant::now();
        let mut witness = Transport::new(Arc::clone(&own), SETTINGS, now);
        let member =
            Member { name: "s".into(), key: liar.key(), peer: "-".into(), http: "-".into() };
        witness.set_peers(
            &[Peer { member: member.into(), is_witness: false, is_expected: true }],
            now,
        );
        let parameters = QuicParameters::new(SETTINGS.reach, versions);
        let mut endpoint = parameters.endpoint(None);
        let config = parameters.client(&liar, own.key()).unwrap();
        let (_, quic) = endpoint.connect(now, config, ADDRESS, "basin").unwrap();
        let ticket = Ticket { cookie: 0, bulk_kbit_s: u32::MAX };
        let mut duel = Self { witness, id: Id::random(), ticket, endpoint, quic, now };
        duel.exchange();
        duel
    }

    /// Runs for a second, and returns the messages that the witness has taken.
    fn exchange(&mut self) -> Vec<Vec<u8>> {
        let mut messages = Vec::new();
        for _ in 0..100 {
            self.now += Duration::from_millis(10);
            self.transmit();
            while let Some((_, event)) = self.witness.take(Lane::Urgent, self.now) {
                if let Event::Message { bytes, .. } = event {
                    messages.push(bytes.into());
                }
            }
            self.witness.packets().iter().for_each(|(_, packet)| self.receive(packet));
        }
        messages
    }

    fn transmit(&mut self) {
        self.quic.handle_timeout(self.now);
        let mut packet = Vec::new();
        while self.quic.poll_transmit(self.now, 1, &mut packet).is_some() {
            let content = Content::Dial(self.ticket, &packet);
            let envelope = Envelope { reach: SETTINGS.reach, id: self.id, content };
            self.witness.receive(ADDRESS, &envelope.encode(), self.now);
            packet.clear();
        }
        self.witness.flush(self.now);
    }

    fn receive(&mut self, packet: &[u8]) {
        match Envelope::decode(packet).unwrap().content {
            Content::Answer { cookie, .. } => self.ticket.cookie = cookie,
            Content::Quic(packet) => {
                let event =
                    self.endpoint.handle(self.now, ADDRESS, None, None, packet.into(), &mut vec![]);
                if let Some(DatagramEvent::ConnectionEvent(_, event)) = event {
                    self.quic.handle_event(event);
                }
            }
            _ => {}
        }
    }

    fn is_connected(&self) -> bool {
        self.witness.round_trips().all(|trip| trip.is_some())
    }
}

#[test]
fn a_member_that_abuses_its_streams_loses_its_connection() {
    type Abuse = fn(&mut Connection, StreamId);
    let abuses: [Abuse; 4] = [
        |quic, stream| quic.send_stream(stream).finish().unwrap(),
        |quic, stream| quic.send_stream(stream).reset(0u32.into()).unwrap(),
        |quic, _| {
            quic.recv_stream(StreamId::new(Side::Server, Dir::Uni, 0)).stop(0u32.into()).unwrap()
        },
        |quic, stream| {
            let mut length = Vec::new();
            VarInt::from_u32(MAX_MESSAGE_BYTES as u32 + 1).encode(&mut length);
            quic.send_stream(stream).write(&length).unwrap();
        },
    ];
    for (number, abuse) in abuses.into_iter().enumerate() {
        let mut duel = Duel::dial(Versions::SPOKEN);
        let stream = duel.quic.streams().open(Dir::Uni).unwrap();
        duel.quic.send_stream(stream).write(b"\x05hello").unwrap();
        assert_eq!(duel.exchange(), [b"hello"]);
        assert!(duel.is_connected());
        abuse(&mut duel.quic, stream);
        assert!(duel.exchange().is_empty());
        assert!(!duel.is_connected(), "abuse {number}");
    }
}

#[test]
fn the_handshake_itself_refuses_a_version_that_is_not_spoken() {
    assert!(!Duel::dial(Versions { oldest: 200, newest: 201 }).is_connected());
}
