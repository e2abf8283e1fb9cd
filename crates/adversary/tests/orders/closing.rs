//! A reach closes for good (O16).

use basin_adversary::liar::Strategy;
use basin_adversary::sim::Plan;
use basin_reading::Page;

use super::*;

/// Returns the first epoch that the reach never has.
fn close(world: &mut World) -> u64 {
    send(world, vec![Change::Close.into()]);
    let end = world.await_enactment();
    assert_eq!((end - world.first_epoch().unwrap()) % Page::EPOCHS, 0);
    end
}

fn run_to(world: &mut World, epoch: u64) {
    world.run_to_ms(world.charter.schedule.tick_ms(epoch));
}

fn holds_a_secret(world: &World, id: NodeId) -> bool {
    world.node(id).disk.values.keys().any(|it| it.is_secret())
}

#[test]
fn o16_a_reach_ends_with_a_signed_page_destroys_its_key_and_falls_silent() {
    for strategy in [Strategy::Silent, Strategy::Patient, Strategy::Plead] {
        let mut world = World::signing(Plan::of(6, 5));
        world.form_gang(&[0, 1, 6], strategy);
        let (first, end) = (world.epoch(), close(&mut world));
        run_to(&mut world, end + 30);
        assert_eq!(world.latencies(first..end).missed, 0);
        for id in [2, 3, 4, 5, 7, 8, 9, 10] {
            let archive = &world.node(id).disk;
            assert_eq!(archive.outcomes.keys().last(), Some(&(end - 1)), "{strategy}, node {id}");
            assert!(
                archive.pages.contains_key(&(end - Page::EPOCHS)) && !holds_a_secret(&world, id),
                "{strategy}, node {id}"
            );
        }
        world.restart(7);
        world.run_epochs(1);
        world.lose(|sent, message| {
            assert!([0, 1, 6].contains(&sent.from), "node {} sends {message:?}", sent.from);
            true
        });
        world.run_epochs(5);
    }
}

#[test]
fn o16_a_witness_that_has_missed_the_closing_learns_of_it_from_those_at_rest() {
    let mut world = World::signing(Plan::of(4, 5));
    world.run_epochs(3);
    world.crash(8);
    let end = close(&mut world);
    run_to(&mut world, end + 30);
    world.lose(|_, message| matches!(message, Message::History(_)));
    world.restart(8);
    world.run_epochs(3);
    assert!(holds_a_secret(&world, 8), "it waits for the last page");
    run_to(&mut world, end + 17_280 + 40);
    assert!(!holds_a_secret(&world, 8));
}

#[test]
fn o16_clocks_that_jump_or_start_days_ahead_do_not_end_a_closing_reach_early() {
    for restarts in [false, true] {
        let mut world = World::signing(Plan::of(4, 5));
        let end = close(&mut world);
        world.run_epochs(2);
        let slot = world.sharings().last().unwrap().id.slot;
        let has_its_share = |world: &World, id| world.node(id).disk.has_share(slot);
        for offset_ms in [2 * 24 * 60 * MINUTE_MS as i64, 0] {
            for id in 0..3 {
                world.set_clock(id, offset_ms);
                restarts.then(|| world.restart(id));
            }
            world.run_epochs(4);
            assert!((0..4).all(|id| has_its_share(&world, id)), "{restarts}");
        }
        assert!(world.epoch() < end);
        run_to(&mut world, end + 30);
        assert!(world.node(4).disk.pages.contains_key(&(end - Page::EPOCHS)), "{restarts}");
    }
}

#[test]
fn o16_nodes_that_were_away_for_the_closing_get_the_last_readings_and_then_rest() {
    return_after_the_closing(1000, World::restart);
}

#[test]
fn o16_nodes_that_were_away_for_two_days_get_the_last_readings_too() {
    return_after_the_closing(2 * 17_280, World::restart);
}

#[test]
fn o16_nodes_that_come_back_empty_after_the_closing_get_its_history() {
    return_after_the_closing(1000, |world, id| world.restart_on(id, Default::default()));
}

fn return_after_the_closing(epochs: u64, come_back: fn(&mut World, NodeId)) {
    let (mut world, absent) = (World::signing(Plan::of(6, 5)), [0, 10]);
    world.run_epochs(3);
    absent.iter().for_each(|id| world.crash(*id));
    let end = close(&mut world);
    run_to(&mut world, end + epochs);
    absent.iter().for_each(|id| come_back(&mut world, *id));
    world.run_epochs(6);
    for id in absent {
        let (own, whole) = (&world.node(id).disk, &world.node(6).disk);
        assert!(own.outcomes.keys().eq(whole.outcomes.keys()), "node {id} lacks outcomes");
        assert!(
            own.pages.keys().eq(whole.pages.keys()) && !holds_a_secret(&world, id),
            "node {id}"
        );
    }
}
