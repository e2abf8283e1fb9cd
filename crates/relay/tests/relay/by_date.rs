//! History is asked for by date.

use basin_api::wire::OutcomeJson;
use basin_archive::dates::timestamp;
use basin_reading::{Epoch, Outcome, Schedule};
use basin_residents::{AlertMemory, Config, Residents};
use basin_server::Limits;
use serde_json::Value;

use crate::behind::answer_to_a_try;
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
    assert_eq!(
        lines.next(),
        Some("reach,epoch,time_ms,time,status,level_mm,signature,bound_mm,datum")
    );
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
        let mut firsts = Vec::from_iter(all.iter().filter(|it| it.1 != "missed").cloned());
        let step_of = |epoch| SCHEDULE.tick_ms(epoch) / 1000 / step;
        firsts.dedup_by(|it, last| {
            step_of(it.0) == step_of(last.0) && (last.1 == "signed" || it.1 == last.1)
        });
        let query = format!("{span}&step={step}&unknown=yes");
        assert_eq!(rows(&node, &query).await, firsts, "step {step}");
    }
    assert_eq!(rows(&node, &format!("from={0}&to={0}", time(FIRST + 9))).await, all[9..=9]);
    assert_eq!(rows(&node, "from=2001-01-01&to=2001-12-31").await, []);
}

#[tokio::test]
async fn each_steps_highest_reading_is_given_with_the_steps_start_or_is_known_to_be_in_doubt() {
    let (group, epochs) = (Group::on(SCHEDULE), FIRST..FIRST + 5000);
    let level_mm = |epoch: Epoch| (epoch * 7919 % 1013) as i32 - 500;
    let outcome = |epoch| match status(epoch) {
        "signed" => Some(group.reading_of(epoch, level_mm(epoch))),
        "missed" => Some((epoch, Outcome::Missed)),
        _ => None,
    };
    let mut node = Node::keyed(1, &group, FIRST);
    node.record(&Vec::from_iter(epochs.clone().filter_map(outcome)));
    node.serve_with(Limits::node(32), |it| it.for_relay());
    let get = async |from: Epoch, rest: String| {
        let (from, to) = (time(from), time(epochs.end - 1));
        let path = format!("/v1/reaches/r07/history.csv?from={from}&to={to}&pick=max&{rest}");
        client().get(&node.member.http, &path).await.unwrap()
    };
    for step in [13, 60, 900, 86_400] {
        let start = |epoch: &Epoch| SCHEDULE.tick_ms(*epoch) / 1000 / step * step * 1000;
        let mut expected = Vec::new();
        for of_step in Vec::from_iter(epochs.clone()).chunk_by(|a, b| start(a) == start(b)) {
            let with = |wanted| of_step.iter().filter(move |it| status(**it) == wanted);
            let highest = with("signed").min_by_key(|it| -level_mm(**it));
            let rows = highest.into_iter().chain(with("unknown").next());
            expected.extend(rows.map(|it| (*it, format!("{:.3}", timestamp(start(it))))));
        }
        expected.sort();
        let body = get(FIRST, format!("step={step}&unknown=yes")).await.body;
        let mut rows =
            str::from_utf8(&body).unwrap().lines().map(|it| Vec::from_iter(it.split(',')));
        assert_eq!(rows.next().unwrap()[8..], ["datum", "step_start"]);
        let rows = rows.map(|it| (it[1].parse().unwrap(), it[9].to_owned()));
        assert_eq!(Vec::from_iter(rows), expected, "step {step}");
    }
    // The first reading of that step is known, but the highest is not.
    assert_eq!(get(FIRST, "step=900".into()).await.status, 503);
    assert_eq!(get(FIRST + 18, "step=900".into()).await.status, 200);
}

#[tokio::test]
async fn all_latest_levels_come_in_one_call_but_none_from_a_relay_that_is_behind() {
    let group = Group::unhurried();
    for is_current in [false, true] {
        let mut node = Node::keyed(1, &group, group.now() - 9);
        let reading = group.reading(group.now());
        node.record(&[reading]);
        if is_current {
            node.catch_up();
        }
        node.serve_with(Limits::node(32), |it| it.for_relay());
        let all: Value = client().get_json(&node.member.http, "/v1/latest").await.unwrap();
        let latest = is_current.then(|| group.json(reading));
        assert_eq!(all, serde_json::json!([{ "reach": "r07", "latest": latest }]));
    }
}

#[tokio::test]
async fn a_coverage_has_as_many_levels_as_times() {
    let (node, last) = (relay(), time(FIRST + EPOCHS - 1));
    node.record(&Group::on(SCHEDULE).readings(FIRST + 16..=FIRST + 17));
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
        ("history.csv?from=2025-06-15&to=2025-06-15&step=9&stat=max", "unknown field `stat`"),
        ("history.csv?from=2025-06-15&to=2025-06-15&step=9&pick=mean", "`first` or `max`"),
        ("history.csv?from=2025-06-15&to=2025-06-15&pick=max", "pick needs a step"),
        ("history.csv?from=2025-06-15", "both from and to"),
        ("history.csv?from=2025-06-15&to=2025-06-15&step=0", "step must be at least 1"),
        ("history.csv?from=2025-06-15&to=2025-06-15&step=15m", "step must be a whole number"),
    ] {
        let error = get(path).await.success().unwrap_err().to_string();
        assert!(error.contains(words) && error.contains("400"), "{path}: {error}");
    }
}

#[tokio::test]
async fn a_coverage_is_never_empty_and_calls_no_lacking_epoch_null() {
    let node = relay();
    let span = |first, last| format!("{}/{}", time(FIRST + first), time(FIRST + last));
    for (span, status) in
        [(span(0, 15), 200), (span(0, 16), 503), (span(17, 99), 503), ("2001-01-01".into(), 204)]
    {
        let path = format!("/v1/edr/collections/levels/locations/r07?datetime={span}");
        assert_eq!(client().get(&node.member.http, &path).await.unwrap().status, status, "{span}");
    }
}

#[tokio::test]
async fn a_relay_that_is_still_copying_sends_the_cache_on_for_what_it_lacks() {
    let group = Group::unhurried();
    let (first, now) = (group.now() - 9, group.now());
    let mut node = Node::keyed(1, &group, first);
    node.record(&[group.reading(now)]);
    node.catch_up();
    node.serve_with(Limits::node(32), |it| it.for_relay());
    for (path, demand, status) in [
        (format!("reaches/r07/epochs/{now}"), "or-final", "200"),
        (format!("reaches/r07/epochs/{first}"), "or-final", "403"),
        (format!("reaches/r07/epochs?from={first}&to={now}"), "or-final", "403"),
        ("reaches/r07/history.csv?from=2001-01-01&to=2999-01-01&step=9".into(), "yes", "403"),
        ("edr/collections/levels/locations/r07".into(), "yes", "403"),
    ] {
        let answer = answer_to_a_try(&node.member.http, &format!("/v1/{path}"), demand).await;
        assert_eq!(&answer[9..12], status, "{path}");
    }
}

#[tokio::test]
async fn a_hydrograph_or_a_download_with_gaps_sends_the_cache_on() {
    let (group, dir) = (Group::unhurried(), tempfile::tempdir().unwrap());
    let (first, now, settings) = (group.now() - 9, group.now(), dir.path().join("residents.toml"));
    let mut node = Node::keyed(1, &group, first);
    node.record(&group.readings(first..=now - 4));
    node.record(&group.readings(now - 2..=now));
    node.catch_up();
    std::fs::write(&settings, "title = 'a'").unwrap();
    let config = Config::load(&settings, &[node.archive.reach()]).unwrap();
    let (http, archives) = (node.member.http.clone(), vec![node.archive.clone()]);
    let residents = Residents::new(config, &http, &AlertMemory::new(dir.path()), archives);
    node.serve_with(Limits::node(32), |it| it.for_relay().routes(residents.routes()));
    for status in ["403", "200"] {
        for path in ["/reaches/r07/history/5d", "/reaches/r07/csv/5d"] {
            assert_eq!(&answer_to_a_try(&http, path, "yes").await[9..12], status, "{path}");
        }
        node.record(&[group.reading(now - 3)]);
    }
}

#[tokio::test]
async fn a_stepped_history_has_just_the_first_reading_of_each_step_or_is_refused() {
    let (node, mut refusals) = (relay(), 0);
    let spans = [(0, 15), (0, 16), (0, 2999), (15, 2999), (17, 99), (18, 2999), (800, 900)];
    for (step, (first, last)) in
        [1, 7, 60, 900, u64::MAX].into_iter().flat_map(|step| spans.map(|it| (step, it)))
    {
        let (first, last) = (FIRST + first, FIRST + last);
        let unmissed = (first..=last).filter(|it| status(*it) != "missed");
        let mut firsts = Vec::from_iter(unmissed.map(|it| (it, status(it).to_owned())));
        firsts.dedup_by_key(|it| SCHEDULE.tick_ms(it.0) / 1000 / step);
        let query = format!("from={}&to={}&step={step}", time(first), time(last));
        if firsts.iter().all(|it| it.1 == "signed") {
            assert_eq!(rows(&node, &query).await, firsts, "{query}");
        } else {
            let path = format!("/v1/reaches/r07/history.csv?{query}");
            assert_eq!(
                client().get(&node.member.http, &path).await.unwrap().status,
                503,
                "{query}"
            );
            refusals += 1;
        }
    }
    assert_eq!(refusals, 14);
}

#[tokio::test]
async fn a_coverage_is_refused_if_it_would_answer_another_question() {
    let node = relay();
    for (query, status) in [
        ("crs=CRS84", 200),
        ("crs=http://www.opengis.net/def/crs/OGC/1.3/CRS84&step=60", 200),
        ("crs=EPSG:4326", 400),
        ("dateTime=2001-01-01", 400),
        ("coords=POINT(1%202)", 400),
    ] {
        let span = format!("datetime={}/{}", time(FIRST), time(FIRST + 15));
        let path = format!("/v1/edr/collections/levels/locations/r07?{span}&{query}");
        assert_eq!(client().get(&node.member.http, &path).await.unwrap().status, status, "{query}");
    }
}
