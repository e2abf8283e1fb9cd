//! Moving a connection to the bulk threads for one answer, and back once all of that is sent.
//!
//! Writing a long answer costs as much as making it, so the whole connection moves and not only the
//! handler. Its next request may be a dam's, as on a cache's connection, so it does not stay there.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};
use std::time::Duration;

use axum::body::Body;
use axum::response::Response;
use futures_util::{pending, poll};
use http_body_util::BodyExt;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::task::{JoinSet, yield_now};

use super::memory::Share;
use super::subscriber::Subscription;
use crate::lock;

/// How far a connection has got with its answer. Clones share it.
#[derive(Clone, Default)]
pub struct Progress(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    /// Where the connection takes its turns, while its answer is for the bulk threads.
    queue: Option<Arc<Semaphore>>,
    awaits_first_turn: bool,
    /// The HTTP library has been given all of the answer that it is to send.
    is_made: bool,
    /// A request has been read since the connection was last woken.
    has_asked: bool,
    /// The memory of the answers that are not yet all sent.
    reserved: Vec<Share>,
    /// What the socket is to take for its stall timeout, before it next writes.
    stall_timeout: Option<Duration>,
    subscription: Option<Subscription>,
}

impl Progress {
    /// Requests that come in one packet get one turn each, like everybody's.
    pub async fn begin_answer(&self) {
        if std::mem::replace(&mut lock(&self.0).has_asked, true) {
            yield_now().await;
        }
    }

    /// Returns on a bulk thread. It needs no waking, since `drive` polls the connection there.
    pub async fn move_to_bulk(&self, queue: Arc<Semaphore>) {
        {
            let mut state = lock(&self.0);
            (state.queue, state.awaits_first_turn, state.is_made) = (Some(queue), true, false);
        }
        while lock(&self.0).awaits_first_turn {
            pending!();
        }
    }

    /// A client that takes nothing for so long is dropped.
    pub fn set_stall_timeout(&self, timeout: Duration) {
        lock(&self.0).stall_timeout = Some(timeout);
    }

    pub fn hold_until_sent(&self, memory: Share) {
        lock(&self.0).reserved.push(memory);
    }

    /// The HTTP library drops a body once it has taken the last of it.
    pub fn end_with(&self, response: Response) -> Response {
        if self.queue().is_none() {
            return response;
        }
        let unmade = Unmade(self.clone());
        let keep = move |error| {
            let _kept = &unmade;
            error
        };
        response.map(|body| Body::new(body.map_err(keep)))
    }

    /// The HTTP library sends only the head of this answer.
    pub fn end_with_stream(&self, subscription: Subscription) {
        let mut state = lock(&self.0);
        (state.subscription, state.is_made) = (Some(subscription), true);
    }

    /// Runs the connection to its end, or else until it has sent the head of a stream.
    pub async fn drive<C>(&self, mut connection: C, bulk: &Handle) -> Option<(C, Subscription)>
    where
        C: Future + Unpin + Send + 'static,
    {
        loop {
            lock(&self.0).has_asked = false;
            if poll!(&mut connection).is_ready() {
                return None;
            }
            if lock(&self.0).queue.is_some() {
                // Dropping the set ends its task, so an evicted connection closes wherever it is.
                let mut moved = JoinSet::new();
                moved.spawn_on(self.clone().drive_in_turns(connection), bulk);
                connection = moved.join_next().await?.ok()??;
            } else if let Some(subscription) = self.take_begun_stream() {
                return Some((connection, subscription));
            } else {
                pending!();
            }
        }
    }

    fn take_begun_stream(&self) -> Option<Subscription> {
        let mut state = lock(&self.0);
        if state.is_made { None } else { state.subscription.take() }
    }

    fn queue(&self) -> Option<Arc<Semaphore>> {
        lock(&self.0).queue.clone()
    }

    /// No turn is held while the connection waits for its client, the witnesses or anything else.
    async fn drive_in_turns<C: Future + Unpin>(self, mut connection: C) -> Option<C> {
        while let Some(queue) = self.queue() {
            let is_free = queue.available_permits() > 0;
            let turn = queue.acquire().await;
            if is_free {
                // The rest of a crowd now joins this queue, and so leaves the runtime's.
                yield_now().await;
            }
            lock(&self.0).awaits_first_turn = false;
            if poll!(&mut connection).is_ready() {
                return None;
            }
            drop(turn);
            if self.queue().is_some() && !lock(&self.0).awaits_first_turn {
                pending!();
            }
        }
        Some(connection)
    }
}

struct Unmade(Progress);

impl Drop for Unmade {
    fn drop(&mut self) {
        lock(&self.0.0).is_made = true;
    }
}

/// A socket that tells when an answer is sent: the HTTP library flushes it once its own buffer is empty.
pub struct Watched(pub TcpStream, pub Progress);

impl Watched {
    fn take_stall_timeout(&self) {
        #[cfg(target_os = "linux")]
        if let Some(timeout) = lock(&self.1.0).stall_timeout.take() {
            socket2::SockRef::from(&self.0).set_tcp_user_timeout(Some(timeout)).ok();
        }
    }
}

type Polled<T> = Poll<io::Result<T>>;

impl AsyncWrite for Watched {
    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Polled<()> {
        let mut state = lock(&self.1.0);
        if std::mem::take(&mut state.is_made) {
            (state.queue, state.reserved) = (None, Vec::new());
        }
        Poll::Ready(Ok(()))
    }

    fn poll_write(mut self: Pin<&mut Self>, task: &mut Context, bytes: &[u8]) -> Polled<usize> {
        self.take_stall_timeout();
        Pin::new(&mut self.0).poll_write(task, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        task: &mut Context,
        slices: &[IoSlice],
    ) -> Polled<usize> {
        self.take_stall_timeout();
        Pin::new(&mut self.0).poll_write_vectored(task, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, task: &mut Context) -> Polled<()> {
        Pin::new(&mut self.0).poll_shutdown(task)
    }
}

impl AsyncRead for Watched {
    fn poll_read(mut self: Pin<&mut Self>, task: &mut Context, into: &mut ReadBuf) -> Polled<()> {
        Pin::new(&mut self.0).poll_read(task, into)
    }
}
