//! How a false `missed` ends once its signers are back, and what becomes of its page (C5, K7).

use basin_adversary::sim::{Loss, World};
use basin_protocol::machine::Ledger;
use basin_reading::{Epoch, Page};

use super::{deniers, empty_two_signers, signers_away};

/// All but four signers, which are down, call the epoch missed.
fn denied() -> (World, Epoch) {
    let (mut world, epoch) = signers_away(Loss::Snapshot);
    empty_two_signers(&mut world);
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

// Known issue 173: the settled page is false, and may have been signed, so no other can take its place.
#[test]
#[should_panic(expected = "pages have stopped")]
fn k7_pages_go_on_though_a_reading_comes_back_under_a_settled_page() {
    let (mut world, epoch) = denied_by_a_settled_page();
    world.heal();
    assert_pages_go_on(&mut world, epoch);
}

// Known issue 173: too few will sign the settled page, and a signer cannot know that none ever will.
#[test]
#[should_panic(expected = "they call a signed epoch missed")]
fn c5_a_signer_ends_a_false_missed_under_a_page_that_stays_unsigned() {
    let (mut world, epoch) = denied_by_a_settled_page();
    world.switch_off(9);
    restart_all(&mut world);
    assert!(!deniers(&world, epoch).contains(&10), "they call a signed epoch missed");
}
