//! From the names in a configuration or a roster to addresses.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::sync::mpsc::Receiver;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

use super::Links;
use crate::mail::{Bell, Post};

/// How often the names of witnesses that are not connected are looked up again.
const LOOKUP_INTERVAL: Duration = Duration::from_secs(2);

/// Binds a node's own `host:port`.
///
/// A host name is what others call this machine, and here it may mean loopback or a NAT's outer
/// side. So a name, or an address that no interface has, is bound on every interface.
/// A loopback address never is.
pub fn bind<T>(address: &str, bind: impl Fn(SocketAddr) -> io::Result<T>) -> Result<T> {
    let attempt = || {
        let (host, port) = address.rsplit_once(':').context("it has no port")?;
        let port = port.parse()?;
        let exact = match host {
            "localhost" => Some(SocketAddr::from((Ipv4Addr::LOCALHOST, port))),
            _ => address.parse().ok(),
        };
        let is_loopback = exact.is_some_and(|it| it.ip().is_loopback());
        match exact.map(&bind) {
            Some(Err(error)) if error.kind() == ErrorKind::AddrNotAvailable && !is_loopback => {}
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

/// Binds any port, for both versions of IP if the system has both.
pub fn bind_anywhere() -> Result<UdpSocket> {
    UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0))
        .or_else(|_| UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)))
        .context("cannot open a UDP socket")
}

type Found = (String, Result<SocketAddr, String>);

/// Finds the addresses of one reach's witnesses. A name server may take seconds, so each name is
/// looked up on a thread that lasts no longer than that.
pub struct Locator {
    results: (Post<Found>, Receiver<Found>),
    pending: BTreeSet<String>,
    due_at: Instant,
}

impl Locator {
    /// One for each member of the largest reach.
    const MAX_PENDING: usize = basin_protocol::roster::MAX_STATIONS;

    pub fn new(bell: &Bell) -> Self {
        let results = bell.mailbox(Self::MAX_PENDING);
        Self { results, pending: BTreeSet::new(), due_at: Instant::now() }
    }

    pub fn look_soon(&mut self) {
        self.due_at = Instant::now();
    }

    pub fn run(&mut self, links: Links<'_>) {
        for (host, found) in self.results.1.try_iter() {
            links.with(|transport, now| transport.locate(&host, &found, now));
            self.pending.remove(&host);
        }
        if Instant::now() < self.due_at {
            return;
        }
        self.due_at = Instant::now() + LOOKUP_INTERVAL;
        let own = links.network.address;
        for host in links.with(|transport, _| transport.hosts_to_locate()) {
            if host.parse::<SocketAddr>().is_ok() {
                links.with(|transport, now| transport.locate(&host, &look_up(&host, own), now));
            } else if self.pending.len() < Self::MAX_PENDING && !self.pending.contains(&host) {
                let (post, name) = (self.results.0.clone(), host.clone());
                let look = move || post.send((name.clone(), look_up(&name, own)));
                let thread = thread::Builder::new().name("lookup".into()).spawn(look);
                self.pending.extend(thread.ok().map(|_| host));
            }
        }
    }
}

/// A host with both kinds of address listens on IPv4 (see [`bind`]), so that comes first.
fn look_up(host: &str, own: SocketAddr) -> Result<SocketAddr, String> {
    let has_both = own.ip() == Ipv6Addr::UNSPECIFIED;
    let found = host.to_socket_addrs().map_err(|error| error.to_string())?;
    let usable = found.filter(|address| has_both || address.is_ipv6() == own.is_ipv6());
    let first = usable.min_by_key(SocketAddr::is_ipv6);
    first.ok_or_else(|| "it has no address of this node's IP version".into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_loopback_address_that_is_absent_is_not_bound_on_every_interface() {
        let only_any = |it: SocketAddr| match it.ip().is_unspecified() {
            true => Ok(()),
            false => Err(ErrorKind::AddrNotAvailable.into()),
        };
        assert!(bind("203.0.113.9:7000", only_any).is_ok());
        assert!(bind("[::1]:7000", only_any).is_err());
    }
}
