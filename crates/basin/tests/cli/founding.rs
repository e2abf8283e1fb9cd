//! A founding that waits for an absent founder, until the authority names it (K2, K4).

use crate::rig::{Rig, SMALL, eventually};

/// A basin whose fourth founder cannot start, once `status` has named that one alone.
fn held_up() -> Rig {
    let rig = Rig::init(SMALL);
    rig.write("b/nodes/r01-s04/config.toml", "damaged");
    _ = rig.basin("up b --detach").output();
    let advice = "waits for r01-s04. Start them, or count them as liars and run \
                  `basin found DIR --reach r01 --without r01-s04`";
    eventually("the advice", || {
        let status = rig.basin("status b").output().unwrap();
        String::from_utf8_lossy(&status.stdout).contains(advice).then_some(())
    });
    assert_eq!(rig.get("w1", "/v1/reaches/r01/key.pem"), None);
    rig
}

#[test]
fn k2_status_names_an_absent_founder_and_found_goes_on_without_it() {
    let rig = held_up();
    rig.refuses("found b --reach r01 --without r01-s09", &["no founder named"]);
    rig.refuses("found b --reach r01 --without r01-s03,r01-s04", &["1 founders at most"]);
    rig.ok("keygen other.key");
    rig.refuses("found b --reach r01 --without r01-s04 --authority other.key", &["authority"]);
    rig.ok("found b --reach r01 --without r01-s04");
    rig.reading_after("r01-s01", 0);
    assert!(!rig.said("status b").contains("the founding waits"));
}

#[test]
fn k2_an_offline_signer_can_name_an_absent_founder() {
    let (rig, charter) = (held_up(), "--charter b/charters/r01.toml");
    rig.ok(&format!("order found o {charter} --authority b/authority.key --without r01-s04"));
    rig.ok(&format!("order send o {charter}"));
    rig.reading_after("r01-s01", 0);
}

#[test]
fn k2_no_roster_before_the_founding_changes_who_may_be_named_or_who_names_them() {
    let (rig, charter) = (held_up(), "--charter b/charters/r01.toml");
    let authority = rig.ok("keygen new.key");
    let rotate = format!("set b --new-authority {} --timeout-s 30", authority.trim());
    rig.refuses(&rotate, &["Finish the founding"]);
    rig.write("list.csv", "out,in\nr01-s04,r01-s05\n");
    rig.refuses("plan b list.csv -o plan", &["Finish the founding"]);
    // An offline signer cannot know, so the witnesses hold its order back.
    rig.ok(&format!("order vacate o {charter} --authority b/authority.key --out r01-s04"));
    rig.refuses(&format!("order send o {charter} --timeout-s 8"), &["gave up"]);
    assert_eq!(rig.rosters_made(), 0);

    rig.ok("found b --reach r01 --without r01-s04");
    rig.reading_after("r01-s01", 0);
    rig.ok(&rotate);
}
