//! A message as it travels: two bytes that name its reach, then the protocol's bytes.

use std::collections::VecDeque;

use basin_protocol::machine::MAX_MESSAGE_BYTES;
use basin_reading::ReachId;
use bytes::Bytes;

const HEADER_BYTES: usize = size_of::<u16>();
pub const MAX_FRAME_BYTES: usize = HEADER_BYTES + MAX_MESSAGE_BYTES;

/// Cheap to clone: all the receivers of a broadcast share one copy.
#[derive(Clone, Debug)]
pub struct Frame(Bytes);

impl Frame {
    /// `None` if the message is longer than any honest one.
    pub fn new(reach: ReachId, message: &[u8]) -> Option<Self> {
        let fits = message.len() <= MAX_MESSAGE_BYTES;
        fits.then(|| Self([&reach.0.to_le_bytes(), message].concat().into()))
    }

    pub fn bytes(&self) -> &Bytes {
        &self.0
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }
}

/// One peer's frames that have arrived and wait for the protocol.
#[derive(Default)]
pub struct Inbox {
    frames: VecDeque<Bytes>,
    held_bytes: usize,
}

impl Inbox {
    const MAX_FRAMES: usize = 1024;
    /// A single frame may be longer.
    const MAX_BYTES: usize = 128 * 1024;

    pub fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    /// Whether there was room.
    pub fn push(&mut self, frame: Bytes) -> bool {
        let fits = self.is_empty()
            || (self.frames.len() < Self::MAX_FRAMES
                && self.held_bytes + frame.len() <= Self::MAX_BYTES);
        if fits {
            self.held_bytes += frame.len();
            self.frames.push_back(frame);
        }
        fits
    }

    /// The oldest message. Frames too short to name a reach are skipped.
    pub fn pop(&mut self) -> Option<(ReachId, Bytes)> {
        loop {
            let frame = self.frames.pop_front()?;
            self.held_bytes -= frame.len();
            if let Some(header) = frame.first_chunk() {
                return Some((ReachId(u16::from_le_bytes(*header)), frame.slice(HEADER_BYTES..)));
            }
        }
    }
}
