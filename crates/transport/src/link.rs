//! All that a node keeps for one key: its queues, its budgets and its connections.
//!
//! Two witnesses may dial each other at the same moment. Then both connections stay and both are
//! read, which needs no agreement on a winner. New messages go by the newest. So do the datagrams that a
//! lost connection had not got acknowledged. What its streams had not delivered is lost with it:
//! [`Event::Connected`] tells the machine to repeat.

use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

use basin_protocol::machine::{MAX_MESSAGE_BYTES, Peer};
use basin_protocol::{Event, Lane};
use basin_reading::NodeKey;
use basin_reading::warning::Warning;
use bytes::Bytes;
use tracing::{debug, info, warn};

use crate::budget::{self, Allowance, Budget, Gate};
use crate::congestion::{Restraint, notice_wait};
use crate::dial::Dialler;
use crate::dormant::Dormant;
use crate::envelope::{Content, Id};
use crate::lane::{Message, PerLane, Queue, Read, Room};
use crate::lobby::Seat;
use crate::session::{Ending, Session};
use crate::{Contact, Cost, MAX_PACKET_BYTES, Shared};

/// How long a bulk message waits for a connection, or for room on it.
const BULK_LIFETIME: Duration = Duration::from_secs(15);

/// Time for a crowd's queue to empty, and for a new connection to time its path by itself.
const NEAR_BY_MEMORY: Duration = Duration::from_secs(60);

/// A witness chooses its own trouble, and could otherwise fill the log by changing it.
const LOG_INTERVAL: Duration = Duration::from_secs(5);

/// The bounds of one lane.
#[derive(Clone, Copy)]
struct Limits {
    message_bytes: usize,
    /// Nothing more is read while the inbox exceeds this.
    inbox: Room,
    outbox: Room,
}

impl Limits {
    const PEER: Self = Self {
        message_bytes: MAX_MESSAGE_BYTES,
        inbox: Room { messages: 256, bytes: 64 * 1024 },
        outbox: Room { messages: 1024, bytes: 2 * MAX_MESSAGE_BYTES },
    };
    const CALLER: Self = Self {
        message_bytes: 32 * 1024,
        inbox: Room { messages: 4, bytes: 1024 },
        outbox: Room { messages: 64, bytes: MAX_MESSAGE_BYTES },
    };
}

pub struct Link {
    key: NodeKey,
    /// `None` for a caller that is no peer.
    peer: Option<Peer>,
    /// Only for a witness.
    dialler: Option<Box<Dialler>>,
    /// One that this node dialled and one that it accepted, at most. The newest is last.
    sessions: Vec<Session>,
    /// Only between a station and a witness, and while there is no other.
    dormant: Option<Dormant>,
    /// The peer's address, if the last connection that ended had a near path to it.
    was_near: Option<IpAddr>,
    /// The machine has yet to hear that the link is up.
    is_news: bool,
    inboxes: PerLane<Queue>,
    /// When the newest message arrived. One that waits for its sender's budget is handed over much later.
    pub last_arrival: Option<Instant>,
    outboxes: PerLane<Queue>,
    /// No message leaves before this.
    held_until: Option<Instant>,
    period: Duration,
    budgets: PerLane<Budget>,
    packet_budget: Budget,
    blamed_until: Instant,
    due_at: Option<Instant>,
    warning: Option<Warning>,
    /// The warning that the log last showed, and when the next may follow.
    logged: Option<Warning>,
    log_at: Instant,
}

impl Link {
    pub fn new(key: NodeKey, shared: &Shared, now: Instant) -> Self {
        let period = shared.settings.period.min(Allowance::LONGEST_PERIOD);
        let whole = Budget::new(period * Allowance::SAVED_PERIODS, now);
        Self {
            key,
            peer: None,
            dialler: None,
            sessions: Vec::new(),
            dormant: None,
            was_near: None,
            is_news: false,
            inboxes: PerLane::default(),
            last_arrival: None,
            outboxes: PerLane::default(),
            held_until: None,
            period,
            budgets: PerLane { urgent: whole, bulk: whole },
            packet_budget: Budget::new(budget::PACKET_HORIZON, now),
            blamed_until: now,
            due_at: None,
            warning: None,
            logged: None,
            log_at: now,
        }
    }

    pub fn key(&self) -> NodeKey {
        self.key
    }

    pub fn peer(&self) -> Option<&Peer> {
        self.peer.as_ref()
    }

    pub fn is_caller(&self) -> bool {
        self.peer.is_none()
    }

    pub fn is_former_caller(&self) -> bool {
        self.is_caller() && !self.is_connected()
    }

    pub fn name(&self) -> String {
        self.peer.as_ref().map_or_else(|| self.key.to_string(), |peer| peer.member.name.clone())
    }

    pub fn is_connected(&self) -> bool {
        !self.sessions.is_empty()
    }

    pub fn origin(&self) -> Option<SocketAddr> {
        self.sessions.last().map(|session| session.origin)
    }

    pub fn seat(&self) -> Option<Seat> {
        self.sessions.last().map(|session| (session.origin, session.started))
    }

    pub fn round_trip(&self) -> Option<Duration> {
        self.sessions.last().map(Session::round_trip)
    }

    pub fn warning(&self) -> Option<&Warning> {
        self.warning.as_ref()
    }

    pub fn due_at(&self) -> Option<Instant> {
        self.due_at
    }

    pub fn review_timers(&mut self, now: Instant) {
        self.due_at = Some(now);
    }

    pub fn note_parking(&mut self, shared: &Shared, now: Instant) {
        let waits = shared.restraint() == Restraint::FullAndParked;
        self.held_until = waits.then(|| now + notice_wait(shared.settings.period));
        self.due_at = Some(now);
    }

    pub fn contact(&self) -> Option<Contact> {
        let dialler =
            self.dialler.as_ref().filter(|_| self.peer().is_some_and(|it| it.is_expected))?;
        let is_answering = self.sessions.last().is_some_and(Session::is_answering);
        let round_trip = self.sessions.last().and_then(Session::recent_round_trip);
        Some(Contact { key: self.key, address: dialler.address, is_answering, round_trip })
    }

    pub fn change_path(&mut self, now: Instant) {
        self.was_near = None;
        self.sessions.iter_mut().for_each(|session| session.change_path(now));
        self.dialler.iter_mut().for_each(|dialler| dialler.change_path(now));
        self.due_at = Some(now);
    }

    fn limits(&self) -> Limits {
        if self.is_caller() { Limits::CALLER } else { Limits::PEER }
    }

    /// A connection outlives a change of its witness's address, for as long as it works.
    pub fn set_peer(&mut self, peer: Option<&Peer>, shared: &mut Shared, now: Instant) {
        let is_promoted = self.is_caller() && self.is_connected();
        self.is_news = peer.is_some() && (self.is_news || is_promoted);
        self.peer = peer.cloned();
        self.due_at = Some(now);
        let host = peer.filter(|peer| peer.is_witness).map(|peer| &peer.member.peer);
        if host != self.dialler.as_ref().map(|dialler| &dialler.host) {
            self.dialler = host.map(|host| Box::new(Dialler::new(self.key, host.clone(), now)));
        }
        if host.is_none() {
            let dialled = self.sessions.extract_if(.., |session| session.is_dialled());
            dialled.for_each(|session| session.close(shared, now));
        }
    }

    pub fn host_to_locate(&self) -> Option<&str> {
        Some(&self.dialler.as_ref().filter(|_| !self.is_connected())?.host)
    }

    pub fn locate(&mut self, found: &Result<Vec<SocketAddr>, String>, now: Instant) {
        self.dialler.iter_mut().for_each(|dialler| dialler.locate(found));
        self.due_at = Some(now);
    }

    pub fn note_route(&mut self, host: &str, lack: Option<&str>) {
        if let Some(dialler) = self.dialler.as_mut().filter(|it| it.host == host) {
            dialler.no_route = lack.map(str::to_owned);
        }
    }

    /// Returns how many messages had to go.
    pub fn queue(&mut self, lane: Lane, bytes: Bytes, now: Instant) -> u64 {
        // L5: the rules repeat what has had no effect, and so would fill the outbox faster than it empties.
        let is_slowed =
            lane == Lane::Bulk && self.sessions.last().is_some_and(Session::is_congested);
        // A short one goes anyway, since it costs no more than the next probe, unless those are restrained.
        let is_a_copy = |it: &Message| it.bytes == bytes && now < it.since + self.period / 2;
        let is_dear = |it: &Session| bytes.len() > MAX_PACKET_BYTES / 2 || it.restraint().applies();
        let is_under_way =
            self.sessions.last().is_some_and(|it| is_dear(it) && it.resending().any(is_a_copy));
        if is_under_way || (is_slowed && self.outboxes.bulk.holds(&bytes)) {
            return 1;
        }
        let room = self.limits().outbox;
        self.due_at = Some(now);
        // Nor do the repeats of a whole outage all leave at the moment when the peer is back.
        let is_a_repeat = !self.is_connected() && self.outboxes.of(lane).drop_copy_of(lane, &bytes);
        self.outboxes.of(lane).push(Message { bytes, lane, since: now });
        u64::from(is_a_repeat) + self.outboxes.of(lane).drop_excess(room)
    }

    /// Of its connections, its knocks and its handshake.
    pub fn ids(&self) -> [Option<Id>; 5] {
        let [knocks, handshake] = self.dialler.as_ref().map_or([None; 2], |dialler| dialler.ids());
        let [older, newer] = [0, 1].map(|at| self.sessions.get(at).map(|session| session.id));
        [older, newer, knocks, handshake, self.dormant.as_ref().map(Dormant::id)]
    }

    pub fn admit_packet(&mut self, now: Instant) -> bool {
        self.packet_budget.admit(budget::PACKET_PRICE, now)
    }

    pub fn charge_packet(&mut self, spent: Duration, now: Instant) {
        self.packet_budget.spend(budget::packet_surcharge(spent), now);
    }

    pub fn receive(
        &mut self,
        source: SocketAddr,
        id: Id,
        content: Content<'_>,
        shared: &mut Shared,
        now: Instant,
    ) {
        if !matches!(content, Content::Knock(_)) {
            self.due_at = Some(now);
        }
        let woken = self.dormant.take_if(|it| it.id() == id).map(|it| it.wake(now));
        let has_woken = woken.is_some();
        self.sessions.extend(woken);
        let Some(at) = self.sessions.iter().position(|session| session.id == id) else {
            // A busy witness answers several knocks in a row, and the first answer may have done already.
            let is_late = self.is_connected() && !shared.settings.listens;
            let Some(dialler) = self.dialler.as_mut().filter(|_| !is_late) else { return };
            if dialler.is_put_off_by(content, shared, now) {
                return;
            }
            let may_wake = dialler.is_as_at_the_last_dial(source, content);
            self.dormant.take_if(|it| !may_wake || !it.hail(shared, now));
            if self.dormant.is_none() {
                dialler.receive(source, id, content, shared, now);
            }
            return;
        };
        let state = self.sessions[at].receive(source, content, shared, now);
        if let Some(peer) = &self.peer {
            shared.losses.add(self.key, peer.is_witness, self.sessions[at].take_loss());
        }
        if let Err(ending) = state {
            let started = self.sessions[at].started;
            self.end(at, &ending, shared, now);
            if let Some(dialler) = self.dialler.as_mut().filter(|_| self.sessions.is_empty()) {
                dialler.note_loss(started, source, content, now);
                dialler.take_reply(content, shared, now);
            }
        } else if has_woken {
            self.note_connection(shared, now);
        }
    }

    /// Takes a connection whose peer has just proved this key.
    pub fn adopt(&mut self, mut session: Session, shared: &mut Shared, now: Instant) {
        shared.out.counters.connections += 1;
        self.dormant = None;
        self.forget(|older| older.is_dialled() == session.is_dialled());
        let was_near = self.was_near == Some(session.address().ip());
        session.near_until = was_near.then(|| now + NEAR_BY_MEMORY);
        self.sessions.reserve_exact(1);
        self.sessions.push(session);
        self.note_connection(shared, now);
    }

    fn note_connection(&mut self, shared: &Shared, now: Instant) {
        debug!(reach = %shared.settings.reach, peer = self.name(), "connected");
        self.dialler.iter_mut().for_each(|dialler| dialler.rest());
        (self.is_news, self.due_at) = (!self.is_caller(), Some(now));
    }

    /// Drops connections without a word to the peer.
    fn forget(&mut self, is_over: impl FnMut(&mut Session) -> bool) {
        for mut session in Vec::from_iter(self.sessions.extract_if(.., is_over)) {
            self.keep_for_the_next(&mut session);
        }
    }

    fn keep_for_the_next(&mut self, ended: &mut Session) {
        self.was_near = (!ended.is_far()).then(|| ended.address().ip());
        self.outboxes.urgent.put_back(ended.take_undelivered());
    }

    fn end(&mut self, at: usize, ending: &Ending, shared: &mut Shared, now: Instant) {
        let mut session = self.sessions.remove(at);
        self.keep_for_the_next(&mut session);
        if session.restraint().applies() {
            self.dialler.iter_mut().for_each(|it| it.expect_a_crowd(shared, now));
        }
        // The reason may be the peer's own words.
        let why: String = ending.to_string().escape_debug().take(200).collect();
        if self.is_caller() {
            debug!(reach = %shared.settings.reach, peer = self.name(), "disconnected: {why}");
        } else {
            info!(reach = %shared.settings.reach, peer = self.name(), "disconnected: {why}");
        }
        let is_between_witnesses = shared.settings.listens && self.dialler.is_some();
        let is_a_stations = !self.is_caller() && !is_between_witnesses;
        match ending {
            Ending::Silence if is_a_stations && session.can_lie_dormant() => {
                self.dormant = Some(Dormant::new(session))
            }
            Ending::Abuse(_) | Ending::Quic(_) => session.close(shared, now),
            // A station may hear this though its answers were lost, and then dials at once.
            Ending::Silence if self.dialler.is_none() => session.close(shared, now),
            // A witness may go on sending by the one that is gone, until this node dials it anew.
            Ending::Silence => self.forget(|_| true),
            Ending::Forgotten if shared.is_parked && !shared.settings.listens => {
                shared.forgotten_at = Some(now)
            }
            Ending::Forgotten => {}
        }
        let was_newest = at >= self.sessions.len();
        self.is_news |= was_newest && self.is_connected() && !self.is_caller();
    }

    /// Does all that is due: dials, reads, sends.
    pub fn service(&mut self, shared: &mut Shared, now: Instant) {
        for at in (0..self.sessions.len()).rev() {
            if at < self.sessions.len()
                && let Err(ending) = self.read(at, shared, now)
            {
                self.end(at, &ending, shared, now);
            }
        }
        let is_wanted = !self.is_connected();
        let dialled = self.dialler.as_mut().and_then(|it| it.service(is_wanted, shared, now));
        self.due_at = None;
        dialled.into_iter().for_each(|session| self.adopt(session, shared, now));

        shared.out.counters.unsent_messages += self.outboxes.bulk.drop_stale(BULK_LIFETIME, now)
            + self.outboxes.urgent.drop_stale(shared.settings.period, now);
        self.held_until.take_if(|at| *at <= now);
        let mut outboxes = self.held_until.is_none().then_some(&mut self.outboxes);
        for session in self.sessions.iter_mut().rev() {
            session.send(outboxes.take().unwrap_or(&mut PerLane::default()), shared, now);
        }
        self.update_warning(shared, now);

        let is_wanted = !self.is_connected();
        let dial_at = self.dialler.as_ref().and_then(|dialler| dialler.deadline(is_wanted, shared));
        let timer = self
            .sessions
            .iter()
            .filter_map(|it| it.deadline(shared))
            .chain(dial_at)
            .chain(self.held_until)
            .min();
        self.due_at = self.due_at.or(timer.map(|at| shared.round_up(at, Shared::TIMER_GRID)));
    }

    /// What came before a connection's end is still read.
    fn read(&mut self, at: usize, shared: &mut Shared, now: Instant) -> Result<(), Ending> {
        let (limits, session) = (self.limits(), &mut self.sessions[at]);
        let state = session.advance(shared, now);
        for lane in [Lane::Urgent, Lane::Bulk] {
            let inbox = self.inboxes.of(lane);
            while !inbox.exceeds(limits.inbox) {
                match session.read(lane, limits.message_bytes) {
                    Ok(Some(Read::Message { bytes, since })) => {
                        self.last_arrival = self.last_arrival.max(Some(since));
                        inbox.push(Message { bytes, lane, since })
                    }
                    Ok(Some(Read::Skipped)) => shared.out.counters.refused_messages += 1,
                    Ok(None) => break,
                    Err(abuse) => return state.and(Err(abuse.into())),
                }
            }
        }
        state
    }

    fn update_warning(&mut self, shared: &Shared, now: Instant) {
        let is_missed = !self.is_connected() && self.peer().is_some_and(|peer| peer.is_expected);
        let dialler = self.dialler.as_ref().filter(|_| is_missed);
        self.warning = dialler.and_then(|dialler| {
            let (trouble, host) = (dialler.trouble.as_ref()?, &dialler.host);
            let trouble = format!("{host}: {trouble}").into();
            Some(Warning::Unreachable { name: self.name().into(), trouble })
        });
        if self.warning.is_none() && self.dialler.as_ref().is_some_and(|it| it.is_displaced(now)) {
            self.warning = Some(Warning::Displaced);
        }
        let reach = shared.settings.reach;
        if self.warning.is_some() && self.warning != self.logged && self.log_at <= now {
            (self.logged, self.log_at) = (self.warning.clone(), now + LOG_INTERVAL);
            self.logged.iter().for_each(|warning| warn!(%reach, "{warning}"));
        } else if self.is_connected() && self.warning.is_none() && self.logged.take().is_some() {
            info!(%reach, "reached {}", self.name());
        }
    }

    pub fn has_events(&self) -> bool {
        self.is_news || !self.inboxes.urgent.is_empty() || !self.inboxes.bulk.is_empty()
    }

    /// From when a lane's next event may be taken, if there is one.
    pub fn ready_at(&self, lane: Lane, callers: &Gate) -> Option<Instant> {
        let has_news = self.is_news && lane == Lane::Urgent;
        if self.inboxes.get(lane).is_empty() && !has_news {
            None
        } else if self.is_caller() {
            self.origin().map(|origin| callers.ready_at(origin))
        } else {
            Some(self.budgets.get(lane).ready_at())
        }
    }

    /// A node that has fallen behind drops what is stale, and so catches up by itself.
    pub fn take(&mut self, lane: Lane, shared: &mut Shared, now: Instant) -> Option<Event> {
        if lane == Lane::Urgent && std::mem::take(&mut self.is_news) {
            return Some(Event::Connected(self.key));
        }
        let (room, inbox) = (self.limits().inbox, self.inboxes.of(lane));
        if inbox.exceeds(room) {
            self.due_at = Some(now);
        }
        if lane == Lane::Urgent {
            shared.out.counters.refused_messages += inbox.drop_stale(shared.settings.period, now);
        }
        inbox.pop().map(|Message { bytes, .. }| Event::Message { from: self.key, bytes })
    }

    /// Returns whether that has spent the lane's budget.
    pub fn charge(&mut self, lane: Lane, allowance: Allowance, cost: Cost, now: Instant) -> bool {
        let factor = if now < self.blamed_until { Allowance::BLAMED_FACTOR } else { 1 };
        // One message, however costly, takes only half of what a quiet peer has saved.
        let most_periods = f64::from(Allowance::SAVED_PERIODS) / 2.0;
        let periods = allowance.periods(cost, factor).min(most_periods);
        self.budgets.of(lane).spend(self.period.mul_f64(periods), now);
        self.budgets.of(lane).ready_at() > now
    }

    pub fn blame(&mut self, now: Instant) {
        self.blamed_until = now + self.period * Allowance::BLAMED_PERIODS;
    }

    pub fn close(&mut self, shared: &mut Shared, now: Instant) {
        self.sessions.drain(..).for_each(|session| session.close(shared, now));
    }
}
