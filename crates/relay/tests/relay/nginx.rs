//! The shipped nginx configuration, in real nginx.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::{Child, Command};
use std::sync::LazyLock;
use std::time::Duration;

use axum::Router;
use axum::routing::get;
use basin_api::client::{Client, Events};
use basin_api::wire::OutcomeJson;
use basin_archive::{Archive, Keyed, Status};
use basin_reading::{Epoch, Outcome, ReachId, Schedule};
use basin_residents::{AlertMemory, Residents};
use basin_server::{Cache, Limits, Refusal, Segments, Server, listen};
use futures_util::future::join_all;
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::timeout;

use crate::catching_up::group_at;
use crate::rig::{Group, Node, Rig, client, eventually, next};

const NGINX: &str = "/usr/sbin/nginx";
const SHIPPED: &str = include_str!("../../../../deploy/nginx/basin.conf");

struct Nginx {
    http: String,
    process: Child,
    _dir: TempDir,
}

impl Nginx {
    /// `None` where nginx is not installed.
    async fn before(relay: &str) -> Option<Self> {
        Self::before_two(relay, relay).await
    }

    async fn before_two(relay: &str, backup: &str) -> Option<Self> {
        if !fs::exists(NGINX).unwrap() {
            assert!(std::env::var_os("CI").is_none(), "nginx is not installed");
            eprintln!("skipped: nginx is not installed");
            return None;
        }
        let dir = TempDir::new().unwrap();
        fs::set_permissions(&dir, fs::Permissions::from_mode(0o755)).unwrap();
        let free = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        let site = SHIPPED
            .replace("/var/cache/basin-nginx", "cache")
            .replace("127.0.0.1:8001", relay)
            .replace("127.0.0.1:8002", backup)
            .replace("listen 8080", &format!("listen {free}"));
        let temp_paths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
            .map(|kind| format!("{kind}_temp_path {kind};"))
            .concat();
        // As many connections as Debian gives a worker.
        let main = "daemon off; master_process off; pid pid; events { worker_connections 768; }";
        let config = format!("{main} http {{ access_log off; {temp_paths}\n{site} }}");
        fs::write(dir.path().join("nginx.conf"), config).unwrap();
        let mut command = Command::new(NGINX);
        command.args(["-e", "stderr", "-c", "nginx.conf", "-p"]).arg(dir.path());
        let nginx = Self { http: free.to_string(), process: command.spawn().unwrap(), _dir: dir };
        // No relay is asked for this, so nginx begins with nothing against either.
        eventually("nginx", async || client().get(&nginx.http, "/metrics").await.is_ok()).await;
        Some(nginx)
    }

    /// Asks 50 times at once. Returns the answer, and how many of the requests reached the relay.
    async fn crowd(&self, path: impl Fn(usize) -> String) -> (OutcomeJson, usize) {
        let get = async |i| client().get(&self.http, &format!("/v1/reaches/r07/{}", path(i))).await;
        let answers: Vec<_> = join_all((0..50).map(get)).await.into_iter().flatten().collect();
        assert!(answers.len() == 50 && answers.iter().all(|answer| answer.body == answers[0].body));
        let passed_on = answers.iter().filter(|answer| answer.headers["x-cache"] != "HIT").count();
        (answers[0].json().unwrap(), passed_on)
    }
}

/// The connection, and whether the answer that begins on it is not "busy".
async fn ask_from(address: &str, nginx: &Nginx, path: &str) -> (TcpStream, bool) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(format!("{address}:0").parse().unwrap()).unwrap();
    let mut stream = socket.connect(nginx.http.parse().unwrap()).await.unwrap();
    stream.write_all(format!("GET {path} HTTP/1.1\r\nHost: a\r\n\r\n").as_bytes()).await.unwrap();
    let mut status_line = [0; 12];
    stream.read_exact(&mut status_line).await.unwrap();
    (stream, &status_line != b"HTTP/1.1 503")
}

impl Drop for Nginx {
    fn drop(&mut self) {
        self.process.kill().ok();
        self.process.wait().ok();
    }
}

#[tokio::test]
async fn a_crowd_costs_the_relay_one_request_but_unknown_is_never_kept() {
    let mut rig = Rig::new(Group::unhurried(), 2);
    rig.start(0..3);
    rig.hear_the_others(0);
    let (relay, now) = (rig.relay(), rig.group.now());
    let Some(nginx) = Nginx::before(&relay.http).await else { return };
    rig.witnesses[0].record(&[rig.group.reading(now)]);
    relay.until_holding(rig.group.reading(now)).await;

    eventually("the relay catches up", async || relay.archive.is_current()).await;
    let signed = relay.archive.latest().unwrap();
    assert_eq!(nginx.crowd(|i| format!("latest?bust={i}")).await, (signed, 1));
    assert_eq!(nginx.crowd(|_| format!("epochs/{now}")).await, (signed, 1));

    let older = |_| format!("epochs/{}", now - 1);
    assert_eq!(nginx.crowd(older).await, (relay.archive.json(now - 1, None), 50));
    rig.witnesses[0].miss(now - 1..=now - 1, rig.proof_of_missed(now - 1..=now - 1));
    relay.until_holding((now - 1, Outcome::Missed)).await;
    assert_eq!(nginx.crowd(older).await, (relay.archive.json(now - 1, Some(Outcome::Missed)), 1));

    let mut events = client().stream(&nginx.http, "/v1/stream", None).await.unwrap();
    rig.witnesses[0].record(&[rig.group.reading(now + 1)]);
    assert_eq!(next(&mut events).await, (now + 1, rig.group.verdict(now + 1)));
}

#[tokio::test]
async fn latest_gives_way_to_the_next_reading() {
    let mut rig = Rig::new(Group::on(Schedule { period_ms: 2000, phase_ms: 0 }), 0);
    rig.start(0..3);
    let (relay, first) = (rig.relay(), rig.first_epoch);
    let Some(nginx) = Nginx::before(&relay.http).await else { return };
    for epoch in first..first + 2 {
        rig.witnesses[0].record(&[rig.group.reading(epoch)]);
        eventually("the cache has the reading", async || {
            let latest = client().get_json(&nginx.http, "/v1/reaches/r07/latest").await;
            latest.is_ok_and(|latest: OutcomeJson| latest.epoch == epoch)
        })
        .await;
    }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn one_address_cannot_take_all_the_streams_or_downloads() {
    let mut rig = Rig::new(Group::unhurried(), 0);
    rig.start(0..1);
    let relay = rig.relay();
    let Some(nginx) = Nginx::before(&relay.http).await else { return };
    for (path, most) in [("/v1/stream", 64), ("/reaches/r07/csv/1h", 20)] {
        let hogged = join_all((0..100).map(|_| ask_from("127.0.0.2", &nginx, path))).await;
        let served = hogged.iter().filter(|(_, is_served)| *is_served).count();
        assert!((1..=most).contains(&served), "{served} of {path}");
        assert!(ask_from("127.0.0.3", &nginx, path).await.1, "{path}");
    }
}

/// Serves r01 to r03, of which the first few are behind. Its readings, page and alert are its number.
fn relay_behind_on(reaches: u16, number: i32, dir: &TempDir) -> String {
    relay_of(3, reaches, number, dir)
}

fn relay_of(served: u16, reaches: u16, number: i32, dir: &TempDir) -> String {
    // One schedule for all, so that no relay's epoch is the newer.
    static GROUP: LazyLock<Group> = LazyLock::new(Group::unhurried);
    let group = &*GROUP;
    let archive = |reach: u16| {
        let dir = dir.path().join(format!("{number}-{reach}"));
        let archive = Archive::open(&dir, ReachId(reach), group.schedule).unwrap();
        let first_epoch = group.now();
        archive.publish_key(Keyed { key: group.key(), first_epoch, proof: "proof".into() });
        archive.record(&[group.reading_of(first_epoch, number)]).unwrap();
        archive.publish_status(Status { caught_up: reach > reaches, ..Status::default() });
        archive
    };
    let page = Router::new().route("/", get(async move || number.to_string()));
    let alert = async move |Segments(name): Segments<i32>| match name == number {
        true => Ok(Cache::ForEver.on(number.to_string())),
        false => Err(Refusal::not_found("no such alert")),
    };
    let page = page.route("/alerts/r03/{name}", get(alert));
    let server = Server::new((1..=served).map(archive), Limits::node(3)).routes(page);
    let listener = listen("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(server.serve(listener));
    address
}

#[tokio::test]
async fn a_reach_that_is_behind_at_both_relays_sends_nobody_to_one_that_is_behind_on_all() {
    for (behind, page_of, r03_of) in
        [([3, 1], 2, 2), ([1, 0], 2, 1), ([1, 1], 1, 1), ([3, 2], 2, 2)]
    {
        let dir = TempDir::new().unwrap();
        let [first, second] = [1, 2].map(|it| relay_behind_on(behind[it - 1], it as i32, &dir));
        let Some(nginx) = Nginx::before_two(&first, &second).await else { return };
        let latest = client().get_json::<OutcomeJson>(&nginx.http, "/v1/reaches/r03/latest").await;
        let level_mm = latest.ok().and_then(|it| it.signed_reading()).map(|it| it.reading.level_mm);
        assert_eq!(level_mm, Some(r03_of), "{behind:?}");
        assert_eq!(client().get_json(&nginx.http, "/").await.ok(), Some(page_of), "{behind:?}");
    }
}

#[tokio::test]
async fn the_cache_keeps_what_the_second_relay_gives_after_the_first_has_refused() {
    let dir = TempDir::new().unwrap();
    let [first, second] = [(3, 1), (0, 2)].map(|(behind, it)| relay_behind_on(behind, it, &dir));
    let Some(nginx) = Nginx::before_two(&first, &second).await else { return };
    for path in ["/v1/reaches/r03/latest", "/alerts/r03/2"] {
        for how in ["MISS", "HIT"] {
            assert_eq!(client().get(&nginx.http, path).await.unwrap().headers["x-cache"], how);
        }
    }
    let none = client().get(&nginx.http, "/alerts/r03/3").await.unwrap();
    assert_eq!(none.headers["cache-control"], "no-store");
}

#[tokio::test]
async fn a_reach_that_is_behind_at_both_relays_hides_no_other_that_only_the_first_lacks() {
    let dir = TempDir::new().unwrap();
    let [first, second] = [(2, 1), (1, 2)].map(|(behind, it)| relay_of(9, behind, it, &dir));
    let Some(nginx) = Nginx::before_two(&first, &second).await else { return };
    assert_eq!(client().get_json(&nginx.http, "/").await.ok(), Some(2));
}

#[tokio::test]
async fn a_relay_that_has_not_caught_up_gives_way_to_one_with_the_same_readings_that_has() {
    let Some(pair) = Pair::new().await else { return };
    for archive in &pair.archives {
        archive.record(&[pair.group.reading(pair.first)]).unwrap();
    }
    pair.cut_off([true, true]);
    pair.archives[0].publish_status(Status { is_outside: true, ..Status::default() });
    assert!(!pair.archives[0].is_current());
    let latest = client().get_json(&pair.nginx.http, "/v1/reaches/r07/latest").await;
    assert_eq!(latest.ok(), pair.archives[1].latest());
}

#[tokio::test]
async fn an_alert_is_served_whichever_relay_has_it() {
    for behind in [[1, 0], [0, 1], [3, 0], [0, 3], [3, 3]] {
        let dir = TempDir::new().unwrap();
        let [first, second] = [1, 2].map(|it| relay_behind_on(behind[it - 1], it as i32, &dir));
        let Some(nginx) = Nginx::before_two(&first, &second).await else { return };
        for (alert, status) in [(3, 404), (2, 200), (1, 200)] {
            let answer = client().get(&nginx.http, &format!("/alerts/r03/{alert}")).await.unwrap();
            assert_eq!(answer.status, status, "alert {alert}, {behind:?}");
        }
    }
}

/// Two relays behind the cache. They have caught up, and all their epochs are overdue.
struct Pair {
    group: Group,
    first: Epoch,
    archives: [Archive; 2],
    nginx: Nginx,
    _dir: TempDir,
}

impl Pair {
    async fn new() -> Option<Self> {
        let (group, dir) = (group_at(500, 0), TempDir::new().unwrap());
        let first = group.now() - 100;
        let [(one, at_one), (two, at_two)] = [1, 2].map(|number| {
            let dir = dir.path().join(number.to_string());
            let archive = Archive::open(&dir, ReachId(7), group.schedule).unwrap();
            // It catches up while it takes the reach to begin later.
            for first_epoch in [first + 10_000, first] {
                archive.publish_key(Keyed { key: group.key(), first_epoch, proof: "proof".into() });
                archive.publish_status(Status { caught_up: true, ..Status::default() });
            }
            let name = get(async move || number.to_string());
            let pages = Router::new().route("/", name.clone()).route("/reaches/r07/csv/1h", name);
            let server = Server::new([archive.clone()], Limits::node(1)).for_relay().routes(pages);
            let listener = listen("127.0.0.1:0").unwrap();
            let address = listener.local_addr().unwrap().to_string();
            tokio::spawn(server.serve(listener));
            (archive, address)
        });
        let nginx = Nginx::before_two(&at_one, &at_two).await?;
        Some(Self { group, first, archives: [one, two], nginx, _dir: dir })
    }

    fn cut_off(&self, are_cut_off: [bool; 2]) {
        for (archive, is_cut_off) in self.archives.iter().zip(are_cut_off) {
            archive.publish_status(Status { caught_up: true, is_cut_off, ..Status::default() });
        }
    }

    /// Whether a client that connects again whenever its stream ends gets a reading of the second relay.
    async fn streams_news(&self, path: &str, mut events: Events) -> bool {
        let follow = async {
            loop {
                self.archives[1].record(&[self.group.reading(self.group.now())]).unwrap();
                match events.next(Duration::from_secs(30)).await {
                    Ok(event) if event.data.contains("signed") => return,
                    Ok(_) => {}
                    Err(_) => events = client().stream(&self.nginx.http, path, None).await.unwrap(),
                }
            }
        };
        timeout(Duration::from_secs(60), follow).await.is_ok()
    }
}

#[tokio::test]
async fn an_epoch_is_served_whichever_relay_has_it_while_the_first_is_cut_off() {
    let Some(pair) = Pair::new().await else { return };
    let mut epoch = pair.first;
    for (are_cut_off, holder) in [([true, false], 1), ([true, false], 0), ([true, true], 1)] {
        pair.cut_off(are_cut_off);
        epoch += 1;
        pair.archives[holder].record(&[pair.group.reading(epoch)]).unwrap();
        for leaf in [format!("epochs/{epoch}"), format!("epochs?from={epoch}&to={epoch}")] {
            let answer = client().get(&pair.nginx.http, &format!("/v1/reaches/r07/{leaf}")).await;
            let body = String::from_utf8(answer.unwrap().body.into()).unwrap();
            assert!(body.contains("signed"), "{leaf}, {are_cut_off:?}, {holder}: {body}");
        }
    }
    let path = format!("/v1/reaches/r07/epochs/{}", pair.first);
    let answer = client().get(&pair.nginx.http, &path).await.unwrap();
    let unknown = pair.archives[0].json(pair.first, None);
    assert_eq!((answer.status, answer.json().ok()), (503, Some(unknown)));
}

#[tokio::test]
async fn a_stream_does_not_stay_with_a_relay_that_is_cut_off_while_the_other_is_in_touch() {
    let case = async |(path, at_first): (&str, [bool; 2])| {
        let Some(pair) = Pair::new().await else { return };
        pair.cut_off(at_first);
        let mut events = client().stream(&pair.nginx.http, path, None).await.unwrap();
        next(&mut events).await;
        pair.cut_off([true, false]);
        assert!(pair.streams_news(path, events).await, "{path}, opened while {at_first:?}");
    };
    let cases = ["/v1/reaches/r07/stream", "/v1/stream"]
        .map(|path| [[false, false], [true, false], [true, true]].map(|at_first| (path, at_first)));
    join_all(cases.into_iter().flatten().map(case)).await;
}

/// They cannot reach each other either.
#[tokio::test]
async fn while_no_relay_is_current_the_one_with_the_newest_reading_answers() {
    for newer in [1, 0] {
        let Some(pair) = Pair::new().await else { return };
        let (http, flood) = (&pair.nginx.http, pair.first + 1);
        for archive in &pair.archives {
            archive.record(&[pair.group.reading(pair.first)]).unwrap();
        }
        pair.archives[newer].record(&[pair.group.reading(flood)]).unwrap();
        pair.cut_off([true, true]);

        let held = pair.archives[newer].latest();
        assert_eq!(client().get_json(http, "/v1/reaches/r07/latest").await.ok(), held);
        for path in ["/", "/reaches/r07/csv/1h"] {
            assert_eq!(client().get_json(http, path).await.ok(), Some(newer + 1), "{path}");
        }
        let path = format!("/v1/reaches/r07/epochs?from={flood}&to={}", flood + 1);
        let range: Vec<OutcomeJson> = client().get_json(http, &path).await.unwrap();
        assert_eq!(range.first(), held.as_ref());
        let resumed = client().stream(http, "/v1/reaches/r07/stream", Some(pair.first)).await;
        assert_eq!(next(&mut resumed.unwrap()).await, (flood, pair.group.verdict(flood)));
    }
}

#[tokio::test]
async fn a_download_does_not_come_from_a_relay_that_is_cut_off_while_the_other_is_in_touch() {
    let Some(pair) = Pair::new().await else { return };
    for (are_cut_off, relay) in [([false, false], 1), ([true, false], 2), ([true, true], 1)] {
        pair.cut_off(are_cut_off);
        let download = client().get_json(&pair.nginx.http, "/reaches/r07/csv/1h").await;
        assert_eq!(download.ok(), Some(relay), "{are_cut_off:?}");
    }
}

#[tokio::test]
async fn a_client_as_impatient_as_a_dam_gets_its_stream_past_a_relay_that_is_paused() {
    let dir = TempDir::new().unwrap();
    // Only the kernel answers here.
    let paused = listen("127.0.0.1:0").unwrap();
    let first = paused.local_addr().unwrap().to_string();
    let Some(nginx) = Nginx::before_two(&first, &relay_behind_on(0, 2, &dir)).await else { return };
    let dam = Client::new(Duration::from_secs(2));
    let opens =
        async { while dam.stream(&nginx.http, "/v1/reaches/r03/stream", None).await.is_err() {} };
    assert!(timeout(Duration::from_secs(40), opens).await.is_ok());
}

/// It is behind on every reach. The newest reading of each is of so many epochs after the first.
fn cut_off_relay(epochs: &[Epoch], group: &Group, first_epoch: Epoch, dir: &TempDir) -> String {
    let archive = |(epoch, reach): (&Epoch, u16)| {
        let dir = dir.path().join(format!("{epochs:?}-{reach}"));
        let archive = Archive::open(&dir, ReachId(reach), group.schedule).unwrap();
        archive.publish_key(Keyed { key: group.key(), first_epoch, proof: "proof".into() });
        archive.record(&[group.reading(first_epoch + epoch)]).unwrap();
        archive
    };
    let shown = format!("{epochs:?}");
    let page = Router::new().route("/", get(async move || shown.clone()));
    let server = Server::new(epochs.iter().zip(1..).map(archive), Limits::node(3)).routes(page);
    let listener = listen("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(server.serve(listener));
    address
}

/// The epochs that the cache's overview shows, if there is an nginx.
async fn overview_of(relays: [&[Epoch]; 2]) -> Option<Vec<Epoch>> {
    let (dir, group) = (TempDir::new().unwrap(), Group::unhurried());
    let first_epoch = group.now() - 9;
    let [first, second] = relays.map(|it| cut_off_relay(it, &group, first_epoch, &dir));
    let nginx = Nginx::before_two(&first, &second).await?;
    Some(client().get_json(&nginx.http, "/").await.unwrap())
}

#[tokio::test]
async fn a_reach_more_does_not_make_a_relay_the_newer() {
    let (newer, older) = (&[5][..], &[1, 1][..]);
    for relays in [[newer, older], [older, newer]] {
        let Some(shown) = overview_of(relays).await else { return };
        assert_eq!(shown, newer);
    }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn streams_leave_a_worker_enough_connections_for_the_page() {
    let mut rig = Rig::new(Group::unhurried(), 0);
    rig.start(0..3);
    let relay = rig.relay();
    let Some(nginx) = Nginx::before(&relay.http).await else { return };
    let mut streams = Vec::new();
    for at in 0..400 {
        let from = format!("127.0.0.{}", 2 + at % 10);
        let (stream, is_served) = ask_from(&from, &nginx, "/v1/stream").await;
        streams.extend(is_served.then_some(stream));
    }
    assert_eq!(client().get(&nginx.http, "/v1/reaches").await.unwrap().status, 200);
    assert_eq!(streams.len(), 256);
    let dams = client().stream_with_reports(&nginx.http, "/v1/reaches/r07/stream", None).await;
    assert!(dams.is_ok(), "a dam gets no stream");
}

#[tokio::test]
async fn a_browsers_stream_is_told_to_try_again_while_no_relay_answers() {
    let down = listen("127.0.0.1:0").unwrap().local_addr().unwrap().to_string();
    let Some(nginx) = Nginx::before(&down).await else { return };
    for (accept, parts) in [
        ("text/event-stream", ["HTTP/1.1 200", "Type: text/event-stream", "retry: 3000\n\n"]),
        ("*/*", ["HTTP/1.1 503", "Type: application/json", "{\"error\":"]),
    ] {
        let mut stream = TcpStream::connect(&nginx.http).await.unwrap();
        let request = format!("GET /v1/stream HTTP/1.0\r\nAccept: {accept}\r\n\r\n");
        stream.write_all(request.as_bytes()).await.unwrap();
        let mut answer = String::new();
        stream.read_to_string(&mut answer).await.unwrap();
        assert!(parts.iter().all(|part| answer.contains(part)), "{answer}");
    }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn one_address_cannot_use_up_the_ports_by_opening_streams() {
    let dir = TempDir::new().unwrap();
    let Some(nginx) = Nginx::before(&relay_behind_on(0, 1, &dir)).await else { return };
    // It is refused at once, so it holds none of the address's streams.
    let path = "/v1/reaches/r99/stream";
    let (began, mut passed_on) = (std::time::Instant::now(), 0);
    for _ in 0..1000 {
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind("127.0.0.2:0".parse().unwrap()).unwrap();
        let mut stream = socket.connect(nginx.http.parse().unwrap()).await.unwrap();
        stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).await.unwrap();
        let mut answer = String::new();
        stream.read_to_string(&mut answer).await.unwrap();
        passed_on += u128::from(answer.starts_with("HTTP/1.1 404"));
    }
    let most = 130 + began.elapsed().as_millis() / 50;
    assert!((1..=most).contains(&passed_on), "{passed_on} of {most}");
    assert!(ask_from("127.0.0.3", &nginx, "/v1/stream").await.1);
}

#[tokio::test]
async fn a_crowded_relays_refusal_sends_the_cache_to_the_other() {
    let (dir, mut crowded) = (TempDir::new().unwrap(), Node::new(1, Group::unhurried().schedule));
    crowded.serve_instead(Router::new().fallback(async || Refusal::unavailable("too many")));
    // The other is current, is so for most reaches, or only for r09.
    for behind in [0, 1, 8] {
        let other = relay_of(9, behind, behind.into(), &dir);
        let Some(nginx) = Nginx::before_two(&crowded.member.http, &other).await else { return };
        let get = async |path: &str| client().get(&nginx.http, path).await.unwrap();
        let latest: OutcomeJson = get("/v1/reaches/r09/latest").await.json().unwrap();
        let (page, owed) =
            (get("/").await, if behind < 8 { (200, Some(behind)) } else { (503, None) });
        assert_eq!((page.status, page.json().ok()), owed);
        let status = get("/v1/reaches/r01/latest").await.status;
        assert_eq!(status, if behind == 0 { 200 } else { 503 });
        for path in
            [format!("/alerts/r03/{behind}"), format!("/v1/reaches/r09/epochs/{}", latest.epoch)]
        {
            assert_eq!(get(&path).await.status, 200, "{path}");
            assert_eq!(get(&path).await.headers["x-cache"], "HIT", "{path}");
        }
        client().stream(&nginx.http, "/v1/reaches/r09/stream", None).await.unwrap();
    }
}

#[tokio::test]
async fn the_public_feed_has_both_floods_though_each_relay_lacks_one_of_their_reaches() {
    assert_that_the_feed_has_both_floods(true).await;
}

#[tokio::test]
async fn each_reachs_feed_has_its_flood_though_the_relays_cannot_reach_each_other() {
    assert_that_the_feed_has_both_floods(false).await;
}

#[tokio::test]
#[should_panic(expected = "the feed lacks a flood")]
async fn known_issue_the_feed_has_both_floods_though_the_relays_cannot_reach_each_other() {
    let whole = assert_that_the_feed_has_both_floods(false).await.unwrap_or_default();
    assert!(whole.contains("r07: Flood") && whole.contains("r08: Flood"), "the feed lacks a flood");
}

/// Returns the feed of all reaches, or `None` without nginx.
async fn assert_that_the_feed_has_both_floods(are_in_touch: bool) -> Option<String> {
    let mut rig = Rig::new(Group::unhurried(), 0);
    let path = |name: &str| rig.config.pid_file.with_file_name(name);
    let [damaged, settings, dir] = ["r08.toml", "residents.toml", "other"].map(path);
    let stages = "stages = [{ name = 'Flood', level_mm = 1, severity = 'Severe' }]";
    let places =
        ["r07", "r08"].map(|it| format!("[[reaches]]\nreach = '{it}'\nname = '{it}'\n{stages}\n"));
    let issuer = "[alerts]\nsender = 'a@example.org'\nstatus = 'Actual'\npublic_url = 'http://a'";
    fs::write(&settings, format!("title = 'a'\n{issuer}\n{}", places.concat())).unwrap();
    fs::write(&damaged, "").unwrap();
    let flood = rig.group.reading_of(rig.first_epoch, 9);
    rig.witnesses[0].record(&[flood]);
    rig.start(0..4);

    let (r08, listener) = (
        Archive::open(&dir, ReachId(8), rig.group.schedule).unwrap(),
        listen("127.0.0.1:0").unwrap(),
    );
    r08.publish_key(rig.witnesses[0].archive.keyed().unwrap());
    r08.record(&[flood]).unwrap();
    r08.publish_status(Status { caught_up: true, ..Status::default() });
    r08.set_unopened_reaches(vec![Some(ReachId(7))]);
    let other = listener.local_addr().unwrap().to_string();
    let config = basin_residents::Config::load(&settings, &[7, 8].map(ReachId)).unwrap();
    let residents = Residents::new(config, &other, &AlertMemory::new(&dir), vec![r08.clone()]);
    tokio::spawn(
        Server::new([r08], Limits::node(1)).for_relay().routes(residents.routes()).serve(listener),
    );
    tokio::spawn(residents.watch());

    rig.config.charters.push(damaged);
    (rig.config.residents, rig.config.peers) =
        (Some(settings), Vec::from_iter(are_in_touch.then(|| other.clone())));
    let relay = rig.relay();
    let nginx = Nginx::before_two(&relay.http, &other).await?;
    let text = async |server: &str, path: &str| {
        String::from_utf8(client().get(server, path).await.unwrap().body.into()).unwrap()
    };
    let has_both = |it: String| it.contains("r07: Flood") && it.contains("r08: Flood");
    for reach in ["r07", "r08"] {
        let (path, title) = (format!("/reaches/{reach}/alerts.atom"), format!("{reach}: Flood"));
        eventually("its own feed", async || text(&nginx.http, &path).await.contains(&title)).await;
    }
    let whole = text(&nginx.http, "/alerts.atom").await;
    let lacking = whole.split("may lack alerts of ").nth(1).expect(&whole);
    for reach in ["r07", "r08"].into_iter().filter(|it| !whole.contains(&format!("{it}: Flood"))) {
        assert!(lacking.contains(&format!("/reaches/{reach}/alerts.atom")), "{whole}");
    }
    if !are_in_touch {
        return Some(whole);
    }
    for path in ["/alerts.atom", "/alerts.html"] {
        let lists_both = |it: String| has_both(it.replace("flood message", "Flood"));
        eventually("both are listed", async || lists_both(text(&nginx.http, path).await)).await;
    }
    let (feed, mut messages) = (text(&nginx.http, "/alerts.atom").await, String::new());
    for link in feed.split('"').filter(|it| it.contains("/alerts/") && !it.contains("<id>")) {
        messages += &text(&nginx.http, link.strip_prefix("http://a").unwrap()).await;
    }
    assert!(has_both(messages));
    let direct = text(&relay.http, "/alerts.atom").await;
    assert!(!direct.contains("/alerts/r08/"), "it passes on a peer's word");
    assert!(text(&relay.http, "/").await.contains("warnings of <a href=\"/reaches/r08\">"));
    Some(feed)
}
