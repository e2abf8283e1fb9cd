//! What a node says, and how it mends its archive, when proofs are lost or out of reach (H1).
#![cfg(test)]

use basin_adversary::sim::{Disk, Lie, Plan, Role, World};
use basin_protocol::machine::Ledger;
use basin_protocol::wire::Message;
use basin_reading::{Epoch, Outcome, Page};

/// Three stations of five go down, and stay down. Returns an epoch that is missed for that.
fn too_few_stations() -> (World, Epoch) {
    let mut world = World::signing(Plan::of(5, 4));
    (2..5).for_each(|id| world.crash(id));
    let missed = world.run_epochs(4).start + 1;
    assert_eq!(world.node(0).outcome(missed), Some(Outcome::Missed));
    (world, missed)
}

#[test]
fn k7_a_settled_page_is_signed_though_the_proofs_of_its_misses_are_lost() {
    let (mut world, missed) = too_few_stations();
    world.run_epochs(Page::EPOCHS + 6);
    assert!(world.log().unwrap().is_paged(missed) && world.history.pages.is_empty());
    (0..2).for_each(|id| world.node_mut(id).disk.missed.clear());
    world.ids(Role::Witness).into_iter().for_each(|id| world.restart_on(id, Disk::default()));
    world.heal();
    world.run_epochs(24);
    for node in world.nodes() {
        assert!(node.disk.page(missed).is_some(), "pages have stopped");
        assert_eq!(node.outcome(missed), Some(Outcome::Missed));
    }
}

/// A relay, or a station that was away, has only the witnesses to ask.
#[test]
fn h1_a_witness_fetches_a_proof_of_missed_that_its_disk_has_lost() {
    let (mut world, missed) = too_few_stations();
    world.ids(Role::Witness).into_iter().for_each(|id| world.node_mut(id).disk.missed.clear());
    world.start(2);
    world.run_for_ms(30_000);
    assert_eq!(world.node(2).outcome(missed), Some(Outcome::Missed), "it is still unknown");
}

/// Two stations of five lie. With one honest station they sign an epoch while the other two are down.
/// That one goes away, and the liars and the witnesses hold the reading no more.
#[test]
fn h1_a_reading_that_only_liars_and_absent_stations_hold_is_unknown_and_never_missed() {
    let mut world = World::signing(Plan::of(5, 4));
    let witnesses = world.ids(Role::Witness);
    world.enlist(&[0, 1], Lie::Twins);
    let innocent = [0, 1].map(|id| (id, world.node(id).disk.clone()));
    [3, 4].into_iter().for_each(|id| world.crash(id));
    let epoch = world.run_epochs(3).start + 1;
    let level_mm = world.level_mm(epoch).unwrap();
    (0..world.nodes().len()).for_each(|id| world.crash(id));
    innocent.into_iter().for_each(|(id, disk)| world.restart_on(id, disk));
    witnesses.iter().for_each(|&id| world.restart_on(id, Disk::default()));
    world.lose(|letter, message| letter.from < 2 && matches!(message, Message::Welcome(_)));
    [3, 4].into_iter().for_each(|id| world.start(id));
    let later = world.run_epochs(2 * Page::EPOCHS).end - 2;
    assert!(world.level_mm(later).is_some(), "the reach has stopped, so it proves nothing");
    for id in witnesses.iter().copied().chain([3, 4]) {
        assert_eq!(world.ask(id, epoch), None, "node {id} guesses");
    }

    world.start(2);
    world.run_for_ms(30_000);
    for id in witnesses.into_iter().chain(2..5) {
        assert_eq!(world.node(id).disk.signed_mm(epoch), Some(level_mm));
    }
    assert!(world.history.epochs[&epoch].served.iter().all(|it| it.level_mm().is_some()));
}
