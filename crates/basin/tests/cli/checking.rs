//! `basin check`, and what the commands say to an operator who has the wrong one.

use std::fs::File;

use crate::rig::{Rig, SMALL, eventually, succeeded};

const ABSENT_PROGRAM: &str = r#"sed -i '/^.sensor/q' config.toml; echo 'kind = "command"
    command = ["./gauge"]
    scale_mm = 1000.0
    offset_mm = 0
    valid = [0.0, 9.0]' >>config.toml"#;

#[test]
fn every_kind_of_configuration_passes_and_nothing_is_written() {
    let rig = Rig::init(SMALL);
    let files = || succeeded(rig.shell("find b -printf '%p %T@\\n' | sort"));
    let before = files();
    let residents = succeeded(rig.shell("find b -name 'residents*.toml'"));
    let said = rig.ok(&format!(
        "check b/nodes/r01-s01/config.toml b/nodes/w1/config.toml b/nodes/relay1/config.toml \
         b/charters/r01.toml {residents}"
    ));
    for kind in ["station", "witness", "relay", "charter", "residents"] {
        assert!(said.contains(&format!("valid ({kind})")), "{said}");
    }
    assert_eq!(files(), before);
}

#[test]
fn each_error_names_its_key() {
    for (name, damage, clues) in [
        ("r01-s01", "sed -i s/^charter/chartre/ config.toml", ["`chartre`", "`charter`"]),
        (
            "r01-s01",
            "sed -i s/r01.toml/r02.toml/ config.toml",
            ["`charter`", "not the reach of r01-s01"],
        ),
        ("r01-s01", "cp ../r01-s02/identity.key .", ["`identity`", "that of r01-s02"]),
        ("r01-s01", "chmod 644 identity.key; touch data/format-99", ["`identity`", "`data_dir`"]),
        ("r01-s01", "rm ../../traces/r01-s01.csv", ["`sensor.path`", "r01-s01.csv"]),
        ("r01-s01", "sed -i 's/^relays.*/relays = [\"x:y\"]/' config.toml", ["`relays`", "x:y"]),
        ("w1", "echo '[[' >>../../charters/r02.toml", ["`charters`", "r02.toml"]),
        ("w1", "echo torn >identity.r02.pem", ["`charters`", "identity.r02.pem"]),
        ("w1", "rm -r data; touch data", ["`data_dir`", "not a directory"]),
        ("w1", "rm -r data; ln -s gone data", ["`data_dir`", "not a directory"]),
        ("w1", "mkdir pid", ["`pid_file`", "a directory"]),
        ("r01-s01", ABSENT_PROGRAM, ["`sensor.command`", "./gauge"]),
        ("relay1", "touch pins/r01.charter-0123", ["`pin_dir`", "cannot use"]),
        ("relay1", "mkdir data/r01; touch data/r01/charter-0123", ["`data_dir`", "cannot use"]),
        ("relay1", "sed -i 's/^http.*/http = \"relay\"/' config.toml", ["`http`", "\"relay\""]),
        ("relay1", "echo torn >pins/r01.pem", ["`pin_dir`", "r01.pem"]),
        ("relay1", "sed -i s/r02/r03/ $(find ../.. -name 'residents*')", ["`residents`", "r03"]),
    ] {
        let rig = Rig::init(&SMALL.replace("--reaches 1", "--reaches 2"));
        succeeded(rig.shell(&format!("cd b/nodes/{name}; {damage}")));
        rig.refuses(&format!("check b/nodes/{name}/config.toml"), &clues);
    }
    let rig = Rig::empty();
    rig.write("dam.toml", include_str!("../../../../examples/dam.toml"));
    rig.refuses("check dam.toml", &["`reaches.key_file`", "`mqtt.password_file`"]);
    let residents = include_str!("../../../../examples/residents.toml");
    rig.write("residents.toml", &residents.replace("level_mm = 4000", "level_mm = 3000"));
    rig.refuses("check residents.toml", &["r07", "`level_mm`"]);
}

#[test]
fn a_witness_and_a_relay_start_without_a_charter_that_is_bad() {
    let rig = Rig::init(&SMALL.replace("--reaches 1", "--reaches 2"));
    succeeded(rig.shell(
        "cd b/nodes; for it in w1 relay1; do
            echo torn >$it/r02.toml; sed -i s,../../charters/r02,r02, $it/config.toml; done",
    ));
    rig.ok("up b --detach");
    rig.reading_after("relay1", 0);
    for server in ["w1", "relay1"] {
        let status = || rig.get(server, "/v1/reaches/r01/status");
        eventually("a warning", || status().filter(|it| it.contains("charter r02.toml")));
    }
}

#[test]
fn a_command_for_one_directory_points_a_desk_to_its_own_and_gives_up_on_a_lock() {
    let rig = Rig::init(SMALL);
    rig.refuses("retire b/charters --reach r01", &["basin plan"]);
    let held = File::open(rig.path("b/charters/r01.toml")).unwrap();
    held.lock().unwrap();
    rig.refuses("retire b --reach r01 --timeout-s 1", &["gave up waiting for r01"]);
}

#[test]
fn a_desks_status_fails_for_a_damaged_charter_and_for_dead_witnesses_even_into_a_closed_pipe() {
    let rig = Rig::signing(&SMALL.replace("2000", "1000 --delta-ms 60"));
    rig.reading_after("relay1", 0);
    succeeded(rig.shell("cp -r b/charters desk"));
    rig.ok(&format!("enrol desk --relays {}", rig.process("relay1").http));
    rig.write("desk/r02.toml", "reach =");
    rig.refuses("status desk", &["r02.toml"]);
    let fails_unread = |arguments: &str| {
        let closed = std::io::pipe().unwrap().1;
        rig.basin(arguments).stdout(closed).output().unwrap().status.code() == Some(1)
    };
    assert!(fails_unread("check desk/r01.toml desk/r02.toml"));
    succeeded(rig.shell("rm desk/r02.toml"));
    rig.kill("w1");
    eventually("the stop", || rig.said("status desk").contains("NOT SIGNING").then_some(()));
    succeeded(rig.shell("rm desk/r01.pem"));
    assert!(rig.said("status desk").contains("NO WITNESS ANSWERS") && fails_unread("status desk"));
}

#[test]
fn a_witness_does_not_start_on_anothers_identity() {
    let rig = Rig::init("--reaches 1 --stations 3");
    succeeded(rig.shell("cp b/nodes/w2/identity.key b/nodes/w1"));
    let start =
        format!("timeout 60 '{}' witness b/nodes/w1/config.toml", env!("CARGO_BIN_EXE_basin"));
    let said = String::from_utf8(rig.shell(&start).stderr).unwrap();
    assert!(said.contains("is the identity of w2, not of w1"), "{said}");
}

/// A node asks the next wire format's program whether it is ready by running its `check`.
#[test]
fn a_node_that_runs_as_root_in_another_users_files_is_told_that_it_could_not_start() {
    let rig = Rig::init(crate::rig::SMALL);
    let config = "b/nodes/w1/config.toml";
    if !rig.shell("mkdir -p b/nodes/w1/data; chown 1 b/nodes/w1/data").status.success() {
        return assert!(std::env::var_os("CI").is_none(), "it takes root");
    }
    rig.ok(&format!("check {config}"));
    let check = format!("{} check $1; exit $?", env!("CARGO_BIN_EXE_basin"));
    let asked = rig.shell(&format!("sh -c '{check}' witness {config}"));
    assert!(String::from_utf8(asked.stderr).unwrap().contains("belongs to user 1"));
    assert!(!asked.status.success());
}
