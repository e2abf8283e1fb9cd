//! Sites that are set up by hand, from the files of `docs/operating.md` as they are written.

use std::fs;
use std::net::SocketAddr;
use std::path::Path;

use basin_cluster::free_ports;

use crate::rig::{Rig, SMALL, Stopped, eventually, succeeded};

pub const OPERATING: &str = include_str!("../../../../docs/operating.md");

/// The code block that holds these words.
fn block(words: &str) -> &'static str {
    let mut blocks = OPERATING.split("```").skip(1).step_by(2);
    blocks.find(|block| block.contains(words)).unwrap().split_once('\n').unwrap().1
}

#[test]
fn sites_that_keep_their_own_secrets_make_a_reach_that_signs() {
    let rig = Rig::empty();
    let programs = Path::new(env!("CARGO_BIN_EXE_basin")).parent().unwrap().display();
    let run = |dir: &str, script: &str| {
        succeeded(
            rig.shell(&format!("mkdir -p {dir}; cd {dir}; PATH='{programs}':$PATH\n{script}")),
        )
    };
    let base_port = free_ports(5).unwrap();
    let address = |index: u16| format!("127.0.0.1:{}", base_port + index);
    let sites = [("r01-s01", 0), ("r01-s02", 1), ("r01-s03", 2), ("w1", 3)];

    run("office", "basin keygen authority.key >authority.pub");
    for (name, index) in sites {
        let at_site = |text: &str| {
            let text = text.replace("r01-s01", name).replace("127.0.0.1:7000", &address(index));
            text.replace("dam1.example.org:7000", &address(index))
        };
        let (kind, config) =
            if name == "w1" { ("witnesses", "# A witness") } else { ("stations", "# A station") };
        run(
            name,
            &at_site(block(&format!("--name {}", if name == "w1" { "w1" } else { "r01-s01" }))),
        );
        rig.write(&format!("office/{kind}/{name}.toml"), &rig.read(&format!("{name}/entry.toml")));
        rig.write(&format!("{name}/config.toml"), &at_site(block(config)));
        rig.write(&format!("{name}/trace.csv"), "seconds,level_mm\n0,1234\n");
    }
    run("office", block(">r01.toml"));
    run("office", &block(">config.toml").replace("relay1.example.org:7000", &address(4)));

    let start = |arguments: &str| Stopped::spawn(rig.basin(arguments));
    let _relay = start("relay office/config.toml");
    let _sites = sites.map(|(name, _)| {
        fs::copy(rig.path("office/r01.toml"), rig.path(&format!("{name}/r01.toml"))).unwrap();
        start(&format!("{} {name}/config.toml", if name == "w1" { "witness" } else { "station" }))
    });

    let pinned =
        eventually("the key", || fs::read_to_string(rig.path("r01-s01/identity.r01.pem")).ok());
    rig.write("dam/r01.pem", &pinned);
    eventually("a reading at the relay", || {
        let status = rig.basin(&format!("status {} --keys dam", address(4))).output().unwrap();
        String::from_utf8_lossy(&status.stdout).contains("1.234 m").then_some(())
    });
    // The office has the charter alone, and a site has the pinned key too.
    for dir in ["office", "r01-s01"] {
        let status = rig.said(&format!("status {dir} --reach r01"));
        assert!(status.contains("1.234 m") && status.contains("w1"), "{status}");
    }
}

/// After a theft, at the same sites. They empty `data/`, and at first forget the pinned key.
#[test]
fn a_reach_that_is_commissioned_anew_refuses_the_old_pin_and_makes_a_new_key() {
    let rig = Rig::init(SMALL);
    rig.ok("up b --detach");
    let nodes = ["r01-s01", "r01-s02", "r01-s03", "r01-s04", "w1"];
    let pin = |name: &str| format!("b/nodes/{name}/identity.r01.pem");
    eventually("every pin", || nodes.iter().all(|it| rig.path(&pin(it)).exists()).then_some(()));
    let stolen = rig.read(&pin("w1"));
    rig.ok("down b");

    let ports = rig.processes().into_iter().map(|it| it.http.parse::<SocketAddr>().unwrap().port());
    let port = ports.min().unwrap();
    rig.ok(&format!("init new {SMALL} --base-port {port}"));
    succeeded(rig.shell(
        "cp new/charters/r01.toml b/charters; rm -r b/nodes/*/data/r01 b/nodes/relay1/pins
         cd new; for key in nodes/*/identity.key; do cp $key ../b/$key; done",
    ));
    rig.refuses("up b --detach", &[]);
    rig.ok("down b");
    for (role, name) in [("station", "r01-s01"), ("witness", "w1")] {
        let start = format!("{role} b/nodes/{name}/config.toml");
        rig.refuses(&start, &["another charter", "identity.r01.*"]);
    }

    succeeded(rig.shell("rm b/nodes/*/identity.r01.*"));
    rig.ok("up b --detach");
    rig.reading_after("r01-s01", 0);
    assert_ne!(rig.read(&pin("r01-s01")), stolen);
}
