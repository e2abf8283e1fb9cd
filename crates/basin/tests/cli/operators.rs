//! What ships for operators, judged by the tools that will read it.

use std::net::UdpSocket;

use basin_node::Versions;

use crate::rig::{Rig, SMALL, has, succeeded};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
const ALERTS: &str = include_str!("../../../../deploy/prometheus/alerts.yml");
const RUNBOOK: &str = include_str!("../../../../docs/runbooks/alerts.md");

fn words_starting<'a>(prefix: &str, text: &'a str) -> Vec<&'a str> {
    let words = text.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
    words.filter(|word| word.starts_with(prefix) && word.len() > prefix.len()).collect()
}

#[test]
fn the_alert_rules_fire_when_they_should() {
    if has(&["promtool"]) {
        let script = "promtool check rules alerts.yml && promtool test rules *.test.yml";
        succeeded(Rig::empty().shell(&format!("cd '{ROOT}/deploy/prometheus' && {script}")));
    }
}

#[test]
fn every_alert_is_explained_to_the_operator() {
    for alert in words_starting("Basin", ALERTS) {
        assert!(RUNBOOK.contains(alert), "{alert}");
    }
}

#[test]
fn the_debian_package_holds_a_program_its_manual_and_sound_hardened_units() {
    if !has(&["dpkg-deb", "readelf", "man", "systemd-analyze"]) {
        return;
    }
    let rig = Rig::empty();
    let run = |script: &str| succeeded(rig.shell(script));
    let package = run(&format!("'{ROOT}/scripts/package' . '{}'", env!("CARGO_BIN_EXE_basin")));
    run(&format!("dpkg-deb --extract {} root", package.trim()));
    assert!(run(&format!("dpkg-deb --field {} Depends", package.trim())).contains("libc6"));
    assert!(run("root/usr/bin/basin --version").contains(env!("CARGO_PKG_VERSION")));
    assert!(rig.read("root/usr/share/doc/basin/copyright").contains("MIT License"));
    assert!(run("man --local-file root/usr/share/man/man1/basin-init.1.gz").contains("witnesses"));
    let documents =
        run("find root/usr/share/doc/basin/docs root/usr/share/doc/basin/*.md -name '*.md'");
    for document in documents.lines() {
        for link in rig.read(document).split("](").skip(1).filter(|it| !it.starts_with("http")) {
            let file = link.split([')', '#']).next().unwrap();
            assert!(rig.path(document).with_file_name(file).exists(), "{document} links to {file}");
        }
    }
    let complete = "source root/usr/share/bash-completion/completions/basin; \
        COMP_WORDS=(basin wat); COMP_CWORD=1; _basin basin wat basin; echo $COMPREPLY";
    assert_eq!(run(&format!("bash -c '{complete}'")), "watch\n");

    // Each role is its own user: `%p` is the unit's name before the `@`.
    assert_eq!(run("grep -rh '^User=' root/lib/systemd/system"), "User=%p\n");
    run(
        "mkdir stubs && printf '#!/bin/sh\\necho \"$@\"\\n' >stubs/adduser && chmod +x stubs/adduser",
    );
    run("for stub in install ln sync systemctl; do cp stubs/adduser stubs/$stub; done");
    run("dpkg-deb --info basin_*.deb postinst | sed \"s|/usr/|$PWD/root/usr/|g\" >postinst");
    let added = run("PATH=$PWD/stubs:$PATH sh postinst configure");
    for unit in run("ls root/lib/systemd/system | grep '^basin-.*@.service$'").lines() {
        assert!(added.contains(&unit.replace("@.service", "\n")), "{unit}: {added}");
    }

    // The units name the installed program, which is not there.
    run("sed -i \"s|=/usr/bin/basin|=$PWD/root/usr/bin/basin|\" root/lib/systemd/system/*.service");
    let analyze = "SYSTEMD_UNIT_PATH=$PWD/root/lib/systemd/system: systemd-analyze";
    for unit in run("ls root/lib/systemd/system | grep '^basin-.*@.service$'").lines() {
        let unit = format!("root/lib/systemd/system/{unit}");
        assert_eq!(
            run(&format!("{analyze} verify --man=no --recursive-errors=no {unit} 2>&1")),
            ""
        );
        // An exposure of 2.0, out of 10; a unit without any hardening has 9.6.
        run(&format!("{analyze} security --offline=yes --threshold=20 {unit}"));
    }
    // The updater installs packages, so it is root. `interop/packages` runs it.
    run("cd root; sed -i \"s|=/usr/share|=$PWD/usr/share|\" lib/systemd/system/update-*.service");
    let updater = "root/lib/systemd/system/update-basin@.service root/lib/systemd/system/*.timer";
    assert_eq!(run(&format!("{analyze} verify --man=no --recursive-errors=no {updater} 2>&1")), "");
}

/// The test plays a witness of an earlier release, as far as its answer to a knock, byte for byte.
#[test]
fn the_commands_name_both_versions_when_the_witnesses_are_of_another_release() {
    let (rig, ours) = (Rig::init(SMALL), Versions::SPOKEN.to_string());
    let config = basin_node::WitnessConfig::load(&rig.path("b/nodes/w1/config.toml")).unwrap();
    let socket = UdpSocket::bind(config.peer).unwrap();
    std::thread::spawn(move || {
        let mut knock = [0; 10];
        while let Ok((_, caller)) = socket.recv_from(&mut knock) {
            socket.send_to(&[&knock[..7], &[2, 5, 5], &[0; 8]].concat(), caller).unwrap();
        }
    });
    assert!(rig.ok("--version").contains(&ours));
    let clues = [&format!("this program {ours}, w1 5 to 5"), "all at once"];
    rig.refuses("set b --tolerance-mm 600 --timeout-s 1", &clues);
    let status = String::from_utf8(rig.basin("status b --reach r01").output().unwrap().stdout);
    assert!(status.is_ok_and(|said| clues.iter().all(|clue| said.contains(clue))));
}
