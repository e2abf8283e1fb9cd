//! Witnesses that are emptied or swapped while a station is without its disk (K5, R4).

use std::cell::Cell;
use std::rc::Rc;

use basin_adversary::liar::Strategy;
use basin_adversary::sim::{Disk, NodeId, Plan, Role, World};
use basin_protocol::keys::{Batch, Repair};
use basin_protocol::log::{self, PART_PREFIX, PartPlace, Post};
use basin_protocol::machine::Label;
use basin_protocol::roster::{Change, Order};
use basin_protocol::seats::{Seat, Seats};
use basin_protocol::statement::{decode, encode, load};
use basin_protocol::wire::Message;
use basin_threshold::Part;

use crate::script::*;

const AWAY: NodeId = 0;

fn without_a_station(witnesses: usize) -> World {
    let mut world = World::signing(Plan::of(5, witnesses));
    world.run_epochs(2);
    world.crash(AWAY);
    world
}

/// Those of the absent station's first share, among the first witnesses.
fn parts_at(world: &World, id: NodeId) -> Vec<(Seat, Part)> {
    let first = world.sharings()[0].id.slot;
    let of_it = |post| match post {
        Post::Part(PartPlace { sharing, holder: 0, set: 0, keeper }, part) if sharing == first => {
            Some((keeper, part))
        }
        _ => None,
    };
    load(&world.node(id).disk.values, PART_PREFIX).filter_map(of_it).collect()
}

/// The leaver is switched off as soon as the command says that it may be.
fn replace(world: &mut World, leaver: NodeId) -> NodeId {
    let newcomer = world.add_node(Role::Witness);
    world.run_epochs(1);
    world.swap(leaver, newcomer, MINUTE_MS).expect("it is swapped");
    assert!(world.run_until(MINUTE_MS, World::is_leaver_released));
    world.crash(leaver);
    newcomer
}

/// The one that it had, within the contract's two epochs.
#[track_caller]
fn assert_gets_its_share_back(world: &mut World) {
    let first = world.sharings()[0].id.slot;
    world.restart_on(AWAY, Disk::default());
    // As a relay would, for no witness of its charter may be left (H3).
    let rosters =
        (world.first_epoch().expect("a key")..=world.epoch()).map(|it| world.roster_at(it));
    let mut amendments = Vec::from_iter(rosters.filter_map(|it| it.amendment.clone()));
    amendments.dedup();
    amendments.into_iter().for_each(|it| _ = world.order(AWAY, encode(&Order::Amend(it))));
    assert!(world.run_until(10_000, |it| it.node(AWAY).disk.has_share(first)), "no share");
}

#[test]
fn k5_a_share_outlives_every_witness_being_emptied_in_turn_twice() {
    for witnesses in [4, 7] {
        let mut world = without_a_station(witnesses);
        let ids = world.ids(Role::Witness);
        for &id in ids.iter().chain(&ids) {
            let lost = parts_at(&world, id);
            world.restart_on(id, Disk::default());
            world.run_for_ms(2 * world.plan.period_ms);
            assert_eq!((lost.len(), parts_at(&world, id)), (1, lost));
            world.run_epochs(3);
        }
        assert_gets_its_share_back(&mut world);
    }
}

#[test]
fn k5_a_share_outlives_the_swap_of_every_witness_and_each_successor_gets_its_leavers_part_alone() {
    for (witnesses, is_dead) in [(4, false), (4, true), (1, false)] {
        let mut world = without_a_station(witnesses);
        for leaver in world.ids(Role::Witness) {
            let left = parts_at(&world, leaver);
            if is_dead {
                world.crash(leaver);
            }
            let successor = replace(&mut world, leaver);
            world.run_epochs(2);
            assert_eq!((left.len(), parts_at(&world, successor)), (1, left));
        }
        assert_gets_its_share_back(&mut world);
    }
}

#[test]
fn k5_a_leaver_hands_its_part_on_though_another_witness_spoils_its_help_and_its_own_part() {
    let mut world = without_a_station(4);
    world.form_gang(&[8], Strategy::FalseHistory);
    replace(&mut world, 5);
    assert_gets_its_share_back(&mut world);
}

#[test]
fn k5_a_successor_that_alone_holds_newer_parts_is_given_its_leavers_all_the_same() {
    let mut world = World::signing(Plan::of(5, 4));
    world.run_epochs(2);
    let (left, successor) = (parts_at(&world, 5), world.add_node(Role::Witness));
    world.partition(&[AWAY], &[6, 7, 8]);
    // So that it has the newer parts first.
    let is_swapping = Rc::new(Cell::new(true));
    let is_lost = is_swapping.clone();
    world.lose(move |_, message| is_lost.get() && matches!(message, Message::Repair(_)));
    world.run_epochs(1);
    world.swap(5, successor, MINUTE_MS).expect("it is swapped");
    world.run_epochs(2);
    is_swapping.set(false);
    [AWAY, 5].into_iter().for_each(|id| world.crash(id));
    world.mend(&[AWAY], &[6, 7, 8]);
    world.run_epochs(2);
    assert_eq!(parts_at(&world, successor), left);
    world.crash(6);
    assert_gets_its_share_back(&mut world);
}

#[test]
fn k5_a_share_that_was_split_among_five_outlives_the_four_that_stay_being_emptied_in_turn() {
    let mut world = World::signing(Plan::of(5, 4));
    let newcomer = world.add_node(Role::Witness);
    let (incoming, leaver) = (world.node(newcomer).member.clone(), world.node(5).member.key);
    world.order_changes(vec![Change::AddWitness(incoming)]);
    assert!(world.run_until(MINUTE_MS, |it| it.sharings()[0].generation == 1));
    world.crash(AWAY);
    world.order_changes(vec![Change::RemoveWitness(leaver)]);
    assert!(world.run_until(MINUTE_MS, World::is_at_rest));
    assert!(world.run_until(MINUTE_MS, World::is_leaver_released));
    world.crash(5);
    for id in [6, 7, 8, newcomer] {
        world.restart_on(id, Disk::default());
        world.run_epochs(5);
    }
    world.crash(6);
    assert_gets_its_share_back(&mut world);
}

/// The old parts here open to nothing, so only new ones can give the share back.
#[test]
fn k5_after_an_upgrade_a_witness_takes_a_new_part_beside_its_old_one_and_helps_with_that() {
    let mut world = without_a_station(4);
    let (ids, sharing) = (world.ids(Role::Witness), world.sharings()[0].id.slot);
    for &id in &ids {
        let (keeper, part) = parts_at(&world, id).remove(0);
        let place = PartPlace { sharing, holder: 0, set: 0, keeper };
        let (new, old) = (Post::Part(place, part), Post::OldPart(place, decode(&[0; 48]).unwrap()));
        let label = |post: &Post| Label(format!("{PART_PREFIX}{}", post.name().1));
        let mut disk = world.node(id).disk.clone();
        disk.values.remove(&label(&new)).expect("it is saved");
        disk.values.insert(label(&old), encode(&old).into());
        world.restart_on(id, disk);
    }
    // The last of them is given its part by the other three.
    world.partition(&[AWAY], &[8]);
    world.restart(AWAY);
    world.run_epochs(2);
    world.crash(AWAY);
    world.mend(&[AWAY], &[8]);
    for &id in &ids {
        world.run_epochs(3);
        world.restart_on(id, Disk::default());
    }
    assert_gets_its_share_back(&mut world);
}

#[test]
fn k5_spoiled_help_is_not_taken_for_a_part() {
    let mut world = without_a_station(4);
    world.form_gang(&[8], Strategy::FalseHistory);
    world.restart_on(5, Disk::default());
    world.run_epochs(6);
    assert_eq!(parts_at(&world, 5), []);
}

/// Between a swap's two rosters all confirm a sharing, and the older one is erased. A station then
/// loses its disk, which nothing shows. As many of the witnesses that stay are down as may be.
fn loses_its_disk_in_the_midst_of_a_swap(witnesses: usize) {
    let mut world = World::signing(Plan::of(5, witnesses));
    let (old, newcomer) = (world.ids(Role::Witness), world.add_node(Role::Witness));
    let order = |world: &mut World, change| {
        let amendment = world.sign_roster(change, world.epoch() + 2);
        world.hand_in(&Order::Amend(amendment));
        world.run_epochs(4);
    };
    let (incoming, leaver) = (world.node(newcomer).member.clone(), world.node(old[0]).member.key);
    order(&mut world, Change::AddWitness(incoming));
    assert!(world.run_until(MINUTE_MS, |it| it.sharings()[0].generation == 1));
    world.crash(AWAY);
    order(&mut world, Change::RemoveWitness(leaver));
    assert!(world.run_until(MINUTE_MS, World::is_leaver_released));
    old[..=(witnesses - 1) / 3].iter().for_each(|id| world.crash(*id));
    assert_gets_its_share_back(&mut world);
}

#[test]
fn k5_a_confirmed_share_outlives_the_removal_of_one_of_two_witnesses() {
    loses_its_disk_in_the_midst_of_a_swap(1);
}

#[test]
fn k5_a_confirmed_share_outlives_the_removal_of_one_of_five_witnesses_beside_a_dead_one() {
    loses_its_disk_in_the_midst_of_a_swap(4);
}

// Known issue 116: the two honest witnesses that are left must not be enough for a thief either.
#[test]
#[should_panic(expected = "no share")]
fn k5_a_share_outlives_an_emptied_witness_beside_a_lying_one() {
    let mut world = without_a_station(4);
    world.form_gang(&[8], Strategy::FalseHistory);
    world.restart_on(5, Disk::default());
    world.run_epochs(6);
    assert_gets_its_share_back(&mut world);
}

#[test]
fn k5_a_liar_that_gives_a_station_parts_of_newer_sets_costs_it_no_older_one() {
    let mut world = without_a_station(4);
    let (sharing, part) = (world.sharings()[0].id.slot, parts_at(&world, 8).remove(0).1);
    replace(&mut world, 5);
    world.run_epochs(2);
    let honest_are_silent = Rc::new(Cell::new(true));
    let are_silent = honest_are_silent.clone();
    world.lose(move |letter, message| {
        let is_a_part = matches!(&message, Message::Log(log::Message::Post(it))
            if matches!(**it, Post::Part(PartPlace { set: 0, .. }, _)));
        letter.to == AWAY && is_a_part && (are_silent.get() || letter.from == 8)
    });
    world.restart_on(AWAY, Disk::default());
    world.run_for_ms(3000);
    for (set, keeper) in [(1, 3), (2, 2)] {
        let post = Post::Part(PartPlace { sharing, holder: 0, set, keeper }, part.clone());
        let message = Message::Log(log::Message::Post(Box::new(post)));
        world.inject(8, AWAY, message.encode());
    }
    world.run_for_ms(500);
    honest_are_silent.set(false);
    assert!(world.run_until(10_000, |it| it.node(AWAY).disk.has_share(sharing)), "no share");
}

/// All the parts that this node can put together, by asking every witness about the first sharing.
fn gathered_by(world: &mut World, asker: NodeId, batch: Batch) -> Vec<(Seat, Part)> {
    let given = world.tap(move |letter, message| match message {
        Message::Repair(Repair::Help(of, given)) if letter.to == asker && of == batch => {
            Some(given.into_iter().find(|(holder, _)| *holder == 0)?.1)
        }
        _ => None,
    });
    let question = Message::Repair(Repair::Ask(vec![(batch, Seats::all(5))])).encode();
    for _ in 0..3 {
        let others = world.ids(Role::Witness).into_iter().filter(|id| *id != asker);
        others.for_each(|id| world.inject(asker, id, question.clone()));
        world.run_epochs(1);
    }
    let given = given.borrow();
    let seated = given.iter().flat_map(|it| (0..4).map(move |seat| (seat, it)));
    let seated = Vec::from_iter(seated);
    // Three points give a row, whichever row they are of.
    let parts = Vec::from_iter((0..4).filter_map(|it| Some((it, Part::repair(3, it, &seated)?))));
    assert!(given.is_empty() || !parts.is_empty(), "it was given points that make no part");
    parts
}

#[test]
fn k5_k6_whoever_asks_gets_no_part_but_its_own_and_none_of_an_erased_sharing() {
    let mut world = without_a_station(4);
    let result = world.sharings()[0].id;
    let batch = Batch { result, sharing: result.slot, set: 0 };
    let (left, kept) = (parts_at(&world, 5), parts_at(&world, 8));
    assert_eq!(gathered_by(&mut world, 8, batch), kept);
    assert_eq!(gathered_by(&mut world, 1, batch), [], "a station");
    let successor = replace(&mut world, 5);
    assert_eq!(gathered_by(&mut world, 8, batch), kept, "one that stays");
    assert_eq!(gathered_by(&mut world, successor, batch), left);
    assert_eq!(gathered_by(&mut world, 5, batch), [], "the leaver");
    let fifth = world.add_node(Role::Witness);
    let member = world.node(fifth).member.clone();
    world.order_changes(vec![Change::AddWitness(member)]);
    assert!(world.run_until(MINUTE_MS, World::is_at_rest));
    assert_eq!(gathered_by(&mut world, fifth, batch), [], "one that has taken nobody's place");

    assert!(world.retire_without(&[AWAY], MINUTE_MS));
    world.run_epochs(1);
    assert_eq!(gathered_by(&mut world, 8, batch), []);
    let is_of_it = |it: Post| matches!(it, Post::Part(at, _) if at.sharing == result.slot);
    assert!(!load(&world.node(successor).disk.values, PART_PREFIX).any(is_of_it));
}
