//! Looking up the witnesses' host names.
//!
//! A witness's reaches mostly name the same hosts, and share each [lookup](basin_api::names), which may take seconds.
//! Meanwhile the node knocks where the name last led.

use std::collections::BTreeMap;
use std::net::{Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use basin_api::names::Found;

use super::Links;
use super::address::lack_of_route;

/// How often the names of witnesses that are not connected are looked up again.
const LOOKUP_INTERVAL: Duration = Duration::from_secs(2);

/// Finds the addresses of one reach's witnesses.
pub struct Locator {
    /// Each with the time of the oldest answer that will do.
    pending: BTreeMap<String, Instant>,
    due_at: Instant,
}

impl Locator {
    pub fn new() -> Self {
        Self { pending: BTreeMap::new(), due_at: Instant::now() }
    }

    pub fn look_soon(&mut self) {
        self.due_at = Instant::now();
    }

    pub fn run(&mut self, links: &Links) {
        let (now, Links { network, endpoint }) = (Instant::now(), links);
        let locate = |host: &str, found: Found| {
            let found = found.and_then(|it| usable(it, network.address));
            // A second link has routes of its own.
            let on_one_link = found.as_deref().ok().filter(|_| network.second_link.is_none());
            let no_route = on_one_link.and_then(lack_of_route);
            links.with(|transport, now| {
                transport.locate(host, &found, now);
                transport.note_route(host, no_route.as_deref());
            });
        };
        if self.due_at <= now {
            self.due_at = now + LOOKUP_INTERVAL;
            let since = now.checked_sub(LOOKUP_INTERVAL / 2).unwrap_or(now);
            for host in links.with(|transport, _| transport.hosts_to_locate()) {
                network.book.last(&host).into_iter().for_each(|it| locate(&host, Ok(it)));
                self.pending.entry(host).or_insert(since);
            }
        }
        self.pending.retain(|host, since| {
            let (book, ringer) = (Arc::clone(&network.book), endpoint.ringer.clone());
            let asker = (endpoint.reach.0, move || ringer.ring());
            let look_up = move |it: &str| book.look_up(it).map_err(|error| error.to_string());
            let found = match host.parse() {
                Ok(address) => Some(Ok(vec![address])),
                Err(_) => network.names.find((host, *since), asker, look_up),
            };
            found.map(|it| locate(host, it)).is_none()
        });
    }
}

/// The addresses that a socket at `own` can send to, with IPv4 first.
fn usable(mut found: Vec<SocketAddr>, own: SocketAddr) -> Found {
    /// A station pays for a knock at each.
    const MOST: usize = 8;
    let has_both = own.ip() == Ipv6Addr::UNSPECIFIED;
    found.retain(|address| has_both || address.is_ipv6() == own.is_ipv6());
    found.sort_unstable();
    found.dedup();
    found.truncate(MOST);
    Some(found)
        .filter(|it| !it.is_empty())
        .ok_or("it has no address of this node's IP version".into())
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;

    use basin_protocol::Identity;
    use basin_protocol::machine::Peer;
    use basin_reading::{Member, ReachId};
    use basin_transport::{Settings, Transport, Versions};

    use super::*;
    use crate::mail::Ringer;
    use crate::network::{AddressBook, Network};

    #[test]
    fn a_station_that_starts_without_a_name_server_knocks_where_the_name_last_led() {
        // No name server is asked for a name with a zero in it.
        let (host, dir) = ("w\0:7000", tempfile::tempdir().unwrap());
        let [witness, own] = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        AddressBook::open(dir.path()).note(host, &[witness.local_addr().unwrap()]);

        let (reach, now, period) = (ReachId(1), Instant::now(), Duration::from_secs(5));
        let settings = Settings {
            reach,
            period,
            listens: false,
            link_kbit_s: 1000,
            versions: Versions::SPOKEN,
        };
        let [me, other] = [1, 2].map(|seed| Identity::from_seed(&[seed; 32].into()));
        let mut transport = Transport::new(me.into(), settings, now);
        let member =
            Member { name: "w".into(), key: other.key(), peer: host.into(), http: host.into() };
        transport
            .set_peers(&[Peer { member: member.into(), is_witness: true, is_expected: true }], now);
        let network = Arc::new(Network::new(own, false, None, dir.path()).unwrap());
        let links = network.add(reach, transport, Ringer::new(|| ())).unwrap();
        Locator::new().run(&links);
        links.with(Transport::flush);
        witness.set_read_timeout(Some(period)).unwrap();
        assert!(witness.recv(&mut [0; 64]).is_ok());
    }
}
