//! Puts cellular links between the nodes of one machine, without root. See `scripts/bench-cellular`.
//!
//! `cellular FIRST_PORT NODES` holds the nodes' roster ports on loopback. The nodes themselves
//! bind the next `NODES` ports. Each packet crosses its sender's uplink, a delay and its receiver's
//! downlink, and then arrives from its sender's roster port.
//!
//! Four times a second it prints a line for each downlink whose queue has grown long: the Unix time
//! in ms, the node's number from 0, and the longest wait in ms. A line with `proxy` for the number
//! says that the proxy itself ran so late: the machine is too busy to keep the links as they should be.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::net::{Ipv4Addr, UdpSocket};
use std::ops::Range;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result};
use rand_chacha::ChaCha8Rng;
use rand_core::{RngCore, SeedableRng};
use rustix::event::{PollFd, PollFlags, poll};

const ONE_WAY_US: Range<u32> = 40_000..60_000;
const ONE_LOSS_IN: u32 = 100;
const KBIT_S: u64 = 5000;
const HEADER_BYTES: usize = 28;
const MTU_BYTES: usize = 1500;
/// A packet that would wait longer than this for a link is dropped.
const LONGEST_QUEUE: Duration = Duration::from_secs(1);
const NOTABLE_QUEUE: Duration = Duration::from_millis(50);
const REPORT_INTERVAL: Duration = Duration::from_millis(250);

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Packet {
    due: Instant,
    has_crossed_downlink: bool,
    from: usize,
    to: usize,
    payload: Vec<u8>,
}

/// One direction of one node's link: when it will next be idle.
#[derive(Clone)]
struct Queue(Instant);

impl Queue {
    /// When the packet will have crossed, unless the queue is full.
    fn cross(&mut self, payload: &[u8], now: Instant) -> Option<Instant> {
        let airtime = Duration::from_micros((payload.len() + HEADER_BYTES) as u64 * 8000 / KBIT_S);
        (self.0 < now + LONGEST_QUEUE).then(|| {
            self.0 = self.0.max(now) + airtime;
            self.0
        })
    }
}

struct Proxy {
    first_node_port: u16,
    sockets: Vec<UdpSocket>,
    uplinks: Vec<Queue>,
    downlinks: Vec<Queue>,
    /// In each downlink, since the last report.
    longest_waits: Vec<Duration>,
    longest_lag: Duration,
    report_at: Instant,
    packets: BinaryHeap<Reverse<Packet>>,
    rng: ChaCha8Rng,
}

impl Proxy {
    fn new(first_port: u16, nodes: u16) -> Result<Self> {
        let bind = |port| {
            let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, port))?;
            socket.set_nonblocking(true)?;
            rustix::net::sockopt::set_socket_recv_buffer_size(&socket, 1 << 22)?;
            anyhow::Ok(socket)
        };
        let links = vec![Queue(Instant::now()); nodes.into()];
        Ok(Self {
            first_node_port: first_port + nodes,
            sockets: (first_port..first_port + nodes).map(bind).collect::<Result<_>>()?,
            uplinks: links.clone(),
            downlinks: links,
            longest_waits: vec![Duration::ZERO; nodes.into()],
            longest_lag: Duration::ZERO,
            report_at: Instant::now(),
            packets: BinaryHeap::new(),
            rng: ChaCha8Rng::from_entropy(),
        })
    }

    /// The nodes for which packets are waiting.
    fn wait(&self) -> Result<Vec<usize>> {
        let sockets = self.sockets.iter();
        let mut sources: Vec<_> =
            sockets.map(|socket| PollFd::new(socket, PollFlags::IN)).collect();
        let wait = |next: &Reverse<Packet>| next.0.due.saturating_duration_since(Instant::now());
        let timeout = self.packets.peek().map(wait).map(TryInto::try_into).transpose()?;
        poll(&mut sources, timeout.as_ref())?;
        Ok((0..sources.len()).filter(|&to| !sources[to].revents().is_empty()).collect())
    }

    fn receive(&mut self, to: usize) {
        let mut buffer = [0; MTU_BYTES - HEADER_BYTES];
        while let Ok((size_bytes, source)) = self.sockets[to].recv_from(&mut buffer) {
            let from = usize::from(source.port().wrapping_sub(self.first_node_port));
            let payload = buffer[..size_bytes].to_vec();
            let left = self.uplinks.get_mut(from).and_then(|up| up.cross(&payload, Instant::now()));
            let is_lost = self.rng.next_u32().is_multiple_of(ONE_LOSS_IN);
            let Some(left) = left.filter(|_| !is_lost) else { continue };
            let delay_us = ONE_WAY_US.start + self.rng.next_u32() % ONE_WAY_US.len() as u32;
            let due = left + Duration::from_micros(delay_us.into());
            self.packets.push(Reverse(Packet {
                due,
                has_crossed_downlink: false,
                from,
                to,
                payload,
            }));
        }
    }

    fn forward(&mut self) {
        while self.packets.peek().is_some_and(|next| next.0.due <= Instant::now()) {
            let Some(Reverse(packet)) = self.packets.pop() else { return };
            if packet.has_crossed_downlink {
                self.longest_lag = self.longest_lag.max(packet.due.elapsed());
                let node = (Ipv4Addr::LOCALHOST, self.first_node_port + packet.to as u16);
                self.sockets[packet.from].send_to(&packet.payload, node).ok();
            } else if let Some(due) = self.downlinks[packet.to].cross(&packet.payload, packet.due) {
                let longest = &mut self.longest_waits[packet.to];
                *longest = (due - packet.due).max(*longest);
                self.packets.push(Reverse(Packet { due, has_crossed_downlink: true, ..packet }));
            }
        }
    }

    fn report(&mut self) -> Result<()> {
        if Instant::now() < self.report_at {
            return Ok(());
        }
        self.report_at = Instant::now() + REPORT_INTERVAL;
        let now_ms = UNIX_EPOCH.elapsed()?.as_millis();
        for (node, wait) in self.longest_waits.iter_mut().map(std::mem::take).enumerate() {
            if wait > NOTABLE_QUEUE {
                println!("{now_ms} {node} {}", wait.as_millis());
            }
        }
        let lag = std::mem::take(&mut self.longest_lag);
        if lag > NOTABLE_QUEUE {
            println!("{now_ms} proxy {}", lag.as_millis());
        }
        Ok(())
    }
}

fn main() -> Result<()> {
    let number = |index| std::env::args().nth(index)?.parse().ok();
    let (first_port, nodes) =
        number(1).zip(number(2)).context("usage: cellular FIRST_PORT NODES")?;
    let mut proxy = Proxy::new(first_port, nodes)?;
    loop {
        proxy.wait()?.into_iter().for_each(|to| proxy.receive(to));
        proxy.forward();
        proxy.report()?;
    }
}
