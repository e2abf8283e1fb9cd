//! Which lines of a logger's file are new headers: those that name both columns, and are no row.
//!
//! A header that is overlooked here, or misread, gives no false level, since it leaves the columns in `doubt`.

use super::UNIX_TIMES_FROM;
use crate::sensor::trace::{COLUMNS, Columns};
use crate::table::{keyword, rough_cells};

/// What a power cut, or a program that begins a file, may leave before a line.
const FILLERS: [char; 2] = ['\0', '\u{feff}'];
/// The search for a tear takes the square of a line's length.
const LONGEST_TORN_BYTES: usize = 2000;

/// Cuts the text above each new header. Gives each part with the number of lines above it.
pub(super) fn parts(text: &str) -> Vec<(usize, &str)> {
    let (mut parts, mut start, mut end, mut lines_above) = (Vec::new(), 0, 0, 0);
    let mut header = "";
    for (number, written) in text.split_inclusive('\n').enumerate() {
        let (line, after) = (without_torn_copies(written, header), end + written.len());
        if is_a_header(line) && is_new(line.trim_end(), header, &text[after..]) {
            parts.push((lines_above, &text[start..end]));
            (start, lines_above, header) = (after - line.len(), number, line.trim_end());
        }
        end = after;
    }
    parts.push((lines_above, &text[start..]));
    parts
}

fn has_both_names(line: &str) -> bool {
    let line = keyword(line);
    COLUMNS.iter().all(|name| line.contains(name))
}

pub(super) fn is_a_header(line: &str) -> bool {
    has_both_names(line) && Columns::read(line).is_ok()
}

pub(super) fn is_a_number(cell: &str) -> bool {
    cell.parse::<f64>().is_ok()
}

pub(super) fn is_a_unix_time(cell: &str) -> bool {
    cell.parse().is_ok_and(|it: f64| it >= UNIX_TIMES_FROM.into())
}

/// Of `seconds` and `level_mm`.
pub(super) fn places(line: &str) -> [Option<usize>; 2] {
    COLUMNS.map(|name| rough_cells(line).position(|it| keyword(it) == name))
}

fn is_new(line: &str, header: &str, below: &str) -> bool {
    let Some(time_at) = places(header)[0] else { return true };
    let is_a_row = rough_cells(line).nth(time_at).is_some_and(is_a_number);
    // Such a line may be a torn copy, and the header above reads its rows as well.
    let adds_nothing = time_ms(header, &blank_row(line)).is_some()
        && places(line) == places(header)
        && rough_cells(line).count() <= rough_cells(header).count();
    // A remark, or a copy after a torn row of words, would put something less in the place of the time.
    let [new_ms, old_ms] =
        [line, header].map(|header| below.lines().take(3).find_map(|it| time_ms(header, it)));
    let is_dated = |it: Option<i64>| it >= Some(1000 * i64::from(UNIX_TIMES_FROM));
    let loses_the_time =
        is_dated(old_ms) && !is_dated(new_ms) || line.ends_with(header) && new_ms <= old_ms;
    !(is_a_row || adds_nothing || loses_the_time || is_torn_after_the_levels_start(line, header))
}

/// Zeros, with this header's separator.
fn blank_row(header: &str) -> String {
    let separator = header.chars().find(|it| rough_cells(&it.to_string()).count() > 1);
    vec!["0"; rough_cells(header).count()].join(&String::from_iter(separator))
}

fn time_ms(header: &str, row: &str) -> Option<i64> {
    let text = format!("{header}\n{row}");
    let (columns, mut lines) = Columns::read(&text).ok()?;
    columns.offset_ms(&lines.next()?.ok()?.cells).ok()
}

/// The header that follows torn copies of itself or of the one `above`, or else the whole line.
pub(super) fn without_torn_copies<'a>(line: &'a str, above: &str) -> &'a str {
    let line = line.trim_start_matches(FILLERS);
    if !has_both_names(line) {
        return line;
    }
    let is_a_tear = |(torn, rest): &(&str, &str)| {
        let torn = torn.trim_end_matches(FILLERS);
        let first = rough_cells(rest).next().unwrap_or_default();
        // Two sound headers may begin alike, and one may begin with two like names.
        let is_visible = || {
            let is_within_a_cell = rough_cells(torn).last() != Some("");
            places(torn) != [None; 2]
                || !is_a_header(line)
                || is_within_a_cell && is_made_of_starts(torn, &[rest])
        };
        is_made_of_starts(torn, &[rest, above])
            && !above.replace('"', "").starts_with(&(torn.replace('"', "") + first))
            && is_a_header(rest)
            && is_visible()
    };
    let cuts = (1..line.len().min(LONGEST_TORN_BYTES)).filter_map(|at| line.split_at_checked(at));
    cuts.rev().find(is_a_tear).map_or(line, |(_, rest)| rest)
}

/// Cuts the line where it begins to differ from the header.
pub(super) fn split_after_the_copy<'a>(line: &'a str, header: &str) -> (&'a str, &'a str) {
    let common = line.chars().zip(header.chars()).take_while(|(a, b)| a == b);
    line.split_at(common.map(|(it, _)| it.len_utf8()).sum())
}

/// Whether the line is a copy of the header, perhaps with a row run into it, that shows the level in its
/// place. A shorter start may be that of a new header.
pub(super) fn is_torn_after_the_levels_start(line: &str, header: &str) -> bool {
    let [Some(time_at), Some(level_at)] = places(header) else { return false };
    let (start, rest) = split_after_the_copy(line, header);
    let rest = Vec::from_iter(rough_cells(rest.trim_start_matches(FILLERS)));
    let is_a_row = rest.get(time_at).is_some_and(|it| is_a_unix_time(it))
        && rest.get(level_at).is_some_and(|it| is_a_number(it));
    rough_cells(start).nth(level_at).is_some_and(|it| !it.is_empty()) && (is_a_row || rest == [""])
}

/// Whether power cuts may have left this text of these headers.
pub(super) fn is_made_of_starts(mut text: &str, headers: &[&str]) -> bool {
    loop {
        text = text.trim_end_matches(FILLERS);
        let begins_one = |at: &usize| headers.iter().any(|it| it.starts_with(&text[*at..]));
        match text.char_indices().map(|(at, _)| at).find(begins_one) {
            Some(at) => text = &text[..at],
            None => return text.is_empty(),
        }
    }
}
