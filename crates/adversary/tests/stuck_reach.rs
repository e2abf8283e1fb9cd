//! A reach that is held up by an unsigned permit must not load the links so much that it stays stuck.
#![cfg(test)]

use basin_adversary::sim::{Plan, Role, World};
use basin_protocol::agreement::Step;
use basin_protocol::history;
use basin_protocol::signing::Topic;
use basin_protocol::wire::{Message, ShownPermit, ToStation, ToWitness};
use basin_reading::Epoch;

const EPOCHS: usize = 6;

/// The shares for one epoch are lost, as on a full link. It returns three epochs later.
fn stuck() -> (World, Epoch) {
    let mut world = World::signing(Plan::of(7, 4));
    let epoch = world.epoch() + 1;
    world.lose(move |_, message| {
        matches!(message, Message::ToWitness(ToWitness::Signing(it))
            if it.topic == Topic::Reading(epoch) && it.share.is_some())
    });
    world.run_epochs(4);
    assert_eq!(world.level_mm(epoch), None);
    (world, epoch)
}

fn count(world: &mut World, is_counted: fn(&Message) -> bool) -> usize {
    let sent = world.tap(move |_, message| is_counted(&message).then_some(()));
    world.run_epochs(EPOCHS as u64);
    sent.take().len()
}

fn is_a_call_with_the_whole_permit(message: &Message) -> bool {
    matches!(
        message,
        Message::ToStation(ToStation::Signing { permit: Some(ShownPermit::Whole(_)), .. })
    )
}

#[test]
fn s1_a_station_that_holds_an_old_permit_is_not_called_with_it_again() {
    let (mut world, epoch) = stuck();
    assert_eq!(count(&mut world, is_a_call_with_the_whole_permit), 0);
    world.heal_network();
    world.run_epochs(2);
    assert!(world.level_mm(epoch).is_some());
}

#[test]
fn s1_a_silent_station_is_sent_an_old_permit_twice_a_period() {
    let (mut world, _) = stuck();
    let silent = world.ids(Role::Station)[0];
    world.lose(move |letter, _| letter.from == silent);
    world.run_epochs(4);
    let sent = count(&mut world, is_a_call_with_the_whole_permit);
    assert!((2 * EPOCHS..=2 * (EPOCHS + 1)).contains(&sent), "{sent}");
}

#[test]
fn h1_no_answer_carries_a_permit_over_a_radio_to_a_node_that_holds_it() {
    let (mut world, _) = stuck();
    let stations = world.ids(Role::Station);
    let sent = world.tap(move |letter, message| {
        let Message::History(history::Message::Answer(outcomes)) = message else { return None };
        let is_by_radio = stations.contains(&letter.from) || stations.contains(&letter.to);
        outcomes.settled.iter().find_map(|it| it.value.level_mm()).filter(|_| is_by_radio)
    });
    world.run_epochs(EPOCHS as u64);
    assert_eq!(sent.take().len(), 0);
}

#[test]
fn a4_witnesses_that_may_prevote_no_level_bid_one_turn() {
    let is_a_later_bid = |it: &Message| {
        matches!(it, Message::ToWitness(ToWitness::Choosing { step: Step::Bid(it), .. })
            if it.bid.turn > 1)
    };
    assert_eq!(count(&mut stuck().0, is_a_later_bid), 0);
}

#[test]
fn l7_a_station_whose_reach_has_stopped_asks_for_outcomes_once_a_period() {
    let (mut world, _) = stuck();
    let station = world.ids(Role::Station)[0];
    let asked = world.tap(move |letter, message| {
        use history::Message::{Fetch, FetchOutcomes};
        let asks = matches!(message, Message::History(Fetch(_) | FetchOutcomes(_)));
        (asks && letter.from == station).then_some(())
    });
    world.run_epochs(8);
    assert!((4..=9).contains(&asked.take().len()));
}

#[test]
fn h1_one_witness_at_a_time_asks_the_stations_for_a_reading_that_all_are_signing() {
    let (mut world, _) = stuck();
    let (stations, witnesses) = (world.ids(Role::Station), world.ids(Role::Witness));
    let asked = world.tap(move |letter, message| {
        let asks = matches!(message, Message::History(history::Message::FetchOutcomes(_)));
        (asks && witnesses.contains(&letter.from) && stations.contains(&letter.to)).then_some(())
    });
    world.run_epochs(8);
    let asked = asked.take().len();
    assert!((1..=8 * 7).contains(&asked), "{asked}");
}

#[test]
fn a9_a_station_sends_no_level_that_is_neither_the_first_nor_the_highest_of_its_minute() {
    let (mut world, _) = stuck();
    let (station, witness) = (world.ids(Role::Station)[0], world.ids(Role::Witness)[0]);
    let sent = world.tap(move |letter, message| match message {
        Message::LateReports(it) if (letter.from, letter.to) == (station, witness) => Some(it),
        _ => None,
    });
    world.run_epochs(36);
    let reports = Vec::from_iter(sent.take().into_iter().flat_map(|it| it.reports));
    let minutes = reports.chunk_by(|a, b| a.0 / 12 == b.0 / 12);
    assert!(minutes.clone().count() >= 3);
    for minute in minutes {
        assert!(minute.is_sorted_by(|a, b| a.1.level_mm < b.1.level_mm), "{minute:?}");
    }
}

#[test]
fn h1_one_witness_at_a_time_fetches_a_permit_that_all_hold() {
    let is_a_permit = |it: &Message| {
        matches!(it, Message::History(history::Message::Answer(it))
            if it.settled.iter().any(|it| it.value.level_mm().is_some()))
    };
    // The leader asks the three others at once, and again in its search.
    let sent = count(&mut stuck().0, is_a_permit);
    assert!((1..=2 * 3 * EPOCHS).contains(&sent), "{sent}");
}

#[test]
fn t1_stations_of_a_reach_whose_epochs_are_missed_do_not_ask_for_the_time() {
    let asks = |it: &Message| matches!(it, Message::Position(it) if it.asks_the_time);
    assert_eq!(count(&mut stuck().0, asks), 0);
}

#[test]
fn h1_a_client_that_asks_for_the_unsigned_epoch_begins_no_search() {
    let is_a_request = |it: &Message| {
        use history::Message::{Fetch, FetchOutcomes};
        matches!(it, Message::History(Fetch(_) | FetchOutcomes(_)))
    };
    let requests = [0, 2].map(|questions| {
        let (mut world, epoch) = stuck();
        let witnesses = world.ids(Role::Witness);
        let sent = world.tap(move |_, message| is_a_request(&message).then_some(()));
        for _ in 0..2 * EPOCHS {
            witnesses[..questions].iter().for_each(|id| _ = world.ask(*id, epoch));
            world.run_for_ms(world.plan.period_ms / 2);
        }
        sent.take().len()
    });
    assert_eq!(requests[0], requests[1]);
}

#[test]
fn l7_a_station_stays_in_reach_after_two_late_epochs_and_not_after_three() {
    let mut world = World::signing(Plan::of(7, 5));
    world.run_epochs(3);
    world.lose(|_, message| matches!(message, Message::ToStation(_) | Message::History(_)));
    let first = world.epoch();
    let knocks = [0, 1, 2, 3].map(|late| {
        world.run_to_ms(world.charter.schedule.deadline_ms(first + late) - world.delta_ms());
        world.awaits_signature(0)
    });
    assert_eq!(knocks, [true, true, true, false]);
}
