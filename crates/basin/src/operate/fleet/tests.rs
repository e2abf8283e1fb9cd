use std::collections::{BTreeMap, BTreeSet};

use askama::Template;
use basin_api::wire::{Encoded, HealthJson};
use basin_protocol::health::{Cause, HealthReport, Spread, StationHealth, Text, Vitals, Word};
use basin_protocol::report::{KeyReport, SharingReport};
use basin_protocol::roster::{Change, Resize};
use basin_protocol::seats::Seats;
use basin_protocol::statement::{Signed, encode};
use basin_reading::warning::Warning;
use serde_json::json;

use super::ask::{Absence, Answer};
use super::page::{Fleet, OneReach, Overview};
use super::*;
use crate::authority::fixture::{amended, charter, identity, member, sharing};

const EPOCH: u64 = 1000;
const NOW_MS: u64 = EPOCH * 5000 + 2500;

/// Stations s21 to s50, and witnesses s11 to s14.
fn rosters() -> Rosters {
    let mut charter = charter();
    charter.stations = (21..=50).map(|number| member(number).into()).collect();
    charter.settings.tolerance_mm = Some(500);
    Rosters::new(charter, 0)
}

fn station(cause: Cause, since_ms: u64, text: &str) -> StationHealth {
    let (version, gauge_fault) = (Text::new(text), Some(Text::new(text)));
    let vitals = Vitals { version, gauge_fault, ..Vitals::default() };
    StationHealth { cause, since_ms, word: Some(Word { vitals, lacks_share: false }) }
}

/// An honest witness's report, while the first `out` stations are dead.
fn report(out: usize) -> HealthReport {
    let cause = |seat| if seat < out { Cause::Unheard } else { Cause::Reporting };
    let (id, unconfirmed) = (sharing(1, 0).id, Vec::new());
    let in_use = SharingReport { id, generation: 0, made_ms: 0, unconfirmed, has_complaint: false };
    HealthReport {
        time_ms: NOW_MS,
        votes: true,
        signed: Some(EPOCH),
        witnesses: Seats::all(4),
        current: Seats::all(30).without(Seats::all(out)),
        stations: (0..30).map(|seat| station(cause(seat), 7000, "0.2.0")).collect(),
        spread: Some(Spread { blocks_signing: false, mm: 40, lowest: 20, highest: 21 }),
        keys: KeyReport { sharings: vec![in_use], ..KeyReport::default() },
        ..HealthReport::default()
    }
}

fn view(answers: [Answer; 4]) -> ReachView {
    let witnesses = (11..).map(|number| identity(number).key());
    ReachView::of(&rosters(), BTreeMap::from_iter(witnesses.zip(answers)), NOW_MS)
}

fn agreed(report: HealthReport) -> ReachView {
    view([(); 4].map(|()| Ok(report.clone())))
}

fn beside(odd: Answer, seat: usize, honest: HealthReport) -> ReachView {
    view(std::array::from_fn(|it| if it == seat { odd.clone() } else { Ok(honest.clone()) }))
}

#[test]
fn the_warnings_of_nodes_that_work_are_quoted_once_each() {
    let mut report = report(0);
    assert_eq!(agreed(report.clone()).condition(), "good");
    for station in &mut report.stations[..2] {
        station.word.as_mut().unwrap().vitals.warnings[1] = Some(Warning::NoShare);
    }
    let view = agreed(report.clone());
    report.vitals.warnings[0] =
        Some(Warning::Unreachable { name: "s11".into(), trouble: "its address".into() });
    assert_eq!(beside(Err(Absence::Starting), 0, report).notes, view.notes);
    assert_eq!(
        view.notes,
        ["a warning from s21, s22: \"this station holds no share of the newest sharing\""]
    );
    assert_eq!((view.condition(), view.margin), ("needs work", 14));
    let says = &json!(view)["stations"][0]["says"];
    assert_eq!(says["warning"], "this station holds no share of the newest sharing");
    assert_eq!(says["warning_code"], "shares");
}

#[test]
fn a_stations_old_complaint_of_a_witness_that_hears_it_again_is_left_out() {
    let mut report = report(0);
    report.stations[0].word.as_mut().unwrap().vitals.warnings[0] =
        Some(Warning::Unreachable { name: "s11".into(), trouble: "its address".into() });
    assert_eq!(agreed(report.clone()).condition(), "good");
    let deaf = HealthReport { current: report.current.without(Seats::all(1)), ..report.clone() };
    assert!(beside(Ok(deaf), 0, report).notes.iter().any(|it| it.contains("cannot reach s11")));
}

#[test]
fn a_warning_that_names_a_dead_witness_is_shown_if_it_says_more_than_that() {
    let mut report = report(0);
    report.vitals.warnings[0] = Some(Warning::Unsure {
        reach: rosters().charter().reach,
        generation: 0,
        why: ", and waits until s11 answers".into(),
    });
    let notes = beside(Err(Absence::Starting), 0, report).notes;
    assert!(notes.iter().any(|it| it.contains("`basin vouch`")), "{notes:?}");
}

#[test]
fn no_rebuild_is_advised_before_the_stations_have_had_time_to_notice_a_restart() {
    let advises = |up_s, other: Answer| {
        let mut report = report(0);
        report.vitals.up_s = up_s;
        report.vitals.warnings[0] = Some(Warning::FewShares { heard: 0, needed: 16 });
        beside(other, 0, report).notes.iter().any(|it| it.contains("rebuild"))
    };
    let parked = || Err(Absence::Parked(basin_reading::warning::Means::Cpu));
    assert!(advises(60, Ok(report(0))));
    assert!(!advises(59, Ok(report(0))) && !advises(600, parked()));
}

#[test]
fn status_holds_back_the_same_advice_as_fleet() {
    let warnings = [
        Warning::FewShares { heard: 0, needed: 16 },
        Warning::FewRemember { epoch: 7, has_old_shares: false },
        Warning::LogStuck,
        Warning::NotRebuildable,
    ];
    let kept = |up_s| {
        let mut report = report(0);
        report.vitals.up_s = up_s;
        let mut said = Vec::from_iter(warnings.iter().map(ToString::to_string));
        crate::operate::status::hold_back_advice(&agreed(report), "s11", &mut said);
        said.len()
    };
    assert_eq!([59, 60].map(kept), [1, 4]);
}

#[test]
fn the_reports_of_the_last_roster_count_just_after_a_resize() {
    let resize = Resize { leaving: [identity(5).key()].into(), joining: Vec::new(), stations: 4 };
    let rosters = amended(Change::Resize(Box::new(resize)));
    let mut report = report(0);
    report.stations.truncate(5);
    (report.current, report.spread) = (Seats::all(5), None);
    let answers = (11..15).map(|number| (identity(number).key(), Ok(report.clone())));
    let view = ReachView::of(&rosters, answers.collect(), NOW_MS);
    assert_eq!((view.count(basin_protocol::health::State::Ok), view.witnesses_up), (4, 4));
}

#[test]
fn a_fifth_witness_is_suggested_to_a_reach_with_four() {
    let mut views = [agreed(report(0))];
    assert!(terminal::text(&views, false).contains("Add a fifth witness to r01."));
    assert_eq!(views[0].condition(), "good");
    views[0].witnesses.extend(agreed(report(0)).witnesses.pop());
    assert!(!terminal::text(&views, false).contains("fifth"));
}

#[test]
fn one_lying_or_dead_witness_changes_nothing_but_its_own_line() {
    let blackens = HealthReport {
        signed: None,
        witnesses: Seats::all(1),
        stations: vec![station(Cause::GaugeFault, 0, "9.9.9"); 30],
        spread: Some(Spread { blocks_signing: true, mm: u32::MAX, lowest: 255, highest: 255 }),
        keys: KeyReport { is_resharing: true, ..KeyReport::default() },
        ..report(30)
    };
    let whitens = HealthReport { signed: Some(u64::MAX), spread: None, ..report(0) };
    let from_the_future = HealthReport { time_ms: u64::MAX, ..report(0) };
    let too_long = HealthReport {
        stations: report(0).stations.iter().cycle().take(99).cloned().collect(),
        ..report(0)
    };
    let without_witnesses = |view: ReachView| {
        assert!(view.witnesses_up >= 3);
        json!(ReachView { witnesses: Vec::new(), witnesses_up: 0, ..view })
    };
    let truth = without_witnesses(agreed(report(12)));
    assert_eq!((&truth["margin"], &truth["signing"]), (&json!(2), &json!(true)));
    let lies = [blackens, whitens, from_the_future, too_long, report(30)].map(Ok);
    for odd in lies.into_iter().chain([Err(Absence::Silent("refused".into()))]) {
        for seat in 0..4 {
            assert_eq!(without_witnesses(beside(odd.clone(), seat, report(12))), truth);
        }
    }
}

#[test]
fn the_check_needs_signing_a_margin_of_three_and_a_spare_witness() {
    assert!(agreed(report(11)).is_safe());
    assert!(!agreed(report(12)).is_safe());
    assert!(!agreed(HealthReport { signed: Some(EPOCH - 2), ..report(0) }).is_safe());
    assert!(!beside(Err(Absence::NotServed), 0, report(0)).is_safe());
}

#[test]
fn a_witness_is_not_up_on_its_own_word() {
    let others = HealthReport { witnesses: Seats::all(3), ..report(0) };
    assert_eq!(beside(Ok(report(0)), 3, others).witnesses_up, 3);
    let old = HealthReport { time_ms: NOW_MS - 60_000, ..report(0) };
    for own in [old, report(20), HealthReport { votes: false, ..report(0) }] {
        assert_eq!(beside(Ok(own), 3, report(0)).witnesses_up, 3);
    }
}

#[test]
fn a_report_counts_only_for_the_witness_that_signed_it() {
    let rosters = rosters();
    let signed = Signed::new(report(0), rosters.charter().scope, &identity(11));
    let (reach, report) = (rosters.charter().reach, Some(Encoded(encode(&signed).into())));
    let json = HealthJson { reach, recovery: 0, generation: 0, report };
    let answers = [11, 12].map(|it| ask::check(json.clone(), &rosters, &identity(it).key()));
    assert_eq!(answers, [Ok(signed.statement), Err(Absence::Unsigned)]);
    let foreign = HealthJson { report: Some(Encoded(vec![0xff; 40].into())), ..json };
    assert_eq!(ask::check(foreign, &rosters, &identity(11).key()), Err(Absence::Unreadable));
}

#[test]
fn a_stopped_reach_comes_first_and_says_why() {
    let stopped = |out| HealthReport { signed: None, ..report(out) };
    let spread = Some(Spread { blocks_signing: true, mm: 1300, lowest: 28, highest: 15 });
    let dead = || Err(Absence::Silent(String::new()));
    for (view, why) in [
        (agreed(stopped(15)), "16 working stations to sign, and it has 15"),
        (agreed(HealthReport { spread, ..stopped(14) }), "1300 mm apart, from s49 to s36"),
        (
            view([Ok(stopped(0)), Ok(stopped(0)), dead(), dead()]),
            "3 witnesses to sign, and it has 2",
        ),
        (agreed(HealthReport { keys: KeyReport::default(), ..stopped(1) }), "no key yet"),
        (view([dead(), dead(), dead(), dead()]), "nothing is known"),
    ] {
        assert!(view.notes[0].contains(why), "{:?}", view.notes);
        assert!(view.rank() < agreed(report(14)).rank());
    }
}

#[test]
fn a_wide_spread_a_full_disk_and_an_old_sharing_are_told_while_the_reach_signs() {
    let mut report = report(0);
    assert_eq!(agreed(report.clone()).condition(), "good");
    report.spread.as_mut().unwrap().mm = 401;
    report.stations[2].word.as_mut().unwrap().vitals.disk_mb = 8000;
    report.keys.sharings.extend_from_within(..);
    let view = agreed(report);
    assert_eq!((view.condition(), view.notes.len()), ("needs work", 3));
    for (note, clue) in view.notes.iter().zip(["401 mm apart", "own word: s23", "erased: 1"]) {
        assert!(note.contains(clue), "{note}");
    }
}

#[test]
fn a_stations_word_stays_quoted_text_in_the_terminal_and_the_page() {
    let mut report = report(0);
    report.stations[0] = station(Cause::GaugeFault, u64::MAX, "\"\x1b[2J\n<img src=x>");
    let vitals = &mut report.stations[0].word.as_mut().unwrap().vitals;
    (vitals.data_kb, vitals.up_s, vitals.disk_mb) = (u64::MAX, u32::MAX, u32::MAX);
    let fleet = Fleet {
        ended: Vec::new(),
        views: vec![agreed(report)],
        taken_ms: NOW_MS,
        faults: Vec::new(),
        relay_faults: Vec::new(),
    };
    assert!(terminal::text(&fleet.views, true).contains("it says \"'?[2J?<img src=x>\"\n"));
    let overview = Overview::new(&fleet, Default::default()).render();
    for page in [overview, OneReach { fleet: &fleet, view: &fleet.views[0] }.render()] {
        assert!(page.is_ok_and(|it| it.contains("img src=x") && !it.contains("<img")));
    }
}

#[test]
fn a_restart_is_allowed_only_while_it_costs_no_epoch() {
    let may = |view: &ReachView, names: &str, keep| {
        restart::objection(view, &Vec::from_iter(names.split(' ').map(String::from)), keep)
            .is_none()
    };
    let thin = agreed(report(10));
    assert!(may(&thin, "s50", None) && may(&thin, "s50 s11", None));
    assert!(!may(&thin, "s49 s50", None) && may(&thin, "s49 s50", Some(2)));
    assert!(!may(&thin, "s11 s12", None));

    let just_stopped = agreed(HealthReport { current: report(11).current, ..report(10) });
    assert!(!may(&just_stopped, "s50", None));

    let stopped = agreed(HealthReport { signed: None, ..report(1) });
    assert!(may(&stopped, "s21", None) && !may(&stopped, "s22", None));

    let others = HealthReport { witnesses: Seats::all(3), ..report(0) };
    let one_down = beside(Err(Absence::Silent(String::new())), 3, others);
    assert!(may(&one_down, "s14", None) && may(&one_down, "s50", None));
    assert!(!may(&one_down, "s11", None));

    assert!(!may(&view([(); 4].map(|()| Err(Absence::NotServed))), "s50", None));
}

#[test]
fn a_witness_may_restart_beside_a_parked_reach_if_enough_are_left_for_its_turn() {
    let parked = || Err(Absence::Parked(basin_reading::warning::Means::Cpu));
    let answers = |view: ReachView| ["s11", "s14", "s50"].map(|it| may_restart(&view, it));
    assert_eq!(answers(view([(); 4].map(|()| parked()))), [true, true, false]);
    let dead = Err(Absence::Silent(String::new()));
    assert_eq!(answers(view([parked(), parked(), parked(), dead])), [false, true, false]);
    // The others sign it, and none of them can be spared.
    assert_eq!(answers(beside(parked(), 0, report(0))), [true, false, true]);
}

#[test]
fn a_station_that_is_out_may_restart_while_the_others_are_enough_to_sign() {
    let beside_faulty = |out: usize, cause, signed| {
        let mut report = HealthReport { signed, ..report(out) };
        report.stations[..out].iter_mut().for_each(|it| it.cause = cause);
        agreed(report)
    };
    let signed = report(0).signed;
    for cause in [Cause::GaugeFault, Cause::BadShare, Cause::LostShare, Cause::Unsteady] {
        for out in 12..=14 {
            let view = beside_faulty(out, cause, signed);
            assert!(may_restart(&view, "s21") && !may_restart(&view, "s50"), "{out} {cause:?}");
            assert!(!may_restart(&view, "s11"));
        }
        assert!(!may_restart(&beside_faulty(15, cause, signed), "s21"));
        assert_eq!(may_restart(&beside_faulty(15, cause, None), "s21"), cause == Cause::GaugeFault);
    }
}

#[test]
fn no_two_members_share_a_turn_to_restart() {
    let roster = rosters().charter().shared();
    let turns = roster.members().map(|it| restart::next_turn(&roster, &it.name, EPOCH));
    assert_eq!(BTreeSet::from_iter(turns), (EPOCH + 4..).step_by(4).take(34).collect());
}

fn may_restart(view: &ReachView, name: &str) -> bool {
    restart::objection(view, &[name.into()], None).is_none()
}

#[test]
fn two_witnesses_without_a_link_are_not_both_counted() {
    let deaf_to = |seat| {
        let witnesses = Seats::all(4).without(Seats::from_iter([seat]));
        Ok(HealthReport { witnesses, ..report(0) })
    };
    for third in [deaf_to(0), Ok(report(0))] {
        let cut = view([deaf_to(2), Ok(report(0)), third, Ok(report(0))]);
        assert_eq!((cut.witnesses_up, cut.is_safe()), (3, false));
        let answers = ["s11", "s12", "s13", "s14"].map(|it| may_restart(&cut, it));
        assert_eq!(answers, [true, false, true, false]);
    }
    assert!(beside(deaf_to(3), 0, report(0)).witnesses[3].up, "one word puts no other out");
}

#[test]
fn a_witness_in_another_epoch_or_without_usable_reports_is_not_up() {
    let dated = |time_ms| HealthReport { time_ms, ..report(0) };
    let unusable =
        HealthReport { stations: vec![station(Cause::Unusable, 0, ""); 30], ..report(0) };
    for odd in [dated(NOW_MS - 12_000), dated(NOW_MS + 12_000), unusable] {
        let view = beside(Ok(odd), 0, report(0));
        assert!(!view.is_safe() && !may_restart(&view, "s12") && may_restart(&view, "s11"));
    }
}

#[test]
fn a_report_from_before_the_question_allows_no_restart() {
    let mut view = beside(Ok(HealthReport { time_ms: NOW_MS - 5000, ..report(0) }), 0, report(0));
    assert!(!restart::discount_old_reports(&mut view, &["s11".into()], EPOCH - 1));
    assert!(restart::discount_old_reports(&mut view, &["s12".into()], EPOCH - 1));
    assert!(!may_restart(&view, "s12"));
}

#[test]
fn a_witness_is_not_restarted_at_a_thin_margin() {
    assert_eq!([11, 12].map(|out| may_restart(&agreed(report(out)), "s11")), [true, false]);
}

#[test]
fn a_reach_is_not_good_with_one_witness_of_seven_down_and_a_vacant_seat_is_called_so() {
    let one_down = beside(Err(Absence::NotServed), 0, report(0));
    let mut view = ReachView { witnesses_needed: 2, ..one_down };
    assert_eq!(view.condition(), "needs work");
    (view.stations[0].state, view.stations[0].is_vacant) =
        (basin_protocol::health::State::Offline, true);
    assert_eq!(view.out(), "1 vacant");
}

#[test]
fn no_station_is_restarted_while_the_gauges_are_far_apart() {
    let mut steep = report(1);
    steep.spread.as_mut().unwrap().mm = 700;
    assert!(may_restart(&agreed(report(1)), "s50") && !may_restart(&agreed(steep), "s50"));
}

#[test]
fn a_small_reach_is_safe_with_all_its_stations_and_at_risk_without_one() {
    for size in 3..=8 {
        let mut charter = charter();
        charter.stations = (21..).take(size).map(|number| member(number).into()).collect();
        let rosters = Rosters::new(charter, 0);
        let [whole, short] = [0, 1].map(|out| {
            let mut report = HealthReport { spread: None, ..report(out) };
            report.stations.truncate(size);
            let answers = (11..15).map(|it| (identity(it).key(), Ok(report.clone())));
            ReachView::of(&rosters, answers.collect(), NOW_MS)
        });
        assert_eq!([&whole, &short].map(ReachView::condition), ["good", "at risk"], "{size}");
        assert!(may_restart(&whole, "s22") && !may_restart(&short, "s22"), "{size}");
    }
}
