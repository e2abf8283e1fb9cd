//! A recorded gauge: a CSV file of `seconds,level_mm`, in which an empty level is a dead sensor.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};

use super::{Reply, Sensor};

const HEADER: &str = "seconds,level_mm";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Trace {
    /// In order of time, and never empty.
    rows: Vec<Row>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Row {
    offset_ms: i64,
    level_mm: Option<i32>,
}

impl Trace {
    pub fn load(path: &Path) -> Result<Self> {
        let load = || Self::parse(&fs::read_to_string(path)?);
        load().with_context(|| format!("cannot use the trace {}", path.display()))
    }

    pub fn parse(text: &str) -> Result<Self> {
        let text = text.strip_prefix('\u{feff}').unwrap_or(text);
        let mut lines = (1..).zip(text.lines().map(str::trim)).filter(|(_, line)| !line.is_empty());
        ensure!(lines.next().is_some_and(|(_, line)| line == HEADER), "line 1 must be `{HEADER}`");
        let mut rows = Vec::<Row>::new();
        for (number, line) in lines {
            let row = Row::parse(line).with_context(|| format!("line {number}"))?;
            let is_in_order = rows.last().is_none_or(|last| last.offset_ms <= row.offset_ms);
            ensure!(is_in_order, "line {number}: `seconds` goes backwards");
            rows.push(row);
        }
        ensure!(!rows.is_empty(), "it has no rows");
        rows.shrink_to_fit();
        Ok(Self { rows })
    }

    /// The level of the last row at or before this time, or else of the first row.
    pub fn level_mm(&self, offset_ms: i64) -> Option<i32> {
        let begun = self.rows.partition_point(|row| row.offset_ms <= offset_ms);
        self.rows[begun.saturating_sub(1)].level_mm
    }
}

impl Row {
    fn parse(line: &str) -> Result<Self> {
        let (seconds, level) = line.split_once(',').context("it needs two fields")?;
        let (seconds, level) = (seconds.trim(), level.trim());
        let offset = seconds.parse::<f64>().ok().filter(|offset| offset.is_finite());
        let offset = offset.with_context(|| format!("{seconds:?} is not a number of seconds"))?;
        let level_mm = (!level.is_empty()).then(|| level.parse()).transpose();
        Ok(Self {
            offset_ms: (offset * 1000.0).round() as i64,
            level_mm: level_mm.with_context(|| format!("{level:?} is not a level in whole mm"))?,
        })
    }
}

pub struct Replay {
    pub trace: Trace,
    pub start_ms: u64,
}

impl Sensor for Replay {
    fn sample(&mut self, tick_ms: u64, reply: Reply) {
        let offset_ms = tick_ms.wrapping_sub(self.start_ms).cast_signed();
        if let Some(level_mm) = self.trace.level_mm(offset_ms) {
            reply.send(level_mm);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_row_at_or_before_the_tick_counts() {
        let trace = Trace::parse("seconds,level_mm\r\n2,3410\n5,-12\n10,\n12.5,7\n\n").unwrap();
        for (offset_ms, level_mm) in [
            (-9000, Some(3410)),
            (4999, Some(3410)),
            (5000, Some(-12)),
            (10_000, None),
            (12_499, None),
            (12_500, Some(7)),
            (i64::MAX, Some(7)),
        ] {
            assert_eq!(trace.level_mm(offset_ms), level_mm, "at {offset_ms}");
        }
    }

    #[test]
    fn a_bad_trace_is_refused_with_its_line() {
        for (rows, clue) in [
            ("", "no rows"),
            ("0,1\n5", "line 3: it needs two fields"),
            ("0,1\nNaN,2", "line 3: \"NaN\" is not a number"),
            ("0,3000000000", "line 2: \"3000000000\" is not a level"),
            ("5,1\n0,1", "line 3: `seconds` goes backwards"),
        ] {
            let error = format!("{:#}", Trace::parse(&format!("{HEADER}\n{rows}")).unwrap_err());
            assert!(error.contains(clue), "{error}");
        }
        assert!(Trace::parse("0,1\n5,2").is_err());
    }
}
