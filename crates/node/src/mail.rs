//! Bounded queues from other threads to a reach, and the ways to wake a reach or the first thread.

use std::io::{self, Read, Write};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::time::Duration;

use basin_server::Request;

/// The server keeps the rest waiting.
const MAX_WAITING_ORDERS: usize = 1;
const MAX_WAITING_WANTS: usize = 256;
/// The server runs one round at a time, and repeats a nonce that gets no answer.
const MAX_WAITING_NONCES: usize = 4;
/// One status serves all who wait for it.
const MAX_WAITING_STATUSES: usize = 1;

/// Wakes a reach or a [`Bell`]'s thread, from any thread.
#[derive(Clone)]
pub struct Ringer(Arc<dyn Fn() + Send + Sync>);

impl Ringer {
    pub fn new(ring: impl Fn() + Send + Sync + 'static) -> Self {
        Self(Arc::new(ring))
    }

    pub fn ring(&self) {
        self.0();
    }

    pub fn mailbox<T>(&self, capacity: usize) -> (Post<T>, Receiver<T>) {
        let (sender, receiver) = mpsc::sync_channel(capacity);
        (Post { sender, ringer: self.clone() }, receiver)
    }

    pub fn desk(&self) -> (Desk, Requests) {
        let capacities = [
            MAX_WAITING_ORDERS,
            MAX_WAITING_WANTS,
            MAX_WAITING_NONCES,
            MAX_WAITING_STATUSES,
            1,
            MAX_WAITING_NONCES,
        ];
        let may_have_some = Arc::new(AtomicBool::new(false));
        let (flag, reach) = (Arc::clone(&may_have_some), self.clone());
        let ringer = Self::new(move || {
            flag.store(true, SeqCst);
            reach.ring();
        });
        let [(orders, a), (wants, b), (nonces, c), (statuses, d), (reports, e), (challenges, f)] =
            capacities.map(|capacity| ringer.mailbox(capacity));
        (
            Desk { orders, wants, nonces, statuses, reports, challenges },
            Requests { queues: [a, b, c, d, e, f], may_have_some },
        )
    }
}

/// What the first thread sleeps on. It is a socket, so that a signal's handler can ring it.
pub struct Bell {
    ear: UnixStream,
    rope: Arc<UnixStream>,
}

impl Bell {
    pub fn new() -> io::Result<Self> {
        let (ear, rope) = UnixStream::pair()?;
        rope.set_nonblocking(true)?;
        Ok(Self { ear, rope: rope.into() })
    }

    pub fn ringer(&self) -> Ringer {
        let rope = Arc::clone(&self.rope);
        // If the socket is full, the bell is ringing already.
        Ringer::new(move || _ = (&*rope).write_all(&[0]))
    }

    /// A socket that rings the bell when it is written to.
    pub fn rope(&self) -> io::Result<UnixStream> {
        self.rope.try_clone()
    }

    /// Sleeps until it rings, and returns whether it has. What is left only causes one more wake-up.
    pub fn wait(&self, patience: Option<Duration>) -> bool {
        self.ear.set_read_timeout(patience).ok();
        (&self.ear).read(&mut [0; 256]).is_ok()
    }
}

pub struct Post<T> {
    sender: SyncSender<T>,
    ringer: Ringer,
}

impl<T> Post<T> {
    /// Never waits: a full mailbox drops the letter.
    pub fn send(&self, letter: T) {
        if self.sender.try_send(letter).is_ok() {
            self.ringer.ring();
        }
    }
}

impl<T> Clone for Post<T> {
    fn clone(&self) -> Self {
        Self { sender: self.sender.clone(), ringer: self.ringer.clone() }
    }
}

/// Where HTTP clients leave requests. Each kind has its own queue, so that a crowd cannot keep out
/// the authority.
#[derive(Clone)]
pub struct Desk {
    orders: Post<Request>,
    wants: Post<Request>,
    nonces: Post<Request>,
    statuses: Post<Request>,
    reports: Post<Request>,
    challenges: Post<Request>,
}

impl Desk {
    pub fn hand_in(&self, request: Request) {
        match request {
            Request::Order { .. } => self.orders.send(request),
            Request::Wanted(_) => self.wants.send(request),
            Request::Present(_) => self.nonces.send(request),
            Request::Challenge(..) => self.challenges.send(request),
            Request::Status => self.statuses.send(request),
            Request::Reports => self.reports.send(request),
        }
    }
}

/// The other side of a [`Desk`].
pub struct Requests {
    queues: [Receiver<Request>; 6],
    /// It spares most turns a look into each queue.
    may_have_some: Arc<AtomicBool>,
}

impl Requests {
    pub fn oldest_of_each_kind(&self) -> Vec<Request> {
        if !self.may_have_some.swap(false, SeqCst) {
            return Vec::new();
        }
        let oldest = Vec::from_iter(self.queues.iter().filter_map(|queue| queue.try_recv().ok()));
        self.may_have_some.fetch_or(!oldest.is_empty(), SeqCst);
        oldest
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpStream;
    use std::time::Duration;

    use basin_archive::Archive;
    use basin_reading::{ReachId, Schedule};
    use basin_server::{Limits, Server};

    use super::*;

    /// The reach's thread is busy until all have been sent.
    #[test]
    fn neither_a_crowd_nor_a_strangers_orders_keep_out_the_authoritys() {
        let (dir, schedule) =
            (tempfile::tempdir().unwrap(), Schedule { period_ms: 5000, phase_ms: 0 });
        let archive = Archive::open(dir.path(), ReachId(1), schedule).unwrap();
        let (ringer, listener) = (Ringer::new(|| ()), basin_server::listen("127.0.0.1:0").unwrap());
        let ((desk, requests), address) = (ringer.desk(), listener.local_addr().unwrap());
        (0..1000).for_each(|epoch| desk.hand_in(Request::Wanted(epoch)));
        let (tell, handed_in) = mpsc::channel();
        let server = Server::new([archive], Limits::node(1)).on_request(move |_, it| {
            if !matches!(it, Request::Present(_)) {
                desk.hand_in(it);
                tell.send(()).ok();
            }
        });
        let _server = server.spawn(listener).unwrap();
        let post = |order: &str| {
            let mut client = TcpStream::connect(address).unwrap();
            let head = "POST /v1/reaches/r01/orders HTTP/1.0\r\ncontent-length: 4";
            client.write_all(format!("{head}\r\n\r\n{order}").as_bytes()).unwrap();
            client
        };
        let _first = post("junk");
        handed_in.recv().unwrap();
        let oldest = requests.oldest_of_each_kind();
        assert!(matches!(oldest[..], [Request::Order { .. }, Request::Wanted(0)]));
        drop(oldest);

        let _strangers = ["junk"; 40].map(post);
        let authority = post("swap");
        std::thread::sleep(Duration::from_millis(200));
        authority.set_nonblocking(true).unwrap();
        let mut answer = [0; 12];
        while (&authority).read(&mut answer).is_err() {
            for request in requests.oldest_of_each_kind() {
                if let Request::Order { ruling, .. } = request {
                    ruling.give(Ok(()));
                }
            }
        }
        assert_eq!(&answer, b"HTTP/1.0 200");
    }
}
