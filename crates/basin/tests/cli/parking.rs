//! Witnesses that have places for only some of their reaches.

use std::fs;

use serde_json::Value;

use crate::rig::{Rig, epoch_of, eventually};

#[test]
fn a_reach_that_feeds_a_dam_is_served_and_the_others_sign_in_turn_and_say_why() {
    let rig = Rig::empty();
    for (reach, station) in (1..=3).flat_map(|reach| (1..=4).map(move |it| (reach, it))) {
        rig.write(&format!("t/r0{reach}-s0{station}.csv"), "seconds,level_mm\n0,1000\n");
    }
    rig.init_b("--reaches 3 --stations 4 --witnesses 4 --relays 1 --period-ms 1000 --delta-ms 40 --traces t");
    for config in (1..=4).map(|it| rig.path(&format!("b/nodes/w{it}/config.toml"))) {
        let limits = "max_served_reaches = 2\nreaches_feeding_dams = [\"r03\"]\n";
        fs::write(&config, limits.to_owned() + &fs::read_to_string(&config).unwrap()).unwrap();
    }
    rig.ok("up b --detach");

    let is_parked = |it: &Value| it["parked"] == "places";
    let parked_at = |reach: &Value| {
        reach["witnesses"].as_array().unwrap().iter().filter(|it| is_parked(it)).count()
    };
    let fleet = eventually("two parked reaches", || {
        let all: Vec<Value> =
            serde_json::from_slice(&rig.basin("fleet b --json").output().ok()?.stdout).ok()?;
        (all.iter().filter(|it| parked_at(it) == 4).count() == 2).then_some(all)
    });
    for reach in fleet {
        let is_named = reach["notes"].to_string().contains("it is parked at w1, w2, w3, w4");
        assert_eq!(is_named, reach["reach"] != "r03", "{reach}");
    }
    let metrics = eventually("the metric", || {
        rig.get("w1", "/metrics")
            .filter(|it| it.contains("basin_parked{reach=\"r01\",lacks=\"places\"} 1"))
    });
    assert!(metrics.contains("basin_parked_epochs_total{reach=\"r03\"} 0"), "{metrics}");

    let latest = |reach: &str| rig.get_json("relay1", &format!("/v1/reaches/{reach}/latest"));
    let parked = eventually("the dam's reading", || latest("r03").as_ref().map(epoch_of));
    // An earlier turn could follow straight on the epochs before the parking.
    let turn = eventually("a turn", || {
        latest("r01")
            .filter(|it| it["level_mm"] == 1000)
            .as_ref()
            .map(epoch_of)
            .filter(|it| *it > parked + 4)
    });
    eventually("the parked epochs' outcome", || {
        rig.get_json("relay1", &format!("/v1/reaches/r01/epochs/{}", turn - 4))
            .filter(|it| it["status"] == "missed")
    });
}
