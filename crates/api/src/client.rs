//! A small client of the HTTP API, for servers that may be slow or hostile.
//!
//! Every answer is bounded in size and in time. Nothing is verified here.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::{Arc, Mutex, OnceLock};
use std::task::{Context, Poll};
use std::time::Duration;
use std::{io, vec};

use basin_reading::Roster;
use basin_reading::warning::Code;
use bytes::{Bytes, BytesMut};
use http_body_util::{BodyExt, Full, LengthLimitError, Limited};
use hyper::body::Incoming;
use hyper::http::request;
use hyper::{Request, Response};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy;
use hyper_util::client::legacy::connect::dns::Name;
use hyper_util::client::legacy::connect::{Connect, HttpConnector};
use hyper_util::rt::{TokioExecutor, TokioTimer};
use rustls::{ClientConfig, RootCertStore};
use serde::de::DeserializeOwned;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::lock;
use crate::names::RESOLVER;
use crate::wire::{ErrorJson, WITH_REPORTS};

/// Twice the longest honest answer, which is 1,000 signed outcomes.
const MAX_ANSWER_BYTES: usize = 512 * 1024;
/// Room for the largest proof: one whole message of the protocol, in base64.
const MAX_EVENT_BYTES: usize = 384 * 1024;
/// Shorter than the time for which servers keep an idle connection.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// What the head of an answer may take.
#[derive(Clone, Copy)]
struct HeadRoom {
    bytes: usize,
    /// `None` is the library's 100, which needs no allocation.
    headers: Option<usize>,
}

const HEAD_OF_BASIN: HeadRoom = HeadRoom { bytes: 16 * 1024, headers: None };
/// A gateway may add any number of cookies and policies.
const HEAD_OF_OTHERS: HeadRoom = HeadRoom { bytes: 1024 * 1024, headers: Some(4096) };

#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    #[error("{0}")]
    Transport(String),
    #[error("no answer in time")]
    TimedOut,
    #[error("{error} (HTTP {status})")]
    Refused { status: u16, error: String, code: Code },
    #[error("malformed answer: {0}")]
    Malformed(String),
    #[error("the stream ended")]
    Ended,
}

/// Names the innermost cause, such as "Connection refused".
fn transport(error: &(dyn std::error::Error + 'static)) -> ClientError {
    error.source().map_or_else(|| ClientError::Transport(in_plain_words(error)), transport)
}

/// `openssl req -x509` makes such a certificate unless it is told otherwise, and most other clients take it.
fn in_plain_words(cause: &dyn std::error::Error) -> String {
    match cause.to_string() {
        words if words.contains("CaUsedAsEndEntity") => {
            "its self-signed certificate must be made with basicConstraints=CA:FALSE".into()
        }
        words => words,
    }
}

fn parse<T: DeserializeOwned>(json: &[u8]) -> Result<T, ClientError> {
    serde_json::from_slice(json).map_err(|error| ClientError::Malformed(brief(&error.to_string())))
}

/// Errors quote the server and are logged, so a liar must not choose their length or their lines.
fn brief(words: &str) -> String {
    const MAX_CHARS: usize = 300;
    words.chars().filter(|c| !c.is_control()).take(MAX_CHARS).collect()
}

/// Needs a Tokio runtime. Clones share their connections.
///
/// A server is written `host:port`, or as an `http://` or `https://` URL. A path begins with `/`.
#[derive(Clone)]
pub struct Client {
    http: legacy::Client<Tcp, Full<Bytes>>,
    /// Made at its first use, since most programs never need to read the system's certificates.
    https: Arc<OnceLock<legacy::Client<HttpsConnector<Tcp>, Full<Bytes>>>>,
    timeout: Duration,
    connect_timeout: Duration,
    head: HeadRoom,
    turns: Arc<Mutex<Turns>>,
}

/// Each server has turns of its own, so that one that never answers holds up no request to another.
struct Turns {
    per_server: usize,
    servers: BTreeMap<String, Arc<Semaphore>>,
}

impl Turns {
    fn of(&mut self, server: &str) -> Arc<Semaphore> {
        let first = || Semaphore::new(self.per_server).into();
        self.servers.entry(server.into()).or_insert_with(first).clone()
    }
}

/// Where a server has the rosters that follow this one.
pub fn rosters_path(known: &Roster) -> String {
    let (Roster { reach, generation, .. }, recovery) = (known, known.recovery());
    format!("/v1/reaches/{reach}/rosters?after={generation}&recovery={recovery}")
}

impl Client {
    /// Each takes a file descriptor, and a relay that starts has several questions for every reach.
    /// All of them may stay open when idle: each one that is closed holds a port for a minute, and ports run out.
    pub const MOST_REQUESTS_PER_SERVER: usize = 256;

    /// `timeout` covers a whole request, or the opening of a stream, but not the first lookup of a name.
    pub fn new(timeout: Duration) -> Self {
        Self::connecting_within(timeout, timeout)
    }

    /// Likewise, but it gives up sooner on an address that takes no connection.
    pub fn connecting_within(connect_timeout: Duration, timeout: Duration) -> Self {
        Self::with_room(connect_timeout, timeout, HEAD_OF_BASIN)
    }

    /// Likewise, for a server that is not Basin's, and whose answers may have long heads.
    pub fn for_other_systems(timeout: Duration) -> Self {
        Self::with_room(timeout, timeout, HEAD_OF_OTHERS)
    }

    fn with_room(connect_timeout: Duration, timeout: Duration, head: HeadRoom) -> Self {
        let turns = Turns { per_server: Self::MOST_REQUESTS_PER_SERVER, servers: BTreeMap::new() };
        let (https, turns) = (Arc::default(), Mutex::new(turns).into());
        Self {
            http: pooled(tcp(connect_timeout), head),
            https,
            timeout,
            connect_timeout,
            head,
            turns,
        }
    }

    /// From now on it and its clones have at most so many requests under way at each server.
    pub fn limit_requests(&self, per_server: usize) {
        let mut turns = lock(&self.turns);
        if turns.per_server != per_server {
            *turns = Turns { per_server, servers: BTreeMap::new() };
        }
    }

    /// The answer, whatever its status.
    pub async fn get(&self, server: &str, path: &str) -> Result<Answer, ClientError> {
        self.exchange(server, Request::get(url(server, path)), Bytes::new()).await
    }

    /// The JSON of a successful answer.
    pub async fn get_json<T: DeserializeOwned>(
        &self,
        server: &str,
        path: &str,
    ) -> Result<T, ClientError> {
        self.get(server, path).await?.success()?.json()
    }

    pub async fn post(&self, server: &str, path: &str, body: Bytes) -> Result<Answer, ClientError> {
        self.exchange(server, Request::post(url(server, path)), body).await
    }

    /// Opens a stream of server-sent events.
    pub async fn stream(
        &self,
        server: &str,
        path: &str,
        last_event_id: Option<u64>,
    ) -> Result<Events, ClientError> {
        self.open(Request::get(url(server, path)), last_event_id).await
    }

    /// The same, with a `report` event for each station's report.
    pub async fn stream_with_reports(
        &self,
        server: &str,
        path: &str,
        last_event_id: Option<u64>,
    ) -> Result<Events, ClientError> {
        self.open(Request::get(url(server, path)).header(WITH_REPORTS, "yes"), last_event_id).await
    }

    async fn open(
        &self,
        mut request: request::Builder,
        last_event_id: Option<u64>,
    ) -> Result<Events, ClientError> {
        if let Some(id) = last_event_id {
            request = request.header("last-event-id", id);
        }
        prepare(request.uri_ref()).await;
        let open = async {
            let response = self.send(request, Bytes::new()).await?;
            if !response.status().is_success() {
                return Err(Answer::read(response).await?.refusal());
            }
            Ok(Events { body: response.into_body(), parser: EventParser::default() })
        };
        timeout(self.timeout, open).await.map_err(|_| ClientError::TimedOut)?
    }

    /// Sends any request, and reads no body, so that a long or unfinished one cannot hide the status.
    pub async fn status_of(
        &self,
        server: &str,
        request: request::Builder,
        body: Bytes,
    ) -> Result<u16, ClientError> {
        prepare(request.uri_ref()).await;
        self.in_turn(server, async { Ok(self.send(request, body).await?.status().as_u16()) }).await
    }

    async fn exchange(
        &self,
        server: &str,
        request: request::Builder,
        body: Bytes,
    ) -> Result<Answer, ClientError> {
        prepare(request.uri_ref()).await;
        self.in_turn(server, async { Answer::read(self.send(request, body).await?).await }).await
    }

    /// The wait for one of the server's turns counts towards the timeout.
    async fn in_turn<T>(
        &self,
        server: &str,
        ask: impl Future<Output = Result<T, ClientError>>,
    ) -> Result<T, ClientError> {
        let turns = lock(&self.turns).of(server);
        let exchange = async {
            let _turn = turns.acquire().await;
            ask.await
        };
        timeout(self.timeout, exchange).await.map_err(|_| ClientError::TimedOut)?
    }

    async fn send(
        &self,
        request: request::Builder,
        body: Bytes,
    ) -> Result<Response<Incoming>, ClientError> {
        let request = request.body(Full::new(body)).map_err(|error| transport(&error))?;
        let response = match request.uri().scheme_str() {
            Some("https") => self
                .https
                .get_or_init(|| pooled(tls(self.connect_timeout), self.head))
                .request(request),
            _ => self.http.request(request),
        };
        response.await.map_err(|error| transport(&error))
    }
}

/// Gives the connector the answers of [`RESOLVER`]. The connector fills in the port.
#[derive(Clone)]
struct SharedLookups;

impl tower_service::Service<Name> for SharedLookups {
    type Response = vec::IntoIter<SocketAddr>;
    type Error = io::Error;
    type Future = Pin<Box<dyn Future<Output = io::Result<Self::Response>> + Send>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, name: Name) -> Self::Future {
        Box::pin(
            async move { Ok(RESOLVER.addresses(&on_any_port(name.as_str())).await?.into_iter()) },
        )
    }
}

fn on_any_port(host: &str) -> String {
    format!("{host}:0")
}

fn prepare(url: Option<&hyper::Uri>) -> impl Future<Output = ()> + use<> {
    let host = url.and_then(hyper::Uri::host).map(on_any_port);
    async {
        if let Some(host) = host {
            RESOLVER.prepare(&host).await;
        }
    }
}

type Tcp = HttpConnector<SharedLookups>;

fn tcp(timeout: Duration) -> Tcp {
    let mut connector = HttpConnector::new_with_resolver(SharedLookups);
    connector.set_nodelay(true);
    connector.set_connect_timeout(Some(timeout));
    connector
}

/// Trusts the system's certificates, or those that `SSL_CERT_FILE` names.
#[allow(deprecated, reason = "it lacks post-quantum key exchange, but every answer is public")]
fn tls(timeout: Duration) -> HttpsConnector<Tcp> {
    let (mut roots, found) = (RootCertStore::empty(), rustls_native_certs::load_native_certs());
    for error in found.errors {
        tracing::warn!(%error, "cannot read a trusted certificate");
    }
    roots.add_parsable_certificates(found.certs);
    let config =
        ClientConfig::builder_with_provider(rustls::crypto::ring::default_provider().into())
            .with_safe_default_protocol_versions()
            .expect("ring has suites for the default versions")
            .with_root_certificates(roots)
            .with_no_client_auth();
    let mut tcp = tcp(timeout);
    tcp.enforce_http(false);
    let builder = HttpsConnectorBuilder::new().with_tls_config(config);
    builder.https_only().enable_http1().wrap_connector(tcp)
}

fn pooled<C: Connect + Clone>(connector: C, head: HeadRoom) -> legacy::Client<C, Full<Bytes>> {
    let mut builder = legacy::Client::builder(TokioExecutor::new());
    if let Some(headers) = head.headers {
        builder.http1_max_headers(headers);
    }
    builder
        .pool_timer(TokioTimer::new())
        .pool_idle_timeout(IDLE_TIMEOUT)
        .pool_max_idle_per_host(Client::MOST_REQUESTS_PER_SERVER)
        .http1_max_buf_size(head.bytes)
        .build(connector)
}

/// Whether a [`Client`] could ask it. Its name is not looked up: a node must start while its name server is down.
pub fn is_server(server: &str) -> bool {
    let bare = server.strip_prefix("http://").or(server.strip_prefix("https://")).unwrap_or(server);
    let Ok(url) = format!("http://{bare}").parse::<hyper::Uri>() else { return false };
    let names_no_port = url.authority().map(|it| it.as_str()) == url.host();
    url.host().is_some_and(|host| !host.is_empty()) && (names_no_port || url.port().is_some())
}

fn url(server: &str, path: &str) -> String {
    let scheme = if server.contains("://") { "" } else { "http://" };
    format!("{scheme}{}{path}", server.trim_end_matches('/'))
}

#[derive(Clone, Debug)]
pub struct Answer {
    pub status: u16,
    pub headers: hyper::HeaderMap,
    pub body: Bytes,
}

impl Answer {
    async fn read(response: Response<Incoming>) -> Result<Self, ClientError> {
        let (head, body) = response.into_parts();
        let body = Limited::new(body, MAX_ANSWER_BYTES).collect().await;
        let body = body.map_err(|error| {
            if error.is::<LengthLimitError>() {
                return ClientError::Malformed("it is too long".into());
            }
            transport(&*error)
        })?;
        Ok(Self { status: head.status.as_u16(), headers: head.headers, body: body.to_bytes() })
    }

    pub fn json<T: DeserializeOwned>(&self) -> Result<T, ClientError> {
        parse(&self.body)
    }

    /// Turns any status but 2xx into an error that carries the server's reason.
    pub fn success(self) -> Result<Self, ClientError> {
        if (200..300).contains(&self.status) { Ok(self) } else { Err(self.refusal()) }
    }

    fn refusal(&self) -> ClientError {
        let unexplained = |_| ErrorJson { error: "refused".into(), code: Code::Other };
        let ErrorJson { error, code } = self.json().unwrap_or_else(unexplained);
        ClientError::Refused { status: self.status, error: brief(&error), code }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Event {
    /// Empty for an outcome.
    pub kind: String,
    pub id: String,
    pub data: String,
}

impl Event {
    pub fn json<T: DeserializeOwned>(&self) -> Result<T, ClientError> {
        parse(self.data.as_bytes())
    }
}

/// An open stream.
pub struct Events {
    body: Incoming,
    parser: EventParser,
}

impl Events {
    /// The next event, if it has been received already.
    pub fn next_received(&mut self) -> Result<Option<Event>, ClientError> {
        self.parser.take_event()
    }

    /// The next event, if it comes within `patience`. Safe to cancel.
    pub async fn next(&mut self, patience: Duration) -> Result<Event, ClientError> {
        let next = async {
            loop {
                if let Some(event) = self.parser.take_event()? {
                    return Ok(event);
                }
                let frame = self.body.frame().await.ok_or(ClientError::Ended)?;
                let frame = frame.map_err(|error| transport(&error))?;
                self.parser.feed(&frame.into_data().unwrap_or_default());
            }
        };
        timeout(patience, next).await.map_err(|_| ClientError::TimedOut)?
    }
}

/// Splits a stream of bytes into events.
#[derive(Default)]
pub struct EventParser {
    unread: BytesMut,
    /// So much of `unread` is known to hold no line end.
    searched_bytes: usize,
    /// Read since the last event, comments and blank lines included.
    spent_bytes: usize,
    event: Event,
}

impl EventParser {
    pub fn feed(&mut self, bytes: &[u8]) {
        self.unread.extend_from_slice(bytes);
    }

    pub fn take_event(&mut self) -> Result<Option<Event>, ClientError> {
        while let Some(at) = self.unread[self.searched_bytes..].iter().position(|&b| b == b'\n') {
            let line = self.unread.split_to(std::mem::take(&mut self.searched_bytes) + at + 1);
            self.spent_bytes += line.len();
            let line = String::from_utf8_lossy(&line);
            let line = line.trim_end_matches(['\r', '\n']);
            if line.is_empty() && !self.event.data.is_empty() {
                self.spent_bytes = 0;
                return Ok(Some(std::mem::take(&mut self.event)));
            }
            self.take_field(line);
        }
        self.searched_bytes = self.unread.len();
        if self.spent_bytes + self.unread.len() > MAX_EVENT_BYTES {
            return Err(ClientError::Malformed("an event is too long".into()));
        }
        Ok(None)
    }

    fn take_field(&mut self, line: &str) {
        let (name, value) = line.split_once(':').unwrap_or((line, ""));
        let value = value.strip_prefix(' ').unwrap_or(value);
        match name {
            "event" => self.event.kind = value.to_owned(),
            "id" => self.event.id = value.to_owned(),
            "data" if self.event.data.is_empty() => self.event.data = value.to_owned(),
            "data" => self.event.data.extend(["\n", value]),
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn events_are_the_same_however_the_bytes_are_split() {
        let text = b": hello\n\nid: 7\r\ndata: a\ndata:b\r\n\r\nevent: roster\ndata: c\n\n";
        for chunk_bytes in 1..=text.len() {
            let (mut parser, mut events) = (EventParser::default(), Vec::new());
            for chunk in text.chunks(chunk_bytes) {
                parser.feed(chunk);
                events.extend(std::iter::from_fn(|| parser.take_event().unwrap()));
            }
            let fields: Vec<_> = events.iter().map(|e| [&e.kind, &e.id, &e.data]).collect();
            assert_eq!(fields, [["", "7", "a\nb"], ["roster", "", "c"]]);
        }
    }

    #[test]
    fn endless_lines_and_endless_comments_are_refused() {
        for filler in [&b"xx"[..], b":\n", b"\n\n"] {
            let mut parser = EventParser::default();
            parser.feed(&filler.repeat(MAX_EVENT_BYTES));
            assert!(parser.take_event().is_err());
        }
    }
}
