//! The rows of a logger's file. Nobody is there to mend it, so a bad row costs that row alone.
//!
//! A row whose time can be read, but not its level, is a missing level. Any other bad row is left out.
//! A logger with a new program may append a new header, which holds for the rows below it.

use std::ops::RangeInclusive;

use anyhow::{Result, anyhow, ensure};

use self::doubt::{Doubt, Last};
use self::headers::parts;
use super::trace::{Columns, Line, Row, Trace};
use crate::measurement::{has_value, is_no_data_code, parse_whole_mm};

/// The year 2286. A row that was torn in its time runs into the next row's, and gives more than this.
const LATEST_MS: i64 = 10_000_000_000_000;
/// A level from here on is the Unix time of a row that has run into this one.
const UNIX_TIMES_FROM: i32 = 1_000_000_000;
/// So many rows above a row show how the logger writes.
const TELLING_ROWS: usize = 5;
/// A row of any width is believed if its level is within this of the last.
const NEAR_MM: u32 = 100;
/// A cut or a split leaves a tenth of a level at most, and the river may have doubled since the last.
const LEAP: u32 = 5;

/// The rows that count, and what is wrong with the last that does not.
pub(super) fn read(text: &str) -> Result<(Trace, Option<String>)> {
    read_after(text, None)
}

/// The last level that was read before this text, and the times that are near it.
pub(super) type Earlier = (i32, RangeInclusive<i64>);

/// The same. The `earlier` level shows whether the first row is cut short.
pub(super) fn read_after(text: &str, earlier: Option<Earlier>) -> Result<(Trace, Option<String>)> {
    // A logger that has just begun its file has not even written the header.
    if text.trim().is_empty() {
        return Ok(Default::default());
    }
    let (mut log, mut outcome) =
        (Log { earlier, ..Log::default() }, Err(anyhow!("it has no header")));
    for (lines_above, part) in parts(text) {
        outcome = outcome.or(log.read_part(part, lines_above));
    }
    outcome.map(|()| (Trace::from_rows(log.rows), log.last_bad))
}

#[derive(Default)]
struct Log {
    rows: Vec<Row>,
    /// Of the last row that counted and had a level.
    last_mm: Option<i32>,
    earlier: Option<Earlier>,
    last: Option<Last>,
    last_bad: Option<String>,
}

impl Log {
    /// Fails for the title above the first header.
    fn read_part(&mut self, text: &str, lines_above: usize) -> Result<()> {
        let ((columns, rows), mut widths) = (Columns::read(text)?, Vec::new());
        let (mut lines, mut rows) = (text.lines().zip(1..), rows.peekable());
        let header = lines.next().map_or("", |(header, _)| header.trim_end());
        let mut doubt = Doubt::below(header, lines_above + 1);
        for (written, line) in lines {
            let begins_here =
                |row: &Line| row.as_ref().map_or_else(|it| it.line, |it| it.line) <= line;
            let added = rows.next_if(begins_here).map(|row| match row {
                Ok(row) => self.add(&columns, row.cells, &mut widths, &mut doubt),
                Err(bad) => Err(anyhow!(bad.cause)),
            });
            doubt.take(written, lines_above + line, matches!(added, Some(Ok(()))));
            if let Some(Err(cause)) = added {
                self.note(lines_above + line, format_args!("{cause:#}"));
            }
        }
        Ok(())
    }

    fn note(&mut self, line: usize, cause: impl std::fmt::Display) {
        self.last_bad = Some(format!("line {line}: {cause}"));
    }

    /// Fails if the row is bad, even if it counts in part. `widths` are those of the rows above.
    fn add(
        &mut self,
        columns: &Columns,
        cells: Vec<String>,
        widths: &mut Vec<usize>,
        doubt: &mut Doubt,
    ) -> Result<()> {
        let offset_ms = columns.offset_ms(&cells)?;
        ensure!(offset_ms < LATEST_MS, "it is dated centuries in the future, or in milliseconds");
        let read = columns.value(&cells);
        let value = read.as_ref().ok().copied().flatten();
        let level_mm = value.filter(|it| !is_no_data_code(*it));
        let above = &widths[widths.len().saturating_sub(TELLING_ROWS)..];
        let earlier = self.earlier.as_ref().filter(|(_, times_ms)| times_ms.contains(&offset_ms));
        let last_mm = self.last_mm.or(earlier.map(|(level_mm, _)| *level_mm));
        let is_damaged = is_damaged(columns, &cells, above, level_mm.zip(last_mm));
        widths.push(cells.len());
        ensure!(
            !is_damaged,
            "it has more or fewer fields than usual, so its level may be cut, split or another row's time"
        );
        let is_a_time = value.is_some_and(|it| (UNIX_TIMES_FROM..i32::MAX).contains(&it));
        ensure!(!is_a_time, "it has run into the next row");
        doubt.check(&cells, level_mm, self.last.as_ref())?;
        let may_be_cut = |new: i32| self.last_mm.is_some_and(|old| old != new && dwarfs(old, new));
        if let Some(level_mm) = level_mm.filter(|it| !may_be_cut(*it)) {
            self.last = Some(Last { level_mm, cells });
        }
        self.last_mm = level_mm.or(self.last_mm);
        // What was written later counts: the logger's clock may have been put right.
        let earlier = self.rows.partition_point(|it| it.offset_ms <= offset_ms);
        let is_in_order = earlier == self.rows.len();
        self.rows.truncate(earlier);
        self.rows.push(Row { offset_ms, value });
        ensure!(is_in_order, "`seconds` goes backwards, so the rows dated later are void");
        read.map(drop)
    }
}

/// Whether the row is narrower or wider than all those just `above`, and has a level that shows damage.
/// `levels_mm` are its own and the last. The next row of that width always counts.
fn is_damaged(
    columns: &Columns,
    cells: &[String],
    above: &[usize],
    levels_mm: Option<(i32, i32)>,
) -> bool {
    let next = cells.get(columns.level + 1);
    let is_short =
        next.is_none() && above.iter().chain([&columns.count]).all(|&it| cells.len() < it);
    // A remark is neither the rest of a split level nor the next row's level.
    let is_wide = above.iter().max().is_some_and(|&it| cells.len() > it)
        && next.is_some_and(|it| !(has_value(it) && it.starts_with(char::is_alphabetic)));
    let Some((new, old)) = levels_mm else {
        // A cut level and the next row's time make a number that is too long.
        let is_digits = cells[columns.level].bytes().all(|it| it.is_ascii_digit());
        return is_wide && is_digits && columns.value(cells).is_err();
    };
    let next_is_the_level = || {
        let next_mm = next.and_then(|it| parse_whole_mm(it).ok());
        next_mm.is_some_and(|it| it.abs_diff(old) <= NEAR_MM)
    };
    new.abs_diff(old) > NEAR_MM
        && ((is_short || is_wide) && dwarfs(old, new)
            || is_wide && (dwarfs(new, old) || next_is_the_level()))
}

fn dwarfs(large_mm: i32, small_mm: i32) -> bool {
    large_mm.unsigned_abs() / LEAP >= small_mm.unsigned_abs()
}

#[cfg(test)]
mod crossed_tests;
mod doubt;
#[cfg(test)]
mod habit_tests;
mod headers;
#[cfg(test)]
mod mishap_tests;
