//! A reach that is short of processor time, or cut off, must not add to its own load.
#![cfg(test)]

use std::collections::BTreeMap;

use basin_adversary::liar::Strategy;
use basin_adversary::sim::{Fate, Link, Plan, Prices, Role, World};
use basin_protocol::wire::{Message, ToWitness};
use basin_protocol::{Lane, board, history};

/// How many messages of a kind station 0 sends to the first witness, from the next tick on.
fn sent_in(world: &mut World, epochs: u64, is_counted: fn(&Message) -> bool) -> usize {
    world.run_epochs(0);
    let pair = (0, world.ids(Role::Witness)[0]);
    let sent = world
        .tap(move |it, message| ((it.from, it.to) == pair && is_counted(&message)).then_some(()));
    world.run_for_ms(epochs * world.plan.period_ms);
    sent.take().len()
}

#[test]
fn while_the_witnesses_are_swamped_each_is_asked_once_an_epoch() {
    let mut world = World::signing(Plan::of(7, 4));
    world.ids(Role::Witness).into_iter().for_each(|id| world.pause(id));
    world.run_epochs(1);
    let is_fetch = |it: &Message| matches!(it, Message::History(history::Message::Fetch(_)));
    let asks = sent_in(&mut world, 2, is_fetch);
    assert!((1..=3).contains(&asks), "{asks}");

    world.ids(Role::Witness).into_iter().for_each(|id| world.resume(id));
    world.run_epochs(2);
    assert!(world.run_epochs(2).all(|epoch| world.level_mm(epoch).is_some()));
    world.assert_promises_kept();
}

#[test]
fn founders_who_must_wait_for_their_key_do_not_greet_again() {
    let mut world = World::new(Plan::of(7, 4));
    (3..7).for_each(|id| world.crash(id));
    world.run_epochs(1);
    assert_eq!(sent_in(&mut world, 4, |it| matches!(it, Message::Hello(_))), 0);
}

#[test]
fn a_station_that_nobody_welcomes_greets_ever_more_slowly() {
    let mut world = World::new(Plan::of(7, 4));
    world.intercept(|envelope| if envelope.to == 0 { Fate::Drop } else { Fate::Pass });
    world.run_epochs(1);
    let hellos = sent_in(&mut world, 4, |it| matches!(it, Message::Hello(_)));
    assert!((4..=9).contains(&hellos), "{hellos}");
}

#[test]
fn c1_nothing_is_voted_on_for_an_epoch_before_the_first() {
    let mut world = World::new(Plan::of(5, 4));
    assert!(world.run_until(60_000, |world| world.key().is_some()));
    let first_epoch = world.first_epoch().unwrap();
    let votes =
        world.tap(|_, it| matches!(it, Message::ToWitness(ToWitness::Epochs(_))).then_some(()));
    for (epoch, is_voted_on) in [(first_epoch - 1, false), (first_epoch, true)] {
        world.run_to_ms(world.charter.schedule.tick_ms(epoch));
        for (station, witness) in (0..5).flat_map(|station| (5..9).map(move |it| (station, it))) {
            let (_, report) = world.forge_report(station, epoch, 1);
            let message =
                ToWitness::Report { epoch, report, offers: Vec::new(), promised_ms: None };
            world.inject(station, witness, Message::ToWitness(message).encode());
        }
        world.run_to_ms(world.charter.schedule.deadline_ms(epoch));
        assert_eq!(!votes.take().is_empty(), is_voted_on);
    }
}

#[test]
fn a_founder_that_missed_the_key_learns_it_within_an_epoch_of_coming_back() {
    let mut world = World::new(Plan::of(7, 4));
    world.run_for_ms(200);
    world.isolate(&[0]);
    world.found_without(&[0]);
    assert!(world.run_until_signing());
    world.heal_network();
    world.run_epochs(1);
    assert_eq!(world.node(0).pinned_key, world.key());
}

/// Every station works through the ceremonies' messages one at a time, at this price each, and so
/// does every witness through the posts.
fn starve_ceremonies(world: &mut World, message_ms: u64) {
    let (mut busy_until_ms, witnesses) = (BTreeMap::new(), world.ids(Role::Witness));
    world.intercept(move |letter| {
        let is_a_post =
            matches!(Message::decode(&letter.bytes), Ok(Message::Log(board::Message::Post(_))));
        if letter.lane != Lane::Bulk || (witnesses.contains(&letter.to) && !is_a_post) {
            return Fate::Pass;
        }
        let done_ms: &mut u64 = busy_until_ms.entry(letter.to).or_default();
        *done_ms = letter.sent_ms.max(*done_ms) + message_ms;
        Fate::DelayMs(*done_ms - letter.sent_ms)
    });
}

/// Swaps an honest station on such machines, and counts the honest that then hold a share.
fn holders_after_a_starved_swap(strategy: Strategy, message_ms: u64, later_epochs: u64) -> usize {
    let mut world = World::signing(Plan::of(30, 4));
    world.form_gang(&Vec::from_iter(16..30), strategy);
    world.run_epochs(3 + later_epochs);
    starve_ceremonies(&mut world, message_ms);
    let incoming = world.add_node(Role::Station);
    assert!(world.swap(0, incoming, 90_000).is_some(), "every plan has failed");
    world.run_epochs(1);
    (1..16).chain([incoming]).filter(|id| world.node(*id).takes_part()).count()
}

#[test]
fn k4_starved_machines_leave_no_station_without_a_share() {
    for (message_ms, later_epochs) in [(12, 0), (15, 0), (15, 1), (15, 4), (15, 5)] {
        assert_eq!(holders_after_a_starved_swap(Strategy::Hoard, message_ms, later_epochs), 16);
    }
}

#[test]
fn k3_bad_dealers_cannot_hold_a_swap_up_on_starved_machines() {
    assert_eq!(holders_after_a_starved_swap(Strategy::BadDealer, 15, 0), 16);
}

fn shared_among(sharers: u64) -> Prices {
    let Prices { sent_message_us, received_message_us, received_kb_us } = Prices::MEASURED;
    Prices {
        sent_message_us: sharers * sent_message_us,
        received_message_us: sharers * received_message_us,
        received_kb_us: sharers * received_kb_us,
    }
}

/// How many of 12 epochs are not signed on time among 14 liars and a lying witness, if each honest node
/// has one processor among so many.
fn late_on_shared_processors(strategy: Strategy, sharers: u64, seed: u64) -> usize {
    let mut world = World::signing(Plan::of(30, 4).seed(seed));
    world.form_gang(&Vec::from_iter(16..31), strategy);
    world.run_epochs(3);
    world.plan.prices = Some(shared_among(sharers));
    let epochs = world.run_epochs(12);
    assert!(epochs.clone().all(|epoch| world.readings(epoch).len() <= 1));
    epochs.filter(|&epoch| world.latency_ms(epoch).is_none_or(|ms| ms >= 5000)).count()
}

#[test]
fn silent_liars_make_no_epoch_late_on_shared_processors() {
    assert_eq!(late_on_shared_processors(Strategy::Silent, 20, 0), 0);
}

#[test]
fn k2_pleading_liars_make_no_epoch_late_on_shared_processors() {
    assert_eq!(
        [30, 40].map(|sharers| late_on_shared_processors(Strategy::Plead, sharers, 0)),
        [0, 0],
        "pleading liars have made epochs late"
    );
}

/// With these seeds a plan fails, a dealer is convicted, and a result is locked in rounds that do not settle it.
#[test]
fn b4_a_ceremony_gives_way_whatever_its_cause_and_however_often_it_is_proposed() {
    assert_eq!([2, 6, 11].map(|seed| late_on_shared_processors(Strategy::Plead, 40, seed)), [0; 3]);
}

/// Only bulk messages give way, and only to an epoch of their own reach.
#[test]
#[should_panic(expected = "epochs are late")]
fn known_issue_pleading_liars_make_no_epoch_late_on_a_fiftieth_of_a_processor() {
    assert_eq!(late_on_shared_processors(Strategy::Silent, 50, 0), 0, "silent liars do too");
    // One seed shows nothing: any change of timing can move it from none late to most.
    let counts: [usize; 12] = std::thread::scope(|scope| {
        let run = |seed| scope.spawn(move || late_on_shared_processors(Strategy::Plead, 50, seed));
        std::array::from_fn(|seed| run(seed as u64)).map(|it| it.join().unwrap())
    });
    let late: usize = counts.iter().sum();
    assert!(late <= 3 * counts.len(), "{counts:?} of 12 are not on time");
    assert_eq!(late, 0, "epochs are late");
}

/// About one run in four tips over, and then loses several epochs in a row.
#[test]
#[should_panic(expected = "over 3 are late")]
fn known_issue_pleading_liars_make_at_most_three_epochs_late_in_one_run() {
    assert!(late_on_shared_processors(Strategy::Plead, 50, 0) <= 3, "over 3 are late");
}

/// As when 32 reaches are founded at once on six cores.
#[test]
#[should_panic(expected = "the reach does not sign")]
fn known_issue_a_reach_that_is_founded_among_pleading_liars_on_few_processors_signs_in_90_s() {
    let [alone, crowded] = [1, 160].map(|sharers| {
        let mut world = World::new(Plan { prices: Some(shared_among(sharers)), ..Plan::of(30, 4) });
        world.form_gang(&Vec::from_iter(16..30), Strategy::Plead);
        world.run_until(90_000, |it| it.level_mm(it.epoch()).is_some())
    });
    assert!(alone);
    assert!(crowded, "the reach does not sign");
}

/// The receipts are lost, so the ceremony lasts through both epochs.
#[test]
fn b4_a_ceremony_waits_for_the_open_epochs_signature_but_not_for_ever() {
    let mut world = World::signing(Plan::of(7, 4).link(Link::CELLULAR));
    let (schedule, witness) = (world.charter.schedule, world.ids(Role::Witness)[0]);
    let incoming = world.add_node(Role::Station);
    world.order_swap(6, incoming);
    world.lose(|_, message| matches!(message, Message::Receipts(_)));
    assert!(world.run_until(30_000, |world| world.log().is_some_and(|it| it.plan.is_some())));

    // Station 0 restarts at the tick. Its greeting is bulk too: when is it answered?
    let answered_ms = |world: &mut World| {
        let epoch = world.run_epochs(0).start;
        world.run_for_ms(1);
        let answers = world.tap(move |letter, message| {
            let is_answer = matches!(message, Message::Welcome(_));
            (is_answer && (letter.from, letter.to) == (witness, 0)).then_some(letter.sent_ms)
        });
        world.restart(0);
        world.run_to_ms(schedule.deadline_ms(epoch) - 1);
        let served = world.history.epochs[&epoch].served.iter().find(|it| it.node == witness);
        let since_tick = |at_ms| at_ms - schedule.tick_ms(epoch);
        (since_tick(answers.take()[0]), served.map(|it| since_tick(it.at_ms)))
    };
    let (waited_ms, signed_ms) = answered_ms(&mut world);
    assert!(waited_ms.abs_diff(signed_ms.unwrap()) < 20, "{waited_ms} and {signed_ms:?}");
    (1..7).for_each(|id| world.crash(id));
    assert_eq!(answered_ms(&mut world), (world.plan.period_ms * 2 / 3, None));
}
