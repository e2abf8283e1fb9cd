//! One peer's messages that wait for a connection, or for room on it.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::frame::{Frame, MAX_FRAME_BYTES};

#[derive(Clone, Debug)]
pub struct Parcel {
    pub frame: Frame,
    pub queued_at: Instant,
}

/// When it is full the oldest message goes, because the newest is the likeliest to matter.
pub struct Outbox {
    parcels: VecDeque<Parcel>,
    held_bytes: usize,
    max_bytes: usize,
    lifetime: Duration,
}

impl Outbox {
    const MAX_PARCELS: usize = 1024;
    const BULK_LIFETIME: Duration = Duration::from_secs(15);

    pub fn urgent(period: Duration) -> Self {
        Self::new(MAX_FRAME_BYTES, period)
    }

    pub fn bulk() -> Self {
        Self::new(2 * MAX_FRAME_BYTES, Self::BULK_LIFETIME)
    }

    fn new(max_bytes: usize, lifetime: Duration) -> Self {
        Self { parcels: VecDeque::new(), held_bytes: 0, max_bytes, lifetime }
    }

    pub fn front(&self) -> Option<&Parcel> {
        self.parcels.front()
    }

    /// Returns how many messages were dropped.
    pub fn push(&mut self, frame: Frame, now: Instant) -> u64 {
        self.held_bytes += frame.len();
        self.parcels.push_back(Parcel { frame, queued_at: now });
        self.trim(now)
    }

    pub fn pop(&mut self) -> Option<Parcel> {
        let parcel = self.parcels.pop_front()?;
        self.held_bytes -= parcel.frame.len();
        Some(parcel)
    }

    /// Takes back, oldest first, what a lost connection may not have delivered.
    pub fn restore(&mut self, parcels: impl DoubleEndedIterator<Item = Parcel>) {
        for parcel in parcels.rev() {
            self.held_bytes += parcel.frame.len();
            self.parcels.push_front(parcel);
        }
    }

    /// Drops what is stale or too much, and returns how many messages that was.
    pub fn trim(&mut self, now: Instant) -> u64 {
        let mut dropped = 0;
        while self.held_bytes > self.max_bytes
            || self.parcels.len() > Self::MAX_PARCELS
            || self.front().is_some_and(|parcel| parcel.queued_at + self.lifetime < now)
        {
            self.pop();
            dropped += 1;
        }
        dropped
    }
}
