//! Whether a logger's columns are still those of the header in force.
//!
//! Words cannot tell a remark from a header that is torn, marked as a comment or in other terms. So after
//! any line with words, the next row with a level decides: either its numbers are in their old places, or
//! no row counts until the next header. The more the line looks like a header, the clearer that must be.

use std::collections::BTreeSet;

use anyhow::{Result, bail};

use super::headers::{
    is_a_header, is_a_number, is_a_unix_time, is_made_of_starts, places, without_torn_copies,
};
use super::{LEAP, NEAR_MM, dwarfs};
use crate::measurement::has_value;
use crate::sensor::trace::COLUMNS;
use crate::table::{keyword, rough_cells};

/// A river near its gauge's zero changes fivefold by a ripple.
const RIPPLE_MM: u32 = 10;
const DAY_S: f64 = 86_400.0;

/// The last row that counted and had a level, unless that level may have been cut short.
pub(super) struct Last {
    pub level_mm: i32,
    pub cells: Vec<String>,
}

pub(super) struct Doubt<'a> {
    header: &'a str,
    time_at: usize,
    level_at: usize,
    /// The lines with words since the last level.
    lines: Vec<Words<'a>>,
    /// The line below which no row counts.
    void_below: Option<usize>,
}

struct Words<'a> {
    /// In the file, counted from 1.
    line: usize,
    cells: Vec<&'a str>,
    /// It begins as another header would, so it may be torn, and narrower than its rows.
    is_a_new_start: bool,
    moves_the_level: bool,
}

/// How a line looks as the header of the next row.
#[derive(Clone, Copy, PartialEq)]
enum Look {
    /// It has a time, as a bad row has.
    Dated,
    Undated,
    /// It is undated, and has `level_mm` in a new place.
    NamesTheLevel,
}

impl<'a> Doubt<'a> {
    /// The header's first cell may be what a power cut has left before the true header.
    pub fn below(header: &'a str, line: usize) -> Self {
        let [time_at, level_at] = places(header).map(Option::unwrap_or_default);
        let cells = rough_cells(header).skip(1).collect();
        let lines = vec![Words { line, cells, is_a_new_start: false, moves_the_level: false }];
        Self { header, time_at, level_at, lines, void_below: None }
    }

    /// Takes each line below the header, once it has been tried as a row.
    pub fn take(&mut self, written: &'a str, line: usize) {
        if !rough_cells(written).any(is_a_word) {
            return;
        }
        let text = without_torn_copies(written, self.header);
        let (cells, [time_at, level_at]) = (Vec::from_iter(rough_cells(text)), places(text));
        let name = cells.get(self.level_at).map(|it| keyword(it)).unwrap_or_default();
        let is_no_wider = cells.len() <= rough_cells(self.header).count();
        let before_a_row = text.split(char::is_numeric).next().unwrap_or_default().trim_end();
        // A shorter start of the header may as well be that of a new one.
        let is_a_copy = || {
            rough_cells(before_a_row).nth(self.level_at).is_some_and(|it| !it.is_empty())
                && is_made_of_starts(before_a_row, &[self.header])
        };
        let keeps_the_time = time_at == Some(self.time_at);
        let keeps_the_level = level_at == Some(self.level_at);
        let has_only_names = keeps_the_time && !cells.iter().any(|it| is_a_number(it));
        if text.trim_end().ends_with(self.header) {
            (self.lines, self.void_below) = (Vec::new(), None);
        } else if has_only_names && keeps_the_level && is_a_header(text) {
            *self = Self { header: self.header, ..Self::below(text, line) };
        } else if level_at.is_none() && is_no_wider && is_millimetres(&name) {
            // A line of units.
        } else if level_at.is_none() && has_only_names && is_a_name(&name) && !is_a_copy() {
            // The line says itself that the column is another, which may well be near the level.
            self.void_below.get_or_insert(line);
        } else {
            let is_a_new_start = keeps_the_time && !is_a_copy();
            let moves_the_level = level_at.is_some() && !(keeps_the_level && is_no_wider);
            self.lines.push(Words { line, cells, is_a_new_start, moves_the_level });
        }
    }

    /// Fails if the row may be another header's.
    pub fn check(
        &mut self,
        row: &[String],
        level_mm: Option<i32>,
        last: Option<&Last>,
    ) -> Result<()> {
        if let Some(level_mm) = level_mm {
            let lines = std::mem::take(&mut self.lines);
            let is_a_header = |words: &&Words| {
                self.look(words, row, last).is_some_and(|look| match last {
                    Some(last) => self.have_changed(look, last, row, level_mm),
                    None => look == Look::NamesTheLevel,
                })
            };
            self.void_below = self.void_below.or(lines.iter().find(is_a_header).map(|it| it.line));
        }
        let Some(line) = self.void_below else { return Ok(()) };
        bail!("line {line} may be a header with other columns, so the rows below it are void")
    }

    /// `None` if the line cannot be this row's header.
    fn look(&self, words: &Words, row: &[String], last: Option<&Last>) -> Option<Look> {
        let cells = &words.cells;
        // Some loggers end each row with a separator, but not the header.
        let widest = last.map_or(0, |it| it.cells.len()).max(row.len());
        let has_a_spare = widest > rough_cells(self.header).count()
            && row.last().is_some_and(String::is_empty)
            && cells.last() != Some(&"");
        let width = row.len() - usize::from(has_a_spare);
        // A header or a row may follow a torn line, so it is the line's end that counts.
        let end = &cells[cells.len().saturating_sub(width)..];
        let is_a_time = |cell: &&str| ends_in_a_time_near(cell, &row[self.time_at]);
        let is_dated =
            end.iter().any(is_a_time) || end.get(self.time_at).is_some_and(|it| is_a_number(it));
        let mut after_the_time = cells.iter().rev().take_while(|it| !is_a_time(it));
        let time_at = end.iter().position(|it| keyword(it) == COLUMNS[0]);
        if is_dated && !words.is_a_new_start {
            // A header has a different name over each number.
            let rows = [row, last.map_or(row, |it| &it.cells)];
            let has_a_number =
                |at: usize| rows.iter().any(|it| it.get(at).is_some_and(|it| is_a_number(it)));
            let names =
                end.iter().enumerate().filter(|(at, it)| is_a_word(it) && has_a_number(*at));
            (BTreeSet::from_iter(names.map(|(_, it)| it)).len() > 1).then_some(Look::Dated)
        } else if words.moves_the_level
            && after_the_time.any(|it| keyword(it) == COLUMNS[1])
            // The header in force finds no time in the rows of one that moves the time.
            && time_at.is_none_or(|at| at == self.time_at)
        {
            Some(Look::NamesTheLevel)
        } else {
            let has_names = time_at.is_some() || end.iter().filter(|it| is_a_word(it)).count() > 1;
            (words.is_a_new_start || has_names && end.len() == width).then_some(Look::Undated)
        }
    }

    /// Whether the level may have a new unit, or may have gone to another column.
    fn have_changed(&self, look: Look, last: &Last, row: &[String], level_mm: i32) -> bool {
        let step_mm = level_mm.abs_diff(last.level_mm);
        let has_leapt = step_mm > RIPPLE_MM
            && (dwarfs(level_mm, last.level_mm) || dwarfs(last.level_mm, level_mm));
        let may_be_the_level = |at: usize| {
            let [before, now] = [&last.cells[..], row].map(|it| number(it.get(at)?));
            let [old, new] = [last.level_mm, level_mm].map(|it| Some(f64::from(it)));
            let (from, to) = (distance(old, now), distance(before, new));
            let (nearer, further) = (from.min(to), if now.is_some() { from.max(to) } else { to });
            let (own_step, step) = (distance(before, now), f64::from(step_mm));
            match look {
                // The two numbers have plainly changed places.
                Look::Dated => further + f64::from(NEAR_MM) < own_step.min(step),
                // One of them is nearer to the other's last number than either is to its own.
                Look::Undated => nearer < own_step && nearer <= step,
                // Nothing shows that the column is not the level's.
                Look::NamesTheLevel if before.or(now).is_none() => {
                    row.get(at).is_some_and(|it| !has_value(it))
                }
                Look::NamesTheLevel => nearer <= step.max(f64::from(LEAP) * own_step),
            }
        };
        let columns = 0..row.len().max(last.cells.len());
        look != Look::Dated && has_leapt
            || columns
                .filter(|at| ![self.time_at, self.level_at].contains(at))
                .any(may_be_the_level)
    }
}

fn number(cell: &str) -> Option<f64> {
    cell.parse().ok().filter(|it: &f64| it.is_finite())
}

fn distance(a: Option<f64>, b: Option<f64>) -> f64 {
    a.zip(b).map_or(f64::INFINITY, |(a, b)| (a - b).abs())
}

fn is_a_word(cell: &str) -> bool {
    cell.contains(char::is_alphabetic) && !is_a_number(cell)
}

/// A torn word may have run into it.
fn ends_in_a_time_near(cell: &str, next: &str) -> bool {
    let end = cell.get(cell.len().saturating_sub(next.len())..);
    is_a_unix_time(next) && distance(end.and_then(number), number(next)) < DAY_S
}

/// A name with digits may be a torn one that has run into a row.
fn is_a_name(cell: &str) -> bool {
    !cell.is_empty() && !cell.contains(char::is_numeric)
}

fn is_millimetres(cell: &str) -> bool {
    ["mm", "millim"].iter().any(|it| cell.trim_start_matches(['(', '[']).starts_with(it))
}
