//! Looking up the witnesses' host names.
//!
//! A name server may take seconds, so each name is looked up on a thread that lasts no longer than that.
//! A witness's reaches mostly name the same hosts, and share the thread and its answer.
//! Meanwhile the node knocks where the name last led.

use std::collections::BTreeMap;
use std::net::{Ipv6Addr, SocketAddr};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use basin_reading::ReachId;

use super::Links;
use super::address::lack_of_route;
use crate::lock;
use crate::mail::Ringer;

/// How often the names of witnesses that are not connected are looked up again.
const LOOKUP_INTERVAL: Duration = Duration::from_secs(2);

type Found = Result<Vec<SocketAddr>, String>;

#[derive(Default)]
struct Name {
    found: Option<(Found, Instant)>,
    /// A lookup runs while there are any.
    askers: BTreeMap<ReachId, Ringer>,
}

/// The lookups of all reaches.
#[derive(Default)]
pub struct Names(Arc<Mutex<BTreeMap<String, Name>>>);

impl Names {
    /// An answer from `since` or later. If there is none yet, the asker is rung once there is.
    fn find(
        &self,
        (host, since): (&str, Instant),
        (reach, ringer): (ReachId, &Ringer),
        look_up: impl FnOnce(&str) -> Found + Send + 'static,
    ) -> Option<Found> {
        let mut names = lock(&self.0);
        let name = names.entry(host.into()).or_default();
        if let Some((found, _)) = name.found.as_ref().filter(|(_, at)| since <= *at) {
            return Some(found.clone());
        }
        if name.askers.is_empty() {
            let (names, host) = (Arc::clone(&self.0), host.to_owned());
            let work = move || {
                let found = Some((look_up(&host), Instant::now()));
                let asked = lock(&names).insert(host, Name { found, askers: BTreeMap::new() });
                asked.unwrap_or_default().askers.values().for_each(Ringer::ring);
            };
            if let Err(error) = thread::Builder::new().name("lookup".into()).spawn(work) {
                return Some(Err(error.to_string()));
            }
        }
        name.askers.insert(reach, ringer.clone());
        None
    }
}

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
        let asker = (endpoint.reach, &endpoint.ringer);
        self.pending.retain(|host, since| {
            let book = Arc::clone(&network.book);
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
    use std::sync::mpsc;

    use basin_protocol::Identity;
    use basin_protocol::machine::Peer;
    use basin_reading::Member;
    use basin_transport::{Settings, Transport, Versions};

    use super::*;
    use crate::network::{AddressBook, Network};

    #[test]
    fn a_thousand_reaches_share_one_lookup_and_a_stale_answer_is_not_given() {
        let (names, since) = (Names::default(), Instant::now());
        let ((ring, rung), (answer, answered)) = (mpsc::channel(), mpsc::channel::<Found>());
        let (ringer, answered) =
            (Ringer::new(move || ring.send(()).unwrap()), Mutex::new(answered));
        let answered = Arc::new(answered);
        let find = |reach, since| {
            let answered = Arc::clone(&answered);
            let look_up = move |_: &str| lock(&answered).recv().unwrap();
            names.find(("w1:7000", since), (ReachId(reach), &ringer), look_up)
        };
        assert!((1..=1000).all(|reach| find(reach, since).is_none()));
        assert_eq!(Arc::strong_count(&answered), 2, "more than one lookup runs");
        answer.send(Err("first".into())).unwrap();
        assert_eq!(rung.iter().take(1000).count(), 1000);
        assert_eq!(find(7, since), Some(Err("first".into())));

        let later = Instant::now();
        assert_eq!(find(7, later), None);
        answer.send(Err("second".into())).unwrap();
        rung.recv().unwrap();
        assert_eq!(find(7, later), Some(Err("second".into())));
    }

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
