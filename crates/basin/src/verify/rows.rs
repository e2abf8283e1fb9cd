//! Claims in CSV: a history or a list of reports, also after a spreadsheet has saved it.

use std::io::BufRead;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use basin_archive::dates::When;
use basin_node::measurement::{last_place, whole_number};
use basin_node::table::{self, keyword};
use basin_reading::Signature;
use basin_relay::in_order::InOrder;
use basin_relay::wire::text::Text;
use basin_relay::wire::{OutcomeJson, ReportJson, ReportsJson, Verdict};

use super::Claim;
use crate::system::note;

/// So much of a file is parsed in one job.
const CHUNK_BYTES: usize = 1 << 19;
const NO_HEADER: &str =
    "it is not JSON, and no row from line 1 on is a header with `epoch` and `signature`";

pub fn read(input: &mut dyn BufRead, take: &mut impl FnMut(Claim)) -> Result<()> {
    let (mut listed, mut pages) = (None::<Box<ReportsJson>>, 0);
    each_row(input, |parsed| {
        match parsed {
            Parsed::Page => pages += 1,
            Parsed::Outcome(outcome) => take(Claim::Outcome(outcome)),
            Parsed::Report(row) => {
                let epoch: u64 = row.number("epoch")?;
                listed.take_if(|it| it.outcome.epoch != epoch).map(Claim::Reports).map(&mut *take);
                row.add_report(&mut listed)?;
            }
        }
        Ok(())
    })?;
    listed.map(Claim::Reports).map(take);
    if pages > 0 {
        note(format_args!("note: {pages} pages are not checked, since CSV cannot hold a page"));
    }
    Ok(())
}

fn is_header(columns: &[String]) -> bool {
    ["epoch", "signature"].iter().all(|name| columns.iter().any(|it| it == name))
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
        while bytes.len() < header.len() + CHUNK_BYTES && input.read_until(b'\n', &mut bytes)? > 0 {
        }
        if bytes.len() == header.len() {
            return chunks.try_for_each(take_chunk);
        }
        let text = table::text(&bytes);
        // First as a whole, which is far quicker for a file that has none.
        ensure!(!header.is_empty() || table::read(&text, is_header).is_ok(), NO_HEADER);
        let found = text.lines().find(|line| table::read(line, is_header).is_ok());
        header = format!("{}\n", found.context(NO_HEADER)?);
        let lines = text.lines().count() - 1;
        chunks.start(move || parse_chunk(&text, lines_before)).map_or(Ok(()), &mut take_chunk)?;
        lines_before += lines;
    }
}

/// Each row comes with its line in the file.
fn parse_chunk(text: &str, lines_before: usize) -> Result<Vec<(usize, Result<Parsed>)>> {
    let (columns, rows) = table::read(text, is_header).map_err(|_| anyhow!(NO_HEADER))?;
    let columns = Arc::<[String]>::from(columns);
    let parse = |cells| Row { columns: columns.clone(), cells }.parse();
    let numbered = |row: Result<table::Row, table::BadRow>| match row {
        Ok(row) => (lines_before + row.line, parse(row.cells)),
        Err(bad) => (lines_before + bad.line, Err(anyhow!(bad.cause))),
    };
    Ok(rows.map(numbered).collect())
}

enum Parsed {
    Page,
    Outcome(OutcomeJson),
    /// What it says depends on the rows before it.
    Report(Row),
}

struct Row {
    columns: Arc<[String]>,
    cells: Vec<String>,
}

impl Row {
    fn parse(self) -> Result<Parsed> {
        Ok(if self.text("page").is_some() && self.text("level_mm").is_none() {
            Parsed::Page
        } else if self.text("station").is_none() {
            Parsed::Outcome(self.outcome()?)
        } else {
            Parsed::Report(self)
        })
    }

    /// `None` for a column that is absent or empty.
    fn text(&self, column: &str) -> Option<&str> {
        let cell = self.cells.get(self.columns.iter().position(|it| it == column)?)?;
        let is_empty = ["", "na", "nan", "null"].iter().any(|it| cell.eq_ignore_ascii_case(it));
        (!is_empty).then_some(cell)
    }

    fn needed(&self, column: &str) -> Result<&str> {
        // Another reader might take the second.
        let count = self.columns.iter().filter(|it| *it == column).count();
        ensure!(count <= 1, "there are two columns `{column}`");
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
        let time = self.text("time").and_then(|it| it.parse::<When>().ok());
        let (written_ms, text) = (self.number::<u64>("time_ms")?, self.needed("time_ms")?);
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
        Ok(OutcomeJson { reach, epoch, time_ms: self.time_ms()?, verdict, bound_mm })
    }

    fn outcome(&self) -> Result<OutcomeJson> {
        self.with_verdict(match keyword(self.needed("status")?).as_str() {
            "signed" => Verdict::Signed {
                level_mm: self.number("level_mm")?,
                signature: self.signature("signature")?,
            },
            _ if self.text("level_mm").is_some() => {
                bail!("it has a level, but is not marked signed")
            }
            "missed" => Verdict::Missed,
            "unknown" => Verdict::Unknown,
            other => bail!("`status` is {other:?}, but must be signed, missed or unknown"),
        })
    }

    /// An epoch's first row has the reading's signature, and a roster's first row the voucher.
    fn add_report(&self, listed: &mut Option<Box<ReportsJson>>) -> Result<()> {
        let earlier = listed.as_ref().and_then(|it| it.outcome.signed_reading());
        let signature =
            || earlier.map_or_else(|| self.signature("reading_signature"), |it| Ok(it.signature));
        let outcome = self.with_verdict(match self.optional("reading_mm")? {
            Some(level_mm) => {
                let signature =
                    signature().context("the rows must stay whole, and in their order")?;
                Verdict::Signed { level_mm, signature }
            }
            None => Verdict::Unknown,
        })?;
        let voucher = self.text("voucher").map(serde_json::from_str).transpose();
        let voucher = voucher.context("`voucher` is malformed")?;
        let first = || Box::new(ReportsJson { outcome, reports: Vec::new(), voucher });
        let listed = listed.get_or_insert_with(first);
        ensure!(listed.outcome == outcome, "its reading differs from that of the row before");
        listed.reports.push(ReportJson {
            station: self.needed("station")?.trim_start_matches('\'').into(),
            level_mm: self.number("level_mm")?,
            signature: self.signature("signature")?,
        });
        Ok(())
    }
}
