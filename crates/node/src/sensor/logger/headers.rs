//! Which lines of a logger's file are new headers.
//!
//! A header that is overlooked gives false levels, and a line that is taken for one only costs reports. So a line
//! that names a column is a new header, unless the lines around it show that it is none: that it is a row, a copy
//! of the header that a power cut may have torn, the header's units, or the end of a remark.

use super::UNIX_TIMES_FROM;
use crate::sensor::trace::{COLUMNS, Columns};
use crate::table::{keyword, rough_cells};

/// What a power cut, or a program that begins a file, may leave before a line.
const FILLERS: [char; 2] = ['\0', '\u{feff}'];
/// A number that is this near the next row's Unix time is a time, and no part of a name.
const NEAR_S: u64 = 86_400;

/// Cuts the text above each new header. Gives each part with the number of lines above it.
pub(super) fn parts(text: &str) -> Vec<(usize, &str)> {
    let (mut parts, mut start, mut end, mut lines_above) = (Vec::new(), 0, 0, 0);
    let mut above = Above::default();
    for (number, written) in text.split_inclusive('\n').enumerate() {
        let (line, after) = (written.trim_start_matches(FILLERS), end + written.len());
        let line = above.header.and_then(|it| after_a_torn_copy(line, it)).unwrap_or(line);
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
            let is_new = self.header.is_some_and(|it| moves_a_column(line, it));
            if is_new {
                self.header = Some(line);
            }
            return is_new;
        }
        let has_an_odd_quote = !line.matches('"').count().is_multiple_of(2);
        let gives_units = self.may_give_units && self.header.is_some_and(|it| are_units(line, it));
        let may_be_no_header = gives_units || self.is_in_a_remark && has_an_odd_quote;
        let is_a_copy = self.header.is_some_and(|it| is_a_copy(line, it, below));
        let is_new = !is_a_copy
            && rough_cells(line).any(is_a_name)
            && (!may_be_no_header || Columns::read(written).is_ok())
            && !has_a_row(line, self.header)
            && !self.header.is_some_and(|it| is_disproved(line, it, below));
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

/// Of `seconds` and `level_mm`.
fn places(line: &str) -> [Option<usize>; 2] {
    COLUMNS.map(|name| rough_cells(line).position(|it| keyword(it) == name))
}

/// Such a comment may be a header, so no row below it can be believed.
fn moves_a_column(comment: &str, header: &str) -> bool {
    let [new, old] = [comment, header].map(|it| places(it.trim_start_matches('#')));
    !new.contains(&None) && new != old
}

/// Any other word in the level's place may be a new column's name.
fn are_units(line: &str, header: &str) -> bool {
    let unit = places(header)[1].and_then(|at| rough_cells(line).nth(at)).map(keyword);
    unit.is_some_and(|unit| {
        let unit = unit.trim_start_matches(['(', '[']);
        unit.is_empty() || unit.starts_with("mm") || unit.starts_with("millim")
    })
}

/// The rest of a line that begins as the header does, and then begins anew with a column's name.
fn after_a_torn_copy<'a>(line: &'a str, header: &str) -> Option<&'a str> {
    tears(line, header).find_map(|(torn, rest)| {
        let name = rough_cells(rest).next().filter(|it| is_a_name(it))?;
        let is_anew =
            rough_cells(torn).last() != Some("") || rough_cells(torn).any(|it| it == name);
        let is_in_the_header =
            header[torn.len()..].trim_start_matches([' ', '"']).starts_with(name);
        (is_anew && !is_in_the_header).then_some(rest)
    })
}

/// Each way to cut the line into a start of the header and a rest.
fn tears<'a>(line: &'a str, header: &str) -> impl Iterator<Item = (&'a str, &'a str)> + use<'a> {
    let shared = line.bytes().zip(header.bytes()).take_while(|(a, b)| a == b).count();
    let tears = (1..=shared).filter_map(|at| line.split_at_checked(at));
    tears.map(|(torn, rest)| (torn, rest.trim_start_matches(FILLERS)))
}

/// Whether the next row shows that a line which names only one column is not its header.
fn is_disproved(line: &str, header: &str, below: &str) -> bool {
    let ([Some(at), None] | [None, Some(at)]) = places(line) else { return false };
    let next = below.lines().take(3).find_map(|it| Some((it, row(header, it)?.0 / 1000)));
    let Some((next, next_s)) = next else { return false };
    let is_a_time = |digits: &str| {
        // A torn row's digits may stand before the time.
        let time_s = digits[digits.len().saturating_sub(10)..].parse::<i64>();
        time_s.is_ok_and(|it| it.abs_diff(next_s) <= NEAR_S)
    };
    let has_a_time = |text: &str| text.split(|it: char| !it.is_ascii_digit()).any(is_a_time);
    let under_the_name = rough_cells(next).nth(at).unwrap_or_default();
    let misplaces_the_time = places(line)[0].is_some()
        && !has_a_time(under_the_name)
        && rough_cells(line).any(is_a_number);
    is_a_name(under_the_name)
        || next_s >= UNIX_TIMES_FROM.into()
            && (rough_cells(line).skip(at).any(has_a_time) || misplaces_the_time)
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
    tears(line, header).any(|(torn, rest)| {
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
