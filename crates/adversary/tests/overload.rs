//! A reach that is in trouble must not add to the load that caused it.

use std::cell::Cell;
use std::rc::Rc;

use basin_adversary::sim::{Fate, Plan, Role, World};
use basin_protocol::wire::Message;

/// How many messages of a kind node 0 sends to node 1, from the next tick on.
fn sent_in(world: &mut World, epochs: u64, is_counted: fn(&Message) -> bool) -> u64 {
    world.run_epochs(0);
    let count = Rc::new(Cell::new(0));
    let counter = Rc::clone(&count);
    world.intercept(move |envelope| {
        let is_it = (envelope.from, envelope.to) == (0, 1)
            && is_counted(&Message::decode(&envelope.bytes).unwrap());
        counter.set(counter.get() + u64::from(is_it));
        Fate::Pass
    });
    world.run_for_ms(epochs * world.plan.period_ms);
    count.get()
}

#[test]
fn while_the_witnesses_are_swamped_a_peer_is_asked_once_an_epoch() {
    let mut world = World::new(Plan::of(7, 4));
    assert!(world.run_until_signing());
    world.ids(Role::Witness).into_iter().for_each(|id| world.pause(id));
    world.run_epochs(1);
    let asks = sent_in(&mut world, 2, |it| matches!(it, Message::Ask(_)));
    assert!((1..=3).contains(&asks), "{asks}");

    world.ids(Role::Witness).into_iter().for_each(|id| world.resume(id));
    world.run_epochs(2);
    assert!(world.run_epochs(2).all(|epoch| world.level_mm(epoch).is_some()));
    world.assert_promises_kept();
}

#[test]
fn founders_who_must_wait_for_their_key_greet_each_other_once_an_epoch() {
    let mut world = World::new(Plan::of(7, 4));
    world.ids(Role::Witness).into_iter().for_each(|id| world.crash(id));
    world.run_epochs(1);
    let hellos = sent_in(&mut world, 4, |it| matches!(it, Message::Hello { .. }));
    assert!((1..=5).contains(&hellos), "{hellos}");
}

#[test]
fn a_station_that_nobody_welcomes_greets_ever_more_slowly() {
    let mut world = World::new(Plan::of(7, 4));
    (3..7).for_each(|id| world.crash(id));
    world.intercept(|envelope| if envelope.to == 0 { Fate::Drop } else { Fate::Pass });
    world.run_epochs(1);
    let hellos = sent_in(&mut world, 4, |it| matches!(it, Message::Hello { .. }));
    assert!((4..=9).contains(&hellos), "{hellos}");
}
