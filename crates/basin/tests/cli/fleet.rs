//! An operator's night, from a desk that holds nothing but the charter.

use std::fs;

use rustix::process::Signal;
use serde_json::Value;

use crate::rig::{Rig, eventually, signal};

fn fleet(rig: &Rig) -> Value {
    serde_json::from_str::<Value>(&rig.ok("fleet desk --json")).unwrap()[0].take()
}

fn station<'a>(reach: &'a Value, name: &str) -> &'a Value {
    reach["stations"].as_array().unwrap().iter().find(|it| it["name"] == name).unwrap()
}

fn with_margin(rig: &Rig, margin: i64, witnesses_up: u64) -> Value {
    eventually(&format!("a margin of {margin}"), || {
        Some(fleet(rig)).filter(|it| it["margin"] == margin && it["witnesses_up"] == witnesses_up)
    })
}

fn status_of(rig: &Rig, arguments: &str) -> Option<i32> {
    rig.basin(arguments).output().unwrap().status.code()
}

#[test]
fn the_desk_sees_who_is_out_and_why_and_who_may_restart() {
    let rig = Rig::empty();
    let level = |station: u8, mm: &str| {
        rig.write(&format!("t/r01-s0{station}.csv"), &format!("seconds,level_mm\n0,{mm}\n"));
    };
    (1..=8).for_each(|station| level(station, "1000"));
    rig.init_b("--reaches 1 --stations 7 --witnesses 4 --relays 1 --period-ms 1500 --traces t");
    rig.write("desk/r01.toml", &rig.read("b/charters/r01.toml"));
    rig.refuses("fleet desk", &["no witness answers"]);
    rig.ok("up b --detach");
    assert!(!rig.said("status b").contains("Start them"));

    let whole = with_margin(&rig, 3, 4);
    let version = station(&whole, "r01-s01")["version"].as_str().unwrap();
    assert!(rig.ok("--version").contains(&format!(" {version} ")));
    for command in ["fleet b --check", "may-restart desk r01-s01 w1"] {
        eventually(command, || (status_of(&rig, command) == Some(0)).then_some(()));
    }
    let askers =
        ["w1", "w2", "w3"].map(|it| rig.basin(&format!("may-restart desk {it}")).spawn().unwrap());
    let answers = askers.map(|mut it| it.wait().unwrap().code());
    assert!(answers.contains(&Some(75)), "all who ask at once may restart");
    rig.refuses("may-restart desk r01-s99", &["named r01-s99"]);

    // The desk's charter knows nothing of the newcomer.
    rig.ok("swap b --out r01-s07 --in r01-s08");
    assert_eq!(station(&with_margin(&rig, 3, 4), "r01-s08")["state"], "ok");

    rig.kill("r01-s01");
    assert_eq!(status_of(&rig, "may-restart desk r01-s03"), Some(75), "it must not lag");
    level(2, "");
    rig.kill("w4");
    let thin = with_margin(&rig, 1, 3);
    let (dead, blind) = (station(&thin, "r01-s01"), station(&thin, "r01-s02"));
    assert!(dead["state"] == "offline" && blind["state"] == "no-gauge", "{thin}");
    assert!(blind["why"].as_str().unwrap().contains("it says \""), "{blind}");
    assert!(dead["since_ms"].as_u64() < blind["since_ms"].as_u64());
    rig.refuses("fleet desk --check", &["fails for r01"]);
    assert!(rig.ok("fleet desk").contains("w4 does not answer"));
    assert!(rig.get("r01-s02", "/healthz").unwrap().contains("the gauge gives no level"));
    assert!(rig.get("r01-s02", "/metrics").unwrap().contains("basin_sensor_ok{reach=\"r01\"} 0"));

    // Four gauges are left, and they are too far apart to sign.
    [(3, "300"), (4, "10000"), (5, "20000"), (6, "")]
        .into_iter()
        .for_each(|(it, mm)| level(it, mm));
    eventually("the cause", || rig.said("status b").contains("tolerance is 500 mm").then_some(()));
    assert_eq!(
        [status_of(&rig, "status b"), status_of(&rig, "status b --json")],
        [Some(1), Some(0)]
    );

    rig.kill("w3");
    eventually("unknown epochs", || rig.said("status b").contains(" unknown").then_some(()));

    let stray = rig.read("desk/r01.toml").replace("r01", "r03");
    fs::write(rig.path("desk/r03.toml"), stray).unwrap();
    let said = rig.said("status desk");
    assert!(
        said.contains("r03 is not served by w1, w2") && !said.contains("w1 does not"),
        "{said}"
    );
    assert!(rig.ok("fleet desk").contains("w1 answers, but does not serve the reach (r03)"));

    rig.write("desk/r03.toml", "damaged");
    rig.refuses("fleet desk", &["r03.toml"]);
    assert!(rig.said("fleet desk").contains("r01-s01"));
}

#[test]
fn a_desk_names_a_relay_that_lacks_a_reach_of_its_witnesses() {
    let rig = Rig::init("--reaches 3 --group-size 2 --stations 3 --relays 1");
    let config = "b/nodes/relay1/config.toml";
    rig.write(config, &rig.read(config).replace(r#", "../../charters/r02.toml""#, ""));
    rig.shell(&format!("sed -i /^residents/d {config}; cp -r b/charters desk"));
    rig.ok("up b --detach");
    let [one, other] = ["relay1", "relay2"].map(|it| rig.process(it).http);
    rig.ok(&format!("enrol desk --relays {one},{other}"));
    let expected = format!("the relay at {one} does not serve r02");
    eventually("that warning alone", || {
        rig.get("relay2", "/v1/reaches/r03/key.pem")?;
        let said = String::from_utf8(rig.basin("fleet desk").output().unwrap().stderr).unwrap();
        (said.contains(&expected) && said.matches("does not serve").count() == 1).then_some(())
    });
}

#[test]
fn a_desk_names_a_relay_that_can_raise_no_alert() {
    let rig = Rig::init("--reaches 1 --stations 3 --witnesses 1 --relays 1 --period-ms 2000");
    let settings = rig.read("b/residents.toml");
    rig.write(
        "b/residents.toml",
        &settings.replace("\nreach = \"r01\"\n", "\nreach = \"r01\"\ndatum = \"mistyped\"\n"),
    );
    rig.shell("cp -r b/charters desk");
    rig.ok("up b --detach");
    rig.ok(&format!("enrol desk --relays {}", rig.process("relay1").http));
    eventually("the warning", || {
        let said = String::from_utf8(rig.basin("fleet desk").output().unwrap().stderr).unwrap();
        (said.contains("the relay at") && said.contains("flood alert")).then_some(())
    });
    eventually("a check that fails for it", || {
        let said = rig.basin("fleet desk --check").output().unwrap().stderr;
        String::from_utf8(said).unwrap().split_once("the check fails")?.1.find("the relay at")
    });
    eventually("the reach's own note", || {
        let said = String::from_utf8(rig.basin("fleet b").output().unwrap().stdout).unwrap();
        said.find("residents have no source: no relay that answers")
    });
    rig.ok("down b");
    rig.refuses("fleet desk", &["the relay at", "may give no alerts"]);
}

#[test]
fn a_small_reach_passes_the_check_until_its_last_relay_is_gone() {
    let rig = Rig::init("--reaches 1 --stations 3 --witnesses 4 --relays 2 --period-ms 2000");
    rig.shell("cp -r b/charters desk");
    rig.ok("up b --detach");
    let [one, other] = ["relay1", "relay2"].map(|it| rig.process(it).http);
    rig.ok(&format!("enrol desk --relays {one},{other}"));
    let check = |dir| rig.basin(&format!("fleet {dir} --check")).output().unwrap();
    rig.kill("relay1");
    for dir in ["b", "desk"] {
        let passed =
            eventually("a check that passes", || Some(check(dir)).filter(|it| it.status.success()));
        assert!(
            String::from_utf8(passed.stderr).unwrap().contains(&format!("{one} does not answer"))
        );
    }
    signal(rig.pid("relay2"), Signal::STOP);
    let failed = ["b", "desk"].map(check);
    signal(rig.pid("relay2"), Signal::CONT);
    for output in failed {
        let said = String::from_utf8(output.stdout).unwrap();
        assert!(
            !output.status.success() && said.contains("r01: residents have no source"),
            "{said}"
        );
    }
}
