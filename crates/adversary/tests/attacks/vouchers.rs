//! The group key's voucher for the roster in force (S6).

use basin_adversary::liar::Strategy;
use basin_adversary::sim::{NodeId, Plan, Role, World};
use basin_protocol::machine::Label;
use basin_protocol::signing::{Call, Topic};
use basin_protocol::statement::{Digest, load};
use basin_protocol::voucher::{self, VOUCHER_LABEL, VoucherSignature, voucher_of};
use basin_protocol::wire::{Message, ToStation, ToWitness};
use basin_reading::{Endorsement, Signature, SignedVoucher};

const NOBODY: [NodeId; 0] = [];

fn members(world: &World) -> Vec<NodeId> {
    let roster = world.roster();
    [world.honest_among(&roster.stations), world.honest_among(&roster.witnesses)].concat()
}

/// The honest members that have no genuine voucher of the newest roster on their disks.
fn lacking(world: &World) -> Vec<NodeId> {
    let is_genuine = |VoucherSignature { signature, .. }| {
        let signed = SignedVoucher { voucher: voucher_of(world.roster()), signature };
        signed.verify(&world.key().expect("the reach is founded")).is_ok()
    };
    let lacks = |id: &NodeId| !load(&world.node(*id).disk.values, VOUCHER_LABEL).any(is_genuine);
    members(world).into_iter().filter(lacks).collect()
}

fn restart_without_voucher(world: &mut World, ids: &[NodeId]) {
    for &id in ids {
        world.crash(id);
        world.node_mut(id).disk.values.remove(&Label(VOUCHER_LABEL.into()));
    }
    ids.iter().for_each(|&id| world.restart(id));
    assert_eq!(lacking(world), ids);
}

#[test]
fn s6_every_roster_is_vouched_for_though_liars_spoil_the_signing() {
    let mut world = World::new(Plan::of(7, 4));
    world.form_gang(&[0, 1, 2, world.founding_witnesses()[0]], Strategy::StallSigning);
    assert!(world.run_until_signing());
    assert_eq!(lacking(&world), NOBODY, "the charter's voucher comes before the first reading");
    for outgoing in [6, world.founding_witnesses()[0]] {
        let incoming = world.add_node(world.node(outgoing).role);
        assert!(world.swap(outgoing, incoming, 120_000).is_some());
        world.run_epochs(2);
        assert_eq!(lacking(&world), NOBODY);
    }
    world.assert_promises_kept();
}

#[test]
fn s8_a_roster_that_too_few_can_vouch_for_is_endorsed_and_its_endorsement_outlasts_restarts() {
    let mut world = World::signing(Plan::of(8, 5));
    let (base, witnesses) = (voucher_of(world.roster()), world.founding_witnesses());
    let (leaver, newcomer) = (0, world.add_node(Role::Station));
    // So the roster begins without a voucher, as it does if stations die just before its date.
    world.lose(|_, message| {
        matches!(message, Message::ToWitness(ToWitness::Signing(it)) if matches!(it.topic, Topic::Voucher(_)))
    });
    let sent = world.tap(|letter, message| match message {
        Message::Voucher(voucher::Message::Endorse(_, words)) if words.len() > 1 => {
            Some((letter.to, words))
        }
        _ => None,
    });
    assert!(world.swap(leaver, newcomer, 120_000).is_some());
    let assert_that_each_is_sent_one = |world: &mut World, ids: &[NodeId]| {
        world.run_epochs(2);
        let (sent, roster) = (sent.take(), world.roster());
        for id in ids {
            let words = sent.iter().find(|it| it.0 == *id).expect("it is sent one").1.clone();
            let endorsement = Endorsement { roster_text: roster.message(), words };
            assert_eq!(endorsement.verify(&base), Some(voucher_of(roster)));
        }
    };
    assert_that_each_is_sent_one(&mut world, &[1, newcomer, witnesses[0]]);
    world.run_epochs(2);
    assert!(sent.take().is_empty(), "it is sent again though all hold it");
    (0..7).chain(witnesses.clone()).for_each(|id| world.crash(id));
    [1].iter().chain(&witnesses[..3]).for_each(|id| world.restart(*id));
    world.run_epochs(1);
    assert_that_each_is_sent_one(&mut world, &[1, witnesses[0]]);
}

/// Without the authority's order, a dam could not tell that newcomer from one that liars have made up.
#[test]
#[should_panic(expected = "dams have no bracket")]
fn known_issue_a_newcomer_that_is_the_fifteenth_station_left_gives_a_bracket() {
    let mut world = World::signing(Plan::of(8, 5));
    let newcomer = world.add_node(Role::Station);
    world.order_swap(0, newcomer);
    assert!(world.run_until(120_000, |it| it.roster().generation == 1));
    (0..5).for_each(|id| world.crash(id));
    let roster = world.roster().scope;
    let sent = world.tap(move |_, message| match message {
        Message::Voucher(voucher::Message::Endorse(_, words)) => (words.len() > 1).then_some(()),
        Message::Voucher(voucher::Message::Signed(it)) => (it.roster == roster).then_some(()),
        _ => None,
    });
    world.run_epochs(8);
    assert!(!sent.take().is_empty(), "dams have no bracket");
}

#[test]
fn s6_a_voucher_that_nobody_holds_is_signed_again_without_the_leader() {
    let mut world = World::signing(Plan::of(7, 4));
    let (everybody, leader) = (members(&world), world.founding_witnesses()[0]);
    restart_without_voucher(&mut world, &everybody);
    world.crash(leader);
    world.run_epochs(2);
    assert_eq!(lacking(&world), [leader]);
}

#[test]
fn s6_a_station_that_has_lost_the_voucher_asks_for_it() {
    let mut world = World::signing(Plan::of(7, 4));
    restart_without_voucher(&mut world, &[3]);
    world.run_epochs(2);
    assert_eq!(lacking(&world), NOBODY);
}

#[test]
fn s6_a_forged_voucher_is_not_kept() {
    let mut world = World::signing(Plan::of(7, 4));
    let liar = world.ids(Role::Witness)[3];
    restart_without_voucher(&mut world, &[3]);
    let signature = Signature::from_bytes(&[1; 64]);
    let forged = VoucherSignature { roster: world.roster().scope, signature };
    world.inject(liar, 3, Message::Voucher(voucher::Message::Signed(forged)).encode());
    world.run_epochs(2);
    assert_eq!(lacking(&world), NOBODY);
    assert!(world.node(3).blamed.contains_key(&world.node(liar).member.key));
}

#[test]
fn s6_a_station_vouches_for_no_unknown_roster_and_no_former_one_that_seated_no_station() {
    let mut world = World::signing(Plan::of(7, 4));
    let (former, incoming) = (world.roster().scope, world.add_node(Role::Station));
    assert!(world.swap(6, incoming, 60_000).is_some());
    world.run_epochs(1);
    let offers = world.tap(|_, message| match message {
        Message::ToWitness(ToWitness::Signing(reply)) => Some(reply.topic),
        _ => None,
    });
    let (in_force, sharing) = (world.roster().scope, world.sharings().last().unwrap().id.slot);
    for roster in [former, Digest([9; 32]), in_force] {
        let call = Call { topic: Topic::Voucher(roster), sharing, attempt: None };
        let message = Message::ToStation(ToStation::Signing { permit: None, call });
        world.inject(world.ids(Role::Witness)[3], 0, message.encode());
    }
    world.run_epochs(1);
    offers.borrow_mut().retain(|topic| matches!(topic, Topic::Voucher(_)));
    assert_eq!(*offers.borrow(), [Topic::Voucher(in_force)]);
}

#[test]
fn s6_a_station_vouches_for_no_roster_before_its_date() {
    let mut world = World::signing(Plan::of(7, 5));
    let (incoming, witness) = (world.add_node(Role::Station), world.ids(Role::Witness)[4]);
    let sharing = world.sharings().last().unwrap().id.slot;
    world.order_swap(6, incoming);
    assert!(world.run_until(60_000, |it| it.generation() == 1));
    let (topic, date) = (Topic::Voucher(world.roster().scope), world.roster().from_epoch);
    let offers = world.tap(move |letter, message| {
        matches!(message, Message::ToWitness(ToWitness::Signing(it)) if it.topic == topic)
            .then_some(letter.from)
    });
    let ask = |world: &mut World| {
        let call = Call { topic, sharing, attempt: None };
        let message = Message::ToStation(ToStation::Signing { permit: None, call });
        world.inject(witness, 0, message.encode());
        world.run_for_ms(1000);
    };
    let is_early = |it: &World| it.charter.schedule.epoch_at(it.now_ms() + 2000) < date;
    assert!(is_early(&world));
    while is_early(&world) {
        ask(&mut world);
    }
    assert_eq!(offers.take(), NOBODY);
    world.run_epochs(2);
    assert!(offers.take().contains(&0), "it never vouches");
}
