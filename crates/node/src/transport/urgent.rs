//! Urgent messages: one stream each, so that a lost packet delays no other message.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use quinn_proto::{Connection, Dir, ReadError, StreamId};

use super::outbox::{Outbox, Parcel};
use super::quic::MAX_URGENT_STREAMS;
use super::repair::{self, Parity};
use super::session::Abuse;

/// Unacknowledged bytes to one peer, and so also the longest urgent frame.
pub const WINDOW_BYTES: usize = 64 * 1024;
/// An honest sender's window, with its repairs, stays well below this.
const MAX_PARTIAL_BYTES: usize = 3 * WINDOW_BYTES;

#[derive(Default)]
pub struct Sender {
    unacked: BTreeMap<u64, Parcel>,
    unacked_bytes: usize,
    /// The stream that is being written, and what it still lacks.
    writing: Option<(StreamId, Bytes)>,
}

impl Sender {
    pub fn is_idle(&self) -> bool {
        self.unacked.is_empty()
    }

    pub fn unacked_bytes(&self) -> usize {
        self.unacked_bytes
    }

    pub fn awaits(&self, stream_index: u64) -> bool {
        self.unacked.contains_key(&stream_index)
    }

    /// The message to write next, which is opened now if none is under way.
    pub fn current(&mut self, quic: &mut Connection, outbox: &mut Outbox) -> Option<(u64, Parcel)> {
        if self.writing.is_none() {
            let next_bytes = outbox.front()?.frame.len();
            if self.unacked_bytes + next_bytes > WINDOW_BYTES {
                return None;
            }
            let id = quic.streams().open(Dir::Uni)?;
            let parcel = outbox.pop()?;
            self.writing = Some((id, parcel.frame.bytes().clone()));
            self.unacked_bytes += next_bytes;
            self.unacked.insert(id.index(), parcel);
        }
        let index = self.writing.as_ref()?.0.index();
        Some((index, self.unacked.get(&index)?.clone()))
    }

    /// Writes up to `max_bytes` of the current message.
    pub fn write(&mut self, quic: &mut Connection, max_bytes: usize) -> Progress {
        let Some((id, rest)) = &mut self.writing else { return Progress::Done };
        let mut stream = quic.send_stream(*id);
        let Ok(written) = stream.write_chunks(&mut [rest.slice(..max_bytes.min(rest.len()))])
        else {
            return Progress::Blocked;
        };
        *rest = rest.slice(written.bytes..);
        if !rest.is_empty() {
            return Progress::More;
        }
        // This fails only if the peer has stopped the stream, which ends the session.
        stream.finish().ok();
        self.writing = None;
        Progress::Done
    }

    pub fn acknowledge(&mut self, id: StreamId) {
        if let Some(parcel) = self.unacked.remove(&id.index()) {
            self.unacked_bytes -= parcel.frame.len();
        }
    }

    pub fn into_unacked(self) -> impl DoubleEndedIterator<Item = Parcel> {
        self.unacked.into_values()
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Progress {
    Blocked,
    More,
    Done,
}

/// A message that is ready, and whether it took a repair.
pub struct Arrived {
    pub frame: Bytes,
    pub repaired: bool,
}

/// Hands over each stream's message once, whether the stream or its repairs complete it.
#[derive(Default)]
pub struct Receiver {
    /// Streams below this index have been seen, and have ended unless they are in `open`.
    unseen_index: u64,
    /// `None` marks a stream whose message has been handed over already.
    open: BTreeMap<u64, Option<Partial>>,
}

#[derive(Default)]
struct Partial {
    bytes: Vec<u8>,
    known: Vec<Range<usize>>,
    parities: Vec<Parity>,
}

impl Receiver {
    pub fn read(&mut self, quic: &mut Connection, id: StreamId) -> Result<Option<Arrived>, Abuse> {
        let index = id.index();
        let mut stream = quic.recv_stream(id);
        let Ok(mut chunks) = stream.read(false) else { return Ok(None) };
        self.unseen_index = self.unseen_index.max(index + 1);
        let entry = self.open.entry(index).or_insert_with(|| Some(Partial::default()));
        let has_ended = loop {
            match (chunks.next(usize::MAX), &mut *entry) {
                (Ok(Some(chunk)), Some(partial)) => partial.add(chunk.offset, &chunk.bytes)?,
                (Ok(Some(_)), None) => {}
                (Ok(None), _) => break true,
                (Err(ReadError::Blocked), _) => break false,
                (Err(ReadError::Reset(_)), _) => return Err(Abuse("it reset a stream")),
            }
        };
        if !has_ended {
            return self.try_repair(index);
        }
        let partial = self.open.remove(&index).flatten();
        Ok(partial.map(|partial| Arrived { frame: partial.bytes.into(), repaired: false }))
    }

    pub fn add_parity(&mut self, parity: Parity) -> Result<Option<Arrived>, Abuse> {
        let index = parity.stream_index;
        if index >= self.unseen_index + u64::from(MAX_URGENT_STREAMS) {
            return Err(Abuse("it repaired a stream that it cannot have opened"));
        }
        if index >= self.unseen_index {
            self.open.entry(index).or_insert_with(|| Some(Partial::default()));
        }
        match self.open.get_mut(&index) {
            Some(Some(partial)) if partial.parities.len() < repair::ROUNDS => {
                partial.parities.push(parity);
                self.try_repair(index)
            }
            _ => Ok(None),
        }
    }

    fn try_repair(&mut self, index: u64) -> Result<Option<Arrived>, Abuse> {
        if self.open.values().flatten().map(Partial::held_bytes).sum::<usize>() > MAX_PARTIAL_BYTES
        {
            return Err(Abuse("it left too much unfinished"));
        }
        let Some(Some(partial)) = self.open.get(&index) else { return Ok(None) };
        let frame = repair::rebuild(&partial.bytes, &partial.known, &partial.parities);
        Ok(frame.map(|frame| {
            self.open.insert(index, None);
            Arrived { frame: frame.into(), repaired: true }
        }))
    }
}

impl Partial {
    /// An honest message has a gap for each lost packet at most.
    const MAX_PIECES: usize = 256;

    fn add(&mut self, offset: u64, bytes: &[u8]) -> Result<(), Abuse> {
        if offset + bytes.len() as u64 > WINDOW_BYTES as u64 {
            return Err(Abuse("it sent an oversized message"));
        }
        let range = offset as usize..offset as usize + bytes.len();
        if self.bytes.len() < range.end {
            self.bytes.reserve_exact(range.end - self.bytes.len());
            self.bytes.resize(range.end, 0);
        }
        self.bytes[range.clone()].copy_from_slice(bytes);
        let is_shredded = self.known.len() >= Self::MAX_PIECES;
        match self.known.last_mut() {
            Some(last) if last.end == range.start => last.end = range.end,
            _ if is_shredded => return Err(Abuse("it sent a message in crumbs")),
            _ => self.known.push(range),
        }
        Ok(())
    }

    fn held_bytes(&self) -> usize {
        let parities = self.parities.iter().map(|parity| parity.columns.len());
        self.bytes.len() + size_of_val(&self.known[..]) + parities.sum::<usize>()
    }
}
