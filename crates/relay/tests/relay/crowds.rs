//! What a crowd can and cannot do to a server's other clients.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::Router;
use axum::response::IntoResponse;
use axum::routing::get;
use basin_server::{Limits, Sharing, in_parts};
use futures_util::future::join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::rig::{Group, Node, PATIENCE, client, eventually, next};

const STREAM: &str = "/v1/reaches/r07/stream";
const UNPACED: Limits = Limits { connections: 900, ..Limits::LOCAL };

fn serving(group: &Group, limits: Limits, routes: Router) -> Node {
    let mut node = Node::keyed(1, group, group.now() - 1);
    node.record(&[group.reading(group.now() - 1)]);
    node.catch_up();
    node.serve_with(limits, |server| server.routes(routes));
    node
}

async fn send(node: &Node, paths: &[&str]) -> TcpStream {
    let mut socket = TcpStream::connect(&node.member.http).await.unwrap();
    let requests = String::from_iter(paths.iter().map(|it| format!("GET {it} HTTP/1.1\r\n\r\n")));
    socket.write_all(requests.as_bytes()).await.unwrap();
    socket
}

async fn read_until(socket: &mut TcpStream, end: &str) -> String {
    let mut text = String::new();
    while !text.ends_with(end) {
        text.push(timeout(PATIENCE, socket.read_u8()).await.unwrap().unwrap().into());
    }
    text
}

/// `None` if the client is served, and otherwise the reason that came with its 503.
async fn refusal(socket: &mut TcpStream) -> Option<String> {
    let head = read_until(socket, "\r\n\r\n").await;
    if head.starts_with("HTTP/1.1 200") {
        return None;
    }
    assert!(head.starts_with("HTTP/1.1 503") && head.contains("no-store"), "{head}");
    Some(read_until(socket, "}").await)
}

#[tokio::test]
async fn a_crowd_whose_answers_take_for_ever_holds_up_no_dam() {
    let (group, release) = (Group::unhurried(), Arc::new(OnceLock::<()>::new()));
    let begun = Arc::new(AtomicU64::new(0));
    let (released, counted) = (release.clone(), begun.clone());
    let stall = async move || {
        counted.fetch_add(1, SeqCst);
        *released.wait()
    };
    let node = serving(&group, UNPACED, Router::new().route("/heavy", get(stall)));
    let mut crowd = join_all((0..100).map(|_| send(&node, &["/heavy"]))).await;
    eventually("the crowd is being answered", async || begun.load(SeqCst) > 0).await;

    let (dam, http, now) = (client(), &node.member.http, group.now());
    let mut events = dam.stream(http, STREAM, None).await.unwrap();
    node.record(&[group.reading(now)]);
    assert_eq!(next(&mut events).await, (now, group.verdict(now)));
    for leaf in [format!("epochs?from={now}&to={now}"), format!("epochs/{now}"), "latest".into()] {
        assert_eq!(dam.get(http, &format!("/v1/reaches/r07/{leaf}")).await.unwrap().status, 200);
    }
    release.set(()).unwrap();
    assert!(join_all(crowd.iter_mut().map(refusal)).await.iter().all(Option::is_none));
}

#[tokio::test]
async fn answers_of_every_kind_keep_their_order_on_one_connection() {
    let (group, long) = (Group::unhurried(), get(async || "a".repeat(500_000) + "end"));
    let node = serving(&group, UNPACED, Router::new().route("/long", long));
    let mut socket = send(&node, &["/long", "/v1/reaches/r07/key.pem", "/long", STREAM]).await;
    for end in ["aend", "END PUBLIC KEY", "aend", "text/event-stream", "\r\n\r\n"] {
        read_until(&mut socket, end).await;
    }
    node.record(&[group.reading(group.now())]);
    let length = usize::from_str_radix(read_until(&mut socket, "\r\n").await.trim(), 16);
    assert_eq!(length, Ok(read_until(&mut socket, "}\n\n").await.len()));
}

#[tokio::test]
async fn a_shared_answer_is_built_once_for_each_version_and_never_outlives_it() {
    let counts = Arc::new([0, 0].map(AtomicU64::new));
    let seen = counts.clone();
    let answer = async move |sharing: Sharing| {
        let [version, builds] = &*seen;
        let build = || {
            builds.fetch_add(1, SeqCst);
            std::thread::sleep(Duration::from_millis(50));
            Ok(version.load(SeqCst).to_string().into_response())
        };
        sharing.answer("name", version.load(SeqCst), build).await
    };
    let mut node = Node::keyed(1, &Group::unhurried(), 0);
    node.serve_with(UNPACED, |it| it.on_cores(4).routes(Router::new().route("/", get(answer))));
    let [version, builds] = &*counts;
    for expected in 1..=3 {
        version.store(expected, SeqCst);
        let ask = async |i| client().get_json(&node.member.http, &format!("/?{i}")).await.ok();
        assert_eq!(join_all((0..50).map(ask)).await, [Some(expected); 50]);
        assert_eq!(builds.load(SeqCst), expected);
    }
}

#[tokio::test]
async fn streams_that_would_not_fit_the_memory_are_refused_until_others_end() {
    let limits = Limits { memory_bytes: 512 * 1024, ..UNPACED };
    let (node, mut streams) = (serving(&Group::unhurried(), limits, Router::new()), Vec::new());
    let reason = loop {
        let mut socket = send(&node, &[STREAM]).await;
        match refusal(&mut socket).await {
            Some(reason) => break reason,
            None => streams.push(socket),
        }
    };
    assert!(reason.contains("too many streams") && (50..200).contains(&streams.len()), "{reason}");
    assert_eq!(refusal(&mut send(&node, &["/v1/reaches/r07/latest"]).await).await, None);
    streams.pop();
    let opens = async || client().stream(&node.member.http, STREAM, None).await.is_ok();
    eventually("the place is free again", opens).await;
}

#[tokio::test]
async fn answers_that_nobody_reads_are_refused_once_they_fill_the_memory_but_no_dam_is() {
    let routes = Router::new()
        .route("/whole", get(async || vec![0; 1 << 20]))
        .route("/parts", get(async || in_parts(std::iter::repeat(vec![0; 50_000]))));
    for path in ["/whole", "/parts"] {
        let (group, limits) = (Group::unhurried(), Limits { memory_bytes: 40 << 20, ..UNPACED });
        let (node, now) = (serving(&group, limits, routes.clone()), group.now());
        let (mut unread, mut reasons) = (Vec::new(), Vec::new());
        for _ in 0..80 {
            let mut socket = send(&node, &[path]).await;
            reasons.push(refusal(&mut socket).await);
            unread.push(socket);
        }
        assert!(reasons[0].is_none() && reasons[79].as_ref().unwrap().contains("no memory"));

        let mut events = client().stream(&node.member.http, STREAM, None).await.unwrap();
        node.record(&[group.reading(now)]);
        assert_eq!(next(&mut events).await, (now, group.verdict(now)));
        let gap = format!("/v1/reaches/r07/epochs?from={}&to={now}", now - 1);
        assert_eq!(refusal(&mut send(&node, &[&gap]).await).await, None);
        drop(unread);
        let is_served = async || refusal(&mut send(&node, &[path]).await).await.is_none();
        eventually("the memory is free again", is_served).await;
    }
}

#[tokio::test]
async fn a_client_without_room_to_wait_is_told_so() {
    let limits = Limits { connections: 1, ..UNPACED };
    let node = serving(&Group::unhurried(), limits, Router::new());
    // All connect before the server first runs.
    let connect = |_| std::net::TcpStream::connect(&node.member.http).unwrap();
    let _idle = Vec::from_iter((0..2 * Limits::WAITING).map(connect));
    let reason = refusal(&mut send(&node, &["/healthz"]).await).await;
    assert!(reason.unwrap().contains("too many clients"));
}
