//! Every kind of odd line, in the files of several loggers, beside calm and steep rivers.

use super::read;

const START_S: i64 = 1_799_579_000;
/// The level above the odd line, and in the first row below it. It then rises by 3 mm a row.
const RIVERS: [River; 8] = [
    (1146, 1146),
    (1146, 1149),
    (1146, 1142),
    (1000, 1150),
    (1150, 700),
    (1800, 2200),
    (900, 2100),
    (200, 1150),
];
/// The columns after `seconds`.
const LOGGERS: [&str; 9] = [
    "level_mm",
    "level_mm,volts",
    "level_mm,battery_mv",
    "level_mm,air_hpa",
    "level_mm,note",
    "level_mm,status,spare_mm",
    "level_mm,spare_mm",
    "level_mm,distance_mm,status",
    "volts,level_mm,status",
];
/// These change nothing. `@` is a time, `&` the header and `%` a row. `~` stands for no line end.
const BAD_ROWS: [&str; 15] = [
    "",
    "%",
    "@,ERR",
    "@,ERR,12",
    "@,ERR,ERR",
    "@,ERR,FAULT",
    "@,ERR,FAULT,1148",
    "@,NaN",
    "%,restart",
    "%,\"interval, seconds\"",
    ",Level mm,1000",
    "17%",
    "@,~",
    "@,1~",
    "@,1&",
];
const COPIES: [&str; 8] =
    ["&", "\0\0&", "seconds,lev&", "sec~", "seconds,~", "seconds,lev~", "seconds,lev", "seconds,"];
const REMARKS: [&str; 7] = [
    "logger restarted",
    "# visit",
    "restart, battery low",
    "clock set, seconds",
    "interval,seconds,60",
    "battery changed, all well, J. Smith, visit two",
    "# record, level_mm, seconds, checked",
];
const ALARMS: [&str; 3] =
    ["%,ALARM,high,level_mm", "@,ALARM,high,level_mm", "channel,1,level_mm,mm"];
/// The columns of new programs.
const MOVED: [&str; 4] =
    ["volts,level_mm", "battery_mv,level_mm", "air_hpa,level_mm", "air_hpa,level_mm,note"];
const REPLACED: [&str; 4] = ["level_cm", "level", "level_cm,volts", "distance_mm"];
/// How a header may begin, other than with `seconds`.
const STARTS: [&str; 6] =
    ["secoseconds", "seconds,levseconds", "# seconds", "@,1seconds", "time", "@,time"];

fn row(columns: &str, minute: i32, level_mm: Option<i32>) -> String {
    let of_the_level =
        |form: &dyn Fn(i32) -> i32| level_mm.map_or("".into(), |it| form(it).to_string());
    let cells = columns.split(',').map(|name| match name {
        "level_mm" => of_the_level(&|it| it),
        "level_cm" | "level" => of_the_level(&|it| it / 10),
        "distance_mm" => of_the_level(&|it| 4000 - it),
        "spare_mm" => of_the_level(&|it| it + [2, -1, 3][minute as usize % 3]),
        "volts" => "12".into(),
        "battery_mv" => (3600 - minute).to_string(),
        "air_hpa" => "1013".into(),
        "status" => "OK".into(),
        _ => String::new(),
    });
    format!("{},{}", START_S + 60 * i64::from(minute), Vec::from_iter(cells).join(","))
}

type River = (i32, i32);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Outcome {
    Wrong,
    /// With a reason for the log.
    Withheld,
    Right,
}

/// Of the last of five rows below the line. A sensor that is not warm has no level in the first.
fn outcome(old: &str, line: &str, new: &str, river: River, is_warm: bool) -> Outcome {
    let header = format!("seconds,{old}");
    let line = line.replace('%', &row(old, 5, Some(river.0))).replace('&', &header) + "\n";
    let line = line.replace("~\n", "").replace('@', &(START_S + 300).to_string());
    let level_mm = |at: i32| (is_warm || at > 0).then_some(river.1 + 3 * at);
    let above = String::from_iter((0..5).map(|at| row(old, at, Some(river.0)) + "\n"));
    let below = String::from_iter((0..5).map(|at| row(new, 6 + at, level_mm(at)) + "\n"));
    let (trace, bad_row) = read(&format!("{header}\n{above}{line}{below}")).unwrap();
    let last = trace.row_at(i64::MAX);
    match last.value.filter(|_| last.offset_ms > 1000 * (START_S + 300)) {
        None if bad_row.is_some() => Outcome::Withheld,
        value if value == level_mm(4) => Outcome::Right,
        _ => Outcome::Wrong,
    }
}

/// Each line comes with the columns below it, if those are new. Gives how many are wrong and withheld.
fn count(lines: &[(String, Option<&str>)], loggers: &[&str], rivers: &[River]) -> [usize; 2] {
    let mut counts = [0; 3];
    for (line, new) in lines {
        for (old, river) in loggers.iter().flat_map(|old| rivers.iter().map(move |it| (old, *it))) {
            for is_warm in [true, false] {
                counts[outcome(old, line, new.unwrap_or(old), river, is_warm) as usize] += 1;
            }
        }
    }
    println!("{counts:?} are wrong, withheld and right below {:?} and its like", lines[0].0);
    [counts[0], counts[1]]
}

fn harmless(lines: &[&str]) -> Vec<(String, Option<&'static str>)> {
    lines.iter().map(|it| ((*it).to_owned(), None)).collect()
}

fn headers(
    starts: &[&str],
    programs: &[&'static str],
    level: &str,
) -> Vec<(String, Option<&'static str>)> {
    let header = |start: &str, new: &'static str| {
        (format!("{start},{}", new.replace("level_mm", level)), Some(new))
    };
    starts.iter().flat_map(|start| programs.iter().map(|new| header(start, new))).collect()
}

#[test]
fn no_bad_row_or_remark_costs_a_later_row_while_no_other_number_is_near_the_level() {
    let lines = harmless(&[&BAD_ROWS[..], &COPIES, &REMARKS].concat());
    assert_eq!(count(&lines, &LOGGERS[..3], &RIVERS[..5]), [0, 0]);
}

#[test]
fn a_header_with_both_names_gives_no_wrong_level() {
    assert_eq!(count(&headers(&["seconds"], &MOVED, "level_mm"), &LOGGERS, &RIVERS), [0, 24]);
}

/// What is left is listed in journal/gauges/a-short-rule-for-loggers.md.
#[test]
fn no_more_levels_are_wrong_or_withheld_than_is_known() {
    for (lines, most) in [
        (harmless(&BAD_ROWS), [0, 100]),
        (harmless(&COPIES), [0, 118]),
        (harmless(&REMARKS), [0, 132]),
        (harmless(&ALARMS), [0, 385]),
        (headers(&STARTS, &MOVED, "level_mm"), [53, 2179]),
        (headers(&["seconds"], &MOVED, "stage"), [0, 576]),
        (headers(&["time"], &MOVED, "stage"), [198, 334]),
        (headers(&["@"], &MOVED, "stage"), [462, 50]),
        (headers(&["seconds"], &REPLACED, ""), [32, 544]),
        (headers(&STARTS, &REPLACED, ""), [1022, 2434]),
        (headers(&["@"], &REPLACED, ""), [511, 65]),
    ] {
        let [wrong, withheld] = count(&lines, &LOGGERS, &RIVERS);
        let is_no_worse = wrong <= most[0] && wrong + withheld <= most[0] + most[1];
        assert!(is_no_worse, "{}: {wrong} are wrong and {withheld} withheld", lines[0].0);
    }
}

#[test]
#[should_panic(expected = "levels are wrong")]
fn known_issue_no_odd_header_gives_a_wrong_level() {
    let [wrong, _] = count(&headers(&["@"], &REPLACED, ""), &LOGGERS, &RIVERS);
    assert_eq!(wrong, 0, "levels are wrong");
}

#[test]
#[should_panic(expected = "levels are withheld")]
fn known_issue_no_remark_withholds_a_level() {
    let [wrong, withheld] = count(&harmless(&REMARKS), &LOGGERS, &RIVERS);
    assert_eq!(wrong, 0);
    assert_eq!(withheld, 0, "levels are withheld");
}

#[test]
fn neither_a_start_of_the_header_nor_a_time_hides_a_new_header() {
    assert_eq!(outcome("level_mm", "seconds,level", "level", RIVERS[3], true), Outcome::Withheld);
    for river in &RIVERS[..5] {
        let swapped = outcome("level_mm,volts", "@,volts,stage", "volts,level_mm", *river, true);
        assert_eq!(swapped, Outcome::Withheld);
    }
}
