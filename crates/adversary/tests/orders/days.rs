//! What an operator orders on an ordinary day, each from one signing.

use basin_adversary::liar::Strategy;
use basin_adversary::sim::{Lie, Link, Plan};

use super::*;

#[track_caller]
fn assert_none_missed(mut world: World) {
    world.run_epochs(2);
    let epochs = world.first_epoch().unwrap()..world.epoch();
    let missed = Vec::from_iter(epochs.filter(|it| world.level_mm(*it).is_none()));
    assert_eq!(missed, [0; 0]);
    let breaches = world.end_without_liars();
    assert!(breaches.is_empty(), "{breaches:?}");
}

#[test]
fn o6_two_dead_guarded_stations_are_swapped_and_then_all_confirm() {
    let mut world = World::signing(Plan::of(30, 4).link(Link::CELLULAR));
    [3, 7].into_iter().for_each(|id| world.switch_off(id));
    let steps = [3, 7].map(|id| guarded(swap(&mut world, id)));
    send(&mut world, steps.into());
    println!("two swaps: {} ms", see_through(&mut world, MINUTE_MS));
    assert!(world.run_until(MINUTE_MS, has_one_sharing_of_the_newest_roster));
    assert_none_missed(world);
}

#[test]
fn o6_fourteen_liars_who_never_confirm_cannot_keep_two_of_them_in() {
    let mut world = World::new(Plan::of(30, 4));
    world.enlist(&Vec::from_iter(0..14), Lie::Strategy(Strategy::Silent));
    assert!(world.run_until_signing());
    let steps = [0, 1].map(|id| guarded(swap(&mut world, id)));
    send(&mut world, steps.into());
    println!("two liars: {} ms", see_through(&mut world, MINUTE_MS));
    assert!(world.run_until(MINUTE_MS, |it| it.holds_share(34) && it.holds_share(35)));
    assert_eq!(world.sharings()[0].generation, 0, "being a leaver never implies `without`");
    assert_none_missed(world);
}

#[test]
fn o5_one_list_replaces_a_witness_that_is_up_or_dead() {
    for is_dead in [false, true] {
        let mut world = World::signing(Plan::of(7, 4).link(Link::CELLULAR));
        if is_dead {
            world.switch_off(8);
        }
        let changes = [add_witness(&mut world), Change::RemoveWitness(world.node(8).member.key)];
        let steps = Step::sequence(world.roster(), changes);
        send(&mut world, steps);
        println!("a witness: {} ms", see_through(&mut world, MINUTE_MS));
        assert_eq!(world.ids_of(&world.roster().witnesses), [7, 9, 10, 11]);
        assert_none_missed(world);
    }
}

#[test]
fn o5_one_list_goes_from_four_witnesses_to_seven() {
    let mut world = World::signing(Plan::of(7, 4).link(Link::CELLULAR));
    let changes = [(); 3].map(|()| add_witness(&mut world));
    let steps = Step::sequence(world.roster(), changes);
    send(&mut world, steps);
    println!("four to seven: {} ms", see_through(&mut world, MINUTE_MS));
    assert_eq!(world.roster().witnesses.len(), 7);
    assert_none_missed(world);
}

#[test]
fn o8_a_vacated_seat_is_dealt_nothing_and_never_awaited_until_a_swap_fills_it() {
    let mut world = World::signing(Plan::of(7, 4));
    let (thief, refill) = (world.node(2).member.key, swap(&mut world, 2));
    world.crash(11);
    let steps =
        Step::sequence(world.roster(), [Change::ToleranceMm(None), Change::Vacate(thief), refill]);
    send(&mut world, steps);
    assert!(world.run_until(MINUTE_MS, |it| it.generation() == 2
        && matches!(it.sharings(), [only] if only.generation >= 1)));
    assert!(world.rosters.get(1).unwrap().stations[2].is_vacant(), "the vacate goes first");
    assert!(!world.holds_share(2));
    assert!(world.run_until(MINUTE_MS, |it| it.node(2).has_left), "the erasure reaches a leaver");
    world.start(11);
    see_through(&mut world, MINUTE_MS);
    assert!(world.run_until(MINUTE_MS, |it| it.holds_share(11)));
    assert_eq!(world.seated()[2], 11);
    assert!(world.run_until(MINUTE_MS, has_one_sharing_of_the_newest_roster));
    assert_none_missed(world);
}
