//! Sixteen bytes that say "I am here, and do not hear you".
//!
//! A QUIC dial is 1,200 bytes, which is too dear to repeat at a dead peer several times a second.
//! A knock proves nothing and is trusted with nothing: at most it starts a handshake, within the
//! peer's budget, and a live connection stays until that handshake has succeeded.

use std::ops::RangeInclusive;

use basin_reading::NodeKey;

/// No QUIC packet starts with a zero byte. The last byte is the version.
const MAGIC: [u8; 4] = *b"\0bk1";

type Tag = [u8; 4];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Knock {
    from: Tag,
    to: Tag,
    /// Changes whenever the sender starts or loses a connection to the receiver. That tells a
    /// knock that needs a new dial from one that was on its way during the last.
    pub round: u32,
}

impl Knock {
    pub fn new(from: &NodeKey, to: &NodeKey, round: u32) -> Self {
        Self { from: tag(from), to: tag(to), round }
    }

    pub fn encode(&self) -> Vec<u8> {
        [MAGIC, self.from, self.to, self.round.to_le_bytes()].concat()
    }

    pub fn decode(packet: &[u8]) -> Option<Self> {
        match packet.as_chunks() {
            (&[MAGIC, from, to, round], []) => {
                Some(Self { from, to, round: u32::from_le_bytes(round) })
            }
            _ => None,
        }
    }

    pub fn is_for(&self, key: &NodeKey) -> bool {
        self.to == tag(key)
    }

    /// The keys that the sender may have.
    pub fn senders(&self) -> RangeInclusive<NodeKey> {
        let padded = |byte| NodeKey(std::array::from_fn(|i| *self.from.get(i).unwrap_or(&byte)));
        padded(u8::MIN)..=padded(u8::MAX)
    }
}

fn tag(key: &NodeKey) -> Tag {
    std::array::from_fn(|i| key.0[i])
}
