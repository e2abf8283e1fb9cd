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

/// Rows of these minutes. `L` stands for the level, which is 1009 in the last.
fn rows_of(cells: &str, minutes: std::ops::Range<i64>) -> String {
    let row =
        |at: i64| format!("{},{cells}\n", START_S + 60 * at).replace('L', &format!("100{at}"));
    minutes.map(row).collect()
}

#[test]
fn no_row_outweighs_a_header_that_moves_the_level() {
    for seed in 0..200 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let other = pick(rng, &["3600", "1013", "1004", "250"]);
        let (old, row) = ("seconds,level_mm,other\n", rows_of(&format!("L,{other}"), 5..6));
        let above = old.to_owned() + &rows_of(&format!("L,{other}"), 0..5);
        let first = pick(rng, &["", "NaN", "-9999", "1150", "L"]);
        let below =
            rows_of(&format!("{other},{first}"), 6..7) + &rows_of(&format!("{other},L"), 7..10);
        let header = pick(rng, &["time", "# seconds", "seconds", "Time (s)"]).to_owned();
        for torn in tears(pick(rng, &[old, &row])) {
            let text = format!("{above}{torn}{header},other,level_mm\n{below}");
            assert!(matches!(fresh_level_mm(&text), None | Some(1009)), "{text}");
        }
    }
}

#[test]
fn a_number_that_has_moved_to_the_levels_place_is_no_level() {
    for first in ["", "NaN", "1900"] {
        let text = "seconds,level_mm,battery_mv\n".to_owned()
            + &rows_of("L,3600", 0..5)
            + "time,battery_mv,stage\n"
            + &rows_of(&format!("3590,{first}"), 6..10);
        assert_eq!(fresh_level_mm(&text), None, "{text}");
    }
}

#[test]
fn a_bad_row_or_a_torn_copy_costs_no_later_row_however_the_river_moves() {
    let header = "seconds,level_mm,status,spare_mm\n";
    let torn = ("seconds,l".len()..header.len()).map(|at| header[..at].to_owned());
    let torn = torn.flat_map(|it| ["", "\n", "\0\0"].map(|then| it.clone() + then));
    let rows =
        ["ERR,FAULT,1004", "ERR,FAULT,ERR", "ERR,FAULT,", "ERR,Mill"].map(|it| rows_of(it, 5..6));
    for (bad, seed) in torn.chain(rows).flat_map(|it| [it.clone(), it]).zip(0..) {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        for before in ["200,OK,200", "65535,FAULT,1004", "1003,OK,1007"] {
            let first = pick(rng, &["0,WARM,1004", "L,OK,1004", "L,,"]);
            let (above, below) = (rows_of(before, 0..5), rows_of("L,OK,1004", 7..10));
            let text = format!("{header}{above}{bad}{}{below}", rows_of(first, 6..7));
            assert_eq!(fresh_level_mm(&text), Some(1009), "{text}");
        }
    }
}

#[test]
fn a_column_of_names_moves_no_level() {
    let text =
        "seconds,level_mm,site,status,name\n".to_owned() + &rows_of("L,Mill,OK,level_mm", 0..10);
    assert_eq!(fresh_level_mm(&text), Some(1009));
}
