//! A position that has waited shows an old time. It must not undo what a fresh one has shown (T2).

use basin_adversary::sim::{Fate, Plan, Role, World};
use basin_protocol::wire::Message;

/// Each witness's position comes so long after its next.
fn assert_no_epoch_is_lost(after_ms: u64) {
    let mut world = World::signing(Plan::of(5, 4));
    world.run_epochs(2);
    let (witnesses, period_ms) = (world.ids(Role::Witness), world.plan.period_ms);
    let fate = Fate::DelayMs(period_ms + after_ms);
    world.intercept_until(world.now_ms() + period_ms, move |it| match Message::decode(&it.bytes) {
        Ok(Message::Position(_)) if witnesses.contains(&it.from) => fate,
        _ => Fate::Pass,
    });
    for epoch in world.run_epochs(4) {
        assert!(world.latency_ms(epoch).is_some_and(|it| it < period_ms), "an epoch is lost");
    }
}

#[test]
fn t2_a_position_that_comes_just_after_the_next_costs_no_epoch() {
    assert_no_epoch_is_lost(300);
}

#[test]
fn t2_a_position_that_comes_long_after_the_next_costs_no_epoch() {
    assert_no_epoch_is_lost(3400);
}
