//! Levels and times, as loggers and spreadsheets write them.

use anyhow::{Context, Result};
use jiff::Timestamp;

/// How R, pandas and spreadsheets write a missing value.
const NO_VALUE: [&str; 5] = ["", "NA", "NaN", "#N/A", "null"];

/// `None` for a missing value, or a code for one.
pub fn parse_level_mm(text: &str) -> Result<Option<i32>> {
    Ok(parse_whole_mm(text)?.filter(|it| !is_no_data_code(*it)))
}

pub(crate) fn parse_whole_mm(text: &str) -> Result<Option<i32>> {
    let has_value = !NO_VALUE.iter().any(|it| it.eq_ignore_ascii_case(text));
    // A column with a gap is saved as floats. "3.000" stays refused, since it may mean 3000.
    let whole = text.strip_suffix(".0").or(text.strip_suffix(".00")).unwrap_or(text);
    let value = has_value.then(|| whole.parse()).transpose();
    value.with_context(|| format!("{text:?} is not a level in whole mm"))
}

/// Loggers write a row of nines, which gains three zeros if it is converted from metres. Short rows
/// are likelier to be levels, and so are positive ones up to 100 m.
pub(crate) fn is_no_data_code(value: i32) -> bool {
    let unscaled = if value % 1000 == 0 { value / 1000 } else { value };
    let is_nines = (3..=9).any(|digits| unscaled.unsigned_abs() + 1 == 10u32.pow(digits));
    is_nines && !(-999..=999_000).contains(&value)
}

/// Unix time, from RFC 3339 or from a number of units. A time without a zone is refused, since a
/// wrong guess would be hours out.
pub fn parse_time_ms(text: &str, unit_ms: f64) -> Result<i64> {
    let time = match text.parse::<f64>() {
        Ok(count) if count.is_finite() => Timestamp::from_millisecond((count * unit_ms) as i64),
        _ => text.parse(),
    };
    let no_time = || format!("{text:?} is neither a Unix time nor like 2027-01-08T12:00:00Z");
    time.ok().map(|it| it.as_millisecond()).with_context(no_time)
}
