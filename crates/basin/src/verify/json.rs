//! Claims in JSON: one, an array, or one a line, as Basin or a data frame writes them.

use std::collections::BTreeMap;
use std::fmt;
use std::io::Read;

use anyhow::{Context, Error, Result, ensure};
use basin_relay::audit::check_plain;
use basin_relay::wire::VoucherJson;
use serde::de::{self, Deserialize, MapAccess, SeqAccess, Visitor};
use serde_json::{Deserializer, Map, Value, from_value};

use super::Claim;

pub fn read(text: impl Read, take: &mut impl FnMut(Claim)) -> Result<()> {
    let mut number = 0;
    for value in Deserializer::from_reader(text).into_iter() {
        let values = match value? {
            Tidied(Value::Array(values)) => values,
            Tidied(Value::Object(columns))
                if columns.get("epoch").is_some_and(Value::is_object) =>
            {
                rows_of(columns).context("it is a data frame, but its rows are not numbered")?
            }
            Tidied(one) => vec![one],
        };
        for value in values {
            number += 1;
            let claim =
                claim(value).with_context(|| format!("malformed, from outcome {number} on"));
            claim?.into_iter().for_each(&mut *take);
        }
    }
    Ok(())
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

/// `None` for a dam's message that has no reading.
fn claim(mut value: Value) -> Result<Option<Claim>> {
    // A report is the one thing that has a level and no status of its own.
    let reports = value.get_mut("reports").and_then(Value::as_array_mut).into_iter().flatten();
    for report in reports.filter_map(Value::as_object_mut) {
        report.insert("status".into(), "signed".into());
    }
    check_plain(&value).map_err(Error::msg)?;
    let has = |name: &str| value.get(name).is_some();
    let kinds = ["status", "page", "reading", "charter"].into_iter().filter(|it| has(it));
    ensure!(kinds.count() <= 1, "it has the fields of two kinds of thing");
    Ok(Some(if has("reading") {
        Claim::Outcome(from_value(value["reading"].take())?)
    } else if has("page") {
        Claim::Page(from_value(value)?)
    } else if has("reports") {
        Claim::Reports(from_value(value)?)
    } else if has("charter") {
        Claim::Voucher(Box::new(from_value::<VoucherJson>(value)?.into()))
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
        from.deserialize_any(Tidier).map(Self)
    }
}

struct Tidier;

impl<'de> Visitor<'de> for Tidier {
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
        let items = std::iter::from_fn(|| items.next_element().transpose());
        items.map(|it| it.map(|Tidied(value)| value)).collect()
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<Value, A::Error> {
        let mut fields = Map::new();
        while let Some((name, Tidied(value))) = entries.next_entry::<String, _>()? {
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
