//! Who keeps a connection when the server is full.
//!
//! Whichever address holds the most gives one up, so a few hostile hosts cannot lock a relay out.
//! Streams have places of their own, which requests and idle connections never take.

use std::collections::BTreeMap;
use std::net::IpAddr;

use tokio::task::AbortHandle;
use tokio::time::Instant;

/// Names a connection. Those of one address sort by age.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket {
    pub address: IpAddr,
    pub arrived: Instant,
    pub number: u64,
}

#[derive(Default)]
struct Pool {
    by_address: BTreeMap<IpAddr, BTreeMap<Ticket, AbortHandle>>,
    len: usize,
}

impl Pool {
    fn insert(&mut self, ticket: Ticket, task: AbortHandle) {
        self.by_address.entry(ticket.address).or_default().insert(ticket, task);
        self.len += 1;
    }

    fn remove(&mut self, ticket: Ticket) -> Option<AbortHandle> {
        let held = self.by_address.get_mut(&ticket.address)?;
        let task = held.remove(&ticket)?;
        if held.is_empty() {
            self.by_address.remove(&ticket.address);
        }
        self.len -= 1;
        Some(task)
    }

    fn held_by(&self, address: IpAddr) -> usize {
        self.by_address.get(&address).map_or(0, BTreeMap::len)
    }

    /// The oldest connection of the address that holds the most.
    fn first_to_go(&self) -> Option<Ticket> {
        self.by_address.values().max_by_key(|held| held.len())?.keys().next().copied()
    }
}

pub struct Places {
    capacity: usize,
    asking: Pool,
    streaming: Pool,
}

impl Places {
    pub fn new(capacity: usize) -> Self {
        Self { capacity, asking: Pool::default(), streaming: Pool::default() }
    }

    pub fn is_full(&self) -> bool {
        self.asking.len + self.streaming.len >= self.capacity
    }

    /// Who must make room for a newcomer, if anybody.
    pub fn in_the_way(&self) -> Option<Ticket> {
        self.is_full().then(|| self.asking.first_to_go())?
    }

    pub fn admit(&mut self, ticket: Ticket, task: AbortHandle) {
        self.asking.insert(ticket, task);
    }

    pub fn release(&mut self, ticket: Ticket) -> Option<AbortHandle> {
        self.asking.remove(ticket).or_else(|| self.streaming.remove(ticket))
    }

    pub fn evict(&mut self, ticket: Ticket) {
        if let Some(task) = self.release(ticket) {
            task.abort();
        }
    }

    /// Whether the connection may become a stream. It displaces another only if that leaves the
    /// other's address with at least as many as its own.
    pub fn begin_stream(&mut self, ticket: Ticket) -> bool {
        if self.streaming.len >= self.capacity / 4 * 3 {
            let held_by = |ticket: &Ticket| self.streaming.held_by(ticket.address);
            let richer = |other: &Ticket| held_by(other) > held_by(&ticket) + 1;
            let Some(displaced) = self.streaming.first_to_go().filter(richer) else { return false };
            self.evict(displaced);
        }
        let Some(task) = self.asking.remove(ticket) else { return false };
        self.streaming.insert(ticket, task);
        true
    }
}
