//! The commands and runbooks work beside a closed reach, whose witnesses and authority have since been
//! replaced (O16). In each test r02 closes, and r01 goes on.

use std::fs;

use serde_json::{Value, json};

use crate::rig::{Rig, eventually, succeeded};
use crate::sites::Sites;

const FOUNDING_WITNESSES: [&str; 5] = ["w1", "w2", "w3", "w4", "w5"];
const LATER_WITNESSES: [&str; 5] = ["w6", "w7", "w8", "w9", "w10"];
const FOUNDERS: [&str; 6] = ["r01-s01", "r01-s02", "r01-s03", "r02-s01", "r02-s02", "r02-s03"];
const THIRD_REACH: [&str; 3] = ["r03-s01", "r03-s02", "r03-s03"];
const SETTINGS: &str = "--stations 3 --period-ms 600 --delta-ms 20";
const CLOSE: &str = "action,reach,value\nclose,r02,for-good\n";

fn admit(sites @ Sites { rig, .. }: &Sites, names: &[&str]) {
    rig.write("sites.txt", &sites.join(names));
    eventually("the applications", || {
        rig.basin("confirm desk --list sites.txt").output().unwrap().status.success().then_some(())
    });
}

fn give(rig: &Rig, rows: &str, key: &str) {
    succeeded(rig.shell("rm -f today.*"));
    rig.write("today.csv", rows);
    rig.ok("plan desk today.csv -o today.plan");
    rig.ok(&format!("order sign today.plan -o today.orders --authority {key} --yes"));
    rig.ok("order send today.orders --dir desk");
    rig.ok("enrol desk");
}

fn passes(rig: &Rig, arguments: &str) -> String {
    eventually(arguments, || {
        let output = rig.basin(arguments).output().unwrap();
        output.status.success().then(|| succeeded(output))
    })
}

/// A server's history of r02, which must pass the audit. Servers may hold different signatures of one
/// reading, so those are left out.
fn audited_history(rig: &Rig, server: &str, key: &str) -> Vec<Value> {
    let text = rig.ok(&format!("export {server} --reach r02"));
    rig.write("audited.jsonl", &text);
    rig.ok(&format!("audit --key {key} audited.jsonl"));
    let unsigned = |line| {
        let mut json: Value = serde_json::from_str(line).unwrap();
        json["signature"].take();
        json
    };
    text.lines().map(unsigned).collect()
}

#[test]
fn a_desk_and_its_sites_work_beside_a_closed_reach() {
    let names = [&FOUNDING_WITNESSES[..], &LATER_WITNESSES, &FOUNDERS, &THIRD_REACH];
    let sites = &Sites::named(&[&names.concat()[..], &["relay1", "relay2"]].concat());
    commission_and_close(sites);
    for (leaver, newcomer) in FOUNDING_WITNESSES.into_iter().zip(LATER_WITNESSES) {
        admit(sites, &[newcomer]);
        give(&sites.rig, &format!("out,in\n{leaver},{newcomer}\n"), "authority.key");
        sites.kill(leaver);
    }
    watch_and_back_up(sites);
    restore_the_closed_reach_at_a_later_witness(sites);
    replace_the_authority(sites);
    commission_another_reach(sites);
}

fn commission_and_close(sites @ Sites { rig, .. }: &Sites) {
    rig.write("authority.pub", &rig.ok("keygen authority.key"));
    rig.write("trace.csv", "seconds,level_mm\n0,1234\n");
    rig.write("sensor.toml", "[sensor]\nkind = 'trace'\npath = 'trace.csv'\ntrace_start_ms = 0\n");
    let witnesses = FOUNDING_WITNESSES.map(|it| sites.address(it)).join(",");
    let relay = sites.address("relay1");
    rig.ok(&format!(
        "enrol desk --authority authority.pub --witnesses {witnesses} --relays {relay}"
    ));
    admit(sites, &[&FOUNDING_WITNESSES[..], &FOUNDERS].concat());
    for reach in ["r01", "r02"] {
        rig.ok(&format!("charter desk {reach} {SETTINGS} --yes"));
    }
    rig.ok("enrol desk");
    sites.join(&[&FOUNDING_WITNESSES[..], &["relay1"]].concat());
    sites.next_reading("relay1", "r01");
    sites.next_reading("relay1", "r02");
    give(rig, CLOSE, "authority.key");
    passes(rig, "backup witness w1/config.toml -o both.backup");
}

fn watch_and_back_up(sites @ Sites { rig, .. }: &Sites) {
    let relay = sites.address("relay1");
    for source in ["desk".into(), relay.clone(), format!("{relay} --keys desk")] {
        assert!(passes(rig, &format!("status {source}")).contains("closed"), "{source}");
        rig.write("r02.jsonl", &rig.ok(&format!("export {source} --reach r02")));
        rig.ok("audit --key desk/r02.pem r02.jsonl");
    }
    passes(rig, "fleet desk --check");
    assert_eq!(rig.ok("fleet desk --reach r02"), "r02 is closed.\n");
    passes(rig, "may-restart desk w6");
    rig.ok("recover collect desk -o evidence");
    let enrolment = rig.read("desk/basin.enrolment");
    let listed = enrolment.lines().find(|it| it.starts_with("witnesses")).unwrap();
    assert!(!listed.contains(&sites.address("w1")), "{listed}");

    // An earlier release gave a newcomer the closed reach too.
    assert!(!rig.path("w6/r02.toml").exists());
    rig.ok(&format!("{} --reaches r01,r02", sites.joining("desk", "w7")));
    for witness in ["w6", "w7"] {
        sites.get(witness, "/healthz");
        rig.ok(&format!("check {witness}/config.toml"));
        rig.ok(&format!("backup witness {witness}/config.toml -o {witness}.backup"));
        assert!(rig.ok(&format!("backup check {witness}.backup --keys desk")).contains("OF r02"));
    }

    rig.ok(&format!("enrol desk --relays {relay},{}", sites.address("relay2")));
    sites.join(&["relay2"]);
    let last_page = "/v1/reaches/r02/pages/latest";
    assert_eq!(sites.get("relay2", last_page), sites.get("relay1", last_page));
    sites.get("relay2", "/healthz");
    assert!(!rig.read("relay2/log").contains("false proof"));
}

fn restore_the_closed_reach_at_a_later_witness(sites @ Sites { rig, .. }: &Sites) {
    sites.kill("w7");
    rig.ok("backup restore both.backup w7/config.toml");
    sites.join(&["w7"]);
    sites.get("w7", "/healthz");
    let history = |name| audited_history(rig, &sites.address(name), "desk/r02.pem");
    assert_eq!(history("w7"), history("relay1"));
    passes(rig, "backup witness w7/config.toml -o restored.backup");
    assert!(rig.ok("backup check restored.backup --keys desk").contains("is sound"));
}

fn replace_the_authority(sites @ Sites { rig, .. }: &Sites) {
    rig.write("passphrase", "four words or more\n");
    let backup = |arguments: &str| {
        let mut command = rig.basin(&format!("backup {arguments}"));
        command.env("BASIN_PASSPHRASE_FILE", "passphrase").output().unwrap().status.success()
    };
    assert!(backup("authority authority.key --dir desk -o old.backup"));
    admit(sites, &THIRD_REACH);
    succeeded(rig.shell("cp -r desk thief"));
    let new = rig.ok("keygen new.key");
    give(rig, &format!("action,name,value\nset,authority,{new}"), "authority.key");

    assert!(!backup("check old.backup --keys desk"));
    assert!(!backup("authority authority.key --dir desk -o again.backup"));
    assert!(backup("authority new.key --dir desk -o new.backup"));
    assert!(backup("check new.backup --keys desk"));
    let with_the_old_key = format!("r03 {SETTINGS} --yes --authority authority.key");
    rig.refuses(&format!("charter desk {with_the_old_key}"), &["has been replaced"]);
    rig.ok(&format!("charter thief {with_the_old_key}"));
    fs::copy(rig.path("thief/r03.toml"), rig.path("desk/r03.toml")).unwrap();
    rig.refuses("enrol desk", &["not signed by this desk's authority"]);
    fs::remove_file(rig.path("desk/r03.toml")).unwrap();
}

fn commission_another_reach(sites @ Sites { rig, .. }: &Sites) {
    let shown = rig.ok(&format!("charter desk r03 {SETTINGS} --yes --authority new.key"));
    assert!(LATER_WITNESSES.iter().all(|it| shown.contains(it)), "{shown}");
    rig.ok("enrol desk");
    // The founders applied while the old key was the authority's.
    THIRD_REACH.iter().for_each(|it| sites.kill(it));
    sites.join(&[&LATER_WITNESSES[..], &THIRD_REACH, &["relay1", "relay2"]].concat());
    sites.next_reading("relay2", "r03");
    give(rig, "action,name,value\nset,tolerance_mm,600\n", "new.key");
}

#[test]
fn a_basin_in_one_directory_is_changed_and_recovered_beside_a_closed_reach() {
    let rig = Rig::signing(&format!("--reaches 2 --witnesses 5 --relays 1 {SETTINGS}"));
    rig.write("close.csv", CLOSE);
    rig.ok("swap b --list close.csv");
    let port = basin_cluster::free_ports(1).unwrap();
    rig.ok(&format!("move b --name w2 --to 127.0.0.1:{port}"));
    rig.ok("swap b --out w1 --in w6");
    rig.ok("swap b --out r01-s01 --in r01-s04");
    rig.ok("set b --tolerance-mm 600");
    rig.write("grow.csv", "action,in\nswap,r01-s05\n");
    rig.ok("swap b --list grow.csv");
    rig.write("place.csv", "action,name,value\nset,position,51.51 -1.28\n");
    rig.ok("swap b --list place.csv");
    rig.ok("down b");
    rig.ok("up b --detach");
    passes(&rig, "status b");

    rig.kill("w4");
    rig.kill("w5");
    rig.ok("recover b --out w4,w5 --in w7,w8 --yes");
    let latest = rig.reading_after("relay1", 0)["epoch"].as_u64().unwrap();
    rig.reading_after("relay1", latest);
    for name in ["w2", "w6", "w7", "relay1"] {
        let health = eventually(name, || rig.get_json(name, "/healthz"));
        assert_eq!(health["status"], json!("ok"));
    }
}

#[test]
fn nodes_that_missed_the_closing_and_lost_their_disks_get_the_history() {
    let rig = Rig::signing(&format!("--reaches 2 --witnesses 5 --relays 1 {SETTINGS}"));
    eventually("a reading of r02", || rig.get("r02-s03", "/v1/reaches/r02/latest"));
    let absent = ["r02-s03", "w5"];
    for name in absent {
        rig.kill(name);
        fs::remove_dir_all(rig.path(&format!("b/nodes/{name}/data"))).unwrap();
    }
    rig.write("close.csv", CLOSE);
    rig.ok("swap b --list close.csv");
    let rests = |name: &str| rig.read(&format!("b/nodes/{name}/log")).contains("reach has closed");
    eventually("their rest", || FOUNDING_WITNESSES[..4].iter().all(|it| rests(it)).then_some(()));
    rig.ok("up b --detach");
    let export =
        |name| audited_history(&rig, &rig.process(name).http, "b/nodes/w1/identity.r02.pem");
    let whole = export("relay1");
    assert!(whole.iter().any(|it| it.get("page").is_some()));
    for name in absent {
        eventually("its rest", || rests(name).then_some(()));
        eventually("its health", || rig.get(name, "/healthz"));
        assert_eq!(export(name), whole, "{name}");
    }
}

/// A witness of that format would wait for the order in the closed reach, while later ones change.
#[test]
fn a_witness_of_wire_format_12_is_not_ready_while_it_has_a_closed_reach() {
    let rig = Rig::signing(&format!("--reaches 2 --witnesses 5 --relays 1 {SETTINGS}"));
    rig.write("programs/wire-12/basin", "");
    rig.write("b/nodes/w1/config.toml.wire", "12\n");
    let complaint = || {
        let mut check = rig.basin("check b/nodes/w1/config.toml");
        let output = check.env("BASIN_PROGRAMS", "programs").output().unwrap();
        (!output.status.success()).then(|| String::from_utf8(output.stderr).unwrap())
    };
    assert_eq!(complaint(), None);
    rig.write("close.csv", CLOSE);
    rig.ok("swap b --list close.csv");
    assert!(complaint().unwrap().contains("r02 is closed"));

    let config = "b/nodes/w1/config.toml";
    rig.write(config, &rig.read(config).replace(", \"../../charters/r02.toml\"", ""));
    assert!(complaint().unwrap().contains("r02 is closed"), "it still serves the reach");
    rig.kill("w1");
    rig.ok("up b --detach");
    rig.reading_after("w1", 0);
    assert_eq!(complaint(), None);
}
