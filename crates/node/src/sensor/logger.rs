//! The rows of a logger's file. Nobody is there to mend it, so a bad row costs that row alone.
//!
//! A row whose time can be read, but not its level, is a missing level. Any other bad row is left out.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};

use super::trace::{Columns, Row, Trace};
use crate::table;

/// The year 2286. A row that was torn in its time runs into the next row's, and gives more than this.
const LATEST_MS: i64 = 10_000_000_000_000;
/// So many of its first rows show how a logger writes.
const TELLING_ROWS: usize = 100;

/// The rows that count, and what is wrong with the last that does not.
pub(super) fn read(text: &str) -> Result<(Trace, Option<String>)> {
    // A logger that has just begun its file has not even written the header.
    if text.trim().is_empty() {
        return Ok(Default::default());
    }
    let (columns, lines) = Columns::read(text)?;
    let usual = usual_width(text)?;
    let (mut rows, mut last_bad) = (Vec::<Row>::new(), None);
    for line in lines {
        let table::Row { line, cells } = match line {
            Ok(row) => row,
            Err(bad) => {
                last_bad = Some(bad.to_string());
                continue;
            }
        };
        let mut note = |cause: &anyhow::Error| last_bad = Some(format!("line {line}: {cause:#}"));
        let Ok(offset_ms) = time_ms(&columns, &cells, usual).inspect_err(&mut note) else {
            continue;
        };
        let value = columns.value(&cells).inspect_err(&mut note).unwrap_or(None);
        // What was written later counts: the logger's clock may have been put right.
        let earlier = rows.partition_point(|it| it.offset_ms <= offset_ms);
        if earlier < rows.len() {
            note(&anyhow::anyhow!("`seconds` goes backwards, so the rows dated later are void"));
        }
        rows.truncate(earlier);
        rows.push(Row { offset_ms, value });
    }
    Ok((Trace::from_rows(rows), last_bad))
}

/// How many cells this logger writes, since some leave out their last columns. The header wins a tie.
fn usual_width(text: &str) -> Result<usize> {
    let (columns, lines) = Columns::read(text)?;
    let mut counts = BTreeMap::from([(columns.count, 1)]);
    for row in lines.flatten().take(TELLING_ROWS) {
        *counts.entry(row.cells.len()).or_default() += 1;
    }
    let commonest = counts.into_iter().max_by_key(|&(width, rows)| (rows, width == columns.count));
    Ok(commonest.map_or(columns.count, |(width, _)| width))
}

/// Of a row that is whole.
fn time_ms(columns: &Columns, cells: &[String], usual: usize) -> Result<i64> {
    let is_cut = cells.len() < usual.min(columns.count) && cells.len() == columns.level + 1;
    ensure!(!is_cut, "it has fewer fields than usual, so its level may be cut short");
    let is_split = cells.len() > usual
        && matches!(cells.get(columns.level..), Some([before, after, ..])
            if matches!(before.parse(), Ok(-999..=999))
                && after.starts_with(|it: char| it.is_ascii_digit()));
    ensure!(!is_split, "it has more fields than usual, so a comma may have split its level");
    let offset_ms = columns.offset_ms(cells)?;
    ensure!(offset_ms < LATEST_MS, "it is dated centuries in the future, or in milliseconds");
    Ok(offset_ms)
}
