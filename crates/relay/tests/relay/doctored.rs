//! Histories that say one thing to the audit and another to whoever reads them afterwards.

use basin_api::wire::PageJson;
use basin_reading::{Epoch, Schedule};
use basin_relay::audit::{Extent, audit};
use basin_relay::export::Export;
use serde_json::{Value, json};

use crate::rig::{Group, Node, REACH};

const FIRST: Epoch = 359_000_001;
const PAGE_LINE: usize = 72;

fn group() -> Group {
    Group::on(Schedule { period_ms: 5000, phase_ms: 937 })
}

/// One page, and its epochs.
fn true_lines() -> Vec<Value> {
    let (group, history) = (group(), group().history(FIRST..FIRST + 72, &[]));
    let outcomes = history.outcomes.iter().map(|&outcome| json!(group.json(outcome)));
    outcomes.chain([json!(PageJson::from(history.pages[0].clone()))]).collect()
}

fn passes(lines: &[Value]) -> bool {
    let text: String = lines.iter().map(|line| format!("{line}\n")).collect();
    audit(&group().key(), Extent::Whole, text.as_bytes()).is_ok()
}

/// As `docs/history.md` picks them out with `jq`.
fn readings(lines: &[Value]) -> Vec<&Value> {
    lines.iter().filter(|line| line["status"] == "signed").collect()
}

#[test]
fn a_forged_reading_cannot_ride_on_the_line_of_a_page() {
    let mut lines = true_lines();
    assert!(passes(&lines));
    for field in ["reach", "epoch", "time_ms", "status"] {
        lines[PAGE_LINE][field] = lines[40][field].clone();
    }
    lines[PAGE_LINE]["level_mm"] = json!(99_999);
    assert_eq!(readings(&lines).len(), 73);
    assert!(!passes(&lines), "it passes with a second, forged, reading of an epoch");
}

#[test]
fn a_reading_cannot_be_hidden_by_writing_its_status_as_a_number() {
    let mut lines = true_lines();
    lines[30..50].iter_mut().for_each(|line| line["status"] = json!(0));
    assert_eq!(readings(&lines).len(), 52);
    assert!(!passes(&lines), "it passes, though 20 signed epochs are not marked signed");
}

#[tokio::test]
async fn an_export_fails_if_its_first_page_shows_that_an_earlier_one_exists() {
    let group = Group::unhurried();
    let (first, now) = (group.now() - 150, group.now());
    let server = Node::keyed(1, &group, first + 72);
    server.hold(&group.history(first..now, &[]));
    let servers = vec![server.member.http.clone()];
    let export = Export {
        reach: REACH,
        schedule: group.schedule,
        key: group.key(),
        servers,
        roster: None,
        closed_from: None,
        rosters: None,
    };
    let mut text = Vec::new();
    let result = export.write_to(&mut text).await;
    assert!(audit(&group.key(), Extent::Whole, text.as_slice()).is_err());
    assert!(result.is_err(), "it succeeds without the reach's first 72 epochs");
}
