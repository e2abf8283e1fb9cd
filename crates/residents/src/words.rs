//! Levels and times, as the templates write them.

use jiff::Timestamp;

/// Rounds down, as `web/static/words.js` does, so that a level below a stage never reads as that stage.
pub fn metres(level_mm: &i32) -> String {
    format!("{:.2}", f64::from(level_mm.div_euclid(10)) / 100.0)
}

/// Where the river is, if it is between these two levels.
pub fn span(range_mm: [i32; 2]) -> String {
    match range_mm.map(|it| metres(&it)) {
        [low, high] if low == high => format!("at {low} m"),
        [low, high] => format!("between {low} and {high} m"),
    }
}

pub fn clock(time_ms: &u64) -> String {
    format(*time_ms, "%H:%M:%S")
}

pub fn date_and_clock(time_ms: &u64) -> String {
    format(*time_ms, "%Y-%m-%d %H:%M:%S UTC")
}

pub fn rfc3339(time_ms: &u64) -> String {
    format(*time_ms, "%Y-%m-%dT%H:%M:%S%.3fZ")
}

/// CAP refuses `Z` and fractions of a second, and spells UTC `-00:00`.
pub fn cap_time(time_ms: &u64) -> String {
    format(*time_ms, "%Y-%m-%dT%H:%M:%S-00:00")
}

fn format(time_ms: u64, pattern: &str) -> String {
    let time = i64::try_from(time_ms).ok().and_then(|ms| Timestamp::from_millisecond(ms).ok());
    time.unwrap_or(Timestamp::MAX).strftime(pattern).to_string()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_format_has_its_own_spelling_of_utc() {
        assert_eq!(rfc3339(&1_799_061_725_937), "2027-01-04T11:22:05.937Z");
        assert_eq!(cap_time(&1_799_061_725_937), "2027-01-04T11:22:05-00:00");
    }
}
