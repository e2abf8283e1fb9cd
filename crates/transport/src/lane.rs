//! One lane's messages: queued, written to a stream after their lengths, read back, queued again.
//!
//! A receiver reads only a little ahead of its machine. So QUIC's flow control slows a peer that
//! sends faster than its budget allows, and what is dropped is dropped for its age.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use basin_protocol::Lane;
use basin_protocol::machine::MAX_MESSAGE_BYTES;
use bytes::{Buf, Bytes};
use quinn_proto::coding::Codec;
use quinn_proto::{Connection, ReadError, StreamId, VarInt};

/// Something that no honest peer does.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("{0}")]
pub struct Abuse(pub &'static str);

/// One value for each [`Lane`].
#[derive(Default)]
pub struct PerLane<T> {
    pub urgent: T,
    pub bulk: T,
}

impl<T> PerLane<T> {
    pub fn get(&self, lane: Lane) -> &T {
        match lane {
            Lane::Bulk => &self.bulk,
            _ => &self.urgent,
        }
    }

    pub fn of(&mut self, lane: Lane) -> &mut T {
        match lane {
            Lane::Bulk => &mut self.bulk,
            _ => &mut self.urgent,
        }
    }
}

#[derive(Clone)]
pub struct Message {
    pub bytes: Bytes,
    pub lane: Lane,
    /// Its age counts from here.
    pub since: Instant,
}

/// Messages to or from one peer, in the order in which they joined.
#[derive(Default)]
pub struct Queue {
    messages: VecDeque<Message>,
    held_bytes: usize,
}

/// How much a [`Queue`] may hold.
#[derive(Clone, Copy)]
pub struct Room {
    pub messages: usize,
    pub bytes: usize,
}

impl Queue {
    pub fn is_empty(&self) -> bool {
        self.messages.is_empty()
    }

    pub fn holds(&self, bytes: &Bytes) -> bool {
        self.messages.iter().any(|it| it.bytes == bytes)
    }

    /// Drops a message that is the same, and returns whether there was one.
    pub fn drop_copy_of(&mut self, lane: Lane, bytes: &Bytes) -> bool {
        let at = self.messages.iter().position(|it| it.lane == lane && it.bytes == bytes);
        at.and_then(|at| self.messages.remove(at))
            .inspect(|_| self.held_bytes -= bytes.len())
            .is_some()
    }

    pub fn exceeds(&self, room: Room) -> bool {
        self.messages.len() > room.messages || self.held_bytes > room.bytes
    }

    pub fn push(&mut self, message: Message) {
        self.held_bytes += message.bytes.len();
        self.messages.push_back(message);
    }

    pub fn pop(&mut self) -> Option<Message> {
        self.messages.pop_front().inspect(|message| self.held_bytes -= message.bytes.len())
    }

    /// The first messages, as many as fit.
    pub fn pop_within(&mut self, mut room: Room) -> Vec<Message> {
        let next = || {
            room.bytes = room.bytes.checked_sub(self.messages.front()?.bytes.len())?;
            self.pop()
        };
        std::iter::from_fn(next).take(room.messages).collect()
    }

    pub fn put_back(&mut self, messages: Vec<Message>) {
        for message in messages.into_iter().rev() {
            self.held_bytes += message.bytes.len();
            self.messages.push_front(message);
        }
    }

    /// Drops the oldest until the rest fit, since the newest are the likeliest to matter. Returns
    /// how many went.
    pub fn drop_excess(&mut self, room: Room) -> u64 {
        std::iter::from_fn(|| self.exceeds(room).then(|| self.pop())).count() as u64
    }

    /// Returns how many went.
    pub fn drop_stale(&mut self, lifetime: Duration, now: Instant) -> u64 {
        let stale = self.messages.iter().take_while(|it| it.since + lifetime < now).count();
        (0..stale).for_each(|_| drop(self.pop()));
        stale as u64
    }
}

/// What has left the outbox, and is not yet on the stream.
#[derive(Default)]
pub struct Writer {
    unwritten: VecDeque<Bytes>,
    pub unwritten_bytes: usize,
}

impl Writer {
    /// What is left in the outbox can still be dropped when it is stale.
    const BATCH_BYTES: usize = 16 * 1024;

    /// Takes the next messages, once the last are written.
    pub fn load(&mut self, outbox: &mut Queue) {
        if self.unwritten_bytes > 0 {
            return;
        }
        while self.unwritten_bytes < Self::BATCH_BYTES
            && let Some(Message { bytes: message, .. }) = outbox.pop()
        {
            let mut length = Vec::new();
            VarInt::from_u32(message.len() as u32).encode(&mut length);
            self.unwritten_bytes += length.len() + message.len();
            self.unwritten.extend([length.into(), message].into_iter().filter(|it| !it.is_empty()));
        }
    }

    /// Writes up to `max_bytes`, and returns how many the stream took.
    pub fn write(&mut self, quic: &mut Connection, stream: StreamId, max_bytes: usize) -> usize {
        let mut total_bytes = 0;
        while total_bytes < max_bytes
            && let Some(part) = self.unwritten.front_mut()
        {
            let piece = part.slice(..part.len().min(max_bytes - total_bytes));
            let Ok(written) = quic.send_stream(stream).write_chunks(&mut [piece]) else { break };
            part.advance(written.bytes);
            total_bytes += written.bytes;
            if part.is_empty() {
                self.unwritten.pop_front();
            }
        }
        self.unwritten_bytes -= total_bytes;
        total_bytes
    }
}

#[derive(Default)]
pub struct Reader {
    /// Read from the stream, and not yet looked at.
    chunk: Bytes,
    /// As much of the length as has arrived, and then of the message.
    partial: Vec<u8>,
    /// `None` while the length is being read.
    body: Option<Body>,
    /// When the last packet came, unless the stream has been found empty since.
    fed_at: Option<Instant>,
    has_read: bool,
}

struct Body {
    lacking_bytes: usize,
    is_wanted: bool,
}

pub enum Read {
    /// It had arrived by the time `since`.
    Message { bytes: Bytes, since: Instant },
    /// It was longer than was wanted.
    Skipped,
}

impl Reader {
    pub fn expect_more(&mut self, now: Instant) {
        self.fed_at = Some(now);
    }

    /// Whether it has taken bytes from the stream since it was last asked.
    pub fn take_has_read(&mut self) -> bool {
        std::mem::take(&mut self.has_read)
    }

    pub fn next(
        &mut self,
        quic: &mut Connection,
        stream: StreamId,
        max_bytes: usize,
    ) -> Result<Option<Read>, Abuse> {
        const ENDED: Abuse = Abuse("it ended a stream");
        let Some(since) = self.fed_at else { return Ok(None) };
        loop {
            if let Some(body) = self.body.take_if(|body| body.lacking_bytes == 0) {
                let bytes = std::mem::take(&mut self.partial).into();
                return Ok(Some(if body.is_wanted {
                    Read::Message { bytes, since }
                } else {
                    Read::Skipped
                }));
            }
            if self.chunk.is_empty() {
                let mut stream = quic.recv_stream(stream);
                self.chunk = Bytes::new();
                match stream.read(true).map_err(|_| ENDED)?.next(usize::MAX) {
                    Ok(Some(chunk)) => (self.chunk, self.has_read) = (chunk.bytes, true),
                    Err(ReadError::Blocked) => {
                        self.fed_at = None;
                        return Ok(None);
                    }
                    Ok(None) | Err(ReadError::Reset(_)) => return Err(ENDED),
                }
            }
            self.advance(max_bytes)?;
        }
    }

    fn advance(&mut self, max_bytes: usize) -> Result<(), Abuse> {
        if let Some(body) = &mut self.body {
            let bytes = self.chunk.split_to(body.lacking_bytes.min(self.chunk.len()));
            if body.is_wanted {
                self.partial.reserve_exact(body.lacking_bytes);
                self.partial.extend_from_slice(&bytes);
            }
            body.lacking_bytes -= bytes.len();
            return Ok(());
        }
        self.partial.extend(self.chunk.try_get_u8().ok());
        let Ok(length) = VarInt::decode(&mut &self.partial[..]) else { return Ok(()) };
        if length.into_inner() > MAX_MESSAGE_BYTES as u64 {
            return Err(Abuse("it sent an oversized message"));
        }
        let lacking_bytes = length.into_inner() as usize;
        self.partial.clear();
        self.body = Some(Body { lacking_bytes, is_wanted: lacking_bytes <= max_bytes });
        Ok(())
    }
}
