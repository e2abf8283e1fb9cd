//! Accepting connections, within bounds that a hostile client cannot use against an honest one.
//!
//! When the server is full, a newcomer waits until a connection ends or has had its chance to be
//! answered, and then takes its place. Meanwhile every answer closes its connection, so that honest
//! clients take turns without errors. Accepting never stops, so that `places` decides whose turn it is.

use std::io;
use std::net::{SocketAddr, TcpListener, ToSocketAddrs};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::Router;
use axum::http::header::{ACCESS_CONTROL_ALLOW_ORIGIN, CONNECTION, CONTENT_TYPE};
use axum::http::{HeaderValue, Method, StatusCode};
use axum::response::{IntoResponse, Response};
use futures_util::{FutureExt, TryFutureExt};
use hyper::Request;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use socket2::{Domain, SockRef, Socket, Type};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};

use super::Limits;
use super::answer::Refusal;
use super::origin::Origin;
use super::pacer::{Pacer, Uplink};
use super::places::{Places, Ticket, Waiting};
use super::stream;
use crate::lock;

const BACKLOG: i32 = 4096;
/// For a request's headers, and so also for an idle connection.
const HEADER_TIMEOUT: Duration = Duration::from_secs(20);
/// A client that takes nothing for so long is dropped.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);
/// No connection is dropped for a newcomer before it has had its place for so long.
const CHANCE: Duration = Duration::from_millis(250);
const BUFFER_BYTES: usize = 16 * 1024;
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
type Offered = watch::Receiver<(Router, Limits)>;

pub async fn accept(listener: tokio::net::TcpListener, mut offered: Offered) {
    let limits = offered.borrow_and_update().1;
    let mut tasks = JoinSet::new();
    let places = Arc::new(Mutex::new(Places::new(limits.connections)));
    let mut waiting = Waiting::new();
    let mut uplink = limits.bytes_per_second.map(Uplink::new);
    for number in 0.. {
        tokio::select! {
            // Nobody is turned away while there is room.
            biased;
            Ok(()) = offered.changed() => {
                let limits = offered.borrow_and_update().1;
                lock(&places).capacity = limits.connections;
                uplink = limits.bytes_per_second.map(Uplink::new);
                continue;
            }
            () = make_room(&places, &mut tasks), if !waiting.is_empty() => {}
            (socket, client) = next_socket(&listener) => {
                let origin = Origin::of(client.ip());
                waiting.join(Ticket { origin, since: Instant::now(), number }, socket);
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
        };
        locked.admit(ticket, tasks.spawn(connection.serve(socket)));
    }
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

async fn next_socket(listener: &tokio::net::TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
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
}

impl Connection {
    async fn serve(self, socket: TcpStream) {
        socket.set_nodelay(true).ok();
        #[cfg(target_os = "linux")]
        SockRef::from(&socket).set_tcp_user_timeout(Some(STALL_TIMEOUT)).ok();
        let service = service_fn(|request| self.answer(request).never_error());
        let connection = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(HEADER_TIMEOUT)
            .max_buf_size(BUFFER_BYTES)
            .serve_connection(TokioIo::new(socket), service);
        connection.await.ok();
        lock(&self.places).release(self.ticket);
    }

    async fn answer(&self, mut request: Request<Incoming>) -> Response {
        if request.method() == Method::POST {
            request.extensions_mut().insert(self.ticket.origin);
        }
        let is_event_source = stream::is_event_source(&request);
        let router = TowerToHyperService::new(self.offered.borrow().0.clone());
        let answer = router.call(request).unwrap_or_else(|never| match never {});
        let mut response = match &self.pacer {
            Some(pacer) => pacer.clone().pace(answer).await,
            None => answer.await,
        };
        let is_stream =
            response.headers().get(CONTENT_TYPE).is_some_and(|kind| kind == "text/event-stream");
        if is_stream && !lock(&self.places).begin_stream(self.ticket) {
            response = Refusal::unavailable("too many streams are open").into_response();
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
        response
    }
}
