//! A witness that the operator reaches, and its peers do not, counts for nothing (R1).

use std::collections::BTreeSet;
use std::net::{SocketAddr, UdpSocket};
use std::{fs, thread};

use basin_cluster::free_ports;
use rustix::process::Signal;
use serde_json::Value;

use crate::rig::{Rig, SMALL, Stopped, epoch_of, eventually, signal};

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

fn rosters_signed(rig: &Rig) -> usize {
    fs::read_to_string(rig.path("b/charters/r01.toml.rosters")).map_or(0, |it| it.lines().count())
}

/// The newcomer is provisioned while it cannot be seated.
fn provision(rig: &Rig, swap: &str) {
    let paused = ["w2", "w3"].map(|it| rig.pid(it));
    paused.iter().for_each(|pid| signal(*pid, Signal::STOP));
    rig.refuses(&format!("{swap} --timeout-s 1"), &[]);
    paused.iter().for_each(|pid| signal(*pid, Signal::CONT));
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
    provision(&rig, swap);
    put_behind_a_firewall(&rig, "w5");
    eventually("a refusal for its links", || {
        let output = rig.basin(&format!("{swap} --timeout-s 15")).output().unwrap();
        assert!(rosters_signed(&rig) < 2, "the good witness is removed");
        String::from_utf8(output.stderr).unwrap().contains("w5 to be connected").then_some(())
    });
    rig.ok("swap b --out w5 --in w6");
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
    assert_eq!(rosters_signed(&rig), 1);

    // Another run would write its address again.
    fs::rename(rig.path("b/nodes/w1/config.toml"), rig.path("config.toml")).unwrap();
    rig.refuses(&format!("{first} --timeout-s 10"), &["w1 to be connected", &address]);
}

/// Here the firewall stands before two of the three that live.
#[test]
fn r1_beside_a_dead_witness_no_newcomer_is_seated_that_has_reached_none_of_the_others() {
    let (rig, swap) = (signing_on_two_hosts(), "swap b --out w1 --in w5");
    provision(&rig, swap);
    rig.kill("w1");
    ["w2", "w3"].iter().for_each(|it| put_behind_a_firewall(&rig, it));
    rig.kill("w5");
    let _running = ["w2", "w3"]
        .map(|it| Stopped::spawn(rig.basin(&format!("witness b/nodes/{it}/config.toml"))));
    rig.refuses(&format!("{swap} --timeout-s 15"), &["w5 to reach", "--without w5"]);
    assert_eq!(rosters_signed(&rig), 0);
}

/// The plan is told that the second host is another machine, and that the newcomer is on this one.
#[test]
fn r1_a_dead_witness_is_swapped_from_the_newcomers_own_machine() {
    let (rig, swap) = (signing_on_two_hosts(), "swap b --out w1 --in w5");
    provision(&rig, swap);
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
fn shut_out_beside_a_dead_witness(swap: &str) -> Rig {
    let rig = signing_on_two_hosts();
    provision(&rig, swap);
    put_behind_a_firewall(&rig, "w5");
    rig.kill("w1");
    rig
}

fn refusal(rig: &Rig, swap: &str, clue: &str) -> String {
    eventually(clue, || {
        let output = rig.basin(&format!("{swap} --timeout-s 15")).output().unwrap();
        assert!(!output.status.success(), "{output:?}");
        Some(String::from_utf8(output.stderr).unwrap()).filter(|it| it.contains(clue))
    })
}

#[test]
fn r1_a_dead_leaver_is_removed_when_that_lets_a_stopped_reach_sign_again() {
    let swap = "swap b --out w1 --in w5";
    let rig = shut_out_beside_a_dead_witness(swap);
    eventually("the removal", || {
        rig.refuses(&format!("{swap} --timeout-s 15"), &[]);
        (rosters_signed(&rig) == 2).then_some(())
    });
    refusal(&rig, swap, "w5 to be connected");
    rig.reading_after("w2", epoch_of(&rig.reading_after("w2", 0)));
    rig.ok(&format!("move b --name w5 --to 127.0.0.1:{}", free_ports(1).unwrap()));
    rig.ok(swap);
}

#[test]
fn r1_a_swap_that_has_stopped_the_reach_says_so_and_keeps_a_leaver_that_works() {
    let swap = "swap b --out w2 --in w5";
    let rig = shut_out_beside_a_dead_witness(swap);
    let says = refusal(&rig, swap, "r01 has stopped signing");
    assert!(says.contains(&format!("Open {} to them", rig.process("w5").http)), "{says}");
    assert_eq!(rosters_signed(&rig), 1);

    let charter = "--charter b/charters/r01.toml";
    rig.ok(&format!("order receipt receipt {charter}"));
    let signer = format!("{charter} --authority b/authority.key --receipt receipt --after-s 20");
    rig.ok(&format!("order remove-witness order {signer} --out w1"));
    rig.ok(&format!("order send order {charter}"));
    rig.reading_after("w2", epoch_of(&rig.reading_after("w2", 0)));
}

#[test]
fn r1_no_order_moves_or_removes_a_witness_that_the_others_cannot_do_without() {
    let rig =
        Rig::signing(&SMALL.replace("--witnesses 1", "--witnesses 3").replace("2000", "4000"));
    rig.kill("w1");
    let charter = "--charter b/charters/r01.toml";
    rig.ok(&format!("order receipt receipt {charter}"));
    let signer = format!("order {charter} --authority b/authority.key --receipt receipt");
    let relocate = |name| format!("order move {signer} --name {name} --peer 127.0.0.1:9");
    for order in [format!("order remove-witness {signer} --out w2"), relocate("w2")] {
        rig.refuses(&order, &["besides w2", "w1 did not answer"]);
    }
    assert_eq!(rosters_signed(&rig), 0);
    rig.ok(&relocate("w1"));
}

// Known issue 164: a firewall that lets the operator's call in is taken to let the stations' in.
#[test]
#[should_panic(expected = "four of five are needed, and the stations reach three")]
fn r1_a_dead_witness_is_not_joined_by_a_newcomer_that_can_only_call_out() {
    let swap = "swap b --out w1 --in w5";
    let rig = shut_out_beside_a_dead_witness(swap);
    eventually("a refusal that names its port", || {
        let output = rig.basin(&format!("{swap} --timeout-s 15")).output().unwrap();
        assert!(rosters_signed(&rig) == 0, "four of five are needed, and the stations reach three");
        let says = String::from_utf8(output.stderr).unwrap();
        ["w5 to reach", "w5 to be connected"].iter().any(|it| says.contains(it)).then_some(())
    });
}
