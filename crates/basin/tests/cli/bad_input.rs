//! Every mistake gets an error that says what is wrong and where.

use crate::rig::{Rig, SMALL, processes_in, succeeded};

#[test]
fn init_refuses_what_could_never_run_and_leaves_nothing() {
    let rig = Rig::empty();
    rig.write("ports", "a\nb:7000\n");
    rig.write("blank", "\n");
    for (options, clue) in [
        ("--reaches 0", "--reaches"),
        ("--stations 2", "3 to 64"),
        ("--stations 65", "3 to 64"),
        ("--witnesses 17", "--witnesses"),
        ("--group-size 0", "--group-size"),
        ("--period-ms 0", "--period-ms"),
        ("--delta-ms 0", "--delta-ms"),
        ("--delta-ms 5000", "below --period-ms"),
        ("--tolerance-mm wide", "\"off\""),
        ("--base-port 65000", "967 processes"),
        ("--base-port 0", "--base-port"),
        ("--hosts absent", "absent"),
        ("--hosts ports", "ports: line 2"),
        ("--hosts blank", "no host"),
        ("--traces absent", "absent"),
        ("--traces . --seed 1", "--seed"),
        ("--colour red", "--colour"),
    ] {
        rig.refuses(&format!("init b {options}"), &[clue]);
        assert!(!rig.path("b").exists(), "{options}");
    }
}

#[test]
fn init_refuses_a_host_that_no_machine_can_be() {
    let rig = Rig::empty();
    for host in
        ["127.0.0.256", "10.0.0", "010.0.0.1", "0.0.0.0", "224.0.0.1", "::", "a..b", "..", "-a"]
    {
        rig.write("hosts", &format!("127.0.0.2\n{host}\n"));
        rig.refuses("init b --hosts hosts", &["line 2", host]);
        assert!(!rig.path("b").exists(), "{host}");
    }
}

/// Anybody can sign for these keys. The first comes with such a signature, as its proof.
#[test]
fn no_charter_names_a_key_of_small_order() {
    let rig = Rig::init(SMALL);
    let (charter, zeros) = (rig.read("b/charters/r01.toml"), "0".repeat(64));
    let not_canonical = format!("ee{}7f", "ff".repeat(30));
    for weak in [format!("{zeros}.{zeros}{zeros}"), format!("01{}", &zeros[2..]), not_canonical] {
        let keys = || charter.lines().filter(|it| it.starts_with("key = "));
        let authority = charter.lines().find(|it| it.starts_with("authority = "));
        for (line, owner) in
            [(authority, "the authority"), (keys().next(), "r01-s01"), (keys().next_back(), "w1")]
        {
            let sound = line.unwrap().split('"').nth(1).unwrap();
            rig.write("b/charters/r01.toml", &charter.replace(sound, &weak));
            rig.refuses("relay b/nodes/relay1/config.toml", &["small order", owner]);
        }
    }
}

#[test]
fn init_warns_of_a_tight_period_but_allows_it() {
    let rig = Rig::empty();
    let init = |arguments| rig.basin(arguments).output().unwrap();
    let tight = init("init a --reaches 1 --period-ms 1000");
    assert!(tight.status.success() && tight.stderr.starts_with(b"warning"), "{tight:?}");
    assert_eq!(init("init b --reaches 1").stderr, b"");
}

#[test]
fn init_warns_of_sizes_at_which_liars_can_delay_or_block_an_epoch() {
    for (options, clue) in [
        ("--stations 64", "at least 6000"),
        ("--delta-ms 330", "at least 7590"),
        ("--stations 29", "odd number"),
    ] {
        let rig = Rig::empty();
        let output = rig.basin(&format!("init a --reaches 1 {options}")).output().unwrap();
        assert!(String::from_utf8_lossy(&output.stderr).contains(clue), "{output:?}");
    }
}

#[test]
fn init_refuses_a_reach_without_witnesses_and_writes_nothing() {
    let rig = Rig::empty();
    rig.refuses("init a --reaches 1 --witnesses 0", &["needs witnesses", "partition"]);
    assert!(!rig.shell("test -e a").status.success());
}

#[test]
fn a_node_refuses_a_charter_without_witnesses_and_touches_no_file() {
    let rig = Rig::init(SMALL);
    let charter = rig.read("b/charters/r01.toml");
    let alone = &charter[..charter.find("[[founding_witnesses").unwrap()];
    rig.write("b/charters/r01.toml", alone);
    let files = || succeeded(rig.shell("find b -printf '%p %s %T@\\n' | sort"));
    let before = files();
    for (role, name) in [("station", "r01-s01"), ("witness", "w1"), ("relay", "relay1")] {
        let start = format!("{role} b/nodes/{name}/config.toml");
        rig.refuses(&start, &["needs witnesses", "partition"]);
    }
    assert_eq!(files(), before);
}

#[test]
fn init_never_overwrites_a_basin() {
    let rig = Rig::init(SMALL);
    let identity = rig.read("b/nodes/w1/identity.key");
    rig.refuses("init b", &["already holds a basin"]);
    assert_eq!(rig.read("b/nodes/w1/identity.key"), identity);
}

/// `basin.json` is written last.
#[test]
fn an_interrupted_init_is_named_with_the_way_out() {
    let rig = Rig::init(SMALL);
    succeeded(rig.shell("rm b/basin.json"));
    for command in ["init b", "up b --detach"] {
        rig.refuses(command, &["interrupted", "authority.key, nodes"]);
    }
    succeeded(rig.shell(
        "mkdir aside; mv b/authority.key b/nodes b/charters b/residents.toml b/traces aside",
    ));
    rig.init_b(SMALL);
}

#[test]
fn init_names_a_missing_or_malformed_trace() {
    let rig = Rig::empty();
    let init = format!("init b {SMALL} --traces t");
    rig.ok("traces t --reaches 1 --stations 3");
    rig.refuses(&init, &["r01-s04.csv"]);
    for bad in ["0,1\n5,high\n", "9,1\n5,1\n", "0,1\n5,3000000000\n"] {
        rig.write("t/r01-s04.csv", &format!("seconds,level_mm\n{bad}"));
        rig.refuses(&init, &["r01-s04.csv", "line 3"]);
    }
}

#[test]
fn up_starts_nothing_if_it_is_asked_for_the_impossible() {
    let rig = Rig::init(SMALL);
    for (liars, clue) in [
        (r#"{"r01-s09": "silent"}"#, "r01-s09"),
        (r#"{"r01-s01": "sly"}"#, "late-reveal"),
        (r#"{"w1": "sly"}"#, "a witness knows silent"),
        (r#"{"relay1": "equivocate"}"#, "a relay knows false-history"),
        (r#"["r01-s01"]"#, "line 1"),
    ] {
        rig.write("liars.json", liars);
        rig.refuses("up b --detach --liars liars.json", &["liars.json", clue]);
    }
    rig.refuses("up b --detach --host elsewhere", &["elsewhere", "127.0.0.1"]);
    assert_eq!(processes_in(&rig.path("b")), 0);
}

#[test]
fn a_directory_without_a_basin_is_named() {
    let rig = Rig::empty();
    for command in ["up", "down", "status", "watch"] {
        rig.refuses(&format!("{command} absent"), &["absent"]);
        rig.refuses(&format!("{command} ."), &["basin init"]);
    }
    rig.write("torn/basin.json", "{\"trace_st");
    rig.refuses("up torn", &["basin.json", "line 1"]);
}

#[test]
fn a_daemon_names_the_file_that_is_wrong() {
    for (damage, role, name, clues) in [
        ("sed -i '1i colour = 1' config.toml", "station", "r01-s01", ["config.toml", "colour"]),
        ("sed -i '1i colour = 1' config.toml", "witness", "w1", ["config.toml", "colour"]),
        ("sed -i '1i colour = 1' config.toml", "relay", "relay1", ["config.toml", "colour"]),
        ("rm config.toml", "relay", "relay1", ["config.toml", "No such file"]),
        ("echo torn >identity.key", "station", "r01-s01", ["identity.key", "PEM"]),
        ("chmod 644 identity.key", "witness", "w1", ["identity.key", "600"]),
        ("echo torn >identity.r01.pem", "station", "r01-s01", ["identity.r01.pem", "PEM"]),
        ("echo '[[' >>../../charters/r01.toml", "witness", "w1", ["r01.toml", "line"]),
        ("sed -i 3s/,/:/ ../../traces/r01-s01.csv", "station", "r01-s01", [".csv", "line 3"]),
    ] {
        let rig = Rig::init(SMALL);
        succeeded(rig.shell(&format!("cd b/nodes/{name} && {damage}")));
        rig.refuses(&format!("{role} b/nodes/{name}/config.toml"), &clues);
    }
}

#[test]
fn status_and_watch_say_what_they_cannot_reach() {
    let rig = Rig::init(SMALL);
    rig.refuses("status b", &["no server answers"]);
    rig.refuses("status b --reach r02", &["no reach r02"]);
    rig.refuses("status b --reach seven", &["like r07"]);
    rig.refuses("watch b --keys absent", &["absent/r01.pem"]);
    rig.refuses("watch http://127.0.0.1:1", &["127.0.0.1:1", "refused"]);
}

#[test]
fn a_site_is_told_what_is_wrong_with_its_charter() {
    let rig = Rig::init(SMALL);
    rig.write("site/config.toml", &rig.read("b/nodes/w1/config.toml"));
    rig.refuses("status site", &["holds no basin"]);
    let charter = rig.read("b/charters/r01.toml").replace("tolerance_mm", "# tolerance_mm");
    rig.write("site/r01.toml", &charter);
    rig.refuses("status site", &["r01.toml", "tolerance_mm"]);
}
