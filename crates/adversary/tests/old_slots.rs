//! Attacks on slots that are long past.

use std::cell::RefCell;
use std::rc::Rc;

use basin_adversary::sim::{Fate, Link, NodeId, Plan, Role, World};
use basin_protocol::generation::Generation;
use basin_protocol::motion::{Claim, Motion, PermitProof, Resolution};
use basin_protocol::statement::Statement;
use basin_protocol::tally::Endorsements;
use basin_protocol::wire::Message;
use basin_reading::{Epoch, Signature};

fn sign(world: &World, signer: NodeId, statement: Statement) -> Signature {
    world.node(signer).identity.sign(&statement.bytes(world.charter.reach))
}

fn founded(plan: Plan) -> (World, Generation) {
    let (mut world, first) = (World::new(plan), Rc::new(RefCell::new(None)));
    let overheard = first.clone();
    world.intercept(move |envelope| {
        if let Ok(Message::Generation(signed)) = Message::decode(&envelope.bytes) {
            overheard.replace(Some(signed.generation));
        }
        Fate::Pass
    });
    assert!(world.run_until_signing());
    world.heal_network();
    world.run_epochs(0);
    (world, first.take().expect("a generation was announced"))
}

/// Every past epoch has a slot for a succession, in which the liar stamps a made-up successor.
#[test]
fn a_lying_witness_cannot_crowd_out_the_stamps_of_an_unfinished_reading() {
    let (mut world, mut successor) = founded(Plan::of(4, 4));
    let (stations, liar) = (world.ids(Role::Station), world.ids(Role::Witness)[0]);
    world.node_mut(liar).honest = false;
    let unfinished = world.epoch();
    world.intercept_until(world.now_ms() + 3 * world.plan.period_ms, move |envelope| {
        match Message::decode(&envelope.bytes) {
            Ok(Message::Stamp { motion, .. }) if motion.epoch == unfinished => Fate::Drop,
            _ => Fate::Pass,
        }
    });
    world.run_epochs(1);
    stations.iter().for_each(|&id| world.restart(id));
    (successor.roster.generation, successor.roster.from_epoch) = (2, 0);
    let claim = Claim::Successor(Box::new(successor));
    for _ in 0..6 {
        // The open epoch's permit clears the docket, so the liar fills it just afterwards.
        world.run_for_ms(world.plan.delta_ms / 2);
        for epoch in unfinished - 100..unfinished - 20 {
            let motion = Motion { generation: 1, epoch, claim: claim.clone() };
            let signature = sign(&world, liar, Statement::Stamp(&motion));
            let stamp = Message::Stamp { motion, signature, decides: None }.encode();
            stations.iter().for_each(|&id| world.inject(liar, id, stamp.clone()));
        }
        world.run_epochs(0);
    }
    assert!(world.level_mm(unfinished).is_some());
    world.assert_promises_kept();
}

/// Without witnesses a permit is only a quorum of decides, which the identities of stations that
/// have left can still sign.
#[test]
fn identities_that_have_left_get_no_second_reading_from_stations_that_are_copying_the_history() {
    let (mut world, _) = founded(Plan::of(5, 0));
    let old: Epoch = world.run_epochs(2).start;
    let newcomers = [3, 4].map(|outgoing| {
        let incoming = world.add_node(Role::Station);
        assert!(world.swap(outgoing, incoming, 60_000).is_some());
        world.crash(outgoing);
        incoming
    });
    world.run_epochs(2);
    let liar = 0;
    world.node_mut(liar).honest = false;
    let motion = Motion { generation: 1, epoch: old, claim: Claim::Level(9999) };
    let decides = [liar, 3, 4].map(|id| (id as u8, sign(&world, id, Statement::Decide(&motion))));
    let resolution = Resolution { motion, decides: Endorsements(decides.into()) };
    let permit = Message::Permit(PermitProof { resolution, stamps: Endorsements::default() });

    // The liar's own machine forgets the epoch too, and so helps to sign. History is slow to come.
    let signers = [liar, newcomers[0], newcomers[1]];
    world.intercept(move |envelope| match Message::decode(&envelope.bytes) {
        Ok(Message::Answer(answer)) if !answer.readings.is_empty() => Fate::DelayMs(3000),
        Ok(Message::Signed { epoch, .. }) if epoch == old && envelope.to == liar => Fate::Drop,
        _ => Fate::Pass,
    });
    for (honest, newcomer) in [1, 2].into_iter().flat_map(|id| newcomers.map(|new| (id, new))) {
        world.set_link(honest, newcomer, Link::between_ms(60, 60));
    }
    for id in signers {
        let mut disk = world.node(id).disk.clone();
        disk.outcomes.remove(&old);
        world.restart_on(id, disk);
    }
    world.run_for_ms(100);
    signers.iter().for_each(|&id| world.inject(liar, id, permit.encode()));
    world.run_epochs(2);
    assert_eq!(world.readings(old).len(), 1, "{:?}", world.readings(old));
}
