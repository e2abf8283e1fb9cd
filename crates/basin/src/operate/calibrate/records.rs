//! Reads what gauges showed: the reports that relays keep, and loggers' files.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use basin_node::measurement::{parse_level_mm, parse_time_ms};
use basin_node::table::{self, Row};

use super::series::Series;
use crate::authority::register::Register;

const TIMES: [&str; 3] = ["time_ms", "time", "seconds"];
/// From 2001 to 2096.
const UNIX_SECONDS: std::ops::Range<i64> = 1_000_000_000..4_000_000_000;
const LEVELS: [&str; 2] = ["raw_mm", "level_mm"];

/// Each station's own stages, by its name in lower case.
pub type Records = BTreeMap<String, Series>;
type Samples = BTreeMap<String, Vec<(i64, i32)>>;

/// Also says whether any file holds reports, which are read by the register's tables.
pub fn read(paths: &[PathBuf], register: &Register) -> Result<(Records, bool)> {
    let (mut samples, mut has_reports) = (Samples::new(), false);
    for path in paths {
        let (own, are_reports) =
            read_file(path, register).with_context(|| format!("cannot use {}", path.display()))?;
        own.into_iter().for_each(|(station, it)| samples.entry(station).or_default().extend(it));
        has_reports |= are_reports;
    }
    let records = samples.into_iter().map(|(station, it)| (station, Series::from_iter(it)));
    Ok((records.collect(), has_reports))
}

fn read_file(path: &Path, register: &Register) -> Result<(Samples, bool)> {
    const HEADER: &str = "it needs a column time, time_ms or seconds, and one raw_mm or level_mm";
    let text = table::text(&fs::read(path)?);
    let (names, rows) = table::read(&text, |it| Columns::find(it).is_some()).context(HEADER)?;
    let columns = Columns::find(&names).context(HEADER)?;
    let stem = path.file_stem().unwrap_or_default().to_string_lossy();
    let mut samples = Samples::new();
    for row in rows {
        let Row { line, cells } = row?;
        let station = columns.station.map_or(&*stem, |it| cell(&cells, it)).to_lowercase();
        let sample = columns.sample(&cells, &station, register);
        if let Some(sample) = sample.with_context(|| format!("line {line}"))? {
            samples.entry(station).or_default().push(sample);
        }
    }
    let column = &names[columns.epoch.unwrap_or(columns.time)];
    for (station, own) in &mut samples {
        own.sort_unstable();
        let are_seconds = column == "time_ms" && own.iter().all(|it| UNIX_SECONDS.contains(&it.0));
        ensure!(!are_seconds, "its time_ms are Unix times in seconds: name that column `seconds`");
        check_times(own).with_context(|| format!("the column {column} of {station} is wrong"))?;
    }
    Ok((samples, columns.epoch.is_some()))
}

fn check_times(sorted: &[(i64, i32)]) -> Result<()> {
    if let Some(it) = sorted.windows(2).find(|it| it[0].0 == it[1].0 && it[0].1 != it[1].1) {
        bail!(
            "one time has both {} and {} mm. If a spreadsheet has rounded the times, save them with all \
             their digits",
            it[0].1,
            it[1].1
        );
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
        table::ensure_decoded(station)?;
        let Some(mm) = parse_level_mm(cell(cells, self.level))? else { return Ok(None) };
        let Some(epoch) = self.epoch.map(|it| cell(cells, it)) else {
            return Ok(Some((parse_time_ms(cell(cells, self.time), self.unit_ms)?, mm)));
        };
        let Ok(epoch) = epoch.trim_end_matches(".0").parse() else {
            bail!("{epoch:?} is no epoch")
        };
        // A spreadsheet rounds the 13 digits of `time_ms`, and leaves an epoch's as they are.
        let rosters = register.rosters();
        let time_ms = i64::try_from(rosters.schedule().tick_ms(epoch)).ok();
        let time_ms = time_ms.filter(|it| jiff::Timestamp::from_millisecond(*it).is_ok());
        let time_ms = time_ms.with_context(|| format!("{epoch} is no epoch"))?;
        let stranger = || format!("{station:?} has never been a station of {}", register.reach());
        let member = register.last_named(station).with_context(stranger)?;
        let mut stations = rosters.at(epoch).stations.iter();
        if stations.any(|it| it.name.eq_ignore_ascii_case(station) && it.key != member.key) {
            // An earlier station of this name read another gauge.
            return Ok(None);
        }
        let stage_mm = rosters.table(&member.key, epoch).map_or(Some(mm), |it| it.stage_mm(mm));
        Ok(stage_mm.map(|it| (time_ms, it)))
    }
}
