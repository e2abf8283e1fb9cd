//! A report counts until the last call, whatever stalls, delays and wrong clocks there are (A2).

use std::ops::Range;

use basin_adversary::sim::{Fate, Lie, NodeId, Plan, River, Role, World};
use basin_protocol::agreement::{
    Bid, ClosedView, Measured, Report, SignedBid, Step, Viewed, authors_of,
};
use basin_protocol::seats::Seat;
use basin_protocol::statement::{Signatures, Statement};
use basin_protocol::wire::{Message, ToWitness};

use crate::{DUPES, LYING_STATIONS, RISE_MM, STALLED, STILL};

/// For so many epochs a lying witness closes and bids at once, on the liars' reports and two honest ones.
/// Then the river rises, the liars deny it, and two other radios stall for 200 ms.
fn error_mm(blinkered_epochs: u64) -> i32 {
    let mut world = World::signing(Plan { river: STILL, ..Plan::of(30, 4) });
    let (witnesses, schedule) = (world.founding_witnesses(), world.charter.schedule);
    let liar = witnesses[0];
    world.enlist(&Vec::from_iter((0..LYING_STATIONS).chain([liar])), Lie::Twins);
    let attacked = world.run_to_turn_of(liar) + 4;
    world.run_to_ms(schedule.tick_ms(attacked - blinkered_epochs) - 1);
    for epoch in attacked - blinkered_epochs..=attacked {
        if epoch == attacked {
            (LYING_STATIONS..30).for_each(|id| world.shift_gauge(id, RISE_MM));
            world.stall(&STALLED, schedule.tick_ms(epoch)..schedule.tick_ms(epoch) + 200);
        }
        let report = |id: NodeId| {
            let has_risen = epoch == attacked && DUPES.contains(&id);
            let level_mm = STILL.base_mm + if has_risen { RISE_MM } else { 0 };
            let scope = world.roster().charter_scope;
            let scale = Default::default();
            let signature =
                Measured { epoch, level_mm, scale }.sign(scope, &world.node(id).identity);
            (id as Seat, Report { level_mm, scale, signature })
        };
        let reports = Vec::from_iter((0..LYING_STATIONS).chain(DUPES).map(report));
        let (authors, scope, key) =
            (authors_of(&reports), world.roster().scope, &world.node(liar).identity);
        let signature = Viewed { epoch, authors }.sign(scope, key);
        let bid = Bid { epoch, turn: 1, author: 0, level_mm: STILL.base_mm };
        let bid = SignedBid {
            bid,
            signatures: Signatures([(0, bid.sign(scope, key))].into()),
            views: vec![ClosedView { witness: 0, authors, signature }; 3],
            reports: reports.clone().into(),
        };
        for step in [Step::View(reports.into(), signature), Step::Bid(Box::new(bid))] {
            let message = Message::ToWitness(ToWitness::Choosing { epoch, generation: 0, step });
            witnesses[1..].iter().for_each(|&to| world.inject(liar, to, message.encode()));
        }
        world.run_to_ms(schedule.deadline_ms(epoch) - 1);
        assert!(world.level_mm(epoch).is_some(), "the epoch is not signed");
    }
    STILL.base_mm + RISE_MM - world.level_mm(attacked).unwrap()
}

#[test]
fn a2_a_lying_witness_gains_nothing_from_a_short_stall() {
    assert_eq!(error_mm(0), 0, "the reading is out of range");
}

#[test]
fn a2_a_lying_witness_cannot_teach_the_others_to_await_nobody() {
    assert_eq!(error_mm(2), 0, "the reading is out of range");
}

/// The liars break no rule: their gauges only stay where the river was. It rises at a tick at which two
/// honest radios stall for 400 ms, so all 16 honest stations are in reach long before the deadline.
#[test]
fn a2_a_short_stall_of_two_honest_radios_moves_no_reading() {
    let mut world = World::new(Plan::of(30, 4));
    (16..30).for_each(|id| world.node_mut(id).honest = false);
    assert!(world.run_until_signing());
    let epoch = world.run_epochs(3).end + 1;
    for id in 0..16 {
        let gauge = River::CALM.gauge(0, id, 30);
        world.set_gauge(id, move |it| Some(gauge(it)? + if it >= epoch { 450 } else { 0 }));
    }
    let tick_ms = world.charter.schedule.tick_ms(epoch);
    world.stall(&[0, 1], tick_ms..tick_ms + 400);
    world.run_epochs(3);

    let record = &world.history.epochs[&epoch];
    assert_eq!(record.samples.len(), 16, "every honest station has reported");
    let (low_mm, high_mm) = record.honest_range_mm().unwrap();
    let level_mm = world.level_mm(epoch).expect("it is owed on time");
    assert!((low_mm..=high_mm).contains(&level_mm), "{level_mm} is not in {low_mm}..={high_mm}");
}

/// The liars read high, and three honest radios stall from the tick. The clocks of so many witnesses
/// have just gone 2 s ahead. Returns the reading's error.
fn error_after_a_stall_mm(plan: Plan, stall_ms: u64, fast: usize) -> Option<i32> {
    error_in_mm(World::signing(Plan { river: STILL, ..plan }), stall_ms, fast)
}

fn error_in_mm(mut world: World, stall_ms: u64, fast: usize) -> Option<i32> {
    for id in 0..LYING_STATIONS {
        world.node_mut(id).honest = false;
        world.shift_gauge(id, RISE_MM);
    }
    world.founding_witnesses()[4 - fast..4].iter().for_each(|&id| world.set_clock(id, 2000));
    let epoch = world.run_epochs(2).end;
    let tick_ms = world.charter.schedule.tick_ms(epoch);
    world.stall(&[27, 28, 29], tick_ms..tick_ms + stall_ms);
    world.run_epochs(2);
    Some(world.level_mm(epoch)? - STILL.base_mm)
}

#[test]
fn a2_witnesses_whose_clocks_are_ahead_do_not_cut_the_wait_short() {
    assert_eq!(error_after_a_stall_mm(Plan::of(30, 4), 700, 1), Some(0));
    for stall_ms in [700, 1800] {
        let error_mm = error_after_a_stall_mm(Plan::of(30, 4), stall_ms, 2);
        assert_eq!(error_mm.unwrap_or(0), 0, "the reading is out of range");
    }
}

#[test]
fn a2_a_witness_waits_until_the_stations_clocks_have_reached_the_last_call() {
    let cases = [(2, 0, 700), (2, 0, 1800), (3, 0, 700), (3, 0, 1800), (2, 1, 700), (4, 0, 700)];
    let errors_mm = cases.map(|(fast, dead, stall_ms)| {
        let mut world = World::signing(Plan { river: STILL, ..Plan::of(30, 4) });
        world.founding_witnesses()[1..1 + dead].iter().for_each(|&id| world.crash(id));
        error_in_mm(world, stall_ms, fast)
    });
    assert_eq!(errors_mm, [Some(0); 6]);
}

/// The stations and three witnesses are 2 s ahead. Then the clocks of all stations but these are set
/// right, and three radios stall. Returns the reading's error.
fn error_after_setting_clocks_mm(left_ahead: Range<NodeId>) -> Option<i32> {
    let mut world = World::signing(Plan { river: STILL, ..Plan::of(30, 4) });
    for id in 0..LYING_STATIONS {
        world.node_mut(id).honest = false;
        world.shift_gauge(id, RISE_MM);
    }
    let fast = (0..30).chain(world.founding_witnesses()[1..].to_vec());
    fast.for_each(|id| world.set_clock(id, 2000));
    let epoch = world.run_epochs(4).end + 1;
    let tick_ms = world.charter.schedule.tick_ms(epoch);
    world.run_to_ms(tick_ms - 3000);
    (0..30).filter(|id| !left_ahead.contains(id)).for_each(|id| world.set_clock(id, 0));
    world.stall(&[27, 28, 29], tick_ms..tick_ms + 700);
    world.run_epochs(3);
    Some(world.level_mm(epoch)? - STILL.base_mm)
}

#[test]
fn a2_fast_witnesses_wait_for_stations_whose_clocks_have_just_been_set_right() {
    let errors_mm = [0..0, 0..LYING_STATIONS + 1].map(error_after_setting_clocks_mm);
    assert_eq!(errors_mm, [Some(0); 2], "the reading is out of range");
}

#[test]
fn a2_fast_witnesses_wait_to_the_very_last_call() {
    let errors_mm = [1900, 2000, 2100].map(|lead_ms| {
        let mut world = World::signing(Plan { river: STILL, ..Plan::of(30, 4) });
        world.founding_witnesses()[1..].iter().for_each(|&id| world.set_clock(id, lead_ms));
        error_in_mm(world, 1850, 0)
    });
    assert_eq!(errors_mm, [Some(0); 3]);
}

/// The reports come at true time, so the wait must not be counted by the clock that steps.
#[test]
fn a2_witnesses_whose_clocks_step_ahead_during_the_wait_do_not_cut_it_short() {
    let mut world = World::signing(Plan { river: STILL, ..Plan::of(30, 4) });
    (0..LYING_STATIONS).for_each(|id| world.node_mut(id).honest = false);
    (0..LYING_STATIONS).for_each(|id| world.shift_gauge(id, RISE_MM));
    let epoch = world.run_epochs(2).end + 1;
    let tick_ms = world.charter.schedule.tick_ms(epoch);
    world.stall(&[27, 28, 29], tick_ms..tick_ms + 1500);
    world.run_to_ms(tick_ms + 200);
    world.ids(Role::Witness).into_iter().for_each(|id| world.set_clock(id, 1700));
    world.run_epochs(2);
    assert_eq!(world.level_mm(epoch), Some(STILL.base_mm));
}

/// Their reports alone would put the last call at 3.7 s.
#[test]
fn a2_stations_that_are_all_late_do_not_wait_anew() {
    let mut world = World::signing(Plan::of(30, 4));
    let epoch = world.run_epochs(1).end + 1;
    let tick_ms = world.charter.schedule.tick_ms(epoch);
    world.run_to_ms(tick_ms - 1000);
    (0..LYING_STATIONS).for_each(|id| world.crash(id));
    world.stall(&Vec::from_iter(LYING_STATIONS..30), tick_ms..tick_ms + 2000);
    world.run_epochs(2);
    assert!(world.latency_ms(epoch).is_some_and(|ms| ms < 3000), "{:?}", world.latency_ms(epoch));
}

/// Nobody lies, and all clocks are right. What these send to two witnesses is held so long at each tick.
fn missed_behind_late_packets(senders: &[Role], held_ms: u64) -> usize {
    missed_behind_delays(senders, move |sent_ms| held_ms.checked_sub(sent_ms))
}

/// The same, with a delay for each time after the tick. In every other epoch three stations report just
/// after the last call. Returns how many are missed.
fn missed_behind_delays(
    senders: &[Role],
    delay_ms: impl Fn(u64) -> Option<u64> + 'static,
) -> usize {
    let mut world = World::signing(Plan::of(30, 4));
    let (schedule, far) = (world.charter.schedule, world.founding_witnesses()[2..].to_vec());
    let stalled = [27, 28, 29];
    let senders = senders.iter().flat_map(|&role| world.ids(role));
    let senders = Vec::from_iter(senders.filter(|id| !stalled.contains(id)));
    let first = world.run_epochs(1).end;
    world.intercept(move |letter| {
        let tick_ms = schedule.tick_ms(schedule.epoch_at(letter.sent_ms));
        let is_held = senders.contains(&letter.from) && far.contains(&letter.to);
        match delay_ms(letter.sent_ms - tick_ms) {
            Some(ms) if is_held => Fate::DelayMs(ms),
            _ => Fate::Pass,
        }
    });
    for tick_ms in [1, 3, 5].map(|after| schedule.tick_ms(first + after)) {
        world.stall(&stalled, tick_ms..tick_ms + 1950);
    }
    world.run_epochs(7).filter(|&epoch| world.level_mm(epoch).is_none()).count()
}

#[test]
fn a2_late_packets_at_the_tick_do_not_split_the_last_call() {
    let missed = [
        missed_behind_late_packets(&[Role::Station], 200),
        missed_behind_late_packets(&[Role::Station], 700),
        missed_behind_late_packets(&[Role::Station, Role::Witness], 200),
    ];
    assert_eq!(missed, [0; 3], "the last call is split");
}

#[test]
fn a2_two_witnesses_that_always_hear_the_stations_late_do_not_split_the_last_call() {
    let missed = [200, 400].map(|ms| missed_behind_delays(&[Role::Station], move |_| Some(ms)));
    assert_eq!(missed, [0; 2], "the last call is split");
}

#[test]
fn a2_two_witnesses_that_hear_everybody_late_do_not_split_the_last_call() {
    let missed = missed_behind_late_packets(&[Role::Station, Role::Witness], 520);
    assert_eq!(missed, 0, "the last call is split");
}

#[test]
fn a2_two_witnesses_that_are_far_from_everybody_do_not_split_the_last_call() {
    let delay_ms = |sent_ms| Some(if sent_ms < 1800 { 200 } else { 400 });
    let missed = missed_behind_delays(&[Role::Station, Role::Witness], delay_ms);
    assert_eq!(missed, 0, "the last call is split");
}

/// The last calls are at 1,850, 1,875 and 1,400 ms.
#[test]
fn a2_a_report_counts_until_the_last_call_whatever_the_witnesses_and_delta() {
    let errors_mm =
        [(7, 150, 1800), (4, 155, 1825), (4, 180, 1350)].map(|(witnesses, delta_ms, ms)| {
            error_after_a_stall_mm(Plan { delta_ms, ..Plan::of(30, witnesses) }, ms, 0)
        });
    assert_eq!(errors_mm, [Some(0); 3]);
}

/// Fourteen stations have just died, and the others' gauges differ, so the witnesses wait in vain.
#[test]
fn a2_the_witnesses_close_at_the_very_last_call() {
    for (witnesses, delta_ms, last_call_ms) in [(7, 150, 1850), (4, 155, 1875), (4, 180, 1400)] {
        let mut world = World::signing(Plan { delta_ms, ..Plan::of(30, witnesses) });
        let epoch = world.run_epochs(2).end + 1;
        let tick_ms = world.charter.schedule.tick_ms(epoch);
        world.run_to_ms(tick_ms - 1000);
        (0..LYING_STATIONS).for_each(|id| world.crash(id));
        (LYING_STATIONS..30).for_each(|id| world.shift_gauge(id, 10 * id as i32));
        world.run_epochs(2);
        let late_ms = world.latency_ms(epoch).and_then(|ms| ms.checked_sub(last_call_ms));
        assert!(late_ms.is_some_and(|ms| ms < delta_ms / 4), "{late_ms:?} with Δ of {delta_ms}");
    }
}
