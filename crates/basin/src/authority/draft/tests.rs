use basin_protocol::roster::Rosters;

use super::*;
use crate::authority::checks::check;
use crate::authority::fixture::{amended, charter, identity, member, sharing};
use crate::authority::swap_precheck::obstacle;
use crate::authority::witness_client::Courier;

fn register() -> Register {
    Rosters::new(charter(), 0).into()
}

/// List 1 has these changes left to make.
fn waiting(changes: &[Change]) -> Standing {
    let steps = Step::sequence(&charter(), changes.to_vec());
    let list = List { number: 1, expires_ms: 9000, steps, without: BTreeSet::new() };
    Standing { has_key: true, last_number: 1, unfinished: Some(list), ..Standing::default() }
}

fn idle() -> Standing {
    Standing { has_key: true, ..Standing::default() }
}

/// List 1 has yet to erase old shares without s4.
fn retiring() -> Standing {
    let mut standing = Standing { old_sharing: Some(sharing(1, 0).id), ..waiting(&[]) };
    standing.unfinished.as_mut().unwrap().without.insert(member(4).key);
    standing
}

fn plan_in(register: &Register, standing: &Standing, actions: &[Action]) -> Result<Draft> {
    let request = |action: &Action| {
        let without = Vec::from_iter(matches!(action, Action::Retire).then(|| "s4".into()));
        Request { reach: Some(register.reach()), without, ..action.clone().into() }
    };
    let draft = draft(register, standing, &Vec::from_iter(actions.iter().map(request)), 1000)?;
    check(&[(register.clone(), draft.list.clone())], &[]).map(|_| draft)
}

fn plan(standing: &Standing, actions: &[Action]) -> Draft {
    plan_in(&register(), standing, actions).unwrap()
}

fn refusal(standing: &Standing, actions: &[Action]) -> String {
    format!("{:#}", plan_in(&register(), standing, actions).err().unwrap())
}

fn changes(list: &List) -> Vec<Change> {
    list.steps.iter().map(|it| it.change.clone()).collect()
}

fn swap(outgoing: &str, incoming: &str) -> Action {
    Action::Swap { outgoing: outgoing.into(), incoming: Newcomer::Named(incoming.into()) }
}

fn add_witness(name: &str) -> Action {
    Action::AddWitness(Newcomer::Named(name.into()))
}

fn delta(ms: u64) -> Action {
    Action::Set(Change::DeltaMs(ms))
}

fn eviction() -> Change {
    Change::Vacate(member(2).key)
}

#[test]
fn a_cancellation_is_signed_and_outnumbers_orders_that_the_signer_has_forgotten() {
    for standing in [idle(), waiting(&[eviction()]), retiring()] {
        let draft = plan(&standing, &[Action::Cancel]);
        assert!(draft.asks_for_something());
        assert!(draft.list.steps.is_empty() && draft.list.without.is_empty());
        assert!(draft.list.number > standing.last_number + 30);
    }
}

#[test]
fn a_row_with_the_present_value_takes_a_waiting_step_back() {
    let (peer, http) = ("b:1".into(), "b:1".into());
    let moved = Change::Readdress { member: member(11).key, peer, http };
    let stay = Action::Move { name: "s11".into(), peer: "a:1".into(), http: "a:1".into() };
    let tables = [(member(1).key, Some(vec![(0, 0), (9, 19)].try_into().unwrap()))].into();
    let calibrated = Calibration { tables, ..Calibration::default() }.into();
    let no_table = Action::Calibrate { station: "s1".into(), table: None };
    for (old, row) in [(Change::DeltaMs(100), delta(150)), (moved, stay), (calibrated, no_table)] {
        let (old, row) = ([old], [row]);
        assert!(!plan(&idle(), &row).asks_for_something());
        let draft = plan(&waiting(&old), &row);
        assert!(draft.asks_for_something() && draft.list.steps.is_empty());
        assert_eq!(draft.succession.taken_back, old);
    }
}

#[test]
fn no_row_is_called_done_that_an_earlier_row_or_order_undoes() {
    assert_eq!(changes(&plan(&idle(), &[delta(100), delta(150)]).list), []);
    assert_eq!(changes(&plan(&idle(), &[delta(100), delta(120)]).list), [Change::DeltaMs(120)]);
    let vacated = [swap("s1", "s6"), Action::Vacate("s6".into())];
    assert!(refusal(&idle(), &vacated).contains("brings s6 in"));
    let removed = [add_witness("w5"), Action::RemoveWitness("w5".into())];
    assert!(refusal(&idle(), &removed).contains("brings w5 in"));
    let leaving = waiting(&[Change::RemoveWitness(member(11).key)]);
    assert!(refusal(&leaving, &[add_witness("s11")]).contains("removes s11"));
}

#[test]
fn a_retire_is_lost_neither_to_the_next_plan_nor_to_a_new_key() {
    assert_eq!(plan(&retiring(), &[delta(100)]).list.without, [member(4).key].into());
    let erased = Standing { old_sharing: None, ..retiring() };
    assert!(plan(&erased, &[delta(100)]).list.without.is_empty());

    let key = || Action::Set(Change::Authority(identity(98).key()));
    assert!(refusal(&idle(), &[Action::Retire, key()]).contains("one after the other"));
    assert!(refusal(&retiring(), &[key()]).contains("one after the other"));
    assert_eq!(plan(&retiring(), &[Action::Cancel, key()]).list.steps.len(), 1);
}

#[test]
fn orders_that_would_cancel_a_later_eviction_are_not_sent() {
    let send = |actions: &[Action], standing| {
        let Draft { list, succession, .. } = plan(&idle(), actions);
        succession.check_before(&register(), &standing, &List { number: 2, ..list })
    };
    let refusal = |standing| send(&[delta(100)], standing).unwrap_err().to_string();
    assert!(refusal(waiting(&[eviction()])).contains("vacate the seat of s2"));
    assert!(refusal(retiring()).contains("without s4"));
    send(&[delta(100)], waiting(&[])).unwrap();
    send(&[Action::Vacate("s2".into())], waiting(&[eviction()])).unwrap();
    send(&[Action::Cancel], waiting(&[eviction()])).unwrap();
}

#[test]
fn a_cancellation_that_comes_after_its_step_fails() {
    let Draft { list, succession, .. } = plan(&waiting(&[eviction()]), &[Action::Cancel]);
    let at = |register| Courier::unasked(register, Default::default());
    succession.check_after(&at(register()), 0, &list).unwrap();
    let late = succession.check_after(&at(amended(eviction()).into()), 0, &list);
    assert!(late.unwrap_err().to_string().contains("too late"));
    let Draft { list, succession, .. } = plan(&retiring(), &[Action::Cancel]);
    assert!(succession.check_after(&at(register()), 0, &list).is_err(), "its sharing is gone");
}

#[test]
fn an_older_plan_brings_back_nothing_that_was_cancelled_since() {
    for before in [waiting(&[eviction()]), retiring()] {
        let Draft { list, succession, .. } = plan(&before, &[delta(100)]);
        let send =
            |now| succession.check_before(&register(), now, &List { number: 35, ..list.clone() });
        let cancelled = Standing { last_number: 34, ..idle() };
        assert!(send(&before).is_ok() && send(&cancelled).is_err());
    }
}

#[test]
fn a_replaced_key_is_told_from_a_present_or_a_new_one() {
    let all = [amended(Change::Authority(identity(98).key())).into()];
    let passes = |number| Register::check_is_not_replaced(&all, identity(number).key()).is_ok();
    assert_eq!([99, 98, 97].map(passes), [false, true, true]);
}

#[test]
fn a_failed_command_leaves_only_the_earlier_orders() {
    let before = waiting(&[Change::DeltaMs(100)]);
    let failed = plan(&before, &[swap("s1", "s6"), Action::Retire]);
    let now = Standing { unfinished: Some(failed.list.clone()), ..idle() };
    let rest = failed.withdrawn_from(&before, &now).unwrap();
    assert!(changes(&rest) == [Change::DeltaMs(100)] && rest.without.is_empty());

    // Neither the step of an interrupted run stays, nor does a finished `retire` come back.
    for before in [waiting(&[eviction()]), Standing { old_sharing: None, ..retiring() }] {
        let failed = plan(&before, &[Action::Vacate("s2".into())]);
        let now = Standing { unfinished: Some(failed.list.clone()), ..idle() };
        let rest = failed.withdrawn_from(&before, &now).unwrap();
        assert!(rest.steps.is_empty() && rest.without.is_empty());
    }
}

#[test]
fn one_list_brings_in_two_witnesses_that_have_no_address_yet() {
    assert_eq!(plan(&idle(), &[add_witness("w5"), add_witness("w6")]).fresh, [0, 1]);
}

#[test]
fn a_witness_that_was_there_all_along_has_replaced_nobody() {
    let register = amended(Change::RemoveWitness(member(14).key)).into();
    let refusal = plan_in(&register, &idle(), &[swap("s14", "s13")]).err().unwrap();
    assert!(refusal.to_string().contains("did not take its place"));
}

/// If a command dies, only the expiry ends its steps.
#[test]
fn a_step_beside_earlier_orders_has_its_own_expiry_and_they_keep_theirs() {
    let list = plan(&waiting(&[eviction()]), &[delta(100)]).list;
    assert_eq!(Vec::from_iter(list.steps.iter().map(|it| list.expiry_ms(it))), [9000, 1000]);
    assert_eq!(plan(&waiting(&[eviction()]), &[Action::Retire]).list.expires_ms, 1000);
    let list = plan(&retiring(), &[delta(100)]).list;
    assert_eq!((list.expires_ms, list.expiry_ms(&list.steps[0])), (9000, 1000));
}

#[test]
fn a_plan_warns_if_most_levels_jump_under_the_same_datum() {
    let warns = |stations: u8, shift_mm: i32| {
        let table = Some(vec![(0, shift_mm), (9, 9 + shift_mm)].try_into().unwrap());
        let row = |it| Action::Calibrate { station: format!("s{it}"), table: Clone::clone(&table) };
        let list = plan(&idle(), &Vec::from_iter((1..=stations).map(row))).list;
        check(&[(register(), list)], &[]).unwrap().iter().any(|it| it.contains("its datum stays"))
    };
    assert_eq!([warns(3, 1001), warns(3, 1000), warns(2, 100_000)], [true, false, false]);
}

#[test]
fn a_cancellation_that_a_later_list_has_overtaken_fails_while_its_step_waits() {
    for before in [waiting(&[eviction()]), retiring()] {
        let Draft { list, succession, .. } = plan(&before, &[Action::Cancel, delta(100)]);
        let mut later = Standing { last_number: 99, ..before.clone() };
        later.unfinished.as_mut().unwrap().number = 99;
        let send = |now| succession.check_before(&register(), now, &list).is_ok();
        assert!(send(&before) && !send(&later));
    }
}

#[test]
fn a_cancellation_fails_if_orders_that_were_sent_after_its_plan_are_enacted() {
    let enacted = Courier::unasked(amended(eviction()).into(), Default::default());
    let passes = |action| {
        let Draft { list, succession, .. } = plan(&idle(), &[action]);
        succession.check_after(&enacted, 0, &List { number: 34, ..list }).is_ok()
    };
    assert_eq!([Action::Cancel, delta(100)].map(passes), [false, true]);
}

fn calibrate(name: &str, zero_mm: i32) -> Action {
    let table = vec![(0, zero_mm), (1, zero_mm + 1)].try_into().ok();
    Action::Calibrate { station: name.into(), table }
}

/// A datum, with a table for each of these stations.
fn survey(datum: &str, stations: impl IntoIterator<Item = u8>, zero_mm: i32) -> Vec<Action> {
    let datum = Calibration { datum: datum.to_owned().try_into().ok(), ..Calibration::default() };
    let tables = stations.into_iter().map(|it| calibrate(&format!("s{it}"), zero_mm));
    tables.chain([Action::Set(datum.into())]).collect()
}

fn calibrated() -> Register {
    amended(changes(&plan(&idle(), &survey("NAVD88", 1..=5, 100)).list).remove(0)).into()
}

/// How many stations report nothing, after each step of the list.
fn silent(register: &Register, list: &List) -> Vec<usize> {
    let count = |steps| {
        let steps = list.steps[..steps].to_vec();
        let roster = List { steps, ..list.clone() }.preview(register.rosters()).unwrap();
        let seated = roster.stations.iter().filter(|it| !it.is_vacant());
        seated.filter(|it| roster.annex.awaits_table(&it.key)).count()
    };
    (1..=list.steps.len()).map(count).collect()
}

#[test]
fn o11_a_newcomers_table_and_position_are_part_of_its_swap() {
    let position = [1, 2].try_into().unwrap();
    let rows = [
        Action::Vacate("s2".into()),
        swap("s1", "s6"),
        swap("s2", "s7"),
        calibrate("s6", 6),
        calibrate("s7", 7),
        Action::Locate { station: "s6".into(), position },
    ];
    let Draft { list, fresh, .. } = plan_in(&calibrated(), &idle(), &rows).unwrap();
    assert_eq!((silent(&calibrated(), &list), fresh), (vec![0; 3], vec![0, 1, 2]));
    let positions = list.preview(calibrated().rosters()).unwrap().annex.positions;
    assert_eq!(Vec::from_iter(positions.into_values()), [position]);
}

#[test]
fn o11_a_reach_with_a_datum_takes_no_newcomer_without_a_table() {
    let no_table = Action::Calibrate { station: "s6".into(), table: None };
    for rows in [vec![swap("s1", "s6")], vec![swap("s1", "s6"), no_table]] {
        let refusal = plan_in(&calibrated(), &idle(), &rows).err().unwrap();
        assert!(refusal.to_string().contains("s6 could report nothing without a table"));
    }
}

#[test]
fn o11_swaps_beside_a_new_datum_silence_nobody_or_are_refused() {
    let rows =
        |first| [vec![swap("s1", "s6"), swap("s2", "s7")], survey("ODN", first..=7, 900)].concat();
    for (register, first) in [(register(), 1), (register(), 3), (calibrated(), 1)] {
        let list = plan_in(&register, &idle(), &rows(first)).unwrap().list;
        assert_eq!(silent(&register, &list), [0; 3]);
        assert!(!list.steps[2].conditions.after.is_empty(), "the steps could change places");
    }
    let refusal = plan_in(&calibrated(), &idle(), &rows(2)).err().unwrap();
    assert!(refusal.to_string().contains("would silence s1"));
    let dead = Standing { absent: [member(1).key].into(), ..idle() };
    plan_in(&calibrated(), &dead, &rows(2)).unwrap();
}

#[test]
fn o11_a_new_datum_ends_the_table_that_waits_with_a_newcomer() {
    let earlier = plan_in(&calibrated(), &idle(), &[swap("s1", "s6"), calibrate("s6", 500)]);
    let standing = waiting(&changes(&earlier.unwrap().list));
    let its_zero_mm = |actions: &[Action]| {
        let list = plan_in(&calibrated(), &standing, actions).ok()?.list;
        let Change::SwapCalibrated { gauge, .. } = &list.steps.last()?.change else { return None };
        Some(gauge.table.as_ref()?.level_mm(0))
    };
    assert_eq!(its_zero_mm(&survey("NAVD88", 1..=5, 900)), Some(500));
    assert_eq!(its_zero_mm(&[calibrate("s6", 600)]), Some(600));
    assert_eq!(its_zero_mm(&survey("ODN", 1..=5, 900)), None);
    assert_eq!(its_zero_mm(&survey("ODN", 1..=6, 900)), Some(900));
}

#[test]
fn o6_a_dead_leaver_of_an_odd_reach_is_refused_unless_it_is_guarded_or_vacated() {
    let dead = Standing { absent: [member(1).key].into(), ..idle() };
    let is_refused =
        |standing: &Standing, draft: &Draft| obstacle(&register(), standing, draft).is_some();
    let mut draft = plan(&dead, &[swap("s1", "s6")]);
    assert!(is_refused(&dead, &draft) && !is_refused(&idle(), &draft));
    draft.list.steps[0].conditions.is_guarded = true;
    assert!(!is_refused(&dead, &draft));
    assert!(!is_refused(&dead, &plan(&dead, &[Action::Vacate("s1".into()), swap("s1", "s6")])));
}

#[test]
fn an_older_plan_does_not_call_a_disk_guarded_again() {
    let swap = Change::SwapStation { outgoing: member(1).key, incoming: member(6) };
    let later = Standing { last_number: 2, ..waiting(&[swap]) };
    let mut before = Standing { last_number: 1, ..later.clone() };
    before.unfinished.as_mut().unwrap().steps[0].conditions.is_guarded = true;
    let Draft { list, succession, .. } = plan(&before, &[delta(100)]);
    let send = |now| succession.check_before(&register(), now, &List { number: 3, ..list.clone() });
    assert!(send(&before).is_ok() && send(&later).is_err());
}

#[test]
fn a_cancellation_that_has_stopped_its_step_is_not_late_for_another() {
    let enacted = Courier::unasked(amended(eviction()).into(), Default::default());
    let Draft { list, succession, .. } = plan(&waiting(&[Change::DeltaMs(100)]), &[Action::Cancel]);
    succession.check_after(&enacted, 0, &list).unwrap();
}

#[test]
fn a_cancellation_is_late_for_unsent_orders_though_it_has_stopped_a_step() {
    let enacted =
        Courier::unasked(amended(Change::ToleranceMm(Some(5000))).into(), Default::default());
    let Draft { list, succession, .. } = plan(&waiting(&[Change::DeltaMs(100)]), &[Action::Cancel]);
    assert!(succession.check_after(&enacted, 0, &List { number: 34, ..list }).is_err());
}

#[test]
fn a_cancellation_is_late_for_an_unsent_retire_that_has_erased_the_old_shares() {
    let passes = |absent| {
        let before = Standing { old_sharing: Some(sharing(1, 0).id), absent, ..idle() };
        let Draft { list, succession, .. } = plan(&before, &[Action::Cancel]);
        succession.check_after(&Courier::unasked(register(), Default::default()), 0, &list).is_ok()
    };
    assert_eq!([[member(4).key].into(), BTreeSet::new()].map(passes), [false, true]);
}

#[test]
fn o15_added_stations_bring_their_tables_in_one_step_that_follows_the_swaps() {
    let add = |name: &str| Action::AddStation(Newcomer::Named(name.into()));
    let mut rows = vec![add("s7"), add("s8"), Action::DropStation("s2".into()), swap("s1", "s6")];
    rows.extend([calibrate("s6", 6), calibrate("s7", 7)]);
    let refusal = plan_in(&calibrated(), &idle(), &rows).err().unwrap();
    assert!(refusal.to_string().contains("s8 could report nothing without a table"));

    rows.push(calibrate("s8", 8));
    let Draft { list, fresh, .. } = plan_in(&calibrated(), &idle(), &rows).unwrap();
    assert_eq!((silent(&calibrated(), &list), fresh), (vec![0; 2], vec![0, 1]));
    assert_eq!(list.steps[1].conditions.after, [0].into());

    // A later list repeats the step whole, and the same rows take its place.
    let standing = waiting(&changes(&list));
    for later in [&[][..], &rows] {
        assert_eq!(
            changes(&plan_in(&calibrated(), &standing, later).unwrap().list),
            changes(&list)
        );
    }
}

mod datums;

#[test]
fn a_dropped_seat_is_rebuilt_only_while_its_share_is_needed() {
    let leaving = [member(1).key, member(2).key].into();
    let shrink = basin_protocol::roster::Resize { leaving, joining: Vec::new(), stations: 3 };
    let register = Register::from(amended(Change::Resize(shrink.into())));
    let plan = |generation, is_a_rebuild, rows: &[(&str, &str)]| {
        let mut standing = idle();
        standing.state.sharings.push(sharing(1, generation));
        standing.state.rebuildable_from = Some(0);
        let row = |&(out, heir): &_| Request {
            reach: Some(register.reach()),
            is_a_rebuild,
            ..swap(out, heir).into()
        };
        let draft = draft(&register, &standing, &Vec::from_iter(rows.iter().map(row)), 1000);
        draft.map(|it| it.list).map_err(|it| format!("{it:#}"))
    };
    let mut list = plan(0, true, &[("s1", "s6"), ("s3", "s7")]).unwrap();
    rebuilding::fill_in(&register, &mut list, &[&identity(99)]).unwrap();
    assert!(matches!(changes(&list)[..], [Change::Reseat { .. }, Change::SwapCalibrated { .. }]));
    assert!(changes(&list).iter().all(|it| it.bequest().unwrap().0[0].1 != [0; 32]));
    assert_eq!(list.preview(register.rosters()).unwrap().stations.len(), 4);

    assert!(plan(1, true, &[("s1", "s6")]).unwrap_err().contains("no longer needed"));
    assert!(plan(0, false, &[("s1", "s6")]).unwrap_err().contains("not in the roster"));
    assert!(plan(0, true, &[("s1", "s6"), ("s1", "s7")]).unwrap_err().contains("no such member"));
}

#[test]
fn a_seat_that_no_sharing_has_yet_is_rebuilt_without_a_share() {
    let joining = vec![(member(20), Default::default())];
    let growth = basin_protocol::roster::Resize { leaving: [].into(), joining, stations: 6 };
    let register = Register::from(amended(Change::Resize(growth.into())));
    let mut standing = idle();
    standing.state.sharings.push(sharing(1, 0));
    standing.state.rebuildable_from = Some(0);
    let row =
        Request { reach: Some(register.reach()), is_a_rebuild: true, ..swap("s20", "s6").into() };
    let mut list = draft(&register, &standing, &[row], 1000).unwrap().list;
    rebuilding::fill_in(&register, &mut list, &[&identity(99)]).unwrap();
    assert_eq!(list.steps[0].change.bequest(), Some(&standing.state.blank_bequest()));
}

/// One of five stays, and the old sharing takes three shares.
#[test]
fn a_resize_is_planned_only_if_every_dropped_seat_could_be_rebuilt() {
    let resized = |newcomers: u8| {
        let drops = (1..=4).map(|it| Action::DropStation(format!("s{it}")));
        let adds = (100..100 + newcomers).map(|it| Action::AddStation(Newcomer::Entry(member(it))));
        plan_in(&register(), &idle(), &Vec::from_iter(drops.chain(adds)))
    };
    let refusal = resized(60).err().unwrap().to_string();
    assert!(refusal.contains("number 65") && refusal.contains("key would be lost"), "{refusal}");

    let resize = resized(59).unwrap().list.steps.remove(0).change;
    let register = Register::from(amended(resize));
    let mut standing = idle();
    standing.state.sharings.push(sharing(1, 0));
    standing.state.rebuildable_from = Some(0);
    let rows = (1..=4).map(|it| Request {
        reach: Some(register.reach()),
        is_a_rebuild: true,
        ..swap(&format!("s{it}"), &format!("s{}", it + 5)).into()
    });
    let list = draft(&register, &standing, &Vec::from_iter(rows), 1000).unwrap().list;
    assert_eq!(list.preview(register.rosters()).unwrap().stations.len(), 64);
}
