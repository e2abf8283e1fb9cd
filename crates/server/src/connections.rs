//! Accepting connections, within bounds that a hostile client cannot use against an honest one.
//!
//! When the server is full, a newcomer waits until a connection ends or has had its chance to be
//! answered, and then takes its place. Meanwhile every answer closes its connection, so that honest
//! clients take turns without errors. Accepting never stops, so that `places` decides whose turn it is.

use std::future::poll_fn;
use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, ToSocketAddrs};
use std::sync::{Arc, Mutex};
use std::task::Context;
use std::time::Duration;

use axum::Router;
use axum::body::{Body, HttpBody};
use axum::http::header::{ACCESS_CONTROL_ALLOW_ORIGIN, CONNECTION, CONTENT_LENGTH, CONTENT_TYPE};
use axum::http::{HeaderValue, Method, StatusCode, Version};
use axum::response::{IntoResponse, Response};
use basin_api::wire::WITH_REPORTS;
use basin_archive::lock;
use bytes::Bytes;
use futures_util::stream::pending;
use futures_util::{FutureExt, TryFutureExt};
use hyper::Request;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use socket2::{Domain, SockRef, Socket, Type};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};

use super::answer::Refusal;
use super::memory::AnswerMemory;
use super::origin::Origin;
use super::pacer::{Pacer, Uplink};
use super::places::{Places, Ticket, Waiting};
use super::progress::{Progress, Watched};
use super::subscriber::Subscription;
use super::threads::Threads;
use super::{Limits, stream};

const BACKLOG: i32 = 4096;
/// For a request's headers, and so also for an idle connection.
const HEADER_TIMEOUT: Duration = Duration::from_secs(20);
/// A client that takes nothing for so long is dropped.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);
/// A cache takes megabytes of a download at once, and then nothing until its client has read them.
const CACHE_STALL_TIMEOUT: Duration = Duration::from_secs(600);
/// No connection is dropped for a newcomer before it has had its place for so long.
const CHANCE: Duration = Duration::from_millis(250);
const BUFFER_BYTES: usize = 16 * 1024;
/// Without this the kernel takes 4 MB of a download that nobody reads, and the server makes them.
#[cfg(target_os = "linux")]
const UNSENT_BYTES: u32 = 32 * 1024;
const ACCEPT_RETRY: Duration = Duration::from_millis(50);

/// Binds `host:port` with room for a crowd that connects at once.
pub fn listen(address: impl ToSocketAddrs) -> io::Result<TcpListener> {
    let address = address.to_socket_addrs()?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    socket.listen(BACKLOG)?;
    Ok(socket.into())
}

/// What is served, and within which limits. Both change when reaches are added.
pub struct Offer {
    pub router: Router,
    pub limits: Limits,
    pub memory: AnswerMemory,
}

type Offered = watch::Receiver<Offer>;

pub async fn accept(
    listener: TcpListener,
    mut offered: Offered,
    threads: Threads,
) -> io::Result<()> {
    let listener = tokio::net::TcpListener::from_std(listener)?;
    let limits = offered.borrow_and_update().limits;
    let mut tasks = JoinSet::new();
    let places = Arc::new(Mutex::new(Places::new(limits)));
    let mut waiting = Waiting::new();
    let mut uplink = limits.bytes_per_second.map(Uplink::new);
    for number in 0.. {
        tokio::select! {
            // Nobody is turned away while there is room.
            biased;
            Ok(()) = offered.changed() => {
                let limits = offered.borrow_and_update().limits;
                lock(&places).limits = limits;
                uplink = limits.bytes_per_second.map(Uplink::new);
                continue;
            }
            () = make_room(&places, &mut tasks), if !waiting.is_empty() => {}
            (socket, client) = next_socket(&listener, &threads.prompt) => {
                let origin = Origin::of(client.ip());
                let ticket = Ticket { origin, since: Instant::now(), number };
                waiting.join(ticket, socket).and_then(turn_away);
                continue;
            }
        }
        // Locked across the spawn, so that the connection cannot leave before it is listed.
        let mut locked = lock(&places);
        let Some((ticket, socket)) = waiting.take_next(&locked) else { continue };
        let ticket = Ticket { since: Instant::now(), ..ticket };
        let connection = Connection {
            ticket,
            offered: offered.clone(),
            pacer: uplink.as_mut().map(|uplink| uplink.pacer_for(ticket.origin)),
            places: places.clone(),
            threads: threads.clone(),
            progress: Progress::default(),
        };
        locked.admit(ticket, tasks.spawn_on(Arc::new(connection).serve(socket), &threads.prompt));
    }
    Ok(())
}

/// Says why without waiting for the request, since there is no room to wait in.
fn turn_away(socket: TcpStream) -> Option<()> {
    const BODY: &str = r#"{"error":"this server has too many clients: try again, or ask another"}"#;
    let mut socket = socket.into_std().ok()?;
    let answer = format!(
        "HTTP/1.1 503 Service Unavailable\r\ncontent-type: application/json\r\n\
         cache-control: no-store\r\naccess-control-allow-origin: *\r\nconnection: close\r\n\
         content-length: {}\r\n\r\n{BODY}",
        BODY.len()
    );
    socket.write_all(answer.as_bytes()).ok()?;
    // Closing a socket with an unread request resets it, and the client may then drop the answer.
    socket.read(&mut [0; BUFFER_BYTES]).ok().map(drop)
}

async fn make_room(places: &Mutex<Places>, tasks: &mut JoinSet<()>) {
    loop {
        while tasks.try_join_next().is_some() {}
        let Some(ticket) = lock(places).in_the_way() else { return };
        let due = ticket.since + CHANCE;
        // Not left to the timer, which a flood of arrivals would cancel before it could fire.
        if Instant::now() >= due || timeout_at(due, tasks.join_next()).await.is_err() {
            lock(places).evict(ticket);
        }
    }
}

/// The socket's events go straight to the given runtime.
async fn next_socket(
    listener: &tokio::net::TcpListener,
    runtime: &Handle,
) -> (TcpStream, SocketAddr) {
    let accept = |task: &mut Context| {
        let _entered = runtime.enter();
        listener.poll_accept(task)
    };
    loop {
        match poll_fn(accept).await {
            Ok(accepted) => return accepted,
            Err(error) => tracing::debug!(%error, "cannot accept a connection"),
        }
        tokio::time::sleep(ACCEPT_RETRY).await;
    }
}

struct Connection {
    ticket: Ticket,
    offered: Offered,
    pacer: Option<Pacer>,
    places: Arc<Mutex<Places>>,
    threads: Threads,
    progress: Progress,
}

impl Connection {
    async fn serve(self: Arc<Self>, socket: TcpStream) {
        socket.set_nodelay(true).ok();
        self.progress.set_stall_timeout(STALL_TIMEOUT);
        #[cfg(target_os = "linux")]
        SockRef::from(&socket).set_tcp_notsent_lowat(UNSENT_BYTES).ok();
        // Boxed, so that a stream does not keep the memory that answering took.
        if let Some((socket, subscription)) = Box::pin(self.answer_all(socket)).await {
            let (mut sending, memory) = (JoinSet::new(), self.offered.borrow().memory.clone());
            sending.spawn_on(subscription.send(socket, memory), &self.threads.streams);
            sending.join_next().await;
        }
        lock(&self.places).release(self.ticket);
    }

    /// Until the connection ends, or becomes a stream.
    async fn answer_all(self: &Arc<Self>, socket: TcpStream) -> Option<(TcpStream, Subscription)> {
        let this = self.clone();
        let service = service_fn(move |request| this.clone().answer(request).never_error().boxed());
        let connection = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(HEADER_TIMEOUT)
            .max_buf_size(BUFFER_BYTES)
            .serve_connection(TokioIo::new(Watched(socket, self.progress.clone())), service);
        let (connection, subscription) =
            self.progress.drive(Box::new(connection), &self.threads).await?;
        Some((connection.into_parts().io.into_inner().0, subscription))
    }

    async fn answer(self: Arc<Self>, mut request: Request<Incoming>) -> Response {
        self.progress.begin_answer().await;
        request.extensions_mut().insert(self.progress.clone());
        let (has_body, is_chunked) =
            (request.method() != Method::HEAD, request.version() != Version::HTTP_10);
        request.extensions_mut().insert(self.ticket.origin);
        let [is_a_caches, with_reports] =
            ["via", WITH_REPORTS].map(|it| request.headers().contains_key(it));
        let is_event_source = stream::is_event_source(&request);
        let router = TowerToHyperService::new(self.offered.borrow().router.clone());
        let answer = router.call(request).unwrap_or_else(|never| match never {});
        let mut response = match &self.pacer {
            Some(pacer) => pacer.clone().pace(answer).await,
            None => answer.await,
        };
        let is_stream =
            response.headers().get(CONTENT_TYPE).is_some_and(|kind| kind == "text/event-stream");
        if is_stream && !lock(&self.places).begin_stream(self.ticket, with_reports) {
            response = Refusal::unavailable("too many streams are open").into_response();
        } else if is_stream && has_body {
            let endless = Body::from_stream(pending::<io::Result<Bytes>>());
            let events = std::mem::replace(response.body_mut(), endless);
            response.headers_mut().remove(CONTENT_LENGTH);
            self.progress.end_with_stream(Subscription { events, is_chunked });
        } else if is_a_caches && response.body().size_hint().exact().is_none() {
            self.progress.set_stall_timeout(CACHE_STALL_TIMEOUT);
        }
        if is_event_source && response.status() == StatusCode::SERVICE_UNAVAILABLE {
            response = stream::retry_later();
        }
        let headers = response.headers_mut();
        // Without this a client could get a stream's place by asking for its HEAD, and sit idle.
        if is_stream || lock(&self.places).is_full() {
            headers.insert(CONNECTION, HeaderValue::from_static("close"));
        }
        // All of it is public, so any page may read it.
        headers.insert(ACCESS_CONTROL_ALLOW_ORIGIN, HeaderValue::from_static("*"));
        self.progress.end_with(response)
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test]
    async fn only_a_cache_may_leave_a_download_unread_for_minutes() {
        for (header, timeout) in [("Via", CACHE_STALL_TIMEOUT), ("Host", STALL_TIMEOUT)] {
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            let (socket, address) = listener.accept().await.unwrap();
            let (twin, limits) = (SockRef::from(&socket).try_clone().unwrap(), Limits::LOCAL);
            let router = Router::new().fallback(async || crate::in_parts(["a"].into_iter()));
            let connection = Connection {
                ticket: Ticket {
                    origin: Origin::of(address.ip()),
                    since: Instant::now(),
                    number: 0,
                },
                offered: watch::channel(Offer {
                    router,
                    limits,
                    memory: AnswerMemory::new(limits),
                })
                .1,
                pacer: None,
                places: Mutex::new(Places::new(limits)).into(),
                threads: Threads::start(0, limits, crate::threads::Role::Relay).unwrap(),
                progress: Progress::default(),
            };
            tokio::spawn(Arc::new(connection).serve(socket));
            client
                .write_all(format!("GET / HTTP/1.1\r\n{header}: a\r\n\r\n").as_bytes())
                .await
                .unwrap();
            client.read_u8().await.unwrap();
            assert_eq!(twin.tcp_user_timeout().unwrap(), Some(timeout));
        }
    }
}
