//! Stations are lost between a resize and its new sharing, so dropped or added seats are rebuilt (K9, O15).

use std::ops::Range;

use basin_adversary::liar::Strategy;
use basin_adversary::sim::{Plan, Promise};
use basin_protocol::orders::Wait;
use basin_protocol::roster::{Calibration, Gauge, Table};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::rebuilding::{assert_signs_again, hand_in, rebuild, rebuild_with, signs_within};
use super::*;

/// Drops the first stations, and loses `lost` as soon as that is enacted.
fn shrunk(stations: usize, dropped: usize, lost: Range<NodeId>) -> World {
    let mut world = World::signing(Plan::of(stations, 5));
    world.run_epochs(3);
    let shrink = guarded(world.resize(&Vec::from_iter(0..dropped), 0).0);
    send(&mut world, vec![shrink]);
    world.await_enactment();
    lost.for_each(|id| world.crash(id));
    world.run_epochs(2);
    world
}

#[track_caller]
fn assert_is_whole(world: &mut World, stations: usize) {
    assert!(world.run_until(2 * MINUTE_MS, has_one_sharing_of_the_newest_roster));
    assert_eq!(world.roster().stations.len(), stations);
    world.run_epochs(3);
    world.assert_promises_kept();
}

/// The three seats that stay can be rebuilt, but the old sharing takes four shares.
#[test]
fn k9_the_key_outlives_every_station_that_is_lost_between_a_shrink_and_its_sharing() {
    for first in [2, 0] {
        let mut world = shrunk(6, 3, 0..6);
        let steps = rebuild(&mut world, first..6);
        assert_signs_again(&mut world, steps);
        assert_is_whole(&mut world, 6 - first);
    }
}

#[test]
fn k9_a_dropped_seat_is_rebuilt_after_the_others_have_not_been_enough() {
    let mut world = shrunk(6, 3, 0..6);
    let steps = rebuild(&mut world, 3..6);
    hand_in(&mut world, steps);
    assert!(!signs_within(&mut world, 2 * MINUTE_MS));
    let steps = rebuild(&mut world, 1..2);
    assert_signs_again(&mut world, steps);
    assert_is_whole(&mut world, 4);
}

#[test]
fn k9_heirs_of_the_leavers_deal_beside_the_stations_that_stay_and_the_reach_shrinks_again() {
    let mut world = shrunk(9, 6, 0..6);
    assert!(!signs_within(&mut world, MINUTE_MS));
    // A witness that restarts works the seats out from its disk.
    let steps = rebuild(&mut world, 2..4);
    world.restart(9);
    assert_signs_again(&mut world, steps);
    assert_is_whole(&mut world, 5);
    let shrink = guarded(world.resize(&[14, 15], 0).0);
    send(&mut world, vec![shrink]);
    see_through(&mut world, 2 * MINUTE_MS);
    assert_is_whole(&mut world, 3);
}

#[test]
fn k9_the_heir_of_a_dropped_seat_can_have_an_heir() {
    let mut world = shrunk(7, 4, 0..5);
    let steps = rebuild(&mut world, 0..1);
    hand_in(&mut world, steps);
    see_through(&mut world, 2 * MINUTE_MS);
    assert!(!world.rosters.is_dropped(&world.node(0).member.key));
    world.crash(12);
    let steps = [rebuild(&mut world, 12..13), rebuild(&mut world, 4..5)].concat();
    assert_signs_again(&mut world, steps);
    assert_is_whole(&mut world, 4);
}

#[test]
fn k9_no_share_of_a_dropped_station_that_is_heard_is_handed_over() {
    let mut world = shrunk(8, 5, 1..5);
    let steps = rebuild(&mut world, 0..1);
    let name = world.node(0).member.name.clone();
    let list = world.sign_list(steps, BTreeSet::new(), 60 * MINUTE_MS);
    world.hand_in(&Order::List(list));
    world.run_epochs(24);
    assert_eq!(world.generation(), 1);
    assert_eq!(world.steps(), [StepState::Waiting(Wait::Silence(vec![name]))]);
}

#[test]
fn k9_a_dropped_seat_stays_dropped_if_the_leavers_come_back_in_time() {
    let mut world = shrunk(6, 3, 0..3);
    let steps = rebuild(&mut world, 0..1);
    (1..3).for_each(|id| world.restart(id));
    assert!(world.run_until(2 * MINUTE_MS, has_one_sharing_of_the_newest_roster));
    hand_in(&mut world, steps);
    world.run_epochs(24);
    assert!(matches!(world.steps()[..], [StepState::Skipped(_)]));
    assert_is_whole(&mut world, 3);
}

/// Hands in a rebuild of each lost station whose share may be needed, and waits until that has worked.
#[track_caller]
fn assert_is_mended(world: &mut World, lost: &[NodeId], scene: &str) {
    let mut steps = Vec::from_iter(lost.iter().map(|id| rebuild_with(world, *id, None)));
    steps.retain(|it| it.change.bequest().is_some());
    if !steps.is_empty() {
        hand_in(world, steps);
    }
    assert!(signs_within(world, 10 * MINUTE_MS), "{scene}: {:?}", world.steps());
    assert_eq!(world.history.keys.len(), 1, "{scene}");
}

#[test]
fn k9_the_key_outlives_any_losses_at_any_moment_of_a_resize() {
    for seed in 0..24 {
        let mut dice = ChaCha8Rng::seed_from_u64(seed);
        let mut world = World::signing(Plan::of(7, 5));
        world.run_epochs(3);
        let mut stations = Vec::from_iter(0..7);
        stations.shuffle(&mut dice);
        let (resize, newcomers) =
            world.resize(&stations[..dice.gen_range(2..=4)], dice.gen_range(0..=1));
        send(&mut world, vec![guarded(resize)]);
        world.await_enactment();
        world.run_for_ms(dice.gen_range(0..4) * dice.gen_range(0..3000));
        // The leavers come first.
        stations.extend(newcomers);
        stations.truncate(dice.gen_range(4..=stations.len()));
        stations.shuffle(&mut dice);
        stations.iter().for_each(|id| world.crash(*id));
        world.run_epochs(3);
        assert_is_mended(&mut world, &stations, &format!("seed {seed}"));
    }
}

#[test]
fn k9_dropped_seats_are_rebuilt_beside_liars_and_a_lying_witness() {
    for strategy in [Strategy::Silent, Strategy::BadDealer, Strategy::Plead, Strategy::Equivocate] {
        let mut world = shrunk(8, 5, 0..5);
        world.form_gang(&[7, 8], strategy);
        assert_is_mended(&mut world, &[0, 1, 2, 3], &format!("{strategy:?}"));
    }
}

#[test]
fn k9_heirs_of_dropped_seats_report_by_their_tables() {
    let (mut world, datum) = (World::signing(Plan::of(7, 5)), "NAP".to_owned().try_into().ok());
    let table = Table::try_from(vec![(0, 100_000), (1, 100_001)]).ok();
    let tables = (0..7).map(|id| (world.node(id).member.key, table.clone())).collect();
    let calibration = Calibration { datum: Clone::clone(&datum), tables, ..Calibration::default() };
    send(&mut world, vec![Change::from(calibration).into()]);
    see_through(&mut world, MINUTE_MS);
    let shrink = guarded(world.resize(&[0, 1, 2, 3], 0).0);
    send(&mut world, vec![shrink]);
    world.await_enactment();
    (0..7).for_each(|id| world.crash(id));
    world.run_epochs(2);
    let mut steps = rebuild(&mut world, 0..7);
    for step in &mut steps {
        let (Change::SwapCalibrated { gauge, .. } | Change::Reseat { gauge, .. }) =
            &mut step.change
        else {
            unreachable!()
        };
        **gauge = Gauge { datum: datum.clone(), table: table.clone(), position: None };
        assert_eq!(step.change.gauges().map(|it| it.tables.len()), Some(1));
    }
    assert_signs_again(&mut world, steps);
    assert!(world.level_mm(world.epoch()) > Some(100_000));
}

/// Four newcomers are lost before their first sharing, with so many of the three old stations, and
/// are rebuilt. Returns the epochs that were owed on time while the heirs were seated, and were not.
fn rebuild_after_a_growth(old: usize) -> Vec<basin_reading::Epoch> {
    let mut world = World::signing(Plan::of(3, 5));
    world.run_epochs(3);
    let (growth, newcomers) = world.resize(&[], 4);
    send(&mut world, vec![guarded(growth)]);
    world.await_enactment();
    let lost = Vec::from_iter(newcomers.into_iter().chain(0..old));
    lost.iter().for_each(|id| world.crash(*id));
    world.run_epochs(3);
    assert!(!signs_within(&mut world, MINUTE_MS));
    let steps = lost.iter().map(|id| rebuild_with(&mut world, *id, None)).collect();
    assert_signs_again(&mut world, steps);
    assert!(world.run_until(2 * MINUTE_MS, has_one_sharing_of_the_newest_roster));
    let seating = world.rosters.get(2).unwrap().from_epoch..world.roster().from_epoch;
    assert!(seating.clone().count() <= 3 * lost.len(), "the heirs take {seating:?}");
    let (late, others): (Vec<_>, Vec<_>) = world.heal_and_judge().into_iter().partition(|it| {
        let is_withheld = it.promise == Promise::OnTime && it.detail.contains("never signed");
        is_withheld && seating.contains(&it.epoch)
    });
    assert_eq!(others, [], "{old} old stations are lost, and heirs come in {seating:?}");
    late.iter().map(|it| it.epoch).collect()
}

#[test]
fn k9_newcomers_that_are_lost_between_a_growth_and_its_sharing_are_rebuilt() {
    for old in [0, 1, 3] {
        rebuild_after_a_growth(old);
    }
}

/// The old shares could sign with the first heir, but a dark reach gets no level before the last.
#[test]
#[should_panic(expected = "the levels are withheld")]
fn known_issue_a_rebuilt_reach_signs_as_soon_as_enough_stations_run() {
    assert!(rebuild_after_a_growth(0).is_empty(), "the levels are withheld");
}
