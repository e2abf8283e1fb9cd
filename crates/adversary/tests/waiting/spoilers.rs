//! The wait leaves time for liars that fall silent or spoil attempts to sign (A2, S2, S7).

use basin_adversary::liar::Strategy;
use basin_adversary::sim::{Link, Plan, Prices, World};
use basin_protocol::wire::{Message, ToWitness};

use crate::{LYING_STATIONS, STALLED};

/// The reach's first epoch. Half of the liars skip their reports, so the witnesses wait until the last call.
/// The lying witness splits the bids, or gives no view. One liar then spoils each attempt of every honest coordinator.
fn worst_epoch_ms(plan: Plan, gives_a_view: bool) -> Option<u64> {
    let mut world = World::new(plan);
    let liars = Vec::from_iter((0..14).chain([world.founding_witnesses()[0]]));
    world.form_gang(&liars, Strategy::Worst);
    for (liar, other) in liars.iter().flat_map(|&liar| (0..34).map(move |id| (liar, id))) {
        world.set_link(liar, other, Link::LOCAL);
        world.set_link(other, liar, Link::LOCAL);
    }
    world.lose(move |letter, message| {
        let is_a_step = matches!(message, Message::ToWitness(ToWitness::Choosing { .. }));
        is_a_step && !gives_a_view && liars.contains(&letter.from)
    });
    assert!(world.run_until(90_000, |world| world.first_epoch().is_some()));
    let epoch = world.first_epoch()?;
    world.run_to_ms(world.charter.schedule.deadline_ms(epoch));
    assert!(world.attacks("attempts_spoiled") >= 14, "{}", world.attacks("attempts_spoiled"));
    world.latency_ms(epoch)
}

#[test]
fn a2_the_worst_epoch_meets_its_deadline_after_waiting_for_reports() {
    let up_to_half = Link { delay_us: 75_000 - Link::CELLULAR.jitter_us, ..Link::CELLULAR };
    let links = [Link::CELLULAR, up_to_half, Link::between_ms(75, 75)];
    let plan = |link| Plan { prices: Some(Prices::MEASURED), ..Plan::of(30, 4).link(link) };
    let latencies_ms =
        links.map(|link| [false, true].map(|it| worst_epoch_ms(plan(link), it))).concat();
    println!("{latencies_ms:?}");
    assert!(latencies_ms.iter().all(Option::is_some), "{latencies_ms:?}");
}

/// Those that have just fallen silent are awaited for two epochs, and the rest take the first view.
#[test]
fn a2_silent_liars_hold_up_two_epochs_and_no_more() {
    let mut world = World::signing(Plan::of(30, 4));
    let delta_ms = world.plan.delta_ms;
    world.run_epochs(1);
    (0..LYING_STATIONS).for_each(|id| world.crash(id));
    let epochs = world.run_epochs(4);
    let has_waited = |epoch| world.latency_ms(epoch).expect("it is signed") > 5 * delta_ms;
    assert_eq!(Vec::from_iter(epochs.map(has_waited)), [true, true, false, false]);
}

/// Every honest station is in reach for the epoch's first 1.2 s. Then two radios stall, one after the
/// other, and each for less than they do on `field` links.
fn is_on_time_through_two_stalls(turn: impl FnOnce(&mut World)) -> bool {
    let mut world = World::signing(Plan::of(30, 4).link(Link::CELLULAR));
    world.run_epochs(1);
    turn(&mut world);
    let epoch = world.epoch();
    let tick_ms = world.charter.schedule.tick_ms(epoch);
    world.stall(&STALLED[..1], tick_ms + 1200..tick_ms + 3100);
    world.stall(&STALLED[1..], tick_ms + 3050..tick_ms + 4980);
    world.run_epochs(1);
    world.latency_ms(epoch).is_some_and(|ms| ms < world.plan.period_ms)
}

fn let_the_worst_lie(world: &mut World, epochs: u64) {
    let liars = Vec::from_iter((0..LYING_STATIONS).chain([world.founding_witnesses()[0]]));
    world.form_gang(&liars, Strategy::Worst);
    world.run_for_ms(epochs * world.plan.period_ms);
}

#[test]
fn s7_the_worst_liars_are_found_out_and_then_cost_no_more_than_silent_ones() {
    let settle = |world: &mut World, quiet_epochs| {
        world.run_epochs(quiet_epochs);
        let_the_worst_lie(world, 0);
        // They force the wait for reports. Each honest coordinator is slow after it too, until it knows who spoils.
        let quick_ms = world.plan.period_ms * 3 / 8 + 7 * world.plan.delta_ms;
        let has_settled = (0..4).any(|_| {
            world.run_epochs(4).all(|epoch| world.latency_ms(epoch).is_some_and(|ms| ms < quick_ms))
        });
        assert!(has_settled, "the liars make every epoch slow");
    };
    let is_late = |quiet: &u64| !is_on_time_through_two_stalls(|world| settle(world, *quiet));
    assert_eq!(Vec::from_iter((0..6).filter(is_late)), [0; 0], "late after so many quiet epochs");
}

/// They begin in each witness's turn to coordinate.
#[test]
fn s7_the_worst_liars_cost_no_more_than_silent_ones_after_three_epochs() {
    for quiet_epochs in 0..4 {
        let worst = |world: &mut World| {
            world.run_epochs(quiet_epochs);
            let_the_worst_lie(world, 3);
        };
        assert!(is_on_time_through_two_stalls(worst), "the liars have cost an epoch");
    }
}

#[test]
fn a2_liars_that_have_just_fallen_silent_cost_no_epoch_on_radios_that_stall() {
    let silent = |world: &mut World| {
        world.form_gang(&Vec::from_iter(0..LYING_STATIONS), Strategy::Silent);
    };
    assert!(is_on_time_through_two_stalls(silent), "the liars have cost an epoch");
}

#[test]
fn s2_the_worst_liars_cost_no_epoch_on_radios_that_stall() {
    let silent = |world: &mut World| {
        world.form_gang(&Vec::from_iter(0..LYING_STATIONS), Strategy::Silent);
        world.run_epochs(3);
    };
    let worst = |world: &mut World| let_the_worst_lie(world, 0);
    assert!(is_on_time_through_two_stalls(silent), "silent liars alone do not");
    assert!(is_on_time_through_two_stalls(worst), "the liars have cost an epoch");
}

/// The last winners are called before liars that have not been tried.
#[test]
fn s7_the_worst_liars_cost_no_epoch_while_they_are_being_found_out() {
    for (quiet_epochs, epochs) in (0..4).flat_map(|it| [(it, 1), (it, 2)]) {
        let worst = |world: &mut World| {
            world.run_epochs(quiet_epochs);
            let_the_worst_lie(world, epochs);
        };
        assert!(is_on_time_through_two_stalls(worst), "the liars have cost an epoch");
    }
}
