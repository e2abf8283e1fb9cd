//! Messages between roster members, over one UDP socket's worth of QUIC.
//!
//! Like the protocol, the transport owns no socket and no clock: packets and time go in, packets
//! and messages come out. So its tests run the real QUIC over a simulated cellular network.
//!
//! - **Who.** Every peer has a [`link`] of its own, whose TLS accepts that peer's key and no other
//!   ([`tls`]). Packets from other addresses are dropped unread.
//! - **When.** Two nodes without a connection [`knock`] until they hear each other, and then the
//!   one with the lower key dials. Dials never cross, and a dead peer costs almost nothing.
//! - **On time.** An [`urgent`] message leaves at once on a stream of its own. Where waiting for a
//!   retransmission would take too long, two [`repair`] packets follow it. Repairs and [`bulk`]
//!   messages use only the capacity that urgent ones leave free on the [`uplink`].
//! - **Fairly.** Each peer has a [`budget`] of packets, handshakes and processor time, and queues
//!   of bounded size. The peer that has cost least is served first. Its [`credit`] keeps it
//!   from filling the downlink.

mod budget;
mod bulk;
mod credit;
mod frame;
mod knock;
mod link;
mod outbox;
mod quic;
mod repair;
mod session;
#[cfg(test)]
mod tests;
mod tls;
mod uplink;
mod urgent;

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use basin_protocol::{Identity, Lane};
use basin_reading::{Member, NodeKey, ReachId};
use bytes::Bytes;

use credit::Downlink;
use frame::Frame;
use knock::Knock;
use link::Link;
pub use quic::{MAX_PACKET_BYTES, Parameters as QuicParameters};
pub use repair::ROUNDS as REPAIR_ROUNDS;
use repair::RepairQueue;
pub use repair::{Parity, rebuild};
pub use uplink::Counters;
use uplink::Uplink;

#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// The shortest period among the node's reaches.
    pub period: Duration,
    /// The longest Δ among them.
    pub delta: Duration,
    /// The downlink is taken to be no slower.
    pub uplink_kbit_s: u32,
    /// Repair packets for each urgent message on a long path. At most two are sent.
    pub repairs: usize,
}

/// A message from an authenticated member of the reach that it names.
#[derive(Debug)]
pub struct Delivery {
    pub from: NodeKey,
    pub reach: ReachId,
    pub bytes: Bytes,
}

/// What all links share.
struct Shared {
    identity: Arc<Identity>,
    settings: Settings,
    quic: quic::Parameters,
    uplink: Uplink,
    repairs: RepairQueue,
    /// Lazy timers are rounded to a grid that starts here, so that they share wake-ups.
    started: Instant,
}

/// One value for each [`Lane`].
#[derive(Default)]
struct PerLane<T> {
    urgent: T,
    bulk: T,
}

impl<T> PerLane<T> {
    fn of(&mut self, lane: Lane) -> &mut T {
        match lane {
            Lane::Urgent => &mut self.urgent,
            Lane::Bulk => &mut self.bulk,
        }
    }
}

pub struct Transport {
    shared: Shared,
    links: BTreeMap<NodeKey, Box<Link>>,
    /// Whose packets come from each address.
    routes: HashMap<SocketAddr, NodeKey>,
    /// Links that may have something to send.
    stirred: BTreeSet<NodeKey>,
    timers: BTreeSet<(Instant, NodeKey)>,
    /// Links with a message to hand over, by the time at which their budget will be whole again.
    ready: PerLane<BTreeSet<(Instant, NodeKey)>>,
    /// Links with bulk bytes to write, which take turns.
    bulk_turns: VecDeque<NodeKey>,
    downlink: Downlink,
    /// Links whose peers are short of bulk credit, which take turns too.
    grant_turns: VecDeque<NodeKey>,
}

impl Transport {
    pub fn new(identity: Arc<Identity>, settings: Settings, now: Instant) -> Self {
        let shared = Shared {
            identity,
            settings,
            quic: quic::Parameters::default(),
            uplink: Uplink::new(settings.uplink_kbit_s, now),
            repairs: RepairQueue::default(),
            started: now,
        };
        Self {
            shared,
            links: BTreeMap::new(),
            routes: HashMap::new(),
            stirred: BTreeSet::new(),
            timers: BTreeSet::new(),
            ready: PerLane::default(),
            bulk_turns: VecDeque::new(),
            downlink: Downlink::new(settings.uplink_kbit_s, now),
            grant_turns: VecDeque::new(),
        }
    }

    /// Replaces the peers of one reach. New ones stay silent until [`Transport::locate`].
    pub fn set_peers(&mut self, reach: ReachId, peers: &[Member], now: Instant) {
        self.flush(now);
        for link in self.links.values_mut() {
            link.reaches.remove(&reach);
        }
        let own_key = self.shared.identity.key();
        for peer in peers.iter().filter(|peer| peer.key != own_key) {
            let fresh = || Box::new(Link::new(peer.clone(), &self.shared, now));
            let link = self.links.entry(peer.key).or_insert_with(fresh);
            link.reaches.insert(reach);
            link.update(peer);
        }
        self.links.retain(|_, link| {
            if link.reaches.is_empty() {
                link.close(&mut self.shared, now);
            }
            !link.reaches.is_empty()
        });
        self.reroute();
    }

    /// The `host:port` of each peer that is not connected, and so may be worth looking up.
    pub fn hosts_to_locate(&self) -> BTreeSet<String> {
        let down = self.links.values().filter(|link| !link.is_connected());
        down.map(|link| link.peer.peer.clone()).collect()
    }

    /// Takes the results of looking up [`Transport::hosts_to_locate`].
    pub fn locate(&mut self, addresses: &BTreeMap<String, SocketAddr>) {
        for (key, link) in &mut self.links {
            if let Some(address) = addresses.get(&link.peer.peer) {
                link.locate(*address);
                self.stirred.insert(*key);
            }
        }
        self.reroute();
    }

    /// Queues a message, which leaves at the next [`Transport::flush`].
    pub fn send(&mut self, reach: ReachId, to: &[NodeKey], bytes: &[u8], lane: Lane, now: Instant) {
        let Some(frame) = Frame::new(reach, bytes) else {
            self.shared.uplink.counters.unsent_messages += 1;
            return;
        };
        // So much could not cross a slow link within Δ anyway, and liars could fill memory with it.
        let lane = if frame.len() > urgent::WINDOW_BYTES { Lane::Bulk } else { lane };
        for key in to {
            if let Some(link) = self.links.get_mut(key) {
                let dropped = link.outboxes.of(lane).push(frame.clone(), now);
                self.shared.uplink.counters.unsent_messages += dropped;
                self.stirred.insert(*key);
            }
        }
    }

    /// Takes a packet from the socket. Returns whose it was, unless it was refused.
    pub fn receive(&mut self, source: SocketAddr, packet: &[u8], now: Instant) -> Option<NodeKey> {
        self.shared.uplink.counters.count_received(source, packet.len());
        self.downlink.book_packet(uplink::wire_bytes(source, packet.len()), now);
        let taken = match Knock::decode(packet) {
            Some(knock) => self.receive_knock(source, knock, now),
            None => self.receive_quic(source, packet, now),
        };
        match taken {
            Some(key) => {
                self.stirred.insert(key);
                self.list_ready(key);
            }
            None => self.shared.uplink.counters.refused_packets += 1,
        }
        taken
    }

    /// Bills a peer for the processor time that [`Transport::receive`] took.
    pub fn charge_packet(&mut self, from: NodeKey, spent: Duration, now: Instant) {
        if let Some(link) = self.links.get_mut(&from) {
            link.packet_budget.spend(budget::packet_surcharge(spent), now);
        }
    }

    fn receive_quic(&mut self, source: SocketAddr, packet: &[u8], now: Instant) -> Option<NodeKey> {
        let key = *self.routes.get(&source)?;
        self.links.get_mut(&key)?.receive(packet, &mut self.shared, now).then_some(key)
    }

    fn receive_knock(&mut self, source: SocketAddr, knock: Knock, now: Instant) -> Option<NodeKey> {
        if !knock.is_for(&self.shared.identity.key()) {
            return None;
        }
        let owner = self.routes.get(&source).copied();
        let mut senders = self.links.range_mut(knock.senders());
        // Two keys have one address while a station is being replaced in place.
        let (key, link) = senders.find(|(key, link)| match owner {
            Some(owner) => owner == **key || link.address() == Some(source),
            None => link.may_take_alias(),
        })?;
        if let Some(old_alias) = link.move_to(source) {
            self.routes.remove(&old_alias);
        }
        self.routes.insert(source, *key);
        link.hear_knock(knock, &mut self.shared, now).then_some(*key)
    }

    /// The next message of the cheapest peer that is within its budget. The caller must
    /// [`Transport::charge`] for it before asking for another.
    pub fn take(&mut self, lane: Lane, now: Instant) -> Option<Delivery> {
        let limit = now + budget::time_horizon(&self.shared.settings);
        while self.ready.of(lane).first()?.0 <= limit {
            let (_, from) = self.ready.of(lane).pop_first()?;
            match self.links.get_mut(&from).and_then(|link| link.take(lane)) {
                Some((reach, bytes)) => return Some(Delivery { from, reach, bytes }),
                None => self.charge(from, lane, Duration::ZERO, now),
            }
        }
        None
    }

    /// Bills a peer for the processor time that its message took.
    pub fn charge(&mut self, from: NodeKey, lane: Lane, spent: Duration, now: Instant) {
        let Some(link) = self.links.get_mut(&from) else { return };
        let price = budget::time_price(&self.shared.settings, lane, spent, link.reaches.len());
        let time_budget = link.time_budgets.of(lane);
        time_budget.spend(price, now);
        let is_spent = time_budget.whole_at() > now + budget::time_horizon(&self.shared.settings);
        self.shared.uplink.counters.budgets_spent += u64::from(is_spent);
        if lane == Lane::Bulk {
            link.absorb(&mut self.shared, now);
            self.stirred.insert(from);
        }
        self.list_ready(from);
    }

    /// Leaves little of a slow downlink to a peer that has sent garbage.
    pub fn ration(&mut self, peer: NodeKey, now: Instant) {
        if let Some(link) = self.links.get_mut(&peer) {
            link.ration(&self.shared, now);
            self.stirred.insert(peer);
        }
    }

    /// Runs the timers, and makes every packet that is due. [`Transport::emit`] hands them over.
    pub fn flush(&mut self, now: Instant) {
        self.shared.uplink.survey(self.links.values().filter_map(|link| link.round_trip()), now);
        while let Some(&(_, key)) = self.timers.first().filter(|(due, _)| *due <= now) {
            self.timers.pop_first();
            self.stirred.insert(key);
        }
        self.update_stirred(now);
        self.grant_credit(now);
        // If every station served its peers in one order, their broadcasts would all reach the
        // same downlink at the same moment. So each starts with the peer after itself.
        let after_own = self.stirred.split_off(&self.shared.identity.key());
        for key in after_own.into_iter().chain(std::mem::take(&mut self.stirred)) {
            self.service(key, now);
        }
        self.send_repairs(now);
        self.send_bulk(now);
    }

    pub fn emit(&mut self, send: impl FnMut(SocketAddr, &[u8])) {
        self.shared.uplink.emit(send);
    }

    /// When [`Transport::flush`] or [`Transport::take`] will next have work.
    pub fn deadline(&self) -> Option<Instant> {
        let Shared { uplink, repairs, settings, started, .. } = &self.shared;
        let timer = self.timers.first().map(|(due, _)| *due);
        let repair = repairs.next_due().map(|due| due.max(uplink.spare_at()));
        let bulk = self.bulk_turns.front().map(|_| uplink.spare_at());
        let grant = self.grant_turns.front().map(|_| self.downlink.spare_at());
        let first_ready = self.ready.urgent.first().into_iter().chain(self.ready.bulk.first());
        let message = first_ready.map(|(whole_at, _)| {
            whole_at.checked_sub(budget::time_horizon(settings)).unwrap_or(*started)
        });
        [timer, repair, bulk, grant].into_iter().flatten().chain(message).min()
    }

    /// Tells every peer that this node is going away.
    pub fn close(&mut self, now: Instant) {
        self.flush(now);
        for link in self.links.values_mut() {
            link.close(&mut self.shared, now);
        }
    }

    pub fn counters(&self) -> &Counters {
        &self.shared.uplink.counters
    }

    /// For each peer, its least round trip if it is connected.
    pub fn round_trips(&self) -> impl Iterator<Item = Option<Duration>> {
        self.links.values().map(|link| link.round_trip())
    }

    fn update_stirred(&mut self, now: Instant) {
        for key in &self.stirred {
            let Some(link) = self.links.get_mut(key) else { continue };
            link.update_sessions(&mut self.shared, now);
            if link.awaits_grant() && !self.grant_turns.contains(key) {
                self.grant_turns.push_back(*key);
            }
        }
    }

    fn grant_credit(&mut self, now: Instant) {
        while self.downlink.spare_at() <= now {
            let Some(key) = self.grant_turns.pop_front() else { return };
            let Some(link) = self.links.get_mut(&key) else { continue };
            link.grant(&mut self.downlink, now);
            if link.awaits_grant() {
                self.grant_turns.push_back(key);
            }
            self.stirred.insert(key);
        }
    }

    fn service(&mut self, key: NodeKey, now: Instant) {
        let Some(link) = self.links.get_mut(&key) else { return };
        link.service(&mut self.shared, now);
        if link.has_bulk() && !self.bulk_turns.contains(&key) {
            self.bulk_turns.push_back(key);
        }
        self.rearm(key);
    }

    fn send_repairs(&mut self, now: Instant) {
        while self.shared.uplink.spare_at() <= now {
            let Some((key, repairs)) = self.shared.repairs.pop_due(now) else { return };
            if let Some(link) = self.links.get_mut(&key) {
                link.send_repairs(repairs, &mut self.shared, now);
                self.rearm(key);
            }
        }
    }

    fn send_bulk(&mut self, now: Instant) {
        while self.shared.uplink.spare_at() <= now {
            let Some(key) = self.bulk_turns.pop_front() else { return };
            let Some(link) = self.links.get_mut(&key) else { continue };
            if link.send_bulk(&mut self.shared, now) {
                self.bulk_turns.push_back(key);
            }
            self.rearm(key);
        }
    }

    fn rearm(&mut self, key: NodeKey) {
        let Some(link) = self.links.get_mut(&key) else { return };
        let due = link.deadline(&self.shared);
        if let Some(old) = std::mem::replace(&mut link.armed_for, due) {
            self.timers.remove(&(old, key));
        }
        self.timers.extend(due.map(|due| (due, key)));
    }

    fn list_ready(&mut self, key: NodeKey) {
        let Some(link) = self.links.get_mut(&key) else { return };
        for lane in [Lane::Urgent, Lane::Bulk] {
            if !link.inboxes.of(lane).is_empty() {
                self.ready.of(lane).insert((link.time_budgets.of(lane).whole_at(), key));
            }
        }
    }

    /// A roster address outranks an alias, and a connected peer one that is not.
    fn reroute(&mut self) {
        self.routes.clear();
        self.routes.extend(self.links.iter().filter_map(|(key, link)| Some((link.alias()?, *key))));
        for connected in [false, true] {
            let links = self.links.iter().filter(|(_, link)| link.is_connected() == connected);
            self.routes.extend(links.filter_map(|(key, link)| Some((link.address()?, *key))));
        }
    }
}
