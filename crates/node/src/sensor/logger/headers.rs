//! Which lines of a logger's file are new headers.
//!
//! A header that is overlooked gives false levels, and a line that is taken for one only costs reports. So a line
//! that names a column is a new header, unless what stands above explains it: as a row, as a copy of the header
//! that a power cut may have torn, as the header's units, or as the end of a remark.

use super::UNIX_TIMES_FROM;
use crate::sensor::trace::{COLUMNS, Columns};
use crate::table::{keyword, rough_cells};

/// What a power cut, or a program that begins a file, may leave before a line.
const FILLERS: [char; 2] = ['\0', '\u{feff}'];

/// Cuts the text above each new header. Gives each part with the number of lines above it.
pub(super) fn parts(text: &str) -> Vec<(usize, &str)> {
    let (mut parts, mut start, mut end, mut lines_above) = (Vec::new(), 0, 0, 0);
    let mut above = Above::default();
    for (number, written) in text.split_inclusive('\n').enumerate() {
        let (line, after) = (written.trim_start_matches(FILLERS), end + written.len());
        if above.take(line, &text[after..]) {
            parts.push((lines_above, &text[start..end]));
            (start, lines_above) = (after - line.len(), number);
        }
        end = after;
    }
    parts.push((lines_above, &text[start..]));
    parts
}

#[derive(Default)]
struct Above<'a> {
    header: Option<&'a str>,
    /// Only empty lines and comments have followed the header, or a copy of it.
    may_give_units: bool,
    is_in_a_remark: bool,
}

impl<'a> Above<'a> {
    /// Whether the next line is a new header.
    fn take(&mut self, written: &'a str, below: &str) -> bool {
        let line = written.trim();
        let first = rough_cells(line).next().unwrap_or_default();
        if line.is_empty() || first.starts_with('#') && first != "#" {
            return false;
        }
        let has_an_odd_quote = !line.matches('"').count().is_multiple_of(2);
        let may_be_no_header = self.may_give_units || self.is_in_a_remark && has_an_odd_quote;
        let is_a_copy = self.header.is_some_and(|it| is_a_copy(line, it, below));
        let is_new = !is_a_copy
            && rough_cells(line).any(is_a_name)
            && (!may_be_no_header || Columns::read(written).is_ok())
            && !has_a_row(line, self.header);
        self.may_give_units = is_new || is_a_copy;
        self.is_in_a_remark = !self.may_give_units && self.is_in_a_remark != has_an_odd_quote;
        if is_new {
            self.header = Some(line);
        }
        is_new
    }
}

fn is_a_name(cell: &str) -> bool {
    cell.starts_with(char::is_alphabetic) && COLUMNS.contains(&&*keyword(cell))
}

fn is_a_number(cell: &str) -> bool {
    cell.parse::<f64>().is_ok()
}

/// In any spelling, or after a torn line.
fn is_a_copy(line: &str, header: &str, below: &str) -> bool {
    let letters = |text| keyword(text).replace(['"', '_'], "");
    // A torn row of words looks like new first columns, but would put something less in the place of the time.
    let has_new_columns = || {
        let first_ms = |header| below.lines().take(3).find_map(|it| Some(row(header, it)?.0));
        !rough_cells(line).any(is_a_number) && first_ms(line) > first_ms(header)
    };
    line.ends_with(header) && !has_new_columns()
        || rough_cells(line).any(is_a_name) && letters(line) == letters(header)
}

/// Whether the line is a row, which may be damaged or follow a torn copy of the header, or is that copy alone.
fn has_a_row(line: &str, header: Option<&str>) -> bool {
    let cells = || rough_cells(line);
    // A torn row may have run into the first name.
    let names_both = COLUMNS.iter().all(|name| cells().any(|it| keyword(it).ends_with(name)));
    if !names_both && cells().take_while(|it| !is_a_name(it)).any(is_a_number) {
        return true;
    }
    let Some(header) = header else { return false };
    let runs_into_a_name = |cell: &str| {
        let name = cell.trim_start_matches(|it: char| it.is_ascii_digit() || it == '.');
        name != cell && is_a_name(name)
    };
    if row(header, line).is_some() {
        return !(names_both && cells().any(runs_into_a_name));
    }
    let shared = line.bytes().zip(header.bytes()).take_while(|(a, b)| a == b).count();
    let mut tears = (1..=shared).filter_map(|at| line.split_at_checked(at));
    tears.any(|(torn, rest)| {
        let rest = rest.trim_start_matches(FILLERS);
        // A new header may call its columns by small numbers.
        let may_be_a_header = names_both || rough_cells(torn).last() == Some("");
        rest.is_empty()
            || row(header, rest).is_some_and(|(time_ms, has_a_value)| {
                has_a_value && (!may_be_a_header || time_ms / 1000 >= UNIX_TIMES_FROM.into())
            })
    })
}

/// The time that this header finds in the line, and whether it finds a level or the lack of one.
fn row(header: &str, line: &str) -> Option<(i64, bool)> {
    let text = format!("{header}\n{line}");
    let (columns, mut lines) = Columns::read(&text).ok()?;
    let cells = lines.next()?.ok()?.cells;
    Some((columns.offset_ms(&cells).ok()?, columns.value(&cells).is_ok()))
}
