//! The runbooks' way from nothing to two reaches, a swap and a restored witness, on one small basin.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::thread::sleep;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::Value;

use crate::rig::{epoch_of, eventually, signal, succeeded};
use crate::sites::Sites;

const WITNESSES: [&str; 5] = ["w1", "w2", "w3", "w4", "w5"];
const SERVERS: [&str; 6] = ["w1", "w2", "w3", "w4", "w5", "relay1"];
const STATIONS: [&str; 8] =
    ["r01-s01", "r01-s02", "r01-s03", "r02-s01", "r02-s02", "r02-s03", "r01-s04", "r01-s99"];

#[test]
fn a_basin_is_built_and_kept_from_enrolment_files_alone() {
    let sites = Sites::named(&[&SERVERS[..], &STATIONS].concat());
    commission_the_first_reach(&sites);
    let pids = SERVERS.map(|it| sites.pid(it));
    add_a_reach_beside_a_bad_charter(&sites);
    swap_a_station(&sites);
    assert_eq!(SERVERS.map(|it| sites.pid(it)), pids);
    restore_a_witness(&sites);
}

const SETTINGS: &str = "--stations 3 --period-ms 2000 --yes";

fn commission_the_first_reach(sites @ Sites { rig, .. }: &Sites) {
    rig.write("authority.pub", &rig.ok("keygen authority.key"));
    rig.write("trace.csv", "seconds,level_mm\n0,1234\n");
    rig.write("sensor.toml", "[sensor]\nkind = 'trace'\npath = 'trace.csv'\ntrace_start_ms = 0\n");
    let (witnesses, relay) =
        (WITNESSES.map(|it| sites.address(it)).join(","), sites.address("relay1"));
    for desk in ["desk", "strangers"] {
        rig.ok(&format!(
            "enrol {desk} --authority authority.pub --witnesses {witnesses} --relays {relay}"
        ));
    }
    let lines = sites.join(&SERVERS) + &sites.join(&STATIONS[..3]);
    let stranger = rig.ok(&sites.joining("strangers", "r01-s99"));
    sites.await_log("r01-s99", "5 of 5 witnesses have its application");
    sites.await_waiting(&[&STATIONS[..3], &WITNESSES].concat());
    rig.refuses(&format!("confirm desk {stranger}"), &["r01-s99 is not waiting"]);
    rig.refuses("confirm desk w1 0000-0000-0000-0000-0000", &["another fingerprint"]);
    rig.refuses("confirm desk w1 0000 0000 0000 0000", &["is no fingerprint"]);
    rig.refuses(&format!("charter desk r01 {SETTINGS}"), &["0 stations of r01 are confirmed"]);

    rig.write("sites.txt", &lines.to_uppercase());
    rig.ok("confirm desk --list sites.txt");
    let shown = rig.ok(&format!("charter desk r01 {SETTINGS}"));
    assert!(lines.split_whitespace().all(|it| shown.contains(it)), "{shown}");
    rig.refuses(&format!("charter desk r01 {SETTINGS}"), &["never changes"]);
    rig.ok("enrol desk");
    assert_eq!(sites.join(&SERVERS), "");
    assert_eq!(sites.get("relay1", "/v1/reaches/r01/latest")["level_mm"], 1234);
    rig.ok("enrol desk");
    assert_eq!(rig.read("desk/r01.pem"), rig.read("w1/identity.r01.pem"));
    eventually("reports by the enrolment's relay", || {
        rig.basin("reports desk").output().unwrap().status.success().then_some(())
    });
    sites.await_waiting(&[]);
    sites.await_log("r01-s99", "does not name this station");
}

fn add_a_reach_beside_a_bad_charter(sites @ Sites { rig, .. }: &Sites) {
    let mut stream = TcpStream::connect(sites.address("relay1")).unwrap();
    stream.write_all(b"GET /v1/stream HTTP/1.0\r\n\r\n").unwrap();
    // This founder trusts another authority, so to it the charter is a forgery.
    rig.write("other.pub", &rig.ok("keygen other.key"));
    succeeded(rig.shell("cp -r desk misled"));
    rig.ok("enrol misled --authority other.pub");
    let lines = rig.ok(&sites.joining("misled", "r02-s03")) + &sites.join(&STATIONS[3..5]);
    sites.await_waiting(&STATIONS[3..6]);
    rig.write(
        "sites.csv",
        &format!("New sites\r\nName;Fingerprint\r\n{}", lines.replace(' ', ";")),
    );
    rig.ok("confirm desk --list sites.csv");
    rig.ok(&format!("charter desk r02 {SETTINGS}"));
    rig.ok("enrol desk");
    sites.join(&SERVERS);
    for server in SERVERS {
        rig.write(&format!("{server}/r03.toml"), "torn");
    }
    for name in SERVERS.iter().chain(&STATIONS[..6]) {
        signal(sites.pid(name).unwrap(), Signal::HUP);
    }
    for server in SERVERS {
        sites.await_warning(server, "cannot use the charter r03.toml");
        sites.get(server, "/healthz");
        rig.refuses(&format!("check {server}/config.toml"), &["`charters`", "r03.toml"]);
        fs::remove_file(rig.path(&format!("{server}/r03.toml"))).unwrap();
    }
    sites.await_log("r02-s03", "not signed by the enrolment's authority");
    assert!(!rig.path("r02-s03/r02.toml").exists());
    sites.kill("r02-s03");
    sites.join(&["r02-s03"]);
    for reach in ["r02", "r01"] {
        sites.next_reading("relay1", reach);
    }

    // This copy of the desk is from before r02.
    rig.write("setting.csv", "action,reach,name,value\nset,,tolerance_mm,600\n");
    let warnings = |it| String::from_utf8(rig.basin(it).output().unwrap().stderr).unwrap();
    for command in
        ["enrol misled", "fleet misled", "status misled", "plan misled setting.csv -o partial"]
    {
        assert!(warnings(command).contains("witnesses serve r02"), "{command}");
    }
    assert!(!warnings("fleet desk").contains("witnesses serve"));

    // A stream that was open throughout has lost nothing of the old reach, and has gained the new.
    let lines = BufReader::new(stream).lines().map(Result::unwrap);
    let events =
        lines.filter_map(|it| serde_json::from_str::<Value>(it.strip_prefix("data:")?).ok());
    let mut old = Vec::new();
    let has_gained = events.take(100).any(|event| {
        old.extend((event["reach"] == "r01").then(|| epoch_of(&event)));
        event["reach"] == "r02"
    });
    assert!(has_gained && old.len() > 1 && old.is_sorted_by(|a, b| a + 1 == *b), "{old:?}");
}

fn swap_a_station(sites @ Sites { rig, .. }: &Sites) {
    rig.ok("enrol desk");
    let taken = sites.joining("desk", "r01-s01").replace("--dir r01-s01", "--dir spare");
    rig.refuses(&taken, &["gives the name r01-s01 to another identity"]);
    let line = sites.join(&["r01-s04"]);
    sites.await_log("r01-s04", "r01-s04 is not in the roster of r01");
    sites.await_waiting(&["r01-s04"]);
    rig.write("today.csv", "out,in\nr01-s01,r01-s04\n");
    rig.refuses("plan desk today.csv -o plan", &["r01-s04 is not confirmed"]);
    rig.ok(&format!("confirm desk {line}"));
    rig.ok("plan desk today.csv -o plan");
    let shown = rig.ok("order sign plan -o orders --yes");
    assert!(line.split_whitespace().all(|it| shown.contains(it)), "{shown}");
    rig.ok("order send orders --dir desk");
    let status = sites.get("r01-s04", "/v1/reaches/r01/status");
    assert_eq!(status["documents"]["keys"]["generation"], 1);
}

fn restore_a_witness(sites @ Sites { rig, .. }: &Sites) {
    let old = format!("/v1/reaches/r01/epochs/{}", sites.next_reading("w1", "r01"));
    let reading = sites.get("w1", &old);
    rig.ok("backup witness w1/config.toml -o w1.backup");
    rig.ok("backup check w1.backup --keys desk");
    rig.refuses("backup restore w1.backup w1/config.toml", &["w1 must be stopped"]);
    rig.write("stand-in", "#!/bin/sh\necho versions 9 to 9 of the wire format\n");
    succeeded(rig.shell(
        "install -D stand-in programs/wire-9/basin; cp w1/config.toml w1/old; echo 9 >w1/old.wire",
    ));
    let mut restore = rig.basin("backup restore w1.backup w1/old");
    let refusal = restore.env("BASIN_PROGRAMS", "programs").output().unwrap().stderr;
    assert!(String::from_utf8(refusal).unwrap().contains("this node runs programs/wire-9/basin"));
    let backup = fs::read(rig.path("w1.backup")).unwrap();
    let parts = succeeded(rig.shell("ls w1/data/r02/state/secret-part-*"));
    for part in parts.lines().map(|it| fs::read(rig.path(it)).unwrap()) {
        assert!(!backup.windows(24).any(|it| *it == part[part.len() - 32..][..24]));
    }

    // With w2 away, only the votes that w1 has forgotten could make a quorum.
    WITNESSES.iter().for_each(|it| sites.kill(it));
    succeeded(rig.shell("mv w1/identity.key .; rm -r w1; mkdir w1; mv identity.key w1"));
    rig.ok(&format!("{} --no-start", sites.joining("desk", "w1")));
    let charter = rig.read("w1/r02.toml");
    rig.write("w1/r02.toml", "torn");
    rig.refuses("backup restore w1.backup w1/config.toml", &["not complete", "r02.toml"]);
    rig.write("w1/r02.toml", &charter);
    rig.ok("backup restore w1.backup w1/config.toml");
    sites.join(&["w1"]);
    assert_eq!(sites.get("w1", &old)["signature"], reading["signature"]);
    let stopped = basin_archive::now_ms() / 2000;
    sites.join(&["w3", "w4", "w5"]);
    sites.await_warning("w1", "w2");
    sleep(Duration::from_secs(6));
    let status = sites.get("w3", "/v1/reaches/r01/status");
    assert!(epoch_of(&status["latest"]) <= stopped, "{status}");
    sites.join(&["w2"]);
    sites.next_reading("w1", "r01");
    sites.get("w1", "/healthz");
}
