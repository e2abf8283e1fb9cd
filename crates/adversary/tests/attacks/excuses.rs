//! The judge must excuse nothing that is promised. Each test plants a fault that no script injected.

use basin_adversary::liar::Strategy;
use basin_adversary::sim::{Cell, Disk, Plan, Promise, Role, Served, World};
use basin_reading::Outcome;

#[track_caller]
fn assert_finds(world: &mut World, promise: Promise, words: &str) {
    let breaches = world.heal_and_judge();
    let is_found = breaches.iter().any(|it| it.promise == promise && it.detail.contains(words));
    assert!(is_found, "the judge excuses it, and finds only {breaches:?}");
}

/// The other 29 gauges agree, so the tolerance rule passes whatever this one reads.
#[test]
fn the_judge_owes_an_epoch_on_time_though_one_honest_gauge_has_drifted() {
    let mut world = World::signing(Plan::of(30, 4));
    world.shift_gauge(0, 600);
    let epoch = world.run_epochs(2).end - 1;
    assert!(world.level_mm(epoch).is_some());
    assert!(world.cell(epoch).unwrap().owes_on_time());
}

/// It is out for two epochs. The planted fault is that nobody gives it the readings for a minute.
#[test]
fn the_judge_finds_a_station_that_lacks_saved_readings_long_after_its_disk_was_emptied() {
    let mut world = World::signing(Plan::of(7, 4));
    let epoch = world.run_epochs(3).start;
    world.restart_on(0, Disk::default());
    for _ in 0..12 * 50 {
        world.run_for_ms(100);
        world.node_mut(0).disk.outcomes.remove(&epoch);
    }
    let cell = world.cell(world.epoch() - 1).unwrap();
    assert!(cell.prompt_stations.is_some_and(|it| it.contains(&0)), "it is no longer out");
    assert_finds(&mut world, Promise::Saved, "node 0 lacks reading");
}

#[test]
fn the_judge_gives_a_lost_share_two_epochs_to_come_back_from_its_parts() {
    let mut world = World::signing(Plan::of(7, 4));
    world.run_epochs(3);
    world.restart_on(0, Disk::default());
    for _ in 0..5 * 50 {
        world.run_for_ms(100);
        world.node_mut(0).disk.values.retain(|label, _| !label.0.starts_with("secret-share"));
    }
    assert_finds(&mut world, Promise::Recovery, "node 0 has no share");
}

#[test]
fn the_judge_demands_missed_at_the_deadline_when_too_few_stations_are_up() {
    let mut world = World::signing(Plan::of(5, 4));
    world.run_epochs(3);
    (0..3).for_each(|id| world.crash(id));
    let epoch = world.run_epochs(4).start + 1;
    assert_eq!(world.breaches(), []);
    world.history.epochs.get_mut(&epoch).unwrap().served.iter_mut().for_each(|it| it.at_ms += 1000);
    assert_finds(&mut world, Promise::OnTime, "has not marked it missed");
}

/// Three witnesses bear no lie.
#[test]
fn the_judge_demands_recovery_once_too_many_lying_witnesses_are_swapped_out() {
    let mut world = World::signing(Plan::of(5, 3));
    let (liar, incoming) = (world.ids(Role::Witness)[0], world.add_node(Role::Witness));
    world.node_mut(liar).honest = false;
    assert!(world.swap(liar, incoming, 60_000).is_some());
    world.assert_promises_kept();
    world.switch_off(0);
    assert_finds(&mut world, Promise::Recovery, "node 0 never catches up");
}

#[test]
fn the_judge_finds_an_epoch_that_is_needlessly_undecided() {
    let mut world = World::signing(Plan::of(5, 4));
    world.run_epochs(80);
    let page = world.history.pages.values_mut().next().unwrap();
    page.undecided.push(page.last_epoch);
    assert_finds(&mut world, Promise::Recovery, "undecided");
}

/// The radios of the four honest stations stall for so long after a tick. Three stations lie.
fn stalled(mut world: World, stall_ms: u64) -> Cell {
    (4..7).for_each(|id| world.node_mut(id).honest = false);
    world.run_epochs(3);
    world.stall(&[0, 1, 2, 3], world.now_ms()..world.now_ms() + stall_ms);
    let epoch = world.run_epochs(2).start;
    world.cell(epoch).expect("the reach has begun")
}

#[test]
fn the_judge_owes_a_stalled_epoch_on_time_beside_a_liar_that_behaves() {
    let mut world = World::signing(Plan::of(7, 4));
    world.node_mut(10).honest = false;
    assert!(
        stalled(world, 400).owes_on_time(),
        "a witness that is merely seated excuses the epoch"
    );
}

/// One that stalls signing has no chance to while it does not coordinate. A silent one always lies.
#[test]
fn the_judge_lets_a_stalled_epoch_off_only_if_a_witness_has_lied_in_it() {
    for (strategy, is_owed) in [(Strategy::StallSigning, true), (Strategy::Silent, false)] {
        let mut world = World::new(Plan::of(7, 4));
        world.form_gang(&[10], strategy);
        assert!(world.run_until(90_000, |it| it.first_epoch().is_some_and(|e| e <= it.epoch())));
        assert_eq!(stalled(world, 400).owes_on_time(), is_owed, "{strategy}");
    }
}

#[test]
fn the_judge_demands_the_exact_range_though_radios_stall_briefly() {
    let cell = stalled(World::signing(Plan::of(7, 4)), 400);
    assert_eq!(cell.allowed_error_mm(), Some(0), "a short stall excuses a level out of range");
}

#[test]
fn the_judge_finds_a_false_missed_beside_two_lost_disks() {
    assert_finds_a_false_missed(|world| world.restart_on(8, Disk::default()));
}

#[test]
fn the_judge_finds_a_false_missed_beside_a_liar_and_a_lost_disk() {
    assert_finds_a_false_missed(|world| world.node_mut(8).honest = false);
}

#[test]
fn the_judge_finds_a_false_missed_beside_a_liar_and_a_lost_disk_though_links_are_cut() {
    assert_finds_a_false_missed(|world| {
        world.node_mut(8).honest = false;
        world.isolate(&[3, 4]);
    });
}

/// Just after a signature, one witness loses its disk and this befalls another.
fn assert_finds_a_false_missed(fault: impl Fn(&mut World)) {
    let mut world = World::signing(Plan::of(5, 4));
    let epoch = world.run_epochs(2).end;
    world.run_for_ms(2000);
    fault(&mut world);
    world.restart_on(7, Disk::default());
    world.run_epochs(3);
    let served = &mut world.history.epochs.get_mut(&epoch).expect("it is over").served;
    served.push(Served { node: 0, outcome: Outcome::Missed, ..served[0] });
    assert_finds(&mut world, Promise::Saved, "says missed");
}
