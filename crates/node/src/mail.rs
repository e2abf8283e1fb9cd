//! Bounded queues from other threads to the protocol's, and the bell that wakes it for them.

use std::io::{self, Read, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, SyncSender};

use basin_archive::Request;
use basin_reading::ReachId;

const MAX_WAITING_ORDERS: usize = 8;
const MAX_WAITING_READINGS: usize = 64;
const MAX_WAITING_WANTS: usize = 256;

type Letter = (ReachId, Request);

pub struct Bell {
    ear: UnixStream,
    rope: Arc<UnixStream>,
}

impl Bell {
    pub fn new() -> io::Result<Self> {
        let (ear, rope) = UnixStream::pair()?;
        ear.set_nonblocking(true)?;
        rope.set_nonblocking(true)?;
        Ok(Self { ear, rope: Arc::new(rope) })
    }

    pub fn mailbox<T>(&self, capacity: usize) -> (Post<T>, Receiver<T>) {
        let (sender, receiver) = mpsc::sync_channel(capacity);
        (Post { sender, rope: Arc::clone(&self.rope) }, receiver)
    }

    pub fn desk(&self) -> (Desk, Requests) {
        let [(orders, a), (readings, b), (wants, c)] =
            [MAX_WAITING_ORDERS, MAX_WAITING_READINGS, MAX_WAITING_WANTS]
                .map(|it| self.mailbox(it));
        (Desk { orders, readings, wants }, Requests([a, b, c]))
    }

    /// A socket that rings the bell when it is written to.
    pub fn rope(&self) -> io::Result<UnixStream> {
        self.rope.try_clone()
    }

    pub fn hush(&self) {
        // What is left, or an interruption, only causes one more wake-up.
        let _rings = (&self.ear).read(&mut [0; 256]);
    }
}

impl AsFd for Bell {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.ear.as_fd()
    }
}

pub struct Post<T> {
    sender: SyncSender<T>,
    rope: Arc<UnixStream>,
}

impl<T> Post<T> {
    /// Never waits: a full mailbox drops the letter.
    pub fn send(&self, letter: T) {
        if self.sender.try_send(letter).is_ok() {
            // If the socket is full, the bell is ringing already.
            (&*self.rope).write_all(&[0]).ok();
        }
    }
}

impl<T> Clone for Post<T> {
    fn clone(&self) -> Self {
        Self { sender: self.sender.clone(), rope: Arc::clone(&self.rope) }
    }
}

/// Where HTTP clients leave requests. Each kind has its own queue, so that a crowd keeps out
/// neither the authority nor a relay that brings a hoarded reading.
pub struct Desk {
    orders: Post<Letter>,
    readings: Post<Letter>,
    wants: Post<Letter>,
}

impl Desk {
    pub fn hand_in(&self, reach: ReachId, request: Request) {
        let post = match request {
            Request::Order { .. } => &self.orders,
            Request::Reading(_) => &self.readings,
            Request::Wanted(_) => &self.wants,
        };
        post.send((reach, request));
    }
}

/// The other side of a [`Desk`].
pub struct Requests([Receiver<Letter>; 3]);

impl Requests {
    pub fn oldest_of_each_kind(&self) -> Vec<Letter> {
        self.0.iter().filter_map(|queue| queue.try_recv().ok()).collect()
    }
}

#[cfg(test)]
mod tests {
    use basin_protocol::Identity;
    use basin_reading::{GroupKey, Reading, Schedule, SignedReading};
    use tokio::sync::oneshot;

    use super::*;

    const REACH: ReachId = ReachId(1);

    fn reading() -> Request {
        let reading = Reading::new(REACH, Schedule { period_ms: 5000, phase_ms: 0 }, 7, 3400);
        let signer = Identity::from_seed(&[1; 32].into());
        let signed =
            SignedReading { reading, signature: signer.sign(reading.message().as_bytes()) };
        Request::Reading(
            signed.into_genuine(&GroupKey::from_bytes(&signer.key().0).unwrap()).unwrap(),
        )
    }

    #[test]
    fn a_crowd_keeps_out_neither_a_reading_nor_an_order() {
        let bell = Bell::new().unwrap();
        let (desk, requests) = bell.desk();
        (0..1000).for_each(|epoch| desk.hand_in(REACH, Request::Wanted(epoch)));
        (0..1000).for_each(|_| desk.hand_in(REACH, reading()));
        desk.hand_in(REACH, Request::Order { bytes: "swap".into(), ruling: oneshot::channel().0 });
        assert!(matches!(
            requests.oldest_of_each_kind()[..],
            [(_, Request::Order { .. }), (_, Request::Reading(_)), (_, Request::Wanted(0))]
        ));
    }
}
