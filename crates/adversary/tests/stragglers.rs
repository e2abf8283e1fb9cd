//! One honest station hears everything late, as when liars fill its downlink, and 14 liars withhold
//! their help. That is one fault more than is promised for, but it need not cost the epoch.
#![cfg(test)]

use basin_adversary::liar::Strategy;
use basin_adversary::sim::{Fate, Link, NodeId, Plan, World};

const EPOCHS: u64 = 3;

/// The straggler is the leader, and then one far down the line.
fn assert_on_time_with_a_straggler(strategy: Strategy) {
    for (rank, lag_ms) in [(0, 200), (10, 400)] {
        let mut world = World::new(Plan::of(30, 4).link(Link::CELLULAR));
        assert!(world.run_until_signing());
        let ids: Vec<NodeId> = world.leaders(0);
        world.form_gang(&ids[16..], strategy);
        world.run_epochs(1);
        let straggler = ids[rank];
        let fate = move |to| if to == straggler { Fate::DelayMs(lag_ms) } else { Fate::Pass };
        world.intercept(move |envelope| fate(envelope.to));
        for epoch in world.run_epochs(EPOCHS) {
            let latency_ms = world.latency_ms(epoch);
            let is_on_time = latency_ms.is_some_and(|ms| ms < world.plan.period_ms);
            assert!(is_on_time, "rank {rank}, {lag_ms} ms behind: {latency_ms:?}");
        }
    }
}

#[test]
fn a_straggler_follows_the_others_among_silent_liars() {
    assert_on_time_with_a_straggler(Strategy::Silent);
}

#[test]
fn a_straggler_waits_for_what_liars_reveal_in_the_last_round() {
    assert_on_time_with_a_straggler(Strategy::LateReveal);
}
