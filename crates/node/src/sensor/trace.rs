//! A recorded gauge: a CSV file of `seconds,level_mm`, in which an empty level is a dead sensor.

use std::cell::OnceCell;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};

use crate::measurement::{empty_decimals, is_no_data_code, parse_duration_ms, parse_optional_mm};
use crate::table::{self, BadRow};

pub(super) const COLUMNS: [&str; 2] = ["seconds", "level_mm"];

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Trace {
    /// In order of time. Only a logger's file may have none.
    rows: Vec<Row>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Row {
    pub offset_ms: i64,
    pub value: Option<i32>,
}

impl Trace {
    pub fn load(path: &Path) -> Result<Self> {
        let load = || Self::parse(&fs::read(path)?);
        load().with_context(|| format!("cannot use the trace {}", path.display()))
    }

    pub fn parse(bytes: &[u8]) -> Result<Self> {
        Self::from_text(&table::text(bytes))
    }

    pub(super) fn from_text(text: &str) -> Result<Self> {
        let ((columns, lines), mut rows) = (Columns::read(text)?, Vec::<Row>::new());
        for line in lines {
            let table::Row { line: number, cells } = line?;
            let row = columns.row(&cells).with_context(|| format!("line {number}"))?;
            let is_in_order = rows.last().is_none_or(|last| last.offset_ms <= row.offset_ms);
            ensure!(is_in_order, "line {number}: `seconds` goes backwards");
            rows.push(row);
        }
        ensure!(!rows.is_empty(), "it has no rows");
        Ok(Self::from_rows(rows))
    }

    pub(super) fn from_rows(mut rows: Vec<Row>) -> Self {
        rows.shrink_to_fit();
        Self { rows }
    }

    /// What a station reports at this time.
    pub fn level_mm(&self, offset_ms: i64) -> Option<i32> {
        self.row_at(offset_ms).level_mm().ok()
    }

    /// The last row at or before this time, or else the first.
    pub(super) fn row_at(&self, offset_ms: i64) -> Row {
        let at = self.rows.partition_point(|row| row.offset_ms <= offset_ms).saturating_sub(1);
        self.rows.get(at).copied().unwrap_or(Row { offset_ms, value: None })
    }

    pub(super) fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    pub(super) fn has_several_rows(&self) -> bool {
        self.rows.len() > 1
    }

    /// Names its first rows, or all if it has fewer: their number, and a checksum.
    pub(super) fn fingerprint(&self, rows: usize) -> String {
        let (rows, mut sum) = (&self.rows[..rows.min(self.rows.len())], crc32fast::Hasher::new());
        for row in rows {
            sum.update(&row.offset_ms.to_le_bytes());
            sum.update(&row.value.unwrap_or(i32::MIN).to_le_bytes());
        }
        format!("{} {:08x}", rows.len(), sum.finalize())
    }

    /// The time of the last row.
    pub(super) fn end_ms(&self) -> i64 {
        self.row_at(i64::MAX).offset_ms
    }

    /// Whether this is `earlier` with rows added.
    pub(super) fn extends(&self, earlier: &Self) -> bool {
        self.rows.strip_prefix(earlier.rows.as_slice()).is_some_and(|added| !added.is_empty())
    }
}

/// How the cells of one file make a row.
pub(super) struct Columns<'a> {
    /// Of the header's cells.
    pub count: usize,
    pub level: usize,
    seconds: usize,
    text: &'a str,
    /// What [`empty_decimals`] finds, which few files need.
    decimals: OnceCell<&'static str>,
}

pub(super) type Line = Result<table::Row, BadRow>;

impl<'a> Columns<'a> {
    /// With the lines below the header.
    pub fn read(text: &'a str) -> Result<(Self, impl Iterator<Item = Line>)> {
        let places = |names: &[String]| {
            let [seconds, level] = COLUMNS.map(|column| names.iter().position(|it| it == column));
            seconds.zip(level)
        };
        let no_header = || format!("its header must be `{}`", COLUMNS.join(","));
        let (names, lines) =
            table::read(text, move |it| places(it).is_some()).with_context(no_header)?;
        let (seconds, level) = places(&names).with_context(no_header)?;
        let named = names.iter().filter(|it| COLUMNS.contains(&it.as_str()));
        ensure!(named.count() == COLUMNS.len(), "its header has `seconds` or `level_mm` twice");
        Ok((Self { count: names.len(), level, seconds, text, decimals: OnceCell::new() }, lines))
    }

    fn row(&self, cells: &[String]) -> Result<Row> {
        Ok(Row { offset_ms: self.offset_ms(cells)?, value: self.value(cells)? })
    }

    pub fn offset_ms(&self, cells: &[String]) -> Result<i64> {
        let (seconds, _) = self.cells(cells)?;
        let offset_ms = parse_duration_ms(seconds, 1000.0)?;
        offset_ms.with_context(|| format!("{seconds:?} is not a number of seconds"))
    }

    pub fn value(&self, cells: &[String]) -> Result<Option<i32>> {
        let (_, level) = self.cells(cells)?;
        let find = || {
            let (_, lines) = Self::read(self.text).ok()?;
            lines.flatten().find_map(|it| empty_decimals(it.cells.get(self.level)?))
        };
        parse_optional_mm(level).or_else(|_| {
            let decimals = self.decimals.get_or_init(|| find().unwrap_or_default());
            parse_optional_mm(level.strip_suffix(decimals).unwrap_or(level))
        })
    }

    fn cells<'c>(&self, cells: &'c [String]) -> Result<(&'c String, &'c String)> {
        cells.get(self.seconds).zip(cells.get(self.level)).context("it needs two fields")
    }
}

impl Row {
    pub fn level_mm(self) -> Result<i32> {
        let value = self.value.context("the trace has no level for this time")?;
        ensure!(!is_no_data_code(value), "the trace holds {value}, which is a code for no data");
        Ok(value)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_row_at_or_before_the_tick_counts() {
        let trace = Trace::parse(b"seconds,level_mm\r\n2,3410\n5,-12\n10,\n12.5,7\n\n").unwrap();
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
    fn a_code_for_no_data_is_no_level() {
        let level_mm = |value: &str| {
            Trace::parse(format!("seconds,level_mm\n0,{value}").as_bytes()).unwrap().level_mm(0)
        };
        for code in [
            "-9999",
            "-999999",
            "-999000",
            "-999999000",
            "999999",
            "-6999",
            "-7999",
            "-7999000",
            "-32768",
            "-2147483648",
            "2147483647",
            "NA",
            "NAN",
        ] {
            assert_eq!(level_mm(code), None, "{code}");
        }
        for level in [0, -999, 999, 7999, 9000, 9999, 99_999, -10_000, 1_000_000, 32_767] {
            assert_eq!(level_mm(&level.to_string()), Some(level));
        }
    }

    #[test]
    fn a_trace_from_a_spreadsheet_is_the_same_trace() {
        let clean = Trace::parse(b"seconds,level_mm\n0,3412\n900,\n").unwrap();
        for saved in [
            "Mill Bridge\n\nSeconds;Level_mm\r\n0;3412\r\n900;\r\n;\r\n",
            ",seconds,level_mm\n0,0,3412.0\n1,900,\n",
            "\"level_mm\",\"seconds\"\n3412,0\nNA,900\n",
        ] {
            assert_eq!(Trace::parse(saved.as_bytes()).unwrap(), clean, "{saved}");
        }
    }

    #[test]
    fn a_bad_trace_is_refused_with_its_line() {
        for (rows, clue) in [
            ("", "no rows"),
            ("0,1\n5", "line 3: it needs two fields"),
            ("0,1\nNaN,2", "line 3: \"NaN\" is not a number"),
            ("0,3000000000", "line 2: \"3000000000\" is not a level"),
            ("0,3,412", "line 2: it has more fields"),
            ("0,3.000", "line 2: \"3.000\" is not a level"),
            ("5,1\n0,1", "line 3: `seconds` goes backwards"),
        ] {
            let error = format!(
                "{:#}",
                Trace::parse(format!("seconds,level_mm\n{rows}").as_bytes()).unwrap_err()
            );
            assert!(error.contains(clue), "{error}");
        }
        assert!(Trace::parse(b"0,1\n5,2").is_err());
    }

    #[test]
    fn a_level_of_four_digits_shows_that_the_others_have_decimals() {
        let trace = |rows| Trace::parse(format!("seconds,level_mm\n{rows}").as_bytes()).unwrap();
        assert_eq!(trace("0,990.000\n5,1010.000\n9,9.000"), trace("0,990\n5,1010\n9,9"));
        assert!(Trace::parse(b"seconds,level_mm\n0,0.000\n5,-9999.000\n9,3.000").is_err());
    }
}
