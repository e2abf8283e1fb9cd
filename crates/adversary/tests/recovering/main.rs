//! `basin recover` (O12-O14): what it mends, and what it must never cost.
#![cfg(test)]

mod countersigning;
mod crashes;
mod forks;
mod lost_page;
mod lying_survivor;
mod operators_word;
mod reinstalls;
mod revealed;

use basin_adversary::sim::{Lie, NodeId, Plan, Role, World};
use basin_protocol::log::SharingRef;
use basin_protocol::machine::Ledger;
use basin_reading::{Epoch, Outcome, Page};

const MINUTE_MS: u64 = 60_000;
const STATIONS: usize = 7;
const WITNESSES: [NodeId; 4] = [7, 8, 9, 10];

fn signing() -> World {
    let mut world = World::signing(Plan::of(STATIONS, 4));
    world.run_epochs(3);
    world
}

fn shares(world: &World, id: NodeId) -> Vec<SharingRef> {
    world.node(id).disk.vault().shares().map(|held| held.name).collect()
}

fn members(world: &World) -> Vec<NodeId> {
    let mut ids = world.honest_among(&Vec::from_iter(world.roster().members().cloned()));
    ids.retain(|&id| !world.node(id).has_left);
    ids
}

#[track_caller]
fn assert_signs(world: &mut World) {
    let unsigned = world.run_epochs(3).find(|epoch| world.level_mm(*epoch).is_none());
    assert_eq!(unsigned, None, "the reach signs no more");
    assert_eq!(world.history.keys.len(), 1);
}

/// Runs until a page covers the present. Every member must then hold the same unbroken chain of pages,
/// and every reading that was ever served.
#[track_caller]
fn assert_history_is_whole(world: &mut World) {
    let (first, now) = (world.first_epoch().unwrap(), world.epoch());
    world.run_epochs(Page::EPOCHS + 36);
    let mut previous = [0; 32];
    for start in (first..=now).step_by(Page::EPOCHS as usize) {
        let page = world.history.pages.get(&start).expect("pages have stopped");
        assert_eq!(std::mem::replace(&mut previous, page.digest()), page.previous);
        for id in members(world) {
            let disk = &world.node(id).disk;
            assert_eq!(disk.page(start).map(|it| it.page).as_ref(), Some(page), "node {id}");
            for epoch in page.epochs() {
                assert_eq!(
                    disk.signed_mm(epoch),
                    world.level_mm(epoch),
                    "node {id}, epoch {epoch}"
                );
                assert!(world.readings(epoch).len() <= 1);
            }
        }
    }
}

/// Every station holds a share of the one sharing that the log lists, and of no other.
#[track_caller]
fn assert_one_sharing(world: &World) {
    assert_eq!(world.sharings().len(), 1, "old shares are not erased");
    world
        .seated()
        .into_iter()
        .for_each(|id| assert_eq!(shares(world, id), world.sharings(), "{id}"));
}

fn is_called_missed(world: &World, epoch: Epoch) -> bool {
    world.nodes().iter().any(|node| node.outcome(epoch) == Some(Outcome::Missed))
}

#[test]
fn o14_the_same_key_signs_again_after_two_witnesses_are_destroyed() {
    let (mut world, [a, b, c, _]) = (signing(), WITNESSES);
    world.run_epochs(Page::EPOCHS + 5);
    [a, b].into_iter().for_each(|id| world.switch_off(id));
    let stuck = world.run_epochs(2 * Page::EPOCHS + 5);
    let warnings = |world: &World| {
        String::from_iter(world.node(c).status().unwrap().warnings.iter().map(ToString::to_string))
    };
    assert!(warnings(&world).contains("`basin recover`"));

    world.run_recovery(&[a, b]);
    assert_signs(&mut world);
    assert_history_is_whole(&mut world);
    assert_one_sharing(&world);
    assert_eq!(warnings(&world), "");
    assert!(
        stuck.into_iter().all(|it| world.history.is_undecided(it) && !is_called_missed(&world, it))
    );
    assert_eq!(world.history.breaches.len(), 0, "{:?}", world.history.breaches);

    for outgoing in [0, c] {
        let incoming = world.add_node(world.node(outgoing).role);
        assert!(world.swap(outgoing, incoming, MINUTE_MS).is_some());
    }
    assert_signs(&mut world);
}

#[test]
fn o14_lying_stations_do_not_hold_a_recovery_up() {
    for lie in ["silent", "false-history", "bad-dealer", "mixed"] {
        let (mut world, [a, b, ..]) = (signing(), WITNESSES);
        world.enlist(&[0, 1, 2], lie.parse::<Lie>().unwrap());
        world.run_epochs(4);
        [a, b].into_iter().for_each(|id| world.switch_off(id));
        world.run_epochs(3);
        world.run_recovery(&[a, b]);
        assert_signs(&mut world);
        assert_history_is_whole(&mut world);
    }
}

#[test]
fn o14_a_reach_is_recovered_twice_and_a_station_that_slept_through_one_follows() {
    let (mut world, [a, b, c, _]) = (signing(), WITNESSES);
    [a, b, 0].into_iter().for_each(|id| world.crash(id));
    let first = world.run_recovery(&[a, b]);
    [c, first[0]].into_iter().for_each(|id| world.switch_off(id));
    world.run_recovery(&[c, first[0]]);
    world.start(0);
    assert_history_is_whole(&mut world);
    assert_one_sharing(&world);
}

#[test]
fn o12_a_seat_is_dropped_only_if_the_reach_then_bears_as_many_liars() {
    for (witnesses, replaced, seats) in [(5, 1, 5), (6, 2, 5), (7, 3, 7)] {
        let mut world = World::signing(Plan::of(STATIONS, witnesses));
        let lost = world.ids(Role::Witness)[..witnesses / 2].to_vec();
        lost.iter().for_each(|&id| world.switch_off(id));
        let successor = |(at, id)| (id, (at < replaced).then(|| world.add_node(Role::Witness)));
        let lost = Vec::from_iter(lost.into_iter().enumerate().map(successor));
        let evidence = world.collect_evidence();
        let mut recovery = world.sign_recovery(&evidence, &lost).unwrap();
        world.carry_out(&mut recovery).unwrap();
        assert_eq!(world.roster().witnesses.len(), seats);
        assert_signs(&mut world);
    }
}

#[test]
fn o12_nothing_is_signed_without_enough_stations_and_witnesses() {
    let (mut world, [a, b, c, _]) = (signing(), WITNESSES);
    let evidence = world.collect_evidence();
    let refusal =
        |world: &mut World, evidence, lost: &[_]| world.sign_recovery(evidence, lost).err();
    let three = [a, b, c].map(|id| (id, Some(world.add_node(Role::Witness))));
    assert!(refusal(&mut world, &evidence, &three).unwrap().contains("keeps 1 of the witnesses"));
    assert!(
        refusal(&mut world, &evidence, &[(a, None), (b, None)]).unwrap().contains("quorum is 3")
    );

    (0..4).for_each(|id| world.crash(id));
    world.run_epochs(4);
    let evidence = world.collect_evidence();
    assert!(refusal(&mut world, &evidence, &[]).unwrap().contains("only 3 stations"));
}

#[test]
fn o12_a_recovery_of_five_witnesses_keeps_three_of_them() {
    let mut world = World::signing(Plan::of(STATIONS, 5));
    world.run_epochs(3);
    let evidence = world.collect_evidence();
    let three = [7, 8, 9].map(|id| (id, Some(world.add_node(Role::Witness))));
    assert!(world.sign_recovery(&evidence, &three).is_err_and(|it| it.contains("needs 3 of them")));
}
