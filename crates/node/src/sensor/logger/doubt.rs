//! Whether a logger's columns are still those of the header in force.
//!
//! Its words cannot tell a remark from a header that is torn, marked as a comment or in other terms. So any
//! line that may be a header leaves the columns in doubt, and the next row with a level settles it: either
//! that row bears the columns out, or no row counts until the next header. No row can outweigh a line that
//! itself gives the level's place to another column, since that column may well be near the level.

use anyhow::{Result, ensure};

use super::headers::{
    is_a_header, is_a_number, is_a_unix_time, is_made_of_starts, is_torn_after_the_levels_start,
    places, split_after_the_copy, without_torn_copies,
};
use super::{NEAR_MM, dwarfs};
use crate::sensor::trace::COLUMNS;
use crate::table::{keyword, rough_cells};

/// A river near its gauge's zero changes fivefold by a ripple.
const RIPPLE_MM: u32 = 10;

/// The last row that counted and had a level, unless that level may have been cut short.
pub(super) struct Last {
    pub level_mm: i32,
    pub cells: Vec<String>,
}

pub(super) struct Doubt<'a> {
    header: &'a str,
    /// The last line that may be a header, by its number in the file.
    line: usize,
    /// Rows of up to so many cells may belong to that line.
    width: usize,
    /// The same for what follows the time of a bad row. Here a row's empty cells count too.
    after_the_time: usize,
    /// That line has `level_mm` in another place.
    moves_the_level: bool,
    /// A bad row with a time and words may be a dated header.
    is_dated: bool,
    is_void: bool,
}

impl<'a> Doubt<'a> {
    /// What a power cut has left before a header makes that header wider than its rows.
    pub fn below(header: &'a str, line: usize) -> Self {
        let width = rough_cells(header).count() - 1;
        Self {
            header,
            line,
            width,
            after_the_time: 0,
            moves_the_level: false,
            is_dated: false,
            is_void: false,
        }
    }

    /// Takes each line below the header, once it has been tried as a row.
    pub fn take(&mut self, written: &str, line: usize, is_a_sound_row: bool) {
        let is_a_word = |it: &&str| it.contains(char::is_alphabetic) && !is_a_number(it);
        let words = rough_cells(written).filter(is_a_word).count();
        if self.is_void && !is_a_header(without_torn_copies(written, self.header)) || words == 0 {
            return;
        }
        if displaces_the_level(without_torn_copies(written, self.header).trim_end(), self.header) {
            (self.is_void, self.line) = (true, line);
            return;
        }
        // A header may have followed a row that was torn after its level.
        if is_a_sound_row {
            return self.widen(words, line);
        }
        let (header, text) = (self.header, without_torn_copies(written, self.header).trim_end());
        let (cells, bare) = (Vec::from_iter(rough_cells(text)), text.trim_start_matches('#'));
        let ([time_at, level_at], named) = (places(header), places(bare));
        let has_a_number = cells.iter().any(|it| is_a_number(it));
        if text.ends_with(header) {
            *self = Self { width: 0, ..Self::below(header, line) };
            return;
        }
        let is_a_torn_copy = is_torn_after_the_levels_start(text, header);
        if is_a_header(text) && named == places(header) && !has_a_number {
            let width = if is_a_torn_copy { 0 } else { cells.len() - 1 };
            *self = Self { width, ..Self::below(header, line) };
            return;
        }
        let in_the_levels_place = level_at.and_then(|at| cells.get(at)).map(|it| keyword(it));
        let unit = in_the_levels_place.as_deref().unwrap_or_default();
        let unit = unit.trim_start_matches(['(', '[']);
        let gives_units = unit.starts_with("mm") || unit.starts_with("millim");
        let has_a_name = cells.iter().any(|it| COLUMNS.iter().any(|n| keyword(it).ends_with(n)));
        if gives_units && named[1].is_none() && cells.len() <= rough_cells(header).count() {
            return;
        }
        if is_a_torn_copy {
            // That is a whole word, so a new program is likelier to have written it than a power cut.
            if unit == "level" {
                self.widen(cells.len(), line);
            }
            return;
        }
        if let Some(at) = time_at.filter(|_| words > 1 && !has_a_name && is_dated(&cells, header)) {
            self.after_the_time = self.after_the_time.max(cells.len() - at - 1);
            self.is_dated = true;
            self.widen(0, line);
        } else if has_a_name || words > 1 {
            self.widen(if has_a_name { usize::MAX } else { cells.len() }, line);
        }
        if !has_a_number && !is_made_of_starts(text, &[header]) {
            self.moves_the_level |= named[1].is_some() && named[1] != level_at;
            // Such a header says itself that the column is another, which may well be near the level.
            // A name with digits may be a torn one that has run into a row.
            let is_renamed = !unit.is_empty() && !unit.contains(char::is_numeric);
            self.is_void |= places(text)[0] == time_at && is_renamed && named[1].is_none();
        }
    }

    fn widen(&mut self, width: usize, line: usize) {
        if width >= self.width {
            (self.width, self.line) = (width, line);
        }
    }

    /// Fails if the row may be another header's.
    pub fn check(
        &mut self,
        row: &[String],
        level_mm: Option<i32>,
        last: Option<&Last>,
    ) -> Result<()> {
        if let Some(level_mm) = level_mm.filter(|_| !self.is_void) {
            let is_borne_out =
                || last.map_or(!self.moves_the_level, |it| it.is_continued_by(row, level_mm));
            let width = row.iter().rposition(|it| !it.is_empty()).map_or(0, |at| at + 1);
            let may_belong = width <= self.width || row.len() <= self.after_the_time;
            let has_swapped = || last.is_some_and(|it| it.signs(row, level_mm) == [true; 3]);
            self.is_void = may_belong && !is_borne_out() || self.is_dated && has_swapped();
            self.is_dated = false;
            (self.width, self.after_the_time, self.moves_the_level) = (0, 0, false);
        }
        ensure!(
            !self.is_void,
            "line {} may be a header with other columns, so the rows below it are void",
            self.line
        );
        Ok(())
    }
}

/// Whether the line begins as a row does. After the first column, a small number may be a column's name.
fn is_dated(cells: &[&str], header: &str) -> bool {
    let is_a_time = |at: usize, cell: &str| is_a_unix_time(cell) || at == 0 && is_a_number(cell);
    places(header)[0].is_some_and(|at| cells.get(at).is_some_and(|it| is_a_time(at, it)))
}

/// Whether the line ends in a header that has `level_mm` in a new place and another name in the old, and
/// that leaves the time where it was. The header in force would read its rows without any error.
fn displaces_the_level(line: &str, header: &str) -> bool {
    let [time, level] = COLUMNS;
    let mentions = keyword(line).matches(level).count();
    if mentions == 0 || line.ends_with(header) || is_made_of_starts(line, &[header]) {
        return false;
    }
    let [Some(time_at), Some(level_at)] = places(header) else { return false };
    let has_a_torn_copy = mentions > 1;
    let line = if has_a_torn_copy { split_after_the_copy(line, header).1 } else { line };
    let cells = Vec::from_iter(rough_cells(line));
    let mut names = Vec::from_iter(cells.iter().map(|it| keyword(it)));
    if is_dated(&cells, header) {
        // The header begins after the torn row. A row of the usual width may have a column of names.
        let after_the_numbers = cells.iter().rposition(|it| is_a_number(it)).map_or(0, |at| at + 1);
        let start = match names.iter().rposition(|it| it.ends_with(time)) {
            Some(at) => at.checked_sub(time_at).filter(|it| *it > time_at),
            None => (cells.len() > rough_cells(header).count()).then_some(after_the_numbers),
        };
        names.drain(..start.unwrap_or(names.len()));
    }
    let is_torn_time = |at: usize| at + 1 == names.len() && time.starts_with(&names[at]);
    let moves_the_time = (0..names.len()).any(|at| {
        at != time_at && !names[at].is_empty() && (names[at] == time || is_torn_time(at))
    });
    // Numbers after the name are a row that has run into a torn remark.
    let is_named_here = |at: usize| at != time_at && !names[at..].iter().any(|it| is_a_number(it));
    !moves_the_time
        && names.iter().position(|it| it == level).is_some_and(is_named_here)
        && names.get(level_at).is_some_and(|it| !it.is_empty() && it != level)
}

impl Last {
    fn is_continued_by(&self, row: &[String], level_mm: i32) -> bool {
        self.signs(row, level_mm) == [false; 3]
    }

    /// Whether the level has leapt, is another column's number, and has turned up in another column.
    fn signs(&self, row: &[String], level_mm: i32) -> [bool; 3] {
        let step_mm = level_mm.abs_diff(self.level_mm);
        let has_leapt = step_mm > RIPPLE_MM
            && (dwarfs(level_mm, self.level_mm) || dwarfs(self.level_mm, level_mm));
        let has_the_level = |(at, cell): (usize, &String)| {
            let Ok(value) = cell.parse::<f64>() else { return false };
            let distance = |other: f64| (value - other).abs();
            let before = self.cells.get(at).and_then(|it| it.parse().ok());
            let own_step = before.map_or(f64::INFINITY, distance);
            distance(self.level_mm.into()) < own_step.min(step_mm.into())
        };
        let has_moved_here = |(at, before): (usize, &String)| {
            let is_near = |cell: &String| {
                cell.parse().is_ok_and(|it: f64| (it - f64::from(level_mm)).abs() <= NEAR_MM.into())
            };
            is_near(before) && !row.get(at).is_some_and(is_near)
        };
        let is_another = step_mm > NEAR_MM && self.cells.iter().enumerate().any(has_moved_here);
        [has_leapt, is_another, row.iter().enumerate().any(has_the_level)]
    }
}
