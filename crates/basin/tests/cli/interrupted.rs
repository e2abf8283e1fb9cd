//! Orders whose command, or one of whose stations, dies half-way.

use std::process::Stdio;

use rustix::process::Signal;
use serde_json::Value;

use crate::rig::{Rig, SMALL, Stopped, eventually, signal};

fn orders(rig: &Rig) -> Value {
    let mut status = eventually("a status", || rig.get_json("w1", "/v1/reaches/r01/status"));
    status["documents"]["keys"]["orders"].take()
}

fn await_a_list_of(rig: &Rig, steps: usize) {
    eventually("the list", || (orders(rig)["steps"].as_array()?.len() == steps).then_some(()));
}

/// Its swap waits until it is continued.
fn paused_newcomer(rig: &Rig, outgoing: &str, incoming: &str) {
    rig.provision(outgoing, incoming);
    signal(rig.pid(incoming), Signal::STOP);
}

#[test]
fn a_killed_command_leaves_only_the_earlier_orders() {
    let rig = Rig::signing(SMALL);
    paused_newcomer(&rig, "r01-s02", "r01-s06");
    paused_newcomer(&rig, "r01-s01", "r01-s05");
    rig.ok("order sign newcomer.plan -o orders --authority b/authority.key --yes");
    let sender = Stopped::spawn(rig.basin("order send orders --dir b"));
    await_a_list_of(&rig, 1);
    drop(sender);
    let swap = "swap b --out r01-s02 --in r01-s06 --despite-old-shares --timeout-s 5";
    let swap = Stopped::spawn(rig.basin(swap));
    await_a_list_of(&rig, 2);
    drop(swap);
    let has_lapsed = || orders(&rig)["steps"].as_array()?.contains(&"lapsed".into()).then_some(());
    eventually("the killed command's step to lapse", has_lapsed);
    ["r01-s05", "r01-s06"].iter().for_each(|it| signal(rig.pid(it), Signal::CONT));
    let roster = eventually("the earlier swap", || {
        rig.get("w1", "/v1/reaches/r01/roster").filter(|it| it.contains("r01-s05"))
    });
    assert!(roster.contains("r01-s02"), "{roster}");
}

/// The second swap must follow an erasure that only the first can begin.
#[test]
#[should_panic(expected = "the first swap stands")]
fn known_issue_a_list_of_swaps_that_is_refused_half_way_changes_no_roster() {
    let rig = Rig::signing(&SMALL.replace("--stations 4", "--stations 5"));
    paused_newcomer(&rig, "r01-s01", "r01-s06");
    paused_newcomer(&rig, "r01-s02", "r01-s07");
    rig.write("list.csv", "out,in\nr01-s01,r01-s06\nr01-s02,r01-s07\n");
    let swap = rig.basin("swap b --list list.csv").stderr(Stdio::piped()).spawn().unwrap();
    await_a_list_of(&rig, 2);
    rig.kill("r01-s05");
    ["r01-s06", "r01-s07"].iter().for_each(|it| signal(rig.pid(it), Signal::CONT));
    let output = swap.wait_with_output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && said.contains("retire"), "{said}");
    assert!(said.trim_end().ends_with("and stand: swap r01-s01 for r01-s06"), "{said}");
    let made = rig.rosters_made();
    assert!(made <= 1, "the second swap is enacted");
    assert_eq!(made, 0, "the first swap stands");
}

/// The witnesses may have locked the step, and a lock outlives the step's expiry.
#[test]
fn a_command_says_cancelled_only_once_the_witnesses_have_settled_a_later_record() {
    let rig = Rig::signing(&SMALL.replace("--witnesses 1", "--witnesses 5"));
    paused_newcomer(&rig, "r01-s01", "r01-s05");
    let mut swap = rig.basin("swap b --out r01-s01 --in r01-s05 --timeout-s 8");
    let swap = swap.stderr(Stdio::piped()).spawn().unwrap();
    await_a_list_of(&rig, 1);
    ["w4", "w5"].iter().for_each(|it| rig.kill(it));
    let said = String::from_utf8(swap.wait_with_output().unwrap().stderr).unwrap();
    assert!(said.contains("may still be enacted") && !said.contains("are cancelled"), "{said}");
}

#[test]
fn a_rebuild_that_fails_half_way_says_what_stands() {
    let rig = Rig::signing(SMALL);
    ["r01-s01", "r01-s02", "r01-s03"].iter().for_each(|it| rig.kill(it));
    rig.write("list.csv", "action,out,in,value\nrebuild,r01-s01,r01-s05,despite-lost-disk\n");
    let output = rig.basin("swap b --list list.csv --timeout-s 30").output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(said.contains("and stand: rebuild the seat of r01-s01 with r01-s05"), "{said}");
}
