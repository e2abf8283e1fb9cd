//! Spans of time as people write them, and the epochs that they mean.

use std::ops::{Range, RangeInclusive};
use std::str::FromStr;

use basin_reading::{Epoch, Schedule};
use jiff::Timestamp;
use jiff::civil::date;
use jiff::fmt::temporal::Pieces;

const DAY_MS: i64 = 86_400_000;
const NS_PER_MS: i128 = 1_000_000;

/// A time in RFC 3339, or a date, which stands for that whole day in UTC.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct When {
    first_ns: i128,
    last_ns: i128,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("must be a time with its zone, like 2027-01-08T06:00:00Z, or a date, like 2027-01-08")]
pub struct BadTime;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("from is after to")]
pub struct Backwards;

impl FromStr for When {
    type Err = BadTime;

    fn from_str(text: &str) -> Result<Self, BadTime> {
        let text = text.trim();
        let (time, length_ns) = match text.rsplit_once(' ') {
            // A `+` that nobody has escaped reaches a server as a space.
            Some((time, zone)) if time.contains(':') => (format!("{time}+{zone}"), 1),
            None if text.len() == "2027-01-08".len() => {
                (format!("{text}T00:00:00Z"), i128::from(DAY_MS) * NS_PER_MS)
            }
            _ => (text.to_owned(), 1),
        };
        // A `Timestamp` ends a day before 9999-12-31, which people write for "no end".
        let pieces = Pieces::parse(&time).map_err(|_| BadTime)?;
        let (time, offset) = pieces.time().zip(pieces.to_numeric_offset()).ok_or(BadTime)?;
        let since_1970 = pieces.date().to_datetime(time).duration_since(date(1970, 1, 1).into());
        let first_ns = since_1970.as_nanos() - i128::from(offset.seconds()) * 1000 * NS_PER_MS;
        Ok(Self { first_ns, last_ns: first_ns + length_ns - 1 })
    }
}

impl When {
    /// Every time that there is, which leaves one end of a span open.
    pub const ANY: Self = Self { first_ns: i128::MIN / 2, last_ns: i128::MAX / 2 };

    /// From the start of this one to the end of that one.
    pub fn until(self, to: Self) -> Result<Self, Backwards> {
        let span = Self { first_ns: self.first_ns, last_ns: to.last_ns };
        if span.first_ns <= span.last_ns { Ok(span) } else { Err(Backwards) }
    }

    #[must_use]
    pub fn widened_by_ms(self, ms: u64) -> Self {
        let ns = i128::from(ms) * NS_PER_MS;
        Self { first_ns: self.first_ns - ns, last_ns: self.last_ns + ns }
    }

    /// The epochs whose ticks fall in it.
    pub fn epochs(self, schedule: Schedule) -> Range<Epoch> {
        let first_after = |ns: i128| {
            let ms = ns.div_euclid(NS_PER_MS) - i128::from(schedule.phase_ms);
            let epoch = ms.div_euclid(schedule.period_ms.max(1).into()) + 1;
            epoch.clamp(0, Epoch::MAX.into()) as Epoch
        };
        first_after(self.first_ns - 1)..first_after(self.last_ns)
    }

    /// In Unix time.
    pub fn span_ms(self) -> RangeInclusive<u64> {
        let ms = |ns: i128| (ns / NS_PER_MS).clamp(0, u64::MAX.into()) as u64;
        ms(self.first_ns)..=ms(self.last_ns)
    }
}

/// A Unix time, to be written with `{:.3}`. One after the year 9999 stands at its end.
pub fn timestamp(time_ms: u64) -> Timestamp {
    let time = i64::try_from(time_ms).ok().and_then(|ms| Timestamp::from_millisecond(ms).ok());
    time.unwrap_or(Timestamp::MAX)
}

/// Whether a spreadsheet may show this time so, in UTC. It may round or cut off the seconds, and put the
/// day, the month or the year first.
pub fn could_be_shown_as(ms: u64, text: &str) -> bool {
    let numbers = |text: &str| -> Vec<u32> {
        text.split(|it: char| !it.is_ascii_digit()).filter_map(|it| it.parse().ok()).collect()
    };
    let (shown, letters) =
        (numbers(text), text.to_uppercase().replace(|it: char| !it.is_alphabetic(), ""));
    [ms, ms.saturating_add(500)].map(timestamp).into_iter().any(|time| {
        let hour = match letters.as_str() {
            "" => "%H",
            half if half == time.strftime("%p").to_string() => "%I",
            _ => return false,
        };
        ["%Y %m %d", "%m %d %Y", "%d %m %Y", "%m %d %y", "%d %m %y"].into_iter().any(|date| {
            let whole = numbers(&time.strftime(&format!("{date} {hour} %M %S %3f")).to_string());
            shown.len() >= 5 && whole.starts_with(&shown)
        })
    })
}

/// Unix time of an HTTP header's date.
pub fn http_date_ms(text: &str) -> Option<u64> {
    jiff::fmt::rfc2822::parse(text).ok()?.timestamp().as_millisecond().try_into().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn epochs(from: &str, to: &str) -> Range<Epoch> {
        let span = from.parse::<When>().unwrap().until(to.parse().unwrap());
        span.unwrap().epochs(Schedule { period_ms: 5000, phase_ms: 937 })
    }

    #[test]
    fn both_ends_are_inclusive_to_the_nanosecond() {
        assert_eq!(epochs("1970-01-01T00:00:05.937Z", "1970-01-01T00:00:15.937Z"), 1..4);
        assert_eq!(epochs("1970-01-01T00:00:05.9371Z", "1970-01-01T00:00:15.9369Z"), 2..3);
        assert_eq!(epochs("0001-01-01T00:00:00Z", "1969-12-31"), 0..0);
        assert_eq!(epochs("1970-01-02", "1970-01-02"), 17_280..34_560);
    }

    #[test]
    fn a_time_may_be_written_in_any_zone_but_not_in_none() {
        let time = "2027-01-08T06:00:00Z".parse::<When>();
        for same in
            ["2027-01-08t06:00:00z", "2027-01-08 07:00:00+01:00", "2027-01-08T07:00:00 01:00"]
        {
            assert_eq!(same.parse(), Ok(time.unwrap()), "{same}");
        }
        for bad in ["2027-01-08T06:00:00", "2027-01-08 06:00", "1799388375", "2027-02-30", ""] {
            assert_eq!(bad.parse::<When>(), Err(BadTime), "{bad}");
        }
    }

    #[test]
    fn the_last_second_that_can_be_written_is_a_time() {
        assert_eq!(epochs("1970-01-01", "9999-12-31T23:59:59Z").end, 50_680_460_160);
    }
}
