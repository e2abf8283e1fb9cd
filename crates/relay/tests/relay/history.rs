//! Auditing a history that may be doctored.

use std::fs;
use std::process::Command;

use basin_api::wire::{PageJson, key_to_pem};
use basin_reading::{Epoch, Page, Schedule, SignedPage};
use basin_relay::audit::datums::Proved;
use basin_relay::audit::{AuditError, Extent, Flaw, Report, audit};
use serde_json::{Value, json};

use crate::rig::{Group, History, REACH};

const FIRST: Epoch = 359_000_001;
/// Three pages and five epochs more.
const END: Epoch = FIRST + 3 * 72 + 5;
const MISSED: [Epoch; 5] = [FIRST, FIRST + 80, FIRST + 81, FIRST + 215, END - 2];
/// The places of the pages among the lines.
const PAGES: [usize; 3] = [72, 145, 218];

fn group() -> Group {
    Group::on(Schedule { period_ms: 5000, phase_ms: 937 })
}

pub fn page_line(signed: &SignedPage) -> Value {
    json!(PageJson::from(signed.clone()))
}

pub fn lines_of(group: &Group, history: &History) -> Vec<Value> {
    let mut lines = Vec::new();
    for (number, outcomes) in history.outcomes.chunks(72).enumerate() {
        lines.extend(outcomes.iter().map(|&outcome| json!(group.json(outcome))));
        lines.extend(history.pages.get(number).map(page_line));
    }
    lines
}

fn true_lines() -> Vec<Value> {
    lines_of(&group(), &group().history(FIRST..END, &MISSED))
}

pub fn verdict_on(lines: &[Value]) -> Result<Report, AuditError> {
    verdict_as(Extent::Whole, lines)
}

fn verdict_as(extent: Extent, lines: &[Value]) -> Result<Report, AuditError> {
    let text: String = lines.iter().map(|line| format!("{line}\n")).collect();
    audit(&group().key(), extent, text.as_bytes())
}

/// The flaw that the audit finds in the doctored lines.
#[track_caller]
fn flaw(lines: &[Value], doctor: impl FnOnce(&mut Vec<Value>)) -> Flaw {
    let mut lines = lines.to_vec();
    doctor(&mut lines);
    match verdict_on(&lines) {
        Err(AuditError::Line(_, flaw)) => flaw,
        other => panic!("no line was refused: {other:?}"),
    }
}

fn marked(line: &Value, status: &str) -> Value {
    json!({"reach": "r07", "epoch": line["epoch"], "time_ms": line["time_ms"], "status": status})
}

fn covered_outcomes() -> impl Iterator<Item = usize> {
    (0..PAGES[2]).filter(|at| !PAGES.contains(at))
}

#[test]
fn a_true_history_passes_and_the_report_says_what_no_page_covers() {
    let report = verdict_on(&true_lines()).unwrap();
    let (covered, uncovered) = (FIRST..=END - 6, Some(END - 5..=END - 1));
    let expected = Report {
        datums_proved: Proved::Nothing,
        datums: vec![(FIRST + 1, None)],
        reach: REACH,
        pages: 3,
        covered,
        missed: 4,
        undecided: vec![],
        is_from_the_start: true,
        uncovered,
    };
    assert_eq!(report, expected);
    assert!(report.to_string().contains("No page covers epochs 359000217 to 359000221 yet"));
}

#[test]
fn no_line_under_a_page_can_be_deleted_doubled_or_moved() {
    let lines = true_lines();
    for at in 0..PAGES[2] {
        flaw(&lines, |lines| drop(lines.remove(at)));
    }
    for at in 0..=PAGES[2] {
        flaw(&lines, |lines| lines.insert(at, lines[at].clone()));
        flaw(&lines, |lines| lines.swap(at, at + 1));
    }
}

#[test]
fn no_epoch_under_a_page_can_be_marked_otherwise() {
    let (lines, group) = (true_lines(), group());
    for at in covered_outcomes() {
        let epoch = lines[at]["epoch"].as_u64().unwrap();
        let (truth, opposite) = if MISSED.contains(&epoch) {
            ("missed", json!(group.json(group.reading(epoch))))
        } else {
            ("signed", marked(&lines[at], "missed"))
        };
        for lie in [opposite, marked(&lines[at], "unknown")] {
            assert_eq!(flaw(&lines, |lines| lines[at] = lie), Flaw::WrongMark { epoch, truth });
        }
    }
}

/// Calls `check` once for each number, word and flag in `value`, with that one changed.
fn each_change(value: &Value, check: &mut dyn FnMut(Value)) {
    let within = |place: &dyn serde_json::value::Index, check: &mut dyn FnMut(Value)| {
        each_change(&value[place], &mut |changed| {
            let mut whole = value.clone();
            whole[place] = changed;
            check(whole);
        });
    };
    match value {
        Value::Object(fields) => fields.keys().for_each(|name| within(name, check)),
        Value::Array(items) => (0..items.len()).for_each(|at| within(&at, check)),
        Value::Number(number) => check(json!(number.as_i64().unwrap() + 1)),
        Value::Bool(flag) => check(json!(!flag)),
        Value::String(text) => {
            let other = if &text[1..2] == "1" { "2" } else { "1" };
            check(json!(format!("{}{other}{}", &text[..1], &text[2..])));
        }
        Value::Null => unreachable!("no line has one"),
    }
}

#[test]
fn no_field_of_any_line_can_be_altered() {
    let (lines, mut changes) = (true_lines(), 0);
    // A missed and a signed epoch at the start, in the middle and after the pages, and every page.
    for at in [0, 1, 81, 100, 217, 219, 222].into_iter().chain(PAGES) {
        each_change(&lines[at], &mut |changed| {
            flaw(&lines, |lines| lines[at] = changed);
            changes += 1;
        });
    }
    assert_eq!(changes, 4 * 4 + 3 * 6 + 3 * 14 + 4);
}

#[test]
fn times_cannot_be_shifted_together_nor_a_level_slipped_into_a_missed_epoch() {
    let lines = true_lines();
    let shift = |line: &mut Value| line["time_ms"] = json!(line["time_ms"].as_u64().unwrap() + 5);
    let both = |lines: &mut Vec<Value>| lines[81..=82].iter_mut().for_each(shift);
    assert_eq!(flaw(&lines, both), Flaw::WrongTime(FIRST + 80));
    let all = |lines: &mut Vec<Value>| lines[..72].iter_mut().for_each(shift);
    assert_eq!(flaw(&lines, all), Flaw::ForgedReading(FIRST + 1));
    assert!(matches!(flaw(&lines, |lines| lines[0]["level_mm"] = json!(9)), Flaw::Malformed(_)));
}

#[test]
fn no_page_can_be_dropped_unless_a_part_is_asked_for_and_then_the_report_says_so() {
    let lines = true_lines();
    let without = |at: usize| move |lines: &mut Vec<Value>| drop(lines.remove(at));
    assert_eq!(flaw(&lines, without(PAGES[0])), Flaw::MissingPage(FIRST..=FIRST + 71));
    assert_eq!(flaw(&lines, without(PAGES[1])), Flaw::MissingPage(FIRST + 72..=FIRST + 143));
    let with_its_epochs = flaw(&lines, |lines| drop(lines.drain(PAGES[0] + 1..=PAGES[1])));
    assert_eq!(with_its_epochs, Flaw::OutOfOrder { expected: FIRST + 72, found: FIRST + 144 });

    let (headless, tailless) =
        (&lines[PAGES[0] + 1..], [&lines[..PAGES[2]], &lines[PAGES[2] + 1..]].concat());
    assert!(matches!(verdict_on(headless), Err(AuditError::LateStart(it)) if it == FIRST + 72));
    let last_page = FIRST + 144..=FIRST + 215;
    assert!(matches!(verdict_on(&tailless), Err(AuditError::OverduePage(it)) if it == last_page));
    assert!(matches!(verdict_on(&lines[..PAGES[1]]), Err(AuditError::OverduePage(_))));
    // The last epoch of the last page is missed, and the reach may not have signed since.
    assert_eq!(verdict_on(&lines[..PAGES[2]]).unwrap().uncovered, Some(last_page));

    let report = verdict_as(Extent::Part, &tailless).unwrap();
    assert_eq!(
        (report.covered, report.uncovered),
        (FIRST..=FIRST + 143, Some(FIRST + 144..=END - 1))
    );
    let report = verdict_as(Extent::Part, headless).unwrap();
    assert!(!report.is_from_the_start);
    assert!(report.to_string().contains("begins at epoch 359000073. THE REACH'S EARLIER HISTORY"));
    let open_page = verdict_as(Extent::Part, &lines[PAGES[2] + 1..]).unwrap();
    assert!(open_page.covered.is_empty() && open_page.to_string().contains("HAS NO PAGE"));
    let stripped = Vec::from_iter(
        (0..lines.len()).filter(|it| !PAGES.contains(it)).map(|it| lines[it].clone()),
    );
    for unproved in [&stripped[..], &[]] {
        assert!(matches!(verdict_as(Extent::Part, unproved), Err(AuditError::NoPage)));
    }
    for pageless in [&lines[..PAGES[0]], &[]] {
        assert!(matches!(verdict_on(pageless), Err(AuditError::NoPage)));
    }
}

#[test]
fn no_page_can_stand_in_for_another() {
    let (lines, group) = (true_lines(), group());
    for (a, b) in [(0, 1), (1, 2), (0, 2)] {
        let swapped = flaw(&lines, |lines| lines.swap(PAGES[a], PAGES[b]));
        assert!(matches!(swapped, Flaw::MisplacedPage(_)));
    }
    let pages_by = |group: Group| group.history(FIRST..END, &MISSED).pages;
    let (foreign, forged) = (pages_by(group.neighbour()), pages_by(group.impostor()));
    for (number, at) in PAGES.into_iter().enumerate() {
        let with = |pages: &[SignedPage]| flaw(&lines, |it| it[at] = page_line(&pages[number]));
        assert_eq!(with(&foreign), Flaw::OtherReach(group.neighbour().reach));
        assert_eq!(with(&forged), Flaw::ForgedPage);
    }
}

/// Only a reach that has broken its promises could sign these.
#[test]
fn a_second_genuine_reading_or_page_does_not_fit() {
    let (lines, group) = (true_lines(), group());
    let second = json!(group.json(group.reading_of(FIRST + 1, -1)));
    assert_eq!(flaw(&lines, |lines| lines[1] = second), Flaw::OtherReadings);
    let page = group.history(FIRST..END, &MISSED).pages.remove(1).page;
    let fork = page_line(&group.sign_page(Page { previous: [0; 32], ..page }));
    assert_eq!(flaw(&lines, |lines| lines[PAGES[1]] = fork), Flaw::BrokenChain);
}

#[test]
fn rubbish_an_endless_line_and_a_field_given_twice_are_refused() {
    let (key, text) = (group().key(), format!("{}\n", true_lines()[1]));
    let twice = text.replace("\"level_mm\"", "\"level_mm\":5,\"level_mm\"");
    for text in ["[]", "{}", "\u{0}", &text[..40], &twice, "{\"page\":1}"] {
        let error = audit(&key, Extent::Whole, text.as_bytes()).unwrap_err();
        assert!(matches!(error, AuditError::Line(1, Flaw::Malformed(_))), "{text}: {error}");
    }
    let endless = audit(&key, Extent::Whole, std::io::BufReader::new(std::io::repeat(b' ')));
    assert!(matches!(endless, Err(AuditError::Line(1, Flaw::Malformed(_)))));
}

/// One page and an epoch more. The page lists the epoch at this place as undecided.
pub fn undecided_history(group: &Group, first: Epoch, place: usize) -> History {
    let (mut history, epoch) = (group.history(first..first + 73, &[]), first + place as u64);
    let page = group.history(first..first + 72, &[epoch]).pages.remove(0).page;
    history.pages = vec![group.sign_page(Page { missed: vec![], undecided: vec![epoch], ..page })];
    history
}

#[test]
fn k8_an_audit_names_an_undecided_epoch_and_takes_a_reading_for_it_but_no_miss() {
    let signed = lines_of(&group(), &undecided_history(&group(), FIRST, 9));
    let mut unknown = signed.clone();
    unknown[9] = marked(&signed[9], "unknown");
    for lines in [&signed, &unknown] {
        let report = verdict_on(lines).unwrap().to_string();
        assert!(
            report.contains("signed: 71") && report.contains("undecided: 359000010."),
            "{report}"
        );
    }
    let denied = flaw(&unknown, |lines| lines[9] = marked(&lines[9], "missed"));
    assert_eq!(denied, Flaw::WrongMark { epoch: FIRST + 9, truth: "undecided" });
    let widened = flaw(&unknown, |it| it[72]["page"]["undecided"] = json!([FIRST + 9, FIRST + 10]));
    assert_eq!(widened, Flaw::ForgedPage);
    assert!(true_lines()[PAGES[0]]["page"].get("undecided").is_none());
}

#[test]
fn the_documented_commands_check_a_page_with_other_peoples_tools() {
    if ["jq", "openssl", "sha256sum"]
        .iter()
        .any(|it| Command::new(it).arg("--help").output().is_err())
    {
        assert!(std::env::var_os("CI").is_none(), "jq, openssl and sha256sum must be installed");
        return eprintln!("skipped: jq, openssl or sha256sum is not installed");
    }
    let blocks = include_str!("../../../../docs/history.md").split("```sh\n").skip(1);
    let script: String = blocks.map(|block| block.split_once("```").unwrap().0).collect();
    let (dir, lines) = (tempfile::tempdir().unwrap(), true_lines());
    let (page, outcomes) = (&lines[PAGES[1]], &lines[PAGES[0] + 1..PAGES[1]]);
    let outcomes: String = outcomes.iter().map(|line| format!("{line}\n")).collect();
    let key = key_to_pem(&group().key());
    for (name, text) in
        [("r07.pem", key), ("page.json", page.to_string()), ("outcomes.jsonl", outcomes)]
    {
        fs::write(dir.path().join(name), text).unwrap();
    }
    let run = Command::new("sh").args(["-ec", &script]).current_dir(&dir).output().unwrap();
    let hash = page["page"]["readings"].as_str().unwrap();
    let expected = format!("Signature Verified Successfully\n{hash}  -\n");
    assert_eq!(String::from_utf8_lossy(&run.stdout), expected, "{run:?}");
}

#[test]
fn the_first_bad_line_of_a_long_file_is_named_whichever_check_finds_it() {
    let lines = lines_of(&group(), &group().history(FIRST..FIRST + 150 * 72, &[]));
    assert_eq!(verdict_on(&lines).unwrap().pages, 150);
    for (forged, malformed) in [(5000, 10_000), (5001, 5000), (4096, 4097), (9000, 20)] {
        let mut lines = lines.clone();
        lines[forged - 1]["level_mm"] = json!(-1);
        lines[malformed - 1]["status"] = json!("missed");
        let Err(AuditError::Line(number, flaw)) = verdict_on(&lines) else { panic!("it passes") };
        let is_forged = matches!(flaw, Flaw::ForgedReading(_));
        assert_eq!((number as usize, is_forged), (forged.min(malformed), forged < malformed));
    }
}

#[test]
fn an_audit_notices_a_datum_that_the_reach_never_had() {
    let mut lines = true_lines();
    assert!(verdict_on(&lines).is_ok());
    lines
        .iter_mut()
        .filter(|it| it["status"] == "signed")
        .for_each(|it| it["datum"] = json!("NAVD88"));
    assert!(verdict_on(&lines).is_err(), "a false datum passes");
}
