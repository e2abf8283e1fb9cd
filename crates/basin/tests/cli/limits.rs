//! Witnesses and relays that the system allows too few files, or too little memory.

use crate::rig::{Rig, SMALL};

#[test]
fn a_role_refuses_limits_that_it_cannot_bear_and_names_the_figure() {
    let (rig, basin) = (Rig::init(SMALL), env!("CARGO_BIN_EXE_basin"));
    for (role, name) in [("witness", "w1"), ("relay", "relay1")] {
        for (limit, clue) in [
            ("-n 24", "too few file descriptors for 1 reach: the limit is 24. Raise it to "),
            ("-d 11264", "too little memory for 1 reach: the limit is 11 MiB. Raise it to "),
        ] {
            let start = format!("exec timeout 30 '{basin}' {role} b/nodes/{name}/config.toml");
            let output = rig.shell(&format!("ulimit -c 0; ulimit {limit}; {start}"));
            let error = String::from_utf8_lossy(&output.stderr);
            assert!(output.status.code() == Some(1) && error.contains(clue), "{role}: {output:?}");
        }
    }
}
