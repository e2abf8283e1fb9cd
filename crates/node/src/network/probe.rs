//! The authority's call to a witness (B1, R1), and the question which versions it speaks.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use basin_protocol::Identity;
use basin_protocol::machine::Peer;
use basin_reading::{Member, ReachId};
use basin_transport::envelope::{Content, Envelope, Id};
use basin_transport::{MAX_PACKET_BYTES, Settings, Transport, Versions};

const PATIENCE: Duration = Duration::from_secs(3);
const POLL: Duration = Duration::from_millis(10);
const LINK_KBIT_S: u32 = 1000;

/// Returns once this witness has proved its key for the reach at its `peer` address. It blocks.
pub fn call_witness(witness: &Member, reach: ReachId, caller: Arc<Identity>) -> Result<()> {
    let (socket, address) = socket_for(witness)?;
    let began = Instant::now();
    let (link_kbit_s, versions) = (LINK_KBIT_S, Versions::SPOKEN);
    let settings = Settings { reach, period: PATIENCE, listens: false, link_kbit_s, versions };
    let mut transport = Transport::new(caller, settings, began);
    let peer = Peer { member: Arc::new(witness.clone()), is_witness: true, is_expected: false };
    transport.set_peers(&[peer], began);
    transport.locate(&witness.peer, &Ok(address), began);
    let mut buffer = [0; MAX_PACKET_BYTES];
    loop {
        transport.flush(Instant::now());
        let is_connected = transport.round_trips().any(|it| it.is_some());
        if is_connected {
            transport.close(Instant::now());
        }
        for (to, packet) in transport.packets() {
            socket.send_to(&packet, to)?;
        }
        if is_connected {
            return Ok(());
        }
        ensure!(!transport.has_met_wrong_key(), "whoever answers there has another key");
        ensure!(began.elapsed() < PATIENCE, "no handshake came about");
        if let Ok((size_bytes, source)) = socket.recv_from(&mut buffer) {
            transport.receive(source, &buffer[..size_bytes], Instant::now());
        }
    }
}

/// The versions that this witness says it speaks, which every release answers to a knock. It blocks.
pub fn versions_of(witness: &Member, reach: ReachId) -> Option<Versions> {
    const KNOCKS: usize = 3;
    const WAIT: Duration = Duration::from_millis(400);
    let (socket, address) = socket_for(witness).ok()?;
    socket.set_read_timeout(Some(WAIT)).ok()?;
    // Any version, so that it does not warn of this caller.
    let content = Content::Knock(Versions { oldest: 0, newest: u8::MAX });
    let (knock, mut buffer) =
        (Envelope { reach, id: Id::random(), content }, [0; MAX_PACKET_BYTES]);
    (0..KNOCKS).find_map(|_| {
        socket.send_to(&knock.encode(), address).ok()?;
        let (size_bytes, _) = socket.recv_from(&mut buffer).ok()?;
        match Envelope::decode(&buffer[..size_bytes])? {
            Envelope { id, content: Content::Answer { versions, .. }, .. } if id == knock.id => {
                Some(versions)
            }
            _ => None,
        }
    })
}

fn socket_for(witness: &Member) -> Result<(UdpSocket, SocketAddr)> {
    let found = witness.peer.to_socket_addrs()?.min_by_key(SocketAddr::is_ipv6);
    let address = found.context("it has no address")?;
    let socket = match address {
        SocketAddr::V4(_) => UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)),
        SocketAddr::V6(_) => UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)),
    }?;
    socket.set_read_timeout(Some(POLL))?;
    Ok((socket, address))
}

#[cfg(test)]
mod tests {
    use std::thread;

    use basin_transport::envelope::Ticket;

    use super::*;

    const REACH: ReachId = ReachId(1);
    const AUTHORITY: u8 = 9;

    fn identity(seed: u8) -> Arc<Identity> {
        Arc::new(Identity::from_seed(&[seed; 32].into()))
    }

    /// Empty dials with true cookies, from so many networks that they leave nothing in any bucket.
    fn drain_the_gate(listener: &mut Transport, now: Instant) {
        for stranger in 0..2048_u32 {
            let source = SocketAddr::from((Ipv4Addr::from_bits(0xc612_0000 + stranger), 1));
            let content = Content::Knock(Versions::SPOKEN);
            let knock = Envelope { reach: REACH, id: Id::random(), content };
            listener.receive(source, &knock.encode(), now);
            let (_, answer) = listener.packets().pop().unwrap();
            let Content::Answer { cookie, .. } = Envelope::decode(&answer).unwrap().content else {
                panic!("a knock is answered");
            };
            let content = Content::Dial(Ticket { cookie, bulk_kbit_s: 0 }, &[]);
            listener.receive(source, &Envelope { content, ..knock }.encode(), now);
        }
    }

    /// Calls a listener that holds the key of seed 1, and hears only the packets that `hears` likes.
    /// Strangers drain its gate just before each.
    fn call(seed: u8, hears: fn(Content<'_>) -> bool) -> Result<()> {
        let (socket, reach) = (UdpSocket::bind("127.0.0.1:0")?, REACH);
        socket.set_read_timeout(Some(POLL))?;
        let (key, peer) = (identity(seed).key(), socket.local_addr()?.to_string());
        let witness = Member { name: "w5".into(), key, http: peer.clone(), peer };
        let (link_kbit_s, versions) = (LINK_KBIT_S, Versions::SPOKEN);
        let settings = Settings { reach, period: PATIENCE, listens: true, link_kbit_s, versions };
        let mut listener = Transport::new(identity(1), settings, Instant::now());
        listener.expect_authority(identity(AUTHORITY).key());
        listener.set_peers(&[], Instant::now());
        let caller = thread::spawn(move || call_witness(&witness, reach, identity(AUTHORITY)));
        let mut buffer = [0; MAX_PACKET_BYTES];
        while !caller.is_finished() {
            if let Ok((size_bytes, source)) = socket.recv_from(&mut buffer)
                && Envelope::decode(&buffer[..size_bytes]).is_some_and(|it| hears(it.content))
            {
                let now = Instant::now();
                // Another key gives another pass, so that call is a stranger's.
                if seed == 1 {
                    drain_the_gate(&mut listener, now);
                }
                listener.receive(source, &buffer[..size_bytes], now);
            }
            listener.flush(Instant::now());
            for (to, packet) in listener.packets() {
                socket.send_to(&packet, to)?;
            }
        }
        caller.join().unwrap()
    }

    #[test]
    fn r1_a_newcomer_answers_though_strangers_have_drained_its_gate() {
        call(1, |_| true).unwrap();
    }

    #[test]
    fn r1_silence_or_another_key_is_no_newcomers_answer() {
        assert!(call(1, |_| false).is_err());
        assert!(call(1, |it| matches!(it, Content::Knock(_))).is_err());
        assert!(call(2, |_| true).unwrap_err().to_string().contains("another key"));
    }
}
