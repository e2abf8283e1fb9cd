//! A reach grows and shrinks under one key (O15), and closes (O16).

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::thread;

use serde_json::Value;

use crate::rig::{Rig, ask, epoch_of, eventually};
use crate::swaps::roster;

fn assert_has_the_reports_of(rig: &Rig, epoch: u64, stations: usize) {
    eventually("every report", || {
        let json = rig.get_json("relay1", &format!("/v1/reaches/r01/epochs/{epoch}/reports"))?;
        (json["reports"].as_array()?.len() == stations).then_some(())
    });
}

fn next_epoch(rig: &Rig) -> u64 {
    epoch_of(&rig.reading_after("relay1", epoch_of(&rig.reading_after("w1", 0))))
}

#[test]
fn o15_a_reach_grows_by_swap_and_shrinks_by_plan_sign_and_send() {
    let rig = Rig::signing("--reaches 1 --stations 3 --witnesses 4 --relays 1 --period-ms 1500");
    let (key, small) = (rig.get("w1", "/v1/reaches/r01/key.pem").unwrap(), next_epoch(&rig));
    assert_has_the_reports_of(&rig, small, 3);
    rig.write("grow.csv", "out,in\n,r01-s04\n,r01-s05\n,r01-s06\n");
    for _and_again in 0..2 {
        rig.ok("swap b --list grow.csv");
        assert_eq!((rig.rosters_made(), size(&roster(&rig, "w1"))), (1, 6));
    }
    let large = next_epoch(&rig);
    assert_has_the_reports_of(&rig, large, 6);

    rig.write("shrink.csv", "out,in\nr01-s01,\nr01-s03,\nr01-s04,\nr01-s05,\n");
    rig.refuses("swap b --list shrink.csv --lower-threshold", &["2 stations", "3 to 64"]);
    rig.write("shrink.csv", "out,in\nr01-s01,\nr01-s04,\n");
    let clues = ["from 6 stations to 4", "3 shares sign in place of 4", "--lower-threshold"];
    rig.refuses("swap b --list shrink.csv", &clues);
    rig.refuses("plan b shrink.csv -o shrink.plan", &clues);
    rig.ok("plan b shrink.csv -o shrink.plan --lower-threshold");
    let shown = rig.ok("order sign shrink.plan -o shrink.orders --authority b/authority.key --yes");
    assert!(shown.contains("it drops r01-s01, r01-s04"), "{shown}");
    assert!(shown.contains("at most 1 of the new 4 lie"), "{shown}");
    rig.ok("order send shrink.orders --dir b");
    assert_eq!(size(&roster(&rig, "w1")), 4);
    let last = next_epoch(&rig);
    assert_has_the_reports_of(&rig, last, 4);

    // The relay's files alone now hold the reports of all three sizes.
    rig.ok("down b");
    rig.ok("up b --detach");
    for (epoch, stations) in [(small, 3), (large, 6)] {
        assert_has_the_reports_of(&rig, epoch, stations);
    }
    rig.write("key.pem", &key);
    rig.write("reading.json", &rig.reading_after("relay1", last).to_string());
    rig.ok("verify --key key.pem reading.json");
}

fn size(roster: &Value) -> usize {
    roster["stations"].as_array().unwrap().len()
}

#[test]
fn o15_a_slip_in_a_row_that_adds_or_drops_is_refused() {
    let rig = Rig::signing("--reaches 1 --stations 4 --witnesses 4 --relays 0 --period-ms 1500");
    let too_many = String::from_iter((5..=65).map(|it| format!(",r01-s{it:02}\n")));
    for (rows, clue) in [
        (",r02-s01\n", "no reach r02"),
        (",r01-s05\n,r01-s05\n", "adds r01-s05 already"),
        ("r01-s01,\nr01-s01,\n", "drops r01-s01 already"),
        ("r01-s09,\n", "no station named"),
        ("w1,\n", "remove-witness"),
        (",w6\n", "add-witness"),
        (&too_many, "65 stations"),
    ] {
        rig.write("slip.csv", &format!("out,in\n{rows}"));
        rig.refuses("swap b --list slip.csv --lower-threshold", &[clue]);
    }
    assert_eq!(rig.processes().len(), 8, "a newcomer was provisioned");
}

#[test]
fn o16_a_closed_reach_raises_no_alarm_and_its_history_outlasts_every_member() {
    let rig = Rig::signing(
        "--reaches 2 --stations 3 --witnesses 4 --relays 1 --period-ms 1000 --delta-ms 80",
    );
    rig.write("close.csv", "action,reach,value\nclose,r01,\n");
    rig.refuses("swap b --list close.csv", &["for-good"]);
    rig.write("close.csv", "action,reach,value\nclose,r01,for-good\n");
    let said = rig.basin("swap b --list close.csv").output().unwrap().stderr;
    assert!(String::from_utf8_lossy(&said).contains("r01: closed. Its last page is signed"));
    eventually("the stations' rest", || {
        rig.read("b/nodes/r01-s01/log").contains("the reach has closed").then_some(())
    });
    let end = eventually("the list", || {
        rig.get_json("relay1", "/v1/reaches")?[0]["closed_from"].as_u64()
    });
    let is_served = || {
        for path in
            ["/healthz", "/v1/reaches/r01/roster", &format!("/v1/reaches/r01/epochs/{}", end - 1)]
        {
            eventually(path, || rig.get("relay1", path));
        }
        assert_eq!(rig.status("relay1", &format!("/v1/reaches/r01/epochs/{end}")), 404);
        assert_eq!(rig.get_json("relay1", "/healthz").unwrap()["warnings"], serde_json::json!([]));
        assert!(rig.get("relay1", "/").unwrap().contains("CLOSED"));
    };
    is_served();
    assert_eq!(rig.get_json("w1", "/healthz").unwrap()["warnings"], serde_json::json!([]));
    assert!(rig.ok("status b").contains("closed"));
    assert!(!rig.ok("fleet b").contains("r01"));
    rig.ok("swap b --list close.csv");
    rig.refuses("swap b --out r01-s01 --in r01-s04", &["closed"]);
    rig.ok("set b --tolerance-mm 600");

    rig.ok("down b");
    rig.ok("up b --detach");
    is_served();
    (1..=4).for_each(|it| rig.kill(&format!("w{it}")));
    rig.write("r01.jsonl", &rig.ok("export b --reach r01"));
    rig.write("key.pem", &rig.get("relay1", "/v1/reaches/r01/key.pem").unwrap());
    rig.ok("audit --key key.pem r01.jsonl");
    let whole = rig.read("r01.jsonl");
    assert!(!whole.contains("unknown"), "{whole}");
    let relay = rig.process("relay1").http;
    assert_eq!(rig.ok(&format!("export http://{relay} --reach r01")), whole);
    let listed = rig.basin("reports b --reach r01").output().unwrap();
    let warned = String::from_utf8(listed.stderr).unwrap();
    let lacking = warned.split_once("no report of ").and_then(|it| it.1.split(' ').next());
    assert!(listed.status.success() && !warned.contains("bounds"), "{warned}");
    assert!(lacking.is_none_or(|it| it.parse::<u64>().unwrap() < 24), "after the end: {warned}");
}

/// Two of the first three stations are as many liars as six bear, and would set a bound among three.
#[test]
fn o15_reports_proves_no_bound_by_the_voucher_of_a_smaller_reach() {
    let rig = Rig::signing("--reaches 1 --stations 3 --witnesses 4 --relays 1 --period-ms 1500");
    let old = eventually("a voucher", || rig.get_json("relay1", "/v1/reaches/r01/voucher"));
    let small = next_epoch(&rig);
    rig.write("grow.csv", "out,in\n,r01-s04\n,r01-s05\n,r01-s06\n");
    rig.ok("swap b --list grow.csv");
    let large = next_epoch(&rig);
    next_epoch(&rig);
    let has_bounds = |source: &str| {
        let listed = rig.ok(&format!("reports {source}"));
        [small, large].map(|epoch| {
            let row = listed.lines().find(|it| it.starts_with(&format!("r01,{epoch},"))).unwrap();
            !row.split(',').nth(7).unwrap().is_empty()
        })
    };
    assert_eq!(has_bounds("b"), [true, true]);
    for hides_the_newest in [false, true] {
        let liar = TcpListener::bind("127.0.0.1:0").unwrap();
        let source = format!("http://{}", liar.local_addr().unwrap());
        let (relay, old) = (rig.process("relay1").http, old.clone());
        thread::spawn(move || {
            for mut client in liar.incoming().flatten() {
                let lines = BufReader::new(&client).lines().map_while(Result::ok);
                let head = Vec::from_iter(lines.take_while(|it| !it.is_empty()));
                let path = head[0].split(' ').nth(1).unwrap();
                let mut json: Value = serde_json::from_str(&ask(&relay, path).unwrap().1).unwrap();
                if path.contains("/reports?") {
                    for entry in json.as_array_mut().unwrap() {
                        entry["voucher"] = old.clone();
                        entry["reports"].as_array_mut().unwrap().truncate(2);
                    }
                } else if path.ends_with("/voucher") && hides_the_newest {
                    json = old.clone();
                }
                write!(client, "HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n{json}").ok();
            }
        });
        let [before, after] = has_bounds(&source);
        assert!(!after, "two reports of six prove a bound");
        assert!(before || hides_the_newest);
    }
}
