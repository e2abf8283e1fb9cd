//! Reaches that wait for one kind of turn.
//!
//! The pool chooses each turn under its lock, and in an overload a thousand reaches are due at once. So a reach
//! is sorted by its rank once, as it falls due, and no choice looks through the others.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::time::Instant;

use super::Id;

#[derive(Default)]
pub struct Line<Rank> {
    by_time: BTreeMap<(Instant, Id), Rank>,
    /// Those of them that were due at `sorted_at`.
    by_rank: BTreeSet<(Rank, Instant, Id)>,
    sorted_at: Option<Instant>,
}

impl<Rank: Copy + Ord> Line<Rank> {
    /// A reach leaves with the time and the rank with which it joined.
    pub fn set(&mut self, id: Id, at: Instant, rank: Rank, is_member: bool) {
        let is_due = Some(at) <= self.sorted_at;
        if is_member {
            self.by_time.insert((at, id), rank);
            self.by_rank.extend(is_due.then_some((rank, at, id)));
        } else if self.by_time.remove(&(at, id)).is_some() && is_due {
            self.by_rank.remove(&(rank, at, id));
        }
    }

    pub fn next_at(&self) -> Option<Instant> {
        self.by_time.keys().next().map(|(at, _)| *at)
    }

    pub fn count_due(&self, at: Instant) -> usize {
        self.by_time.range(..=(at, Id::MAX)).count()
    }

    /// The oldest of the least rank. The time never goes back.
    pub fn first_due(&mut self, now: Instant) -> Option<Id> {
        if self.sorted_at < Some(now) {
            let from = self.sorted_at.replace(now).map_or(Unbounded, |at| Excluded((at, Id::MAX)));
            let newly_due = self.by_time.range((from, Included((now, Id::MAX))));
            self.by_rank.extend(newly_due.map(|((at, id), rank)| (*rank, *at, *id)));
        }
        self.by_rank.first().map(|(.., id)| *id)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rand_chacha::ChaCha8Rng;
    use rand_core::{RngCore, SeedableRng};

    use super::*;

    #[test]
    fn the_first_is_the_one_that_a_search_of_all_would_find() {
        let (mut line, mut members, mut now) = (Line::default(), [None; 50], Instant::now());
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let mut below = |limit: u64| random.next_u64() % limit;
        for _ in 0..20_000 {
            let id = below(50) as Id;
            let at = now + Duration::from_millis(below(40)) - Duration::from_millis(5);
            let (rank, at) = members[id].unwrap_or((below(4), at));
            members[id] = members[id].xor(Some((rank, at)));
            line.set(id, at, rank, members[id].is_some());
            now += Duration::from_millis(below(2));
            let due = (0..50).filter(|id| members[*id].is_some_and(|(_, at)| at <= now));
            assert_eq!(line.count_due(now), due.clone().count());
            assert_eq!(line.first_due(now), due.min_by_key(|id| members[*id]));
        }
    }
}
