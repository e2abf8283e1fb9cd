//! What a datagram says before its row of messages: a byte of flags, and the fields that they announce.

use bytes::{Buf, BufMut};

use crate::congestion::Restraint;

const WANTS_ACK: u8 = 1;
const HAS_ACK: u8 = 2;
const HAS_TOKEN: u8 = 4;
const HAS_PLACE: u8 = 8;
const IS_NEAR: u8 = 16;
const IS_FULL: u8 = 32;
const IS_FULL_AND_PARKED: u8 = 64;

pub const MAX_BYTES: usize = 1 + (4 + size_of::<u128>()) + size_of::<u64>() + 1;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Header {
    pub wants_ack: bool,
    /// The sender has timed a round trip that no radio could make.
    pub is_near: bool,
    pub restraint: Restraint,
    pub ack: Option<Ack>,
    /// From a [`Challenge`](crate::envelope::Content::Challenge).
    pub token: Option<u64>,
    /// `None` if the burst has no other row.
    pub place: Option<Place>,
}

/// The sender's [`Window`](super::seal::Window).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ack {
    pub newest_low_bits: u16,
    pub missing: u128,
    /// How long it was held back, which is no part of the round trip.
    pub delay_ms: u8,
}

/// A row's place in its burst. The rows have consecutive numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    pub index: u8,
    pub count: u8,
}

impl Header {
    pub fn encode(self, row: &[u8]) -> Vec<u8> {
        let mut out = Vec::with_capacity(MAX_BYTES + row.len());
        out.put_u8(if self.wants_ack { WANTS_ACK } else { 0 });
        if self.is_near {
            out[0] |= IS_NEAR;
        }
        out[0] |= match self.restraint {
            Restraint::None => 0,
            Restraint::Full => IS_FULL,
            Restraint::FullAndParked => IS_FULL_AND_PARKED,
        };
        if let Some(Ack { newest_low_bits, missing, delay_ms }) = self.ack {
            let length = size_of::<u128>() - missing.leading_zeros() as usize / 8;
            out[0] |= HAS_ACK;
            out.put_u16(newest_low_bits);
            out.put_slice(&[delay_ms, length as u8]);
            out.put_slice(&missing.to_le_bytes()[..length]);
        }
        if let Some(token) = self.token {
            out[0] |= HAS_TOKEN;
            out.put_u64(token);
        }
        if let Some(Place { index, count }) = self.place {
            out[0] |= HAS_PLACE;
            out.put_u8(index << 4 | count);
        }
        out.put_slice(row);
        out
    }

    /// Leaves the row in `plain`.
    pub fn decode(plain: &mut impl Buf) -> Option<Self> {
        let flags = plain.try_get_u8().ok()?;
        let mut header = Self {
            wants_ack: flags & WANTS_ACK != 0,
            is_near: flags & IS_NEAR != 0,
            restraint: match flags {
                _ if flags & IS_FULL_AND_PARKED != 0 => Restraint::FullAndParked,
                _ if flags & IS_FULL != 0 => Restraint::Full,
                _ => Restraint::None,
            },
            ..Self::default()
        };
        if flags & HAS_ACK != 0 {
            let newest_low_bits = plain.try_get_u16().ok()?;
            let (delay_ms, length) = (plain.try_get_u8().ok()?, plain.try_get_u8().ok()?);
            let mut bits = [0; size_of::<u128>()];
            plain.try_copy_to_slice(bits.get_mut(..length.into())?).ok()?;
            header.ack =
                Some(Ack { newest_low_bits, missing: u128::from_le_bytes(bits), delay_ms });
        }
        if flags & HAS_TOKEN != 0 {
            header.token = Some(plain.try_get_u64().ok()?);
        }
        if flags & HAS_PLACE != 0 {
            let place = plain.try_get_u8().ok()?;
            header.place = Some(Place { index: place >> 4 & 7, count: place & 7 });
        }
        Some(header)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_longest_header_comes_back_whole_and_no_part_of_it_decodes() {
        let header = Header {
            wants_ack: true,
            is_near: true,
            restraint: Restraint::FullAndParked,
            ack: Some(Ack { newest_low_bits: 513, missing: u128::MAX - 1, delay_ms: 40 }),
            token: Some(77),
            place: Some(Place { index: 6, count: 7 }),
        };
        let bytes = header.encode(b"row");
        let mut rest = &bytes[..];
        assert_eq!(Header::decode(&mut rest), Some(header));
        assert_eq!((rest, bytes.len()), (&b"row"[..], MAX_BYTES + 3));
        assert!((0..MAX_BYTES).all(|cut| Header::decode(&mut &bytes[..cut]).is_none()));
    }
}
