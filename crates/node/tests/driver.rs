//! The driver's promises to a machine, on real sockets and a real disk.
//!
//! This is one test, because it ends its nodes with a signal to its own process.
#![cfg(test)]

use std::collections::BTreeMap;
use std::fs;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use basin_node::{
    CharterFile, Hooks, MemberEntry, SensorConfig, StationConfig, Store, WitnessConfig, keys,
    run_station_with, run_witness_with,
};
use basin_protocol::machine::{Label, Peer, Publication};
use basin_protocol::offence::Offence;
use basin_protocol::{Action, Event, Lane, Ledger, Machine, Now, Role, Setup, Status};
use basin_reading::{NodeKey, ReachId};

const PATIENCE: Duration = Duration::from_secs(60);

/// What a puppet does at its next wake.
type Scene = Box<dyn FnOnce() -> Vec<Action> + Send>;

/// Does what the test tells it to, and tells the test all that happens to it.
struct Puppet {
    opening: Vec<Action>,
    script: Receiver<Scene>,
    events: Sender<Event>,
    wake_at_ms: u64,
}

impl Machine for Puppet {
    fn handle(&mut self, now: Now, event: Event, _: &dyn Ledger) -> Vec<Action> {
        // The server asks about the present whenever it likes, and the script has no part in that.
        if !matches!(event, Event::Wake | Event::Asked(_) | Event::Vitals(_)) {
            self.events.send(event).ok();
            return Vec::new();
        }
        self.wake_at_ms = now.unix_ms + 5;
        let scene = self.script.try_recv().map(|scene| scene()).unwrap_or_default();
        [std::mem::take(&mut self.opening), scene].concat()
    }

    fn wake_at_ms(&self) -> u64 {
        self.wake_at_ms
    }

    fn status(&self) -> Status {
        Status::default()
    }
}

/// The test's end of a puppet.
struct Strings {
    script: Sender<Scene>,
    events: Receiver<Event>,
    saved: Vec<Label>,
    pinned_mark: Option<Vec<u8>>,
}

impl Strings {
    fn act(&self, actions: impl Into<Vec<Action>>) {
        let actions = actions.into();
        self.script.send(Box::new(|| actions)).unwrap();
    }

    fn event(&self) -> Event {
        let mut events = std::iter::repeat_with(|| self.events.recv_timeout(PATIENCE).unwrap());
        events.find(|event| !matches!(event, Event::Connected(_))).unwrap()
    }

    fn message(&self) -> String {
        match self.event() {
            Event::Message { bytes, .. } => String::from_utf8(bytes.into()).unwrap(),
            other => panic!("{other:?} is no message"),
        }
    }
}

struct Node {
    puppets: Receiver<(ReachId, Strings)>,
    thread: JoinHandle<anyhow::Result<()>>,
}

impl Node {
    fn start(role: Role, config: &Path) -> Self {
        let (built, puppets) = mpsc::channel();
        let built = Mutex::new(built);
        let hooks = Hooks::new(move |setup: Setup| {
            let ((script, script_end), (events_end, events)) = (mpsc::channel(), mpsc::channel());
            let (saved, pinned_mark) = (setup.saved.into_keys().collect(), setup.pinned_mark);
            let strings = Strings { script, events, saved, pinned_mark };
            built.lock().unwrap().send((setup.charter.reach, strings)).ok();
            let peer = |member: &Arc<_>| {
                let is_witness = setup.charter.witnesses.contains(member);
                Peer { member: Arc::clone(member), is_witness, is_expected: true }
            };
            let peers = Action::Peers(setup.charter.members().map(peer).collect());
            let charter = Publication::Roster { roster: Arc::new(setup.charter), amendment: None };
            let opening = vec![peers, Action::Publish(charter)];
            Box::new(Puppet { opening, script: script_end, events: events_end, wake_at_ms: 0 })
        });
        let run = if role == Role::Station { run_station_with } else { run_witness_with };
        let config = config.to_owned();
        Self { puppets, thread: thread::spawn(move || run(&config, hooks)) }
    }

    /// In the order of their reaches.
    fn puppets<const N: usize>(&self) -> [Strings; N] {
        let puppets: BTreeMap<_, _> =
            (0..N).map(|_| self.puppets.recv_timeout(PATIENCE).unwrap()).collect();
        Vec::from_iter(puppets.into_values()).try_into().ok().unwrap()
    }

    fn error(self) -> String {
        format!("{:#}", self.thread.join().unwrap().unwrap_err())
    }
}

fn free_address() -> String {
    loop {
        let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        if UdpSocket::bind(address).is_ok() {
            return format!("localhost:{}", address.port());
        }
    }
}

/// Waits until the answer holds the clue.
fn await_page(member: &MemberEntry, path: &str, clue: &str) {
    let get = || {
        let (mut stream, mut page) = (TcpStream::connect(&member.http)?, String::new());
        write!(stream, "GET {path} HTTP/1.1\r\nhost: x\r\nconnection: close\r\n\r\n")?;
        stream.read_to_string(&mut page).map(|_| page)
    };
    let start = Instant::now();
    while !get().is_ok_and(|page| page.contains(clue)) {
        assert!(start.elapsed() < PATIENCE, "{path} lacks {clue}: {:?}", get());
        thread::sleep(Duration::from_millis(20));
    }
}

/// A witness of two reaches, and one station without an address that runs in each.
struct Basin {
    dir: tempfile::TempDir,
    witness: MemberEntry,
    stations: [MemberEntry; 2],
}

impl Basin {
    fn new() -> Self {
        let dir = tempfile::tempdir().unwrap();
        let member = |name: &str, peer: String| {
            let key = keys::create_identity(&dir.path().join(format!("{name}.key"))).unwrap();
            MemberEntry { name: name.into(), key, peer, http: free_address() }
        };
        let station = |name| member(name, MemberEntry::NO_ADDRESS.into());
        let (witness, stations) = (member("w", free_address()), ["a", "b"].map(station));
        let absent = ["c", "d"].map(station);
        let basin = Self { dir, witness, stations };
        for (station, reach) in basin.stations.iter().zip([ReachId(1), ReachId(2)]) {
            let charter = CharterFile {
                signature: None,
                reach,
                period_ms: 5000,
                phase_ms: 0,
                delta_ms: 150,
                tolerance_mm: None,
                authority: NodeKey([9; 32]),
                founders: absent.iter().chain([station]).cloned().collect(),
                founding_witnesses: vec![basin.witness.clone()],
            };
            CharterFile::save(&charter.into(), &basin.path(&format!("{reach}.toml"))).unwrap();
            basin.configure_station(station, reach);
        }
        basin.configure_witness();
        fs::write(basin.path("trace.csv"), "seconds,level_mm\n0,10\n5,\n10,30\n").unwrap();
        basin
    }

    fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    fn configure_station(&self, MemberEntry { name, http, .. }: &MemberEntry, reach: ReachId) {
        let config = StationConfig {
            name: name.clone(),
            peer: None,
            http: http.clone(),
            uplink_kbit_s: None,
            backfill_bytes_per_s: None,
            keep_history: None,
            second_link: None,
            relays: Vec::new(),
            identity: format!("{name}.key").into(),
            data_dir: name.into(),
            pid_file: Some(format!("{name}.pid").into()),
            charter: format!("{reach}.toml").into(),
            sensor: SensorConfig::Trace {
                path: "trace.csv".into(),
                trace_start_ms: 50_000,
                max_age_s: None,
                valid: None,
            },
        };
        config.save(&self.path(&format!("{name}.toml"))).unwrap();
    }

    fn configure_witness(&self) {
        let config = WitnessConfig {
            reaches_feeding_dams: Vec::new(),
            max_served_reaches: None,
            relays: Vec::new(),
            name: "w".into(),
            peer: self.witness.peer.clone(),
            http: self.witness.http.clone(),
            uplink_kbit_s: None,
            backfill_bytes_per_s: None,
            identity: "w.key".into(),
            data_dir: "w".into(),
            pid_file: None,
            charters: vec!["r01.toml".into(), "r02.toml".into()],
        };
        config.save(&self.path("w.toml")).unwrap();
    }

    fn start(&self, name: &str) -> Node {
        let role = if name == "w" { Role::Witness } else { Role::Station };
        Node::start(role, &self.path(&format!("{name}.toml")))
    }
}

fn label(name: &str) -> Label {
    Label(name.into())
}

fn put(name: &str) -> Action {
    Action::Put(label(name), vec![7; 2500].into())
}

fn send(to: &MemberEntry, text: &'static str) -> Action {
    Action::Send { to: vec![to.key], bytes: text.into(), lane: Lane::Urgent }
}

/// What a station would find if it were killed now.
fn labels_on_disk(basin: &Basin) -> Vec<Label> {
    let copy = tempfile::tempdir().unwrap();
    for file in fs::read_dir(basin.path("a/r01/state")).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), copy.path().join(file.file_name())).unwrap();
    }
    Store::open(copy.path()).unwrap().1.into_keys().collect()
}

fn a_directory_of_the_first_design_is_refused_untouched(basin: &Basin) {
    fs::create_dir_all(basin.path("a/r01/state")).unwrap();
    assert!(basin.start("a").error().contains("first design"));
    ["a/r01/state", "a/r01", "a"].iter().for_each(|dir| fs::remove_dir(basin.path(dir)).unwrap());
}

fn it_samples_saves_then_sends_and_hears_itself(basin: &Basin, a: &Strings, w: &Strings) {
    // The gauge is dead in epoch 11, and gives no event.
    a.act([11, 12].map(|epoch| Action::Sample { epoch, held_ms: 0 }));
    let sample = a.event();
    assert!(matches!(sample, Event::Sample { epoch: 12, level_mm: 30 }), "{sample:?}");

    a.act([put("secret-share"), put("permit"), send(&basin.witness, "saved")]);
    assert_eq!(w.message(), "saved");
    assert_eq!(labels_on_disk(basin), [label("permit"), label("secret-share")]);

    a.act([send(&basin.stations[0], "before the next wake")]);
    let (woken, has_woken) = mpsc::channel();
    a.script.send(Box::new(move || woken.send(()).map(|()| Vec::new()).unwrap())).unwrap();
    has_woken.recv_timeout(PATIENCE).unwrap();
    assert!(a.events.try_iter().any(|event| matches!(event, Event::Message { .. })));

    a.act([put("unneeded")]);
    let start = Instant::now();
    while !labels_on_disk(basin).contains(&label("unneeded")) {
        assert!(start.elapsed() < PATIENCE, "a write that nothing needs is never synced");
    }
}

fn a_reach_that_is_stuck_holds_up_no_other(basin: &Basin, [a, b]: [&Strings; 2], w: &[Strings; 2]) {
    let ((release, released), (enter, entered)) = (mpsc::channel(), mpsc::channel());
    let stall = move || {
        enter.send(()).unwrap();
        released.recv().unwrap()
    };
    w[0].script.send(Box::new(stall)).unwrap();
    entered.recv_timeout(PATIENCE).unwrap();
    a.act([send(&basin.witness, "waiting")]);
    b.act([send(&basin.witness, "report")]);
    assert_eq!(w[1].message(), "report");
    let mark = Action::Put(label(Label::MARK), b"seven".to_vec().into());
    w[1].act([put("lock"), mark, send(&basin.stations[1], "proposal")]);
    assert_eq!(b.message(), "proposal");
    release.send(Vec::new()).unwrap();
    assert_eq!(w[0].message(), "waiting");
}

fn it_stops_when_it_cannot_save(basin: &Basin, (node, a): (Node, Strings), w: &Strings) -> Node {
    let obstacle = basin.path("a/r01/state/secret-next");
    fs::create_dir(&obstacle).unwrap();
    a.act([put("secret-next"), send(&basin.witness, "unsaved")]);
    assert!(node.error().contains("cannot save secret-next"));
    fs::remove_dir(obstacle).unwrap();

    let node = basin.start("a");
    let [a] = node.puppets();
    assert_eq!(a.saved, ["permit", "secret-share", "unneeded"].map(label));
    a.act([send(&basin.witness, "back")]);
    assert_eq!(w.message(), "back");
    a.act([Action::DestroyIdentity]);
    node
}

fn it_serves_its_archive_without_an_identity(basin: &Basin) {
    await_page(&basin.stations[0], "/v1/reaches/r01/status", "destroyed its identity");
    await_page(&basin.stations[0], "/v1/reaches/r01/rosters?after=0", "200 OK");
    assert!(!fs::read_to_string(basin.path("a.key")).unwrap().contains("KEY"));
    assert!(keys::is_destroyed(&basin.path("a.key")));
    assert!(basin.path("a.pid").exists());
}

fn the_mark_outlasts_the_data_directory(basin: &Basin) {
    fs::remove_dir_all(basin.path("w")).unwrap();
    let node = basin.start("w");
    let marks = node.puppets().map(|it| it.pinned_mark);
    assert_eq!(marks, [None, Some(b"seven".to_vec())]);
    await_page(&basin.witness, "/v1/reaches", "HTTP/1.1");
    stop([node]);
}

fn stop(nodes: impl IntoIterator<Item = Node>) {
    signal_hook::low_level::raise(signal_hook::consts::SIGTERM).unwrap();
    nodes.into_iter().for_each(|node| node.thread.join().unwrap().unwrap());
}

#[test]
fn the_driver_keeps_its_promises_from_a_stations_first_start_to_its_departure() {
    let basin = Basin::new();
    a_directory_of_the_first_design_is_refused_untouched(&basin);

    let [node_a, node_b] = ["a", "b"].map(|name| basin.start(name));
    let ([a], [b]) = (node_a.puppets(), node_b.puppets());
    assert_eq!(a.saved, []);
    await_page(&basin.stations[0], "/v1/reaches/r01/status", "cannot reach w at localhost");
    assert!(basin.start("a").error().contains("already running"));

    let node_w = basin.start("w");
    let w: [Strings; 2] = node_w.puppets();
    it_samples_saves_then_sends_and_hears_itself(&basin, &a, &w[0]);
    a_reach_that_is_stuck_holds_up_no_other(&basin, [&a, &b], &w);

    w[1].act([0, 1].map(|_| Action::Blame(basin.stations[1].key, Offence::Forged)));
    await_page(&basin.witness, "/metrics", r#"basin_blames_total{reach="r02",peer="b"} 2"#);

    let node_a = it_stops_when_it_cannot_save(&basin, (node_a, a), &w[0]);
    it_serves_its_archive_without_an_identity(&basin);
    stop([node_a, node_b, node_w]);
    assert!(!basin.path("a.pid").exists());

    let node_a = basin.start("a");
    it_serves_its_archive_without_an_identity(&basin);
    stop([node_a]);
    the_mark_outlasts_the_data_directory(&basin);
}
