//! Claims in JSON: one, an array, or one a line, as Basin or a data frame writes them.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::io::{self, BufReader, Read};
use std::{fmt, iter, mem};

use anyhow::{Context, Error, Result, ensure};
use basin_api::wire::VoucherWithRosterJson;
use basin_reading::SignedVoucher;
use basin_relay::audit::{MAX_VALUES, check_plain};
use basin_relay::in_order::InOrder;
use serde::de::{self, Deserialize, DeserializeSeed, IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde_json::{Deserializer, Map, Value, from_value};

use super::Claim;
use super::rows::{Claims, Parsed, check_time, parse_record};

/// About so much text is parsed in one job.
const PIECE_BYTES: usize = 1 << 20;

pub fn read(mut text: impl Read, take: &mut impl FnMut(Claim)) -> Result<()> {
    let (mut number, mut claims) = (0, Claims::new(take));
    let mut take = |claim: Result<Option<Parsed>>| {
        number += 1;
        let added = claim.and_then(|it| it.map_or(Ok(()), |it| claims.add(it)));
        added.with_context(|| format!("malformed, from outcome {number} on"))
    };
    let mut take_piece = |(claims, ending): (Vec<_>, Result<()>)| {
        claims.into_iter().try_for_each(&mut take).and(ending)
    };
    let (mut pieces, mut unparsed, mut place) = (InOrder::default(), Vec::new(), Place::default());
    loop {
        text.by_ref().take(PIECE_BYTES as u64).read_to_end(&mut unparsed)?;
        let Some(end) = end_of_whole_values(&unparsed) else { break };
        let rest = unparsed.split_off(end);
        let (piece, start) = (mem::replace(&mut unparsed, rest), place);
        place.pass(&piece);
        pieces.start(move || parse_piece(&piece, start)).map_or(Ok(()), &mut take_piece)?;
    }
    pieces.try_for_each(take_piece)?;
    // What is left is malformed, or one long value, which only one thread can parse.
    parse_from(place, unparsed.as_slice().chain(text), &mut take)?;
    claims.finish();
    Ok(())
}

/// `None` unless the text begins with a whole object or array.
fn end_of_whole_values(text: &[u8]) -> Option<usize> {
    let mut values = Deserializer::from_slice(text).into_iter::<IgnoredAny>();
    let ends = iter::from_fn(|| values.next()?.ok().map(|_| values.byte_offset()));
    ends.filter(|&end| matches!(text[end - 1], b'}' | b']')).last()
}

/// How much of the file comes before some text.
#[derive(Clone, Copy, Default)]
struct Place {
    lines: u64,
    columns: u64,
}

impl Place {
    fn pass(&mut self, text: &[u8]) {
        let lines = text.iter().filter(|it| **it == b'\n').count() as u64;
        let columns = text.iter().rev().take_while(|it| **it != b'\n').count() as u64;
        self.lines += lines;
        self.columns = columns + if lines == 0 { self.columns } else { 0 };
    }
}

type Take<'a> = &'a mut dyn FnMut(Result<Option<Parsed>>) -> Result<()>;

/// The claims, and then whether the text is sound to its end.
fn parse_piece(text: &[u8], place: Place) -> (Vec<Result<Option<Parsed>>>, Result<()>) {
    let mut claims = Vec::new();
    let mut values = Deserializer::from_slice(text).into_iter();
    let mut ending = values.try_for_each(|value| {
        let Tidied(value) = value?;
        take_all_of(value, &mut keeping(&mut claims))
    });
    // The slower parser names an error's place in the file, and takes an array of any length.
    if ending.is_err() {
        claims.clear();
        ending = parse_from(place, text, &mut keeping(&mut claims));
    }
    (claims, ending)
}

/// It stops at a malformed claim, since nothing after that is looked at.
fn keeping<T>(claims: &mut Vec<Result<T>>) -> impl FnMut(Result<T>) -> Result<()> {
    |claim| {
        let is_sound = claim.is_ok();
        claims.push(claim);
        ensure!(is_sound, "malformed");
        Ok(())
    }
}

/// Keeps no array in memory. White space stands in for what came before, so that an error names its place in
/// the whole file.
fn parse_from(Place { lines, columns }: Place, text: impl Read, take: Take) -> Result<()> {
    let before = io::repeat(b'\n').take(lines).chain(io::repeat(b' ').take(columns));
    let mut text = Deserializer::from_reader(BufReader::new(before.chain(text)));
    while let Err(more) = text.end() {
        ensure!(!more.is_io(), more);
        let mut taken = Ok(());
        let mut take_item = |item| {
            taken = take(parse(item));
            taken.is_ok()
        };
        let value = Tidier { take: Some(&mut take_item), values: &Cell::new(0), depth: 0 }
            .deserialize(&mut text);
        taken?;
        take_all_of(value?, take)?;
    }
    Ok(())
}

fn take_all_of(value: Value, take: Take) -> Result<()> {
    let values = match value {
        Value::Array(values) => values,
        Value::Object(columns)
            if ["epoch", "signature"]
                .iter()
                .any(|it| columns.get(*it).is_some_and(Value::is_object)) =>
        {
            rows_of(columns).context("it is a data frame, but its rows are not numbered")?
        }
        one => vec![one],
    };
    values.into_iter().try_for_each(|it| take(parse(it)))
}

/// Unless it is told otherwise, pandas writes each column as an object of cells by row number.
fn rows_of(columns: Map<String, Value>) -> Result<Vec<Value>> {
    let mut rows = BTreeMap::<u64, Value>::new();
    for (name, cells) in columns {
        for (number, cell) in from_value::<BTreeMap<u64, Value>>(cells)? {
            rows.entry(number).or_default()[&name] = cell;
        }
    }
    Ok(rows.into_values().collect())
}

fn parse(value: Value) -> Result<Option<Parsed>> {
    let has = |name| value.get(name).is_some();
    let is_a_row =
        has("epoch") && (has("station") || has("time") || (has("signature") && !has("status")));
    match value {
        Value::Object(fields)
            if is_a_row && !fields.values().any(|it| it.is_object() || it.is_array()) =>
        {
            parse_record(fields).map(Some)
        }
        value => Ok(claim(value)?.map(Parsed::Claim)),
    }
}

/// `None` for a dam's message, or an entry of `/v1/latest`, that has no reading.
fn claim(value: Value) -> Result<Option<Claim>> {
    check_unsigned(&value)?;
    let (written, has_reports) = (signatures_in(&value), value["reports"].is_array());
    let claim = claim_of_its_kind(value)?;
    let readings = claim.iter().filter_map(Claim::reading).count();
    let is_whole = match &claim {
        Some(Claim::Reports(it)) => {
            written == readings + it.reports.len() + it.voucher.iter().count()
        }
        Some(Claim::Page(_) | Claim::Voucher(_)) => written == 1 && !has_reports,
        Some(Claim::Outcome(_) | Claim::Bracketed(_)) | None => written == readings && !has_reports,
    };
    ensure!(is_whole, "it has signatures or reports where they cannot be checked");
    Ok(claim)
}

/// Fields that no signature covers, and that must agree with one that it does, wherever they stand.
fn check_unsigned(value: &Value) -> Result<()> {
    if let Some((time, time_ms)) = value.get("time").zip(value.get("time_ms")) {
        check_time(time, time_ms)?;
    }
    if value.get("roster_text").is_some() {
        let VoucherWithRosterJson { voucher, roster_text, .. } =
            from_value(value.clone()).context("`roster_text` is not in a whole voucher")?;
        let signed = SignedVoucher::from(voucher);
        let is_its_own = roster_text.is_none_or(|it| signed.voucher.annex_in(&it).is_some());
        ensure!(is_its_own, "`roster_text` is not the roster that the voucher names");
    }
    match value {
        Value::Array(items) => items.iter().try_for_each(check_unsigned),
        Value::Object(fields) => fields.values().try_for_each(check_unsigned),
        _ => Ok(()),
    }
}

fn signatures_in(value: &Value) -> usize {
    match value {
        Value::Array(items) => items.iter().map(signatures_in).sum(),
        Value::Object(fields) => {
            usize::from(fields.contains_key("signature"))
                + fields.values().map(signatures_in).sum::<usize>()
        }
        _ => 0,
    }
}

fn claim_of_its_kind(mut value: Value) -> Result<Option<Claim>> {
    // A report has a level and no status of its own.
    let reports = value.get_mut("reports").and_then(Value::as_array_mut).into_iter().flatten();
    for report in reports.filter_map(Value::as_object_mut) {
        report.insert("status".into(), "signed".into());
    }
    // Nor has a dam's level of quality 6, which nobody signs.
    let of_a_dam =
        value.as_object_mut().filter(|it| it.contains_key("alarm") && !it.contains_key("status"));
    let is_bracketed = of_a_dam.and_then(|it| it.remove("bracketed")).is_some();
    check_plain(&value).map_err(Error::msg)?;
    let has = |name: &str| value.get(name).is_some();
    let kinds = ["status", "page", "reading", "latest", "charter"].into_iter().filter(|it| has(it));
    ensure!(kinds.count() <= 1, "it has the fields of two kinds of thing");
    Ok(Some(if is_bracketed {
        Claim::Bracketed(from_value(value["reading"].take())?)
    } else if has("reading") {
        Claim::Outcome(from_value(value["reading"].take())?)
    } else if has("latest") {
        ensure!(value["reach"] == value["latest"]["reach"], "its reading is another reach's");
        Claim::Outcome(from_value(value["latest"].take())?)
    } else if has("reach") && value.as_object().is_some_and(|it| it.len() == 1) {
        return Ok(None);
    } else if has("page") {
        Claim::Page(from_value(value)?)
    } else if has("reports") {
        Claim::Reports(from_value(value)?)
    } else if has("charter") {
        let VoucherWithRosterJson { voucher, .. } = from_value(value)?;
        Claim::Voucher(Box::new(voucher.into()))
    } else if !has("status") && (has("alarm") || has("online_at_ms")) {
        return Ok(None);
    } else {
        Claim::Outcome(from_value(value)?)
    }))
}

/// JSON without what a data frame adds to it: fields that are null, and `.0` after whole numbers. Unlike a
/// plain `Value`, it refuses a field that is given twice, which two parsers could read differently.
struct Tidied(Value);

impl<'de> Deserialize<'de> for Tidied {
    fn deserialize<D: de::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Tidier { take: None, values: &Cell::new(0), depth: 0 }.deserialize(from).map(Self)
    }
}

struct Tidier<'a> {
    /// With a function, it keeps none of an array's items, but gives each to that while it returns true.
    take: Option<&'a mut dyn FnMut(Value) -> bool>,
    /// How many values the claim has so far, or the cell if this is a frame by columns.
    values: &'a Cell<usize>,
    depth: usize,
}

impl<'de> DeserializeSeed<'de> for Tidier<'_> {
    type Value = Value;

    fn deserialize<D: de::Deserializer<'de>>(self, from: D) -> Result<Value, D::Error> {
        if self.values.replace(self.values.get() + 1) == MAX_VALUES {
            return Err(de::Error::custom("malformed: an entry has too many values"));
        }
        from.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for Tidier<'_> {
    type Value = Value;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("JSON")
    }

    fn visit_unit<E>(self) -> Result<Value, E> {
        Ok(Value::Null)
    }

    fn visit_bool<E>(self, value: bool) -> Result<Value, E> {
        Ok(value.into())
    }

    fn visit_i64<E>(self, value: i64) -> Result<Value, E> {
        Ok(value.into())
    }

    fn visit_u64<E>(self, value: u64) -> Result<Value, E> {
        Ok(value.into())
    }

    fn visit_f64<E>(self, value: f64) -> Result<Value, E> {
        Ok(if value == (value as i64) as f64 { (value as i64).into() } else { value.into() })
    }

    fn visit_str<E>(self, value: &str) -> Result<Value, E> {
        Ok(value.into())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Value, A::Error> {
        let Self { take, values, depth } = self;
        let keeps_none = take.is_some();
        let mut items = iter::from_fn(|| {
            if keeps_none {
                values.set(0);
            }
            // An array's item is no frame, so it counts as deeper than a column.
            items.next_element_seed(Tidier { take: None, values, depth: depth + 2 }).transpose()
        });
        let Some(take) = take else { return items.collect() };
        while items.next().transpose()?.is_some_and(&mut *take) {}
        Ok(Value::Array(Vec::new()))
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<Value, A::Error> {
        let mut fields = Map::new();
        let Self { values, depth, .. } = self;
        while let Some(name) = entries.next_key::<String>()? {
            let is_a_cell = depth == 1 && name.parse::<u64>().is_ok();
            if is_a_cell {
                values.set(0);
            }
            let value = entries.next_value_seed(Tidier { take: None, values, depth: depth + 1 })?;
            if fields.contains_key(&name) {
                return Err(de::Error::custom(format!("malformed: duplicate field {name:?}")));
            }
            fields.insert(name, value);
        }
        // The broker's word that it has lost a dam has no other field.
        fields.retain(|name, value| !value.is_null() || name == "online_at_ms");
        Ok(fields.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const COUNT: u64 = 50_000;

    /// How many outcomes came in order, and the error.
    fn read_with(separator: &str, doctor: impl Fn(String) -> String) -> (u64, String) {
        let line = |it| format!(r#"{{"reach":"r01","epoch":{it},"time_ms":0,"status":"missed"}}"#);
        let (text, mut count) = (doctor(Vec::from_iter((0..COUNT).map(line)).join(separator)), 0);
        assert!(text.len() > 2 * PIECE_BYTES);
        let result = read(text.as_bytes(), &mut |claim| {
            assert!(matches!(claim, Claim::Outcome(it) if it.epoch == count));
            count += 1;
        });
        (count, result.err().map(|it| format!("{it:#}")).unwrap_or_default())
    }

    #[test]
    fn a_long_file_is_read_whole_and_in_order_however_it_is_laid_out() {
        for separator in ["\n", "\r\n\r\n", ""] {
            assert_eq!(read_with(separator, |it| it), (COUNT, String::new()));
        }
        for separator in [",", ",\n  ", "]\n["] {
            assert_eq!(read_with(separator, |it| format!("[{it}]")), (COUNT, String::new()));
        }
    }

    #[test]
    fn a_time_and_a_rosters_text_are_checked_wherever_they_stand() {
        let passes = |it: &Value| read(it.to_string().as_bytes(), &mut drop).is_ok();
        let (signature, zeros) = (format!("{}==", "A".repeat(86)), "0".repeat(64));
        let reports = serde_json::json!({
            "reach": "r01", "epoch": 1, "time_ms": 5000, "time": "1970-01-01T00:00:05Z",
            "status": "missed", "reports": [],
            "voucher": {
                "reach": "r01", "generation": 1, "from_epoch": 1, "period_ms": 5000, "phase_ms": 0,
                "charter": zeros, "roster": zeros, "stations": [], "witnesses": [],
                "signature": signature,
            },
        });
        let [mut misdated, mut with_a_roster] = [reports.clone(), reports.clone()];
        misdated["time"] = "1970-01-02T00:00:05Z".into();
        with_a_roster["voucher"]["roster_text"] = "datum other".into();
        assert_eq!([&reports, &misdated, &with_a_roster].map(passes), [true, false, false]);
    }

    #[test]
    fn a_list_of_latest_readings_and_a_dams_message_of_quality_6_are_read() {
        let signature = format!("{}==", "A".repeat(86));
        let reading = format!(
            r#"{{"reach":"r01","epoch":1,"time_ms":0,"status":"signed","level_mm":7,"signature":"{signature}"}}"#
        );
        for (text, readings) in [
            (r#"[{"reach":"r01","latest":@},{"reach":"r02","latest":null}]"#, Some(1)),
            (r#"[{"reach":"r02","latest":@}]"#, None),
            (r#"{"alarm":false,"reading":@,"bracketed":{"level_mm":9}}"#, Some(1)),
            (r#"{"alarm":false,"reading":null,"bracketed":{"level_mm":9}}"#, Some(0)),
            (r#"{"alarm":false,"reading":null,"bracketed":@}"#, None),
            (r#"{"reading":@,"bracketed":{"level_mm":9}}"#, None),
        ] {
            let mut count = 0;
            let mut take = |claim: Claim| count += claim.reading().iter().count();
            let read = read(text.replace('@', &reading).as_bytes(), &mut take);
            assert_eq!(read.ok().map(|()| count), readings, "{text}");
        }
    }

    #[test]
    fn a_late_error_names_its_place_in_the_whole_file() {
        let broken = read_with("\n", |it| it.replace(":40000,", ":40000;"));
        assert_eq!(broken, (40_000, "expected `,` or `}` at line 40001 column 29".into()));
        for (separator, [open, close]) in [("\n", ["", ""]), (",", ["[", "]"])] {
            let doctor = |it: String| format!("{open}{}{close}", it.replace(":40000,", ":-1,"));
            let (count, error) = read_with(separator, doctor);
            assert!(count == 40_000 && error.starts_with("malformed, from outcome 40001 on"));
        }
    }
}
