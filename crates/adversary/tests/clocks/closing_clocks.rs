//! Witnesses whose clocks are wrong must not close their views on lies (A2).

use basin_adversary::sim::{Fate, Lie, Plan, River, World};

const STILL: River = River { noise_mm: 0, ..River::CALM };

/// The 14 liars and two honest stations report at once. The other reports take this long.
fn assert_exact(offsets_ms: [i64; 4], (is_awaited, delay_ms): (bool, u64)) {
    let mut world = World::signing(Plan { river: STILL, ..Plan::of(30, 4) });
    world.run_epochs(1);
    world.run_for_ms(2500);
    for (id, offset_ms) in world.founding_witnesses().into_iter().zip(offsets_ms) {
        world.set_clock(id, offset_ms);
    }
    let (liars, slow, epoch) = (Vec::from_iter(0..14), 16..30, world.epoch() + 4);
    if !is_awaited {
        slow.clone().for_each(|id| world.kill_sensor(id, epoch));
    }
    world.enlist(&liars, Lie::Twins);
    let tick_ms = world.charter.schedule.tick_ms(epoch);
    world.run_to_ms(tick_ms - 1);
    liars.iter().for_each(|&id| world.shift_gauge(id, 400));
    world.intercept_until(tick_ms + delay_ms, move |it| match slow.contains(&it.from) {
        true => Fate::DelayMs((tick_ms + delay_ms).saturating_sub(it.sent_ms)),
        false => Fate::Pass,
    });
    world.run_to_ms(world.charter.schedule.deadline_ms(epoch));
    assert_eq!(world.history.epochs[&epoch].samples.len(), 16);
    assert_eq!(world.level_mm(epoch), Some(STILL.base_mm), "reports take {delay_ms} ms");
}

/// A station that has not been heard lately must be timely. Any other has until the last call.
const REPORTS: [(bool, u64); 2] = [(false, 70), (true, 1700)];

#[test]
fn a2_three_witnesses_that_are_two_seconds_ahead_leave_no_honest_report_out() {
    REPORTS.into_iter().for_each(|it| assert_exact([2000, 2000, 2000, 0], it));
}

#[test]
fn a2_two_witnesses_that_are_300_ms_behind_leave_no_honest_report_out() {
    REPORTS.into_iter().for_each(|it| assert_exact([-300, -300, 0, 0], it));
}
