//! The network: a queue at each end, delay, loss, and carrier NAT in front of the stations.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::net::{IpAddr, SocketAddr};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use basin_protocol::machine::Peer;
use basin_protocol::{Event, Identity, Lane};
use basin_reading::{Member, NodeKey, ReachId};
use basin_transport::{Cost, Counters, Settings, Transport, Versions, reach_of, refusal};
use bytes::Bytes;
use rand_chacha::ChaCha8Rng;
use rand_core::{RngCore, SeedableRng};

pub const PERIOD: Duration = ms(5000);
pub const DELTA: Duration = ms(150);
const MAPPING_LIFETIME: Duration = ms(30_000);
const WITNESS_KBIT_S: u64 = 1_000_000;

pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

#[derive(Clone, Copy)]
pub struct Links {
    /// Each packet's delay is drawn from this range, so packets overtake each other.
    pub one_way_us: (u32, u32),
    pub loss_per_million: u32,
    /// For each station, in each direction.
    pub kbit_s: u64,
}

pub const LAN: Links = Links { one_way_us: (100, 101), loss_per_million: 0, kbit_s: 1_000_000 };
pub const CELLULAR: Links =
    Links { one_way_us: (40_000, 60_000), loss_per_million: 10_000, kbit_s: 5000 };
pub const SLOW: Links = Links { loss_per_million: 0, ..CELLULAR };

pub struct Node {
    pub identity: Arc<Identity>,
    pub settings: Settings,
    pub transport: Transport,
    pub is_witness: bool,
    /// Where its packets appear to come from. A NAT adds a random port for each destination.
    pub ip: IpAddr,
    /// For each destination, the NAT's port and when it last sent from that.
    pub mappings: BTreeMap<usize, (u16, Instant)>,
    pub is_cut_off: bool,
    /// Its machine takes no message.
    pub is_busy: bool,
    /// What it charges for each message.
    pub handling_time: Duration,
    pub received: Vec<Received>,
    pub connected: Vec<NodeKey>,
    /// Which of its next packets are lost.
    pub doomed_packets: Range<u32>,
    /// Its longer packets are lost.
    pub longest_packet_bytes: usize,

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
    from: usize,
    source: SocketAddr,
    to: SocketAddr,
    payload: Vec<u8>,
}

pub struct Net {
    pub now: Instant,
    pub links: Links,
    /// Witnesses first.
    pub nodes: Vec<Node>,
    pub peers: Vec<Peer>,
    packets: BinaryHeap<Reverse<Packet>>,
    sent_packets: u64,
    rng: ChaCha8Rng,
}

pub fn identity(seed: usize) -> Arc<Identity> {
    let mut bytes = [0; 32];
    bytes[..8].copy_from_slice(&(seed as u64).to_le_bytes());
    Arc::new(Identity::from_seed(&bytes.into()))
}

pub fn address(index: usize) -> SocketAddr {
    ([192, 0, 2, index as u8], 7000).into()
}

impl Net {
    /// Nodes that have had time to connect.
    pub fn connected(witnesses: usize, stations: usize, links: Links) -> Self {
        let mut net = Self::new(witnesses, stations, links);
        net.run(ms(8000));
        for index in 0..net.nodes.len() {
            assert!(net.nodes[index].transport.round_trips().all(|trip| trip.is_some()), "{index}");
        }
        net
    }

    /// The stations are behind NAT.
    pub fn new(witnesses: usize, stations: usize, links: Links) -> Self {
        let now = Instant::now();
        let node = |index| {
            let is_witness = index < witnesses;
            let settings = Settings {
                reach: ReachId(1),
                period: PERIOD,
                listens: is_witness,
                link_kbit_s: if is_witness { 100_000 } else { 4500 },
                versions: Versions::SPOKEN,
            };
            Node {
                identity: identity(index),
                settings,
                transport: Transport::new(identity(index), settings, now),
                is_witness,
                ip: address(index).ip(),
                mappings: BTreeMap::new(),
                is_cut_off: false,
                is_busy: false,
                handling_time: Duration::ZERO,
                received: Vec::new(),
                connected: Vec::new(),
                doomed_packets: 0..0,
                longest_packet_bytes: usize::MAX,
                uplink_idle_at: now,
                downlink_idle_at: now,
                due_at: None,
            }
        };
        let nodes = Vec::from_iter((0..witnesses + stations).map(node));
        let peer = |(index, node): (usize, &Node)| {
            let (name, peer) = (format!("n{index}"), address(index).to_string());
            let member =
                Arc::new(Member { name, key: node.identity.key(), http: peer.clone(), peer });
            Peer { member, is_witness: node.is_witness, is_expected: true }
        };
        let peers = nodes.iter().enumerate().map(peer).collect();
        let (packets, rng) = (BinaryHeap::new(), ChaCha8Rng::seed_from_u64(1));
        let mut net = Self { now, links, nodes, peers, packets, sent_packets: 0, rng };
        (0..net.nodes.len()).for_each(|index| net.restart(index));
        net
    }

    pub fn key(&self, index: usize) -> NodeKey {
        self.peers[index].member.key
    }

    /// As after `kill -9`: the peers are told nothing.
    pub fn restart(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        node.transport = Transport::new(Arc::clone(&node.identity), node.settings, self.now);
        node.mappings.clear();
        let is_heard =
            |other: &usize| self.peers[index].is_witness || self.peers[*other].is_witness;
        let peers = Vec::from_iter((0..self.peers.len()).filter(is_heard));
        self.set_peers(index, peers);
    }

    pub fn set_peers(&mut self, index: usize, peers: impl IntoIterator<Item = usize>) {
        let peers = Vec::from_iter(peers.into_iter().map(|peer| self.peers[peer].clone()));
        let transport = &mut self.nodes[index].transport;
        transport.set_peers(&peers, self.now);
        for host in transport.hosts_to_locate() {
            let found = host.split(',').map(|it| it.parse().map_err(|_| "no such host".into()));
            transport.locate(&host, &found.collect(), self.now);
        }
        self.nodes[index].due_at = Some(self.now);
    }

    pub fn send(
        &mut self,
        from: usize,
        to: impl IntoIterator<Item = usize>,
        bytes: &[u8],
        lane: Lane,
    ) {
        let keys = Vec::from_iter(to.into_iter().map(|index| self.key(index)));
        self.nodes[from].transport.send(&keys, &Bytes::copy_from_slice(bytes), lane, self.now);
        self.nodes[from].due_at = Some(self.now);
    }

    pub fn change_path(&mut self, index: usize) {
        self.nodes[index].transport.change_path(self.now);
        self.nodes[index].due_at = Some(self.now);
    }

    pub fn counters(&self, index: usize) -> Counters {
        self.nodes[index].transport.counters().clone()
    }

    pub fn warnings(&self, index: usize) -> String {
        let warnings = self.nodes[index].transport.warnings(self.now);
        Vec::from_iter(warnings.iter().map(ToString::to_string)).join("\n")
    }

    pub fn take_received(&mut self, index: usize) -> Vec<Received> {
        std::mem::take(&mut self.nodes[index].received)
    }

    pub fn texts(&mut self, index: usize) -> Vec<Vec<u8>> {
        self.take_received(index).into_iter().map(|received| received.bytes.into()).collect()
    }

    /// Whether two nodes each get the other's message, on both lanes, in time.
    pub fn can_talk_within(&mut self, [a, b]: [usize; 2], limit: Duration) -> bool {
        for lane in [Lane::Urgent, Lane::Bulk] {
            self.send(a, [b], b"ping", lane);
            self.send(b, [a], b"ping", lane);
        }
        self.run(limit);
        [a, b].map(|index| self.texts(index).iter().filter(|text| *text == b"ping").count())
            == [2, 2]
    }

    /// How long it takes until each of these has been told that a link is up.
    pub fn time_to_connect(&mut self, nodes: [usize; 2]) -> Duration {
        let start = self.now;
        nodes.iter().for_each(|&index| self.nodes[index].connected.clear());
        while nodes.iter().any(|&index| self.nodes[index].connected.is_empty()) {
            assert!(self.now < start + ms(120_000), "{nodes:?} never connect");
            self.run(ms(10));
        }
        self.now - start
    }

    pub fn run(&mut self, duration: Duration) {
        let end = self.now + duration;
        for node in self.nodes.iter_mut().filter(|node| !node.is_busy && node.due_at.is_none()) {
            node.due_at = Some(self.now);
        }
        loop {
            let timers = self.nodes.iter().enumerate();
            let timer = timers.filter_map(|(index, node)| Some((node.due_at?, Some(index)))).min();
            let packet = self.packets.peek().map(|packet| (packet.0.at, None));
            let next = timer.into_iter().chain(packet).min();
            let Some((at, node)) = next.filter(|next| next.0 <= end) else { break };
            self.now = self.now.max(at);
            match node {
                Some(index) => self.work(index),
                None => self.move_packet(),
            }
        }
        self.now = end;
    }

    fn receiver_of(&self, packet: &Packet) -> Option<usize> {
        let is_mapped = |&(port, used_at): &(u16, Instant)| {
            port == packet.to.port() && self.now < used_at + MAPPING_LIFETIME
        };
        self.nodes.iter().enumerate().position(|(index, node)| {
            if node.is_witness {
                address(index) == packet.to
            } else {
                node.ip == packet.to.ip() && node.mappings.get(&packet.from).is_some_and(is_mapped)
            }
        })
    }

    fn move_packet(&mut self) {
        let Reverse(mut packet) = self.packets.pop().unwrap();
        let Some(to) = self.receiver_of(&packet) else { return };
        let airtime = self.airtime(to, &packet.payload);
        let node = &mut self.nodes[to];
        if !packet.has_crossed_downlink {
            node.downlink_idle_at = node.downlink_idle_at.max(self.now) + airtime;
            (packet.at, packet.has_crossed_downlink) = (node.downlink_idle_at, true);
            self.packets.push(Reverse(packet));
        } else if node.is_cut_off {
        } else if reach_of(&packet.payload) == Some(node.settings.reach) {
            node.transport.receive(packet.source, &packet.payload, self.now);
            self.work(to);
        } else if let Some(reply) = refusal(&packet.payload) {
            self.launch(to, packet.source, reply);
        }
    }

    fn work(&mut self, index: usize) {
        let (node, now) = (&mut self.nodes[index], self.now);
        node.transport.flush(now);
        for lane in [Lane::Urgent, Lane::Bulk].into_iter().filter(|_| !node.is_busy) {
            while let Some((from, event)) = node.transport.take(lane, now) {
                let mut cost = Cost { bytes: 0, time: node.handling_time };
                if let Event::Message { bytes, .. } = event {
                    cost.bytes = bytes.len();
                    node.received.push(Received { at: now, from, bytes });
                } else {
                    node.connected.push(from);
                }
                node.transport.charge(from, lane, cost, now);
            }
        }
        let soonest = if node.is_busy { now + ms(5) } else { now };
        let due = [node.transport.deadline(), node.transport.bulk_ready_at()].into_iter().flatten();
        node.due_at = due.min().map(|due| due.max(soonest));
        for (to, payload) in node.transport.packets() {
            assert!(payload.len() <= basin_transport::MAX_PACKET_BYTES);
            self.launch(index, to, payload);
        }
    }

    pub fn source_of(&mut self, from: usize, to: SocketAddr) -> SocketAddr {
        let witness = (0..self.nodes.len()).find(|&index| address(index) == to);
        let (node, fresh_port) = (&mut self.nodes[from], self.rng.next_u32() as u16);
        if node.is_witness {
            return (node.ip, address(from).port()).into();
        }
        let mapping = node.mappings.get(&witness.unwrap());
        let alive = mapping.filter(|(_, used_at)| self.now < *used_at + MAPPING_LIFETIME);
        let port = alive.map_or(fresh_port, |(port, _)| *port);
        node.mappings.insert(witness.unwrap(), (port, self.now));
        (node.ip, port).into()
    }

    pub fn launch(&mut self, from: usize, to: SocketAddr, payload: Vec<u8>) {
        let airtime = self.airtime(from, &payload);
        let node = &mut self.nodes[from];
        node.uplink_idle_at = node.uplink_idle_at.max(self.now) + airtime;
        let (sent_at, Range { start, end }) = (node.uplink_idle_at, node.doomed_packets.clone());
        node.doomed_packets = start.saturating_sub(1)..end.saturating_sub(1);
        let is_doomed =
            node.is_cut_off || (start == 0 && end > 0) || payload.len() > node.longest_packet_bytes;
        if is_doomed || self.rng.next_u32() % 1_000_000 < self.links.loss_per_million {
            return;
        }
        let (least_us, most_us) = self.links.one_way_us;
        let delay_us = least_us + self.rng.next_u32() % (most_us - least_us);
        let source = self.source_of(from, to);
        self.sent_packets += 1;
        self.packets.push(Reverse(Packet {
            at: sent_at + Duration::from_micros(delay_us.into()),
            serial: self.sent_packets,
            has_crossed_downlink: false,
            from,
            source,
            to,
            payload,
        }));
    }

    fn airtime(&self, index: usize, payload: &[u8]) -> Duration {
        const HEADER_BYTES: u64 = 28;
        let kbit_s = if self.nodes[index].is_witness { WITNESS_KBIT_S } else { self.links.kbit_s };
        Duration::from_nanos((payload.len() as u64 + HEADER_BYTES) * 8_000_000 / kbit_s)
    }
}
