//! What `swap` and `move` do about a member that is on another machine than the operator.

use std::fs;
use std::net::{TcpListener, UdpSocket};

use basin_cluster::free_ports;

use crate::rig::{Rig, SMALL, eventually, processes_in, succeeded};

/// The basin runs from `host`. The operator has `b`, whose plan says that the host is elsewhere.
fn elsewhere(rig: Rig, options: &str) -> Rig {
    rig.write("hosts", "127.0.0.2\n");
    rig.init_b(&format!("{SMALL} --hosts hosts {options}"));
    succeeded(rig.shell(
        "cp -a b/for-hosts/127.0.0.2 host; rm -r b/for-hosts b/nodes/*/identity.key
         sed -i s/127.0.0.2/203.0.113.2/ b/basin.json",
    ));
    rig.ok("up host --detach");
    eventually("a reading", || rig.said("status host").contains("signing").then_some(()));
    rig
}

fn pack_newcomer(rig: &Rig, outgoing: &str, incoming: &str) {
    rig.refuses(&format!("swap b --out {outgoing} --in {incoming}"), &["newcomers/"]);
}

fn copy_to_host(rig: &Rig, pack: &str) {
    succeeded(rig.shell(&format!(
        "cp -r b/{pack}/. host; grep -rl 203.0.113.2 host | xargs sed -i s/203.0.113.2/127.0.0.2/"
    )));
}

#[test]
fn a_newcomers_pack_leaves_the_hosts_flood_stages_alone() {
    let rig = elsewhere(Rig::empty(), "");
    let edited = rig.read("host/residents.toml").replace("Major flood", "Great flood");
    rig.write("host/residents.toml", &edited);
    pack_newcomer(&rig, "r01-s01", "r01-s05");
    copy_to_host(&rig, "newcomers/r01-s05");
    assert_eq!(rig.read("host/residents.toml"), edited);
}

#[test]
fn a_host_starts_and_stops_every_newcomer_in_whatever_order_their_packs_came() {
    let rig = elsewhere(Rig::empty(), "");
    pack_newcomer(&rig, "r01-s01", "r01-s05");
    pack_newcomer(&rig, "r01-s02", "r01-s06");
    copy_to_host(&rig, "newcomers/r01-s06");
    copy_to_host(&rig, "newcomers/r01-s05");
    rig.ok("up host --detach");
    assert_eq!(processes_in(&rig.path("host")), 8);
    rig.ok("down host");
    assert_eq!(processes_in(&rig.path("host")), 0);
}

#[test]
fn a_newcomer_takes_a_copy_of_its_leavers_trace_to_its_host() {
    let rig = Rig::empty();
    rig.ok("traces given --reaches 1 --stations 4");
    let rig = elsewhere(rig, "--traces given");
    pack_newcomer(&rig, "r01-s01", "r01-s05");
    copy_to_host(&rig, "newcomers/r01-s05");
    fs::remove_dir_all(rig.path("given")).unwrap();
    rig.ok("up host --detach");
    assert_eq!(rig.read("host/traces/r01-s05.csv"), rig.read("host/traces/r01-s01.csv"));
}

#[test]
fn r1_no_roster_seats_a_station_that_nobody_has_started() {
    let rig = elsewhere(Rig::empty(), "");
    pack_newcomer(&rig, "r01-s01", "r01-s05");
    let again = "swap b --out r01-s01 --in r01-s05 --timeout-s 10";
    rig.refuses(again, &[]);
    assert_eq!(rig.rosters_made(), 0, "it is seated");
}

/// The roster's address for it leads nowhere, as behind a NAT.
#[test]
fn r1_a_newcomers_own_call_seats_it_and_no_other_callers() {
    let rig = elsewhere(Rig::empty(), "");
    pack_newcomer(&rig, "r01-s01", "r01-s05");
    pack_newcomer(&rig, "r01-s02", "r01-s06");
    copy_to_host(&rig, "newcomers/r01-s06");
    rig.ok("up host --detach");
    let unstarted = "swap b --out r01-s01 --in r01-s05 --timeout-s 5";
    rig.refuses(unstarted, &["r01-s05 to be running"]);
    rig.ok("swap b --out r01-s02 --in r01-s06");
    assert_eq!(rig.rosters_made(), 1);
}

#[test]
fn o8_the_operator_can_take_a_station_out_though_no_newcomer_has_called() {
    let rig = elsewhere(Rig::empty(), "");
    rig.write("list.csv", "action,out\nvacate,r01-s01\n");
    rig.ok("swap b --list list.csv");
    assert_eq!(rig.rosters_made(), 1);
}

#[test]
fn a_witness_that_moves_away_is_not_started_here_and_the_next_must_wait_for_it() {
    let rig = Rig::signing(&SMALL.replace("--witnesses 1", "--witnesses 4"));
    let away = "move b --name w2 --to 203.0.113.2:7900";
    rig.refuses(away, &["moves/w2", "run this command again"]);
    assert!(!rig.is_running("w2"));
    rig.refuses(&format!("{away} --timeout-s 5"), &["w2 does not answer", "203.0.113.2"]);
    rig.refuses("move b --name w3 --to 203.0.113.3:7900 --timeout-s 5", &["besides w3"]);
    assert_eq!((rig.rosters_made(), rig.is_running("w3")), (1, true));
}

#[test]
fn no_roster_moves_a_member_to_a_port_that_is_taken() {
    let (rig, taken) = (Rig::signing(SMALL), TcpListener::bind("127.0.0.1:0").unwrap());
    let address = taken.local_addr().unwrap();
    rig.refuses(&format!("move b --name w1 --to {address}"), &["nothing is signed"]);
    assert_eq!((rig.rosters_made(), rig.is_running("w1")), (0, true));
}

#[test]
fn a_host_gives_its_witness_the_new_address_and_keeps_the_rest_of_its_configuration() {
    let (rig, config) = (elsewhere(Rig::empty(), ""), "host/nodes/w1/config.toml");
    rig.write(config, &format!("backfill_bytes_per_s = 77777\n{}", rig.read(config)));
    let relocate = format!("move b --name w1 --to 127.0.0.2:{}", free_ports(1).unwrap());
    rig.refuses(&relocate, &["moves/w1"]);
    copy_to_host(&rig, "moves/w1");
    rig.ok("up host --detach --host 127.0.0.2");
    rig.ok(&relocate);
    assert!(rig.read(config).contains("77777"));
}

/// The files of r01-s04 stay behind, though it has gone to another machine.
#[test]
fn a_host_with_a_second_address_starts_the_members_of_both_and_none_that_has_left() {
    let rig = elsewhere(Rig::empty(), "");
    rig.ok("move b --name r01-s04 --to 203.0.113.9:7900");
    rig.ok(&format!("move b --name r01-s01 --to 127.0.0.3:{}", free_ports(1).unwrap()));
    copy_to_host(&rig, "moves/r01-s01");
    for (option, started) in [("", 5), ("--host 127.0.0.2", 4), ("--host 127.0.0.3", 1)] {
        rig.ok("down host");
        rig.ok(&format!("up host --detach {option}"));
        assert_eq!(processes_in(&rig.path("host")), started, "{option}");
    }
}

#[test]
fn nor_to_one_that_is_taken_though_it_has_the_number_of_its_own() {
    let rig = Rig::signing(SMALL);
    let address = rig.process("w1").http.replace("127.0.0.1", "127.0.0.2");
    let _taken = TcpListener::bind(&address).unwrap();
    rig.refuses(&format!("move b --name w1 --to {address}"), &["nothing is signed"]);
    assert_eq!((rig.rosters_made(), rig.is_running("w1")), (0, true));
}

#[test]
fn a_station_moves_back_to_the_address_that_it_still_holds() {
    let rig = Rig::signing(SMALL);
    let address = rig.process("r01-s01").http;
    rig.ok("move b --name r01-s01 --to 203.0.113.9:7900");
    rig.ok(&format!("move b --name r01-s01 --to {address}"));
    assert_eq!((rig.rosters_made(), rig.is_running("r01-s01")), (2, true));
}

/// Its reports over HTTP stay good, and at its `peer` address it says that it speaks version 6.
fn make_old(rig: &Rig, witness: &str) {
    let (config, peer) = (format!("b/nodes/{witness}/config.toml"), rig.process(witness).http);
    rig.kill(witness);
    let aside = format!("peer = \"{}\"", peer.replace("127.0.0.1", "127.0.0.2"));
    rig.write(&config, &rig.read(&config).replace(&format!("peer = \"{peer}\""), &aside));
    let socket = UdpSocket::bind(peer).unwrap();
    std::thread::spawn(move || {
        let mut knock = [0; 10];
        while let Ok((_, caller)) = socket.recv_from(&mut knock) {
            let _ = socket.send_to(&[&knock[..7], &[2, 6, 6], &[0; 8]].concat(), caller);
        }
    });
    rig.ok("up b --detach");
}

#[test]
fn no_order_is_signed_for_a_reach_of_another_release_and_one_witness_cannot_feign_that() {
    let rig = Rig::signing(&SMALL.replace("--witnesses 1", "--witnesses 4"));
    make_old(&rig, "w1");
    rig.ok("set b --tolerance-mm 600");
    make_old(&rig, "w2");
    let relocate = format!("move b --name w3 --to 127.0.0.1:{}", free_ports(1).unwrap());
    let swap = "swap b --out r01-s01 --in r01-s05";
    for order in [swap, &relocate, "set b --tolerance-mm 700", "retire b --reach r01"] {
        rig.refuses(&format!("{order} --timeout-s 10"), &["nothing is signed", "w2 6 to 6"]);
    }
    assert_eq!((rig.rosters_made(), rig.path("b/nodes/r01-s05").exists()), (1, false));
}
