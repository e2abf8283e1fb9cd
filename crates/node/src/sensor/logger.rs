//! The rows of a logger's file. Nobody is there to mend it, so a bad row costs that row alone.
//!
//! A row whose time can be read, but not its level, is a missing level. Any other bad row is left out.
//! A logger with a new program may append a new header, which holds for the rows below it.

use anyhow::{Result, anyhow, ensure};

use super::trace::{COLUMNS, Columns, Row, Trace};
use crate::measurement::has_value;
use crate::table;

/// The year 2286. A row that was torn in its time runs into the next row's, and gives more than this.
const LATEST_MS: i64 = 10_000_000_000_000;
/// A level from here on is the Unix time of a row that has run into this one.
const UNIX_TIMES_FROM: i32 = 1_000_000_000;
/// So many rows above a row show how the logger writes.
const TELLING_ROWS: usize = 5;
/// A row of an unusual width is believed if its level is within this, and a tenth, of the last row's.
const NEAR_MM: u32 = 100;

/// The rows that count, and what is wrong with the last that does not.
pub(super) fn read(text: &str) -> Result<(Trace, Option<String>)> {
    // A logger that has just begun its file has not even written the header.
    if text.trim().is_empty() {
        return Ok(Default::default());
    }
    let (mut log, mut outcome) = (Log::default(), Err(anyhow!("it has no header")));
    for (lines_above, part) in parts(text) {
        let read = log.read_part(part, lines_above);
        if let (Ok(()), Err(cause)) = (&outcome, &read) {
            log.note(lines_above + 1, format_args!("the rows below it are void: {cause}"));
        }
        outcome = outcome.or(read);
    }
    outcome.map(|()| (Trace::from_rows(log.rows), log.last_bad))
}

/// Cuts the text above each new header. Gives each part with the number of lines above it.
fn parts(text: &str) -> Vec<(usize, &str)> {
    let (mut parts, mut start, mut end, mut lines_above) = (Vec::new(), 0, 0, 0);
    let mut header: Option<&str> = None;
    for (number, line) in text.split_inclusive('\n').enumerate() {
        let names = line.trim();
        // A power cut may tear a repeated header, or the row before it.
        let is_repeat = header.is_some_and(|it| names.ends_with(it) || it.starts_with(names));
        if !is_repeat && table::names_any(line, &COLUMNS) {
            let has_units = header.is_some() && number == lines_above + 1;
            if !has_units || Columns::read(line).is_ok() {
                parts.push((lines_above, &text[start..end]));
                (start, lines_above, header) = (end, number, Some(names));
            }
        }
        end += line.len();
    }
    parts.push((lines_above, &text[start..]));
    parts
}

#[derive(Default)]
struct Log {
    rows: Vec<Row>,
    last_bad: Option<String>,
}

impl Log {
    /// Fails if the header lacks a column.
    fn read_part(&mut self, text: &str, lines_above: usize) -> Result<()> {
        let ((columns, lines), mut widths) = (Columns::read(text)?, Vec::new());
        for line in lines {
            match line {
                Ok(table::Row { line, cells }) => {
                    if let Err(cause) = self.add(&columns, &cells, &mut widths) {
                        self.note(lines_above + line, format_args!("{cause:#}"));
                    }
                }
                Err(bad) => self.note(lines_above + bad.line, bad.cause),
            }
        }
        Ok(())
    }

    fn note(&mut self, line: usize, cause: impl std::fmt::Display) {
        self.last_bad = Some(format!("line {line}: {cause}"));
    }

    /// Fails if the row is bad, even if it counts in part. `widths` are those of the rows above.
    fn add(&mut self, columns: &Columns, cells: &[String], widths: &mut Vec<usize>) -> Result<()> {
        let offset_ms = columns.offset_ms(cells)?;
        ensure!(offset_ms < LATEST_MS, "it is dated centuries in the future, or in milliseconds");
        let is_odd = has_an_odd_width(columns, cells, widths);
        widths.push(cells.len());
        let read = columns.value(cells);
        let value = read.as_ref().ok().copied().flatten();
        let last = self.rows.last().and_then(|it| it.value);
        let is_near =
            |(new, old): (i32, i32)| new.abs_diff(old) <= NEAR_MM.min(old.unsigned_abs() / 10);
        ensure!(
            !is_odd || value.zip(last).is_some_and(is_near),
            "it has more or fewer fields than usual, so its level may be cut, split or another row's time"
        );
        let is_a_time = value.is_some_and(|it| (UNIX_TIMES_FROM..i32::MAX).contains(&it));
        ensure!(!is_a_time, "it has run into the next row");
        // What was written later counts: the logger's clock may have been put right.
        let earlier = self.rows.partition_point(|it| it.offset_ms <= offset_ms);
        let is_in_order = earlier == self.rows.len();
        self.rows.truncate(earlier);
        self.rows.push(Row { offset_ms, value });
        ensure!(is_in_order, "`seconds` goes backwards, so the rows dated later are void");
        read.map(drop)
    }
}

/// Whether the row's width, beside those of the rows just above it, puts its level in doubt.
fn has_an_odd_width(columns: &Columns, cells: &[String], widths: &[usize]) -> bool {
    let above = &widths[widths.len().saturating_sub(TELLING_ROWS)..];
    let votes =
        |width: &&usize| (above.iter().filter(|it| it == width).count(), **width == columns.count);
    let Some(&usual) = above.iter().max_by_key(votes) else { return false };
    match cells.get(columns.level + 1) {
        None => cells.len() < usual.min(columns.count),
        // A remark is neither the rest of a split level nor the next row's level.
        Some(next) => {
            cells.len() > usual && !(has_value(next) && next.starts_with(char::is_alphabetic))
        }
    }
}
