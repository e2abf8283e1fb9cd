//! Bulk messages: in order on one stream, each after its length.
//!
//! The receiver reads one message ahead of the protocol and no further, so a peer that sends
//! faster than its budget allows is slowed down and loses nothing. It answers each message with
//! one byte, which tells the sender what to send again if the connection is replaced.

use std::collections::VecDeque;

use bytes::{Buf, Bytes};
use quinn_proto::{Connection, Dir, ReadError, StreamId};

use super::frame::MAX_FRAME_BYTES;
use super::outbox::{Outbox, Parcel};
use super::session::Abuse;

const LENGTH_BYTES: usize = size_of::<u32>();
/// Below that of urgent streams, which is 0.
const PRIORITY: i32 = -1;

#[derive(Default)]
pub struct Sender {
    stream: Option<StreamId>,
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
        let mut total_bytes = 0;
        while total_bytes < max_bytes && (self.is_writing() || self.begin(outbox)) {
            let Some(part) = self.unwritten.iter_mut().find(|part| !part.is_empty()) else { break };
            let piece = part.slice(..part.len().min(max_bytes - total_bytes));
            let Ok(written) = quic.send_stream(id).write_chunks(&mut [piece]) else { break };
            part.advance(written.bytes);
            total_bytes += written.bytes;
        }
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

    pub fn read_receipts(&mut self, quic: &mut Connection) -> Result<(), Abuse> {
        let Some(id) = self.stream else { return Ok(()) };
        while let Some(receipts) = read(quic, id, usize::MAX)? {
            for _ in receipts {
                let parcel = self.unreceipted.pop_front().ok_or(Abuse("it receipted too much"))?;
                self.unreceipted_bytes -= parcel.frame.len();
            }
        }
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
    /// Receipts that are owed, and are sent together.
    owed_receipts: usize,
}

impl Receiver {
    const RECEIPTS_AT_ONCE: usize = 32;

    pub fn read_frame(&mut self, quic: &mut Connection) -> Result<Option<Bytes>, Abuse> {
        let Some(id) = self.stream else { return Ok(None) };
        loop {
            let frame_bytes = self.partial.first_chunk().map(|length| u32::from_le_bytes(*length));
            let frame_bytes = frame_bytes.unwrap_or(0) as usize;
            if frame_bytes > MAX_FRAME_BYTES {
                return Err(Abuse("it sent an oversized message"));
            }
            let lacking_bytes = LENGTH_BYTES + frame_bytes - self.partial.len();
            if lacking_bytes == 0 {
                self.owed_receipts += 1;
                if self.owed_receipts >= Self::RECEIPTS_AT_ONCE {
                    self.send_receipts(quic, id)?;
                }
                return Ok(Some(
                    Bytes::from(std::mem::take(&mut self.partial)).slice(LENGTH_BYTES..),
                ));
            }
            let Some(bytes) = read(quic, id, lacking_bytes)? else {
                return self.send_receipts(quic, id).map(|()| None);
            };
            self.partial.reserve_exact(lacking_bytes);
            self.partial.extend_from_slice(&bytes);
        }
    }

    fn send_receipts(&mut self, quic: &mut Connection, id: StreamId) -> Result<(), Abuse> {
        let receipts = vec![0; std::mem::take(&mut self.owed_receipts)];
        if receipts.is_empty() || quic.send_stream(id).write(&receipts) == Ok(receipts.len()) {
            return Ok(());
        }
        Err(Abuse("it does not read its receipts"))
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
