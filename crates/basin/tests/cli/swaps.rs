//! Rosters that change under one key.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;

use basin_cluster::free_ports;
use basin_node::keys::is_destroyed;
use basin_protocol::statement::Digest;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::rig::{Rig, SMALL, Stopped, epoch_of, eventually, signal, succeeded};

fn signing(options: &str) -> (Rig, Value) {
    let rig = Rig::init(options);
    rig.ok("up b --detach");
    let first = rig.reading_after("r01-s01", 0);
    (rig, first)
}

/// What a command that must succeed tells the operator.
pub fn told(rig: &Rig, arguments: &str) -> String {
    let output = rig.basin(arguments).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stderr).unwrap()
}

/// The first that this server gives. Until it is sure of the present, it may give none.
pub fn roster(rig: &Rig, server: &str) -> Value {
    // Each refusal takes the 1.5 s for which the server asks the witnesses.
    let mut answers = (0..3).map(|_| rig.ask(server, "/v1/reaches/r01/roster").unwrap());
    let (status, body) = answers.find(|(status, _)| *status != 503).unwrap();
    assert_eq!(status, 200, "{body}");
    serde_json::from_str(&body).unwrap()
}

fn keys(rig: &Rig, station: &str) -> Option<Value> {
    Some(rig.get_json(station, "/v1/reaches/r01/status")?["documents"]["keys"].clone())
}

/// Waits for a reading of an epoch that has not begun yet.
fn signs_anew(rig: &Rig, server: &str) {
    let newest = epoch_of(&rig.reading_after(server, 0));
    rig.reading_after(server, newest + 2);
}

#[test]
fn the_key_and_the_history_outlive_every_founder() {
    let (rig, first) = signing(SMALL);
    let key = rig.get("r01-s01", "/v1/reaches/r01/key.pem");
    let shown = told(&rig, "swap b --out r01-s01 --in r01-s05");
    assert!(shown.contains("is in force from epoch"), "{shown}");
    assert_eq!(roster(&rig, "r01-s02")["stations"][0], "r01-s05");
    assert!(rig.is_running("r01-s01"), "the outgoing process is left alone");
    let is_healthy = |station| rig.get(station, "/healthz").is_some();
    eventually("only the newcomer is healthy", || {
        (is_healthy("r01-s05") && !is_healthy("r01-s01")).then_some(())
    });
    told(&rig, "swap b --out w1 --in w2");
    for (outgoing, incoming) in [(2, 6), (3, 7), (4, 8)] {
        told(&rig, &format!("swap b --out r01-s0{outgoing} --in r01-s0{incoming}"));
    }

    for gone in ["w1", "r01-s01", "r01-s02", "r01-s03", "r01-s04"] {
        rig.kill(gone);
    }
    for emptied in ["r01-s05", "relay1"] {
        rig.kill(emptied);
        fs::remove_dir_all(rig.process(emptied).data_dir).unwrap();
    }
    rig.ok("up b --detach");
    eventually("a new share", || keys(&rig, "r01-s05").filter(|it| it["holds_share"] == true));
    rig.kill("r01-s06");
    for server in ["r01-s05", "r01-s08", "relay1"] {
        signs_anew(&rig, server);
        assert_eq!(rig.get(server, "/v1/reaches/r01/key.pem"), key);
        let path = format!("/v1/reaches/r01/epochs/{}", epoch_of(&first));
        let served = eventually("the first reading", || rig.get_json(server, &path));
        assert_eq!(served["level_mm"], first["level_mm"]);
    }
}

#[test]
fn old_shares_wait_for_a_dead_station_until_the_authority_retires_them() {
    let (rig, first) = signing(SMALL);
    rig.refuses("swap b --out r01-s01 --in r01-s02", &["r01-s02 is already in the roster"]);
    rig.refuses("swap b --out r01-s09 --in r01-s05", &["no station named \"r01-s09\""]);
    rig.refuses("swap b --out r01-s01 --in r02-s05", &["not of one reach"]);

    rig.kill("r01-s04");
    let shown = told(&rig, "swap b --out r01-s01 --in r01-s05");
    assert!(shown.contains("r01-s04 did not confirm") && shown.contains("retire"), "{shown}");
    rig.refuses("swap b --out r01-s01 --in r01-s06", &["r01-s01 is not in the roster"]);
    assert_eq!(keys(&rig, "r01-s02").unwrap()["old_shares"], 1);
    assert_eq!(keys(&rig, "w1").unwrap()["sharings"][1]["unconfirmed"], json!(["r01-s04"]));

    let leaver_returns_a_new_reading = || {
        let epoch = epoch_of(&rig.reading_after("r01-s05", 0)) + 2;
        let path =
            format!("/v1/reaches/r01/epochs/{}", epoch_of(&rig.reading_after("r01-s05", epoch)));
        eventually("the leaver's answer", || rig.get_json("r01-s01", &path));
        assert_eq!(rig.status("r01-s01", "/healthz"), 503);
    };
    leaver_returns_a_new_reading();

    rig.refuses("retire b --reach r01 --without r01-s40", &["no station named"]);
    rig.refuses("retire b --reach r02", &["no reach r02"]);
    rig.refuses(
        "retire b --reach r01 --timeout-s 40",
        &["could lose the key", "--without r01-s04"],
    );
    rig.refuses("retire b --reach r01 --without r01-s03", &["--without r01-s04"]);
    assert_eq!(keys(&rig, "r01-s02").unwrap()["old_shares"], 1);
    assert_ne!(succeeded(rig.shell("find b/nodes/r01-s01 -name 'secret-*'")), "");
    told(&rig, "retire b --reach r01 --without r01-s04");
    let identity = rig.path("b/nodes/r01-s01/identity.key");
    eventually("the leaver's end", || is_destroyed(&identity).then_some(()));
    assert_eq!(succeeded(rig.shell("find b/nodes/r01-s01 -name 'secret-*'")), "");
    for station in ["r01-s02", "r01-s03"] {
        eventually("erasure", || keys(&rig, station).filter(|it| it["old_shares"] == 0));
    }
    signs_anew(&rig, "r01-s05");
    assert!(told(&rig, "retire b --reach r01").contains("erased already"));

    let newest = rig.reading_after("r01-s05", 0);
    rig.reading_after("r01-s05", epoch_of(&newest));
    let status = |it| rig.status("r01-s01", &format!("/v1/reaches/r01/epochs/{}", epoch_of(it)));
    eventually("the leaver returns every reading", || {
        ([&first, &newest].map(status) == [200, 200]).then_some(())
    });
    let of_the_present = ["/healthz", "/v1/reaches/r01/latest", "/v1/reaches/r01/roster"];
    assert_eq!(of_the_present.map(|path| rig.status("r01-s01", path)), [503; 3]);

    rig.kill("r01-s01");
    fs::remove_dir_all(rig.process("r01-s01").data_dir).unwrap();
    let _leaver = Stopped::spawn(rig.basin("station b/nodes/r01-s01/config.toml"));
    leaver_returns_a_new_reading();
}

/// The only witness is paused, so the first order is never delivered.
#[test]
fn o1_an_order_that_was_signed_and_withheld_is_killed_by_the_next() {
    let (rig, _) = signing(SMALL);
    signal(rig.pid("w1"), Signal::STOP);
    rig.ok(
        "order set late --charter b/charters/r01.toml --authority b/authority.key --delta-ms 140",
    );
    rig.refuses("set b --delta-ms 130 --timeout-s 1", &["gave up waiting"]);

    signal(rig.pid("w1"), Signal::CONT);
    rig.ok("set b --delta-ms 130");
    rig.refuses("order send late", &["stale"]);
    let in_force = roster(&rig, "w1");
    assert_eq!(json!([in_force["generation"], in_force["delta_ms"]]), json!([1, 130]));
}

#[test]
fn a_swap_of_witnesses_that_is_killed_halfway_carries_on_when_run_again() {
    let (rig, _) = signing(SMALL);
    let swap = "swap b --out w1 --in w2";
    let rosters = || fs::read_to_string(rig.path("b/charters/r01.toml.rosters")).ok();
    let interrupted = Stopped::spawn(rig.basin(swap));
    let first = eventually("the first roster", rosters);
    drop(interrupted);

    for _ in 0..2 {
        assert!(told(&rig, swap).contains("w1 is no longer needed"));
        assert!(rosters().is_some_and(|all| all.starts_with(&first) && all.lines().count() == 2));
    }
    rig.kill("w1");
    signs_anew(&rig, "relay1");
}

#[test]
fn a_copy_of_the_directory_learns_what_was_signed_before_it_signs() {
    let (rig, _) = signing(SMALL);
    assert!(
        rig.shell("mkdir copy; cp -a b/basin.json b/authority.key b/charters copy")
            .status
            .success()
    );
    rig.ok("set b --delta-ms 140");
    rig.ok("set copy --tolerance-mm off");
    let in_force = roster(&rig, "w1");
    let settings = ["generation", "delta_ms", "tolerance_mm"].map(|field| &in_force[field]);
    assert_eq!(json!(settings), json!([2, 140, null]));
}

#[test]
fn a_command_finds_a_member_of_a_roster_that_its_directory_lacks() {
    let (rig, _) = signing(SMALL);
    rig.ok("swap b --out r01-s02 --in r01-s05");
    fs::remove_file(rig.path("b/charters/r01.toml.rosters")).unwrap();
    rig.ok("swap b --out r01-s05 --in r01-s06");
    assert_eq!(rig.rosters_made(), 2);
}

#[test]
fn the_only_witness_moves_and_the_authority_changes_its_key() {
    let (rig, _) = signing(SMALL);
    rig.ok(&format!("set b --new-authority {}", rig.ok("keygen new.key")));
    let address = format!("127.0.0.1:{}", free_ports(1).unwrap());
    let relocate = format!("move b --name w1 --to {address}");
    rig.refuses(&relocate, &["is not r01's authority"]);
    rig.ok(&format!("{relocate} --authority new.key"));
    assert_eq!(rig.process("w1").http, address);
    signs_anew(&rig, "relay1");
}

#[test]
fn several_reaches_swap_at_once() {
    let (rig, _) = signing(&SMALL.replace("--reaches 1", "--reaches 2"));
    eventually("the second key", || rig.get("r02-s01", "/v1/reaches/r02/latest"));
    std::thread::scope(|scope| {
        for reach in ["r01", "r02"] {
            let rig = &rig;
            scope.spawn(move || rig.ok(&format!("swap b --out {reach}-s01 --in {reach}-s05")));
        }
    });
    rig.ok("swap b --out w1 --in w2");
    for reach in ["r01", "r02"] {
        let roster = rig.get_json(&format!("{reach}-s02"), &format!("/v1/reaches/{reach}/roster"));
        let roster = roster.unwrap();
        assert_eq!(roster["stations"][0], rig.process(&format!("{reach}-s05")).name);
        assert_eq!(roster["witness_members"][0]["name"], "w2");
    }
}

/// The path of `docs/keys.md`: the newcomer's secret and the authority's stay where they were made.
#[test]
fn a_site_joins_with_its_own_identity_on_an_order_signed_elsewhere() {
    let (rig, _) = signing(SMALL);
    fs::create_dir(rig.path("office")).unwrap();
    fs::rename(rig.path("b/authority.key"), rig.path("office/authority.key")).unwrap();
    for holder in ["office", "courier"] {
        rig.write(&format!("{holder}/r01.toml"), &rig.read("b/charters/r01.toml"));
    }
    rig.write("site/identity.r01.pem", &rig.get("r01-s01", "/v1/reaches/r01/key.pem").unwrap());
    rig.write(
        "site/trace.csv",
        &fs::read_to_string(rig.process("r01-s01").trace.unwrap()).unwrap(),
    );
    let address = format!("127.0.0.1:{}", free_ports(1).unwrap());
    let entry = rig.ok("keygen site/identity.key --name weir");
    rig.write("office/weir.toml", &entry);
    rig.refuses("keygen site/identity.key", &["identity.key", "exists"]);
    rig.write(
        "site/config.toml",
        &format!(
            "name = 'weir'\nhttp = '{address}'\nidentity = 'identity.key'\n\
             data_dir = 'data'\ncharter = '../b/charters/r01.toml'\n\
             sensor = {{ kind = 'trace', path = 'trace.csv', trace_start_ms = 0 }}\n"
        ),
    );
    let _weir = Stopped::spawn(rig.basin("station site/config.toml"));

    let sign = |order: &str, key: &str, outgoing: &str| {
        format!(
            "order swap {order} --charter office/r01.toml --authority {key} --out {outgoing} \
             --in office/weir.toml"
        )
    };
    let send = |order: &str| format!("order send {order} --charter courier/r01.toml");
    rig.refuses(&sign("order", "site/identity.key", "r01-s03"), &["is not r01's authority"]);
    rig.refuses(&sign("order", "office/authority.key", "w1"), &["needs an address"]);
    rig.kill("r01-s04");
    rig.ok(&sign("order", "office/authority.key", "r01-s03"));

    // After its first line the file has a body that ends in the signature, and the body's hash.
    let genuine = fs::read(rig.path("order")).unwrap();
    let (line, rest) = genuine.split_at(genuine.iter().position(|it| *it == b'\n').unwrap() + 1);
    let mut body = rest[..rest.len() - 32].to_vec();
    *body.last_mut().unwrap() ^= 1;
    fs::write(rig.path("forged"), [line, &body, &Digest::of_bytes(&body).0].concat()).unwrap();
    rig.refuses(&send("forged"), &["not signed by the reach's authority"]);
    assert!(told(&rig, &send("order")).contains("weir holds a share"));
    assert_eq!(roster(&rig, "r01-s01")["stations"][2], "weir");

    let office = "--charter office/r01.toml --authority office/authority.key";
    fs::copy(rig.path("courier/r01.toml.rosters"), rig.path("office/r01.toml.rosters")).unwrap();
    rig.ok(&format!("order retire wrong {office} --without r01-s02"));
    rig.refuses(
        &format!("{} --timeout-s 5", send("wrong")),
        &["could lose the key", "--without r01-s04"],
    );
    assert_eq!(keys(&rig, "r01-s01").unwrap()["old_shares"], 1);
    rig.ok(&format!("order retire erase {office} --without r01-s04"));
    rig.ok(&send("erase"));
    eventually("erasure", || keys(&rig, "r01-s01").filter(|it| it["old_shares"] == 0));
    rig.ok(&format!("order set slower {office} --delta-ms 160"));
    rig.ok(&send("slower"));
    rig.refuses(&send("wrong"), &["stale"]);

    rig.kill("r01-s03");
    signs_anew(&rig, "r01-s01");
}

/// Whoever answers at the witness's address says that all is settled and confirmed, and proves nothing.
#[test]
fn forged_answers_get_no_roster_signed_and_no_share_erased() {
    let (rig, _) = signing(SMALL);
    rig.ok("set b --delta-ms 140");
    let status = rig.get("w1", "/v1/reaches/r01/status").unwrap();
    rig.ok("down b");
    let impostor = TcpListener::bind(rig.process("w1").http).unwrap();
    std::thread::spawn(move || {
        for mut client in impostor.incoming().flatten() {
            let mut request = BufReader::new(&client).lines().map_while(Result::ok);
            request.find(String::is_empty);
            write!(client, "HTTP/1.0 200 OK\r\n\r\n{status}").ok();
        }
    });
    for command in ["set b --delta-ms 130", "retire b --reach r01"] {
        rig.refuses(&format!("{command} --timeout-s 2"), &["gave up", "1 witnesses answering"]);
    }
    assert_eq!(rig.read("b/charters/r01.toml.rosters").lines().count(), 1);
}

/// Too few stations are left for a reading or a sharing, so only `missed` can show that a roster holds.
#[test]
fn rosters_follow_each_other_in_a_reach_that_cannot_sign() {
    let (rig, _) = signing(SMALL);
    ["r01-s01", "r01-s02"].iter().for_each(|name| rig.kill(name));
    rig.ok("set b --delta-ms 140");
    rig.ok("set b --delta-ms 130");
}

#[test]
fn a_delta_with_which_an_agreement_outlasts_the_period_is_refused() {
    let (rig, _) = signing(SMALL);
    rig.refuses("set b --delta-ms 201", &["2010 ms", "the longest that fits is 200"]);
    assert!(told(&rig, "set b --delta-ms 200").contains("liars can make an epoch late"));
}

#[test]
fn r4_a_witness_that_no_reach_needs_destroys_its_identity_and_goes_on_serving() {
    let (rig, _) =
        signing("--reaches 2 --stations 4 --witnesses 1 --relays 1 --period-ms 1000 --delta-ms 70");
    let (identity, first) = (rig.path("b/nodes/w1/identity.key"), rig.reading_after("w1", 0));
    let seed = "sed -n 2p b/nodes/w1/identity.key | base64 -d | tail -c 32";
    let expanded = hex::decode(&rig.shell(&format!("{seed} | sha512sum")).stdout[..128]).unwrap();
    // The first half of the expansion is the signing scalar, but for its ends.
    let secrets = [&rig.shell(seed).stdout[..], &expanded[1..31], &expanded[32..]].map(Vec::from);
    rig.ok("swap b --out w1 --in w2");
    let has_page = |reach| rig.get_json("w2", &format!("/v1/reaches/{reach}/pages/latest"));
    eventually("a page", || has_page("r01"));
    eventually("it destroys its identity", || is_destroyed(&identity).then_some(()));
    eventually("the other reach's page", || has_page("r02"));

    let returns_old_and_new_readings = || {
        let newest = rig.reading_after("w2", 0);
        let newest = rig.reading_after("w2", epoch_of(&newest));
        for reading in [&first, &newest] {
            let path = format!("/v1/reaches/r01/epochs/{}", epoch_of(reading));
            eventually("a reading at the leaver", || rig.get_json("w1", &path));
        }
        eventually("the other reach's key", || rig.get("w1", "/v1/reaches/r02/key.pem"));
    };
    returns_old_and_new_readings();
    let memory = memory_of(rig.pid("w1"));
    assert_eq!(
        secrets.map(|secret| memory
            .windows(secret.len())
            .any(|it| it[0] == secret[0] && it == secret)),
        [false; 3]
    );
    rig.kill("w1");
    let _leaver = Stopped::spawn(rig.basin("witness b/nodes/w1/config.toml"));
    returns_old_and_new_readings();
}

/// Its writable pages that are not blank. Only root may read them on most machines.
fn memory_of(pid: i32) -> Vec<u8> {
    use std::os::unix::fs::FileExt;
    let Ok(memory) = fs::File::open(format!("/proc/{pid}/mem")) else {
        writeln!(std::io::stderr(), "SKIPPED a check: another process's memory cannot be read")
            .unwrap();
        return Vec::new();
    };
    let maps = fs::read_to_string(format!("/proc/{pid}/maps")).unwrap();
    let (mut pages, mut page) = (Vec::new(), [0; 4096]);
    for line in maps.lines().filter(|it| it.contains(" rw-p ")) {
        let mut bounds = line.split(['-', ' ']).map(|it| u64::from_str_radix(it, 16).unwrap());
        for start in (bounds.next().unwrap()..bounds.next().unwrap()).step_by(page.len()) {
            if memory.read_exact_at(&mut page, start).is_ok() && page != [0; 4096] {
                pages.extend(page);
            }
        }
    }
    pages
}

/// It has nowhere to save the next roster.
#[test]
fn a_station_that_has_left_stops_when_it_cannot_write() {
    let (rig, _) = signing(SMALL);
    rig.ok("swap b --out r01-s01 --in r01-s05");
    let pins = rig.path("b/nodes/r01-s01/data/r01/pins");
    eventually("it follows from outside", || fs::read_dir(&pins).ok()?.next().map(drop));
    fs::rename(&pins, pins.with_extension("gone")).unwrap();
    fs::write(&pins, "").unwrap();
    rig.ok("set b --delta-ms 140");
    eventually("it stops", || (!rig.is_running("r01-s01")).then_some(()));
}

/// One witness is dead. Two have restarted while a station is away and two more have forgotten
/// what they signed, and so may not vote on the past (C5).
#[test]
fn k8_a_dead_witness_is_replaced_but_not_released_and_the_pages_go_on() {
    let (rig, _) =
        signing("--reaches 1 --stations 5 --witnesses 4 --relays 1 --period-ms 1000 --delta-ms 70");
    ["w2", "w3", "w4", "r01-s03", "r01-s04", "r01-s05"].iter().for_each(|name| rig.kill(name));
    std::thread::sleep(std::time::Duration::from_secs(4));
    succeeded(rig.shell("rm -r b/nodes/r01-s0[34]/data b/nodes/r01-s0[34]/identity.r01.mark"));
    let _restarted = ["r01-s03", "r01-s04", "w2", "w3"].map(|name| {
        let argv = rig.process(name).argv;
        let mut command = std::process::Command::new(&argv[0]);
        command.args(&argv[1..]);
        Stopped::spawn(command)
    });
    signs_anew(&rig, "relay1");
    // They have restarted beside a dead one, so only their keepers can make them sure of the log (C7).
    ["w2", "w3"].iter().for_each(|name| _ = rig.ok(&format!("vouch b/nodes/{name}/config.toml")));

    let swap = "swap b --out w4 --in w5";
    let shown = told(&rig, swap);
    assert!(shown.contains("w4 is still needed") && !shown.contains("no longer"), "{shown}");
    let runs = keys(&rig, "w1").unwrap()["open_epochs"].clone();
    let open = runs[0][1].as_u64().unwrap();
    assert!(shown.contains(&open.to_string()), "{shown}");

    let pages = format!("/v1/reaches/r01/pages?from={open}&to={open}");
    let page = eventually("its page", || rig.get_json("relay1", &pages)?.get(0).cloned());
    assert!(page["page"]["undecided"].as_array().unwrap().contains(&json!(open)), "{page}");
    assert_eq!(rig.status("relay1", &format!("/v1/reaches/r01/epochs/{open}")), 503);
    assert!(told(&rig, swap).contains("w4 is no longer needed"));
    eventually("a healthy newcomer", || rig.get("w5", "/healthz"));
    rig.write("r01.pem", &rig.get("relay1", "/v1/reaches/r01/key.pem").unwrap());
    rig.write("history", &rig.ok("export b --reach r01"));
    let report = rig.ok("audit --key r01.pem history");
    assert!(report.contains("Epochs undecided") && report.contains(&open.to_string()), "{report}");
}

#[test]
fn k6_a_leaver_whose_old_disk_is_put_back_erases_its_share_again() {
    let (rig, _) = signing(SMALL);
    let secrets = || succeeded(rig.shell("find b/nodes/r01-s01 -name 'secret-*'"));
    signal(rig.pid("r01-s01"), Signal::STOP);
    succeeded(rig.shell("cp -a b/nodes/r01-s01/data backup"));
    signal(rig.pid("r01-s01"), Signal::CONT);
    rig.ok("swap b --out r01-s01 --in r01-s05");
    let identity = rig.path("b/nodes/r01-s01/identity.key");
    eventually("the leaver's end", || is_destroyed(&identity).then_some(()));
    rig.kill("r01-s01");
    succeeded(rig.shell("rm -r b/nodes/r01-s01/data && mv backup b/nodes/r01-s01/data"));
    assert!(secrets().contains("secret-share"));
    rig.ok("up b --detach");
    let status = || rig.get("r01-s01", "/v1/reaches/r01/status");
    eventually("its start", || status().filter(|it| it.contains("has left")));
    assert_eq!(secrets(), "");
}

#[test]
fn a_witness_that_leaves_one_reach_is_said_to_serve_the_other() {
    let (rig, _) =
        signing("--reaches 2 --stations 4 --witnesses 2 --relays 0 --period-ms 1000 --delta-ms 60");
    eventually("a reading of r02", || rig.get_json("w1", "/v1/reaches/r02/latest"));
    rig.write("list.csv", "action,reach,out\nremove-witness,r02,w1\n");
    assert!(told(&rig, "swap b --list list.csv").contains("w1 is still a witness of r01. Keep it"));
}

#[test]
fn o6_a_reach_of_odd_size_swaps_a_dead_station_only_on_the_operators_word() {
    let (rig, _) =
        signing("--reaches 1 --stations 5 --witnesses 1 --relays 0 --period-ms 1000 --delta-ms 60");
    rig.kill("r01-s02");
    let swap = "swap b --out r01-s02 --in r01-s06";
    rig.refuses(swap, &["nothing is signed", "odd number of stations", "--despite-old-shares"]);
    assert!(told(&rig, &format!("{swap} --despite-old-shares")).contains("old shares are erased"));
}
