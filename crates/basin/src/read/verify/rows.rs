//! Claims in CSV: a history or a list of reports, also after a spreadsheet has saved it.

use std::io::BufRead;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use basin_api::wire::text::Text;
use basin_api::wire::{DatumName, OutcomeJson, ReportJson, ReportsJson, Verdict};
use basin_archive::dates::{When, could_be_shown_as};
use basin_node::measurement::{has_value, last_place, whole_number};
use basin_node::table::{self, keyword};
use basin_reading::{Scale, Signature};
use basin_relay::in_order::InOrder;
use serde_json::{Map, Value};

use super::chunks::read_rows;
use super::{Claim, decimals};
use crate::shared::show;
use crate::shared::system::note;

/// So much of a file is parsed in one job.
const CHUNK_BYTES: usize = 1 << 19;
const CHECKED_COLUMNS: &str = "reach epoch time_ms time status level_mm signature bound_mm station \
    reading_mm reading_signature reading_status voucher scale datum";
const NUMBERS: [&str; 6] = ["epoch", "time_ms", "level_mm", "bound_mm", "reading_mm", "scale"];
const LONGEST_FILLER_BYTES: usize = 8;
const NO_HEADER: &str =
    "it is not JSON, and no row from line 1 on is a header with `epoch` and `signature`";

pub fn read(input: &mut dyn BufRead, take: &mut impl FnMut(Claim)) -> Result<()> {
    let mut claims = Claims::new(take);
    each_row(input, |parsed| claims.add(parsed))?;
    claims.finish();
    Ok(())
}

/// Passes claims on, and joins the rows of each epoch's reports into one.
pub struct Claims<F> {
    take: F,
    listed: Option<Box<ReportsJson>>,
    pages: u64,
}

impl<F: FnMut(Claim)> Claims<F> {
    pub fn new(take: F) -> Self {
        Self { take, listed: None, pages: 0 }
    }

    pub fn add(&mut self, parsed: Parsed) -> Result<()> {
        match parsed {
            Parsed::Page => self.pages += 1,
            Parsed::Claim(claim) => (self.take)(claim),
            Parsed::Report(row) => {
                let epoch: u64 = row.number("epoch")?;
                let ended = self.listed.take_if(|it| it.outcome.epoch != epoch);
                ended.map(Claim::Reports).map(&mut self.take);
                row.add_report(&mut self.listed)?;
            }
        }
        Ok(())
    }

    pub fn finish(self) {
        let Self { take, listed, pages } = self;
        listed.map(Claim::Reports).map(take);
        if pages > 0 {
            note(format_args!("note: {pages} pages are not checked, since CSV cannot hold a page"));
        }
    }
}

pub fn parse_record(fields: Map<String, Value>) -> Result<Parsed> {
    row_of(fields)?.parse()
}

/// Of a `time` that was added to JSON which is no row.
pub fn check_time(time: &Value, time_ms: &Value) -> Result<()> {
    let fields = [("time", time), ("time_ms", time_ms)].map(|(name, it)| (name.into(), it.clone()));
    row_of(Map::from_iter(fields))?.time_ms().map(drop)
}

/// A row that a data frame has saved as JSON, where a `time` may have become Unix milliseconds.
fn row_of(fields: Map<String, Value>) -> Result<Row> {
    let cell = |(name, value): (String, Value)| {
        let text = match (value.as_u64().filter(|_| name == "time"), value) {
            (Some(ms), _) => show::time(ms),
            (None, Value::String(text)) => text,
            (None, other) => other.to_string(),
        };
        (keyword(&name), text)
    };
    let (columns, cells): (Vec<_>, _) = fields.into_iter().map(cell).unzip();
    check_columns(&columns)?;
    Ok(Row { columns: columns.into(), cells })
}

/// Another reader might take the second of two columns.
fn check_columns(columns: &[String]) -> Result<()> {
    for name in CHECKED_COLUMNS.split(' ') {
        let count = columns.iter().filter(|it| *it == name).count();
        ensure!(count <= 1, "there are two columns `{name}`");
    }
    Ok(())
}

fn is_header(columns: &[String]) -> bool {
    ["epoch", "signature"].iter().all(|name| columns.iter().any(|it| it == name))
}

/// Another reader may take an earlier line for the header, and show this one as data.
fn looks_like_a_row(line: &str) -> bool {
    let cells = || line.split([',', ';', '\t', '|']).map(|it| it.trim_matches(['"', '\'', ' ']));
    let mut words = line.split(|it: char| !it.is_ascii_alphanumeric() && !"+/".contains(it));
    let has_a_signature = words.any(|it| it.len() >= 86);
    let values =
        cells().filter(|it| it.trim_start_matches('-').starts_with(|it: char| it.is_ascii_digit()));
    has_a_signature
        || (cells().filter(|it| !it.is_empty()).count() > 2
            && values.count() > 1
            && cells().any(|it| whole_number(it).is_some()))
}

/// Parses chunks on all cores, each under the file's header.
fn each_row(input: &mut dyn BufRead, mut take: impl FnMut(Parsed) -> Result<()>) -> Result<()> {
    let mut take_chunk = |rows: Result<Vec<(usize, Result<Parsed>)>>| {
        rows?.into_iter().try_for_each(|(line, parsed)| {
            parsed.and_then(&mut take).with_context(|| format!("line {line}"))
        })
    };
    let (mut header, mut lines_before, mut chunks) = (String::new(), 0, InOrder::default());
    loop {
        let mut bytes = header.clone().into_bytes();
        read_rows(input, &mut bytes, CHUNK_BYTES)?;
        if bytes.len() == header.len() {
            return chunks.try_for_each(take_chunk);
        }
        let text = table::text(&bytes);
        // First as a whole, which is far quicker for a file that has none.
        ensure!(!header.is_empty() || table::read(&text, is_header).is_ok(), NO_HEADER);
        let found = text.lines().find(|line| table::read(line, is_header).is_ok());
        let mut title = text.lines().take_while(|it| Some(*it) != found);
        if let Some(at) = title.position(looks_like_a_row) {
            bail!(
                "line {}: it looks like a row, but is above the header, so it cannot be checked",
                at + 1
            );
        }
        header = format!("{}\n", found.context(NO_HEADER)?);
        // The reader prefers one separator, and would take all above such a header for a title.
        let is_another = |it: &str| {
            it.to_ascii_lowercase().contains("signature")
                && it.replace('"', "") != header.replace(['"', '\n'], "")
                && table::read(it, is_header).is_ok()
        };
        if let Some(at) = text.lines().position(is_another) {
            bail!(
                "line {}: it is a second header, which differs from the first",
                lines_before + at + 1
            );
        }
        let lines = text.lines().count() - 1;
        let has_semicolons = header.matches(';').count() > header.matches(',').count();
        let parse = move || parse_chunk(&text, lines_before, has_semicolons);
        chunks.start(parse).map_or(Ok(()), &mut take_chunk)?;
        lines_before += lines;
    }
}

/// Each row comes with its line in the file.
fn parse_chunk(
    text: &str,
    lines_before: usize,
    has_semicolons: bool,
) -> Result<Vec<(usize, Result<Parsed>)>> {
    let (columns, rows) = table::read(text, is_header).map_err(|_| anyhow!(NO_HEADER))?;
    check_columns(&columns)?;
    let mut rows = Vec::from_iter(rows);
    let cells = rows.iter_mut().flatten().flat_map(|row| row.cells.iter_mut().zip(&columns));
    let numbers = cells.filter(|(_, column)| NUMBERS.contains(&column.as_str()));
    decimals::use_points(numbers.map(|(cell, _)| cell).collect(), has_semicolons);
    let columns = Arc::<[String]>::from(columns);
    let parse = |cells| Row { columns: columns.clone(), cells }.parse();
    let numbered = |row: Result<table::Row, table::BadRow>| match row {
        Ok(row) => (lines_before + row.line, parse(row.cells)),
        Err(bad) => (lines_before + bad.line, Err(anyhow!(bad.cause))),
    };
    Ok(rows.into_iter().map(numbered).collect())
}

pub enum Parsed {
    Page,
    Claim(Claim),
    /// What it says depends on the rows before it.
    Report(Row),
}

pub struct Row {
    columns: Arc<[String]>,
    cells: Vec<String>,
}

impl Row {
    fn parse(self) -> Result<Parsed> {
        Ok(if self.text("page").is_some() && self.text("level_mm").is_none() {
            Parsed::Page
        } else if self.text("station").is_none() {
            Parsed::Claim(Claim::Outcome(self.outcome()?))
        } else {
            Parsed::Report(self)
        })
    }

    /// `None` for a column that is absent or empty.
    fn text(&self, column: &str) -> Option<&str> {
        let cell = self.cells.get(self.columns.iter().position(|it| it == column)?)?;
        has_value(cell).then_some(cell)
    }

    /// Programs fill an empty cell with a short mark of their own, such as `None`, `0` or `-`.
    fn has_signature(&self, column: &str) -> bool {
        self.text(column).is_some_and(|it| it.len() > LONGEST_FILLER_BYTES)
    }

    fn needed(&self, column: &str) -> Result<&str> {
        self.text(column).with_context(|| format!("it has no `{column}`"))
    }

    fn number<T: TryFrom<i64>>(&self, column: &str) -> Result<T> {
        let text = self.needed(column)?;
        let number = whole_number(text).and_then(|it| it.try_into().ok());
        number.with_context(|| format!("`{column}` is {text:?}, which is no whole number in range"))
    }

    fn optional<T: TryFrom<i64>>(&self, column: &str) -> Result<Option<T>> {
        self.text(column).map(|_| self.number(column)).transpose()
    }

    fn signature(&self, column: &str) -> Result<Signature> {
        // A spreadsheet takes one that begins with `+` for a formula, and marks it so, or as text.
        let signature = Signature::from_text(self.needed(column)?.trim_start_matches(['\'', '=']));
        signature.with_context(|| format!("`{column}` is not {}", Signature::EXPECTED))
    }

    /// A spreadsheet saves `time_ms` rounded, as 1.79939E+12, and leaves `time` as it was.
    fn time_ms(&self) -> Result<u64> {
        let in_utc = |it: &str| it.parse::<When>().or_else(|_| format!("{it}Z").parse());
        let (written_ms, text) = (self.number::<u64>("time_ms")?, self.needed("time_ms")?);
        let is_a_spreadsheets = |it: &str| {
            let restores = last_place(text) > 1.0 && in_utc(it).is_ok();
            !restores && could_be_shown_as(written_ms, it)
        };
        let time = self.text("time").filter(|it| !is_a_spreadsheets(it)).map(in_utc);
        let time = time.transpose().map_err(|it| anyhow!("`time` {it}"))?;
        let Some(shown_ms) = time.map(|it| *it.span_ms().start()) else {
            ensure!(
                last_place(text) <= 1000.0,
                "a spreadsheet has rounded `time_ms` to {text}, and no column `time` restores it"
            );
            return Ok(written_ms);
        };
        let apart_ms = written_ms.abs_diff(shown_ms) as f64;
        ensure!(
            apart_ms < last_place(text).max(1000.0),
            "`time` is not the time that `time_ms` gives"
        );
        Ok(if apart_ms < last_place(text) { shown_ms } else { written_ms })
    }

    fn with_verdict(&self, verdict: Verdict) -> Result<OutcomeJson> {
        let reach = self.needed("reach")?.to_lowercase().parse()?;
        let (epoch, bound_mm) = (self.number("epoch")?, self.optional("bound_mm")?);
        let datum = self.text("datum").map(DatumName::from_cell).transpose().context("`datum`")?;
        Ok(OutcomeJson {
            reach,
            epoch,
            time_ms: self.time_ms()?,
            verdict,
            undecided: false,
            bound_mm,
            datum,
        })
    }

    fn outcome(&self) -> Result<OutcomeJson> {
        // The Python client's frames hold only readings, and have no such column.
        let has_status = self.columns.iter().any(|it| it == "status");
        let status = if has_status { self.needed("status")? } else { "signed" };
        for column in ["reading_mm", "reading_signature", "reading_status"] {
            ensure!(self.text(column).is_none(), "it has `{column}`, but no `station`");
        }
        self.with_verdict(match keyword(status).as_str() {
            "signed" => Verdict::Signed {
                level_mm: self.number("level_mm")?,
                signature: self.signature("signature")?,
            },
            _ if self.text("level_mm").is_some() => {
                bail!("it has a level, but is not marked signed")
            }
            _ if self.has_signature("signature") => {
                bail!("it has a signature, but is not marked signed")
            }
            "missed" => Verdict::Missed,
            "unknown" => Verdict::Unknown,
            other => bail!("`status` is {other:?}, but must be signed, missed or unknown"),
        })
    }

    /// An epoch's first row has the reading's signature, and a roster's first row the voucher.
    fn add_report(&self, listed: &mut Option<Box<ReportsJson>>) -> Result<()> {
        let earlier = listed.as_ref().and_then(|it| it.outcome.signed_reading());
        let has_its_own = self.has_signature("reading_signature");
        let earlier = earlier.filter(|_| !has_its_own);
        let signature =
            || earlier.map_or_else(|| self.signature("reading_signature"), |it| Ok(it.signature));
        let outcome = self.with_verdict(match self.optional("reading_mm")? {
            Some(level_mm) => {
                let signature =
                    signature().context("the rows must stay whole, and in their order")?;
                Verdict::Signed { level_mm, signature }
            }
            None if has_its_own => bail!("it has `reading_signature`, but no `reading_mm`"),
            None => match self.text("reading_status") {
                Some("missed") => Verdict::Missed,
                Some("unknown") | None => Verdict::Unknown,
                Some(other) => bail!("`reading_status` is {other:?}, but it has no `reading_mm`"),
            },
        })?;
        for column in ["reading_status", "status"] {
            let truth = outcome.verdict.status();
            let is_true = self.text(column).is_none_or(|it| keyword(it) == truth);
            ensure!(is_true, "`{column}` is not {truth:?}, as the rest of the row shows");
        }
        let voucher = self.text("voucher").map(serde_json::from_str).transpose();
        let voucher = voucher.context("`voucher` is malformed")?;
        let first = || Box::new(ReportsJson { outcome, reports: Vec::new(), voucher: None });
        let listed = listed.get_or_insert_with(first);
        ensure!(listed.outcome == outcome, "its reading differs from that of the row before");
        if voucher.is_some() {
            let is_the_same = listed.voucher.is_none() || listed.voucher == voucher;
            ensure!(is_the_same, "its voucher differs from that of a row before");
            listed.voucher = voucher;
        }
        listed.reports.push(ReportJson {
            scale: Scale { from_epoch: self.optional("scale")?.unwrap_or(0) },
            station: self.needed("station")?.trim_start_matches('\'').into(),
            level_mm: self.number("level_mm")?,
            signature: self.signature("signature")?,
        });
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEADER: &str = "time,reach,epoch,time_ms,level_mm,signature";

    fn row() -> String {
        format!("1970-01-01T00:00:05Z,r01,1,5000,9999,{}==", "A".repeat(86))
    }

    fn claims_in(text: &str) -> Result<usize> {
        let mut count = 0;
        read(&mut text.as_bytes(), &mut |_| count += 1).map(|()| count)
    }

    #[test]
    fn a_long_frame_with_a_title_and_notes_of_two_lines_is_read_whole() {
        let rows = format!("\"#2 checked\nby hand\",{}\n", row()).repeat(20_000);
        assert_eq!(claims_in(&format!("Levels, 2027\nnote,{HEADER}\n{rows}")).unwrap(), 20_000);
    }

    #[test]
    fn nothing_that_a_spreadsheet_shows_as_a_reading_goes_unchecked() {
        let file = format!("{HEADER}\n{}\n", row());
        for (text, clue) in [
            (file.replace("signature", "signature.") + &file, "line 2: it looks like a row"),
            (file.replace(',', ";") + &file, "line"),
            (file.replace("01T00:00:05Z", "02T00:00:05"), "`time` is not"),
            (file.replace("signature", "signature,reading_mm,reading_mm"), "two columns"),
        ] {
            let error = format!("{:#}", claims_in(&text).unwrap_err());
            assert!(error.contains(clue), "{error}");
        }
    }

    #[test]
    fn a_number_is_what_the_files_reader_would_show() {
        for (separator, cells, shown) in [
            (";", ["990,000", "3000,000"], [990, 3000]),
            (";", ["3,000", "3000"], [3, 3000]),
            (";", ["3.000", "1.200,0"], [3000, 1200]),
            (";", ["990.000", "3000.000"], [990, 3000]),
            ("\t", ["3,000", "3000,0"], [3, 3000]),
            (",", ["\"3,000\"", "990"], [3000, 990]),
        ] {
            let [one, other] = cells.map(|it| row().replace(',', separator).replace("9999", it));
            let file = format!("{}\n{one}\n{other}\n", HEADER.replace(',', separator));
            let mut levels = Vec::new();
            let mut take = |it: Claim| levels.extend(it.reading().map(|it| it.reading.level_mm));
            read(&mut file.as_bytes(), &mut take).unwrap();
            assert_eq!(levels, shown, "{cells:?}");
        }
    }

    #[test]
    fn a_missed_epoch_may_have_a_filler_for_its_signature_but_no_signature() {
        for (cell, is_taken) in
            [("None", true), ("\\N", true), ("0", true), (&*"A".repeat(88), false)]
        {
            let file = format!(
                "reach,epoch,time_ms,status,level_mm,signature\nr01,1,5000,missed,,{cell}\n"
            );
            assert_eq!(claims_in(&file).is_ok(), is_taken, "{cell}");
        }
    }

    #[test]
    fn the_later_rows_of_an_epochs_reports_are_checked_too() {
        let (signature, zeros) = (format!("{}==", "A".repeat(86)), "0".repeat(64));
        let voucher = |generation: u64| {
            let json = serde_json::json!({
                "reach": "r01", "generation": generation, "from_epoch": 1, "period_ms": 5000,
                "phase_ms": 0, "charter": zeros, "roster": zeros, "stations": [], "witnesses": [],
                "signature": signature,
            });
            format!("\"{}\"", json.to_string().replace('"', "\"\""))
        };
        let header =
            format!("{HEADER},station,reading_mm,reading_signature,reading_status,voucher");
        let first = format!("{},a,7,{signature},signed,{}", row(), voucher(1));
        for (cells, is_true) in [
            ("#N/A,signed,#N/A".into(), true),
            ("None,signed,".into(), true),
            (format!("{signature},signed,{}", voucher(1)), true),
            (format!("B{},signed,", &signature[1..]), false),
            (format!(",signed,{}", voucher(2)), false),
            (",missed,".into(), false),
        ] {
            let claims = claims_in(&format!("{header}\n{first}\n{},b,7,{cells}\n", row()));
            assert_eq!(claims.is_ok(), is_true, "{cells}: {claims:?}");
        }
    }

    #[test]
    fn titles_quoted_headers_and_a_spreadsheets_true_dates_are_taken() {
        let file = format!("{HEADER}\n{}\n", row());
        let url = format!(
            "http://a/v1/reaches/r01/history.csv?from={0}&to={0}",
            "1970-01-01T00:00:05.000Z"
        );
        for title in ["Reach r01, January 9, 2027", &url] {
            assert_eq!(claims_in(&format!("{title}\n{file}")).unwrap(), 1);
        }
        assert_eq!(claims_in(&(file.clone() + &file.replace("epoch", "\"epoch\""))).unwrap(), 2);
        assert!(claims_in(&(file.replace(',', " ") + &file)).is_err());
        for (time, is_true) in [
            ("01/02/1970 13:00:05", true),
            ("2.1.70 13:00", true),
            ("1970-01-02 13:00", true),
            ("1970-01-02 13:01", false),
            ("1/2/1970 1:00:05 PM", true),
            ("1/2/1970 1:00:05 AM", false),
            ("01/03/1970 13:00:05", false),
            ("01/02/1970 13:00:35", false),
        ] {
            let file = file.replace("1970-01-01T00:00:05Z", time).replace("5000", "133205000");
            assert_eq!(claims_in(&file).is_ok(), is_true, "{time}");
        }
    }
}
