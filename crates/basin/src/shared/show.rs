//! Levels, times and tables as people read them.

use std::fmt::Display;

use basin_api::wire::DatumName;
use basin_reading::{Fault, Score};
use jiff::Timestamp;

pub fn level(level_mm: i32) -> String {
    let (sign, mm) = (if level_mm < 0 { "-" } else { "" }, level_mm.unsigned_abs());
    format!("{sign}{}.{:03} m", mm / 1000, mm % 1000)
}

/// What follows a level.
pub fn above(datum: Option<DatumName>) -> String {
    datum.map(|it| format!(" above {it}")).unwrap_or_default()
}

pub fn time(time_ms: u64) -> String {
    let time = i64::try_from(time_ms).ok().and_then(|ms| Timestamp::from_millisecond(ms).ok());
    time.map_or_else(|| format!("time_ms {time_ms}"), |time| format!("{time:.3}"))
}

pub fn duration(ms: u64) -> String {
    match ms {
        0..1000 => format!("{ms} ms"),
        1000..120_000 => format!("{}.{} s", ms / 1000, ms % 1000 / 100),
        120_000..7_200_000 => format!("{} min", ms / 60_000),
        _ => format!("{} h", ms / 3_600_000),
    }
}

/// A server's words, without the control characters by which it could redraw the terminal.
pub fn hearsay(words: impl Display) -> String {
    const MAX_CHARS: usize = 300;
    words.to_string().chars().filter(|c| !c.is_control()).take(MAX_CHARS).collect()
}

/// The first and last columns are words, aligned left. The others are numbers, aligned right.
pub fn table<const N: usize>(header: [&str; N], rows: Vec<[String; N]>) -> String {
    let rows: Vec<_> = [header.map(String::from)].into_iter().chain(rows).collect();
    let width = |column: usize| rows.iter().map(|row| row[column].len()).max().unwrap_or(0);
    let widths: [usize; N] = std::array::from_fn(width);
    let cell = |(column, (text, width)): (usize, (&String, usize))| {
        let is_words = column == 0 || column == N - 1;
        if is_words { format!("{text:<width$}") } else { format!("{text:>width$}") }
    };
    let line = |row: &[String; N]| {
        let cells: Vec<_> = row.iter().zip(widths).enumerate().map(cell).collect();
        cells.join("  ").trim_end().to_owned()
    };
    rows.iter().map(line).collect::<Vec<_>>().join("\n")
}

/// What a station with this score does wrong.
pub fn fault_of(score: Score) -> Option<String> {
    Some(match score.fault()? {
        Fault::Equivocating => "signed two levels for one epoch".to_owned(),
        Fault::Silent => format!("did not report in {}% of the epochs", score.unheard_percent),
        Fault::Stuck => format!("does not move, and is about {} mm off", score.off_mm),
        Fault::Drifting => format!("is about {} mm off the other gauges", score.off_mm),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_level_just_below_the_datum_keeps_its_sign() {
        assert_eq!([3412, -15, i32::MIN].map(level), ["3.412 m", "-0.015 m", "-2147483.648 m"]);
    }

    #[test]
    fn any_time_can_be_shown() {
        assert_eq!(time(1_799_061_725_937), "2027-01-04T11:22:05.937Z");
        assert_eq!(time(u64::MAX), "time_ms 18446744073709551615");
    }

    #[test]
    fn a_server_cannot_write_a_line_of_its_own() {
        assert_eq!(hearsay("a\n\x1b[2Jb"), "a[2Jb");
    }

    #[test]
    fn columns_line_up() {
        let rows = vec![["r01", "12.000 m", ""].map(String::from)];
        assert_eq!(
            table(["REACH", "LEVEL", "NOTE"], rows),
            "REACH     LEVEL  NOTE\nr01    12.000 m"
        );
    }
}
