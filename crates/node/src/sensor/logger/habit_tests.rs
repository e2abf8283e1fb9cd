//! Files of loggers whose habits are drawn from a seed.

use rand_chacha::ChaCha8Rng;
use rand_core::{RngCore, SeedableRng};

use super::*;

const START_S: i64 = 1_799_579_000;
const HEADER: &str = "seconds,level_mm,extra,unit\n";
/// What a logger may write after a level. The last two name both columns.
const ENDS: [&str; 9] = [
    "",
    ",",
    ",,",
    ",12.5",
    ",12.5,V",
    ",60,seconds",
    ",\"clock set, seconds\"",
    ",Level mm,seconds",
    ",\"seconds, level_mm\"",
];

fn below(rng: &mut ChaCha8Rng, end: usize) -> usize {
    rng.next_u32() as usize % end
}

/// Rows a minute apart, which end in a cycle of up to three ways. The river moves by up to a quarter.
fn draw(rng: &mut ChaCha8Rng, ends: &[&str]) -> Vec<String> {
    let mut cycle = Vec::new();
    for _ in 0..=below(rng, 3) {
        cycle.extend(vec![ends[below(rng, ends.len())]; 1 + below(rng, 8)]);
    }
    let mut level_mm = 1000;
    let row = |(at, end): (i64, &&str)| {
        level_mm = (level_mm * (75 + below(rng, 51)) / 100).clamp(200, 9000);
        let dead = ["", "NaN", "-9999"].get(below(rng, 30));
        let level = dead.map_or(level_mm.to_string(), |it| (*it).to_owned());
        format!("{},{level}{end}\n", START_S + 60 * at)
    };
    (0..30).zip(cycle.iter().cycle()).map(row).collect()
}

/// Demands that these rows are read as in a recording, where nothing is guessed.
fn demand(text: &str, whole: &[String], from: usize) {
    let recording = Trace::from_text(&format!("{HEADER}{}", whole.concat())).unwrap();
    let (log, _) = read(text).unwrap();
    for at in from..whole.len() {
        let offset_ms = 1000 * (START_S + 60 * at as i64);
        assert_eq!(log.row_at(offset_ms), recording.row_at(offset_ms), "row {at} of\n{text}");
    }
}

#[test]
fn a_sound_file_is_read_as_a_recording_is() {
    for seed in 0..100 {
        let rows = draw(&mut ChaCha8Rng::seed_from_u64(seed), &ENDS);
        demand(&format!("{HEADER}{}", rows.concat()), &rows, 0);
    }
}

#[test]
fn no_torn_row_or_header_silences_the_rows_below() {
    for seed in 0..300 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        // Two rows that run together and end in both names look like a new header.
        let rows = draw(rng, &ENDS[..ENDS.len() - 2]);
        let torn = [HEADER, &rows[10]][below(rng, 2)];
        let torn = &torn[..below(rng, torn.len())];
        let units = format!("{HEADER}seconds,mm,V\n");
        let then = ["", "\n", "\0\0", HEADER, &units][below(rng, 5)];
        let text = format!("{HEADER}{}{torn}{then}{}", rows[..10].concat(), rows[11..].concat());
        demand(&text, &rows, 12);
    }
}

fn last_level_mm(rows: &str) -> Option<i32> {
    read(&format!("seconds,level_mm,note\n{rows}")).unwrap().0.level_mm(i64::MAX)
}

#[test]
fn a_leap_in_a_row_of_a_new_width_costs_no_second_row() {
    assert_eq!(last_level_mm("0,3400,a\n60,340\n120,341\n"), Some(341));
    assert_eq!(last_level_mm("0,340\n60,3400,12\n120,3410,12\n"), Some(3410));
}

#[test]
fn the_next_rows_time_is_no_level() {
    assert_eq!(last_level_mm("1140,990\n1200,1500,995\n"), Some(990));
    assert_eq!(last_level_mm("1140,990\n1200,991799579000,995\n"), Some(990));
}

#[test]
fn a_remark_of_two_lines_is_no_header() {
    assert_eq!(last_level_mm("0,990,\"clock set,\nseconds\"\n60,995\n"), Some(995));
}

#[test]
fn a_new_header_that_a_torn_row_has_run_into_gives_no_false_level() {
    assert_eq!(last_level_mm("0,990\n60,99seconds,volts,level_mm\n120,12,995\n"), Some(990));
}

#[test]
fn a_header_in_another_spelling_keeps_what_the_decimals_mean() {
    let rows = "0,1002.000\n\"Seconds\",\"Level mm\",\"Note\"\n60,998.000\n";
    assert_eq!(last_level_mm(rows), Some(998));
}

#[test]
fn no_new_header_is_overlooked() {
    const NAMES: [&str; 9] =
        ["seconds", "level_mm", "extra", "unit", "temp_2105123456", "rain 8\" gauge", "1", "2", ""];
    let rows = |names: &[&str], minutes: std::ops::Range<i64>, level_mm: &str| {
        let row = |minute: i64| {
            let cells = names.iter().map(|name| match *name {
                "seconds" => (START_S + 60 * minute).to_string(),
                "level_mm" => level_mm.into(),
                _ => "17".into(),
            });
            Vec::from_iter(cells).join(",") + "\n"
        };
        names.join(",") + "\n" + &String::from_iter(minutes.map(row))
    };
    for seed in 0..2000 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let old = Vec::from_iter(HEADER.trim().split(','));
        let mut new = Vec::from_iter(NAMES.into_iter().filter(|_| below(rng, 3) > 0));
        (1..new.len()).for_each(|at| new.swap(at, below(rng, at + 1)));
        let has = |name| new.contains(&name);
        // After a number, a header looks like a row.
        if !has("seconds") || new.iter().take_while(|it| **it != "seconds").any(|it| it.len() == 1)
        {
            continue;
        }
        let filler = ["", "\n", "\0\0", "\u{feff}"][below(rng, 4)];
        let text = rows(&old, 0..3, "3400") + filler + &rows(&new, 3..9, "3410");
        let level_mm = if has("level_mm") { 3410 } else { 3400 };
        assert_eq!(read(&text).unwrap().0.level_mm(i64::MAX), Some(level_mm), "{text}");
    }
}

#[test]
fn the_rows_below_tell_new_first_columns_from_a_torn_row() {
    for (old, rows) in [
        ("seconds,level_mm,volts\nT00,990,12", "record,seconds,level_mm,volts\n7,T60,995,12"),
        (
            "site,seconds,level_mm,volts\nMill,T00,990,12",
            "Mill,site,seconds,level_mm,volts\nMill,T60,995,12",
        ),
        ("seconds,level_mm\nT00,990", "seconds,level_mm\n\n# units\nseconds,mm\nT60,995"),
    ] {
        let text = format!("{old}\n{rows}\n").replace('T', &(START_S / 100).to_string());
        assert_eq!(read(&text).unwrap().0.level_mm(i64::MAX), Some(995), "{text}");
    }
}

/// After a row of 990 mm below the usual header. `T` stands for the first digits of a Unix time.
fn level_after(lines: &str) -> Option<i32> {
    let text = format!("{HEADER}T00,990,12\n{lines}\n").replace('T', &(START_S / 100).to_string());
    read(&text).unwrap().0.level_mm(i64::MAX)
}

#[test]
fn no_torn_or_repeated_header_hides_a_new_one() {
    let torn = (0..=HEADER.len()).map(|at| HEADER[..at].to_owned());
    for before in torn.flat_map(|it| ["", "\n", "\0\0"].map(|then| it.clone() + then)) {
        for (new, level_mm) in [
            ("seconds,level_mm,extra,temp\nT60,995,12,17", 995),
            ("seconds,temp,level_mm\nT60,17,995", 995),
            ("level_mm,seconds\n995,T60", 995),
            ("seconds,temp\nT60,17", 990),
            ("seconds,rain_mm,extra,unit\nT60,17,12,V", 990),
            ("\n#seconds,temp,level_mm\nT60,17,995", 990),
        ] {
            let lines = format!("{before}{new}");
            // This is also a whole header that has `seconds` twice.
            let is_void = lines.replace('\0', "").starts_with("seconds,level_mm,seconds\n");
            assert_eq!(
                level_after(&lines),
                Some(if is_void { 990 } else { level_mm }),
                "{lines:?}"
            );
        }
    }
}

#[test]
fn two_torn_headers_and_a_bad_row_cost_no_later_row() {
    for seed in 0..300 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let [first, second] = [16, 16].map(|end| &HEADER[..below(rng, end)]);
        let row = ["T30,ERR,12", "T30,992,12", "T30,992,12,V,restart"][below(rng, 3)];
        let lines = format!("{first}{second}{row}\nT60,995,12");
        assert_eq!(level_after(&lines), Some(995), "{lines}");
    }
}
