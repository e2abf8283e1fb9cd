//! No new permit is made while an old one is unsigned, and none stops a reach for good (C6).
#![cfg(test)]

use std::collections::BTreeSet;
use std::ops::Range;

use basin_adversary::sim::{Disk, Link, Loss, NodeId, Plan, Role, World};
use basin_protocol::consensus::{LOCK_PREFIX, Settled};
use basin_protocol::history::{self, Outcomes};
use basin_protocol::machine::{Label, Ledger};
use basin_protocol::signing::Topic;
use basin_protocol::statement::load;
use basin_protocol::verdict::Verdict;
use basin_protocol::wire::{Message, ToStation};
use basin_reading::{Epoch, Outcome};

/// Three stations of five die, and the last is swapped. Its newcomer reports, but gets no share.
fn short_of_a_signer(epochs: u64) -> (World, Range<Epoch>) {
    let mut world = World::signing(Plan::of(5, 4));
    let first = world.epoch();
    (2..5).for_each(|id| world.crash(id));
    let incoming = world.add_node(Role::Station);
    world.order_swap(4, incoming);
    let end = world.run_epochs(12 + epochs).end;
    (world, first..end)
}

fn unsigned_permits(world: &World, id: NodeId) -> Vec<Settled<Verdict>> {
    let permits = load::<Settled<Verdict>>(&world.node(id).disk.values, "permit-");
    permits.filter(|it| world.node(id).outcome(it.span.first).is_none()).collect()
}

fn is_a_call_for(epoch: Epoch, message: &Message) -> bool {
    matches!(message, Message::ToStation(ToStation::Signing { call, .. }) if call.topic == Topic::Reading(epoch))
}

#[test]
fn c6_no_permit_is_made_while_an_earlier_one_is_unsigned() {
    let (world, outage) = short_of_a_signer(30);
    let permits = (5..9).flat_map(|id| unsigned_permits(&world, id));
    let epochs = BTreeSet::from_iter(permits.map(|it| it.span.first));
    assert_eq!(epochs.len(), 1, "unsigned permits");
    for epoch in epochs.first().unwrap() + 1..outage.end - 1 {
        assert_eq!(world.node(0).outcome(epoch), Some(Outcome::Missed));
    }
}

/// An overloaded witness serves stuck reaches last, so all witnesses must agree on which those are.
#[test]
fn l3_a_reach_is_stuck_by_an_unsigned_permit_and_not_by_a_blackout() {
    let mut world = World::signing(Plan::of(5, 5));
    let (stations, witnesses) = (world.ids(Role::Station), world.founding_witnesses());
    let stuck_after = |world: &mut World, epochs| {
        world.run_epochs(epochs);
        witnesses.iter().filter(|id| world.outlook(**id).is_stuck).count()
    };
    world.run_epochs(2);
    world.run_for_ms(world.plan.period_ms / 2);
    world.partition(&stations, &witnesses);
    assert_eq!(stuck_after(&mut world, 8), 0);
    world.heal_network();
    world.lose(|_, message| matches!(message, Message::ToStation(ToStation::Signing { .. })));
    assert_eq!(stuck_after(&mut world, 8), 5);
    world.heal_network();
    assert_eq!(stuck_after(&mut world, 6), 0);
}

#[test]
fn c6_every_epoch_has_its_outcome_thirty_seconds_after_a_long_lack_of_signers() {
    let (mut world, outage) = short_of_a_signer(900);
    let permitted = unsigned_permits(&world, 5)[0].span.first;
    world.set_all_links(Link::CELLULAR);
    world.start(2);
    world.run_for_ms(30_000);
    let unknown = outage.clone().filter(|epoch| world.node(0).outcome(*epoch).is_none());
    assert_eq!(unknown.count(), 0, "epochs are still unknown");
    assert!(world.level_mm(permitted).is_some());
    for epoch in outage.end + 2..world.run_epochs(2).end {
        assert!(world.latency_ms(epoch).is_some_and(|ms| ms < world.plan.period_ms), "{epoch}");
    }
}

/// The daemon keeps copies of a witness's mark and locks, but not of its permits, beside its identity.
#[test]
fn c6_witnesses_that_keep_only_their_locks_sign_nothing_ahead_of_an_unsigned_permit() {
    for emptied in [3, 4] {
        let mut world = World::signing(Plan::of(5, 5));
        let (stations, witnesses) = (world.ids(Role::Station), world.founding_witnesses());
        let epoch = world.run_epochs(2).end + 1;
        let tick_ms = world.charter.schedule.tick_ms(epoch);
        world.run_to_ms(tick_ms - 500);
        witnesses[emptied..4].iter().for_each(|id| world.crash(*id));
        world.cut(&witnesses, &stations);
        world.run_to_ms(tick_ms + 1500);
        stations.iter().for_each(|id| world.crash(*id));
        world.heal_network();
        world.run_epochs(3);
        assert_eq!(unsigned_permits(&world, witnesses[4]).len(), 1);
        // A crash may bring erased locks back, which the daemon's copies would not.
        let held = Vec::from_iter(witnesses.iter().map(|id| world.node(*id).disk.values.clone()));
        witnesses.iter().for_each(|id| world.crash(*id));
        for (&id, values) in witnesses[..emptied].iter().zip(held) {
            let mut disk = Disk::default();
            disk.values = values;
            disk.values.retain(|Label(it), _| it == Label::MARK || it.starts_with(LOCK_PREFIX));
            world.restart_on(id, disk);
        }
        stations.iter().chain(&witnesses[emptied..4]).for_each(|id| world.start(*id));
        let last = world.run_epochs(15).end - 1;
        assert!(world.level_mm(last).is_some(), "the reach has stopped");
        assert!(world.level_mm(epoch).is_some(), "later epochs are signed ahead of the permit");
    }
}

#[test]
fn h1_a_node_that_holds_a_permit_still_fetches_its_signature() {
    let (mut world, mut outage) = short_of_a_signer(30);
    let permitted = unsigned_permits(&world, 0)[0].span.first;
    world.isolate(&[0]);
    (2..4).for_each(|id| world.start(id));
    world.run_epochs(6);
    world.heal_network();
    world.run_for_ms(30_000);
    assert!(world.node(0).disk.signed_mm(permitted).is_some());
    assert!(outage.all(|epoch| world.node(0).outcome(epoch).is_some()));
}

#[test]
fn c6_a_level_that_has_waited_is_signed_as_soon_as_the_earlier_one_is() {
    let mut world = World::signing(Plan::of(5, 4));
    let epoch = world.epoch() + 1;
    world.lose(move |_, message| is_a_call_for(epoch, &message));
    world.run_to_ms(world.charter.schedule.tick_ms(epoch + 1) + 500);
    assert_eq!(unsigned_permits(&world, 5).len(), 1);
    world.heal_network();
    world.run_epochs(2);
    let period_ms = world.plan.period_ms;
    let first_ms = world.latency_ms(epoch).unwrap() - period_ms;
    let second_ms = world.latency_ms(epoch + 1).unwrap();
    assert!((first_ms..period_ms).contains(&second_ms), "{first_ms} ms, then {second_ms} ms");
}

#[test]
fn c6_a_forged_dispute_frees_no_later_epoch() {
    let mut world = World::signing(Plan::of(5, 4));
    let epoch = world.epoch() + 1;
    world.lose(move |_, message| is_a_call_for(epoch, &message));
    world.run_epochs(3);
    let forged = Settled { value: Verdict::Missed, ..unsigned_permits(&world, 5).remove(0) };
    let outcomes = Outcomes { settled: vec![forged], ..Outcomes::default() };
    let answer = Message::History(history::Message::Answer(outcomes));
    world.node_mut(0).honest = false;
    (5..9).for_each(|witness| world.inject(0, witness, answer.encode()));
    assert!(world.run_epochs(3).all(|later| world.level_mm(later).is_none()));
}

/// Every witness is rolled back whole, so an epoch with a permit is settled as missed too. Then all get
/// back the disks that hold the permit. The stations hold `missed`, and will never sign it.
#[test]
fn c6_a_permit_that_can_never_be_signed_does_not_stop_the_reach() {
    let mut world = World::signing(Plan::of(5, 4));
    let epoch = world.epoch();
    let snapshots =
        |world: &World| Vec::from_iter((5..9).map(|id| (id, world.node(id).disk.clone())));
    let restore = |world: &mut World, disks: Vec<_>| {
        (5..9).for_each(|id| world.crash(id));
        world.run_epochs(1);
        world.heal_network();
        disks.into_iter().for_each(|(id, disk)| world.restart_after(id, Loss::Snapshot, disk));
        world.run_epochs(6);
    };
    let before = snapshots(&world);
    world.lose(move |letter, message| match message {
        Message::History(history::Message::Answer(it) | history::Message::News(it)) => {
            letter.to < 5 && it.settled.iter().any(|it| it.span.first == epoch)
        }
        // No station may get the permit, or it would have the restored witnesses sign it.
        Message::ToStation(ToStation::Proposal(shown, Some(_))) => shown.proposal.epoch == epoch,
        message => is_a_call_for(epoch, &message),
    });
    world.run_epochs(4);
    assert!((5..9).all(|id| unsigned_permits(&world, id)[0].span.first == epoch));
    assert!((0..5).all(|id| unsigned_permits(&world, id).is_empty()));
    let with_the_permit = snapshots(&world);
    // A later reading would end the wait by itself.
    (0..5).for_each(|id| world.set_gauge(id, |_| None));
    restore(&mut world, before);
    assert_eq!(world.node(0).outcome(epoch), Some(Outcome::Missed));
    restore(&mut world, with_the_permit);
    (0..5).for_each(|id| world.set_gauge(id, |_| Some(3000)));
    let later = world.run_epochs(3);
    assert!((5..9).all(|id| world.node(id).outcome(epoch) == Some(Outcome::Missed)));
    assert_eq!(world.latencies(later).missed, 0, "the reach has stopped");
}
