//! Answering from the address that was dialled.
//!
//! On a socket that listens on every interface, the system picks each packet's source by its routes.
//! If a station dialled another of the machine's addresses, its NAT drops such an answer.

use std::collections::BTreeMap;
use std::io::{self, IoSlice};
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::sync::Mutex;

use nix::libc::{in_pktinfo, in6_pktinfo};
use nix::sys::socket::sockopt::{Ipv4PacketInfo, Ipv6RecvPacketInfo};
use nix::sys::socket::{
    ControlMessage, ControlMessageOwned, MsgFlags, MultiHeaders, SockaddrStorage, sendmsg,
    setsockopt,
};

use super::batches;
use crate::lock;

/// Far more than a reach has members. One that strangers push out is back with its next packet.
const MAX_SENDERS: usize = 1024;

/// It names no interface, so the routes still choose that.
#[derive(Clone, Copy)]
enum Local {
    V4(in_pktinfo),
    V6(in6_pktinfo),
}

/// Where each sender's last packet came to, on one socket.
pub struct Dialled {
    own: SocketAddr,
    /// The newer senders, and those before them.
    senders: Mutex<[BTreeMap<SocketAddr, Local>; 2]>,
}

impl Dialled {
    pub fn watch(socket: &UdpSocket) -> io::Result<Self> {
        let own = socket.local_addr()?;
        match own {
            SocketAddr::V4(_) => setsockopt(socket, Ipv4PacketInfo, &true)?,
            SocketAddr::V6(_) => setsockopt(socket, Ipv6RecvPacketInfo, &true)?,
        }
        Ok(Self { own, senders: Mutex::default() })
    }

    pub fn receive(&self, socket: &UdpSocket, mut take: impl FnMut(SocketAddr, &[u8])) -> usize {
        let room = Some(nix::cmsg_space!(in6_pktinfo));
        let headers = &mut MultiHeaders::preallocate(batches::PACKETS, room);
        batches::receive_into(Some(headers), socket, |source, packet, header| {
            match header.cmsgs().into_iter().flatten().next() {
                Some(ControlMessageOwned::Ipv4PacketInfo(it)) => {
                    self.note(source, Local::V4(in_pktinfo { ipi_ifindex: 0, ..it }));
                }
                Some(ControlMessageOwned::Ipv6PacketInfo(it)) => {
                    self.note(source, Local::V6(in6_pktinfo { ipi6_ifindex: 0, ..it }));
                }
                _ => {}
            }
            take(source, packet);
        })
    }

    fn note(&self, sender: SocketAddr, local: Local) {
        let [newer, older] = &mut *lock(&self.senders);
        if newer.len() == MAX_SENDERS {
            *older = std::mem::take(newer);
        }
        newer.insert(sender, local);
    }

    /// The system picks the source for whoever has sent nothing, or dialled an address that has gone.
    pub fn send(&self, socket: &UdpSocket, packets: &[(SocketAddr, Vec<u8>)]) {
        for packet in packets.iter().filter(|(to, bytes)| self.answer(socket, *to, bytes).is_none())
        {
            batches::send(socket, self.own, std::slice::from_ref(packet));
        }
    }

    fn answer(&self, socket: &UdpSocket, to: SocketAddr, packet: &[u8]) -> Option<usize> {
        let local = lock(&self.senders).iter().find_map(|it| it.get(&to).copied())?;
        let source = match &local {
            Local::V4(it) => ControlMessage::Ipv4PacketInfo(it),
            Local::V6(it) => ControlMessage::Ipv6PacketInfo(it),
        };
        let (to, slices) =
            (SockaddrStorage::from(batches::mapped(to, self.own)), [IoSlice::new(packet)]);
        sendmsg(socket.as_raw_fd(), &slices, &[source], MsgFlags::MSG_DONTWAIT, Some(&to)).ok()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::network::bind_anywhere;

    #[test]
    fn an_answer_comes_from_the_address_that_was_dialled() {
        for witness in [UdpSocket::bind("0.0.0.0:0").unwrap(), bind_anywhere().unwrap()] {
            let dialled = Dialled::watch(&witness).unwrap();
            let station = UdpSocket::bind("127.0.0.1:0").unwrap();
            station.set_read_timeout(Some(Duration::from_secs(10))).unwrap();
            for host in [2, 3] {
                let address = SocketAddr::from(([127, 0, 0, host], dialled.own.port()));
                station.send_to(b"knock", address).unwrap();
                witness.peek(&mut []).unwrap();
                dialled.receive(&witness, |source, _| dialled.send(&witness, &[(source, vec![1])]));
                assert_eq!(station.recv_from(&mut [0]).unwrap().1, address);
            }
        }
    }
}
