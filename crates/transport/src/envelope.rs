//! What surrounds a QUIC packet or a sealed datagram in a UDP packet.
//!
//! ```text
//! reach (2 bytes)   connection (5)   kind (1)   content
//! ```
//!
//! A witness finds the reach and the sender's budget before it decrypts anything. Nothing here is
//! authenticated. But a connection's number is random, so only somebody on its path can disturb
//! it, and that one could drop its packets anyway.
//!
//! The header, [`Content::Knock`] and [`Content::Answer`] must stay as they are in every version:
//! they are how two builds find out that they have none in common.

use std::fmt;

use basin_protocol::wire;
use basin_reading::ReachId;
use bytes::{Buf, BufMut};
use rand_core::{OsRng, RngCore};

pub use crate::repair::Piece;

/// No packet is longer. Every IPv6 path carries it, and nothing probes for more.
pub const MAX_PACKET_BYTES: usize = 1232;

/// What precedes the bytes of a [`Content::Piece`].
pub(crate) const PIECE_HEADER_BYTES: usize = size_of::<ReachId>() + size_of::<Id>() + 2;

const LONGEST_HEADER_BYTES: usize = 20;

/// This bit is set in the first byte of every QUIC packet, which so serves as its own kind.
const QUIC: u8 = 0b0100_0000;
const KNOCK: u8 = 1;
const ANSWER: u8 = 2;
/// After an answer's cookie.
const CROWDED: u8 = 1;
const PARKED: u8 = 2;
const REFUSAL: u8 = 3;
const MOVED: u8 = 4;
const DIAL: u8 = 5;
const SEALED: u8 = 6;
const CHALLENGE: u8 = 7;
/// With a piece's index and count in the low six bits.
const PIECE: u8 = 0b1000_0000;

/// The versions of the wire format that a node speaks. Two nodes use the newest that they share.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Versions {
    pub oldest: u8,
    pub newest: u8,
}

impl Versions {
    /// Those of this build. They cover the protocol's messages as well.
    pub const SPOKEN: Self = Self { oldest: wire::VERSIONS.0, newest: wire::VERSIONS.1 };

    pub fn overlap(self, other: Self) -> bool {
        self.oldest.max(other.oldest) <= self.newest.min(other.newest)
    }
}

impl fmt::Display for Versions {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} to {}", self.oldest, self.newest)
    }
}

/// Names a connection in both directions. The dialler draws it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Id([u8; 5]);

impl Id {
    pub fn random() -> Self {
        let mut bytes = [0; 5];
        OsRng.fill_bytes(&mut bytes);
        Self(bytes)
    }
}

/// What a dialler adds to its packets until the handshake is over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ticket {
    /// From a [`Content::Answer`]. It shows that the dialler receives at its address.
    pub cookie: u64,
    /// How fast it can take bulk messages.
    pub bulk_kbit_s: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Content<'a> {
    /// "Do you know this connection, at this address?" A listener that does says nothing.
    Knock(Versions),
    /// "I do not, and you may dial."
    Answer {
        versions: Versions,
        cookie: u64,
    },
    /// "I do not, and you may dial, but many are dialling." It is an answer with one more byte, which
    /// older versions ignore.
    Crowded {
        versions: Versions,
        cookie: u64,
        /// "And I have parked this reach, so come back later."
        is_parked: bool,
    },
    /// "I do, but at another address. Seal this token and send it back, to show that you receive here."
    Challenge(u64),
    /// "You have shown that, and are on another network now. Time the path anew."
    Moved,
    /// "I do not serve this reach."
    Refusal,
    Dial(Ticket, &'a [u8]),
    Quic(&'a [u8]),
    Sealed(&'a [u8]),
    /// One of several sealed datagrams, or their repair.
    Piece(Piece, &'a [u8]),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Envelope<'a> {
    pub reach: ReachId,
    pub id: Id,
    pub content: Content<'a>,
}

impl<'a> Envelope<'a> {
    pub fn encode(&self) -> Vec<u8> {
        let inner: &[u8] = match self.content {
            Content::Dial(_, it)
            | Content::Quic(it)
            | Content::Sealed(it)
            | Content::Piece(_, it) => it,
            _ => &[],
        };
        let mut out = Vec::with_capacity(LONGEST_HEADER_BYTES + inner.len());
        out.put_u16(self.reach.0);
        out.put_slice(&self.id.0);
        match self.content {
            Content::Knock(versions) => out.put_slice(&[KNOCK, versions.oldest, versions.newest]),
            Content::Answer { versions, cookie } | Content::Crowded { versions, cookie, .. } => {
                out.put_slice(&[ANSWER, versions.oldest, versions.newest]);
                out.put_u64(cookie);
                if let Content::Crowded { is_parked, .. } = self.content {
                    out.put_u8(if is_parked { PARKED } else { CROWDED });
                }
            }
            Content::Challenge(token) => {
                out.put_u8(CHALLENGE);
                out.put_u64(token);
            }
            Content::Moved => out.put_u8(MOVED),
            Content::Refusal => out.put_u8(REFUSAL),
            Content::Dial(ticket, packet) => {
                out.put_u8(DIAL);
                out.put_u64(ticket.cookie);
                out.put_u32(ticket.bulk_kbit_s);
                out.put_slice(packet);
            }
            Content::Quic(packet) => out.put_slice(packet),
            Content::Sealed(packet) => {
                out.put_u8(SEALED);
                out.put_slice(packet);
            }
            Content::Piece(Piece { group, index, count }, bytes) => {
                out.put_slice(&[PIECE | index << 3 | count, group]);
                out.put_slice(bytes);
            }
        }
        out
    }

    pub fn decode(packet: &'a [u8]) -> Option<Self> {
        let reach = reach_of(packet).filter(|_| packet.len() <= MAX_PACKET_BYTES)?;
        let (id, body) = packet[size_of::<u16>()..].split_first_chunk()?;
        let (&kind, mut rest) = body.split_first()?;
        let versions = |rest: &mut &[u8]| {
            Some(Versions { oldest: rest.try_get_u8().ok()?, newest: rest.try_get_u8().ok()? })
        };
        let content = match kind {
            KNOCK => Content::Knock(versions(&mut rest)?),
            ANSWER => {
                let (versions, cookie) = (versions(&mut rest)?, rest.try_get_u64().ok()?);
                match rest {
                    [flag @ (CROWDED | PARKED)] => {
                        Content::Crowded { versions, cookie, is_parked: *flag == PARKED }
                    }
                    _ => Content::Answer { versions, cookie },
                }
            }
            SEALED => Content::Sealed(rest),
            CHALLENGE => Content::Challenge(rest.try_get_u64().ok()?),
            MOVED => Content::Moved,
            REFUSAL => Content::Refusal,
            DIAL => {
                let (cookie, bulk_kbit_s) = (rest.try_get_u64().ok()?, rest.try_get_u32().ok()?);
                Content::Dial(Ticket { cookie, bulk_kbit_s }, rest)
            }
            _ if kind & QUIC != 0 => Content::Quic(body),
            _ if kind & PIECE != 0 => {
                let group = rest.try_get_u8().ok()?;
                Content::Piece(Piece { group, index: kind >> 3 & 7, count: kind & 7 }, rest)
            }
            _ => return None,
        };
        Some(Self { reach, id: Id(*id), content })
    }
}

/// Whose [`Transport`](crate::Transport) a packet is for.
pub fn reach_of(packet: &[u8]) -> Option<ReachId> {
    packet.first_chunk().map(|bytes| ReachId(u16::from_be_bytes(*bytes)))
}

/// Whether a packet may take much longer than its flat price pays for, and so is worth timing for
/// [`Transport::charge_packet`](crate::Transport::charge_packet). One of QUIC's can hold hundreds of frames.
pub fn is_costly(packet: &[u8]) -> bool {
    let content = Envelope::decode(packet).map(|it| it.content);
    matches!(content, Some(Content::Quic(_) | Content::Dial(..)))
}

/// What a listener replies, if anything, to a packet for a reach that it does not serve.
pub fn refusal(packet: &[u8]) -> Option<Vec<u8>> {
    let knock = Envelope::decode(packet).filter(|it| matches!(it.content, Content::Knock(_)))?;
    Some(Envelope { content: Content::Refusal, ..knock }.encode())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_packets_that_every_version_shares_are_frozen() {
        let versions = Versions { oldest: 3, newest: 4 };
        let header = [0, 7, 1, 2, 3, 4, 5];
        for (content, bytes) in [
            (Content::Knock(versions), &[1, 3, 4][..]),
            (Content::Answer { versions, cookie: 9 }, &[2, 3, 4, 0, 0, 0, 0, 0, 0, 0, 9]),
        ] {
            let envelope = Envelope { reach: ReachId(7), id: Id([1, 2, 3, 4, 5]), content };
            let packet = [&header, bytes].concat();
            assert_eq!(envelope.encode(), packet);
            assert_eq!(Envelope::decode(&packet), Some(envelope));
            assert!((0..packet.len()).all(|cut| Envelope::decode(&packet[..cut]).is_none()));
        }
    }
}
