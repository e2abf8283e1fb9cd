//! Rosters that change under one key.

use std::fs;

use basin_cluster::free_ports;
use serde_json::{Value, json};

use crate::rig::{Rig, SMALL, Stopped, epoch_of, eventually};

fn signing(options: &str) -> (Rig, Value) {
    let rig = Rig::init(options);
    rig.ok("up b --detach");
    let first = rig.reading_after("r01-s01", 0);
    (rig, first)
}

/// What a command that must succeed tells the operator.
fn told(rig: &Rig, arguments: &str) -> String {
    let output = rig.basin(arguments).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stderr).unwrap()
}

fn roster(rig: &Rig, server: &str) -> Value {
    rig.get_json(server, "/v1/reaches/r01/roster").unwrap()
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
    let (rig, _) = signing(SMALL);
    rig.refuses("swap b --out r01-s01 --in r01-s02", &["r01-s02 is already in the roster"]);
    rig.refuses("swap b --out r01-s09 --in r01-s05", &["no process named \"r01-s09\""]);
    rig.refuses("swap b --out r01-s01 --in r02-s05", &["not of one reach"]);

    rig.kill("r01-s04");
    let shown = told(&rig, "swap b --out r01-s01 --in r01-s05");
    assert!(shown.contains("r01-s04 did not confirm") && shown.contains("retire"), "{shown}");
    rig.refuses("swap b --out r01-s01 --in r01-s06", &["r01-s01 is not in the roster"]);
    let report = keys(&rig, "r01-s02").unwrap();
    assert_eq!((&report["old_shares"], &report["unconfirmed"]), (&json!(1), &json!(["r01-s04"])));

    told(&rig, "retire b --reach r01");
    for station in ["r01-s01", "r01-s02", "r01-s03"] {
        eventually("erasure", || keys(&rig, station).filter(|it| it["old_shares"] == 0));
    }
    signs_anew(&rig, "r01-s05");

    rig.kill("r01-s03");
    rig.refuses("retire b --reach r01", &["could lose the key"]);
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
    rig.write("site/identity.r01.pem", &rig.get("r01-s01", "/v1/reaches/r01/key.pem").unwrap());
    rig.write(
        "site/trace.csv",
        &fs::read_to_string(rig.process("r01-s01").trace.unwrap()).unwrap(),
    );
    let address = format!("127.0.0.1:{}", free_ports(1).unwrap());
    let entry = rig.ok(&format!("keygen site/identity.key --name weir --peer {address}"));
    rig.write("office/weir.toml", &entry);
    rig.refuses("keygen site/identity.key", &["identity.key", "exists"]);
    rig.write(
        "site/config.toml",
        &format!(
            "name = 'weir'\npeer = '{address}'\nhttp = '{address}'\nidentity = 'identity.key'\n\
             data_dir = 'data'\ncharter = '../b/charters/r01.toml'\n\
             sensor = {{ kind = 'trace', path = 'trace.csv', trace_start_ms = 0 }}\n"
        ),
    );
    let _weir = Stopped::spawn(rig.basin("station site/config.toml"));

    let generation = &roster(&rig, "r01-s01")["generation"];
    let sign = |order: &str, key: &str| {
        format!(
            "order swap {order} --charter b/charters/r01.toml --authority {key} \
             --generation {generation} --out r01-s03 --in office/weir.toml"
        )
    };
    let send = |order: &str| {
        format!("order send {order} --charter b/charters/r01.toml --key site/identity.r01.pem")
    };
    rig.refuses(&sign("order", "site/identity.key"), &["is not r01's authority"]);
    rig.ok(&sign("order", "office/authority.key"));

    let mut forged = fs::read(rig.path("order")).unwrap();
    *forged.last_mut().unwrap() ^= 1;
    fs::write(rig.path("forged"), forged).unwrap();
    rig.refuses(&send("forged"), &["forged"]);
    rig.ok(&send("order"));
    assert_eq!(roster(&rig, "r01-s01")["stations"][2], "weir");
    rig.refuses(&send("order"), &["stale or replayed"]);

    rig.kill("r01-s03");
    rig.kill("r01-s04");
    signs_anew(&rig, "r01-s01");
}
