//! History is asked for by date.

use basin_archive::Limits;
use basin_archive::dates::timestamp;
use basin_archive::wire::OutcomeJson;
use basin_reading::{Epoch, Outcome, Schedule};
use serde_json::Value;

use crate::rig::{Group, Node, client};

const SCHEDULE: Schedule = Schedule { period_ms: 5000, phase_ms: 937 };
/// Its tick is at 2025-06-15T15:06:40.937Z.
const FIRST: Epoch = 350_000_000;
const EPOCHS: u64 = 3000;

fn status(epoch: Epoch) -> &'static str {
    match epoch - FIRST {
        4..=6 | 700..=1500 => "missed",
        16 | 17 => "unknown",
        _ => "signed",
    }
}

fn relay() -> Node {
    let group = Group::on(SCHEDULE);
    let mut node = Node::keyed(1, &group, FIRST);
    let outcome = |epoch| match status(epoch) {
        "signed" => Some(group.reading(epoch)),
        "missed" => Some((epoch, Outcome::Missed)),
        _ => None,
    };
    node.record(&Vec::from_iter((FIRST..FIRST + EPOCHS).filter_map(outcome)));
    node.serve_with(Limits::node(32), |it| it.for_relay());
    node
}

fn time(epoch: Epoch) -> String {
    format!("{:.3}", timestamp(SCHEDULE.tick_ms(epoch)))
}

async fn rows(node: &Node, query: &str) -> Vec<(Epoch, String)> {
    let path = format!("/v1/reaches/r07/history.csv?{query}");
    let answer = client().get(&node.member.http, &path).await.unwrap().success().unwrap();
    let mut lines = str::from_utf8(&answer.body).unwrap().lines();
    assert_eq!(lines.next(), Some("reach,epoch,time_ms,time,status,level_mm,signature,bound_mm"));
    let cells = lines.map(|line| Vec::from_iter(line.split(',')));
    cells.map(|it| (it[1].parse().unwrap(), it[4].to_owned())).collect()
}

#[tokio::test]
async fn the_csv_has_one_row_an_epoch_or_the_first_reading_of_each_step() {
    let (node, last) = (relay(), FIRST + EPOCHS - 1);
    let span = format!("from=1970-01-01T00:00:00Z&to={}", time(last));
    let all = Vec::from_iter((FIRST..=last).map(|it| (it, status(it).to_owned())));
    assert_eq!(rows(&node, &span).await, all);
    for step in [1, 5, 7, 60, 900, 86_400, u64::MAX] {
        let mut firsts = Vec::from_iter(all.iter().filter(|it| it.1 == "signed").cloned());
        firsts.dedup_by_key(|it| SCHEDULE.tick_ms(it.0) / 1000 / step);
        assert_eq!(rows(&node, &format!("{span}&step={step}")).await, firsts, "step {step}");
    }
    assert_eq!(rows(&node, &format!("from={0}&to={0}", time(FIRST + 9))).await, all[9..=9]);
    assert_eq!(rows(&node, "from=2001-01-01&to=2001-12-31").await, []);
}

#[tokio::test]
async fn a_coverage_has_as_many_levels_as_times() {
    let (node, last) = (relay(), time(FIRST + EPOCHS - 1));
    for (step, count) in [("", 3000), ("&step=1", 3000), ("&step=7", 2143), ("&step=60", 251)] {
        let path = format!("/v1/edr/collections/levels/locations/r07?datetime=../{last}{step}");
        let json: Value = client().get_json(&node.member.http, &path).await.unwrap();
        let range = &json["ranges"]["level_mm"];
        let [times, levels] =
            [&json["domain"]["axes"]["t"], range].map(|it| it["values"].as_array().unwrap());
        assert_eq!((times.len(), levels.len()), (count, count), "{step}");
        assert_eq!(range["shape"][0], count);
        assert_eq!(levels[count / 3], Value::Null);
    }
}

#[tokio::test]
async fn epochs_takes_times_and_a_wrong_span_is_told_what_is_wrong() {
    let (node, second) = (relay(), SCHEDULE.tick_ms(FIRST) / 1000);
    let get = async |path: &str| {
        client().get(&node.member.http, &format!("/v1/reaches/r07/{path}")).await.unwrap()
    };
    let by_time = get(&format!("epochs?from={}&to={}", time(FIRST + 1), time(FIRST + 2))).await;
    let outcomes: Vec<OutcomeJson> = by_time.json().unwrap();
    assert_eq!(Vec::from_iter(outcomes.iter().map(|it| it.epoch - FIRST)), [1, 2]);
    for (path, words) in [
        (format!("epochs?from={second}&to={}", second + 60).as_str(), "look like Unix times"),
        (&format!("epochs?from={second}000&to={second}999"), "look like Unix times"),
        (&format!("history.csv?from={second}&to={second}"), "from must be a time with its zone"),
        ("history.csv?from=2025-06-15&to=2025-06-15T20:00:00", "to must be a time with its zone"),
        ("history.csv?from=2025-06-16&to=2025-06-15", "from is after to"),
        ("history.csv?from=2025-06-15", "both from and to"),
        ("history.csv?from=2025-06-15&to=2025-06-15&step=0", "step must be at least 1"),
        ("history.csv?from=2025-06-15&to=2025-06-15&step=15m", "step must be a whole number"),
    ] {
        let error = get(path).await.success().unwrap_err().to_string();
        assert!(error.contains(words) && error.contains("400"), "{path}: {error}");
    }
}
