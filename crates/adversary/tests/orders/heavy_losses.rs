//! A rebuild meets liars or lost witnesses (K9).

use basin_adversary::sim::Plan;

use super::rebuilding::{assert_signs_again, rebuild};
use super::*;

/// Four of ten lie by less than the tolerance, so with two heirs they would be most of a quorum.
#[test]
fn k9_no_level_is_signed_among_the_liars_and_the_first_heirs() {
    const STAGE_MM: i32 = 2000;
    let mut world = World::signing(Plan::of(10, 5));
    world.run_epochs(3);
    (0..6).for_each(|id| world.crash(id));
    (6..10).for_each(|id| world.set_gauge(id, |_| Some(STAGE_MM + 400)));
    let first = world.run_epochs(2).end;
    let steps = rebuild(&mut world, 0..6);
    (15..21).for_each(|id| world.set_gauge(id, |_| Some(STAGE_MM)));
    assert_signs_again(&mut world, steps);
    let levels = BTreeSet::from_iter((first..=world.epoch()).filter_map(|it| world.level_mm(it)));
    assert_eq!(levels, [STAGE_MM].into());
}

#[test]
fn k9_an_absent_heir_holds_up_no_level() {
    let mut world = World::signing(Plan::of(6, 5));
    world.run_epochs(3);
    (0..3).for_each(|id| world.crash(id));
    let steps = rebuild(&mut world, 0..3);
    world.run_epochs(12);
    world.crash(13);
    send(&mut world, steps);
    assert!(rebuilding::signs_within(&mut world, 2 * MINUTE_MS));
    assert_eq!(world.generation(), 2);
}

#[test]
fn o12_a_reach_that_has_lost_two_witnesses_and_its_stations_is_recovered_and_then_rebuilt() {
    for lost in [3, 6] {
        let mut world = World::signing(Plan::of(6, 5));
        let signed = world.run_epochs(4).start + 1;
        (0..lost).for_each(|id| world.crash(id));
        [9, 10].into_iter().for_each(|id| world.switch_off(id));
        world.run_epochs(3);
        let seats = [9, 10].map(|id| (id, Some(world.add_node(Role::Witness))));
        let evidence = world.collect_evidence();
        assert!(world.sign_recovery(&evidence, &seats).is_err(), "it needs the operator's word");

        let withheld =
            basin_protocol::disaster_recovery::Evidence { entries: Vec::new(), ..evidence.clone() };
        assert!(withheld.weigh_before_a_rebuild(&world.rosters, &[]).is_err());
        let finding = evidence.weigh_before_a_rebuild(&world.rosters, &[]).unwrap();
        let mut recovery = world.sign_finding(&evidence, finding, &seats).unwrap();
        assert_eq!(world.carry_out(&mut recovery), Err("nothing is signed".into()));
        let steps = rebuild(&mut world, 0..lost);
        assert_signs_again(&mut world, steps);
        world.run_epochs(6);
        assert_eq!(world.node(11).outcome(signed), world.node(6).outcome(signed));
    }
}

#[test]
fn k9_a_reach_that_still_signs_loses_no_epoch_to_a_rebuild() {
    let mut world = World::signing(Plan::of(8, 5));
    (0..8).for_each(|id| world.set_gauge(id, |_| Some(2000)));
    world.run_epochs(3);
    (0..3).for_each(|id| world.crash(id));
    let (first, steps) = (world.epoch(), rebuild(&mut world, 0..3));
    (13..16).for_each(|id| world.set_gauge(id, |_| Some(2000)));
    assert_signs_again(&mut world, steps);
    assert_eq!(world.latencies(first..world.epoch()).missed, 0);
}
