//! From traces to verified readings.

use serde_json::{Value, json};

use crate::rig::{Rig, SMALL, Stopped, epoch_of, eventually, has, succeeded};

const README: &str = include_str!("../../../../README.md");

#[test]
fn the_readme_checks_a_reading_with_openssl_alone() {
    if !has(&["curl", "openssl"]) {
        return;
    }
    let rig = Rig::signing(SMALL);
    let recipe = README.split("```").find(|block| block.contains("openssl pkeyutl")).unwrap();
    let recipe = recipe["sh".len()..].replace("127.0.0.1:7000", &rig.process("r01-s01").http);
    assert_eq!(succeeded(rig.shell(&recipe)), "Signature Verified Successfully\n");
    assert!(rig.ok("verify --key r01.pem reading.json").contains("verified"));

    let forged = recipe.replace("$(field level_mm)", "1$(field level_mm)");
    assert_eq!(rig.shell(&forged).stdout, b"Signature Verification Failure\n");
}

#[test]
fn watch_status_and_verify_agree_with_the_gauges() {
    let rig = Rig::empty();
    for (station, level_mm) in [(1, -1500), (2, -1500), (3, -1500), (4, 9000)] {
        rig.write(&format!("t/r01-s0{station}.csv"), &format!("seconds,level_mm\n0,{level_mm}\n"));
    }
    rig.init_b(&format!("{SMALL} --traces t"));
    rig.ok("up b --detach");
    rig.reading_after("relay1", 0);
    let url = format!("http://{}", rig.process("relay1").http);
    // A relay sees no reports.
    for (source, heard) in [("b", "4/4"), (&url, "-")] {
        let shown = rig.ok(&format!("watch {source} --count 1"));
        assert!(shown.contains("r01") && shown.contains("-1.500 m  signed, verified"), "{shown}");
        let table = rig.ok(&format!("status {source} --reach r01"));
        let row: Vec<_> = table.lines().nth(1).unwrap().split_whitespace().collect();
        assert_eq!((row[0], row[1], row[5], row[7]), ("r01", "-1.500", heard, "signing"));
    }
    let status: Value = serde_json::from_str(&rig.ok("status b --json")).unwrap();
    let fields = ["reach", "state", "level_mm", "stations_heard"].map(|it| &status[0][it]);
    assert_eq!(json!(fields), json!(["r01", "signing", -1500, 4]));

    rig.write("r01.pem", &rig.get("relay1", "/v1/reaches/r01/key.pem").unwrap());
    rig.write("lines.json", &rig.ok("watch b --count 2 --json"));
    assert_eq!(rig.ok("verify --key r01.pem lines.json").matches("-1.500 m  verified").count(), 2);
    rig.write("forged.json", &rig.read("lines.json").replacen(":-1500", ":-1501", 1));
    rig.refuses("verify --key r01.pem forged.json", &["1 of 2 signatures"]);
    let missed = json!([{"reach": "r01", "epoch": 1, "time_ms": 2000, "status": "missed"}]);
    rig.write("missed.json", &missed.to_string());
    rig.refuses("verify --key r01.pem missed.json", &["no signed reading"]);
    rig.refuses("verify --key r01.pem r01.pem", &["r01.pem", "line 1"]);
    rig.refuses("verify --key lines.json lines.json", &["lines.json", "public key"]);
}

#[test]
fn status_counts_the_roster_of_today_and_names_a_silent_witness() {
    let rig = Rig::signing("--reaches 1 --stations 3 --witnesses 3 --relays 0 --period-ms 2000");
    rig.ok("swap b --out r01-s01 --in r01-s04");
    rig.kill("w2");
    let table = rig.ok("status b --reach r01");
    assert!(table.contains("\nr01-s04 ") && !table.contains("\nr01-s01 "), "{table}");
    assert!(table.ends_with("w2 does not answer\n"), "{table}");
}

#[test]
fn under_another_key_no_level_is_shown() {
    let (ours, theirs) = (Rig::signing(SMALL), Rig::signing(SMALL));
    ours.write("keys/r01.pem", &ours.get("r01-s01", "/v1/reaches/r01/key.pem").unwrap());
    let impostor = format!("http://{} --keys keys", theirs.process("r01-s01").http);
    let table = ours.ok(&format!("status {impostor} --reach r01"));
    assert!(table.contains("SERVES A FORGERY") && !table.contains(" m "), "{table}");

    let file = |name| std::fs::File::create(ours.path(name)).unwrap();
    let mut watch = ours.basin(&format!("watch {impostor}"));
    let mut watch = watch.stdout(file("shown")).stderr(file("warned")).spawn().unwrap();
    eventually("a warning", || ours.read("warned").contains("FORGED").then_some(()));
    watch.kill().and_then(|()| watch.wait()).unwrap();
    assert!(!ours.read("shown").contains("signed"));
}

#[test]
fn stations_sign_without_relays_or_the_tolerance_rule() {
    let rig = Rig::signing(
        "--reaches 1 --stations 3 --witnesses 1 --relays 0 --period-ms 2000 --tolerance-mm off",
    );
    assert_eq!(rig.processes().len(), 4);
    assert!(rig.read("b/charters/r01.toml").contains("tolerance_mm = \"off\""));
    assert!(rig.ok("watch b --count 2").contains("verified"));
}

#[test]
fn the_key_and_every_reading_survive_killing_every_process() {
    let rig = Rig::signing(SMALL);
    let first = rig.reading_after("relay1", 0);
    let last = rig.reading_after("relay1", epoch_of(&first));
    let key = rig.get("relay1", "/v1/reaches/r01/key.pem").unwrap();
    let names: Vec<_> = rig.processes().into_iter().map(|process| process.name).collect();
    names.iter().for_each(|name| rig.kill(name));
    succeeded(rig.shell("rm -r b/nodes/relay1/data"));

    rig.ok("up b --detach");
    let level = |outcome: &Value| outcome["level_mm"].as_i64().unwrap();
    for name in names.iter().filter(|name| *name != "w1") {
        rig.reading_after(name, epoch_of(&last) + 1);
        assert_eq!(rig.get(name, "/v1/reaches/r01/key.pem").unwrap(), key, "{name}");
        for reading in [&first, &last] {
            let path = format!("/v1/reaches/r01/epochs/{}", epoch_of(reading));
            let saved = eventually("an old reading", || rig.get_json(name, &path));
            assert_eq!(level(&saved), level(reading), "{name}");
        }
    }
}

/// Nobody is left to tell the witness anything.
#[test]
fn an_emptied_disk_does_not_make_the_epochs_before_the_first_unknown() {
    let rig = Rig::signing(SMALL);
    let first =
        eventually("the key", || rig.get_json("w1", "/v1/reaches")?[0]["first_epoch"].as_u64());
    rig.reading_after("w1", first);
    rig.ok("down b");
    succeeded(rig.shell("rm -r b/nodes/w1/data"));
    let _witness = Stopped::spawn(rig.basin("witness b/nodes/w1/config.toml"));
    let status = |epoch| rig.status("w1", &format!("/v1/reaches/r01/epochs/{epoch}"));
    assert_eq!([first - 1, first].map(status), [404, 503]);
}
