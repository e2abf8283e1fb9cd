//! Accepting connections, within bounds that a hostile client cannot use against an honest one.
//!
//! When the server is full, a newcomer waits until a connection ends or has had its chance to be
//! answered, and then takes its place. Meanwhile every answer closes its connection, so that honest
//! clients take turns without errors.

use std::io;
use std::net::{SocketAddr, TcpListener, ToSocketAddrs};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::Router;
use axum::http::HeaderValue;
use axum::http::header::{ACCESS_CONTROL_ALLOW_ORIGIN, CONNECTION, CONTENT_TYPE};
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
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};

use super::Limits;
use super::answer::Refusal;
use super::pacer::Pacer;
use super::places::{Places, Ticket};
use crate::lock;

const BACKLOG: i32 = 4096;
/// For a request's headers, and so also for an idle connection.
const HEADER_TIMEOUT: Duration = Duration::from_secs(20);
/// A client that takes nothing for so long is dropped.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);
/// No connection is dropped for a newcomer before it is this old.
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

pub async fn accept(listener: tokio::net::TcpListener, router: Router, limits: Limits) {
    let mut tasks = JoinSet::new();
    let places = Arc::new(Mutex::new(Places::new(limits.connections)));
    let remote_pacer = limits.bytes_per_second.map(Pacer::new);
    let local_pacer = remote_pacer.as_ref().map(Pacer::for_local_clients);
    for number in 0.. {
        let (socket, client) = next_socket(&listener).await;
        make_room(&places, &mut tasks).await;
        let ticket =
            Ticket { address: client.ip().to_canonical(), arrived: Instant::now(), number };
        let pacer = if ticket.address.is_loopback() { &local_pacer } else { &remote_pacer };
        let connection = Connection {
            ticket,
            router: TowerToHyperService::new(router.clone()),
            pacer: pacer.clone(),
            places: places.clone(),
        };
        // Locked across the spawn, so that the connection cannot leave before it is listed.
        let mut places = lock(&places);
        places.admit(ticket, tasks.spawn(connection.serve(socket)));
    }
}

async fn make_room(places: &Mutex<Places>, tasks: &mut JoinSet<()>) {
    loop {
        while tasks.try_join_next().is_some() {}
        let Some(ticket) = lock(places).in_the_way() else { return };
        if timeout_at(ticket.arrived + CHANCE, tasks.join_next()).await.is_err() {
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
    router: TowerToHyperService<Router>,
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

    async fn answer(&self, request: Request<Incoming>) -> Response {
        let answer = self.router.call(request).unwrap_or_else(|never| match never {});
        let mut response = match &self.pacer {
            Some(pacer) => pacer.clone().pace(answer).await,
            None => answer.await,
        };
        let is_stream =
            response.headers().get(CONTENT_TYPE).is_some_and(|kind| kind == "text/event-stream");
        if is_stream && !lock(&self.places).begin_stream(self.ticket) {
            response = Refusal::unavailable("too many streams are open").into_response();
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
