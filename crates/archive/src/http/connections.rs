//! Accepting connections, within bounds that a hostile client cannot use against an honest one.
//!
//! When the server is full, a newcomer takes the place of the oldest connection that is not
//! streaming. Idle connections therefore lock nobody out, and a flood never cuts a relay's stream.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, TcpListener, ToSocketAddrs};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::Router;
use axum::http::HeaderValue;
use axum::http::header::{ACCESS_CONTROL_ALLOW_ORIGIN, CONNECTION, CONTENT_TYPE};
use axum::response::Response;
use futures_util::{FutureExt, TryFutureExt};
use hyper::Request;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use socket2::{Domain, SockRef, Socket, Type};
use tokio::net::TcpStream;
use tokio::task::{AbortHandle, JoinSet};

use super::Limits;
use super::pacer::Pacer;
use crate::lock;

const BACKLOG: i32 = 4096;
/// For a request's headers, and so also for an idle connection.
const HEADER_TIMEOUT: Duration = Duration::from_secs(20);
/// A client that takes nothing for so long is dropped.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);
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

/// The connections that may be dropped to make room, by order of arrival.
type Evictable = Arc<Mutex<BTreeMap<u64, AbortHandle>>>;

pub async fn accept(listener: tokio::net::TcpListener, router: Router, limits: Limits) {
    let (mut open, evictable) = (JoinSet::new(), Evictable::default());
    let remote_pacer = limits.bytes_per_second.map(Pacer::new);
    let local_pacer = remote_pacer.as_ref().map(Pacer::for_local_clients);
    for number in 0.. {
        let (socket, client) = tokio::select! {
            Some(_) = open.join_next() => continue,
            accepted = next_socket(&listener) => accepted,
        };
        while open.try_join_next().is_some() {}
        if open.len() >= limits.connections {
            let Some((_, oldest)) = lock(&evictable).pop_first() else { continue };
            oldest.abort();
            open.join_next().await;
        }
        let is_local = client.ip().to_canonical().is_loopback();
        let connection = Connection {
            number,
            router: TowerToHyperService::new(router.clone()),
            pacer: if is_local { local_pacer.clone() } else { remote_pacer.clone() },
            evictable: evictable.clone(),
        };
        // Locked across the spawn, so that the connection cannot unlist itself before it is listed.
        let mut listed = lock(&evictable);
        listed.insert(number, open.spawn(connection.serve(socket)));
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
    number: u64,
    router: TowerToHyperService<Router>,
    pacer: Option<Pacer>,
    evictable: Evictable,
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
        lock(&self.evictable).remove(&self.number);
    }

    async fn answer(&self, request: Request<Incoming>) -> Response {
        let answer = self.router.call(request).unwrap_or_else(|never| match never {});
        let mut response = match &self.pacer {
            Some(pacer) => pacer.clone().pace(answer).await,
            None => answer.await,
        };
        let headers = response.headers_mut();
        if headers.get(CONTENT_TYPE).is_some_and(|kind| kind == "text/event-stream") {
            lock(&self.evictable).remove(&self.number);
            // Otherwise the client could follow a HEAD with idleness, and keep its protection.
            headers.insert(CONNECTION, HeaderValue::from_static("close"));
        }
        // All of it is public, so any page may read it.
        headers.insert(ACCESS_CONTROL_ALLOW_ORIGIN, HeaderValue::from_static("*"));
        response
    }
}
