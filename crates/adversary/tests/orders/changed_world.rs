//! A step is planned for one world, and enacted in another (O3, O11, O15, O16).

use std::ops::Range;

use basin_adversary::sim::Plan;
use basin_protocol::log::Deed;
use basin_protocol::orders::Wait;
use basin_protocol::roster::{Calibration, Gauge, Table};
use basin_reading::Page;

use super::*;

pub const STAGE_MM: i32 = 2000;

pub fn table(zero_mm: i32) -> Option<Table> {
    Table::try_from(vec![(0, zero_mm), (1, zero_mm + 1)]).ok()
}

fn still_river(stations: usize) -> World {
    let mut world = World::signing(Plan::of(stations, 5));
    (0..stations).for_each(|id| world.set_gauge(id, |_| Some(STAGE_MM)));
    world.run_epochs(4);
    world
}

fn survey(world: &World, datum: Option<&str>, stations: Range<NodeId>, zero_mm: i32) -> Change {
    let tables = stations.map(|id| (world.node(id).member.key, table(zero_mm))).collect();
    let datum = datum.map(|it| it.to_owned().try_into().unwrap());
    Calibration { datum, tables, ..Calibration::default() }.into()
}

fn plan(world: &World, changes: impl IntoIterator<Item = Change>) -> Vec<Step> {
    Step::sequence(world.roster(), changes)
}

fn carry_out(world: &mut World, change: Change) {
    send(world, plan(world, [change]));
    see_through(world, MINUTE_MS);
}

/// As a list is signed that was planned for an earlier roster.
pub fn sign_unchecked(world: &mut World, steps: Vec<Step>, lasts_ms: u64) -> Order {
    let list = world.sign_list(Vec::new(), BTreeSet::new(), lasts_ms).statement;
    Order::List(Signed::new(
        List { steps, ..list },
        world.rosters.charter().scope,
        &world.authority,
    ))
}

fn send_late(world: &mut World, steps: Vec<Step>) {
    let order = sign_unchecked(world, steps, 60 * MINUTE_MS);
    world.hand_in(&order);
}

#[track_caller]
fn assert_signs(world: &mut World, epochs: u64, level_mm: i32) {
    let levels = Vec::from_iter(world.run_epochs(epochs).map(|it| world.level_mm(it)));
    assert!(levels.iter().all(|it| *it == Some(level_mm)), "{levels:?}");
}

#[test]
fn o15_a_shrink_waits_for_enough_shares_so_that_a_dead_leaver_can_be_rebuilt() {
    let mut world = still_river(6);
    let shrink = guarded(world.resize(&[0, 1, 2], 0).0);
    (0..3).for_each(|id| world.crash(id));
    send(&mut world, vec![shrink]);
    world.run_epochs(20);
    assert_eq!(world.generation(), 0, "it has shrunk with three shares of four");
    assert_eq!(world.steps(), [StepState::Waiting(Wait::Shares { at_hand: 3, needed: 4 })]);
    let steps = rebuilding::rebuild(&mut world, 2..3);
    rebuilding::assert_signs_again(&mut world, steps);
}

#[test]
fn o15_a_resize_waits_until_the_next_roster_has_levels() {
    for (leavers, added, slow) in [(&[][..], 6, 5..11), (&[0, 1][..], 0, 2..4)] {
        let mut world = still_river(5);
        let (change, newcomers) = world.resize(leavers, added);
        let (first, stations) = (world.epoch() + 1, [world.seated(), newcomers].concat());
        for (at, id) in stations.into_iter().enumerate() {
            let from = if slow.contains(&at) { first + 10 } else { 0 };
            world.set_gauge(id, move |epoch| (epoch >= from).then_some(STAGE_MM));
        }
        world.run_epochs(3);
        send(&mut world, vec![change.into()]);
        assert_signs(&mut world, 20, STAGE_MM);
        assert_eq!(world.generation(), 1);
    }
}

#[test]
fn o11_tables_of_the_old_datum_are_skipped_on_the_new() {
    for old in [None, Some("OLD")] {
        let mut world = still_river(6);
        let first = survey(&world, old, 0..6, 1000);
        carry_out(&mut world, first);
        let refit = plan(&world, [survey(&world, None, 0..6, 1010)]);
        let new = survey(&world, Some("NEW"), 0..6, 301_000);
        carry_out(&mut world, new);
        send_late(&mut world, refit);
        assert_signs(&mut world, 6, STAGE_MM + 301_000);
        assert!(matches!(world.steps()[..], [StepState::Skipped(_)]));
    }
}

#[test]
fn o11_a_datum_that_was_planned_before_a_growth_silences_no_newcomer() {
    for added in [1, 6] {
        let mut world = still_river(4);
        let datum = plan(&world, [survey(&world, Some("NEW"), 0..4, 1000)]);
        let (growth, newcomers) = world.resize(&[], added);
        newcomers.into_iter().for_each(|id| world.set_gauge(id, |_| Some(STAGE_MM)));
        carry_out(&mut world, growth);
        send_late(&mut world, datum);
        assert_signs(&mut world, 6, STAGE_MM);
        assert!(matches!(world.steps()[..], [StepState::Skipped(_)]));
    }
}

/// The datum gives four of six stations a table, and one of the four has died since the plan.
fn datum_that_lacks_a_gauge() -> (World, Change) {
    let mut world = still_river(6);
    let datum = survey(&world, Some("NEW"), 0..4, 1000);
    world.crash(0);
    (world, datum)
}

#[test]
fn o11_a_datum_waits_for_enough_gauges_and_holds_up_no_level_meanwhile() {
    let (mut world, datum) = datum_that_lacks_a_gauge();
    let steps = plan(&world, [datum]);
    send(&mut world, steps);
    let records = world.history.records.len();
    assert_signs(&mut world, 12, STAGE_MM);
    assert_eq!(world.history.records.len(), records);

    let first = world.epoch();
    world.restart(0);
    see_through(&mut world, MINUTE_MS);
    assert_signs(&mut world, 3, STAGE_MM + 1000);
    assert_eq!(world.latencies(first..world.epoch()).missed, 0);
}

#[test]
fn o11_a_datum_that_has_waited_for_gauges_and_is_settled_late_has_no_reading_on_the_old_scale() {
    let mut world = still_river(6);
    lose_the_precommits_of_enactments(&mut world);
    let steps = plan(&world, [survey(&world, Some("NEW"), 0..5, 1000)]);
    send(&mut world, steps);
    let outage = world.run_epochs(10);
    assert_eq!(world.history.records.values().next_back().unwrap().entry.deed, Deed::Notice);
    world.heal_network();
    let date = world.await_enactment();
    assert!(date < outage.end - 3, "the record was not late");
    assert!((date..outage.end).all(|it| !world.readings(it).contains_key(&STAGE_MM)));
}

/// Its newcomer has levels, and a table for this datum.
fn swap_on(world: &mut World, leaver: NodeId, datum: &Change) -> (Change, NodeId) {
    let Change::SwapStation { outgoing, incoming } = swap(world, leaver) else { unreachable!() };
    let newcomer = (0..).find(|id| world.node(*id).member.key == incoming.key).unwrap();
    world.set_gauge(newcomer, |_| Some(STAGE_MM));
    let datum = datum.calibration().unwrap().datum.clone();
    let gauge = Gauge { datum, table: table(1000), position: None }.into();
    (Change::SwapCalibrated { outgoing, incoming, gauge, bequest: Default::default() }, newcomer)
}

/// The datum gives four of six stations a table, and its list swaps two of the four.
fn datum_with_two_swaps(dead: &[NodeId], are_guarded: bool) -> World {
    let mut world = still_river(6);
    let datum = survey(&world, Some("NEW"), 0..4, 1000);
    let [first, second] = [0, 1].map(|id| swap_on(&mut world, id, &datum).0);
    let mut steps = plan(&world, [datum, first, second]);
    steps[1..].iter_mut().for_each(|it| it.conditions.is_guarded = are_guarded);
    dead.iter().for_each(|id| world.crash(*id));
    send(&mut world, steps);
    world
}

#[test]
fn o11_a_datum_counts_no_swap_that_would_wait_for_a_dead_leavers_erasure() {
    for dead in [&[1][..], &[0, 1]] {
        assert_signs(&mut datum_with_two_swaps(dead, false), 20, STAGE_MM);
    }
}

#[test]
#[should_panic(expected = "the datum waits")]
fn known_issue_a_datum_counts_the_newcomers_of_two_swaps() {
    let mut world = datum_with_two_swaps(&[0, 1], true);
    assert!(world.run_until(MINUTE_MS, |it| it.generation() == 3), "the datum waits");
}

#[test]
fn o11_a_datum_beside_a_closing_leaves_a_reach_that_signs_no_gap() {
    let (mut world, datum) = datum_that_lacks_a_gauge();
    let steps = plan(&world, [datum, Change::Close]);
    send(&mut world, steps);
    let epochs = world.run_epochs(20);
    assert!(world.roster().annex.closed_from.is_some(), "{:?}", world.steps());
    let end = world.roster().annex.closed_from.unwrap_or(epochs.end).min(epochs.end);
    assert!((epochs.start..end).all(|it| world.level_mm(it).is_some()), "the reach is dark");
}

#[test]
fn o11_a_datum_waits_for_gauges_beside_a_rebuild_whose_newcomer_is_away() {
    let (mut world, datum) = datum_that_lacks_a_gauge();
    let mut rebuild = rebuilding::rebuild_with(&mut world, 0, None).change;
    let Change::SwapCalibrated { gauge, incoming, .. } = &mut rebuild else { unreachable!() };
    (gauge.datum, gauge.table) = (datum.calibration().unwrap().datum.clone(), table(1000));
    let newcomer = (0..).find(|id| world.node(*id).member.key == incoming.key).unwrap();
    world.crash(newcomer);
    let steps = plan(&world, [datum, rebuild]);
    rebuilding::hand_in(&mut world, steps);
    assert!(world.run_epochs(12).all(|it| world.level_mm(it).is_some()), "the reach is dark");

    world.restart(newcomer);
    see_through(&mut world, 2 * MINUTE_MS);
    assert_eq!(world.generation(), 2);
}

#[test]
fn o11_a_datum_that_has_its_gauges_is_enacted_before_a_closing() {
    let mut world = still_river(6);
    let steps = plan(&world, [survey(&world, Some("NEW"), 0..5, 1000), Change::Close]);
    send(&mut world, steps);
    assert!(world.run_until(MINUTE_MS, |it| it.generation() == 2), "{:?}", world.steps());
}

#[test]
#[should_panic(expected = "the datum waits")]
fn known_issue_a_datum_counts_the_gauge_that_replaces_a_dead_one_once_that_has_levels() {
    let (mut world, datum) = datum_that_lacks_a_gauge();
    let (swap, newcomer) = swap_on(&mut world, 0, &datum);
    world.set_gauge(newcomer, |_| None);
    let steps = plan(&world, [datum, swap]);
    send(&mut world, steps);
    assert_signs(&mut world, 12, STAGE_MM);

    world.set_gauge(newcomer, |_| Some(STAGE_MM));
    assert!(world.run_until(2 * MINUTE_MS, |it| it.generation() == 2), "the datum waits");
    world.run_epochs(4);
    assert_signs(&mut world, 3, STAGE_MM + 1000);
}

#[test]
fn o11_a_dead_gauge_is_swapped_before_the_datum_that_needs_it_and_no_epoch_is_missed() {
    let mut world = still_river(6);
    let old = survey(&world, Some("OLD"), 0..6, 1000);
    carry_out(&mut world, old);
    world.crash(0);
    let swap = swap(&mut world, 0);
    let newcomer = *world.ids(Role::Station).last().unwrap();
    world.set_gauge(newcomer, |_| None);
    let tables = [1, 2, 3, newcomer].map(|id| (world.node(id).member.key, table(301_000))).into();
    let datum = Some("NEW".to_owned().try_into().unwrap());
    let steps = plan(&world, [swap, Calibration { datum, tables, ..Default::default() }.into()]);
    let unannounced = Step::from(steps[0].change.clone());
    assert!(unannounced.apply(world.roster(), world.epoch() + 9, |_| false).is_err());
    let first = world.epoch();
    send(&mut world, steps);
    assert_signs(&mut world, 16, STAGE_MM + 1000);
    assert_eq!(world.generation(), 2, "the newcomer is seated, and the datum waits for its gauge");

    world.set_gauge(newcomer, |_| Some(STAGE_MM));
    see_through(&mut world, 2 * MINUTE_MS);
    assert_signs(&mut world, 3, STAGE_MM + 301_000);
    assert_eq!(world.latencies(first..world.epoch()).missed, 0);
}

#[test]
fn o11_a_closing_that_has_lapsed_does_not_end_a_datums_wait_for_gauges() {
    let (mut world, datum) = datum_that_lacks_a_gauge();
    let mut steps = plan(&world, [datum, Change::Close]);
    steps[1].conditions.expires_ms = Some(1);
    send(&mut world, steps);
    assert_signs(&mut world, 12, STAGE_MM);
}

#[test]
fn o11_a_closing_or_a_rebuild_does_not_wait_for_gauges_behind_a_datum() {
    for closes in [true, false] {
        let (mut world, datum) = datum_that_lacks_a_gauge();
        let mut urgent = Change::Close;
        if !closes {
            urgent = rebuilding::rebuild_with(&mut world, 0, None).change;
            let Change::SwapCalibrated { gauge, .. } = &mut urgent else { unreachable!() };
            (gauge.datum, gauge.table) = (datum.calibration().unwrap().datum.clone(), table(1000));
        }
        let steps = plan(&world, [datum, urgent]);
        send(&mut world, steps);
        let is_enacted = |it: &World| matches!(it.steps()[..], [_, StepState::Enacted { .. }]);
        assert!(world.run_until(2 * MINUTE_MS, is_enacted), "{:?}", world.steps());
        assert_eq!(world.generation(), if closes { 1 } else { 2 }, "{:?}", world.steps());
    }
}

#[test]
fn o16_a_closing_that_is_settled_after_its_date_takes_back_no_outcome() {
    for restarts in [false, true] {
        let mut world = still_river(6);
        let end = world.first_epoch().unwrap() + Page::EPOCHS;
        world.run_epochs(end - 8 - world.epoch());
        lose_the_precommits_of_enactments(&mut world);
        send(&mut world, vec![Change::Close.into()]);
        world.run_epochs(1);
        if restarts {
            world.ids(Role::Witness).into_iter().for_each(|id| world.restart(id));
        }
        world.run_epochs(20);
        assert!(world.level_mm(end - 1).is_some(), "it holds up epochs before its date");
        world.heal_network();
        assert_eq!(world.await_enactment(), end);
        assert_nothing_follows_the_closing(&world);
    }
}

#[track_caller]
pub fn assert_nothing_follows_the_closing(world: &World) {
    let end = world.roster().annex.closed_from.unwrap();
    let later = world.history.epochs.range(end..).filter(|(_, it)| !it.served.is_empty());
    assert_eq!(Vec::from_iter(later.map(|(epoch, _)| *epoch)), [0; 0], "it closed at {end}");
}

#[test]
fn o16_a_closing_that_lapses_holds_up_no_later_epoch() {
    let mut world = still_river(6);
    let order = sign_unchecked(&mut world, vec![Change::Close.into()], 10_000);
    world.hand_in(&order);
    assert!(world.run_until(MINUTE_MS, |it| it.log().unwrap().orders.number == 1));
    let witnesses = world.ids(Role::Witness);
    witnesses.iter().for_each(|id| world.pause(*id));
    world.run_epochs(Page::EPOCHS);
    witnesses.iter().for_each(|id| world.resume(*id));
    world.run_epochs(4);
    assert_signs(&mut world, 3, STAGE_MM);
}

#[test]
fn o16_the_last_page_is_signed_though_a_recovery_has_left_undecided_epochs() {
    for closes_first in [false, true] {
        let mut world = still_river(6);
        let first = world.first_epoch().unwrap();
        world.run_epochs(first + 52 - world.epoch());
        if closes_first {
            send(&mut world, vec![Change::Close.into()]);
            world.await_enactment();
        }
        [9, 10].into_iter().for_each(|id| world.switch_off(id));
        // A recovery is dated after the last roster, so it waits for a closing's date.
        world.run_epochs(if closes_first { 24 } else { 3 });
        let seats = [9, 10].map(|id| (id, Some(world.add_node(Role::Witness))));
        let evidence = world.collect_evidence();
        let mut recovery = world.sign_recovery(&evidence, &seats).unwrap();
        let signs = world.carry_out(&mut recovery).map(|_| ());
        assert_eq!(signs, if closes_first { Err("nothing is signed".into()) } else { Ok(()) });
        if !closes_first {
            send(&mut world, vec![Change::Close.into()]);
        }
        world.run_epochs(Page::EPOCHS);
        assert_eq!(world.roster().annex.closed_from, Some(first + Page::EPOCHS));
        let page = world.history.pages.get(&first).expect("it has no last page");
        assert!(!page.undecided.is_empty());
        assert!((0..6).all(|id| world.node(id).disk.vault().shares().next().is_none()));
    }
}

#[test]
fn o5_the_newcomers_of_a_cancelled_list_get_shares_when_it_is_ordered_again() {
    let mut world = still_river(4);
    let (growth, newcomers) = world.resize(&[], 6);
    world.run_epochs(1);
    world.crash(newcomers[0]);
    send(&mut world, vec![growth.clone().into()]);
    world.run_epochs(3);
    send(&mut world, Vec::new());
    world.run_epochs(2);
    world.restart(newcomers[0]);
    carry_out(&mut world, growth);
    assert!(world.run_until(MINUTE_MS, has_one_sharing_of_the_newest_roster));
}
