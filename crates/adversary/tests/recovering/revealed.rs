//! What only the lost witnesses and a liar knew comes to light after the recovery (O14).

use basin_protocol::consensus;
use basin_protocol::history::{self, Outcomes};
use basin_protocol::log::{self, Post};
use basin_protocol::orders::Order;
use basin_protocol::roster::Change;
use basin_protocol::statement::encode;
use basin_protocol::statement::load;
use basin_protocol::wire::{Message, ToStation, ToWitness};

use super::*;

/// The first two witnesses alone learn that an epoch is settled, have it signed if `is_signed`, and are
/// destroyed. Returns that epoch, and what they knew of it.
fn hidden_epoch(mut world: World, is_signed: bool) -> (World, Epoch, Vec<Outcomes>) {
    let [a, b, c, d] = WITNESSES;
    let told = world.tap(move |letter, message| match message {
        Message::History(history::Message::News(it)) if [a, b].contains(&letter.from) => Some(it),
        _ => None,
    });
    world.lose(move |letter, message| match message {
        Message::ToWitness(ToWitness::Epochs(consensus::Message::Precommit(..))) => {
            [c, d].contains(&letter.to)
        }
        Message::ToWitness(ToWitness::Epochs(_)) => letter.to == d,
        Message::ToStation(ToStation::Signing { .. }) => !is_signed,
        Message::History(_) | Message::ToStation(ToStation::Conflict(_)) => true,
        _ => false,
    });
    let epoch = world.run_epochs(1).start;
    let settled = Vec::from_iter(load(&world.node(a).disk.values, &format!("permit-{epoch}")));
    [a, b].into_iter().for_each(|id| world.switch_off(id));
    let told = [told.take(), vec![Outcomes { settled, ..Outcomes::default() }]].concat();
    assert_eq!(told.iter().any(|it| !it.signed.is_empty()), is_signed);
    (world, epoch, told)
}

fn reveal(world: &mut World, told: Vec<Outcomes>) {
    for outcomes in told.into_iter().filter(|it| *it != Outcomes::default()) {
        let news = Message::History(history::Message::News(outcomes));
        world.inject(WITNESSES[2], WITNESSES[3], news.encode());
    }
}

/// The epoch comes after the evidence, and so belongs to the recovered roster. The one survivor that is
/// locked on the level is silent, so the new quorum knows nothing of it.
#[test]
fn o14_an_epoch_that_the_lost_witnesses_have_permitted_is_never_called_missed() {
    let mut world = signing();
    let evidence = world.collect_evidence();
    let ((mut world, epoch, permits), [a, b, locked, _]) = (hidden_epoch(world, false), WITNESSES);
    world.heal_network();
    world.lose(move |letter, message| {
        letter.from == locked
            && matches!(message, Message::Welcome(_) | Message::ToWitness(ToWitness::Epochs(_)))
    });
    let lost = [a, b].map(|id| (id, Some(world.add_node(Role::Witness))));
    world.run_epochs(1);
    let mut recovery = world.sign_recovery(&evidence, &lost).unwrap();
    assert!(recovery.draft.roster.from_epoch <= epoch);
    world.carry_out(&mut recovery).unwrap();
    world.run_epochs(12);
    assert!(!is_called_missed(&world, epoch) && world.level_mm(epoch).is_none());
    world.heal_network();
    reveal(&mut world, permits);
    assert_history_is_whole(&mut world);
    assert!(world.level_mm(epoch).is_some());
}

/// The signers have saved the precommits, and give them to the new witnesses.
#[test]
fn o14_a_reading_that_only_the_lost_witnesses_held_is_signed_again() {
    let (mut world, epoch, told) = hidden_epoch(signing(), true);
    let level_mm = told.iter().flat_map(|it| &it.signed).next().unwrap().1;
    world.heal_network();
    world.run_recovery(&WITNESSES[..2]);
    assert_history_is_whole(&mut world);
    assert_eq!(world.level_mm(epoch), Some(level_mm));
}

#[test]
fn o14_a_reading_that_is_revealed_after_its_page_is_served_by_all() {
    let (mut world, epoch, told) = hidden_epoch(signing(), true);
    for id in 0..STATIONS {
        world.crash(id);
        world.node_mut(id).disk.values.retain(|label, _| !label.0.starts_with("permit-"));
    }
    world.heal();
    world.run_epochs(3);
    world.run_recovery(&WITNESSES[..2]);
    assert_history_is_whole(&mut world);
    assert!(world.history.is_undecided(epoch) && !is_called_missed(&world, epoch));
    reveal(&mut world, told);
    world.run_epochs(6);
    assert!(members(&world).into_iter().all(|id| world.node(id).disk.signed_mm(epoch).is_some()));
}

#[test]
fn o14_readings_that_only_the_stations_hold_get_their_page() {
    let (mut world, [a, b, c, d]) = (signing(), WITNESSES);
    let saved = world.run_epochs(Page::EPOCHS + 20);
    [a, b].into_iter().for_each(|id| world.switch_off(id));
    [c, d].into_iter().for_each(|id| world.restart_on(id, Default::default()));
    world.run_recovery(&[a, b]);
    assert_history_is_whole(&mut world);
    assert!(saved.into_iter().all(|epoch| !world.history.is_undecided(epoch)));
}

/// A station that is cut off has two rosters that the evidence lacks.
#[test]
fn o14_rosters_that_are_revealed_later_are_dropped_by_whoever_has_them() {
    let (mut world, [a, b, liar, _]) = (signing(), WITNESSES);
    world.isolate(&[0]);
    let hidden = [1, 2]
        .map(|it| world.sign_roster(Change::ToleranceMm(Some(it)), world.epoch() + u64::from(it)));
    for amendment in hidden.clone() {
        assert_eq!(world.order(0, encode(&Order::Amend(amendment))), Some(Ok(())));
    }
    // The signer remembers only its last number.
    world.sign_list(Vec::new(), Default::default(), 0);
    world.rosters = world.rosters.up_to(0);
    [a, b].into_iter().for_each(|id| world.switch_off(id));
    world.run_recovery(&[a, b]);
    world.heal_network();
    let message = Message::Rosters(hidden.to_vec()).encode();
    members(&world).into_iter().for_each(|id| world.inject(liar, id, message.clone()));
    world.run_epochs(12);
    world.restart(0);
    for id in members(&world) {
        assert_eq!(world.node(id).amendments, world.node(liar).amendments);
        assert_eq!(world.node(id).key_report().unwrap().generation, 1);
    }
    assert_one_sharing(&world);
}

/// Nobody could sign it any more, and no witness permits a level beside an unsigned permit (S4).
#[test]
fn o14_a_permit_of_a_dropped_roster_holds_up_no_reading() {
    let mut world = signing();
    let evidence = world.collect_evidence();
    world.lose(|_, message| match message {
        Message::Log(log::Message::Post(post)) => matches!(*post, Post::Dealing(_)),
        _ => false,
    });
    world.order_rosters(1);
    world.run_epochs(4);
    world.lose(|_, message| matches!(message, Message::ToStation(ToStation::Signing { .. })));
    let permitted = world.run_epochs(2).start;
    assert_eq!(world.roster_at(permitted).generation, 1);
    world.heal_network();
    let mut recovery = world.sign_recovery(&evidence, &[]).unwrap();
    // As after a fork, the signer knows that it undoes that roster.
    recovery
        .draft
        .recovery
        .seen
        .push(basin_protocol::roster::Recovery::id_of(world.roster_at(permitted)));
    recovery.amendment = recovery.draft.sign(&[&world.authority]).unwrap();
    world.carry_out(&mut recovery).unwrap();
    assert_history_is_whole(&mut world);
    assert!(world.history.is_undecided(permitted));
}
