//! `basin recover`, on a basin whose witnesses are destroyed or reinstalled (O12-O14).

use std::fs;

use basin_cluster::free_ports;
use basin_reading::Page;
use serde_json::Value;

use crate::rig::{Rig, Stopped, epoch_of, eventually, succeeded};

const BASIN: &str = "--stations 4 --witnesses 4 --relays 1 --period-ms 1000 --delta-ms 60";

fn destroy(rig: &Rig, name: &str) {
    rig.kill(name);
    fs::remove_dir_all(rig.path(&format!("b/nodes/{name}"))).unwrap();
}

/// The identity and the pinned key come from a backup.
fn reinstall(rig: &Rig, name: &str) {
    rig.kill(name);
    fs::remove_dir_all(rig.path(&format!("b/nodes/{name}/data"))).unwrap();
    fs::remove_file(rig.path(&format!("b/nodes/{name}/identity.r01.mark"))).unwrap();
}

fn readings(rig: &Rig, server: &str, first: u64, last: u64) -> Option<Vec<Value>> {
    let outcomes =
        rig.get_json(server, &format!("/v1/reaches/r01/epochs?from={first}&to={last}"))?;
    let signed = outcomes.as_array()?.iter().filter(|it| it["status"] == "signed");
    Some(signed.map(|it| [it["epoch"].clone(), it["level_mm"].clone()].into()).collect())
}

#[test]
fn o14_two_destroyed_witnesses_cost_neither_the_key_nor_a_reading_nor_the_audit() {
    let rig = Rig::signing(&format!("--reaches 2 {BASIN}"));
    let first = epoch_of(&rig.reading_after("relay1", 0));
    let last = epoch_of(&rig.reading_after("relay1", first + 5));
    let saved = readings(&rig, "relay1", first, last).unwrap();
    rig.write("r01.pem", &rig.get("relay1", "/v1/reaches/r01/key.pem").unwrap());

    let recover = "recover b --out w1,w2 --in w5,w6 --yes";
    destroy(&rig, "w1");
    rig.refuses(recover, &["w2 is still running"]);
    destroy(&rig, "w2");
    assert!(rig.said("status b").contains("basin recover"));
    rig.refuses("recover b --out w1,w9 --yes", &["w9 is no witness"]);
    rig.refuses("recover b --out w1 --yes --timeout-s 2", &["--out w2"]);
    rig.refuses("recover b --out w1,w2 --yes", &["a quorum is 3", "--in"]);
    assert_eq!(rig.rosters_made(), 0);
    assert!(rig.ok(recover).contains("YOU VOUCH that w1, w2, and any other witness"));

    let resumed = epoch_of(&rig.reading_after("w5", last + 4));
    rig.ok("up b --detach");
    rig.ok("swap b --out r01-s02 --in r01-s05");
    let paged = eventually("a page since the recovery", || {
        let page = rig.get_json("relay1", "/v1/reaches/r01/pages/latest")?;
        page["page"]["last_epoch"].as_u64().filter(|it| *it >= resumed)
    });
    assert!(paged < resumed + Page::EPOCHS);
    for server in ["w5", "w6", "r01-s01", "relay1"] {
        eventually("every saved reading", || {
            readings(&rig, server, first, last).filter(|it| *it == saved)
        });
    }
    rig.write("history", &rig.ok("export b --reach r01"));
    assert!(rig.ok("audit --key r01.pem history").contains("undecided"));
    rig.ok("swap b --out w3 --in w7");
}

#[test]
fn o13_at_real_sites_each_keeper_enters_the_hash() {
    let rig = Rig::signing(&format!("--reaches 1 {BASIN}"));
    let before = epoch_of(&rig.reading_after("w2", 0));
    ["w1", "w2"].into_iter().for_each(|name| reinstall(&rig, name));
    rig.ok("up b --detach");
    eventually("the advice", || rig.said("status b").contains("basin recover").then_some(()));

    rig.ok("recover collect b/charters -o evidence");
    rig.refuses("recover send evidence", &["not what `basin recover sign` writes"]);
    let words = rig.ok("recover sign evidence -o order --authority b/authority.key --yes");
    let hash = words.lines().last().unwrap().strip_prefix("hash ").unwrap();
    let shown = rig.ok("order show order");
    assert!(shown.contains("YOU VOUCH") && !shown.contains(hash));

    let countersign = |name, hash| {
        format!("recover countersign order --config b/nodes/{name}/config.toml --hash {hash}")
    };
    rig.refuses(&countersign("w1", "0".repeat(32)), &["another hash"]);
    ["w1", "w2", "w3"].into_iter().for_each(|it| _ = rig.ok(&countersign(it, hash.to_uppercase())));
    rig.refuses("recover send order --timeout-s 2", &["no countersignature from w4."]);
    rig.ok(&countersign("w4", hash.into()));
    for _ in 0..2 {
        rig.ok("recover send order --charter b/charters");
    }
    assert_eq!(rig.rosters_made(), 1);
    rig.reading_after("relay1", before + 4);
}

#[test]
fn o14_a_witness_that_is_reinstalled_beside_a_dead_one_needs_no_newcomer() {
    let rig = Rig::signing(&format!("--reaches 1 {BASIN}"));
    let before = epoch_of(&rig.reading_after("w2", 0));
    destroy(&rig, "w1");
    reinstall(&rig, "w2");
    let _w2 = start(&rig, "w2");
    rig.ok("recover b --out w1 --yes");
    rig.reading_after("relay1", before + 4);
    let swap = rig.basin("swap b --out w1 --in w5").output().unwrap();
    assert!(String::from_utf8_lossy(&swap.stderr).contains("w1 is no longer needed"), "{swap:?}");
    succeeded(swap);
}

#[test]
fn the_pack_of_a_recoverys_newcomer_keeps_the_lost_witness_stopped() {
    let rig = Rig::init("--reaches 1 --stations 3 --witnesses 2 --relays 0");
    let layout = basin_cluster::Layout::open(&rig.path("b")).unwrap();
    basin_cluster::pack_newcomer(&layout, "w2").unwrap();
    basin_cluster::mark_as_lost(&layout, "w2", &["w1".into()]).unwrap();
    succeeded(rig.shell("cp -rn b/newcomers/w2/*.lost b"));
    rig.ok("up b --detach");
    assert_eq!(["w1", "w2"].map(|it| rig.is_running(it)), [false, true]);
}

fn start(rig: &Rig, name: &str) -> Stopped {
    Stopped::spawn(rig.basin(&rig.process(name).argv[1..].join(" ")))
}

/// Two witnesses are put back to before two rosters, which only the relay and one station then know.
#[test]
fn o14_a_relay_and_a_station_drop_the_rosters_of_a_dead_branch() {
    let rig = Rig::signing(&format!("--reaches 1 {BASIN}"));
    rig.ok("down b");
    succeeded(rig.shell("mkdir old; cp -a b/nodes/w1 b/nodes/w2 old"));
    let _first =
        ["w1", "w2", "w3", "r01-s01", "r01-s02", "r01-s03", "relay1"].map(|it| start(&rig, it));
    let stopped = epoch_of(&rig.reading_after("relay1", 0));
    rig.reading_after("relay1", stopped + 5);
    for name in ["w1", "w2", "w3"] {
        rig.ok(&format!("vouch b/nodes/{name}/config.toml"));
    }
    ["r01-s02", "r01-s03"].into_iter().for_each(|it| rig.kill(it));
    rig.ok("set b --tolerance-mm 700 --delta-ms 70");
    let generation = |name| rig.get_json(name, "/v1/reaches/r01/rosters")?.as_array().map(Vec::len);
    for name in ["relay1", "r01-s01"] {
        eventually("the dead branch", || generation(name).filter(|it| *it == 2));
    }
    rig.ok("down b");
    succeeded(rig.shell("rm -r b/nodes/w[123] b/charters/*.rosters; mv old/* b/nodes"));

    let _second = ["w1", "w2", "w4", "r01-s02", "r01-s03", "r01-s04"].map(|it| start(&rig, it));
    rig.ok("recover b --out w3 --in w5 --yes");
    let resumed = epoch_of(&rig.reading_after("w1", 0));
    // They must learn it from the others.
    fs::remove_file(rig.path("b/charters/r01.toml.rosters")).unwrap();
    for name in ["relay1", "r01-s01"].repeat(2) {
        let _running = start(&rig, name);
        eventually("the recovery", || generation(name).filter(|it| *it == 1));
        rig.reading_after(name, resumed);
        let roster = eventually("its roster", || rig.get_json(name, "/v1/reaches/r01/roster"));
        assert_eq!(roster["generation"], 1);
    }
}

#[test]
fn o12_a_recovery_moves_witnesses_and_sets_delta_and_leaves_other_groups_alone() {
    let rig = Rig::signing(&BASIN.replace("--relays 1", "--relays 0 --reaches 2 --group-size 1"));
    destroy(&rig, "w1");
    let address = format!("127.0.0.1:{}", free_ports(1).unwrap());
    let recover = format!("recover b --out w1 --move w2={address} --yes --delta-ms");
    let unmoved = rig.read("b/nodes/w2/config.toml");
    rig.refuses(&format!("{recover} 500"), &["the longest that fits"]);
    assert_eq!(rig.read("b/nodes/w2/config.toml"), unmoved);
    let words = rig.ok(&format!("{recover} 70"));
    assert!(words.contains(&address) && words.contains("delta_ms to 70") && !words.contains("r02"));
    assert_eq!(rig.process("w2").http, address);
}
