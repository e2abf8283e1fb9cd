//! A day's changes in three commands: plan, sign offline, send.

use std::fs;

use basin_cluster::free_ports;
use serde_json::{Value, json};

use crate::rig::{Rig, Stopped, epoch_of, eventually, succeeded};

const TWO_REACHES: &str = "--reaches 2 --stations 6 --witnesses 4 --relays 1 --period-ms 2000";
const PLAN: &str = "plan desk today.csv -o today.plan";
const SIGN: &str = "order sign today.plan -o today.orders --authority vault/authority.key";
const SEND: &str = "order send today.orders --dir desk";

/// The desk has only the charters, and the vault only the key.
fn commissioned(options: &str) -> Rig {
    let rig = Rig::signing(options);
    eventually("the second key", || rig.get("r02-s01", "/v1/reaches/r02/latest"));
    succeeded(rig.shell("cp -r b/charters desk; mkdir vault; mv b/authority.key vault"));
    rig
}

/// Makes a site that keeps its own secret, and leaves its entry beside the list. Returns the
/// arguments that start it.
fn site(rig: &Rig, name: &str) -> String {
    let address = format!("127.0.0.1:{}", free_ports(1).unwrap());
    succeeded(rig.shell(&format!("cp -r desk {name}; cp b/nodes/w4/identity.*.pem {name}")));
    let (role, peer, rest) = match name.split_once('-') {
        Some((reach, _)) => {
            let sensor =
                format!("kind = 'trace', path = '../b/traces/{reach}-s06.csv', trace_start_ms = 0");
            ("station", String::new(), format!("charter = '{reach}.toml'\nsensor = {{ {sensor} }}"))
        }
        None => (
            "witness",
            format!("--peer {address}"),
            format!("peer = '{address}'\ncharters = ['r01.toml', 'r02.toml']"),
        ),
    };
    rig.write(
        &format!("{name}.toml"),
        &rig.ok(&format!("keygen {name}/identity.key --name {name} {peer}")),
    );
    let common = "identity = 'identity.key'\ndata_dir = 'data'";
    rig.write(
        &format!("{name}/config.toml"),
        &format!("name = '{name}'\nhttp = '{address}'\n{common}\n{rest}"),
    );
    format!("{role} {name}/config.toml")
}

fn start(rig: &Rig, name: &str) -> Stopped {
    Stopped::spawn(rig.basin(&site(rig, name)))
}

/// Returns what the signer was shown.
fn plan_and_sign(rig: &Rig, list: &str) -> String {
    rig.write("today.csv", list);
    rig.ok(PLAN);
    rig.ok(&format!("{SIGN} --yes"))
}

fn roster(rig: &Rig, reach: &str) -> Value {
    eventually("the roster", || rig.get_json("w4", &format!("/v1/reaches/{reach}/roster")))
}

fn witnesses(rig: &Rig, reach: &str) -> String {
    let roster = roster(rig, reach);
    let members = roster["witness_members"].as_array().unwrap().iter();
    Vec::from_iter(members.map(|it| it["name"].as_str().unwrap())).join(" ")
}

fn assert_every_epoch_is_signed(rig: &Rig) {
    let last = epoch_of(&rig.reading_after("w4", epoch_of(&rig.reading_after("w4", 0)) + 1)) - 1;
    for reach in ["r01", "r02"] {
        let first = roster(rig, reach)["first_epoch"].as_u64().unwrap();
        let all = rig
            .get_json("w4", &format!("/v1/reaches/{reach}/epochs?from={first}&to={last}"))
            .unwrap();
        let signed = all.as_array().unwrap().iter().filter(|it| it["status"] == "signed");
        assert_eq!(signed.count() as u64, last - first + 1, "{all}");
    }
}

#[test]
fn o1_two_dead_stations_of_each_reach_are_swapped_on_one_signing() {
    let rig = commissioned(TWO_REACHES);
    ["r01-s01", "r01-s02", "r02-s01", "r02-s02"].iter().for_each(|name| rig.kill(name));
    let _early = ["r01-s07", "r01-s08", "r02-s07"].map(|name| start(&rig, name));
    let late = site(&rig, "r02-s08");
    let shown = plan_and_sign(
        &rig,
        "\u{feff}Friday's swaps\r\n\r\nOut;In;Guarded;Note\r\nr01-s01;r01-s07;Yes;flooded\r\n\
         r02-s01;r02-s07;yes\r\n;;;\r\nR01-S02;r01-s08;yes\r\nr02-s02;r02-s08.toml;yes\r\n",
    );
    assert!(shown.contains("2. swap r01-s02 for r01-s08"), "{shown}");
    assert_eq!(shown.matches("YOU VOUCH").count(), 4);

    let waits = "waits for r02-s08 to be running";
    eventually("all but one swap", || {
        let said =
            String::from_utf8(rig.basin(&format!("{SEND} --timeout-s 8")).output().unwrap().stderr);
        said.ok().filter(|it| it.contains(waits) && it.contains("r01: the old shares are erased"))
    });
    assert!(rig.said("status desk").contains(waits));
    let _late = Stopped::spawn(rig.basin(&late));
    for _ in 0..2 {
        rig.ok(SEND);
    }
    assert_eq!(roster(&rig, "r02")["stations"][1], "r02-s08");
    assert_eq!(rig.read("desk/r02.toml.rosters").lines().count(), 2);
    assert_eq!(rig.ok(PLAN), "", "nothing is left to plan");
    assert_every_epoch_is_signed(&rig);
}

#[test]
fn o5_a_dead_witness_is_replaced_in_all_its_reaches_and_four_become_seven() {
    let rig =
        commissioned(&TWO_REACHES.replace("2000", "3000").replace("--stations 6", "--stations 3"));
    rig.kill("w1");
    let w5 = site(&rig, "w5");
    plan_and_sign(&rig, "out,in\nw1,w5\n");
    rig.refuses(
        &format!("{SEND} --timeout-s 8"),
        &["r01: gave up", "r02: gave up", "w5 to be running"],
    );
    let _w5 = Stopped::spawn(rig.basin(&w5));
    rig.ok(SEND);
    assert_eq!(["r01", "r02"].map(|it| witnesses(&rig, it)), ["w2 w3 w4 w5"; 2]);

    let _more = ["w6", "w7", "w8"].map(|name| start(&rig, name));
    plan_and_sign(&rig, "action,in\nadd-witness,w6\nadd-witness,w7\nadd-witness,w8\n");
    rig.ok(SEND);
    assert_eq!(["r01", "r02"].map(|it| witnesses(&rig, it)), ["w2 w3 w4 w5 w6 w7 w8"; 2]);
    assert_every_epoch_is_signed(&rig);
}

#[test]
fn o8_a_stolen_station_leaves_at_once_and_the_waiting_swap_is_still_carried_out() {
    let rig = commissioned(TWO_REACHES);
    let late = site(&rig, "r01-s07");
    plan_and_sign(&rig, "out,in\nr01-s01,r01-s07\n");
    fs::copy(rig.path("today.orders"), rig.path("morning.orders")).unwrap();
    let mut sender = rig.basin("order send morning.orders --dir desk").spawn().unwrap();
    eventually("its adoption", || {
        rig.said("status desk").contains("waits for r01-s07").then_some(())
    });
    eventually("the pending order", || {
        rig.said("fleet desk").contains("waits for r01-s07").then_some(())
    });

    let shown = plan_and_sign(&rig, "action,out\nvacate,r01-s03\n");
    assert!(
        shown.contains("1. vacate the seat of r01-s03") && shown.contains("2. swap r01-s01"),
        "{shown}"
    );
    let told = ["r01-s03: roster 1 is in force", "old shares are"];
    rig.refuses(&format!("{SEND} --timeout-s 10"), &told);
    assert_eq!(
        roster(&rig, "r01")["stations"],
        json!(["r01-s01", "r01-s02", "r01-s04", "r01-s05", "r01-s06"])
    );
    assert!(rig.said("status desk").contains("the seat of r01-s03 is vacant"));
    assert!(rig.said("fleet desk --json").contains(r#""why": "the seat of r01-s03 is vacant"#));

    let _newcomers = [Stopped::spawn(rig.basin(&late)), start(&rig, "r01-s08")];
    assert!(sender.wait().unwrap().success());
    plan_and_sign(&rig, "out,in\nr01-s03,r01-s08\n");
    rig.ok(SEND);
    assert_eq!(roster(&rig, "r01")["stations"][2], "r01-s08");
    assert_every_epoch_is_signed(&rig);
}

#[test]
fn o2_a_cancellation_ends_a_waiting_step_and_kills_orders_that_were_withheld() {
    let rig = commissioned(TWO_REACHES);
    let late = site(&rig, "r01-s07");
    plan_and_sign(&rig, "out,in\nr01-s01,r01-s07\n");
    rig.refuses(&format!("{SEND} --timeout-s 5"), &["waits for r01-s07"]);
    fs::rename(rig.path("today.orders"), rig.path("waiting")).unwrap();
    plan_and_sign(&rig, "action,reach,name,value\nset,r01,tolerance_mm,off\n");
    fs::rename(rig.path("today.orders"), rig.path("withheld")).unwrap();

    plan_and_sign(&rig, "action,reach\ncancel,r01\n");
    rig.ok(SEND);
    let _late = Stopped::spawn(rig.basin(&late));
    for orders in ["waiting", "withheld"] {
        rig.refuses(&format!("order send {orders}"), &["stale"]);
    }
    assert_every_epoch_is_signed(&rig);
    assert_eq!(roster(&rig, "r01")["generation"], 0);
}

#[test]
fn o11_one_list_sets_a_table_a_version_a_setting_and_the_key_in_every_reach() {
    let rig = commissioned(TWO_REACHES);
    rig.write("weir.csv", "Level mm;Raw mm\n2040;2000\n10;0\n");
    let (key, version) = (rig.ok("keygen vault/new.key"), basin_node::Versions::SPOKEN.newest);
    let shown = plan_and_sign(
        &rig,
        &format!(
            "action,name,value\nset,authority,{key}set,delta_ms,140\ncalibrate,r02-s03,weir.csv\nset,wire_version,{version}\n"
        ),
    );
    assert!(
        shown.contains("2000 mm stands for 2040 mm")
            && shown.contains("4. hand the authority over"),
        "{shown}"
    );
    rig.ok(SEND);
    for (reach, generation) in [("r01", 3), ("r02", 4)] {
        let roster = roster(&rig, reach);
        let fields = ["generation", "delta_ms", "authority"].map(|it| &roster[it]);
        assert_eq!(json!(fields), json!([generation, 140, key[..64]]));
    }
    rig.write("today.csv", "action,name,value\ncalibrate,r02-s03,none\n");
    rig.ok(PLAN);
    rig.refuses(&format!("{SIGN} --yes"), &["is not r02's authority"]);

    rig.write("passphrase", "sesame");
    let backup = |it| rig.basin(it).env("BASIN_PASSPHRASE_FILE", "passphrase").output().unwrap();
    succeeded(backup("backup authority vault/authority.key --dir b/charters -o old"));
    let refusal = String::from_utf8(backup("backup check old --keys desk").stderr).unwrap();
    assert!(refusal.contains("has been replaced"), "{refusal}");
}

#[test]
fn a_slip_is_refused_with_its_line_before_anything_is_signed() {
    let rig = commissioned(TWO_REACHES);
    for name in ["r01-s07", "r01-s08", "r02-s07", "weir"] {
        rig.write(&format!("{name}.toml"), &rig.ok(&format!("keygen {name}.key --name {name}")));
    }
    let charter = rig.read("desk/r02.toml");
    let key = charter.lines().find(|it| it.starts_with("key = ")).unwrap();
    rig.write("moved.toml", &format!("name = 'moved'\n{key}"));
    for (list, clues) in [
        ("out,in\nr01-s01,r01-s07\nr01-s66,r01-s08", &["line 3", "r01-s66"][..]),
        ("out,in\nr01-s01,r01-s77", &["line 2", "r01-s77.toml"]),
        ("out,in\nr01-s01,r02-s07", &["r02-s07", "not of one reach"]),
        ("out,in\nr01-s01,moved", &["r02-s01, of r02"]),
        ("out,in\nr01-s01,weir\nr02-s01,weir", &["both r01 and r02"]),
        ("out,in\nr01-s01,r01-s07\nr01-s01,r01-s08", &["line 3", "r01-s01"]),
        ("out,in\nr01-s01,r01-s07\nr01-s02,r01-s07", &["line 3", "r01-s07"]),
        ("out,in\nw1,weir", &["needs an address"]),
        ("reach,out,in\nr02,r01-s01,weir", &["r01-s01 is of r01"]),
        ("out,in,gaurded\nr01-s01,weir,yes", &["gaurded"]),
        ("out,in,guarded\nr01-s01,weir,perhaps", &["yes or no"]),
        ("out,in\nr01-s01,", &["`in` is missing"]),
        ("action,out\nvacate,w1", &["w1 is no station"]),
        ("action,out\nevict,r01-s01", &["vacate"]),
        ("action,without\nretire,r01-s01 r01-s02 r01-s03", &["2 stations at most"]),
        ("action,name,value\nset,delta_ms,900", &["the longest that fits"]),
        ("action,name,value\nmove,w1,10.0.0.256:1", &["10.0.0.256"]),
        ("r01-s01,r01-s07", &["out,in"]),
        ("out,in\n", &["lists no change"]),
    ] {
        rig.write("today.csv", list);
        rig.refuses(PLAN, clues);
        assert!(!rig.path("today.plan").exists());
    }

    rig.write("today.csv", "out,in\nr01-s01,r01-s07");
    rig.refuses("plan desk today.csv -o today.csv", &["exists"]);
    rig.ok(PLAN);
    assert!(rig.ok("order show today.plan").contains("swap r01-s01 for r01-s07"));
    rig.refuses("order send today.plan", &["not signed yet"]);
    let unasked = rig.shell(&format!("setsid -w '{}' {SIGN}", env!("CARGO_BIN_EXE_basin")));
    assert!(String::from_utf8_lossy(&unasked.stderr).contains("--yes"), "{unasked:?}");
    let mut damaged = fs::read(rig.path("today.plan")).unwrap();
    damaged[100] ^= 1;
    fs::write(rig.path("today.plan"), damaged).unwrap();
    rig.refuses(&format!("{SIGN} --yes"), &["damaged"]);
    assert!(!rig.path("today.orders").exists());
}

#[test]
fn o6_a_list_with_two_dead_leavers_changes_no_reach_until_their_disks_are_guarded() {
    let rig = Rig::signing(TWO_REACHES);
    eventually("the second key", || rig.get("r02-s01", "/v1/reaches/r02/latest"));
    rig.write(
        "list.csv",
        "out,in\nr01-s01,r01-s07\nr01-s02,r01-s08\nr02-s01,r02-s07\nr02-s02,r02-s08\n",
    );
    ["r02-s01", "r02-s02"].iter().for_each(|name| rig.kill(name));
    rig.refuses("swap b --list list.csv", &["retire", "--despite-old-shares", "r02-s02"]);
    assert!(!rig.path("b/list-numbers").exists() && !rig.path("b/nodes/r01-s07").exists());
    rig.ok("swap b --list list.csv --despite-old-shares");

    // Living leavers need nobody's word: the second waits for the erasure that follows the first.
    rig.write("list.csv", "out,in\nr01-s03,r01-s09\nr01-s04,r01-s10\n");
    rig.ok("swap b --list list.csv");
    assert_eq!(["r01", "r02"].map(|it| roster(&rig, it)["generation"].clone()), [4, 2]);
    assert_every_epoch_is_signed(&rig);
}

#[test]
fn o6_a_station_that_only_lacks_its_gauge_holds_up_no_list() {
    let rig = Rig::init(&TWO_REACHES.replace("--reaches 2", "--reaches 1"));
    rig.write("b/traces/r01-s02.csv", "seconds,level_mm\n0,\n");
    rig.ok("up b --detach");
    rig.reading_after("r01-s05", 0);
    rig.write("list.csv", "out,in\nr01-s01,r01-s07\nr01-s02,r01-s08\n");
    rig.ok("swap b --list list.csv");
    assert_eq!(rig.rosters_made(), 2);
}
