//! What clients may take of a server's memory.
//!
//! Half is for streams, and a quarter for other connections. Shared answers get a twelfth, and so do
//! answers for one client. The shares are fixed, and leave some over, since the allocator keeps what
//! one thread frees for that thread.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use basin_archive::lock;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::{Limits, Origin, Refusal};

/// A connection's buffers and state, with a small answer.
const CONNECTION_BYTES: usize = 48 * 1024;
/// A stream keeps no buffer between its events.
const STREAM_BYTES: usize = 3200;
/// One that carries reports begins with those of three epochs, and a crowd opens many at once.
const REPORTS_BYTES: usize = 4 * STREAM_BYTES;

impl Limits {
    pub fn streams(self) -> usize {
        (self.connections / 4 * 3).min(self.memory_bytes / 2 / STREAM_BYTES)
    }

    /// Whether so many streams fit, if so many of them carry reports.
    pub(super) fn fit(self, streams: usize, with_reports: usize) -> bool {
        let bytes = streams * STREAM_BYTES + with_reports * REPORTS_BYTES;
        streams <= self.streams() && bytes <= self.memory_bytes / 2
    }

    /// The connections that are not streams.
    pub fn requests(self) -> usize {
        self.connections.min(self.memory_bytes / 4 / CONNECTION_BYTES)
    }

    pub(super) fn answers_bytes(self) -> usize {
        self.memory_bytes / 12
    }
}

/// The memory for one kind of answers. Clones share it.
#[derive(Clone)]
pub struct AnswerMemory(Arc<Semaphore>, Holdings);

/// An origin on a route. `None` stands for all origins, or all routes.
type Holder = (Option<Origin>, Option<String>);
type Holdings = Arc<Mutex<BTreeMap<Holder, usize>>>;

/// Memory that counts against an origin and a route until it is dropped.
pub struct Share {
    memory: Reserved,
    holders: [Holder; 3],
    holdings: Holdings,
}

impl Drop for Share {
    fn drop(&mut self) {
        let mut holdings = lock(&self.holdings);
        for holder in &self.holders {
            let left = holdings.remove(holder).map(|held| held - self.memory.num_permits());
            holdings.extend(left.filter(|it| *it > 0).map(|it| (holder.clone(), it)));
        }
    }
}

/// Dropping this frees the memory for others.
pub type Reserved = OwnedSemaphorePermit;

impl AnswerMemory {
    pub fn new(limits: Limits) -> Self {
        Self(
            Semaphore::new(limits.answers_bytes().min(Semaphore::MAX_PERMITS)).into(),
            Holdings::default(),
        )
    }

    pub fn reserve(&self, bytes: usize) -> Result<Reserved, Refusal> {
        let reserve = |bytes| self.0.clone().try_acquire_many_owned(bytes).ok();
        u32::try_from(bytes).ok().and_then(reserve).ok_or_else(none_left)
    }

    /// One origin gets half of the memory on one route. Any origin, and any route, gets three quarters.
    pub fn share(&self, bytes: usize, origin: Origin, route: &str) -> Result<Share, Refusal> {
        let (origin, route) = (Some(origin), Some(route.to_owned()));
        let holders = [(origin, route.clone()), (origin, None), (None, route)];
        let (mut holdings, free) = (lock(&self.1), self.0.available_permits());
        let is_rich =
            |(holder, times): (_, usize)| holdings.get(holder).is_some_and(|it| it / times > free);
        if holders.iter().zip([1, 3, 3]).any(is_rich) {
            return Err(none_left());
        }
        let memory = self.reserve(bytes)?;
        holders.iter().for_each(|it| *holdings.entry(it.clone()).or_default() += bytes);
        Ok(Share { memory, holders, holdings: self.1.clone() })
    }
}

fn none_left() -> Refusal {
    Refusal::unavailable("this server has no memory left for a long answer: try again")
}

#[cfg(test)]
mod tests {
    use super::super::origin::tests::origin;
    use super::*;

    #[test]
    fn neither_one_origin_nor_a_crowd_on_one_route_takes_all_the_memory() {
        let memory = AnswerMemory::new(Limits { memory_bytes: 12_000, ..Limits::LOCAL });
        let take = |host: u8, route: u8| {
            memory.share(10, origin(&format!("192.0.2.{host}")), &route.to_string()).ok()
        };
        for (hosts, routes, wanted_route) in [(1, 1, 0), (1, 200, 0), (200, 1, 1)] {
            let held = Vec::from_iter((0..200).filter_map(|it| take(it % hosts, it % routes)));
            assert!(held.len() >= 50 && take(255, wanted_route).is_some());
        }
        assert!(lock(&memory.1).is_empty());
    }
}
