//! Levels that were settled up to data format 6, of which stations saved the precommits alone.

use std::collections::BTreeMap;
use std::ops::Range;

use basin_adversary::sim::{NodeId, Plan, World};
use basin_protocol::consensus::{Backed, Phase, Span, Vote};
use basin_protocol::machine::{Label, Ledger};
use basin_protocol::statement::{Signatures, Statement, encode};
use basin_protocol::verdict::{Decide, Decides, Verdict};
use basin_reading::{Epoch, Page};

const LEVEL_MM: i32 = 1000;

fn signatures(world: &World, statement: &impl Statement, ids: Range<NodeId>) -> Signatures {
    let sign = |id| statement.sign(world.roster().scope, &world.node(id).identity);
    Signatures((0..).zip(ids.map(sign)).collect())
}

fn backed(world: &World, phase: Phase, epoch: Epoch, decides: Option<Decides>) -> Vec<u8> {
    let (span, value) = (Span::one(epoch), Verdict::Decided { level_mm: LEVEL_MM, decides });
    let unsigned = Backed { span, round: 0, generation: 0, value, votes: Signatures::default() };
    encode(&Backed { votes: signatures(world, &Vote(phase, unsigned.ballot()), 5..8), ..unsigned })
}

fn save(world: &mut World, id: NodeId, label: &str, value: Vec<u8>) {
    world.node_mut(id).disk.values.insert(Label(label.into()), value.into());
}

/// Every node is down, after a run of epochs that were settled but not signed. Station 0 has their
/// precommits, and for each epoch so many stations remember deciding it. Returns the first epoch.
fn stopped_with_precommits(deciders: &[usize]) -> (World, Epoch) {
    let mut world = World::signing(Plan::of(5, 4));
    (0..9).for_each(|id| world.crash(id));
    let first = world.run_epochs(deciders.len() as u64 + 2).start + 1;
    for id in 0..5 {
        let decided = (first..).zip(deciders).filter(|(_, count)| id < **count);
        let decided = BTreeMap::from_iter(decided.map(|(epoch, _)| (epoch, LEVEL_MM)));
        save(&mut world, id, "decides", encode(&decided));
    }
    for epoch in (first..).take(deciders.len()) {
        let precommits = backed(&world, Phase::Precommit, epoch, None);
        save(&mut world, 0, &format!("precommits-{epoch}"), precommits);
    }
    (world, first)
}

/// Starts the reach again, and returns the epochs that its pages list as undecided.
fn undecided_in_the_end(world: &mut World) -> Vec<Epoch> {
    world.heal();
    let last = world.run_epochs(3 * Page::EPOCHS).end - 1;
    assert!(world.level_mm(last).is_some(), "readings have stopped");
    let due = world.first_epoch().unwrap()..=world.epoch() - Page::EPOCHS;
    for id in 0..5 {
        assert_eq!(world.node(id).disk.newest_unpaged(due.clone()), None, "pages have stopped");
    }
    world.history.pages.values().flat_map(|page| page.undecided.clone()).collect()
}

#[test]
fn c5_s4_decides_and_precommits_outlast_a_blackout() {
    let (mut world, epoch) = stopped_with_precommits(&[3]);
    assert_eq!(undecided_in_the_end(&mut world), [0; 0]);
    assert_eq!(world.level_mm(epoch), Some(LEVEL_MM));
}

/// The level may have been signed, so it is not missed. Too few remember it to sign it now.
#[test]
fn c5_k8_precommits_that_too_few_stations_remember_stop_no_page() {
    let (mut world, epoch) = stopped_with_precommits(&[2]);
    assert_eq!(undecided_in_the_end(&mut world), [epoch]);
    let unknown = (epoch..world.epoch() - 1).filter(|it| world.node(0).outcome(*it).is_none());
    assert_eq!(Vec::from_iter(unknown), [epoch]);
}

#[test]
fn c5_k8_precommits_that_cannot_be_signed_leave_none_undecided_that_can() {
    let (mut world, first) = stopped_with_precommits(&[5, 5, 5, 2, 2, 2, 2, 2]);
    assert_eq!(undecided_in_the_end(&mut world), Vec::from_iter(first + 3..first + 8));
    assert!((first..first + 3).all(|epoch| world.level_mm(epoch) == Some(LEVEL_MM)));
}

#[test]
fn s4_the_decides_in_one_lock_let_any_station_sign_by_the_precommits() {
    let (mut world, epoch) = stopped_with_precommits(&[1]);
    let signatures = signatures(&world, &Decide { epoch, level_mm: LEVEL_MM }, 0..3);
    let lock = backed(&world, Phase::Prevote, epoch, Some(Decides { generation: 0, signatures }));
    save(&mut world, 5, "lock-epochs-0", lock);
    world.heal();
    // No later round can settle it again.
    world.crash(7);
    world.crash(8);
    world.run_for_ms(30_000);
    assert_eq!(world.level_mm(epoch), Some(LEVEL_MM));
}

#[test]
fn s4_a_station_saves_the_precommits_of_its_old_decide_before_it_signs() {
    let (mut world, epoch) = stopped_with_precommits(&[3]);
    world.heal();
    let has_signed = |it: &World| it.node(1).metric("basin_signature_shares_total") > 0;
    (0..5).for_each(|id| world.set_gauge(id, |_| None));
    assert!(world.run_until(30_000, has_signed));
    assert!(world.node(1).disk.values.contains_key(&Label(format!("precommits-{epoch}"))));
}
