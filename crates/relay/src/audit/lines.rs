//! The checks of an export that need no other line: its form, and its signature.

use std::io::{self, BufRead, Read};
use std::ops::Range;

use basin_api::wire::text::Text;
use basin_api::wire::{DatumName, Encoded, OutcomeJson, PageJson};
use basin_reading::{GroupKey, Page, Reading, SignedPage, SignedReading};
use serde::Deserialize;
use serde_json::Value;

use super::Flaw;
use super::datums::Part;
use crate::Verifier;

/// An export of one page spreads all later rosters over 73 lines, which then hold about 25,000.
const MAX_LINE_BYTES: u64 = 4 << 20;
/// A parsed value can take a hundred times the room of its text. The largest page has far fewer.
pub const MAX_VALUES: usize = 4096;
/// A batch ends at either of these. Both are about six hours of history.
const BATCH_BYTES: usize = 1 << 20;
const BATCH_LINES: usize = 4096;

pub struct Line {
    pub claim: Claim,
    /// A [`Part`], not yet parsed or checked.
    pub proof: Option<Encoded>,
}

pub enum Claim {
    Outcome(OutcomeJson),
    Page { page: Box<Page>, digest: [u8; 32] },
}

#[derive(Default)]
pub struct Batch {
    text: Vec<u8>,
    /// Each line's number in the file, and its place in the text.
    lines: Vec<(u64, Range<usize>)>,
}

impl Batch {
    /// Returns whether the file may have more. After an error it holds the lines before that.
    pub fn fill(&mut self, file: &mut impl BufRead, next_line: &mut u64) -> io::Result<bool> {
        while self.text.len() < BATCH_BYTES && self.lines.len() < BATCH_LINES {
            let start = self.text.len();
            if file.take(MAX_LINE_BYTES).read_until(b'\n', &mut self.text)? == 0 {
                return Ok(false);
            }
            self.lines.push((*next_line, start..self.text.len()));
            *next_line += 1;
        }
        Ok(true)
    }

    /// Whether a line has made it so large that the cores cannot each hold such a one.
    pub fn is_overlong(&self) -> bool {
        self.text.len() > BATCH_BYTES + BATCH_BYTES / 4
    }

    /// The lines that are not blank, with their numbers. Each that is `Ok` is genuine.
    pub fn check(self, verifier: &Verifier) -> Vec<(u64, Result<Line, Flaw>)> {
        let parsed = |(number, place): (u64, Range<usize>)| {
            Some((number, parse(&self.text[place], &verifier.key).transpose()?))
        };
        let mut lines = Vec::from_iter(self.lines.iter().cloned().filter_map(parsed));
        let (readings, places): (Vec<_>, Vec<_>) = (lines.iter_mut())
            .filter_map(|(_, line)| match line {
                Ok(Line { claim: Claim::Outcome(outcome), .. }) => {
                    Some((outcome.signed_reading()?, line))
                }
                _ => None,
            })
            .unzip();
        for ((is_genuine, signed), line) in
            verifier.verify_each(&readings).into_iter().zip(readings).zip(places)
        {
            if !is_genuine {
                *line = Err(Flaw::ForgedReading(signed.reading.epoch));
            }
        }
        lines
    }
}

/// `None` for a blank line. It checks a page's signature, but not a reading's.
fn parse(line: &[u8], key: &GroupKey) -> Result<Option<Line>, Flaw> {
    if line.len() as u64 == MAX_LINE_BYTES {
        return Err(Flaw::Malformed("it is too long".into()));
    }
    if line.trim_ascii().is_empty() {
        return Ok(None);
    }
    if let Some(reading) = bare_reading(line) {
        return Ok(Some(Line { claim: Claim::Outcome(reading), proof: None }));
    }
    if line.iter().filter(|it| b"{[,".contains(it)).count() > MAX_VALUES {
        return Err(Flaw::Malformed("it has too many values".into()));
    }
    let malformed = |error: serde_json::Error| Flaw::Malformed(error.to_string());
    let fields: Value = serde_json::from_slice(line).map_err(malformed)?;
    check_plain(&fields).map_err(|why| Flaw::Malformed(why.into()))?;
    let proof = fields.get(Part::FIELD).map(Encoded::deserialize);
    let proof = proof.transpose().map_err(|_| Flaw::ForgedDatumProof)?;
    // Parsed again from the text, since a `Value` hides a field that is given twice.
    if fields.get("page").is_none() {
        let claim = Claim::Outcome(serde_json::from_slice(line).map_err(malformed)?);
        return Ok(Some(Line { claim, proof }));
    }
    if fields.get("status").is_some() {
        return Err(Flaw::Malformed("it is a page, and has an outcome's fields".into()));
    }
    let json = serde_json::from_slice(line).map_err(malformed)?;
    let page = genuine_page(&json, key).ok_or(Flaw::ForgedPage)?;
    Ok(Some(Line { claim: Claim::Page { digest: page.digest(), page: page.into() }, proof }))
}

/// Nearly every line has a reading's six fields and perhaps its datum, once each, and no other. That needs only one parse.
fn bare_reading(line: &[u8]) -> Option<OutcomeJson> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Bare<'a> {
        reach: &'a str,
        epoch: u64,
        time_ms: u64,
        status: &'a str,
        level_mm: i32,
        signature: &'a str,
        datum: Option<DatumName>,
    }
    let object = str::from_utf8(line).ok().filter(|it| it.starts_with('{'))?;
    let Bare { reach, epoch, time_ms, status, level_mm, signature, datum } =
        serde_json::from_str(object).ok()?;
    let reading = Reading { reach: Text::from_text(reach)?, epoch, time_ms, level_mm };
    let signed = SignedReading { reading, signature: Text::from_text(signature)? };
    (status == "signed").then_some(OutcomeJson { datum, ..signed.into() })
}

/// Refuses JSON that Basin's parser and another could read differently. Some ignore the case of a
/// name, and Basin's would take a number for a status, and overlook a level that nobody signed.
pub fn check_plain(json: &Value) -> Result<(), &'static str> {
    let is_plain = |name: &String| name.bytes().all(|it| it.is_ascii() && !it.is_ascii_uppercase());
    match json {
        Value::Array(items) => items.iter().try_for_each(check_plain),
        Value::Object(fields) => {
            let status = fields.get("status");
            if !fields.keys().all(is_plain) {
                Err("a field's name is not lower-case ASCII")
            } else if status.is_some_and(|it| !it.is_string()) {
                Err("its status is not a word")
            } else if fields.contains_key("level_mm") && status.is_none_or(|it| it != "signed") {
                Err("it has a level, but is not marked signed")
            } else {
                fields.values().try_for_each(check_plain)
            }
        }
        _ => Ok(()),
    }
}

pub fn genuine_page(json: &PageJson, key: &GroupKey) -> Option<Page> {
    let signed = SignedPage::from(json.clone());
    // Parsing drops the verdicts, which follow from the scores.
    (signed.verify(key).is_ok() && PageJson::from(signed.clone()) == *json).then_some(signed.page)
}
