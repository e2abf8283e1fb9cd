//! A burst is the messages that leave for one peer together, each after its length. It is cut into
//! rows of equal length, one to a datagram.

use std::collections::BTreeMap;

use bytes::Bytes;
use quinn_proto::VarInt;
use quinn_proto::coding::Codec;

use super::header::{self, Place};
use super::seal;
use crate::lane::{Message, Room};
use crate::repair;

const MAX_ROW_BYTES: usize = repair::MAX_PIECE_BYTES - seal::OVERHEAD_BYTES - header::MAX_BYTES;

/// With their lengths, these messages fit the rows that one repair covers. Their number is bounded
/// so that every datagram is cheap to take.
pub const ROOM: Room = Room { messages: 64, bytes: 8000 };
const _: () = assert!(ROOM.bytes + 2 * ROOM.messages <= repair::MAX_GROUP_PACKETS * MAX_ROW_BYTES);

/// How many datagrams a burst takes, without its repair.
///
/// A repair is as long as a row, so `n` rows cost `n * PACKET_PRICE_BYTES + burst_bytes / n`.
pub fn row_count(burst_bytes: usize, is_repaired: bool) -> usize {
    /// A packet's headers, and as much again for the processor's time.
    const PACKET_PRICE_BYTES: usize = 110;
    let price = |rows: &usize| rows * PACKET_PRICE_BYTES + burst_bytes / rows;
    let cheapest = (1..=repair::MAX_GROUP_PACKETS).min_by_key(price).filter(|_| is_repaired);
    cheapest.unwrap_or(1).max(burst_bytes.div_ceil(MAX_ROW_BYTES))
}

pub fn encode(messages: &[Message]) -> Vec<u8> {
    let mut burst = Vec::with_capacity(messages.iter().map(|it| it.bytes.len() + 2).sum());
    for Message { bytes, .. } in messages {
        VarInt::from_u32(bytes.len() as u32).encode(&mut burst);
        burst.extend_from_slice(bytes);
    }
    burst
}

/// The messages, as far as they are well formed.
pub fn decode(mut burst: &[u8]) -> impl Iterator<Item = Bytes> {
    let next = move || {
        let length = usize::try_from(VarInt::decode(&mut burst).ok()?.into_inner()).ok()?;
        // A slice would keep the whole burst in memory, and count only for its own length.
        burst.split_off(..length).map(Bytes::copy_from_slice)
    };
    std::iter::from_fn(next).take(ROOM.messages)
}

/// The rows of bursts that are not whole yet, by their datagrams' numbers.
#[derive(Default)]
pub struct Rows(BTreeMap<u64, Vec<u8>>);

impl Rows {
    const KEPT: usize = 32;

    /// Returns the burst that this row completes.
    pub fn add(&mut self, number: u64, place: Place, row: &[u8]) -> Option<Vec<u8>> {
        self.0.retain(|older, _| older + seal::Window::NUMBERS > number);
        if self.0.len() == Self::KEPT {
            self.0.pop_first();
        }
        self.0.insert(number, row.into());
        let first = number.checked_sub(place.index.into())?;
        let numbers = first..first + u64::from(place.count);
        let is_whole = numbers.clone().all(|number| self.0.contains_key(&number));
        is_whole.then(|| Vec::from_iter(numbers.filter_map(|it| self.0.remove(&it))).concat())
    }
}
