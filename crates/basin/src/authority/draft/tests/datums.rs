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
