//! Faults that random scenarios have found, each scripted so that it outlives its seed.

use basin_adversary::liar::Strategy;
use basin_adversary::sim::{Link, Plan, World};

#[test]
fn liars_who_say_that_time_has_ended_cannot_silence_a_restarted_station() {
    let mut world = World::new(Plan::of(5, 0));
    world.form_gang(&[0, 1], Strategy::FalseHistory);
    assert!(world.run_until_signing());
    // The liars' welcomes come first.
    [2, 3].into_iter().for_each(|id| world.set_link(id, 4, Link::between_ms(20, 20)));
    for _ in 0..4 {
        world.restart(4);
        let last = world.run_epochs(3).end - 1;
        assert!(world.history.epochs[&last].samples.contains_key(&4));
    }
    world.assert_promises_kept();
}
