//! Positions in a roster, and sets of them.

use std::sync::Arc;

use basin_reading::{Member, NodeKey};
use serde::{Deserialize, Serialize};

/// A position in a list of members. From a peer it may be out of range.
pub type Seat = u8;

/// Where `key` sits among `members`.
pub fn seat_of(members: &[Arc<Member>], key: &NodeKey) -> Option<Seat> {
    members.iter().position(|member| member.key == *key).and_then(|at| Seat::try_from(at).ok())
}

pub fn keys_of<'a>(members: impl IntoIterator<Item = &'a Arc<Member>>) -> Vec<NodeKey> {
    members.into_iter().map(|member| member.key).collect()
}

/// A set of seats. A seat above 63 is never in one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Seats(u64);

impl Seats {
    /// The first `count` seats.
    pub fn all(count: usize) -> Self {
        (0..=Seat::MAX).take(count).collect()
    }

    fn bit(seat: Seat) -> u64 {
        1u64.checked_shl(seat.into()).unwrap_or(0)
    }

    /// Whether the seat is new to the set.
    pub fn insert(&mut self, seat: Seat) -> bool {
        let before = self.0;
        self.0 |= Self::bit(seat);
        self.0 != before
    }

    pub fn remove(&mut self, seat: Seat) {
        self.0 &= !Self::bit(seat);
    }

    pub fn contains(self, seat: Seat) -> bool {
        self.0 & Self::bit(seat) != 0
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    #[must_use]
    pub fn with(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    #[must_use]
    pub fn within(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }

    #[must_use]
    pub fn without(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    pub fn iter(self) -> impl Iterator<Item = Seat> {
        (0..64).filter(move |&seat| self.contains(seat))
    }

    /// The keys of those `members` that sit in these seats.
    pub fn keys(self, members: &[Arc<Member>]) -> Vec<NodeKey> {
        keys_of(self.iter().filter_map(|seat| members.get(usize::from(seat))))
    }
}

impl Extend<Seat> for Seats {
    fn extend<I: IntoIterator<Item = Seat>>(&mut self, seats: I) {
        *self = self.with(seats.into_iter().collect());
    }
}

impl FromIterator<Seat> for Seats {
    fn from_iter<I: IntoIterator<Item = Seat>>(seats: I) -> Self {
        Self(seats.into_iter().fold(0, |bits, seat| bits | Self::bit(seat)))
    }
}
