//! `/metrics`, for every kind of process.
//!
//! The protocol can hold no counters of a library's, so each part hands over plain [`Sample`]s. They
//! get their type and help text here, and the `prometheus` crate writes them.

mod catalogue;

use std::collections::BTreeMap;
use std::sync::OnceLock;

use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use basin_api::Sample;
use prometheus::proto::{Counter, Gauge, LabelPair, Metric, MetricFamily, MetricType};
use prometheus::{TEXT_FORMAT, TextEncoder};
use rustix::time::{ClockId, clock_gettime};

use self::catalogue::HELP;
use crate::{Cache, Refusal};

static BUILD: OnceLock<&str> = OnceLock::new();

/// Names the running program. Only the top crate knows the commit, so that a commit rebuilds no other.
pub fn set_build(build: &'static str) {
    BUILD.get_or_init(|| build);
}

pub fn build() -> &'static str {
    BUILD.get().unwrap_or(&env!("CARGO_PKG_VERSION"))
}

/// The answer to a scrape: these samples, and those of the process.
pub fn answer(samples: impl IntoIterator<Item = Sample>) -> Response {
    match text(of_process().chain(samples)) {
        Ok(text) => Cache::Never.on(([(CONTENT_TYPE, TEXT_FORMAT)], text)),
        Err(error) => Refusal::unavailable(error.to_string()).into_response(),
    }
}

fn text(samples: impl Iterator<Item = Sample>) -> prometheus::Result<String> {
    let mut families = BTreeMap::new();
    for Sample { name, labels, value } in samples {
        let family = families.entry(name).or_insert_with_key(|name| family(name));
        let mut metric = Metric::from_label(labels.into_iter().map(label).collect());
        if family.get_field_type() == MetricType::COUNTER {
            let mut counter = Counter::default();
            counter.set_value(value);
            metric.set_counter(counter);
        } else {
            let mut gauge = Gauge::default();
            gauge.set_value(value);
            metric.set_gauge(gauge);
        }
        family.mut_metric().push(metric);
    }
    TextEncoder::new().encode_to_string(&Vec::from_iter(families.into_values()))
}

fn family(name: &str) -> MetricFamily {
    // Test programs have metrics of their own.
    let help = HELP.iter().find(|it| it.0 == name).map_or("Undocumented.", |it| it.1);
    let mut family = MetricFamily::default();
    family.set_name(name.into());
    family.set_help(help.into());
    family.set_field_type(if name.ends_with("_total") {
        MetricType::COUNTER
    } else {
        MetricType::GAUGE
    });
    family
}

fn label((name, value): (&str, String)) -> LabelPair {
    let mut pair = LabelPair::default();
    pair.set_name(name.into());
    pair.set_value(value);
    pair
}

/// The library's own collector counts only whole seconds, and a station takes one in five minutes.
fn of_process() -> impl Iterator<Item = Sample> {
    let cpu = clock_gettime(ClockId::ProcessCPUTime);
    let memory = std::fs::read_to_string("/proc/self/statm").unwrap_or_default();
    let pages = memory.split(' ').nth(1).and_then(|it| it.parse::<f64>().ok());
    let bytes = pages.map(|pages| pages * rustix::param::page_size() as f64);
    [
        Sample::new("basin_build_info", 1).of("version", build()),
        Sample::new("process_cpu_seconds_total", cpu.tv_sec as f64 + cpu.tv_nsec as f64 / 1e9),
    ]
    .into_iter()
    .chain(bytes.map(|bytes| Sample::new("process_resident_memory_bytes", bytes)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_label_cannot_write_a_sample_of_its_own() {
        let sample =
            Sample::new("basin_blames_total", 2).of("peer", "a\\\"} 1\nup 0").of("reach", 7);
        let text = text([sample].into_iter()).unwrap();
        let lines = Vec::from_iter(text.lines().skip(1));
        let escaped = r#"basin_blames_total{reach="7",peer="a\\\"} 1\nup 0"} 2"#;
        assert_eq!(lines, ["# TYPE basin_blames_total counter", escaped]);
    }

    #[test]
    fn the_reference_lists_each_metric_with_its_help_text() {
        let rows = include_str!("../../../../docs/metrics.md").lines();
        let rows = Vec::from_iter(rows.filter(|row| row.starts_with("| `")));
        for (name, help) in HELP {
            let row = rows.iter().find(|row| row.starts_with(&format!("| `{name}`")));
            assert!(row.is_some_and(|row| row.contains(help)), "{name}");
        }
        assert_eq!(rows.len(), HELP.len());
    }
}
