//! Moving a connection to the bulk threads for one answer, and back once all of that is sent.
//!
//! Writing a long answer costs as much as making it, so the whole connection moves and not only the
//! handler. Its next request may be a dam's, as on a cache's connection, so it does not stay there.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};

use axum::body::Body;
use axum::response::Response;
use basin_archive::lock;
use futures_util::{FutureExt, pending, poll};
use http_body_util::BodyExt;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::task::{JoinSet, yield_now};

use super::memory::Share;
use super::queues::Queue;
use super::subscriber::Subscription;
use super::threads::Threads;

/// A change of threads costs more than a part of an answer, so a turn on the pool makes several.
const TURN_ASIDE: Duration = Duration::from_millis(1);

/// How far a connection has got with its answer. Clones share it.
#[derive(Clone, Default)]
pub struct Progress(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    /// Where the connection takes its turns, while its answer is for the bulk threads.
    queue: Option<Arc<Queue>>,
    awaits_first_turn: bool,
    may_read_the_disk: bool,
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
    pub async fn move_to_bulk(&self, queue: Arc<Queue>, may_read_the_disk: bool) {
        {
            let mut state = lock(&self.0);
            (state.queue, state.awaits_first_turn, state.is_made) = (Some(queue), true, false);
            state.may_read_the_disk = may_read_the_disk;
        }
        while lock(&self.0).awaits_first_turn {
            pending!();
        }
    }

    /// Returns on a thread that may wait for the disk.
    pub async fn move_aside(&self) {
        if let Some(queue) = self.queue().filter(|_| !lock(&self.0).may_read_the_disk) {
            self.move_to_bulk(queue, true).await;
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
    pub async fn drive<C>(&self, mut connection: C, threads: &Threads) -> Option<(C, Subscription)>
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
                moved.spawn_on(
                    self.clone().drive_in_turns(connection, threads.clone()),
                    &threads.bulk,
                );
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

    fn queue(&self) -> Option<Arc<Queue>> {
        lock(&self.0).queue.clone()
    }

    /// No turn is held while the connection waits for its client, the witnesses or anything else.
    async fn drive_in_turns<C>(self, mut connection: C, threads: Threads) -> Option<C>
    where
        C: Future + Unpin + Send + 'static,
    {
        let woken = Arc::new(Woken::default());
        while let Some(queue) = self.queue() {
            let goes_aside = lock(&self.0).may_read_the_disk;
            let (progress, wakes, running) = (self.clone(), woken.clone(), threads.clone());
            let turn = move || {
                // A timer panics if it is polled after its runtime has stopped.
                let _running = running;
                progress.take_turn(
                    connection,
                    &wakes,
                    if goes_aside { TURN_ASIDE } else { Duration::ZERO },
                )
            };
            connection = match goes_aside {
                true => queue.run_aside(turn).await??,
                false => queue.run_here(turn).await?,
            };
            if self.is_within_an_answer() {
                woken.0.notified().await;
            }
        }
        Some(connection)
    }

    /// Polls the connection once, and for so long again while it has more of the same answer. `None` at its end.
    fn take_turn<C: Future + Unpin>(
        &self,
        mut connection: C,
        woken: &Arc<Woken>,
        length: Duration,
    ) -> Option<C> {
        let (waker, began) = (Waker::from(woken.clone()), Instant::now());
        lock(&self.0).awaits_first_turn = false;
        while connection.poll_unpin(&mut Context::from_waker(&waker)).is_pending() {
            let may_go_on = began.elapsed() < length && self.is_within_an_answer();
            if !may_go_on || woken.0.notified().now_or_never().is_none() {
                return Some(connection);
            }
        }
        None
    }

    fn is_within_an_answer(&self) -> bool {
        let state = lock(&self.0);
        state.queue.is_some() && !state.awaits_first_turn
    }
}

/// Remembers that a connection wants another turn, even if it says so during one.
#[derive(Default)]
struct Woken(Notify);

impl Wake for Woken {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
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
