//! Swaps and repairs among 30 stations, while a liar objects to every attempt.
#![cfg(test)]

use basin_adversary::liar::Strategy;
use basin_adversary::sim::{Disk, NodeId, Plan, Role, World};
use basin_protocol::ceremony::Pace;
use basin_protocol::keeper::{Charge, Timetable};

/// The promised minute, less what a busy machine may need.
const LIMIT_MS: u64 = 50_000;
/// The smallest gang that has an objector.
const LIARS: [NodeId; 5] = [25, 26, 27, 28, 29];

fn signing() -> World {
    let mut world = World::new(Plan::of(30, 4));
    assert!(world.run_until_signing());
    world.run_epochs(1);
    world
}

fn obstruct(world: &mut World) {
    world.form_gang(&LIARS, Strategy::BadDealer);
    world.run_epochs(1);
}

/// Runs until so long before a steady attempt may start.
fn run_to_before_steady(world: &mut World, lead_ms: u64) {
    let timetable = Timetable::of(&world.charter);
    world.run_to_ms(timetable.next_start_ms(Pace::Steady, world.now_ms() + lead_ms) - lead_ms);
}

#[track_caller]
fn assert_swapped(world: &mut World, outgoing: NodeId, incoming: NodeId) {
    let (ordered_ms, first) = (world.now_ms(), world.epoch());
    world.hand_in(&world.swap_order(outgoing, incoming));
    while !world.is_in_force(incoming) {
        world.run_for_ms(100);
        assert!(world.now_ms() < ordered_ms + 2 * LIMIT_MS, "no swap");
    }
    let took_ms = world.now_ms() - ordered_ms;
    println!("swapped in {took_ms} ms");
    assert!(took_ms <= LIMIT_MS, "{took_ms} ms");
    let last = world.run_epochs(1).end;
    assert_eq!(world.latencies(first..last).missed, 0);
    world.assert_promises_kept();
}

fn repair_ms(world: &mut World, id: NodeId) -> u64 {
    let lost_ms = world.now_ms();
    world.restart_on(id, Disk::default());
    world.run_epochs(1);
    while !world.node(id).takes_part() {
        world.run_for_ms(100);
        assert!(world.now_ms() < lost_ms + 2 * LIMIT_MS, "no share");
    }
    world.now_ms() - lost_ms
}

#[track_caller]
fn assert_repaired(world: &mut World, id: NodeId) {
    let took_ms = repair_ms(world, id);
    println!("repaired in {took_ms} ms");
    assert!(took_ms <= LIMIT_MS, "{took_ms} ms");
    world.assert_promises_kept();
}

#[test]
fn a_swap_that_is_ordered_just_too_late_for_a_steady_attempt() {
    let mut world = signing();
    obstruct(&mut world);
    let incoming = world.add_node(Role::Station);
    run_to_before_steady(&mut world, 0);
    world.run_for_ms(5);
    assert_swapped(&mut world, 0, incoming);
    assert!(world.node(1).metric("basin_ceremonies_total{pace=\"steady\"}") > 0);
}

#[test]
fn a_swap_whose_steady_attempt_waits_in_vain_for_a_dead_newcomer() {
    let mut world = signing();
    obstruct(&mut world);
    let incoming = world.add_node(Role::Station);
    world.crash(incoming);
    run_to_before_steady(&mut world, 9500);
    assert_swapped(&mut world, 0, incoming);
}

#[test]
fn a_swap_that_is_ordered_during_a_steady_repair() {
    let mut world = signing();
    obstruct(&mut world);
    let incoming = world.add_node(Role::Station);
    run_to_before_steady(&mut world, 2000);
    world.restart_on(1, Disk::default());
    world.run_for_ms(3000);
    assert_swapped(&mut world, 0, incoming);
    assert!(world.node(1).takes_part());
}

#[test]
fn a_repair_that_recalls_stations_which_have_left() {
    let mut world = signing();
    // It confirms nothing, so the old shares stay.
    world.crash(20);
    for outgoing in 0..3 {
        let incoming = world.add_node(Role::Station);
        world.swap(outgoing, incoming, LIMIT_MS).unwrap();
    }
    obstruct(&mut world);
    run_to_before_steady(&mut world, 250);
    assert_repaired(&mut world, 5);
}

#[test]
fn repairs_of_a_seat_that_is_in_debt_for_earlier_ones() {
    let mut world = signing();
    for _ in 0..Charge::FREE_REPAIRS {
        repair_ms(&mut world, 0);
    }
    obstruct(&mut world);
    (0..3).for_each(|_| assert_repaired(&mut world, 0));
}

/// As honest stations leave, older sharings keep a quorum of offers only through the liars.
#[test]
fn liars_who_offer_older_shares_hold_up_no_swap_in_a_series() {
    let mut world = signing();
    world.form_gang(&(16..30).collect::<Vec<_>>(), Strategy::BadDealer);
    for outgoing in 0..4 {
        world.run_epochs(1);
        let incoming = world.add_node(Role::Station);
        let took_ms = world.swap(outgoing, incoming, LIMIT_MS);
        assert!(took_ms.is_some(), "station {outgoing} was not swapped in time");
    }
    world.assert_promises_kept();
}
