//! No plan moves a table from one datum to another (O11).

use super::*;
use crate::authority::succession::check_datum;

fn add(name: &str) -> Action {
    Action::AddStation(Newcomer::Named(name.into()))
}

/// The list waits, whole.
fn listed(list: List) -> Standing {
    Standing { has_key: true, last_number: list.number, unfinished: Some(list), ..idle() }
}

/// It moves a calibrated reach to ODN, with a swap and a growth.
fn moving() -> List {
    let rows = [vec![swap("s1", "s6"), add("s7"), add("s8")], survey("ODN", 1..=8, 900)].concat();
    plan_in(&calibrated(), &idle(), &rows).unwrap().list
}

#[test]
fn a_vacate_takes_only_its_station_out_of_a_calibration_that_waits() {
    let draft = plan_in(&calibrated(), &listed(moving()), &[Action::Vacate("s2".into())]).unwrap();
    let annex = draft.list.preview(calibrated().rosters()).unwrap().annex;
    assert_eq!((annex.datum.unwrap().to_string(), annex.tables.len()), ("ODN".into(), 6));
    assert_eq!((draft.fresh, draft.succession.taken_back), (vec![0], vec![]));
    assert_eq!(draft.list.steps[1].conditions.after, [0].into());
}

#[test]
fn newcomers_whose_datum_has_lapsed_are_not_carried_over_to_the_old_one() {
    let mut list = moving();
    list.steps.remove(0);
    let draft = plan_in(&calibrated(), &listed(list.clone()), &[Action::Vacate("s2".into())]);
    let draft = draft.unwrap();
    assert_eq!(changes(&draft.list), [eviction()]);
    assert_eq!(draft.succession.taken_back, changes(&list));
}

#[test]
fn tables_that_were_planned_before_a_datum_are_neither_sent_nor_carried_over() {
    let refit = plan(&idle(), &[calibrate("s1", 10)]).list;
    let draft = plan_in(&calibrated(), &listed(refit.clone()), &[delta(100)]).unwrap();
    assert_eq!(changes(&draft.list), [Change::DeltaMs(100)]);

    let sends = |register| check_datum(&Courier::unasked(register, Default::default()), 0, &refit);
    assert!(sends(register()).is_ok() && sends(calibrated()).is_err());
}

#[test]
fn a_first_datum_follows_the_drop_of_the_stations_that_get_no_table() {
    let drop = |name: &str| Action::DropStation(name.into());
    for tables in [1..=3, 1..=4] {
        let rows = [vec![drop("s4"), drop("s5")], survey("ODN", tables, 900)].concat();
        let request = |it: Action| Request {
            reach: Some(register().reach()),
            may_lower_threshold: true,
            ..it.into()
        };
        let requests = Vec::from_iter(rows.into_iter().map(request));
        let list = draft(&register(), &idle(), &requests, 1000).unwrap().list;
        assert_eq!(silent(&register(), &list), [0, 0]);
        assert_eq!(list.steps[1].conditions.after, [0].into());
    }
}

#[test]
fn a_list_is_refused_if_a_roster_in_its_middle_would_stop_the_reach() {
    let datum = plan(&idle(), &survey("ODN", 1..=3, 900)).list.steps.remove(0).change;
    let Change::Recalibrate(mut two) = datum else { unreachable!() };
    let tables = two.tables.pop_last().into_iter().collect();
    let third = Calibration { tables, ..Calibration::default() }.into();
    let list = waiting(&[Change::Recalibrate(two), third]).unfinished.unwrap();
    let refusal = check(&[(register(), list)], &[]).unwrap_err().to_string();
    assert!(refusal.contains("fewer than 3 stations would be left"), "{refusal}");
}

/// ODN has just enough tables, and waits.
fn datum_waits() -> Standing {
    listed(plan_in(&calibrated(), &idle(), &survey("ODN", 1..=3, 900)).unwrap().list)
}

fn lacking(stations: &[u8]) -> Standing {
    Standing { absent: stations.iter().map(|it| member(*it).key).collect(), ..idle() }
}

#[test]
fn tables_must_name_their_datum_while_another_waits() {
    let grow = vec![add("s6"), add("s7"), calibrate("s6", 110), calibrate("s7", 110)];
    for rows in [vec![calibrate("s4", 110)], vec![swap("s3", "s6"), calibrate("s6", 110)], grow] {
        let plan = |more| plan_in(&calibrated(), &datum_waits(), &[rows.clone(), more].concat());
        let refusal = plan(vec![]).err().unwrap().to_string();
        assert!(refusal.contains("do not say which datum"), "{refusal}");
        let datum_after = |more| {
            let annex = plan(more).unwrap().list.preview(calibrated().rosters()).unwrap().annex;
            annex.datum.unwrap().to_string()
        };
        assert_eq!(datum_after(survey("ODN", 5..=5, 900)), "ODN");
        assert_eq!(datum_after(survey("NAVD88", [], 0)), "NAVD88");
        assert_eq!(datum_after(vec![Action::Cancel]), "NAVD88");
    }
}

#[test]
fn a_datum_that_a_vacate_leaves_with_too_few_tables_gives_way() {
    let standing = datum_waits();
    let draft = plan_in(&calibrated(), &standing, &[Action::Vacate("s2".into())]).unwrap();
    assert_eq!(changes(&draft.list), [eviction()]);
    assert_eq!(draft.succession.taken_back, changes(&standing.unfinished.unwrap()));
}

#[test]
fn a_datum_comes_before_the_swaps_of_absent_stations_that_get_no_table() {
    for register in [register(), calibrated()] {
        for lost in [&[1][..], &[1, 2, 3]] {
            let swaps = lost.iter().map(|it| swap(&format!("s{it}"), &format!("s{}", it + 5)));
            let tables = (1..=5).map(|it| if lost.contains(&it) { it + 5 } else { it });
            let rows = Vec::from_iter(swaps.chain(survey("ODN", tables, 900)));
            let list = plan_in(&register, &lacking(lost), &rows).unwrap().list;
            assert_eq!(silent(&register, &list), Vec::from_iter((0..=lost.len()).rev()));
        }
    }
}

#[test]
fn a_dead_gauge_that_a_datum_would_wait_for_is_swapped_before_it() {
    for register in [register(), calibrated()] {
        let together = [vec![swap("s1", "s6")], survey("ODN", [2, 3, 6], 900)].concat();
        let waiting = plan_in(&register, &idle(), &survey("ODN", 1..=3, 900)).unwrap().list;
        let behind = [vec![swap("s1", "s6")], survey("ODN", [6], 900)].concat();
        let has_waited = Standing { absent: lacking(&[1]).absent, ..listed(waiting) };
        for (standing, rows) in [(lacking(&[1]), together), (has_waited, behind)] {
            let list = plan_in(&register, &standing, &rows).unwrap().list;
            let [first, datum] = &list.steps[..] else { panic!("{:?}", list.steps) };
            assert!(first.change.swap().is_some() && datum.conditions.after == [0].into());
            assert_eq!(list.preview(register.rosters()).unwrap().annex.tables.len(), 3);
        }
    }
}
