//! Reads what gauges showed: the reports that relays keep, and loggers' files.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use basin_node::measurement::{parse_level_mm, parse_time_ms};
use basin_node::table::{self, Row};

use super::series::Series;
use crate::authority::register::Register;

const TIMES: [&str; 3] = ["time_ms", "time", "seconds"];
const LEVELS: [&str; 2] = ["raw_mm", "level_mm"];

/// Each station's own stages, by its name in lower case.
pub type Records = BTreeMap<String, Series>;

pub fn read(paths: &[PathBuf], register: &Register) -> Result<Records> {
    let mut samples = BTreeMap::<_, Vec<_>>::new();
    for path in paths {
        read_file(path, register, |station, it| samples.entry(station).or_default().push(it))
            .with_context(|| format!("cannot use {}", path.display()))?;
    }
    Ok(samples.into_iter().map(|(station, it)| (station, Series::from_iter(it))).collect())
}

fn read_file(
    path: &Path,
    register: &Register,
    mut take: impl FnMut(String, (i64, i32)),
) -> Result<()> {
    const HEADER: &str = "it needs a column time, time_ms or seconds, and one raw_mm or level_mm";
    let text = table::text(&fs::read(path)?);
    let (names, rows) = table::read(&text, |it| Columns::find(it).is_some()).context(HEADER)?;
    let columns = Columns::find(&names).context(HEADER)?;
    let stem = path.file_stem().unwrap_or_default().to_string_lossy();
    for row in rows {
        let Row { line, cells } = row?;
        let station = columns.station.map_or(&*stem, |it| cell(&cells, it)).to_lowercase();
        let sample = columns.sample(&cells, &station, register);
        if let Some(sample) = sample.with_context(|| format!("line {line}"))? {
            take(station, sample);
        }
    }
    Ok(())
}

fn cell(cells: &[String], column: usize) -> &str {
    cells.get(column).map_or("", String::as_str)
}

struct Columns {
    time: usize,
    /// What a time of 1 stands for, if times are numbers.
    unit_ms: f64,
    level: usize,
    station: Option<usize>,
    /// Only in a file of reports, whose levels have been through the tables of their epochs.
    epoch: Option<usize>,
}

impl Columns {
    fn find(names: &[String]) -> Option<Self> {
        let find = |name: &str| names.iter().position(|it| it == name);
        Some(Self {
            time: TIMES.into_iter().find_map(find)?,
            unit_ms: if find("time_ms").is_some() { 1.0 } else { 1000.0 },
            level: LEVELS.into_iter().find_map(find)?,
            station: find("station"),
            epoch: find("station").and(find("epoch")).filter(|_| find("raw_mm").is_none()),
        })
    }

    fn sample(
        &self,
        cells: &[String],
        station: &str,
        register: &Register,
    ) -> Result<Option<(i64, i32)>> {
        let Some(mm) = parse_level_mm(cell(cells, self.level))? else { return Ok(None) };
        let time_ms = parse_time_ms(cell(cells, self.time), self.unit_ms)?;
        let Some(epoch) = self.epoch.map(|it| cell(cells, it)) else {
            return Ok(Some((time_ms, mm)));
        };
        let Ok(epoch) = epoch.trim_end_matches(".0").parse() else {
            bail!("{epoch:?} is no epoch")
        };
        let stranger = || format!("{station:?} has never been a station of {}", register.reach());
        let key = register.last_named(station).with_context(stranger)?.key;
        let stage_mm = register.rosters().table(&key, epoch).map_or(Some(mm), |it| it.stage_mm(mm));
        Ok(stage_mm.map(|it| (time_ms, it)))
    }
}
