//! A position that has waited shows an old time. It must not undo what a fresh one has shown (T2).

use basin_adversary::sim::{Fate, Plan, Role, World};
use basin_protocol::wire::Message;

#[test]
fn t2_a_position_that_is_overtaken_by_the_next_costs_no_epoch() {
    let mut world = World::signing(Plan::of(5, 4));
    world.run_epochs(2);
    let (witnesses, period_ms) = (world.ids(Role::Witness), world.plan.period_ms);
    let fate = Fate::DelayMs(period_ms + 2 * world.plan.delta_ms);
    world.intercept_until(world.now_ms() + period_ms, move |it| match Message::decode(&it.bytes) {
        Ok(Message::Position(_)) if witnesses.contains(&it.from) => fate,
        _ => Fate::Pass,
    });
    for epoch in world.run_epochs(4) {
        assert!(world.latency_ms(epoch).is_some_and(|it| it < period_ms), "an epoch is lost");
    }
}
