//! Two extra packets that make up for any two lost packets of an urgent message.
//!
//! A message that fits one packet is simply sent again. A longer one travels in rows of `p - 1`
//! bytes, one to a packet, where `p` is prime. Its first repair is the XOR of those rows, and its
//! second the XOR of rows of `p` bytes. Each true row misses one column of the second, a different
//! one for each row. So with two rows lost, some column has a single unknown byte; knowing it
//! uncovers a byte of the other repair, and so on through all of them, because `p` is prime. This
//! is the row-diagonal parity of RAID 6 (Corbett et al., 2004).

use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant};

use basin_reading::NodeKey;
use bytes::{Buf, BufMut, Bytes};
use quinn_proto::VarInt;
use quinn_proto::coding::Codec;

use super::frame::Frame;

/// A prime that leaves room in a packet for QUIC's headers and an acknowledgement.
const MAX_WIDTH_BYTES: usize = 1103;
/// Longer messages are rare, and two repairs would seldom be enough.
const MAX_ROWS: usize = 16;
const MAX_REPAIRED_BYTES: usize = MAX_ROWS * (MAX_WIDTH_BYTES - 1);
/// How long each repair follows the packet before it, so that one fade takes only one of them.
const GAPS: [Duration; ROUNDS] = [Duration::from_millis(5), Duration::from_millis(10)];
pub const ROUNDS: usize = 2;

/// How much of a message each packet must carry, or `None` if it is too long to repair.
pub fn row_bytes(frame_bytes: usize) -> Option<usize> {
    if frame_bytes > MAX_REPAIRED_BYTES {
        return None;
    }
    let rows = frame_bytes.div_ceil(MAX_WIDTH_BYTES - 1);
    if rows <= 1 {
        return Some(frame_bytes);
    }
    let is_prime = |n: &usize| (2..=n.isqrt()).all(|divisor| !n.is_multiple_of(divisor));
    (frame_bytes.div_ceil(rows) + 1..).find(is_prime).map(|prime| prime - 1)
}

/// The XOR of a message's rows, whatever their width.
#[derive(Debug)]
pub struct Parity {
    pub stream_index: u64,
    pub frame_bytes: usize,
    pub columns: Bytes,
}

impl Parity {
    pub fn new(stream_index: u64, frame: &[u8], round: usize) -> Option<Self> {
        let width = (row_bytes(frame.len())? + round).min(frame.len());
        let mut columns = vec![0; width];
        for row in frame.chunks(width.max(1)) {
            columns.iter_mut().zip(row).for_each(|(column, byte)| *column ^= byte);
        }
        Some(Self { stream_index, frame_bytes: frame.len(), columns: columns.into() })
    }

    pub fn encode(&self) -> Option<Bytes> {
        let mut datagram = Vec::with_capacity(self.columns.len() + 2 * VarInt::MAX_SIZE);
        VarInt::from_u64(self.stream_index).ok()?.encode(&mut datagram);
        VarInt::try_from(self.frame_bytes).ok()?.encode(&mut datagram);
        datagram.put_slice(&self.columns);
        Some(datagram.into())
    }

    pub fn decode(mut datagram: Bytes) -> Option<Self> {
        let stream_index = VarInt::decode(&mut datagram).ok()?.into_inner();
        let frame_bytes: usize =
            VarInt::decode(&mut datagram).ok()?.into_inner().try_into().ok()?;
        let is_sane = frame_bytes <= MAX_REPAIRED_BYTES
            && (frame_bytes.div_ceil(MAX_ROWS).max(1)..=frame_bytes)
                .contains(&datagram.remaining());
        is_sane.then_some(Self { stream_index, frame_bytes, columns: datagram })
    }
}

/// Rebuilds a whole message from the `known` parts of `partial`, if the parities are enough.
pub fn rebuild(partial: &[u8], known: &[Range<usize>], parities: &[Parity]) -> Option<Vec<u8>> {
    let frame_bytes = parities.first()?.frame_bytes;
    if let Some(copy) = parities.iter().find(|parity| parity.columns.len() == frame_bytes) {
        return Some(copy.columns.to_vec());
    }
    let known_bytes: usize = known.iter().map(Range::len).sum();
    let parity_bytes: usize = parities.iter().map(|parity| parity.columns.len()).sum();
    let do_agree = partial.len() <= frame_bytes
        && parities.iter().all(|parity| parity.frame_bytes == frame_bytes);
    if known_bytes + parity_bytes < frame_bytes || !do_agree {
        return None;
    }
    let mut bytes = vec![None; frame_bytes];
    for position in known.iter().cloned().flatten() {
        bytes[position] = Some(partial[position]);
    }
    let mut suspects: Vec<usize> = (0..frame_bytes).filter(|&at| bytes[at].is_none()).collect();
    while let Some(position) = suspects.pop() {
        if parities.iter().any(|parity| solve(&mut bytes, position, parity)) {
            let neighbours = parities.iter().flat_map(|p| column_of(position, p, frame_bytes));
            suspects.extend(neighbours.filter(|&at| bytes[at].is_none()));
        }
    }
    bytes.into_iter().collect()
}

/// Fills in the byte at `position` if it is the only unknown in its column.
fn solve(bytes: &mut [Option<u8>], position: usize, parity: &Parity) -> bool {
    if bytes[position].is_some() {
        return false;
    }
    let sum = parity.columns[position % parity.columns.len()];
    let mut others = column_of(position, parity, bytes.len()).filter(|&at| at != position);
    bytes[position] = others.try_fold(sum, |sum, at| Some(sum ^ bytes[at]?));
    bytes[position].is_some()
}

fn column_of(position: usize, parity: &Parity, end: usize) -> impl Iterator<Item = usize> + use<> {
    let width = parity.columns.len();
    (position % width..end).step_by(width)
}

/// A repair packet that is still to be sent.
pub struct Repair {
    /// A stream's index means nothing on a later connection.
    pub session: u64,
    pub stream_index: u64,
    pub frame: Frame,
    pub round: usize,
    pub rounds: usize,
    /// By now QUIC has resent whatever was lost.
    pub expires_at: Instant,
}

/// Every peer's repairs. All first repairs go before any second one.
#[derive(Default)]
pub struct RepairQueue {
    rounds: [VecDeque<(Instant, NodeKey, Repair)>; ROUNDS],
}

impl RepairQueue {
    const MAX_WAITING: usize = 4096;

    pub fn push(&mut self, to: NodeKey, repair: Repair, now: Instant) {
        if repair.round >= repair.rounds.min(ROUNDS) {
            return;
        }
        let queue = &mut self.rounds[repair.round];
        if queue.len() >= Self::MAX_WAITING {
            queue.pop_front();
        }
        queue.push_back((now + GAPS[repair.round], to, repair));
    }

    pub fn next_due(&self) -> Option<Instant> {
        self.rounds.iter().filter_map(|queue| Some(queue.front()?.0)).min()
    }

    /// The next repairs for one peer, which may share a packet.
    pub fn pop_due(&mut self, now: Instant) -> Option<(NodeKey, Vec<Repair>)> {
        let is_due = |entry: &(Instant, NodeKey, Repair)| entry.0 <= now;
        let queue = self.rounds.iter_mut().find(|queue| queue.front().is_some_and(is_due))?;
        let to = queue.front()?.1;
        let count = queue.iter().take_while(|entry| is_due(entry) && entry.1 == to).count();
        Some((to, queue.drain(..count).map(|(_, _, repair)| repair).collect()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Loses the numbered packets: the rows first, then the two repairs.
    fn survives(frame: &[u8], lost: &[usize]) -> bool {
        let width = row_bytes(frame.len()).unwrap();
        let rows = frame.len().div_ceil(width);
        let mut partial = vec![0; frame.len()];
        let known: Vec<_> = (0..rows)
            .filter(|row| !lost.contains(row))
            .map(|row| row * width..frame.len().min((row + 1) * width))
            .collect();
        for range in &known {
            partial[range.clone()].copy_from_slice(&frame[range.clone()]);
        }
        let parities: Vec<_> = (0..ROUNDS)
            .filter(|round| !lost.contains(&(rows + round)))
            .map(|round| Parity::new(7, frame, round).unwrap().encode().unwrap())
            .map(|datagram| Parity::decode(datagram).unwrap())
            .collect();
        let rebuilt = rebuild(&partial, &known, &parities);
        assert!(rebuilt.as_ref().is_none_or(|rebuilt| rebuilt == frame));
        rebuilt.is_some()
    }

    #[test]
    fn repairs_that_are_malformed_or_disagree_rebuild_nothing() {
        let parity = |frame_bytes, width| {
            let parity = Parity { stream_index: 0, frame_bytes, columns: vec![0; width].into() };
            Parity::decode(parity.encode().unwrap())
        };
        for (frame_bytes, width) in [(0, 0), (10, 0), (10, 11), (10_000, 1), (1 << 30, 1000)] {
            assert!(parity(frame_bytes, width).is_none(), "{frame_bytes} {width}");
        }
        let known = std::slice::from_ref(&(0..1000));
        let [long, short] =
            [(2000, 1000), (2, 1)].map(|(bytes, width)| parity(bytes, width).unwrap());
        assert!(rebuild(&[0; 1000], known, std::slice::from_ref(&long)).is_some());
        assert!(rebuild(&[0; 3000], known, std::slice::from_ref(&long)).is_none());
        assert!(rebuild(&[0; 1000], known, &[long, short]).is_none());
    }

    #[test]
    fn any_two_packets_may_be_lost_but_not_three() {
        for frame_bytes in [2, 90, 1102, 1103, 1500, 2204, 2205, 2500, 4000, MAX_REPAIRED_BYTES] {
            let frame: Vec<u8> = (0..frame_bytes).map(|i| (i * i / 7 + i) as u8).collect();
            let width = row_bytes(frame_bytes).unwrap();
            assert!(width < MAX_WIDTH_BYTES);
            let rows = frame_bytes.div_ceil(width);
            for first in 0..rows {
                for second in first + 1..rows + ROUNDS {
                    assert!(survives(&frame, &[first, second]), "{frame_bytes}: {first} {second}");
                }
            }
            assert!(!survives(&frame, &[0, 1, 2]), "{frame_bytes}");
        }
    }
}
