//! A witness wipes a part only on proof that it is no longer needed (K5, K6). Nobody lies, unless a test says so.
#![cfg(test)]

use basin_adversary::sim::{Disk, NodeId, Plan, Role, World};
use basin_protocol::log::{self, PART_PREFIX, PartPlace, Place, Post};
use basin_protocol::statement::{decode, load};
use basin_protocol::wire::Message;

const MINUTE_MS: u64 = 60_000;
const STATION: NodeId = 0;

/// What a witness has saved of that station's shares, wrapped or not.
fn parts_at(world: &World, id: NodeId) -> Vec<Post> {
    let is_its =
        |it: &Post| matches!(it.name().0, Place::Part(at) | Place::Wrapped(at) if at.holder == 0);
    load(&world.node(id).disk.values, PART_PREFIX).filter(is_its).collect()
}

fn replace(world: &mut World, leaver: NodeId, newcomer: NodeId) {
    world.run_epochs(1);
    world.swap(leaver, newcomer, MINUTE_MS).expect("it is swapped");
    world.run_epochs(4);
    world.crash(leaver);
}

#[track_caller]
fn assert_gets_its_share_back(world: &mut World, slot: u64) {
    world.restart_on(STATION, Disk::default());
    assert!(world.run_until(10_000, |it| it.node(STATION).disk.has_share(slot)), "no share");
}

/// Witness 8 is down for a sharing, and the station has left its part wrapped with the others.
fn with_a_wrapped_part() -> (World, Post) {
    let mut world = World::signing(Plan::of(5, 4));
    world.crash(8);
    let newcomer = world.add_node(Role::Station);
    world.run_epochs(1);
    world.swap(4, newcomer, MINUTE_MS).expect("it is swapped");
    world.run_epochs(6);
    assert_eq!(world.sharings().len(), 1);
    world.crash(STATION);
    let wrapped = parts_at(&world, 6).into_iter().find(|it| matches!(it, Post::Wrapped(_)));
    (world, wrapped.expect("it is wrapped"))
}

#[test]
fn k5_a_wrapped_part_waits_for_its_keeper_through_the_swap_of_another_witness() {
    let (mut world, wrapped) = with_a_wrapped_part();
    let (slot, newcomer) = (world.sharings()[0].id.slot, world.add_node(Role::Witness));
    replace(&mut world, 5, newcomer);
    assert!(parts_at(&world, 6).contains(&wrapped), "it is wiped");
    world.restart(8);
    world.run_epochs(4);
    assert_gets_its_share_back(&mut world, slot);
}

#[test]
fn k5_a_wrapped_part_goes_with_its_keeper() {
    let (mut world, wrapped) = with_a_wrapped_part();
    let newcomer = world.add_node(Role::Witness);
    replace(&mut world, 8, newcomer);
    assert!(!parts_at(&world, 6).contains(&wrapped));
}

/// The station reaches only witness 6 while another is swapped, and then stops.
fn with_newer_parts_at_one_witness() -> (World, Post) {
    let mut world = World::signing(Plan::of(5, 4));
    world.run_epochs(2);
    let (first, newcomer) = (parts_at(&world, 6).remove(0), world.add_node(Role::Witness));
    world.partition(&[STATION], &[5, 7, 8, newcomer]);
    replace(&mut world, 5, newcomer);
    world.crash(STATION);
    world.heal_network();
    let is_of_the_last_set = |it: &Post| matches!(it, Post::Part(PartPlace { set: 2, .. }, _));
    assert!(parts_at(&world, 6).iter().any(is_of_the_last_set));
    (world, first)
}

#[test]
fn k5_k6_a_part_outlasts_newer_ones_at_its_keeper_and_goes_with_its_sharing() {
    let (mut world, first) = with_newer_parts_at_one_witness();
    assert!(parts_at(&world, 6).contains(&first), "it is wiped");
    let slot = world.sharings()[0].id.slot;
    assert_gets_its_share_back(&mut world, slot);

    assert!(world.run_until(2 * MINUTE_MS, |it| it.sharings().len() == 1));
    world.run_epochs(1);
    let kept = world.sharings()[0].id.slot;
    let is_kept = |it: &Post| matches!(it, Post::Part(at, _) if at.sharing == kept);
    assert!(kept > slot && (6..10).all(|id| parts_at(&world, id).iter().all(is_kept)));
}

#[test]
fn b2_k5_a_liar_can_leave_no_part_for_witnesses_from_before_the_sharing() {
    let mut world = World::signing(Plan::of(5, 4));
    let newcomer = world.add_node(Role::Witness);
    replace(&mut world, 5, newcomer);
    assert!(world.run_until(MINUTE_MS, |it| it.sharings()[0].generation == 2));
    world.run_epochs(1);
    let held = parts_at(&world, 6);
    let Post::Part(place, part) = held[0].clone() else { panic!("it is wrapped") };
    let post = Box::new(Post::Part(PartPlace { set: 0, keeper: 1, ..place }, part));
    world.inject(STATION, 6, Message::Log(log::Message::Post(post)).encode());
    world.run_epochs(1);
    assert_eq!(parts_at(&world, 6), held);
}

#[test]
fn k5_a_witness_that_has_lost_its_newest_record_keeps_its_parts() {
    let (mut world, _) = with_a_wrapped_part();
    let held = parts_at(&world, 6);
    world.crash(6);
    let mut disk = world.node(6).disk.clone();
    disk.values.retain(|_, value| !matches!(decode(value), Ok(Post::Head(_))));
    assert!(disk.values.len() < world.node(6).disk.values.len());
    world.isolate(&[6]);
    world.restart_on(6, disk);
    world.run_epochs(2);
    assert_eq!(parts_at(&world, 6), held, "they are wiped");
    world.heal_network();
    world.run_epochs(2);
    assert_eq!(parts_at(&world, 6), held);
}
