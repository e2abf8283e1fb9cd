//! The datum that an outcome names.
//!
//! A reading's signed text has no datum, so levels from before and after a calibration look alike.
//! Every signed outcome therefore carries the datum of its epoch's roster, as its server's word.

use std::fmt;

use basin_reading::{BadPlace, Datum, Roster};
use serde::{Deserialize, Serialize};

/// A [`Datum`] that needs no allocation, so that outcomes are cheap to copy.
#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(from = "Datum")]
pub struct DatumName([u8; Datum::MAX_BYTES]);

impl DatumName {
    pub fn of(roster: &Roster) -> Option<Self> {
        roster.annex.datum.clone().map(Self::from)
    }

    /// A datum has no control characters, so the first zero ends it.
    pub fn as_str(&self) -> &str {
        let name = self.0.split(|byte| *byte == 0).next().unwrap_or_default();
        str::from_utf8(name).unwrap_or_default()
    }

    /// Whether both name one datum, or neither names any, by the rule of [`Datum::are_same`].
    pub fn are_same(one: Option<Self>, other: Option<Self>) -> bool {
        let datum = |name: Option<Self>| Datum::try_from(name?.to_string()).ok();
        one == other || Datum::are_same(datum(one).as_ref(), datum(other).as_ref())
    }

    /// The text of its cell in CSV, before any quoting. A spreadsheet would run some names as formulas,
    /// so an apostrophe marks those as text. A name's own first apostrophe gets one too.
    pub fn to_cell(self) -> String {
        let is_marked = self.as_str().trim_start().starts_with(['=', '+', '-', '@', '\'']);
        format!("{}{self}", if is_marked { "'" } else { "" })
    }

    pub fn from_cell(cell: &str) -> Result<Self, BadPlace> {
        Datum::try_from(cell.strip_prefix('\'').unwrap_or(cell).to_owned()).map(Self::from)
    }
}

impl From<Datum> for DatumName {
    fn from(datum: Datum) -> Self {
        let (name, mut bytes) = (datum.to_string(), [0; Datum::MAX_BYTES]);
        bytes[..name.len()].copy_from_slice(name.as_bytes());
        Self(bytes)
    }
}

impl Serialize for DatumName {
    fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_str(self.as_str())
    }
}

impl fmt::Display for DatumName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.as_str().fmt(f)
    }
}

impl fmt::Debug for DatumName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.as_str().fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_datum_stays_text_in_a_cell_and_comes_back_as_it_was() {
        let longest = "é".repeat(50);
        for (name, cell) in [
            ("NAVD88", "NAVD88"),
            (" =1+1", "' =1+1"),
            ("'s Hoek", "''s Hoek"),
            (&longest, &longest),
        ] {
            let datum: DatumName = serde_json::from_value(name.into()).unwrap();
            assert_eq!((datum.to_cell().as_str(), DatumName::from_cell(cell)), (cell, Ok(datum)));
            assert_eq!(serde_json::json!(datum), name);
        }
    }
}
