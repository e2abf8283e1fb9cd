//! Levels and times, as loggers and spreadsheets write them.

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;

/// How R, pandas and spreadsheets write a missing value.
const NO_VALUE: [&str; 5] = ["", "NA", "NaN", "#N/A", "null"];

/// `None` for a missing value, or a code for one.
pub fn parse_level_mm(text: &str) -> Result<Option<i32>> {
    Ok(parse_optional_mm(text)?.filter(|it| !is_no_data_code(*it)))
}

pub fn has_value(text: &str) -> bool {
    !NO_VALUE.iter().any(|it| it.eq_ignore_ascii_case(text))
}

pub(crate) fn parse_optional_mm(text: &str) -> Result<Option<i32>> {
    has_value(text).then(|| parse_whole_mm(text)).transpose()
}

/// For a level that no signature bears out, so that its spelling must leave no doubt.
pub fn parse_whole_mm(text: &str) -> Result<i32> {
    // "3.000" and "3,000" each mean 3 in some countries, and 3000 in others.
    let is_ambiguous = text.split_once(['.', ',']).is_some_and(|(before, after)| {
        is_group(after) && matches!(before.parse().map(i32::unsigned_abs), Ok(1..=999))
    });
    ensure!(
        !is_ambiguous,
        "{text:?} is not a level in whole mm: its last three digits may or may not be decimals"
    );
    let value = whole_number(text).and_then(|it| it.try_into().ok());
    let value = value.with_context(|| format!("{text:?} is not a level in whole mm"))?;
    ensure_unrounded(text, 1.0).map(|()| value)
}

/// The `.000` or `,000` that a level such as 1010.000 shows to be decimals in its whole column.
pub(crate) fn empty_decimals(text: &str) -> Option<&'static str> {
    let is_long = || parse_level_mm(text).ok().flatten().is_some_and(|it| it != 0);
    [".000", ",000"]
        .into_iter()
        .find(|end| text.strip_suffix(end).is_some_and(|it| it.parse::<i32>().is_ok()) && is_long())
}

/// Takes 1562, 1562.0, 1562,00, 1,562 and 1.562E+03.
pub fn whole_number(text: &str) -> Option<i64> {
    number(text).filter(|it| *it == (*it as i64) as f64).map(|it| it as i64)
}

fn is_group(text: &str) -> bool {
    text.len() == 3 && text.bytes().all(|it| it.is_ascii_digit())
}

fn number(text: &str) -> Option<f64> {
    let mut groups = text.split('.').next()?.split(',');
    let is_grouped = matches!(groups.next()?.parse().map(i32::unsigned_abs), Ok(1..=999))
        && groups.all(is_group)
        && text.split_once('.').is_none_or(|(_, decimals)| !decimals.contains(','));
    let number = text.replace(',', if is_grouped { "" } else { "." }).parse();
    number.ok().filter(|it: &f64| it.is_finite())
}

/// What the last digit of a number in scientific notation is worth. Any other is exact.
pub fn last_place(text: &str) -> f64 {
    let Some((digits, exponent)) = text.split_once(['e', 'E']) else { return 0.0 };
    let decimals = digits.split_once(['.', ',']).map_or(0, |(_, it)| it.len() as i32);
    10_f64.powi(exponent.parse::<i32>().unwrap_or(0).saturating_sub(decimals))
}

/// Spreadsheets round, as 1.79906E+12, and so does C, to six or seven digits. Java's 1.0E7 is exact.
/// So are R's 1e+05 and 1.799022e+12, which it writes only if they are shorter than plain digits.
fn ensure_unrounded(text: &str, finest: f64) -> Result<()> {
    let is_from_c = text.split_once("e+").is_some_and(|(digits, exponent)| {
        (2..=6).contains(&digits.bytes().filter(u8::is_ascii_digit).count())
            || exponent.parse().is_ok_and(|it: usize| text.trim_start_matches('-').len() > it)
    });
    let is_rounded = (is_from_c || text.contains("E+")) && last_place(text) > finest;
    ensure!(!is_rounded, "a spreadsheet has rounded {text}: save it with all its digits");
    Ok(())
}

/// Loggers write a row of nines, which gains three zeros if it is converted from metres. Short rows
/// are likelier to be levels, and so are positive ones up to 100 m. Others write the least
/// number of 16 bits, an end of 32, or the -6999 or -7999 of a short decimal format.
pub(crate) fn is_no_data_code(value: i32) -> bool {
    let unscaled = if value % 1000 == 0 { value / 1000 } else { value };
    let is_nines = (3..=9).any(|digits| unscaled.unsigned_abs() + 1 == 10u32.pow(digits));
    let is_an_end = value == i32::from(i16::MIN) || value.saturating_abs() == i32::MAX;
    is_an_end
        || [-6999, -7999].contains(&unscaled)
        || is_nines && !(-999..=999_000).contains(&value)
}

/// Unix time, from RFC 3339 or from a number of units. A time without a zone is refused, since a
/// wrong guess would be hours out.
pub fn parse_time_ms(text: &str, unit_ms: f64) -> Result<i64> {
    let time = match parse_duration_ms(text, unit_ms)? {
        Some(time_ms) => Timestamp::from_millisecond(time_ms),
        None => text.parse(),
    };
    let no_time = || format!("{text:?} is neither a Unix time nor like 2027-01-08T12:00:00Z");
    time.ok().map(|it| it.as_millisecond()).with_context(no_time)
}

/// From a number of units. `None` if the text is no number.
pub(crate) fn parse_duration_ms(text: &str, unit_ms: f64) -> Result<Option<i64>> {
    let Some(count) = text.parse::<f64>().ok().filter(|it| it.is_finite()) else { return Ok(None) };
    ensure_unrounded(text, 1000.0 / unit_ms)?;
    Ok(Some((count * unit_ms).round() as i64))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_level_is_read_in_every_spelling_that_leaves_no_doubt() {
        for text in ["+3410", "3410.0", "3410,00", "3410.000", "3410,000", "3.410E+03", "3,410.0"] {
            assert_eq!(parse_whole_mm(text).unwrap(), 3410, "{text}");
        }
        for text in ["3,4E3", "3,4e3", "3,40E3", "0,34E4", "34,0E2", "3,4E03"] {
            assert_eq!(parse_whole_mm(text).unwrap(), 3400, "{text}");
        }
        assert_eq!(["0.000", "1e+05"].map(|it| parse_whole_mm(it).unwrap()), [0, 100_000]);
        for text in ["3.000", "-3,000", "3,410", "0,410", "3.000,0", "3410.5", "3.41E+03", "3E+03"]
        {
            assert!(parse_whole_mm(text).is_err(), "{text}");
        }
    }

    #[test]
    fn a_time_that_was_rounded_is_refused() {
        assert!(parse_time_ms("1.79906E+12", 1.0).unwrap_err().to_string().contains("rounded"));
        assert!(parse_time_ms("1.799062e+09", 1000.0).is_err());
        assert_eq!(parse_time_ms("1.799061700e+09", 1000.0).unwrap(), 1_799_061_700_000);
        assert!(["1.799022e+12", "1.7991E12"].iter().all(|it| parse_time_ms(it, 1.0).is_ok()));
    }
}
