//! A swap of witnesses seats only one that is at work, and is finished whatever came between.

use std::fs;

use basin_cluster::free_ports;
use basin_node::keys::is_destroyed;
use basin_reading::Page;

use crate::rig::{Rig, SMALL, Stopped, epoch_of, eventually, succeeded};

#[test]
fn r1_a_witness_of_other_reaches_is_not_swapped_in() {
    let rig = Rig::signing(&SMALL.replace("--reaches 1", "--reaches 2 --group-size 1"));
    rig.refuses("swap b --out w1 --in w2 --timeout-s 20", &["w2 does not serve r01", "new name"]);
    assert_eq!(rig.rosters_made(), 0);
    assert!(!rig.path("b/nodes/w2/identity.r01.pem").exists());
}

/// As far as the operator's directory knows, the newcomer is on another machine. Nobody starts it.
#[test]
fn r1_no_roster_seats_a_witness_that_has_not_answered_for_the_reach() {
    let rig = Rig::signing(SMALL);
    rig.write("b/basin.json", &rig.read("b/basin.json").replace("127.0.0.1", "203.0.113.1"));
    let swap = "swap b --out w1 --in w2 --timeout-s 15";
    rig.refuses(swap, &["newcomers/w2"]);
    rig.refuses(swap, &["w2 to be running", "203.0.113.1"]);
    assert_eq!(rig.rosters_made(), 0);
}

/// The newcomer listens on another UDP port.
#[test]
fn r1_no_roster_seats_a_witness_that_takes_no_call_over_udp() {
    let (rig, swap) = (Rig::signing(SMALL), "swap b --out w1 --in w2 --timeout-s 15");
    rig.provision("w1", "w2");
    rig.kill("w2");
    let (config, address) = ("b/nodes/w2/config.toml", rig.process("w2").http);
    let elsewhere = format!("peer = \"127.0.0.1:{}\"", free_ports(1).unwrap());
    rig.write(config, &rig.read(config).replace(&format!("peer = \"{address}\""), &elsewhere));
    rig.refuses(swap, &["w2 to be running and connected"]);
    assert_eq!(rig.rosters_made(), 0);
}

#[test]
fn r1_an_interrupted_swap_is_finished_though_another_came_between() {
    let rig = Rig::signing(&SMALL.replace("--witnesses 1", "--witnesses 4"));
    let first = "swap b --out w1 --in w5";
    let interrupted = Stopped::spawn(rig.basin(first));
    eventually("the first roster", || (rig.rosters_made() > 0).then_some(()));
    drop(interrupted);
    let second = "swap b --out w2 --in w6";
    for swap in [second, first, second, first] {
        succeeded(rig.basin(swap).output().unwrap());
    }
    rig.refuses("swap b --out w3 --in w5", &["w5 is already in the roster"]);
    assert_eq!(rig.rosters_made(), 4);
}

#[test]
fn r1_a_swap_removes_only_the_witness_that_its_newcomer_was_added_for() {
    let rig = Rig::signing(&SMALL.replace("--witnesses 1", "--witnesses 4"));
    let interrupt = |swap, rosters| {
        let _swap = Stopped::spawn(rig.basin(swap));
        eventually("its first roster", || (rig.rosters_made() >= rosters).then_some(()));
    };
    let (first, third) = ("swap b --out w1 --in w5", "swap b --out w3 --in w7");
    interrupt(first, 1);
    rig.ok("swap b --out w2 --in w6");
    for slip in ["w5", "w6"] {
        rig.refuses(&format!("swap b --out w3 --in {slip}"), &["is already in the roster"]);
    }
    interrupt(third, rig.rosters_made() + 1);
    rig.ok(first);
    rig.ok(third);
    assert_eq!(rig.rosters_made(), 6);
}

#[test]
fn r1_an_interrupted_swap_is_finished_by_the_successor_of_its_newcomer() {
    let rig = Rig::signing(&SMALL.replace("--witnesses 1", "--witnesses 4"));
    let interrupted = Stopped::spawn(rig.basin("swap b --out w1 --in w5"));
    eventually("the first roster", || (rig.rosters_made() > 0).then_some(()));
    drop(interrupted);
    rig.ok("swap b --out w5 --in w6");
    rig.refuses("swap b --out w2 --in w6", &["already in the roster", "order remove-witness"]);
    rig.ok("swap b --out w1 --in w6");
    assert_eq!(rig.rosters_made(), 4);
}

/// The plan is changed to put the newcomer on another machine, where alone its identity then is.
#[test]
fn r1_a_swap_is_run_again_without_the_newcomers_identity() {
    let (rig, swap) = (Rig::signing(SMALL), "swap b --out w1 --in w2");
    rig.ok(swap);
    rig.write("b/basin.json", &rig.read("b/basin.json").replace("127.0.0.1", "203.0.113.1"));
    fs::remove_file(rig.path("b/nodes/w2/identity.key")).unwrap();
    rig.ok(swap);
    assert_eq!(rig.rosters_made(), 2);
}

/// Three swaps lie in the first page. w1 has the mark of a reach that its configuration leaves out.
#[test]
fn r4_every_leaver_of_a_page_destroys_its_identity_unless_another_reach_may_need_it() {
    let rig = Rig::signing(
        "--reaches 1 --stations 4 --witnesses 4 --relays 1 --period-ms 1000 --delta-ms 70",
    );
    rig.write("b/nodes/w1/identity.r02.charter", &rig.read("b/nodes/w1/identity.r01.charter"));
    for leaver in 1..=3 {
        rig.ok(&format!("swap b --out w{leaver} --in w{}", leaver + 4));
    }
    let is_gone = |name| is_destroyed(&rig.path(&format!("b/nodes/{name}/identity.key")));
    for leaver in ["w3", "w2"] {
        eventually("it destroys its identity", || is_gone(leaver).then_some(()));
    }
    let warns = || rig.read("b/nodes/w1/log").contains("r02 is not in its configuration");
    eventually("w1 decides", || (is_gone("w1") || warns()).then_some(()));
    rig.reading_after("w4", epoch_of(&rig.reading_after("w4", 0)) + 1);
    assert!(!is_gone("w1") && !is_gone("w4"));
}

/// The newcomer is told to copy history at a byte a second, so it gets only the first page that it asks for.
#[test]
fn r4_no_witness_is_removed_before_those_that_stay_hold_the_history() {
    let rig = Rig::signing(
        "--reaches 1 --stations 3 --witnesses 1 --relays 0 --period-ms 500 --delta-ms 35",
    );
    let first = epoch_of(&rig.reading_after("w1", 0));
    for page in 0..4 {
        let path = format!("/v1/reaches/r01/pages?from={0}&to={0}", first + page * Page::EPOCHS);
        eventually("a page", || rig.get_json("w1", &path)?.get(0).cloned());
    }
    rig.provision("w1", "w2");
    rig.kill("w2");
    let (config, copying) = ("b/nodes/w2/config.toml", rig.read("b/nodes/w2/config.toml"));
    rig.write(config, &format!("backfill_bytes_per_s = 0\n{copying}"));
    rig.refuses(&format!("witness {config}"), &["`backfill_bytes_per_s` is 0"]);
    rig.write(config, &format!("backfill_bytes_per_s = 1\n{copying}"));
    rig.refuses("swap b --out w1 --in w2 --timeout-s 30", &["to hold the whole history"]);

    rig.ok("order remove-witness order --out w1 --charter b/charters/r01.toml --authority b/authority.key");
    rig.refuses("order send order --dir b --timeout-s 5", &["to hold the whole history"]);
    assert_eq!(rig.rosters_made(), 1);

    rig.kill("w2");
    rig.write(config, &copying);
    rig.ok("swap b --out w1 --in w2");
    ["w1", "r01-s01", "r01-s02", "r01-s03"].iter().for_each(|name| rig.kill(name));
    assert_eq!(rig.status("w2", &format!("/v1/reaches/r01/epochs/{first}")), 200);
}

/// Two stations wait for new disks. It takes three parts to get a share back.
#[test]
fn k5_no_witness_is_removed_with_a_part_that_a_station_needs_unless_that_is_named() {
    let rig = Rig::signing(
        "--reaches 1 --stations 5 --witnesses 4 --relays 0 --period-ms 1000 --delta-ms 70",
    );
    let is_confirmed = || {
        let status = rig.get_json("w4", "/v1/reaches/r01/status")?;
        status["documents"]["keys"]["sharings"][0]["unconfirmed"]
            .as_array()?
            .is_empty()
            .then_some(())
    };
    eventually("every confirmation", is_confirmed);
    for away in ["r01-s04", "r01-s05"] {
        rig.kill(away);
        fs::remove_dir_all(rig.process(away).data_dir).unwrap();
    }
    let first = rig.basin("swap b --out w1 --in w5").output().unwrap();
    let shown = String::from_utf8_lossy(&first.stderr);
    assert!(first.status.success() && shown.contains("r01-s04, r01-s05 did not"), "{shown}");
    rig.kill("w1");

    let (swap, way_on) = ("swap b --out w2 --in w6", "waits for r01-s04, r01-s05 to confirm");
    // On a slow machine the others may not have confirmed either when it gives up.
    eventually("a refusal that names those alone", || {
        let output = rig.basin(&format!("{swap} --timeout-s 5")).output().unwrap();
        assert!(!output.status.success(), "a second witness has left with their parts");
        String::from_utf8(output.stderr).unwrap().contains(way_on).then_some(())
    });
    rig.ok("order remove-witness order --out w2 --despite-lacking-history \
            --charter b/charters/r01.toml --authority b/authority.key --without r01-s04");
    rig.refuses("order send order --dir b --timeout-s 5", &["waits for r01-s05 to confirm"]);
    assert_eq!(rig.rosters_made(), 3);

    // One is back, and needs no naming. It is then needed to sign.
    let _back = Stopped::spawn(rig.basin("station b/nodes/r01-s04/config.toml"));
    rig.ok(&format!("{swap} --without r01-s05"));
    ["w2", "r01-s01"].iter().for_each(|name| rig.kill(name));
    rig.reading_after("w4", epoch_of(&rig.reading_after("w4", 0)) + 2);
}

#[test]
fn r4_up_passes_over_a_leaver_whose_identity_is_gone_but_over_no_member() {
    let rig = Rig::signing(SMALL);
    rig.ok("swap b --out w1 --in w2");
    rig.reading_after("r01-s01", epoch_of(&rig.reading_after("w2", 0)));
    rig.ok("down b");
    fs::remove_file(rig.path("b/nodes/w1/identity.key")).unwrap();
    rig.ok("up b --detach");
    // As in a host's directory.
    fs::remove_file(rig.path("b/charters/r01.toml.rosters")).unwrap();
    rig.ok("up b --detach");
    rig.kill("r01-s02");
    fs::remove_file(rig.path("b/nodes/r01-s02/identity.key")).unwrap();
    rig.refuses("up b --detach", &["1 of", "r01-s02"]);
}

/// The copy is from before the swap, as a host's directory is.
#[test]
fn r1_status_in_an_old_copy_asks_the_witnesses_that_are_seated_now() {
    let rig = Rig::signing(SMALL);
    succeeded(rig.shell("mkdir old && cp -r b/basin.json b/charters old"));
    rig.ok("swap b --out w1 --in w2");
    let generation = || Some(rig.get_json("relay1", "/v1/reaches/r01/roster")?["generation"] == 2);
    eventually("the relay knows", || generation().filter(|it| *it));
    ["w1", "w2"].iter().for_each(|name| rig.kill(name));
    let said = rig.said("status old");
    assert!(said.contains("w2 does not answer") && !said.contains("w1"), "{said}");
}

#[test]
fn h3_a_station_that_was_off_while_every_witness_was_moved_comes_back() {
    let rig = Rig::signing(SMALL);
    rig.kill("r01-s04");
    rig.ok(&format!("move b --name w1 --to 127.0.0.1:{}", free_ports(1).unwrap()));
    // At a real site nobody has put the rosters beside the charter.
    fs::remove_file(rig.path("b/charters/r01.toml.rosters")).unwrap();
    rig.ok("up b --detach");
    rig.reading_after("r01-s01", epoch_of(&rig.reading_after("r01-s01", 0)) + 3);
    assert_eq!(rig.status("r01-s04", "/healthz"), 200, "three epochs after its start");
}

/// The site has its charter, which names only the founding witness, and what its station has kept.
#[test]
fn status_at_a_site_finds_the_witnesses_though_every_founding_one_has_left() {
    let rig = Rig::signing(SMALL);
    rig.ok("swap b --out w1 --in w2");
    let kept = || fs::read_to_string(rig.path("b/nodes/r01-s01/identity.r01.rosters")).ok();
    eventually("both rosters", || kept().filter(|it| it.lines().count() == 2));
    succeeded(rig.shell("mkdir site; cp b/charters/r01.toml b/nodes/r01-s01/identity.r01.* site"));
    // At a real site the charter gives no address for a station.
    ["w1", "r01-s01", "r01-s02", "r01-s03", "r01-s04"].iter().for_each(|name| rig.kill(name));
    let said = rig.said("status site --reach r01");
    assert!(said.contains("w2") && !said.contains("w1"), "{said}");
}
