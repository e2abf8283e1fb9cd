//! A station that has never held a share gets one within a minute, whatever rosters are signed (K2).

use basin_adversary::sim::{Disk, NodeId, Plan, Role, World};

use crate::ceremony::*;

const VICTIM: NodeId = 6;

/// The victim is down for a new sharing, and will lose the key that opens its pieces.
fn pass_the_victim_over(world: &mut World) {
    let before = newest_sharing(world);
    world.crash(VICTIM);
    world.plead(0);
    assert!(world.run_until(MINUTE_MS, |world| newest_sharing(world) != before));
    world.run_epochs(2);
}

/// Orders a swap whose newcomer is off. The victim has no share at all.
fn waiting_for_a_swap(outgoing: NodeId) -> (World, NodeId) {
    let mut world = World::signing(Plan::of(7, 4));
    pass_the_victim_over(&mut world);
    assert!(world.retire_without(&[VICTIM], MINUTE_MS));
    let incoming = world.add_node(Role::Station);
    world.crash(incoming);
    world.order_swap(outgoing, incoming);
    world.run_epochs(1);
    (world, incoming)
}

fn signs_with_three_stopped(world: &mut World) -> bool {
    (1..4).for_each(|id| world.crash(id));
    world.run_epochs(2);
    world.run_epochs(4).all(|epoch| world.level_mm(epoch).is_some())
}

#[test]
fn k2_the_roster_in_force_bears_its_faults_while_a_swap_waits() {
    for outgoing in [5, VICTIM] {
        let (mut world, incoming) = waiting_for_a_swap(outgoing);
        world.restart_on(VICTIM, Disk::default());
        assert!(world.run_until(MINUTE_MS, |it| it.holds_share(VICTIM)), "no share in a minute");
        assert!(signs_with_three_stopped(&mut world), "the reach stops");
        assert_eq!(world.generation(), 0);

        (1..4).chain([incoming]).for_each(|id| world.start(id));
        assert!(world.run_until(MINUTE_MS, |it| it.holds_share(incoming)));
        assert!(world.run_until(MINUTE_MS, |it| it.sharings()[0].generation == 1));
        let date = world.roster().from_epoch;
        assert!(world.epoch() >= date, "the leaver's share is erased while it is needed");
        world.run_epochs(4);
        assert_eq!(world.node(outgoing).disk.vault().shares().count(), 0);
        world.assert_promises_kept();
    }
}

#[test]
fn k2_a_leaver_waits_between_its_pleas_like_any_member() {
    let (mut world, ..) = waiting_for_a_swap(5);
    take_over(&mut world, [5]);
    let before = world.sharings().len();
    for _ in 0..100 {
        world.plead(5);
        world.run_for_ms(1000);
    }
    // At once, and after 10, 20 and 40 s more.
    assert_eq!(world.sharings().len() - before, 4);
}

/// Only the older sharing has the leaver. From its date on, the newcomer is one of the three that are out.
#[test]
fn k2_a_newcomer_that_is_dealt_a_share_and_then_switched_off_costs_no_reading() {
    let mut world = World::signing(Plan::of(7, 4));
    let incoming = world.add_node(Role::Station);
    world.order_swap(5, incoming);
    assert!(world.run_until(MINUTE_MS, |it| it.holds_share(incoming)), "no share in a minute");
    assert!(world.epoch() < world.roster().from_epoch);
    [2, 3, incoming].into_iter().for_each(|id| world.crash(id));
    assert!(world.run_epochs(6).all(|epoch| world.level_mm(epoch).is_some()), "the reach stops");
    [2, 3, incoming].into_iter().for_each(|id| world.start(id));
    assert!(world.run_until(2 * MINUTE_MS, |it| it.node(5).has_left), "the leaver keeps its share");
    world.assert_promises_kept();
}

#[test]
fn k2_a_station_that_stays_away_keeps_no_newcomer_from_its_share_by_the_date() {
    let (mut world, incoming) = waiting_for_a_swap(5);
    world.start(incoming);
    assert!(world.run_until(MINUTE_MS, |it| it.holds_share(incoming)));
    let date = world.roster().from_epoch;
    assert!(world.epoch() <= date, "it is {} epochs late", world.epoch() - date);
    world.run_epochs(6);
    world.assert_promises_kept();
}

/// Three liars fall silent, so the newest sharing cannot deal. Each roster waits only for that plan's failure.
#[test]
fn k2_a_run_of_witness_swaps_does_not_keep_the_oldest_sharing_from_dealing() {
    let mut world = World::signing(Plan::of(7, 4));
    pass_the_victim_over(&mut world);
    take_over(&mut world, 0..3);
    world.restart_on(VICTIM, Disk::default());
    world.run_epochs(2);
    for outgoing in world.ids(Role::Witness) {
        let incoming = world.add_node(Role::Witness);
        world.order_swap(outgoing, incoming);
    }
    let began_ms = world.now_ms();
    _ = world.run_until(10 * MINUTE_MS, |it| it.holds_share(VICTIM));
    let took_ms = world.now_ms() - began_ms;
    // Two plans of about 6 s each. A roster that ended one would add as much again.
    assert!(took_ms <= 20_000, "its share takes another {took_ms} ms");
}

/// The victim's absence piles sharings up. One seat changes hands each time, so only the newest can deal.
#[test]
fn k2_a_witness_swap_in_an_outage_does_not_cost_the_newest_sharing_its_turn() {
    let mut world = World::signing(Plan::of(7, 4));
    world.crash(VICTIM);
    let mut last = 0;
    for _ in 0..6 {
        let incoming = world.add_node(Role::Station);
        world.crash(last);
        assert!(world.swap(last, incoming, MINUTE_MS).is_some());
        last = incoming;
    }
    let (dead, away) = (world.ids(Role::Witness)[0], [1, 2, last]);
    away.into_iter().chain([dead]).for_each(|id| world.crash(id));
    world.run_epochs(2);
    let incoming = world.add_node(Role::Witness);
    assert!(world.swap(dead, incoming, 2 * MINUTE_MS).is_some());

    world.start(last);
    world.restart_on(VICTIM, Disk::default());
    assert!(world.run_until(MINUTE_MS, |it| it.holds_share(VICTIM)), "no share in a minute");
}
