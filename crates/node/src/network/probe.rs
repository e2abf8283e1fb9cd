//! Asking a witness which versions of the wire format it speaks.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::time::Duration;

use basin_reading::{Member, ReachId};
use basin_transport::envelope::{Content, Envelope, Id};
use basin_transport::{MAX_PACKET_BYTES, Versions};

/// The versions that this witness says it speaks, which every release answers to a knock. It blocks.
pub fn versions_of(witness: &Member, reach: ReachId) -> Option<Versions> {
    let mut addresses = Vec::from_iter(witness.peer.to_socket_addrs().ok()?);
    addresses.sort_by_key(SocketAddr::is_ipv6);
    addresses.into_iter().find_map(|it| versions_at(it, reach))
}

fn versions_at(address: SocketAddr, reach: ReachId) -> Option<Versions> {
    const KNOCKS: usize = 3;
    const WAIT: Duration = Duration::from_millis(400);
    let socket = socket_for(address).ok()?;
    socket.set_read_timeout(Some(WAIT)).ok()?;
    // Any version, so that it does not warn of this caller.
    let content = Content::Knock(Versions { oldest: 0, newest: u8::MAX });
    let (knock, mut buffer) =
        (Envelope { reach, id: Id::random(), content }, [0; MAX_PACKET_BYTES]);
    (0..KNOCKS).find_map(|_| {
        socket.send_to(&knock.encode(), address).ok()?;
        let (size_bytes, _) = socket.recv_from(&mut buffer).ok()?;
        match Envelope::decode(&buffer[..size_bytes])? {
            Envelope {
                id,
                content: Content::Answer { versions, .. } | Content::Crowded { versions, .. },
                ..
            } if id == knock.id => Some(versions),
            _ => None,
        }
    })
}

fn socket_for(address: SocketAddr) -> std::io::Result<UdpSocket> {
    match address {
        SocketAddr::V4(_) => UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)),
        SocketAddr::V6(_) => UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)),
    }
}
