//! What the witnesses answer when a server asks them about the present (P1).

use basin_adversary::sim::{Disk, Loss, NodeId, Plan, Role, World};
use basin_protocol::wire::{Message, ToWitness};
use basin_protocol::{consensus, history};
use basin_reading::{Nonce, Present};

/// Each question has a nonce of its own, since time passes between them.
fn nonce_of(world: &World) -> Nonce {
    Nonce(std::array::from_fn(|at| world.now_ms().to_le_bytes()[at % 8]))
}

fn ask(world: &mut World, id: NodeId) -> Vec<(NodeId, Present)> {
    let nonce = nonce_of(world);
    world.ask_the_present(id, nonce);
    world.run_for_ms(2 * world.delta_ms());
    let answers = std::mem::take(&mut world.node_mut(id).answers);
    assert!(answers.iter().all(|it| it.verify(world.charter.reach, nonce).is_ok()));
    answers.iter().map(|it| (world.id_of(&it.witness).unwrap(), it.present)).collect()
}

#[track_caller]
fn assert_a_slow_clock_is_told_the_time(world: &mut World, id: NodeId, by_at_least: usize) {
    world.set_clock(id, -2000);
    world.run_epochs(3);
    let (asked_ms, answers) = (world.now_ms(), ask(world, id));
    let is_right = |it: &&(_, Present)| {
        (asked_ms - world.delta_ms()..=asked_ms + world.delta_ms()).contains(&it.1.clock_ms)
    };
    assert!(answers.iter().filter(is_right).count() >= by_at_least, "{asked_ms}: {answers:?}");
    world.set_clock(id, 0);
}

#[test]
fn p1_a_station_or_a_witness_whose_clock_is_behind_is_answered_beside_a_dead_witness() {
    let mut world = World::signing(Plan::of(5, 4));
    let witnesses = world.ids(Role::Witness);
    world.crash(witnesses[0]);
    assert_a_slow_clock_is_told_the_time(&mut world, 0, 3);
    assert_a_slow_clock_is_told_the_time(&mut world, witnesses[1], 2);
}

#[test]
fn p1_witnesses_whose_clocks_have_jumped_together_tell_nobody_that_time() {
    let mut world = World::signing(Plan::of(5, 4));
    world.run_epochs(2);
    world.ids(Role::Witness).into_iter().for_each(|id| world.set_clock(id, 3_600_000));
    assert_eq!(ask(&mut world, 0), []);
    world.heal();
    world.run_epochs(3);
    assert_eq!(ask(&mut world, 0).len(), 4);
}

#[test]
fn p1_an_only_witness_answers_itself() {
    let mut world = World::signing(Plan::of(5, 1));
    let witness = world.ids(Role::Witness)[0];
    assert_eq!(ask(&mut world, witness).len(), 1);
}

#[test]
fn p1_a_station_that_has_left_is_answered_and_told_of_the_roster() {
    let mut world = World::signing(Plan::of(5, 4));
    // So the old shares are not erased, and the leaver keeps its identity.
    world.crash(1);
    let incoming = world.add_node(Role::Station);
    world.swap(0, incoming, 60_000).expect("it is swapped");
    world.run_epochs(4);
    assert_a_slow_clock_is_told_the_time(&mut world, 0, 4);
    let generation = world.roster().generation;
    assert!(ask(&mut world, 0).iter().all(|(_, it)| it.generation == generation));
}

#[test]
fn p1_witnesses_name_a_roster_from_its_date_on_and_count_a_recovery_first() {
    let mut world = World::signing(Plan::of(5, 4));
    let named = |world: &mut World| Vec::from_iter(ask(world, 0).iter().map(|it| it.1.generation));
    let incoming = world.add_node(Role::Station);
    world.order_swap(1, incoming);
    assert!(world.run_until(60_000, |it| it.generation() == 1));
    assert_eq!(named(&mut world), [0; 4]);
    assert!(world.run_until(60_000, |it| it.is_in_force(incoming)));
    assert_eq!(named(&mut world), [1; 4]);
    world.run_epochs(12);
    world.run_recovery(&[]);
    world.run_epochs(6);
    let recovery = world.roster().recovery();
    assert!(recovery > 0);
    assert_eq!(named(&mut world), [(recovery << 32) + 2; 4]);
}

#[test]
fn p1_witnesses_call_the_next_epoch_unvoted_and_never_one_that_is_signed() {
    let mut world = World::signing(Plan::of(5, 4));
    let end = world.run_epochs(2).end + 3;
    while world.epoch() < end {
        let signed = (0..=world.epoch()).rev().find(|it| world.level_mm(*it).is_some()).unwrap();
        let answers = ask(&mut world, 0);
        assert_eq!(answers.len(), 4);
        assert!(answers.iter().filter(|(_, it)| it.unvoted_from <= signed).count() <= 1);
        assert!(answers.iter().all(|(_, it)| it.unvoted_from <= world.epoch() + 1));
    }
}

/// A liar that had these precommits could have the epoch signed in secret.
#[test]
fn p1_a_witness_that_has_only_precommitted_does_not_call_the_epoch_unvoted() {
    let mut world = World::signing(Plan::of(5, 4));
    let epoch = world.run_epochs(2).end;
    world.lose(|_, message| {
        matches!(message, Message::ToWitness(ToWitness::Epochs(consensus::Message::Precommit(..))))
    });
    world.run_for_ms(world.charter.schedule.period_ms / 2);
    assert_eq!(world.level_mm(epoch), None);
    let unvoted = Vec::from_iter(ask(&mut world, 0).iter().map(|(_, it)| it.unvoted_from));
    assert_eq!(unvoted, [epoch + 1; 4]);
}

#[test]
fn p1_a_witness_that_has_lost_its_disk_answers_only_once_it_has_caught_up() {
    let mut world = World::signing(Plan::of(5, 4));
    let witness = world.ids(Role::Witness)[0];
    world.lose(|_, message| {
        matches!(message, Message::Welcome(_) | Message::History(history::Message::Answer(_)))
    });
    world.restart_on(witness, Disk::default());
    world.run_epochs(3);
    assert!(ask(&mut world, 0).iter().all(|(from, _)| *from != witness));
    world.heal_network();
    world.run_epochs(6);
    assert!(ask(&mut world, 0).iter().any(|(from, _)| *from == witness));
}

#[test]
fn p1_a_witness_that_restarts_among_the_last_three_tells_the_time_and_confirms_nothing() {
    let mut world = World::signing(Plan::of(5, 5));
    let witnesses = world.ids(Role::Witness);
    witnesses[..3].iter().for_each(|id| world.crash(*id));
    let told = |world: &mut World| {
        world.run_epochs(4);
        ask(world, 4).iter().find(|it| it.0 == witnesses[0]).map(|it| it.1.unvoted_from)
    };
    world.restart(witnesses[0]);
    assert_eq!(told(&mut world), Some(Present::NOT_CAUGHT_UP));
    (0..3).chain([witnesses[0]]).for_each(|id| world.crash(id));
    world.restart(witnesses[0]);
    assert_eq!(told(&mut world), None, "the stations that it has heard may all lie");
    (0..3).for_each(|id| world.restart(id));
    world.crash(witnesses[0]);
    world.crash(witnesses[3]);
    world.restart(witnesses[0]);
    assert_eq!(told(&mut world), None, "it has heard only one other");
    world.restart(witnesses[3]);
    world.restart_after(witnesses[0], Loss::Reinstalled, Disk::default());
    assert_eq!(told(&mut world), None, "it has lost its mark");
    world.restart(witnesses[0]);
    assert_eq!(told(&mut world), None, "a further restart hides that");
}

#[test]
fn p1_an_answer_that_is_old_forged_or_a_stations_is_not_taken() {
    let mut world = World::signing(Plan::of(5, 4));
    let (witnesses, nonce, old) = (world.ids(Role::Witness), nonce_of(&world), Nonce([0; 32]));
    let present = Present { clock_ms: 0, unvoted_from: 0, generation: 0 };
    world.node_mut(witnesses[0]).honest = false;
    world.ask_the_present(0, nonce);
    let mut taken_after = |from: NodeId, named, signed| {
        let text = present.message(world.charter.reach, signed);
        let signature = world.node(from).identity.sign(text.as_bytes());
        world.inject(from, 0, Message::Present(named, present, signature).encode());
        world.node(0).answers.len()
    };
    assert_eq!(taken_after(witnesses[0], old, old), 0);
    assert_eq!(taken_after(witnesses[0], nonce, old), 0);
    assert_eq!(taken_after(1, nonce, nonce), 0);
    assert_eq!(taken_after(witnesses[1], nonce, nonce), 1);
    assert_eq!(taken_after(witnesses[1], nonce, nonce), 1);
}
