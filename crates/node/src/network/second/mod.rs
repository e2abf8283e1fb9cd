//! A station's second link.
//!
//! The station has one set of connections, which it sends by the link that the `chooser` names. To a
//! witness a move is only a change of address. Both sockets are always read, so a move loses nothing
//! that is under way.
//!
//! A *probe* is a knock for a connection that does not exist, which a witness answers without keeping
//! anything. Each has a random number, so no witness can answer for another, or before it is asked.

mod chooser;
mod socket;

use std::collections::VecDeque;
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::Result;
use basin_reading::warning::Warning;
use basin_reading::{NodeKey, ReachId};
use basin_transport::envelope::{Content, Envelope, Id};
use basin_transport::{Contact, Transport, Versions};
use rustix::event::epoll;
use tracing::{info, warn};

use self::chooser::{Chooser, Link};
use self::socket::Socket;
pub use self::socket::second_link_obstacle;
use super::batches;
use crate::config::SecondLink;
use crate::lock;

/// A link whose answers take longer counts as dead.
const LONGEST_PROBE: Duration = Duration::from_secs(20);

pub struct TwoLinks {
    reach: ReachId,
    period: Duration,
    first: UdpSocket,
    first_address: SocketAddr,
    name: SecondLink,
    /// Readable while either socket is.
    either: OwnedFd,
    state: Mutex<State>,
}

struct State {
    chooser: Chooser,
    second: Result<Arc<Socket>>,
    /// Those that await an answer, the oldest first.
    probes: VecDeque<Probe>,
    /// See [`socket::is_routed_by`].
    is_rerouted: bool,
    look_at_routes_at: Instant,
    logged: Option<Warning>,
}

struct Probe {
    id: Id,
    link: Link,
    witness: NodeKey,
    sent_at: Instant,
}

impl State {
    fn is_on_second(&self) -> bool {
        self.chooser.in_use() == Link::Second || self.is_rerouted
    }
}

impl AsFd for TwoLinks {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.either.as_fd()
    }
}

impl TwoLinks {
    pub fn new(first: &UdpSocket, name: SecondLink, transport: &Transport) -> io::Result<Self> {
        let (settings, now) = (transport.settings(), Instant::now());
        let either = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        watch(&either, first)?;
        let state = Mutex::new(State {
            chooser: Chooser::new(settings.period, now),
            second: open(&either, &name),
            probes: VecDeque::new(),
            is_rerouted: false,
            look_at_routes_at: now,
            logged: None,
        });
        let (reach, period) = (settings.reach, settings.period);
        let (first, first_address) = (first.try_clone()?, first.local_addr()?);
        Ok(Self { reach, period, first, first_address, name, either, state })
    }

    /// By the link in use.
    pub fn send(&self, packets: &[(SocketAddr, Vec<u8>)]) {
        let state = lock(&self.state);
        self.send_by(state.chooser.in_use(), &state, packets);
    }

    fn send_by(&self, link: Link, state: &State, packets: &[(SocketAddr, Vec<u8>)]) {
        match (link, &state.second) {
            (Link::First, _) => batches::send(&self.first, self.first_address, packets),
            (Link::Second, Ok(socket)) => batches::send(&socket.udp, socket.address, packets),
            (Link::Second, Err(_)) => {}
        }
    }

    /// Hands over a batch from each socket, less the answers to probes. Returns the larger one's size.
    pub fn receive(&self, mut take: impl FnMut(SocketAddr, &[u8])) -> usize {
        let second = lock(&self.state).second.as_ref().ok().cloned();
        let mut read = |link, udp: &UdpSocket| {
            // The two sockets may be of different versions of IP. Headers keep the length of the last
            // address, so shared ones would cut a longer address short.
            let mut headers = (link == Link::Second).then(batches::fresh_headers);
            batches::receive_into(headers.as_mut(), udp, |source, packet, _| {
                if self.hear(link, packet).is_none() {
                    take(source, packet);
                }
            })
        };
        read(Link::First, &self.first).max(second.map_or(0, |it| read(Link::Second, &it.udp)))
    }

    /// Returns the witness whose probe the packet answers.
    fn hear(&self, link: Link, packet: &[u8]) -> Option<NodeKey> {
        let (id, mut state) = (Envelope::decode(packet)?.id, lock(&self.state));
        let at = state.probes.iter().position(|it| (it.id, it.link) == (id, link));
        let probe = at.and_then(|at| state.probes.remove(at)).map(|it| (it.witness, it.sent_at));
        state.chooser.hear(link, probe, Instant::now());
        probe.map(|(witness, _)| witness)
    }

    /// Probes, and changes links if need be. Returns when it must be called again at the latest.
    pub fn review(&self, transport: &mut Transport, now: Instant) -> Instant {
        let (contacts, state) = (Vec::from_iter(transport.contacts()), &mut *lock(&self.state));
        let former = state.chooser.in_use();
        state.probes.retain(|it| {
            now < it.sent_at + LONGEST_PROBE && contacts.iter().any(|to| to.key == it.witness)
        });
        for link in state.chooser.review(&contacts, now) {
            self.probe(link, &contacts, state, now);
        }
        let has_moved = state.chooser.in_use() != former;
        if has_moved {
            transport.change_path(now);
        }
        if has_moved || state.look_at_routes_at <= now {
            state.look_at_routes_at = now + self.period;
            let is_rerouted = |to| socket::is_routed_by(&self.name, self.first_address.ip(), to);
            let mut addresses = contacts.iter().filter_map(|it| it.address).peekable();
            state.is_rerouted = addresses.peek().is_some() && addresses.all(is_rerouted);
            self.log(state);
        }
        state.chooser.review_at(now)
    }

    fn probe(&self, link: Link, contacts: &[Contact], state: &mut State, now: Instant) {
        if link == Link::Second && !state.second.as_ref().is_ok_and(|it| it.is_still_of(&self.name))
        {
            state.second = open(&self.either, &self.name);
        }
        let knocks = Vec::from_iter(contacts.iter().filter_map(|contact| {
            let id = Id::random();
            state.probes.push_back(Probe { id, link, witness: contact.key, sent_at: now });
            let content = Content::Knock(Versions::SPOKEN);
            Some((contact.address?, Envelope { reach: self.reach, id, content }.encode()))
        }));
        self.send_by(link, state, &knocks);
    }

    fn log(&self, state: &mut State) {
        let warning = self.use_warning_of(state).or_else(|| self.test_warning_of(state));
        match &warning {
            _ if warning == state.logged => {}
            Some(warning) => warn!("{warning}"),
            None => info!("it is on its first link, and its second is idle"),
        }
        state.logged = warning;
    }

    /// That the second link is in use, and that it has failed its test.
    pub fn warnings(&self) -> [Option<Warning>; 2] {
        let state = lock(&self.state);
        [self.use_warning_of(&state), self.test_warning_of(&state)]
    }

    fn use_warning_of(&self, state: &State) -> Option<Warning> {
        state.is_on_second().then(|| Warning::OnSecondLink(self.name.to_string().into()))
    }

    fn test_warning_of(&self, state: &State) -> Option<Warning> {
        state.chooser.has_failed_test().then(|| {
            let why = state.second.as_ref().err().map(|error| format!("{error:#}"));
            let why = why.as_deref().unwrap_or("the witnesses do not answer there");
            Warning::SecondLinkBroken { link: self.name.to_string().into(), why: why.into() }
        })
    }
}

fn open(either: &OwnedFd, name: &SecondLink) -> Result<Arc<Socket>> {
    let socket = Socket::open(name)?;
    watch(either, &socket.udp)?;
    Ok(socket.into())
}

/// A socket leaves the set when it is closed.
fn watch(either: &OwnedFd, udp: &UdpSocket) -> io::Result<()> {
    Ok(epoll::add(either, udp, epoll::EventData::new_u64(0), epoll::EventFlags::IN)?)
}
