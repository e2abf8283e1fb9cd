//! What every server answers.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::Request as Question;
use axum::middleware::Next;
use basin_api::client::{Answer, ClientError, Events};
use basin_api::wire::{
    Encoded, ErrorJson, EventJson, OutcomeJson, PageJson, ProofJson, RosterJson, StatusJson,
    Verdict, key_from_pem,
};
use basin_archive::Status;
use basin_protocol::roster::Change;
use basin_protocol::statement::encode;
use basin_reading::{Epoch, Outcome, Schedule};
use basin_server::{Limits, Request};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};

use crate::rig::{Group, Node, PATIENCE, Rig, client, next};

/// A node whose reach began `past_epochs` ago.
fn keyed_node(group: &Group, past_epochs: u64) -> Node {
    Node::keyed(1, group, group.now() - past_epochs)
}

pub async fn get(node: &Node, path: &str) -> Answer {
    let prefix = if path.starts_with('/') { "" } else { "/v1/reaches/r07/" };
    client().get(&node.member.http, &format!("{prefix}{path}")).await.unwrap()
}

async fn subscribe(node: &Node, after: Option<Epoch>) -> Result<Events, ClientError> {
    client().stream(&node.member.http, "/v1/reaches/r07/stream", after).await
}

#[tokio::test]
async fn an_epoch_is_signed_missed_unknown_or_not_there() {
    let group = Group::unhurried();
    // The epoch of the clock is signed, so the next is the open one, and no question waits.
    let (node, now) = (keyed_node(&group, 2), group.now() + 1);
    assert_eq!(get(&node, "latest").await.status, 503);
    node.record(&[(now - 3, Outcome::Missed), group.reading(now - 1)]);
    node.catch_up();
    node.meet_witnesses();

    let (never, for_ever) = ("no-store", "public, max-age=31536000, immutable");
    let expected = [(404, never), (200, for_ever), (503, never), (200, for_ever), (404, never)];
    for (epoch, (status, cache)) in (now - 4..).zip(expected) {
        let answer = get(&node, &format!("epochs/{epoch}")).await;
        assert_eq!(
            (answer.status, answer.headers["cache-control"].to_str().unwrap()),
            (status, cache)
        );
    }
    let all: Value = get(&node, &format!("epochs?from=0&to={}", u64::MAX)).await.json().unwrap();
    let bare = |epoch: Epoch, status| {
        let time_ms = group.schedule.tick_ms(epoch);
        json!({"reach": "r07", "epoch": epoch, "time_ms": time_ms, "status": status})
    };
    assert_eq!(all.as_array().unwrap()[..2], [bare(now - 3, "missed"), bare(now - 2, "unknown")]);
    assert_eq!(all.as_array().unwrap()[2..], [get(&node, "latest").await.json::<Value>().unwrap()]);

    let pem = get(&node, "key.pem").await.body;
    let key = key_from_pem(str::from_utf8(&pem).unwrap()).unwrap();
    let latest: OutcomeJson = get(&node, "latest").await.json().unwrap();
    assert_eq!(latest.signed_reading().unwrap().verify(&key), Ok(()));
}

/// The server's clock may be behind the client's, for which the epoch has ended already.
#[tokio::test]
async fn an_epoch_is_not_called_open_just_before_its_deadline() {
    for in_a_range in [false, true] {
        let (period_ms, deadline_ms) = (60_000, basin_archive::now_ms() + 300);
        let group = Group::on(Schedule { period_ms, phase_ms: deadline_ms % period_ms });
        let (node, epoch) = (keyed_node(&group, 3), group.schedule.epoch_at(deadline_ms - 1));
        node.catch_up();
        node.meet_witnesses();
        if in_a_range {
            let answer = get(&node, &format!("epochs?from={epoch}&to={}", epoch + 1)).await;
            assert_eq!(answer.json::<Vec<OutcomeJson>>().unwrap().len(), 1);
        } else {
            assert_eq!(get(&node, &format!("epochs/{epoch}")).await.status, 503);
        }
        assert!(basin_archive::now_ms() >= deadline_ms, "an open epoch is never unknown");
    }
}

#[tokio::test]
async fn a_range_holds_a_thousand_at_most() {
    let group = Group::unhurried();
    let node = keyed_node(&group, 1500);
    let answer = get(&node, &format!("epochs?from=0&to={}", group.now())).await;
    let epochs = answer.json::<Vec<OutcomeJson>>().unwrap().into_iter().map(|o| o.epoch);
    assert!(epochs.eq(group.now() - 1500..group.now() - 500));
    assert_eq!(answer.headers["cache-control"], "no-store");
}

#[tokio::test]
async fn every_bad_request_gets_a_reason_in_json() {
    let node = keyed_node(&Group::unhurried(), 3);
    let malformed = [
        "epochs/x",
        "epochs/-1",
        "epochs/+1",
        "epochs/18446744073709551616",
        "epochs/%ff",
        "epochs",
        "epochs?from=1",
        "epochs?from=2&to=1",
        "epochs?from=a&to=1",
        "epochs?from=1&from=1&to=2",
        "stream?rosters_after=x",
        "proofs/missed?to=1",
        "pages",
        "pages?from=2&to=1",
        "rosters?after=-1",
    ];
    let absent = ["/", "/v1/stream", "/v1/reaches/r08/latest", "/v1/reaches/r7/stream", "epochs/"];
    for (paths, status) in [(&malformed[..], 400), (&absent, 404), (&["orders"], 405)] {
        for path in paths {
            let answer = get(&node, path).await;
            assert_eq!(answer.status, status, "{path}");
            assert!(!answer.json::<ErrorJson>().unwrap().error.is_empty(), "{path}");
        }
    }
}

#[tokio::test]
async fn a_roster_is_served_from_its_epoch_on_and_the_amendments_at_once() {
    let mut rig = Rig::new(Group::unhurried(), 3);
    let (now, settings) = (rig.group.now(), rig.rosters.charter().settings);
    rig.start(0..1);
    rig.witnesses[0].record(&[rig.group.reading(now - 1)]);
    rig.witnesses[0].catch_up();
    rig.witnesses[0].meet_witnesses();
    let json: RosterJson = get(&rig.witnesses[0], "roster").await.json().unwrap();
    assert_eq!((json.generation, json.from_epoch, json.stations.len()), (0, now - 3, 30));

    let amend = |epoch| Encoded(encode(&rig.amend(epoch, Change::Settings(settings))).into());
    let amendments: Vec<_> = (now - 69..=now + 1).map(amend).collect();
    let node = &rig.witnesses[0];
    node.learn(&rig.rosters);
    let json: RosterJson = get(node, "roster").await.json().unwrap();
    assert_eq!((json.generation, json.from_epoch), (70, now));
    for (after, expected) in [(0, 0..64), (64, 64..71), (71, 0..0), (u64::MAX, 0..0)] {
        let answer = get(node, &format!("rosters?after={after}")).await;
        assert_eq!(answer.json::<Vec<Encoded>>().unwrap(), amendments[expected]);
    }
}

#[tokio::test]
async fn pages_are_served_by_the_epochs_that_they_cover() {
    let group = Group::unhurried();
    let (node, first) = (keyed_node(&group, 20 * 72), group.now() - 20 * 72);
    assert_eq!(get(&node, "pages/latest").await.status, 503);
    let history = group.history(first..group.now(), &[]);
    node.hold(&history);
    let pages: Vec<_> = history.pages.into_iter().map(PageJson::from).collect();
    assert_eq!(get(&node, "pages/latest").await.json::<PageJson>().unwrap(), pages[19]);
    for (from, to, expected, is_final) in [
        (0, u64::MAX, 0..15, true),
        (first + 71, first + 72, 0..2, true),
        (first + 19 * 72, u64::MAX, 19..20, false),
        (u64::MAX, u64::MAX, 0..0, false),
        (0, 1, 0..0, false),
    ] {
        let answer = get(&node, &format!("pages?from={from}&to={to}")).await;
        assert_eq!(answer.json::<Vec<PageJson>>().unwrap(), pages[expected]);
        assert_eq!(answer.headers["cache-control"] != "no-store", is_final);
    }
}

#[tokio::test]
async fn the_proof_of_a_missed_run_is_held_until_pages_cover_all_of_it() {
    let group = Group::unhurried();
    let (node, first) = (keyed_node(&group, 150), group.now() - 150);
    node.miss(first..=first, "early".into());
    node.miss(first + 71..=first + 72, "across".into());
    let pages = group.history(first..group.now(), &[first, first + 71, first + 72]).pages;
    let held = async || {
        let answer = get(&node, &format!("proofs/missed?from={first}&to={}", u64::MAX)).await;
        answer.json::<Vec<Encoded>>().unwrap().into_iter().map(|it| it.0).collect::<Vec<_>>()
    };
    assert_eq!(held().await, ["across", "early"]);
    node.archive.record_page(&pages[0]).unwrap();
    assert_eq!(held().await, ["across"]);
    node.archive.record_page(&pages[1]).unwrap();
    node.miss(first..=first, "early".into());
    assert!(held().await.is_empty());
}

#[tokio::test]
async fn a_day_of_missed_epochs_loses_no_proof() {
    let group = Group::unhurried();
    let (node, first) = (keyed_node(&group, 17_280), group.now() - 17_280);
    let proof = |epoch| bytes::Bytes::from(format!("{epoch:300}"));
    let runs = (first..group.now()).map(|epoch| (epoch..=epoch, proof(epoch)));
    node.archive.record_missed(runs.collect()).unwrap();
    let oldest = get(&node, &format!("proofs/missed?from={first}&to={first}")).await;
    assert_eq!(oldest.json::<Vec<Encoded>>().unwrap().pop().map(|it| it.0), Some(proof(first)));
}

#[tokio::test]
async fn only_a_follower_gets_rosters_and_proofs_and_it_gets_them_first() {
    let mut rig = Rig::new(Group::unhurried(), 1);
    let (first, settings) = (rig.first_epoch, rig.rosters.charter().settings);
    let amendments = [1, 2].map(|epoch| rig.amend(epoch, Change::Settings(settings)));
    rig.start(0..1);
    let node = &rig.witnesses[0];
    node.miss(first..=first, "proof".into());
    let path = "/v1/reaches/r07/stream?rosters_after=1";
    let mut follower = client().stream(&node.member.http, path, Some(0)).await.unwrap();
    let mut next_of = async |kind| {
        let event = follower.next(PATIENCE).await.unwrap();
        assert_eq!(event.kind, kind);
        event
    };
    assert_eq!(next_of("roster").await.json::<Encoded>().unwrap().0, encode(&amendments[1]));
    let proof: ProofJson = get(node, "proofs/key").await.json().unwrap();
    assert_eq!(next_of("key").await.json::<ProofJson>().unwrap(), proof);
    assert_eq!(next_of("").await.json::<EventJson>().unwrap().proof.unwrap().0, "proof");

    let plain = subscribe(node, Some(0)).await.unwrap().next(PATIENCE).await.unwrap();
    assert_eq!(plain.data.as_bytes(), get(node, &format!("epochs/{first}")).await.body);
}

#[tokio::test]
async fn only_a_follower_is_sent_a_reading_that_comes_after_its_unknown() {
    let group = Group::unhurried();
    let (node, now) = (keyed_node(&group, 2), group.now());
    node.record(&[group.reading(now - 2)]);
    let path = "/v1/reaches/r07/stream?rosters_after=0";
    let mut follower = client().stream(&node.member.http, path, Some(0)).await.unwrap();
    assert_eq!(follower.next(PATIENCE).await.unwrap().kind, "key");
    let mut plain = subscribe(&node, Some(0)).await.unwrap();
    for events in [&mut follower, &mut plain] {
        assert_eq!(next(events).await, (now - 2, group.verdict(now - 2)));
        assert_eq!(next(events).await, (now - 1, Verdict::Unknown));
    }
    node.record(&[group.reading(now - 1)]);
    let late = follower.next(PATIENCE).await.unwrap();
    assert_eq!((&*late.kind, late.json().unwrap()), ("late", group.json(group.reading(now - 1))));
    node.record(&[group.reading(now)]);
    for events in [&mut follower, &mut plain] {
        assert_eq!(next(events).await, (now, group.verdict(now)));
    }
}

/// Whether `latest`, asked with this header, is an overdue reading that comes just after the question.
async fn latest_waits(header: (&'static str, &'static str)) -> bool {
    let group = Group::unhurried();
    let (mut node, now) = (keyed_node(&group, 0), group.now());
    node.catch_up();
    let keyed = node.archive.keyed().unwrap();
    node.archive.publish_key(basin_archive::Keyed { first_epoch: now - 2, ..keyed });
    node.record(&[group.reading(now - 2)]);
    // The reading comes once the question has been looked at, and before it can time out.
    let (archive, late) = (node.archive.clone(), group.reading(now - 1));
    let sign_late = axum::middleware::from_fn(move |mut request: Question, next: Next| {
        request.headers_mut().insert(header.0, header.1.parse().unwrap());
        let archive = archive.clone();
        async move {
            let record = async { archive.record(&[late]).unwrap() };
            tokio::join!(biased; next.run(request), record).0
        }
    });
    node.serve_with(Limits::node(1), |it| it.on_request(|_, _| {}).wrap(|it| it.layer(sign_late)));
    get(&node, "latest").await.json::<OutcomeJson>().unwrap() == group.json(late)
}

#[tokio::test]
async fn latest_waits_a_moment_for_an_epoch_that_is_overdue() {
    assert!(latest_waits(("accept", "*/*")).await);
}

#[tokio::test]
async fn latest_keeps_no_cache_waiting() {
    assert!(!latest_waits(("via", "1.1 basin-cache")).await);
    assert!(!latest_waits(("basin-only-if-current", "later")).await);
}

#[tokio::test]
async fn a_stream_starts_with_the_next_outcome_or_resumes() {
    let group = Group::unhurried();
    let (node, now) = (keyed_node(&group, 200), group.now());
    node.record(&group.readings((now - 200..=now).filter(|&epoch| epoch != now - 100)));
    let mut fresh = subscribe(&node, None).await.unwrap();
    let mut resumed = subscribe(&node, Some(0)).await.unwrap();
    node.record(&[group.reading(now + 1)]);
    assert_eq!(next(&mut fresh).await, (now + 1, group.verdict(now + 1)));
    for epoch in now - 200..=now + 1 {
        let verdict = if epoch == now - 100 { Verdict::Unknown } else { group.verdict(epoch) };
        assert_eq!(next(&mut resumed).await, (epoch, verdict));
    }
}

#[tokio::test]
async fn a_stream_that_resumes_from_the_future_starts_with_the_next_outcome() {
    let group = Group::unhurried();
    let (node, now) = (keyed_node(&group, 0), group.now());
    node.catch_up();
    node.meet_witnesses();
    let mut an_hour_on = subscribe(&node, Some(now + 720)).await.unwrap();
    let mut at_the_end = subscribe(&node, Some(Epoch::MAX)).await.unwrap();
    node.record(&[group.reading(now)]);
    assert_eq!(next(&mut an_hour_on).await, (now, group.verdict(now)));
    assert_eq!(next(&mut at_the_end).await, (now, group.verdict(now)));
}

#[tokio::test]
async fn a_signed_epoch_does_not_wait_behind_one_in_doubt() {
    let group = Group::unhurried();
    let (node, now) = (keyed_node(&group, 0), group.now());
    let mut events = subscribe(&node, None).await.unwrap();
    node.record(&[group.reading(now + 1)]);
    assert_eq!(next(&mut events).await, (now, Verdict::Unknown));
    node.record(&[(now, Outcome::Missed), group.reading(now + 2)]);
    assert_eq!(next(&mut events).await, (now + 1, group.verdict(now + 1)));
    assert_eq!(next(&mut events).await, (now + 2, group.verdict(now + 2)));
}

#[tokio::test]
async fn a_server_that_learns_nothing_still_streams_every_epoch_after_its_deadline() {
    let group = Group::on(Schedule { period_ms: 200, phase_ms: 0 });
    let (node, now) = (keyed_node(&group, 0), group.now());
    let mut events = subscribe(&node, Some(now)).await.unwrap();
    for epoch in now + 1..now + 5 {
        assert_eq!(next(&mut events).await, (epoch, Verdict::Unknown));
        assert!(group.now() > epoch);
    }
}

#[tokio::test]
async fn the_owner_fetches_what_is_wanted_and_rules_on_orders() {
    let group = Arc::new(Group::unhurried());
    let mut node = keyed_node(&group, 3);
    let (archive, signer) = (node.archive.clone(), group.clone());
    let owner = move |_, request| match request {
        Request::Present(_) | Request::Challenge(..) | Request::Reports | Request::Status => {}
        Request::Wanted(epoch) => drop(archive.record(&[signer.reading(epoch)]).unwrap()),
        Request::Order { bytes, ruling } => match &bytes[..] {
            b"good" => ruling.give(Ok(())),
            b"bad" => ruling.give(Err("forged".into())),
            _ => {}
        },
    };
    node.serve_with(Limits::node(1), |server| server.on_request(owner));
    assert_eq!(get(&node, &format!("epochs/{}", group.now() - 1)).await.status, 200);
    for (order, status) in [("good", 200), ("bad", 400), ("dropped", 503)] {
        let (client, path) = (client(), "/v1/reaches/r07/orders");
        assert_eq!(
            client.post(&node.member.http, path, order.into()).await.unwrap().status,
            status
        );
    }
}

/// The owner fetches with an epoch those before it in its page, as a node does.
#[tokio::test]
async fn h1_the_owner_is_asked_for_every_page_that_a_range_lacks() {
    let group = Arc::new(Group::unhurried());
    let mut node = keyed_node(&group, 400);
    let (archive, first) = (node.archive.clone(), node.archive.earliest_epoch().unwrap());
    let readings = Vec::from_iter((first..first + 300).map(|epoch| group.reading(epoch)));
    let (tell, told) = std::sync::mpsc::channel();
    let owner = move |_, request| {
        let Request::Wanted(epoch) = request else { return };
        let at = (epoch - first) as usize;
        archive.record(&readings[at - at % 72..=at]).unwrap();
        tell.send(at).unwrap();
    };
    node.serve_with(Limits::node(1), |server| server.on_request(owner));
    let answer = get(&node, &format!("epochs?from={first}&to={}", first + 299)).await;
    let outcomes: Vec<OutcomeJson> = answer.json().unwrap();
    assert_eq!(outcomes.iter().filter(|it| it.signed_reading().is_some()).count(), 300);
    assert_eq!(Vec::from_iter(told.try_iter()), [299, 287, 215, 143, 71]);
}

/// Its owner can fetch only the first two pages.
#[tokio::test]
async fn h1_a_metered_node_fetches_for_a_stream_that_resumes_until_that_fails() {
    let group = Arc::new(Group::unhurried());
    let mut node = keyed_node(&group, 400);
    let (archive, first) = (node.archive.clone(), node.archive.earliest_epoch().unwrap());
    archive.publish_status(Status { copies_no_history: true, ..Status::default() });
    let readings = Vec::from_iter((first..first + 144).map(|epoch| group.reading(epoch)));
    let (tell, told) = std::sync::mpsc::channel();
    let owner = move |_, request| {
        let Request::Wanted(epoch) = request else { return };
        let at = (epoch - first) as usize;
        archive.record(readings.get(at - at % 72..=at).unwrap_or_default()).unwrap();
        tell.send(at).unwrap();
    };
    node.serve_with(Limits::node(1), |server| server.on_request(owner));
    let mut events =
        client().stream(&node.member.http, "/v1/reaches/r07/stream", Some(0)).await.unwrap();
    for epoch in first..first + 400 {
        let verdict = if epoch < first + 144 { group.verdict(epoch) } else { Verdict::Unknown };
        assert_eq!(next(&mut events).await, (epoch, verdict));
    }
    assert!(told.try_iter().all(|at| at < 4 * 72), "it went on waiting");
}

#[tokio::test]
async fn health_status_and_metrics_follow_the_owner() {
    let group = Group::unhurried();
    let node = keyed_node(&group, 3);
    assert_eq!(get(&node, "/healthz").await.status, 503);
    node.record(&[(group.now() - 2, Outcome::Missed), group.reading(group.now() - 1)]);
    node.archive.publish_status(Status {
        caught_up: true,
        samples: vec![[basin_api::Sample::new("sent_total", 5).of("lane", "bulk")].into()],
        documents: [("scorecard", "[1]".into())].into(),
        ..Status::default()
    });
    assert_eq!(get(&node, "/healthz").await.status, 503, "it lacks its first epoch");
    let status: StatusJson = get(&node, "status").await.json().unwrap();
    assert_eq!((status.recent_epochs, status.recent_missed, status.recent_unknown), (3, 1, 1));
    assert_eq!(status.documents["scorecard"], json!([1]));
    let metrics = get(&node, "/metrics").await.body;
    let sample = "# TYPE sent_total counter\nsent_total{reach=\"r07\",lane=\"bulk\"} 5\n";
    assert!(str::from_utf8(&metrics).unwrap().contains(sample));
    node.record(&[group.reading(group.now() - 3)]);
    assert_eq!(get(&node, "/healthz").await.status, 200);
}

#[tokio::test]
async fn idle_connections_neither_lock_clients_out_nor_cut_streams() {
    let group = Group::unhurried();
    let mut node = keyed_node(&group, 0);
    node.serve_with(Limits { connections: 8, ..Limits::node(1) }, |server| server);
    let mut events = subscribe(&node, None).await.unwrap();
    let mut idle = Vec::new();
    for _ in 0..50 {
        idle.push(TcpStream::connect(&node.member.http).await.unwrap());
    }
    assert_eq!(get(&node, "key.pem").await.status, 200);
    node.record(&[group.reading(group.now())]);
    assert_eq!(next(&mut events).await.1, group.verdict(group.now()));
}

#[tokio::test]
async fn a_browser_whose_stream_is_refused_is_told_to_retry_and_other_clients_get_the_status() {
    let mut node = keyed_node(&Group::unhurried(), 0);
    let busy = axum::routing::get(async || basin_server::Refusal::unavailable("busy"));
    let busy = axum::Router::new().route("/busy/stream", busy);
    node.serve_with(Limits::node(1), |server| server.routes(busy));
    let browser = "Accept: text/event-stream\r\nUser-Agent: Mozilla/5.0";
    for (path, headers, status, body) in [
        ("/busy/stream", browser, 200, "retry: 3000\n\n"),
        ("/busy/stream", "Accept: text/event-stream", 503, "}"),
        ("/busy/stream", "User-Agent: Mozilla/5.0", 503, "}"),
        ("/busy/stream", &format!("{browser}\r\nVia: 1.1 cache"), 503, "}"),
        ("/v1/reaches/r99/stream", browser, 404, "}"),
    ] {
        let (mut socket, mut answer) =
            (TcpStream::connect(&node.member.http).await.unwrap(), String::new());
        let question = format!("GET {path} HTTP/1.0\r\n{headers}\r\n\r\n");
        socket.write_all(question.as_bytes()).await.unwrap();
        socket.read_to_string(&mut answer).await.unwrap();
        assert!(
            answer.starts_with(&format!("HTTP/1.0 {status}")) && answer.ends_with(body),
            "{answer}"
        );
        assert_eq!(answer.contains("content-type: text/event-stream"), status == 200);
    }
}

#[tokio::test]
async fn a_subscriber_that_never_reads_delays_nobody() {
    let group = Group::unhurried();
    // Its replay is 40 MB, far more than the sockets between hold.
    let (mut node, now) = (keyed_node(&group, 400_000), group.now());
    node.serve_with(Limits { bytes_per_second: None, ..Limits::node(1) }, |server| server);
    let mut stalled = subscribe(&node, Some(0)).await.unwrap();
    let mut prompt = subscribe(&node, None).await.unwrap();
    for epoch in now..now + 5 {
        tokio::time::sleep(Duration::from_millis(100)).await;
        node.record(&[group.reading(epoch)]);
        assert_eq!(next(&mut prompt).await, (epoch, group.verdict(epoch)));
    }
    assert_eq!(next(&mut stalled).await, (now - 400_000, Verdict::Unknown));
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_host_that_takes_every_stream_must_give_way_to_another() {
    let group = Group::unhurried();
    let mut node = keyed_node(&group, 0);
    node.serve_with(Limits { connections: 8, ..Limits::node(1) }, |server| server);
    let hog = async || {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind("127.0.0.2:0".parse().unwrap()).unwrap();
        let mut stream = socket.connect(node.member.http.parse().unwrap()).await.unwrap();
        stream.write_all(b"GET /v1/reaches/r07/stream HTTP/1.1\r\n\r\n").await.unwrap();
        let mut status_line = [0; 12];
        stream.read_exact(&mut status_line).await.unwrap();
        (stream, &status_line == b"HTTP/1.1 200")
    };
    let mut hogged = Vec::new();
    for expected in [true, true, true, true, true, true, false] {
        hogged.push(hog().await);
        assert_eq!(hogged.last().unwrap().1, expected);
    }
    let mut events = subscribe(&node, None).await.unwrap();
    assert!(!hog().await.1);
    node.record(&[group.reading(group.now())]);
    assert_eq!(next(&mut events).await.1, group.verdict(group.now()));
}
