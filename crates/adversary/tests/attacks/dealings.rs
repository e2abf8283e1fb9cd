//! Dealings and complaints by which liars would spoil the key, or stop the log (K2-K4).
#![cfg(test)]

use basin_adversary::sim::{Disk, Lie, Link, NodeId, Role, World};
use basin_protocol::consensus;
use basin_protocol::log::{self, Dealt, Place, Post};
use basin_protocol::seats::Seat;
use basin_protocol::statement::{Digest, Signed, decode, encode};
use basin_protocol::wire::{Message, ToWitness};
use basin_reading::Page;
use curve25519_dalek::edwards::CompressedEdwardsY;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use crate::ceremony::*;

/// The lying witness gives these stations the plan, and two sound dealings of one liar.
fn show_two_dealings(world: &mut World, to: &[NodeId], (head, plan): &(Post, log::Plan)) {
    post(world, LYING_WITNESS, to, head);
    for seed in [1, 2] {
        let dealt = deal(world, (0, &world.node(0).disk), plan, seed, |_| false);
        post(world, LYING_WITNESS, to, &Post::Dealing(dealt));
    }
}

/// One station lies, and one witness. The witness shows every station two sound dealings of that station,
/// and the other witnesses a third in which no piece opens.
#[test]
fn k3_k4_one_liar_and_one_witness_cannot_found_a_key_that_nobody_holds() {
    for is_attacked in [false, true] {
        let mut world = World::new(full_reach());
        world.enlist(&[LYING_WITNESS], Lie::Twins);
        let planned = await_plan(&mut world, LYING_WITNESS);
        take_over(&mut world, [0]);
        world.found_without(&[0]);
        world.run_for_ms(HOP_MS);
        if is_attacked {
            let stations = world.honest(Role::Station);
            show_two_dealings(&mut world, &stations, &planned);
        }
        world.run_for_ms(HOP_MS);
        let bad = deal(&world, (0, &Disk::default()), &planned.1, 3, |_| true);
        post_to_witnesses(&mut world, 0, &Post::Dealing(bad));

        let signs = signs_within(&mut world, 30 * MINUTE_MS);
        let pins = world.nodes().iter().filter(|it| it.honest && it.pinned_key.is_some()).count();
        let holders = holders(&world);
        assert!(
            signs,
            "attacked: {is_attacked}; no reading in half an hour, {pins} have pinned a key, \
             and {holders:?} hold a share"
        );
    }
}

/// The same in a resharing. The liars acknowledge nothing, so the witnesses take the 16 oldest dealings. Only
/// a complaint keeps the third out, and for that a station must fetch it whole.
#[test]
fn k3_two_dealings_from_a_lying_witness_keep_no_station_from_complaining_of_a_third() {
    let mut world = World::signing(full_reach());
    take_over(&mut world, LIARS);
    world.enlist(&[LYING_WITNESS], Lie::Twins);
    world.plead(0);
    let planned = await_plan(&mut world, LYING_WITNESS);
    world.pause(LYING_WITNESS);
    let stations = world.honest(Role::Station);
    show_two_dealings(&mut world, &stations, &planned);
    post_to_witnesses(&mut world, 0, &planned.0);
    let bad = deal(&world, (0, &world.node(0).disk), &planned.1, 3, |_| true);
    post_to_witnesses(&mut world, 0, &Post::Dealing(bad));

    assert!(world.run_until(MINUTE_MS, |world| world.sharings().len() == 2));
    let made = newest_sharing(&world);
    world.run_epochs(1);
    assert_eq!(honest_holders(&world, made), 16, "the sharing was made from the bad dealing");
}

/// The same, but the third dealing cancels the highest coefficient of the 15 that come with it. So the 16
/// oldest dealings make no sharing, and no plan fails while it has 16.
#[test]
fn k4_liars_and_one_witness_cannot_stop_every_resharing() {
    for is_attacked in [false, true] {
        let mut world = World::signing(full_reach());
        take_over(&mut world, LIARS);
        world.enlist(&[LYING_WITNESS], Lie::Twins);
        let incoming = recruit(&mut world);
        let precommits = world.tap(|it, message| {
            let Message::ToWitness(ToWitness::Records(message)) = message else { return None };
            let consensus::Message::Precommit(lock, _) = *message else { return None };
            (it.from == LYING_WITNESS).then_some(lock.span.first)
        });
        world.order_swap(29, incoming);

        // Two honest stations are told of the plan at once, and the others wait 2Δ for junk (B3).
        assert!(world.run_until(MINUTE_MS, |_| !precommits.borrow().is_empty()));
        let junk = (Place::Head { slot: precommits.borrow()[0] }, Digest::default());
        let junk = Message::Log(log::Message::Offer(vec![junk])).encode();
        world.run_for_ms(HOP_MS);
        (16..30).for_each(|station| world.inject(LYING_WITNESS, station, junk.clone()));
        let planned = await_plan(&mut world, LYING_WITNESS);
        let plan = &planned.1;
        world.run_for_ms(HOP_MS);
        post(&mut world, LYING_WITNESS, &[14, 15], &planned.0);
        while saved_dealings(&world, LYING_WITNESS, plan).len() < 2 {
            world.run_for_ms(1);
        }
        let mut dealings = saved_dealings(&world, LYING_WITNESS, plan)[..2].to_vec();
        let sound = |liar| deal(&world, (liar, &world.node(liar).disk), plan, 3, |_| false);
        dealings.extend(LIARS.rev().map(sound));
        cancel_the_highest_coefficient(&world, plan, &mut dealings);

        world.run_for_ms(HOP_MS);
        if is_attacked {
            let stations = world.honest(Role::Station);
            show_two_dealings(&mut world, &stations, &planned);
        }
        for dealt in dealings {
            post_to_witnesses(&mut world, LYING_WITNESS, &Post::Dealing(dealt));
        }

        let began_ms = world.now_ms();
        let is_done = world.run_until(30 * MINUTE_MS, World::is_at_rest);
        let (state, took_ms) = (world.log().unwrap(), world.now_ms() - began_ms);
        assert!(
            is_done && took_ms <= MINUTE_MS,
            "attacked: {is_attacked}; after {took_ms} ms the plan is {:?}, {} have failed \
             and {} dealers are barred",
            state.plan.map(|(id, _)| id.slot),
            state.failures,
            state.barred.len()
        );
    }
}

/// Changes the last of these dealings, which is station 0's. A dealing begins with its commitments, and a
/// sharing ends with its own.
fn cancel_the_highest_coefficient(world: &World, plan: &log::Plan, all: &mut [Signed<Dealt>]) {
    let point = |bytes: &[u8]| CompressedEdwardsY::from_slice(bytes).unwrap().decompress().unwrap();
    let terms = plan.terms(&world.rosters);
    let checked = Vec::from_iter(all.iter().map(|it| it.reopen(&terms).unwrap()));
    let sum = encode(&terms.combine(&Vec::from_iter(&checked)).unwrap());
    let dealers = Vec::from_iter(all.iter().map(|it| it.statement.dealer));
    let excess = point(&sum[sum.len() - 32..]) * weight(0, &dealers).invert();

    let own = all.last_mut().unwrap();
    let mut bytes = encode(&own.statement.dealing);
    let highest = &mut bytes[1 + 32 * (terms.threshold - 1)..][..32];
    highest.copy_from_slice((point(highest) - excess).compress().as_bytes());
    *own = signed(world, 0, Dealt { dealing: decode(&bytes).unwrap(), ..own.statement.clone() });
}

/// Two stations lie, and no witness. One deals soundly in its own swap. When the old shares are erased, it
/// signs a second, bad dealing for that plan, and the other complains of that.
#[test]
fn k2_k3_a_complaint_of_a_dealer_that_has_left_does_not_stop_the_log() {
    let (leaver, accuser, cheated) = (0, 1, 29);
    let mut world = World::signing(full_reach());
    world.enlist(&[leaver, accuser], Lie::Twins);
    for witness in world.ids(Role::Witness) {
        world.set_link(leaver, witness, Link::LOCAL);
        world.set_link(witness, leaver, Link::LOCAL);
    }
    let (kept_disk, incoming) = (world.node(leaver).disk.clone(), recruit(&mut world));
    let vault = world.node(accuser).disk.vault();
    world.swap(leaver, incoming, MINUTE_MS).unwrap();
    assert!(world.run_until(MINUTE_MS, |world| world.sharings().len() == 1));
    let result = result_of(&world, newest_sharing(&world));
    assert!(result.dealings.contains_key(&(leaver as Seat)));

    let dealt = deal(&world, (leaver, &kept_disk), &result.plan, 1, |_| true);
    let (member, key) = result.plan.key_of(&world.node(accuser).member.key).unwrap();
    let terms = result.plan.terms(&world.rosters);
    let (dealing, rng) = (dealt.reopen(&terms).unwrap(), &mut ChaCha20Rng::seed_from_u64(0));
    let complaint = dealing.complain(vault.key(key).unwrap(), member, rng);
    post_to_witnesses(&mut world, accuser, &Post::Complaint { dealt, member, complaint });

    // Meanwhile a station asks for a new sharing, as one does that has no share.
    world.run_epochs(2);
    let (slot, first) = (newest_sharing(&world).id.slot, world.epoch());
    world.plead(cheated);
    world.run_epochs(3 * Page::EPOCHS);
    let (pages, newest) = (world.history.pages.len(), newest_sharing(&world).id.slot);
    let signed = (first..world.epoch()).filter(|epoch| world.level_mm(*epoch).is_some()).count();
    assert!(
        pages >= 2 && newest > slot,
        "after {signed} more readings there are {pages} pages, and the sharing is still {newest}"
    );
}
