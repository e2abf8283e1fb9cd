//! The driver's promises to a machine, on real sockets and a real disk.
//!
//! This is one test, because it ends its nodes with a signal to its own process.
#![allow(clippy::unwrap_used)]

use std::collections::BTreeSet;
use std::fs;
use std::net::{TcpListener, UdpSocket};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use basin_node::{CharterFile, Hooks, SensorConfig, StationConfig, keys, run_station_with};
use basin_protocol::machine::Label;
use basin_protocol::{Action, Charter, Event, Lane, Ledger, Machine, Setup, Status};
use basin_reading::{Member, NodeKey, ReachId, Schedule};
use bytes::Bytes;

const PATIENCE: Duration = Duration::from_secs(60);
const SCHEDULE: Schedule = Schedule { period_ms: 5000, phase_ms: 0 };

/// Does what the test tells it to, and tells the test all that happens to it.
struct Puppet {
    script: Receiver<Vec<Action>>,
    events: Sender<Event>,
    wake_at_ms: u64,
    /// All that it has been given, and how many events it has had.
    entropy: BTreeSet<[u8; 32]>,
    handled: usize,
}

impl Machine for Puppet {
    fn handle(&mut self, now_ms: u64, event: Event, _: &dyn Ledger) -> Vec<Action> {
        self.handled += 1;
        assert_eq!(self.entropy.len(), self.handled, "each event must follow fresh entropy");
        if matches!(event, Event::Wake) {
            self.wake_at_ms = now_ms + 5;
        } else {
            self.events.send(event).unwrap();
        }
        self.script.try_recv().unwrap_or_default()
    }

    fn wake_at_ms(&self) -> u64 {
        self.wake_at_ms
    }

    fn status(&self) -> Status {
        Status::default()
    }

    fn stir(&mut self, entropy: &[u8; 32]) {
        self.entropy.insert(*entropy);
    }
}

struct Node {
    script: Sender<Vec<Action>>,
    events: Receiver<Event>,
    saved: Receiver<Vec<Label>>,
    thread: JoinHandle<anyhow::Result<()>>,
}

impl Node {
    fn start(config: &Path) -> Self {
        let (script, script_end) = mpsc::channel();
        let (events_end, events) = mpsc::channel();
        let (saved_end, saved) = mpsc::channel();
        let mut puppet = Some(Puppet {
            script: script_end,
            events: events_end,
            wake_at_ms: 0,
            entropy: BTreeSet::new(),
            handled: 0,
        });
        let (config, first_lines) = (config.to_owned(), script.clone());
        let build = move |setup: Setup| {
            first_lines.send(vec![Action::Peers(setup.charter.founders)]).unwrap();
            saved_end.send(setup.saved.into_keys().collect()).unwrap();
            Box::new(puppet.take().unwrap()) as Box<dyn Machine>
        };
        let thread = thread::spawn(move || run_station_with(&config, Hooks::new(build)));
        Self { script, events, saved, thread }
    }

    fn saved(&self) -> Vec<Label> {
        self.saved.recv_timeout(PATIENCE).unwrap()
    }

    fn act(&self, actions: impl Into<Vec<Action>>) {
        self.script.send(actions.into()).unwrap();
    }

    /// The next message that is not a repeat of `last`, as a new connection may bring.
    fn message_after(&self, last: &str) -> Bytes {
        loop {
            match self.events.recv_timeout(PATIENCE).unwrap() {
                Event::Message { bytes, .. } if bytes == last => {}
                Event::Message { bytes, .. } => return bytes,
                other => panic!("{other:?} is no message"),
            }
        }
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

fn provision(dir: &Path, name: &str) -> (PathBuf, Member) {
    let (address, path) = (free_address(), dir.join(format!("{name}.toml")));
    let config = StationConfig {
        name: name.into(),
        peer: address.clone(),
        http: address.clone(),
        uplink_kbit_s: None,
        identity: format!("{name}.key").into(),
        data_dir: name.into(),
        pid_file: Some(format!("{name}.pid").into()),
        charter: "charter.toml".into(),
        sensor: SensorConfig::Trace { path: "trace.csv".into(), trace_start_ms: 50_000 },
        contacts: Vec::new(),
    };
    config.save(&path).unwrap();
    let key = keys::create_identity(&dir.join(config.identity)).unwrap();
    (path, Member { name: name.into(), key, peer: address.clone(), http: address })
}

fn commission(dir: &Path) -> [(PathBuf, Member); 3] {
    let stations = ["a", "b", "c"].map(|name| provision(dir, name));
    let charter = Charter {
        reach: ReachId(1),
        schedule: SCHEDULE,
        delta_ms: 150,
        tolerance_mm: None,
        authority: NodeKey([0; 32]),
        founders: stations.iter().map(|(_, member)| member.clone()).collect(),
        founding_witnesses: Vec::new(),
    };
    CharterFile::save(&charter, &dir.join("charter.toml")).unwrap();
    fs::write(dir.join("trace.csv"), "seconds,level_mm\n0,10\n5,\n10,30\n").unwrap();
    stations
}

#[test]
fn a_node_saves_then_sends_and_stops_when_it_cannot_save() {
    let dir = tempfile::tempdir().unwrap();
    let [(config_a, _), (config_b, b_member), _] = commission(dir.path());
    let label = |name: &str| Label(name.into());
    let put = |name: &str| Action::Put(label(name), vec![7; 2500].into());
    let send = |text: &'static str| Action::Send {
        to: vec![b_member.key],
        bytes: text.into(),
        lane: Lane::Urgent,
    };
    let (a, b) = (Node::start(&config_a), Node::start(&config_b));
    assert_eq!([a.saved(), b.saved()], [[], []]);

    // The gauge is dead in epoch 11, and gives no event.
    a.act([Action::Sample(11), Action::Sample(12)]);
    let sample = a.events.recv_timeout(PATIENCE).unwrap();
    assert!(matches!(sample, Event::Sample { epoch: 12, level_mm: 30 }), "{sample:?}");

    a.act([put("permit"), put("secret-share"), send("saved")]);
    assert_eq!(b.message_after(""), "saved");
    assert!(Node::start(&config_a).error().contains("already running"));
    assert!(dir.path().join("a.pid").exists());

    let obstacle = dir.path().join("a/r01/state/secret-next");
    fs::create_dir(&obstacle).unwrap();
    a.act([put("secret-next"), send("unsaved")]);
    assert!(a.error().contains("cannot save secret-next"));
    fs::remove_dir(obstacle).unwrap();

    let a = Node::start(&config_a);
    assert_eq!(a.saved(), [label("permit"), label("secret-share")]);
    a.act([send("back")]);
    assert_eq!(b.message_after("saved"), "back");

    signal_hook::low_level::raise(signal_hook::consts::SIGTERM).unwrap();
    for node in [a, b] {
        node.thread.join().unwrap().unwrap();
    }
    assert!(!dir.path().join("a.pid").exists());
}
