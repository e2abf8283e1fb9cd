//! The promises in the cases that have names, and the judge's grasp of when they are owed.
#![cfg(test)]

use std::cell::Cell;
use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;

use basin_adversary::liar::Strategy;
use basin_adversary::sim::{
    Choices, Lie, Loss, NodeId, Plan, Promise, River, Role, Scenario, Weather, World,
};
use basin_protocol::Action;
use basin_protocol::agreement::Step;
use basin_protocol::signing::Reply;
use basin_protocol::wire::{Message, ToStation, ToWitness};
use basin_reading::{Epoch, Outcome};

const FULL: usize = 30;
const LIARS: Range<NodeId> = 16..30;

fn ids(range: Range<NodeId>) -> Vec<NodeId> {
    range.collect()
}

/// Fourteen liars reach everybody, and so does a witness that lies too. The first
/// `left` honest stations reach only one of the other witnesses, and the rest only the other two.
fn split(lying_witnesses: usize, lie: Lie, left: usize) -> (World, Range<Epoch>) {
    let mut world = World::new(Plan::of(FULL, 4));
    let (mut liars, benches) = (ids(LIARS), world.ids(Role::Witness));
    liars.extend([benches[0], benches[3]].into_iter().take(lying_witnesses));
    LIARS.for_each(|id| world.shift_gauge(id, -300));
    world.enlist(&liars, lie);
    assert!(world.run_until_signing());
    world.run_epochs(0);
    let side = |stations, at: Range<usize>| [&ids(stations)[..], &benches[at]].concat();
    let (near, far) = (side(0..left, 1..2), side(left..LIARS.start, 2..5 - lying_witnesses));
    if lie == Lie::Twins {
        let sides = near.iter().map(|id| 1 << id).sum();
        world.double(&liars, 600, move |_| sides);
    }
    world.partition(&near, &far);
    let bids = world.tap(|_, message| match message {
        Message::ToWitness(ToWitness::Choosing { step: Step::Bid(it), .. })
            if it.bid.author == 0 =>
        {
            Some((it.bid.epoch, it.bid.level_mm))
        }
        _ => None,
    });
    let epochs = world.run_epochs(5);
    let bids = BTreeSet::from_iter(bids.take());
    let is_doubled = |epoch| bids.iter().filter(|it| it.0 == epoch).count() > 1;
    assert!(lie == Lie::Twins || epochs.clone().any(is_doubled), "the liar has bid {bids:?}");

    assert!(epochs.clone().all(|epoch| !world.cell(epoch).unwrap().within_bounds));
    (world, epochs)
}

fn assert_one_reading_at_most(lie: Lie, left: usize) {
    let (mut world, epochs) = split(1, lie, left);
    for attack in ["reports_equivocated", "views_equivocated", "double_bids", "double_prevotes"] {
        assert!(lie == Lie::Twins || world.attacks(attack) > 0, "{attack}");
    }
    assert!(epochs.clone().all(|epoch| world.cell(epoch).unwrap().owes_unique()));
    world.assert_promises_kept();
    assert!(epochs.into_iter().all(|epoch| world.readings(epoch).len() <= 1));
}

#[test]
fn c2_equivocators_get_no_second_reading_from_a_split_of_eight_and_eight() {
    assert_one_reading_at_most(Lie::Strategy(Strategy::Equivocate), 8);
}

#[test]
fn c2_equivocators_get_no_second_reading_from_a_split_of_two_and_fourteen() {
    assert_one_reading_at_most(Lie::Strategy(Strategy::Equivocate), 2);
}

#[test]
fn c2_twins_get_no_second_reading_from_a_split_of_two_and_fourteen() {
    assert_one_reading_at_most(Lie::Twins, 2);
}

/// What no protocol can prevent, and so a check that the attack above is a real one.
#[test]
fn with_two_lying_witnesses_the_same_split_gives_two_readings() {
    let (world, epochs) = split(2, Lie::Twins, 2);
    assert!(epochs.into_iter().any(|epoch| world.readings(epoch).len() == 2));
    assert!(world.breaches().iter().all(|breach| breach.promise != Promise::Unique));
}

#[test]
fn liars_a_metre_high_with_three_honest_stations_dead_cause_a_miss_and_no_guess() {
    let mut world = World::new(Plan::of(FULL, 4));
    for id in LIARS {
        world.shift_gauge(id, 1000);
        world.node_mut(id).honest = false;
    }
    assert!(world.run_until_signing());
    world.run_epochs(0);
    (0..3).for_each(|id| world.crash(id));
    let epochs = world.run_epochs(3);
    world.run_for_ms(1000);
    for epoch in epochs {
        assert!(world.readings(epoch).is_empty());
        assert!((3..16).all(|id| world.node(id).outcome(epoch) == Some(Outcome::Missed)));
    }
    world.assert_promises_kept();
}

/// Two honest stations are dead. Fourteen liars read a metre high, and so cause misses, until their
/// witness signs reports for them that are just the tolerance away.
#[test]
fn a3_a_lying_witness_moves_no_reading_though_two_honest_stations_are_dead() {
    for lying_witnesses in [0, 1] {
        let mut world = World::new(Plan::of(FULL, 4));
        LIARS.for_each(|id| world.shift_gauge(id, 1000));
        world.form_gang(&ids(LIARS.start..FULL + lying_witnesses), Strategy::Equivocate);
        assert!(world.run_until_signing());
        world.run_epochs(0);
        (0..2).for_each(|id| world.crash(id));
        let off_mm = |world: &World, epoch| {
            let (low_mm, high_mm) = world.history.epochs[&epoch].honest_range_mm()?;
            world.level_mm(epoch).map(|it| (it - high_mm).max(low_mm - it))
        };
        let epochs = world.run_epochs(5);
        let furthest_mm = epochs.filter_map(|it| off_mm(&world, it)).max();
        assert!(furthest_mm <= Some(0), "{furthest_mm:?}");
        assert!(lying_witnesses > 0 || furthest_mm.is_none(), "honest witnesses have guessed");
        assert_eq!(world.attacks("views_equivocated") > 0, lying_witnesses > 0);
        world.assert_promises_kept();
    }
}

/// Why no more than the tolerance can be promised. These reports are the same, and a reading is owed. Whichever camp it
/// falls in, that camp might have been the liars.
#[test]
fn two_honest_camps_the_tolerance_apart_are_owed_a_reading_while_two_stations_are_dead() {
    let river = River { noise_mm: 0, ..River::CALM };
    let mut world = World::signing(Plan { river, ..Plan::of(FULL, 4) });
    LIARS.for_each(|id| world.shift_gauge(id, 500));
    (0..2).for_each(|id| world.crash(id));
    let epoch = world.run_epochs(1).start;
    assert!(world.cell(epoch).unwrap().owes_on_time() && world.level_mm(epoch).is_some());
}

#[test]
fn s3_a_signer_killed_between_its_commitment_and_its_share_never_uses_that_nonce() {
    let (signer, mut world) = (2, World::signing(Plan::of(5, 4)));
    // Only a bare quorum is up, so the signer is in every attempt and must be asked again.
    [3, 4].into_iter().for_each(|id| world.crash(id));
    world.run_epochs(8);
    let requests = world.tap(move |letter, message| match message {
        Message::ToStation(ToStation::Signing { call, .. }) if letter.to == signer => {
            call.attempt.map(|_| (letter.from, letter.bytes.clone()))
        }
        _ => None,
    });
    world.crash_before(signer, is_share);
    assert!(world.run_until(60_000, |world| !world.node(signer).is_up()));
    let epoch = world.epoch();

    world.start(signer);
    world.run_for_ms(100);
    let shares_before = world.node(signer).metric("basin_signature_shares_total");
    let (coordinator, stale_request) = requests.borrow()[0].clone();
    world.inject(coordinator, signer, stale_request);
    assert_eq!(world.node(signer).metric("basin_signature_shares_total"), shares_before);

    world.run_epochs(2);
    assert!(world.level_mm(epoch).is_some(), "S4: the witnesses keep at the permit");
    world.assert_promises_kept();
}

fn is_share(action: &Action) -> bool {
    let Action::Send { bytes, .. } = action else { return false };
    let message = Message::decode(bytes);
    matches!(message, Ok(Message::ToWitness(ToWitness::Signing(Reply { share: Some(_), .. }))))
}

#[test]
fn c5_witnesses_that_forget_a_permit_give_no_second_one() {
    // Their marks alone stop the first two. After a snapshot, only the waits at a start do.
    [Loss::PutBack, Loss::Emptied, Loss::Snapshot].into_iter().for_each(permit_then_restart_after);
}

/// One level is signed. The witnesses then come back without what they have saved since the epoch
/// before, hear nothing of that level, and are sent a quorum's reports of another.
fn permit_then_restart_after(loss: Loss) {
    let mut world = World::signing(Plan::of(3, 4));
    let clocks = world.tap(|letter, it| {
        matches!(it, Message::Position(_)).then(|| (letter.from, letter.to, it.encode()))
    });
    let (witnesses, epoch) = (world.ids(Role::Witness), world.run_epochs(2).end);
    let old_disks: Vec<_> = witnesses.iter().map(|&id| (id, world.node(id).disk.clone())).collect();
    world.run_for_ms(2800);
    let level_mm = world.level_mm(epoch).unwrap() + 1;
    world.cut(&[0, 1, 2], &witnesses);
    old_disks.iter().for_each(|(id, _)| world.crash(*id));
    old_disks.into_iter().for_each(|(id, disk)| world.restart_after(id, loss, disk));
    let has_voted = Rc::new(Cell::new(false));
    let noted = Rc::clone(&has_voted);
    world.lose(move |_, message| {
        noted.set(noted.get() || matches!(message, Message::ToWitness(ToWitness::Epochs(_))));
        false
    });
    // A witness votes on nothing until the others' clocks have borne its own out (T2).
    clocks.take().into_iter().for_each(|(from, to, bytes)| world.inject(from, to, bytes));
    world.run_for_ms(200);
    for station in 0..3 {
        let (_, report) = world.forge_report(station, epoch, level_mm);
        let message = Message::ToWitness(ToWitness::Report {
            epoch,
            report,
            offers: Vec::new(),
            promised_ms: None,
        });
        witnesses.iter().for_each(|&witness| world.inject(station, witness, message.encode()));
    }
    world.run_for_ms(1800);
    assert!(!has_voted.get());
    world.assert_promises_kept();
    assert_eq!(world.readings(epoch).len(), 1);
}

#[test]
fn k6_the_disks_of_all_the_founders_once_replaced_do_not_give_the_key() {
    let mut world = World::signing(Plan::of(5, 4));
    for outgoing in 0..5 {
        let incoming = world.add_node(Role::Station);
        assert!(world.swap(outgoing, incoming, 60_000).is_some());
        world.run_epochs(1);
        world.seize_disk(outgoing);
    }
    world.assert_promises_kept();
}

#[test]
fn a_seed_replays_exactly() {
    let choices = Choices {
        stations: Some(5),
        weather: Some(Weather::Storm),
        lie: Some(Lie::Strategy(Strategy::Mixed)),
        epochs: Some(15),
        ..Choices::default()
    };
    let fingerprint = |seed| {
        let scenario = Scenario::draw(seed, &choices);
        let mut world = scenario.world();
        scenario.run_in(&mut world);
        world.fingerprint()
    };
    assert_eq!(fingerprint(1), fingerprint(1));
    assert_ne!(fingerprint(1), fingerprint(2));
}

/// The seed that showed bug 152. `lost_locks.rs` builds its cause.
#[test]
fn every_epoch_is_settled_after_a_storm_beside_a_silent_witness() {
    let choices = Choices { witnesses: Some(4), lying_witnesses: Some(1), ..Choices::default() };
    let scenario = Scenario::draw(41_001_650, &choices);
    let mut world = scenario.world();
    scenario.run_in(&mut world);
    world.assert_promises_kept();
}
