//! A swap of witnesses seats only one that is at work, and is finished whatever came between.

use std::fs;

use crate::rig::{Rig, SMALL, Stopped, eventually, succeeded};

fn signing(options: &str) -> Rig {
    let rig = Rig::init(options);
    rig.ok("up b --detach");
    rig.reading_after("r01-s01", 0);
    rig
}

fn rosters_signed(rig: &Rig) -> usize {
    fs::read_to_string(rig.path("b/charters/r01.toml.rosters")).map_or(0, |it| it.lines().count())
}

#[test]
fn r1_a_witness_of_other_reaches_is_not_swapped_in() {
    let rig = signing(&SMALL.replace("--reaches 1", "--reaches 2 --group-size 1"));
    rig.refuses("swap b --out w1 --in w2 --timeout-s 20", &["w2 does not serve r01", "new name"]);
    assert_eq!(rosters_signed(&rig), 0);
    assert!(!rig.path("b/nodes/w2/identity.r01.pem").exists());
}

/// As far as the operator's directory knows, the newcomer is on another machine. Nobody starts it.
#[test]
fn r1_no_roster_seats_a_witness_that_has_not_answered_for_the_reach() {
    let rig = signing(SMALL);
    rig.write("b/basin.json", &rig.read("b/basin.json").replace("127.0.0.1", "203.0.113.1"));
    let swap = "swap b --out w1 --in w2 --timeout-s 15";
    rig.refuses(swap, &["newcomers/w2"]);
    rig.refuses(swap, &["w2 does not answer", "203.0.113.1"]);
    assert_eq!(rosters_signed(&rig), 0);
}

#[test]
fn r1_an_interrupted_swap_is_finished_though_another_came_between() {
    let rig = signing(&SMALL.replace("--witnesses 1", "--witnesses 4"));
    let first = "swap b --out w1 --in w5";
    let interrupted = Stopped::spawn(rig.basin(first));
    eventually("the first roster", || (rosters_signed(&rig) > 0).then_some(()));
    drop(interrupted);
    let second = "swap b --out w2 --in w6";
    for swap in [second, first, second, first] {
        succeeded(rig.basin(swap).output().unwrap());
    }
    rig.refuses("swap b --out w3 --in w5", &["w5 is already in the roster"]);
    assert_eq!(rosters_signed(&rig), 4);
}
