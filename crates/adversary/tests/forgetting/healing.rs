//! How a false `missed` ends once its signers are back, and what becomes of its page (C5, K7).

use basin_adversary::sim::{Loss, World};
use basin_protocol::machine::Ledger;
use basin_protocol::wire::{Message, ToWitness};
use basin_reading::{Epoch, Page};

use super::{MINUTE_MS, deniers, put_back_two_signers, signers_away};

/// All but four signers, which are down, call the epoch missed.
fn denied() -> (World, Epoch) {
    let (mut world, epoch) = signers_away(Loss::Snapshot);
    put_back_two_signers(&mut world);
    assert_eq!(deniers(&world, epoch).len(), 10);
    (world, epoch)
}

/// The same, under a settled page that too few stations are up to sign.
fn denied_by_a_settled_page() -> (World, Epoch) {
    let (mut world, epoch) = denied();
    world.crash(9);
    world.run_epochs(Page::EPOCHS + 6);
    assert!(world.log().unwrap().is_paged(epoch) && world.node(10).disk.page(epoch).is_none());
    (world, epoch)
}

/// A witness that has just started asks nobody about an epoch that it holds as missed.
fn restart_all(world: &mut World) {
    (0..world.nodes().len()).for_each(|id| world.crash(id));
    world.heal();
    world.run_epochs(6);
}

fn assert_pages_go_on(world: &mut World, epoch: Epoch) {
    world.run_epochs(2 * Page::EPOCHS);
    assert!(world.node(6).disk.page(epoch + Page::EPOCHS).is_some(), "pages have stopped");
}

#[test]
fn c5_a_signer_that_starts_with_the_witnesses_ends_their_false_missed() {
    let (mut world, epoch) = denied();
    restart_all(&mut world);
    assert_eq!(deniers(&world, epoch), [0; 0]);
    assert_pages_go_on(&mut world, epoch);
    assert!(world.node(6).disk.page(epoch).unwrap().page.has_reading(epoch));
}

#[test]
fn c5_a_signer_ends_a_false_missed_that_a_page_was_signed_with() {
    let (mut world, epoch) = denied();
    world.run_epochs(2 * Page::EPOCHS);
    assert!(world.node(6).disk.page(epoch).unwrap().page.missed.contains(&epoch));
    restart_all(&mut world);
    assert_eq!(deniers(&world, epoch), [0; 0]);
}

#[test]
fn c5_k7_a_signer_ends_a_false_missed_under_a_settled_page_without_stopping_the_pages() {
    let (mut world, epoch) = denied_by_a_settled_page();
    restart_all(&mut world);
    assert_eq!(deniers(&world, epoch), [0; 0]);
    assert_pages_go_on(&mut world, epoch);
}

#[test]
fn k7_pages_go_on_when_a_reading_comes_back_that_two_emptied_signers_had_lost() {
    let (mut world, epoch) = signers_away(Loss::Snapshot);
    super::empty_two_signers(&mut world);
    world.crash(9);
    world.run_epochs(Page::EPOCHS + 6);
    world.heal();
    assert_pages_go_on(&mut world, epoch);
    assert!(world.node(6).disk.page(epoch).unwrap().page.has_reading(epoch));
}

/// The settled page is false, and may have been signed, so no other can take its place.
#[test]
#[should_panic(expected = "pages wait for a recovery")]
fn known_issue_pages_go_on_when_a_reading_comes_back_under_a_false_one() {
    let (mut world, epoch) = denied_by_a_settled_page();
    world.heal();
    let last = world.run_epochs(12).end - 1;
    assert_eq!(deniers(&world, epoch), [0; 0]);
    assert!(world.level_mm(last).is_some());
    let signed = world.node(6).disk.page(epoch).expect("pages wait for a recovery");
    assert!(signed.page.has_reading(epoch), "the false page is signed");
}

#[test]
fn o12_a_recovery_takes_a_false_page_back() {
    let (mut world, epoch) = denied_by_a_settled_page();
    world.heal();
    world.run_epochs(12);
    world.run_recovery(&[]);
    assert_pages_go_on(&mut world, epoch);
    assert!(world.node(6).disk.page(epoch).unwrap().page.has_reading(epoch));
}

#[test]
fn c5_a_signer_ends_a_false_missed_under_a_page_that_stays_unsigned() {
    let (mut world, epoch) = denied_by_a_settled_page();
    world.switch_off(9);
    restart_all(&mut world);
    assert!(!deniers(&world, epoch).contains(&10), "they call a signed epoch missed");
}

/// Its first offers are lost.
#[test]
fn c5_a_signer_repeats_a_reading_that_an_unsigned_page_calls_missed() {
    let (mut world, epoch) = denied_by_a_settled_page();
    world.switch_off(9);
    restart_all_but_the_signers(&mut world);
    world.lose(|letter, message| letter.from == 2 && matches!(message, Message::History(_)));
    world.start(2);
    world.run_epochs(12);
    assert!(deniers(&world, epoch).contains(&10));
    world.heal_network();
    world.run_for_ms(30_000);
    assert_eq!(deniers(&world, epoch), [9], "they call a signed epoch missed");
}

fn restart_all_but_the_signers(world: &mut World) {
    [0, 1, 6, 7, 8, 10, 11, 12, 13].into_iter().for_each(|id| world.restart(id));
    world.run_epochs(6);
}

/// Five stations have found the page true, and wait for a sixth. That one does not get the reading.
#[test]
fn k7_a_station_signs_no_page_that_it_has_since_found_false() {
    let (mut world, epoch) = denied_by_a_settled_page();
    world.lose(|letter, message| letter.to == 9 && matches!(message, Message::History(_)));
    world.start(2);
    world.run_epochs(6);
    assert_eq!(deniers(&world, epoch), [9]);
    world.start(9);
    world.run_epochs(12);
    assert!(deniers(&world, epoch).contains(&9));
    assert!(world.node(10).disk.page(epoch).is_none(), "a false page is signed");
}

/// One witness gets the false page signed, and is gone before it has shown it. Then the reading comes back.
#[test]
fn k7_no_mended_page_is_signed_beside_a_false_one_that_is_out_of_sight() {
    let (mut world, epoch) = denied_by_a_settled_page();
    world.lose(|letter, message| match message {
        Message::ToWitness(ToWitness::Signing(_)) => letter.to != 10,
        Message::History(_) => letter.from == 10,
        _ => false,
    });
    world.start(9);
    assert!(world.run_until(MINUTE_MS, |world| world.node(10).disk.page(epoch).is_some()));
    [9, 10].into_iter().for_each(|id| world.crash(id));
    world.heal_network();
    (2..6).for_each(|id| world.start(id));
    world.run_epochs(12);
    world.heal();
    world.run_epochs(12);
    let page = |id| world.node(id).disk.page(epoch).map(|it| it.page.digest());
    assert!((0..14).all(|id| page(id) == page(10)), "the chain of pages has forked");
    assert_pages_go_on(&mut world, epoch);
}
