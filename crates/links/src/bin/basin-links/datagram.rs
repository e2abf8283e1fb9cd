//! A UDP packet in its IPv4 header (RFC 768 and 791).

use std::net::{Ipv4Addr, SocketAddrV4};

/// Version 4, with a header of five words: no options.
const PLAIN_IPV4: u8 = 0x45;
const UDP: u8 = 17;
const IP_HEADER_BYTES: usize = 20;
const HEADER_BYTES: usize = 28;

const PROTOCOL_AT: usize = 9;
const IP_CHECKSUM_AT: usize = 10;
const UDP_CHECKSUM_AT: usize = 26;

#[derive(Clone, Copy)]
pub enum End {
    Source,
    Destination,
}

impl End {
    /// Where its address and its port are.
    fn offsets(self) -> (usize, usize) {
        match self {
            Self::Source => (12, 20),
            Self::Destination => (16, 22),
        }
    }
}

pub struct Datagram(Vec<u8>);

impl Datagram {
    pub fn parse(packet: &[u8]) -> Option<Self> {
        let is_udp =
            packet.len() >= HEADER_BYTES && packet[0] == PLAIN_IPV4 && packet[PROTOCOL_AT] == UDP;
        is_udp.then(|| Self(packet.to_vec()))
    }

    pub fn bytes(&self) -> &[u8] {
        &self.0
    }

    pub fn size_bytes(&self) -> u64 {
        self.0.len() as u64
    }

    pub fn address(&self, end: End) -> SocketAddrV4 {
        let (ip_at, port_at) = end.offsets();
        SocketAddrV4::new(Ipv4Addr::from(self.get(ip_at)), u16::from_be_bytes(self.get(port_at)))
    }

    pub fn readdress(&mut self, end: End, address: SocketAddrV4) {
        let (ip_at, port_at) = end.offsets();
        self.set(ip_at, address.ip().octets());
        self.set(port_at, address.port().to_be_bytes());
        // UDP's checksum is optional.
        self.set(UDP_CHECKSUM_AT, [0; 2]);
        self.set(IP_CHECKSUM_AT, [0; 2]);
        let words = (0..IP_HEADER_BYTES).step_by(2).map(|at| u16::from_be_bytes(self.get(at)));
        let sum = words.fold(0, |sum: u16, word| {
            let (sum, carry) = sum.overflowing_add(word);
            sum + u16::from(carry)
        });
        self.set(IP_CHECKSUM_AT, (!sum).to_be_bytes());
    }

    fn get<const N: usize>(&self, at: usize) -> [u8; N] {
        std::array::from_fn(|index| self.0[at + index])
    }

    fn set<const N: usize>(&mut self, at: usize, bytes: [u8; N]) {
        self.0[at..at + N].copy_from_slice(&bytes);
    }
}
