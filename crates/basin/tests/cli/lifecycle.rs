//! `init`, `up`, `down` and `cluster.json`.

use std::fs;
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::ExitStatusExt;
use std::process::{Command, Stdio};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::rig::{Rig, SMALL, eventually, is_alive, processes_in, signal, succeeded};

const ALL: [&str; 6] = ["r01-s01", "r01-s02", "r01-s03", "r01-s04", "w1", "relay1"];

#[test]
fn cluster_json_describes_every_process_by_absolute_paths() {
    let rig = Rig::init(&format!("{SMALL} --trace-start-ms 1799061700000"));
    rig.ok("up b --detach");
    let cluster: Value = serde_json::from_str(&rig.read("b/cluster.json")).unwrap();
    assert_eq!(cluster["trace_start_ms"], 1_799_061_700_000_u64);
    let processes = cluster["processes"].as_array().unwrap();
    assert_eq!(processes.iter().map(|p| &p["name"]).collect::<Vec<_>>(), ALL);

    let (station, witness, relay) = (&processes[0], &processes[4], &processes[5]);
    let config = rig.path("b/nodes/r01-s01/config.toml");
    assert_eq!(station["argv"], json!([env!("CARGO_BIN_EXE_basin"), "station", config]));
    assert_eq!(station["trace"], json!(rig.path("b/traces/r01-s01.csv")));
    assert_eq!(station["data_dir"], json!(rig.path("b/nodes/r01-s01/data")));
    assert_eq!([&station["reach"], &witness["role"], &relay["role"]], ["r01", "witness", "relay"]);
    for (process, field) in
        [(station, "liar"), (witness, "reach"), (witness, "trace"), (relay, "peer")]
    {
        assert_eq!(process.get(field), Some(&Value::Null), "{field}");
    }
    assert!(ALL.iter().all(|name| is_alive(rig.pid(name))));

    rig.ok("down b");
    assert_eq!(processes_in(&rig.path("b")), 0);
    rig.ok("down b");
}

#[test]
fn a_daemon_logs_who_has_asked_it_to_stop() {
    let rig = Rig::signing(SMALL);
    for name in ["r01-s01", "relay1", "w1"] {
        let pid = rig.pid(name);
        signal(pid, Signal::TERM);
        eventually("the stop", || (!is_alive(pid)).then_some(()));
        let log = fs::read_to_string(rig.process(name).log).unwrap();
        let line = log.lines().find(|it| it.contains("was asked to stop")).expect(name);
        let clues = ["SIGTERM".into(), format!("pid={} ", std::process::id())];
        assert!(clues.iter().all(|it| line.contains(it)), "{line}");
    }
}

#[test]
fn init_keeps_secrets_private_and_makes_no_group_key() {
    let rig = Rig::init(SMALL);
    for secret in ["b/authority.key", "b/nodes/r01-s01/identity.key", "b/nodes/w1/identity.key"] {
        assert_eq!(fs::metadata(rig.path(secret)).unwrap().permissions().mode() & 0o777, 0o600);
    }
    assert_eq!(succeeded(rig.shell("find b -name '*.pem' -o -path '*/data/*'")), "");
    assert!(!rig.shell("grep -rq authority.key b").status.success());
}

#[test]
fn traces_are_fresh_unless_a_seed_is_given() {
    let rig = Rig::empty();
    let trace = |dir: &str, options: &str| {
        rig.ok(&format!("traces {dir} --reaches 1 --stations 3 {options}"));
        rig.read(&format!("{dir}/r01-s03.csv"))
    };
    assert_ne!(trace("a", ""), trace("b", ""));
    assert_eq!(trace("c", "--seed 5"), trace("d", "--seed 5"));
}

#[test]
fn up_again_starts_only_those_that_died() {
    let rig = Rig::init(SMALL);
    rig.ok("up b --detach");
    let before = ALL.map(|name| rig.pid(name));
    rig.kill("r01-s02");
    rig.ok("up b --detach");
    for (name, pid) in ALL.into_iter().zip(before) {
        assert!(rig.is_running(name));
        assert_eq!(rig.pid(name) == pid, name != "r01-s02", "{name}");
    }
}

#[test]
fn down_stops_paused_and_restarted_processes_and_spares_a_stranger() {
    let rig = Rig::init(SMALL);
    rig.ok("up b --detach");
    signal(rig.pid("r01-s01"), Signal::STOP);

    rig.kill("r01-s02");
    let argv = rig.process("r01-s02").argv;
    let mut restarted =
        Command::new(&argv[0]).args(&argv[1..]).stderr(Stdio::null()).spawn().unwrap();
    eventually("its pid file", || rig.is_running("r01-s02").then_some(()));

    rig.kill("r01-s03");
    let mut stranger = Command::new("sleep").arg("300").spawn().unwrap();
    rig.write("b/nodes/r01-s03/pid", &stranger.id().to_string());
    rig.kill("r01-s04");
    rig.write("b/nodes/r01-s04/pid", "-1");

    rig.ok("down b");
    let was_spared = stranger.try_wait().unwrap().is_none();
    stranger.kill().and_then(|()| stranger.wait()).unwrap();
    assert!(was_spared);
    assert!(restarted.try_wait().unwrap().is_some());
    assert_eq!(processes_in(&rig.path("b")), 0);
}

#[test]
fn up_in_the_foreground_restarts_nothing_and_stops_everything_on_a_signal() {
    for ending in [Signal::INT, Signal::TERM, Signal::HUP] {
        let rig = Rig::init(SMALL);
        let log = fs::File::create(rig.path("up.log")).unwrap();
        let mut up = rig.basin("up b").stderr(log).spawn().unwrap();
        eventually("the start", || rig.read("up.log").contains("Started 6").then_some(()));
        rig.kill("w1");
        eventually("the news", || rig.read("up.log").contains("w1 ended").then_some(()));
        assert!(!rig.is_running("w1"));

        signal(up.id() as i32, ending);
        assert!(up.wait().unwrap().success());
        assert_eq!(processes_in(&rig.path("b")), 0);
    }
}

#[test]
fn a_copy_runs_its_own_host_on_its_own_files() {
    let rig = Rig::empty();
    rig.write("hosts", "127.0.0.1\n127.0.0.2\n");
    rig.ok("traces given --reaches 1 --stations 4");
    rig.init_b(&format!("{SMALL} --hosts hosts --traces given"));
    rig.ok("up b --detach --host 127.0.0.1");
    assert_eq!(ALL.map(|name| rig.is_running(name)), [true, false, true, false, true, false]);
    assert_eq!(rig.process("r01-s01").trace, Some(rig.path("given/r01-s01.csv")));

    succeeded(rig.shell("cp -a b/for-hosts/127.0.0.2 copy && rm -r given"));
    rig.ok("up copy --detach --host 127.0.0.2");
    assert_eq!(processes_in(&rig.path("copy")), 3);
    assert!(rig.read("copy/cluster.json").contains("copy/traces/r01-s02.csv"));
    rig.reading_after("relay1", 0);

    rig.ok("down copy");
    assert_eq!((processes_in(&rig.path("copy")), processes_in(&rig.path("b"))), (0, 3));
}

#[test]
fn up_names_a_process_whose_port_is_taken_and_starts_the_rest() {
    let rig = Rig::init(SMALL);
    rig.ok("up b --detach");
    rig.ok("down b");
    let address = rig.process("r01-s03").http;
    let _squatter = TcpListener::bind(&address).unwrap();
    rig.refuses("up b --detach", &["1 of 6", "r01-s03", &address]);
    assert_eq!(processes_in(&rig.path("b")), 5);
}

#[test]
fn liars_are_told_of_each_other_and_stay_liars_while_they_run() {
    let rig = Rig::init(SMALL);
    rig.write("liars.json", r#"{"r01-s03": "hoard"}"#);
    succeeded(rig.shell(&format!("cp {} basin", env!("CARGO_BIN_EXE_basin"))));
    let refusal = rig.shell("./basin up b --detach --liars liars.json");
    assert!(String::from_utf8_lossy(&refusal.stderr).contains("basin-liar: build it"));

    // Only the launching is under test, so this liar is an honest station.
    rig.write("basin-liar", "#!/bin/sh\nexec ./basin \"$1\" \"$2\"\n");
    succeeded(rig.shell("chmod +x basin-liar && ./basin up b --detach --liars liars.json"));
    succeeded(rig.shell("./basin up b --detach"));
    let liar = rig.process("r01-s03");
    assert_eq!(liar.liar.as_deref(), Some("hoard"));
    let (program, fellows) = (rig.path("basin-liar"), rig.path("b/running-liars.json"));
    assert_eq!(
        json!(liar.argv),
        json!([program, "station", liar.config, "--strategy", "hoard", "--liars", fellows])
    );
    let told: Value = serde_json::from_str(&rig.read("b/running-liars.json")).unwrap();
    assert_eq!(told, json!({"r01-s03": {"strategy": "hoard", "config": liar.config}}));

    rig.kill("r01-s03");
    rig.ok("up b --detach");
    assert_eq!(rig.process("r01-s03").liar, None);
}

/// The limit on a file's size kills the relay half-way through the copy.
#[test]
fn a_relay_that_dies_as_it_moves_its_alerts_moves_them_whole_at_its_next_start() {
    let rig = Rig::init(SMALL);
    let (relay, alerts) = ("relay b/nodes/relay1/config.toml", "x".repeat(100_000));
    let config = basin_relay::Config::load(&rig.path("b/nodes/relay1/config.toml")).unwrap();
    let [old, new] = [&config.data_dir, &config.pin_dir].map(|dir| dir.join("alerts-r01.json"));
    drop(basin_relay::Relay::open(&config).unwrap());
    std::fs::write(old, &alerts).unwrap();
    let basin = env!("CARGO_BIN_EXE_basin");
    let cut_short =
        rig.shell(&format!("ulimit -c 0; ulimit -f 64; exec timeout 60 '{basin}' {relay}"));
    assert_eq!(cut_short.status.signal(), Some(Signal::XFSZ.as_raw()), "{cut_short:?}");
    drop(basin_relay::Relay::open(&config).unwrap());
    assert_eq!(std::fs::read_to_string(new).unwrap().len(), alerts.len());
}

#[test]
fn a_node_that_has_lost_the_mark_of_its_format_starts_and_writes_it_again() {
    let rig = Rig::init(SMALL);
    rig.ok("up b --detach");
    rig.kill("r01-s01");
    let mark = rig.path("b/nodes/r01-s01/data/format-11");
    std::fs::remove_file(&mark).unwrap();
    rig.ok("up b --detach");
    assert!(mark.exists());
}

#[test]
fn a_saved_value_that_does_not_decode_stops_the_start_and_is_kept() {
    let rig = Rig::init(SMALL);
    rig.ok("up b --detach");
    rig.kill("w1");
    let state = rig.path("b/nodes/w1/data/r01/state");
    let label = basin_protocol::machine::Label("permit-7".into());
    let (mut store, _) = basin_node::Store::open(&state).unwrap();
    store.put(&label, b"of another build").unwrap();
    store.sync().unwrap();
    drop(store);
    rig.refuses("witness b/nodes/w1/config.toml", &["permit-7", "run the release that wrote it"]);
    assert!(basin_node::Store::open(&state).unwrap().1.contains_key(&label));
}

/// As when `up` was interrupted: they have started, and have not got as far as their pid files.
#[test]
fn down_stops_what_up_has_started_before_it_has_a_pid_file() {
    let rig = Rig::init(SMALL);
    rig.ok("up b --detach");
    succeeded(rig.shell("mkdir pids; cp --parents b/nodes/*/pid pids; rm b/nodes/*/pid"));
    rig.ok("down b");
    let left = processes_in(&rig.path("b"));
    succeeded(rig.shell("cp -r pids/b ."));
    assert_eq!(left, 0);
}

/// A name means what others call the machine. Here it may be loopback, as this spelling of it is.
#[test]
fn a_relay_that_is_given_its_machines_name_listens_on_every_interface() {
    let (rig, config) = (Rig::init(SMALL), "b/nodes/relay1/config.toml");
    // To the resolver, this is a name of 127.0.1.1.
    rig.write(config, &rig.read(config).replace("127.0.0.1:", "127.0.257:"));
    rig.ok("up b --detach");
    let another = rig.process("relay1").http.replace("127.0.0.1", "127.0.0.2");
    std::net::TcpStream::connect(another).unwrap();
}

#[test]
fn down_stops_a_basin_whose_directory_has_been_renamed() {
    let rig = Rig::init(SMALL);
    rig.ok("up b --detach");
    succeeded(rig.shell("mv b renamed"));
    rig.ok("down renamed");
    succeeded(rig.shell("mv renamed b"));
    assert_eq!(processes_in(&rig.path("b")), 0);
}

/// Two interrupted runs of `up` leave a second copy, which takes over when the first ends.
#[test]
fn down_stops_a_second_copy_that_waits_for_the_first() {
    let rig = Rig::init(SMALL);
    rig.ok("up b --detach");
    let w1 = rig.process("w1");
    let log = fs::File::options().append(true).open(w1.log).unwrap();
    let mut copy = Command::new(&w1.argv[0]).args(&w1.argv[1..]).stderr(log).spawn().unwrap();
    signal(copy.id() as i32, Signal::STOP);
    rig.ok("down b");
    let has_ended = copy.try_wait().unwrap().is_some();
    copy.kill().and_then(|()| copy.wait()).unwrap();
    assert!(has_ended);
}
