//! CSV files, as people and spreadsheets save them.

use anyhow::{Context, Result};
use csv::ReaderBuilder;

const SEPARATORS: &[u8] = b",;\t|";

/// A header, and the rows below it that are neither empty nor comments.
pub struct Table {
    /// In lower case, with underscores for spaces and hyphens.
    pub columns: Vec<String>,
    pub rows: Vec<Row>,
}

pub struct Row {
    /// In the file, counted from 1.
    pub line: usize,
    /// Trimmed. There may be more or fewer than there are columns.
    pub cells: Vec<String>,
}

impl Table {
    pub fn parse(bytes: &[u8], is_header: impl Fn(&[String]) -> bool) -> Result<Self> {
        let text = text(bytes);
        let (columns, rows) = read(&text, is_header)?;
        Ok(Self { columns, rows: rows.collect() })
    }
}

/// From UTF-8, or UTF-16 with a byte order mark.
pub fn text(bytes: &[u8]) -> String {
    // The reader counts only line feeds.
    encoding_rs::UTF_8.decode(bytes).0.replace("\r\n", "\n").replace('\r', "\n")
}

/// A table's columns, and its rows one at a time. The header is the first row whose columns
/// `is_header` accepts, and it decides the separator. Whatever stands above it is a title.
pub fn read(
    text: &str,
    is_header: impl Fn(&[String]) -> bool,
) -> Result<(Vec<String>, impl Iterator<Item = Row>)> {
    let with = |&separator: &u8| {
        let mut rows = rows(text, separator);
        let names = |row: &Row| Vec::from_iter(row.cells.iter().map(|it| keyword(it)));
        let columns = rows.by_ref().map(|row| names(&row)).find(|it| is_header(it))?;
        // Files that were joined repeat their header.
        let header = columns.clone();
        let is_repeat =
            move |row: &Row| keyword(&row.cells[0]) == header[0] && names(row) == header;
        Some((columns, rows.filter(move |row| !is_repeat(row))))
    };
    SEPARATORS.iter().find_map(with).context("it has no header")
}

/// A column's name, or a word from a fixed set, in the one spelling that the code compares.
pub fn keyword(text: &str) -> String {
    text.to_lowercase().replace([' ', '-'], "_")
}

fn rows(text: &str, separator: u8) -> impl Iterator<Item = Row> {
    let mut reader = ReaderBuilder::new();
    reader.delimiter(separator).has_headers(false).flexible(true);
    // A flexible reader of a string has no errors.
    reader.from_reader(text.as_bytes()).into_records().flatten().filter_map(|record| {
        // A record's position is before the empty lines that precede it.
        let start = record.position()?;
        let empty = text.as_bytes()[start.byte() as usize..].iter().take_while(|it| **it == b'\n');
        let line = start.line() as usize + empty.count();
        let cells = Vec::from_iter(record.iter().map(|it| it.trim().to_owned()));
        let is_content = cells.iter().any(|it| !it.is_empty()) && !cells[0].starts_with('#');
        is_content.then_some(Row { line, cells })
    })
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
}
