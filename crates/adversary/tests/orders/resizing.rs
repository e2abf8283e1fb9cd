//! A reach grows and shrinks under one key (O15).

use basin_adversary::liar::Strategy;
use basin_adversary::sim::{Link, Plan};
use basin_protocol::orders::Wait;
use basin_protocol::signing::Topic;
use basin_reading::Page;

use super::*;

/// Orders it, and retires the old shares without these liars. Returns the newcomers.
#[track_caller]
fn resize(world: &mut World, leavers: &[NodeId], added: usize, liars: &[NodeId]) -> Vec<NodeId> {
    let (change, newcomers) = world.resize(leavers, added);
    world.order_changes(vec![change]);
    assert!(world.run_until(MINUTE_MS, World::is_at_rest), "{:?}", world.steps());
    assert!(world.retire_without(liars, 2 * MINUTE_MS), "{:?}", world.sharings());
    newcomers
}

/// Each size has as many liars as it bears, and some of those leave.
fn there_and_back([small, large, middle]: [usize; 3], strategy: Strategy, seed: u64) {
    let borne = |stations: usize| (stations - 1) / 2;
    let mut world = World::signing(Plan::of(small, 5).link(Link::CELLULAR).seed(seed));
    let mut liars = Vec::from_iter(0..borne(small));
    world.form_gang(&liars, strategy);
    let first = world.run_epochs(3).start;
    let newcomers = resize(&mut world, &[], large - small, &liars);

    liars.extend(&newcomers[..borne(large) - borne(small)]);
    world.form_gang(&liars, strategy);
    world.run_epochs(3);
    let mut leavers = Vec::from_iter(liars.drain(..borne(large) - borne(middle)));
    leavers.extend(newcomers.iter().rev().take(large - middle - leavers.len()));
    resize(&mut world, &leavers, 0, &liars);

    let end = world.run_epochs(3).end;
    assert_eq!((world.seated().len(), world.history.keys.len()), (middle, 1));
    assert_eq!(world.latencies(first..end).missed, 0, "{strategy}");
    assert_eq!(world.end_without_liars(), [], "{strategy}");
}

#[test]
fn o15_a_reach_grows_and_shrinks_with_no_missed_epoch_among_liars_of_every_strategy() {
    Strategy::ALL.into_iter().zip(0..).for_each(|(it, seed)| there_and_back([4, 10, 6], it, seed));
}

#[test]
#[ignore = "slow: 14 reaches of up to 30 stations"]
fn o15_six_become_thirty_and_then_twenty_among_liars_of_every_strategy() {
    Strategy::ALL.into_iter().zip(0..).for_each(|(it, seed)| there_and_back([6, 30, 20], it, seed));
}

#[test]
#[ignore = "slow: 64 stations"]
fn o15_the_smallest_reach_becomes_the_largest_and_then_three_others() {
    let mut world = World::signing(Plan::of(3, 5));
    let first = world.epoch();
    resize(&mut world, &[], 61, &[]);
    let everybody = world.seated();
    resize(&mut world, &everybody, 3, &[]);
    assert_eq!(world.latencies(first..world.epoch()).missed, 0);
    world.assert_promises_kept();
}

#[test]
fn o15_pages_go_on_across_a_resize_at_any_point_of_a_page() {
    for epochs_before_the_end in [2, 3, 4, 5] {
        let mut world = World::signing(Plan::of(6, 4));
        let end = world.first_epoch().unwrap() + Page::EPOCHS;
        world.run_epochs(end - epochs_before_the_end - world.epoch() - 1);
        resize(&mut world, &[0, 2], 1, &[]);
        world.run_epochs(6);
        assert_eq!(world.log().unwrap().first_unpaged(), Some(end));
        world.assert_promises_kept();
    }
}

#[test]
fn o15_a_second_dead_leaver_waits_for_the_operators_word() {
    let mut world = World::signing(Plan::of(8, 4));
    world.run_epochs(3);
    [0, 1].into_iter().for_each(|id| world.crash(id));
    let mut step = Step::from(world.resize(&[0, 1, 2], 0).0);
    send(&mut world, vec![step.clone()]);
    world.run_epochs(6);
    assert!(matches!(world.steps()[..], [StepState::Waiting(Wait::Leaver(_))]));

    step.conditions.excused.insert(world.node(0).member.key);
    send(&mut world, vec![step]);
    see_through(&mut world, MINUTE_MS);
    assert!(world.run_until(MINUTE_MS, has_one_sharing_of_the_newest_roster));
    world.run_epochs(4);
    assert_eq!(world.node(2).disk.vault().shares().count(), 0, "the living leaver keeps a share");
    world.assert_promises_kept();
}

#[test]
fn o15_a_seat_can_be_vacated_where_a_vacancy_has_moved_away() {
    let mut world = World::signing(Plan::of(9, 4));
    let vacate = |world: &World, id| guarded(Change::Vacate(world.node(id).member.key));
    let shrink = guarded(world.resize(&[0, 1], 0).0);
    let lists = [vec![vacate(&world, 1), vacate(&world, 4)], vec![shrink], vec![vacate(&world, 6)]];
    for steps in lists {
        send(&mut world, steps);
        see_through(&mut world, MINUTE_MS);
    }
    let names = Vec::from_iter(world.roster().stations.iter().map(|it| &it.name[4..]));
    assert_eq!(names, ["s03", "s04", "nt:3", "s06", "nt:5", "s08", "s09"]);
}

/// The old sharing is all that there is, and its seats are not those of the roster.
#[test]
fn o15_stations_that_drown_before_the_new_sharing_are_rebuilt_from_their_former_seats() {
    let mut world = World::signing(Plan::of(5, 4));
    world.run_epochs(3);
    let shrink = guarded(world.resize(&[0], 0).0);
    send(&mut world, vec![shrink]);
    world.await_enactment();
    (0..5).for_each(|id| world.crash(id));
    world.run_epochs(2);
    assert!(world.sharings().iter().all(|it| it.generation == 0));
    let steps = rebuilding::rebuild(&mut world, 1..5);
    rebuilding::assert_signs_again(&mut world, steps);
}

/// The growth is locked, and settled only long after its date. The last level of the old size is slow to be signed.
#[test]
fn o15_the_erasure_of_a_late_resize_waits_for_the_last_level_of_the_former_size() {
    let mut world = World::signing(Plan::of(3, 5));
    world.run_epochs(3);
    lose_the_precommits_of_enactments(&mut world);
    let growth = guarded(world.resize(&[], 4).0);
    send(&mut world, vec![growth]);
    world.run_epochs(36);
    let lose_shares = |world: &mut World| {
        world.lose(|_, it| {
            matches!(it, Message::ToWitness(ToWitness::Signing(it)) if matches!(it.topic, Topic::Reading(_)))
        });
    };
    lose_shares(&mut world);
    let slow = world.run_epochs(1).start;
    assert_eq!((world.generation(), world.level_mm(slow)), (0, None));
    world.heal_network();
    lose_shares(&mut world);
    world.run_epochs(6);
    assert_eq!(world.sharings().last().unwrap().generation, 1);

    world.heal_network();
    assert!(rebuilding::signs_within(&mut world, MINUTE_MS), "the reach has stopped");
    assert!(world.level_mm(slow).is_some());
    assert!(world.run_until(MINUTE_MS, has_one_sharing_of_the_newest_roster));
}
