//! The shipped nginx configuration, in real nginx.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::{Child, Command};

use axum::Router;
use axum::routing::get;
use basin_archive::wire::OutcomeJson;
use basin_archive::{Archive, Keyed, Limits, Server, Status, listen};
use basin_reading::{Outcome, ReachId, Schedule};
use futures_util::future::join_all;
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};

use crate::rig::{Group, Rig, client, eventually, next};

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
        let main = "daemon off; master_process off; pid pid; events {}";
        let config = format!("{main} http {{ access_log off; {temp_paths}\n{site} }}");
        fs::write(dir.path().join("nginx.conf"), config).unwrap();
        let mut command = Command::new(NGINX);
        command.args(["-e", "stderr", "-c", "nginx.conf", "-p"]).arg(dir.path());
        let nginx = Self { http: free.to_string(), process: command.spawn().unwrap(), _dir: dir };
        eventually("nginx", async || client().get(&nginx.http, "/healthz").await.is_ok()).await;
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
    let group = Group::unhurried();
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
    let page = page.route(&format!("/alerts/r03/{number}"), get(async move || number.to_string()));
    let server = Server::new((1..=3).map(archive), Limits::node(3)).routes(page);
    let listener = listen("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(server.serve(listener));
    address
}

#[tokio::test]
async fn a_reach_that_is_behind_at_both_relays_sends_nobody_to_one_that_is_behind_on_all() {
    for (behind, page_of, r03_of) in
        [([3, 1], 2, 2), ([1, 0], 2, 1), ([1, 1], 1, 1), ([3, 2], 1, 2)]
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
