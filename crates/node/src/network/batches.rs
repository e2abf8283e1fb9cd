//! Many packets in one system call.

use std::cell::RefCell;
use std::io::{IoSlice, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;

use basin_transport::MAX_PACKET_BYTES;
use nix::sys::socket::{MsgFlags, MultiHeaders, RecvMsg, SockaddrStorage, recvmmsg};
use rustix::net::{MMsgHdr, SendAncillaryBuffer, SendFlags, SocketAddrAny, sendmmsg};
use tracing::debug;

pub const PACKETS: usize = 16;

thread_local! {
    static ROOM: RefCell<(MultiHeaders<SockaddrStorage>, Vec<[u8; MAX_PACKET_BYTES]>)> =
        (fresh_headers(), vec![[0; MAX_PACKET_BYTES]; PACKETS]).into();
}

pub fn fresh_headers() -> MultiHeaders<SockaddrStorage> {
    MultiHeaders::preallocate(PACKETS, None)
}

/// Hands over up to [`PACKETS`] that are waiting, and returns how many those were.
pub fn receive(socket: &UdpSocket, mut take: impl FnMut(SocketAddr, &[u8])) -> usize {
    receive_into(None, socket, |source, packet, _| take(source, packet))
}

/// Likewise, with `headers` that have room for what the system says of each packet.
pub fn receive_into(
    headers: Option<&mut MultiHeaders<SockaddrStorage>>,
    socket: &UdpSocket,
    mut take: impl FnMut(SocketAddr, &[u8], &RecvMsg<SockaddrStorage>),
) -> usize {
    ROOM.with_borrow_mut(|(bare, buffers)| {
        let headers = headers.unwrap_or(bare);
        let mut slices = Vec::from_iter(buffers.iter_mut().map(|it| [IoSliceMut::new(it)]));
        let came = recvmmsg(socket.as_raw_fd(), headers, &mut slices, MsgFlags::MSG_DONTWAIT, None);
        let mut count = 0;
        for packet in came.into_iter().flatten() {
            count += 1;
            if let Some(source) = packet.address.as_ref().and_then(plain) {
                take(source, packet.iovs().next().unwrap_or_default(), &packet);
            }
        }
        count
    })
}

/// A socket for both versions of IP shows an IPv4 sender as an IPv6 one.
fn plain(address: &SockaddrStorage) -> Option<SocketAddr> {
    let v6 = || address.as_sockaddr_in6().map(|it| (it.ip().to_canonical(), it.port()).into());
    address.as_sockaddr_in().map(|it| (it.ip(), it.port()).into()).or_else(v6)
}

/// How a socket at `own` spells this address.
pub fn mapped(to: SocketAddr, own: SocketAddr) -> SocketAddr {
    match to {
        SocketAddr::V4(to) if own.is_ipv6() => (to.ip().to_ipv6_mapped(), to.port()).into(),
        _ => to,
    }
}

/// `own` is the socket's address. A packet that the system refuses is lost like any other.
pub fn send(socket: &UdpSocket, own: SocketAddr, packets: &[(SocketAddr, Vec<u8>)]) {
    let mut parts = Vec::from_iter(packets.iter().map(|(to, packet)| {
        (
            SocketAddrAny::from(mapped(*to, own)),
            [IoSlice::new(packet)],
            SendAncillaryBuffer::default(),
        )
    }));
    let mut headers = Vec::from_iter(
        parts.iter_mut().map(|(to, slices, control)| MMsgHdr::new_with_addr(to, slices, control)),
    );
    let mut done = 0;
    while done < headers.len() {
        let sent = sendmmsg(socket, &mut headers[done..], SendFlags::DONTWAIT);
        let to = packets[done].0;
        done += sent.inspect_err(|error| debug!(%to, %error, "a packet was not sent")).unwrap_or(1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_packet_that_the_system_refuses_keeps_back_no_other() {
        let [from, to] = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        let (source, address) = (from.local_addr().unwrap(), to.local_addr().unwrap());
        let mut packets = Vec::from_iter((0..40).map(|it| (address, vec![it; it.into()])));
        let expected = Vec::from_iter(packets.iter().map(|it| (source, it.1.clone())));
        packets.insert(7, (address, vec![0; 70_000]));
        send(&from, source, &packets);
        to.set_read_timeout(Some(std::time::Duration::from_secs(10))).unwrap();
        let mut came = Vec::new();
        while came.len() < expected.len() {
            to.peek(&mut []).unwrap();
            receive(&to, |source, packet| came.push((source, packet.to_vec())));
        }
        assert_eq!(came, expected);
    }
}
