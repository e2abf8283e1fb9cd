//! A witness that the operator reaches, and its peers do not, counts for nothing (R1).

use std::collections::BTreeSet;
use std::net::{SocketAddr, UdpSocket};
use std::{fs, thread};

use basin_cluster::free_ports;
use serde_json::Value;

use crate::rig::{Rig, SMALL, Stopped, epoch_of};

fn four_witnesses() -> String {
    SMALL.replace("--witnesses 1", "--witnesses 4").replace("2000", "4000")
}

fn signing_on_two_hosts() -> Rig {
    let rig = Rig::empty();
    rig.write("hosts", "127.0.0.1\n127.0.0.2\n");
    rig.init_b(&format!("{} --hosts hosts", four_witnesses()));
    rig.ok("up b --detach");
    rig.reading_after("r01-s01", 0);
    rig
}

/// Stops the witness, and has it listen aside from now on. What comes to its `peer` address is
/// passed on, unless a member sent it.
fn put_behind_a_firewall(rig: &Rig, witness: &str) {
    let (config, peer) = (format!("b/nodes/{witness}/config.toml"), rig.process(witness).http);
    rig.kill(witness);
    let aside = SocketAddr::from(([127, 0, 0, 1], free_ports(1).unwrap()));
    let line = |address: &str| format!("peer = \"{address}\"");
    rig.write(&config, &rig.read(&config).replace(&line(&peer), &line(&aside.to_string())));
    let members = BTreeSet::from_iter(rig.processes().into_iter().map(|it| it.http));
    let socket = UdpSocket::bind(peer).unwrap();
    thread::spawn(move || {
        let (mut packet, mut operator) = ([0; 2048], None);
        while let Ok((length, from)) = socket.recv_from(&mut packet) {
            if from == aside {
                let _ = operator.map(|to| socket.send_to(&packet[..length], to));
            } else if !members.contains(&from.to_string()) {
                operator = Some(from);
                let _ = socket.send_to(&packet[..length], aside);
            }
        }
    });
}

#[test]
fn r1_no_witness_is_removed_for_a_newcomer_that_no_station_reaches() {
    let (rig, swap) = (Rig::signing(&four_witnesses()), "swap b --out w1 --in w5");
    rig.provision("w1", "w5");
    put_behind_a_firewall(&rig, "w5");
    rig.refuses(&format!("{swap} --timeout-s 20"), &["w5 to be running and connected"]);
    assert_eq!(rig.rosters_made(), 0);
    rig.ok("swap b --out w1 --in w6");
}

#[test]
fn r1_a_witness_that_no_station_reaches_has_not_moved_and_the_next_must_wait_for_it() {
    let rig = Rig::signing(&four_witnesses());
    let relocate = |name| format!("move b --name {name} --to 127.0.0.1:{}", free_ports(1).unwrap());
    let first = relocate("w1");
    rig.ok(&first);
    let address = rig.process("w1").http;
    put_behind_a_firewall(&rig, "w1");
    rig.ok("up b --detach");
    rig.reading_after("w2", epoch_of(&rig.reading_after("w2", 0)) + 2);
    rig.refuses(&format!("{} --timeout-s 10", relocate("w2")), &["besides w2"]);
    assert_eq!(rig.rosters_made(), 1);

    // Another run would write its address again.
    fs::rename(rig.path("b/nodes/w1/config.toml"), rig.path("config.toml")).unwrap();
    rig.refuses(&format!("{first} --timeout-s 10"), &["w1 to be connected", &address]);
}

/// Here the firewall stands before two of the three that live.
#[test]
fn r1_beside_a_dead_witness_no_newcomer_is_seated_that_has_reached_none_of_the_others() {
    let (rig, swap) = (signing_on_two_hosts(), "swap b --out w1 --in w5");
    rig.provision("w1", "w5");
    rig.kill("w1");
    ["w2", "w3"].iter().for_each(|it| put_behind_a_firewall(&rig, it));
    rig.kill("w5");
    let _running = ["w2", "w3"]
        .map(|it| Stopped::spawn(rig.basin(&format!("witness b/nodes/{it}/config.toml"))));
    rig.refuses(&format!("{swap} --timeout-s 15"), &["gave up"]);
    assert_eq!(rig.rosters_made(), 0);
}

/// The plan is told that the second host is another machine, and that the newcomer is on this one.
#[test]
fn r1_a_dead_witness_is_swapped_from_the_newcomers_own_machine() {
    let (rig, swap) = (signing_on_two_hosts(), "swap b --out w1 --in w5");
    rig.provision("w1", "w5");
    let mut plan: Value = serde_json::from_str(&rig.read("b/basin.json")).unwrap();
    for site in plan["sites"].as_array_mut().unwrap() {
        if site["role"] == "station" && site["host"] == "127.0.0.2" {
            site["host"] = "192.0.2.1".into();
        }
    }
    rig.write("b/basin.json", &plan.to_string());
    rig.kill("w1");
    rig.ok(swap);
}

/// Only the operator can call the newcomer, and w1 is dead.
fn shut_out_beside_a_dead_witness() -> Rig {
    let rig = signing_on_two_hosts();
    rig.provision("w1", "w5");
    put_behind_a_firewall(&rig, "w5");
    rig.kill("w1");
    rig
}

#[test]
fn o5_a_dead_witness_is_not_joined_by_a_newcomer_that_can_only_call_out() {
    let rig = shut_out_beside_a_dead_witness();
    for leaver in ["w2", "w1"] {
        let swap = format!("swap b --out {leaver} --in w5 --timeout-s 20");
        rig.refuses(&swap, &["w5 to be running and connected"]);
        assert_eq!(rig.rosters_made(), 0, "four of five are needed, and the stations reach three");
        rig.reading_after("w2", epoch_of(&rig.reading_after("w2", 0)));
    }
    rig.ok("swap b --out w1 --in w6");
    assert_eq!(rig.rosters_made(), 2);
}

#[test]
fn o5_no_order_moves_or_removes_a_witness_that_the_others_cannot_do_without() {
    let rig =
        Rig::signing(&SMALL.replace("--witnesses 1", "--witnesses 3").replace("2000", "4000"));
    rig.kill("w1");
    let signer = "order --charter b/charters/r01.toml --authority b/authority.key";
    let relocate = |name| format!("order move {signer} --name {name} --peer 127.0.0.1:9");
    for order in [format!("order remove-witness {signer} --out w2"), relocate("w2")] {
        rig.ok(&order);
        rig.refuses("order send order --dir b --timeout-s 12", &["no word from w1"]);
    }
    assert_eq!(rig.rosters_made(), 0);
    rig.ok(&relocate("w1"));
    rig.ok("order send order");
}
