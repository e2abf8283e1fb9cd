//! The transport on a real socket, with real host names.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::sync::mpsc::Receiver;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::net::sockopt;
use tracing::{debug, warn};

use crate::clock::WorkTimer;
use crate::mail::{Bell, Post};
use crate::transport::{MAX_PACKET_BYTES, Transport};

/// Room for what all peers send while this process waits for the disk or the processor. The
/// system may grant less.
const SOCKET_BUFFER_BYTES: usize = 4 * 1024 * 1024;
/// How often the names of peers that are not connected are looked up again.
const LOOKUP_INTERVAL: Duration = Duration::from_secs(5);

/// Binds a node's own `host:port`.
///
/// A host name is what others call this machine, and here it may mean loopback or a NAT's outer
/// side. So a name, or an address that no interface has, is bound on every interface.
pub fn bind<T>(address: &str, bind: impl Fn(SocketAddr) -> io::Result<T>) -> Result<T> {
    let attempt = || {
        let (host, port) = address.rsplit_once(':').context("it has no port")?;
        let port = port.parse()?;
        let exact = match host {
            "localhost" => Some(SocketAddr::from((Ipv4Addr::LOCALHOST, port))),
            _ => address.parse().ok(),
        };
        match exact.map(&bind) {
            Some(Err(error)) if error.kind() == ErrorKind::AddrNotAvailable => {}
            Some(bound) => return Ok(bound?),
            None => {}
        }
        let found = address.to_socket_addrs().map(Vec::from_iter).unwrap_or_default();
        let is_ipv6_only = !found.is_empty() && found.iter().all(SocketAddr::is_ipv6);
        let any: IpAddr =
            if is_ipv6_only { Ipv6Addr::UNSPECIFIED.into() } else { Ipv4Addr::UNSPECIFIED.into() };
        anyhow::Ok(bind((any, port).into())?)
    };
    attempt().with_context(|| format!("cannot listen on {address}"))
}

pub struct Network {
    pub transport: Transport,
    pub socket: UdpSocket,
    is_ipv6: bool,
    lookups: (Post<Addresses>, Receiver<Addresses>),
    is_looking_up: bool,
    look_up_at: Instant,
}

type Addresses = BTreeMap<String, SocketAddr>;

impl Network {
    pub fn new(socket: UdpSocket, transport: Transport, bell: &Bell) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        sockopt::set_socket_recv_buffer_size(&socket, SOCKET_BUFFER_BYTES)?;
        sockopt::set_socket_send_buffer_size(&socket, SOCKET_BUFFER_BYTES)?;
        Ok(Self {
            transport,
            is_ipv6: socket.local_addr()?.is_ipv6(),
            socket,
            lookups: bell.mailbox(1),
            is_looking_up: false,
            look_up_at: Instant::now(),
        })
    }

    /// Reads until the socket is empty, or `max_packets` have come.
    pub fn receive(&mut self, max_packets: usize) {
        let mut packet = [0; MAX_PACKET_BYTES];
        let mut timer = WorkTimer::start();
        for _ in 0..max_packets {
            let Ok((size_bytes, source)) = self.socket.recv_from(&mut packet) else { return };
            let now = Instant::now();
            let sender = self.transport.receive(source, &packet[..size_bytes], now);
            let spent = timer.lap();
            if let Some(sender) = sender {
                self.transport.charge_packet(sender, spent, now);
            }
        }
    }

    /// Sends all that is due. A packet that the system refuses is lost like any other.
    pub fn flush(&mut self) {
        self.transport.flush(Instant::now());
        self.transport.emit(|to, packet| {
            if let Err(error) = self.socket.send_to(packet, to) {
                debug!(%to, %error, "a packet was not sent");
            }
        });
    }

    pub fn look_up_soon(&mut self) {
        self.look_up_at = Instant::now();
    }

    /// Finds the addresses of peers that are not connected. A name server may take seconds, so
    /// names are looked up on a thread that lasts no longer than that.
    pub fn look_up_peers(&mut self, now: Instant) {
        if self.is_looking_up {
            let Ok(addresses) = self.lookups.1.try_recv() else { return };
            self.is_looking_up = false;
            self.transport.locate(&addresses);
        }
        if now < self.look_up_at {
            return;
        }
        self.look_up_at = now + LOOKUP_INTERVAL;
        let hosts = self.transport.hosts_to_locate().into_iter();
        let (literals, names): (BTreeSet<_>, _) =
            hosts.partition(|host| host.parse::<SocketAddr>().is_ok());
        self.transport.locate(&look_up(literals, self.is_ipv6));
        if !names.is_empty() {
            let (post, is_ipv6) = (self.lookups.0.clone(), self.is_ipv6);
            let thread = thread::Builder::new().name("lookup".into());
            self.is_looking_up = thread.spawn(move || post.send(look_up(names, is_ipv6))).is_ok();
        }
    }
}

fn look_up(hosts: BTreeSet<String>, is_ipv6: bool) -> Addresses {
    let find = |host: String| {
        let found = host.to_socket_addrs().and_then(|mut found| {
            let usable = found.find(|address| address.is_ipv6() == is_ipv6);
            usable.ok_or_else(|| io::Error::other("it has no address of this node's IP version"))
        });
        let address = found.inspect_err(|error| warn!(host, %error, "cannot find a peer")).ok()?;
        Some((host, address))
    };
    hosts.into_iter().filter_map(find).collect()
}
