//! Bulk messages: in order on one stream, each after its length.
//!
//! The receiver reads one message ahead of the protocol and no further, so a peer that sends
//! faster than its budget allows is slowed down and loses nothing. It replies in single bytes.
//! Zero is the receipt for a message, which tells the sender what to send again if the connection
//! is replaced. Any other grants so many units of [`credit`](super::credit).

use std::collections::VecDeque;

use bytes::{Buf, Bytes};
use quinn_proto::{Connection, Dir, ReadError, StreamId};

use super::credit::{Allowance, STANDING_BULK_BYTES};
use super::frame::MAX_FRAME_BYTES;
use super::outbox::{Outbox, Parcel};
use super::session::Abuse;

const LENGTH_BYTES: usize = size_of::<u32>();
/// Below that of urgent streams, which is 0.
const PRIORITY: i32 = -1;
const RECEIPT: u8 = 0;
const CREDIT_UNIT_BYTES: usize = 256;

/// How many more bytes the stream may carry.
struct Credit(usize);

impl Default for Credit {
    fn default() -> Self {
        Self(STANDING_BULK_BYTES)
    }
}

#[derive(Default)]
pub struct Sender {
    stream: Option<StreamId>,
    credit: Credit,
    unreceipted: VecDeque<Parcel>,
    unreceipted_bytes: usize,
    /// The rest of the message under way: its length, then its frame.
    unwritten: [Bytes; 2],
}

impl Sender {
    const MAX_UNRECEIPTED: usize = 1024;

    pub fn is_idle(&self) -> bool {
        self.unreceipted.is_empty()
    }

    pub fn is_writing(&self) -> bool {
        self.unwritten.iter().any(|part| !part.is_empty())
    }

    /// Writes up to `max_bytes`, and returns how many the stream took.
    pub fn write(&mut self, quic: &mut Connection, outbox: &mut Outbox, max_bytes: usize) -> usize {
        let Some(id) = self.stream(quic) else { return 0 };
        let max_bytes = max_bytes.min(self.credit.0);
        let mut total_bytes = 0;
        while total_bytes < max_bytes && (self.is_writing() || self.begin(outbox)) {
            let Some(part) = self.unwritten.iter_mut().find(|part| !part.is_empty()) else { break };
            let piece = part.slice(..part.len().min(max_bytes - total_bytes));
            let Ok(written) = quic.send_stream(id).write_chunks(&mut [piece]) else { break };
            part.advance(written.bytes);
            total_bytes += written.bytes;
        }
        self.credit.0 -= total_bytes;
        total_bytes
    }

    fn stream(&mut self, quic: &mut Connection) -> Option<StreamId> {
        if self.stream.is_none() {
            let id = quic.streams().open(Dir::Bi)?;
            quic.send_stream(id).set_priority(PRIORITY).ok()?;
            self.stream = Some(id);
        }
        self.stream
    }

    fn begin(&mut self, outbox: &mut Outbox) -> bool {
        let has_room = self.unreceipted_bytes < MAX_FRAME_BYTES
            && self.unreceipted.len() < Self::MAX_UNRECEIPTED;
        let Some(parcel) = has_room.then(|| outbox.pop()).flatten() else { return false };
        let length = (parcel.frame.len() as u32).to_le_bytes();
        self.unwritten = [Bytes::copy_from_slice(&length), parcel.frame.bytes().clone()];
        self.unreceipted_bytes += parcel.frame.len();
        self.unreceipted.push_back(parcel);
        true
    }

    pub fn read_replies(&mut self, quic: &mut Connection) -> Result<(), Abuse> {
        let Some(id) = self.stream else { return Ok(()) };
        while let Some(replies) = read(quic, id, usize::MAX)? {
            replies.into_iter().try_for_each(|reply| self.take_reply(reply))?;
        }
        Ok(())
    }

    fn take_reply(&mut self, reply: u8) -> Result<(), Abuse> {
        if reply == RECEIPT {
            let parcel = self.unreceipted.pop_front().ok_or(Abuse("it receipted too much"))?;
            self.unreceipted_bytes -= parcel.frame.len();
        }
        self.credit.0 = self.credit.0.saturating_add(usize::from(reply) * CREDIT_UNIT_BYTES);
        Ok(())
    }

    pub fn into_unreceipted(self) -> impl DoubleEndedIterator<Item = Parcel> {
        self.unreceipted.into_iter()
    }
}

#[derive(Default)]
pub struct Receiver {
    pub stream: Option<StreamId>,
    /// The length, and then as much of the frame as has arrived.
    partial: Vec<u8>,
    /// Granted and not yet read.
    credit: Credit,
    /// Replies that wait to be written together, or for room on the stream.
    replies: Vec<u8>,
}

impl Receiver {
    /// An honest sender would have stopped long before, for want of receipts.
    const MAX_REPLIES: usize = 2 * Sender::MAX_UNRECEIPTED;

    pub fn read_frame(&mut self, quic: &mut Connection) -> Result<Option<Bytes>, Abuse> {
        let Some(id) = self.stream else { return Ok(None) };
        if self.replies.len() > Self::MAX_REPLIES {
            return Err(Abuse("it does not read its receipts"));
        }
        loop {
            if self.frame_bytes() > MAX_FRAME_BYTES {
                return Err(Abuse("it sent an oversized message"));
            }
            let lacking_bytes = self.lacking_bytes();
            if lacking_bytes == 0 {
                self.replies.push(RECEIPT);
                return Ok(Some(
                    Bytes::from(std::mem::take(&mut self.partial)).slice(LENGTH_BYTES..),
                ));
            }
            let Some(bytes) = read(quic, id, lacking_bytes)? else { return Ok(None) };
            // Whoever sends more than it was granted uses up its own room for urgent messages.
            self.credit.0 = self.credit.0.saturating_sub(bytes.len());
            self.partial.reserve_exact(lacking_bytes);
            self.partial.extend_from_slice(&bytes);
        }
    }

    /// Zero until the length has arrived.
    fn frame_bytes(&self) -> usize {
        self.partial.first_chunk().map_or(0, |length| u32::from_le_bytes(*length) as usize)
    }

    fn lacking_bytes(&self) -> usize {
        LENGTH_BYTES.saturating_add(self.frame_bytes()) - self.partial.len()
    }

    /// The credit that the sender is short of, in whole units.
    pub fn shortfall_bytes(&self, allowance: Allowance) -> usize {
        let due_bytes = allowance.bulk_bytes + self.lacking_bytes().min(allowance.more_bulk_bytes);
        let units = due_bytes.saturating_sub(self.credit.0) / CREDIT_UNIT_BYTES;
        self.stream.map_or(0, |_| units * CREDIT_UNIT_BYTES)
    }

    /// Grants up to `max_bytes`, and returns how many that was.
    pub fn grant(&mut self, max_bytes: usize) -> usize {
        let units = u8::try_from(max_bytes / CREDIT_UNIT_BYTES).unwrap_or(u8::MAX);
        if units > 0 {
            self.replies.push(units);
        }
        let granted_bytes = usize::from(units) * CREDIT_UNIT_BYTES;
        self.credit.0 += granted_bytes;
        granted_bytes
    }

    pub fn write_replies(&mut self, quic: &mut Connection) {
        let Some(id) = self.stream.filter(|_| !self.replies.is_empty()) else { return };
        let written_bytes = quic.send_stream(id).write(&self.replies).unwrap_or(0);
        self.replies.drain(..written_bytes);
    }
}

fn read(quic: &mut Connection, id: StreamId, max_bytes: usize) -> Result<Option<Bytes>, Abuse> {
    const ENDED: Abuse = Abuse("it ended the bulk stream");
    match quic.recv_stream(id).read(true).map_err(|_| ENDED)?.next(max_bytes) {
        Ok(Some(chunk)) => Ok(Some(chunk.bytes)),
        Err(ReadError::Blocked) => Ok(None),
        Ok(None) | Err(ReadError::Reset(_)) => Err(ENDED),
    }
}
