//! From a bad gauge to the operator's list of stations to swap.

use basin_reading::Page;
use serde_json::Value;

use crate::rig::{Rig, epoch_of, eventually, has, succeeded};

/// The signed text, as an auditor would put it together from the documentation.
fn text_of(page: &Value) -> String {
    let line = |name: &str, value: &Value| format!("{name} {value}\n").replace('"', "");
    let field = |name: &str| line(name, &page[name]);
    let mut text = "basin page v1\n".to_owned();
    text.extend(["reach", "first_epoch", "last_epoch", "previous"].map(field));
    text.extend(page["missed"].as_array().unwrap().iter().map(|epoch| line("missed", epoch)));
    text.extend(["readings", "opinions"].map(field));
    for station in page["stations"].as_array().unwrap() {
        let words = ["name", "key", "verdict"].map(|field| station[field].as_str().unwrap());
        let numbers = ["off_mm", "unheard_percent", "flat", "equivocated"];
        let numbers = numbers.map(|field| format!("{field} {}", station[field]));
        text += &format!("station {} {}\n", words.join(" "), numbers.join(" "));
    }
    text
}

#[test]
fn a_stuck_a_dead_and_a_drifting_gauge_are_named_by_a_page_that_openssl_accepts() {
    let rig = Rig::empty();
    for (station, level_mm) in (1..).zip(["3000", "3010", "3020", "3030", "3040", "3900", ""]) {
        rig.write(
            &format!("traces/r01-s0{station}.csv"),
            &format!("seconds,level_mm\n0,{level_mm}\n"),
        );
    }
    let drift = (0..600).map(|second| format!("{second},{}\n", 2850 - second));
    rig.write("traces/r01-s08.csv", &format!("seconds,level_mm\n{}", String::from_iter(drift)));
    let hurried = "--period-ms 600 --delta-ms 40 --traces traces";
    rig.init_b(&format!("--reaches 1 --stations 8 --witnesses 1 --relays 1 {hurried}"));
    rig.ok("up b --detach");
    let first = epoch_of(&rig.reading_after("relay1", 0));
    assert!(rig.said("status b --reach r01").contains("No scorecard yet."));
    rig.reading_after("relay1", first + Page::EPOCHS);

    let page_at =
        |name| eventually("a page", || rig.get_json(name, "/v1/reaches/r01/pages/latest"));
    let verdicts = |signed: &Value| {
        let stations = signed["page"]["stations"].as_array().unwrap();
        Vec::from_iter(stations.iter().map(|station| station["verdict"].clone()))
    };
    let after_five_sound = |rest: [&'static str; 3]| [&["sound"; 5][..], &rest].concat();
    let unsure = page_at("relay1");
    assert_eq!(verdicts(&unsure), after_five_sound(["not judged", "silent", "not judged"]));
    rig.reading_after("relay1", first + 2 * Page::EPOCHS);
    let page_at = |name| {
        eventually("the next", || Some(page_at(name)).filter(|it| it["page"] != unsure["page"]))
    };
    let signed = page_at("relay1");
    assert_eq!(verdicts(&signed), after_five_sound(["stuck", "silent", "drifting"]));
    assert_eq!(page_at("r01-s01")["page"], signed["page"]);
    assert!(
        rig.get("relay1", "/metrics").unwrap().contains("basin_flagged_stations{reach=\"r01\"} 3")
    );

    for source in ["b".to_owned(), rig.process("relay1").http] {
        let status = rig.said(&format!("status {source} --reach r01"));
        let (_, swaps) = status.split_once("SWAP").unwrap();
        let named: Vec<Vec<_>> =
            swaps.lines().map(|it| it.split_whitespace().take(2).collect()).collect();
        let expected = [["r01-s06", "stuck"], ["r01-s07", "silent"], ["r01-s08", "drifting"]];
        assert_eq!(named[1..4], expected, "{status}");
    }

    eventually("the fleet's view", || {
        let fleet: Value = serde_json::from_str(&rig.ok("fleet b --json")).unwrap();
        let states = [5, 6, 7].map(|seat| &fleet[0]["stations"][seat]["state"]);
        (states == ["flagged", "no-gauge", "flagged"]).then_some(())
    });

    for signed in [unsure, signed].iter().filter(|_| has(&["openssl"])) {
        rig.write("r01.pem", &rig.get("relay1", "/v1/reaches/r01/key.pem").unwrap());
        rig.write("message", &text_of(&signed["page"]));
        succeeded(rig.shell(&format!(
            "echo {} | base64 -d >signature
             openssl pkeyutl -verify -pubin -inkey r01.pem -rawin -in message -sigfile signature",
            signed["signature"]
        )));
    }
}
