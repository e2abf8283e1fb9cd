//! A logger gets new programs, writes remarks and loses its power, at every byte.

use rand_chacha::ChaCha8Rng;
use rand_core::{RngCore, SeedableRng};

use super::read;

const START_S: i64 = 1_799_579_000;
const REMARKS: [&str; 6] = [
    "logger restarted",
    "clock set, seconds",
    "battery changed, all well, J. Smith, district north, visit two",
    "# record, level_mm, seconds, checked",
    "interval,seconds,60",
    "",
];

fn pick<T: Copy>(rng: &mut ChaCha8Rng, all: &[T]) -> T {
    all[rng.next_u32() as usize % all.len()]
}

/// A program's columns, in their order.
struct Program(Vec<&'static str>);

impl Program {
    fn draw(rng: &mut ChaCha8Rng) -> Self {
        let others = ["volts", "site", "record", "hpa"].into_iter();
        let mut names = Vec::from_iter(others.filter(|_| pick(rng, &[true, false])));
        names.push("level_mm");
        names.sort_by_cached_key(|_| rng.next_u32());
        // A time that stays in the first column hides the change best.
        names.insert(pick(rng, &[0, 0, 0, 1]), "seconds");
        Self(names)
    }

    fn header(&self) -> String {
        self.0.join(",") + "\n"
    }

    /// The levels are 1000 to 1099, which no other column ever holds.
    fn rows(&self, minutes: std::ops::Range<i64>) -> String {
        let row = |minute: i64| {
            let cells = self.0.iter().map(|name| match *name {
                "seconds" => (START_S + 60 * minute).to_string(),
                "level_mm" => (1000 + minute).to_string(),
                "volts" => "12".into(),
                "record" => (700 + minute).to_string(),
                "hpa" => "980".into(),
                _ => "Mill".into(),
            });
            Vec::from_iter(cells).join(",") + "\n"
        };
        minutes.map(row).collect()
    }
}

/// Of a row of the last minute.
fn fresh_level_mm(text: &str) -> Option<i32> {
    let row = read(text).ok()?.0.row_at(i64::MAX);
    row.value.filter(|_| row.offset_ms >= 1000 * (START_S + 60 * 9))
}

/// Each start of the line, with what a power cut may leave after it.
fn tears(line: &str) -> impl Iterator<Item = String> {
    (0..line.len()).flat_map(move |at| ["", "\n", "\0\0"].map(|then| line[..at].to_owned() + then))
}

#[test]
fn the_level_is_never_another_columns() {
    for seed in 0..60 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let (old, new) = (Program::draw(rng), Program::draw(rng));
        let header = new.header().replace("seconds", pick(rng, &["seconds", "seconds", "time"]));
        let header = header.replace("level_mm", pick(rng, &["level_mm", "stage_mm", "Level (mm)"]));
        let header = header.replace("volts", pick(rng, &["volts", "1"]));
        let header = pick(rng, &["", "", "# "]).to_owned() + &header;
        let (above, below) = (old.header() + &old.rows(0..5), new.rows(6..10));
        for line in [old.header(), old.rows(5..6), header.clone()] {
            for torn in tears(&line) {
                let text = format!("{above}{torn}{header}{below}");
                assert!(matches!(fresh_level_mm(&text), None | Some(1009)), "{text}");
            }
        }
    }
}

#[test]
fn a_header_counts_after_its_own_torn_copies() {
    for seed in 0..30 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let (old, new) = (Program::draw(rng), Program::draw(rng));
        let (header, below) = (new.header(), new.rows(6..10));
        let above = pick(rng, &["", &(old.header() + &old.rows(0..5))]).to_owned();
        for (torn, again) in tears(&header).flat_map(|it| [(it.clone(), 0), (it, 3)]) {
            let text = format!("{above}{torn}{}{header}{below}", &header[..again]);
            let level_mm = fresh_level_mm(&text);
            // Whole cells before both names may as well be columns.
            let may_be_columns = !torn.contains("seconds") && !torn.contains("level_mm");
            assert!(level_mm == Some(1009) || level_mm.is_none() && may_be_columns, "{text}");
        }
    }
}

#[test]
fn a_remark_or_a_tear_costs_no_later_row() {
    for seed in 0..20 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let program = Program::draw(rng);
        let (above, below) = (program.header() + &program.rows(0..5), program.rows(6..10));
        let remark = format!("{}\n", pick(rng, &REMARKS));
        for line in [program.header(), program.rows(5..6), remark.clone()] {
            for torn in tears(&line) {
                // Words that run into a torn header make a header with other names.
                let words =
                    if line == program.header() && !torn.ends_with('\n') { "" } else { &remark };
                let then = pick(rng, &["", words, &program.header()]).to_owned();
                let text = format!("{above}{torn}{then}{below}");
                assert_eq!(fresh_level_mm(&text), Some(1009), "{text}");
            }
        }
    }
}

#[test]
fn a_leap_counts_after_lines_that_cannot_have_moved_the_level() {
    for lines in [
        "logger restarted",
        "restart, battery low",
        "60,9",
        "60,9seconds,level_mm,volts",
        "seconds,level_mm,volts\nseconds,mm,V",
        "time,volts,stage\n90,12,200\nseconds,level_mm,volts",
    ] {
        let text = format!("seconds,level_mm,volts\n0,200,12\n{lines}\n120,3400,12\n");
        assert_eq!(read(&text).unwrap().0.level_mm(i64::MAX), Some(3400), "{text}");
    }
}
