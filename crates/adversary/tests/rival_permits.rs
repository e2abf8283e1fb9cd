//! With two lying witnesses and a bad network, honest stations can hold permits for two levels.
#![cfg(test)]

use basin_adversary::sim::{Fate, NodeId, Plan, World};
use basin_protocol::motion::{Claim, Motion, PermitProof, Resolution};
use basin_protocol::statement::Statement;
use basin_protocol::tally::Endorsements;
use basin_protocol::wire::Message;
use basin_reading::{Epoch, Outcome};

const HONEST: [NodeId; 4] = [0, 1, 2, 3];
const LIARS: [NodeId; 2] = [4, 5];
const WITNESSES: [NodeId; 4] = [6, 7, 8, 9];

fn permit(world: &World, epoch: Epoch, level_mm: i32) -> Message {
    let motion = Motion { generation: 1, epoch, claim: Claim::Level(level_mm) };
    let endorse = |ids: &[NodeId], statement: Statement| {
        let bytes = statement.bytes(world.charter.reach);
        Endorsements(
            (0..).zip(ids.iter().map(|id| world.node(*id).identity.sign(&bytes))).collect(),
        )
    };
    let decides = endorse(&HONEST, Statement::Decide(&motion));
    let stamps = endorse(&WITNESSES[..3], Statement::Stamp(&motion));
    Message::Permit(PermitProof { resolution: Resolution { motion, decides }, stamps })
}

/// Shows each honest station a permit for its level, and returns their outcomes 30 s later.
fn outcomes(levels_mm: [i32; 4], rival_mm: Option<i32>) -> [Option<Outcome>; 4] {
    let mut world = World::new(Plan::of(6, 4));
    assert!(world.run_until_signing());
    let epoch = world.run_epochs(2).end;
    world.intercept(move |letter| match Message::decode(&letter.bytes) {
        Ok(Message::Decide { motion, .. }) if motion.epoch == epoch => Fate::Drop,
        _ => Fate::Pass,
    });
    world.run_for_ms(1000);
    for (id, level_mm) in HONEST.into_iter().zip(levels_mm) {
        for level_mm in [level_mm].into_iter().chain(rival_mm) {
            world.inject(LIARS[0], id, permit(&world, epoch, level_mm).encode());
            world.run_for_ms(1);
        }
    }
    LIARS.into_iter().for_each(|id| world.crash(id));
    world.run_for_ms(30_000);
    HONEST.map(|id| world.node(id).outcome(epoch))
}

/// Nobody signs against its own permit, so neither level has a quorum.
#[test]
fn an_epoch_with_permits_for_two_levels_ends_as_missed() {
    for levels_mm in [[1, 1, 2, 2], [1, 2, 2, 2]] {
        assert_eq!(outcomes(levels_mm, None), [Some(Outcome::Missed); 4]);
    }
}

#[test]
fn a_rival_does_not_stop_a_permit_that_all_hold() {
    let is_signed = |it| matches!(it, Some(Outcome::Signed { level_mm: 1, .. }));
    assert!(outcomes([1; 4], Some(2)).into_iter().all(is_signed));
}
