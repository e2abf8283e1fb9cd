//! Who gets a connection, and who keeps one, when the server is full.
//!
//! Of those that wait, the origin that holds the fewest goes first, and whichever holds the most
//! gives one up. So a few hostile hosts cannot lock out a relay or an operator. Streams have places
//! of their own, which requests and idle connections never take.
//!
//! A crowd of many addresses could still take every stream. Dams and relays ask for reports with theirs,
//! which the public has no use for. So some places are *reserved* for such streams, and the rest give way.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use tokio::task::AbortHandle;
use tokio::time::Instant;

use super::Limits;
use super::origin::Origin;

/// One stream in so many may have a reserved place.
const RESERVED_ONE_IN: usize = 16;
/// So many origins always find room there.
const LEAST_RESERVED_ORIGINS: usize = 32;

/// Names a connection. Those of one origin sort by age.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket {
    pub origin: Origin,
    /// When it began to wait or, once it has one, when it got its place.
    pub since: Instant,
    pub number: u64,
}

struct Pool<T> {
    by_origin: BTreeMap<Origin, BTreeMap<Ticket, T>>,
    /// One entry for each origin. A full relay has tens of thousands, too many to search for each newcomer.
    ranks: BTreeSet<Rank>,
    len: usize,
}

/// How many connections an origin holds, and its oldest.
type Rank = (usize, Reverse<Instant>, Ticket);

impl<T> Pool<T> {
    fn new() -> Self {
        Self { by_origin: BTreeMap::new(), ranks: BTreeSet::new(), len: 0 }
    }

    fn insert(&mut self, ticket: Ticket, connection: T) {
        self.change(ticket.origin, |held| held.insert(ticket, connection));
        self.len += 1;
    }

    fn remove(&mut self, ticket: Ticket) -> Option<T> {
        let connection = self.change(ticket.origin, |held| held.remove(&ticket))?;
        self.len -= 1;
        Some(connection)
    }

    fn change<R>(&mut self, origin: Origin, edit: impl FnOnce(&mut BTreeMap<Ticket, T>) -> R) -> R {
        let rank = |held: &BTreeMap<Ticket, T>| {
            held.keys().next().map(|oldest| (held.len(), Reverse(oldest.since), *oldest))
        };
        let held = self.by_origin.entry(origin).or_default();
        if let Some(before) = rank(held) {
            self.ranks.remove(&before);
        }
        let result = edit(held);
        self.ranks.extend(rank(held));
        if held.is_empty() {
            self.by_origin.remove(&origin);
        }
        result
    }

    fn held_by(&self, origin: Origin) -> usize {
        self.by_origin.get(&origin).map_or(0, BTreeMap::len)
    }

    fn oldest_of_each(&self) -> impl DoubleEndedIterator<Item = Ticket> {
        self.ranks.iter().map(|(_, _, oldest)| *oldest)
    }

    /// The oldest connection of the origins that hold the most.
    fn first_to_go(&self) -> Option<Ticket> {
        self.oldest_of_each().next_back()
    }
}

/// Sockets that wait for a place. They wait here because the kernel's queue knows no origins.
pub struct Waiting<Socket>(Pool<Socket>);

impl<Socket> Waiting<Socket> {
    pub fn new() -> Self {
        Self(Pool::new())
    }

    pub fn is_empty(&self) -> bool {
        self.0.len == 0
    }

    /// If too many wait, it returns the newest of the origins with the most of them.
    pub fn join(&mut self, ticket: Ticket, socket: Socket) -> Option<Socket> {
        self.0.insert(ticket, socket);
        if self.0.len <= Limits::WAITING {
            return None;
        }
        let origins = self.0.by_origin.values();
        let newest = origins.filter_map(|held| Some((*held.keys().next_back()?, held.len())));
        let (surplus, _) = newest.max_by_key(|(it, held)| (*held, it.number))?;
        self.0.remove(surplus)
    }

    /// The longest waiting of the origins that hold the fewest places.
    pub fn take_next(&mut self, places: &Places) -> Option<(Ticket, Socket)> {
        let oldest = self.0.oldest_of_each();
        let next = oldest.min_by_key(|it| (places.asking.held_by(it.origin), it.number))?;
        Some((next, self.0.remove(next)?))
    }
}

pub struct Places {
    pub limits: Limits,
    asking: Pool<AbortHandle>,
    streaming: Pool<AbortHandle>,
    reserved: Pool<AbortHandle>,
    /// The streams that carry reports, and so take more memory.
    with_reports: BTreeSet<Ticket>,
}

impl Places {
    pub fn new(limits: Limits) -> Self {
        Self {
            limits,
            asking: Pool::new(),
            streaming: Pool::new(),
            reserved: Pool::new(),
            with_reports: BTreeSet::new(),
        }
    }

    pub fn is_full(&self) -> bool {
        let (asking, streaming) = (self.asking.len, self.streaming.len + self.reserved.len);
        asking + streaming >= self.limits.connections || asking >= self.limits.requests()
    }

    /// Who must make room for a newcomer, if anybody.
    pub fn in_the_way(&self) -> Option<Ticket> {
        self.is_full().then(|| self.asking.first_to_go())?
    }

    pub fn admit(&mut self, ticket: Ticket, task: AbortHandle) {
        self.asking.insert(ticket, task);
    }

    pub fn release(&mut self, ticket: Ticket) -> Option<AbortHandle> {
        self.with_reports.remove(&ticket);
        [&mut self.asking, &mut self.streaming, &mut self.reserved]
            .into_iter()
            .find_map(|it| it.remove(ticket))
    }

    pub fn evict(&mut self, ticket: Ticket) {
        if let Some(task) = self.release(ticket) {
            task.abort();
        }
    }

    /// Whether the connection may become a stream. Unless it gets a reserved place, it displaces another
    /// only if that leaves the other's origin with at least as many as its own.
    pub fn begin_stream(&mut self, ticket: Ticket, with_reports: bool) -> bool {
        let most = self.limits.streams() / RESERVED_ONE_IN;
        let is_reserved = with_reports
            && self.reserved.len < most
            && self.reserved.held_by(ticket.origin) < most.div_ceil(LEAST_RESERVED_ORIGINS);
        while !self.limits.fit(
            self.streaming.len + self.reserved.len + 1,
            self.with_reports.len() + usize::from(with_reports),
        ) {
            let held_by = |ticket: &Ticket| self.streaming.held_by(ticket.origin);
            let gives_way = |other: &Ticket| is_reserved || held_by(other) > held_by(&ticket) + 1;
            let Some(displaced) = self.streaming.first_to_go().filter(gives_way) else {
                return false;
            };
            self.evict(displaced);
        }
        let Some(task) = self.asking.remove(ticket) else { return false };
        if is_reserved { &mut self.reserved } else { &mut self.streaming }.insert(ticket, task);
        self.with_reports.extend(with_reports.then_some(ticket));
        true
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::super::origin::tests::origin;
    use super::*;

    const OPERATOR: &str = "192.0.2.1";

    fn ticket(address: &str, number: u64) -> Ticket {
        let since = Instant::now() + Duration::from_millis(number);
        Ticket { origin: origin(address), since, number }
    }

    fn strangers(number: u64) -> Ticket {
        ticket(&format!("2001:db8::{number:x}"), number)
    }

    fn filled_with(tickets: &[Ticket]) -> Places {
        let mut places = Places::new(Limits { connections: tickets.len(), ..Limits::LOCAL });
        for &ticket in tickets {
            places.admit(ticket, tokio::spawn(async {}).abort_handle());
        }
        places
    }

    #[tokio::test(start_paused = true)]
    async fn an_operator_waits_behind_none_of_a_strangers_connections() {
        let places = filled_with(&[strangers(0), strangers(1)]);
        let mut waiting = Waiting::new();
        for number in 2..1000 {
            let arrival = if number == 500 { ticket(OPERATOR, number) } else { strangers(number) };
            waiting.join(arrival, ());
        }
        let order = std::iter::from_fn(|| waiting.take_next(&places)).map(|(it, ())| it.number);
        let expected = [500].into_iter().chain(2..).take(Limits::WAITING);
        assert_eq!(order.collect::<Vec<_>>(), expected.collect::<Vec<_>>());
    }

    #[tokio::test(start_paused = true)]
    async fn a_stream_with_reports_takes_the_room_of_five() {
        for (with_reports, room) in [(false, 50), (true, 10)] {
            let tickets = Vec::from_iter((0..100).map(strangers));
            let mut places = filled_with(&tickets);
            places.limits.memory_bytes = 320_000;
            assert_eq!(
                tickets.iter().filter(|it| places.begin_stream(**it, with_reports)).count(),
                room
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_origin_with_the_most_places_gives_way_and_among_equals_the_oldest() {
        let operators = ticket(OPERATOR, 0);
        let places = filled_with(&[operators, strangers(1), strangers(2)]);
        assert_eq!(places.in_the_way(), Some(strangers(1)));
        assert_eq!(filled_with(&[operators, strangers(1)]).in_the_way(), Some(operators));
    }

    /// Whether a dam gets two streams, and keeps them, while each of a crowd's addresses asks for one.
    fn serves_a_dam_in_a_crowd(with_reports: bool) -> bool {
        let crowd = Vec::from_iter((0..1000).map(|it| ticket(&format!("2001:db8:{it:x}::1"), it)));
        let dams = [1000, 1001].map(|it| ticket(OPERATOR, it));
        let mut places = filled_with(&[&crowd[..], &dams].concat());
        let (early, late) = crowd.split_at(900);
        let served = early.iter().filter(|it| places.begin_stream(**it, with_reports)).count();
        assert_eq!(served, places.limits.streams());
        dams.iter().all(|it| places.begin_stream(*it, true))
            && !late.iter().any(|it| places.begin_stream(*it, with_reports))
    }

    #[tokio::test(start_paused = true)]
    async fn a_dam_gets_its_streams_though_the_public_has_taken_all() {
        assert!(serves_a_dam_in_a_crowd(false));
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "the dam gets no stream")]
    async fn known_issue_a_crowd_that_poses_as_dams_keeps_none_out() {
        assert!(serves_a_dam_in_a_crowd(true), "the dam gets no stream");
    }
}
