//! L5 to L7: all the stations of many reaches return at once to a witness whose link carries only so
//! many packets a second, behind a long queue.
#![cfg(test)]

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use basin_protocol::machine::Peer;
use basin_protocol::{Event, Identity, Lane};
use basin_reading::{Member, ReachId};
use basin_transport::envelope::{Content, Envelope};
use basin_transport::{Crowd, Settings, Transport, Versions};
use bytes::Bytes;

const REACHES: usize = 20;
const STATIONS: usize = 30;
/// A reach's first node is its witness.
const NODES: usize = STATIONS + 1;
const PERIOD: Duration = Duration::from_secs(5);
const STEP: Duration = Duration::from_millis(2);
const QUEUE: Duration = Duration::from_millis(300);

const REPORT: &[u8] = &[1; 100];
const CALL: &[u8] = &[2; 300];
const SHARE: &[u8] = &[3; 60];
const SIGNATURE: &[u8] = &[4; 80];
const GREETING: &[u8] = &[5; 1500];

fn address(node: usize) -> SocketAddr {
    ([192, 0, 2, 1], node as u16 + 1).into()
}

/// One direction of the witness's link.
#[derive(Default)]
struct Bottleneck {
    /// Each with its sender and its receiver.
    queue: VecDeque<(usize, usize, Vec<u8>)>,
    credit: f64,
}

#[derive(Debug, Default)]
struct Epoch {
    /// Stations that went through a whole exchange.
    served: usize,
    /// Packets by kind, to the witness and from it.
    offered: BTreeMap<&'static str, [usize; 2]>,
}

struct Basin {
    now: Instant,
    nodes: Vec<Transport>,
    due_at: Vec<Option<Instant>>,
    link: [Bottleneck; 2],
    /// For each reach, in each direction.
    packets_per_s: f64,
    largest_packet_bytes: usize,
    epochs: usize,
    served_in: Vec<Option<usize>>,
    epoch: Epoch,
}

impl Basin {
    fn new(packets_per_s: f64) -> Self {
        let (now, crowd) = (Instant::now(), Crowd::default());
        let identities = Vec::from_iter((0..REACHES * NODES).map(|node| {
            let seed: [u8; 32] = std::array::from_fn(|at| (node >> (at % 2 * 8)) as u8);
            Arc::new(Identity::from_seed(&seed.into()))
        }));
        let peer = |node: usize| {
            let (peer, key) = (address(node).to_string(), identities[node].key());
            let member = Arc::new(Member { name: peer.clone(), key, http: peer.clone(), peer });
            Peer { member, is_witness: node.is_multiple_of(NODES), is_expected: true }
        };
        let nodes = Vec::from_iter(identities.iter().enumerate().map(|(node, identity)| {
            let (reach, witness) = (ReachId((node / NODES) as u16), node - node % NODES);
            let (listens, versions) = (node == witness, Versions::SPOKEN);
            let settings = Settings { reach, period: PERIOD, listens, link_kbit_s: 4500, versions };
            let started = now - STEP * (node * 97 % 250) as u32;
            let mut transport = Transport::new(Arc::clone(identity), settings, started);
            transport.count_handshakes_in(&crowd);
            let peers = witness..witness + if listens { NODES } else { 1 };
            transport.set_peers(&Vec::from_iter(peers.map(peer)), now);
            transport.locate(&address(witness).to_string(), &Ok(vec![address(witness)]), now);
            transport
        }));
        let (due_at, served_in) = (vec![Some(now); nodes.len()], vec![None; nodes.len()]);
        let (link, epoch) = Default::default();
        Self {
            now,
            nodes,
            due_at,
            link,
            packets_per_s,
            largest_packet_bytes: usize::MAX,
            epochs: 0,
            served_in,
            epoch,
        }
    }

    fn run_epoch(&mut self) -> Epoch {
        self.epochs += 1;
        for node in (0..self.nodes.len()).filter(|node| !node.is_multiple_of(NODES)) {
            let transport = &mut self.nodes[node];
            let witness = Vec::from_iter(transport.peer_keys());
            transport.send(&witness, &Bytes::from_static(REPORT), Lane::Resent, self.now);
            let expects_a_call = self.served_in[node].is_some_and(|it| it + 3 >= self.epochs);
            transport.stay_in_reach(expects_a_call, self.now);
            self.due_at[node] = Some(self.now + STEP * (node * 37 % 100) as u32);
        }
        let end = self.now + PERIOD;
        while self.now < end {
            self.step();
        }
        println!("{} connections, {:?}", self.connections(), self.epoch);
        std::mem::take(&mut self.epoch)
    }

    fn connections(&self) -> usize {
        self.nodes.iter().step_by(NODES).map(|it| it.counters().connections as usize).sum()
    }

    fn packets_in(&self, time: Duration) -> f64 {
        self.packets_per_s * REACHES as f64 * time.as_secs_f64()
    }

    fn step(&mut self) {
        self.now += STEP;
        let credit = self.packets_in(STEP);
        for link in &mut self.link {
            link.credit = link.credit.fract() + credit;
            let count = link.queue.len().min(link.credit as usize);
            for (from, to, packet) in link.queue.drain(..count) {
                self.nodes[to].receive(address(from), &packet, self.now);
                self.due_at[to] = Some(self.now);
            }
        }
        for node in 0..self.nodes.len() {
            if self.due_at[node].is_some_and(|at| at <= self.now) {
                self.work(node);
                self.launch(node);
            }
        }
    }

    fn work(&mut self, node: usize) {
        let (transport, now) = (&mut self.nodes[node], self.now);
        transport.flush(now);
        while transport.take(Lane::Bulk, now).is_some() {}
        while let Some((peer, event)) = transport.take(Lane::Urgent, now) {
            let (reply, lane) = match event {
                Event::Message { bytes, .. } if bytes == REPORT => (CALL, Lane::Urgent),
                Event::Message { bytes, .. } if bytes == CALL => (SHARE, Lane::Urgent),
                Event::Message { bytes, .. } if bytes == SHARE => (SIGNATURE, Lane::Resent),
                Event::Message { .. } => {
                    transport.stay_in_reach(false, now);
                    let before = self.served_in[node].replace(self.epochs);
                    self.epoch.served += usize::from(before != Some(self.epochs));
                    continue;
                }
                _ => (GREETING, Lane::Bulk),
            };
            transport.send(&[peer], &Bytes::from_static(reply), lane, now);
        }
        transport.flush(now);
        self.due_at[node] = transport.deadline();
    }

    fn launch(&mut self, from: usize) {
        let (direction, room) = (usize::from(from.is_multiple_of(NODES)), self.packets_in(QUEUE));
        for (to, packet) in self.nodes[from].packets() {
            let kind = match Envelope::decode(&packet).unwrap().content {
                Content::Dial(..) | Content::Quic(_) => "quic",
                Content::Sealed(_) | Content::Piece(..) => "sealed",
                _ => "knocks and answers",
            };
            self.epoch.offered.entry(kind).or_default()[direction] += 1;
            let queue = &mut self.link[direction].queue;
            let fits = direction == 0 || packet.len() <= self.largest_packet_bytes;
            if fits && queue.len() < room as usize {
                queue.push_back((from, usize::from(to.port()) - 1, packet));
            }
        }
    }
}

#[test]
fn a_crowd_on_a_full_link_is_mostly_served_in_three_epochs_and_stays_connected() {
    let (mut basin, stations) = (Basin::new(40.0), REACHES * STATIONS);
    let epochs = Vec::from_iter((0..10).map(|_| basin.run_epoch()));
    assert!(epochs[2].served >= stations * 2 / 3);
    assert!(epochs[9].served >= stations * 97 / 100);
    assert!(basin.connections() <= stations * 5 / 4);
}

/// Every handshake fails for 90 s. Returns how many stations are away after each of the next epochs.
fn away_after_failed_handshakes<const EPOCHS: usize>() -> [usize; EPOCHS] {
    let mut basin = Basin { largest_packet_bytes: 100, ..Basin::new(10_000.0) };
    (0..18).for_each(|_| assert_eq!(basin.run_epoch().served, 0));
    basin.largest_packet_bytes = usize::MAX;
    std::array::from_fn(|_| {
        basin.run_epoch();
        (REACHES * STATIONS).saturating_sub(basin.connections())
    })
}

#[test]
fn stations_whose_handshakes_failed_in_a_crowd_do_not_sit_out_their_wait() {
    let away @ [_, second, third, fourth] = away_after_failed_handshakes();
    let percent = REACHES * STATIONS / 100;
    assert!(second <= 4 * percent && third <= percent && fourth == 0, "{away:?}");
}

/// A station is promised to be back in two epochs, but about five of the 600 need a third. Their waits are
/// drawn without a seed, and now and then none is late, so there are several trials.
#[test]
#[should_panic(expected = "stations are still out")]
fn known_issue_every_station_whose_handshakes_failed_in_a_crowd_is_back_in_two_epochs() {
    for _ in 0..8 {
        let [_, second] = away_after_failed_handshakes();
        assert_eq!(second, 0, "stations are still out");
    }
}

#[test]
#[should_panic(expected = "stations are still out")]
fn known_issue_a_crowd_is_back_in_two_epochs_on_a_link_that_carries_little_more_than_its_epochs() {
    let mut basin = Basin::new(30.0);
    (0..2).for_each(|_| _ = basin.run_epoch());
    let served = basin.run_epoch().served;
    assert!(served >= REACHES * STATIONS / 3, "only {served} are served");
    assert_eq!(served, REACHES * STATIONS, "stations are still out");
}
