//! The known issues (docs/known-issues.md) of rebuilds and resizes, and of the stations that they leave behind.

use basin_adversary::sim::Plan;
use basin_protocol::roster::Calibration;

use super::changed_world::{STAGE_MM, table};
use super::rebuilding::{assert_signs_again, hand_in, rebuild, rebuild_with, signs_within};
use super::*;

fn still_river(stations: usize) -> World {
    let mut world = World::signing(Plan::of(stations, 5));
    (0..stations).for_each(|id| world.set_gauge(id, |_| Some(STAGE_MM)));
    world.run_epochs(3);
    world
}

/// Six of ten are lost, and the other four lie. Only two of the heirs run at first.
#[test]
#[should_panic(expected = "the liars have set the level")]
fn known_issue_liars_set_no_level_while_some_heirs_are_away() {
    let (mut world, heirs, absent) = (still_river(10), 15..21, 17..21);
    (0..6).for_each(|id| world.crash(id));
    (6..10).for_each(|id| world.set_gauge(id, |_| Some(STAGE_MM + 400)));
    let first = world.run_epochs(2).end;
    let steps = rebuild(&mut world, 0..6);
    heirs.for_each(|id| world.set_gauge(id, |_| Some(STAGE_MM)));
    world.run_epochs(12);
    absent.clone().for_each(|id| world.crash(id));
    hand_in(&mut world, steps);
    let end = world.run_epochs(18).end;
    let levels = BTreeSet::from_iter((first..end).filter_map(|it| world.level_mm(it)));
    assert!(levels.iter().all(|it| it.abs_diff(STAGE_MM) <= 500));

    absent.for_each(|id| world.start(id));
    see_through(&mut world, 3 * MINUTE_MS);
    let last = world.run_epochs(3).end - 1;
    assert_eq!(world.level_mm(last), Some(STAGE_MM));
    assert!(levels.iter().all(|it| *it == STAGE_MM), "the liars have set the level");
}

/// The datum gives four of six stations a table, and its list rebuilds one of the four, which has given no level
/// for 14 epochs. Returns the missed ones among the next 30.
fn missed_beside_a_datum_and_an_heir(is_heard: bool) -> (World, u64) {
    let (mut world, datum) = (still_river(6), "NEW".to_owned().try_into().ok());
    let tables = (0..4).map(|id| (world.node(id).member.key, table(1000))).collect();
    let survey = Calibration { datum: Clone::clone(&datum), tables, ..Calibration::default() };
    world.set_gauge(0, |_| None);
    if !is_heard {
        world.crash(0);
    }
    world.run_epochs(14);
    let mut heir = rebuild_with(&mut world, 0, None).change;
    let Change::SwapCalibrated { gauge, .. } = &mut heir else { unreachable!() };
    (gauge.datum, gauge.table) = (datum, table(1000));
    world.set_gauge(11, |_| Some(STAGE_MM));
    let steps = Step::sequence(world.roster(), [survey.into(), heir]);
    hand_in(&mut world, steps);
    let epochs = world.run_epochs(30);
    let missed = world.latencies(epochs).missed;
    (world, missed)
}

#[test]
#[should_panic(expected = "epochs are missed")]
fn known_issue_a_datum_that_needs_an_heirs_gauge_costs_no_epoch() {
    let (world, missed) = missed_beside_a_datum_and_an_heir(false);
    assert!(missed <= 2 && world.level_mm(world.epoch() - 1) == Some(STAGE_MM + 1000));
    assert_eq!(missed, 0, "epochs are missed");
}

/// The rebuild waits for a silence that may never come, so the datum must wait too.
#[test]
fn o11_a_datum_counts_on_no_heir_of_a_station_that_is_heard() {
    let (mut world, missed) = missed_beside_a_datum_and_an_heir(true);
    world.crash(0);
    see_through(&mut world, 2 * MINUTE_MS);
    assert!(signs_within(&mut world, MINUTE_MS));
    assert_eq!(missed, 0, "the reach is dark");
}

/// Whether these stations' disks give the key, as they are now.
fn give_the_key(world: &mut World, stations: std::ops::Range<NodeId>) -> bool {
    world.history.loot = Default::default();
    stations.for_each(|id| world.seize_disk(id));
    world.history.loot.key().is_some()
}

/// They erase their shares once they are back, but no word reaches them before.
#[test]
#[should_panic(expected = "two sharings can sign")]
fn known_issue_stations_that_were_rebuilt_while_cut_off_keep_no_key() {
    let mut world = still_river(6);
    let steps = rebuild(&mut world, 0..6);
    world.isolate(&[0, 1, 2, 3, 4, 5]);
    world.run_epochs(2);
    assert_signs_again(&mut world, steps);
    assert!(world.run_until(2 * MINUTE_MS, has_one_sharing_of_the_newest_roster));
    let could_sign = give_the_key(&mut world, 0..6);
    world.heal_network();
    world.run_epochs(24);
    assert!(!give_the_key(&mut world, 0..6), "they erase nothing once they are back");
    assert!(!could_sign, "two sharings can sign");
}

/// A pilot of six grows to fourteen, which bear six liars. Four of the pilot's disks miss the erasure.
#[test]
#[should_panic(expected = "the old shares are the key")]
fn known_issue_disks_from_before_a_growth_count_against_the_new_size() {
    let mut world = still_river(6);
    let growth = world.resize(&[], 8).0;
    world.order_changes(vec![growth]);
    assert!(world.run_until(MINUTE_MS, |it| it.sharings().len() == 2));
    (0..4).for_each(|id| world.crash(id));
    assert!(world.retire_without(&[0, 1, 2, 3], 2 * MINUTE_MS));
    assert!(signs_within(&mut world, MINUTE_MS) && world.seated().len() == 14);
    assert!(!give_the_key(&mut world, 0..3) && !give_the_key(&mut world, 3..6));
    assert!(!give_the_key(&mut world, 0..4), "the old shares are the key");
}
