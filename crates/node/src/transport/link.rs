//! All that a node keeps for one peer: its queues, its budgets, and the way to a connection.
//!
//! A node without a connection knocks at intervals. The one with the lower key dials when it hears
//! a knock; the other answers a knock with a knock. So whichever side has restarted, one handshake
//! follows within a round trip. A new connection replaces the old only once the peer has proved
//! its key, and takes over every message that the old one had not got acknowledged.
//!
//! A node whose connection has gone dormant knocks too. If both ends still have that connection,
//! the dialer answers on it, and no handshake is needed.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use basin_protocol::Lane;
use basin_reading::{Member, ReachId};
use bytes::Bytes;
use quinn_proto::{DatagramEvent, Endpoint, Incoming};
use rand_core::{OsRng, RngCore};
use tracing::{debug, info};

use super::budget::{self, Budget};
use super::credit::{Downlink, Ration};
use super::frame::Inbox;
use super::knock::Knock;
use super::outbox::Outbox;
use super::repair::Repair;
use super::session::{Ending, Session};
use super::uplink::{Path, wire_bytes};
use super::{PerLane, Shared};

const KNOCKS_PER_PERIOD: u32 = 8;
const KNOCK_INTERVALS: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(1)];
/// Acknowledgements, probes and knocks wait for the next multiple of this.
const TIMER_GRID: Duration = Duration::from_millis(8);

pub struct Link {
    pub peer: Member,
    pub reaches: BTreeSet<ReachId>,
    pub inboxes: PerLane<Inbox>,
    pub outboxes: PerLane<Outbox>,
    pub time_budgets: PerLane<Budget>,
    pub packet_budget: Budget,
    /// This link's entry in the transport's timers.
    pub armed_for: Option<Instant>,
    handshake_budget: Budget,
    /// Where packets go: always the address in the roster.
    address: Option<SocketAddr>,
    source: Source,
    role: Role,
    knock_at: Instant,
    endpoint: Endpoint,
    live: Option<Box<Session>>,
    handshake: Option<Box<Session>>,
}

/// Where the peer's packets come from.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Source {
    Unheard,
    /// Somewhere else than its address, as from behind a NAT or on a host with two interfaces.
    Alias(SocketAddr),
    /// Its own address, after which no alias is believed.
    Direct,
}

enum Role {
    /// `answered` is the round of the knock that the latest dial was for.
    Dialer {
        answered: Option<u32>,
    },
    Acceptor {
        round: u32,
    },
}

impl Link {
    pub fn new(peer: Member, shared: &Shared, now: Instant) -> Self {
        let mut endpoint = shared.quic.endpoint();
        let role = if shared.identity.key() < peer.key {
            Role::Dialer { answered: None }
        } else {
            match shared.quic.server(&shared.identity, peer.key) {
                Ok(config) => endpoint.set_server_config(Some(Arc::new(config))),
                Err(error) => tracing::error!(peer = peer.name, "cannot accept: {error:#}"),
            }
            Role::Acceptor { round: OsRng.next_u32() }
        };
        Self {
            peer,
            reaches: BTreeSet::new(),
            inboxes: PerLane::default(),
            outboxes: PerLane {
                urgent: Outbox::urgent(shared.settings.period),
                bulk: Outbox::bulk(),
            },
            time_budgets: PerLane { urgent: Budget::new(now), bulk: Budget::new(now) },
            armed_for: None,
            packet_budget: Budget::new(now),
            handshake_budget: Budget::new(now),
            address: None,
            source: Source::Unheard,
            role,
            knock_at: now,
            endpoint,
            live: None,
            handshake: None,
        }
    }

    pub fn is_connected(&self) -> bool {
        self.live.is_some()
    }

    pub fn round_trip(&self) -> Option<Duration> {
        self.live.as_ref().map(|live| live.quic.min_rtt())
    }

    pub fn address(&self) -> Option<SocketAddr> {
        self.address
    }

    pub fn alias(&self) -> Option<SocketAddr> {
        if let Source::Alias(alias) = self.source { Some(alias) } else { None }
    }

    pub fn update(&mut self, peer: &Member) {
        if self.peer.peer != peer.peer {
            self.relocate(None);
        }
        self.peer.clone_from(peer);
    }

    pub fn locate(&mut self, address: SocketAddr) {
        if self.address != Some(address) {
            self.relocate(Some(address));
        }
    }

    fn relocate(&mut self, address: Option<SocketAddr>) {
        self.address = address;
        self.source = Source::Unheard;
        for session in [self.live.take(), self.handshake.take()] {
            self.discard(session);
        }
        self.want_new_connection();
    }

    pub fn may_take_alias(&self) -> bool {
        self.address.is_some() && self.source != Source::Direct && !self.is_connected()
    }

    /// Returns the alias that this one replaces.
    pub fn move_to(&mut self, source: SocketAddr) -> Option<SocketAddr> {
        let old_alias = self.alias();
        self.source =
            if self.address == Some(source) { Source::Direct } else { Source::Alias(source) };
        old_alias
    }

    /// Returns whether the knock was within the peer's budget.
    pub fn hear_knock(&mut self, knock: Knock, shared: &mut Shared, now: Instant) -> bool {
        if !self.packet_budget.admit(budget::PACKET, now) {
            return false;
        }
        let is_dialling_or_connected = self.live.is_some() || self.handshake.is_some();
        match self.role {
            Role::Acceptor { .. } => self.knock(shared, now),
            Role::Dialer { answered }
                if is_dialling_or_connected && answered == Some(knock.round) =>
            {
                self.live.iter_mut().for_each(|live| live.rouse());
            }
            Role::Dialer { .. } if !self.handshake_budget.admit(budget::HANDSHAKE, now) => {
                return false;
            }
            Role::Dialer { .. } => {
                self.role = Role::Dialer { answered: Some(knock.round) };
                // So that the peer knows whose dial this is, even through a NAT.
                self.knock(shared, now);
                let dialled = self.dial(shared, now);
                self.begin_handshake(dialled);
            }
        }
        true
    }

    fn knock(&mut self, shared: &mut Shared, now: Instant) {
        let [shortest, longest] = KNOCK_INTERVALS;
        self.knock_at = now + (shared.settings.period / KNOCKS_PER_PERIOD).clamp(shortest, longest);
        let Some(address) = self.address else { return };
        let round = if let Role::Acceptor { round } = self.role { round } else { 0 };
        let knock = Knock::new(&shared.identity.key(), &self.peer.key, round);
        shared.uplink.push(address, &knock.encode(), Path::Near, now);
    }

    fn dial(&mut self, shared: &Shared, now: Instant) -> Result<Session> {
        let config = shared.quic.client(&shared.identity, self.peer.key)?;
        let address = self.address.context("its address is not known yet")?;
        Ok(Session::new(self.endpoint.connect(now, config, address, "basin")?))
    }

    fn accept(&mut self, incoming: Incoming, now: Instant) {
        if !self.handshake_budget.admit(budget::HANDSHAKE, now) {
            return self.endpoint.ignore(incoming);
        }
        let accepted = self.endpoint.accept(incoming, now, &mut Vec::new(), None);
        self.begin_handshake(accepted.map(Session::new).map_err(|error| error.cause.into()));
    }

    fn begin_handshake(&mut self, session: Result<Session>) {
        match session {
            Ok(session) => {
                let older = self.handshake.replace(Box::new(session));
                self.discard(older);
            }
            Err(error) => debug!(peer = self.peer.name, "no handshake: {error:#}"),
        }
    }

    /// Returns whether the packet was for a connection, and within the peer's budget.
    pub fn receive(&mut self, packet: &[u8], shared: &mut Shared, now: Instant) -> bool {
        let Some(address) = self.address else { return false };
        if !self.packet_budget.admit(budget::PACKET, now) {
            return false;
        }
        match self.endpoint.handle(now, address, None, None, packet.into(), &mut Vec::new()) {
            Some(DatagramEvent::ConnectionEvent(handle, event)) => {
                let mut sessions = self.live.iter_mut().chain(&mut self.handshake);
                if let Some(session) = sessions.find(|session| session.handle == handle) {
                    session.is_dormant = false;
                    if let Some(ration) = &mut session.ration {
                        ration.spend(wire_bytes(address, packet.len()), now);
                    }
                    session.quic.handle_event(event);
                }
            }
            Some(DatagramEvent::NewConnection(incoming)) => self.accept(incoming, now),
            // Knocks do the work of QUIC's stateless resets.
            Some(DatagramEvent::Response(_)) | None => return false,
        }
        self.absorb(shared, now);
        true
    }

    /// Moves what has arrived to the inboxes, and promotes or drops sessions.
    pub fn absorb(&mut self, shared: &mut Shared, now: Instant) {
        self.step_sessions(shared, now, |_| Ok(()));
    }

    fn step_sessions(
        &mut self,
        shared: &mut Shared,
        now: Instant,
        first: impl Fn(&mut Session) -> Result<(), Ending>,
    ) {
        let mut step = |session: &mut Option<Box<Session>>| {
            let counters = &mut shared.uplink.counters;
            let running = session.as_mut()?;
            let ending = first(running)
                .and_then(|()| running.absorb(&mut self.endpoint, &mut self.inboxes, counters))
                .err()?;
            Some((session.take()?, ending))
        };
        for (session, ending) in
            [step(&mut self.live), step(&mut self.handshake)].into_iter().flatten()
        {
            self.end(session, &ending, shared, now);
        }
        if let Some(session) = self.handshake.take_if(|session| session.is_established) {
            debug!(peer = self.peer.name, "connected");
            let older = self.live.replace(session);
            self.discard(older);
        }
    }

    fn end(
        &mut self,
        mut session: Box<Session>,
        ending: &Ending,
        shared: &mut Shared,
        now: Instant,
    ) {
        if session.is_established {
            info!(peer = self.peer.name, "disconnected: {ending}");
        } else {
            debug!(peer = self.peer.name, "handshake failed: {ending}");
        }
        if !matches!(ending, Ending::Silence) {
            session.say_goodbye(shared, now);
        }
        self.discard(Some(session));
        self.want_new_connection();
    }

    fn discard(&mut self, session: Option<Box<Session>>) {
        if let Some(session) = session {
            session.discard(&mut self.endpoint, &mut self.outboxes);
        }
    }

    fn want_new_connection(&mut self) {
        if let Role::Acceptor { round } = &mut self.role {
            *round = round.wrapping_add(1);
        }
    }

    /// The next message that names a reach which this peer belongs to.
    pub fn take(&mut self, lane: Lane) -> Option<(ReachId, Bytes)> {
        let inbox = self.inboxes.of(lane);
        std::iter::from_fn(|| inbox.pop()).find(|(reach, _)| self.reaches.contains(reach))
    }

    pub fn ration(&mut self, shared: &Shared, now: Instant) {
        if let Some(live) = &mut self.live {
            let fresh = || Ration::new(shared.settings.uplink_kbit_s, now);
            live.ration.get_or_insert_with(fresh).strict_until = now + shared.settings.period;
        }
    }

    /// Runs the timers, and renews the credit that need not wait for room on the downlink.
    pub fn update_sessions(&mut self, shared: &mut Shared, now: Instant) {
        if self.armed_for.is_some_and(|due| due <= now) {
            let settings = shared.settings;
            self.step_sessions(shared, now, |session| session.run_timers(&settings, now));
        }
        self.live.iter_mut().for_each(|live| live.renew_credit(shared, now));
    }

    pub fn awaits_grant(&self) -> bool {
        self.live.as_ref().is_some_and(|live| live.awaits_grant())
    }

    pub fn grant(&mut self, downlink: &mut Downlink, now: Instant) {
        self.live.iter_mut().for_each(|live| live.grant(downlink, now));
    }

    /// Sends all that need not wait for room on the uplink.
    pub fn service(&mut self, shared: &mut Shared, now: Instant) {
        let stale = self.outboxes.urgent.trim(now) + self.outboxes.bulk.trim(now);
        shared.uplink.counters.unsent_messages += stale;
        if let Some(live) = self.live.as_mut().filter(|live| !live.is_dormant) {
            live.send_urgent(self.peer.key, &mut self.outboxes.urgent, shared, now);
        } else if self.knock_at <= now {
            self.knock(shared, now);
        }
        for session in self.live.iter_mut().chain(&mut self.handshake) {
            session.transmit(shared, now);
        }
    }

    pub fn send_repairs(&mut self, repairs: Vec<Repair>, shared: &mut Shared, now: Instant) {
        let Some(live) = &mut self.live else { return };
        for repair in repairs {
            if live.queue_repair(&repair, now) {
                shared.repairs.push(
                    self.peer.key,
                    Repair { round: repair.round + 1, ..repair },
                    now,
                );
            }
        }
        live.transmit(shared, now);
    }

    pub fn has_bulk(&self) -> bool {
        let is_waiting = self.outboxes.bulk.front().is_some();
        self.live.as_ref().is_some_and(|live| is_waiting || live.is_writing_bulk())
    }

    /// Takes one turn. Returns whether it wants another.
    pub fn send_bulk(&mut self, shared: &mut Shared, now: Instant) -> bool {
        let Some(live) = &mut self.live else { return false };
        let wants_more = live.send_bulk(&mut self.outboxes.bulk, shared);
        live.transmit(shared, now);
        wants_more
    }

    pub fn deadline(&mut self, shared: &Shared) -> Option<Instant> {
        let knock = self.live.as_ref().is_none_or(|live| live.is_dormant).then_some(self.knock_at);
        let sessions = self.live.iter_mut().chain(&mut self.handshake);
        let due = sessions.filter_map(|session| session.deadline()).chain(knock).min()?;
        let grid_ns = TIMER_GRID.as_nanos() as u64;
        let since_start_ns = due.saturating_duration_since(shared.started).as_nanos() as u64;
        Some(shared.started + Duration::from_nanos(since_start_ns.next_multiple_of(grid_ns)))
    }

    pub fn close(&mut self, shared: &mut Shared, now: Instant) {
        if let Some(live) = &mut self.live {
            live.say_goodbye(shared, now);
        }
        self.relocate(None);
    }
}
