//! CSV files, as people and spreadsheets save them.
//!
//! Below the header, each row that holds anything is either given to the caller or an error.

use std::io::Cursor;

use anyhow::{Context, Result, ensure};
use csv::{ReaderBuilder, StringRecord};

const SEPARATORS: &[u8] = b",;\t|";
const ROW_OR_COMMENT: &str =
    "it begins with #, and may be a row or a comment: delete it, or put its first cell in quotes";

/// A header, and the rows below it that are neither empty nor comments.
pub struct Table {
    /// In lower case, with underscores for spaces and hyphens.
    pub columns: Vec<String>,
    pub rows: Vec<Row>,
}

pub struct Row {
    /// In the file, counted from 1.
    pub line: usize,
    /// Trimmed. There may be fewer than there are columns. Any more are empty.
    pub cells: Vec<String>,
}

#[derive(Debug, thiserror::Error)]
#[error("line {line}: {cause}")]
pub struct BadRow {
    pub line: usize,
    pub cause: &'static str,
}

impl Table {
    pub fn parse(bytes: &[u8], is_header: impl Fn(&[String]) -> bool) -> Result<Self> {
        let text = text(bytes);
        let (columns, rows) = read(&text, is_header)?;
        Ok(Self { columns, rows: rows.collect::<Result<_, _>>()? })
    }
}

/// From UTF-8, or UTF-16 with a byte order mark. A remark may be in any encoding, so text that is put to
/// use must pass [`ensure_decoded`].
pub fn text(bytes: &[u8]) -> String {
    // The reader counts only line feeds.
    encoding_rs::UTF_8.decode(bytes).0.replace("\r\n", "\n").replace('\r', "\n")
}

/// Refuses a piece of [`text`] that has lost a letter.
pub fn ensure_decoded(piece: &str) -> Result<()> {
    ensure!(
        !piece.contains(char::REPLACEMENT_CHARACTER),
        "{piece:?} has a character in another encoding, such as Windows-1252. Save the file with the \
         encoding UTF-8"
    );
    Ok(())
}

/// A table's columns, and its rows one at a time. The header is the first row whose columns
/// `is_header` accepts, and it decides the separator. Whatever stands above it is a title.
/// The rows go on after a bad one.
pub fn read(
    text: &str,
    is_header: impl Fn(&[String]) -> bool,
) -> Result<(Vec<String>, impl Iterator<Item = Result<Row, BadRow>>)> {
    let with = |&separator: &u8| {
        let mut rows = rows(text, separator);
        let names = |row: &Row| Vec::from_iter(row.cells.iter().map(|it| keyword(it)));
        // Some loggers name their first column `#`. A remark may name the columns too.
        let is_remark = |row: &Row| row.cells[0].starts_with('#') && row.cells[0] != "#";
        let above = rows.by_ref().flatten().filter(|row| !is_remark(row));
        let columns = above.map(|row| names(&row)).find(|it| is_header(it))?;
        let header = columns.clone();
        let content = move |row: Result<Row, BadRow>| {
            let row = row?;
            if row.cells.iter().skip(header.len()).any(|it| !it.is_empty()) {
                return Err(BadRow { line: row.line, cause: "it has more fields than the header" });
            }
            // Files that were joined repeat their header.
            let is_repeat = keyword(&row.cells[0]) == header[0] && names(&row) == header;
            if row.cells[0] == "#" && !is_repeat {
                return Err(BadRow { line: row.line, cause: ROW_OR_COMMENT });
            }
            Ok((!is_repeat).then_some(row))
        };
        Some((columns, rows.filter_map(move |row| content(row).transpose())))
    };
    SEPARATORS.iter().find_map(with).context("it has no header")
}

/// A column's name, or a word from a fixed set, in the one spelling that the code compares.
pub fn keyword(text: &str) -> String {
    text.to_lowercase().replace([' ', '-'], "_")
}

/// A line cut at every separator, even within quotes.
pub(crate) fn rough_cells(line: &str) -> impl Iterator<Item = &str> {
    let cells = line.split(|it| u8::try_from(it).is_ok_and(|it| SEPARATORS.contains(&it)));
    cells.map(|it| it.trim().trim_matches('"'))
}

fn rows(text: &str, separator: u8) -> impl Iterator<Item = Result<Row, BadRow>> {
    let mut reader = ReaderBuilder::new();
    reader.delimiter(separator).has_headers(false).flexible(true);
    let (mut reader, mut record) = (reader.from_reader(Cursor::new(text)), StringRecord::new());
    let mut next = move || {
        loop {
            let start = reader.position().clone();
            // A flexible reader of a string has no errors.
            if !reader.read_record(&mut record).unwrap_or(false) {
                return Ok(None);
            }
            // A record begins before the empty lines that precede it.
            let written = &text[start.byte() as usize..reader.position().byte() as usize];
            let empty_lines = written.bytes().take_while(|it| *it == b'\n').count();
            let line = start.line() as usize + empty_lines;
            if record.iter().any(|cell| swallows_rows(cell, written, separator)) {
                let own = written[empty_lines..].split_inclusive('\n').next().unwrap_or_default();
                let mut next = start.clone();
                next.set_byte(start.byte() + (empty_lines + own.len()) as u64);
                next.set_line(line as u64 + 1);
                // A string can always be sought in.
                reader.seek(next).ok();
                return Err(BadRow {
                    line,
                    cause: "a cell begins with a quote that is not closed",
                });
            }
            let cells = Vec::from_iter(record.iter().map(|it| it.trim().to_owned()));
            let has_more = cells[1..].iter().any(|it| !it.is_empty());
            let is_marked = written.trim_start().starts_with('#') && is_empty_or_comment(&cells[0]);
            if has_more && is_marked && cells[0] != "#" {
                return Err(BadRow { line, cause: ROW_OR_COMMENT });
            }
            if has_more || !is_empty_or_comment(&cells[0]) {
                return Ok(Some(Row { line, cells }));
            }
        }
    };
    std::iter::from_fn(move || next().transpose())
}

/// The library lets a stray quote run on to the next one, or to the end of the file.
fn swallows_rows(cell: &str, written: &str, separator: u8) -> bool {
    cell.split_once('\n').is_some_and(|(first, rest)| {
        let is_quoted = written.contains(&format!("\"{}\"", cell.replace('"', "\"\"")));
        let opens_alone = first.bytes().next().is_none_or(|it| it == separator);
        let lies_between_ditto_marks = opens_alone && rest.ends_with(char::from(separator));
        !is_quoted || lies_between_ditto_marks
    })
}

/// A spreadsheet's errors, such as `#REF!`, `#NAME?` and `#N/A`, stand for values.
fn is_empty_or_comment(cell: &str) -> bool {
    let is_error = !cell.contains(' ') && (cell.ends_with(['!', '?']) || cell == "#N/A");
    cell.is_empty() || cell.starts_with('#') && !is_error
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(bytes: &[u8]) -> Vec<(usize, String)> {
        let table = Table::parse(bytes, |it| it.iter().any(|it| it == "level_mm") && it.len() > 1);
        table.unwrap().rows.into_iter().map(|it| (it.line, it.cells.join("/"))).collect()
    }

    #[test]
    fn every_way_of_saving_gives_the_same_cells_and_the_true_line() {
        for (text, line) in [
            ("name,level_mm\na,1\n", 2),
            ("\u{feff}Name;Level mm\r\n\r\n\"a\"; 1 \r\n;\r\n", 3),
            ("Levels, by day\r\rNAME\tLEVEL-MM\r# none yet\ra\t1", 5),
            ("sep=|\nname|level_mm\nname|level_mm\na|1", 4),
        ] {
            let wide = format!("\u{feff}{}", text.trim_start_matches('\u{feff}'));
            let wide = Vec::from_iter(wide.encode_utf16().flat_map(u16::to_le_bytes));
            assert_eq!(read(text.as_bytes()), [(line, "a/1".into())], "{text:?}");
            assert_eq!(read(&wide), [(line, "a/1".into())], "{text:?}");
        }
    }

    #[test]
    fn a_row_whose_first_cell_begins_with_a_hash_is_a_row() {
        let rows = read(
            b"# name, level_mm\n#,level_mm\n\"#47 stolen\",1\n\"# 48\",2\n#REF!,\n# a note,\n",
        );
        assert_eq!(rows, [(3, "#47 stolen/1".into()), (4, "# 48/2".into()), (5, "#REF!/".into())]);
    }

    #[test]
    fn no_row_hides_behind_a_quote_and_no_cell_beyond_the_header() {
        for (rows, clue) in [
            ("1,\"steep\n2,b\n", "line 2: a cell begins with a quote"),
            ("1,\"steep\n2,\"cleaned\n3,c", "line 2: a cell begins with a quote"),
            ("1,a\n2,\"\n3,\"\n", "line 3: a cell begins with a quote"),
            ("# 1,a", "line 2: it begins with #"),
            ("#,a", "line 2: it begins with #"),
            ("10,600,a", "line 2: it has more fields"),
        ] {
            let table =
                Table::parse(format!("level_mm,note\n{rows}").as_bytes(), |it| it.len() == 2);
            assert!(table.err().is_some_and(|it| it.to_string().starts_with(clue)), "{rows}");
        }
        assert_eq!(
            read(b"note,level_mm\n\"6\"\" up,\nleft\",1\n"),
            [(2, "6\" up,\nleft/1".into())]
        );
    }
}
