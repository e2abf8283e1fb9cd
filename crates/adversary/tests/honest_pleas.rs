//! A station that misses sharing after sharing, through no lie, gets each in time (K2).
#![cfg(test)]

use basin_adversary::liar::Strategy;
use basin_adversary::sim::{Disk, Plan, Role, World};
use basin_protocol::log::Deed;

/// The contract: a share that a station has never held comes within so long.
const SHARE_MS: u64 = 60_000;

fn change_the_roster(world: &mut World) {
    let before = world.sharings().last().copied();
    let incoming = world.add_node(Role::Station);
    world.order_swap(world.seated()[2], incoming);
    assert!(world.run_until(SHARE_MS, |world| world.sharings().last().copied() != before));
}

/// These stations are without their disks while a new roster is dealt to, and come back one after another.
/// Returns the longest that one waited for its share.
fn miss_sharings(stations: &[usize]) -> u64 {
    let mut longest_ms = 0;
    let mut world = World::signing(Plan::of(7, 4));
    for round in 0..7 {
        world.run_epochs(1);
        stations.iter().for_each(|&id| world.crash(id));
        change_the_roster(&mut world);
        for &id in stations {
            world.restart_on(id, Disk::default());
            let back_ms = world.now_ms();
            let has_it = world.run_until(20 * SHARE_MS, |world| world.holds_share(id));
            assert!(has_it, "no share in round {round}");
            longest_ms = longest_ms.max(world.now_ms() - back_ms);
        }
    }
    longest_ms
}

#[test]
fn k2_a_station_that_misses_the_sharing_of_each_roster_gets_each_in_a_minute() {
    assert!(miss_sharings(&[6]) <= SHARE_MS);
}

/// But for the first under each roster, its pleas cannot be told from a liar's.
#[test]
#[should_panic(expected = "a share took over a minute")]
fn known_issue_a_second_station_that_misses_every_sharing_gets_each_in_a_minute() {
    let longest_ms = miss_sharings(&[5, 6]);
    assert!(longest_ms <= 7 * SHARE_MS, "it waited {longest_ms} ms");
    assert!(longest_ms <= SHARE_MS, "a share took over a minute");
}

/// Plans try the sharings in a fixed order, and three have too few live holders.
#[test]
fn k4_a_share_comes_in_a_minute_though_only_one_old_sharing_has_its_holders() {
    let mut world = World::signing(Plan::of(9, 4));
    let swap = |world: &mut World, leaver| {
        let newcomer = world.add_node(Role::Station);
        assert!(world.swap(leaver, newcomer, SHARE_MS).is_some());
        world.run_epochs(3);
        world.switch_off(leaver);
        newcomer
    };
    world.switch_off(8);
    swap(&mut world, 1);
    world.crash(0);
    let later = [7, 6, 5].map(|leaver| swap(&mut world, leaver));
    later.into_iter().for_each(|id| world.switch_off(id));
    world.restart_on(0, Disk::default());
    assert!(world.run_until(SHARE_MS, |it| it.holds_share(0)), "a share took over a minute");
}

#[test]
fn k2_a_new_roster_gives_all_liars_together_one_plea() {
    let mut world = World::signing(Plan::of(5, 4));
    world.form_gang(&[0, 1], Strategy::Plead);
    // Each has now pleaded eight times, and waits over 20 minutes.
    world.run_for_ms(23 * 60_000);
    let pleas = |world: &World| {
        let records = world.history.records.values();
        records
            .filter(|it| matches!(&it.entry.deed, Deed::Plan(it) if !it.pleas.is_empty()))
            .count()
    };
    let before = pleas(&world);
    change_the_roster(&mut world);
    world.run_for_ms(3 * 60_000);
    assert_eq!(pleas(&world) - before, 1);
}
