//! A `move` is done in every reach or in none, carries on when it is run again, and counts from its date.

use std::fs;

use basin_cluster::free_ports;

use crate::rig::{Rig, SMALL, eventually, succeeded};

fn move_to_a_free_port(name: &str) -> String {
    format!("move b --name {name} --to 127.0.0.1:{}", free_ports(1).unwrap())
}

fn two_reaches() -> Rig {
    Rig::init("--reaches 2 --stations 3 --witnesses 1 --relays 1 --period-ms 2000")
}

fn assert_nothing_is_signed_for_r01(rig: &Rig) {
    let rosters = fs::read_to_string(rig.path("b/charters/r01.toml.rosters")).unwrap_or_default();
    assert_eq!(rosters, "");
}

#[test]
fn r1_no_reach_moves_a_witness_while_another_has_a_different_authority() {
    let rig = two_reaches();
    rig.ok("up b --detach");
    for station in ["r01-s01", "r02-s01"] {
        eventually("a reading", || {
            rig.get(station, &format!("/v1/reaches/{}/latest", &station[..3]))
        });
    }
    rig.ok(&format!("set b --reach r02 --new-authority {}", rig.ok("keygen r02.key")));
    rig.refuses(&move_to_a_free_port("w1"), &["r02"]);
    assert_nothing_is_signed_for_r01(&rig);
}

#[test]
fn r1_no_reach_moves_a_witness_while_another_has_settled_nothing() {
    let rig = two_reaches();
    fs::remove_file(rig.path("b/nodes/r02-s01/config.toml")).unwrap();
    rig.refuses("up b --detach", &["r02-s01"]);
    rig.reading_after("r01-s01", 0);
    rig.refuses(&move_to_a_free_port("w1"), &["r02 has not made its key yet"]);
    assert_nothing_is_signed_for_r01(&rig);
}

#[test]
fn a_move_that_stopped_its_station_starts_it_when_it_is_run_again() {
    let rig = Rig::signing(SMALL);
    let command = move_to_a_free_port("r01-s04");
    let (config, sound) = ("b/nodes/r01-s04/config.toml", rig.read("b/nodes/r01-s04/config.toml"));
    // The first run ends before the new address is written, and the second after.
    rig.write(config, "[");
    rig.refuses(&command, &["config.toml"]);
    rig.write(config, &format!("no_such_setting = 1\n{sound}"));
    rig.refuses(&command, &["r01-s04"]);
    assert!(!rig.is_running("r01-s04"));
    rig.write(config, &sound);
    rig.ok(&command);
    assert!(rig.is_running("r01-s04"));

    rig.kill("r01-s04");
    rig.ok(&command);
    assert!(!rig.is_running("r01-s04"), "this time it was not the move that stopped it");
}

#[test]
fn a_site_asks_a_witness_at_its_old_address_until_the_date_of_its_move() {
    let rig = Rig::signing(&SMALL.replace("2000", "8000"));
    let charter = "--charter b/charters/r01.toml";
    let signer = format!("{charter} --authority b/authority.key");
    rig.ok(&format!("order move order {signer} --name w1 --peer 127.0.0.1:9"));
    let mut sender = rig.basin(&format!("order send order {charter}")).spawn().unwrap();
    let shown = || rig.get_json("w1", "/v1/reaches/r01/rosters?after=0");
    eventually("the roster", || shown().filter(|it| it[0].is_string()));
    sender.kill().and_then(|()| sender.wait()).unwrap();
    succeeded(rig.shell("mkdir site; cp b/charters/r01.toml site"));
    // At a real site the charter gives no address for a station.
    ["r01-s01", "r01-s02", "r01-s03", "r01-s04"].iter().for_each(|name| rig.kill(name));
    let said = rig.basin("status site --reach r01").output().unwrap();
    let said = String::from_utf8([said.stdout, said.stderr].concat()).unwrap();
    assert!(said.contains("w1"), "{said}");
    assert!(!said.contains("w1 does not answer") && !said.contains("no server answers"), "{said}");
}
