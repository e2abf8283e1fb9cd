//! A recovery frees witnesses that abstain for good (C5), and only those that have countersigned it.

use basin_adversary::sim::{Disk, Loss, NodeId, World};

use super::*;

fn reinstall(world: &mut World, ids: &[NodeId]) {
    ids.iter().for_each(|&id| world.restart_after(id, Loss::Reinstalled, Disk::default()));
}

#[track_caller]
fn assert_is_stuck(world: &mut World) {
    assert!(world.run_epochs(12).all(|epoch| world.level_mm(epoch).is_none()));
}

#[test]
fn o14_two_witnesses_that_were_reinstalled_together_vote_again() {
    let mut world = signing();
    reinstall(&mut world, &WITNESSES[..2]);
    assert_is_stuck(&mut world);
    assert!(world.warns(WITNESSES[0], "basin recover"));
    world.run_recovery(&[]);
    WITNESSES.into_iter().for_each(|id| world.restart(id));
    assert_history_is_whole(&mut world);
    assert_signs(&mut world);
}

#[test]
fn o14_a_witness_that_was_reinstalled_beside_a_dead_one_votes_again() {
    let (mut world, [dead, reinstalled, ..]) = (signing(), WITNESSES);
    world.switch_off(dead);
    reinstall(&mut world, &[reinstalled]);
    assert_is_stuck(&mut world);
    let evidence = world.collect_evidence();
    let mut recovery = world.sign_recovery(&evidence, &[(dead, None)]).unwrap();
    world.carry_out(&mut recovery).unwrap();
    assert_eq!(
        world.roster().witness_quorum().settling(),
        3,
        "two would let one liar fork the reach"
    );
    assert_history_is_whole(&mut world);

    let incoming = world.add_node(Role::Witness);
    assert!(world.swap(dead, incoming, MINUTE_MS).is_some());
    assert_signs(&mut world);
}

/// They learn of the recovery once more, from their peers, though they have voted since.
#[test]
fn o14_an_old_recovery_does_not_free_witnesses_that_are_reinstalled_after_it() {
    let mut world = signing();
    world.run_recovery(&[]);
    WITNESSES[..2].iter().for_each(|&id| world.node_mut(id).amendments.clear());
    reinstall(&mut world, &WITNESSES[..2]);
    assert_is_stuck(&mut world);
}
