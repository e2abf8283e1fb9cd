//! Witnesses that come back with old or empty disks may cost time, but never a right answer (C5).
#![cfg(test)]

mod damaged;
mod hidden;
mod old_marks;
mod older_formats;
mod reinstalled;

use std::ops::Range;

use basin_adversary::sim::{Disk, Lie, Link, Loss, NodeId, Plan, Role, World};
use basin_protocol::consensus::Message::{Locks, Precommit, Prevote, Proposal};
use basin_protocol::machine::Ledger;
use basin_protocol::statement::encode;
use basin_protocol::verdict::Verdict;
use basin_protocol::wire::{Message, ToStation, ToWitness};
use basin_reading::{Epoch, Outcome, Page};

const MINUTE_MS: u64 = 60_000;

/// No honest node has ever called one of these epochs missed, though it has a signature.
#[track_caller]
fn assert_none_is_denied(world: &World, epochs: Range<Epoch>) {
    for epoch in epochs.filter(|epoch| !world.readings(*epoch).is_empty()) {
        let served = world.history.epochs[&epoch].served.iter();
        let missed =
            served.filter(|it| it.outcome == Outcome::Missed && world.node(it.node).honest);
        let deniers = Vec::from_iter(missed.map(|it| world.node(it.node)));
        assert!(deniers.is_empty(), "{deniers:?} call the signed epoch {epoch} missed");
    }
}

/// Nobody lies. The last witness is down while these epochs are signed. Then everything loses its power,
/// and so many other witnesses their disks. Those and the last are back `lead` epochs before the rest.
fn blackout(witnesses: usize, emptied: usize, epochs: u64, lead: u64) -> (World, Range<Epoch>) {
    let mut world = World::signing(Plan::of(5, witnesses));
    let ids = world.ids(Role::Witness);
    let absent = ids[witnesses - 1];
    world.crash(absent);
    let signed = world.run_epochs(epochs);
    assert!(signed.clone().all(|epoch| world.level_mm(epoch).is_some()));
    (0..world.nodes().len()).for_each(|id| world.crash(id));
    ids[..emptied].iter().for_each(|&id| world.restart_on(id, Disk::default()));
    world.start(absent);
    world.run_epochs(lead);
    world.heal();
    (world, signed)
}

#[test]
fn c5_two_empty_disks_of_four_deny_no_reading() {
    let (world, signed) = blackout(4, 2, 3, 6);
    assert_none_is_denied(&world, signed);
}

#[test]
fn c5_one_empty_disk_of_three_denies_no_reading() {
    let (world, signed) = blackout(3, 1, 3, 6);
    assert_none_is_denied(&world, signed);
}

#[test]
fn c5_two_empty_disks_do_not_fork_the_log() {
    let (world, _) = blackout(4, 2, Page::EPOCHS + 8, 6);
    assert_eq!(world.history.fork, None, "two records are settled in one slot");
}

#[test]
fn k7_pages_go_on_after_two_empty_disks() {
    let (mut world, signed) = blackout(4, 2, 3, Page::EPOCHS);
    world.run_epochs(3 * Page::EPOCHS);
    assert!(world.node(0).disk.page(signed.start).is_some(), "no page is signed any more");
}

/// Nobody lies. The witnesses are all put back on copies of their disks, and start before the stations.
#[test]
fn c5_witnesses_that_are_restored_from_a_backup_deny_no_reading() {
    let mut world = World::signing(Plan::of(5, 4));
    let copy = |id: NodeId| (id, world.node(id).disk.clone());
    let backup = Vec::from_iter(world.ids(Role::Witness).into_iter().map(copy));
    let signed = world.run_epochs(3);
    (0..world.nodes().len()).for_each(|id| world.crash(id));
    backup.into_iter().for_each(|(id, disk)| world.restart_on(id, disk));
    world.run_epochs(4);
    assert_none_is_denied(&world, signed);
}

/// Nobody lies. One witness is cut off while an epoch is signed. Then all but the first lose touch with
/// the stations for half a minute, and those of them that knew the epoch lose their disks.
fn witnesses_that_deny_a_saved_reading(witnesses: usize) -> Vec<NodeId> {
    let mut world = World::signing(Plan::of(5, witnesses));
    let benches = world.ids(Role::Witness);
    let (near, far) = (Vec::from_iter(0..=benches[0]), &benches[1..]);
    let (absent, emptied) = far.split_last().unwrap();
    world.isolate(&[*absent]);
    let epoch = world.run_epochs(2).start;
    assert!((0..5).all(|id| world.node(id).outcome(epoch).unwrap().level_mm().is_some()));

    world.partition(&near, far);
    emptied.iter().for_each(|&id| world.restart_on(id, Disk::default()));
    world.mend(&[*absent], emptied);
    world.run_epochs(6);
    world.heal();
    world.run_epochs(90);
    let everybody = 0..world.nodes().len();
    everybody.filter(|&id| world.node(id).outcome(epoch) == Some(Outcome::Missed)).collect()
}

#[test]
fn c5_one_emptied_disk_among_three_witnesses_denies_no_saved_reading() {
    assert_eq!(witnesses_that_deny_a_saved_reading(3), [0; 0]);
}

#[test]
fn c5_two_emptied_disks_among_four_witnesses_deny_no_saved_reading() {
    assert_eq!(witnesses_that_deny_a_saved_reading(4), [0; 0]);
}

/// The honest nodes that now call one of these signed epochs missed.
fn deniers(world: &World, epochs: Range<Epoch>) -> Vec<String> {
    let denies = |id: &NodeId| {
        let node = world.node(*id);
        node.honest && epochs.clone().any(|epoch| node.outcome(epoch) == Some(Outcome::Missed))
    };
    assert!(epochs.clone().all(|epoch| !world.readings(epoch).is_empty()));
    (0..world.nodes().len()).filter(denies).map(|id| format!("{:?}", world.node(id))).collect()
}

fn copies(world: &World, ids: impl IntoIterator<Item = NodeId>) -> Vec<(NodeId, Disk)> {
    ids.into_iter().map(|id| (id, world.node(id).disk.clone())).collect()
}

/// Nobody lies. On a bad network one witness is locked on the level and a later one on `missed`. That
/// one crashes, and the others sign the level. After a blackout it starts with two that have lost their
/// disks, before any station. It cites its lock, which is no fresh value.
#[test]
fn c5_an_old_lock_on_missed_waits_for_the_stations_too() {
    let mut world = World::signing(Plan::of(5, 4));
    let [first, second, _, last] = world.ids(Role::Witness)[..] else { unreachable!() };
    let epoch = world.epoch();
    let locked = world.tap(move |letter, message| match message {
        Message::ToWitness(ToWitness::Epochs(Precommit(lock, _))) if letter.from == last => {
            (lock.value == Verdict::Missed && lock.span.slots().contains(&epoch)).then_some(())
        }
        _ => None,
    });
    world.lose(move |letter, message| match message {
        Message::ToWitness(ToWitness::Epochs(message)) => match message {
            Prevote(ballot, _) => letter.to != if ballot.round == 0 { first } else { last },
            Precommit(..) => true,
            Locks(_) | Proposal(_) => letter.from == first,
            _ => false,
        },
        _ => false,
    });
    assert!(world.run_until(15_000, |_| !locked.borrow().is_empty()));
    world.run_for_ms(10);
    world.crash(last);
    world.heal_network();
    assert!(world.run_until(15_000, |world| world.level_mm(epoch).is_some()));
    world.run_epochs(2);

    (0..world.nodes().len()).for_each(|id| world.crash(id));
    [first, second].into_iter().for_each(|id| world.restart_on(id, Disk::default()));
    world.start(last);
    world.run_epochs(6);
    assert_eq!(deniers(&world, epoch..epoch + 1), [""; 0], "they call a signed epoch missed");
}

/// One witness and two honest stations are down while three epochs are signed. After a blackout they
/// start with two witnesses on empty or old disks, and with 14 stations that say they know nothing.
fn blackout_among_liars(loss: Loss) -> (World, Range<Epoch>) {
    let mut world = World::signing(Plan::of(30, 4));
    let [first, second, _, absent] = world.ids(Role::Witness)[..] else { unreachable!() };
    world.enlist(&Vec::from_iter(0..14), Lie::Twins);
    let (innocent, backup) = (copies(&world, 0..14), copies(&world, [first, second]));
    [absent, 28, 29].into_iter().for_each(|id| world.crash(id));
    let signed = world.run_epochs(3);
    (0..world.nodes().len()).for_each(|id| world.crash(id));
    for (id, copy) in backup {
        world.restart_after(id, loss, copy);
    }
    innocent.into_iter().for_each(|(id, disk)| world.restart_on(id, disk));
    [absent, 28, 29].into_iter().for_each(|id| world.start(id));
    world.run_epochs(6);
    (world, signed)
}

#[test]
fn c5_liars_and_two_stations_that_were_away_do_not_speak_for_the_reach() {
    [Loss::Emptied, Loss::Reinstalled].into_iter().for_each(assert_the_liars_mislead_nobody);
}

fn assert_the_liars_mislead_nobody(loss: Loss) {
    let (mut world, signed) = blackout_among_liars(loss);
    // Their disks are no longer empty, but what was on them is still lost.
    world.ids(Role::Witness).into_iter().take(2).for_each(|id| world.restart(id));
    if matches!(loss, Loss::Reinstalled) {
        world.ids(Role::Witness).into_iter().take(2).for_each(|id| world.vouch_for(id));
    }
    let later = world.run_epochs(8).end - 2;
    assert_eq!(deniers(&world, signed), [""; 0], "they call a signed epoch missed");
    assert!(world.node(29).outcome(later).is_some(), "later epochs wait too");
}

#[test]
fn c5_liars_and_two_old_disks_deny_no_reading() {
    assert_the_liars_mislead_nobody(Loss::PutBack);
}

#[test]
fn c5_liars_and_three_lost_disks_deny_no_reading() {
    let (mut world, signed) = blackout_among_liars(Loss::Emptied);
    world.restart_on(world.ids(Role::Witness)[2], Disk::default());
    world.run_epochs(6);
    assert_eq!(deniers(&world, signed), [""; 0], "they call a signed epoch missed");
}

/// Whatever was said meanwhile, the greetings of those who hold the readings must put it right.
#[test]
fn c5_a_witness_that_was_misled_learns_the_reading_from_those_who_come_back() {
    let (mut world, signed) = blackout_among_liars(Loss::Snapshot);
    world.heal();
    world.run_epochs(12);
    let deniers = deniers(&world, signed.clone());
    world.run_epochs(3 * Page::EPOCHS);
    let pages = world.history.pages.len();
    assert!(deniers.is_empty() && pages > 0, "{deniers:?} deny it a minute later; {pages} pages");
}

/// Nobody lies. The witnesses lose their power just after the stations have been shown the precommits,
/// so nothing is signed. They are put back on copies of their disks. Returns the epochs that are left unknown.
fn after_the_precommits(mut meanwhile: impl FnMut(&mut World)) -> (World, Vec<Epoch>) {
    let mut world = World::signing(Plan::of(5, 4));
    let backup = copies(&world, world.ids(Role::Witness));
    let epoch = world.run_epochs(2).end;
    let shown = world.tap(|_, message| {
        matches!(message, Message::ToStation(ToStation::Signing { permit: Some(_), .. }))
            .then_some(())
    });
    world.lose(|_, message| matches!(message, Message::ToWitness(ToWitness::Signing(_))));
    assert!(world.run_until(1000, |_| !shown.borrow().is_empty()));
    world.run_for_ms(20);
    backup.iter().for_each(|(id, _)| world.crash(*id));
    world.heal_network();
    meanwhile(&mut world);
    world.run_epochs(5);
    backup.into_iter().for_each(|(id, disk)| world.restart_on(id, disk));
    let last = world.run_epochs(3 * Page::EPOCHS).end - 1;
    assert!(world.level_mm(last).is_some());
    let station = world.node(0);
    let unknown = Vec::from_iter((epoch..last).filter(|epoch| station.outcome(*epoch).is_none()));
    (world, unknown)
}

fn assert_precommits_are_signed_by(meanwhile: impl FnMut(&mut World)) {
    let (world, unknown) = after_the_precommits(meanwhile);
    let (unknown, pages) = (unknown.len(), world.node(0).disk.pages.len());
    assert!(unknown == 0 && pages > 0, "{unknown} epochs are unknown; {pages} pages");
}

#[test]
fn c5_precommits_that_only_stations_remember_leave_no_epoch_open() {
    assert_precommits_are_signed_by(|_| {});
}

/// The stations lose their power too, and so many their disks. One that was shown the precommits keeps its.
fn black_out_stations(world: &mut World, emptied: usize) {
    world.run_for_ms(1000);
    let has_precommits = |id: &NodeId| {
        world.node(*id).disk.values.keys().any(|label| label.0.starts_with("permit-"))
    };
    let kept = (0..5).rfind(has_precommits).expect("no station has saved the precommits");
    (0..5).for_each(|id| world.restart(id));
    (0..5)
        .filter(|id| *id != kept)
        .take(emptied)
        .for_each(|id| world.restart_on(id, Disk::default()));
}

#[test]
fn c5_s4_a_permit_outlasts_a_blackout_however_few_stations_remember_it() {
    for emptied in [2, 3] {
        assert_precommits_are_signed_by(|world| black_out_stations(world, emptied));
    }
}

/// Nobody lies. The stations are called to sign only after the deadline, and so with the whole permit.
/// The power fails everywhere before the signature has reached them, and the witnesses are emptied.
#[test]
fn c5_s4_a_reading_that_is_signed_late_outlasts_the_witnesses_disks() {
    let mut world = World::signing(Plan::of(5, 4));
    let epoch = world.epoch();
    let deadline_ms = world.charter.schedule.deadline_ms(epoch);
    world.lose(move |letter, message| match message {
        Message::ToStation(ToStation::Signing { .. }) => letter.sent_ms <= deadline_ms + 100,
        message => matches!(message, Message::History(_)),
    });
    assert!(world.run_until(MINUTE_MS, |world| !world.readings(epoch).is_empty()));
    assert!((0..5).all(|id| world.node(id).outcome(epoch).is_none()));
    (0..world.nodes().len()).for_each(|id| world.crash(id));
    world.ids(Role::Witness).into_iter().for_each(|id| world.restart_on(id, Disk::default()));
    world.heal();
    world.run_epochs(6);
    assert_none_is_denied(&world, epoch..epoch + 1);
    for station in (0..5).map(|id| world.node(id)) {
        assert!(station.disk.signed_mm(epoch).is_some(), "the reading is not returned");
        assert!(station.disk.values.keys().all(|label| !label.0.starts_with("permit-")));
    }
}

fn recruit(world: &mut World, role: Role) -> NodeId {
    let id = world.add_node(role);
    world.run_epochs(1);
    id
}

fn signs_within(world: &mut World, limit_ms: u64) -> bool {
    world.run_epochs(0);
    world.run_until(limit_ms, |world| world.level_mm(world.epoch()).is_some())
}

/// Nobody lies, and no station loses anything. The power fails everywhere. The witnesses come back on copies
/// of their disks from before the last swap, and the stations a quarter of an hour later.
#[test]
fn c5_k6_witnesses_on_old_disks_do_not_lose_the_key_while_the_stations_are_away() {
    for away_ms in [MINUTE_MS, 15 * MINUTE_MS] {
        let mut world = World::signing(Plan::of(8, 4));
        let witnesses = world.ids(Role::Witness);
        let copies = Vec::from_iter(witnesses.iter().map(|&id| world.node(id).disk.clone()));
        let incoming = recruit(&mut world, Role::Station);
        world.swap(0, incoming, MINUTE_MS).unwrap();
        assert!(world.run_until(MINUTE_MS, |world| world.sharings().len() == 1));
        world.run_epochs(2);
        let stations = world.seated();

        stations.iter().for_each(|&id| world.crash(id));
        // The rosters lie beside the charter, and not in the data directory.
        let rosters = vec![encode(world.roster().amendment.as_ref().unwrap()).into()];
        for (id, copy) in witnesses.into_iter().zip(copies) {
            world.node_mut(id).amendments.clone_from(&rosters);
            world.restart_on(id, copy);
        }
        world.run_for_ms(away_ms);
        stations.iter().for_each(|&id| world.start(id));

        let signs = signs_within(&mut world, 120 * MINUTE_MS);
        assert!(signs, "away {away_ms} ms; no reading in two hours");
    }
}

/// Fourteen stations are dead, and a newcomer never starts. Its leaver runs on with its share.
#[test]
fn r4_a_witness_swap_while_fifteen_seats_are_dead_does_not_freeze_the_roster() {
    let mut world = World::signing(Plan::of(30, 4).link(Link::CELLULAR));
    world.enlist(&Vec::from_iter(0..14), Lie::Twins);
    (0..14).for_each(|id| world.crash(id));
    for witness in world.ids(Role::Witness) {
        world.restart(witness);
        world.run_epochs(3);
    }
    let [dead, witness, station] =
        [Role::Station, Role::Witness, Role::Station].map(|role| recruit(&mut world, role));
    world.crash(dead);
    world.order_swap(29, dead);
    world.run_for_ms(MINUTE_MS);
    world.order_swap(33, witness);
    world.order_swap(dead, station);

    let signs = signs_within(&mut world, 15 * MINUTE_MS);
    assert!(signs, "no reading in 15 minutes: roster {} of 4", world.generation());
}

/// Nobody lies. A witness and a station are dead, and two other witnesses are emptied. Their marks show
/// that they had no lock on the epochs around that, so no epoch waits. The log waits for their keepers' word.
#[test]
fn c5_r4_emptied_witnesses_beside_the_dead_wait_for_nobody_where_they_had_no_lock() {
    let mut world = World::signing(Plan::of(5, 4));
    let [emptied, other, _, dead] = world.ids(Role::Witness)[..] else { unreachable!() };
    [0, dead].into_iter().for_each(|id| world.switch_off(id));
    world.crash(emptied);
    let open = world.run_epochs(2).start;
    [emptied, other].into_iter().for_each(|id| world.restart_on(id, Disk::default()));
    let last = world.run_epochs(6).end - 1;
    assert!(world.level_mm(last).is_some() && world.node(1).outcome(open).is_some());

    [emptied, other].into_iter().for_each(|id| world.vouch_for(id));
    for (outgoing, role) in [(dead, Role::Witness), (0, Role::Station)] {
        let incoming = recruit(&mut world, role);
        world.order_swap(outgoing, incoming);
    }
    world.run_epochs(Page::EPOCHS + 12);
    assert_eq!(world.node(1).outcome(open), Some(Outcome::Missed));
    assert!(world.is_at_rest() && world.node(1).disk.page(open).is_some());
}
