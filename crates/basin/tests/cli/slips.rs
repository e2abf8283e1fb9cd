//! A new operator's slips. Each is refused before it lasts, with the way out. No reach runs here.

use crate::rig::{Rig, Stopped, ask, eventually, succeeded};
use crate::swaps::told;

const ENROL: &str = "enrol desk --authority authority.pub --witnesses localhost:1";
const CHARTER: &str = "charter desk r01 --stations 3 --yes --witnesses w1,w11,w12,w13,w14";

fn desk() -> Rig {
    let rig = Rig::empty();
    rig.write("authority.pub", &rig.ok("keygen authority.key"));
    rig.ok(ENROL);
    rig
}

fn confirm_further_witnesses(rig: &Rig) {
    for it in 11..=14 {
        let entry = rig.ok(&format!("keygen w{it}.key --name w{it} --peer localhost:{it}"));
        rig.write(&format!("desk/confirmed/w{it}.toml"), &entry);
    }
}

#[test]
fn two_witnesses_are_never_given_one_address() {
    let rig = desk();
    rig.refuses(&format!("{ENROL},LOCALHOST:1"), &["localhost:1 is given twice"]);
    rig.refuses(&format!("{ENROL} --relays localhost:1"), &["localhost:1 is given twice"]);
    let confirm = |name: &str, options: &str| {
        let entry = rig.ok(&format!("keygen {name}.key --name {name} {options}"));
        rig.write(&format!("desk/confirmed/{name}.toml"), &entry);
    };
    (1..=3).for_each(|it| confirm(&format!("r01-s0{it}"), ""));
    (1..=4).for_each(|it| confirm(&format!("w{it}"), &format!("--peer localhost:{it}")));
    confirm("w5", "--peer LocalHost:2");
    confirm_further_witnesses(&rig);
    let charter = "charter desk r01 --stations 3 --yes --witnesses w1,w2,w3,w11";
    rig.refuses(&format!("{charter},w5"), &["w2", "w5", "the same address"]);
    assert!(told(&rig, &format!("{charter},w4")).contains("an odd number of stations"));
    let swap = "order swap --charter desk/r01.toml --in desk/confirmed/w5.toml --authority authority.key order";
    rig.refuses(&format!("{swap} --out w1"), &["w2", "w5", "the same address"]);
    rig.ok(&format!("{swap} --out w2"));
}

#[test]
fn a_setting_that_is_likely_in_other_units_is_questioned_before_it_is_signed() {
    let rig = Rig::init("--reaches 1 --stations 3");
    let set = |options: String| {
        let order = format!(
            "order set o --charter b/charters/r01.toml --authority b/authority.key {options}"
        );
        String::from_utf8(rig.basin(&order).output().unwrap().stderr).unwrap()
    };
    assert!(set("--wire-version 99".into()).contains("no version can be skipped"));
    for (option, slip, sound) in
        [("--delta-ms", 2, 100), ("--tolerance-mm", 8, 300), ("--tolerance-mm", 500_000, 2000)]
    {
        for (value, is_questioned) in [(slip, true), (sound, false)] {
            assert_eq!(
                set(format!("{option} {value}")).contains("warning: "),
                is_questioned,
                "{option} {value}"
            );
            std::fs::remove_file(rig.path("o")).unwrap();
        }
    }
}

#[test]
fn a_public_half_that_the_shell_has_emptied_is_printed_again() {
    let rig = desk();
    let public = rig.read("authority.pub");
    rig.write("authority.pub", "");
    rig.refuses("keygen authority.key", &["exists", "--show"]);
    rig.refuses(ENROL, &["it is empty", "--show"]);
    rig.refuses(&ENROL.replace(".pub", ".key"), &["the secret half", "--show"]);
    assert_eq!(rig.ok("keygen authority.key --show"), public);
    assert_eq!(rig.ok("keygen w.key --name w"), rig.ok("keygen w.key --name w --show"));
    rig.refuses("keygen absent.key --show", &["absent.key"]);
    assert!(!rig.path("absent.key").exists());
}

#[test]
fn a_desk_or_a_site_without_a_charter_is_not_told_to_make_a_basin() {
    let rig = desk();
    let join = "join desk/basin.enrolment witness w1 --address localhost:1 --dir site --no-start";
    rig.write("site/identity.key", "");
    rig.ok(join);
    for command in ["status", "fleet", "watch", "up"] {
        rig.refuses(&format!("{command} desk"), &["a desk's directory", "no charter yet"]);
        rig.refuses(&format!("{command} site"), &["one site's directory", "no charter yet"]);
    }
}

#[test]
fn a_trials_gauge_can_be_read_like_a_real_one() {
    let rig = desk();
    rig.write("trace.csv", "seconds,level_mm\n0,1234\n");
    rig.write("sensor.toml", "kind = 'trace'\npath = 'trace.csv'\ntrace_start_ms = 0\n");
    rig.ok("join desk/basin.enrolment station r01-s01 --sensor sensor.toml --dir site --no-start");
    let gauge = format!("{} gauge site/config.toml --every-ms 10", env!("CARGO_BIN_EXE_basin"));
    assert_eq!(rig.shell(&format!("{gauge} | head -n 1")).stdout, b"1234 mm\n");
}

/// A desk to which the authority has just brought the charter of r01.
fn chartered() -> Rig {
    let rig = desk();
    for (name, options) in
        [("r01-s01", ""), ("r01-s02", ""), ("r01-s03", ""), ("w1", "--peer localhost:1")]
    {
        let entry = rig.ok(&format!("keygen {name}.key --name {name} {options}"));
        rig.write(&format!("desk/confirmed/{name}.toml"), &entry);
    }
    confirm_further_witnesses(&rig);
    rig.ok(CHARTER);
    rig
}

#[test]
fn a_new_charter_needs_five_witnesses() {
    let rig = chartered();
    std::fs::remove_file(rig.path("desk/r01.toml")).unwrap();
    let charter = "charter desk r01 --stations 3 --yes";
    rig.refuses(&format!("{charter} --witnesses w1"), &["would have 1 witnesses", "takes 5"]);
    std::fs::remove_file(rig.path("desk/confirmed/w14.toml")).unwrap();
    rig.refuses(charter, &["would have 4 witnesses", "takes 5"]);
    assert!(!rig.path("desk/r01.toml").exists());
}

#[test]
fn a_charter_that_was_changed_on_its_way_to_the_desk_is_refused() {
    let rig = chartered();
    let genuine = rig.read("desk/r01.toml");
    let edited = genuine.replace("localhost:1", "localhost:2");
    rig.write("desk/r01.toml", &edited);
    for command in ["check desk/r01.toml", "enrol desk"] {
        rig.refuses(command, &["changed since it was signed"]);
    }
    let unsigned = Vec::from_iter(edited.lines().filter(|it| !it.starts_with("signature")));
    std::fs::remove_file(rig.path("desk/r01.toml")).unwrap();
    rig.ok("keygen stranger.key");
    rig.ok(&format!("{CHARTER} --authority stranger.key"));
    for forged in [rig.read("desk/r01.toml"), unsigned.join("\n")] {
        rig.write("desk/r01.toml", &forged);
        for command in ["enrol desk", ENROL] {
            rig.refuses(command, &["not signed by this desk's authority"]);
        }
    }
    rig.write("desk/r01.toml", &genuine);
    rig.ok("enrol desk");
    rig.write("forged", &rig.read("desk/basin.enrolment").replace("= 5000", "= 6000"));
    let join = "join forged witness w2 --address localhost:3 --dir site --no-start";
    rig.refuses(join, &["changed since it was signed"]);
}

#[test]
fn a_key_that_is_left_from_an_earlier_charter_is_not_handed_out() {
    let rig = chartered();
    let old = basin_protocol::Identity::from_seed(&[7; 32].into()).key();
    let old = basin_reading::GroupKey::from_bytes(&old.0).unwrap();
    basin_node::keys::save_pin(&rig.path("desk/r01.pem"), &old).unwrap();
    rig.refuses("enrol desk", &["desk/r01.pem", "the old key"]);
    std::fs::remove_file(rig.path("desk/r01.pem")).unwrap();
    rig.ok("enrol desk");
}

#[test]
fn a_damaged_list_number_is_not_taken_for_zero() {
    let rig = chartered();
    let sign = "order set o --charter desk/r01.toml --authority authority.key --delta-ms 140";
    rig.ok(sign);
    let file = std::fs::read_dir(rig.path("list-numbers")).unwrap().next().unwrap().unwrap();
    std::fs::write(file.path(), [0, 0]).unwrap();
    rig.write("passphrase", "sesame");
    let mut backup = rig.basin("backup authority authority.key --dir desk -o saved");
    let backup = backup.env("BASIN_PASSPHRASE_FILE", "passphrase").output().unwrap();
    assert!(!backup.status.success() && !rig.path("saved").exists());
    for said in [backup.stderr, rig.basin(sign).output().unwrap().stderr] {
        assert!(String::from_utf8(said).unwrap().contains("holds no list number"));
    }
    assert!(rig.ok("order show o").contains("list 33,"));
}

#[test]
fn a_station_that_waits_for_its_charter_takes_it_from_a_second_join() {
    let rig = chartered();
    rig.write("trace.csv", "seconds,level_mm\n0,1234\n");
    rig.write("sensor.toml", "kind = 'trace'\npath = 'trace.csv'\ntrace_start_ms = 0\n");
    let address = format!("127.0.0.1:{}", basin_cluster::free_ports(1).unwrap());
    let join = format!(
        "join desk/basin.enrolment station r01-s04 --sensor sensor.toml --address {address} --dir site --no-start"
    );
    rig.ok(&join);
    let mut station = std::process::Command::new("sh");
    station.args(["-c", "exec \"$0\" station site/config.toml 2>log", env!("CARGO_BIN_EXE_basin")]);
    station.current_dir(rig.path(""));
    rig.write("log", "");
    let _station = Stopped::spawn(station);
    eventually("its wait", || rig.read("log").contains("none shows a charter").then_some(()));
    rig.ok("enrol desk");
    rig.ok(&join);
    eventually("its start", || ask(&address, "/healthz"));
}

/// Without a mark, each would wait for all other witnesses to answer, and so two for each other.
#[test]
fn a_founding_witness_that_is_given_its_reach_late_gets_a_mark_unless_it_was_reinstalled() {
    let rig = chartered();
    let join = |dir| {
        rig.ok(&format!(
            "join desk/basin.enrolment witness w2 --address localhost:2 --dir {dir} --no-start"
        ));
        rig.path(&format!("{dir}/identity.r02.mark")).exists()
    };
    join("site");
    succeeded(rig.shell("mkdir restored && cp -a site/identity.key restored"));
    let entry = rig.ok("keygen site/identity.key --show --name w2 --peer localhost:2");
    rig.write("desk/confirmed/w2.toml", &entry);
    for name in ["r02-s01", "r02-s02", "r02-s03"] {
        rig.write(
            &format!("desk/confirmed/{name}.toml"),
            &rig.ok(&format!("keygen {name}.key --name {name}")),
        );
    }
    rig.ok("charter desk r02 --stations 3 --yes --witnesses w1,w2,w11,w12,w13");
    rig.ok("enrol desk");
    assert_eq!([join("site"), join("restored")], [true, false]);
    succeeded(rig.shell("rm -f site/*r02*"));
    assert!(!join("site"), "it may have voted since");
}

#[test]
fn join_does_not_call_a_copy_running_that_is_about_to_give_up_on_the_lock() {
    let (rig, port) = (desk(), basin_cluster::free_ports(1).unwrap());
    let join =
        format!("join desk/basin.enrolment witness w1 --address 127.0.0.1:{port} --dir site");
    rig.ok(&format!("{join} --no-start"));
    std::fs::create_dir_all(rig.path("site/data")).unwrap();
    let first = std::fs::File::open(rig.path("site/data")).unwrap();
    first.lock().unwrap();
    rig.refuses(&join, &["has stopped at once"]);
}

#[test]
fn a_newcomer_does_not_start_on_a_members_identity() {
    let rig = chartered();
    rig.ok("enrol desk");
    rig.ok("join desk/basin.enrolment witness w2 --address 127.0.0.1:2 --dir site --no-start");
    let start = format!(
        "cp w1.key site/identity.key; timeout 30 {} witness site/config.toml",
        env!("CARGO_BIN_EXE_basin")
    );
    for start in [start.clone(), format!("rm site/config.application && {start}")] {
        let said = String::from_utf8(rig.shell(&start).stderr).unwrap();
        assert!(said.contains("identity of w1, not of w2"), "{said}");
    }
}

#[test]
fn orders_replace_those_of_the_last_release() {
    let rig = chartered();
    rig.write("o", "basin orders v1\n");
    rig.ok("order set o --charter desk/r01.toml --authority authority.key --delta-ms 140");
}
