//! One honest node hears everything late, as when its downlink is full, and 14 liars withhold their
//! help. For a station that is one fault more than is promised for, but it need not cost the epoch.
#![cfg(test)]

use basin_adversary::liar::Strategy;
use basin_adversary::sim::{Fate, Link, Plan, World};

/// Each witness coordinates one of them first.
const EPOCHS: u64 = 4;
const WITNESS: usize = 30;

fn assert_on_time_with_a_straggler(strategy: Strategy) {
    for (straggler, lag_ms) in [(WITNESS, 200), (0, 200), (10, 400)] {
        let mut world = World::signing(Plan::of(30, 4).link(Link::CELLULAR));
        world.form_gang(&Vec::from_iter(16..30), strategy);
        world.run_epochs(1);
        let fate = move |to| if to == straggler { Fate::DelayMs(lag_ms) } else { Fate::Pass };
        world.intercept(move |envelope| fate(envelope.to));
        for epoch in world.run_epochs(EPOCHS) {
            let latency_ms = world.latency_ms(epoch);
            let is_on_time = latency_ms.is_some_and(|ms| ms < world.plan.period_ms);
            assert!(is_on_time, "node {straggler}, {lag_ms} ms behind: {latency_ms:?}");
        }
    }
}

#[test]
fn a6_a_straggler_still_signs_among_silent_liars() {
    assert_on_time_with_a_straggler(Strategy::Silent);
}

#[test]
fn a6_a_straggler_still_signs_among_liars_that_reveal_late() {
    assert_on_time_with_a_straggler(Strategy::LateReveal);
}
