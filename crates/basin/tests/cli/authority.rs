//! The authority's key and its rosters outlast commands that race, die or have old files.

use std::fs::{self, File};
use std::mem::MaybeUninit;
use std::process::Stdio;
use std::thread::sleep;
use std::time::Duration;

use rustix::fs::inotify;
use rustix::process::Signal;

use crate::rig::{Rig, SMALL, epoch_of, eventually, has, processes_in, signal, succeeded};

/// The test plays the `init` that came first, and is still writing.
#[test]
fn an_init_that_loses_the_race_for_a_directory_leaves_the_winners_key_alone() {
    let rig = Rig::empty();
    fs::create_dir(rig.path("b")).unwrap();
    let winner = File::open(rig.path("b")).unwrap();
    winner.lock().unwrap();
    let loser = rig.basin(&format!("init b {SMALL}")).stderr(Stdio::piped()).spawn().unwrap();
    sleep(Duration::from_secs(1));
    rig.ok("keygen b/authority.key");
    let key = rig.read("b/authority.key");
    winner.unlock().unwrap();

    let refusal = loser.wait_with_output().unwrap().stderr;
    assert!(String::from_utf8_lossy(&refusal).contains("already holds a basin"));
    assert_eq!(rig.read("b/authority.key"), key);
}

/// A sync cannot be seen from outside. The opening of the directory, which has no other use, can.
#[test]
fn keygen_syncs_the_directory_that_names_the_key() {
    let rig = Rig::empty();
    fs::create_dir(rig.path("office")).unwrap();
    let watcher = inotify::init(inotify::CreateFlags::NONBLOCK).unwrap();
    inotify::add_watch(&watcher, rig.path("office"), inotify::WatchFlags::OPEN).unwrap();
    rig.ok("keygen office/authority.key");

    let mut buffer = [MaybeUninit::uninit(); 1024];
    let (mut events, mut are_files) = (inotify::Reader::new(watcher, &mut buffer), Vec::new());
    while let Ok(event) = events.next() {
        are_files.push(event.file_name().is_some());
    }
    assert_eq!(are_files, [true, false], "the key is opened, and then its directory");
}

#[test]
fn the_authoritys_key_may_have_a_passphrase_or_come_from_a_pipe() {
    if !has(&["openssl"]) {
        return;
    }
    let rig = Rig::signing(SMALL);
    rig.write("right", "high water\n");
    rig.write("wrong", "low water\n");
    let basin = |passphrase: &str| {
        format!("BASIN_PASSPHRASE_FILE={passphrase} '{}'", env!("CARGO_BIN_EXE_basin"))
    };
    let (right, wrong) = (basin("right"), basin("wrong"));
    succeeded(rig.shell(&format!(
        "{right} keygen new.key --passphrase >new.pub
         openssl pkcs8 -topk8 -in b/authority.key -out old.key -passout file:right
         {right} set b --authority old.key --new-authority $(cat new.pub)
         openssl pkey -in new.key -passin file:right | {wrong} set b --authority /dev/stdin --delta-ms 140"
    )));
    let refusal = rig.shell(&format!("{wrong} set b --authority new.key --delta-ms 130"));
    assert!(String::from_utf8_lossy(&refusal.stderr).contains("passphrase is wrong"));
    assert_eq!(crate::swaps::roster(&rig, "w1")["delta_ms"], 140);
}

/// Each newcomer's directory is as a `swap` leaves it that is killed while it writes the identity.
#[test]
fn a_swap_that_was_killed_while_provisioning_carries_on_when_run_again() {
    let rig = Rig::signing(SMALL);
    fs::create_dir_all(rig.path("b/nodes/r01-s05/data")).unwrap();
    rig.ok("keygen b/nodes/r01-s05/identity.key");
    rig.ok("swap b --out r01-s01 --in r01-s05");
    rig.write("b/nodes/r01-s06/identity.key", "");
    rig.ok("swap b --out r01-s02 --in r01-s06");
}

/// The witness is paused while the command first asks for later rosters.
#[test]
fn r2_an_old_file_of_rosters_gets_no_second_roster_of_one_number_signed() {
    let rig = Rig::signing(SMALL);
    succeeded(rig.shell("mkdir old; cp -a b/basin.json b/authority.key b/charters old"));
    rig.ok("set b --tolerance-mm 600");
    let first = rig.read("b/charters/r01.toml.rosters");

    let change = "set old --tolerance-mm 700";
    signal(rig.pid("w1"), Signal::STOP);
    let mut command = rig.basin(change).stderr(Stdio::null()).spawn().unwrap();
    sleep(Duration::from_secs(3));
    signal(rig.pid("w1"), Signal::CONT);
    command.wait().unwrap();
    rig.ok(change);
    let rosters = rig.read("old/charters/r01.toml.rosters");
    assert!(rosters.starts_with(&first) && rosters.lines().count() == 2, "{rosters}");
}

/// As in the README. In the end the operator's directory has the authority's key, and no identity.
#[test]
fn each_host_gets_its_own_secrets_only_and_the_commands_work_without_the_rest() {
    let rig = Rig::empty();
    rig.write("hosts", "127.0.0.1\n127.0.0.2\n");
    rig.init_b(&format!("{SMALL} --hosts hosts"));
    succeeded(rig.shell("cp -a b/for-hosts/127.0.0.1 one; cp -a b/for-hosts/127.0.0.2 two"));
    succeeded(rig.shell("rm -r b/for-hosts b/nodes/*/identity.key b/nodes/*/pins/receipts.key"));
    let secrets = |dir: &str| {
        let found = succeeded(rig.shell(&format!("cd {dir}; grep -rl 'PRIVATE KEY' . | sort")));
        found.replace("./nodes/", "").replace("/identity.key", "")
    };
    assert_eq!(secrets("one"), "r01-s01\nr01-s03\nw1\n");
    assert_eq!(secrets("two"), "r01-s02\nr01-s04\nrelay1/pins/receipts.key\n");
    assert_eq!(secrets("b"), "./authority.key\n");

    rig.refuses("up one --detach --host 127.0.0.2", &["only the processes of 127.0.0.1"]);
    rig.ok("up one --detach --host 127.0.0.1");
    rig.ok("up two --detach");
    for dir in ["b", "one", "two"] {
        let is_signing = || rig.said(&format!("status {dir}")).contains("signing").then_some(());
        eventually("a verified reading", is_signing);
    }
    rig.ok("swap b --out r01-s02 --in r01-s05");

    // Now no host is this machine, as far as the operator's directory knows.
    let plan = rig.read("b/basin.json");
    rig.write("b/basin.json", &plan.replace("127.0.0.", "203.0.113."));
    let swap = "swap b --out r01-s04 --in r01-s06";
    rig.refuses(swap, &["newcomers/r01-s06", "203.0.113.2"]);
    assert_eq!(secrets("b/newcomers/r01-s06"), "r01-s06\n");
    succeeded(rig.shell(
        "cp -a b/newcomers/r01-s06/. two
         sed -i 's/203.0.113./127.0.0./' two/basin.json two/nodes/r01-s06/*.toml two/nodes/r01-s06/*.json",
    ));
    rig.ok("up two --detach");
    rig.ok(swap);
    rig.ok("down two");
    assert_eq!(processes_in(&rig.path("two")), 0);
}

/// A dead station keeps the old shares alive, and one leaver has such a share already.
#[test]
fn k6_an_order_for_a_second_leaver_with_an_old_share_takes_the_operators_word() {
    let rig = Rig::signing(SMALL);
    rig.kill("r01-s04");
    rig.ok("swap b --out r01-s01 --in r01-s05");
    let second = "swap b --out r01-s02 --in r01-s06";
    rig.refuses(second, &["would give the key", "retire", "--despite-old-shares"]);

    // The witnesses hold an order back too, that was signed without that check.
    rig.provision("r01-s02", "r01-s06");
    rig.ok("order sign newcomer.plan -o orders --authority b/authority.key --yes");
    rig.refuses("order send orders --dir b --timeout-s 10", &["waits for r01-s02 to erase"]);
    assert_eq!(rig.rosters_made(), 1);
    rig.ok(&format!("{second} --despite-old-shares"));
}

/// The dead station comes back, so that nothing would hold the refused swap up any longer.
#[test]
fn o6_a_swap_that_was_refused_is_not_carried_out_later() {
    let rig = Rig::signing(SMALL);
    rig.kill("r01-s04");
    rig.ok("swap b --out r01-s01 --in r01-s05");
    rig.refuses("swap b --out r01-s02 --in r01-s06", &["retire"]);
    rig.ok("up b --detach");
    rig.ok("retire b --reach r01");
    rig.reading_after("w1", epoch_of(&rig.reading_after("w1", 0)) + 3);
    assert_eq!(crate::swaps::roster(&rig, "w1")["generation"], 1);
}

#[test]
fn nobody_is_told_to_replace_a_key_that_is_still_a_reachs_authority() {
    let rig = Rig::signing(&SMALL.replace("--reaches 1", "--reaches 2"));
    eventually("the second key", || rig.get("r02-s01", "/v1/reaches/r02/latest"));
    let new = rig.ok("keygen new.key");
    let advice_after = |reach: &str| {
        let output = rig.basin(&format!("set b --reach {reach} --new-authority {new}")).output();
        let output = output.unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stderr).unwrap()
    };
    let advice = advice_after("r01");
    assert!(!advice.contains("replace"), "{advice}");
    assert!(advice.contains("Keep the old key") && advice.contains("r02"), "{advice}");
    assert!(advice_after("r02").contains("replace DIR/authority.key"));
}

#[test]
fn no_roster_names_an_authority_whose_key_nobody_is_shown_to_hold() {
    let rig = Rig::signing(SMALL);
    let [new, other] = ["new", "other"].map(|it| rig.ok(&format!("keygen {it}.key")));
    // Half of all slips give another point of the curve, as this one does.
    let mistyped = format!("{}{}", &other[..64], &new[64..]);
    let order = "order set o --charter b/charters/r01.toml --authority b/authority.key";
    for key in [mistyped.trim(), &new[..64]] {
        for command in ["set b", order] {
            rig.refuses(&format!("{command} --new-authority {key}"), &["basin keygen"]);
        }
    }
    assert!(!rig.path("b/charters/r01.toml.rosters").exists());
}

/// A copy of the key does not know what the first has signed.
#[test]
fn o2_of_two_orders_with_one_number_only_one_makes_a_roster() {
    let rig = Rig::signing(SMALL);
    succeeded(rig.shell("mkdir old; cp -a b/authority.key old"));
    for (copy, mm) in [("b", 600), ("old", 700)] {
        rig.ok(&format!(
            "order set {copy}.order --charter b/charters/r01.toml --authority {copy}/authority.key --tolerance-mm {mm}"
        ));
    }
    let senders = ["b", "old"].map(|it| rig.basin(&format!("order send {it}.order")).spawn());
    let were_taken = senders.map(|it| it.unwrap().wait().unwrap().success());
    let roster = crate::swaps::roster(&rig, "w1");
    assert_eq!(were_taken, [600, 700].map(|mm| roster["tolerance_mm"] == mm));
    assert_eq!(roster["generation"], 1);
}
