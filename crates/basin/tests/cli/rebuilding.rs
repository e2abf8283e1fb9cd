//! A reach whose stations are destroyed, identities and all, signs again under its key (K9).

use std::fs;

use crate::rig::{Rig, epoch_of, eventually};

fn await_every_confirmation(rig: &Rig) {
    eventually("every confirmation", || {
        let status = rig.get_json("w1", "/v1/reaches/r01/status")?;
        status["documents"]["keys"]["sharings"][0]["unconfirmed"]
            .as_array()?
            .is_empty()
            .then_some(())
    });
}

#[test]
fn k9_a_reach_that_has_lost_every_station_is_rebuilt_by_plan_sign_and_send() {
    let rig = Rig::signing("--reaches 1 --stations 4 --witnesses 4 --relays 1 --period-ms 1500");
    let key = rig.get("w1", "/v1/reaches/r01/key.pem").unwrap();
    await_every_confirmation(&rig);
    for name in (1..=4).map(|it| format!("r01-s0{it}")) {
        rig.kill(&name);
        fs::remove_dir_all(rig.path(&format!("b/nodes/{name}"))).unwrap();
    }
    let warning = "only 0 shares are heard, and it takes 3";
    eventually("a warning", || rig.said("status b").contains(warning).then_some(()));
    let last = epoch_of(&rig.reading_after("w1", 0));

    let rows = |action: &str, word: &str| {
        let rows = (1..=4).map(|it| format!("{action},r01-s0{it},r01-s1{it},{word}\n"));
        rig.write("today.csv", &format!("action,out,in,value\n{}", String::from_iter(rows)));
    };
    rows("swap", "");
    rig.refuses("plan b today.csv -o today.plan", &["only 0 shares", "`rebuild`"]);
    rows("rebuild", "");
    rig.refuses("plan b today.csv -o today.plan", &["line 2", "despite-lost-disk"]);
    rows("rebuild", "despite-lost-disk");
    rig.ok("plan b today.csv -o today.plan");
    let shown = rig.ok("order sign today.plan -o today.orders --authority b/authority.key --yes");
    assert!(shown.contains("it is given the share of r01-s03. YOU ACCEPT"), "{shown}");
    rig.ok("order send today.orders --dir b");

    rig.write("key.pem", &key);
    rig.write("reading.json", &rig.reading_after("relay1", last + 2).to_string());
    rig.ok("verify --key key.pem reading.json");
    assert!(!rig.said("status b").contains("shares are heard"));
}

#[test]
fn k9_a_reach_that_has_lost_its_stations_and_two_witnesses_is_recovered_and_then_rebuilt() {
    let rig = Rig::signing("--reaches 1 --stations 4 --witnesses 5 --relays 1 --period-ms 1500");
    rig.write("key.pem", &rig.get("w1", "/v1/reaches/r01/key.pem").unwrap());
    await_every_confirmation(&rig);
    let last = epoch_of(&rig.reading_after("w1", 0));
    for name in ["r01-s01", "r01-s02", "r01-s03", "r01-s04", "w4", "w5"] {
        rig.kill(name);
        fs::remove_dir_all(rig.path(&format!("b/nodes/{name}"))).unwrap();
    }
    let recover = "recover b --out w4,w5 --in w6,w7 --yes";
    rig.refuses(&format!("{recover} --timeout-s 5"), &["--despite-lost-stations"]);
    let shown = rig.ok(&format!("{recover} --despite-lost-stations"));
    assert!(shown.contains("YOU VOUCH that the other stations are lost"), "{shown}");

    let rows = (1..=4).map(|it| format!("rebuild,r01-s0{it},r01-s1{it},despite-lost-disk\n"));
    rig.write("today.csv", &format!("action,out,in,value\n{}", String::from_iter(rows)));
    rig.ok("swap b --list today.csv");
    rig.write("reading.json", &rig.reading_after("relay1", last + 12).to_string());
    rig.ok("verify --key key.pem reading.json");
}

#[test]
fn k9_a_reach_that_is_lost_just_after_a_shrink_is_rebuilt_with_a_dropped_seat() {
    let rig = Rig::signing("--reaches 1 --stations 6 --witnesses 5 --relays 1 --period-ms 2000");
    rig.write("key.pem", &rig.get("w1", "/v1/reaches/r01/key.pem").unwrap());
    await_every_confirmation(&rig);
    let seats =
        || Some(rig.get_json("w1", "/v1/reaches/r01/roster")?["stations"].as_array()?.len());
    rig.write("shrink.csv", "out,in\nr01-s01,\nr01-s02,\nr01-s03,\n");
    let mut shrink = rig.basin("swap b --list shrink.csv --lower-threshold").spawn().unwrap();
    // No share is erased before the roster's date, which is over a period away.
    eventually("the shrink", || {
        rig.read("b/nodes/w1/log").contains("roster 1 holds").then_some(())
    });
    (1..=6).for_each(|it| rig.kill(&format!("r01-s0{it}")));
    shrink.kill().unwrap();
    shrink.wait().unwrap();
    eventually("its date", || (seats()? == 3).then_some(()));
    let last = epoch_of(&rig.reading_after("w1", 0));

    let rows = (3..=6).map(|it| format!("rebuild,r01-s0{it},r01-s1{it},despite-lost-disk\n"));
    rig.write("today.csv", &format!("action,out,in,value\n{}", String::from_iter(rows)));
    rig.ok("plan b today.csv -o today.plan");
    let shown = rig.ok("order sign today.plan -o today.orders --authority b/authority.key --yes");
    assert!(shown.contains("bring back the dropped seat of r01-s03"), "{shown}");
    assert!(shown.contains("it is given the share of r01-s03. YOU ACCEPT"), "{shown}");
    rig.ok("order send today.orders --dir b");
    rig.write("reading.json", &rig.reading_after("relay1", last + 12).to_string());
    rig.ok("verify --key key.pem reading.json");
    assert_eq!(seats(), Some(4));
}
