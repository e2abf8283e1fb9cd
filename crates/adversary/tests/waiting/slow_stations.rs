//! A report that comes by the last call counts, however often its station has been late (A2, A3).

use basin_adversary::sim::{NodeId, Plan, World};
use basin_protocol::agreement::Step;
use basin_protocol::health::{HealthReport, State};
use basin_protocol::statement::{Signed, decode};
use basin_protocol::wire::{Message, ToWitness};

use crate::{LYING_STATIONS, RISE_MM, STILL};

/// The latencies of the next epochs, while these radios stall so long from each tick.
fn latencies_ms(world: &mut World, epochs: usize, stalled: &[NodeId], stall_ms: u64) -> Vec<u64> {
    let latency_ms = |_| {
        let epoch = world.epoch() + 1;
        let tick_ms = world.charter.schedule.tick_ms(epoch);
        world.stall(stalled, tick_ms..tick_ms + stall_ms);
        world.run_to_ms(tick_ms + world.plan.period_ms - 1);
        world.latency_ms(epoch).expect("it is signed")
    };
    Vec::from_iter((0..epochs).map(latency_ms))
}

#[test]
fn a2_radios_that_are_slow_in_every_epoch_never_let_liars_set_the_level() {
    for (rise_mm, stall_ms, epochs) in [(RISE_MM, 1800, 12), (-5, 1400, 28)] {
        let mut world = World::signing(Plan { river: STILL, ..Plan::of(30, 5) });
        for id in 0..LYING_STATIONS {
            world.node_mut(id).honest = false;
            world.shift_gauge(id, rise_mm);
        }
        for _ in 0..epochs {
            latencies_ms(&mut world, 1, &[27, 28, 29], stall_ms);
            assert_eq!(world.level_mm(world.epoch()), Some(STILL.base_mm), "it is out of range");
        }
    }
}

#[test]
fn a2_stations_that_are_always_late_cost_only_the_wait_and_are_shown_as_late() {
    let mut world = World::signing(Plan::of(8, 5));
    let latencies_ms = latencies_ms(&mut world, 20, &[0, 1], 2500);
    assert!(latencies_ms.iter().all(|ms| (1875..2300).contains(ms)), "{latencies_ms:?}");
    let witness = world.founding_witnesses()[0];
    let (schedule, first) = (world.charter.schedule, world.epoch() + 1);
    for tick_ms in (first..first + 8).map(|it| schedule.tick_ms(it)) {
        world.stall(&[0, 1], tick_ms..tick_ms + 2500);
        world.run_to_ms(tick_ms + 4000);
        world.give_vitals(witness);
    }
    let signed = world.node(witness).status().unwrap().health.unwrap();
    let report = decode::<Signed<HealthReport>>(&signed).unwrap().statement;
    let states = Vec::from_iter(report.stations.iter().map(|it| it.cause.state()));
    assert_eq!(states, [vec![State::Late; 2], vec![State::Ok; 6]].concat());
}

/// Liars that hold their reports back look just like the slow radios above, whose reports must count.
#[test]
#[should_panic(expected = "every epoch waits")]
fn known_issue_stations_that_are_always_late_hold_up_no_epoch() {
    let mut world = World::signing(Plan::of(8, 5));
    let latencies_ms = latencies_ms(&mut world, 20, &[0, 1], 2500);
    assert!(latencies_ms[7..].iter().all(|ms| *ms <= 1000), "every epoch waits");
}

/// For 12 epochs the liars read high, beside this `trouble`. Returns the worst error of those epochs and
/// of one more, in which three radios stall for 1.5 s.
fn error_after_trouble_mm(trouble: impl Fn(&mut World, u64)) -> Option<i32> {
    let mut world = World::signing(Plan { river: STILL, ..Plan::of(30, 5) });
    for id in 0..LYING_STATIONS {
        world.node_mut(id).honest = false;
        world.shift_gauge(id, RISE_MM);
    }
    let (first, schedule) = (world.run_epochs(1).end + 1, world.charter.schedule);
    for tick_ms in (first..first + 12).map(|it| schedule.tick_ms(it)) {
        world.run_to_ms(tick_ms - 2500);
        trouble(&mut world, tick_ms);
    }
    let tick_ms = schedule.tick_ms(first + 12);
    world.stall(&[27, 28, 29], tick_ms..tick_ms + 1500);
    world.run_to_ms(tick_ms + world.plan.period_ms);
    (first..=first + 12)
        .try_fold(0, |worst_mm, it| Some(worst_mm.max(world.level_mm(it)? - STILL.base_mm)))
}

/// The witnesses are 2 s ahead, and so are the liars. In the second case one honest station is too.
#[test]
fn a2_fast_clocks_cost_no_honest_station_its_wait() {
    let errors_mm = [LYING_STATIONS, LYING_STATIONS + 1].map(|ahead| {
        error_after_trouble_mm(|world, _| {
            (0..ahead).chain(world.founding_witnesses()).for_each(|id| world.set_clock(id, 2000));
        })
    });
    assert_eq!(errors_mm, [Some(0); 2], "the reading is out of range");
}

#[test]
fn a2_witnesses_that_stall_cost_no_honest_station_its_wait() {
    let error_mm = error_after_trouble_mm(|world, tick_ms| {
        world.stall(&world.founding_witnesses(), tick_ms..tick_ms + 1800);
    });
    assert_eq!(error_mm, Some(0), "the reading is out of range");
}

#[test]
fn a3_a_report_that_reaches_only_the_witness_that_is_left_out_counts() {
    let mut world = World::signing(Plan { river: STILL, ..Plan::of(30, 5) });
    (0..LYING_STATIONS).for_each(|id| world.node_mut(id).honest = false);
    (0..LYING_STATIONS).for_each(|id| world.shift_gauge(id, RISE_MM));
    let (witnesses, epoch) = (world.founding_witnesses(), world.run_epochs(1).end);
    let step = Step::LeaveOut(1);
    let wish = Message::ToWitness(ToWitness::Choosing { epoch, generation: 0, step });
    for &from in &witnesses {
        witnesses
            .iter()
            .filter(|to| **to != from)
            .for_each(|&to| world.inject(from, to, wish.encode()));
    }
    world.lose(move |letter, _| (27..30).contains(&letter.from) && letter.to != witnesses[0]);
    let levels_mm = Vec::from_iter(world.run_epochs(12).map(|it| world.level_mm(it)));
    assert_eq!(levels_mm, [Some(STILL.base_mm); 12]);
}

/// The liars read true while three honest radios keep missing the last call, and then lie by 400 mm.
#[test]
fn a3_stations_that_keep_missing_the_last_call_are_still_awaited_against_a_large_lie() {
    let mut world = World::signing(Plan { river: STILL, ..Plan::of(30, 4) });
    latencies_ms(&mut world, 8, &[27, 28, 29], 2500);
    for id in 0..LYING_STATIONS {
        world.node_mut(id).honest = false;
        world.shift_gauge(id, 400);
    }
    for stall_ms in [1500, 3800] {
        latencies_ms(&mut world, 1, &[27, 28, 29], stall_ms);
        assert_eq!(world.level_mm(world.epoch()), Some(STILL.base_mm));
    }
}
