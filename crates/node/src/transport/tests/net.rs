//! Real transports on a simulated network, in virtual time.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use basin_protocol::{Identity, Lane};
use basin_reading::{Member, NodeKey, ReachId};
use bytes::Bytes;
use rand_chacha::ChaCha8Rng;
use rand_core::{RngCore, SeedableRng};
use zeroize::Zeroizing;

use crate::transport::{Counters, Settings, Transport};

pub const REACH: ReachId = ReachId(1);
pub const SETTINGS: Settings =
    Settings { period: ms(5000), delta: ms(150), uplink_kbit_s: 4500, repairs: 2 };

pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

#[derive(Clone, Copy)]
pub struct Links {
    /// Each packet's delay is drawn from this range, so packets overtake each other.
    pub one_way_us: (u32, u32),
    pub loss_per_million: u32,
    /// For each node, in each direction.
    pub kbit_s: u64,
}

pub const LAN: Links = Links { one_way_us: (100, 101), loss_per_million: 0, kbit_s: 1_000_000 };
pub const CELLULAR: Links =
    Links { one_way_us: (40_000, 60_000), loss_per_million: 10_000, kbit_s: 5000 };

pub struct Node {
    pub identity: Arc<Identity>,
    pub transport: Transport,
    /// Where its packets appear to come from.
    pub source: SocketAddr,
    pub is_cut_off: bool,
    /// What it charges for each message.
    pub handling_time: Duration,
    pub received: Vec<Received>,
    uplink_idle_at: Instant,
    downlink_idle_at: Instant,
    due_at: Option<Instant>,
}

pub struct Received {
    pub at: Instant,
    pub from: NodeKey,
    pub bytes: Bytes,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Packet {
    at: Instant,
    serial: u64,
    has_crossed_downlink: bool,
    source: SocketAddr,
    to: usize,
    payload: Vec<u8>,
}

pub struct Net {
    pub now: Instant,
    pub links: Links,
    pub nodes: Vec<Node>,
    pub members: Vec<Member>,
    settings: Settings,
    packets: BinaryHeap<Reverse<Packet>>,
    sent_packets: u64,
    rng: ChaCha8Rng,
}

pub fn identity(seed: u8) -> Arc<Identity> {
    Arc::new(Identity::from_seed(&Zeroizing::new([seed; 32])))
}

fn address(index: usize) -> SocketAddr {
    ([192, 0, 2, index as u8], 7000).into()
}

impl Net {
    /// Nodes that all know each other, and have had time to connect.
    pub fn connected(nodes: usize, links: Links, settings: Settings) -> Self {
        let mut net = Self::new(nodes, links, settings);
        net.run(ms(8000));
        assert!((0..nodes).all(|index| net.connected_peers(index) == nodes - 1));
        net
    }

    /// Nodes in order of their keys, so that the lower index dials.
    pub fn new(nodes: usize, links: Links, settings: Settings) -> Self {
        let now = Instant::now();
        let mut identities: Vec<_> = (0..nodes as u8).map(identity).collect();
        identities.sort_by_key(|identity| identity.key());
        let member = |(index, identity): (usize, &Arc<Identity>)| Member {
            name: format!("s{index}"),
            key: identity.key(),
            peer: address(index).to_string(),
            http: address(index).to_string(),
        };
        let node = |(index, identity): (usize, &Arc<Identity>)| Node {
            identity: Arc::clone(identity),
            transport: Transport::new(Arc::clone(identity), settings, now),
            source: address(index),
            is_cut_off: false,
            handling_time: Duration::ZERO,
            received: Vec::new(),
            uplink_idle_at: now,
            downlink_idle_at: now,
            due_at: None,
        };
        let mut net = Self {
            now,
            links,
            nodes: identities.iter().enumerate().map(node).collect(),
            members: identities.iter().enumerate().map(member).collect(),
            settings,
            packets: BinaryHeap::new(),
            sent_packets: 0,
            rng: ChaCha8Rng::seed_from_u64(1),
        };
        (0..nodes).for_each(|index| net.restart(index));
        net
    }

    /// As after `kill -9`: the peers are told nothing.
    pub fn restart(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        node.transport = Transport::new(Arc::clone(&node.identity), self.settings, self.now);
        self.set_peers(index, &self.members.clone());
    }

    pub fn set_peers(&mut self, index: usize, peers: &[Member]) {
        let transport = &mut self.nodes[index].transport;
        transport.set_peers(REACH, peers, self.now);
        let found = |host: String| (host.clone(), host.parse().unwrap());
        let addresses: BTreeMap<_, _> =
            transport.hosts_to_locate().into_iter().map(found).collect();
        transport.locate(&addresses);
        self.nodes[index].due_at = Some(self.now);
    }

    pub fn send(&mut self, from: usize, to: &[usize], bytes: &[u8], lane: Lane) {
        let keys: Vec<_> = to.iter().map(|&index| self.members[index].key).collect();
        self.nodes[from].transport.send(REACH, &keys, bytes, lane, self.now);
        self.nodes[from].due_at = Some(self.now);
    }

    pub fn broadcast(&mut self, from: usize, bytes: &[u8], lane: Lane) {
        self.send(from, &Vec::from_iter(0..self.nodes.len()), bytes, lane);
    }

    pub fn counters(&self, index: usize) -> Counters {
        self.nodes[index].transport.counters().clone()
    }

    pub fn connected_peers(&self, index: usize) -> usize {
        self.nodes[index].transport.round_trips().flatten().count()
    }

    pub fn take_received(&mut self, index: usize) -> Vec<Received> {
        std::mem::take(&mut self.nodes[index].received)
    }

    pub fn run(&mut self, duration: Duration) {
        let end = self.now + duration;
        loop {
            let timers = self.nodes.iter().enumerate();
            let timer = timers.filter_map(|(index, node)| Some((node.due_at?, Some(index)))).min();
            let packet = self.packets.peek().map(|packet| (packet.0.at, None));
            let Some((at, node)) =
                timer.into_iter().chain(packet).min().filter(|next| next.0 <= end)
            else {
                break;
            };
            self.now = self.now.max(at);
            match node {
                Some(index) => self.work(index),
                None => self.move_packet(),
            }
        }
        self.now = end;
    }

    fn move_packet(&mut self) {
        let Reverse(mut packet) = self.packets.pop().unwrap();
        let airtime = self.airtime(&packet.payload);
        let node = &mut self.nodes[packet.to];
        if !packet.has_crossed_downlink {
            node.downlink_idle_at = node.downlink_idle_at.max(self.now) + airtime;
            (packet.at, packet.has_crossed_downlink) = (node.downlink_idle_at, true);
            self.packets.push(Reverse(packet));
        } else if !node.is_cut_off {
            node.transport.receive(packet.source, &packet.payload, self.now);
            self.work(packet.to);
        }
    }

    fn work(&mut self, index: usize) {
        let (node, now) = (&mut self.nodes[index], self.now);
        for lane in [Lane::Urgent, Lane::Bulk] {
            while let Some(delivery) = node.transport.take(lane, now) {
                node.transport.charge(delivery.from, lane, node.handling_time, now);
                node.received.push(Received {
                    at: now,
                    from: delivery.from,
                    bytes: delivery.bytes,
                });
            }
        }
        node.transport.flush(now);
        node.due_at = node.transport.deadline();
        let mut packets = Vec::new();
        node.transport.emit(|to, payload| packets.push((to, payload.to_vec())));
        for (to, payload) in packets {
            self.launch(index, to, payload);
        }
    }

    fn launch(&mut self, from: usize, to: SocketAddr, payload: Vec<u8>) {
        let airtime = self.airtime(&payload);
        let to = (0..self.nodes.len()).find(|&index| address(index) == to).unwrap();
        let node = &mut self.nodes[from];
        node.uplink_idle_at = node.uplink_idle_at.max(self.now) + airtime;
        if node.is_cut_off || self.rng.next_u32() % 1_000_000 < self.links.loss_per_million {
            return;
        }
        let (least_us, most_us) = self.links.one_way_us;
        let delay_us = least_us + self.rng.next_u32() % (most_us - least_us);
        self.sent_packets += 1;
        self.packets.push(Reverse(Packet {
            at: node.uplink_idle_at + Duration::from_micros(delay_us.into()),
            serial: self.sent_packets,
            has_crossed_downlink: false,
            source: node.source,
            to,
            payload,
        }));
    }

    fn airtime(&self, payload: &[u8]) -> Duration {
        const HEADER_BYTES: u64 = 28;
        Duration::from_nanos((payload.len() as u64 + HEADER_BYTES) * 8_000_000 / self.links.kbit_s)
    }
}
